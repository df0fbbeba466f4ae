//! Streaming a range of a file.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, stream};
use proof::CHUNK_BYTES;
use protocol::{Claim, FileKey, Grant, PlacedPiece, Signature};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;

use super::{ReadError, Reader, Span};

/// Enough to keep a node's decode off the path of a 300 MB/s stream.
const PIECES_AHEAD: usize = 16;

/// What is wanted of one piece.
struct Slice {
    span: Span,
    grant: (Grant, Signature),
    key: FileKey,
    piece_number: usize,
    /// Counted from the start of the piece.
    wanted_bytes: Range<u32>,
}

type Fetch = AbortOnDropHandle<Result<Bytes, ReadError>>;

struct Download {
    reader: Reader,
    read_ahead_bytes: Arc<Semaphore>,
    to_fetch: VecDeque<Slice>,
    fetching: VecDeque<(Fetch, Option<OwnedSemaphorePermit>)>,
}

impl Reader {
    /// A range of a file, in order, ending at the first error. It trusts the claim, so check a
    /// receipt from anyone else with [`crate::verify`] first.
    pub fn read(
        &self,
        claim: &Claim,
        range: Range<u64>,
    ) -> impl Stream<Item = Result<Bytes, ReadError>> + Send + use<> {
        self.read_within(claim, range, self.0.read_ahead_bytes.clone())
    }

    /// The same, with a budget for reading ahead other than the one that all other reads share.
    pub fn read_within(
        &self,
        claim: &Claim,
        range: Range<u64>,
        read_ahead_bytes: Arc<Semaphore>,
    ) -> impl Stream<Item = Result<Bytes, ReadError>> + Send + use<> {
        let download = slices(claim, range, self.segment_bytes()).map(|to_fetch| Download {
            reader: self.clone(),
            read_ahead_bytes,
            to_fetch,
            fetching: VecDeque::new(),
        });
        stream::try_unfold(download, |download| async move {
            let mut download = download?;
            Ok(download.next().await?.map(|bytes| (bytes, Ok(download))))
        })
    }

    async fn fetch(self, slice: Slice) -> Result<Bytes, ReadError> {
        let chunks = self.granted_chunks(&slice.span, Some(&slice.grant)).await?;
        let skipped = slice.wanted_bytes.start as usize % CHUNK_BYTES;
        let mut bytes = Vec::from(chunks.bytes.slice(skipped..skipped + slice.wanted_bytes.len()));
        slice.key.apply(slice.piece_number, slice.wanted_bytes.start, &mut bytes);
        Ok(bytes.into())
    }
}

impl Download {
    async fn next(&mut self) -> Result<Option<Bytes>, ReadError> {
        self.fetch_ahead();
        let Some((fetch, _room)) = self.fetching.pop_front() else { return Ok(None) };
        fetch.await.expect("a fetch neither panics nor is cancelled while awaited").map(Some)
    }

    /// The next piece needs no leave, so consumers who stall can only cost others their read-ahead.
    fn fetch_ahead(&mut self) {
        while self.fetching.len() < PIECES_AHEAD {
            let Some(slice) = self.to_fetch.pop_front() else { break };
            let budget = self.read_ahead_bytes.clone();
            let room = budget.try_acquire_many_owned(slice.wanted_bytes.len() as u32).ok();
            if room.is_none() && !self.fetching.is_empty() {
                self.to_fetch.push_front(slice);
                break;
            }
            let fetch = tokio::spawn(self.reader.clone().fetch(slice));
            self.fetching.push_back((AbortOnDropHandle::new(fetch), room));
        }
    }
}

fn slices(
    claim: &Claim,
    range: Range<u64>,
    segment_bytes: usize,
) -> Result<VecDeque<Slice>, ReadError> {
    if range.start > range.end || range.end > claim.entry.size_bytes() {
        return Err(ReadError::OutOfRange);
    }
    let (mut slices, mut start) = (VecDeque::new(), 0);
    for placed in claim.placed_pieces() {
        let size_bytes = u64::from(placed.piece.size_bytes);
        let within = |offset: u64| offset.saturating_sub(start).min(size_bytes) as u32;
        let wanted_bytes = within(range.start)..within(range.end);
        if !wanted_bytes.is_empty() {
            slices.push_back(slice(&placed, wanted_bytes, segment_bytes));
        }
        start += size_bytes;
    }
    if start < range.end { Err(ReadError::OutOfRange) } else { Ok(slices) }
}

fn slice(placed: &PlacedPiece, wanted_bytes: Range<u32>, segment_bytes: usize) -> Slice {
    let chunk = |count: u32| placed.piece.first_chunk.saturating_add(count);
    let chunks = chunk(wanted_bytes.start / CHUNK_BYTES as u32)
        ..chunk(wanted_bytes.end.div_ceil(CHUNK_BYTES as u32));
    let (place, root) = (&placed.proof.place, placed.batch);
    Slice {
        span: Span {
            sector: place.sector,
            index: place.index,
            batch: place.batch(root, segment_bytes),
            chunks,
        },
        grant: (Grant { batch: root, chunks: placed.piece.chunks() }, placed.proof.grant),
        key: placed.part.key,
        piece_number: placed.number,
        wanted_bytes,
    }
}
