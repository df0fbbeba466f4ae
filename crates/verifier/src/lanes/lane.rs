//! What one verifier knows of one lane.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use proof::Batch;
use protocol::calls::lanes::LaneError;
use protocol::threshold::NetworkSignature;
use protocol::{
    BatchHeader, Chain, Committed, LaneBatch, LaneTerms, Locked, LockedBatches, MAX_BATCHES_AHEAD,
    REPLICAS, Saved, Vote,
};
use serde::{Deserialize, Serialize};

use super::checks::{Commits, FirstChallenge, Passed, layout};
use crate::resubmit;

/// A step in a lane that a verifier must not forget.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// The first of each lane. Receipt shares are given from these terms, also after the close.
    Joined(Arc<LaneTerms>),
    /// It has skipped ahead to the ledger's chain.
    Skipped(Chain),
    /// It has locked this batch, which ends this chain.
    Locked(LaneBatch, Chain),
    /// The batch with this index has this lock certificate, and has passed its first challenge.
    Certified(u32, NetworkSignature),
    /// It locks nothing more.
    Froze,
}

pub(super) struct LaneVotes {
    terms: Arc<LaneTerms>,
    /// The chain that our next lock must extend.
    pub(super) head: Chain,
    /// By index. Only what the ledger had already is missing.
    locked: BTreeMap<u32, (LaneBatch, Chain)>,
    /// By first page: the batches for which we give receipt shares.
    certified: BTreeMap<u32, LaneBatch>,
    /// The index and the lock certificate of the last of those.
    highest: Option<(u32, NetworkSignature)>,
    pub(super) is_frozen: bool,

    // A restart loses the rest.
    /// By index and seat: commitments for batches that we have yet to lock.
    waiting: BTreeMap<u32, [Option<(BatchHeader, Committed)>; REPLICAS]>,
    /// By index: first challenges since we started, until they are certified.
    challenges: BTreeMap<u32, Timing>,
    advance_at: Option<Instant>,
    /// How many batches the ledger has once it has executed our last advance.
    advanced_batches: u32,
    /// A lab waits until the ledger's batches reach this page.
    pub(super) awaited_page: u32,
    tip_at: Option<Instant>,
    pub(super) closed_at: Option<Instant>,
}

struct Timing {
    deadline: Instant,
    /// By seat: the lock certificate whose challenge the node has passed. A batch has only one.
    passed: [Option<NetworkSignature>; REPLICAS],
}

impl LaneVotes {
    pub(super) fn new(terms: Arc<LaneTerms>) -> Self {
        Self {
            terms,
            head: Chain::EMPTY,
            locked: BTreeMap::new(),
            certified: BTreeMap::new(),
            highest: None,
            is_frozen: false,
            waiting: BTreeMap::new(),
            challenges: BTreeMap::new(),
            advance_at: None,
            advanced_batches: 0,
            awaited_page: 0,
            tip_at: None,
            closed_at: None,
        }
    }

    pub(super) fn apply(&mut self, record: &Record) {
        match *record {
            Record::Joined(_) => {}
            Record::Skipped(chain) => self.head = chain,
            Record::Locked(batch, chain) => {
                self.locked.insert(self.head.batches, (batch, chain));
                self.head = chain;
            }
            Record::Certified(index, lock) => {
                let Some(&(batch, _)) = self.locked.get(&index) else { return };
                self.certified.insert(batch.batch.first_page, batch);
                self.highest = self.highest.filter(|&(it, _)| it > index).or(Some((index, lock)));
                self.advance_at.take_if(|_| batch.is_last);
            }
            Record::Froze => self.is_frozen = true,
        }
        self.waiting = self.waiting.split_off(&self.head.batches);
    }

    pub(super) fn locked(&self) -> impl Iterator<Item = &LaneBatch> {
        self.locked.values().map(|(batch, _)| batch)
    }

    pub(super) fn certified(&self) -> impl Iterator<Item = Batch> {
        self.certified.values().map(|it| it.batch)
    }

    pub(super) fn chain_through(&self, index: u32) -> Option<Chain> {
        self.locked.get(&index).map(|&(_, chain)| chain)
    }

    /// Keeps the commitments for batches from our next up to `limit`.
    pub(super) fn collect(&mut self, commits: &Commits, limit: u32) {
        for &(seat, header, committed) in &commits.signed {
            if (self.head.batches..limit).contains(&header.index) {
                self.waiting.entry(header.index).or_default()[seat] = Some((header, committed));
            }
        }
    }

    /// The next batch, if the owner and all three nodes have signed it onto our chain.
    pub(super) fn next_to_lock(&self) -> Option<(LaneBatch, Chain)> {
        let [first, second, third] = *self.waiting.get(&self.head.batches)?;
        let signed = [first?, second?, third?];
        let BatchHeader { batch, is_last, .. } = signed[0].0;
        let next = LaneBatch { batch, is_last, commitments: signed.map(|(_, it)| it.commitment) };
        let chain = self.head.then(self.terms.id, &layout(&self.terms), &next)?;
        (chain.commitments == signed.map(|(_, it)| it.hash())).then_some((next, chain))
    }

