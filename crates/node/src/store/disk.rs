//! One disk: its room, and the order in which it is written.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Once};
use std::time::{Duration, Instant};

use daemon::{DataDir, lock};
use proof::Layout;

use super::files::{Files, Table};
use super::gate::{Gate, Place};
use super::precedence::Precedence;
use super::record::{Entry, RECORD_BYTES, Record};
use super::slots::Slots;
use super::unsealed::Copies;
use crate::DeletePermit;

/// Left to the file system, so that the table and the deletions that free room can be written.
const SLACK_BYTES: u64 = 16 << 20;
/// Unsealed copies leave the file system this many segments, or one part in so many if that is more,
/// for whatever is written before they are next evicted.
const UNSEALED_FLOOR_SEGMENTS: u64 = 8;
const UNSEALED_FLOOR_PARTS: u64 = 100;
/// How long a disk takes nothing new after a write has failed.
const REST: Duration = Duration::from_secs(30);
/// How many records are read at once.
const RECORDS_PER_READ: u32 = 8192;

/// A segment on its way into a slot.
pub(super) struct Filling<'a> {
    pub(super) slot: u32,
    pub(super) record: Record,
    pub(super) stored: &'a [u8],
}

/// How many segments a disk, or all of them, could hold.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Space {
    /// Held now.
    pub used_segments: u64,
    /// Could be added.
    pub free_segments: u64,
}

/// The part of the first disk's capacity that pads and masked batches take.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SetAside {
    /// All of it.
    pub segments: u64,
    /// The part that is for batches to come, and that the file system still counts as free.
    pub unwritten_segments: u64,
}

#[derive(Debug)]
pub(super) struct Disk {
    files: Arc<Files>,
    pub(super) unsealed: Copies,
    layout: Layout,
    capacity_segments: u64,
    set_aside: Mutex<SetAside>,
    slots: Mutex<Slots>,
    /// Slots that hold nothing, and whose records could not be erased. They stay out of use until
    /// they are, since a record must never name a slot that holds something else.
    stranded: Mutex<Vec<u32>>,
    /// Slots that hold data and have no legible record, each with the hash of its first block.
    quarantined: Mutex<Vec<(u32, Option<blake3::Hash>)>>,
    resting_until: Mutex<Option<Instant>>,
    /// Whether it could not be written when the disks were last checked.
    is_read_only: AtomicBool,
    precedence: Precedence,
    gate: Gate,
    table_warning: Once,
}

impl Disk {
    /// Every slot of the table counts as used until [`Self::load`] has seen it.
    pub(super) fn open(folder: DataDir, layout: Layout, capacity: u64) -> io::Result<Self> {
        let unsealed = Copies::open(folder.path());
        let files = Arc::new(Files::open(folder, layout.stored_bytes())?);
        let end = files.table_slots(Table::Main)?.max(files.table_slots(Table::Mirror)?);
        Ok(Self {
            slots: Mutex::new(Slots::new(end)),
            files,
            unsealed,
            layout,
            capacity_segments: capacity,
            set_aside: Mutex::default(),
            stranded: Mutex::default(),
            quarantined: Mutex::default(),
            resting_until: Mutex::default(),
            is_read_only: false.into(),
            precedence: Precedence::default(),
            gate: Gate::default(),
            table_warning: Once::new(),
        })
    }

    /// Reads both copies of the table, and corrects each from the other. It reads data only for a
    /// slot whose record the main copy has lost.
    pub(super) fn load(&self, mut found: impl FnMut(u32, Record)) -> io::Result<()> {
        let end = lock(&self.slots).end();
        let mut blank = Vec::new();
        let mut corrections = [Vec::new(), Vec::new()];
        for first in (0..end).step_by(RECORDS_PER_READ as usize) {
            let slots = first..first.saturating_add(RECORDS_PER_READ).min(end);
            let main = self.files.read_records(Table::Main, slots.clone());
            let mirror = self.files.read_records(Table::Mirror, slots.clone());
            // A bad block costs only its own slots. A disk that gives nothing is tried again later.
            if main.iter().chain(&mirror).all(Result::is_err) {
                return main.into_iter().try_for_each(|record| record.map(drop));
            }
            for (slot, main, mirror) in itertools::izip!(slots, main, mirror) {
                let copies = [main.ok(), mirror.ok()];
                let right = match self.settle(slot, copies) {
                    Entry::Filled(record) => {
                        found(slot, record);
                        record.encode(slot)
                    }
                    Entry::Blank => {
                        blank.push(slot);
                        vec![0; RECORD_BYTES]
                    }
                    Entry::Illegible => continue,
                };
                for (copy, corrections) in copies.iter().zip(&mut corrections) {
                    if copy.is_none_or(|bytes| bytes[..] != right) {
                        corrections.push((slot, right.clone()));
                    }
                }
            }
        }
        // A disk that cannot be written may still hold the last copy of something.
        for (table, records) in [Table::Main, Table::Mirror].into_iter().zip(corrections) {
            if let Err(error) = self.files.write_records(table, &records) {
                tracing::warn!(?table, %error, "cannot correct a table");
            }
        }
        lock(&self.slots).give_back(&blank);
        Ok(())
    }

