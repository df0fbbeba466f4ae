//! Learning where the gateway's segments are saved, since entries name them only by their roots.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use client::{CertifyError, ReadError, Span};
use daemon::lock;
use futures::future;
use proof::{Batch, DataRoot};
use protocol::calls::question::SectorsOf;
use protocol::{Certified, Contents, Place, Saved, SectorId};
use tokio::sync::OnceCell;

use super::{Archive, Floors, RecoverError};

const LIST_TIMEOUT: Duration = Duration::from_secs(60);
const SECTORS_AT_ONCE: usize = 32;

/// It looks at no more sectors than it must, newest first. Only a segment that was never saved
/// makes it look at all those above its floor.
pub(super) struct Survey {
    archive: Archive,
    pub(super) floors: Floors,
    lost: BTreeSet<SectorId>,
    /// What came of looking at each sector, so that one which is unreachable is waited for only once.
    looks: Mutex<HashMap<SectorId, Arc<OnceCell<Look>>>>,
    segments: Mutex<HashMap<DataRoot, Found>>,
    rest: tokio::sync::Mutex<Rest>,
}

/// A sector's certificate, and the roots of its segments.
type Listing = Arc<(Certified<Saved>, Vec<DataRoot>)>;
/// It is `None` if nothing is saved in the sector.
type Look = Result<Option<Listing>, RecoverError>;

#[derive(Default)]
struct Rest {
    /// Those not yet looked at, ascending, from the lowest floor so far.
    sectors: Vec<SectorId>,
    listed_from: Option<SectorId>,
    /// After this, a segment that is not found may be saved all the same.
    failure: Option<RecoverError>,
}

/// A saved segment.
#[derive(Clone)]
pub struct Found {
    sector: Listing,
    index: u32,
}

impl Survey {
    pub(super) fn new(archive: Archive, lost: &[SectorId], floors: Floors) -> Self {
        let lost = lost.iter().copied().collect();
        Self {
            archive,
            floors,
            lost,
            looks: Mutex::default(),
            segments: Mutex::default(),
            rest: Default::default(),
        }
    }

    /// Where a segment is saved, or `None` if it is nowhere from `floor` on.
    pub(super) async fn find(
        &self,
        root: &DataRoot,
        floor: SectorId,
    ) -> Result<Option<Found>, RecoverError> {
        let known = || lock(&self.segments).get(root).cloned();
        if let Some(found) = known() {
            return Ok(Some(found));
        }
        let Rest { sectors, listed_from, failure } = &mut *self.rest.lock().await;
        if listed_from.is_none_or(|from| floor < from) {
            (*sectors, *listed_from) = (self.list_from(floor).await?, Some(floor));
        }
        while known().is_none() && sectors.last() >= Some(&floor) {
            let newest = sectors.split_off(sectors.len().saturating_sub(SECTORS_AT_ONCE));
            let look = |id| async move {
                let error = self.look_at(id).await.err();
                error.filter(|error| error.is_the_ledgers() || !self.lost.contains(&id))
            };
            let failures = future::join_all(newest.into_iter().map(look)).await;
            *failure = failures.into_iter().flatten().next().or(failure.take());
        }
        known().map(|found| Ok(Some(found))).unwrap_or(failure.clone().map_or(Ok(None), Err))
    }

    /// Certifies a sector and lists its segments.
    pub(super) async fn look_at(&self, id: SectorId) -> Result<Vec<Found>, RecoverError> {
        let look = lock(&self.looks).entry(id).or_default().clone();
        let listing = look.get_or_init(|| self.fetch_listing(id)).await.clone()?;
        Ok(listing.iter().flat_map(Found::all_in).collect())
    }

    async fn fetch_listing(&self, id: SectorId) -> Look {
        let Some(certificate) = self.certify(id).await? else { return Ok(None) };
        let Contents::Segments { count, data_root } = certificate.statement.contents else {
            return Ok(None);
        };
        let roots = self.archive.0.reader.roots(id, count, &data_root).await?;
        let listing = Arc::new((certificate, roots));
        lock(&self.segments).extend(Found::all_in(&listing).map(|one| (one.root(), one)));
        Ok(Some(listing))
    }

    async fn certify(&self, id: SectorId) -> Result<Option<Certified<Saved>>, RecoverError> {
        let segments = match self.archive.0.reader.locate(id).await {
            Ok(info) if info.segments > 0 => info.segments,
            Ok(_) | Err(ReadError::Gone(_)) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        match self.archive.0.network.certify(id, segments).await {
            Ok(certificate) => Ok(Some(certificate)),
            Err(CertifyError::Refused(_)) => Ok(None),
            Err(CertifyError::Unknown(error)) => Err(error.into()),
        }
    }

    async fn list_from(&self, floor: SectorId) -> Result<Vec<SectorId>, RecoverError> {
        let network = &self.archive.0.network;
        let (mut sectors, mut next) = (Vec::new(), Some(floor));
        while let Some(from) = next {
            let question = SectorsOf { owner: network.key().public(), from };
            let page = network.ask(&question, LIST_TIMEOUT).await?;
            sectors.extend(page.sectors);
            next = page.next;
        }
        Ok(sectors)
    }
}

impl Found {
    fn all_in(sector: &Listing) -> impl Iterator<Item = Self> {
        (0..sector.0.statement.segments()).map(|index| Self { sector: sector.clone(), index })
    }

    pub(super) fn certificate(&self) -> &Certified<Saved> {
        &self.sector.0
    }

    pub(super) fn root(&self) -> DataRoot {
        self.sector.1[self.index as usize]
    }

    pub(super) fn span(&self, chunks: Range<u32>) -> Span {
        let Saved { sector, segment_bytes, .. } = self.certificate().statement;
        let batch = Batch::full(segment_bytes as usize, self.root());
        Span { sector, index: self.index, batch, chunks }
    }

    pub(super) fn place(&self) -> Place {
        let sector = self.certificate().statement.sector;
        Place::in_segments(sector, &self.sector.1, self.index, None).expect("it is in its sector")
    }
}
