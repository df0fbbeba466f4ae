//! A gateway's one writer, which syncs once for all the writes that arrived during the last sync.
//!
//! If a commit or its connection fails, it [connects again](super::continuity), learns whether its last
//! transaction was committed, and otherwise runs it again. So a write that fails was not made.

use std::any::Any;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;
use std::{iter, thread};

use tokio::sync::{mpsc, oneshot};

use super::continuity::{Continuity, RECONNECT_PAUSE};
use super::database::{OUTAGE_PATIENCE, Site};
use super::sql::{Connection, Db, changes, run};
use super::{CatalogueError, Result, RunId};

/// Few enough that other gateways soon get their turn.
pub(crate) const WRITES_PER_COMMIT: usize = 256;

pub(crate) type Job = Box<dyn Work>;

pub(crate) trait Work: Any + Send {
    /// Takes over another job's work if it can, and says whether it has.
    fn absorb(&mut self, _other: &mut dyn Any) -> bool {
        false
    }
    /// Makes its change in the open transaction. Only the last attempt counts.
    fn attempt(&mut self, db: Db);
    fn reply(self: Box<Self>, committed: Result<()>);
}

struct Change<T, F> {
    change: F,
    outcome: Option<Result<T>>,
    reply: oneshot::Sender<Result<T>>,
}

/// What the writer shares with the rest of its gateway.
#[derive(Default)]
pub(crate) struct Shared {
    pub(crate) run: OnceLock<RunId>,
    /// How many connections the writer has lost. A reader from before may be on another server.
    pub(crate) generation: AtomicU64,
}

pub(crate) struct Writer {
    db: Box<dyn Connection>,
    /// `None` for SQLite, whose connections never break.
    continuity: Option<Continuity>,
    queue: mpsc::Receiver<Job>,
    shared: Arc<Shared>,
}

pub(crate) fn job<T: Send + 'static>(
    change: impl Fn(Db) -> Result<T> + Send + 'static,
) -> (Job, oneshot::Receiver<Result<T>>) {
    let (reply, replied) = oneshot::channel();
    (Box::new(Change { change, outcome: None, reply }), replied)
}

impl<T: Send + 'static, F: Fn(Db) -> Result<T> + Send + 'static> Work for Change<T, F> {
    fn attempt(&mut self, db: Db) {
        self.outcome = Some(all_or_none(db, &self.change));
    }

    fn reply(self: Box<Self>, committed: Result<()>) {
        if let Some(outcome) = committed.err().map(Err).or(self.outcome) {
            _ = self.reply.send(outcome);
        }
    }
}

impl Writer {
    pub(crate) fn open(
        site: &Site,
        queue: mpsc::Receiver<Job>,
        shared: Arc<Shared>,
    ) -> Result<Self> {
        let db = site.writer()?;
        let continuity = match site {
            Site::Postgres(link) => Some(Continuity::begin(link.clone(), &*db)?),
            Site::Sqlite(_) | Site::UncheckedSqlite(_) => None,
        };
        Ok(Self { db, continuity, queue, shared })
    }

    /// Returns when the catalogue is dropped, or its database can no longer be believed.
    pub(crate) fn write_all(mut self) {
        while let Some(first) = self.queue.blocking_recv() {
            let mut jobs = vec![first];
            let mut committed = self.transact(&mut jobs);
            let deadline = Instant::now() + OUTAGE_PATIENCE;
            while self.db.is_broken() || self.continuity.as_ref().is_some_and(|it| it.is_in_doubt) {
                match self.reconnect(deadline) {
                    Ok(true) => committed = Ok(()),
                    Ok(false) if Instant::now() < deadline => committed = self.transact(&mut jobs),
                    Ok(false) => {}
                    Err(error) => return tracing::warn!(%error, "giving up on the database"),
                }
            }
            reply(jobs, &committed);
        }
    }

    /// The same for a simulation, in which a crash can come between a commit and its replies.
    pub(crate) async fn write_all_in_tasks(mut self) {
        while let Some(first) = self.queue.recv().await {
            let (mut jobs, committed);
            jobs = vec![first];
            (committed, jobs, self) =
                daemon::blocking(move || (self.transact(&mut jobs), jobs, self)).await;
            reply(jobs, &committed);
        }
    }

    /// Does these jobs in one transaction, along with those that come meanwhile.
    fn transact(&mut self, jobs: &mut Vec<Job>) -> Result<()> {
        let db = &*self.db;
        let committed = db.begin_writing().and_then(|()| {
            let waiting = iter::from_fn(|| self.queue.try_recv().ok());
            for mut next in waiting.take(WRITES_PER_COMMIT - jobs.len()) {
                if !jobs.iter_mut().any(|job| job.absorb(&mut *next)) {
                    jobs.push(next);
                }
            }
            jobs.iter_mut().for_each(|job| job.attempt(db));
            match (&mut self.continuity, self.shared.run.get()) {
                (Some(continuity), Some(&run)) => continuity.commit(db, run),
                _ => db.commit(),
            }
        });
        committed.inspect_err(|_| _ = db.batch("ROLLBACK"))
    }

    /// Tries until the database is back, and says whether the last transaction was committed. After
    /// the `deadline`, the writes that are still in the queue fail rather than wait.
    fn reconnect(&mut self, deadline: Instant) -> Result<bool> {
        tracing::warn!("the connection to the catalogue is lost; connecting again");
        self.shared.generation.fetch_add(1, Ordering::SeqCst);
        let has_committed = OnceLock::new();
        loop {
            match self.try_to_reconnect(&has_committed) {
                Err(error @ CatalogueError::Unreachable(_)) if !self.queue.is_closed() => {
                    if Instant::now() > deadline {
                        reply(iter::from_fn(|| self.queue.try_recv().ok()), &Err(error));
                    }
                    thread::sleep(RECONNECT_PAUSE);
                }
                outcome => return outcome.map(|()| has_committed.get() == Some(&true)),
            }
        }
    }

    fn try_to_reconnect(&mut self, has_committed: &OnceLock<bool>) -> Result<()> {
        let continuity = self.continuity.as_mut().expect("only PostgreSQL's connections break");
        let run = self.shared.run.get().copied();
        self.db = continuity.reconnect(run, has_committed)?;
        run.map_or(Ok(()), |run| continuity.call_the_roll(&*self.db, run))
    }
}

fn reply(jobs: impl IntoIterator<Item = Job>, committed: &Result<()>) {
    jobs.into_iter().for_each(|job| job.reply(committed.clone()));
}

pub(crate) fn all_or_none<T>(db: Db, change: impl FnOnce(Db) -> Result<T>) -> Result<T> {
    run(db, "SAVEPOINT one", ())?;
    let outcome = change(db).and_then(|done| changes(db, "RELEASE one", ()).map(|_| done));
    if outcome.is_err() {
        db.batch("ROLLBACK TO one; RELEASE one")?;
    }
    outcome
}
