//! The parts of HTTP/2 that both ends treat alike.

use std::sync::Mutex;

use bytes::Bytes;
use daemon::lock;
use http_body_util::BodyExt;
use hyper::body::Body;

/// A segment of 32 MiB fits in flight with its header, so it waits for no round trip.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 48 << 20;
/// Bodies are read as fast as they come, so a large window does not make a large buffer.
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
pub(crate) const MAX_FRAME_BYTES: u32 = 64 << 10;
/// How much of a long body may wait in the socket on a slow link. Pings and later calls would
/// otherwise wait behind megabytes, all of which are sent even if their call is cancelled.
pub(crate) const UNSENT_BYTES: u32 = 128 << 10;
pub(crate) const MAX_HEADER_BYTES: u32 = 2 << 10;
/// A body's buffer is copied each time that it grows, so it grows by up to this many times its length.
const GROWTH: usize = 7;

/// Why a body was not read to its end.
pub(crate) enum BodyError {
    TooLarge,
    NoRoom,
    Broken(hyper::Error),
}

/// Reads a body of at most `max_bytes`, asking `make_room` before each piece is kept.
///
/// Memory follows the bytes that arrive and not the length declared, which costs a liar nothing.
pub(crate) async fn read_body(
    body: impl Body<Data = Bytes, Error = hyper::Error> + Unpin,
    max_bytes: usize,
    make_room: impl FnMut(usize) -> bool,
) -> Result<Bytes, BodyError> {
    read_body_through(&Mutex::default(), body, max_bytes, make_room).await
}

/// The same, gathering it in an empty `buffer` that others may look at meanwhile.
pub(crate) async fn read_body_through(
    buffer: &Mutex<Vec<u8>>,
    mut body: impl Body<Data = Bytes, Error = hyper::Error> + Unpin,
    max_bytes: usize,
    mut make_room: impl FnMut(usize) -> bool,
) -> Result<Bytes, BodyError> {
    if body.size_hint().lower() > max_bytes as u64 {
        return Err(BodyError::TooLarge);
    }
    while let Some(frame) = body.frame().await {
        let Ok(piece) = frame.map_err(BodyError::Broken)?.into_data() else { continue };
        crate::traffic::count_received(piece.len());
        if piece.len() > max_bytes - lock(buffer).len() {
            return Err(BodyError::TooLarge);
        }
        if !make_room(piece.len()) {
            return Err(BodyError::NoRoom);
        }
        let mut buffer = lock(buffer);
        if piece.len() > buffer.capacity() - buffer.len() {
            let ahead_bytes = body.size_hint().lower().min((GROWTH * buffer.len()) as u64);
            buffer.reserve(piece.len() + ahead_bytes as usize);
        }
        buffer.extend_from_slice(&piece);
    }
    Ok(std::mem::take(&mut *lock(buffer)).into())
}

#[cfg(test)]
mod tests {
    use http_body_util::StreamBody;
    use hyper::body::Frame;

    use super::*;

    #[tokio::test]
    async fn a_body_of_undeclared_length_is_cut_off_at_the_limit() {
        let pieces = |count| (0..count).map(|_| Ok(Frame::data(Bytes::from_static(&[7; 10]))));
        let read =
            |count| read_body(StreamBody::new(futures::stream::iter(pieces(count))), 30, |_| true);
        assert!(read(3).await.is_ok_and(|bytes| bytes.len() == 30));
        assert!(matches!(read(4).await, Err(BodyError::TooLarge)));
    }
}
