//! The parameters and headers that each operation takes. A request with any other is refused.
//!
//! `s3s` routes by the sub-resources that it knows and ignores the rest, so it would take an
//! operation that is newer than itself for a plain put or delete. It also ignores any condition or
//! checksum that it does not know. So this lists what is allowed, and never what is forbidden.

use std::collections::HashSet;

use hyper::{HeaderMap, Method};
use metadata::checksum::Algorithm;
use s3s::{S3Error, S3Result, s3_error};

use super::headers::{STANDARD, text};
use super::request::{Attempt, parameter, parameters};
use super::{encryption, locks};

/// Names, with spaces between them. One that ends in `*` stands for all that begin so.
type Names = &'static str;

const SIGNING_PARAMETERS: Names = "X-Amz-Algorithm X-Amz-Credential X-Amz-Date X-Amz-Expires \
    X-Amz-SignedHeaders X-Amz-Signature X-Amz-Security-Token AWSAccessKeyId Expires Signature";
/// Headers that a presigned URL may carry as parameters alone, since they change nothing that is saved.
const INERT: Names = "x-amz-api-version x-amz-user-agent x-amz-security-token x-amz-te \
    x-amz-request-payer x-amz-checksum-mode x-amz-sdk-checksum-algorithm x-amz-storage-class \
    x-amz-optional-object-attributes x-amz-bypass-governance-retention \
    x-amz-confirm-remove-self-bucket-access x-amz-server-side-encryption-bucket-key-enabled";
/// All but the first two are for tracing, and come from SDKs and proxies.
const COMMON_HEADERS: Names = "x-amz-date x-amz-content-sha256 x-amz-cf-* x-amz-request-id \
    x-amz-id-2 x-amz-trace-id x-amz-sdk-invocation-id x-amz-sdk-request x-amz-sdk-retry";
/// Only for signed requests, since a stranger could test guesses at a tenant's name with them.
pub(crate) const EXPECTED_OWNERS: Names =
    "x-amz-expected-bucket-owner x-amz-source-expected-bucket-owner";
/// With these a read would get another answer than the one that it means, if they were ignored.
const SELECTORS: Names = "versionid partnumber uploadid prefix delimiter marker key-marker \
    version-id-marker upload-id-marker part-number-marker continuation-token start-after max-* \
    list-type encoding-type range response-* id after since";
/// The MD5 of no bytes.
const EMPTY_MD5: &str = "1B2M2Y8AsgTpgAmY7PhCfg==";
/// These hold for whatever has no ETag and no date, such as a listing, so it is sent in full.
const CACHE_CONDITIONS: Names = "if-none-match if-modified-since";
/// The headers that can change what a request means. Proxies and browsers add many others.
const SIGNIFICANT: Names = "x-amz-* if-* content-md5 content-range digest content-digest \
    repr-digest x-http-method x-http-method-override x-method-override";

const CHECKSUMS: Names = "content-md5 x-amz-checksum-algorithm x-amz-checksum-type \
    x-amz-checksum-crc32 x-amz-checksum-crc32c x-amz-checksum-crc64nvme x-amz-checksum-sha1 \
    x-amz-checksum-sha256";
const CHUNKS: Names = "x-amz-decoded-content-length x-amz-trailer";
/// Some clients repeat these with each part, with the completion, or even with reads and deletes,
/// which S3 allows. s3fs sends the directive with uploads as well as copies.
const NEW_FILE: Names = "x-amz-meta-* x-amz-metadata-directive x-amz-acl x-amz-tagging \
    x-amz-website-redirect-location";
/// These steer only a copy, so on a read any value is harmless. `mc --preserve` sends one there.
const DIRECTIVES: Names =
    "x-amz-metadata-directive x-amz-tagging-directive x-amz-object-annotation-directive";
/// s3cmd makes a copy with most headers of the answer to its HEAD of the source.
const ECHOED: Names = "x-amz-expiration x-amz-tagging-count x-amz-bucket-region";
const LOCK: Names =
    "x-amz-object-lock-mode x-amz-object-lock-retain-until-date x-amz-object-lock-legal-hold";
const ENCRYPTION: Names = "x-amz-server-side-encryption \
    x-amz-server-side-encryption-customer-algorithm x-amz-server-side-encryption-customer-key \
    x-amz-server-side-encryption-customer-key-md5";
const WRITE_CONDITIONS: Names = "if-match if-none-match";
const READ_CONDITIONS: Names =
    "if-match if-none-match if-modified-since if-unmodified-since if-range";
