//! XML and JSON are held whole, on the way in and on the way out, so each tenant has a ration of
//! memory for them. A request waits for its part before any of its body is read.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use daemon::lock;
use hyper::HeaderMap;
use hyper::http::Extensions;
use s3s::{HttpResponse, S3Result};

use super::rations::Ration;
use super::visit::Caller;
use super::{Api, MAX_XML_BYTES, headers};

/// How much more than its text a document can take once it is parsed. `<Part/>` is the worst.
const EXPANSION: u64 = 64;

/// One request's part of the ration, if it needs any.
#[derive(Clone, Default)]
pub(crate) struct Room(Arc<Mutex<Option<Ration>>>);

struct Unsent {
    document: Bytes,
    _room: Room,
}

/// The most memory that an operation's document can take.
pub(crate) fn size_bytes(operation: &str, headers: &HeaderMap) -> u64 {
    match operation {
        "PutObject" | "UploadPart" => 0,
        name if name.starts_with("List") => MAX_XML_BYTES as u64,
        _ => body_bytes(headers).saturating_mul(EXPANSION),
    }
}

impl Api {
    pub(crate) async fn make_room(
        &self,
        caller: &Caller,
        size_bytes: u64,
        request: &Extensions,
    ) -> S3Result {
        if let Some(Room(room)) = request.get().filter(|_| size_bytes > 0) {
            let ration = self.documents.take(caller, size_bytes).await;
            lock(room).get_or_insert(ration);
            self.store.accounts.check_authority(&caller.authority)?;
        }
        Ok(())
    }
}

impl Room {
    /// Gives back what this answer does not need. It may wait a round trip for the verifiers.
    pub(crate) fn fit(&self, response: &HttpResponse) {
        if let Some((ration, document)) = lock(&self.0).as_mut().zip(response.body().bytes()) {
            // It may yet be written out once more.
            ration.shrink_to(2 * document.len() as u64);
        }
    }

    /// Keeps the room until the client has taken the answer.
    pub(crate) fn keep_for(self, response: &mut HttpResponse) {
        if let Some(document) = response.body().bytes().filter(|_| lock(&self.0).is_some()) {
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
