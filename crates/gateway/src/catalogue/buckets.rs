//! Buckets.

use super::sql::{Db, all, exists, first, run};
use super::{Catalogue, Result};
use crate::metadata::{Kind, Metadata};
use crate::names::{Bucket, Serial};

const NO_BUCKET: i64 = 0;

impl Catalogue {
    pub(crate) async fn has_bucket(&self, bucket: &Bucket) -> Result<bool> {
        let sql = "SELECT 1 FROM live_buckets WHERE tenant = ?1 AND name = ?2";
        let Bucket { tenant, name } = bucket.clone();
        self.db.read(move |db| exists(db, sql, (&tenant, &name))).await
    }

    /// A tenant's buckets in order, each with when it was made.
    pub(crate) async fn buckets(&self, tenant: String) -> Result<Vec<(String, i64)>> {
        let sql = "SELECT name, modified_ms FROM live_buckets WHERE tenant = ?1 ORDER BY name";
        self.db.read(move |db| all(db, sql, (&tenant,), |row| Ok((row.get(0)?, row.get(1)?)))).await
    }
}

/// The short name of a bucket that exists, or once did. Any other gets one that nothing has.
pub(super) fn id(db: Db, bucket: &Bucket) -> Result<i64> {
    let sql = "SELECT id FROM buckets WHERE tenant = ?1 AND name = ?2";
    Ok(first(db, sql, (&bucket.tenant, &bucket.name), |row| row.get(0))?.unwrap_or(NO_BUCKET))
}

/// In a rebuild, a file may come before its bucket, or outlive the bucket's own entry.
pub(super) fn id_or_new(db: Db, bucket: &Bucket, modified_ms: i64) -> Result<i64> {
    let sql = "INSERT INTO buckets SELECT coalesce(max(id), 0) + 1, ?1, ?2, 0, ?3, 0 FROM buckets";
    match id(db, bucket)? {
        NO_BUCKET => run(db, sql, (&bucket.tenant, &bucket.name, modified_ms)).and(id(db, bucket)),
        known => Ok(known),
    }
}

/// Takes in an entry that made or deleted the bucket, unless a later one is known.
pub(super) fn record(db: Db, id: i64, version: Serial, entry: &Metadata) -> Result<()> {
    let sql = "UPDATE buckets SET version = ?2, modified_ms = ?3, deleted = ?4
               WHERE id = ?1 AND version < ?2";
    run(db, sql, (id, version.0, entry.modified_ms, entry.kind == Kind::Deletion))
}