const SOURCE: Names = "x-amz-copy-source x-amz-copy-source-if-match \
    x-amz-copy-source-if-none-match x-amz-copy-source-if-modified-since \
    x-amz-copy-source-if-unmodified-since \
    x-amz-copy-source-server-side-encryption-customer-algorithm \
    x-amz-copy-source-server-side-encryption-customer-key \
    x-amz-copy-source-server-side-encryption-customer-key-md5";

/// An operation's own parameters and headers, or `None` if we do not have the operation.
fn grammar(operation: &str) -> Option<(Names, &'static [Names])> {
    Some(match operation {
        "ListBuckets" => ("prefix max-buckets continuation-token bucket-region", &[]),
        "CreateBucket" => (
            "",
            &[
                CHECKSUMS,
                "x-amz-acl x-amz-object-ownership x-amz-bucket-namespace",
                locks::BUCKET_HEADER,
            ],
        ),
        "HeadBucket" | "DeleteBucket" => ("", &[]),
        "GetBucketLocation" => ("location", &[]),
        "GetBucketVersioning" => ("versioning", &[]),
        "PutBucketVersioning" => ("versioning", &[CHECKSUMS]),
        "GetBucketAcl" => ("acl", &[]),
        "PutBucketAcl" => ("acl", &[CHECKSUMS, "x-amz-acl"]),
        "GetBucketPolicy" | "DeleteBucketPolicy" => ("policy", &[]),
        "PutBucketPolicy" => ("policy", &[CHECKSUMS]),
        "GetBucketPolicyStatus" => ("policyStatus", &[]),
        "GetBucketCors" | "DeleteBucketCors" => ("cors", &[]),
        "PutBucketCors" => ("cors", &[CHECKSUMS]),
        "GetBucketTagging" | "DeleteBucketTagging" => ("tagging", &[]),
        "PutBucketTagging" => ("tagging", &[CHECKSUMS]),
        "GetBucketEncryption" | "DeleteBucketEncryption" => ("encryption", &[]),
        "PutBucketEncryption" => ("encryption", &[CHECKSUMS]),
        "GetObjectLockConfiguration" => ("object-lock", &[]),
        "PutObjectLockConfiguration" => ("object-lock", &[CHECKSUMS]),

        "ListObjects" => ("prefix delimiter encoding-type max-keys marker", &[]),
        "ListObjectsV2" => (
            "list-type prefix delimiter encoding-type max-keys continuation-token start-after \
             fetch-owner",
            &[],
        ),
        "ListObjectVersions" => {
            ("versions prefix delimiter encoding-type max-keys key-marker version-id-marker", &[])
        }
        "ListMultipartUploads" => {
            ("uploads prefix delimiter encoding-type max-uploads key-marker upload-id-marker", &[])
        }

        "GetObject" | "HeadObject" => (
            "versionId partNumber response-cache-control response-content-disposition \
             response-content-encoding response-content-language response-content-type \
             response-expires",
            &[READ_CONDITIONS, ENCRYPTION],
        ),
        "GetObjectAttributes" => (
            "attributes versionId",
            &[ENCRYPTION, "x-amz-object-attributes x-amz-max-parts x-amz-part-number-marker"],
        ),
        "PutObject" => ("", &[CHECKSUMS, CHUNKS, NEW_FILE, LOCK, ENCRYPTION, WRITE_CONDITIONS]),
        "CopyObject" => (
            "",
            &[
                SOURCE,
                NEW_FILE,
                LOCK,
                ENCRYPTION,
                ECHOED,
                WRITE_CONDITIONS,
                // No file has annotations, so to copy them and to leave them out are the same.
                "x-amz-tagging-directive x-amz-object-annotation-directive x-amz-checksum-algorithm",
            ],
        ),
        "DeleteObject" => {
            ("versionId", &["if-match x-amz-if-match-last-modified-time x-amz-if-match-size"])
        }
        "DeleteObjects" => ("delete", &[CHECKSUMS]),
        "GetObjectAcl" => ("acl versionId", &[]),
        "PutObjectAcl" => ("acl versionId", &[CHECKSUMS, "x-amz-acl"]),
        "GetObjectTagging" | "DeleteObjectTagging" => ("tagging versionId", &[]),
        "PutObjectTagging" => ("tagging versionId", &[CHECKSUMS]),
        "GetObjectRetention" => ("retention versionId", &[]),
        "PutObjectRetention" => ("retention versionId", &[CHECKSUMS]),
        "GetObjectLegalHold" => ("legal-hold versionId", &[]),
        "PutObjectLegalHold" => ("legal-hold versionId", &[CHECKSUMS]),

        "CreateMultipartUpload" => (
            "uploads",
            &[NEW_FILE, LOCK, ENCRYPTION, ECHOED, "x-amz-checksum-algorithm x-amz-checksum-type"],
        ),
        "UploadPart" => ("uploadId partNumber", &[CHECKSUMS, CHUNKS, NEW_FILE, ENCRYPTION]),
        "UploadPartCopy" => {
            ("uploadId partNumber", &[SOURCE, NEW_FILE, ENCRYPTION, "x-amz-copy-source-range"])
        }
        "ListParts" => ("uploadId max-parts part-number-marker", &[ENCRYPTION]),
        "CompleteMultipartUpload" => (
            "uploadId",
            &[CHECKSUMS, NEW_FILE, ENCRYPTION, WRITE_CONDITIONS, "x-amz-mp-object-size"],
        ),
        "AbortMultipartUpload" => ("uploadId", &[]),

        "GetReceipt" => ("receipt versionId", &[]),
        "GetDeletions" => ("deletions", &[]),
        "Quote" => ("quote", &[]),
        "GetAccessLog" => ("access-log since", &[]),
        "ListAccessKeys" => ("access-keys format", &[]),
        "IssueAccessKey" => ("access-keys access bucket prefix until name", &[]),
        "RevokeAccessKey" => ("access-keys id", &[]),
        "GetStatement" => ("statement format", &[]),
        "ListEnds" => ("ends prefix delimiter after", &[]),
        "ListLocks" => ("locks prefix after after-version", &[]),
        "GetRenewal" | "PutRenewal" | "Renew" => ("renewal", &[]),
        "Overview" => ("overview prefix after", &[]),
        _ => return None,
    })
}

