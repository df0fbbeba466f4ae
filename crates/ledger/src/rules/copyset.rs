//! Keeping sectors on few trios of nodes, which are called copysets.
//!
//! Data is lost when all three nodes of some sector are lost together, so the fewer trios there
//! are, the fewer combinations of failures lose anything. A trio that the beacon has drawn for a
//! sector therefore gets more of the same owner's sectors. When one of its nodes must be replaced,
//! one successor is drawn for all of them, or repair would soon scatter them again.

use protocol::{NodeId, PublicKey, REPLICAS, ReplicaId, SectorId};

use super::placement::Apart;
use crate::Ledger;
use crate::state::{Copyset, CopysetId, Seat, Turn, Urgency};

/// How many copysets an owner's sectors go to in turn, so that an upload has many nodes sealing.
pub(super) const ROTATION_COPYSETS: u64 = 64;
/// Copysets are kept so small that the average node is in this many. With fewer, nodes would fill
/// unevenly, and one copyset would be a large part of a survivor's share of a flood.
const MIN_COPYSETS_PER_NODE: u64 = 256;

impl Ledger {
    /// The copyset whose turn it is to get this owner's next sector.
    fn next_copyset(&self, owner: PublicKey) -> Option<CopysetId> {
        let rotation = self.tables.rotations.get(owner)?;
        rotation.copysets.get(&(rotation.placed % ROTATION_COPYSETS)).copied()
    }

    /// Its nodes, if they are still as good as any that a draw could find.
    pub(super) fn nodes_of_next_copyset(&self, owner: PublicKey) -> Option<[NodeId; REPLICAS]> {
        let nodes = self.tables.copysets[self.next_copyset(owner)?].nodes;
        let (hosts, seal) = (nodes.map(|node| self.host(node)), self.head.seals.last()?);
        let suits = |seat: usize| {
            hosts[seat].suits(self.profile().sector_segments, &hosts[..seat], Apart::InRegionToo)
                && self.is_below_fill_limit(&self.tables.nodes[nodes[seat]])
                && self.has_free_pad(nodes[seat], seal)
        };
        (0..REPLICAS).all(suits).then_some(nodes)
    }

    /// Adds a sector that has just been placed to its owner's next copyset. If that has other
    /// nodes, a new copyset takes over the sectors that it was yet to be given.
    ///
    /// A sector uses up its turn whether or not the owner fills it. So an owner that dislikes a
    /// copyset must pay the fee for each of its sectors before it gets another draw.
    pub(super) fn join_copyset(
        &mut self,
        sector: SectorId,
        owner: PublicKey,
        nodes: [NodeId; REPLICAS],
    ) {
        let mut rotation = self.tables.rotations.get(owner).cloned().unwrap_or_default();
        let turn = rotation.placed % ROTATION_COPYSETS;
        let id = match rotation.copysets.remove(&turn) {
            Some(id) if self.tables.copysets[id].nodes == nodes => Some(id),
            Some(id) => {
                let unplaced = std::mem::take(&mut self.tables.copysets[id].unplaced);
                self.remove_copyset_if_unused(id);
                self.add_copyset(nodes, unplaced)
            }
            None => self.add_copyset(nodes, self.new_copyset_size(rotation.placed)),
        };
        if let Some(id) = id {
            self.add_to_copyset(id, sector);
            rotation.copysets.extend((self.tables.copysets[id].unplaced > 0).then_some((turn, id)));
        }
        rotation.placed += 1;
        self.tables.rotations.insert(owner, rotation);
    }

    /// An owner's copysets together are never promised more sectors than it has already paid to
    /// open. Otherwise it could shop for a whole copyset with new keys, at one fee for each draw.
    fn new_copyset_size(&self, placed_for_owner: u64) -> u32 {
        let earned = placed_for_owner / ROTATION_COPYSETS;
        let (replicas, nodes) = self.replicas_and_nodes();
        earned.min(self.max_copyset_size(replicas / nodes.max(1)).into()) as u32
    }

    pub(crate) fn max_copyset_size(&self, replicas_per_node: u64) -> u32 {
        let even = replicas_per_node / MIN_COPYSETS_PER_NODE;
        even.clamp(1, self.profile().copyset_sectors.into()) as u32
    }

    /// A single sector needs no record.
    pub(crate) fn add_copyset(
        &mut self,
        nodes: [NodeId; REPLICAS],
        unplaced: u32,
    ) -> Option<CopysetId> {
        let next = self.head.next_copyset.0.checked_add(1).filter(|_| unplaced > 1)?;
        let id = std::mem::replace(&mut self.head.next_copyset, CopysetId(next));
        self.tables.copysets.insert(id, Copyset { nodes, sectors: Vec::new(), unplaced });
        Some(id)
    }

    pub(crate) fn add_to_copyset(&mut self, id: CopysetId, sector: SectorId) {
        let copyset = &mut self.tables.copysets[id];
        copyset.sectors.push(sector);
        copyset.unplaced -= 1;
        self.tables.sectors.update(sector, |it| it.copyset = Some(id));
    }

    /// Called just before a sector is removed.
    pub(super) fn leave_copyset(&mut self, sector: SectorId) {
        if let Some(id) = self.tables.sectors.at(sector).copyset {
            self.tables.copysets[id].sectors.retain(|&other| other != sector);
            self.remove_copyset_if_unused(id);
        }
    }

