//! Moving a file to new sectors under its own serial, which keeps its place in the order and charges
//! nobody.

use std::sync::Arc;

use archive::Draft;
use catalogue::Term;
use futures::TryStreamExt;
use metadata::names::Serial;
use protocol::{Claim, Receipt, Window};

use super::Retention;
use crate::failure::Failure;

impl Retention {
    /// Reads a file from nodes that the ledger may not name, and writes each part as new pieces.
    pub(super) async fn rewrite_parts(&self, receipt: &Receipt) -> Result<Vec<Draft>, Failure> {
        let (reader, entry) = (self.archive.reader(), &receipt.claim.entry);
        reader.allow_search(receipt);
        let (mut drafts, mut start) = (Vec::new(), 0);
        for part in entry.parts() {
            let size_bytes = part.size_bytes();
            let mut writer = self.archive.bulk_writer(&entry.label.tenant, size_bytes);
            let mut bytes = Box::pin(reader.read(&receipt.claim, start..start + size_bytes));
            while let Some(bytes) = bytes.try_next().await? {
                writer.write(&bytes).await?;
            }
            if writer.checksum() != part.checksum {
                return Err(Failure::Gateway("a file was read back with another checksum".into()));
            }
            drafts.push(writer.finish()?);
            start += size_bytes;
        }
        Ok(drafts)
    }

    /// The last window of an entry, unless that is so near that the catalogue could forget the entry
    /// during a save, and then take the new copy for a new write.
    pub(super) async fn lasting_end(&self, claim: &Claim) -> Result<Option<Window>, Failure> {
        let sectors = self.expiry.ends_of_claim(claim).await?;
        let now = self.network.time().await?.window;
        Ok(sectors.and_then(|it| it.into_values().min()).filter(|ends| *ends > now.after(1)))
    }

    /// Has a file rest on a copy, once that lasts beyond the `old_end` of the one that it had.
    pub(super) async fn adopt_copy(
        &self,
        version: Serial,
        copy: Arc<Receipt>,
        old_end: Window,
    ) -> Result<(), Failure> {
        // The old sectors may have been renewed for longer than a term, or be being renewed just now.
        let now = self.network.time().await?.window;
        let ends = old_end.max(self.schedule.renewed(self.schedule.due_by(now), now));
        let sectors = self.expiry.ends_of_claim(&copy.claim).await?.ok_or(Failure::Damaged)?;
        for (&sector, _) in sectors.iter().filter(|(_, last)| **last < ends) {
            self.renew_sector(sector, ends).await?;
        }
        let ends = sectors.into_values().min().unwrap_or_default().max(ends);
        self.catalogue.prefer_copy(copy, Term { version, ends }).await?;
        Ok(())
    }
}
