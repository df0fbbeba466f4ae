//! Whether an entry that hid or replaced another may have ended before this catalogue read it.

use catalogue::{Extension, Statement};
use futures::{StreamExt, TryStreamExt, future, stream};
use protocol::Window;
use protocol::calls::question::Locate;

use super::{QUESTIONS_AT_ONCE, Recovery};
use crate::context::ASK_TIMEOUT;
use crate::failure::CatchUpError;

impl Recovery {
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
