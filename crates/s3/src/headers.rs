//! The headers that are kept with a file, and those that describe it.

use std::time::{Duration, UNIX_EPOCH};

use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use hyper::http::Extensions;
use metadata::Headers;
use metadata::checksum::Checksum;
use s3s::dto::{ETag, Timestamp};
use s3s::{S3Result, s3_error};

use super::request::Sent;

const USER_PREFIX: &str = "x-amz-meta-";
/// It matters only to a website, which a gateway is not, so it is kept and no more.
pub(crate) const REDIRECT: &str = "x-amz-website-redirect-location";
pub(crate) const STANDARD: [&str; 6] = [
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
        use metadata::checksum::{Algorithm, Checksum};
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
pub(crate) use with_checksum;

pub(crate) fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    str::from_utf8(headers.get(name)?.as_bytes()).ok()
}

/// Whether a header is saved with its file.
pub(crate) fn is_kept(name: &str) -> bool {
    name.starts_with(USER_PREFIX) || name == REDIRECT || STANDARD.contains(&name)
}

/// The headers of a request that are saved with its file. As in S3, any text will do, even for a
/// date, and the values of a repeated one are joined.
pub(crate) fn to_keep(request: &Extensions) -> S3Result<Headers> {
    let (sent, mut kept) = (&Sent::of(request)?.headers, Headers::new());
    for name in sent.keys().map(HeaderName::as_str).filter(|name| is_kept(name)) {
        let values = sent.get_all(name).iter().map(|value| str::from_utf8(value.as_bytes()));
        let values: Result<Vec<_>, _> = values.collect();
        let mut value =
            values.map_err(|_| s3_error!(InvalidArgument, "{name} is not UTF-8"))?.join(",");
        if name == "content-encoding" && value.contains("aws-chunked") {
            let codings = value.split(',').map(str::trim).filter(|&one| one != "aws-chunked");
            value = codings.collect::<Vec<_>>().join(", ");
        }
        if name.starts_with(USER_PREFIX) || !value.is_empty() {
            kept.push((name.into(), value));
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
pub(crate) fn restore(kept: &Headers) -> HeaderMap {
    let parse = |(name, value): &(String, String)| {
        Some((HeaderName::try_from(name).ok()?, HeaderValue::from_bytes(value.as_bytes()).ok()?))
    };
    let mut headers: HeaderMap = kept.iter().filter_map(parse).collect();
    headers.entry("content-type").or_insert(HeaderValue::from_static("binary/octet-stream"));
    headers
}

pub(crate) fn checksum_type<T: From<String>>(checksum: Option<&Checksum>) -> Option<T> {
    checksum.map(|checksum| checksum.scheme().type_name().to_owned().into())
}

/// S3 gives times to the second, and clients compare those in listings with those in headers.
pub(crate) fn timestamp(ms: i64) -> Timestamp {
    exact_timestamp(ms.clamp(0, LAST_DATE_MS) / 1000 * 1000)
}

/// For the listing of versions, where a client has only times by which to order files and deletions.
pub(crate) fn exact_timestamp(ms: i64) -> Timestamp {
    (UNIX_EPOCH + Duration::from_millis(ms.clamp(0, LAST_DATE_MS).cast_unsigned())).into()
}

pub(crate) fn etag(text: impl Into<String>) -> Option<ETag> {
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
