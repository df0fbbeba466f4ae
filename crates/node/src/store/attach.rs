//! Disks that come and go.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, RwLock, Weak};
use std::time::Duration;
use std::{io, thread};

use client::Network;
use daemon::{DataDir, FileError, lock};
use proof::Layout;

use super::disk::Disk;
use super::files::Files;
use super::index::{Index, Spot};
use super::mount::Mounts;
use super::record::Record;
use super::{State, Store};
use crate::DiskConfig;

/// The table of a full hard disk takes a few seconds to read.
const LOAD_PATIENCE: Duration = Duration::from_secs(15);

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

/// A disk whose table has been read.
pub(super) struct Loaded {
    config: DiskConfig,
    disk: Arc<Disk>,
    records: Vec<(u32, Record)>,
}

/// The disks that are still being read, by number.
pub(super) type Loading = HashMap<u16, mpsc::Receiver<Result<Loaded, OpenError>>>;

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
        let store = Self {
            layout,
            stamp,
            mounts,
            state,
            surgery: Mutex::default(),
            loading: Mutex::default(),
        };
        if let Some(first) = first {
            store.take_up(0, store.loader(first)()?);
        }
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
        for (number, config) in self.vacant() {
            match self.attach(number, config) {
                Ok(is_attached) => changed |= is_attached,
                Err(error) => tracing::error!(%error, "cannot use a disk"),
            }
        }
        for (number, disk) in self.attached() {
            disk.evict_unsealed(0);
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

    /// Says whether the disk was there, and has been read. One that takes long is left for a later call.
    fn attach(&self, number: u16, config: DiskConfig) -> Result<bool, OpenError> {
        let mut loading = lock(&self.loading);
        let (outcome, patience) = loading.remove(&number).map_or_else(
            || {
                let (load, (sender, outcome)) = (self.loader(config.clone()), mpsc::channel());
                // A folder that is gone is not made again: it may be on a disk that is no longer mounted.
                let load = move || config.path.is_dir().then(|| _ = sender.send(load()));
                _ = thread::Builder::new().name("attach".into()).spawn(load);
                (outcome, LOAD_PATIENCE)
            },
            |outcome| (outcome, Duration::ZERO),
        );
        match outcome.recv_timeout(patience) {
            Ok(loaded) => {
                self.take_up(number, loaded?);
                return Ok(true);
            }
            Err(RecvTimeoutError::Timeout) => {
                if !patience.is_zero() {
                    tracing::error!(disk = number, "going on without a disk until it answers");
                }
                loading.insert(number, outcome);
            }
            Err(RecvTimeoutError::Disconnected) => {}
        }
        Ok(false)
    }

    /// All that attaching asks of a disk. It holds none of the store's locks, since it may hang.
    fn loader(&self, config: DiskConfig) -> impl FnOnce() -> Result<Loaded, OpenError> + use<> {
        let (stamp, mounts, layout) = (self.stamp.clone(), self.mounts.clone(), self.layout);
        move || {
            // Before the table, so that a kill leaves none on a disk that is not recorded.
            if let Some(mounts) = mounts {
                mounts.admit(&config.path, Files::are_in(&config.path))?;
            }
            let folder = stamp.claim(&config.path)?;
            let table_error = |error| OpenError::Table(config.path.display().to_string(), error);
            let disk = Disk::open(folder, layout, config.segments(&layout)).map_err(table_error)?;
            let mut records = Vec::new();
            disk.load(|slot, record| records.push((slot, record))).map_err(table_error)?;
            Ok(Loaded { config, disk: disk.into(), records })
        }
    }

    fn take_up(&self, number: u16, Loaded { config, disk, records }: Loaded) {
        let _surgery = lock(&self.surgery);
        for (slot, record) in records {
            self.state_mut().index.insert(&record, Spot { disk: number, slot });
        }
        let (last, disk) = (Arc::downgrade(&disk), Some(disk));
        self.state_mut().bays[usize::from(number)] = Bay { config: config.clone(), disk, last };
        tracing::info!(disk = number, path = %config.path.display(), "disk attached");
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
