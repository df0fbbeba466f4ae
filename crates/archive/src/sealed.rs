//! Certificates for sealed segments, and turning a masked receipt into a sealed one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use client::health::{Condition, Footprint, HealthChecker};
use client::{CertifyError, Network, NoAnswer, ReadError, Reader, SubmitError};
use daemon::Cache;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use proof::{Batch, BatchPath, DataRoot, Layout};
use protocol::calls::tails::SealSoon;
use protocol::{
    Action, Certified, Contents, Form, LaneId, Link, Place, Profile, Receipt, Saved, SectorId,
};
use tokio::time::sleep;

use super::{Archive, RecoverError};

const SECTORS_AT_ONCE: usize = 32;
const HINT_TIMEOUT: Duration = Duration::from_secs(5);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(10);

/// The first segments of a sector, which all three of its nodes have sealed.
pub(crate) struct SealedPrefix {
    pub(crate) certificate: Arc<Certified<Saved>>,
    pub(crate) roots: Vec<DataRoot>,
}

/// The batches of one segment, and where each lies under a sealed prefix's certificate.
pub(crate) struct Placement {
    pub(crate) certificate: Arc<Certified<Saved>>,
    pub(crate) places: BTreeMap<Batch, Place>,
}

/// Many files share a segment, and wait for it together.
pub(crate) struct SealWaits {
    /// By sector and number of segments.
    prefixes: Cache<(SectorId, u32), Result<Arc<SealedPrefix>, RecoverError>>,
    /// By sector, number of segments in the prefix, and index.
    segments: Cache<(SectorId, usize, u32), Result<Arc<Placement>, RecoverError>>,
    health: HealthChecker,
}

impl SealWaits {
    pub(crate) fn new(profile: &Profile, reader: Reader) -> Self {
        Self {
            prefixes: Cache::new(profile.slot()),
            segments: Cache::new(profile.slot()),
            health: HealthChecker::new(reader, HEALTH_TIMEOUT),
        }
    }
}

impl SealedPrefix {
    async fn fetch(
        network: &Network,
        reader: &Reader,
        sector: SectorId,
        segments: u32,
    ) -> Result<Self, RecoverError> {
        let certificate = certify(network, sector, segments).await?;
        let saved = &certificate.statement;
        let root = saved.data_root().ok_or(RecoverError::Malformed(sector))?;
        let roots = reader.roots(sector, saved.segments(), &root).await?;
        Ok(Self { certificate, roots })
    }

    /// `batches` must be all those of segment `index`, which must be in the prefix.
    fn place(&self, index: u32, batches: &[Batch]) -> Placement {
        let Saved { sector, segment_bytes, .. } = self.certificate.statement;
        let layout = Layout::new(segment_bytes as usize).expect("the network certified this size");
        let place = |path| {
            Place::in_segments(sector, &self.roots, index, path).expect("it is in the prefix")
        };
        let places = BatchPath::for_each(&layout, batches).into_iter().map(place);
        Placement {
            certificate: self.certificate.clone(),
            places: batches.iter().copied().zip(places).collect(),
        }
    }
}

/// Finds a batch in a segment that is sealed, and whose batches the ledger has therefore forgotten.
/// The segment's root shows how many it kept of those that were `sent` to its lane.
pub(crate) async fn find_sealed(
    network: &Network,
    reader: &Reader,
    lane: LaneId,
    sent: &[Batch],
    batch: Batch,
) -> Option<(Place, Arc<Certified<Saved>>)> {
    let prefix = SealedPrefix::fetch(network, reader, lane.sector, lane.segment + 1).await.ok()?;
    let layout = Layout::new(network.genesis().profile.segment_bytes()).ok()?;
    let is_kept = |kept: &&[Batch]| layout.data_root(kept) == prefix.roots[lane.segment as usize];
    let kept = (1..=sent.len()).rev().map(|count| &sent[..count]).find(is_kept)?;
    let Placement { certificate, mut places } = prefix.place(lane.segment, kept);
    Some((places.remove(&batch)?, certificate))
}

/// A certificate for at least so many sealed segments.
async fn certify(
    network: &Network,
    sector: SectorId,
    segments: u32,
) -> Result<Arc<Certified<Saved>>, RecoverError> {
    match network.certify(sector, segments).await {
        Ok(certificate) => Ok(Arc::new(certificate)),
        Err(CertifyError::Refused(_)) => Err(ReadError::Gone(sector).into()),
        Err(CertifyError::Unknown(error)) => Err(error.into()),
    }
}

