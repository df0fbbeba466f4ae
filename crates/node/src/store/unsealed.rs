//! Unsealed copies of segments, which spare labs' reads a decode. They take only room that is empty.
//!
//! A copy is a cache and never evidence. Only [`Store::read_unsealed`] reads one, and a copy's
//! failures say nothing of its segment.
//!
//! A copy is one file: the hash of each page that a batch uses, and then those pages. It needs no
//! checksum, since each read is checked against the hash of the batch that is asked for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use daemon::lock;
use itertools::Itertools;
use proof::{Batch, CHUNK_BYTES, DataTree, PAGE_BYTES, PageTree};
use protocol::calls::node::Chunks;
use protocol::{ReplicaId, SectorId};

use super::disk::Disk;
use super::{Store, gate};
use crate::rot::ensure_folder;

const FOLDER: &str = "unsealed-1";

type Place = (ReplicaId, u32);

/// What a new copy may take.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Room {
    /// Only free room, so that no reader can push out the copies that others use.
    Free,
    /// Also the room of copies that have larger batches.
    OfLargerBatches,
}

/// Copies sort in the order in which they give up their room.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    /// The logarithm of the pages in its mean batch. Nodes see no files, but small files travel in
    /// small batches, and have the most reads for their bytes.
    grain: Reverse<u32>,
    place: Place,
    pages: u32,
}

/// One disk's copies.
#[derive(Debug)]
pub(super) struct Copies {
    folder: PathBuf,
    index: Mutex<Index>,
    /// Held while a copy is written, or the folder is listed.
    writing: Mutex<()>,
}

#[derive(Debug, Default)]
struct Index {
    by_place: BTreeMap<Place, Entry>,
    in_order: BTreeSet<Entry>,
    size_bytes: u64,
}

impl Store {
    /// Keeps a copy of a segment that has just been decoded, in place of any that it has. It does
    /// nothing if the segment's disk is busy or has no room.
    pub fn keep_unsealed(
        &self,
        place: Place,
        plaintext: Bytes,
        batches: &[Batch],
        room: Room,
    ) -> io::Result<()> {
        let Ok(held) = self.held(place.0, place.1) else { return Ok(()) };
        let (disk, copies) = (&held.disk, &held.disk.unsealed);
        let Some(entry) = Entry::of(place, batches).filter(|_| !disk.is_busy()) else {
            return Ok(());
        };
        let Ok(_alone) = copies.writing.try_lock() else { return Ok(()) };
        self.drop_unsealed(place.0, place.1..place.1 + 1);
        let lacking_bytes = entry.size_bytes().saturating_add_signed(-disk.spare_bytes(0));
        let may_go = |it: &Entry| room == Room::OfLargerBatches && it.grain < entry.grain;
        let (evicted, is_enough) = lock(&copies.index).first_to_go(lacking_bytes, may_go);
        if !is_enough {
            return Ok(());
        }
        disk.remove_unsealed(evicted);

        let mut hashes = Vec::new();
        for batch in batches.iter().sorted() {
            let tree = plaintext.get(batch.bytes()).and_then(|it| DataTree::build(it).ok());
            hashes.extend(PageTree::from(&tree.ok_or(io::ErrorKind::InvalidInput)?).page_hashes());
        }
        hashes.resize(entry.first_page_offset(), 0);
        let (folder, path) = (copies.folder.clone(), copies.path(&entry));
        disk.write_spare(entry.size_bytes() as usize, move || {
            ensure_folder(&folder)?;
            let mut file = tempfile::NamedTempFile::new_in(folder)?;
            file.write_all(&hashes)?;
            file.write_all(&plaintext[..entry.pages as usize * PAGE_BYTES])?;
            // Left to the kernel, the write would reach the disk whenever it chose, ahead of proofs.
            file.as_file().sync_data()?;
            Ok(file.persist(path).map(drop)?)
        })?;
        lock(&copies.index).insert(entry);
        if self.segment(place.0, place.1).is_none() {
            self.drop_unsealed(place.0, place.1..place.1 + 1);
        }
        Ok(())
    }

