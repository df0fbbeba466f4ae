//! Stands in for the gateways of a whole network: it appends to the synthetic nodes' sectors at a
//! steady rate, and waits for each certificate.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail};
use bytes::Bytes;
use client::{CertifyBatchError, Network, SubmitError};
use load::Outcome;
use proof::PAGE_BYTES;
use protocol::calls::tails::{MaskBatch, Uncertified};
use protocol::{Action, REPLICAS, Rejection};
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use super::{ASK_TIMEOUT, Swarm};
use crate::news::Append;
use crate::referee::wait_for_tick;
use crate::state::tail_sector;

/// A segment is filled for this share of a window, just short of when the ledger would complete it.
const FILLING_WINDOWS: f64 = 0.48;

/// Where a sector's next batch goes.
#[derive(Clone, Copy, Default)]
struct Place {
    segment: u32,
    first_page: u32,
}

struct Payer {
    swarm: Arc<Swarm>,
    network: Network,
    /// Of its sector, in the last row.
    number: u32,
}

pub(super) async fn play(swarm: Arc<Swarm>, part: usize, network: Network) -> Result<()> {
    let plan = &swarm.plan;
    if plan.appends == 0.0 {
        return Ok(());
    }
    tokio::spawn(network.clone().follow());
    wait_for_tick(&network, plan.first_slot()).await?;
    let ours = (part as u32..plan.tails()).step_by(plan.swarms().len());
    // A task for each sector, or on a busy machine all the appends would share one turn.
    let payer = |number| Payer { swarm: swarm.clone(), network: network.clone(), number };
    let sectors: JoinSet<_> = ours.map(|number| payer(number).fill_sector()).collect();
    sectors.join_all().await;
    Ok(())
}

impl Payer {
    /// Sectors are out of step in their appends and in their segments, as in a network that has long
    /// been running. Each new segment completes the last, so a node is never without a tail.
    async fn fill_sector(self) {
        let plan = &self.swarm.plan;
        let profile = plan.profile();
        let interval = Duration::from_secs_f64(f64::from(plan.honest_tails()) / plan.appends);
        let filling = profile.window().mul_f64(FILLING_WINDOWS);
        let phase = f64::from(self.number + 1) / f64::from(plan.tails());
        let mut full_at = Instant::now() + filling.mul_f64(phase);
        let mut due = Instant::now() + interval.mul_f64(rand::random());
        let mut place = Place::default();
        loop {
            sleep_until(due.into()).await;
            let end_page = place.first_page + plan.batch_pages;
            let fits = end_page <= self.swarm.specimen.layout.shared_pages();
            if place.first_page > 0 && (due >= full_at || !fits) {
                place = place.next_segment();
                full_at = due + filling;
            }
            if place.segment == profile.sector_segments {
                return;
            }
            let mut appended = self.append(place).await;
            if is_misplaced(&appended) && place.segment + 1 < profile.sector_segments {
                place = place.next_segment();
                appended = self.append(place).await;
            }
            self.record(due, &appended);
            if appended.is_ok() {
                place.first_page += plan.batch_pages;
            } else if is_closed(&appended) {
                return;
            }
            while due <= Instant::now() {
                due += interval;
            }
        }
    }

    async fn append(&self, Place { segment, first_page }: Place) -> Result<()> {
        let plan = &self.swarm.plan;
        let sector = tail_sector(plan, self.number);
        let mut bytes = vec![0; plan.batch_pages as usize * PAGE_BYTES];
        rand::fill(&mut bytes[..]);
        let call = MaskBatch { sector, segment, first_page, pad: None, bytes: Bytes::from(bytes) };
        let mask_on = async |seat: usize| {
            let node = plan.synthetic_node(self.number as usize * REPLICAS + seat);
            anyhow::Ok(self.network.client().call(&node, &call, ASK_TIMEOUT).await??)
        };
        let signed = tokio::try_join!(mask_on(0), mask_on(1), mask_on(2))?;
        let placed = signed.0.statement.placed;
        let submitted = self.network.submit(Action::AppendBatch(Box::new(signed.into())));
        let certified = async {
            loop {
                match self.network.certify_batch(sector, placed).await {
                    Ok(_) => return Ok(()),
                    Err(CertifyBatchError::Uncertified(why)) => bail!(why),
                    Err(CertifyBatchError::Unknown(_)) => {}
                }
            }
        };
        tokio::select! {
            certified = certified => certified,
            Err(SubmitError::Rejected(why) | SubmitError::TurnedAway(why)) = submitted => bail!(why),
        }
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

impl Place {
    fn next_segment(self) -> Self {
        Self { segment: self.segment + 1, first_page: 0 }
    }
}

/// The ledger had completed the segment already, or the sector is closed.
fn is_misplaced(appended: &Result<()>) -> bool {
    let Err(error) = appended else { return false };
    error.downcast_ref() == Some(&Rejection::Misplaced) || error.is::<Uncertified>()
}

fn is_closed(appended: &Result<()>) -> bool {
    let Err(error) = appended else { return false };
    error.downcast_ref() == Some(&Rejection::Closed) || error.is::<Uncertified>()
}
