//! Masked batches on disk, one to a file.
//!
//! A receipt waits for the write, so that takes a single sync: files are created empty in advance, and
//! their names are already durable. A crash may leave a torn file, but nothing was signed for it. An
//! empty file with the extension `saved` records that the ledger once listed the batch beside it.
//! Its certificate is a file of the same name in another folder. Beside that lie its lock certificate
//! and the owner's signed header, with the extensions `lock` and `header`. The header is never synced.
//!
//! A torn file cannot be told from a saved one whose header has rotted, so both go into quarantine.

mod record;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, RwLock};
use std::time::SystemTime;

use daemon::lock;
use itertools::Itertools;
use proof::{
    Batch, CHUNK_BYTES, Commitment, DataRoot, PAGE_BYTES, PageRoots, PageTree, SealedRoot,
};
use protocol::{
    BatchHeader, Certified, Locked, PadId, PlacedBatch, ReplicaId, Saved, SectorId, Signed,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::file;
use super::pads::PadKey;
use crate::DeletePermit;
use crate::rot::{Quarantine, unless_read_only};
use crate::store::gate::{Gate, Place};
use crate::store::{Replica, StoreError};

pub(super) const NAME_PREFIX: &str = "batch-";
const SAVED_EXTENSION: &str = "saved";
const HEADER_EXTENSION: &str = "header";
const LOCK_EXTENSION: &str = "lock";
/// Of all that is kept for a batch in the folder of certificates.
const EVIDENCE_EXTENSIONS: [&str; 3] = ["", HEADER_EXTENSION, LOCK_EXTENSION];
/// How many empty files are kept ready.
const BLANKS: usize = 64;

/// All that a masked batch's bytes depend on, apart from the node and the network.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct BatchKey {
    pub(crate) replica: ReplicaId,
    pub(crate) placed: PlacedBatch,
    pub(crate) pad: PadId,
}

/// A batch that is held.
#[derive(Debug, Clone, Copy)]
pub(crate) struct HeldBatch {
    pub(crate) key: BatchKey,
    pub(crate) replica: Replica,
    /// Whether the ledger has ever listed it.
    pub(crate) is_saved: bool,
    /// Whether a read of it has failed, or it has not been checked since the node started.
    pub(crate) is_suspect: bool,
    pub(crate) written: SystemTime,
}

#[derive(Serialize, Deserialize)]
struct Header {
    replica: Replica,
    placed: PlacedBatch,
    pad: PadId,
    page_roots: Vec<SealedRoot>,
}

struct BatchFile {
    path: PathBuf,
    offset: usize,
    replica: Replica,
    trees: Arc<BatchTrees>,
    written: SystemTime,
    is_suspect: AtomicBool,
}

/// What a batch's openings are made with.
pub(super) struct BatchTrees {
    pub(super) masked: PageRoots,
    /// It is not stored, so it is missing until the batch has been masked or read since the start.
    pub(super) plaintext: OnceLock<PageTree>,
}

impl BatchTrees {
    fn new(masked: PageRoots) -> Arc<Self> {
        Arc::new(Self { masked, plaintext: OnceLock::new() })
    }
}

/// A batch that the ledger has not been seen to list.
struct Unsaved {
    /// Whether it was written since the node started, and no leaf of it has been opened. No receipt
    /// is made without that, so this batch has none, whatever any ledger says.
    is_unopened: bool,
}

#[derive(Default)]
struct Index {
    files: BTreeMap<BatchKey, Arc<BatchFile>>,
    unsaved: HashMap<BatchKey, Unsaved>,
}

/// A node's masked batches. Methods that touch the disk block.
pub(crate) struct BatchStore {
    folder: PathBuf,
    certificates: PathBuf,
    /// Never held across I/O, because proofs need it.
    index: Mutex<Index>,
    blanks: Mutex<Vec<PathBuf>>,
    quarantine: Quarantine,
    /// Shared by those who write or delete a batch, so that a scan never meets their work half done.
    scanning: RwLock<()>,
    /// Readers hold turns that the other disks need too.
    gate: Gate,
}