    /// Whether a segment that is held has a copy, sound or not.
    pub fn has_unsealed(&self, place: Place) -> bool {
        self.find_unsealed(place).is_some()
    }

    /// Some chunks of a batch, checked against its hash. `None` does not show that the copy is
    /// damaged, since the segment may have no such batch.
    pub fn read_unsealed(&self, place: Place, batch: Batch, chunks: Range<u32>) -> Option<Chunks> {
        let (disk, entry) = self.find_unsealed(place)?;
        let pages = PageTree::whole_pages(&chunks);
        if batch.end_page() > entry.pages || pages.end as usize * CHUNK_BYTES > batch.size_bytes() {
            return None;
        }
        let path = disk.unsealed.path(&entry);
        let read = |start: usize, size_bytes| {
            let file = path.clone();
            let read = move |from, bytes: &mut [u8]| {
                File::open(&file)?.read_exact_at(bytes, (start + from) as u64)
            };
            disk.read_last(gate::Place::File(path.clone()), size_bytes, read).ok()
        };
        let hashes = read(hashes_bytes(batch.first_page), hashes_bytes(batch.pages))?;
        let start = batch.bytes().start + pages.start as usize * CHUNK_BYTES;
        let bytes = read(entry.first_page_offset() + start, pages.len() * CHUNK_BYTES)?;

        // The first proof holds the pages to the hashes, and the second the hashes to the batch.
        let tree = PageTree::from_page_hashes(&hashes).ok()?;
        let proof = tree.prove_range(chunks.clone(), &bytes).ok()?;
        let (first, page) = (pages.start..pages.start + 1, &bytes[..PAGE_BYTES]);
        let of_first = tree.prove(first.start, page).ok()?;
        of_first.verify(&batch.hash, batch.size_bytes(), first, &page[..CHUNK_BYTES]).ok()?;

        let skipped_bytes = (chunks.start - pages.start) as usize * CHUNK_BYTES;
        let wanted = skipped_bytes..skipped_bytes + chunks.len() * CHUNK_BYTES;
        Some(Chunks { bytes: Bytes::from(bytes).slice(wanted), proof })
    }

    /// The room that the copies take.
    pub fn unsealed_bytes(&self) -> u64 {
        self.attached().iter().map(|(_, disk)| disk.unsealed.size_bytes()).sum()
    }

    /// Removes what a crash or a failing disk has left of the copies of segments that are gone.
    pub fn sweep_unsealed(&self) {
        for (_, disk) in self.attached() {
            disk.unsealed.scan();
            let mut orphans = Vec::from_iter(lock(&disk.unsealed.index).in_order.iter().copied());
            orphans.retain(|it| self.segment(it.place.0, it.place.1).is_none());
            disk.remove_unsealed(orphans);
        }
    }

    pub(super) fn drop_unsealed(&self, replica: ReplicaId, segments: Range<u32>) {
        for (_, disk) in self.attached() {
            let places = (replica, segments.start)..(replica, segments.end);
            let index = lock(&disk.unsealed.index);
            let entries = index.by_place.range(places).map(|(_, entry)| *entry).collect();
            drop(index);
            disk.remove_unsealed(entries);
        }
    }

    fn find_unsealed(&self, place: Place) -> Option<(Arc<Disk>, Entry)> {
        self.segment(place.0, place.1)?;
        self.attached().into_iter().find_map(|(_, disk)| {
            let entry = *lock(&disk.unsealed.index).by_place.get(&place)?;
            Some((disk, entry))
        })
    }
}

impl Disk {
    /// Removes the copies whose room is wanted, with so many bytes about to be written.
    pub(super) fn evict_unsealed(&self, coming_bytes: usize) {
        if self.unsealed.size_bytes() > 0 {
            let lacking_bytes = self.spare_bytes(coming_bytes).min(0).unsigned_abs();
            let (evicted, _) = lock(&self.unsealed.index).first_to_go(lacking_bytes, |_| true);
            self.remove_unsealed(evicted);
        }
    }

