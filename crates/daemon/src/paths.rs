//! What a path that someone typed really leads to.

use std::io;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

use crate::FileError;

/// Refuses a path that begins with a `~` which no shell has expanded. It is not expanded here,
/// because a service has another home folder than the person who configures it.
pub fn refuse_tilde(path: &Path) -> Result<(), FileError> {
    // `~$draft.docx` is an ordinary name, but `~` and `~user/...` are not.
    let text = path.to_string_lossy();
    if text == "~" || text.starts_with('~') && text.contains('/') {
        let problem = "only a shell knows `~`, so write the path in full; \
                       if a folder really has that name, begin with `./`";
        return Err(FileError::new(path, problem));
    }
    Ok(())
}

/// Whether a file system other than the root one is mounted at this folder.
pub fn is_mount_point(folder: &Path) -> io::Result<bool> {
    let attributes = statx(CWD, folder, AtFlags::empty(), StatxFlags::empty())?.stx_attributes;
    Ok(attributes.contains(StatxAttributes::MOUNT_ROOT) && folder.canonicalize()? != Path::new("/"))
}

/// Whether this is a folder with anything in it.
pub fn has_files(folder: &Path) -> bool {
    folder.read_dir().is_ok_and(|mut entries| entries.next().is_some())
}
