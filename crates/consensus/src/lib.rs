//! Puts the verifiers' transactions in one order, and keeps their shares of the network key.
//!
//! This is the only crate that knows commonware's consensus, network, runtime and storage. It runs
//! them on threads of its own, and is called from any tokio runtime. Transactions are opaque: they
//! are ordered first and executed afterwards, so a block may hold invalid or repeated ones.
//!
//! ```no_run
//! # async fn example(config: consensus::Config) -> Result<(), Box<dyn std::error::Error>> {
//! let genesis = consensus::ceremony(&config).await?; // or the anchor of the last checkpoint
//! let (handle, mut blocks) = consensus::start(config, genesis).await?;
//! handle.submit(consensus::Class::Client, "a transaction".into())?;
//! loop {
//!     let block = blocks.next().await?;
//!     // Execute it. Now and then back the state up with `blocks.anchor()`, and then say so:
//!     handle.discard_blocks_below(block.height);
//! }
//! # }
//! ```
//!
//! Each committee runs a chain of its own, called an era. The data folder holds the chains'
//! blocks, which f verifiers may lose at a time. The secrets folder holds the share of the network
//! key, and the journal of this verifier's votes.

mod anchor;
mod attestation;
mod backlog;
mod blocks;
mod ceremony;
mod chain;
mod config;
mod context;
mod dealing;
mod engine;
mod error;
mod gossip;
mod guard;
mod handle;
#[cfg(feature = "laboratory")]
pub mod laboratory;
mod links;
mod membership;
mod message;
mod peers;
mod placement;
mod pool;
mod proposal;
mod proposer;
mod reshare;
mod runtime;
mod secrets;
mod setting;
mod shares;
mod storage;
#[cfg(test)]
mod tests;
mod types;
mod voter;
mod witness;

pub use anchor::Anchor;
pub use attestation::Attestation;
pub use blocks::{Block, Blocks};
pub use ceremony::{ceremony, ceremony_held};
pub use config::{Config, Member, Timing};
pub use error::{Error, Refused};
pub use handle::{Handle, Status, start};
pub use placement::{Placement, digest_in_log, placement};
pub use pool::Class;
pub use secrets::create_secrets_dir;

/// The largest transaction.
pub const MAX_TRANSACTION_BYTES: usize = 1 << 20;

/// The most that the transactions of one block add up to.
pub const MAX_BLOCK_BYTES: usize = 4 << 20;

/// The largest committee.
pub const MAX_MEMBERS: usize = protocol::MAX_VERIFIERS;
