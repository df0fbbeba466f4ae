//! The tenants as a running gateway sees them: never older than the file.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use daemon::lock;

use super::{TenantError, Tenants};

/// Tells one state of the file from the next, since every edit replaces the file.
type Stamp = Option<[i64; 4]>;

pub(crate) struct Roster {
    path: PathBuf,
    latest: Mutex<(Stamp, Arc<Tenants>)>,
}

impl Roster {
    pub(crate) fn open(path: PathBuf) -> Result<Self, TenantError> {
        let latest = Mutex::new((stamp(&path), Arc::new(Tenants::read(&path)?)));
        Ok(Self { path, latest })
    }

    /// Looks at the file every time, so that a revoked key is refused on the very next request.
    /// A file that cannot be read lets nobody in, since it may be the one that revokes a key.
    pub(crate) fn now(&self) -> Result<Arc<Tenants>, TenantError> {
        let stamp = stamp(&self.path);
        let mut latest = lock(&self.latest);
        if latest.0 != stamp {
            *latest = (stamp, Arc::new(Tenants::read(&self.path)?));
        }
        Ok(latest.1.clone())
    }
}

fn stamp(path: &Path) -> Stamp {
    let file = path.metadata().ok()?;
    Some([file.ino().cast_signed(), file.len().cast_signed(), file.ctime(), file.ctime_nsec()])
}
