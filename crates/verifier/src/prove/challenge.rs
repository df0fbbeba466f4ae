//! Challenging nodes, and checking what they send.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use ledger::{Answers, Summons};
use net::{Refusal, Stamped};
use proof::{Claim, Layout, Opening, Seed};
use protocol::calls::node::{Challenge, Proof, Target};
use protocol::calls::report::{GetStatus, NodeStatus};
use protocol::{NodeId, Peer, RoundId, TrafficClass};
use tokio::sync::watch;
use tokio::time::sleep;

use super::stagger::stagger;
use crate::rounds::{Heard, Hearing};
use crate::shared::{Head, Shared};

const TRIES_PER_DEADLINE: u32 = 8;
const DIALS_AT_ONCE: usize = 128;
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Hears the nodes of one round.
pub(super) struct Listener {
    shared: Arc<Shared>,
    layout: Layout,
    deadline: Duration,
    listen_for: Duration,
}

impl Listener {
    pub(super) fn new(shared: Arc<Shared>, head: &Head, listen_for: Duration) -> Arc<Self> {
        let (layout, deadline) = (head.ledger.layout(), head.ledger.profile().deadline());
        Arc::new(Self { shared, layout, deadline, listen_for })
    }

    pub(super) async fn summon(&self, head: Arc<Head>, round: RoundId, seed: Seed) -> Vec<Summons> {
        let summon =
            move || Some(head.ledger.summonses(head.ledger.round(round)?, &seed).collect());
        self.shared.workers.proofs.run(summon).await.unwrap_or_default()
    }

    pub(super) async fn read_all(self: &Arc<Self>, summonses: Vec<Summons>) -> Vec<Hearing> {
        let read = |summons: Summons| {
            let (listener, openings) = (self.clone(), summons.challenge.targets.len());
            (openings, async move { listener.read(summons.into(), Instant::now()).await })
        };
        stagger(self.deadline, summonses.into_iter().map(read).collect()).await
    }

    /// When each of these nodes replied to an empty challenge.
    pub(super) async fn call_roll(
        &self,
        head: &Head,
        round: RoundId,
        nodes: &[NodeId],
    ) -> Vec<Option<Instant>> {
        let (challenge, left) = (&Challenge { round, targets: Vec::new() }, Instant::now());
        let call = |node| async move {
            let reply = self.call(&head.ledger.peer(node), challenge, left).await;
            reply.ok().map(|reply| reply.arrived)
        };
        join_all(nodes.iter().copied().map(call)).await
    }

    async fn read(&self, summons: Arc<Summons>, left: Instant) -> Hearing {
        let reply = self.call(&summons.peer, &summons.challenge, left).await;
        if let Ok(reply) = &reply {
            let share = (reply.arrived - left).div_duration_f64(self.deadline);
            self.shared.metrics.proof_deadlines.observe(share);
            self.shared.metrics.proof_bytes.inc_by(reply.bytes.len() as u64);
        }
        let heard = self.check(summons.clone(), &reply).await;
        self.record(&summons, left, heard, reply.err())
    }

    /// What a reply shows.
    async fn check(
        &self,
        summons: Arc<Summons>,
        reply: &Result<Stamped<Challenge>, net::Error>,
    ) -> Heard {
        let (layout, arrived, awaited, bytes) = match reply {
            Ok(reply) => (self.layout, reply.arrived, reply.awaited, reply.bytes.clone()),
            Err(net::Error::BadReply) => return Heard::Nonsense,
            Err(_) => return Heard::Nothing,
        };
        let check = move || {
            let proof = codec::decode(&bytes).ok()?;
            Some(Heard::Proof { arrived, awaited, bad: check_proof(&layout, &summons, &proof)? })
        };
        self.shared.workers.proofs.run(check).await.unwrap_or(Heard::Nonsense)
    }

