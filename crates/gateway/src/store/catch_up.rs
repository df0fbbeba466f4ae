//! Keeping the catalogue level with the network, after a crash, an old disk or a lost one alike.
//!
//! The catalogue holds a [`Bookmark`]: the segments whose entries it is known to have. The first
//! gateway to start asks the ledger what lies beyond that, and reads those entries back. An old
//! disk has an old bookmark and an empty one has none, so nothing needs to be detected. When one of
//! several gateways dies, another does the same for that one's sectors alone.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use client::{NoAnswer, SubmitError};
use daemon::lock;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::calls::question::{Locate, SectorsOf};
use protocol::{Action, Committee, SectorId, SectorInfo};
use tokio::sync::watch;

use super::Store;
use crate::archive::Floors;
use crate::catalogue::{Bookmark, CatalogueError, Progress, RunId};

pub(super) const ASK_TIMEOUT: Duration = Duration::from_secs(15);
const QUESTIONS_AT_ONCE: usize = 32;
const RECORDS_AT_ONCE: usize = 1024;

/// What the ledger has of ours beyond a bookmark.
struct Survey {
    since: Bookmark,
    /// What will have been learned, once the entries in `sectors` are recorded.
    progress: Progress,
    sectors: Vec<SectorInfo>,
}

/// Why the catalogue is not known to be level with the network.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Behind {
    #[error(transparent)]
    Ledger(#[from] NoAnswer),
    #[error("the ledger did not take a request: {0}")]
    Submit(#[from] SubmitError),
    #[error("{0}. If a sector is lost for good, name it in `lost_sectors`")]
    Unreadable(String),
    #[error(transparent)]
    Catalogue(#[from] CatalogueError),
    #[error(
        "another catalogue has this key's lease, which lapses soon after its gateways stop. \
         Gateways with one key must share one catalogue"
    )]
    Leased,
    #[error("the other gateways on this catalogue see another `shared_dir` or `tenants_file`")]
    Apart,
}

/// The saves that have begun, and are not yet recorded or refused.
#[derive(Default)]
pub(super) struct Saves(Mutex<watch::Sender<()>>);

impl Store {
    /// Settles every write that was ever begun under our key. No other run may be level.
    pub(super) async fn settle_all(&self, retired: Vec<RunId>) -> Result<(), Behind> {
        // A listing that is a moment old could hide a sector with receipts in it.
        let survey = self.close_all(Committee::quorum, |all| all).await?;
        self.read_back(survey, retired).await
    }

    /// Settles the writes of runs that have been retired, while others go on.
    pub(super) async fn settle(&self, retired: Vec<RunId>) -> Result<(), Behind> {
        let mut theirs = self.catalogue.claimed_sectors().await?;
        theirs.retain(|_, run| retired.contains(run));
        let survey = self.close_all(Committee::one_honest, |_| theirs.keys().copied().collect());
        let survey = survey.await?;
        // The bookmark has no place for a sector that the listing was too old to show.
        if survey.sectors.iter().any(|sector| sector.id >= survey.progress.next) {
            return Err(NoAnswer::Timeout.into());
        }
        self.read_back(survey, retired).await
    }

    /// Moves the bookmark without reading anything back. Every entry that the ledger now has in our
    /// sectors is from a save that has begun, so once those are over the catalogue has them all.
    pub(crate) async fn move_bookmark(&self) -> Result<(), Behind> {
        let claimed = self.catalogue.claimed_sectors().await?;
        let not_theirs = |id: &SectorId| claimed.get(id).is_none_or(|run| *run == self.run);
        let choose = |all: Vec<_>| all.into_iter().filter(not_theirs).collect();
        let Survey { mut progress, sectors, .. } =
            self.survey(Committee::one_honest, choose).await?;
        // Of a sector that nobody had claimed, all that we can know is that it came to nothing.
        for unclaimed in sectors.iter().filter(|sector| !claimed.contains_key(&sector.id)) {
            progress.held.remove(&unclaimed.id);
        }
        self.saves.those_begun_are_over().await;
        Ok(self.catalogue.move_bookmark(self.run, progress).await?)
    }

