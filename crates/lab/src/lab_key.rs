//! Files that were saved with SSE-C. Their receipts are for the ciphertext, so the lab's key turns
//! what the nodes hold into the file, and the file back into what a receipt can be checked against.

use std::fs::File;
use std::io::{self, Read};

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::s3::{Encryption, S3};
use metadata::encryption::{Cipher, CustomerKey, encrypted_parts};
use metadata::names::Bucket;
use protocol::{Receipt, TenantId};

use super::Place;

#[derive(Args, Clone, Default)]
pub(super) struct LabKey {
    /// A file with the 32 bytes of your own key, for SSE-C. `put` sends it to the gateway, which
    /// encrypts with it. No other command sends it anywhere.
    // None by default, since most files need no key. Name it for those that do. See
    // journal/customer-keys.md.
    #[arg(long, value_name = "FILE", env = "LANTERNVAULT_SSE_C_KEY_FILE", value_parser = read_key)]
    sse_c_key_file: Option<CustomerKey>,
}

/// A file's bytes as they are saved, which is as ciphertext if there is a cipher.
pub(super) struct Encrypting<R>(pub(super) R, pub(super) Option<Cipher>);

impl LabKey {
    pub(super) fn is_named(&self) -> bool {
        self.sse_c_key_file.is_some()
    }

    /// Fails if others could read the key on its way to this gateway.
    pub(super) fn check_sendable(&self, s3: &S3) -> Result<()> {
        ensure!(
            !self.is_named() || s3.is_private(),
            "your SSE-C key would cross the network in the clear, so nothing was sent: use the \
             gateway's https address"
        );
        Ok(())
    }

    /// For an upload to this name. `None` if no key is named.
    pub(super) fn encryption(
        &self,
        tenant: Option<&TenantId>,
        file: &Place,
    ) -> Result<Option<Encryption>> {
        let Some(key) = &self.sse_c_key_file else { return Ok(None) };
        let tenant = tenant.context("the gateway does not say whose this access key is")?;
        let name = Bucket { tenant: tenant.name.clone(), name: file.bucket.clone() }.key(&file.key);
        Ok(Some(Encryption { key: key.0, etag_key: key.etag_key(&name) }))
    }

    /// Whether a version opens without the key that is named.
    pub(super) fn is_left_off(&self, receipt: &Receipt) -> bool {
        self.is_named() && encrypted_parts(&receipt.claim.entry.label).is_empty()
    }

    /// For a file's bytes from this offset on. `None` if the file needs no key.
    pub(super) fn cipher(&self, receipt: &Receipt, offset_bytes: u64) -> Result<Option<Cipher>> {
        Ok(self.ciphers(receipt)?(offset_bytes))
    }

    /// The same for any offset.
    pub(super) fn ciphers(&self, receipt: &Receipt) -> Result<impl Fn(u64) -> Option<Cipher>> {
        let (parts, mut needed) = (encrypted_parts(&receipt.claim.entry.label), None);
        if !parts.is_empty() {
            let key = self.sse_c_key_file.as_ref();
            let key =
                key.context("it was saved with SSE-C, so name its key with --sse-c-key-file")?;
            ensure!(parts.iter().all(|it| key.opens(it)), "it was saved with another SSE-C key");
            needed = Some(key);
        }
        Ok(move |offset_bytes| needed.map(|key| Cipher::new(key, &parts, offset_bytes)))
    }
}

impl<R: Read> Read for Encrypting<R> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(bytes)?;
        self.1.iter_mut().for_each(|cipher| cipher.apply(&mut bytes[..count]));
        Ok(count)
    }
}

fn read_key(path: &str) -> io::Result<CustomerKey> {
    crate::values::refuse_dash(path.as_ref()).map_err(io::Error::other)?;
    let mut bytes = Vec::new();
    File::open(path)?.take(33).read_to_end(&mut bytes)?;
    let wrong = |_| io::Error::other("a key's file has exactly its 32 bytes, with no encoding");
    bytes.try_into().map(CustomerKey).map_err(wrong)
}
