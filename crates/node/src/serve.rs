//! The process: its files, its sockets, and who may call what.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use client::Network;
use daemon::{Jobs, listen};
use net::{Limits, Router};
use prometheus_client::registry::Registry;
use protocol::calls::node::{
    Capacity, Challenge, FetchOnBehalf, FetchSealed, ListRoots, NodeError, Pledge, Read, Store,
};
use tokio::runtime::{Builder, Runtime};

use crate::store::OpenError;
use crate::{Config, ConfigError, GetVitals, Metrics, Node};

const COMMITTEE_FILE: &str = "committee.json";
const PROOF_RUNTIME_THREADS: usize = 2;

/// Why a node could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The key file or the network file cannot be used.
    #[error(transparent)]
    File(#[from] daemon::FileError),
    /// The network's segments have a size that cannot be proved.
    #[error("the network file's profile cannot be used: {0}")]
    Profile(#[from] proof::Error),
    /// The first disk cannot be used.
    #[error(transparent)]
    Disk(#[from] OpenError),
    /// See [`ConfigError`].
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// An address is taken, or is not this machine's.
    #[error(transparent)]
    Listen(#[from] daemon::ListenError),
    /// The system will not start more threads.
    #[error("cannot start the threads that prove: {0}")]
    Threads(io::Error),
}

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
    let proofs = ProofRuntime::start()?;
    let mut jobs = Jobs::new(&mut registry);
    let router = proofs.serve(node.router());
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

impl Node {
    /// Everything that a node answers, and to whom.
    pub fn router(self: &Arc<Self>) -> Router<Arc<Self>> {
        let verifiers = |node: &Arc<Self>, caller: &_| node.is_verifier(caller);
        let node = self.clone();
        Router::new(self.clone())
            .trust(move |key| node.is_verifier(key))
            .route_if::<Challenge>(verifiers, Self::prove)
            .route_if::<Pledge>(verifiers, async |node: Arc<Self>, caller, pledge: Pledge| {
                node.prove(caller, pledge.challenge).await.fingerprints(&pledge.salt)
            })
            .route_if::<FetchSealed>(verifiers, |node: Arc<Self>, caller, call| {
                node.clone().timed("fetch_sealed", node.fetch_sealed(caller, call))
            })
            .route::<FetchOnBehalf>(|node: Arc<Self>, _, call| {
                node.clone().timed("fetch_sealed", node.fetch_on_behalf(call))
            })
            .route::<Store>(|node: Arc<Self>, caller, call| {
                node.clone().timed("store", node.append(caller, call))
            })
            .route::<Read>(|node: Arc<Self>, caller, call| {
                node.clone().timed("read", node.read(caller, call))
            })
            .route::<ListRoots>(|node: Arc<Self>, _, call| async move { node.list_roots(call) })
            .route::<Capacity>(|node: Arc<Self>, caller, _| async move { node.room(&caller) })
            .route_if::<GetVitals>(
                |node, caller| *caller == node.key(),
                |node: Arc<Self>, _, _| async move { node.vitals() },
            )
    }

    async fn timed<T>(
        self: Arc<Self>,
        call: &str,
        reply: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        let asked = Instant::now();
        let reply = reply.await;
        self.metrics.answered(call, reply.as_ref().err(), asked.elapsed());
        reply
    }
}

/// A runtime for proofs alone, which may be dropped from within another.
struct ProofRuntime(Option<Runtime>);

impl ProofRuntime {
    fn start() -> Result<Self, Error> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(PROOF_RUNTIME_THREADS).thread_name("proof-lane").enable_all();
        Ok(Self(Some(builder.build().map_err(Error::Threads)?)))
    }

    fn serve(&self, router: Router<Arc<Node>>) -> Router<Arc<Node>> {
        self.0.iter().fold(router, |router, runtime| router.proofs_on(runtime.handle().clone()))
    }
}

impl Drop for ProofRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
