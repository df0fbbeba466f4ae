//! The process around the ledger. `docs/operations/verifier.md` tells how it works and how to run one.
//!
//! `execute` applies finalized blocks and publishes each state. Three things read those states:
//! [`rounds`] makes beacons and judges proofs, [`inspect`] decodes whole segments, and `serve`
//! answers callers. [`state`] keeps checkpoints, and fetches one when ours is old or damaged.
//! `agreement` compares each state with the other verifiers', and `publish` acts on the result.
//! `retention` keeps a backup and every block since, and `witnesses` detects a rollback of those.
//! `continuity` spares a start the wait for witnesses if nothing was put back.
//! [`lanes`] votes on new batches, without consensus.

mod absentees;
mod agreement;
pub mod backup;
mod certificates;
mod config;
mod continuity;
mod error;
mod execute;
pub mod inspect;
pub mod lanes;
mod last_run;
mod metrics;
mod new_rules;
mod parcels;
mod prove;
mod publish;
mod resubmit;
pub mod resume;
mod retention;
pub mod rounds;
mod run;
mod serve;
mod shared;
mod starting_point;
pub mod state;
mod upgrade;
mod votes;
pub mod weights;
mod witnesses;
mod workers;

pub use agreement::Divergence;
pub use config::Config;
pub use continuity::note_file;
pub use error::Error;
pub use inspect::{DecoderConfig, run_decoder};
pub use prove::check_proof;
pub use run::{ceremony, run};
