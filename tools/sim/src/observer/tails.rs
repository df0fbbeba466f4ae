//! Receipts for batches, and the seals that must follow them.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Answers, Ledger, Summons};
use proof::SectorRoot;
use protocol::calls::question::{Fate, FateOf, Time};
use protocol::calls::report::GetStatus;
use protocol::calls::tails::{BatchesOf, Uncertified};
use protocol::{PlacedBatch, REPLICAS, ReplicaId, Scope, SectorId, SectorInfo, Stage};
use verifier::inspect::{Duty, Examined};

use super::{Outcome, Promise};
use crate::Millis;
use crate::attempt::Attempt;
use crate::gateway::{Gateway, sectors};
use crate::maskers::tails_of;
use crate::nodes::Reply;

pub(super) struct Tails {
    /// What an honest verifier got a timely proof of in a first challenge, and what one checked whole.
    proved: BTreeSet<(ReplicaId, u32)>,
    checked: BTreeSet<(ReplicaId, u32)>,
    /// How many segments of each replica the ledger has called sealed.
    sealed: BTreeMap<ReplicaId, u32>,
    /// The data roots of the sectors that were saved before the run. None of them grows.
    stock: BTreeMap<SectorId, SectorRoot>,
    /// Whether each batch was saved in each place, once the ledger has said.
    decided: BTreeMap<(SectorId, PlacedBatch), bool>,
    /// When each masked segment was first seen, and how many challenges had been void by then.
    began: BTreeMap<(ReplicaId, u32), (Time, u64)>,
    /// The same for the close of its lane.
    closed: BTreeMap<(ReplicaId, u32), (Time, u64)>,
}

impl Tails {
    pub(super) fn new(ledger: &Ledger) -> Self {
        let sealed = sectors(ledger).flat_map(|sector| sealed_prefixes(&sector)).collect();
        let (proved, checked, decided, began, closed) = Default::default();
        let saved = sectors(ledger).filter(|sector| sector.segments > 0);
        let stock = saved.map(|sector| (sector.id, sector.data_root)).collect();
        Self { proved, checked, sealed, stock, decided, began, closed }
    }

    pub(super) fn challenged(
        &mut self,
        now: Millis,
        ledger: &Ledger,
        summons: &Summons,
        reply: Option<Reply>,
    ) {
        let due = now + u64::from(ledger.profile().deadline_ms);
        let is_first = ledger.round(summons.challenge.round).is_some_and(|it| !it.is_slot());
        if is_first && matches!(reply, Some(Reply::Sound(at)) if at <= due) {
            self.proved
                .extend(summons.challenge.targets.iter().map(|it| (it.replica, it.segments)));
        }
    }

    pub(super) fn examined(&mut self, ledger: &Ledger, duty: &Duty, found: Examined) {
        let is_a_check = matches!(duty.scope, Scope::Seal | Scope::Repair);
        let asked = ledger.inspection(duty.scope, duty.replica);
        if let Some(asked) = asked.filter(|_| is_a_check && found == Examined::Sound) {
            self.checked.insert((duty.replica, asked.sector_segments));
        }
    }

    fn require_checked(&self, replica: ReplicaId, segments: u32, outcome: &mut Outcome) {
        let is_vouched =
            [&self.proved, &self.checked].iter().all(|it| it.contains(&(replica, segments)));
        let how = || format!("{segments} segments of {replica} were accepted unchecked");
        outcome.require(is_vouched, Promise::NeverHalfAccepted, how);
    }

    pub(super) fn check(&mut self, ledger: &Ledger, gateway: &Gateway, outcome: &mut Outcome) {
        let sectors: BTreeMap<_, _> = sectors(ledger).map(|sector| (sector.id, sector)).collect();
        for attempt in &gateway.attempts {
            self.check_answer(ledger, attempt, outcome);
        }
        check_planner(gateway, &self.decided, outcome);
        for (&(id, placed), _) in self.decided.iter().filter(|(_, is_saved)| **is_saved) {
            let is_kept = sectors.get(&id).is_some_and(|sector| lists(ledger, sector, placed));
            outcome.require(is_kept, Promise::NeverLost, || format!("{placed:?} of sector {id}"));
        }
        for id in self.stock.keys() {
            let is_kept = sectors.get(id).is_some_and(|sector| sector.segments > 0);
            outcome.require(is_kept, Promise::NeverLost, || format!("sector {id} is gone"));
        }
        for sector in sectors.values().filter(|sector| sector.segments > 0) {
            self.check_contents(ledger, sector, outcome);
            for (replica, count) in sealed_prefixes(sector) {
                let before = self.sealed.insert(replica, count).unwrap_or(0);
                let how = || format!("{replica} is no longer sealed");
                outcome.require(count >= before, Promise::NeverLost, how);
                if count > before {
                    self.require_checked(replica, count, outcome);
                    let is_repair = replica.number >= REPLICAS as u32;
                    outcome.note(true, if is_repair { "a repair" } else { "a background seal" });
                }
            }
            self.check_tails(ledger, sector, outcome);
        }
    }

