//! Whether a file that was once saved is still kept. A receipt stays valid after its term is over
//! or its replicas are lost, so only the ledger can say.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use client::Network;
use daemon::lock;
use itertools::Itertools;
use protocol::calls::question::{Locate, Now};
use protocol::{Receipt, SectorId, Window};
use tokio::sync::OnceCell;

use crate::options::ASK_TIMEOUT;

/// A retry may join a save that began earlier, by up to one part in this many of a term.
const SLACK_TERM_PARTS: u32 = 100;

/// A folder's files share a few sectors, and each is asked about once.
pub(super) struct Upkeep {
    /// With none to ask, nothing is taken to be kept.
    network: Option<Network>,
    sectors: Mutex<HashMap<SectorId, Arc<OnceCell<Option<bool>>>>>,
}

impl Upkeep {
    pub(super) fn new(network: Option<Network>) -> Self {
        Self { network, sectors: Mutex::default() }
    }

    /// The window until which a file that is saved from now on must be paid for, if that is known.
    pub(super) async fn least_end(&self) -> Result<Window> {
        let Some(network) = &self.network else { return Ok(Window::default()) };
        let silent = "no receipt's term could be checked, so nothing was sent. To do without that \
                      check, name no genesis and pass --network-key";
        let now = network.ask(&Now, ASK_TIMEOUT).await.context(silent)?.window;
        let term = network.genesis().profile.term_windows;
        Ok(now.after(term - term.div_ceil(SLACK_TERM_PARTS)))
    }

    /// Whether each of the file's sectors is on the ledger, with a replica that passes.
    pub(super) async fn keeps(&self, receipt: &Receipt) -> Result<bool> {
        let Some(network) = &self.network else { return Ok(false) };
        for id in receipt.replicas().map(|(sector, _)| sector).dedup() {
            let ask = async || {
                let sector = network.ask(&Locate(id), ASK_TIMEOUT).await.ok()?;
                Some(sector.is_some_and(|sector| sector.seats.iter().any(|seat| seat.passing)))
            };
            let known = lock(&self.sectors).entry(id).or_default().clone();
            let silent = "the verifiers did not say whether it is still kept; try again";
            if !known.get_or_init(ask).await.context(silent)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
