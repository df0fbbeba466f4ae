//! Asking the verifiers about a file's sectors.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use daemon::Cache;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use proof::{Batch, DataRoot, SectorRoot};
use protocol::calls::lanes::EndOfLane;
use protocol::calls::question::{IsDecoded, Now};
use protocol::calls::report::{Custody, CustodyOf};
use protocol::calls::tails::{BatchesOf, DataRootsOf, SegmentBatches};
use protocol::{Committee, LaneId, ReplicaId, SectorId, Stale, UnixTime};
use tokio::time::{Instant, timeout};

use super::file::{Condition, FileHealth, Footprint, ReplicaState, SectorHealth, Segments};
use super::network::{NetworkHealth, NotProving};
use super::remnants::Remnants;
use crate::{Network, NoAnswer, ReadError, Reader};

/// Each costs a few round trips, and a file that was sent quickly is spread over many.
const SECTORS_AT_ONCE: usize = 128;
const BATCHES_AT_ONCE: usize = 8;
/// Between two questions about a ledger that has yet to hear of a receipt.
const CATCH_UP_PAUSE: Duration = Duration::from_millis(100);

/// Tells how files are doing. A folder's files share a few sectors, so each answer is reused for
/// one slot.
pub struct HealthChecker {
    network: Network,
    reader: Reader,
    timeout: Duration,
    /// The verifiers' time, and when they gave it.
    clock: Cache<(), Result<(UnixTime, Instant), NoAnswer>>,
    overall: Cache<(), Result<Option<NotProving>, NoAnswer>>,
    /// By sector, the number of segments that it must have, and who is asked.
    custody: Cache<(SectorId, u32, Asked), Result<CustodyAt, NoAnswer>>,
    decoded: Cache<ReplicaId, Result<bool, NoAnswer>>,
    roots: Cache<(SectorId, SectorRoot), Result<Roots, ReadError>>,
    /// By sector, segment, and the page that its batches must reach.
    saved_batches: Cache<(SectorId, u32, u32), Result<SavedBatches, NoAnswer>>,
    /// For segments whose batches the ledger has forgotten.
    sealed_batches: Cache<(SectorId, DataRoot), Result<Batches, ReadError>>,
    remnants: Remnants,
}

/// How many verifiers must give the same answer.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Asked {
    /// f+1. With f liars and one verifier that is cut off, the answer may be old.
    OneHonest,
    /// 2f+1, so one of them is honest and in touch with the others.
    Quorum,
}

/// A sector's custody, unless it has ended, and the verifiers' time just after they gave it.
type CustodyAt = Option<(Arc<Custody>, UnixTime)>;

/// The data root of each of a sector's segments.
type Roots = Arc<[DataRoot]>;

/// The batches of one segment, in order.
type Batches = Arc<[Batch]>;

/// What the ledger says of a segment's batches, unless it has forgotten them.
type SavedBatches = Option<Arc<SegmentBatches>>;

/// Why a file's health is unknown.
#[derive(Debug, Clone, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum HealthError {
    #[error("there is no evidence that anything is being proved, because {0}")]
    Unreachable(#[from] NoAnswer),
    #[error(transparent)]
    NotProving(#[from] NotProving),
    #[error(
        "the verifiers gave no answer about sector {0}: they may be down, or have been restarted \
         on a state from before it was saved"
    )]
    UnknownSector(SectorId),
    #[error("no node lists the segments of its sector: {0}")]
    Unlisted(#[from] ReadError),
}

impl HealthChecker {
    /// Each question to the verifiers waits for at most `timeout`.
    pub fn new(reader: Reader, timeout: Duration) -> Self {
        let network = reader.network().clone();
        let slot = network.genesis().profile.slot();
        Self {
            remnants: Remnants::new(network.clone(), timeout),
            network,
            reader,
            timeout,
            clock: Cache::new(slot),
            overall: Cache::new(slot),
            custody: Cache::new(slot),
            decoded: Cache::new(slot),
            roots: Cache::new(slot),
            saved_batches: Cache::new(slot),
            sealed_batches: Cache::new(slot),
        }
    }

    /// Checks that the network as a whole has fresh proofs.
    pub async fn check_network(&self) -> Result<(), HealthError> {
        let fetch =
            async { Ok(NetworkHealth::fetch(&self.network, self.timeout).await?.not_proving) };
        self.overall.get((), fetch).await?.map_or(Ok(()), |not_proving| Err(not_proving.into()))
    }

    /// How a file is doing, by its proofs alone.
    pub async fn check_file(&self, footprint: &Footprint) -> Result<FileHealth, HealthError> {
        self.check_proofs(footprint, Asked::OneHonest).await
    }

