//! Renewing files where they lie, from their tenants' credit. [`Schedule`] says when.
//!
//! The ledger renews whole sectors, and the gateway pays it. A tenant pays the gateway for its own
//! listed files, at the rate of an upload, whoever else is in their sectors or has left them.
//!
//! The sectors are renewed first, to a given window, which costs nothing if it is done again. Only
//! then is the tenant charged. So after a crash at any point, a tenant has paid for nothing that it
//! did not get, and the renewal is simply done again. If the charge cannot be recorded at all,
//! [other jobs](super::keeping) keep the files meanwhile.
//!
//! [`Schedule`]: metadata::schedule::Schedule

use std::sync::Arc;
use std::time::Duration;

use catalogue::{Intent, Reservation, Term, Tried};
use daemon::lock;
use futures::{StreamExt, stream};
use metadata::names::{Bucket, Name, Serial};
use metadata::{Kind, Metadata, Renewed, now_ms};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use protocol::{Credits, Window};
use tenants::Authority;
use tokio::time::timeout;

use super::Retention;
use super::sectors::Goal;
use crate::expiry::Ends;
use crate::failure::Failure;

pub(super) const BUCKETS_AT_ONCE: usize = 16;
/// How long a request waits for the renewal that it began. That goes on after the answer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

/// What renewals have brought in and cost.
pub(super) struct RenewalMetrics {
    pub(super) charged: Counter,
    pub(super) paid: Counter,
    lapsed: Counter,
    pub(super) silent: Counter,
}

impl Retention {
    /// Renews every file that is due, unless its bucket has renewal off.
    pub(crate) async fn renew_files(self: &Arc<Self>) -> Result<(), Failure> {
        if !self.leadership.is_leader() {
            return Ok(());
        }
        let now = self.network.time().await?.window;
        let refund = self.catalogue.refund_lost_renewals(self.schedule.periods_ended(now)).await?;
        if refund > Credits::ZERO {
            tracing::warn!(%refund, "the records of some renewals are lost, so they are made anew");
        }
        // A bucket has one renewal in flight at a time, so the two kinds take turns.
        let locked = self.renew_locked_files(now).await;
        let buckets = self.catalogue.buckets_due_by(self.schedule.due_by(now)).await?;
        let each = stream::iter(buckets).map(|bucket| Box::pin(self.renew_or_lapse(bucket, now)));
        let outcomes: Vec<_> = each.buffer_unordered(BUCKETS_AT_ONCE).collect().await;
        self.catalogue.forget_renewals(now, self.schedule.forgiven_until(now)).await?;
        outcomes.into_iter().chain([locked]).collect()
    }

    /// Switches a bucket's renewal on or off. The job that renews files runs once a window, so
    /// overdue ones are renewed before this returns.
    pub async fn switch_renewal(
        self: &Arc<Self>,
        bucket: Bucket,
        is_on: bool,
        authority: &Authority,
    ) -> Result<(), Failure> {
        let began = self.leadership.window();
        let overdue = if is_on { self.overdue_files(&bucket, began).await? } else { Vec::new() };
        self.writes.change_settings(&bucket, authority, |it| it.renewal_off = !is_on).await?;
        if !is_on {
            return Ok(());
        }
        let (retention, now) = (self.clone(), self.leadership.window());
        let renewing = tokio::spawn(async move {
            retention.renew_if_overdue(bucket, now).await?;
            retention.has_any_ended(overdue, began).await
        });
        match timeout(REQUEST_TIMEOUT, renewing).await {
            Ok(Ok(Ok(false))) => Ok(()),
            Ok(Ok(Ok(true))) => Err(Failure::RenewedTooLate),
            outcome => {
                tracing::warn!(?outcome, "cannot renew a bucket whose renewal was switched on yet");
                Err(Failure::NotYetRenewed)
            }
        }
    }

    /// A bucket's overdue files, each with the window until which it is sure to last.
    async fn overdue_files(&self, bucket: &Bucket, now: Window) -> Result<Vec<Term>, Failure> {
        let (overdue_by, mut files) = (self.schedule.overdue_by(now), Vec::new());
        for has_lapsed in [false, true] {
            let mut after = None;
            loop {
                let page = self.catalogue.due_after(bucket.clone(), has_lapsed, overdue_by, after);
                let page = page.await?;
                let Some(&(last, _)) = page.last() else { break };
                files.extend(page.iter().map(|&(it, ends)| Term { version: it.version, ends }));
                after = Some(last);
            }
        }
        Ok(files)
    }

