//! Lanes that have not closed, and the verifiers' journals.

use std::collections::BTreeSet;
use std::sync::Arc;

use proof::{Batch, Commitment};
use protocol::{Chain, Credits, LaneTerms, REPLICAS, StoredBatch, Tick};
use serde::{Deserialize, Serialize};

use super::Requester;

/// A lane that is open or frozen.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lane {
    /// What opening it fixed.
    pub terms: Arc<LaneTerms>,
    /// The batches that the ledger has.
    pub chain: Chain,
    /// Whether verifiers are asked for their tips.
    pub is_frozen: bool,
    /// The verifiers whose tips have been counted.
    pub(crate) tips: BTreeSet<usize>,
    /// Those that have lost their journals since it opened.
    pub(crate) excluded: BTreeSet<usize>,
    /// Those that have shown a false lock certificate. Their votes are not checked again.
    pub(crate) forgers: BTreeSet<usize>,
    /// By node: the verifiers that have seen a false copy of its making.
    pub(crate) accusers: [BTreeSet<usize>; REPLICAS],
    /// From when too few verifiers can give a tip.
    pub(crate) stranded: Option<Stranded>,
    /// Whether its sector closes with it.
    pub(crate) ends_sector: bool,
    /// A demand for its segment, which waits for the close.
    pub(crate) demand: Option<Requester>,
    /// What is left of the prepaid fees for batches.
    pub(crate) fees: Credits,
    /// Until its first batch.
    pub(crate) unused: Option<Unused>,
}

/// A lane that waits for its nodes' lists in place of the verifiers' tips.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stranded {
    pub(crate) since: Tick,
    /// By seat.
    pub(crate) lists: [Option<Arc<[ListedBatch]>>; REPLICAS],
}

/// A [`StoredBatch`] as the ledger keeps it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ListedBatch {
    pub(crate) batch: Batch,
    pub(crate) commitment: Commitment,
    pub(crate) reached: Reached,
}

/// How far a listed batch has come. Rules 10 stored [`StoredBatch::is_unopened`] in this place, so the
/// order is that of `false` and `true`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Reached {
    MaybeOpened,
    Unopened,
    /// A lock certificate shows that its owner and all three nodes signed for it.
    Locked,
}

impl From<&StoredBatch> for ListedBatch {
    fn from(&StoredBatch { batch, commitment, is_unopened }: &StoredBatch) -> Self {
        let reached = if is_unopened { Reached::Unopened } else { Reached::MaybeOpened };
        Self { batch, commitment, reached }
    }
}

/// What is held in escrow for a lane that has no batch yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unused {
    /// The price of the segment's term.
    pub(crate) price: Credits,
    /// What is held besides, because pads are short. The treasury gets it at the first batch.
    pub(crate) surcharge: Credits,
    /// The rent for [`protocol::Profile::lane_rent_ticks`], which end at `expires`.
    pub(crate) rent: Credits,
    pub(crate) expires: Tick,
}

impl Unused {
    pub(crate) fn held(&self) -> Credits {
        self.price + self.surcharge + self.rent
    }
}

impl Lane {
    /// Whether the tip of the verifier in this seat has been counted.
    pub fn has_tip(&self, seat: usize) -> bool {
        self.tips.contains(&seat)
    }

    /// Whether the verifier in this seat must neither vote nor give a tip.
    pub fn excludes(&self, seat: usize) -> bool {
        self.excluded.contains(&seat)
    }
}

/// The journal in which a verifier records its votes in lanes.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Journal {
    pub(crate) id: u64,
    /// Replacing it freezes every lane, so a liar must not be able to do that often.
    pub(crate) replaceable_from: Tick,
}
