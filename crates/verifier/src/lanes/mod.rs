//! A verifier's part in lanes, which `docs/design/lanes.md` describes.
//!
//! [`Voter`] decides what to sign, and does no I/O, so simulations drive it too. `checks` verifies
//! signatures and openings before they reach it. `driver` syncs its `journal` and submits its votes.

mod checks;
mod driver;
mod inquiry;
mod journal;
mod lane;
mod recall;
#[cfg(test)]
mod tests;
mod voter;

pub use checks::{Commits, FirstChallenge, GenuineLock, Passed};
pub(crate) use driver::{Lanes, keep_synced, keep_voting};
pub use lane::Record;
pub(crate) use voter::unclosed;
pub use voter::{Change, Voter};
