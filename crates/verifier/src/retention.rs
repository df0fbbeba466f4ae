//! Which blocks a verifier keeps, and the state that it could replay them from.
//!
//! `secrets_dir` always holds enough to rebuild the ledger: a starting state, and every block since.
//! That state is the genesis at first, and the local backup once any block is missing or to be deleted.
//! The log also reaches back to the operator's last backup, in case the local one is damaged too,
//! unless that would take more than `max_log_mb`.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use daemon::{FileError, blocking};
use prometheus_client::metrics::gauge::Gauge;
use protocol::Genesis;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use crate::shared::Shared;
use crate::state::{Checkpoint, Digest, Loaded, Shelf, Store, StoreError};
use crate::{Config, Error};

const DEFAULT_KEEP_BLOCKS: u64 = 32_768;
/// Eight times what that many blocks take at full size. A liar can fill blocks with junk.
const DEFAULT_MAX_LOG_MB: u64 = 4096;
/// After a check of the local backup, the next waits so many times as long as it took.
const CHECK_PAUSE_FACTOR: u32 = 100;
const LOCAL_BACKUP_FOLDER: &str = "backup";
const LAST_BACKUP_FILE: &str = "last-backup.json";
const LOG_START_FILE: &str = "log-start.json";

/// The last backup that the operator made of this verifier.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LastBackup {
    pub(crate) height: u64,
    pub(crate) digest: Digest,
}

impl LastBackup {
    pub(crate) fn read(secrets_dir: &Path) -> Result<Option<Self>, FileError> {
        read_json(&secrets_dir.join(LAST_BACKUP_FILE))
    }

    pub(crate) fn record(self, secrets_dir: &Path) -> Result<(), FileError> {
        write_json(&secrets_dir.join(LAST_BACKUP_FILE), &self)
    }
}

#[derive(Clone)]
pub(crate) struct Retention {
    config: Config,
    /// It knows the store of the checkpoints that are backed up.
    shelf: Arc<Shelf>,
    /// The local backup's height, or 0 for the genesis.
    local_height: u64,
    /// When the local backup is next read back.
    check_at: Instant,
    /// The committee of the last checkpoint.
    epoch: u32,
    log_bytes: Gauge,
    needs_backup: Gauge,
}

impl Retention {
    pub(crate) async fn open(config: &Config, shared: &Shared) -> Result<Self, Error> {
        let Shared { shelf, metrics, .. } = shared;
        let mut retention = Self {
            config: config.clone(),
            shelf: shelf.clone(),
            local_height: 0,
            check_at: Instant::now(),
            epoch: 0,
            log_bytes: metrics.log_bytes.clone(),
            needs_backup: metrics.needs_backup.clone(),
        };
        let read = |this: &mut Self| Ok(this.local_backup()?.height().unwrap_or(0));
        retention.local_height = retention.on_disk(read).await?;
        Ok(retention)
    }

    /// Copies the local backup into `store`, if it is whole and at least this high.
    pub(crate) async fn install_local_backup(
        &self,
        mut store: Store,
        genesis: &Genesis,
        at_least: u64,
    ) -> Result<(Store, Option<Checkpoint>), Error> {
        if self.local_height < at_least.max(1) {
            return Ok((store, None));
        }
        let (this, genesis) = (self.clone(), genesis.clone());
        blocking(move || {
            let source = this.local_backup()?;
            match source.load(&genesis) {
                Ok(Loaded::Whole(backup)) => {
                    tracing::warn!(height = this.local_height, "replaying from the local backup");
                    store.copy(&backup, &source.disk())?;
                    Ok((store, Some(*backup)))
                }
                Err(error) if !error.is_damage() => Err(error.into()),
                _ => {
                    tracing::error!(folder = ?this.local_folder(), "the local backup is damaged");
                    Ok((store, None))
                }
            }
        })
        .await
    }

