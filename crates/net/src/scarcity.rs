//! How short this thread is of processor time, by the kernel's account of its waits for a core.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// However busy the machine is, time costs no more than this many times its length.
const HIGHEST_PRICE: f64 = 32.0;
/// Until a thread waits for this part of the time that it runs, time costs its length.
const TOLERATED_WAIT: f64 = 0.5;
const READING_INTERVAL: Duration = Duration::from_millis(100);

thread_local! {
    static LAST: Cell<Option<Reading>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    ran_ns: u64,
    waited_ns: u64,
    price: f64,
}

/// How many times over processor time should be charged on this thread now. It rises faster than
/// the waits do, or a caller would keep the same part of the little time that is left.
pub(crate) fn price(now: Instant) -> f64 {
    let last = LAST.get();
    if let Some(last) = last.filter(|last| now < last.at + READING_INTERVAL) {
        return last.price;
    }
    let before = last.map_or((0, 0), |last| (last.ran_ns, last.waited_ns));
    let (ran_ns, waited_ns) = ran_and_waited_ns().unwrap_or(before);
    let wait =
        waited_ns.saturating_sub(before.1) as f64 / ran_ns.saturating_sub(before.0).max(1) as f64;
    let price = (wait / TOLERATED_WAIT).powi(2).clamp(1.0, HIGHEST_PRICE);
    LAST.set(Some(Reading { at: now, ran_ns, waited_ns, price }));
    price
}

/// The processor time that this thread has had.
pub(crate) fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// `None` on a kernel that keeps no such account.
fn ran_and_waited_ns() -> Option<(u64, u64)> {
    let account = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut numbers = account.split_whitespace().map(|number| number.parse().ok());
    numbers.next()?.zip(numbers.next()?)
}
