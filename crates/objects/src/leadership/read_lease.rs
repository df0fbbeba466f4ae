//! Knowing, before each answer, that no other catalogue has acknowledged a write under our key.
//!
//! Having the lease is not enough, since a gateway that is paused or cut off loses it unawares, and
//! its clocks may have stood still too. So each request waits for a yes that f+1 verifiers gave after
//! it arrived. One of them is honest, and says by its own clock how old its knowledge may be. A
//! successor writes nothing until the oldest yes that its predecessors may accept has run out.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use daemon::lock;
use protocol::calls::question::{ConfirmLease, Currency, LeaseConfirmation};
use protocol::{Action, Calendar, Window};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::Leadership;
use crate::context::ASK_TIMEOUT;
use crate::failure::{CatchUpError, Failure};

/// How long a request waits for a yes.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The verifiers are asked one round at a time, for all the requests that arrived before it began.
#[derive(Default)]
pub(super) struct Confirmations {
    rounds_begun: AtomicU64,
    wanted: Notify,
    latest: watch::Sender<Option<Confirmation>>,
    /// When a yes last showed that 2f+1 verifiers were in step with each other.
    in_step_at: Mutex<Option<Instant>>,
}

/// A yes of the verifiers.
#[derive(Clone, Copy)]
struct Confirmation {
    round: u64,
    at: SystemTime,
    said: LeaseConfirmation,
}

impl Leadership {
    /// Waits until what the catalogue says from now on is right for a request that has arrived.
    pub async fn confirm_lease(&self) -> Result<(), Failure> {
        let Confirmations { rounds_begun, wanted, latest, .. } = &self.confirmations;
        let (too_early, mut latest) = (rounds_begun.load(Ordering::SeqCst), latest.subscribe());
        wanted.notify_one();
        let covers = |yes: &Option<Confirmation>| yes.is_some_and(|yes| yes.round > too_early);
        let unsure = |_| {
            let why = "the gateway cannot learn from the verifiers that it is up to date";
            Failure::unconfirmed(why)
        };
        timeout(PATIENCE, latest.wait_for(covers)).await.map(drop).map_err(unsure)
    }

    /// Asks whenever a request is waiting, and otherwise once in a slot. It never returns.
    pub(crate) async fn keep_confirming(&self) {
        let Confirmations { rounds_begun, wanted, latest, .. } = &self.confirmations;
        loop {
            let round = rounds_begun.fetch_add(1, Ordering::SeqCst) + 1;
            let outcome = self.confirm_once().await;
            let failed = |error: &_| tracing::warn!(%error, "cannot confirm the lease");
            if let Ok(Some(said)) = outcome.inspect_err(failed) {
                if said.currency != Currency::Aged {
                    *lock(&self.confirmations.in_step_at) = Some(Instant::now());
                }
                latest.send_replace(Some(Confirmation { round, at: SystemTime::now(), said }));
                _ = timeout(self.profile.slot(), wanted.notified()).await;
            } else {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    async fn confirm_once(&self) -> Result<Option<LeaseConfirmation>, CatchUpError> {
        let (question, held) = (ConfirmLease(self.network.key().public()), self.lease.get());
        let may_be_ours = |said: &LeaseConfirmation| held.is_none() || said.lease.as_ref() == held;
        let mut said = self.network.ask_for_recent(&question, ASK_TIMEOUT, may_be_ours).await?;
        if said.currency == Currency::Aged && !self.has_leeway(said).await? {
            let will_do = |it: &LeaseConfirmation| may_be_ours(it) && it.currency != Currency::Aged;
            said = self.network.ask_for_recent(&question, ASK_TIMEOUT, will_do).await?;
        }
        let Some(lease) = said.lease else { return Ok(None) };
        // An intact catalogue answers while it passes from one lease to the next.
        if held.is_none() && !self.catalogue.leases().await?.contains(&lease) {
            return Ok(None);
        }
        if said.currency == Currency::Unknown {
            self.submit_for_lease(Action::KeepLease(lease)).await?;
        }
        Ok(Some(said))
    }

    /// Verifiers that answer us may still be cut off from each other.
    pub(super) fn were_verifiers_in_step(&self, within: Duration) -> bool {
        lock(&self.confirmations.in_step_at).is_some_and(|at| at.elapsed() < within)
    }

    pub(super) fn last_said(&self) -> Option<LeaseConfirmation> {
        self.confirmations.latest.borrow().map(|yes| yes.said)
    }

    /// A window that has opened. For an assured request it is at most minutes out of date.
    pub(crate) fn window(&self) -> Window {
        self.last_said().map(|said| said.window).unwrap_or_default()
    }

    /// `None` in read-only mode, in which the ledger's time is not known.
    pub fn calendar(&self) -> Option<Calendar> {
        let yes = (*self.confirmations.latest.borrow())?;
        Some(Calendar::new(&self.profile, yes.said.window, yes.at.into()))
    }
}
