//! A few bytes that a server sends with each reply, and that the caller sends back with later calls.

use std::sync::OnceLock;

use futures::future::BoxFuture;
use hyper::HeaderMap;
use protocol::PublicKey;

const HEADER: &str = "lanternvault-cookie";

/// The cookies of one call.
pub struct Cookies {
    /// Sent with the request. An empty one only asks for the server's.
    pub sent: Vec<u8>,
    /// Set if the reply came with one.
    pub received: OnceLock<Vec<u8>>,
}

/// The server's side. It is consulted only for calls that come with a cookie.
pub trait CookieIssuer: Send + Sync {
    /// Whether the call may go ahead.
    fn accepts(&self, caller: PublicKey, cookie: Vec<u8>) -> BoxFuture<'_, bool>;

    /// The cookie for a reply that is ready.
    fn issue(&self) -> Option<Vec<u8>>;
}

pub(crate) fn read(headers: &HeaderMap) -> Option<Vec<u8>> {
    hex::decode(headers.get(HEADER)?).ok()
}

pub(crate) fn write(headers: &mut HeaderMap, cookie: &[u8]) {
    headers.insert(HEADER, hex::encode(cookie).try_into().expect("hex is a valid header value"));
}
