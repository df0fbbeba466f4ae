//! The doubts in the network's copy of the usage file. Once a sector that was given up has ended,
//! nothing else shows a rebuild with an old usage file, or with none, that it was ever there.
//!
//! So a gateway opens only once such a copy is saved, and a copy that cannot be read stays a gap.

use catalogue::{SavedStatement, Statement};
use daemon::lock;
use metadata::names::Serial;

use super::Recovery;
use crate::failure::{Failure, Interrupted};
use crate::statements::read_copy;

const UNSAVED: &str = "a sector was given up, and the gateway must save a record of that before it \
                       answers. That needs live nodes of three operators, with room, and credit for \
                       the gateway's key. Meanwhile a gateway with `read_only = true` serves reads";

impl Recovery {
    /// Returns once the network has a copy with every doubt of files. `save` is the job that saves one.
    pub(super) async fn until_doubts_are_saved(&self, save: impl AsyncFn() -> Result<(), Failure>) {
        while let Err(error) = Box::pin(self.save_doubts(&save)).await {
            tracing::error!(%error, "{UNSAVED}");
            tokio::time::sleep(self.retry_pause()).await;
        }
    }

    async fn save_doubts(
        &self,
        save: impl AsyncFn() -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        if !self.catalogue.predates_a_loss(Serial::default()) || !self.has_unsaved_doubts().await? {
            return Ok(());
        }
        self.obstacles.set_other(Some(UNSAVED.into()));
        self.leadership.lead_while_closed(true);
        self.leadership.open_sectors_early().await?;
        save().await
    }

    /// Whether a new copy must be saved, because files are in doubt and the last may not say so.
    pub(crate) async fn has_unsaved_doubts(&self) -> Result<bool, Failure> {
        let ours = self.catalogue.with_doubts(self.statements.read().await?).await?;
        let has_doubts = ours.files_doubted_below > Serial::default();
        // If tombstones may have ended, so may a lost sector, and the rebuild may have missed the copy.
        if !has_doubts && ours.doubted_before.0 == 0 {
            return Ok(false);
        }
        let Some(copy) = self.catalogue.saved_statement().await? else { return Ok(has_doubts) };
        let saved = Box::pin(self.take_in_doubts_of(copy)).await;
        Ok(saved.map_or(has_doubts, |saved| saved < ours.files_doubted_below))
    }

    /// Gives the serial below which the copy doubts files. Each copy is read only once.
    async fn take_in_doubts_of(&self, copy: SavedStatement) -> Result<Serial, Failure> {
        let known = *lock(&self.saved_doubt);
        if let Some((_, below)) = known.filter(|(version, _)| *version == copy.version) {
            return Ok(below);
        }
        let saved = read_copy(&self.catalogue, self.archive.reader(), &copy).await?;
        let saved = saved.unwrap_or_default();
        self.take_in(&saved).await.map_err(|error| Failure::Gateway(error.to_string()))?;
        *lock(&self.saved_doubt) = Some((copy.version, saved.files_doubted_below));
        Ok(saved.files_doubted_below)
    }

    /// Adds a copy's doubts to those of the usage file and of the catalogue.
    pub(super) async fn take_in(&self, saved: &Statement) -> Result<(), Interrupted> {
        let _editing = self.statements.lock().await;
        let last = self.statements.read().await?;
        let mut next = last.clone();
        next.files_doubted_below = next.files_doubted_below.max(saved.files_doubted_below);
        next.doubted_below = next.doubted_below.max(saved.doubted_below);
        next.lost_sectors.extend(&saved.lost_sectors);
        self.catalogue.doubt_files_below(next.files_doubted_below).await?;
        self.catalogue.doubt_entries_below(next.doubted_below).await?;
        if next != last {
            self.statements.write(next).await?;
        }
        Ok(())
    }
}
