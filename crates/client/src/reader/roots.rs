//! Learning a sector's data roots. Holders list those that they have sealed, and the ledger lists
//! them all.

use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use proof::{DataRoot, SectorRoot};
use protocol::calls::node::{ListHeldRoots, ListRoots, Roots};
use protocol::calls::tails::DataRootsOf;
use protocol::{SeatInfo, SectorId};

use super::reputation::{Errand, Load};
use super::{ReadError, Reader};

const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// Every subset of the partial lists may be tried, so only so many holders are asked.
const MAX_PARTIAL_LISTS: usize = 8;

impl Reader {
    /// The data roots of a sector's first `segments` segments, checked against the root over them.
    pub async fn roots(
        &self,
        sector: SectorId,
        segments: u32,
        root: &SectorRoot,
    ) -> Result<Vec<DataRoot>, ReadError> {
        let check = |roots: Roots| (SectorRoot::of(&roots.data) == *root).then_some(roots.data);
        let errand = Errand { sector, segment: None, load: Load::Listing, size_bytes: 0 };
        match self.race(errand, |_, replica| ListRoots { replica, segments }, check).await {
            Err(error @ ReadError::Unavailable { .. }) => {
                if let Some(roots) = self.roots_on_ledger(sector, segments, root).await {
                    return Ok(roots);
                }
                combine(&self.partial_lists(sector).await, segments, root).ok_or(error)
            }
            listed => listed,
        }
    }

    async fn roots_on_ledger(
        &self,
        sector: SectorId,
        segments: u32,
        root: &SectorRoot,
    ) -> Option<Vec<DataRoot>> {
        let mut roots = self.0.network.ask(&DataRootsOf(sector), LISTING_TIMEOUT).await.ok()??;
        roots.truncate(segments as usize);
        (SectorRoot::of(&roots) == *root).then_some(roots)
    }

    async fn partial_lists(&self, sector: SectorId) -> Vec<Vec<Option<DataRoot>>> {
        let Some(info) = self.last_seen(sector) else { return Vec::new() };
        let client = self.0.network.client();
        let list = |holder: &SeatInfo| {
            let node = holder.node.clone();
            let call = ListHeldRoots { replica: holder.replica };
            async move { client.call(&node, &call, LISTING_TIMEOUT).await }
        };
        let calls: Vec<_> = info.holders().take(MAX_PARTIAL_LISTS).map(list).collect();
        join_all(calls).await.into_iter().flatten().collect()
    }
}

/// Fills each holder's gaps from the others. Any of them may lie, so it tries every subset.
fn combine(
    lists: &[Vec<Option<DataRoot>>],
    segments: u32,
    root: &SectorRoot,
) -> Option<Vec<DataRoot>> {
    lists.iter().powerset().find_map(|lists| {
        let root_at = |index| lists.iter().find_map(|list| *list.get(index)?);
        let roots: Vec<_> = (0..segments as usize).map(root_at).collect::<Option<_>>()?;
        (SectorRoot::of(&roots) == *root).then_some(roots)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_with_different_gaps_are_combined_in_spite_of_a_liar() {
        let [first, second, wrong] = [1, 2, 3].map(|byte| DataRoot([byte; 32]));
        let root = SectorRoot::of(&[first, second]);
        let lists = [vec![Some(wrong); 2], vec![Some(first)], vec![None, Some(second)]];
        assert_eq!(combine(&lists, 2, &root), Some(vec![first, second]));
        assert_eq!(combine(&lists[..2], 2, &root), None);
    }
}
