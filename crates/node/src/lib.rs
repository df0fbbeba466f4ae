//! An operator's process: it seals, keeps, proves, serves and repairs replicas.
//!
//! [`store`], [`sealer`] and [`prover`] know nothing of the ledger. [`Node`] joins them to it:
//! an upload is [`Node::append`], a slot is [`Node::prove`], a read is [`Node::read`], and what
//! nobody asks for (repair, healing, deleting) is under `upkeep`. A batch is kept in `masked`
//! at first, and `tail` sees it through `seal_queue` into the store.

mod append;
mod config;
mod decode;
mod discovery;
mod error;
pub mod fair;
pub mod fitness;
mod head_start;
mod masked;
mod metrics;
mod node;
mod prove;
pub mod prover;
pub mod ration;
mod read;
mod retention;
mod run;
mod seal_queue;
pub mod sealer;
mod serve;
pub mod store;
mod tail;
mod upkeep;
mod vitals;

pub use config::{Config, ConfigError, DiskConfig};
pub use error::Error;
pub use metrics::{Metrics, TailVitals};
pub use node::Node;
pub use retention::Trash;
pub use run::run;
pub use vitals::{GetVitals, ProofTimes, Vitals};

/// Starts work on a thread of its own, which gives way to others.
fn spawn_behind(name: &str, priority: daemon::Priority, work: impl FnOnce() + Send + 'static) {
    let spawned = std::thread::Builder::new().name(name.into()).spawn(move || {
        if let Err(error) = daemon::lower_thread_priority(priority) {
            tracing::debug!(%error, "cannot change a thread's priority");
        }
        work();
    });
    if let Err(error) = spawned {
        tracing::error!(%error, name, "cannot start a thread");
    }
}
