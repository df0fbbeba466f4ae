//! Staying inside a local folder that others can change. They can put a link into a path after it has
//! been checked, so the path is opened one name at a time, and no link is followed.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::fs::{Mode, OFlags, mkdirat, open, openat};
use rustix::io::Errno;

/// This needs no right to list the folder.
const FOLDER: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

/// Opens the folder `names` within `root`, and makes what is missing of it. Only `root` may lead
/// through links.
pub fn make_beneath(root: &Path, names: &Path) -> io::Result<OwnedFd> {
    std::fs::create_dir_all(root)?;
    descend(root, names, true)
}

fn descend(root: &Path, names: &Path, may_make: bool) -> io::Result<OwnedFd> {
    let mut folder = open(Path::new(".").join(root), FOLDER, Mode::empty())?;
    for name in names {
        let enter = || openat(&folder, name, FOLDER | OFlags::NOFOLLOW, Mode::empty());
        folder = match enter() {
            Err(Errno::NOENT) if may_make => match mkdirat(&folder, name, 0o777.into()) {
                Ok(()) | Err(Errno::EXIST) => enter(),
                Err(error) => Err(error),
            },
            entered => entered,
        }?;
    }
    Ok(folder)
}

/// Opens a file to read, unless its path leads out of `root`, which must be canonical.
pub(super) fn open_within(root: Option<&Path>, path: &Path) -> io::Result<File> {
    let Some(root) = root else { return File::open(path) };
    let real = path.canonicalize()?;
    let inside = real.strip_prefix(root).ok().and_then(|it| it.parent().zip(it.file_name()));
    let (names, name) = inside.ok_or_else(|| {
        io::Error::other(format!("it now leads to {}, which is outside the folder", real.display()))
    })?;
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(openat(descend(root, names, false)?, name, flags, Mode::empty())?.into())
}
