//! A file that is sent again after it was saved, because its answer was lost on the way, or with
//! the gateway. That is a write of its own, with its own receipt, but it is priced as a copy.

use std::time::Duration;

use archive::Draft;
use catalogue::{Premises, Version, fingerprint_of};
use client::health::{Footprint, HealthChecker, HealthError};
use futures::{Stream, TryStreamExt};
use metadata::names::{Name, Serial};
use metadata::{PartId, now_ms};
use protocol::Receipt;
use tenants::Authority;
use tokio::time::timeout;

use super::Writes;
use super::spool::Staged;
use crate::failure::Failure;

/// A saved version, and its pieces for a new one to share.
type Shared = (Serial, Vec<Draft>);

/// Longer than any stock client goes on trying. Later, a lab may mean to have fresh replicas.
const RECENT_MS: i64 = 3600 * 1000;
/// How long the check of a saved file may wait for the ledger, or for a node's first bytes.
const CHECK_TIMEOUT: Duration = Duration::from_secs(8);
/// The slowest that its bytes may then be read back, in bytes a second. Hundreds of uploads may share
/// a slow link, and sending one again would take three times its bytes.
const SLOW_READ_RATE: f64 = 16e3;

impl Writes {
    /// A saved file's pieces, for a new version to share, unless the ledger shows that they are not
    /// kept. This is the test by which `put` decides to send a file again. If the whole network
    /// lacks proofs, new pieces would be no better, and a retry must not be charged twice.
    pub(super) async fn reusable(&self, receipt: &Receipt) -> Option<Shared> {
        if self.has_given_up_any_of(receipt) {
            return None;
        }
        let version = Serial(receipt.claim.entry.label.version.cast_signed());
        let shared = (version, self.archive.reuse(receipt).await?);
        (!self.is_shown_lost(receipt).await).then_some(shared)
    }

    pub(super) fn has_given_up_any_of(&self, receipt: &Receipt) -> bool {
        receipt.claim.pieces.iter().any(|piece| self.recovery.is_given_up(piece.place.sector))
    }

    /// Whether the ledger shows that some piece of a saved file is not kept.
    pub(super) async fn is_shown_lost(&self, receipt: &Receipt) -> bool {
        let health = HealthChecker::new(self.archive.reader().clone(), CHECK_TIMEOUT);
        let is_kept = Box::pin(health.is_kept(&Footprint::of(receipt))).await;
        matches!(is_kept, Ok(false) | Err(HealthError::Unlisted(_)))
    }

    /// The pieces that a resent file can share. If there are none, `premises` notes what was seen.
    pub(super) async fn first_sending(
        &self,
        newest: Option<Version>,
        bodies: &[Staged],
        premises: &mut Premises,
    ) -> Option<Shared> {
        let seen = newest.as_ref().map(|it| it.id).unwrap_or_default();
        let drafts = self.saved_already(newest, bodies).await;
        if drafts.is_none() {
            premises.new_bytes = Some((seen, bodies.iter().map(|body| body.blake3).collect()));
        }
        drafts
    }

    /// The pieces of the key's newest version, if they are these very bytes, newly saved. They are
    /// read back first: a lab that sends a file again because it cannot read it must get new ones.
    async fn saved_already(&self, newest: Option<Version>, bodies: &[Staged]) -> Option<Shared> {
        let newest = newest.filter(|it| self.is_recent(it))?;
        let saved = newest.claim.entry.parts().iter().map(|part| part.checksum);
        if !saved.eq(bodies.iter().map(|body| body.blake3)) {
            return None;
        }
        let receipt = self.catalogue.receipt(newest.claim).await.ok()?;
        let drafts = self.reusable(&receipt).await?;
        self.can_read(&receipt).await.then_some(drafts)
    }

    /// The key's newest version, if the write with this fingerprint made it and the network no longer
    /// keeps it. A write-only key's retry must then save it again.
    pub(super) async fn lost_first_sending(
        &self,
        name: &Name,
        fingerprint: Option<blake3::Hash>,
    ) -> Result<Option<Serial>, Failure> {
        let Some(newest) = self.catalogue.version(name, None).await? else { return Ok(None) };
        if Some(fingerprint_of(&newest.claim)?) != fingerprint {
            return Ok(None);
        }
        let receipt = self.catalogue.receipt(newest.claim).await?;
        if !self.is_kept(&receipt).await? {
            return Ok(Some(newest.id));
        }
        // Its nodes may only be stalled. If they have lost it, the ledger will soon show that.
        let unsure = || Failure::Network("this file's nodes do not answer now; try again".into());
        self.can_read(&receipt).await.then_some(None).ok_or_else(unsure)
    }

