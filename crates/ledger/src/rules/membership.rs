//! Operators, nodes, verifiers and the treasury's keys come and go, and the seal may be made slower.

use bytes::Bytes;
use protocol::calls::report::Standing;
use protocol::{Consent, Credits, NodeId, NodeOffer, PublicKey, Rejection, Signed, Verifier};

use super::require;
use crate::Ledger;
use crate::state::Node;

const MAX_NAME_BYTES: usize = 128;
const MAX_REGION_BYTES: usize = 64;
const MAX_ADDRESS_BYTES: usize = 260;

impl Ledger {
    pub(super) fn admit(
        &mut self,
        author: PublicKey,
        key: PublicKey,
        name: &str,
        region: &str,
        nodes_allowed: u32,
    ) -> Result<(), Rejection> {
        self.require_treasury(author)?;
        require_text(name, MAX_NAME_BYTES)?;
        require_text(region, MAX_REGION_BYTES)?;
        let mut operator = self.tables.operators.get(key).cloned().unwrap_or_default();
        operator.name = name.into();
        operator.quota_mut(region).allowed = nodes_allowed;
        self.tables.operators.insert(key, operator);
        Ok(())
    }

    pub(super) fn register_node(
        &mut self,
        operator: PublicKey,
        consent: &Signed<Consent>,
        region: &str,
        offer: NodeOffer,
        stake: Credits,
    ) -> Result<(), Rejection> {
        let admitted = self.tables.operators.get(operator).ok_or(Rejection::Unauthorised)?;
        let agreed = consent.statement.operator == operator;
        require(agreed && consent.is_genuine(&self.genesis().key), Rejection::Forged)?;
        require(!self.tables.node_ids.contains(consent.author), Rejection::KeyInUse)?;
        let quota = admitted.regions.get(region).ok_or(Rejection::RegionNotAssigned)?;
        require(quota.used < quota.allowed, Rejection::TooManyNodes)?;
        require_text(&offer.address, MAX_ADDRESS_BYTES)?;
        self.debit(operator, stake)?;

        let id = NodeId(self.tables.nodes.len() as u32);
        let node = Node::new(consent.author, operator, region, offer, self.head.window);
        self.tables.nodes.insert(id, Node { collateral: stake, ..node });
        self.tables.node_ids.insert(consent.author, id);
        self.tables.operators[operator].quota_mut(region).used += 1;
        self.update_fill_limits();
        Ok(())
    }

    /// A node that has left may still have a last copy, so it too can say where it is.
    pub(super) fn change_offer(
        &mut self,
        key: PublicKey,
        offer: NodeOffer,
    ) -> Result<(), Rejection> {
        let known = self.tables.node_ids.get(key).filter(|_| self.has_rules_12());
        let node = known.map_or_else(|| self.as_node(key), |&id| Ok(id))?;
        require_text(&offer.address, MAX_ADDRESS_BYTES)?;
        self.tables.nodes[node].offer = offer;
        Ok(())
    }

    /// From here on the sweep queues each of its replicas for hand-over as it comes to it.
    pub(super) fn give_notice(
        &mut self,
        operator: PublicKey,
        key: PublicKey,
    ) -> Result<(), Rejection> {
        let node = self.node_run_by(operator, key)?;
        self.tables.nodes[node].standing = Standing::Leaving;
        self.stop_writing_to(node);
        Ok(())
    }

    /// This takes nothing from the node that its silence would not. If it does come back, it can
    /// still redeem its copies, and hands over the rest.
    pub(super) fn evict(&mut self, author: PublicKey, key: PublicKey) -> Result<(), Rejection> {
        self.require_treasury(author)?;
        let id = self.as_node(key).map_err(|_| Rejection::NotFound)?;
        let node = &self.tables.nodes[id];
        require(node.is_away(self.profile()) && !node.is_in_maintenance(), Rejection::NotDead)?;
        self.give_notice(node.operator, key)
    }

    /// Closes a node's open sectors, and takes its repairs away.
    pub(super) fn stop_writing_to(&mut self, node: NodeId) {
        let on_node = |sector: &_| {
            let sector = self.tables.sectors.get(*sector);
            sector.is_some_and(|sector| sector.seats.iter().any(|seat| seat.node() == node))
        };
        for sector in self.tables.open.keys().filter(on_node).collect::<Vec<_>>() {
            self.close_sector(sector);
        }
        for repair in self.tables.nodes[node].repairs.clone() {
            self.refuse_repair(repair);
        }
    }

    /// Gives a node all that is its own, if it gave notice and owes nothing. It remains a member
    /// while it has retired copies, since only a member can be asked for them.
    pub(super) fn let_go_if_done(&mut self, id: NodeId) {
        let (owes, node) = (self.tables.arrears.contains(id), &mut self.tables.nodes[id]);
        let is_done = node.standing == Standing::Leaving
            && node.promised_segments == 0
            && node.handed_over == 0
            && node.suspended == Credits::ZERO
            && !owes;
        if !is_done {
            return;
        }
        if node.retired_segments == 0 && node.offered_copies == 0 {
            node.standing = Standing::Left(self.head.window);
        }
        let own = std::mem::take(&mut node.collateral) + std::mem::take(&mut node.earnings);
        let operator = node.operator;
        if !std::mem::replace(&mut node.is_discharged, true) {
            self.tables.operators[operator].quota_mut(&node.region).used -= 1;
        }
        self.credit(operator, own);
        self.remove_unlent_pads(id);
    }

