//! Learning where the gateway's batches are saved, since entries name them only by their hashes.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use client::{CertifyBatchError, NoAnswer, ReadError, Span};
use daemon::lock;
use futures::{FutureExt, StreamExt, future, stream};
use proof::{Batch, DataRoot};
use protocol::calls::question::{Locate, SectorsOf};
use protocol::calls::tails::BatchesOf;
use protocol::{Certified, Committee, LaneId, Place, PlacedBatch, Saved, SectorId};
use tokio::sync::OnceCell;

use super::batch::BatchStatus;
use super::batch_index::BatchIndex;
use super::sealed::SealedPrefix;
use super::{Archive, Duplicate, Floors, OpenSectors, RecoverError, Soundness};

const LIST_TIMEOUT: Duration = Duration::from_secs(60);
const SECTORS_AT_ONCE: usize = 32;
/// Listing the batches of an old segment costs its node a decode.
const LISTINGS_AT_ONCE: usize = 16;
/// A few times as many as a rebuild and its searches work on at once.
const SECTORS_REMEMBERED: usize = 256;

/// It looks at no more sectors than it must, newest first. Only a batch that was never saved
/// makes it look at all those above its floor.
pub(crate) struct Survey {
    pub(crate) archive: Archive,
    pub(crate) floors: Floors,
    /// Without this, no batch is saved again.
    pub(crate) open_sectors: Option<OpenSectors>,
    pub(crate) saved_again: Mutex<HashMap<DataRoot, Arc<OnceCell<Arc<BatchStatus>>>>>,
    /// The stranded batches that only their headers show to be saved.
    without_certificates: Mutex<HashSet<((SectorId, u32), Batch)>>,
    lost: BTreeSet<SectorId>,
    /// The segments of lost sectors that may yet be read.
    pub(crate) spared: BTreeSet<(SectorId, u32)>,
    /// Those of the lost sectors that a search could not list.
    passed_over: Mutex<BTreeSet<SectorId>>,
    /// For each sector with an entry that lacks a piece, those of them that may have held it.
    blamed: Mutex<BTreeMap<SectorId, BTreeSet<SectorId>>>,
    pub(crate) closing: BTreeSet<SectorId>,
    looks: Mutex<Looks>,
    /// The batches of every segment that has been listed. It also has each sealed segment as if one
    /// batch filled it, since such a batch has the segment's root as its hash.
    index: BatchIndex,
    /// The searches for full and for other batches. The first need not list sealed segments.
    rest: [tokio::sync::Mutex<Rest>; 2],
}

/// What a sector holds.
struct Listing {
    id: SectorId,
    is_open: bool,
    /// That of each of its segments.
    soundness: Vec<Soundness>,
    sealed: Option<Arc<SealedPrefix>>,
    /// The batches of each of its segments, once they have been asked for.
    batches: Vec<OnceCell<Result<Arc<[Batch]>, RecoverError>>>,
    /// For each segment that could not be read or certified, the batches that holders have certificates for.
    stranded: Vec<OnceCell<BTreeMap<Batch, Certified<Saved>>>>,
    /// Set for each segment whose shares have been waited for in vain.
    lacks_shares: Vec<OnceCell<()>>,
}

/// It is `None` if nothing is saved in the sector.
type Look = Result<Option<Arc<Listing>>, RecoverError>;

/// What came of looking at the latest sectors, and at any that could not be reached, so that those
/// are waited for only once.
#[derive(Default)]
struct Looks {
    by_sector: HashMap<SectorId, Arc<OnceCell<Look>>>,
    oldest_first: VecDeque<SectorId>,
}

impl Looks {
    fn of(&mut self, id: SectorId) -> Arc<OnceCell<Look>> {
        if !self.by_sector.contains_key(&id) {
            self.oldest_first.push_back(id);
        }
        let look = self.by_sector.entry(id).or_default().clone();
        if self.oldest_first.len() > SECTORS_REMEMBERED
            && let Some(oldest) = self.oldest_first.pop_front()
            && !matches!(self.by_sector[&oldest].get(), Some(Err(_)))
        {
            self.by_sector.remove(&oldest);
        }
        look
    }
}

