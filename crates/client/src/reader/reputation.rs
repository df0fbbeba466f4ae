//! What a reader remembers of each node, which decides whom it asks first and how long it waits.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use protocol::{PublicKey, SeatInfo, SectorId};
use tokio::time::Instant;

use super::prefix::Prefix;

/// A hedge costs a decode, so it waits at least about two decodes.
const MIN_HEDGE_PER_MIB: Duration = Duration::from_millis(40);
const MIN_HEDGE: Duration = Duration::from_millis(50);
const MAX_HEDGE: Duration = Duration::from_secs(3);
/// A long reply is not late while it could still be arriving at this rate. A connection's window
/// takes several round trips to open.
const SLOWEST_BYTES_PER_S: f64 = 8e6;
/// How many decoded segments a node is taken to keep.
const SEGMENTS_KEPT: usize = 4;
/// When every node is slow, hedges only add to the decodes that slow them. So a hedge has to be
/// earned by this many answers, and only so many can be saved up for a node that stalls.
const ANSWERS_PER_HEDGE: u32 = 16;
const HEDGES_SAVED: u32 = 64;
/// How many calls the usual time is smoothed over.
const SMOOTHING_CALLS: u32 = 16;
/// A node that lets so many reads in a row go unserved is refusing them, and is remembered so long.
const REFUSING_READS: u32 = 8;
const REFUSAL_MEMORY: Duration = Duration::from_secs(600);

/// An overloaded node still serves each party in turn. One that serves none of our reads for this long
/// is no longer believed.
const OVERLOAD_BELIEVED: Duration = Duration::from_secs(15);
/// How long a node counts as overloaded after it last said so.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(6);

/// Kinds of call whose times are kept apart.
#[derive(Clone, Copy)]
pub(super) enum Load {
    Listing,
    Small,
    Large,
}

impl Load {
    fn hedge_after_usual_times(self) -> f64 {
        match self {
            // A round trip and a decode vary little, and a first byte waits for this call.
            Self::Small => 1.5,
            Self::Listing | Self::Large => 3.0,
        }
    }
}

/// How a read differs from a check, which waits for its turn.
#[derive(Clone, Copy, Default)]
pub(super) struct Terms {
    /// Nodes are asked with a [`protocol::calls::node::LabRead`].
    pub(super) is_for_lab: bool,
    /// It fails within seconds if its nodes are overloaded.
    pub(super) may_be_refused: bool,
    pub(super) may_be_unsealed: bool,
}

/// What a call is about. A node decodes a segment once for all the calls that it has for it.
#[derive(Clone, Copy)]
pub(super) struct Errand<'a> {
    pub(super) sector: SectorId,
    pub(super) segment: Option<u32>,
    pub(super) load: Load,
    /// How much plaintext is asked for.
    pub(super) size_bytes: usize,
    /// What all its calls have received, as of the last few seconds.
    pub(super) received_bytes: &'a AtomicUsize,
    /// What is in hand, for a read that can go on from there.
    pub(super) prefix: Option<&'a Prefix<'a>>,
    pub(super) terms: Terms,
}

impl Errand<'_> {
    /// How much a call that is made now asks for.
    pub(super) fn left_bytes(self) -> usize {
        self.size_bytes - self.prefix.map_or(0, Prefix::size_bytes)
    }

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
}

#[derive(Default)]
struct Reputation {
    calls_in_flight: HashMap<Subject, u32>,
    /// The segments that it served last, which it may not have to decode again. The latest first.
    lately_served: VecDeque<Subject>,
    disgraced_until: Option<Instant>,
    /// How often it has fallen short since it last served a segment.
    unserved: u32,
    /// When it first said that it is overloaded since it last served a segment.
    overloaded_since: Option<Instant>,
    /// Until when it is believed to be overloaded.
    overloaded_until: Option<Instant>,
}

