//! From what the nodes sent, and when, to a report or an abstention.

use std::ops::Range;
use std::time::{Duration, Instant};

use protocol::{Miss, NodeId, Profile};

use super::roll_call::RollCalls;
use super::watchdog::Watchdog;

/// The most places of openings in one report, which must fit in a transaction.
const MAX_LISTED_OPENINGS: usize = 400_000;

/// How one node answered one challenge.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Hearing {
    /// The node.
    pub node: NodeId,
    /// Whether the ledger believes that it is there.
    pub present: bool,
    /// When its challenge left.
    pub left: Instant,
    /// What came while we listened.
    pub heard: Heard,
}

impl Hearing {
    pub(super) fn arrived(&self) -> Option<Instant> {
        match self.heard {
            Heard::Proof { arrived, .. } => Some(arrived),
            Heard::Nothing | Heard::Nonsense => None,
        }
    }

    pub(super) fn is_overdue(&self, deadline: Duration) -> bool {
        match self.heard {
            Heard::Nothing => true,
            Heard::Nonsense => false,
            Heard::Proof { arrived, .. } => arrived > self.left + deadline,
        }
    }
}

/// What came back from a node.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Heard {
    /// No reply.
    Nothing,
    /// A reply that is malformed, for another round, or of the wrong length.
    Nonsense,
    /// A proof.
    Proof {
        /// When its last byte came.
        arrived: Instant,
        /// How long the kernel was seen to wait for it, whatever this process was doing.
        awaited: Duration,
        /// The places of the openings that are missing or wrong, ascending.
        bad: Vec<u32>,
    },
}

/// Why a verifier takes no part in a round. Nothing that nodes send or withhold may be a reason, or
/// they could have a challenge forgotten.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Abstention {
    /// Someone may have known the beacon more than a deadline before we started timing.
    StaleBeacon,
    /// We were so paused or overloaded, or our link so full or cut, that we could not have given a silent node its full time.
    Stalled,
}

impl Abstention {
    /// For logs and metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::StaleBeacon => "stale_beacon",
            Self::Stalled => "stalled",
        }
    }
}

/// How these nodes fell short, and a yes for the rest; or nothing about any.
pub type Judgement = Result<Vec<(NodeId, Miss)>, Abstention>;

/// How long to wait for proofs. What comes after the deadline never earns a yes, but the extra time
/// lets a no stand although we stalled: the node still had a full deadline.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Vigil {
    Calm,
    /// After stalls. A beacon may be a deadline old, so any longer and a reseal could be excused.
    Wary,
}

impl Vigil {
    pub(super) fn length(self, deadline: Duration) -> Duration {
        match self {
            Self::Calm => deadline + deadline / 4,
            Self::Wary => 2 * deadline,
        }
    }
}

/// A verifier that has had no slot's answers for this long cannot tell whether it is cut off.
pub(crate) fn time_to_notice_isolation(profile: &Profile) -> Duration {
    profile.slot() + 2 * Vigil::Calm.length(profile.deadline())
}

/// Whether under a quarter of the nodes that are believed present replied in their own time, or none
/// did. A later reply shows only that an outage has ended.
pub(super) fn is_isolated(hearings: &[Hearing], deadline: Duration, watchdog: &Watchdog) -> bool {
    let has_replied = |hearing: &&Hearing| match hearing.heard {
        _ if !hearing.is_overdue(deadline) => true,
        Heard::Proof { arrived, .. } => watchdog.attention(hearing.left..arrived) <= deadline,
        _ => false,
    };
    let replied = hearings.iter().filter(has_replied).count();
    let present = hearings.iter().filter(|hearing| hearing.present).count();
    is_too_few(replied, present) || (replied == 0 && !hearings.is_empty())
}

/// Whether so few replies, from so many nodes that are believed present, suggest that we are cut off.
pub(super) fn is_too_few(replied: usize, present: usize) -> bool {
    4 * replied < present
}

