//! Keeping on the network what must stay there. Only the leader does this, apart from a renewal that
//! a tenant asks for.

mod defaults;
mod departed;
mod entries;
mod keeping;
mod locks;
mod moving;
mod refresh;
mod renewal;
mod rescue;
mod sealing;
mod sectors;
mod sweep;
mod usage;

use std::sync::{Arc, Mutex, OnceLock};

use archive::Archive;
use catalogue::{Catalogue, RunId};
use client::Network;
use daemon::Cache;
use metadata::names::Serial;
use metadata::schedule::Schedule;
use prometheus_client::registry::Registry;
use protocol::{Claim, Profile, Window};
use tenants::{Roster, Tenants};

use self::renewal::RenewalMetrics;
pub(crate) use self::rescue::Rescue;
use crate::accounts::Accounts;
use crate::context::Handles;
use crate::expiry::Expiry;
use crate::failure::Failure;
use crate::leadership::Leadership;
use crate::reads::Reads;
use crate::recovery::Recovery;
use crate::statements::StatementFile;
use crate::writes::Writes;

/// Renews, refreshes and rescues what is saved.
pub struct Retention {
    network: Network,
    archive: Archive,
    catalogue: Arc<Catalogue>,
    roster: Arc<Roster>,
    profile: Profile,
    schedule: Schedule,
    run: RunId,
    statements: StatementFile,
    leadership: Arc<Leadership>,
    expiry: Arc<Expiry>,
    recovery: Arc<Recovery>,
    reads: Arc<Reads>,
    accounts: Arc<Accounts>,
    writes: Arc<Writes>,
    /// When all sectors are next to be looked at, while the gateway is closed.
    next_look_at_sectors: Mutex<Window>,
    /// No write from this serial on was begun by an earlier release.
    defaults_known_from: OnceLock<Serial>,
    /// The tenants as they were when their new credit was last looked for.
    last_tenants: Mutex<Arc<Tenants>>,
    renewals: RenewalMetrics,
    /// The requests for one file's seal share its move.
    moves: Cache<i64, Result<Claim, Failure>>,
}

impl Retention {
    pub(crate) fn build(
        handles: &Handles,
        (leadership, expiry, recovery): (&Arc<Leadership>, &Arc<Expiry>, &Arc<Recovery>),
        reads: &Arc<Reads>,
        accounts: &Arc<Accounts>,
        writes: &Arc<Writes>,
        registry: &mut Registry,
    ) -> Self {
        Self {
            network: handles.network.clone(),
            archive: handles.archive.clone(),
            catalogue: handles.catalogue.clone(),
            roster: handles.roster.clone(),
            profile: handles.profile.clone(),
            schedule: handles.schedule,
            run: handles.run,
            statements: handles.statements.clone(),
            leadership: leadership.clone(),
            expiry: expiry.clone(),
            recovery: recovery.clone(),
            reads: reads.clone(),
            accounts: accounts.clone(),
            writes: writes.clone(),
            next_look_at_sectors: Mutex::default(),
            defaults_known_from: OnceLock::new(),
            last_tenants: Mutex::new(handles.roster.now().unwrap_or_default()),
            renewals: RenewalMetrics::registered(registry),
            moves: Cache::new(handles.profile.slot()),
        }
    }
}
