//! Telling an owner what is held of its sectors beyond what a restored ledger knows of.

use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use daemon::Cache;
use protocol::calls::node::{BatchStage, ForgottenPage, HeldSegment, ListForgotten, NodeError};
use protocol::calls::question::{IDS_PER_HISTORY, PAGE_ITEMS};
use protocol::{Profile, PublicKey, ReplicaId};

use crate::Node;
use crate::masked::HeldBatch;
use crate::ration::Ration;

const WAITING_LISTINGS: usize = 64;
/// However many ask, the ledger is asked for the roster once in this many slots.
const ROSTER_LIFE_SLOTS: u32 = 10;

/// How many sealed segments of each replica are owed.
type Roster = HashMap<ReplicaId, u32>;

pub(crate) struct ForgottenListings {
    /// Keys cost nothing, so callers take turns by their address.
    turns: Ration<IpAddr>,
    /// By the history of the ledger, since an audit's roster may be from before a restore.
    rosters: Cache<u64, Arc<Roster>>,
}

impl ForgottenListings {
    pub(crate) fn new(profile: &Profile) -> Self {
        Self {
            turns: Ration::new(1, WAITING_LISTINGS),
            rosters: Cache::new(profile.slot() * ROSTER_LIFE_SLOTS),
        }
    }
}

impl Node {
    /// One page of the caller's segments that a restore may have made the ledger forget.
    pub(crate) async fn list_forgotten(
        self: Arc<Self>,
        caller: PublicKey,
        from: IpAddr,
        call: ListForgotten,
    ) -> Result<ForgottenPage, NodeError> {
        net::send_as(net::Principal::Strangers).map_err(|_| NodeError::Busy)?;
        let _turn = self.forgotten.turns.turn(net::source(from)).await?;
        let history = self.network.time().await.map_err(|_| NodeError::Busy)?.history();
        if history == 0 || history != call.history {
            return Err(NodeError::Busy);
        }
        // A node that joined after the backup has no roster. Listing too much does no harm.
        let roster = async { Arc::new(self.roster().await.unwrap_or_default()) };
        let owed = self.forgotten.rosters.get(history, roster).await;

        // A sealed segment that the ledger has cut short goes back into masked form, so the sealed
        // ones are looked at first.
        let unowed = |(replica, extent): (ReplicaId, u32)| {
            (owed.get(&replica).copied().unwrap_or(0)..extent).map(move |index| (replica, index))
        };
        let mut places: BTreeSet<_> = self.store.extents().into_iter().flat_map(unowed).collect();
        places.extend(self.masked.batches.segments());
        let is_earlier = |place: &&(ReplicaId, u32)| place.0.sector.0 / IDS_PER_HISTORY < history;

        let has_all_disks = self.store.absent_disks() == 0;
        let mut unchallenged = Vec::new();
        if call.from == (ReplicaId::FIRST, 0) {
            let keys = self.masked.batches.unchallenged(caller);
            unchallenged.extend(keys.iter().map(|key| (key.replica.sector, key.placed)));
        }
        let mut page =
            ForgottenPage { segments: Vec::new(), next: None, has_all_disks, unchallenged };
        let mut items = 0;
        for &(replica, index) in places.range(call.from..).take_while(is_earlier) {
            if items >= PAGE_ITEMS {
                page.next = Some((replica, index));
                break;
            }
            if let Some(segment) = self.held_for(caller, replica, index) {
                items += 1 + segment.masked.len();
                page.segments.push(segment);
            }
        }
        Ok(page)
    }

    fn held_for(&self, owner: PublicKey, replica: ReplicaId, index: u32) -> Option<HeldSegment> {
        let sealed = self.store.segment(replica, index).filter(|(held, _)| held.owner == owner);
        let sealed = sealed.map(|(_, segment)| segment.data);
        let mut masked = self.masked.batches.in_segment(replica, index);
        masked.retain(|it| it.replica.owner == owner && self.masked.batches.may_be_saved(&it.key));
        let stage = |batch: &HeldBatch| match batch {
            HeldBatch { is_saved: true, .. } => BatchStage::Listed,
            HeldBatch { is_unchecked: true, .. } => BatchStage::Unchecked,
            _ => BatchStage::Checked,
        };
        let masked = Vec::from_iter(masked.iter().map(|it| (it.key.placed.batch, stage(it))));
        (sealed.is_some() || !masked.is_empty()).then_some(HeldSegment {
            replica,
            index,
            sealed,
            masked,
        })
    }
}
