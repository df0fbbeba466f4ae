//! What the node does with metadata that fails its checksum: it corrects it if it can, and
//! otherwise moves it into quarantine. It never deletes a file because it cannot parse it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// In `data_dir`.
const QUARANTINE_FOLDER: &str = "quarantine";

/// Flips each bit in turn until `read` accepts the bytes, and leaves them so. That is safe only if
/// `read` checks a cryptographic hash. The work grows with the square of the length.
pub(crate) fn correct_one_bit<T>(bytes: &mut [u8], read: impl Fn(&[u8]) -> Option<T>) -> Option<T> {
    (0..bytes.len() * 8).find_map(|bit| {
        let mask = 1 << (bit % 8);
        bytes[bit / 8] ^= mask;
        read(bytes).or_else(|| {
            bytes[bit / 8] ^= mask;
            None
        })
    })
}

/// The files in one node's quarantine.
#[derive(Debug)]
pub(crate) struct Quarantine(PathBuf);

impl Quarantine {
    pub(crate) fn in_folder(data_dir: &Path) -> Self {
        Self(data_dir.join(QUARANTINE_FOLDER))
    }

    /// Moves a file here, under a name that begins with its old one.
    pub(crate) fn take(&self, path: &Path) -> io::Result<()> {
        tracing::error!(path = %path.display(), "a file cannot be parsed, and goes into quarantine");
        ensure_folder(&self.0)?;
        let mut name = path.file_name().unwrap_or_default().to_owned();
        name.push(format!(".{:016x}", rand::random::<u64>()));
        daemon::rename_durably(path, &self.0.join(name))
    }

    /// Adds a copy of a file from another disk, unless one of this name is here.
    pub(crate) fn add(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        ensure_folder(&self.0)?;
        let path = self.0.join(name);
        if path.try_exists()? { Ok(()) } else { daemon::write_atomically(&path, bytes) }
    }

    /// The files whose names begin like this.
    pub(crate) fn files(&self, prefix: &str) -> io::Result<Vec<PathBuf>> {
        let mut files = Vec::new();
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(files),
            entries => entries?,
        };
        for entry in entries {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(prefix) {
                files.push(entry.path());
            }
        }
        Ok(files)
    }
}

/// Makes a folder if it is missing. Its parent is never made, since that may be an unmounted disk.
pub(crate) fn ensure_folder(folder: &Path) -> io::Result<()> {
    match fs::create_dir(folder) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        created => created.and_then(|()| {
            folder.parent().map_or(Ok(()), |parent| fs::File::open(parent)?.sync_all())
        }),
    }
}

/// Passes over a write or a sync that a read-only file system refuses, for the sake of reading on.
pub(crate) fn unless_read_only(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| match error.kind() {
        ErrorKind::ReadOnlyFilesystem => Ok(()),
        _ => Err(error),
    })
}

/// Passes over a failed write or sync at the start, since the disk may have the last copy of something.
pub(crate) fn read_on_despite(outcome: io::Result<()>) {
    if let Err(error) = unless_read_only(outcome) {
        tracing::error!(%error, "a disk cannot be synced, and is read all the same");
    }
}
