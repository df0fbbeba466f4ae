//! The files on this machine that are to be saved, and the names that they will have.

use std::cell::Cell;
use std::ffi::OsStr;
use std::fmt::Arguments;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use client::Checker;
use client::s3::{Listed, S3, S3Error};
use daemon::FileError;
use glob::{MatchOptions, Pattern, PatternError};
use metadata::encryption::encrypted_parts;
use protocol::Receipt;
use rustix::io::Errno;
use walkdir::{DirEntry, WalkDir};

use super::Place;
use super::draft::is_own_draft_name;
use super::kept::Own;
use super::lab_key::LabKey;
use super::names::Names;
use super::progress::fail_if_any;
use super::receipt::check_file_with_key;
use super::retry::despite_outages;
use super::upkeep::Upkeep;
use crate::output::note;
use crate::values::PathOrDash;

/// The most links that we follow by hand, to learn whether a path loops or is only too long.
const MOST_LINKS: u32 = 400;

/// S3's limit.
const MAX_KEY_BYTES: usize = 1024;

/// `*` stays within one name, and `**` crosses folders.
const GLOBBING: MatchOptions = MatchOptions {
    case_sensitive: true,
    require_literal_separator: true,
    require_literal_leading_dot: false,
};

#[derive(Args)]
pub(super) struct Selection {
    /// A file or a folder, or `-` for standard input.
    path: PathOrDash,
    /// Its name. End it with `/` to keep a file's own name. The bucket is made if need be.
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    pub(super) to: Place,
    /// Leave out the files and folders that match. A pattern with a `/` in it is for the path
    /// within the folder, and any other for a name at any depth. Repeatable.
    #[arg(long, value_name = "GLOB", value_parser = exclusion)]
    exclude: Vec<Pattern>,
    /// What to do with a symbolic link that leads out of the folder [default: save the rest, and fail]
    // Either choice can do harm: following can publish a private file, and skipping can leave out
    // data. So there is no default. See journal/one-bad-entry.md.
    #[arg(long, value_name = "ACTION")]
    outside_links: Option<OutsideLinks>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum OutsideLinks {
    /// Save what it points to, under the link's name.
    Follow,
    /// Leave it out.
    Skip,
}

/// What there is to save.
#[derive(Default)]
pub(super) struct Walked {
    pub(super) files: Files,
    /// For each entry that cannot be saved, or that may hide files.
    pub(super) failures: Vec<anyhow::Error>,
    /// The copy of standard input, which is removed when this is dropped.
    pub(super) _input: Option<File>,
}

/// The files that a walk found, in the order of their names.
#[derive(Default)]
pub(super) struct Files {
    root: PathBuf,
    bucket: String,
    /// What comes before each name in its key.
    prefix: String,
    /// Within `root`. If that is the file itself, its name is empty.
    names: Names<Found>,
    may_skip: bool,
}

struct Found {
    size_bytes: u64,
    is_listed: Cell<bool>,
}

pub(super) struct Local {
    pub(super) path: PathBuf,
    pub(super) place: Place,
    pub(super) size_bytes: u64,
    /// Whether its name has a file.
    is_listed: bool,
    /// A read-only catalogue may lack a newer version, so then no file is skipped.
    may_skip: bool,
}

impl Files {
    fn new(root: PathBuf, to: Place, sizes: impl IntoIterator<Item = (String, u64)>) -> Self {
        let found = |(name, size_bytes)| (name, Found { size_bytes, is_listed: false.into() });
        let names = sizes.into_iter().map(found).collect();
        Self { root, bucket: to.bucket, prefix: to.key, names, may_skip: false }
    }

    pub(super) fn len(&self) -> usize {
        self.names.len()
    }

