//! Stands in for the gateways of a whole network: it appends to the synthetic nodes' sectors at a
//! steady rate, and waits for each certificate.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use client::{CertifyBatchError, Network, SubmitError};
use futures::future::try_join_all;
use load::Outcome;
use proof::{Batch, PAGE_BYTES};
use protocol::calls::lanes::{EndOfLane, ExpectLane, MaskBatch};
use protocol::calls::node::NodeError;
use protocol::{
    Action, BatchHeader, Call, ChainHash, Genesis, LaneId, REPLICAS, Rejection, Signed,
};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout};

use super::{ASK_TIMEOUT, Swarm};
use crate::news::Append;
use crate::plan::key_of;
use crate::referee::wait_for_tick;
use crate::state::tail_sector;

/// A segment is filled for this share of a window, just short of when the ledger would complete it.
const FILLING_WINDOWS: f64 = 0.48;

/// A batch that has no receipt after so many deadlines is sent again, in the next lane.
const RECEIPT_DEADLINES: u32 = 3;

/// Why a batch has no receipt.
enum Failure {
    /// Its nodes have signed for it, so another can follow it in its lane.
    Late,
    Other(anyhow::Error),
}

struct Payer {
    swarm: Arc<Swarm>,
    network: Network,
    /// Of its sector, in the last row.
    number: u32,
}

pub(super) async fn play(swarm: Arc<Swarm>, part: usize, genesis: Genesis) -> Result<()> {
    let plan = &swarm.plan;
    if plan.appends == 0.0 {
        return Ok(());
    }
    let ours = (part as u32..plan.gateways.min(plan.tails())).step_by(plan.swarms().len());
    try_join_all(ours.map(|gateway| play_gateway(&swarm, gateway, genesis.clone()))).await.map(drop)
}

async fn play_gateway(swarm: &Arc<Swarm>, gateway: u32, genesis: Genesis) -> Result<()> {
    let plan = &swarm.plan;
    let network = Network::new(genesis, &key_of("payer", gateway as usize));
    tokio::spawn(network.clone().follow());
    wait_for_tick(&network, plan.first_slot()).await?;
    let ours = (gateway..plan.tails()).step_by(plan.gateways as usize);
    // A task for each sector, or on a busy machine all the appends would share one turn.
    let payer = |number| Payer { swarm: swarm.clone(), network: network.clone(), number };
    let sectors: JoinSet<_> = ours.map(|number| payer(number).fill_sector()).collect();
    sectors.join_all().await;
    Ok(())
}

impl Payer {
    /// Sectors are out of step in their appends and in their segments, as in a network that has long
    /// been running. Each lane is closed just before the next is opened, so a node is seldom without a tail.
    async fn fill_sector(self) {
        let plan = &self.swarm.plan;
        let profile = plan.profile();
        let interval = Duration::from_secs_f64(f64::from(plan.honest_tails()) / plan.appends);
        let filling = profile.window().mul_f64(FILLING_WINDOWS);
        let phase = f64::from(self.number + 1) / f64::from(plan.tails());
        let mut full_at = Instant::now() + filling.mul_f64(phase);
        let (began, ramp) = (Instant::now(), Duration::from_secs(plan.ramp_s));
        let mut due = began + interval.mul_f64(rand::random());
        let lane = |segment| LaneId { sector: tail_sector(plan, self.number), segment };
        let most_batches = (self.swarm.specimen.layout.shared_pages() - 1) / plan.batch_pages;
        let skip_overdue = |due: &mut Instant| {
            while *due <= Instant::now() {
                *due += interval;
            }
        };
        let mut is_repeat = false;
        for lane in (0..profile.sector_segments).map(lane) {
            if let Err(error) = self.submit(Action::OpenLane { lane, lease: None }).await {
                self.record(due, Err(Failure::Other(error.into())));
                break;
            }
            while self.is_refused(lane).await {
                if due <= Instant::now() {
                    self.note(due, Outcome::Refused);
                    skip_overdue(&mut due);
                }
                sleep(profile.slot()).await;
            }
            let (mut parent, mut is_empty) = (ChainHash::START, true);
            for index in 0..most_batches.max(1) {
                while due < began + ramp.mul_f64(rand::random()) {
                    due += interval;
                }
                sleep_until(due.into()).await;
                let appended = self.append(lane, index, &mut parent).await;
                is_repeat = appended.is_err() && !is_repeat;
                is_empty &= appended.is_err();
                let ends_lane = match appended {
                    Ok(()) => false,
                    // An empty lane would take its sector with it, and these nodes have room for no other.
                    Err(Failure::Late) => !is_empty,
                    Err(Failure::Other(_)) => true,
                };
                if !is_repeat {
                    self.record(due, appended);
                    skip_overdue(&mut due);
                }
                if ends_lane || (due >= full_at && !is_empty) {
                    break;
                }
            }
            full_at = due + filling;
            _ = self.submit(Action::Freeze(lane)).await;
            while self.network.ask(&EndOfLane(lane), ASK_TIMEOUT).await.is_err() {}
        }
        let ended = u32::from(self.is_counted());
        self.swarm.news.send_modify(|news| news.tails.sectors_ended += ended);
    }

