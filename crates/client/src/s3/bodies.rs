//! Sending bytes, from memory or from a stretch of a file.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Take};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use daemon::lock;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use net::Patience;
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, RequestBuilder, Response};

use super::folder::open_within;
use super::http::{PATIENCE, send};
use super::{Encryption, S3, S3Error};

pub(super) const READ_BYTES: usize = 256 << 10;
/// Each read of a body waits for a thread, so it takes several chunks.
const BLOCK_BYTES: u64 = 1 << 20;
/// A body in memory is given the time that it would take at this rate, on top of [`PATIENCE`].
const SLOWEST_BYTES_PER_S: u64 = 32 << 10;
/// A body from a file may take any time while it moves, since hundreds may share a slow link.
const MOVING: Patience = Patience { silence: PATIENCE, least_bytes_per_s: 256 };

/// The folder that a file must stay within, if any, and the file's path.
type Source<'a> = (Option<&'a Path>, &'a Path);

/// What tells that a file has been written to or replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stamp {
    pub(super) size_bytes: u64,
    inode: u64,
    /// Unlike the time of modification, no program can set it back.
    changed: (i64, i64),
}

impl Stamp {
    /// A file's stamp now.
    pub fn of(path: &Path) -> Result<Self, S3Error> {
        let it = path.metadata().map_err(unreadable)?;
        Ok(Self { size_bytes: it.len(), inode: it.ino(), changed: (it.ctime(), it.ctime_nsec()) })
    }

    pub(super) fn check_unchanged(self, path: &Path) -> Result<(), S3Error> {
        if Self::of(path)? == self { Ok(()) } else { Err(S3Error::Changed) }
    }
}

/// What a part's bytes hash to.
#[derive(Clone)]
pub(super) struct PartHashes {
    /// What a gateway gives them as their ETag.
    pub(super) etag: String,
    /// Reading the file again for this takes a tenth of the time that MD5 does.
    pub(super) blake3: blake3::Hash,
}

/// Makes [`PartHashes`]. Clones share their state, so a body can hash what it sends.
#[derive(Clone)]
pub(super) struct PartHasher(Arc<Mutex<(blake3::Hasher, Option<Md5>)>>);

impl PartHasher {
    pub(super) fn new(encryption: Option<&Encryption>) -> Self {
        let md5 = encryption.is_none().then(Md5::new);
        Self(Arc::new(Mutex::new((blake3_hasher(encryption), md5))))
    }

    fn update(&self, bytes: &[u8]) {
        let (blake3, md5) = &mut *lock(&self.0);
        blake3.update(bytes);
        md5.iter_mut().for_each(|md5| md5.update(bytes));
    }

    pub(super) fn finish(&self) -> PartHashes {
        let (blake3, md5) = &*lock(&self.0);
        let blake3 = blake3.finalize();
        let etag = match md5 {
            Some(md5) => hex::encode(md5.clone().finalize()),
            None => hex::encode(&blake3.as_bytes()[..16]),
        };
        PartHashes { etag, blake3 }
    }
}

fn blake3_hasher(encryption: Option<&Encryption>) -> blake3::Hasher {
    encryption.map_or_else(blake3::Hasher::new, |it| blake3::Hasher::new_keyed(&it.etag_key))
}

