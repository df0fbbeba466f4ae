//! The costly checks of a lane's messages. They need no state, so any thread can make them.

use std::sync::Arc;

use ledger::Ledger;
use proof::{Layout, Tie};
use protocol::calls::lanes::{Commit, LaneError, Open, SignedBatch};
use protocol::calls::tails::CertifyBatch;
use protocol::{
    BatchHeader, Certified, Committed, LaneBatch, LaneTerms, Locked, NetworkKey, PublicKey,
    REPLICAS, Vote,
};

use super::voter::unclosed;
use crate::certificates::Certificates;

/// A [`Commit`] whose signatures are those of its lane's owner and nodes.
#[derive(Debug, Clone)]
pub struct Commits {
    /// The index of its first batch.
    pub(super) first: u32,
    pub(super) last: BatchHeader,
    /// Each commitment, with its node's seat and its batch's header.
    pub(super) signed: Vec<(usize, BatchHeader, Committed)>,
}

impl Commits {
    /// Checks every signature.
    pub fn check(ledger: &Ledger, Commit(batches): &Commit) -> Result<Self, LaneError> {
        let first = batches.first().ok_or(LaneError::Invalid)?.header.statement;
        let terms = &unclosed(ledger, first.lane)?.terms;
        let mut checked = Self { first: first.index, last: first, signed: Vec::new() };
        for (index, SignedBatch { header, commits }) in (u64::from(first.index)..).zip(batches) {
            checked.last = header.statement;
            require(checked.last.lane == terms.id && u64::from(checked.last.index) == index)?;
            require((1..=REPLICAS).contains(&commits.len()))?;
            require(header.author == terms.owner && ledger.is_genuine(header))?;
            for commit in commits {
                let seat = terms.seat_of(&commit.author).ok_or(LaneError::Invalid)?;
                require(
                    commit.statement.header == checked.last.hash() && ledger.is_genuine(commit),
                )?;
                checked.signed.push((seat, header.statement, commit.statement));
            }
        }
        Ok(checked)
    }
}

/// A lock certificate that the network has signed.
#[derive(Debug, Clone)]
pub struct GenuineLock(Certified<Locked>);

impl GenuineLock {
    /// Checks the signature, which takes over a millisecond.
    pub fn check(network: &NetworkKey, lock: Certified<Locked>) -> Result<Self, LaneError> {
        require(lock.is_genuine(network)).map(|()| Self(lock))
    }

    /// The same, together with others, and once for the lane and for the block that will carry it.
    pub(crate) async fn check_among(
        certificates: &Certificates,
        ledger: &Ledger,
        lock: Certified<Locked>,
    ) -> Result<Self, LaneError> {
        require(certificates.check(ledger, &lock).await).map(|()| Self(lock))
    }
}

/// The first challenge of a batch that we have locked.
#[derive(Debug, Clone)]
pub struct FirstChallenge {
    pub(super) terms: Arc<LaneTerms>,
    pub(super) batch: LaneBatch,
    pub(super) locked: Locked,
}

/// One node's right answer to a [`FirstChallenge`].
#[derive(Debug, Clone)]
pub struct Passed {
    pub(super) lock: Certified<Locked>,
    pub(super) seat: usize,
}

impl FirstChallenge {
    pub(crate) fn batch(&self) -> CertifyBatch {
        CertifyBatch { sector: self.terms.id.sector, placed: self.terms.id.place(self.batch.batch) }
    }

    /// A node's peers can compute its openings, and could so earn a receipt that it knows nothing of.
    pub fn check_sender(&self, sender: &PublicKey, seat: u8) -> Result<(), LaneError> {
        require(*sender == self.terms.owner || self.terms.seat_of(sender) == Some(seat.into()))
    }

    /// Checks the openings that the batch's own lock certificate picks.
    pub fn check(
        &self,
        network: &NetworkKey,
        GenuineLock(lock): GenuineLock,
        open: &Open,
    ) -> Result<Passed, LaneError> {
        let (Self { terms, batch, locked }, seat) = (self, usize::from(open.seat));
        require(lock.statement == *locked && seat < REPLICAS)?;
        let (tie, layout) = (self.tie(network, seat), layout(terms));
        let targets = terms.first_challenge(seat, batch.batch, &lock.signature);
        require(open.openings.len() == targets.len())?;
        for (opening, target) in open.openings.iter().zip(targets) {
            require(tie.verify(opening, &batch.commitments[seat], &layout, target.leaf).is_ok())?;
        }
        Ok(Passed { lock, seat })
    }

    /// The vote against a node that has itself opened a false copy. Anyone else could have spoiled a
    /// right opening.
    pub fn accusation(
        &self,
        network: &NetworkKey,
        sender: &PublicKey,
        open: &Open,
    ) -> Option<Vote> {
        let Self { terms, batch, .. } = self;
        let seat = terms.seat_of(sender).filter(|&seat| seat == usize::from(open.seat))?;
        let (tie, layout) = (self.tie(network, seat), layout(terms));
        let targets = terms.first_challenge(seat, batch.batch, &open.lock.signature);
        let is_false = open.openings.iter().zip(targets).any(|(opening, target)| {
            tie.is_of_batch(opening, &batch.commitments[seat], &layout, target.leaf) == Ok(false)
        });
        is_false.then_some(Vote::FalseCopy(terms.id, open.seat))
    }

    fn tie(&self, network: &NetworkKey, seat: usize) -> Tie {
        let (id, node) = (self.terms.id, &self.terms.nodes[seat]);
        let placed = id.place(self.batch.batch);
        let mask = node.pad.mask(network, &node.peer.key, id.replica(seat), &placed);
        Tie { mask, pad_root: node.pad_root }
    }
}

pub(super) fn layout(terms: &LaneTerms) -> Layout {
    Layout::new(terms.seal.segment_bytes()).expect("the ledger has checked the seal")
}

fn require(holds: bool) -> Result<(), LaneError> {
    holds.then_some(()).ok_or(LaneError::Invalid)
}
