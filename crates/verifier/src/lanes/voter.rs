//! One verifier's votes in all lanes, with no I/O and no clock of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ledger::{Lane, Ledger};
use protocol::calls::lanes::LaneError;
use protocol::calls::tails::CertifyBatch;
use protocol::{LaneId, Locked, MAX_BATCHES_AHEAD, PublicKey, Saved, Vote};

use super::checks::{Commits, FirstChallenge, Passed};
use super::lane::{LaneVotes, Record};
use crate::resubmit;

/// A closed lane is remembered for this long at least, since a power cut can take the ledger that we
/// answer from back by a moment.
const REMEMBER_CLOSED: Duration = Duration::from_secs(60);

/// A change to the journal.
#[derive(Debug, Clone, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly every change is the large one")]
pub enum Change {
    /// Adds a record.
    Append(LaneId, Record),
    /// Deletes a lane's records.
    Forget(LaneId),
    /// Deletes all records, and gives the journal this id.
    Restart(u64),
}

/// Decides what a verifier signs in lanes.
///
/// Whatever a method returns may be signed or sent only once all of [`Voter::take_changes`] so far
/// is synced.
pub struct Voter {
    me: PublicKey,
    journal: u64,
    lanes: BTreeMap<LaneId, LaneVotes>,
    changes: Vec<Change>,
    announce_at: Option<Instant>,
    /// The lanes in which we may have lost votes without knowing it, and so give no tip.
    pub(super) unwitnessed: BTreeSet<LaneId>,
}

impl Voter {
    /// Resumes from a journal's id and its records, in the order in which they were written.
    pub fn new(
        me: PublicKey,
        journal: u64,
        records: impl IntoIterator<Item = (LaneId, Record)>,
    ) -> Self {
        let mut voter = Self {
            me,
            journal,
            lanes: BTreeMap::new(),
            changes: Vec::new(),
            announce_at: None,
            unwitnessed: BTreeSet::new(),
        };
        records.into_iter().for_each(|(id, record)| voter.apply(id, record));
        voter
    }

    /// The journal's id.
    pub fn journal(&self) -> u64 {
        self.journal
    }

    /// What has yet to be written to the journal.
    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    /// Gives up a journal that may lack votes of ours, and with it every lane that is unclosed.
    pub fn restart_journal(&mut self, id: u64) {
        (self.journal, self.announce_at) = (id, None);
        self.lanes.clear();
        self.changes.push(Change::Restart(id));
    }

    /// Takes in nodes' commitments, and returns what to sign as a lock share for the last batch.
    pub fn handle_commits(
        &mut self,
        now: Instant,
        ledger: &Ledger,
        commits: &Commits,
    ) -> Result<Locked, LaneError> {
        let (id, wanted) = (commits.last.lane, commits.last);
        let lane = self.votable(ledger, id)?;
        if !self.lanes.contains_key(&id) {
            self.record(id, Record::Joined(lane.terms.clone()));
        }
        let votes = &self.lanes[&id];
        if lane.is_frozen || votes.is_frozen {
            return Err(LaneError::Frozen);
        }
        // The owner may not have heard yet, and its file would begin with no replica passing.
        if !ledger.has_present_node(id) {
            return Err(LaneError::Pending);
        }
        if (votes.head.batches + 1..=commits.first).contains(&lane.chain.batches) {
            if !votes.locked().all(|batch| ledger.keeps_batch(id, batch)) {
                return Err(LaneError::Abstains);
            }
            self.record(id, Record::Skipped(lane.chain));
        }
        let limit = lane.chain.batches + MAX_BATCHES_AHEAD;
        self.votes(id).collect(commits, limit);
        while let Some((batch, chain)) = self.votes(id).next_to_lock() {
            self.record(id, Record::Locked(batch, chain));
            self.votes(id).start_timing(chain.batches - 1, now + ledger.profile().deadline());
        }
        match self.lanes[&id].chain_through(wanted.index) {
            Some(chain) if chain.headers == wanted.hash() => Ok(lane.terms.locked(chain)),
            _ => Err(self.lanes[&id].why_unlocked(commits, limit)),
        }
    }

    /// What the nodes must answer if this statement has a lock certificate.
    pub fn first_challenge(&self, locked: &Locked) -> Result<FirstChallenge, LaneError> {
        self.lanes.get(&locked.lane).ok_or(LaneError::Pending)?.first_challenge(locked)
    }

    /// Counts one node's right answer, and says whether [`Voter::poll_votes`] now has an urgent vote.
    pub fn handle_passed(
        &mut self,
        arrived: Instant,
        ledger: &Ledger,
        passed: &Passed,
    ) -> Result<bool, LaneError> {
        let id = passed.lock.statement.lane;
        // The journal may have been restarted during the check.
        self.first_challenge(&passed.lock.statement)?;
        self.votes(id).count(arrived, passed)?;
        self.certify(ledger, id);
        Ok(self.lanes[&id].has_urgent_advance())
    }

    /// What to sign as a receipt share, if this batch has earned one.
    pub fn saved(&self, &CertifyBatch { sector, placed }: &CertifyBatch) -> Option<Saved> {
        self.lanes.get(&LaneId { sector, segment: placed.segment })?.saved(&placed.batch)
    }

