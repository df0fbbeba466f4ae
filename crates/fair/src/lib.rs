//! The limits that keep one caller from crowding out the others.
//!
//! | type | bounds | beyond the bound |
//! |---|---|---|
//! | [`Rate`] | use over time | the caller is refused, or told how long to wait |
//! | [`Quota`] | what each caller holds | it is refused |
//! | [`Shares`] | what each caller holds | it waits for its own earlier work |
//! | [`Turns`] | the work in progress, for all callers together | they wait in a fair queue |
//!
//! [`FairOrder`] is the fair queue for work of unequal cost, and [`Weight`] prices a caller's work
//! where more keys would otherwise buy more turns.

mod order;
mod queue;
mod quota;
mod rate;
mod shares;
mod tenant;
mod turns;
mod weight;

pub use order::FairOrder;
pub use queue::FairQueue;
pub use quota::{Permit, Quota, is_fair};
pub use rate::Rate;
pub use shares::Shares;
pub use tenant::{Tenant, TenantTurns};
pub use turns::{QueueFull, Turn, Turns};
pub use weight::Weight;
