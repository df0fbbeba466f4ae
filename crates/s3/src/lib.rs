//! S3, path-style. `s3s` checks signatures and speaks XML; what each call means is decided here.
//!
//! A 200 to a write means that its receipt is in the catalogue. A 503 means that it was not saved
//! and never will be. After any other failure, the object is whole or absent.

mod access;
mod access_log;
mod acl;
mod additions;
mod attributes;
mod body;
mod buckets;
mod complete;
mod conditions;
mod copy;
mod cors;
mod delete;
mod documents;
mod door;
mod early;
mod encryption;
mod errors;
mod fixed;
mod grammar;
mod guard;
mod headers;
mod hosts;
mod intake;
mod lab_page;
mod layout;
mod list;
mod locks;
mod mend;
mod multipart;
mod need;
mod older;
mod operations;
mod pace;
mod plain;
mod put;
mod quirks;
mod rations;
mod read;
mod renewal;
mod request;
mod scans;
mod server;
mod signed;
mod spelling;
mod tags;
pub mod tls;
mod visit;
mod xml;

use std::sync::Arc;

use metadata::names::{Bucket, Name, Serial};
use objects::{Failure, PendingWrite, Store};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3Error, S3Request, S3Result, s3_error};

use self::access::{AnonymousLimits, KeyEdits};
pub use self::access_log::{AccessLog, AccessRecord};
pub use self::hosts::HostNames;
use self::pace::Holders;
use self::rations::Rations;
use self::scans::Prefetcher;
pub use self::server::Server;
use self::signed::Secrets;
use self::visit::Caller;

/// Enough to list 10,000 parts, or 1,000 keys.
const MAX_XML_BYTES: usize = 4 << 20;

#[derive(Clone)]
struct Api {
    store: Arc<Store>,
    access_log: Arc<AccessLog>,
    rations: Arc<Rations>,
    documents: Arc<Rations>,
    /// For the keys of batch deletes, while they take their turns at the catalogue.
    batched_keys: Arc<Rations>,
    /// The bodies that are on their way to the spool.
    arriving: Arc<Holders>,
    anonymous: Arc<AnonymousLimits>,
    key_edits: Arc<KeyEdits>,
    prefetcher: Option<Arc<Prefetcher>>,
}

fn service(api: Api) -> S3Service {
    let mut config = S3Config::default();
    config.xml_max_body_size = MAX_XML_BYTES;
    let mut service = S3ServiceBuilder::new(api.clone());
    service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
    // It sees no signature, but without this it would check no access.
    service.set_auth(Secrets(api.store.roster.clone()));
    service.set_access(api.clone());
    service.set_route(api);
    service.build()
}

impl Api {
    fn new(store: Arc<Store>, access_log: Arc<AccessLog>) -> Self {
        let (rations, documents, batched_keys, arriving, anonymous) = Default::default();
        let prefetcher = Prefetcher::new(&store);
        Self {
            store,
            access_log,
            rations,
            documents,
            batched_keys,
            arriving,
            anonymous,
            key_edits: Arc::default(),
            prefetcher,
        }
    }

    /// The caller's bucket of this name, which must exist and be within the caller's scope.
    async fn bucket<T: Sync>(&self, request: &S3Request<T>, name: &str) -> S3Result<Bucket> {
        let bucket = self.bucket_in_scope(request, name)?;
        self.check_exists(&bucket).await.map(|()| bucket)
    }

    fn bucket_in_scope<T>(&self, request: &S3Request<T>, name: &str) -> S3Result<Bucket> {
        let caller = Caller::of(&request.extensions)?;
        // The request's document, if it has one, has been read since it was let in.
        self.store.accounts.check_authority(&caller.authority)?;
        caller.bucket(name)
    }

    async fn check_exists(&self, bucket: &Bucket) -> S3Result {
        if !self.store.reads.has_bucket(bucket).await? {
            self.store.reads.check_whole()?;
            return Err(Failure::NoSuchBucket.into());
        }
        Ok(())
    }

    async fn name<T: Sync>(
        &self,
        request: &S3Request<T>,
        bucket: &str,
        key: &str,
    ) -> S3Result<Name> {
        let name = self.name_in_scope(request, bucket, key)?;
        self.check_exists(&name.bucket).await.map(|()| name)
    }

    /// The same, whether or not the bucket exists.
    fn name_in_scope<T>(&self, request: &S3Request<T>, bucket: &str, key: &str) -> S3Result<Name> {
        Caller::of(&request.extensions)?.check_covers(bucket, key)?;
        Ok(self.bucket_in_scope(request, bucket)?.key(key))
    }
}

fn unknown_key() -> S3Error {
    s3_error!(
        InvalidAccessKeyId,
        "this gateway has no such access key: check its id, and the endpoint"
    )
}

impl Api {
    /// Holds back the answer to a saved upload, if its tenant waits for seals. The file exists by
    /// now, so a failure must not look like a refusal.
    async fn until_sealed(&self, name: &Name, version: Serial) -> S3Result<()> {
        let wait = async {
            if self.store.accounts.waits_for_seal(&name.bucket.tenant)? {
                let saved = self.store.reads.claim(version).await?;
                self.store.retention.sealed_receipt(saved.ok_or(Failure::NoSuchKey)?).await?;
            }
            Ok::<_, Failure>(())
        };
        Box::pin(wait).await.map_err(|failure| {
            tracing::warn!(%failure, "a saved file is not shown to be sealed");
            s3_error!(InternalError, "the file is saved, but is not shown to be sealed yet")
        })
    }
}

/// Waits for a write. Gives the time of the new version, if there was need of one.
async fn landed(flight: PendingWrite) -> S3Result<Option<i64>> {
    let unknown = || s3_error!(InternalError, "the gateway stopped; this may or may not be saved");
    Ok(flight.outcome().await.ok_or_else(unknown)??)
}
