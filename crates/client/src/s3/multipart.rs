//! Saving a large file in parts, taking up where an earlier attempt left off.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use reqwest::header::ETAG;
use rusty_s3::actions::{CreateMultipartUpload, ListParts};
use rusty_s3::{Bucket, Method, S3Action};
use serde::Deserialize;

use super::bodies::{read_range, unreadable};
use super::http::{document, outcome, parse_xml};
use super::{S3, S3Error, SIGNATURE_LIFE};

pub(super) const MIN_PART_BYTES: u64 = 64 << 20;
/// Of all files together. One connection cannot fill a long link, and waits while its part is synced.
pub(super) const PARTS_AT_ONCE: usize = 4;
/// S3's limit.
const MAX_PARTS: u64 = 10_000;

#[derive(Deserialize)]
struct Unfinished {
    #[serde(default, rename = "Upload")]
    uploads: Vec<Begun>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Begun {
    key: String,
    upload_id: String,
}

/// One file on its way to one name.
pub(super) struct Upload<'a> {
    pub(super) s3: &'a S3,
    pub(super) bucket: &'a Bucket,
    pub(super) key: &'a str,
    pub(super) path: &'a Path,
    pub(super) size_bytes: u64,
    /// An upload that is taken up keeps those that it was begun with.
    pub(super) headers: &'a [(&'a str, String)],
}

/// The ETags of the parts that the gateway has, by their numbers.
type Taken = HashMap<u16, String>;

impl Upload<'_> {
    /// After a failure the parts stay with the gateway, for the next attempt.
    pub(super) async fn finish(&self, on_sent: impl Fn(u64)) -> Result<(), S3Error> {
        let Self { s3, bucket, key, .. } = *self;
        let (id, taken) = match self.left_off().await? {
            Some(unfinished) => unfinished,
            None => (self.begin().await?, Taken::new()),
        };
        let sent_bytes = AtomicU64::new(0);
        let send = async |(number, range): (u16, Range<u64>)| {
            let size_bytes = range.end - range.start;
            let etag = match taken.get(&number) {
                Some(etag) if self.matches(range.clone(), etag).await? => etag.clone(),
                _ => self.send_part(&id, number, range).await?,
            };
            on_sent(sent_bytes.fetch_add(size_bytes, Ordering::Relaxed) + size_bytes);
            Ok::<_, S3Error>((number, etag))
        };
        // The first part goes alone, since it is how another attempt recognises this upload.
        let mut sends = (1..).zip(self.ranges()).map(send);
        let first = try_join_all(sends.next()).await?;
        let rest = stream::iter(sends).buffer_unordered(PARTS_AT_ONCE);
        let mut etags: BTreeMap<_, _> = rest.try_collect().await?;
        etags.extend(first);
        let etags = etags.values().map(String::as_str);
        let complete = bucket.complete_multipart_upload(Some(&s3.credentials), key, &id, etags);
        let request = s3.http.post(complete.sign(SIGNATURE_LIFE));
        let parts = complete.body().map_err(|_| S3Error::Malformed)?;
        outcome(request.body(parts), "</CompleteMultipartUploadResult>").await
    }

    /// Returns the part's ETag.
    async fn send_part(&self, id: &str, number: u16, range: Range<u64>) -> Result<String, S3Error> {
        let Self { s3, bucket, key, path, .. } = *self;
        let _turn = s3.part_turns.acquire().await.expect("it is never closed");
        let part = bucket.upload_part(Some(&s3.credentials), key, number, id);
        let sent = s3.send_range(s3.http.put(part.sign(SIGNATURE_LIFE)), path, range).await?;
        let etag = sent.headers().get(ETAG).and_then(|etag| etag.to_str().ok());
        Ok(etag.ok_or(S3Error::Malformed)?.to_owned())
    }

    fn ranges(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let (all, part) =
            (self.size_bytes, self.size_bytes.div_ceil(MAX_PARTS).max(MIN_PART_BYTES));
        (0..all).step_by(part as usize).map(move |start| start..all.min(start + part))
    }

    async fn begin(&self) -> Result<String, S3Error> {
        let create = self.bucket.create_multipart_upload(Some(&self.s3.credentials), self.key);
        let xml =
            document(self.s3.request(reqwest::Method::POST, create, self.headers).body("")).await?;
        let created = CreateMultipartUpload::parse_response(&xml);
        Ok(created.map_err(|_| S3Error::Malformed)?.upload_id().into())
    }

    /// An unfinished upload to this name that starts as this file does. Any other is left alone.
    async fn left_off(&self) -> Result<Option<(String, Taken)>, S3Error> {
        let query = [("prefix", self.key), ("uploads", "")];
        let url = self.s3.sign(Method::Get, self.bucket.base_url().clone(), &query);
        let unfinished: Unfinished = parse_xml(&document(self.s3.http.get(url)).await?)?;
        for begun in unfinished.uploads.into_iter().filter(|begun| begun.key == self.key) {
            let taken = self.taken(&begun.upload_id).await?;
            if let (Some(etag), Some(first)) = (taken.get(&1), self.ranges().next())
                && self.matches(first, etag).await?
            {
                return Ok(Some((begun.upload_id, taken)));
            }
        }
        Ok(None)
    }

    async fn taken(&self, id: &str) -> Result<Taken, S3Error> {
        let mut action = self.bucket.list_parts(Some(&self.s3.credentials), self.key, id);
        let mut taken = Taken::new();
        loop {
            let xml = document(self.s3.http.get(action.sign(SIGNATURE_LIFE))).await?;
            let page = ListParts::parse_response(&xml).map_err(|_| S3Error::Malformed)?;
            let before = taken.len();
            taken.extend(page.parts.into_iter().map(|part| (part.number, part.etag)));
            match page.next_part_number_marker {
                Some(marker) if taken.len() > before => action.set_part_number_marker(marker),
                _ => return Ok(taken),
            }
        }
    }

    /// A part's ETag is its MD5. That only spares sending it: the receipt is what checks the bytes.
    async fn matches(&self, range: Range<u64>, etag: &str) -> Result<bool, S3Error> {
        let add = async |md5: Md5, chunk| Ok::<_, io::Error>(md5.chain_update(chunk));
        let md5 = read_range(self.path, range).await?.try_fold(Md5::new(), add).await;
        Ok(hex::encode(md5.map_err(unreadable)?.finalize()) == etag.trim_matches('"'))
    }
}
