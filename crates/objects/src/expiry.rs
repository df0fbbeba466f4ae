//! The end of a term. A file is gone once any of its sectors is, and only the ledger can say when
//! that is, since anyone may renew a sector.
//!
//! The catalogue has a window for each version until which it is sure to last. From that window on,
//! whoever is about to show the version asks the ledger first, and a chore asks about the rest.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use archive::Archive;
use catalogue::Catalogue;
use client::{Network, NoAnswer};
use daemon::lock;
use futures::FutureExt;
use metadata::names::Serial;
use protocol::calls::question::Locate;
use protocol::{Claim, Profile, SectorId, SectorInfo, Window};
use tokio::sync::OnceCell;

use crate::context::{ASK_TIMEOUT, Handles};
use crate::copies::Search;
use crate::failure::Failure;
use crate::leadership::Leadership;

pub(crate) const SECTORS_AT_ONCE: usize = 32;

/// What the ledger has just said of sectors' ends. Many versions share each, so silence is waited for
/// only once too.
#[derive(Default)]
pub(crate) struct Ends(Mutex<HashMap<SectorId, Arc<OnceCell<Answer>>>>);

type Answer = Result<Option<Arc<SectorInfo>>, NoAnswer>;

/// Asks the ledger how long versions last, and forgets those that have ended.
pub(crate) struct Expiry {
    pub(crate) network: Network,
    pub(crate) archive: Archive,
    pub(crate) catalogue: Arc<Catalogue>,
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
        Ok(self.locate(id, ends).await?.map(|sector| sector.ends))
    }

    pub(crate) async fn locate(&self, id: SectorId, ends: &Ends) -> Answer {
        let ask = async || Ok(self.network.ask(&Locate(id), ASK_TIMEOUT).await?.map(Arc::new));
        let known = lock(&ends.0).entry(id).or_default().clone();
        known.get_or_init(ask).await.clone()
    }

    /// Forgets a version that has ended, unless a rebuild would still find another copy of it.
    /// Says false if that cannot be told yet, because a sector that is unread may hold one.
    pub(crate) async fn end_term(&self, version: Serial) -> Result<bool, Failure> {
        let has_gaps = self.catalogue.has_gaps().await?;
        match self.turn_to_better_copy(version).boxed().await? {
            Search::NoneIsBetter => {}
            search => return Ok(search == Search::Moved),
        }
        // Another task may have just moved it to a copy that lasts.
        if !self.catalogue.copies_of(version).await?.is_empty()
            && self.sector_ends(version, &Ends::default()).await?.is_some()
        {
            return Ok(true);
        }
        if has_gaps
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
