//! Work that would hold up an async thread.

use std::cell::Cell;
use std::time::Duration;

thread_local! {
    static SIMULATED_DELAY: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Runs disk work or a decode where it holds up no calls. It finishes even if this is dropped.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let task = match SIMULATED_DELAY.get() {
        None => tokio::task::spawn_blocking(work),
        Some(delay) => tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            let done = work();
            tokio::time::sleep(delay).await;
            done
        }),
    };
    match task.await.map_err(|error| error.try_into_panic()) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_shutting_down)) => std::future::pending().await,
    }
}

/// For a simulation on virtual time, which must have no other thread: from now on this thread does
/// its own [`blocking`] work, with this delay before and after.
pub fn simulate_blocking(delay: Duration) {
    SIMULATED_DELAY.set(Some(delay));
}

/// Whether this thread has called [`simulate_blocking`].
pub fn is_simulated() -> bool {
    SIMULATED_DELAY.get().is_some()
}
