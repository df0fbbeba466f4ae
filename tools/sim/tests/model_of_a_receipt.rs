//! An exhaustive check of when a gateway may answer, on a model with three honest verifiers, a liar,
//! and the one honest node that survives.
//!
//! The liar and the other two nodes sign whatever helps, so two honest shares make a certificate. The
//! owner offers two batches in a row and a fork of the first. Any message may come late or never, and
//! the node may lose power at any time. No mark ever shows a rollback, so only the recall can heal it.
//! Blocks are not rolled back, and deadlines are left to `model_of_a_lane`.
//!
//! `tools/sim/receipt-bugs` plants each broken rule in the real code.

use stateright::{Checker, HasDiscoveries, Model, Property};

/// A batch of the tree. 0 stands for the empty lane.
type Batch = u8;
const PARENTS: [Batch; 4] = [0, 0, 1, 0];
const BATCHES: std::ops::Range<Batch> = 1..4;
const PIPELINED: Batch = 2;
const HONEST: usize = 3;

const STANDS: &str = "a closed lane keeps every answered batch";
const ONE_CHAIN: &str = "answers and the ledger lie on one chain";
const LOCKED: &str = "the node's disk has the lock certificate";
const CERTIFIABLE: &str = "the node has the certificate, or 2f+1 honest verifiers can sign again";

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
    /// Any journals go back, unnoticed.
    Rollbacks,
    /// After the first of those, nothing more is signed, opened or answered.
    OnlyAfterAnswers,
    /// Any journals are lost, and their verifiers know it.
    LostJournals,
    /// The node may get a lock certificate from the relay, without the commitments.
    Relay,

    QuorumOfShares,
    NoWordFromNodes,
    WordBeforeSync,
    OpeningsBeforeWrite,
    PeersOpen,
    RecallOfCertificatesOnly,
    NoEarlierCommitments,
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
    /// The lock certificates that it has written with commitments, and those of them that are synced.
    records: Batches,
    synced: Batches,
    relayed: Batches,
    /// Each is synced, and so is its lock certificate.
    certificates: Batches,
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
    Record(Batch),
    ShowLock(Batch),
    OpenWithoutRecord(Batch),
    Sync(Batch),
    Sign(usize, Batch),
    KeepCertificate(Batch),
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

    /// The ledger takes only what extends its chain.
    fn take(&mut self, batch: Batch) {
        if includes(batch, self.kept) {
            self.kept = batch;
        }
    }
}

impl Node {
    fn has_lock(&self, batch: Batch) -> bool {
        self.records.has(batch) || self.relayed.has(batch) || self.certificates.has(batch)
    }
}

impl Rules {
    fn with(&self, option: With) -> bool {
        self.0.contains(&option)
    }

    fn may_answer(&self, state: &State, batch: Batch) -> bool {
        let Node { records, synced, certificates, .. } = state.node;
        let word = if self.with(WordBeforeSync) { records } else { synced };
        let has_word = word.has(batch) || self.with(NoWordFromNodes);
        let is_unanimous = state.shares(batch) >= HONEST - usize::from(self.with(QuorumOfShares));
        certificates.has(batch) || has_word && is_unanimous
    }

    /// A lock certificate counts only with the commitments of every batch up to it.
    fn recall(&self, node: &Node) -> Batch {
        let is_known =
            |batch| batch == 0 || node.records.has(batch) || node.certificates.has(batch);
        let counts = |&batch: &Batch| {
            !self.with(RecallOfCertificatesOnly)
                && (!self.with(NoEarlierCommitments) || is_known(parent(batch)))
        };
        longest(node.records.iter().filter(counts).chain(node.certificates.iter()))
    }

