//! Talk to the network, check receipts, and read with proof. Nothing here takes one party's word.

mod directory;
pub mod health;
mod network;
pub mod operator;
mod reader;
#[cfg(feature = "s3")]
pub mod s3;
mod verify;
mod witness;

pub use directory::{Listing, NodeDirectory};
pub use network::{
    CertifyBatchError, CertifyError, Network, NoAnswer, PATIENCE_SLOTS, SubmitError,
};
pub use reader::{ReadCache, ReadError, ReadOptions, Reader, Span};
pub use verify::{Checker, DataCheck, VerifyError, verify, verify_with_data};
pub use witness::LogWitness;
