//! Files that only a lab's own key opens: S3's SSE-C. `docs/design/files.md` has the format.
//!
//! A body is encrypted as it arrives, and all that follows takes the ciphertext for the file. So the
//! spool, the read cache, receipts and rescues need no key, and hold nothing that they could leak.

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use aws_lc_rs::{constant_time, hmac};
use protocol::Label;
use serde::{Deserialize, Serialize};

use crate::checksum::Checksum;
use crate::names::Name;
use crate::{File, Kind, Metadata};

const BLOCK_BYTES: usize = 16;

/// A lab's key. It is never saved, and cannot be printed.
#[derive(Clone, PartialEq, Eq)]
pub struct CustomerKey(pub [u8; 32]);

/// Bytes that were encrypted in one go: a whole file, or one part of a multipart upload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedPart {
    pub size_bytes: u64,
    /// Random for each sending, so that no key stream is used twice.
    pub salt: [u8; 16],
    /// Tells the right key from a wrong one.
    pub check: [u8; 16],
}

/// Encrypts or decrypts a file's bytes in order, from some offset on.
pub struct Cipher {
    key: CustomerKey,
    /// Those that remain, the last first.
    parts: Vec<EncryptedPart>,
    offset_bytes: u64,
}

/// Encrypts a new part, and works out its ETag.
pub struct Encryptor {
    part: EncryptedPart,
    cipher: Cipher,
    hasher: blake3::Hasher,
}

impl CustomerKey {
    /// An empty part, with a new salt.
    pub fn new_part(&self) -> EncryptedPart {
        let salt = rand::random();
        EncryptedPart { size_bytes: 0, salt, check: self.check_for(salt) }
    }

    pub fn opens(&self, part: &EncryptedPart) -> bool {
        constant_time::verify_slices_are_equal(&self.check_for(part.salt), &part.check).is_ok()
    }

    /// Hides a checksum of the plaintext, which would confirm a guess at it, or shows one that was
    /// hidden. Equal ETags mean equal bytes, so a mask never hides two values.
    pub fn mask(&self, checksum: &mut Option<Checksum>, etag: &str, number: usize) {
        if let Some(checksum) = checksum {
            let (algorithm, kind) = (checksum.algorithm.name(), checksum.scheme().type_name());
            let context = format!("{etag} {number} {algorithm} {kind}");
            checksum.xor(&self.derive("mask ", context.as_bytes()));
        }
    }

    /// The same for all of a file's checksums.
    pub fn mask_all(&self, file: &mut File) {
        let parts = file.parts.iter_mut().map(|part| &mut part.checksum);
        for (number, checksum) in [&mut file.checksum].into_iter().chain(parts).enumerate() {
            self.mask(checksum, &file.etag, number);
        }
    }

    /// The key of the hash that gives ETags to the bytes that are saved under this name.
    pub fn etag_key(&self, Name { bucket, key }: &Name) -> [u8; 32] {
        self.derive("etag ", format!("{}/{}/{key}", bucket.tenant, bucket.name).as_bytes())
    }

    fn check_for(&self, salt: [u8; 16]) -> [u8; 16] {
        first_half(self.derive("check ", &salt))
    }

    pub(crate) fn derive(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &self.0);
        let tag = hmac::sign(&key, &[purpose.as_bytes(), context].concat());
        tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    pub(crate) fn apply(&self, salt: [u8; 16], offset_bytes: u64, bytes: &mut [u8]) {
        let key = UnboundCipherKey::new(&AES_256, &self.derive("data ", &salt));
        let key = key.and_then(EncryptingKey::ctr).expect("AES-256 takes 32 bytes");
        let from_block = |block: u64, bytes: &mut [u8]| {
            let counter = EncryptionContext::Iv128(u128::from(block).to_be_bytes().into());
            key.less_safe_encrypt(bytes, counter).expect("CTR takes any length");
        };
        // The library can start only on a block.
        let (block, skipped) =
            (offset_bytes / BLOCK_BYTES as u64, offset_bytes as usize % BLOCK_BYTES);
        let (head, rest) = bytes.split_at_mut(bytes.len().min(BLOCK_BYTES - skipped));
        let mut stream = [0; BLOCK_BYTES];
        from_block(block, &mut stream);
        head.iter_mut().zip(&stream[skipped..]).for_each(|(byte, pad)| *byte ^= pad);
        from_block(block + 1, rest);
    }
}

impl Cipher {
    /// The key must [open](CustomerKey::opens) these parts.
    pub fn new(key: &CustomerKey, parts: &[EncryptedPart], offset_bytes: u64) -> Self {
        Self { key: key.clone(), parts: parts.iter().rev().copied().collect(), offset_bytes }
    }

