//! Nodes that send a real proof, but not this node's for this round in time.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use daemon::lock;
use protocol::calls::node::{Challenge, Proof, Target};
use protocol::{PublicKey, RoundId};
use tokio::time::{Instant, sleep_until};

use super::{Honest, Trick};
use crate::Rogue;

pub(super) struct Latecomer;

#[async_trait]
impl Trick for Latecomer {
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        // Soon enough that the verifier is still listening.
        let late = tokio::time::sleep(rogue.profile().deadline().mul_f64(1.1));
        tokio::join!(Honest.prove(rogue, verifier, call), late).0
    }
}

/// A real reseal takes four deadlines, but the rules promise to accept none that took over two.
pub(crate) const TIPPED_DEADLINES: f64 = 2.25;

/// Keeps when it first heard of each round.
#[derive(Default)]
pub(super) struct Tipped(Mutex<HashMap<RoundId, Instant>>);

#[async_trait]
impl Trick for Tipped {
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        let tipped_at = *lock(&self.0).entry(call.round).or_insert_with(Instant::now);
        if !call.targets.is_empty() {
            sleep_until(tipped_at + rogue.profile().deadline().mul_f64(TIPPED_DEADLINES)).await;
        }
        Honest.prove(rogue, verifier, call).await
    }
}

/// Keeps the last true proof that each node made for each verifier.
#[derive(Default)]
pub(super) struct Replayer(Mutex<HashMap<[PublicKey; 2], Proof>>);

#[async_trait]
impl Trick for Replayer {
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        let fresh = Honest.prove(rogue, verifier, call).await;
        lock(&self.0).insert([rogue.key(), verifier], fresh.clone()).unwrap_or(fresh)
    }
}

#[derive(Default)]
pub(super) struct Relabeller(Replayer);

#[async_trait]
impl Trick for Relabeller {
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        let (round, wanted) = (call.round, call.targets.len());
        let old = self.0.prove(rogue, verifier, call).await.openings;
        Proof { round, openings: old.into_iter().cycle().take(wanted).collect() }
    }
}

pub(super) struct Borrower(pub(super) Vec<Arc<Rogue>>);

#[async_trait]
impl Trick for Borrower {
    async fn prove(&self, rogue: &Rogue, _: PublicKey, call: Challenge) -> Proof {
        let borrow = |target: &Target| {
            let mut friends = self.0.iter().filter(|friend| friend.key() != rogue.key());
            friends.find_map(|friend| {
                let store = friend.node.store();
                let replica = store.replica_of(target.replica.sector)?.id;
                store.open_leaf(&Target { replica, ..*target }, true).ok()
            })
        };
        let borrowed = |target| Some(borrow(target).expect("a friend holds the same sector"));
        Proof { round: call.round, openings: call.targets.iter().map(borrowed).collect() }
    }
}
