//! The catalogue as one file, which processes on one machine can share.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use rusqlite::types::{Assign, ValueRef};
use rusqlite::{OpenFlags, ToSql, params_from_iter};

use super::sql::{self, Connection, Row, Value};
use super::tally::{self, Note};
use super::{CatalogueError, Result, pages, schema};

const CACHED_STATEMENTS: usize = 160;
/// SQLite has no queue for its lock, so a writer must look often to get a turn.
const LOCK_PAUSE: Duration = Duration::from_micros(500);
const LOCK_ATTEMPTS: i32 = 10_000;
const LAST_ROOT_PAGE_OF_B1AEF5FB: i64 = 54;

/// The note comes second, since closing the connection may change the file once more.
pub(crate) struct Sqlite(rusqlite::Connection, Option<Note>);

impl Sqlite {
    pub(crate) fn writer(path: &Path) -> Result<Self> {
        let (writer, _turn) = Self::unchecked_writer(path)?;
        let note = Note::after_check(&writer.0, path)?;
        Ok(Self(writer.0, Some(note)))
    }

    /// Also returns a lock, which keeps others from opening the file to write.
    pub(crate) fn unchecked_writer(path: &Path) -> Result<(Self, File)> {
        let (writer, turn) = Self::locked(path)?;
        match writer.schema_version()? {
            0 => writer.create(schema::SCHEMA, schema::VERSION)?,
            version => schema::check_version(version)?,
        }
        Ok((writer, turn))
    }

    /// Opens the file to write, whatever it holds.
    pub(crate) fn locked(path: &Path) -> Result<(Self, File)> {
        // Processes that make the file or change its journal at once would fail each other.
        let turn = File::create(path.with_extension("lock"))?;
        turn.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
        turn.lock()?;
        // Claims hold the keys to files. SQLite gives its other files the same mode.
        if !path.exists() {
            File::options().write(true).create_new(true).mode(0o600).open(path)?;
        }
        let writer = Self::open(path, OpenFlags::default())?;
        writer.batch(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON;
             PRAGMA cache_size = -65536; PRAGMA journal_size_limit = 67108864;",
        )?;
        tally::define(&writer.0)?;
        Ok((writer, turn))
    }

    pub(crate) fn create(&self, schema: &str, version: i64) -> Result<()> {
        self.begin_writing()?;
        self.change_schema(schema, version)?;
        tally::begin(&self.0)?;
        self.batch("COMMIT")
    }

    pub(crate) fn reader(path: &Path) -> Result<Self> {
        Self::open(path, OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX)
    }

    fn open(path: &Path, flags: OpenFlags) -> Result<Self> {
        let mut db = pages::connect(path, flags)?;
        db.set_prepared_statement_cache_capacity(CACHED_STATEMENTS);
        db.busy_handler(Some(|attempts| {
            std::thread::sleep(LOCK_PAUSE);
            attempts < LOCK_ATTEMPTS
        }))?;
        Ok(Self(db, None))
    }
}

impl Connection for Sqlite {
    fn execute(&self, sql: &str, params: &[Value]) -> Result<u64> {
        // SQLite ends the whole transaction by itself when the disk fails it.
        if self.0.is_autocommit() {
            return Err(CatalogueError::new("the disk failed an earlier write"));
        }
        Ok(self.0.prepare_cached(sql)?.execute(params_from_iter(params))? as u64)
    }

    fn query(&self, sql: &str, params: &[Value]) -> Result<Vec<Row>> {
        let mut statement = self.0.prepare_cached(sql)?;
        let columns = statement.column_count();
        let rows = statement.query_map(params_from_iter(params), |row| {
            let values = (0..columns).map(|column| row.get_ref(column).map(value));
            // Every page has a checksum, so records need none.
            let values = values.collect::<rusqlite::Result<_>>()?;
            Ok(Row { values, unwrap_record: |bytes| Some(bytes) })
        });
        Ok(rows?.collect::<rusqlite::Result<_>>()?)
    }

    fn batch(&self, sql: &str) -> Result<()> {
        let note_if = |is_due: bool| {
            self.1.as_ref().filter(|_| is_due).inspect(|note| note.renew(&self.0));
        };
        note_if(!self.0.is_autocommit());
        self.0.execute_batch(sql)?;
        note_if(self.0.is_autocommit());
        Ok(())
    }

    fn begin_writing(&self) -> Result<()> {
        self.batch("BEGIN IMMEDIATE")
    }

    fn schema_version(&self) -> Result<i64> {
        Ok(self.0.pragma_query_value(None, "user_version", |row| row.get(0))?)
    }

    fn change_schema(&self, statements: &str, version: i64) -> Result<()> {
        tally::change_schema(&self.0, statements)?;
        Ok(self.0.pragma_update(None, "user_version", version)?)
    }

    fn empty(&self, tables: &[&str]) -> Result<()> {
        tables.iter().try_for_each(|table| self.batch(&format!("DELETE FROM {table}")))
    }

    /// A table's first page never moves. If rows had taken any page before the last table was made,
    /// that table begins later than in a file that b1aef5fb made all at once.
    fn predates_b1aef5fb(&self) -> Result<bool> {
        let sql = "SELECT 1 FROM sqlite_schema WHERE name = 'inherited_sectors' AND rootpage <> ?1";
        sql::exists(self, sql, (LAST_ROOT_PAGE_OF_B1AEF5FB,))
    }

    fn is_broken(&self) -> bool {
        false
    }
}

fn value(kept: ValueRef) -> Value {
    match kept {
        ValueRef::Integer(number) => Value::Integer(number),
        ValueRef::Text(text) => Value::Text(String::from_utf8_lossy(text).into_owned()),
        ValueRef::Blob(bytes) => Value::Bytes(bytes.into()),
        ValueRef::Null | ValueRef::Real(_) => Value::Null,
    }
}

impl ToSql for Value {
    fn to_sql(&self, to: Assign<'_>) -> rusqlite::Result<()> {
        match self {
            Self::Null => None::<i64>.to_sql(to),
            Self::Integer(number) => number.to_sql(to),
            Self::Text(text) => text.to_sql(to),
            Self::Bytes(bytes) | Self::Record(bytes) => bytes.to_sql(to),
        }
    }
}

impl From<rusqlite::Error> for CatalogueError {
    fn from(error: rusqlite::Error) -> Self {
        Self::new(error)
    }
}
