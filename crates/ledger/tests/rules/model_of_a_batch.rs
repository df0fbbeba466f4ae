//! A model check of a batch's append, on the real ledger: every order of every message, each of
//! which may come early, late or again.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};

use protocol::calls::question::{Fate, FateOf};
use protocol::calls::tails::BatchesOf;
use protocol::*;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::tail_world::*;
use crate::world::{INSPECTIONS_TABLE, ROUNDS_TABLE, World, payer};

const SECTOR: SectorId = SectorId(0);
/// Its rows hold the ids of rounds, and [`Seen`] has what else they say.
const FRESH_AND_BATCHES_TABLES: [u8; 2] = [63, 66];

struct Append {
    start: World,
    /// Nothing may disturb the batch that is saved already.
    earlier: PlacedBatch,
    /// One batch that follows it, and one that starts the next segment. The nodes have signed both.
    batches: [(PlacedBatch, Action); 2],
}

#[derive(Clone)]
struct Run {
    world: World,
    seen: Seen,
}

/// What an outside observer has noted. Two runs are the same if they and their records agree.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Seen {
    /// Which of the two batches the ledger took first.
    taken: Option<usize>,
    challenged: [bool; REPLICAS],
    voided: bool,
    waited: bool,
    /// The first final answer about each batch: whether it was saved.
    first_outcomes: [Option<bool>; 2],
    records: [u8; 32],
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Append(usize),
    Complete,
    Close,
    /// The round that challenges this seat is judged, and goes so for it and well for any others.
    Challenge(usize, Option<bool>),
    WaitTooLong,
}

impl Append {
    fn outcomes(&self, run: &Run) -> [Option<bool>; 2] {
        let outcome = |index: usize| run.world.batch_outcome(SECTOR, self.batches[index].0);
        [0, 1].map(|index| outcome(index).map(|saved| saved.is_ok()))
    }

    fn is_saved(&self, run: &Run) -> bool {
        self.outcomes(run).contains(&Some(true))
    }
}

impl Run {
    /// The first challenges that are open, each with the seats and nodes that it asks.
    fn first_challenges(&self) -> Vec<(RoundId, Vec<(usize, NodeId)>)> {
        let ledger = &self.world.ledger;
        let asked = |round| {
            let summonses = ledger.summonses(round, &proof::Seed([0; 32]));
            summonses.map(|it| (it.challenge.targets[0].replica.number as usize, it.node)).collect()
        };
        let rounds = ledger.rounds().filter(|round| !round.is_slot());
        rounds.map(|round| (round.opened.round, asked(round))).collect()
    }

    fn challenge(&mut self, seat: usize, passes: Option<bool>) -> Option<()> {
        let mut rounds = self.first_challenges().into_iter();
        let (round, asked) = rounds.find(|(_, asked)| asked.iter().any(|it| it.0 == seat))?;
        let node = asked.iter().find(|it| it.0 == seat)?.1;
        let miss = match passes {
            Some(true) => None,
            Some(false) => Some((node, Miss::Silent)),
            None => Some((node, Miss::Excused(vec![]))),
        };
        self.world.report(round, Some(miss.into_iter().collect()));
        for (other, _) in asked {
            self.seen.challenged[other] |= other != seat || passes == Some(true);
        }
        self.seen.voided |= passes.is_none();
        Some(())
    }

    /// Rounds are told apart by what is pending, and not by their serial numbers.
    fn note_records(&mut self) {
        let challenged: BTreeSet<_> = self.first_challenges().into_iter().map(|it| it.1).collect();
        let (status, mut pages) = self.world.records();
        pages.retain(|id, _| ![ROUNDS_TABLE, INSPECTIONS_TABLE].contains(&id.table));
        pages.retain(|id, _| !FRESH_AND_BATCHES_TABLES.contains(&id.table));
        self.seen.records = proof::Seed::of(&codec::encode(&(status, pages, challenged))).0;
    }
}

impl Model for Append {
    type State = Run;
    type Action = Step;

    fn init_states(&self) -> Vec<Run> {
        vec![Run { world: self.start.clone(), seen: Seen::default() }]
    }

