//! Commitments, and the choice of challenges.

mod batch;
pub mod challenge;
mod data;
mod dice;
mod error;
mod hash;
mod layout;
mod sector;
mod tree;

pub use batch::*;
pub use challenge::*;
pub use data::*;
pub use dice::*;
pub use error::*;
pub use layout::*;
pub use sector::*;
