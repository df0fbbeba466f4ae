//! A download that is not whole yet. It lies hidden beside its goal, where a second attempt finds it.

use std::ffi::OsStr;
use std::fs::File;
use std::future::pending;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use client::s3::Stamp;
use futures::{FutureExt, Stream, StreamExt};
use itertools::Itertools;
use protocol::Receipt;
use rustix::fs::{AtFlags, OFlags, openat, renameat, unlinkat};
use tokio::sync::{mpsc, watch};

use super::attributes::Attributes;
use super::goal::Goal;
use super::growing::Growing;
use super::progress::Share;
use crate::options::check_replaceable;
use crate::output::note;

const PREFIX: &str = ".lanternvault-";
const SUFFIX: &str = ".part";
/// The smallest hole that common file systems make.
const BLOCK_BYTES: usize = 4096;
/// How many may wait for a write. A gateway's have up to 400 KB, and a node's a few megabytes.
const CHUNKS_AHEAD: usize = 8;

#[derive(Debug, thiserror::Error)]
#[error("what arrived fails its check and was not kept; try again")]
struct Wrong;

pub(super) struct Draft<'a> {
    goal: &'a Path,
    path: PathBuf,
    /// Every change goes through this, since someone may put a link into the path meanwhile.
    folder: OwnedFd,
    file: Arc<File>,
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
            OFlags::RDWR | OFlags::CREATE | OFlags::APPEND | OFlags::NOFOLLOW | OFlags::CLOEXEC;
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

    /// Appends the rest of the file, and checks and syncs it meanwhile. It is thrown away if it fails
    /// its check.
    pub(super) async fn fill(
        &mut self,
        rest: impl Stream<Item = Result<Bytes>>,
        receipt: &Receipt,
        goal: &Goal<'_>,
        share: &Share<'_>,
    ) -> Result<()> {
        let (grown, size) = watch::channel(self.size_bytes);
        let growing = Growing { file: self.file.clone(), size };
        let goal_path = self.goal;
        let synced = growing.sync().map(|it| it.with_context(|| cannot_write(goal_path)));
        let checked = growing.check(receipt, goal.checker, goal.key).map(|it| it.context(Wrong));
        // A download that breaks off fails before its check can.
        let filled = tokio::try_join!(self.append(rest, grown, share), synced, checked);
        if filled.as_ref().is_err_and(|error| error.is::<Wrong>()) {
            self.discard()?;
        }
        filled.map(drop)
    }

    /// More arrives while each write is under way.
    async fn append(
        &mut self,
        bytes: impl Stream<Item = Result<Bytes>>,
        grown: watch::Sender<u64>,
        share: &Share<'_>,
    ) -> Result<()> {
        let (arrived, mut unwritten) = mpsc::channel(CHUNKS_AHEAD);
        let receive = async move {
            let mut bytes = pin!(bytes);
            while let Some(chunk) = bytes.next().await {
                let is_broken = chunk.is_err();
                if arrived.send(chunk).await.is_err() || is_broken {
                    break;
                }
            }
            drop(arrived);
            pending().await
        };
        let write = async {
            let mut chunks = Vec::new();
            while unwritten.recv_many(&mut chunks, CHUNKS_AHEAD).await > 0 {
                let (whole, broken): (Vec<Bytes>, Vec<_>) = chunks.drain(..).partition_result();
                self.write(whole).await?;
                grown.send_replace(self.size_bytes);
                share.reach(self.size_bytes);
                broken.into_iter().try_for_each(Err)?;
            }
            Ok(())
        };
        tokio::select! { written = write => written, never = receive => never }
    }

    async fn write(&mut self, chunks: Vec<Bytes>) -> Result<()> {
        let more_bytes: u64 = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        if self.size_bytes + more_bytes > self.whole_bytes {
            self.discard()?;
            bail!("more arrived than its receipt is for, so it was not kept; try again");
        }
        let (file, start) = (self.file.clone(), self.size_bytes);
        let append =
            move || chunks.iter().try_fold(start, |at, it| append_with_holes(&file, at, it));
        self.size_bytes =
            daemon::blocking(append).await.with_context(|| cannot_write(self.goal))?;
        Ok(())
    }

    /// Gives its name to a file that [`Self::fill`] has passed. `replaced` is the stamp that the file
    /// of that name had when it was judged, if there was one.
    pub(super) async fn finish(
        self,
        receipt: Receipt,
        goal: &Goal<'_>,
        replaced: Option<Stamp>,
    ) -> Result<Receipt> {
        if let Err(error) = goal.check_accepted(&receipt, Some(&self.path)).await {
            self.discard()?;
            return Err(error);
        }
        let file = &*self.file;
        // The renaming goes by name.
        let [written, named] = [file.metadata()?, self.path.symlink_metadata()?];
        ensure!(
            (written.dev(), written.ino()) == (named.dev(), named.ino()),
            "its draft was replaced meanwhile, so it was not kept; try again"
        );
        let timed = self.attributes.restore_time(file);
        ensure!(
            Stamp::of(self.goal).ok().is_none_or(|now| Some(now) == replaced),
            "{} was written to meanwhile, so it was left as it is",
            self.goal.display()
        );
        renameat(&self.folder, name_of(&self.path), &self.folder, name_of(self.goal))
            .with_context(|| cannot_write(self.goal))?;
        // The mode comes last, since a read-only draft could not be taken up again.
        if let Err(error) = timed.and(self.attributes.restore_mode(file)) {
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

/// Appends to a file of `size_bytes`, and returns its new size. A block of zeros becomes a hole, so
/// that a sparse file takes no more room than it did. The size never runs ahead of what has arrived,
/// since a second attempt goes on from it.
fn append_with_holes(mut file: &File, mut size_bytes: u64, bytes: &[u8]) -> io::Result<u64> {
    let to_boundary = BLOCK_BYTES - (size_bytes % BLOCK_BYTES as u64) as usize;
    let (head, rest) = bytes.split_at(to_boundary.min(bytes.len()));
    let blocks = [head].into_iter().chain(rest.chunks(BLOCK_BYTES));
    let mut done_bytes = 0;
    for (is_hole, run) in &blocks.chunk_by(|block| *block == &[0; BLOCK_BYTES][..block.len()]) {
        let run_bytes: usize = run.map(<[u8]>::len).sum();
        size_bytes += run_bytes as u64;
        match is_hole {
            true => file.set_len(size_bytes)?,
            false => file.write_all(&bytes[done_bytes..][..run_bytes])?,
        }
        done_bytes += run_bytes;
    }
    Ok(size_bytes)
}

fn name_of(path: &Path) -> &OsStr {
    path.file_name().unwrap_or_default()
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zeros_become_holes_and_the_bytes_are_right_however_they_arrive() {
        let mut bytes = vec![0; 8 << 20];
        [0, 4095, 4096, 3 << 20, (3 << 20) + 9000].into_iter().for_each(|at| bytes[at] = 1);
        for chunk_bytes in [1000, BLOCK_BYTES, 70_001, bytes.len()] {
            let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
            let (file, mut size_bytes) = (File::options().append(true).open(&path).unwrap(), 0);
            for chunk in bytes.chunks(chunk_bytes) {
                size_bytes = append_with_holes(&file, size_bytes, chunk).unwrap();
                assert_eq!(file.metadata().unwrap().len(), size_bytes);
            }
            assert!(std::fs::read(&path).unwrap() == bytes);
            assert!(file.metadata().unwrap().blocks() * 512 < 1 << 20, "the holes were filled");
        }
    }
}
