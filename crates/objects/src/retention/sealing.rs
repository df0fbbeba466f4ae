//! Getting a sealed receipt for a file whose sector cannot give one.
//!
//! A certificate covers a sector's first segments, and stops at a replica's first placeholder. So a
//! file behind a lost segment gets none if one of its nodes was replaced before it had sealed.

use std::sync::Arc;

use metadata::names::Serial;
use protocol::{Claim, Link, Receipt};
use tokio::time::sleep;

use super::Retention;
use crate::expiry::Ends;
use crate::failure::Failure;

const LOOK_INTERVAL_SLOTS: u32 = 15;

impl Retention {
    /// Like [`crate::Reads::sealed_receipt`], but it saves the file again if that is the only way.
    pub async fn sealed_receipt(self: &Arc<Self>, claim: Claim) -> Result<Arc<Receipt>, Failure> {
        tokio::select! {
            sealed = Box::pin(self.reads.sealed_receipt(claim.clone())) => return sealed,
            () = Box::pin(self.until_stuck(&claim)) => {}
        }
        // A save that has begun must be recorded, even if its client hangs up.
        let (this, version) = (self.clone(), Serial(claim.entry.label.version.cast_signed()));
        let moving = tokio::spawn(async move {
            this.moves.get(version.0, Box::pin(this.move_file(version, claim))).await
        });
        let moved = moving.await.map_err(|_| Failure::Busy)??;
        Box::pin(self.reads.sealed_receipt(moved)).await
    }

    async fn until_stuck(&self, claim: &Claim) {
        loop {
            sleep(self.profile.slot() * LOOK_INTERVAL_SLOTS).await;
            let known = Ends::default();
            let pieces = claim.pieces.iter().map(|piece| &piece.place);
            for place in Vec::from_iter(pieces.chain([&claim.record.place])) {
                if let Link::Batch { .. } = place.link
                    && let Ok(Some(sector)) = self.expiry.locate(place.sector, &known).await
                    && sector.sealed_segments <= place.index
                    && sector
                        .seats
                        .iter()
                        .any(|it| it.placeholders.iter().any(|at| at < place.index))
                {
                    return;
                }
            }
        }
    }

    /// Gives the claim that the file then has.
    async fn move_file(&self, version: Serial, stuck: Claim) -> Result<Claim, Failure> {
        let current = self.catalogue.claim(version).await?.ok_or(Failure::NoSuchKey)?;
        if current != stuck {
            return Ok(current);
        }
        let ending = || Failure::Network("the file's term ends before it can be sealed".into());
        self.writes.check_level()?;
        let drafts = self.rewrite_parts(&self.catalogue.receipt(current).await?).await?;
        let old_end = self.lasting_end(&stuck).await?.ok_or_else(ending)?;
        let copy = self.writes.save_and_record(stuck.entry.label, Some(drafts)).await?;
        self.adopt_copy(version, copy.clone(), old_end).await?;
        tracing::info!(%version, "saved a file again whose sector cannot be certified as sealed");
        Ok(copy.claim.clone())
    }
}
