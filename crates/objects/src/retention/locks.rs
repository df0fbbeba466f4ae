//! Setting locks, and renewing the versions that they keep.
//!
//! These renewals ask neither the bucket's settings nor the tenant's balance, since their price was
//! set aside with the lock. Each repeats the lock in its entry, which outlasts the time that it pays
//! for. So a rebuild finds a lock for as long as its version is paid for, even if no gateway ran.

use std::collections::BTreeMap;
use std::sync::Arc;

use catalogue::{Condition, Due, Intent, LockChange, LockedDue, lock_slot};
use futures::{StreamExt, stream};
use metadata::lock::{Lock, LockRecord};
use metadata::names::{Bucket, Name, Serial};
use metadata::{Kind, Metadata, Rent, now_ms};
use protocol::{Credits, Window};
use tenants::Authority;

use super::Retention;
use super::renewal::BUCKETS_AT_ONCE;
use super::sectors::{Goal, Kept};
use crate::failure::Failure;
use crate::writes::{Contention, Write};

/// How long a version is made to last before its new lock is saved.
const MARGIN_WINDOWS: u32 = 3;

impl Retention {
    /// Changes a version's lock. Concurrent changes, at any gateways, take effect one after the other,
    /// so `change` may be called more than once.
    pub async fn change_lock<E: From<Failure>>(
        self: &Arc<Self>,
        (name, file): (&Name, Serial),
        authority: &Authority,
        change: impl Fn(Lock) -> Result<Lock, E>,
    ) -> Result<(), E> {
        let contention = Contention::begin();
        loop {
            match Box::pin(self.try_to_change_lock((name, file), authority, &change)).await {
                Err(Failure::Contended) => {}
                outcome => return outcome?,
            }
            contention.pause().await?;
        }
    }

    async fn try_to_change_lock<E>(
        self: &Arc<Self>,
        (name, file): (&Name, Serial),
        authority: &Authority,
        change: impl Fn(Lock) -> Result<Lock, E>,
    ) -> Result<Result<(), E>, Failure> {
        self.writes.check_level()?;
        // This look comes first, so that a change which lands meanwhile shows in the next.
        if self.catalogue.is_being_retagged(name, lock_slot(file)).await? {
            return Err(Failure::Contended);
        }
        let version = self.reads.version(name, Some(file)).await?.ok_or(Failure::NoSuchKey)?;
        let price = version.metadata.rent.ok_or(Failure::NoSuchKey)?.renewal_price;
        let (replaces, old) = self.catalogue.lock_record(&version).await?;
        // A change confirms the whole lock, and so would end a lost hold that this key may not remove.
        let may_be_lost = self.catalogue.predates_a_loss(replaces);
        if may_be_lost && authority.limited_key().is_some() {
            return Err(Failure::LockInDoubt { key: name.key.clone(), version: file });
        }
        // A retention that came before a late default would otherwise take its place.
        let owed = Box::pin(self.owed_default(file, &version.claim)).await?;
        let owed = owed.filter(|_| change(old.lock).is_ok_and(|it| it.retention.is_some()));
        let now = self.leadership.window();
        let paid = old.paid.max(self.schedule.forgiven_until(now));
        let keep_until = async |until: Window| {
            if version.ends >= until {
                return Ok(());
            }
            let kept = self.keep_files(vec![(Due { version: file, price, paid }, until)]).await?;
            if kept.files.is_empty() { kept.outcome().and(Err(Failure::Contended)) } else { Ok(()) }
        };
        let keep_for_saved = async |lock: Lock| {
            keep_until(self.must_last_until(&lock)).await.map_err(|error| {
                tracing::warn!(%file, %error, "cannot renew a version that was just locked");
                Failure::LockedButNotKept
            })
        };
        let mut lock = match change(owed.map_or(old.lock, |add_default| add_default(old.lock))) {
            Ok(lock) if may_be_lost || self.catalogue.doubts_lock(replaces, &lock) => lock,
            Ok(lock) if lock != old.lock => lock,
            // This may be the retry of a request that saved its lock and got no further.
            Ok(unchanged) => return keep_for_saved(unchanged).await.map(Ok),
            Err(refusal) => return Ok(Err(refusal)),
        };
        if lock.retention != old.lock.retention {
            lock = self.accounts.dated(Lock { is_default: false, ..lock })?;
        }

        let [before, after] = [(old.lock, old.paid), (lock, paid)].map(|(lock, paid)| {
            self.schedule.lock_price(&lock, Rent { paid, renewal_price: price })
        });
        let set_aside = Credits(after.0.saturating_sub(before.0));
        let releases = (old.lock.legal_hold && !lock.legal_hold)
            || (old.lock.retention.is_some() && lock.retention.is_none());
        // The time that an overdue lock has added must be paid for before the lock can go.
        let soon = self.schedule.overdue_by(now);
        if after < before && old.paid <= soon {
            let (retention, bucket) = (self.clone(), name.bucket.clone());
            tokio::spawn(async move { retention.renew_locks_in(bucket, now).await });
            return Err(Failure::Contended);
        }
        let is_renewed = old.was_listed && !self.reads.settings(&name.bucket).await?.renewal_off;
        let [reserved, left] = [(old.lock, before), (lock, after)].map(|(lock, set_aside)| {
            let due = (self.schedule.paid_after(paid, set_aside.0 / price.0.max(1)), price);
            self.schedule.reserve((is_renewed || lock.legal_hold).then_some(due).as_slice(), now)
        });
        let from_reserve = Credits(reserved.0.saturating_sub(left.0));
        let change = LockChange { file, replaces, set_aside, from_reserve, releases };

        // The change may yet be refused, and then nobody pays for the time that is added before it.
        let kind = Kind::Lock(LockRecord { lock, paid, ..old });
        let until = self.must_last_until(&lock);
        if !releases && version.ends < until {
            let entry_price = self.accounts.charge(name, &kind, None);
            self.accounts.check_credit(&name.bucket.tenant, entry_price, change).await?;
            keep_until(until.min(now.after(MARGIN_WINDOWS))).await?;
        }

        let write = Write::bare(name.clone(), kind);
        let write = Write { condition: Some(Condition::Lock(change)), ..write };
        match self.writes.write(write, authority).await?.outcome().await {
            Some(outcome) => {
                outcome?;
                if !releases {
                    keep_for_saved(lock).await?;
                }
                Ok(Ok(()))
            }
            // The gateway is stopping, and nothing may be said.
            None => std::future::pending().await,
        }
    }

