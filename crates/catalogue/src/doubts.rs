//! What a rebuild found, and a later entry which has since ended may have hidden or replaced.
//!
//! A tombstone lasts a term, and a hidden file is not renewed, so its paid time is over by then. But
//! anyone can keep its sectors for longer. If no gateway is known to have refreshed the tombstones,
//! a rebuild cannot tell such a file from a live one, so it is not served by name, and its sectors
//! are kept without a charge, since its paid time must go on marking it.
//! Its row in `dues` is then in no bucket, and lapsed. Any new version of its key removes that row, and
//! a renewal by a gateway that was sure of the file can lift the doubt.
//!
//! Buckets, settings, tags and locks have no paid time. So if no gateway is known to have refreshed the
//! changes to them, all from before the rebuild are doubted, by their serials. An entry that is saved
//! again keeps its serial, so only a tenant's new write lifts the doubt.
//!
//! A sector that is given up may have hidden a file however long that is paid for. So all files from
//! before are then doubted by their serials too. Those are still renewed and charged for as usual.
//! It may also have held the first settings, tags or lock, so their absence is doubted as well.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::SystemTime;

use metadata::lock::Lock;
use metadata::names::{Bucket, Serial};
use metadata::schedule::Schedule;
use metadata::settings::Settings;
use protocol::Window;

use super::sql::{Db, Row, all, all_rows, exists, first, run};
use super::{
    Catalogue, Result, SettingsEntry, Statement, Version, classes, dues, locks, schema, serials,
};

/// Saves a query for each request. Each heartbeat refreshes it.
#[derive(Clone, Default)]
pub(crate) struct DoubtedBelow {
    entries: Arc<AtomicI64>,
    files: Arc<AtomicI64>,
}

impl Catalogue {
    /// A serial above all that a rebuild can find, once [`Catalogue::number_from`] has been called.
    pub async fn serial_above_earlier_writes(&self) -> Result<Serial> {
        self.db.write(serials::next_above_unknown).await
    }

    /// Doubts for good the buckets, settings, tags and locks from before this serial.
    pub async fn doubt_entries_below(&self, serial: Serial) -> Result<()> {
        let cache = self.doubted_below.clone();
        let write = move |db: Db| {
            run(db, "UPDATE head SET doubted_below = ?1 WHERE doubted_below < ?1", (serial.0,))?;
            cache.refresh(db)
        };
        self.db.write(write).await
    }

    /// Doubts for good the files from before the serial at which a sector was given up.
    pub async fn doubt_files_below(&self, serial: Serial) -> Result<()> {
        let cache = self.doubted_below.clone();
        let write = move |db: Db| {
            let sql = "UPDATE head SET files_doubted_below = ?1 WHERE files_doubted_below < ?1";
            run(db, sql, (serial.0,))?;
            cache.refresh(db)
        };
        self.db.write(write).await
    }

    /// Adds the catalogue's doubts to a statement, whose file may be new or old. Its dates say
    /// nothing of what had ended before, so they must not move on without these.
    pub async fn with_doubts(&self, mut statement: Statement) -> Result<Statement> {
        let (before, below) = (self.db.read(before).await?, &self.doubted_below);
        statement.doubted_before = statement.doubted_before.max(before);
        statement.doubted_below = statement.doubted_below.max(below.get());
        statement.files_doubted_below = statement.files_doubted_below.max(below.of_files());
        Ok(statement)
    }

    /// Whether a sector that was given up may have hidden this file, or replaced this entry.
    pub fn predates_a_loss(&self, version: Serial) -> bool {
        version < self.doubted_below.of_files()
    }

