//! Proof that gateways have the same folders, by whatever path, and not copies of them.
//!
//! Each folder has a file with the ids of the latest starts. Gateways tell the catalogue what they
//! read there, and a newcomer is let in once another reads the same as it does. Until then it keeps
//! its own id in the files, so a copy that is refreshed from the original never matches.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Room for sixteen ids. The files are written in place and stay within one block, so that a gateway
/// can start on a full disk.
const MAX_BYTES: usize = 256;

/// The files, and the id of this start.
#[derive(Clone)]
pub(crate) struct FolderIds {
    files: [PathBuf; 2],
    ours: String,
}

impl FolderIds {
    pub(crate) fn new(files: [PathBuf; 2]) -> Self {
        Self { files, ours: hex::encode(rand::random::<[u8; 8]>()) }
    }

    pub(crate) fn read(&self) -> io::Result<String> {
        self.files.iter().map(|file| fs::read(file).map(hex::encode)).collect()
    }

    /// The same, after adding our id to each file that lacks it.
    pub(crate) fn read_with_ours(&self) -> io::Result<String> {
        self.files.iter().map(|file| self.add_ours(file).map(hex::encode)).collect()
    }

    fn add_ours(&self, path: &Path) -> io::Result<Vec<u8>> {
        let mut file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(path)?;
        let (ours, mut ids) = (self.ours.as_bytes(), Vec::new());
        file.read_to_end(&mut ids)?;
        if !ids.chunks(ours.len()).any(|id| id == ours) {
            let length = ids.len().max(MAX_BYTES);
            ids = [ours, &ids].concat();
            ids.truncate(length);
            file.write_all_at(&ids, 0)?;
        }
        Ok(ids)
    }
}