impl S3 {
    /// With a stamp, the last bytes are held back unless the file still has it. A hasher is given
    /// exactly the bytes that are sent.
    pub(super) async fn send_range(
        &self,
        request: RequestBuilder,
        (root, path): Source<'_>,
        range: Range<u64>,
        stamp: Option<Stamp>,
        hasher: Option<PartHasher>,
    ) -> Result<Response, S3Error> {
        let size_bytes = range.end - range.start;
        let taken_bytes = Arc::new(AtomicUsize::new(0));
        let has_changed = Arc::new(AtomicBool::new(false));
        let (counter, flag, file) = (taken_bytes.clone(), has_changed.clone(), path.to_owned());
        // An empty chunk stands for the end, which comes too early if the file has shrunk.
        let chunks = read_range((root, path), range, hasher).await?;
        let chunks = chunks.chain(stream::iter([Ok(Bytes::new())]));
        let chunks = chunks.and_then(move |chunk| {
            let end = counter.fetch_add(chunk.len(), Ordering::Relaxed) + chunk.len();
            let is_stale = match (chunk.is_empty(), end as u64 == size_bytes) {
                (false, true) => stamp.is_some_and(|stamp| stamp.check_unchanged(&file).is_err()),
                (has_ended, is_whole) => has_ended && !is_whole,
            };
            flag.fetch_or(is_stale, Ordering::Relaxed);
            std::future::ready(if is_stale { Err(io::Error::other("changed")) } else { Ok(chunk) })
        });
        let request = request.header(CONTENT_LENGTH, size_bytes).body(Body::wrap_stream(chunks));
        tokio::select! {
            biased;
            sent = send(request, Duration::MAX) => {
                if has_changed.load(Ordering::Relaxed) { Err(S3Error::Changed) } else { sent }
            }
            () = MOVING.run_out(|| taken_bytes.load(Ordering::Relaxed)) => Err(S3Error::silence()),
        }
    }

    pub(super) async fn send_body(
        &self,
        request: RequestBuilder,
        size_bytes: u64,
        body: Body,
    ) -> Result<Response, S3Error> {
        let request = request.header(CONTENT_LENGTH, size_bytes).body(body);
        send(request, PATIENCE + Duration::from_secs(size_bytes / SLOWEST_BYTES_PER_S)).await
    }
}

pub(super) async fn md5_of(source: Source<'_>, range: Range<u64>) -> Result<[u8; 16], S3Error> {
    Ok(hash(source, range, Md5::new(), |md5, bytes| md5.update(bytes)).await?.finalize().into())
}

pub(super) async fn hashes_of(
    source: Source<'_>,
    range: Range<u64>,
    encryption: Option<&Encryption>,
) -> Result<PartHashes, S3Error> {
    let hasher = PartHasher::new(encryption);
    Ok(hash(source, range, hasher, |hasher, bytes| hasher.update(bytes)).await?.finish())
}

/// Only [`PartHashes::blake3`].
pub(super) async fn blake3_of(
    source: Source<'_>,
    range: Range<u64>,
    encryption: Option<&Encryption>,
) -> Result<blake3::Hash, S3Error> {
    let hasher = Box::new(blake3_hasher(encryption));
    Ok(hash(source, range, hasher, |hasher, bytes| _ = hasher.update(bytes)).await?.finalize())
}

async fn hash<H: Send + 'static>(
    (root, path): Source<'_>,
    range: Range<u64>,
    mut hasher: H,
    update: fn(&mut H, &[u8]),
) -> Result<H, S3Error> {
    let (root, path) = (root.map(Path::to_owned), path.to_owned());
    let hash = move || {
        let mut rest = open_range((root.as_deref(), &path), range)?;
        let mut buffer = vec![0; rest.limit().min(64 << 10) as usize];
        while let length @ 1.. = rest.read(&mut buffer)? {
            update(&mut hasher, &buffer[..length]);
        }
        Ok(hasher)
    };
    daemon::blocking(hash).await.map_err(unreadable)
}

pub(super) async fn read_whole((root, path): Source<'_>) -> Result<Vec<u8>, S3Error> {
    let (root, path, mut bytes) = (root.map(Path::to_owned), path.to_owned(), Vec::new());
    let read = move || open_within(root.as_deref(), &path)?.read_to_end(&mut bytes).map(|_| bytes);
    daemon::blocking(read).await.map_err(unreadable)
}