    fn remove_copyset_if_unused(&mut self, id: CopysetId) {
        let Copyset { sectors, unplaced, .. } = &self.tables.copysets[id];
        if sectors.is_empty() && *unplaced == 0 {
            self.tables.copysets.remove(id);
        }
    }

    /// A replica's copyset, and the index of its seat.
    fn seat_in_copyset(&self, replica: ReplicaId) -> Option<(CopysetId, usize)> {
        let sector = self.tables.sectors.at(replica.sector);
        let seat = sector.seats.iter().position(|seat| seat.number == replica.number)?;
        Some((sector.copyset?, seat))
    }

    /// Makes the node that was drawn to replace this replica the successor for its whole copyset.
    /// Says whether the replica is in one.
    pub(super) fn name_successor(&mut self, replica: ReplicaId, node: NodeId) -> bool {
        let Some((id, seat)) = self.seat_in_copyset(replica) else { return false };
        self.tables.copysets[id].nodes[seat] = node;
        self.tables.successions.insert((node, id), ());
        true
    }

    /// How many repairs the node that is drawn for this replica may get by that draw.
    pub(super) fn repairs_in_a_draw(&self, replica: ReplicaId, goes_alone: bool) -> u64 {
        let Some((id, seat)) = self.seat_in_copyset(replica).filter(|_| !goes_alone) else {
            return 1;
        };
        let node_in = |sector| self.tables.sectors.at(sector).seats[seat].node();
        let members = self.tables.copysets[id].sectors.iter();
        members.filter(|&&sector| node_in(sector) == node_in(replica.sector)).count() as u64
    }

    /// The node that this replica's copyset has in its seat, if that may replace it.
    fn successor(&self, replica: ReplicaId) -> Option<(NodeId, CopysetId)> {
        let (id, seat) = self.seat_in_copyset(replica)?;
        let host = self.host(self.tables.copysets[id].nodes[seat]);
        let sector = self.tables.sectors.at(replica.sector);
        let may_replace = !host.is_resting
            && host.id != sector.seats[seat].node()
            && host.suits(sector.segments, &self.neighbours(replica), Apart::InRegionToo);
        may_replace.then_some((host.id, id))
    }

    /// Sets a queued replica aside for its successor, if it has one. At the front of the queue, the
    /// replicas of a few copysets would hide all the others from idle nodes.
    pub(super) fn leave_to_successor(&mut self, replica: ReplicaId, most_dealt: u64) -> bool {
        let is_owed = |(node, _): &(NodeId, _)| self.tables.nodes[*node].dealt < most_dealt;
        let Some(succession) = self.successor(replica).filter(is_owed) else { return false };
        let Some(Seat { place, .. }) = self.seat_of(replica) else { return false };
        self.take_turn(place);
        self.tables.repair_queue.insert(Turn::new(Urgency::WithSuccessor, place), ());
        self.tables.successions.insert(succession, ());
        true
    }

    /// Gives each successor more of its copysets' queued replicas, wherever they are in the queue.
    pub(super) fn continue_successions(&mut self) {
        if self.tables.successions.len() == 0 {
            return;
        }
        let most_dealt = self.most_dealt(&self.hosts(|_| true));
        for (node, id) in self.tables.successions.keys().collect::<Vec<_>>() {
            if !self.continue_succession(node, id, most_dealt) {
                self.end_succession(node, id);
            }
        }
    }

    /// Says whether there may be more for this node.
    fn continue_succession(&mut self, node: NodeId, id: CopysetId, most_dealt: u64) -> bool {
        let host = self.host(node);
        let is_able = !host.is_resting && host.suits(1, &[], Apart::ByOperator);
        let copyset = self.tables.copysets.get(id).filter(|it| is_able && it.nodes.contains(&node));
        let Some(&Copyset { nodes, .. }) = copyset else { return false };
        if !self.has_a_hand(node) {
            return true;
        }
        for replica in self.queued_in_copyset(id, |seat| nodes[seat] == node) {
            if self.successor(replica) == Some((node, id)) && self.may_start(replica) {
                if self.tables.nodes[node].dealt >= most_dealt {
                    return false;
                }
                if !self.has_a_hand(node) {
                    return true;
                }
                self.start_repair(replica, node);
            }
        }
        false
    }

    /// Whatever was set aside for the node and is still queued goes back to its place in the queue.
    fn end_succession(&mut self, node: NodeId, id: CopysetId) {
        self.tables.successions.remove((node, id));
        for replica in self.queued_in_copyset(id, |_| true) {
            if !self.successor(replica).is_some_and(|it| self.tables.successions.contains(it)) {
                self.queue_repairs(replica.sector);
            }
        }
    }

    /// The queued replicas in the seats whose indexes are `wanted`.
    fn queued_in_copyset(&self, id: CopysetId, wanted: impl Fn(usize) -> bool) -> Vec<ReplicaId> {
        let members = self.tables.copysets.get(id).into_iter().flat_map(|it| &it.sectors);
        let saved =
            members.map(|&id| (id, self.tables.sectors.at(id))).filter(|it| it.1.segments > 0);
        let seats = saved.flat_map(|(id, sector)| {
            (0..REPLICAS).filter(|&seat| wanted(seat)).map(move |seat| (id, sector.seats[seat]))
        });
        seats
            .filter(|(_, seat)| self.is_queued(seat.place))
            .map(|(id, it)| it.replica(id))
            .collect()
    }
}
