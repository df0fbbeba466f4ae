//! Verifiers that find every node sound, and answer from the latest block.

use std::collections::BTreeMap;

use ledger::{Answers, Ledger};
use protocol::calls::directory::DirectoryChanges;
use protocol::calls::history::{HasBlock, ShowStamp};
use protocol::calls::lanes::StrandedAt;
use protocol::calls::lanes::{Commit, EndOfLane, TermsOf};
use protocol::calls::question::{
    BalanceOf, ConfirmLease, IsDecoded, LeaseOf, Locate, LossesOf, Now, OutcomeOf, Question,
    SectorsOf, UnheededBefore,
};
use protocol::calls::release::RulesInForce;
use protocol::calls::report::{CustodyOf, GetStatus, StatusOf};
use protocol::calls::tails::{BatchesOf, CertifyBatch, DataRootsOf, TailsOf};
use protocol::calls::verifier::{
    Certify, CertifyCommittee, Collect, Endorsed, HasLostHistory, ReadClock, Submit,
};
use protocol::threshold::{NetworkSignature, SignatureShare};
use protocol::{
    Action, Finding, ReplicaId, Scope, SecretKey, SectorId, SegmentSet, Statement, UnixTime, Vote,
};
use sim::founding;

use super::{Lanes, Pool, Reply, Request};
use crate::{Millis, host};

pub(super) const SEATS: usize = 4;
const SCOPES: [Scope; 7] = {
    use Scope::*;
    [Repair, Service, Backlog, Demand, Recheck, Seal, Pad]
};

pub(super) struct Verifiers {
    keys: Vec<SecretKey>,
    next_slot: Millis,
    /// Each holds the whole key, so all give the same share of a statement.
    signed: BTreeMap<Vec<u8>, NetworkSignature>,
}

impl Verifiers {
    pub(super) fn new() -> Self {
        let keys = (0..SEATS).map(|seat| founding::key("verifier", seat)).collect();
        Self { keys, next_slot: 0, signed: BTreeMap::new() }
    }

    pub(super) fn vote(&mut self, ledger: &Ledger, lanes: &Lanes, pool: &mut Pool) {
        let mut rounds = Vec::from_iter(ledger.rounds().filter(|round| !round.is_slot()));
        let is_slot = self.next_slot <= host::now();
        if is_slot {
            self.next_slot = host::now() + Millis::from(ledger.profile().slot_ms);
            rounds.extend(ledger.rounds().find(|round| round.is_slot()));
        }
        let reports = rounds.into_iter().map(|round| {
            let mut beacon = NetworkSignature([0; 48]);
            rand::fill(&mut beacon.0);
            Vote::Report { round: round.opened.round, beacon, clock: clock(), misses: Some(vec![]) }
        });
        let asked = SCOPES.into_iter().flat_map(|it| ledger.inspections(it, ReplicaId::FIRST));
        let findings = asked.map(|it| Vote::Inspected {
            scope: it.scope,
            replica: it.replica,
            serial: it.serial,
            finding: Finding::Sound,
        });
        for vote in reports.chain(findings).chain(lanes.votes(ledger, is_slot)) {
            self.keys.iter().for_each(|key| pool.add(ledger, key, Action::Vote(vote.clone())));
        }
    }

    pub(super) fn answer(
        &mut self,
        seat: usize,
        ledger: &Ledger,
        lanes: &Lanes,
        pool: &mut Pool,
        request: Request,
    ) -> Option<Reply> {
        let submit = |Submit(signed)| {
            if pool.0.contains(&signed) {
                return Ok(());
            }
            ledger.screen(&signed).map(|()| pool.0.push(signed))
        };
        let questions = [
            question::<Now>,
            question::<ConfirmLease>,
            question::<OutcomeOf>,
            question::<BalanceOf>,
            question::<LeaseOf>,
            question::<UnheededBefore>,
            question::<RulesInForce>,
            question::<SectorsOf>,
            question::<LossesOf>,
            question::<DirectoryChanges>,
            question::<TailsOf>,
            question::<BatchesOf>,
            question::<DataRootsOf>,
            question::<CustodyOf>,
            question::<IsDecoded>,
            question::<GetStatus>,
            question::<StatusOf>,
            question::<TermsOf>,
            question::<EndOfLane>,
            question::<StrandedAt>,
        ];
        (questions.into_iter().find_map(|question| question(ledger, request)))
            .or_else(|| request.serve(submit))
            .or_else(|| request.serve(|ReadClock| Some(clock())))
            .or_else(|| request.hold(|_: Collect| None))
            .or_else(|| request.hold(|_: Commit| None))
            .or_else(|| request.serve(|HasLostHistory| false))
            .or_else(|| request.serve(|_: HasBlock| Some(true)))
            .or_else(|| request.serve(|ShowStamp(shown)| Some(shown)))
            .or_else(|| {
                request.serve(|CertifyCommittee| Some(self.sign(seat, ledger.committee().clone())))
            })
            .or_else(|| {
                request.hold(|call: Certify| {
                    Some(Some(ledger.saved(&call)?.map(|saved| self.sign(seat, saved))))
                })
            })
            .or_else(|| {
                request.hold(|call: CertifyBatch| {
                    let outcome =
                        ledger.saved_batch(&call).or_else(|| lanes.saved(&call).map(Ok))?;
                    Some(Some(outcome.map(|saved| self.sign(seat, saved))))
                })
            })
    }

    fn sign<T: Statement>(&mut self, seat: usize, statement: T) -> Endorsed<T> {
        let signed = self.signed.entry(codec::encode(&statement));
        let signature = *signed.or_insert_with(|| founding::network_signature(&statement));
        Endorsed { statement, share: SignatureShare { index: seat as u32, signature } }
    }
}

fn question<Q: Question>(ledger: &Ledger, request: Request) -> Option<Reply>
where
    Ledger: Answers<Q>,
{
    request.hold(|question: Q| ledger.answer(&question).map(Some))
}

/// Real verifiers would have failed to read the `lost` sectors from each holder, and recorded that.
pub(super) fn locate(ledger: &Ledger, lost: &[SectorId], request: Request) -> Option<Reply> {
    request.hold(|question: Locate| {
        let mut found = ledger.answer(&question)?;
        if let Some(sector) = found.as_mut().filter(|it| lost.contains(&it.id)) {
            let all = SegmentSet::first(sector.segments);
            sector.seats.iter_mut().chain(&mut sector.retired).for_each(|it| it.unreadable = all);
        }
        Some(Some(found))
    })
}

fn clock() -> UnixTime {
    UnixTime(host::EPOCH_MS + host::now())
}
