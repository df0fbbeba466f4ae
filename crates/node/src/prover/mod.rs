//! Answering challenges. It needs only the store, so it works before the ledger can be reached.

mod agenda;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use daemon::lock;
use proof::Opening;
use protocol::PublicKey;
use protocol::calls::node::{Challenge, MAX_TARGETS, Proof, Target};
use tokio::time::timeout_at;

pub use agenda::{Agenda, Errand, ItemId, Missing};

use crate::masked::{BatchKey, MaskedStore};
use crate::store::{Spot, Store, StoreError};

/// Enough reads in flight for a disk to reorder. A disk that hangs holds up only its own.
pub(crate) const THREADS_PER_DISK: usize = 4;

/// How long the disks get. The last quarter of the deadline is for the way there and back.
pub(crate) fn patience(deadline: Duration) -> Duration {
    deadline * 3 / 4
}

/// Answers challenges from a store, on threads of its own. Dropping it ends them.
pub struct Prover {
    shared: Arc<Shared>,
    patience: Duration,
}

struct Shared {
    store: Arc<Store>,
    masked: Arc<MaskedStore>,
    agenda: Mutex<Agenda>,
    asked: Condvar,
    stopped: AtomicBool,
}

impl Prover {
    /// Starts the threads. `one_honest` is f+1.
    pub(crate) fn start(
        store: Arc<Store>,
        masked: Arc<MaskedStore>,
        one_honest: usize,
        deadline: Duration,
    ) -> io::Result<Self> {
        let disks = store.disk_count();
        // A verifier that lags or stalls may ask for the proof this much later.
        let agenda = Mutex::new(Agenda::new(disks, one_honest, 4 * deadline));
        let shared = Shared {
            store,
            masked,
            agenda,
            asked: Condvar::new(),
            stopped: AtomicBool::new(false),
        };
        let prover = Self { shared: Arc::new(shared), patience: patience(deadline) };
        for thread in 0..disks * THREADS_PER_DISK {
            let shared = prover.shared.clone();
            std::thread::Builder::new()
                .name("prove".into())
                .spawn(move || shared.read(thread % disks))?;
        }
        let masked = prover.shared.masked.clone();
        std::thread::Builder::new()
            .name("prove".into())
            .spawn(move || masked.prepare_to_open_all())?;
        Ok(prover)
    }

    /// The proof, as soon as it is whole or must leave as it is, and what [`Agenda::misses`] says.
    pub async fn prove(
        &self,
        verifier: PublicKey,
        challenge: Challenge,
    ) -> (Proof, Vec<(Target, Missing)>) {
        let (round, targets, now) = (challenge.round, challenge.targets.len(), Instant::now());
        let Shared { agenda, asked, .. } = &*self.shared;
        let item = lock(agenda).ask(verifier, challenge, |target| self.shared.spot(target), now);
        let Some((item, mut pending)) = item else {
            return (Proof { round, openings: vec![None; targets.min(MAX_TARGETS)] }, Vec::new());
        };
        asked.notify_all();
        let whole = pending.wait_for(|&pending| pending == 0);
        drop(timeout_at((now + self.patience).into(), whole).await);
        let mut agenda = lock(agenda);
        (Proof { round, openings: agenda.openings(item) }, agenda.misses(item))
    }
}

impl Shared {
    fn spot(&self, target: &Target) -> Option<Spot> {
        let Some(key) = BatchKey::of_target(target) else { return self.store.spot(target) };
        self.masked.batches.note_challenge(&key).then_some(Spot { disk: 0, slot: 0 })
    }

    fn open_leaf(&self, target: &Target, urgent: bool) -> Result<Opening, StoreError> {
        let Some(key) = BatchKey::of_target(target) else {
            return self.store.open_leaf(target, urgent);
        };
        self.store.read_beside(urgent, || self.masked.open_leaf(&key, target.leaf))
    }

    fn read(&self, disk: usize) {
        let mut agenda = lock(&self.agenda);
        while !self.stopped.load(Ordering::Relaxed) {
            let Some(errand) = agenda.next(disk) else {
                agenda = self.asked.wait(agenda).unwrap_or_else(PoisonError::into_inner);
                continue;
            };
            drop(agenda);
            let opening = self.open_leaf(&errand.target, errand.backed);
            agenda = lock(&self.agenda);
            agenda.finish(&errand, opening.map_err(why));
        }
    }
}

fn why(error: StoreError) -> Missing {
    match error {
        StoreError::NotHeld => Missing::NotHeld,
        StoreError::Rotten => Missing::Rotten,
        _ => Missing::Unreadable,
    }
}

impl Drop for Prover {
    fn drop(&mut self) {
        let _between_checks = lock(&self.shared.agenda);
        self.shared.stopped.store(true, Ordering::Relaxed);
        self.shared.asked.notify_all();
    }
}
