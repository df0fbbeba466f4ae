//! Reading a folder of receipts: what the lab last accepted for each file, and whether it deleted it.
//!
//! A file's receipt with the highest version is the one that counts. A mark beside a receipt records
//! the lab's own word against that: `.superseded` if it has since accepted a lower version, and
//! `.deleted` if it meant the file to go. `.deleting` has the id of an `rm` that has not finished.
//! `.unchecked` says that the receipt was collected without being compared with the file's bytes.
//!
//! Each shard numbers versions by itself, so two shards' receipts are ordered by their ranks. A rank
//! is the version, unless a `.rank` mark holds a higher number, which keeps the lab's own order.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fs, io};

use anyhow::{Result, anyhow};
use client::Checker;
use client::s3::{Credentials, S3};
use daemon::lock;
use itertools::Itertools;
use protocol::{DeletionId, Receipt, TenantId};
use rayon::prelude::*;
use walkdir::WalkDir;

use super::Place;
use super::contents::{Likeness, likeness};
use super::tenants::tenant_of;
use crate::options::read_json;
use crate::output::note;

pub(super) const SUPERSEDED: &str = "superseded";
pub(super) const DELETED: &str = "deleted";
pub(super) const DELETING: &str = "deleting";
pub(super) const UNCHECKED: &str = "unchecked";
pub(super) const RANK: &str = "rank";

/// Fewer are not worth handing to another thread.
const RECEIPTS_PER_TASK: usize = 16;

pub(super) const DELETED_ELSEWHERE: &str = "you deleted its last version at one shard, and have not \
    deleted an earlier one at another. If both were meant to go, `rm` the earlier one at its shard. \
    If you have left that shard, `audit --accept-deletions --moved` at your new one";

/// What the lab's receipts say of one file.
#[derive(Clone)]
pub(super) struct Own {
    /// The last that it accepted.
    pub(super) receipt: Receipt,
    /// Where that is.
    pub(super) path: PathBuf,
    /// Whether it meant the file to go.
    pub(super) is_deleted: bool,
    /// The other shard's tenant, if it has not but has deleted a later version there. That may have
    /// been the file itself, after a move, or only a stray copy.
    pub(super) deleted_elsewhere: Option<TenantId>,
    /// Whether it has never been compared with the bytes, so that its checksums are the gateway's word.
    pub(super) is_unchecked: bool,
    /// Its place among the last receipts that other shards gave for this file.
    pub(super) rank: u64,
    /// All the file's receipts, from every shard that has a tenant of this name, oldest first.
    filed: Vec<Filed>,
}

/// Where the receipt of one version is.
#[derive(Clone)]
struct Filed {
    tenant: TenantId,
    version: u64,
    path: PathBuf,
}

/// A receipt, or a folder of them, that is there and cannot be used. It may say more than the rest do.
pub(super) struct Damage {
    pub(super) path: PathBuf,
    pub(super) message: String,
}

/// What the receipts in a folder say of each file of each tenant.
#[derive(Default)]
pub(super) struct Scan {
    pub(super) tenants: BTreeMap<TenantId, BTreeMap<Place, Own>>,
    pub(super) damaged: Vec<Damage>,
}

/// The marks of deleted versions that have no receipt: by folder, the last one of each stem. A folder
/// can be large, so it is read once.
#[derive(Default)]
pub(super) struct LoneMarks(Mutex<HashMap<PathBuf, HashMap<PathBuf, PathBuf>>>);

impl Own {
    pub(super) fn version(&self) -> u64 {
        self.receipt.claim.entry.label.version
    }

    /// The receipts of all its versions that can be read, the one that counts first.
    pub(super) fn all_receipts(&self, checker: &Checker) -> impl Iterator<Item = Receipt> {
        let others = self.filed.iter().rev().filter(|it| it.path != self.path);
        let others = others.filter_map(|it| read_checked(&it.path, checker).ok());
        std::iter::once(self.receipt.clone()).chain(others)
    }

    /// The versions that the shard of this receipt has given the file, and where their receipts are.
    pub(super) fn versions_beside(&self, receipt: &Receipt) -> impl Iterator<Item = (u64, &Path)> {
        let tenant = tenant_of(receipt);
        self.filed.iter().filter(move |it| it.tenant == tenant).map(|it| (it.version, &*it.path))
    }

