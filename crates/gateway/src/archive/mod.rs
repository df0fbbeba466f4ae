//! Turns files into saved segments and receipts. It knows nothing of S3, and keeps no file's state
//! on disk: what has no receipt when the gateway stops is whole or absent.
//!
//! ```text
//! writer -> packer -> dispatch -> append -> save
//! cuts      fills     finds a     has it    waits for every segment,
//! pieces    segments  sector      sealed    and makes the receipt
//! ```
//!
//! On a network with pads, [`planner`] and `driver` take the place of the three steps in the middle.
//! Otherwise `pool` and `upkeep` keep open sectors ready, and `recover` finds every entry again.

mod append;
mod budget;
mod directory;
mod dispatch;
mod driver;
mod grudges;
mod journey;
mod linger;
mod metrics;
mod pace;
mod pacer;
mod packer;
pub mod planner;
mod pool;
mod probes;
mod recover;
mod save;
mod sealed;
mod segment;
mod survey;
mod tuning;
mod upkeep;
mod writer;

use std::sync::{Arc, Mutex};

use client::{Network, Reader};
use daemon::{Jobs, lock};
use prometheus_client::registry::Registry;
use protocol::Credits;
use tokio::sync::Notify;

use self::budget::Budget;
pub use self::directory::{DirectoryKey, Filed, RecordEdges};
use self::driver::Driver;
use self::metrics::Metrics;
use self::pace::Pace;
use self::pacer::Pacer;
use self::packer::Packer;
use self::pool::Pool;
pub use self::recover::{Floors, RecoverError, Recovery};
use self::sealed::SealWaits;
use self::segment::Keys;
pub use self::survey::Found;
pub use self::tuning::Means;
use self::tuning::Tuning;
pub use self::writer::{Draft, Writer};

/// Saves and reads files under one gateway's key. Clones share everything.
#[derive(Clone)]
pub struct Archive(Arc<Shared>);

struct Shared {
    network: Network,
    reader: Reader,
    keys: Arc<Keys>,
    tuning: Tuning,
    /// For whatever shares a segment: small files, the ends of large ones, and entries.
    shared_budget: Budget,
    /// For the whole segments of large files, so that they cannot crowd out the small ones.
    whole_budget: Budget,
    pacer: Pacer,
    packer: Watched<Packer>,
    pool: Watched<Pool>,
    seal_waits: SealWaits,
    metrics: Arc<Metrics>,
    /// Sends batches, on a network that has pads. The pacer, packer and pool are then unused.
    driver: Option<Arc<Driver>>,
}

/// Why a file was not saved. Whatever the reason, it does not exist and never will.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum SaveError {
    #[error("too many uploads are waiting: try again shortly")]
    Busy,
    #[error("the gateway's account has too little credit")]
    TooLittleCredit,
    #[error("fewer than three operators have a live node with room")]
    TooFewNodes,
    #[error("the network refused the upload: try again")]
    Refused,
    #[error("the file is not the size that was announced, or is too large to describe")]
    WrongSize,
}

impl Archive {
    /// Starts the archive's jobs.
    pub fn start(network: Network, means: Means, registry: &mut Registry, jobs: &mut Jobs) -> Self {
        let tuning = Tuning::new(&network.genesis().profile, means);
        let keys = Arc::new(Keys::new(network.key(), network.genesis().key));
        let reader = Reader::new(network.clone());
        let metrics = Arc::new(Metrics::new(registry));
        let driver = (network.genesis().profile.max_pads > 0).then(|| {
            Driver::start(network.clone(), reader.clone(), keys.clone(), metrics.clone(), jobs)
        });
        let archive = Self(Arc::new(Shared {
            reader,
            driver,
            shared_budget: Budget::new(tuning.queue_bytes / 2),
            whole_budget: Budget::new(tuning.queue_bytes / 2),
            pacer: Pacer::default(),
            packer: Watched::new(Packer::new(tuning, keys.clone())),
            pool: Watched::new(Pool::new(&network.genesis().profile, tuning)),
            seal_waits: SealWaits::new(&network.genesis().profile),
            metrics,
            network: network.clone(),
            keys,
            tuning,
        }));
        jobs.spawn("follow", network.follow());
        if archive.0.driver.is_none() {
            jobs.spawn("dispatch_prompt", archive.clone().dispatch(Pace::Prompt));
            jobs.spawn("dispatch_bulk", archive.clone().dispatch(Pace::Bulk));
            archive.start_upkeep(jobs);
        }
        archive
    }

    /// Reads the files that were saved.
    pub fn reader(&self) -> &Reader {
        &self.0.reader
    }

    /// How much must be waiting for receipts to keep the network busy. More only waits longer.
    pub(crate) fn busy_bytes(&self) -> u64 {
        self.0.tuning.busy_bytes as u64
    }

    /// Whether an upload would succeed now.
    pub fn ready(&self) -> bool {
        match &self.0.driver {
            Some(driver) => driver.is_ready(),
            None => self.0.pool.read(Pool::is_ready),
        }
    }

    /// The account's credit a moment ago, once the ledger has been heard from.
    pub fn balance(&self) -> Option<Credits> {
        match &self.0.driver {
            Some(driver) => driver.balance(),
            None => self.0.pool.read(Pool::balance),
        }
    }

    /// Why a new upload would be refused, if that is known already.
    fn refusal(&self, is_patient: bool) -> Option<SaveError> {
        match &self.0.driver {
            Some(driver) => driver.refusal(is_patient),
            None => self.0.pool.read(Pool::obstacle),
        }
    }
}

/// State that tasks change and wait on.
struct Watched<T> {
    state: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    fn new(state: T) -> Self {
        Self { state: Mutex::new(state), changed: Notify::new() }
    }

    fn read<R>(&self, look: impl FnOnce(&T) -> R) -> R {
        look(&lock(&self.state))
    }

    fn change<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut lock(&self.state));
        self.changed.notify_waiters();
        result
    }

    /// Tries now and after each change. `attempt` changes nothing unless it returns something.
    async fn when<R>(&self, mut attempt: impl FnMut(&mut T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(result) = attempt(&mut lock(&self.state)) {
                self.changed.notify_waiters();
                return result;
            }
            changed.await;
        }
    }
}
