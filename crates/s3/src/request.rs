//! What a request says, before anything is decided about it.

use std::borrow::Cow;
use std::sync::Arc;

use hyper::http::Extensions;
use hyper::{HeaderMap, Method, Uri};
use metadata::names::Serial;
use s3s::access::S3AccessContext;
use s3s::path::S3Path;
use s3s::{S3Result, TrailingHeaders, s3_error};

/// A request as its client sent it. It is in the extensions of the plainer form.
pub(crate) struct Sent {
    /// `None` if it is not signed.
    pub(crate) key_id: Option<String>,
    pub(crate) uri: Uri,
    pub(crate) headers: HeaderMap,
    /// For an aws-chunked body.
    pub(crate) trailers: Option<TrailingHeaders>,
}

impl Sent {
    pub(crate) fn of(request: &Extensions) -> S3Result<&Arc<Self>> {
        request.get().ok_or_else(|| s3_error!(InternalError, "the request was not checked"))
    }
}

/// A request whose signature, if it has one, is good.
pub(crate) struct Attempt<'a> {
    pub(crate) operation: &'a str,
    pub(crate) key_id: Option<&'a str>,
    pub(crate) method: &'a Method,
    pub(crate) path: &'a S3Path,
    pub(crate) uri: &'a Uri,
    pub(crate) headers: &'a HeaderMap,
}

impl<'a> Attempt<'a> {
    pub(crate) fn new(
        operation: &'a str,
        method: &'a Method,
        path: &'a S3Path,
        sent: &'a Sent,
    ) -> Self {
        let Sent { key_id, uri, headers, .. } = sent;
        Self { operation, key_id: key_id.as_deref(), method, path, uri, headers }
    }

    pub(crate) fn of(request: &'a S3AccessContext<'_>, sent: &'a Sent) -> Self {
        Self::new(request.s3_op().name(), request.method(), request.s3_path(), sent)
    }
}

pub(crate) fn parameters(uri: &Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

/// The value of a query parameter.
pub(crate) fn parameter<'a>(uri: &'a Uri, name: &str) -> Option<Cow<'a, str>> {
    parameters(uri).find(|(key, _)| key == name).map(|(_, value)| value)
}

/// Clients that think a bucket has no versions call the newest one `null`.
pub(crate) fn parse_version(text: Option<&str>) -> S3Result<Option<Serial>> {
    let invalid = || s3_error!(InvalidArgument, "that is not a version id");
    let named = text.filter(|&text| !text.is_empty() && text != "null");
    named.map(|text| Serial::parse(text).ok_or_else(invalid)).transpose()
}