impl BatchStore {
    pub(super) fn new(folder: PathBuf, certificates: PathBuf, quarantine: Quarantine) -> Self {
        Self {
            folder,
            certificates,
            index: Mutex::default(),
            blanks: Mutex::default(),
            quarantine,
            scanning: RwLock::default(),
            gate: Gate::default(),
        }
    }

    /// Takes up the batches in the folder, beside those that are already known.
    pub(super) fn scan(&self) -> io::Result<()> {
        let _alone = self.scanning.write().unwrap_or_else(PoisonError::into_inner);
        lock(&self.blanks).clear();
        let is_marker = |path: &PathBuf| path.extension().is_some_and(|it| it == SAVED_EXTENSION);
        let (markers, paths): (Vec<_>, Vec<_>) =
            file::list(&self.folder)?.into_iter().partition(is_marker);
        let known: HashSet<_> =
            lock(&self.index).files.values().map(|it| it.path.clone()).collect();
        for path in paths.iter().filter(|&path| !known.contains(path)) {
            if let Err(error) = self.load(path) {
                tracing::error!(%error, path = %path.display(), "cannot read a masked batch");
            }
        }
        let is_orphan =
            |marker: &&PathBuf| matches!(marker.with_extension("").try_exists(), Ok(false));
        markers.iter().filter(is_orphan).for_each(|marker| file::remove(marker));
        let kept: HashSet<_> = paths.iter().map(|path| self.certificate_path(path)).collect();
        let mut orphans = file::list(&self.certificates)?;
        orphans.retain(|path| !kept.contains(&path.with_extension("")));
        self.spare_horizon_unless_batches_are_lost(&mut orphans);
        orphans.iter().for_each(|path| file::remove(path));
        Ok(())
    }

    fn load(&self, path: &Path) -> io::Result<()> {
        if file::size_bytes(path)? == 0 {
            file::remove(path);
            return Ok(());
        }
        let Some((Header { replica, placed, pad, page_roots }, offset)) = read_header(path)? else {
            return self.quarantine.take(path);
        };
        let key = BatchKey { replica: replica.id, placed, pad };
        let is_saved = path.with_extension(SAVED_EXTENSION).exists();
        // Two requests for one batch may both have been writing when the last process died.
        if self.verify(&key).is_ok() {
            if is_saved {
                self.mark_saved(&[key])?;
            }
            file::remove(path);
            return Ok(());
        }
        let found = BatchFile {
            path: path.to_owned(),
            offset,
            replica,
            trees: BatchTrees::new(PageRoots(page_roots)),
            written: path.metadata()?.modified()?,
            is_suspect: true.into(),
        };
        let mut index = lock(&self.index);
        let is_new = index.files.insert(key, Arc::new(found)).is_none();
        if is_saved {
            index.unsaved.remove(&key);
        } else if is_new || index.unsaved.contains_key(&key) {
            index.unsaved.insert(key, Unsaved { is_unopened: false });
        }
        Ok(())
    }

    /// Copies in a batch from another disk, with its marker and its certificate, unless it is sound
    /// here. That disk may be unplugged again, and keeps what it has.
    pub(super) fn copy_in(&self, old: &Path, old_certificates: &Path) -> io::Result<()> {
        let Some((Header { replica, placed, pad, .. }, _)) = read_header(old)? else {
            let bytes = std::fs::read(old)?;
            if !bytes.is_empty() {
                tracing::warn!(path = %old.display(), "copying an illegible batch into quarantine");
                self.quarantine.add(&name_of_copy(&bytes), &bytes)?;
            }
            return Ok(());
        };
        if self.verify(&BatchKey { replica: replica.id, placed, pad }).is_ok() {
            return Ok(());
        }
        let bytes = std::fs::read(old)?;
        let is_saved = old.with_extension(SAVED_EXTENSION).try_exists()?;
        let certificate = old_certificates.join(old.file_name().unwrap_or_default());
        let read = |extension| {
            Some((extension, std::fs::read(certificate.with_extension(extension)).ok()?))
        };
        let beside = EVIDENCE_EXTENSIONS.map(read);
        let path = self.folder.join(name_of_copy(&bytes));
        let _alone = self.scanning.write().unwrap_or_else(PoisonError::into_inner);
        if path.try_exists()? {
            return Ok(());
        }
        daemon::write_atomically(&path, &bytes)?;
        if is_saved {
            daemon::write_atomically(&path.with_extension(SAVED_EXTENSION), &[])?;
        }
        self.load(&path)?;
        beside.into_iter().flatten().try_for_each(|(extension, bytes)| {
            std::fs::write(self.certificate_path(&path).with_extension(extension), bytes)
        })
    }

