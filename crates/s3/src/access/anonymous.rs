//! Requests with no signature. They can read and list the current files of a public bucket, as far
//! as its settings say, and nothing else. Another tenant that reads such a file is served in the
//! same way.
//!
//! Anyone can send them, so together they get a fixed share of the gateway, apart from every
//! tenant's. A flood of them slows only other anonymous readers.

use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use daemon::lock;
use fair::Shares;
use hyper::Method;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use metadata::names::{Bucket, Name};
use metadata::settings::Settings;
use metadata::{File, Tags};
use objects::PublicName;
use s3s::{Body, HttpResponse, S3Error, S3Result, StdError, s3_error};
use tenants::{Access, Authority, Scope};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::Api;
use crate::grammar;
use crate::need::Need;
use crate::request::{Attempt, parameters};
use crate::visit::{Caller, Opening, Permits, PublicRead, Visit};

/// Each can hold a segment in memory, so together they have as much as one tenant.
const MAX_READS: usize = 64;
const MAX_READS_PER_ADDRESS: usize = 16;
/// With the listings, these leave tenants half of the catalogue's connections.
const MAX_LOOKUPS: usize = 3;
/// An address waits for its own turn first, so it has no more than this in the common queue.
const MAX_LOOKUPS_PER_ADDRESS: usize = 2;
const MAX_LISTINGS: usize = 1;
const READ_AHEAD_BYTES: usize = 128 << 20;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);
/// They tell of files that were deleted, and of tags, which need not be public.
const PRIVATE_HEADERS: [&str; 2] = ["x-amz-delete-marker", "x-amz-tagging-count"];

pub(crate) struct AnonymousLimits {
    reads: SharedLimit,
    lookups: SharedLimit,
    listings: Arc<Semaphore>,
    pub(crate) read_ahead_bytes: Arc<Semaphore>,
}

/// A limit on all addresses together, of which each can take only a part.
struct SharedLimit {
    all: Arc<Semaphore>,
    by_address: Shares<IpAddr>,
}

/// A body, or some of its bytes, which counts as a read until the client has taken it.
struct Counted<T>(T, Permits);

impl Api {
    pub(super) async fn admit_anonymous(
        &self,
        attempt: &Attempt<'_>,
        visit: &Visit,
    ) -> S3Result<Caller> {
        let name = attempt.path.get_bucket_name().ok_or_else(denied)?;
        let (bucket, settings) = match self.public_name(name, visit).await? {
            PublicName::Held(bucket, settings) => (bucket, settings),
            PublicName::Released if attempt.method != Method::PUT => {
                return Err(s3_error!(NoSuchBucket, "this public bucket has been deleted"));
            }
            PublicName::Released | PublicName::Unknown => return Err(denied()),
        };
        visit.attribute(&bucket.tenant, attempt);
        if settings.is_public() {
            _ = visit.cors.set(settings.cors.clone());
        }
        let (need, key) = (attempt.need().ok_or_else(denied)?, attempt.path.get_object_key());
        let key = key.unwrap_or_default();
        let opening = self.opening(&settings, need, bucket.key(key), visit).await?;
        let mut parameters = parameters(attempt.uri).map(|(name, _)| name);
        if let Some(name) = parameters.find(|it| it == "versionId" || it.starts_with("response-")) {
            return Err(s3_error!(AccessDenied, "a request with {name} must be signed"));
        }
        grammar::check(attempt)?;

        let limits = &self.anonymous;
        let permits = Arc::new(limits.reads.acquire(visit.address).await?);
        let listing = match need {
            Need::List => Some(acquire(limits.listings.clone()).await?),
            _ => None,
        };
        let scope = Scope {
            access: Access::ReadOnly,
            bucket: Some(bucket.name.clone()),
            ..Scope::default()
        };
        let authority = Authority::default();
        let caller = Caller {
            tenant: bucket.tenant.clone(),
            scope,
            key_id: None,
            authority,
            pace: visit.pace.clone(),
        };
        let read =
            PublicRead { bucket, need, key: key.into(), opening, permits, listing: listing.into() };
        _ = visit.public_read.set(read);
        Ok(caller)
    }

