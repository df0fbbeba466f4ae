//! Starting a verifier's parts, and stopping them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use client::health::NetworkHealth;
use client::{Network, NodeDirectory};
use daemon::{DataDir, Jobs, SideRuntime, listen};
use ledger::Answers;
use protocol::NetworkKey;
use protocol::calls::directory::DirectoryChanges;
use protocol::calls::report::GetStatus;
use tokio::sync::{mpsc, watch};

use crate::absentees::Absentees;
use crate::continuity::{self, Continuity};
use crate::lanes::{self, Lanes};
use crate::metrics::Metrics;
use crate::shared::Shared;
use crate::state::{Fingerprints, Watermark};
use crate::witnesses::Witnesses;
use crate::workers::{Workers, threads};
use crate::{Config, Error, execute, inspect, new_rules, prove, serve};

const QUEUED_PULSES: usize = 256;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const GAUGE_INTERVAL: Duration = Duration::from_secs(1);

/// Makes the network's key together with the other founders, who must all run this at once.
/// Running it again gives the same key.
pub async fn ceremony(config: Config) -> Result<NetworkKey, Error> {
    let key = daemon::load_key(&config.key_file)?;
    config.check_for_ceremony(key.public())?;
    let anchor = consensus::ceremony(&config.consensus(&key, &config.founders)).await?;
    Ok(anchor.sharing().public().into())
}

/// Runs a verifier until SIGINT or SIGTERM.
pub async fn run(config: Config) -> Result<(), Error> {
    let stop = daemon::stop_signal();
    daemon::raise_open_files_limit()?;
    let key = daemon::load_key(&config.key_file)?;
    let network = Network::open(&config.network_file, &key)?;
    config.check_for_run(key.public(), network.genesis())?;
    network.remember_in(config.committee_file());
    let _lock = DataDir::open(&config.data_dir, "verifier", network.genesis().key)?;
    let calls = listen(config.listen, "`listen`").await?;
    // Consensus takes this port only after a wait for the nodes, which must not hide a mistake.
    drop(listen(config.consensus_listen, "`consensus_listen`").await?);
    let scrapes = listen(config.metrics_listen, "`metrics_listen`").await?;

    let mut registry = daemon::registry();
    let (pulses, pulses_heard) = mpsc::channel(QUEUED_PULSES);
    let witnesses = Witnesses::open(&config.secrets_dir, &network.genesis().key)?;
    let watermark = Watermark::open(&config.secrets_dir)?;
    let lanes = Lanes::open(&config.secrets_dir, key.public(), witnesses.run)?;
    let note = continuity::note_file(&network.genesis().key, key.public());
    let continuity = Continuity::open(note, &config.key_file, lanes.position(watermark.get()));
    witnesses.raise_height(continuity.lost_height.unwrap_or_default());
    continuity::remove_litter();
    let shared = Arc::new(Shared {
        network,
        head: watch::Sender::default(),
        log: watch::Sender::default(),
        watermark,
        fingerprints: Fingerprints::in_folder(&config.secrets_dir),
        lanes,
        witnesses,
        continuity,
        directory: NodeDirectory::open(&config.secrets_dir),
        absentees: Absentees::default(),
        has_lost_history: false.into(),
        health: watch::Sender::default(),
        pulses,
        shelf: Arc::default(),
        parcels: <_>::default(),
        weights: <_>::default(),
        workers: Workers::start()?,
        metrics: Metrics::new(&mut registry),
    });

    // Threads that only move and stamp what runs against a deadline.
    let proofs = SideRuntime::start("proofs", threads(4))?;
    let mut jobs = Jobs::new(&mut registry);
    // A thread that is nearly always idle runs at once, however many calls wait for the others.
    let leases = SideRuntime::start("leases", 1)?;
    let present_nodes = watch::Sender::default();
    let stamps = serve::Stamps::open(&config.secrets_dir, &shared.network.genesis().key)?;
    let router = serve::router(shared.clone(), stamps, &mut jobs)
        .offer_sockets_to(present_nodes.subscribe())
        .proofs_on(proofs.handle().clone())
        .leases_on(leases.handle().clone());
    jobs.spawn("serve", net::serve(calls, &key, router, net::Limits::default()));
    jobs.spawn("metrics", daemon::serve_metrics(scrapes, Arc::new(registry)));
    jobs.spawn("gauges", update_network_gauges(shared.clone()));
    jobs.spawn("directory", remember_nodes(shared.clone()));
    jobs.spawn("lanes", lanes::keep_voting(shared.clone()));
    jobs.spawn("follow", shared.network.clone().follow());
    inspect::start(&shared, &config, &mut jobs);
    {
        let _entered = proofs.handle().enter();
        jobs.spawn("rounds", prove::run(shared.clone(), pulses_heard));
        jobs.spawn("warm", prove::keep_warm(shared.clone(), present_nodes));
    }
    tracing::info!(key = %key.public(), listen = %config.listen, "verifier started");
    tokio::select! {
        error = execute::run(&shared, &config) => Err(error),
        error = shared.watermark.keep_synced() => Err(error.into()),
        error = new_rules::vote(&shared) => Err(error.into()),
        error = lanes::keep_synced(&shared) => Err(error.into()),
        () = warn_of_losses(&shared) => Ok(()),
        () = stop => Ok(shared.watermark.sync().await?),
    }
}

