//! Finding files again, with nothing but the network and the gateway's key. An entry that names a
//! segment which was never saved is no file.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use client::{NoAnswer, ReadError};
use proof::{CHUNK_BYTES, DataTree, RangeDigest};
use protocol::{
    Claim, Entry, Part, Piece, PieceProof, Receipt, Record, RecordProof, SectorId, Within,
};

use super::Archive;
use super::segment::within;
use super::survey::{Found, Survey};

/// Why some files may be missing from a recovery. Run it again when the cause is gone.
#[derive(Debug, Clone, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum RecoverError {
    #[error(transparent)]
    Ledger(#[from] NoAnswer),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error("sector {0} has entries that this version cannot read")]
    Malformed(SectorId),
}

impl RecoverError {
    /// Whether it is the verifiers who did not answer, which says nothing about any sector.
    pub(crate) fn is_the_ledgers(&self) -> bool {
        matches!(self, Self::Ledger(_) | Self::Read(ReadError::Unlocated(_)))
    }
}

/// How far back to look for a piece. A crash can leave an entry whose piece was never saved, and
/// without these it takes a look at every sector to be sure of that.
#[derive(Debug, Default)]
pub struct Floors {
    /// For an entry of this version, the first sector that may hold a piece.
    pub by_version: HashMap<u64, SectorId>,
    /// The first that may hold an entry which was too large for its record.
    pub spills: SectorId,
}

/// A segment with a directory, being turned back into receipts.
struct Home<'a> {
    archive: &'a Archive,
    survey: &'a Survey,
    found: Found,
    bytes: Bytes,
    tree: DataTree,
}

/// One attempt to find entries again. It remembers where each segment that it has seen is saved.
pub struct Recovery {
    archive: Archive,
    survey: Survey,
}

impl Recovery {
    /// Pieces may be in any of our sectors. If one of the `lost` cannot be read, an entry whose piece
    /// is found nowhere else is taken to be no file, where otherwise it would be an error.
    pub fn new(archive: &Archive, lost: &[SectorId], floors: Floors) -> Self {
        Self { archive: archive.clone(), survey: Survey::new(archive.clone(), lost, floors) }
    }

    /// A sector's segments, in order. A sector whose term is over has none.
    pub async fn segments(&self, sector: SectorId) -> Result<Vec<Found>, RecoverError> {
        self.survey.look_at(sector).await
    }

    /// Every entry that exists in a segment. One that cannot be recovered does not hide the others.
    pub async fn entries(&self, segment: Found) -> Vec<Result<Receipt, RecoverError>> {
        self.read_directory(segment).await.unwrap_or_else(|error| vec![Err(error)])
    }

    async fn read_directory(
        &self,
        found: Found,
    ) -> Result<Vec<Result<Receipt, RecoverError>>, RecoverError> {
        // Most bytes are in large files' segments, and one chunk shows that those have no entries.
        let Self { archive, survey } = self;
        let (end, directory) = (archive.segment_chunks(), &archive.0.keys.directory);
        if !directory.has_records(&archive.0.reader.chunks(&found.span(end - 1..end)).await?.bytes)
        {
            return Ok(Vec::new());
        }
        let bytes = archive.0.reader.chunks(&found.span(0..end)).await?.bytes;
        let tree = DataTree::build(&bytes).expect("it was checked as a whole segment");
        let home = Home { archive, survey, found, bytes, tree };
        let mut receipts = Vec::new();
        for (record, filed) in directory.read(&home.bytes).ok_or(home.malformed())? {
            let edges = filed.edges(&home.bytes, &home.tree);
            let proof = edges.placed(home.found.root(), home.found.place());
            receipts.extend(home.receipt(record, proof).await.transpose());
        }
        Ok(receipts)
    }
}

impl Archive {
    fn segment_chunks(&self) -> u32 {
        (self.0.tuning.segment_bytes / CHUNK_BYTES) as u32
    }
}

impl Home<'_> {
    async fn receipt(
        &self,
        record: Record,
        proof: RecordProof,
    ) -> Result<Option<Receipt>, RecoverError> {
        let (entry, spill) = match record {
            Record::Entry(entry) => (entry, None),
            Record::Spilled(spill) => match self.read_spill(&spill).await? {
                Some(entry) => (entry, Some(spill)),
                None => return Ok(None),
            },
        };
        let mut claim = Claim { entry, spill, record: proof, pieces: Vec::new() };
        let pieces: Vec<_> = claim.parts().flat_map(|part| part.pieces.clone()).collect();
        let home = &claim.record.place;
        let mut certificates =
            BTreeMap::from([(home.certificate(), self.found.certificate().clone())]);
        let floor = self.survey.floors.by_version.get(&claim.entry.label.version);
        let floor = floor.copied().unwrap_or_default();
        for piece in &pieces {
            let Some(found) = self.find(piece, floor).await? else { return Ok(None) };
            let proof = self.prove(piece, &found).await?;
            let name = proof.place.certificate();
            certificates.entry(name).or_insert_with(|| found.certificate().clone());
            claim.pieces.push(proof);
        }
        Ok(Some(Receipt { claim, certificates: certificates.into_values().collect() }))
    }

    async fn find(&self, piece: &Piece, floor: SectorId) -> Result<Option<Found>, RecoverError> {
        match &piece.segment {
            Some(root) => self.survey.find(root, floor).await,
            None => Ok(Some(self.found.clone())),
        }
    }

    async fn read_spill(&self, spill: &Part) -> Result<Option<Entry>, RecoverError> {
        let mut encoded = Vec::new();
        for (number, piece) in spill.pieces.iter().enumerate() {
            let Some(found) = self.find(piece, self.survey.floors.spills).await? else {
                return Ok(None);
            };
            let read = self.archive.0.reader.chunks(&found.span(piece.chunks())).await?;
            let mut bytes = read.bytes[..piece.size_bytes as usize].to_vec();
            spill.key.apply(number, 0, &mut bytes);
            encoded.extend(bytes);
        }
        codec::decode(&encoded).map(Some).map_err(|_| self.malformed())
    }

    async fn prove(&self, piece: &Piece, found: &Found) -> Result<PieceProof, RecoverError> {
        let (shared, chunks) = (&self.archive.0, piece.chunks());
        let within = if chunks == (0..self.archive.segment_chunks()) {
            None
        } else if piece.segment.is_none() {
            Some(within(&self.tree, chunks.clone()).ok_or(self.malformed())?)
        } else {
            let read = shared.reader.chunks(&found.span(chunks.clone())).await?;
            let digest = RangeDigest::of(shared.tuning.segment_bytes, chunks.clone(), &read.bytes);
            Some(Within { digest: digest.map_err(|_| self.malformed())?, proof: read.proof })
        };
        let grant = shared.keys.grant(found.root(), chunks);
        Ok(PieceProof { place: found.place(), within, grant })
    }

    fn malformed(&self) -> RecoverError {
        RecoverError::Malformed(self.found.certificate().statement.sector)
    }
}
