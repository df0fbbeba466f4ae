//! Nodes that are short of one replica's worth, and prove all the rest.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use daemon::lock;
use protocol::calls::node::{Challenge, Proof, Target};
use protocol::{PublicKey, RoundId};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use super::{Honest, Trick};
use crate::Rogue;

/// Says which leaves a node lacks.
pub(super) trait Lack: Send + Sync {
    fn lacks(&self, rogue: &Rogue, target: &Target) -> bool;
}

/// Owns up to what it lacks, which is the least costly way to miss.
pub(super) struct Short<L>(pub(super) L);

#[async_trait]
impl<L: Lack> Trick for Short<L> {
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        let mut proof = Honest.prove(rogue, verifier, call.clone()).await;
        for (target, opening) in call.targets.iter().zip(&mut proof.openings) {
            opening.take_if(|_| self.0.lacks(rogue, target));
        }
        proof
    }
}

pub(super) struct OneReplica;

impl Lack for OneReplica {
    fn lacks(&self, rogue: &Rogue, target: &Target) -> bool {
        rogue.dropped == Some(target.replica)
    }
}

/// With R replicas, every Rth leaf of each. The stripe moves on from one replica to the next, so
/// that the holes add up to exactly one.
pub(super) struct Scattered;

impl Lack for Scattered {
    fn lacks(&self, rogue: &Rogue, target: &Target) -> bool {
        let replicas = rogue.replicas();
        replicas[target.leaf as usize % replicas.len()] == target.replica
    }
}

/// Has its dropped replica back, at no cost, for the whole of the slot in which it is swept.
pub(super) struct AheadOfTheSweep;

#[async_trait]
impl Trick for AheadOfTheSweep {
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        // A challenge starts with the slot's share of the sweep.
        let share = rogue.replicas().len().div_ceil(rogue.profile().window_slots as usize);
        match call.targets.iter().take(share).any(|swept| OneReplica.lacks(rogue, swept)) {
            true => Honest.prove(rogue, verifier, call).await,
            false => Short(OneReplica).prove(rogue, verifier, call).await,
        }
    }
}

/// The gang's first node has scattered holes. Whenever it is asked for one, the whole gang stays
/// silent, so that the verifiers suspect their own network.
pub(super) struct FakeOutage {
    leader: PublicKey,
    /// Whether each round asks the leader for a leaf that it lacks.
    hits: Mutex<HashMap<RoundId, Arc<SetOnce<bool>>>>,
}

impl FakeOutage {
    pub(super) fn led_by(leader: &Rogue) -> Self {
        Self { leader: leader.key(), hits: Mutex::default() }
    }
}

#[async_trait]
impl Trick for FakeOutage {
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        let deadline = rogue.profile().deadline();
        let hit = lock(&self.hits).entry(call.round).or_default().clone();
        if rogue.key() == self.leader {
            let is_hit = call.targets.iter().any(|target| Scattered.lacks(rogue, target));
            let _set_by_the_first_verifier = hit.set(is_hit);
        }
        // The leader is not asked at all in another node's first challenge.
        if timeout(deadline / 2, hit.wait()).await == Ok(&true) {
            // No verifier listens for this long.
            sleep(3 * deadline).await;
            return Proof { round: call.round, openings: Vec::new() };
        }
        Honest.prove(rogue, verifier, call).await
    }
}
