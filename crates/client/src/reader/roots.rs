//! Learning a sector's data roots. Holders list those that they have sealed, and the ledger lists
//! them all.

use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use proof::{DataRoot, SectorRoot};
use protocol::calls::node::{ListHeldRoots, ListRoots, Roots};
use protocol::calls::tails::DataRootsOf;
use protocol::{SeatInfo, SectorId};

use super::reputation::{Errand, Load, Terms};
use super::{ReadError, Reader};

const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the work that liars can cause. It is enough for any 14 lists, or many more with few liars.
const MAX_COMBINATIONS: usize = 1 << 14;

impl Reader {
    /// The data roots of a sector's first `segments` segments, checked against the root over them.
    pub async fn roots(
        &self,
        sector: SectorId,
        segments: u32,
        root: &SectorRoot,
    ) -> Result<Vec<DataRoot>, ReadError> {
        let check = |roots: Roots| (SectorRoot::of(&roots.data) == *root).then_some(roots.data);
        let errand = Errand {
            sector,
            segment: None,
            load: Load::Listing,
            size_bytes: 0,
            received_bytes: &<_>::default(),
            prefix: None,
            terms: Terms::default(),
        };
        match self.race(errand, |_, replica| ListRoots { replica, segments }, check).await {
            Err(error @ ReadError::Unavailable { .. }) => {
                if let Some(roots) = self.roots_on_ledger(sector, segments, root).await {
                    return Ok(roots);
                }
                let Some(info) = self.last_seen(sector) else { return Err(error) };
                let client = self.0.network.client();
                let lists = partial_lists(client, info.holders(), LISTING_TIMEOUT).await;
                combine(&lists, segments, root).ok_or(error)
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
}

async fn partial_lists(
    client: &net::Client,
    holders: impl Iterator<Item = &SeatInfo>,
    timeout: Duration,
) -> Vec<Vec<Option<DataRoot>>> {
    let mut calls = Vec::new();
    for holder in holders {
        let call = ListHeldRoots { replica: holder.replica };
        calls.push(async move { client.call(&holder.node, &call, timeout).await });
    }
    join_all(calls).await.into_iter().flatten().collect()
}

/// Fills each holder's gaps from the others. Any of them may lie, so where they disagree it tries
/// each side in turn, the largest first.
fn combine(
    lists: &[Vec<Option<DataRoot>>],
    segments: u32,
    root: &SectorRoot,
) -> Option<Vec<DataRoot>> {
    let mut to_try = vec![Vec::from_iter(lists)];
    for _ in 0..MAX_COMBINATIONS {
        let believed = to_try.pop()?;
        let claims = |index: usize| believed.iter().filter_map(move |list| *list.get(index)?);
        let mut indices = 0..segments as usize;
        let Some(roots) = indices.clone().map(|it| claims(it).next()).collect::<Option<Vec<_>>>()
        else {
            continue;
        };
        let Some(index) = indices.find(|index| !claims(*index).all_equal()) else {
            if SectorRoot::of(&roots) == *root {
                return Some(roots);
            }
            continue;
        };
        let sides = claims(index).unique().map(|side| {
            let agrees =
                |list: &&Vec<_>| list.get(index).copied().flatten().unwrap_or(side) == side;
            Vec::from_iter(believed.iter().copied().filter(agrees))
        });
        to_try.extend(sides.sorted_by_key(Vec::len));
    }
    None
}

#[cfg(test)]
mod tests {
    use protocol::{Peer, ReplicaId, SecretKey};
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn lists_with_different_gaps_are_combined_in_spite_of_a_liar() {
        let [first, second, wrong] = [1, 2, 3].map(|byte| DataRoot([byte; 32]));
        let root = SectorRoot::of(&[first, second]);
        let lists = [vec![Some(wrong); 2], vec![Some(first)], vec![None, Some(second)]];
        assert_eq!(combine(&lists, 2, &root), Some(vec![first, second]));
        assert_eq!(combine(&lists[..2], 2, &root), None);
    }

    /// A node that lists these roots to anyone.
    async fn holder(number: u32, held: Vec<Option<DataRoot>>) -> SeatInfo {
        let (key, listener) = (SecretKey::generate(), TcpListener::bind("127.0.0.1:0").await);
        let listener = listener.unwrap();
        let node = Peer { key: key.public(), address: listener.local_addr().unwrap().to_string() };
        let router = net::Router::new(held).route::<ListHeldRoots>(|held, _, _| async { held });
        tokio::spawn(net::serve(listener, &key, router, net::Limits::default()));
        SeatInfo {
            replica: ReplicaId { sector: SectorId(0), number },
            node,
            commitment: proof::Commitment([0; 32]),
            unsealed: 0,
            passing: false,
            unreadable: <_>::default(),
            placeholders: <_>::default(),
        }
    }

    #[tokio::test]
    async fn every_holder_is_heard_however_many_there_are_and_although_some_lie() {
        let roots = Vec::from_iter((0..20).map(|byte| DataRoot([byte; 32])));
        let mut holders = Vec::new();
        for liar in 0..2 {
            holders.push(holder(liar, vec![Some(DataRoot([100 + liar as u8; 32])); 20]).await);
        }
        for (index, root) in roots.iter().enumerate() {
            let held = [vec![None; index], vec![Some(*root)]].concat();
            holders.push(holder(2 + index as u32, held).await);
        }
        let client = net::Client::new(&SecretKey::generate());
        let lists = partial_lists(&client, holders.iter(), Duration::from_secs(60)).await;
        assert_eq!(combine(&lists, 20, &SectorRoot::of(&roots)), Some(roots));
    }
}
