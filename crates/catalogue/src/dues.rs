//! How long each listed file is paid for. A version that is overwritten or deleted owes nothing more.

use metadata::names::{Bucket, Serial};
use protocol::{Credits, Window};

use super::sql::{Db, Row, all, changes, first, run};
use super::{Catalogue, Result, Term, buckets};

pub(crate) const DUE: &str = "SELECT version, price, paid, ends FROM dues
    WHERE bucket = ?1 AND lapsed = ?2 AND paid <= ?3 AND (paid, version) > (?4, ?5)
    ORDER BY paid, version LIMIT ?6";
pub(crate) const OR_ADD: &str = "ON CONFLICT (bucket, paid) DO UPDATE
    SET price = due_totals.price + excluded.price, files = due_totals.files + excluded.files";
/// Also how many files one entry renews.
pub(crate) const FILES_AT_ONCE: usize = 1024;
const UNDONE_AT_ONCE: i64 = 256;

/// A listed file, the price of renewing it, and the window until which it is paid for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Due {
    pub version: Serial,
    pub price: Credits,
    pub paid: Window,
}

/// The price of renewing those of a bucket's files that are paid for until one window.
pub struct DueTotal {
    pub bucket: String,
    pub paid: Window,
    pub price: Credits,
}

impl Catalogue {
    /// All of a tenant's, by bucket and then by window.
    pub async fn due_totals(&self, tenant: String) -> Result<Vec<DueTotal>> {
        let sql = "SELECT name, paid, price FROM buckets CROSS JOIN due_totals
                   WHERE tenant = ?1 AND bucket = buckets.id ORDER BY name, paid";
        let read = move |db: Db| {
            all(db, sql, (&tenant,), |row| {
                Ok(DueTotal { bucket: row.get(0)?, paid: row.get(1)?, price: Credits(row.get(2)?) })
            })
        };
        self.db.read(read).await
    }

    /// The furthest window until which any listed or locked file is paid for.
    pub async fn furthest_paid(&self) -> Result<Window> {
        let sql = "SELECT coalesce(max(paid), 0) FROM due_totals";
        Ok(self.db.read(move |db| first(db, sql, (), |row| row.get(0))).await?.unwrap_or_default())
    }

    /// The buckets with a file that is paid for no longer than this, the most urgent first. It takes
    /// one seek for each bucket, however many files there are.
    pub async fn buckets_due_by(&self, window: Window) -> Result<Vec<Bucket>> {
        let sql = "SELECT tenant, name FROM (
                       SELECT tenant, name,
                           (SELECT min(paid) FROM due_totals WHERE bucket = buckets.id) AS paid
                       FROM buckets
                   ) AS earliest WHERE paid <= ?1 ORDER BY paid";
        let read = move |db: Db| {
            all(db, sql, (window.0,), |row| Ok(Bucket { tenant: row.get(0)?, name: row.get(1)? }))
        };
        self.db.read(read).await
    }

    /// Those of [`Catalogue::due_after`] that have not lapsed.
    pub async fn newly_due(
        &self,
        bucket: Bucket,
        window: Window,
        after: Option<Due>,
    ) -> Result<Vec<Due>> {
        let files = self.due_after(bucket, false, window, after).await?;
        Ok(files.into_iter().map(|(file, _)| file).collect())
    }

    /// The next few of a bucket's files that are paid for no longer than this, each with the window
    /// until which it is known to last. They come in the order in which they are charged for.
    pub async fn due_after(
        &self,
        bucket: Bucket,
        has_lapsed: bool,
        window: Window,
        after: Option<Due>,
    ) -> Result<Vec<(Due, Window)>> {
        self.db.read(move |db| due(db, &bucket, has_lapsed, window, after)).await
    }

    /// The next few files that are in doubt, and are not known to last beyond this window.
    pub async fn doubted_files_ending_by(
        &self,
        window: Window,
        after: Option<Due>,
    ) -> Result<Vec<Due>> {
        let sql = "SELECT version, price, paid FROM dues
                   WHERE bucket = 0 AND lapsed = 1 AND ends <= ?1 AND (paid, version) > (?2, ?3)
                   ORDER BY paid, version LIMIT ?4";
        let (paid, version) = Due::position(after);
        let params = (window.0, paid, version, FILES_AT_ONCE as u64);
        self.db.read(move |db| all(db, sql, params, Due::from_row)).await
    }

    /// Notes that these files' grace periods are bought, except for any that was renewed or locked
    /// meanwhile.
    pub async fn mark_lapsed(&self, files: Vec<Due>) -> Result<()> {
        let sql = "UPDATE dues SET lapsed = 1 WHERE version = ?1 AND paid = ?2 AND bucket + 0 > 0";
        let write = move |db: Db| {
            files.iter().try_for_each(|file| run(db, sql, (file.version.0, file.paid.0)))
        };
        self.db.write(write).await
    }

    /// The next few files that are paid for beyond their sectors' ends, each with its due if it is
    /// still listed, and whether it has lapsed.
    pub async fn undone_files(&self, after: Serial) -> Result<Vec<(Serial, Option<(Due, bool)>)>> {
        let read = move |db: Db| {
            let with_due = |row: &Row| {
                let version = Serial(row.get(0)?);
                let sql = "SELECT version, price, paid, lapsed FROM dues
                           WHERE version = ?1 AND bucket <> 0";
                let due = |row: &Row| Ok((Due::from_row(row)?, row.get(3)?));
                Ok((version, first(db, sql, (version.0,), due)?))
            };
            let sql =
                "SELECT version FROM undone_files WHERE version > ?1 ORDER BY version LIMIT ?2";
            all(db, sql, (after.0, UNDONE_AT_ONCE), with_due)
        };
        self.db.read(read).await
    }

    /// Notes that these files' sectors are renewed. A file stays undone if a later renewal of it has
    /// been recorded meanwhile.
    pub async fn mark_redone(&self, versions: Vec<Serial>) -> Result<()> {
        let write = move |db: Db| {
            versions.iter().try_for_each(|&version| {
                run(db, "DELETE FROM undone_files WHERE version = ?1", (version.0,))?;
                note_if_undone(db, version)
            })
        };
        self.db.write(write).await
    }
}

