//! Asks the verifiers how things stand, once for all readers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use client::health::{HealthChecker, NetworkHealth};
use client::{Network, NoAnswer, Reader};
use protocol::calls::question::Question;
use protocol::calls::report::{RecentWindows, WindowSummary};
use protocol::{Profile, UnixTime};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::pace::Pace;

const LOOK_PAUSE: Duration = Duration::from_secs(3);
const ASK_TIMEOUT: Duration = Duration::from_secs(10);

/// The network at one moment.
#[derive(Clone)]
pub(crate) struct Sight {
    pub(crate) health: NetworkHealth,
    pub(crate) windows: Vec<WindowSummary>,
    /// Known once some repairs have been seen to end.
    pub(crate) repair_time_left: Option<Duration>,
    seen: Instant,
    /// The verifiers' time when it was seen.
    seen_at: UnixTime,
}

impl Sight {
    /// The same figures judged as of now, since their proofs age while the verifiers do not answer.
    fn aged(&self, profile: &Profile) -> Self {
        let now = UnixTime(self.seen_at.0.saturating_add(self.seen.elapsed().as_millis() as u64));
        let health = NetworkHealth::assess(self.health.status.clone(), now, profile);
        Self { health, ..self.clone() }
    }

    /// Its age, if the verifiers have since failed to answer.
    pub(crate) fn stale_for(&self) -> Option<Duration> {
        Some(self.seen.elapsed()).filter(|age| *age > LOOK_PAUSE + ASK_TIMEOUT)
    }
}

pub(crate) struct Lookout {
    pub(crate) network: Network,
    pub(crate) files: HealthChecker,
    latest: watch::Sender<Option<Arc<Sight>>>,
}

impl Lookout {
    pub(crate) fn new(network: Network) -> Self {
        let files = HealthChecker::new(Reader::new(network.clone()), ASK_TIMEOUT);
        Self { network, files, latest: watch::Sender::new(None) }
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
            let health = NetworkHealth::fetch(&self.network, ASK_TIMEOUT);
            let sight = match tokio::try_join!(health, self.ask(&RecentWindows)) {
                Ok((health, windows)) => {
                    let seen = Instant::now();
                    let repair_time_left = pace.time_left(seen, &health.status.repairs);
                    Some(Sight { seen_at: health.now, health, windows, repair_time_left, seen })
                }
                Err(_) => self.latest.borrow().as_ref().map(|it| it.aged(self.profile())),
            };
            self.latest.send_replace(sight.map(Arc::new));
            sleep(LOOK_PAUSE).await;
        }
    }
}
