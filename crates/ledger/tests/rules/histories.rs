//! Random histories: whatever happens, credit is conserved, no transaction applies twice, nothing
//! final is taken back, no copy is given up while it may be the last sound one, and a ledger
//! restored from its checkpoints is the same ledger.
//!
//! Balances are unsigned and their subtraction panics, so one that went negative would fail too.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use ledger::{Answers, Inspection, Ledger};
use proof::SectorRoot;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use protocol::calls::question::{
    EndOfRepair, Fate, FateOf, IsDecoded, Locate, Outcome, OutcomeOf, RepairsFor, WantedFrom,
};
use protocol::calls::report::{Standing, StatusOf, VerdictsOf};
use protocol::calls::tails::DataRootsOf;
use protocol::calls::verifier::Certify;
use protocol::*;

use crate::pages::{Disk, checkpoint, pages};
use crate::world::*;

pub(crate) const NODES: u32 = 7;
pub(crate) const SECTORS: u64 = 8;
/// How many replica numbers of each sector are watched.
const COPIES: u32 = 16;

/// What kind of step, and two numbers that say to whom and how much.
pub(crate) type Step = (u8, u32, u32);

pub(crate) struct History {
    pub(crate) world: World,
    sent: Vec<Signed<Transaction>>,
    /// Every final answer so far, by its question.
    finals: BTreeMap<String, String>,
    disk: Disk,
    on_disk: Ledger,
}

/// While a sector lasts, a block may take one of its copies off the list only if two decoded, passing
/// replicas have all that the copy had. No copy at all may be deleted unless two have everything. No
/// holder's node is let go, and what was certified as sealed stays so.
pub(crate) fn assert_no_copy_is_given_up_early(before: &Ledger, after: &Ledger) {
    for id in (0..2 * SECTORS).map(SectorId) {
        let locate = |ledger: &Ledger| ledger.answer(&Locate(id)).flatten();
        let (Some(was), Some(is)) = (locate(before), locate(after)) else { continue };
        assert!(was.sealed_segments <= is.sealed_segments, "less of {id} is sealed than was");
        assert_only_decoded_copies_are_certified(after, &is);
        let copies = (0..COPIES).map(|number| ReplicaId { sector: id, number }).collect();
        let is_any_released = after.answer(&FateOf(copies)).unwrap().contains(&Fate::Released);
        let whole = stand_ins(after, &is, SegmentSet::EMPTY);
        assert!(
            !is_any_released || whole >= 2,
            "a copy of {id} may be deleted, and may be the last"
        );
        for holder in is.holders() {
            let node = after.answer(&StatusOf(holder.node.key)).flatten().expect("it is known");
            let has_left = matches!(node.standing, Standing::Left(_));
            assert!(!has_left, "the node that holds {} was let go", holder.replica);
        }
        for old in was.holders().filter(|old| is.holders().all(|it| it.replica != old.replica)) {
            let sound = stand_ins(after, &is, old.placeholders);
            assert!(sound >= 2, "{} was forgotten too soon", old.replica);
        }
    }
}

/// A certificate names three nodes, whose copies verifiers have decoded as far as it goes.
fn assert_only_decoded_copies_are_certified(ledger: &Ledger, sector: &SectorInfo) {
    let seated = sector.seats.iter().map(|it| it.replica);
    let decoded = seated.filter(|&it| ledger.answer(&IsDecoded(it)) == Some(true));
    DECODED.with_borrow_mut(|it| it.extend(decoded));
    let Some(Ok(saved)) = ledger.saved(&Certify { sector: sector.id, segments: 1 }) else { return };
    assert_eq!(BTreeSet::from(saved.replicas.map(|it| it.node)).len(), REPLICAS, "{saved:?}");
    for named in saved.replicas {
        let copy = sector.holders().find(|it| it.replica.number == named.number).unwrap();
        let is_decoded =
            !copy.replica.is_repair() || DECODED.with_borrow(|it| it.contains(&copy.replica));
        let has_it_all = sector.segments - copy.unsealed >= saved.segments()
            && copy.placeholders.iter().all(|index| index >= saved.segments());
        assert!(is_decoded && has_it_all, "{} is certified", copy.replica);
    }
}

/// How many decoded, passing replicas have all that a copy with these placeholders has.
fn stand_ins(ledger: &Ledger, sector: &SectorInfo, placeholders: SegmentSet) -> usize {
    let stands_in = |seat: &&SeatInfo| {
        seat.passing
            && ledger.inspection(Scope::Backlog, seat.replica).is_none()
            && (seat.placeholders - placeholders).is_empty()
    };
    sector.seats.iter().filter(stands_in).count()
}

