//! A slot: the proof leaves first, and what was missing from it is seen to afterwards.

use std::sync::Arc;
use std::time::Instant;

use daemon::lock;
use protocol::PublicKey;
use protocol::calls::node::{Challenge, Proof, Target};

use crate::Node;
use crate::prover::Missing;

impl Node {
    /// Answers a verifier's challenge.
    pub async fn prove(self: Arc<Self>, verifier: PublicKey, challenge: Challenge) -> Proof {
        let asked = Instant::now();
        let (proof, misses) = self.prover.prove(verifier, challenge).await;
        self.metrics.proved(asked.elapsed(), self.profile().deadline());
        if !proof.openings.is_empty() {
            self.stopwatch.record(asked.elapsed());
        }
        if !misses.is_empty() {
            // Elsewhere, since a log that blocks must not hold up the next proof.
            let (node, round) = (self.clone(), proof.round);
            self.runtime.spawn_blocking(move || {
                for (Target { replica, leaf, masked, .. }, reason) in misses {
                    if node.throttle.allows("opening", replica) {
                        tracing::warn!(%round, %replica, leaf, ?reason, "missing opening");
                    }
                    node.metrics.missing(reason).inc();
                    match reason {
                        // The task that looks after the masked segment finds this for itself.
                        _ if masked.is_some() => {}
                        Missing::NotHeld => lock(&node.wounds).incomplete(replica, asked),
                        Missing::Rotten | Missing::Unreadable => node.suspect(replica),
                        Missing::Late => {}
                    }
                }
            });
        }
        proof
    }
}
