//! The catalogue in PostgreSQL, which gateways on any number of machines can share.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::HashMap;
use std::error::Error;
use std::time::{Duration, Instant};

use daemon::SideRuntime;
use futures::future::{join, join_all};
use tokio_postgres::error::{Severity, SqlState};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, SimpleQueryMessage, Statement};

use super::link::Link;
use super::sql::{Connection, Row, Value, exists, first, run};
use super::{CatalogueError, Result, counts, marks, schema};

const TIMEOUT: Duration = Duration::from_secs(30);
/// A migration may build an index over every version.
const SCHEMA_TIMEOUT: Duration = Duration::from_secs(6 * 3600);
/// TCP waits twice as long after each loss, and would go on waiting long after a cut had healed. So
/// a connection whose packets go unacknowledged is replaced. A server that is only busy is waited for.
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// For a start or a migration. The server would otherwise go on waiting, and keep our locks, after we had hung up.
const LOCK_TIMEOUT: &str = "SET LOCAL lock_timeout = '5s'";
/// Writers take turns, and a turn lasts about ten round trips.
const TOO_FAR: Duration = Duration::from_millis(2);
const MAX_UNSENT: usize = 16;
const SUM_BYTES: usize = 8;
/// A gateway that stops while it has the turn to write loses it. And every statement is meant to
/// be a seek in an index, whatever the planner's statistics say.
const SETTINGS: &str = "
    SET synchronous_commit = on; SET default_transaction_isolation = 'read committed';
    SET idle_in_transaction_session_timeout = '5s'; SET client_min_messages = error;
    SET plan_cache_mode = force_generic_plan; SET join_collapse_limit = 1; SET jit = off;
    SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_sort = off;
    SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_material = off;
    SET max_parallel_workers_per_gather = 0";
const BEGIN_WRITING: &str =
    "BEGIN; SELECT pg_advisory_xact_lock(hashtext('lanternvault catalogue'))";
/// This changes if a dump is restored, or a pooler leads to another server. Neither need end a session.
const IDENTIFY_COPY: &str = "SELECT concat(extract(epoch FROM pg_postmaster_start_time()), pg_relation_filepath(tableoid)) FROM head";
/// The schema is written for SQLite. What only PostgreSQL is to see is in `/*+ … */`.
const SCHEMA_WORDS: [(&str, &str); 7] = [
    (" INTEGER", " BIGINT"),
    (" BLOB", " BYTEA"),
    (" TEXT", " TEXT COLLATE \"C\""),
    (" STRICT, WITHOUT ROWID", ""),
    (" STRICT", ""),
    ("/*+", ""),
    ("*/", ""),
];

pub(crate) struct Postgres {
    client: Client,
    /// The connection's own, so that a call crosses to no other thread.
    runtime: SideRuntime,
    statements: RefCell<HashMap<String, Statement>>,
    /// These go out with the next call. All writers wait for each round trip of one.
    unsent: RefCell<Vec<(Statement, Vec<Parameter>)>>,
    broken: Cell<bool>,
    /// The copy of the catalogue that it first led to.
    copy: OnceCell<Option<String>>,
    timeout: Cell<Duration>,
}

type Parameter = Box<dyn ToSql + Send + Sync>;

impl Postgres {
    pub(crate) fn connect(link: &Link) -> Result<Self> {
        let (mut config, tls) = link.settings().map_err(CatalogueError::new)?;
        config.connect_timeout(PROBE_INTERVAL).tcp_user_timeout(CUT_OFF_AFTER);
        config.keepalives_idle(PROBE_INTERVAL).keepalives_interval(PROBE_INTERVAL);
        let runtime = SideRuntime::without_threads()?;
        let client = wait(&runtime, TIMEOUT, async {
            let (client, connection) = config.connect(tls).await?;
            tokio::spawn(connection);
            client.batch_execute(SETTINGS).await.map(|()| client)
        });
        let client = client.ok_or_else(silent)??;
        let (statements, unsent, broken, copy) = Default::default();
        Ok(Self { client, runtime, statements, unsent, broken, copy, timeout: TIMEOUT.into() })
    }

