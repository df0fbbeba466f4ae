//! A model check of one node's judging in one slot, over every order and timing: shares are released,
//! a liar leaks the beacon, verifiers start timing late, stall a little or a lot, hear no node at all, and a leader orders
//! or withholds their votes. The count is the ledger's own [`Judgement::of`]. Time passes in whole deadlines.

use ledger::judging::Judgement;
use protocol::{Miss, NodeId};
use stateright::{Checker, Model, Property};

const HONEST: usize = 3;
const ONE_HONEST: usize = 2;
const QUORUM: usize = 3;
const NODE: NodeId = NodeId(0);
/// The margin: how long after learning the beacon a cheater has its proof.
const RESEAL_DEADLINES: u8 = 4;

const NEVER_WRONG: &str = "the ruling is never the wrong one";
const NO_SECOND_CHANCE: &str = "a miss costs the window if f+1 honest verifiers took part";
const NO_FREE_PASS: &str = "a pass counts only if f+1 honest verifiers took part";

#[derive(Clone, Copy)]
struct Judging {
    node_cheats: bool,
    /// A verifier abstains if the beacon may be over a deadline old.
    abstains_when_stale: bool,
    /// For how long a stalled verifier excuses a sound proof.
    excusing_deadlines: u8,
    /// What a verifier says when it hears from under a quarter of the nodes.
    when_isolated: Word,
    /// How many must take part for a slot to count.
    needed: usize,
    /// How many yeses pass an opening, and how many noes fail it.
    deciding: usize,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Seat {
    /// How long ago it released its share. Two deadlines is as stale as any more.
    share_age: Option<u8>,
    says: Option<Word>,
    /// It heard no node, because it was cut off or because they had all agreed to stay silent.
    isolated: bool,
    /// Its report is in a block.
    reported: bool,
    /// So is its cutoff.
    cut_off: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Word {
    Yes,
    No,
    /// No, but it may have been cut off.
    Unheard,
    /// Neither, about this node.
    Excuse,
    /// Neither, about any node.
    Abstain,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Ruling {
    Pass,
    Fail,
    /// The node loses the window, but nothing counts towards repair.
    Unpaid,
    /// The node alone makes the part up.
    Owed,
    /// The slot does not count.
    Repeated,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Round {
    /// Sorted, since they are interchangeable.
    honest: [Seat; HONEST],
    liar: Seat,
    /// How long ago the liar, with its own share, had enough to make the beacon.
    leak_age: Option<u8>,
    ruling: Option<Ruling>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Wait,
    Release(usize),
    Time(usize),
    /// It starts timing, and its stalls hold the proof up for as long as it will excuse.
    TimeAndStall(usize),
    /// It starts timing, and no node replies.
    TimeAndHearNobody(usize),
    /// It stalls for too long to give a silent node its time.
    Starve(usize),
    Order(usize),
    Lie(Word),
    LiarCutsOff,
}

impl Judging {
    /// What an honest verifier says if it starts timing now. The liar's echo always says "just now".
    fn word(&self, round: &Round, leak_age: u8, stalls: bool) -> Word {
        let fresh = round.honest.iter().filter(|seat| seat.share_age.is_some_and(|age| age <= 1));
        let has_proof_in =
            |deadlines| !self.node_cheats || leak_age + deadlines >= RESEAL_DEADLINES;
        match stalls {
            _ if self.abstains_when_stale && fresh.count() + 1 < QUORUM => Word::Abstain,
            false if has_proof_in(1) => Word::Yes,
            true if has_proof_in(self.excusing_deadlines) => Word::Excuse,
            _ => Word::No,
        }
    }

    fn ruling(&self, round: &Round) -> Option<Ruling> {
        let seats = || round.honest.iter().chain([&round.liar]).filter(|seat| seat.reported);
        let cut_off = seats().filter(|seat| seat.cut_off).count() >= QUORUM;
        let awaited = if cut_off { 0 } else { HONEST + 1 - seats().count() };
        let misses = |seat: &Seat| match seat.says? {
            Word::Yes => Some(vec![]),
            Word::No => Some(vec![(NODE, Miss::Silent)]),
            Word::Unheard => Some(vec![(NODE, Miss::Unheard)]),
            Word::Excuse => Some(vec![(NODE, Miss::Excused(vec![]))]),
            Word::Abstain => None,
        };
        let reports: Vec<_> = seats().filter_map(misses).collect();
        let reports: Vec<_> = reports.iter().map(Vec::as_slice).collect();
        Some(match Judgement::of(&reports, self.deciding, self.needed, awaited)? {
            judged if judged.failures.contains_key(&NODE) => Ruling::Fail,
            judged if judged.unheard.contains(&NODE) => Ruling::Unpaid,
            judged if !judged.counts => Ruling::Repeated,
            judged if judged.is_void_for(NODE) => Ruling::Owed,
            _ => Ruling::Pass,
        })
    }
}

impl Round {
    /// The honest verifiers whose reports came in time, and who were neither stalled nor stale.
    /// Nodes decide whether a verifier is isolated, so that must not let them off.
    fn taking_part(&self) -> impl Iterator<Item = &Seat> {
        let took_part = |seat: &&Seat| seat.isolated || seat.says != Some(Word::Abstain);
        self.honest.iter().filter(|seat| seat.reported).filter(took_part)
    }

    fn in_touch(&self) -> usize {
        self.taking_part().filter(|seat| !seat.isolated).count()
    }
}

impl Model for Judging {
    type State = Round;
    type Action = Step;

    fn init_states(&self) -> Vec<Round> {
        vec![Round::default()]
    }

    fn actions(&self, round: &Round, steps: &mut Vec<Step>) {
        if round.ruling.is_none() {
            steps.extend([Step::Wait, Step::LiarCutsOff]);
            steps.extend(
                [Word::Yes, Word::No, Word::Unheard, Word::Excuse, Word::Abstain].map(Step::Lie),
            );
            steps.extend((0..HONEST).map(Step::TimeAndHearNobody));
            for step in [Step::Release, Step::Time, Step::TimeAndStall, Step::Starve, Step::Order] {
                steps.extend((0..HONEST).map(step));
            }
        }
    }

    fn next_state(&self, before: &Round, step: Step) -> Option<Round> {
        let mut round = before.clone();
        match step {
            Step::Wait => {
                round.leak_age = round.leak_age.map(|age| RESEAL_DEADLINES.min(age + 1));
                for seat in &mut round.honest {
                    seat.share_age = seat.share_age.map(|age| 2.min(age + 1));
                }
            }
            Step::Release(seat) => _ = round.honest[seat].share_age.get_or_insert(0),
            Step::Time(seat) | Step::TimeAndStall(seat) => {
                let word = self.word(before, round.leak_age?, step != Step::Time(seat));
                round.honest[seat].says.get_or_insert(word);
            }
            Step::TimeAndHearNobody(seat) => {
                let is_stale = self.word(before, round.leak_age?, false) == Word::Abstain;
                let seat = &mut round.honest[seat];
                if seat.says.is_none() && !is_stale {
                    seat.says = Some(self.when_isolated);
                    seat.isolated = true;
                }
            }
            Step::Starve(seat) => _ = round.honest[seat].says.get_or_insert(Word::Abstain),
            Step::Order(seat) => {
                let seat = &mut round.honest[seat];
                (seat.reported, seat.cut_off) = (seat.says.is_some(), seat.reported);
            }
            Step::Lie(word) => {
                round.liar.says.get_or_insert(word);
                round.liar.reported = true;
            }
            Step::LiarCutsOff => round.liar.cut_off = round.liar.reported,
        }
        if round.honest.iter().filter(|seat| seat.share_age.is_some()).count() + 1 >= QUORUM {
            round.leak_age.get_or_insert(0);
        }
        round.honest.sort();
        round.ruling = self.ruling(&round);
        Some(round)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NEVER_WRONG, |model, round| {
                round.ruling != Some(if model.node_cheats { Ruling::Pass } else { Ruling::Fail })
            }),
            Property::<Self>::always(
                "only a real outage costs an honest node pay",
                |model, round| {
                    let had_outage = round.honest.iter().any(|seat| seat.isolated);
                    model.node_cheats || had_outage || round.ruling != Some(Ruling::Unpaid)
                },
            ),
            Property::<Self>::always(NO_SECOND_CHANCE, |model, round| {
                let escaped = !matches!(round.ruling, None | Some(Ruling::Fail | Ruling::Unpaid));
                !(model.node_cheats && escaped && round.taking_part().count() >= ONE_HONEST)
            }),
            Property::<Self>::always(
                "a miss fails if f+1 of those were in touch",
                |model, round| {
                    let escaped = round.ruling.is_some_and(|ruling| ruling != Ruling::Fail);
                    !(model.node_cheats && escaped && round.in_touch() >= ONE_HONEST)
                },
            ),
            Property::<Self>::always(NO_FREE_PASS, |_, round| {
                round.ruling != Some(Ruling::Pass) || round.in_touch() >= ONE_HONEST
            }),
            Property::<Self>::always(
                "only a node that has the leaves is left owing",
                |model, round| !model.node_cheats || round.ruling != Some(Ruling::Owed),
            ),
            Property::<Self>::always("a void needs an honest verifier's doubt", |_, round| {
                let doubts = |seat: &Seat| {
                    matches!(seat.says, Some(Word::Unheard | Word::Excuse | Word::Abstain))
                };
                let is_late = |seat: &Seat| !seat.reported;
                match round.ruling {
                    Some(Ruling::Owed) => round.honest.iter().any(doubts),
                    Some(Ruling::Repeated) => {
                        round.honest.iter().any(|it| doubts(it) || is_late(it))
                    }
                    _ => true,
                }
            }),
            Property::<Self>::always("honest verifiers can end it alone", |_, round| {
                round.ruling.is_some() || !round.honest.iter().all(|seat| seat.cut_off)
            }),
            Property::<Self>::sometimes("the right ruling", |model, round| {
                round.ruling == Some(if model.node_cheats { Ruling::Fail } else { Ruling::Pass })
            }),
        ]
    }
}

const AS_BUILT: Judging = Judging {
    node_cheats: true,
    abstains_when_stale: true,
    excusing_deadlines: 2,
    when_isolated: Word::Unheard,
    needed: QUORUM,
    deciding: ONE_HONEST,
};

fn breaks(judging: Judging, property: &'static str) {
    judging.checker().spawn_bfs().join().assert_any_discovery(property);
}

#[test]
fn no_liar_or_leader_gets_a_cheater_passed_or_excused_or_an_honest_node_failed() {
    for node_cheats in [true, false] {
        let checked = Judging { node_cheats, ..AS_BUILT }.checker().spawn_bfs().join();
        println!("{} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn without_the_rule_on_stale_beacons_a_liar_and_a_lagging_verifier_pass_a_cheater() {
    breaks(Judging { abstains_when_stale: false, ..AS_BUILT }, NEVER_WRONG);
}

#[test]
fn if_failing_took_a_quorum_a_liar_could_void_a_friends_miss() {
    breaks(Judging { deciding: QUORUM, ..AS_BUILT }, NO_SECOND_CHANCE);
}

#[test]
fn if_excuses_lasted_three_deadlines_a_reseal_would_buy_a_second_chance() {
    breaks(Judging { excusing_deadlines: 3, ..AS_BUILT }, NO_SECOND_CHANCE);
}

#[test]
fn if_a_slot_counted_on_two_reports_a_liar_could_choose_which_slots_count() {
    breaks(Judging { node_cheats: false, needed: ONE_HONEST, ..AS_BUILT }, NO_FREE_PASS);
}

#[test]
fn if_isolated_verifiers_abstained_nodes_could_fall_silent_together_for_a_second_chance() {
    breaks(Judging { when_isolated: Word::Abstain, ..AS_BUILT }, NO_SECOND_CHANCE);
}

#[test]
fn if_isolated_verifiers_said_no_their_outage_would_fail_an_honest_node() {
    breaks(Judging { node_cheats: false, when_isolated: Word::No, ..AS_BUILT }, NEVER_WRONG);
}
