//! This gateway among the others that share its catalogue: beating, retiring the silent, and
//! learning whether the catalogue can be believed.
//!
//! To retire a gateway that still lives costs only time: its sectors are closed before they are read
//! back, and it starts again. So no clocks are compared, and nothing rests on a timeout.
//!
//! Beats show only that a gateway reaches the database, so each also says how much of the network it
//! reaches. Gateways are only ever compared in that, so an outage that they all see changes nothing.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::{Duration, Instant};

use daemon::lock;
use futures::future::OptionFuture;
use protocol::calls::question::{LeaseOf, Now};
use protocol::{Committee, LEASE_TICKS, LeaseId, Tick};

use super::Store;
use super::catch_up::{ASK_TIMEOUT, Behind};
use crate::catalogue::{CatalogueError, Reach, Run, RunId, Witness};

const BEAT_PAUSE: Duration = Duration::from_millis(500);
/// Counted in our own beats, so a database that stalls for everyone retires nobody.
const SILENT_BEATS: i64 = 10;
/// For this many of our beats an older run may be cut off while we are not. After an outage of the
/// verifiers, gateways get back in touch a few seconds apart.
const CUT_OFF_BEATS: u32 = 20;
const LOOKS_PER_TICK: u32 = 8;
/// The shortest silence of the verifiers that counts as being cut off.
const MIN_SILENCE: Duration = Duration::from_secs(5);

impl Store {
    /// Returns when this run has been retired.
    pub(crate) async fn keep_beating(&self) {
        let (mut beats, mut silent) = (0, Vec::new());
        // For each run's latest beat, how many of ours there had been when we first saw it.
        let mut heard = HashMap::new();
        let mut cut_off = HashMap::new();
        loop {
            match self.catalogue.beat(self.run, beats, silent.clone()).await {
                Ok(Some(runs)) => {
                    beats += 1;
                    let since = |run: &Run| *heard.get(&(run.id, run.beats)).unwrap_or(&beats);
                    let is_silent = |run: &&Run| !run.retired && since(run) + SILENT_BEATS <= beats;
                    silent = runs.iter().filter(is_silent).cloned().collect();
                    heard = runs.iter().map(|run| ((run.id, run.beats), since(run))).collect();
                    self.roll.send_replace(runs.clone());
                    if let Err(error) = self.compare_reach(&runs, &mut cut_off).await {
                        tracing::warn!(%error, "cannot tell the other gateways what we reach");
                    }
                }
                Ok(None) => return,
                Err(error) => tracing::warn!(%error, "cannot tell the other gateways that we live"),
            }
            tokio::time::sleep(BEAT_PAUSE).await;
        }
    }

    pub(crate) async fn try_to_reach_quorum(&self) -> Result<(), Behind> {
        let question = LeaseOf(self.network.key().public());
        self.network.ask_until(Committee::quorum, &question, ASK_TIMEOUT).await?;
        *lock(&self.heard_from_quorum) = Some(Instant::now());
        Ok(())
    }

    /// Whether an upload would succeed now, as far as we know.
    pub(crate) async fn is_ready(&self) -> Result<bool, CatalogueError> {
        // Only a query shows that the database is still there.
        self.probe.query(&self.catalogue).await?;
        Ok(self.reach() == Reach::VerifiersAndNodes && self.were_verifiers_in_step(self.silence()))
    }

    /// How long the verifiers may fail us before that counts.
    fn silence(&self) -> Duration {
        (self.profile.slot() * LEASE_TICKS).max(MIN_SILENCE)
    }

    fn reach(&self) -> Reach {
        match lock(&self.heard_from_quorum).is_some_and(|at| at.elapsed() < self.silence()) {
            false => Reach::CutOff,
            true if self.archive.ready() => Reach::VerifiersAndNodes,
            true => Reach::Verifiers,
        }
    }

