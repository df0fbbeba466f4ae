//! Making good what a restore of the ledger from a backup has undone.
//!
//! The restored ledger has forgotten the renewals that came after the backup, and has given the
//! gateway its payments back. The tenants have paid all the same. So the gateway first takes each
//! file's end back to the ledger's, which needs no credit, and then renews the sectors again as far
//! as the tenants have paid, and charges nobody. It saves the entries that charged for the renewals
//! again, so that a later rebuild finds them.
//!
//! The ledger has also forgotten the files and deletions that came after the backup. The nodes still
//! have their bytes, so each is saved again under its own serial, which keeps its place in the order
//! and charges nobody either.

use std::sync::atomic::Ordering;

use client::health::{Condition, FileHealth, Footprint, HealthChecker};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use protocol::calls::question::{IDS_PER_HISTORY, Time};
use protocol::{Claim, Receipt};

use super::catch_up::ASK_TIMEOUT;
use super::terms::{Ends, first_end};
use super::{Failure, Store};
use crate::archive::Draft;
use crate::catalogue::{CatalogueError, Term, Version};
use crate::metadata::{Kind, Metadata};
use crate::names::{Name, Serial};

const FILES_AT_ONCE: usize = 32;

impl Store {
    /// Comes before the first write of a run, since a write may depend on what the ledger has lost.
    pub(super) async fn notice_restore(&self, now: Time) -> Result<(), CatalogueError> {
        self.is_ledger_restored.fetch_or(now.history() > 0, Ordering::Relaxed);
        if now.history() > 0 && self.catalogue.note_history(now.history()).await? {
            tracing::warn!("the ledger was restored from a backup; checking every entry");
        }
        Ok(())
    }

    pub(crate) async fn recover_from_restore(&self) -> Result<(), Failure> {
        if !self.leads() {
            // Its reads must allow for what the leader has yet to save again.
            let is_restored = self.network.time().await?.history() > 0;
            self.is_ledger_restored.fetch_or(is_restored, Ordering::Relaxed);
            return Ok(());
        }
        let now = self.network.time().await?;
        // We may have run through the restore. It has ended our lease, and the next run needs the gap.
        self.expect_forgotten(now).await.map_err(|error| Failure::Gateway(error.to_string()))?;
        self.notice_restore(now).await?;
        if now.history() == 0 {
            return Ok(());
        }
        while let Some(versions) = self.catalogue.unchecked().await? {
            let known = Ends::default();
            try_join_all(versions.iter().map(|&it| self.check_entry(it, now, &known))).await?;
            self.catalogue.mark_checked(now.history(), versions.last().copied()).await?;
        }
        let renewals = async {
            self.keep_paid_files().await?;
            self.save_renewal_entries_again().await
        };
        let (renewals, deletions, files) =
            tokio::join!(renewals, self.save_lost_again(false), self.save_lost_again(true));
        renewals.and(deletions).and(files)
    }

    /// Fails unless the network has the deletion that hides a key.
    pub(crate) async fn confirm_deletion(&self, newest: Option<Version>) -> Result<(), Failure> {
        let Some(Version { id, claim, .. }) = newest else { return Ok(()) };
        if self.catalogue.may_lack(&Name::of(&claim.entry.label), id).await? {
            return Err(Failure::Network(
                "the ledger was restored, and the key's deletion is being saved again; try again"
                    .into(),
            ));
        }
        Ok(())
    }

    /// Takes an entry's end back to the ledger's, and notes it if the ledger may lack it.
    async fn check_entry(&self, version: Serial, now: Time, known: &Ends) -> Result<(), Failure> {
        let Some(claim) = self.catalogue.claim(version).await? else { return Ok(()) };
        let (mut may_be_lost, mut ends) = (false, Vec::new());
        for place in claim.pieces.iter().map(|piece| &piece.place).chain([&claim.record.place]) {
            let extent = self.extent_of(place.sector, known).await?;
            // The last segment of a sector that was open in the backup may have had more batches.
            may_be_lost |= place.sector.0 / IDS_PER_HISTORY < now.history()
                && extent.is_none_or(|extent| extent.segments <= place.index + 1);
            ends.push(extent.map(|extent| extent.ends));
        }
        let ends = match ends.into_iter().min().flatten() {
            Some(ends) => Some(ends),
            None => match self.catalogue.receipt_unless_ended(claim.clone()).await? {
                Some(receipt) if receipt.ends() >= now.window => None,
                ended => {
                    may_be_lost = false;
                    Some(ended.map(|receipt| receipt.ends()).unwrap_or_default())
                }
            },
        };
        if may_be_lost && has_no_job_of_its_own(&claim) {
            self.catalogue.set_lost(version, true).await?;
        }
        if let Some(ends) = ends {
            self.catalogue.shorten_term(Term { version, ends }).await?;
        }
        Ok(())
    }

