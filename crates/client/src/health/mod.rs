//! Whether the network, or one file on it, is being proved right now.
//!
//! A receipt stays valid after its replicas are lost, and the ledger's last results stay as they are
//! when proofs stop. Everything that reports health therefore goes through this module, which counts
//! a result only while its [`protocol::Evidence`] is fresh.

mod checker;
mod file;
mod network;
mod remnants;

pub use checker::{HealthChecker, HealthError};
pub use file::{Condition, FileHealth, Footprint, ReplicaState, SectorHealth};
pub use network::{NetworkHealth, NotProving, discount_if_stale};
