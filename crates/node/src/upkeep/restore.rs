//! Making segments again from a peer's plaintext or the node's own, for repair and healing alike.

use std::time::Instant;

use bytes::Bytes;
use daemon::{blocking, lock};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use itertools::Itertools;
use proof::{DataRoot, SectorRoot};
use protocol::{RepairTerms, ReplicaId, SectorId, SegmentSet};

use super::Setback;
use crate::Node;
use crate::seal_queue::Order;
use crate::store::{Replica, Sealed, Segment};

/// Enough to keep both survivors busy.
const PULLS_AT_ONCE: usize = 4;

/// A segment's plaintext, already checked against its root, or zeros in place of a lost segment.
pub(super) struct Plain {
    pub(super) index: u32,
    pub(super) root: DataRoot,
    pub(super) bytes: Bytes,
}

/// What a replica is meant to hold.
#[derive(Clone, Copy)]
pub(super) struct Contents {
    pub(super) data_root: SectorRoot,
    pub(super) segments: u32,
    /// The lost segments, in whose place it holds sealed zeros.
    pub(super) placeholders: SegmentSet,
}

impl From<&RepairTerms> for Contents {
    fn from(terms: &RepairTerms) -> Self {
        let RepairTerms { data_root, placeholders, .. } = *terms;
        Self { data_root, segments: terms.segments, placeholders }
    }
}

impl Node {
    /// Which of a replica's first `segments` are not held.
    pub(super) fn absent(&self, replica: ReplicaId, segments: u32) -> Vec<u32> {
        (0..segments).filter(|&index| self.store.segment(replica, index).is_none()).collect()
    }

    /// Which of these segments are not held, or are bad. One replica is read at a time, which
    /// leaves the disks to those who wait for them.
    pub(super) async fn unsound(&self, replica: ReplicaId, mut segments: Vec<u32>) -> Vec<u32> {
        let (_alone, store) = (self.scrubbing.lock().await, self.store.clone());
        blocking(move || {
            segments.retain(|&index| !store.is_sound(replica, index));
            segments
        })
        .await
    }

    pub(super) fn has_room_for(&self, segments: &[u32]) -> bool {
        segments.len() as u64 <= lock(&self.space).free_segments
    }

    /// Fetches, seals and syncs the `lacking` segments, each from whichever holder has it. One that
    /// cannot be had does not stop the others.
    pub(super) async fn restore(
        &self,
        replica: Replica,
        Contents { data_root, segments, placeholders }: Contents,
        lacking: &[u32],
    ) -> Result<(), Setback> {
        if lacking.is_empty() {
            return Ok(());
        }
        // A repair that takes over an old copy has each root in one of the two.
        let copies = [vec![replica.id], self.store.replicas_of(replica.id.sector)].concat();
        let root =
            |index| copies.iter().find_map(|&it| Some(self.store.segment(it, index)?.1.data));
        let held: Option<Vec<_>> = (0..segments).map(root).collect();
        let roots = match held.filter(|held| SectorRoot::of(held) == data_root) {
            Some(held) => held,
            None => self.reader.roots(replica.id.sector, segments, &data_root).await?,
        };
        let wanted = (0..).zip(roots).filter(|(index, _)| lacking.contains(index));
        let wanted: Vec<_> = wanted.collect();
        let batches = wanted
            .chunks(seal::lanes())
            .map(|batch| self.restore_batch(replica, batch, placeholders));
        join_all(batches).await.into_iter().collect()
    }

    async fn restore_batch(
        &self,
        replica: Replica,
        batch: &[(u32, DataRoot)],
        placeholders: SegmentSet,
    ) -> Result<(), Setback> {
        let _room = self.restoring.acquire_many(batch.len() as u32).await;
        let pull = |(index, root)| async move {
            if placeholders.contains(index) {
                return Ok(self.placeholder(index, root));
            }
            let bytes = match self.own_plaintext(replica.id.sector, index, root).await {
                Some(bytes) => bytes,
                None => self.reader.segment(replica.id.sector, index, root).await?,
            };
            Ok::<_, Setback>(Plain { index, root, bytes })
        };
        let pulls = stream::iter(batch.to_vec()).map(pull).buffered(PULLS_AT_ONCE);
        let pulled: Vec<_> = pulls.collect().await;
        let (plain, failures): (Vec<_>, Vec<_>) = pulled.into_iter().partition_result();
        self.seal_and_store(replica, plain).await?;
        failures.into_iter().next().map_or(Ok(()), Err)
    }

    /// A segment's plaintext from any of this node's sealed copies of the sector, or from its masked
    /// batches. The reader never asks this node itself, which may be the last to have it.
    pub(super) async fn own_plaintext(
        &self,
        sector: SectorId,
        index: u32,
        root: DataRoot,
    ) -> Option<Bytes> {
        for copy in self.store.replicas_of(sector) {
            if self.store.segment(copy, index).is_some_and(|(_, it)| it.data == root)
                && let Ok((bytes, _)) = self.tails.decode(copy, index).await
            {
                return Some(bytes);
            }
        }
        let masked = self.masked.clone();
        blocking(move || {
            let mut places = masked.batches.segments_of(sector).into_iter();
            places.find_map(|(copy, segment)| {
                (segment == index).then_some(())?;
                masked.compose(&masked.batches_with_root(copy.id, index, root)?).ok()
            })
        })
        .await
        .map(Bytes::from)
    }

    pub(super) fn placeholder(&self, index: u32, root: DataRoot) -> Plain {
        Plain { index, root, bytes: vec![0; self.profile().segment_bytes()].into() }
    }

    pub(super) async fn seal_and_store(
        &self,
        replica: Replica,
        plain: Vec<Plain>,
    ) -> Result<(), Setback> {
        // The segments of other replicas get a moment to arrive and share the lanes.
        let wait_until = Instant::now() + self.profile().slot() / 2;
        let seal = |Plain { index, root, bytes }| {
            let sealing = self.seal_queue.seal(Order {
                seal: replica.seal,
                key: replica.key(&self.key(), index, &root),
                load: Box::new(move || Ok(bytes.into())),
                deadline: None,
                wait_until,
            });
            async move { sealing.await.map(|bytes| (index, root, bytes)) }
        };
        let seals =
            try_join_all(plain.into_iter().map(seal)).await.map_err(|_| Setback::Unsealed)?;
        let restored = seals.len() as u64;
        let store = self.store.clone();
        let keep = move || {
            let lay_out = |(index, data, bytes): (_, _, Vec<u8>)| {
                let (sealed, stored) = store.layout().store(&bytes).ok()?;
                Some(Sealed { segment: Segment { index, data, sealed }, stored })
            };
            let sealed: Option<Vec<_>> = seals.into_iter().map(lay_out).collect();
            Ok::<_, Setback>(store.put(&replica, &sealed.ok_or(Setback::Unsealed)?)?)
        };
        blocking(keep).await?;
        self.metrics.restored_segments.inc_by(restored);
        Ok(())
    }
}