    /// Whether any of these files, which were listed in the window `since`, has ended.
    async fn has_any_ended(&self, files: Vec<Term>, since: Window) -> Result<bool, Failure> {
        if files.is_empty() {
            return Ok(false);
        }
        self.leadership.confirm_lease().await?;
        let (now, known) = (self.leadership.window(), Ends::default());
        for Term { version, ends } in files {
            if ends.max(since) < now && self.expiry.sector_ends(version, &known).await?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Renews the overdue files of tenants that have just been given credit, since the next pass of
    /// the other jobs may come after a grace period's end. What fails here is left to those jobs.
    pub(crate) async fn spend_new_credit(self: &Arc<Self>) -> Result<(), Failure> {
        let Ok(tenants) = self.roster.now() else { return Ok(()) };
        let before = lock(&self.last_tenants).clone();
        let has_more = |name: &str| tenants.credit_of(name) > before.credit_of(name);
        if !self.leadership.is_leader() || Arc::ptr_eq(&tenants, &before) {
            return Ok(());
        }
        let mut outcomes = Vec::new();
        if tenants.names().any(has_more) {
            // There is only one attempt, so it must not go by a window that was heard of earlier.
            self.leadership.confirm_lease().await?;
            let now = self.leadership.window();
            let mut buckets = self.catalogue.buckets_due_by(self.schedule.overdue_by(now)).await?;
            buckets.retain(|bucket| has_more(&bucket.tenant));
            let each = stream::iter(buckets).map(|it| Box::pin(self.renew_if_overdue(it, now)));
            outcomes = each.buffer_unordered(BUCKETS_AT_ONCE).collect().await;
        }
        *lock(&self.last_tenants) = tenants;
        outcomes.into_iter().collect()
    }

    async fn renew_if_overdue(
        self: &Arc<Self>,
        bucket: Bucket,
        now: Window,
    ) -> Result<(), Failure> {
        let overdue_by = self.schedule.overdue_by(now);
        for has_lapsed in [false, true] {
            let files = self.catalogue.due_after(bucket.clone(), has_lapsed, overdue_by, None);
            if !files.await?.is_empty() {
                // A renewal that is in flight can hold up the charge.
                let kept = Box::pin(self.keep_bucket(bucket.clone(), now)).await;
                return kept.and(Box::pin(self.renew_or_lapse(bucket, now)).await);
            }
        }
        Ok(())
    }

    /// Renews the files that are due in a bucket, even if it has renewal off. It changes nothing
    /// unless the tenant can pay for them all.
    pub async fn renew_on_request(self: &Arc<Self>, bucket: Bucket) -> Result<(), Failure> {
        self.writes.check_level()?;
        let now = self.network.time().await?.window;
        let (price, balance) = self.price_of_dues(&bucket, now).await?;
        if price > balance {
            return Err(Failure::TooLittleToRenew { price, balance });
        }
        // A renewal that has begun must be recorded or withdrawn, even if its client hangs up.
        let retention = self.clone();
        let renewing = tokio::spawn(async move { retention.renew_bucket(&bucket, now).await });
        match timeout(REQUEST_TIMEOUT, renewing).await {
            Ok(Ok(Err(Failure::Contended)) | Err(_)) | Err(_) => Err(Failure::Busy),
            Ok(Ok(outcome)) => outcome,
        }
    }

    /// What it costs to renew a bucket's files that are due, and what its tenant has.
    async fn price_of_dues(
        &self,
        bucket: &Bucket,
        now: Window,
    ) -> Result<(Credits, Credits), Failure> {
        // A renewal that lands between the two looks then makes the price too low, and not too high.
        let balance =
            self.accounts.balance(&bucket.tenant, self.accounts.taken(&bucket.tenant).await?)?;
        let mut totals = self.catalogue.due_totals(bucket.tenant.clone()).await?;
        totals.retain(|it| it.bucket == bucket.name && it.paid <= self.schedule.due_by(now));
        Ok((totals.iter().map(|it| it.price).sum(), balance))
    }

    /// Whatever keeps a file from being renewed, it gets its grace period, and is tried again in
    /// every window.
    async fn renew_or_lapse(self: &Arc<Self>, bucket: Bucket, now: Window) -> Result<(), Failure> {
        if !self.is_renewed(&bucket).await? {
            return Ok(());
        }
        let Err(failure) = self.renew_bucket(&bucket, now).await else { return Ok(()) };
        self.begin_grace(&bucket, now, &failure).await?;
        match failure {
            Failure::TooLittleCredit | Failure::Contended => Ok(()),
            failure => Err(failure),
        }
    }

    /// Whether a bucket has renewal on.
    pub(super) async fn is_renewed(&self, bucket: &Bucket) -> Result<bool, Failure> {
        Ok(!self.reads.settings(bucket).await?.renewal_off)
    }

    /// Renews as many of the files that are due as the tenant can pay for, and fails if any is left.
    async fn renew_bucket(self: &Arc<Self>, bucket: &Bucket, now: Window) -> Result<(), Failure> {
        let (mut tried, mut outcome) = (Tried::default(), Ok(()));
        loop {
            let place = self.writes.permit(&bucket.tenant)?;
            let credit = self.roster.credit_of(&bucket.tenant)?;
            let intent =
                Intent::bare(self.run, Name::of_renewals(bucket), credit, self.recovery.floor());
            let due_by = self.schedule.due_by(now);
            match self.catalogue.begin_renewal(bucket.clone(), due_by, tried, intent).await? {
                Reservation::Made(version, files, further) => {
                    let renew = async {
                        let kept = self.keep_for_a_renewal(files, now).await?;
                        Ok::<_, Failure>((self.charge(bucket, version, &kept.files).await?, kept))
                    };
                    let renewed = Box::pin(renew).await;
                    if !matches!(renewed, Ok((true, _))) {
                        self.writes.withdraw(version, place).await;
                    }
                    (tried, outcome) = (further, outcome.and(renewed?.1.outcome()));
                }
                Reservation::NothingDue => return outcome,
                Reservation::TooLittleCredit => return outcome.and(Err(Failure::TooLittleCredit)),
                Reservation::Contended => return Err(Failure::Contended),
            }
        }
    }

    /// Saves the entry that charges for files whose sectors are renewed. Says whether there was any.
    async fn charge(
        &self,
        bucket: &Bucket,
        version: Serial,
        kept: &[Goal],
    ) -> Result<bool, Failure> {
        if kept.is_empty() {
            return Ok(false);
        }
        let charge: Credits = kept.iter().map(|(file, _)| file.price).sum();
        let files = kept.iter().map(|&(file, paid)| Renewed { version: file.version, paid });
        let kind = Kind::Renewal(files.collect());
        let entry = Metadata { modified_ms: now_ms(), charge, kind, rent: None };
        let Bucket { tenant, name } = bucket;
        tracing::info!(tenant, bucket = name, files = kept.len(), %charge, "charging for a renewal");
        self.writes.save_entry(entry.into_label(Name::of_renewals(bucket), version), None).await?;
        self.renewals.charged.inc_by(charge.0);
        Ok(true)
    }

    /// Buys the grace period of each file that is due and does not have one yet.
    async fn begin_grace(
        &self,
        bucket: &Bucket,
        now: Window,
        why: &Failure,
    ) -> Result<(), Failure> {
        let (due_by, mut after, mut outcome) = (self.schedule.due_by(now), None, Ok(()));
        loop {
            let files = self.catalogue.newly_due(bucket.clone(), due_by, after).await?;
            let Some(&last) = files.last() else { return outcome };
            // They count whether or not the gateway can pay for their grace period.
            let Bucket { tenant, name } = bucket;
            self.renewals.lapsed.inc_by(files.len() as u64);
            tracing::warn!(tenant, bucket = name, files = files.len(), %why, "files are due and not renewed");
            let goals = files.iter().map(|&file| (file, self.schedule.grace_until(file.paid)));
            let kept = self.keep_files(goals.collect()).await?;
            self.catalogue.mark_lapsed(kept.files.iter().map(|&(file, _)| file).collect()).await?;
            (after, outcome) = (Some(last), outcome.and(kept.outcome()));
        }
    }
}

impl RenewalMetrics {
    pub(crate) fn registered(registry: &mut Registry) -> Self {
        let mut counter = |name: &str, help: &str| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        };
        Self {
            charged: counter("renewal_charged_credits", "What tenants were charged for renewals"),
            paid: counter("renewal_paid_credits", "What the ledger took for renewing sectors"),
            silent: counter(
                "renewal_silent_sectors",
                "Renewals of sectors in which no replica passes its challenges",
            ),
            lapsed: counter(
                "renewal_lapsed_files",
                "Files that were not renewed when they were due",
            ),
        }
    }
}