    /// Publishes our reach, and retires each older run that stays cut off while we are not, since we
    /// may be waiting for it. It starts again as the youngest, which holds up nobody.
    async fn compare_reach(
        &self,
        runs: &[Run],
        cut_off: &mut HashMap<RunId, u32>,
    ) -> Result<(), CatalogueError> {
        let reach = self.reach();
        if runs.iter().any(|run| run.id == self.run && run.reach != reach) {
            self.catalogue.set_reach(self.run, reach).await?;
        }
        *cut_off = in_our_way(runs, self.run, reach)
            .map(|id| (id, cut_off.get(&id).map_or(1, |beats| beats + 1)))
            .collect();
        for (&peer, _) in cut_off.iter().filter(|(_, beats)| **beats >= CUT_OFF_BEATS) {
            tracing::warn!("an older gateway cannot reach the verifiers, so it must start again");
            self.catalogue.retire_if_cut_off(self.run, peer).await?;
        }
        Ok(())
    }

    /// One attempt, at the next beat, to know that the catalogue has every acknowledged write.
    /// `known` is the roll as it was when we joined, and `intact` is the catalogue's witness, if
    /// that has shown it to be as it was left.
    ///
    /// A run that is level and has beaten since is proof, for it has never lost touch with this
    /// database. With no such run, the oldest asks the network, and the rest wait for its word.
    pub(crate) async fn try_to_be_level(
        &self,
        known: &[Run],
        intact: Option<&Witness>,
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
                self.take_the_key(retired(&runs), intact).await?;
                self.run
            }
            None => return Ok(None),
        };
        self.catalogue.become_level(self.run, witness).await?;
        let [lease, _] = self.catalogue.leases().await?;
        Ok(Some(*self.lease.get_or_init(|| lease)))
    }

    async fn take_the_key(
        &self,
        retired: Vec<RunId>,
        intact: Option<&Witness>,
    ) -> Result<(), Behind> {
        let following = self.take_lease(intact).await?;
        let first_tick = self.tick_of_a_quorum().await?.after(1);
        self.catalogue.number_from(first_tick).await?;
        let outwait = OptionFuture::from(following.map(|lease| self.outwait_predecessors(lease)));
        let outwait = async { outwait.await.transpose() };
        tokio::try_join!(self.settle_all(retired), outwait, self.until_tick(first_tick)).map(drop)
    }

    /// Once a quorum has shown our first tick, the key's next holder must count from a later one.
    async fn until_tick(&self, tick: Tick) -> Result<(), Behind> {
        while self.tick_of_a_quorum().await? < tick {
            tokio::time::sleep(self.profile.slot() / LOOKS_PER_TICK).await;
        }
        Ok(())
    }

    async fn tick_of_a_quorum(&self) -> Result<Tick, Behind> {
        Ok(self.network.ask_until(Committee::quorum, &Now, ASK_TIMEOUT).await?.tick)
    }

    /// Waits for our next beat, and gives every run as it then stood.
    pub(crate) async fn next_roll(&self) -> Vec<Run> {
        let mut roll = self.roll.subscribe();
        _ = roll.changed().await;
        roll.borrow().clone()
    }

    /// Whether the chores that one gateway does for all fall to us.
    pub(super) fn leads(&self) -> bool {
        leader(&self.roll.borrow()) == Some(self.run)
    }

    pub(crate) async fn until_leading(&self) {
        _ = self.roll.subscribe().wait_for(|runs| leader(runs) == Some(self.run)).await;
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

/// The oldest of those that reach the most. `runs` has the oldest first.
fn leader(runs: &[Run]) -> Option<RunId> {
    let able = runs.iter().filter(|run| run.level && !run.retired);
    able.min_by_key(|run| Reverse(run.reach)).map(|run| run.id)
}

/// The older runs that are cut off, unless we are too.
fn in_our_way(runs: &[Run], ours: RunId, reach: Reach) -> impl Iterator<Item = RunId> {
    let older = runs.iter().filter(move |run| !run.retired && run.id < ours);
    older.filter(move |run| run.reach == Reach::CutOff && reach > run.reach).map(|run| run.id)
}

fn retired(runs: &[Run]) -> Vec<RunId> {
    runs.iter().filter(|run| run.retired).map(|run| run.id).collect()
}
