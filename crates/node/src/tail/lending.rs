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
    /// Free on the ledger, sound on the disk, and with the right seal.
    pub(super) free: Vec<PadId>,
    /// How many more may be lent before the node has as much to seal as it safely can.
    pub(super) headroom: usize,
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
        let unpromised = stock.free.iter().filter(|&&pad| self.holder(pad, now).is_none()).count();
        let promised = self.made.keys().filter_map(|&pad| self.holder(pad, now)).count();
        unpromised.min(stock.headroom.saturating_sub(promised))
    }

    /// Promises a pad, unless there is none that this borrower may have.
    pub(super) fn make(
        &mut self,
        borrower: Borrower,
        stock: &Stock,
        now: Instant,
    ) -> Option<PadId> {
        let free = || stock.free.iter().copied();
        let promised_at = |pad: &PadId| self.made.get(pad).map(|&(_, at)| at);
        let pad = match free().find(|&pad| self.holder(pad, now) == Some(borrower)) {
            Some(promised) => promised,
            // A lapsed promise may still be taken up, so those pads are used last.
            None if self.available(stock, now) > 0 => free().min_by_key(promised_at)?,
            None => {
                let owner = |pad| self.holder(pad, now).map(|holder| holder.owner);
                let counts = free().filter_map(owner).counts();
                let own = counts.get(&borrower.owner).copied().unwrap_or(0);
                let is_fair = |count| own == 0 || count > own + 1;
                let excess =
                    free().filter(|&pad| owner(pad).is_some_and(|it| is_fair(counts[&it])));
                excess.min_by_key(promised_at)?
            }
        };
        self.made.insert(pad, (borrower, now));
        Some(pad)
    }

    fn holder(&self, pad: PadId, now: Instant) -> Option<Borrower> {
        self.made.get(&pad).filter(|(_, at)| now < *at + self.life).map(|&(borrower, _)| borrower)
    }
}
