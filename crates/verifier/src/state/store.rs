//! The latest checkpoint, in one SQLite file.
//!
//! `pages` has a row for each page. `seal` has at most one row, which says that the pages are a
//! whole checkpoint and holds the digest of its summary, or is all NULL while pages are being
//! fetched. Every write is one synced transaction, so a crash leaves the old checkpoint or the new.
//! SQLite checks no bytes: the digest does.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{fs, io};

use bytes::Bytes;
use ledger::{Ledger, PageId, RestoreError, Restorer};
use protocol::Genesis;
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, Row, Transaction, params};

use super::scan::{Bundle, scan};
use super::{Checkpoint, Digest, Disk, Manifest, Summary};

const FILE: &str = "checkpoint.sqlite";
const SCHEMA: &str = "
    PRAGMA page_size = 8192;
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA journal_size_limit = 268435456;
    CREATE TABLE IF NOT EXISTS pages (kind INTEGER, number INTEGER, bytes BLOB, UNIQUE (kind, number));
    CREATE TABLE IF NOT EXISTS seal (height INTEGER, anchor BLOB, digest BLOB);";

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
    /// A page that the ledger had dropped from memory could not be read back as it was written.
    #[error("page {}/{} of the checkpoint cannot be read back", .0.table, .0.number)]
    Unread(PageId),
    /// The store was dropped while a [`Disk`] was in use.
    #[error("the checkpoint's file is closed")]
    Closed,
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
            // An unread page may be that of another file, which was being copied into this one.
            Self::Move(_) | Self::Incompatible(_) | Self::Unread(_) | Self::Closed => false,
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
    disk: Disk,
    /// Whether the pages were found not to match their digest.
    is_damaged: Cell<bool>,
    was_fetched: bool,
}

