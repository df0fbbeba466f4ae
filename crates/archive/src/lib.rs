//! Turns files into saved segments and receipts. It knows nothing of S3, and keeps no file's state
//! on disk: what has no receipt when the gateway stops is whole or absent.
//!
//! ```text
//! writer  ->  planner  ->  driver  ->  save
//! cuts a      decides      packs,      waits for every batch,
//! file into   each batch   sends and   and makes the receipt
//! pieces      and place    certifies it
//! ```
//!
//! `admission` decides whose bytes are taken next, `sealed` turns a receipt into one for sealed
//! replicas, and `recover` finds every entry again.

pub mod admission;
mod batch;
mod batch_index;
mod budget;
mod directory;
mod driver;
mod duplicates;
mod metrics;
pub mod planner;
mod recover;
mod save;
mod sealed;
mod survey;
mod unreceipted;
mod writer;

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use client::{Network, Reader};
use daemon::Jobs;
use futures::FutureExt;
use prometheus_client::registry::Registry;
use protocol::{Credits, LeaseId, SectorId};

use self::admission::Gate;
use self::batch::Keys;
use self::budget::Budget;
pub use self::directory::{DirectoryKey, Filed, RecordEdges};
use self::driver::Driver;
pub use self::duplicates::{Duplicate, Soundness};
use self::metrics::Metrics;
pub use self::planner::Holdup;
pub use self::recover::{Floors, OpenSectors, RecoverError, Recovery};
use self::sealed::SealWaits;
pub use self::survey::Found;
pub use self::writer::{Draft, Writer};

const DEFAULT_QUEUE_SEGMENTS: usize = 768;
const MIN_QUEUE_SEGMENTS: usize = 8;

/// Saves and reads files under one gateway's key. Clones share everything.
#[derive(Clone)]
pub struct Archive(Arc<Shared>);

struct Shared {
    network: Network,
    reader: Reader,
    keys: Arc<Keys>,
    /// The most bytes of uploads in memory. Each of the two budgets has half.
    queue_bytes: usize,
    /// For entries, and files that are shorter than a segment.
    shared_budget: Budget,
    /// For large files and the parts of uploads, so that they cannot crowd out the small ones.
    bulk_budget: Budget,
    gate: Arc<Gate>,
    driver: Arc<Driver>,
    seal_waits: SealWaits,
    /// Where this run has saved again the stranded batches that had no certificate.
    copies_of_stranded: Mutex<HashMap<proof::DataRoot, survey::Certification>>,
    metrics: Arc<Metrics>,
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
    /// Starts the archive's jobs. `queue_bytes` bounds the uploads in memory, if not the default.
    pub fn start(
        network: Network,
        queue_bytes: Option<usize>,
        registry: &mut Registry,
        jobs: &mut Jobs,
    ) -> Self {
        let profile = &network.genesis().profile;
        let segment_bytes = profile.segment_bytes();
        let default_bytes = (DEFAULT_QUEUE_SEGMENTS * segment_bytes).clamp(64 << 20, 2 << 30);
        let queue_bytes =
            queue_bytes.unwrap_or(default_bytes).max(MIN_QUEUE_SEGMENTS * segment_bytes);
        let keys = Arc::new(Keys::new(network.key(), network.genesis().key));
        let reader = Reader::new(network.clone());
        let metrics = Arc::new(Metrics::new(registry));
        let driver =
            Driver::start(network.clone(), reader.clone(), keys.clone(), metrics.clone(), jobs);
        jobs.spawn("follow", network.clone().follow());
        Self(Arc::new(Shared {
            seal_waits: SealWaits::new(profile, reader.clone()),
            copies_of_stranded: Mutex::default(),
            shared_budget: Budget::new(queue_bytes / 2),
            bulk_budget: Budget::new(queue_bytes / 2),
            gate: Gate::start(queue_bytes as u64, metrics.clone(), jobs),
            network,
            reader,
            keys,
            queue_bytes,
            driver,
            metrics,
        }))
    }

    /// Begins to keep sectors and lanes open, under the key's lease if it has one. A sector is used
    /// only if `claim` agrees, once it has been opened.
    pub fn open_sectors<F: Future<Output = bool> + Send + 'static>(
        &self,
        lease: Option<LeaseId>,
        claim: impl Fn(SectorId) -> F + Send + Sync + 'static,
    ) {
        self.0.driver.open_sectors(lease, Arc::new(move |id| claim(id).boxed()));
    }

    /// Reads the files that were saved.
    pub fn reader(&self) -> &Reader {
        &self.0.reader
    }

    /// Where puts and parts wait before their bytes are given to a [`Writer`].
    pub fn gate(&self) -> &Arc<Gate> {
        &self.0.gate
    }

    /// What uploads are waiting for, if any has waited for long.
    pub fn holdup(&self) -> Option<Holdup> {
        self.0.driver.holdup()
    }

    /// Whether an upload would succeed now.
    pub fn ready(&self) -> bool {
        self.0.driver.is_ready()
    }

    /// The account's credit a moment ago, once the ledger has been heard from.
    pub fn balance(&self) -> Option<Credits> {
        self.0.driver.balance()
    }

    fn segment_bytes(&self) -> usize {
        self.0.network.genesis().profile.segment_bytes()
    }
}
