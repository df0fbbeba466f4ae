//! What every part is made from.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use archive::Archive;
use catalogue::{Catalogue, RunId};
use client::Network;
use metadata::schedule::Schedule;
use protocol::{Profile, SectorId};
use tenants::Roster;

use crate::statements::StatementFile;

pub(crate) const ASK_TIMEOUT: Duration = Duration::from_secs(15);

/// The operator's settings that concern this layer. The gateway's configuration describes each.
#[derive(Debug, Clone, Default)]
pub struct Options {
    pub data_dir: PathBuf,
    pub shared_dir: PathBuf,
    pub tenants_file: PathBuf,
    pub read_cache_bytes: Option<usize>,
    pub least_billed_bytes: u64,
    pub lost_sectors: Vec<SectorId>,
    pub read_only: bool,
    /// For read-only mode: whether the catalogue may lack any name, because it has gaps or is torn.
    pub is_partial: bool,
}

/// What the parts work on. Each keeps a clone of those that it needs.
pub(crate) struct Handles {
    pub(crate) network: Network,
    pub(crate) archive: Archive,
    pub(crate) catalogue: Arc<Catalogue>,
    pub(crate) roster: Arc<Roster>,
    pub(crate) profile: Profile,
    pub(crate) schedule: Schedule,
    pub(crate) run: RunId,
    pub(crate) statements: StatementFile,
}
