//! A store's open file, which it shares with those who read the pages that a ledger has dropped.
//!
//! Each page that is read is checked against the manifest in memory. One that cannot be read, or is
//! wrong, is given to nobody, and [`Disk::failed`] tells the verifier to recover as after a restart.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::{blocking, lock};
use ledger::{Ledger, PageId};
use protocol::SectorId;
use rusqlite::Connection;
use tokio::sync::watch;
use tokio::time::sleep;

use super::scan::read_page;
use super::shelf::CHECKPOINTS_KEPT;
use super::{Digest, Manifest, StoreError};

/// At full size that is two pages a second.
const SCRUB_PERIOD: Duration = Duration::from_secs(24 * 3600);

/// A handle on a store's file. Its methods block, and fail once the store has been dropped.
#[derive(Clone, Default)]
pub struct Disk {
    open: Arc<Mutex<Option<Open>>>,
    has_failed: watch::Sender<bool>,
}

pub(super) struct Open {
    pub(super) database: Connection,
    /// That of the whole checkpoint in the file, or else an empty one.
    pub(super) manifest: Manifest,
    /// What the last few checkpoints overwrote, newest first, for peers that fetch an earlier one.
    overwritten: VecDeque<HashMap<Digest, Vec<u8>>>,
}

impl Open {
    /// Notes that a checkpoint has been written over these pages.
    pub(super) fn advance(&mut self, manifest: Manifest, overwritten: HashMap<Digest, Vec<u8>>) {
        self.manifest = manifest;
        self.overwritten.truncate(CHECKPOINTS_KEPT - 1);
        self.overwritten.push_front(overwritten);
    }
}

impl Disk {
    pub(super) fn new(database: Connection) -> Self {
        let open = Open { database, manifest: Manifest::default(), overwritten: VecDeque::new() };
        Self { open: Arc::new(Some(open).into()), has_failed: <_>::default() }
    }

    pub(super) fn with<T>(
        &self,
        work: impl FnOnce(&mut Open) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        work(lock(&self.open).as_mut().ok_or(StoreError::Closed)?)
    }

    /// Takes the file from every handle, so that it can be moved or opened again.
    pub(super) fn close(&self) -> Option<Connection> {
        lock(&self.open).take().map(|open| open.database)
    }

    /// Waits until a page has been found unreadable or wrong.
    pub async fn failed(&self) {
        _ = self.has_failed.subscribe().wait_for(|&has_failed| has_failed).await;
    }

    /// Reads a page that the file must have with this digest.
    pub(super) fn read(
        &self,
        database: &Connection,
        id: PageId,
        digest: Digest,
    ) -> Result<Vec<u8>, StoreError> {
        let error = match read_page(database, id) {
            Ok(bytes) if Digest::of(&bytes) == digest => return Ok(bytes),
            Ok(_) => "it does not match its digest".into(),
            Err(error) => error.to_string(),
        };
        tracing::error!(id.table, id.number, error, "a page of the checkpoint cannot be read");
        self.has_failed.send_replace(true);
        Err(StoreError::Unread(id))
    }

    /// The page with this digest, if the file has it or lately had it.
    pub(super) fn page(&self, id: PageId, digest: Digest) -> Result<Vec<u8>, StoreError> {
        self.with(|open| match open.manifest.page(id) == Some(digest) {
            true => self.read(&open.database, id, digest),
            false => {
                let mut kept = open.overwritten.iter().filter_map(|pages| pages.get(&digest));
                kept.next().cloned().ok_or(StoreError::Unread(id))
            }
        })
    }

    /// The pages that a ledger may have dropped.
    fn pages_to_scrub(&self) -> Vec<PageId> {
        let manifest = self.with(|open| Ok(open.manifest.clone())).unwrap_or_default();
        let all = (0..=u8::MAX).flat_map(|bucket| manifest.listing(bucket).keys());
        all.copied().filter(|id| id.may_be_dropped()).collect()
    }

    /// Reads a page of the checkpoint that is now in the file.
    fn latest(&self, id: PageId) -> Result<Vec<u8>, StoreError> {
        self.with(|open| {
            self.read(&open.database, id, open.manifest.page(id).ok_or(StoreError::Unread(id))?)
        })
    }

    /// A clone of the ledger that has this sector's data roots in memory, if the sector has any.
    /// `None` if they cannot be read, or the file is of a later state in which the sector has ended.
    pub fn with_roots(&self, ledger: &Ledger, sector: SectorId) -> Option<Ledger> {
        let Some(id) = ledger.page_needed_for(sector) else { return Some(ledger.clone()) };
        let ledger = ledger.with_stored_page(id, &self.latest(id).ok()?).ok()?;
        ledger.page_needed_for(sector).is_none().then_some(ledger)
    }
}

/// Reads every page that a ledger may have dropped, over and over. Most are never asked for, and
/// damage must be found while the other verifiers' copies are still sound.
pub async fn scrub(disk: Disk) -> Infallible {
    loop {
        let listing = disk.clone();
        let pages = blocking(move || listing.pages_to_scrub()).await;
        let pause = SCRUB_PERIOD / (pages.len() as u32 + 1);
        sleep(pause).await;
        for id in pages {
            let disk = disk.clone();
            // The disk reports its own failure, and a page may have been deleted since.
            _ = blocking(move || disk.latest(id)).await;
            sleep(pause).await;
        }
    }
}
