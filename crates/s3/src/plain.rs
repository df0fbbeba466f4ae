//! The form of a request that `s3s` parses, once [its signature is checked](super::signed). Each
//! value that S3 takes is rewritten as one that means the same to `s3s`. What we read for ourselves
//! is left out. A value that has no clear meaning is passed on as it is, and so is refused.

use std::borrow::Cow;

use bytes::Bytes;
use http_body_util::StreamBody;
use hyper::body::Frame;
use hyper::header::HeaderValue;
use hyper::{HeaderMap, Method, Uri};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::fmt::rfc2822::{DateTimeParser, DateTimePrinter};
use jiff::tz::TimeZone;
use percent_encoding::{CONTROLS, percent_encode};
use s3s::dto::{ETagCondition, Range};
use s3s::{Body, S3Result, StdError, s3_error};

use super::MAX_XML_BYTES;
use super::headers::{is_kept, text};
use super::request::parameter;

pub(crate) fn uri(sent: &Uri) -> S3Result<Uri> {
    let Some(query) = sent.query() else { return Ok(sent.clone()) };
    let plain = query.split('&').filter_map(|pair| {
        let (name, value) = form_urlencoded::parse(pair.as_bytes()).next()?;
        match &*name {
            "X-Amz-Signature" | "Signature" => None,
            _ if name.starts_with("response-") => None,
            "max-keys" | "max-uploads" | "max-parts" | "max-buckets" | "part-number-marker"
            | "encoding-type" | "fetch-owner" => {
                (!value.is_empty()).then(|| pair.to_ascii_lowercase().into())
            }
            _ => Some(Cow::from(pair)),
        }
    });
    let plain = format!("{}?{}", sent.path(), Vec::from_iter(plain).join("&"));
    plain.try_into().map_err(|_| s3_error!(InvalidURI))
}

pub(crate) fn headers(method: &Method, sent: &HeaderMap) -> HeaderMap {
    let mut plain = HeaderMap::with_capacity(sent.len());
    for (name, value) in sent {
        let Ok(value_text) = str::from_utf8(value.as_bytes()) else {
            plain.extend((!is_kept(name.as_str())).then(|| (name.clone(), value.clone())));
            continue;
        };
        let rewritten = match name.as_str() {
            name if name == "authorization" || is_kept(name) => continue,
            _ if value.is_empty() => continue,
            "x-amz-copy-source" => copy_source(sent),
            // HTTP has a server ignore these two if it cannot read them, and send the whole file.
            "range" => match range(value_text) {
                None => continue,
                range => range,
            },
            "if-modified-since" if method.is_safe() && date(value_text).is_none() => continue,
            name if name.ends_with("modified-since") || name.ends_with("modified-time") => {
                date(value_text).and_then(http_date)
            }
            name if name.ends_with("-match")
                && method.is_safe()
                && value_text.parse::<ETagCondition>().is_err() =>
            {
                Some(format!("\"{value_text}\""))
            }
            _ => None,
        };
        let rewritten = rewritten.and_then(|it| HeaderValue::try_from(it).ok());
        plain.append(name, rewritten.unwrap_or_else(|| value.clone()));
    }
    plain
}

/// The source of a copy. S3 decodes it as it would a form, so a `+` is a space.
pub(crate) fn copy_source(sent: &HeaderMap) -> Option<String> {
    let source = text(sent, "x-amz-copy-source")?;
    Some(percent_encode(source.as_bytes(), CONTROLS).to_string().replace('+', "%20"))
}

/// `None` unless it is one range of bytes. Some clients give a huge end for "all the rest".
fn range(text: &str) -> Option<String> {
    let text = text.replace([' ', '\t'], "").to_ascii_lowercase();
    let (first, last) = text.strip_prefix("bytes=")?.split_once('-')?;
    let clamp = |number: &str| match number.parse::<i64>() {
        Err(error) if *error.kind() == std::num::IntErrorKind::PosOverflow => i64::MAX.to_string(),
        _ => number.to_owned(),
    };
    let range = format!("bytes={}-{}", clamp(first), clamp(last));
    (range != "bytes=-" && Range::parse(&range).is_ok()).then_some(range)
}

/// Takes HTTP's three forms of a date, with any zone, and ISO 8601.
pub(crate) fn date(text: &str) -> Option<Timestamp> {
    let obsolete = ["%A, %d-%b-%y %T GMT", "%a %b %e %T %Y"].into_iter();
    let mut obsolete = obsolete.filter_map(|form| DateTime::strptime(form, text).ok());
    let usual = DateTimeParser::new().relaxed_weekday(true).parse_timestamp(text);
    let found = usual.or_else(|_| text.parse()).ok();
    found.or_else(|| TimeZone::UTC.to_timestamp(obsolete.next()?).ok())
}

pub(crate) fn http_date(time: Timestamp) -> Option<String> {
    DateTimePrinter::new().timestamp_to_rfc9110_string(&time).ok()
}

/// Rewrites the documents that clients write in many ways. This reads none of the body, since the
/// request has yet to be let in.
pub(super) fn body(method: &Method, uri: &Uri, mut sent: Body) -> Body {
    let has = |name| parameter(uri, name).is_some();
    let is_document = (method == Method::POST && (has("delete") || has("uploadId")))
        || (method == Method::PUT && has("tagging"));
    if !is_document {
        return sent;
    }
    let stream = futures::stream::once(async move {
        let bytes = sent.store_all_limited(MAX_XML_BYTES).await?;
        let plain = str::from_utf8(&bytes).ok().map(document);
        Ok::<_, StdError>(Frame::data(plain.map_or(bytes, Bytes::from)))
    });
    Body::http_body_unsync(StreamBody::new(stream))
}

/// The result is padded to the length that was sent, which `s3s` checks.
fn document(xml: &str) -> String {
    let synonyms = [
        ("<CompletedMultipartUpload", "<CompleteMultipartUpload"),
        ("</CompletedMultipartUpload", "</CompleteMultipartUpload"),
        ("<Quiet>True<", "<Quiet>true<"),
        ("<Quiet>False<", "<Quiet>false<"),
    ];
    let plain = synonyms.iter().fold(resolve_references(xml), |xml, it| xml.replace(it.0, it.1));
    let padding = " ".repeat(xml.len().saturating_sub(plain.len()));
    plain + &padding
}

/// `s3s` refuses a reference to a control character, or to one beyond U+FFFF such as an emoji, but
/// takes the character itself.
fn resolve_references(xml: &str) -> String {
    let mut pieces = xml.split("&#");
    let mut plain = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let resolved = piece.split_once(';').and_then(|(number, rest)| {
            let (digits, radix) = number.strip_prefix('x').map_or((number, 10), |hex| (hex, 16));
            let character = char::from_u32(u32::from_str_radix(digits, radix).ok()?)?;
            (!(' '..='\u{fffd}').contains(&character)).then_some((character, rest))
        });
        match resolved {
            Some((character, rest)) => {
                plain.push(character);
                plain += rest;
            }
            None => plain.extend(["&#", piece]),
        }
    }
    plain
}
