//! The headers that are kept with a file, and those that describe it.

use std::time::{Duration, UNIX_EPOCH};

use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use s3s::dto::{ETag, Timestamp};
use s3s::{S3Result, s3_error};

use crate::checksum::Checksum;
use crate::metadata::Headers;

const USER_PREFIX: &str = "x-amz-meta-";
pub(super) const STANDARD: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];
/// S3's limit on a PUT's headers.
const MAX_KEPT_BYTES: usize = 8 << 10;
/// The end of the year 9999. `s3s` panics at any later time, which a damaged row may hold.
const LAST_DATE_MS: i64 = 253_402_300_799_999;

/// Fills in whichever of an `s3s` type's five checksum fields is the right one.
macro_rules! with_checksum {
    ($value:expr, $checksum:expr) => {{
        use crate::checksum::{Algorithm, Checksum};
        let (mut value, checksum): (_, Option<&Checksum>) = ($value, $checksum);
        let text = |one| checksum.filter(|it| it.algorithm == one).map(Checksum::to_string);
        value.checksum_crc32 = text(Algorithm::Crc32);
        value.checksum_crc32c = text(Algorithm::Crc32c);
        value.checksum_crc64nvme = text(Algorithm::Crc64Nvme);
        value.checksum_sha1 = text(Algorithm::Sha1);
        value.checksum_sha256 = text(Algorithm::Sha256);
        value
    }};
}
pub(super) use with_checksum;

pub(super) fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    str::from_utf8(headers.get(name)?.as_bytes()).ok()
}

/// The headers of a request that are saved with its file.
pub(super) fn to_keep(request: &HeaderMap) -> S3Result<Headers> {
    let mut kept = Headers::new();
    for (name, value) in request {
        let (name, mut value) = (name.as_str(), String::from_utf8_lossy(value.as_bytes()));
        if name == "content-encoding" && value.contains("aws-chunked") {
            let codings = value.split(',').map(str::trim).filter(|&one| one != "aws-chunked");
            value = codings.collect::<Vec<_>>().join(", ").into();
        }
        if name.starts_with(USER_PREFIX) || (STANDARD.contains(&name) && !value.is_empty()) {
            kept.push((name.into(), value.into()));
        }
    }
    if kept.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() > MAX_KEPT_BYTES {
        return Err(s3_error!(
            MetadataTooLarge,
            "a file's headers may take {MAX_KEPT_BYTES} bytes"
        ));
    }
    kept.sort_by(|one, other| one.0.cmp(&other.0));
    Ok(kept)
}

/// The kept headers, as they go back out.
pub(super) fn restore(kept: &Headers) -> HeaderMap {
    let parse = |(name, value): &(String, String)| {
        Some((HeaderName::try_from(name).ok()?, HeaderValue::from_bytes(value.as_bytes()).ok()?))
    };
    let mut headers: HeaderMap = kept.iter().filter_map(parse).collect();
    headers.entry("content-type").or_insert(HeaderValue::from_static("binary/octet-stream"));
    headers
}

pub(super) fn checksum_type<T: From<String>>(checksum: Option<&Checksum>) -> Option<T> {
    checksum.map(|checksum| checksum.scheme().type_name().to_owned().into())
}

/// S3 gives times to the second, and clients compare those in listings with those in headers.
pub(super) fn timestamp(ms: i64) -> Timestamp {
    exact_timestamp(ms.clamp(0, LAST_DATE_MS) / 1000 * 1000)
}

/// For the listing of versions, where a client has only times by which to order files and deletions.
pub(super) fn exact_timestamp(ms: i64) -> Timestamp {
    (UNIX_EPOCH + Duration::from_millis(ms.clamp(0, LAST_DATE_MS).cast_unsigned())).into()
}

pub(super) fn etag(text: impl Into<String>) -> Option<ETag> {
    Some(ETag::Strong(text.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_that_no_date_has_is_shown_as_the_nearest_date() {
        assert_eq!(timestamp(-1), timestamp(0));
        assert_eq!(timestamp(i64::MAX), timestamp(LAST_DATE_MS));
    }
}