    /// Passes on the answer to an anonymous request only if its bucket is still open. The request
    /// may have waited, and have found a file that was saved after the bucket was closed.
    pub(crate) async fn release(
        &self,
        visit: &Visit,
        mut response: HttpResponse,
    ) -> S3Result<HttpResponse> {
        let Some(read) = visit.public_read.get() else { return Ok(response) };
        lock(&read.listing).take();
        let settings = match self.public_name(&read.bucket.name, visit).await? {
            PublicName::Held(bucket, settings) if bucket == read.bucket => settings,
            _ => return Err(denied()),
        };
        let opening = self.opening(&settings, read.need, read.bucket.key(&read.key), visit).await?;
        // Only a version that was the newest both before and after is sure to be the one answered.
        if opening != Opening::Unconditional && opening != read.opening {
            return Err(s3_error!(SlowDown, "the file changed during the request; try again"));
        }
        if response.headers().contains_key("x-amz-delete-marker") {
            response.headers_mut().remove("x-amz-version-id");
            response.headers_mut().remove("last-modified");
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

    pub(crate) async fn public_name(&self, name: &str, visit: &Visit) -> S3Result<PublicName> {
        let _turn = self.anonymous.lookups.acquire(visit.address).await?;
        Ok(self.store.reads.public_name(name).await?)
    }

    /// Whether a signed request is for a file in another tenant's public bucket. That takes a name
    /// which the signer has never used, so no stranger's file can pass for one of its own. A HEAD or
    /// a listing never is, since a client would skip an upload if it found the stranger's file.
    pub(super) async fn is_for_another_tenant(
        &self,
        own: &Bucket,
        attempt: &Attempt<'_>,
        visit: &Visit,
    ) -> S3Result<bool> {
        let reads = attempt.method == Method::GET && matches!(attempt.need(), Some(Need::Read(_)));
        if !reads || self.store.reads.has_ever_had(own).await? {
            return Ok(false);
        }
        let found = self.public_name(&own.name, visit).await?;
        Ok(matches!(found, PublicName::Held(_, settings) if settings.is_public()))
    }

    /// A file without the right tags is refused just as one that is absent is.
    async fn opening(
        &self,
        settings: &Settings,
        need: Need,
        name: Name,
        visit: &Visit,
    ) -> S3Result<Opening> {
        if is_open(settings, need, &name.key) {
            return Ok(Opening::Unconditional);
        }
        let aspect = match need {
            Need::Read(aspect) if settings.may_let_anyone_read(aspect, &name.key) => aspect,
            _ => return Err(denied()),
        };
        let _turn = self.anonymous.lookups.acquire(visit.address).await?;
        let is_tagged = |file: &File| settings.lets_anyone_read(aspect, &name.key, &file.tags);
        let newest = self.store.reads.version(&name, None).await?;
        let newest = newest.filter(|newest| {
            newest.file().is_some_and(is_tagged) && !self.store.reads.doubts_tags(newest)
        });
        Ok(Opening::Tagged(newest.ok_or_else(denied)?.id))
    }
}

fn is_open(settings: &Settings, need: Need, key: &str) -> bool {
    match need {
        Need::Probe => settings.is_public(),
        Need::Read(aspect) => settings.lets_anyone_read(aspect, key, &Tags::new()),
        Need::List => settings.lets_anyone_list(),
        Need::Inspect
        | Need::Upload
        | Need::Modify
        | Need::Quote
        | Need::Bill
        | Need::Administer => false,
    }
}

/// The same for a private bucket as for none, so that nobody can search for tenants' buckets.
fn denied() -> S3Error {
    s3_error!(AccessDenied, "this is not open to the public: sign the request, or check the name")
}

async fn acquire(limit: Arc<Semaphore>) -> S3Result<OwnedSemaphorePermit> {
    let permit = timeout(QUEUE_TIMEOUT, limit.acquire_owned()).await.ok().and_then(Result::ok);
    permit.ok_or_else(too_many)
}

fn too_many() -> S3Error {
    s3_error!(SlowDown, "there are too many anonymous requests; try again")
}

impl Default for AnonymousLimits {
    fn default() -> Self {
        let limit = |permits| Arc::new(Semaphore::new(permits));
        Self {
            reads: SharedLimit::new(MAX_READS, MAX_READS_PER_ADDRESS),
            lookups: SharedLimit::new(MAX_LOOKUPS, MAX_LOOKUPS_PER_ADDRESS),
            listings: limit(MAX_LISTINGS),
            read_ahead_bytes: limit(READ_AHEAD_BYTES),
        }
    }
}

impl SharedLimit {
    fn new(all: usize, per_address: usize) -> Self {
        Self { all: Arc::new(Semaphore::new(all)), by_address: Shares::new(per_address) }
    }

    async fn acquire(&self, address: IpAddr) -> S3Result<[OwnedSemaphorePermit; 2]> {
        let of_address = timeout(QUEUE_TIMEOUT, self.by_address.take(net::source(address), 1));
        Ok([of_address.await.map_err(|_| too_many())?, acquire(self.all.clone()).await?])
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

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_lookups_from_one_address_keeps_no_other_waiting() {
        let lookups = AnonymousLimits::default().lookups;
        let [flooder, reader] = [1, 2].map(|host| IpAddr::from([192, 0, 2, host]));
        let flood = join_all((0..100).map(|_| lookups.acquire(flooder)));
        let (_held, turn) = tokio::join!(biased; flood, lookups.acquire(reader));
        assert!(turn.is_ok());
    }
}
