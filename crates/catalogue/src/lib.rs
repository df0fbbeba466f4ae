//! The catalogue: every name, version and receipt. All of the gateway's SQL is in this crate, and
//! each statement serves both SQLite and PostgreSQL.
//!
//! Apart from unfinished uploads it is only an index of what the network holds, and the place where
//! gateways agree. Recording a receipt twice, or receipts in any order, gives the same catalogue, so
//! a rebuild is nothing but recording them again. Every query is a seek in an index, however many
//! names there are.
#![expect(missing_docs, reason = "it is a layer of the gateway, and names say what most items are")]

mod advances;
mod billing;
mod bookmark;
mod buckets;
mod burials;
mod charges;
mod classes;
mod continuity;
mod counts;
mod cross_check;
mod database;
mod doubts;
mod dues;
mod duplicates;
#[cfg(any(test, feature = "laboratory"))]
pub mod fixtures;
mod gaps;
mod group;
mod intents;
mod late_locks;
mod leeway;
mod link;
mod listing;
mod locks;
mod log_marks;
mod marks;
mod pages;
mod postgres;
mod premises;
mod readers;
mod record;
mod renewals;
mod rescues;
mod review;
mod revocations;
mod runs;
mod schema;
mod serials;
mod settings;
mod sql;
mod sqlite;
mod tags;
mod tally;
mod terms;
#[cfg(test)]
mod tests;
mod upload_notes;
mod uploads;
mod versions;
mod vouching;
mod witness;
mod writer;

use std::collections::HashSet;
use std::fmt::Display;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;

use metadata::names::{Bucket, Serial};
use metadata::schedule::Schedule;
use prometheus_client::registry::Registry;
use protocol::Credits;

pub use self::billing::Usage;
pub use self::billing::{Extension, SavedStatement, Statement};
pub use self::bookmark::{Bookmark, Progress};
pub use self::burials::{NeededEntry, Tombstone};
use self::database::Database;
pub use self::database::Site;
use self::doubts::DoubtedBelow;
pub use self::dues::Due;
pub use self::duplicates::batches_of;
pub use self::gaps::Gap;
pub use self::intents::{Basis, Began, Condition, Intent, Turn, fingerprint, fingerprint_of};
pub use self::leeway::Seats;
pub use self::link::Link;
pub use self::link::LinkError;
pub use self::listing::{Listed, PAGE_ITEMS, Page, Query};
pub use self::locks::{LaterDues, LockChange, LockedDue, lock_slot};
pub use self::premises::Premises;
pub use self::renewals::{Reservation, Tried};
pub use self::review::Reviewed;
pub use self::runs::{Newcomer, Reach, Run, RunId};
pub use self::settings::{SettingsChange, SettingsEntry};
pub use self::upload_notes::UploadNote;
pub use self::uploads::{Added, Part, Plan, Spooled};
pub use self::versions::{Term, Version};
pub use self::witness::Witness;

pub struct Catalogue {
    db: Database,
    doubting: AtomicBool,
    /// See [`Catalogue::doubt_files_paid_before`].
    doubted_before: AtomicU32,
    doubted_below: DoubtedBelow,
    is_migrated: AtomicBool,
    known_buckets: Mutex<HashSet<Bucket>>,
    /// The least serial that this gateway has newly recorded since the rescue last asked.
    oldest_news: Arc<Mutex<Option<Serial>>>,
    witness: Arc<OnceLock<Witness>>,
    /// Without one, each window is a period of its own.
    schedule: OnceLock<Schedule>,
}

/// Why the catalogue gave no answer.
#[derive(Debug, Clone, thiserror::Error)]
pub enum CatalogueError {
    /// It could not be read or written.
    #[error("the catalogue cannot be used: {0}")]
    Unusable(String),
    /// Its server cannot be reached just now.
    #[error("the catalogue cannot be reached: {0}")]
    Unreachable(String),
    /// It is sound as far as can be told, but this release must not use it.
    #[error("the catalogue was left as it is, because {0}")]
    Refused(String),
    /// This passes once the gateway has caught up with the network.
    #[error("the gateway has just started, and is settling a write that was in flight; try again")]
    InDoubt,
}

