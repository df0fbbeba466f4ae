//! A verifier's votes in lanes, in one SQLite file in `secrets_dir`.
//!
//! Each write is one synced transaction. SQLite checks no bytes, so `head` holds the XOR of all the
//! records' checksums. A damaged journal is replaced by an empty one under a new id, which the ledger
//! then excludes from every unclosed lane. `runs` counts each run's writes, so that a witness's mark
//! can show that the file has been put back.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

use daemon::FileError;
use protocol::LaneId;
use rusqlite::{Connection, Row, Transaction};

use super::{Change, Record};
use crate::state::StoreError;

const FILE: &str = "lanes.sqlite";
const SCHEMA: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    BEGIN;
    CREATE TABLE IF NOT EXISTS head (id INTEGER, checksum INTEGER);
    CREATE TABLE IF NOT EXISTS runs (run INTEGER PRIMARY KEY, writes INTEGER);
    CREATE TABLE IF NOT EXISTS records (number INTEGER PRIMARY KEY, lane BLOB, record BLOB);
    CREATE INDEX IF NOT EXISTS records_by_lane ON records (lane);
    INSERT INTO head SELECT random(), 0 WHERE NOT EXISTS (SELECT 1 FROM head);
    COMMIT;";

pub(super) struct Journal {
    path: PathBuf,
    db: Connection,
    run: u64,
    pub(super) id: u64,
    /// In this run.
    pub(super) writes: u64,
    checksum: i64,
}

/// What a journal held when it was opened.
pub(super) struct Contents {
    pub(super) records: Vec<(LaneId, Record)>,
    pub(super) writes_by_run: HashMap<u64, u64>,
}

impl Journal {
    pub(super) fn open(secrets_dir: &Path, run: u64) -> Result<(Self, Contents), FileError> {
        let path = secrets_dir.join(FILE);
        let opened = Self::read(&path, run).or_else(|error| {
            if !error.is_damage() {
                return Err(error);
            }
            tracing::error!(?error, "the journal of lanes is damaged, so a new one is begun");
            // SQLite discards a write-ahead log whose database is gone.
            std::fs::remove_file(&path)?;
            Self::read(&path, run)
        });
        opened.map_err(|error| match error {
            StoreError::Database(error) => FileError::new(&path, io::Error::other(error)),
            StoreError::Move(error) => FileError::new(&path, error),
            _ => FileError::new(&path, io::Error::other("it does not keep what is written")),
        })
    }

    fn read(path: &Path, run: u64) -> Result<(Self, Contents), StoreError> {
        let db = Connection::open(path)?;
        db.execute_batch(SCHEMA)?;
        let pair = |row: &Row| Ok((row.get::<_, i64>(0)? as u64, row.get::<_, i64>(1)? as u64));
        let (id, expected) = db.query_row("SELECT id, checksum FROM head", (), pair)?;
        let writes_by_run = db
            .prepare("SELECT run, writes FROM runs")?
            .query_map((), pair)?
            .collect::<Result<_, _>>()?;
        let (mut records, mut checksum) = (Vec::new(), 0);
        for row in
            db.prepare("SELECT * FROM records ORDER BY number")?.query_map((), Stored::read)?
        {
            let row = row?;
            checksum ^= row.checksum();
            let decoded = codec::decode(&row.lane).ok().zip(codec::decode(&row.record).ok());
            records.push(decoded.ok_or(StoreError::Unreliable)?);
        }
        let verdict: String = db.query_row("PRAGMA integrity_check", (), |row| row.get(0))?;
        if checksum as u64 != expected || verdict != "ok" {
            return Err(StoreError::Unreliable);
        }
        Ok((
            Self { path: path.into(), db, run, id, writes: 0, checksum },
            Contents { records, writes_by_run },
        ))
    }