    /// What a slot holds, given its records in the main table and the mirror, if they could be read.
    /// The mirror is written last and erased first, so only damage leaves a record there alone.
    fn settle(&self, slot: u32, [main, mirror]: [Option<[u8; RECORD_BYTES]>; 2]) -> Entry {
        let read = |bytes: Option<_>| bytes.map_or(Entry::Illegible, |it| Entry::read(it, slot));
        let main = read(main);
        if matches!(main, Entry::Filled(_)) {
            return main;
        }
        match (main, read(mirror)) {
            (_, Entry::Filled(record)) if self.may_hold(slot, &record) => Entry::Filled(record),
            (Entry::Blank, Entry::Blank | Entry::Filled(_)) => Entry::Blank,
            _ => self.quarantine_unless_empty(slot),
        }
    }

    /// Whether the slot's first or last block belongs to this record's segment, or cannot be read
    /// just now. A build that knows no mirror may have freed or reused the slot.
    fn may_hold(&self, slot: u32, record: &Record) -> bool {
        [0, self.layout.leaves(1) - 1].into_iter().any(|leaf| {
            match self.read_block(slot, self.layout.locate(leaf).1, false) {
                Ok(block) => self.layout.open(leaf, &block, &[record.segment.sealed]).is_ok(),
                Err(error) => !is_absence(&error),
            }
        })
    }

    fn quarantine_unless_empty(&self, slot: u32) -> Entry {
        let block = self.read_block(slot, self.layout.locate(0).1, false);
        if block.as_ref().map_or_else(is_absence, |block| block.iter().all(|&byte| byte == 0)) {
            return Entry::Blank;
        }
        tracing::error!(slot, "a slot's record cannot be parsed, so its room is not reused");
        lock(&self.quarantined).push((slot, block.ok().map(|block| blake3::hash(&block))));
        Entry::Illegible
    }

    pub(super) fn quarantined_slots(&self) -> Vec<u32> {
        lock(&self.quarantined).iter().map(|&(slot, _)| slot).collect()
    }

    /// Frees the quarantined slots that hold these segments, which are now durable elsewhere.
    pub(super) fn free_quarantined_copies(&self, stored: &[Filling]) {
        let mut quarantined = lock(&self.quarantined);
        if quarantined.is_empty() {
            return;
        }
        let first_block = |it: &Filling| it.stored.get(self.layout.locate(0).1).map(blake3::hash);
        let hashes: Vec<_> = stored.iter().map(first_block).collect();
        let copies = quarantined.extract_if(.., |(_, hash)| hashes.contains(hash));
        let slots: Vec<_> = copies.map(|(slot, _)| slot).collect();
        drop(quarantined);
        let _ = self.free(&slots);
    }

    pub(super) fn check_attached(&self) -> io::Result<()> {
        self.files.check_attached()
    }

    /// Looks whether the disk refuses writes, and returns that if it has changed.
    pub(super) fn check_read_only(&self) -> Option<bool> {
        let is_read_only = self.gate.is_hung()
            || self.gate.has_overdue_write()
            || self.files.is_read_only()
            || self.gate.still_fails(|| self.change(Files::test_write));
        let was = self.is_read_only.swap(is_read_only, Ordering::Relaxed);
        (was != is_read_only).then_some(is_read_only)
    }

    pub(super) fn suspect(&self) {
        self.gate.suspect();
    }

    pub(super) fn is_read_only(&self) -> bool {
        self.is_read_only.load(Ordering::Relaxed)
    }

    pub(super) fn is_synced(&self) -> bool {
        self.files.is_synced()
    }

    pub(super) fn is_resting(&self) -> bool {
        self.is_read_only()
            || self.gate.is_hung()
            || lock(&self.resting_until).is_some_and(|until| Instant::now() < until)
    }

    pub(super) fn space(&self) -> Space {
        let set_aside = *lock(&self.set_aside);
        let free_segments = if self.is_resting() { 0 } else { self.room_beside(set_aside) };
        Space { used_segments: lock(&self.slots).used(), free_segments }
    }

