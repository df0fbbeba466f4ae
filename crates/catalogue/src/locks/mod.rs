//! Locked versions. A lock comes with its file, or in a later entry, and the newest counts.
//!
//! While a lock outlasts its version's paid time, the version's row in `dues` is under the negative
//! of its bucket's id. So nothing that stops ordinary renewals applies to it. The price of the
//! renewals that the lock still needs is part of its tenant's `reserved` credit.

mod forecast;
mod recording;
mod renewing;

use std::sync::atomic::Ordering;

use metadata::lock::{Lock, LockRecord};
use metadata::names::{Name, Serial};
use metadata::now_ms;
use protocol::{Credits, LockPage, LockedVersion, Window};

pub use self::forecast::LaterDues;
pub(crate) use self::recording::{add_files, doubt, forget, forget_orphans, record, settle};
pub use self::renewing::LockedDue;
use super::sql::{Db, Row, all, exists, first};
use super::{Catalogue, PAGE_ITEMS, Result, Turn, Version, buckets, versions};

/// What a new entry with a lock rests on, and what it needs.
#[derive(Debug, Clone, Copy)]
pub struct LockChange {
    pub file: Serial,
    /// The entry that set the lock which it was made from. That may be the file's own.
    pub replaces: Serial,
    /// How much more credit it sets aside.
    pub set_aside: Credits,
    /// How much of that its tenant's reserve holds for the same renewals.
    pub from_reserve: Credits,
    /// Whether it only removes a hold or a retention, which is free.
    pub releases: bool,
}

/// Entries that change a lock are ordered and saved again as tag entries are. This stands in for
/// their file, so that they replace no tags.
pub fn lock_slot(file: Serial) -> Serial {
    Serial(-file.0)
}

impl Catalogue {
    pub async fn lock(&self, file: Serial) -> Result<Lock> {
        if !self.has_table_of_locks().await? {
            return Ok(Lock::default());
        }
        self.db.read(move |db| Ok(newest(db, file)?.1)).await
    }

    /// Whether a version has had a lock, and its tenant has removed that.
    pub async fn was_unlocked(&self, file: Serial) -> Result<bool> {
        let (set_by, lock) = self.db.read(move |db| newest(db, file)).await?;
        Ok(set_by != file && lock.until_ms() == 0)
    }

    /// Whether a sector that was given up may have held a lock on this version, even if it shows none.
    pub async fn may_have_lost_a_lock(&self, file: Serial) -> Result<bool> {
        Ok(self.predates_a_loss(file)
            && self.predates_a_loss(self.db.read(move |db| newest(db, file)).await?.0))
    }

    /// The first of these versions whose lock is [doubted](Self::doubts_lock).
    pub async fn first_lock_in_doubt(&self, files: Vec<Serial>) -> Result<Option<Serial>> {
        if self.doubted_below.get() == Serial::default() {
            return Ok(None);
        }
        let read = move |db: Db| files.iter().map(|&file| Ok((file, newest(db, file)?))).collect();
        let locks: Vec<_> = self.db.read(read).await?;
        let doubted = locks.into_iter().find(|(_, (set_by, lock))| self.doubts_lock(*set_by, lock));
        Ok(doubted.map(|(file, _)| file))
    }

    /// A version's lock and paid time, and the entry that set that lock.
    pub async fn lock_record(&self, version: &Version) -> Result<(Serial, LockRecord)> {
        let (file, ends, name) = (version.id, version.ends, Name::of(&version.claim.entry.label));
        let is_sure = self.first_in_doubt(vec![file]).await?.is_none();
        let read = move |db: Db| {
            let (set_by, lock) = newest(db, file)?;
            let sql = "SELECT paid FROM dues WHERE version = ?1
                       UNION ALL SELECT paid FROM locks WHERE file = ?1";
            let paid = all(db, sql, (file.0,), |row| row.get::<Window>(0))?.into_iter().max();
            let key = (buckets::id(db, &name.bucket)?, name.key.as_bytes());
            let was_listed = is_sure && versions::newest(db, key)?.is_some_and(|it| it.0 == file);
            // A hidden version's paid time is forgotten, but it costs nothing while its sectors last.
            Ok((set_by, LockRecord { file, lock, paid: paid.unwrap_or(ends), was_listed }))
        };
        self.db.read(read).await
    }

