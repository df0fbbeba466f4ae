//! The world around the verifiers.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use ledger::Ledger;
use protocol::calls::lanes::Open;
use protocol::calls::tails::CertifyBatch;
use protocol::threshold::NetworkSignature;
use protocol::{LaneId, RoundId, RoundOpened};
use verifier::inspect::Examined;
use verifier::lanes::{Commits, GenuineLock};
use verifier::rounds::{Hearing, Pulse};

use crate::attempt::Replies;
use crate::chain::Chain;
use crate::luck::Luck;
use crate::observer::Observer;
use crate::plan::Plan;
use crate::{Millis, founding};

/// All that a verifier's process can touch.
pub(crate) struct Scene {
    pub(crate) now: Millis,
    pub(crate) plan: Rc<Plan>,
    pub(crate) luck: Luck,
    pub(crate) chain: Chain,
    /// By seat: what is on its way, and when it is due.
    pub(crate) mail: Vec<Vec<(Millis, Input)>>,
    pub(crate) replies: Replies,
    pub(crate) observer: Observer,
    beacons: BTreeMap<RoundId, NetworkSignature>,
    origin: Instant,
}

pub(crate) enum Input {
    Pulse(usize, Pulse),
    Hearings { round: RoundId, is_slot: bool, hearings: Vec<Hearing> },
    RollCall(Instant, Vec<Option<Instant>>),
    Examined(u64, Examined),
    Commit(LaneId, Commits),
    Open(Box<(GenuineLock, Open)>),
    Certify(CertifyBatch),
}

impl Scene {
    pub(crate) fn new(ledger: Ledger, plan: Plan) -> Self {
        let plan = Rc::new(plan);
        Self {
            now: 0,
            luck: Luck::new(plan.seed, "run"),
            observer: Observer::new(plan.clone(), &ledger),
            chain: Chain::new(ledger, &plan),
            mail: (0..plan.shape.verifiers).map(|_| Vec::new()).collect(),
            replies: Replies::default(),
            beacons: BTreeMap::new(),
            origin: Instant::now() + Duration::from_secs(60),
            plan,
        }
    }

    /// What a verifier's clock shows at some time.
    pub(crate) fn clock(&self, seat: usize, time: Millis) -> Instant {
        let jumps = self.plan.faults.jumps(time, seat).map(|span| span.end - span.start);
        let micros = time * (1000 + self.plan.drift[seat]) + 1000 * jumps.sum::<u64>();
        self.origin + Duration::from_micros(micros)
    }

    pub(crate) fn beacon(&mut self, opened: &RoundOpened) -> NetworkSignature {
        *self.beacons.entry(opened.round).or_insert_with(|| founding::beacon(opened))
    }
}
