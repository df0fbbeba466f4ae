//! Giving up leeway that would hold up a successor, and outwaiting that of predecessors.
//!
//! With leeway, a gateway answers on the word of any f+1 verifiers, so a successor must reach every
//! one of them, or wait until their word has run out. A gateway therefore stops heeding a verifier that
//! is down, and notes that in its catalogue, and then on the ledger for a successor that lacks it.

use std::pin::pin;
use std::time::Duration;

use catalogue::Seats;
use daemon::lock;
use futures::{StreamExt, future};
use protocol::calls::question::{
    ConfirmLease, Currency, LeaseConfirmation, Leeway, Unheeded, UnheededBefore,
};
use protocol::{Action, Committee, LeaseId};
use tokio::time::{Instant, sleep, sleep_until};

use super::Leadership;
use crate::context::ASK_TIMEOUT;
use crate::failure::CatchUpError;

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A successor allows for clocks whose rates differ by this much.
const CLOCK_SLACK: f64 = 1.05;
/// For how many pauses a verifier is waited for. Many short ones, since we may be frozen in one.
const SILENT_PAUSES: u32 = 16;

/// When 2f+1 verifiers were seen to have our lease, and what leeway it had inherited.
#[derive(Clone, Copy)]
pub(super) struct Succession {
    lease: LeaseId,
    began: Instant,
    leeway: Option<Leeway>,
}

impl Leadership {
    /// Whether we may answer on what f+1 verifiers have `said`, although it is aged.
    pub(super) async fn has_leeway(&self, said: LeaseConfirmation) -> Result<bool, CatchUpError> {
        let Some(unheeded) = self.usable_leeway(said).await? else { return Ok(false) };
        if unheeded.is_empty() {
            return Ok(true);
        }
        let Some(committee) = self.committee_of(said.epoch) else { return Ok(false) };
        let agrees = |it: &LeaseConfirmation| {
            (it.lease, it.leeway, it.epoch) == (said.lease, said.leeway, said.epoch)
                && it.currency != Currency::Unknown
        };
        let enough = |seats: &Seats| (seats - &unheeded).len() >= committee.one_honest();
        Ok(enough(&self.seats_that_say(&committee, agrees, enough).await))
    }

    /// The verifier may not know that the leeway has ended, but the catalogue does.
    async fn usable_leeway(&self, said: LeaseConfirmation) -> Result<Option<Seats>, CatchUpError> {
        match said.leeway.filter(|leeway| leeway.epoch == said.epoch) {
            Some(leeway) => Ok(self.catalogue.usable_leeway(self.run, leeway).await?),
            None => Ok(None),
        }
    }

    /// Gives up leeway that would hold up a rival, or that is of no more use. Once there is no rival,
    /// keeping the lease brings a new grant.
    pub(crate) async fn review_leeway(&self) -> Result<(), CatchUpError> {
        match self.last_said() {
            Some(said) if said.has_rival || self.usable_leeway(said).await?.is_none() => {
                self.renounce_leeway(said).await
            }
            _ => Ok(()),
        }
    }

    /// Stops heeding the verifiers that are silent or behind while 2f+1 are not. Heeding one again
    /// takes a new grant.
    pub(crate) async fn review_verifiers(&self) -> Result<(), CatchUpError> {
        let Some(said) = self.last_said() else { return Ok(()) };
        let (Some(lease), Some(leeway), Some(unheeded), Some(committee)) = (
            self.lease.get(),
            said.leeway,
            self.usable_leeway(said).await?,
            self.committee_of(said.epoch),
        ) else {
            return Ok(());
        };
        let all = Seats::from_iter(0..committee.verifiers.len());
        let is_current = |it: &LeaseConfirmation| it.currency == Currency::Current;
        let current = self.seats_that_say(&committee, is_current, |seats| *seats == all).await;
        let silent = &all - &current;
        // The rest may have gone too since they answered, and any of them may be the first to return.
        let is_quorum = |seats: &Seats| seats.len() >= committee.quorum();
        if silent == unheeded
            || !is_quorum(&self.seats_that_say(&committee, is_current, is_quorum).await)
        {
            Ok(())
        } else if silent.is_superset(&unheeded) {
            self.catalogue.stop_heeding(self.run, leeway, silent.clone()).await?;
            tracing::info!(seats = ?silent, "a restart will not wait for the verifiers that are down");
            Ok(())
        } else {
            self.renounce_leeway(said).await?;
            self.submit_for_lease(Action::KeepLease(*lease)).await
        }
    }

