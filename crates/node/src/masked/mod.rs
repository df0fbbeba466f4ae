//! Pads and masked batches on the first disk. There is no plaintext here, and nothing about the
//! ledger. Methods that touch the disk block.

mod batches;
mod file;
mod pads;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use proof::{
    Batch, CHUNK_BYTES, Commitment, DataRoot, DataTree, Layout, Mask, MaskedTrees, Opening,
    PageRoots, PageTree,
};
use protocol::calls::node::{Chunks, Target};
use protocol::{NetworkKey, PublicKey, ReplicaId};

pub(crate) use batches::{BatchKey, BatchStore, HeldBatch};
pub(crate) use pads::{PadKey, PadStore};

use crate::rot::Quarantine;
use crate::store::{Replica, SetAside, Store, StoreError};

const PADS_FOLDER: &str = "pads-1";
const SPARE_PADS_FOLDER: &str = "spare-pads-1";
const BATCHES_FOLDER: &str = "tails-1";
const CERTIFICATES_FOLDER: &str = "certificates-1";
/// A pad takes room for itself, its spare copy and the pages that it masks.
pub(crate) const SEGMENTS_PER_PAD: u64 = 3;

/// A node's pads, and the batches that are masked with them.
pub(crate) struct MaskedStore {
    pub(crate) pads: PadStore,
    pub(crate) batches: BatchStore,
    /// It has the same disk, on which proofs go first.
    store: Arc<Store>,
    layout: Layout,
    network: NetworkKey,
    node: PublicKey,
}

impl BatchKey {
    /// The batch that a challenge's target lies in, if it is masked.
    pub(crate) fn of_target(target: &Target) -> Option<Self> {
        let masked = target.masked?;
        Some(Self { replica: target.replica, placed: masked.placed, pad: masked.pad })
    }
}

impl MaskedStore {
    pub(crate) fn open(
        data_dir: &Path,
        store: Arc<Store>,
        network: NetworkKey,
        node: PublicKey,
    ) -> io::Result<Self> {
        let layout = store.layout();
        let quarantine = || Quarantine::in_folder(data_dir);
        let [pads, spares] = [PADS_FOLDER, SPARE_PADS_FOLDER].map(|it| data_dir.join(it));
        let pads = PadStore::new(pads, spares, layout.segment_bytes(), quarantine());
        let certificates = data_dir.join(CERTIFICATES_FOLDER);
        let batches = BatchStore::new(data_dir.join(BATCHES_FOLDER), certificates, quarantine());
        let masked = Self { pads, batches, layout, store, network, node };
        masked.scan().map(|()| masked)
    }

    /// Takes up the pads and batches that are on the first disk.
    pub(crate) fn scan(&self) -> io::Result<()> {
        self.pads.scan()?;
        self.batches.scan()
    }

    /// Copies to the first disk the batches in a folder that once was `data_dir`. Their pads are
    /// sealed again if they are missing. One that fails stops no other.
    pub(crate) fn copy_in(&self, old_data_dir: &Path) -> io::Result<()> {
        let folder = old_data_dir.join(BATCHES_FOLDER);
        if !folder.try_exists()? {
            return Ok(());
        }
        let certificates = old_data_dir.join(CERTIFICATES_FOLDER);
        let quarantined = Quarantine::in_folder(old_data_dir).files(batches::NAME_PREFIX);
        let paths =
            folder.read_dir()?.map_ok(|it| it.path()).chain([quarantined].into_iter().flatten_ok());
        let copies = paths.map(|path| self.batches.copy_in(&path?, &certificates));
        Vec::from_iter(copies).into_iter().collect()
    }

    /// Looks for a saved batch among the files that have lost their headers, and takes it back.
    pub(crate) fn salvage(&self, replica: Replica, key: BatchKey) -> Result<(), StoreError> {
        for (path, mut bytes) in self.batches.quarantined(key.placed.batch.pages) {
            let (mask, pad) = self.mask_and_pad(&replica, &key)?;
            if mask.remove(&pad, &mut bytes).is_ok()
                && DataRoot::of(&bytes) == key.placed.batch.hash
            {
                self.restore(replica, key, &bytes)?;
                file::remove(&path);
                return Ok(());
            }
        }
        Err(StoreError::NotHeld)
    }

