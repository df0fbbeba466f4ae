//! The connections for reading, and the reads that wait for one.
//!
//! A thread that has a connection goes on to the next read by itself, with tenants taking turns. A
//! read takes microseconds, and on a busy machine a wake-up takes milliseconds. So a connection that
//! was handed from task to task would spend nearly all of its time waiting for them to be scheduled.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use daemon::lock;
use fair::{FairQueue, Tenant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::sql::{Connection, Db};
use super::writer::Shared;
use super::{CatalogueError, Result};

pub(crate) const READERS: usize = 8;
/// One tenant may take half, which is two for each connection that a gateway accepts.
const PLACES: usize = 1 << 17;

/// The right to have a connection open.
pub(crate) type Vacancy = OwnedSemaphorePermit;
type Reply = Box<dyn FnOnce() + Send>;

pub(crate) trait Job: Send {
    fn is_wanted(&self) -> bool;
    fn run(self: Box<Self>, db: Db) -> Reply;
}

struct Read<T, F> {
    query: F,
    reply: oneshot::Sender<T>,
}

pub(crate) struct Readers {
    state: Mutex<State>,
    vacancies: Arc<Semaphore>,
    shared: Arc<Shared>,
}

/// While a read is waiting, no connection is idle.
struct State {
    idle: Vec<Reader>,
    waiting: FairQueue<Tenant, Box<dyn Job>>,
}

struct Reader {
    db: Box<dyn Connection>,
    /// That of the writer that vouched for it.
    generation: u64,
    _place: Vacancy,
}

type Turn = (Reader, Box<dyn Job>);

pub(crate) fn job<T: Send + 'static>(
    query: impl FnOnce(Db) -> T + Send + 'static,
) -> (Box<dyn Job>, oneshot::Receiver<T>) {
    let (reply, replied) = oneshot::channel();
    (Box::new(Read { query, reply }), replied)
}

impl<T: Send + 'static, F: FnOnce(Db) -> T + Send> Job for Read<T, F> {
    fn is_wanted(&self) -> bool {
        !self.reply.is_closed()
    }

    fn run(self: Box<Self>, db: Db) -> Reply {
        let (answer, reply) = ((self.query)(db), self.reply);
        Box::new(move || _ = reply.send(answer))
    }
}

impl Readers {
    pub(crate) fn new(connections: Vec<Box<dyn Connection>>, shared: Arc<Shared>) -> Arc<Self> {
        let vacancies = Arc::new(Semaphore::new(connections.len()));
        let places = std::iter::from_fn(|| vacancies.clone().try_acquire_owned().ok());
        let idle = places.zip(connections).map(|(_place, db)| Reader { db, generation: 0, _place });
        let state = Mutex::new(State { idle: idle.collect(), waiting: FairQueue::new(PLACES) });
        Arc::new(Self { state, vacancies, shared })
    }

    /// Starts a read for the current tenant, and says whether it has to wait for a connection. Its
    /// caller must then fill any [vacancy](Self::vacancy) that appears, or there may never be one.
    pub(crate) fn submit(self: &Arc<Self>, job: Box<dyn Job>) -> Result<bool> {
        let (tenant, mut state) = (Tenant::current(), lock(&self.state));
        state.idle.retain(|reader| self.is_trusted(reader));
        if let Some(reader) = state.idle.pop() {
            drop(state);
            self.start((reader, job));
            return Ok(false);
        }
        if !state.waiting.has_room_for(&tenant) {
            state.waiting.retain(|job| job.is_wanted());
        }
        let full = || CatalogueError::Unreachable("too many reads are waiting for it".into());
        state.waiting.push(tenant, job).then_some(true).ok_or_else(full)
    }

    /// Waits until a connection has been lost, and nobody else is replacing it.
    pub(crate) async fn vacancy(&self) -> Vacancy {
        self.vacancies.clone().acquire_owned().await.expect("it is never closed")
    }