    /// Verifiers of an earlier release do not know this action, so nothing else may wait for it.
    pub(crate) async fn publish_unheeded(&self) -> Result<(), CatchUpError> {
        let Some(said) = self.last_said() else { return Ok(()) };
        let Some((lease, leeway)) = said.lease.zip(said.leeway) else { return Ok(()) };
        // An old copy of a catalogue knows its original's lease, but may not speak for it.
        let taken = lock(&self.succession).map(|it| it.lease);
        if self.lease.get().copied().or(taken) != Some(lease) {
            return Ok(());
        }
        let seats = self.catalogue.unheeded(leeway).await?;
        let unheeded = Unheeded { since: leeway.since, seats: seats.iter().copied().collect() };
        if !seats.is_empty() && *lock(&self.published) != Some((lease, unheeded)) {
            self.submit_for_lease(Action::StopHeeding { lease, unheeded }).await?;
            *lock(&self.published) = Some((lease, unheeded));
            tracing::info!(?seats, "no successor will wait for the verifiers that are down");
        }
        Ok(())
    }

    /// Spares the next gateway to start a wait, unless the ledger seems to have halted.
    pub async fn leave_no_leeway(&self) -> Result<(), CatchUpError> {
        match self.last_said().filter(|said| said.currency != Currency::Aged) {
            // Until it has caught up, its witness would not hear of this.
            Some(said) if !self.catalogue.is_doubting() => self.renounce_leeway(said).await,
            _ => Ok(()),
        }
    }

    /// Only a run that has outwaited all who had the leeway before it may. The catalogue comes
    /// first, since a successor may act as soon as the ledger knows.
    async fn renounce_leeway(&self, said: LeaseConfirmation) -> Result<(), CatchUpError> {
        let Some((&lease, leeway)) = self.lease.get().zip(said.leeway) else { return Ok(()) };
        if !self.catalogue.has_outwaited(lease).await? {
            return Ok(());
        }
        self.catalogue.renounce(leeway).await?;
        self.submit_for_lease(Action::RenounceLeeway { lease, since: leeway.since }).await
    }

    /// Returns once no gateway of an earlier lease can still be answering, and the catalogue says so.
    /// A call that was given up is not waited again from its start.
    pub(crate) async fn outwait_predecessors(&self, lease: LeaseId) -> Result<(), CatchUpError> {
        let Succession { began, leeway, .. } = self.succession(lease).await?;
        let outlast = |age: Duration| sleep_until(began + age.mul_f64(CLOCK_SLACK));
        let current = async {
            if let Some(leeway) = leeway {
                tokio::select! {
                    biased;
                    seen = self.until_seen_by_all(lease, leeway) => seen?,
                    seats = self.until_some_were_unheeded(lease, leeway) => {
                        self.catalogue.stop_heeding(self.run, leeway, seats).await?;
                        self.until_seen_by_all(lease, leeway).await?;
                    }
                }
            }
            outlast(LeaseConfirmation::CURRENT_FOR).await;
            Ok::<_, CatchUpError>(())
        };
        tokio::select! {
            seen = current => seen?,
            () = outlast(LeaseConfirmation::CURRENT_FOR + self.profile.slot() * Leeway::SLOTS) => {}
            () = self.keep_lease(lease) => return Err(CatchUpError::Leased),
        }
        Ok(self.catalogue.note_outwaited(lease).await?)
    }

