//! A usage file that was written on a fork counts writes that the ledger never had, and lacks others.

use protocol::calls::history::HasBlock;

use super::Recovery;
use crate::context::ASK_TIMEOUT;
use crate::failure::CatchUpError;

impl Recovery {
    /// The rebuild then goes on as it does with no usage file, from the copy on the network.
    pub(super) async fn set_aside_usage_of_a_fork(&self) -> Result<(), CatchUpError> {
        let last = self.statements.read().await?;
        if self.catalogue.is_behind(&last).await? && self.is_off_the_log(&last.last_blocks).await? {
            let _editing = self.statements.lock().await;
            let path = self.statements.set_aside().await?;
            tracing::warn!(
                path = %path.display(),
                "the usage file was written on a fork of the ledger, so it has been set aside"
            );
        }
        Ok(())
    }

    async fn is_off_the_log(&self, blocks: &[HasBlock]) -> Result<bool, CatchUpError> {
        let unanswered = match self.network.are_of_a_fork(blocks.to_vec(), ASK_TIMEOUT).await {
            Ok(is_forked) => return Ok(is_forked),
            Err(unanswered) => unanswered,
        };
        // A fork may have run hours ahead. A ledger that still moves after that wait has passed
        // every block of its own that the file names.
        self.until_tick(self.time_of_a_quorum().await?.tick.after(1)).await?;
        let reached = self.network.last_blocks().iter().map(|it| it.height).max();
        let beyond = blocks.iter().filter(|it| reached.is_some_and(|height| it.height > height));
        // Up to f of them may be made up.
        let too_many = self.network.committee().borrow().one_honest();
        if beyond.count() >= too_many { Ok(true) } else { Err(unanswered.into()) }
    }
}
