//! Finding files again, with nothing but the network and the gateway's key. An entry that names a
//! batch which was never saved is no file.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use client::{NoAnswer, ReadError};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use proof::{Batch, CHUNK_BYTES, DataRoot, DataTree, RangeDigest};
use protocol::{
    Certified, Claim, Entry, Part, Piece, PieceProof, Place, Receipt, Record, RecordProof, Saved,
    SectorId, Within,
};

use super::Archive;
use super::batch::within;
use super::survey::{Certification, Found, FoundBatch, Survey};

/// How many batches of one segment are turned into receipts at once.
const BATCHES_AT_ONCE: usize = 8;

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
    #[error("sector {0} has a batch that has no receipt, and cannot be saved again or sealed yet")]
    Uncertified(SectorId),
    #[error(
        "sector {0} has a batch that is intact but has no certificate. It needs all three of its \
         nodes, or live nodes of three operators with room for a copy"
    )]
    IntactButUncertified(SectorId),
    #[error(
        "sector {0} has a lane that has not closed, and so may have more batches. Start one of its \
         nodes, or have all three evicted if they are gone for good"
    )]
    Unclosed(SectorId),
    #[error("cannot use a temporary file, in TMPDIR or /var/tmp, for the rebuild: {0}")]
    Scratch(String),
}

impl RecoverError {
    /// Whether nothing is known to be lost: the bytes were read, or their lane has yet to close.
    pub fn is_intact(&self) -> bool {
        matches!(self, Self::IntactButUncertified(_) | Self::Unclosed(_))
    }

    /// Whether the trouble is with the verifiers or our own disk, and says nothing about any sector.
    pub fn is_general(&self) -> bool {
        matches!(self, Self::Ledger(_) | Self::Scratch(_) | Self::Read(ReadError::Unlocated(_)))
    }
}

/// How far back to look for a piece. A crash can leave an entry whose piece was never saved, and
/// without these it takes a look at every sector to be sure of that.
#[derive(Default)]
pub struct Floors {
    /// For an entry whose write is known, the first sector that may hold a piece.
    pub of_entry: Option<FloorOf>,
    /// The first that may hold an entry which was too large for its record.
    pub spills: SectorId,
}

type FloorOf = Box<dyn Fn(&Claim) -> Option<SectorId> + Send + Sync>;

type Recorded = Box<dyn Fn(DataRoot, Vec<u64>) -> BoxFuture<'static, Vec<u64>> + Send + Sync>;

/// Pieces that the caller has receipts for, each with its proof and the certificate that this needs.
type KnownPieces = HashMap<PieceId, (PieceProof, Arc<Certified<Saved>>)>;

/// A piece's batch, and its chunks there.
type PieceId = (DataRoot, Range<u32>);

/// Calls [`Archive::open_sectors`], which a gateway that is catching up has not done yet.
pub type OpenSectors = Box<dyn Fn() + Send + Sync>;

/// A batch with a directory, being turned back into receipts.
struct Home<'a> {
    archive: &'a Archive,
    survey: &'a Survey,
    recorded: &'a Recorded,
    known: &'a KnownPieces,
    found: FoundBatch,
    certification: Certification,
    tree: DataTree,
}

/// What a segment gives: each entry, or why one may be missing.
type Entries = Vec<Result<Receipt, RecoverError>>;

/// One attempt to find entries again. It remembers where each batch that it has seen is saved.
pub struct Recovery {
    archive: Archive,
    survey: Survey,
    recorded: Recorded,
    known: KnownPieces,
}

impl Recovery {
    /// Pieces may be in any of our sectors. If one of the `lost` cannot be read, an entry whose piece
    /// is found nowhere else is taken to be no file, where otherwise it would be an error.
    pub fn new(archive: &Archive, lost: &[SectorId], floors: Floors) -> Self {
        let survey = Survey::new(archive.clone(), lost, floors);
        Self {
            archive: archive.clone(),
            survey,
            recorded: Box::new(|_, _| async { Vec::new() }.boxed()),
            known: KnownPieces::new(),
        }
    }

    /// Gives it receipts whose pieces other entries may share. Those pieces are not looked for, so
    /// such an entry is recovered even while their nodes are away.
    pub fn sharing(mut self, receipts: &[Receipt]) -> Self {
        for receipt in receipts {
            let certificates = Vec::from_iter(receipt.certificates.iter().cloned().map(Arc::new));
            for placed in receipt.claim.placed_pieces() {
                let wanted = receipt.certificate(&placed.proof.place);
                if let Some(certificate) = certificates.iter().find(|it| Some(&***it) == wanted) {
                    let known = (placed.proof.clone(), certificate.clone());
                    self.known.insert((placed.batch, placed.piece.chunks()), known);
                }
            }
        }
        self
    }

