//! Tells an emptied folder from one whose disk is not mounted.

use std::collections::BTreeMap;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf, absolute};

use crate::{FileError, is_mount_point};

/// Where each of a role's folders last had its file system mounted.
#[derive(Debug, Clone)]
pub struct Mounts(PathBuf);

impl Mounts {
    /// The record lies beside this file, which must be on none of those disks.
    pub fn beside(file: &Path) -> Self {
        Self(file.with_extension("mounts.json"))
    }

    /// Fails if the file system that this folder was last on is not mounted.
    pub fn check(&self, folder: &Path) -> Result<(), FileError> {
        let Some(bare) = self.read().remove(folder).filter(|it| !begins_file_system(it)) else {
            return Ok(());
        };
        let problem = format!(
            "this folder has no data, and no disk is mounted at {}, where one was; mount it, or \
             remove {} to start empty there",
            bare.display(),
            self.0.display()
        );
        Err(FileError::new(folder, problem))
    }

    /// Records where a folder that is in use is mounted.
    pub fn note(&self, folder: &Path) {
        let (mut mounts, whole) = (self.read(), absolute(folder).unwrap_or_default());
        let now = whole.ancestors().find(|it| begins_file_system(it)).map(Path::to_owned);
        if mounts.remove(folder) != now {
            mounts.extend(now.map(|mount_point| (folder.to_owned(), mount_point)));
            let json = serde_json::to_vec_pretty(&mounts).map_err(std::io::Error::other);
            if let Err(error) = json.and_then(|json| crate::write_atomically(&self.0, &json)) {
                tracing::warn!(%error, file = ?self.0, "cannot record where a disk is mounted");
            }
        }
    }

    fn read(&self) -> BTreeMap<PathBuf, PathBuf> {
        let json = std::fs::read(&self.0).ok();
        json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
    }
}

/// Being a mount point is not enough, since a service manager may bind a bare one onto itself.
fn begins_file_system(folder: &Path) -> bool {
    let device = |path: &Path| Some(path.metadata().ok()?.dev());
    device(folder).zip(folder.parent().and_then(device)).is_some_and(|(own, above)| own != above)
        || covers_another_folder(folder).unwrap_or(false)
}

/// Whether another folder of the same file system is bound here. A listing of the parent still gives
/// the inode that is underneath.
fn covers_another_folder(folder: &Path) -> Option<bool> {
    is_mount_point(folder).ok().filter(|&it| it)?;
    let folder = if folder.is_symlink() { folder.canonicalize().ok()? } else { folder.to_owned() };
    let covered = folder.parent()?.read_dir().ok()?.flatten().find(|it| it.path() == folder)?;
    Some(covered.ino() != folder.metadata().ok()?.ino())
}