    /// Whether this checkpoint is the local backup, or the operator's last.
    pub(crate) async fn has_backed_up(&mut self, checkpoint: &Checkpoint) -> Result<bool, Error> {
        let digest = Some(checkpoint.summary().digest());
        self.on_disk(move |this| {
            let last = this.last_backup().map(|last| last.digest);
            Ok(digest == last || digest == this.local_backup()?.digest())
        })
        .await
    }

    /// Gives up a local backup that is not on the log.
    pub(crate) async fn set_local_backup_aside(&mut self) -> Result<(), Error> {
        self.on_disk(|this| {
            this.local_backup()?.start_afresh(StoreError::OffLog)?;
            this.local_height = 0;
            Ok(())
        })
        .await
    }

    /// Gets the log ready to go on from a checkpoint, or from the genesis. The log is known to be
    /// whole up to `answered_height`, and consensus may skip the blocks from there to a later checkpoint.
    pub(crate) async fn resume_from(
        &mut self,
        checkpoint: Option<&Arc<Checkpoint>>,
        answered_height: u64,
    ) -> Result<(), Error> {
        let checkpoint = checkpoint.cloned();
        self.on_disk(move |this| {
            let (log, old_log) = (this.config.blocks_dir(), this.config.old_blocks_dir());
            let has_log = has_blocks(&log);
            if let Some(checkpoint) = checkpoint {
                this.epoch = checkpoint.ledger.committee().epoch;
                if !has_log || checkpoint.ledger.height() > answered_height {
                    this.start_log_at(&checkpoint)?;
                }
            }
            if old_log.exists() {
                let copied = if has_log { Ok(()) } else { copy_durably(&old_log, &log) };
                let moved = copied.and_then(|()| fs::remove_dir_all(&old_log));
                moved.map_err(|error| FileError::new(&old_log, error))?;
            }
            this.report();
            Ok(())
        })
        .await
    }

    /// Takes a local backup of a new checkpoint if one is due. Returns the height below which blocks
    /// are no longer needed.
    pub(crate) async fn advance(&mut self, checkpoint: &Arc<Checkpoint>) -> Result<u64, Error> {
        let checkpoint = checkpoint.clone();
        self.on_disk(move |this| {
            let (height, epoch) = (checkpoint.ledger.height(), checkpoint.ledger.committee().epoch);
            let max_mb = this.config.max_log_mb.unwrap_or(DEFAULT_MAX_LOG_MB);
            let is_full = size_bytes(&this.config.blocks_dir()) > max_mb.saturating_mul(1_000_000);
            if Instant::now() >= this.check_at {
                this.check_local_backup()?;
            }
            if is_full {
                this.start_log_at(&checkpoint)?;
                tracing::warn!(height, "the log is full, so it now starts at a local backup");
            } else if epoch != this.epoch || this.lacks_local_backup() {
                this.back_up(&checkpoint)?;
            }
            this.epoch = epoch;
            this.report();
            let keep_blocks = this.config.keep_blocks.unwrap_or(DEFAULT_KEEP_BLOCKS);
            let needed_from = this.last_backup_height().min(height.saturating_sub(keep_blocks));
            Ok(if is_full { height } else { needed_from }.min(this.local_height))
        })
        .await
    }