impl Due {
    pub(crate) fn from_row(row: &Row) -> Result<Self> {
        Ok(Self { version: Serial(row.get(0)?), price: Credits(row.get(1)?), paid: row.get(2)? })
    }

    /// The values of `paid` and `version` after which the next page begins.
    pub(crate) fn position(last: Option<Self>) -> (u32, i64) {
        last.map_or((0, 0), |file| (file.paid.0, file.version.0))
    }
}

pub(crate) fn due(
    db: Db,
    bucket: &Bucket,
    has_lapsed: bool,
    window: Window,
    after: Option<Due>,
) -> Result<Vec<(Due, Window)>> {
    let (id, (paid, version)) = (buckets::id(db, bucket)?, Due::position(after));
    let params = (id, has_lapsed, window.0, paid, version, FILES_AT_ONCE as u64);
    all(db, DUE, params, |row| Ok((Due::from_row(row)?, row.get(3)?)))
}

/// For a file that a renewal has paid for, which may not have been recorded yet.
pub(crate) fn extend(db: Db, version: Serial, paid: Window) -> Result<()> {
    take_from_totals(db, version)?;
    let sql = "INSERT INTO dues VALUES (?1, 0, 0, ?2, 0, 0) ON CONFLICT (version) DO UPDATE
               SET paid = ?2, lapsed = CASE WHEN dues.bucket = 0 THEN dues.lapsed ELSE 0 END
               WHERE dues.paid < ?2";
    run(db, sql, (version.0, paid.0))?;
    note_if_undone(db, version)?;
    add_to_totals(db, version)
}

/// Notes how long a file is known to last in all its places, if it is listed.
pub(crate) fn set_end(db: Db, Term { version, ends }: Term) -> Result<()> {
    run(db, "UPDATE dues SET ends = ?2 WHERE version = ?1", (version.0, ends.0))
}

/// One copy's end can only make that sooner.
pub(crate) fn limit_end(db: Db, Term { version, ends }: Term) -> Result<()> {
    run(db, "UPDATE dues SET ends = ?2 WHERE version = ?1 AND ends > ?2", (version.0, ends.0))
}

/// Has a listed file's sectors renewed, if it is paid for beyond its end.
pub(crate) fn note_if_undone(db: Db, version: Serial) -> Result<()> {
    let sql = "INSERT INTO undone_files SELECT version FROM dues
               WHERE version = ?1 AND bucket <> 0 AND paid > ends
               ON CONFLICT DO NOTHING";
    run(db, sql, (version.0,))
}

/// Forgets some of what was paid, until before this window, for files that are not listed. Says
/// whether there was any.
pub(crate) fn forget_unlisted(db: Db, window: Window, limit: i64) -> Result<bool> {
    let sql = "DELETE FROM dues WHERE version IN
               (SELECT version FROM dues WHERE bucket = 0 AND lapsed = 0 AND paid < ?1 LIMIT ?2)";
    changes(db, sql, (window.0, limit))
}

/// For a version that is no longer listed, and so never will be again.
pub(crate) fn stop(db: Db, version: Serial) -> Result<()> {
    take_from_totals(db, version)?;
    run(db, "DELETE FROM dues WHERE version = ?1", (version.0,))
}

fn add_to_totals(db: Db, version: Serial) -> Result<()> {
    let its_row = "SELECT bucket, paid, price, 1 FROM dues WHERE version = ?1 AND bucket <> 0";
    run(db, &format!("INSERT INTO due_totals {its_row} {OR_ADD}"), (version.0,))
}

fn take_from_totals(db: Db, version: Serial) -> Result<()> {
    let its_row = "(bucket, paid) = (SELECT bucket, paid FROM dues WHERE version = ?1)";
    let less = "price - (SELECT price FROM dues WHERE version = ?1)";
    run(
        db,
        &format!("UPDATE due_totals SET price = {less}, files = files - 1 WHERE {its_row}"),
        (version.0,),
    )?;
    run(db, &format!("DELETE FROM due_totals WHERE {its_row} AND files = 0"), (version.0,))
}
