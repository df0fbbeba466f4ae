//! Requests with no signature. They can read and list the current files of a public bucket, as far
//! as its settings say, and nothing else.
//!
//! Anyone can send them, so together they get a fixed share of the gateway, apart from every
//! tenant's. A flood of them slows only other anonymous readers.

use std::collections::HashMap;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use daemon::lock;
use hyper::Method;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use s3s::{Body, HttpResponse, S3Error, S3Result, StdError, s3_error};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::{Api, Attempt, Caller, Need, Visit};
use crate::names::Bucket;
use crate::settings::Settings;
use crate::store::PublicName;
use crate::tenants::{Access, Scope};

/// Each can hold a segment in memory, so together they have as much as one tenant.
const MAX_READS: usize = 64;
const MAX_READS_PER_ADDRESS: usize = 16;
/// With the listings, these leave tenants most of the catalogue's connections.
const MAX_LOOKUPS: usize = 2;
const MAX_LISTINGS: usize = 1;
const READ_AHEAD_BYTES: usize = 128 << 20;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);
/// They tell of files that were deleted, and of tags, which are not public.
const PRIVATE_HEADERS: [&str; 2] = ["x-amz-delete-marker", "x-amz-tagging-count"];

pub(in crate::s3) struct AnonymousLimits {
    by_address: Mutex<HashMap<IpAddr, Weak<Semaphore>>>,
    reads: Arc<Semaphore>,
    lookups: Arc<Semaphore>,
    listings: Arc<Semaphore>,
    pub(in crate::s3) read_ahead_bytes: Arc<Semaphore>,
}

/// An anonymous request that was let in.
pub(super) struct PublicRead {
    bucket: Bucket,
    need: Need,
    key: String,
    permits: Permits,
    listing: Mutex<Option<OwnedSemaphorePermit>>,
}

type Permits = Arc<[OwnedSemaphorePermit; 2]>;

/// A body, or some of its bytes, which counts as a read until the client has taken it.
struct Counted<T>(T, Permits);

impl Api {
    pub(super) async fn admit_anonymous(
        &self,
        attempt: &Attempt<'_>,
        visit: &Visit,
    ) -> S3Result<Caller> {
        let name = attempt.path.get_bucket_name().ok_or_else(denied)?;
        let (bucket, settings) = match self.public_name(name).await? {
            PublicName::Held(bucket, settings) => (bucket, settings),
            PublicName::Released if attempt.method != Method::PUT => {
                return Err(s3_error!(NoSuchBucket, "this public bucket has been deleted"));
            }
            PublicName::Released | PublicName::Unknown => return Err(denied()),
        };
        visit.attribute(&bucket.tenant, attempt);
        _ = visit.cors.set(settings.cors.clone());
        let (need, key) = (attempt.need().ok_or_else(denied)?, attempt.path.get_object_key());
        let key = key.unwrap_or_default();
        if !is_open(&settings, need, key) {
            return Err(denied());
        }
        let query = attempt.uri.query().unwrap_or_default();
        let mut parameters = form_urlencoded::parse(query.as_bytes()).map(|(name, _)| name);
        if let Some(name) = parameters.find(|it| it == "versionId" || it.starts_with("response-")) {
            return Err(s3_error!(AccessDenied, "a request with {name} must be signed"));
        }

        let limits = &self.anonymous;
        let of_address = acquire(limits.of_address(net::source(visit.address))).await?;
        let permits = Arc::new([of_address, acquire(limits.reads.clone()).await?]);
        let listing = match need {
            Need::List => Some(acquire(limits.listings.clone()).await?),
            _ => None,
        };
        let scope = Scope { access: Access::ReadOnly, bucket: Some(bucket.name.clone()) };
        let caller = Caller { tenant: bucket.tenant.clone(), scope, key_id: None };
        let read = PublicRead { bucket, need, key: key.into(), permits, listing: listing.into() };
        _ = visit.public_read.set(read);
        Ok(caller)
    }

