//! A model check of one node's two openings in one slot, where any honest verifier may read or be a
//! witness, a liar reports what it likes, and a leader orders or withholds every vote.
//!
//! Fingerprints, [`Testimony`] and the ledger's count are the real ones. Fingerprints are timed as a
//! proof is, so this begins where the ledger's model of judging ends: a cheater has its missing leaf
//! for no challenge, and for every recall.

use std::time::Instant;

use bytes::Bytes;
use ledger::judging::{self, Judgement};
use proof::{Opening, Salt};
use protocol::calls::node::Proof;
use protocol::{Miss, NodeId, RoundId};
use stateright::{Checker, Model, Property};
use verifier::rounds::{Heard, Hearing, Pledged, Testimony};

const HONEST: usize = 3;
const ONE_HONEST: usize = 2;
const QUORUM: usize = 3;
const NODE: NodeId = NodeId(0);

const NEVER_WRONG: &str = "the ruling is never the wrong one";
const NO_SECOND_CHANCE: &str = "a miss fails if f+1 honest verifiers took part";
const OWN_TROUBLE: &str = "only its own trouble makes an honest verifier sit a slot out";

#[derive(Clone, Copy)]
struct Witnessing {
    node_cheats: bool,
    /// With how many yeses on the ledger a witness says yes unseen.
    resting_on: usize,
    /// Whether a recalled proof is held to the fingerprints.
    compares: bool,
    /// What is said of a node that answers no recall.
    of_withholding: Word,
}

/// What a node sends for its second opening. It always has the first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Second {
    Right,
    Guess,
    Missing,
}

