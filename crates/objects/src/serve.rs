//! One run of a gateway: catch up with the network, only then answer, and keep the jobs going.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use catalogue::{CatalogueError, Run, Witness};
use daemon::Jobs;
use futures::future::OptionFuture;
use protocol::LeaseId;

use crate::Store;
use crate::failure::CatchUpError;
use crate::retention::Rescue;

const RETRY_PAUSE: Duration = Duration::from_millis(500);
const REVOCATIONS_PAUSE: Duration = Duration::from_millis(500);
const SWEEP_PAUSE: Duration = Duration::from_secs(3600);
const BOOKMARK_INTERVAL_SLOTS: u32 = 8;
const DEPOSED: &str = "a gateway with another catalogue has taken this key's lease";
const DEFAULT_LOCKS_INTERVAL_SLOTS: u32 = 15;

/// Repeats one method of a part. If a leadership is given, each run waits until it has the lead.
macro_rules! repeat {
    ($jobs:ident, $name:literal, $pause:expr, $part:expr => $job:ident $(, $leadership:expr)?) => {
        let shared = ($part.clone(), $($leadership.clone())?);
        $jobs.repeat($name, $pause, move || {
            let shared = shared.clone();
            async move {
                $(repeat!(@wait shared, $leadership);)?
                shared.0.$job().await
            }
        });
    };
    (@wait $shared:ident, $leadership:expr) => {
        $shared.1.until_leader().await
    };
}

impl Store {
    /// Keeps the verifiers' marks in the catalogue too, so that any gateway on it can show them.
    pub fn share_marks(&self, witness: &client::LogWitness) {
        let catalogue = Arc::downgrade(&self.handles.catalogue);
        witness.share_through(move |held, replaced| {
            let catalogue = catalogue.upgrade();
            Box::pin(async move { catalogue?.pool_log_marks(held, replaced).await.ok() })
        });
    }

    /// Whether this run takes writes yet.
    pub fn has_caught_up(&self) -> bool {
        !self.handles.catalogue.is_doubting()
    }

    /// Why this run does not answer yet, if there is more to say than that it has just started.
    pub fn why_closed(&self) -> Option<String> {
        self.recovery.why_closed()
    }

    /// Brings this run's [`catalogue::Newcomer::folders`] up to date.
    pub async fn report_folders(&self, folders: String) -> Result<(), CatalogueError> {
        let ours = self.handles.run;
        if self.leadership.members().iter().any(|run| run.id == ours && run.folders != folders) {
            self.handles.catalogue.set_folders(ours, folders).await?;
        }
        Ok(())
    }

    /// Catches up, and then serves until this run must end. It returns why, and a new run must then
    /// start from a new catalogue connection. `open` is called once requests may be answered.
    pub async fn serve(
        &self,
        jobs: &mut Jobs,
        witness: Option<Witness>,
        open: impl Fn(),
    ) -> &'static str {
        let leadership = self.leadership.clone();
        jobs.spawn("assurance", async move { leadership.keep_confirming().await });
        repeat!(jobs, "quorum", Duration::ZERO, self.leadership => try_to_reach_quorum);
        repeat!(jobs, "unheeded", self.handles.profile.slot(), self.leadership => publish_unheeded);
        note_duplicates(self);
        // These two keep files, so they also run while the gateway is closed.
        let (window, rescue) = (self.handles.profile.window(), Rescue::new(self.retention.clone()));
        repeat!(jobs, "unread_files", window, self.retention => keep_unread_files, self.leadership);
        repeat!(jobs, "rescue", window, Arc::new(rescue) => run_once);
        let own_witness = witness.as_ref().and_then(|it| it.try_clone().ok());
        let until_put_back = async {
            let why = self.leadership.until_put_back().await;
            insist(|| async { own_witness.as_ref().map_or(Ok(()), Witness::dismiss) }).await;
            why
        };
        let working = async {
            match catch_up(self, open, witness).await {
                Ok(lease) => {
                    start_jobs(jobs, self, lease);
                    tracing::info!("caught up, and serving S3");
                    self.leadership.keep_lease(lease).await;
                    DEPOSED
                }
                Err(why) => why,
            }
        };
        tokio::select! {
            why = working => why,
            () = self.leadership.send_heartbeats() => "the other gateways took this one for dead",
            why = self.until_catalogue_is_lost() => why,
            why = until_put_back => why,
        }
    }

    /// Returns why the run must end.
    pub async fn until_catalogue_is_lost(&self) -> &'static str {
        self.handles.catalogue.until_broken().await;
        "the catalogue's database may have been replaced"
    }
}

