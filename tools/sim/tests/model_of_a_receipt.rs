//! An exhaustive check of when a gateway may answer, on a model with three honest verifiers, a liar,
//! and the one honest node that survives.
//!
//! The liar and the other two nodes sign whatever helps, so two honest shares make a certificate. The
//! owner offers two batches in a row and a fork of the first. Any message may come late or never, and
//! the node may lose power at any time. The gateway's own marks are taken to be lost.
//! Blocks are not rolled back, and deadlines are left to `model_of_a_lane`.
//!
//! `tools/sim/receipt-bugs` plants broken rules in the real code.

use stateright::{Checker, HasDiscoveries, Model, Property};

/// A batch of the tree. 0 stands for the empty lane.
type Batch = u8;
const PARENTS: [Batch; 4] = [0, 0, 1, 0];
const BATCHES: std::ops::Range<Batch> = 1..4;
const PIPELINED: Batch = 2;
const HONEST: usize = 3;

const STANDS: &str = "a closed lane keeps every answered batch";
const ONE_CHAIN: &str = "answers and the ledger lie on one chain";
const ON_DISK: &str = "the node's disk has the certificate and the lock certificate";
const EXPOSED: &str = "the node's marks expose a lane that has closed without an answered batch";

fn parent(batch: Batch) -> Batch {
    PARENTS[usize::from(batch)]
}

fn length(batch: Batch) -> u8 {
    if batch == 0 { 0 } else { 1 + length(parent(batch)) }
}

fn includes(chain: Batch, batch: Batch) -> bool {
    chain == batch || chain != 0 && includes(parent(chain), batch)
}

