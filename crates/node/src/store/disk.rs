//! One disk: its room, and the order in which it is written.

use std::io;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use daemon::{DataDir, lock};
use proof::Layout;

use super::files::Files;
use super::precedence::Precedence;
use super::record::{RECORD_BYTES, Record};
use super::slots::Slots;

/// Left to the file system, so that the table and the deletions that free room can be written.
const SLACK_BYTES: u64 = 16 << 20;
/// How long a disk takes nothing new after a write has failed.
const REST: Duration = Duration::from_secs(30);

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

#[derive(Debug)]
pub(super) struct Disk {
    files: Files,
    layout: Layout,
    capacity_segments: u64,
    /// The part of the capacity that pads and masked batches take.
    set_aside_segments: AtomicU64,
    slots: Mutex<Slots>,
    /// Slots that hold nothing, and whose records could not be erased. They stay out of use until
    /// they are, since a record must never name a slot that holds something else.
    stranded: Mutex<Vec<u32>>,
    resting_until: Mutex<Option<Instant>>,
    precedence: Precedence,
}

impl Disk {
    /// Every slot of the table counts as used until [`Self::load`] has seen it.
    pub(super) fn open(folder: DataDir, layout: Layout, capacity: u64) -> io::Result<Self> {
        let files = Files::open(folder, layout.stored_bytes())?;
        Ok(Self {
            slots: Mutex::new(Slots::new(files.table_slots()?)),
            files,
            layout,
            capacity_segments: capacity,
            set_aside_segments: AtomicU64::new(0),
            stranded: Mutex::default(),
            resting_until: Mutex::default(),
            precedence: Precedence::default(),
        })
    }

    /// Reads the table, and none of the data.
    pub(super) fn load(&self, mut found: impl FnMut(u32, Record)) -> io::Result<()> {
        let mut blank = Vec::new();
        for (slot, bytes) in (0..self.files.table_slots()?).zip(self.files.records()) {
            match Record::decode(&bytes?, slot) {
                Some(record) => found(slot, record),
                None => blank.push(slot),
            }
        }
        lock(&self.slots).give_back(&blank);
        Ok(())
    }

    pub(super) fn check_attached(&self) -> io::Result<()> {
        self.files.check_attached()
    }

    pub(super) fn is_resting(&self) -> bool {
        lock(&self.resting_until).is_some_and(|until| Instant::now() < until)
    }

    pub(super) fn space(&self) -> Space {
        let set_aside = self.set_aside_segments.load(Ordering::Relaxed);
        let free_segments = if self.is_resting() { 0 } else { self.room_beside(set_aside) };
        Space { used_segments: lock(&self.slots).used(), free_segments }
    }

    /// How many more segments fit, if room for so many is kept for something else.
    pub(super) fn room_beside(&self, kept_segments: u64) -> u64 {
        let available_bytes = self.files.available_bytes().unwrap_or(0).saturating_sub(SLACK_BYTES);
        let fit = available_bytes / self.layout.stored_bytes() as u64;
        let taken = lock(&self.slots).used() + kept_segments;
        self.capacity_segments.saturating_sub(taken).min(fit)
    }

    pub(super) fn set_aside(&self, segments: u64) {
        self.set_aside_segments.store(segments, Ordering::Relaxed);
    }

    /// Holds back other work on the disk while `read` runs, if it is `urgent`.
    pub(super) fn read_first<T>(&self, urgent: bool, read: impl FnOnce() -> T) -> T {
        if urgent { self.precedence.go_first(read) } else { read() }
    }

    /// Runs a write of so many bytes to some other file, letting proofs go first.
    pub(super) fn write_last<T>(&self, size_bytes: usize, write: impl FnOnce() -> T) -> T {
        self.precedence.write_last(size_bytes, write)
    }

    /// Sets aside up to `wanted` slots.
    pub(super) fn take_slots(&self, wanted: usize) -> Vec<u32> {
        let mut slots = lock(&self.slots);
        let allowed = self.capacity_segments.saturating_sub(slots.used());
        (0..allowed).take(wanted).map_while(|_| slots.take()).collect()
    }

    /// Fills slots that were set aside: first the data, and only when that is durable the records.
    pub(super) fn fill(&self, fillings: &[Filling]) -> io::Result<()> {
        self.write(fillings).inspect_err(|_| {
            // After a failed sync a record may be in the page cache alone, where a restart would
            // find it and take it for durable.
            let _ = self.erase(&fillings.iter().map(|filling| filling.slot).collect::<Vec<_>>());
        })
    }

    /// Writes a segment over its own damaged self. A crash leaves every sound byte as it was.
    pub(super) fn mend(&self, filling: Filling) -> io::Result<()> {
        self.write(&[filling])
    }

    fn write(&self, fillings: &[Filling]) -> io::Result<()> {
        self.precedence.give_way();
        let data = fillings.iter().map(|filling| (filling.slot, filling.stored));
        let records = fillings.iter().map(|one| (one.slot, one.record.encode(one.slot)));
        (self.files.write(data).and_then(|()| self.files.write_records(records)))
            .inspect_err(|_| *lock(&self.resting_until) = Some(Instant::now() + REST))
    }

    /// Writes a slot's record again if the table has lost it.
    pub(super) fn refresh_record(&self, slot: u32, record: &Record) -> io::Result<()> {
        let found = self.files.read_record(slot).ok().and_then(|it| Record::decode(&it, slot));
        if found == Some(*record) {
            return Ok(());
        }
        self.files.write_records([(slot, record.encode(slot))])
    }

    /// Frees slots: first the records, so that none ever names a slot that holds something else.
    pub(super) fn erase(&self, slots: &[u32]) -> io::Result<()> {
        self.files
            .write_records(slots.iter().map(|&slot| (slot, vec![0; RECORD_BYTES])))
            .inspect_err(|_| lock(&self.stranded).extend(slots))?;
        // Blocks that the file system will not take back are still reused by the next segment.
        for &slot in slots {
            self.precedence.give_way();
            let _ = self.files.punch(slot);
        }
        let mut all = lock(&self.slots);
        let end = all.end();
        all.give_back(slots);
        let _ = self.files.cut_off(all.end()..end);
        Ok(())
    }

    pub(super) fn erase_stranded(&self) {
        let slots = std::mem::take(&mut *lock(&self.stranded));
        if !slots.is_empty() {
            let _ = self.erase(&slots);
        }
    }

    /// Reads a whole slot, letting proofs go first.
    pub(super) fn read(&self, slot: u32) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.layout.stored_bytes()];
        let size_bytes = bytes.len();
        let read = |piece: Range<usize>| self.files.read(slot, piece.start, &mut bytes[piece]);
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
