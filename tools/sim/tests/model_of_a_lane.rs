//! An exhaustive check of the rules of lanes, on a model with three honest verifiers and one liar.
//!
//! The owner and the nodes sign every batch of a tree that forks twice. The liar gives its share for
//! everything, so two honest shares make a certificate. Any message may come late or never.
//! Consensus and cryptography are assumed, and money, pads and repair are left out.
//!
//! With `Stranding`, any number of journals are lost, and one of the three nodes is honest.

use stateright::{Checker, HasDiscoveries, Model, Property};

/// A batch of the tree. 0 stands for the empty lane.
type Batch = u8;
const PARENTS: [Batch; 6] = [0, 0, 0, 1, 1, 2];
const BATCHES: std::ops::Range<Batch> = 1..6;
const MARKED_LAST: Batch = 3;
const HONEST: usize = 3;
const LIAR: usize = HONEST;

fn length(batch: Batch) -> u8 {
    if batch == 0 { 0 } else { 1 + length(PARENTS[usize::from(batch)]) }
}

fn includes(chain: Batch, batch: Batch) -> bool {
    chain == batch || chain != 0 && includes(PARENTS[usize::from(chain)], batch)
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
}

/// What a search allows besides the liar, and which rules it breaks.
#[derive(Debug, Clone, Copy, PartialEq)]
enum With {
    /// Two restarts in all.
    Restarts,
    LostJournal,
    /// One verifier is replaced, and does not hear of it.
    Replacement,
    /// Also checks that a signer's deadline began before the beacon existed.
    Deadlines,
    /// The liar may fall silent, and the lane must still close.
    Silence,
    /// A lane that can get no more tips closes on its nodes' lists.
    Stranding,

    OneVote,
    AllFourTips,
    TwoLockShares,
    TwoTips,
    UncertifiedTips,
    LocksOnAnyFork,
    LatestTipWins,
    SharesAfterTheFreeze,
    CloseByTimeout,
    UnsyncedLock,
    UnsyncedCertificate,
    UnsyncedFreeze,
    DeadlineAfterRestart,
    VotesWithoutJournal,
    HandoverWhileOpen,
    NoHonestNode,
    ListsBeforeStranding,
    ForgottenOpenings,
    TwoListsDecide,
}
use With::*;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Verifier {
    // Its journal.
    locked: Batch,
    certified: Batch,
    is_frozen: bool,
    // What it has sent.
    lock_shares: Batches,
    receipt_shares: Batches,
    tip: Option<Batch>,
    /// The batches whose deadlines it is timing, and those of them that it began before their beacons.
    timing: Batches,
    timing_early: Batches,
    // What the ledger says of it.
    is_excluded: bool,
    is_replaced: bool,
    is_counted: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    /// The honest ones are kept sorted, since nothing tells them apart.
    verifiers: [Verifier; HONEST + 1],
    is_frozen: bool,
    is_closed: bool,
    kept: Batch,
    timed_soundly: Batches,
    restarts: u8,
    has_lost_a_journal: bool,
    is_liar_silent: bool,
    /// The honest node's chain, the longest part that it may have opened, and its list of the two.
    held: Batch,
    opened: Batch,
    list: Option<(Batch, Batch)>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Lock(usize, Batch),
    Sign(usize, Batch),
    SendTip(usize),
    CountTip(usize, Batch),
    Restart(usize),
    LoseJournal(usize),
    Replace(usize),
    Advance(Batch),
    Freeze,
    TimeOut,
    FallSilent,
    Store(Batch),
    RestartNode,
    SendList,
    /// The two lying nodes list this chain.
    CloseOnLists(Batch),
}

struct Rules(Vec<With>);

impl State {
    fn count(&self, is_wanted: impl Fn(&Verifier) -> bool) -> usize {
        self.verifiers.iter().filter(|it| is_wanted(it)).count()
    }

    /// The liar may have been named for replacement, so its tip is not awaited.
    fn is_stranded(&self) -> bool {
        let honest = &self.verifiers[..HONEST];
        self.has_lost_a_journal && honest.iter().all(|it| it.is_counted || it.is_excluded)
    }

    fn receipts(&self) -> impl Iterator<Item = Batch> {
        BATCHES.filter(|&batch| self.count(|it| it.receipt_shares.has(batch)) >= 2)
    }
}

impl Rules {
    fn with(&self, option: With) -> bool {
        self.0.contains(&option)
    }

    fn is_locked(&self, state: &State, batch: Batch) -> bool {
        batch == 0
            || state.count(|it| it.lock_shares.has(batch))
                >= 2 - usize::from(self.with(TwoLockShares))
    }

