//! Learning which of our sectors may have their last copy on a node that has left the network.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use protocol::calls::directory::ListStandby;
use protocol::calls::question::{Locate, SectorsOf};
use protocol::{SectorId, SegmentSet, Window};

use super::Retention;
use crate::context::ASK_TIMEOUT;
use crate::failure::Failure;

const CONCURRENT_CALLS: usize = 16;

/// What the last survey found.
#[derive(Default)]
pub(super) struct DepartedCopies {
    /// When each of those sectors was first seen to have no passing replica.
    unproved_since: BTreeMap<SectorId, Window>,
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
        let ours = keep_ours(retention, claimed_sectors(retention).await).await?;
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
}

async fn claimed_sectors(retention: &Retention) -> BTreeSet<SectorId> {
    let list = |node| async move {
        let listed = retention.network.client().call(&node, &ListStandby, ASK_TIMEOUT).await;
        listed.ok().and_then(Result::ok).map_or_else(Vec::new, |sectors| sectors.0)
    };
    let nodes = retention.archive.reader().departed_nodes().await;
    stream::iter(nodes)
        .map(list)
        .buffer_unordered(CONCURRENT_CALLS)
        .flat_map(stream::iter)
        .collect()
        .await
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
