//! The end of a term. A file is gone once any of its sectors is, and only the ledger can say when
//! that is, since anyone may renew a sector.
//!
//! The catalogue has a window for each version until which it is sure to last. From that window on,
//! whoever is about to show the version asks the ledger first, and a chore asks about the rest.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use client::NoAnswer;
use client::health::{Condition, Footprint, HealthChecker};
use daemon::lock;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::calls::question::Locate;
use protocol::{Claim, SectorId, Window};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::catch_up::ASK_TIMEOUT;
use super::renewal::SECTORS_AT_ONCE;
use super::{Failure, Store};
use crate::catalogue::{CatalogueError, Incomplete, Page, Query, Term, Version};
use crate::metadata::Rent;
use crate::names::{Name, Serial};

const REVIEWS_AT_ONCE: usize = 256;
/// How long one request may go on clearing ended names out of its way. Its retry takes up from there.
const CLEARING_PATIENCE: Duration = Duration::from_secs(20);

/// What the ledger has just said of sectors' ends. Many versions share each.
#[derive(Default)]
pub(super) struct Ends(Mutex<HashMap<SectorId, Arc<OnceCell<Option<Window>>>>>);

/// What has become of a version's sectors.
pub(super) enum Fate {
    /// The ledger has them all, each until its window.
    Lasts(BTreeMap<SectorId, Window>),
    /// One of them has ended.
    Ended,
}

impl Store {
    /// One version of a key, or else its newest. It fails rather than say that there is no file
    /// when a sector that has not been read may hold one, or give as the newest one that may not be.
    pub(crate) async fn version(
        &self,
        name: &Name,
        id: Option<Serial>,
    ) -> Result<Option<Version>, Failure> {
        let terms = |found: &Option<Version>| found.iter().map(Version::term).collect();
        let incomplete = self.catalogue.incomplete();
        let allows_stale = self.forbidding_gaps().is_none();
        let found = self.without_ended(|| self.catalogue.version(name, id), terms).await?;
        let may_be_unread = |incomplete: Incomplete| match (&found, id) {
            (Some(newest), None) => {
                incomplete.may_supersede(newest.id) && !(allows_stale && newest.file().is_some())
            }
            (Some(_), Some(_)) => false,
            (None, wanted) => wanted.is_none_or(|wanted| incomplete.may_supersede(wanted)),
        };
        if incomplete.is_some_and(may_be_unread) {
            return Err(Failure::Incomplete);
        }
        // A file whose first term is not nearly over is younger than any tombstone that has ended.
        let is_old = |rent: Rent| rent.paid <= self.schedule.due_by(self.window());
        if let (Some(newest), None) = (&found, id)
            && newest.metadata.rent.is_some_and(is_old)
        {
            self.check_undoubted(vec![newest.id]).await?;
        }
        Ok(found)
    }

    /// Fails if a tombstone that has ended may have hidden one of these files.
    async fn check_undoubted(&self, versions: Vec<Serial>) -> Result<(), Failure> {
        match self.catalogue.first_in_doubt(versions).await? {
            Some(version) if !self.allows_stale() => {
                let claim = self.catalogue.claim(version).await?;
                let key = claim.map(|claim| claim.entry.label.key).unwrap_or_default();
                Err(Failure::MayBeHidden { key, version })
            }
            _ => Ok(()),
        }
    }

    pub(crate) async fn list_objects(&self, query: Query) -> Result<Page, Failure> {
        self.check_complete()?;
        let list = || self.catalogue.list_objects(query.clone());
        let page = self.without_ended(list, |page| page.terms.clone()).await?;
        self.check_undoubted(page.terms.iter().map(|term| term.version).collect()).await?;
        Ok(page)
    }

    pub(crate) async fn list_versions(&self, query: Query) -> Result<Page, Failure> {
        self.check_complete()?;
        let list = || self.catalogue.list_versions(query.clone());
        self.without_ended(list, |page| page.terms.clone()).await
    }

    pub(crate) async fn sweep_terms(&self) -> Result<(), Failure> {
        while self.leads() {
            let due = self.catalogue.terms_ending_before(self.window()).await?;
            if !self.review_all(due).await? {
                return self.sweep_certificates().await;
            }
        }
        Ok(())
    }

