//! Streaming a range of a file.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use daemon::lock;
use futures::future::join_all;
use futures::{FutureExt, Stream, stream};
use proof::CHUNK_BYTES;
use protocol::{Claim, FileKey, Grant, PlacedPiece, Signature};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::cache::{Fetch, ReadCache, SliceId};
use super::prefix::Checked;
use super::race::FIRST_RATE_INTERVAL;
use super::reputation::Terms;
use super::{ONE_ROUND_TRIP_BYTES, ReadError, Reader, Span};

/// Enough to keep a node's decode off the path of a 300 MB/s stream.
const SLICES_AHEAD: usize = 16;
/// A slice that arrives within seconds is passed on whole. So the start of a long read is a
/// slice of its own, which shares a decode with the next and arrives in one round trip.
const FIRST_SLICE_BYTES: u32 = 64 << 10;
/// More than this takes a millisecond to decrypt, which would hold up other tasks.
const INLINE_BYTES: usize = 1 << 20;

/// How a file is read.
#[derive(Clone, Default)]
pub struct ReadOptions {
    /// A budget for reading ahead, other than the one that all other reads share.
    pub read_ahead_bytes: Option<Arc<Semaphore>>,
    /// With a cache, a read that succeeds does not show that any node still has the file.
    // Off by default for that reason. Pass one to serve the same files often, as a gateway does.
    // With it and the other changes made then, a popular file's p99 fell from 0.37 s to 0.012 s, in
    // one run on a busy machine. See journal/reading-real-bytes.md.
    pub cache: Option<Arc<ReadCache>>,
    /// Whether a read whose nodes are overloaded fails within seconds, if it has not begun and many wait.
    // Off by default, since the caller must then try again. A gateway sets it, because its clients do.
    // See journal/reads-under-overload.md.
    pub may_be_refused: bool,
    /// Whether nodes may serve it from their unsealed copies, which spares them a decode.
    // Off by default, so that no check can rest on a copy. Set it where only the bytes matter.
    // See journal/unsealed-copies.md.
    pub may_be_unsealed: bool,
}

impl ReadOptions {
    fn terms_for(&self, slice: &Slice) -> Terms {
        Terms {
            is_for_lab: self.may_be_refused || self.may_be_unsealed,
            may_be_refused: self.may_be_refused && slice.offset_bytes == 0,
            may_be_unsealed: self.may_be_unsealed,
        }
    }
}

/// What is wanted of one piece.
#[derive(Clone)]
struct Slice {
    span: Span,
    grant: (Grant, Signature),
    key: FileKey,
    piece_number: usize,
    /// Counted from the start of the piece.
    wanted_bytes: Range<u32>,
    /// How many bytes of the read come before it.
    offset_bytes: u64,
}

struct Fetching {
    slice: Slice,
    whole: AbortOnDropHandle<Result<Bytes, ReadError>>,
    checked: Arc<Checked>,
    /// How much of what is wanted has been passed on.
    passed_bytes: usize,
    /// Its part of the budget.
    _room: Option<OwnedSemaphorePermit>,
}

struct Download {
    reader: Reader,
    options: ReadOptions,
    to_fetch: VecDeque<Slice>,
    fetching: VecDeque<Fetching>,
}

impl Reader {
    /// A range of a file, in order, ending at the first error. It trusts the claim, so check a
    /// receipt from anyone else with [`crate::verify`] first.
    pub fn read(
        &self,
        claim: &Claim,
        range: Range<u64>,
    ) -> impl Stream<Item = Result<Bytes, ReadError>> + Send + use<> {
        self.read_with(claim, range, ReadOptions::default())
    }

    /// The same, with options.
    pub fn read_with(
        &self,
        claim: &Claim,
        range: Range<u64>,
        options: ReadOptions,
    ) -> impl Stream<Item = Result<Bytes, ReadError>> + Send + use<> {
        let download = slices(claim, range, self.segment_bytes()).map(|to_fetch| Download {
            reader: self.clone(),
            options,
            to_fetch,
            fetching: VecDeque::new(),
        });
        stream::try_unfold(download, |download| async move {
            let mut download = download?;
            Ok(download.next().await?.map(|bytes| (bytes, Ok(download))))
        })
    }

