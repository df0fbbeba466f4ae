//! Whether a file that was saved is kept. A receipt stays valid after its term is over or its
//! replicas are lost, so only fresh proofs can say.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail, ensure};
use client::health::{Footprint, HealthChecker, HealthError, NotProving};
use client::{Network, Reader};
use protocol::calls::question::Now;
use protocol::{Form, Receipt, Stale, Window};
use tokio::time::{Instant, sleep};

use crate::options::{ASK_TIMEOUT, Trust};
use crate::output::note;

/// A retry may join a save that began earlier, by up to one part in this many of a term.
const SLACK_TERM_PARTS: u32 = 100;
/// How often a file that waits for its seal is looked at.
const WATCH_SLOTS: u32 = 8;
/// The lab pays for each time that a file is sent again, so there are few.
const MAX_RESENDS: usize = 2;
/// Time for a gateway to notice that nodes fail, and to open a sector on others.
const RESEND_SLOTS: u32 = 8;

#[derive(Debug, thiserror::Error)]
#[error(
    "the gateway gave a receipt for replicas that are not being proved, so do not count it as \
     saved{0}"
)]
struct Unproved(String);

pub(super) struct Upkeep {
    network: Network,
    health: HealthChecker,
    /// A receipt that ends before this window is for an earlier saving of the same bytes.
    least_end: Window,
    has_noted_a_wait: AtomicBool,
}

impl Upkeep {
    pub(super) async fn new(network: Network) -> Result<Self> {
        let now = network.ask(&Now, ASK_TIMEOUT).await.map_err(HealthError::from)?.window;
        let term = network.genesis().profile.term_windows;
        let least_end = now.after(term - term.div_ceil(SLACK_TERM_PARTS));
        let health = HealthChecker::new(Reader::new(network.clone()), ASK_TIMEOUT);
        Ok(Self { network, health, least_end, has_noted_a_wait: false.into() })
    }

    /// `None` if no genesis is named, so that there are no verifiers to ask.
    pub(super) async fn if_named(trust: &Trust) -> Result<Option<Self>> {
        let Some(network) = trust.visit()? else { return Ok(None) };
        Self::new(network).await.map(Some)
    }

    pub(super) async fn keeps(&self, receipt: &Receipt) -> Result<bool> {
        let is_kept = self.health.is_kept(&Footprint::of(receipt)).await;
        is_kept.context("cannot tell whether it is still kept")
    }

    /// Whether all three replicas are sealed, have been decoded and have fresh proofs. It fails if no
    /// wait can help.
    pub(super) async fn is_safe(&self, footprint: &Footprint) -> Result<bool> {
        let problem = match self.health.check_file_and_repairs(footprint).await {
            Ok(health) => match health.problem() {
                None => return Ok(health.form() == Some(Form::Sealed)),
                Some(problem) if health.condition().is_beyond_repair() => bail!(problem),
                Some(problem) => problem,
            },
            Err(error) => error.to_string(),
        };
        if !self.has_noted_a_wait.swap(true, Ordering::Relaxed) {
            note(format_args!("keep your own copies, while this waits for a file: {problem}"));
        }
        Ok(false)
    }

    /// Waits until all of a footprint is safe in one pass.
    pub(super) async fn until_safe(&self, footprint: &Footprint) -> Result<()> {
        while !self.is_safe(footprint).await? {
            sleep(self.network.genesis().profile.slot()).await;
        }
        Ok(())
    }

    /// Returns only once a file is found to be beyond repair.
    pub(super) async fn until_lost(&self, footprint: &Footprint) -> anyhow::Error {
        loop {
            sleep(self.network.genesis().profile.slot() * WATCH_SLOTS).await;
            if let Err(loss) = self.is_safe(footprint).await {
                return loss;
            }
        }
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
            bail!(Unproved(problem.map(|problem| format!(": {problem}")).unwrap_or_default()));
        }
        Ok(())
    }

    /// Saves again if [`Self::check_new`] finds that all the new replicas fail. A gateway opens its
    /// sectors in advance, so it may use one whose nodes have just begun to fail.
    pub(super) async fn despite_failing_nodes<T>(
        &self,
        save: impl AsyncFn() -> Result<T>,
    ) -> Result<T> {
        let mut resends = 0..MAX_RESENDS;
        loop {
            match save().await {
                Err(error) if error.is::<Unproved>() && resends.next().is_some() => {
                    sleep(self.network.genesis().profile.slot() * RESEND_SLOTS).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// Whether a whole copy of a file that was just paid for passed its latest challenge, on a node
    /// that is answering. Unlike [`Self::keeps`], it does not wait for a sweep after an outage.
    pub(super) async fn has_a_copy_of(&self, footprint: &Footprint) -> Result<bool> {
        let (give_up_at, mut is_first_doubt) = (Instant::now() + ASK_TIMEOUT, true);
        loop {
            match self.health.is_kept(footprint).await {
                // Receipts go on while the ledger lags. If that catches up during the check, the
                // file's proofs look old beside the network's.
                Ok(false) if std::mem::take(&mut is_first_doubt) => {
                    sleep(self.network.genesis().profile.slot()).await;
                }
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
