//! A node takes a batch that it has signed for to the verifiers. It gets the lock certificate, sends
//! the openings that this picks, and keeps the certificate that they earn.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use daemon::blocking;
use itertools::Itertools;
use protocol::calls::lanes::{AwaitEvidence, Open};
use protocol::calls::node::NodeError;
use protocol::calls::witness::Marks;
use protocol::{BatchHeader, Certified, Locked, PublicKey};
use tokio::time::timeout;

use super::TailKeeper;
use super::intake::log_stage;
use super::lanes::Lane;

/// Openings count for one deadline, and a verifier then has as long again to sync and reply.
const CERTIFYING_DEADLINES: u32 = 2;

impl TailKeeper {
    /// If this fails, the owner relays for the node or sends the batch elsewhere.
    pub(super) async fn carry(self: Arc<Self>, lane: Arc<Lane>, header: BatchHeader) {
        let outcome = self.get_certificate(&lane, &header).await;
        let BatchHeader { lane: id, index, .. } = header;
        lane.note_certified(index, outcome.as_ref().copied().map_err(|_| NodeError::NotFound));
        if let Err(why) = outcome
            && self.throttle.allows("carry", lane.replica().id)
        {
            tracing::info!(lane = ?id, index, %why, "verifiers did not vote for a batch");
        }
    }

    async fn get_certificate(
        &self,
        lane: &Lane,
        header: &BatchHeader,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let (network, terms, index) = (&self.network, &lane.terms, header.index);
        let locking = network.lock_batch(terms, |first| lane.signed(first, index), index);
        let lock = timeout(self.longest_transfer(), locking).await??;
        log_stage(terms.id, index, "locked");
        let certifying =
            network.open_and_certify(terms, header.batch, self.open(lane, lock).await?);
        let patience = self.profile().deadline() * CERTIFYING_DEADLINES;
        let certificate = timeout(patience, certifying).await??;
        log_stage(terms.id, index, "certified");
        Ok(self.sync_receipt(lane.key_of(header), certificate, &Marks::default()).await?)
    }

    /// The lock waits for the slowest node's bytes, and a lane fills for half a window at most.
    fn longest_transfer(&self) -> Duration {
        self.profile().window() / 2 + self.profile().deadline()
    }

    /// Returns once the batch's certificate and the owner's marks would outlast a power cut.
    pub(crate) async fn await_evidence(
        &self,
        caller: PublicKey,
        AwaitEvidence { header, marks }: AwaitEvidence,
    ) -> Result<(), NodeError> {
        let lane = self.lane_of(caller, header.lane).await?;
        let are_synced = self.network.keep_marks(&marks);
        let certified = timeout(self.longest_transfer(), lane.await_certified(&header));
        certified.await.map_err(|_| NodeError::Busy)??;
        are_synced.await.then_some(()).ok_or(NodeError::Disk)
    }

    /// Answers a first challenge that the owner has relayed.
    pub(crate) async fn show_lock(
        &self,
        caller: PublicKey,
        lock: Certified<Locked>,
    ) -> Result<Open, NodeError> {
        let lane = self.lane_of(caller, lock.statement.lane).await?;
        let _turn = self.masking.turn(caller).await?;
        let (network, Certified { statement, signature }) =
            (self.network.genesis().key, lock.clone());
        if !blocking(move || network.signed(&statement, &signature)).await {
            return Err(NodeError::Invalid);
        }
        self.open(&lane, lock).await
    }

    async fn open(&self, lane: &Lane, lock: Certified<Locked>) -> Result<Open, NodeError> {
        let chain = lock.statement.chain;
        let index = chain.batches.saturating_sub(1);
        let header = lane.signed(index, index).pop().map(|it| it.header.statement);
        let header = header.filter(|it| it.hash() == chain.headers).ok_or(NodeError::NotFound)?;
        let (key, masked) = (lane.key_of(&header), self.masked.clone());
        masked.batches.note_challenge(&key);
        let targets = lane.terms.first_challenge(lane.seat, header.batch, &lock.signature);
        let (seat, throttle) = (lane.seat as u8, self.throttle.clone());
        let open = move || {
            if let Err(error) = masked.batches.keep_lock(&key, &lock)
                && throttle.allows("lock", key.replica)
            {
                tracing::warn!(replica = %key.replica, %error, "cannot keep a lock certificate");
            }
            let openings =
                targets.iter().map(|it| masked.open_leaf(&key, it.leaf)).try_collect()?;
            Ok(Open { lock, seat, openings })
        };
        blocking(open).await
    }
}