/// An answer to a challenge, which may be late by the verifier's own stalls.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Answer {
    second: Second,
    stalled: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Word {
    /// No to the openings that are marked. Yes to the rest, unless it excuses them.
    Heard {
        bad: [bool; 2],
        excuses: bool,
    },
    Silent,
    Abstain,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Seat {
    /// The fingerprints that it holds as a witness, until it has made up its mind.
    holds: Option<Answer>,
    says: Option<Word>,
    troubled: bool,
    /// Its report is in a block, and so is its cutoff.
    reported: bool,
    cut_off: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Ruling {
    Pass,
    Fail,
    Void,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Round {
    /// Sorted, since they are interchangeable.
    honest: [Seat; HONEST],
    liar: Seat,
    ruling: Option<Ruling>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Honest(usize, Act),
    Lie(Word),
    LiarCutsOff,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Act {
    Read(Answer),
    Pledge(Answer),
    HearNothing,
    SitOut,
    /// It lets the fingerprints go, if the reports so far allow that.
    Rest,
    /// It may at any time, since it may lag behind the ledger. `None` is withheld.
    Recall(Option<Second>),
    RecallWhileCutOff,
    Order,
}

fn proof(second: Second) -> Proof {
    let opening = |byte| codec::decode::<Opening>(&codec::encode(&Bytes::from(vec![byte]))).ok();
    let second = opening(second as u8).filter(|_| second != Second::Missing);
    Proof { round: RoundId(0), openings: vec![opening(9), second] }
}

fn checked(sent: &Proof) -> Heard {
    let places = (0..).zip(&sent.openings).zip(proof(Second::Right).openings);
    let bad = places.filter(|((_, sent), right)| *sent != right).map(|((place, _), _)| place);
    Heard::Proof { arrived: Instant::now(), bad: bad.collect() }
}

fn hearing(heard: Heard) -> Hearing {
    Hearing { node: NODE, present: true, left: Instant::now(), heard }
}

impl Answer {
    fn testimony(self) -> Testimony {
        let salt = Salt([1; 32]);
        let pledged = Pledged { salt, prints: proof(self.second).fingerprints(&salt) };
        Testimony { hearing: hearing(pledged.heard(Instant::now())), unchecked: Some(pledged) }
    }
}

impl Word {
    fn report(self) -> Option<Vec<(NodeId, Miss)>> {
        let places = |bad: [bool; 2]| (0..2).filter(|&place| bad[place as usize]).collect();
        let miss = match self {
            Self::Abstain => return None,
            Self::Silent => Miss::Silent,
            Self::Heard { bad, excuses: true } => Miss::Excused(places(bad)),
            Self::Heard { bad: [false, false], .. } => return Some(Vec::new()),
            Self::Heard { bad, .. } => Miss::Openings(places(bad)),
        };
        Some(vec![(NODE, miss)])
    }
}

impl Round {
    fn reported(&self) -> impl Iterator<Item = &Seat> {
        self.honest.iter().chain([&self.liar]).filter(|seat| seat.reported)
    }

    fn reports(&self) -> Vec<Vec<(NodeId, Miss)>> {
        self.reported().filter_map(|seat| seat.says?.report()).collect()
    }

    fn rule(&self) -> Option<Ruling> {
        let cut_off = self.reported().filter(|seat| seat.cut_off).count() >= QUORUM;
        let awaited = if cut_off { 0 } else { HONEST + 1 - self.reported().count() };
        let reports = self.reports();
        let reports: Vec<_> = reports.iter().map(Vec::as_slice).collect();
        Some(match Judgement::of(&reports, ONE_HONEST, QUORUM, awaited)? {
            judged if judged.failures.contains_key(&NODE) => Ruling::Fail,
            judged if judged.is_void_for(NODE) => Ruling::Void,
            _ => Ruling::Pass,
        })
    }
}

impl Witnessing {
    fn word(&self, heard: &Heard, excuses: bool) -> Word {
        match heard {
            Heard::Proof { bad, .. } => {
                Word::Heard { bad: [0, 1].map(|it| bad.contains(&it)), excuses }
            }
            Heard::Withheld { isolated: true, .. } => Word::Abstain,
            Heard::Withheld { .. } => self.of_withholding,
            Heard::Nothing | Heard::Nonsense => Word::Silent,
        }
    }

    fn rest(&self, held: Answer, round: &Round) -> Option<Word> {
        let (mut testimony, reports) = (held.testimony(), round.reports());
        let yeses = |place| judging::yeses(reports.iter().map(Vec::as_slice), NODE, place);
        testimony.rest_on_yeses(self.resting_on, yeses);
        testimony.unchecked.is_none().then(|| self.word(&testimony.hearing.heard, held.stalled))
    }

    /// Another node is called too, and answers unless the witness is cut off.
    fn recall(&self, held: Answer, sent: Option<Second>, is_cut_off: bool) -> Word {
        let (testimony, mut sent) = (held.testimony(), sent.map(proof));
        if let (Some(pledged), Some(sent), true) = (&testimony.unchecked, &mut sent, self.compares)
        {
            pledged.strike_the_rest(sent);
        }
        let other = (!is_cut_off).then(|| proof(Second::Right));
        let recalls = [sent, other].map(|it| hearing(it.as_ref().map_or(Heard::Nothing, checked)));
        self.word(&Testimony::conclude(vec![testimony], &recalls)[0].heard, held.stalled)
    }

    fn act(&self, seat: Seat, act: Act, round: &Round) -> Option<Seat> {
        let says = |word| Seat { says: Some(word), ..Seat::default() };
        let troubled = |word| Seat { troubled: true, ..says(word) };
        Some(match (act, seat.holds, seat.says) {
            (Act::Order, _, Some(_)) => Seat { reported: true, cut_off: seat.reported, ..seat },
            (Act::Read(it), None, None) => says(self.word(&checked(&proof(it.second)), it.stalled)),
            (Act::Pledge(answer), None, None) => Seat { holds: Some(answer), ..seat },
            (Act::HearNothing, None, None) => says(Word::Silent),
            (Act::SitOut, _, None) => troubled(Word::Abstain),
            (Act::Rest, Some(held), _) => says(self.rest(held, round)?),
            (Act::Recall(sent), Some(held), _) => says(self.recall(held, sent, false)),
            (Act::RecallWhileCutOff, Some(held), _) => troubled(self.recall(held, None, true)),
            _ => return None,
        })
    }
}

impl Model for Witnessing {
    type State = Round;
    type Action = Step;

    fn init_states(&self) -> Vec<Round> {
        vec![Round::default()]
    }

    fn actions(&self, round: &Round, steps: &mut Vec<Step>) {
        if round.ruling.is_some() {
            return;
        }
        let mut acts = vec![Act::SitOut, Act::Rest, Act::RecallWhileCutOff, Act::Order];
        acts.push(Act::Recall(Some(Second::Right)));
        let mut seconds = &[Second::Right][..];
        if self.node_cheats {
            seconds = &[Second::Guess, Second::Missing];
            acts.extend([Act::HearNothing, Act::Recall(None)]);
            acts.extend(seconds.iter().map(|&second| Act::Recall(Some(second))));
        }
        for flag in [false, true] {
            let answers = seconds.iter().map(|&second| Answer { second, stalled: flag });
            acts.extend(answers.flat_map(|answer| [Act::Read(answer), Act::Pledge(answer)]));
            let marks = [[false, false], [false, true], [true, false], [true, true]];
            steps.extend(marks.map(|bad| Step::Lie(Word::Heard { bad, excuses: flag })));
        }
        steps.extend([Step::Lie(Word::Silent), Step::Lie(Word::Abstain), Step::LiarCutsOff]);
        steps.extend(
            (0..HONEST).flat_map(|seat| acts.iter().map(move |&it| Step::Honest(seat, it))),
        );
    }

    fn next_state(&self, before: &Round, step: Step) -> Option<Round> {
        let mut round = before.clone();
        match step {
            Step::Honest(seat, act) => {
                round.honest[seat] = self.act(round.honest[seat], act, before)?
            }
            Step::Lie(_) if round.liar.reported => return None,
            Step::Lie(word) => (round.liar.says, round.liar.reported) = (Some(word), true),
            Step::LiarCutsOff => round.liar.cut_off = round.liar.reported,
        }
        round.honest.sort();
        round.ruling = round.rule();
        Some(round)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NEVER_WRONG, |model, round| {
                round.ruling != Some(if model.node_cheats { Ruling::Pass } else { Ruling::Fail })
            }),
            Property::<Self>::always(NO_SECOND_CHANCE, |model, round| {
                let voters = round.honest.iter().filter(|it| it.reported && !it.troubled).count();
                let escaped = round.ruling.is_some_and(|ruling| ruling != Ruling::Fail);
                !(model.node_cheats && escaped && voters >= ONE_HONEST)
            }),
            Property::<Self>::always(OWN_TROUBLE, |_, round| {
                round.honest.iter().all(|it| it.troubled == (it.says == Some(Word::Abstain)))
            }),
            Property::<Self>::sometimes("a witness rests on others", |model, round| {
                let mut held = round.honest.iter().filter_map(|seat| seat.holds);
                held.any(|held| model.rest(held, round).is_some())
            }),
            Property::<Self>::sometimes("the right ruling", |model, round| {
                round.ruling == Some(if model.node_cheats { Ruling::Fail } else { Ruling::Pass })
            }),
        ]
    }
}

const AS_BUILT: Witnessing = Witnessing {
    node_cheats: true,
    resting_on: ONE_HONEST,
    compares: true,
    of_withholding: Word::Silent,
};

fn breaks(witnessing: Witnessing, property: &'static str) {
    witnessing.checker().spawn_bfs().join().assert_any_discovery(property);
}

#[test]
fn no_mix_of_readers_and_witnesses_lets_a_liar_pass_a_cheater_or_fail_an_honest_node() {
    for node_cheats in [true, false] {
        let checked = Witnessing { node_cheats, ..AS_BUILT }.checker().spawn_bfs().join();
        println!("{} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn if_a_witness_rested_on_f_yeses_a_liar_could_pass_a_guess() {
    breaks(Witnessing { resting_on: ONE_HONEST - 1, ..AS_BUILT }, NEVER_WRONG);
}

#[test]
fn if_a_recall_were_not_held_to_the_fingerprints_a_reseal_would_pass() {
    breaks(Witnessing { compares: false, ..AS_BUILT }, NEVER_WRONG);
}

#[test]
fn if_withholding_were_not_a_no_it_would_buy_a_second_chance() {
    breaks(Witnessing { of_withholding: Word::Abstain, ..AS_BUILT }, NO_SECOND_CHANCE);
}