    /// Fails unless the catalogue is whole, and this release can use it. It makes an empty one.
    pub(crate) fn checked(self) -> Result<Self> {
        let db = self;
        db.begin_writing()?;
        db.batch(LOCK_TIMEOUT)?;
        match db.schema_version()? {
            0 if !db.has_table("head")? => db.create(schema::SCHEMA, schema::VERSION)?,
            version => db.check(version)?,
        }
        db.batch("COMMIT")?;
        if exists(&db, "SELECT 1 WHERE current_setting('data_checksums') = 'off'", ())? {
            tracing::warn!("without data checksums, a rotten disk under PostgreSQL can hide names");
        }
        db.warn_if_far()?;
        counts::check(&db, |more| db.timeout.set(TIMEOUT + more))?;
        db.check_is_same_copy().map(|()| db)
    }

    /// The quickest of a few round trips shows the distance, however busy either side is.
    fn warn_if_far(&self) -> Result<()> {
        let mut quickest = Duration::MAX;
        for _ in 0..10 {
            let began = Instant::now();
            self.batch("SELECT 1")?;
            quickest = quickest.min(began.elapsed());
        }
        if quickest > TOO_FAR {
            tracing::warn!(
                round_trip = ?quickest,
                "PostgreSQL is too far away, so this gateway slows the writes of all that share it. \
                 Move it to the database's site, or give its site a shard of its own"
            );
        }
        Ok(())
    }

    pub(crate) fn create(&self, schema: &str, version: i64) -> Result<()> {
        self.batch("CREATE TABLE IF NOT EXISTS migrations (step BIGINT PRIMARY KEY)")?;
        marks::begin(self)?;
        counts::begin(self)?;
        self.change_schema(schema, version)
    }

    /// The checks that read no table through.
    fn check(&self, version: i64) -> Result<()> {
        if version == 0 {
            return Err(marks::partly_restored());
        }
        marks::refuse_if(self, "SELECT 1 FROM migrations HAVING max(step) >= count(*)")?;
        schema::check_version(version)?;
        if !self.has_table("row_counts")? {
            return Err(schema::too_old());
        }
        // Without its last rows, `migrations` passes a schema off as an earlier one.
        let sql =
            "SELECT 1 FROM pg_attribute WHERE attrelid = to_regclass(?1) AND attname::text = ?2";
        let has_column = |table: &str, column: &str| exists(self, sql, (table, column));
        if (version == schema::RELEASE_0_1 && !self.has_table("lost_entries")?)
            || (version == schema::RELEASE_0_2 && has_column("head", "reviewed_through")?)
            || (version == schema::RELEASE_0_2_1 && has_column("gaps", "own_root")?)
        {
            return Err(marks::partly_restored());
        }
        marks::check(self)
    }

    fn break_unless_same(&self, found: Option<String>) -> Result<()> {
        self.broken.set(*self.copy.get_or_init(|| found.clone()) != found);
        let replaced = || CatalogueError::Unreachable("it was replaced under a connection".into());
        (!self.broken.get()).then_some(()).ok_or_else(replaced)
    }

    fn has_table(&self, table: &str) -> Result<bool> {
        let sql = "SELECT 1 FROM pg_tables WHERE schemaname = current_schema() AND tablename = ?1";
        exists(self, sql, (table,))
    }

