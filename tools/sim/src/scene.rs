//! The world around the verifiers.

use std::collections::BTreeMap;
use std::rc::Rc;

use ledger::Ledger;
use protocol::threshold::NetworkSignature;
use protocol::{RoundId, RoundOpened};
use verifier::inspect::Examined;
use verifier::rounds::{Hearing, Pulse};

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
    pub(crate) observer: Observer,
    beacons: BTreeMap<RoundId, NetworkSignature>,
}

pub(crate) enum Input {
    Pulse(usize, Pulse),
    Hearings { round: RoundId, is_slot: bool, hearings: Vec<Hearing> },
    Examined(u64, Examined),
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
            beacons: BTreeMap::new(),
            plan,
        }
    }

    pub(crate) fn beacon(&mut self, opened: &RoundOpened) -> NetworkSignature {
        *self.beacons.entry(opened.round).or_insert_with(|| founding::beacon(opened))
    }
}
