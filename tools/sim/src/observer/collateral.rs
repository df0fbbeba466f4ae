//! What replaced replicas cost their nodes.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Answers, Ledger};
use protocol::calls::report::{GetStatus, NodeStatus};
use protocol::{Credits, NodeId, Prices, ReplicaId, Scope};
use verifier::inspect::{Duty, Examined};

use super::verdicts::index_of;
use super::{Outcome, Promise};
use crate::conduct::Conduct;
use crate::gateway::sectors;
use crate::plan::Plan;

/// A replica's node, and its size.
type Held = (NodeId, u32);

pub(super) struct Collateral {
    at_the_start: Vec<NodeStatus>,
    /// Replicas that have no placeholders, and so are never handed over for free.
    seated: BTreeMap<ReplicaId, Held>,
    replaced: BTreeMap<ReplicaId, Held>,
    /// The replaced copies that an honest verifier has found sound.
    proved: BTreeSet<ReplicaId>,
    /// The nodes from which an honest verifier could not get a replaced copy.
    fell_short: BTreeSet<NodeId>,
    /// By node: its collateral and its suspended collateral after the latest block.
    latest: BTreeMap<NodeId, (Credits, Credits)>,
}

impl Collateral {
    pub(super) fn new(ledger: &Ledger) -> Self {
        Self {
            at_the_start: nodes(ledger),
            seated: seated(ledger),
            replaced: BTreeMap::new(),
            proved: BTreeSet::new(),
            fell_short: BTreeSet::new(),
            latest: BTreeMap::new(),
        }
    }

    pub(super) fn examined(&mut self, duty: &Duty, found: Examined) {
        if duty.scope == Scope::Backlog && self.replaced.contains_key(&duty.replica) {
            match found {
                Examined::Sound => _ = self.proved.insert(duty.replica),
                _ => _ = self.fell_short.insert(duty.node),
            }
        }
    }

    pub(super) fn check(&mut self, plan: &Plan, ledger: &Ledger, outcome: &mut Outcome) {
        let before = std::mem::replace(&mut self.seated, seated(ledger));
        self.replaced.extend(before.into_iter().filter(|(it, _)| !self.seated.contains_key(it)));
        for node in nodes(ledger) {
            let id = node.index;
            let taken = self.at_the_start[id.0 as usize].collateral.checked_sub(node.collateral);
            let least = self.least_cost(plan, &ledger.profile().prices, id);
            let how = || format!("node {id} has paid {taken:?}, and owes {least} for its replicas");
            outcome.require(taken >= Some(least), Promise::NoRefundWithoutProof, how);

            let now = (node.collateral, node.suspended);
            let (collateral, suspended) = self.latest.insert(id, now).unwrap_or(now);
            let is_honest = plan.conduct[id.0 as usize] == Conduct::Honest;
            let is_forfeited = node.suspended < suspended && node.collateral == collateral;
            let is_fair = !is_forfeited || !is_honest || self.fell_short.contains(&id);
            let how = || format!("node {id} forfeited a copy that it had");
            outcome.require(is_fair, Promise::HonestNeverFaulted, how);
            outcome.note(node.collateral > collateral && is_honest, "a redeemed copy");
            outcome.note(node.collateral > collateral && !is_honest, "a cheater's redeemed copy");
            outcome.note(is_forfeited, "a failed redemption");
            outcome.note(node.maintenance_until.is_some() && !node.present, "maintenance");
        }
    }

    /// Each replaced copy costs its whole collateral until it is proved, and then the fee.
    fn least_cost(&self, plan: &Plan, prices: &Prices, id: NodeId) -> Credits {
        let has_announced = plan.announcements.iter().flatten().any(|it| it.node == id.0 as usize);
        let fee = if has_announced { Credits::ZERO } else { prices.repair_fee };
        let own = self.replaced.iter().filter(|(_, (node, _))| *node == id);
        let price =
            |replica| if self.proved.contains(replica) { fee } else { prices.segment_collateral };
        own.map(|(replica, &(_, segments))| price(replica).times(segments)).sum()
    }
}

fn nodes(ledger: &Ledger) -> Vec<NodeStatus> {
    ledger.answer(&GetStatus).expect("a status").nodes
}

fn seated(ledger: &Ledger) -> BTreeMap<ReplicaId, Held> {
    let saved = sectors(ledger).filter(|sector| sector.segments > 0);
    let seats = saved.flat_map(|sector| sector.seats.map(|seat| (seat, sector.segments)));
    let whole = seats.filter(|(seat, _)| seat.placeholders.is_empty());
    whole.map(|(seat, size)| (seat.replica, (index_of(ledger, seat.node.key), size))).collect()
}