#[derive(Default)]
struct Rest {
    /// Those not yet looked at, ascending, from the lowest floor so far.
    sectors: Vec<SectorId>,
    listed_from: Option<SectorId>,
    /// After this, a batch that is not found may be saved all the same.
    failure: Option<RecoverError>,
}

/// A saved segment.
#[derive(Clone)]
pub struct Found {
    sector: Arc<Listing>,
    index: u32,
}

/// A saved batch.
#[derive(Clone)]
pub(crate) struct FoundBatch {
    pub(crate) segment: Found,
    pub(crate) batch: Batch,
}

/// A batch's place, and the certificate that it refers to.
pub(crate) type Certification = (Place, Arc<Certified<Saved>>);

impl Survey {
    pub(crate) fn new(archive: Archive, lost: &[SectorId], floors: Floors) -> Self {
        let lost = lost.iter().copied().collect();
        Self {
            archive,
            floors,
            open_sectors: None,
            saved_again: Mutex::default(),
            without_certificates: Mutex::default(),
            lost,
            spared: BTreeSet::new(),
            passed_over: Mutex::default(),
            blamed: Mutex::default(),
            closing: BTreeSet::new(),
            looks: Mutex::default(),
            index: BatchIndex::default(),
            rest: Default::default(),
        }
    }

    /// Where a batch is saved, or `None` if it is nowhere from `floor` on. If that place is not sound,
    /// the sectors that are being read back are searched for a duplicate that is.
    pub(crate) async fn find(
        &self,
        hash: &DataRoot,
        is_known_full: bool,
        floor: SectorId,
    ) -> Result<Option<FoundBatch>, RecoverError> {
        match self.search(hash, is_known_full, floor, Soundness::Lost).await? {
            Some(found) if found.soundness() < Soundness::Passing => {
                let floor = floor.max(self.floors.spills);
                match self.search(hash, is_known_full, floor, Soundness::Passing).await {
                    Err(error) if error.is_general() => Err(error),
                    _ => self.known(hash).await,
                }
            }
            found => Ok(found),
        }
    }

    /// Notes that an entry in this segment names a batch which was not found from `floor` on.
    pub(crate) fn note_missing_piece(&self, home: &Found, floor: SectorId) {
        let lost = Vec::from_iter(lock(&self.passed_over).range(floor..).copied());
        lock(&self.blamed).entry(home.sector.id).or_default().extend(lost);
    }

    pub(crate) fn gives_up(&self, id: SectorId, segments: Range<u32>) -> bool {
        self.lost.contains(&id)
            && self.spared.range((id, segments.start)..(id, segments.end)).next().is_none()
    }

    pub(crate) fn blamed_by(&self, sector: SectorId) -> BTreeSet<SectorId> {
        lock(&self.blamed).get(&sector).cloned().unwrap_or_default()
    }

    /// Looks until it knows of a place that is at least so sound.
    async fn search(
        &self,
        hash: &DataRoot,
        is_known_full: bool,
        floor: SectorId,
        least: Soundness,
    ) -> Result<Option<FoundBatch>, RecoverError> {
        let will_do = |found: &FoundBatch| found.soundness() >= least;
        if let Some(found) = self.known(hash).await?.filter(will_do) {
            return Ok(Some(found));
        }
        let mut rest = self.rest[usize::from(is_known_full)].lock().await;
        let Rest { sectors, listed_from, failure } = &mut *rest;
        if listed_from.is_none_or(|from| floor < from) {
            (*sectors, *listed_from) = (self.list_from(floor).await?, Some(floor));
        }
        loop {
            if let Some(found) = self.known(hash).await?.filter(will_do) {
                return Ok(Some(found));
            } else if sectors.last() < Some(&floor) {
                return failure.clone().map_or(Ok(None), Err);
            }
            let first = sectors.len().saturating_sub(SECTORS_AT_ONCE);
            let failed = self.index(&sectors[first..], !is_known_full).await;
            sectors.truncate(first);
            *failure = failed.or(failure.take());
        }
    }

