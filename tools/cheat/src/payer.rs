//! A gateway's dealings with the ledger and the nodes, a step at a time, so that any step can be
//! left out or done wrong.

use std::time::Instant;

use bytes::Bytes;
use client::{CertifyBatchError, Network, SubmitError};
use futures::future::{join_all, try_join_all};
use proof::PAGE_BYTES;
use protocol::calls::node::NodeError;
use protocol::calls::question::Locate;
use protocol::calls::tails::{MaskBatch, SealSoon};
use protocol::{
    Action, Credits, Effect, Masked, PlacedBatch, REPLICAS, Rejection, SecretKey, SectorId,
    SectorInfo, Signed,
};
use rig::{PATIENCE, Rig, random_bytes};

/// Three nodes' signatures on one batch, in the order of their seats.
pub type Signatures = [Signed<Masked>; REPLICAS];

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

    /// Has a sector's nodes mask fresh bytes as the first batch of a segment, and tells the ledger
    /// nothing. It waits for nodes that are busy or have no pad yet.
    pub async fn mask(&self, sector: &SectorInfo, segment: u32, pages: u32) -> (Bytes, Signatures) {
        let bytes = random_bytes(pages as usize * PAGE_BYTES);
        let call = MaskBatch { sector: sector.id, segment, first_page: 0, pad: None, bytes };
        let sign = async |node| loop {
            match self.network.client().call(node, &call, PATIENCE).await.expect("a node") {
                Err(NodeError::Busy | NodeError::NoPad) => self.pause().await,
                signed => return signed,
            }
        };
        let signed = try_join_all(sector.seats.iter().map(|seat| sign(&seat.node)));
        let signed = tokio::time::timeout(PATIENCE, signed).await.expect("free pads");
        (call.bytes.clone(), signed.expect("a valid batch").try_into().expect("three seats"))
    }

    /// Puts a batch's signatures on the ledger.
    pub async fn append(&self, signatures: &Signatures) -> Result<(), Rejection> {
        match self.network.submit(Action::AppendBatch(signatures.clone().into())).await {
            Ok(_) => Ok(()),
            Err(SubmitError::Rejected(why) | SubmitError::TurnedAway(why)) => Err(why),
            Err(error) => panic!("cannot append a batch: {error}"),
        }
    }

    /// Waits for the ledger's last word on a batch.
    pub async fn has_certificate(&self, sector: SectorId, placed: PlacedBatch) -> bool {
        let decided = async || match self.network.certify_batch(sector, placed).await {
            Ok(_) => Some(true),
            Err(CertifyBatchError::Unknown(_)) => None,
            Err(_) => Some(false),
        };
        rig::wait_for_some("a batch to be decided", decided).await
    }

    /// Does every step right for the first batch of a segment. Returns it if it was saved.
    pub async fn save_batch(
        &self,
        sector: &SectorInfo,
        segment: u32,
        pages: u32,
    ) -> Option<(Bytes, PlacedBatch)> {
        let deadline = Instant::now() + PATIENCE;
        let (bytes, placed) = loop {
            let (bytes, signatures) = self.mask(sector, segment, pages).await;
            match self.append(&signatures).await {
                Ok(()) => break (bytes, signatures[0].statement.placed),
                // Another append got the pad first. The sector stays open, and keeps its room.
                Err(Rejection::PadUnavailable) if Instant::now() < deadline => self.pause().await,
                Err(_) => return None,
            }
        };
        self.has_certificate(sector.id, placed).await.then_some((bytes, placed))
    }

    /// Completes a segment, and asks its nodes to seal it at once.
    pub async fn complete(&self, sector: &SectorInfo, segment: u32) {
        // It is rejected if the segment is complete already.
        _ = self.network.submit(Action::CompleteSegment { sector: sector.id, segment }).await;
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
