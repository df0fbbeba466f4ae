//! The owner's side of a lane.

use proof::Batch;
use protocol::calls::lanes::{AwaitEvidence, KeepReceipt, MaskBatch};
use protocol::calls::witness::{LogMark, Marks};
use protocol::threshold::SignatureShare;

use super::*;

/// Some bytes for a place in the rig's sector.
#[derive(Clone)]
pub(crate) struct Upload {
    pub(crate) segment: u32,
    pub(crate) first_page: u32,
    pub(crate) bytes: Bytes,
}

/// A copy that a node has signed for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Masked {
    pub(crate) replica: ReplicaId,
    pub(crate) placed: PlacedBatch,
    pub(crate) pad: PadId,
    pub(crate) commitment: Commitment,
}

pub(crate) fn lane(segment: u32) -> LaneId {
    LaneId { sector: SECTOR, segment }
}

fn pad_of(segment: u32) -> PadId {
    PadId(segment % PADS)
}

impl Rig {
    /// Has the ledger list a lane for a node, unless it lists that segment already.
    pub(crate) fn open_lane(&self, node: usize, segment: u32) {
        let (owner, seal, pad) = (self.owner.public(), self.genesis.profile.seal, pad_of(segment));
        let in_seat = |seat: usize| {
            let listed =
                self.edit_tails(seat, |it| it.pads.iter().find(|it| it.id == pad).copied());
            let pad_root = listed.map_or(DataRoot([0; 32]), |it| it.root);
            LaneNode { peer: self.nodes[seat].peer.clone(), pad, pad_root }
        };
        let terms = LaneTerms {
            id: lane(segment),
            owner,
            lease: None,
            committee: self.genesis.committee.clone(),
            nodes: [0, 1, 2].map(in_seat),
            seal,
            ends: Window(99),
            contacts: Vec::new(),
        };
        self.book().lanes.insert(terms.id, terms);
        let (replica, due, stage) = (replica(node), ledger::NOW.after(20), Stage::Unused);
        self.edit_tails(node, |Tails { segments, .. }| {
            if segments.iter().all(|it| it.segment != segment) {
                segments.push(TailSegment { replica, segment, owner, seal, pad, due, stage });
            }
        });
    }

    /// Signs the header that follows the latest one to end at the upload's page.
    pub(crate) fn sign(&self, Upload { segment, first_page, bytes }: Upload) -> MaskBatch {
        let pages = (bytes.len() / PAGE_BYTES) as u32;
        let batch = Batch { first_page, pages, hash: DataRoot::of(&bytes) };
        let mut headers = lock(&self.headers);
        let before = headers.get(&(segment, first_page)).filter(|_| first_page > 0);
        let header = BatchHeader {
            lane: lane(segment),
            index: before.map_or(0, |it| it.index + 1),
            parent: before.map_or(ChainHash::START, BatchHeader::hash),
            batch,
            is_last: batch.end_page() >= Layout::new(SEGMENT_BYTES).unwrap().shared_pages(),
        };
        headers.insert((segment, batch.end_page()), header);
        MaskBatch { header: Signed::new(header, &self.genesis.key, &self.owner), bytes }
    }

    pub(crate) async fn mask(&self, node: usize, upload: Upload) -> Result<Masked, NodeError> {
        self.open_lane(node, upload.segment);
        let call = self.sign(upload);
        let header = call.header.statement;
        let signed = self.call(&self.owner, node, call).await?;
        assert!(signed.is_genuine(&self.genesis.key) && signed.author == self.nodes[node].peer.key);
        assert_eq!(signed.statement.header, header.hash());
        Ok(Masked {
            replica: replica(node),
            placed: header.lane.place(header.batch),
            pad: pad_of(header.lane.segment),
            commitment: signed.statement.commitment,
        })
    }

    /// Waits until a batch has been opened, and returns what its owner then brings.
    pub(crate) async fn receipt_of(&self, masked: &Masked) -> KeepReceipt {
        let (network, PlacedBatch { segment, batch }) = (&self.genesis.key, masked.placed);
        let header = lock(&self.headers)[&(segment, batch.end_page())];
        let is_opened =
            || self.book().opened.iter().any(|it| it.lock.statement.chain.headers == header.hash());
        until(async || is_opened()).await;
        let batch =
            LaneBatch { batch, is_last: header.is_last, commitments: [masked.commitment; 3] };
        let statement = self.book().lanes[&lane(segment)].saved(&batch);
        let shares = [SignatureShare::new(&statement, network, &self.share)];
        let signature = network.combine(&statement, &shares, 1).unwrap();
        let mark = LogMark { writes: header.index.into(), ..LogMark::default() };
        KeepReceipt {
            certificate: Certified { statement, signature },
            marks: Marks(vec![Signed::new(mark, network, &self.verifier)]),
        }
    }

    /// What the owner sends beside a batch, with a mark that the node has from nobody else.
    pub(crate) fn evidence_of(&self, masked: &Masked) -> AwaitEvidence {
        let PlacedBatch { segment, batch } = masked.placed;
        let mark = LogMark { height: 7, ..LogMark::default() };
        AwaitEvidence {
            header: lock(&self.headers)[&(segment, batch.end_page())],
            marks: Marks(vec![Signed::new(mark, &self.genesis.key, &self.verifier)]),
        }
    }

    /// Whether node 0 turns a lane's first batch away as busy. The bytes are wrong, so it keeps none.
    pub(crate) async fn is_too_busy_for(&self, segment: u32) -> bool {
        self.open_lane(0, segment);
        let call = MaskBatch { bytes: Bytes::new(), ..self.sign(full_batch(segment)) };
        self.call(&self.owner, 0, call).await.unwrap_err() == NodeError::Busy
    }
}
