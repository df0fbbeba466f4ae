//! Waiting for the nodes' first pads.

use std::time::Duration;

use anyhow::Result;
use client::Network;
use daemon::words::span;
use futures::future::try_join_all;
use protocol::calls::tails::TailsOf;
use protocol::{PadState, Profile, PublicKey};
use tokio::time::{Instant, sleep};

use super::START_TIMEOUT;
use crate::output::{count, note};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Progress is reported every so often, and less often as the wait goes on.
const FIRST_REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// How much longer than [`START_TIMEOUT`] a start may take. Pads need a quarter of a window at most.
pub(super) fn extra_time(profile: &Profile) -> Duration {
    profile.window() / 2
}

/// Waits until verifiers have checked at least one pad of each node, and reports progress.
pub(super) async fn wait_for_first(network: &Network, nodes: &[PublicKey]) -> Result<()> {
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
