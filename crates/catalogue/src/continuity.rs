//! Connecting to PostgreSQL again, with proof that the database has forgotten nothing.
//!
//! A restored backup looks like the database that it replaces. So each run counts its commits, in
//! memory and in its row of `runs`, and commits nothing more to a database whose count is short. That
//! covers its own writes. The others' writes are covered once each of them has committed again too.
//! A reader is trusted once it has seen a commit that the writer made after the reader connected.

use std::sync::OnceLock;
use std::thread;
use std::time::{Duration, Instant};

use super::link::Link;
use super::postgres::Postgres;
use super::sql::{Connection, Db, all, exists, first, run};
use super::{CatalogueError, Result, RunId};

/// After this long without word of another run, starting afresh is the quicker way.
const ROLL_CALL_PATIENCE: Duration = Duration::from_secs(5);
pub(crate) const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

/// The server's start and the table's file, the timeline, and the session.
const IDENTIFY: &str = "
    SELECT concat(pg_postmaster_start_time(), pg_relation_filepath('runs')),
        left(pg_walfile_name(pg_current_wal_lsn()), 8), concat(pid, backend_start)
    FROM pg_stat_get_activity(pg_backend_pid())";
const END_SESSION: &str = "
    SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL)
    WHERE concat(pid, backend_start) = ?1";

/// What a writer knows of the database that it has been writing to.
pub(crate) struct Continuity {
    link: Link,
    identity: Identity,
    commits: i64,
    /// PostgreSQL can finish a commit and then report that it was cancelled. Only the count tells.
    pub(crate) is_in_doubt: bool,
}

#[derive(Clone)]
struct Identity {
    /// It changes when the server restarts, or a dump is restored.
    server: String,
    /// It changes when a standby is promoted.
    timeline: String,
    session: String,
}

/// What a new reader must see, if it is connected to the writer's database.
pub(crate) struct Landmark {
    server: String,
    commits: Option<(RunId, i64)>,
}

/// Another run, as a roll call sees it.
struct Peer {
    id: i64,
    commits: i64,
    beats: i64,
    is_level: bool,
}

impl Continuity {
    pub(crate) fn begin(link: Link, db: Db) -> Result<Self> {
        Ok(Self { link, identity: Identity::of(db)?, commits: 0, is_in_doubt: false })
    }

    /// Commits the open transaction, and counts it.
    pub(crate) fn commit(&mut self, db: Db, ours: RunId) -> Result<()> {
        run(db, "UPDATE runs SET commits = ?2 WHERE id = ?1", (ours.0, self.commits + 1))?;
        db.commit().inspect(|()| self.commits += 1).inspect_err(|_| self.is_in_doubt = true)
    }

    /// A new connection for the writer. It fails with [`CatalogueError::Unreachable`] if it is worth
    /// another try. `has_committed` is set if the last commit was made although its answer was lost.
    pub(crate) fn reconnect(
        &mut self,
        ours: Option<RunId>,
        has_committed: &OnceLock<bool>,
    ) -> Result<Box<dyn Connection>> {
        let db = Postgres::connect(&self.link)?;
        // The server may not know that the old session is gone, and would keep its turn to write.
        exists(&db, END_SESSION, (&self.identity.session,))?;
        let db = db.checked()?;
        let found = Identity::of(&db)?;
        self.identity.session.clone_from(&found.session);
        // A standby may lack a commit that readers saw, and that its writer never heard of.
        if found.timeline != self.identity.timeline {
            return Err(CatalogueError::new("a standby has taken its place"));
        }
        if let Some(ours) = ours {
            let counted = commits(&db, ours)?.filter(|counted| *counted >= self.commits);
            let counted =
                counted.ok_or_else(|| CatalogueError::new("it has forgotten this run"))?;
            _ = has_committed.set(counted > self.commits);
            self.commits = counted;
        } else if found.server != self.identity.server {
            return Err(CatalogueError::new("it may have been replaced"));
        }
        (self.identity, self.is_in_doubt) = (found, false);
        Ok(Box::new(db))
    }

    /// Returns once the database is known to have all that the other runs committed. A run beats
    /// only when it knows that, so one beat of a level run will do in place of a commit from each.
    pub(crate) fn call_the_roll(&mut self, db: Db, ours: RunId) -> Result<()> {
        let (before, deadline) = (peers(db, ours)?, Instant::now() + ROLL_CALL_PATIENCE);
        loop {
            db.begin_writing()?;
            self.commit(db, ours)?;
            let now = peers(db, ours)?;
            let later = |was: &Peer| now.iter().find(|peer| peer.id == was.id);
            let has_committed = |was| later(was).is_some_and(|it| it.commits > was.commits);
            let vouches = |was| later(was).is_some_and(|it| was.is_level && it.beats > was.beats);
            if before.iter().all(has_committed) || before.iter().any(vouches) {
                return Ok(());
            } else if Instant::now() > deadline {
                return Err(CatalogueError::new("it may lack the writes of a silent gateway"));
            }
            thread::sleep(RECONNECT_PAUSE);
        }
    }
}

impl Identity {
    fn of(db: Db) -> Result<Self> {
        let found = first(db, IDENTIFY, (), |row| {
            Ok(Self { server: row.get(0)?, timeline: row.get(1)?, session: row.get(2)? })
        });
        found?.ok_or_else(|| CatalogueError::new("PostgreSQL does not list our session"))
    }
}

impl Landmark {
    /// The commit of the writer's open transaction.
    pub(crate) fn of(db: Db, ours: Option<RunId>) -> Result<Self> {
        let next = |ours| commits(db, ours).map(|so_far| (ours, so_far.unwrap_or(0) + 1));
        Ok(Self { server: Identity::of(db)?.server, commits: ours.map(next).transpose()? })
    }

    pub(crate) fn check(&self, reader: Db) -> Result<()> {
        let has_commit = match self.commits {
            Some((ours, count)) => commits(reader, ours)? >= Some(count),
            None => true,
        };
        let elsewhere = || CatalogueError::Unreachable("a new connection sees an old copy".into());
        let is_seen = has_commit && Identity::of(reader)?.server == self.server;
        is_seen.then_some(()).ok_or_else(elsewhere)
    }
}

fn commits(db: Db, id: RunId) -> Result<Option<i64>> {
    first(db, "SELECT commits FROM runs WHERE id = ?1", (id.0,), |row| row.get(0))
}

/// A retired run with no write in flight can acknowledge nothing more, so it is left out.
fn peers(db: Db, ours: RunId) -> Result<Vec<Peer>> {
    let sql = "SELECT id, commits, beats, level FROM runs WHERE id <> ?1
               AND (retired = 0 OR EXISTS (SELECT 1 FROM intents WHERE run = runs.id))";
    all(db, sql, (ours.0,), |row| {
        Ok(Peer {
            id: row.get(0)?,
            commits: row.get(1)?,
            beats: row.get(2)?,
            is_level: row.get(3)?,
        })
    })
}