    /// Lists the sectors beyond the bookmark, and looks at those that `choose` gives back.
    async fn survey(
        &self,
        witnesses: fn(&Committee) -> usize,
        choose: impl Fn(Vec<SectorId>) -> Vec<SectorId>,
    ) -> Result<Survey, Behind> {
        let (network, since) = (&self.network, self.catalogue.bookmark().await?);
        *lock(&self.floor) = since.floor();
        let (owner, mut next, mut listed) = (network.key().public(), since.next, Vec::new());
        loop {
            let question = SectorsOf { owner, from: next };
            let list = network.ask_until(witnesses, &question, ASK_TIMEOUT).await?;
            next = list.next.or(list.sectors.last().map(|last| last.after(1))).unwrap_or(next);
            listed.extend(list.sectors);
            if list.next.is_none() {
                break;
            }
        }
        let chosen = choose(since.open.keys().chain(&listed).copied().collect());
        let locate = |id| async move { network.ask(&Locate(id), ASK_TIMEOUT).await };
        let found = stream::iter(chosen.clone()).map(locate).buffered(QUESTIONS_AT_ONCE);
        let found: Vec<_> = found.try_collect().await?;
        let growing =
            |found: &Option<SectorInfo>| found.as_ref().filter(|it| it.open).map(|it| it.segments);
        let held = chosen.into_iter().zip(found.iter().map(growing)).collect();
        let sectors = found.into_iter().flatten().collect();
        Ok(Survey { since, progress: Progress { listed, next, held }, sectors })
    }

    /// Closes the chosen sectors, so that no write can land in them later.
    async fn close_all(
        &self,
        witnesses: fn(&Committee) -> usize,
        choose: impl Fn(Vec<SectorId>) -> Vec<SectorId>,
    ) -> Result<Survey, Behind> {
        loop {
            let survey = self.survey(witnesses, &choose).await?;
            let open: Vec<_> = survey.sectors.iter().filter(|it| it.open).map(|it| it.id).collect();
            if open.is_empty() {
                return Ok(survey);
            }
            let close = |id| async move {
                match self.network.submit(Action::CloseSector(id)).await {
                    Ok(_) | Err(SubmitError::Rejected(_)) => Ok(()),
                    Err(error) => Err(error),
                }
            };
            stream::iter(open).map(Ok).try_for_each_concurrent(QUESTIONS_AT_ONCE, close).await?;
        }
    }

    /// Records every entry that the catalogue may lack, except those in sectors that are lost.
    async fn read_back(&self, survey: Survey, retired: Vec<RunId>) -> Result<(), Behind> {
        let (Survey { since, progress, sectors }, lost) = (survey, &self.lost_sectors);
        let unseen = sectors.into_iter().filter_map(|sector| {
            let seen = since.held_of(sector.id)?;
            (seen < sector.segments && !lost.contains(&sector.id)).then_some((sector, seen))
        });
        let unseen: Vec<_> = unseen.collect();
        tracing::info!(sectors = unseen.len(), "reading back what the catalogue may lack");
        let by_version: HashMap<_, _> = self.catalogue.floors().await?.into_iter().collect();
        // A write that the catalogue has not heard of began after its bookmark.
        let spills = by_version.values().fold(since.floor(), |least, floor| least.min(*floor));
        let receipts = self.archive.recover(unseen, lost, Floors { by_version, spills });
        let receipts = receipts.map_err(|error| Behind::Unreadable(error.to_string()));
        let record = |receipt| async { Ok(self.catalogue.record(Arc::new(receipt)).await?) };
        receipts.try_for_each_concurrent(RECORDS_AT_ONCE, record).await?;
        self.catalogue.move_bookmark(self.run, progress).await?;
        Ok(self.catalogue.forget_runs(retired).await?)
    }
}

impl Saves {
    /// The save is over when this is dropped.
    pub(super) fn begin(&self) -> watch::Receiver<()> {
        lock(&self.0).subscribe()
    }

    /// Only one caller may wait at a time, and to the end.
    async fn those_begun_are_over(&self) {
        let begun = std::mem::take(&mut *lock(&self.0));
        begun.closed().await;
    }
}
