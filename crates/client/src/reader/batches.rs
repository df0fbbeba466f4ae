//! Learning which batches a segment holds. The ledger knows until a window after the seal, and from
//! then on only a decode can tell.

use std::time::Duration;

use proof::{Batch, DataRoot, Layout};
use protocol::SectorId;
use protocol::calls::tails::{BatchList, BatchesOf, ListBatches};

use super::reputation::{Errand, Load};
use super::{ReadError, Reader};

const LEDGER_TIMEOUT: Duration = Duration::from_secs(2);

impl Reader {
    /// The batches of a sealed segment, in order, checked against its data root.
    pub async fn batches(
        &self,
        sector: SectorId,
        index: u32,
        root: DataRoot,
    ) -> Result<Vec<Batch>, ReadError> {
        let network = &self.0.network;
        let layout = Layout::new(self.segment_bytes()).map_err(|_| ReadError::OutOfRange)?;
        let on_ledger = network.ask(&BatchesOf { sector, segment: index }, LEDGER_TIMEOUT).await;
        if let Ok(Some(saved)) = on_ledger
            && layout.data_root(&saved.batches) == root
        {
            return Ok(saved.batches);
        }
        let check = |list: BatchList| list.check(&layout, root);
        let size_bytes = layout.pages() as usize * size_of::<Batch>();
        let errand = Errand { sector, segment: Some(index), load: Load::Small, size_bytes };
        let call = |_, replica| ListBatches { replica, segment: index };
        match self.race_or_search(errand, call, check).await {
            // The sector's owner can still demand the segment.
            Err(error @ ReadError::Unavailable { .. }) => {
                self.or_demand(Err(error), sector, index, |bytes| root.batches(&bytes)).await
            }
            listed => listed,
        }
    }
}