    /// A challenge may be sent twice, so whatever fails early is tried again. The clock runs on.
    async fn call(
        &self,
        peer: &Peer,
        challenge: &Challenge,
        left: Instant,
    ) -> Result<Stamped<Challenge>, net::Error> {
        let most_bytes = proof_bytes(&self.layout, challenge);
        let client = self.shared.network.client().reading_at_most(most_bytes);
        let patience = || self.listen_for.saturating_sub(left.elapsed());
        loop {
            match client.call_stamped(peer, challenge, patience()).await {
                Ok(reply) => return Ok(reply),
                Err(error @ (net::Error::BadReply | net::Error::Refused(Refusal::UnknownCall))) => {
                    return Err(error);
                }
                Err(error) if patience().is_zero() => return Err(error),
                Err(_) => sleep(patience().min(self.deadline / TRIES_PER_DEADLINE)).await,
            }
        }
    }

    /// Counts and logs a node that fell short.
    fn record(
        &self,
        summons: &Summons,
        left: Instant,
        heard: Heard,
        error: Option<net::Error>,
    ) -> Hearing {
        let &Summons { node, present, challenge: Challenge { round, .. }, .. } = summons;
        if let Some(reason) = shortfall(&heard, left + self.deadline) {
            self.shared.metrics.misses.count(reason);
            // A region that is known to be down would fill the log in every slot.
            if present || heard != Heard::Nothing {
                let error = error.map(|error| error.to_string());
                tracing::warn!(round = round.0, node = node.0, reason, error, "a node fell short");
            }
        }
        Hearing { node, present, left, heard }
    }
}

/// The longest that a proof can be. Thousands of nodes that sent more could fill our memory.
fn proof_bytes(layout: &Layout, challenge: &Challenge) -> usize {
    const FRAMING_BYTES: usize = 16;
    let openings = challenge.targets.iter().map(|it| it.max_opening_bytes(layout));
    FRAMING_BYTES + openings.map(|bytes| FRAMING_BYTES + bytes).sum::<usize>()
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
    let mut is_good = vec![false; targets.len()];
    let (mut places, mut sealed) = (Vec::new(), Vec::new());
    for (place, &Target { segments, leaf, masked, .. }) in targets.iter().enumerate() {
        let Some(opening) = &proof.openings[place] else { continue };
        let commitment = &summons.commitments[place];
        if let Some(tie) = summons.ties.get(&place) {
            is_good[place] = tie.verify(opening, commitment, layout, leaf).is_ok();
        } else if masked.is_some() {
            let path = opening.without_tie(segments);
            is_good[place] = path.verify(commitment, &Layout::PAGE, segments, leaf).is_ok();
        } else {
            places.push(place);
            sealed.push(Claim { opening, commitment, segments, leaf });
        }
    }
    for (place, result) in places.into_iter().zip(Opening::verify_all(layout, &sealed)) {
        is_good[place] = result.is_ok();
    }
    Some((0..).zip(is_good).filter(|(_, is_good)| !is_good).map(|(place, _)| place).collect())
}

/// Connects to every node ahead of its challenges, a few at a time, from before we are level.
pub(crate) async fn keep_warm(shared: Arc<Shared>, present: watch::Sender<Vec<Peer>>) {
    loop {
        let head = shared.head();
        let status = shared.workers.answers.run(move || head?.ledger.answer(&GetStatus)).await;
        let nodes = status.map(|status| status.nodes).unwrap_or_default();
        let peers: Vec<_> =
            nodes.iter().filter(|node| node.present).map(NodeStatus::peer).collect();
        present.send_replace(peers.clone());
        let client = shared.network.client();
        let warm =
            |peer| async move { drop(client.warm(&peer, TrafficClass::Proof, DIAL_TIMEOUT).await) };
        stream::iter(peers).for_each_concurrent(DIALS_AT_ONCE, warm).await;
        sleep(DIAL_TIMEOUT).await;
    }
}
