//! Where each batch that a rebuild has seen is saved. A busy gateway makes two million batches a
//! day, so this is a temporary SQLite file, of which only a small cache is in memory.

use std::sync::{Arc, Mutex};

use daemon::lock;
use proof::{Batch, DataRoot};
use protocol::SectorId;
use rusqlite::Connection;
use serde::de::DeserializeOwned;

use super::RecoverError;

/// The file is of no use after a crash, so nothing is journalled or synced.
const SCHEMA: &str = "
    PRAGMA journal_mode = OFF;
    PRAGMA synchronous = OFF;
    PRAGMA temp_store = FILE;
    PRAGMA cache_size = -16384;
    CREATE TABLE batches (hash BLOB, value BLOB, PRIMARY KEY (hash, value)) WITHOUT ROWID;
    CREATE TABLE listings (hash BLOB PRIMARY KEY, value BLOB NOT NULL);";
const LOCATE: &str = "SELECT value FROM batches WHERE hash = ?1";

/// A batch's sector, the index of its segment, and the batch.
pub(crate) type Location = (SectorId, u32, Batch);

#[derive(Default)]
pub(crate) struct BatchIndex(Arc<Mutex<Option<Connection>>>);

impl BatchIndex {
    pub(crate) async fn add(&self, locations: Vec<Location>) -> Result<(), RecoverError> {
        self.with(move |db| {
            let transaction = db.transaction()?;
            let sql = "INSERT OR IGNORE INTO batches VALUES (?1, ?2)";
            for location @ (_, _, batch) in &locations {
                transaction
                    .prepare_cached(sql)?
                    .execute((batch.hash.0, codec::encode(location)))?;
            }
            transaction.commit()
        })
        .await
    }

    /// Every place in which it has been seen.
    pub(crate) async fn locate(&self, hash: DataRoot) -> Result<Vec<Location>, RecoverError> {
        self.get(LOCATE, hash).await
    }

    /// Keeps the batches of a sealed segment, since listing them again would cost its node a decode.
    pub(crate) async fn keep_listing(
        &self,
        root: DataRoot,
        batches: &[Batch],
    ) -> Result<(), RecoverError> {
        let row = (root.0, codec::encode(&batches));
        let sql = "INSERT OR REPLACE INTO listings VALUES (?1, ?2)";
        self.with(move |db| db.prepare_cached(sql)?.execute(row).map(drop)).await
    }

    pub(crate) async fn listing(&self, root: DataRoot) -> Result<Option<Vec<Batch>>, RecoverError> {
        Ok(self.get("SELECT value FROM listings WHERE hash = ?1", root).await?.pop())
    }

    async fn get<T: DeserializeOwned + serde::Serialize>(
        &self,
        sql: &'static str,
        hash: DataRoot,
    ) -> Result<Vec<T>, RecoverError> {
        let read = move |db: &mut Connection| values(db, sql, hash);
        let decoded: Result<_, _> =
            self.with(read).await?.iter().map(|it| codec::decode(it)).collect();
        decoded.map_err(|error| RecoverError::Scratch(error.to_string()))
    }

    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, RecoverError> {
        let shared = self.0.clone();
        let work = move || match &mut *lock(&shared) {
            Some(db) => work(db),
            unopened => {
                // With no name, SQLite makes a file only if the cache overflows, and unlinks it at once.
                let db = Connection::open("")?;
                db.execute_batch(SCHEMA)?;
                work(unopened.insert(db))
            }
        };
        daemon::blocking(work).await.map_err(|error| RecoverError::Scratch(error.to_string()))
    }
}

fn values(db: &Connection, sql: &str, hash: DataRoot) -> rusqlite::Result<Vec<Vec<u8>>> {
    db.prepare_cached(sql)?.query_map((hash.0,), |row| row.get(0))?.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn location(number: u32) -> Location {
        let hash = DataRoot(blake3::hash(&number.to_le_bytes()).into());
        (
            SectorId((number / 8000).into()),
            number / 250 % 32,
            Batch { first_page: number % 250, pages: 1, hash },
        )
    }

    fn resident_mib() -> u64 {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    }

    #[tokio::test]
    #[ignore = "a measurement"]
    async fn a_million_batches_take_little_memory() {
        let (index, before_mib) = (BatchIndex::default(), resident_mib());
        for first in (0..1_000_000).step_by(250) {
            let locations = Vec::from_iter((first..first + 250).map(location));
            let batches = Vec::from_iter(locations.iter().map(|it| it.2));
            index.keep_listing(batches[0].hash, &batches).await.unwrap();
            index.add(locations).await.unwrap();
        }
        for wanted in (0..1_000_000).step_by(997).map(location) {
            assert_eq!(index.locate(wanted.2.hash).await.unwrap(), [wanted]);
        }
        let size = |db: &mut Connection| {
            db.query_row(
                "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size",
                (),
                |row| row.get::<_, i64>(0),
            )
        };
        let grown_mib = resident_mib() - before_mib;
        println!(
            "{grown_mib} MiB of memory, {} MiB of disk",
            index.with(size).await.unwrap() >> 20
        );
        assert!(grown_mib < 32);
    }
}
