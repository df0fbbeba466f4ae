//! Proof that all of an SQLite catalogue is from one moment.
//!
//! A file that is copied while a gateway writes to it has pages of different ages, each with a good
//! checksum. Its bookmark can then be newer than its names, so catching up would not mend it.
//! Triggers therefore keep the sum of the hashes of all rows, in the transaction that changes them.
//! Checking that reads the whole catalogue, so it is done only if the file is not as we left it.

use std::cell::Cell;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rusqlite::functions::FunctionFlags;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Error, ErrorCode};

use super::{CatalogueError, Result, schema};

const TORN: &str = "it is damaged, or was copied while a gateway was writing to it. Put back \
                    another copy, or delete catalogue.sqlite* and it will be rebuilt";

/// A note beside the catalogue of how a gateway left it: its file's mark, and then the tally before
/// and after the last commit. Those show a log that has been replaced or cut short.
pub(crate) struct Note {
    catalogue: PathBuf,
    file: File,
    inode: i64,
    totals: Cell<[i64; 2]>,
}

impl Note {
    /// Checks the catalogue, unless the last note still describes it.
    pub(crate) fn after_check(db: &Connection, catalogue: &Path) -> Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let (file, mut words) = (options.open(catalogue.with_extension("seen"))?, [[0; 8]; 5]);
        _ = file.read_exact_at(words.as_flattened_mut(), 0);
        let [noted @ .., before, after] = words.map(i64::from_le_bytes);
        if noted != mark(catalogue)? || !total(db).is_ok_and(|it| [before, after].contains(&it)) {
            tracing::info!("checking the whole catalogue, which is not as it was left");
            match is_whole(db) {
                Ok(true) => {}
                Err(Error::QueryReturnedNoRows) => return Err(schema::too_old()),
                Err(error) if !is_damage(&error) => return Err(error.into()),
                _ => return Err(CatalogueError::new(TORN)),
            }
        }
        let [inode, ..] = mark(catalogue)?;
        let note = Self { catalogue: catalogue.into(), file, inode, totals: Cell::default() };
        note.renew(db);
        Ok(note)
    }

    /// Comes before and after each commit, since the process may be killed in between.
    pub(crate) fn renew(&self, db: &Connection) {
        let Ok(total) = total(db) else { return };
        self.totals.set([if db.is_autocommit() { total } else { self.totals.get()[0] }, total]);
        self.write();
    }

    /// A note that is lost only costs a check.
    fn write(&self) {
        let Ok(now) = mark(&self.catalogue) else { return };
        // We cannot speak for a file that has taken the place of ours.
        if now[0] == self.inode {
            let words = now.into_iter().chain(self.totals.get());
            _ = self.file.write_all_at(&Vec::from_iter(words.flat_map(i64::to_le_bytes)), 0);
        }
    }
}

impl Drop for Note {
    fn drop(&mut self) {
        self.write();
    }
}

/// A file's inode, and the time of its last change. No copy or restore can keep both.
fn mark(catalogue: &Path) -> io::Result<[i64; 3]> {
    let file = fs::metadata(catalogue)?;
    Ok([file.ino().cast_signed(), file.ctime(), file.ctime_nsec()])
}

fn total(db: &Connection) -> rusqlite::Result<i64> {
    db.prepare_cached("SELECT total FROM tally")?.query_row((), |row| row.get(0))
}

