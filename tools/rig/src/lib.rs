//! Starts the real binary's devnet, on free ports in a temporary folder, and drives it from outside.
//!
//! Whatever the rig cannot do is a panic. Dropping it ends every process of the network and removes
//! the folder; in a panic it first prints and keeps the logs. Set `RIG_KEEP=1` to keep the folder.
//!
//! ```no_run
//! # async fn example() {
//! let rig = rig::Setup::default().start().await;
//! let bytes = rig::random_bytes(100_000);
//! let receipt = rig.save("survey.dat", &bytes).await;
//! rig.holders(&receipt)[0].kill().await;
//! assert_eq!(rig.read("survey.dat").await.unwrap(), bytes);
//! rig::wait_for("a fault", async || rig.status().await.under_replicated > 0).await;
//! # }
//! ```

mod cable;
mod clock;
mod command;
mod devnet;
mod lab;
mod logs;
mod members;
mod process;
mod setup;
mod stand_in;
mod stored;
mod usage;
mod wait;

pub use cable::Cable;
pub use clock::{clock_variables, preload_list};
pub use command::{Ran, beside, binary};
pub use devnet::Rig;
pub use lab::{BUCKET, random_bytes};
pub use logs::timeline;
pub use members::{free_address, free_ports};
pub use process::{Process, Role, allocated_bytes};
pub use setup::{Setup, small_profile};
pub use stand_in::{stand_in, stand_in_with_shards};
pub use stored::Stored;
pub use usage::{cpu_time, peak_memory_mib};
pub use wait::{PATIENCE, wait_for, wait_for_some};
