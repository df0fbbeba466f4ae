//! TLS asks its socket for 4 KiB at a time, which would be 4,096 system calls for one segment.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, ReadBuf};

const AHEAD_BYTES: usize = 64 << 10;

/// It has a buffer only while bytes keep coming, since a verifier has thousands of quiet connections.
#[derive(Default)]
pub(crate) struct ReadAhead {
    buffer: BytesMut,
    /// Whether the last read was given all that it had room for.
    is_more_likely: bool,
}

impl ReadAhead {
    pub(crate) fn poll_read(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.buffer.is_empty() {
            if !self.is_more_likely {
                self.buffer = BytesMut::new();
                ready!(Pin::new(stream).poll_read(context, into))?;
                self.is_more_likely = into.remaining() == 0;
                return Poll::Ready(Ok(()));
            }
            self.buffer.reserve(AHEAD_BYTES);
            let read = tokio_util::io::poll_read_buf(Pin::new(stream), context, &mut self.buffer)?;
            self.is_more_likely = self.buffer.len() >= AHEAD_BYTES;
            if read.is_pending() {
                self.buffer = BytesMut::new();
                return Poll::Pending;
            }
        }
        let taken = self.buffer.len().min(into.remaining());
        into.put_slice(&self.buffer[..taken]);
        self.buffer.advance(taken);
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use futures::FutureExt;
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[test]
    fn bytes_come_out_in_order_and_a_quiet_connection_holds_no_buffer() {
        let (mut near, mut far) = tokio::io::duplex(1 << 20);
        let (mut ahead, context) = (ReadAhead::default(), &mut Context::from_waker(Waker::noop()));
        for length in [10, 4096, 4096 + AHEAD_BYTES, 300_001] {
            let sent = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
            far.write_all(&sent).now_or_never().unwrap().unwrap();
            let (mut received, mut room) = (Vec::new(), [0; 4096]);
            while let into = &mut ReadBuf::new(&mut room)
                && ahead.poll_read(&mut near, context, into).is_ready()
            {
                received.extend_from_slice(into.filled());
            }
            assert!(received == sent);
            assert_eq!(ahead.buffer.capacity(), 0);
        }
    }
}
