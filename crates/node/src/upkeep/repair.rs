//! Making the new replicas that the ledger asks for.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use client::SubmitError;
use proof::SectorRoot;
use protocol::calls::question::{EndOfRepair, RepairsFor};
use protocol::calls::report::CustodyOf;
use protocol::calls::verifier::Parcel;
use protocol::{Action, Profile, Rejection, RepairTerms, ReplicaId, SectorId, SegmentSet};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Setback;
use super::restore::{Contents, Plain};
use crate::Node;
use crate::store::{Replica, StoreError};

const REFUSAL_TIMEOUTS_PER_WINDOW: u32 = 8;

/// How long holders may give nothing, or say that they are busy, before verifiers are troubled with it.
pub(crate) fn refusal_timeout(profile: &Profile) -> Duration {
    profile.window() / REFUSAL_TIMEOUTS_PER_WINDOW
}

impl From<&RepairTerms> for Replica {
    fn from(terms: &RepairTerms) -> Self {
        Self { id: terms.replica, owner: terms.owner, seal: terms.seal }
    }
}

impl Node {
    /// Works on every repair that the ledger gives this node. The ledger bounds how many.
    pub(super) async fn take_repairs(self: Arc<Self>) {
        let (mut known, mut running) = (HashSet::new(), JoinSet::new());
        loop {
            let asked = RepairsFor { node: self.key(), known: known.iter().copied().collect() };
            tokio::select! {
                Some(ended) = running.join_next() => {
                    crate::joined(ended).map(|replica| known.remove(&replica));
                }
                repairs = self.ask(asked) => {
                    let new = repairs.into_iter().flatten().filter(|it| known.insert(it.replica));
                    for terms in new {
                        let node = self.clone();
                        running.spawn(async move {
                            tokio::select! {
                                () = node.end_of(terms.replica) => terms.replica,
                                never = node.repair(&terms) => match never {},
                            }
                        });
                    }
                }
            }
        }
    }

    /// Returns once the repair is over, whether or not it succeeded.
    async fn end_of(&self, replica: ReplicaId) {
        while self.ask(EndOfRepair(replica)).await.is_err() {}
    }

    /// Goes on until the ledger ends the repair, in case it does not hear the first time.
    async fn repair(&self, terms: &RepairTerms) -> std::convert::Infallible {
        let started = Instant::now();
        loop {
            match self.rebuild(terms).await {
                Ok(()) => {
                    let (replica, took_ms) = (terms.replica, started.elapsed().as_millis());
                    tracing::info!(%replica, segments = terms.segments, took_ms, "repaired");
                    return std::future::pending().await;
                }
                Err(setback) => self.decline(terms, setback).await,
            }
            sleep(self.profile().slot()).await;
        }
    }

    /// Pulls, seals and commits, keeping whatever an earlier process left sound.
    async fn rebuild(&self, terms: &RepairTerms) -> Result<(), Setback> {
        let (replica, segments) = (terms.replica, terms.segments);
        if !self.has_room_for(&self.absent(replica, segments)) {
            self.reseal_in_place(terms).await?;
        }
        let lacking = self.unsound(replica, (0..segments).collect()).await;
        self.restore_patiently(terms, lacking).await?;
        Ok(self.commit(terms).await.ok_or(StoreError::NotHeld)??)
    }

    /// Tells the ledger that everything the terms name is durable, and keeps telling it through
    /// an outage. `None` if some of it is not held.
    async fn commit(&self, terms: &RepairTerms) -> Option<Result<(), SubmitError>> {
        let segments = self.store.segments(terms.replica, terms.segments)?;
        segments.iter().all(|it| self.store.is_durable(terms.replica, it.index)).then_some(())?;
        // A ledger that has gone back in time may give the id of a held replica to other data.
        let data: Vec<_> = segments.iter().map(|segment| segment.data).collect();
        (SectorRoot::of(&data) == terms.data_root).then_some(())?;
        let roots = segments.iter().map(|segment| segment.sealed).collect();
        let commit = Action::CommitRepair { replica: terms.replica, roots };
        loop {
            match self.network.submit(commit.clone()).await {
                Err(SubmitError::Unknown(_) | SubmitError::Rejected(Rejection::Expired)) => {}
                outcome => return Some(outcome.map(drop)),
            }
            sleep(self.profile().slot()).await;
        }
    }

