//! Checking a request's signature, as a step of its own.
//!
//! `s3s` checks and parses in one call, and refuses or misreads many values that S3 takes. None of
//! them can be corrected before the check, since they are signed. So one service of `s3s` only
//! checks, and hands the request back. Another then parses [a plainer form](super::plain) of it.

use std::sync::{Arc, Mutex};

use daemon::lock;
use futures::future::BoxFuture;
use hyper::http::Extensions;
use hyper::{HeaderMap, Method, Request, Uri};
use objects::Failure;
use s3s::auth::{S3Auth, SecretKey};
use s3s::route::S3Route;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpResponse, S3, S3Request, S3Response, S3Result, s3_error};
use tenants::Roster;

use super::request::Sent;
use super::{guard, plain, unknown_key};

pub(crate) struct Signatures {
    by_current_keys: S3Service,
    by_last_known_keys: S3Service,
}

#[derive(Clone)]
pub(crate) struct Secrets(pub(crate) Arc<Roster>);

/// They outlast a tenants' file that cannot be read, so they must let nobody in.
struct LastKnownSecrets(Arc<Roster>);

/// A route that takes every request, and answers with that request in the extensions.
struct HandBack;

type Checked = Arc<Mutex<Option<S3Request<Body>>>>;

impl Signatures {
    pub(crate) fn new(roster: Arc<Roster>) -> Self {
        Self {
            by_current_keys: checker(Secrets(roster.clone())),
            by_last_known_keys: checker(LastKnownSecrets(roster)),
        }
    }

    /// Whether a tenant has signed this request, which has no body, in its headers. That earns it a
    /// wait, and nothing else.
    pub(crate) fn is_signed<B>(&self, request: &Request<B>) -> BoxFuture<'_, bool> {
        let mut head = Request::new(Body::empty());
        *head.method_mut() = request.method().clone();
        *head.uri_mut() = request.uri().clone();
        *head.headers_mut() = request.headers().clone();
        Box::pin(async move {
            let mut response = match guard::is_signed_in_headers(&head) {
                true => self.by_last_known_keys.call(head).await.ok(),
                false => None,
            };
            response.as_mut().and_then(checked).is_some_and(|it| it.credentials.is_some())
        })
    }

    /// Has `service` answer a request, unless that has a bad signature.
    pub(crate) async fn pass_on(
        &self,
        request: Request<Body>,
        service: &S3Service,
    ) -> S3Result<HttpResponse> {
        let failed = |_| s3_error!(InternalError);
        let mut response = Box::pin(self.by_current_keys.call(request)).await.map_err(failed)?;
        match checked(&mut response) {
            Some(checked) => service.call(plainer(checked)?).await.map_err(failed),
            None => Ok(response),
        }
    }
}

fn checker(secrets: impl S3Auth) -> S3Service {
    let mut service = S3ServiceBuilder::new(HandBack);
    service.set_auth(secrets);
    service.set_route(HandBack);
    service.build()
}

/// The request that a checker has handed back, if it has passed.
fn checked(response: &mut HttpResponse) -> Option<S3Request<Body>> {
    let checked = response.extensions_mut().remove::<Checked>()?;
    lock(&checked).take()
}

fn plainer(request: S3Request<Body>) -> S3Result<Request<Body>> {
    let S3Request { input, method, uri, headers, extensions, .. } = request;
    let mut plain = Request::new(plain::body(&method, &uri, input));
    *plain.uri_mut() = plain::uri(&uri)?;
    *plain.headers_mut() = plain::headers(&method, &headers);
    *plain.method_mut() = method;
    *plain.extensions_mut() = extensions;
    let key_id = request.credentials.map(|signer| signer.access_key);
    let sent = Sent { key_id, uri, headers, trailers: request.trailing_headers };
    plain.extensions_mut().insert(Arc::new(sent));
    Ok(plain)
}

#[async_trait::async_trait]
impl S3Auth for Secrets {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        let tenants = self.0.now().map_err(Failure::from)?;
        Ok(tenants.holder(access_key).ok_or_else(unknown_key)?.secret.expose().into())
    }
}

#[async_trait::async_trait]
impl S3Auth for LastKnownSecrets {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        let tenants = self.0.last_known();
        Ok(tenants.holder(access_key).ok_or_else(unknown_key)?.secret.expose().into())
    }
}

impl S3 for HandBack {}

#[async_trait::async_trait]
impl S3Route for HandBack {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        true
    }

    async fn check_access(&self, _: &mut S3Request<Body>) -> S3Result {
        Ok(())
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let mut response = S3Response::new(Body::empty());
        response.extensions.insert(Checked::new(Mutex::new(Some(request))));
        Ok(response)
    }
}
