//! Taking back what slow clients hold, once others need it.
//!
//! No fixed rate suits every link, so a client may be as slow as it likes while there is room for
//! everyone. Only the time that the gateway spends waiting for the client counts against it.

use std::collections::HashMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use daemon::lock;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

/// A client is slow once it has fallen [`SLACK`] behind this rate.
const LEAST_BYTES_PER_S: u32 = 256 << 10;
const SLACK: Duration = Duration::from_secs(10);
/// How long a closed connection may take to let go of what it holds.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

/// How well one connection's client keeps up.
#[derive(Default)]
pub(crate) struct Pace {
    lag: Mutex<Lag>,
    close: CancellationToken,
}

#[derive(Default)]
struct Lag {
    /// For each [`Direction`], whether the next bytes are up to the client.
    is_waiting: [bool; 2],
    counted_until: Option<Instant>,
    behind: Duration,
    moved_bytes: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    FromClient,
    ToClient,
}

/// The transfers that hold parts of something which all tenants share.
#[derive(Default)]
pub(crate) struct Holders(Arc<Mutex<Holdings>>);

#[derive(Default)]
struct Holdings {
    by_id: HashMap<u64, Holding>,
    next_id: u64,
}

struct Holding {
    pace: Arc<Pace>,
    size_bytes: u64,
    since: Instant,
    moved_bytes_before: u64,
    released: CancellationToken,
}

/// A transfer's place among the holders. Drop it together with what it holds.
pub(crate) struct Enrolment {
    holdings: Arc<Mutex<Holdings>>,
    id: u64,
    _released: DropGuard,
}

/// A socket whose writes are noted. Reads are not, since a server also reads while it is idle.
pub(crate) struct Paced<S> {
    pub(crate) socket: S,
    pub(crate) pace: Arc<Pace>,
}

impl Pace {
    pub(crate) fn new(close: CancellationToken) -> Self {
        Self { lag: Mutex::default(), close }
    }

    /// Notes that so many bytes have moved, or that none can until the client acts.
    pub(crate) fn note(&self, direction: Direction, moved_bytes: Poll<usize>) {
        let mut lag = lock(&self.lag);
        lag.count_wait();
        lag.is_waiting[direction as usize] = moved_bytes.is_pending();
        if let Poll::Ready(bytes) = moved_bytes {
            let earned = Duration::from_secs(bytes as u64) / LEAST_BYTES_PER_S;
            lag.behind = lag.behind.saturating_sub(earned);
            lag.moved_bytes += bytes as u64;
        }
    }

    /// Whether we are waiting for a client that is slow.
    fn is_holding_us_up(&self) -> bool {
        let mut lag = lock(&self.lag);
        lag.count_wait();
        lag.is_waiting.contains(&true) && lag.behind >= SLACK
    }

    fn moved_bytes(&self) -> u64 {
        lock(&self.lag).moved_bytes
    }
}

impl Lag {
    /// The lag has a bound, so that a client that has recovered is soon clear of it.
    fn count_wait(&mut self) {
        let now = Instant::now();
        let since = self.counted_until.replace(now).unwrap_or(now);
        if self.is_waiting.contains(&true) {
            self.behind = (self.behind + (now - since)).min(2 * SLACK);
        }
    }
}

impl Holders {
    pub(crate) fn enrol(&self, pace: &Arc<Pace>, size_bytes: u64) -> Enrolment {
        let released = CancellationToken::new();
        let holding = Holding {
            pace: pace.clone(),
            size_bytes,
            since: Instant::now(),
            moved_bytes_before: pace.moved_bytes(),
            released: released.clone(),
        };
        let mut holdings = lock(&self.0);
        let id = holdings.next_id;
        holdings.next_id += 1;
        holdings.by_id.insert(id, holding);
        Enrolment { holdings: self.0.clone(), id, _released: released.drop_guard() }
    }

    /// Closes the connection of the slow client that holds most for what it moves, and waits until
    /// that has let go. Returns whether there was any that held at least `least_bytes`.
    pub(crate) async fn evict_slowest(&self, least_bytes: u64) -> bool {
        let Some(slowest) = self.remove_slowest(least_bytes) else { return false };
        tracing::debug!(slowest.size_bytes, "closing a slow connection, to make room for another");
        slowest.pace.close.cancel();
        _ = timeout(RELEASE_TIMEOUT, slowest.released.cancelled()).await;
        true
    }

    fn remove_slowest(&self, least_bytes: u64) -> Option<Holding> {
        let holdings = &mut lock(&self.0).by_id;
        let slow = holdings.iter().filter(|(_, holding)| {
            holding.size_bytes >= least_bytes && holding.pace.is_holding_us_up()
        });
        let (&id, _) = slow.max_by_key(|(_, holding)| holding.turnover_ms())?;
        holdings.remove(&id)
    }
}

impl Holding {
    /// How long its client, at its rate so far, takes to move as much as it holds.
    fn turnover_ms(&self) -> u128 {
        let moved_bytes = self.pace.moved_bytes() - self.moved_bytes_before;
        self.since.elapsed().as_millis() * u128::from(self.size_bytes) / u128::from(moved_bytes + 1)
    }
}

impl Drop for Enrolment {
    fn drop(&mut self) {
        lock(&self.holdings).by_id.remove(&self.id);
    }
}

impl<S> Paced<S> {
    fn noted(&self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        let written = written?;
        self.pace.note(Direction::ToClient, written);
        written.map(Ok)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Paced<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Paced<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.noted(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.noted(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::time::sleep;

    use super::*;

    /// An endless download, whose client takes so much each second. It ends when it is evicted.
    fn download(holders: &Holders, bytes_per_s: usize) -> CancellationToken {
        let (close, (socket, mut client)) = (CancellationToken::new(), duplex(16 << 10));
        let mut paced = Paced { socket, pace: Arc::new(Pace::new(close.clone())) };
        let enrolment = holders.enrol(&paced.pace, 16 << 20);
        tokio::spawn(close.clone().run_until_cancelled_owned(async move {
            let _enrolment = enrolment;
            while paced.write_all(&[0; 4096]).await.is_ok() {}
        }));
        tokio::spawn(async move {
            while client.read_exact(&mut vec![0; bytes_per_s]).await.is_ok() {
                sleep(Duration::from_secs(1)).await;
            }
        });
        close
    }

    #[tokio::test(start_paused = true)]
    async fn the_slowest_client_goes_first_and_none_that_keeps_up_or_is_waiting_for_us() {
        let holders = Holders::default();
        let waiting_for_us = Arc::new(Pace::default());
        let _enrolment = holders.enrol(&waiting_for_us, 16 << 20);
        let downloads = [300_000, 50_000, 1, 0].map(|rate| download(&holders, rate));
        sleep(SLACK / 2).await;
        assert!(!holders.evict_slowest(0).await);
        sleep(10 * SLACK).await;
        for left in [3, 2, 1] {
            assert!(holders.evict_slowest(0).await);
            let are_open = downloads.each_ref().map(|close| !close.is_cancelled());
            assert_eq!(are_open, [0, 1, 2, 3].map(|index| index < left));
        }
        assert!(!holders.evict_slowest(0).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_client_is_not_closed_for_one_that_wants_more_than_it_holds() {
        let holders = Holders::default();
        let _download = download(&holders, 1);
        sleep(10 * SLACK).await;
        assert!(!holders.evict_slowest((16 << 20) + 1).await);
        assert!(holders.evict_slowest(16 << 20).await);
    }
}