thread_local! {
    /// Every replica that verifiers have decoded in its seat.
    static DECODED: RefCell<BTreeSet<ReplicaId>> = RefCell::default();
    /// Whether verifiers are just now finding every recheck sound.
    static RECHECKS_PASS: Cell<bool> = Cell::default();
}

/// Besides, what a repair leaves behind when it ends before its commit stays a source: its node must
/// keep it, and may offer each segment that no seat has. An offer that verifiers have read is listed.
pub(crate) fn assert_no_source_is_forgotten(before: &Ledger, after: &Ledger) {
    assert_no_copy_is_given_up_early(before, after);
    static KEYS: LazyLock<Vec<PublicKey>> =
        LazyLock::new(|| (0..NODES).map(|node| key("node", node).public()).collect());
    let locate = |ledger: &Ledger, id| ledger.answer(&Locate(id)).flatten();
    let unlisted = |sector: &SectorInfo, node: PublicKey| {
        let own = sector.holders().filter(|it| it.node.key == node);
        own.fold(SegmentSet::first(sector.segments), |rest, it| rest & it.placeholders)
    };
    for (id, &node) in (0..).map(NodeId).zip(KEYS.iter()) {
        let running = before.answer(&RepairsFor { node, known: vec![] }).into_iter().flatten();
        for terms in running.filter(|it| after.answer(&EndOfRepair(it.replica)).is_some()) {
            let RepairTerms { replica, placeholders, .. } = terms;
            let Some(sector) = locate(after, replica.sector) else { continue };
            if stand_ins(after, &sector, placeholders) >= 2 {
                continue;
            }
            let fate = after.answer(&FateOf(vec![replica])).unwrap()[0];
            assert_ne!(fate, Fate::Released, "{replica} may be deleted");
            let is_up =
                |it: &&SeatInfo| after.answer(&StatusOf(it.node.key)).flatten().unwrap().present;
            let unserved = |rest, it: &SeatInfo| rest & (it.placeholders | it.unreadable);
            let needed = sector.holders().filter(is_up).fold(unlisted(&sector, node), unserved);
            let mut offers = after.inspections(Scope::Recheck, ReplicaId::FIRST);
            let wanted = after.answer(&WantedFrom { node, sector: sector.id });
            let may_offer = wanted.is_none_or(|wanted| (needed - wanted).is_empty())
                || offers.any(|it| (it.node, it.replica.sector) == (id, sector.id));
            assert!(may_offer, "{replica} was forgotten");
        }
    }
    for offer in before.inspections(Scope::Recheck, ReplicaId::FIRST) {
        let Inspection { replica, node, placeholders, .. } = *offer;
        if after.inspection(Scope::Recheck, replica).is_none()
            && RECHECKS_PASS.get()
            && let [Some(was), Some(is)] = [before, after].map(|it| locate(it, replica.sector))
            && was.holders().all(|it| it.replica != replica)
        {
            let forgotten = unlisted(&is, KEYS[node.0 as usize]) - placeholders;
            assert!(forgotten.is_empty(), "the offer {replica} was forgotten");
        }
    }
}

impl History {
    pub(crate) fn on(profile: Profile) -> Self {
        let mut world = World::on(Profile { hedge_ticks: 3, ..profile }, NODES - 2, 4);
        (0..2).for_each(|operator| world.add_node(operator, operator + 1));
        (0..NODES).for_each(|node| world.add_pads(node, 0..world.ledger.profile().max_pads));
        world.watcher = Some(assert_no_copy_is_given_up_early);
        let (disk, on_disk) = (pages(&world.ledger), world.ledger.clone());
        DECODED.take();
        Self { world, sent: vec![], finals: BTreeMap::new(), disk, on_disk }
    }

