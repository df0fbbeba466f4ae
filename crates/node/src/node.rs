//! A node's parts, and what they share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use client::{LogWitness, Network, NoAnswer, NodeDirectory, Reader};
use daemon::blocking;
use proof::Layout;
use protocol::calls::question::Question;
use protocol::calls::traffic::Traffic;
use protocol::{NodeOffer, Profile, PublicKey, ReplicaId, SectorId};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, watch};

use crate::allowance::VerifierAllowances;
use crate::discovery::Discovery;
use crate::masked::MaskedStore;
use crate::prover::Prover;
use crate::read::Reads;
use crate::reclaimer::Reclaimer;
use crate::retention::{Retention, Trash};
use crate::seal_queue::{SealQueue, restoring_segments};
use crate::store::mount::Mounts;
use crate::store::{Replica, Space, Stamp, Store};
use crate::tail::{Parts, TailKeeper};
use crate::throttle::LogThrottle;
use crate::unsealed::Copier;
use crate::upkeep::{Wounds, refusal_timeout};
use crate::vitals::Stopwatch;
use crate::{Config, Cores, Error, Metrics};

/// How long to wait for an answer that the ledger has at once, if it is up.
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_secs(10);

/// One node. It answers calls as it is, and looks after its replicas once its jobs are started.
pub struct Node {
    pub(crate) network: Network,
    pub(crate) reader: Reader,
    pub(crate) store: Arc<Store>,
    pub(crate) masked: Arc<MaskedStore>,
    pub(crate) tails: Arc<TailKeeper>,
    pub(crate) retention: Arc<Retention>,
    pub(crate) reclaimer: Reclaimer,
    pub(crate) seal_queue: Arc<SealQueue>,
    pub(crate) prover: Prover,
    pub(crate) reads: Reads,
    pub(crate) copier: Copier,
    pub(crate) verifiers: Arc<VerifierAllowances>,
    pub(crate) wounds: Mutex<Wounds>,
    /// The sectors of which the last audit found a copy on standby, by their owners.
    pub(crate) standby: watch::Sender<BTreeSet<(PublicKey, SectorId)>>,
    pub(crate) discovery: Discovery,
    pub(crate) witness: Arc<LogWitness>,
    /// Bounds the segments that are in memory to be restored.
    pub(crate) restoring: Semaphore,
    pub(crate) scrubbing: tokio::sync::Mutex<()>,
    /// The replicas that no peer could heal, with the segments that they lack.
    pub(crate) unhealed: Mutex<BTreeMap<ReplicaId, (Replica, Vec<u32>)>>,
    /// Some of the sectors that readers have lately asked for in vain.
    pub(crate) missed: Mutex<BTreeSet<SectorId>>,
    /// What the configuration offers.
    pub(crate) full_offer: NodeOffer,
    /// The store's room when the disks were last checked.
    pub(crate) space: Mutex<Space>,
    /// Whether the ledger has said what is owed, since the start or the last change of disks.
    pub(crate) caught_up: AtomicBool,
    pub(crate) disks_changed: Notify,
    pub(crate) metrics: Metrics,
    pub(crate) throttle: Arc<LogThrottle>,
    pub(crate) stopwatch: Stopwatch,
    pub(crate) traffic: Mutex<Traffic>,
    pub(crate) runtime: Handle,
}

