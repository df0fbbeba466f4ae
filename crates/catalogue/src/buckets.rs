//! Buckets.

use daemon::lock;
use metadata::names::{Bucket, Serial};
use metadata::{Kind, Metadata};
use protocol::{Credits, Label, Window};

use super::sql::{Db, Row, all, exists, first, run};
use super::{Catalogue, CatalogueError, Result, Term};

const NO_BUCKET: i64 = 0;
const ENTRIES_AT_ONCE: i64 = 256;
/// The buckets whose latest entry is not kept as their settings.
pub(crate) const WITHOUT_SETTINGS: &str = "buckets WHERE version > 0 AND NOT EXISTS (
    SELECT 1 FROM settings AS s
    WHERE s.name = buckets.name AND s.tenant = buckets.tenant
        AND s.version = buckets.version AND was_set = 1
)";

impl Catalogue {
    pub async fn has_bucket(&self, bucket: &Bucket) -> Result<bool> {
        self.check_settled(bucket, Some("")).await?;
        let sql = "SELECT 1 FROM live_buckets WHERE tenant = ?1 AND name = ?2";
        let Bucket { tenant, name } = bucket.clone();
        self.db.read(move |db| exists(db, sql, (&tenant, &name))).await
    }

    /// Whether a bucket exists or once did. A yes stays true, so it is remembered.
    pub async fn has_ever_had(&self, bucket: &Bucket) -> Result<bool> {
        if lock(&self.known_buckets).contains(bucket) {
            return Ok(true);
        }
        let wanted = bucket.clone();
        let is_known = self.db.read(move |db| id(db, &wanted)).await? != NO_BUCKET;
        lock(&self.known_buckets).extend(is_known.then(|| bucket.clone()));
        Ok(is_known)
    }

    /// A tenant's buckets in order, each with when it was made.
    pub async fn buckets(&self, tenant: String) -> Result<Vec<(String, i64)>> {
        let sql = "SELECT name, modified_ms FROM live_buckets WHERE tenant = ?1 ORDER BY name";
        let unsettled = "SELECT 1 FROM intents WHERE tenant = ?1 AND key = ?2 LIMIT 1";
        let is_doubting = self.is_doubting();
        let read = move |db: Db| {
            if is_doubting && exists(db, unsettled, (&tenant, &b""[..]))? {
                return Err(CatalogueError::InDoubt);
            }
            all(db, sql, (&tenant,), |row| Ok((row.get(0)?, row.get(1)?)))
        };
        self.db.read(read).await
    }

    /// Some buckets' latest entries that are not known to last beyond a window, with no charge.
    /// It leaves out those that [`Catalogue::settings_ending_by`] gives.
    pub async fn bucket_entries_ending_by(&self, window: Window) -> Result<Vec<Label>> {
        let sql = format!(
            "SELECT tenant, name, version, modified_ms, deleted FROM {WITHOUT_SETTINGS}
             AND ends <= ?1 ORDER BY ends LIMIT ?2"
        );
        let label = |row: &Row| {
            let bucket = Bucket { tenant: row.get(0)?, name: row.get(1)? };
            let kind = if row.get(4)? { Kind::Deletion } else { Kind::Bucket };
            let entry =
                Metadata { modified_ms: row.get(3)?, charge: Credits::ZERO, kind, rent: None };
            Ok(entry.into_label(bucket.key(""), Serial(row.get(2)?)))
        };
        self.db.read(move |db| all(db, &sql, (window.0, ENTRIES_AT_ONCE), label)).await
    }

    /// Notes how long a bucket's entry is now sure to last, unless another has replaced it.
    pub async fn extend_bucket_entry(&self, entry: Label, ends: Window) -> Result<()> {
        let sql = "UPDATE buckets SET ends = ?4 WHERE tenant = ?1 AND name = ?2 AND version = ?3";
        let Label { tenant, bucket, version, .. } = entry;
        self.db.write(move |db| run(db, sql, (&tenant, &bucket, version, ends.0))).await
    }
}

/// The short name of a bucket that exists, or once did. Any other gets one that nothing has.
pub(crate) fn id(db: Db, bucket: &Bucket) -> Result<i64> {
    let sql = "SELECT id FROM buckets WHERE tenant = ?1 AND name = ?2";
    Ok(first(db, sql, (&bucket.tenant, &bucket.name), |row| row.get(0))?.unwrap_or(NO_BUCKET))
}

/// In a rebuild, a file may come before its bucket, or outlive the bucket's own entry.
pub(crate) fn id_or_new(db: Db, bucket: &Bucket, modified_ms: i64) -> Result<i64> {
    let sql =
        "INSERT INTO buckets SELECT coalesce(max(id), 0) + 1, ?1, ?2, 0, ?3, 0, 0 FROM buckets";
    match id(db, bucket)? {
        NO_BUCKET => run(db, sql, (&bucket.tenant, &bucket.name, modified_ms)).and(id(db, bucket)),
        known => Ok(known),
    }
}

/// Takes in an entry that made or deleted the bucket, unless a later one is known.
pub(crate) fn record(db: Db, id: i64, term: Term, entry: &Metadata) -> Result<()> {
    let sql = "UPDATE buckets SET version = ?2, modified_ms = ?3, deleted = ?4, ends = ?5
               WHERE id = ?1 AND version < ?2";
    let is_deleted = entry.kind == Kind::Deletion;
    run(db, sql, (id, term.version.0, entry.modified_ms, is_deleted, term.ends.0))
}