    /// A sector is just the batches that were saved, on three nodes, none of which may delete any.
    fn check_contents(&self, ledger: &Ledger, sector: &SectorInfo, outcome: &mut Outcome) {
        let id = sector.id;
        let own = self.decided.iter().filter(|((sector, _), is_saved)| *sector == id && **is_saved);
        let saved: Vec<_> = own.map(|((_, placed), _)| *placed).collect();
        let root_of = |segment: &[PlacedBatch]| {
            ledger.layout().data_root(&segment.iter().map(|it| it.batch).collect::<Vec<_>>())
        };
        let roots: Vec<_> = saved.chunk_by(|a, b| a.segment == b.segment).map(root_of).collect();
        let root = self.stock.get(&id).copied().unwrap_or_else(|| SectorRoot::of(&roots));
        let how = || format!("other data in sector {id}");
        outcome.require(sector.data_root == root, Promise::NeverLost, how);

        let nodes: BTreeSet<_> = sector.seats.iter().map(|seat| seat.node.key).collect();
        let how = || format!("two replicas of sector {id} are on one node");
        outcome.require(nodes.len() == REPLICAS, Promise::NeverHalfAccepted, how);

        let fates = ledger.answer(&FateOf(sector.seats.iter().map(|seat| seat.replica).collect()));
        let harmless = [Fate::Keep, Fate::Closed { segments: sector.segments }];
        let is_kept = fates.iter().flatten().all(|fate| harmless.contains(fate));
        outcome.require(is_kept, Promise::NeverLost, || format!("{fates:?} for sector {id}"));
    }

    /// The ledger's word on a batch is final, and never against a receipt.
    fn check_answer(&mut self, ledger: &Ledger, attempt: &Attempt, outcome: &mut Outcome) {
        let asked = attempt.masked.place();
        let place @ (sector, PlacedBatch { segment, batch }) = (asked.sector, asked.placed);
        let listed = ledger.answer(&BatchesOf { sector, segment }).flatten();
        let now = match ledger.saved_batch(&asked) {
            Some(Err(Uncertified::Forgotten)) => return,
            Some(answer) => Some(answer.is_ok()),
            None => listed.is_some_and(|it| it.batches.contains(&batch)).then_some(true),
        };
        let then = self.decided.get(&place).copied();
        let how = || format!("{place:?} went from {then:?} to {now:?}");
        outcome.require(then.is_none() || then == now, Promise::NeverContradicted, how);
        let how = || format!("{place:?} has a receipt, and was refused");
        outcome.require(!attempt.is_saved || now != Some(false), Promise::NeverLost, how);
        let how = || format!("{place:?} has a receipt for a false copy");
        outcome.require(
            !attempt.is_saved || !attempt.masked.has_a_false_copy(),
            Promise::NeverHalfAccepted,
            how,
        );
        self.decided.extend(now.map(|is_kept| (place, is_kept)));
        outcome.note(now == Some(false), "a refusal");
        outcome.note(attempt.is_saved && now.is_none(), "a receipt ahead of the ledger");
    }

    /// A node is told to keep all that it has yet to seal, and does not pass for long once it is late.
    fn check_tails(&mut self, ledger: &Ledger, sector: &SectorInfo, outcome: &mut Outcome) {
        let now = ledger.time();
        for seat in sector.seats.iter().filter(|seat| seat.unsealed > 0) {
            let voids = ledger.answer(&GetStatus).expect("a status").void_challenges;
            let tails = tails_of(ledger, seat.node.key).segments;
            for segment in sector.segments - seat.unsealed..sector.segments {
                let place = (seat.replica, segment);
                let tail = tails.iter().find(|it| (it.replica, it.segment) == place);
                let how = || format!("the node of {place:?} is not told to keep it");
                outcome.require(tail.is_some(), Promise::NeverLost, how);
                // Void slots do not count, but two windows that close hold a window of those that do.
                let (began, voids_before) = *self.began.entry(place).or_insert((now, voids));
                let overdue_from = began.tick.after(ledger.profile().window_slots);
                let stage = tail.map_or(Stage::Filling, |it| it.stage);
                if stage == Stage::Filling {
                    outcome.note(now.tick >= overdue_from, "a lane unclosed when its seal was due");
                    continue;
                }
                let (closed, voids_then) = *self.closed.entry(place).or_insert((now, voids));
                let least = ledger.profile().slots_ahead() + ledger.profile().sealing_slots();
                let had_time = voids == voids_then && now.tick >= closed.tick.after(least)
                    || now.window > closed.window.after(1);
                let is_late = voids == voids_before && now.tick >= overdue_from
                    || now.window > began.window.after(1);
                if is_late && had_time && matches!(stage, Stage::Complete(_)) {
                    let how = || format!("{place:?} passes, though it began at {began:?}");
                    outcome.require(!seat.passing, Promise::SealedOrFaulty, how);
                    outcome.note(true, "an overdue seal");
                }
            }
        }
    }
}

fn sealed_prefixes(sector: &SectorInfo) -> [(ReplicaId, u32); REPLICAS] {
    sector.seats.each_ref().map(|seat| (seat.replica, sector.segments - seat.unsealed))
}

/// The ledger lists the batch until all three replicas have sealed it.
fn lists(
    ledger: &Ledger,
    sector: &SectorInfo,
    PlacedBatch { segment, batch }: PlacedBatch,
) -> bool {
    match ledger.answer(&BatchesOf { sector: sector.id, segment }).flatten() {
        Some(listed) => listed.batches.contains(&batch),
        None => sealed_prefixes(sector).iter().all(|(_, sealed)| *sealed > segment),
    }
}

/// No lane keeps a batch that was refused.
fn check_planner(
    gateway: &Gateway,
    decided: &BTreeMap<(SectorId, PlacedBatch), bool>,
    outcome: &mut Outcome,
) {
    let mut kept = BTreeSet::new();
    for Attempt { batch, masked, is_saved, is_cancelled, .. } in &gateway.attempts {
        let is_kept = decided.get(&(masked.place().sector, masked.place().placed));
        let how = || format!("{batch:?} was refused before its lane closed without it");
        outcome.require(
            is_kept == Some(&false) || !gateway.refused.contains(batch),
            Promise::NeverContradicted,
            how,
        );
        if is_kept == Some(&true) {
            outcome.note(!kept.insert(batch), "a batch kept twice");
            outcome.note(*is_cancelled && !is_saved, "a batch kept without a receipt");
        }
    }
}
