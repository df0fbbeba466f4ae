//! The doubts in the network's copy of the usage file. Once a sector that was given up has ended,
//! nothing else shows a rebuild with an old usage file, or with none, that it was ever there.

use catalogue::SavedStatement;
use daemon::lock;
use metadata::names::Serial;

use super::Recovery;
use crate::failure::Failure;
use crate::statements::read_copy;

impl Recovery {
    /// A copy that cannot be read must not keep the gateway from serving.
    pub(super) async fn take_in_saved_doubts(&self) {
        let take_in = async {
            if let Some(copy) = self.catalogue.saved_statement().await?.filter(|it| it.may_be_news)
            {
                self.take_in_doubts_of(copy).await?;
            }
            Ok::<_, Failure>(())
        };
        if let Err(error) = Box::pin(take_in).await {
            tracing::error!(%error, "cannot read the saved usage, so old doubts may be missing");
        }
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
        let _editing = self.statements.lock().await;
        let last = self.statements.read().await?;
        let mut next = last.clone();
        next.files_doubted_below = next.files_doubted_below.max(saved.files_doubted_below);
        next.doubted_below = next.doubted_below.max(saved.doubted_below);
        for (sector, horizon) in saved.given_up {
            next.given_up.entry(sector).or_insert(horizon);
            lock(&self.waits).given_up_before.insert(sector);
        }
        if next != last {
            self.catalogue.doubt_files_below(next.files_doubted_below).await?;
            self.catalogue.doubt_entries_below(next.doubted_below).await?;
            self.statements.write(next).await?;
        }
        *lock(&self.saved_doubt) = Some((copy.version, saved.files_doubted_below));
        Ok(saved.files_doubted_below)
    }
}
