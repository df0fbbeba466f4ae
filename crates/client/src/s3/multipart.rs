//! Saving a large file in parts, taking up where an earlier attempt left off.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use daemon::lock;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use reqwest::header::ETAG;
use rusty_s3::actions::{CreateMultipartUpload, ListParts};
use rusty_s3::{Method, S3Action};
use serde::Deserialize;

use super::bodies::{PartHasher, PartHashes, Stamp, blake3_of, hashes_of};
use super::http::{document, outcome, parse_xml};
use super::{Reached, S3Error, SIGNATURE_LIFE, Upload};

pub(super) const MIN_PART_BYTES: u64 = 64 << 20;
/// Of all files together. One connection cannot fill a long link, and waits while its part is synced.
pub(super) const PARTS_AT_ONCE: usize = 4;
/// Of one file. Hashing them is limited by the memory's speed or the disk's.
const CHECKS_AT_ONCE: usize = 8;
/// S3's limit.
const MAX_PARTS: u64 = 10_000;
/// Each part that is sent counts as progress, so without a limit a caller would never give up.
const MAX_RESENDS: u64 = 2;
/// What a gateway says of an upload that another request is ending, or has ended.
const ENDED: [&str; 3] = ["ConditionalRequestConflict", "OperationAborted", "NoSuchUpload"];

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

/// A multipart upload that the gateway knows.
pub(super) struct Multipart {
    id: String,
    /// Whether another command began it.
    is_taken_up: bool,
    /// The file's size when it was begun or taken up.
    size_bytes: u64,
    /// The parts that the gateway had then, which may be of another file.
    found: Etags,
    /// Those that it is known to have of this one.
    confirmed: Mutex<Parts>,
}

/// By the parts' numbers.
type Etags = BTreeMap<u16, String>;
type Parts = BTreeMap<u16, PartHashes>;

