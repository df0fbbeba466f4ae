//! The signature of the older kind of presigned URL, SigV2. `s3s` compares it in a time that depends
//! on how much of it is right, so it gets only those that have passed here.

use std::collections::BTreeMap;

use aws_lc_rs::hmac;
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::{Request, Uri};
use s3s::{S3Result, s3_error};
use tenants::Tenants;

use super::grammar;
use super::headers::text;
use super::request::{Attempt, parameter, parameters};

/// The parameters that it covers, of those that we take on a file. It covers `response-*` too.
const SIGNED: [&str; 6] = ["acl", "partNumber", "tagging", "uploadId", "uploads", "versionId"];
/// It does not cover these, but they only choose a page of the answer.
const PAGING: [&str; 2] = ["max-parts", "part-number-marker"];

pub(crate) fn is_used(uri: &Uri) -> bool {
    parameter(uri, "Signature").is_some()
}

/// Whether a request has this kind of signature, and an operation with a parameter that it does not
/// cover. Whoever holds a URL for another operation could have added that parameter.
pub(crate) fn is_stretched(attempt: &Attempt<'_>) -> bool {
    let is_covered = |name| is_signed(name) || PAGING.contains(&name);
    is_used(attempt.uri)
        && !grammar::parameters_of(attempt.operation).is_some_and(|mut own| own.all(is_covered))
}

fn is_signed(name: &str) -> bool {
    SIGNED.contains(&name) || name.starts_with("response-")
}

pub(crate) fn check_signature<B>(request: &Request<B>, tenants: &Tenants) -> S3Result {
    let value = |name| parameter(request.uri(), name).unwrap_or_default();
    let holder = tenants.holder(&value("AWSAccessKeyId")).ok_or_else(super::unknown_key)?;
    let key =
        hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, holder.secret.expose().as_bytes());
    let signature = BASE64_STANDARD.decode(&*value("Signature")).unwrap_or_default();
    hmac::verify(&key, signed_text(request).as_bytes(), &signature)
        .map_err(|_| s3_error!(SignatureDoesNotMatch))
}

fn signed_text<B>(request: &Request<B>) -> String {
    let (uri, headers) = (request.uri(), request.headers());
    let [md5, media] =
        ["content-md5", "content-type"].map(|it| text(headers, it).unwrap_or_default());
    let ends = parameter(uri, "Expires").unwrap_or_default();
    let mut signed = format!("{}\n{md5}\n{media}\n{ends}\n", request.method());

    let mut amazon = BTreeMap::<_, Vec<_>>::new();
    for (name, value) in headers.iter().filter(|(name, _)| name.as_str().starts_with("x-amz-")) {
        let value = String::from_utf8_lossy(value.as_bytes()).trim().to_owned();
        amazon.entry(name.as_str()).or_default().push(value);
    }
    signed.extend(amazon.iter().map(|(name, values)| format!("{name}:{}\n", values.join(","))));

    signed += uri.path();
    let query: BTreeMap<_, _> = parameters(uri).filter(|(name, _)| is_signed(name)).collect();
    for (index, (name, value)) in query.iter().enumerate() {
        let (joint, equals) =
            (if index == 0 { '?' } else { '&' }, if value.is_empty() { "" } else { "=" });
        signed += &format!("{joint}{name}{equals}{value}");
    }
    signed
}