    /// Syncs all of the changes or none. After a failure it must not be used again.
    pub(super) fn write(&mut self, changes: &[Change]) -> Result<(), FileError> {
        let mut write = || {
            let transaction = self.db.transaction()?;
            for change in changes {
                self.checksum ^= apply(&transaction, change)?;
                if let &Change::Restart(id) = change {
                    self.id = id;
                }
            }
            self.writes += 1;
            transaction
                .prepare_cached("UPDATE head SET id = ?1, checksum = ?2")?
                .execute((self.id as i64, self.checksum))?;
            transaction
                .prepare_cached("REPLACE INTO runs VALUES (?1, ?2)")?
                .execute((self.run as i64, self.writes as i64))?;
            transaction.commit()
        };
        write().map_err(|error| FileError::new(&self.path, io::Error::other(error)))
    }
}

/// Returns the XOR of the checksums of the rows that came or went.
fn apply(transaction: &Transaction, change: &Change) -> rusqlite::Result<i64> {
    let (sql, values) = match change {
        Change::Append(lane, record) => (
            "INSERT INTO records (lane, record) VALUES (?1, ?2) RETURNING *",
            vec![codec::encode(lane), codec::encode(record)],
        ),
        Change::Forget(lane) => {
            ("DELETE FROM records WHERE lane = ?1 RETURNING *", vec![codec::encode(lane)])
        }
        Change::Restart(_) => ("DELETE FROM records RETURNING *", vec![]),
    };
    let mut statement = transaction.prepare_cached(sql)?;
    let mut rows = statement.query_map(rusqlite::params_from_iter(values), Stored::read)?;
    rows.try_fold(0, |sum, row| Ok(sum ^ row?.checksum()))
}

struct Stored {
    number: i64,
    lane: Vec<u8>,
    record: Vec<u8>,
}

impl Stored {
    fn read(row: &Row) -> rusqlite::Result<Self> {
        Ok(Self { number: row.get(0)?, lane: row.get(1)?, record: row.get(2)? })
    }

    fn checksum(&self) -> i64 {
        let hash = blake3::hash(&codec::encode(&(self.number, &self.lane, &self.record)));
        i64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use protocol::SectorId;

    use super::*;

    fn lane(segment: u32) -> LaneId {
        LaneId { sector: SectorId(1), segment }
    }

    fn written(dir: &Path) -> Journal {
        let (mut journal, _) = Journal::open(dir, u64::MAX).unwrap();
        journal.write(&[2, 0, 1].map(|it| Change::Append(lane(it), Record::Froze))).unwrap();
        journal.write(&[Change::Forget(lane(0))]).unwrap();
        journal
    }

    #[test]
    fn it_reads_back_its_id_its_records_in_order_and_each_runs_writes() {
        let dir = tempfile::tempdir().unwrap();
        let id = written(dir.path()).id;
        let (mut journal, contents) = Journal::open(dir.path(), 7).unwrap();
        assert_eq!(journal.id, id);
        assert_eq!(contents.records, [2, 1].map(|it| (lane(it), Record::Froze)));
        assert_eq!(contents.writes_by_run, [(u64::MAX, 2)].into());

        journal.write(&[Change::Restart(5)]).unwrap();
        drop(journal);
        let (journal, contents) = Journal::open(dir.path(), 8).unwrap();
        assert_eq!((journal.id, contents.records), (5, vec![]));
    }

    #[test]
    fn a_damaged_journal_is_replaced_under_a_new_id() {
        let harms =
            ["DELETE FROM records WHERE number = 1", "UPDATE records SET lane = x'0109'", ""];
        for harm in harms {
            let dir = tempfile::tempdir().unwrap();
            let Journal { db, id, path, .. } = written(dir.path());
            db.execute_batch(harm).unwrap();
            drop(db);
            if harm.is_empty() {
                std::fs::write(path, [7; 5000]).unwrap();
            }
            let (journal, contents) = Journal::open(dir.path(), 7).unwrap();
            assert!(journal.id != id && contents.records.is_empty(), "{harm}");
        }
    }
}
