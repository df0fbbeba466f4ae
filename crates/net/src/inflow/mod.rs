//! A bound on what the other end of a connection can make us read.
//!
//! HTTP/2's flow control covers only the bodies of open calls. Pings, settings, frames of unknown
//! kinds, bodies of cancelled calls, TLS tickets and key updates are outside it, and each costs far
//! more to handle than to send. So every connection has two allowances, which honest peers do not
//! come near, and it is closed when either runs out:
//!
//! - *Effort.* Every TLS record and every frame costs some, whatever its kind. Calls, their bodies
//!   and the passing of time earn it.
//! - *Bytes*, at the calling end. Beneath TLS, a server may send only what our calls allow it.

mod pieces;
mod socket;

use std::io;
use std::sync::{Arc, Mutex, Weak};

use daemon::lock;
use protocol::TrafficClass;
use tokio::time::Instant;

use crate::timekeeper::Stopwatch;
use crate::wire::CONNECTION_WINDOW_BYTES;
use pieces::{Frames, Records};
pub(crate) use socket::{AboveTls, BeneathTls, Silence};

/// The effort of one record or frame. A byte of a body, in either direction, earns one.
const PIECE_EFFORT: i64 = 256;
/// The effort of a byte that TLS keeps to itself, as in a ticket.
const HIDDEN_BYTE_EFFORT: i64 = 16;
/// Each end sends settings once, and acknowledges the other's. Applying them visits every stream.
const MAX_SETTINGS_FRAMES: u32 = 4;
/// What a call earns, apart from its reply's body.
const PER_CALL: Allowance = Allowance { effort: 16 * PIECE_EFFORT, bytes: 512 };
/// For pings.
const PER_SECOND: Allowance = Allowance { effort: 8 * PIECE_EFFORT, bytes: 256 };
/// What can be saved up. Replies to cancelled calls may fill the connection's window.
const RESERVE: Allowance =
    Allowance { effort: 16_384 * PIECE_EFFORT, bytes: 2 * CONNECTION_WINDOW_BYTES as i64 };
/// The same for a caller among the proofs. It has a connection to every node, and a delay on the
/// threads that read them makes it abstain.
const PROOF_RESERVE: Allowance = Allowance { effort: 128 * PIECE_EFFORT, bytes: 8 << 10 };
/// That reserve also has room for so many of the longest replies, to calls that were given up.
const LATE_PROOFS: i64 = 8;
/// And it grows with each call that is given up, to this much.
const LATE_PROOFS_EFFORT: i64 = 1024 * PIECE_EFFORT;

#[derive(Clone, Copy, Default)]
struct Allowance {
    effort: i64,
    bytes: i64,
}

/// One connection's allowances. Clones share them.
#[derive(Clone)]
pub(crate) struct Inflow(Arc<Mutex<Account>>);

struct Account {
    is_server: bool,
    left: Allowance,
    /// `left` never exceeds the reserve and what the open calls have earned.
    reserve: Allowance,
    open_calls: Allowance,
    refilled_at: Instant,
    received_bytes: usize,
    records: Records,
    frames: Frames,
    /// The bytes of whole records that have not come out of TLS.
    hidden_bytes: usize,
    settings_frames: u32,
    calls_since_flush: usize,
    /// The timed requests that HTTP/2 has been given since it last read.
    queued: Vec<Weak<Stopwatch>>,
    /// Those that it had before that, which it writes as soon as it has nothing more to read.
    leaving: Vec<Weak<Stopwatch>>,
    has_given_up_a_call: bool,
    is_exceeded: bool,
}

/// What a connection has received so far.
pub(crate) struct Arrivals {
    pub(crate) bytes: usize,
    /// Whether those bytes end within a frame or a TLS record.
    pub(crate) is_mid_frame: bool,
}

/// A call whose reply may come. Dropping it takes back what the reply did not use.
pub(crate) struct Expected<'a> {
    inflow: &'a Inflow,
    earned: Allowance,
    is_given_up: bool,
}

impl Inflow {
    /// For the end that answers calls.
    pub(crate) fn from_caller() -> Self {
        Self::new(true, RESERVE)
    }

    /// For the end that makes calls.
    pub(crate) fn from_server(class: TrafficClass) -> Self {
        Self::new(false, if class == TrafficClass::Proof { PROOF_RESERVE } else { RESERVE })
    }

    fn new(is_server: bool, reserve: Allowance) -> Self {
        Self(Arc::new(Mutex::new(Account {
            is_server,
            left: reserve,
            reserve,
            open_calls: Allowance::default(),
            refilled_at: Instant::now(),
            received_bytes: 0,
            records: Records::new(),
            frames: if is_server { Frames::after_preface() } else { Frames::new() },
            hidden_bytes: 0,
            settings_frames: 0,
            calls_since_flush: 0,
            queued: Vec::new(),
            leaving: Vec::new(),
            has_given_up_a_call: false,
            is_exceeded: false,
        })))
    }

