//! The one order of all writes, uploads and runs.

use super::sql::{Db, first, run};
use super::{CatalogueError, Result};
use crate::metadata::now_ms;
use crate::names::Serial;

/// More than a wrong time zone can cause.
const CLOCK_SKEW_MS: i64 = 48 * 3600 * 1000;

/// Order rests on the count alone. It keeps up with the clock so that no serial is used twice even
/// if some were lost, as those of unfinished uploads are with the disk. It leaves room for
/// [`Serial::just_before`].
pub(super) fn next(db: Db) -> Result<Serial> {
    let sql = "UPDATE head SET serial = CASE WHEN serial + 2 > ?1 THEN serial + 2 ELSE ?1 END
               RETURNING serial";
    let next = first(db, sql, (at_time(now_ms()).0,), |row| row.get(0))?;
    next.map(Serial).ok_or_else(|| CatalogueError::new("its head is missing"))
}

/// Makes every later serial greater than this one.
pub(super) fn raise_to(db: Db, serial: Serial) -> Result<()> {
    run(db, "UPDATE head SET serial = ?1 WHERE serial < ?1", (serial.0,))
}

/// Makes every later serial greater than those of the recorded versions and uploads.
pub(super) fn raise_above_recorded(db: Db) -> Result<()> {
    for table in ["max(version) FROM claims", "max(id) FROM uploads"] {
        let sql =
            format!("UPDATE head SET serial = (SELECT {table}) WHERE serial < (SELECT {table})");
        run(db, &sql, ())?;
    }
    Ok(())
}

/// A serial that is greater than all that were given out before, even those that we cannot read,
/// unless the clock that gave them ran more than [`CLOCK_SKEW_MS`] ahead of ours.
pub(super) fn next_above_unknown(db: Db) -> Result<Serial> {
    raise_above_recorded(db)?;
    raise_to(db, at_time(now_ms().saturating_add(CLOCK_SKEW_MS)))?;
    next(db)
}

fn at_time(ms: i64) -> Serial {
    Serial(ms.saturating_mul(1000))
}
