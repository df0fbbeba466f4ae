//! As much of S3 as it takes to save files through a gateway and get them back. It never retries.

mod bodies;
mod dots;
mod encryption;
mod error;
mod folder;
mod http;
mod list;
mod multipart;
mod renewal;
mod upload;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use itertools::Itertools;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use protocol::{
    AWAIT_WRITES_HEADER, BEING_WRITTEN_HEADER, DELETION_ID_HEADER, DeletionId, Quote,
    READ_ONLY_HEADER, Receipt,
};
use reqwest::header::{CACHE_CONTROL, CONTENT_LENGTH, RANGE};
use reqwest::{Response, Url};
use rusty_s3::{Bucket, S3Action, UrlStyle};
pub use rusty_s3::{Credentials, Method};
use tokio::sync::Semaphore;

pub use self::bodies::Stamp;
pub use self::encryption::Encryption;
pub use self::error::S3Error;
pub use self::folder::make_beneath;
use self::http::{PATIENCE, body, collect, document, send, text};
pub use self::list::Listed;
use self::multipart::PARTS_AT_ONCE;
pub use self::upload::{Reached, Upload};

const USER_AGENT: &str = "lanternvault";
/// The most headers in a request or an answer. A file's 8 KiB of metadata can make 682.
pub const MAX_HEADERS: usize = 1024;
const REGION: &str = "us-east-1";
const SIGNATURE_LIFE: Duration = Duration::from_secs(3600);
const SIZES_PER_QUOTE: usize = 100_000;
const HOLDUP_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.').remove(b'~');

/// Names and values, sorted by name.
type Pairs<'a> = &'a [(&'a str, &'a str)];

/// A key as S3 spells it in a URL.
pub fn escaped(key: &str) -> String {
    utf8_percent_encode(key, ESCAPED).to_string()
}

/// One gateway, as seen by one access key. Clones share their connections.
#[derive(Clone)]
pub struct S3 {
    http: reqwest::Client,
    endpoint: Url,
    credentials: Credentials,
    part_turns: Arc<Semaphore>,
    bypasses_cache: bool,
    awaits_writes: bool,
    saw_read_only: Arc<AtomicBool>,
}

