//! A model check of a background seal, on the real ledger: every order of every message, each of
//! which may come early, late or again.

use std::hash::{Hash, Hasher};

use protocol::calls::question::{Fate, FateOf};
use protocol::calls::verifier::Certify;
use protocol::*;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::tail_world::{WINDOW_SLOTS, sealed_root};
use crate::world::{World, key, payer};

const SECTOR: SectorId = SectorId(0);
/// The sector's first segment is sealed already, and nothing may disturb it.
const SEGMENT: u32 = 1;
const LAST_SEAT: usize = REPLICAS - 1;

struct Sealing {
    start: World,
    holders: [u32; REPLICAS],
    /// The one batch in the segment, which has its receipt.
    batch: PlacedBatch,
}

#[derive(Clone)]
struct Run {
    world: World,
    seen: Seen,
}

/// What an outside observer has noted. Two runs are the same if they agree in all of this.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Seen {
    copies: [Attempt; REPLICAS],
    /// A check may fail or be void only once in a run, which keeps the search finite.
    has_had_a_setback: bool,
    is_past_due: bool,
    /// A digest of what the ledger answers, and of the checks that it has open.
    answers: [u8; 32],
}

/// What has happened to one replica's latest commit.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Attempt {
    is_committed: bool,
    is_timely: bool,
    is_challenged: bool,
    is_decoded: bool,
    /// Whether the seal has ever been past due with no timely commit standing.
    was_late: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Complete,
    Close,
    Commit(usize),
    /// The round that challenges this seat is judged: a pass, a failure, or void.
    Challenge(usize, Option<bool>),
    Inspect(usize, Finding),
    /// The last seat commits and passes both checks in one step, which keeps the search small.
    SealLast,
    WaitUntilDue,
}

fn replica(seat: usize) -> ReplicaId {
    ReplicaId { sector: SECTOR, number: seat as u32 }
}

impl Attempt {
    fn has_passed(&self) -> bool {
        self.is_challenged && self.is_decoded
    }

    fn fail(&mut self) {
        *self = Self { was_late: self.was_late, ..Self::default() };
    }
}

impl Run {
    fn is_sealed(&self, seat: usize) -> bool {
        self.world.sector(SECTOR).seats[seat].unsealed == 0
    }

    fn is_certified(&self, segments: u32) -> bool {
        self.world.ledger.saved(&Certify { sector: SECTOR, segments }).is_some_and(|it| it.is_ok())
    }

    /// The first challenges that are open for this node. One whose check has failed stays open.
    fn rounds_of(&self, node: u32) -> Vec<RoundId> {
        let ledger = &self.world.ledger;
        let rounds = ledger.rounds().filter(|round| !round.is_slot());
        let asked = rounds.flat_map(|round| ledger.summonses(round, &proof::Seed([0; 32])));
        asked.filter(|it| it.node == NodeId(node)).map(|it| it.challenge.round).collect()
    }

    /// Judges the node's oldest round, which says nothing of its commit if a newer one is open.
    fn challenge(&mut self, seat: usize, node: u32, passes: Option<bool>) -> Option<()> {
        let rounds = self.rounds_of(node);
        let silence = |passes| if passes { vec![] } else { vec![(NodeId(node), Miss::Silent)] };
        self.world.report(*rounds.first()?, passes.map(silence));
        let copy = &mut self.seen.copies[seat];
        match passes.filter(|_| copy.is_committed && rounds.len() == 1) {
            Some(true) => copy.is_challenged = true,
            Some(false) => copy.fail(),
            None => {}
        }
        self.seen.has_had_a_setback |= passes != Some(true);
        Some(())
    }

    fn inspect(&mut self, seat: usize, finding: Finding) -> Option<()> {
        self.world.ledger.inspection(Scope::Seal, replica(seat))?;
        self.world.inspect_one(Scope::Seal, replica(seat), finding);
        match finding {
            Finding::Sound => self.seen.copies[seat].is_decoded = true,
            Finding::Forged | Finding::Undelivered => self.seen.copies[seat].fail(),
        }
        self.seen.has_had_a_setback |= finding != Finding::Sound;
        Some(())
    }

    fn commit(&mut self, seat: usize, node: u32) {
        let commit =
            SealCommit { replica: replica(seat), segment: SEGMENT, root: sealed_root(SEGMENT) };
        let is_taken =
            self.world.send(&key("node", node), Action::CommitSeals(vec![commit])).is_ok();
        let copy = &mut self.seen.copies[seat];
        if is_taken && !copy.is_committed {
            copy.is_committed = true;
            copy.is_timely = !self.seen.is_past_due;
        }
    }

    fn note_answers(&mut self) {
        let world = &self.world;
        let of_node = |node: u32| {
            let is_inspected = world.ledger.inspection(Scope::Seal, replica(node as usize));
            let tails = world.tails(node);
            (tails.pads, tails.segments, self.rounds_of(node).len(), is_inspected.is_some())
        };
        let answers = (world.status(), world.sector(SECTOR), [0, 1, 2].map(of_node));
        self.seen.answers = proof::Seed::of(&codec::encode(&answers)).0;
    }
}

