//! Taking in entries that bear on locks, in any order. Each only raises what a version's row knows.
//! [`settle`] then works out from that row where the version is due, and what is set aside for it.

use std::collections::BTreeMap;

use metadata::lock::{Lock, LockRecord};
use metadata::names::{Name, Serial};
use metadata::schedule::Schedule;
use metadata::{Metadata, Rent};
use protocol::{Credits, Window};

use crate::classes::{self, Standing};
use crate::sql::{Db, Row, all, all_rows, encoded, run, run_rows};
use crate::versions::{self, Key};
use crate::{Result, Term, buckets, dues};

const MERGE: &str = "
    INSERT INTO locks (file, set_by, state, until_ms, paid, listed_paid, bucket, key, price)
    VALUES {rows} ON CONFLICT (file) DO UPDATE SET
    set_by = CASE WHEN excluded.set_by > locks.set_by THEN excluded.set_by ELSE locks.set_by END,
    state = CASE WHEN excluded.set_by > locks.set_by THEN excluded.state ELSE locks.state END,
    until_ms =
        CASE WHEN excluded.set_by > locks.set_by THEN excluded.until_ms ELSE locks.until_ms END,
    paid = CASE WHEN excluded.paid > locks.paid THEN excluded.paid ELSE locks.paid END,
    listed_paid = CASE WHEN excluded.listed_paid > locks.listed_paid
        THEN excluded.listed_paid ELSE locks.listed_paid END,
    bucket = CASE WHEN locks.bucket = 0 THEN excluded.bucket ELSE locks.bucket END,
    key = CASE WHEN locks.bucket = 0 THEN excluded.key ELSE locks.key END,
    price = CASE WHEN locks.bucket = 0 THEN excluded.price ELSE locks.price END";
/// Adding 0 to a bucket keeps the planners from choosing its index over the primary key.
const STANDING: &str = "
    SELECT file, state, l.bucket, l.price, l.paid, listed_paid, set_aside, doubted,
        (SELECT tenant FROM buckets WHERE id = l.bucket),
        (SELECT v.ends FROM versions AS v WHERE v.bucket = l.bucket AND v.key = l.key AND age = -file),
        (SELECT -age FROM objects AS o WHERE o.bucket = l.bucket AND o.key = l.key),
        (SELECT d.paid FROM dues AS d WHERE version = file),
        (SELECT lapsed FROM dues AS d WHERE version = file AND d.bucket + 0 = 0)
    FROM locks AS l WHERE file IN ({rows}) AND l.bucket + 0 > 0";

/// All that the catalogue knows of a recorded version that has, or has had, a lock.
struct WithLock {
    standing: Standing,
    lock: Lock,
    tenant: String,
    listed_paid: Window,
    set_aside: i64,
    has_due: bool,
}

/// Takes in what entries other than their files' say, each with the entry that set its lock.
pub(crate) fn record(
    db: Db,
    records: &[(Serial, LockRecord)],
    schedule: Option<Schedule>,
) -> Result<()> {
    merge(
        db,
        records.iter().map(|&(set_by, record)| (set_by, record, (0, &b""[..]), Credits::ZERO)),
    )?;
    let files = records.iter().map(|(_, record)| record.file);
    find_files(db, files.clone())?;
    settle(db, files, schedule)
}

/// Takes in those of these files that were recorded before they had any lock.
fn find_files(db: Db, files: impl Iterator<Item = Serial>) -> Result<()> {
    let sql = "SELECT file FROM locks WHERE file IN ({rows}) AND bucket + 0 = 0";
    for file in all_rows(db, sql, files.map(|file| (file.0,)), |row| row.get(0).map(Serial))? {
        let Some(claim) = versions::claim(db, file)? else { continue };
        let (name, entry) = (Name::of(&claim.entry.label), Metadata::of(&claim.entry.label)?);
        add_files(db, &[((buckets::id(db, &name.bucket)?, name.key.as_bytes()), file, &entry)])?;
    }
    Ok(())
}

/// Takes in files that came with a lock, or whose lock was recorded first. They must then be settled.
pub(crate) fn add_files(db: Db, files: &[(Key, Serial, &Metadata)]) -> Result<()> {
    let each = files.iter().filter_map(|&(key, file, entry)| {
        let (lock, Rent { paid, renewal_price }) = (entry.kind.file()?.lock, entry.rent?);
        Some((file, LockRecord { file, lock, paid, was_listed: true }, key, renewal_price))
    });
    merge(db, each)
}

