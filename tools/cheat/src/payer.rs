//! A gateway's dealings with the ledger and the nodes, a step at a time, so that any step can be
//! left out or done wrong.

use std::time::Instant;

use bytes::Bytes;
use client::{Network, SubmitError};
use futures::future::{join_all, try_join_all};
use proof::{Batch, Layout, PAGE_BYTES};
use protocol::calls::lanes::{EndOfLane, LaneEnd, MaskBatch, TermsOf};
use protocol::calls::node::NodeError;
use protocol::calls::question::Locate;
use protocol::calls::tails::SealSoon;
use protocol::{
    Action, BatchHeader, Certified, ChainHash, Committed, Credits, Effect, Form, LaneId, LaneTerms,
    PlacedBatch, REPLICAS, Rejection, Saved, SecretKey, SectorId, SectorInfo, Signed,
};
use rig::{PATIENCE, Rig, random_bytes};
use tokio::time::timeout;

/// Openings are due one deadline after the lock. The rest is for a busy machine.
const RECEIPT_DEADLINES: u32 = 5;

/// A key with credit.
#[derive(Clone)]
pub struct Payer {
    /// The network, under that key.
    pub network: Network,
}

impl Payer {
    /// Makes a key, and has the treasury give it more than it can spend.
    pub async fn new(rig: &Rig) -> Self {
        let (treasury, key) = (rig.network(), SecretKey::generate());
        let issue = Action::Issue { to: key.public(), amount: Credits(1 << 44) };
        treasury.submit(issue).await.expect("credit");
        Self { network: Network::new(treasury.genesis().clone(), &key) }
    }

    /// Opens a sector, if three operators have room.
    pub async fn open(&self) -> Option<SectorInfo> {
        let term_windows = self.network.genesis().profile.term_windows;
        match self.network.submit(Action::OpenSector { term_windows }).await {
            Ok(Effect::Opening(id)) => self.locate(id).await,
            Err(SubmitError::Rejected(Rejection::TooFewNodes)) => None,
            other => panic!("cannot open a sector: {other:?}"),
        }
    }

    /// A sector as it stands.
    pub async fn locate(&self, id: SectorId) -> Option<SectorInfo> {
        self.network.ask(&Locate(id), PATIENCE).await.expect("a ledger")
    }

    /// Opens a lane, at one try.
    pub async fn try_open_lane(&self, lane: LaneId) -> Result<LaneTerms, Rejection> {
        match self.network.submit(Action::OpenLane { lane, lease: None }).await {
            Ok(_) => self
                .network
                .ask(&TermsOf(lane), PATIENCE)
                .await
                .expect("a ledger")
                .ok_or(Rejection::Closed),
            Err(SubmitError::Rejected(why) | SubmitError::TurnedAway(why)) => Err(why),
            Err(error) => panic!("cannot open a lane: {error}"),
        }
    }

