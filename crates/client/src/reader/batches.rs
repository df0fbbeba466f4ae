//! Learning which batches a segment holds. The ledger knows until a window after the seal, and from
//! then on only a decode can tell.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use proof::{Batch, DataRoot, Layout};
use protocol::calls::node::NodeError;
use protocol::calls::tails::{BatchList, BatchesOf, ListBatches, ListCertified, ListHeaders};
use protocol::{
    BatchHeader, Call, Certified, ChainHash, Contents, LaneId, Peer, Saved, SectorId, SectorInfo,
};

use super::reputation::{Errand, Load, Terms};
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
        let mut certified = BTreeMap::new();
        for certificate in self.ask_holders(&info, &call).await {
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

    /// The first batches of one of our own complete segments, by the headers that its holders have kept.
    pub async fn first_batches(
        &self,
        lane: LaneId,
        root: DataRoot,
    ) -> Result<Vec<Batch>, ReadError> {
        let (network, info) = (&self.0.network, self.locate(lane.sector).await?);
        let layout = Layout::new(self.segment_bytes()).map_err(|_| ReadError::OutOfRange)?;
        let mut headers = BTreeMap::new();
        for signed in self.ask_holders(&info, &ListHeaders(lane)).await {
            let header = signed.statement;
            if (signed.author, header.lane) == (info.owner, lane)
                && !headers.contains_key(&header.index)
                && signed.is_genuine(&network.genesis().key)
            {
                headers.insert(header.index, header);
            }
        }
        Ok(saved_prefix(headers.into_values(), &layout, root))
    }

    /// What each holder, and each node that has left, lists for the batches of a segment.
    async fn ask_holders<T>(
        &self,
        info: &SectorInfo,
        call: &impl Call<Reply = Result<Vec<T>, NodeError>>,
    ) -> Vec<T> {
        let nodes = info.holders().map(|it| it.node.clone()).chain(self.0.departed.last_listed());
        let nodes = Vec::from_iter(nodes);
        let ask = |node: Peer| async move {
            self.0.network.client().call(&node, call, HOLDER_TIMEOUT).await
        };
        let lists = join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().flatten();
        lists
            .flat_map(|list| list.into_iter().take(self.segment_bytes() / proof::PAGE_BYTES))
            .collect()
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
            terms: Terms::default(),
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

/// Those batches of these headers that are certain to be in the segment with this root.
///
/// An owner signs one chain in a lane, and the segment is a prefix of it. So if no prefix of what is
/// here gives the root, the segment goes on beyond all of it.
fn saved_prefix(
    headers: impl Iterator<Item = BatchHeader>,
    layout: &Layout,
    root: DataRoot,
) -> Vec<Batch> {
    let (mut batches, mut parent) = (Vec::new(), ChainHash::START);
    for header in headers {
        if header.parent != parent {
            break;
        }
        parent = header.hash();
        batches.push(header.batch);
        if layout.data_root(&batches) == root {
            break;
        }
    }
    batches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_choice_of_headers_passes_off_a_batch_that_its_lane_left_out() {
        let (layout, mut parent) = (Layout::new(64 << 10).unwrap(), ChainHash::START);
        let headers = [0, 1, 2].map(|index| {
            let batch = Batch { first_page: index, pages: 1, hash: DataRoot([index as u8; 32]) };
            let lane = LaneId { sector: SectorId(0), segment: 0 };
            let header = BatchHeader { lane, index, parent, batch, is_last: false };
            parent = header.hash();
            header
        });
        let saved = [headers[0].batch, headers[1].batch];
        let cases: [(&[usize], usize); 5] =
            [(&[0], 1), (&[0, 1, 2], 2), (&[0, 2], 1), (&[1, 2], 0), (&[2], 0)];
        for (shown, count) in cases {
            let shown = shown.iter().map(|&index| headers[index]);
            assert_eq!(saved_prefix(shown, &layout, layout.data_root(&saved)), saved[..count]);
        }
    }
}
