//! The network's status, corrected for the age of the proofs behind it.

use std::time::Duration;

use daemon::words::{count, span};
use protocol::calls::report::{GetStatus, NodeStatus, Status};
use protocol::{Profile, Stale, UnixTime};

use crate::{Network, NoAnswer};

/// The ledger's status, without the good news that is too old to rely on.
#[derive(Debug, Clone)]
pub struct NetworkHealth {
    /// Here a sector is under-replicated, and a node absent, unless fresh proofs show otherwise.
    pub status: Status,
    /// The verifiers' time when this was judged.
    pub now: UnixTime,
    /// Set if no replica at all has fresh proofs.
    pub not_proving: Option<NotProving>,
    /// How many nodes hold replicas and lack fresh proofs.
    pub unproven_nodes: u64,
}

/// The whole network lacks fresh proofs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{}", explain(*.0))]
pub struct NotProving(pub Stale);

fn explain(stale: Stale) -> String {
    const CHECK: &str = "check that the nodes are up and that the verifiers can reach them";
    match stale {
        Stale::NeverAnswered => {
            format!("nothing is being proved: no node has yet answered a challenge; {CHECK}")
        }
        Stale::Unanswered(age) => format!(
            "nothing is being proved: the ledger's latest proof is {} old; {CHECK}",
            span(age)
        ),
        Stale::Unswept(age) => format!(
            "proofs are out of date: nodes are answering, but the latest complete sweep of the \
             replicas began {} ago; wait for up to two windows to close",
            span(age)
        ),
        Stale::Postdated(ahead) => format!(
            "the age of the proofs is unknown: the latest is dated {} in the future; check the \
             verifiers' clocks",
            span(ahead)
        ),
    }
}

impl NetworkHealth {
    /// Asks the verifiers for the status, and then for the time.
    pub async fn fetch(network: &Network, timeout: Duration) -> Result<Self, NoAnswer> {
        Self::of(Self::latest_status(network, timeout).await?, network, timeout).await
    }

    /// The first half of [`Self::fetch`].
    pub async fn latest_status(network: &Network, timeout: Duration) -> Result<Status, NoAnswer> {
        network.ask_for_latest(&GetStatus, timeout, |it| it.window).await
    }

    /// The second half, which asks for the time.
    pub async fn of(
        status: Status,
        network: &Network,
        timeout: Duration,
    ) -> Result<Self, NoAnswer> {
        Ok(Self::assess(status, network.wall_clock(timeout).await?, &network.genesis().profile))
    }

    /// Judges a status as of `now`, which must be a verifier's time.
    pub fn assess(mut status: Status, now: UnixTime, profile: &Profile) -> Self {
        let not_proving = status.evidence.check(now, profile).err().map(NotProving);
        if not_proving.is_some() {
            status.under_replicated = status.sectors;
        }
        let mut unproven_nodes = 0;
        for node in &mut status.nodes {
            discount_if_stale(node, now, profile);
            if node.replicas > 0 && node.evidence.check(now, profile).is_err() {
                unproven_nodes += 1;
                // Each of a node's replicas is in a different sector, so at least this many are short.
                status.under_replicated = status.under_replicated.max(node.replicas.into());
            }
        }
        Self { status, now, not_proving, unproven_nodes }
    }

    /// Says so if any sector has fewer than three replicas that are proved, which fails its audit.
    pub fn shortfall(&self) -> Option<String> {
        let Status { sectors, under_replicated, .. } = self.status;
        let holders = || self.status.nodes.iter().filter(|node| node.replicas > 0);
        let failing = holders().filter(|node| node.faulty_replicas > 0 || !node.present).count();
        (self.not_proving.is_none() && (under_replicated > 0 || failing > 0)).then(|| {
            format!(
                "replicas are failing: at least {} of {} are short of three that pass, and \
                 {failing} of the {} that hold data missed a challenge. `lanternvault audit` names \
                 the files",
                under_replicated.max(1),
                count(sectors, "sector"),
                count(holders().count() as u64, "node"),
            )
        })
    }

    /// What a person must know about missing proofs, if anything.
    pub fn warning(&self) -> Option<String> {
        match (self.not_proving, self.unproven_nodes) {
            (Some(not_proving), _) => Some(not_proving.to_string()),
            (None, 0) => None,
            (None, nodes) => Some(format!(
                "the replicas on {} have no fresh proofs, and may be gone",
                count(nodes, "node")
            )),
        }
    }
}

/// Marks a node as absent if the slot that it last answered is too old to show that it is there.
pub fn discount_if_stale(node: &mut NodeStatus, now: UnixTime, profile: &Profile) {
    node.present &= matches!(node.evidence.check(now, profile), Ok(()) | Err(Stale::Unswept(_)));
}