    /// A locked version must not end before its date, until the job that renews it next runs.
    fn must_last_until(&self, lock: &Lock) -> Window {
        let until = self.schedule.overdue_by(self.leadership.window()).after(1);
        if lock.legal_hold { until } else { until.min(lock.last_window) }
    }

    /// Renews and charges for every locked version that is due.
    pub(super) async fn renew_locked_files(self: &Arc<Self>, now: Window) -> Result<(), Failure> {
        let buckets = self.catalogue.buckets_with_locks_due_by(self.schedule.due_by(now)).await?;
        let each = stream::iter(buckets).map(|it| Box::pin(self.renew_locks_in(it, now)));
        each.buffer_unordered(BUCKETS_AT_ONCE).collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn renew_locks_in(&self, bucket: Bucket, now: Window) -> Result<(), Failure> {
        let (name, times) = (Name::of_renewals(&bucket), (now, self.schedule.due_by(now)));
        let (mut after, mut outcome) = (None, Ok(()));
        loop {
            // A tenant that fills its own queue must not keep its locks from being renewed.
            let place = self.writes.permit("")?;
            let intent = Intent::bare(self.run, name.clone(), Credits::ZERO, self.recovery.floor());
            let begun = self.catalogue.begin_locked_renewal(bucket.clone(), times, after, intent);
            let Some((version, files)) = begun.await? else { return outcome };
            let renew = async {
                let kept = self
                    .keep_for_a_renewal(files.iter().map(LockedDue::due).collect(), now)
                    .await?;
                let charged = self.charge_for_locks((name.clone(), version), &files, &kept.files);
                Ok::<_, Failure>((charged.await?, kept))
            };
            let renewed = Box::pin(renew).await;
            if !matches!(renewed, Ok((true, _))) {
                self.writes.withdraw(version, place).await;
            }
            outcome = outcome.and(renewed?.1.outcome());
            after = files.last().map(LockedDue::due).or(after);
        }
    }

    /// Saves the entry that charges for those of the `files` that are `kept`. Says whether any is.
    async fn charge_for_locks(
        &self,
        (name, version): (Name, Serial),
        files: &[LockedDue],
        kept: &[Goal],
    ) -> Result<bool, Failure> {
        if kept.is_empty() {
            return Ok(false);
        }
        let charge: Credits = kept.iter().map(|(file, _)| file.price).sum();
        let paid = BTreeMap::from_iter(kept.iter().map(|&(file, paid)| (file.version, paid)));
        let records = files.iter().filter_map(|it| {
            Some((it.set_by, LockRecord { paid: *paid.get(&it.record.file)?, ..it.record }))
        });
        let kind = Kind::LockedRenewal(records.collect());
        let (tenant, bucket) = (&name.bucket.tenant, &name.key);
        tracing::info!(tenant, bucket, files = paid.len(), %charge, "renewing locked versions");
        let entry = Metadata { modified_ms: now_ms(), charge, kind, rent: None };
        self.writes.save_entry(entry.into_label(name, version), None).await?;
        self.renewals.charged.inc_by(charge.0);
        Ok(true)
    }

    /// Renews the sectors of overdue locked versions, whatever keeps their charge from being saved.
    pub(crate) async fn keep_locked_files(&self) -> Result<(), Failure> {
        let now = self.network.time().await?.window;
        let (overdue_by, mut outcome) = (self.schedule.overdue_by(now), Ok(()));
        for bucket in self.catalogue.buckets_with_locks_due_by(overdue_by).await? {
            let mut after = None;
            while self.leadership.is_leader() {
                let files =
                    self.catalogue.locks_ending_by(bucket.clone(), overdue_by, after).await?;
                let Some(&last) = files.last() else { break };
                outcome =
                    outcome.and(self.keep_for_a_renewal(files, now).await.and_then(Kept::outcome));
                after = Some(last);
            }
        }
        outcome
    }
}
