//! Keeping sectors on the ledger, whatever becomes of the charges for them.
//!
//! A renewal is charged by saving an entry, which needs room on the nodes and a complete catalogue.
//! Renewing a sector needs neither. So these jobs charge nobody, save nothing, and wait for no job
//! that does.

use std::collections::{BTreeMap, BTreeSet};

use catalogue::{NeededEntry, Term};
use daemon::lock;
use futures::{StreamExt, stream};
use metadata::names::{Bucket, Serial};
use protocol::calls::question::{Locate, SectorsOf};
use protocol::{Credits, SectorId, Window};

use super::Retention;
use super::renewal::BUCKETS_AT_ONCE;
use crate::context::ASK_TIMEOUT;
use crate::expiry::{Ends, SECTORS_AT_ONCE};
use crate::failure::Failure;

/// Ample time for an entry to be saved, if anything can be.
const RESAVE_SLOTS: u32 = 3;

impl Retention {
    /// Renews the sectors of listed files that would end before their paid time does. That happens
    /// if a rebuild has found another copy of a file.
    pub(crate) async fn keep_paid_files(&self) -> Result<(), Failure> {
        // Each gets one try, since one that is renewed meanwhile stays on the list.
        let mut after = Serial::default();
        while self.leadership.is_leader() {
            let (versions, dues): (Vec<_>, Vec<_>) =
                self.catalogue.undone_files(after).await?.into_iter().unzip();
            let Some(&last) = versions.last() else { break };
            after = last;
            let goals = dues.into_iter().flatten().map(|(file, has_lapsed)| {
                (file, if has_lapsed { self.schedule.grace_until(file.paid) } else { file.paid })
            });
            let files = self.keep_files(goals.collect()).await?.len();
            self.catalogue.mark_redone(versions).await?;
            tracing::info!(files, "saw to it that files last as long as they are paid for");
        }
        Ok(())
    }

    /// Renews the sectors of overdue files whose tenants could pay. They are charged once they can be.
    pub(crate) async fn keep_overdue_files(&self) -> Result<(), Failure> {
        if !self.leadership.is_leader() {
            return Ok(());
        }
        let now = self.network.time().await?.window;
        let buckets = self.catalogue.buckets_due_by(self.schedule.overdue_by(now)).await?;
        let each = stream::iter(buckets).map(|bucket| Box::pin(self.keep_bucket(bucket, now)));
        let outcomes: Vec<_> = each.buffer_unordered(BUCKETS_AT_ONCE).collect().await;
        outcomes.into_iter().collect()
    }

    async fn keep_bucket(&self, bucket: Bucket, now: Window) -> Result<(), Failure> {
        if !self.is_renewed(&bucket).await? {
            return Ok(());
        }
        let used = self.catalogue.usage(bucket.tenant.clone()).await?;
        // No file is to end because the tenants' file cannot be read.
        let mut left = self.accounts.balance(&bucket.tenant, used).unwrap_or(Credits::MAX_SUPPLY);
        let (overdue_by, mut outcome) = (self.schedule.overdue_by(now), Ok(()));
        for has_lapsed in [true, false] {
            let mut after = None;
            loop {
                let page = self.catalogue.due_after(bucket.clone(), has_lapsed, overdue_by, after);
                let mut files = page.await?;
                after = files.last().map(|&(file, _)| file);
                files
                    .retain(|(it, _)| left.checked_sub(it.price).map(|rest| left = rest).is_some());
                if files.is_empty() {
                    break;
                }
                let ending = files.into_iter().filter(|&(_, ends)| ends <= overdue_by);
                let goals = ending.map(|(file, _)| (file, self.schedule.renewed(file.paid, now)));
                outcome = outcome.and(self.keep_files(goals.collect()).await.map(drop));
            }
        }
        outcome
    }

    /// Renews the sectors of files that a rebuild doubts. Any may be live, so none is left to end
    /// before its tenant has saved it again or deleted it.
    pub(crate) async fn keep_doubted_files(&self) -> Result<(), Failure> {
        let (mut after, mut outcome) = (None, Ok(()));
        while self.leadership.is_leader() {
            let now = self.network.time().await?.window;
            let due_by = self.schedule.due_by(now);
            let files = self.catalogue.doubted_files_ending_by(due_by, after).await?;
            let Some(&last) = files.last() else { break };
            let goals = files.into_iter().map(|file| (file, self.schedule.renewed(due_by, now)));
            outcome = outcome.and(self.keep_files(goals.collect()).await.map(drop));
            after = Some(last);
        }
        outcome
    }