    /// Tries once each lost entry that has content, or each that has none. A failure stops no other.
    async fn save_lost_again(&self, has_content: bool) -> Result<(), Failure> {
        let health = &HealthChecker::new(self.archive.reader().clone(), ASK_TIMEOUT);
        let (mut after, mut outcome) = (Serial::default(), Ok(()));
        while self.leads() {
            let versions = self.catalogue.lost_after(after).await?;
            let Some(&last) = versions.last() else { break };
            let at_once = if has_content { FILES_AT_ONCE } else { versions.len() };
            let save = |version| async move {
                match self.catalogue.claim(version).await? {
                    Some(claim) if claim.entry.content.is_some() != has_content => Ok(()),
                    Some(claim) => Box::pin(self.save_if_lost(version, claim, health)).await,
                    None => Ok(self.catalogue.set_lost(version, false).await?),
                }
            };
            let saved: Vec<_> =
                stream::iter(versions).map(save).buffer_unordered(at_once).collect().await;
            (after, outcome) = (last, saved.into_iter().fold(outcome, Result::and));
        }
        outcome
    }

    /// A deletion is so small that it is saved again if there is any doubt.
    async fn save_if_lost(
        &self,
        version: Serial,
        claim: Claim,
        health: &HealthChecker,
    ) -> Result<(), Failure> {
        let label = claim.entry.label.clone();
        if Metadata::of(&label).is_ok_and(|entry| entry.kind == Kind::Deletion) {
            self.save_entry(label, None).await?;
        } else if let Some(receipt) = self.catalogue.receipt_unless_ended(claim).await? {
            let found = health.check_file(&Footprint::of(&receipt)).await;
            let found = found.map_err(|error| Failure::Network(error.to_string()))?;
            match found.condition() {
                Condition::Proven | Condition::AtRisk => {}
                _ if self.switch_to_sound_copy(version, health).await? => {}
                Condition::Ended => {}
                _ if is_off_the_ledger(&found) => {
                    let drafts = self.rewrite_parts(&receipt).await?;
                    self.save_entry(label, Some(drafts)).await?;
                    tracing::info!(%version, "saved a file again that the restore had lost");
                }
                // Only a sector that is being proved can be searched for the file.
                _ => return Ok(()),
            }
        } else {
            self.switch_to_sound_copy(version, health).await?;
        }
        Ok(self.catalogue.set_lost(version, false).await?)
    }

    /// Has a version rest on a copy that is being proved, and says whether there was one. The copy is
    /// read first, since a restored ledger takes its backup's holders for sound until it has
    /// challenged them.
    async fn switch_to_sound_copy(
        &self,
        version: Serial,
        health: &HealthChecker,
    ) -> Result<bool, Failure> {
        for (claim, _) in self.catalogue.copies_of(version).await? {
            let Some(copy) = self.catalogue.receipt_unless_ended(claim).await? else { continue };
            let found = Box::pin(health.check_file(&Footprint::of(&copy))).await;
            if found.is_ok_and(|found| found.condition() <= Condition::AtRisk)
                && self.can_read(&copy).await
                && let Some(sectors) = self.ends_of_claim(&copy.claim).await?
            {
                let term = Term { version, ends: first_end(&sectors) };
                self.catalogue.switch_to_copy(copy.claim, term).await?;
                tracing::info!(%version, "the restored ledger has another copy of a lost file");
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a restore has cut this copy out of sectors that the ledger still has.
    pub(super) async fn is_cut_off(&self, copy: &Claim) -> Result<bool, Failure> {
        if self.network.time().await?.history() <= copy.record.place.sector.0 / IDS_PER_HISTORY {
            return Ok(false);
        }
        let Some(receipt) = self.catalogue.receipt_unless_ended(copy.clone()).await? else {
            return Ok(false);
        };
        let health = HealthChecker::new(self.archive.reader().clone(), ASK_TIMEOUT);
        let found = Box::pin(health.check_file(&Footprint::of(&receipt))).await;
        Ok(is_off_the_ledger(&found.map_err(|error| Failure::Network(error.to_string()))?))
    }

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

    /// Each keeps its serial, so it is charged for once.
    async fn save_renewal_entries_again(&self) -> Result<(), Failure> {
        loop {
            let versions = self.catalogue.undone_entries().await?;
            if versions.is_empty() {
                return Ok(());
            }
            let saves = versions.iter().map(|&version| async move {
                let Some(claim) = self.catalogue.claim(version).await? else { return Ok(()) };
                self.save_entry(claim.entry.label, None).await.map(drop)
            });
            join_all(saves).await.into_iter().collect::<Result<(), _>>()?;
            let entries = versions.len();
            self.catalogue.mark_redone(versions).await?;
            tracing::info!(entries, "saved the records of renewals again");
        }
    }
}

fn is_off_the_ledger(file: &FileHealth) -> bool {
    file.0.iter().any(|sector| sector.condition == Condition::NotOnLedger)
}

/// Buckets, settings, tags, renewals and aborts are all saved again after a restore in any case.
fn has_no_job_of_its_own(Claim { entry, .. }: &Claim) -> bool {
    Metadata::of(&entry.label).is_ok_and(|metadata| match metadata.kind {
        Kind::File(_) | Kind::Part(_) => true,
        Kind::Deletion => !entry.label.key.is_empty(),
        _ => false,
    })
}