    pub(crate) fn fill(
        self: &Arc<Self>,
        _place: Vacancy,
        (db, generation): (Box<dyn Connection>, u64),
    ) {
        if let Some(turn) = self.next_turn(Reader { db, generation, _place }) {
            self.start(turn);
        }
    }

    fn start(self: &Arc<Self>, first: Turn) {
        let (readers, mut next) = (self.clone(), Some(first));
        if daemon::is_simulated() {
            // Here a write can come between a read and its reply.
            tokio::spawn(async move {
                while let Some((reader, job)) = next {
                    let (reply, reader) = daemon::blocking(|| (job.run(&*reader.db), reader)).await;
                    next = readers.next_turn(reader);
                    reply();
                }
            });
        } else {
            tokio::task::spawn_blocking(move || {
                while let Some((reader, job)) = next {
                    let reply = job.run(&*reader.db);
                    next = readers.next_turn(reader);
                    reply();
                }
            });
        }
    }

    /// Gives a connection its next read, or else puts it back. One that is of no more use is closed.
    fn next_turn(&self, reader: Reader) -> Option<Turn> {
        let mut state = lock(&self.state);
        if !self.is_trusted(&reader) {
            return None;
        }
        match std::iter::from_fn(|| state.waiting.pop()).find(|job| job.is_wanted()) {
            Some(job) => Some((reader, job)),
            None => {
                state.idle.push(reader);
                None
            }
        }
    }

    fn is_trusted(&self, reader: &Reader) -> bool {
        !reader.db.is_broken() && reader.generation == self.shared.generation.load(Ordering::SeqCst)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;
    use crate::sqlite::Sqlite;

    struct OneBusyReader {
        readers: Arc<Readers>,
        free: mpsc::Sender<()>,
        folder: tempfile::TempDir,
    }

    fn connect(folder: &tempfile::TempDir) -> Box<dyn Connection> {
        Box::new(Sqlite::writer(&folder.path().join("catalogue.sqlite")).unwrap())
    }

    fn one_busy_reader() -> OneBusyReader {
        let (folder, (free, until_freed)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let readers = Readers::new(vec![connect(&folder)], Arc::default());
        assert!(!readers.submit(job(move |_| until_freed.recv()).0).unwrap());
        OneBusyReader { readers, free, folder }
    }

    #[tokio::test]
    async fn waiting_reads_go_round_the_tenants_while_no_task_runs() {
        let OneBusyReader { readers, free, folder: _folder } = one_busy_reader();
        let ((note, notes), mut replies) = (mpsc::channel(), Vec::new());
        for name in ["heavy", "heavy", "gone", "heavy", "light"] {
            let note = note.clone();
            let (job, replied) = job(move |_| note.send(name));
            let submit = async {
                Tenant::identify(name);
                readers.submit(job)
            };
            assert!(Tenant::default().scope(submit).await.unwrap());
            replies.extend((name != "gone").then_some(replied));
        }
        free.send(()).unwrap();
        // This blocks the runtime's only thread.
        let order = [(); 4].map(|()| notes.recv_timeout(Duration::from_secs(60)).unwrap());
        assert_eq!(order, ["heavy", "light", "heavy", "heavy"]);
    }

    #[tokio::test]
    async fn a_connection_from_before_the_writer_reconnected_takes_no_waiting_read() {
        let OneBusyReader { readers, free, folder } = one_busy_reader();
        let (job, mut replied) = job(|_| ());
        assert!(readers.submit(job).unwrap());
        assert!(readers.vacancy().now_or_never().is_none());
        readers.shared.generation.fetch_add(1, Ordering::SeqCst);
        free.send(()).unwrap();
        tokio::select! {
            biased;
            _ = &mut replied => panic!("the old connection answered"),
            vacancy = readers.vacancy() => readers.fill(vacancy, (connect(&folder), 1)),
        }
        replied.await.unwrap();
    }
}
