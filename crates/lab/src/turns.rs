//! How many files are worked on at once. A large one keeps a core or the link busy, so a few are
//! enough. A small one mostly waits for round trips, so between regions it takes hundreds.

use tokio::sync::{Semaphore, SemaphorePermit};

/// A file counts once for each so many bytes, up to [`SMALL_PER_LARGE`] times.
const SMALL_BYTES: u64 = 64 << 10;
pub(super) const SMALL_PER_LARGE: usize = 32;
/// What is safe if the limit on open files cannot be raised.
const FEW_OPEN_FILES: u64 = 256;

pub(super) struct Turns(Semaphore);

impl Turns {
    pub(super) fn new(large_at_once: usize) -> Self {
        Self(Semaphore::new(large_at_once * SMALL_PER_LARGE))
    }

    pub(super) async fn take(&self, size_bytes: u64) -> SemaphorePermit<'_> {
        let weight = size_bytes.div_ceil(SMALL_BYTES).clamp(1, SMALL_PER_LARGE as u64);
        self.0.acquire_many(weight as u32).await.expect("it is never closed")
    }
}

/// As many of `wanted` transfers as the limit on open files allows. Each has a connection, a
/// file and its folder, and may open another for a check.
pub(super) fn within_open_files(wanted: usize) -> usize {
    let open_files = daemon::raise_open_files_limit().unwrap_or(FEW_OPEN_FILES);
    (open_files / 5).clamp(1, wanted as u64) as usize
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::task::unconstrained;

    use super::*;

    #[test]
    fn many_small_files_have_a_turn_at_once_and_few_large_ones() {
        for (size_bytes, at_once) in [(0, 256), (16 << 10, 256), (1 << 20, 16), (u64::MAX, 8)] {
            let turns = Turns::new(8);
            let taken = std::iter::from_fn(|| unconstrained(turns.take(size_bytes)).now_or_never());
            assert_eq!(Vec::from_iter(taken).len(), at_once);
        }
    }
}
