//! This gateway among the others that share its catalogue: beating, retiring the silent, and
//! learning whether the catalogue can be believed.
//!
//! To retire a gateway that still lives costs only time: its sectors are closed before they are read
//! back, and it starts again. So no clocks are compared, and nothing rests on a timeout.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::OptionFuture;
use protocol::LeaseId;

use super::Store;
use super::catch_up::Behind;
use crate::catalogue::{Run, RunId};

const BEAT_PAUSE: Duration = Duration::from_millis(500);
/// Counted in our own beats, so a database that stalls for everyone retires nobody.
const SILENT_BEATS: i64 = 10;

impl Store {
    /// Returns when this run has been retired.
    pub(crate) async fn keep_beating(&self) {
        let (mut beats, mut silent) = (0, Vec::new());
        // For each run's latest beat, how many of ours there had been when we first saw it.
        let mut heard = HashMap::new();
        loop {
            match self.catalogue.beat(self.run, beats, silent.clone()).await {
                Ok(Some(runs)) => {
                    beats += 1;
                    let since = |run: &Run| *heard.get(&(run.id, run.beats)).unwrap_or(&beats);
                    let is_silent = |run: &&Run| !run.retired && since(run) + SILENT_BEATS <= beats;
                    silent = runs.iter().filter(is_silent).cloned().collect();
                    heard = runs.iter().map(|run| ((run.id, run.beats), since(run))).collect();
                    self.roll.send_replace(runs);
                }
                Ok(None) => return,
                Err(error) => tracing::warn!(%error, "cannot tell the other gateways that we live"),
            }
            tokio::time::sleep(BEAT_PAUSE).await;
        }
    }

    /// One attempt, at the next beat, to know that the catalogue has every acknowledged write.
    /// `known` is the roll as it was when we joined.
    ///
    /// A run that is level and has beaten since is proof, for it has never lost touch with this
    /// database. With no such run, the oldest asks the network, and the rest wait for its word.
    pub(crate) async fn try_to_be_level(
        &self,
        known: &[Run],
        is_intact: bool,
    ) -> Result<Option<LeaseId>, Behind> {
        let runs = self.roll.borrow().clone();
        let living = || runs.iter().filter(|run| !run.retired);
        let has_beaten =
            |run: &Run| known.iter().all(|was| was.id != run.id || was.beats < run.beats);
        let witness = match living().find(|run| run.level && has_beaten(run)) {
            Some(peer) if living().any(|run| run.id == self.run && run.folders != peer.folders) => {
                return Err(Behind::Apart);
            }
            Some(peer) => peer.id,
            None if living().all(|run| !run.level && run.id >= self.run) => {
                self.take_the_key(retired(&runs), is_intact).await?;
                self.run
            }
            None => return Ok(None),
        };
        self.catalogue.become_level(self.run, witness).await?;
        let [lease, _] = self.catalogue.leases().await?;
        Ok(Some(*self.lease.get_or_init(|| lease)))
    }

    async fn take_the_key(&self, retired: Vec<RunId>, is_intact: bool) -> Result<(), Behind> {
        let following = self.take_lease(is_intact).await?;
        let outwait = OptionFuture::from(following.map(|lease| self.outwait_predecessors(lease)));
        let outwait = async { outwait.await.transpose() };
        tokio::try_join!(self.settle_all(retired), outwait).map(drop)
    }

    /// Waits for our next beat, and gives every run as it then stood.
    pub(crate) async fn next_roll(&self) -> Vec<Run> {
        let mut roll = self.roll.subscribe();
        _ = roll.changed().await;
        roll.borrow().clone()
    }

    /// Chores that one gateway does for all fall to the oldest.
    pub(super) fn leads(&self) -> bool {
        let runs = self.roll.borrow();
        runs.iter().find(|run| run.level && !run.retired).is_some_and(|run| run.id == self.run)
    }

    /// Takes over from the gateways that have died.
    pub(crate) async fn take_over(&self) -> Result<(), Behind> {
        let retired = retired(&self.next_roll().await);
        if self.leads() && !retired.is_empty() {
            tracing::info!(gateways = retired.len(), "taking over");
            self.settle(retired).await?;
        }
        Ok(())
    }
}

fn retired(runs: &[Run]) -> Vec<RunId> {
    runs.iter().filter(|run| run.retired).map(|run| run.id).collect()
}
