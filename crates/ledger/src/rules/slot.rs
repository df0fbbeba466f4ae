//! Slots: each challenges every node on one part of the window.
//!
//! A window's first lap has a slot for each part. Further laps ask each node, with fresh randomness,
//! for the parts that were void for it alone. No node is ever asked for two parts in one slot.

use std::collections::BTreeSet;

use proof::{Pick, Seed, challenge};
use protocol::calls::report::Standing;
use protocol::{Miss, NodeId, RoundId};

use super::roster::Cause;
use crate::Ledger;
use crate::answers::Origin;
use crate::judging::Judgement;
use crate::state::{Lap, Node, Place, Purpose};

/// For how many laps a window waits for a minority of the nodes. What they still owe becomes debt.
const LAPS_FOR_STRAGGLERS: u32 = 4;

/// One opening that a slot asked for.
struct Asked {
    place: Place,
    swept: bool,
    missed: bool,
}

impl Ledger {
    /// Opening early gives nothing away: the beacon waits for the verifiers' clocks.
    pub(super) fn open_slots(&mut self) {
        let (ahead, parts) = (self.profile().slots_ahead(), self.profile().window_slots);
        while self.head.lap.open_slots < ahead
            && let Some(turn) = self.head.lap.take_turn(parts)
        {
            self.open_round(Purpose::Slot { turn, nodes: self.tables.nodes.len() as u32 });
        }
    }

    pub(super) fn settle_slot(
        &mut self,
        round: RoundId,
        turn: u32,
        nodes: u32,
        seed: &Seed,
        judgement: &Judgement,
    ) {
        for node in (0..nodes).map(NodeId) {
            self.settle_node(node, round, turn, seed, judgement);
        }
        if !self.forgives_outage(round, judgement) {
            for &node in &judgement.unheard {
                self.settle_unheard(node, round, turn, seed);
            }
        }
        self.write_off_unheard_newcomers(nodes, judgement);
        self.head.tick = self.head.tick.after(1);
        self.head.lap.open_slots -= 1;
        self.update_fill_limits();
        self.forget_old_outcomes();
        self.refuse_overdue_repairs();
        self.freeze_useless_lanes();
        self.serve_pad_queue();
        self.review_stranded_lanes();
        if !judgement.counts {
            return self.head.lap.repeats.push(turn);
        }

        self.review_tails();
        self.end_stalemates();
        self.expire_suspensions();
        self.review_retired();
        if self.head.lap.make_up_slots.is_none() {
            self.inspect_service(turn, nodes, seed);
        }
        self.start_repairs(seed);
        if self.head.lap.is_over(self.profile().window_slots) {
            self.end_lap();
        }
    }

    /// A failure always stands, but where anything is void nothing is taken for a pass.
    pub(super) fn settle_node(
        &mut self,
        id: NodeId,
        round: RoundId,
        turn: u32,
        seed: &Seed,
        judgement: &Judgement,
    ) {
        let (node, miss) = (&self.tables.nodes[id], judgement.failures.get(&id));
        let void = judgement.is_void_for(id);
        if let Some(part) = self.part_of(node, turn).filter(|_| void) {
            self.head.totals.void_challenges += 1;
            if judgement.counts {
                self.tables.nodes[id].owed_parts.push(part);
            }
        }
        if void && miss.is_none() {
            // Verifiers tell an outage by the nodes that are present. If those have died, no slot
            // counts until the ones that have returned are present too.
            if judgement.has_heard(id) && self.tables.nodes[id].silent_slots > 0 {
                self.tables.nodes[id].silent_slots = 0;
            }
            return;
        }

        let node = &self.tables.nodes[id];
        let silent_slots = match miss {
            Some(Miss::Silent) => node.silent_slots.saturating_add(1),
            _ => 0,
        };
        let all_fail = match silent_slots {
            0 => node.refuses_to_serve(self.profile()).then_some(Cause::Unserved),
            _ => Some(Cause::Silent),
        };
        // Nearly every node passes with nothing to mend, and then its picks need not be derived.
        let uneventful = miss.is_none()
            && all_fail.is_none()
            && node.failing == 0
            && !self.tables.arrears.contains(id)
            && node.standing != Standing::Leaving;
        if node.silent_slots != silent_slots {
            self.tables.nodes[id].silent_slots = silent_slots;
        }
        if uneventful {
            return;
        }

        for Asked { place, swept, missed } in self.asked_of(id, round, turn, seed, miss) {
            let lost = self.tables.holdings.at(place).health.is_lost().then_some(Cause::Lost);
            let unreadable = if silent_slots == 0 { self.unreadable_at(place) } else { None };
            unreadable.into_iter().for_each(|replica| self.recheck(replica));
            let cause = lost.or(missed.then_some(Cause::Unopened)).or(all_fail);
            if let Some(cause) = cause.or(unreadable.map(|_| Cause::Unserved)) {
                self.record_miss(place, cause);
            } else if !void {
                self.record_pass(place, swept);
            }
        }
    }

