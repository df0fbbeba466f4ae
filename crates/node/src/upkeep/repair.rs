//! Making the new replicas that the ledger asks for.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

use protocol::Terms;
use protocol::calls::question::RepairsFor;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Setback;
use crate::Node;
use crate::store::{Replica, StoreError};

impl Node {
    /// Works on every repair that the ledger gives this node. The ledger bounds how many.
    pub(super) async fn take_repairs(self: Arc<Self>) {
        let (mut known, mut running) = (HashSet::new(), JoinSet::new());
        loop {
            let asked = RepairsFor { node: self.key(), known: known.iter().copied().collect() };
            tokio::select! {
                Some(ended) = running.join_next() => {
                    known.remove(&ended.expect("a repair does not panic"));
                }
                repairs = self.ask(asked) => {
                    let new = repairs.into_iter().flatten().filter(|it| known.insert(it.replica));
                    for terms in new {
                        let node = self.clone();
                        running.spawn(async move {
                            tokio::select! {
                                () = node.end_of(terms.admission) => terms.replica,
                                never = node.repair(&terms) => match never {},
                            }
                        });
                    }
                }
            }
        }
    }

    /// Goes on until the ledger ends the repair, in case it does not hear the first time.
    async fn repair(&self, terms: &Terms) -> std::convert::Infallible {
        let started = Instant::now();
        loop {
            match self.rebuild(terms).await {
                Ok(()) => {
                    let (replica, took_ms) = (terms.replica, started.elapsed().as_millis());
                    tracing::info!(%replica, segments = terms.segments.end, took_ms, "repaired");
                    return std::future::pending().await;
                }
                Err(setback) => self.decline(terms.admission, setback).await,
            }
            sleep(self.profile().slot()).await;
        }
    }

    /// Pulls, seals and commits, keeping whatever an earlier process left sound.
    async fn rebuild(&self, terms: &Terms) -> Result<(), Setback> {
        let (replica, segments) = (terms.replica, terms.segments.end);
        if !self.has_room_for(&self.absent(replica, segments)) {
            return Err(StoreError::Full.into());
        }
        let lacking = self.unsound(replica, (0..segments).collect()).await;
        self.restore_patiently(terms, lacking).await?;
        Ok(self.commit(terms).await.ok_or(StoreError::NotHeld)??)
    }

    /// It gives up when the disks fail it, or no source has given anything new for a window.
    async fn restore_patiently(&self, terms: &Terms, mut lacking: Vec<u32>) -> Result<(), Setback> {
        let (replica, sector) = (Replica::from(terms), (terms.data_root, terms.segments.end));
        let mut progressed = Instant::now();
        loop {
            let setback = match self.restore(replica, sector, &lacking).await {
                done @ (Ok(()) | Err(Setback::Store(_))) => return done,
                Err(setback) => setback,
            };
            let still_lacking = self.unsound(replica.id, lacking.clone()).await;
            if still_lacking.len() < lacking.len() {
                progressed = Instant::now();
            } else if progressed.elapsed() > self.profile().window() {
                return Err(setback);
            }
            tracing::warn!(replica = %replica.id, %setback, "a repair is held up");
            lacking = still_lacking;
            sleep(self.profile().slot()).await;
        }
    }
}
