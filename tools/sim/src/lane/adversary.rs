//! The adversary's moves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use protocol::calls::lanes::{Commit, Open};
use protocol::{
    Action, Certified, Chain, LaneBatch, LeaseId, Locked, LockedBatches, REPLICAS, Vote,
};
use verifier::lanes::GenuineLock;

use super::{Attack, LANE};
use crate::batches::{Draft, MaskedBatch};
use crate::founding::key;

const MAX_FORKS: usize = 12;
const PAGES: u32 = 4;

/// A signed batch, and what the honest verifiers have given for it.
pub(super) struct Fork {
    pub(super) batch: MaskedBatch,
    /// The forks that make its chain, ending with itself.
    pub(super) chain: Vec<usize>,
    pub(super) false_pages: [u32; REPLICAS],
    /// By verifier: when it gave its first lock share.
    pub(super) lock_shares: BTreeMap<usize, Instant>,
    pub(super) lock: Option<(Certified<Locked>, GenuineLock)>,
    /// By verifier and node: when the batch's own challenge was first answered after that.
    pub(super) answered: BTreeMap<(usize, usize), Instant>,
    pub(super) receipt_shares: BTreeSet<usize>,
}

impl Attack {
    pub(super) fn make_a_move(&mut self) {
        let seat = self.luck.below(self.honest.len());
        match self.luck.below(20) {
            0..=2 => self.append(),
            3..=6 if !self.forks.is_empty() => {
                let (fork, lockers, signers) =
                    (self.any_fork(), self.some_seats(), self.some_seats());
                self.certify(fork, &lockers, &signers);
            }
            7 => self.answer_a_later_certificate(),
            8 => {
                self.now += self.ledger().profile().deadline() * self.luck.pick(&[1, 1, 6, 30]) / 10
            }
            9..=12 => {
                let (known, loses_power) = (self.honest[seat].block, self.luck.percent(5));
                let any = known + self.luck.below(self.blocks.len() - known);
                self.honest[seat].block = self.luck.pick(&[known, any, self.blocks.len() - 1]);
                self.poll(seat, loses_power);
            }
            13 | 14 if !self.votes.is_empty() => {
                let (seat, vote) = self.votes[self.luck.below(self.votes.len())].clone();
                self.order_vote(seat, vote);
            }
            15 | 16 => self.lie_to_the_ledger(),
            17 if self.is_interruptible => self.freeze(),
            18 => self.cut_power(seat),
            _ => {}
        }
    }

    fn any_fork(&mut self) -> usize {
        let any = self.luck.below(self.forks.len());
        self.luck.pick(&[any, self.forks.len() - 1])
    }

    /// Often just as many as the liars need.
    fn some_seats(&mut self) -> Vec<usize> {
        let mut seats = Vec::from_iter(0..self.honest.len());
        self.luck.shuffle(&mut seats);
        let needed = self.needed();
        seats.truncate(self.luck.pick(&[0, needed - 1, needed, needed, needed, seats.len()]));
        seats
    }

    /// Signs a batch after the last one, or after any other. It may repeat another's header with other
    /// commitments.
    fn append(&mut self) {
        let mut chain = match self.forks.is_empty() {
            true => Vec::new(),
            false => {
                let parent = self.any_fork();
                self.forks[parent].chain.clone()
            }
        };
        let is_closed = |&fork: &usize| self.forks[fork].batch.locked.chain.is_last;
        if chain.last().is_some_and(is_closed) || self.luck.percent(20) {
            chain.pop();
        }
        let after = chain.last().map_or(Chain::EMPTY, |&it| self.forks[it].batch.locked.chain);
        let false_pages = [(); REPLICAS]
            .map(|()| if self.luck.percent(10) { self.luck.pick(&[1, 1, PAGES]) } else { 0 });
        let label = chain.last().map_or(0, |&it| it as u64 + 1) << 8 | self.luck.within(0..2);
        let is_last = label % 2 == 1 && chain.len() > 2 && self.outcome.history[0] < 64;
        let draft =
            Draft { pages: PAGES, label: label << 1 | u64::from(is_last), is_last, false_pages };
        let batch = MaskedBatch::new(&self.terms, after, &draft);
        if self.forks.len() == MAX_FORKS
            || self.forks.iter().any(|it| it.batch.locked == batch.locked)
        {
            return;
        }
        chain.push(self.forks.len());
        let (lock_shares, answered, receipt_shares) = Default::default();
        self.forks.push(Fork {
            batch,
            chain,
            false_pages,
            lock_shares,
            lock: None,
            answered,
            receipt_shares,
        });
        let (lockers, others) = (self.some_seats(), self.some_seats());
        let signers = if self.luck.percent(60) { &lockers } else { &others };
        self.certify(self.forks.len() - 1, &lockers, signers);
    }

