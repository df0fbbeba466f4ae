//! Starting a gateway: learn that the catalogue is level with the network, and only then answer.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use client::{LogWitness, Network, NodeDirectory};
use daemon::{DataDir, Jobs, ListenError};
use protocol::LeaseId;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::access_log::AccessLog;
use crate::archive::Archive;
use crate::catalogue::{Catalogue, RunId, Witness};
use crate::s3::{Server, tls};
use crate::store::{Behind, Rescue, Store};
use crate::tenants::Roster;
use crate::{CatalogueError, Config, Error};

const TOLD_TO_STOP: &str = "it was told to stop";
const CATALOGUE_LOST: &str = "the connection to the catalogue is lost";
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const ACCESS_LOG_SYNC_INTERVAL: Duration = Duration::from_secs(1);
const SWEEP_PAUSE: Duration = Duration::from_secs(3600);
/// Tasks end at once. This is only for threads that wait on a disk.
const SHUTDOWN_PATIENCE: Duration = Duration::from_secs(1);
const RENOUNCE_PATIENCE: Duration = Duration::from_secs(3);
/// Labs open their connections in bursts.
const BACKLOG: i32 = 8192;
/// `TimeoutStopSec` in `deploy/` must be longer.
const DEFAULT_STOP_TIMEOUT_S: u32 = 180;
const BOOKMARK_INTERVAL_SLOTS: u32 = 8;
const GAP_RETRY_INTERVAL_SLOTS: u32 = 15;

#[derive(Default)]
struct Stop {
    soon: CancellationToken,
    now: CancellationToken,
}

/// A port that stays bound from one run to the next, so that a client which connects in between is
/// answered by the next run and not turned away.
struct Port {
    socket: std::net::TcpListener,
    address: SocketAddr,
    setting: &'static str,
}

struct Ports {
    s3: Port,
    metrics: Option<Port>,
}

macro_rules! repeat {
    ($jobs:ident, $name:literal, $pause:expr, $store:ident.$chore:ident $(, $until:ident)?) => {
        let ours = Arc::clone(&$store);
        $jobs.repeat($name, $pause, move || {
            let store = ours.clone();
            async move {
                $(store.$until().await;)?
                store.$chore().await
            }
        });
    };
}

/// Runs a gateway until SIGINT or SIGTERM, and then finishes the writes that it has taken. Any that
/// outlast its patience, or a second signal, are left whole or absent, as they would be by a crash.
pub async fn run(config: Config) -> Result<(), Error> {
    #[cfg(target_env = "gnu")]
    return_large_buffers();
    let (signal, stop) = (daemon::stop_signal(), Stop::default());
    let (soon, _on_drop) = (stop.soon.clone(), stop.now.clone().drop_guard());
    let living = daemon::blocking(move || live(&config, &stop));
    let two_signals = async {
        signal.await;
        soon.cancel();
        daemon::stop_signal().await;
    };
    tokio::select! {
        () = two_signals => Ok(()),
        outcome = living => outcome,
    }
}

/// Has glibc give large buffers back to the kernel when they are freed. By default each thread's arena
/// keeps the segments that passed through it, which about doubles the memory of a large upload.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code, reason = "no library wraps this setting")]
fn return_large_buffers() {
    const LARGE_BYTES: libc::c_int = 4 << 20;
    // SAFETY: `mallopt` takes no pointers, and changes its settings under the allocator's lock.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, LARGE_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * LARGE_BYTES);
    }
}

/// A gateway that loses its database, its lease or its peers' trust starts afresh. Each run has a
/// runtime of its own, so that no task, connection or waiting request outlives it.
fn live(config: &Config, stop: &Stop) -> Result<(), Error> {
    let key = daemon::load_key(&config.key_file)?;
    let network = daemon::read_genesis(&config.network_file)?.key;
    // One that is only out of reach is waited for, so a mistyped one would be too.
    if let Some(link) = config.postgres_link() {
        link.settings()?;
    }
    let _data_dir = DataDir::open(&config.data_dir, &format!("gateway {}", key.public()), network)?;
    if let Err(error) = daemon::raise_open_files_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let ports = Ports {
        metrics: config.metrics_listen.map(|at| Port::bind(at, "`metrics_listen`")).transpose()?,
        s3: Port::bind(config.listen, "`listen`")?,
    };
    loop {
        let runtime = Runtime::new().map_err(Error::Threads)?;
        let serving = async {
            serve(config, &ports, Network::open(&config.network_file, &key)?, &stop.soon).await
        };
        let ending = runtime.block_on(stop.now.run_until_cancelled(serving));
        runtime.shutdown_timeout(SHUTDOWN_PATIENCE);
        let Some(why) = ending.transpose()?.filter(|_| !stop.soon.is_cancelled()) else {
            return Ok(());
        };
        tracing::warn!("starting again: {why}");
    }
}

