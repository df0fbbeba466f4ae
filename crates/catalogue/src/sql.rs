//! The SQL that both databases speak, and the values that go in and come out.
//!
//! A statement is written once. It numbers its parameters (`?1`), and its integers are all `i64`.

use protocol::Window;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{CatalogueError, Result};

/// One connection to either database. Its calls block.
pub(crate) trait Connection: Send {
    /// Runs a statement, and says how many rows it changed.
    fn execute(&self, sql: &str, params: &[Value]) -> Result<u64>;
    /// Like `execute`, but it may go out with the next call, which then reports its failure.
    fn send(&self, sql: &str, params: &[Value]) -> Result<()> {
        self.execute(sql, params).map(drop)
    }
    fn query(&self, sql: &str, params: &[Value]) -> Result<Vec<Row>>;
    /// Whether a query gives any row. It may read whole tables, and take as long as a migration.
    fn scan_finds(&self, sql: &str) -> Result<bool> {
        Ok(!self.query(sql, &[])?.is_empty())
    }
    /// Runs statements that have no parameters.
    fn batch(&self, sql: &str) -> Result<()>;
    /// Begins a transaction, which no other writer in any process overlaps.
    fn begin_writing(&self) -> Result<()>;
    /// PostgreSQL takes a commit of a failed transaction for a rollback, and says that all is well.
    fn commit(&self) -> Result<()> {
        self.batch("SELECT 1; COMMIT")
    }
    /// 0 for an empty database.
    fn schema_version(&self) -> Result<i64>;
    /// Runs statements that make or change the schema, which then has this version.
    fn change_schema(&self, statements: &str, version: i64) -> Result<()>;
    /// Deletes every row of these tables.
    fn empty(&self, tables: &[&str]) -> Result<()>;
    /// Whether a catalogue with b1aef5fb's schema shows that an earlier build made it.
    fn predates_b1aef5fb(&self) -> Result<bool>;
    /// Breaks the connection, and fails, if the catalogue has been replaced since the first call.
    fn check_is_same_copy(&self) -> Result<()> {
        Ok(())
    }
    /// Whether it is of no more use. The database may come back as an older one, or empty.
    fn is_broken(&self) -> bool;
}

pub(crate) type Db<'a> = &'a dyn Connection;

#[derive(Debug, Clone)]
pub(crate) enum Value {
    Null,
    Integer(i64),
    Text(String),
    Bytes(Vec<u8>),
    /// An encoded value. It is never compared, so a database may keep a checksum with it.
    Record(Vec<u8>),
}

pub(crate) struct Row {
    pub(crate) values: Vec<Value>,
    /// Gives a [`Value::Record`] back from the bytes that it was kept as, unless they have rotted.
    pub(crate) unwrap_record: fn(&[u8]) -> Option<&[u8]>,
}

pub(crate) trait Params {
    fn values(self) -> Vec<Value>;
}

pub(crate) trait Column: Sized {
    fn of(value: &Value) -> Option<Self>;
}

/// Runs a statement within a write, without waiting for an answer.
pub(crate) fn run(db: Db, sql: &str, params: impl Params) -> Result<()> {
    db.send(sql, &params.values())
}

/// Like [`run`], for a statement in which `{rows}` stands for a list: `(?1, ?2), (?3, ?4)`.
pub(crate) fn run_rows(db: Db, sql: &str, rows: impl IntoIterator<Item: Params>) -> Result<()> {
    in_pieces(sql, rows).try_for_each(|(sql, values)| db.send(&sql, &values))
}

/// Like [`all`], for such a statement. What it gives is in no order.
pub(crate) fn all_rows<T>(
    db: Db,
    sql: &str,
    rows: impl IntoIterator<Item: Params>,
    read: impl FnMut(&Row) -> Result<T>,
) -> Result<Vec<T>> {
    let pieces = in_pieces(sql, rows).map(|(sql, values)| db.query(&sql, &values));
    pieces.collect::<Result<Vec<_>>>()?.iter().flatten().map(read).collect()
}

/// Lists have only a few lengths, since each length is a statement to prepare.
fn in_pieces(
    sql: &str,
    rows: impl IntoIterator<Item: Params>,
) -> impl Iterator<Item = (String, Vec<Value>)> {
    let mut rows = Vec::from_iter(rows.into_iter().map(Params::values)).into_iter();
    std::iter::from_fn(move || {
        let length = [64, 16, 4, 1].into_iter().find(|length| *length <= rows.len())?;
        let (mut list, mut values) = (Vec::new(), Vec::new());
        for row in rows.by_ref().take(length) {
            let places = (1..=row.len()).map(|column| format!("?{}", values.len() + column));
            list.push(format!("({})", Vec::from_iter(places).join(", ")));
            values.extend(row);
        }
        Some((sql.replace("{rows}", &list.join(", ")), values))
    })
}

