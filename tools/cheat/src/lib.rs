//! Those whom the promises must hold against. None of this is in the shipped binary.
//!
//! A cheating node is a real node's store, prover and reader with one [`Trick`] in front. It runs in
//! the `rogue` program, on the key and the disk of a member of a [`rig::Rig`]. A lying verifier
//! runs likewise in `turncoat`.
//!
//! ```no_run
//! # async fn example() {
//! let rig = rig::Setup::default().start().await;
//! let receipt = rig.save("file", &rig::random_bytes(1000)).await;
//! cheat::turn(&rig.holders(&receipt)[..2], cheat::Kind::Garbler).await;
//! assert!(rig.read("file").await.is_ok());
//! # }
//! ```

mod flood;
mod gang;
mod liar;
mod masker;
mod payer;
mod repairer;
mod rogue;
mod tricks;
mod turncoat;

pub use flood::Flood;
pub use gang::{Gang, corrupt, turn};
pub use liar::{Liar, Lie};
pub use masker::Masker;
pub use payer::Payer;
pub use rogue::Rogue;
pub use tricks::{Kind, REMADE_PAD_FILE, Reseals, Trick};
pub use turncoat::{Treachery, Turncoat};
