//! Lying verifiers. A liar runs the real rules, and its lies change what comes out of them.
//!
//! Whatever else it does, every liar leaks its shares to the cheaters (see `observer::beacons`),
//! and as leader it censors, reorders and replays (see `chain`).

use std::fmt::Debug;

use protocol::threshold::{NetworkSignature, SignatureShare};
use protocol::{Finding, Miss, NodeId, RoundId, Vote};
use verifier::rounds::{Pulse, Release};

use crate::conduct::Conduct;
use crate::founding::share_of;

pub(crate) const ALL: [&dyn Lie; 7] =
    [&FalseReports, &Abstains, &Withholds, &FalseEchoes, &FalseEchoes, &Equivocates, &Bursts];

/// What a liar knows as it sends a pulse.
pub(crate) struct Sending<'a> {
    pub(crate) from: usize,
    pub(crate) to: usize,
    /// The rounds whose shares the recipient sent last.
    pub(crate) their_rounds: &'a [RoundId],
    pub(crate) open_rounds: &'a [RoundId],
}

impl Sending<'_> {
    /// Shares that claim to have been kept secret until now.
    fn fresh(&self, rounds: &[RoundId], pulse: &Pulse) -> Vec<Release> {
        let release = |&round| Release { round, share: share_of(self.from), echo: pulse.echo };
        rounds.iter().map(release).collect()
    }
}

pub(crate) trait Lie: Debug + Sync + std::panic::RefUnwindSafe {
    fn pulse(&self, _: &mut Pulse, _: &Sending) {}

    /// What to submit in place of a vote, given how each node behaves.
    fn votes(&self, vote: Vote, _: &[Conduct]) -> Vec<Vote> {
        vec![vote]
    }

    /// Whether its shares in lanes are of any use to the gateway.
    fn gives_shares(&self) -> bool {
        self.orders()
    }

    /// Whether it helps consensus to a quorum.
    fn orders(&self) -> bool {
        true
    }
}

/// Says no to every honest node and yes to every cheater, calls the cutoff at once, and shows only empty tips.
#[derive(Debug)]
struct FalseReports;

impl Lie for FalseReports {
    fn votes(&self, vote: Vote, nodes: &[Conduct]) -> Vec<Vote> {
        match vote {
            Vote::Report { round, beacon, clock, .. } => {
                let honest = (0..).zip(nodes).filter(|(_, it)| **it == Conduct::Honest);
                let misses = Some(honest.map(|(node, _)| (NodeId(node), Miss::Silent)).collect());
                vec![Vote::Report { round, beacon, clock, misses }, Vote::Cutoff(round)]
            }
            Vote::Inspected { scope, replica, serial, finding } => {
                let finding = match finding {
                    Finding::Sound => Finding::Forged,
                    Finding::Forged | Finding::Undelivered => Finding::Sound,
                };
                vec![Vote::Inspected { scope, replica, serial, finding }]
            }
            Vote::Tip(lane, _) => vec![Vote::Tip(lane, None)],
            other => vec![other],
        }
    }
}

/// Excuses a friend that falls short, or sits the round out, in the hope of a void.
/// It withholds its tips, in the hope of an overdue seal.
#[derive(Debug)]
struct Abstains;

impl Lie for Abstains {
    fn votes(&self, vote: Vote, _: &[Conduct]) -> Vec<Vote> {
        match vote {
            Vote::Report { round, beacon, clock, misses: Some(misses) } if !misses.is_empty() => {
                let excuses = misses.iter().map(|(node, _)| (*node, Miss::Excused(Vec::new())));
                let misses = round.0.is_multiple_of(2).then(|| excuses.collect());
                vec![Vote::Report { round, beacon, clock, misses }, Vote::Cutoff(round)]
            }
            Vote::Inspected { finding: Finding::Forged | Finding::Undelivered, .. }
            | Vote::Tip(..) => Vec::new(),
            other => vec![other],
        }
    }
}

/// Keeps up its heartbeat, so that nobody takes over its work, and gives no share and no vote.
#[derive(Debug)]
struct Withholds;

impl Lie for Withholds {
    fn pulse(&self, pulse: &mut Pulse, _: &Sending) {
        pulse.releases.clear();
    }

    fn votes(&self, _: Vote, _: &[Conduct]) -> Vec<Vote> {
        Vec::new()
    }

    fn orders(&self) -> bool {
        false
    }
}

/// Tells everyone that it is level and that its beacons are fresh, and calls no cutoff, so that
/// rounds stay open for whoever is late.
#[derive(Debug)]
struct FalseEchoes;

impl Lie for FalseEchoes {
    fn pulse(&self, pulse: &mut Pulse, sending: &Sending) {
        pulse.height = 0;
        pulse.releases = sending.fresh(sending.their_rounds, pulse);
    }

    fn votes(&self, vote: Vote, _: &[Conduct]) -> Vec<Vote> {
        if matches!(vote, Vote::Cutoff(_)) { Vec::new() } else { vec![vote] }
    }
}

/// Sends half of the others a bad share and a far height, and casts each vote both ways.
#[derive(Debug)]
struct Equivocates;

impl Lie for Equivocates {
    fn gives_shares(&self) -> bool {
        false
    }

    fn pulse(&self, pulse: &mut Pulse, sending: &Sending) {
        if sending.to.is_multiple_of(2) {
            let bad = SignatureShare { index: 0, signature: NetworkSignature([2; 48]) };
            pulse.releases.iter_mut().for_each(|release| release.share = bad);
            pulse.height = u64::MAX;
        }
    }

    fn votes(&self, vote: Vote, nodes: &[Conduct]) -> Vec<Vote> {
        let lies = FalseReports.votes(vote.clone(), nodes);
        lies.into_iter().take(1).flat_map(|lie| [lie.clone(), vote.clone(), lie]).collect()
    }
}

/// Releases every share as soon as its round opens, to hurry the slots along.
#[derive(Debug)]
struct Bursts;

impl Lie for Bursts {
    fn pulse(&self, pulse: &mut Pulse, sending: &Sending) {
        pulse.releases = sending.fresh(sending.open_rounds, pulse);
    }
}
