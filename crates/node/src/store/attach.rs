//! Disks that come and go.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock, Weak};

use client::Network;
use daemon::{DataDir, FileError, lock};
use proof::Layout;

use super::disk::Disk;
use super::files::Files;
use super::index::{Index, Spot};
use super::mount::Mounts;
use super::{State, Store};
use crate::DiskConfig;

/// What marks a folder as this node's, so that it never takes another's disk for an empty one.
#[derive(Debug, Clone)]
pub struct Stamp {
    /// The node's key.
    pub node: String,
    /// The network's key.
    pub network: String,
}

impl Stamp {
    /// For the node whose key this is.
    pub fn of(node: &Network) -> Self {
        Self { node: node.key().public().to_string(), network: node.genesis().key.to_string() }
    }

    /// Takes a folder, unless it is in use or is another's.
    pub fn claim(&self, folder: &Path) -> Result<DataDir, FileError> {
        DataDir::open(folder, &format!("node {}", self.node), &self.network)
    }
}

/// Why a disk cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The folder is in use, or is someone else's.
    #[error(transparent)]
    Folder(#[from] FileError),
    /// The table cannot be read or synced.
    #[error("{0}: {1}")]
    Table(String, io::Error),
}

/// The place for one configured disk.
#[derive(Debug)]
pub(super) struct Bay {
    config: DiskConfig,
    disk: Option<Arc<Disk>>,
    /// The bay is vacant only once nobody uses its last disk, or a write that is still under way
    /// could land on the next.
    last: Weak<Disk>,
}

impl Bay {
    pub(super) fn disk(&self) -> Option<Arc<Disk>> {
        self.disk.clone()
    }
}

impl Store {
    /// Reads the tables. The first disk is made if need be, and must work. Any other is taken up
    /// whenever its folder is there.
    pub fn open(disks: Vec<DiskConfig>, layout: Layout, stamp: Stamp) -> Result<Self, OpenError> {
        Self::open_mounted(disks, layout, stamp, None)
    }

    /// The same, but it takes no bare mount point for an empty disk.
    pub(crate) fn open_mounted(
        disks: Vec<DiskConfig>,
        layout: Layout,
        stamp: Stamp,
        mounts: Option<Mounts>,
    ) -> Result<Self, OpenError> {
        let first = disks.first().cloned();
        let bay = |config| Bay { config, disk: None, last: Weak::new() };
        let bays = disks.into_iter().take(u16::MAX.into()).map(bay).collect();
        let state = RwLock::new(State { bays, index: Index::default() });
        let store = Self { layout, stamp, mounts, state, surgery: Mutex::default() };
        first.map_or(Ok(()), |first| store.attach(0, &first))?;
        store.check_disks();
        Ok(store)
    }

    /// How many of the configured disks are not attached.
    pub fn absent_disks(&self) -> usize {
        self.disk_count() - self.attached().len()
    }

    /// The folders of the attached disks, apart from the first.
    pub(crate) fn extra_folders(&self) -> Vec<PathBuf> {
        let state = self.state();
        let attached = state.bays.iter().skip(1).filter(|bay| bay.disk.is_some());
        attached.map(|bay| bay.config.path.clone()).collect()
    }

    /// Lets go of disks that have vanished or been emptied, and takes up those that are there
    /// again. Says whether anything changed.
    pub fn check_disks(&self) -> bool {
        let mut changed = false;
        for (number, disk) in self.attached() {
            if let Err(error) = disk.check_attached() {
                tracing::error!(disk = number, %error, "a disk has vanished or been emptied");
                self.detach(number);
                changed = true;
            }
        }
        self.free_stranded_slots();
        // A folder that is gone is not made again: it may be on a disk that is no longer mounted.
        for (number, config) in self.vacant().iter().filter(|(_, config)| config.path.is_dir()) {
            match self.attach(*number, config) {
                Ok(()) => changed = true,
                Err(error) => tracing::error!(%error, "cannot use a disk"),
            }
        }
        for (number, disk) in self.attached() {
            match disk.check_read_only() {
                Some(true) => tracing::error!(disk = number, "a disk is read-only"),
                Some(false) => tracing::info!(disk = number, "a disk can be written again"),
                None => {}
            }
        }
        changed
    }

    fn vacant(&self) -> Vec<(u16, DiskConfig)> {
        let state = self.state();
        let vacant = (0..).zip(&state.bays).filter(|(_, bay)| bay.last.strong_count() == 0);
        vacant.map(|(number, bay)| (number, bay.config.clone())).collect()
    }

    fn attach(&self, number: u16, config: &DiskConfig) -> Result<(), OpenError> {
        if let Some(mounts) = self.mounts.as_ref().filter(|_| !Files::are_in(&config.path)) {
            mounts.check(&config.path)?;
        }
        let folder = self.stamp.claim(&config.path)?;
        self.mounts.iter().for_each(|mounts| mounts.note(&config.path));
        let table_error = |error| OpenError::Table(config.path.display().to_string(), error);
        let disk = Disk::open(folder, self.layout, config.segments(&self.layout));
        let disk = Arc::new(disk.map_err(table_error)?);

        let _surgery = lock(&self.surgery);
        let loaded = disk.load(|slot, record| {
            self.state_mut().index.insert(&record, Spot { disk: number, slot });
        });
        loaded.map_err(table_error).inspect_err(|_| self.detach(number))?;
        let (last, disk) = (Arc::downgrade(&disk), Some(disk));
        self.state_mut().bays[usize::from(number)] = Bay { config: config.clone(), disk, last };
        tracing::info!(disk = number, path = %config.path.display(), "disk attached");
        Ok(())
    }

    fn detach(&self, number: u16) {
        let mut state = self.state_mut();
        state.index.forget_disk(number);
        let disk = state.bays[usize::from(number)].disk.take();
        // Closing a deleted table frees its blocks, which proofs must not wait for.
        drop(state);
        drop(disk);
    }
}