    /// The soundest of the places in which a batch has been seen.
    async fn known(&self, hash: &DataRoot) -> Result<Option<FoundBatch>, RecoverError> {
        let (mut places, mut failure) = (Vec::new(), None);
        for (id, index, batch) in self.index.locate(*hash).await? {
            match self.look(id).await {
                // These verifiers are behind those who listed the batch.
                Ok(Some(sector)) if sector.batches.len() <= index as usize => {
                    return Err(NoAnswer::Timeout.into());
                }
                Ok(Some(sector)) => {
                    places.push(FoundBatch { segment: Found { sector, index }, batch })
                }
                Ok(None) => {}
                Err(error) if error.is_general() => return Err(error),
                Err(error) => failure = Some(error),
            }
        }
        places
            .into_iter()
            .max_by_key(FoundBatch::soundness)
            .map(Ok)
            .or(failure.map(Err))
            .transpose()
    }

    /// Learns what these sectors hold, and returns a reason if some of it may have been missed.
    async fn index(&self, sectors: &[SectorId], lists_sealed: bool) -> Option<RecoverError> {
        let mut failures = Vec::new();
        let mut unlisted = Vec::new();
        let looks = future::join_all(Vec::from_iter(sectors.iter().map(|id| self.look_at(*id))));
        for (id, look) in sectors.iter().zip(looks.await) {
            match look {
                Ok(segments) => unlisted.extend(segments),
                Err(error) => failures.push((*id, 0..u32::MAX, error)),
            }
        }
        unlisted.retain(|segment| lists_sealed || segment.sealed_root().is_none());
        let list = |segment: Found| async move {
            let error = self.batches_in(&segment).await.err()?;
            let stranded = self.stranded_in(&segment, &error).await;
            let (id, index) = segment.position();
            Some((id, index..index + 1, stranded.err().unwrap_or(error)))
        };
        let listings = stream::iter(unlisted).map(list).buffer_unordered(LISTINGS_AT_ONCE);
        failures.extend(listings.collect::<Vec<_>>().await.into_iter().flatten());
        failures.retain(|(id, segments, error)| {
            let counts =
                error.is_general() || error.is_intact() || !self.gives_up(*id, segments.clone());
            lock(&self.passed_over).extend((!counts).then_some(*id));
            counts
        });
        failures.pop().map(|(_, _, error)| error)
    }

    /// Lists a sector's segments, and certifies those that are sealed.
    pub(crate) async fn look_at(&self, id: SectorId) -> Result<Vec<Found>, RecoverError> {
        Ok(self.look(id).await?.iter().flat_map(Found::all_in).collect())
    }

    async fn look(&self, id: SectorId) -> Look {
        let look = lock(&self.looks).of(id);
        look.get_or_init(|| self.fetch_listing(id)).await.clone()
    }

    async fn fetch_listing(&self, id: SectorId) -> Look {
        let listing = match self.ask_about(id).await {
            Ok(listing) if !listing.batches.is_empty() => Arc::new(listing),
            Ok(_) | Err(RecoverError::Read(ReadError::Gone(_))) => return Ok(None),
            Err(error) => return Err(error),
        };
        let whole = |segment: Found| {
            let batch = Batch::full(self.archive.segment_bytes(), segment.sealed_root()?);
            Some((id, segment.index, batch))
        };
        self.index.add(Found::all_in(&listing).filter_map(whole).collect()).await?;
        Ok(Some(listing))
    }

    async fn ask_about(&self, id: SectorId) -> Result<Listing, RecoverError> {
        // A liar and a verifier that is behind are f+1, and could hide the sector's last batches.
        let (network, question) = (&self.archive.0.network, Locate(id));
        let info = network.ask_until(Committee::quorum, &question, LIST_TIMEOUT).await?;
        let info = info.ok_or(ReadError::Gone(id))?;
        if info.open && self.closing.contains(&id) {
            return Err(RecoverError::Unclosed(id));
        }
        let sealed = match info.sealed_segments {
            0 => None,
            count => Some(self.archive.sealed_prefix(id, count).await?),
        };
        let count = (info.segments as usize).max(sealed.as_ref().map_or(0, |it| it.roots.len()));
        let (batches, stranded) = (vec![OnceCell::new(); count], vec![OnceCell::new(); count]);
        let lacks_shares = vec![OnceCell::new(); count];
        let best = if self.lost.contains(&id) { Soundness::Failing } else { Soundness::Passing };
        let soundness = (0..count as u32).map(|it| Soundness::of(&info, it).min(best)).collect();
        Ok(Listing { id, is_open: info.open, soundness, sealed, batches, stranded, lacks_shares })
    }

