//! Holds the network to its promises. It was written from the documents, and not from the code.
//!
//! [`Clients`] and [`Watch`] note in a [`Record`] what they sent and were told, and whoever harms
//! the network notes that too. [`check`] is a pure function of the record. [`Run`] does all of it on
//! one machine; on several, start the two against any gateway and ledger, and note your own harms.

mod check;
mod clients;
mod content;
mod disaster;
mod evidence;
pub mod harm;
mod lab;
mod races;
pub mod record;
mod run;
mod sealed;
mod stage;
mod watch;

pub use check::{Report, check, unjudged};
pub use clients::Clients;
pub use content::Content;
pub use evidence::evidence;
pub use lab::{Lab, PART_BYTES, Parts};
pub use record::{Record, Recorder};
pub use run::Run;
pub use watch::Watch;