    /// Brings as much of a file into a cache as that would keep of it. A failure is left for the
    /// read that follows to find.
    pub async fn prefetch(&self, claim: &Claim, cache: &Arc<ReadCache>) {
        let all = slices(claim, 0..claim.entry.size_bytes(), self.segment_bytes());
        let kept = all.into_iter().flatten().take_while(|slice| slice.is_kept_by(cache));
        let terms = Terms { is_for_lab: true, may_be_refused: false, may_be_unsealed: true };
        join_all(kept.map(|slice| self.clone().fetch(slice, Some(cache.clone()), terms).1)).await;
    }

    fn fetch(
        self,
        slice: Slice,
        cache: Option<Arc<ReadCache>>,
        terms: Terms,
    ) -> (Arc<Checked>, Fetch) {
        let (cache, id) = (cache.filter(|cache| slice.is_kept_by(cache)), slice.id());
        let checked = Arc::<Checked>::default();
        let fetch = (checked.clone(), self.fetch_from_nodes(slice, checked, terms).boxed());
        match cache {
            Some(cache) => cache.get_or_fetch(id, fetch),
            None => fetch,
        }
    }

    async fn fetch_from_nodes(
        self,
        slice: Slice,
        checked: Arc<Checked>,
        terms: Terms,
    ) -> Result<Bytes, ReadError> {
        let chunks = self.granted_chunks(&slice.span, Some(&slice.grant), &checked, terms).await?;
        let is_long = chunks.bytes.len() > INLINE_BYTES;
        let decrypt = move || slice.decrypt(&chunks.bytes, 0);
        Ok(if is_long { daemon::blocking(decrypt).await } else { decrypt() })
    }
}

impl Slice {
    /// What is wanted of the span's first `chunks`, less the first `passed_bytes` of that.
    fn decrypt(&self, chunks: &[u8], passed_bytes: usize) -> Bytes {
        let wanted = &chunks[self.wanted_bytes.start as usize % CHUNK_BYTES..];
        let mut bytes = wanted[passed_bytes..wanted.len().min(self.wanted_bytes.len())].to_vec();
        self.key.apply(
            self.piece_number,
            self.wanted_bytes.start + passed_bytes as u32,
            &mut bytes,
        );
        bytes.into()
    }

    /// Keeps about the first `most_bytes`, and returns the rest if there is any.
    fn split_off(&mut self, most_bytes: usize) -> Option<Self> {
        if self.wanted_bytes.len() <= most_bytes {
            return None;
        }
        let chunks = (most_bytes / CHUNK_BYTES) as u32;
        let split = (self.wanted_bytes.start / CHUNK_BYTES as u32 + chunks) * CHUNK_BYTES as u32;
        let mut rest = self.clone();
        self.span.chunks.end = self.span.chunks.start.saturating_add(chunks);
        self.wanted_bytes.end = split;
        rest.span.chunks.start = self.span.chunks.end;
        rest.wanted_bytes.start = split;
        rest.offset_bytes += self.wanted_bytes.len() as u64;
        Some(rest)
    }

    fn is_kept_by(&self, cache: &ReadCache) -> bool {
        self.offset_bytes + self.wanted_bytes.len() as u64 <= cache.max_read_bytes()
    }

    fn id(&self) -> SliceId {
        SliceId {
            batch: self.span.batch.hash,
            chunks: self.span.chunks.clone(),
            key: self.key.0,
            piece_number: self.piece_number,
            wanted_bytes: self.wanted_bytes.clone(),
        }
    }
}

