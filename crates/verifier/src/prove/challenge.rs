//! Challenging nodes, and checking what they send.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use ledger::{Answers, Summons};
use net::Stamped;
use proof::{Claim, Layout, Opening, Seed};
use protocol::calls::node::{Challenge, Proof};
use protocol::calls::report::{GetStatus, NodeStatus};
use protocol::{Lane, RoundId};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::rounds::{Heard, Hearing};
use crate::shared::{Head, Shared};

const TRIES_PER_DEADLINE: u32 = 8;
const DIALS_AT_ONCE: usize = 128;
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Challenges all of a round's nodes at once.
pub(super) async fn hear_all(
    shared: Arc<Shared>,
    head: Arc<Head>,
    round: RoundId,
    seed: Seed,
    listen_for: Duration,
) -> Vec<Hearing> {
    let layout = head.ledger.layout();
    let summon = move || Some(head.ledger.summonses(head.ledger.round(round)?, &seed).collect());
    let summonses: Option<Vec<Summons>> = shared.workers.proofs.run(summon).await;
    let hearings =
        summonses.into_iter().flatten().map(|it| hear(shared.clone(), layout, it, listen_for));
    hearings.collect::<JoinSet<_>>().join_all().await
}

async fn hear(
    shared: Arc<Shared>,
    layout: Layout,
    summons: Summons,
    listen_for: Duration,
) -> Hearing {
    let (node, present, round) = (summons.node, summons.present, summons.challenge.round);
    let deadline = shared.network.genesis().profile.deadline();
    let left = Instant::now();
    let client = shared.network.client().reading_at_most(proof_bytes(&layout, &summons.challenge));
    let reply = call(&client, &summons, left, deadline, listen_for).await;
    let error = reply.as_ref().err().map(ToString::to_string);
    let heard = match reply {
        Ok(reply) => {
            let share = (reply.arrived - left).div_duration_f64(deadline);
            shared.metrics.proof_deadlines.observe(share);
            shared.metrics.proof_bytes.inc_by(reply.bytes.len() as u64);
            let check = move || {
                let bad = check_proof(&layout, &summons, &reply.decode().ok()?)?;
                Some(Heard::Proof { arrived: reply.arrived, bad })
            };
            shared.workers.proofs.run(check).await.unwrap_or(Heard::Nonsense)
        }
        Err(net::Error::BadReply) => Heard::Nonsense,
        Err(_) => Heard::Nothing,
    };
    if let Some(reason) = shortfall(&heard, left + deadline) {
        shared.metrics.misses.count(reason);
        // A region that is known to be down would fill the log in every slot.
        if present || heard != Heard::Nothing {
            tracing::warn!(round = round.0, node = node.0, reason, error, "a node fell short");
        }
    }
    Hearing { node, present, left, heard }
}

/// The longest that a proof can be. Thousands of nodes that sent more could fill our memory.
fn proof_bytes(layout: &Layout, challenge: &Challenge) -> usize {
    const FRAMING_BYTES: usize = 16;
    let openings = challenge.targets.iter().map(|it| Opening::size_bytes(layout, it.segments));
    FRAMING_BYTES + openings.map(|bytes| FRAMING_BYTES + bytes).sum::<usize>()
}

/// A challenge may be sent twice, so whatever fails early is tried again. The clock runs on.
async fn call(
    client: &net::Client,
    summons: &Summons,
    left: Instant,
    deadline: Duration,
    listen_for: Duration,
) -> Result<Stamped<Challenge>, net::Error> {
    let pause = deadline / TRIES_PER_DEADLINE;
    loop {
        let patience = listen_for.saturating_sub(left.elapsed());
        match client.call_stamped(&summons.peer, &summons.challenge, patience).await {
            Err(error) if error != net::Error::BadReply && left.elapsed() < listen_for => {
                sleep(pause.min(listen_for.saturating_sub(left.elapsed()))).await;
            }
            outcome => return outcome,
        }
    }
}

fn shortfall(heard: &Heard, due: Instant) -> Option<&'static str> {
    match heard {
        Heard::Nothing => Some("silent"),
        Heard::Nonsense => Some("nonsense"),
        Heard::Proof { arrived, .. } if *arrived > due => Some("late"),
        Heard::Proof { bad, .. } => (!bad.is_empty()).then_some("openings"),
    }
}

/// The places of the openings that are missing or wrong, or `None` if it answers another challenge.
pub fn check_proof(layout: &Layout, summons: &Summons, proof: &Proof) -> Option<Vec<u32>> {
    let Challenge { round, targets } = &summons.challenge;
    if proof.round != *round || proof.openings.len() != targets.len() {
        return None;
    }
    let asked = targets.iter().zip(&summons.commitments);
    let claims = proof.openings.iter().zip(asked).filter_map(|(opening, (target, commitment))| {
        let (segments, leaf) = (target.segments, target.leaf);
        Some(Claim { opening: opening.as_ref()?, commitment, segments, leaf })
    });
    let mut results = Opening::verify_all(layout, &claims.collect::<Vec<_>>()).into_iter();
    let places = (0..).zip(&proof.openings);
    let bad = places.filter(|(_, opening)| opening.is_none() || results.next() != Some(Ok(())));
    Some(bad.map(|(place, _)| place).collect())
}

/// Connects to every node ahead of its challenges, a few at a time, from before we are level.
pub(crate) async fn keep_warm(shared: Arc<Shared>) {
    loop {
        let head = shared.head();
        let status = shared.workers.answers.run(move || head?.ledger.answer(&GetStatus)).await;
        let nodes = status.map(|status| status.nodes).unwrap_or_default();
        let peers: Vec<_> =
            nodes.iter().filter(|node| node.present).map(NodeStatus::peer).collect();
        let client = shared.network.client();
        let warm = |peer| async move { drop(client.warm(&peer, Lane::Proof, DIAL_TIMEOUT).await) };
        stream::iter(peers).for_each_concurrent(DIALS_AT_ONCE, warm).await;
        sleep(DIAL_TIMEOUT).await;
    }
}
