//! Checking the start of a reply that is slow to arrive, so that it can be passed on and need not
//! be asked for again.
//!
//! A reply's proof comes after its bytes. But the proofs of a range's first and last chunk together
//! prove all of it, so two reads of one chunk check whatever has arrived.

use std::ops::Range;
use std::pin::pin;
use std::sync::Mutex;
use std::time::Duration;

use daemon::lock;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::Progress;
use proof::{CHUNK_BYTES, RangeProof};
use protocol::calls::node::Chunks;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::heat::Holder;
use super::{ReadError, Span};

/// A reply that ends within this time costs no further call.
const CHECK_INTERVAL: Duration = Duration::from_secs(8);
/// What a first frame of 16 KiB holds in whole chunks.
const LEAST_STEP_BYTES: usize = 15 << 10;
/// For the replies that broke off in a read that has failed.
const LAST_CHECK_TIMEOUT: Duration = Duration::from_secs(30);

/// The checked start of a span that is being read.
pub(super) type Checked = watch::Sender<Option<Chunks>>;

pub(super) struct Prefix<'a> {
    span: &'a Span,
    checked: &'a Checked,
    /// Replies that [`Prefix::grow`] has yet to take up.
    asked: Mutex<Vec<(Holder, Progress)>>,
}

impl<'a> Prefix<'a> {
    pub(super) fn new(span: &'a Span, checked: &'a Checked) -> Self {
        Self { span, checked, asked: Mutex::default() }
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.checked.borrow().as_ref().map_or(0, |checked| checked.bytes.len())
    }

    /// The chunks that are still wanted. The last one always is.
    pub(super) fn rest(&self) -> Range<u32> {
        self.span.chunks.start + (self.size_bytes() / CHUNK_BYTES) as u32..self.span.chunks.end
    }

    pub(super) fn follow(&self, holder: Holder, reply: Progress) {
        lock(&self.asked).push((holder, reply));
    }

    /// Runs `read`, and checks its replies as they arrive. Servers hang up on very slow readers, so
    /// it is run again for as long as that gains anything. `prove` asks for the proof of one chunk.
    pub(super) async fn grow<F, R>(
        &self,
        read: impl Fn() -> R,
        prove: impl Fn(Holder, u32) -> F,
    ) -> Result<Chunks, ReadError>
    where
        F: Future<Output = Option<RangeProof>>,
        R: Future<Output = Result<Chunks, ReadError>>,
    {
        let begun = || -> Vec<_> {
            let has_begun = |(_, reply): &mut (_, Progress)| reply.received_bytes() > CHUNK_BYTES;
            let follow = |(holder, reply)| self.grow_from(holder, reply, &prove);
            lock(&self.asked).extract_if(.., has_begun).map(follow).collect()
        };
        loop {
            let (mut read, earlier_bytes) = (pin!(read()), self.size_bytes());
            let mut following = FuturesUnordered::new();
            let error = loop {
                tokio::select! {
                    read = &mut read => match read {
                        Ok(chunks) => return Ok(chunks),
                        Err(error) => break error,
                    },
                    Some(()) = following.next() => {}
                    () = sleep(CHECK_INTERVAL) => following.extend(begun()),
                }
            };
            following.extend(begun());
            _ = timeout(LAST_CHECK_TIMEOUT, following.count()).await;
            if self.size_bytes() == earlier_bytes {
                return Err(error);
            }
        }
    }

    async fn grow_from<F: Future<Output = Option<RangeProof>>>(
        &self,
        holder: Holder,
        reply: Progress,
        prove: &impl Fn(Holder, u32) -> F,
    ) {
        let start = self.span.chunks.start;
        loop {
            let is_last = !reply.is_receiving();
            let Some(mut bytes) = reply.peek(|encoded| self.with_arrived(encoded)) else { return };
            let chunks = (bytes.len().saturating_sub(1) / CHUNK_BYTES) as u32;
            let end = start + chunks;
            bytes.truncate((end - start) as usize * CHUNK_BYTES);
            if bytes.len() >= self.size_bytes() + LEAST_STEP_BYTES
                && let (Some(first), Some(last)) =
                    tokio::join!(prove(holder.clone(), start), prove(holder.clone(), end - 1))
                && bytes.len() > self.size_bytes()
                && let Some(longer) = self.check(bytes, [&first, &last], end)
            {
                self.checked.send_replace(Some(longer));
            }
            if is_last {
                return;
            }
            if reply.is_receiving() {
                sleep(CHECK_INTERVAL).await;
            }
        }
    }

    /// The span up to where an encoded `Ok(Chunks)` breaks off. That begins with its bytes' length.
    fn with_arrived(&self, encoded: &[u8]) -> Option<Vec<u8>> {
        let header: Result<usize, ()> = codec::decode_prefix(encoded).ok()?;
        let (arrived, reply_bytes) = (encoded.get(codec::encode(&header).len()..)?, header.ok()?);
        self.before(&arrived[..arrived.len().min(reply_bytes)], reply_bytes)
    }

    /// Puts the prefix before some bytes, which begin `reply_bytes` from the span's end.
    fn before(&self, bytes: &[u8], reply_bytes: usize) -> Option<Vec<u8>> {
        let skipped_bytes = (self.span.chunks.len() * CHUNK_BYTES).checked_sub(reply_bytes)?;
        let checked = self.checked.borrow();
        let checked = checked.as_ref().map_or(&[][..], |checked| &checked.bytes);
        Some([checked.get(..skipped_bytes)?, bytes].concat())
    }

    /// The whole span, if a reply is right and has all of it that the prefix lacks.
    pub(super) fn complete(&self, got: Chunks) -> Option<Chunks> {
        let Span { batch, chunks, .. } = self.span;
        let Some(checked) = self.checked.borrow().clone() else {
            got.proof.verify(&batch.hash, batch.size_bytes(), chunks.clone(), &got.bytes).ok()?;
            return Some(got);
        };
        let bytes = self.before(&got.bytes, got.bytes.len())?;
        self.check(bytes, [&checked.proof, &got.proof], chunks.end)
    }

    fn check(&self, bytes: Vec<u8>, [first, last]: [&RangeProof; 2], end: u32) -> Option<Chunks> {
        let (batch, chunks) = (self.span.batch, self.span.chunks.start..end);
        let proof = RangeProof::spanning(first, last, batch.size_bytes(), chunks.clone()).ok()?;
        proof.verify(&batch.hash, batch.size_bytes(), chunks, &bytes).ok()?;
        Some(Chunks { bytes: bytes.into(), proof })
    }
}
