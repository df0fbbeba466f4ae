//! What a lab does with its files.

mod access_keys;
mod attributes;
mod audit;
mod collect;
mod contents;
mod dates;
mod draft;
mod drawer;
mod get;
mod goal;
mod hidden;
mod kept;
mod keyless;
mod lab_key;
mod local;
mod log;
mod ls;
mod place;
mod progress;
mod put;
mod quote;
mod receipt;
mod renew;
mod renewal;
mod restore;
mod retry;
mod rm;
mod statement;
mod tenants;
mod transfer;
mod turns;
mod upkeep;
mod waits;

pub(crate) use access_keys::AccessKeys;
pub(crate) use audit::Audit;
pub(crate) use collect::Collect;
pub(crate) use get::Get;
pub(crate) use log::ShowLog;
pub(crate) use ls::List;
pub(crate) use put::Put;
pub(crate) use quote::AskQuote;
pub(crate) use receipt::{FetchReceipt, Verify};
pub(crate) use renew::Renew;
pub(crate) use renewal::{SetRenewal, warn_if_credit_is_short};
pub(crate) use rm::Remove;
pub(crate) use statement::ShowStatement;

use self::place::Place;

/// A check hashes the file, so more than a few would only crowd the cores.
const CHECKS_AT_ONCE: usize = 8;