impl Drop for Store {
    fn drop(&mut self) {
        self.disk.close();
    }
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
        self.disk.close();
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
        Self { folder, disk: Disk::new(database), is_damaged: false.into(), was_fetched: false }
    }

    /// A handle for reading what the ledger of its checkpoint has dropped.
    pub fn disk(&self) -> Disk {
        self.disk.clone()
    }

    fn query_row<T>(
        &self,
        query: &str,
        params: impl rusqlite::Params,
        read: impl FnOnce(&Row) -> rusqlite::Result<T>,
    ) -> Result<Option<T>, StoreError> {
        self.disk.with(|open| Ok(open.database.query_row(query, params, read).optional()?))
    }

    /// Whether f+1 verifiers have vouched for its checkpoint since it was opened.
    pub(crate) fn was_fetched(&self) -> bool {
        self.was_fetched
    }

    /// Closes the store, and turns it into a self-contained file that needs no write access to read.
    pub(crate) fn export(self, file: &Path) -> Result<(), StoreError> {
        let database = self.disk.close().ok_or(StoreError::Closed)?;
        database.execute_batch("PRAGMA journal_mode = DELETE")?;
        database.close().map_err(|(_, error)| error)?;
        Ok(daemon::rename_durably(&self.folder.join(FILE), file)?)
    }

    /// Opens a file that [`Self::export`] made, and never changes it.
    pub(crate) fn import(file: &Path) -> Result<Self, StoreError> {
        let database = Connection::open_with_flags(file, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        Ok(Self::new(PathBuf::new(), database))
    }

    /// The height that the checkpoint claims to have, unchecked.
    pub fn height(&self) -> Option<u64> {
        let read = |row: &Row| row.get::<_, i64>(0);
        self.query_row("SELECT height FROM seal", [], read).ok()??.try_into().ok()
    }

    /// The digest that the checkpoint claims to have, unchecked.
    pub(crate) fn digest(&self) -> Option<Digest> {
        self.query_row("SELECT digest FROM seal", [], |row| row.get(0)).ok()?.map(Digest)
    }

    /// Reads every page, and fails unless they make up the checkpoint that was written.
    pub(crate) fn verify(&self) -> Result<(), StoreError> {
        self.check(&self.manifest()?)?.map(drop).ok_or(StoreError::Unreliable)
    }

    pub(super) fn has_page(&self, id: PageId) -> bool {
        let query = "SELECT 1 FROM pages WHERE kind = ? AND number = ?";
        matches!(
            self.query_row(query, params![id.table, id.number as i64], |_| Ok(())),
            Ok(Some(()))
        )
    }

    /// Reads and checks every page. The ledger leaves its data roots in the file.
    pub fn load(&self, genesis: &Genesis) -> Result<Loaded, StoreError> {
        let (restorer, failure) = (Restorer::dropping_roots(), OnceLock::new());
        let manifest = self.scan(|pages| {
            if let Err(error) = restorer.add(pages) {
                failure.get_or_init(|| error);
            }
        })?;
        let ledger = failure.into_inner().map_or_else(|| restorer.finish(genesis.clone()), Err);
        let Some(anchor) = self.check(&manifest)? else { return Ok(Loaded::Partial(manifest)) };
        self.disk.with(|open| {
            open.manifest = manifest.clone();
            Ok(Loaded::Whole(Checkpoint { ledger: ledger?, anchor, manifest }.into()))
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
        match self.query_row(query, [], read)? {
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

    /// Readies a write. A damaged checkpoint stays in place until now, in case it is the reader that
    /// is at fault, and is copied aside before it changes.
    fn keep_if_damaged(&mut self) -> Result<(), StoreError> {
        if self.is_damaged.get() {
            set_aside(&self.folder, |from, to| {
                fs::copy(from, to)?;
                fs::File::open(to)?.sync_all()
            })?;
            self.is_damaged.set(false);
        }
        Ok(())
    }

    /// Hashes every page, and hands all of them to `read` in bundles.
    pub(super) fn scan(&self, read: impl Fn(Bundle) + Sync) -> Result<Manifest, StoreError> {
        self.disk.with(|open| scan(&open.database, read))
    }

    /// Replaces the checkpoint. `earlier` is the one that the store holds, if it holds one.
    pub fn save(
        &mut self,
        ledger: Ledger,
        anchor: Bytes,
        earlier: Option<&Checkpoint>,
    ) -> Result<Checkpoint, StoreError> {
        self.keep_if_damaged()?;
        self.disk.with(|open| {
            let transaction = open.database.transaction()?;
            if earlier.is_none() {
                transaction.execute("DELETE FROM pages", [])?;
            }
            let stored = earlier.map(|earlier| earlier.manifest.clone()).unwrap_or_default();
            let (mut manifest, mut overwritten) = (stored.clone(), HashMap::new());
            let page = |id: PageId| {
                let mut whole = Cow::Borrowed(&ledger);
                if let Some(digest) = stored.page(id).filter(|_| id.may_be_dropped()) {
                    let bytes = self.disk.read(&transaction, id, digest)?;
                    whole = Cow::Owned(ledger.with_stored_page(id, &bytes)?);
                    overwritten.insert(digest, bytes);
                }
                let is_whole = !whole.has_dropped_from(id);
                is_whole.then(|| (id, whole.page(id))).ok_or(StoreError::Unread(id))
            };
            let changed = ledger.changed_page_ids(earlier.map(|earlier| &earlier.ledger));
            write_pages(&transaction, &mut manifest, changed.map(page))?;
            let checkpoint = Checkpoint { ledger, anchor, manifest };
            write_seal(&transaction, &checkpoint.summary())?;
            transaction.commit()?;
            open.advance(checkpoint.manifest.clone(), overwritten);
            Ok(checkpoint)
        })
    }

    /// Replaces the checkpoint with one that was saved to another store, or loaded from it.
    pub fn copy(&mut self, checkpoint: &Checkpoint, from: &Disk) -> Result<(), StoreError> {
        self.keep_if_damaged()?;
        self.disk.with(|open| {
            let transaction = open.database.transaction()?;
            transaction.execute("DELETE FROM pages", [])?;
            let ids = checkpoint.ledger.changed_page_ids(None);
            let mut manifest = Manifest::default();
            write_pages(
                &transaction,
                &mut manifest,
                ids.map(|id| Ok((id, checkpoint.page(id, from)?))),
            )?;
            write_seal(&transaction, &checkpoint.summary())?;
            transaction.commit()?;
            open.advance(manifest, HashMap::new());
            Ok(())
        })
    }

    /// Writes or deletes pages from peers. The store is no checkpoint until [`Store::finish`].
    pub(super) fn patch(
        &mut self,
        manifest: &mut Manifest,
        pages: Vec<(PageId, Option<Bytes>)>,
    ) -> Result<(), StoreError> {
        self.keep_if_damaged()?;
        self.disk.with(|open| {
            open.manifest = Manifest::default();
            let transaction = open.database.transaction()?;
            write_pages(&transaction, manifest, pages.into_iter().map(Ok))?;
            Ok(transaction.commit()?)
        })
    }

    pub(super) fn finish(&mut self, summary: &Summary) -> Result<(), StoreError> {
        self.keep_if_damaged()?;
        self.disk.with(|open| {
            let transaction = open.database.transaction()?;
            write_seal(&transaction, summary)?;
            Ok(transaction.commit()?)
        })?;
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
    pages: impl IntoIterator<Item = Result<(PageId, Option<impl AsRef<[u8]>>), StoreError>>,
) -> Result<(), StoreError> {
    let mut put = transaction.prepare("REPLACE INTO pages VALUES (?, ?, ?)")?;
    let mut delete = transaction.prepare("DELETE FROM pages WHERE kind = ? AND number = ?")?;
    transaction.execute_batch("DELETE FROM seal; INSERT INTO seal VALUES (NULL, NULL, NULL)")?;
    for page in pages {
        let (id, page) = page?;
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
