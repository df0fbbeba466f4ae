//! What the parts of a running verifier have in common.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use client::{Network, NodeDirectory};
use commonware_cryptography::bls12381::primitives::group::Share;
use ledger::Ledger;
use proof::DataRoot;
use protocol::threshold::SignatureShare;
use protocol::{PublicKey, SectorId, Statement};
use tokio::sync::{mpsc, watch};

use crate::absentees::Absentees;
use crate::continuity::Continuity;
use crate::lanes::Lanes;
use crate::metrics::Metrics;
use crate::parcels::Parcels;
use crate::rounds::{Health, Pulse};
use crate::state::{Fingerprints, Log, Shelf, Watermark};
use crate::weights::Weights;
use crate::witnesses::Witnesses;
use crate::workers::Workers;

const REREAD_PAUSE: Duration = Duration::from_millis(250);

pub(crate) struct Shared {
    /// The genesis, our key and our connections, and the committee for when we have no ledger.
    pub(crate) network: Network,
    /// `None` while a checkpoint is being loaded or fetched.
    pub(crate) head: watch::Sender<Option<Arc<Head>>>,
    /// `None` while consensus is not running.
    pub(crate) log: watch::Sender<Option<Log>>,
    pub(crate) watermark: Watermark,
    pub(crate) fingerprints: Fingerprints,
    pub(crate) witnesses: Witnesses,
    pub(crate) continuity: Continuity,
    pub(crate) lanes: Lanes,
    /// It is in `secrets_dir`, so that witnesses can be asked before there is a ledger.
    pub(crate) directory: NodeDirectory,
    pub(crate) absentees: Absentees,
    /// Whether neither our disk nor our peers can bring the ledger back to [`Self::known_height`].
    pub(crate) has_lost_history: AtomicBool,
    pub(crate) health: watch::Sender<Health>,
    pub(crate) pulses: mpsc::Sender<(PublicKey, Pulse)>,
    pub(crate) shelf: Arc<Shelf>,
    pub(crate) parcels: Parcels,
    pub(crate) weights: watch::Sender<Weights>,
    pub(crate) workers: Workers,
    pub(crate) metrics: Metrics,
}

/// The state after the latest block that we may act on.
pub(crate) struct Head {
    pub(crate) ledger: Ledger,
    pub(crate) anchor: consensus::Anchor,
    pub(crate) consensus: consensus::Handle,
    /// Our share of the key, under this ledger's committee.
    pub(crate) share: Option<Share>,
    /// Our seat, if we have one and have caught up with consensus since it started.
    pub(crate) seat: Option<usize>,
}

impl Shared {
    pub(crate) fn head(&self) -> Option<Arc<Head>> {
        self.head.borrow().clone()
    }

    /// A height that the log has reached before, by our own record or a witness's.
    pub(crate) fn known_height(&self) -> u64 {
        self.watermark.height().max(self.witnesses.height())
    }

    /// The head, if we have a seat and no witness has shown that it is out of date.
    pub(crate) fn seated_head(&self) -> Option<Arc<Head>> {
        self.head().filter(|it| it.seat.is_some() && self.witnesses.allow(it.ledger.height()))
    }

    /// The head, if it is fit to answer from.
    pub(crate) fn level_head(&self) -> Option<Arc<Head>> {
        let level = self.health.borrow().is_level(Instant::now());
        self.seated_head().filter(|_| level)
    }

    /// See [`Disk::with_roots`](crate::state::Disk::with_roots).
    pub(crate) async fn with_roots(&self, head: &Head, sector: SectorId) -> Option<Ledger> {
        let (disk, ledger) = (self.shelf.disk(), head.ledger.clone());
        self.workers.checkpoint.run(move || disk.with_roots(&ledger, sector)).await
    }

    /// A sector's data roots, unless it has none. A disk that fails only makes this wait.
    pub(crate) async fn data_roots(&self, sector: SectorId) -> Option<Vec<DataRoot>> {
        loop {
            if let Some(head) = self.head()
                && let Some(ledger) = self.with_roots(&head, sector).await
            {
                return ledger.data_roots(sector).map(<[_]>::to_vec);
            }
            tokio::time::sleep(REREAD_PAUSE).await;
        }
    }

    pub(crate) fn lacks_share(&self) -> bool {
        self.head().is_some_and(|head| head.seat.is_some() && head.share.is_none())
    }

    /// Whether this key is a verifier's, now or after the next handover.
    pub(crate) fn is_verifier(&self, key: &PublicKey) -> bool {
        let Some(head) = self.head() else {
            return self.network.committee().borrow().seat_of(key).is_some();
        };
        let mut committees =
            head.ledger.next_committee().into_iter().chain([head.ledger.committee()]);
        committees.any(|committee| committee.seat_of(key).is_some())
    }
}

impl Head {
    /// The digest of a block up to this one, unless it is too old to be found.
    pub(crate) async fn block_digest(&self, height: u64) -> Option<[u8; 32]> {
        self.consensus.block_digest(&self.anchor, height).await
    }

    /// Our share of the network's signature. It takes a quarter of a millisecond.
    pub(crate) fn sign(&self, statement: &impl Statement) -> Option<SignatureShare> {
        Some(SignatureShare::new(statement, &self.ledger.genesis().key, self.share.as_ref()?))
    }
}

/// A time in one seat of one committee.
pub(crate) struct Term {
    pub(crate) seat: usize,
    pub(crate) head: Arc<Head>,
    heads: watch::Receiver<Option<Arc<Head>>>,
}

impl Term {
    /// Waits until we have a seat.
    pub(crate) async fn next(heads: &mut watch::Receiver<Option<Arc<Head>>>) -> Option<Self> {
        let is_seated =
            |head: &Option<Arc<Head>>| head.as_ref().is_some_and(|it| it.seat.is_some());
        let head = heads.wait_for(is_seated).await.ok()?.clone()?;
        Some(Self { seat: head.seat?, head, heads: heads.clone() })
    }

    pub(crate) fn has_later_head(&self) -> bool {
        self.heads.has_changed().unwrap_or(true)
    }

    /// Waits for a later head, and says whether the term goes on. Safe to cancel.
    pub(crate) async fn advance(&mut self) -> bool {
        let epoch = self.head.ledger.committee().epoch;
        let goes_on =
            |head: &Arc<Head>| head.seat.is_some() && head.ledger.committee().epoch == epoch;
        let running = self.heads.changed().await.is_ok();
        let next = self.heads.borrow_and_update().clone().filter(goes_on);
        next.map(|head| self.head = head).is_some() && running
    }
}
