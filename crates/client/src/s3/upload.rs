//! Saving a file, in one request or in parts. `Ok` means that its receipt exists.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use protocol::SPARE_ENCRYPTED_HEADER;
use reqwest::header::{CONTENT_LENGTH, IF_MATCH};
use reqwest::{Method, RequestBuilder};
use rusty_s3::{Bucket, S3Action};

use super::bodies::{READ_BYTES, Stamp, md5_of, read_whole};
use super::http::outcome;
use super::multipart::{MIN_PART_BYTES, Multipart};
use super::{Encryption, Listed, S3, S3Error, SIGNATURE_LIFE, escaped};

const CONTENT_MD5: &str = "content-md5";
const NO_UPLOAD: &str = "dry-run";
const COPY_SOURCE: &str = "x-amz-copy-source";

/// One file on its way to one name. It remembers how far it has got, for another attempt.
pub struct Upload<'a> {
    pub(super) s3: &'a S3,
    pub(super) bucket: Bucket,
    pub(super) key: &'a str,
    pub(super) path: &'a Path,
    pub(super) root: Option<&'a Path>,
    /// An upload that is taken up keeps those that it was begun with.
    pub(super) headers: &'a [(&'a str, String)],
    pub(super) encryption: Option<Encryption>,
    pub(super) begun: Mutex<Option<Arc<Multipart>>>,
    /// How often the gateway has said that a part is lost.
    pub(super) losses: AtomicU64,
}

/// News of a large file: the gateway now has so many of its bytes.
#[derive(Debug, Clone, Copy)]
pub enum Reached {
    /// The last of them have just been sent.
    Sent(u64),
    /// The last of them were sent by an earlier command.
    Found(u64),
}

impl<'a> Upload<'a> {
    /// With a `root`, which must be canonical, nothing is read through a link that leads out of it.
    pub fn within(self, root: Option<&'a Path>) -> Self {
        Self { root, ..self }
    }

    /// With a key, the file is saved so that only that key opens it.
    pub fn encrypted(self, encryption: Option<Encryption>) -> Self {
        Self { encryption, ..self }
    }

    /// The given headers, and those with the key.
    pub(super) fn with_key<'h>(&self, headers: &[(&'h str, String)]) -> Vec<(&'h str, String)> {
        headers
            .iter()
            .cloned()
            .chain(self.encryption.iter().flat_map(Encryption::headers))
            .collect()
    }

    /// For the request that makes the file. One that needs no key must not replace one that does.
    pub(super) fn sparing(&self, request: RequestBuilder) -> RequestBuilder {
        match self.encryption {
            Some(_) => request,
            None => request.header(SPARE_ENCRYPTED_HEADER, "true"),
        }
    }

    /// Makes one attempt. After a failure, the next sends no part that the gateway has acknowledged.
    /// Without a key, it never replaces a file that has SSE-C.
    pub async fn send(&self, report: impl Fn(Reached)) -> Result<(), S3Error> {
        match self.attempt(report).await {
            Err(error) if error.has_code("PreconditionFailed") => Err(S3Error::Encrypted),
            outcome => outcome,
        }
    }

    /// Fails if the gateway would not let this key upload to this name. It sends a part of an upload
    /// that cannot exist, which is judged as any write is, and can change nothing.
    pub async fn rehearse(&self) -> Result<(), S3Error> {
        let part = self.bucket.upload_part(Some(&self.s3.credentials), self.key, 1, NO_UPLOAD);
        match self.s3.send_body(self.s3.request(Method::PUT, part, &[]), 0, "".into()).await {
            Err(error) if error.has_code("NoSuchUpload") || error.has_code("NoSuchBucket") => {
                Ok(())
            }
            outcome => outcome.and(Err(S3Error::Malformed)),
        }
    }

    async fn attempt(&self, report: impl Fn(Reached)) -> Result<(), S3Error> {
        let Self { s3, bucket, key, path, headers, .. } = self;
        let stamp = Stamp::of(path)?;
        let size_bytes = stamp.size_bytes;
        if S3::sends_in_parts(size_bytes) {
            return self.send_in_parts(size_bytes, report).await;
        }
        // The gateway saves only the bytes that have this hash, which the file had at one moment.
        let md5 = md5_of((self.root, path), 0..size_bytes).await?;
        stamp.check_unchanged(path)?;
        let put = bucket.put_object(Some(&s3.credentials), key);
        let request = s3.request(Method::PUT, put, &self.with_key(headers));
        let request = self.sparing(request.header(CONTENT_MD5, BASE64.encode(md5)));
        let sent = if size_bytes <= READ_BYTES as u64 {
            // Thousands of these may wait for a connection, and should not hold files open meanwhile.
            let bytes = read_whole((self.root, path)).await?;
            s3.send_body(request, bytes.len() as u64, bytes.into()).await
        } else {
            s3.send_range(request, (self.root, path), 0..size_bytes, Some(stamp), None).await
        };
        match sent {
            Err(error) if error.has_code("BadDigest") => {
                stamp.check_unchanged(path).and(Err(error))
            }
            sent => sent.map(drop),
        }
    }
}

