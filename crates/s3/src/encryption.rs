//! Server-side encryption: a lab's own key (SSE-C), and the gateway's (SSE-S3), which every file has.

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::HeaderMap;
use hyper::header::HeaderValue;
use metadata::encryption::{CustomerKey, EncryptedPart};
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::{
    ServerSideEncryptionByDefault, ServerSideEncryptionConfiguration, ServerSideEncryptionRule,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::headers::text;

/// S3's name for both kinds.
pub(crate) const AES256: &str = "AES256";
pub(crate) const BY_GATEWAY: &str = "x-amz-server-side-encryption";
const OWN: [&str; 3] = [
    "x-amz-server-side-encryption-customer-algorithm",
    "x-amz-server-side-encryption-customer-key",
    "x-amz-server-side-encryption-customer-key-md5",
];
const SOURCE: [&str; 3] = [
    "x-amz-copy-source-server-side-encryption-customer-algorithm",
    "x-amz-copy-source-server-side-encryption-customer-key",
    "x-amz-copy-source-server-side-encryption-customer-key-md5",
];

/// The key for the file that a request names, if it has one.
pub(crate) fn key_of<T>(request: &S3Request<T>) -> S3Result<Option<CustomerKey>> {
    let key = parse(&request.headers, OWN)?;
    if request.headers.contains_key(BY_GATEWAY) && (key.is_some() || request.method.is_safe()) {
        return Err(s3_error!(
            InvalidArgument,
            "{BY_GATEWAY} is only for a write with no key of yours"
        ));
    }
    Ok(key)
}

/// The key for a copy's source.
pub(crate) fn source_key_of<T>(request: &S3Request<T>) -> S3Result<Option<CustomerKey>> {
    parse(&request.headers, SOURCE)
}

fn parse(headers: &HeaderMap, names: [&str; 3]) -> S3Result<Option<CustomerKey>> {
    let [algorithm, key, md5] = match names.map(|name| text(headers, name)) {
        [None, None, None] => return Ok(None),
        [Some(algorithm), Some(key), Some(md5)] => [algorithm, key, md5],
        _ => return Err(s3_error!(InvalidArgument, "send all of {}", names.join(", "))),
    };
    if algorithm != AES256 {
        return Err(s3_error!(InvalidEncryptionAlgorithmError, "{} must be {AES256}", names[0]));
    }
    let key: Option<[u8; 32]> = BASE64_STANDARD.decode(key).ok().and_then(|it| it.try_into().ok());
    let key =
        key.ok_or_else(|| s3_error!(InvalidArgument, "{} is 32 bytes in base64", names[1]))?;
    if BASE64_STANDARD.encode(Md5::checksum(&key)) != md5 {
        return Err(s3_error!(InvalidArgument, "{} is not the MD5 of the key", names[2]));
    }
    Ok(Some(CustomerKey(key)))
}

/// Fails unless this is the key of a file or an upload that has this part, or neither is there.
pub(crate) fn check(key: Option<&CustomerKey>, part: Option<&EncryptedPart>) -> S3Result {
    let why = match (key, part) {
        (None, None) => return Ok(()),
        (Some(key), Some(part)) if key.opens(part) => return Ok(()),
        (Some(_), Some(_)) => "this file is encrypted with another key than the one that you sent",
        (None, Some(_)) => {
            "this file is encrypted with a key of your own (SSE-C), so send that key"
        }
        (Some(_), None) => {
            "this file is not encrypted with a key of your own (SSE-C), so send none"
        }
    };
    Err(s3_error!(InvalidRequest, "{why}"))
}

/// The headers that tell a request which has succeeded how its file is encrypted.
pub(crate) fn confirmation(request: &HeaderMap) -> HeaderMap {
    let mut headers = HeaderMap::new();
    let md5 = request.get(OWN[2]).map(|md5| headers.insert(OWN[2], md5.clone()));
    headers.insert(md5.map_or(BY_GATEWAY, |_| OWN[0]), HeaderValue::from_static(AES256));
    headers
}

/// Has `write` carry out a request, and adds its [`confirmation`].
pub(crate) async fn confirming<T, U, F: Future<Output = S3Result<U>>>(
    request: S3Request<T>,
    write: impl FnOnce(S3Request<T>) -> F,
) -> S3Result<S3Response<U>> {
    let headers = confirmation(&request.headers);
    write(request).await.map(|output| S3Response::with_headers(output, headers))
}

/// What every bucket has.
pub(crate) fn configuration() -> ServerSideEncryptionConfiguration {
    let default = ServerSideEncryptionByDefault {
        sse_algorithm: AES256.to_owned().into(),
        kms_master_key_id: None,
    };
    let rule = ServerSideEncryptionRule {
        apply_server_side_encryption_by_default: Some(default),
        bucket_key_enabled: Some(false),
    };
    ServerSideEncryptionConfiguration { rules: vec![rule] }
}

pub(crate) fn check_configuration(mut wanted: ServerSideEncryptionConfiguration) -> S3Result {
    wanted.rules.iter_mut().for_each(|rule| _ = rule.bucket_key_enabled.get_or_insert(false));
    let other =
        || s3_error!(NotImplemented, "a bucket's encryption is always {AES256}, with no KMS");
    (wanted == configuration()).then_some(()).ok_or_else(other)
}
