//! Sending bytes, from memory or from a stretch of a file.

use std::io::{self, SeekFrom};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, RequestBuilder, Response};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, Take};
use tokio_util::io::ReaderStream;

use super::http::{PATIENCE, send};
use super::{S3, S3Error};

pub(super) const READ_BYTES: usize = 256 << 10;
/// A body is given the time that it would take at this rate, on top of [`PATIENCE`].
const SLOWEST_BYTES_PER_S: u64 = 32 << 10;

impl S3 {
    pub(super) async fn send_range(
        &self,
        request: RequestBuilder,
        path: &Path,
        range: Range<u64>,
    ) -> Result<Response, S3Error> {
        let size_bytes = range.end - range.start;
        self.send_body(request, size_bytes, Body::wrap_stream(read_range(path, range).await?)).await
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

pub(super) async fn read_range(
    path: &Path,
    range: Range<u64>,
) -> Result<ReaderStream<Take<File>>, S3Error> {
    let mut file = File::open(path).await.map_err(unreadable)?;
    file.seek(SeekFrom::Start(range.start)).await.map_err(unreadable)?;
    Ok(ReaderStream::with_capacity(file.take(range.end - range.start), READ_BYTES))
}

pub(super) fn unreadable(error: io::Error) -> S3Error {
    S3Error::File(error.to_string())
}
