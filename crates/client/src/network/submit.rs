//! Getting a transaction onto the ledger, and learning what came of it.

use std::time::Duration;

use futures::StreamExt;
use protocol::calls::question::{Locate, Outcome, OutcomeOf};
use protocol::calls::verifier::Submit;
use protocol::{
    Action, Committee, Credits, Effect, Rejection, SectorId, Signed, Transaction, Window,
};
use tokio::time::sleep;

use super::{Network, NoAnswer, PATIENCE_SLOTS};

const RESEND_PAUSE: Duration = Duration::from_millis(800);
const SPREAD_TIMEOUT: Duration = Duration::from_secs(20);
/// A verifier that lags may not yet know a new account, so its first no is not counted.
const REJECTIONS_TO_BELIEVE: u32 = 2;
/// The verifiers who say how a sector stands may lag behind those who rejected its renewal.
const SECOND_LOOKS: u32 = 3;

/// Why a transaction is not known to have applied.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// It changed nothing, and never will.
    #[error(transparent)]
    Rejected(Rejection),
    /// The verifiers would not put it in a block. If the reason goes away before it expires, as
    /// when the author gets its first credit, a dishonest one still could.
    #[error(transparent)]
    TurnedAway(Rejection),
    /// It may have applied, or may yet.
    #[error("the transaction may or may not have applied: {0}")]
    Unknown(#[from] NoAnswer),
}

impl Network {
    /// Signs a transaction, and offers it to every verifier until the ledger has the outcome.
    /// While the ledger is halted it waits, for about as long as the transaction would have lived.
    pub async fn submit(&self, action: Action) -> Result<Effect, SubmitError> {
        let (offer, question) = self.prepare(action).await?;
        self.see_through(&offer, &question).await
    }

    /// The same, and then every later answer shows it. The f+1 who give an outcome can leave f+1
    /// others to agree on the past, so this waits until 2f+1 have it, or the ledger must have halted.
    pub async fn submit_and_spread(&self, action: Action) -> Result<Effect, SubmitError> {
        let (offer, question) = self.prepare(action).await?;
        let effect = self.see_through(&offer, &question).await?;
        _ = self.ask_until(Committee::quorum, &question, SPREAD_TIMEOUT).await;
        Ok(effect)
    }

    /// Has a sector kept at least until a window, and returns the price. One that lasts long enough
    /// costs nothing, so this can be repeated after any failure.
    pub async fn renew(&self, sector: SectorId, ends: Window) -> Result<Credits, SubmitError> {
        let profile = &self.genesis().profile;
        let mut second_looks = 0..SECOND_LOOKS;
        loop {
            let found = self.ask(&Locate(sector), self.patience()).await?;
            if found.ok_or(SubmitError::Rejected(Rejection::NotFound))?.ends >= ends {
                return Ok(Credits::ZERO);
            }
            match self.submit_and_spread(Action::Renew { sector, ends }).await {
                Ok(Effect::Paid(price)) => return Ok(price),
                Ok(_) => return Err(SubmitError::Rejected(Rejection::Malformed)),
                // It says this too if someone else has just renewed the sector as far.
                Err(SubmitError::Rejected(Rejection::Malformed))
                    if second_looks.next().is_some() =>
                {
                    sleep(profile.slot()).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn prepare(&self, action: Action) -> Result<(Submit, OutcomeOf), NoAnswer> {
        let expires = self.time().await?.tick.after(PATIENCE_SLOTS);
        let transaction = Transaction { expires, salt: rand::random(), action };
        let signed = Signed::new(transaction, &self.genesis().key, self.key());
        let question = OutcomeOf { id: signed.id(), expires };
        Ok((Submit(signed), question))
    }

    async fn see_through(
        &self,
        offer: &Submit,
        question: &OutcomeOf,
    ) -> Result<Effect, SubmitError> {
        tokio::select! {
            biased;
            Some(reason) = self.offer_until_turned_away(offer) => Err(SubmitError::TurnedAway(reason)),
            outcome = self.ask(question, self.patience()) => match outcome? {
                Outcome::Applied(effect) => {
                    // A node whose disk has failed must still be able to report that.
            if let Some(witness) = self.0.witness.get() {
                witness.sync().await;
            }
            Ok(effect)
                }
                Outcome::Rejected(reason) => Err(SubmitError::Rejected(reason)),
                Outcome::Forgotten => Err(NoAnswer::Timeout.into()),
            },
        }
    }

    /// Ends only if 2f+1 verifiers keep giving the same reason and none has ever taken the offer.
    async fn offer_until_turned_away(&self, offer: &Submit) -> Option<Rejection> {
        let committee = self.committee().borrow().clone();
        let mut replies = self.keep_calling_all(&committee, offer, RESEND_PAUSE);
        let mut rejections = vec![(None, 0); committee.verifiers.len()];
        let mut taken = false;
        while let Some((seat, reply)) = replies.next().await {
            match reply {
                Ok(()) | Err(Rejection::Replayed) => taken = true,
                Err(Rejection::Busy) => {}
                Err(reason) => {
                    rejections[seat] = (Some(reason), rejections[seat].1 + 1);
                    let firm = rejections.iter().filter(|&&(given, times)| {
                        given == Some(reason) && times >= REJECTIONS_TO_BELIEVE
                    });
                    if !taken && firm.count() >= committee.quorum() {
                        return Some(reason);
                    }
                }
            }
        }
        None
    }
}