    /// How many more segments fit, if this room is kept for something else. Unsealed copies count as free room.
    pub(super) fn room_beside(&self, kept: SetAside) -> u64 {
        let available_bytes =
            self.files.available_bytes().map(|it| it + self.unsealed.size_bytes());
        let fit = available_bytes.unwrap_or(0).saturating_sub(SLACK_BYTES)
            / self.layout.stored_bytes() as u64;
        let taken = lock(&self.slots).used() + kept.segments;
        self.capacity_segments
            .saturating_sub(taken)
            .min(fit.saturating_sub(kept.unwritten_segments))
    }

    /// The room for more unsealed copies once so many other bytes are written. It is negative if
    /// some must go.
    pub(super) fn spare_bytes(&self, coming_bytes: usize) -> i64 {
        let (kept, slot_bytes) = (*lock(&self.set_aside), self.layout.stored_bytes() as u64);
        let used = lock(&self.slots).used();
        let unused_bytes = self.capacity_segments.saturating_sub(used + kept.segments) * slot_bytes;
        let available_bytes = self.files.available_bytes().unwrap_or(0);
        let floor_bytes = (UNSEALED_FLOOR_SEGMENTS * slot_bytes)
            .max((available_bytes + used * slot_bytes) / UNSEALED_FLOOR_PARTS);
        let wanted_bytes =
            SLACK_BYTES + floor_bytes + kept.unwritten_segments * slot_bytes + coming_bytes as u64;
        let less = |a: u64, b: u64| a.checked_signed_diff(b).unwrap_or(i64::MAX);
        less(unused_bytes, self.unsealed.size_bytes()).min(less(available_bytes, wanted_bytes))
    }

    /// Whether a write that can be left out should be.
    pub(super) fn is_busy(&self) -> bool {
        self.is_resting() || self.precedence.has_write_backlog()
    }

    /// Runs such a write, letting proofs go first. Its failure does not rest the disk.
    pub(super) fn write_spare(
        &self,
        size_bytes: usize,
        write: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let write = |files: &Files| files.check_attached().and_then(|()| write());
        self.precedence.store_last(size_bytes, || self.change(write))
    }

    pub(super) fn set_aside(&self, room: SetAside) {
        *lock(&self.set_aside) = room;
    }

    /// Holds back other work on the disk while `read` runs, if it is `urgent`.
    pub(super) fn read_first<T>(&self, urgent: bool, read: impl FnOnce() -> T) -> T {
        if urgent { self.precedence.go_first(read) } else { read() }
    }

    /// Runs a write of so many bytes to some other file, letting proofs go first.
    pub(super) fn write_last<T>(
        &self,
        size_bytes: usize,
        write: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        // A new pad is written before its room is set aside.
        if size_bytes >= self.layout.segment_bytes() {
            self.evict_unsealed(size_bytes);
        }
        self.gate.write(|| self.precedence.write_last(size_bytes, write))
    }

    /// Sets aside up to `wanted` slots.
    pub(super) fn take_slots(&self, wanted: usize) -> Vec<u32> {
        let mut slots = lock(&self.slots);
        let allowed = self.capacity_segments.saturating_sub(slots.used());
        (0..allowed).take(wanted).map_while(|_| slots.take()).collect()
    }

    /// Fills slots that were set aside: first the data, and only when that is durable the records.
    /// Then `publish` lets them be found, and returns those that it has left out.
    pub(super) fn fill(
        &self,
        fillings: &[Filling],
        publish: impl FnOnce() -> io::Result<Vec<u32>>,
    ) -> io::Result<()> {
        self.write(fillings).inspect_err(|_| {
            // After a failed sync a record may be in the page cache alone, where a restart would
            // find it and take it for durable.
            let _ = self.free(&fillings.iter().map(|filling| filling.slot).collect::<Vec<_>>());
        })?;
        let _ = self.free(&publish()?);
        Ok(())
    }

    /// Whether a write of this slot has failed, or a read of it is stuck.
    pub(super) fn has_failed_at(&self, slot: u32) -> bool {
        lock(&self.slots).has_failed(slot) || self.gate.is_stuck_at(&Place::Slot(slot))
    }

    /// Writes a segment over its own damaged self. A crash leaves every sound byte as it was.
    pub(super) fn mend(&self, filling: Filling) -> io::Result<()> {
        self.write(&[filling])
    }

    fn write(&self, fillings: &[Filling]) -> io::Result<()> {
        let written = self.gate.write(|| self.write_in_order(fillings));
        written.inspect_err(|_| *lock(&self.resting_until) = Some(Instant::now() + REST))
    }