impl Model for Sealing {
    type State = Run;
    type Action = Step;

    fn init_states(&self) -> Vec<Run> {
        vec![Run { world: self.start.clone(), seen: Seen::default() }]
    }

    fn actions(&self, run: &Run, steps: &mut Vec<Step>) {
        steps.extend([Step::Complete, Step::Close, Step::SealLast]);
        steps.extend((!run.seen.is_past_due).then_some(Step::WaitUntilDue));
        for seat in 0..LAST_SEAT {
            steps.push(Step::Commit(seat));
            steps.extend([Step::Challenge(seat, Some(true)), Step::Inspect(seat, Finding::Sound)]);
        }
        // The seats are alike, so setbacks strike only the first.
        if !run.seen.has_had_a_setback {
            steps.extend([Some(false), None].map(|passes| Step::Challenge(0, passes)));
            steps.extend([Finding::Forged, Finding::Undelivered].map(|it| Step::Inspect(0, it)));
        }
    }

    fn next_state(&self, before: &Run, step: Step) -> Option<Run> {
        let mut run = before.clone();
        match step {
            Step::Complete => run.world.complete(SECTOR, SEGMENT),
            Step::Close => _ = run.world.send(&payer(), Action::CloseSector(SECTOR)),
            Step::Commit(seat) => run.commit(seat, self.holders[seat]),
            Step::Challenge(seat, passes) => run.challenge(seat, self.holders[seat], passes)?,
            Step::Inspect(seat, finding) => run.inspect(seat, finding)?,
            Step::SealLast => {
                run.commit(LAST_SEAT, self.holders[LAST_SEAT]);
                run.challenge(LAST_SEAT, self.holders[LAST_SEAT], Some(true))?;
                run.inspect(LAST_SEAT, Finding::Sound)?;
            }
            Step::WaitUntilDue => {
                (0..WINDOW_SLOTS).for_each(|_| run.world.slot());
                run.seen.is_past_due = true;
            }
        }
        run.world.ledger.assert_invariants();
        for copy in &mut run.seen.copies {
            copy.was_late |= run.seen.is_past_due && !copy.is_timely;
        }
        run.note_answers();
        Some(run)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("sealed just when one commit passed both checks", |_, run| {
                (0..REPLICAS).all(|seat| run.is_sealed(seat) == run.seen.copies[seat].has_passed())
            }),
            Property::<Self>::always("certified as sealed just when all three are", |_, run| {
                run.is_certified(SEGMENT + 1) == run.seen.copies.iter().all(Attempt::has_passed)
            }),
            Property::<Self>::always(
                "a batch stays listed, and is certified once all have sealed it",
                |model, run| {
                    let saved = run.world.batch_outcome(SECTOR, model.batch).and_then(Result::ok);
                    let are_sealed = saved.map(|it| it.replicas.map(|it| it.form == Form::Sealed));
                    run.is_certified(SEGMENT)
                        && run.world.is_kept(SECTOR, model.batch)
                        && are_sealed
                            == (0..REPLICAS)
                                .all(|seat| run.is_sealed(seat))
                                .then_some([true; REPLICAS])
                },
            ),
            Property::<Self>::always("no node may delete its only copy", |model, run| {
                let fates = run.world.ask(FateOf((0..REPLICAS).map(replica).collect()));
                let harmless = [Fate::Keep, Fate::Closed { segments: SEGMENT + 1 }];
                let keeps_masked = |seat: usize| {
                    let kept = run.world.tails(model.holders[seat]).segments;
                    kept.iter().any(|it| it.segment == SEGMENT)
                };
                fates.iter().all(|fate| harmless.contains(fate))
                    && (0..REPLICAS).all(|seat| run.is_sealed(seat) || keeps_masked(seat))
            }),
            Property::<Self>::always("faulty just when its seal was late", |_, run| {
                let seats = run.world.sector(SECTOR).seats;
                seats.iter().zip(&run.seen.copies).all(|(seat, copy)| seat.passing != copy.was_late)
            }),
            Property::<Self>::sometimes("sealed after a setback", |_, run| {
                run.seen.has_had_a_setback && run.is_certified(SEGMENT + 1)
            }),
            Property::<Self>::sometimes("sealed too late", |_, run| {
                run.seen.copies[0].was_late && run.is_sealed(0)
            }),
        ]
    }
}

impl Hash for Run {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.seen.hash(hasher);
    }
}

impl PartialEq for Run {
    fn eq(&self, other: &Self) -> bool {
        self.seen == other.seen
    }
}

impl std::fmt::Debug for Run {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.seen.fmt(f)
    }
}

#[test]
fn in_any_order_a_replica_is_sealed_only_after_both_checks_and_is_faulty_only_if_late() {
    let mut start = World::with_pads(3);
    start.voters.pop();
    assert_eq!(start.save(SEGMENT), SECTOR);
    let batch = start.save_batch(SECTOR, 3);
    let checker = Sealing { holders: start.holders(SECTOR), start, batch }.checker();
    let checked = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_properties();
}
