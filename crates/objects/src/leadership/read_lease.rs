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
use futures::future::{FutureExt, join, join_all, try_join};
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
/// Rounds overlap, so a request waits at most this long for its own to begin.
const ROUND_SPACING: Duration = Duration::from_millis(20);
const ROUNDS_AT_ONCE: usize = 8;

/// The verifiers are asked in rounds, each for all the requests that arrived before it began.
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

/// A request's question to the verifiers. Its work may run meanwhile, but no answer may go out.
#[must_use = "no answer is safe until the lease is confirmed"]
pub struct LeaseQuestion<'a> {
    leadership: &'a Leadership,
    too_early: u64,
    /// By this window, or a later one, the work judges which files have ended.
    window: Window,
}

impl LeaseQuestion<'_> {
    /// For work that has yet to begin.
    pub async fn confirmed(&self) -> Result<(), Failure> {
        timeout(PATIENCE, self.leadership.yes_after(self.too_early)).await.map_err(|_| unsure())
    }

    /// Does a read, and holds its outcome back until the lease is confirmed.
    pub async fn beside_read<T>(&self, read: impl Future<Output = T>) -> Result<T, Failure> {
        Ok(try_join(read.map(Ok), self.upholds_work()).await?.0)
    }

    /// The same for a write. Once it `may_have_written` it cannot be refused, so it waits for as
    /// long as the confirmation takes.
    pub async fn beside_write<T>(
        &self,
        write: impl Future<Output = T>,
        may_have_written: impl FnOnce(&T) -> bool,
    ) -> Result<T, Failure> {
        let (outcome, upheld) = join(write, self.upholds_work()).await;
        if !may_have_written(&outcome) {
            upheld?;
        }
        self.leadership.yes_after(self.too_early).await;
        Ok(outcome)
    }

    /// Reads allow for one window that has closed unheard, and a frozen gateway can miss more.
    pub async fn upholds_work(&self) -> Result<(), Failure> {
        self.confirmed().await?;
        (self.leadership.window() <= self.window.after(1)).then_some(()).ok_or_else(unsure)
    }
}

fn unsure() -> Failure {
    Failure::unconfirmed("the gateway cannot learn from the verifiers that it is up to date")
}

impl Leadership {
    /// Waits until what the catalogue says is right for a request that has arrived.
    pub async fn confirm_lease(&self) -> Result<(), Failure> {
        self.ask_for_lease().await?.confirmed().await
    }

    /// Asks on behalf of a request that has arrived, whose work may then begin. If the verifiers have
    /// been in trouble, it first waits for their answer, so that a write can still be refused.
    pub async fn ask_for_lease(&self) -> Result<LeaseQuestion<'_>, Failure> {
        let too_early = self.confirmations.rounds_begun.load(Ordering::SeqCst);
        self.confirmations.wanted.notify_one();
        if !self.were_verifiers_in_step(self.profile.slot() + RETRY_PAUSE) {
            timeout(PATIENCE, self.yes_after(too_early)).await.map_err(|_| unsure())?;
        }
        Ok(LeaseQuestion { leadership: self, too_early, window: self.window() })
    }

    async fn yes_after(&self, too_early: u64) {
        let covers = |yes: &Option<Confirmation>| yes.is_some_and(|yes| yes.round > too_early);
        _ = self.confirmations.latest.subscribe().wait_for(covers).await;
    }

    /// Asks whenever a request is waiting, and otherwise once in a slot. It never returns.
    pub(crate) async fn keep_confirming(&self) {
        let (next, wanted) = (tokio::sync::Mutex::new(()), &self.confirmations.wanted);
        wanted.notify_one();
        let take_turns = async || {
            loop {
                let turn = next.lock().await;
                _ = timeout(self.profile.slot(), wanted.notified()).await;
                let mut round = Box::pin(self.round());
                let early = timeout(ROUND_SPACING, &mut round).await;
                drop(turn);
                if !(if let Ok(is_yes) = early { is_yes } else { round.await }) {
                    sleep(RETRY_PAUSE).await;
                    wanted.notify_one();
                }
            }
        };
        let rounds = join_all((0..ROUNDS_AT_ONCE).map(|_| take_turns()));
        join(rounds, self.follow_verifiers_clock()).await;
    }

    /// Says whether the verifiers said yes.
    async fn round(&self) -> bool {
        let Confirmations { rounds_begun, latest, in_step_at, .. } = &self.confirmations;
        let round = rounds_begun.fetch_add(1, Ordering::SeqCst) + 1;
        let failed = |error: &_| tracing::warn!(%error, "cannot confirm the lease");
        let confirmed = try_join(self.confirm_once(), self.check_memory()).await;
        let Ok((Some(said), ())) = confirmed.inspect_err(failed) else { return false };
        if said.currency != Currency::Aged {
            *lock(in_step_at) = Some(Instant::now());
        }
        if latest.borrow().is_none_or(|last| last.round < round) {
            latest.send_replace(Some(Confirmation { round, at: SystemTime::now(), said }));
        }
        true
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
        if self.reading_under.get().is_some_and(|vouched| *vouched != lease) {
            return Ok(None);
        }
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
        self.known_window().unwrap_or_default()
    }

    /// `None` until the verifiers have confirmed the lease, and so always in read-only mode.
    pub(crate) fn known_window(&self) -> Option<Window> {
        self.last_said().map(|said| said.window)
    }

    /// `None` in read-only mode, in which the ledger's time is not known.
    pub fn calendar(&self) -> Option<Calendar> {
        let yes = (*self.confirmations.latest.borrow())?;
        Some(Calendar::new(&self.profile, yes.said.window, yes.at.into()))
    }

    /// The same for the end of a lock, which a clock that is ahead would put in too early a window.
    pub(crate) fn calendar_for_locks(&self) -> Option<Calendar> {
        let yes = (*self.confirmations.latest.borrow())?;
        let at = self.passed_time().ok()?.min(yes.at.into());
        Some(Calendar::new(&self.profile, yes.said.window, at))
    }
}