    fn actions(&self, run: &Run, steps: &mut Vec<Step>) {
        // Once the first batch is saved, the second would be a new append like this one.
        let rivals = (0..2).filter(|&index| index == 0 || self.outcomes(run)[0] != Some(true));
        steps.extend(rivals.map(Step::Append));
        steps.extend([Step::Complete, Step::Close]);
        steps.extend((!run.seen.waited).then_some(Step::WaitTooLong));
        for seat in 0..REPLICAS {
            steps.extend([true, false].map(|passes| Step::Challenge(seat, Some(passes))));
            steps.extend((!run.seen.voided).then_some(Step::Challenge(seat, None)));
        }
    }

    fn next_state(&self, before: &Run, step: Step) -> Option<Run> {
        let mut run = before.clone();
        match step {
            Step::Append(index) => {
                if run.world.send(&payer(), self.batches[index].1.clone()).is_ok() {
                    assert_eq!(run.seen.taken.replace(index), None, "two appends were taken");
                }
            }
            Step::Complete => run.world.complete(SECTOR, 0),
            Step::Close => _ = run.world.send(&payer(), Action::CloseSector(SECTOR)),
            Step::Challenge(seat, passes) => run.challenge(seat, passes)?,
            Step::WaitTooLong => {
                (0..=profile().append_ticks)
                    .for_each(|_| run.world.report(run.world.next_slot(), None));
                run.seen.waited = true;
            }
        }
        run.world.ledger.assert_invariants();
        let outcomes = self.outcomes(&run);
        run.seen.first_outcomes = [0, 1].map(|at| run.seen.first_outcomes[at].or(outcomes[at]));
        if outcomes == [Some(false); 2] {
            // Nothing that was noted matters any more, which keeps the search small.
            run.seen.challenged = Default::default();
            run.seen.voided = true;
            run.seen.waited = true;
        }
        run.note_records();
        Some(run)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("an outcome is never reversed", |model, run| {
                model.outcomes(run) == run.seen.first_outcomes
            }),
            Property::<Self>::always(
                "saved just when all three passed their first challenges",
                |model, run| {
                    let passed = run.seen.challenged.iter().all(|&it| it);
                    let saved = model.outcomes(run).iter().position(|it| *it == Some(true));
                    saved == run.seen.taken.filter(|_| passed)
                },
            ),
            Property::<Self>::always("the earlier batch stays saved", |model, run| {
                run.world.batch_outcome(SECTOR, model.earlier).is_some_and(|saved| saved.is_ok())
            }),
            Property::<Self>::always("nodes keep what is or may yet be saved", |model, run| {
                let second = run.seen.taken == Some(1) && model.outcomes(run)[1] != Some(false);
                (0..3).all(|node| run.world.tails(node).segments.len() == 1 + usize::from(second))
            }),
            Property::<Self>::always(
                "no node may delete what is or may yet be saved",
                |model, run| {
                    let replicas =
                        (0..3).map(|number| ReplicaId { sector: SECTOR, number }).collect();
                    run.world.ask(FateOf(replicas)).iter().all(|fate| match *fate {
                        Fate::Keep => true,
                        Fate::Closed { segments } => {
                            model.outcomes(run)[1] == Some(segments == 2) && segments > 0
                        }
                        Fate::Released => false,
                    })
                },
            ),
            Property::<Self>::always("a complete segment gets no more batches", |model, run| {
                let first = run.world.ask(BatchesOf { sector: SECTOR, segment: 0 });
                !first.is_some_and(|it| it.is_complete) || model.outcomes(run)[0].is_some()
            }),
            Property::<Self>::sometimes("saved", |model, run| model.is_saved(run)),
            Property::<Self>::sometimes("refused", |model, run| {
                run.seen.taken.is_some() && model.outcomes(run) == [Some(false); 2]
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
fn in_any_order_a_batch_is_saved_on_all_three_or_refused_for_good() {
    let mut start = World::with_pads(3);
    start.voters.pop();
    let (sector, earlier) = start.save_tail();
    assert_eq!(sector, SECTOR);
    let batches = [start.next_batch(SECTOR, 1), batch_at(1, 0, 1)];
    let batches = batches.map(|placed| (placed, start.appending_batch(SECTOR, placed)));
    let checker = Append { start, earlier, batches }.checker();
    let checked = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_properties();
}
