//! `rm`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::s3::{Listed, S3};
use futures::{StreamExt, TryStreamExt, stream};
use protocol::DeletionId;
use serde_json::json;

use super::Place;
use super::drawer::{DrawerOption, OwnDrawer};
use super::hidden::{hidden_by_attempt, note_hidden};
use super::kept::Own;
use super::progress::Progress;
use super::retry::despite_proxy_errors;
use super::turns::within_open_files;
use crate::options::{Endpoint, Trust};
use crate::output::{Output, note};

/// Each waits for a receipt, and those that wait together share a batch.
const DELETIONS_AT_ONCE: usize = 1024;

#[derive(Args)]
pub struct Remove {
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
    pub async fn run(self, out: Output) -> Result<()> {
        let (place, s3) = (&self.place, self.endpoint.connect()?);
        // Audits must be able to tell the lab's own deletions from anyone else's.
        let drawer = self.trust.key_if_named()?.map(|it| self.drawer.open_own(it)).transpose()?;
        ensure!(
            drawer.is_some() || !self.drawer.is_named(),
            "your receipts and your tenant cannot be checked without the network, so nothing was \
             deleted: pass --network"
        );
        // An upload goes on even if its `put` was interrupted, and would bring its file in afterwards.
        let settled = s3.awaiting_writes();
        // The gateway waits for every write under the prefix, and `run-17` is no concern of `run-1/`.
        let wanted = if self.recursive { &place.join("") } else { place };
        let all = despite_proxy_errors(async || match wanted.everything(&settled).await? {
            // There may be a file of that name, which the error should say.
            none if none.is_empty() && wanted != place => place.everything(&s3).await,
            all => Ok(all),
        });
        let files = all.await.with_context(|| place.to_string())?;
        let mut own = drawer.as_ref().map(|it| it.own(place).despite_damage()).unwrap_or_default();
        if let Some(drawer) = &drawer {
            settle_earlier_attempts(&s3, drawer, &own, &files).await?;
        }
        let mut files = place.require_some(files)?;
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
        let mut tenant = None;
        if let Some(drawer) = &drawer {
            let tenant = &*tenant.insert(drawer.confirm_tenant(&s3, place, &files).await?);
            if !own.values().all(|own| own.is_of(tenant)) {
                own = drawer.own_of(place, Some(tenant)).files;
            }
        }
        let tombstones = RefCell::new(BTreeMap::new());
        let progress = Progress::new(files.iter().map(|file| file.size_bytes.unwrap_or_default()));
        let deletions = stream::iter(&files).map(async |listed| {
            let _share = progress.share(listed.size_bytes.unwrap_or_default());
            let file = place.with_key(listed.key.clone());
            let kept = drawer.as_ref().zip(own.get(&file.key));
            let tombstone = delete(&s3, &file, kept).await.with_context(|| file.to_string())?;
            tombstones.borrow_mut().insert(file.key.clone(), tombstone);
            progress.aside(|| {
                out.show(json!({ "url": file.to_string() }), format_args!("deleted {file}"))
            })
        });
        let at_once = within_open_files(DELETIONS_AT_ONCE);
        let outcome = progress.follow(deletions.buffer_unordered(at_once)).await;
        let mut recorded = Ok(());
        if let (Some(drawer), Some(tenant)) = (&drawer, &tenant) {
            let tombstones = tombstones.take();
            let deleted = Vec::from_iter(tombstones.keys().filter_map(|key| own.get(key)));
            let noted = note_hidden(&s3, drawer, tenant, wanted, tombstones).await;
            recorded = noted.and(drawer.sync());
            // Until now, only the ids could tell a later command that a renewed version is deleted.
            if recorded.is_ok() {
                deleted.into_iter().for_each(Own::forget_attempts);
            }
        }
        outcome.and(recorded)?;
        if drawer.is_none() {
            note(
                "warning: with no network named, this is not recorded: `audit --accept-deletions`",
            );
        }
        note("deleting destroys nothing: old versions and receipts can still be read");
        Ok(())
    }
}

/// Records the deletions that an interrupted `rm` sent and did not see through. Their files are no
/// longer listed, so nothing else here would come to them.
async fn settle_earlier_attempts(
    s3: &S3,
    drawer: &OwnDrawer,
    own: &BTreeMap<String, Own>,
    files: &[Listed],
) -> Result<()> {
    let listed = BTreeSet::from_iter(files.iter().map(|file| &file.key));
    let unlisted = own.iter().filter(|(key, _)| !listed.contains(key));
    let settle = async |(key, own): (&String, &Own)| {
        let settled =
            despite_proxy_errors(async || hidden_by_attempt(own, &drawer.checker, s3).await).await;
        match settled
            .with_context(|| format!("cannot tell whether an earlier `rm` deleted {key}"))?
        {
            Some(hidden) => drawer.note_arrival(own, hidden),
            None => Ok(()),
        }
    };
    let at_once = within_open_files(DELETIONS_AT_ONCE);
    stream::iter(unlisted).map(Ok).try_for_each_concurrent(at_once, settle).await?;
    drawer.sync()
}

/// The deletion's id is on disk before it is sent, so that a later command can learn its outcome.
/// Gives the tombstone's version.
async fn delete(s3: &S3, file: &Place, kept: Option<(&OwnDrawer, &Own)>) -> Result<Option<u64>> {
    let id = match kept {
        Some((drawer, own)) => drawer.note_attempt(own).await?,
        None => DeletionId(rand::random()),
    };
    let tombstone =
        despite_proxy_errors(async || s3.delete_with_id(&file.bucket, &file.key, id).await).await?;
    kept.map_or(Ok(()), |(drawer, own)| drawer.note_answer(own)).map(|()| tombstone)
}