    /// The room to set aside, in segments. Every pad comes with room for the pages that it masks, so
    /// that the room offered to the ledger does not change with each batch.
    pub(crate) fn reserved_segments(&self) -> u64 {
        let pads = self.pads.keys().len() as u64;
        pads * SEGMENTS_PER_PAD + self.batch_segments().saturating_sub(pads)
    }

    /// Tells the store how much room that is now.
    pub(crate) fn set_room_aside(&self) {
        let written = self.batches.size_bytes() / self.layout.segment_bytes() as u64;
        let unwritten_segments = (self.pads.keys().len() as u64).saturating_sub(written)
            + self.pads.without_spare().len() as u64;
        self.store.set_aside(SetAside { segments: self.reserved_segments(), unwritten_segments });
    }

    /// Whether batches take more than the room that came with the pads.
    pub(crate) fn is_over_its_reserve(&self) -> bool {
        self.batch_segments() > self.pads.keys().len() as u64
    }

    /// Makes the spare copies that are missing or damaged, first those that batches depend on.
    pub(crate) fn tend_spare_pads(&self) -> io::Result<()> {
        let in_use = self.batches.pads_in_use();
        for key in self.pads.without_spare().into_iter().sorted_by_key(|it| !in_use.contains(it)) {
            // A pad that is damaged gets its spare when it is sealed again.
            if let Ok(bytes) = self.store.read_beside(false, || self.pads.read_whole(key)) {
                self.put_spare_pad(key, &bytes)?;
            }
        }
        Ok(())
    }

    fn put_spare_pad(&self, key: PadKey, bytes: &[u8]) -> io::Result<()> {
        self.store.write_beside(bytes.len(), || self.pads.put_spare(key, bytes))
    }

    fn batch_segments(&self) -> u64 {
        self.batches.size_bytes().div_ceil(self.layout.segment_bytes() as u64)
    }

    /// Masks a new batch, keeps the result durably, and checks all of it, since verifiers only sample it.
    pub(crate) fn mask(
        &self,
        replica: Replica,
        key: BatchKey,
        plaintext: &[u8],
    ) -> Result<Commitment, StoreError> {
        self.mask_and_keep(replica, key, plaintext, true)
            .inspect_err(|_| self.store.suspect_first_disk())
    }

    fn mask_and_keep(
        &self,
        replica: Replica,
        key: BatchKey,
        plaintext: &[u8],
        is_new: bool,
    ) -> Result<Commitment, StoreError> {
        let (mask, pad) = self.mask_and_pad(&replica, &key)?;
        let mut bytes = plaintext.to_vec();
        mask.apply(&pad, &mut bytes).map_err(|_| StoreError::Rotten)?;
        let put = || self.batches.put(replica, key, &bytes, is_new);
        let commitment = self.store.write_beside(bytes.len(), put)?;
        self.remove_mask(&key, &mask, &pad, &mut bytes)
            .then_some(commitment)
            .ok_or(StoreError::Rotten)
    }

    /// Keeps a newly sealed pad and its spare in place of any damaged ones, and returns once both are durable.
    pub(crate) fn put_pad(&self, key: PadKey, bytes: &[u8]) -> io::Result<()> {
        self.store.write_beside(bytes.len(), || self.pads.put(key, bytes))?;
        self.put_spare_pad(key, bytes)
    }

    /// Masks a saved batch again, and checks the result.
    pub(crate) fn restore(
        &self,
        replica: Replica,
        key: BatchKey,
        plaintext: &[u8],
    ) -> Result<(), StoreError> {
        self.mask_and_keep(replica, key, plaintext, false)?;
        self.unmask(&key)?;
        Ok(self.batches.mark_saved(&[key])?)
    }

    /// A batch's plaintext, checked against its hash.
    pub(crate) fn unmask(&self, key: &BatchKey) -> Result<Vec<u8>, StoreError> {
        let (replica, mut bytes) = self.batches.read(key)?;
        // The batch's hash vouches for the pad too, which is checked only to find what is damaged.
        let pad = PadKey { id: key.pad, seal: replica.seal };
        let mask = key.pad.mask(&self.network, &self.node, replica.id, &key.placed);
        if let Ok(pad) = self.pads.read_unchecked(pad, key.placed.batch.bytes())
            && self.remove_mask(key, &mask, &pad, &mut bytes)
        {
            return Ok(bytes);
        }
        let (_, mut bytes) = self.batches.read(key)?;
        let (mask, pad) = self.mask_and_pad(&replica, key)?;
        if self.remove_mask(key, &mask, &pad, &mut bytes) {
            return Ok(bytes);
        }
        self.batches.verify(key).and(Err(StoreError::Rotten))
    }

