//! The parts that a completion takes over without asking the network about them.
//!
//! A client completes its upload as soon as its last part is acknowledged. The start of the file, which
//! has waited in the spool, then travels beside the parts that are still under way. The ledger is asked
//! only about parts so old that it could have found them lost. It would keep the completion waiting for
//! a slot or more to say anything about a newer one.

use archive::Draft;
use metadata::{Metadata, PartId, now_ms};
use protocol::Receipt;
use tokio::sync::watch;

use super::Writes;

/// The parts whose bytes this gateway's archive has, and whose receipts are not yet recorded.
#[derive(Default)]
pub(super) struct PartsUnderWay(watch::Sender<Vec<(PartId, Draft)>>);

/// Its part is under way until it is dropped.
pub(super) struct UnderWay<'a>(&'a PartsUnderWay, PartId);

impl PartsUnderWay {
    pub(super) fn add(&self, part: PartId, draft: Draft) -> UnderWay<'_> {
        self.0.send_modify(|parts| parts.push((part, draft)));
        UnderWay(self, part)
    }

    /// Waits until this part is under way, which it may never be.
    pub(super) async fn draft_of(&self, part: PartId) -> Draft {
        let mut parts = self.0.subscribe();
        loop {
            if let Some((_, draft)) = parts.borrow_and_update().iter().find(|it| it.0 == part) {
                return draft.clone();
            }
            _ = parts.changed().await;
        }
    }

    /// Waits until each of these that is under way is saved or refused.
    pub(super) async fn until_over(&self, wanted: &[PartId]) {
        for part in wanted {
            _ = self.0.subscribe().wait_for(|parts| parts.iter().all(|it| it.0 != *part)).await;
        }
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|parts| parts.retain(|it| it.0 != self.1));
    }
}

impl Writes {
    /// A saved part's pieces, if no challenge that it has failed since could have been settled yet.
    pub(super) fn draft_if_fresh(&self, receipt: &Receipt) -> Option<Draft> {
        let profile = &self.profile;
        let saved_ms = Metadata::of(&receipt.claim.entry.label).ok()?.modified_ms;
        let fresh_ms = u64::from(profile.slot_ms) * u64::from(profile.slots_ahead());
        if now_ms().abs_diff(saved_ms) >= fresh_ms || self.has_given_up_any_of(receipt) {
            return None;
        }
        Draft::of_saved(receipt, self.leadership.window().after(profile.term_windows))?.pop()
    }
}
