//! Learning which batches a segment holds. The ledger knows until a window after the seal, and from
//! then on only a decode can tell.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use proof::{Batch, DataRoot, Layout};
use protocol::calls::tails::{BatchList, BatchesOf, ListBatches, ListCertified};
use protocol::{Certified, Contents, Saved, SeatInfo, SectorId};

use super::reputation::{Errand, Load};
use super::{ReadError, Reader};

const LEDGER_TIMEOUT: Duration = Duration::from_secs(2);
const HOLDER_TIMEOUT: Duration = Duration::from_secs(10);

impl Reader {
    /// The batches of one of our own segments that some holder has a genuine certificate for. They
    /// need not be all of its batches.
    pub async fn certified_batches(
        &self,
        sector: SectorId,
        segment: u32,
    ) -> Result<BTreeMap<Batch, Certified<Saved>>, ReadError> {
        let (network, call) = (&self.0.network, ListCertified { sector, segment });
        let info = self.locate(sector).await?;
        let ask =
            async |it: &SeatInfo| network.client().call(&it.node, &call, HOLDER_TIMEOUT).await;
        let replies = join_all(Vec::from_iter(info.holders().map(ask))).await;
        let mut certified = BTreeMap::new();
        for certificate in replies
            .into_iter()
            .flatten()
            .flatten()
            .flat_map(|list| list.into_iter().take(self.segment_bytes() / proof::PAGE_BYTES))
        {
            let saved = &certificate.statement;
            if let Contents::Batch(placed) = saved.contents
                && (saved.sector, saved.owner, placed.segment) == (sector, info.owner, segment)
                && !certified.contains_key(&placed.batch)
                && certificate.is_genuine(&network.genesis().key)
            {
                certified.insert(placed.batch, certificate);
            }
        }
        Ok(certified)
    }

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
        let errand = Errand {
            sector,
            segment: Some(index),
            load: Load::Small,
            size_bytes,
            received_bytes: &<_>::default(),
            prefix: None,
        };
        let call = |_, replica| ListBatches { replica, segment: index };
        match self.race_or_search(errand, call, check).await {
            // The sector's owner can still demand the segment.
            Err(error @ ReadError::Unavailable { .. }) => {
                self.demand(sector, index, |bytes| root.batches(&bytes)).await.ok_or(error)
            }
            listed => listed,
        }
    }
}