    /// Asks some verifiers for lock shares, also again, and shows others the openings.
    pub(super) fn certify(&mut self, fork: usize, lockers: &[usize], signers: &[usize]) {
        let chain = &self.forks[fork].chain;
        let sent = &chain[self.luck.pick(&[0, 0, 0, chain.len() - 1])..];
        let commit = Commit(sent.iter().map(|&it| self.forks[it].batch.signed.clone()).collect());
        let commit = self.check(&commit);
        for &seat in lockers {
            self.interrupt(fork);
            let loses_power = self.luck.percent(2);
            self.send_commit(seat, &commit, loses_power);
        }
        let Some((lock, genuine)) = self.forks[fork].lock.clone() else { return };
        for node in 0..self.luck.pick(&[REPLICAS - 1, REPLICAS, REPLICAS, REPLICAS, REPLICAS]) {
            let open = self.forks[fork].batch.answer(&self.terms, node, &lock);
            for &seat in signers {
                self.interrupt(fork);
                if self.forks[fork].lock_shares.contains_key(&seat) {
                    self.forks[fork].answered.entry((seat, node)).or_insert(self.now);
                }
                let loses_power = self.luck.percent(1);
                self.send_open(seat, &genuine, &open, loses_power);
            }
        }
    }

    /// The nodes answer the challenge that another batch's certificate would pick.
    fn answer_a_later_certificate(&mut self) {
        let certified =
            self.forks.iter().filter_map(|fork| Some((&fork.batch, fork.lock.as_ref()?)));
        let mut certified = Vec::from_iter(certified);
        self.luck.shuffle(&mut certified);
        let [(batch, (own, _)), (_, (other, genuine)), ..] = certified[..] else { return };
        let lock = Certified { statement: own.statement, signature: other.signature };
        let answer = |node| Open { lock: lock.clone(), ..batch.answer(&self.terms, node, other) };
        let (answers, genuine) = (Vec::from_iter((0..REPLICAS).map(answer)), genuine.clone());
        for seat in 0..self.honest.len() {
            answers.iter().for_each(|open| self.send_open(seat, &genuine, open, false));
        }
    }

    /// A liar shows an empty, stale, invented or true tip or advance.
    fn lie_to_the_ledger(&mut self) {
        let liars = self.honest.len()..self.terms.committee.verifiers.len();
        let seat = liars.start + self.luck.below(liars.len());
        if self.forks.is_empty() || self.luck.percent(70) {
            return self.order_vote(seat, Vote::Tip(LANE, None));
        }
        let fork = self.any_fork();
        let own = self.forks[fork].lock.as_ref();
        let borrowed =
            self.forks.iter().find_map(|it| it.lock.as_ref()).filter(|_| self.luck.percent(30));
        let Some((lock, _)) = own.or(borrowed) else { return };
        let listed = |&it: &usize| {
            let signed = &self.forks[it].batch.signed;
            let commitments = std::array::from_fn(|seat| signed.commits[seat].statement.commitment);
            let header = signed.header.statement;
            LaneBatch { batch: header.batch, is_last: header.is_last, commitments }
        };
        let batches = self.forks[fork].chain.iter().map(listed).collect();
        let shown = LockedBatches { first: 0, batches, lock: lock.signature };
        self.outcome.note(own.is_none(), "an invented chain");
        let is_tip = self.luck.percent(60);
        self.order_vote(
            seat,
            if is_tip { Vote::Tip(LANE, Some(shown)) } else { Vote::Advance(LANE, shown) },
        );
    }

    fn freeze(&mut self) {
        let action = match self.luck.below(4) {
            0 => Action::Freeze(LANE),
            1 => Action::CloseSector(LANE.sector),
            2 => Action::Demand { sector: LANE.sector, segment: LANE.segment },
            _ => Action::TakeLease { lease: LeaseId(1), after: None },
        };
        self.order(&key("gateway", 0), action);
    }

    /// One verifier or all of them. Each may come back to a ledger that is a little older.
    fn cut_power(&mut self, seat: usize) {
        if !self.has_lost_a_journal && self.luck.percent(4) {
            self.has_lost_a_journal = true;
            self.honest[seat].lanes.lose_journal();
        }
        let seats = if self.luck.percent(15) { 0..self.honest.len() } else { seat..seat + 1 };
        for honest in &mut self.honest[seats] {
            honest.lanes.restart();
            honest.block = honest.block.saturating_sub(self.luck.pick(&[0, 0, 3, 10]));
        }
    }
}