    fn allows(&self, state: &State, step: Step) -> bool {
        let (all, node) = (&state.verifiers, &state.node);
        let may_open = |batch| state.locks.has(batch) && includes(node.chain, batch);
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
            Step::Record(batch) => may_open(batch),
            Step::ShowLock(batch) => may_open(batch) && self.with(Relay),
            Step::OpenWithoutRecord(batch) => {
                state.locks.has(batch) && self.with(PeersOpen)
                    || may_open(batch) && self.with(OpeningsBeforeWrite)
            }
            Step::Sync(batch) => node.records.has(batch),
            Step::Sign(seat, batch) => {
                let it = all[seat];
                let is_kept = state.is_closed && includes(state.kept, batch);
                state.opened.has(batch)
                    && includes(it.locked, batch)
                    && !it.is_excluded
                    && (is_kept || !it.has_tipped && !state.is_closed)
            }
            Step::KeepCertificate(batch) => state.shares(batch) >= 2 && node.has_lock(batch),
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
            Step::Record(batch) => {
                node.records.add(batch);
                state.opened.add(batch);
            }
            Step::ShowLock(batch) => {
                node.relayed.add(batch);
                state.opened.add(batch);
            }
            Step::OpenWithoutRecord(batch) => state.opened.add(batch),
            Step::Sync(batch) => node.synced.add(batch),
            Step::Sign(seat, batch) => {
                state.verifiers[seat].certified.add(batch);
                state.verifiers[seat].receipt_shares.add(batch);
            }
            Step::KeepCertificate(batch) => {
                node.certificates.add(batch);
                node.synced.0 |= node.records.0 & 1 << batch;
            }
            Step::CutPower => {
                (node.chain, node.records, node.relayed) = (0, node.synced, Batches::default());
                node.has_restarted = true;
            }
            // It asks the node at once, since the node could only have more to show later.
            Step::RollBack(seat, batch) => {
                let it = &mut state.verifiers[seat];
                (it.locked, it.certified, it.recalled) = (batch, <_>::default(), self.recall(node));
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
                let listed = longest(BATCHES.filter(|&it| node.has_lock(it)));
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
            let all = [Commit, Record, ShowLock, OpenWithoutRecord, Sync, KeepCertificate, Advance];
            steps.extend(all.map(|step| step(batch)));
        }
        for seat in 0..HONEST {
            steps.extend([Tip(seat), LoseJournal(seat), RollBack(seat, 0)]);
            steps.extend(BATCHES.flat_map(|it| [Lock, Sign, RollBack].map(|step| step(seat, it))));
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
            Property::<Self>::always(STANDS, |_, state| {
                !state.is_closed || state.answered.iter().all(|it| includes(state.kept, it))
            }),
            Property::<Self>::always(ONE_CHAIN, |_, state| {
                let heads = || state.answered.iter().chain([state.kept]);
                heads().all(|a| heads().all(|b| includes(a, b) || includes(b, a)))
            }),
            Property::<Self>::always(LOCKED, |_, State { answered, node, .. }| {
                answered.iter().all(|it| node.synced.has(it) || node.certificates.has(it))
            }),
            // Once journals are lost, this is what five trips give up.
            Property::<Self>::always(CERTIFIABLE, |rules, state| {
                rules.with(Rollbacks)
                    || rules.with(LostJournals)
                    || state.answered.iter().all(|it| is_certifiable(state, it))
            }),
            Property::<Self>::sometimes(
                "a later batch is answered first, in five trips",
                |_, it| {
                    it.answered.iter().eq([PIPELINED]) && it.node.certificates == Batches::default()
                },
            ),
            Property::<Self>::sometimes("a batch is answered in six trips", |_, state| {
                state.is_closed && state.answered.iter().any(|it| state.shares(it) < HONEST)
            }),
            Property::<Self>::sometimes(
                "an answer outlives all its certificates",
                |rules, state| {
                    !(rules.with(Rollbacks) || rules.with(LostJournals))
                        || state.answered.iter().any(|it| !is_certifiable(state, it))
                },
            ),
        ]
    }
}

fn is_certifiable(state: &State, batch: Batch) -> bool {
    state.node.certificates.has(batch) || state.count(|it| it.certified.has(batch)) == HONEST
}

/// It ends early only if it breaks one of these properties.
fn search(options: &[With], properties: &[&'static str]) -> impl Checker<Rules> {
    let finish = HasDiscoveries::AnyOf(properties.iter().copied().collect());
    let checked = Rules(options.to_vec()).checker().finish_when(finish).spawn_bfs().join();
    println!("{options:?}: {} states", checked.unique_state_count());
    checked
}

fn assert_holds(options: &[With]) {
    search(options, &[STANDS, ONE_CHAIN, LOCKED, CERTIFIABLE]).assert_properties();
}

#[test]
fn an_answered_batch_can_be_certified_again_whichever_verifier_fails() {
    assert_holds(&[Relay]);
}

#[test]
fn an_answered_batch_stands_however_many_journals_are_lost() {
    assert_holds(&[Relay, LostJournals]);
}

#[test]
fn an_answered_batch_stands_whenever_journals_are_rolled_back_or_lost() {
    assert_holds(&[Rollbacks, LostJournals]);
}

#[test]
fn a_relayed_batch_stands_if_journals_are_rolled_back_only_after_its_answer() {
    assert_holds(&[Relay, Rollbacks, OnlyAfterAnswers]);
    search(&[Relay, Rollbacks], &[STANDS]).assert_any_discovery(STANDS);
}

#[test]
fn every_rule_is_needed() {
    let broken: [(&[With], _); 9] = [
        (&[QuorumOfShares], CERTIFIABLE),
        (&[NoWordFromNodes], LOCKED),
        (&[WordBeforeSync, Rollbacks], STANDS),
        (&[OpeningsBeforeWrite, Rollbacks], STANDS),
        (&[PeersOpen, Rollbacks], STANDS),
        (&[PeersOpen, LostJournals], STANDS),
        (&[RecallOfCertificatesOnly, Rollbacks, OnlyAfterAnswers], STANDS),
        (&[NoEarlierCommitments, Rollbacks, OnlyAfterAnswers], STANDS),
        (&[SignsAfterRestart, Rollbacks], ONE_CHAIN),
    ];
    for (options, property) in broken {
        search(options, &[property]).assert_any_discovery(property);
    }
}
