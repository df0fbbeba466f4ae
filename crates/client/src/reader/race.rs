//! Asking a sector's replicas in turn, without waiting long for any of them.

use std::time::Duration;

use daemon::lock;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::calls::node::NodeError;
use protocol::{Call, Peer, PublicKey, ReplicaId, SectorInfo};
use tokio::time::{Instant, sleep, timeout};

use super::reputation::{Conduct, Errand};
use super::{ReadError, Reader};

const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// How long to keep coming back to nodes that say they are busy.
pub(super) const BUSY_PATIENCE: Duration = Duration::from_secs(20);
pub(super) const FIRST_BUSY_PAUSE: Duration = Duration::from_millis(20);
pub(super) const LONGEST_BUSY_PAUSE: Duration = Duration::from_millis(640);
/// How long a read that has failed everywhere waits to hear whether the sector has moved.
const RELOCATE_TIMEOUT: Duration = Duration::from_secs(2);
/// Room for roots, a proof and framing. A node is not let fill our memory with more.
const SPARE_REPLY_BYTES: usize = 64 << 10;

/// Why a node, or all of them, gave nothing.
pub(super) struct Miss {
    pub(super) busy: bool,
    pub(super) reason: String,
}

impl Reader {
    /// The first reply that passes `check`. `call` is given the sector's owner and a replica.
    pub(super) async fn race<C: Call<Reply = Result<R, NodeError>>, R, T>(
        &self,
        errand: Errand,
        call: impl Fn(PublicKey, ReplicaId) -> C,
        check: impl Fn(R) -> Option<T>,
    ) -> Result<T, ReadError> {
        let sector = errand.sector;
        let (mut info, mut fresh) = match self.last_seen(sector) {
            Some(info) => (info, false),
            None => (self.locate(sector).await?, true),
        };
        let (began, mut pause) = (Instant::now(), FIRST_BUSY_PAUSE);
        loop {
            let miss = match self.heat(&info, errand, &call, &check).await {
                Ok(won) => return Ok(won),
                Err(miss) => miss,
            };
            if !std::mem::replace(&mut fresh, true) {
                match timeout(RELOCATE_TIMEOUT, self.locate(sector)).await {
                    Ok(Ok(now)) if !now.holders().eq(info.holders()) => {
                        info = now;
                        continue;
                    }
                    Ok(Err(gone @ ReadError::Gone(_))) => return Err(gone),
                    _ => {}
                }
            }
            if !miss.busy || began.elapsed() > self.0.busy_timeout {
                return Err(ReadError::Unavailable { sector, last: miss.reason });
            }
            sleep(pause).await;
            pause = (pause * 2).min(LONGEST_BUSY_PAUSE);
        }
    }

    /// Asks each replica at most once: the next as soon as one fails or is late.
    async fn heat<C: Call<Reply = Result<R, NodeError>>, R, T>(
        &self,
        info: &SectorInfo,
        errand: Errand,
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
        let (mut running, mut asked) = (FuturesUnordered::new(), 0);
        let mut missed = Miss { busy: false, reason: String::new() };
        loop {
            if let Some(seat) = seats.get(asked) {
                let (turn, call) = (asked, call(info.owner, seat.replica));
                running.push(async move {
                    (turn, self.try_node(&seat.node, errand, call, check).await)
                });
                asked += 1;
            }
            let finished = tokio::select! {
                biased;
                finished = running.next() => finished,
                () = self.until_hedge(hedge_after), if asked < seats.len() => continue,
            };
            match finished {
                None => return Err(missed),
                Some((_, Err(miss))) => missed = Miss { busy: miss.busy || missed.busy, ..miss },
                Some((turn, Ok(won))) => {
                    seats[..turn]
                        .iter()
                        .for_each(|seat| self.judge(&seat.node, Conduct::Overtaken));
                    return Ok(won);
                }
            }
        }
    }

    async fn until_hedge(&self, hedge_after: Duration) {
        let began = Instant::now();
        sleep(hedge_after).await;
        while !lock(&self.0.reputations).allows_hedge(began.elapsed()) {
            sleep(hedge_after).await;
        }
    }

    pub(super) async fn try_node<C: Call<Reply = Result<R, NodeError>>, R, T>(
        &self,
        node: &Peer,
        errand: Errand,
        call: C,
        check: &impl Fn(R) -> Option<T>,
    ) -> Result<T, Miss> {
        let (_in_flight, began) = (InFlight::new(self, node.key, errand), Instant::now());
        let client = self.0.network.client().reading_at_most(errand.size_bytes + SPARE_REPLY_BYTES);
        let (conduct, reason) = match client.call(node, &call, CALL_TIMEOUT).await {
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
            Ok(Err(NodeError::Busy)) | Err(net::Error::Refused(net::Refusal::Busy)) => {
                (Conduct::Busy, NodeError::Busy.to_string())
            }
            Ok(Err(error)) => (Conduct::Failed, error.to_string()),
            Err(error) => (Conduct::Failed, error.to_string()),
        };
        self.judge(node, conduct);
        Err(Miss { busy: conduct == Conduct::Busy, reason })
    }

    fn judge(&self, node: &Peer, conduct: Conduct) {
        lock(&self.0.reputations).judge(node.key, conduct, Instant::now());
    }
}

/// Counts a call against a node for as long as it runs, however it ends.
struct InFlight<'a>(&'a Reader, PublicKey, Errand);

impl<'a> InFlight<'a> {
    fn new(reader: &'a Reader, node: PublicKey, errand: Errand) -> Self {
        lock(&reader.0.reputations).call_began(node, errand);
        Self(reader, node, errand)
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        lock(&self.0.0.reputations).call_ended(self.1, self.2);
    }
}