    fn call<T>(
        &self,
        call: impl Future<Output = std::result::Result<T, tokio_postgres::Error>>,
    ) -> Result<T> {
        let send = |(statement, params): (Statement, Vec<Parameter>)| async move {
            self.client.execute_raw(&statement, params).await
        };
        // Requests leave in the order in which they are first polled.
        let call = async {
            let (earlier, outcome) =
                join(join_all(self.unsent.take().into_iter().map(send)), call).await;
            earlier.into_iter().try_for_each(|sent| sent.map(drop)).and(outcome)
        };
        let outcome =
            if self.broken.get() { None } else { wait(&self.runtime, self.timeout.get(), call) };
        let is_fatal = |error: &tokio_postgres::Error| {
            has_ended(error) || error.code() == Some(&SqlState::UNDEFINED_TABLE)
        };
        self.broken.set(outcome.as_ref().is_none_or(|done| done.as_ref().is_err_and(is_fatal)));
        Ok(outcome.ok_or_else(silent)??)
    }

    fn prepare(&self, sql: &str, params: &[Value]) -> Result<(Statement, Vec<Parameter>)> {
        let (types, params): (Vec<_>, _) = params.iter().map(parameter).unzip();
        if let Some(statement) = self.statements.borrow().get(sql) {
            return Ok((statement.clone(), params));
        }
        let statement = self.call(self.client.prepare_typed(&sql.replace('?', "$"), &types))?;
        self.statements.borrow_mut().insert(sql.into(), statement.clone());
        Ok((statement, params))
    }
}

impl Connection for Postgres {
    fn execute(&self, sql: &str, params: &[Value]) -> Result<u64> {
        let (statement, params) = self.prepare(sql, params)?;
        self.call(self.client.execute_raw(&statement, params))
    }

    fn send(&self, sql: &str, params: &[Value]) -> Result<()> {
        if self.unsent.borrow().len() >= MAX_UNSENT {
            return self.execute(sql, params).map(drop);
        }
        let prepared = self.prepare(sql, params)?;
        self.unsent.borrow_mut().push(prepared);
        Ok(())
    }

    fn query(&self, sql: &str, params: &[Value]) -> Result<Vec<Row>> {
        let (statement, params) = self.prepare(sql, params)?;
        let params: Vec<_> = params.iter().map(|param| &**param as &(dyn ToSql + Sync)).collect();
        self.call(self.client.query(&statement, &params))?.iter().map(row).collect()
    }

    fn scan_finds(&self, sql: &str) -> Result<bool> {
        let usual = self.timeout.replace(SCHEMA_TIMEOUT);
        let found = exists(self, sql, ());
        self.timeout.set(usual);
        found
    }

    fn batch(&self, sql: &str) -> Result<()> {
        self.call(self.client.batch_execute(sql))
    }

    fn begin_writing(&self) -> Result<()> {
        if self.copy.get().is_none() {
            return self.batch(BEGIN_WRITING);
        }
        let replies =
            self.call(self.client.simple_query(&format!("{BEGIN_WRITING}; {IDENTIFY_COPY}")))?;
        self.break_unless_same(replies.iter().rev().find_map(|reply| match reply {
            SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
            _ => None,
        }))
    }

    fn check_is_same_copy(&self) -> Result<()> {
        self.break_unless_same(first(self, IDENTIFY_COPY, (), |row| row.get(0))?)
    }

    /// It is the number of rows in `migrations`, which is where earlier releases look for it.
    fn schema_version(&self) -> Result<i64> {
        if !self.has_table("migrations")? {
            return Ok(0);
        }
        Ok(first(self, "SELECT count(*) FROM migrations", (), |row| row.get(0))?.unwrap_or(0))
    }

    fn change_schema(&self, statements: &str, version: i64) -> Result<()> {
        let translate = |sql: String, (ours, theirs): &(&str, &str)| sql.replace(ours, theirs);
        self.batch(LOCK_TIMEOUT)?;
        let usual = self.timeout.replace(SCHEMA_TIMEOUT);
        let changed = self.batch(&SCHEMA_WORDS.iter().fold(statements.into(), translate));
        self.timeout.set(usual);
        changed?;
        marks::add_tables(self, statements)?;
        counts::add_tables(self, statements)?;
        let sql = "INSERT INTO migrations SELECT generate_series(0, ?1 - 1) ON CONFLICT DO NOTHING";
        run(self, sql, (version,))
    }

