//! Keeping the catalogue level with the network, after a crash, an old disk or a lost one alike.
//!
//! The catalogue holds a [`Bookmark`]: the segments whose entries it is known to have. The first
//! gateway to start asks the ledger what lies beyond that, and reads those entries back. An old
//! disk has an old bookmark and an empty one has none, so nothing needs to be detected. When one of
//! several gateways dies, another does the same for that one's sectors alone.
//!
//! What cannot be read at a start is kept as [`Gap`]s, which are retried while the gateways serve.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use client::{NoAnswer, SubmitError};
use daemon::lock;
use futures::{StreamExt, TryStreamExt, future, stream};
use protocol::calls::question::{Locate, SectorsOf};
use protocol::{Action, Committee, SectorId, SectorInfo};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::Store;
use super::read_back::{Interrupted, ReadBack};
use super::statements::StatementError;
use crate::catalogue::{Bookmark, CatalogueError, Gap, Progress, RunId, Statement};

pub(super) const ASK_TIMEOUT: Duration = Duration::from_secs(15);
const QUESTIONS_AT_ONCE: usize = 32;
const GAP_RETRY_INTERVAL: Duration = Duration::from_secs(1);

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
    #[error("{0} sectors of a gateway that has died cannot be read yet")]
    Unreadable(usize),
    #[error(transparent)]
    ReadBack(#[from] Interrupted),
    #[error(transparent)]
    Statement(#[from] StatementError),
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
    /// Settles every write that was ever begun under our key, except those in segments that cannot
    /// be read, which leave the catalogue incomplete. No other run may be level.
    pub(super) async fn settle_all(&self, retired: Vec<RunId>) -> Result<(), Behind> {
        // A listing that is a moment old could hide a sector with receipts in it.
        let survey = self.close_all(Committee::quorum, |all| all).await?;
        let statement = self.note_missed_tombstones(&survey).await?;
        self.catalogue.restore_usage(statement).await?;
        self.catalogue.add_gaps(&survey.gaps()).await?;
        self.catalogue.move_bookmark(self.run, survey.progress).await?;

        let mut gaps = self.fill_gaps().await?;
        let deadline = Instant::now() + self.wait_for_gaps;
        while gaps.iter().any(|gap| gap.horizon.is_none()) && Instant::now() < deadline {
            sleep(GAP_RETRY_INTERVAL).await;
            gaps = self.fill_gaps().await?;
        }
        if !gaps.is_empty() {
            tracing::error!(
                "going into service with an incomplete catalogue: some names are unknown"
            );
            self.catalogue.accept_gaps().await?;
        }
        Ok(self.catalogue.forget_runs(retired).await?)
    }

    /// Gives the last statement, once it says which files may have been hidden by tombstones that
    /// ended before this catalogue could read them. Every later rebuild must doubt those too.
    async fn note_missed_tombstones(&self, survey: &Survey) -> Result<Statement, Behind> {
        let (mut statement, now) = (self.statements.read().await?, self.network.time().await?);
        let claimed = self.catalogue.claimed_sectors().await?;
        let is_behind = self.catalogue.is_behind(&statement).await?
            || survey.gaps().iter().any(|gap| !claimed.contains_key(&gap.sector));
        if is_behind
            && statement.tombstones_last_until < now.window
            && let Some(window) = self.schedule.outlived_tombstone_before(now.window)
        {
            tracing::warn!(
                "nothing shows that a gateway has kept the tombstones until now, so files whose \
                 paid time is over will not be served by name"
            );
            statement.doubted_before = window;
            self.statements.write(statement.clone()).await?;
        }
        Ok(statement)
    }

    /// Settles the writes of runs that have been retired, while others go on. All that they
    /// acknowledged is recorded already, so a sector that cannot be read makes no answer stale. It
    /// only keeps its run's unacknowledged writes in flight.
    pub(super) async fn settle(&self, mut retired: Vec<RunId>) -> Result<(), Behind> {
        let mut theirs = self.catalogue.claimed_sectors().await?;
        theirs.retain(|_, run| retired.contains(run));
        let survey = self.close_all(Committee::one_honest, |_| theirs.keys().copied().collect());
        let mut survey = survey.await?;
        // The bookmark has no place for a sector that the listing was too old to show.
        if survey.sectors.iter().any(|sector| sector.id >= survey.progress.next) {
            return Err(NoAnswer::Timeout.into());
        }
        let unreadable = Mutex::new(Vec::new());
        let note = |gap: Gap, unread: Vec<_>| {
            lock(&unreadable).extend((!unread.is_empty()).then_some(gap.sector));
            future::ok(())
        };
        let gaps = survey.gaps();
        ReadBack::run(&self.archive, &self.catalogue, &self.lost_sectors, gaps, note).await?;
        let unreadable = lock(&unreadable).clone();
        for sector in &unreadable {
            survey.progress.held.remove(sector);
            retired.retain(|run| theirs.get(sector) != Some(run));
        }
        self.catalogue.move_bookmark(self.run, survey.progress).await?;
        self.catalogue.forget_runs(retired).await?;
        if unreadable.is_empty() { Ok(()) } else { Err(Behind::Unreadable(unreadable.len())) }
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
        // More batches may still join the last segment of an open sector.
        let growing = |found: &Option<SectorInfo>| {
            found.as_ref().filter(|it| it.open).map(|it| it.segments.saturating_sub(1))
        };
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

    /// Tries once more to read the gaps that the gateways are in service without.
    pub(crate) async fn retry_gaps(&self) -> Result<(), Behind> {
        if self.leads()
            && self.catalogue.incomplete().is_some()
            && self.fill_gaps().await?.is_empty()
        {
            tracing::info!("every sector has now been read, so the catalogue is complete");
        }
        Ok(())
    }

    /// Tries each gap once, and returns those that remain.
    async fn fill_gaps(&self) -> Result<Vec<Gap>, Behind> {
        self.catalogue
            .doubt_files_paid_before(self.statements.read().await?.doubted_before)
            .await?;
        let gaps = self.catalogue.gaps().await?;
        let sectors = BTreeSet::from_iter(gaps.iter().map(|gap| gap.sector)).len();
        tracing::info!(sectors, "reading back what the catalogue may lack");
        let narrow = |gap, unread| self.catalogue.narrow_gap(gap, unread);
        ReadBack::run(&self.archive, &self.catalogue, &self.lost_sectors, gaps, narrow).await?;
        Ok(self.catalogue.gaps().await?)
    }
}

impl Survey {
    /// The segments that lie beyond the bookmark.
    fn gaps(&self) -> Vec<Gap> {
        // A write that the catalogue has not heard of began after its bookmark.
        let floor = self.since.floor();
        let gap = |sector: &SectorInfo| {
            let segments = self.since.held_of(sector.id)?..sector.segments;
            (!segments.is_empty()).then_some(Gap {
                sector: sector.id,
                segments,
                floor,
                horizon: None,
            })
        };
        self.sectors.iter().filter_map(gap).collect()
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
