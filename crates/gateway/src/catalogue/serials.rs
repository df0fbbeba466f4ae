//! The one order of all writes, uploads and runs.

use super::sql::{Db, first};
use super::{CatalogueError, Result};
use crate::metadata::now_ms;
use crate::names::Serial;

/// Order rests on the count alone. It keeps up with the clock so that no serial is used twice even
/// if some were lost, as those of unfinished uploads are with the disk. It leaves room for
/// [`Serial::just_before`].
pub(super) fn next(db: Db) -> Result<Serial> {
    let sql = "UPDATE head SET serial = CASE WHEN serial + 2 > ?1 THEN serial + 2 ELSE ?1 END
               RETURNING serial";
    let next = first(db, sql, (now_ms().saturating_mul(1000),), |row| row.get(0))?;
    next.map(Serial).ok_or_else(|| CatalogueError::new("its head is missing"))
}
