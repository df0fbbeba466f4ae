//! Times kernels in turn, in short bursts, so that they meet the same noise:
//!
//!     cargo run --release -p seal --example bursts -- SECONDS THREADS vaes:1:0 ifma:16:16 ...
//!
//! Each trial is a kernel, a segment size in MiB, and how many segments to seal, or 0 to unseal.

use std::error::Error;
use std::time::{Duration, Instant};

use seal::{Binding, Job, Kernel, Key, Params};

/// How many times the kernel asks whether to go on, in one turn. It asks every 1,024 steps.
const BURSTS: usize = 4;

struct Trial {
    kernel: Kernel,
    params: Params,
    segments: usize,
    bytes: Vec<u8>,
    step_ns: Vec<f64>,
}

impl Trial {
    fn parse(text: &str) -> Option<Self> {
        let [kernel, mib, segments] = text.split(':').collect::<Vec<_>>()[..] else { return None };
        let (mib, segments): (usize, usize) = (mib.parse().ok()?, segments.parse().ok()?);
        let mut bytes = vec![0; segments.max(1) * (mib << 20)];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        Some(Self {
            kernel: *Kernel::available().iter().find(|it| it.name() == kernel)?,
            params: Params::new(mib << 20, (24 / mib.max(1)).max(2) as u32).ok()?,
            segments,
            bytes,
            step_ns: Vec::new(),
        })
    }

    fn take_a_turn(&mut self) {
        let binding =
            Binding { node: [0; 32], sector: 0, replica: 0, segment: 0, data_root: [0; 32] };
        let key = Key::derive(&self.params, &binding);
        let mut times = Vec::new();
        let steps = if self.segments == 0 {
            times.push(Instant::now());
            self.kernel.unseal(&self.params, &key, &mut self.bytes).ok();
            times.push(Instant::now());
            self.params.steps()
        } else {
            let segments = self.bytes.chunks_mut(self.params.segment_bytes());
            let mut jobs: Vec<_> = segments.map(|segment| Job { key, segment }).collect();
            let mut sealing = self.kernel.begin(&self.params, &mut jobs).expect("whole segments");
            // The first stride also transposes the lanes.
            sealing.stride();
            times.push(Instant::now());
            while times.len() <= BURSTS {
                sealing.stride();
                times.push(Instant::now());
            }
            seal::STRIDE
        };
        let bursts = times.windows(2).map(|pair| (pair[1] - pair[0]).as_nanos() as f64);
        self.step_ns.extend(bursts.map(|burst_ns| burst_ns / steps as f64));
    }
}

fn run(names: &[String], time: Duration) -> Vec<Option<Trial>> {
    let mut trials: Vec<_> = names.iter().map(|name| Trial::parse(name)).collect();
    let started = Instant::now();
    while started.elapsed() < time {
        trials.iter_mut().flatten().for_each(Trial::take_a_turn);
    }
    trials
}

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [seconds, threads, names @ ..] = &args[..] else { return Err("too few arguments".into()) };
    let (time, threads) = (Duration::from_secs(seconds.parse()?), threads.parse()?);
    let runs: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(|| run(names, time))).collect();
        threads.into_iter().filter_map(|thread| thread.join().ok()).collect()
    });
    for (index, name) in names.iter().enumerate() {
        let trials = runs.iter().filter_map(|trials| trials[index].as_ref());
        let mut step_ns: Vec<_> = trials.flat_map(|trial| trial.step_ns.iter().copied()).collect();
        step_ns.sort_by(f64::total_cmp);
        if let Some(best) = step_ns.first() {
            let mean = step_ns.iter().sum::<f64>() / step_ns.len() as f64;
            println!("{name:12} best {best:8.1}, mean {mean:8.1} ns a step");
        }
    }
    Ok(())
}
