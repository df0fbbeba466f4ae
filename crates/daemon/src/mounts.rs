//! Tells an emptied folder from one whose disk is not mounted.
//!
//! A folder with no data is used only on the mount where it was last used. The kernel says which
//! part of a file system is mounted, so that holds in a container too: a volume is `/volume` while
//! the host has mounted its disk, and `/volume[/mnt/disk]` while the host's mount point is bare.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf, absolute};
use std::sync::Mutex;
use std::{fmt, fs, io};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::{FileError, lock};

/// Several disks may be opened at once, and they share one record.
static EDITING: Mutex<()> = Mutex::new(());

/// Which mount each of a role's folders was last on.
#[derive(Debug, Clone)]
pub struct Mounts(PathBuf);

impl Mounts {
    /// The record lies beside this file. A folder on the same mount needs none, since the two can
    /// only go missing together.
    pub fn beside(file: &Path) -> Self {
        Self(file.with_extension("mounts.json"))
    }

    /// Fails if a folder has no data and is not on its last mount. Otherwise it records the mount.
    pub fn admit(&self, folder: &Path, has_data: bool) -> Result<(), FileError> {
        // A disk that hangs must not hold the lock.
        let (now, _one_at_a_time) = (Mount::of(folder), lock(&EDITING));
        let (mut record, file) = (self.read(), self.0.display());
        let last = record.remove(folder);
        let name = now.as_ref().map(Mount::to_string);
        if last == name {
            return Ok(());
        }
        if let Some(last) = last.as_ref().filter(|_| !has_data) {
            let problem = format!(
                "this folder has no data, and no disk is mounted at {last}, where it was. It is now \
                 on {}. Mount its disk, or remove {file} to start empty there",
                name.as_deref().unwrap_or("another mount")
            );
            return Err(FileError::new(folder, problem));
        }
        let apart = now.filter(|now| Some(now) != Mount::of(&self.0).as_ref());
        if last.is_none() && apart.is_none() {
            return Ok(());
        }
        record.extend(apart.as_ref().map(|mount| (folder.to_owned(), mount.to_string())));
        match (self.write(&record), apart) {
            (Ok(()), _) => {}
            // Without a record, every start would take a host's bare mount point for a new volume.
            (Err(error), Some(mount)) if !has_data && !mount.is_whole() => {
                let problem = format!(
                    "this folder has no data, and nothing shows that {mount} is its disk, since \
                     {file} cannot be written: {error}. Make that file's folder writable"
                );
                return Err(FileError::new(folder, problem));
            }
            (Err(error), _) => {
                tracing::warn!(%error, %file, "cannot record where a disk is mounted")
            }
        }
        Ok(())
    }

    fn read(&self) -> BTreeMap<PathBuf, String> {
        let json = fs::read(&self.0).ok();
        json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
    }

    fn write(&self, record: &BTreeMap<PathBuf, String>) -> io::Result<()> {
        crate::write_atomically(&self.0, &serde_json::to_vec_pretty(record)?)
    }
}

/// A line of the kernel's table of mounts. It leaves out the device, so that a new disk can take the
/// place of an old one.
#[derive(PartialEq)]
struct Mount {
    at: String,
    /// The folder of its file system that is mounted.
    root: String,
}

impl Mount {
    /// The mount that a path is on, or would be made on.
    fn of(path: &Path) -> Option<Self> {
        let stat = |path| statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok();
        let id = absolute(path).ok()?.ancestors().find_map(stat)?.stx_mnt_id.to_string();
        let table = fs::read("/proc/self/mountinfo").ok()?;
        String::from_utf8_lossy(&table).lines().find_map(|line| {
            let [own, _, _, root, at, ..] = Vec::from_iter(line.split(' '))[..] else {
                return None;
            };
            (own == id).then(|| Self { at: at.into(), root: root.into() })
        })
    }

    fn is_whole(&self) -> bool {
        self.root == "/"
    }
}

impl fmt::Display for Mount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.at)?;
        if self.is_whole() { Ok(()) } else { write!(f, "[{}]", self.root) }
    }
}
