//! The one order of all writes, uploads and runs.
//!
//! Serials that were given out can be unknown to the next holder of the key: those of unfinished
//! uploads, of writes in flight, and of entries that cannot be read. So each holder counts from the
//! ledger's time when it took the key, which rises far faster than any count and never goes back.

use metadata::names::Serial;
use metadata::now_ms;
use protocol::Tick;

use super::sql::{Db, first, run};
use super::{Catalogue, CatalogueError, Result};

/// Until it holds the key, a catalogue counts microseconds, which stay below this until 2112.
const FIRST_OF_THE_LEDGER: i64 = 1 << 52;
/// Enough for 65,000 writes a second on `production`.
const SERIALS_PER_TICK: i64 = 1 << 18;
/// Each restore under b1aef5fb moved the ledger's ticks to the next multiple of this.
pub(crate) const TICKS_PER_RESTORE: u64 = 1 << 36;
/// What serials count such a jump as: 34 years on `production`. After 32 of them a serial is still
/// exact in any reader of JSON.
const COUNTED_TICKS_PER_RESTORE: u64 = 1 << 29;

impl Catalogue {
    /// Makes every later serial greater than those of any holder that counted from an earlier tick.
    pub async fn number_from(&self, tick: Tick) -> Result<()> {
        self.db.write(move |db| raise_to(db, at_tick(tick))).await
    }
}

/// Order rests on the count alone. The clock only tells apart the runs of catalogues that have not
/// yet held the key. It leaves room for [`Serial::just_before`].
pub(crate) fn next(db: Db) -> Result<Serial> {
    let sql = "UPDATE head SET serial = CASE WHEN serial + 2 > ?1 THEN serial + 2 ELSE ?1 END
               RETURNING serial";
    let next = first(db, sql, (at_time(now_ms()).0,), |row| row.get(0))?;
    next.map(Serial).ok_or_else(|| CatalogueError::new("its head is missing"))
}

/// What [`next`] would give with its clock stopped. It counts only after [`raise_to`].
pub(crate) fn after(last: Serial) -> Serial {
    Serial(last.0 + 2)
}

/// Makes every later serial greater than this one.
pub(crate) fn raise_to(db: Db, serial: Serial) -> Result<()> {
    run(db, "UPDATE head SET serial = ?1 WHERE serial < ?1", (serial.0,))
}

/// Makes every later serial greater than those of the recorded versions and uploads.
pub(crate) fn raise_above_recorded(db: Db) -> Result<()> {
    for table in ["max(version) FROM claims", "max(id) FROM uploads"] {
        let sql =
            format!("UPDATE head SET serial = (SELECT {table}) WHERE serial < (SELECT {table})");
        run(db, &sql, ())?;
    }
    Ok(())
}

/// A serial that is greater than all that were given out before, even those that we cannot read,
/// if [`Catalogue::number_from`] has been called since the lease was taken.
pub(crate) fn next_above_unknown(db: Db) -> Result<Serial> {
    raise_above_recorded(db)?;
    next(db)
}

fn at_time(ms: i64) -> Serial {
    Serial(ms.saturating_mul(1000).min(FIRST_OF_THE_LEDGER))
}

fn at_tick(Tick(tick): Tick) -> Serial {
    let ticks = tick / TICKS_PER_RESTORE * COUNTED_TICKS_PER_RESTORE + tick % TICKS_PER_RESTORE;
    Serial(FIRST_OF_THE_LEDGER.saturating_add(ticks.cast_signed().saturating_mul(SERIALS_PER_TICK)))
}