/// The parameters that select an operation or steer it, or `None` if we do not have the operation.
pub(crate) fn parameters_of(operation: &str) -> Option<impl Iterator<Item = &'static str>> {
    grammar(operation).map(|(parameters, _)| parameters.split_whitespace())
}

/// Fails unless everything in the request is something that its operation honours.
pub(crate) fn check(attempt: &Attempt<'_>) -> S3Result {
    let Attempt { operation, method, headers, .. } = *attempt;
    let (own_parameters, own_headers) = grammar(operation)
        .ok_or_else(|| s3_error!(NotImplemented, "{operation} is not supported"))?;
    let takes_header = |name: &str| {
        [INERT, COMMON_HEADERS].iter().chain(own_headers).any(|names| has(names, name))
            || (method.is_safe() && has(CACHE_CONDITIONS, name))
            || ((method.is_safe() || method == Method::DELETE) && has(NEW_FILE, name))
            || (attempt.key_id.is_some() && has(EXPECTED_OWNERS, name))
            || (name == "content-md5" && text(headers, name) == Some(EMPTY_MD5))
    };
    for name in headers.keys().map(|name| name.as_str()) {
        let is_significant = has(SIGNIFICANT, name) || (name == "range" && !method.is_safe());
        if !is_significant || (method.is_safe() && has(DIRECTIVES, name)) {
            continue;
        }
        if !takes_header(name) {
            return Err(unsupported(name, operation));
        }
        check_header(headers, name, method.is_safe())?;
    }

    // Links to public files pick up trackers' parameters, and such a read can harm nothing.
    let is_link = attempt.key_id.is_none() && matches!(operation, "GetObject" | "HeadObject");
    let is_presigned_upload = matches!(operation, "PutObject" | "UploadPart")
        && parameter(attempt.uri, "X-Amz-Signature").is_some();
    let mut seen = HashSet::new();
    for (name, value) in parameters(attempt.uri) {
        let header = name.to_ascii_lowercase();
        if !seen.insert(name.clone()) {
            return Err(s3_error!(InvalidArgument, "send {name} only once"));
        } else if has(SIGNING_PARAMETERS, &name) || has(own_parameters, &name) {
            check_parameter(&name, &value, method.is_safe())?;
        } else if text(headers, &header) == Some(&value) {
            // The older presigned URL repeats the headers that it signs.
            if !takes_header(&header) && !STANDARD.contains(&&*header) {
                return Err(unsupported(&name, operation));
            }
        } else if has(INERT, &header) || (name == "x-amz-acl" && takes_header(&name)) {
            check_value(&header, &value)?;
        } else if takes_header(&header) {
            let is_checked =
                is_presigned_upload && Algorithm::ALL.iter().any(|known| known.header() == header);
            if !is_checked && (header != "x-amz-content-sha256" || value != "UNSIGNED-PAYLOAD") {
                return Err(s3_error!(NotImplemented, "send {name} as a signed header"));
            }
        } else {
            // S3 ignores what it does not know, and its logs are the place for a client's own `x-`
            // parameters. One with no value may name an operation that we lack.
            let is_remark = header.starts_with("x-")
                || (method.is_safe() && !value.is_empty() && !has(SELECTORS, &header));
            let is_inert = match &*name {
                "x-id" => value == operation,
                _ => (is_link || is_remark) && !has(SIGNIFICANT, &header),
            };
            is_inert.then_some(()).ok_or_else(|| unsupported(&name, operation))?;
        }
    }

    let has_body = text(headers, "content-length").is_some_and(|length| length.parse() != Ok(0));
    if has_body && !method.is_safe() && !own_headers.contains(&CHECKSUMS) && operation != "Quote" {
        return Err(s3_error!(InvalidRequest, "{operation} takes no body"));
    }
    // `s3s` decodes chunks only if the payload's hash says so, and we would save their framing.
    let is_chunked = text(headers, "content-encoding").is_some_and(|it| it.contains("aws-chunked"));
    let hash = text(headers, "x-amz-content-sha256").unwrap_or_default();
    if has_body && is_chunked && !hash.starts_with("STREAMING-") {
        return Err(s3_error!(
            InvalidRequest,
            "aws-chunked needs a STREAMING x-amz-content-sha256"
        ));
    }
    Ok(())
}

