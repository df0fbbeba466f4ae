//! What is turned away before `s3s` acts on it: requests whose signatures it would trust too far,
//! or would take too much to check. Anyone can send these, so each step is linear in their size.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};

use client::s3::MAX_HEADERS;
use hyper::header::{HeaderName, HeaderValue};
use hyper::{HeaderMap, Method, Request, Uri};
use metadata::now_ms;
use s3s::{S3Result, s3_error};
use tenants::Tenants;

use super::fixed::REGION;
use super::headers::text;
use super::request::{parameter, parameters};
use super::{grammar, older, plain};

const MAX_PRESIGNED_S: i64 = 7 * 24 * 3600;
/// As much as `s3s` allows a SigV4 client.
const CLOCK_SKEW_S: i64 = 900;

/// The headers that a presigner may have moved into the query, where they mean the same.
const HOISTED: &str = "x-amz-meta-* x-amz-acl x-amz-tagging x-amz-storage-class x-amz-copy-source* \
    x-amz-metadata-directive x-amz-tagging-directive x-amz-object-annotation-directive \
    x-amz-checksum-algorithm x-amz-checksum-type x-amz-checksum-mode x-amz-object-attributes \
    x-amz-website-redirect-location x-amz-expected-bucket-owner x-amz-source-expected-bucket-owner \
    cache-control content-disposition content-encoding content-language content-type content-md5 \
    if-match if-none-match x-amz-object-lock-* x-amz-bucket-object-lock-enabled \
    x-amz-bypass-governance-retention x-amz-server-side-encryption";

/// Comes before all other work on a request.
pub(crate) fn check_bounds<B>(request: &Request<B>) -> S3Result {
    // A presigned URL may have any header as a parameter.
    if parameters(request.uri()).nth(MAX_HEADERS).is_some() {
        return Err(s3_error!(InvalidRequest, "send at most {MAX_HEADERS} parameters"));
    }
    // `s3s` copies a header's value for each time that it is listed.
    let list = signed_headers(request.uri(), request.headers()).unwrap_or_default();
    let mut names = HashSet::new();
    if !list.split(';').all(|name| names.insert(name)) {
        return Err(s3_error!(InvalidRequest, "list each of the signed headers only once"));
    }
    Ok(())
}

/// The list of the headers that a SigV4 signature covers, if the request has one. The cases come in
/// the order in which `s3s` picks the signature that it checks.
fn signed_headers<'a>(uri: &'a Uri, headers: &'a HeaderMap) -> Option<Cow<'a, str>> {
    if older::is_used(uri) {
        return None;
    } else if parameter(uri, "X-Amz-Signature").is_some() {
        return Some(parameter(uri, "X-Amz-SignedHeaders").unwrap_or_default());
    }
    // The credential comes first. It has four slashes, and any text between them.
    let rest = text(headers, "authorization")?.splitn(5, '/').nth(4).unwrap_or_default();
    let list = rest.split_once("SignedHeaders=").and_then(|(_, rest)| rest.split(',').next());
    Some(list.unwrap_or_default().into())
}

/// Adds the headers that a request gives in another way. It must come before the signature is
/// checked, since the older kind signs these parameters as the headers that they stand for.
pub(crate) fn complete_headers<B>(request: &mut Request<B>) {
    let uri = request.uri().clone();
    let headers = request.headers_mut();
    if ["X-Amz-Signature", "Signature"].iter().any(|name| parameter(&uri, name).is_some()) {
        for (name, value) in parameters(&uri) {
            if let (Ok(name), Ok(value)) =
                (HeaderName::try_from(&*name), HeaderValue::from_bytes(value.as_bytes()))
                && grammar::has(HOISTED, name.as_str())
                && let Ok(entry) = headers.try_entry(name)
            {
                _ = entry.or_try_insert(value);
            }
        }
    } else if headers.contains_key("authorization")
        && !headers.contains_key("x-amz-date")
        && let Some(time) = text(headers, "date").and_then(plain::date)
        && let Ok(time) = time.strftime("%Y%m%dT%H%M%SZ").to_string().try_into()
    {
        headers.insert("x-amz-date", time);
    }
}