    /// Spares the ledger waiting for something that this node will not do. The sources may have died
    /// meanwhile, so it also offers the segments that it has.
    async fn decline(&self, terms: &RepairTerms, why: Setback) {
        let replica = terms.replica;
        tracing::warn!(%replica, %why, "declining");
        let is_held = |&index: &u32| self.store.segment(replica, index).is_some();
        let held = (0..terms.segments).filter(is_held).collect::<SegmentSet>() - terms.placeholders;
        let action = match held.is_empty() {
            true => Action::DeclineRepair(replica),
            false => Action::AbandonRepair { replica, held },
        };
        if let Err(error) = self.network.submit(action).await {
            tracing::info!(%replica, %error, "could not decline");
        }
    }

    /// It gives up when the disks fail it, when no source has given anything new for a window, or
    /// when all that it lacks is lost.
    pub(super) async fn restore_patiently(
        &self,
        terms: &RepairTerms,
        mut lacking: Vec<u32>,
    ) -> Result<(), Setback> {
        let replica = Replica::from(terms);
        let mut progressed = Instant::now();
        loop {
            let setback = match self.restore(replica, Contents::from(terms), &lacking).await {
                done @ (Ok(()) | Err(Setback::Store(_))) => return done,
                Err(setback) => setback,
            };
            let mut still_lacking = self.unsound(replica.id, lacking.clone()).await;
            if still_lacking.len() == lacking.len()
                && progressed.elapsed() >= refusal_timeout(self.profile())
            {
                self.restore_through_verifiers(terms, &lacking).await?;
                still_lacking = self.unsound(replica.id, still_lacking).await;
                if self.are_lost(replica.id.sector, &still_lacking).await {
                    return Err(setback);
                }
            }
            if still_lacking.len() < lacking.len() {
                progressed = Instant::now();
            } else if progressed.elapsed() > self.profile().window() {
                return Err(setback);
            }
            if self.throttle.allows("repair", replica.id) {
                tracing::warn!(replica = %replica.id, %setback, "a repair is held up");
            }
            lacking = still_lacking;
            sleep(self.profile().slot()).await;
        }
    }

    /// Whether the ledger has recorded every one of these segments as lost, if there are any.
    async fn are_lost(&self, sector: SectorId, segments: &[u32]) -> bool {
        let Ok(Some(custody)) = self.ask(CustodyOf(sector)).await else { return false };
        !segments.is_empty() && segments.iter().all(|index| custody.lost_segments.contains(index))
    }

    /// Demands each segment in turn. A holder must then serve it or be faulted, and a segment that
    /// none serves is recorded as lost, so that the next attempt leaves it out.
    async fn restore_through_verifiers(
        &self,
        terms: &RepairTerms,
        lacking: &[u32],
    ) -> Result<(), Setback> {
        let (mut placeholders, real): (Vec<u32>, Vec<u32>) =
            lacking.iter().partition(|&&index| terms.placeholders.contains(index));
        for index in real {
            tracing::warn!(replica = %terms.replica, index, "demanding a segment for a repair");
            let is_exact = |Parcel { bytes, roots }: &Parcel| {
                SectorRoot::of(roots) == terms.data_root
                    && roots.get(index as usize).is_some_and(|root| root.matches(bytes))
            };
            let demanded = self.network.demand(terms.replica.sector, index, is_exact).await;
            let Some(Parcel { bytes, roots }) = demanded else { continue };
            let zeros = placeholders.drain(..).map(|it| self.placeholder(it, roots[it as usize]));
            let plain =
                zeros.chain([Plain { index, root: roots[index as usize], bytes }]).collect();
            self.seal_and_store(Replica::from(terms), plain).await?;
        }
        Ok(())
    }
}
