//! The latest checkpoint, in one SQLite file.
//!
//! `pages` has a row for each page. `seal` has at most one row, which says that the pages are a
//! whole checkpoint and holds the digest of its summary, or is all NULL while pages are being
//! fetched. Every write is one synced transaction, so a crash leaves the old checkpoint or the new.
//! SQLite checks no bytes: the digest does.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::{fs, io, thread};

use bytes::Bytes;
use daemon::lock;
use ledger::{Ledger, PageId, RestoreError, Restorer};
use protocol::Genesis;
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, Row, Transaction, params};

use super::{Checkpoint, Digest, Manifest, Summary};
use crate::workers::threads;

const FILE: &str = "checkpoint.sqlite";
const BUNDLE_PAGES: usize = 64;
const BUNDLES_READ_AHEAD: usize = 8;
const MOST_LOADING_THREADS: usize = 8;
const SCHEMA: &str = "
    PRAGMA page_size = 8192;
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA journal_size_limit = 268435456;
    CREATE TABLE IF NOT EXISTS pages (kind INTEGER, number INTEGER, bytes BLOB, UNIQUE (kind, number));
    CREATE TABLE IF NOT EXISTS seal (height INTEGER, anchor BLOB, digest BLOB);";

type Bundle = Vec<(PageId, Vec<u8>)>;

/// The file failed, or is damaged.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// In SQLite's words.
    #[error("the checkpoint's file failed: {0}")]
    Database(#[from] rusqlite::Error),
    /// The file could not be set aside or exported.
    #[error("cannot move or copy the checkpoint's file: {0}")]
    Move(#[from] io::Error),
    /// The pages were fetched and checked, and read back differently.
    #[error("the checkpoint's file does not keep what is written")]
    Unreliable,
    /// `data_dir` has been put back to what it was before an upgrade.
    #[error("the checkpoint is from before this verifier's upgrade")]
    Outdated,
    /// It is from a fork, or `secrets_dir` has been put back to a time before it.
    #[error("the checkpoint is not on the log in `secrets_dir`")]
    OffLog,
    /// Every byte is as it was written, but by a build with other records or other rules.
    #[error(
        "the checkpoint is intact, but this build cannot read it ({0}). It has been left as it \
         is: start the build that wrote it"
    )]
    Incompatible(#[from] RestoreError),
}

impl StoreError {
    /// Whether the file itself is at fault, and not the build or the machine.
    pub(crate) fn is_damage(&self) -> bool {
        use ErrorCode::{CannotOpen, DatabaseBusy, DiskFull, OutOfMemory, SystemIoFailure};
        match self {
            Self::Database(error) => !matches!(
                error.sqlite_error_code(),
                Some(CannotOpen | DatabaseBusy | DiskFull | OutOfMemory | SystemIoFailure)
            ),
            Self::Unreliable | Self::Outdated | Self::OffLog => true,
            Self::Move(_) | Self::Incompatible(_) => false,
        }
    }
}

/// What a store turned out to hold.
pub enum Loaded {
    /// A checkpoint, with every byte as it was written.
    Whole(Box<Checkpoint>),
    /// These pages, some of which may be of use.
    Partial(Manifest),
}

/// Its methods block.
pub struct Store {
    folder: PathBuf,
    database: Connection,
    /// Whether the pages were found not to match their digest.
    is_damaged: Cell<bool>,
    was_fetched: bool,
}

impl Store {
    /// The database and its write-ahead log.
    pub(crate) const FILES: [&str; 2] = [FILE, "checkpoint.sqlite-wal"];

    /// Opens the store in a folder. A file that SQLite finds damaged is set aside.
    pub fn open(folder: &Path) -> Result<Self, StoreError> {
        Self::connect(folder).or_else(|error| Self::replace(folder, error))
    }

    /// Sets the file aside because of this error, and starts an empty one.
    pub(crate) fn start_afresh(self, error: StoreError) -> Result<Self, StoreError> {
        drop(self.database);
        Self::replace(&self.folder, error)
    }

    pub(super) fn replace(folder: &Path, error: StoreError) -> Result<Self, StoreError> {
        if !error.is_damage() {
            return Err(error);
        }
        tracing::error!(%error, "the checkpoint cannot be read");
        set_aside(folder, |from, to| fs::rename(from, to))?;
        Self::connect(folder)
    }

