//! Buckets' settings, and which tenant holds each public name.

use metadata::lock::BucketLock;
use metadata::names::{Bucket, Serial};
use metadata::settings::Settings;
use metadata::{Kind, Metadata};
use protocol::Window;

use super::sql::{Db, Row, all, encoded, exists, first, run};
use super::{Catalogue, Result, Term, Turn};

const ENTRIES_AT_ONCE: i64 = 256;

/// The entry that gives a bucket its settings.
#[derive(Debug, Clone)]
pub struct SettingsEntry {
    pub bucket: Bucket,
    pub version: Serial,
    pub metadata: Metadata,
}

/// What a new entry of settings rests on, and what it does.
#[derive(Debug, Clone, Copy)]
pub struct SettingsChange {
    /// The entry that it was made from, or the default serial if there was none.
    pub replaces: Serial,
    pub takes_public_name: bool,
    pub closes: bool,
    /// The bucket must then still be absent, since making one does not replace its settings.
    pub makes_bucket: bool,
}

impl Catalogue {
    pub async fn settings(&self, bucket: &Bucket) -> Result<Option<SettingsEntry>> {
        self.check_settled(bucket, Some("")).await?;
        let bucket = bucket.clone();
        self.db.read(move |db| entry_of(db, &bucket)).await
    }

    /// The bucket that holds a public name, or else one that held it until it was deleted.
    pub async fn public_name(&self, name: &str) -> Result<Option<SettingsEntry>> {
        let sql = "SELECT name, tenant, version, entry FROM settings
                   WHERE name = ?1 AND was_public = 1
                   ORDER BY holds_name DESC, version DESC LIMIT 1";
        let name = name.to_owned();
        let found = self.db.read(move |db| first(db, sql, (&name,), SettingsEntry::from_row));
        let found = found.await?;
        if let Some(entry) = &found {
            self.check_settled(&entry.bucket, Some("")).await?;
        }
        Ok(found)
    }

    /// Some of the entries that a rebuild needs, and that are not known to last beyond a window.
    pub async fn settings_ending_by(&self, window: Window) -> Result<Vec<SettingsEntry>> {
        let sql = "SELECT name, tenant, version, entry FROM settings
                   WHERE was_set = 1 AND ends <= ?1 ORDER BY ends LIMIT ?2";
        let params = (window.0, ENTRIES_AT_ONCE);
        self.db.read(move |db| all(db, sql, params, SettingsEntry::from_row)).await
    }

    /// Notes how long an entry is now sure to last, unless another has replaced it.
    pub async fn extend_settings(&self, bucket: Bucket, term: Term) -> Result<()> {
        let sql = "UPDATE settings SET ends = ?4 WHERE name = ?1 AND tenant = ?2 AND version = ?3";
        let Bucket { tenant, name } = bucket;
        self.db.write(move |db| run(db, sql, (&name, &tenant, term.version.0, term.ends.0))).await
    }
}

impl SettingsEntry {
    pub fn into_settings(self) -> Settings {
        match self.metadata.kind {
            Kind::Settings(settings) => *settings,
            _ => Settings::default(),
        }
    }

    fn from_row(row: &Row) -> Result<Self> {
        let bucket = Bucket { name: row.get(0)?, tenant: row.get(1)? };
        Ok(Self { bucket, version: Serial(row.get(2)?), metadata: row.decode(3)? })
    }
}

fn entry_of(db: Db, Bucket { tenant, name }: &Bucket) -> Result<Option<SettingsEntry>> {
    let sql = "SELECT name, tenant, version, entry FROM settings WHERE name = ?1 AND tenant = ?2";
    first(db, sql, (name, tenant), SettingsEntry::from_row)
}

pub(crate) fn default_lock(db: Db, bucket: &Bucket) -> Result<BucketLock> {
    Ok(entry_of(db, bucket)?.and_then(|it| it.into_settings().object_lock).unwrap_or_default())
}

/// Takes in one of a bucket's own entries. Making a bucket leaves its settings as they are.
pub(crate) fn record(db: Db, bucket: &Bucket, term: Term, entry: &Metadata) -> Result<()> {
    let (is_set, holds_name) = match &entry.kind {
        Kind::Settings(settings) => (true, settings.holds_public_name),
        Kind::Deletion => (false, false),
        _ => return Ok(()),
    };
    let Bucket { tenant, name } = bucket;
    let sql = "INSERT INTO settings VALUES (?1, ?2, ?3, ?4, ?5, ?6, 0, 0)
               ON CONFLICT (name, tenant) DO UPDATE
               SET version = ?3, entry = ?4, ends = ?5, holds_name = ?6
               WHERE settings.version < ?3";
    run(db, sql, (name, tenant, term.version.0, encoded(entry), term.ends.0, holds_name))?;
    let sql = "UPDATE settings SET was_set = was_set | ?3, was_public = was_public | ?4
               WHERE name = ?1 AND tenant = ?2";
    run(db, sql, (name, tenant, is_set, holds_name))
}

/// Whether a change may go ahead, given that no other write to its bucket's entry is in flight.
pub(crate) fn judge(db: Db, bucket: &Bucket, change: SettingsChange) -> Result<Turn> {
    let ours = (&bucket.name, &bucket.tenant);
    let sql = "SELECT version FROM settings WHERE name = ?1 AND tenant = ?2";
    if first(db, sql, ours, |row| row.get(0).map(Serial))?.unwrap_or_default() != change.replaces {
        return Ok(Turn::ConditionFailed);
    }
    let sql = "SELECT 1 FROM live_buckets WHERE name = ?1 AND tenant = ?2";
    if change.makes_bucket && exists(db, sql, ours)? {
        return Ok(Turn::ConditionFailed);
    }
    if change.takes_public_name {
        let held = "SELECT 1 FROM settings WHERE name = ?1 AND tenant <> ?2 AND holds_name = 1";
        if exists(db, held, ours)? {
            return Ok(Turn::ConditionFailed);
        }
        let wanted = "SELECT 1 FROM intents WHERE bucket = ?1 AND tenant <> ?2 AND length(key) = 0";
        if exists(db, wanted, ours)? {
            return Ok(Turn::Contended);
        }
    }
    Ok(Turn::Go)
}