    fn write_in_order(&self, fillings: &[Filling]) -> io::Result<()> {
        let size_bytes = fillings.iter().map(|filling| filling.stored.len()).sum();
        self.evict_unsealed(size_bytes);
        let data = Vec::from_iter(fillings.iter().map(|it| (it.slot, it.stored.to_vec())));
        let write =
            move |files: &Files| files.write(data.iter().map(|(slot, it)| (*slot, &it[..])));
        let records: Vec<_> =
            fillings.iter().map(|one| (one.slot, one.record.encode(one.slot))).collect();
        (self.precedence.store_last(size_bytes, || self.change(write)))
            .inspect_err(|_| lock(&self.slots).note_failure(fillings.iter().map(|it| it.slot)))?;
        // Either copy is enough, or a bad block in one would rest the disk for each slot that it covers.
        let [main, mirror] = [Table::Main, Table::Mirror].map(|table| {
            self.write_records(table, &records).inspect_err(|it| self.warn_of_table(table, it))
        });
        main.or(mirror)
    }

    fn warn_of_table(&self, table: Table, error: &io::Error) {
        let warn = || tracing::warn!(?table, %error, "cannot write one copy of a disk's table");
        self.table_warning.call_once(warn);
    }

    fn write_records(&self, table: Table, records: &[(u32, Vec<u8>)]) -> io::Result<()> {
        let records = records.to_vec();
        self.change(move |files| files.write_records(table, &records))
    }

    pub(super) fn change(
        &self,
        change: impl FnOnce(&Files) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let files = self.files.clone();
        self.gate.change(move || change(&files))
    }

    /// Writes a slot's record again in each copy of the table that has lost it.
    pub(super) fn refresh_record(&self, slot: u32, record: &Record) {
        let right = record.encode(slot);
        for table in [Table::Main, Table::Mirror] {
            let files = self.files.clone();
            let read = move || Ok(files.read_records(table, slot..slot + 1));
            if let Ok(found) = self.gate.read(Place::Tables, read)
                && !found.into_iter().flatten().any(|bytes| bytes[..] == right)
                && let Err(error) = self.write_records(table, &[(slot, right.clone())])
            {
                self.warn_of_table(table, &error);
            }
        }
    }

    /// The only way to free a slot that could ever be read.
    pub(super) fn erase(&self, slots: &[u32], _: DeletePermit) -> io::Result<()> {
        self.free(slots)
    }

    /// Frees slots: first the records, so that none ever names a slot that holds something else.
    fn free(&self, slots: &[u32]) -> io::Result<()> {
        if slots.is_empty() {
            return Ok(());
        }
        let blanks: Vec<_> = slots.iter().map(|&slot| (slot, vec![0; RECORD_BYTES])).collect();
        let blank = |table| self.gate.write(|| self.write_records(table, &blanks));
        (blank(Table::Mirror).and_then(|()| blank(Table::Main)))
            .inspect_err(|_| lock(&self.stranded).extend(slots))?;
        // Blocks that the file system will not take back are still reused by the next segment.
        for &slot in slots {
            self.precedence.give_way();
            let _ = self.change(move |files| files.punch(slot));
        }
        let mut all = lock(&self.slots);
        let end = all.end();
        all.give_back(slots);
        let last = all.end()..end;
        let _ = self.change(move |files| files.cut_off(last));
        Ok(())
    }

    pub(super) fn erase_stranded(&self) {
        let slots = std::mem::take(&mut *lock(&self.stranded));
        let _ = self.free(&slots);
    }

    /// Reads a whole slot, letting proofs go first.
    pub(super) fn read(self: &Arc<Self>, slot: u32) -> io::Result<Vec<u8>> {
        let disk = self.clone();
        let read = move |from, bytes: &mut [u8]| disk.files.read(slot, from, bytes);
        self.read_last(Place::Slot(slot), self.layout.stored_bytes(), read)
    }

    /// The same for so many bytes of any place. `read` fills a piece, from the offset that it is given.
    pub(super) fn read_last(
        &self,
        place: Place,
        size_bytes: usize,
        read: impl Fn(usize, &mut [u8]) -> io::Result<()> + Clone + Send + 'static,
    ) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; size_bytes];
        let read = |piece: Range<usize>| {
            let (read, mut lent) = (read.clone(), std::mem::take(&mut bytes));
            let read = move || read(piece.start, &mut lent[piece]).map(|()| lent);
            self.gate.read(place.clone(), read).map(|filled| bytes = filled)
        };
        self.precedence.go_last(size_bytes, read).map(|()| bytes)
    }

    /// Reads one block and its path. Other work waits for it if it is `urgent`.
    pub(super) fn read_block(
        &self,
        slot: u32,
        part: Range<usize>,
        urgent: bool,
    ) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; part.len()];
        self.read_first(urgent, || self.files.read(slot, part.start, &mut bytes)).map(|()| bytes)
    }
}

/// Whether a read failed because the shelf does not reach that far.
fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof)
}
