//! Measuring one core of this machine against a seal's parameters.

use std::hint::black_box;
use std::time::{Duration, Instant};

use crate::sealing::STRIDE;
use crate::{Binding, Job, Kernel, Key, Params, RECORD_STEP};

/// How long the quick things are timed for.
const BRIEF: Duration = Duration::from_secs(1);

/// Short enough that some bursts run undisturbed even on a busy machine.
const ROOTS_IN_A_BURST: u32 = 50;

/// What was measured. Honest work is timed as it comes, and the attacker's at its quickest.
#[derive(Clone, Copy, Debug)]
pub struct Calibration {
    /// One segment, alone.
    pub seal: Duration,
    /// As many segments at once as the kernel has lanes.
    pub full_batch: Duration,
    /// Unsealing one segment.
    pub unseal: Duration,
    /// One square root, by the fastest kernel and not the chosen one.
    pub root: Duration,
    /// The best attack known, at that speed or at [`RECORD_STEP`], whichever is quicker.
    pub attack: Duration,
    /// The most memory held while sealing, for each byte being sealed. Only Linux tells.
    pub memory_ratio: Option<f64>,
}

impl Calibration {
    /// Estimates only how long one seal takes, from as much of one as fits in `patience`.
    pub fn one_seal(kernel: Kernel, params: &Params, patience: Duration) -> Duration {
        time_seal(kernel, params, 1, patience).0
    }

    /// Measures on the calling thread. A seal that outlasts `patience` is abandoned, and its time
    /// is worked out from how far it came.
    pub fn measure(kernel: Kernel, params: &Params, patience: Duration) -> Self {
        let baseline_bytes = resident_bytes();
        let seal = |segments: usize| {
            let (time, peak_bytes) = time_seal(kernel, params, segments, patience);
            let grown_bytes =
                peak_bytes.zip(baseline_bytes).map(|(peak, base)| peak.saturating_sub(base));
            (
                time,
                grown_bytes.map(|bytes| bytes as f64 / (segments * params.segment_bytes()) as f64),
            )
        };
        let alone = seal(1);
        let batch = if kernel.lanes() == 1 { alone } else { seal(kernel.lanes()) };
        let root = time_root();
        Self {
            seal: alone.0,
            full_batch: batch.0,
            unseal: time_unseal(kernel, params),
            root,
            attack: (2 * root).min(RECORD_STEP).mul_f64(params.attack_steps() as f64),
            memory_ratio: alone.1.zip(batch.1).map(|(alone, batch)| alone.max(batch)),
        }
    }
}

/// How long these segments take together, and the most memory seen in use meanwhile.
fn time_seal(
    kernel: Kernel,
    params: &Params,
    segments: usize,
    patience: Duration,
) -> (Duration, Option<u64>) {
    let mut bytes = vec![1; segments * params.segment_bytes()];
    let segments = bytes.chunks_mut(params.segment_bytes()).zip(0..);
    let mut jobs: Vec<_> =
        segments.map(|(segment, index)| Job { key: key(params, index), segment }).collect();

    let started = Instant::now();
    let mut sealing = kernel.begin(params, &mut jobs).expect("the segments have their length");
    // The first stride also transposes the lanes, so the others' time is not worked out from it.
    sealing.stride();
    let (first, mut strides, mut peak_bytes) = (started.elapsed(), 0, resident_bytes());
    while !sealing.is_done() && (strides == 0 || started.elapsed() < patience) {
        if strides % 16 == 0 {
            peak_bytes = peak_bytes.max(resident_bytes());
        }
        sealing.stride();
        strides += 1;
    }
    let others = params.steps().div_ceil(STRIDE) - 1;
    let scale = if sealing.is_done() { 1.0 } else { others as f64 / strides as f64 };
    (first + (started.elapsed() - first).mul_f64(scale), peak_bytes)
}

/// The median.
fn time_unseal(kernel: Kernel, params: &Params) -> Duration {
    let (key, mut segment) = (key(params, 0), vec![1; params.segment_bytes()]);
    let times = sorted_times(|| drop(black_box(kernel.unseal(params, &key, &mut segment))));
    times[times.len() / 2]
}

/// The quickest burst, each root waiting for the last.
fn time_root() -> Duration {
    let (kernel, mut x) = (Kernel::fastest(), [3; 32]);
    let times = sorted_times(|| (0..ROOTS_IN_A_BURST).for_each(|_| x = kernel.root(x)));
    times[0] / ROOTS_IN_A_BURST
}

/// At least one.
fn sorted_times(mut work: impl FnMut()) -> Vec<Duration> {
    let (mut times, started) = (Vec::new(), Instant::now());
    while times.is_empty() || started.elapsed() < BRIEF {
        let before = Instant::now();
        work();
        times.push(before.elapsed());
    }
    times.sort();
    times
}

fn key(params: &Params, segment: u32) -> Key {
    Key::derive(
        params,
        &Binding { node: [0; 32], sector: 0, replica: 0, segment, data_root: [0; 32] },
    )
}

/// The process's heap and stacks, without its code.
fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}
