//! Ids, transactions and profiles.

mod credits;
mod freshness;
mod genesis;
mod ids;
mod keys;
mod profile;
mod rejection;
mod segment_set;
mod shared;
mod statement;
mod tail;
pub mod threshold;
mod transaction;
mod vote;

pub use credits::*;
pub use freshness::*;
pub use genesis::*;
pub use ids::*;
pub use keys::*;
pub use profile::*;
pub use rejection::*;
pub use segment_set::*;
pub use shared::*;
pub use statement::*;
pub use tail::*;
pub use threshold::*;
pub use transaction::*;
pub use vote::*;