/// Calls `open` as soon as that is safe. It fails with the reason if the run must end.
async fn catch_up(
    store: &Store,
    open: impl Fn(),
    witness: Option<Witness>,
) -> Result<LeaseId, &'static str> {
    let known = store.leadership.next_members().await;
    if let Some(witness) = &witness {
        insist(|| store.leadership.check_witness(witness)).await;
    }
    let is_intact = match &witness {
        Some(witness) if witness.is_shared() => {
            insist(|| store.handles.catalogue.vouch(witness, store.handles.run)).await;
            false
        }
        Some(witness) => insist(|| is_intact(store, witness)).await,
        None => false,
    };
    if is_intact {
        tracing::info!("the catalogue is as it was left, so reads are served while we catch up");
        open();
        restore_uploads(store).await;
    }
    let halt = witness.as_ref().filter(|it| it.is_shared());
    let halt = halt.map(|witness| store.leadership.until_vouched_for_in_a_halt(witness, &known));
    let lease = tokio::select! {
        biased;
        lease = recover(store, &known, witness.as_ref(), is_intact) => lease?,
        never = store.recovery.watch_gaps() => never,
        Some(()) = OptionFuture::from(halt) => {
            tracing::info!("the ledger is halted, but the catalogue is as it was left, so reads are served");
            open();
            restore_uploads(store).await;
            store.leadership.until_halt_is_over().await;
            return Err("the ledger is no longer halted");
        }
    };
    store.reads.allow_uploads();
    store.accounts.take_in_saved_usage().await;
    // Only a write can make a predecessor's answers stale.
    while !insist(|| store.handles.catalogue.has_outwaited(lease)).await {
        open();
        match store.leadership.outwait_predecessors(lease).await {
            Ok(()) => break,
            Err(CatchUpError::Leased) => return Err(DEPOSED),
            Err(error) => tracing::warn!(%error, "cannot take writes yet"),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
    if let Some(witness) = witness {
        store.handles.catalogue.call_witness(witness, store.handles.run, lease);
    }
    store.handles.catalogue.set_doubting(false);
    open();
    Ok(lease)
}

async fn restore_uploads(store: &Store) {
    insist(|| store.recovery.restore_uploads()).await;
    store.reads.allow_uploads();
}

async fn recover(
    store: &Store,
    known: &[Run],
    witness: Option<&Witness>,
    is_intact: bool,
) -> Result<LeaseId, &'static str> {
    loop {
        let save_usage = async || store.retention.refresh_usage().await;
        match store.recovery.try_to_recover(known, witness, is_intact, save_usage).await {
            Ok(Some(lease)) => return Ok(lease),
            Ok(None) => {}
            Err(CatchUpError::Leased) if is_intact => return Err(DEPOSED),
            // Reads are being served. The next run finds the gap, and stays closed.
            Err(CatchUpError::NotIntact) => return Err("its catalogue lacks a sector after all"),
            Err(CatchUpError::Forked) if is_intact => {
                insist(|| async { witness.map_or(Ok(()), Witness::dismiss) }).await;
                return Err("its catalogue is from a fork");
            }
            // The next attempt would take a new lease, and close the sectors that this one opened.
            Err(error) if store.leadership.has_opened_sectors() => {
                tracing::warn!(%error, "cannot catch up yet");
                return Err("it was interrupted while it saved a batch again");
            }
            Err(error) => tracing::warn!(%error, "cannot catch up yet"),
        }
        store.leadership.next_members().await;
    }
}