    /// The quarantined files that have so many pages, each with those pages.
    pub(super) fn quarantined(&self, pages: u32) -> impl Iterator<Item = (PathBuf, Vec<u8>)> {
        self.quarantine.files(NAME_PREFIX).into_iter().flatten().filter_map(move |path| {
            let (offset, found) = pages_in(&path).ok()?.filter(|it| it.1 == pages as usize)?;
            let masked = file::read_at(&path, offset, found * PAGE_BYTES).ok()?;
            Some((path, masked))
        })
    }

    pub(crate) fn has_quarantined(&self) -> bool {
        self.quarantine.files(NAME_PREFIX).is_ok_and(|files| !files.is_empty())
    }

    /// Keeps a masked batch, and returns its commitment once it would outlast a power cut. A batch
    /// that is held and damaged is written over itself, which changes no sound byte. If that fails, it
    /// moves to another file.
    pub(super) fn put(
        &self,
        replica: Replica,
        key: BatchKey,
        masked: &[u8],
        is_new: bool,
    ) -> io::Result<Commitment> {
        let _no_scan = self.scanning.read().unwrap_or_else(PoisonError::into_inner);
        let page_roots = PageRoots::of(masked);
        let commitment = page_roots.commitment();
        let BatchKey { placed, pad, .. } = key;
        let frame = file::frame(&Header { replica, placed, pad, page_roots: page_roots.0.clone() });
        let write = |mut file: File| {
            file.write_all(&frame)?;
            file.write_all(masked)?;
            file.sync_data()
        };
        let write_anew = || {
            let (path, blank) = self.take_blank()?;
            write(blank).inspect_err(|_| remove_with_marker(&path))?;
            io::Result::Ok(BatchFile {
                path,
                offset: frame.len(),
                replica,
                trees: BatchTrees::new(page_roots),
                written: SystemTime::now(),
                is_suspect: false.into(),
            })
        };
        let held = lock(&self.index).files.get(&key).cloned();
        if let Some(held) = held {
            if !held.is_suspect.load(Ordering::Relaxed) && self.verify(&key).is_ok() {
                return Ok(commitment);
            }
            file::ensure_folder(&self.folder)?;
            let rewritten =
                File::options().write(true).create(true).truncate(false).open(&held.path);
            let held = match rewritten.and_then(write) {
                Ok(()) => held,
                Err(_) => self.replace(key, &held, write_anew()?),
            };
            if !lock(&self.index).unsaved.contains_key(&key) {
                File::create(held.marker())?;
            }
            file::sync(&self.folder)?;
            held.is_suspect.store(false, Ordering::Relaxed);
            return Ok(commitment);
        }

        let written = write_anew()?;
        let mut index = lock(&self.index);
        if let Entry::Vacant(place) = index.files.entry(key) {
            place.insert(Arc::new(written));
            let unsaved = Unsaved { is_unopened: is_new };
            index.unsaved.insert(key, unsaved);
            drop(index);
        } else {
            drop(index);
            remove_with_marker(&written.path);
        }
        Ok(commitment)
    }

