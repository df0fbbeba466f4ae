//! Proof, without the ledger, that a shared catalogue is as its gateways left it.
//!
//! Each gateway's [`Witness`] vouches for its own last run. That covers the run's beats, and so the
//! row of each run that became level on its word. So once every run on the roll is vouched for, no
//! run is missing from it, and no write.

use protocol::LeaseId;

use super::sql::{Db, all, run};
use super::{Catalogue, Result, RunId, Witness, gaps};

impl Catalogue {
    /// Vouches for this gateway's earlier runs, unless the catalogue lacks something that they wrote.
    pub async fn vouch(&self, witness: &Witness, ours: RunId) -> Result<()> {
        let (unlevel, witness) = (witness.replace_joined(ours)?, witness.try_clone()?);
        let write = move |db: Db| {
            let Some((last, _)) = witness.last_run_in(db)? else { return Ok(()) };
            let sql =
                "UPDATE runs SET vouched = 1 WHERE id = ?1 OR (id = ?2 AND id <> ?3 AND level = 0)";
            run(db, sql, (last, unlevel.unwrap_or_default(), ours.0))
        };
        self.db.write(write).await
    }

    /// The lease under which the catalogue has every acknowledged write, if all runs are vouched for
    /// but the `newcomers`, which are known to live and have not become level.
    pub async fn vouched_lease(
        &self,
        witness: &Witness,
        newcomers: Vec<RunId>,
    ) -> Result<Option<LeaseId>> {
        let witness = witness.try_clone()?;
        let read = move |db: Db| {
            let sql = "SELECT id, level FROM runs WHERE vouched = 0";
            let unvouched = all(db, sql, (), |row| Ok((RunId(row.get(0)?), row.get::<bool>(1)?)))?;
            let are_new =
                unvouched.iter().all(|(id, is_level)| newcomers.contains(id) && !is_level);
            // An earlier release may have served from it without some sectors.
            let has_gaps = gaps::any(db)?;
            // This comes second, since a recovery takes all retired runs off the roll at once.
            Ok(witness.last_run_in(db)?.filter(|_| are_new && !has_gaps).map(|(_, lease)| lease))
        };
        self.db.read(read).await
    }
}