impl S3 {
    /// Whether an [`Upload`] of this size is sent in parts.
    pub fn sends_in_parts(size_bytes: u64) -> bool {
        size_bytes > MIN_PART_BYTES
    }

    /// Saves bytes from memory.
    pub async fn put(&self, bucket: &str, key: &str, bytes: Bytes) -> Result<(), S3Error> {
        let bucket = self.bucket(bucket, key)?;
        let request =
            self.request(Method::PUT, bucket.put_object(Some(&self.credentials), key), &[]);
        self.send_body(request, bytes.len() as u64, bytes.into()).await.map(drop)
    }

    /// Saves so many bytes in one request, taking them from `chunks` as they can be sent.
    pub async fn put_chunks(
        &self,
        bucket: &str,
        key: &str,
        size_bytes: u64,
        chunks: impl Iterator<Item = Vec<u8>> + Send + 'static,
    ) -> Result<(), S3Error> {
        let bucket = self.bucket(bucket, key)?;
        let request =
            self.request(Method::PUT, bucket.put_object(Some(&self.credentials), key), &[]);
        let chunks = futures::stream::iter(chunks.map(Ok::<_, std::convert::Infallible>));
        self.send_body(request, size_bytes, reqwest::Body::wrap_stream(chunks)).await.map(drop)
    }

    /// Prepares to save a file of any size from disk, with its metadata in `headers`.
    pub fn upload<'a>(
        &'a self,
        bucket: &str,
        key: &'a str,
        path: &'a Path,
        headers: &'a [(&'a str, String)],
    ) -> Result<Upload<'a>, S3Error> {
        let bucket = self.bucket(bucket, key)?;
        let (encryption, begun, losses) = Default::default();
        Ok(Upload { s3: self, bucket, key, path, root: None, headers, encryption, begun, losses })
    }

    /// Has the gateway save a file's newest version again, for a whole term from now, if that still
    /// has the listed ETag.
    pub async fn save_again(&self, bucket: &str, file: &Listed) -> Result<(), S3Error> {
        // To name the listed version would undo any change of metadata since, which keeps the ETag.
        let source = &format!("/{bucket}/{}?versionId=null", escaped(&file.key));
        let headers = [(COPY_SOURCE, source.as_str())];
        let url = self.file_url(rusty_s3::Method::Put, bucket, &file.key, &[], &headers)?;
        let request = self.http.put(url).header(COPY_SOURCE, source);
        let request = request.header(IF_MATCH, file.etag.as_deref().ok_or(S3Error::Malformed)?);
        outcome(request.header(CONTENT_LENGTH, 0), "</CopyObjectResult>").await
    }

    /// The signature covers `headers`.
    pub(super) fn request<'a>(
        &self,
        method: Method,
        mut action: impl S3Action<'a>,
        headers: &'a [(&str, String)],
    ) -> RequestBuilder {
        for (name, value) in headers {
            action.headers_mut().insert(*name, value);
        }
        let request = self.http.request(method, action.sign(SIGNATURE_LIFE));
        headers.iter().fold(request, |request, (name, value)| request.header(*name, value))
    }
}
