//! Receipts: the paths from one file to statements that the network signed. `client` checks them.

use std::collections::{BTreeMap, BTreeSet};

use proof::{Batch, BatchPath, DataRoot, RangeDigest, RangeProof, SegmentPath};
use serde::{Deserialize, Serialize};

use crate::{
    CertificateId, Certified, Contents, Entry, FileKey, Form, Part, Piece, PlacedBatch, Record,
    Saved, SavedReplica, SectorId, Signature, Window,
};

/// Shows anyone who has the network key that a file is saved, and lets them read it.
/// So it is as secret as the file, though it opens no other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// What belongs to this file alone.
    pub claim: Claim,
    /// What it shares with its neighbours, in the order of [`Claim::certificates`].
    pub certificates: Vec<Certified<Saved>>,
}

/// A receipt without its certificates. It is enough to read the file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claim {
    /// The file.
    pub entry: Entry,
    /// Where the encoded entry lies, if it was [spilled](crate::Record::Spilled).
    #[serde(deserialize_with = "Option::deserialize")]
    pub spill: Option<Part>,
    /// Places the entry's record.
    pub record: RecordProof,
    /// Places each piece of the file, and then each piece of the spill.
    pub pieces: Vec<PieceProof>,
}

/// Places a record in its batch. Records are packed tightly, so they share their chunks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecordProof {
    /// The batch's hash.
    pub batch: DataRoot,
    /// Where that is saved.
    pub place: Place,
    /// Encrypts this record and no other.
    pub key: FileKey,
    /// The chunk in which it starts.
    pub first_chunk: u32,
    /// The ciphertext between the start of that chunk and the record.
    #[serde(with = "codec::blob")]
    pub before: Vec<u8>,
    /// The ciphertext between the record and the end of its last chunk.
    #[serde(with = "codec::blob")]
    pub after: Vec<u8>,
    /// From those chunks to the batch's hash.
    pub proof: RangeProof,
}

/// Places a piece, and lets the holder read it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PieceProof {
    /// Where its batch is saved.
    pub place: Place,
    /// From its chunks to the batch's hash. `None` if it is the whole batch.
    #[serde(deserialize_with = "Option::deserialize")]
    pub within: Option<Within>,
    /// The owner's signature on the [`crate::Grant`] for exactly its chunks.
    pub grant: Signature,
}

/// The hashes on both sides of a piece's edges.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Within {
    /// Stands in for the piece when its bytes are not at hand.
    pub digest: RangeDigest,
    /// The rest of the batch.
    pub proof: RangeProof,
}

/// A batch's place under a certificate. Repair moves replicas, but never changes this.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Place {
    /// The sector.
    pub sector: SectorId,
    /// The index of the batch's segment in it.
    pub index: u32,
    /// What ties the batch to the certificate.
    pub link: Link,
}

/// What ties a batch to a certificate.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum Link {
    /// The certificate names the batch itself.
    Batch {
        /// Where it starts in its segment.
        first_page: u32,
        /// How long it is.
        pages: u32,
    },
    /// The certificate covers whole segments.
    Segments {
        /// How many.
        count: u32,
        /// From the batch to its segment's data root. `None` if it fills the segment.
        #[serde(deserialize_with = "Option::deserialize")]
        batch: Option<BatchPath>,
        /// From there to the certified root.
        segment: SegmentPath,
    },
}

impl Place {
    /// The place of a batch under a certificate of its own.
    pub fn of_batch(sector: SectorId, PlacedBatch { segment, batch }: PlacedBatch) -> Self {
        let link = Link::Batch { first_page: batch.first_page, pages: batch.pages };
        Self { sector, index: segment, link }
    }

    /// The place of a batch in segment `index`, under the certificate for segments with these roots.
    pub fn in_segments(
        sector: SectorId,
        roots: &[DataRoot],
        index: u32,
        batch: Option<BatchPath>,
    ) -> Result<Self, proof::Error> {
        let segment = SegmentPath::new(roots, index)?;
        Ok(Self {
            sector,
            index,
            link: Link::Segments { count: roots.len() as u32, batch, segment },
        })
    }

    /// The certificate that it refers to.
    pub fn certificate(&self) -> CertificateId {
        match self.link {
            Link::Batch { first_page, .. } => {
                CertificateId::of_batch(self.sector, self.index, first_page)
            }
            Link::Segments { count, .. } => CertificateId::of_segments(self.sector, count),
        }
    }

