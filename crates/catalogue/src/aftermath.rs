//! What a gap leaves behind when it closes. Each such fact is a serial, kept as a row of `gaps` that
//! has no segments, and the negative of that serial as its horizon.

use metadata::names::Serial;
use protocol::SectorId;

use super::sql::{Db, exists, first, run};
use super::{Catalogue, Result};

/// The value is the row's `first_segment`.
#[derive(Clone, Copy)]
#[repr(u32)]
pub(crate) enum Aftermath {
    /// The gap was given up, so anything from before this serial may have been replaced in it.
    GivenUp = u32::MAX,
    /// Files from this serial on were saved while the gap may have hidden their bucket's default lock.
    Unlocked = u32::MAX - 1,
}

impl Catalogue {
    /// The serial from which files may lack their bucket's default lock, if any may.
    pub async fn unlocked_from(&self) -> Result<Option<Serial>> {
        self.db.read(|db| Aftermath::Unlocked.serial(db, "min")).await
    }

    /// Whether a write from before this serial may still be recorded.
    pub async fn any_in_flight_before(&self, serial: Serial) -> Result<bool> {
        let sql = "SELECT 1 FROM intents WHERE version BETWEEN 1 AND ?1 LIMIT 1";
        self.db.read(move |db| exists(db, sql, (serial.0,))).await
    }

    /// Notes that all files from this serial on have their locks.
    pub async fn mark_locked_from(&self, serial: Serial) -> Result<()> {
        let sql = "DELETE FROM gaps WHERE horizon <= ?1 AND first_segment = ?2";
        self.db.write(move |db| run(db, sql, (-serial.0, Aftermath::Unlocked as u32))).await
    }
}

impl Aftermath {
    pub(crate) fn note(self, db: Db, sector: SectorId, serial: Serial) -> Result<()> {
        let sql = "INSERT INTO gaps VALUES (?1, ?2, ?2, 0, ?3) ON CONFLICT DO NOTHING";
        run(db, sql, (sector.0, self as u32, -serial.0))
    }

    /// The `min` or the `max` of those that are noted.
    pub(crate) fn serial(self, db: Db, extreme: &str) -> Result<Option<Serial>> {
        let sql = format!(
            "SELECT {extreme}(-horizon) FROM gaps WHERE horizon < 0 AND first_segment = ?1"
        );
        let found = first(db, &sql, (self as u32,), |row| row.get::<Option<i64>>(0))?;
        Ok(found.flatten().map(Serial))
    }
}