    /// Puts a durable file in place of one that cannot be written. That one goes into quarantine, or the
    /// file system would give its bad block to the next batch.
    fn replace(&self, key: BatchKey, old: &BatchFile, new: BatchFile) -> Arc<BatchFile> {
        let new = Arc::new(new);
        lock(&self.index).files.insert(key, new.clone());
        for extension in EVIDENCE_EXTENSIONS {
            let beside = |it: &BatchFile| self.certificate_path(&it.path).with_extension(extension);
            _ = std::fs::rename(beside(old), beside(&new));
        }
        if let Err(error) = file::sync(&self.certificates).and(self.quarantine.take(&old.path)) {
            tracing::warn!(%error, "cannot put away a masked batch's old file");
        }
        file::remove(&old.marker());
        new
    }

    fn take_blank(&self) -> io::Result<(PathBuf, File)> {
        let open = |path: PathBuf| File::options().write(true).open(&path).map(|file| (path, file));
        // Those that cannot be opened are passed over, since the folder may have been emptied.
        for path in std::iter::from_fn(|| lock(&self.blanks).pop()) {
            match open(path.clone()) {
                Ok(blank) => return Ok(blank),
                Err(_) => file::remove(&path),
            }
        }
        // One is kept back, or other writers could take them all first.
        let mut paths = self.create_blanks(BLANKS / 2)?;
        let own = paths.swap_remove(0);
        lock(&self.blanks).extend(paths);
        open(own)
    }

    /// Creates empty files for the next batches, if few are left.
    pub(crate) fn prepare_blanks(&self) -> io::Result<()> {
        let missing = BLANKS.saturating_sub(lock(&self.blanks).len());
        if missing >= BLANKS / 2 {
            let paths = self.create_blanks(missing)?;
            lock(&self.blanks).extend(paths);
        }
        Ok(())
    }

    fn create_blanks(&self, count: usize) -> io::Result<Vec<PathBuf>> {
        file::ensure_folder(&self.folder)?;
        let path = |_| self.folder.join(format!("{NAME_PREFIX}{:016x}", rand::random::<u64>()));
        let paths: Vec<_> = (0..count).map(path).collect();
        (paths.iter().try_for_each(|path| File::create_new(path).map(drop)))
            .and_then(|()| file::sync(&self.folder))
            .inspect_err(|_| paths.iter().for_each(|path| remove_with_marker(path)))?;
        Ok(paths)
    }

    /// Records for good that the ledger has listed these batches.
    pub(crate) fn mark_saved(&self, keys: &[BatchKey]) -> io::Result<()> {
        for key in keys {
            let mut index = lock(&self.index);
            let Some(held) = index.files.get(key).cloned() else { continue };
            index.unsaved.remove(key);
            drop(index);
            File::create(held.marker())?;
        }
        file::sync(&self.folder)
    }

    /// Keeps a batch's certificate for as long as the batch, if that is held.
    pub(crate) fn keep_certificate(
        &self,
        key: &BatchKey,
        certificate: &Certified<Saved>,
    ) -> io::Result<()> {
        self.keep_beside(key, "", certificate)
    }

    /// A batch's certificate, if it is legible. Whoever relies on it checks the signature.
    pub(crate) fn certificate(&self, key: &BatchKey) -> Option<Certified<Saved>> {
        self.read_beside(key, "")
    }

    /// Keeps the owner's header like a certificate.
    pub(crate) fn keep_signed_header(
        &self,
        key: &BatchKey,
        header: &Signed<BatchHeader>,
    ) -> io::Result<()> {
        self.keep_beside(key, HEADER_EXTENSION, header)
    }

    pub(crate) fn signed_header(&self, key: &BatchKey) -> Option<Signed<BatchHeader>> {
        self.read_beside(key, HEADER_EXTENSION)
    }

    /// Keeps a batch's lock certificate like its certificate.
    pub(crate) fn keep_lock(&self, key: &BatchKey, lock: &Certified<Locked>) -> io::Result<()> {
        self.keep_beside(key, LOCK_EXTENSION, lock)
    }

    pub(crate) fn lock_certificate(&self, key: &BatchKey) -> Option<Certified<Locked>> {
        self.read_beside(key, LOCK_EXTENSION)
    }

