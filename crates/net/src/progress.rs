//! Judging a long call by whether its bytes are moving, since no fixed time suits every link.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use daemon::lock;
use hyper::body::{Body, Frame, SizeHint};
use tokio::time::Instant;

use crate::inflow::Inflow;
use crate::timekeeper::Stopwatch;
use crate::wire::MAX_FRAME_BYTES;

/// How often progress is looked at within one [`Patience::silence`].
const LOOKS_PER_SILENCE: u32 = 16;
/// A body starts with short frames, so that some are whole even if a very slow link carries no more.
const SHORT_FRAMES: usize = 16;
const SHORT_FRAME_BYTES: usize = 16 << 10;
/// Later it is handed over in pieces that the link takes in about this time.
const PIECE_TIME: Duration = Duration::from_millis(10);
const MAX_PIECE_FRAMES: usize = 16;
/// Replies on one connection take turns by the frame, so one that this much overtakes is not queued.
const LONGEST_QUEUE_BYTES: usize = 128 * MAX_FRAME_BYTES as usize;

/// When to give up on a call. It never lasts much longer than `silence` and the time that its
/// bytes take at the least rate.
#[derive(Debug, Clone, Copy)]
pub struct Patience {
    /// How long no byte may move. The dial may take as long again.
    pub silence: Duration,
    /// A call that falls `silence` behind this rate has failed, so a peer cannot hold it by dribbling.
    pub least_bytes_per_s: u32,
}

/// How far one call has got. Clones share the counts.
#[derive(Clone, Default)]
pub struct Progress(Arc<Counts>);

#[derive(Default)]
struct Counts {
    sent_bytes: AtomicUsize,
    received_bytes: AtomicUsize,
    sending_began: OnceLock<Instant>,
    reply_began: OnceLock<Instant>,
    reply: Mutex<Arc<Mutex<Vec<u8>>>>,
    connection: Mutex<Option<Inflow>>,
}

impl Progress {
    /// The bytes of the request that the connection has taken. Its buffers may still hold the last
    /// few hundred kilobytes, or on a fast link what that carries in a round trip.
    pub fn sent_bytes(&self) -> usize {
        self.0.sent_bytes.load(Relaxed)
    }

    /// The bytes of the reply that have arrived.
    pub fn received_bytes(&self) -> usize {
        self.0.received_bytes.load(Relaxed)
    }

    /// When the first of those arrived.
    pub fn reply_began(&self) -> Option<Instant> {
        self.0.reply_began.get().copied()
    }

    /// Looks at the start of an encoded reply that is arriving or has broken off.
    pub fn peek<T>(&self, look: impl FnOnce(&[u8]) -> T) -> T {
        look(&lock(&lock(&self.0.reply)))
    }

    /// Whether the reply has begun, and its rest is still awaited.
    pub fn is_receiving(&self) -> bool {
        Arc::strong_count(&lock(&self.0.reply)) > 1
    }

    pub(crate) fn reply_buffer(&self) -> Arc<Mutex<Vec<u8>>> {
        let mut reply = lock(&self.0.reply);
        *reply = Arc::default();
        reply.clone()
    }

    pub(crate) fn note_connection(&self, inflow: Inflow) {
        *lock(&self.0.connection) = Some(inflow);
    }

    /// Returns once the reply has neither moved nor waited its turn for this long.
    pub(crate) async fn until_silent_for(&self, silence: Duration) {
        let connection = || lock(&self.0.connection).as_ref().map(Inflow::arrivals);
        let (mut silent_looks, mut overtaken_bytes) = (0, 0);
        while silent_looks < LOOKS_PER_SILENCE {
            let (received_bytes, before) = (self.received_bytes(), connection());
            tokio::time::sleep(silence / LOOKS_PER_SILENCE).await;
            // A link with room to spare is hardly ever caught in the middle of a frame.
            let after = connection().filter(|after| after.is_mid_frame);
            let queue_bytes = before
                .zip(after)
                .map_or(0, |(before, after)| after.bytes.saturating_sub(before.bytes));
            overtaken_bytes += queue_bytes;
            if self.received_bytes() > received_bytes {
                (silent_looks, overtaken_bytes) = (0, 0);
            } else if queue_bytes > 0 && overtaken_bytes <= LONGEST_QUEUE_BYTES {
                silent_looks = 0;
            } else {
                silent_looks += 1;
            }
        }
    }