    /// Forgets the certificates of some sectors that have ended. No version rests on them any more.
    async fn sweep_certificates(&self) -> Result<(), Failure> {
        let (sectors, known) =
            (self.catalogue.next_lapsed_sectors(self.window()).await?, Ends::default());
        let sweep = |id| {
            let known = &known;
            async move {
                if self.end_of(id, known).await?.is_none() {
                    self.catalogue.forget_certificates(id).await?;
                }
                Ok(())
            }
        };
        stream::iter(sectors).map(Ok).try_for_each_concurrent(SECTORS_AT_ONCE, sweep).await
    }

    /// Whoever would give a version up for a missing sector asks this first.
    pub(super) async fn fate_of(&self, version: Serial, ends: &Ends) -> Result<Fate, Failure> {
        Ok(self.sector_ends(version, ends).await?.map_or(Fate::Ended, Fate::Lasts))
    }

    /// The last window of each of a version's sectors, unless the ledger lacks any of them.
    pub(super) async fn sector_ends(
        &self,
        version: Serial,
        ends: &Ends,
    ) -> Result<Option<BTreeMap<SectorId, Window>>, Failure> {
        self.ends_of_all(self.catalogue.sectors_of(version).await?, ends).await
    }

    /// The same for one copy of a version.
    pub(super) async fn ends_of_claim(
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
    async fn end_of(&self, id: SectorId, ends: &Ends) -> Result<Option<Window>, NoAnswer> {
        let ask = async || Ok(self.network.ask(&Locate(id), ASK_TIMEOUT).await?.map(|it| it.ends));
        let known = lock(&ends.0).entry(id).or_default().clone();
        known.get_or_try_init(ask).await.copied()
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

    /// Forgets a version that has ended, unless a rebuild would still find another copy of it.
    /// Says false if that cannot be told yet, because a sector that is unread may hold one.
    pub(super) async fn end_term(&self, version: Serial) -> Result<bool, Failure> {
        let incomplete = self.catalogue.incomplete();
        for (copy, sectors) in self.catalogue.copies_of(version).await? {
            let each = self.ends_of_all(sectors, &Ends::default()).await?;
            if let Some(ends) = each.and_then(|each| each.into_values().min())
                && !self.is_cut_off(&copy).await?
            {
                self.catalogue.switch_to_copy(copy, Term { version, ends }).await?;
                return Ok(true);
            }
        }
        if incomplete.is_some_and(|it| it.may_supersede(version))
            && self.catalogue.claim(version).await?.is_some_and(|it| it.entry.content.is_some())
        {
            return Ok(false);
        }
        let until = self.window().after(self.profile.term_windows);
        self.catalogue.end_term(version, until).await?;
        Ok(true)
    }

    /// Looks again until all that is found rests on versions which last. Those in their last window
    /// are doubted too, since it may have closed without our hearing of it.
    async fn without_ended<T, F: Future<Output = Result<T, CatalogueError>>>(
        &self,
        look: impl Fn() -> F,
        terms: fn(&T) -> Vec<Term>,
    ) -> Result<T, Failure> {
        let (window, deadline) = (self.window(), Instant::now() + CLEARING_PATIENCE);
        while Instant::now() < deadline {
            let found = look().await?;
            let doubted = terms(&found).into_iter().filter(|term| term.ends <= window).collect();
            if !Box::pin(self.review_all(doubted)).await? {
                return Ok(found);
            }
        }
        Err(Failure::Busy)
    }

    /// Has the catalogue agree with the ledger on these, and says whether that changed any.
    async fn review_all(&self, terms: Vec<Term>) -> Result<bool, Failure> {
        let ends = Ends::default();
        let reviews = stream::iter(terms).map(|term| self.review(term, &ends));
        let changed: Vec<_> = reviews.buffered(REVIEWS_AT_ONCE).try_collect().await?;
        Ok(changed.contains(&true))
    }

    async fn review(&self, term: Term, ends: &Ends) -> Result<bool, Failure> {
        match self.fate_of(term.version, ends).await? {
            Fate::Lasts(sectors) => match first_end(&sectors) {
                ends if ends <= term.ends => return Ok(false),
                ends => self.catalogue.extend_term(Term { ends, ..term }).await?,
            },
            Fate::Ended if self.end_term(term.version).await? => {}
            Fate::Ended => return self.check_complete().map(|()| false),
        }
        Ok(true)
    }
}

/// The last window in which a rebuild would find a version that has these sectors.
pub(super) fn first_end(sectors: &BTreeMap<SectorId, Window>) -> Window {
    sectors.values().min().copied().unwrap_or_default()
}
