//! What the kernel says of a disk, and keeping its page cache from helping.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise, major, minor};

const EVICTION_PAUSE: Duration = Duration::from_millis(100);

/// The requests that the whole device under a folder has completed, whoever made them.
#[derive(Clone, Copy)]
pub(crate) struct Requests {
    pub(crate) reads: u64,
    pub(crate) writes: u64,
}

impl Requests {
    pub(crate) fn under(folder: &Path) -> Result<Self> {
        let device = fs::metadata(folder)?.dev();
        let path = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
        let text = fs::read_to_string(path).context("that folder is on no block device")?;
        let columns = text.split_whitespace().map(str::parse).collect::<Result<Vec<u64>, _>>()?;
        Ok(Self { reads: columns[0], writes: columns[4] })
    }

    pub(crate) fn since(self, earlier: Self) -> Self {
        Self { reads: self.reads - earlier.reads, writes: self.writes - earlier.writes }
    }
}

pub(crate) fn evict(file: &File) {
    _ = fadvise(file, 0, None, Advice::DontNeed);
}

/// From now on, no byte of a file in this folder stays cached for over a tenth of a second.
pub(crate) fn keep_uncached(folder: PathBuf) {
    std::thread::spawn(move || {
        loop {
            let entries = fs::read_dir(&folder).into_iter().flatten().flatten();
            entries.filter_map(|entry| File::open(entry.path()).ok()).for_each(|file| evict(&file));
            std::thread::sleep(EVICTION_PAUSE);
        }
    });
}

/// Has the whole machine forget what it has read, programs and folders included.
pub(crate) fn drop_caches() -> Result<()> {
    rustix::fs::sync();
    fs::write("/proc/sys/vm/drop_caches", "3").context("only root can drop the caches")
}
