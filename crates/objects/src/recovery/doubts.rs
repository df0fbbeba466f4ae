//! Whether an entry that hid or replaced another may have ended, or been given up, unread.

use catalogue::{Extension, Gap, Statement};
use futures::{StreamExt, TryStreamExt, future, stream};
use protocol::Window;
use protocol::calls::question::Locate;

use super::read_back::Attempt;
use super::{QUESTIONS_AT_ONCE, Recovery};
use crate::context::ASK_TIMEOUT;
use crate::failure::CatchUpError;

impl Recovery {
    /// Takes what is no longer to be read out of a gap, once the doubts that it leaves are stored.
    pub(super) async fn narrow_gap(&self, gap: Gap, attempt: Attempt) -> Result<(), CatchUpError> {
        // In a long wait, the pieces of an entry that is read at last may have ended elsewhere.
        let was_awaited = gap.has_failed
            && attempt.unread.is_empty()
            && self.began_before(self.network.time().await?.window);
        if attempt.has_ended || !attempt.lost.is_empty() || was_awaited {
            let _editing = self.statements.lock().await;
            let last = self.statements.read().await?;
            let mut next = last.clone();
            self.add_doubts(&mut next).await?;
            // What was saved or confirmed after an earlier rebuild gave the sector up stays certain.
            if !attempt.lost.is_subset(&last.lost_sectors) {
                let above_all = self.catalogue.serial_above_earlier_writes().await?;
                next.lost_sectors.extend(attempt.lost);
                next.files_doubted_below = next.files_doubted_below.max(above_all);
                next.doubted_below = next.doubted_below.max(above_all);
            }
            if next != last {
                self.statements.write(next.clone()).await?;
            }
            self.doubt_by_serials(&next).await?;
            self.catalogue.doubt_files_paid_before(next.doubted_before).await?;
        }
        Ok(self.catalogue.narrow_gap(gap, attempt.unread).await?)
    }

    pub(super) async fn doubt_by_serials(&self, statement: &Statement) -> Result<(), CatchUpError> {
        self.catalogue.doubt_files_below(statement.files_doubted_below).await?;
        Ok(self.catalogue.doubt_entries_below(statement.doubted_below).await?)
    }

    /// For a catalogue that has not read all that was saved. Adds to the statement what may have
    /// been hidden or replaced by entries that have ended, since every later rebuild must doubt that.
    pub(crate) async fn add_doubts(&self, statement: &mut Statement) -> Result<(), CatchUpError> {
        let now = self.network.time().await?.window;
        let Some(window) = self.schedule.outlived_tombstone_before(now) else { return Ok(()) };
        if !self
            .lasts(statement.tombstones_last_until, &statement.tombstones_extension, now)
            .await?
        {
            tracing::warn!(
                "nothing shows that a gateway has kept the tombstones until now, so files whose \
                 paid time is over will not be served by name"
            );
            statement.doubted_before = window;
        }
        if !self.lasts(statement.changes_last_until, &statement.changes_extension, now).await? {
            tracing::warn!(
                "nothing shows that a gateway has kept every change to buckets, settings and tags \
                 until now, so tenants must confirm them, and no bucket is public until then"
            );
            statement.doubted_below = self.catalogue.serial_above_earlier_writes().await?;
        }
        Ok(())
    }

    /// Whether a sector could have been filled, and have ended, since the catalogue was last in
    /// service. The ledger keeps no trace of one, so a backup then looks like the latest catalogue.
    pub(super) async fn is_a_term_old(&self) -> Result<bool, CatchUpError> {
        let served_in = self.catalogue.served_in().await?;
        let now = self.network.time().await?.window;
        let Some(a_term_ago) = now.0.checked_sub(self.profile.term_windows).map(Window) else {
            return Ok(false);
        };
        // Earlier releases noted no window. But nothing is paid for further ahead than an upload is.
        Ok(served_in <= a_term_ago
            && self.catalogue.furthest_paid().await? <= self.schedule.first_paid(a_term_ago))
    }

    /// A sector that has ended never returns, so one that is on the ledger was kept throughout.
    async fn lasts(
        &self,
        sure: Window,
        more: &Extension,
        now: Window,
    ) -> Result<bool, CatchUpError> {
        if now <= sure || now > more.until {
            return Ok(now <= sure);
        }
        let locate = |id| async move { self.network.ask(&Locate(id), ASK_TIMEOUT).await };
        let found = stream::iter(more.sectors.clone()).map(locate).buffered(QUESTIONS_AT_ONCE);
        Ok(found.try_all(|sector| future::ready(sector.is_some())).await?)
    }
}
