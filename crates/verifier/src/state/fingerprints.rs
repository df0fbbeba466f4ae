//! The first bytes of each executed block's digest, which outlast the block by weeks. With them the
//! verifiers can show one that was long away that they are still on its log.
//!
//! Each file has a place for every height of one section, and zeros where we skipped blocks. Nothing
//! is synced, since a power cut leaves zeros too, and the blocks are then executed again.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use daemon::{FileError, lock};

const FOLDER: &str = "fingerprints";
const SECTION_BLOCKS: u64 = 1 << 20;
/// They take 8 MiB each. All last for 11 weeks if the ledger is idle, and 4 days at its fastest.
const SECTIONS_KEPT: u64 = 32;

/// It tells honest verifiers' blocks apart. A liar need not forge one, and counts as one of the f.
pub(super) type Fingerprint = [u8; 8];

pub(super) fn fingerprint(digest: &[u8; 32]) -> Fingerprint {
    std::array::from_fn(|index| digest[index])
}

pub(crate) struct Fingerprints {
    folder: PathBuf,
    /// The section that was last written. It stays open, so that a block needs no free descriptor.
    open: Mutex<Option<(PathBuf, File)>>,
}

impl Fingerprints {
    pub(crate) fn in_folder(secrets_dir: &Path) -> Self {
        Self { folder: secrets_dir.join(FOLDER), open: Mutex::default() }
    }

    pub(crate) fn get(&self, height: u64) -> Option<Fingerprint> {
        let ((path, offset), mut found) = (self.place(height), Fingerprint::default());
        File::open(path).ok()?.read_exact_at(&mut found, offset).ok()?;
        Some(found).filter(|it| *it != Fingerprint::default())
    }

    /// Whether we are known to have executed another block at that height.
    pub(crate) fn contradicts(&self, height: u64, digest: &[u8; 32]) -> bool {
        self.get(height).is_some_and(|ours| ours != fingerprint(digest))
    }

    pub(crate) fn set(&self, height: u64, digest: &[u8; 32]) -> Result<(), FileError> {
        let ((path, offset), mut open) = (self.place(height), lock(&self.open));
        let mut write = || {
            let section = match open.take() {
                Some(section) if section.0 == path => section,
                _ => (path.clone(), self.open_section(height / SECTION_BLOCKS, &path)?),
            };
            open.insert(section).1.write_all_at(&fingerprint(digest), offset)
        };
        write().map_err(|error| FileError::new(&path, error))
    }

    fn open_section(&self, section: u64, path: &Path) -> io::Result<File> {
        fs::create_dir_all(&self.folder)?;
        self.remove_sections_before((section + 1).saturating_sub(SECTIONS_KEPT))?;
        File::options().write(true).create(true).truncate(false).open(path)
    }

    fn remove_sections_before(&self, first: u64) -> io::Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().parse().is_ok_and(|it: u64| it < first) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    fn place(&self, height: u64) -> (PathBuf, u64) {
        let offset = height % SECTION_BLOCKS * size_of::<Fingerprint>() as u64;
        (self.folder.join((height / SECTION_BLOCKS).to_string()), offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_height_that_was_skipped_or_is_too_old_has_no_fingerprint() {
        let secrets = tempfile::tempdir().unwrap();
        let kept = Fingerprints::in_folder(secrets.path());
        let last = SECTION_BLOCKS * SECTIONS_KEPT - 1;
        for height in [5, SECTION_BLOCKS, last] {
            kept.set(height, &[7; 32]).unwrap();
        }
        assert_eq!(
            [4, 5, 6, last].map(|it| kept.get(it)),
            [None, Some([7; 8]), None, Some([7; 8])]
        );
        kept.set(last + 1, &[8; 32]).unwrap();
        assert_eq!([5, SECTION_BLOCKS].map(|it| kept.get(it)), [None, Some([7; 8])]);
    }
}
