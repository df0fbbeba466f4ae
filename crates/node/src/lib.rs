//! An operator's process: it seals, keeps, proves, serves and repairs replicas.
//!
//! [`store`] and [`prover`] know nothing of the ledger. [`Node`] joins them to it: a slot is
//! [`Node::prove`], a read is [`Node::read`], and what nobody asks for (repair, healing, audits) is
//! under `upkeep`. Only `reclaimer` deletes data. An uploaded batch is kept in `masked` at first, and `tail` sees it through
//! `seal_queue` into the store.

mod allowance;
mod config;
mod decode;
mod decode_queue;
mod discovery;
mod error;
pub mod fitness;
mod masked;
mod metrics;
mod node;
mod prove;
pub mod prover;
mod read;
mod reclaimer;
mod retention;
mod rot;
mod run;
pub mod seal_queue;
mod serve;
pub mod store;
mod tail;
mod throttle;
mod unsealed;
mod upkeep;
mod vitals;

pub use config::{Config, ConfigError, Cores, DiskConfig};
pub use error::Error;
pub use metrics::{Metrics, TailVitals};
pub use node::Node;
pub use reclaimer::DeletePermit;
pub use retention::Trash;
pub use run::run;
pub use vitals::{GetVitals, ProofTimes, Vitals};

/// What a task returned, or `None` if it was cancelled because the runtime is shutting down. A panic
/// in the task goes on in the caller.
fn joined<T>(ended: Result<T, tokio::task::JoinError>) -> Option<T> {
    ended.map_err(|error| error.try_into_panic().map(std::panic::resume_unwind)).ok()
}
