//! Certifying a masked batch that a lane has kept, when 2f+1 verifiers give no shares for it.
//!
//! It may have failed its first challenge, or a lab may hold its receipt although some signers are
//! gone. The ledger certifies it once it is sealed, but that needs all three nodes.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use protocol::{LaneId, Place, PlacedBatch};
use tokio::time::{sleep, timeout};

use super::RecoverError;
use super::batch::Ciphertext;
use super::survey::{Certification, FoundBatch, Survey};

/// Verifiers that have shares give them in one round trip.
const SHARES_PATIENCE: Duration = Duration::from_secs(1);
/// A second copy is paid for, so the nodes' certificates get this much longer.
const NODES_PATIENCE: Duration = Duration::from_secs(3);
/// After this the batch is left for the next attempt, so that it holds up no other sector.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(15);

impl Survey {
    /// Runs beside the question to the verifiers, whose answer ends it.
    pub(crate) async fn certify_without_shares(
        &self,
        found: &FoundBatch,
    ) -> Result<Certification, RecoverError> {
        // The rest of its lane is likely to be the same, and may be hundreds of batches.
        if !found.segment.lacks_shares().initialized() {
            sleep(SHARES_PATIENCE).await;
        }
        let certify = async {
            let asked = timeout(NODES_PATIENCE, self.certified_by_holders(&found.segment));
            found.segment.lacks_shares().get_or_init(|| async { _ = asked.await }).await;
            match found.certificate_of_a_holder() {
                Some(certification) => Ok(certification),
                None => self.save_again(found).await,
            }
        };
        tokio::select! {
            outcome = timeout(ATTEMPT_TIMEOUT, certify) => {
                outcome.unwrap_or_else(|_| Err(self.why_uncertified(found)))
            }
            never = self.hurry(found) => match never {},
        }
    }

    /// For a stranded batch with no certificate. Its segment stays unread and is tried again and again,
    /// so the copy is remembered beyond this survey.
    pub(crate) async fn certify_a_copy(
        &self,
        found: &FoundBatch,
    ) -> Result<Certification, RecoverError> {
        let (copies, hash) = (&self.archive.0.copies_of_stranded, found.batch.hash);
        if let Some(copy) = daemon::lock(copies).get(&hash) {
            return Ok(copy.clone());
        }
        let saved = timeout(ATTEMPT_TIMEOUT, self.save_again(found)).await;
        let copy = saved.unwrap_or_else(|_| Err(self.why_uncertified(found)))?;
        daemon::lock(copies).insert(hash, copy.clone());
        Ok(copy)
    }

    fn why_uncertified(&self, found: &FoundBatch) -> RecoverError {
        let (sector, _) = found.segment.position();
        // A batch is sent again only once all of it has been read.
        match daemon::lock(&self.saved_again).get(&found.batch.hash) {
            Some(sent) if sent.initialized() => RecoverError::IntactButUncertified(sector),
            _ => RecoverError::Uncertified(sector),
        }
    }

    async fn hurry(&self, found: &FoundBatch) -> Infallible {
        let (sector, segment) = found.segment.position();
        _ = self.archive.hurry_seal(sector, segment + 1).await;
        pending().await
    }

    /// Entries name a batch only by its hash, so a copy in a fresh lane serves them as well. If there
    /// can be none, the seal is all that is left to wait for.
    async fn save_again(&self, found: &FoundBatch) -> Result<Certification, RecoverError> {
        let Some(open_sectors) = &self.open_sectors else { return pending().await };
        let ((sector, segment), hash) = (found.segment.position(), found.batch.hash);
        let send = || async {
            let read = self.archive.0.reader.chunks(&found.span(found.chunks())).await?;
            tracing::info!(%sector, segment, "saving again a batch that was kept without a receipt");
            open_sectors();
            let batch = Ciphertext::read_back(read.bytes, hash);
            Ok::<_, RecoverError>(self.archive.0.driver.add_kept(batch, LaneId { sector, segment }))
        };
        let sent = daemon::lock(&self.saved_again).entry(hash).or_default().clone();
        match sent.get_or_try_init(send).await?.outcome.wait().await {
            Ok(saved) => Ok((saved.place.clone(), saved.certificate.clone())),
            Err(_) => pending().await,
        }
    }
}

impl FoundBatch {
    /// Its certificate, if its segment's holders have been asked, and had one.
    pub(crate) fn certificate_of_a_holder(&self) -> Option<Certification> {
        let (sector, segment) = self.segment.position();
        let certificate = self.segment.held_certificates()?.get(&self.batch)?.clone();
        let place = Place::of_batch(sector, PlacedBatch { segment, batch: self.batch });
        Some((place, Arc::new(certificate)))
    }
}
