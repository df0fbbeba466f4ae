//! Looking for segments that no peer has among the slots whose records have rotted.

use std::sync::Arc;
use std::time::Instant;

use daemon::{blocking, lock};
use futures::future::join_all;
use proof::DataRoot;
use protocol::SectorId;
use protocol::calls::question::Locate;
use protocol::calls::tails::DataRootsOf;
use tokio::time::sleep;

use super::Setback;
use crate::Node;
use crate::store::{Replica, Sealed, Segment};

/// A search that finds nothing is made again and again, so it rests this many times as long as it took.
const REST_FACTOR: u32 = 9;
/// Anyone can ask for any sector, so no more are looked up at a time.
const MOST_MISSED: usize = 64;

impl Node {
    pub(crate) fn note_miss(&self, sector: SectorId) {
        let mut missed = lock(&self.missed);
        if missed.len() < MOST_MISSED {
            missed.insert(sector);
        }
    }

    /// A replaced copy is on no roster and is never healed, so only its readers show that it is wanted.
    async fn want_replaced_copy(&self, sector: SectorId) {
        let Ok(Some(info)) = self.ask(Locate(sector)).await else { return };
        for copy in info.retired.iter().filter(|it| it.node.key == self.key()) {
            let replica = Replica { id: copy.replica, owner: info.owner, seal: info.seal };
            let mut lacking = self.absent(replica.id, info.segments);
            lacking.retain(|&index| !copy.placeholders.contains(index));
            lock(&self.unhealed).insert(replica.id, (replica, lacking));
        }
    }

    /// Goes through the replicas that could not be healed. Healing from peers goes on meanwhile.
    pub(super) async fn search_quarantine(self: Arc<Self>) -> Result<(), Setback> {
        let missed = std::mem::take(&mut *lock(&self.missed));
        if !missed.is_empty() && !self.store.quarantined().is_empty() {
            join_all(missed.into_iter().map(|sector| self.want_replaced_copy(sector))).await;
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
