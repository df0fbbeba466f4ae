//! One request to a gateway, and what came of it in the record's terms. Nothing is retried.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use client::s3::{Credentials, S3, S3Error};
use jiff::Timestamp;
use protocol::{NetworkKey, Receipt};
use reqwest::header::{CONTENT_LENGTH, ETAG, RANGE};
use reqwest::{RequestBuilder, Response, StatusCode, Url};
use rusty_s3::actions::CreateMultipartUpload;
use rusty_s3::{Bucket, Method, S3Action, UrlStyle};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Content;
use crate::content::digest;
use crate::record::{Got, Outcome, Versions};

const BUCKET: &str = "chaos";
const SIGNATURE_LIFE: Duration = Duration::from_secs(3600);
/// After this a client gives up, as real ones do.
const PATIENCE: Duration = Duration::from_secs(60);
/// The least that S3 allows for any part but the last.
pub const PART_BYTES: u64 = 5 << 20;

/// An unfinished upload, all of whose parts were acknowledged.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Parts {
    id: String,
    etags: Vec<String>,
}

/// One bucket on one gateway.
#[derive(Clone)]
pub struct Lab {
    s3: S3,
    http: reqwest::Client,
    bucket: Bucket,
    credentials: Credentials,
    network: NetworkKey,
}

impl Lab {
    /// Makes the bucket.
    pub async fn open(
        endpoint: &str,
        credentials: Credentials,
        network: NetworkKey,
    ) -> Result<Self> {
        Self::open_bucket(BUCKET, endpoint, credentials, network).await
    }

    /// The same, with a bucket of this name.
    pub async fn open_bucket(
        name: &'static str,
        endpoint: &str,
        credentials: Credentials,
        network: NetworkKey,
    ) -> Result<Self> {
        let s3 = S3::new(endpoint, credentials.clone())?;
        s3.ensure_bucket(name).await?;
        let http = reqwest::Client::builder().timeout(PATIENCE).no_proxy().build()?;
        let bucket = Bucket::new(endpoint.parse()?, UrlStyle::Path, name, "us-east-1")?;
        Ok(Self { s3, http, bucket, credentials, network })
    }

    pub(crate) async fn put(&self, key: &str, content: Content) -> Outcome {
        let url = self.bucket.put_object(Some(&self.credentials), key).sign(SIGNATURE_LIFE);
        let request = self.http.put(url).header(CONTENT_LENGTH, content.size_bytes);
        conclude(request.body(content.bytes())).await
    }

    pub(crate) async fn delete(&self, key: &str) -> Outcome {
        let url = self.bucket.delete_object(Some(&self.credentials), key).sign(SIGNATURE_LIFE);
        conclude(self.http.delete(url)).await
    }

    pub(crate) async fn copy(&self, from: &str, key: &str) -> Outcome {
        let (header, source) = ("x-amz-copy-source", format!("{}/{from}", self.bucket.name()));
        let mut action = self.bucket.put_object(Some(&self.credentials), key);
        action.headers_mut().insert(header, source.clone());
        let request = self.http.put(action.sign(SIGNATURE_LIFE));
        conclude(request.header(header, source).header(CONTENT_LENGTH, 0)).await
    }

    /// An upload that was never completed counts as refused: it too must leave nothing.
    pub(crate) async fn put_in_parts(&self, key: &str, content: Content) -> Outcome {
        match self.send_parts(key, content).await {
            Ok(parts) => self.complete(key, &parts).await,
            Err(error) => Outcome::Refused(format!("never completed: {}", error.root_cause())),
        }
    }

    /// Begins an upload and sends its parts, but does not complete it.
    pub async fn send_parts(&self, key: &str, content: Content) -> Result<Parts> {
        let signer = Some(&self.credentials);
        let url = self.bucket.create_multipart_upload(signer, key).sign(SIGNATURE_LIFE);
        let xml = self.http.post(url).send().await?.error_for_status()?.text().await?;
        let created = CreateMultipartUpload::parse_response(&xml)?;
        let (id, mut etags) = (created.upload_id(), Vec::new());
        for (part, number) in content.bytes().chunks(PART_BYTES as usize).zip(1..) {
            let url = self.bucket.upload_part(signer, key, number, id).sign(SIGNATURE_LIFE);
            let answer = self.http.put(url).body(part.to_vec()).send().await?.error_for_status()?;
            etags.push(answer.headers()[ETAG].to_str()?.to_owned());
        }
        Ok(Parts { id: id.into(), etags })
    }

    /// Asks for the parts to be saved as one file.
    pub async fn complete(&self, key: &str, Parts { id, etags }: &Parts) -> Outcome {
        let (signer, etags) = (Some(&self.credentials), etags.iter().map(String::as_str));
        let action = self.bucket.complete_multipart_upload(signer, key, id, etags);
        let request = self.http.post(action.sign(SIGNATURE_LIFE));
        conclude(request.body(action.body().expect("plain XML"))).await
    }

    pub(crate) async fn abort(&self, key: &str, parts: &Parts) -> Outcome {
        let action = self.bucket.abort_multipart_upload(Some(&self.credentials), key, &parts.id);
        conclude(self.http.delete(action.sign(SIGNATURE_LIFE))).await
    }

