//! Dividing a machine among the nodes that share it, and waiting for their first pads.

use std::num::NonZeroUsize;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Result;
use client::Network;
use daemon::words::span;
use futures::future::try_join_all;
use protocol::calls::tails::TailsOf;
use protocol::{PadState, Profile, PublicKey};
use seal::{Calibration, Kernel};
use tokio::time::{Instant, sleep};

use super::START_TIMEOUT;
use crate::output::{count, note};

/// How long a seal is watched to estimate how long all of it takes.
const SAMPLE_TIME: Duration = Duration::from_millis(40);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Progress is reported every so often, and less often as the wait goes on.
const FIRST_REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// One node's part of its machine.
pub(super) struct Share {
    pub(super) seal_threads: NonZeroUsize,
    /// A node works out its pads from its threads, and so needs a limit only if it has less than a
    /// whole core for each thread.
    pub(super) pads: Option<u32>,
}

impl Share {
    pub(super) fn of(profile: &Profile, cores: NonZeroUsize, nodes: usize) -> Self {
        match NonZeroUsize::new(cores.get() / nodes) {
            Some(seal_threads) => Self { seal_threads, pads: None },
            None => {
                let time = (profile.window() / 4).mul_f64(cores.get() as f64 / nodes as f64);
                let segments = segments_sealed_in(profile, time);
                // As a node does, this leaves a quarter of the time for repairs.
                let pads = (segments - segments / 4).max(1);
                Self { seal_threads: NonZeroUsize::MIN, pads: Some(pads) }
            }
        }
    }
}

/// How many segments one of this machine's cores can seal in this time, up to twice `max_pads`.
fn segments_sealed_in(profile: &Profile, time: Duration) -> u32 {
    static ONE_SEAL: OnceLock<Duration> = OnceLock::new();
    let measure = || Calibration::one_seal(Kernel::fastest(), &profile.seal, SAMPLE_TIME);
    // The quickest sample is the one that other programs disturbed least.
    let one_seal = ONE_SEAL.get_or_init(|| measure().min(measure()).min(measure()));
    let seals = time.div_duration_f64(*one_seal);
    let fits = |segments: &u32| seal::wait_in_seals(*segments as usize) <= seals;
    (1..=2 * profile.max_pads).take_while(fits).last().unwrap_or(0)
}

/// How much longer than [`START_TIMEOUT`] a start may take. Pads need a quarter of a window at most.
pub(super) fn extra_time(profile: &Profile) -> Duration {
    if profile.max_pads == 0 { Duration::ZERO } else { profile.window() / 2 }
}

/// Waits until verifiers have checked at least one pad of each node, and reports progress.
pub(super) async fn wait_for_first(network: &Network, nodes: &[PublicKey]) -> Result<()> {
    if network.genesis().profile.max_pads == 0 {
        return Ok(());
    }
    let began = Instant::now();
    let mut next_report = began;
    loop {
        let checked = try_join_all(nodes.iter().map(|node| checked_pads(network, *node))).await?;
        let ready = checked.iter().filter(|pads| **pads > 0).count();
        let is_done = ready == nodes.len();
        if is_done || Instant::now() >= next_report {
            note(format_args!(
                "sealing pads: {ready} of {} ready, with {} in all, after {}",
                count(nodes.len() as u64, "node"),
                count(checked.iter().sum(), "pad"),
                span(began.elapsed())
            ));
            next_report = Instant::now() + FIRST_REPORT_INTERVAL + began.elapsed() / 8;
        }
        if is_done {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn checked_pads(network: &Network, node: PublicKey) -> Result<u64> {
    let tails = network.ask(&TailsOf { node, known: None }, START_TIMEOUT).await?;
    Ok(tails.pads.iter().filter(|pad| pad.state != PadState::Unchecked).count() as u64)
}