    fn connect(folder: &Path) -> Result<Self, StoreError> {
        let database = Connection::open(folder.join(FILE))?;
        database.execute_batch(SCHEMA)?;
        Ok(Self::new(folder.into(), database))
    }

    fn new(folder: PathBuf, database: Connection) -> Self {
        Self { folder, database, is_damaged: false.into(), was_fetched: false }
    }

    /// Whether f+1 verifiers have vouched for its checkpoint since it was opened.
    pub(crate) fn was_fetched(&self) -> bool {
        self.was_fetched
    }

    /// Closes the store, and turns it into a self-contained file that needs no write access to read.
    pub(crate) fn export(self, file: &Path) -> Result<(), StoreError> {
        self.database.execute_batch("PRAGMA journal_mode = DELETE")?;
        self.database.close().map_err(|(_, error)| error)?;
        Ok(daemon::rename_durably(&self.folder.join(FILE), file)?)
    }

    /// Reads a file that [`Self::export`] made, and never changes it.
    pub(crate) fn import(file: &Path, genesis: &Genesis) -> Result<Loaded, StoreError> {
        let database = Connection::open_with_flags(file, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        Self::new(PathBuf::new(), database).load(genesis)
    }

    /// The height that the checkpoint claims to have, unchecked.
    pub fn height(&self) -> Option<u64> {
        let read = |row: &Row| row.get::<_, i64>(0);
        self.database.query_row("SELECT height FROM seal", [], read).ok()?.try_into().ok()
    }

    /// The digest that the checkpoint claims to have, unchecked.
    pub(crate) fn digest(&self) -> Option<Digest> {
        self.database.query_row("SELECT digest FROM seal", [], |row| row.get(0)).ok().map(Digest)
    }

    /// Reads every page, and fails unless they make up the checkpoint that was written.
    pub(crate) fn verify(&self) -> Result<(), StoreError> {
        self.check(&self.manifest()?)?.map(drop).ok_or(StoreError::Unreliable)
    }

    pub(super) fn has_page(&self, id: PageId) -> bool {
        let query = "SELECT 1 FROM pages WHERE kind = ? AND number = ?";
        self.database.query_row(query, params![id.table, id.number as i64], |_| Ok(())).is_ok()
    }

    /// Reads and checks every page.
    pub fn load(&self, genesis: &Genesis) -> Result<Loaded, StoreError> {
        let (restorer, failure) = (Restorer::default(), OnceLock::new());
        let manifest = self.scan(|pages| {
            if let Err(error) = restorer.add(pages) {
                failure.get_or_init(|| error);
            }
        })?;
        let ledger = failure.into_inner().map_or_else(|| restorer.finish(genesis.clone()), Err);
        Ok(match self.check(&manifest)? {
            Some(anchor) => Loaded::Whole(Checkpoint { ledger: ledger?, anchor, manifest }.into()),
            None => Loaded::Partial(manifest),
        })
    }

    /// The digests of the pages as they are.
    pub fn manifest(&self) -> Result<Manifest, StoreError> {
        let manifest = self.scan(drop)?;
        self.check(&manifest).map(|_| manifest)
    }

    /// The checkpoint's anchor, if these pages are exactly those that were written with it.
    pub(super) fn check(&self, manifest: &Manifest) -> Result<Option<Bytes>, StoreError> {
        let read = |row: &Row| {
            let Some(digest) = row.get::<_, Option<_>>(2)?.map(Digest) else { return Ok(None) };
            let height = row.get::<_, i64>(0)? as u64;
            Ok(Some((manifest.summary(height, row.get::<_, Vec<u8>>(1)?.into()), digest)))
        };
        let query = "SELECT height, anchor, digest FROM seal";
        match self.database.query_row(query, [], read).optional()? {
            Some(Some((summary, digest))) if summary.digest() == digest => {
                return Ok(Some(summary.anchor));
            }
            Some(Some(_)) => self.is_damaged.set(true),
            // A fetch from peers was interrupted.
            Some(None) => {}
            None => self.is_damaged.set((0..=u8::MAX).any(|i| !manifest.listing(i).is_empty())),
        }
        Ok(None)
    }

    /// Begins a write. A damaged checkpoint stays in place until now, in case it is the reader that
    /// is at fault, and is copied aside before it changes.
    fn begin(&mut self) -> Result<Transaction<'_>, StoreError> {
        if self.is_damaged.get() {
            set_aside(&self.folder, |from, to| {
                fs::copy(from, to)?;
                fs::File::open(to)?.sync_all()
            })?;
            self.is_damaged.set(false);
        }
        Ok(self.database.transaction()?)
    }

