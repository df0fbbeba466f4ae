//! XML and JSON are held whole, on the way in and on the way out, so each tenant has a ration of
//! memory for them. A request waits for its part before any of its body is read.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use hyper::HeaderMap;
use hyper::http::Extensions;
use s3s::access::{S3Access, S3AccessContext};
use s3s::{HttpResponse, S3Result, s3_error};
use tokio::sync::OwnedSemaphorePermit;

use super::{Api, MAX_XML_BYTES, headers};

/// One request's part of the ration, if it needs any.
#[derive(Clone, Default)]
pub(super) struct Room(Arc<OnceLock<OwnedSemaphorePermit>>);

struct Unsent {
    document: Bytes,
    _room: Room,
}

#[async_trait::async_trait]
impl S3Access for Api {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result {
        let unsigned = || s3_error!(AccessDenied, "sign this request");
        let tenant = self.holder(&request.credentials().ok_or_else(unsigned)?.access_key)?.0;
        let size_bytes = match request.s3_op().name() {
            "PutObject" | "UploadPart" => 0,
            name if name.starts_with("List") => MAX_XML_BYTES as u64,
            _ => body_bytes(request.headers()),
        };
        self.make_room(&tenant, size_bytes, request.extensions_mut()).await;
        Ok(())
    }
}

impl Api {
    pub(super) async fn make_room(&self, tenant: &str, size_bytes: u64, request: &Extensions) {
        if let Some(Room(room)) = request.get().filter(|_| size_bytes > 0) {
            _ = room.set(self.documents.take(tenant, size_bytes).await);
        }
    }
}

impl Room {
    /// Keeps the room until the client has taken the answer.
    pub(super) fn keep_for(self, response: &mut HttpResponse) {
        if let Some(document) = self.0.get().and_then(|_| response.body().bytes()) {
            *response.body_mut() = Bytes::from_owner(Unsent { document, _room: self }).into();
        }
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.document
    }
}

/// The most that a request's body can have.
fn body_bytes(headers: &HeaderMap) -> u64 {
    let length = headers::text(headers, "content-length").and_then(|text| text.parse().ok());
    if headers.contains_key("transfer-encoding") { u64::MAX } else { length.unwrap_or(0) }
}
