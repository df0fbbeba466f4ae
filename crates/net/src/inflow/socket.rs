//! The two places at which a connection's bytes are counted.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use daemon::lock;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use super::Inflow;
use crate::meter;
use crate::read_ahead::ReadAhead;
use crate::tuning::Tuning;

/// A ping is sent after 2 s of silence, so this leaves 10 s for its answer or for any other byte.
const LONGEST_SILENCE_S: u32 = 12;
/// By then a ping is surely out, so an answer is due even if every call has been given up.
const PINGED_AFTER_S: u32 = 4;

/// The socket as TLS sees it.
pub(crate) struct BeneathTls {
    pub(crate) stream: TcpStream,
    pub(crate) inflow: Inflow,
    /// With this, the connection fails once the peer has long been silent although an answer is due.
    silence: Option<Silence>,
    ahead: ReadAhead,
    tuning: Tuning,
}

impl BeneathTls {
    pub(crate) fn new(stream: TcpStream, inflow: Inflow, silence: Option<Silence>) -> Self {
        Self { stream, inflow, silence, ahead: ReadAhead::default(), tuning: Tuning::new() }
    }

    /// For a connection with long bodies.
    pub(crate) fn bound_unsent(&mut self) -> io::Result<()> {
        self.tuning.bound_unsent(&self.stream)
    }
}

/// Seconds are counted one by one, so that a pause of our own is not held against the peer.
#[derive(Default)]
pub(crate) struct Silence {
    seconds: u32,
    next_second: Option<Pin<Box<Sleep>>>,
    is_socket_full: bool,
}

impl Silence {
    /// Counts the seconds that have passed, and fails if they are too many.
    fn count(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while self.seconds < LONGEST_SILENCE_S {
            let second = || Box::pin(sleep(Duration::from_secs(1)));
            if self.next_second.get_or_insert_with(second).as_mut().poll(context).is_pending() {
                return Ok(());
            }
            self.next_second = None;
            self.seconds += 1;
        }
        Err(io::ErrorKind::TimedOut.into())
    }
}

/// The TLS stream as HTTP/2 sees it.
pub(crate) struct AboveTls<S> {
    pub(crate) stream: S,
    pub(crate) inflow: Inflow,
}

impl AsyncRead for BeneathTls {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        lock(&self.inflow.0).before_read()?;
        ready!(meter::poll_slice(context));
        let before = buffer.filled().len();
        let Self { stream, inflow, silence, ahead, .. } = &mut *self;
        let read = ahead.poll_read(stream, context, buffer)?;
        if let Some(silence) = silence {
            if read.is_ready() {
                silence.seconds = 0;
            } else if silence.seconds >= PINGED_AFTER_S || inflow.has_open_calls() {
                silence.count(context)?;
            }
        }
        ready!(read);
        Poll::Ready(lock(&self.inflow.0).count_ciphertext(&buffer.filled()[before..]))
    }
}

impl<S: AsyncBufRead + Unpin> AsyncRead for AboveTls<S> {
    /// It takes one record at a time, so that each is counted before TLS reads the next.
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, inflow } = self.get_mut();
        inflow.note_read();
        let plaintext = ready!(Pin::new(&mut *stream).poll_fill_buf(context))?;
        let taken = plaintext.len().min(buffer.remaining());
        lock(&inflow.0).count_plaintext(&plaintext[..taken])?;
        buffer.put_slice(&plaintext[..taken]);
        Pin::new(stream).consume(taken);
        Poll::Ready(Ok(()))
    }
}

/// Writing, which both pass on to their stream.
macro_rules! pass_writes_on {
    () => {
        fn poll_write(
            self: Pin<&mut Self>,
            context: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<io::Result<usize>> {
            self.poll_write_vectored(context, &[IoSlice::new(bytes)])
        }

        fn is_write_vectored(&self) -> bool {
            true
        }

        fn poll_shutdown(
            mut self: Pin<&mut Self>,
            context: &mut Context<'_>,
        ) -> Poll<io::Result<()>> {
            Pin::new(&mut self.stream).poll_shutdown(context)
        }
    };
}

impl AsyncWrite for BeneathTls {
    pass_writes_on!();

    /// A socket that was full takes more only once the peer has acknowledged some.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { stream, tuning, .. } = &mut *self;
        tuning.before_write(stream)?;
        let written = Pin::new(stream).poll_write_vectored(context, slices)?;
        if let Some(silence) = &mut self.silence {
            let was_full = std::mem::replace(&mut silence.is_socket_full, written.is_pending());
            if written.is_pending() {
                silence.count(context)?;
            } else if was_full {
                silence.seconds = 0;
            }
        }
        written.map(Ok)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for AboveTls<S> {
    pass_writes_on!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        lock(&self.inflow.0).count_written(written);
        Poll::Ready(Ok(written))
    }

    /// It does not wait for what TLS still holds, since HTTP/2 flushes again whenever it is woken.
    /// If it did, a body's next frame would always get in before a ping or its answer, and HTTP/2
    /// reads nothing while it has one of those to send.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let is_whole = Pin::new(&mut self.stream).poll_flush(context)?.is_ready();
        self.inflow.note_flush(is_whole);
        Poll::Ready(Ok(()))
    }
}