    /// The credit that a tenant's locks have set aside.
    pub async fn set_aside_for_locks(&self, tenant: String) -> Result<Credits> {
        self.db.read(move |db| set_aside(db, &tenant)).await
    }

    /// The versions with this prefix that are locked now, from after this key and version.
    pub async fn list_locks(&self, prefix: Name, after: (String, Serial)) -> Result<LockPage> {
        self.check_settled(&prefix.bucket, None).await?;
        if !self.has_table_of_locks().await? {
            return Ok(LockPage::default());
        }
        let (key, file) = after.max((prefix.key.clone(), Serial(0)));
        let read = move |db: Db| {
            // No key has that byte, since keys are UTF-8.
            let end = [prefix.key.as_bytes(), &[0xff]].concat();
            let bucket = buckets::id(db, &prefix.bucket)?;
            let params = (bucket, key.as_bytes(), file.0, &end[..], PAGE_ITEMS as u64);
            all(db, PAGE, params, |row| {
                let key = String::from_utf8_lossy(&row.get::<Vec<u8>>(0)?).into_owned();
                Ok((key, row.get::<u64>(1)?, row.decode::<Lock>(2)?))
            })
        };
        let (rows, now_ms) = (self.db.read(read).await?, now_ms());
        let next = rows.get(PAGE_ITEMS - 1).map(|(key, version, _)| (key.clone(), *version));
        let versions = rows.into_iter().filter(|(_, _, lock)| lock.until_ms() > now_ms).map(
            |(key, version, Lock { retention, legal_hold, .. })| LockedVersion {
                key,
                version,
                retention,
                legal_hold,
            },
        );
        Ok(LockPage { versions: versions.collect(), next })
    }

    /// A read-only gateway may be serving a catalogue that has not been migrated.
    pub(crate) async fn has_table_of_locks(&self) -> Result<bool> {
        if !self.is_migrated.load(Ordering::Relaxed)
            && self.db.read(|db| db.schema_version()).await? > super::schema::RELEASE_0_1
        {
            self.is_migrated.store(true, Ordering::Relaxed);
        }
        Ok(self.is_migrated.load(Ordering::Relaxed))
    }
}

pub(crate) const PAGE: &str = "SELECT key, file, state FROM locks
    WHERE bucket = ?1 AND (key, file) > (?2, ?3) AND key < ?4 ORDER BY key, file LIMIT ?5";

/// Whether a change may go ahead, given that no other change to the same lock is in flight.
pub(crate) fn judge(db: Db, change: LockChange) -> Result<Turn> {
    let is_current = newest(db, change.file)?.0 == change.replaces;
    Ok(if is_current { Turn::Go } else { Turn::Contended })
}

pub(crate) fn any_in_force(db: Db, bucket: i64) -> Result<bool> {
    let sql = "SELECT 1 FROM locks WHERE bucket = ?1 AND until_ms > ?2 ORDER BY until_ms LIMIT 1";
    exists(db, sql, (bucket, now_ms()))
}

/// The first of these versions that [`doubt`] has marked.
pub(crate) fn first_in_doubt(db: Db, versions: &[Serial]) -> Result<Option<Serial>> {
    if exists(db, "SELECT 1 FROM locks WHERE doubted = 1 LIMIT 1", ())? {
        for &version in versions {
            if exists(db, "SELECT 1 FROM locks WHERE file = ?1 AND doubted = 1", (version.0,))? {
                return Ok(Some(version));
            }
        }
    }
    Ok(None)
}

pub(crate) fn newest(db: Db, file: Serial) -> Result<(Serial, Lock)> {
    let sql = "SELECT set_by, state FROM locks WHERE file = ?1";
    let found = first(db, sql, (file.0,), |row: &Row| Ok((Serial(row.get(0)?), row.decode(1)?)))?;
    Ok(found.unwrap_or((file, Lock::default())))
}

pub(crate) fn set_aside(db: Db, tenant: &str) -> Result<Credits> {
    let sql = "SELECT reserved - (SELECT CAST(coalesce(sum(charge), 0) AS BIGINT)
                                  FROM intents WHERE tenant = ?1)
               FROM usage WHERE tenant = ?1";
    Ok(Credits(first(db, sql, (tenant,), |row| row.get(0))?.unwrap_or(0)))
}
