//! Looking for segments that no peer has among the slots whose records have rotted.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use daemon::{blocking, lock};
use futures::future::join_all;
use proof::DataRoot;
use protocol::calls::question::{Locate, PAGE_ITEMS, Role, RolesOf, WantedFrom};
use protocol::calls::tails::DataRootsOf;
use protocol::{ReplicaId, SectorId, SegmentSet};
use tokio::time::sleep;

use super::Setback;
use crate::Node;
use crate::store::{Replica, Sealed, Segment};

/// A search that finds nothing is made again and again, so it rests this many times as long as it took.
const REST_FACTOR: u32 = 9;
/// Anyone can ask for any sector, so no more are looked up at a time.
const MOST_MISSED: usize = 64;
/// How many of a sector's replica numbers are tried for a copy of which there is no note.
const MOST_GUESSES: u32 = 256;

impl Node {
    pub(crate) fn note_miss(&self, sector: SectorId) {
        let mut missed = lock(&self.missed);
        if missed.len() < MOST_MISSED {
            missed.insert(sector);
        }
    }

    /// No reader asks for a copy that the ledger does not list, so the node's own notes must name it.
    pub(super) async fn want_standby_copies(
        &self,
        owed: &HashMap<ReplicaId, u32>,
    ) -> Result<(), Setback> {
        let mut noted = self.retention.replicas();
        noted.retain(|id| !owed.contains_key(id));
        let standby = self.on_standby(noted).await?;
        lock(&self.missed).extend(standby.into_iter().map(|id| id.sector));
        Ok(())
    }

    async fn on_standby(&self, copies: Vec<ReplicaId>) -> Result<Vec<ReplicaId>, Setback> {
        let mut standby = Vec::new();
        for page in copies.chunks(PAGE_ITEMS) {
            let roles = page.iter().zip(self.ask(RolesOf(page.to_vec())).await?);
            let is_standby = |(_, role): &(_, Role)| matches!(role, Role::Standby { .. });
            standby.extend(roles.filter(is_standby).map(|(&id, _)| id));
        }
        Ok(standby)
    }

    /// A copy that has lost its seat is on no roster and is never healed, so it is looked for here.
    async fn want_unseated_copies(&self, sector: SectorId) -> Result<(), Setback> {
        let Some(info) = self.ask(Locate(sector)).await? else { return Ok(()) };
        let want = |id, lacking: Vec<u32>| {
            let replica = Replica { id, owner: info.owner, seal: info.seal };
            lock(&self.unhealed).insert(id, (replica, lacking));
        };
        let mut wanted =
            self.ask(WantedFrom { node: self.key(), sector }).await.unwrap_or_default();
        for copy in info.retired.iter().filter(|it| it.node.key == self.key()) {
            let listed = SegmentSet::first(info.segments) - copy.placeholders;
            let mut lacking = self.absent(copy.replica, info.segments);
            lacking.retain(|&index| listed.contains(index));
            want(copy.replica, lacking);
            // An offered copy is listed under a new number, and not the one that it was sealed under.
            wanted = wanted | listed;
        }
        let held = self.store.replicas_of(sector);
        let is_held = |index| held.iter().any(|&id| self.store.segment(id, index).is_some());
        let lacking = (0..info.segments).filter(|&index| wanted.contains(index) && !is_held(index));
        let lacking = Vec::from_iter(lacking);
        if lacking.is_empty() {
            return Ok(());
        }
        let mut copies = self.retention.replicas();
        copies.retain(|id| id.sector == sector);
        if copies.is_empty() {
            copies.extend((0..MOST_GUESSES).map(|number| ReplicaId { sector, number }));
        }
        self.on_standby(copies).await?.into_iter().for_each(|id| want(id, lacking.clone()));
        Ok(())
    }

    /// Goes through the replicas that could not be healed. Healing from peers goes on meanwhile.
    pub(super) async fn search_quarantine(self: Arc<Self>) -> Result<(), Setback> {
        let missed = std::mem::take(&mut *lock(&self.missed));
        if !missed.is_empty() && !self.store.quarantined().is_empty() {
            for sectors in Vec::from_iter(missed).chunks(MOST_MISSED) {
                // One that fails is noted again by its next reader, or by the next audit.
                join_all(sectors.iter().map(|&sector| self.want_unseated_copies(sector))).await;
            }
        }
        let (began, unhealed) = (Instant::now(), std::mem::take(&mut *lock(&self.unhealed)));
        for (replica, lacking) in unhealed.into_values() {
            if self.store.quarantined().is_empty() {
                break;
            }
            let roots = self.ask(DataRootsOf(replica.id.sector)).await?.unwrap_or_default();
            for (index, root) in (0..).zip(roots).filter(|(index, _)| lacking.contains(index)) {
                if let Some(found) = self.find_in_quarantine(replica, index, root).await {
                    let store = self.store.clone();
                    blocking(move || store.put(&replica, &[found])).await?;
                }
            }
        }
        sleep(self.profile().slot().max(began.elapsed() * REST_FACTOR)).await;
        Ok(())
    }

    /// Only decoding a slot with the segment's key tells whether it is the one.
    async fn find_in_quarantine(
        &self,
        replica: Replica,
        index: u32,
        root: DataRoot,
    ) -> Option<Sealed> {
        let key = replica.key(&self.key(), index, &root);
        for spot in self.store.quarantined() {
            if self.store.segment(replica.id, index).is_some() {
                break;
            }
            let store = self.store.clone();
            let decode = move || {
                let mut bytes = store.read_quarantined(spot).ok()?;
                let (sealed, stored) = store.layout().store(&bytes).ok()?;
                seal::unseal(&replica.seal, &key, &mut bytes).ok()?;
                root.matches(&bytes)
                    .then_some(Sealed { segment: Segment { index, data: root, sealed }, stored })
            };
            if let found @ Some(_) = blocking(decode).await {
                return found;
            }
        }
        None
    }
}