    /// Makes a batch's two certificates durable, and fails if either is missing.
    pub(crate) fn sync_certificates(&self, key: &BatchKey) -> Result<(), StoreError> {
        let held = lock(&self.index).files.get(key).cloned().ok_or(StoreError::NotHeld)?;
        let path = self.certificate_path(&held.path);
        file::sync(&path)?;
        file::sync(&path.with_extension(LOCK_EXTENSION))?;
        Ok(file::sync(&self.certificates)?)
    }

    fn keep_beside(
        &self,
        key: &BatchKey,
        extension: &str,
        proof: &impl Serialize,
    ) -> io::Result<()> {
        let Some(held) = lock(&self.index).files.get(key).cloned() else { return Ok(()) };
        file::ensure_folder(&self.certificates)?;
        let path = self.certificate_path(&held.path).with_extension(extension);
        // A repeat must not empty a file that has been synced.
        let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
        let bytes = codec::encode(proof);
        file.write_all(&bytes)?;
        file.set_len(bytes.len() as u64)
    }

    fn read_beside<T: DeserializeOwned>(&self, key: &BatchKey, extension: &str) -> Option<T> {
        let held = lock(&self.index).files.get(key).cloned()?;
        let path = self.certificate_path(&held.path).with_extension(extension);
        codec::decode(&std::fs::read(path).ok()?).ok()
    }

    fn certificate_path(&self, batch: &Path) -> PathBuf {
        self.certificates.join(batch.file_name().unwrap_or_default())
    }

    /// Notes that a verifier is looking at a batch, so that it may be saved from now on. Says whether
    /// it is held.
    pub(crate) fn note_challenge(&self, key: &BatchKey) -> bool {
        let mut index = lock(&self.index);
        index.unsaved.entry(*key).and_modify(|unsaved| unsaved.is_unopened = false);
        index.files.contains_key(key)
    }

    pub(crate) fn commitment(&self, key: &BatchKey) -> Option<Commitment> {
        Some(self.trees(key).ok()?.1.masked.commitment())
    }

    pub(super) fn trees(&self, key: &BatchKey) -> Result<(Replica, Arc<BatchTrees>), StoreError> {
        self.noting_damage(key, |held| Ok((held.replica, held.trees.clone())))
    }

    /// Some masked chunks of a batch, unchecked.
    pub(super) fn read_chunks(
        &self,
        key: &BatchKey,
        chunks: Range<u32>,
    ) -> Result<Vec<u8>, StoreError> {
        self.noting_damage(key, |held| {
            let offset = held.offset + chunks.start as usize * CHUNK_BYTES;
            Ok(self.read_at(held, offset, chunks.len() * CHUNK_BYTES)?)
        })
    }

    /// One masked page, checked against its root.
    pub(super) fn read_page(&self, key: &BatchKey, page: u64) -> Result<Vec<u8>, StoreError> {
        if page >= key.placed.batch.pages.into() {
            return Err(StoreError::NotHeld);
        }
        self.noting_damage(key, |held| {
            let offset = held.offset + page as usize * PAGE_BYTES;
            let bytes = file::read_at(&held.path, offset, PAGE_BYTES)?;
            let is_sound =
                PageRoots::of(&bytes).0.first() == held.trees.masked.0.get(page as usize);
            is_sound.then_some(bytes).ok_or(StoreError::Rotten)
        })
    }

    /// A batch's replica, and its masked bytes, unchecked.
    pub(crate) fn read(&self, key: &BatchKey) -> Result<(Replica, Vec<u8>), StoreError> {
        self.noting_damage(key, |held| {
            let bytes = self.read_at(held, held.offset, key.placed.batch.size_bytes())?;
            Ok((held.replica, bytes))
        })
    }

    fn read_at(&self, held: &BatchFile, offset: usize, size_bytes: usize) -> io::Result<Vec<u8>> {
        let path = held.path.clone();
        self.gate.read(Place::File(path.clone()), move || file::read_at(&path, offset, size_bytes))
    }

