//! Having verifiers fetch a segment, for an owner whom its nodes will not serve.

use std::time::Duration;

use bytes::Bytes;
use proof::DataRoot;
use protocol::calls::verifier::Collect;
use protocol::{Action, Rejection, SectorId};
use tokio::time::sleep;

use super::{Network, SubmitError};

/// Another of our reads may have collected what this one paid for.
const REPEAT_PAUSE: Duration = Duration::from_secs(4);
const BUSY_PAUSE: Duration = Duration::from_millis(250);

impl Network {
    /// A segment of one of our sectors. It costs a fee.
    pub(crate) async fn demand(
        &self,
        sector: SectorId,
        segment: u32,
        root: DataRoot,
    ) -> Option<Bytes> {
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
        let collected = self.canvass(&call, self.patience(), |_, bytes: &Bytes| {
            (DataRoot::of(bytes) == root).then(|| bytes.clone())
        });
        tokio::select! {
            collected = collected => collected.ok(),
            () = until_turned_down => None,
        }
    }
}
