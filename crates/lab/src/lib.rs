//! What a lab does with its files. It is a client of gateways, nodes and verifiers, and has none of
//! their code.
//!
//! Each command is a type that holds its arguments and has a `run`. The binary's other commands share
//! [`options`], [`output`], [`rejection`] and [`values`].
#![expect(
    missing_docs,
    reason = "the binary's help describes each command, and names say the rest"
)]

mod access_keys;
mod attributes;
mod audit;
mod collect;
mod contents;
mod dates;
mod draft;
mod drawer;
mod filed;
mod get;
mod goal;
mod growing;
mod hidden;
mod kept;
mod keyless;
mod lab_key;
mod local;
mod log;
mod ls;
mod names;
pub mod options;
pub mod output;
mod pipe;
mod place;
mod progress;
mod put;
mod quote;
mod receipt;
pub mod rejection;
mod renew;
mod renewal;
mod restore;
mod retry;
mod rm;
mod spread;
mod statement;
mod tenants;
mod transfer;
mod turns;
mod unsynced;
mod upkeep;
pub mod values;
mod waits;

pub use access_keys::AccessKeys;
pub use audit::Audit;
pub use collect::Collect;
pub use dates::timestamp;
pub use get::Get;
pub use log::ShowLog;
pub use ls::List;
pub use put::Put;
pub use quote::AskQuote;
pub use receipt::{FetchReceipt, Verify};
pub use renew::Renew;
pub use renewal::{SetRenewal, warn_if_credit_is_short};
pub use rm::Remove;
pub use statement::ShowStatement;

use self::place::Place;

/// A check hashes the file, so more than a few would only crowd the cores.
const CHECKS_AT_ONCE: usize = 8;