pub(crate) fn has(names: Names, name: &str) -> bool {
    let is_it = |it: &str| it.strip_suffix('*').map_or(it == name, |start| name.starts_with(start));
    names.split_whitespace().any(is_it)
}

/// We would read only the first of two, and `s3s` takes an empty one for none.
fn check_header(headers: &HeaderMap, name: &str, is_read: bool) -> S3Result {
    if has("x-amz-meta-* x-amz-tagging x-amz-object-attributes", name) {
        return Ok(());
    }
    if headers.get_all(name).iter().count() > 1 {
        return Err(s3_error!(InvalidRequest, "send {name} only once"));
    }
    let value = text(headers, name).unwrap_or_default();
    if value.is_empty() {
        let is_needed = has(
            "if-* x-amz-if-* x-amz-copy-source* x-amz-checksum-* x-amz-object-lock-* \
 x-amz-server-side-encryption-customer-*",
            name,
        ) && !(is_read && has(CACHE_CONDITIONS, name));
        return (!is_needed)
            .then_some(())
            .ok_or_else(|| s3_error!(InvalidArgument, "{name} has no value"));
    }
    check_value(name, value)
}

fn check_value(name: &str, value: &str) -> S3Result {
    let is_supported = match name {
        "x-amz-acl" => {
            has("private public-read bucket-owner-read bucket-owner-full-control", value)
        }
        // `s3s` reads an empty version id as none, and a number up to its first other character.
        "x-amz-copy-source" => !value.ends_with("?versionId="),
        "x-amz-if-match-size" | "x-amz-mp-object-size" => value.parse::<u64>().is_ok(),
        encryption::BY_GATEWAY => value == encryption::AES256,
        "x-amz-storage-class" => value == "STANDARD",
        // The third setting would have to make later ACLs fail.
        "x-amz-object-ownership" => has("ObjectWriter BucketOwnerPreferred", value),
        "x-amz-metadata-directive" | "x-amz-tagging-directive" => has("COPY REPLACE", value),
        "x-amz-object-annotation-directive" => has("COPY EXCLUDE", value),
        "x-amz-bucket-namespace" => value == "global",
        "x-amz-checksum-algorithm" | "x-amz-sdk-checksum-algorithm" => {
            Algorithm::named(value).is_some()
        }
        "x-amz-checksum-type" => has("COMPOSITE FULL_OBJECT", value),
        "x-amz-server-side-encryption-bucket-key-enabled" => value.eq_ignore_ascii_case("false"),
        _ => true,
    };
    is_supported.then_some(()).ok_or_else(|| unsupported_value(name))
}

fn check_parameter(name: &str, value: &str, is_read: bool) -> S3Result {
    match name {
        "encoding-type" if !value.is_empty() && !value.eq_ignore_ascii_case("url") => {
            Err(unsupported_value(name))
        }
        "versionId" if value.is_empty() && !is_read => {
            Err(s3_error!(InvalidArgument, "{name} has no value"))
        }
        _ => Ok(()),
    }
}

fn unsupported(name: &str, operation: &str) -> S3Error {
    let name = name.escape_debug();
    s3_error!(NotImplemented, "{name} is not supported on this request, which reads as {operation}")
}

fn unsupported_value(name: &str) -> S3Error {
    s3_error!(NotImplemented, "this value of {name} is not supported")
}
