//! The rules: a state and a transaction give the next state, with no I/O and no clock.
//!
//! Every verifier applies the same finalized blocks to its own [`Ledger`], and so comes to the
//! same verdicts and receipts. The ledger knows sectors, never files.
//!
//! - `state` holds the records, in tables of copy-on-write pages.
//! - `rules` changes them. Start at `rules/batch.rs` for an upload, `rules/sealing.rs` for its
//!   seal, `rules/slot.rs` for a slot, and `rules/repair.rs` for a repair.
//! - `answers` reads them, for clients and for the verifier's own work.
//! - `upgrade` runs the previous release's ledger to an agreed block, and migrates it.

mod answers;
pub mod judging;
#[cfg(feature = "laboratory")]
mod laboratory;
mod rules;
mod state;
pub mod upgrade;

pub use answers::{Answers, Summons};
#[cfg(feature = "laboratory")]
pub use laboratory::synthetic;
pub use protocol::RULES_VERSION;
pub use rules::{Genuine, Precheck};
pub use state::{Inspection, Ledger, PageId, Requester, RestoreError, Round, Subject};

/// The previous version has the same records. A ledger that is under it goes on by its rules, so that
/// verifiers can be upgraded one at a time, until it is restored from a backup.
pub const PREVIOUS_RULES_VERSION: u32 = 8;

/// A hash of the source code of the rules and of the list of dependencies. Unlike the version, it
/// changes even when the author of a change did not notice that it affects the rules.
pub const SOURCE_DIGEST: &str = env!("SOURCE_DIGEST");
