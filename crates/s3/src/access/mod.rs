//! Who may do what. Every request passes [`Api::authorize`] after `s3s` has checked its signature,
//! if it has one, and before any of its body is read. Its key is checked again after each wait whose
//! length the client decides, and when its write takes effect.
//!
//! An operation learns its tenant only from the [`Caller`] that this leaves in the request, and
//! finds buckets and files only through [`Api::bucket`] and [`Api::name`], which keep a copy's source
//! within the scope too.

mod anonymous;
mod keys;
mod logging;
mod refusals;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use hyper::Method;
use hyper::header::ORIGIN;
use metadata::names::Bucket;
use objects::{Failure, Stage};
use s3s::access::{S3Access, S3AccessContext};
use s3s::path::S3Path;
use s3s::{S3Result, s3_error};
use tenants::Authority;

pub(super) use self::anonymous::AnonymousLimits;
pub(super) use self::keys::KeyEdits;
pub(super) use self::refusals::Refusals;
use super::body::Progress;
use super::{Api, acl, documents, grammar, headers, locks, older};
use crate::need::{Need, Reach};
use crate::request::{Attempt, Sent, parameter};
use crate::visit::{Caller, Visit};

#[async_trait::async_trait]
impl S3Access for Api {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result {
        let visit = Visit::of(request.extensions_mut())?.clone();
        let sent = Sent::of(request.extensions_mut())?.clone();
        let attempt = Attempt::of(request, &sent);
        let caller = self.authorize(&attempt, &visit).await?;
        let has_file = matches!(attempt.operation, "PutObject" | "UploadPart");
        // Anonymous readers have limits of their own, and take nothing of the tenant's.
        if !caller.is_anonymous() {
            let size_bytes = documents::size_bytes(attempt.operation, attempt.headers);
            self.make_room(caller, size_bytes, request.extensions_mut()).await?;
        }
        if let Some(progress) = request.extensions_mut().get::<Arc<Progress>>().filter(|_| has_file)
        {
            progress.keep_no_copy();
        }
        Ok(())
    }
}

impl Api {
    pub(super) async fn authorize<'v>(
        &self,
        attempt: &Attempt<'_>,
        visit: &'v Visit,
    ) -> S3Result<&'v Caller> {
        let caller = match attempt.key_id {
            Some(key_id) => Box::pin(self.admit_key(key_id, attempt, visit)).await?,
            None => Box::pin(self.admit_anonymous(attempt, visit)).await?,
        };
        if visit.is_refused.load(Ordering::Relaxed) || older::is_stretched(attempt) {
            return Err(s3_error!(AccessDenied, "sign this request with SigV4"));
        }
        if !attempt.method.is_safe() {
            self.log_start(visit).await;
        }
        Stage::Authorize.end();
        Ok(visit.caller.get_or_init(|| caller))
    }

    async fn admit_key(&self, id: &str, attempt: &Attempt<'_>, visit: &Visit) -> S3Result<Caller> {
        let on_file = self.store.roster.now().map_err(Failure::from)?;
        let signer = &on_file.holder(id).ok_or_else(super::unknown_key)?.tenant;
        // A read is dropped where it stands if the lease is not confirmed, and must still be logged.
        let own_log = scopeguard::guard((), |()| visit.attribute(signer, attempt));
        let tenants = self.store.accounts.tenants().await?;
        let holder = tenants.holder(id).ok_or_else(super::unknown_key)?;
        let (tenant, scope) = (holder.tenant.clone(), holder.scope.clone());
        fair::Tenant::identify(&tenant);
        self.store.writes.note_request(&tenant);
        let authority = Authority::of(id, holder);
        let caller =
            Caller { tenant, scope, key_id: Some(id.into()), authority, pace: visit.pace.clone() };
        let bucket = attempt.path.get_bucket_name().map(|name| caller.bucket(name)).transpose();
        // The owner's log must not show another tenant's key.
        let is_for_another = match &bucket {
            Ok(Some(own)) => self.is_for_another_tenant(own, attempt, visit).await,
            _ => Ok(false),
        };
        if let Ok(true) = is_for_another {
            scopeguard::ScopeGuard::into_inner(own_log);
            return self.admit_anonymous(&Attempt { key_id: None, ..*attempt }, visit).await;
        }
        drop(own_log);
        if caller.scope.has_expired() {
            return Err(s3_error!(
                AccessDenied,
                "this access key has expired: it was {}",
                caller.scope
            ));
        }
        let bucket = is_for_another.and(bucket)?;
        if let Some(bucket) = bucket.as_ref().filter(|_| attempt.headers.contains_key(ORIGIN)) {
            _ = visit.cors.set(self.store.reads.settings(bucket).await?.cors);
        }
        let operation = attempt.operation;
        let unknown = || match attempt.path {
            S3Path::Root => s3_error!(NotImplemented, "name the bucket in the path, not the host"),
            _ => s3_error!(NotImplemented, "{operation} is not supported"),
        };
        if !attempt.need().ok_or_else(unknown)?.is_met_by(&caller.scope) {
            let scope = &caller.scope;
            return Err(s3_error!(
                AccessDenied,
                "this access key is {scope}, which does not allow this {operation} request"
            ));
        }
        if let Some(bucket) = &bucket {
            attempt.check_folder(&caller, bucket)?;
        }
        grammar::check(attempt)?;
        // A key reaches only its own tenant's buckets, and an owner's id is that tenant's name.
        for name in grammar::EXPECTED_OWNERS.split(' ') {
            if headers::text(attempt.headers, name).is_some_and(|it| it != caller.tenant) {
                return Err(s3_error!(AccessDenied, "{name} is not the id of the bucket's owner"));
            }
        }
        if let (Some(bucket), Some(key)) = (bucket, attempt.path.get_object_key())
            && matches!(*attempt.method, Method::PUT | Method::POST)
            && let Some(wanted) = acl::canned(attempt.uri, attempt.headers)
        {
            self.check_file_acl(&bucket.key(key), wanted, false).await?;
        }
        Ok(caller)
    }
}

impl Attempt<'_> {
    /// Keeps a key that is for one folder within it.
    fn check_folder(&self, caller: &Caller, bucket: &Bucket) -> S3Result {
        let name = match Reach::of(self.operation) {
            Reach::NoFile => return Ok(()),
            Reach::Prefix => parameter(self.uri, "prefix").unwrap_or_default(),
            Reach::Path => self.path.get_object_key().unwrap_or_default().into(),
        };
        caller.check_covers(&bucket.name, &name)
    }

    /// Some uploads do more than add something.
    fn need(&self) -> Option<Need> {
        let need = Need::of(self.operation)?;
        let opens_bucket = self.operation == "CreateBucket"
            && acl::canned(self.uri, self.headers) == Some(acl::Acl::PublicRead);
        // A condition on an ETag tells whether a guess at a file's contents is right.
        let tests_etag = self.headers.contains_key("if-match")
            || self.headers.get_all("if-none-match").iter().any(|etag| etag != "*");
        // A lock ties up credit for as long as its sender likes.
        let locks_file = locks::FILE_HEADERS.iter().any(|name| self.headers.contains_key(*name));
        Some(match need {
            Need::Upload if opens_bucket || locks::is_wanted_for_bucket(self.headers) => {
                Need::Administer
            }
            Need::Upload if tests_etag || locks_file => Need::Modify,
            need => need,
        })
    }
}
