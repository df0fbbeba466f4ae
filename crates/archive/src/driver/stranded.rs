//! Showing the ledger a lane's receipts, when too few verifiers remember the lane to close it.

use std::convert::Infallible;

use daemon::lock;
use proof::{Commitment, Layout};
use protocol::calls::lanes::StrandedAt;
use protocol::{Action, LaneBatch, LaneId};
use tokio::time::sleep;

use super::sending::SharedLane;
use super::{Driver, LEDGER_TIMEOUT, calls};

/// The treasury can close a stranded lane a window after it became so.
const ASK_EVERY_SLOTS: u32 = 4;

impl Driver {
    pub(super) async fn list_if_stranded(&self, lane: LaneId, shared: &SharedLane) -> Infallible {
        loop {
            sleep(self.network.genesis().profile.slot() * ASK_EVERY_SLOTS).await;
            if !lock(&shared.receipts).is_empty()
                && let Ok(Some(page)) = self.network.ask(&StrandedAt(lane), LEDGER_TIMEOUT).await
                && let Some(list) = self.receipted_from(lane, shared, page)
            {
                tracing::warn!(sector = %lane.sector, "showing the receipts of a stranded lane");
                _ = calls::insist(&self.network, list).await;
                return std::future::pending().await;
            }
        }
    }

    /// The batches from this page to the last that has a receipt, unless there are none.
    fn receipted_from(&self, lane: LaneId, shared: &SharedLane, page: u32) -> Option<Action> {
        let layout = Layout::new(self.network.genesis().profile.segment_bytes()).ok()?;
        let (receipts, sent) = (lock(&shared.receipts).clone(), lock(&shared.sent).clone());
        let (&last, receipt) = receipts.last_key_value()?;
        let signed = lock(&shared.signed);
        let commitment = |index, seat: usize| match (receipts.get(&index), signed.get(&index)) {
            (Some(receipt), _) => receipt.statement.replicas[seat].commitment,
            (None, Some(signed)) => signed.commits[seat].statement.commitment,
            (None, None) => Commitment([0; 32]),
        };
        let new = (0..=last).zip(sent).filter(|(_, batch)| batch.first_page >= page);
        let batches = Vec::from_iter(new.map(|(index, batch)| LaneBatch {
            batch,
            is_last: batch.end_page() >= layout.shared_pages(),
            commitments: std::array::from_fn(|seat| commitment(index, seat)),
        }));
        let receipt = Box::new(receipt.as_ref().clone());
        (!batches.is_empty()).then_some(Action::ListReceipted { lane, batches, receipt })
    }
}