impl Upload<'_> {
    /// After a failure the parts stay with the gateway, for the next attempt.
    pub(super) async fn send_in_parts(
        &self,
        size_bytes: u64,
        report: impl Fn(Reached),
    ) -> Result<(), S3Error> {
        let known = lock(&self.begun).clone();
        let upload = match known {
            Some(upload) => upload,
            None => Arc::new(self.take_up_or_begin(size_bytes).await?),
        };
        match self.finish_despite_losses(upload.clone(), &report).await {
            // An interrupted command's completion goes on, with the parts that the file had then.
            // A new upload is completed later, and so gets the later version.
            Err(error) if upload.is_taken_up && ENDED.iter().any(|it| error.has_code(it)) => {
                self.check_affordable(size_bytes).await?;
                self.finish_despite_losses(Arc::new(self.begin(size_bytes).await?), report).await
            }
            outcome => outcome,
        }
    }

    async fn finish_despite_losses(
        &self,
        upload: Arc<Multipart>,
        report: impl Fn(Reached),
    ) -> Result<(), S3Error> {
        match self.finish(upload.clone(), &report).await {
            // The gateway has lost a part's bytes. It does not say which, and still lists the part.
            Err(error) if error.has_code("InvalidPart") || error.has_code("PartUnavailable") => {
                if self.losses.fetch_add(1, Ordering::Relaxed) >= MAX_RESENDS {
                    return Err(error);
                }
                let (found, confirmed) = Default::default();
                let emptied = Multipart { id: upload.id.clone(), found, confirmed, ..*upload };
                self.finish(Arc::new(emptied), report).await
            }
            outcome => outcome,
        }
    }

    /// Sends the parts that the gateway is not known to have, and completes the upload.
    async fn finish(
        &self,
        upload: Arc<Multipart>,
        report: impl Fn(Reached),
    ) -> Result<(), S3Error> {
        let Self { s3, bucket, key, .. } = self;
        *lock(&self.begun) = Some(upload.clone());
        let Multipart { id, size_bytes, found, confirmed, .. } = &*upload;

        let (done, missing): (Vec<_>, Vec<_>) =
            (1..).zip(ranges(*size_bytes)).partition(|(it, _)| lock(confirmed).contains_key(it));
        let done_bytes = AtomicU64::new(done.iter().map(|(_, it)| it.end - it.start).sum());
        let send = async |(number, range): (u16, Range<u64>)| {
            let part_bytes = range.end - range.start;
            let kept = match found.get(&number) {
                Some(etag) => self.hashes_if_sent(range.clone(), etag).await?,
                None => None,
            };
            let (hashes, reached): (_, fn(u64) -> Reached) = match kept {
                Some(hashes) => (hashes, Reached::Found),
                None => (self.send_part(id, number, range).await?, Reached::Sent),
            };
            lock(confirmed).insert(number, hashes);
            report(reached(done_bytes.fetch_add(part_bytes, Ordering::Relaxed) + part_bytes));
            Ok::<_, S3Error>(())
        };
        // If the gateway turns one part down, those on their way still save the next attempt time.
        let refusal = OnceLock::new();
        let send = async |part| match send(part).await {
            Err(error @ S3Error::Answered { .. }) => refusal.set(error).or(Ok(())),
            sent => sent,
        };
        let missing = missing.into_iter().take_while(|_| refusal.get().is_none());
        stream::iter(missing).map(Ok).try_for_each_concurrent(PARTS_AT_ONCE, send).await?;
        refusal.into_inner().map_or(Ok(()), Err)?;

        let parts = lock(confirmed).clone();
        self.check_whole(*size_bytes, &parts).await?;
        let etags = parts.values().map(|part| part.etag.as_str());
        let complete = bucket.complete_multipart_upload(Some(&s3.credentials), key, id, etags);
        let request = self.sparing(s3.http.post(complete.sign(SIGNATURE_LIFE)));
        let parts = complete.body().map_err(|_| S3Error::Malformed)?;
        outcome(request.body(parts), "</CompleteMultipartUploadResult>").await
    }

    /// The parts were read at different times, so they are saved as one file only if the file has
    /// them all at once.
    async fn check_whole(&self, size_bytes: u64, parts: &Parts) -> Result<(), S3Error> {
        let stamp = Stamp::of(self.path)?;
        let checks = stream::iter(ranges(size_bytes).zip(parts.values())).map(|(range, sent)| {
            let now = blake3_of((self.root, self.path), range, self.encryption.as_ref());
            now.map_ok(|now| now == sent.blake3)
        });
        let is_whole = stamp.size_bytes == size_bytes
            && checks.buffer_unordered(CHECKS_AT_ONCE).try_all(async |matches| matches).await?;
        if is_whole { stamp.check_unchanged(self.path) } else { Err(S3Error::Changed) }
    }

    async fn take_up_or_begin(&self, size_bytes: u64) -> Result<Multipart, S3Error> {
        let (left_off, affordable) =
            tokio::join!(self.left_off(size_bytes), self.check_affordable(size_bytes));
        let Some((id, found)) = left_off? else {
            affordable?;
            return self.begin(size_bytes).await;
        };
        let missing =
            (1..).zip(ranges(size_bytes)).filter(|(number, _)| !found.contains_key(number));
        self.check_affordable(missing.map(|(_, it)| it.end - it.start).sum()).await?;
        Ok(Multipart { id, is_taken_up: true, size_bytes, found, confirmed: Mutex::default() })
    }

    async fn send_part(
        &self,
        id: &str,
        number: u16,
        range: Range<u64>,
    ) -> Result<PartHashes, S3Error> {
        let Self { s3, bucket, key, path, .. } = self;
        let _turn = s3.part_turns.acquire().await.expect("it is never closed");
        let part = bucket.upload_part(Some(&s3.credentials), key, number, id);
        let request = s3.request(reqwest::Method::PUT, part, &self.with_key(&[]));
        let hasher = PartHasher::new(self.encryption.as_ref());
        let sent = s3.send_range(request, (self.root, path), range, None, Some(hasher.clone()));
        let (sent, hashes) = (sent.await?, hasher.finish());
        let etag = sent.headers().get(ETAG).and_then(|etag| etag.to_str().ok());
        with_etag(hashes, etag.ok_or(S3Error::Malformed)?).ok_or(S3Error::Garbled)
    }

    /// Credit that ran out midway would leave many parts sent, and no file.
    async fn check_affordable(&self, size_bytes: u64) -> Result<(), S3Error> {
        match self.s3.quote(&[size_bytes]).await {
            Ok(quote) if size_bytes > 0 && quote.price > quote.spendable() => {
                Err(S3Error::Unaffordable { price: quote.price, balance: quote.spendable() })
            }
            Err(error) if error.is_refusal() || error.is_cut_off() => Err(error),
            // Not every key may ask.
            _ => Ok(()),
        }
    }

    async fn begin(&self, size_bytes: u64) -> Result<Multipart, S3Error> {
        let create = self.bucket.create_multipart_upload(Some(&self.s3.credentials), self.key);
        let request = self.s3.request(reqwest::Method::POST, create, &self.with_key(self.headers));
        let xml = document(request.body("")).await?;
        let created = CreateMultipartUpload::parse_response(&xml);
        let id = created.map_err(|_| S3Error::Malformed)?.upload_id().into();
        let (found, confirmed) = Default::default();
        Ok(Multipart { id, is_taken_up: false, size_bytes, found, confirmed })
    }

    /// An unfinished upload to this name whose earliest part is this file's. Any other is left alone.
    async fn left_off(&self, size_bytes: u64) -> Result<Option<(String, Etags)>, S3Error> {
        let query = [("prefix", self.key), ("uploads", "")];
        let url = self.s3.sign(Method::Get, self.bucket.base_url().clone(), &query);
        let unfinished: Unfinished = parse_xml(&document(self.s3.http.get(url)).await?)?;
        for begun in unfinished.uploads.into_iter().filter(|begun| begun.key == self.key) {
            let taken = match self.taken(&begun.upload_id).await {
                Err(error) if error.has_code("NoSuchUpload") => continue,
                taken => taken?,
            };
            if let Some((earliest, etag)) = taken.first_key_value()
                && let Some((_, range)) = (1..).zip(ranges(size_bytes)).find(|it| it.0 == *earliest)
                && self.hashes_if_sent(range, etag).await?.is_some()
            {
                return Ok(Some((begun.upload_id, taken)));
            }
        }
        Ok(None)
    }

    async fn taken(&self, id: &str) -> Result<Etags, S3Error> {
        let mut action = self.bucket.list_parts(Some(&self.s3.credentials), self.key, id);
        let mut taken = Etags::new();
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

    /// The hashes of these bytes of the file, if they are those of a part with this ETag.
    async fn hashes_if_sent(
        &self,
        range: Range<u64>,
        etag: &str,
    ) -> Result<Option<PartHashes>, S3Error> {
        let ours = hashes_of((self.root, self.path), range, self.encryption.as_ref()).await?;
        Ok(with_etag(ours, etag))
    }
}

/// A part's ETag is a hash of it. It is the gateway's word, so the receipt is checked as well.
fn with_etag(ours: PartHashes, etag: &str) -> Option<PartHashes> {
    (ours.etag == etag.trim_matches('"')).then(|| PartHashes { etag: etag.into(), ..ours })
}

fn ranges(size_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let part_bytes = size_bytes.div_ceil(MAX_PARTS).max(MIN_PART_BYTES);
    (0..size_bytes)
        .step_by(part_bytes as usize)
        .map(move |start| start..size_bytes.min(start + part_bytes))
}

#[cfg(test)]
mod tests;
