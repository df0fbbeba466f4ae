//! The two places at which a connection's bytes are counted.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use daemon::lock;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::Inflow;
use crate::meter;

/// The socket as TLS sees it.
pub(crate) struct BeneathTls {
    pub(crate) stream: TcpStream,
    pub(crate) inflow: Inflow,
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
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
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
        let plaintext = ready!(Pin::new(&mut *stream).poll_fill_buf(context))?;
        let taken = plaintext.len().min(buffer.remaining());
        lock(&inflow.0).count_plaintext(&plaintext[..taken])?;
        buffer.put_slice(&plaintext[..taken]);
        Pin::new(stream).consume(taken);
        Poll::Ready(Ok(()))
    }
}

/// Writing, which both pass on to their stream. `$count` is told how much was written.
macro_rules! pass_writes_on {
    ($count:expr) => {
        fn poll_write(
            self: Pin<&mut Self>,
            context: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<io::Result<usize>> {
            self.poll_write_vectored(context, &[IoSlice::new(bytes)])
        }

        fn poll_write_vectored(
            mut self: Pin<&mut Self>,
            context: &mut Context<'_>,
            slices: &[IoSlice<'_>],
        ) -> Poll<io::Result<usize>> {
            let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
            $count(&self.inflow, written);
            Poll::Ready(Ok(written))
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
    pass_writes_on!(|_, _| ());

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for AboveTls<S> {
    pass_writes_on!(|inflow: &Inflow, bytes| lock(&inflow.0).count_written(bytes));

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        lock(&self.inflow.0).calls_since_flush = 0;
        Poll::Ready(Ok(()))
    }
}
