//! Which free pad to use for a new segment. There are no clocks here.
//!
//! Only the ledger lends a pad. Between the node's signature and the owner's append the pad is merely
//! *promised*, so that two segments do not name the same one. An owner that never appends pays
//! nothing, so its promises must hold up nobody: they lapse, and go to owners that have fewer.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use itertools::Itertools;
use protocol::{PadId, PublicKey, ReplicaId};

/// A segment that needs a pad.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Borrower {
    pub(super) owner: PublicKey,
    pub(super) replica: ReplicaId,
    pub(super) segment: u32,
}

/// The pads that could be promised.
#[derive(Debug, Default)]
pub(super) struct Stock {
    /// Free on the ledger, sound on the disk, and with the right seal, in the order of their numbers.
    pub(super) free: Vec<PadId>,
    /// How many more may be lent before the node has as much to seal as it safely can.
    pub(super) headroom: usize,
}

impl Stock {
    /// The only pads that may be promised. A signature outlives its promise, so an owner could
    /// otherwise collect one for every pad, and have them all lent at once.
    fn rationed(&self) -> impl Iterator<Item = PadId> {
        self.free.iter().copied().take(self.headroom)
    }
}

#[derive(Debug)]
pub(super) struct Promises {
    life: Duration,
    made: HashMap<PadId, (Borrower, Instant)>,
}

impl Promises {
    pub(super) fn new(life: Duration) -> Self {
        Self { life, made: HashMap::new() }
    }

    /// Forgets the promises of pads that are no longer free.
    pub(super) fn retain(&mut self, is_free: impl Fn(PadId) -> bool) {
        self.made.retain(|&pad, _| is_free(pad));
    }

    /// How many pads could be promised without taking one from somebody else.
    pub(super) fn available(&self, stock: &Stock, now: Instant) -> usize {
        let unpromised = stock.rationed().filter(|&pad| self.holder(pad, now).is_none()).count();
        let promised = self.made.keys().filter_map(|&pad| self.holder(pad, now)).count();
        unpromised.min(stock.headroom.saturating_sub(promised))
    }

    /// How many this owner could be promised, with its share of those that others hold. A gateway
    /// sends nothing to a node that offers it none, so a hoard must not hide that share.
    pub(super) fn available_to(&self, owner: PublicKey, stock: &Stock, now: Instant) -> usize {
        let mut counts = self.counts(stock, now);
        let before = counts.remove(&owner).unwrap_or(0);
        let mut own = before + self.available(stock, now);
        while let Some(most) = counts.values_mut().max().filter(|most| may_take(own, **most)) {
            *most -= 1;
            own += 1;
        }
        own - before
    }

    /// Promises a pad, unless there is none that this borrower may have.
    pub(super) fn make(
        &mut self,
        borrower: Borrower,
        stock: &Stock,
        now: Instant,
    ) -> Option<PadId> {
        let promised_at = |pad: &PadId| self.made.get(pad).map(|&(_, at)| at);
        let pad = match stock.rationed().find(|&pad| self.holder(pad, now) == Some(borrower)) {
            Some(promised) => promised,
            // A lapsed promise may still be taken up, so those pads are used last.
            None if self.available(stock, now) > 0 => stock.rationed().min_by_key(promised_at)?,
            None => {
                let counts = self.counts(stock, now);
                let own = counts.get(&borrower.owner).copied().unwrap_or(0);
                let is_excess = |&pad: &PadId| {
                    self.holder(pad, now).is_some_and(|it| may_take(own, counts[&it.owner]))
                };
                stock.rationed().filter(is_excess).min_by_key(promised_at)?
            }
        };
        self.made.insert(pad, (borrower, now));
        Some(pad)
    }

    /// How many pads are promised to each owner.
    fn counts(&self, stock: &Stock, now: Instant) -> HashMap<PublicKey, usize> {
        stock.rationed().filter_map(|pad| Some(self.holder(pad, now)?.owner)).counts()
    }

    fn holder(&self, pad: PadId, now: Instant) -> Option<Borrower> {
        self.made.get(&pad).filter(|(_, at)| now < *at + self.life).map(|&(borrower, _)| borrower)
    }
}

/// Whether an owner with so many promises may take one from an owner with so many.
fn may_take(own: usize, theirs: usize) -> bool {
    theirs > own + 1 || (own == 0 && theirs > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFE: Duration = Duration::from_secs(3);

    fn borrower(owner: u8, segment: u32) -> Borrower {
        Borrower { owner: PublicKey([owner; 32]), replica: ReplicaId::FIRST, segment }
    }

    fn stock(pads: u32, headroom: usize) -> Stock {
        Stock { free: (0..pads).map(PadId).collect(), headroom }
    }

    #[test]
    fn each_segment_gets_a_pad_of_its_own_and_a_retry_gets_the_same_one() {
        let now = Instant::now();
        let mut promises = Promises::new(LIFE);
        let pads = [0, 1, 0, 2].map(|it| promises.make(borrower(1, it), &stock(2, 9), now));
        assert_eq!(pads, [Some(PadId(0)), Some(PadId(1)), Some(PadId(0)), None]);
    }

    #[test]
    fn no_more_are_promised_than_can_be_sealed_until_a_promise_lapses() {
        let now = Instant::now();
        let mut promises = Promises::new(LIFE);
        assert_eq!(promises.make(borrower(1, 0), &stock(5, 0), now), None);
        assert_eq!(promises.make(borrower(1, 0), &stock(5, 1), now), Some(PadId(0)));
        assert_eq!(promises.make(borrower(1, 1), &stock(5, 1), now), None);
        assert_eq!(promises.make(borrower(1, 1), &stock(5, 1), now + LIFE), Some(PadId(0)));

        // Where there is a choice, a pad whose promise has lapsed goes last.
        let mut promises = Promises::new(LIFE);
        assert_eq!(promises.make(borrower(1, 0), &stock(5, 2), now), Some(PadId(0)));
        assert_eq!(promises.make(borrower(1, 1), &stock(5, 2), now + LIFE), Some(PadId(1)));
    }

    /// A signature outlives its promise, and the ledger lends any free pad that one names.
    #[test]
    fn hoarded_signatures_name_no_more_pads_than_can_be_sealed() {
        let start = Instant::now();
        let mut promises = Promises::new(LIFE);
        let promise = |it| promises.make(borrower(1, it), &stock(9, 2), start + LIFE * it);
        assert_eq!((0..20).filter_map(promise).unique().count(), 2);
    }

    #[test]
    fn an_owner_that_hoards_promises_cannot_keep_another_from_its_half() {
        let now = Instant::now();
        let mut promises = Promises::new(LIFE);
        let stock = stock(6, 6);
        let mut take_all = |owner, segments: std::ops::Range<u32>| {
            let offered = promises.available_to(PublicKey([owner; 32]), &stock, now);
            let pads = segments.filter_map(|it| promises.make(borrower(owner, it), &stock, now));
            assert_eq!(pads.count(), offered);
            offered
        };
        assert_eq!([take_all(1, 0..9), take_all(2, 0..9), take_all(1, 10..19)], [6, 3, 0]);
    }
}