/// One run. Returns why it is over.
async fn serve(
    config: &Config,
    ports: &Ports,
    network: Network,
    stop: &CancellationToken,
) -> Result<&'static str, Error> {
    let owner = format!("{} of {}", network.key().public(), network.genesis().key);
    let newcomer = config.newcomer(&owner).map_err(Error::Shared)?;
    let mut registry = daemon::registry();
    let mut jobs = Jobs::new(&mut registry);
    let tls = config
        .tls
        .clone()
        .map(|files| tls::acceptor(files, &mut registry, &mut jobs))
        .transpose()?;
    let access_log = AccessLog::new(config, &mut registry);
    let access = (Arc::new(Roster::open(config.tenants_file.clone())?), access_log.clone());
    jobs.repeat("access_log", ACCESS_LOG_SYNC_INTERVAL, move || access_log.clone().maintain());
    let server = Server::new(tls, config.read_only, access.clone(), &mut registry);
    let metrics_listener = ports.metrics.as_ref().map(Port::listener).transpose()?;
    jobs.spawn("s3", server.clone().serve(ports.s3.listener()?));
    network.remember_in(config.data_dir.join("committee.json"));
    let witness = Arc::new(LogWitness::open(&config.data_dir, &network.genesis().key));
    jobs.spawn("witness", witness.follow(network.clone()));

    let join = || async {
        let catalogue = Catalogue::open(config.site()).await?;
        let run = if config.read_only {
            match catalogue.owner().await? {
                Some(found) if found != owner => Err(Error::NotOurs),
                Some(_) if catalogue.knows_what_it_lacks().await? => {
                    catalogue.count_every_gap().await?;
                    Ok(RunId::READ_ONLY)
                }
                _ => Err(Error::NothingToServe),
            }
        } else {
            if catalogue.needs_migration().await? {
                catalogue.migrate(insist(|| network.time()).await.tick).await?;
            }
            catalogue.join(newcomer.clone()).await?.ok_or(Error::NotOurs)
        };
        Ok::<_, CatalogueError>(run.map(|run| (catalogue, run)))
    };
    let join = || async {
        match join().await {
            Err(refusal @ CatalogueError::Refused(_)) => Ok(Err(Error::Refused(refusal))),
            outcome => outcome,
        }
    };
    // A catalogue that is shared may only be out of reach, or held up by another gateway.
    let joining = async { if config.is_alone() { join().await } else { Ok(insist(join).await) } };
    let Some(joined) = stop.run_until_cancelled(joining).await else { return Ok(TOLD_TO_STOP) };
    let joined = joined??;
    let directory = Arc::new(NodeDirectory::open(&config.data_dir));
    jobs.spawn("directory", directory.clone().follow(network.clone()));
    let archive = Archive::start(network.clone(), config.queue_bytes, &mut registry, &mut jobs);
    let store = Store::open(config, (network, archive), joined, access, &mut registry)?;
    if let Some(listener) = metrics_listener {
        jobs.spawn("metrics", daemon::serve_metrics(listener, Arc::new(registry)));
    }

    if config.read_only {
        return Ok(serve_read_only(config, &store, &server, &directory, stop).await);
    }
    let assuring = store.clone();
    jobs.spawn("assurance", async move { assuring.seek_assurances().await });
    repeat!(jobs, "quorum", store.profile.slot(), store.try_to_reach_quorum);

    let working = async {
        if let Some(lease) = catch_up(&store, &server, config.witness(&owner)).await {
            start_chores(&mut jobs, &store, lease);
            tracing::info!(listen = %config.listen, "caught up, and serving S3");
            store.keep_lease(lease).await;
        }
    };
    let why = tokio::select! {
        () = working => "a gateway with another catalogue has taken this key's lease",
        () = store.keep_beating() => "the other gateways took this one for dead",
        () = store.catalogue.until_broken() => CATALOGUE_LOST,
        () = wind_down(config, stop, &store, &server) => TOLD_TO_STOP,
    };
    // A gateway that is alone needs its leeway, if it starts again while the ledger is halted.
    if why == TOLD_TO_STOP && !config.is_alone() {
        _ = timeout(RENOUNCE_PATIENCE, store.leave_no_leeway()).await;
    }
    Ok(why)
}

/// Serves the catalogue as it is. The gateway takes no lease and joins no other gateways, so it
/// changes no record, and can go back to ordinary service whenever the verifiers return.
async fn serve_read_only(
    config: &Config,
    store: &Arc<Store>,
    server: &Server,
    directory: &NodeDirectory,
    stop: &CancellationToken,
) -> &'static str {
    store.archive.reader().add_contacts(&directory.listing().nodes);
    server.open(store.clone());
    tracing::warn!("serving S3 in read-only mode: answers may be out of date");
    tokio::select! {
        () = store.catalogue.until_broken() => CATALOGUE_LOST,
        () = wind_down(config, stop, store, server) => TOLD_TO_STOP,
    }
}

