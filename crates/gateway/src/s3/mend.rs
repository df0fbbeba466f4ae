//! Where the responses that `s3s` writes are not what S3's would be.

use hyper::StatusCode;
use hyper::header::{CONTENT_RANGE, HeaderValue};
use s3s::HttpResponse;

/// Marks GetObjectAttributes, the one answer in which an ETag has no quotes.
#[derive(Clone)]
pub(super) struct BareEtag;

pub(super) fn mend(response: &mut HttpResponse) {
    // `s3s` knows that a GET can be partial, but not that a HEAD can.
    if response.status() == StatusCode::OK && response.headers().contains_key(CONTENT_RANGE) {
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    if response.extensions().get::<BareEtag>().is_some() {
        edit(response, |xml| xml.replace("<ETag>\"", "<ETag>").replace("\"</ETag>", "</ETag>"));
    }
    let id = rand::random::<u64>();
    response.headers_mut().insert("x-amz-request-id", HeaderValue::from(id));
    if !response.status().is_success() {
        edit(response, |xml| {
            tracing::debug!(id, xml, "answered with an error");
            xml.replace("</Error>", &format!("<RequestId>{id}</RequestId></Error>"))
        });
    }
}

fn edit(response: &mut HttpResponse, change: impl FnOnce(&str) -> String) {
    if let Some(xml) = response.body().bytes() {
        *response.body_mut() = change(&String::from_utf8_lossy(&xml)).into();
    }
}
