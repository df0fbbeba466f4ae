//! The verifiers, who vote on whatever the ledger had open when the slot began.

use ledger::{Ledger, Round};
use protocol::threshold::NetworkSignature;
use protocol::{Action, Finding, Miss, NodeId, ReplicaId, Scope, UnixTime, Vote};
use serde::Serialize;

use super::blocks::{Author, Work};
use crate::founding::{beacon, key};

/// What the flood and the uploads ask of the verifiers. The backlog and the slots come on top.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub(super) struct Load {
    repairs: f64,
    /// Each has a beacon of its own.
    rounds: f64,
    transactions: f64,
    /// Segments that one verifier fetches, and their size. A masked one comes with its pad, and so
    /// counts twice.
    inspected_segments: f64,
    inspected_mb: f64,
}

pub(super) struct Votes {
    verifiers: Vec<Author>,
    silent: Vec<(NodeId, Miss)>,
    seed: u64,
    totals: Load,
}

impl Votes {
    pub(super) fn new(ledger: &Ledger, seed: u64) -> Self {
        let seats = 0..ledger.committee().verifiers.len();
        Self {
            verifiers: seats.map(|seat| key("verifier", seat).into()).collect(),
            silent: Vec::new(),
            seed,
            totals: Load::default(),
        }
    }

    pub(super) fn lose(&mut self, lost: &[NodeId]) {
        self.silent = lost.iter().map(|&node| (node, Miss::Silent)).collect();
    }

    pub(super) fn on_the_slot(&self, ledger: &Ledger, is_signed: bool) -> Work {
        let slot = ledger.rounds().find(|round| round.is_slot()).expect("a slot is open");
        self.reports(slot, &self.silent, is_signed).collect()
    }

    /// Every first challenge, placement and inspection passes. The backlog is left to grow.
    pub(super) fn on_checks(&self, ledger: &Ledger, is_signed: bool) -> Work {
        let rounds = ledger.rounds().filter(|round| !round.is_slot());
        let reports = rounds.flat_map(|round| self.reports(round, &[], is_signed));
        let scopes = [Scope::Repair, Scope::Seal, Scope::Service];
        let asked = scopes.map(|it| ledger.inspections(it, ReplicaId::FIRST));
        let findings = asked.into_iter().flatten().flat_map(|asked| {
            let (scope, replica, serial) = (asked.scope, asked.replica, asked.serial);
            let vote = Vote::Inspected { scope, replica, serial, finding: Finding::Sound };
            let chosen = &self.verifiers[..ledger.committee().one_honest()];
            chosen.iter().map(move |verifier| (verifier.clone(), Action::Vote(vote.clone())))
        });
        reports.chain(findings).collect()
    }

    fn reports(
        &self,
        round: &Round,
        misses: &[(NodeId, Miss)],
        is_signed: bool,
    ) -> impl Iterator<Item = (Author, Action)> + use<'_> {
        let mut made_up = NetworkSignature([0; 48]);
        made_up.0[..8].copy_from_slice(&round.opened.round.0.to_le_bytes());
        made_up.0[8..16].copy_from_slice(&self.seed.to_le_bytes());
        let beacon = if is_signed { beacon(&round.opened) } else { made_up };
        let vote = Vote::Report {
            round: round.opened.round,
            beacon,
            clock: UnixTime::default(),
            misses: Some(misses.into()),
        };
        self.verifiers.iter().map(move |verifier| (verifier.clone(), Action::Vote(vote.clone())))
    }

    pub(super) fn count(&mut self, work: &Work) {
        let (totals, each) = (&mut self.totals, 1.0 / self.verifiers.len() as f64);
        totals.transactions += work.len() as f64;
        for (_, action) in work {
            match action {
                Action::CommitRepair { .. } => totals.repairs += 1.0,
                Action::Vote(Vote::Report { .. }) => totals.rounds += each,
                Action::Vote(Vote::Inspected { .. }) => totals.inspected_segments += each,
                _ => {}
            }
        }
    }

    pub(super) fn forget_load(&mut self) {
        self.totals = Load::default();
    }

    pub(super) fn load(&self, ledger: &Ledger, seconds: f64) -> Load {
        let Load { repairs, rounds, transactions, inspected_segments: segments, .. } = self.totals;
        Load {
            repairs: repairs / seconds,
            rounds: rounds / seconds,
            transactions: transactions / seconds,
            inspected_segments: segments / seconds,
            inspected_mb: segments / seconds * ledger.profile().segment_bytes() as f64 / 1e6,
        }
    }
}
