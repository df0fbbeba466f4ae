//! Saving the parts of a large upload while the rest are still arriving.
//!
//! Each such part is a write of its own, under a name that no request can spell. So it is saved
//! exactly once, whichever gateway dies, and then it leaves the spool. The completion takes over its
//! pieces as a copy would, and is charged the file's whole price. If the upload is abandoned, the
//! gateway has paid for the part's one term, and never renews it. The catalogue bounds that loss.

use std::sync::Arc;
use std::time::Duration;

use archive::Draft;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use metadata::names::Name;
use metadata::{Kind, PartId};
use protocol::Claim;
use tenants::Authority;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::spool::Staged;
use super::{Content, Write, Writes};
use crate::failure::Failure;

/// While the network is behind, a part's answer is held back as if it had come at this rate, in
/// bytes a second. Stock clients slow down for that, whereas a few refusals would end their upload.
const THROTTLED_RATE: f64 = 1e6;
/// Stock clients give up after 60 s of silence.
const MAX_DELAY: Duration = Duration::from_secs(45);
const PARTS_AT_ONCE: usize = 64;

/// It is ready when a part's client may send more.
pub type Throttle = BoxFuture<'static, ()>;

/// A part whose save its tenant can no longer make fail.
enum Sent {
    UnderWay(Draft),
    Saved(Box<Claim>),
}

impl Writes {
    /// Saves a part in the background. If that save fails or the gateway stops, the part stays in the
    /// spool, and the completion saves it.
    pub(super) fn begin_saving_part(self: &Arc<Self>, tenant: &str, part: PartId) -> Throttle {
        let (has_room, room) = oneshot::channel();
        let writes = self.clone();
        let tenant = tenant.to_owned();
        tokio::spawn(async move {
            let _pass = writes.archive.gate().admit_part(&tenant, part.size_bytes).await;
            _ = has_room.send(());
            if let Err(error) = writes.save_part(&tenant, part).await {
                tracing::info!(%error, upload = %part.upload, part.number, "a part is not saved yet");
            }
        });
        let delay = Duration::from_secs_f64(part.size_bytes as f64 / THROTTLED_RATE);
        timeout(delay.min(MAX_DELAY), room).map(drop).boxed()
    }

    /// Sees that these parts are saved, and returns their drafts in the same order.
    pub(super) async fn part_drafts(
        self: &Arc<Self>,
        tenant: &str,
        parts: Vec<PartId>,
    ) -> Result<Vec<Draft>, Failure> {
        // A tenant can make a save fail, so all must succeed before any is rewritten at our expense.
        let saves = stream::iter(parts.clone()).map(|part| self.sent_part(tenant, part).boxed());
        let sent: Vec<_> = saves.buffered(PARTS_AT_ONCE).try_collect().await?;
        let drafts = stream::iter(parts.into_iter().zip(sent)).map(|(part, sent)| match sent {
            Sent::UnderWay(mut draft) => {
                async move { Ok(draft.await_end().await.map(|()| draft)?) }.boxed()
            }
            Sent::Saved(claim) => self.part_draft(tenant, part, *claim).boxed(),
        });
        drafts.buffered(PARTS_AT_ONCE).try_collect().await
    }

    async fn sent_part(self: &Arc<Self>, tenant: &str, part: PartId) -> Result<Sent, Failure> {
        tokio::select! {
            biased;
            draft = self.parts_under_way.draft_of(part) => Ok(Sent::UnderWay(draft)),
            claim = self.saved_part(tenant, part) => Ok(Sent::Saved(claim?.into())),
        }
    }

    pub(super) async fn saved_part(
        self: &Arc<Self>,
        tenant: &str,
        part: PartId,
    ) -> Result<Claim, Failure> {
        if let Some(claim) = self.catalogue.saved_part(part).await? {
            return Ok(claim);
        }
        self.save_part(tenant, part).await?;
        self.catalogue.saved_part(part).await?.ok_or(Failure::NoSuchUpload)
    }

    async fn part_draft(&self, tenant: &str, part: PartId, claim: Claim) -> Result<Draft, Failure> {
        let mut writer = self.archive.bulk_writer(tenant, part.size_bytes);
        if self.spool.has_part(part, &self.catalogue).await? && !self.is_part_sound(part).await? {
            let mut spooled = [Staged::of_part(part)];
            let _pins = self.spool.pin(&mut spooled, &self.catalogue).await?;
            let [body] = spooled;
            body.copy_to(&mut writer).await?;
            return Ok(writer.finish()?);
        }
        let receipt = self.catalogue.receipt_unless_ended(claim).await?.ok_or(Failure::Damaged)?;
        if let Some(draft) = self.draft_if_fresh(&receipt) {
            return Ok(draft);
        }
        if let Some(draft) = self.reusable(&receipt).await.and_then(|(_, mut drafts)| drafts.pop())
        {
            return Ok(draft);
        }
        // The part is not being proved, or its sectors would not last the file's term.
        match self.rewrite(&receipt, writer).await {
            // Nodes that are away look like nodes that have lost it, so the client is told both ways out.
            Err(Failure::Network(_)) if self.is_shown_lost(&receipt).await => {
                Err(Failure::PartUnavailable)
            }
            rewritten => rewritten,
        }
    }

    /// Whether a part is saved, and the network can still give it back.
    async fn is_part_sound(&self, part: PartId) -> Result<bool, Failure> {
        let Some(claim) = self.catalogue.saved_part(part).await? else { return Ok(false) };
        match self.catalogue.receipt_unless_ended(claim).await? {
            Some(receipt) => self.is_sound(&receipt).await,
            None => Ok(false),
        }
    }

    /// It joins a save of the same part that is under way. The future is boxed, since a completion
    /// is itself a write.
    fn save_part(
        self: &Arc<Self>,
        tenant: &str,
        part: PartId,
    ) -> BoxFuture<'static, Result<(), Failure>> {
        let writes = self.clone();
        let write = Write {
            content: Content::Staged(vec![Staged::of_part(part)]),
            ..Write::bare(Name::of_part(tenant, &part), Kind::Part(part))
        };
        Box::pin(async move {
            let outcome = writes.write(write, &Authority::default()).await?.outcome().await;
            let saved =
                outcome.ok_or_else(|| Failure::Network("the gateway is stopping".into()))??;
            // If the network has lost what was saved before, the completion needs this copy.
            if saved.is_some() || writes.is_part_sound(part).await.unwrap_or(false) {
                writes.spool.remove_saved(part, &writes.catalogue).await?;
            }
            Ok(())
        })
    }
}