    /// Newcomers who never take over keep what they were dealt. With f of them and f liars that is
    /// one share too few, so no more are named together.
    pub(super) fn replace_verifier(
        &mut self,
        author: PublicKey,
        old: PublicKey,
        new: Verifier,
    ) -> Result<(), Rejection> {
        self.require_treasury(author)?;
        let sitting = &self.head.committee;
        let mut next = self.next_committee().unwrap_or(sitting).clone();
        let seat = sitting.seat_of(&old).ok_or(Rejection::NotFound)?;
        let has_another_seat = next.seat_of(&new.peer.key).is_some_and(|other| other != seat);
        require(
            sitting.seat_of(&new.peer.key).is_none() && !has_another_seat,
            Rejection::KeyInUse,
        )?;
        require(new.peer.key.is_well_formed(), Rejection::Malformed)?;
        require_text(&new.peer.address, MAX_ADDRESS_BYTES)?;
        require_text(&new.consensus_address, MAX_ADDRESS_BYTES)?;
        (next.verifiers[seat], next.epoch) = (new, sitting.epoch + 1);
        let most = (sitting.one_honest() - 1).max(1);
        require(next.newcomers_since(sitting).count() <= most, Rejection::Busy)?;
        (self.head.next_committee, self.head.is_handover_due) = (Some(next), false);
        Ok(())
    }

    pub(super) fn cancel_replacement(&mut self, author: PublicKey) -> Result<(), Rejection> {
        self.require_treasury(author)?;
        self.head.is_handover_due = false;
        self.head.next_committee.take().map(drop).ok_or(Rejection::NotFound)
    }

    /// Applies the block with which consensus hands over. The key has gone to those who were named
    /// before it, so they are seated before anything in it can name others. Only stranded lanes may be left.
    pub fn hand_over(
        &mut self,
        height: u64,
        digest: [u8; 32],
        transactions: &[Bytes],
    ) -> super::Applied {
        if let Some(next) = self.head.next_committee.take() {
            (self.head.committee, self.head.is_handover_due) = (next, false);
            self.exclude_all_verifiers();
        }
        let applied = self.apply_transactions(height, digest, transactions, |_, _| ());
        self.count_ready(transactions, true);
        applied
    }

    pub(super) fn change_seal(
        &mut self,
        author: PublicKey,
        seal: seal::Params,
    ) -> Result<(), Rejection> {
        self.require_treasury(author)?;
        self.profile().check_seal(&seal).map_err(|_| Rejection::UnsafeSeal)?;
        self.head.seals.push(seal);
        self.head.seal_changed = self.head.window;
        Ok(())
    }

    /// The successor must accept, so that a mistyped key cannot leave the network with no treasury.
    pub(super) fn name_treasury(
        &mut self,
        author: PublicKey,
        successor: PublicKey,
    ) -> Result<(), Rejection> {
        self.require_treasury(author)?;
        self.head.next_treasury = (successor != author).then_some(successor);
        Ok(())
    }

    /// The balance moves with the powers, so the old key is worth nothing afterwards.
    pub(super) fn accept_treasury(&mut self, author: PublicKey) -> Result<(), Rejection> {
        require(self.head.next_treasury == Some(author), Rejection::Unauthorised)?;
        let balance = self.tables.accounts.remove(self.treasury()).unwrap_or_default();
        self.credit(author, balance);
        self.head.treasury = author;
        self.head.next_treasury = None;
        Ok(())
    }

    pub(super) fn require_treasury(&self, author: PublicKey) -> Result<(), Rejection> {
        require(author == self.treasury(), Rejection::Unauthorised)
    }

    /// The node that has this key, unless it has left.
    pub(super) fn as_node(&self, key: PublicKey) -> Result<NodeId, Rejection> {
        let id = self.tables.node_ids.get(key).copied();
        id.filter(|&id| !self.tables.nodes[id].has_left()).ok_or(Rejection::Unauthorised)
    }

    pub(super) fn node_run_by(
        &self,
        operator: PublicKey,
        key: PublicKey,
    ) -> Result<NodeId, Rejection> {
        let id = self.as_node(key).map_err(|_| Rejection::NotFound)?;
        require(self.tables.nodes[id].operator == operator, Rejection::Unauthorised)?;
        Ok(id)
    }
}

pub(super) fn require_text(text: &str, most_bytes: usize) -> Result<(), Rejection> {
    let fits = (1..=most_bytes).contains(&text.len()) && !text.contains(char::is_control);
    require(fits, Rejection::Malformed)
}