fn longest(chains: impl IntoIterator<Item = Batch>) -> Batch {
    chains.into_iter().max_by_key(|&it| length(it)).unwrap_or_default()
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Batches(u8);

impl Batches {
    fn has(self, batch: Batch) -> bool {
        self.0 >> batch & 1 == 1
    }

    fn add(&mut self, batch: Batch) {
        self.0 |= 1 << batch;
    }

    fn iter(self) -> impl Iterator<Item = Batch> {
        BATCHES.filter(move |&it| self.has(it))
    }
}

/// What a search allows besides the liar and the power cut, and which rules it breaks.
#[derive(Debug, Clone, Copy, PartialEq)]
enum With {
    /// Any journals go back, and their verifiers then ask the node for its certificates.
    Rollbacks,
    /// After the first of those, nothing more is signed, opened or answered.
    OnlyAfterAnswers,
    /// They do not hear the node, as after a snapshot with memory.
    NodeUnheard,
    /// Any journals are lost, and their verifiers know it.
    LostJournals,

    /// The gateway answers on every verifier's share, once the node has synced its lock certificate.
    FiveTrips,
    NoWordFromNodes,
    WordBeforeSync,
    UnsyncedLock,
    UnsyncedMarks,
    PeersOpen,
    NoRecall,
    SignsAfterRestart,
}
use With::*;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Verifier {
    // Its journal.
    locked: Batch,
    certified: Batches,
    // What it has sent. Lock shares are forgotten once they have made a certificate.
    lock_shares: Batches,
    receipt_shares: Batches,
    /// The batches for which the node has synced a mark that covers its receipt share.
    marked: Batches,
    has_tipped: bool,
    /// What the node showed it after a rollback. It gives no shorter tip.
    recalled: Batch,
    is_excluded: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Node {
    /// The chain in its memory, and every batch that it has ever signed for.
    chain: Batch,
    signed: Batches,
    has_restarted: bool,
    /// What it has written, and what of that is synced.
    locks: Batches,
    certificates: Batches,
    synced_locks: Batches,
    synced_certificates: Batches,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    /// They are kept sorted, since nothing tells them apart.
    verifiers: [Verifier; HONEST],
    node: Node,
    locks: Batches,
    /// The batches for which the node's openings exist.
    opened: Batches,
    answered: Batches,
    is_saving_over: bool,
    kept: Batch,
    is_closed: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Commit(Batch),
    Lock(usize, Batch),
    Open(Batch),
    OpenByPeer(Batch),
    SyncLock(Batch),
    Sign(usize, Batch),
    WriteCertificate(Batch),
    /// The node has heard every signer but this one.
    SyncCertificate(usize, Batch),
    CutPower,
    /// The journal is left with this chain locked, and nothing certified.
    RollBack(usize, Batch),
    LoseJournal(usize),
    Tip(usize),
    Advance(Batch),
    Close,
    CloseStranded,
}

struct Rules(Vec<With>);

impl State {
    fn count(&self, is_wanted: impl Fn(&Verifier) -> bool) -> usize {
        self.verifiers.iter().filter(|it| is_wanted(it)).count()
    }

    fn shares(&self, batch: Batch) -> usize {
        self.count(|it| it.receipt_shares.has(batch))
    }

    /// The answered batches that the lane has closed without.
    fn dropped(&self) -> impl Iterator<Item = Batch> {
        self.answered.iter().filter(|&it| self.is_closed && !includes(self.kept, it))
    }

    /// The ledger takes only what extends its chain.
    fn take(&mut self, batch: Batch) {
        if includes(batch, self.kept) {
            self.kept = batch;
        }
    }
}

impl Rules {
    fn with(&self, option: With) -> bool {
        self.0.contains(&option)
    }

    fn may_answer(&self, state: &State, batch: Batch) -> bool {
        let node = &state.node;
        node.synced_certificates.has(batch)
            || self.with(WordBeforeSync) && node.certificates.has(batch)
            || self.with(NoWordFromNodes) && state.shares(batch) >= 2
            || self.with(FiveTrips) && state.shares(batch) == HONEST && node.synced_locks.has(batch)
    }

    fn allows(&self, state: &State, step: Step) -> bool {
        let (all, node) = (&state.verifiers, &state.node);
        match step {
            Step::Commit(batch) => {
                parent(batch) == node.chain && (!node.has_restarted || self.with(SignsAfterRestart))
            }
            Step::Lock(seat, batch) => {
                let it = all[seat];
                node.signed.has(batch)
                    && includes(batch, it.locked)
                    && !(it.has_tipped || it.is_excluded || state.is_closed)
            }
            Step::Open(batch) => state.locks.has(batch) && includes(node.chain, batch),
            Step::OpenByPeer(batch) => state.locks.has(batch) && self.with(PeersOpen),
            Step::SyncLock(batch) => node.locks.has(batch) && self.with(FiveTrips),
            Step::Sign(seat, batch) => {
                let it = all[seat];
                let is_kept = state.is_closed && includes(state.kept, batch);
                state.opened.has(batch)
                    && includes(it.locked, batch)
                    && !it.is_excluded
                    && (is_kept || !it.has_tipped && !state.is_closed)
            }
            Step::WriteCertificate(batch) => state.shares(batch) >= 2 && node.locks.has(batch),
            Step::SyncCertificate(unheard, batch) => {
                let has_signed = |seat: usize| all[seat].receipt_shares.has(batch);
                node.certificates.has(batch)
                    && !node.synced_certificates.has(batch)
                    && (0..HONEST).all(|seat| seat == unheard || has_signed(seat))
            }
            Step::CutPower => !node.has_restarted && node.chain != 0,
            Step::RollBack(seat, batch) => {
                self.with(Rollbacks) && !state.is_closed && includes(all[seat].locked, batch)
            }
            Step::LoseJournal(_) => self.with(LostJournals),
            Step::Tip(seat) => {
                let it = all[seat];
                let has = |chain| includes(chain, it.recalled);
                !(it.is_excluded || it.has_tipped || state.is_closed)
                    && (has(state.kept) || has(longest(it.certified.iter())))
            }
            Step::Advance(batch) => !state.is_closed && state.locks.has(batch),
            Step::Close => state.count(|it| it.has_tipped) >= 2,
            Step::CloseStranded => {
                !state.is_closed && state.count(|it| it.has_tipped || it.is_excluded) == HONEST
            }
        }
    }

    fn apply(&self, state: &mut State, step: Step) {
        let node = &mut state.node;
        match step {
            Step::Commit(batch) => {
                node.chain = batch;
                node.signed.add(batch);
            }
            Step::Lock(seat, chain) => {
                state.verifiers[seat].locked = chain;
                for batch in BATCHES.filter(|&it| includes(chain, it)) {
                    state.verifiers[seat].lock_shares.add(batch);
                    if state.count(|it| it.lock_shares.has(batch)) >= 2 {
                        state.locks.add(batch);
                    }
                }
                state.verifiers.iter_mut().for_each(|it| it.lock_shares.0 &= !state.locks.0);
            }
            Step::Open(batch) => {
                node.locks.add(batch);
                state.opened.add(batch);
            }
            Step::OpenByPeer(batch) => state.opened.add(batch),
            Step::SyncLock(batch) => node.synced_locks.add(batch),
            Step::Sign(seat, batch) => {
                state.verifiers[seat].certified.add(batch);
                state.verifiers[seat].receipt_shares.add(batch);
            }
            Step::WriteCertificate(batch) => node.certificates.add(batch),
            Step::SyncCertificate(unheard, batch) => {
                node.synced_certificates.add(batch);
                if !self.with(UnsyncedLock) {
                    node.synced_locks.add(batch);
                }
                for seat in (0..HONEST).filter(|&it| it != unheard) {
                    if self.with(NodeUnheard) && !self.with(UnsyncedMarks) {
                        state.verifiers[seat].marked.add(batch);
                    }
                }
            }
            Step::CutPower => {
                (node.locks, node.certificates) = (node.synced_locks, node.synced_certificates);
                (node.chain, node.has_restarted) = (0, true);
            }
            // It asks the node at once, since the node could only have more to show later.
            Step::RollBack(seat, batch) => {
                let it = &mut state.verifiers[seat];
                (it.locked, it.certified) = (batch, Batches::default());
                if !self.with(NoRecall) && !self.with(NodeUnheard) {
                    it.recalled = longest(node.certificates.iter());
                }
                state.is_saving_over = self.with(OnlyAfterAnswers);
            }
            Step::LoseJournal(seat) => {
                let it = &mut state.verifiers[seat];
                (it.locked, it.certified, it.recalled) = Default::default();
                it.is_excluded = true;
            }
            Step::Tip(seat) => {
                state.take(longest(state.verifiers[seat].certified.iter()));
                state.verifiers[seat].has_tipped = true;
            }
            Step::Advance(batch) => state.take(batch),
            Step::Close => state.is_closed = true,
            Step::CloseStranded => {
                let listed = longest(node.locks.iter());
                if state.count(|it| it.is_excluded) > 0 {
                    state.take(listed);
                }
                state.is_closed = true;
            }
        }
    }
}

impl Model for Rules {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([CutPower, Close, CloseStranded]);
        for batch in BATCHES {
            let all = [Commit, Open, OpenByPeer, SyncLock, WriteCertificate, Advance];
            steps.extend(all.map(|step| step(batch)));
        }
        for seat in 0..HONEST {
            steps.extend([Tip(seat), LoseJournal(seat), RollBack(seat, 0)]);
            let all = [Lock, Sign, SyncCertificate, RollBack];
            steps.extend(BATCHES.flat_map(|batch| all.map(|step| step(seat, batch))));
        }
        let is_later = |it| {
            matches!(it, CutPower | RollBack(..) | Tip(_) | Advance(_) | Close | CloseStranded)
        };
        steps.retain(|&it| self.allows(state, it) && (is_later(it) || !state.is_saving_over));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        self.apply(&mut state, step);
        for batch in BATCHES {
            if self.may_answer(&state, batch) {
                state.answered.add(batch);
            }
        }
        for it in &mut state.verifiers {
            it.recalled *= u8::from(!it.has_tipped && !includes(state.kept, it.recalled));
        }
        state.verifiers.sort_unstable();
        Some(state).filter(|it| it != before)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(STANDS, |rules, state| {
                rules.with(NodeUnheard) || state.dropped().next().is_none()
            }),
            Property::<Self>::always(EXPOSED, |rules, state| {
                let exposes =
                    |batch| state.count(|it| it.marked.has(batch) && !it.certified.has(batch));
                !rules.with(NodeUnheard) || state.dropped().all(|batch| exposes(batch) > 0)
            }),
            Property::<Self>::always(ONE_CHAIN, |_, state| {
                let heads = || state.answered.iter().chain([state.kept]);
                heads().all(|a| heads().all(|b| includes(a, b) || includes(b, a)))
            }),
            Property::<Self>::always(ON_DISK, |_, State { answered, node, .. }| {
                answered
                    .iter()
                    .all(|it| node.synced_locks.has(it) && node.synced_certificates.has(it))
            }),
            Property::<Self>::sometimes("a later batch is answered first, and kept", |_, state| {
                state.is_closed && state.kept == PIPELINED && state.answered.iter().eq([PIPELINED])
            }),
            Property::<Self>::sometimes("an unheard node's batch is dropped", |rules, state| {
                !rules.with(NodeUnheard) || state.dropped().next().is_some()
            }),
        ]
    }
}

