//! Putting another segment in a place that is already sealed.
//!
//! Backups of the ledger may each have a different number of one segment's batches, and any of them
//! may be restored after any other. All those batches have receipts, so each is in the new sealed
//! copy or back in masked form before the old copy goes.

use daemon::blocking;
use proof::{Batch, DataRoot};
use protocol::{PadId, PlacedBatch, ReplicaId, TailSegment};

use super::TailKeeper;
use crate::masked::{BatchKey, MaskedStore};
use crate::store::{Replica, Sealed, StoreError};

impl TailKeeper {
    /// Whether the place holds a sealed segment with some other data root.
    pub(crate) fn holds_other(&self, replica: ReplicaId, index: u32, root: DataRoot) -> bool {
        self.store.segment(replica, index).is_some_and(|(_, held)| held.data != root)
    }

    /// The plaintext of the segment with this root, if the node's masked batches, and any other
    /// segment that it has sealed in that place, have all of it.
    pub(crate) async fn recompose(
        &self,
        replica: ReplicaId,
        index: u32,
        root: DataRoot,
    ) -> Option<Vec<u8>> {
        let (plaintext, sealed) = match self.holds_other(replica, index, root) {
            true => self.decode(replica, index).await.unwrap_or_default(),
            false => Default::default(),
        };
        let masked = self.masked.clone();
        blocking(move || masked.recompose(replica, index, root, (&plaintext, &sealed))).await
    }

    /// Turns a sealed segment back into masked batches, because the ledger lists it as part of the
    /// tail with another data root. Those that it has forgotten stay so until the replica's term ends.
    pub(super) async fn vacate(
        &self,
        tail: &TailSegment,
        data: DataRoot,
    ) -> Result<(), StoreError> {
        let TailSegment { replica: id, segment, pad, .. } = *tail;
        let alone = self.changing_form.clone().lock_owned().await;
        if !self.holds_other(id, segment, data) {
            return Ok(());
        }
        let (plaintext, batches) = self.decode(id, segment).await?;
        let replica = Replica::from(tail);
        let masked = self.masked.clone();
        let store = self.store.clone();
        blocking(move || {
            let _alone = alone;
            mask_again(&masked, replica, segment, pad, &plaintext, &batches)?;
            // Batches that the sealed copy does not have may have to be healed first.
            let listed = masked.batches_with_root(id, segment, data).ok_or(StoreError::NotHeld)?;
            if listed.len() < batches.len() {
                tracing::warn!(replica = %id, segment, "the ledger has forgotten batches that were sealed");
            } else {
                tracing::warn!(replica = %id, segment, "the ledger has more batches than were sealed");
            }
            store.delete_one(id, segment)
        })
        .await
    }

    /// Keeps a sealed segment, which is made of the batches `kept`, in place of one with another
    /// data root. The old one's other batches stay in masked form until the replica's term ends.
    pub(crate) async fn replace(
        &self,
        replica: Replica,
        sealed: Sealed,
        kept: Vec<Batch>,
    ) -> Result<(), StoreError> {
        let segment = sealed.segment.index;
        let alone = self.changing_form.clone().lock_owned().await;
        let held = self.store.segment(replica.id, segment).filter(|(held, _)| *held == replica);
        let (_, old) = held.ok_or(StoreError::Taken)?;
        let (plaintext, mut forgotten) = match self.decode(replica.id, segment).await {
            // It is a placeholder, which has no batches.
            Err(StoreError::NotHeld) if self.store.is_within_reach(replica.id, segment) => {
                Default::default()
            }
            Err(_) if self.begins(&kept, old.data).await => Default::default(),
            decoded => decoded?,
        };
        forgotten.retain(|batch| kept.binary_search(batch).is_err());
        let node = self.key();
        let masked = self.masked.clone();
        let store = self.store.clone();
        blocking(move || {
            let _alone = alone;
            // The old copy may be the last, so a seal that went wrong must not take its place.
            let bytes = store.layout().sealed(&sealed.stored).map_err(|_| StoreError::Rotten)?;
            if !kept.is_empty() {
                sealed.segment.decode(&replica, &node, bytes)?;
            }
            if !forgotten.is_empty() {
                // The ledger lends no pad for this, and any will do, since each batch has its own mask.
                let pads = masked.pads.sound().into_keys().filter(|pad| pad.seal == replica.seal);
                let pad = pads.map(|pad| pad.id).min().ok_or(StoreError::NotHeld)?;
                mask_again(&masked, replica, segment, pad, &plaintext, &forgotten)?;
            }
            tracing::warn!(replica = %replica.id, segment, "the ledger has other batches than were sealed");
            store.replace(&replica, old, &sealed)
        })
        .await
    }

    /// Whether the segment with this root is just the first few of these batches.
    async fn begins(&self, batches: &[Batch], root: DataRoot) -> bool {
        let layout = self.store.layout();
        let batches = batches.to_vec();
        blocking(move || (1..batches.len()).any(|end| layout.data_root(&batches[..end]) == root))
            .await
    }
}

/// Returns once each of these batches of a segment's plaintext is durable in masked form. It blocks.
fn mask_again(
    masked: &MaskedStore,
    replica: Replica,
    segment: u32,
    pad: PadId,
    plaintext: &[u8],
    batches: &[Batch],
) -> Result<(), StoreError> {
    batches.iter().try_for_each(|&batch| {
        let key = BatchKey { replica: replica.id, placed: PlacedBatch { segment, batch }, pad };
        masked.restore(replica, key, &plaintext[batch.bytes()])
    })
}
