//! Years of placement and repair in minutes, behind the `laboratory` feature.
//!
//! The rules that place sectors, count strikes, queue repairs and deal them out are the real ones.
//! Transactions, rounds and inspections are left out. The profile should have few and long slots,
//! and no prices.

use proof::{Commitment, Seed};
use protocol::{Miss, NodeId, PublicKey, REPLICAS, RoundId, Scope, SectorId, Window};

use super::copyset::ROTATION_COPYSETS;
use crate::Ledger;
use crate::judging::Judgement;
use crate::state::{Place, Rotation};

impl Ledger {
    /// Makes the rules count so many more replicas on every node, for those that a sample leaves out.
    pub fn assume_replicas(&mut self, replicas: u32) {
        for node in self.tables.nodes.keys().collect::<Vec<_>>() {
            self.tables.nodes[node].promised_replicas += replicas;
        }
    }

    /// Makes an owner as old as it needs to be for copysets of the largest size.
    pub fn assume_old_owner(&mut self, owner: PublicKey) {
        let placed = ROTATION_COPYSETS * u64::from(self.profile().copyset_sectors);
        self.tables.rotations.insert(owner, Rotation { placed, ..Rotation::default() });
    }

    /// Puts a node in maintenance until the end of that window, however recent its last was.
    pub fn assume_maintenance(&mut self, node: NodeId, until: Window) {
        self.tables.nodes[node].maintenance_until = Some(until);
        self.stop_writing_to(node);
    }

    /// Places a sector, and fills, seals and closes it at once. It never ends by itself.
    pub fn place_full_sector(&mut self, owner: PublicKey, seed: &Seed) -> Option<SectorId> {
        let id = self.head.next_sector;
        self.head.next_sector = id.after(1);
        self.tables.open.insert(id, self.head.window);
        self.place_sector(id, owner, Window(u32::MAX), seed);
        self.tables.open.remove(id)?;
        let mut sector = self.tables.sectors.at(id);
        sector.segments = self.profile().sector_segments;
        for seat in &mut sector.seats {
            seat.place = self.add_holding(seat.node(), id);
            self.tables.nodes[seat.node()].held.segments += u64::from(sector.segments);
        }
        self.tables.sectors.insert(id, sector);
        self.head.totals.saved_sectors += 1;
        Some(id)
    }

    /// Has a sector end with this window.
    pub fn end_with_this_window(&mut self, id: SectorId) {
        let ends = self.tables.sectors.at(id).ends;
        self.tables.sectors.update(id, |it| it.ends = self.head.window);
        self.tables.endings.remove((ends, id));
        self.tables.endings.insert((self.head.window, id), ());
    }

    /// The nodes in a sector's seats.
    pub fn nodes_of(&self, sector: SectorId) -> [NodeId; REPLICAS] {
        self.tables.sectors.at(sector).seats.map(|seat| seat.node())
    }

    /// The sectors in which a node has a seat.
    pub fn sectors_on(&self, node: NodeId) -> impl Iterator<Item = SectorId> {
        let roster = self.tables.holdings.starting_at(Place { node, position: 0 });
        let roster = roster.take_while(move |(place, _)| place.node == node);
        roster.filter(|(place, _)| !self.tables.departed.contains(*place)).map(|it| it.1.sector)
    }

    /// One slot in which these nodes are silent, and all others pass. Each repair that was dealt in
    /// the previous slot is saved, if its node and a source are still there.
    pub fn fast_forward(&mut self, silent: impl Iterator<Item = NodeId>, seed: &Seed) {
        let slots = u64::from(self.profile().window_slots);
        let turn = (self.head.tick.0 % slots) as u32;
        let mut judgement = Judgement::default();
        judgement.counts = true;
        judgement.failures.extend(silent.map(|node| (node, Miss::Silent)));
        let eventful = self.tables.nodes.iter().filter(|(id, node)| {
            node.silent_slots > 0 || node.failing > 0 || judgement.failures.contains_key(id)
        });
        for node in eventful.map(|(id, _)| id).collect::<Vec<_>>() {
            self.settle_node(node, RoundId(0), turn, seed, &judgement);
        }
        self.head.tick = self.head.tick.after(1);
        self.finish_repairs();
        self.review_retired();

        // One call looks at only so much of the queue, and a long slot stands for many calls.
        let progress = |it: &Self| (it.tables.repairs.len(), it.tables.repair_queue.keys().next());
        for pass in 0u32.. {
            let before = progress(self);
            self.start_repairs(&Seed::of(&codec::encode(&(seed, pass))));
            if progress(self) == before {
                break;
            }
        }
        if self.head.tick.0.is_multiple_of(slots) {
            self.close_window();
            self.tables.verdicts = Default::default();
        }
    }

    fn finish_repairs(&mut self) {
        for new in self.tables.repairs.keys().collect::<Vec<_>>() {
            let Some(&repair) = self.tables.repairs.get(new) else { continue };
            if !self.is_present(repair.node) || !self.has_a_source(new.sector) {
                self.refuse_repair(new);
                continue;
            }
            self.take_repair(new);
            self.save_repair(new, &repair, Commitment::of(&[]));
            if let Some(unchecked) = self.tables.inspections.remove((Scope::Backlog, new)) {
                self.settle_unchecked(&unchecked, true);
            }
            self.release_superseded(new.sector);
        }
    }
}
