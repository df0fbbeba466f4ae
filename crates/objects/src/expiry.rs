//! The end of a term. A file is gone once any of its sectors is, and only the ledger can say when
//! that is, since anyone may renew a sector.
//!
//! The catalogue has a window for each version until which it is sure to last. From that window on,
//! whoever is about to show the version asks the ledger first, and a chore asks about the rest.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use archive::Archive;
use catalogue::{Catalogue, Term};
use client::health::{Condition, Footprint, HealthChecker};
use client::{Network, NoAnswer};
use daemon::lock;
use metadata::names::Serial;
use protocol::calls::question::Locate;
use protocol::{Claim, Profile, Receipt, SectorId, Window};
use tokio::sync::OnceCell;

use crate::context::{ASK_TIMEOUT, Handles};
use crate::failure::Failure;
use crate::leadership::Leadership;

pub(crate) const SECTORS_AT_ONCE: usize = 32;

/// What the ledger has just said of sectors' ends. Many versions share each, so silence is waited for
/// only once too.
#[derive(Default)]
pub(crate) struct Ends(Mutex<HashMap<SectorId, Arc<OnceCell<Answer>>>>);

type Answer = Result<Option<Window>, NoAnswer>;

/// What other lanes have of a file whose sectors have ended.
enum Duplicate {
    None,
    /// A copy whose batches there have just been certified.
    Found(Box<Claim>),
    Unreadable,
}

/// Asks the ledger how long versions last, and forgets those that have ended.
pub(crate) struct Expiry {
    network: Network,
    archive: Archive,
    catalogue: Arc<Catalogue>,
    profile: Profile,
    leadership: Arc<Leadership>,
}

impl Expiry {
    pub(crate) fn build(handles: &Handles, leadership: &Arc<Leadership>) -> Self {
        Self {
            network: handles.network.clone(),
            archive: handles.archive.clone(),
            catalogue: handles.catalogue.clone(),
            profile: handles.profile.clone(),
            leadership: leadership.clone(),
        }
    }

    /// The last window of each of a version's sectors, unless the ledger lacks any of them.
    pub(crate) async fn sector_ends(
        &self,
        version: Serial,
        ends: &Ends,
    ) -> Result<Option<BTreeMap<SectorId, Window>>, Failure> {
        self.ends_of_all(self.catalogue.sectors_of(version).await?, ends).await
    }

    /// The same for one copy of a version.
    pub(crate) async fn ends_of_claim(
        &self,
        claim: &Claim,
    ) -> Result<Option<BTreeMap<SectorId, Window>>, Failure> {
        let sectors = claim.certificates().into_iter().map(|id| id.sector).collect();
        self.ends_of_all(sectors, &Ends::default()).await
    }

    async fn ends_of_all(
        &self,
        sectors: BTreeSet<SectorId>,
        ends: &Ends,
    ) -> Result<Option<BTreeMap<SectorId, Window>>, Failure> {
        let mut each = BTreeMap::new();
        for id in sectors {
            let Some(last) = self.end_of(id, ends).await? else { return Ok(None) };
            each.insert(id, last);
        }
        Ok((!each.is_empty()).then_some(each))
    }

    /// A sector's last window, or `None` if it has ended.
    pub(crate) async fn end_of(
        &self,
        id: SectorId,
        ends: &Ends,
    ) -> Result<Option<Window>, NoAnswer> {
        let ask = async || Ok(self.network.ask(&Locate(id), ASK_TIMEOUT).await?.map(|it| it.ends));
        let known = lock(&ends.0).entry(id).or_default().clone();
        *known.get_or_init(ask).await
    }