    /// Whether the lab has a receipt for this one's version.
    pub(super) fn has_had(&self, shown: &Receipt) -> bool {
        self.versions_beside(shown).any(|(version, _)| version == shown.claim.entry.label.version)
    }

    /// Whether this receipt is for the version that counts.
    pub(super) fn is_version_of(&self, shown: &Receipt) -> bool {
        self.is_of(&tenant_of(shown)) && self.version() == shown.claim.entry.label.version
    }

    /// Whether it is this tenant's, at this shard.
    pub(super) fn is_of(&self, tenant: &TenantId) -> bool {
        *tenant == tenant_of(&self.receipt)
    }

    /// Whether its absence from this tenant's listing may be recorded as its deletion. A trial copy
    /// at another shard leaves the same receipts as a move, so only the lab can tell them apart.
    pub(super) fn may_go_with(&self, tenant: &TenantId, has_moved: bool) -> bool {
        self.is_of(tenant) || (has_moved && self.deleted_elsewhere.as_ref() == Some(tenant))
    }

    /// What is said of it when the gateway does not list it, given the usual advice.
    pub(super) fn explain_absence(&self, advice: &str) -> String {
        match self.deleted_elsewhere.is_some() {
            true => format!("{advice}. Also, {DELETED_ELSEWHERE}"),
            false => advice.into(),
        }
    }

    /// The id of an `rm` that may or may not have deleted it.
    pub(super) fn pending_deletion(&self) -> Option<DeletionId> {
        deletion_id_in(&self.path.with_extension(DELETING))
    }

    /// The `.deleting` marks of its earlier versions, each with that version.
    pub(super) fn earlier_attempts(&self) -> impl Iterator<Item = (u64, PathBuf)> {
        let earlier = self.versions_beside(&self.receipt).filter(|it| it.0 < self.version());
        let marks = earlier.map(|(version, path)| (version, path.with_extension(DELETING)));
        marks.filter(|(_, mark)| mark.exists())
    }

    /// For when its deletion is recorded. A mark that cannot be removed is only settled again.
    pub(super) fn forget_attempts(&self) {
        _ = fs::remove_file(self.path.with_extension(DELETING));
        self.earlier_attempts().for_each(|(_, mark)| _ = fs::remove_file(mark));
    }

    /// The marks of each `rm` that may have deleted it. One that was meant for an earlier version
    /// counts if that may have the same bytes, since a renewal can overtake it.
    pub(super) fn attempts(&self, checker: &Checker) -> Vec<(u64, PathBuf)> {
        let may_be_renewed = |(_, mark): &(u64, PathBuf)| {
            read_checked(&mark.with_extension("receipt"), checker)
                .is_ok_and(|earlier| likeness(&earlier, &self.receipt) != Likeness::Different)
        };
        let last = Some((self.version(), self.path.with_extension(DELETING)));
        let last = last.filter(|(_, mark)| mark.exists());
        self.earlier_attempts().filter(may_be_renewed).chain(last).collect()
    }

    /// Whether the gateway shows the very version that is marked as deleted.
    pub(super) fn is_back(&self, shown: &Receipt) -> bool {
        self.is_deleted && shown.claim.entry.label == self.receipt.claim.entry.label
    }

    /// The same from a gateway that may not have heard of the deletion, so that the mark must stay.
    pub(super) fn is_back_at_a_stale(&self, s3: &S3, shown: &Receipt) -> bool {
        self.is_back(shown) && s3.may_be_stale()
    }

    pub(super) fn warn_if_back(&self, shown: &Receipt) {
        if self.is_back(shown) {
            let file = Place::of(shown);
            note(format_args!("warning: you deleted {file}, and the gateway lists it again"));
        }
    }

    /// Whether the lab has had this very version, and has since accepted another.
    pub(super) fn has_left_behind(&self, shown: &Receipt) -> bool {
        !self.is_version_of(shown) && self.has_had(shown)
    }

    /// Whether taking this version would be a step back.
    pub(super) fn outdates(&self, shown: &Receipt) -> bool {
        let last = match self.is_of(&tenant_of(shown)) {
            true => Some(self.version()),
            false => self.versions_beside(shown).map(|(version, _)| version).max(),
        };
        Some(shown.claim.entry.label.version) < last || self.has_left_behind(shown)
    }
}

