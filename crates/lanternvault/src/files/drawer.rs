//! Where a lab keeps its checked receipts: `FOLDER/BUCKET/KEY.VERSION.receipt`, for its eyes only.

use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use client::Checker;
use protocol::{NetworkKey, Receipt};
use walkdir::WalkDir;

use super::Place;
use super::receipt::read_checked;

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
    pub(super) fn keep(&self, receipt: &Receipt) -> Result<PathBuf> {
        let version = receipt.claim.entry.label.version_id();
        let path =
            self.path_of(&Place::of(receipt)).with_added_extension(format!("{version}.receipt"));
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

    /// Those that hold, for every version of this file or of the files in this folder.
    pub(super) fn kept_for(
        &self,
        place: &Place,
        checker: &Checker,
    ) -> impl Iterator<Item = Receipt> {
        let folder = place.key.rsplit_once('/').map_or("", |(folder, _)| folder);
        let files =
            WalkDir::new(self.path_of(&place.with_key(folder.into()))).into_iter().flatten();
        let files = files.filter(|file| file.file_type().is_file());
        let receipts = files.filter_map(|file| read_checked(file.path(), checker).ok());
        receipts.filter(|receipt| place.covers(&Place::of(receipt)))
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
