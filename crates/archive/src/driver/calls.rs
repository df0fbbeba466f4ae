//! The planner's commands as calls to nodes and verifiers. Nothing here decides anything.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use client::{Network, ReadError, Reader, SubmitError};
use futures::future::{self, BoxFuture};
use protocol::calls::lanes::{EndOfLane, ExpectLane, LaneEnd};
use protocol::calls::question::Question;
use protocol::calls::report::StatusOf;
use protocol::calls::tails::FreePadsBySeal;
use protocol::{
    Action, Effect, LaneId, Peer, PublicKey, REPLICAS, Rejection, SectorId, SectorInfo,
    TrafficClass,
};

use crate::planner::Event;

/// Says whether a sector that has just been opened may be used.
pub(crate) type Claim = Arc<dyn Fn(SectorId) -> BoxFuture<'static, bool> + Send + Sync>;

/// The planner acts on a late answer long before this.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const LANE_TIMEOUT: Duration = Duration::from_secs(3600);
/// What a lane's first batch may hold without waiting for TCP's slow start.
const READY_BYTES: usize = 512 << 10;

pub(super) async fn probe(network: &Network, node: &Peer) -> Option<Vec<(seal::Params, u32)>> {
    network.client().call(node, &FreePadsBySeal, PROBE_TIMEOUT).await.ok()
}

/// The next batch or read should not have to shake hands first.
pub(super) async fn warm(network: &Network, node: &Peer) {
    _ = network.client().warm(node, TrafficClass::Bulk, PROBE_TIMEOUT).await;
}

pub(super) async fn open_sector(
    network: &Network,
    reader: &Reader,
    claim: &Claim,
    shunned: Vec<PublicKey>,
    region_of: Option<PublicKey>,
) -> Event {
    let term_windows = network.genesis().profile.term_windows;
    let avoids = !shunned.is_empty() || region_of.is_some();
    let action = match avoids {
        true => Action::OpenSectorAvoiding { term_windows, nodes: shunned, region_of },
        false => Action::OpenSector { term_windows },
    };
    let sector = match network.submit(action).await {
        Ok(Effect::Opening(sector)) => sector,
        Err(SubmitError::Rejected(Rejection::TooFewNodes)) => {
            return Event::NotOpened { too_few_nodes: true };
        }
        other => {
            tracing::warn!(outcome = ?other, "cannot open a sector");
            return Event::NotOpened { too_few_nodes: false };
        }
    };
    match future::join(if_open(reader, sector), claim(sector)).await {
        (Some(info), true) => {
            let nodes = Box::new(info.seats.clone().map(|seat| seat.node));
            return Event::Opened { sector, nodes, seal: info.seal };
        }
        (Some(_), false) => close_sector(network, sector).await,
        (None, _) => {}
    }
    Event::NotOpened { too_few_nodes: false }
}

pub(super) async fn await_pads(network: &Network, sector: SectorId) {
    _ = network.submit(Action::AwaitPads(sector)).await;
}

/// A sector's nodes and seal, unless it is closed or the beacon found no place for it.
pub(super) async fn if_open(reader: &Reader, sector: SectorId) -> Option<Arc<SectorInfo>> {
    loop {
        match reader.locate(sector).await {
            Ok(info) if info.open => {
                return Some(info);
            }
            Err(ReadError::Unlocated(_)) => {}
            _ => return None,
        }
    }
}

pub(super) async fn regions(network: &Network, nodes: &[Peer; REPLICAS]) -> Option<Vec<String>> {
    let region = async |node| Some(answer(network, &StatusOf(node)).await?.region);
    future::join_all(nodes.each_ref().map(|node| region(node.key))).await.into_iter().collect()
}

/// Closes a sector for good, however long the ledger takes.
pub(super) async fn close_sector(network: &Network, sector: SectorId) {
    _ = insist(network, Action::CloseSector(sector)).await;
}

/// Submits an action that can safely be repeated, until the ledger has an outcome.
pub(super) async fn insist(network: &Network, action: Action) -> Result<(), Rejection> {
    loop {
        match network.submit(action.clone()).await {
            Ok(_) => return Ok(()),
            Err(SubmitError::Rejected(reason)) => return Err(reason),
            Err(_) => tokio::time::sleep(network.genesis().profile.slot()).await,
        }
    }
}

/// Saves the nodes a question to the ledger, and some handshakes, when the first batch comes.
pub(super) fn announce_lane(network: &Network, lane: LaneId, nodes: [Peer; REPLICAS]) {
    for node in nodes {
        let client = network.client().clone();
        tokio::spawn(async move { client.call(&node, &ExpectLane(lane), PROBE_TIMEOUT).await });
    }
}

/// Keeps the connections to a lane's nodes ready for short batches and for long ones.
pub(super) async fn keep_ready(network: &Network, nodes: &[Peer]) -> Infallible {
    let keep = |class| network.keep_ready(nodes, class, READY_BYTES);
    future::join(keep(TrafficClass::Receipt), keep(TrafficClass::Bulk)).await.0
}

/// Waits until a lane has closed, and says how many batches it may have kept.
pub(super) async fn kept_batches(network: &Network, lane: LaneId) -> u32 {
    match answer(network, &EndOfLane(lane)).await {
        LaneEnd::Kept(batches) => batches.len() as u32,
        LaneEnd::Forgotten => u32::MAX,
    }
}

/// Waits for an answer, however long the ledger takes.
pub(super) async fn answer<Q: Question>(network: &Network, question: &Q) -> Q::Answer {
    loop {
        if let Ok(answer) = network.ask(question, LANE_TIMEOUT).await {
            return answer;
        }
    }
}
