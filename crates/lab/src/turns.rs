//! How many files are worked on at once. A large one keeps a core or the link busy, so a few are
//! enough. A small one mostly waits for round trips, so between regions it takes thousands.

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

/// A file counts once for each so many bytes, up to [`SMALL_PER_LARGE`] times.
const SMALL_BYTES: u64 = 64 << 10;
pub(super) const SMALL_PER_LARGE: usize = 128;
/// What is safe if the limit on open files cannot be raised.
const FEW_OPEN_FILES: u64 = 256;
/// If no upload at all is answered for this long, the tenant probably waits for seals.
const SILENCE: Duration = Duration::from_secs(5);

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

/// When an upload was last answered. Seals take minutes and are shared by the files that wait
/// together, so then more should be sent. At a gateway that is only slow, more would just queue,
/// each with a connection and its buffers.
pub(super) struct Answers(Cell<Instant>);

impl Answers {
    pub(super) fn new() -> Self {
        Self(Cell::new(Instant::now()))
    }

    /// Waits for an upload, and calls `on_silence` if neither it nor any other is answered.
    pub(super) async fn wait_for<T>(
        &self,
        mut upload: impl Future<Output = T> + Unpin,
        on_silence: impl Fn(),
    ) -> T {
        loop {
            match timeout(SILENCE, &mut upload).await {
                Ok(answer) => {
                    self.0.set(Instant::now());
                    return answer;
                }
                Err(_) if self.0.get().elapsed() >= SILENCE => on_silence(),
                Err(_) => {}
            }
        }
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
    use futures::future::join_all;
    use tokio::task::unconstrained;
    use tokio::time::sleep;

    use super::*;

    /// How many uploads meet a silence, if they begin together and are answered at these times.
    async fn silences(answers_s: impl Iterator<Item = u64>) -> usize {
        let answers = Answers::new();
        let uploads = answers_s.map(async |after_s| {
            let (answer, was_silent) = (sleep(Duration::from_secs(after_s)), Cell::new(false));
            answers.wait_for(Box::pin(answer), || was_silent.set(true)).await;
            usize::from(was_silent.get())
        });
        join_all(uploads).await.into_iter().sum()
    }

    #[tokio::test(start_paused = true)]
    async fn more_uploads_begin_while_seals_are_awaited_and_not_at_a_gateway_that_is_only_slow() {
        assert_eq!(silences([300; 20].into_iter()).await, 20);
        assert_eq!(silences(1..60).await, 0);
    }

    #[test]
    fn many_small_files_have_a_turn_at_once_and_few_large_ones() {
        for (size_bytes, at_once) in [(0, 1024), (16 << 10, 1024), (1 << 20, 64), (u64::MAX, 8)] {
            let turns = Turns::new(8);
            let taken = std::iter::from_fn(|| unconstrained(turns.take(size_bytes)).now_or_never());
            assert_eq!(Vec::from_iter(taken).len(), at_once);
        }
    }
}