impl Damage {
    /// Whether it may be or hold a receipt of the file whose receipts are `STEM.VERSION.receipt`.
    pub(super) fn concerns(&self, stem: &Path) -> bool {
        match is_receipt(&self.path) {
            true => stem_of(&self.path) == stem,
            false => stem.starts_with(&self.path),
        }
    }

    pub(super) fn error(&self) -> anyhow::Error {
        anyhow!("{}", self.message)
    }
}

impl LoneMarks {
    /// Whether there is one for a later version than that of the receipt which would be at `path`.
    pub(super) fn has_one_after(&self, path: &Path) -> bool {
        let Some(folder) = path.parent() else { return false };
        let is_lone = |it: &PathBuf| {
            it.extension().is_some_and(|ending| ending == DELETED)
                && !it.with_extension("receipt").exists()
        };
        let read = || {
            let paths = folder.read_dir().into_iter().flatten().flatten().map(|it| it.path());
            // Versions have a fixed width, so later ones sort last.
            paths.filter(is_lone).map(|it| (stem_of(&it), it)).into_grouping_map().max()
        };
        let mut folders = lock(&self.0);
        let marks = folders.entry(folder.into()).or_insert_with(read);
        marks.get(&stem_of(path)).is_some_and(|last| *last > path.with_extension(DELETED))
    }
}

impl Scan {
    /// Reads and checks every receipt under `folder`.
    pub(super) fn of(folder: &Path, checker: &Checker) -> Self {
        Self::of_paths(paths_in(folder.into(), |_| true).collect(), checker)
    }

    /// Reads and checks these receipts, on all cores.
    pub(super) fn of_paths(paths: Vec<Result<PathBuf, Damage>>, checker: &Checker) -> Self {
        let read = |path: PathBuf| Ok((read_checked(&path, checker)?, rank_of(&path)?, path));
        let all: Vec<_> = paths
            .into_par_iter()
            .with_min_len(RECEIPTS_PER_TASK)
            .map(|it| it.and_then(read).map(Box::new))
            .collect();
        let mut scan = Self::default();
        let mut filed = BTreeMap::<_, Vec<_>>::new();
        let deletion_marks = deletion_marks();
        for read in all {
            let Ok(read) = read.map_err(|damage| scan.damaged.push(damage)) else { continue };
            let (receipt, rank, path) = *read;
            let (tenant, file) = (tenant_of(&receipt), Place::of(&receipt));
            let version = receipt.claim.entry.label.version;
            let namesakes = filed.entry((tenant.name.clone(), file.clone())).or_default();
            namesakes.push(Filed { tenant: tenant.clone(), version, path: path.clone() });
            let files = scan.tenants.entry(tenant).or_default();
            let has_mark = |mark: &str| path.with_extension(mark).is_file();
            if files.get(&file).is_none_or(|it| it.version() < version) && !has_mark(SUPERSEDED) {
                let own = Own {
                    is_deleted: deletion_marks.iter().any(|mark| has_mark(mark)),
                    deleted_elsewhere: None,
                    is_unchecked: has_mark(UNCHECKED),
                    rank: rank.unwrap_or(version),
                    filed: Vec::new(),
                    receipt,
                    path,
                };
                files.insert(file, own);
            }
        }
        for (tenant, files) in &mut scan.tenants {
            for (file, own) in files {
                own.filed.clone_from(&filed[&(tenant.name.clone(), file.clone())]);
                own.filed.sort_by_key(|it| it.version);
            }
        }
        scan
    }

    /// The highest rank that each tenant has at each shard.
    pub(super) fn top_ranks(&self) -> impl Iterator<Item = (TenantId, u64)> {
        self.tenants.iter().filter_map(|(tenant, files)| {
            Some((tenant.clone(), files.values().map(|own| own.rank).max()?))
        })
    }