async fn read_range(
    (root, path): Source<'_>,
    range: Range<u64>,
    hasher: Option<PartHasher>,
) -> Result<impl Stream<Item = io::Result<Bytes>> + use<>, S3Error> {
    let (root, path) = (root.map(Path::to_owned), path.to_owned());
    let rest = daemon::blocking(move || open_range((root.as_deref(), &path), range)).await;
    let read = move |(mut rest, hasher): (Take<File>, Option<PartHasher>)| {
        tokio::task::spawn_blocking(move || {
            let mut block = Vec::with_capacity(rest.limit().min(BLOCK_BYTES) as usize);
            rest.by_ref().take(BLOCK_BYTES).read_to_end(&mut block)?;
            hasher.iter().for_each(|hasher| hasher.update(&block));
            io::Result::Ok((Bytes::from(block), (rest, hasher)))
        })
    };
    // Each block is read and hashed while the last is being sent.
    let first = read((rest.map_err(unreadable)?, hasher));
    let blocks = stream::try_unfold(first, move |reading| async move {
        let (block, source) = reading.await??;
        io::Result::Ok((!block.is_empty()).then(|| (block, read(source))))
    });
    let in_chunks = |block: Bytes| {
        let chunks = block.chunks(READ_BYTES).map(|chunk| Ok(block.slice_ref(chunk)));
        stream::iter(Vec::from_iter(chunks))
    };
    Ok(blocks.map_ok(in_chunks).try_flatten())
}

fn open_range((root, path): Source<'_>, range: Range<u64>) -> io::Result<Take<File>> {
    let mut file = open_within(root, path)?;
    file.seek(SeekFrom::Start(range.start))?;
    Ok(file.take(range.end - range.start))
}

pub(super) fn unreadable(error: io::Error) -> S3Error {
    S3Error::File(error.to_string())
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpSocket;
    use tokio::time::advance;

    use super::*;
    use crate::s3::Credentials;

    const FILE_BYTES: usize = 64 << 20;

    /// Sends a file to a gateway that takes 8 KiB a second, and falls silent after `taken_bytes`.
    async fn send_slowly(taken_bytes: usize) -> Result<(), S3Error> {
        // While a blocking task runs, the paused clock moves only when it is told to.
        let (_hold_clock, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(FILE_BYTES as u64).unwrap();
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(READ_BYTES as u32).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", socket.local_addr().unwrap());
        let listener = socket.listen(1).unwrap();
        let gateway = async {
            let (mut client, _) = listener.accept().await.unwrap();
            let mut chunk = vec![0; READ_BYTES];
            for _ in 0..taken_bytes / READ_BYTES {
                client.read_exact(&mut chunk).await.unwrap();
                advance(Duration::from_secs(32)).await;
            }
            if taken_bytes == FILE_BYTES {
                client.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await.unwrap();
                pending::<()>().await;
            }
            for _ in 0..100_000 {
                advance(Duration::from_secs(32)).await;
            }
        };
        let s3 = S3::new(&url, Credentials::new("key", "secret")).unwrap();
        tokio::select! {
            sent = s3.send_range(s3.http.put(&url), (None, file.path()), 0..FILE_BYTES as u64, None, None) => sent.map(drop),
            () = gateway => panic!("a silent gateway was waited for without end"),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_may_take_hours_while_it_moves_and_is_given_up_when_it_does_not() {
        assert_eq!(send_slowly(FILE_BYTES).await, Ok(()));
        assert_eq!(send_slowly(FILE_BYTES / 4).await, Err(S3Error::silence()));
    }

    #[tokio::test]
    async fn a_file_that_grows_while_it_is_sent_never_arrives_whole() {
        resize_while_sent(FILE_BYTES + 1).await;
    }

    #[tokio::test]
    async fn a_file_that_shrinks_while_it_is_sent_is_not_taken_for_a_broken_link() {
        resize_while_sent(FILE_BYTES / 2).await;
    }

    async fn resize_while_sent(size_bytes: usize) {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(FILE_BYTES as u64).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let s3 = S3::new(&url, Credentials::new("key", "secret")).unwrap();
        let receive = async {
            let (socket, _) = listener.accept().await.unwrap();
            socket.readable().await.unwrap();
            file.as_file().set_len(size_bytes as u64).unwrap();
            let mut request = socket.take(FILE_BYTES as u64);
            tokio::io::copy(&mut request, &mut tokio::io::sink()).await.unwrap_or_default()
        };
        let upload = s3.upload("lab", "key", file.path(), &[]).unwrap();
        let (sent, received_bytes) = tokio::join!(upload.send(|_| ()), receive);
        assert!(received_bytes < FILE_BYTES as u64);
        assert_eq!(sent, Err(S3Error::Changed));
    }
}
