//! What a leader proposes, and when.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use commonware_consensus::marshal::ancestry::Ancestry;
use commonware_consensus::{Application, simplex};
use commonware_cryptography::{Digested, Digestible};
use futures::StreamExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::attestation::Attestation;
use crate::backlog::Backlog;
use crate::chain::Progress;
use crate::config::millis;
use crate::pool::SharedPool;
use crate::proposal::Proposal;
use crate::types::{Context, Digest, Key, Scheme, from_key};
use crate::{MAX_BLOCK_BYTES, Timing};

/// How many unfinalized blocks are searched for transactions that need not be proposed again.
const MAX_ANCESTORS: usize = 16;

#[derive(Clone)]
pub(crate) struct Proposer {
    pub era: u64,
    pub timing: Timing,
    pub pool: Arc<SharedPool>,
    pub backlog: Backlog,
    pub progress: watch::Receiver<Progress>,
    pub dealer_log: watch::Receiver<Bytes>,
    pub attestation: watch::Receiver<Option<Attestation>>,
}

impl Proposer {
    async fn already_proposed(&self, ancestry: impl Ancestry<Proposal>) -> HashSet<blake3::Hash> {
        let mut ancestry = ancestry.take(MAX_ANCESTORS);
        let mut ids = HashSet::new();
        while let Some(block) = ancestry.next().await {
            ids.extend(block.inner().ids());
            if block.inner().index <= self.progress.borrow().index + 1 {
                break;
            }
        }
        ids
    }
}

impl Application<Context> for Proposer {
    type SigningScheme = Scheme;
    type Context = simplex::types::Context<Digest, Key>;
    type Block = Proposal;
    type Input = ();

    async fn propose(
        &mut self,
        (_, turn): (Context, Self::Context),
        ancestry: impl Ancestry<Proposal>,
        _: (),
    ) -> Option<Digested<Proposal>> {
        let began = Instant::now();
        let (parent, index) = ancestry.peek().map(|p| (p.digest(), p.inner().index + 1))?;
        let view = turn.round.view().get();
        let taken = self.already_proposed(ancestry).await;

        // One lost view is a dead leader. More in a row may mean that the links or the disks are
        // too slow for the timers, so blocks get smaller and don't wait.
        let trouble = (view.saturating_sub(turn.parent.0.get() + 1) / 2).min(8);
        let room = MAX_BLOCK_BYTES >> trouble;
        let patience = if trouble == 0 { self.timing.idle_block_ms } else { 0 };

        sleep_until(began + millis(self.timing.block_gap_ms)).await;
        let dealer_log = self.dealer_log.borrow().clone();
        let transactions = loop {
            let arrived = self.pool.arrived.notified();
            let transactions = self.pool.lock().fill(self.era, room, taken.clone());
            let is_idle = transactions.is_empty() && dealer_log.is_empty();
            if !is_idle || timeout_at(began + millis(patience), arrived).await.is_err() {
                break transactions;
            }
        };
        let encode = |state| codec::encode(&(from_key(&turn.leader), state)).into();
        let attestation = self.attestation.borrow().map(encode).unwrap_or_default();
        let proposal = Proposal { parent, index, view, dealer_log, attestation, transactions };
        let digest = proposal.digest();
        Some(Digested::precomputed(proposal, digest))
    }

    /// Sizes were checked in decoding, and the parent and index by commonware. A leader may attest
    /// to any state, but only in its own name.
    async fn verify(
        &mut self,
        (_, turn): (Context, Self::Context),
        ancestry: impl Ancestry<Proposal>,
    ) -> bool {
        self.backlog.until_short().await;
        ancestry.peek().map(Digested::inner).is_some_and(|block| {
            block.view == turn.round.view().get()
                && block.attested().is_none_or(|(author, _)| author == from_key(&turn.leader))
        })
    }
}
