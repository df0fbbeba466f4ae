//! Having verifiers fetch a segment, for an owner or a repairer whom its nodes will not serve.

use std::time::Duration;

use net::{Patience, Progress};
use protocol::calls::verifier::{Collect, Parcel};
use protocol::{Action, Rejection, SectorId};
use tokio::time::sleep;

use super::{Network, SubmitError};

/// Another of our reads may have collected what this one paid for, so a demand is repeated unless
/// its segment is arriving.
const ARRIVING: Patience =
    Patience { silence: Duration::from_secs(4), least_bytes_per_s: 128 << 10 };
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
        self.watched_demand(sector, segment, is_exact, &Progress::default()).await
    }

    /// The same, counting in `progress` what the verifiers send.
    pub(crate) async fn watched_demand(
        &self,
        sector: SectorId,
        segment: u32,
        is_exact: impl Fn(&Parcel) -> bool,
        progress: &Progress,
    ) -> Option<Parcel> {
        let until_nothing_arrives = || ARRIVING.run_out(|| self.parcel_bytes(progress));
        let until_turned_down = async {
            loop {
                match self.submit(Action::Demand { sector, segment }).await {
                    Ok(_) => until_nothing_arrives().await,
                    Err(SubmitError::Rejected(Rejection::Busy)) => sleep(BUSY_PAUSE).await,
                    Err(_) => return,
                }
            }
        };
        let call = Collect { sector, segment };
        let wait = self.patience() + self.genesis().profile.window();
        let watched = Self(self.0.clone(), Some(progress.clone()));
        let collected = watched
            .canvass(&call, wait, |_, parcel: &Parcel| is_exact(parcel).then(|| parcel.clone()));
        tokio::select! {
            collected = collected => collected.ok(),
            () = until_turned_down => None,
        }
    }

    /// What has arrived of a demand, up to a segment from each verifier, since a liar's may never end.
    pub(crate) fn parcel_bytes(&self, progress: &Progress) -> usize {
        let verifiers = self.committee().borrow().verifiers.len();
        progress.received_bytes().min(verifiers * self.genesis().profile.segment_bytes())
    }
}
