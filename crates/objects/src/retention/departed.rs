//! Learning which of our sectors may have their last copy on a node that has left the network.
//!
//! Such a node offers its copies to the ledger, which takes it back and repairs from it. So only the
//! copies of a node that has had the time to do that, and has not, are for the gateway to rescue.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use protocol::calls::directory::ListStandby;
use protocol::calls::question::{Locate, SectorsOf};
use protocol::calls::report::StatusOf;
use protocol::{Peer, SectorId, SegmentSet, Window};

use super::Retention;
use crate::context::ASK_TIMEOUT;
use crate::copies::has_departed;
use crate::failure::Failure;

const CONCURRENT_CALLS: usize = 16;

/// What the last survey found.
#[derive(Default)]
pub(super) struct DepartedCopies {
    /// When each of those sectors was first seen to have no passing replica.
    unproved_since: BTreeMap<SectorId, Window>,
    /// The sectors of which a node that is no member said that it has a copy.
    claimed: BTreeSet<SectorId>,
}

/// The copies that one such node says that it has.
struct Standby {
    is_member_again: bool,
    sectors: Vec<SectorId>,
}

impl DepartedCopies {
    /// The sectors of which such a node has a copy. One comes with all its segments if no replica has
    /// passed for as long as repair waits, and otherwise with none.
    pub(super) async fn survey(
        &mut self,
        retention: &Retention,
    ) -> Result<Vec<(SectorId, SegmentSet)>, Failure> {
        let network = &retention.network;
        let locate = |id| async move { network.ask(&Locate(id), ASK_TIMEOUT).await };
        let ours = keep_ours(retention, self.not_offered(standby_lists(retention).await?)).await?;
        let located = stream::iter(ours).map(locate).buffer_unordered(CONCURRENT_CALLS);
        let located: Vec<_> = located.try_collect().await?;
        let (mut copies, mut unproved_since) = (Vec::new(), BTreeMap::new());
        for info in located {
            let Some(info) = info else { continue };
            let mut unproved = SegmentSet::EMPTY;
            if !info.seats.iter().any(|seat| seat.passing) {
                let now = network.time().await?.window;
                let since = self.unproved_since.get(&info.id).copied().unwrap_or(now);
                unproved_since.insert(info.id, since);
                if since.after(network.genesis().profile.repair_after) <= now {
                    unproved = SegmentSet::first(info.segments);
                }
            }
            copies.push((info.id, unproved));
        }
        self.unproved_since = unproved_since;
        Ok(copies)
    }

    /// The sectors that a node has claimed in two surveys running, without being taken back.
    fn not_offered(&mut self, lists: Vec<Standby>) -> BTreeSet<SectorId> {
        let outside = lists.into_iter().filter(|it| !it.is_member_again);
        let before =
            std::mem::replace(&mut self.claimed, outside.flat_map(|it| it.sectors).collect());
        &before & &self.claimed
    }
}

async fn standby_lists(retention: &Retention) -> Result<Vec<Standby>, Failure> {
    let network = &retention.network;
    let list = |node: Peer| async move {
        let listed = network.client().call(&node, &ListStandby, ASK_TIMEOUT).await;
        let sectors = listed.ok().and_then(Result::ok).map_or_else(Vec::new, |sectors| sectors.0);
        let status = network.ask(&StatusOf(node.key), ASK_TIMEOUT).await?;
        Ok(Standby { is_member_again: status.is_some_and(|it| !has_departed(&it)), sectors })
    };
    let nodes = retention.archive.reader().departed_nodes().await;
    stream::iter(nodes).map(list).buffer_unordered(CONCURRENT_CALLS).try_collect().await
}

/// A node may name any sector, and verifiers give no answer about one that has yet to be opened.
async fn keep_ours(
    retention: &Retention,
    claimed: BTreeSet<SectorId>,
) -> Result<Vec<SectorId>, Failure> {
    let (mut ours, mut next) = (Vec::new(), claimed.first().copied());
    while let Some(from) = next {
        let question = SectorsOf { owner: retention.network.key().public(), from };
        let page = retention.network.ask(&question, ASK_TIMEOUT).await?;
        ours.extend(page.sectors.into_iter().filter(|id| claimed.contains(id)));
        next = page.next.and_then(|from| claimed.range(from..).next().copied());
    }
    Ok(ours)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_rescued_only_if_its_node_has_had_time_to_offer_it_and_is_not_taken_back() {
        let mut copies = DepartedCopies::default();
        let mut survey = |is_first_back| {
            let list =
                |is_member_again, id| Standby { is_member_again, sectors: vec![SectorId(id)] };
            Vec::from_iter(copies.not_offered(vec![list(is_first_back, 1), list(false, 2)]))
        };
        assert_eq!(survey(false), []);
        assert_eq!(survey(true), [SectorId(2)]);
        // The first node is then cut off from the verifiers, and offers no more.
        assert_eq!(survey(false), [SectorId(2)]);
        assert_eq!(survey(false), [SectorId(1), SectorId(2)]);
    }
}
