//! What is turned away before `s3s` sees it: requests that it would trust too far, and requests for
//! a safeguard that we don't have, which must not be ignored.

use std::borrow::Cow;
use std::collections::HashSet;

use hyper::{HeaderMap, Method, Request, Uri};
use s3s::{S3Result, s3_error};

use super::headers::text;
use super::tags;

const MAX_PRESIGNED_S: i64 = 7 * 24 * 3600;
/// How the names of the headers that we cannot honour begin.
const UNSUPPORTED_HEADERS: [&str; 10] = [
    "x-amz-bucket-object-lock-enabled",
    "x-amz-copy-source-server-side-encryption-",
    "x-amz-expected-bucket-owner",
    "x-amz-grant-",
    "x-amz-mfa",
    "x-amz-object-lock-",
    "x-amz-server-side-encryption",
    "x-amz-source-expected-bucket-owner",
    "x-amz-website-redirect-location",
    "x-amz-write-offset-bytes",
];
/// The conditions that a DeleteObject honours, when they come as headers.
const DELETE_CONDITIONS: [&str; 3] =
    ["if-match", "x-amz-if-match-last-modified-time", "x-amz-if-match-size"];

pub(super) fn screen<B>(request: &Request<B>) -> S3Result {
    let (uri, headers) = (request.uri(), request.headers());
    // Of two, we would read the first, and `s3s` the one that is text.
    let is_repeated = |name: &&str| headers.get_all(*name).iter().count() > 1;
    if let Some(name) = ["authorization", "content-type", "x-amz-acl"].into_iter().find(is_repeated)
    {
        return Err(s3_error!(InvalidRequest, "send {name} only once"));
    }
    let media = text(headers, "content-type").unwrap_or_default().trim().to_ascii_lowercase();
    // Starting a multipart upload is a POST too, and `s3s` would take it for a form.
    if request.method() == Method::POST && media.starts_with("multipart/form-data") {
        return Err(s3_error!(NotImplemented, "uploads from HTML forms are not supported"));
    }
    check_signed(uri, headers)?;
    check_conditions(request)?;
    // A presigned URL may carry its headers as parameters.
    let mut parameters = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    parameters.try_for_each(|(name, value)| match name.to_lowercase() {
        name if name == tags::HEADER && !value.is_empty() => {
            Err(s3_error!(NotImplemented, "send {name} as a header, and sign with SigV4"))
        }
        name => check_supported(&name, value.as_bytes()),
    })?;
    headers.iter().try_for_each(|(name, value)| check_supported(name.as_str(), value.as_bytes()))
}

/// The value of a query parameter.
pub(super) fn parameter<'a>(uri: &'a Uri, name: &str) -> Option<Cow<'a, str>> {
    let mut pairs = form_urlencoded::parse(uri.query()?.as_bytes());
    pairs.find(|(key, _)| key == name).map(|(_, value)| value)
}

/// An unsigned `x-amz-copy-source` would turn a presigned PUT into a copy of any file. The cases
/// come in the order in which `s3s` picks the signature that it checks.
fn check_signed(uri: &Uri, headers: &HeaderMap) -> S3Result {
    let authorization = text(headers, "authorization").unwrap_or_default();
    let signed = if parameter(uri, "Signature").is_some() {
        is_plain_in_the_older_form(uri)
            .then_some(None)
            .ok_or_else(|| s3_error!(AccessDenied, "sign this request with SigV4"))?
    } else if !authorization.is_empty() && !authorization.starts_with("AWS4-HMAC-SHA256 ") {
        // `s3s` takes any word for the algorithm, even one that we would take for the signed headers.
        return Err(s3_error!(InvalidRequest, "sign this request with AWS4-HMAC-SHA256"));
    } else if parameter(uri, "X-Amz-Signature").is_some() {
        let life_s = parameter(uri, "X-Amz-Expires").and_then(|life| life.parse().ok());
        if !life_s.is_some_and(|life_s| (1..=MAX_PRESIGNED_S).contains(&life_s)) {
            return Err(s3_error!(AccessDenied, "a presigned URL lasts from a second to a week"));
        }
        Some(parameter(uri, "X-Amz-SignedHeaders").unwrap_or_default())
    } else if !headers.contains_key("authorization") {
        // It is anonymous, so there is no signature to stretch.
        None
    } else {
        let list = authorization.split_once("SignedHeaders=").map(|(_, rest)| rest);
        Some(list.and_then(|rest| rest.split(',').next()).unwrap_or_default().into())
    };
    // The payload's hash is signed apart from the headers.
    let is_listed = |name: &str| {
        name == "x-amz-content-sha256"
            || signed.as_ref().is_none_or(|list| list.split(';').any(|listed| listed == name))
    };
    for (name, value) in headers.iter().filter(|(name, _)| name.as_str().starts_with("x-amz-")) {
        // `s3s` leaves a value that is not UTF-8 out of what it checks.
        if !is_listed(name.as_str()) || str::from_utf8(value.as_bytes()).is_err() {
            return Err(s3_error!(AccessDenied, "the header {name} is not signed"));
        }
    }
    Ok(())
}

/// The older presigned URL, which boto3 still makes by default, signs every x-amz header but few
/// parameters, so it is good only for one object. It signs those few joined and unescaped, so one can
/// hide in another's value, and `s3s` leaves a repeated one unsigned.
fn is_plain_in_the_older_form(uri: &Uri) -> bool {
    let mut names = HashSet::new();
    let mut parameters = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    names_a_key(uri)
        && parameters.all(|(name, value)| {
            names.insert(name) && !value.contains("&uploadId") && !value.contains("&versionId")
        })
}

fn names_a_key(uri: &Uri) -> bool {
    uri.path().splitn(3, '/').nth(2).is_some_and(|key| !key.is_empty())
}

/// Refuses every condition on a delete or an abort that would otherwise be ignored, and S3's own
/// `x-amz-if-match-*` on any other request.
fn check_conditions<B>(request: &Request<B>) -> S3Result {
    let (method, uri) = (request.method(), request.uri());
    let is_batch = method == Method::POST && parameter(uri, "delete").is_some();
    let deletes = is_batch || method == Method::DELETE;
    let deletes_object =
        method == Method::DELETE && names_a_key(uri) && parameter(uri, "uploadId").is_none();
    let is_condition =
        |name: &str| name.starts_with("x-amz-if-match-") || (deletes && name.starts_with("if-"));
    let headers = request.headers().keys().map(|name| name.as_str().to_owned());
    let headers = headers.filter(|name| !(deletes_object && DELETE_CONDITIONS.contains(&&**name)));
    let parameters = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    let mut names = headers.chain(parameters.map(|(name, _)| name.to_lowercase()));
    match names.find(|name| is_condition(name)) {
        Some(name) => Err(s3_error!(NotImplemented, "{name} is not supported on this request")),
        None => Ok(()),
    }
}

fn check_supported(name: &str, value: &[u8]) -> S3Result {
    let supported = match name {
        "x-amz-acl" => {
            matches!(value, b"private" | b"public-read") || value.starts_with(b"bucket-owner-")
        }
        _ => value == b"false" || !UNSUPPORTED_HEADERS.iter().any(|no| name.starts_with(no)),
    };
    supported.then_some(()).ok_or_else(|| s3_error!(NotImplemented, "{name} is not supported"))
}
