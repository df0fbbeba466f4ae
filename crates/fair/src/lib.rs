//! The limits that keep one caller from crowding out the others.
//!
//! | type | bounds | beyond the bound |
//! |---|---|---|
//! | [`Rate`] | use over time | the caller is refused, or told how long to wait |
//! | [`Quota`] | what each caller holds | it is refused |
//! | [`Shares`] | what each caller holds | it waits for its own earlier work |
//! | [`Turns`] | the work in progress, for all callers together | they wait in a fair queue |

mod queue;
mod quota;
mod rate;
mod shares;
mod turns;

pub use quota::{Permit, Quota, is_fair};
pub use rate::Rate;
pub use shares::Shares;
pub use turns::{QueueFull, Turn, Turns};
