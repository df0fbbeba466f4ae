//! Keeping hidden versions hidden. Anyone may renew any sector, so a deleted file or bucket, or an
//! overwritten file, can outlast the entry that hides it. A rebuild would then show it again.
//!
//! So when that entry nears its end and what it hides is still on the network, a deletion is
//! saved for another term. That takes a few bytes, where renewing the entry would take whole sectors.

use futures::{StreamExt, future, stream};
use protocol::{Credits, Label, Window};

use super::terms::{Ends, Fate, first_end};
use super::{Failure, Store};
use crate::catalogue::{Burial, Version};
use crate::metadata::{Kind, Metadata};

/// It is done with one part in this many of a term to spare, for gateways may be down a while.
const SPARE_TERM_PARTS: u32 = 4;
/// Their deletions share segments.
const BURIALS_AT_ONCE: usize = 1024;

impl Store {
    pub(crate) async fn keep_burials(&self) -> Result<(), Failure> {
        while self.leads() {
            let soon = self.resave_horizon().await?;
            let due = self.catalogue.burials_ending_by(soon).await?;
            if due.is_empty() {
                break;
            }
            let ends = Ends::default();
            let kept = stream::iter(due).map(|burial| self.keep_burial(burial, soon, &ends));
            let kept: Vec<_> = kept.buffer_unordered(BURIALS_AT_ONCE).collect().await;
            kept.into_iter().collect::<Result<(), _>>()?;
            // The statement tells a rebuild how long the tombstones last.
            self.save_usage().await?;
        }
        Ok(())
    }

    /// Saves each bucket's making or deletion again before it ends, under the same serial. A
    /// deletion is kept for good, since any copy of the making may be in a sector that is renewed.
    pub(crate) async fn keep_buckets(&self) -> Result<(), Failure> {
        while self.leads() {
            let due = self.catalogue.bucket_entries_ending_by(self.resave_horizon().await?).await?;
            if due.is_empty() {
                break;
            }
            let kept = due.into_iter().map(|entry| async move {
                let ends = self.save_entry(entry.clone(), None).await?;
                Ok(self.catalogue.extend_bucket_entry(entry, ends).await?)
            });
            future::join_all(kept).await.into_iter().collect::<Result<(), Failure>>()?;
        }
        Ok(())
    }

    /// An entry that must last is saved again now, if it ends by this window.
    pub(super) async fn resave_horizon(&self) -> Result<Window, Failure> {
        let now = self.network.time().await?.window;
        Ok(now.after(self.profile.term_windows / SPARE_TERM_PARTS))
    }

    async fn keep_burial(&self, burial: Burial, soon: Window, known: &Ends) -> Result<(), Failure> {
        if self.catalogue.lift_burial(burial.clone()).await? {
            return Ok(());
        }
        let newest = self.catalogue.version(&burial.name, Some(burial.newest)).await?;
        let newest = newest.ok_or(Failure::NoSuchKey)?;
        let ends = match self.fate_of(newest.id, known).await? {
            Fate::Lasts(sectors) if first_end(&sectors) > soon => first_end(&sectors),
            // It does no harm if an older making of the same bucket shows through, and its
            // settings are kept by a job of their own.
            _ if matches!(newest.metadata.kind, Kind::Bucket | Kind::Settings(_)) => {
                Window(u32::MAX)
            }
            _ => self.bury_again(&burial, newest).await?,
        };
        Ok(self.catalogue.extend_burial(burial, ends).await?)
    }

    /// A deletion is saved again as it was. Under a file goes one that hides all but that file.
    pub(super) async fn bury_again(
        &self,
        burial: &Burial,
        newest: Version,
    ) -> Result<Window, Failure> {
        let (version, charge, sha256) = match newest.file() {
            Some(_) => (newest.id.just_before(), Credits::ZERO, None),
            None => (newest.id, newest.metadata.charge, newest.claim.entry.label.sha256),
        };
        let deletion = Metadata { charge, kind: Kind::Deletion, rent: None, ..newest.metadata };
        let label = deletion.into_label(burial.name.clone(), version);
        self.save_entry(Label { sha256, ..label }, None).await
    }
}