    /// The replicas that a slot asked of a node: its roster's picks, and then its fresh draws.
    fn asked_of(
        &self,
        id: NodeId,
        round: RoundId,
        turn: u32,
        seed: &Seed,
        miss: Option<&Miss>,
    ) -> Vec<Asked> {
        // Looking up the targets takes a read of each sector, which a silent node is spared.
        let openings = miss.map(Miss::openings).unwrap_or_default();
        let draws =
            if openings.is_empty() { Vec::new() } else { self.slot_draws(id, round, turn, seed) };
        let missed = openings.iter().filter_map(|&index| draws.get(index as usize));
        let missed: BTreeSet<Origin> = missed.map(|(origin, _)| *origin).collect();

        let picks = self.picks(&self.tables.nodes[id], turn, seed).into_iter().enumerate();
        let listed = picks.map(|(index, pick)| Asked {
            place: Place { node: id, position: pick.position },
            swept: pick.swept,
            missed: missed.contains(&Origin::Roster(index)),
        });
        let fresh = self.fresh_draws(id, round, seed).into_iter().filter_map(|(target, _)| {
            let missed = missed.contains(&Origin::Fresh(target.replica));
            Some(Asked { place: self.seat_of(target.replica)?.place, swept: false, missed })
        });
        listed.chain(fresh).collect()
    }

    /// The part is drawn again, but the node may have seen this draw and disliked it. So it cannot
    /// pass the window, or nodes that fell silent together could choose their challenges.
    fn settle_unheard(&mut self, id: NodeId, round: RoundId, turn: u32, seed: &Seed) {
        for asked in self.asked_of(id, round, turn, seed, None) {
            self.mark_faulty(asked.place, Cause::Unheard);
        }
        self.date_unheard(id);
    }

    /// A node is present from its registration, before anyone has heard it. Enough such nodes would
    /// look like an outage for ever, since only a slot that counts shows that a node is silent. So an
    /// unheard newcomer is absent, unless it would have been an outage without the newcomers too.
    fn write_off_unheard_newcomers(&mut self, nodes: u32, judgement: &Judgement) {
        if judgement.unheard.is_empty() {
            return;
        }
        let present = (0..nodes).map(NodeId).filter(|&id| self.is_present(id));
        let (newcomers, others): (Vec<_>, Vec<_>) =
            present.partition(|&id| self.tables.nodes[id].is_newcomer(self.head.window));
        let heard = |ids: &[NodeId]| ids.iter().filter(|&&id| judgement.has_heard(id)).count();
        let all_heard = heard(&others) + heard(&newcomers);
        let is_outage = all_heard == 0 || 4 * heard(&others) < others.len();
        // If most were heard, slots will soon count again without this.
        if is_outage || 2 * all_heard > others.len() + newcomers.len() {
            return;
        }
        for id in newcomers.into_iter().filter(|id| judgement.unheard.contains(id)) {
            self.tables.nodes[id].silent_slots = 1;
        }
    }

    /// While most nodes owe a part the trouble is the verifiers', and the window waits for good.
    fn end_lap(&mut self) {
        if let Some(lap) = self.take_lap_for_outage() {
            return self.head.lap = lap;
        }
        let debtors = self.tables.nodes.iter().filter(|(_, node)| !node.owed_parts.is_empty());
        let debtors: Vec<NodeId> = debtors.map(|(id, _)| id).collect();
        let provers = self.tables.nodes.iter().filter(|(_, node)| node.proving.replicas > 0);
        let are_few = 2 * debtors.len() <= provers.count();
        let for_stragglers = self.head.lap.for_stragglers + u32::from(are_few);
        if debtors.is_empty() || for_stragglers > LAPS_FOR_STRAGGLERS {
            return self.close_window();
        }

        let (most, mut slots) = (self.profile().slots_ahead() as usize, 0);
        for id in self.tables.nodes.keys().collect::<Vec<_>>() {
            let Node { owed_parts, asked_parts, .. } = &mut self.tables.nodes[id];
            *asked_parts = owed_parts.drain(..most.min(owed_parts.len())).collect();
            slots = slots.max(asked_parts.len() as u32);
        }
        self.head.lap = Lap { make_up_slots: Some(slots), for_stragglers, ..Lap::default() };
    }

    /// The part that a node is asked for in this turn of the lap, if any.
    pub(crate) fn part_of(&self, node: &Node, turn: u32) -> Option<u32> {
        match self.head.lap.make_up_slots {
            None => (node.proving.replicas > 0).then_some(turn),
            Some(_) => node.asked_parts.get(turn as usize).copied(),
        }
    }

    /// What a slot asks of one node.
    pub(crate) fn picks(&self, node: &Node, turn: u32, seed: &Seed) -> Vec<Pick> {
        let (replicas, parts) = (node.proving.replicas, self.profile().window_slots);
        let picks = |part| challenge::slot(seed, &node.key.0, replicas, part, parts);
        self.part_of(node, turn).map(picks).unwrap_or_default()
    }
}
