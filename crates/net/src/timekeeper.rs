//! Times a reply by what the kernel has received, however busy the caller's runtime is.
//!
//! A thread that does nothing else looks at the sockets of the calls that are waiting. It counts only
//! the time in which it was woken punctually, because a machine that is paused receives nothing. See
//! `journal/timing-proofs-by-the-kernel.md`.

use std::os::fd::OwnedFd;
use std::sync::{Arc, LazyLock, Mutex, Weak, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use daemon::lock;

use crate::congestion::Congestion;

const TICK: Duration = Duration::from_millis(10);
/// What timers are late by on a healthy machine.
const JITTER: Duration = Duration::from_millis(3);
/// Most replies have come by then, and cost no system call.
const FIRST_LOOK: Duration = Duration::from_millis(100);
/// Any socket takes so many bytes unread, so until then the peer cannot be waiting for us.
const UNHINDERED_BYTES: u64 = 16 << 10;

static TIMEKEEPER: LazyLock<mpsc::Sender<Weak<Stopwatch>>> = LazyLock::new(|| {
    let (sender, started) = mpsc::channel();
    if let Err(error) = thread::Builder::new().name("timekeeper".into()).spawn(|| run(started)) {
        tracing::error!(%error, "cannot time replies, so our own delays will excuse late ones");
    }
    sender
});

/// The timing of one call.
pub(crate) struct Stopwatch {
    socket: Arc<OwnedFd>,
    /// What had been read from the connection before the call.
    earlier_bytes: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When the kernel had been given the whole request.
    sent_at: Option<Instant>,
    waited: Duration,
    /// Each number of bytes that had come, and the longest wait at which that was still all.
    looks: Vec<(u64, Duration)>,
}

impl Stopwatch {
    pub(crate) fn new(socket: Arc<OwnedFd>, earlier_bytes: usize) -> Arc<Self> {
        let (earlier_bytes, state) = (earlier_bytes as u64, Mutex::default());
        let stopwatch = Arc::new(Self { socket, earlier_bytes, state });
        _ = TIMEKEEPER.send(Arc::downgrade(&stopwatch));
        stopwatch
    }

    /// Starts the timing, or starts it again if more had to be written. `None` if some still waits.
    pub(crate) fn set_sent(&self, sent_at: Option<Instant>) {
        *lock(&self.state) = State { sent_at, ..State::default() };
    }

    pub(crate) fn is_sent(&self) -> bool {
        lock(&self.state).sent_at.is_some()
    }

    /// A time by which all that has been read had arrived.
    pub(crate) fn arrived(&self) -> Instant {
        // The kernel counts in ticks of up to this length.
        const KERNEL_TICK: Duration = Duration::from_millis(10);
        let quiet = Congestion::of(&self.socket).map(|it| it.quiet_for).unwrap_or_default();
        let now = Instant::now();
        let since_sent = now - lock(&self.state).sent_at.unwrap_or(now);
        now - quiet.saturating_sub(KERNEL_TICK).min(since_sent)
    }

    /// How long the peer surely had to itself, without sending a reply of this length.
    pub(crate) fn awaited(&self, reply_bytes: usize) -> Duration {
        let looks = &lock(&self.state).looks;
        let before = looks.iter().rfind(|(bytes, _)| *bytes < reply_bytes as u64);
        before.map(|&(_, waited)| waited).unwrap_or_default()
    }

    /// Counts a span in which the machine ran. Says whether there is more to learn.
    fn count(&self, from: Instant, until: Instant) -> bool {
        let mut state = lock(&self.state);
        let Some(sent_at) = state.sent_at else { return true };
        state.waited += until.saturating_duration_since(from.max(sent_at));
        if state.waited < FIRST_LOOK {
            return true;
        }
        let Ok(socket) = Congestion::of(&self.socket) else { return false };
        let look = (socket.received_bytes.saturating_sub(self.earlier_bytes), state.waited);
        if look.0 > UNHINDERED_BYTES {
            return false;
        }
        state.looks.pop_if(|(bytes, _)| *bytes == look.0);
        state.looks.push(look);
        true
    }
}

fn run(started: mpsc::Receiver<Weak<Stopwatch>>) {
    while let Ok(first) = started.recv() {
        let (mut running, mut woke) = (vec![first], Instant::now());
        while !running.is_empty() {
            thread::sleep(TICK.saturating_sub(woke.elapsed()));
            let before = std::mem::replace(&mut woke, Instant::now());
            let from = if woke - before <= TICK + JITTER { before } else { woke };
            running.extend(started.try_iter());
            running.retain(|it| it.upgrade().is_some_and(|it| it.count(from, woke)));
        }
    }
}
