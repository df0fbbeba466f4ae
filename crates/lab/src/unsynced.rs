//! What a command has written and not yet synced. Syncing a whole file system would also wait for
//! all that others have written to it, such as an instrument's last gigabytes.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use daemon::lock;

/// Beyond this many, one sync of the whole file system is quicker than one for each.
const MOST_PATHS: usize = 64;

/// Files and folders.
#[derive(Default)]
pub(super) struct Unsynced(Mutex<BTreeSet<PathBuf>>);

impl Unsynced {
    /// For a file that has been written or removed. The folders above it, up to `root`, may be new.
    pub(super) fn add(&self, path: &Path, root: &Path) {
        let mut paths = lock(&self.0);
        if paths.len() <= MOST_PATHS {
            paths
                .extend(path.ancestors().take_while(|it| it.starts_with(root)).map(Path::to_owned));
        }
    }

    /// Syncs them. If they are many, it syncs the file system of `root` instead.
    pub(super) fn sync(&self, root: &Path) -> io::Result<()> {
        let paths = lock(&self.0).clone();
        if paths.len() > MOST_PATHS {
            return Ok(rustix::fs::syncfs(File::open(root)?)?);
        }
        paths.iter().try_for_each(|path| match File::open(Path::new(".").join(path)) {
            Ok(file) => file.sync_all(),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            // A folder may let us write, and not read.
            Err(_) => Ok(rustix::fs::syncfs(File::open(root)?)?),
        })
    }
}

/// The nearest folder above this path that is there. Its entry for the rest has yet to be made.
pub(super) fn existing_part(path: &Path) -> &Path {
    path.ancestors().find(|it| it.exists()).unwrap_or(Path::new(""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_synced_with_the_folders_that_may_be_new_and_the_list_has_a_bound() {
        let (unsynced, root) = (Unsynced::default(), Path::new("/lab/receipts"));
        unsynced.add(&root.join("bucket/file"), root);
        let wanted = ["/lab/receipts", "/lab/receipts/bucket", "/lab/receipts/bucket/file"];
        assert!(lock(&unsynced.0).iter().eq(wanted.map(Path::new)));
        (0..1000).for_each(|number| unsynced.add(&root.join(number.to_string()), root));
        assert_eq!(lock(&unsynced.0).len(), MOST_PATHS + 1);
    }
}
