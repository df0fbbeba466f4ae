//! Named, versioned and paid-for files, on top of the archive. Nothing here knows of HTTP.

mod accounts;
mod assurance;
mod burial;
mod catch_up;
mod crew;
mod early_parts;
mod failure;
mod flights;
mod keeping;
mod lease;
mod line;
mod multipart;
mod probe;
mod read_back;
mod renewal;
mod rescue;
mod resent;
mod reserve;
mod sealed;
mod settings;
mod spool;
mod statements;
mod tags;
mod tally;
mod terms;
mod write;

use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use client::{Network, ReadCache};
use prometheus_client::registry::Registry;
use protocol::{Claim, LeaseId, Profile, SectorId, Window};
use tokio::sync::watch;

pub(crate) use self::catch_up::Behind;
use self::early_parts::PartBacklog;
pub(crate) use self::failure::Failure;
pub(crate) use self::flights::Flight;
use self::probe::Probe;
use self::renewal::RenewalMetrics;
pub(crate) use self::rescue::Rescue;
use self::reserve::Reserves;
pub(crate) use self::settings::PublicName;
use self::spool::Sender;
pub(crate) use self::spool::{Staged, Staging};
use self::statements::StatementFile;
pub(crate) use self::write::{Content, Contention, Write};
use self::{assurance::Assurances, catch_up::Saves, flights::Flights, line::Lines, spool::Spool};
use crate::access_log::AccessLog;
use crate::archive::Archive;
pub(crate) use crate::catalogue::{Basis, Condition};
use crate::catalogue::{Catalogue, Incomplete, Run, RunId};
use crate::names::Name;
use crate::renewal::Schedule;
use crate::tenants::{Authority, Roster};
use crate::{Config, Error};

pub(crate) struct Store {
    pub(crate) archive: Archive,
    pub(crate) read_cache: Option<Arc<ReadCache>>,
    pub(crate) catalogue: Catalogue,
    pub(crate) roster: Arc<Roster>,
    pub(crate) access_log: Arc<AccessLog>,
    pub(crate) profile: Profile,
    schedule: Schedule,
    network: Network,
    pub(crate) run: RunId,
    /// Every run on the catalogue, at our last beat.
    roll: watch::Sender<Vec<Run>>,
    /// The lease under which this run became level.
    lease: OnceLock<LeaseId>,
    assurances: Assurances,
    lost_sectors: Vec<SectorId>,
    /// Until then, a node that is restarting or cut off costs a rebuild only time.
    wait_for_gaps: Duration,
    /// From when the operator allows answers that an unread sector may have made stale, if ever.
    stale_from: Option<Instant>,
    /// When all sectors are next to be looked at, while the catalogue has a gap.
    next_look_at_sectors: Mutex<Window>,
    /// When 2f+1 verifiers last answered us.
    heard_from_quorum: Mutex<Option<Instant>>,
    /// The floor of the last bookmark that we saw.
    floor: Mutex<SectorId>,
    least_billed_bytes: u64,
    /// Whether the catalogue is served as it is, without the ledger.
    is_read_only: bool,
    flights: Flights,
    lines: Lines,
    part_backlog: PartBacklog,
    probe: Probe,
    renewals: RenewalMetrics,
    reserves: Reserves,
    saves: Saves,
    spool: Spool,
    statements: StatementFile,
}

impl Store {
    /// It takes no write until the catalogue is no longer doubted.
    pub(crate) fn open(
        config: &Config,
        (network, archive): (Network, Archive),
        (catalogue, run): (Catalogue, RunId),
        (roster, access_log): (Arc<Roster>, Arc<AccessLog>),
        registry: &mut Registry,
    ) -> Result<Arc<Self>, Error> {
        let (profile, flights) = (network.genesis().profile.clone(), Flights::default());
        flights.register(registry);
        catalogue.register(registry);
        catalogue.set_schedule(Schedule::of(&profile));
        // A read-only gateway settles no write that was in flight, and shows what came before it.
        catalogue.set_doubting(!config.read_only);
        let until_repair = profile.window() * profile.repair_after + profile.grace();
        let stale_after = config.serve_incomplete_after_s.map(|it| Duration::from_secs(it.into()));
        Ok(Arc::new(Self {
            roster,
            access_log,
            spool: Spool::open(&config.data_dir, config.shared_dir()).map_err(Error::Spool)?,
            statements: StatementFile::beside(&config.tenants_file, network.key().public()),
            part_backlog: PartBacklog::new(archive.busy_bytes()),
            lines: Lines::new(archive.busy_bytes(), profile.window() / 8),
            read_cache: read_cache(config, &profile, registry),
            least_billed_bytes: config.least_billed_bytes,
            is_read_only: config.read_only,
            lost_sectors: config.lost_sectors.clone(),
            wait_for_gaps: stale_after.map_or(until_repair, |after| after.min(until_repair)),
            stale_from: stale_after.map(|after| Instant::now() + after),
            next_look_at_sectors: Mutex::default(),
            heard_from_quorum: Mutex::default(),
            schedule: Schedule::of(&profile),
            roll: watch::Sender::default(),
            lease: OnceLock::new(),
            assurances: Assurances::default(),
            floor: Mutex::default(),
            probe: Probe::default(),
            renewals: RenewalMetrics::registered(registry),
            reserves: Reserves::default(),
            saves: Saves::default(),
            archive,
            catalogue,
            profile,
            network,
            run,
            flights,
        }))
    }