    /// Which of these batches are missing or damaged. One that is whole on a read-only disk is neither.
    pub(crate) fn unsound(&self, mut keys: Vec<BatchKey>) -> Vec<BatchKey> {
        keys.retain(|key| match self.verify(key) {
            Err(StoreError::Io(error)) => unless_read_only(Err(error)).is_err(),
            verified => verified.is_err(),
        });
        keys
    }

    /// Checks the header and every page. A batch that passes is durable, and is no longer suspect.
    pub(super) fn verify(&self, key: &BatchKey) -> Result<(), StoreError> {
        let (_, masked) = self.read(key)?;
        self.noting_damage(key, |held| {
            let has_header = read_header(&held.path)?.is_some();
            if !has_header || PageRoots::of(&masked) != held.trees.masked {
                return Err(StoreError::Rotten);
            }
            file::sync(&held.path)?;
            held.is_suspect.store(false, Ordering::Relaxed);
            Ok(())
        })
    }

    fn noting_damage<T>(
        &self,
        key: &BatchKey,
        read: impl FnOnce(&BatchFile) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let held = lock(&self.index).files.get(key).cloned().ok_or(StoreError::NotHeld)?;
        read(&held).inspect_err(|_| held.is_suspect.store(true, Ordering::Relaxed))
    }

    /// Every batch that is held for a segment, saved or not, by its first page.
    pub(crate) fn in_segment(&self, replica: ReplicaId, segment: u32) -> Vec<HeldBatch> {
        let index = lock(&self.index);
        let files = index.files.range(first_key(replica, segment)..);
        files
            .take_while(|(key, _)| key.replica == replica && key.placed.segment == segment)
            .map(|(key, held)| HeldBatch {
                key: *key,
                replica: held.replica,
                is_saved: !index.unsaved.contains_key(key),
                is_suspect: held.is_suspect.load(Ordering::Relaxed),
                written: held.written,
            })
            .collect()
    }

    /// Every segment for which a batch is held, in order.
    pub(crate) fn segments(&self) -> Vec<(ReplicaId, u32)> {
        let index = lock(&self.index);
        index.files.keys().map(|key| (key.replica, key.placed.segment)).dedup().collect()
    }

    /// The same for one sector.
    pub(crate) fn segments_of(&self, sector: SectorId) -> Vec<(Replica, u32)> {
        let index = lock(&self.index);
        let files = index.files.range(first_key(ReplicaId { sector, number: 0 }, 0)..);
        let files = files.take_while(|(key, _)| key.replica.sector == sector);
        files.map(|(key, held)| (held.replica, key.placed.segment)).dedup().collect()
    }

    /// The pads without which some batch could not be read.
    pub(crate) fn pads_in_use(&self) -> HashSet<PadKey> {
        let index = lock(&self.index);
        let pads =
            index.files.iter().map(|(key, it)| PadKey { id: key.pad, seal: it.replica.seal });
        pads.dedup().collect()
    }

    /// The size of all batches together.
    pub(crate) fn size_bytes(&self) -> u64 {
        lock(&self.index).files.keys().map(|key| key.placed.batch.size_bytes() as u64).sum()
    }

    /// The batches that are certain to have no receipt.
    pub(crate) fn unopened(&self) -> Vec<BatchKey> {
        let index = lock(&self.index);
        index.unsaved.iter().filter(|(_, it)| it.is_unopened).map(|(&key, _)| key).collect()
    }

    /// Deletes those of these batches that are still unopened.
    pub(crate) fn delete_unopened(&self, mut keys: Vec<BatchKey>, _: DeletePermit) {
        self.delete_chosen(|index| {
            keys.retain(|key| index.unsaved.get(key).is_some_and(|it| it.is_unopened));
            keys
        });
    }