    /// Hashes every page, and hands all of them to `read` in bundles. This thread only fetches them,
    /// since hashing and decoding take several times as long, and a restart waits for all three.
    pub(super) fn scan(&self, read: impl Fn(Bundle) + Sync) -> Result<Manifest, StoreError> {
        let mut query = self.database.prepare("SELECT kind, number, bytes FROM pages")?;
        let mut rows = query.query_map([], |row| {
            let id = PageId { table: row.get(0)?, number: row.get::<_, i64>(1)? as u64 };
            Ok((id, row.get::<_, Vec<u8>>(2)?))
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

    /// Replaces the checkpoint. `earlier` is the one that the store holds, if it holds one.
    pub fn save(
        &mut self,
        ledger: Ledger,
        anchor: Bytes,
        earlier: Option<&Checkpoint>,
    ) -> Result<Checkpoint, StoreError> {
        let transaction = self.begin()?;
        if earlier.is_none() {
            transaction.execute("DELETE FROM pages", [])?;
        }
        let mut manifest = earlier.map(|earlier| earlier.manifest.clone()).unwrap_or_default();
        let changed = ledger.changed_pages(earlier.map(|earlier| &earlier.ledger));
        write_pages(&transaction, &mut manifest, changed)?;
        let checkpoint = Checkpoint { ledger, anchor, manifest };
        write_seal(&transaction, &checkpoint.summary())?;
        transaction.commit()?;
        Ok(checkpoint)
    }

    /// Writes or deletes pages from peers. The store is no checkpoint until [`Store::finish`].
    pub(super) fn patch(
        &mut self,
        manifest: &mut Manifest,
        pages: Vec<(PageId, Option<Bytes>)>,
    ) -> Result<(), StoreError> {
        let transaction = self.begin()?;
        write_pages(&transaction, manifest, pages)?;
        Ok(transaction.commit()?)
    }

    pub(super) fn finish(&mut self, summary: &Summary) -> Result<(), StoreError> {
        let transaction = self.begin()?;
        write_seal(&transaction, summary)?;
        transaction.commit()?;
        self.was_fetched = true;
        Ok(())
    }
}

/// Moves or copies the store's files into a new folder beside them.
fn set_aside(folder: &Path, transfer: fn(&Path, &Path) -> io::Result<()>) -> io::Result<()> {
    let aside = create_numbered_folder(folder, "unreadable")?;
    for name in Store::FILES {
        if folder.join(name).try_exists()? {
            transfer(&folder.join(name), &aside.join(name))?;
        }
    }
    tracing::warn!(folder = ?aside, "set the checkpoint aside; delete it once all is well");
    [&aside, folder].into_iter().try_for_each(|folder| fs::File::open(folder)?.sync_all())
}

/// Creates `PREFIX-N` in a folder, for the least N that is free.
pub(crate) fn create_numbered_folder(folder: &Path, prefix: &str) -> io::Result<PathBuf> {
    let mut number = 1;
    loop {
        let path = folder.join(format!("{prefix}-{number}"));
        match fs::create_dir(&path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            result => return result.map(|()| path),
        }
    }
}

fn write_pages(
    transaction: &Transaction,
    manifest: &mut Manifest,
    pages: impl IntoIterator<Item = (PageId, Option<impl AsRef<[u8]>>)>,
) -> rusqlite::Result<()> {
    let mut put = transaction.prepare("REPLACE INTO pages VALUES (?, ?, ?)")?;
    let mut delete = transaction.prepare("DELETE FROM pages WHERE kind = ? AND number = ?")?;
    transaction.execute_batch("DELETE FROM seal; INSERT INTO seal VALUES (NULL, NULL, NULL)")?;
    for (id, page) in pages {
        let page = page.as_ref().map(AsRef::as_ref);
        match page {
            Some(bytes) => put.execute(params![id.table, id.number as i64, bytes])?,
            None => delete.execute(params![id.table, id.number as i64])?,
        };
        manifest.record(id, page.map(Digest::of));
    }
    Ok(())
}

fn write_seal(transaction: &Transaction, summary: &Summary) -> rusqlite::Result<()> {
    let row = params![summary.height as i64, &summary.anchor[..], summary.digest().0];
    transaction.execute("DELETE FROM seal", [])?;
    transaction.execute("INSERT INTO seal VALUES (?, ?, ?)", row).map(drop)
}
