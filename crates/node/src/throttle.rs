//! Keeps trouble that lasts from filling the log.

use std::collections::HashSet;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use daemon::lock;
use protocol::ReplicaId;

/// Work on a damaged replica fails again in every slot. This lets each kind of failure be logged
/// once in a period for each replica.
pub(crate) struct LogThrottle {
    period: Duration,
    logged: Mutex<Logged>,
}

struct Logged {
    since: Instant,
    topics: HashSet<(&'static str, ReplicaId)>,
}

impl LogThrottle {
    pub(crate) fn new(period: Duration) -> Self {
        let logged = Logged { since: Instant::now(), topics: HashSet::new() };
        Self { period, logged: Mutex::new(logged) }
    }

    /// Whether this is the period's first mention of the topic for this replica.
    pub(crate) fn allows(&self, topic: &'static str, replica: ReplicaId) -> bool {
        let mut logged = lock(&self.logged);
        if logged.since.elapsed() >= self.period {
            *logged = Logged { since: Instant::now(), topics: HashSet::new() };
        }
        logged.topics.insert((topic, replica))
    }
}