async fn wind_down(config: &Config, stop: &CancellationToken, store: &Store, server: &Server) {
    let timeout_s = config.stop_timeout_s.unwrap_or(DEFAULT_STOP_TIMEOUT_S);
    stop.cancelled().await;
    tracing::info!("finishing the writes in flight; a second signal stops at once");
    let finished = async {
        server.finish_writes().await;
        store.until_idle().await;
    };
    if timeout(Duration::from_secs(timeout_s.into()), finished).await.is_err() {
        tracing::warn!("stopping with writes in flight");
    }
    server.hang_up().await;
}

/// Opens the server as soon as that is safe. `None` if it was opened, and must not stay so.
async fn catch_up(
    store: &Arc<Store>,
    server: &Server,
    witness: Option<Witness>,
) -> Option<LeaseId> {
    let known = store.next_roll().await;
    let is_intact = match &witness {
        Some(witness) => insist(|| is_intact(store, witness)).await,
        None => false,
    };
    if is_intact {
        tracing::info!("the catalogue is as it was left, so reads are served while we catch up");
        server.open(store.clone());
    }
    let lease = loop {
        match store.try_to_be_level(&known, witness.as_ref().filter(|_| is_intact)).await {
            Ok(Some(lease)) => break lease,
            Ok(None) => {}
            Err(Behind::Leased) if is_intact => return None,
            Err(error) => tracing::warn!(%error, "cannot catch up yet"),
        }
        store.next_roll().await;
    };
    if let Some(witness) = witness {
        store.catalogue.call_witness(witness, store.run, lease);
    }
    store.catalogue.set_doubting(false);
    server.open(store.clone());
    Some(lease)
}

/// Whether the catalogue has all that the last run acknowledged, and no other has had the key since.
async fn is_intact(store: &Store, witness: &Witness) -> Result<bool, Behind> {
    let Some(held) = store.catalogue.witnessed_lease(witness).await? else { return Ok(false) };
    let current = store.current_lease().await?;
    Ok(current.is_some_and(|it| it == held || Some(it) == witness.next_lease()))
}

fn start_chores(jobs: &mut Jobs, store: &Arc<Store>, lease: LeaseId) {
    let claiming = store.clone();
    store.archive.open_sectors(move |sector| {
        let store = claiming.clone();
        async move { store.claim_sector(lease, sector).await }
    });
    repeat!(jobs, "bookmark", store.profile.slot() * BOOKMARK_INTERVAL_SLOTS, store.move_bookmark);
    repeat!(jobs, "leeway", store.profile.slot(), store.review_leeway);
    repeat!(jobs, "take_over", Duration::ZERO, store.take_over);
    repeat!(jobs, "gaps", store.profile.slot() * GAP_RETRY_INTERVAL_SLOTS, store.retry_gaps);
    // One that did not wait for the lead would do nothing, and then sleep for a whole window.
    let window = store.profile.window();
    repeat!(jobs, "usage", window, store.save_usage, until_leading);
    repeat!(jobs, "terms", window, store.sweep_terms, until_leading);
    repeat!(jobs, "renewals", window, store.renew_files, until_leading);
    repeat!(jobs, "paid_files", window, store.keep_paid_files, until_leading);
    repeat!(jobs, "overdue_files", window, store.keep_overdue_files, until_leading);
    repeat!(jobs, "overdue_entries", window, store.keep_overdue_entries, until_leading);
    repeat!(jobs, "unread_files", window, store.keep_unread_files, until_leading);
    let rescue = Arc::new(Rescue::new(store.clone()));
    repeat!(jobs, "rescue", window, rescue.run_once);
    repeat!(jobs, "buckets", window, store.keep_buckets, until_leading);
    repeat!(jobs, "burials", window, store.keep_burials, until_leading);
    repeat!(jobs, "tags", window, store.keep_tags, until_leading);
    repeat!(jobs, "settings", window, store.keep_settings, until_leading);
    repeat!(jobs, "sweep", SWEEP_PAUSE, store.sweep_uploads);
}

/// A gateway that may be behind would give wrong answers, so it waits for as long as it takes.
async fn insist<T, E: Display, F: Future<Output = Result<T, E>>>(step: impl Fn() -> F) -> T {
    loop {
        match step().await {
            Ok(done) => return done,
            Err(error) => tracing::warn!(%error, "cannot catch up yet"),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

impl Port {
    fn bind(address: SocketAddr, setting: &'static str) -> Result<Self, ListenError> {
        let bind = || {
            let socket = std::net::TcpListener::bind(address)?;
            rustix::net::listen(&socket, BACKLOG)?;
            socket.set_nonblocking(true)?;
            io::Result::Ok(Self { socket, address, setting })
        };
        bind().map_err(|cause| ListenError { address, setting, cause })
    }

    /// A listener for the current runtime.
    fn listener(&self) -> Result<TcpListener, ListenError> {
        let Self { ref socket, address, setting } = *self;
        let listener = socket.try_clone().and_then(TcpListener::from_std);
        listener.map_err(|cause| ListenError { address, setting, cause })
    }
}
