//! What a gateway saves with each entry, and the names that all its layers use. It does no I/O.
#![expect(missing_docs, reason = "it is a layer of the gateway, and names say what most items are")]

pub mod charges;
pub mod checksum;
mod encoding;
pub mod encryption;
mod entry;
mod hidden;
pub mod lock;
pub mod names;
pub mod schedule;
pub mod settings;

pub use self::entry::*;
pub use self::names::{PartId, Tags};
