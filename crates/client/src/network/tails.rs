//! Following the ledger's list of one node's pads and masked segments.

use std::time::Duration;

use protocol::Committee;
use protocol::calls::tails::{Tails, TailsOf};

use super::{Network, NoAnswer};

const NEWS_TIMEOUT: Duration = Duration::from_secs(10);
/// News waits while a quorum is asked whether the ledger has gone back in time.
const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(1);

impl Network {
    /// Waits a while for a list of our own that is newer than the `known` version. An older one would
    /// make a node abandon seals, and delete masked pages that are still drawn. So it takes a quorum
    /// to say that the ledger has gone back in time, and to give the first list after a start.
    pub async fn next_tails(&self, known: Option<u64>) -> Result<Tails, NoAnswer> {
        let node = self.key().public();
        if known.is_none() {
            return self.ask_until(Committee::quorum, &TailsOf { node, known }, NEWS_TIMEOUT).await;
        }
        let is_newer = |tails: &Tails| Some(tails.version) > known;
        match self.ask_for_recent(&TailsOf { node, known }, NEWS_TIMEOUT, is_newer).await {
            Ok(tails) => Ok(tails),
            Err(_) => {
                let question = TailsOf { node, known: None };
                self.ask_until(Committee::quorum, &question, ROLLBACK_TIMEOUT).await
            }
        }
    }
}