impl Reputations {
    pub(super) fn new(segment_bytes: usize) -> Self {
        let min_hedge =
            (MIN_HEDGE_PER_MIB * (segment_bytes >> 20) as u32).clamp(MIN_HEDGE, MAX_HEDGE);
        let credit = HEDGES_SAVED * ANSWERS_PER_HEDGE;
        Self { nodes: HashMap::new(), usual: [min_hedge / 2; 3], min_hedge, credit }
    }

    /// Puts the most promising first. No node is ever left out: it may be the only survivor.
    /// A lab's `seats` must come in the ledger's order.
    pub(super) fn rank(&self, seats: &mut [&SeatInfo], errand: Errand, now: Instant) {
        let unknown = Reputation::default();
        let segment = errand.segment.filter(|_| errand.terms.may_be_unsealed);
        let keeper = segment.and_then(|it| seats.get(errand.sector.unsealed_seat(it)));
        let keeper = keeper.map(|seat| seat.node.key);
        seats.sort_by_cached_key(|seat| {
            let known = self.nodes.get(&seat.node.key).unwrap_or(&unknown);
            let disgraced_until = known.disgraced_until.filter(|until| *until > now);
            let calls = &known.calls_in_flight;
            let subject = errand.subject();
            let costs_a_decode =
                !calls.contains_key(&subject) && !known.lately_served.contains(&subject);
            // Every reader breaks a tie the same way, so that gateways share their decodes.
            let affinity =
                BuildHasherDefault::<DefaultHasher>::new().hash_one((subject, seat.node.key));
            let has_no_copy = keeper != Some(seat.node.key);
            (disgraced_until, !seat.passing, has_no_copy, costs_a_decode, calls.len(), affinity)
        });
    }

    /// How long to wait for one node before asking another as well.
    pub(super) fn hedge_after(&self, errand: Errand) -> Duration {
        let transfer = Duration::from_secs_f64(errand.size_bytes as f64 / SLOWEST_BYTES_PER_S);
        let usual = self.usual[errand.load as usize];
        usual
            .mul_f64(errand.load.hedge_after_usual_times())
            .max(self.min_hedge + transfer)
            .min(MAX_HEDGE)
    }

    /// Whether a call that is late may be hedged now. One that is very late always may.
    pub(super) fn allows_hedge(&mut self, waited: Duration) -> bool {
        let left = self.credit.checked_sub(ANSWERS_PER_HEDGE);
        self.credit = left.unwrap_or(self.credit);
        left.is_some() || waited >= MAX_HEDGE
    }

