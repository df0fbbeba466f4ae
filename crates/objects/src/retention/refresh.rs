//! Keeping hidden versions hidden. Anyone may renew any sector, so a deleted file or bucket, or an
//! overwritten file, can outlast the entry that hides it. A rebuild would then show it again.
//!
//! So when that entry nears its end and what it hides is still on the network, a deletion is
//! saved for another term. That takes a few bytes, where renewing the entry would take whole sectors.
//! The entries of buckets, settings and tags are saved again in the same way.

use catalogue::{SettingsEntry, Term, Tombstone, Version};
use futures::future::join_all;
use futures::{StreamExt, future, stream};
use metadata::names::Serial;
use metadata::{Kind, Metadata};
use protocol::{Credits, Label, Window};

use super::Retention;
use crate::expiry::{Ends, first_end};
use crate::failure::Failure;

/// It is done with one part in this many of a term to spare, for gateways may be down a while.
const SPARE_TERM_PARTS: u32 = 4;
/// Their deletions share segments.
const TOMBSTONES_AT_ONCE: usize = 1024;

/// Their entries share batches.
const SAVES_AT_ONCE: usize = 1024;

impl Retention {
    pub(crate) async fn refresh_tombstones(&self) -> Result<(), Failure> {
        while self.leadership.is_leader() {
            let soon = self.resave_horizon().await?;
            let due = self.catalogue.tombstones_ending_by(soon).await?;
            if due.is_empty() {
                break;
            }
            let ends = Ends::default();
            let kept =
                stream::iter(due).map(|tombstone| self.review_tombstone(tombstone, soon, &ends));
            let kept: Vec<_> = kept.buffer_unordered(TOMBSTONES_AT_ONCE).collect().await;
            kept.into_iter().collect::<Result<(), _>>()?;
            // The statement tells a rebuild how long the tombstones last.
            self.accounts.save_usage().await?;
        }
        Ok(())
    }

    /// Saves each bucket's making or deletion again before it ends, under the same serial. A
    /// deletion is kept for good, since any copy of the making may be in a sector that is renewed.
    pub(crate) async fn refresh_buckets(&self) -> Result<(), Failure> {
        while self.leadership.is_leader() {
            let due = self.catalogue.bucket_entries_ending_by(self.resave_horizon().await?).await?;
            if due.is_empty() {
                break;
            }
            let kept = due.into_iter().map(|entry| async move {
                let ends = self.writes.save_entry(entry.clone(), None).await?;
                Ok(self.catalogue.extend_bucket_entry(entry, ends).await?)
            });
            future::join_all(kept).await.into_iter().collect::<Result<(), Failure>>()?;
            self.accounts.save_usage().await?;
        }
        Ok(())
    }

    /// An entry that must last is saved again now, if it ends by this window.
    pub(super) async fn resave_horizon(&self) -> Result<Window, Failure> {
        let now = self.network.time().await?.window;
        Ok(now.after(self.profile.term_windows / SPARE_TERM_PARTS))
    }

    async fn review_tombstone(
        &self,
        tombstone: Tombstone,
        soon: Window,
        known: &Ends,
    ) -> Result<(), Failure> {
        if self.catalogue.collect_tombstone(tombstone.clone()).await? {
            return Ok(());
        }
        let newest = self.catalogue.version(&tombstone.name, Some(tombstone.newest)).await?;
        let newest = newest.ok_or(Failure::NoSuchKey)?;
        let ends = match self.expiry.sector_ends(newest.id, known).await? {
            Some(sectors) if first_end(&sectors) > soon => first_end(&sectors),
            // It does no harm if an older making of the same bucket shows through, and its
            // settings are kept by a job of their own.
            _ if matches!(newest.metadata.kind, Kind::Bucket | Kind::Settings(_)) => {
                Window(u32::MAX)
            }
            _ => self.refresh_tombstone(&tombstone, newest).await?,
        };
        Ok(self.catalogue.extend_tombstone(tombstone, ends).await?)
    }

    /// A deletion is saved again as it was. Under a file goes one that hides all but that file.
    pub(super) async fn refresh_tombstone(
        &self,
        tombstone: &Tombstone,
        newest: Version,
    ) -> Result<Window, Failure> {
        let (version, charge, sha256) = match newest.file() {
            Some(_) => (newest.id.just_before(), Credits::ZERO, None),
            None => (newest.id, newest.metadata.charge, newest.claim.entry.label.sha256),
        };
        let deletion = Metadata { charge, kind: Kind::Deletion, rent: None, ..newest.metadata };
        let label = deletion.into_label(tombstone.name.clone(), version);
        self.writes.save_entry(Label { sha256, ..label }, None).await
    }

    /// Saves each bucket's newest settings again before their term ends. Without that a rebuild
    /// would lose them, or find older ones that someone has renewed and reopen a closed bucket.
    pub(crate) async fn refresh_settings(&self) -> Result<(), Failure> {
        while self.leadership.is_leader() {
            let due = self.catalogue.settings_ending_by(self.resave_horizon().await?).await?;
            if due.is_empty() {
                break;
            }
            let saved = join_all(due.into_iter().map(|entry| self.save_settings_again(entry)));
            saved.await.into_iter().collect::<Result<(), _>>()?;
            self.accounts.save_usage().await?;
        }
        Ok(())
    }

    async fn save_settings_again(&self, entry: SettingsEntry) -> Result<(), Failure> {
        let SettingsEntry { bucket, version, metadata } = entry;
        let unbilled = Metadata { charge: Credits::ZERO, ..metadata };
        let ends =
            self.writes.save_entry(unbilled.into_label(bucket.key(""), version), None).await?;
        Ok(self.catalogue.extend_settings(bucket, Term { version, ends }).await?)
    }

    pub(crate) async fn refresh_tags(&self) -> Result<(), Failure> {
        while self.leadership.is_leader() {
            let soon = self.resave_horizon().await?;
            let due = self.catalogue.tag_entries_ending_by(soon).await?;
            if due.is_empty() {
                break;
            }
            let kept = stream::iter(due).map(|entry| self.refresh_tag_entry(entry, soon));
            let kept: Vec<_> = kept.buffer_unordered(SAVES_AT_ONCE).collect().await;
            kept.into_iter().collect::<Result<(), _>>()?;
            self.accounts.save_usage().await?;
        }
        Ok(())
    }

    /// The entry keeps its serial, so it is charged for once and cannot outrank a later one.
    pub(super) async fn refresh_tag_entry(
        &self,
        entry: Serial,
        soon: Window,
    ) -> Result<(), Failure> {
        if let Some(label) = self.catalogue.review_tag_entry(entry, soon.after(1)).await? {
            let ends = self.writes.save_entry(label, None).await?;
            self.catalogue.extend_tag_entry(entry, ends).await?;
        }
        Ok(())
    }
}
