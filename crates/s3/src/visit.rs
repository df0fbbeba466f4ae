//! What is known of a request once it has been let in, and of whoever sent it.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use hyper::HeaderMap;
use hyper::http::Extensions;
use jiff::Timestamp;
use metadata::names::{Bucket, Serial};
use metadata::settings::CorsRule;
use objects::Condition;
use protocol::SPARE_ENCRYPTED_HEADER;
use s3s::{S3Request, S3Result, s3_error};
use tenants::{Access, Authority, Scope};
use tokio::sync::OwnedSemaphorePermit;

use crate::AccessRecord;
use crate::need::Need;
use crate::pace::Pace;

/// What is found out about one request on its way in, and is needed on its way out.
pub(crate) struct Visit {
    pub(crate) id: u64,
    pub(crate) arrived: Timestamp,
    pub(crate) address: IpAddr,
    pub(crate) pace: Arc<Pace>,
    /// The tenant in whose access log it belongs, and its line there.
    pub(crate) record: OnceLock<(String, AccessRecord)>,
    /// It is set only once the request is allowed.
    pub(crate) caller: OnceLock<Caller>,
    pub(crate) public_read: OnceLock<PublicRead>,
    pub(crate) cors: OnceLock<Vec<CorsRule>>,
    pub(crate) is_refused: AtomicBool,
    /// The access key that it issued or revoked.
    pub(crate) target_key_id: OnceLock<String>,
}

/// On whose data a request acts, and within what limits.
pub(crate) struct Caller {
    pub(crate) tenant: String,
    pub(crate) scope: Scope,
    pub(crate) key_id: Option<String>,
    pub(crate) authority: Authority,
    pub(crate) pace: Arc<Pace>,
}

/// An anonymous request that was let in.
pub(crate) struct PublicRead {
    pub(crate) bucket: Bucket,
    pub(crate) need: Need,
    pub(crate) key: String,
    pub(crate) opening: Opening,
    pub(crate) permits: Permits,
    pub(crate) listing: Mutex<Option<OwnedSemaphorePermit>>,
}

/// Why a request is allowed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Opening {
    Unconditional,
    /// By the tags of this version, which is the key's newest.
    Tagged(Serial),
}

pub(crate) type Permits = Arc<[OwnedSemaphorePermit; 2]>;

impl Visit {
    pub(crate) fn new(address: IpAddr, pace: Arc<Pace>) -> Arc<Self> {
        let (id, arrived) = (rand::random(), Timestamp::now());
        let (record, caller, public_read, cors, is_refused, target_key_id) = Default::default();
        Arc::new(Self {
            id,
            arrived,
            address,
            pace,
            record,
            caller,
            public_read,
            cors,
            is_refused,
            target_key_id,
        })
    }

    pub(crate) fn of(request: &Extensions) -> S3Result<&Arc<Self>> {
        request.get().ok_or_else(|| s3_error!(InternalError, "the request bypassed the server"))
    }

    /// For a request whose signature does not cover all of it. It is checked only to be logged.
    pub(crate) fn refuse(&self) {
        self.is_refused.store(true, Ordering::Relaxed);
    }

    /// The CORS rules of the request's bucket, if it got as far as naming one.
    pub(crate) fn cors_rules(&self) -> &[CorsRule] {
        self.cors.get().map_or(&[], Vec::as_slice)
    }
}

/// On whose word a request's writes are made.
pub(crate) fn authority<T>(request: &S3Request<T>) -> S3Result<&Authority> {
    Ok(&Caller::of(&request.extensions)?.authority)
}

impl Caller {
    pub(crate) fn is_anonymous(&self) -> bool {
        self.key_id.is_none()
    }

    pub(crate) fn of(request: &Extensions) -> S3Result<&Self> {
        let caller = Visit::of(request)?.caller.get();
        caller.ok_or_else(|| s3_error!(AccessDenied, "the request was not authorized"))
    }

    pub(crate) fn sees_credit(&self) -> bool {
        Need::Quote.is_met_by(&self.scope)
    }

    /// The id of its key, if that is write-only. Such a key can add files, and can neither change
    /// nor learn of what others have sent.
    pub(crate) fn depositor(&self) -> Option<String> {
        self.key_id.clone().filter(|_| self.scope.access == Access::WriteOnly)
    }

    /// For an upload that states none. A version that is overwritten is no longer renewed, so
    /// overwriting it would destroy it in the end.
    pub(crate) fn implied_condition(&self, headers: &HeaderMap) -> Option<Condition> {
        let sparing =
            headers.contains_key(SPARE_ENCRYPTED_HEADER).then_some(Condition::Unencrypted);
        self.depositor().map(|_| Condition::AbsentOrSame).or(sparing)
    }

    /// Upload ids can be guessed, and a completion's answer would confirm a guess at the parts.
    pub(crate) fn may_touch_upload_of(&self, depositor: Option<&str>) -> bool {
        self.depositor().is_none_or(|own| Some(own.as_str()) == depositor)
    }

    /// Fails if this name, or this prefix, is outside the key's folder.
    pub(crate) fn check_covers(&self, bucket: &str, name: &str) -> S3Result {
        if !self.scope.covers(name) {
            let (scope, name) = (&self.scope, name.escape_debug());
            return Err(s3_error!(
                AccessDenied,
                "this access key is {scope}, not for s3://{bucket}/{name}"
            ));
        }
        Ok(())
    }

    /// The tenant's bucket of this name, whether or not it exists.
    pub(crate) fn bucket(&self, name: &str) -> S3Result<Bucket> {
        if !self.scope.reaches(name) {
            let scope = &self.scope;
            return Err(s3_error!(AccessDenied, "this access key is {scope}, not for {name}"));
        }
        Ok(Bucket { tenant: self.tenant.clone(), name: name.into() })
    }
}