impl Archive {
    /// Has the nodes seal a saved file now, and returns its receipt for the sealed replicas. It
    /// waits for as long as that takes.
    pub async fn sealed(&self, mut receipt: Receipt) -> Result<Receipt, RecoverError> {
        if receipt.form() == Form::Sealed {
            return Ok(receipt);
        }
        let mut needed = BTreeMap::new();
        let mut certificates = BTreeMap::new();
        for certificate in receipt.certificates {
            let saved = &certificate.statement;
            match saved.contents {
                // Certificates are in order, so the last of a sector's has the most segments.
                Contents::Batch(_) => _ = needed.insert(saved.sector, saved.segments()),
                Contents::Segments { .. } => _ = certificates.insert(saved.id(), certificate),
            }
        }
        let waits = &self.0.seal_waits;
        let seal = |(sector, count)| async move {
            let prefix = waits.prefixes.get((sector, count), self.seal_now(sector, count)).await?;
            Ok::<_, RecoverError>((sector, prefix))
        };
        let prefixes: BTreeMap<_, _> =
            stream::iter(needed).map(seal).buffer_unordered(SECTORS_AT_ONCE).try_collect().await?;

        let claim = &mut receipt.claim;
        let mut hashes: Vec<_> = claim.placed_pieces().map(|placed| placed.batch).collect();
        hashes.push(claim.record.batch);
        let mut places: Vec<_> = claim.pieces.iter_mut().map(|piece| &mut piece.place).collect();
        places.push(&mut claim.record.place);
        for (place, hash) in places.into_iter().zip(hashes) {
            if let Link::Batch { .. } = place.link {
                let missing = RecoverError::Malformed(place.sector);
                let prefix = prefixes.get(&place.sector).ok_or(missing.clone())?;
                let batch = place.batch(hash, self.segment_bytes());
                let (sector, index) = (place.sector, place.index);
                let root = *prefix.roots.get(index as usize).ok_or(missing.clone())?;
                let batches =
                    async { Ok(self.0.reader.batches(sector, index, root).await?.into()) };
                let placement = self.placement(prefix, index, batch, batches).await?;
                *place = placement.places.get(&batch).ok_or(missing)?.clone();
                let certificate = || Certified::clone(&placement.certificate);
                certificates.entry(place.certificate()).or_insert_with(certificate);
            }
        }
        Ok(Receipt { claim: receipt.claim, certificates: certificates.into_values().collect() })
    }

    /// Waits until all three replicas of a file have been checked in full and have fresh proofs, or
    /// says why they never will. A certificate shows only that three were sealed once, since a
    /// rebuild needs it whatever has become of them.
    pub async fn until_proven(&self, receipt: &Receipt) -> Result<(), String> {
        let footprint = Footprint::of(receipt);
        let checker = &self.0.seal_waits.health;
        loop {
            match checker.check_file_and_repairs(&footprint).await {
                Ok(health) if health.condition() == Condition::Proven => return Ok(()),
                Ok(health) if health.condition().is_beyond_repair() => {
                    return Err(health.problem().unwrap_or_default());
                }
                _ => sleep(self.0.network.genesis().profile.slot()).await,
            }
        }
    }

    /// A certificate for at least so many segments, with their roots. It waits a while for their seal.
    pub(crate) async fn sealed_prefix(
        &self,
        sector: SectorId,
        segments: u32,
    ) -> Result<Arc<SealedPrefix>, RecoverError> {
        SealedPrefix::fetch(&self.0.network, &self.0.reader, sector, segments).await.map(Arc::new)
    }

    async fn seal_now(
        &self,
        sector: SectorId,
        count: u32,
    ) -> Result<Arc<SealedPrefix>, RecoverError> {
        // A complete segment is paid for whole and takes no more, so files that come together get
        // a moment to join it, unless it turns out to be sealed.
        tokio::select! {
            biased;
            () = sleep(self.0.network.genesis().profile.slot()) => {}
            Ok(prefix) = self.sealed_prefix(sector, count) => return Ok(prefix),
        }
        loop {
            self.hurry_seal(sector, count).await?;
            match self.sealed_prefix(sector, count).await {
                Err(RecoverError::Ledger(NoAnswer::Timeout)) => {}
                outcome => return outcome,
            }
        }
    }

    /// Completes the last of a sector's first `count` segments, and tells the nodes not to wait for
    /// more work before they seal. If either is lost, the seal only comes later.
    pub(crate) async fn hurry_seal(
        &self,
        sector: SectorId,
        count: u32,
    ) -> Result<(), RecoverError> {
        let (network, segment) = (&self.0.network, count - 1);
        let info = self.0.reader.locate(sector).await?;
        let lane = LaneId { sector, segment };
        if info.open && info.segments <= count && !self.0.driver.close_lane(lane) {
            match network.submit(Action::Freeze(lane)).await {
                Ok(_) | Err(SubmitError::Rejected(_)) => {}
                Err(error) => tracing::warn!(%sector, segment, %error, "cannot complete a segment"),
            }
        }
        let hint = SealSoon { sector, segment };
        let hints =
            info.seats.iter().map(|it| network.client().call(&it.node, &hint, HINT_TIMEOUT));
        join_all(Vec::from_iter(hints)).await;
        Ok(())
    }

    /// The placement of the segment that `batch` is in. `batches` lists it, if that is needed.
    pub(crate) async fn placement(
        &self,
        prefix: &SealedPrefix,
        index: u32,
        batch: Batch,
        batches: impl Future<Output = Result<Arc<[Batch]>, RecoverError>>,
    ) -> Result<Arc<Placement>, RecoverError> {
        if batch == Batch::full(self.segment_bytes(), prefix.roots[index as usize]) {
            return Ok(Arc::new(prefix.place(index, &[batch])));
        }
        let key = (prefix.certificate.statement.sector, prefix.roots.len(), index);
        let place = async { Ok(Arc::new(prefix.place(index, &batches.await?))) };
        self.0.seal_waits.segments.get(key, place).await
    }
}