    /// Whether a bucket was made or written to before a sector was given up.
    pub async fn bucket_predates_a_loss(&self, bucket: &Bucket) -> Result<bool> {
        let given_up = self.doubted_below.of_files();
        if given_up == Serial::default() {
            return Ok(false);
        }
        let sql = "SELECT 1 FROM buckets AS b WHERE tenant = ?1 AND name = ?2 AND (version < ?3
                   OR EXISTS (SELECT 1 FROM versions WHERE bucket = b.id AND -age < ?3))";
        let Bucket { tenant, name } = bucket.clone();
        self.db.read(move |db| exists(db, sql, (&tenant, &name, given_up.0))).await
    }

    /// A bucket with no settings is as one whose settings have ended, so only a loss puts it in doubt.
    pub fn doubts_settings(&self, entry: &SettingsEntry) -> bool {
        self.predates_a_loss(entry.version)
            || (entry.version < self.doubted_below.get()
                && entry.clone().into_settings() != Settings::default())
    }

    /// Likewise for a file with no tags.
    pub fn doubts_tags(&self, version: &Version) -> bool {
        self.predates_a_loss(version.tagged_by)
            || (version.tagged_by < self.doubted_below.get()
                && version.file().is_some_and(|file| !file.tags.is_empty()))
    }

    /// Likewise for a lock that no key could have removed. A doubted lock stays in force.
    pub fn doubts_lock(&self, set_by: Serial, lock: &Lock) -> bool {
        (self.predates_a_loss(set_by) && lock.until_ms() > 0)
            || (set_by < self.doubted_below.get() && lock.is_removable(SystemTime::now().into()))
    }

    /// Those of a tenant's buckets, or just the one that is named, that may have been deleted. One
    /// that lists a certain file was not, and one that has been written to since is confirmed.
    pub async fn doubted_buckets(&self, tenant: &str, name: Option<&str>) -> Result<Vec<String>> {
        let below = self.doubted_below.get();
        if below == Serial::default() {
            return Ok(Vec::new());
        }
        let is = if name.is_some() { "=" } else { ">" };
        let sql = format!(
            "SELECT name FROM live_buckets AS b WHERE tenant = ?1 AND name {is} ?2 AND version < ?3
             AND NOT EXISTS (SELECT 1 FROM due_totals WHERE bucket = b.id AND b.version >= ?4)
             AND NOT EXISTS (SELECT 1 FROM locks AS l WHERE l.bucket = b.id AND doubted = 0
                 AND file >= ?4 AND file =
                 (SELECT -age FROM objects AS o WHERE o.bucket = l.bucket AND o.key = l.key))
             AND NOT EXISTS (SELECT 1 FROM versions WHERE bucket = b.id AND -age >= ?3)
             ORDER BY name"
        );
        let (tenant, name) = (tenant.to_owned(), name.unwrap_or_default().to_owned());
        let given_up = self.doubted_below.of_files();
        self.db
            .read(move |db| all(db, &sql, (&tenant, &name, below.0, given_up.0), |row| row.get(0)))
            .await
    }

    /// The first of these versions that is in doubt.
    pub async fn first_in_doubt(&self, versions: Vec<Serial>) -> Result<Option<Serial>> {
        if let Some(&version) = versions.iter().find(|it| self.predates_a_loss(**it)) {
            return Ok(Some(version));
        }
        let has_locks = self.has_table_of_locks().await?;
        let read = move |db: Db| {
            if exists(db, "SELECT 1 FROM dues WHERE bucket = 0 AND lapsed = 1 LIMIT 1", ())? {
                let sql = "SELECT 1 FROM dues WHERE version = ?1 AND bucket = 0 AND lapsed = 1";
                for &version in &versions {
                    if exists(db, sql, (version.0,))? {
                        return Ok(Some(version));
                    }
                }
            }
            if has_locks { locks::first_in_doubt(db, &versions) } else { Ok(None) }
        };
        self.db.read(read).await
    }
}

impl DoubtedBelow {
    pub(crate) fn get(&self) -> Serial {
        Serial(self.entries.load(Ordering::Relaxed))
    }

    fn of_files(&self) -> Serial {
        Serial(self.files.load(Ordering::Relaxed))
    }

    pub(crate) fn refresh(&self, db: Db) -> Result<()> {
        // A read-only gateway does not migrate its catalogue.
        let version = db.schema_version()?;
        if version > schema::RELEASE_0_1 {
            self.entries.store(below(db)?.0, Ordering::Relaxed);
        }
        if version > schema::RELEASE_0_2 {
            let serial = first(db, "SELECT files_doubted_below FROM head", (), |row| row.get(0))?;
            self.files.store(serial.unwrap_or_default(), Ordering::Relaxed);
        }
        Ok(())
    }
}

pub(crate) fn below(db: Db) -> Result<Serial> {
    let serial = first(db, "SELECT doubted_below FROM head", (), |row| row.get(0))?;
    Ok(Serial(serial.unwrap_or_default()))
}

pub(crate) fn before(db: Db) -> Result<Window> {
    Ok(first(db, "SELECT doubted_before FROM head", (), |row| row.get(0))?.unwrap_or_default())
}

/// Takes in that these versions were listed when they were paid for until these windows. Those that a
/// rebuild would then not doubt are certain again. While `doubted_before` is unknown, none is.
pub(crate) fn lift(
    db: Db,
    listed: impl Iterator<Item = (Serial, Window)>,
    doubted_before: Window,
    schedule: Option<Schedule>,
) -> Result<()> {
    let certain = listed.filter(|(_, paid)| (Window(1)..=*paid).contains(&doubted_before));
    let sql = "SELECT version, (SELECT file FROM locks WHERE file = version) FROM dues
               WHERE version IN ({rows}) AND (bucket + 0 = 0 AND lapsed = 1
                   OR (SELECT doubted FROM locks WHERE file = version) = 1)";
    let read = |row: &Row| Ok((Serial(row.get(0)?), row.get::<Option<i64>>(1)?.is_some()));
    for (version, has_lock) in all_rows(db, sql, certain.map(|(it, _)| (it.0,)), read)? {
        if has_lock {
            // The lock's row has its paid time, and would take the doubt back from its due.
            dues::stop(db, version)?;
            run(db, "UPDATE locks SET doubted = 0 WHERE file = ?1", (version.0,))?;
        }
        classes::derive(db, version, doubted_before, schedule)?;
    }
    Ok(())
}

pub(crate) fn mark(db: Db, paid_before: Window) -> Result<()> {
    let sql = "SELECT DISTINCT bucket FROM due_totals WHERE bucket > 0 AND paid < ?1";
    for bucket in all(db, sql, (paid_before.0,), |row| row.get::<i64>(0))? {
        let sql = "UPDATE dues SET bucket = 0, lapsed = 1
                   WHERE bucket = ?1 AND lapsed IN (0, 1) AND paid < ?2";
        run(db, sql, (bucket, paid_before.0))?;
        run(db, "DELETE FROM due_totals WHERE bucket = ?1 AND paid < ?2", (bucket, paid_before.0))?;
    }
    locks::doubt(db, paid_before)
}