    fn allows(&self, state: &State, step: Step) -> bool {
        let all = &state.verifiers;
        match step {
            Step::Lock(seat, batch) => {
                let Verifier { locked, is_frozen, is_excluded, .. } = all[seat];
                let extends = includes(batch, locked) || self.with(LocksOnAnyFork);
                let is_signed = !self.with(Stranding) || includes(state.held, batch);
                is_signed && !is_frozen && !is_excluded && extends && length(batch) > length(locked)
            }
            Step::Sign(seat, batch) => {
                let it = all[seat];
                let in_time = if self.with(Deadlines) { it.timing } else { it.lock_shares };
                let is_kept = state.is_closed && includes(state.kept, batch);
                (!it.is_frozen || is_kept || self.with(SharesAfterTheFreeze))
                    && !it.is_excluded
                    && !it.receipt_shares.has(batch)
                    && in_time.has(batch)
                    && self.is_locked(state, batch)
            }
            Step::SendTip(seat) => {
                state.is_frozen && all[seat].tip.is_none() && !all[seat].is_excluded
            }
            Step::CountTip(seat, batch) => {
                let is_unchecked = self.with(OneVote) || self.with(UncertifiedTips);
                let is_sent = match seat {
                    LIAR => !state.is_liar_silent && (is_unchecked || self.is_locked(state, batch)),
                    _ if all[seat].is_replaced => batch == 0,
                    _ => all[seat].tip == Some(batch),
                };
                is_sent && state.is_frozen && !state.is_closed && !all[seat].is_counted
            }
            Step::Restart(_) => self.with(Restarts) && state.restarts < 2,
            Step::LoseJournal(seat) if self.with(Stranding) => !all[seat].is_excluded,
            Step::LoseJournal(_) => self.with(LostJournal) && !state.has_lost_a_journal,
            Step::Replace(_) => {
                self.with(Replacement)
                    && state.count(|it| it.is_replaced) == 0
                    && (state.is_closed || self.with(HandoverWhileOpen))
            }
            Step::Advance(batch) => {
                !state.is_closed
                    && self.is_locked(state, batch)
                    && length(batch) > length(state.kept)
            }
            Step::Freeze => !state.is_frozen && !state.is_closed,
            Step::TimeOut => self.with(CloseByTimeout) && !state.is_closed,
            Step::FallSilent => self.with(Silence) && !state.is_liar_silent,
            Step::Store(batch) => self.with(Stranding) && PARENTS[usize::from(batch)] == state.held,
            Step::RestartNode => state.opened != state.held,
            Step::SendList => {
                let is_asked = state.is_stranded() || self.with(ListsBeforeStranding);
                self.with(Stranding) && is_asked && state.list.is_none()
            }
            Step::CloseOnLists(batch) => state.list.is_some_and(|(held, opened)| {
                let is_undisputed = length(opened) <= length(batch).max(length(state.kept));
                let is_agreed =
                    includes(held, batch) && (is_undisputed || self.with(TwoListsDecide));
                state.is_stranded() && !state.is_closed && (is_agreed || self.with(NoHonestNode))
            }),
        }
    }

    fn sign(&self, state: &mut State, seat: usize, batch: Batch) {
        let it = &mut state.verifiers[seat];
        it.certified = std::cmp::max_by_key(batch, it.certified, |&it| length(it));
        it.receipt_shares.add(batch);
        if it.timing_early.has(batch) {
            state.timed_soundly.add(batch);
        }
        if self.with(Stranding) && length(batch) > length(state.opened) {
            state.opened = batch;
        }
    }