    /// Takes out the files of the tenants that count. If several have one name, a file that stands
    /// comes before a deleted one, so that one tenant's deletion never excuses another's loss.
    pub(super) fn take(&mut self, counts: impl Fn(&TenantId) -> bool) -> BTreeMap<Place, Own> {
        let rank = |own: &Own| (!own.is_deleted, own.rank);
        let name = |file: &Place, own: &Own| (tenant_of(&own.receipt).name, file.clone());
        let taken =
            Vec::from_iter(self.tenants.extract_if(.., |it, _| counts(it)).flat_map(|it| it.1));
        let deleted = taken.iter().filter(|(_, own)| own.is_deleted);
        let deleted =
            deleted.map(|(file, own)| (name(file, own), (own.rank, tenant_of(&own.receipt))));
        let (last_deleted, mut all) = (deleted.into_grouping_map().max(), BTreeMap::new());
        for (file, mut own) in taken {
            own.deleted_elsewhere = last_deleted
                .get(&name(&file, &own))
                .filter(|(rank, _)| !own.is_deleted && *rank > own.rank)
                .map(|(_, tenant)| tenant.clone());
            if all.get(&file).is_none_or(|other| rank(other) < rank(&own)) {
                all.insert(file, own);
            }
        }
        all
    }
}

/// The endings that mark a deletion. A stored folder may have some that hold for one access key.
pub(super) fn deletion_marks() -> Vec<String> {
    let key = Credentials::from_env().map(|it| blake3::hash(it.key().as_bytes()).to_hex());
    [DELETED.into()].into_iter().chain(key.map(|key| format!("del-{key:.12}"))).collect()
}

/// The id in a `.deleting` mark.
pub(super) fn deletion_id_in(mark: &Path) -> Option<DeletionId> {
    fs::read_to_string(mark).ok()?.parse().ok()
}

/// A receipt's path without its version and ending.
pub(super) fn stem_of(path: &Path) -> PathBuf {
    path.with_extension("").with_extension("")
}

/// The part of a receipt's name that tells its shard, if that is not the folder's own.
pub(super) fn shard_in(path: &Path) -> Option<&str> {
    Some(Path::new(path.file_stem()?).extension()?.to_str()?.split_once('-')?.1)
}

/// The number in the `.rank` mark beside a receipt.
fn rank_of(receipt: &Path) -> Result<Option<u64>, Damage> {
    let mark = receipt.with_extension(RANK);
    let read = || {
        fs::read_to_string(&mark).ok().and_then(|text| text.trim().parse().ok()).ok_or_else(|| {
            let message = format!("{} is damaged: restore it from a backup", mark.display());
            Damage { path: receipt.into(), message }
        })
    };
    mark.is_file().then(read).transpose()
}

fn is_receipt(path: &Path) -> bool {
    path.extension().is_some_and(|ending| ending == "receipt")
}

pub(super) fn paths_in(
    folder: PathBuf,
    wanted: impl Fn(&Path) -> bool + Clone,
) -> impl Iterator<Item = Result<PathBuf, Damage>> {
    // With no such folder there are no receipts, unless a link to it leads nowhere.
    let nearest = folder.ancestors().find(|path| path.symlink_metadata().is_ok());
    let is_cut_off = nearest.is_some_and(|path| !path.exists());
    let walk = WalkDir::new(&folder).min_depth(1).follow_links(true).into_iter();
    let is_wanted = wanted.clone();
    walk.filter_entry(move |it| is_wanted(it.path())).filter_map(move |found| match found {
        Ok(it) => (!it.file_type().is_dir() && is_receipt(it.path())).then(|| Ok(it.into_path())),
        Err(error) => {
            let is_absent = error.io_error().is_some_and(|it| {
                matches!(it.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
            });
            let matters = match error.depth() {
                0 => is_cut_off || !is_absent,
                _ => error.path().is_none_or(&wanted),
            };
            let path = error.path().unwrap_or(&folder).to_owned();
            let message = format!("some of your receipts cannot be read: {error}");
            matters.then_some(Err(Damage { path, message }))
        }
    })
}

pub(super) fn read_checked(path: &Path, checker: &Checker) -> Result<Receipt, Damage> {
    let receipt = read_json::<Receipt>(path, "a receipt").ok();
    receipt.filter(|receipt| checker.verify(receipt).is_ok()).ok_or_else(|| Damage {
        path: path.into(),
        message: format!(
            "your receipt {} is damaged, or is another network's. Restore it from a backup, or \
             delete it and `put` your own copy of the file again",
            path.display()
        ),
    })
}
