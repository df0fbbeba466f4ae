//! Who passed and who was faulted, against what each node really sent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ledger::{Answers, Ledger, Summons};
use protocol::calls::faults::{Faults, FaultsOf};
use protocol::calls::question::{Locate, Time};
use protocol::calls::report::{StatusOf, Verdict, VerdictPage, VerdictsOf};
use protocol::{Miss, NodeId, PublicKey, ReplicaId, RoundId, Scope, Window};
use verifier::inspect::{Duty, Examined};
use verifier::rounds::{Abstention, Judgement, OpenRound};

use super::lateness::{Check, Lateness};
use super::{Outcome, Promise};
use crate::Millis;
use crate::conduct::Conduct;
use crate::faults::Fault;
use crate::gateway::sectors;
use crate::nodes::Reply;
use crate::plan::Plan;

/// Until then, slots that were open at the start are void by design and say nothing of coverage.
const START_MS: Millis = 6000;

/// How a reply came. Those that a verifier may fairly take either way are none of these.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Came {
    InTime,
    /// It would have been in time, but for the verifier's own outage.
    CutOff,
    /// Sound, and with no reseal: the node had the leaves, or was asked for none.
    Late,
    Resealed,
    /// Without its last leaf.
    Short,
}

pub(super) struct Verdicts {
    /// By seat and round.
    replies: BTreeMap<(usize, RoundId), BTreeMap<NodeId, Came>>,
    /// Nodes that gave an honest verifier cause: in one window, and by not serving.
    fell_short: BTreeSet<(Window, NodeId)>,
    unserving: BTreeSet<NodeId>,
    /// The honest verifiers that really were cut off from a node in a slot.
    cut_off: BTreeMap<(RoundId, NodeId), BTreeSet<usize>>,
    /// The replicas asked for in slots in which those verifiers and the Byzantine ones were f+1.
    outages: BTreeMap<(Window, NodeId), BTreeSet<ReplicaId>>,
    must_fail: BTreeSet<(Window, NodeId)>,
    /// The slots in which each node was asked for a part of its roster, and for which replicas.
    asked: BTreeMap<(Window, NodeId), BTreeMap<RoundId, Vec<ReplicaId>>>,
    /// Every slot of each window. A node that has only fresh bytes is asked for no part in them.
    held: BTreeMap<Window, BTreeSet<RoundId>>,
    /// The slots in which each node stayed silent because it lacked a leaf.
    hidden: BTreeMap<(Window, NodeId), BTreeSet<RoundId>>,
    /// The rounds that an honest verifier sat out for a reason that no node can bring about.
    disturbed: BTreeSet<RoundId>,
    /// The report of each honest verifier that took part.
    reports: BTreeMap<RoundId, Vec<Vec<(NodeId, Miss)>>>,
    announced: BTreeMap<(Window, PublicKey), Verdict>,
    delayed: BTreeSet<(Window, PublicKey)>,
    lateness: Lateness,
    /// The nodes that held a replica when a window opened, and so must be swept in it.
    to_sweep: BTreeSet<(Window, NodeId)>,
    /// The ledger after the last block.
    latest: Ledger,
    window_opened: Time,
    first_window: Window,
}

