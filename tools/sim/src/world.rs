//! Moves everything on, one step at a time.

use std::sync::OnceLock;

use ledger::Ledger;

use crate::founding::{self, Shape};
use crate::gateway::Gateway;
use crate::maskers::Maskers;
use crate::member::Member;
use crate::nodes::Repairers;
use crate::observer::{Outcome, Progress};
use crate::plan::Plan;
use crate::scene::Scene;
use crate::surroundings::Surroundings;
use crate::{Millis, STEP_MS, operators};

const CLIENT_STEP_MS: Millis = 100;

pub(crate) struct World {
    scene: Scene,
    members: Vec<Member>,
    gateway: Gateway,
    maskers: Maskers,
    repairers: Repairers,
}

impl World {
    pub(crate) fn new(ledger: Ledger, plan: Plan) -> Self {
        let seats = plan.shape.verifiers;
        Self {
            members: (0..seats).map(|seat| Member::new(seat, seats)).collect(),
            gateway: Gateway::new(&ledger),
            maskers: Maskers::new(),
            repairers: Repairers::new(),
            scene: Scene::new(ledger, plan),
        }
    }

    pub(crate) fn run(mut self) -> Outcome {
        while self.step() {}
        self.scene.observer.outcome(self.scene.chain.last().digest)
    }

    /// Runs to the end, and gives the ledger for other runs to start from.
    fn stock(mut self) -> Ledger {
        while self.step() {}
        let Scene { observer, chain, .. } = self.scene;
        assert_eq!(observer.outcome(chain.last().digest).broken, None, "with no fault at all");
        chain.tip().clone()
    }

    /// Says whether there is more to see.
    fn step(&mut self) -> bool {
        let scene = &mut self.scene;
        scene.now += STEP_MS;
        let now = scene.now;
        scene.observer.set_time(now);
        let is_final = scene.chain.step(now, &scene.plan, &mut scene.luck);
        if is_final && !scene.chain.last().transactions.is_empty() {
            scene.observer.finalized(scene.chain.tip(), &self.gateway);
        }
        self.members.iter_mut().for_each(|member| member.step(scene));
        self.gateway.step_attempts(scene);
        if now.is_multiple_of(CLIENT_STEP_MS) {
            let Scene { plan, chain, luck, replies, .. } = scene;
            let around = &mut Surroundings { now, plan, chain, luck };
            self.gateway.step(&self.maskers, replies, around);
            self.maskers.step(around);
            self.repairers.step(around);
            operators::step(around);
            let progress = Progress {
                all_level: scene.plan.honest().all(|seat| self.members[seat].is_level(scene)),
                has_saved: self.gateway.has_saved_since(scene.plan.calm_from),
                has_answered_all: self.gateway.has_answered_all(),
            };
            return !scene.observer.is_over(scene.chain.tip(), progress);
        }
        true
    }
}

/// A ledger whose nodes are proving a few sectors, which a run with no faults has saved.
pub(crate) fn stocked(shape: Shape) -> Ledger {
    static STOCKED: [OnceLock<Ledger>; Shape::ALL.len()] = [const { OnceLock::new() }; _];
    let place = Shape::ALL.iter().position(|known| *known == shape);
    STOCKED[place.expect("a listed shape")]
        .get_or_init(|| World::new(founding::empty(shape), Plan::quiet(shape)).stock())
        .clone()
}
