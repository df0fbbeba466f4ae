//! Which of a disk's slots are in use.

use std::collections::BTreeSet;

/// Beyond this many, it is the disk that fails and not its slots.
const MOST_FAILED: usize = 1024;

/// The lowest free slot is taken first, so the files stay as short as they can.
#[derive(Debug)]
pub(super) struct Slots {
    holes: BTreeSet<u32>,
    end: u32,
    /// Those in which a write has failed. They may lie on a bad block, and are not taken again.
    failed: BTreeSet<u32>,
}

impl Slots {
    /// The first `end` slots, all in use.
    pub(super) fn new(end: u32) -> Self {
        Self { holes: BTreeSet::new(), end, failed: BTreeSet::new() }
    }

    /// The slot after the last that is in use.
    pub(super) fn end(&self) -> u32 {
        self.end
    }

    pub(super) fn used(&self) -> u64 {
        u64::from(self.end) - self.holes.len() as u64
    }

    pub(super) fn take(&mut self) -> Option<u32> {
        loop {
            if let Some(&slot) = self.holes.difference(&self.failed).next() {
                return self.holes.take(&slot);
            }
            self.end = self.end.checked_add(1)?;
            self.holes.insert(self.end - 1);
        }
    }

    pub(super) fn note_failure(&mut self, slots: impl Iterator<Item = u32>) {
        if self.failed.len() >= MOST_FAILED {
            self.failed.clear();
        }
        self.failed.extend(slots);
    }

    pub(super) fn has_failed(&self, slot: u32) -> bool {
        self.failed.contains(&slot)
    }

    pub(super) fn give_back(&mut self, slots: &[u32]) {
        self.holes.extend(slots);
        while self.end > 0 && self.holes.remove(&(self.end - 1)) {
            self.end -= 1;
        }
    }
}
