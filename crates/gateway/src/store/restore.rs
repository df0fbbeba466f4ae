//! Making good what a restore of the ledger from a backup has undone.
//!
//! The restored ledger has forgotten the renewals that came after the backup, and has given the
//! gateway its payments back. The tenants have paid all the same. So the gateway first takes each
//! file's end back to the ledger's, which needs no credit, and then renews the sectors again as far
//! as the tenants have paid, and charges nobody. Last, it saves the entries that charged for the
//! renewals again, so that a later rebuild does not charge a second time.

use futures::future::{join_all, try_join_all};
use protocol::Window;

use super::terms::Ends;
use super::{Failure, Store};
use crate::catalogue::Term;
use crate::names::Serial;

impl Store {
    pub(crate) async fn recover_from_restore(&self) -> Result<(), Failure> {
        let now = self.network.time().await?;
        if !self.leads() || now.history() == 0 {
            return Ok(());
        }
        if self.catalogue.note_history(now.history()).await? {
            tracing::warn!("the ledger was restored from a backup; checking every file's end");
        }
        while let Some(versions) = self.catalogue.unchecked().await? {
            let known = Ends::default();
            try_join_all(versions.iter().map(|&it| self.check_end(it, now.window, &known))).await?;
            self.catalogue.mark_checked(now.history(), versions.last().copied()).await?;
        }
        self.keep_paid_files().await?;
        self.save_renewal_entries_again().await
    }

    async fn check_end(&self, version: Serial, now: Window, known: &Ends) -> Result<(), Failure> {
        let ends = match self.end_of(version, known).await? {
            Some(ends) => ends,
            None => {
                let Some(claim) = self.catalogue.claim(version).await? else { return Ok(()) };
                match self.catalogue.receipt(claim).await?.ends() {
                    ended if ended < now => ended,
                    // It was saved after the backup. The nodes keep it, and its lab needs its
                    // receipt in order to save it again.
                    _ => return Ok(()),
                }
            }
        };
        Ok(self.catalogue.shorten_term(Term { version, ends }).await?)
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
