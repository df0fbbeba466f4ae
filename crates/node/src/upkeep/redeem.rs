//! Getting back the collateral on replicas that were replaced while the node was away.

use std::sync::Arc;

use daemon::blocking;
use protocol::calls::question::{Redeemable, RedeemableBy};
use protocol::{Action, ReplicaId};
use tokio::time::sleep;

use super::Setback;
use crate::Node;

impl Node {
    /// Offers verifiers every such copy that is here, and waits for the next pass. One that is damaged,
    /// or on an absent disk, is left for later, since it would hold up the others.
    pub(super) async fn redeem_copies(self: Arc<Self>) -> Result<(), Setback> {
        let mut from = ReplicaId::FIRST;
        loop {
            // There is no answer while verifiers have enough to decode.
            let Ok(listed) = self.ask(RedeemableBy { node: self.key(), from }).await else {
                sleep(self.profile().slot()).await;
                continue;
            };
            let Some(last_listed) = listed.last().map(|it| it.replica) else { break };
            let node = self.clone();
            let choose = move || {
                let whole = listed.into_iter().filter(|&copy| node.can_show(copy));
                whole.map(|copy| copy.replica).take(RedeemableBy::AT_ONCE).collect()
            };
            let offered: Vec<_> = blocking(choose).await;
            let last = offered.last().copied().unwrap_or(last_listed);
            from = ReplicaId { number: last.number.saturating_add(1), ..last };
            if !offered.is_empty() {
                tracing::info!(copies = offered.len(), "redeeming replaced copies");
                self.network.submit(Action::Redeem(offered)).await?;
            }
        }
        sleep(self.profile().window() / 2).await;
        Ok(())
    }

    /// Whether verifiers would find each of its segments sound, in the form that they will ask for. It blocks.
    fn can_show(&self, Redeemable { replica, segments, sealed_segments }: Redeemable) -> bool {
        (0..segments).all(|index| {
            self.store.is_sound(replica, index)
                || (index >= sealed_segments && self.masked.is_readable(replica, index))
        })
    }
}
