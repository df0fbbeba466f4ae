//! Which release each verifier and node runs, for `status`.

use std::collections::BTreeMap;
use std::time::Duration;

use client::Network;
use futures::future::join_all;
use protocol::calls::release::{GetRelease, NodeReleases};
use protocol::calls::report::Status;
use protocol::{PublicKey, Release};
use serde::Serialize;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Those that could not be learned are left out.
#[derive(Serialize)]
pub(super) struct Releases {
    verifiers: BTreeMap<PublicKey, Release>,
    nodes: BTreeMap<PublicKey, Release>,
}

impl Releases {
    /// Asks each verifier, which needs no ledger.
    pub(super) async fn of_verifiers(network: &Network) -> Self {
        let committee = network.committee().borrow().clone();
        let asked = committee.verifiers.into_iter().map(async |verifier| {
            let release = network.client().call(&verifier.peer, &GetRelease, CALL_TIMEOUT).await;
            Some((verifier.peer.key, release.ok()?))
        });
        Self {
            verifiers: join_all(asked).await.into_iter().flatten().collect(),
            nodes: <_>::default(),
        }
    }

    pub(super) async fn of_all(network: &Network, status: &Status) -> Self {
        let (verifiers, announced) =
            tokio::join!(Self::of_verifiers(network), network.ask(&NodeReleases, CALL_TIMEOUT));
        let mut announced = BTreeMap::from_iter(announced.unwrap_or_default());
        let nodes =
            status.nodes.iter().filter_map(|it| Some((it.id, announced.remove(&it.index)?)));
        Self { nodes: nodes.collect(), ..verifiers }
    }

    pub(super) fn name(&self, key: &PublicKey) -> String {
        self.verifiers.get(key).or(self.nodes.get(key)).map_or("unknown".into(), Release::to_string)
    }
}