    /// Closes the sector's previous lane, and opens one for this segment once its nodes have pads.
    pub async fn open_lane(
        &self,
        sector: &SectorInfo,
        segment: u32,
    ) -> Result<LaneTerms, Rejection> {
        if let Some(segment) = segment.checked_sub(1) {
            self.close_lane(LaneId { sector: sector.id, segment }).await;
        }
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.try_open_lane(LaneId { sector: sector.id, segment }).await {
                Err(Rejection::PadUnavailable) if Instant::now() < deadline => self.pause().await,
                opened => return opened,
            }
        }
    }

    /// Freezes a lane, and waits for its final list.
    pub async fn close_lane(&self, lane: LaneId) -> LaneEnd {
        // It is rejected if the lane has closed empty.
        _ = self.network.submit(Action::Freeze(lane)).await;
        self.network.ask(&EndOfLane(lane), PATIENCE).await.expect("the lane to close")
    }

    /// Signs fresh bytes as a lane's first batch, or as the one after another.
    pub fn sign(&self, terms: &LaneTerms, after: Option<&MaskBatch>, pages: u32) -> MaskBatch {
        let (bytes, after) =
            (random_bytes(pages as usize * PAGE_BYTES), after.map(|it| it.header.statement));
        let batch =
            Batch::of(after.map_or(0, |it| it.batch.end_page()), &bytes).expect("whole pages");
        let layout = Layout::new(terms.seal.segment_bytes()).expect("a valid size");
        let header = BatchHeader {
            lane: terms.id,
            index: after.map_or(0, |it| it.index + 1),
            parent: after.map_or(ChainHash::START, |it| it.hash()),
            batch,
            is_last: batch.end_page() >= layout.shared_pages(),
        };
        MaskBatch {
            header: Signed::new(header, &self.network.genesis().key, self.network.key()),
            bytes,
        }
    }

    /// Sends a batch to one node, and waits while that has no capacity for it.
    pub async fn send_to(
        &self,
        terms: &LaneTerms,
        seat: usize,
        call: &MaskBatch,
    ) -> Result<Signed<Committed>, NodeError> {
        let (node, deadline) = (&terms.nodes[seat].peer, Instant::now() + PATIENCE);
        loop {
            match self.network.client().call(node, call, PATIENCE).await.expect("a node") {
                Err(NodeError::Busy | NodeError::NoPad) if Instant::now() < deadline => {
                    self.pause().await
                }
                signed => return signed,
            }
        }
    }

    /// Sends a batch to all three nodes, who take it to the verifiers themselves.
    pub async fn send(
        &self,
        terms: &LaneTerms,
        call: &MaskBatch,
    ) -> Result<Vec<Signed<Committed>>, NodeError> {
        try_join_all((0..REPLICAS).map(|seat| self.send_to(terms, seat, call))).await
    }

    /// Whether a batch that has been sent gets a receipt in its masked form.
    pub async fn has_receipt(&self, call: &MaskBatch) -> bool {
        let certificate = self.certificate(&call.header.statement).await;
        certificate.is_some_and(|it| it.statement.replicas.iter().all(|it| it.form == Form::Masked))
    }

    async fn certificate(
        &self,
        &BatchHeader { lane, batch, .. }: &BatchHeader,
    ) -> Option<Certified<Saved>> {
        let patience = self.network.genesis().profile.deadline() * RECEIPT_DEADLINES;
        timeout(patience, self.network.certify_batch(lane.sector, lane.place(batch)))
            .await
            .ok()?
            .ok()
    }

    /// Does every step right for the first batch of a segment. Returns it if it was saved.
    pub async fn save_batch(
        &self,
        sector: &SectorInfo,
        segment: u32,
        pages: u32,
    ) -> Option<(Bytes, PlacedBatch)> {
        let terms = self.open_lane(sector, segment).await.ok()?;
        let call = self.sign(&terms, None, pages);
        let header = call.header.statement;
        if self.send(&terms, &call).await.is_err() || self.certificate(&header).await.is_none() {
            self.close_lane(terms.id).await;
            return None;
        }
        let is_listed =
            async || self.locate(sector.id).await.is_none_or(|it| it.segments > segment);
        rig::wait_for("the ledger to hear of a receipt", is_listed).await;
        Some((call.bytes, terms.id.place(header.batch)))
    }

    /// Completes a segment, and asks its nodes to seal it at once.
    pub async fn complete(&self, sector: &SectorInfo, segment: u32) {
        self.close_lane(LaneId { sector: sector.id, segment }).await;
        let hurry = SealSoon { sector: sector.id, segment };
        let timeout = self.network.genesis().profile.deadline();
        let client = self.network.client();
        join_all(sector.seats.iter().map(|seat| client.call(&seat.node, &hurry, timeout))).await;
    }

    async fn pause(&self) {
        tokio::time::sleep(self.network.genesis().profile.slot()).await;
    }

    /// Does every step right for so many full segments. Returns them if they were saved and sealed.
    pub async fn save_segments(&self, sector: &SectorInfo, segments: u32) -> Option<Vec<Bytes>> {
        let pages = (sector.seal.segment_bytes() / PAGE_BYTES) as u32;
        let mut saved = Vec::new();
        for segment in 0..segments {
            saved.push(self.save_batch(sector, segment, pages).await?.0);
        }
        self.complete(sector, segments - 1).await;
        self.network.certify(sector.id, segments).await.ok().map(|_| saved)
    }

    /// The same, for a caller who has no use for the bytes.
    pub async fn fill(&self, sector: &SectorInfo, segments: u32) -> bool {
        self.save_segments(sector, segments).await.is_some()
    }
}
