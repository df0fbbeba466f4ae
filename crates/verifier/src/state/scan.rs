//! Reading a whole checkpoint. One thread only fetches the pages, since hashing and decoding them
//! take several times as long, and a restart waits for all three.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use daemon::lock;
use ledger::PageId;
use rusqlite::{Connection, params};

use super::{Digest, Manifest, StoreError};
use crate::workers::threads;

const BUNDLE_PAGES: usize = 64;
const BUNDLES_READ_AHEAD: usize = 8;
const MOST_LOADING_THREADS: usize = 8;

pub(super) type Bundle = Vec<(PageId, Vec<u8>)>;

pub(super) fn read_page(database: &Connection, id: PageId) -> rusqlite::Result<Vec<u8>> {
    let mut query =
        database.prepare_cached("SELECT bytes FROM pages WHERE kind = ? AND number = ?")?;
    query.query_row(params![id.table, id.number as i64], |row| row.get(0))
}

pub(super) fn scan(
    database: &Connection,
    read: impl Fn(Bundle) + Sync,
) -> Result<Manifest, StoreError> {
    // Each page is looked up as it will be later, so that damage to the index shows now as well.
    let mut query = database.prepare("SELECT kind, number FROM pages NOT INDEXED")?;
    let mut rows = query.query_map([], |row| {
        let id = PageId { table: row.get(0)?, number: row.get::<_, i64>(1)? as u64 };
        Ok((id, read_page(database, id)?))
    })?;
    let (fetched, bundles) = mpsc::sync_channel::<Bundle>(BUNDLES_READ_AHEAD);
    let (bundles, manifest) = (Arc::new(Mutex::new(bundles)), Mutex::new(Manifest::default()));
    let work = |bundles: Arc<Mutex<mpsc::Receiver<Bundle>>>| {
        for bundle in std::iter::from_fn(|| lock(&bundles).recv().ok()) {
            let digests = Vec::from_iter(bundle.iter().map(|(id, it)| (*id, Digest::of(it))));
            read(bundle);
            let mut manifest = lock(&manifest);
            digests.into_iter().for_each(|(id, digest)| manifest.record(id, Some(digest)));
        }
    };
    thread::scope(|scope| {
        let fetched = fetched;
        for bundles in std::iter::repeat_n(bundles, threads(MOST_LOADING_THREADS)) {
            scope.spawn(|| work(bundles));
        }
        loop {
            let bundle = rows.by_ref().take(BUNDLE_PAGES).collect::<Result<Bundle, _>>()?;
            if bundle.is_empty() || fetched.send(bundle).is_err() {
                return Ok::<_, StoreError>(());
            }
        }
    })?;
    Ok(std::mem::take(&mut lock(&manifest)))
}