    /// The batch that lies here, if it has this hash.
    pub fn batch(&self, hash: DataRoot, segment_bytes: usize) -> Batch {
        match &self.link {
            &Link::Batch { first_page, pages } => Batch { first_page, pages, hash },
            Link::Segments { batch: Some(path), .. } => path.batch(hash),
            Link::Segments { batch: None, .. } => Batch::full(segment_bytes, hash),
        }
    }

    /// Whether a certificate covers the batch with this hash, in this place.
    pub fn is_under(&self, saved: &Saved, hash: DataRoot) -> bool {
        match (&self.link, saved.contents) {
            _ if self.certificate() != saved.id() => false,
            (Link::Batch { .. }, Contents::Batch(placed)) => {
                placed.batch == self.batch(hash, saved.segment_bytes as usize)
            }
            (Link::Segments { batch, segment, .. }, Contents::Segments { count, data_root }) => {
                let root = batch.as_ref().map_or(Ok(hash), |path| path.segment_root(hash));
                root.and_then(|root| segment.verify(&data_root, count, self.index, &root)).is_ok()
            }
            _ => false,
        }
    }
}

/// A piece, with all that it takes to check it or to read it.
#[derive(Debug, Clone, Copy)]
pub struct PlacedPiece<'a> {
    /// The part that it belongs to.
    pub part: &'a Part,
    /// Which of that part's pieces it is.
    pub number: usize,
    /// The piece.
    pub piece: &'a Piece,
    /// Its batch's hash, even if that is the entry's own.
    pub batch: DataRoot,
    /// Its proof.
    pub proof: &'a PieceProof,
}

impl Receipt {
    /// The three replicas of each sector that the file touches. A replica is given as sealed only
    /// if every certificate for its sector says so, and then with its longest commitment.
    pub fn replicas(&self) -> impl Iterator<Item = (SectorId, SavedReplica)> + use<> {
        let mut statements: Vec<_> = self.certificates.iter().map(|it| &it.statement).collect();
        statements.sort_by_key(|saved| saved.segments());
        let mut sectors = BTreeMap::new();
        for saved in statements {
            let shown = sectors.entry(saved.sector).or_insert(saved.replicas);
            for (shown, replica) in shown.iter_mut().zip(saved.replicas) {
                if shown.form == Form::Sealed || replica.form == Form::Masked {
                    *shown = replica;
                }
            }
        }
        sectors.into_iter().flat_map(|(sector, replicas)| replicas.map(|one| (sector, one)))
    }

    /// [`Form::Sealed`] only if it certifies that every replica of all of the file is sealed.
    pub fn form(&self) -> Form {
        let mut replicas = self.certificates.iter().flat_map(|it| &it.statement.replicas);
        if replicas.all(|it| it.form == Form::Sealed) { Form::Sealed } else { Form::Masked }
    }

    /// The last window for which the whole file is paid.
    pub fn ends(&self) -> Window {
        let ends = self.certificates.iter().map(|certificate| certificate.statement.ends);
        ends.min().unwrap_or_default()
    }

    /// The certificate that a place refers to.
    pub fn certificate(&self, place: &Place) -> Option<&Certified<Saved>> {
        let at =
            self.certificates.binary_search_by_key(&place.certificate(), |it| it.statement.id());
        self.certificates.get(at.ok()?)
    }
}

impl Claim {
    /// The certificates that it rests on.
    pub fn certificates(&self) -> BTreeSet<CertificateId> {
        let places = self.pieces.iter().map(|piece| &piece.place).chain([&self.record.place]);
        places.map(Place::certificate).collect()
    }

    /// The record as it lies in its batch, if the claim is true.
    pub fn encrypted_record(&self) -> Vec<u8> {
        let record = match &self.spill {
            Some(spill) => Record::spilled(&self.entry, spill.clone()),
            None => Record::Entry(self.entry.clone()),
        };
        record.encrypt(&self.record.key)
    }

    /// The parts of the file, and then the spill.
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        self.entry.parts().iter().chain(&self.spill)
    }

    /// The pieces of [`Claim::parts`], for as long as there are proofs for them.
    pub fn placed_pieces(&self) -> impl Iterator<Item = PlacedPiece<'_>> {
        let pieces = self.parts().flat_map(|part| (0..part.pieces.len()).map(move |n| (part, n)));
        pieces.zip(&self.pieces).map(|((part, number), proof)| {
            let piece = &part.pieces[number];
            let batch = piece.batch.unwrap_or(self.record.batch);
            PlacedPiece { part, number, piece, batch, proof }
        })
    }
}
