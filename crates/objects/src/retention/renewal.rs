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

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use catalogue::{Due, Intent, Reservation, Term};
use futures::{StreamExt, TryStreamExt, stream};
use metadata::names::{Bucket, Name, Serial};
use metadata::{Kind, Metadata, Renewed, now_ms};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use protocol::{Credits, SectorId, Window};
use tokio::time::timeout;

use super::Retention;
use crate::expiry::{Ends, SECTORS_AT_ONCE, first_end};
use crate::failure::Failure;

pub(super) const BUCKETS_AT_ONCE: usize = 16;
const FILES_AT_ONCE: usize = 256;
/// How long a request waits for the renewal that it began. That goes on after the answer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

/// What renewals have brought in and cost.
pub(super) struct RenewalMetrics {
    pub(super) charged: Counter,
    paid: Counter,
    lapsed: Counter,
}

/// A file, and the window until which its sectors are to be kept.
type Goal = (Due, Window);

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
        let used = self.catalogue.usage(bucket.tenant.clone()).await?;
        let balance = self.accounts.balance(&bucket.tenant, used)?;
        let set_aside = self.catalogue.set_aside_for_locks(bucket.tenant.clone()).await?;
        let balance = Credits(balance.0.saturating_sub(set_aside.0));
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
            Failure::TooLittleCredit | Failure::Contended | Failure::Incomplete => Ok(()),
            failure => Err(failure),
        }
    }

    /// Whether a bucket has renewal on, or a sector that has not been read may have switched it on.
    pub(super) async fn is_renewed(&self, bucket: &Bucket) -> Result<bool, Failure> {
        Ok(self.catalogue.incomplete().is_some() || !self.reads.settings(bucket).await?.renewal_off)
    }

    /// Renews as many of the files that are due as the tenant can pay for, and fails if any is left.
    async fn renew_bucket(self: &Arc<Self>, bucket: &Bucket, now: Window) -> Result<(), Failure> {
        loop {
            let place = self.writes.permit(&bucket.tenant)?;
            let credit = self.roster.now()?.credit_of(&bucket.tenant);
            let intent =
                Intent::bare(self.run, Name::of_renewals(bucket), credit, self.recovery.floor());
            let due_by = self.schedule.due_by(now);
            match self.catalogue.begin_renewal(bucket.clone(), due_by, intent).await? {
                Reservation::Made(version, files) => {
                    let renewed = Box::pin(self.renew(bucket, version, files, now)).await;
                    if !matches!(renewed, Ok(true)) {
                        self.writes.withdraw(version, place).await;
                    }
                    renewed?;
                }
                Reservation::NothingDue => return Ok(()),
                Reservation::TooLittleCredit => return Err(Failure::TooLittleCredit),
                Reservation::Contended => return Err(Failure::Contended),
                Reservation::Incomplete => return Err(Failure::Incomplete),
            }
        }
    }

    /// Renews the files' sectors, and then saves the entry that charges for them. Says whether
    /// there was any to save, since the files may all have ended.
    async fn renew(
        &self,
        bucket: &Bucket,
        version: Serial,
        files: Vec<Due>,
        now: Window,
    ) -> Result<bool, Failure> {
        let goals = files.into_iter().map(|file| (file, self.schedule.renewed(file.paid, now)));
        let kept = self.keep_files(goals.collect()).await?;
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
        loop {
            let files = self.catalogue.newly_due(bucket.clone(), self.schedule.due_by(now)).await?;
            if files.is_empty() {
                return Ok(());
            }
            let goals = files.iter().map(|&file| (file, self.schedule.grace_until(file.paid)));
            let kept = self.keep_files(goals.collect()).await?.len();
            self.catalogue.mark_lapsed(files).await?;
            self.renewals.lapsed.inc_by(kept as u64);
            let Bucket { tenant, name } = bucket;
            tracing::warn!(tenant, bucket = name, files = kept, %why, "files are due and not renewed");
        }
    }

    /// Has the ledger keep every sector of each file until the file's window. Those that have ended
    /// leave the catalogue, and the rest are returned.
    pub(super) async fn keep_files(&self, goals: Vec<Goal>) -> Result<Vec<Goal>, Failure> {
        let known = &Ends::default();
        let survey = stream::iter(goals).map(|goal| async move {
            Ok::<_, Failure>((goal, self.expiry.sector_ends(goal.0.version, known).await?))
        });
        let surveyed: Vec<_> = survey.buffered(SECTORS_AT_ONCE).try_collect().await?;

        let (mut kept, mut terms, mut short) = (Vec::new(), Vec::new(), BTreeMap::new());
        for ((file, until), sectors) in surveyed {
            let Some(sectors) = sectors else {
                self.expiry.end_term(file.version).await?;
                continue;
            };
            for (&sector, _) in sectors.iter().filter(|(_, ends)| **ends < until) {
                let latest = short.entry(sector).or_insert(until);
                *latest = until.max(*latest);
            }
            let ends = first_end(&sectors).max(until);
            terms.push(Term { version: file.version, ends });
            kept.push((file, until));
        }

        let renewals = stream::iter(short).map(|(sector, ends)| self.renew_sector(sector, ends));
        // One sector that cannot be renewed must not stop the rest.
        let renewals: Vec<_> = renewals.buffer_unordered(SECTORS_AT_ONCE).collect().await;
        renewals.into_iter().collect::<Result<(), _>>()?;
        let notes = stream::iter(terms).map(|term| self.catalogue.extend_term(term));
        notes.buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        Ok(kept)
    }

    pub(super) async fn renew_sector(&self, sector: SectorId, ends: Window) -> Result<(), Failure> {
        let failed = |error| Failure::Gateway(format!("cannot renew sector {sector}: {error}"));
        self.renewals.paid.inc_by(self.network.renew(sector, ends).await.map_err(failed)?.0);
        Ok(())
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
            lapsed: counter(
                "renewal_lapsed_files",
                "Files that were not renewed when they were due",
            ),
        }
    }
}
