//! For tests and experiments only, behind the `laboratory` feature.

mod invariants;
mod shortcuts;
pub mod synthetic;
mod tail_invariants;
