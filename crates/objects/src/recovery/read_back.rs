//! Reading entries back from the nodes into the catalogue. A segment that cannot be read holds up
//! no other.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use archive::{Floors, Found, RecoverError};
use catalogue::{Gap, Statement};
use client::ReadError;
use futures::{StreamExt, TryStreamExt, future, stream};
use metadata::names::Name;
use protocol::{Claim, Place, Receipt, SectorId, Window};
use tokio::sync::Semaphore;

use super::Recovery;
use crate::failure::{CatchUpError, Interrupted};
use crate::statements::read_json;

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
    /// The lost sectors of which it gave anything up: its own, or those in which its pieces may lie.
    pub(super) lost: BTreeSet<SectorId>,
}

struct SegmentRead {
    /// Why some of its entries may be missing.
    failure: Option<RecoverError>,
    /// The lost sectors with pieces of its copies of the usage file.
    lost: BTreeSet<SectorId>,
}

/// One attempt at some gaps.
pub(super) struct ReadBack<'a> {
    owner: &'a Recovery,
    recovery: archive::Recovery,
    segments: Semaphore,
}

impl<'a> ReadBack<'a> {
    /// Tries each gap once, and records all that can be read. `done` is told, gap by gap, which runs
    /// of segments are still unread. Only what is lost for good, in one of the `lost_sectors`, is given up.
    pub(crate) async fn run<F: Future<Output = Result<(), CatchUpError>>>(
        owner: &'a Recovery,
        gaps: Vec<Gap>,
        done: impl Fn(Gap, Attempt) -> F,
    ) -> Result<(), CatchUpError> {
        let Recovery { archive, catalogue, leadership, lost_sectors, .. } = owner;
        if gaps.is_empty() {
            return Ok(());
        }
        // A second copy of a batch changes no answer, so it need not outwait any predecessor.
        let (leadership, [lease, _]) = (leadership.clone(), catalogue.leases().await?);
        let open_sectors = Box::new(move || leadership.open_sectors(lease));
        let spared = Box::pin(owner.spared_segments()).await?;
        let (in_flight, shared_pieces) =
            (catalogue.floors().await?, catalogue.shared_in_flight().await?);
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
            .sharing(&shared_pieces)
            .closing(gaps.iter().map(|gap| gap.sector))
            .saving_again(open_sectors)
            .skipping(recorded);
        let segments = Semaphore::new(SEGMENTS_AT_ONCE);
        let (this, done) = (&Self { owner, recovery, segments }, &done);
        let read = |gap: Gap| async move {
            let attempt = this.read_gap(&gap).await?;
            done(gap, attempt).await
        };
        stream::iter(gaps).map(Ok).try_for_each_concurrent(GAPS_AT_ONCE, read).await
    }

    async fn read_gap(&self, gap: &Gap) -> Result<Attempt, Interrupted> {
        let mut lost = BTreeSet::new();
        let failures = match self.recovery.segments(gap.sector).await {
            Ok(segments) if segments.is_empty() => {
                return Ok(Attempt { has_ended: true, ..Attempt::default() });
            }
            Ok(segments) => {
                let wanted = (0..).zip(segments).filter(|(index, _)| gap.segments.contains(index));
                let reads = wanted.map(|(index, segment)| async move {
                    Ok::<_, Interrupted>((index..index + 1, self.read_segment(segment).await?))
                });
                let mut failures = Vec::new();
                for (segments, read) in future::try_join_all(Vec::from_iter(reads)).await? {
                    failures.extend(read.failure.map(|error| (segments, error)));
                    lost.extend(read.lost);
                }
                failures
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
            let cause = match error {
                RecoverError::Read(ReadError::Unavailable { sector, .. }) => *sector,
                _ => sector,
            };
            self.owner.obstacles.note_cause(sector, cause);
            tracing::warn!(
                sector = %cause, needed_by = %sector, %error,
                "cannot read all the names in a sector, and will try again. If it is lost for \
                 good, name it in `lost_sectors`, and evict each of its nodes that is gone"
            );
        }
        unread.extend(awaited);
        let unread = unread.into_iter().map(|(segments, _)| segments).collect();
        lost.extend(self.recovery.lost_sectors_behind(sector));
        lost.extend(given_up.first().map(|_| sector));
        Ok(Attempt { unread, has_ended: false, lost })
    }

    /// Records a segment's entries.
    async fn read_segment(&self, segment: Found) -> Result<SegmentRead, Interrupted> {
        let (_permit, catalogue) = (self.segments.acquire().await, &self.owner.catalogue);
        let (mut records, mut failures, mut lost) = (Vec::new(), Vec::new(), BTreeSet::new());
        for entry in self.recovery.entries(segment.clone()).await {
            match entry {
                // It is recorded only once its doubts are, since no later attempt would look at it.
                Ok(copy) if is_usage(&copy.claim) => match Box::pin(self.read_usage(&copy)).await {
                    Ok(saved) => {
                        self.owner.take_in(&saved).await?;
                        records.push(catalogue.record(Arc::new(copy)));
                    }
                    Err(error) => match (unless_general(error)?, self.lost_piece_of(&copy.claim)) {
                        (_, Some(sector)) => _ = lost.insert(sector),
                        (error, None) => failures.push(error),
                    },
                },
                Ok(receipt) => records.push(catalogue.record(Arc::new(receipt))),
                Err(error) => failures.push(unless_general(error)?),
            }
        }
        // Another copy may be read only in a later attempt, or by another gateway.
        let noted = catalogue.note_duplicates(segment.seen_batches());
        future::try_join(future::try_join_all(records), noted).await?;
        // A segment with anything intact in it must not be given up.
        Ok(SegmentRead { failure: failures.into_iter().max_by_key(RecoverError::is_intact), lost })
    }

    async fn read_usage(&self, copy: &Receipt) -> Result<Statement, RecoverError> {
        let json = read_json(self.owner.archive.reader(), &copy.claim).await?;
        let malformed = |_| RecoverError::Malformed(copy.claim.record.place.sector);
        serde_json::from_slice(&json).map_err(malformed)
    }

    fn lost_piece_of(&self, claim: &Claim) -> Option<SectorId> {
        let mut places = claim.pieces.iter().map(|piece| &piece.place);
        let is_lost = |it: &&Place| self.recovery.gives_up(it.sector, it.index..it.index + 1);
        places.find(is_lost).map(|place| place.sector)
    }
}

/// Their bucket also has the deletions that hide old copies.
fn is_usage(claim: &Claim) -> bool {
    claim.entry.content.is_some()
        && Name::of(&claim.entry.label).bucket == Name::of_usage(Window(0)).bucket
}

fn unless_general(error: RecoverError) -> Result<RecoverError, Interrupted> {
    if error.is_general() { Err(Interrupted::Network(error)) } else { Ok(error) }
}
