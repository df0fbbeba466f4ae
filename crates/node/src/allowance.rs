//! Turns at work that others ask for, which give way to a seal that is short of time.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use daemon::lock;
use fair::{Turn, Turns};
use protocol::PublicKey;
use protocol::calls::node::NodeError;
use tokio::time::sleep;

use crate::Cores;
use crate::decode::Reserve;
use crate::seal_queue::{SealQueue, cpu_time_of};

const WAITING_PLACES: usize = 256;
const RECHECK_INTERVAL: Duration = Duration::from_millis(25);

/// A [`Turns`] whose turns share a small part of the cores while any seal is short of time. Work
/// beyond that waits, and then runs at normal priority, so a busy machine cannot starve it.
pub(crate) struct Allowance<K: Copy + Eq + Hash> {
    turns: Turns<K>,
    reserve: Arc<Reserve>,
}

/// A turn, and the reserve that its work is charged to.
pub(crate) struct Permit {
    _turn: Box<dyn Send>,
    reserve: Option<Arc<Reserve>>,
}

impl<K: Copy + Eq + Hash + Send + 'static> Allowance<K> {
    pub(crate) fn new(turns: usize, cores: Cores) -> Self {
        Self::sharing(turns, Arc::new(Reserve::small(cores.get(), Instant::now())))
    }

    fn sharing(turns: usize, reserve: Arc<Reserve>) -> Self {
        Self { turns: Turns::new(turns, WAITING_PLACES), reserve }
    }

    pub(crate) async fn permit(&self, caller: K, seals: &SealQueue) -> Result<Permit, NodeError> {
        let turn = self.turns.turn(caller).await?;
        while seals.is_short_of_time() {
            if !self.reserve.is_spent(Instant::now()) {
                return Ok(Permit { reserve: Some(self.reserve.clone()), ..turn.into() });
            }
            sleep(RECHECK_INTERVAL).await;
        }
        Ok(turn.into())
    }
}

impl<K: Copy + Eq + Hash + Send + 'static> From<Turn<K>> for Permit {
    fn from(turn: Turn<K>) -> Self {
        Self { _turn: Box::new(turn), reserve: None }
    }
}

impl Permit {
    /// Does the work on this thread, and then passes the turn on.
    pub(crate) fn run<T>(self, work: impl FnOnce() -> T) -> T {
        let Some(reserve) = &self.reserve else { return work() };
        let began = Instant::now();
        let (result, took) = cpu_time_of(work);
        reserve.spend(took, began);
        result
    }
}

/// Each verifier has allowances of its own, so that one which lies holds up no other's checks.
pub(crate) struct VerifierAllowances {
    cores: Cores,
    by_key: Mutex<HashMap<PublicKey, Arc<OfVerifier>>>,
}

/// Anyone who pays can have a verifier read, so the reads have a reserve of their own.
pub(crate) struct OfVerifier {
    pub(crate) pads: Allowance<()>,
    pub(crate) seals: Allowance<()>,
    pub(crate) reads: Allowance<()>,
}

impl VerifierAllowances {
    pub(crate) fn new(cores: Cores) -> Self {
        Self { cores, by_key: Mutex::default() }
    }

    pub(crate) fn of(&self, verifier: PublicKey) -> Arc<OfVerifier> {
        let threads = self.cores.threads();
        let new = || {
            let checks = Arc::new(Reserve::small(self.cores.get(), Instant::now()));
            Arc::new(OfVerifier {
                pads: Allowance::sharing(1, checks.clone()),
                seals: Allowance::sharing(threads.div_ceil(8), checks),
                reads: Allowance::new(threads.div_ceil(8), self.cores),
            })
        };
        lock(&self.by_key).entry(verifier).or_insert_with(new).clone()
    }
}
