//! Starting a gateway: catch up with the network first, and only then answer.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use client::Network;
use daemon::{DataDir, Jobs};
use prometheus_client::registry::Registry;
use tokio::net::{TcpListener, TcpSocket};

use crate::archive::Archive;
use crate::catalogue::Catalogue;
use crate::s3::{Server, tls};
use crate::store::{Store, Survey, WriteMetrics};
use crate::tenants::Roster;
use crate::{Config, Error};

const RETRY_PAUSE: Duration = Duration::from_millis(500);
const SWEEP_PAUSE: Duration = Duration::from_secs(3600);
/// Labs open their connections in bursts.
const BACKLOG: u32 = 8192;

/// Runs a gateway until SIGINT or SIGTERM. Writes in flight are then left whole or absent, as
/// they would be by a crash.
pub async fn run(config: Config) -> Result<(), Error> {
    let stop = daemon::stop_signal();
    tokio::select! {
        () = stop => Ok(()),
        outcome = serve(config) => outcome,
    }
}

async fn serve(config: Config) -> Result<(), Error> {
    let network = Network::open(&config.network_file, &daemon::load_key(&config.key_file)?)?;
    let genesis = network.genesis().clone();
    let roster = Roster::open(config.tenants_file)?;
    let role = format!("gateway {}", network.key().public());
    let data_dir = DataDir::open(&config.data_dir, &role, genesis.key)?;
    let catalogue = Catalogue::open(data_dir.path())?;
    let metrics_listener = config.metrics_listen.map(listen).transpose()?;
    if let Err(error) = daemon::raise_open_files_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }

    let mut registry = Registry::default();
    let mut jobs = Jobs::new(&mut registry);
    let tls = config.tls.map(|files| tls::acceptor(files, &mut jobs)).transpose()?;
    let server = Server::new(tls, &mut registry);
    let metrics = WriteMetrics::new(&mut registry);
    jobs.spawn("s3", server.clone().serve(listen(config.listen)?));

    network.remember_in(data_dir.path().join("committee.json"));
    let survey = insist(|| Survey::of_last_run(&network, &catalogue)).await;
    let archive = Archive::start(network.clone(), config.queue_bytes, &mut registry, &mut jobs);
    if let Some(listener) = metrics_listener {
        jobs.spawn("metrics", daemon::serve_metrics(listener, Arc::new(registry)));
    }
    insist(|| survey.recover(&archive, &catalogue, &config.lost_sectors)).await;

    let store =
        Store::open(data_dir.path(), archive, catalogue, roster, genesis.profile, metrics).await?;
    start_chores(&mut jobs, &store, network);
    server.open(store);
    tracing::info!(listen = %config.listen, "caught up, and serving S3");
    std::future::pending().await
}

fn start_chores(jobs: &mut Jobs, store: &Arc<Store>, network: Network) {
    let (marking, sweeping) = (store.clone(), store.clone());
    jobs.repeat("bookmark", store.profile.receipt_target() / 2, move || {
        let (store, network) = (marking.clone(), network.clone());
        async move { store.move_bookmark(&network).await }
    });
    jobs.repeat("sweep", SWEEP_PAUSE, move || {
        let store = sweeping.clone();
        async move { store.sweep_uploads().await }
    });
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

fn listen(address: SocketAddr) -> Result<TcpListener, Error> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind().map_err(|source| Error::Listen { address, source })
}