    /// Whether the ledger has a saved file, and its nodes can give it back.
    pub(super) async fn is_sound(&self, receipt: &Receipt) -> Result<bool, Failure> {
        Ok(self.is_kept(receipt).await? && self.can_read(receipt).await)
    }

    async fn is_kept(&self, receipt: &Receipt) -> Result<bool, Failure> {
        let health = HealthChecker::new(self.archive.reader().clone(), CHECK_TIMEOUT);
        match Box::pin(health.is_kept(&Footprint::of(receipt))).await {
            Ok(true) | Err(HealthError::NotProving(_)) => Ok(true),
            Ok(false) | Err(HealthError::Unlisted(_)) => Ok(false),
            Err(unknown) => Err(Failure::Network(unknown.to_string())),
        }
    }

    async fn can_read(&self, receipt: &Receipt) -> bool {
        let size_bytes = receipt.claim.entry.size_bytes();
        let bytes = self.archive.reader().read(&receipt.claim, 0..size_bytes);
        all_arrives(Box::pin(bytes), size_bytes).await
    }

    /// Whether the key's newest version has this very part. It then waits in the spool, since the
    /// whole file may turn out to be saved already.
    pub(super) async fn seems_resent(&self, name: &Name, part: &PartId) -> bool {
        let Some(newest) = self.recent_version(name).await else { return false };
        // Whether the part is charged now would tell a write-only key that it has guessed right.
        let plan = self.catalogue.upload(name, part.upload).await.ok().flatten();
        if plan.is_none_or(|plan| plan.depositor.is_some()) {
            return false;
        }
        // The numbers of an upload's parts can have gaps, which a saved file does not record.
        let mut saved = newest.claim.entry.parts().iter().take(part.number as usize);
        saved.any(|saved| saved.checksum == part.blake3)
    }

    /// Whether so many bytes could be of a file that is sent again, and so cost no more than a copy.
    /// Its turn decides that. The answer must not tell a write-only key of another's file.
    pub(super) async fn may_be_resent(
        &self,
        name: &Name,
        size_bytes: u64,
        authority: &Authority,
    ) -> Result<bool, Failure> {
        let Some(newest) = self.catalogue.version(name, None).await? else { return Ok(false) };
        Ok(newest.file().is_some_and(|file| {
            size_bytes <= file.size_bytes
                && match authority.depositor() {
                    // It may repeat its own write at any time.
                    Some(key) => file.depositor.as_deref() == Some(key),
                    None => self.is_recent(&newest),
                }
        }))
    }

    async fn recent_version(&self, name: &Name) -> Option<Version> {
        self.catalogue.version(name, None).await.ok()?.filter(|it| self.is_recent(it))
    }

    /// A file's date is when its upload began, so a long one's age must come from its rent.
    fn is_recent(&self, version: &Version) -> bool {
        let age = version.metadata.rent.map(|rent| self.accounts.time_since_saving(rent));
        now_ms() - version.metadata.modified_ms < RECENT_MS
            || age.is_some_and(|age| age.as_millis() <= RECENT_MS as u128)
    }
}

/// Whether a read begins at once, and ends well in the time that a slow link needs.
async fn all_arrives<T, E>(
    mut bytes: impl Stream<Item = Result<T, E>> + Unpin,
    size_bytes: u64,
) -> bool {
    match timeout(CHECK_TIMEOUT, bytes.try_next()).await {
        Ok(Ok(Some(_))) => {}
        Ok(Ok(None)) => return true,
        _ => return false,
    }
    let allowed = CHECK_TIMEOUT + Duration::from_secs_f64(size_bytes as f64 / SLOW_READ_RATE);
    matches!(timeout(allowed, bytes.try_for_each(async |_| Ok(()))).await, Ok(Ok(())))
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use tokio::time::sleep;

    use super::*;

    /// A read of 100 MB, whose slices come after these pauses.
    async fn arrives_after(pauses_s: &[u64]) -> bool {
        let slices = stream::iter(pauses_s).then(async |&pause_s| {
            sleep(Duration::from_secs(pause_s)).await;
            Ok::<_, ()>(())
        });
        all_arrives(Box::pin(slices), 100_000_000).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_saved_file_may_be_read_back_over_a_slow_link_but_not_for_ever() {
        assert!(arrives_after(&[1, 20, 20, 20]).await);
        assert!(!arrives_after(&[9]).await);
        assert!(!arrives_after(&[1, 7000]).await);
    }
}
