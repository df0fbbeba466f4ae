//! Windows as dates. No certificate has a date in it, so that takes the verifiers.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, stream};
use jiff::Timestamp;
use protocol::calls::question::{Locate, Now};
use protocol::{Calendar, Receipt, UnixTime, Window};

use crate::options::Trust;

/// A check that works offline must not wait long for what is only a convenience.
const TIMEOUT: Duration = Duration::from_secs(2);
const QUESTIONS_AT_ONCE: usize = 32;

/// The network's calendar, if a genesis is named and its verifiers answer at once.
pub(super) async fn ask_for_calendar(trust: &Trust) -> Option<Calendar> {
    let network = trust.visit().ok()??;
    let now = tokio::time::timeout(TIMEOUT, network.ask(&Now, TIMEOUT)).await.ok()?.ok()?;
    Some(Calendar::new(&network.genesis().profile, now.window, SystemTime::now().into()))
}

/// The window until which the ledger now keeps all of a receipt's sectors, if it says so at once.
/// The receipt itself goes on stating its first term, however often the file is renewed.
pub(super) async fn ask_for_end(trust: &Trust, receipt: &Receipt) -> Option<Window> {
    let network = &trust.visit().ok()??;
    let sectors = BTreeSet::from_iter(receipt.certificates.iter().map(|it| it.statement.sector));
    let end_of = |id| async move { Some(network.ask(&Locate(id), TIMEOUT).await.ok()??.ends) };
    let ends = stream::iter(sectors).map(end_of).buffer_unordered(QUESTIONS_AT_ONCE);
    // A sector that has ended, or is not answered for, counts as the least.
    tokio::time::timeout(TIMEOUT, ends.collect::<Vec<_>>()).await.ok()?.into_iter().min()?
}

pub fn timestamp(time: UnixTime) -> Option<Timestamp> {
    Timestamp::from_millisecond(time.0.try_into().ok()?).ok()
}
