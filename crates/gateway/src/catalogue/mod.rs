//! The catalogue: every name, version and receipt. All of the gateway's SQL is in this module, and
//! each statement serves both SQLite and PostgreSQL.
//!
//! Apart from unfinished uploads it is only an index of what the network holds, and the place where
//! gateways agree. Recording a receipt twice, or receipts in any order, gives the same catalogue, so
//! a rebuild is nothing but recording them again. Every query is a seek in an index, however many
//! names there are.

mod bookmark;
mod buckets;
mod burials;
mod database;
mod intents;
mod link;
mod listing;
mod pages;
mod postgres;
mod record;
mod runs;
mod serials;
mod sql;
mod sqlite;
mod terms;
#[cfg(test)]
mod tests;
mod uploads;
mod versions;
mod witness;

use std::fmt::Display;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::thread;

use prometheus_client::registry::Registry;
use protocol::Credits;
use serde::Serialize;

pub(crate) use self::bookmark::{Bookmark, Progress};
pub(crate) use self::burials::Burial;
use self::database::Database;
pub(crate) use self::database::Site;
pub(crate) use self::intents::{Condition, Intent, Turn};
pub(crate) use self::link::Link;
pub use self::link::LinkError;
pub(crate) use self::listing::{Listed, PAGE_ITEMS, Page, Query};
pub(crate) use self::runs::{Newcomer, Run, RunId};
use self::sql::{Db, first};
pub(crate) use self::uploads::{Abort, Part, Plan};
pub(crate) use self::versions::{Term, Version};
pub(crate) use self::witness::Witness;

pub(crate) struct Catalogue {
    db: Database,
    doubting: AtomicBool,
    witness: Arc<OnceLock<Witness>>,
}

/// The catalogue could not be read or written.
#[derive(Debug, Clone, thiserror::Error)]
#[error("the catalogue cannot be used: {0}")]
pub struct CatalogueError(String);

type Result<T> = std::result::Result<T, CatalogueError>;

/// What a tenant has saved, ever. Deleting a name frees nothing, so this only grows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Usage {
    /// What it has been charged.
    pub spent: Credits,
    /// The size of all its versions together.
    pub bytes: u64,
    /// How many versions of files there are.
    pub versions: u64,
}

impl Catalogue {
    pub(crate) async fn open(site: Site) -> Result<Self> {
        let (db, (doubting, witness)) = (Database::open(site).await?, Default::default());
        Ok(Self { db, doubting, witness })
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        self.db.register(registry);
    }

    /// Waits until a connection is lost. The catalogue must then be opened, and doubted, anew.
    pub(crate) async fn until_broken(&self) {
        self.db.until_broken().await;
    }

    pub(crate) async fn usage(&self, tenant: String) -> Result<Usage> {
        self.db.read(move |db| usage(db, &tenant)).await
    }

    /// Whether a tenant who was given `credit` has `charge` neither spent nor set aside.
    pub(crate) async fn can_pay(
        &self,
        tenant: String,
        charge: Credits,
        credit: Credits,
    ) -> Result<bool> {
        self.db.read(move |db| intents::can_pay(db, &tenant, charge, credit)).await
    }
}

impl Site {
    /// A tenant's use, whether or not any gateway is running.
    pub(crate) fn usage(&self, tenant: &str) -> Result<Usage> {
        if matches!(self, Self::Sqlite(path) if !path.exists()) {
            return Ok(Usage::default());
        }
        apart(|| usage(&*self.reader()?, tenant))
    }

    #[cfg(feature = "laboratory")]
    pub(crate) fn run_sql(&self, statements: &str) -> Result<()> {
        apart(|| self.writer()?.batch(statements))
    }
}

/// A connection blocks, which it may not do on a thread that runs tasks.
fn apart<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let done = thread::scope(|scope| scope.spawn(work).join());
    done.map_err(|_| CatalogueError::new("a query panicked"))?
}

fn usage(db: Db, tenant: &str) -> Result<Usage> {
    let sql = "SELECT spent, size_bytes, files FROM usage WHERE tenant = ?1";
    let usage = first(db, sql, (tenant,), |row| {
        Ok(Usage { spent: Credits(row.get(0)?), bytes: row.get(1)?, versions: row.get(2)? })
    });
    Ok(usage?.unwrap_or_default())
}

impl CatalogueError {
    fn new(problem: impl Display) -> Self {
        Self(problem.to_string())
    }
}

impl From<std::io::Error> for CatalogueError {
    fn from(error: std::io::Error) -> Self {
        Self::new(error)
    }
}

impl From<codec::Malformed> for CatalogueError {
    fn from(error: codec::Malformed) -> Self {
        Self::new(error)
    }
}
