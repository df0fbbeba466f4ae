//! Writing files so that a crash leaves the old contents or the new, and never a part.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

/// A long file is synced in pieces, so that another file's sync never queues behind all of it.
const PIECE_BYTES: usize = 2 << 20;

/// What is wrong with a file or folder, in one line for an operator.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct FileError {
    path: PathBuf,
    problem: String,
}

impl FileError {
    /// What is wrong with the file at `path`.
    pub fn new(path: &Path, problem: impl ToString) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }

    /// A file could not be read. Unless that was for want of permission, `advice` is what to do.
    pub fn unreadable(path: &Path, error: io::Error, advice: &str) -> Self {
        let advice = match error.kind() {
            io::ErrorKind::PermissionDenied => "run this as a user who may",
            _ => advice,
        };
        Self::new(path, format!("{error}; {advice}"))
    }
}

/// Replaces a file, durably and in one step. Only its owner can read the new one.
pub fn write_atomically(path: &Path, bytes: &[u8]) -> io::Result<()> {
    write_beside(path, bytes)?.persist(path)?;
    sync_parent(path)
}

/// Like [`write_atomically`], but fails if the file exists.
pub(crate) fn create_atomically(path: &Path, bytes: &[u8]) -> io::Result<()> {
    write_beside(path, bytes)?.persist_noclobber(path)?;
    sync_parent(path)
}

/// Moves a file or a folder that is already synced, so that the move outlasts a power cut.
pub fn rename_durably(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_parent(to)?;
    sync_parent(from)
}

/// What the file system under a folder would still let an ordinary user write.
pub fn free_bytes(folder: &Path) -> io::Result<u64> {
    let space = rustix::fs::statvfs(folder)?;
    Ok(space.f_bavail.saturating_mul(space.f_frsize))
}

/// Creates a folder and any missing parents, so that they outlast a power cut.
pub fn create_folder(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    create_folder(parent(path))?;
    fs::create_dir_all(path)?;
    sync_parent(path)
}

pub(crate) fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn write_beside(path: &Path, bytes: &[u8]) -> io::Result<NamedTempFile> {
    let mut file = NamedTempFile::new_in(parent(path))?;
    for (number, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
        if number > 0 {
            file.as_file().sync_data()?;
        }
        file.write_all(piece)?;
    }
    file.as_file().sync_all()?;
    Ok(file)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(parent(path))?.sync_all()
}