    /// Some chunks of a batch's plaintext, checked, with their proof. Only their pages are read.
    /// They must lie within the batch.
    pub(crate) fn unmask_chunks(
        &self,
        key: &BatchKey,
        chunks: Range<u32>,
    ) -> Result<Chunks, StoreError> {
        self.prepare_to_open(key)?;
        let (replica, trees) = self.batches.trees(key)?;
        let tree = trees.plaintext.get().ok_or(StoreError::NotHeld)?;
        let (pages, first) = (PageTree::whole_pages(&chunks), key.placed.batch.chunks().start);
        let mut bytes = self.batches.read_chunks(key, pages.clone())?;
        let pad = PadKey { id: key.pad, seal: replica.seal };
        let (pad, _) = self.pads.read(pad, first + pages.start..first + pages.end)?;
        let mask = key.pad.mask(&self.network, &self.node, replica.id, &key.placed);
        let unmasked = mask.remove_at(pages.start, &pad, &mut bytes);
        let Ok(proof) = unmasked.and_then(|()| tree.prove_range(chunks.clone(), &bytes)) else {
            return self.batches.verify(key).and(Err(StoreError::Rotten));
        };
        let start = (chunks.start - pages.start) as usize * CHUNK_BYTES;
        let bytes = Bytes::from(bytes).slice(start..start + chunks.len() * CHUNK_BYTES);
        Ok(Chunks { bytes, proof })
    }

    /// Unmasks a copy in place, and says whether that gave the batch. If so, it keeps the tree.
    fn remove_mask(&self, key: &BatchKey, mask: &Mask, pad: &[u8], bytes: &mut [u8]) -> bool {
        let tree = mask.remove(pad, bytes).and_then(|()| DataTree::build(bytes));
        let Some(tree) = tree.ok().filter(|tree| tree.root() == key.placed.batch.hash) else {
            return false;
        };
        if let Ok((_, trees)) = self.batches.trees(key) {
            trees.plaintext.get_or_init(|| (&tree).into());
        }
        true
    }

    /// Opens a leaf with one read of the copy and one of the pad.
    pub(crate) fn open_leaf(&self, key: &BatchKey, leaf: u64) -> Result<Opening, StoreError> {
        let page = self.batches.read_page(key, PageRoots::page_of(leaf))?;
        self.prepare_to_open(key)?;
        let (replica, trees) = self.batches.trees(key)?;
        let plaintext = trees.plaintext.get().ok_or(StoreError::NotHeld)?;
        let mask = key.pad.mask(&self.network, &self.node, replica.id, &key.placed);
        let pad_page = key.placed.batch.first_page + PageRoots::page_of(leaf) as u32;
        let open = |pad_page: &[u8], pad: &_| {
            MaskedTrees { mask, copy: &trees.masked, pad, plaintext }.open(leaf, &page, pad_page)
        };
        let opening =
            self.pads.with_page(PadKey { id: key.pad, seal: replica.seal }, pad_page, open)?;
        opening.map_err(|_| StoreError::Rotten)
    }

    fn prepare_to_open(&self, key: &BatchKey) -> Result<(), StoreError> {
        match self.batches.trees(key)?.1.plaintext.get() {
            Some(_) => Ok(()),
            None => self.unmask(key).map(drop),
        }
    }

    /// Reads the batches that were found at the start, so that their first proofs need not.
    pub(crate) fn prepare_to_open_all(&self) {
        for (replica, segment) in self.batches.segments() {
            for held in self.batches.in_segment(replica, segment) {
                // Whoever looks after the segment deals with damage.
                _ = self.prepare_to_open(&held.key);
            }
        }
    }

    fn mask_and_pad(
        &self,
        replica: &Replica,
        key: &BatchKey,
    ) -> Result<(Mask, Vec<u8>), StoreError> {
        let pad_key = PadKey { id: key.pad, seal: replica.seal };
        let (pad, _) = self.pads.read(pad_key, key.placed.batch.chunks())?;
        Ok((key.pad.mask(&self.network, &self.node, replica.id, &key.placed), pad))
    }

