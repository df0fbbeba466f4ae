//! A download that is not whole yet. It lies hidden beside its goal, where a second attempt finds it.

use std::ffi::OsStr;
use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use client::s3::Stamp;
use futures::{Stream, TryStreamExt};
use protocol::Receipt;
use rustix::fs::{AtFlags, OFlags, openat, renameat, unlinkat};
use tokio::io::AsyncWriteExt;

use super::attributes::Attributes;
use super::goal::Goal;
use super::progress::Share;
use super::receipt::check_file_with_key;
use crate::options::check_replaceable;
use crate::output::note;

const PREFIX: &str = ".lanternvault-";
const SUFFIX: &str = ".part";

pub(super) struct Draft<'a> {
    goal: &'a Path,
    path: PathBuf,
    /// Every change goes through this, since someone may put a link into the path meanwhile.
    folder: OwnedFd,
    file: tokio::fs::File,
    attributes: Attributes,
    pub(super) size_bytes: u64,
    /// The size that the receipt certifies.
    whole_bytes: u64,
}

/// A gateway can work out a draft's name, so no file that it names may have one like it. Some file
/// systems ignore case.
pub(super) fn is_draft_name(name: &str) -> bool {
    let name = name.to_lowercase();
    name.starts_with(PREFIX) && name.contains(SUFFIX)
}

/// Whether a name is exactly of the kind that `get` gives to a draft.
pub(super) fn is_own_draft_name(name: &str) -> bool {
    let hash = name.strip_prefix(PREFIX).and_then(|rest| rest.strip_suffix(SUFFIX));
    hash.is_some_and(|hash| hash.len() == 16 && hash.bytes().all(|it| it.is_ascii_hexdigit()))
}

impl<'a> Draft<'a> {
    /// Each version of a file has a draft of its own. The receipt must have been verified.
    pub(super) fn open(place: &Goal<'a>, receipt: &Receipt) -> Result<Self> {
        let goal = place.path;
        check_replaceable(goal)?;
        ensure!(
            !goal.symlink_metadata().is_ok_and(|it| it.is_dir()),
            "cannot write {}, which is a folder: move it, or fetch to another place",
            goal.display()
        );
        let label = &receipt.claim.entry.label;
        let name = blake3::hash(format!("{goal:?} {} {}", label.key, label.version).as_bytes());
        let path = goal.with_file_name(format!("{PREFIX}{:.16}{SUFFIX}", name.to_hex()));
        check_replaceable(&path)?;
        let folder = place.make_folder().with_context(|| cannot_write(goal))?;
        let attributes = Attributes::in_receipt(receipt);
        let flags =
            OFlags::WRONLY | OFlags::CREATE | OFlags::APPEND | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        // A private file is private from its first byte, and a second attempt can always write to it.
        let mode = attributes.permissions().map_or(0o666, |mode| mode | 0o600);
        let file = openat(&folder, name_of(&path), flags, mode.into()).map(File::from);
        let file = file.with_context(|| cannot_write(goal))?;
        ensure!(file.metadata()?.nlink() <= 1, "{} is a hard link: delete it", path.display());
        file.try_lock().ok().context("another `get` is fetching it: wait for that to end")?;
        let (size_bytes, whole_bytes) = (file.metadata()?.len(), receipt.claim.entry.size_bytes());
        Ok(Self { goal, path, folder, attributes, size_bytes, whole_bytes, file: file.into() })
    }

    /// Whether its folder takes names that differ only in case for the same, as on exFAT.
    pub(super) fn ignores_case(&self) -> bool {
        self.path
            .with_file_name(self.path.file_name().unwrap_or_default().to_ascii_uppercase())
            .exists()
    }

    fn discard(&self) -> Result<()> {
        unlinkat(&self.folder, name_of(&self.path), AtFlags::empty())
            .with_context(|| cannot_write(self.goal))
    }

    pub(super) async fn extend(
        &mut self,
        bytes: impl Stream<Item = Result<Bytes>>,
        share: &Share<'_>,
    ) -> Result<()> {
        let mut bytes = pin!(bytes);
        while let Some(chunk) = bytes.try_next().await? {
            if self.size_bytes + chunk.len() as u64 > self.whole_bytes {
                self.discard()?;
                bail!("more arrived than its receipt is for, so it was not kept; try again");
            }
            self.file.write_all(&chunk).await.with_context(|| cannot_write(self.goal))?;
            self.file.flush().await.with_context(|| cannot_write(self.goal))?;
            self.size_bytes += chunk.len() as u64;
            share.reach(self.size_bytes);
        }
        Ok(())
    }

    /// Gives the file its name if it passes its check, and throws it away if not. `replaced` is the
    /// stamp that the file of that name had when it was judged, if there was one.
    pub(super) async fn finish(
        self,
        receipt: Receipt,
        goal: &Goal<'_>,
        replaced: Option<Stamp>,
    ) -> Result<Receipt> {
        let (synced, checked) = tokio::join!(
            self.file.sync_all(),
            check_file_with_key(receipt, goal.checker, &self.path, goal.key)
        );
        synced.with_context(|| cannot_write(self.goal))?;
        if checked.is_err() {
            self.discard()?;
        }
        let receipt =
            checked.context("what arrived fails its check and was not kept; try again")?;
        if let Err(error) = goal.check_accepted(&receipt, Some(&self.path)).await {
            self.discard()?;
            return Err(error);
        }
        let file = self.file.try_clone().await?.into_std().await;
        // The check and the renaming both go by name.
        let [written, named] = [file.metadata()?, self.path.symlink_metadata()?];
        ensure!(
            (written.dev(), written.ino()) == (named.dev(), named.ino()),
            "its draft was replaced meanwhile, so it was not kept; try again"
        );
        let timed = self.attributes.restore_time(&file);
        ensure!(
            Stamp::of(self.goal).ok().is_none_or(|now| Some(now) == replaced),
            "{} was written to meanwhile, so it was left as it is",
            self.goal.display()
        );
        renameat(&self.folder, name_of(&self.path), &self.folder, name_of(self.goal))
            .with_context(|| cannot_write(self.goal))?;
        // The mode comes last, since a read-only draft could not be taken up again.
        if let Err(error) = timed.and(self.attributes.restore_mode(&file)) {
            let goal = self.goal.display();
            note(format_args!("warning: cannot set the time or mode of {goal}: {error}"));
        }
        Ok(receipt)
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        if self.size_bytes == 0 {
            _ = self.discard();
        }
    }
}

fn name_of(path: &Path) -> &OsStr {
    path.file_name().unwrap_or_default()
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
