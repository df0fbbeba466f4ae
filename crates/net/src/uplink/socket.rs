//! A connection that writes only when its pacer lets it.

use std::ffi::c_int;
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use daemon::lock;
use rustix::ioctl::{Getter, Opcode, ioctl};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::shares::{Membership, Permit, Principal, Uplink};
use super::window::Window;
use crate::Refusal;
use crate::tls::Accepted;

/// The kernel does not say when bytes are acknowledged, so a permit's holder asks this often.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How long a connection goes on writing while its permit is scarce.
const TIME_SLICE: Duration = Duration::from_millis(100);
/// How long its peer then has to acknowledge what was written.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Decides when one connection may write.
pub(crate) struct Pacer {
    uplink: Arc<Uplink>,
    source: IpAddr,
    close: CancellationToken,
    connection: Mutex<Connection>,
    /// A write is waiting for a permit.
    wanted: Notify,
}

/// The connection as HTTP/2 sees it.
pub(crate) struct PacedSocket(pub(crate) Arc<Pacer>);

/// Keeps its connection paced. The pacing ends once the last of these has been dropped, and all that
/// was written has been acknowledged.
pub(crate) struct PacedReply {
    _counted: Arc<()>,
}

struct Connection {
    stream: Accepted,
    /// Without one, the connection is not paced.
    membership: Option<Membership>,
    is_paced_for_good: bool,
    /// Each [`PacedReply`] has a clone. HTTP/2 drops those under its own locks, so they take none.
    paced_replies: Arc<()>,
    /// Whether it holds a permit, and has not been asked to pass it on.
    may_write: bool,
    window: Window,
    /// As the kernel last counted them, with those written since.
    unacknowledged_bytes: usize,
    counted_at: Instant,
    blocked_writer: Option<Waker>,
}

impl Pacer {
    pub(crate) fn new(
        uplink: Arc<Uplink>,
        stream: Accepted,
        round_trip: Duration,
        source: IpAddr,
        close: CancellationToken,
    ) -> Arc<Self> {
        let connection = Mutex::new(Connection {
            stream,
            membership: None,
            is_paced_for_good: false,
            paced_replies: Arc::default(),
            may_write: false,
            window: Window::new(round_trip),
            unacknowledged_bytes: 0,
            counted_at: Instant::now(),
            blocked_writer: None,
        });
        Arc::new(Self { uplink, source, close, connection, wanted: Notify::new() })
    }

    pub(super) fn pace_for_good(&self, principal: Principal) -> Result<(), Refusal> {
        let mut connection = lock(&self.connection);
        self.join(&mut connection.membership, principal)?;
        connection.is_paced_for_good = true;
        Ok(())
    }

    pub(crate) fn pace_reply(&self, principal: Principal) -> Result<PacedReply, Refusal> {
        let mut connection = lock(&self.connection);
        self.join(&mut connection.membership, principal)?;
        Ok(PacedReply { _counted: connection.paced_replies.clone() })
    }

    fn join(
        &self,
        membership: &mut Option<Membership>,
        principal: Principal,
    ) -> Result<(), Refusal> {
        if membership.as_ref().is_none_or(|it| it.principal() != principal) {
            *membership = Some(self.uplink.join(principal, self.source, &self.close)?);
        }
        Ok(())
    }

    /// Gets a permit whenever there is something to write. It returns only to end the connection.
    pub(crate) async fn run(&self) -> io::Result<()> {
        loop {
            self.wanted.notified().await;
            let permit = lock(&self.connection).membership.as_ref().map(Membership::permit);
            if let Some(permit) = permit {
                self.send(permit.await).await?;
            }
        }
    }

    /// Lets the connection write, and keeps the permit until all of that has been acknowledged.
    async fn send(&self, permit: Permit) -> io::Result<()> {
        let began = Instant::now();
        lock(&self.connection).counted_at = began;
        let mut stopped: Option<Instant> = None;
        while lock(&self.connection).poll_sending(stopped.is_none())? {
            if stopped.is_some_and(|stopped| stopped.elapsed() > DRAIN_TIMEOUT) {
                return Err(io::Error::other("the peer holds up other readers"));
            }
            sleep(POLL_INTERVAL).await;
            if began.elapsed() > TIME_SLICE && permit.is_scarce() {
                stopped.get_or_insert_with(Instant::now);
            }
        }
        Ok(())
    }
}

impl Connection {
    /// Wakes the writer if it may go on, and says whether the permit is still needed.
    fn poll_sending(&mut self, may_write: bool) -> io::Result<bool> {
        self.count()?;
        let is_writing = may_write && self.blocked_writer.is_some();
        let needs_permit = is_writing || self.unacknowledged_bytes > 0;
        self.may_write = may_write && needs_permit;
        if !needs_permit && !self.has_paced_bytes_to_write() {
            self.membership = None;
        }
        // A writer that is still blocked when the permit goes must ask for the next.
        if (self.has_room() || !needs_permit)
            && let Some(writer) = self.blocked_writer.take()
        {
            writer.wake();
        }
        Ok(needs_permit)
    }

    /// A blocked writer may hold the end of a reply that HTTP/2 has already let go of.
    fn has_paced_bytes_to_write(&self) -> bool {
        self.is_paced_for_good
            || Arc::strong_count(&self.paced_replies) > 1
            || self.blocked_writer.is_some()
    }

    fn has_room(&self) -> bool {
        self.may_write && self.unacknowledged_bytes < self.window.bytes()
    }

    fn count(&mut self) -> io::Result<()> {
        let now = Instant::now();
        let left_bytes = unacknowledged_bytes(self.stream.socket())?;
        let delivered_bytes = self.unacknowledged_bytes.saturating_sub(left_bytes);
        self.window.record(delivered_bytes, left_bytes, now - self.counted_at);
        self.unacknowledged_bytes = left_bytes;
        self.counted_at = now;
        Ok(())
    }
}

impl Drop for Connection {
    /// After an ordinary close the kernel would go on sending, without a permit.
    fn drop(&mut self) {
        if self.membership.is_some() && self.unacknowledged_bytes > 0 {
            let _ = self.stream.socket().set_zero_linger();
        }
    }
}

/// The bytes that were written to the socket and that the peer has not acknowledged.
#[allow(unsafe_code, reason = "no library wraps this request")]
fn unacknowledged_bytes(socket: &TcpStream) -> io::Result<usize> {
    // SAFETY: on a TCP socket this request writes one `int`, and does nothing else.
    let bytes = unsafe { ioctl(socket, Getter::<{ libc::TIOCOUTQ as Opcode }, c_int>::new()) }?;
    usize::try_from(bytes).map_err(io::Error::other)
}

impl AsyncRead for PacedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut lock(&self.0.connection).stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for PacedSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    /// HTTP/2 writes a frame at a time, so the window is overrun by at most a frame.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut connection = lock(&self.0.connection);
        if connection.membership.is_none() {
            return Pin::new(&mut connection.stream).poll_write_vectored(context, slices);
        }
        if connection.may_write && !connection.has_room() {
            connection.count()?;
        }
        if !connection.has_room() {
            connection.blocked_writer = Some(context.waker().clone());
            self.0.wanted.notify_one();
            return Poll::Pending;
        }
        let written =
            ready!(Pin::new(&mut connection.stream).poll_write_vectored(context, slices))?;
        connection.unacknowledged_bytes += written;
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut lock(&self.0.connection).stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut lock(&self.0.connection).stream).poll_shutdown(context)
    }
}