    /// Makes room for one reply of at most this length.
    pub(crate) fn expect(&self, max_reply_bytes: usize) -> Expected<'_> {
        let body_bytes = max_reply_bytes.min(u32::MAX as usize) as i64;
        let earned = Allowance { bytes: PER_CALL.bytes + body_bytes + body_bytes / 8, ..PER_CALL };
        let mut account = lock(&self.0);
        let late_bytes = (LATE_PROOFS * earned.bytes).min(RESERVE.bytes);
        account.reserve.bytes = account.reserve.bytes.max(late_bytes);
        account.open_calls.effort += earned.effort;
        account.open_calls.bytes += earned.bytes;
        account.earn(earned);
        Expected { inflow: self, earned, is_given_up: true }
    }

    pub(crate) fn arrivals(&self) -> Arrivals {
        let account = lock(&self.0);
        let is_mid_frame = account.records.is_mid_piece() || account.frames.is_mid_piece();
        Arrivals { bytes: account.received_bytes, is_mid_frame }
    }

    pub(crate) fn note_queued(&self, stopwatch: &Arc<Stopwatch>) {
        lock(&self.0).queued.push(Arc::downgrade(stopwatch));
    }

    /// Each of HTTP/2's turns reads first, and then writes all that was queued when it began.
    fn note_read(&self) {
        let Account { queued, leaving, .. } = &mut *lock(&self.0);
        leaving.retain(|it| it.upgrade().is_some_and(|it| !it.is_sent()));
        leaving.append(queued);
    }

    /// A turn may flush several times, so its last flush counts.
    fn note_flush(&self, is_whole: bool) {
        let mut account = lock(&self.0);
        if is_whole {
            account.calls_since_flush = 0;
        }
        for stopwatch in account.leaving.iter().filter_map(Weak::upgrade) {
            stopwatch.set_sent(is_whole.then(std::time::Instant::now));
        }
    }

    fn has_open_calls(&self) -> bool {
        lock(&self.0).open_calls.effort > 0
    }

    /// The calls that have come since we last had nothing left to send. Their refusals may be waiting.
    pub(crate) fn calls_since_flush(&self) -> usize {
        lock(&self.0).calls_since_flush
    }

    /// Whether the connection was closed for an excess that late replies cannot explain.
    pub(crate) fn was_abused(&self) -> bool {
        let account = lock(&self.0);
        account.is_exceeded && !account.has_given_up_a_call
    }
}

impl Expected<'_> {
    /// Says that no more of the reply is on its way.
    pub(crate) fn end(mut self) {
        self.is_given_up = false;
    }
}

impl Drop for Expected<'_> {
    fn drop(&mut self) {
        let mut account = lock(&self.inflow.0);
        if self.is_given_up && !account.is_exceeded {
            account.has_given_up_a_call = true;
            if account.reserve.effort < LATE_PROOFS_EFFORT {
                account.reserve.effort += self.earned.effort;
            }
        }
        account.open_calls.effort -= self.earned.effort;
        account.open_calls.bytes -= self.earned.bytes;
        account.earn(Allowance::default());
    }
}

impl Account {
    fn earn(&mut self, more: Allowance) {
        let Self { left, reserve, open_calls, .. } = self;
        left.effort = (left.effort + more.effort).min(reserve.effort + open_calls.effort);
        left.bytes = (left.bytes + more.bytes).min(reserve.bytes + open_calls.bytes);
    }

    /// TLS asks for more only when it has handed over all that it can, so the rest was not data.
    fn before_read(&mut self) -> io::Result<()> {
        let seconds = self.refilled_at.elapsed().as_secs();
        self.refilled_at += std::time::Duration::from_secs(seconds);
        let Allowance { effort, bytes } = PER_SECOND;
        self.earn(Allowance { effort: effort * seconds as i64, bytes: bytes * seconds as i64 });
        self.left.effort -= HIDDEN_BYTE_EFFORT * std::mem::take(&mut self.hidden_bytes) as i64;
        self.check()
    }

    fn count_ciphertext(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (records, content_bytes) = self.records.count(bytes);
        self.received_bytes += bytes.len();
        self.hidden_bytes += content_bytes;
        self.left.effort -= PIECE_EFFORT * records as i64;
        if !self.is_server {
            self.left.bytes -= bytes.len() as i64;
        }
        self.check()
    }

    fn count_plaintext(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hidden_bytes = self.hidden_bytes.saturating_sub(bytes.len());
        let seen = self.frames.count(bytes);
        self.settings_frames += seen.settings;
        let calls = if self.is_server { seen.headers } else { 0 };
        self.calls_since_flush += calls as usize;
        self.left.effort -= PIECE_EFFORT * i64::from(seen.frames);
        let effort = seen.body_bytes as i64 + PER_CALL.effort * i64::from(calls);
        self.earn(Allowance { effort, bytes: 0 });
        self.check()
    }

    /// The other end answers what we send with updates of its window.
    fn count_written(&mut self, bytes: usize) {
        self.earn(Allowance { effort: bytes as i64, bytes: 0 });
    }

    fn check(&mut self) -> io::Result<()> {
        self.is_exceeded |= self.left.effort < 0
            || self.left.bytes < 0
            || self.settings_frames > MAX_SETTINGS_FRAMES;
        match self.is_exceeded {
            true => Err(io::Error::other("the peer sent more than its calls need")),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests;