    /// Whether the ledger has a copy's sectors, but not its batches. A restore under b1aef5fb could
    /// cut a sector short.
    async fn is_cut_off(&self, copy: &Claim) -> Result<bool, Failure> {
        let Some(receipt) = self.catalogue.receipt_unless_ended(copy.clone()).await? else {
            return Ok(false);
        };
        let health = HealthChecker::new(self.archive.reader().clone(), ASK_TIMEOUT);
        let found = Box::pin(health.check_file(&Footprint::of(&receipt))).await;
        let found = found.map_err(|error| Failure::Network(error.to_string()))?;
        Ok(found.0.iter().any(|sector| sector.condition == Condition::NotOnLedger))
    }

    /// Notes another copy of a file, if each of its batches that has ended was also kept by a lane that
    /// lasts.
    async fn add_copy_from_duplicates(&self, mut claim: Claim) -> Result<Duplicate, Failure> {
        let pieces = claim.placed_pieces().map(|it| (it.batch, it.proof.place.sector));
        let batches =
            Vec::from_iter(pieces.chain([(claim.record.batch, claim.record.place.sector)]));
        if claim.entry.content.is_none()
            || !self.catalogue.any_is_duplicated(batches.clone()).await?
        {
            return Ok(Duplicate::None);
        }
        let (known, mut certificates) = (Ends::default(), Vec::new());
        let mut places = Vec::from_iter(claim.pieces.iter_mut().map(|piece| &mut piece.place));
        places.push(&mut claim.record.place);
        'batches: for (place, (hash, _)) in places.into_iter().zip(batches) {
            if self.end_of(place.sector, &known).await?.is_some() {
                continue;
            }
            let mut is_sure = true;
            for lane in self.catalogue.lanes_of_duplicate(hash).await? {
                match self.archive.certify_duplicate((hash, lane)).await {
                    Ok(Some((other, certificate))) => {
                        *place = other;
                        certificates.push(certificate);
                        continue 'batches;
                    }
                    found => is_sure &= found.is_ok(),
                }
            }
            return Ok(if is_sure { Duplicate::None } else { Duplicate::Unreadable });
        }
        if certificates.is_empty() {
            return Ok(Duplicate::None);
        }
        self.catalogue.add_copy(Arc::new(Receipt { claim: claim.clone(), certificates })).await?;
        Ok(Duplicate::Found(Box::new(claim)))
    }

    /// Forgets a version that has ended, unless a rebuild would still find another copy of it.
    /// Says false if that cannot be told yet, because a sector that is unread may hold one.
    pub(crate) async fn end_term(&self, version: Serial) -> Result<bool, Failure> {
        let incomplete = self.catalogue.incomplete();
        let (copies, mut duplicates) = (self.catalogue.copies_of(version).await?, Vec::new());
        for copy in copies.into_iter().map(|it| it.0).chain(self.catalogue.claim(version).await?) {
            duplicates.push(Box::pin(self.add_copy_from_duplicates(copy)).await?);
        }
        for (copy, sectors) in self.catalogue.copies_of(version).await? {
            let each = self.ends_of_all(sectors, &Ends::default()).await?;
            if let Some(ends) = each.and_then(|each| each.into_values().min())
                && (duplicates.iter().any(|it| matches!(it, Duplicate::Found(it) if **it == copy))
                    || !self.is_cut_off(&copy).await?)
            {
                self.catalogue.switch_to_copy(copy, Term { version, ends }).await?;
                return Ok(true);
            }
        }
        if duplicates.iter().any(|it| matches!(it, Duplicate::Unreadable)) {
            return Ok(false);
        }
        if incomplete.is_some_and(|it| it.may_supersede(version))
            && self.catalogue.claim(version).await?.is_some_and(|it| it.entry.content.is_some())
        {
            return Ok(false);
        }
        let until = self.leadership.window().after(self.profile.term_windows);
        self.catalogue.end_term(version, until).await?;
        Ok(true)
    }
}

/// The last window in which a rebuild would find a version that has these sectors.
pub(crate) fn first_end(sectors: &BTreeMap<SectorId, Window>) -> Window {
    sectors.values().min().copied().unwrap_or_default()
}
