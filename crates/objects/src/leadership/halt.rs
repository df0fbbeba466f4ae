//! Serving reads when all the gateways on a catalogue have restarted while the ledger is halted.

use catalogue::{Run, Witness};
use protocol::calls::question::{ConfirmLease, Currency, LeaseConfirmation};

use super::Leadership;
use crate::context::ASK_TIMEOUT;
use crate::failure::CatchUpError;

impl Leadership {
    /// Returns once the ledger seems halted, under a lease whose writes are all in the catalogue.
    /// This run then answers under no other. `known` is the roll as it was when we joined.
    pub(crate) async fn until_vouched_for_in_a_halt(&self, witness: &Witness, known: &[Run]) {
        loop {
            let runs = self.next_members().await;
            let Some(said) = self.last_said().filter(|it| it.currency == Currency::Aged) else {
                continue;
            };
            let living = runs.iter().filter(|run| !run.retired && run.has_beaten_since(known));
            let vouched = self.catalogue.vouched_lease(witness, living.map(|it| it.id).collect());
            if let Ok(Some(lease)) = vouched.await
                && said.lease == Some(lease)
                && matches!(self.is_known_as_a_fork().await, Ok(false))
            {
                _ = self.reading_under.set(lease);
                return;
            }
        }
    }

    /// Whether the verifiers say that the catalogue ran on a fork. In a halt, those that are left may
    /// never get its last blocks, and reads must go on.
    pub(crate) async fn is_known_as_a_fork(&self) -> Result<bool, CatchUpError> {
        let blocks = self.catalogue.last_blocks().await?;
        match self.network.are_of_a_fork(blocks, ASK_TIMEOUT).await {
            Err(_) if self.last_said().is_some_and(|it| it.currency == Currency::Aged) => Ok(false),
            said => said.map_err(CatchUpError::AheadOfLedger),
        }
    }

    pub(crate) async fn until_halt_is_over(&self) {
        let question = ConfirmLease(self.network.key().public());
        let is_in_step = |said: &LeaseConfirmation| said.currency != Currency::Aged;
        while self.network.ask_for_recent(&question, ASK_TIMEOUT, is_in_step).await.is_err() {
            tokio::time::sleep(self.profile.slot()).await;
        }
    }
}
