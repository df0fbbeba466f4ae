//! Starting a node's parts, and stopping them.

use std::sync::Arc;

use client::Network;
use daemon::{Jobs, SideRuntime, listen};
use net::Limits;
use prometheus_client::registry::Registry;

use crate::{Config, Error, Metrics, Node};

const COMMITTEE_FILE: &str = "committee.json";
const PROOF_RUNTIME_THREADS: usize = 2;

/// Runs a node until SIGINT or SIGTERM.
pub async fn run(config: Config) -> Result<(), Error> {
    let stop = daemon::stop_signal();
    if let Err(error) = daemon::raise_open_files_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let key = daemon::load_key(&config.key_file)?;
    let network = Network::open(&config.network_file, &key)?;
    config.check(&network.genesis().profile)?;
    network.remember_in(config.data_dir.join(COMMITTEE_FILE));

    let mut registry = Registry::default();
    let node = Node::open(&config, network.clone(), Metrics::new(&mut registry)).await?;
    let proofs = SideRuntime::start("proof-lane", PROOF_RUNTIME_THREADS).map_err(Error::Threads)?;
    let mut jobs = Jobs::new(&mut registry);
    let router = node.router().proofs_on(proofs.handle().clone());
    jobs.spawn(
        "serve",
        net::serve(listen(config.listen, "`listen`").await?, &key, router, Limits::default()),
    );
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