    /// A file that stays is found again by the next sweep.
    fn remove_unsealed(&self, entries: Vec<Entry>) {
        for entry in entries {
            lock(&self.unsealed.index).remove(entry.place);
            let path = self.unsealed.path(&entry);
            _ = self.change(move |_| fs::remove_file(path));
        }
    }
}

impl Copies {
    pub(super) fn open(disk_folder: &Path) -> Self {
        let folder = disk_folder.join(FOLDER);
        let copies = Self { folder, index: Mutex::default(), writing: Mutex::default() };
        copies.scan();
        copies
    }

    pub(super) fn size_bytes(&self) -> u64 {
        lock(&self.index).size_bytes
    }

    /// Names say all that the index holds, so no file is opened.
    fn scan(&self) {
        let (_alone, mut index) = (lock(&self.writing), Index::default());
        for file in fs::read_dir(&self.folder).into_iter().flatten().map_while(Result::ok) {
            match file.file_name().to_str().and_then(Entry::parse) {
                Some(entry) if !index.by_place.contains_key(&entry.place) => index.insert(entry),
                _ => _ = fs::remove_file(file.path()),
            }
        }
        *lock(&self.index) = index;
    }

    fn path(&self, entry: &Entry) -> PathBuf {
        self.folder.join(entry.name())
    }
}

impl Index {
    fn insert(&mut self, entry: Entry) {
        self.remove(entry.place);
        self.by_place.insert(entry.place, entry);
        self.in_order.insert(entry);
        self.size_bytes += entry.size_bytes();
    }

    fn remove(&mut self, place: Place) {
        if let Some(entry) = self.by_place.remove(&place) {
            self.in_order.remove(&entry);
            self.size_bytes -= entry.size_bytes();
        }
    }

    /// The copies to remove for so much room, and whether they are enough.
    fn first_to_go(&self, mut bytes: u64, may_go: impl Fn(&Entry) -> bool) -> (Vec<Entry>, bool) {
        let (mut chosen, mut entries) = (Vec::new(), self.in_order.iter().copied());
        while bytes > 0
            && let Some(entry) = entries.next().filter(&may_go)
        {
            bytes = bytes.saturating_sub(entry.size_bytes());
            chosen.push(entry);
        }
        (chosen, bytes == 0)
    }
}

impl Entry {
    fn of(place: Place, batches: &[Batch]) -> Option<Self> {
        let pages = batches.iter().map(Batch::end_page).max()?;
        Some(Self { grain: Reverse((pages / batches.len() as u32).checked_ilog2()?), place, pages })
    }

    fn name(&self) -> String {
        let Self { grain: Reverse(grain), place: (replica, index), pages } = self;
        format!("copy-{}-{}-{index}-{pages}-{grain}", replica.sector, replica.number)
    }

    fn parse(name: &str) -> Option<Self> {
        let (sector, rest) = name.strip_prefix("copy-")?.split_once('-')?;
        let (number, index, pages, grain) =
            rest.split('-').map(|it| it.parse().ok()).collect_tuple()?;
        let replica = ReplicaId { sector: SectorId(sector.parse().ok()?), number: number? };
        let entry = Self { grain: Reverse(grain?), place: (replica, index?), pages: pages? };
        Some(entry).filter(|it| it.name() == name)
    }

    fn first_page_offset(&self) -> usize {
        hashes_bytes(self.pages).next_multiple_of(PAGE_BYTES)
    }

    fn size_bytes(&self) -> u64 {
        (self.first_page_offset() + self.pages as usize * PAGE_BYTES) as u64
    }
}

fn hashes_bytes(pages: u32) -> usize {
    pages as usize * blake3::OUT_LEN
}
