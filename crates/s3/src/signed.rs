//! Checking a request's signature, as a step of its own.
//!
//! `s3s` checks and parses in one call, and refuses or misreads many values that S3 takes. None of
//! them can be corrected before the check, since they are signed. So one service of `s3s` only
//! checks, and hands the request back. Another then parses [a plainer form](super::plain) of it.

use std::sync::{Arc, Mutex};

use daemon::lock;
use hyper::http::Extensions;
use hyper::{HeaderMap, Method, Request, Uri};
use objects::Failure;
use s3s::auth::{S3Auth, SecretKey};
use s3s::route::S3Route;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpResponse, S3, S3Request, S3Response, S3Result, s3_error};
use tenants::Roster;

use super::request::Sent;
use super::{plain, unknown_key};

pub(crate) struct Signatures(S3Service);

#[derive(Clone)]
pub(crate) struct Secrets(pub(crate) Arc<Roster>);

/// A route that takes every request, and answers with that request in the extensions.
struct HandBack;

type Checked = Arc<Mutex<Option<S3Request<Body>>>>;

impl Signatures {
    pub(crate) fn new(roster: Arc<Roster>) -> Self {
        let mut service = S3ServiceBuilder::new(HandBack);
        service.set_auth(Secrets(roster));
        service.set_route(HandBack);
        Self(service.build())
    }

    /// Has `service` answer a request, unless that has a bad signature.
    pub(crate) async fn pass_on(
        &self,
        request: Request<Body>,
        service: &S3Service,
    ) -> S3Result<HttpResponse> {
        let failed = |_| s3_error!(InternalError);
        let mut response = Box::pin(self.0.call(request)).await.map_err(failed)?;
        let checked = response.extensions_mut().remove::<Checked>();
        match checked.and_then(|checked| lock(&checked).take()) {
            Some(checked) => service.call(plainer(checked)?).await.map_err(failed),
            None => Ok(response),
        }
    }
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
