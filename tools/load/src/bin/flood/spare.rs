//! The sealing rate that the everyday work leaves over.
//!
//! A devnet's nodes share this machine's cores, so it is the machine that is measured: what all its
//! cores seal together, times the share of them that the undisturbed traffic leaves idle.

use std::num::NonZeroUsize;
use std::time::Instant;

use anyhow::{Context, Result};
use load::standard::cpu_s;
use rig::Rig;
use seal::{Binding, Job, Key, Params};

/// Those that this process may use.
fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// Seals a full batch on every core at once. Do it before the network starts.
pub(crate) fn all_cores_mb_s(params: &Params) -> Result<f64> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..cores()).map(|_| scope.spawn(|| one_core_mb_s(params))).collect();
        threads.into_iter().map(|thread| thread.join().expect("sealing does not panic")).sum()
    })
}

fn one_core_mb_s(params: &Params) -> Result<f64> {
    let mut bytes = vec![1; seal::lanes() * params.segment_bytes()];
    let job = |(segment, index)| {
        let binding =
            Binding { node: [0; 32], sector: 0, replica: 0, segment: index, data_root: [0; 32] };
        Job { key: Key::derive(params, &binding), segment }
    };
    let mut jobs: Vec<_> = bytes.chunks_mut(params.segment_bytes()).zip(0..).map(job).collect();
    let started = Instant::now();
    seal::seal_many(params, &mut jobs)?;
    Ok(bytes.len() as f64 / 1e6 / started.elapsed().as_secs_f64())
}

/// How much of the cores the network and its traffic have used. Other programs do not count, since
/// they would lengthen the stated time.
#[derive(Clone, Copy)]
pub(crate) struct CoreTime {
    at: Instant,
    used_s: f64,
}

impl CoreTime {
    pub(crate) fn now(rig: &Rig) -> Result<Self> {
        let (_, own_s) = rig::cpu_time("/proc/self").context("only Linux tells CPU time")?;
        Ok(Self { at: Instant::now(), used_s: own_s + cpu_s(&rig.processes()) })
    }

    /// No process may have ended in between.
    pub(crate) fn idle_share_since(self, earlier: Self) -> f64 {
        let all_s = cores() as f64 * (self.at - earlier.at).as_secs_f64();
        1.0 - (self.used_s - earlier.used_s) / all_s
    }
}
