//! Either database behind two calls: `read` on a pool of connections that never wait for a writer,
//! and `write` on one thread, which syncs once for all the writes that arrived during the last sync.
//!
//! Every connection is made at the start, and none is ever made again. So whatever this says comes
//! from the database that it first met, and never from a backup that has taken that one's place.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Instant;
use std::{iter, thread};

use daemon::lock;
use futures::FutureExt;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use super::link::Link;
use super::postgres::Postgres;
use super::sql::{Connection, Db, changes, run};
use super::sqlite::Sqlite;
use super::{CatalogueError, Result};
const READERS: usize = 8;
/// Few enough that other gateways soon get their turn.
const WRITES_PER_COMMIT: usize = 256;

type Labels = [(&'static str, &'static str); 1];
/// Does its work, and returns the means to tell its caller how the commit went.
type Job = Box<dyn FnOnce(Result<Db>) -> Box<dyn FnOnce(Result<()>) + Send> + Send>;

/// Where a catalogue is kept.
#[derive(Clone)]
pub enum Site {
    Sqlite(PathBuf),
    /// A file that is used even if it is a torn copy, since the operator has accepted stale answers.
    UncheckedSqlite(PathBuf),
    Postgres(Link),
}

pub(crate) struct Database {
    idle_readers: Arc<Mutex<Vec<Box<dyn Connection>>>>,
    turns_to_read: Arc<Semaphore>,
    writes: mpsc::Sender<Job>,
    turns_to_write: Semaphore,
    broken: CancellationToken,
    seconds: Family<Labels, Histogram, fn() -> Histogram>,
}

impl Site {
    pub(crate) fn reader(&self) -> Result<Box<dyn Connection>> {
        Ok(match self {
            Self::Sqlite(path) | Self::UncheckedSqlite(path) => Box::new(Sqlite::reader(path)?),
            Self::Postgres(link) => Box::new(Postgres::connect(link)?),
        })
    }

    /// A connection to a catalogue that is whole, and that this release can use. It makes an empty one.
    pub(crate) fn writer(&self) -> Result<Box<dyn Connection>> {
        Ok(match self {
            Self::Sqlite(path) => Box::new(Sqlite::writer(path)?),
            Self::UncheckedSqlite(path) => Box::new(Sqlite::unchecked_writer(path)?.0),
            Self::Postgres(link) => Box::new(Postgres::writer(link)?),
        })
    }
}

impl Database {
    pub(crate) async fn open(site: Site) -> Result<Self> {
        let connect = move || -> Result<_> {
            let writer = site.writer()?;
            Ok((writer, (0..READERS).map(|_| site.reader()).collect::<Result<_>>()?))
        };
        let (writer, readers) = daemon::blocking(connect).await?;
        let ((writes, queue), broken) =
            (mpsc::channel(WRITES_PER_COMMIT), CancellationToken::new());
        let on_break = broken.clone().drop_guard();
        if daemon::is_simulated() {
            tokio::spawn(write_all_in_tasks(writer, queue).map(|()| drop(on_break)));
        } else {
            thread::Builder::new().name("catalogue".into()).spawn(move || {
                write_all(&*writer, queue);
                drop(on_break);
            })?;
        }
        Ok(Self {
            idle_readers: Arc::new(Mutex::new(readers)),
            turns_to_read: Arc::new(Semaphore::new(READERS)),
            writes,
            turns_to_write: Semaphore::new(WRITES_PER_COMMIT),
            broken,
            seconds: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(5e-5, 2., 18))
            }),
        })
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        let help = "Time taken by each call to the catalogue's database";
        registry.register("catalogue_seconds", help, self.seconds.clone());
    }

    pub(crate) async fn until_broken(&self) {
        self.broken.cancelled().await;
    }

    /// Each statement of `query` sees every write that had returned, through any gateway.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(Db) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (began, turn) = (Instant::now(), self.turns_to_read.clone().acquire_owned().await);
        let (idle, broken) = (self.idle_readers.clone(), self.broken.clone());
        let reading = daemon::blocking(move || {
            let _turn = turn;
            let reader = lock(&idle).pop().ok_or_else(|| CatalogueError::new("a read panicked"))?;
            let answer = query(&*reader);
            if reader.is_broken() {
                broken.cancel();
            }
            lock(&idle).push(reader);
            answer
        });
        let answer = reading.await;
        self.observe("read", began);
        answer
    }

    /// Makes all of `change` or none of it, as if no gateway did anything else meanwhile, and
    /// returns once that is on the disk.
    pub(crate) async fn write<T: Send + 'static>(
        &self,
        change: impl FnOnce(Db) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (began, _turn) = (Instant::now(), self.turns_to_write.acquire().await);
        let outcome = self.write_soon(change).await;
        self.observe("write", began);
        outcome
    }

    /// Like [`Database::write`], but ahead of the queue.
    pub(crate) async fn write_soon<T: Send + 'static>(
        &self,
        change: impl FnOnce(Db) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (reply, replied) = oneshot::channel();
        let job: Job = Box::new(|db| {
            let outcome = db.and_then(|db| all_or_none(db, change));
            Box::new(|committed| _ = reply.send(committed.and(outcome)))
        });
        self.writes.send(job).await.map_err(CatalogueError::new)?;
        replied.await.map_err(CatalogueError::new)?
    }

    fn observe(&self, call: &'static str, began: Instant) {
        self.seconds.get_or_create(&[("call", call)]).observe(began.elapsed().as_secs_f64());
    }
}

fn write_all(db: Db, mut queue: mpsc::Receiver<Job>) {
    while let Some(first) = queue.blocking_recv().filter(|_| !db.is_broken()) {
        commit(db, first, &mut queue).into_iter().for_each(|reply| reply());
    }
}

/// The same for a simulation, in which a crash can come between a commit and its replies.
async fn write_all_in_tasks(mut db: Box<dyn Connection>, mut queue: mpsc::Receiver<Job>) {
    while let Some(first) = queue.recv().await {
        let replies;
        let work = move || (commit(&*db, first, &mut queue), db, queue);
        (replies, db, queue) = daemon::blocking(work).await;
        replies.into_iter().for_each(|reply| reply());
    }
}

/// Does a job and those that wait behind it in one transaction, and returns the replies to send.
fn commit(
    db: Db,
    first: Job,
    queue: &mut mpsc::Receiver<Job>,
) -> Vec<impl FnOnce() + Send + use<>> {
    let begun = db.begin_writing().map(|()| db);
    let jobs = iter::once(first).chain(iter::from_fn(|| queue.try_recv().ok()));
    let replies: Vec<_> = jobs.take(WRITES_PER_COMMIT).map(|job| job(begun.clone())).collect();
    // PostgreSQL takes a commit of a failed transaction for a rollback, and says that all is well.
    let committed = begun.and_then(|db| db.batch("SELECT 1; COMMIT"));
    if committed.is_err() {
        _ = db.batch("ROLLBACK");
    }
    let outcomes = iter::repeat(committed);
    replies.into_iter().zip(outcomes).map(|(reply, outcome)| move || reply(outcome)).collect()
}

fn all_or_none<T>(db: Db, change: impl FnOnce(Db) -> Result<T>) -> Result<T> {
    run(db, "SAVEPOINT one", ())?;
    let outcome = change(db).and_then(|done| changes(db, "RELEASE one", ()).map(|_| done));
    if outcome.is_err() {
        db.batch("ROLLBACK TO one; RELEASE one")?;
    }
    outcome
}