    /// The batches of a segment, in order.
    pub(crate) async fn batches_in(&self, segment: &Found) -> Result<Arc<[Batch]>, RecoverError> {
        let list = || async {
            let root = segment.sealed_root();
            if let Some(root) = root
                && let Some(batches) = self.index.listing(root).await?
            {
                return Ok(batches.into());
            }
            let batches = self.list_batches(segment).await?;
            let (id, index) = segment.position();
            self.index.add(batches.iter().map(|&batch| (id, index, batch)).collect()).await?;
            if let Some(root) = root {
                self.index.keep_listing(root, &batches).await?;
            }
            Ok(batches.into())
        };
        segment.sector.batches[segment.index as usize].get_or_init(list).await.clone()
    }

    /// Those batches that can still be had of a segment that failed with this `error`. Its last copy
    /// may be an old disk, with only the first of them.
    pub(super) async fn stranded_in(
        &self,
        segment: &Found,
        error: &RecoverError,
    ) -> Result<Vec<Batch>, RecoverError> {
        if error.is_general() {
            return Ok(Vec::new());
        }
        let certified = self.certified_by_holders(segment).await?;
        let Some(root) = segment.sealed_root().filter(|_| self.open_sectors.is_some()) else {
            return Ok(certified);
        };
        let at @ (sector, index) = segment.position();
        let mut others =
            self.archive.0.reader.first_batches(LaneId { sector, segment: index }, root).await?;
        others.retain(|batch| !certified.contains(batch));
        lock(&self.without_certificates).extend(others.iter().map(|&batch| (at, batch)));
        self.index.add(others.iter().map(|&batch| (sector, index, batch)).collect()).await?;
        Ok([certified, others].concat())
    }

    pub(crate) async fn certified_by_holders(
        &self,
        segment: &Found,
    ) -> Result<Vec<Batch>, RecoverError> {
        let (id, index) = segment.position();
        let fetch = || async {
            let certified = self.archive.0.reader.certified_batches(id, index).await?;
            self.index.add(certified.keys().map(|&batch| (id, index, batch)).collect()).await?;
            Ok::<_, RecoverError>(certified)
        };
        let certified = segment.sector.stranded[index as usize].get_or_try_init(fetch).await?;
        Ok(certified.keys().copied().collect())
    }

    async fn list_batches(&self, found: &Found) -> Result<Vec<Batch>, RecoverError> {
        let (sector, segment) = (found.sector.id, found.index);
        let root = match found.sealed_root() {
            Some(root) => root,
            None => {
                // A quorum's answer has every batch that a receipt names.
                let question = BatchesOf { sector, segment };
                let network = &self.archive.0.network;
                match network.ask_until(Committee::quorum, &question, LIST_TIMEOUT).await? {
                    Some(saved) if saved.is_complete || found.may_grow() => {
                        return Ok(saved.batches);
                    }
                    // These verifiers are behind those who said that it was complete.
                    Some(_) => return Err(NoAnswer::Timeout.into()),
                    None => self.sealed_since(found).await?.roots[segment as usize],
                }
            }
        };
        Ok(self.archive.0.reader.batches(sector, segment, root).await?)
    }

    /// For a segment that was masked when we looked, and whose batches the ledger has since forgotten.
    async fn sealed_since(&self, found: &Found) -> Result<Arc<SealedPrefix>, RecoverError> {
        self.archive.sealed_prefix(found.sector.id, found.index + 1).await
    }

