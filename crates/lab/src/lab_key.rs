//! Files that were saved with SSE-C. Their receipts are for the ciphertext, so the lab's key turns
//! what the nodes hold into the file, and the file back into what a receipt can be checked against.

use std::fs::File;
use std::io::{self, Read};

use anyhow::{Context, Result, ensure};
use clap::Args;
use metadata::encryption::{Cipher, CustomerKey, encrypted_parts};
use protocol::Receipt;

#[derive(Args, Clone, Default)]
pub(super) struct LabKey {
    /// A file with the 32 bytes of the key that files were uploaded with, by SSE-C. It is not sent
    /// anywhere.
    // None by default, since most files need no key. Name it for those that do. See
    // journal/customer-keys.md.
    #[arg(long, value_name = "FILE", env = "LANTERNVAULT_SSE_C_KEY_FILE", value_parser = read_key)]
    sse_c_key_file: Option<CustomerKey>,
}

/// The ciphertext of a file on the disk.
pub(super) struct Encrypting(pub(super) File, pub(super) Cipher);

impl LabKey {
    /// For a command that would otherwise save files which need no key.
    pub(super) fn check_unset(&self) -> Result<()> {
        ensure!(
            self.sse_c_key_file.is_none(),
            "`put` cannot encrypt with SSE-C, and would save copies that need no key, so nothing \
             was sent: upload them with another tool, or leave out --sse-c-key-file and \
             LANTERNVAULT_SSE_C_KEY_FILE"
        );
        Ok(())
    }

    /// For a file's bytes from this offset on. `None` if the file needs no key.
    pub(super) fn cipher(&self, receipt: &Receipt, offset_bytes: u64) -> Result<Option<Cipher>> {
        let parts = encrypted_parts(&receipt.claim.entry.label);
        if parts.is_empty() {
            return Ok(None);
        }
        let key = self.sse_c_key_file.as_ref();
        let key = key.context("it was saved with SSE-C, so name its key with --sse-c-key-file")?;
        ensure!(parts.iter().all(|part| key.opens(part)), "it was saved with another SSE-C key");
        Ok(Some(Cipher::new(key, &parts, offset_bytes)))
    }
}

impl Read for Encrypting {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.0.read(bytes).inspect(|&count| self.1.apply(&mut bytes[..count]))
    }
}

fn read_key(path: &str) -> io::Result<CustomerKey> {
    crate::values::refuse_dash(path.as_ref()).map_err(io::Error::other)?;
    let mut bytes = Vec::new();
    File::open(path)?.take(33).read_to_end(&mut bytes)?;
    let wrong = |_| io::Error::other("a key's file has exactly its 32 bytes, with no encoding");
    bytes.try_into().map(CustomerKey).map_err(wrong)
}