    async fn succession(&self, lease: LeaseId) -> Result<Succession, CatchUpError> {
        if let Some(known) = lock(&self.succession).filter(|known| known.lease == lease) {
            return Ok(known);
        }
        let leeway = self.until_seen_by_quorum(lease).await?.leeway;
        Ok(*lock(&self.succession).insert(Succession { lease, began: Instant::now(), leeway }))
    }

    /// From then on, no 2f+1 will tell a verifier that lacks our lease that it has missed nothing.
    async fn until_seen_by_quorum(
        &self,
        lease: LeaseId,
    ) -> Result<LeaseConfirmation, CatchUpError> {
        let question = ConfirmLease(self.network.key().public());
        loop {
            let asked_epoch = self.network.committee().borrow().epoch;
            let said = self.network.ask_until(Committee::quorum, &question, ASK_TIMEOUT).await?;
            if said.lease != Some(lease) {
                self.submit_for_lease(Action::KeepLease(lease)).await?;
            } else if said.epoch > asked_epoch {
                tokio::join!(self.network.latest_committee(), sleep(RETRY_PAUSE));
            } else {
                return Ok(said);
            }
        }
    }

    /// The verifiers on whose word no predecessor uses the leeway. It never returns if the ledger
    /// names none.
    async fn until_some_were_unheeded(&self, lease: LeaseId, leeway: Leeway) -> Seats {
        let question = UnheededBefore(self.network.key().public(), lease);
        loop {
            match self.network.ask(&question, ASK_TIMEOUT).await {
                Ok(Some(it)) if it.since == leeway.since => return it.seats.seats().collect(),
                Ok(_) => future::pending().await,
                Err(_) => {}
            }
        }
    }

    /// Returns once no honest verifier is left on whose word the leeway could be used, or another
    /// gateway on the catalogue has done the waiting.
    async fn until_seen_by_all(&self, lease: LeaseId, leeway: Leeway) -> Result<(), CatchUpError> {
        let mut harmless = self.catalogue.unheeded(leeway).await?;
        while !self.catalogue.has_outwaited(lease).await? {
            if let Some(committee) = self.committee_of(leeway.epoch) {
                let are_all =
                    |seats: &Seats| (seats | &harmless).len() == committee.verifiers.len();
                let seen =
                    self.seats_that_say(&committee, |it| it.lease == Some(lease), are_all).await;
                if are_all(&seen) {
                    break;
                }
                harmless.extend(seen);
            } else {
                sleep(RETRY_PAUSE * SILENT_PAUSES).await;
            }
            tracing::warn!(
                slots = Leeway::SLOTS,
                "a verifier is out of reach or was replaced, and an earlier gateway may still be \
                 answering on its word: writes wait until that has run out"
            );
        }
        Ok(())
    }

    /// The verifiers that give a `wanted` answer, once they are `enough` or the rest count as silent.
    async fn seats_that_say(
        &self,
        committee: &Committee,
        wanted: impl Fn(&LeaseConfirmation) -> bool,
        enough: impl Fn(&Seats) -> bool,
    ) -> Seats {
        let (question, mut seats) = (ConfirmLease(self.network.key().public()), Seats::new());
        let patience = async {
            for _ in 0..SILENT_PAUSES {
                sleep(RETRY_PAUSE).await;
            }
        };
        let answers = self.network.keep_asking(committee, &question);
        let mut answers =
            pin!(answers.filter(|it| future::ready(wanted(&it.1))).take_until(patience));
        while !enough(&seats)
            && let Some((seat, _)) = answers.next().await
        {
            seats.insert(seat);
        }
        seats
    }

    fn committee_of(&self, epoch: u32) -> Option<Committee> {
        Some(self.network.committee().borrow().clone()).filter(|known| known.epoch == epoch)
    }
}
