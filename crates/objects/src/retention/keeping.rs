//! Keeping sectors on the ledger, whatever becomes of the charges for them.
//!
//! A renewal is charged by saving an entry, which needs room on the nodes.
//! Renewing a sector does not. So these jobs charge nobody, save nothing, and wait for no job
//! that does.

use catalogue::{Due, Term};
use futures::{StreamExt, stream};
use metadata::names::{Bucket, Serial};
use protocol::{Credits, Window};

use super::Retention;
use super::renewal::BUCKETS_AT_ONCE;
use super::sectors::Kept;
use crate::failure::Failure;

impl Retention {
    /// Renews the sectors of listed files that would end before their paid time does. That happens
    /// if a rebuild has found another copy of a file.
    pub(crate) async fn keep_paid_files(&self) -> Result<(), Failure> {
        // Each gets one try, since one that is renewed meanwhile stays on the list.
        let (mut after, mut outcome) = (Serial::default(), Ok(()));
        while self.leadership.is_leader() {
            let (mut versions, dues): (Vec<_>, Vec<_>) =
                self.catalogue.undone_files(after).await?.into_iter().unzip();
            let Some(&last) = versions.last() else { break };
            after = last;
            let goals = dues.into_iter().flatten().map(|(file, has_lapsed)| {
                (file, if has_lapsed { self.schedule.grace_until(file.paid) } else { file.paid })
            });
            let kept = self.keep_files(goals.collect()).await?;
            versions.retain(|version| !kept.failures.contains_key(version));
            let files = kept.files.len();
            self.catalogue.mark_redone(versions).await?;
            tracing::info!(files, "saw to it that files last as long as they are paid for");
            outcome = outcome.and(kept.outcome());
        }
        outcome
    }

    /// Goes on with the catalogue's one [review](catalogue::Catalogue::review).
    pub(crate) async fn review_files(&self) -> Result<(), Failure> {
        let (mut after, mut outcome) = (self.catalogue.reviewed_through().await?, Ok(()));
        let doubted_before =
            self.catalogue.with_doubts(self.statements.read().await?).await?.doubted_before;
        while self.leadership.is_leader()
            && let Some(page) = self.catalogue.review(after, doubted_before).await?
        {
            for version in page.healed {
                tracing::warn!(%version, "no job was renewing this version, and one does now");
            }
            if !page.spread.is_empty() {
                outcome = outcome.and(self.keep_other_places(page.spread).await?.outcome());
            }
            after = page.through;
            if outcome.is_ok() {
                self.catalogue.mark_reviewed(after).await?;
            }
        }
        outcome
    }

    /// Has each file's other places last as long as its own, or else until its next renewal.
    async fn keep_other_places(&self, files: Vec<Term>) -> Result<Kept, Failure> {
        let now = self.network.time().await?.window;
        let longest = self.schedule.renewed(self.schedule.due_by(now), now);
        let goal = |Term { version, ends }| {
            (Due { version, price: Credits::ZERO, paid: ends }, ends.min(longest))
        };
        self.keep_files(files.into_iter().map(goal).collect()).await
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

    pub(super) async fn keep_bucket(&self, bucket: Bucket, now: Window) -> Result<(), Failure> {
        if !self.is_renewed(&bucket).await? {
            return Ok(());
        }
        let taken = self.accounts.taken(&bucket.tenant).await?;
        // No file is to end because the tenants' file cannot be read, or lacks its tenant.
        let is_known = self.roster.credit_of(&bucket.tenant).is_ok();
        let balance = self.accounts.balance(&bucket.tenant, taken).ok().filter(|_| is_known);
        let mut left = balance.unwrap_or(Credits::MAX_SUPPLY);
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
                let kept = self.keep_for_a_renewal(ending.map(|(file, _)| file).collect(), now);
                outcome = outcome.and(kept.await.and_then(Kept::outcome));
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
            outcome = outcome.and(self.keep_files(goals.collect()).await.and_then(Kept::outcome));
            after = Some(last);
        }
        outcome
    }
}
