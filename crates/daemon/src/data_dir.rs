//! A role's data folder: one process at a time, and only ever one role of one network.

use std::fmt::Display;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use crate::files::{self, FileError};

const STAMP_FILE: &str = "STAMP";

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
    match fs::read_to_string(&path) {
        Ok(found) if found.trim() == ours => Ok(()),
        Ok(found) => Err(io::Error::other(format!(
            "this folder belongs to {}, not to {}; check the key and the genesis, or choose another folder",
            abridged(&found).escape_debug(),
            abridged(ours)
        ))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            files::write_atomically(&path, format!("{ours}\n").as_bytes())
        }
        Err(error) => Err(error),
    }
}

/// The start of a key is enough to tell it from another.
fn abridged(stamp: &str) -> String {
    stamp.split_whitespace().map(|word| format!("{word:.12}")).collect::<Vec<_>>().join(" ")
}
