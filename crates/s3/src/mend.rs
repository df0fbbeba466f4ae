//! Where the responses that `s3s` writes are not what S3's would be.

use hyper::header::{
    CONTENT_RANGE, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HeaderValue, X_CONTENT_TYPE_OPTIONS,
};
use hyper::{Request, StatusCode, Uri};
use s3s::HttpResponse;

use super::fixed::REGION;
use super::headers::text;
use super::{additions, layout};

/// In an answer's extensions, the status that it is to have. `s3s` would choose one by itself.
#[derive(Clone)]
pub(crate) struct Status(pub(crate) StatusCode);

/// What an error says about its request.
pub(crate) struct Asked {
    id: u64,
    /// `None` for a copy, where either of two names may be at fault.
    uri: Option<Uri>,
}

/// For an answer that comes from `s3s`. A file's own bytes are a stream, and so are never edited.
pub(crate) fn lay_out(response: &mut HttpResponse) {
    if let Some(Status(status)) = response.extensions_mut().remove() {
        *response.status_mut() = status;
    }
    if response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/xml") {
        edit(response, layout::as_s3);
    }
}

/// Adds the headers that every response has.
pub(crate) fn mend(response: &mut HttpResponse, id: u64) {
    // Anyone's file may be a page, and all files share one origin with the gateway's own page.
    let headers = response.headers_mut();
    headers.entry(CONTENT_SECURITY_POLICY).or_insert(HeaderValue::from_static("sandbox"));
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.insert("x-amz-request-id", HeaderValue::from(id));
    // Clients look for this in any answer about a bucket, even a refusal.
    headers.insert("x-amz-bucket-region", HeaderValue::from_static(REGION));
}

impl Asked {
    pub(crate) fn of<B>(request: &Request<B>, id: u64) -> Self {
        let is_copy = request.headers().contains_key("x-amz-copy-source");
        Self { id, uri: (!is_copy).then(|| request.uri().clone()) }
    }

    /// Gives an error a message if it has none, and the other elements that clients read in it.
    pub(crate) fn explain(&self, mut response: HttpResponse) -> HttpResponse {
        if response.status().as_u16() < 400 {
            return response;
        }
        let path = self.uri.as_ref().and_then(|uri| additions::path(uri).ok());
        let range = text(response.headers(), CONTENT_RANGE.as_str()).map(str::to_owned);
        edit(&mut response, |xml| {
            let mut xml = xml.strip_suffix("</Error>")?.to_owned();
            let code = xml.split_once("<Code>")?.1.split_once('<')?.0;
            let message = (!xml.contains("<Message>")).then(|| message_for(code));
            let detail = match code {
                "NoSuchKey" | "NoSuchVersion" => {
                    ("Key", path.as_ref().and_then(|path| path.get_object_key()))
                }
                "NoSuchBucket" | "BucketNotEmpty" => {
                    ("BucketName", path.as_ref().and_then(|path| path.get_bucket_name()))
                }
                "InvalidRange" => {
                    ("ActualObjectSize", range.as_ref().and_then(|it| it.strip_prefix("bytes */")))
                }
                "AuthorizationHeaderMalformed" => ("Region", Some(REGION)),
                _ => ("", None),
            };
            let id = self.id.to_string();
            for (name, value) in [("Message", message), detail, ("RequestId", Some(&id))] {
                // A strict parser would lose the code over a character that XML cannot carry.
                if let Some(value) = value.filter(|it| !it.contains(super::xml::is_illegal)) {
                    xml.extend(["<", name, ">"]);
                    layout::escape(&quick_xml::escape::escape(value), &mut xml);
                    xml.extend(["</", name, ">"]);
                }
            }
            tracing::debug!(id = self.id, xml, "answered with an error");
            Some(xml + "</Error>")
        });
        response
    }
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

pub(crate) fn edit(response: &mut HttpResponse, change: impl FnOnce(&str) -> Option<String>) {
    if let Some(xml) = response.body().bytes().and_then(|xml| change(str::from_utf8(&xml).ok()?)) {
        *response.body_mut() = xml.into();
    }
}
