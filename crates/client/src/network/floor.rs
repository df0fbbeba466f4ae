//! Keeping a command from showing an older ledger than an earlier command did.
//!
//! Verifiers that are split in half all go on answering, and one half may be a block behind. A command
//! remembers nothing, so it first finds the highest block that f+1 answer from, and then believes no
//! verifier until that has reached it.

use std::collections::HashSet;
use std::sync::Mutex;
use std::time::Duration;

use daemon::lock;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use protocol::calls::verifier::ReadHeight;
use protocol::{Committee, Peer, PublicKey, Verifier};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::committee::CHECK_TIMEOUT;
use super::{Network, QUORUM_TIMEOUT};

/// Once 2f+1 have replied, one that hangs must not use up a question's whole timeout.
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct Floor {
    height: OnceCell<u64>,
    reached_by: Mutex<HashSet<PublicKey>>,
}

impl Network {
    /// From now on, the word of f+1 verifiers counts only if they have reached every block that f+1
    /// had when the first question was asked.
    pub fn without_going_back(self) -> Self {
        self.0.floor.get_or_init(Floor::default);
        self
    }

    /// Whether this verifier's next answer will be recent enough.
    pub(super) async fn is_above_floor(&self, peer: &Peer) -> bool {
        let Some((floor, height)) = self.floor().await else { return true };
        if height == 0 || lock(&floor.reached_by).contains(&peer.key) {
            return true;
        }
        let theirs = self.call_verifier(peer, &ReadHeight).await;
        let is_above = theirs.is_ok_and(|theirs| theirs >= Some(height));
        lock(&floor.reached_by).extend(is_above.then_some(peer.key));
        is_above
    }

    /// The floor and its height, if there is to be one.
    pub(super) async fn floor(&self) -> Option<(&Floor, u64)> {
        let floor = self.0.floor.get()?;
        Some((floor, *floor.height.get_or_init(|| self.find_floor(floor)).await))
    }

    /// Asks while the committee is being confirmed, so that verifiers that hang are waited for once.
    /// Former verifiers may lie together, so their heights do not count.
    async fn find_floor(&self, floor: &Floor) -> u64 {
        // The first calls must also connect.
        let wait =
            if self.0.committee_confirmed.initialized() { QUORUM_TIMEOUT } else { CHECK_TIMEOUT };
        let mut committees = self.committee();
        loop {
            let asked = committees.borrow_and_update().clone();
            let found = future::join(self.confirm_committee(), self.floor_among(&asked, wait));
            tokio::select! {
                ((), (height, reached_by)) = found => {
                    if committees.borrow().epoch == asked.epoch {
                        lock(&floor.reached_by).extend(reached_by);
                        return height;
                    }
                }
                _ = committees.changed() => {}
            }
        }
    }

    /// Any f+1 that have answered before have a member among any 2f+1, so it need hear no more once
    /// that many are not ahead.
    async fn floor_among(&self, committee: &Committee, wait: Duration) -> (u64, Vec<PublicKey>) {
        let ask = |verifier: Verifier| async move {
            let height = self.client().call(&verifier.peer, &ReadHeight, wait).await;
            Some((height.ok()??, verifier.peer.key))
        };
        let mut replies: FuturesUnordered<_> =
            committee.verifiers.clone().into_iter().map(ask).collect();
        let (mut heard, mut height) = (Vec::new(), 0);
        while heard.get(committee.quorum() - 1).is_none_or(|&(theirs, _)| theirs > height) {
            let patience = if heard.len() < committee.quorum() { wait } else { STRAGGLER_PATIENCE };
            let Ok(Some(reply)) = timeout(patience, replies.next()).await else { break };
            heard.extend(reply);
            heard.sort_unstable();
            height = heard.iter().nth_back(committee.one_honest() - 1).map_or(0, |it| it.0);
        }
        (height, heard.iter().filter(|it| it.0 >= height).map(|it| it.1).collect())
    }
}
