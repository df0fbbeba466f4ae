//! Batches that were sent to more than one lane. An entry names a batch only by its hash, so a rebuild
//! finds a file for as long as any lane that kept each of its batches lasts.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use proof::DataRoot;
use protocol::{Certified, LaneId, Place, Saved, SeatInfo, SectorInfo};

use super::survey::{FoundBatch, Survey};
use super::{Archive, Floors, RecoverError};

/// A batch's hash, and one of several lanes that may have kept it.
pub type Duplicate = (DataRoot, LaneId);

pub(crate) type NoteDuplicates =
    Box<dyn Fn(Vec<Duplicate>) -> BoxFuture<'static, ()> + Send + Sync>;

/// How likely the ledger makes it that a segment can be read, from worst to best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Soundness {
    /// No replica has it.
    Lost,
    /// All those that have it failed their latest challenge.
    Failing,
    /// One that has it passed.
    Passing,
}

impl Soundness {
    /// That of one of a sector's segments.
    pub fn of(sector: &SectorInfo, segment: u32) -> Self {
        let has_it =
            |it: &&SeatInfo| !it.unreadable.contains(segment) && !it.placeholders.contains(segment);
        match sector.holders().filter(has_it).map(|holder| holder.passing).max() {
            None => Self::Lost,
            Some(false) => Self::Failing,
            Some(true) => Self::Passing,
        }
    }
}

impl Archive {
    /// From now on a batch goes to a further lane only once `note` has finished.
    pub fn note_duplicates<F: Future<Output = ()> + Send + 'static>(
        &self,
        note: impl Fn(Vec<Duplicate>) -> F + Send + Sync + 'static,
    ) {
        _ = self.0.driver.note_duplicates.set(Box::new(move |them| note(them).boxed()));
    }

    /// Waits until no batch that has been sent so far can go to a further lane.
    pub async fn until_duplicates_are_noted(&self) {
        for batch in self.0.driver.batches_in_flight() {
            batch.outcome.wait().await;
        }
    }

    /// Its place and certificate, if that lane did keep it and the sector has not ended.
    pub async fn certify_duplicate(
        &self,
        (hash, lane): Duplicate,
    ) -> Result<Option<(Place, Certified<Saved>)>, RecoverError> {
        let survey = Survey::new(self.clone(), &[], Floors::default());
        let segment = survey.look_at(lane.sector).await?.into_iter().nth(lane.segment as usize);
        let Some(segment) = segment else { return Ok(None) };
        let batches = survey.batches_in(&segment).await?;
        let Some(&batch) = batches.iter().find(|batch| batch.hash == hash) else { return Ok(None) };
        let (place, certificate) = survey.certify(&FoundBatch { segment, batch }).await?;
        Ok(Some((place, Arc::unwrap_or_clone(certificate))))
    }
}
