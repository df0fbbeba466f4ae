//! Who passed and who was faulted, against what each node really sent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ledger::{Answers, Ledger, Summons};
use protocol::calls::question::Time;
use protocol::calls::report::{StatusOf, Verdict, VerdictPage, VerdictsOf};
use protocol::{Miss, NodeId, PublicKey, RoundId, Scope, Window};
use verifier::inspect::{Duty, Examined};
use verifier::rounds::{Abstention, Judgement, OpenRound};

use super::{Outcome, Promise};
use crate::Millis;
use crate::conduct::Conduct;
use crate::faults::Fault;
use crate::nodes::Reply;
use crate::plan::Plan;

/// Until then, slots that were open at the start are void by design and say nothing of coverage.
const START_MS: Millis = 6000;

/// How a reply came. Those that a verifier may fairly take either way are none of these.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Came {
    /// Or it would have, but for the verifier's own outage.
    InTime,
    /// Sound, and with no reseal: the node had the leaves, or was asked for none.
    Late,
    Resealed,
    /// Without its last leaf, whatever the node pledged.
    Short,
}

pub(super) struct Verdicts {
    /// By seat and round.
    replies: BTreeMap<(usize, RoundId), BTreeMap<NodeId, Came>>,
    /// Nodes that gave an honest verifier cause: in one window, and by not serving.
    fell_short: BTreeSet<(Window, NodeId)>,
    unserving: BTreeSet<NodeId>,
    must_fail: BTreeSet<(Window, NodeId)>,
    /// The slots in which each node was asked for leaves.
    asked: BTreeMap<(Window, NodeId), BTreeSet<RoundId>>,
    /// The report of each honest verifier that took part.
    reports: BTreeMap<RoundId, Vec<Vec<(NodeId, Miss)>>>,
    announced: BTreeMap<(Window, PublicKey), Verdict>,
    window_opened: Time,
    first_window: Window,
}

impl Verdicts {
    pub(super) fn new(ledger: &Ledger) -> Self {
        let (replies, fell_short, unserving, must_fail, asked, reports, announced) =
            Default::default();
        let (window_opened, first_window) = (ledger.time(), ledger.time().window);
        Self {
            replies,
            fell_short,
            unserving,
            must_fail,
            asked,
            reports,
            announced,
            window_opened,
            first_window,
        }
    }

    pub(super) fn challenged(
        &mut self,
        plan: &Plan,
        listening: Range<Millis>,
        seat: usize,
        ledger: &Ledger,
        summons: &Summons,
        reply: Option<Reply>,
    ) {
        let (round, node, deadline) =
            (summons.challenge.round, summons.node, ledger.profile().deadline());
        let is_slot = ledger.round(round).is_some_and(|round| round.is_slot());
        let (now, deadline) = (listening.start, deadline.as_millis() as Millis);
        let is_timely = is_timely(plan, now, reply);
        let is_late = matches!(reply, Some(Reply::Sound(at)) if at > now + deadline);
        let is_our_fault = is_slot && plan.faults.spans(listening, Fault::Deaf(seat));

        let replies = self.replies.entry((seat, round)).or_default();
        replies.remove(&node);
        if matches!(reply, Some(Reply::Resealed(_))) {
            replies.insert(node, Came::Resealed);
        } else if matches!(reply, Some(Reply::Short(_))) {
            replies.insert(node, Came::Short);
        } else if is_late {
            replies.insert(node, Came::Late);
        } else if is_timely || is_our_fault {
            replies.insert(node, Came::InTime);
        }
        let in_window = (ledger.time().window, node);
        let conduct = plan.conduct[node.0 as usize];
        if is_slot && (conduct != Conduct::Honest || !is_timely && !is_our_fault) {
            self.fell_short.insert(in_window);
        }
        if is_slot && !summons.challenge.targets.is_empty() {
            self.asked.entry(in_window).or_default().insert(round);
            self.must_fail.extend(conduct.cannot_prove().then_some(in_window));
        }
    }

    /// A node that pledged in time must also give the proof when it is asked for it.
    pub(super) fn recalled(
        &mut self,
        plan: &Plan,
        listening: Range<Millis>,
        seat: usize,
        ledger: &Ledger,
        summons: &Summons,
        reply: Option<Reply>,
    ) {
        if !is_timely(plan, listening.start, reply)
            && !plan.faults.spans(listening, Fault::Deaf(seat))
        {
            let replies = self.replies.entry((seat, summons.challenge.round)).or_default();
            replies.retain(|&node, &mut came| (node, came) != (summons.node, Came::InTime));
            self.fell_short.insert((ledger.time().window, summons.node));
        }
    }

    pub(super) fn examined(
        &mut self,
        plan: &Plan,
        now: Millis,
        seat: usize,
        duty: &Duty,
        found: Examined,
    ) {
        let is_our_fault = plan.faults.has(now, Fault::Deaf(seat));
        if duty.scope != Scope::Admission && found != Examined::Sound && !is_our_fault {
            self.unserving.insert(duty.node);
        }
    }

