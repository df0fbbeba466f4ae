//! Multipart uploads. A part is acknowledged once it is synced to the shared spool. The network sees
//! the parts of a small upload only at its completion, and [most others](super::early_parts) at once.

use std::sync::Arc;

use catalogue::{Added, Part, Plan, UploadNote};
use metadata::names::{Name, Serial};
use metadata::{Kind, PartId, is_early};
use protocol::SectorId;
use tenants::Authority;

use super::spool::{Sender, Staged, Staging};
use super::{Throttle, Write, Writes};
use crate::failure::Failure;

const MAX_UPLOADS_PER_TENANT: u64 = 10_000;
/// A tenant may abort this many uploads more than all its credit would ever have bought empty files.
const SPARE_ABORTS: u64 = 8;
const UPLOAD_LIFE_MS: i64 = 7 * 24 * 3600 * 1000;

impl Writes {
    pub async fn begin_upload(
        &self,
        name: Name,
        plan: Plan,
        authority: &Authority,
    ) -> Result<Serial, Failure> {
        self.check_level()?;
        let (uploads, _) = self.catalogue.unfinished(name.bucket.tenant.clone()).await?;
        if uploads >= authority.share_of(MAX_UPLOADS_PER_TENANT) {
            return Err(Failure::NoRoom);
        }
        // Any upload may end in an abort, which takes an entry at our expense.
        let aborts = self.catalogue.aborts(name.bucket.tenant.clone()).await?;
        let credit = self.roster.now()?.credit_of(&name.bucket.tenant);
        let allowed = credit.0.checked_div(self.accounts.file_price(0).0).unwrap_or(u64::MAX);
        if aborts + uploads >= allowed.saturating_add(SPARE_ABORTS) {
            return Err(Failure::TooLittleCredit);
        }
        let upload = self.catalogue.add_upload(name, plan).await?;
        self.keep_notes(upload).await.map(|()| upload)
    }

    async fn keep_notes(&self, upload: Serial) -> Result<(), Failure> {
        self.upload_notes.keep(upload, self.catalogue.upload_notes(upload).await?).await;
        Ok(())
    }

    pub(super) async fn remove_upload(&self, upload: Serial) {
        self.upload_notes.remove_upload(upload).await;
        self.spool.remove_upload(upload).await;
    }

    /// For a new upload's plan: none of its parts will be in a sector before this.
    pub fn floor(&self) -> SectorId {
        self.recovery.floor()
    }

    /// Makes room for a part, unless it is plain already that the tenant cannot pay for its upload.
    pub async fn stage_part(
        &self,
        name: &Name,
        (upload, number): (Serial, i32),
        size_bytes: u64,
        authority: &Authority,
    ) -> Result<Staging, Failure> {
        let tenant = &name.bucket.tenant;
        let other_bytes = self.catalogue.size_of_other_parts(upload, number).await?;
        let total_bytes = other_bytes.saturating_add(size_bytes);
        if !self.accounts.can_pay(tenant, total_bytes).await?
            && !self.may_be_resent(name, total_bytes, authority).await?
        {
            return Err(Failure::TooLittleCredit);
        }
        let (_, kept_bytes) = self.catalogue.unfinished(tenant.clone()).await?;
        self.spool.stage_part(Sender { tenant, authority }, size_bytes, kept_bytes).await
    }

    /// It goes on if its client hangs up, or it would leave files in the spool that nothing counts.
    pub async fn add_part(
        self: &Arc<Self>,
        name: &Name,
        (upload, number): (Serial, i32),
        part: Part,
        body: Staged,
        authority: &Authority,
    ) -> Result<Option<Throttle>, Failure> {
        let place = self.in_flight.place_for(&name.bucket.tenant, authority)?;
        let (writes, name, id) = (self.clone(), name.clone(), part.id(upload, number));
        let adding = tokio::spawn(async move {
            if !writes.keep_part(id, part, body).await? {
                return Ok(None);
            }
            drop(place);
            let is_saved = async || matches!(writes.catalogue.saved_part(id).await, Ok(Some(_)));
            if is_early(&id) && (!writes.seems_resent(&name, &id).await || is_saved().await) {
                return Ok(Some(writes.begin_saving_part(&name.bucket.tenant, id)));
            }
            Ok(None)
        });
        // The task ends early only if the gateway does, and then nothing may be said of the part.
        let Ok(outcome) = adding.await else { return std::future::pending().await };
        outcome
    }

    /// The file is durable before the catalogue names it. Says whether this sending was needed.
    async fn keep_part(&self, id: PartId, part: Part, body: Staged) -> Result<bool, Failure> {
        let (file, _room) = self.spool.keep(body, id).await?;
        match self.catalogue.add_part(part.clone(), file).await? {
            Added::Done { replaced, modified_ms } => {
                let part = Box::new(Part { modified_ms, ..part });
                let note = UploadNote::Part { number: id.number, sending: file.sending, part };
                self.upload_notes.keep(id.upload, vec![note]).await;
                if let Some(replaced) = replaced {
                    self.upload_notes.remove_part(replaced).await;
                    self.spool.remove_part(replaced).await;
                }
            }
            Added::Needless => {
                self.spool.remove_part(file).await;
                return Ok(false);
            }
            Added::BeingCompleted => {
                self.spool.remove_part(file).await;
                return Err(Failure::BeingCompleted);
            }
            Added::NoSuchUpload => {
                self.remove_upload(id.upload).await;
                return Err(Failure::NoSuchUpload);
            }
        }
        Ok(true)
    }

    pub fn part_body(&self, upload: Serial, number: i32, part: &Part) -> Staged {
        let id = part.id(upload, number);
        let mut body = Staged::of_part(id);
        body.early_part = Some(id).filter(is_early);
        body
    }

    /// An abort is saved on the network, so that no old disk can undo it. It takes its turn as a
    /// completion does, so exactly one of the two wins.
    pub async fn abort_upload(
        self: &Arc<Self>,
        tenant: &str,
        upload: Serial,
        authority: &Authority,
    ) -> Result<(), Failure> {
        let write = Write::bare(Name::of_abort(tenant, upload), Kind::Abort(upload));
        match self.write(write, authority).await?.outcome().await {
            Some(Err(Failure::Contended)) => Err(Failure::BeingCompleted),
            Some(outcome) => outcome.map(drop),
            // The gateway is stopping, and nothing may be said.
            None => std::future::pending().await,
        }
    }

    /// Ends uploads that were abandoned, removes the parts that a crash left without one, and writes
    /// the notes that a crash or an earlier release did not.
    pub(crate) async fn sweep_uploads(&self) -> Result<(), Failure> {
        let now = self.accounts.passed_time().await?;
        // Folders are listed first, so that a new upload is never taken for one that is over.
        let folders = [self.spool.uploads(now).await?, self.upload_notes.uploads().await?].concat();
        let live = self.catalogue.expire_uploads(now.0.cast_signed() - UPLOAD_LIFE_MS).await?;
        for upload in folders.into_iter().filter(|upload| live.binary_search(upload).is_err()) {
            self.remove_upload(upload).await;
        }
        for upload in live {
            self.keep_notes(upload).await?;
        }
        Ok(self.catalogue.forget_saved_parts().await?)
    }

    pub async fn note_basis(&self, upload: Serial, version: Serial) -> Result<(), Failure> {
        self.catalogue.note_basis(upload, version).await?;
        self.upload_notes.keep(upload, vec![UploadNote::Basis(version)]).await;
        Ok(())
    }
}
