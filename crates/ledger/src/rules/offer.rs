//! Offers: a node says which segments it has of a degraded sector, and verifiers read them.
//!
//! The ledger keeps no record of what a failed repair left behind, or of an old copy that it no
//! longer counts on, because only the node knows what is really on its disks. Such a copy is on
//! *standby*: its node may not delete it while the sector is degraded, and offers it instead. An offer
//! that passes is listed as a source for reads and repairs, under a new replica number, so that no
//! node can take another's. A node answers a read from any copy that it has of the sector.
//!
//! A node that has left may offer what no holder serves. Once verifiers have read that, it is a member
//! again for as long as its copy is listed.

use proof::Commitment;
use protocol::calls::report::Standing;
use protocol::{NodeId, PublicKey, Rejection, ReplicaId, Scope, SectorId, SegmentSet, Window};

use super::require;
use super::window::VERDICTS_KEPT_WINDOWS;
use crate::Ledger;
use crate::state::{Inspection, Retired, RetiredKind};

/// How many of one node's offers verifiers read at a time.
const OFFERS_PER_NODE: usize = 4;
/// Every reader is told of all of a sector's offered copies. Beyond this many, only segments that no
/// holder can serve are taken. A node that is turned away keeps its copy, and offers it again.
const OFFERS_PER_SECTOR: usize = 8;

impl Ledger {
    /// Whatever is not wanted of the offer is passed over, since that may have changed meanwhile.
    pub(super) fn offer_segments(
        &mut self,
        author: PublicKey,
        sector: SectorId,
        segments: SegmentSet,
    ) -> Result<(), Rejection> {
        let (node, offered) = self.check_offered_segments(author, sector, segments)?;
        let replica = self.new_replica(sector);
        let count = self.tables.sectors.at(sector).segments;
        self.request_recheck(Inspection {
            node,
            commitment: Commitment::of(&[]),
            placeholders: SegmentSet::first(count) - offered,
            ..self.inspection_of(Scope::Recheck, replica, 0..count)
        });
        Ok(())
    }

    pub(super) fn check_offered_segments(
        &self,
        author: PublicKey,
        sector: SectorId,
        segments: SegmentSet,
    ) -> Result<(NodeId, SegmentSet), Rejection> {
        let known = self.tables.node_ids.get(author).filter(|_| self.has_rules_11());
        let node = known.map_or_else(|| self.as_node(author), |&id| Ok(id))?;
        let offered = segments & self.wanted_segments(node, sector);
        require(!offered.is_empty(), Rejection::NotFound)?;
        require(self.has_room_to_offer(node), Rejection::Busy)?;
        Ok((node, offered))
    }

    pub(crate) fn has_room_to_offer(&self, node: NodeId) -> bool {
        self.open_offers(node).count() < OFFERS_PER_NODE
    }

    /// The offers of this node that verifiers are reading. No other recheck is of an unlisted copy.
    fn open_offers(&self, node: NodeId) -> impl Iterator<Item = ReplicaId> {
        self.open_rechecks(node).filter(|&replica| self.holder(replica).is_none())
    }

    /// The segments of a sector that this node is not listed for, and that would be of use.
    pub(crate) fn wanted_segments(&self, node: NodeId, id: SectorId) -> SegmentSet {
        let Some(sector) = self.tables.sectors.get(id) else { return SegmentSet::EMPTY };
        if self.tables.open.contains(id) || self.open_offers(node).any(|it| it.sector == id) {
            return SegmentSet::EMPTY;
        }
        let useful = if self.tables.nodes[node].has_left() {
            self.wanted_from_departed(node, id)
        } else if !self.is_short_of_replicas(id) {
            self.gaps(id)
        } else if self.tables.nodes[node].standing == Standing::Active
            && self.offered_copies(id).count() < OFFERS_PER_SECTOR
        {
            SegmentSet::first(sector.segments)
        } else {
            self.unserved_segments(id)
        };
        let own = self.holders(id).filter(|it| it.node == node);
        own.fold(useful, |wanted, it| wanted - self.real_segments(it.replica))
    }

    /// An operator can have any number of nodes that have left, so only one of them offers at a time.
    fn wanted_from_departed(&self, node: NodeId, sector: SectorId) -> SegmentSet {
        let operator = self.tables.nodes[node].operator;
        let mut being_read = self.rechecks_of(sector).map(|it| &self.tables.nodes[it.node]);
        if !self.has_rules_11() || being_read.any(|it| it.has_left() && it.operator == operator) {
            return SegmentSet::EMPTY;
        }
        self.unserved_segments(sector)
    }

    fn unserved_segments(&self, sector: SectorId) -> SegmentSet {
        let present = self.holders(sector).filter(|it| self.is_present(it.node));
        present.fold(SegmentSet::first(self.tables.sectors.at(sector).segments), |unserved, it| {
            unserved - (self.real_segments(it.replica) - self.damage_of(it.replica).unreadable)
        })
    }

    fn rechecks_of(&self, sector: SectorId) -> impl Iterator<Item = &Inspection> {
        let onwards = self.inspections(Scope::Recheck, ReplicaId { sector, number: 0 });
        onwards.take_while(move |it| it.replica.sector == sector)
    }

    fn offered_copies(&self, sector: SectorId) -> impl Iterator<Item = (ReplicaId, Retired)> {
        self.retired_of(sector).filter(|(_, it)| it.kind == RetiredKind::Offered)
    }

    /// Lists the segments that verifiers have read. A node has one offered copy of a sector at most.
    pub(super) fn accept_offer(&mut self, inspection: &Inspection) {
        let &Inspection { node, replica: new, commitment, placeholders, .. } = inspection;
        let sector = new.sector;
        if let Standing::Left(last) = self.tables.nodes[node].standing {
            if !self.has_rules_11() {
                return;
            }
            self.take_back(node, last);
        }
        let earlier = self.offered_copies(sector).find(|(_, it)| it.node == node);
        let replica = earlier.map_or(new, |(replica, _)| replica);
        let lacking = earlier.map_or(placeholders, |_| self.damage_of(replica).placeholders);
        if earlier.is_none() {
            let offered = Retired {
                node,
                seat: 0,
                commitment,
                handed_over: false,
                confirmed_segments: 0,
                kind: RetiredKind::Offered,
            };
            self.retire(replica, offered);
        }
        self.change_damage(sector, |damage| {
            damage.of_mut(replica.number).placeholders = lacking & placeholders;
            damage.lost = damage.lost & placeholders;
        });
        self.record_losses(sector);
        self.queue_repairs(sector);
    }

    /// Makes a node that left after this window a member again, with no verdicts for the time between.
    fn take_back(&mut self, node: NodeId, last: Window) {
        let now = self.head.window;
        let mut gaps = self.tables.membership_gaps.remove(node).unwrap_or_default();
        gaps.retain(|gap| now < gap.end.after(VERDICTS_KEPT_WINDOWS));
        gaps.push(last.after(1)..now);
        self.tables.membership_gaps.insert(node, gaps);
        let node = &mut self.tables.nodes[node];
        (node.standing, node.silent_slots) = (Standing::Leaving, 0);
    }

    /// Forgets the offers that verifiers are reading of a sector that ends.
    pub(super) fn cancel_offers(&mut self, sector: SectorId) {
        for replica in self.rechecks_of(sector).map(|it| it.replica).collect::<Vec<_>>() {
            self.tables.inspections.remove((Scope::Recheck, replica));
        }
    }
}