    pub(super) fn judged(
        &mut self,
        plan: &Plan,
        seat: usize,
        OpenRound { opened, .. }: OpenRound,
        judgement: &Judgement,
        outcome: &mut Outcome,
    ) {
        let round = opened.round;
        let replies = self.replies.remove(&(seat, round)).unwrap_or_default();
        let misses = match judgement {
            Ok(misses) => misses,
            Err(why) => return outcome.note(outcome.lasted_ms > START_MS, describe(*why)),
        };
        for (node, came) in replies {
            let (deserves_yes, resealed) = (came == Came::InTime, came == Came::Resealed);
            let (miss, conduct) = (miss_of(node, misses), plan.conduct[node.0 as usize]);
            let is_excused = miss == Some(&Miss::Excused(Vec::new()));
            let how =
                || format!("seat {seat} said {miss:?} of node {node}, {came:?} in round {round}");
            outcome.require(deserves_yes || miss.is_some(), Promise::NoPassForAReseal, how);
            let is_wronged = deserves_yes && miss.is_some() && !is_excused;
            outcome.require(
                !is_wronged || conduct != Conduct::Honest,
                Promise::HonestNeverFaulted,
                how,
            );
            let got_away = is_excused
                && (came == Came::Short || resealed && conduct == Conduct::ResealsSlowly);
            outcome.require(!got_away, Promise::NoSecondChance, how);
            outcome.note(resealed, "a reseal refused");
            outcome.note(is_excused, "an excused proof");
        }
        self.reports.entry(round).or_default().push(misses.clone());
    }

    /// The slots in which an honest verifier said yes to the node, and f+1 took part.
    fn slots_earned(&self, ledger: &Ledger, in_window: (Window, NodeId)) -> Option<u32> {
        let reports = self.asked.get(&in_window)?.iter().filter_map(|it| self.reports.get(it));
        let earned = reports.filter(|reports| {
            reports.len() >= ledger.committee().one_honest()
                && reports.iter().any(|misses| miss_of(in_window.1, misses).is_none())
        });
        Some(earned.count() as u32)
    }

    pub(super) fn check(&mut self, ledger: &Ledger, outcome: &mut Outcome) {
        let (opened, now) = (self.window_opened, ledger.time());
        if now.window == opened.window {
            return;
        }
        ledger.assert_invariants();
        let was_longer = now.tick > opened.tick.after(ledger.profile().window_slots);
        outcome.note(was_longer && opened.window > self.first_window, "a void slot");

        let page = ledger.answer(&VerdictsOf { from: self.first_window, until: now.window });
        let VerdictPage { verdicts, delayed, .. } = page.unwrap_or_default();
        outcome.note(!delayed.is_empty(), "a delayed verdict");
        let verdicts: BTreeMap<_, _> =
            verdicts.into_iter().map(|verdict| ((verdict.window, verdict.node), verdict)).collect();
        let all_stand = self.announced.iter().all(|(key, said)| verdicts.get(key) == Some(said));
        let how = || format!("a verdict changed in window {}", opened.window);
        outcome.require(all_stand, Promise::NeverContradicted, how);
        for (_, verdict) in verdicts.iter().filter(|(key, _)| !self.announced.contains_key(key)) {
            self.check_verdict(ledger, verdict, outcome);
        }
        (self.announced, self.window_opened) = (verdicts, now);
    }

    /// One that was delayed rests on the windows since its own as well.
    fn check_verdict(&self, ledger: &Ledger, verdict: &Verdict, outcome: &mut Outcome) {
        let &Verdict { window, node, passed, faulty_replicas } = verdict;
        let node = ledger.answer(&StatusOf(node)).flatten().expect("a node of the ledger's").index;
        let heard_in = || (window.0..=self.window_opened.window.0).map(|it| (Window(it), node));
        let how = || format!("the verdict on node {node} in window {window}");
        outcome.require(passed == (faulty_replicas == 0), Promise::ProvedOrFaulty, how);
        let gave_cause =
            heard_in().any(|it| self.fell_short.contains(&it)) || self.unserving.contains(&node);
        outcome.require(passed || gave_cause, Promise::HonestNeverFaulted, how);
        let must_fail = self.must_fail.contains(&(window, node));
        outcome.require(!passed || !must_fail, Promise::NoPassForAReseal, how);
        let earned = self.slots_earned(ledger, (window, node)).map(|own| {
            own + heard_in().skip(1).filter_map(|it| self.slots_earned(ledger, it)).sum::<u32>()
        });
        let is_short = earned.is_some_and(|slots| slots < ledger.profile().window_slots);
        let is_whole = window > self.first_window;
        outcome.require(!(passed && is_short && is_whole), Promise::NoSecondChance, how);
        outcome.note(faulty_replicas > 0, "a faulty verdict");
    }
}

/// An honest node keeps a tenth of the deadline in hand, for clocks that drift.
fn is_timely(plan: &Plan, asked: Millis, reply: Option<Reply>) -> bool {
    let due = asked + u64::from(plan.shape.deadline_ms) * 9 / 10;
    matches!(reply, Some(Reply::Sound(at)) if at <= due)
}

fn miss_of(node: NodeId, misses: &[(NodeId, Miss)]) -> Option<&Miss> {
    misses.iter().find_map(|(missing, miss)| (*missing == node).then_some(miss))
}

fn describe(why: Abstention) -> &'static str {
    match why {
        Abstention::StaleBeacon => "a stale beacon",
        Abstention::Stalled => "a stalled verifier",
        Abstention::Isolated => "an isolated verifier",
    }
}
