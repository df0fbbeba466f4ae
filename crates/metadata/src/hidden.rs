//! The checksums that clients put into an SSE-C file's user metadata, as rclone and s3cmd do. They
//! would confirm a guess at the plaintext, so they are kept encrypted under the lab's key.

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::Headers;
use crate::encryption::{CustomerKey, first_half};
use crate::names::Name;

const WORDS: [&str; 9] = ["md5", "sha", "crc", "blake", "sum", "hash", "digest", "etag", "s3cmd"];
/// It begins the name of each such header. No client's header can have a colon.
const MARK: &str = "hidden:";

impl CustomerKey {
    /// Encrypts the metadata whose name suggests a checksum. The salt follows from the value and the
    /// file's name, so that a retry is the same write, but equal files do not look alike.
    pub fn hide(&self, headers: &mut Headers, Name { bucket, key }: &Name) {
        for (name, value) in headers.iter_mut().filter(|(name, _)| may_be_checksum(name)) {
            let context = codec::encode(&(&bucket.tenant, &bucket.name, key, &*name, &*value));
            let salt = first_half(self.derive("metadata ", &context));
            let mut bytes = value.as_bytes().to_vec();
            self.apply(salt, 0, &mut bytes);
            *value = BASE64_STANDARD.encode([&salt[..], &bytes[..]].concat());
            name.insert_str(0, MARK);
        }
    }

    /// Undoes [`CustomerKey::hide`].
    pub fn reveal(&self, headers: &mut Headers) {
        let open = |(name, value): &(String, String)| -> Option<(String, String)> {
            let name = name.strip_prefix(MARK)?;
            let mut bytes = BASE64_STANDARD.decode(value).ok()?;
            let (salt, text) = bytes.split_first_chunk_mut::<16>()?;
            self.apply(*salt, 0, text);
            Some((name.into(), String::from_utf8(text.to_vec()).ok()?))
        };
        for header in headers {
            if let Some(opened) = open(header) {
                *header = opened;
            }
        }
    }
}

fn may_be_checksum(name: &str) -> bool {
    name.strip_prefix("x-amz-meta-").is_some_and(|name| WORDS.iter().any(|it| name.contains(it)))
}
