//! Backups of the ledger, and restoring a verifier from one. `docs/operations/deploy.md` has the procedure.
//!
//! A backup is one checkpoint that f+1 verifiers vouched for. It holds no secret and no key share.
//! The verifier that made it records its digest and keeps every later block, so a restore loses nothing.

use std::fs;
use std::path::{Path, PathBuf};

use client::Network;
use consensus::Anchor;
use daemon::{DataDir, FileError, blocking};
use ledger::Answers;
use protocol::calls::report::GetStatus;
use protocol::{Genesis, NetworkKey, Window};
use serde::{Deserialize, Serialize};

use crate::retention::LastBackup;
use crate::state::{
    Checkpoint, Digest, Loaded, Recovery, Store, Watermark, create_numbered_folder,
};
use crate::{Config, Error};

/// What a backup holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The last block in it.
    pub height: u64,
    /// The window that was open.
    pub window: Window,
    /// How many sectors had data.
    pub sectors: u64,
    /// The epoch of its committee.
    pub epoch: u32,
    /// The digest of all that it holds.
    pub digest: Digest,
}

/// What a restore did.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restored {
    /// The state that the verifier will start from.
    #[serde(flatten)]
    pub contents: Contents,
    /// The height that this verifier had reached, and will replay to before it answers.
    pub previous_height: Option<u64>,
    /// Where the checkpoint that it replaced is.
    pub set_aside: PathBuf,
}

/// Fetches the latest checkpoint from the running verifiers, checks the file that it writes, and
/// records it as this verifier's last backup. It pauses nothing.
/// If it is interrupted, the next run with the same `file` resumes.
pub async fn create(config: &Config, file: &Path) -> Result<Contents, Error> {
    if file.exists() {
        return Err(FileError::new(file, "it exists; choose a new name for each backup").into());
    }
    let key = daemon::load_key(&config.key_file)?;
    let network = Network::open(&config.network_file, &key)?;
    config.check_for_run(key.public(), network.genesis())?;
    network.remember_in(config.committee_file());
    let folder = file.with_added_extension("partial");
    let _lock = DataDir::open(&folder, "backup", network.genesis().key)?;
    let exported = folder.join("exported");
    network.latest_committee().await;
    let contents = export_latest(&network, &folder, &exported).await?;
    let (file, secrets_dir) = (file.to_owned(), config.secrets_dir.clone());
    blocking(move || {
        let finished = daemon::rename_durably(&exported, &file);
        finished
            .and_then(|()| fs::remove_dir_all(folder))
            .map_err(|it| FileError::new(&file, it))?;
        LastBackup { height: contents.height, digest: contents.digest }.record(&secrets_dir)?;
        Ok(contents)
    })
    .await
}

/// Reads every page of a backup, and checks that it is intact and that this build can read it.
pub async fn check(genesis: Genesis, file: PathBuf) -> Result<Contents, Error> {
    Ok(blocking(move || read(&genesis, &file).map(|(_, it)| contents(&it))).await?)
}

async fn export_latest(network: &Network, folder: &Path, file: &Path) -> Result<Contents, Error> {
    let Some(store) = Recovery { network, folder }.copy_latest().await? else {
        return Err(Error::Backup(
            "no checkpoint is offered by f+1 verifiers: check that they are up and that `key_file` \
             is a current verifier's. A new network has none for its first minute"
                .into(),
        ));
    };
    let genesis = network.genesis().clone();
    let file = file.to_owned();
    blocking(move || {
        store.export(&file)?;
        Ok(contents(&read(&genesis, &file)?.1))
    })
    .await
}

/// Makes a stopped verifier's last backup its checkpoint. When it starts, it replays the blocks since.
pub fn restore(config: &Config, file: &Path) -> Result<Restored, Error> {
    let genesis = daemon::read_genesis(&config.network_file)?;
    let key = daemon::load_key(&config.key_file)?;
    config.check_for_run(key.public(), &genesis)?;
    let _lock = DataDir::open(&config.data_dir, "verifier", genesis.key)?;
    let (source, backup) = read(&genesis, file)?;
    let contents = contents(&backup);
    let Some(last) = LastBackup::read(&config.secrets_dir)? else {
        return Err(Error::Backup(
            "this verifier has made no backup, so it cannot tell whether this one is genuine. It \
             needs none: start it, and it will rebuild the ledger from `secrets_dir`"
                .into(),
        ));
    };
    if contents.digest != last.digest {
        let problem = format!(
            "it has been altered, or is not the last backup that this verifier made, which has \
             height {} and digest {}. Nothing has been changed",
            last.height, last.digest
        );
        return Err(FileError::new(file, problem).into());
    }

    let previous_height = Watermark::open(&config.secrets_dir)?.get().map(|state| state.height);
    let set_aside = set_checkpoint_aside(&config.data_dir);
    let set_aside = set_aside.map_err(|error| FileError::new(&config.data_dir, error))?;
    Store::open(&config.data_dir)?.copy(&backup, &source.disk())?;
    Ok(Restored { contents, previous_height, set_aside })
}

fn read(genesis: &Genesis, file: &Path) -> Result<(Store, Checkpoint), FileError> {
    let store = Store::import(file).map_err(|error| FileError::new(file, error))?;
    let checkpoint = match store.load(genesis) {
        Ok(Loaded::Whole(checkpoint)) => checkpoint,
        Ok(Loaded::Partial(_)) => {
            return Err(FileError::new(file, "it is damaged or incomplete; use another backup"));
        }
        Err(error) => return Err(FileError::new(file, error)),
    };
    let is_ours = |anchor: &Anchor| NetworkKey::from(anchor.sharing().public()) == genesis.key;
    match codec::decode(&checkpoint.anchor).ok().filter(is_ours) {
        Some(_) => Ok((store, *checkpoint)),
        None => Err(FileError::new(file, "it is a backup of another network")),
    }
}

fn contents(backup: &Checkpoint) -> Contents {
    let ledger = &backup.ledger;
    Contents {
        height: ledger.height(),
        window: ledger.time().window,
        sectors: ledger.answer(&GetStatus).map_or(0, |status| status.sectors),
        epoch: ledger.committee().epoch,
        digest: backup.summary().digest(),
    }
}

/// Moves the checkpoint into a new folder, since it may be newer than the backup.
fn set_checkpoint_aside(data_dir: &Path) -> std::io::Result<PathBuf> {
    let aside = create_numbered_folder(data_dir, "before-restore")?;
    for name in Store::FILES {
        if data_dir.join(name).try_exists()? {
            daemon::rename_durably(&data_dir.join(name), &aside.join(name))?;
        }
    }
    Ok(aside)
}
