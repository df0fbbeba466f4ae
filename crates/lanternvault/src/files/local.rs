//! The files on this machine that are to be saved, and the names that they will have.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::Checker;
use client::s3::S3;
use daemon::FileError;
use protocol::Receipt;
use rustix::io::Errno;
use walkdir::{DirEntry, WalkDir};

use super::Place;
use super::attributes::Attributes;
use super::draft::is_own_draft_name;
use super::receipt::check_file;
use super::retry::despite_refusals;
use super::upkeep::Upkeep;
use crate::output::note;

#[derive(Args)]
pub(super) struct Selection {
    /// A file or a folder.
    path: PathBuf,
    /// Its name. End it with `/` to keep a file's own name. The bucket is made if need be.
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    pub(super) to: Place,
}

pub(super) struct Local {
    pub(super) path: PathBuf,
    pub(super) place: Place,
    pub(super) size_bytes: u64,
    pub(super) attributes: Attributes,
    /// Whether its name has a file of the same size.
    may_be_saved: bool,
}

impl Selection {
    pub(super) async fn files(&self, s3: &S3) -> Result<Vec<Local>> {
        let mut files = self.walk()?;
        let prefix = if let [only] = &files[..] { &only.place.key } else { &self.to.key };
        let listed =
            match despite_refusals(async || s3.survey(&self.to.bucket, prefix, None).await).await {
                Err(error) if error.is_not_found() => Vec::new(),
                listed => listed?,
            };
        let sizes: HashMap<_, _> = listed.into_iter().map(|it| (it.key, it.size_bytes)).collect();
        // Such a catalogue may lack a newer version, so then every file is sent again.
        for file in files.iter_mut().filter(|_| !s3.saw_incomplete() && !s3.saw_read_only()) {
            file.may_be_saved = sizes.get(&file.place.key) == Some(&Some(file.size_bytes));
        }
        Ok(files)
    }

    fn walk(&self) -> Result<Vec<Local>> {
        let missing = |error| FileError::unreadable(&self.path, error, "check the path");
        self.path.metadata().map_err(missing)?;
        let mut files = Vec::new();
        for entry in WalkDir::new(&self.path).follow_links(true).sort_by_file_name() {
            let entry = match entry {
                Err(ref error) if let Some(link) = link_to_nowhere(error) => {
                    note(format_args!(
                        "warning: skipping {}, a symbolic link that is broken or loops",
                        link.display()
                    ));
                    continue;
                }
                entry => entry?,
            };
            // Once saved, it would make `get` of the whole folder fail.
            let is_draft = entry.file_name().to_str().is_some_and(is_own_draft_name);
            if is_draft && entry.depth() > 0 && entry.file_type().is_file() {
                let path = entry.path().display();
                note(format_args!("warning: skipping {path}, which an unfinished `get` has left"));
                continue;
            }
            warn_if_not_kept(&entry);
            if entry.file_type().is_file() {
                let (place, metadata) = (self.place_of(entry.path())?, entry.metadata()?);
                files.push(Local {
                    path: entry.into_path(),
                    place,
                    size_bytes: metadata.len(),
                    attributes: Attributes::on_disk(&metadata),
                    may_be_saved: false,
                });
            }
        }
        ensure!(!files.is_empty(), "there are no files in {}", self.path.display());
        Ok(files)
    }

    fn place_of(&self, file: &Path) -> Result<Place> {
        let name = match (file == self.path, self.to.is_folder()) {
            (true, false) => return Ok(self.to.clone()),
            (true, true) => file.file_name().unwrap_or_default(),
            (false, _) => file.strip_prefix(&self.path)?.as_os_str(),
        };
        let name = name.to_str().with_context(|| format!("rename {file:?}: S3 names are UTF-8"))?;
        Ok(self.to.join(name))
    }
}

/// Any other error may hide files, and so must stop the command.
fn link_to_nowhere(error: &walkdir::Error) -> Option<&Path> {
    let errno = error.io_error().and_then(Errno::from_io_error);
    let is_broken = matches!(errno, Some(Errno::NOENT | Errno::NOTDIR | Errno::LOOP));
    error.path().filter(|path| path.is_symlink() && (is_broken || error.loop_ancestor().is_some()))
}

fn warn_if_not_kept(entry: &DirEntry) {
    let (path, kind) = (entry.path().display(), entry.file_type());
    if !kind.is_file() && !kind.is_dir() {
        note(format_args!("warning: skipping {path}, which is not a file"));
    } else if kind.is_dir() && entry.path().read_dir().is_ok_and(|mut it| it.next().is_none()) {
        note(format_args!("warning: skipping {path}, an empty folder"));
    } else if entry.path_is_symlink() && entry.depth() > 0 {
        note(format_args!(
            "warning: {path} is a symbolic link: what it points to is saved instead"
        ));
    }
}

impl Local {
    /// The receipt, if fresh proofs show that the network keeps exactly these bytes under its name.
    pub(super) async fn kept_already(
        &self,
        s3: &S3,
        checker: &Checker,
        upkeep: &Upkeep,
    ) -> Result<Option<Receipt>> {
        let Some(receipt) = self.saved_before(s3, checker).await else { return Ok(None) };
        Ok(upkeep.keeps(&receipt).await?.then_some(receipt))
    }

    /// Neither a size nor a date is believed.
    async fn saved_before(&self, s3: &S3, checker: &Checker) -> Option<Receipt> {
        if !self.may_be_saved {
            return None;
        }
        check_file(self.place.settled_receipt(s3).await.ok()??, checker, &self.path).await.ok()
    }
}