/// Never returns.
async fn warn_of_losses(shared: &Shared) {
    loop {
        let witnessed = shared.witnesses.height();
        let height = || shared.head().map(|head| head.ledger.height());
        tokio::time::sleep(WARNING_INTERVAL).await;
        if shared.has_lost_history.load(Ordering::Relaxed) {
            let advice = match witnessed > shared.watermark.height() {
                true => {
                    "the verifiers have been rolled back: a witness, or its note in /dev/shm, shows that \
                     this verifier has signed a later block than they have, so it neither votes nor \
                     answers. Bring back \
                     their latest `secrets_dir`. If they are back already, the witness has seen a fork: see \
                     docs/operations/deploy.md. If they are lost, read the files by receipt or \
                     through a read-only gateway, and save them to a new network"
                }
                false => {
                    "neither its own disks nor the other verifiers have the ledger that this verifier \
                     last answered from, so it answers nothing. If its checkpoints are lost, restore \
                     its last backup. If the blocks in `secrets_dir` are, bring those back"
                }
            };
            tracing::error!(height = height(), known_height = shared.known_height(), "{advice}");
        } else if height().is_some_and(|height| height < witnessed) {
            tracing::warn!(
                height = height(),
                witnessed,
                "answering nothing until it has the block that a witness has shown it. Unless it is \
                 catching up or cut off, the verifiers have been rolled back: stop them all"
            );
        }
        if shared.lacks_share() {
            tracing::error!(
                "this verifier has a seat but no share of the network's key, so it signs nothing \
                 and counts as one of the f that may fail: replace it, while 2f+1 others have theirs"
            );
        }
    }
}

/// Never returns. A node takes several slots from joining to its first batch, for it needs a pad.
async fn remember_nodes(shared: Arc<Shared>) {
    let mut known = Vec::new();
    loop {
        let (head, question) = (shared.head(), DirectoryChanges { known: known.clone() });
        let pages = shared.workers.answers.run(move || head?.ledger.answer(&question)).await;
        // While we wait for witnesses, the operator may be changing the file.
        if let Some(pages) = pages
            && let Err(error) = shared.directory.take_in(&pages, &mut known).await
        {
            tracing::warn!(%error, "cannot keep the node directory");
        }
        tokio::time::sleep(shared.network.genesis().profile.slot()).await;
    }
}

/// This runs on a timer and not after each block, because proofs go stale when no blocks come.
async fn update_network_gauges(shared: Arc<Shared>) {
    loop {
        let head = shared.head();
        let assess = move || {
            let ledger = &head?.ledger;
            let status = ledger.answer(&GetStatus)?;
            Some(NetworkHealth::assess(status, SystemTime::now().into(), ledger.profile()))
        };
        shared.metrics.network(shared.workers.answers.run(assess).await.as_ref());
        tokio::time::sleep(GAUGE_INTERVAL).await;
    }
}
