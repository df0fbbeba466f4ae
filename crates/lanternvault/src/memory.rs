//! Giving the system back the memory that a gateway needed for a burst.
//!
//! The allocator tidies a thread's heap only every so many allocations, and so never once a load is over.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

const THREAD_INTERVAL: Duration = Duration::from_secs(2);
/// This also returns what was freed a moment ago, which a busy gateway must then fault in again.
const FULL_INTERVAL: Duration = Duration::from_secs(20);

/// Has each of a runtime's workers tidy its heap now and then, when it has nothing to do.
pub(crate) fn give_back_when_idle(runtime: &mut Builder) {
    thread_local!(static DUE: Cell<Instant> = Cell::new(Instant::now()));
    runtime.on_thread_park(|| {
        let now = Instant::now();
        if DUE.get() <= now {
            DUE.set(now + THREAD_INTERVAL);
            mimalloc::collect(false);
        }
    });
    std::thread::spawn(|| {
        loop {
            // A thread that has allocated nothing has no heap, and then collects nothing.
            drop(std::hint::black_box(Box::new(0_u8)));
            std::thread::sleep(FULL_INTERVAL);
            mimalloc::collect(true);
        }
    });
}
