//! Which gateways may answer for a key, and which of them does the work that one does for all.
//!
//! A [lease] on the ledger picks one catalogue. Its gateways keep track of each other's
//! [membership], and each confirms the lease [before every answer](read_lease).

mod clock;
mod halt;
mod lease;
mod leeway;
mod membership;
mod probe;
mod read_lease;
mod readiness;
mod stamps;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, OnceLock};

use archive::Archive;
use catalogue::{Catalogue, Run, RunId};
use client::Network;
use protocol::calls::question::Unheeded;
use protocol::{LeaseId, Profile};
use tokio::sync::watch;
use tokio::time::Instant;

use self::clock::VerifiersClock;
use self::leeway::Succession;
use self::probe::Probe;
use self::read_lease::Confirmations;
pub use self::read_lease::LeaseQuestion;
use self::readiness::QuorumChecks;
use self::stamps::Stamps;
use crate::context::Handles;

/// This gateway's standing among the others with its key.
pub struct Leadership {
    network: Network,
    archive: Archive,
    catalogue: Arc<Catalogue>,
    profile: Profile,
    run: RunId,
    /// Every run on the catalogue, at our last heartbeat.
    members: watch::Sender<Vec<Run>>,
    /// The lease under which this run recovered.
    lease: OnceLock<LeaseId>,
    /// The same, but it may be set during the recovery.
    saving_under: OnceLock<LeaseId>,
    /// The only lease under which this run answers, if it has opened during a halt.
    reading_under: OnceLock<LeaseId>,
    /// Whether this run holds the key, and keeps its files although it cannot become level yet.
    leads_while_closed: AtomicBool,
    confirmations: Confirmations,
    succession: Mutex<Option<Succession>>,
    /// What this run last told the ledger.
    published: Mutex<Option<(LeaseId, Unheeded)>>,
    /// When 2f+1 verifiers last answered us.
    heard_from_quorum: Mutex<Option<Instant>>,
    quorum_checks: QuorumChecks,
    probe: Probe,
    stamps: Stamps,
    clock: VerifiersClock,
}

impl Leadership {
    pub(crate) fn build(handles: &Handles) -> Self {
        Self {
            network: handles.network.clone(),
            archive: handles.archive.clone(),
            catalogue: handles.catalogue.clone(),
            profile: handles.profile.clone(),
            run: handles.run,
            members: watch::Sender::default(),
            lease: OnceLock::new(),
            reading_under: OnceLock::new(),
            saving_under: OnceLock::new(),
            leads_while_closed: AtomicBool::new(false),
            confirmations: Confirmations::default(),
            succession: Mutex::default(),
            published: Mutex::default(),
            heard_from_quorum: Mutex::default(),
            quorum_checks: QuorumChecks::default(),
            probe: Probe::default(),
            stamps: Stamps::default(),
            clock: VerifiersClock::default(),
        }
    }
}
