//! Pads on disk, one to a file. A pad can always be sealed again, so losing one loses no data.
//!
//! But that takes longer than a deadline, and every opening of a batch shows a page of its pad. So
//! each pad is written with a spare copy, which is read only if the pad fails.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use daemon::lock;
use proof::{CHUNK_BYTES, DataRoot, DataTree, PAGE_BYTES, PageTree, RangeDigest, RangeProof};
use protocol::{PadId, PadInfo};
use serde::{Deserialize, Serialize};

use super::file;
use crate::rot::Quarantine;
use crate::store::StoreError;

/// The hash trees of recently used pads are kept, so that a small batch reads only its own pages.
/// A tree is a sixteenth of its pad, so this many bytes of pads cost 128 MiB.
const INDEXED_PAD_BYTES: usize = 2 << 30;
/// How [`daemon::write_atomically`] names a file until it is whole.
const UNFINISHED_PREFIX: &str = ".tmp";

/// All that a pad's bytes depend on, apart from the node and the network.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PadKey {
    pub(crate) id: PadId,
    pub(crate) seal: seal::Params,
}

impl From<&PadInfo> for PadKey {
    fn from(pad: &PadInfo) -> Self {
        Self { id: pad.id, seal: pad.seal }
    }
}

#[derive(Serialize, Deserialize)]
struct Header {
    key: PadKey,
    root: DataRoot,
}

#[derive(Clone)]
struct Pad {
    root: DataRoot,
    offset: usize,
    /// A damaged pad may still have sound pages, which can be read until it is replaced.
    is_damaged: bool,
    has_spare: bool,
    /// Kept from the first use on, so that no proof waits for the whole pad to be read.
    pages: Arc<OnceLock<PageTree>>,
}

impl Pad {
    fn new(root: DataRoot, offset: usize) -> Self {
        Self { root, offset, is_damaged: false, has_spare: false, pages: Arc::default() }
    }

    fn read_whole(&self, key: PadKey, path: &Path) -> Result<Vec<u8>, StoreError> {
        let bytes = file::read_at(path, self.offset, key.seal.segment_bytes())?;
        (DataRoot::of(&bytes) == self.root).then_some(bytes).ok_or(StoreError::Rotten)
    }
}

/// A node's pads. Methods that touch the disk block.
pub(crate) struct PadStore {
    folder: PathBuf,
    segment_bytes: usize,
    quarantine: Quarantine,
    pads: Mutex<HashMap<PadKey, Pad>>,
    spares_folder: PathBuf,
    /// The most recently used first.
    trees: Mutex<VecDeque<(PadKey, Arc<DataTree>)>>,
}

impl PadStore {
    pub(super) fn new(
        folder: PathBuf,
        spares_folder: PathBuf,
        segment_bytes: usize,
        quarantine: Quarantine,
    ) -> Self {
        Self {
            folder,
            segment_bytes,
            quarantine,
            pads: Mutex::default(),
            spares_folder,
            trees: Mutex::default(),
        }
    }

    /// Takes up the pads in the folder, beside those that are already known.
    pub(super) fn scan(&self) -> io::Result<()> {
        for path in file::list(&self.folder)? {
            if let Err(error) = self.load(&path) {
                tracing::error!(%error, path = %path.display(), "cannot read a pad");
            }
        }
        file::list(&self.spares_folder)?.iter().for_each(|path| self.load_spare(path));
        Ok(())
    }

    /// A spare whose pad is gone stands in for it, until that is sealed again.
    fn load_spare(&self, path: &Path) {
        let is_whole = |offset| file::size_bytes(path).ok() == Some(offset + self.segment_bytes);
        match self.read_header(path) {
            Ok(Some((Header { key, root }, offset)))
                if path == self.spare_path(key) && is_whole(offset) =>
            {
                let lost = Pad { is_damaged: true, ..Pad::new(root, offset) };
                lock(&self.pads).entry(key).or_insert(lost).has_spare = true;
            }
            // Its pages may still be sound where its pad's are not.
            _ if self.keys().into_iter().any(|key| path == self.spare_path(key)) => {}
            _ => file::remove(path),
        }
    }