    fn take(&self, state: &mut State, batch: Batch) {
        if length(batch) > length(state.kept) || self.with(LatestTipWins) {
            state.kept = batch;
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
        let mut offer = |step| steps.extend(self.allows(state, step).then_some(step));
        for seat in 0..HONEST {
            [Step::SendTip, Step::Restart, Step::LoseJournal, Step::Replace]
                .iter()
                .for_each(|step| offer(step(seat)));
            BATCHES
                .flat_map(|it| [Step::Lock(seat, it), Step::Sign(seat, it)])
                .for_each(&mut offer);
        }
        for seat in 0..=LIAR {
            (0..BATCHES.end).for_each(|batch| offer(Step::CountTip(seat, batch)));
        }
        BATCHES
            .flat_map(|it| [Step::Advance(it), Step::Store(it), Step::CloseOnLists(it)])
            .chain([Step::RestartNode, Step::SendList, Step::CloseOnLists(0)])
            .chain([Step::Freeze, Step::TimeOut, Step::FallSilent])
            .for_each(offer);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Lock(seat, batch) => {
                let it = &mut state.verifiers[seat];
                it.locked = batch;
                it.lock_shares.add(batch);
                if self.with(Deadlines) {
                    it.timing.add(batch);
                    if !self.is_locked(before, batch) {
                        it.timing_early.add(batch);
                    }
                }
                if self.with(OneVote) {
                    self.sign(&mut state, seat, batch);
                }
            }
            Step::Sign(seat, batch) => self.sign(&mut state, seat, batch),
            Step::SendTip(seat) => {
                let it = &mut state.verifiers[seat];
                (it.is_frozen, it.tip) = (true, Some(it.certified));
            }
            Step::CountTip(seat, batch) => {
                self.take(&mut state, batch);
                state.verifiers[seat].is_counted = true;
                let needed =
                    3 + usize::from(self.with(AllFourTips)) - usize::from(self.with(TwoTips));
                state.is_closed = state.count(|it| it.is_counted) == needed;
            }
            Step::Restart(seat) => {
                let it = &mut state.verifiers[seat];
                it.locked *= u8::from(!self.with(UnsyncedLock));
                it.certified *= u8::from(!self.with(UnsyncedCertificate));
                it.is_frozen &= !self.with(UnsyncedFreeze);
                it.timing.0 *= u8::from(self.with(DeadlineAfterRestart));
                it.timing_early = Batches::default();
                state.restarts += 1;
            }
            Step::LoseJournal(seat) => {
                let it = &mut state.verifiers[seat];
                (it.locked, it.certified, it.is_frozen, it.timing, it.timing_early) =
                    Default::default();
                it.is_excluded = !self.with(VotesWithoutJournal);
                state.has_lost_a_journal = true;
            }
            Step::Replace(seat) => state.verifiers[seat].is_replaced = true,
            Step::Advance(batch) => (state.kept, state.is_closed) = (batch, batch == MARKED_LAST),
            Step::Freeze => state.is_frozen = true,
            Step::TimeOut => state.is_closed = true,
            Step::FallSilent => state.is_liar_silent = true,
            Step::Store(batch) => state.held = batch,
            Step::RestartNode => {
                state.opened = state.held * u8::from(!self.with(ForgottenOpenings))
            }
            Step::SendList => state.list = Some((state.held, state.opened)),
            Step::CloseOnLists(batch) => {
                self.take(&mut state, batch);
                state.is_closed = true;
            }
        }
        state.verifiers[..HONEST].sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("receipts and the ledger lie on one chain", |_, state| {
                let heads = || state.receipts().chain([state.kept]);
                state.receipts().all(|a| heads().all(|b| includes(a, b) || includes(b, a)))
            }),
            Property::<Self>::always("a closed lane keeps every receipt", |_, state| {
                !state.is_closed || state.receipts().all(|it| includes(state.kept, it))
            }),
            Property::<Self>::always("an honest signer timed the challenge", |rules, state| {
                !rules.with(Deadlines) || state.receipts().all(|it| state.timed_soundly.has(it))
            }),
            Property::<Self>::always("an unclosed lane can go on", |rules, state| {
                let mut steps = Vec::new();
                rules.actions(state, &mut steps);
                state.is_closed || !steps.is_empty()
            }),
            Property::<Self>::sometimes("closed with two receipts", |_, state| {
                state.is_closed && state.receipts().count() == 2
            }),
            Property::<Self>::sometimes("kept without a receipt", |_, state| {
                state.is_closed && state.kept != 0 && state.receipts().count() == 0
            }),
        ]
    }
}

fn search(options: &[With]) -> impl Checker<Rules> {
    let checker = Rules(options.to_vec()).checker().finish_when(HasDiscoveries::AnyFailures);
    let checked = checker.spawn_dfs().join();
    println!("{options:?}: {} states", checked.unique_state_count());
    checked
}

fn fails(options: &[With]) -> bool {
    let checked = search(options);
    let properties = checked.model().properties().into_iter();
    let mut invariants = properties.filter(|it| it.expectation == stateright::Expectation::Always);
    invariants.any(|it| checked.discovery(it.name).is_some())
}

#[test]
fn no_receipt_is_contradicted_despite_restarts_a_lost_journal_and_a_replacement() {
    search(&[Restarts, LostJournal, Replacement]).assert_properties();
}

#[test]
fn no_restart_gains_a_node_time() {
    search(&[Restarts, Deadlines]).assert_properties();
}

#[test]
fn a_silent_liar_keeps_a_lane_open_only_together_with_a_lost_journal() {
    search(&[Restarts, Silence]).assert_properties();
    search(&[LostJournal, Silence]).assert_any_discovery("an unclosed lane can go on");
}

#[test]
fn one_honest_node_keeps_every_receipt_however_many_journals_are_lost() {
    search(&[Stranding]).assert_properties();
    for broken in [NoHonestNode, ListsBeforeStranding, ForgottenOpenings, TwoListsDecide] {
        assert!(fails(&[Stranding, broken]), "{broken:?}");
    }
}

#[test]
fn every_rule_is_needed() {
    let broken: [&[With]; 15] = [
        &[OneVote],
        &[OneVote, AllFourTips],
        &[TwoLockShares],
        &[TwoTips],
        &[UncertifiedTips],
        &[LocksOnAnyFork],
        &[LatestTipWins],
        &[SharesAfterTheFreeze],
        &[CloseByTimeout],
        &[Restarts, UnsyncedLock],
        &[Restarts, UnsyncedCertificate],
        &[Restarts, UnsyncedFreeze],
        &[Restarts, Deadlines, DeadlineAfterRestart],
        &[LostJournal, VotesWithoutJournal],
        &[Replacement, HandoverWhileOpen],
    ];
    for options in broken {
        assert!(fails(options), "{options:?}");
    }
}