    pub(super) fn calls_in_flight(&self) -> u32 {
        self.nodes.values().flat_map(|known| known.calls_in_flight.values()).sum()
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

    /// Notes that a node says it is overloaded, and returns whether that is believed. If so, it keeps
    /// its rank and its uploads.
    pub(super) fn believes_overload(&mut self, node: PublicKey, now: Instant) -> bool {
        let known = self.nodes.entry(node).or_default();
        let is_believed = now < *known.overloaded_since.get_or_insert(now) + OVERLOAD_BELIEVED;
        known.overloaded_until = is_believed.then_some(now + OVERLOAD_MEMORY);
        is_believed
    }

    pub(super) fn is_overloaded(&self, node: &PublicKey, now: Instant) -> bool {
        self.nodes.get(node).is_some_and(|known| known.overloaded_until > Some(now))
    }

    pub(super) fn refuses(&self, node: &PublicKey, now: Instant) -> bool {
        self.nodes.get(node).is_some_and(|known| {
            known.unserved >= REFUSING_READS
                && known.disgraced_until.is_some_and(|until| now < until + REFUSAL_MEMORY)
        })
    }

    pub(super) fn served(&mut self, node: PublicKey, errand: Errand, took: Duration) {
        if errand.segment.is_some() {
            let known = self.nodes.entry(node).or_default();
            known.unserved = 0;
            known.overloaded_since = None;
            known.lately_served.retain(|subject| *subject != errand.subject());
            known.lately_served.truncate(SEGMENTS_KEPT - 1);
            known.lately_served.push_front(errand.subject());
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
        let errand = Errand {
            sector: SectorId(0),
            segment: Some(0),
            load: Load::Small,
            size_bytes: 0,
            received_bytes: &<_>::default(),
            prefix: None,
            terms: Terms::default(),
        };
        (0..ANSWERS_PER_HEDGE).for_each(|_| reputations.served(PublicKey([0; 32]), errand, late));
        assert!(reputations.allows_hedge(late) && !reputations.allows_hedge(late));
    }

    #[test]
    fn a_node_is_believed_to_be_overloaded_only_while_it_serves_some_reads() {
        let (mut reputations, began) = (Reputations::new(1 << 20), Instant::now());
        let [honest, withholder] = [0, 1].map(|number| PublicKey([number; 32]));
        let errand = Errand {
            sector: SectorId(0),
            segment: Some(0),
            load: Load::Small,
            size_bytes: 0,
            received_bytes: &<_>::default(),
            prefix: None,
            terms: Terms::default(),
        };
        for now in (0..60).map(|second| began + Duration::from_secs(second)) {
            let is_early = now < began + OVERLOAD_BELIEVED;
            assert!(reputations.believes_overload(honest, now));
            assert_eq!(reputations.believes_overload(withholder, now), is_early);
            reputations.served(honest, errand, MIN_HEDGE);
            assert!(reputations.is_overloaded(&honest, now));
            assert_eq!(reputations.is_overloaded(&withholder, now), is_early);
        }
    }

    #[test]
    fn a_long_reply_is_given_time_to_arrive_before_it_is_hedged() {
        let reputations = Reputations::new(16 << 20);
        let wait = |size_bytes| {
            let sector = SectorId(0);
            reputations.hedge_after(Errand {
                sector,
                segment: None,
                load: Load::Large,
                size_bytes,
                received_bytes: &<_>::default(),
                prefix: None,
                terms: Terms::default(),
            })
        };
        assert!(wait(1 << 20) < MAX_HEDGE / 2 && wait(16 << 20) > MAX_HEDGE * 9 / 10);
    }

    #[test]
    fn a_segment_s_reads_stay_with_the_node_that_has_decoded_it_though_that_is_busier() {
        let seat = |number: u8| SeatInfo {
            replica: protocol::ReplicaId { sector: SectorId(0), number: number.into() },
            node: protocol::Peer { key: PublicKey([number; 32]), address: String::new() },
            commitment: proof::Commitment([0; 32]),
            unsealed: 0,
            passing: true,
            unreadable: <_>::default(),
            placeholders: <_>::default(),
        };
        let seats = [0, 1, 2].map(seat);
        let received_bytes = &AtomicUsize::default();
        let errand = |index| Errand {
            sector: SectorId(0),
            segment: Some(index),
            load: Load::Small,
            size_bytes: 0,
            received_bytes,
            prefix: None,
            terms: Terms::default(),
        };
        let first = |reputations: &Reputations, index| {
            let mut ranked = seats.each_ref();
            reputations.rank(&mut ranked, errand(index), Instant::now());
            ranked[0].node.key
        };
        let [mut ours, another_gateway_s] = [(); 2].map(|()| Reputations::new(1 << 20));
        assert!((0..16).all(|index| first(&ours, index) == first(&another_gateway_s, index)));

        let node = first(&ours, 0);
        ours.call_began(node, errand(1));
        assert_ne!(first(&ours, 0), node);
        ours.served(node, errand(0), MIN_HEDGE);
        assert_eq!(first(&ours, 0), node);
        (2..).take(SEGMENTS_KEPT).for_each(|index| ours.served(node, errand(index), MIN_HEDGE));
        assert_ne!(first(&ours, 0), node);
    }
}
