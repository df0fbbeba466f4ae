//! Logs the signed requests that a gateway refuses while it cannot serve. This needs no catalogue,
//! since that may be what the gateway is waiting for.

use std::sync::Arc;

use hyper::http::Extensions;
use hyper::{HeaderMap, Method, Request, Uri};
use objects::Failure;
use s3s::access::{S3Access, S3AccessContext};
use s3s::route::S3Route;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, S3, S3Request, S3Response, S3Result, s3_error};
use tenants::Roster;

use crate::request::{Attempt, Sent};
use crate::signed::{Secrets, Signatures};
use crate::visit::Visit;
use crate::{additions, guard, unknown_key};

/// An S3 service that notes whose each request is, and allows none.
pub(crate) struct Refusals {
    roster: Arc<Roster>,
    service: S3Service,
}

#[derive(Clone)]
struct Signers(Arc<Roster>);

impl Refusals {
    pub(crate) fn new(roster: Arc<Roster>) -> Self {
        let signers = Signers(roster.clone());
        let mut service = S3ServiceBuilder::new(signers.clone());
        service.set_auth(Secrets(roster.clone()));
        service.set_access(signers.clone());
        service.set_route(signers);
        Self { roster, service: service.build() }
    }

    /// If the request's signature is good, its answer will be in the signer's access log.
    pub(crate) async fn attribute(&self, request: Request<Body>, signatures: &Signatures) {
        if self.roster.now().is_ok_and(|tenants| guard::screen(&request, &tenants).is_ok()) {
            _ = signatures.pass_on(request, &self.service).await;
        }
    }
}

impl Signers {
    fn refuse(&self, attempt: &Attempt<'_>, visit: &Visit) -> S3Result {
        if let Some(key_id) = attempt.key_id {
            let tenants = self.0.now().map_err(Failure::from)?;
            visit.attribute(&tenants.holder(key_id).ok_or_else(unknown_key)?.tenant, attempt);
        }
        Err(s3_error!(ServiceUnavailable))
    }
}

impl S3 for Signers {}

#[async_trait::async_trait]
impl S3Access for Signers {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result {
        let visit = Visit::of(request.extensions_mut())?.clone();
        let sent = Sent::of(request.extensions_mut())?.clone();
        self.refuse(&Attempt::of(request, &sent), &visit)
    }
}

#[async_trait::async_trait]
impl S3Route for Signers {
    fn is_match(&self, method: &Method, _: &Uri, _: &HeaderMap, request: &mut Extensions) -> bool {
        additions::is_one(method, request)
    }

    async fn check_access(&self, request: &mut S3Request<Body>) -> S3Result {
        let path = additions::path(&request.uri)?;
        self.refuse(&additions::attempt(request, &path)?, Visit::of(&request.extensions)?)
    }

    async fn call(&self, _: S3Request<Body>) -> S3Result<S3Response<Body>> {
        Err(s3_error!(ServiceUnavailable))
    }
}
