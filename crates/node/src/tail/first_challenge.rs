//! A node takes a batch that it has signed for to the verifiers. It gets the lock certificate, sends
//! the openings that this picks, and keeps the certificate that they earn.
//!
//! The lock certificate is written before the openings leave, so a verifier that has signed and
//! forgotten it is shown it. It is synced while they travel, since the owner waits for word of that.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use daemon::blocking;
use itertools::Itertools;
use protocol::calls::lanes::{AwaitEvidence, Evidence, Open};
use protocol::calls::node::NodeError;
use protocol::calls::witness::Marks;
use protocol::{BatchHeader, Certified, Chain, Locked, PublicKey};
use tokio::time::timeout;

use super::TailKeeper;
use super::intake::log_stage;
use super::lanes::Lane;
use crate::masked::LockRecord;

/// Openings count for one deadline, and a verifier then has as long again to sync and reply.
const CERTIFYING_DEADLINES: u32 = 2;

type Failure = Box<dyn Error + Send + Sync>;

impl TailKeeper {
    /// If this fails, the owner relays for the node or sends the batch elsewhere.
    pub(super) async fn carry(self: Arc<Self>, lane: Arc<Lane>, header: BatchHeader) {
        let Err(why) = self.gather_evidence(&lane, &header).await else { return };
        let BatchHeader { lane: id, index, .. } = header;
        for evidence in [Evidence::Lock, Evidence::Certificate] {
            lane.note(index, evidence, Err(NodeError::NotFound));
        }
        if self.throttle.allows("carry", lane.replica().id) {
            tracing::info!(lane = ?id, index, %why, "verifiers did not vote for a batch");
        }
    }

    async fn gather_evidence(&self, lane: &Lane, header: &BatchHeader) -> Result<(), Failure> {
        let record = timeout(self.longest_transfer(), self.get_lock(lane, header.index)).await??;
        log_stage(header.lane, header.index, "locked");
        let listed = Some(record.lock.statement.chain).filter(|_| !record.batches.is_empty());
        let open = self.open(lane, record).await?;
        let sync = async {
            let synced = self.sync_lock_record(lane, header, listed).await;
            lane.note(header.index, Evidence::Lock, synced);
        };
        tokio::join!(self.get_certificate(lane, header, open), sync).0
    }

    async fn get_lock(&self, lane: &Lane, index: u32) -> Result<LockRecord, Failure> {
        let (known, signed) = (lane.recorded(), |first| lane.signed(first, index));
        let (lock, listed) = self.network.lock_and_list(&lane.terms, signed, index, known).await?;
        let headers = signed(known.batches).into_iter().map(|it| it.header);
        let batches = headers.zip(listed.iter().map(|it| it.commitments)).collect();
        Ok(LockRecord { lock, batches })
    }

    async fn sync_lock_record(
        &self,
        lane: &Lane,
        header: &BatchHeader,
        listed: Option<Chain>,
    ) -> Result<(), NodeError> {
        let (listed, key) = (listed.ok_or(NodeError::NotFound)?, lane.key_of(header));
        let masked = self.masked.clone();
        let sync = blocking(move || masked.batches.sync_lock_record(&key));
        let (synced, has_marks) = tokio::join!(sync, self.network.keep_marks(&Marks::default()));
        synced?;
        lane.note_recorded(listed);
        has_marks.then_some(()).ok_or(NodeError::Disk)
    }

    async fn get_certificate(
        &self,
        lane: &Lane,
        header: &BatchHeader,
        open: Open,
    ) -> Result<(), Failure> {
        let certifying = self.network.open_and_certify(&lane.terms, header.batch, open);
        let patience = self.profile().deadline() * CERTIFYING_DEADLINES;
        let certificate = timeout(patience, certifying).await??;
        log_stage(header.lane, header.index, "certified");
        self.sync_receipt(lane.key_of(header), certificate, &Marks::default()).await?;
        lane.note(header.index, Evidence::Certificate, Ok(()));
        Ok(())
    }

    /// The lock waits for the slowest node's bytes, and a lane fills for half a window at most.
    fn longest_transfer(&self) -> Duration {
        self.profile().window() / 2 + self.profile().deadline()
    }

    /// Returns once a batch's evidence and the owner's marks would outlast a power cut.
    pub(crate) async fn await_evidence(
        &self,
        caller: PublicKey,
        AwaitEvidence { header, evidence, marks }: AwaitEvidence,
    ) -> Result<(), NodeError> {
        let lane = self.lane_of(caller, header.lane).await?;
        let are_synced = self.network.keep_marks(&marks);
        let kept = timeout(self.longest_transfer(), lane.await_evidence(&header, evidence));
        kept.await.map_err(|_| NodeError::Busy)??;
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
        let network = self.network.genesis().key;
        let genuine = blocking(move || Some(lock).filter(|it| it.is_genuine(&network)));
        let lock = genuine.await.ok_or(NodeError::Invalid)?;
        self.open(&lane, LockRecord { lock, batches: Vec::new() }).await
    }

    async fn open(&self, lane: &Lane, record: LockRecord) -> Result<Open, NodeError> {
        let chain = record.lock.statement.chain;
        let index = chain.batches.saturating_sub(1);
        let header = lane.signed(index, index).pop().map(|it| it.header.statement);
        let header = header.filter(|it| it.hash() == chain.headers).ok_or(NodeError::NotFound)?;
        let (key, masked) = (lane.key_of(&header), self.masked.clone());
        masked.batches.note_challenge(&key);
        let targets = lane.terms.first_challenge(lane.seat, header.batch, &record.lock.signature);
        let (seat, throttle) = (lane.seat as u8, self.throttle.clone());
        let open = move || {
            if let Err(error) = masked.batches.keep_lock(&key, &record) {
                if throttle.allows("lock", key.replica) {
                    tracing::warn!(replica = %key.replica, %error, "cannot keep a lock certificate");
                }
                return Err(NodeError::Disk);
            }
            let openings =
                targets.iter().map(|it| masked.open_leaf(&key, it.leaf)).try_collect()?;
            Ok(Open { lock: record.lock, seat, openings })
        };
        blocking(open).await
    }
}
