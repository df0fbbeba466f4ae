//! The ledger's rules as release 0.1 had them: versions 8 and 9, which share their records.
//!
//! A verifier's checkpoint can be 256 blocks behind its log, and verifiers are upgraded one at a
//! time, so a new build must execute blocks exactly as that release did until the rules change.
//! Only `ledger::upgrade` imports this crate.
//!
//! **Do not edit it.** It has its own copy of every type and function that a block's result depends
//! on, so that no change to `protocol`, `proof`, `seal` or `ledger` can reach it. Its comments are
//! that release's, and some name code that was left out.

mod answers;
mod judging;
mod proof;
mod protocol;
mod rules;
mod seal;
mod state;

pub use rules::{Genuine, Precheck};
pub use state::*;

pub const RULES_VERSION: u32 = 9;
pub const PREVIOUS_RULES_VERSION: u32 = 8;