    fn load(&self, path: &Path) -> io::Result<()> {
        if path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(UNFINISHED_PREFIX)) {
            file::remove(path);
            return Ok(());
        }
        match self.read_header(path)? {
            Some((Header { key, root }, offset)) if path == self.path(key) => {
                lock(&self.pads).insert(key, Pad::new(root, offset));
                Ok(())
            }
            _ => self.quarantine.take(path),
        }
    }

    fn read_header(&self, path: &Path) -> io::Result<Option<(Header, usize)>> {
        if let Some(sound) = file::read_header(path)? {
            return Ok(Some(sound));
        }
        let offset = file::size_bytes(path)?.checked_sub(self.segment_bytes);
        let Some(offset) = offset.filter(|&it| it <= file::MAX_FIXED_BYTES) else {
            return Ok(None);
        };
        Ok(file::correct_header(path, offset, &[])?.map(|header| (header, offset)))
    }

    /// The roots of the pads that are not known to be damaged.
    pub(crate) fn sound(&self) -> HashMap<PadKey, DataRoot> {
        let pads = lock(&self.pads);
        pads.iter().filter(|(_, pad)| !pad.is_damaged).map(|(&key, pad)| (key, pad.root)).collect()
    }

    /// Every pad that takes up room, sound or not.
    pub(crate) fn keys(&self) -> Vec<PadKey> {
        lock(&self.pads).keys().copied().collect()
    }

    pub(super) fn put(&self, key: PadKey, bytes: &[u8]) -> io::Result<()> {
        let root = DataRoot::of(bytes);
        let frame = file::frame(&Header { key, root });
        file::ensure_folder(&self.folder)?;
        daemon::write_atomically(&self.path(key), &[&frame, bytes].concat())?;
        lock(&self.pads).insert(key, Pad::new(root, frame.len()));
        let replaced = self.quarantine.files(&format!("{}.", name(key)));
        replaced.iter().flatten().for_each(|path| file::remove(path));
        Ok(())
    }

    pub(crate) fn remove(&self, key: PadKey) {
        lock(&self.pads).remove(&key);
        file::remove(&self.spare_path(key));
        file::remove(&self.path(key));
    }

    /// The pads whose spare copy is missing or damaged. None of them may be offered.
    pub(crate) fn without_spare(&self) -> HashSet<PadKey> {
        lock(&self.pads).iter().filter(|(_, pad)| !pad.has_spare).map(|(&key, _)| key).collect()
    }

    /// Writes the bytes again, since a copy of the file may share its blocks, and so their rot.
    pub(super) fn put_spare(&self, key: PadKey, bytes: &[u8]) -> io::Result<()> {
        let Some(root) = lock(&self.pads).get(&key).map(|pad| pad.root) else { return Ok(()) };
        file::ensure_folder(&self.spares_folder)?;
        let frame = file::frame(&Header { key, root });
        daemon::write_atomically(&self.spare_path(key), &[&frame, bytes].concat())?;
        let is_held = lock(&self.pads).get_mut(&key).map(|pad| pad.has_spare = true).is_some();
        if !is_held {
            file::remove(&self.spare_path(key));
        }
        Ok(())
    }

    /// Notes whether a pad's spare copy is damaged.
    pub(crate) fn scrub_spare(&self, key: PadKey) {
        let pad = lock(&self.pads).get(&key).cloned();
        if pad.is_some_and(|pad| pad.read_whole(key, &self.spare_path(key)).is_err()) {
            self.lose_spare(key);
        }
    }

    fn lose_spare(&self, key: PadKey) {
        lock(&self.pads).entry(key).and_modify(|pad| pad.has_spare = false);
    }

    /// Some chunks of a pad, checked against its root, and their proof.
    pub(crate) fn read(
        &self,
        key: PadKey,
        chunks: Range<u32>,
    ) -> Result<(Vec<u8>, RangeProof), StoreError> {
        self.read_either_copy(key, |pad, path| {
            let tree = self.tree(key, pad, path)?;
            let proof = tree.prove(chunks.clone()).map_err(|_| StoreError::NotHeld)?;
            let offset = pad.offset + chunks.start as usize * CHUNK_BYTES;
            let bytes = file::read_at(path, offset, chunks.len() * CHUNK_BYTES)?;
            let found = RangeDigest::of(key.seal.segment_bytes(), chunks.clone(), &bytes);
            (found == tree.digest(chunks.clone()))
                .then_some((bytes, proof))
                .ok_or(StoreError::Rotten)
        })
    }

    /// Some bytes of a pad's first copy, for a caller that will notice if they are wrong.
    pub(super) fn read_unchecked(
        &self,
        key: PadKey,
        bytes: Range<usize>,
    ) -> Result<Vec<u8>, StoreError> {
        self.noting_damage(key, |pad| {
            Ok(file::read_at(&self.path(key), pad.offset + bytes.start, bytes.len())?)
        })
    }

    /// Calls `open` with one checked page of a pad, and the tree over all of them.
    pub(super) fn with_page<T>(
        &self,
        key: PadKey,
        page: u32,
        open: impl Fn(&[u8], &PageTree) -> T,
    ) -> Result<T, StoreError> {
        self.read_either_copy(key, |pad, path| {
            if pad.pages.get().is_none() {
                self.tree(key, pad, path)?;
            }
            let (tree, start) = (pad.pages.wait(), page as usize * PAGE_BYTES);
            let bytes = file::read_at(path, pad.offset + start, PAGE_BYTES)?;
            tree.prove((start / CHUNK_BYTES) as u32, &bytes).map_err(|_| StoreError::Rotten)?;
            Ok(open(&bytes, tree))
        })
    }

    /// A whole pad, checked against its root.
    pub(crate) fn read_whole(&self, key: PadKey) -> Result<Vec<u8>, StoreError> {
        self.noting_damage(key, |pad| pad.read_whole(key, &self.path(key)))
    }

    /// Marks the pads and spare copies whose files have vanished as damaged.
    pub(crate) fn check_presence(&self) {
        for key in self.keys() {
            let _ = self.noting_damage(key, |_| Ok(self.path(key).metadata()?));
            if !self.spare_path(key).exists() {
                self.lose_spare(key);
            }
        }
    }

    fn read_either_copy<T>(
        &self,
        key: PadKey,
        read: impl Fn(&Pad, &Path) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.noting_damage(key, |pad| read(pad, &self.path(key))).or_else(|error| {
            let pad = lock(&self.pads).get(&key).cloned();
            pad.and_then(|pad| read(&pad, &self.spare_path(key)).ok()).ok_or(error)
        })
    }

    fn noting_damage<T>(
        &self,
        key: PadKey,
        read: impl FnOnce(&Pad) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        // Whatever needs a pad that is missing is damaged too, until the pad is sealed again.
        let pad = lock(&self.pads).get(&key).cloned().ok_or(StoreError::Rotten)?;
        let outcome = read(&pad);
        if let Err(error @ (StoreError::Rotten | StoreError::Io(_))) = &outcome
            && !pad.is_damaged
        {
            tracing::warn!(pad = %key.id, %error, "a pad is damaged");
            lock(&self.pads).entry(key).and_modify(|pad| pad.is_damaged = true);
        }
        outcome
    }

    fn tree(&self, key: PadKey, pad: &Pad, path: &Path) -> Result<Arc<DataTree>, StoreError> {
        let cached = lock(&self.trees).iter().find(|(it, _)| *it == key).map(|it| it.1.clone());
        let tree = match cached {
            Some(tree) => tree,
            None => {
                let bytes = file::read_at(path, pad.offset, key.seal.segment_bytes())?;
                let tree = DataTree::build(&bytes).ok().filter(|tree| tree.root() == pad.root);
                Arc::new(tree.ok_or(StoreError::Rotten)?)
            }
        };
        pad.pages.get_or_init(|| PageTree::from(&*tree));
        let mut trees = lock(&self.trees);
        trees.retain(|(it, _)| *it != key);
        trees.truncate(INDEXED_PAD_BYTES / key.seal.segment_bytes());
        trees.push_front((key, tree.clone()));
        Ok(tree)
    }

    fn spare_path(&self, key: PadKey) -> PathBuf {
        self.spares_folder.join(name(key))
    }

    fn path(&self, key: PadKey) -> PathBuf {
        self.folder.join(name(key))
    }
}

fn name(PadKey { id, seal }: PadKey) -> String {
    format!("pad-{id}-seal-{}-{}", seal.version(), seal.rounds())
}
