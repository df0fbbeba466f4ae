//! A role's data folder: one process at a time, and only ever one role of one network.

use std::fmt::Display;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use crate::files::{self, FileError};

const STAMP_FILE: &str = "STAMP";
/// A stamp with at most one wrong byte in this many is ours, and has rotted.
const STAMP_BYTES_PER_ERROR: usize = 32;

/// The sole right to use a data folder, until this is dropped or the process ends.
#[derive(Debug)]
pub struct DataDir {
    path: PathBuf,
    _lock: File,
}

impl DataDir {
    /// Locks the folder, creating and stamping it if it is new.
    pub fn open(path: &Path, role: &str, network: impl Display) -> Result<Self, FileError> {
        let stamp = format!("a {role} of network {network}");
        let opened = lock(path).and_then(|lock| check_stamp(path, &stamp).map(|()| lock));
        let lock = opened.map_err(|error| FileError::new(path, error))?;
        Ok(Self { path: path.to_owned(), _lock: lock })
    }

    /// Where the folder is.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

/// Locks the folder itself, so that deleting what is in it lets no second process in.
fn lock(path: &Path) -> io::Result<File> {
    files::create_folder(path).map_err(|error| {
        io::Error::other(format!("{error}; mount its disk and make it, or choose another folder"))
    })?;
    let folder = File::open(path)?;
    match folder.try_lock() {
        Ok(()) => Ok(folder),
        Err(TryLockError::Error(error)) => Err(error),
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::other("another process is using this folder; stop it first"))
        }
    }
}

fn check_stamp(folder: &Path, ours: &str) -> io::Result<()> {
    let path = folder.join(STAMP_FILE);
    let line = format!("{ours}\n");
    match fs::read(&path) {
        Ok(found) if found.trim_ascii() == ours.as_bytes() => Ok(()),
        Ok(found) if has_rotted_from(&found, line.as_bytes()) => {
            tracing::warn!(path = %path.display(), "correcting a stamp that has rotted");
            if let Err(error) = files::write_atomically(&path, line.as_bytes()) {
                tracing::warn!(%error, "cannot rewrite the stamp");
            }
            Ok(())
        }
        Ok(found) if line.as_bytes().starts_with(&found) => Err(io::Error::other(format!(
            "this folder's {STAMP_FILE} is damaged: it is cut short. If you are sure that the folder \
             belongs to {}, remove that file",
            abridged(ours)
        ))),
        Ok(found) => Err(io::Error::other(format!(
            "this folder belongs to {}, not to {}; check the key and the genesis, or choose another folder",
            abridged(&String::from_utf8_lossy(&found)).escape_debug(),
            abridged(ours)
        ))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            files::write_atomically(&path, line.as_bytes())
        }
        Err(error) => Err(error),
    }
}

/// Another role's stamp has another length, and another key differs in nearly all of its digits.
fn has_rotted_from(found: &[u8], ours: &[u8]) -> bool {
    let wrong_bytes = found.iter().zip(ours).filter(|(a, b)| a != b).count();
    found.len() == ours.len() && wrong_bytes <= ours.len() / STAMP_BYTES_PER_ERROR
}

/// The start of a key is enough to tell it from another.
fn abridged(stamp: &str) -> String {
    stamp.split_whitespace().map(|word| format!("{word:.12}")).collect::<Vec<_>>().join(" ")
}
