//! Making a repair in the room that an old copy of the same sector takes.
//!
//! That copy is kept until the sector has been repaired, so waiting would never free the room.
//! Each old segment is deleted once the new replica has the same data, so the node never holds less.
//! [`Node::read`] goes on serving it under whichever id the ledger lists.

use std::time::Instant;

use daemon::blocking;
use protocol::calls::question::{Locate, Role, RolesOf};
use protocol::{RepairTerms, ReplicaId};
use tokio::time::sleep;

use super::Setback;
use crate::Node;
use crate::store::StoreError;

impl Node {
    /// Moves the old segments of this sector into the repair, if the rest will then fit.
    pub(super) async fn reseal_in_place(&self, terms: &RepairTerms) -> Result<(), Setback> {
        let new = terms.replica;
        let mut reusable = self.reusable(terms).await?;
        let free_segments = self.store.space().free_segments as usize;
        if self.absent(new, terms.segments).len() > free_segments + reusable.len() {
            return Err(StoreError::Full.into());
        }
        while !reusable.is_empty() {
            let count = self.spare_slots().await?.min(reusable.len());
            let batch: Vec<_> = reusable.drain(..count).collect();
            let lacking = self.unsound(new, batch.iter().map(|&(_, index)| index).collect()).await;
            self.restore_patiently(terms, lacking).await?;
            self.reclaimer.delete_resealed(batch, new).await?;
        }
        Ok(())
    }

    /// For each segment of the repair, an old copy that has it, is not in use and is not the last.
    async fn reusable(&self, terms: &RepairTerms) -> Result<Vec<(ReplicaId, u32)>, Setback> {
        let id = terms.replica.sector;
        let mut copies = self.store.replicas_of(id);
        // A read that races with a move looks for the segment only in later replicas.
        copies.retain(|&old| old < terms.replica);
        if copies.is_empty() {
            return Ok(Vec::new());
        }
        let roles = self.ask(RolesOf(copies.clone())).await?;
        let sector = self.ask(Locate(id)).await?.ok_or(StoreError::NotHeld)?;
        let may_move = |&(old, role): &(ReplicaId, Role)| {
            role != Role::InUse && !self.reclaimer.may_be_last_copy(old, &sector)
        };
        let copies = Vec::from_iter(copies.into_iter().zip(roles).filter(may_move).map(|it| it.0));
        let holder = |index| {
            let old = copies.iter().find(|&&old| self.store.segment(old, index).is_some())?;
            Some((*old, index))
        };
        let real = (0..terms.segments).filter(|&index| !terms.placeholders.contains(index));
        Ok(real.filter_map(holder).collect())
    }

    /// How many slots are free. A node that has none gives up an unused pad.
    async fn spare_slots(&self) -> Result<usize, StoreError> {
        let until = Instant::now() + self.profile().window();
        loop {
            let free_segments = self.store.space().free_segments;
            if free_segments > 0 {
                return Ok(free_segments as usize);
            }
            let tails = self.tails.clone();
            if Instant::now() >= until || !blocking(move || tails.make_room(1)).await {
                return Err(StoreError::Full);
            }
            sleep(self.profile().slot()).await;
        }
    }
}
