//! Forgetting the versions and certificates that have ended.

use futures::{StreamExt, TryStreamExt, stream};

use super::Retention;
use crate::expiry::{Ends, SECTORS_AT_ONCE};
use crate::failure::Failure;

impl Retention {
    pub(crate) async fn sweep_terms(&self) -> Result<(), Failure> {
        while self.leadership.is_leader() {
            let due = self.catalogue.terms_ending_before(self.leadership.window()).await?;
            if !self.reads.review_all(due).await? {
                self.sweep_duplicates().await?;
                return self.sweep_certificates().await;
            }
        }
        Ok(())
    }

    async fn sweep_duplicates(&self) -> Result<(), Failure> {
        let sectors = self.catalogue.duplicates_ending_before(self.leadership.window()).await?;
        let sweep = |id| async move {
            let ends = self.expiry.end_of(id, &Ends::default()).await?;
            Ok(self.catalogue.set_end_of_duplicates(id, ends).await?)
        };
        stream::iter(sectors).map(Ok).try_for_each_concurrent(SECTORS_AT_ONCE, sweep).await
    }

    /// Forgets the certificates of some sectors that have ended. No version rests on them any more.
    async fn sweep_certificates(&self) -> Result<(), Failure> {
        let (sectors, known) =
            (self.catalogue.next_lapsed_sectors(self.leadership.window()).await?, Ends::default());
        let sweep = |id| {
            let known = &known;
            async move {
                if self.expiry.end_of(id, known).await?.is_none() {
                    self.catalogue.forget_certificates(id).await?;
                }
                Ok(())
            }
        };
        stream::iter(sectors).map(Ok).try_for_each_concurrent(SECTORS_AT_ONCE, sweep).await
    }
}
