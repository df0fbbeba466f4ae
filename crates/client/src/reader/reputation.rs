//! What a reader remembers of each node, which decides whom it asks first and how long it waits.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use protocol::{PublicKey, SeatInfo, SectorId};
use tokio::time::Instant;

/// A hedge costs a decode, so it waits at least several decodes.
const MIN_HEDGE_PER_MIB: Duration = Duration::from_millis(50);
const MIN_HEDGE: Duration = Duration::from_millis(50);
const MAX_HEDGE: Duration = Duration::from_secs(3);
const HEDGE_AFTER_USUAL_TIMES: u32 = 3;
/// When every node is slow, hedges only add to the decodes that slow them. So a hedge has to be
/// earned by this many answers, and only so many can be saved up for a node that stalls.
const ANSWERS_PER_HEDGE: u32 = 16;
const HEDGES_SAVED: u32 = 64;
/// How many calls the usual time is smoothed over.
const SMOOTHING_CALLS: u32 = 16;
/// A node that lets so many reads in a row go unserved is refusing them, and is remembered so long.
const REFUSING_READS: u32 = 8;
const REFUSAL_MEMORY: Duration = Duration::from_secs(600);

/// Kinds of call whose times are kept apart.
#[derive(Clone, Copy)]
pub(super) enum Load {
    Listing,
    Small,
    Large,
}

/// What a call is about. A node decodes a segment once for all the calls that it has for it.
#[derive(Clone, Copy)]
pub(super) struct Errand {
    pub(super) sector: SectorId,
    pub(super) segment: Option<u32>,
    pub(super) load: Load,
    /// How much plaintext is asked for.
    pub(super) size_bytes: usize,
}

impl Errand {
    fn subject(self) -> Subject {
        (self.sector, self.segment)
    }
}

type Subject = (SectorId, Option<u32>);

/// How a node fell short.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Conduct {
    /// Another node was asked later, and answered first.
    Overtaken,
    /// It may well do better in a moment.
    Busy,
    /// It cannot be reached, or says that it cannot serve this.
    Failed,
    Wrong,
}

impl Conduct {
    fn disgrace(self) -> Duration {
        Duration::from_millis(match self {
            Self::Busy => 200,
            Self::Overtaken => 3000,
            Self::Failed => 5000,
            Self::Wrong => 120_000,
        })
    }
}

/// It holds one record for each node that the ledger has named, so the ledger bounds it.
pub(super) struct Reputations {
    nodes: HashMap<PublicKey, Reputation>,
    usual: [Duration; 3],
    min_hedge: Duration,
    /// Answers that no hedge has been charged to.
    credit: u32,
    /// Breaks ties the same way for each segment, since the node that decoded it last may still have it.
    affinity: RandomState,
}

#[derive(Default)]
struct Reputation {
    calls_in_flight: HashMap<Subject, u32>,
    disgraced_until: Option<Instant>,
    /// How often it has fallen short since it last served a segment.
    unserved: u32,
}

impl Reputations {
    pub(super) fn new(segment_bytes: usize) -> Self {
        let min_hedge =
            (MIN_HEDGE_PER_MIB * (segment_bytes >> 20) as u32).clamp(MIN_HEDGE, MAX_HEDGE);
        let credit = HEDGES_SAVED * ANSWERS_PER_HEDGE;
        Self {
            nodes: HashMap::new(),
            usual: [min_hedge / 2; 3],
            min_hedge,
            credit,
            affinity: RandomState::new(),
        }
    }

    /// Puts the most promising first. No node is ever left out: it may be the only survivor.
    pub(super) fn rank(&self, seats: &mut [&SeatInfo], errand: Errand, now: Instant) {
        let unknown = Reputation::default();
        seats.sort_by_cached_key(|seat| {
            let known = self.nodes.get(&seat.node.key).unwrap_or(&unknown);
            let disgraced_until = known.disgraced_until.filter(|until| *until > now);
            let calls = &known.calls_in_flight;
            let costs_a_decode = !calls.contains_key(&errand.subject());
            let affinity = self.affinity.hash_one((errand.subject(), seat.node.key));
            (disgraced_until, !seat.passing, costs_a_decode, calls.len(), affinity)
        });
    }

    /// How long to wait for one node before asking another as well.
    pub(super) fn hedge_after(&self, load: Load) -> Duration {
        (self.usual[load as usize] * HEDGE_AFTER_USUAL_TIMES).clamp(self.min_hedge, MAX_HEDGE)
    }

    /// Whether a call that is late may be hedged now. One that is very late always may.
    pub(super) fn allows_hedge(&mut self, waited: Duration) -> bool {
        let left = self.credit.checked_sub(ANSWERS_PER_HEDGE);
        self.credit = left.unwrap_or(self.credit);
        left.is_some() || waited >= MAX_HEDGE
    }

    pub(super) fn call_began(&mut self, node: PublicKey, errand: Errand) {
        let calls = &mut self.nodes.entry(node).or_default().calls_in_flight;
        *calls.entry(errand.subject()).or_default() += 1;
    }

    pub(super) fn call_ended(&mut self, node: PublicKey, errand: Errand) {
        let calls = &mut self.nodes.entry(node).or_default().calls_in_flight;
        calls.entry(errand.subject()).and_modify(|count| *count -= 1);
        calls.retain(|_, count| *count > 0);
    }

    pub(super) fn judge(&mut self, node: PublicKey, conduct: Conduct, now: Instant) {
        let known = self.nodes.entry(node).or_default();
        known.disgraced_until = known.disgraced_until.max(Some(now + conduct.disgrace()));
        known.unserved = known.unserved.saturating_add(1);
    }

    pub(super) fn refuses(&self, node: &PublicKey, now: Instant) -> bool {
        self.nodes.get(node).is_some_and(|known| {
            known.unserved >= REFUSING_READS
                && known.disgraced_until.is_some_and(|until| now < until + REFUSAL_MEMORY)
        })
    }

    pub(super) fn served(&mut self, node: PublicKey, errand: Errand, took: Duration) {
        if errand.segment.is_some() {
            self.nodes.entry(node).or_default().unserved = 0;
        }
        let usual = &mut self.usual[errand.load as usize];
        *usual = (*usual * (SMOOTHING_CALLS - 1) + took.min(MAX_HEDGE)) / SMOOTHING_CALLS;
        self.credit = (self.credit + 1).min(HEDGES_SAVED * ANSWERS_PER_HEDGE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedges_run_out_until_answers_earn_more_but_no_call_waits_for_ever() {
        let (mut reputations, late) = (Reputations::new(1 << 20), MIN_HEDGE);
        let allowed = (0..1000).filter(|_| reputations.allows_hedge(late)).count();
        assert_eq!(allowed, HEDGES_SAVED as usize);
        assert!(reputations.allows_hedge(MAX_HEDGE));
        let errand =
            Errand { sector: SectorId(0), segment: Some(0), load: Load::Small, size_bytes: 0 };
        (0..ANSWERS_PER_HEDGE).for_each(|_| reputations.served(PublicKey([0; 32]), errand, late));
        assert!(reputations.allows_hedge(late) && !reputations.allows_hedge(late));
    }
}