    /// Runs blocking work on a copy, and keeps the copy.
    async fn on_disk<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let mut copy = self.clone();
        let outcome;
        (outcome, *self) = blocking(move || (work(&mut copy), copy)).await;
        outcome
    }

    /// Makes the blocks before a checkpoint needless.
    fn start_log_at(&mut self, checkpoint: &Checkpoint) -> Result<(), Error> {
        let height = checkpoint.ledger.height();
        self.back_up(checkpoint)?;
        Ok(write_json(&self.config.secrets_dir.join(LOG_START_FILE), &height)?)
    }

    fn back_up(&mut self, checkpoint: &Checkpoint) -> Result<(), Error> {
        let (ledger, disk) = (&checkpoint.ledger, self.shelf.disk());
        if ledger.height() > self.local_height {
            let mut backup = self.local_backup()?;
            if let Err(error) = backup.copy(checkpoint, &disk) {
                backup = backup.start_afresh(error)?;
                backup.copy(checkpoint, &disk)?;
            }
            drop(backup);
            self.local_backup()?.verify()?;
            self.local_height = ledger.height();
        }
        Ok(())
    }

    /// Sets the local backup aside unless it is whole, so that a new one is due.
    fn check_local_backup(&mut self) -> Result<(), Error> {
        let (began, backup) = (Instant::now(), self.local_backup()?);
        if self.local_height > 0
            && let Err(error) = backup.verify()
        {
            tracing::error!(folder = ?self.local_folder(), "the local backup is damaged");
            backup.start_afresh(error)?;
            self.local_height = 0;
        }
        self.check_at = Instant::now() + began.elapsed() * CHECK_PAUSE_FACTOR;
        Ok(())
    }

    /// Whether blocks after the local backup may be missing or are to be deleted, or the backup that a
    /// handover called for is gone.
    fn lacks_local_backup(&self) -> bool {
        let start = self.log_start().unwrap_or(1).max(self.last_backup_height());
        self.local_height < start || (self.epoch > 0 && self.local_height == 0)
    }

    fn log_start(&self) -> Result<u64, FileError> {
        Ok(read_json(&self.config.secrets_dir.join(LOG_START_FILE))?.unwrap_or(0))
    }

    fn local_folder(&self) -> PathBuf {
        self.config.secrets_dir.join(LOCAL_BACKUP_FOLDER)
    }

    fn local_backup(&self) -> Result<Store, Error> {
        let folder = self.local_folder();
        consensus::create_secrets_dir(&folder).map_err(|error| FileError::new(&folder, error))?;
        Ok(Store::open(&folder)?)
    }

    /// A record that cannot be read counts as none, so that every block is kept.
    fn last_backup(&self) -> Option<LastBackup> {
        LastBackup::read(&self.config.secrets_dir).ok().flatten()
    }

    fn last_backup_height(&self) -> u64 {
        self.last_backup().map_or(0, |last| last.height)
    }

    fn report(&self) {
        let reaches_backup = self.log_start().is_ok_and(|it| it <= self.last_backup_height());
        self.needs_backup.set((!reaches_backup).into());
        self.log_bytes.set(size_bytes(&self.config.blocks_dir()) as i64);
    }
}

/// Consensus keeps each chain in folders.
fn has_blocks(log: &Path) -> bool {
    fs::read_dir(log).into_iter().flatten().flatten().any(|entry| entry.path().is_dir())
}

/// The size of the files in a folder and below it, leaving out any that cannot be looked at.
fn size_bytes(folder: &Path) -> u64 {
    let entries = WalkDir::new(folder).into_iter().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|file| file.len()).sum()
}

/// Puts a copy of a folder in place of `to`, whole or not at all. The two may be on different disks.
fn copy_durably(from: &Path, to: &Path) -> io::Result<()> {
    let draft = to.with_extension("partial");
    for leftover in [&draft, to].into_iter().filter(|folder| folder.exists()) {
        fs::remove_dir_all(leftover)?;
    }
    for entry in WalkDir::new(from).contents_first(true) {
        let entry = entry?;
        let copy = draft.join(entry.path().strip_prefix(from).map_err(io::Error::other)?);
        if entry.path().is_dir() {
            fs::create_dir_all(&copy)?;
        } else {
            copy.parent().map_or(Ok(()), fs::create_dir_all)?;
            fs::copy(entry.path(), &copy)?;
        }
        File::open(copy)?.sync_all()?;
    }
    daemon::rename_durably(&draft, to)
}

fn read_json<T: DeserializeOwned>(file: &Path) -> Result<Option<T>, FileError> {
    match fs::read(file) {
        Ok(json) => serde_json::from_slice(&json).map_err(|error| FileError::new(file, error)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(FileError::new(file, error)),
    }
}

fn write_json(file: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let json = serde_json::to_vec(value).expect("plain data");
    daemon::write_atomically(file, &json).map_err(|error| FileError::new(file, error))
}
