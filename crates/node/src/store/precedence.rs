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

/// The reads that one disk has in hand.
#[derive(Debug, Default)]
pub(super) struct Precedence {
    reads: Mutex<Reads>,
    eased: Condvar,
}

#[derive(Debug, Default)]
struct Reads {
    urgent: usize,
    bulk: usize,
}

impl Precedence {
    /// Holds back other work while `read` runs.
    pub(super) fn go_first<T>(&self, read: impl FnOnce() -> T) -> T {
        lock(&self.reads).urgent += 1;
        let outcome = read();
        lock(&self.reads).urgent -= 1;
        self.eased.notify_all();
        outcome
    }

    /// Reads a whole segment, with few others, giving way to proofs before each piece.
    pub(super) fn go_last(
        &self,
        size_bytes: usize,
        read: impl FnMut(Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        let reads = self.eased.wait_while(lock(&self.reads), |reads| reads.bulk >= BULK_READS);
        reads.unwrap_or_else(PoisonError::into_inner).bulk += 1;
        let outcome = self.in_pieces(size_bytes, read);
        lock(&self.reads).bulk -= 1;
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
        let is_busy = |reads: &mut Reads| reads.urgent > 0;
        drop(self.eased.wait_timeout_while(lock(&self.reads), patience, is_busy));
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
    fn a_slow_disk_is_read_in_small_pieces_and_a_proof_comes_between_them() {
        let (disk, began, mut pieces) = (Precedence::default(), Instant::now(), Vec::new());
        let read = |piece| {
            std::thread::sleep(QUICK_PIECE);
            lock(&disk.reads).urgent = 1;
            pieces.push((piece, began.elapsed() >= LONGEST_WAIT));
            Ok(())
        };
        let [one, two] = [FIRST_PIECE_BYTES, 2 * FIRST_PIECE_BYTES];
        disk.go_last(two + 5, read).unwrap();
        assert_eq!(pieces[1..], [(one..two, true), (two..two + 5, true)]);
    }
}
