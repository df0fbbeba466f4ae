//! The files of one disk: its table, the table's mirror and its shelves.
//!
//! Every read and write opens its file by name. So a deleted file is missed at once, and each
//! writer hears of a failed sync for itself, which Linux tells a descriptor only once.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use daemon::{DataDir, lock};
use itertools::Itertools;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use super::record::RECORD_BYTES;
use crate::rot::read_on_despite;

const TABLE_FILE: &str = "table-1";
const MIRROR_FILE: &str = "table-mirror-1";
const TEST_FILE: &str = "write-test";
/// Few enough files that their metadata stays in memory, each small enough for any file system.
const SHELF_SLOTS: u32 = 1 << 16;

/// The two copies of the table.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Table {
    Main,
    Mirror,
}

#[derive(Debug)]
pub(super) struct Files {
    folder: DataDir,
    slot_bytes: usize,
    /// Kept open, so that no other file can take its inode number and pass for it.
    table: File,
    /// Held while a file may exist whose name is not yet durable.
    naming: Mutex<()>,
    /// False while no sync has succeeded since the files were opened.
    is_synced: AtomicBool,
}

impl Files {
    pub(super) fn open(folder: DataDir, slot_bytes: usize) -> io::Result<Self> {
        let path = folder.path().join(TABLE_FILE);
        // A disk that cannot be written may still hold the last copy of something.
        let created = File::options().append(true).create(true).open(&path);
        let table = File::open(path).map_err(|error| created.err().unwrap_or(error))?;
        let files =
            Self { folder, slot_bytes, table, naming: Mutex::default(), is_synced: false.into() };
        read_on_despite(files.sync_once());
        Ok(files)
    }

    /// Whether a node has ever used this folder.
    pub(super) fn are_in(folder: &Path) -> bool {
        [TABLE_FILE, MIRROR_FILE].iter().any(|name| folder.join(name).exists())
    }

    /// The last process may have died between a write and its sync.
    fn sync_once(&self) -> io::Result<()> {
        if !self.is_synced() {
            self.table.sync_all()?;
            if let Err(error) = self.table_to_write(Table::Mirror).and_then(|it| it.sync_all()) {
                tracing::warn!(%error, "cannot sync the table's mirror");
            }
            self.sync_folder()?;
            self.is_synced.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Whether the records that were found at the start are known to be durable.
    pub(super) fn is_synced(&self) -> bool {
        self.is_synced.load(Ordering::Relaxed)
    }

    /// Whether the file system refuses writes, or has yet to sync what was found on it. One that has
    /// met an error may not say so in its flags.
    pub(super) fn is_read_only(&self) -> bool {
        let opened = self.table_to_write(Table::Main).and_then(|_| self.sync_once());
        opened
            .is_err_and(|error| error.kind() == ErrorKind::ReadOnlyFilesystem || !self.is_synced())
    }

    /// Writes and syncs a block of a scratch file, and reads it back from the disk.
    pub(super) fn test_write(&self) -> io::Result<()> {
        self.check_attached()?;
        let path = self.folder.path().join(TEST_FILE);
        let file = File::create(&path)?;
        let written = file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_all());
        _ = fadvise(&file, 0, None, Advice::DontNeed);
        let read = written.and_then(|()| File::open(&path)?.read_exact_at(&mut [0; 4096], 0));
        read.and(fs::remove_file(path))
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

    /// How many slots a copy of the table has a whole record for.
    pub(super) fn table_slots(&self, table: Table) -> io::Result<u32> {
        let size_bytes = match table {
            Table::Main => self.table.metadata()?.len(),
            Table::Mirror => fs::metadata(self.mirror_path()).map_or(0, |it| it.len()),
        };
        u32::try_from(size_bytes / RECORD_BYTES as u64).map_err(io::Error::other)
    }

    /// The records of these slots. Those beyond the end are blank, and a bad sector fails only its own.
    pub(super) fn read_records(
        &self,
        table: Table,
        slots: Range<u32>,
    ) -> Vec<io::Result<[u8; RECORD_BYTES]>> {
        let mut records = vec![[0; RECORD_BYTES]; slots.len()];
        let read = self.table_slots(table).and_then(|end| {
            let present = &mut records[..(slots.start..slots.end.min(end)).len()];
            let (bytes, offset) = (present.as_flattened_mut(), record_offset(slots.start));
            match table {
                _ if bytes.is_empty() => Ok(()),
                Table::Main => self.table.read_exact_at(bytes, offset),
                Table::Mirror => File::open(self.mirror_path())?.read_exact_at(bytes, offset),
            }
        });
        match read {
            Ok(()) => records.into_iter().map(Ok).collect(),
            Err(error) if slots.len() == 1 => vec![Err(error)],
            Err(_) => slots.flat_map(|slot| self.read_records(table, slot..slot + 1)).collect(),
        }
    }

    /// Writes records to one copy of the table, and syncs them.
    pub(super) fn write_records(&self, table: Table, records: &[(u32, Vec<u8>)]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let file = self.table_to_write(table)?;
        for (slot, record) in records {
            file.write_all_at(record, record_offset(*slot))?;
        }
        file.sync_data()
    }

    fn table_to_write(&self, table: Table) -> io::Result<File> {
        let main = File::options().write(true).open(self.folder.path().join(TABLE_FILE))?;
        self.check_is_table(&main.metadata()?)?;
        match table {
            Table::Main => Ok(main),
            Table::Mirror => self.file_to_write(&self.mirror_path()),
        }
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
            let shelf = self.file_to_write(&self.shelf_path(shelf))?;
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

    fn file_to_write(&self, path: &Path) -> io::Result<File> {
        let _naming = lock(&self.naming);
        match File::options().write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let file = File::create_new(path)?;
                // Left in place, the file would pass for one whose name is durable.
                self.sync_folder().inspect_err(|_| drop(fs::remove_file(path)))?;
                Ok(file)
            }
            opened => opened,
        }
    }

    fn sync_folder(&self) -> io::Result<()> {
        File::open(self.folder.path())?.sync_all()
    }

    fn mirror_path(&self) -> PathBuf {
        self.folder.path().join(MIRROR_FILE)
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