    /// A batch delete of one key, on the condition that its file has this size.
    pub(crate) async fn delete_if_size(&self, key: &str, size_bytes: u64) -> Outcome {
        let object = format!("<Object><Key>{key}</Key><Size>{size_bytes}</Size></Object>");
        let request = self.http.post(self.bucket_url(Method::Post, &[("delete", "")]));
        conclude(request.body(format!("<Delete>{object}</Delete>"))).await
    }

    /// A signed URL for a request to the bucket that the library has no action for. The query must
    /// be sorted.
    fn bucket_url(&self, method: Method, query: &[(&str, &str)]) -> Url {
        rusty_s3::signing::sign(
            &Timestamp::now(),
            method,
            self.bucket.object_url(""),
            self.credentials.key(),
            self.credentials.secret(),
            None,
            self.bucket.region(),
            SIGNATURE_LIFE.as_secs(),
            query.iter().copied(),
            std::iter::empty(),
        )
    }

    /// No other key may start with this one. Only a multipart upload's ETag has a hyphen.
    pub(crate) async fn versions(&self, key: &str) -> Result<Versions> {
        let url = self.bucket_url(Method::Get, &[("prefix", key), ("versions", "")]);
        let answer = self.http.get(url).send().await?;
        let xml = answer.error_for_status()?.text().await?;
        let etags = xml.split("<ETag>").skip(1).filter_map(|rest| rest.split('<').next());
        let completions = etags.filter(|etag| etag.contains('-')).count();
        Ok(Versions { completions, deletions: xml.matches("<DeleteMarker>").count() })
    }

    /// Whether the key reads back as just these bytes.
    pub async fn holds(&self, key: &str, content: Content) -> bool {
        let sent = digest(&content.bytes());
        matches!(self.get(key, None).await, Got::Bytes { digest, whole: true, .. } if digest == sent)
    }

    pub(crate) async fn get(&self, key: &str, range: Option<Range<u64>>) -> Got {
        let url = self.bucket.get_object(Some(&self.credentials), key).sign(SIGNATURE_LIFE);
        let mut request = self.http.get(url);
        if let Some(range) = &range {
            request = request.header(RANGE, format!("bytes={}-{}", range.start, range.end - 1));
        }
        match request.send().await {
            Ok(answer) if answer.status() == StatusCode::NOT_FOUND => Got::Absent,
            Ok(answer) if answer.status().is_success() => {
                body(answer, range.unwrap_or(0..u64::MAX)).await
            }
            Ok(answer) => Got::Error(complaint(answer).await),
            Err(error) => Got::Error(S3Error::from(error).to_string()),
        }
    }

    /// Checks it offline against each of `sent`, newest first.
    pub(crate) async fn receipt(&self, key: &str, sent: &[Content]) -> Got {
        let is_for = |receipt: &Receipt, content: &Content| {
            receipt.claim.entry.label.key == key
                && client::verify_with_data(receipt, &self.network, &content.bytes()[..]).is_ok()
        };
        match timeout(PATIENCE, self.s3.receipt(self.bucket.name(), key)).await {
            Ok(Ok(receipt)) => Got::Receipt {
                of: sent.iter().rev().find(|content| is_for(&receipt, content)).copied(),
                version: receipt.claim.entry.label.version,
                certificates: receipt.certificates.into_iter().map(|c| c.statement).collect(),
            },
            Ok(Err(error)) if error.is_not_found() => Got::Absent,
            Ok(Err(error)) => Got::Error(error.to_string()),
            Err(silence) => Got::Error(silence.to_string()),
        }
    }

    pub(crate) async fn list(&self) -> Option<Vec<String>> {
        timeout(PATIENCE, self.s3.list(self.bucket.name(), "")).await.ok()?.ok()
    }
}

/// S3 may put an error in the body of a 200.
async fn conclude(request: RequestBuilder) -> Outcome {
    let broken = |error| Outcome::Unknown(S3Error::from(error).to_string());
    match request.send().await {
        Ok(answer) if answer.status().is_success() => match answer.text().await {
            Ok(xml) if xml.contains("<Error>") => Outcome::Unknown(xml),
            Ok(_) => Outcome::Saved,
            Err(error) => broken(error),
        },
        Ok(answer) if matches!(answer.status().as_u16(), 400..500 | 503) => {
            Outcome::Refused(complaint(answer).await)
        }
        Ok(answer) => Outcome::Unknown(complaint(answer).await),
        Err(error) => broken(error),
    }
}

async fn complaint(answer: Response) -> String {
    let (status, xml) = (answer.status(), answer.text().await.unwrap_or_default());
    let message = xml.split_once("<Message>").and_then(|(_, rest)| rest.split('<').next());
    format!("{status}: {}", message.unwrap_or_default())
}

/// Keeps what came before an error too, since a program may already have used it.
async fn body(mut answer: Response, range: Range<u64>) -> Got {
    let mut bytes = Vec::new();
    let whole = loop {
        match answer.chunk().await {
            Ok(Some(chunk)) => bytes.extend_from_slice(&chunk),
            end => break end.is_ok(),
        }
    };
    Got::Bytes { range, size_bytes: bytes.len() as u64, digest: digest(&bytes), whole }
}