/// Judges the hearings of a round whose beacon is fresh.
pub(super) struct Judge<'a> {
    pub(super) deadline: Duration,
    pub(super) vigil: Vigil,
    pub(super) isolated: bool,
    /// When our links will have recovered from the latest outage, if there was one.
    pub(super) recovers_at: Option<Instant>,
    /// The challenges that left at these times may have met an outage that the roll calls showed.
    pub(super) outages: Vec<Range<Instant>>,
    /// Breaks that were too short to count as outages: when a roll call met each, and its length.
    pub(super) breaks: Vec<(Instant, Duration)>,
    pub(super) roll_calls: &'a RollCalls,
    pub(super) watchdog: &'a Watchdog,
}

impl Judge<'_> {
    /// Whether a node that was challenged at `left` has by `now` had a full deadline of its own,
    /// or `None` if it still may.
    pub(super) fn has_attended(&self, left: Instant, now: Instant) -> Option<bool> {
        let end = left + self.vigil.length(self.deadline);
        let enough = self.watchdog.attention(left..now.min(end)) >= self.deadline;
        (enough || end <= now).then_some(enough)
    }

    pub(super) fn judge(&self, hearings: &[Hearing]) -> Judgement {
        let mut misses = Vec::new();
        for hearing in hearings {
            misses.extend(self.miss(hearing)?.map(|miss| (hearing.node, miss)));
        }
        misses.sort_unstable_by_key(|(node, _)| *node);
        shorten(&mut misses);
        Ok(misses)
    }

    /// Only leaves that we have seen are excused, so an excuse is never a second chance.
    fn miss(&self, hearing: &Hearing) -> Result<Option<Miss>, Abstention> {
        let &Hearing { left, ref heard, .. } = hearing;
        let end = left + self.vigil.length(self.deadline);
        let awaited = match *heard {
            Heard::Proof { arrived, awaited, .. } if arrived <= end => awaited,
            _ => Duration::ZERO,
        };
        let attention = |until| self.watchdog.attention_given(left..until, awaited);
        let allowed = |until| self.deadline + self.watchdog.lost_outward(&(left..until));
        let is_recovering = self.recovers_at.is_some_and(|recovered| left < recovered)
            || self.outages.iter().any(|outage| outage.contains(&left));
        let were_blind = || self.roll_calls.were_blind(left, hearing.arrived(), self.watchdog);
        match heard {
            Heard::Proof { arrived, bad, .. } if *arrived <= left + self.deadline => {
                Ok((!bad.is_empty()).then(|| Miss::Openings(bad.clone())))
            }
            Heard::Proof { arrived, bad, .. }
                if *arrived <= end && attention(*arrived) <= allowed(*arrived) =>
            {
                Ok(Some(Miss::Excused(bad.clone())))
            }
            Heard::Nonsense => Ok(Some(Miss::Silent)),
            _ if attention(end) < self.deadline => Err(Abstention::Stalled),
            _ if self.isolated || (hearing.present && is_recovering) => Ok(Some(Miss::Unheard)),
            Heard::Proof { arrived, bad, .. }
                if *arrived <= end
                    && attention(*arrived)
                        <= allowed(*arrived) + self.longest_break(left..*arrived) =>
            {
                Ok(Some(Miss::Excused(bad.clone())))
            }
            // A queue on our way out may have kept the proof from us for as long as we listened.
            _ if hearing.present && attention(end) < allowed(end) => Ok(Some(Miss::Unheard)),
            _ if hearing.present && were_blind() => Ok(Some(Miss::Unheard)),
            Heard::Proof { .. } | Heard::Nothing => Ok(Some(Miss::Silent)),
        }
    }

    fn longest_break(&self, span: Range<Instant>) -> Duration {
        let during = self.breaks.iter().filter(|(at, _)| span.contains(at));
        during.map(|&(_, length)| length).max().unwrap_or_default()
    }
}

/// Nodes must not be able to make a report too long to submit. The longest lists lose their detail.
fn shorten(misses: &mut [(NodeId, Miss)]) {
    if misses.iter().map(|(_, miss)| miss.openings().len()).sum::<usize>() > MAX_LISTED_OPENINGS {
        let each = MAX_LISTED_OPENINGS / misses.len();
        for (_, miss) in misses.iter_mut().filter(|(_, miss)| miss.openings().len() > each) {
            *miss = Miss::Silent;
        }
    }
}
