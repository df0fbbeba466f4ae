//! Tells a new disk from one that is not mounted. Both lack the node's files.

use std::path::{Path, absolute};

pub(crate) use daemon::Mounts;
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
