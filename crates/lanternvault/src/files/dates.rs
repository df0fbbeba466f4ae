//! Windows as dates. No certificate has a date in it, so that takes the verifiers.

use std::time::{Duration, SystemTime};

use jiff::Timestamp;
use protocol::calls::question::Now;
use protocol::{Calendar, UnixTime};

use crate::options::Trust;

/// A check that works offline must not wait long for what is only a convenience.
const TIMEOUT: Duration = Duration::from_secs(2);

/// The network's calendar, if a genesis is named and its verifiers answer at once.
pub(super) async fn ask_for_calendar(trust: &Trust) -> Option<Calendar> {
    let network = trust.visit().ok()??;
    let now = tokio::time::timeout(TIMEOUT, network.ask(&Now, TIMEOUT)).await.ok()?.ok()?;
    Some(Calendar::new(&network.genesis().profile, now.window, SystemTime::now().into()))
}

pub(super) fn timestamp(time: UnixTime) -> Option<Timestamp> {
    Timestamp::from_millisecond(time.0.try_into().ok()?).ok()
}
