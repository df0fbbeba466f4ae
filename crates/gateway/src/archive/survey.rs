//! Learning where the gateway's segments are saved, since entries name them only by their roots.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use client::{CertifyError, ReadError, Span};
use daemon::lock;
use futures::future;
use proof::{DataRoot, SegmentPath};
use protocol::calls::question::SectorsOf;
use protocol::{Certified, Place, Saved, SectorId};

use super::{Archive, Floors, RecoverError};

const LIST_TIMEOUT: Duration = Duration::from_secs(60);
pub(super) const SECTORS_AT_ONCE: usize = 32;

/// It looks at no more sectors than it must, newest first. Only a segment that was never saved
/// makes it look at all those above its floor.
pub(super) struct Survey {
    archive: Archive,
    pub(super) floors: Floors,
    /// Sectors that have been looked at, or are not to be.
    passed: Mutex<BTreeSet<SectorId>>,
    segments: Mutex<HashMap<DataRoot, Found>>,
    rest: tokio::sync::Mutex<Rest>,
}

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
pub(super) struct Found {
    sector: Arc<(Certified<Saved>, Vec<DataRoot>)>,
    index: u32,
}

impl Survey {
    pub(super) fn new(archive: Archive, lost: &[SectorId], floors: Floors) -> Self {
        let passed = Mutex::new(lost.iter().copied().collect());
        Self { archive, floors, passed, segments: Mutex::default(), rest: Default::default() }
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
            (*sectors, *listed_from) = (self.list_the_rest(floor).await?, Some(floor));
        }
        while known().is_none() && sectors.last() >= Some(&floor) {
            let newest = sectors.split_off(sectors.len().saturating_sub(SECTORS_AT_ONCE));
            let looks = future::join_all(newest.into_iter().map(|id| self.look_at(id))).await;
            *failure = looks.into_iter().find_map(Result::err).or(failure.take());
        }
        known().map(|found| Ok(Some(found))).unwrap_or(failure.clone().map_or(Ok(None), Err))
    }

    /// Certifies a sector and lists its segments.
    pub(super) async fn look_at(&self, id: SectorId) -> Result<Vec<Found>, RecoverError> {
        let Some(certificate) = self.certify(id).await? else { return Ok(Vec::new()) };
        let Saved { segments, data_root, .. } = certificate.statement;
        let roots = self.archive.0.reader.roots(id, segments, &data_root).await?;
        let sector = Arc::new((certificate, roots));
        let found: Vec<_> =
            (0..segments).map(|index| Found { sector: sector.clone(), index }).collect();
        lock(&self.segments).extend(found.iter().map(|one| (one.root(), one.clone())));
        lock(&self.passed).insert(id);
        Ok(found)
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

    async fn list_the_rest(&self, floor: SectorId) -> Result<Vec<SectorId>, RecoverError> {
        let network = &self.archive.0.network;
        let (mut sectors, mut next) = (Vec::new(), Some(floor));
        while let Some(from) = next {
            let question = SectorsOf { owner: network.key().public(), from };
            let page = network.ask(&question, LIST_TIMEOUT).await?;
            sectors.extend(page.sectors.iter().filter(|id| !lock(&self.passed).contains(id)));
            next = page.next;
        }
        Ok(sectors)
    }
}

impl Found {
    pub(super) fn certificate(&self) -> &Certified<Saved> {
        &self.sector.0
    }

    pub(super) fn root(&self) -> DataRoot {
        self.sector.1[self.index as usize]
    }

    pub(super) fn span(&self, chunks: Range<u32>) -> Span {
        let sector = self.certificate().statement.sector;
        Span { sector, index: self.index, root: self.root(), chunks }
    }

    pub(super) fn place(&self) -> Place {
        let Saved { sector, segments, .. } = self.certificate().statement;
        let path = SegmentPath::new(&self.sector.1, self.index).expect("it is in its sector");
        Place { sector, segments, index: self.index, path }
    }
}
