//! Knowing, before each answer, that no other catalogue has acknowledged a write under our key.
//!
//! Having the lease is not enough, since a gateway that is paused or cut off loses it unawares. So
//! it keeps asking, and each yes of f+1 verifiers is good for a span from when it was asked for. A
//! successor waits for longer than that after 2f+1 have seen its own lease. Neither needs the
//! ledger to move, and the only clocks compared are each gateway's with itself.

use std::time::{Duration, Instant, SystemTime};

use protocol::calls::question::{ConfirmLease, LeaseConfirmation, LeaseOf};
use protocol::{Action, Calendar, Committee, LEASE_TICKS, LeaseId, Window};
use tokio::time::{sleep, timeout};

use super::catch_up::{ASK_TIMEOUT, Behind};
use super::{Failure, Store};

/// How long a request waits for a yes.
const PATIENCE: Duration = Duration::from_secs(10);
/// A successor allows for clocks whose rates differ by this much.
const CLOCK_SLACK: f64 = 1.05;

/// The verifiers' last yes.
#[derive(Clone, Copy)]
pub(super) struct Assurance {
    asked: Moment,
    window: Window,
}

/// One clock stands still while its machine is suspended, and the other can be set back.
#[derive(Clone, Copy)]
struct Moment(Instant, SystemTime);

impl Store {
    /// Waits until what the catalogue says from now on is right for a request that has arrived.
    pub(crate) async fn assured(&self) -> Result<(), Failure> {
        let (arrived, span, mut latest) = (Moment::now(), self.span(), self.assurance.subscribe());
        let covers =
            |yes: &Option<Assurance>| yes.is_some_and(|yes| arrived.since(yes.asked) < span);
        let unsure = |_| {
            let why = "the gateway cannot learn from the verifiers that it is up to date";
            Failure::unconfirmed(why)
        };
        timeout(PATIENCE, latest.wait_for(covers)).await.map(drop).map_err(unsure)
    }

    pub(crate) async fn seek_assurance(&self) -> Result<(), Behind> {
        let asked = Moment::now();
        let question = ConfirmLease(self.network.key().public());
        let LeaseConfirmation { lease, window, .. } =
            self.network.ask(&question, ASK_TIMEOUT).await?;
        let ours = match self.lease.get() {
            Some(&ours) => [ours; 2],
            // An intact catalogue answers while it passes from one lease to the next.
            None => self.catalogue.leases().await?,
        };
        if lease.is_some_and(|lease| ours.contains(&lease)) {
            self.assurance.send_replace(Some(Assurance { asked, window }));
        }
        Ok(())
    }

    /// A window that has opened. For an assured request it is at most minutes out of date.
    pub(super) fn window(&self) -> Window {
        self.assurance.borrow().map(|yes| yes.window).unwrap_or_default()
    }

    /// `None` in read-only mode, in which the ledger's time is not known.
    pub(crate) fn calendar(&self) -> Option<Calendar> {
        let yes = (*self.assurance.borrow())?;
        Some(Calendar::new(&self.profile, yes.window, yes.asked.1.into()))
    }

    /// Returns once no gateway of an earlier lease can still be assured.
    pub(super) async fn outwait_predecessors(&self, lease: LeaseId) -> Result<(), Behind> {
        let question = LeaseOf(self.network.key().public());
        while self.network.ask_until(Committee::quorum, &question, ASK_TIMEOUT).await?
            != Some(lease)
        {
            self.submit_for_lease(Action::KeepLease(lease)).await?;
        }
        let has_handed_over = self.network.committee().borrow().epoch > 0;
        let stragglers = LeaseConfirmation::OUTLASTS_HANDOVER * u32::from(has_handed_over);
        sleep((self.span() + stragglers).mul_f64(CLOCK_SLACK)).await;
        Ok(())
    }

    fn span(&self) -> Duration {
        self.profile.slot() * LEASE_TICKS
    }
}

impl Moment {
    fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    fn since(self, earlier: Self) -> Duration {
        self.0.duration_since(earlier.0).max(self.1.duration_since(earlier.1).unwrap_or_default())
    }
}
