//! Moves everything on, one step at a time.

use std::sync::OnceLock;

use ledger::Ledger;

use crate::batches::{BatchGateway, Surroundings};
use crate::founding::{self, Shape};
use crate::gateway::Gateway;
use crate::maskers::Maskers;
use crate::member::Member;
use crate::nodes::Sealers;
use crate::observer::{Outcome, Progress};
use crate::plan::Plan;
use crate::scene::Scene;
use crate::{Millis, STEP_MS};

const CLIENT_STEP_MS: Millis = 100;

pub(crate) struct World {
    scene: Scene,
    members: Vec<Member>,
    sealers: Sealers,
    gateway: Gateway,
    /// On a network with pads these take the gateway's place.
    batches: Option<(BatchGateway, Maskers)>,
}

impl World {
    pub(crate) fn new(ledger: Ledger, plan: Plan) -> Self {
        let batches = plan.shape.has_pads.then(|| (BatchGateway::new(&ledger), Maskers::new()));
        let (seats, scene) = (plan.shape.verifiers, Scene::new(ledger, plan));
        let members = (0..seats).map(|seat| Member::new(seat, seats)).collect();
        Self { scene, members, sealers: Sealers::new(), gateway: Gateway::new(), batches }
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
            let batches = self.batches.as_ref().map(|(gateway, _)| gateway);
            scene.observer.finalized(scene.chain.tip(), &self.gateway.uploads, batches);
        }
        self.members.iter_mut().for_each(|member| member.step(scene));
        if now.is_multiple_of(CLIENT_STEP_MS) {
            let Scene { plan, chain, luck, .. } = scene;
            if let Some((gateway, maskers)) = &mut self.batches {
                let around = &mut Surroundings { now, plan, chain, luck };
                gateway.step(maskers, around);
                maskers.step(around);
            } else {
                self.gateway.step(now, plan, chain, luck);
            }
            self.sealers.step(now, plan, &self.gateway.uploads, chain, luck);
            let all_level = scene.plan.honest().all(|seat| self.members[seat].is_level(scene));
            let (ledger, calm_from) = (scene.chain.tip(), scene.plan.calm_from);
            let progress = match &self.batches {
                Some((gateway, _)) => Progress {
                    all_level,
                    has_saved: gateway.has_saved_since(calm_from),
                    has_answered_all: gateway.has_answered_all(),
                },
                None => Progress {
                    all_level,
                    has_saved: self.gateway.has_saved_since(calm_from, ledger),
                    has_answered_all: self
                        .gateway
                        .uploads
                        .iter()
                        .all(|it| it.is_saved(ledger).is_some()),
                },
            };
            return !scene.observer.is_over(ledger, progress);
        }
        true
    }
}

/// A ledger whose nodes are proving a few sectors, which a run with no faults has saved.
pub(crate) fn stocked(shape: Shape) -> Ledger {
    static STOCKED: [[OnceLock<Ledger>; 2]; Shape::ALL.len()] =
        [const { [const { OnceLock::new() }; _] }; _];
    let place = Shape::ALL.iter().position(|known| *known == Shape { has_pads: false, ..shape });
    STOCKED[place.expect("a listed shape")][usize::from(shape.has_pads)]
        .get_or_init(|| World::new(founding::empty(shape), Plan::quiet(shape)).stock())
        .clone()
}
