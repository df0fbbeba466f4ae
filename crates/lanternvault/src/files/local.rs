//! The files on this machine that are to be saved, and the names that they will have.

use std::collections::{HashMap, HashSet};
use std::fmt::Arguments;
use std::io;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use client::Checker;
use client::s3::S3;
use daemon::FileError;
use protocol::Receipt;
use rustix::io::Errno;
use walkdir::{DirEntry, WalkDir};

use super::Place;
use super::draft::is_own_draft_name;
use super::receipt::check_file;
use super::retry::despite_refusals;
use super::upkeep::Upkeep;
use crate::output::note;

/// The most links that we follow by hand, to learn whether a path loops or is only too long.
const MOST_LINKS: u32 = 400;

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
    /// Whether its name has a file of the same size.
    may_be_saved: bool,
}

impl Selection {
    pub(super) async fn files(&self, s3: &S3) -> Result<Vec<Local>> {
        let mut files = self.walk(|warning| note(warning))?;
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

    /// Fails if the folder now has a file that is neither among `files` nor one that we keep in `receipts`.
    pub(super) fn check_none_added(&self, files: &[Local], receipts: &Path) -> Result<()> {
        let known = HashSet::<_>::from_iter(files.iter().map(|file| &file.path));
        let receipts = receipts.canonicalize()?;
        let is_kept =
            |path: PathBuf| path.strip_prefix(&receipts).is_ok_and(super::drawer::is_kept_name);
        for Local { path, .. } in self.walk(|_| ())? {
            ensure!(
                known.contains(&path) || path.canonicalize().is_ok_and(is_kept),
                "{} has appeared since this began, and is not saved: `put` the folder again",
                path.display()
            );
        }
        Ok(())
    }

    fn walk(&self, note: impl Fn(Arguments)) -> Result<Vec<Local>> {
        let missing = |error| FileError::unreadable(&self.path, error, "check the path");
        self.path.metadata().map_err(missing)?;
        let mut files = Vec::new();
        for entry in WalkDir::new(&self.path).follow_links(true).sort_by_file_name() {
            let entry = match entry {
                Err(ref error) if let Some(link) = link_to_nowhere(error)? => {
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
            warn_if_not_kept(&entry, &note);
            if entry.file_type().is_file() {
                let (place, metadata) = (self.place_of(entry.path())?, entry.metadata()?);
                files.push(Local {
                    path: entry.into_path(),
                    place,
                    size_bytes: metadata.len(),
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
fn link_to_nowhere(error: &walkdir::Error) -> Result<Option<&Path>> {
    let Some(link) = error.path().filter(|path| path.is_symlink()) else { return Ok(None) };
    if error.io_error().and_then(Errno::from_io_error) != Some(Errno::LOOP) {
        let is_broken = error.io_error().is_some_and(is_absence);
        return Ok((is_broken || error.loop_ancestor().is_some()).then_some(link));
    }
    // The system gives that error for any path with over 40 links in it, even if it does not loop.
    let mut trail = Trail { within: Vec::new(), links_left: MOST_LINKS };
    match trail.follow(PathBuf::new(), &std::path::absolute(link)?) {
        Ok(None) => Ok(Some(link)),
        Ok(Some(_)) | Err(_) => bail!(
            "{} is behind more symbolic links than the system will follow, so it cannot be saved",
            link.display()
        ),
    }
}

fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}

/// Follows a path's links one at a time.
struct Trail {
    /// The links whose targets are being followed. To meet one of them again is to loop.
    within: Vec<PathBuf>,
    links_left: u32,
}

impl Trail {
    /// Where `path` leads from the folder `at`, unless it loops or is broken. Neither `at` nor the
    /// result has a link in it.
    fn follow(&mut self, mut at: PathBuf, path: &Path) -> io::Result<Option<PathBuf>> {
        for part in path.components() {
            if part == Component::ParentDir {
                at.pop();
                continue;
            }
            let next = at.join(part);
            match next.symlink_metadata() {
                Ok(found) if !found.is_symlink() => at = next,
                Ok(_) if self.within.contains(&next) => return Ok(None),
                Ok(_) => {
                    self.links_left = self.links_left.checked_sub(1).ok_or(Errno::LOOP)?;
                    let target = next.read_link()?;
                    self.within.push(next);
                    let Some(end) = self.follow(at, &target)? else { return Ok(None) };
                    self.within.pop();
                    at = end;
                }
                Err(error) if is_absence(&error) => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        Ok(Some(at))
    }
}

fn warn_if_not_kept(entry: &DirEntry, note: impl Fn(Arguments)) {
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
