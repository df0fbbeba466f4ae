//! A second opinion on the time, for whatever ends at a date. One machine's clock can jump by years.

use std::time::{Duration, SystemTime};

use protocol::UnixTime;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::Leadership;
use crate::context::ASK_TIMEOUT;
use crate::failure::Failure;

const READING_INTERVAL_SLOTS: u32 = 8;
/// Sound clocks differ by less, and then ours decides alone.
const TOLERANCE_MS: u64 = 60_000;

/// What the verifiers' clocks last said, and when we asked.
#[derive(Default)]
pub(super) struct VerifiersClock(watch::Sender<Option<(UnixTime, Instant)>>);

impl VerifiersClock {
    fn now(&self) -> Option<UnixTime> {
        let (time, asked) = (*self.0.borrow())?;
        Some(UnixTime(time.0.saturating_add(asked.elapsed().as_millis() as u64)))
    }
}

impl Leadership {
    /// It never returns.
    pub(super) async fn follow_verifiers_clock(&self) {
        let mut was_wrong = false;
        loop {
            let asked = Instant::now();
            let Ok(time) = self.network.wall_clock(ASK_TIMEOUT).await else {
                sleep(self.profile.slot()).await;
                continue;
            };
            self.clock.0.send_replace(Some((time, asked)));
            let error_ms = time.0.abs_diff(UnixTime::from(SystemTime::now()).0);
            let is_wrong = error_ms > TOLERANCE_MS;
            if is_wrong && !was_wrong {
                let by = daemon::words::span(Duration::from_millis(error_ms));
                tracing::warn!("this machine's clock differs from the verifiers' by {by}");
            }
            was_wrong = is_wrong;
            sleep(self.profile.slot() * READING_INTERVAL_SLOTS).await;
        }
    }

    /// A time that has passed both by our clock and, give or take a minute, by the verifiers'.
    pub fn passed_time(&self) -> Result<UnixTime, Failure> {
        let unknown = || Failure::unconfirmed("the verifiers' time is not known yet");
        let theirs = self.clock.now().ok_or_else(unknown)?;
        Ok(UnixTime(theirs.0.saturating_add(TOLERANCE_MS)).min(SystemTime::now().into()))
    }

    /// Fails if our clock is ahead of the verifiers', and so may show a lock as over too soon.
    pub fn check_clock(&self) -> Result<(), Failure> {
        let ours = UnixTime::from(SystemTime::now());
        let ahead = || Failure::unconfirmed("the gateway's clock is ahead of the verifiers'");
        (self.passed_time()? >= ours).then_some(()).ok_or_else(ahead)
    }

    /// The verifiers' time, as soon as it is known.
    pub async fn verifiers_time(&self) -> UnixTime {
        _ = self.clock.0.subscribe().wait_for(Option::is_some).await;
        self.clock.now().unwrap_or_default()
    }
}