    /// Announces a lane, and says whether a node cannot take it yet. All payers ask the swarms in the
    /// same order, so that no two lanes each hold what the other waits for.
    async fn is_refused(&self, lane: LaneId) -> bool {
        let plan = &self.swarm.plan;
        let mut nodes = Vec::from_iter(self.nodes());
        nodes.sort_by_key(|node| node % plan.swarms().len());
        for node in nodes.into_iter().map(|index| plan.synthetic_node(index)) {
            match self.network.client().call(&node, &ExpectLane(lane), ASK_TIMEOUT).await {
                Ok(Ok(())) => {}
                // The lane has closed, as its first batch will find.
                Ok(Err(NodeError::NotFound)) => return false,
                _ => return true,
            }
        }
        false
    }

    fn nodes(&self) -> Range<usize> {
        let first = self.number as usize * REPLICAS;
        first..first + REPLICAS
    }

    /// Tries until the ledger has said yes or no.
    async fn submit(&self, action: Action) -> Result<(), SubmitError> {
        loop {
            match self.network.submit(action.clone()).await {
                Err(
                    SubmitError::Unknown(_)
                    | SubmitError::Rejected(Rejection::Busy | Rejection::Expired)
                    | SubmitError::TurnedAway(Rejection::Expired),
                ) => sleep(self.network.genesis().profile.slot()).await,
                outcome => return outcome.map(drop),
            }
        }
    }

    async fn append(
        &self,
        lane: LaneId,
        index: u32,
        parent: &mut ChainHash,
    ) -> Result<(), Failure> {
        let (network, pages) = (&self.network, self.swarm.plan.batch_pages);
        let mut bytes = vec![0; pages as usize * PAGE_BYTES];
        rand::fill(&mut bytes[..]);
        let batch = Batch::of(index * pages, &bytes).map_err(|it| Failure::Other(it.into()))?;
        let is_last = batch.end_page() >= self.swarm.specimen.layout.shared_pages();
        let header = BatchHeader { lane, index, parent: *parent, batch, is_last };
        *parent = header.hash();
        let header = Signed::new(header, &network.genesis().key, network.key());
        let call = MaskBatch { header, bytes: Bytes::from(bytes) };
        let patience = network.genesis().profile.deadline() * RECEIPT_DEADLINES;
        let masked = async { self.call_nodes(&call).await.map_err(Failure::Other) };
        let certified = timeout(patience, network.certify_batch(lane.sector, lane.place(batch)));
        match tokio::try_join!(masked, async { Ok(certified.await) })?.1 {
            Ok(Ok(_)) => Ok(()),
            Ok(Err(CertifyBatchError::Uncertified(why))) => Err(Failure::Other(why.into())),
            Ok(Err(CertifyBatchError::Unknown(_))) | Err(_) => Err(Failure::Late),
        }
    }

    async fn call_nodes<T>(&self, call: &impl Call<Reply = Result<T, NodeError>>) -> Result<()> {
        let call_seat = |index| async move {
            let node = self.swarm.plan.synthetic_node(index);
            anyhow::Ok(self.network.client().call(&node, call, ASK_TIMEOUT).await??)
        };
        try_join_all(self.nodes().map(call_seat)).await.map(drop)
    }

    /// A cheater's miss closes its sector, so the appends to that one are not counted.
    fn is_counted(&self) -> bool {
        self.number >= self.swarm.plan.tails() - self.swarm.plan.honest_tails()
    }

    fn record(&self, due: Instant, appended: Result<(), Failure>) {
        let error = match appended {
            Ok(()) => return self.note(due, Outcome::Right),
            Err(Failure::Late) => anyhow!("no receipt came in time"),
            Err(Failure::Other(error)) => error,
        };
        if self.is_counted() {
            eprintln!("an append to tail {}: {error}", self.number);
        }
        self.note(due, Outcome::Failed);
    }

    fn note(&self, due: Instant, outcome: Outcome) {
        if !self.is_counted() {
            return;
        }
        let took = due.elapsed();
        let append = Append { due: SystemTime::now() - took, took, outcome };
        self.swarm.news.send_modify(|news| news.appends.push(append));
    }
}