    /// Has it leave out the entries that the caller has. `recorded` is given a batch and versions
    /// whose records are in it, and returns those that it has from a batch with that hash.
    pub fn skipping<F: Future<Output = Vec<u64>> + Send + 'static>(
        self,
        recorded: impl Fn(DataRoot, Vec<u64>) -> F + Send + Sync + 'static,
    ) -> Self {
        Self {
            recorded: Box::new(move |batch, versions| recorded(batch, versions).boxed()),
            ..self
        }
    }

    /// Names sectors that the ledger has been told to close. One that is still open may have receipts
    /// that the ledger lacks, so it counts as unreadable.
    pub fn closing(mut self, sectors: impl IntoIterator<Item = SectorId>) -> Self {
        self.survey.closing.extend(sectors);
        self
    }

    /// Names segments of the lost sectors that may yet be read, and so are treated as any others are.
    pub fn sparing(mut self, segments: BTreeSet<(SectorId, u32)>) -> Self {
        self.survey.spared = segments;
        self
    }

    /// Whether these segments count as lost if they cannot be read.
    pub fn gives_up(&self, sector: SectorId, segments: Range<u32>) -> bool {
        self.survey.gives_up(sector, segments)
    }

    /// Has it save a batch again in a fresh lane, if nobody has a certificate for it.
    pub fn saving_again(mut self, open_sectors: OpenSectors) -> Self {
        self.survey.open_sectors = Some(open_sectors);
        self
    }

    /// A sector's segments, in order. A sector whose term is over has none.
    pub async fn segments(&self, sector: SectorId) -> Result<Vec<Found>, RecoverError> {
        self.survey.look_at(sector).await
    }

    /// Every entry that exists in a segment. One that cannot be recovered does not hide the others.
    pub async fn entries(&self, segment: Found) -> Entries {
        let error = match self.read_segment(&segment).await {
            Ok(entries) => return entries,
            Err(error) => error,
        };
        // The error stands, since the batches that are gone may have had entries too.
        let mut entries = match self.survey.stranded_in(&segment, &error).await {
            Ok(batches) => self.read_batches(&segment, batches, None).await,
            Err(error) => vec![Err(error)],
        };
        entries.push(Err(error));
        entries
    }

    /// The lost sectors that may have held a piece of one of this sector's entries, which was
    /// therefore taken to be no file.
    pub fn lost_sectors_behind(&self, sector: SectorId) -> BTreeSet<SectorId> {
        self.survey.blamed_by(sector)
    }

    async fn read_segment(&self, segment: &Found) -> Result<Entries, RecoverError> {
        let batches = self.survey.batches_in(segment).await?;
        // Each read of a sealed segment costs a decode of all of it, so it is read only once.
        let plaintext = match segment.sealed_root() {
            Some(root) if batches.len() > 1 => {
                let (sector, index) = segment.position();
                Some(self.archive.0.reader.segment(sector, index, root).await?)
            }
            _ => None,
        };
        Ok(self.read_batches(segment, batches.to_vec(), plaintext).await)
    }

    async fn read_batches(
        &self,
        segment: &Found,
        batches: Vec<Batch>,
        plaintext: Option<Bytes>,
    ) -> Entries {
        let read = |batch: Batch| {
            let found = FoundBatch { segment: segment.clone(), batch };
            let bytes = plaintext.as_ref().map(|plaintext| plaintext.slice(batch.bytes()));
            async { self.read_directory(found, bytes).await.unwrap_or_else(|it| vec![Err(it)]) }
        };
        stream::iter(batches).map(read).buffered(BATCHES_AT_ONCE).concat().await
    }

    /// `bytes` are the batch's, if they are at hand.
    async fn read_directory(
        &self,
        found: FoundBatch,
        bytes: Option<Bytes>,
    ) -> Result<Entries, RecoverError> {
        let Self { archive, survey, recorded, known } = self;
        let directory = &archive.0.keys.directory;
        let read = async |chunks| archive.0.reader.chunks(&found.span(chunks)).await;
        // Most bytes are in large files' segments, and one chunk shows that those have no entries.
        let end = found.chunks().end;
        if found.batch.size_bytes() == archive.segment_bytes()
            && !directory.has_records(&read(end - 1..end).await?.bytes)
        {
            return Ok(Vec::new());
        }
        let bytes = match bytes {
            Some(bytes) => bytes,
            None => read(found.chunks()).await?.bytes,
        };
        if !directory.has_records(&bytes) {
            return Ok(Vec::new());
        }
        let mut records = directory.read(&bytes).ok_or(found.malformed())?;
        let version_of = |record: &Record| match record {
            Record::Entry(entry) => Some(entry.label.version),
            Record::Spilled(..) => None,
        };
        let versions = records.iter().filter_map(|(record, _)| version_of(record)).collect();
        let held = recorded(found.batch.hash, versions).await;
        records.retain(|(record, _)| version_of(record).is_none_or(|it| !held.contains(&it)));
        if records.is_empty() {
            return Ok(Vec::new());
        }
        let tree = DataTree::build(&bytes).expect("it was checked as a whole batch");
        let certification = survey.certify(&found).await?;
        let home = Home { archive, survey, recorded, known, found, certification, tree };
        let mut receipts = Vec::new();
        for (record, filed) in records {
            let edges = filed.edges(&bytes, &home.tree);
            let proof = edges.placed(home.found.batch.hash, home.certification.0.clone());
            receipts.extend(home.receipt(record, proof).await.transpose());
        }
        Ok(receipts)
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
            Record::Spilled(spill, _) => match self.read_spill(&spill).await? {
                Some(entry) => (entry, Some(spill)),
                None => return Ok(None),
            },
        };
        if spill.is_some()
            && !(self.recorded)(proof.batch, vec![entry.label.version]).await.is_empty()
        {
            return Ok(None);
        }
        let mut claim = Claim { entry, spill, record: proof, pieces: Vec::new() };
        let pieces: Vec<_> = claim.parts().flat_map(|part| part.pieces.clone()).collect();
        let (home, certificate) = &self.certification;
        let mut certificates = BTreeMap::from([(home.certificate(), certificate.clone())]);
        let floor = self.survey.floors.of_entry.as_ref().and_then(|floor_of| floor_of(&claim));
        let floor = floor.unwrap_or_default();
        for piece in &pieces {
            let known = piece.batch.and_then(|batch| self.known.get(&(batch, piece.chunks())));
            if let Some((proof, certificate)) = known {
                certificates.insert(proof.place.certificate(), certificate.clone());
                claim.pieces.push(proof.clone());
                continue;
            }
            let Some(found) = self.find(piece, floor).await? else { return Ok(None) };
            let (place, certificate) = match piece.batch {
                Some(_) => self.survey.certify(&found).await?,
                None => self.certification.clone(),
            };
            certificates.insert(place.certificate(), certificate);
            claim.pieces.push(self.prove(piece, &found, place).await?);
        }
        let certificates = certificates.into_values().map(Arc::unwrap_or_clone).collect();
        Ok(Some(Receipt { claim, certificates }))
    }

    async fn find(
        &self,
        piece: &Piece,
        floor: SectorId,
    ) -> Result<Option<FoundBatch>, RecoverError> {
        let fills_a_segment = piece.chunks().len() * CHUNK_BYTES == self.archive.segment_bytes();
        let Some(hash) = &piece.batch else { return Ok(Some(self.found.clone())) };
        let found = self.survey.find(hash, fills_a_segment, floor).await?;
        if found.is_none() {
            self.survey.note_missing_piece(&self.found.segment, floor);
        }
        Ok(found)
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
        codec::decode(&encoded).map(Some).map_err(|_| self.found.malformed())
    }

    async fn prove(
        &self,
        piece: &Piece,
        found: &FoundBatch,
        place: Place,
    ) -> Result<PieceProof, RecoverError> {
        let (shared, chunks) = (&self.archive.0, piece.chunks());
        let within = if chunks == found.chunks() {
            None
        } else if piece.batch.is_none() {
            Some(within(&self.tree, chunks.clone()).ok_or(found.malformed())?)
        } else {
            let read = shared.reader.chunks(&found.span(chunks.clone())).await?;
            let digest = RangeDigest::of(found.batch.size_bytes(), chunks.clone(), &read.bytes);
            Some(Within { digest: digest.map_err(|_| found.malformed())?, proof: read.proof })
        };
        Ok(PieceProof { place, within, grant: shared.keys.grant(found.batch.hash, chunks) })
    }
}
