//! Starting a gateway: learn that the catalogue is level with the network, and only then answer.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use archive::Archive;
use catalogue::{RunId, Witness};
use client::{Network, NodeDirectory};
use daemon::{DataDir, Jobs, ListenError};
use objects::{Store, insist};
use protocol::RULES_VERSION;
use protocol::calls::release::RulesInForce;
use s3::{AccessLog, HostNames, Server, tls};
use tenants::{Roster, Tenants};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::folder_ids::FolderIds;
use crate::{CatalogueError, Config, Error};

const TOLD_TO_STOP: &str = "it was told to stop";
const ASK_TIMEOUT: Duration = Duration::from_secs(60);
const ACCESS_LOG_SYNC_INTERVAL: Duration = Duration::from_secs(1);
const ACCESS_LOG_EXPIRY_INTERVAL: Duration = Duration::from_secs(3600);
const FOLDERS_INTERVAL: Duration = Duration::from_millis(250);
/// Tasks end at once. This is only for threads that wait on a disk.
const SHUTDOWN_PATIENCE: Duration = Duration::from_secs(1);
const RENOUNCE_PATIENCE: Duration = Duration::from_secs(3);
/// Labs open their connections in bursts.
const BACKLOG: i32 = 8192;
/// `TimeoutStopSec` in `deploy/` must be longer.
const DEFAULT_STOP_TIMEOUT_S: u32 = 180;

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

