//! `get` to standard output. What is written cannot be taken back, so each piece is checked first.

use std::pin::pin;

use anyhow::{Context, Result};
use bytes::{Bytes, BytesMut};
use client::DataCheck;
use futures::{Stream, TryStreamExt};
use metadata::encryption::Cipher;
use protocol::Receipt;
use tokio::io::{AsyncWriteExt, stdout};

use super::contents::other_bytes;
use super::lab_key::LabKey;
use super::progress::Share;

pub(super) const CANNOT_WRITE: &str = "cannot write to standard output";
const FAILS: &str = "what arrived fails its check, so the output is incomplete; try again";

/// Checks a file's bytes against one receipt.
struct Check<'a> {
    data: DataCheck<'a>,
    cipher: Option<Cipher>,
    complaint: String,
}

impl<'a> Check<'a> {
    fn new(receipt: &'a Receipt, key: &LabKey, complaint: String) -> Result<Self> {
        Ok(Self { data: DataCheck::new(receipt)?, cipher: key.cipher(receipt, 0)?, complaint })
    }

    /// Returns how many of the last bytes have not been checked yet.
    fn update(&mut self, plaintext: &[u8]) -> Result<usize> {
        let ciphertext = self.cipher.as_mut().map(|it| it.applied_to(plaintext));
        let updated = self.data.update(ciphertext.as_deref().unwrap_or(plaintext));
        updated.with_context(|| self.complaint.clone()).map(|()| self.data.unchecked_bytes())
    }
}

/// Writes the file of `receipt`, whose saved bytes are `arriving`. They must be those of `own` too.
/// Both receipts must have been verified.
pub(super) async fn write_checked(
    receipt: &Receipt,
    own: Option<&Receipt>,
    arriving: impl Stream<Item = Result<Bytes>>,
    key: &LabKey,
    share: &Share<'_>,
) -> Result<()> {
    let mut checks = vec![Check::new(receipt, key, FAILS.into())?];
    if let Some(own) = own {
        let complaint = other_bytes(own, receipt);
        checks.push(Check::new(own, key, complaint.clone()).context(complaint)?);
    }
    let (mut arriving, mut cipher) = (pin!(arriving), key.cipher(receipt, 0)?);
    let (mut held, mut arrived_bytes) = (BytesMut::new(), 0);
    while let Some(chunk) = arriving.try_next().await? {
        let start = held.len();
        held.extend_from_slice(&chunk);
        cipher.iter_mut().for_each(|it| it.apply(&mut held[start..]));
        let mut unchecked_bytes = 0;
        for check in &mut checks {
            unchecked_bytes = check.update(&held[start..])?.max(unchecked_bytes);
        }
        arrived_bytes += chunk.len() as u64;
        share.reach(arrived_bytes);
        // The end waits for the checks of the whole, so that a file which fails them is never whole.
        if arrived_bytes < receipt.claim.entry.size_bytes() {
            write(&held.split_to(held.len() - unchecked_bytes)).await?;
        }
    }
    checks.into_iter().try_for_each(|it| it.data.finish().context(it.complaint))?;
    write(&held).await
}

async fn write(bytes: &[u8]) -> Result<()> {
    if bytes.is_empty() {
        return Ok(());
    }
    let mut stdout = stdout();
    stdout.write_all(bytes).await.context(CANNOT_WRITE)?;
    stdout.flush().await.context(CANNOT_WRITE)
}
