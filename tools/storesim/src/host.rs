//! Makes the process's randomness and wall clock follow from the seed.
//!
//! Keys, hash maps' orders and the branch that `select!` tries first all come from the C library's
//! `getrandom`. Defining that here takes its place for the whole program, with no change to the product.
#![allow(unsafe_code, reason = "it stands in for two functions of the C library")]

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use daemon::lock;
use libc::{c_int, c_uint, c_void, clockid_t, timespec};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::Millis;

/// When every run begins, in milliseconds since 1970.
pub(crate) const EPOCH_MS: u64 = 1_800_000_000_000;
/// How long a disk takes to start on something, and again to report it.
const DISK_DELAY: Duration = Duration::from_millis(3);

static RANDOM: LazyLock<Mutex<StdRng>> = LazyLock::new(|| Mutex::new(StdRng::seed_from_u64(0)));
static NOW: AtomicU64 = AtomicU64::new(0);

/// Comes first in a run, on the thread that runs it.
pub(crate) fn take_over(seed: u64) {
    *lock(&RANDOM) = StdRng::seed_from_u64(seed);
    daemon::simulate_blocking(DISK_DELAY);
    // A runtime would otherwise swallow a task's panic.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(101);
    }));
}

pub(crate) fn now() -> Millis {
    NOW.load(Ordering::Relaxed)
}

pub(crate) fn advance(by: Millis) {
    NOW.fetch_add(by, Ordering::Relaxed);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, size: usize, _flags: c_uint) -> isize {
    let mut bytes = vec![0; size];
    lock(&RANDOM).fill_bytes(&mut bytes);
    if size > 0 {
        // SAFETY: the caller gives room for so many bytes.
        unsafe { buffer.cast::<u8>().copy_from_nonoverlapping(bytes.as_ptr(), size) };
    }
    size.cast_signed()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    if clock != libc::CLOCK_REALTIME {
        // SAFETY: these are the caller's arguments to the same call.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, time) } as c_int;
    }
    let ms = (EPOCH_MS + now()).cast_signed();
    // SAFETY: the caller gives room for a time.
    unsafe { time.write(timespec { tv_sec: ms / 1000, tv_nsec: ms % 1000 * 1_000_000 }) };
    0
}