type Result<T> = std::result::Result<T, CatalogueError>;

impl Catalogue {
    pub async fn open(site: Site) -> Result<Self> {
        let db = Database::open(site).await?;
        let doubted_below = DoubtedBelow::default();
        let cache = doubted_below.clone();
        db.read(move |db| cache.refresh(db)).await?;
        let (doubting, doubted_before, known_buckets, oldest_news, witness, schedule) =
            Default::default();
        Ok(Self {
            db,
            doubting,
            doubted_before,
            doubted_below,
            is_migrated: AtomicBool::new(false),
            known_buckets,
            oldest_news,
            witness,
            schedule,
        })
    }

    /// Sets the periods by which renewals' charges are summed. It comes before any is recorded.
    pub fn set_schedule(&self, schedule: Schedule) {
        _ = self.schedule.set(schedule);
    }

    pub fn register(&self, registry: &mut Registry) {
        self.db.register(registry);
    }

    /// Waits until the database may have been replaced. It must then be opened, and doubted, anew.
    pub async fn until_broken(&self) {
        self.db.until_broken().await;
    }

    /// Whether a tenant who was given `credit` has `charge` neither spent nor set aside.
    pub async fn can_pay(&self, tenant: String, charge: Credits, credit: Credits) -> Result<bool> {
        self.db.read(move |db| intents::can_pay(db, &tenant, charge, credit)).await
    }
}

impl Site {
    /// A tenant's use, whether or not any gateway is running.
    pub fn usage(&self, tenant: &str) -> Result<Usage> {
        if self.is_missing() {
            return Ok(Usage::default());
        }
        apart(|| billing::usage(&*self.reader()?, tenant))
    }

    /// The same for many tenants, through one connection.
    pub fn usage_of_each(&self, tenants: &[&str]) -> Result<Vec<Usage>> {
        if self.is_missing() {
            return Ok(vec![Usage::default(); tenants.len()]);
        }
        self.for_each(tenants, billing::usage)
    }

    /// The credit that each tenant's locks have set aside.
    pub fn set_aside_of_each(&self, tenants: &[&str]) -> Result<Vec<Credits>> {
        self.for_each(tenants, locks::set_aside)
    }

    fn for_each<T: Send>(
        &self,
        tenants: &[&str],
        read: fn(sql::Db, &str) -> Result<T>,
    ) -> Result<Vec<T>> {
        apart(|| {
            let db = self.reader()?;
            tenants.iter().map(|tenant| read(&*db, tenant)).collect()
        })
    }

    /// Whether the catalogue has been compared with the ledger, and has read all that it then lacked.
    pub fn is_whole(&self) -> Result<bool> {
        if self.is_missing() {
            return Ok(false);
        }
        apart(|| {
            let db = &*self.reader()?;
            Ok(gaps::are_listed(db)? && !gaps::any(db)?)
        })
    }

    fn is_missing(&self) -> bool {
        matches!(self, Self::Sqlite(path) | Self::UncheckedSqlite(path) if !path.exists())
    }

    /// How many `rows` there are, or `None` while the catalogue cannot be read.
    #[cfg(feature = "laboratory")]
    pub fn count(&self, rows: &str) -> Option<u64> {
        let sql = &format!("SELECT count(*) FROM {rows}");
        let count = || sql::first(&*self.reader()?, sql, (), |row| row.get(0));
        if self.is_missing() { None } else { apart(count).ok()? }
    }

    #[cfg(feature = "laboratory")]
    pub fn run_sql(&self, statements: &str) -> Result<()> {
        apart(|| self.writer()?.batch(statements))
    }
}

/// A connection blocks, which it may not do on a thread that runs tasks.
fn apart<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let done = thread::scope(|scope| scope.spawn(work).join());
    done.map_err(|_| CatalogueError::new("a query panicked"))?
}

impl CatalogueError {
    fn new(problem: impl Display) -> Self {
        Self::Unusable(problem.to_string())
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