impl Download {
    async fn next(&mut self) -> Result<Option<Bytes>, ReadError> {
        // The first replies show how fast the link is long before they end.
        let mut pause = FIRST_RATE_INTERVAL / 2;
        loop {
            self.fetch_ahead();
            if self.to_fetch.is_empty() {
                return self.next_of_head().await;
            }
            if let Ok(next) = timeout(pause, self.next_of_head()).await {
                return next;
            }
            pause += pause / 4;
        }
    }

    /// Dropping it loses nothing.
    async fn next_of_head(&mut self) -> Result<Option<Bytes>, ReadError> {
        let Some(head) = self.fetching.front_mut() else { return Ok(None) };
        let Fetching { slice, whole, checked, passed_bytes, .. } = head;
        let seen_bytes = slice.wanted_bytes.start as usize % CHUNK_BYTES + *passed_bytes;
        let more = async {
            let mut checked = checked.subscribe();
            let longer = checked.wait_for(|it| it.iter().any(|it| it.bytes.len() > seen_bytes));
            Some(slice.decrypt(&longer.await.ok()?.as_ref()?.bytes, *passed_bytes))
        };
        tokio::select! {
            biased;
            whole = whole => {
                let whole = whole.expect("a fetch neither panics nor is cancelled while awaited");
                let rest = whole?.slice(*passed_bytes..);
                self.fetching.pop_front();
                Ok(Some(rest))
            }
            Some(more) = more => {
                *passed_bytes += more.len();
                Ok(Some(more))
            }
        }
    }

    /// The next slice needs no leave, so consumers who stall can only cost others their read-ahead.
    fn fetch_ahead(&mut self) {
        let shared_budget = &self.reader.0.read_ahead_bytes;
        let budget = self.options.read_ahead_bytes.as_ref().unwrap_or(shared_budget);
        let (slice_bytes, ahead_bytes) = {
            let link = lock(&self.reader.0.link);
            (link.slice_bytes(Instant::now()), link.ahead_bytes(Instant::now()))
        };
        while self.fetching.len() < SLICES_AHEAD {
            let Some(mut slice) = self.to_fetch.pop_front() else { break };
            if let Some(rest) = slice.split_off(slice_bytes) {
                self.to_fetch.push_front(rest);
            }
            let size_bytes = slice.wanted_bytes.len();
            let unfinished = self.fetching.iter().filter(|it| !it.whole.is_finished());
            let fits = unfinished.map(|it| it.slice.wanted_bytes.len()).sum::<usize>() + size_bytes
                <= ahead_bytes;
            let room = fits.then(|| budget.clone().try_acquire_many_owned(size_bytes as u32).ok());
            let room = room.flatten();
            if room.is_none() && !self.fetching.is_empty() {
                self.to_fetch.push_front(slice);
                break;
            }
            let terms = self.options.terms_for(&slice);
            let (checked, fetch) =
                self.reader.clone().fetch(slice.clone(), self.options.cache.clone(), terms);
            let whole = AbortOnDropHandle::new(tokio::spawn(fetch));
            self.fetching.push_back(Fetching {
                slice,
                whole,
                checked,
                passed_bytes: 0,
                _room: room,
            });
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
        let (from, to) = (within(range.start), within(range.end));
        let is_split = slices.is_empty() && (to - from) as usize > ONE_ROUND_TRIP_BYTES;
        let split = if is_split { from + FIRST_SLICE_BYTES } else { from };
        for wanted_bytes in [from..split, split..to].into_iter().filter(|it| !it.is_empty()) {
            let offset_bytes = start + u64::from(wanted_bytes.start) - range.start;
            slices.push_back(slice(&placed, wanted_bytes, offset_bytes, segment_bytes));
        }
        start += size_bytes;
    }
    if start < range.end { Err(ReadError::OutOfRange) } else { Ok(slices) }
}

fn slice(
    placed: &PlacedPiece,
    wanted_bytes: Range<u32>,
    offset_bytes: u64,
    segment_bytes: usize,
) -> Slice {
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
        offset_bytes,
    }
}
