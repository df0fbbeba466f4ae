//! Which receipts the lab has for a folder, without their contents. A command that takes its files
//! one by one reads a file's receipts when it comes to it, so that millions fit in memory.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use daemon::lock;
use protocol::TenantId;

use super::Place;
use super::drawer::OwnDrawer;
use super::kept::{Own, Scan, stem_of};
use super::names::Names;
use crate::output::note;

const ENDING: &str = ".receipt";

/// The receipts that were there when the command began.
pub(super) struct Filed {
    drawer: OwnDrawer,
    place: Place,
    /// How all their paths begin.
    stem: PathBuf,
    /// What each has between that and its ending.
    names: Names<()>,
    /// The other tenants whose receipts the user has been told of.
    strangers: Arc<Mutex<BTreeSet<TenantId>>>,
}

impl Filed {
    pub(super) fn under(place: Place, drawer: &OwnDrawer) -> Self {
        let stem = drawer.path_of(&place);
        let names = drawer.paths_under(&place).filter_map(|found| {
            let path = found.map_err(|it| note(format_args!("warning: {}", it.message))).ok()?;
            Some((after(&stem, &path)?.strip_suffix(ENDING)?.to_owned(), ()))
        });
        let names = names.collect();
        Self { drawer: drawer.clone(), place, stem, names, strangers: Arc::default() }
    }

    /// What they and their marks say of one file. The user is warned of any that is damaged.
    pub(super) async fn own(&self, file: &Place) -> Option<Box<Own>> {
        let stem = self.drawer.path_of(file);
        let prefix = format!("{}.", after(&self.stem, &stem)?);
        let paths = self.names.starting_with(&prefix).map(|(name, ())| {
            let mut path = self.stem.clone().into_os_string();
            path.extend([name, ENDING].map(AsRef::<std::ffi::OsStr>::as_ref));
            PathBuf::from(path)
        });
        let paths = Vec::from_iter(paths.filter(|path| stem_of(path) == stem).map(Ok));
        if paths.is_empty() {
            return None;
        }
        let (drawer, strangers) = (self.drawer.clone(), self.strangers.clone());
        let (place, file) = (self.place.clone(), file.clone());
        let read = move || {
            let scan = Scan::of_paths(paths, &drawer.checker);
            let is_news = |other: &TenantId| lock(&strangers).insert(other.clone());
            drawer.own_in(scan, &place, None, is_news).despite_damage().remove(&file.key)
        };
        daemon::blocking(move || read().map(Box::new)).await
    }
}

/// The rest of a path. Every key is UTF-8, so a path that is not can be no file's.
fn after<'a>(start: &Path, path: &'a Path) -> Option<&'a str> {
    str::from_utf8(path.as_os_str().as_bytes().strip_prefix(start.as_os_str().as_bytes())?).ok()
}
