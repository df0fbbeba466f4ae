//! Where the responses that `s3s` writes are not what S3's would be.

use bytes::Bytes;
use hyper::StatusCode;
use hyper::header::{
    CONTENT_RANGE, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HeaderValue, X_CONTENT_TYPE_OPTIONS,
};
use s3s::HttpResponse;

use super::xml::is_illegal;

/// Marks GetObjectAttributes, the one answer in which an ETag has no quotes.
#[derive(Clone)]
pub(super) struct BareEtag;

pub(super) fn mend(response: &mut HttpResponse, id: u64) {
    // `s3s` knows that a GET can be partial, but not that a HEAD can.
    if response.status() == StatusCode::OK && response.headers().contains_key(CONTENT_RANGE) {
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    if response.extensions().get::<BareEtag>().is_some() {
        edit(response, |xml| xml.replace("<ETag>\"", "<ETag>").replace("\"</ETag>", "</ETag>"));
    }
    // Anyone's file may be a page, and all files share one origin with the gateway's own page.
    let headers = response.headers_mut();
    headers.entry(CONTENT_SECURITY_POLICY).or_insert(HeaderValue::from_static("sandbox"));
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response.headers_mut().insert("x-amz-request-id", HeaderValue::from(id));
    if !response.status().is_success() {
        edit(response, |xml| {
            tracing::debug!(id, xml, "answered with an error");
            xml.replace("</Error>", &format!("<RequestId>{id}</RequestId></Error>"))
        });
    }
}

/// Writes control characters as references, as S3 does. A parser reads a bare carriage return as a
/// line feed, which would rename a key. Lenient parsers read the others exactly, and strict ones
/// fail, which is rclone's cue to ask for URL-encoded keys: a refusal would lose it the listing.
/// A file's own bytes are a stream, and so are never edited.
pub(super) fn escape_controls(response: &mut HttpResponse) {
    let is_control = |it| it == '\r' || is_illegal(it);
    let is_xml = response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/xml");
    let has_any = |xml: Bytes| str::from_utf8(&xml).is_ok_and(|xml| xml.contains(is_control));
    if is_xml && response.body().bytes().is_some_and(has_any) {
        edit(response, |xml| {
            let mut escaped = String::with_capacity(xml.len());
            for it in xml.chars() {
                match is_control(it) {
                    true => escaped += &format!("&#{};", u32::from(it)),
                    false => escaped.push(it),
                }
            }
            escaped
        });
    }
}

/// Gives a message to an error that has none. `s3s` raises several such.
pub(super) fn explain(mut response: HttpResponse) -> HttpResponse {
    if !response.status().is_success() {
        edit(&mut response, |xml| match xml.split_once("</Code>") {
            Some((head, tail)) if !tail.starts_with("<Message>") => {
                let code = head.rsplit_once("<Code>").map_or("", |(_, code)| code);
                format!("{head}</Code><Message>{}</Message>{tail}", message_for(code))
            }
            _ => xml.into(),
        });
    }
    response
}

fn message_for(code: &str) -> &'static str {
    match code {
        "SignatureDoesNotMatch" => {
            "the signature does not match the request: check the secret access key, and that \
             nothing changed the request on its way"
        }
        "InvalidBucketName" => {
            "a bucket's name is 3 to 63 lower-case letters, digits, dots and hyphens, and begins \
             and ends with a letter or a digit"
        }
        "KeyTooLongError" => "a key is at most 1024 bytes",
        "InvalidURI" => "the path must be /bucket/key, in percent-encoded UTF-8",
        "MalformedXML" => "the body is not the XML that this call takes",
        "IncompleteBody" => "the body is not as long as it was said to be",
        "MissingContentLength" => "send a Content-Length",
        "MethodNotAllowed" => "this method does not apply to this path",
        "InternalError" => "the gateway failed, and a write may or may not be saved; try again",
        _ => "the request is not a valid S3 request: check its path, parameters and headers",
    }
}

fn edit(response: &mut HttpResponse, change: impl FnOnce(&str) -> String) {
    if let Some(xml) = response.body().bytes() {
        *response.body_mut() = change(&String::from_utf8_lossy(&xml)).into();
    }
}
