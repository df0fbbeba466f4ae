//! What is left of a lost segment. A disk that was backed up while a shared segment was filling has
//! that segment's first batches, and serves them although it cannot serve the segment.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use daemon::Cache;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use net::{Encoded, Patience, Progress};
use proof::{Batch, CHUNK_BYTES, DataRoot};
use protocol::calls::node::{ListHeldRoots, NodeError, Read};
use protocol::calls::question::Locate;
use protocol::calls::tails::DataRootsOf;
use protocol::{
    Grant, Peer, PlacedPiece, PublicKey, ReplicaId, SectorId, SegmentSet, Signature, Signed,
};
use tokio::time::{Instant, sleep};

use crate::{Network, NoAnswer};

const LIST_TIMEOUT: Duration = Duration::from_secs(5);
/// Most holders of a lost segment are gone, so they are waited for only a few times in a window.
const LISTS_PER_WINDOW: u32 = 8;
const READ_PATIENCE: Patience =
    Patience { silence: Duration::from_secs(15), least_bytes_per_s: 16 << 10 };
const BUSY_PAUSE: Duration = Duration::from_millis(200);
/// Room for a proof and framing.
const SPARE_REPLY_BYTES: usize = 64 << 10;

/// A piece of a file in a shared segment, with the owner's leave to read its ciphertext.
#[derive(Debug, Clone)]
pub(super) struct SharedPiece {
    pub(super) segment: u32,
    batch: Batch,
    chunks: Range<u32>,
    grant: Signature,
}

/// Asks holders directly. A [`Reader`](crate::Reader) would pay verifiers to fetch the lost segment,
/// and think the worse of every node that lacks it.
pub(super) struct Remnants {
    network: Network,
    timeout: Duration,
    holders: Cache<SectorId, Result<Arc<[Holder]>, NoAnswer>>,
}

/// A holder that answers.
struct Holder {
    node: Peer,
    replica: ReplicaId,
    owner: PublicKey,
    /// The segments that it has sealed as the ledger has them, even as placeholders.
    whole: SegmentSet,
}

impl SharedPiece {
    /// `None` if its batch fills a segment.
    pub(super) fn of(placed: &PlacedPiece, segment_bytes: usize) -> Option<Self> {
        let place = &placed.proof.place;
        let batch = place.batch(placed.batch, segment_bytes);
        (batch.size_bytes() < segment_bytes).then(|| Self {
            segment: place.index,
            batch,
            chunks: placed.piece.chunks(),
            grant: placed.proof.grant,
        })
    }
}

impl Remnants {
    pub(super) fn new(network: Network, timeout: Duration) -> Self {
        let holders = Cache::new(network.genesis().profile.window() / LISTS_PER_WINDOW);
        Self { network, timeout, holders }
    }

    /// Whether some holder serves each of these pieces, with bytes that match their batch's hash.
    pub(super) async fn include(
        &self,
        sector: SectorId,
        pieces: Vec<&SharedPiece>,
    ) -> Result<bool, NoAnswer> {
        let holders = self.holders.get(sector, self.find_holders(sector)).await?;
        for piece in pieces {
            let reads = FuturesUnordered::new();
            for holder in holders.iter() {
                // Such a copy serves all or nothing, and verifiers have failed to read it.
                if !holder.whole.contains(piece.segment) {
                    reads.push(self.serves(holder, piece));
                }
            }
            if !reads.any(std::future::ready).await {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn find_holders(&self, sector: SectorId) -> Result<Arc<[Holder]>, NoAnswer> {
        let Some(info) = self.network.ask(&Locate(sector), self.timeout).await? else {
            return Ok(Arc::default());
        };
        let roots =
            &self.network.ask(&DataRootsOf(sector), self.timeout).await?.unwrap_or_default();
        let mut lists = Vec::new();
        for seat in info.holders() {
            let (node, list) = (seat.node.clone(), ListHeldRoots { replica: seat.replica });
            lists.push(async move {
                let sealed = self.network.client().call(&node, &list, LIST_TIMEOUT).await.ok()?;
                let whole = whole_segments(&sealed, roots);
                Some(Holder { node, replica: list.replica, owner: info.owner, whole })
            });
        }
        Ok(join_all(lists).await.into_iter().flatten().collect())
    }

    async fn serves(&self, holder: &Holder, piece: &SharedPiece) -> bool {
        let &SharedPiece { segment, batch, ref chunks, grant: signature } = piece;
        let statement = Grant { batch: batch.hash, chunks: chunks.clone() };
        let read = Encoded::new(&Read {
            replica: holder.replica,
            segment,
            batch: Some(batch),
            chunks: chunks.clone(),
            grant: Some(Signed { author: holder.owner, statement, signature }),
        });
        let most_bytes = chunks.len() * CHUNK_BYTES + SPARE_REPLY_BYTES;
        let client = self.network.client().reading_at_most(most_bytes);
        let give_up_at = Instant::now() + self.timeout;
        loop {
            let progress = Progress::default();
            match client.call_patiently(&holder.node, &read, READ_PATIENCE, &progress).await {
                Ok(Ok(got)) => {
                    let size_bytes = batch.size_bytes();
                    let checked =
                        got.proof.verify(&batch.hash, size_bytes, chunks.clone(), &got.bytes);
                    return checked.is_ok();
                }
                Ok(Err(NodeError::Busy)) | Err(net::Error::Refused(net::Refusal::Busy))
                    if Instant::now() < give_up_at => {}
                _ => return false,
            }
            sleep(BUSY_PAUSE).await;
        }
    }
}

/// A node that has followed an earlier restore of the ledger may have sealed fewer of a segment's batches.
fn whole_segments(sealed: &[Option<DataRoot>], on_ledger: &[DataRoot]) -> SegmentSet {
    let pairs = (0..).zip(sealed.iter().zip(on_ledger));
    pairs.filter(|(_, (held, root))| held.as_ref() == Some(root)).map(|(index, _)| index).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_that_is_sealed_under_another_root_may_be_a_remnant() {
        let [first, second, third, shorter] = [1, 2, 3, 4].map(|byte| DataRoot([byte; 32]));
        let whole = whole_segments(&[Some(first), Some(shorter), None], &[first, second, third]);
        assert_eq!(whole, SegmentSet::only(0));
    }
}
