//! Answers about pads, batches and tails.

use proof::DataRoot;
use protocol::Saved;
use protocol::calls::tails::{
    BatchesOf, CertifyBatch, DataRootsOf, SegmentBatches, Tails, TailsOf, Uncertified,
};

use super::Answers;
use crate::Ledger;

impl Ledger {
    /// What the network certifies for a batch: nothing yet, saved, or never.
    pub fn saved_batch(&self, asked: &CertifyBatch) -> Option<Result<Saved, Uncertified>> {
        self.is_closed(asked.sector).then_some(Err(Uncertified::Refused))
    }
}

impl Answers<TailsOf> for Ledger {
    fn answer(&self, asked: &TailsOf) -> Option<Tails> {
        (asked.known != Some(0)).then(Tails::default)
    }
}

impl Answers<BatchesOf> for Ledger {
    fn answer(&self, _: &BatchesOf) -> Option<Option<SegmentBatches>> {
        Some(None)
    }
}

impl Answers<DataRootsOf> for Ledger {
    fn answer(&self, _: &DataRootsOf) -> Option<Option<Vec<DataRoot>>> {
        Some(None)
    }
}