    pub(super) fn at(&self, index: usize) -> Local {
        let (name, Found { size_bytes, is_listed }) = self.names.at(index);
        Local {
            path: if name.is_empty() { self.root.clone() } else { self.root.join(name) },
            place: Place { bucket: self.bucket.clone(), key: format!("{}{name}", self.prefix) },
            size_bytes: *size_bytes,
            is_listed: is_listed.get(),
            may_skip: self.may_skip,
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Local> {
        (0..self.len()).map(|index| self.at(index))
    }

    pub(super) fn sizes(&self) -> impl ExactSizeIterator<Item = u64> {
        (0..self.len()).map(|index| self.names.at(index).1.size_bytes)
    }

    fn with_key(&self, key: &str) -> Option<&Found> {
        self.names.get(key.strip_prefix(&self.prefix)?)
    }
}

impl Selection {
    /// The narrowest name that covers these files of the selection.
    pub(super) fn place_around(&self, files: &Files) -> Place {
        if files.len() == 1 { files.at(0).place } else { self.to.clone() }
    }

    pub(super) async fn files(&self, s3: &S3) -> Result<Walked> {
        let mut walked = match self.is_standard_input() {
            true => self.copy_standard_input().await?,
            false => self.walk(|warning| note(warning))?,
        };
        let Walked { files, failures, .. } = &mut walked;
        if files.len() == 0 {
            fail_if_any(failures.drain(..).map(Err))?;
            bail!("there are no files in {}", self.path.display());
        }
        let place = self.place_around(files);
        let note_listed = |listed: Listed| {
            files.with_key(&listed.key).inspect(|file| file.is_listed.set(true));
        };
        let survey =
            async |prefix: &str| s3.each_listed(&place.bucket, prefix, None, note_listed).await;
        match despite_outages(async || place.list(&survey).await).await {
            Err(error) if error.is_not_found() => {}
            listed => listed?,
        }
        files.may_skip = !s3.may_be_stale();
        Ok(walked)
    }

    /// The files at `path` that another tool has saved to a place. Such tools follow every link.
    pub(super) fn copies_of(place: &Place, path: &Path, exclude: &[Pattern]) -> Result<Walked> {
        let (to, outside_links) = (place.clone(), Some(OutsideLinks::Follow));
        let selection =
            Self { path: PathOrDash(path.into()), to, exclude: exclude.into(), outside_links };
        let walked = selection.walk(|_| ())?;
        let is_empty = walked.files.len() == 0 && walked.failures.is_empty();
        ensure!(!is_empty, "there are no files in {}: check --data", path.display());
        Ok(walked)
    }

    /// The folder that no link may lead out of. One can appear long after the walk has passed.
    pub(super) fn bounds(&self) -> Result<Option<PathBuf>> {
        let is_bounded = !self.is_standard_input()
            && self.path.is_dir()
            && self.outside_links != Some(OutsideLinks::Follow);
        Ok(is_bounded.then(|| self.path.canonicalize()).transpose()?)
    }

    pub(super) fn is_standard_input(&self) -> bool {
        self.path.is_dash()
    }

    /// A receipt is checked against the bytes after they are sent, and a refused upload is sent
    /// again, so they must be on disk.
    async fn copy_standard_input(&self) -> Result<Walked> {
        ensure!(!self.to.is_folder(), "standard input has no name, so give one after {}", self.to);
        let copied = daemon::blocking(|| {
            // With no name, it goes with the process, however that ends. Its mode is saved, and
            // only a file that is made with a name gets a private one.
            let mut copy = tempfile::NamedTempFile::new()?.into_file();
            let size_bytes = io::copy(&mut io::stdin().lock(), &mut copy)?;
            io::Result::Ok((copy, size_bytes))
        });
        let (copy, size_bytes) =
            copied.await.context("cannot copy standard input: set TMPDIR to a folder with room")?;
        let path = format!("/proc/self/fd/{}", copy.as_raw_fd()).into();
        let files = Files::new(path, self.to.clone(), [(String::new(), size_bytes)]);
        Ok(Walked { files, failures: Vec::new(), _input: Some(copy) })
    }

    /// Fails if the folder now has a file that is neither among `files` nor one that we keep in `receipts`.
    pub(super) fn check_none_added(&self, files: &Files, receipts: &Path) -> Result<()> {
        if self.is_standard_input() {
            return Ok(());
        }
        let receipts = receipts.canonicalize()?;
        let is_kept =
            |path: PathBuf| path.strip_prefix(&receipts).is_ok_and(super::drawer::is_kept_name);
        let Walked { files: found, failures, .. } = self.walk(|_| ())?;
        let checks = found.iter().map(|Local { path, place, .. }| {
            ensure!(
                files.with_key(&place.key).is_some() || path.canonicalize().is_ok_and(is_kept),
                "{} has appeared since this began, and is not saved: `put` the folder again",
                path.display()
            );
            Ok(())
        });
        fail_if_any(checks.chain(failures.into_iter().map(Err)))
    }

    fn walk(&self, note: impl Fn(Arguments)) -> Result<Walked> {
        let missing = |error| FileError::unreadable(&self.path, error, "check the path");
        let to = match self.path.metadata().map_err(missing)?.is_dir() {
            true => self.to.join(""),
            false if self.to.is_folder() => {
                self.to.join(utf8(&self.path, self.path.file_name().unwrap_or_default())?)
            }
            false => self.to.clone(),
        };
        let root = self.path.canonicalize().unwrap_or_else(|_| self.path.to_path_buf());
        // Sorting each folder here would hold all its entries in memory.
        let mut entries = WalkDir::new(&*self.path).follow_links(true).into_iter();
        let found = std::iter::from_fn(|| {
            let entry = entries.next()?;
            let path = entry.as_ref().map_or_else(walkdir::Error::path, |it| Some(it.path()));
            Some(match path.map_or(Ok(true), |path| self.is_wanted(path, &root, &note)) {
                Ok(true) => self.visit(entry, &note),
                unwanted => {
                    if entry.is_ok_and(|it| it.file_type().is_dir()) {
                        entries.skip_current_dir();
                    }
                    unwanted.map(|_| None)
                }
            })
        });
        let mut failures = Vec::new();
        let sizes = found.filter_map(|it| it.map_err(|failure| failures.push(failure)).ok()?);
        let files = Files::new(self.path.to_path_buf(), to, sizes);
        failures.sort_by_cached_key(ToString::to_string);
        Ok(Walked { files, failures, _input: None })
    }

    /// Fails for a link that leads out of `root`, until the lab has said what to do with those.
    fn is_wanted(&self, path: &Path, root: &Path, note: impl Fn(Arguments)) -> Result<bool> {
        let within = path.strip_prefix(&*self.path)?.to_string_lossy();
        let is_excluded =
            |name: &str| self.exclude.iter().any(|it| it.matches_with(name, GLOBBING));
        if within.is_empty() {
            let name = path.file_name().filter(|_| !path.is_dir());
            let is_excluded = name.is_some_and(|name| is_excluded(&name.to_string_lossy()));
            ensure!(!is_excluded, "{} matches --exclude, so it is left out", path.display());
            return Ok(true);
        }
        if is_excluded(&within) {
            return Ok(false);
        }
        let target = path.is_symlink().then(|| path.canonicalize().ok()).flatten();
        let Some(target) = target.filter(|it| !it.starts_with(root)) else { return Ok(true) };
        let (path, target) = (path.display(), target.display());
        match self.outside_links {
            Some(OutsideLinks::Follow) => Ok(true),
            Some(OutsideLinks::Skip) => {
                note(format_args!("skipping {path}, a symbolic link to {target}"));
                Ok(false)
            }
            None => bail!(
                "{path} is a symbolic link to {target}, which is outside the folder, so it is not \
                 saved: pass --outside-links follow or --outside-links skip"
            ),
        }
    }

    /// A file's name within the selection, and its size.
    fn visit(
        &self,
        entry: walkdir::Result<DirEntry>,
        note: impl Fn(Arguments),
    ) -> Result<Option<(String, u64)>> {
        let entry = match entry {
            Err(ref error) if let Some(link) = link_to_nowhere(error)? => {
                note(format_args!(
                    "warning: skipping {}, a symbolic link that is broken or loops",
                    link.display()
                ));
                return Ok(None);
            }
            Err(error) => bail!("{error}: make it readable, or leave it out with --exclude"),
            Ok(entry) => entry,
        };
        // Once saved, it would make `get` of the whole folder fail.
        let is_draft = entry.file_name().to_str().is_some_and(is_own_draft_name);
        if is_draft && entry.depth() > 0 && entry.file_type().is_file() {
            let path = entry.path().display();
            note(format_args!("warning: skipping {path}, which an unfinished `get` has left"));
            return Ok(None);
        }
        warn_if_not_kept(&entry, &note);
        if !entry.file_type().is_file() {
            return Ok(None);
        }
        let name = utf8(entry.path(), entry.path().strip_prefix(&*self.path)?.as_os_str())?;
        Ok(Some((name.into(), entry.metadata()?.len())))
    }
}

fn utf8<'a>(file: &Path, name: &'a OsStr) -> Result<&'a str> {
    name.to_str().with_context(|| format!("rename {file:?}: S3 names are UTF-8"))
}

/// A pattern for a path within the folder.
pub(super) fn exclusion(glob: &str) -> Result<Pattern, PatternError> {
    let glob = glob.trim_end_matches('/');
    match glob.contains('/') {
        true => Pattern::new(glob.trim_start_matches("./").trim_start_matches('/')),
        false => Pattern::new(&format!("**/{glob}")),
    }
}

/// Any other error may hide files, and so must fail the command.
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
    /// Fails for what would stop this file's upload, whatever the gateway's state.
    pub(super) fn check_sendable(&self, s3: &S3) -> Result<()> {
        let Self { path, place: Place { bucket, key }, .. } = self;
        ensure!(key.len() <= MAX_KEY_BYTES, "its name would be longer than {MAX_KEY_BYTES} bytes");
        s3.upload(bucket, key, path, &[])?;
        File::open(path).map(drop).context("cannot read the file")
    }

