//! What a catalogue's gateways have given up of their leeway, and whether they have outwaited that of
//! their predecessors.

use std::collections::BTreeSet;

use protocol::calls::question::{Leeway, SeatBits};
use protocol::{Label, LeaseId};

use super::sql::{Db, exists, first, run};
use super::{Catalogue, Result, RunId, runs};

/// Verifiers, by their places in a committee.
pub type Seats = BTreeSet<usize>;

impl Catalogue {
    /// The verifiers on whose word a run may not use this leeway. `None` if it may not use it at all.
    pub async fn usable_leeway(&self, ours: RunId, leeway: Leeway) -> Result<Option<Seats>> {
        let read = move |db: Db| {
            let unheeded = unheeded(db, leeway)?;
            // Those seats are forgotten only after every run that was bound by them is retired.
            runs::check_alive(db, ours)?;
            let sql = "SELECT 1 FROM head WHERE leeway_floor <= ?1";
            Ok(exists(db, sql, (leeway.since.0,))?.then_some(unheeded))
        };
        self.db.read(read).await
    }

    /// The verifiers on whose word no gateway uses this leeway, under our lease or an earlier one.
    pub async fn unheeded(&self, leeway: Leeway) -> Result<Seats> {
        self.db.read(move |db| unheeded(db, leeway)).await
    }

    /// Adds to [`Catalogue::unheeded`]. Nothing is ever taken from it, so an old copy of the
    /// catalogue can only make a successor wait for more verifiers than it must.
    pub async fn stop_heeding(&self, ours: RunId, leeway: Leeway, seats: Seats) -> Result<()> {
        let witness = self.witness.clone();
        let write = move |db: Db| {
            runs::check_alive(db, ours)?;
            let SeatBits(bits) = SeatBits::from_iter(&unheeded(db, leeway)? | &seats);
            // An earlier grant's seats are overwritten, so that grant must never be used again.
            let sql = "UPDATE head SET leeway_floor = ?1, unheeded = ?2 WHERE leeway_floor <= ?1";
            run(db, sql, (leeway.since.0, bits))?;
            Ok(witness.get().map_or(Ok(()), |witness| witness.saw_leeway(leeway.since, bits))?)
        };
        self.db.write(write).await
    }

    /// Keeps every gateway on the catalogue from using this leeway, or an earlier one, ever again.
    pub async fn renounce(&self, leeway: Leeway) -> Result<()> {
        let (witness, floor) = (self.witness.clone(), leeway.since.after(1));
        let write = move |db: Db| {
            let sql = "UPDATE head SET leeway_floor = ?1, unheeded = 0 WHERE leeway_floor < ?1";
            run(db, sql, (floor.0,))?;
            Ok(witness.get().map_or(Ok(()), |witness| witness.saw_leeway(floor, 0))?)
        };
        self.db.write(write).await
    }

    /// Whether no gateway of an earlier lease can still be answering.
    pub async fn has_outwaited(&self, lease: LeaseId) -> Result<bool> {
        let sql = "SELECT 1 FROM head WHERE outwaited = ?1";
        self.db.read(move |db| exists(db, sql, (lease.0,))).await
    }

    pub async fn note_outwaited(&self, lease: LeaseId) -> Result<()> {
        let write = move |db: Db| {
            run(db, "UPDATE head SET outwaited = lease WHERE lease = ?1", (lease.0,))?;
            let sql = "DELETE FROM intents
                       WHERE version < 0 AND EXISTS (SELECT 1 FROM head WHERE outwaited = lease)";
            run(db, sql, ())
        };
        self.db.write(write).await
    }
}

/// A predecessor may not have recorded an entry that we read back, and would go on showing what came
/// before it. So until it is outwaited, the entry's key is in doubt, as that of a write in flight is.
pub(crate) fn keep_in_doubt(db: Db, label: &Label) -> Result<()> {
    let sql = "INSERT INTO intents SELECT ?1, 0, ?2, ?3, ?4, ?5, 0, ?6, 0, 0, 0 FROM head
               WHERE outwaited <> lease ON CONFLICT DO NOTHING";
    let (unused, key) = (-label.version.cast_signed(), label.key.as_bytes());
    run(db, sql, (unused, &label.tenant, &label.bucket, key, &b""[..], i64::MAX))
}

fn unheeded(db: Db, leeway: Leeway) -> Result<Seats> {
    let sql = "SELECT unheeded FROM head WHERE leeway_floor = ?1";
    let bits: u64 = first(db, sql, (leeway.since.0,), |row| row.get(0))?.unwrap_or(0);
    Ok(SeatBits(bits).seats().collect())
}
