//! `lanternvault calibrate`: this machine against a profile.

use std::fmt;
use std::time::Duration;

use seal::{Calibration, Kernel};
use serde::Serialize;

use crate::options::find_profile;
use crate::output::Output;

/// How long a seal is watched for, unless it is to be timed whole.
const PATIENCE: Duration = Duration::from_secs(4);
const HUGE_PAGE_BYTES: usize = 2 << 20;

#[derive(clap::Args)]
pub(crate) struct Calibrate {
    /// `rig`, `production` or a profile file.
    #[arg(long, default_value = "rig")]
    profile: String,
    /// Seal with this kernel instead of the fastest: plain, adx, vaes or ifma (AVX-512)
    #[arg(long, value_parser = kernel_named)]
    kernel: Option<Kernel>,
    /// Time whole seals, which may take minutes, instead of their first four seconds
    // It gives a measured time in place of an estimate. Off by default, since it may take minutes.
    // Use it for figures that you will publish or choose a seal by. The gain in accuracy was not
    // measured. No journal entry discusses it, but journal/seal-segment-size.md has figures that
    // were taken with it.
    #[arg(long)]
    full: bool,
}

#[derive(Serialize)]
struct Report {
    profile: String,
    kernel: &'static str,
    seal_s: f64,
    lanes: usize,
    lanes_s: f64,
    seal_mb_s_per_core: f64,
    seal_memory_ratio: Option<f64>,
    decode_ms: f64,
    root_us: f64,
    attack_s: f64,
    deadline_s: f64,
}

impl Calibrate {
    pub(crate) fn run(self, out: Output) -> anyhow::Result<()> {
        let profile = find_profile(&self.profile)?;
        let kernel = self.kernel.unwrap_or_else(Kernel::fastest);
        let patience = if self.full { Duration::MAX } else { PATIENCE };
        if profile.segment_bytes() < HUGE_PAGE_BYTES {
            // Otherwise the memory figure would count whole huge pages against a smaller segment.
            _ = rustix::thread::disable_transparent_huge_pages(true);
        }
        let measured = Calibration::measure(kernel, &profile.seal, patience);
        let batch_mb = (kernel.lanes() * profile.segment_bytes()) as f64 / 1e6;
        let report = Report {
            kernel: kernel.name(),
            seal_s: measured.seal.as_secs_f64(),
            lanes: kernel.lanes(),
            lanes_s: measured.full_batch.as_secs_f64(),
            seal_mb_s_per_core: batch_mb / measured.full_batch.as_secs_f64(),
            seal_memory_ratio: measured.memory_ratio,
            decode_ms: measured.unseal.as_secs_f64() * 1e3,
            root_us: measured.root.as_secs_f64() * 1e6,
            attack_s: measured.attack.as_secs_f64(),
            deadline_s: profile.deadline().as_secs_f64(),
            profile: profile.name,
        };
        out.show(&report, &report)
    }
}

fn kernel_named(name: &str) -> Result<Kernel, String> {
    let available = Kernel::available();
    let kernel = available.iter().find(|kernel| kernel.name() == name);
    kernel.copied().ok_or_else(|| format!("this processor can run only {available:?}"))
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            profile, kernel, seal_s, lanes, lanes_s, decode_ms, attack_s, deadline_s, ..
        } = self;
        writeln!(out, "profile {profile}, kernel {kernel}, one core")?;
        writeln!(out, "one seal     {seal_s:.2} s")?;
        writeln!(
            out,
            "in bulk      {:.2} MB/s ({lanes} in {lanes_s:.2} s)",
            self.seal_mb_s_per_core
        )?;
        if let Some(ratio) = self.seal_memory_ratio {
            writeln!(out, "memory       {ratio:.2} times the bytes being sealed")?;
        }
        writeln!(
            out,
            "one decode   {decode_ms:.1} ms, {:.0} times quicker",
            seal_s * 1e3 / decode_ms
        )?;
        write!(
            out,
            "best attack  {attack_s:.2} s, {:.1} deadlines of {deadline_s} s",
            attack_s / deadline_s
        )
    }
}
