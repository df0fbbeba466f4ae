//! Reading entries back from the nodes into the catalogue. A segment that cannot be read holds up
//! no other.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use archive::{Archive, Floors, Found, OpenSectors, RecoverError};
use catalogue::{Catalogue, Gap};
use futures::{StreamExt, TryStreamExt, future, stream};
use protocol::SectorId;
use tokio::sync::Semaphore;

use crate::failure::{CatchUpError, Interrupted};

const GAPS_AT_ONCE: usize = 32;
/// In all gaps together. Each is held whole in memory.
const SEGMENTS_AT_ONCE: usize = 16;

/// What came of an attempt at one gap.
#[derive(Default)]
pub(super) struct Attempt {
    /// The runs of segments that are to be tried again.
    pub(super) unread: Vec<Range<u32>>,
    /// Whether the sector ended before it was read.
    pub(super) has_ended: bool,
    /// Whether any of it was given up as lost.
    pub(super) is_given_up: bool,
    /// The lost sectors to blame for that: its own, or those in which its entries' pieces may lie.
    pub(super) lost: BTreeSet<SectorId>,
}

/// One attempt at some gaps.
pub(super) struct ReadBack<'a> {
    catalogue: &'a Catalogue,
    recovery: archive::Recovery,
    segments: Semaphore,
}

impl<'a> ReadBack<'a> {
    /// Tries each gap once, and records all that can be read. `done` is told, gap by gap, which runs
    /// of segments are still unread. What cannot be read in one of the `lost_sectors` is given up,
    /// unless it is `spared`.
    pub(crate) async fn run<F: Future<Output = Result<(), CatchUpError>>>(
        archive: &Archive,
        open_sectors: OpenSectors,
        catalogue: &'a Arc<Catalogue>,
        (lost_sectors, spared): (&[SectorId], BTreeSet<(SectorId, u32)>),
        gaps: Vec<Gap>,
        done: impl Fn(Gap, Attempt) -> F,
    ) -> Result<(), CatchUpError> {
        let in_flight = catalogue.floors().await?;
        let spills = gaps.iter().map(|gap| gap.floor).chain(in_flight.lowest()).min();
        let floors = Floors {
            of_entry: Some(Box::new(move |claim| in_flight.of(claim))),
            spills: spills.unwrap_or_default(),
        };
        let shared = catalogue.clone();
        let recorded = move |batch, versions| {
            let catalogue = shared.clone();
            // It does no harm to record an entry again.
            async move { catalogue.recorded_from(batch, versions).await.unwrap_or_default() }
        };
        let recovery = archive::Recovery::new(archive, lost_sectors, floors)
            .sparing(spared)
            .closing(gaps.iter().map(|gap| gap.sector))
            .saving_again(open_sectors)
            .skipping(recorded);
        let segments = Semaphore::new(SEGMENTS_AT_ONCE);
        let (this, done) = (&Self { catalogue, recovery, segments }, &done);
        let read = |gap: Gap| async move {
            let attempt = this.read_gap(&gap).await?;
            done(gap, attempt).await
        };
        stream::iter(gaps).map(Ok).try_for_each_concurrent(GAPS_AT_ONCE, read).await
    }

    async fn read_gap(&self, gap: &Gap) -> Result<Attempt, Interrupted> {
        let failures = match self.recovery.segments(gap.sector).await {
            Ok(segments) if segments.is_empty() => {
                return Ok(Attempt { has_ended: true, ..Attempt::default() });
            }
            Ok(segments) => {
                let wanted = (0..).zip(segments).filter(|(index, _)| gap.segments.contains(index));
                let reads = wanted.map(|(index, segment)| async move {
                    let failure = self.read_segment(segment).await?;
                    Ok::<_, Interrupted>(failure.map(|error| (index..index + 1, error)))
                });
                future::try_join_all(Vec::from_iter(reads)).await?.into_iter().flatten().collect()
            }
            Err(error) => vec![(gap.segments.clone(), unless_general(error)?)],
        };
        let (mut unread, unreadable): (Vec<_>, Vec<_>) =
            failures.into_iter().partition(|(_, error)| error.is_intact());
        let sector = gap.sector;
        if let Some((_, error)) = unread.first() {
            tracing::warn!(%sector, %error, "cannot certify a sector's files yet, and will try again");
        }
        let (given_up, awaited): (Vec<_>, Vec<_>) = unreadable
            .into_iter()
            .partition(|(segments, _)| self.recovery.gives_up(sector, segments.clone()));
        if let Some((_, error)) = given_up.first() {
            tracing::warn!(%sector, %error, "going on without what cannot be read of a lost sector");
        }
        if let Some((_, error)) = awaited.first() {
            tracing::warn!(
                %sector, %error,
                "cannot read all the names in a sector, and will try again. If it is lost for \
                 good, name it in `lost_sectors`, and have its nodes evicted if they are gone"
            );
        }
        unread.extend(awaited);
        let unread = unread.into_iter().map(|(segments, _)| segments).collect();
        let mut lost = self.recovery.lost_sectors_behind(sector);
        lost.extend(given_up.first().map(|_| sector));
        Ok(Attempt { unread, has_ended: false, is_given_up: !lost.is_empty(), lost })
    }

    /// Records a segment's entries, and returns the reason if any may be missing.
    async fn read_segment(&self, segment: Found) -> Result<Option<RecoverError>, Interrupted> {
        let _permit = self.segments.acquire().await;
        let (mut records, mut failures) = (Vec::new(), Vec::new());
        for entry in self.recovery.entries(segment.clone()).await {
            match entry {
                Ok(receipt) => records.push(self.catalogue.record(Arc::new(receipt))),
                Err(error) => failures.push(unless_general(error)?),
            }
        }
        // Another copy may be read only in a later attempt, or by another gateway.
        let noted = self.catalogue.note_duplicates(segment.seen_batches());
        future::try_join(future::try_join_all(records), noted).await?;
        // A segment with anything intact in it must not be given up.
        Ok(failures.into_iter().max_by_key(RecoverError::is_intact))
    }
}

fn unless_general(error: RecoverError) -> Result<RecoverError, Interrupted> {
    if error.is_general() { Err(Interrupted::Network(error)) } else { Ok(error) }
}
