//! Nodes that cheat between signing for a batch and answering its first challenge.

use std::time::Instant;

use async_trait::async_trait;
use futures::future::join_all;
use proof::Commitment;
use protocol::calls::lanes::Commit;
use protocol::{Committed, LaneTerms};

use super::{Honest, Trick};
use crate::Rogue;

pub(super) struct Equivocator;

#[async_trait]
impl Trick for Equivocator {
    async fn carry(&self, rogue: &Rogue, terms: &LaneTerms, index: u32) -> Option<()> {
        let mut both = [(); 2].map(|()| Commit(rogue.masker.chain(terms.id, 0, index)));
        let second = &mut both[1].0.last_mut()?.commits[0];
        *second = rogue.sign(Committed { commitment: Commitment([0; 32]), ..second.statement });
        let calls = terms.committee.verifiers.iter().zip(both.iter().cycle());
        let calls: Vec<_> =
            calls.map(|(to, call)| rogue.network.call_verifier(&to.peer, call)).collect();
        join_all(calls).await;
        Honest.carry(rogue, terms, index).await
    }
}

pub(super) struct Favourer;

#[async_trait]
impl Trick for Favourer {
    async fn carry(&self, rogue: &Rogue, terms: &LaneTerms, index: u32) -> Option<()> {
        let open = rogue.answer_lock(self, rogue.lock_batch(terms, index).await?, index).await?;
        for verifier in &terms.committee.verifiers[..terms.committee.one_honest() - 1] {
            rogue.network.call_verifier(&verifier.peer, &open).await.ok()?.ok()?;
        }
        Some(())
    }
}

/// If this worked, a node with half of a batch could wait for a certificate that picks only that half.
pub(super) struct Waiter;

#[async_trait]
impl Trick for Waiter {
    async fn carry(&self, rogue: &Rogue, terms: &LaneTerms, index: u32) -> Option<()> {
        let lock = rogue.lock_batch(terms, index).await.filter(|_| index > 0)?;
        _ = rogue.network.open_batch(terms, &rogue.answer_lock(self, lock, 0).await?).await;
        Honest.carry(rogue, terms, index).await
    }
}

pub(super) struct Stretcher;

#[async_trait]
impl Trick for Stretcher {
    async fn carry(&self, rogue: &Rogue, terms: &LaneTerms, index: u32) -> Option<()> {
        rogue.lock_batch(terms, index).await?;
        let (locked_at, deadline) = (Instant::now(), rogue.profile().deadline());
        while locked_at.elapsed() <= deadline {
            tokio::time::sleep(deadline / 4).await;
            rogue.lock_batch(terms, index).await?;
        }
        Honest.carry(rogue, terms, index).await
    }
}
