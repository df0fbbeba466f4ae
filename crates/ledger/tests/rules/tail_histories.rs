//! Random histories with pads and batches. Besides all that [`crate::histories`] checks, an open
//! round's targets never change, nodes are told to keep whatever can be drawn, and no answer about
//! a batch is taken back.

use std::collections::BTreeMap;

use ledger::Answers;
use proptest::prelude::*;
use protocol::calls::node::Target;
use protocol::calls::question::{Fate, FateOf, LeaseOf, Locate};
use protocol::calls::tails::{Tails, Uncertified};
use protocol::*;

use crate::histories::{
    History, NODES, SECTORS, Step, assert_no_source_is_forgotten, fixed_histories,
};
use crate::tail_world::{self, batch_at, sealed_root};
use crate::world::{key, payer};

const PADS: u32 = 3;
const WINDOW_SLOTS: u32 = 8;

/// The last answer about a batch: when its sector ends if it was saved, or why it was not.
type BatchOutcome = Option<Result<Window, Uncertified>>;

struct TailHistory {
    history: History,
    targets: BTreeMap<(RoundId, NodeId), Vec<Target>>,
    tails: Vec<Tails>,
    batches: BTreeMap<(SectorId, PlacedBatch), BatchOutcome>,
}

impl TailHistory {
    fn new() -> Self {
        let profile =
            Profile { max_pads: PADS, window_slots: WINDOW_SLOTS, ..tail_world::profile() };
        let history = History::on(profile);
        let tails = (0..NODES).map(|node| history.world.tails(node)).collect();
        Self { history, targets: BTreeMap::new(), tails, batches: BTreeMap::new() }
    }

    /// Anything that a gateway may do.
    fn gateway_step(&mut self, (kind, a, b): Step) {
        let sector = SectorId(u64::from(a) % SECTORS);
        match kind % 16 {
            0..=1 => self.history.step((21, a, b)),
            2..=9 => self.append(a, b),
            10 => {
                let after = self.history.world.ask(LeaseOf(payer().public()));
                self.history.send(&payer(), Action::TakeLease { lease: LeaseId(b.into()), after });
            }
            // A Byzantine verifier may help it, by withholding its tips while another is cut off.
            11 => {
                self.history.world.give_tips();
                self.history.world.gives_tips = b.is_multiple_of(2);
            }
            12 => self.history.send(&payer(), Action::Freeze(LaneId { sector, segment: b % 3 })),
            13 => self.history.send(&payer(), Action::Demand { sector, segment: b % 3 }),
            14 => self.history.send(&payer(), Action::Renew { sector, ends: Window(b % 40) }),
            _ => self.history.send(&payer(), Action::CloseSector(sector)),
        }
    }

    fn append(&mut self, which: u32, how: u32) {
        let world = &self.history.world;
        let located = (0..64).filter_map(|id| world.ledger.answer(&Locate(SectorId(id)))?);
        let open: Vec<_> = located.filter(|sector| sector.open).collect();
        let Some(info) = open.get(which as usize % open.len().max(1)) else { return };
        let placed = match how % 7 {
            0 => batch_at(info.segments, 0, world.ledger.layout().pages()),
            1 => batch_at(info.segments, 0, 1),
            2 => batch_at(how % 3, how % 4, 1),
            _ => world.next_batch(info.id, 1 + how % 3),
        };
        self.batches.entry((info.id, placed)).or_default();
        self.history.send(&payer(), world.opening_lane(info.id));
        if !how.is_multiple_of(5) {
            self.history.world.advance(info.id, placed);
        }
    }

    fn any_step(&mut self, (kind, a, b): Step) {
        let History { world, .. } = &mut self.history;
        let node = a % NODES;
        let finding = [Finding::Forged, Finding::Undelivered].get(b as usize % 5).copied();
        match kind {
            // Full segments that are sealed at once would otherwise take most of the sectors.
            24..=29 | 43..=66 => self.gateway_step((b as u8, a, b >> 8)),
            // Seals are left to the steps below, so that some are late.
            9..=12 => world.pass_checks(),
            67..=72 => world.seal_all_but(&[node]),
            73..=76 => {
                let listed = world.tails(node).segments.into_iter().skip(b as usize % 2);
                let commit = |TailSegment { replica, segment, .. }| SealCommit {
                    replica,
                    segment,
                    root: sealed_root(segment),
                };
                let action = Action::CommitSeals(listed.map(commit).collect());
                self.history.send(&key("node", node), action);
            }
            77..=81 => {
                let scope = [Scope::Seal, Scope::Pad][a as usize % 2];
                world.inspect(scope, finding.unwrap_or(Finding::Sound));
            }
            82 => self.history.send(&key("node", node), Action::WithdrawPad(PadId(b % PADS))),
            83 => {
                let offer = world.offering(node, b % (PADS + 1));
                self.history.send(&key("node", node), offer);
            }
            84 => {
                let rounds = world.ledger.rounds().filter(|round| !round.is_slot());
                let newest = rounds.last().map(|round| round.opened.round);
                newest.into_iter().for_each(|round| world.report(round, None));
            }
            85..=88 => self.history.step((kind - 42, a, b)),
            _ => self.history.step((kind, a, b)),
        }
    }