    pub(super) fn why_unlocked(&self, commits: &Commits, limit: u32) -> LaneError {
        let next = self.head.batches;
        let has =
            |index, seat: usize| self.waiting.get(&index).is_some_and(|it| it[seat].is_some());
        let has_senders = |index| commits.signed.iter().all(|&(seat, ..)| has(index, seat));
        if commits.last.index < next || (0..REPLICAS).all(|seat| has(next, seat)) {
            LaneError::Abstains
        } else if (next..commits.first.min(limit)).all(has_senders) {
            LaneError::Pending
        } else {
            LaneError::Behind { next }
        }
    }

    pub(super) fn start_timing(&mut self, index: u32, deadline: Instant) {
        self.challenges.insert(index, Timing { deadline, passed: [None; REPLICAS] });
    }

    pub(super) fn first_challenge(&self, locked: &Locked) -> Result<FirstChallenge, LaneError> {
        let index = locked.chain.batches.checked_sub(1).ok_or(LaneError::Invalid)?;
        match self.locked.get(&index) {
            Some(&(batch, chain)) if self.terms.locked(chain) == *locked => {
                Ok(FirstChallenge { terms: self.terms.clone(), batch, locked: *locked })
            }
            None if self.is_frozen || self.closed_at.is_some() => Err(LaneError::Frozen),
            None if index >= self.head.batches => Err(LaneError::Pending),
            _ => Err(LaneError::Abstains),
        }
    }

    pub(super) fn count(&mut self, arrived: Instant, passed: &Passed) -> Result<(), LaneError> {
        let index = passed.lock.statement.chain.batches - 1;
        match self.challenges.get_mut(&index) {
            Some(timing) if arrived <= timing.deadline || timing.passed[passed.seat].is_some() => {
                timing.passed[passed.seat] = Some(passed.lock.signature);
                Ok(())
            }
            None if self.certified.contains_key(&self.locked[&index].0.batch.first_page) => Ok(()),
            _ => Err(LaneError::Late),
        }
    }

    /// Ends the challenges that all three nodes have passed, of batches that we may sign for.
    pub(super) fn take_passed(&mut self, may_sign: impl Fn(&LaneBatch) -> bool) -> Vec<Record> {
        let has_passed = |index: &u32, timing: &mut Timing| {
            timing.passed.iter().all(Option::is_some) && may_sign(&self.locked[index].0)
        };
        let passed = self.challenges.extract_if(.., has_passed);
        passed.filter_map(|(index, it)| Some(Record::Certified(index, it.passed[0]?))).collect()
    }

    pub(super) fn saved(&self, batch: &Batch) -> Option<Saved> {
        let certified = self.certified.get(&batch.first_page).filter(|it| it.batch == *batch)?;
        Some(self.terms.saved(certified))
    }

    /// A lane's first batch starts its draws, and its last closes it, so neither waits for a slot.
    pub(super) fn has_urgent_advance(&self) -> bool {
        self.highest.is_some() && self.advance_at.is_none()
    }

    pub(super) fn advance(
        &mut self,
        now: Instant,
        slot: Duration,
        ledger: &Chain,
    ) -> Option<LockedBatches> {
        // Anyone may wait, so that never puts a second advance on its way beside the last.
        let is_awaited =
            ledger.end_page < self.awaited_page && self.advanced_batches <= ledger.batches;
        if !is_awaited && self.advance_at.is_some_and(|at| now < at) {
            return None;
        }
        let news = self.beyond(ledger)?;
        (self.advance_at, self.advanced_batches) = (Some(now + slot), news.end());
        Some(news)
    }

    pub(super) fn tip(&mut self, now: Instant, ledger: &Chain) -> Option<Vote> {
        if !resubmit::is_due(self.tip_at.get_or_insert(now), now) {
            return None;
        }
        let is_ahead = self.highest.is_some_and(|(index, _)| index >= ledger.batches);
        Some(Vote::Tip(self.terms.id, if is_ahead { Some(self.beyond(ledger)?) } else { None }))
    }

    /// Our highest lock certificate with the batches that the ledger lacks. There is none either while
    /// the ledger is short of a chain that we once skipped to, or of the one that we locked from.
    fn beyond(&self, ledger: &Chain) -> Option<LockedBatches> {
        // The ledger takes a longer vote for a forgery.
        let one_vote = ledger.batches..ledger.batches + MAX_BATCHES_AHEAD;
        let (last, lock) = self.highest.filter(|(index, _)| one_vote.contains(index))?;
        let batches = (ledger.batches..=last).map(|index| Some(self.locked.get(&index)?.0));
        Some(LockedBatches {
            first: ledger.batches,
            batches: batches.collect::<Option<_>>()?,
            lock,
        })
    }
}