    /// Makes room for a file's body, unless it is plain already that the tenant cannot pay.
    pub(crate) async fn stage(
        &self,
        name: &Name,
        size_bytes: u64,
        authority: &Authority,
    ) -> Result<Staging, Failure> {
        let tenant = &name.bucket.tenant;
        // A retry is paid for already.
        if !self.can_pay(tenant, size_bytes).await?
            && self.flights.unheard(name).is_none()
            && !self.catalogue.is_being_written(name).await?
        {
            return Err(Failure::TooLittleCredit);
        }
        self.spool.stage(Sender { tenant, authority }, size_bytes).await
    }

    /// Prepares the reader for a file. A read-only gateway may have to search for its nodes.
    pub(crate) async fn prepare_to_read(&self, claim: &Claim) -> Result<(), Failure> {
        if self.is_read_only {
            self.archive.reader().allow_search(&self.catalogue.receipt(claim.clone()).await?);
        }
        Ok(())
    }

    /// Waits until no write is in flight, even one whose client has gone.
    pub(crate) async fn until_idle(&self) {
        self.flights.until_none().await;
    }

    /// Waits for the writes that are now in flight, at any gateway, to keys with this prefix.
    pub(crate) async fn await_writes_under(&self, prefix: &Name) -> Result<(), Failure> {
        // A read-only gateway settles none.
        if self.is_read_only {
            return Ok(());
        }
        let deadline = Instant::now() + settings::CONTENTION_TIMEOUT;
        let mut last = self.catalogue.last_write_under(prefix, None).await?;
        while last.is_some() {
            if Instant::now() > deadline {
                return Err(Failure::Busy);
            }
            tokio::time::sleep(settings::RETRY_INTERVAL).await;
            last = self.catalogue.last_write_under(prefix, last).await?;
        }
        Ok(())
    }

    /// The catalogue's gaps, unless the operator allows answers that they may have made stale. Call
    /// this before the lookup that it qualifies.
    pub(crate) fn forbidding_gaps(&self) -> Option<Incomplete> {
        self.catalogue.incomplete().filter(|_| !self.allows_stale())
    }

    fn allows_stale(&self) -> bool {
        self.stale_from.is_some_and(|from| from <= Instant::now())
    }

    /// For an answer that any unread sector could change, such as a listing.
    pub(crate) fn check_complete(&self) -> Result<(), Failure> {
        self.forbidding_gaps().map_or(Ok(()), |_| Err(Failure::Incomplete))
    }

    /// Fails unless no unread sector can hold a newer version of this key. An operator may allow a
    /// stale answer, but a write that depended on an outdated version would make the mistake permanent.
    pub(crate) async fn check_current(&self, name: &Name) -> Result<(), Failure> {
        let Some(incomplete) = self.catalogue.incomplete() else { return Ok(()) };
        match self.catalogue.version(name, None).await? {
            Some(newest) if !incomplete.may_supersede(newest.id) => Ok(()),
            _ => Err(Failure::Incomplete),
        }
    }

    /// Fails if the key that signed a request has been revoked since the request was let in.
    pub(crate) fn check_authority(&self, authority: &Authority) -> Result<(), Failure> {
        self.roster.upholds(authority)?.then_some(()).ok_or(Failure::Revoked)
    }

    fn check_level(&self) -> Result<(), Failure> {
        let behind = || Failure::Network("the gateway is catching up with the network".into());
        (!self.catalogue.is_doubting()).then_some(()).ok_or_else(behind)
    }
}

/// Its contents expire, so that even a popular file is asked of its nodes several times a window.
fn read_cache(
    config: &Config,
    profile: &Profile,
    registry: &mut Registry,
) -> Option<Arc<ReadCache>> {
    let capacity_bytes = config.read_cache_bytes.unwrap_or(512 << 20);
    (capacity_bytes > 0).then(|| ReadCache::new(capacity_bytes, profile.window() / 4, registry))
}