/// Runs a statement, and says whether it changed anything.
pub(crate) fn changes(db: Db, sql: &str, params: impl Params) -> Result<bool> {
    Ok(db.execute(sql, &params.values())? > 0)
}

pub(crate) fn all<T>(
    db: Db,
    sql: &str,
    params: impl Params,
    read: impl FnMut(&Row) -> Result<T>,
) -> Result<Vec<T>> {
    db.query(sql, &params.values())?.iter().map(read).collect()
}

/// For a statement that gives one row at most.
pub(crate) fn first<T>(
    db: Db,
    sql: &str,
    params: impl Params,
    read: impl FnOnce(&Row) -> Result<T>,
) -> Result<Option<T>> {
    db.query(sql, &params.values())?.first().map(read).transpose()
}

pub(crate) fn exists(db: Db, sql: &str, params: impl Params) -> Result<bool> {
    Ok(!db.query(sql, &params.values())?.is_empty())
}

/// The value that is encoded in the first column of the first row.
pub(crate) fn decoded<T: DeserializeOwned>(
    db: Db,
    sql: &str,
    params: impl Params,
) -> Result<Option<T>> {
    first(db, sql, params, |row| row.decode(0))
}

pub(crate) fn encoded(value: &impl Serialize) -> Value {
    Value::Record(codec::encode(value))
}

impl Row {
    pub(crate) fn get<T: Column>(&self, column: usize) -> Result<T> {
        let wrong = || CatalogueError::new("a column is not of its type");
        self.values.get(column).and_then(T::of).ok_or_else(wrong)
    }

    pub(crate) fn decode<T: DeserializeOwned>(&self, column: usize) -> Result<T> {
        let kept: Vec<u8> = self.get(column)?;
        let rotten = || CatalogueError::new("a record has rotted; empty it, and it is rebuilt");
        Ok(codec::decode((self.unwrap_record)(&kept).ok_or_else(rotten)?)?)
    }
}

macro_rules! parameters {
    ($($from:ty => |$it:ident| $value:expr,)*) => {$(
        impl From<$from> for Value {
            fn from($it: $from) -> Self {
                $value
            }
        }
    )*};
}

parameters! {
    i64 => |it| Self::Integer(it),
    u64 => |it| Self::Integer(it.cast_signed()),
    i32 => |it| Self::Integer(it.into()),
    u32 => |it| Self::Integer(it.into()),
    bool => |it| Self::Integer(it.into()),
    &str => |it| Self::Text(it.into()),
    &String => |it| Self::Text(it.into()),
    Option<&String> => |it| it.map_or(Self::Null, Self::from),
    &[u8] => |it| Self::Bytes(it.into()),
    Vec<u8> => |it| Self::Bytes(it),
}

macro_rules! columns {
    ($($to:ty: $variant:ident => |$it:ident| $value:expr,)*) => {$(
        impl Column for $to {
            fn of(value: &Value) -> Option<Self> {
                if let Value::$variant($it) = value { $value } else { None }
            }
        }
    )*};
}

columns! {
    i64: Integer => |it| Some(*it),
    u64: Integer => |it| Some(it.cast_unsigned()),
    i32: Integer => |it| (*it).try_into().ok(),
    u32: Integer => |it| (*it).try_into().ok(),
    Window: Integer => |it| (*it).try_into().ok().map(Window),
    bool: Integer => |it| Some(*it != 0),
    String: Text => |it| Some(it.clone()),
    Vec<u8>: Bytes => |it| Some(it.clone()),
}

impl<T: Column> Column for Option<T> {
    fn of(value: &Value) -> Option<Self> {
        if matches!(value, Value::Null) { Some(None) } else { T::of(value).map(Some) }
    }
}

macro_rules! tuples {
    ($(($($name:ident $index:tt)*))*) => {$(
        impl<$($name: Into<Value>),*> Params for ($($name,)*) {
            fn values(self) -> Vec<Value> {
                vec![$(self.$index.into()),*]
            }
        }
    )*};
}

tuples! {
    () (A 0) (A 0 B 1) (A 0 B 1 C 2) (A 0 B 1 C 2 D 3) (A 0 B 1 C 2 D 3 E 4)
    (A 0 B 1 C 2 D 3 E 4 F 5) (A 0 B 1 C 2 D 3 E 4 F 5 G 6)
    (A 0 B 1 C 2 D 3 E 4 F 5 G 6 H 7) (A 0 B 1 C 2 D 3 E 4 F 5 G 6 H 7 I 8)
    (A 0 B 1 C 2 D 3 E 4 F 5 G 6 H 7 I 8 J 9) (A 0 B 1 C 2 D 3 E 4 F 5 G 6 H 7 I 8 J 9 K 10)
}
