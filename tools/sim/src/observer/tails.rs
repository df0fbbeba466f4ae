//! Receipts for batches, and the seals that must follow them.

use std::collections::{BTreeMap, BTreeSet};

use archive::planner::Verdict;
use ledger::{Answers, Ledger, Summons};
use proof::SectorRoot;
use protocol::calls::question::{Fate, FateOf, Time};
use protocol::calls::report::GetStatus;
use protocol::calls::tails::{BatchesOf, Uncertified};
use protocol::{PlacedBatch, REPLICAS, ReplicaId, Scope, SectorId, SectorInfo, Stage};
use verifier::inspect::{Duty, Examined};

use super::{Outcome, Promise};
use crate::Millis;
use crate::gateway::{Append, Gateway, sectors};
use crate::maskers::tails_of;
use crate::nodes::Reply;

/// What a check is about.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Bytes {
    Masked(PlacedBatch),
    /// So many segments, from the start.
    Sealed(u32),
}

pub(super) struct Tails {
    /// What an honest verifier got a timely proof of in a first challenge, and what one checked whole.
    proved: BTreeSet<(ReplicaId, Bytes)>,
    checked: BTreeSet<(ReplicaId, Bytes)>,
    /// How many segments of each replica the ledger has called sealed.
    sealed: BTreeMap<ReplicaId, u32>,
    /// The data roots of the sectors that were saved before the run. None of them grows.
    stock: BTreeMap<SectorId, SectorRoot>,
    /// Whether each batch was saved in each place, once the ledger has said.
    decided: BTreeMap<(SectorId, PlacedBatch), bool>,
    /// When each masked segment was first seen, and how many challenges had been void by then.
    began: BTreeMap<(ReplicaId, u32), (Time, u64)>,
}

impl Tails {
    pub(super) fn new(ledger: &Ledger) -> Self {
        let sealed = sectors(ledger).flat_map(|sector| sealed_prefixes(&sector)).collect();
        let (proved, checked, decided, began) = Default::default();
        let saved = sectors(ledger).filter(|sector| sector.segments > 0);
        let stock = saved.map(|sector| (sector.id, sector.data_root)).collect();
        Self { proved, checked, sealed, stock, decided, began }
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
            self.proved.extend(summons.challenge.targets.iter().map(|target| {
                let masked = target.masked.map(|it| Bytes::Masked(it.placed));
                (target.replica, masked.unwrap_or(Bytes::Sealed(target.segments)))
            }));
        }
    }

    pub(super) fn examined(&mut self, ledger: &Ledger, duty: &Duty, found: Examined) {
        let is_a_check = matches!(duty.scope, Scope::Seal | Scope::Repair);
        let asked = ledger.inspection(duty.scope, duty.replica);
        if let Some(asked) = asked.filter(|_| is_a_check && found == Examined::Sound) {
            self.checked.insert((duty.replica, Bytes::Sealed(asked.sector_segments)));
        }
    }

    fn require_checked(&self, replica: ReplicaId, bytes: Bytes, outcome: &mut Outcome) {
        let is_vouched = self.proved.contains(&(replica, bytes))
            && (matches!(bytes, Bytes::Masked(_)) || self.checked.contains(&(replica, bytes)));
        let how = || format!("{bytes:?} of {replica} was accepted unchecked");
        outcome.require(is_vouched, Promise::NeverHalfAccepted, how);
    }

    pub(super) fn check(&mut self, ledger: &Ledger, gateway: &Gateway, outcome: &mut Outcome) {
        let sectors: BTreeMap<_, _> = sectors(ledger).map(|sector| (sector.id, sector)).collect();
        for append in &gateway.appends {
            self.check_answer(ledger, append, outcome);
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
                    self.require_checked(replica, Bytes::Sealed(count), outcome);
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

    fn check_answer(&mut self, ledger: &Ledger, append: &Append, outcome: &mut Outcome) {
        let place = (append.place.sector, append.place.placed);
        let now = match ledger.saved_batch(&append.place) {
            Some(Err(Uncertified::Forgotten)) => return,
            answer => answer.map(|answer| answer.is_ok()),
        };
        let then = self.decided.get(&place).copied();
        let how = || format!("{place:?} went from {then:?} to {now:?}");
        outcome.require(then.is_none() || then == now, Promise::NeverContradicted, how);
        if then.is_none() && now == Some(true) {
            for number in 0..REPLICAS as u32 {
                let replica = ReplicaId { sector: place.0, number };
                self.require_checked(replica, Bytes::Masked(place.1), outcome);
            }
        }
        self.decided.extend(now.map(|is_saved| (place, is_saved)));
        outcome.note(append.verdict == Some(Verdict::Refused), "a refusal");
        outcome.note(matches!(append.verdict, Some(Verdict::Rejected(_))), "a rejected batch");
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
                let is_late = voids == voids_before && now.tick >= overdue_from
                    || now.window > began.window.after(1);
                if is_late
                    && tail.is_some_and(|it| !matches!(it.stage, Stage::Committed | Stage::Sealed))
                {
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

/// No batch is saved twice, or saved and refused.
fn check_planner(
    gateway: &Gateway,
    decided: &BTreeMap<(SectorId, PlacedBatch), bool>,
    outcome: &mut Outcome,
) {
    let mut places = BTreeMap::new();
    for append in &gateway.appends {
        let place = (append.place.sector, append.place.placed);
        if decided.get(&place) == Some(&true) {
            let is_only = *places.entry(append.batch).or_insert(place) == place;
            let is_sound = is_only && !gateway.refused.contains(&append.batch);
            let how = || format!("{:?} is saved, and also refused or saved again", append.batch);
            outcome.require(is_sound, Promise::NeverContradicted, how);
        }
    }
}