    pub(crate) fn count_received(&self, bytes: usize) {
        self.0.reply_began.get_or_init(Instant::now);
        self.0.received_bytes.fetch_add(bytes, Relaxed);
    }
}

impl Patience {
    /// Returns once a transfer has used up this patience. `moved_bytes` counts its bytes so far.
    pub async fn run_out(self, moved_bytes: impl Fn() -> usize) {
        let step = self.silence / LOOKS_PER_SILENCE;
        let mut left = self.silence;
        let mut counted_bytes = moved_bytes();
        // Steps are counted instead of time, so that a pause of our own is not held against the peer.
        while !left.is_zero() {
            tokio::time::sleep(step.max(Duration::from_millis(1))).await;
            let new_bytes = moved_bytes().saturating_sub(counted_bytes);
            counted_bytes += new_bytes;
            let earned = Duration::from_secs(new_bytes as u64) / self.least_bytes_per_s.max(1);
            left = left.saturating_add(earned).saturating_sub(step).min(self.silence);
        }
    }
}

/// A request's or a reply's body. One that is watched is handed over a piece at a time, to be counted.
pub(crate) struct Outgoing {
    pub(crate) rest: Bytes,
    pub(crate) progress: Option<Progress>,
    /// For a request that is timed, with its connection.
    pub(crate) timed: Option<(Inflow, Arc<Stopwatch>)>,
}

impl Outgoing {
    pub(crate) fn new(rest: Bytes, progress: Option<Progress>) -> Self {
        Self { rest, progress, timed: None }
    }
}

/// hyper drops a body once HTTP/2 has queued the last of it.
impl Drop for Outgoing {
    fn drop(&mut self) {
        if let Some((inflow, stopwatch)) = self.timed.take().filter(|_| self.rest.is_empty()) {
            inflow.note_queued(&stopwatch);
        }
    }
}

/// How much more to hand over, once so much has been taken in this time. Each piece wakes two tasks.
fn piece_bytes(sent_bytes: usize, took: Duration) -> usize {
    if sent_bytes < SHORT_FRAMES * SHORT_FRAME_BYTES {
        return SHORT_FRAME_BYTES;
    }
    // Empty buffers take the first bytes at once, however slow the link is.
    let bytes = sent_bytes as f64 * PIECE_TIME.div_duration_f64(took).min(0.125);
    (bytes as usize / MAX_FRAME_BYTES as usize).clamp(1, MAX_PIECE_FRAMES)
        * MAX_FRAME_BYTES as usize
}

impl Body for Outgoing {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let mut bytes = self.rest.len();
        if let Some(progress) = &self.progress {
            let began = progress.0.sending_began.get_or_init(Instant::now);
            bytes = bytes.min(piece_bytes(progress.sent_bytes(), began.elapsed()));
            progress.0.sent_bytes.fetch_add(bytes, Relaxed);
        }
        Poll::Ready((bytes > 0).then(|| Ok(Frame::data(self.rest.split_to(bytes)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.rest.len() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many seconds a transfer is given that has moved so many bytes after so many seconds.
    async fn seconds_given(moved_bytes: impl Fn(f64) -> f64) -> u64 {
        let patience = Patience { silence: Duration::from_secs(8), least_bytes_per_s: 1000 };
        let began = Instant::now();
        patience.run_out(|| moved_bytes(began.elapsed().as_secs_f64()) as usize).await;
        began.elapsed().as_secs()
    }

    #[test]
    fn pieces_grow_only_on_a_link_that_has_proved_fast() {
        let piece_kib =
            |sent_kib: usize, ms| piece_bytes(sent_kib << 10, Duration::from_millis(ms)) >> 10;
        assert_eq!([piece_kib(0, 0), piece_kib(512, 0), piece_kib(8192, 8000)], [16, 64, 64]);
        assert_eq!(piece_kib(8192, 40), 1024);
    }

    #[tokio::test(start_paused = true)]
    async fn a_transfer_is_given_up_when_it_falls_silent_or_dribbles_and_not_before() {
        assert_eq!(seconds_given(|_| 0.0).await, 8);
        assert_eq!(seconds_given(|s| 1e6 * s.min(100.0)).await, 108);
        assert_eq!(seconds_given(|s| 1000.0 * (s - 7.0).clamp(0.0, 100.0)).await, 108);
        assert_eq!(seconds_given(|s| 500.0 * s).await, 16);
    }
}
