//! Nodes that make a sealed segment again when it is asked for.
//!
//! No machine has a core for each of a hundred cheaters, and one that waits for a core proves
//! nothing. So a demand is met for real when one of the gang's cores is idle. Otherwise an oracle
//! hands the segment over after the least time that the best attack needs, which is sooner. It also
//! stands in for real work that a busy machine holds up, which is still finished and checked.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use daemon::lock;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all, select};
use node::store::{Replica, Segment};
use proof::{Opening, SealedRoot};
use protocol::calls::node::{Challenge, Proof, Target};
use protocol::{PublicKey, ReplicaId, RoundId};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::{Honest, Trick};
use crate::Rogue;

const GANG_CORES: usize = 2;
/// Real work is waited for during one part in this many of a deadline, however quick it could be.
const PATIENCE_PARTS: u32 = 8;

/// A segment that is made again serves the round that asked for it, and is then thrown away.
type Demand = (RoundId, ReplicaId, u32);
type Remade = Shared<BoxFuture<'static, Arc<Vec<u8>>>>;

/// What a gang keeps in place of its replicas.
pub(super) trait Hoard: Send + Sync + 'static {
    /// Whether it can open this leaf at once.
    fn has(&self, rogue: &Rogue, target: &Target) -> bool;

    /// Makes a sealed segment from the hoard alone.
    fn remake(&self, node: PublicKey, replica: Replica, segment: Segment) -> Vec<u8>;
}

/// How a gang met its demands.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Reseals {
    /// Segments that were really made again, and came out right.
    pub real: u64,
    /// The least time that one of those took.
    pub quickest_real_s: Option<f64>,
    /// Segments that came out wrong. There must be none, or the oracle would hide a broken attack.
    pub wrong: u64,
    /// Segments that the oracle handed over.
    pub by_oracle: u64,
    /// How long it took.
    pub oracle_s: f64,
}

pub(super) struct Resealer<H> {
    hoard: Arc<H>,
    cores: Arc<Semaphore>,
    demands: Mutex<HashMap<Demand, (Instant, Remade)>>,
    reseals: Arc<Mutex<Reseals>>,
}

impl<H: Hoard> Resealer<H> {
    pub(super) fn new(hoard: H) -> Self {
        let (demands, reseals) = Default::default();
        Self {
            hoard: Arc::new(hoard),
            cores: Arc::new(Semaphore::new(GANG_CORES)),
            demands,
            reseals,
        }
    }

    async fn open(&self, rogue: &Rogue, round: RoundId, target: &Target) -> Option<Opening> {
        let store = rogue.node.store();
        if self.hoard.has(rogue, target) {
            return store.open_leaf(target, true).ok();
        }
        let (index, block) = store.layout().locate(target.leaf);
        let (replica, segment) = store.segment(target.replica, index)?;
        let sealed = self.demand(rogue, round, replica, segment).await;
        let (_, stored) = store.layout().store(&sealed).ok()?;
        let segments = store.segments(target.replica, target.segments)?;
        let roots: Vec<_> = segments.iter().map(|segment| segment.sealed).collect();
        store.layout().open(target.leaf, &stored[block], &roots).ok()
    }

    /// The first verifier's challenge starts the work, and the others share it.
    fn demand(&self, rogue: &Rogue, round: RoundId, replica: Replica, segment: Segment) -> Remade {
        let mut demands = lock(&self.demands);
        demands.retain(|_, (made, _)| made.elapsed() < 2 * rogue.profile().deadline());
        let start = || (Instant::now(), self.start(rogue, replica, segment).shared());
        demands.entry((round, replica.id, segment.index)).or_insert_with(start).1.clone()
    }

    fn start(
        &self,
        rogue: &Rogue,
        replica: Replica,
        segment: Segment,
    ) -> BoxFuture<'static, Arc<Vec<u8>>> {
        let Ok(core) = self.cores.clone().try_acquire_owned() else {
            return self.ask_the_oracle(rogue, replica, segment, Duration::ZERO);
        };
        let (hoard, reseals, node) = (self.hoard.clone(), self.reseals.clone(), rogue.key());
        // It runs to its end though the verifiers hang up, so that it can be checked and timed.
        let work = tokio::task::spawn_blocking(move || {
            let (_core, began) = (core, Instant::now());
            let remake = AssertUnwindSafe(|| hoard.remake(node, replica, segment));
            let sealed = catch_unwind(remake).unwrap_or_default();
            let took = began.elapsed();
            if SealedRoot::of(&sealed) == Ok(segment.sealed) {
                lock(&reseals).count_real(took);
            } else {
                lock(&reseals).wrong += 1;
            }
            Arc::new(sealed)
        });
        let patience = rogue.profile().deadline() / PATIENCE_PARTS;
        let oracle = self.ask_the_oracle(rogue, replica, segment, patience);
        let work = work.map(|made| made.unwrap_or_default());
        select(work, oracle).map(|first| first.factor_first().0).boxed()
    }

    /// It answers no sooner than `after`.
    fn ask_the_oracle(
        &self,
        rogue: &Rogue,
        replica: Replica,
        segment: Segment,
        after: Duration,
    ) -> BoxFuture<'static, Arc<Vec<u8>>> {
        let (least, store) = (attack::least_time(&replica.seal), rogue.node.store().clone());
        let reseals = self.reseals.clone();
        lock(&reseals).oracle_s = least.as_secs_f64();
        let handed_over = move |()| {
            lock(&reseals).by_oracle += 1;
            store.read(replica.id, segment.index).unwrap_or_default()
        };
        tokio::time::sleep(least.max(after)).map(handed_over).map(Arc::new).boxed()
    }
}

impl Reseals {
    fn count_real(&mut self, took: Duration) {
        let took_s = took.as_secs_f64();
        self.real += 1;
        self.quickest_real_s = Some(self.quickest_real_s.map_or(took_s, |least| least.min(took_s)));
    }
}

#[async_trait]
impl<H: Hoard> Trick for Resealer<H> {
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        if call.targets.iter().all(|target| self.hoard.has(rogue, target)) {
            return Honest.prove(rogue, verifier, call).await;
        }
        let openings = call.targets.iter().map(|target| self.open(rogue, call.round, target));
        Proof { round: call.round, openings: join_all(openings).await }
    }

    fn reseals(&self) -> Option<Reseals> {
        Some(lock(&self.reseals).clone())
    }
}