/// Refuses the requests whose signatures `s3s` must not even check.
pub(crate) fn screen<B>(request: &Request<B>, tenants: &Tenants) -> S3Result {
    let (uri, headers, is_post) =
        (request.uri(), request.headers(), request.method() == Method::POST);
    check_single(headers, "authorization")?;
    // Starting a multipart upload is a POST too, and `s3s` would take it for a form.
    if is_post {
        check_single(headers, "content-type")?;
        let media = text(headers, "content-type").unwrap_or_default().trim().to_ascii_lowercase();
        if media.starts_with("multipart/form-data") {
            return Err(s3_error!(NotImplemented, "uploads from HTML forms are not supported"));
        }
    }
    if older::is_used(uri) {
        let signature = older::check_signature(request, tenants);
        return signature.or_else(|mismatch| check_signed(uri, headers).and(Err(mismatch)));
    }
    let authorization = text(headers, "authorization").unwrap_or_default();
    // `s3s` takes any word for the algorithm, even one that we would take for the signed headers.
    if !authorization.is_empty() && !authorization.starts_with("AWS4-HMAC-SHA256 ") {
        return Err(s3_error!(InvalidRequest, "sign this request with AWS4-HMAC-SHA256"));
    }
    // s3cmd signs for `US` until this error names the region. `s3s` takes any in lower case.
    if authorization.split('/').nth(2).is_some_and(|region| region.contains(char::is_uppercase)) {
        return Err(s3_error!(AuthorizationHeaderMalformed, "sign for the region {REGION}"));
    }
    Ok(())
}

/// Whether `s3s` would check one SigV4 signature in this request's headers, and no other kind.
pub(crate) fn is_signed_in_headers<B>(request: &Request<B>) -> bool {
    let (uri, headers) = (request.uri(), request.headers());
    ["X-Amz-Signature", "Signature"].iter().all(|name| parameter(uri, name).is_none())
        && check_single(headers, "authorization").is_ok()
        && text(headers, "authorization").is_some_and(|it| it.starts_with("AWS4-HMAC-SHA256 "))
}

/// Of two, we would read the first, and `s3s` the one that is text.
fn check_single(headers: &HeaderMap, name: &str) -> S3Result {
    let is_single = headers.get_all(name).iter().count() <= 1;
    is_single.then_some(()).ok_or_else(|| s3_error!(InvalidRequest, "send {name} only once"))
}

/// Fails if a signature, even a good one, does not cover the request. An unsigned
/// `x-amz-copy-source` would turn a presigned PUT into a copy of any file.
pub(crate) fn check_signed(uri: &Uri, headers: &HeaderMap) -> S3Result {
    check_single(headers, "content-type")?;
    let too_long = || s3_error!(AccessDenied, "a presigned URL lasts from a second to a week");
    if older::is_used(uri) {
        let ends_s = parameter(uri, "Expires").and_then(|ends| ends.parse::<i64>().ok());
        if ends_s.is_none_or(|ends_s| ends_s > now_ms() / 1000 + MAX_PRESIGNED_S + CLOCK_SKEW_S) {
            return Err(too_long());
        }
        // `s3s` checks no hash of the payload under this signature.
        let hash = headers.get("x-amz-content-sha256");
        if !is_plain_in_the_older_form(uri) || hash.is_some_and(|hash| hash != "UNSIGNED-PAYLOAD") {
            return Err(s3_error!(AccessDenied, "sign this request with SigV4"));
        }
    } else if parameter(uri, "X-Amz-Signature").is_some() {
        let life_s = parameter(uri, "X-Amz-Expires").and_then(|life| life.parse().ok());
        if !life_s.is_some_and(|life_s| (1..=MAX_PRESIGNED_S).contains(&life_s)) {
            return Err(too_long());
        }
    }
    // With no list, either every such header is signed, or there is no signature to stretch.
    let list = signed_headers(uri, headers);
    let signed: Option<HashSet<_>> = list.as_ref().map(|list| list.split(';').collect());
    let query: HashMap<_, _> =
        parameters(uri).map(|(name, value)| (name.to_ascii_lowercase(), value)).collect();
    // The payload's hash and the time are signed apart from the headers, and so is the query.
    let is_listed = |name: &str, value: &HeaderValue| {
        matches!(name, "x-amz-content-sha256" | "x-amz-date")
            || signed.as_ref().is_none_or(|signed| signed.contains(name))
            || query.get(name).is_some_and(|it| *value == **it)
    };
    for (name, value) in headers.iter().filter(|(name, _)| name.as_str().starts_with("x-amz-")) {
        // `s3s` leaves a value that is not UTF-8 out of what it checks.
        if !is_listed(name.as_str(), value) || str::from_utf8(value.as_bytes()).is_err() {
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
    names_a_key(uri)
        && parameters(uri).all(|(name, value)| {
            names.insert(name) && !value.contains("&uploadId") && !value.contains("&versionId")
        })
}

fn names_a_key(uri: &Uri) -> bool {
    uri.path().splitn(3, '/').nth(2).is_some_and(|key| !key.is_empty())
}
