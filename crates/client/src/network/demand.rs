//! Having verifiers fetch a segment, for an owner or a repairer whom its nodes will not serve.

use std::time::Duration;

use protocol::calls::verifier::{Collect, Parcel};
use protocol::{Action, Rejection, SectorId};
use tokio::time::sleep;

use super::{Network, SubmitError};

/// Another of our reads may have collected what this one paid for.
const REPEAT_PAUSE: Duration = Duration::from_secs(4);
const BUSY_PAUSE: Duration = Duration::from_millis(250);

impl Network {
    /// A segment of a sector that we own, which costs a fee, or that we are repairing. It waits for a
    /// parcel that `is_exact` for as long as a holder may take, unless the ledger has none to ask.
    pub async fn demand(
        &self,
        sector: SectorId,
        segment: u32,
        is_exact: impl Fn(&Parcel) -> bool,
    ) -> Option<Parcel> {
        let until_turned_down = async {
            loop {
                match self.submit(Action::Demand { sector, segment }).await {
                    Ok(_) => sleep(REPEAT_PAUSE).await,
                    Err(SubmitError::Rejected(Rejection::Busy)) => sleep(BUSY_PAUSE).await,
                    Err(_) => return,
                }
            }
        };
        let call = Collect { sector, segment };
        let wait = self.patience() + self.genesis().profile.window();
        let collected = self
            .canvass(&call, wait, |_, parcel: &Parcel| is_exact(parcel).then(|| parcel.clone()));
        tokio::select! {
            collected = collected => collected.ok(),
            () = until_turned_down => None,
        }
    }
}