impl S3 {
    /// Connects to nobody until asked. HTTPS trusts the system's roots, or those in `SSL_CERT_FILE`.
    pub fn new(endpoint: &str, credentials: Credentials) -> Result<Self, S3Error> {
        let url = Url::parse(endpoint).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let endpoint = url.ok_or_else(|| S3Error::Endpoint(endpoint.into()))?;
        let http = reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT).no_proxy();
        let mut http = http.user_agent(USER_AGENT).http1_max_headers(MAX_HEADERS);
        // By default the kernel is told to give up after 30 s, which a gateway that pushes back outlasts.
        http = http.tcp_user_timeout(PATIENCE);
        if endpoint.scheme() == "http" {
            // The system's roots are slow to load, and may not be there.
            http = http.tls_certs_only([]);
        }
        Ok(Self {
            http: http.build()?,
            endpoint,
            credentials,
            part_turns: Arc::new(Semaphore::new(PARTS_AT_ONCE)),
            bypasses_cache: false,
            awaits_writes: false,
            saw_read_only: Arc::default(),
        })
    }

    /// The same gateway, which is asked to fetch every file from the nodes and not from its cache.
    pub fn bypassing_cache(&self) -> Self {
        Self { bypasses_cache: true, ..self.clone() }
    }

    /// The same gateway, whose listings first wait for the writes in flight to the keys that they cover.
    pub fn awaiting_writes(&self) -> Self {
        Self { awaits_writes: true, ..self.clone() }
    }

    /// Whether the gateway says that an upload would succeed.
    pub async fn is_ready(&self) -> bool {
        let Ok(url) = self.endpoint.join("_ready") else { return false };
        send(self.http.get(url), CONNECT_TIMEOUT).await.is_ok()
    }

    /// What the gateway says that its uploads are waiting for, if any has waited for long.
    pub async fn holdup(&self) -> Option<String> {
        let ask = async {
            let answer = send(self.http.get(self.endpoint.join("_waiting").ok()?), PATIENCE).await;
            serde_json::from_str::<serde_json::Value>(&text(answer.ok()?).await.ok()?).ok()
        };
        let answer = tokio::time::timeout(HOLDUP_TIMEOUT, ask).await.ok()??;
        Some(answer["uploads_wait_for"].as_str()?.escape_debug().to_string())
    }

    /// Whether any listing or receipt so far came from a gateway in read-only mode, and so may be
    /// out of date.
    pub fn saw_read_only(&self) -> bool {
        self.saw_read_only.load(Ordering::Relaxed)
    }

    /// Whether the gateway may not have heard of a later version or a deletion.
    pub fn may_be_stale(&self) -> bool {
        self.saw_read_only()
    }

    /// Fetches a listing or a receipt.
    async fn look_up(&self, url: Url) -> Result<String, S3Error> {
        text(self.begin_look_up(url).await?).await
    }

    async fn begin_look_up(&self, url: Url) -> Result<Response, S3Error> {
        let mut request = self.http.get(url);
        if self.awaits_writes {
            request = request.header(AWAIT_WRITES_HEADER, "true");
        }
        let response = send(request, PATIENCE).await?;
        let is_read_only = response.headers().contains_key(READ_ONLY_HEADER);
        self.saw_read_only.fetch_or(is_read_only, Ordering::Relaxed);
        Ok(response)
    }

    /// Makes a bucket, unless it is there already.
    pub async fn ensure_bucket(&self, bucket: &str) -> Result<(), S3Error> {
        let bucket = self.bucket(bucket, "")?;
        let look = bucket.head_bucket(Some(&self.credentials)).sign(SIGNATURE_LIFE);
        match send(self.http.head(look), PATIENCE).await {
            Ok(_) => return Ok(()),
            // An answer to HEAD has no body, so let the next request fetch the reason.
            Err(S3Error::Answered { .. }) => {}
            Err(error) => return Err(error),
        }
        let create = bucket.create_bucket(&self.credentials).sign(SIGNATURE_LIFE);
        match send(self.http.put(create).header(CONTENT_LENGTH, 0), PATIENCE).await {
            Err(S3Error::Answered { code, .. }) if code == "BucketAlreadyOwnedByYou" => Ok(()),
            created => created.map(drop),
        }
    }

    /// A whole file.
    pub async fn get(&self, bucket: &str, key: &str) -> Result<Vec<u8>, S3Error> {
        collect(self.get_stream(bucket, key).await?, usize::MAX).await
    }

    /// A file as it arrives. The stream ends in an error if it is cut short.
    pub async fn get_stream(
        &self,
        bucket: &str,
        key: &str,
    ) -> Result<impl Stream<Item = Result<Bytes, S3Error>> + Send + use<>, S3Error> {
        self.get_from(bucket, key, 0).await
    }

    /// The same from an offset on, which must be 0 or inside the file.
    pub async fn get_from(
        &self,
        bucket: &str,
        key: &str,
        from_byte: u64,
    ) -> Result<impl Stream<Item = Result<Bytes, S3Error>> + Send + use<>, S3Error> {
        let mut request = self.http.get(self.file_url(Method::Get, bucket, key, &[], &[])?);
        if from_byte > 0 {
            request = request.header(RANGE, format!("bytes={from_byte}-"));
        }
        if self.bypasses_cache {
            request = request.header(CACHE_CONTROL, "no-cache");
        }
        Ok(body(send(request, PATIENCE).await?))
    }

    /// The version that a receipt is for, from the nodes and not from the gateway's cache.
    pub async fn get_version(
        &self,
        receipt: &Receipt,
    ) -> Result<impl Stream<Item = Result<Bytes, S3Error>> + Send + use<>, S3Error> {
        let label = &receipt.claim.entry.label;
        let version = label.version_id().to_string();
        let url =
            self.file_url(Method::Get, &label.bucket, &label.key, &[("versionId", &version)], &[])?;
        Ok(body(send(self.http.get(url).header(CACHE_CONTROL, "no-cache"), PATIENCE).await?))
    }

    /// What the gateway says is a file's receipt. [`crate::verify`] tells whether it is.
    pub async fn receipt(&self, bucket: &str, key: &str) -> Result<Receipt, S3Error> {
        Ok(self.receipt_in_form(bucket, key, "").await?.0)
    }

    /// The same, and whether a write is in flight that may replace or delete the file.
    pub async fn current_receipt(
        &self,
        bucket: &str,
        key: &str,
    ) -> Result<(Receipt, bool), S3Error> {
        self.receipt_in_form(bucket, key, "").await
    }

    /// The same once the file is sealed, which this hastens. A refusal means to ask again.
    pub async fn sealed_receipt(&self, bucket: &str, key: &str) -> Result<Receipt, S3Error> {
        Ok(self.receipt_in_form(bucket, key, "sealed").await?.0)
    }

    async fn receipt_in_form(
        &self,
        bucket: &str,
        key: &str,
        form: &str,
    ) -> Result<(Receipt, bool), S3Error> {
        let url = self.file_url(Method::Get, bucket, key, &[("receipt", form)], &[])?;
        let response = self.begin_look_up(url).await?;
        let is_being_written = response.headers().contains_key(BEING_WRITTEN_HEADER);
        let receipt = serde_json::from_str(&text(response).await?);
        Ok((receipt.map_err(|_| S3Error::Malformed)?, is_being_written))
    }

    /// What files of these sizes would cost, and how this tenant's credit stands.
    pub async fn quote(&self, sizes: &[u64]) -> Result<Quote, S3Error> {
        let mut batches = sizes.chunks(SIZES_PER_QUOTE);
        let mut quote = self.quote_batch(batches.next().unwrap_or_default()).await?;
        for sizes in batches {
            quote.price.0 = quote.price.0.saturating_add(self.quote_batch(sizes).await?.price.0);
        }
        Ok(quote)
    }

    async fn quote_batch(&self, sizes: &[u64]) -> Result<Quote, S3Error> {
        let url = self.sign(Method::Post, self.endpoint.clone(), &[("quote", "")]);
        let json = document(self.http.post(url).body(format!("{sizes:?}"))).await?;
        serde_json::from_str(&json).map_err(|_| S3Error::Malformed)
    }

    /// How this tenant's credit stands, and on which network.
    pub async fn account(&self) -> Result<Quote, S3Error> {
        self.quote_batch(&[]).await
    }

    /// This tenant's access log from a time on, as lines of JSON.
    pub async fn access_log(
        &self,
        since: jiff::Timestamp,
    ) -> Result<impl Stream<Item = Result<Bytes, S3Error>> + Send + use<>, S3Error> {
        let query = [("access-log", ""), ("since", &since.to_string())];
        let url = self.sign(Method::Get, self.endpoint.clone(), &query);
        Ok(body(send(self.http.get(url), PATIENCE).await?))
    }

    /// Sends one of the gateway's own requests about the whole tenant, and gives the answer's body.
    pub async fn administer(
        &self,
        method: Method,
        query: &[(&str, &str)],
    ) -> Result<String, S3Error> {
        let query = Vec::from_iter(query.iter().copied().sorted());
        let url = self.sign(method, self.endpoint.clone(), &query);
        match method {
            Method::Get | Method::Head => self.look_up(url).await,
            Method::Post => document(self.http.post(url).header(CONTENT_LENGTH, 0)).await,
            Method::Put => document(self.http.put(url).header(CONTENT_LENGTH, 0)).await,
            Method::Delete => document(self.http.delete(url)).await,
        }
    }

    /// Takes a file's name away.
    pub async fn delete(&self, bucket: &str, key: &str) -> Result<(), S3Error> {
        let url = self.file_url(Method::Delete, bucket, key, &[], &[])?;
        send(self.http.delete(url), PATIENCE).await.map(drop)
    }

    /// The same, with an id that the tombstone keeps. Gives the tombstone's version, if one was made.
    pub async fn delete_with_id(
        &self,
        bucket: &str,
        key: &str,
        id: DeletionId,
    ) -> Result<Option<u64>, S3Error> {
        let id = &id.to_string();
        let url = self.file_url(Method::Delete, bucket, key, &[], &[(DELETION_ID_HEADER, id)])?;
        let answer = send(self.http.delete(url).header(DELETION_ID_HEADER, id), PATIENCE).await?;
        let version = answer.headers().get("x-amz-version-id");
        Ok(version.and_then(|id| list::parse_version(id.to_str().ok()?)))
    }

    /// The ids of a name's latest deletions. The request names none, so a gateway can show only an
    /// id that has reached it with a deletion.
    pub async fn deletion_ids(&self, bucket: &str, key: &str) -> Result<Vec<DeletionId>, S3Error> {
        let url = self.file_url(Method::Get, bucket, key, &[("deletions", "")], &[])?;
        let json = self.look_up(url).await?;
        serde_json::from_str(&json).map_err(|_| S3Error::Malformed)
    }

    /// For the requests that `rusty_s3` has no action for. `query` must be sorted.
    fn sign(&self, method: Method, url: Url, query: Pairs) -> Url {
        self.sign_with(method, url, query, &[])
    }

    /// For a file that any client may have saved, whatever its key.
    fn file_url(
        &self,
        method: Method,
        bucket: &str,
        key: &str,
        query: Pairs,
        headers: Pairs,
    ) -> Result<Url, S3Error> {
        let bucket = self.bucket(bucket, "")?;
        if !dots::is_folded(key) {
            return Ok(self.sign_with(method, bucket.object_url(key), query, headers));
        }
        let url = self.sign_with(method, bucket.base_url().clone(), query, headers);
        Ok(dots::for_key(url, key, method.to_str(), headers, self.credentials.secret()))
    }

    fn sign_with(&self, method: Method, url: Url, query: Pairs, headers: Pairs) -> Url {
        let (key, secret) = (self.credentials.key(), self.credentials.secret());
        let (now, life_s) = (jiff::Timestamp::now(), SIGNATURE_LIFE.as_secs());
        let (query, headers) = (query.iter().copied(), headers.iter().copied());
        rusty_s3::signing::sign(
            &now, method, url, key, secret, None, REGION, life_s, query, headers,
        )
    }

    /// A URL folds `.` and `..` away, so a key with either would name another file.
    fn bucket(&self, name: &str, key: &str) -> Result<Bucket, S3Error> {
        let unusable = || S3Error::Name(format!("{name}/{key}"));
        if dots::is_folded(key) || dots::is_folded(name) {
            return Err(unusable());
        }
        Bucket::new(self.endpoint.clone(), UrlStyle::Path, name.to_owned(), REGION)
            .map_err(|_| unusable())
    }
}
