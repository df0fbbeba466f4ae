//! The rules: a state and a transaction give the next state, with no I/O and no clock.
//!
//! Every verifier applies the same finalized blocks to its own [`Ledger`], and so comes to the
//! same verdicts and receipts. The ledger knows sectors, never files.
//!
//! - `state` holds the records, in tables of copy-on-write pages.
//! - `rules` changes them. Start at `rules/batch.rs` for an upload, `rules/sealing.rs` for its
//!   seal, `rules/slot.rs` for a slot, and `rules/repair.rs` for a repair.
//! - `answers` reads them, for clients and for the verifier's own work.

mod answers;
pub mod judging;
#[cfg(feature = "laboratory")]
mod laboratory;
mod rules;
mod state;

pub use answers::{Answers, Summons};
#[cfg(feature = "laboratory")]
pub use laboratory::synthetic;
pub use rules::{Genuine, Precheck};
pub use state::{Inspection, Ledger, PageId, Requester, RestoreError, Round, Subject};

/// The version of the rules that this build implements. Raise it with any change to what a block
/// does to the ledger. A build refuses a ledger that is under a version which it does not implement.
pub const RULES_VERSION: u32 = 9;

/// The previous version has the same records. A ledger that is under it goes on by its rules, so that
/// verifiers can be upgraded one at a time, until it is restored from a backup.
pub const PREVIOUS_RULES_VERSION: u32 = 8;

/// A hash of the source code of the rules and of the list of dependencies. Unlike the version, it
/// changes even when the author of a change did not notice that it affects the rules.
pub const SOURCE_DIGEST: &str = env!("SOURCE_DIGEST");