impl Node {
    /// Opens the disks. It asks the ledger nothing.
    pub async fn open(
        config: &Config,
        network: Network,
        metrics: Metrics,
    ) -> Result<Arc<Self>, Error> {
        let (genesis, key) = (network.genesis(), network.key().public());
        let profile = &genesis.profile;
        let layout = Layout::new(profile.segment_bytes())?;
        let stamp = Stamp::of(&network);
        let (disks, mounts) = (config.disks(), Some(Mounts::beside(&config.key_file)));
        let store =
            Arc::new(blocking(move || Store::open_mounted(disks, layout, stamp, mounts)).await?);
        let folder = config.data_dir.clone();
        let own_profile = profile.clone();
        let retention = Arc::new(blocking(move || Retention::open(&folder, &own_profile)).await);
        let cores = config.seal_cores.unwrap_or_else(Cores::of_this_machine);
        let threads = cores.threads();
        let seal_queue = Arc::new(SealQueue::new(cores, profile, metrics.seals.clone()));
        let one_honest = genesis.committee.one_honest();
        let data_dir = config.data_dir.clone();
        let network_key = genesis.key;
        let beside = store.clone();
        let masked = blocking(move || MaskedStore::open(&data_dir, beside, network_key, key)).await;
        let masked = Arc::new(masked.map_err(Error::Tails)?);
        masked.set_room_aside();
        let reader = Reader::with_busy_timeout(network.clone(), refusal_timeout(profile));
        // A window can take twice its nominal time, and should not then have twice the lines.
        let throttle = Arc::new(LogThrottle::new(2 * profile.window()));
        let verifiers = Arc::new(VerifierAllowances::new(cores));
        let parts = Parts {
            network: network.clone(),
            reader: reader.clone(),
            store: store.clone(),
            masked: masked.clone(),
            retention: retention.clone(),
            seal_queue: seal_queue.clone(),
            verifiers: verifiers.clone(),
            metrics: metrics.clone(),
            throttle: throttle.clone(),
        };
        let tails = Arc::new(TailKeeper::new(parts, config.pads));
        let copier = Copier { network: network.clone(), store: store.clone() };
        Ok(Arc::new(Self {
            reclaimer: Reclaimer {
                network: network.clone(),
                store: store.clone(),
                masked: masked.clone(),
                tails: tails.clone(),
                retention: retention.clone(),
                copier: copier.clone(),
            },
            copier,
            tails,
            prover: Prover::start(store.clone(), masked.clone(), one_honest, profile.deadline())
                .map_err(Error::Threads)?,
            reads: Reads::new(cores, profile.segment_bytes()),
            wounds: Mutex::default(),
            unhealed: Mutex::default(),
            missed: Mutex::default(),
            standby: watch::Sender::default(),
            witness: network.witness_in(&config.data_dir),
            discovery: Discovery::new(NodeDirectory::open(&config.data_dir)),
            stopwatch: Stopwatch::default(),
            traffic: Mutex::default(),
            restoring: Semaphore::new(restoring_segments(threads, seal::lanes())),
            scrubbing: <_>::default(),
            full_offer: config.offer(&layout),
            space: Mutex::new(store.space()),
            caught_up: AtomicBool::new(false),
            disks_changed: Notify::new(),
            runtime: Handle::current(),
            network,
            reader,
            store,
            masked,
            retention,
            seal_queue,
            verifiers,
            metrics,
            throttle,
        }))
    }

    /// Its disks.
    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    /// Whether this key has a seat on the latest committee that the node knows.
    pub fn is_verifier(&self, key: &PublicKey) -> bool {
        self.network.committee().borrow().seat_of(key).is_some()
    }

    pub(crate) fn key(&self) -> PublicKey {
        self.network.key().public()
    }

    pub(crate) fn profile(&self) -> &Profile {
        &self.network.genesis().profile
    }

    pub(crate) fn trash(&self) -> Trash {
        self.retention.trash(|replica, first| self.count_from(replica, first))
    }

    /// How many of a replica's segments are held, sealed or masked, from index `first` on.
    pub(crate) fn count_from(&self, replica: ReplicaId, first: u32) -> u64 {
        let masked = self.masked.batches.segments_of(replica.sector).into_iter();
        let only_masked = masked.filter(|&(held, index)| {
            held.id == replica && index >= first && self.store.segment(replica, index).is_none()
        });
        self.store.count_from(replica, first) + only_masked.count() as u64
    }

    /// Whose sector this is, if any part of it is held.
    pub(crate) fn owner_of(&self, sector: SectorId) -> Option<PublicKey> {
        let masked = || Some(self.masked.batches.segments_of(sector).first()?.0);
        Some(self.store.replica_of(sector).or_else(masked)?.owner)
    }

    pub(crate) fn is_caught_up(&self) -> bool {
        self.caught_up.load(Ordering::Relaxed)
    }

    pub(crate) async fn ask<Q: Question>(&self, question: Q) -> Result<Q::Answer, NoAnswer> {
        self.network.ask(&question, ASK_TIMEOUT).await
    }
}
