//! `rm`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::s3::{Listed, S3, S3Error};
use futures::{StreamExt, stream};
use serde_json::json;

use super::Place;
use super::drawer::{Drawer, DrawerOption, Kept, Own};
use super::progress::Progress;
use super::receipt::fetch_checked;
use super::retry::despite_refusals;
use crate::options::{Endpoint, Trust, check_complete};
use crate::output::{Output, note};

/// Each waits for a receipt, and those that wait together share a batch.
const DELETIONS_AT_ONCE: usize = 128;

#[derive(Args)]
pub(crate) struct Remove {
    /// A file, or with -r a folder.
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    place: Place,
    /// Delete all that is in the folder of this name. A file of that name stays, as does a bucket.
    // It deletes a folder in one command. No reason for the default is recorded, but without it a
    // slip deletes one file at most. Use it when the whole folder is to go. The gain was not
    // measured. No journal entry discusses it.
    #[arg(long, short)]
    recursive: bool,
    #[command(flatten)]
    endpoint: Endpoint,
    #[command(flatten)]
    trust: Trust,
    #[command(flatten)]
    drawer: DrawerOption,
}

impl Remove {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let (place, s3) = (&self.place, self.endpoint.connect()?);
        // Audits must be able to tell the lab's own deletions from anyone else's.
        let mut drawer = self.trust.key().ok().map(|it| self.drawer.open(it)).transpose()?;
        // An upload goes on even if its `put` was interrupted, and would bring its file in afterwards.
        let settled = s3.awaiting_writes();
        // The gateway waits for every write under the prefix, and `run-17` is no concern of `run-1/`.
        let wanted = if self.recursive { &place.join("") } else { place };
        let all = despite_refusals(async || match wanted.everything(&settled).await? {
            // There may be a file of that name, which the error should say.
            none if none.is_empty() && wanted != place => place.everything(&s3).await,
            all => Ok(all),
        });
        let mut files = place.require_some(all.await.with_context(|| place.to_string())?)?;
        let is_in_folder = |file: &Listed| place.is_folder() || file.key != place.key;
        files.retain(|file| is_in_folder(file) == self.recursive);
        match self.recursive {
            true => ensure!(!files.is_empty(), "{place} is a file: leave out -r to delete it"),
            false => {
                ensure!(
                    !files.is_empty(),
                    "{place} is a folder: pass -r to delete all that is in it"
                )
            }
        }
        let own = match &mut drawer {
            Some(drawer) => self.own_receipts(drawer, &s3, &files).await?.despite_damage(),
            None => BTreeMap::new(),
        };
        let progress = Progress::new(files.iter().map(|file| file.size_bytes.unwrap_or_default()));
        let deletions = stream::iter(&files).map(async |listed| {
            let _share = progress.share(listed.size_bytes.unwrap_or_default());
            let file = place.with_key(listed.key.clone());
            let kept = drawer.as_ref().zip(own.get(&file.key));
            let deleted = despite_refusals(async || delete(&s3, &file, kept).await).await;
            deleted.with_context(|| file.to_string())??;
            progress.aside(|| {
                out.show(json!({ "url": file.to_string() }), format_args!("deleted {file}"))
            })
        });
        let outcome = progress.follow(deletions.buffer_unordered(DELETIONS_AT_ONCE)).await;
        outcome.and(drawer.as_ref().map_or(Ok(()), Drawer::sync))?;
        if drawer.is_none() {
            note(
                "warning: with no network named, this is not recorded: `audit --accept-deletions`",
            );
        }
        note("deleting destroys nothing: old versions and receipts can still be read");
        if self.recursive {
            check_complete(&s3).context("the folder may have more files than were deleted")?;
        }
        Ok(())
    }

    /// A new access key learns whose it is only from a receipt, and that decides which of the lab's
    /// receipts for a name is meant. In doubt, a deletion is recorded for this key alone.
    async fn own_receipts(&self, drawer: &mut Drawer, s3: &S3, files: &[Listed]) -> Result<Kept> {
        let checker = self.trust.checker()?;
        let kept = drawer.own(&self.place, &checker);
        let is_in_doubt = |file: &&Listed| kept.files.get(&file.key).is_some_and(|it| !it.is_sure);
        for file in files.iter().filter(is_in_doubt) {
            let file = self.place.with_key(file.key.clone());
            if let Ok(shown) = fetch_checked(s3, &file, &checker).await {
                drawer.note_tenant(&shown)?;
                *drawer = self.drawer.open(self.trust.key()?)?;
                return Ok(drawer.own(&self.place, &checker));
            }
        }
        Ok(kept)
    }
}

/// Makes one attempt, and keeps the lab's record of it. The inner error is from that record.
async fn delete(
    s3: &S3,
    file: &Place,
    kept: Option<(&Drawer, &Own)>,
) -> Result<Result<()>, S3Error> {
    let Some((drawer, own)) = kept else { return s3.delete(&file.bucket, &file.key).await.map(Ok) };
    if let Err(error) = drawer.note_attempt(own).await {
        return Ok(Err(error));
    }
    let error = match s3.delete(&file.bucket, &file.key).await {
        Ok(()) => return Ok(drawer.note_deletion(own)),
        Err(error) => error,
    };
    // After any other failure, the file may be deleted or not.
    let did_nothing = error.is_refusal()
        || matches!(error, S3Error::Answered { status: ..500, .. } | S3Error::Name(_));
    if did_nothing && let Err(error) = drawer.forget_attempt(own) {
        return Ok(Err(error));
    }
    Err(error)
}
