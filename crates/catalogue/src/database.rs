//! Either database behind two calls: `read` on a [pool](super::readers) of connections that never wait
//! for a writer, and `write` on one thread. Tenants take turns at both.
//!
//! A call whose connection breaks is made again on a new one, but only once that is
//! [known](super::continuity) to lead to the same database, and not to a backup in its place.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use fair::TenantTurns;
use futures::FutureExt;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use super::continuity::{Landmark, RECONNECT_PAUSE};
use super::group::{self, Groupable};
use super::link::Link;
use super::postgres::Postgres;
use super::readers::{self, READERS, Readers};
use super::sql::{Connection, Db};
use super::sqlite::Sqlite;
use super::writer::{self, Job, Shared, WRITES_PER_COMMIT, Writer};
use super::{CatalogueError, Result, RunId};

/// How long a call waits for a database that is out of reach. Stock clients wait longer.
pub(crate) const OUTAGE_PATIENCE: Duration = Duration::from_secs(20);

type Labels = [(&'static str, &'static str); 1];

/// A connection for reading, and the generation of the writer that vouched for it.
type Vouched = (Box<dyn Connection>, u64);

/// Where a catalogue is kept.
#[derive(Clone)]
pub enum Site {
    Sqlite(PathBuf),
    /// A file that is used even if it is a torn copy, by a read-only gateway that then lists nothing.
    UncheckedSqlite(PathBuf),
    Postgres(Link),
}

pub(crate) struct Database {
    site: Site,
    shared: Arc<Shared>,
    readers: Arc<Readers>,
    writes: mpsc::Sender<Job>,
    turns_to_write: TenantTurns,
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

    fn lasting_reader(&self) -> Result<Box<dyn Connection>> {
        let reader = self.reader()?;
        reader.check_is_same_copy().map(|()| reader)
    }

    /// A connection to a catalogue that is whole, and that this release can use. It makes an empty one.
    pub(crate) fn writer(&self) -> Result<Box<dyn Connection>> {
        Ok(match self {
            Self::Sqlite(path) => Box::new(Sqlite::writer(path)?),
            Self::UncheckedSqlite(path) => Box::new(Sqlite::unchecked_writer(path)?.0),
            Self::Postgres(link) => Box::new(Postgres::connect(link)?.checked()?),
        })
    }
}

impl Database {
    pub(crate) async fn open(site: Site) -> Result<Self> {
        let ((writes, queue), shared) =
            (mpsc::channel(WRITES_PER_COMMIT), Arc::<Shared>::default());
        let (to, with) = (site.clone(), shared.clone());
        let connect = move || -> Result<_> {
            let writer = Writer::open(&to, queue, with)?;
            Ok((writer, (0..READERS).map(|_| to.lasting_reader()).collect::<Result<_>>()?))
        };
        let (writer, readers) = daemon::blocking(connect).await?;
        let broken = CancellationToken::new();
        let on_break = broken.clone().drop_guard();
        if daemon::is_simulated() {
            tokio::spawn(writer.write_all_in_tasks().map(|()| drop(on_break)));
        } else {
            thread::Builder::new().name("catalogue".into()).spawn(move || {
                writer.write_all();
                drop(on_break);
            })?;
        }
        Ok(Self {
            site,
            readers: Readers::new(readers, shared.clone()),
            shared,
            writes,
            turns_to_write: TenantTurns::new(WRITES_PER_COMMIT),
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

    /// From now on, commits are counted as this run's.
    pub(crate) fn write_as(&self, run: RunId) {
        _ = self.shared.run.set(run);
    }

    /// Each statement of `query` sees every write that had returned, through any gateway.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        mut query: impl Fn(Db) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let began = Instant::now();
        let deadline = began + OUTAGE_PATIENCE;
        loop {
            let (job, mut replied) = readers::job(move |db: Db| {
                let answer = query(db);
                (db.check_is_same_copy().and(answer), db.is_broken(), query)
            });
            let is_queued = self.readers.submit(job)?;
            let (answer, is_lost);
            (answer, is_lost, query) = loop {
                tokio::select! {
                    biased;
                    reply = &mut replied => break reply.map_err(CatalogueError::new)?,
                    vacancy = self.readers.vacancy(), if is_queued => {
                        self.readers.fill(vacancy, Box::pin(self.new_reader(deadline)).await?);
                    }
                }
            };
            if !is_lost || Instant::now() > deadline {
                self.observe("read", began);
                return answer;
            }
        }
    }

    async fn new_reader(&self, deadline: Instant) -> Result<Vouched> {
        let mut last = CatalogueError::Unreachable("it does not answer".into());
        let insist = async {
            loop {
                match self.connect_reader().await {
                    Err(error @ CatalogueError::Unreachable(_)) => last = error,
                    outcome => return outcome,
                }
                tokio::time::sleep(RECONNECT_PAUSE).await;
            }
        };
        tokio::time::timeout_at(deadline.into(), insist).await.unwrap_or(Err(last))
    }

    async fn connect_reader(&self) -> Result<Vouched> {
        let (site, shared) = (self.site.clone(), self.shared.clone());
        let reader = daemon::blocking(move || site.lasting_reader()).await?;
        let vouch = move |db: Db| {
            let generation = shared.generation.load(Ordering::SeqCst);
            Ok((Landmark::of(db, shared.run.get().copied())?, generation))
        };
        let (landmark, generation) = self.write_soon(vouch).await?;
        daemon::blocking(move || landmark.check(&*reader).map(|()| (reader, generation))).await
    }

    /// Makes all of `change` or none of it, as if no gateway did anything else meanwhile, and
    /// returns once that is on the disk. It may be run more than once, and then only the last counts.
    pub(crate) async fn write<T: Send + 'static>(
        &self,
        change: impl Fn(Db) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.in_turn(writer::job(change)).await
    }

    /// Like [`Database::write`], but together with others of its kind that are waiting.
    pub(crate) async fn write_grouped<W: Groupable>(&self, write: W) -> Result<W::Outcome> {
        self.in_turn(group::job(write)).await
    }

    /// Like [`Database::write`], but ahead of the queue.
    pub(crate) async fn write_soon<T: Send + 'static>(
        &self,
        change: impl Fn(Db) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.submit(writer::job(change)).await
    }

    async fn in_turn<T>(&self, job: (Job, oneshot::Receiver<Result<T>>)) -> Result<T> {
        let (began, _turn) = (Instant::now(), self.turns_to_write.turn().await);
        let outcome = self.submit(job).await;
        self.observe("write", began);
        outcome
    }

    async fn submit<T>(&self, (job, replied): (Job, oneshot::Receiver<Result<T>>)) -> Result<T> {
        self.writes.send(job).await.map_err(CatalogueError::new)?;
        replied.await.map_err(CatalogueError::new)?
    }

    fn observe(&self, call: &'static str, began: Instant) {
        self.seconds.get_or_create(&[("call", call)]).observe(began.elapsed().as_secs_f64());
    }
}
