//! Where a lab keeps its checked receipts: `FOLDER/BUCKET/KEY.VERSION.receipt`, for its eyes only.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::Checker;
use jiff::Timestamp;
use protocol::{NetworkKey, Receipt, Sha256};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use super::Place;
use super::contents::fingerprint;
use crate::options::{read_json, write_json};

/// Leaves room for the version and the ending in a file name of 255 bytes.
const MAX_NAME_BYTES: usize = 200;

#[derive(Args)]
pub(super) struct DrawerOption {
    /// Where checked receipts are kept [default: under ~/.local/share/lanternvault]
    #[arg(long, env = "LANTERNVAULT_RECEIPTS", value_name = "FOLDER")]
    receipts: Option<PathBuf>,
}

#[derive(Clone)]
pub(super) struct Drawer {
    pub(super) folder: PathBuf,
}

/// A whole file's SHA-256, which the lab computed from bytes that it had checked.
#[derive(Serialize, Deserialize)]
pub(super) struct Hashed {
    pub(super) sha256: Sha256,
    pub(super) computed: Timestamp,
}

impl DrawerOption {
    pub(super) fn open(&self, network: NetworkKey) -> Result<Drawer> {
        let data = std::env::var_os("XDG_DATA_HOME").map(PathBuf::from);
        let data = data.or_else(|| Some(std::env::home_dir()?.join(".local/share")));
        let usual = data.map(|data| data.join(format!("lanternvault/{:.16}", network.to_string())));
        let folder = self.receipts.clone().or(usual).context("pass --receipts with a folder")?;
        make_private(&folder).with_context(|| cannot_keep(&folder))?;
        Ok(Drawer { folder })
    }
}

impl Drawer {
    /// It is safe from a power cut only after [`Self::sync`], which does thousands at once.
    /// A gateway chooses version numbers, so reusing one must not replace the lab's own receipt.
    pub(super) fn keep(&self, receipt: &Receipt) -> Result<PathBuf> {
        let version = receipt.claim.entry.label.version_id();
        let path =
            self.path_of(&Place::of(receipt)).with_added_extension(format!("{version}.receipt"));
        let is_other = |kept: Receipt| kept.claim.entry != receipt.claim.entry;
        ensure!(
            !read_json(&path, "a receipt").is_ok_and(is_other),
            "the gateway has given version {version} to two different files, so do not trust it. \
             Your receipt for the first is {}",
            path.display()
        );
        let folder = path.parent().unwrap_or(&self.folder);
        let write = || {
            make_private(folder)?;
            let mut file = tempfile::NamedTempFile::new_in(folder)?;
            file.write_all(&serde_json::to_vec(receipt)?)?;
            anyhow::Ok(file.persist(&path).map(drop)?)
        };
        write().with_context(|| cannot_keep(folder))?;
        Ok(path)
    }

    pub(super) fn sync(&self) -> Result<()> {
        let synced = File::open(&self.folder).and_then(|folder| Ok(rustix::fs::syncfs(folder)?));
        synced.with_context(|| cannot_keep(&self.folder))
    }

    /// The newest valid receipt for this file, or for each file in this folder, by key.
    pub(super) fn newest(&self, place: &Place, checker: &Checker) -> BTreeMap<String, Receipt> {
        // A file's receipts and a folder's both have paths that begin with the name's own.
        let stem = self.path_of(place);
        let begins_alike = |path: &Path| {
            path.as_os_str().as_encoded_bytes().starts_with(stem.as_os_str().as_encoded_bytes())
        };
        let walk = WalkDir::new(stem.parent().unwrap_or(&self.folder)).min_depth(1).into_iter();
        let files = walk.filter_entry(|it| begins_alike(it.path())).flatten();
        let receipts = files.filter_map(|it| read_json::<Receipt>(it.path(), "a receipt").ok());
        let mut newest = BTreeMap::<_, Receipt>::new();
        for receipt in receipts {
            let file = Place::of(&receipt);
            let version = receipt.claim.entry.label.version;
            let is_newer = |than: &Receipt| version > than.claim.entry.label.version;
            if place.covers(&file)
                && newest.get(&file.key).is_none_or(is_newer)
                && checker.verify(&receipt).is_ok()
            {
                newest.insert(file.key, receipt);
            }
        }
        newest
    }

    /// Saves later audits from reading the file again.
    pub(super) fn keep_hash(&self, receipt: &Receipt, hashed: &Hashed) -> Result<()> {
        let path = self.path_of_hash(receipt)?;
        let folder = path.parent().unwrap_or(&self.folder);
        make_private(folder).with_context(|| cannot_keep(folder))?;
        write_json(&path, hashed)
    }

    /// The hash that was kept for exactly this receipt's bytes, if any.
    pub(super) fn hash_of(&self, receipt: &Receipt) -> Option<Hashed> {
        read_json(&self.path_of_hash(receipt).ok()?, "a hash").ok()
    }

    /// A gateway chooses names and versions, so they do not identify bytes. No bucket's name
    /// begins with a dot.
    fn path_of_hash(&self, receipt: &Receipt) -> Result<PathBuf> {
        let name = fingerprint(receipt)?.to_string();
        Ok(self.folder.join(".sha256").join(&name[..2]).join(name))
    }

    /// A part of a key that cannot be a file's name goes by its hash.
    fn path_of(&self, place: &Place) -> PathBuf {
        let name = |part: &str| {
            let is_special = matches!(part, "" | "." | "..") || part.contains('\0');
            match is_special || part.len() > MAX_NAME_BYTES {
                true => blake3::hash(part.as_bytes()).to_string(),
                false => part.to_owned(),
            }
        };
        let parts = [place.bucket.as_str()].into_iter().chain(place.key.split_terminator('/'));
        parts.fold(self.folder.clone(), |path, part| path.join(name(&part.replace('/', "_"))))
    }
}

fn make_private(folder: &Path) -> std::io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

fn cannot_keep(folder: &Path) -> String {
    format!("cannot keep receipts in {}, so pass another --receipts", folder.display())
}
