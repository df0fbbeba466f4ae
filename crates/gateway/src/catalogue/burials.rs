//! The keys whose newest version hides older ones, in the order in which those versions end.

use protocol::{SectorId, Window};

use super::sql::{Db, all, changes, run};
use super::versions::{self, Key};
use super::{Catalogue, Result, buckets};
use crate::names::{Bucket, Name, Serial};

const BURIALS_AT_ONCE: i64 = 1024;
const VERSIONS_AT_ONCE: i64 = 16;

/// A key, and its newest version.
#[derive(Debug, Clone)]
pub(crate) struct Burial {
    pub(crate) name: Name,
    pub(crate) newest: Serial,
}

impl Catalogue {
    /// Some of those that are not known to last beyond a window.
    pub(crate) async fn burials_ending_by(&self, window: Window) -> Result<Vec<Burial>> {
        let sql = "SELECT tenant, name, key, newest FROM burials CROSS JOIN buckets
                   WHERE buckets.id = bucket AND ends <= ?1 ORDER BY ends LIMIT ?2";
        let read = move |db: Db| {
            all(db, sql, (window.0, BURIALS_AT_ONCE), |row| {
                let bucket = Bucket { tenant: row.get(0)?, name: row.get(1)? };
                let name = bucket.key(String::from_utf8_lossy(&row.get::<Vec<u8>>(2)?));
                Ok(Burial { name, newest: Serial(row.get(3)?) })
            })
        };
        self.db.read(read).await
    }

    /// The next few versions before this one, and for each file the sector that has its entry.
    pub(crate) async fn versions_before(
        &self,
        name: &Name,
        version: Serial,
    ) -> Result<Vec<(Serial, Option<SectorId>)>> {
        let name = name.clone();
        let home = |db: Db, id| {
            let version = versions::load(db, id)?;
            Ok((id, version.file().map(|_| version.claim.record.place.sector)))
        };
        let read = move |db: Db| {
            let older = versions::history(db, &name, (1 - version.0, 0), VERSIONS_AT_ONCE)?;
            older.into_iter().map(|id| home(db, id)).collect()
        };
        self.db.read(read).await
    }

    /// Notes how long the burial is now sure to last, or with `None`, that nothing is left to hide.
    /// It does nothing if the key has been written since.
    pub(crate) async fn extend_burial(&self, burial: Burial, ends: Option<Window>) -> Result<()> {
        let write = move |db: Db| {
            let Burial { name, newest } = burial;
            let (bucket, key) = (buckets::id(db, &name.bucket)?, name.key.as_bytes());
            let sql = "DELETE FROM burials WHERE bucket = ?1 AND key = ?2 AND newest = ?3";
            match (changes(db, sql, (bucket, key, newest.0))?, ends) {
                (true, Some(ends)) => note(db, (bucket, key), newest, ends),
                _ => Ok(()),
            }
        };
        self.db.write(write).await
    }
}

pub(super) fn note(db: Db, (bucket, key): Key, newest: Serial, ends: Window) -> Result<()> {
    let sql = "INSERT INTO burials VALUES (?1, ?2, ?3, ?4)
               ON CONFLICT (bucket, key) DO UPDATE SET newest = ?3, ends = ?4";
    run(db, sql, (bucket, key, newest.0, ends.0))
}