    pub(crate) fn step(&mut self, (kind, a, b): Step) {
        let world = &mut self.world;
        let (node, sector) = (a % NODES, SectorId(u64::from(a) % SECTORS));
        let (node_key, operator) = (key("node", node), key("operator", node % (NODES - 2)));
        let amount = Credits(u64::from(b) % (2 * STAKE.0));
        let finding = [Finding::Forged, Finding::Undelivered].get(b as usize % 6).copied();
        match kind {
            0..=7 => (0..=b % 4).for_each(|_| world.slot()),
            8 => world.report(world.next_slot(), None),
            9..=12 => {
                world.give_tips();
                world.seal_all_but(&[]);
                world.pass_checks();
            }
            15 if b % 2 == 0 => {
                let held = SegmentSet::first(a % 3);
                for RepairTerms { replica, .. } in world.repairs_for(node) {
                    self.send(&node_key, Action::AbandonRepair { replica, held });
                }
                for sector in (0..SECTORS).map(SectorId) {
                    let segments = SegmentSet::first(b % 5);
                    self.send(&node_key, Action::OfferSegments { sector, segments });
                }
            }
            13..=15 => world.commit_repairs(),
            16..=17 => {
                let scope = [Scope::Repair, Scope::Service, Scope::Backlog][a as usize % 3];
                world.inspect(scope, finding.unwrap_or(Finding::Sound));
                world.inspect(Scope::Demand, finding.unwrap_or(Finding::Sound));
                RECHECKS_PASS.set(finding.is_none());
                world.inspect(Scope::Recheck, finding.unwrap_or(Finding::Sound));
                RECHECKS_PASS.set(false);
                self.send(&payer(), Action::Demand { sector, segment: b % 2 });
                self.send(&key("node", node), Action::Demand { sector, segment: a % 2 });
                let replica = ReplicaId { sector, number: b % 4 };
                let segments = SegmentSet::only(a % 2);
                self.send(&key("node", node), Action::ReportDamage { replica, segments });
            }
            18..=20 => {
                let conducts = [Conduct::Dead, Conduct::DropsLeaves(30), Conduct::Lacks(sector)];
                world.conduct[node as usize] =
                    *conducts.get(b as usize % 6).unwrap_or(&Conduct::Honest);
            }
            21..=23 => {
                self.send(&payer(), Action::OpenSector { term_windows: 1 + b % 12 });
                (b % 4 > 0).then(|| self.world.other_rounds());
            }
            24..=30 => self.append(a, 1 + b % 2, b % 5 > 0),
            31 => self.send(&payer(), Action::CloseSector(sector)),
            32 => self.send(&payer(), Action::Renew { sector, ends: Window(b % 40) }),
            33..=34 => (0..NODES).for_each(|node| {
                self.send(
                    &key("node", node),
                    Action::GiveUp(vec![ReplicaId { sector, number: b % 4 }]),
                );
            }),
            35 if b % 3 == 0 => self.send(&operator, Action::Leave { node: node_key.public() }),
            35 => self.send(&operator, Action::Withdraw { node: node_key.public() }),
            36 => self.send(&operator, Action::Stake { node: node_key.public(), amount }),
            37 => self.send(&payer(), Action::Transfer { to: operator.public(), amount }),
            38 => self.replay(),
            39 => self.restart(),
            40 => world.conduct[node as usize] = Conduct::JustLate,
            43 => {
                let announcement =
                    Action::AnnounceMaintenance { node: node_key.public(), windows: b % 6 };
                self.send(&operator, announcement);
            }
            44 if b % 4 == 0 => self.send(&treasury(), Action::Evict { node: node_key.public() }),
            44..=45 => (0..NODES).for_each(|node| {
                self.send(&key("node", node), Action::Redeem(self.world.redeemable(node)));
            }),
            46 => {
                // An outage that is long enough to get replicas replaced.
                let conduct = std::mem::replace(&mut world.conduct[node as usize], Conduct::Dead);
                world.windows_with_repair(profile().repair_after + 1);
                world.conduct[node as usize] = conduct;
            }
            _ => (0..b % 16).for_each(|_| world.slot()),
        }
    }

    pub(crate) fn send(&mut self, author: &SecretKey, action: Action) {
        let is_a_loss = matches!(action, Action::GiveUp(_) | Action::ReportDamage { .. });
        if is_a_loss
            && self.world.unharmed.is_some_and(|it| key("node", it).public() == author.public())
        {
            return;
        }
        let (before, transaction) = (self.world.records(), self.world.sign(author, action));
        let asked = OutcomeOf { id: transaction.id(), expires: transaction.statement.expires };
        self.world.block(std::slice::from_ref(&transaction));
        if matches!(self.world.ask(asked), Outcome::Rejected(_)) {
            assert!(self.world.records() == before, "a rejected transaction changed the ledger");
        }
        self.sent.push(transaction);
    }

    fn append(&mut self, which: u32, segments: u32, at_once: bool) {
        let located = (0..64).filter_map(|id| self.world.ledger.answer(&Locate(SectorId(id)))?);
        let open: Vec<_> = located.filter(|sector| sector.open).collect();
        let Some(info) = open.get(which as usize % open.len().max(1)) else { return };
        let sector = info.id;
        for _ in 0..segments {
            if self.world.ask(Locate(sector)).is_none() {
                break;
            }
            let placed = self.world.next_segment(sector);
            self.send(&payer(), self.world.opening_lane(sector));
            at_once.then(|| self.world.advance(sector, placed));
        }
        at_once.then(|| self.world.seal_all_but(&[]));
    }