    /// Whether a masked segment can be read now: some batch of it, and all that are known to be saved.
    pub(crate) fn is_readable(&self, replica: ReplicaId, segment: u32) -> bool {
        let held = self.batches.in_segment(replica, segment);
        let (sound, unsound): (Vec<_>, Vec<_>) =
            held.iter().partition(|it| self.unmask(&it.key).is_ok());
        !sound.is_empty() && !unsound.iter().any(|it: &&HeldBatch| it.is_saved)
    }

    /// The plaintext of a segment with these batches.
    pub(crate) fn compose(&self, keys: &[BatchKey]) -> Result<Vec<u8>, StoreError> {
        if let [only] = keys
            && only.placed.batch.pages == self.layout.pages()
        {
            return self.unmask(only);
        }
        let batches: Vec<_> = keys.iter().map(|key| self.unmask(key)).collect::<Result<_, _>>()?;
        self.layout.compose(&batches).map_err(|_| StoreError::Rotten)
    }

    /// Whether a segment with this data root has all that is known to have been saved in that place.
    pub(crate) fn is_covered_by(&self, replica: ReplicaId, segment: u32, root: DataRoot) -> bool {
        let held = self.batches.in_segment(replica, segment);
        self.batches_with_root(replica, segment, root).is_some_and(|covered| {
            let has = |batch: &HeldBatch| covered.iter().any(|key| key.placed == batch.key.placed);
            held.iter().filter(|batch| batch.is_saved).all(has)
        })
    }

    /// Held batches that make a segment with this data root.
    pub(crate) fn batches_with_root(
        &self,
        replica: ReplicaId,
        segment: u32,
        root: DataRoot,
    ) -> Option<Vec<BatchKey>> {
        let held = self.batches.in_segment(replica, segment);
        let mut run = first_run(&held);
        while !run.is_empty() {
            let batches: Vec<Batch> = run.iter().map(|key| key.placed.batch).collect();
            if self.layout.data_root(&batches) == root {
                return Some(run);
            }
            run.pop();
        }
        None
    }
}

/// The batches that follow on from the first page. Where several start on one page, a saved one is taken.
fn first_run(held: &[HeldBatch]) -> Vec<BatchKey> {
    let mut run: Vec<BatchKey> = Vec::new();
    let first_page = |it: &HeldBatch| it.key.placed.batch.first_page;
    for rivals in held.chunk_by(|a, b| first_page(a) == first_page(b)) {
        if first_page(&rivals[0]) == run.last().map_or(0, |key| key.placed.batch.end_page()) {
            run.extend(rivals.iter().max_by_key(|it| (it.is_saved, it.written)).map(|it| it.key));
        }
    }
    run
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use protocol::{PadId, PlacedBatch, SecretKey};

    use super::*;
    use crate::DiskConfig;
    use crate::store::Stamp;

    #[test]
    fn a_pad_and_a_large_batch_are_not_written_while_a_proof_is_being_read() {
        let folder = tempfile::tempdir().unwrap();
        let seal = seal::Params::new(256 << 10, 2).unwrap();
        let disk = DiskConfig { path: folder.path().into(), capacity_bytes: 10 << 20 };
        let layout = Layout::new(seal.segment_bytes()).unwrap();
        let stamp = Stamp { node: "one".into(), network: "test".into() };
        let store = Arc::new(Store::open(vec![disk], layout, stamp).unwrap());
        let node = SecretKey::generate().public();
        let masked =
            MaskedStore::open(folder.path(), store.clone(), NetworkKey([0; 96]), node).unwrap();
        let waits = |write: &dyn Fn()| {
            let began = Instant::now();
            store.read_beside(true, write);
            began.elapsed() >= Duration::from_secs(2)
        };

        let bytes = vec![7; seal.segment_bytes()];
        let pad = PadId(0);
        assert!(waits(&|| masked.put_pad(PadKey { id: pad, seal }, &bytes).unwrap()));
        let replica = Replica { id: ReplicaId::FIRST, owner: node, seal };
        let placed = PlacedBatch { segment: 0, batch: Batch::of(0, &bytes).unwrap() };
        let key = BatchKey { replica: replica.id, placed, pad };
        assert!(waits(&|| _ = masked.mask(replica, key, &bytes).unwrap()));
    }
}
