//! Asking a sector's replicas in turn, without waiting long for any of them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daemon::lock;
use futures::stream;
use net::Progress;
use protocol::calls::node::NodeError;
use protocol::{Peer, PublicKey, ReplicaId, SectorInfo};
use tokio::time::{Instant, sleep, timeout};

use super::heat::{Heat, Holder};
use super::link::QUICK_BYTES_PER_S;
use super::reputation::{Conduct, Errand};
use super::request::Request;
use super::{ONE_ROUND_TRIP_BYTES, ReadError, Reader};

/// A call fails after this much silence, and never for being slow.
pub(super) const SILENCE: Duration = Duration::from_secs(15);
/// How often the rate of a long reply is noted while it arrives.
const RATE_INTERVAL: Duration = Duration::from_secs(2);
/// It is first looked at after this long, and then at doubling intervals.
pub(super) const FIRST_RATE_INTERVAL: Duration = Duration::from_millis(125);
/// How long to keep coming back to nodes that say they are busy.
pub(super) const BUSY_PATIENCE: Duration = Duration::from_secs(20);
pub(super) const FIRST_BUSY_PAUSE: Duration = Duration::from_millis(20);
pub(super) const LONGEST_BUSY_PAUSE: Duration = Duration::from_millis(640);
/// A read that may be refused comes back to overloaded nodes only within this time, unless it has a
/// place in which to wait. It is never patient, or a flood would crowd out downloads that have begun.
const REFUSAL_PATIENCE: Duration = Duration::from_millis(1500);
/// The bounds on the time that an overloaded node may name.
const RETRY_TIMES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(5)];
/// How long a read that has failed everywhere waits to hear whether the sector has moved.
const RELOCATE_TIMEOUT: Duration = Duration::from_secs(2);
/// Room for roots, a proof and framing. A node is not let fill our memory with more.
pub(super) const SPARE_REPLY_BYTES: usize = 64 << 10;

/// Why a node, or all of them, gave nothing.
pub(super) struct Miss {
    pub(super) busy: bool,
    /// When to ask again, if a node is believed to be overloaded.
    pub(super) retry_after: Option<Duration>,
    pub(super) reason: String,
}

impl Miss {
    /// This one and an earlier one together.
    pub(super) fn after(self, earlier: Option<Self>) -> Self {
        let Some(earlier) = earlier else { return self };
        let retry_after = self.retry_after.into_iter().chain(earlier.retry_after).min();
        Self { busy: self.busy || earlier.busy, retry_after, ..self }
    }
}

impl Reader {
    /// The first reply that passes `check`. `call` is given the sector's owner and a replica.
    pub(super) async fn race<C: Request<Reply = Result<R, NodeError>>, R, T>(
        &self,
        errand: Errand<'_>,
        call: impl Fn(PublicKey, ReplicaId) -> C,
        check: impl Fn(R) -> Option<T>,
    ) -> Result<T, ReadError> {
        let sector = errand.sector;
        let (mut info, mut fresh) = match self.last_seen(sector) {
            Some(info) => (info, false),
            None => (self.locate(sector).await?, true),
        };
        let (began, mut pause, mut place) = (Instant::now(), FIRST_BUSY_PAUSE, None);
        loop {
            let miss = match self.heat(&info, errand, &call, &check).await {
                Ok(won) => return Ok(won),
                Err(miss) => miss,
            };
            // An overloaded node has the segment, so the ledger need not be asked where it went.
            if miss.retry_after.is_none() && !std::mem::replace(&mut fresh, true) {
                match timeout(RELOCATE_TIMEOUT, self.locate(sector)).await {
                    Ok(Ok(now)) if !now.holders().eq(info.holders()) => {
                        info = now;
                        continue;
                    }
                    Ok(Err(gone @ ReadError::Gone(_))) => return Err(gone),
                    _ => {}
                }
            }
            let next = miss.retry_after.filter(|_| errand.terms.may_be_refused);
            let next = next.map(|it| began.elapsed() + it);
            if next > Some(REFUSAL_PATIENCE) {
                place = place.or_else(|| self.0.waiting_places.try_acquire().ok());
                if place.is_none() || next > Some(self.0.busy_timeout) {
                    return Err(ReadError::Overloaded(sector));
                }
            }
            if !miss.busy || began.elapsed() > self.0.busy_timeout {
                return Err(ReadError::Unavailable { sector, last: miss.reason });
            }
            sleep(miss.retry_after.unwrap_or(pause)).await;
            pause = (pause * 2).min(LONGEST_BUSY_PAUSE);
        }
    }

