//! The files of one disk: its table and its shelves.
//!
//! Every read and write opens its file by name. So a deleted file is missed at once, and each
//! writer hears of a failed sync for itself, which Linux tells a descriptor only once.

use std::fs::{self, File, Metadata};
use std::io::{self, BufReader, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Mutex;

use daemon::{DataDir, lock};
use itertools::Itertools;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use super::record::RECORD_BYTES;

const TABLE_FILE: &str = "table-1";
/// Few enough files that their metadata stays in memory, each small enough for any file system.
const SHELF_SLOTS: u32 = 1 << 16;
const TABLE_READ_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub(super) struct Files {
    folder: DataDir,
    slot_bytes: usize,
    /// Kept open, so that no other file can take its inode number and pass for it.
    table: File,
    /// Held while a shelf may exist whose name is not yet durable.
    naming: Mutex<()>,
}

impl Files {
    pub(super) fn open(folder: DataDir, slot_bytes: usize) -> io::Result<Self> {
        let path = folder.path().join(TABLE_FILE);
        let table = File::options().read(true).append(true).create(true).open(path)?;
        let files = Self { folder, slot_bytes, table, naming: Mutex::default() };
        // The last process may have died between a write and its sync.
        files.table.sync_all()?;
        files.sync_folder()?;
        Ok(files)
    }

    /// Fails if the folder has vanished, or has been emptied or swapped for another.
    pub(super) fn check_attached(&self) -> io::Result<()> {
        self.check_is_table(&fs::metadata(self.folder.path().join(TABLE_FILE))?)
    }

    fn check_is_table(&self, found: &Metadata) -> io::Result<()> {
        let ours = self.table.metadata()?;
        let same = (found.dev(), found.ino()) == (ours.dev(), ours.ino());
        if same { Ok(()) } else { Err(io::Error::other("the table was replaced")) }
    }

    pub(super) fn available_bytes(&self) -> io::Result<u64> {
        daemon::free_bytes(self.folder.path())
    }

    /// How many slots the table has a whole record for.
    pub(super) fn table_slots(&self) -> io::Result<u32> {
        u32::try_from(self.table.metadata()?.len() / RECORD_BYTES as u64).map_err(io::Error::other)
    }

    /// The table's records in order, and then errors for ever.
    pub(super) fn records(&self) -> impl Iterator<Item = io::Result<[u8; RECORD_BYTES]>> {
        let mut table = BufReader::with_capacity(TABLE_READ_BYTES, &self.table);
        std::iter::repeat_with(move || {
            let mut record = [0; RECORD_BYTES];
            table.read_exact(&mut record).map(|()| record)
        })
    }

    pub(super) fn read_record(&self, slot: u32) -> io::Result<[u8; RECORD_BYTES]> {
        let mut record = [0; RECORD_BYTES];
        self.table.read_exact_at(&mut record, record_offset(slot)).map(|()| record)
    }

    /// Writes records, and syncs them.
    pub(super) fn write_records(
        &self,
        records: impl IntoIterator<Item = (u32, Vec<u8>)>,
    ) -> io::Result<()> {
        let table = File::options().write(true).open(self.folder.path().join(TABLE_FILE))?;
        self.check_is_table(&table.metadata()?)?;
        for (slot, record) in records {
            table.write_all_at(&record, record_offset(slot))?;
        }
        table.sync_data()
    }

    /// Fills `bytes` from a slot, starting at `from`. The disk is asked for no more than that.
    pub(super) fn read(&self, slot: u32, from: usize, bytes: &mut [u8]) -> io::Result<()> {
        let shelf = File::open(self.shelf_path(slot / SHELF_SLOTS))?;
        fadvise(&shelf, 0, None, Advice::Random)?;
        shelf.read_exact_at(bytes, self.offset(slot) + from as u64)
    }

    /// Fills slots, and syncs them.
    pub(super) fn write<'a>(&self, slots: impl Iterator<Item = (u32, &'a [u8])>) -> io::Result<()> {
        self.check_attached()?;
        for (shelf, slots) in &slots.chunk_by(|(slot, _)| slot / SHELF_SLOTS) {
            let shelf = self.shelf_to_write(shelf)?;
            for (slot, bytes) in slots {
                shelf.write_all_at(bytes, self.offset(slot))?;
            }
            shelf.sync_data()?;
        }
        Ok(())
    }

    /// Gives a slot's blocks back to the file system.
    pub(super) fn punch(&self, slot: u32) -> io::Result<()> {
        let shelf = File::options().write(true).open(self.shelf_path(slot / SHELF_SLOTS))?;
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(shelf, hole, self.offset(slot), self.slot_bytes as u64)?)
    }

    /// Cuts these slots, which are the last, off their shelves.
    pub(super) fn cut_off(&self, slots: Range<u32>) -> io::Result<()> {
        slots.dedup_by(|a, b| a / SHELF_SLOTS == b / SHELF_SLOTS).try_for_each(|first| {
            let shelf = File::options().write(true).open(self.shelf_path(first / SHELF_SLOTS))?;
            shelf.set_len(self.offset(first))
        })
    }

    fn shelf_to_write(&self, shelf: u32) -> io::Result<File> {
        let path = self.shelf_path(shelf);
        let _naming = lock(&self.naming);
        match File::options().write(true).open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let shelf = File::create_new(&path)?;
                // Left in place, the file would pass for one whose name is durable.
                self.sync_folder().inspect_err(|_| drop(fs::remove_file(&path)))?;
                Ok(shelf)
            }
            opened => opened,
        }
    }

    fn sync_folder(&self) -> io::Result<()> {
        File::open(self.folder.path())?.sync_all()
    }

    fn shelf_path(&self, shelf: u32) -> PathBuf {
        self.folder.path().join(format!("shelf-{shelf}"))
    }

    fn offset(&self, slot: u32) -> u64 {
        u64::from(slot % SHELF_SLOTS) * self.slot_bytes as u64
    }
}

fn record_offset(slot: u32) -> u64 {
    u64::from(slot) * RECORD_BYTES as u64
}
