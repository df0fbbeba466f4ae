//! How one synthetic node answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use daemon::lock;
use protocol::calls::node::{Challenge, ListRoots, Pledge, Proof, Read};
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
    /// Of the few rounds that asked for something that it lacks.
    callers: Mutex<BTreeMap<RoundId, Callers>>,
}

#[derive(Default)]
struct Callers {
    friend: Option<PublicKey>,
    witnesses: BTreeSet<PublicKey>,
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
    net::Router::new(Arc::new(Node { swarm, index, cheat, slanderer, callers: Mutex::default() }))
        .route(async |node: Arc<Node>, caller, challenge| {
            node.prove(caller, challenge, false).await
        })
        .route(async |node: Arc<Node>, caller, Pledge { challenge, salt }| {
            node.prove(caller, challenge, true).await.fingerprints(&salt)
        })
        .route(async |node: Arc<Node>, _, _: ListRoots| Ok(node.swarm.specimen.roots.clone()))
        .route(async |node: Arc<Node>, _, _: Read| Ok(node.swarm.specimen.read.clone()))
}

impl Node {
    async fn prove(&self, caller: PublicKey, challenge: Challenge, is_pledge: bool) -> Proof {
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
            match self.dodge(cheat, round, caller, is_pledge) {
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

    fn dodge(&self, cheat: Cheat, round: RoundId, caller: PublicKey, is_pledge: bool) -> Dodge {
        let mut callers = lock(&self.callers);
        let Callers { friend, witnesses } = callers.entry(round).or_default();
        match cheat {
            Cheat::Dropped => Dodge::OwnUp,
            Cheat::Scattered => Dodge::Guess,
            Cheat::Resealing => Dodge::ShowLate,
            _ if is_pledge => {
                witnesses.insert(caller);
                Dodge::Guess
            }
            Cheat::Bluffing if witnesses.contains(&caller) => Dodge::Show,
            Cheat::Withholding if witnesses.contains(&caller) => Dodge::SayNothing,
            _ if *friend.get_or_insert(caller) == caller => Dodge::Show,
            _ => Dodge::Guess,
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