impl Verdicts {
    pub(super) fn new(ledger: &Ledger) -> Self {
        let (replies, fell_short, unserving, must_fail, asked, reports, announced, delayed) =
            Default::default();
        let (window_opened, first_window) = (ledger.time(), ledger.time().window);
        Self {
            replies,
            fell_short,
            unserving,
            cut_off: BTreeMap::new(),
            outages: BTreeMap::new(),
            must_fail,
            asked,
            held: BTreeMap::new(),
            hidden: BTreeMap::new(),
            disturbed: BTreeSet::new(),
            reports,
            announced,
            delayed,
            lateness: Lateness::new(ledger),
            to_sweep: BTreeSet::new(),
            latest: ledger.clone(),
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
        let is_in_time = matches!(reply, Some(Reply::Sound(at)) if at <= now + deadline);
        let is_deaf =
            plan.faults.is_noticeable(now..now + deadline, Fault::Deaf(seat), deadline / 2);
        let is_our_fault = is_deaf && !is_in_time;
        // A node that is cut off as well as being at fault is owed no more than a refusal.
        let is_able = plan.conduct[node.0 as usize] == Conduct::Honest
            && !plan.faults.hinders_node(listening.clone(), seat, node.0 as usize);

        let replies = self.replies.entry((seat, round)).or_default();
        replies.remove(&node);
        if matches!(reply, Some(Reply::Resealed(_))) {
            replies.insert(node, Came::Resealed);
        } else if matches!(reply, Some(Reply::Short(_))) {
            replies.insert(node, Came::Short);
        } else if is_our_fault && is_able && summons.present {
            replies.insert(node, Came::CutOff);
        } else if is_late {
            replies.insert(node, Came::Late);
        } else if is_timely {
            replies.insert(node, Came::InTime);
        } else if plan.faults.spans(listening, Fault::Deaf(seat)) {
            replies.insert(node, Came::CutOff);
        }
        if is_slot && replies.get(&node) == Some(&Came::CutOff) {
            let cut_off = self.cut_off.entry((round, node)).or_default();
            cut_off.insert(seat);
            let byzantine = ledger.committee().verifiers.len() - plan.honest().count();
            if cut_off.len() + byzantine >= ledger.committee().one_honest() {
                let asked = summons.challenge.targets.iter().map(|target| target.replica);
                self.outages.entry((ledger.time().window, node)).or_default().extend(asked);
            }
        }
        let in_window = (ledger.time().window, node);
        self.held.entry(in_window.0).or_default().extend(is_slot.then_some(round));
        let conduct = plan.conduct[node.0 as usize];
        let is_blameless = is_timely || replies.get(&node) == Some(&Came::CutOff);
        if is_slot && (conduct != Conduct::Honest || !is_blameless) {
            self.fell_short.insert(in_window);
        }
        let replicas: Vec<_> = summons.challenge.targets.iter().map(|it| it.replica).collect();
        if !is_slot && !is_blameless {
            let sealed = summons.challenge.targets.iter().filter(|it| it.masked.is_none());
            let check = Check::FirstChallenge(round);
            sealed.for_each(|it| self.lateness.fell_short(seat, it.replica, check, &self.latest));
        }
        if is_slot && !replicas.is_empty() {
            self.must_fail.extend(conduct.cannot_prove().then_some(in_window));
            if ledger.sweeps(round, node) {
                self.asked.entry(in_window).or_default().insert(round, replicas);
            }
        }
    }

    pub(super) fn hid(&mut self, round: RoundId, window: Window, node: NodeId) {
        self.hidden.entry((window, node)).or_default().insert(round);
    }

    pub(super) fn examined(
        &mut self,
        plan: &Plan,
        now: Millis,
        seat: usize,
        duty: &Duty,
        found: Examined,
    ) {
        if found == Examined::Sound || plan.faults.has(now, Fault::Deaf(seat)) {
            return;
        }
        match duty.scope {
            Scope::Repair | Scope::Retired | Scope::Pad => {}
            Scope::Seal => {
                let check = Check::Decode { serial: duty.serial };
                self.lateness.fell_short(seat, duty.replica, check, &self.latest);
            }
            Scope::Service | Scope::Backlog | Scope::Demand | Scope::Recheck => {
                self.unserving.insert(duty.node);
            }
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
            Err(why) => {
                self.disturbed.insert(round);
                return outcome.note(outcome.lasted_ms > START_MS, describe(*why));
            }
        };
        let is_isolated = Miss::suspects_outage(misses);
        outcome.note(is_isolated && outcome.lasted_ms > START_MS, "an isolated verifier");
        for (node, came) in replies {
            let (deserves_yes, resealed) = (came == Came::InTime, came == Came::Resealed);
            let (miss, conduct) = (miss_of(node, misses), plan.conduct[node.0 as usize]);
            let is_excused = miss == Some(&Miss::Excused(Vec::new()));
            let how =
                || format!("seat {seat} said {miss:?} of node {node}, {came:?} in round {round}");
            outcome.require(deserves_yes || miss.is_some(), Promise::NoPassForAReseal, how);
            let is_wronged = match came {
                Came::InTime => miss.is_some() && !is_excused,
                Came::CutOff => miss != Some(&Miss::Unheard) && !is_excused,
                _ => false,
            };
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

    /// The replicas that a node was asked for in each slot of a window, and whether it earned that
    /// slot: an honest verifier said yes, and f+1 took part that were in touch with the nodes.
    fn slots(
        &self,
        ledger: &Ledger,
        in_window: (Window, NodeId),
    ) -> impl Iterator<Item = (&[ReplicaId], bool)> {
        self.asked.get(&in_window).into_iter().flatten().map(move |(round, replicas)| {
            let reports = self.reports.get(round).map_or(&[][..], Vec::as_slice);
            let in_touch = reports.iter().filter(|misses| !Miss::suspects_outage(misses));
            let is_earned = in_touch.count() >= ledger.committee().one_honest()
                && reports.iter().any(|misses| miss_of(in_window.1, misses).is_none());
            (&replicas[..], is_earned)
        })
    }

    /// Whether the node earned all of a window's slots, or has made up each part since. A part is
    /// known by the replica that it sweeps first, which is excused once it has left the node.
    fn has_earned(&self, ledger: &Ledger, window: Window, node: NodeId) -> bool {
        let slots = |window| self.slots(ledger, (window, node));
        let latest = self.window_opened.window;
        let since = (window.0..=latest.0).flat_map(|window| slots(Window(window)));
        let earned: Vec<_> = since.filter(|slot| slot.1).map(|(asked, _)| asked[0]).collect();
        let is_seated = |replica: &ReplicaId| {
            let sector = ledger.answer(&Locate(replica.sector)).flatten();
            sector.is_some_and(|it| it.seats.iter().any(|seat| seat.replica == *replica))
        };
        let has_left = |replica| {
            !is_seated(replica) && slots(latest).all(|(asked, _)| !asked.contains(replica))
        };
        let has_parts = slots(window).all(|(it, _)| earned.contains(&it[0]) || has_left(&it[0]));
        let is_swept = self.to_sweep.contains(&(window, node)) || slots(window).next().is_some();
        let has_enough = !is_swept || earned.len() >= ledger.profile().window_slots as usize;
        // The first window began before the run, so only a debt from it can be followed.
        if window > self.first_window {
            has_parts && has_enough
        } else {
            has_parts || window == latest
        }
    }

    /// Whether the node hid no miss in this window, or hid them all in one outage and answered a whole
    /// further window's slots, beyond those that it could choose.
    fn has_made_up_hidden_misses(&self, ledger: &Ledger, window: Window, node: NodeId) -> bool {
        let hidden = self.hidden.get(&(window, node)).map(|rounds| rounds - &self.disturbed);
        let hidden = hidden.unwrap_or_default();
        let (Some(first), Some(last)) = (hidden.first(), hidden.last()) else { return true };
        let is_answered = |round: &&RoundId| {
            let reports = self.reports.get(round).map_or(&[][..], Vec::as_slice);
            let in_touch = reports.iter().filter(|misses| !Miss::suspects_outage(misses));
            let was_right = |misses: &Vec<_>| {
                miss_of(node, misses).is_none_or(|miss| *miss == Miss::Excused(Vec::new()))
            };
            in_touch.count() >= ledger.committee().one_honest() && reports.iter().any(was_right)
        };
        let answered = || self.held[&window].iter().filter(is_answered);
        let between = answered().filter(|round| (first..last).contains(round)).count() as u32;
        let after = answered().filter(|&round| round > first).count() as u32;
        let (profile, chosen) = (ledger.profile(), ledger.profile().slots_chosen_in_an_outage());
        between <= chosen && after >= profile.window_slots + chosen
    }

    fn gave_cause(&self, window: Window, node: NodeId) -> bool {
        self.fell_short.contains(&(window, node)) || self.unserving.contains(&node)
    }

    /// Whether a verdict is wholly for going unheard, apart from seals that were overdue, and brought
    /// no other replica nearer to repair. One may still be failing from an earlier window.
    fn lost_only_pay(&self, ledger: &Ledger, verdict: &Verdict, faults: Faults) -> bool {
        let status = ledger.answer(&StatusOf(verdict.node)).flatten().expect("a known node");
        let (node, window) = (status.index, verdict.window);
        let Faults { unheard, overdue, .. } = faults;
        let is_all = unheard + overdue == verdict.faulty_replicas;
        let gave_cause_before = (0..window.0).any(|earlier| self.gave_cause(Window(earlier), node));
        let late = self.lateness.replicas(node, Window(0)..=self.window_opened.window.after(1));
        let is_harmless = faults == Faults { unheard, overdue, ..Faults::default() }
            && status.faulty_replicas <= late;
        is_all && (gave_cause_before || is_harmless)
    }

    pub(super) fn check(&mut self, plan: &Plan, ledger: &Ledger, outcome: &mut Outcome) {
        self.lateness.observe(plan, outcome.lasted_ms, ledger);
        let before = std::mem::replace(&mut self.latest, ledger.clone());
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
        let rows = verdicts.len() + delayed.len();
        let verdicts: BTreeMap<_, _> =
            verdicts.into_iter().map(|verdict| ((verdict.window, verdict.node), verdict)).collect();
        let named: BTreeSet<_> = verdicts.keys().chain(&delayed).collect();
        let named_before: BTreeSet<_> = self.announced.keys().chain(&self.delayed).collect();
        let all_stand = named.len() == rows
            && named.iter().filter(|(window, _)| *window < opened.window).eq(&named_before)
            && self.announced.iter().all(|(key, said)| verdicts.get(key) == Some(said));
        let how = || format!("a verdict changed in window {}", opened.window);
        outcome.require(all_stand, Promise::NeverContradicted, how);
        for (_, verdict) in verdicts.iter().filter(|(key, _)| !self.announced.contains_key(key)) {
            self.check_verdict(plan, ledger, verdict, outcome);
        }
        for &(window, key) in &delayed {
            let node = index_of(ledger, key);
            let how = || format!("the verdict on node {node} in window {window} is delayed");
            let has_cause =
                self.gave_cause(window, node) || self.lateness.was_past_due(node, window);
            outcome.require(has_cause, Promise::HonestNeverFaulted, how);
        }
        // What this block saved or replaced may have come before the window's close or after it.
        let held_throughout = &holdings(&before) & &holdings(ledger);
        self.to_sweep.extend(held_throughout.into_iter().map(|(node, _)| (now.window, node)));
        (self.announced, self.window_opened) = (verdicts, now);
        self.delayed = delayed.into_iter().collect();
    }

    fn check_verdict(
        &self,
        plan: &Plan,
        ledger: &Ledger,
        verdict: &Verdict,
        outcome: &mut Outcome,
    ) {
        let &Verdict { window, node, passed, faulty_replicas, .. } = verdict;
        let node = index_of(ledger, node);
        let how = || format!("the verdict on node {node} in window {window}");
        outcome.require(passed == (faulty_replicas == 0), Promise::ProvedOrFaulty, how);
        let faults = ledger.answer(&FaultsOf(verdict.node)).unwrap_or_default();
        let faults = faults.iter().find(|it| it.0 == window).map(|it| it.1).unwrap_or_default();
        // A miss also fails the earlier windows whose verdicts were waiting for it.
        let late = self.lateness.replicas(node, window..=self.window_opened.window);
        let is_honest = plan.conduct[node.0 as usize] == Conduct::Honest;
        outcome.require(faults.overdue <= late || !is_honest, Promise::HonestNeverFaulted, how);
        outcome.note(faults.overdue > 0 && is_honest, "a seal that a fault made late");
        if faulty_replicas > faults.overdue && !self.gave_cause(window, node) {
            let unheard = self.outages.get(&(window, node)).map_or(0, BTreeSet::len);
            let is_fair =
                faults.unheard as usize <= unheard && self.lost_only_pay(ledger, verdict, faults);
            outcome.require(is_fair, Promise::HonestNeverFaulted, how);
            outcome.note(true, "pay lost to an outage");
        }
        let must_fail = self.must_fail.contains(&(window, node));
        outcome.require(!passed || !must_fail, Promise::NoPassForAReseal, how);
        let got_away = passed && !self.has_earned(ledger, window, node);
        outcome.require(!got_away, Promise::NoSecondChance, how);
        let has_paid_for_hiding = self.has_made_up_hidden_misses(ledger, window, node);
        outcome.require(!passed || has_paid_for_hiding, Promise::NoSecondChance, how);
        let was_cut_off = self.outages.get(&(window, node)).is_some_and(|asked| !asked.is_empty());
        outcome.note(passed && was_cut_off, "a forgiven outage");
        outcome.note(faulty_replicas > 0, "a faulty verdict");
        outcome.note(passed && window < self.window_opened.window, "a debt made up");
    }
}

/// Every seated replica that has anything saved, masked or sealed, with its node.
fn holdings(ledger: &Ledger) -> BTreeSet<(NodeId, ReplicaId)> {
    let seats =
        sectors(ledger).filter(|sector| sector.segments > 0).flat_map(|sector| sector.seats);
    seats.map(|seat| (index_of(ledger, seat.node.key), seat.replica)).collect()
}

pub(super) fn index_of(ledger: &Ledger, node: PublicKey) -> NodeId {
    ledger.answer(&StatusOf(node)).flatten().expect("a node of the ledger's").index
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
    }
}
