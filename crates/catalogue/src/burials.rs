//! The keys whose newest version hides older ones, in the order in which those versions end.

use metadata::names::{Bucket, Name, Serial};
use protocol::Window;

use super::sql::{Db, all, first, run};
use super::versions::{self, Key};
use super::{Catalogue, Result, Term, buckets};

const TOMBSTONES_AT_ONCE: i64 = 1024;

/// A key, and its newest version.
#[derive(Debug, Clone)]
pub struct Tombstone {
    pub name: Name,
    pub newest: Serial,
}

/// The kinds of small entry that are saved again before they end.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NeededEntry {
    /// A key's newest version, if it hides others.
    Tombstone,
    Bucket,
    Settings,
    Tags,
}

impl NeededEntry {
    pub const ALL: [Self; 4] = [Self::Tombstone, Self::Bucket, Self::Settings, Self::Tags];

    /// The column that has their serials, and the rows, with a `WHERE` clause.
    fn column_and_rows(self) -> (&'static str, &'static str) {
        match self {
            Self::Tombstone => ("newest", "burials WHERE TRUE"),
            Self::Bucket => ("version", buckets::WITHOUT_SETTINGS),
            Self::Settings => ("version", "settings WHERE was_set = 1"),
            Self::Tags => ("version", "tag_entries WHERE TRUE"),
        }
    }
}

impl Catalogue {
    /// Some of those that are not known to last beyond a window.
    pub async fn tombstones_ending_by(&self, window: Window) -> Result<Vec<Tombstone>> {
        let sql = "SELECT tenant, name, key, newest FROM burials CROSS JOIN buckets
                   WHERE buckets.id = bucket AND burials.ends <= ?1
                   ORDER BY burials.ends LIMIT ?2";
        let read = move |db: Db| {
            all(db, sql, (window.0, TOMBSTONES_AT_ONCE), |row| {
                let bucket = Bucket { tenant: row.get(0)?, name: row.get(1)? };
                let name = bucket.key(String::from_utf8_lossy(&row.get::<Vec<u8>>(2)?));
                Ok(Tombstone { name, newest: Serial(row.get(3)?) })
            })
        };
        self.db.read(read).await
    }

    /// The next few entries of one kind that a rebuild needs, and that are not known to last beyond
    /// a window. They come in the order of their ends.
    pub async fn needed_entries(
        &self,
        kind: NeededEntry,
        window: Window,
        after: Term,
    ) -> Result<Vec<Term>> {
        let (version, rows) = kind.column_and_rows();
        let sql = format!(
            "SELECT {version}, ends FROM {rows} AND ends BETWEEN ?2 AND ?1
             AND (ends > ?2 OR {version} > ?3) ORDER BY ends, {version} LIMIT ?4"
        );
        let params = (window.0, after.ends.0, after.version.0, TOMBSTONES_AT_ONCE);
        self.db.read(move |db| all(db, &sql, params, versions::term)).await
    }

    /// Forgets a tombstone if nothing is left for it to hide, and says if so.
    pub async fn collect_tombstone(&self, tombstone: Tombstone) -> Result<bool> {
        let write = move |db: Db| {
            let key = (buckets::id(db, &tombstone.name.bucket)?, tombstone.name.key.as_bytes());
            let is_needless = !versions::hides_any(db, key, tombstone.newest)?;
            is_needless.then(|| remove(db, key, tombstone.newest)).transpose().map(|_| is_needless)
        };
        self.db.write(write).await
    }

    /// Notes how long the tombstone is now sure to last, unless the key has been written since.
    pub async fn extend_tombstone(&self, tombstone: Tombstone, ends: Window) -> Result<()> {
        let write = move |db: Db| {
            let Tombstone { name, newest } = &tombstone;
            let sql = "UPDATE burials SET ends = ?4 WHERE bucket = ?1 AND key = ?2 AND newest = ?3";
            run(db, sql, (buckets::id(db, &name.bucket)?, name.key.as_bytes(), newest.0, ends.0))
        };
        self.db.write(write).await
    }
}

/// The first end of any entry that deleted a bucket, or that may have replaced settings or tags.
pub(crate) fn first_end_of_changes(db: Db) -> Result<Option<Window>> {
    let mut ends = Vec::new();
    for (kind, only) in [
        (NeededEntry::Bucket, "AND deleted = 1"),
        (NeededEntry::Settings, ""),
        (NeededEntry::Tags, ""),
    ] {
        let sql =
            format!("SELECT ends FROM {} {only} ORDER BY ends LIMIT 1", kind.column_and_rows().1);
        ends.extend(first(db, &sql, (), |row| row.get::<Window>(0))?);
    }
    Ok(ends.into_iter().min())
}

pub(crate) fn note(db: Db, (bucket, key): Key, newest: Serial, ends: Window) -> Result<()> {
    let sql = "INSERT INTO burials VALUES (?1, ?2, ?3, ?4)
               ON CONFLICT (bucket, key) DO UPDATE SET newest = ?3, ends = ?4";
    run(db, sql, (bucket, key, newest.0, ends.0))
}

/// Has a tombstone looked at by the time that its key's newest version may end.
pub(crate) fn shorten(db: Db, (bucket, key): Key, newest: Term) -> Result<()> {
    let sql = "UPDATE burials SET ends = ?4
               WHERE bucket = ?1 AND key = ?2 AND newest = ?3 AND ends > ?4";
    run(db, sql, (bucket, key, newest.version.0, newest.ends.0))
}

pub(crate) fn remove(db: Db, (bucket, key): Key, newest: Serial) -> Result<()> {
    let sql = "DELETE FROM burials WHERE bucket = ?1 AND key = ?2 AND newest = ?3";
    run(db, sql, (bucket, key, newest.0))
}