    /// The receipt, if fresh proofs show that the network keeps exactly these bytes under its name,
    /// in a version that is no step back from the lab's `own`. Neither a size nor a date is believed.
    /// It fails if that name's file may be under a key of the lab's other than `key`.
    pub(super) async fn kept_already(
        &self,
        s3: &S3,
        checker: &Checker,
        upkeep: Option<&Upkeep>,
        own: Option<&Own>,
        key: &LabKey,
    ) -> Result<Option<Receipt>> {
        if !self.is_listed {
            return Ok(None);
        }
        let (shown, is_being_written) = match self.place.current_receipt(s3).await {
            Err(error) if error.downcast_ref().is_some_and(S3Error::is_not_found) => {
                return Ok(None);
            }
            found => found.with_context(|| {
                format!("cannot tell if {} is saved with SSE-C, so it is not replaced", self.place)
            })?,
        };
        let needs_key = !encrypted_parts(&shown.claim.entry.label).is_empty();
        ensure!(key.is_named() || !needs_key, S3Error::Encrypted);
        key.cipher(&shown, 0).context("to replace it, `rm` it first")?;
        if key.is_left_off(&shown) {
            let place = &self.place;
            note(format_args!(
                "warning: {place} has a version that needs no key, and stays readable"
            ));
            return Ok(None);
        }
        let has_same_size = shown.claim.entry.size_bytes() == self.size_bytes;
        let may_skip = self.may_skip && has_same_size && !is_being_written;
        let Some(upkeep) = upkeep.filter(|_| may_skip) else { return Ok(None) };
        let saved = check_file_with_key(shown, checker, &self.path, key).await.ok();
        let saved = saved.filter(|it| own.is_none_or(|own| !own.outdates(it)));
        let Some(receipt) = saved else { return Ok(None) };
        Ok(upkeep.keeps(&receipt).await?.then_some(receipt))
    }
}
