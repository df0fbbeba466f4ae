//! Keeping the catalogue level with the network, after a crash, an old disk or a lost one alike.
//!
//! The catalogue holds a [`Bookmark`]: the segments whose entries it is known to have. The first
//! gateway to start asks the ledger what lies beyond that, and reads those entries back. An old
//! disk has an old bookmark and an empty one has none, so nothing needs to be detected. When one of
//! several gateways dies, another does the same for that one's sectors alone.
//!
//! What is to be read is kept as [`Gap`]s, and the gateways stay [closed] until none is left. A sector
//! whose lane does not close is one too. A catalogue that is known to be intact lacks no acknowledged
//! write, so it needs no gap: its last run is settled as a dead peer's is.

mod closed;
mod doubts;
mod forked_usage;
mod lost_sectors;
mod read_back;
mod saved_doubts;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use archive::Archive;
use catalogue::{Bookmark, Catalogue, Gap, Progress, Run, RunId, Statement, Witness};
use client::{Network, NoAnswer, SubmitError};
use daemon::lock;
use futures::future::{Either, OptionFuture};
use futures::{StreamExt, TryStreamExt, future, stream};
use metadata::names::Serial;
use metadata::schedule::Schedule;
use prometheus_client::registry::Registry;
use proof::{Layout, SectorRoot};
use protocol::calls::question::{Locate, Now, SectorsOf, Time};
use protocol::calls::tails::BatchesOf;
use protocol::{
    Action, Committee, LeaseId, PlacedBatch, Profile, SectorId, SectorInfo, Tick, Window,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use self::closed::Obstacles;
use self::read_back::{Attempt, ReadBack};
use crate::context::{ASK_TIMEOUT, Handles, Options};
use crate::failure::{CatchUpError, Failure};
use crate::leadership::Leadership;
use crate::statements::StatementFile;
use crate::upload_notes::UploadNotes;

const LOOKS_PER_TICK: u32 = 8;
const QUESTIONS_AT_ONCE: usize = 32;
/// If its predecessors take longer than this to outwait, a gateway opens for reads meanwhile.
const USUAL_WAIT: Duration = Duration::from_secs(6);
/// A lane closes in moments, unless the verifiers have restarted and wait for one of its nodes.
const CLOSING_PATIENCE: Duration = Duration::from_secs(10);

/// What the ledger has of ours beyond a bookmark.
struct Survey {
    since: Bookmark,
    /// What will have been learned, once the entries in `sectors` are recorded.
    progress: Progress,
    sectors: Vec<SectorInfo>,
}

/// The saves that have begun, and are not yet recorded or refused.
#[derive(Default)]
pub(crate) struct Saves(Mutex<watch::Sender<()>>);

/// Brings the catalogue up to date with the network.
pub(crate) struct Recovery {
    network: Network,
    archive: Archive,
    catalogue: Arc<Catalogue>,
    profile: Profile,
    schedule: Schedule,
    run: RunId,
    statements: StatementFile,
    leadership: Arc<Leadership>,
    lost_sectors: Vec<SectorId>,
    /// Those that the usage file said were given up, when this run became level.
    given_up: Mutex<BTreeSet<SectorId>>,
    obstacles: Obstacles,
    /// When this run first took the key.
    began: OnceLock<(Instant, Window)>,
    /// The floor of the last bookmark that we saw.
    floor: Mutex<SectorId>,
    /// The sectors that the last attempt at a takeover could not close.
    unclosed: Mutex<BTreeSet<SectorId>>,
    /// The last copy of the usage file that was read, and the serial below which it doubts files.
    saved_doubt: Mutex<Option<(Serial, Serial)>>,
    saves: Saves,
    upload_notes: UploadNotes,
}

impl Recovery {
    pub(crate) fn build(
        handles: &Handles,
        leadership: &Arc<Leadership>,
        options: &Options,
        registry: &mut Registry,
    ) -> Self {
        Self {
            network: handles.network.clone(),
            archive: handles.archive.clone(),
            catalogue: handles.catalogue.clone(),
            profile: handles.profile.clone(),
            schedule: handles.schedule,
            run: handles.run,
            statements: handles.statements.clone(),
            leadership: leadership.clone(),
            lost_sectors: options.lost_sectors.clone(),
            given_up: Mutex::default(),
            obstacles: Obstacles::registered(registry),
            began: OnceLock::new(),
            floor: Mutex::default(),
            unclosed: Mutex::default(),
            saved_doubt: Mutex::default(),
            saves: Saves::default(),
            upload_notes: UploadNotes::under(&options.shared_dir),
        }
    }

    /// Settles every write that was ever begun under our key, however long that takes. If the catalogue
    /// is intact, it may leave some that were never acknowledged. No other run may be level.
    async fn settle_all(
        &self,
        mut retired: Vec<RunId>,
        is_intact: bool,
    ) -> Result<(), CatchUpError> {
        Box::pin(self.set_aside_usage_of_a_fork()).await?;
        // A listing that is a moment old could hide a sector with receipts in it.
        let mut survey = self.close_all(Committee::quorum, |all| all).await?;
        let statement = self.note_missed_entries(&survey, is_intact).await?;
        self.doubt_by_serials(&statement).await?;
        self.catalogue.restore_usage(statement).await?;
        if is_intact {
            // All that these runs acknowledged is recorded. What is left of them goes to `take_over`.
            let theirs = self.sectors_of(&retired).await?;
            let (has_unclosed, mut gaps) = (survey.unclosed().next().is_some(), survey.gaps());
            gaps.retain(|gap| theirs.contains_key(&gap.sector));
            survey.sectors.retain(|sector| !theirs.contains_key(&sector.id));
            let unread = match has_unclosed {
                true => theirs.keys().copied().collect(),
                false => self.read_unacknowledged(gaps).await?,
            };
            survey.progress.held.retain(|sector, _| !unread.contains(sector));
            retired.retain(|run| unread.iter().all(|sector| theirs[sector] != *run));
        }
        self.catalogue.add_gaps(&self.with_own_roots(survey.gaps()).await?).await?;
        let unclosed = survey.unclosed().map(|sector| (sector, None)).collect();
        self.catalogue.move_bookmark(self.run, survey.progress).await?;
        while self.fill_gaps().await? {
            if is_intact {
                return Err(CatchUpError::NotIntact);
            }
            sleep(self.retry_pause()).await;
        }
        // A lane's gap lasts until it has closed, so the bookmark can pass those sectors now.
        self.catalogue
            .move_bookmark(self.run, Progress { held: unclosed, ..<_>::default() })
            .await?;
        self.catalogue.forget_runs(retired).await?;
        self.restore_uploads().await
    }

    /// For a catalogue that has every acknowledged entry. An unfinished upload has none, so a
    /// catalogue may lack it although its witness finds nothing missing.
    pub(crate) async fn restore_uploads(&self) -> Result<(), CatchUpError> {
        self.upload_notes.restore(&self.catalogue).await
    }

    /// Gives the last statement, once it has the doubts that this start calls for.
    async fn note_missed_entries(
        &self,
        survey: &Survey,
        is_intact: bool,
    ) -> Result<Statement, CatchUpError> {
        let last = self.statements.read().await?;
        let (mut statement, claimed) = (last.clone(), self.catalogue.claimed_sectors().await?);
        let is_new = survey.since == Bookmark::default() && claimed.is_empty();
        if self.catalogue.is_behind(&last).await?
            || survey.gaps().iter().any(|gap| !claimed.contains_key(&gap.sector))
            || self.catalogue.has_gaps().await?
            || (!is_intact && !is_new && self.is_a_term_old().await?)
        {
            self.add_doubts(&mut statement).await?;
        }
        if statement != last {
            self.statements.write(statement.clone()).await?;
        }
        Ok(statement)
    }

    /// Settles the writes of runs that have been retired, while others go on. All that they
    /// acknowledged is recorded already, so a sector that cannot be read makes no answer stale. It
    /// only keeps its run's unacknowledged writes in flight.
    async fn settle(&self, mut retired: Vec<RunId>) -> Result<(), CatchUpError> {
        let theirs = self.sectors_of(&retired).await?;
        let survey = self.close_all(Committee::one_honest, |_| theirs.keys().copied().collect());
        let mut survey = survey.await?;
        // The bookmark has no place for a sector that the listing was too old to show.
        if survey.sectors.iter().any(|sector| sector.id >= survey.progress.next) {
            return Err(NoAnswer::Timeout.into());
        }
        // A retry that joined a write in such a lane would wait for as long as its nodes are away.
        let before = std::mem::replace(&mut *lock(&self.unclosed), survey.unclosed().collect());
        let stuck = survey.unclosed().filter(|sector| before.contains(sector));
        for run in Vec::from_iter(stuck.map(|sector| theirs[&sector])) {
            self.catalogue.let_retries_pass(run).await?;
        }
        self.until_ledger_has_our_receipts(&survey).await?;
        let unreadable = self.read_unacknowledged(survey.gaps()).await?;
        for sector in &unreadable {
            survey.progress.held.remove(sector);
            retired.retain(|run| theirs.get(sector) != Some(run));
        }
        self.catalogue.move_bookmark(self.run, survey.progress).await?;
        self.catalogue.forget_runs(retired).await?;
        if unreadable.is_empty() { Ok(()) } else { Err(CatchUpError::Unreadable(unreadable.len())) }
    }

    /// Tries once to read sectors of which every acknowledged write is recorded, and gives those that
    /// may have more. No answer has rested on such a write, so giving one up leaves no doubt.
    async fn read_unacknowledged(
        &self,
        gaps: Vec<Gap>,
    ) -> Result<BTreeSet<SectorId>, CatchUpError> {
        let unreadable = &Mutex::new(BTreeSet::new());
        let note = |gap: Gap, Attempt { unread, .. }| async move {
            if !unread.is_empty() && !self.has_every_batch_of(&gap).await? {
                lock(unreadable).insert(gap.sector);
            }
            Ok(())
        };
        ReadBack::run(self, self.with_own_roots(gaps).await?, note).await?;
        Ok(lock(unreadable).clone())
    }

    async fn sectors_of(&self, runs: &[RunId]) -> Result<BTreeMap<SectorId, RunId>, CatchUpError> {
        let mut claimed = self.catalogue.claimed_sectors().await?;
        claimed.retain(|_, run| runs.contains(run));
        Ok(claimed)
    }

    /// An entry may share a piece that is in a living gateway's lane, where receipts run ahead of the
    /// ledger. If the ledger lacked that piece, the entry would seem to be no file. Those of the survey's
    /// lanes that do not close need no wait, since they count as unreadable.
    async fn until_ledger_has_our_receipts(&self, survey: &Survey) -> Result<(), CatchUpError> {
        let wait = |(sector, placed)| async move {
            let wait = async {
                while self.ledger_lacks(sector, placed).await? {
                    sleep(self.profile.slot() / LOOKS_PER_TICK).await;
                }
                Ok(())
            };
            timeout(ASK_TIMEOUT, wait).await.unwrap_or(Err(NoAnswer::Timeout))
        };
        let mut latest = self.catalogue.latest_batches().await?;
        latest.retain(|(sector, _)| survey.unclosed().all(|it| it != *sector));
        Ok(stream::iter(latest).map(Ok).try_for_each_concurrent(QUESTIONS_AT_ONCE, wait).await?)
    }

    /// Once a quorum has a batch, so has every later one. A lane that has closed lacks none.
    async fn ledger_lacks(&self, sector: SectorId, placed: PlacedBatch) -> Result<bool, NoAnswer> {
        let (network, PlacedBatch { segment, batch }) = (&self.network, placed);
        let found = network.ask_until(Committee::quorum, &Locate(sector), ASK_TIMEOUT).await?;
        let Some(found) = found.filter(|it| it.open) else { return Ok(false) };
        let question = BatchesOf { sector, segment };
        let listed = network.ask_until(Committee::quorum, &question, ASK_TIMEOUT).await?;
        Ok(found.segments <= segment || listed.is_some_and(|it| !it.batches.contains(&batch)))
    }

    /// Moves the bookmark without reading anything back. Every entry that the ledger now has in our
    /// sectors is from a save that has begun, so once those are over the catalogue has them all.
    pub(crate) async fn move_bookmark(&self) -> Result<(), CatchUpError> {
        let claimed = self.catalogue.claimed_sectors().await?;
        let not_theirs = |id: &SectorId| claimed.get(id).is_none_or(|run| *run == self.run);
        let choose = |all: Vec<_>| all.into_iter().filter(not_theirs).collect();
        let Survey { mut progress, sectors, .. } =
            self.survey(Committee::one_honest, choose).await?;
        // Of a sector that nobody had claimed, all that we can know is that it came to nothing.
        for unclaimed in sectors.iter().filter(|sector| !claimed.contains_key(&sector.id)) {
            progress.held.remove(&unclaimed.id);
        }
        // Pieces are sent before their save begins. A backup must not be past one and lack its note.
        tokio::join!(self.saves.those_begun_are_over(), self.archive.until_duplicates_are_noted());
        self.leadership.check_memory().await?;
        self.catalogue.set_last_blocks(self.network.last_blocks()).await?;
        Ok(self.catalogue.move_bookmark(self.run, progress).await?)
    }

    /// Lists the sectors beyond the bookmark, and looks at those that `choose` gives back.
    async fn survey(
        &self,
        witnesses: fn(&Committee) -> usize,
        choose: impl Fn(Vec<SectorId>) -> Vec<SectorId>,
    ) -> Result<Survey, CatchUpError> {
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

    /// Closes the chosen sectors, so that no write can land in them later. Any that the survey shows
    /// as open has a frozen lane, which has been waited for in vain.
    async fn close_all(
        &self,
        witnesses: fn(&Committee) -> usize,
        choose: impl Fn(Vec<SectorId>) -> Vec<SectorId>,
    ) -> Result<Survey, CatchUpError> {
        let stuck = &Mutex::new(BTreeSet::new());
        loop {
            let survey = self.survey(witnesses, &choose).await?;
            let open = Vec::from_iter(survey.unclosed().filter(|id| !lock(stuck).contains(id)));
            if open.is_empty() {
                return Ok(survey);
            }
            let close = |id| async move {
                match self.network.submit(Action::CloseSector(id)).await {
                    Ok(_) | Err(SubmitError::Rejected(_)) => {}
                    Err(error) => return Err(error),
                }
                // It stays open until its lane has closed, with every batch that has a receipt.
                let is_closed =
                    |found: &Option<SectorInfo>| found.as_ref().is_none_or(|it| !it.open);
                if self
                    .network
                    .ask_for_recent(&Locate(id), CLOSING_PATIENCE, is_closed)
                    .await
                    .is_err()
                {
                    lock(stuck).insert(id);
                }
                Ok(())
            };
            stream::iter(open).map(Ok).try_for_each_concurrent(QUESTIONS_AT_ONCE, close).await?;
        }
    }

    /// Tries each gap once, and says whether any remains.
    async fn fill_gaps(&self) -> Result<bool, CatchUpError> {
        self.catalogue
            .doubt_files_paid_before(self.statements.read().await?.doubted_before)
            .await?;
        let gaps = self.catalogue.gaps().await?;
        let sectors = BTreeSet::from_iter(gaps.iter().map(|gap| gap.sector)).len();
        tracing::info!(sectors, "reading back what the catalogue may lack");
        let narrow = |gap: Gap, mut attempt: Attempt| async move {
            if !(attempt.lost.is_empty() && attempt.unread.is_empty())
                && self.has_every_batch_of(&gap).await?
            {
                tracing::info!(sector = %gap.sector, "the catalogue has all that is in this sector");
                attempt = Attempt::default();
            }
            self.narrow_gap(gap, attempt).await
        };
        ReadBack::run(self, gaps, narrow).await?;
        Ok(self.catalogue.has_gaps().await?)
    }

    /// A write is in flight from before its batch is sent until it is recorded. So a run that has
    /// recorded a batch's certificate, and has nothing in flight, has recorded all of that batch.
    /// Reading back may record only part of one, so a sector that has a gap keeps the root that it had.
    async fn with_own_roots(&self, mut new: Vec<Gap>) -> Result<Vec<Gap>, CatchUpError> {
        let Ok(layout) = Layout::new(self.profile.segment_bytes()) else { return Ok(new) };
        let quiet = BTreeSet::from_iter(self.catalogue.quiet_sectors().await?);
        let earlier = self.catalogue.gaps().await?.into_iter().map(|it| (it.sector, it.own_root));
        let earlier = BTreeMap::from_iter(earlier);
        for gap in &mut new {
            if let Some(root) = earlier.get(&gap.sector) {
                gap.own_root = *root;
            } else if quiet.contains(&gap.sector) {
                let segments = self.catalogue.certified_batches(gap.sector).await?;
                let roots = Vec::from_iter(segments.values().map(|it| layout.data_root(it)));
                gap.own_root = (!roots.is_empty()).then(|| SectorRoot::of(&roots));
            }
        }
        Ok(new)
    }

    async fn has_every_batch_of(&self, gap: &Gap) -> Result<bool, CatchUpError> {
        let Some(root) = gap.own_root else { return Ok(false) };
        let question = Locate(gap.sector);
        let found = self.network.ask_until(Committee::quorum, &question, ASK_TIMEOUT).await?;
        Ok(found.is_some_and(|it| !it.open && it.data_root == root))
    }

    /// One attempt, at the next beat, to know that the catalogue has every acknowledged write.
    /// `known` is the roll as it was when we joined, and `is_intact` says whether `ours`, the
    /// catalogue's witness, has shown it to be as it was left. `save_usage` saves a copy of the usage file.
    ///
    /// A run that is level and has beaten since is proof, for it beats only in a database that has
    /// forgotten nothing. After two beats it has heard of a commit that follows our joining, so it
    /// will believe no backup that lacks us.
    /// With no such run, the oldest asks the network, and the rest wait for its word.
    pub(crate) async fn try_to_recover(
        &self,
        known: &[Run],
        ours: Option<&Witness>,
        is_intact: bool,
        save_usage: impl AsyncFn() -> Result<(), Failure>,
    ) -> Result<Option<LeaseId>, CatchUpError> {
        let outcome = self.become_level(known, ours, is_intact, save_usage).await;
        self.obstacles.set_other(match &outcome {
            Err(why @ (CatchUpError::Leased | CatchUpError::Apart | CatchUpError::Forked)) => {
                Some(why.to_string())
            }
            _ => None,
        });
        outcome
    }

    async fn become_level(
        &self,
        known: &[Run],
        ours: Option<&Witness>,
        is_intact: bool,
        save_usage: impl AsyncFn() -> Result<(), Failure>,
    ) -> Result<Option<LeaseId>, CatchUpError> {
        let runs = self.leadership.members();
        let living = || runs.iter().filter(|run| !run.retired);
        let witness = match living().find(|run| run.level && run.has_beaten_since(known)) {
            Some(peer) if living().any(|run| run.id == self.run && run.folders != peer.folders) => {
                return Err(CatchUpError::Apart);
            }
            Some(peer) => peer.id,
            None if living().all(|run| !run.level && run.id >= self.run) => {
                self.take_the_key(retired(&runs), ours, is_intact, save_usage).await?;
                self.run
            }
            None => return Ok(None),
        };
        *lock(&self.given_up) = self.statements.read().await?.lost_sectors;
        self.catalogue.become_level(self.run, witness).await?;
        self.obstacles.set_unread(Vec::new());
        let [lease, _] = self.catalogue.leases().await?;
        Ok(Some(self.leadership.hold_lease(lease)))
    }

    async fn take_the_key(
        &self,
        retired: Vec<RunId>,
        witness: Option<&Witness>,
        is_intact: bool,
        save_usage: impl AsyncFn() -> Result<(), Failure>,
    ) -> Result<(), CatchUpError> {
        let is_forked =
            self.network.are_of_a_fork(self.catalogue.last_blocks().await?, ASK_TIMEOUT);
        if is_forked.await.map_err(CatchUpError::AheadOfLedger)? {
            return Err(CatchUpError::Forked);
        }
        let following = self.leadership.take_lease(witness, is_intact).await?;
        self.obstacles.set_other(None);
        let now = self.time_of_a_quorum().await?;
        let (first_tick, [lease, _]) = (now.tick.after(1), self.catalogue.leases().await?);
        self.began.get_or_init(|| (Instant::now(), now.window));
        self.catalogue.set_last_blocks(self.network.last_blocks()).await?;
        self.catalogue.number_from(first_tick).await?;
        let outwait =
            OptionFuture::from(following.map(|lease| self.leadership.outwait_predecessors(lease)));
        let outwait = async { outwait.await.transpose() };
        let usual_wait = sleep(USUAL_WAIT);
        let settle = async {
            let read = self.settle_all(retired, is_intact);
            future::try_join(read, self.until_tick(first_tick)).await?;
            // An intact catalogue was in service with the doubts that it has.
            if !is_intact {
                self.until_doubts_are_saved(save_usage).await;
            }
            Ok(())
        };
        let settle = async {
            tokio::select! {
                settled = Box::pin(settle) => settled,
                deposed = self.lead_if_held_up(lease) => Err(deposed),
            }
        };
        match future::try_select(pin!(outwait), pin!(settle))
            .await
            .map_err(|it| it.factor_first().0)?
        {
            Either::Left((_, settle)) => settle.await,
            Either::Right((_, outwait)) => tokio::select! {
                outcome = outwait => outcome.map(drop),
                () = usual_wait => Ok(()),
            },
        }
    }

    /// Once a quorum has shown our first tick, the key's next holder must count from a later one.
    async fn until_tick(&self, tick: Tick) -> Result<(), CatchUpError> {
        while self.time_of_a_quorum().await?.tick < tick {
            tokio::time::sleep(self.profile.slot() / LOOKS_PER_TICK).await;
        }
        Ok(())
    }

    async fn time_of_a_quorum(&self) -> Result<Time, CatchUpError> {
        Ok(self.network.ask_until(Committee::quorum, &Now, ASK_TIMEOUT).await?)
    }

    /// Takes over from the gateways that have died.
    pub(crate) async fn take_over(&self) -> Result<(), CatchUpError> {
        let retired = retired(&self.leadership.next_members().await);
        if self.leadership.is_leader() && !retired.is_empty() {
            tracing::info!(gateways = retired.len(), "taking over");
            self.settle(retired).await?;
        }
        Ok(())
    }

    /// Nothing that is saved from now on is in a sector before this.
    pub(crate) fn floor(&self) -> SectorId {
        *lock(&self.floor)
    }

    /// The bookmark passes no new batch until this is dropped, once its entry is recorded or refused.
    pub(crate) fn begin_save(&self) -> watch::Receiver<()> {
        self.saves.begin()
    }
}

impl Survey {
    fn unclosed(&self) -> impl Iterator<Item = SectorId> {
        self.sectors.iter().filter(|it| it.open).map(|it| it.id)
    }

    /// The segments that lie beyond the bookmark. An unclosed lane may have begun one more.
    fn gaps(&self) -> Vec<Gap> {
        // A write that the catalogue has not heard of began after its bookmark.
        let floor = self.since.floor();
        let gap = |sector: &SectorInfo| {
            let segments = self.since.held_of(sector.id)?..sector.segments + u32::from(sector.open);
            (!segments.is_empty()).then(|| Gap::new(sector.id, segments, floor))
        };
        self.sectors.iter().filter_map(gap).collect()
    }
}

impl Saves {
    /// The save is over when this is dropped.
    pub(crate) fn begin(&self) -> watch::Receiver<()> {
        lock(&self.0).subscribe()
    }

    /// Only one caller may wait at a time, and to the end.
    async fn those_begun_are_over(&self) {
        let begun = std::mem::take(&mut *lock(&self.0));
        begun.closed().await;
    }
}

fn retired(runs: &[Run]) -> Vec<RunId> {
    runs.iter().filter(|run| run.retired).map(|run| run.id).collect()
}