    /// Places a batch under a sealed certificate if there was one. The place may be that of a new copy.
    pub(crate) async fn certify(&self, found: &FoundBatch) -> Result<Certification, RecoverError> {
        let FoundBatch { segment, batch } = found;
        let sector = segment.sector.id;
        let placed = PlacedBatch { segment: segment.index, batch: *batch };
        if let Some(certification) = found.certificate_of_a_holder() {
            return Ok(certification);
        }
        if lock(&self.without_certificates).contains(&(segment.position(), *batch)) {
            return self.certify_a_copy(found).boxed().await;
        }
        let prefix = match segment.sealed_prefix() {
            Some(prefix) => prefix.clone(),
            None => {
                let certified = tokio::select! {
                    certified = self.archive.0.network.certify_batch(sector, placed) => certified,
                    outcome = self.certify_without_shares(found).boxed() => return outcome,
                };
                match certified {
                    Ok(certificate) => {
                        return Ok((Place::of_batch(sector, placed), Arc::new(certificate)));
                    }
                    Err(CertifyBatchError::Unknown(error)) => return Err(error.into()),
                    // The ledger listed it, so it has been sealed since, or its term is over.
                    Err(_) => self.sealed_since(segment).await?,
                }
            }
        };
        let batches = self.batches_in(segment);
        let placement = self.archive.placement(&prefix, segment.index, *batch, batches).await?;
        let place = placement.places.get(batch).ok_or(RecoverError::Malformed(sector))?;
        Ok((place.clone(), placement.certificate.clone()))
    }

    async fn list_from(&self, floor: SectorId) -> Result<Vec<SectorId>, RecoverError> {
        let network = &self.archive.0.network;
        let (mut sectors, mut next) = (Vec::new(), Some(floor));
        while let Some(from) = next {
            let question = SectorsOf { owner: network.key().public(), from };
            let page = network.ask_until(Committee::quorum, &question, LIST_TIMEOUT).await?;
            sectors.extend(page.sectors);
            next = page.next;
        }
        Ok(sectors)
    }
}

impl Found {
    fn all_in(sector: &Arc<Listing>) -> impl Iterator<Item = Self> {
        (0..sector.batches.len() as u32).map(|index| Self { sector: sector.clone(), index })
    }

    /// The batches that have been seen in it. Any of them may have a duplicate elsewhere.
    pub fn seen_batches(&self) -> Vec<Duplicate> {
        let (lane, at) =
            (LaneId { sector: self.sector.id, segment: self.index }, self.index as usize);
        let listed = self.sector.batches[at].get().into_iter().flatten().flat_map(|it| it.iter());
        let stranded = self.held_certificates().into_iter().flat_map(BTreeMap::keys);
        listed.chain(stranded).map(|batch| (batch.hash, lane)).collect()
    }

    /// Whether it is the masked end of an open sector, and so may get more batches.
    fn may_grow(&self) -> bool {
        let is_last = self.index as usize + 1 == self.sector.batches.len();
        self.sector.is_open && is_last && self.sealed_root().is_none()
    }

    pub(crate) fn held_certificates(&self) -> Option<&BTreeMap<Batch, Certified<Saved>>> {
        self.sector.stranded[self.index as usize].get()
    }

    pub(crate) fn lacks_shares(&self) -> &OnceCell<()> {
        &self.sector.lacks_shares[self.index as usize]
    }

    pub(crate) fn position(&self) -> (SectorId, u32) {
        (self.sector.id, self.index)
    }

    /// Its data root, if all three nodes had sealed it when we looked.
    pub(crate) fn sealed_root(&self) -> Option<DataRoot> {
        self.sector.sealed.as_ref()?.roots.get(self.index as usize).copied()
    }

    fn sealed_prefix(&self) -> Option<&Arc<SealedPrefix>> {
        self.sealed_root().and(self.sector.sealed.as_ref())
    }
}

impl FoundBatch {
    fn soundness(&self) -> Soundness {
        self.segment.sector.soundness[self.segment.index as usize]
    }

    pub(crate) fn span(&self, chunks: Range<u32>) -> Span {
        let (sector, index) = self.segment.position();
        Span { sector, index, batch: self.batch, chunks }
    }

    /// All its chunks, counted from its start.
    pub(crate) fn chunks(&self) -> Range<u32> {
        0..self.batch.chunks().len() as u32
    }

    pub(crate) fn malformed(&self) -> RecoverError {
        RecoverError::Malformed(self.segment.sector.id)
    }
}