    /// Renews the sectors of small entries that should have been saved again by now. Otherwise what
    /// they hide or replace could outlast them, and show again after a rebuild.
    pub(crate) async fn keep_overdue_entries(&self) -> Result<(), Failure> {
        let (mut outcome, known) = (Ok(()), &Ends::default());
        let (mut has_waited, mut has_every_change) = (false, true);
        let kept_until = self.schedule.overdue_by(self.leadership.window());
        for kind in NeededEntry::ALL {
            // An end of 0 is one that has not been looked up, which is about to be put right unless
            // nothing can be saved.
            let mut after = Term { version: Serial(0), ends: Window(self.archive.ready().into()) };
            while self.leadership.is_leader() {
                let now = self.network.time().await?.window;
                let entries =
                    self.catalogue.needed_entries(kind, self.schedule.overdue_by(now), after);
                let entries = entries.await?;
                let Some(&last) = entries.last() else { break };
                // They may be being saved again just now, and their sectors can then be left to end.
                if !std::mem::replace(&mut has_waited, true) {
                    tokio::time::sleep(self.profile.slot() * RESAVE_SLOTS).await;
                    continue;
                }
                let mut sectors = BTreeSet::new();
                for Term { version, .. } in entries {
                    let mut copies = vec![self.expiry.sector_ends(version, known).await?];
                    if kind == NeededEntry::Tombstone {
                        copies.push(self.expiry.sector_ends(version.just_before(), known).await?);
                    }
                    let longest =
                        copies.into_iter().flatten().max_by_key(|it| it.values().min().copied());
                    has_every_change &= longest.is_some() || kind == NeededEntry::Tombstone;
                    sectors.extend(longest.into_iter().flat_map(BTreeMap::into_keys));
                }
                (after, outcome) = (last, outcome.and(self.keep_sectors(sectors, now).await));
            }
        }
        outcome?;
        if has_waited && has_every_change && self.leadership.is_leader() {
            self.catalogue.note_changes_kept(kept_until);
            self.accounts.save_usage().await?;
        }
        Ok(())
    }

    /// While the catalogue has a gap, any sector may hold a piece of a file that it does not list.
    /// So none is left to end. That takes a question about every sector, and is done seldom.
    pub(crate) async fn keep_unread_files(&self) -> Result<(), Failure> {
        if !self.leadership.is_leader() || self.catalogue.incomplete().is_none() {
            return Ok(());
        }
        let now = self.network.time().await?.window;
        if now < *lock(&self.next_look_at_sectors) {
            return Ok(());
        }
        let (mut next, mut outcome) = (Some(SectorId(0)), Ok(()));
        while let Some(from) = next {
            let question = SectorsOf { owner: self.network.key().public(), from };
            let page = self.network.ask(&question, ASK_TIMEOUT).await?;
            let sectors = page.sectors.into_iter().collect();
            (next, outcome) = (page.next, outcome.and(self.keep_sectors(sectors, now).await));
        }
        outcome?;
        *lock(&self.next_look_at_sectors) = self.schedule.next_look(now);
        Ok(())
    }

    /// Renews for a short time those that are about to end. One failure does not stop the rest.
    async fn keep_sectors(&self, sectors: BTreeSet<SectorId>, now: Window) -> Result<(), Failure> {
        let kept = stream::iter(sectors).map(|id| self.keep_sector(id, now));
        kept.buffer_unordered(SECTORS_AT_ONCE).collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn keep_sector(&self, id: SectorId, now: Window) -> Result<(), Failure> {
        match self.network.ask(&Locate(id), ASK_TIMEOUT).await? {
            Some(sector) if sector.segments > 0 && sector.ends <= self.schedule.overdue_by(now) => {
                self.renew_sector(id, self.schedule.due_by(now).after(1)).await
            }
            _ => Ok(()),
        }
    }
}