    /// Deletes each replica's batches from the given segment on, and returns them.
    pub(crate) fn delete_from(&self, cuts: &[(ReplicaId, u32)], _: DeletePermit) -> Vec<BatchKey> {
        self.delete_chosen(|index| {
            let cut = |&(replica, keep): &(ReplicaId, u32)| {
                let keys = index.files.range(first_key(replica, keep)..).map(|(&key, _)| key);
                keys.take_while(move |key| key.replica == replica)
            };
            cuts.iter().flat_map(cut).collect()
        })
    }

    pub(crate) fn delete(&self, keys: Vec<BatchKey>, _: DeletePermit) {
        self.delete_chosen(|_| keys);
    }

    fn delete_chosen(&self, choose: impl FnOnce(&Index) -> Vec<BatchKey>) -> Vec<BatchKey> {
        let _no_scan = self.scanning.read().unwrap_or_else(PoisonError::into_inner);
        let mut index = lock(&self.index);
        let keys = choose(&index);
        let mut forget = |key| {
            index.unsaved.remove(key);
            index.files.remove(key)
        };
        let files: Vec<_> = keys.iter().filter_map(&mut forget).collect();
        drop(index);
        for held in files {
            remove_with_marker(&held.path);
            for extension in EVIDENCE_EXTENSIONS {
                file::remove(&self.certificate_path(&held.path).with_extension(extension));
            }
        }
        keys
    }
}

impl BatchFile {
    fn marker(&self) -> PathBuf {
        self.path.with_extension(SAVED_EXTENSION)
    }
}

/// It goes by the contents, so that a damaged file is not copied anew at each start.
fn name_of_copy(bytes: &[u8]) -> String {
    format!("{NAME_PREFIX}{:.16}", blake3::hash(bytes).to_hex())
}

fn remove_with_marker(batch: &Path) {
    file::remove(batch);
    file::remove(&batch.with_extension(SAVED_EXTENSION));
}

/// Where the pages of a whole file begin, which its size alone tells, and how many there are.
fn pages_in(path: &Path) -> io::Result<Option<(usize, usize)>> {
    let size_bytes = file::size_bytes(path)?;
    let per_page = PAGE_BYTES + size_of::<SealedRoot>();
    let pages = size_bytes / per_page;
    let is_whole = pages > 0 && size_bytes % per_page <= file::MAX_FIXED_BYTES;
    Ok(is_whole.then(|| (size_bytes - pages * PAGE_BYTES, pages)))
}

/// A file's header and the offset of its pages. A flipped bit in the header is corrected.
fn read_header(path: &Path) -> io::Result<Option<(Header, usize)>> {
    if let Some(sound) = file::read_header(path)? {
        return Ok(Some(sound));
    }
    let Some((offset, pages)) = pages_in(path)? else { return Ok(None) };
    let roots = PageRoots::of(&file::read_at(path, offset, pages * PAGE_BYTES)?);
    let roots: Vec<_> = roots.0.iter().flat_map(|root| root.0).collect();
    Ok(file::correct_header(path, offset, &roots)?.map(|header| (header, offset)))
}

/// No key in this segment is less.
fn first_key(replica: ReplicaId, segment: u32) -> BatchKey {
    let batch = Batch { first_page: 0, pages: 0, hash: DataRoot([0; 32]) };
    BatchKey { replica, placed: PlacedBatch { segment, batch }, pad: PadId(0) }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn writers_that_run_out_of_blanks_together_each_get_one() {
        const WRITERS: usize = 4 * BLANKS;
        let folder = tempfile::tempdir().unwrap();
        let [tails, certificates] = ["tails", "certificates"].map(|it| folder.path().join(it));
        let store = BatchStore::new(tails, certificates, Quarantine::in_folder(folder.path()));
        let start = Barrier::new(WRITERS + 1);
        std::thread::scope(|scope| {
            // They all wait for this lock, and then find that there is none.
            let _empty = lock(&store.blanks);
            for _ in 0..WRITERS {
                scope.spawn(|| {
                    start.wait();
                    (0..BLANKS).for_each(|_| assert!(store.take_blank().unwrap().0.exists()));
                });
            }
            start.wait();
        });
    }
}
