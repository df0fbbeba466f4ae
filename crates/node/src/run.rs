//! Starting a node's parts, and stopping them.

use std::sync::Arc;

use client::Network;
use daemon::{Jobs, SideRuntime, listen};
use net::Limits;
use tokio::net::TcpListener;
use tokio::runtime::Handle;

use crate::store::mount::check_mounted;
use crate::{Config, Cores, Error, Metrics, Node};

const COMMITTEE_FILE: &str = "committee.json";
const PROOF_RUNTIME_THREADS: usize = 2;

/// Runs a node until SIGINT or SIGTERM.
///
/// The current runtime does only the node's own work, such as sealing and committing. Proofs,
/// verifiers' other calls and everyone else's each have another, so that no caller holds that up.
pub async fn run(config: Config) -> Result<(), Error> {
    let stop = daemon::stop_signal();
    if let Err(error) = daemon::raise_open_files_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let key = daemon::load_key(&config.key_file)?;
    let network = Network::open(&config.network_file, &key)?;
    network.client().keep_connections_on(Handle::current());
    config.check(&network.genesis().profile)?;
    check_mounted(&config.data_dir, &config.key_file)?;
    network.remember_in(config.data_dir.join(COMMITTEE_FILE));

    let mut registry = daemon::registry();
    let node = Node::open(&config, network.clone(), Metrics::new(&mut registry)).await?;
    let start = |name, threads| SideRuntime::start(name, threads).map_err(Error::Threads);
    let proofs = start("proof-lane", PROOF_RUNTIME_THREADS)?;
    let verifiers = start("verifiers", Cores::of_this_machine().threads())?;
    let callers = start("callers", Cores::of_this_machine().threads())?;
    let mut jobs = Jobs::new(&mut registry);
    let router =
        node.router().proofs_on(proofs.handle().clone()).trusted_on(verifiers.handle().clone());
    let listener = listen(config.listen, "`listen`").await?;
    {
        let _entered = callers.enter();
        // A socket is woken by the runtime that it was made in.
        let listener =
            listener.into_std().and_then(TcpListener::from_std).map_err(Error::Threads)?;
        jobs.spawn("serve", net::serve(listener, &key, router, Limits::default()));
    }
    if let Some(address) = config.metrics_listen {
        let scrapes = listen(address, "`metrics_listen`").await?;
        jobs.spawn("metrics", daemon::serve_metrics(scrapes, Arc::new(registry)));
    }
    jobs.spawn("follow", network.follow());
    node.start_jobs(&mut jobs);
    tracing::info!(node = %key.public(), listen = %config.listen, "node started");
    stop.await;
    Ok(())
}
