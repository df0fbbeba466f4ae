//! A model check of a lane, on the real ledger: every order of every message, each of which may come
//! early, late or again.

use std::hash::{Hash, Hasher};

use ledger::Answers;
use protocol::calls::lanes::{EndOfLane, LaneEnd};
use protocol::calls::question::{Fate, FateOf};
use protocol::*;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::tail_world::batch_at;
use crate::world::{World, payer};

const SECTOR: SectorId = SectorId(0);
/// An earlier lane has saved the first segment.
const LANE: LaneId = LaneId { sector: SECTOR, segment: 1 };
/// It shows whatever it likes of what it holds, and forges too.
const LIAR: u32 = 3;

struct Closing {
    start: World,
    earlier: PlacedBatch,
    /// The lane's first batch, and its first two, each under a lock certificate.
    locked: [LockedBatches; 2],
    /// How many of those each verifier holds. A batch that three hold may have a receipt.
    held: [usize; 4],
}

#[derive(Clone)]
struct Run {
    world: World,
    seen: Seen,
}

/// What an outside observer has noted. Two runs are the same if these agree.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Seen {
    has_waited: bool,
    /// The first final answer about each batch: whether it was kept.
    first_outcomes: [Option<bool>; 2],
    records: Vec<u8>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    OpenLane,
    Freeze,
    CloseSector,
    /// A verifier shows so many batches.
    Advance(u32, usize),
    Tip(u32, usize),
    Forge,
    OutlastTheRent,
}

impl Closing {
    fn outcomes(&self, run: &Run) -> [Option<bool>; 2] {
        std::array::from_fn(|index| {
            let listed = self.locked[1].batches[index];
            let placed = PlacedBatch { segment: LANE.segment, batch: listed.batch };
            let is_refused = run.world.batch_outcome(SECTOR, placed).is_some_and(|it| it.is_err());
            let is_kept = run.world.ledger.keeps_batch(LANE, &listed);
            assert!(!(is_kept && is_refused), "a batch is both kept and refused");
            (is_kept || is_refused).then_some(is_kept)
        })
    }

    fn receipts(&self) -> usize {
        (1..=2).filter(|&count| self.held.iter().filter(|&&it| it >= count).count() >= 3).count()
    }
}

impl Run {
    /// How many batches the lane has closed with.
    fn end(&self) -> Option<usize> {
        match self.world.ledger.answer(&EndOfLane(LANE))? {
            LaneEnd::Kept(batches) => Some(batches.len()),
            LaneEnd::Forgotten => panic!("the lane was forgotten at once"),
        }
    }
}

impl Model for Closing {
    type State = Run;
    type Action = Step;

    fn init_states(&self) -> Vec<Run> {
        vec![Run { world: self.start.clone(), seen: Seen::default() }]
    }

    fn actions(&self, run: &Run, steps: &mut Vec<Step>) {
        steps.extend([Step::OpenLane, Step::Freeze, Step::CloseSector, Step::Forge]);
        steps.extend((!run.seen.has_waited).then_some(Step::OutlastTheRent));
        for (voter, held) in (0..).zip(self.held) {
            steps.extend((1..=held).map(|count| Step::Advance(voter, count)));
            let fewest = if voter == LIAR { 0 } else { held };
            steps.extend((fewest..=held).map(|count| Step::Tip(voter, count)));
        }
    }

    fn next_state(&self, before: &Run, step: Step) -> Option<Run> {
        let mut run = before.clone();
        let world = &mut run.world;
        let shown = |count: usize| Some(self.locked[count.checked_sub(1)?].clone());
        match step {
            Step::OpenLane => {
                _ = world.send(&payer(), Action::OpenLane { lane: LANE, lease: None })
            }
            Step::Freeze => _ = world.send(&payer(), Action::Freeze(LANE)),
            Step::CloseSector => _ = world.send(&payer(), Action::CloseSector(SECTOR)),
            Step::Advance(voter, count) => world.vote(voter, Vote::Advance(LANE, shown(count)?)),
            Step::Tip(voter, count) => world.vote(voter, Vote::Tip(LANE, shown(count))),
            Step::Forge => {
                let forged = LockedBatches { lock: self.locked[0].lock, ..shown(2)? };
                world.vote(LIAR, Vote::Advance(LANE, forged));
            }
            Step::OutlastTheRent => {
                let ticks = world.ledger.profile().lane_rent_ticks();
                (0..ticks).for_each(|_| world.report(world.next_slot(), None));
                run.seen.has_waited = true;
            }
        }
        world.ledger.assert_invariants();
        run.seen.records = codec::encode(&(world.ledger.lane(LANE), world.sector(SECTOR)));
        let outcomes = self.outcomes(&run);
        run.seen.first_outcomes = [0, 1].map(|at| run.seen.first_outcomes[at].or(outcomes[at]));
        Some(run)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        vec![
            always("an outcome is never reversed", |model, run| {
                model.outcomes(run) == run.seen.first_outcomes
            }),
            always("the lane closes with every receipt", |model, run| {
                run.end().is_none_or(|kept| kept >= model.receipts())
            }),
            always("only what is locked is kept", |model, run| {
                let kept = model.outcomes(run).into_iter().filter(|it| *it == Some(true));
                Some(kept.count()) <= model.held.into_iter().max()
            }),
            always("a closed lane leaves nothing undecided", |model, run| {
                run.end().is_none() || !model.outcomes(run).contains(&None)
            }),
            always("the earlier batch stays saved", |model, run| {
                run.world.batch_outcome(SECTOR, model.earlier).is_some_and(|saved| saved.is_ok())
            }),
            always("nodes keep what is or may yet be saved", |model, run| {
                let is_listed =
                    |node| run.world.tails(node).segments.iter().any(|it| it.segment == 1);
                (0..3).all(|node| is_listed(node) == (model.outcomes(run)[0] != Some(false)))
            }),
            always("no node may delete what is or may yet be saved", |model, run| {
                let replicas = (0..REPLICAS).map(|seat| LANE.replica(seat)).collect();
                run.world.ask(FateOf(replicas)).iter().all(|fate| match *fate {
                    Fate::Keep => true,
                    Fate::Closed { segments } => {
                        model.outcomes(run)[0] == Some(segments == 2) && segments > 0
                    }
                    Fate::Released => false,
                })
            }),
            Property::<Self>::sometimes("it keeps only the receipts", |model, run| {
                run.end() == Some(model.receipts())
            }),
            Property::<Self>::sometimes("it keeps more", |model, run| {
                run.end() > Some(model.receipts())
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
fn in_any_order_a_lane_keeps_every_receipt_and_refuses_the_rest_for_good() {
    let mut start = World::new(3, 3);
    start.top_up_pads();
    assert_eq!(start.open(), SECTOR);
    let earlier = start.next_segment(SECTOR);
    start.grow(SECTOR, 1);
    start.top_up_pads();
    assert_eq!(start.open_lane(SECTOR), LANE);
    start.gives_tips = false;
    let batches = [0, 1].map(|page| start.committed(SECTOR, batch_at(LANE.segment, page, 1)));
    let locked = [1, 2].map(|count| start.locked(LANE, &batches[..count]).unwrap());
    for held in [[2, 1, 0, 2], [0, 0, 0, 1]] {
        let checker =
            Closing { start: start.clone(), earlier, locked: locked.clone(), held }.checker();
        checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join().assert_properties();
    }
}
