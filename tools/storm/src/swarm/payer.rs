//! Stands in for the gateways of a whole network: it appends to the synthetic nodes' sectors at a
//! steady rate, and waits for each certificate.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use client::Network;
use futures::future::try_join_all;
use load::Outcome;
use proof::{Batch, PAGE_BYTES};
use protocol::calls::lanes::{EndOfLane, ExpectLane, MaskBatch};
use protocol::calls::node::NodeError;
use protocol::{Action, BatchHeader, Call, ChainHash, Genesis, LaneId, REPLICAS, Signed};
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use super::{ASK_TIMEOUT, Swarm};
use crate::news::Append;
use crate::plan::key_of;
use crate::referee::wait_for_tick;
use crate::state::tail_sector;

/// A segment is filled for this share of a window, just short of when the ledger would complete it.
const FILLING_WINDOWS: f64 = 0.48;

/// A batch that has no receipt after so many deadlines is sent again, in the next lane.
const RECEIPT_DEADLINES: u32 = 3;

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
        let mut is_repeat = false;
        for lane in (0..profile.sector_segments).map(lane) {
            if let Err(error) = self.open(lane).await {
                return self.record(due, &Err(error));
            }
            let mut parent = ChainHash::START;
            for index in 0..most_batches.max(1) {
                while due < began + ramp.mul_f64(rand::random()) {
                    due += interval;
                }
                sleep_until(due.into()).await;
                let appended = self.append(lane, index, &mut parent).await;
                is_repeat = appended.is_err() && !is_repeat;
                if !is_repeat {
                    self.record(due, &appended);
                    while due <= Instant::now() {
                        due += interval;
                    }
                }
                if appended.is_err() || due >= full_at {
                    break;
                }
            }
            full_at = due + filling;
            _ = self.network.submit(Action::Freeze(lane)).await;
            while self.network.ask(&EndOfLane(lane), ASK_TIMEOUT).await.is_err() {}
        }
    }

    async fn open(&self, lane: LaneId) -> Result<()> {
        self.network.submit(Action::OpenLane { lane, lease: None }).await?;
        self.call_nodes(&ExpectLane(lane)).await
    }

    async fn append(&self, lane: LaneId, index: u32, parent: &mut ChainHash) -> Result<()> {
        let (network, pages) = (&self.network, self.swarm.plan.batch_pages);
        let mut bytes = vec![0; pages as usize * PAGE_BYTES];
        rand::fill(&mut bytes[..]);
        let batch = Batch::of(index * pages, &bytes)?;
        let is_last = batch.end_page() >= self.swarm.specimen.layout.shared_pages();
        let header = BatchHeader { lane, index, parent: *parent, batch, is_last };
        *parent = header.hash();
        let header = Signed::new(header, &network.genesis().key, network.key());
        let call = MaskBatch { header, bytes: Bytes::from(bytes) };
        let patience = network.genesis().profile.deadline() * RECEIPT_DEADLINES;
        let certified = async {
            Ok(timeout(patience, network.certify_batch(lane.sector, lane.place(batch))).await??)
        };
        tokio::try_join!(self.call_nodes(&call), certified).map(drop)
    }

    async fn call_nodes<T>(&self, call: &impl Call<Reply = Result<T, NodeError>>) -> Result<()> {
        let call_seat = |seat: usize| async move {
            let node = self.swarm.plan.synthetic_node(self.number as usize * REPLICAS + seat);
            anyhow::Ok(self.network.client().call(&node, call, ASK_TIMEOUT).await??)
        };
        try_join_all((0..REPLICAS).map(call_seat)).await.map(drop)
    }

    /// A cheater's miss closes its sector, so the appends to that one are not counted.
    fn record(&self, due: Instant, appended: &Result<()>) {
        let plan = &self.swarm.plan;
        if self.number < plan.tails() - plan.honest_tails() {
            return;
        }
        let outcome = match appended {
            Ok(()) => Outcome::Right,
            Err(error) => {
                eprintln!("an append to tail {}: {error}", self.number);
                Outcome::Failed
            }
        };
        let took = due.elapsed();
        let append = Append { due: SystemTime::now() - took, took, outcome };
        self.swarm.news.send_modify(|news| news.appends.push(append));
    }
}
