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
use std::sync::atomic::Ordering;
use std::time::Duration;

use catalogue::{CatalogueError, Reach, Run, RunId};
use daemon::lock;
use protocol::LEASE_TICKS;

use super::Leadership;

const BEAT_PAUSE: Duration = Duration::from_millis(500);
/// Counted in our own beats, so a database that stalls for everyone retires nobody.
const SILENT_BEATS: i64 = 10;
/// For this many of our beats an older run may be cut off while we are not. After an outage of the
/// verifiers, gateways get back in touch a few seconds apart.
const CUT_OFF_BEATS: u32 = 20;
/// The shortest silence of the verifiers that counts as being cut off.
const MIN_SILENCE: Duration = Duration::from_secs(5);

impl Leadership {
    /// Returns when this run has been retired.
    pub(crate) async fn send_heartbeats(&self) {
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
                    self.members.send_replace(runs.clone());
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

    /// How long the verifiers may fail us before that counts.
    pub(super) fn silence(&self) -> Duration {
        (self.profile.slot() * LEASE_TICKS).max(MIN_SILENCE)
    }

    pub(super) fn reach(&self) -> Reach {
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

    /// Waits for our next beat, and gives every run as it then stood.
    pub(crate) async fn next_members(&self) -> Vec<Run> {
        let mut roll = self.members.subscribe();
        _ = roll.changed().await;
        roll.borrow().clone()
    }

    /// Whether the chores that one gateway does for all fall to us.
    pub(crate) fn is_leader(&self) -> bool {
        self.leads(&self.members.borrow())
    }

    pub(crate) async fn until_leader(&self) {
        _ = self.members.subscribe().wait_for(|runs| self.leads(runs)).await;
    }

    fn leads(&self, runs: &[Run]) -> bool {
        leader(runs).map_or(self.leads_while_closed(), |leader| leader == self.run)
    }

    pub(crate) fn leads_while_closed(&self) -> bool {
        self.leads_while_closed.load(Ordering::Acquire)
    }

    /// Only for the run that has taken the key, while no run is level.
    pub(crate) fn lead_while_closed(&self, leads: bool) {
        self.leads_while_closed.store(leads, Ordering::Release);
    }

    /// Every run on the catalogue, at our last heartbeat.
    pub(crate) fn members(&self) -> Vec<Run> {
        self.members.borrow().clone()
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