    /// Asks the replicas, the most promising first, until each has failed.
    async fn heat<C: Request<Reply = Result<R, NodeError>>, R, T>(
        &self,
        info: &SectorInfo,
        errand: Errand<'_>,
        call: &impl Fn(PublicKey, ReplicaId) -> C,
        check: &impl Fn(R) -> Option<T>,
    ) -> Result<T, Miss> {
        let me = self.0.network.key().public();
        let mut seats: Vec<_> = info.seats.iter().filter(|seat| seat.node.key != me).collect();
        let hedge_after = {
            let reputations = lock(&self.0.reputations);
            reputations.rank(&mut seats, errand, Instant::now());
            reputations.hedge_after(errand)
        };
        seats.extend(info.retired.iter().filter(|retired| retired.node.key != me));
        let holders: Vec<_> = seats.iter().map(|seat| (seat.node.clone(), seat.replica)).collect();
        let attempt = |(node, replica): Holder, progress: Progress| {
            let call = call(info.owner, replica);
            async move { self.try_node(&node, errand, call, check, &progress).await }
        };
        let allows_hedge = |waited| lock(&self.0.reputations).allows_hedge(waited);
        let mut heat = Heat::new(&self.0.link, errand, hedge_after);
        let outcome = heat.run(stream::iter(holders), attempt, allows_hedge).await;
        let nobody = || Miss { busy: false, retry_after: None, reason: String::new() };
        let (winner, won) = outcome.map_err(|miss| miss.unwrap_or_else(nobody))?;
        for (node, _) in heat.asked.iter().take_while(|holder| **holder != winner) {
            self.judge(node, Conduct::Overtaken);
        }
        Ok(won)
    }

    pub(super) async fn try_node<C: Request<Reply = Result<R, NodeError>>, R, T>(
        &self,
        node: &Peer,
        errand: Errand<'_>,
        call: C,
        check: &impl Fn(R) -> Option<T>,
        progress: &Progress,
    ) -> Result<T, Miss> {
        let (_in_flight, began) = (InFlight::new(self, node.key, errand), Instant::now());
        let client = self.0.network.client().reading_at_most(errand.size_bytes + SPARE_REPLY_BYTES);
        let awaited = Arc::new(progress.clone());
        if errand.size_bytes > ONE_ROUND_TRIP_BYTES {
            lock(&self.0.link).await_reply(&awaited, errand.left_bytes());
        }
        let mut reply = call.send(&client, node, progress);
        let mut counted_bytes = progress.received_bytes();
        let reply = loop {
            let interval = began.elapsed().clamp(FIRST_RATE_INTERVAL, RATE_INTERVAL);
            let reply = timeout(interval, &mut reply).await;
            self.note_rate(progress, reply.is_err() && began.elapsed() < RATE_INTERVAL);
            let earlier_bytes = std::mem::replace(&mut counted_bytes, progress.received_bytes());
            errand.received_bytes.fetch_add(counted_bytes - earlier_bytes, Relaxed);
            if let Ok(reply) = reply {
                break reply;
            }
        };
        let (conduct, reason) = match reply {
            Ok(Ok(reply)) => match check(reply) {
                Some(checked) => {
                    lock(&self.0.reputations).served(node.key, errand, began.elapsed());
                    return Ok(checked);
                }
                None => {
                    tracing::warn!(node = %node.key, call = C::NAME, "a node sent wrong bytes");
                    (Conduct::Wrong, "bytes that do not match the root".into())
                }
            },
            Ok(Err(error @ NodeError::Overloaded { retry_ms })) => {
                if lock(&self.0.reputations).believes_overload(node.key, Instant::now()) {
                    let [soonest, latest] = RETRY_TIMES;
                    let named = Duration::from_millis(retry_ms.into()).clamp(soonest, latest);
                    // Uneven, so that reads which were refused together do not return together.
                    let retry_after = Some(named.mul_f64(rand::random_range(0.75..1.0)));
                    return Err(Miss { busy: true, retry_after, reason: error.to_string() });
                }
                (Conduct::Busy, error.to_string())
            }
            Ok(Err(NodeError::Busy)) | Err(net::Error::Refused(net::Refusal::Busy)) => {
                (Conduct::Busy, NodeError::Busy.to_string())
            }
            Ok(Err(error)) => (Conduct::Failed, error.to_string()),
            Err(error) => (Conduct::Failed, error.to_string()),
        };
        self.judge(node, conduct);
        Err(Miss { busy: conduct == Conduct::Busy, retry_after: None, reason })
    }

    /// A short reply arrives in one burst, which says nothing of the link. An early rate is too low,
    /// since the connection's window is still opening, so it counts only if it lets downloads ask for more.
    fn note_rate(&self, progress: &Progress, is_early: bool) {
        let Some(began) = progress.reply_began() else { return };
        let (received_bytes, elapsed) = (progress.received_bytes(), began.elapsed());
        if received_bytes > ONE_ROUND_TRIP_BYTES || elapsed >= RATE_INTERVAL {
            let rate = received_bytes as f64 / elapsed.as_secs_f64().max(1e-3);
            if !is_early || rate >= QUICK_BYTES_PER_S {
                lock(&self.0.link).record(rate, Instant::now());
            }
        }
    }

    fn judge(&self, node: &Peer, conduct: Conduct) {
        lock(&self.0.reputations).judge(node.key, conduct, Instant::now());
    }
}

/// Counts a call against a node for as long as it runs, however it ends.
struct InFlight<'a>(&'a Reader, PublicKey, Errand<'a>);

impl<'a> InFlight<'a> {
    fn new(reader: &'a Reader, node: PublicKey, errand: Errand<'a>) -> Self {
        lock(&reader.0.reputations).call_began(node, errand);
        Self(reader, node, errand)
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        lock(&self.0.0.reputations).call_ended(self.1, self.2);
    }
}