/// Whether the catalogue has all that the last run acknowledged, and no other has had the key since.
async fn is_intact(store: &Store, witness: &Witness) -> Result<bool, CatchUpError> {
    let Some(held) = store.handles.catalogue.witnessed_lease(witness).await? else {
        return Ok(false);
    };
    // An earlier release may have served from it without some sectors.
    if store.handles.catalogue.has_gaps().await? {
        return Ok(false);
    }
    let (current, is_forked) =
        tokio::try_join!(store.leadership.current_lease(), store.leadership.is_known_as_a_fork())?;
    if is_forked {
        return Ok(false);
    }
    Ok(current.is_some_and(|it| it == held || Some(it) == witness.next_lease()))
}

fn note_duplicates(store: &Store) {
    let catalogue = store.handles.catalogue.clone();
    store.handles.archive.note_duplicates(move |duplicates| {
        let catalogue = catalogue.clone();
        async move {
            while let Err(error) = catalogue.note_duplicates(duplicates.clone()).await {
                tracing::warn!(%error, "cannot note a batch's second lane yet");
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
    });
}

fn start_jobs(jobs: &mut Jobs, store: &Store, lease: LeaseId) {
    let slot = store.handles.profile.slot();
    store.leadership.open_sectors(lease);
    repeat!(jobs, "bookmark", slot * BOOKMARK_INTERVAL_SLOTS, store.recovery => move_bookmark);
    repeat!(jobs, "leeway", slot, store.leadership => review_leeway);
    repeat!(jobs, "verifiers", slot, store.leadership => review_verifiers);
    repeat!(jobs, "take_over", Duration::ZERO, store.recovery => take_over);
    // One that did not wait for the lead would do nothing, and then sleep for a whole window.
    let window = store.handles.profile.window();
    repeat!(jobs, "usage", window, store.accounts => save_usage, store.leadership);
    repeat!(jobs, "usage_copy", window, store.retention => refresh_usage, store.leadership);
    repeat!(jobs, "terms", window, store.retention => sweep_terms, store.leadership);
    repeat!(jobs, "renewals", window, store.retention => renew_files, store.leadership);
    repeat!(jobs, "paid_files", window, store.retention => keep_paid_files, store.leadership);
    repeat!(jobs, "overdue_files", window, store.retention => keep_overdue_files, store.leadership);
    repeat!(jobs, "locked_files", window, store.retention => keep_locked_files, store.leadership);
    repeat!(jobs, "doubted_files", window, store.retention => keep_doubted_files, store.leadership);
    repeat!(jobs, "overdue_entries", window, store.retention => keep_overdue_entries, store.leadership);
    repeat!(jobs, "review", window, store.retention => review_files, store.leadership);
    repeat!(jobs, "new_credit", slot, store.retention => spend_new_credit);
    repeat!(jobs, "revocations", REVOCATIONS_PAUSE, store.accounts => share_revocations);
    // This saves new revocations too, so it cannot wait for a window.
    repeat!(jobs, "buckets", slot, store.retention => refresh_buckets, store.leadership);
    repeat!(jobs, "burials", window, store.retention => refresh_tombstones, store.leadership);
    repeat!(jobs, "tags", window, store.retention => refresh_tags, store.leadership);
    repeat!(jobs, "settings", window, store.retention => refresh_settings, store.leadership);
    let pause = slot * DEFAULT_LOCKS_INTERVAL_SLOTS;
    repeat!(jobs, "default_locks", pause, store.retention => apply_default_locks, store.leadership);
    repeat!(jobs, "forecasts", window, store.accounts => refresh_forecasts);
    repeat!(jobs, "sweep", SWEEP_PAUSE, store.writes => sweep_uploads);
}

/// A gateway that may be behind would give wrong answers, so it waits for as long as it takes.
pub async fn insist<T, E: Display, F: Future<Output = Result<T, E>>>(step: impl Fn() -> F) -> T {
    loop {
        match step().await {
            Ok(done) => return done,
            Err(error) => tracing::warn!(%error, "cannot catch up yet"),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
