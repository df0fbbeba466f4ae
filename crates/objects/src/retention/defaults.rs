//! Locking the files that were saved while an unread sector hid their bucket's default lock. Only
//! releases up to 0.2.1 saved files in that state.

use std::sync::Arc;

use catalogue::CatalogueError;
use futures::future::join_all;
use metadata::lock::{BucketLock, Lock};
use metadata::names::{Bucket, Name, Serial};
use metadata::{Metadata, Rent};
use protocol::Claim;
use tenants::Authority;

use super::Retention;
use crate::failure::Failure;

/// Settings last one part in this many of a term after they are replaced. Older ones may then show.
const LASTING_TERM_PARTS: u32 = 8;

impl Retention {
    /// A file that cannot be locked, as when its tenant lacks the credit, is tried again in the next run.
    pub(crate) async fn apply_default_locks(self: &Arc<Self>) -> Result<(), Failure> {
        let Some(from) = self.catalogue.unlocked_from().await? else { return Ok(()) };
        let (mut after, mut outcome) = (from.just_before(), Ok(()));
        // A write that is in flight now may be one of theirs.
        let bound = self.catalogue.serial_above_earlier_writes().await?;
        let bound = *self.defaults_known_from.get_or_init(|| bound);
        let is_last_pass = !self.catalogue.any_in_flight_before(bound).await?;
        while after < bound {
            let claims = self.catalogue.claims_after(after).await?;
            let Some(&(last, _)) = claims.last() else { break };
            let each =
                claims.iter().map(|(version, claim)| Box::pin(self.apply_default(*version, claim)));
            outcome = outcome.and(join_all(Vec::from_iter(each)).await.into_iter().collect());
            after = last;
        }
        if is_last_pass && outcome.is_ok() {
            self.catalogue.mark_locked_from(from).await?;
        }
        outcome
    }

    async fn apply_default(
        self: &Arc<Self>,
        version: Serial,
        claim: &Claim,
    ) -> Result<(), Failure> {
        let Some(add_default) = self.owed_default(version, claim).await? else { return Ok(()) };
        let (file, change) = ((&Name::of(&claim.entry.label), version), |it| Ok(add_default(it)));
        self.change_lock(file, &Authority::default(), change).await
    }

    /// What adds its bucket's default to a file's lock, if the file is still to get that.
    pub(super) async fn owed_default(
        &self,
        version: Serial,
        claim: &Claim,
    ) -> Result<Option<impl Fn(Lock) -> Lock + use<>>, Failure> {
        let label = &claim.entry.label;
        let (name, entry) = (Name::of(label), Metadata::of(label).map_err(CatalogueError::from)?);
        let saved_ms = entry.saved_ms();
        if entry.kind.file().is_some_and(|file| file.lock.awaits_default())
            && let Some(rent) = entry.rent
            && let Some(BucketLock { default }) = self.lock_at(&name.bucket, version, rent).await?
            && Lock::default().with_default(default, saved_ms).until_ms()
                > self.leadership.passed_time()?.0.cast_signed()
            && !self.catalogue.was_unlocked(version).await?
            && self.catalogue.lock(version).await?.awaits_default()
        {
            return Ok(Some(move |lock: Lock| lock.with_default(default, saved_ms)));
        }
        Ok(None)
    }

    /// The Object Lock that a bucket had when a file was saved, as far as that can still be known.
    async fn lock_at(
        &self,
        bucket: &Bucket,
        file: Serial,
        rent: Rent,
    ) -> Result<Option<BucketLock>, Failure> {
        let sure_for = self.profile.window() * (self.profile.term_windows / LASTING_TERM_PARTS);
        Ok(match self.catalogue.settings(bucket).await? {
            Some(newest) if newest.version < file => newest.into_settings().object_lock,
            Some(_) if self.accounts.time_since_saving(rent) <= sure_for => {
                self.catalogue.bucket_lock_before(bucket, file).await?
            }
            _ => None,
        })
    }
}
