//! The rules: a state and a transaction give the next state, with no I/O and no clock.
//!
//! Every verifier applies the same finalized blocks to its own [`Ledger`], and so comes to the
//! same verdicts and receipts. The ledger knows sectors, never files.
//!
//! - `state` holds the records, in tables of copy-on-write pages.
//! - `rules` changes them. Start at `rules/lane.rs` for an upload, `rules/sealing.rs` for its
//!   seal, `rules/slot.rs` for a slot, and `rules/repair.rs` for a repair.
//! - `answers` reads them, for clients and for the verifier's own work.
//! - `upgrade` changes the rules of an earlier release's ledger at an agreed block.

mod answers;
pub mod judging;
#[cfg(feature = "laboratory")]
mod laboratory;
mod rules;
mod state;
pub mod upgrade;

pub use answers::{Answers, Directory, Summons};
#[cfg(feature = "laboratory")]
pub use laboratory::synthetic;
pub use protocol::RULES_VERSION;
pub use rules::{Applied, Certificate, Precheck};
pub use state::{
    Inspection, Lane, Ledger, PageId, Requester, RestoreError, Restorer, Round, Subject,
};
