//! Finding out what became of an `rm` that had no answer.

use std::collections::BTreeSet;
use std::path::PathBuf;

use client::Checker;
use client::s3::{S3, S3Error};

use super::Place;
use super::kept::{Own, deletion_id_in};

/// The version that such an `rm` hid, if a tombstone has its id and came after the lab's last receipt.
pub(super) async fn hidden_by_attempt(
    own: &Own,
    checker: &Checker,
    s3: &S3,
) -> Result<Option<u64>, S3Error> {
    let marks = if own.is_deleted { Vec::new() } else { own.attempts(checker) };
    let with_id = |(version, mark): (u64, PathBuf)| Some((version, deletion_id_in(&mark)?));
    let attempts = Vec::from_iter(marks.into_iter().filter_map(with_id));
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
