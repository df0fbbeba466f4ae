//! The files of a folder of receipts as they last were, for `get` and `renew` with no gateway.
//! Names and versions come from the receipts themselves. Nothing in the folder is changed.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use client::Checker;
use itertools::Itertools;

use super::Place;
use super::drawer::filed_as;
use super::kept::{DELETED_ELSEWHERE, Own, Scan, shard_in, stem_of};
use super::tenants::{ambiguous, describe, pinned};
use crate::output::note;

/// What a folder of receipts says that a lab has.
pub(super) struct Latest {
    /// The last version of each file that the lab has not deleted, with its name within the folder.
    pub(super) files: Vec<(String, Own)>,
    /// For each receipt that cannot be used, and each file whose last receipt that may be.
    pub(super) failures: Vec<anyhow::Error>,
}

impl Latest {
    pub(super) fn in_folder(
        folder: &Path,
        tenant: Option<&str>,
        checker: &Checker,
    ) -> Result<Self> {
        let folder = &std::path::absolute(folder)?;
        let mut scan = Scan::of(folder, checker);
        let all = match tenant {
            Some(named) => scan.take(|it| it.name == named),
            None if scan.tenants.len() <= 1 => scan.take(|_| true),
            None => take_pinned(folder, &mut scan)?,
        };
        ensure!(
            !all.is_empty() || !scan.damaged.is_empty(),
            "there are no receipts{} in {}: check the path",
            tenant.map(|name| format!(" of the tenant `{name}`")).unwrap_or_default(),
            folder.display()
        );

        let mut failures = Vec::from_iter(scan.damaged.iter().map(|it| it.error()));
        let damaged = scan.damaged.iter().map(|it| (stem_of(&it.path), &it.path));
        let damaged = damaged.into_group_map();
        let skipped_parts = parts_above(folder, &all);
        let mut files = Vec::new();
        for (file, own) in all.into_iter().filter(|(_, own)| !own.is_deleted) {
            // Versions have a fixed width, so one shard's later receipts sort after its earlier ones.
            let may_be_later =
                |it: &&PathBuf| **it > own.path || shard_in(it) != shard_in(&own.path);
            if damaged.get(&stem_of(&own.path)).is_some_and(|all| all.iter().any(may_be_later)) {
                failures.push(anyhow!(
                    "{file} is left out, since its last receipt is damaged. An earlier version has \
                     the receipt {}",
                    own.path.display()
                ));
                continue;
            }
            if own.deleted_elsewhere.is_some() {
                failures.push(anyhow!(
                    "{file} is left out, since {DELETED_ELSEWHERE}. If you still want the earlier \
                     one, `get` its receipt {}",
                    own.path.display()
                ));
                continue;
            }
            if !own.attempts(checker).is_empty() {
                note(format_args!(
                    "warning: including {file}, since your `rm` of it never finished"
                ));
            }
            let whole = format!("{}/{}", file.bucket, file.key);
            let name = whole.splitn(skipped_parts + 1, '/').last().unwrap_or_default();
            files.push((name.to_owned(), own));
        }
        Ok(Self { files, failures })
    }
}

/// Of several tenants' files, those of the tenant that the drawer around the folder is pinned to.
fn take_pinned(folder: &Path, scan: &mut Scan) -> Result<BTreeMap<Place, Own>> {
    let pin = folder.ancestors().map(pinned).find_map(Result::transpose).transpose()?;
    let pin = pin.filter(|pin| scan.tenants.contains_key(pin));
    let pin = pin.with_context(|| ambiguous(folder, &scan.tenants.keys().cloned().collect()))?;
    let files = scan.take(|it| *it == pin);
    for other in scan.tenants.keys() {
        note(format_args!("leaving out the receipts of {}", describe(other)));
    }
    Ok(files)
}

/// How many leading parts of `BUCKET/KEY` the folder itself stands for: none for a whole drawer, one
/// for a bucket, and more for a folder in one. Receipts that are not filed as in a drawer, as in a
/// copy with another name, keep their whole keys.
fn parts_above(folder: &Path, files: &BTreeMap<Place, Own>) -> usize {
    let depth = |path: &Path| path.components().count();
    let real = folder.canonicalize().unwrap_or_else(|_| folder.into());
    let above = |(file, own): (&Place, &Own)| {
        let (within, filed): (PathBuf, _) =
            (stem_of(own.path.strip_prefix(folder).ok()?), filed_as(file));
        let is_filed = [folder, &real].iter().any(|it| it.join(&within).ends_with(&filed));
        is_filed.then(|| depth(&filed).saturating_sub(depth(&within)))
    };
    let is_one_bucket = files.keys().map(|file| &file.bucket).all_equal();
    files.iter().map(above).all_equal_value().ok().flatten().unwrap_or(is_one_bucket.into())
}
