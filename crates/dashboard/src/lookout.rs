//! Asks the verifiers how things stand, once for all readers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use client::{Network, NoAnswer};
use protocol::Profile;
use protocol::calls::question::Question;
use protocol::calls::report::{GetStatus, RecentWindows, Status, WindowSummary};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::pace::Pace;

const LOOK_PAUSE: Duration = Duration::from_secs(3);
const ASK_TIMEOUT: Duration = Duration::from_secs(10);

/// The network at one moment.
pub(crate) struct Sight {
    pub(crate) status: Status,
    pub(crate) windows: Vec<WindowSummary>,
    /// Known once some repairs have been seen to end.
    pub(crate) repair_time_left: Option<Duration>,
    seen: Instant,
}

impl Sight {
    /// Its age, if the verifiers have since failed to answer.
    pub(crate) fn stale_for(&self) -> Option<Duration> {
        Some(self.seen.elapsed()).filter(|age| *age > LOOK_PAUSE + ASK_TIMEOUT)
    }
}

pub(crate) struct Lookout {
    pub(crate) network: Network,
    latest: watch::Sender<Option<Arc<Sight>>>,
}

impl Lookout {
    pub(crate) fn new(network: Network) -> Self {
        Self { network, latest: watch::Sender::new(None) }
    }

    pub(crate) fn profile(&self) -> &Profile {
        &self.network.genesis().profile
    }

    pub(crate) async fn ask<Q: Question>(&self, question: &Q) -> Result<Q::Answer, NoAnswer> {
        self.network.ask(question, ASK_TIMEOUT).await
    }

    /// The latest sight, however old.
    pub(crate) async fn sight(&self) -> Result<Arc<Sight>, NoAnswer> {
        _ = timeout(ASK_TIMEOUT, self.latest.subscribe().wait_for(Option::is_some)).await;
        self.latest.borrow().clone().ok_or(NoAnswer::Timeout)
    }

    /// Keeps looking for ever.
    pub(crate) async fn watch(&self) {
        let mut pace = Pace::default();
        loop {
            if let Ok((status, windows)) =
                tokio::try_join!(self.ask(&GetStatus), self.ask(&RecentWindows))
            {
                let seen = Instant::now();
                let repair_time_left = pace.time_left(seen, &status.repairs);
                let sight = Sight { status, windows, repair_time_left, seen };
                self.latest.send_replace(Some(Arc::new(sight)));
            }
            sleep(LOOK_PAUSE).await;
        }
    }
}