fn merge<'a>(
    db: Db,
    records: impl Iterator<Item = (Serial, LockRecord, Key<'a>, Credits)>,
) -> Result<()> {
    let rows = records.map(|(set_by, record, (bucket, key), price)| {
        let LockRecord { file, lock, paid: Window(paid), was_listed } = record;
        let listed_paid = if was_listed { paid } else { 0 };
        (file.0, set_by.0, encoded(&lock), lock.until_ms(), paid, listed_paid, bucket, key, price.0)
    });
    run_rows(db, MERGE, rows)
}

/// Has the dues and the reserved credit agree with the locks of those of these versions that have
/// any. Without a schedule, a lock needs what was last set aside for it.
pub(crate) fn settle(
    db: Db,
    files: impl IntoIterator<Item = Serial>,
    schedule: Option<Schedule>,
) -> Result<()> {
    let (mut rows, mut settled, mut more) = (Vec::new(), Vec::new(), BTreeMap::<_, i64>::new());
    for it in all_rows(db, STANDING, files.into_iter().map(|file| (file.0,)), WithLock::from_row)? {
        let Standing { term: Term { version, .. }, rent, is_doubted, .. } = it.standing;
        let needed = schedule.map(|schedule| schedule.lock_price(&it.lock, rent).0.cast_signed());
        let set_aside = needed.unwrap_or(it.set_aside);
        *more.entry(it.tenant).or_default() += set_aside - it.set_aside;
        rows.push((version.0, rent.paid.0, it.listed_paid.0, set_aside, is_doubted));
        if it.has_due {
            dues::stop(db, version)?;
        }
        settled.push(Standing { is_locked: set_aside > 0, ..it.standing });
    }
    classes::enter(db, &settled)?;
    let sql = "UPDATE locks
               SET paid = column2, listed_paid = column3, set_aside = column4, doubted = column5
               FROM (VALUES {rows}) AS settled WHERE file = column1";
    run_rows(db, sql, rows)?;
    let sql = "INSERT INTO usage VALUES (?1, 0, 0, 0, ?2)
               ON CONFLICT (tenant) DO UPDATE SET reserved = usage.reserved + ?2";
    more.iter().filter(|it| *it.1 != 0).try_for_each(|(tenant, &more)| run(db, sql, (tenant, more)))
}

/// A lock pays for a hidden version too. So only what was paid while it was listed shows that no
/// tombstone of it can have ended.
pub(crate) fn doubt(db: Db, paid_before: Window) -> Result<()> {
    let sql = "UPDATE locks SET doubted = 1 WHERE listed_paid < ?1 AND doubted = 0 AND file =
                   (SELECT -age FROM objects AS o WHERE o.bucket = locks.bucket AND o.key = locks.key)
               RETURNING file";
    settle(db, all(db, sql, (paid_before.0,), |row| row.get(0).map(Serial))?, None)
}

/// For a version that has ended.
pub(crate) fn forget(db: Db, tenant: &str, version: Serial) -> Result<()> {
    let sql = "UPDATE usage SET reserved = reserved - (SELECT set_aside FROM locks WHERE file = ?2)
               WHERE tenant = ?1 AND EXISTS (SELECT 1 FROM locks WHERE file = ?2)";
    run(db, sql, (tenant, version.0))?;
    run(db, "DELETE FROM locks WHERE file = ?1", (version.0,))
}

/// Forgets the locks that a rebuild found for versions that had ended. There must be no gap.
pub(crate) fn forget_orphans(db: Db) -> Result<()> {
    let sql = "DELETE FROM locks
               WHERE bucket = 0 AND NOT EXISTS (SELECT 1 FROM claims WHERE version = file)";
    run(db, sql, ())
}

impl WithLock {
    fn from_row(row: &Row) -> Result<Self> {
        let (file, known): (i64, Window) = (row.get(0)?, row.get(4)?);
        let due: Option<Window> = row.get(11)?;
        // Only an ordinary renewal, and so only of a listed version, takes the due beyond the lock's row.
        let renewed = due.filter(|paid| *paid > known);
        let is_listed = row.get::<Option<i64>>(10)? == Some(file);
        let set_aside = row.get(6)?;
        let standing = Standing {
            bucket: row.get(2)?,
            term: Term { version: Serial(file), ends: row.get(9)? },
            rent: Rent { paid: renewed.unwrap_or(known), renewal_price: Credits(row.get(3)?) },
            is_listed,
            is_locked: set_aside > 0,
            is_doubted: is_listed && (row.get(7)? || row.get::<Option<bool>>(12)? == Some(true)),
        };
        Ok(Self {
            standing,
            lock: row.decode(1)?,
            tenant: row.get(8)?,
            listed_paid: renewed.unwrap_or(row.get(5)?),
            set_aside,
            has_due: due.is_some(),
        })
    }
}
