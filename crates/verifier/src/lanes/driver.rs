//! Runs the [`Voter`]: syncs its journal, submits its votes, and wakes the calls that wait for it.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use consensus::Attestation;
use daemon::{FileError, blocking, lock};
use protocol::calls::witness::LogMark;
use protocol::{PublicKey, SectorId};
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

use super::journal::Journal;
use super::{Change, Voter, recall};
use crate::continuity::Position;
use crate::shared::{Head, Shared};
use crate::votes;
use crate::witnesses::Witnesses;

/// Waiting calls are woken in so many groups, by sector.
const WAKE_GROUPS: usize = 1024;
/// A poll goes over every lane, so polls are at least this far apart.
const POLL_PAUSE: Duration = Duration::from_millis(10);

pub(crate) struct Lanes {
    state: Mutex<State>,
    journal: Mutex<Journal>,
    /// The journal's id when we started, and how many writes it had of each earlier run.
    found: (u64, HashMap<u64, u64>),
    /// How many changes are on disk.
    synced: watch::Sender<u64>,
    has_changes: Notify,
    has_votes: Notify,
    progress: Vec<Notify>,
}

struct State {
    voter: Voter,
    unwritten: Vec<Change>,
    /// How many changes there have been.
    changes: u64,
}

impl Lanes {
    pub(crate) fn open(secrets_dir: &Path, me: PublicKey, run: u64) -> Result<Self, FileError> {
        let (journal, contents) = Journal::open(secrets_dir, run)?;
        let voter = Voter::new(me, journal.id, contents.records);
        Ok(Self {
            state: State { voter, unwritten: Vec::new(), changes: 0 }.into(),
            found: (journal.id, contents.writes_by_run),
            journal: journal.into(),
            synced: watch::Sender::new(0),
            has_changes: Notify::new(),
            has_votes: Notify::new(),
            progress: (0..WAKE_GROUPS).map(|_| Notify::new()).collect(),
        })
    }

    /// How far the disk had come when we started, given the watermark on it.
    pub(crate) fn position(&self, watermark: Option<Attestation>) -> Position {
        let (journal, writes_by_run) = &self.found;
        Position { watermark, journal: *journal, writes: writes_by_run.values().sum() }
    }

    /// Nothing that `step` returns may be signed or sent before [`Self::synced`].
    pub(crate) fn step<T>(&self, step: impl FnOnce(&mut Voter) -> T) -> T {
        let mut state = lock(&self.state);
        let outcome = step(&mut state.voter);
        for change in state.voter.take_changes() {
            if let Change::Append(lane, _) = &change {
                self.group(lane.sector).notify_waiters();
            }
            state.unwritten.push(change);
            state.changes += 1;
            self.has_changes.notify_one();
        }
        outcome
    }

    /// Waits until every step so far is on disk, and our latest mark says so.
    pub(crate) async fn synced(&self) {
        let wanted = lock(&self.state).changes;
        _ = self.synced.subscribe().wait_for(|&synced| synced >= wanted).await;
    }

    /// Ends at the next step in this sector's lanes, or sooner.
    pub(crate) fn progress(&self, sector: SectorId) -> Notified<'_> {
        self.group(sector).notified()
    }

    pub(crate) fn vote_soon(&self) {
        self.has_votes.notify_one();
    }

    /// Whether a genuine mark of ours shows that the journal has lost writes.
    pub(crate) fn lacks_writes_of(&self, mark: &LogMark, witnesses: &Witnesses) -> bool {
        // A machine that is resumed from a snapshot with its memory goes on with the same run.
        if mark.run == witnesses.run {
            return witnesses.has_forgotten(mark)
                && self.step(|voter| voter.journal() == mark.journal);
        }
        let (id, writes_by_run) = &self.found;
        let kept = writes_by_run.get(&mark.run).copied().unwrap_or_default();
        mark.journal == *id && mark.writes > kept && self.step(|voter| voter.journal() == *id)
    }

    pub(crate) async fn give_up_journal(&self) {
        tracing::error!(
            "this verifier's votes in lanes have been rolled back, so it takes no part in the lanes \
             that are unclosed"
        );
        self.step(|voter| voter.restart_journal(rand::random()));
        self.synced().await;
    }

    fn group(&self, sector: SectorId) -> &Notify {
        &self.progress[sector.0 as usize % WAKE_GROUPS]
    }
}

/// Writes whatever has changed during the last write. Returns only if the disk fails.
pub(crate) async fn keep_synced(shared: &Arc<Shared>) -> FileError {
    loop {
        shared.lanes.has_changes.notified().await;
        let shared = shared.clone();
        let write = move || {
            let Shared { lanes, witnesses, network, .. } = &*shared;
            let mut state = lock(&lanes.state);
            let (changes, count) = (std::mem::take(&mut state.unwritten), state.changes);
            drop(state);
            if !changes.is_empty() {
                let (mut journal, began) = (lock(&lanes.journal), Instant::now());
                journal.write(&changes)?;
                shared.metrics.time("lane_sync", began);
                shared.continuity.saw_journal(journal.id, journal.writes);
                witnesses.mark_journal(journal.id, journal.writes, network);
                lanes.synced.send_replace(count);
            }
            Ok(())
        };
        if let Err(error) = blocking(write).await {
            return error;
        }
    }
}

/// Submits the voter's votes, and never returns.
pub(crate) async fn keep_voting(shared: Arc<Shared>) {
    recall::doubt_unclosed_lanes(&shared).await;
    shared.witnesses.note_serving().await;
    tokio::join!(recall::hear_their_nodes(&shared), submit_votes(&shared));
}

async fn submit_votes(shared: &Shared) {
    let (lanes, mut heads) = (&shared.lanes, shared.head.subscribe());
    loop {
        let poll = |voter: &mut Voter, head: &Head| {
            voter.poll_votes(Instant::now(), &head.ledger, rand::random)
        };
        if let Some((due, head)) = shared.step_in_lanes(poll).filter(|(due, _)| !due.is_empty()) {
            lanes.synced().await;
            due.into_iter().for_each(|vote| votes::submit(&head, shared.network.key(), vote));
        }
        sleep(POLL_PAUSE).await;
        tokio::select! {
            _ = heads.changed() => {}
            () = lanes.has_votes.notified() => {}
        }
    }
}

impl Shared {
    /// A [`Lanes::step`] with our head, if we have a seat. The voter never sees the head go back.
    pub(crate) fn step_in_lanes<T>(
        &self,
        step: impl FnOnce(&mut Voter, &Head) -> T,
    ) -> Option<(T, Arc<Head>)> {
        self.lanes.step(|voter| self.seated_head().map(|head| (step(voter, &head), head)))
    }
}