    fn replay(&mut self) {
        let before = self.world.records();
        self.world.block(&self.sent);
        assert!(self.world.records() == before, "a transaction applied twice");
    }

    fn restart(&mut self) {
        checkpoint(&mut self.disk, &self.world.ledger, Some(&self.on_disk));
        assert!(self.disk == pages(&self.world.ledger), "a checkpoint missed a change");
        let restored = Ledger::restore(self.on_disk.genesis().clone(), self.disk.clone()).unwrap();
        assert!(self.disk == pages(&restored));
        (self.world.ledger, self.on_disk) = (restored.clone(), restored);
    }

    pub(crate) fn check(&mut self) {
        let ledger = &self.world.ledger;
        ledger.assert_invariants();
        let mut finals = BTreeMap::new();
        for sector in (0..SECTORS).map(SectorId) {
            let saved = ledger.answer(&Locate(sector)).flatten().filter(|it| it.segments > 0);
            let listed = self.world.ask(DataRootsOf(sector)).map(|roots| SectorRoot::of(&roots));
            assert_eq!(listed, saved.map(|it| it.data_root), "data roots of {sector}");
            for number in 0..8 {
                let replica = ReplicaId { sector, number };
                let has_ended = ledger.answer(&Locate(sector)) == Some(None);
                if has_ended && self.world.ask(FateOf(vec![replica])) == [Fate::Released] {
                    finals.insert(format!("fate of {replica}"), "released".into());
                }
            }
            for segments in 1..=SECTOR_SEGMENTS {
                let question = format!("{segments} segments of {sector}");
                match ledger.saved(&Certify { sector, segments }) {
                    Some(Ok(saved)) => {
                        finals.insert(question, format!("saved until {}", saved.ends))
                    }
                    Some(Err(_)) => finals.insert(question, "refused".into()),
                    None => None,
                };
            }
        }
        for window in (0..ledger.time().window.0).map(Window) {
            let page = self.world.ask(VerdictsOf { from: window, until: window.after(1) });
            let judged = page.verdicts.len() + page.delayed.len();
            finals.insert(format!("nodes judged in {window}"), judged.to_string());
            for verdict in page.verdicts {
                assert_eq!(verdict.passed, verdict.faulty_replicas == 0);
                finals.insert(format!("{} in {window}", verdict.node), format!("{verdict:?}"));
            }
        }
        for (question, before) in &self.finals {
            let now = finals.get(question).unwrap_or_else(|| panic!("{question} was withdrawn"));
            match before.strip_prefix("saved until ").map(|ends| Window(ends.parse().unwrap())) {
                Some(ends) => {
                    assert!(now.starts_with("saved") || ends < ledger.time().window, "{question}")
                }
                None => assert_eq!(now, before, "{question}"),
            }
        }
        self.finals = finals;
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 4, ..Default::default() })]

    #[test]
    fn any_history_keeps_the_books(steps in prop::collection::vec((0..47u8, any::<u32>(), any::<u32>()), 50..300)) {
        let mut history = History::on(Profile { max_pads: 16, ..profile() });
        for step in steps {
            history.step(step);
            history.check();
        }
    }

    #[test]
    fn no_history_costs_an_unharmed_node_collateral(steps in prop::collection::vec((0..47u8, any::<u32>(), any::<u32>()), 50..300)) {
        let mut history = History::on(Profile { max_pads: 16, ..profile() });
        history.world.unharmed = Some(0);
        for step in steps {
            history.step(step);
            for (window, faults) in history.world.faults(0) {
                let lost = faults.forfeit_for_loss + faults.forfeit_for_forgery + faults.repair_fees;
                assert_eq!(lost, Credits::ZERO, "in window {window}: {faults:?}");
            }
        }
    }
}

/// The same histories in every run. `PROPTEST_RNG_SEED` and `PROPTEST_CASES` choose others.
pub(crate) fn fixed_histories(cases: u32) -> ProptestConfig {
    ProptestConfig { cases, rng_seed: RngSeed::Fixed(1), ..Default::default() }
}

proptest! {
    #![proptest_config(fixed_histories(64))]

    #[test]
    fn no_history_forgets_a_source(steps in prop::collection::vec((0..47u8, any::<u32>(), any::<u32>()), 50..300)) {
        let mut history = History::on(Profile { max_pads: 16, ..profile() });
        history.world.watcher = Some(assert_no_source_is_forgotten);
        steps.into_iter().for_each(|step| history.step(step));
    }
}