/// Runs a gateway until SIGINT or SIGTERM, and then finishes the writes that it has taken. Any that
/// outlast its patience, or a second signal, are left whole or absent, as they would be by a crash.
pub async fn run(config: Config) -> Result<(), Error> {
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

/// A gateway that loses its database, its lease or its peers' trust starts afresh. Each run has a
/// runtime of its own, so that no task, connection or waiting request outlives it.
fn live(config: &Config, stop: &Stop) -> Result<(), Error> {
    let key = daemon::load_key(&config.key_file)?;
    let network = daemon::read_genesis(&config.network_file)?.key;
    // One that is only out of reach is waited for, so a mistyped one would be too.
    if let Some(link) = config.postgres_link() {
        link.settings()?;
    }
    config.check_data_dir_is_mounted()?;
    let _data_dir = DataDir::open(&config.data_dir, &format!("gateway {}", key.public()), network)?;
    if let Err(error) = daemon::raise_open_files_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let ports = Ports {
        metrics: config.metrics_listen.map(|at| Port::bind(at, "`metrics_listen`")).transpose()?,
        s3: Port::bind(config.listen, "`listen`")?,
    };
    let owner = format!("{} of {network}", key.public());
    // Its lock must outlast every task of every run.
    let witness = config.witness(&owner);
    loop {
        let runtime = Runtime::new().map_err(Error::Threads)?;
        let serving = async {
            let network = Network::open(&config.network_file, &key)?;
            let witness = witness.as_ref().and_then(|it| it.try_clone().ok());
            serve(config, &ports, network, &owner, witness, &stop.soon).await
        };
        let ending = runtime.block_on(stop.now.run_until_cancelled(serving));
        runtime.shutdown_timeout(SHUTDOWN_PATIENCE);
        let Some(why) = ending.transpose()?.filter(|_| !stop.soon.is_cancelled()) else {
            return Ok(());
        };
        tracing::warn!("starting again: {why}");
        config.check_data_dir_is_mounted()?;
    }
}

/// One run. Returns why it is over.
async fn serve(
    config: &Config,
    ports: &Ports,
    network: Network,
    owner: &str,
    catalogue_witness: Option<Witness>,
    stop: &CancellationToken,
) -> Result<&'static str, Error> {
    config.check_shared_dir_is_mounted()?;
    let folder_ids = config.new_folder_ids();
    config.create_shared_dir().map_err(Error::Shared)?;
    let mut registry = daemon::registry();
    let mut jobs = Jobs::new(&mut registry);
    let tls = config
        .tls
        .clone()
        .map(|files| tls::acceptor(files, &mut registry, &mut jobs))
        .transpose()?;
    let access_log =
        AccessLog::new(config.access_log_dir(), config.access_log_bytes, &mut registry);
    let access = (Arc::new(Roster::open(config.tenants_file.clone())?), access_log.clone());
    if !config.read_only
        && let Err(error) = Tenants::upgrade(&config.tenants_file)
    {
        tracing::warn!(%error, "cannot rewrite the tenants with one line for each key");
    }
    let to_sync = access_log.clone();
    jobs.repeat("access_log", ACCESS_LOG_SYNC_INTERVAL, move || to_sync.clone().maintain());
    let (tls, certificate) = tls.unzip();
    let host_names = HostNames::new(&config.host_names, certificate);
    let server = Server::new(tls, config.read_only, access.clone(), host_names, &mut registry);
    let metrics_listener = ports.metrics.as_ref().map(Port::listener).transpose()?;
    jobs.spawn("s3", server.clone().serve(ports.s3.listener()?));
    network.remember_in(config.data_dir.join("committee.json"));
    let witness = network.witness_in(&config.data_dir);
    jobs.spawn("witness", witness.clone().follow(network.clone()));

    let join = || async {
        let (catalogue, is_partial) = config.open_catalogue().await?;
        let run = if config.read_only {
            match catalogue.owner().await? {
                Some(found) if found != owner => Err(Error::NotOurs),
                Some(_) if catalogue.knows_what_it_lacks().await? => Ok(RunId::READ_ONLY),
                _ => Err(Error::NothingToServe),
            }
        } else {
            if catalogue.needs_migration().await? {
                tracing::info!(
                    "the catalogue is an earlier release's, and is migrated once the ledger has been"
                );
                insist(|| check_rules(&network)).await;
                catalogue.migrate(insist(|| network.time()).await.tick).await?;
            }
            match config.newcomer(owner, &folder_ids) {
                Ok(newcomer) => catalogue.join(newcomer).await?.ok_or(Error::NotOurs),
                Err(error) => Err(Error::Shared(error)),
            }
        };
        Ok::<_, CatalogueError>(run.map(|run| ((catalogue, run), is_partial)))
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
    let (joined, is_partial) = joined??;
    if !config.claims_shared_dir(owner).map_err(Error::Shared)? {
        return Err(Error::FolderNotOurs);
    }
    let directory = Arc::new(NodeDirectory::open(&config.data_dir));
    jobs.spawn("directory", directory.clone().follow(network.clone()));
    let archive = Archive::start(network.clone(), config.queue_bytes, &mut registry, &mut jobs);
    let store = Store::open(
        &config.store_options(is_partial),
        (network, archive),
        joined,
        access.0,
        &mut registry,
    )
    .map_err(Error::Spool)?;
    if let Some(listener) = metrics_listener {
        jobs.spawn("metrics", daemon::serve_metrics(listener, Arc::new(registry)));
    }

    if config.read_only {
        return Ok(serve_read_only(config, &store, &server, &directory, stop).await);
    }
    server.wait_for(store.clone());
    expire_access_log(access_log, &store, &mut jobs);
    if !config.is_alone() {
        store.share_marks(&witness);
        report_folders(folder_ids, &store, &mut jobs);
    }
    let why = tokio::select! {
        why = store.serve(&mut jobs, catalogue_witness, || server.open(store.clone())) => why,
        () = wind_down(config, stop, &store, &server) => TOLD_TO_STOP,
    };
    // A gateway that is alone needs its leeway, if it starts again while the ledger is halted.
    if why == TOLD_TO_STOP && !config.is_alone() {
        _ = timeout(RENOUNCE_PATIENCE, store.leadership.leave_no_leeway()).await;
    }
    Ok(why)
}

fn expire_access_log(log: Arc<AccessLog>, store: &Store, jobs: &mut Jobs) {
    let shared = (log, store.leadership.clone());
    jobs.repeat("access_log_expiry", ACCESS_LOG_EXPIRY_INTERVAL, move || {
        let (log, leadership) = shared.clone();
        async move { log.expire(leadership.verifiers_time().await).await }
    });
}

/// Lets a gateway that starts learn whether it has our folders.
fn report_folders(ids: FolderIds, store: &Arc<Store>, jobs: &mut Jobs) {
    let shared = (ids, store.clone());
    jobs.repeat("folders", FOLDERS_INTERVAL, move || {
        let (ids, store) = shared.clone();
        let read = if store.has_caught_up() { FolderIds::read } else { FolderIds::read_with_ours };
        async move { store.report_folders(daemon::blocking(move || read(&ids)).await?).await }
    });
}

/// Fails while the ledger can still go back to an earlier release, which does not know this question.
async fn check_rules(network: &Network) -> Result<(), String> {
    match network.ask(&RulesInForce, ASK_TIMEOUT).await.map_err(|error| error.to_string())? {
        RULES_VERSION.. => Ok(()),
        rules => Err(format!("the ledger is still under version {rules} of the rules")),
    }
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
    store.reads.reader().add_contacts(&directory.listing().nodes);
    server.open(store.clone());
    tracing::warn!("serving S3 in read-only mode: answers may be out of date");
    tokio::select! {
        why = store.until_catalogue_is_lost() => why,
        () = wind_down(config, stop, store, server) => TOLD_TO_STOP,
    }
}

async fn wind_down(config: &Config, stop: &CancellationToken, store: &Store, server: &Server) {
    let timeout_s = config.stop_timeout_s.unwrap_or(DEFAULT_STOP_TIMEOUT_S);
    stop.cancelled().await;
    tracing::info!("finishing the writes in flight; a second signal stops at once");
    let finished = async {
        server.finish_writes().await;
        store.writes.until_idle().await;
    };
    if timeout(Duration::from_secs(timeout_s.into()), finished).await.is_err() {
        tracing::warn!("stopping with writes in flight");
    }
    server.hang_up().await;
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
