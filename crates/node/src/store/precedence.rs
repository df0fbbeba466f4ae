//! Proofs go first on a disk.

use std::io;
use std::ops::Range;
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use daemon::lock;

/// Longer than a slot's reads take on a hard disk. After that, other work gets a turn regardless.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// What is already on its way to the disk cannot give way, so there is never much of it.
const BULK_READS: usize = 2;
/// A segment is read in pieces. They start small, and double for as long as they are this quick, so
/// a fast disk is asked few times and a slow one never keeps a proof waiting long.
const QUICK_PIECE: Duration = Duration::from_millis(20);
const FIRST_PIECE_BYTES: usize = 128 << 10;
/// No large write begins while this much is being written. A hard disk syncs it in a fifth of a second.
const BULK_WRITE_BYTES: usize = 32 << 20;
/// A write of this size costs about one seek, and a receipt is waiting for it, so it gives way to nothing.
const SMALL_WRITE_BYTES: usize = 128 << 10;

/// The work that one disk has in hand.
#[derive(Debug, Default)]
pub(super) struct Precedence {
    work: Mutex<Work>,
    eased: Condvar,
}

#[derive(Debug, Default)]
struct Work {
    urgent: usize,
    bulk: usize,
    written_bytes: usize,
    /// Those of sealed segments, which are counted apart so that no receipt waits in their line.
    stored_bytes: usize,
}

impl Precedence {
    /// Holds back other work while `read` runs.
    pub(super) fn go_first<T>(&self, read: impl FnOnce() -> T) -> T {
        lock(&self.work).urgent += 1;
        let outcome = read();
        lock(&self.work).urgent -= 1;
        self.eased.notify_all();
        outcome
    }

    /// Reads a whole segment, with few others, giving way to proofs before each piece.
    pub(super) fn go_last(
        &self,
        size_bytes: usize,
        read: impl FnMut(Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        let work = self.eased.wait_while(lock(&self.work), |work| work.bulk >= BULK_READS);
        work.unwrap_or_else(PoisonError::into_inner).bulk += 1;
        let outcome = self.in_pieces(size_bytes, read);
        lock(&self.work).bulk -= 1;
        self.eased.notify_all();
        outcome
    }

    /// Writes and syncs so many bytes, with few others, once no proof is being read.
    pub(super) fn write_last<T>(&self, size_bytes: usize, write: impl FnOnce() -> T) -> T {
        if size_bytes <= SMALL_WRITE_BYTES {
            return write();
        }
        self.write_in_turn(|work| &mut work.written_bytes, size_bytes, write)
    }

    /// The same for sealed segments. A batch of seals ends all at once, and if all of it were on its
    /// way to the disk, every other sync would wait for it.
    pub(super) fn store_last<T>(&self, size_bytes: usize, write: impl FnOnce() -> T) -> T {
        self.write_in_turn(|work| &mut work.stored_bytes, size_bytes, write)
    }

    /// Whether a large write would have to wait for others.
    pub(super) fn has_write_backlog(&self) -> bool {
        let work = lock(&self.work);
        work.written_bytes.max(work.stored_bytes) >= BULK_WRITE_BYTES
    }

    fn write_in_turn<T>(
        &self,
        count: fn(&mut Work) -> &mut usize,
        size_bytes: usize,
        write: impl FnOnce() -> T,
    ) -> T {
        let work = self.eased.wait_while(lock(&self.work), |work| *count(work) >= BULK_WRITE_BYTES);
        *count(&mut work.unwrap_or_else(PoisonError::into_inner)) += size_bytes;
        self.give_way();
        let outcome = write();
        *count(&mut lock(&self.work)) -= size_bytes;
        self.eased.notify_all();
        outcome
    }

    fn in_pieces(
        &self,
        size_bytes: usize,
        mut read: impl FnMut(Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut piece, mut patience) = (0..FIRST_PIECE_BYTES, LONGEST_WAIT);
        while piece.start < size_bytes {
            let asked = Instant::now();
            self.give_way_for(patience);
            patience = patience.saturating_sub(asked.elapsed());
            let began = Instant::now();
            read(piece.start..piece.end.min(size_bytes))?;
            let growth = if began.elapsed() < QUICK_PIECE { 2 } else { 1 };
            piece = piece.end..piece.end + growth * piece.len();
        }
        Ok(())
    }

    /// Waits until nothing is going first.
    pub(super) fn give_way(&self) {
        self.give_way_for(LONGEST_WAIT);
    }

    fn give_way_for(&self, patience: Duration) {
        let is_busy = |work: &mut Work| work.urgent > 0;
        drop(self.eased.wait_timeout_while(lock(&self.work), patience, is_busy));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_work_waits_for_a_proof_but_not_for_ever() {
        let (disk, began) = (Precedence::default(), Instant::now());
        disk.go_first(|| disk.go_last(1, |_| Ok(()))).unwrap();
        assert!(began.elapsed() >= LONGEST_WAIT);
    }

    #[test]
    fn only_two_full_batches_are_written_at_once_and_a_small_one_waits_for_neither() {
        let disk = Precedence::default();
        let written_bytes = || lock(&disk.work).written_bytes;
        let write = || {
            std::thread::sleep(QUICK_PIECE);
            disk.write_last(SMALL_WRITE_BYTES, written_bytes)
        };
        let seen = std::thread::scope(|scope| {
            let writers = [(); 32].map(|()| scope.spawn(|| disk.write_last(16 << 20, write)));
            writers.map(|writer| writer.join().unwrap())
        });
        assert!(seen.iter().all(|&bytes| bytes <= BULK_WRITE_BYTES), "{seen:?}");
        assert_eq!(written_bytes(), 0);
    }

    #[test]
    fn only_two_sealed_segments_are_written_at_once_and_a_full_batch_waits_for_neither() {
        let disk = Precedence::default();
        let write = || {
            std::thread::sleep(QUICK_PIECE);
            disk.write_last(16 << 20, || lock(&disk.work).stored_bytes)
        };
        let seen = std::thread::scope(|scope| {
            let writers = [(); 16].map(|()| scope.spawn(|| disk.store_last(16 << 20, write)));
            writers.map(|writer| writer.join().unwrap())
        });
        assert!(seen.iter().all(|bytes| (1..=BULK_WRITE_BYTES).contains(bytes)), "{seen:?}");
    }

    #[test]
    fn a_slow_disk_is_read_in_small_pieces_and_a_proof_comes_between_them() {
        let (disk, began, mut pieces) = (Precedence::default(), Instant::now(), Vec::new());
        let read = |piece| {
            std::thread::sleep(QUICK_PIECE);
            lock(&disk.work).urgent = 1;
            pieces.push((piece, began.elapsed() >= LONGEST_WAIT));
            Ok(())
        };
        let [one, two] = [FIRST_PIECE_BYTES, 2 * FIRST_PIECE_BYTES];
        disk.go_last(two + 5, read).unwrap();
        assert_eq!(pieces[1..], [(one..two, true), (two..two + 5, true)]);
    }
}
