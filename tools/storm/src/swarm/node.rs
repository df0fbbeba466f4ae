//! How one synthetic node answers.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use daemon::lock;
use protocol::calls::node::{Challenge, ListRoots, Proof, Read};
use protocol::{PublicKey, RoundId};
use tokio::time::sleep;

use super::{Cheat, Swarm};
use crate::news::News;
use crate::plan::key_of;

pub(super) struct Node {
    swarm: Arc<Swarm>,
    index: u32,
    cheat: Option<Cheat>,
    /// A verifier that is shown nothing, and so says no to an honest node as a liar would.
    slanderer: Option<PublicKey>,
    /// The first caller in each of the few rounds that asked for something that it lacks.
    friends: Mutex<BTreeMap<RoundId, PublicKey>>,
}

/// What a cheater does about the leaves that it lacks.
#[derive(Clone, Copy)]
enum Dodge {
    OwnUp,
    Guess,
    Show,
    ShowLate,
    SayNothing,
}

/// The first node after the cheaters is slandered by the last verifier, in every slot.
pub(super) fn router(swarm: Arc<Swarm>, index: u32) -> net::Router<Arc<Node>> {
    let last_verifier = || key_of("verifier", swarm.plan.keepers().len() - 1).public();
    let slanderer = (index == swarm.plan.cheaters).then(last_verifier);
    let cheat = Cheat::of(&swarm.plan, index);
    net::Router::new(Arc::new(Node { swarm, index, cheat, slanderer, friends: Mutex::default() }))
        .route(async |node: Arc<Node>, caller, challenge| node.prove(caller, challenge).await)
        .route(async |node: Arc<Node>, _, _: ListRoots| Ok(node.swarm.specimen.roots.clone()))
        .route(async |node: Arc<Node>, _, _: Read| Ok(node.swarm.specimen.read.clone()))
}

impl Node {
    async fn prove(&self, caller: PublicKey, challenge: Challenge) -> Proof {
        let (Swarm { plan, openings: all, .. }, Challenge { round, targets }) =
            (&*self.swarm, challenge);
        if self.slanderer == Some(caller) {
            return Proof { round, openings: vec![None; targets.len()] };
        }
        let mut openings: Vec<_> = targets.iter().map(|target| all.open(target.leaf)).collect();
        let lacks =
            |&place: &usize| self.cheat.is_some_and(|it| it.lacks(plan, place, &targets[place]));
        let lacking: Vec<_> = (0..targets.len()).filter(lacks).collect();
        if let Some(cheat) = self.cheat.filter(|_| !lacking.is_empty()) {
            self.note_found_wanting();
            match self.dodge(cheat, round, caller) {
                Dodge::OwnUp => lacking.iter().for_each(|&place| openings[place] = None),
                Dodge::Guess => {
                    lacking.iter().for_each(|&at| openings[at] = all.guess(targets[at].leaf))
                }
                Dodge::Show => {}
                Dodge::ShowLate => sleep(plan.profile().deadline().mul_f64(1.1)).await,
                Dodge::SayNothing => std::future::pending().await,
            }
        }
        Proof { round, openings }
    }

    fn dodge(&self, cheat: Cheat, round: RoundId, caller: PublicKey) -> Dodge {
        let friend = *lock(&self.friends).entry(round).or_insert(caller);
        match cheat {
            Cheat::Dropped => Dodge::OwnUp,
            Cheat::Scattered => Dodge::Guess,
            Cheat::Resealing => Dodge::ShowLate,
            _ if caller == friend => Dodge::Show,
            Cheat::Bluffing => Dodge::Guess,
            Cheat::Withholding => Dodge::SayNothing,
        }
    }

    fn note_found_wanting(&self) {
        self.swarm.news.send_modify(|News { found_wanting, .. }| {
            if !found_wanting.contains(&self.index) {
                found_wanting.push(self.index);
            }
        });
    }
}
