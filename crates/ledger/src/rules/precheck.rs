//! Checking each signature once, and a block's signatures ahead of time on other threads.
//!
//! This changes no outcome. A rule that needs a signature checks it, unless this process has lately
//! found that very signature genuine on that very statement.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Mutex, PoisonError};

use protocol::threshold::NetworkSignature;
use protocol::{
    Action, LaneId, Locked, NetworkKey, RoundOpened, Signed, Statement, Transaction, Vote,
};
use serde::Serialize;

use crate::Ledger;

/// At least so many signatures are remembered, and at most twice as many, in 8 MiB. That covers
/// ten seconds of a peak hour, and a vote reaches its block in less.
const REMEMBERED: usize = 1 << 16;

/// The signatures that were lately found genuine: the newer ones, and the older.
#[derive(Default)]
pub(crate) struct Genuine(Mutex<[HashSet<blake3::Hash>; 2]>);

impl Genuine {
    fn contains(&self, claim: &blake3::Hash) -> bool {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).iter().any(|it| it.contains(claim))
    }

    fn insert(&self, claim: blake3::Hash) {
        let [newer, older] = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if newer.len() == REMEMBERED {
            *older = std::mem::take(newer);
        }
        newer.insert(claim);
    }
}

/// That `evidence` is a signature on this message. The message is encoded with its length, and an
/// author with a signature is longer than the network's signature, so no two claims share a hash.
fn claim(message: &[u8], evidence: impl Serialize) -> blake3::Hash {
    blake3::hash(&codec::encode(&(message, evidence)))
}

/// A statement that the network is said to have signed, in a form that can be checked with others.
#[derive(Clone)]
pub struct Certificate {
    message: Vec<u8>,
    signature: NetworkSignature,
}

impl Certificate {
    /// It is not checked yet.
    pub fn new(
        network: &NetworkKey,
        statement: &impl Statement,
        signature: NetworkSignature,
    ) -> Self {
        Self { message: statement.to_sign(network), signature }
    }

    fn claim(&self) -> blake3::Hash {
        claim(&self.message, self.signature)
    }
}

/// The signatures in one transaction.
pub struct Precheck {
    transaction: Signed<Transaction>,
    /// A beacon that the ledger has yet to learn, or a lane's lock certificate, if this transaction
    /// is the first to show it.
    certificate: Option<Certificate>,
}

impl Ledger {
    /// Whether the author signed this. Clones of a ledger remember each other's findings.
    pub fn is_genuine(&self, signed: &Signed<impl Statement>) -> bool {
        let network = &self.genesis().key;
        let claim = claim(&signed.statement.to_sign(network), (signed.author, signed.signature));
        self.genuine.contains(&claim)
            || signed.is_genuine(network).then(|| self.genuine.insert(claim)).is_some()
    }

    /// The same for the network's signature.
    pub fn is_certified(&self, statement: &impl Statement, signature: &NetworkSignature) -> bool {
        self.are_all_certified(&[Certificate::new(&self.genesis().key, statement, *signature)])
    }

    /// Whether this certificate is remembered as genuine. It checks nothing.
    pub fn remembers(&self, certificate: &Certificate) -> bool {
        self.genuine.contains(&certificate.claim())
    }

    /// Whether every one of these is genuine. Those that are new share one pairing check.
    pub fn are_all_certified(&self, certificates: &[Certificate]) -> bool {
        let claimed = certificates.iter().map(|it| (it.claim(), (&it.message[..], it.signature)));
        let new: HashMap<_, _> =
            claimed.filter(|(claim, _)| !self.genuine.contains(claim)).collect();
        let are_genuine =
            new.is_empty() || self.genesis().key.signed_all(&Vec::from_iter(new.values().copied()));
        if are_genuine {
            new.into_keys().for_each(|claim| self.genuine.insert(claim));
        }
        are_genuine
    }

    /// Checks these signatures, and remembers the genuine ones. Nothing inside a forged transaction
    /// is looked at.
    pub fn precheck(&self, all: &[Precheck]) {
        let genuine = all.iter().filter(|it| self.is_genuine(&it.transaction));
        let certificates = Vec::from_iter(genuine.filter_map(|it| it.certificate.clone()));
        if !self.are_all_certified(&certificates) && certificates.len() > 1 {
            certificates.chunks(1).for_each(|one| _ = self.are_all_certified(one));
        }
    }

    /// The checks that applying these transactions is likely to need.
    pub(super) fn prechecks(&self, transactions: &[Signed<Transaction>]) -> Vec<Precheck> {
        let is_wanted = |it: &&Signed<_>| !self.is_moot(it) && self.check_cheaply(it).is_ok();
        let wanted = transactions.iter().filter(is_wanted).cloned();
        let (network, mut rounds, mut lanes) =
            (&self.genesis().key, BTreeSet::new(), BTreeSet::new());
        let precheck = |transaction| {
            let beacon = self.new_beacon(&transaction).filter(|(it, _)| rounds.insert(it.round));
            let beacon = beacon.map(|(it, signature)| Certificate::new(network, &it, signature));
            let lock = self.new_lock(&transaction, &mut lanes);
            let lock = lock.map(|(it, signature)| Certificate::new(network, &it, signature));
            Precheck { transaction, certificate: beacon.or(lock) }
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
}