    fn check(&mut self) {
        self.history.check();
        self.check_tails();
        self.check_targets();
        self.check_batches();
    }

    fn check_tails(&mut self) {
        for (node, before) in (0..).zip(&mut self.tails) {
            let now = self.history.world.tails(node);
            assert!(now == *before || now.version > before.version, "node {node} was not told");
            *before = now;
        }
    }

    fn check_targets(&mut self) {
        let world = &self.history.world;
        for round in world.ledger.rounds() {
            let id = round.opened.round;
            for summons in world.ledger.summonses(round, &proof::Seed::of(&id.0.to_le_bytes())) {
                let targets = summons.challenge.targets;
                for target in targets.iter().filter(|_| round.is_slot()) {
                    assert_ne!(world.ask(FateOf(vec![target.replica])), [Fate::Released]);
                    let Some(masked) = target.masked else { continue };
                    let wanted = (target.replica, masked.placed.segment, masked.pad);
                    let mut kept = self.tails[summons.node.0 as usize].segments.iter();
                    assert!(kept.any(|it| (it.replica, it.segment, it.pad) == wanted));
                }
                let first = self.targets.entry((id, summons.node)).or_insert(targets.clone());
                assert_eq!(*first, targets, "the targets of round {id} changed");
            }
        }
    }

    fn check_batches(&mut self) {
        let world = &self.history.world;
        for (&(sector, placed), before) in &mut self.batches {
            let now = world.batch_outcome(sector, placed).map(|it| it.map(|saved| saved.ends));
            let now = now.or(world.is_kept(sector, placed).then(|| Ok(world.sector(sector).ends)));
            match (*before, now) {
                (None, _) | (Some(Ok(_)), Some(Ok(_))) | (Some(Err(_)), Some(Err(_))) => {}
                (Some(Ok(_)), Some(Err(Uncertified::Forgotten))) => {
                    let info = world.sector(sector);
                    assert!(info.holders().all(|it| placed.segment < info.segments - it.unsealed));
                }
                (Some(Ok(ends)), Some(Err(Uncertified::Refused))) => {
                    assert!(ends < world.ledger.time().window, "a saved batch was refused");
                }
                (Some(_), _) => panic!("{before:?} became {now:?}"),
            }
            *before = now;
        }
    }
}

fn steps(kinds: u8) -> impl Strategy<Value = Vec<Step>> {
    prop::collection::vec((0..kinds, any::<u32>(), any::<u32>()), 50..300)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 8, ..Default::default() })]

    #[test]
    fn any_history_of_tails_keeps_the_books(steps in steps(89)) {
        let mut history = TailHistory::new();
        for step in steps {
            history.any_step(step);
            history.check();
        }
        let world = &mut history.history.world;
        world.slots_sealing(2 * WINDOW_SLOTS, &[]);
    }

    /// The nodes take a quarter of a window to seal, which is all that their ration allows them.
    #[test]
    fn nothing_that_a_gateway_does_faults_an_honest_node(steps in steps(24)) {
        let mut history = TailHistory::new();
        for step in steps {
            if step.0 < 16 {
                history.gateway_step(step);
            } else {
                let world = &mut history.history.world;
                world.slot();
                if world.ledger.time().tick.0.is_multiple_of(u64::from(WINDOW_SLOTS / 4)) {
                    world.seal_all_but(&[]);
                }
            }
            history.check();
        }
        history.history.world.assert_no_faults_but(&[]);
    }
}

proptest! {
    #![proptest_config(fixed_histories(32))]

    #[test]
    fn no_history_of_tails_forgets_a_source(steps in steps(89)) {
        let mut history = TailHistory::new();
        history.history.world.watcher = Some(assert_no_source_is_forgotten);
        steps.into_iter().for_each(|step| history.any_step(step));
    }
}