    /// Any bytes beyond the file's end are left as they are.
    pub fn apply(&mut self, mut bytes: &mut [u8]) {
        while let Some(part) = self.parts.last().filter(|_| !bytes.is_empty()) {
            if self.offset_bytes >= part.size_bytes {
                self.offset_bytes -= part.size_bytes;
                self.parts.pop();
                continue;
            }
            let count = (part.size_bytes - self.offset_bytes).min(bytes.len() as u64);
            let (these, rest) = bytes.split_at_mut(count as usize);
            self.key.apply(part.salt, self.offset_bytes, these);
            (self.offset_bytes, bytes) = (self.offset_bytes + count, rest);
        }
    }

    /// Like [`Cipher::apply`], for bytes that others may share.
    pub fn applied_to(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut bytes = bytes.to_vec();
        self.apply(&mut bytes);
        bytes
    }
}

impl Encryptor {
    pub fn new(key: &CustomerKey, name: &Name) -> Box<Self> {
        let part = key.new_part();
        let cipher = Cipher::new(key, &[EncryptedPart { size_bytes: u64::MAX, ..part }], 0);
        let hasher = blake3::Hasher::new_keyed(&key.etag_key(name));
        Box::new(Self { part, cipher, hasher })
    }

    pub fn encrypt(&mut self, plaintext: &[u8]) -> Vec<u8> {
        self.hasher.update(plaintext);
        self.cipher.applied_to(plaintext)
    }

    /// The part, and its ETag. A retry has the same ETag, although it has other ciphertext.
    pub fn finish(self) -> (EncryptedPart, [u8; 16]) {
        let part = EncryptedPart { size_bytes: self.hasher.count(), ..self.part };
        (part, first_half(self.hasher.finalize().into()))
    }
}

/// How the file with this label was encrypted. It is empty for a file that needs no key.
pub fn encrypted_parts(label: &Label) -> Vec<EncryptedPart> {
    match Metadata::of(label) {
        Ok(Metadata { kind: Kind::File(file), .. }) => file.encryption,
        _ => Vec::new(),
    }
}

pub(crate) fn first_half(bytes: [u8; 32]) -> [u8; 16] {
    std::array::from_fn(|index| bytes[index])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::names::Bucket;

    const KEY: CustomerKey = CustomerKey([1; 32]);

    fn encrypt(key: &CustomerKey, name: &str, bytes: &[u8]) -> (Vec<u8>, EncryptedPart, [u8; 16]) {
        let name = Bucket { tenant: "lab".into(), name: "runs".into() }.key(name);
        let mut encryptor = Encryptor::new(key, &name);
        let ciphertext = bytes.chunks(7).flat_map(|chunk| encryptor.encrypt(chunk)).collect();
        let (part, etag) = encryptor.finish();
        (ciphertext, part, etag)
    }

    /// The expected values are OpenSSL's.
    #[test]
    fn the_format_never_changes() {
        let part = EncryptedPart { size_bytes: 40, salt: [2; 16], check: KEY.check_for([2; 16]) };
        assert_eq!(hex::encode(part.check), "239ab48b019968cf16442c7cde53be77");
        assert_eq!(
            hex::encode(Cipher::new(&KEY, &[part], 0).applied_to(&[0; 40])),
            "1e8abecc4b67ac5f386967b1d26b73c40af2bbaee6e8e3b4f58087c088b9218038aaa58994683345"
        );
    }

    #[test]
    fn every_range_of_a_file_in_parts_decrypts() {
        let plaintext = Vec::from_iter(0..70);
        let parts = [0..33, 33..33, 33..70].map(|range| encrypt(&KEY, "f", &plaintext[range]));
        let ciphertext = Vec::from_iter(parts.iter().flat_map(|it| it.0.clone()));
        let parts = parts.map(|it| it.1);
        for (start, end) in (0..=70).flat_map(|start| (start..=70).map(move |end| (start, end))) {
            let mut cipher = Cipher::new(&KEY, &parts, start as u64);
            assert_eq!(cipher.applied_to(&ciphertext[start..end]), plaintext[start..end]);
        }
    }

    #[test]
    fn only_a_retry_has_the_same_etag_and_none_has_the_same_ciphertext() {
        let (other, (ciphertext, part, etag)) =
            (CustomerKey([2; 32]), encrypt(&KEY, "f", &[0; 20]));
        let retry = encrypt(&KEY, "f", &[0; 20]);
        assert!(retry.2 == etag && retry.0 != ciphertext);
        for (key, name, byte) in [(&other, "f", 0), (&KEY, "g", 0), (&KEY, "f", 1)] {
            assert_ne!(encrypt(key, name, &[byte; 20]).2, etag);
        }
        assert!(KEY.opens(&part) && !other.opens(&part));
    }
}
