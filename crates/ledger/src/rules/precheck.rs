//! Checking a block's signatures ahead of time, so that other threads can share that work.
//!
//! This changes no outcome. A rule that needs a signature checks it, unless that very signature on
//! that very statement has been found genuine, and only [`Precheck::run`] can say so.

use std::collections::BTreeSet;

use protocol::threshold::NetworkSignature;
use protocol::{
    Action, LaneId, Locked, NetworkKey, RoundOpened, Signed, Statement, Transaction, Vote,
};
use serde::Serialize;

use crate::Ledger;

/// The signatures in one transaction.
pub struct Precheck {
    network: NetworkKey,
    transaction: Signed<Transaction>,
    /// If it is the block's first report of a beacon that the ledger has yet to learn.
    beacon: Option<(RoundOpened, NetworkSignature)>,
    /// If it is the first to show a lock certificate of its lane.
    lock: Option<(Locked, NetworkSignature)>,
}

/// A signature that has been checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Genuine(blake3::Hash);

impl Genuine {
    fn of(network: &NetworkKey, statement: &impl Statement, evidence: impl Serialize) -> Self {
        Self(blake3::hash(&codec::encode(&(statement.to_sign(network), evidence))))
    }

    fn of_signed(network: &NetworkKey, signed: &Signed<impl Statement>) -> Self {
        Self::of(network, &signed.statement, (signed.author, signed.signature))
    }

    fn check(network: &NetworkKey, signed: &Signed<impl Statement>) -> Option<Self> {
        signed.is_genuine(network).then(|| Self::of_signed(network, signed))
    }

    fn certified(
        network: &NetworkKey,
        statement: &impl Statement,
        signature: &NetworkSignature,
    ) -> Option<Self> {
        network.signed(statement, signature).then(|| Self::of(network, statement, signature))
    }
}

impl Precheck {
    /// Those that are genuine. Nothing inside a forged transaction is looked at.
    pub fn run(&self) -> Vec<Genuine> {
        let Self { network, transaction, beacon, lock } = self;
        let Some(outer) = Genuine::check(network, transaction) else { return Vec::new() };
        let mut found = vec![outer];
        found.extend(beacon.and_then(|(opened, it)| Genuine::certified(network, &opened, &it)));
        found.extend(lock.and_then(|(locked, it)| Genuine::certified(network, &locked, &it)));
        found
    }
}

impl Ledger {
    /// The checks that applying these transactions is likely to need.
    pub(super) fn prechecks(&self, transactions: &[Signed<Transaction>]) -> Vec<Precheck> {
        let is_wanted = |it: &&Signed<_>| !self.is_moot(it) && self.check_cheaply(it).is_ok();
        let wanted = transactions.iter().filter(is_wanted).cloned();
        let (mut rounds, mut lanes) = (BTreeSet::new(), BTreeSet::new());
        let precheck = |transaction| Precheck {
            network: self.genesis().key,
            beacon: self.new_beacon(&transaction).filter(|(opened, _)| rounds.insert(opened.round)),
            lock: self.new_lock(&transaction, &mut lanes),
            transaction,
        };
        wanted.map(precheck).collect()
    }

    fn new_lock(
        &self,
        vote: &Signed<Transaction>,
        lanes: &mut BTreeSet<LaneId>,
    ) -> Option<(Locked, NetworkSignature)> {
        match &vote.statement.action {
            Action::Vote(Vote::Advance(id, shown) | Vote::Tip(id, Some(shown)))
                if lanes.insert(*id) =>
            {
                Some((self.locked_by(*id, shown)?, shown.lock))
            }
            _ => None,
        }
    }

    fn new_beacon(&self, report: &Signed<Transaction>) -> Option<(RoundOpened, NetworkSignature)> {
        let Action::Vote(Vote::Report { round, beacon, .. }) = report.statement.action else {
            return None;
        };
        let seat = self.head.committee.seat_of(&report.author)?;
        let round = self.round(round).filter(|it| it.beacon.is_none())?;
        (!round.forgers.contains(&seat)).then_some((round.opened, beacon))
    }

    pub(super) fn is_genuine(&self, signed: &Signed<impl Statement>) -> bool {
        let network = &self.genesis().key;
        self.prechecked.as_ref().is_some_and(|it| it.contains(&Genuine::of_signed(network, signed)))
            || signed.is_genuine(network)
    }

    pub(super) fn is_certified(
        &self,
        statement: &impl Statement,
        signature: &NetworkSignature,
    ) -> bool {
        let network = &self.genesis().key;
        self.prechecked
            .as_ref()
            .is_some_and(|it| it.contains(&Genuine::of(network, statement, signature)))
            || network.signed(statement, signature)
    }
}