    fn empty(&self, tables: &[&str]) -> Result<()> {
        self.batch(&format!("TRUNCATE {}", tables.join(", ")))?;
        tables.iter().try_for_each(|&it| run(self, "DELETE FROM marks WHERE name = ?1", (it,)))
    }

    /// b1aef5fb made `row_counts` in the same transaction as the other tables, unless it found those
    /// there already. A restored dump shows nothing: it makes them all in the order of their names.
    fn predates_b1aef5fb(&self) -> Result<bool> {
        let sql = "SELECT 1 FROM pg_type AS counts, pg_type AS versions
                   WHERE counts.oid = 'row_counts'::regtype AND versions.oid = 'versions'::regtype
                       AND counts.oid > versions.oid AND NOT counts.xmin = versions.xmin";
        exists(self, sql, ())
    }

    fn is_broken(&self) -> bool {
        self.broken.get()
    }
}

fn wait<T>(runtime: &SideRuntime, timeout: Duration, call: impl Future<Output = T>) -> Option<T> {
    runtime.block_on(async { tokio::time::timeout(timeout, call).await.ok() })
}

fn silent() -> CatalogueError {
    CatalogueError::Unreachable("the connection to PostgreSQL is lost".into())
}

fn has_ended(error: &tokio_postgres::Error) -> bool {
    error.as_db_error().is_none_or(|error| error.parsed_severity() != Some(Severity::Error))
}

/// PostgreSQL checks its pages only if it was set up to, and one flipped bit in a file's key would
/// decrypt sound ciphertext to wrong bytes. So a record carries its own checksum.
fn parameter(value: &Value) -> (Type, Parameter) {
    match value {
        Value::Null => (Type::TEXT, Box::new(None::<String>)),
        Value::Integer(number) => (Type::INT8, Box::new(*number)),
        Value::Text(text) => (Type::TEXT, Box::new(text.clone())),
        Value::Bytes(bytes) => (Type::BYTEA, Box::new(bytes.clone())),
        Value::Record(bytes) => {
            (Type::BYTEA, Box::new([bytes, &blake3::hash(bytes).as_bytes()[..SUM_BYTES]].concat()))
        }
    }
}

fn unwrap_record(kept: &[u8]) -> Option<&[u8]> {
    let (bytes, sum) = kept.split_last_chunk::<SUM_BYTES>()?;
    blake3::hash(bytes).as_bytes().starts_with(sum).then_some(bytes)
}

fn row(row: &tokio_postgres::Row) -> Result<Row> {
    let value = |(at, column): (usize, &tokio_postgres::Column)| {
        let value = match *column.type_() {
            Type::INT8 => row.try_get::<_, Option<_>>(at)?.map(Value::Integer),
            Type::INT4 => row.try_get::<_, Option<i32>>(at)?.map(Value::from),
            Type::BOOL => row.try_get::<_, Option<bool>>(at)?.map(Value::from),
            Type::BYTEA => row.try_get::<_, Option<_>>(at)?.map(Value::Bytes),
            _ => row.try_get::<_, Option<_>>(at)?.map(Value::Text),
        };
        Ok(value.unwrap_or(Value::Null))
    };
    let values = row.columns().iter().enumerate().map(value).collect::<Result<_>>()?;
    Ok(Row { values, unwrap_record })
}

impl From<tokio_postgres::Error> for CatalogueError {
    /// A server's details quote rows, and rows hold the keys to files.
    fn from(error: tokio_postgres::Error) -> Self {
        let problem = match (error.as_db_error(), error.source()) {
            (Some(refusal), _) => format!("PostgreSQL said: {}", refusal.message()),
            (None, Some(cause)) => format!("PostgreSQL: {error}: {cause}"),
            (None, None) => format!("PostgreSQL: {error}"),
        };
        if has_ended(&error) { Self::Unreachable(problem) } else { Self::Unusable(problem) }
    }
}