    async fn check_proofs(
        &self,
        footprint: &Footprint,
        asked: Asked,
    ) -> Result<FileHealth, HealthError> {
        let mut health = self.check_on_ledger(footprint, asked).await?;
        for (sector, segments) in health.0.iter_mut().zip(footprint.0.values()) {
            if let (Condition::Lost, Some((custody, _))) = (sector.condition, &sector.custody)
                && let Some(pieces) = segments.pieces_in(&custody.lost_segments)
                && self.remnants.include(sector.id, pieces).await?
            {
                sector.condition = Condition::Stranded;
            }
        }
        Ok(health)
    }

    /// The same, for telling a lab that its file is safe. A repair with a faked segment passes its
    /// proofs, so it counts as proven only once the verifiers say that they have decoded all of it.
    /// The lab may then delete its own copy, so good news takes the word of 2f+1.
    pub async fn check_file_and_repairs(
        &self,
        footprint: &Footprint,
    ) -> Result<FileHealth, HealthError> {
        let mut health = self.check_file(footprint).await?;
        if health.condition() == Condition::Proven {
            health = self.check_proofs(footprint, Asked::Quorum).await?;
        }
        for sector in &mut health.0 {
            let Some((custody, states)) = &mut sector.custody else { continue };
            for (keeper, state) in custody.keepers.iter().zip(states) {
                let replica = ReplicaId { sector: sector.id, number: keeper.number };
                if *state == ReplicaState::Proven
                    && replica.is_repair()
                    && !self.is_known_decoded(replica).await
                {
                    *state = ReplicaState::Sampled;
                    sector.condition = sector.condition.max(Condition::AtRisk);
                }
            }
        }
        Ok(health)
    }

    /// Verifiers that do not know this question cannot vouch for a repair.
    async fn is_known_decoded(&self, repair: ReplicaId) -> bool {
        let ask = async { self.network.ask(&IsDecoded(repair), self.timeout).await };
        self.decoded.get(repair, ask).await.unwrap_or(false)
    }

    /// The ledger knows only whole segments, so this takes a stranded file for a lost one.
    async fn check_on_ledger(
        &self,
        footprint: &Footprint,
        asked: Asked,
    ) -> Result<FileHealth, HealthError> {
        let checks: Vec<_> =
            footprint.0.iter().map(|(id, it)| self.check_sector(*id, it, asked).boxed()).collect();
        stream::iter(checks).buffered(SECTORS_AT_ONCE).try_collect().await.map(FileHealth)
    }

    /// Whether fresh proofs show at least one whole copy, so that the file need not be saved again.
    /// While the whole network lacks proofs that is unknown, and saving it again would not help.
    pub async fn is_kept(&self, footprint: &Footprint) -> Result<bool, HealthError> {
        let health = self.check_on_ledger(footprint, Asked::OneHonest).await?;
        if health.condition() == Condition::Unproven {
            match self.check_network().await {
                // Slots are being answered, so these failures are fresh although the sweep is not.
                Err(HealthError::NotProving(NotProving(Stale::Unswept(_))))
                    if health.0.iter().any(SectorHealth::has_only_failed_replicas) => {}
                checked => checked?,
            }
        }
        Ok(health.condition() <= Condition::AtRisk)
    }

    async fn check_sector(
        &self,
        id: SectorId,
        segments: &Segments,
        asked: Asked,
    ) -> Result<SectorHealth, HealthError> {
        let absent = |condition| SectorHealth { id, custody: None, condition, form: None };
        let needed = segments.needed();
        let found = self.custody(id, needed, asked).await.map_err(|error| match error {
            NoAnswer::Timeout => HealthError::UnknownSector(id),
            error => error.into(),
        })?;
        let Some((custody, now)) = found else {
            let has_ended = self.network.ask(&Now, self.timeout).await?.window > segments.ends;
            return Ok(absent(if has_ended { Condition::Ended } else { Condition::NotOnLedger }));
        };
        if custody.segments < needed {
            return Ok(absent(Condition::NotOnLedger));
        }
        let profile = &self.network.genesis().profile;
        let health = SectorHealth::assess(id, segments, custody.clone(), now, profile);
        if health.condition <= Condition::AtRisk && !self.holds(id, &custody, segments).await? {
            return Ok(absent(Condition::NotOnLedger));
        }
        Ok(health)
    }

    /// A receipt runs ahead of the ledger until its lane closes. So this asks a quorum until the
    /// answer is no longer `short`, or was given after the close.
    async fn caught_up<T, F: Future<Output = Result<T, NoAnswer>>>(
        &self,
        lane: LaneId,
        ask: impl Fn() -> F,
        is_short: impl Fn(&T) -> bool,
    ) -> Result<T, NoAnswer> {
        let slot = self.network.genesis().profile.slot();
        let patience = self.timeout + 2 * slot;
        let end = EndOfLane(lane);
        let mut closing = pin!(self.network.ask_until(Committee::quorum, &end, patience));
        let mut pause = CATCH_UP_PAUSE.min(slot);
        loop {
            let answer = ask().await?;
            if !is_short(&answer) {
                return Ok(answer);
            }
            if let Ok(closed) = timeout(pause, &mut closing).await {
                closed.map_err(|_| NoAnswer::Timeout)?;
                return ask().await;
            }
            pause = (pause * 2).min(slot);
        }
    }

