//! Whether a file that was saved is kept. A receipt stays valid after its term is over or its
//! replicas are lost, so only fresh proofs can say.

use anyhow::{Context, Result, bail, ensure};
use client::health::{Footprint, HealthChecker, HealthError, NotProving};
use client::{Network, Reader};
use protocol::calls::question::Now;
use protocol::{Receipt, Stale, Window};
use tokio::time::{Instant, sleep};

use crate::options::ASK_TIMEOUT;

/// A retry may join a save that began earlier, by up to one part in this many of a term.
const SLACK_TERM_PARTS: u32 = 100;

pub(super) struct Upkeep {
    network: Network,
    health: HealthChecker,
    /// A receipt that ends before this window is for an earlier saving of the same bytes.
    least_end: Window,
}

impl Upkeep {
    pub(super) async fn new(network: Network) -> Result<Self> {
        let now = network.ask(&Now, ASK_TIMEOUT).await.map_err(HealthError::from)?.window;
        let term = network.genesis().profile.term_windows;
        let least_end = now.after(term - term.div_ceil(SLACK_TERM_PARTS));
        let health = HealthChecker::new(Reader::new(network.clone()), ASK_TIMEOUT);
        Ok(Self { network, health, least_end })
    }

    pub(super) async fn keeps(&self, receipt: &Receipt) -> Result<bool> {
        let is_kept = self.health.is_kept(&Footprint::of(receipt)).await;
        is_kept.context("cannot tell whether it is still kept")
    }

    /// Checks that a receipt which should be new is not an old one, and does not name old segments
    /// that have since been lost.
    pub(super) async fn check_new(&self, receipt: &Receipt) -> Result<()> {
        ensure!(
            receipt.ends() >= self.least_end,
            "the gateway gave an old receipt, which ends with window {}, so do not count it as saved",
            receipt.ends()
        );
        let footprint = Footprint::of(receipt);
        if !self.has_a_copy_of(&footprint).await? {
            let problem = self.health.check_file(&footprint).await.ok().and_then(|it| it.problem());
            bail!(
                "the gateway gave a receipt for replicas that are not being proved, so do not \
                 count it as saved{}",
                problem.map(|problem| format!(": {problem}")).unwrap_or_default()
            );
        }
        Ok(())
    }

    /// Whether a whole copy of a file that was just paid for passed its latest challenge, on a node
    /// that is answering. Unlike [`Self::keeps`], it does not wait for a sweep after an outage.
    pub(super) async fn has_a_copy_of(&self, footprint: &Footprint) -> Result<bool> {
        let give_up_at = Instant::now() + ASK_TIMEOUT;
        loop {
            match self.health.is_kept(footprint).await {
                Err(HealthError::NotProving(NotProving(Stale::Unswept(_)))) => return Ok(true),
                // After an outage, an upload can finish before the first slot does.
                Err(_) if Instant::now() < give_up_at => {
                    sleep(self.network.genesis().profile.slot()).await;
                }
                known => {
                    return known.context("there is no fresh proof that it is kept; try again");
                }
            }
        }
    }
}
