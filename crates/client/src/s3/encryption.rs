//! Uploads under a lab's own key: S3's SSE-C. The gateway encrypts them as they arrive.

use std::net::IpAddr;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use md5::{Digest, Md5};

use super::S3;

/// A lab's key, as an upload to one name needs it.
#[derive(Clone, Copy)]
pub struct Encryption {
    /// It goes to the gateway with the bytes.
    pub key: [u8; 32],
    /// A part's ETag is not its MD5, but the first half of its BLAKE3 hash under this key.
    pub etag_key: [u8; 32],
}

impl Encryption {
    pub(super) fn headers<'h>(&self) -> [(&'h str, String); 3] {
        [
            ("x-amz-server-side-encryption-customer-algorithm", "AES256".into()),
            ("x-amz-server-side-encryption-customer-key", BASE64.encode(self.key)),
            ("x-amz-server-side-encryption-customer-key-md5", BASE64.encode(Md5::digest(self.key))),
        ]
    }
}

impl S3 {
    /// Whether requests are encrypted on their way, or do not leave this machine.
    pub fn is_private(&self) -> bool {
        let host = self.endpoint.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let is_local = host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback());
        self.endpoint.scheme() == "https" || is_local
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::s3::Credentials;

    #[test]
    fn plain_http_is_private_only_on_this_machine() {
        let is_private = |url| S3::new(url, Credentials::new("", "")).unwrap().is_private();
        assert!(
            ["http://127.0.0.1:9", "http://[::1]", "http://localhost"].into_iter().all(is_private)
        );
        assert!(!["http://192.0.2.1", "http://localhost.example"].into_iter().any(is_private));
    }
}