    /// The page at which the batches end that we give receipt shares for in this lane.
    pub fn certified_end_page(&self, id: LaneId) -> Option<u32> {
        self.lanes.get(&id)?.certified().map(|batch| batch.end_page()).max()
    }

    /// The same, for a lab that waits until the ledger has them. They are reported within the slot.
    pub fn hurry_advance(&mut self, id: LaneId) -> Option<u32> {
        self.certified_end_page(id).inspect(|&page| self.votes(id).awaited_page = page)
    }

    /// Whether we give receipt shares in a lane, though every lane on this ledger is still empty.
    pub fn is_ahead_of_empty_lanes(&self, ledger: &Ledger) -> bool {
        let votes = |lane: &Lane| self.lanes.get(&lane.terms.id);
        ledger.lanes().all(|lane| lane.chain.batches == 0)
            && ledger.lanes().filter_map(votes).any(|votes| votes.certified().next().is_some())
    }

    /// Follows the ledger, and returns the votes that are due. `new_id` draws a journal's id.
    pub fn poll_votes(
        &mut self,
        now: Instant,
        ledger: &Ledger,
        new_id: impl FnOnce() -> u64,
    ) -> Vec<Vote> {
        let replaces = ledger.journal_of(self.me);
        if replaces != Some(self.journal) {
            // We voted under this id, so the ledger has since seen a later journal of ours.
            if !self.lanes.is_empty() {
                self.restart_journal(new_id());
            }
            let is_due = resubmit::is_due(self.announce_at.get_or_insert(now), now);
            return Vec::from_iter(is_due.then_some(Vote::Journal { id: self.journal, replaces }));
        }
        let closed = self.lanes.keys().copied().filter(|&id| ledger.is_lane_closed(id));
        for id in closed.collect::<Vec<_>>() {
            self.wind_up(now, ledger, id);
        }
        ledger.lanes().filter_map(|lane| self.vote_in(now, ledger, lane)).collect()
    }

    fn vote_in(&mut self, now: Instant, ledger: &Ledger, lane: &Lane) -> Option<Vote> {
        let (id, seat) = (lane.terms.id, self.seat_in(lane)?);
        if !lane.is_frozen {
            let news = self.lanes.get_mut(&id)?.advance(now, ledger.profile().slot(), &lane.chain);
            return Some(Vote::Advance(id, news?));
        }
        if !self.lanes.contains_key(&id) {
            self.record(id, Record::Joined(lane.terms.clone()));
        }
        if !self.lanes[&id].is_frozen {
            self.record(id, Record::Froze);
        }
        if lane.has_tip(seat) || self.unwitnessed.contains(&id) {
            return None;
        }
        self.votes(id).tip(now, &lane.chain)
    }

    /// Signs for what a closed lane keeps, and forgets it once the ledger answers for all of that.
    fn wind_up(&mut self, now: Instant, ledger: &Ledger, id: LaneId) {
        self.certify(ledger, id);
        let votes = self.votes(id);
        let is_old = *votes.closed_at.get_or_insert(now) + REMEMBER_CLOSED <= now;
        let is_settled = |batch| {
            let asked = CertifyBatch { sector: id.sector, placed: id.place(batch) };
            ledger.saved_batch(&asked).is_some()
        };
        if is_old && votes.certified().all(is_settled) {
            self.lanes.remove(&id);
            self.changes.push(Change::Forget(id));
        }
    }

    /// Records the lock certificate of each batch that has passed, and may have a receipt.
    fn certify(&mut self, ledger: &Ledger, id: LaneId) {
        let votes = self.votes(id);
        let (is_closed, is_frozen) = (ledger.is_lane_closed(id), votes.is_frozen);
        let may_sign =
            |batch: &_| if is_closed { ledger.keeps_batch(id, batch) } else { !is_frozen };
        for record in votes.take_passed(may_sign) {
            self.record(id, record);
        }
    }

    fn votable<'a>(&self, ledger: &'a Ledger, id: LaneId) -> Result<&'a Lane, LaneError> {
        let lane = unclosed(ledger, id)?;
        self.seat_in(lane).ok_or(LaneError::Abstains)?;
        let is_announced = ledger.journal_of(self.me) == Some(self.journal);
        is_announced.then_some(lane).ok_or(LaneError::Pending)
    }

    fn seat_in(&self, lane: &Lane) -> Option<usize> {
        lane.terms.committee.seat_of(&self.me).filter(|&seat| !lane.excludes(seat))
    }

    fn votes(&mut self, id: LaneId) -> &mut LaneVotes {
        self.lanes.get_mut(&id).expect("the lane was joined")
    }

    fn record(&mut self, id: LaneId, record: Record) {
        self.changes.push(Change::Append(id, record.clone()));
        self.apply(id, record);
    }

    fn apply(&mut self, id: LaneId, record: Record) {
        if let Record::Joined(terms) = record {
            self.lanes.insert(id, LaneVotes::new(terms));
        } else if let Some(votes) = self.lanes.get_mut(&id) {
            votes.apply(&record);
        }
    }
}

/// A lane that is open or frozen.
pub(crate) fn unclosed(ledger: &Ledger, id: LaneId) -> Result<&Lane, LaneError> {
    let why = || if ledger.is_lane_closed(id) { LaneError::Frozen } else { LaneError::Pending };
    ledger.lane(id).ok_or_else(why)
}