    /// The verifiers' time, which is read once in a slot.
    async fn read_clock(&self) -> Result<(UnixTime, Instant), NoAnswer> {
        let read = async { Ok((self.network.wall_clock(self.timeout).await?, Instant::now())) };
        self.clock.get((), read).await
    }

    /// An answer that predates the file's segments is asked for again.
    async fn custody(
        &self,
        id: SectorId,
        needed: u32,
        asked: Asked,
    ) -> Result<CustodyAt, NoAnswer> {
        let ask = async |enough| {
            let question = CustodyOf(id);
            let (custody, (time, read)) = tokio::try_join!(
                self.network.ask_until(enough, &question, self.timeout),
                self.read_clock()
            )?;
            let now = UnixTime(time.0.saturating_add(read.elapsed().as_millis() as u64));
            Ok(custody.map(|it| (Arc::new(it), now)))
        };
        let enough = match asked {
            Asked::OneHonest => Committee::one_honest,
            Asked::Quorum => Committee::quorum,
        };
        match self.custody.get((id, 0, asked), ask(enough)).await? {
            Some((custody, _)) if custody.segments < needed => {
                let lane = LaneId { sector: id, segment: needed - 1 };
                let is_short =
                    |it: &CustodyAt| it.as_ref().is_some_and(|it| it.0.segments < needed);
                let again = self.caught_up(lane, || ask(Committee::quorum), is_short);
                self.custody.get((id, needed, Asked::Quorum), again).await
            }
            found => Ok(found),
        }
    }

    /// Whether the sector that is being proved contains these segments. A ledger that was rolled
    /// back can give the same id, and the same places in it, to other data.
    async fn holds(
        &self,
        id: SectorId,
        custody: &Custody,
        segments: &Segments,
    ) -> Result<bool, HealthError> {
        let holds_roots = async {
            for (index, root) in &segments.roots {
                if self.roots(id, custody).await?.get(*index as usize) != Some(root) {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        let batches = segments.batches.iter();
        let batches = batches.map(|&(index, it)| self.holds_batch(id, custody, index, it).boxed());
        let checks = Vec::from_iter([holds_roots.boxed()].into_iter().chain(batches));
        stream::iter(checks).buffered(BATCHES_AT_ONCE).try_all(async |holds| holds).await
    }

    /// No node can list a segment that it has not sealed, and the root of one that is still filling
    /// may have changed since `custody`, so the ledger is asked for the roots of a tail.
    async fn roots(&self, id: SectorId, custody: &Custody) -> Result<Roots, ReadError> {
        let list = async {
            if custody.keepers.iter().any(|keeper| keeper.unsealed_segments > 0)
                && let Some(roots) = self.network.ask(&DataRootsOf(id), self.timeout).await?
                && roots.len() >= custody.segments as usize
            {
                return Ok(roots.into());
            }
            Ok(self.reader.roots(id, custody.segments, &custody.data_root).await?.into())
        };
        self.roots.get((id, custody.data_root), list).await
    }

    async fn holds_batch(
        &self,
        id: SectorId,
        custody: &Custody,
        index: u32,
        batch: Batch,
    ) -> Result<bool, HealthError> {
        if let Some(saved) = self.saved_batches(id, index, batch.end_page()).await? {
            return Ok(saved.batches.contains(&batch));
        }
        let Some(&root) = self.roots(id, custody).await?.get(index as usize) else {
            return Ok(false);
        };
        let list = async { Ok(self.reader.batches(id, index, root).await?.into()) };
        Ok(self.sealed_batches.get((id, root), list).await?.contains(&batch))
    }

    /// As with custody, an answer that may predate the batch is asked for again, from a quorum.
    async fn saved_batches(
        &self,
        sector: SectorId,
        segment: u32,
        end_page: u32,
    ) -> Result<SavedBatches, NoAnswer> {
        let ask = async |enough| {
            let question = BatchesOf { sector, segment };
            Ok(self.network.ask_until(enough, &question, self.timeout).await?.map(Arc::new))
        };
        let is_short = |saved: &SegmentBatches| {
            !saved.is_complete && saved.batches.last().is_none_or(|it| it.end_page() < end_page)
        };
        match self.saved_batches.get((sector, segment, 0), ask(Committee::one_honest)).await? {
            saved if saved.as_deref().is_none_or(is_short) => {
                let is_short = |saved: &SavedBatches| saved.as_deref().is_some_and(is_short);
                let again =
                    self.caught_up(LaneId { sector, segment }, || ask(Committee::quorum), is_short);
                self.saved_batches.get((sector, segment, end_page), again).await
            }
            found => Ok(found),
        }
    }
}
