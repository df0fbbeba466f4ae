//! What befalls a verifier.

use std::fs::{self, File};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rig::Process;
use rustix::fs::{Advice, fadvise};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::time::sleep;

/// The shares of one core that a starved verifier gets, in turn. Mild hunger is the harder to notice.
const RATIONS: [f64; 4] = [1.0, 0.5, 0.2, 0.05];
/// The period over which Linux throttles a container.
const THROTTLE_PERIOD: Duration = Duration::from_millis(100);

/// Kills it, and drops its checkpoint from the page cache as a reboot would.
pub(super) async fn crash(verifier: &Process) -> Result<()> {
    verifier.kill().await;
    for entry in fs::read_dir(&verifier.data_dir)? {
        fadvise(File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}

pub(super) async fn lose_disk(verifier: &Process) -> Result<()> {
    verifier.kill().await;
    verifier.lose_ledger();
    Ok(())
}

/// Confines it to one core, and lets it run there for less and less of the time.
pub(super) async fn starve(verifier: &Process, seat: usize, span: Duration) -> Result<()> {
    let (all, mut one) = (sched_getaffinity(None)?, CpuSet::new());
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core));
    one.set(cores.cycle().nth(seat).context("no cores")?);
    confine(verifier, &one)?;
    for share in RATIONS {
        let until = Instant::now() + span / RATIONS.len() as u32;
        while Instant::now() < until {
            sleep(THROTTLE_PERIOD.mul_f64(share)).await;
            if share < 1.0 {
                verifier.pause();
                sleep(THROTTLE_PERIOD.mul_f64(1.0 - share)).await;
                verifier.resume();
            }
        }
    }
    confine(verifier, &all)
}

fn confine(verifier: &Process, cores: &CpuSet) -> Result<()> {
    let pid = verifier.pid().context("the verifier has died")?;
    for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
        let thread = Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
        let _may_have_ended = sched_setaffinity(thread, cores);
    }
    Ok(())
}