    /// Passes on the answer to an anonymous request only if its bucket is still open. The request
    /// may have waited, and have found a file that was saved after the bucket was closed.
    pub(in crate::s3) async fn release(
        &self,
        visit: &Visit,
        mut response: HttpResponse,
    ) -> S3Result<HttpResponse> {
        let Some(read) = visit.public_read.get() else { return Ok(response) };
        lock(&read.listing).take();
        match self.public_name(&read.bucket.name).await? {
            PublicName::Held(bucket, settings)
                if bucket == read.bucket && is_open(&settings, read.need, &read.key) => {}
            _ => return Err(denied()),
        }
        for header in PRIVATE_HEADERS {
            response.headers_mut().remove(header);
        }
        // An error's few bytes are left as they are, since they have still to be edited.
        if !response.status().is_success() {
            return Ok(response);
        }
        Ok(response.map(|body| Body::http_body(Counted(body, read.permits.clone()))))
    }

    pub(in crate::s3) async fn public_name(&self, name: &str) -> S3Result<PublicName> {
        let _turn = self.anonymous.lookup().await?;
        Ok(self.store.public_name(name).await?)
    }
}

fn is_open(settings: &Settings, need: Need, key: &str) -> bool {
    match need {
        Need::Probe => settings.is_public(),
        Need::Download => settings.lets_anyone_read(key),
        Need::List => settings.lets_anyone_list(),
        Need::Inspect | Need::Upload | Need::Modify | Need::Quote | Need::Administer => false,
    }
}

/// The same for a private bucket as for none, so that nobody can search for tenants' buckets.
fn denied() -> S3Error {
    s3_error!(AccessDenied, "this is not open to the public: sign the request, or check the name")
}

async fn acquire(limit: Arc<Semaphore>) -> S3Result<OwnedSemaphorePermit> {
    let permit = timeout(QUEUE_TIMEOUT, limit.acquire_owned()).await.ok().and_then(Result::ok);
    permit.ok_or_else(|| s3_error!(SlowDown, "there are too many anonymous requests; try again"))
}

impl Default for AnonymousLimits {
    fn default() -> Self {
        let limit = |permits| Arc::new(Semaphore::new(permits));
        Self {
            by_address: Mutex::default(),
            reads: limit(MAX_READS),
            lookups: limit(MAX_LOOKUPS),
            listings: limit(MAX_LISTINGS),
            read_ahead_bytes: limit(READ_AHEAD_BYTES),
        }
    }
}

impl AnonymousLimits {
    /// Waits for a turn to ask the catalogue something for a stranger.
    pub(in crate::s3) async fn lookup(&self) -> S3Result<OwnedSemaphorePermit> {
        acquire(self.lookups.clone()).await
    }

    fn of_address(&self, address: IpAddr) -> Arc<Semaphore> {
        let mut by_address = lock(&self.by_address);
        if let Some(limit) = by_address.get(&address).and_then(Weak::upgrade) {
            return limit;
        }
        // Addresses with no request are forgotten whenever the map would otherwise grow.
        if by_address.len() == by_address.capacity() {
            by_address.retain(|_, limit| limit.strong_count() > 0);
        }
        let limit = Arc::new(Semaphore::new(MAX_READS_PER_ADDRESS));
        by_address.insert(address, Arc::downgrade(&limit));
        limit
    }
}

impl HttpBody for Counted<Body> {
    type Data = Bytes;
    type Error = StdError;

    /// The server drops a body once it has its last bytes, which it may then hold for a long time.
    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let Self(body, permits) = &mut *self;
        let count = |bytes| Bytes::from_owner(Counted(bytes, permits.clone()));
        Pin::new(body).poll_frame(context).map_ok(|frame| frame.map_data(count))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        HttpBody::size_hint(&self.0)
    }
}

impl AsRef<[u8]> for Counted<Bytes> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
