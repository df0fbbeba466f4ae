//! Helping a reader to find a sector without the ledger. Anyone may ask, since the ledger would
//! tell anyone the same, and neither answer touches a disk.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use client::NodeDirectory;
use codec::AtMost;
use fair::Turns;
use protocol::calls::directory::{FoundReplicas, MAX_LISTED_NODES, MAX_REPORTED_REPLICAS};
use protocol::calls::node::NodeError;
use protocol::{Peer, SectorId};

use crate::masked::MaskedStore;
use crate::store::Store;

/// All listings together take at most this much of the node's uplink.
const LISTING_BYTES_PER_S: f64 = 1e6;
const WAITING_LISTINGS: usize = 64;

pub(crate) struct Discovery {
    pub(crate) directory: Arc<NodeDirectory>,
    /// Keys cost nothing, so callers take turns by their address.
    listings: Turns<IpAddr>,
}

impl Discovery {
    pub(crate) fn new(directory: NodeDirectory) -> Self {
        Self { directory: Arc::new(directory), listings: Turns::new(1, WAITING_LISTINGS) }
    }

    pub(crate) fn find_replicas(
        &self,
        store: &Store,
        masked: &MaskedStore,
        sector: SectorId,
    ) -> FoundReplicas {
        let tails = masked.batches.segments_of(sector).into_iter().map(|(replica, _)| replica.id);
        let held: BTreeSet<_> = tails.chain(store.replicas_of(sector)).collect();
        let newest = held.into_iter().rev().take(MAX_REPORTED_REPLICAS);
        FoundReplicas {
            numbers: AtMost(newest.map(|replica| replica.number).collect()),
            directory: self.directory.listing().digest,
        }
    }

    pub(crate) async fn list_nodes(
        &self,
        caller: IpAddr,
    ) -> Result<AtMost<Peer, MAX_LISTED_NODES>, NodeError> {
        net::send_as(net::Principal::Strangers).map_err(|_| NodeError::Busy)?;
        let _turn = self.listings.turn(net::source(caller)).await?;
        let listing = self.directory.listing();
        let sizes = listing.nodes.iter().map(|node| node.key.0.len() + node.address.len());
        let size_bytes = sizes.sum::<usize>() as f64;
        tokio::time::sleep(Duration::from_secs_f64(size_bytes / LISTING_BYTES_PER_S)).await;
        Ok(AtMost(listing.nodes.clone()))
    }
}
