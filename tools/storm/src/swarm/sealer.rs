//! The threads that seal for all of a swarm's nodes. Segments wait for each other, as on a real node,
//! since each costs up to eight times less in a full batch than alone.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use anyhow::Result;
use daemon::lock;
use protocol::LaneId;
use tokio::sync::oneshot;

use crate::plan::Plan;

const THREADS: usize = 3;
/// A segment waits for others for one part in this many of its time to seal.
const GATHER_PARTS: u32 = 16;
/// After a quicker batch, this share of the time that the last was expected to take is still expected.
const PACE_KEPT: f64 = 0.75;

pub(super) struct Sealer {
    orders: Sender<Order>,
    sealing_time: Duration,
    /// How long a full batch has lately taken.
    batch_time: Arc<Mutex<Duration>>,
    owed: Mutex<BTreeMap<LaneId, Weak<()>>>,
}

/// Counts one node's seal against the swarm's ration, until it is dropped.
pub(super) struct OwedSeal {
    _lane: Arc<()>,
}

struct Order {
    queued: Instant,
    key: seal::Key,
    /// Makes the plaintext when its turn comes, so that waiting segments take no memory.
    load: Box<dyn FnOnce() -> Result<Vec<u8>> + Send>,
    done: oneshot::Sender<Vec<u8>>,
}

impl Sealer {
    pub(super) fn start(plan: &Plan) -> Result<Self> {
        let (params, sealing_time) = (plan.seal()?, plan.profile().sealing_time());
        let batch_time = Arc::new(Mutex::new(probe(params)?));
        let (sender, orders) = channel();
        let orders = Arc::new(Mutex::new(orders));
        for (orders, batch_time) in std::iter::repeat_n((orders, batch_time.clone()), THREADS) {
            std::thread::Builder::new().name("seal".into()).spawn(move || {
                while let Some(batch) = next_batch(&orders, sealing_time / GATHER_PARTS) {
                    match seal_batch(&params, batch) {
                        Ok(took) => {
                            let mut expected = lock(&batch_time);
                            *expected = took.max(expected.mul_f64(PACE_KEPT));
                        }
                        Err(error) => eprintln!("a batch of seals: {error}"),
                    }
                }
            })?;
        }
        Ok(Self { orders: sender, sealing_time, batch_time, owed: Mutex::default() })
    }

    /// Like a real node, a swarm owes no more than it can seal in a quarter of a window. A lane that one
    /// of its nodes has taken is refused by no other, or lanes that cannot begin would use up the ration.
    pub(super) fn admit(&self, lane: LaneId) -> Option<OwedSeal> {
        let batches = self.sealing_time.div_duration_f64(*lock(&self.batch_time));
        let ration = (batches * (THREADS * seal::lanes()) as f64) as usize;
        let mut owed = lock(&self.owed);
        owed.retain(|_, seals| seals.strong_count() > 0);
        let has_time = owed.values().map(Weak::strong_count).sum::<usize>() <= ration;
        let seal = owed.get(&lane).and_then(Weak::upgrade).or(has_time.then(Arc::default))?;
        owed.insert(lane, Arc::downgrade(&seal));
        Some(OwedSeal { _lane: seal })
    }

    pub(super) async fn seal(
        &self,
        key: seal::Key,
        load: impl FnOnce() -> Result<Vec<u8>> + Send + 'static,
    ) -> Result<Vec<u8>> {
        let (done, sealed) = oneshot::channel();
        _ = self.orders.send(Order { queued: Instant::now(), key, load: Box::new(load), done });
        Ok(sealed.await?)
    }
}

fn next_batch(orders: &Mutex<Receiver<Order>>, gather: Duration) -> Option<Vec<Order>> {
    let orders = lock(orders);
    let first = orders.recv().ok()?;
    let until = first.queued + gather;
    let next = || orders.recv_timeout(until.saturating_duration_since(Instant::now())).ok();
    Some([first].into_iter().chain(std::iter::from_fn(next)).take(seal::lanes()).collect())
}

fn probe(params: seal::Params) -> Result<Duration> {
    let (key, done) = (seal::Key::for_pad(&params, b"probe"), oneshot::channel().0);
    let load = Box::new(move || Ok(vec![0; params.segment_bytes()]));
    seal_batch(&params, vec![Order { queued: Instant::now(), key, load, done }])
}

/// Returns how long it would have taken if it had been full.
fn seal_batch(params: &seal::Params, batch: Vec<Order>) -> Result<Duration> {
    let began = Instant::now();
    let scale = seal::wait_in_seals(seal::lanes()) / seal::wait_in_seals(batch.len());
    let load = |order: Order| Ok((order.key, (order.load)()?, order.done));
    let mut loaded = batch.into_iter().map(load).collect::<Result<Vec<_>>>()?;
    let jobs = loaded.iter_mut().map(|(key, segment, _)| seal::Job { key: *key, segment });
    seal::seal_many(params, &mut Vec::from_iter(jobs))?;
    loaded.into_iter().for_each(|(_, sealed, done)| _ = done.send(sealed));
    Ok(began.elapsed().mul_f64(scale))
}

#[cfg(test)]
mod tests {
    use protocol::SectorId;

    use super::*;

    #[test]
    fn a_swarm_takes_no_new_lane_while_it_owes_more_than_it_can_seal_in_time() {
        let sealing_time = Duration::from_secs(60);
        let batch_time = Arc::new(Mutex::new(sealing_time));
        let sealer = Sealer { orders: channel().0, sealing_time, batch_time, owed: <_>::default() };
        let admit = |sector| sealer.admit(LaneId { sector: SectorId(sector), segment: 0 });
        let mut owed = Vec::from_iter((0..1000).map_while(admit));
        assert_eq!(owed.len(), THREADS * seal::lanes() + 1);
        assert!(admit(0).is_some(), "a lane's other nodes must take it too");
        owed.pop();
        assert!(admit(1000).is_some());
    }
}