fn is_damage(error: &Error) -> bool {
    matches!(error.sqlite_error_code(), Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
}

/// Defines `tally(total, sign, values...)`, without which a connection can change no row.
pub(crate) fn define(db: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
    db.create_scalar_function("tally", -1, flags, |call| {
        let row = hash((2..call.len()).map(|at| call.get_raw(at)));
        Ok(call.get::<i64>(0)?.wrapping_add(row.wrapping_mul(call.get(1)?)))
    })
}

fn hash<'a>(values: impl Iterator<Item = ValueRef<'a>>) -> i64 {
    let mut hasher = blake3::Hasher::new();
    for value in values {
        let (kind, word, bytes): (u8, u64, &[u8]) = match value {
            ValueRef::Null => (0, 0, &[]),
            ValueRef::Integer(number) => (1, number.cast_unsigned(), &[]),
            ValueRef::Real(number) => (2, number.to_bits(), &[]),
            ValueRef::Text(bytes) => (3, bytes.len() as u64, bytes),
            ValueRef::Blob(bytes) => (4, bytes.len() as u64, bytes),
        };
        hasher.update(&[kind]).update(&word.to_le_bytes()).update(bytes);
    }
    let mut word = [0; 8];
    hasher.finalize_xof().fill(&mut word);
    i64::from_le_bytes(word)
}

/// Changes the schema, and the tally with it. A tally that was wrong stays wrong.
pub(crate) fn change_schema(db: &Connection, statements: &str) -> rusqlite::Result<()> {
    let excess = db.table_exists(None, "tally")?.then(|| excess(db)).transpose()?;
    for trigger in names(db, "SELECT name FROM sqlite_schema WHERE type = 'trigger'")? {
        db.execute_batch(&format!("DROP TRIGGER {trigger}"))?;
    }
    db.execute_batch(statements)?;
    if let Some(excess) = excess {
        db.execute("UPDATE tally SET total = ?1", [count(db)?.wrapping_add(excess)])?;
    }
    for table in tables(db)? {
        let columns = names(db, &format!("SELECT name FROM pragma_table_info('{table}')"))?;
        let tally = |total: &str, sign: i64, row: &str| {
            let values: String = columns.iter().map(|it| format!(", {row}.\"{it}\"")).collect();
            format!("tally({total}, {sign}, '{table}'{values})")
        };
        let (added, removed) = (tally("total", 1, "new"), tally("total", -1, "old"));
        let changed = tally(&removed, 1, "new");
        for (event, total) in [("insert", added), ("delete", removed), ("update", changed)] {
            db.execute_batch(&format!(
                "CREATE TRIGGER tally_{event}_{table} AFTER {event} ON {table}
                 BEGIN UPDATE tally SET total = {total}; END"
            ))?;
        }
    }
    Ok(())
}

/// Gives a new catalogue its tally.
pub(crate) fn begin(db: &Connection) -> rusqlite::Result<()> {
    db.execute("INSERT INTO tally VALUES (?1)", [count(db)?]).map(drop)
}

/// The tally covers the rows, and SQLite's own check holds the indexes to them.
fn is_whole(db: &Connection) -> rusqlite::Result<bool> {
    let snapshot = db.unchecked_transaction()?;
    Ok(names(&snapshot, "PRAGMA integrity_check(1)")? == ["ok"] && excess(&snapshot)? == 0)
}

/// By how much the tally is wrong.
fn excess(db: &Connection) -> rusqlite::Result<i64> {
    Ok(total(db)?.wrapping_sub(count(db)?))
}

fn count(db: &Connection) -> rusqlite::Result<i64> {
    let mut total = 0_i64;
    for table in tables(db)? {
        let mut statement = db.prepare(&format!("SELECT '{table}', * FROM {table}"))?;
        let columns = statement.column_count();
        let mut rows = statement.query(())?;
        while let Some(row) = rows.next()? {
            total = total.wrapping_add(hash((0..columns).map(|at| row.get_ref_unwrap(at))));
        }
    }
    Ok(total)
}

fn tables(db: &Connection) -> rusqlite::Result<Vec<String>> {
    let sql = "SELECT name FROM sqlite_schema
               WHERE type = 'table' AND name != 'tally' AND name NOT LIKE 'sqlite%'";
    names(db, sql)
}

fn names(db: &Connection, sql: &str) -> rusqlite::Result<Vec<String>> {
    db.prepare(sql)?.query_map((), |row| row.get(0))?.collect()
}
