//! Tells a new disk from one that is not mounted. Both lack the node's files.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf, absolute};

use daemon::{FileError, is_mount_point};

/// Succeeds if `data_dir` exists, or can be made on a disk that is plainly there: one that is
/// mounted where the folder would begin, or the one that has the node's key beside the folder.
pub(crate) fn check_mounted(data_dir: &Path, key_file: &Path) -> Result<(), FileError> {
    let failed = |error| FileError::new(data_dir, error);
    let (folder, key_file) =
        (absolute(data_dir).map_err(failed)?, absolute(key_file).map_err(failed)?);
    let nearest = folder.ancestors().find(|it| it.exists()).unwrap_or(&folder);
    let is_beside_key = folder.parent() == key_file.parent();
    // A file in the way is reported when the folder is made.
    let is_blocked = !nearest.is_dir();
    if nearest == folder
        || is_blocked
        || is_beside_key
        || is_mount_point(nearest).map_err(failed)?
    {
        return Ok(());
    }
    let problem = format!(
        "this folder is missing, and no disk is mounted at {}; mount the node's disk, \
         or make the folder if the node is to start empty there",
        nearest.display()
    );
    Err(FileError::new(data_dir, problem))
}

/// Where each of the node's folders last had its file system mounted. The record lies beside the
/// node's key, which is on none of those disks.
#[derive(Debug, Clone)]
pub(crate) struct Mounts(PathBuf);

impl Mounts {
    pub(crate) fn beside(key_file: &Path) -> Self {
        Self(key_file.with_extension("mounts.json"))
    }

    /// Fails if the file system that this folder was last on is not mounted.
    pub(super) fn check(&self, folder: &Path) -> Result<(), FileError> {
        let Some(bare) = self.read().remove(folder).filter(|it| !begins_file_system(it)) else {
            return Ok(());
        };
        let problem = format!(
            "this folder has no data, and no disk is mounted at {}, where one was; mount it, or \
             remove {} if the node is to start empty there",
            bare.display(),
            self.0.display()
        );
        Err(FileError::new(folder, problem))
    }

    /// Records where a folder that is in use is mounted.
    pub(super) fn note(&self, folder: &Path) {
        let (mut mounts, whole) = (self.read(), absolute(folder).unwrap_or_default());
        let now = whole.ancestors().find(|it| begins_file_system(it)).map(Path::to_owned);
        if mounts.remove(folder) != now {
            mounts.extend(now.map(|mount_point| (folder.to_owned(), mount_point)));
            let json = serde_json::to_vec_pretty(&mounts).map_err(std::io::Error::other);
            if let Err(error) = json.and_then(|json| daemon::write_atomically(&self.0, &json)) {
                tracing::warn!(%error, file = ?self.0, "cannot record where a disk is mounted");
            }
        }
    }

    fn read(&self) -> BTreeMap<PathBuf, PathBuf> {
        let json = std::fs::read(&self.0).ok();
        json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
    }
}

/// It goes by the device, since a service manager may bind a bare mount point onto itself.
fn begins_file_system(folder: &Path) -> bool {
    let device = |path: &Path| Some(path.metadata().ok()?.dev());
    device(folder).zip(folder.parent().and_then(device)).is_some_and(|(own, above)| own != above)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_missing_folder_is_made_only_on_a_disk_that_is_there() {
        let home = tempfile::tempdir().unwrap();
        let check = |path| check_mounted(&home.path().join(path), &home.path().join("node.key"));
        fs::create_dir(home.path().join("disk0")).unwrap();
        for unmounted in ["disk0/lanternvault", "disk0/a/b", "disk1/lanternvault"] {
            assert!(check(unmounted).unwrap_err().to_string().contains("no disk is mounted"));
        }
        // Emptied, beside the key, and on a new file system.
        for present in ["disk0", "data", "/proc/lanternvault/node"] {
            check(present).unwrap();
        }
        check("/no-such-disk/lanternvault").unwrap_err();
    }
}
