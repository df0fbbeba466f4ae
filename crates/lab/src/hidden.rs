//! Finding out which version a deletion hid. It need not be that of the lab's last receipt.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result};
use client::Checker;
use client::s3::{S3, S3Error};
use protocol::TenantId;

use super::Place;
use super::drawer::OwnDrawer;
use super::kept::{Own, deletion_id_in};
use super::retry::despite_proxy_errors;
use crate::output::{note, one_line};

/// Records the version that each tombstone hides, or where none is named, the key's latest tombstone.
/// Another command may be about to keep its receipt, and a `renew` may have made it since the listing.
pub(super) async fn note_hidden(
    s3: &S3,
    drawer: &OwnDrawer,
    tenant: &TenantId,
    place: &Place,
    tombstones: BTreeMap<String, Option<u64>>,
) -> Result<()> {
    if tombstones.is_empty() {
        return Ok(());
    }
    let hidden = despite_proxy_errors(async || {
        let (mut hidden, mut tombstones) = (BTreeMap::new(), tombstones.clone());
        // A key's newest version is listed first.
        let found = |key: String, version: u64, is_deletion: bool| {
            let is_past = tombstones.last_key_value().is_some_and(|(last, _)| key > *last);
            match tombstones.get_mut(&key) {
                Some(tombstone) if is_deletion => _ = tombstone.get_or_insert(version),
                Some(Some(tombstone)) if version < *tombstone => {
                    hidden.entry(key).or_insert(version);
                }
                _ => {}
            }
            !is_past && hidden.len() < tombstones.len()
        };
        s3.each_version(&place.bucket, &place.key, found).await.map(|()| hidden)
    });
    let hidden = hidden.await.context("the deletions were made, but not all may be recorded")?;
    hidden
        .into_iter()
        .try_for_each(|(key, it)| drawer.note_deletion_of(&place.with_key(key), it, tenant))
}

/// The same for files that another tool deleted, whose last receipts have been marked. It may have
/// saved later versions first, and a stale gateway could show those.
pub(super) async fn note_hidden_by_others(
    s3: &S3,
    drawer: &OwnDrawer,
    tenant: &TenantId,
    place: &Place,
    keys: Vec<String>,
) {
    let tombstones = keys.into_iter().map(|key| (key, None)).collect();
    if let Err(error) = note_hidden(s3, drawer, tenant, place, tombstones).await
        && !error.downcast_ref().is_some_and(S3Error::is_not_found)
    {
        note(format_args!("warning: {}", one_line(&error)));
    }
}

/// The version that an unfinished `rm` hid, if a tombstone has its id and came after the lab's
/// last receipt.
pub(super) async fn hidden_by_attempt(
    own: &Own,
    checker: &Checker,
    s3: &S3,
) -> Result<Option<u64>, S3Error> {
    let with_id = |(version, mark): (u64, PathBuf)| Some((version, deletion_id_in(&mark)?));
    let attempts = Vec::from_iter(own.attempts(checker).into_iter().filter_map(with_id));
    if attempts.is_empty() {
        return Ok(None);
    }
    let (file, last) = (Place::of(&own.receipt), own.version());
    let ids = s3.deletion_ids(&file.bucket, &file.key).await?;
    let arrived = attempts.into_iter().filter(|(_, id)| ids.contains(id));
    let Some(marked) = arrived.map(|(version, _)| version).max() else { return Ok(None) };

    // The gateway does not say which tombstone has the id, but it is above the marked version. If the
    // first of those is below the last receipt, the file may have been saved again after the `rm`.
    let next = next_deletion(s3, &file, marked).await;
    if marked == last {
        return Ok(Some(next.ok().flatten().map_or(last, |it| it.hidden)));
    }
    Ok(next?.filter(|it| it.tombstone > last).map(|it| it.hidden.max(last)))
}

struct Deletion {
    tombstone: u64,
    /// The version just below it.
    hidden: u64,
}

/// A file's first deletion after this version.
async fn next_deletion(s3: &S3, file: &Place, after: u64) -> Result<Option<Deletion>, S3Error> {
    let (mut tombstones, mut versions) = (BTreeSet::new(), BTreeSet::new());
    let found = |key: String, version: u64, is_deletion: bool| {
        let is_later = key == file.key && version > after;
        if is_later {
            let kind = if is_deletion { &mut tombstones } else { &mut versions };
            kind.insert(version);
        }
        is_later
    };
    s3.each_version(&file.bucket, &file.key, found).await?;
    Ok(tombstones.first().map(|&tombstone| {
        let hidden = versions.range(..tombstone).next_back().copied().unwrap_or(after);
        Deletion { tombstone, hidden }
    }))
}
