//! Large files, moved as stock clients move them: up in parts, and down in ranges.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::header::{CONTENT_LENGTH, ETAG, RANGE};
use reqwest::{Body, RequestBuilder, Response, StatusCode};
use rusty_s3::actions::CreateMultipartUpload;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use tokio::time::Instant;

use crate::Outcome;
use crate::file::{BUCKET, File};
use crate::files::Answer;

/// These two are the defaults of `aws` and boto3, which also cut up any file of a part or more.
const PART_BYTES: usize = 8 << 20;
const PARTS_AT_ONCE: usize = 10;
const SIGNATURE_LIFE: Duration = Duration::from_hours(1);
const PATIENCE: Duration = Duration::from_mins(2);

/// One gateway. Unlike a stock client, this retries nothing, so that every refusal shows.
pub struct StockClient {
    http: reqwest::Client,
    bucket: Bucket,
    credentials: Credentials,
}

impl StockClient {
    /// Connects to nobody until asked.
    pub fn new(endpoint: &str, credentials: Credentials) -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().read_timeout(PATIENCE).build()?;
        let bucket = Bucket::new(endpoint.parse()?, UrlStyle::Path, BUCKET, "us-east-1")?;
        Ok(Self { http, bucket, credentials })
    }

    pub(crate) fn cuts_up(file: File) -> bool {
        file.size_bytes >= PART_BYTES
    }

    pub(crate) async fn save(&self, file: File) -> Outcome {
        let Err(error) = self.send_in_parts(file).await else { return Outcome::Right };
        if status(&error) == Some(StatusCode::SERVICE_UNAVAILABLE) {
            return Outcome::Refused;
        }
        eprintln!("PUT {} in parts: {error:#}", file.key());
        Outcome::Failed
    }

    async fn send_in_parts(&self, file: File) -> Result<()> {
        let (Self { http, bucket, credentials }, key) = (self, &file.key());
        let create = bucket.create_multipart_upload(Some(credentials), key).sign(SIGNATURE_LIFE);
        let created = send(http.post(create).header(CONTENT_LENGTH, 0)).await?.text().await?;
        let created = CreateMultipartUpload::parse_response(&created)?;
        let id = created.upload_id();

        let sent = (1..).zip(parts(file)).map(|(number, part)| async move {
            let url = bucket.upload_part(Some(credentials), key, number, id).sign(SIGNATURE_LIFE);
            let request = http.put(url).header(CONTENT_LENGTH, part.len());
            let chunks = stream::iter(file.chunks_of(part).map(anyhow::Ok));
            let answer = send(request.body(Body::wrap_stream(chunks))).await?;
            let etag = answer.headers().get(ETAG).context("a part has no ETag")?.to_str()?;
            anyhow::Ok((number, etag.to_owned()))
        });
        let mut etags: Vec<_> =
            stream::iter(sent).buffer_unordered(PARTS_AT_ONCE).try_collect().await?;
        etags.sort();

        let etags = etags.iter().map(|(_, etag)| etag.as_str());
        let complete = bucket.complete_multipart_upload(Some(credentials), key, id, etags);
        let request = http.post(complete.sign(SIGNATURE_LIFE)).body(complete.body()?);
        // A slow completion has had its 200 by the time it fails.
        let answer = send(request).await?.text().await?;
        if !answer.contains("</CompleteMultipartUploadResult>") {
            bail!("{}", answer.trim());
        }
        Ok(())
    }

    /// Compares every byte.
    pub(crate) async fn read(&self, file: File) -> Answer {
        let reads = stream::iter(parts(file)).map(|part| self.read_part(file, part));
        match reads.buffer_unordered(PARTS_AT_ONCE).try_collect::<Vec<_>>().await {
            Ok(parts) => {
                let is_right = parts.iter().all(|&(_, is_right)| is_right);
                let outcome = if is_right { Outcome::Right } else { Outcome::Wrong };
                Answer { outcome, first_byte: parts.iter().filter_map(|&(came, _)| came).min() }
            }
            Err(error) => {
                eprintln!("GET {} in ranges: {error:#}", file.key());
                let is_missing = status(&error) == Some(StatusCode::NOT_FOUND);
                let outcome = if is_missing { Outcome::Wrong } else { Outcome::Failed };
                Answer { outcome, first_byte: None }
            }
        }
    }

    /// When its first byte came, and whether it was right.
    async fn read_part(&self, file: File, part: Range<usize>) -> Result<(Option<Instant>, bool)> {
        let url = self.bucket.get_object(Some(&self.credentials), &file.key()).sign(SIGNATURE_LIFE);
        let range = format!("bytes={}-{}", part.start, part.end - 1);
        let mut answer = send(self.http.get(url).header(RANGE, range)).await?;
        let (mut first_byte, mut offset) = (None, part.start);
        while let Some(chunk) = answer.chunk().await? {
            first_byte.get_or_insert_with(Instant::now);
            if !file.has_at(offset, &chunk) {
                return Ok((first_byte, false));
            }
            offset += chunk.len();
        }
        Ok((first_byte, offset == part.end))
    }
}

fn parts(file: File) -> impl Iterator<Item = Range<usize>> {
    let part = move |start| start..file.size_bytes.min(start + PART_BYTES);
    (0..file.size_bytes).step_by(PART_BYTES).map(part)
}

async fn send(request: RequestBuilder) -> reqwest::Result<Response> {
    request.send().await?.error_for_status().map_err(reqwest::Error::without_url)
}

fn status(error: &anyhow::Error) -> Option<StatusCode> {
    error.downcast_ref::<reqwest::Error>()?.status()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_files_parts_make_up_the_file() {
        let file = File::fresh(2 * PART_BYTES + 77);
        let sent: Vec<u8> = parts(file).flat_map(|part| file.chunks_of(part)).flatten().collect();
        assert!(sent == file.bytes());
        assert_eq!(parts(file).count(), 3);
    }
}