/// It ends early only if it breaks one of these properties.
fn search(options: &[With], properties: &[&'static str]) -> impl Checker<Rules> {
    let finish = HasDiscoveries::AnyOf(properties.iter().copied().collect());
    let checked = Rules(options.to_vec()).checker().finish_when(finish).spawn_bfs().join();
    println!("{options:?}: {} states", checked.unique_state_count());
    checked
}

fn assert_holds(options: &[With]) {
    search(options, &[STANDS, EXPOSED, ONE_CHAIN, ON_DISK]).assert_properties();
}

fn assert_breaks(options: &[With], property: &'static str) {
    search(options, &[property]).assert_any_discovery(property);
}

#[test]
fn an_answered_batch_stands_however_many_journals_are_lost() {
    assert_holds(&[LostJournals]);
}

#[test]
fn an_answered_batch_stands_if_journals_are_rolled_back_only_after_its_answer() {
    assert_holds(&[Rollbacks, OnlyAfterAnswers]);
    assert_breaks(&[Rollbacks], STANDS);
}

#[test]
fn a_node_that_is_heard_too_late_exposes_the_rollback_after_six_trips_but_not_after_five() {
    assert_holds(&[Rollbacks, OnlyAfterAnswers, NodeUnheard]);
    assert_breaks(&[Rollbacks, OnlyAfterAnswers, NodeUnheard, FiveTrips], EXPOSED);
}

#[test]
fn every_rule_is_needed() {
    assert_breaks(&[NoWordFromNodes], ON_DISK);
    assert_breaks(&[WordBeforeSync], ON_DISK);
    assert_breaks(&[UnsyncedLock, LostJournals], STANDS);
    assert_breaks(&[PeersOpen, LostJournals], STANDS);
    assert_breaks(&[UnsyncedMarks, Rollbacks, OnlyAfterAnswers, NodeUnheard], EXPOSED);
    assert_breaks(&[NoRecall, Rollbacks, OnlyAfterAnswers], STANDS);
    assert_breaks(&[SignsAfterRestart, Rollbacks], ONE_CHAIN);
}
