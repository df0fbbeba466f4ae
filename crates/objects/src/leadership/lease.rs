//! One catalogue at a time for each key. Two would each miss the other's files.
//!
//! The ledger holds a lease for the key, which all the gateways on one catalogue keep up. It passes
//! at once to a catalogue or a witness that knows it, and otherwise once it has lapsed. Whoever takes it
//! then closes the key's sectors. The ledger opens a lane only under the current lease, so a gateway
//! can save nothing behind its successor's back, however long it was paused.

use std::sync::Arc;

use catalogue::{CatalogueError, Witness};
use client::SubmitError;
use protocol::calls::question::LeaseOf;
use protocol::{Action, LEASE_TICKS, LeaseId, Rejection, SectorId};

use super::Leadership;
use crate::context::ASK_TIMEOUT;
use crate::failure::CatchUpError;

const KEEPS_PER_LEASE: u32 = 3;

impl Leadership {
    pub(crate) async fn current_lease(&self) -> Result<Option<LeaseId>, CatchUpError> {
        Ok(self.network.ask(&LeaseOf(self.network.key().public()), ASK_TIMEOUT).await?)
    }

    /// Each lease is new, so that no copy of the catalogue from before now can keep it. Gives it
    /// back if an earlier one's gateways may still be answering.
    pub(crate) async fn take_lease(
        &self,
        witness: Option<&Witness>,
        is_intact: bool,
    ) -> Result<Option<LeaseId>, CatchUpError> {
        if let Some(witness) = witness.filter(|_| is_intact) {
            return self.follow_own_lease(witness).await.map(|()| None);
        }
        let (ours, current) = (self.catalogue.leases().await?, self.current_lease().await?);
        let lease = LeaseId(rand::random());
        // Naming a lease that nobody has, or whose holder has ended, leaves nobody to outwait.
        let unheld = match (current, witness) {
            (None, _) => Some(LeaseId::default()),
            (Some(last), Some(witness)) if witness.saw_the_end_of(last) => {
                witness.saw_sole_leases([lease, last])?;
                Some(last)
            }
            _ => None,
        };
        let after = unheld.or(current.filter(|it| ours.contains(it)));
        self.catalogue.set_leases(self.run, [lease, after.unwrap_or_default()]).await?;
        let taken = self.submit_for_lease(Action::TakeLease { lease, after }).await;
        if matches!(taken, Err(CatchUpError::Leased)) {
            self.submit_for_lease(Action::AwaitLease).await?;
        }
        taken?;
        if unheld.is_some() {
            self.catalogue.note_outwaited(lease).await?;
        }
        Ok(unheld.is_none().then_some(lease))
    }

    /// An intact catalogue is so only if it follows its own lease, whose holder had our folder. An
    /// earlier request for the same lease may have landed, or may yet.
    async fn follow_own_lease(&self, witness: &Witness) -> Result<(), CatchUpError> {
        let [lease, held] = witness.leases_to_take()?;
        self.catalogue.set_leases(self.run, [lease, held]).await?;
        match self.submit_for_lease(Action::TakeLease { lease, after: Some(held) }).await {
            Err(CatchUpError::Leased) => self.submit_for_lease(Action::KeepLease(lease)).await?,
            outcome => outcome?,
        }
        Ok(self.catalogue.note_outwaited(lease).await?)
    }

    /// Returns when the lease has passed to another catalogue.
    pub(crate) async fn keep_lease(&self, lease: LeaseId) {
        while !matches!(
            self.submit_for_lease(Action::KeepLease(lease)).await,
            Err(CatchUpError::Leased)
        ) {
            tokio::time::sleep(self.profile.slot() * LEASE_TICKS / KEEPS_PER_LEASE).await;
        }
    }

    /// Only the first call counts, since a run saves under one lease.
    pub(crate) fn open_sectors(self: &Arc<Self>, lease: LeaseId) {
        if self.saving_under.set(lease).is_ok() {
            // We own the archive, so a strong reference would keep both beyond the end of the run.
            let claiming = Arc::downgrade(self);
            self.archive.open_sectors(Some(lease), move |sector| {
                let leadership = claiming.upgrade();
                async move {
                    let Some(leadership) = leadership else { return false };
                    leadership.claim_sector(sector).await
                }
            });
        }
    }

    /// For a run that is not level yet. What it saves must change no answer, since its predecessors
    /// may not have been outwaited.
    pub(crate) async fn open_sectors_early(self: &Arc<Self>) -> Result<(), CatalogueError> {
        let [lease, _] = self.catalogue.leases().await?;
        self.open_sectors(lease);
        Ok(())
    }

    pub(crate) fn has_opened_sectors(&self) -> bool {
        self.saving_under.get().is_some()
    }

    /// Whether a sector that we have just opened may be used.
    async fn claim_sector(&self, sector: SectorId) -> bool {
        let claimed = self.catalogue.claim_sector(self.run, sector).await;
        claimed.inspect_err(|error| tracing::warn!(%sector, %error, "cannot use a sector")).is_ok()
    }

    pub(super) async fn submit_for_lease(&self, action: Action) -> Result<(), CatchUpError> {
        match self.network.submit(action).await {
            Err(SubmitError::Rejected(Rejection::KeyInUse)) => Err(CatchUpError::Leased),
            outcome => Ok(outcome.map(drop)?),
        }
    }

    /// Notes the lease under which this run has recovered. A run has only one.
    pub(crate) fn hold_lease(&self, lease: LeaseId) -> LeaseId {
        self.lead_while_closed(false);
        *self.lease.get_or_init(|| lease)
    }
}
