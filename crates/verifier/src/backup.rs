//! Backups of the ledger, and restarting a network from one. `docs/deploy.md` has the procedure.
//!
//! A backup is one checkpoint that f+1 verifiers vouched for. It holds no secret and no key share.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use client::Network;
use consensus::Anchor;
use daemon::{DataDir, FileError, blocking};
use ledger::{Answers, Ledger};
use protocol::calls::report::GetStatus;
use protocol::{Genesis, NetworkKey, Window};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::state::{Digest, Loaded, Recovery, Store, Watermark, create_numbered_folder};
use crate::{Config, Error};

/// A new committee writes a checkpoint as it takes over, which for a full ledger takes a while.
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(60);
const CHECKPOINT_PAUSE: Duration = Duration::from_millis(500);

/// What a backup holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The last block in it.
    pub height: u64,
    /// The window that was open.
    pub window: Window,
    /// How many sectors had data.
    pub sectors: u64,
    /// The epoch of the committee whose shares are needed to restore it.
    pub epoch: u32,
    /// The number of the restore that its history began with, or 0.
    pub history: u8,
    /// The state digest.
    pub digest: Digest,
}

/// What a restore did.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restored {
    /// The state that the verifier will start from. It must be the same at every verifier.
    #[serde(flatten)]
    pub contents: Contents,
    /// The height that this verifier had reached in the history that is now lost.
    pub previous_height: Option<u64>,
    /// Where the previous contents of `data_dir` are.
    pub set_aside: PathBuf,
}

/// Fetches the latest checkpoint from the running verifiers, and checks the file that it writes.
/// It waits for one of the present committee, and pauses nothing.
/// If it is interrupted, the next run with the same `file` resumes.
pub async fn create(config: &Config, file: &Path) -> Result<Contents, Error> {
    if file.exists() {
        return Err(FileError::new(file, "it exists; choose a new name for each backup").into());
    }
    let network = Network::open(&config.network_file, &daemon::load_key(&config.key_file)?)?;
    network.remember_in(config.committee_file());
    let folder = file.with_added_extension("partial");
    let _lock = DataDir::open(&folder, "backup", network.genesis().key)?;
    let exported = folder.join("exported");
    let began = Instant::now();
    let contents = loop {
        let epoch = network.latest_committee().await.epoch;
        let contents = export_latest(&network, &folder, &exported).await?;
        match check_committee(&network, &contents).await {
            Ok(()) => break contents,
            Err(error) if contents.epoch < epoch && began.elapsed() > CHECKPOINT_PATIENCE => {
                return Err(error);
            }
            Err(_) => sleep(CHECKPOINT_PAUSE).await,
        }
    };
    let file = file.to_owned();
    blocking(move || {
        let finished = daemon::rename_durably(&exported, &file);
        finished
            .and_then(|()| fs::remove_dir_all(folder))
            .map_err(|it| FileError::new(&file, it))?;
        Ok(contents)
    })
    .await
}

/// Reads every page of a backup, and checks that this build and the latest committee that we can
/// learn of could restore it.
pub async fn check(network: &Network, file: &Path) -> Result<Contents, Error> {
    let genesis = network.genesis().clone();
    let file = file.to_owned();
    let contents = blocking(move || read(&genesis, &file).map(|it| contents(&it.0))).await?;
    check_committee(network, &contents).await?;
    Ok(contents)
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
        Ok(contents(&read(&genesis, &file)?.0))
    })
    .await
}

/// Only the committee that a backup names can restore it, and a handover erases its shares.
async fn check_committee(network: &Network, contents: &Contents) -> Result<(), Error> {
    let latest = network.latest_committee().await.epoch;
    if contents.epoch < latest {
        return Err(Error::Backup(format!(
            "this state is of committee epoch {}, and a verifier has been replaced since (epoch \
             {latest}), so it can never be restored: make a new backup while the verifiers work",
            contents.epoch
        )));
    }
    Ok(())
}

/// Replaces a stopped verifier's ledger with the first state of a new history. At least 2f+1
/// verifiers must restore the same backup under the same `number`.
pub async fn restore(config: &Config, file: &Path, number: u8) -> Result<Restored, Error> {
    let genesis = daemon::read_genesis(&config.network_file)?;
    let key = daemon::load_key(&config.key_file)?;
    config.check_for_run(key.public(), &genesis)?;
    let _lock = DataDir::open(&config.data_dir, "verifier", genesis.key)?;
    let (mut ledger, anchor) = read(&genesis, file)?;
    if !anchor.has_share_in(&config.secrets_dir, &key)? {
        return Err(Error::Backup(format!(
            "`secrets_dir` has no key share of this backup's committee (epoch {}): only a backup \
             made since the last replacement of a verifier can be restored, and only by a member",
            ledger.committee().epoch
        )));
    }
    // Any two quorums share an honest verifier, so no two restores can use the same number.
    let watermark = Watermark::open(&config.secrets_dir)?;
    let used = watermark.history().max(ledger.history());
    if number <= used {
        return Err(Error::Backup(format!(
            "the restore's number must be greater than {used}: agree on one with the other verifiers"
        )));
    }

    ledger.begin_history(number);
    let set_aside = set_data_aside(&config.data_dir);
    let set_aside = set_aside.map_err(|error| FileError::new(&config.data_dir, error))?;
    let anchor = codec::encode(&anchor.begin_history(number));
    Store::open(&config.data_dir)?.save(ledger.clone(), anchor.into(), None)?;
    let previous_height = watermark.get().map(|state| state.height);
    watermark.enter_history(&ledger).await?;
    Ok(Restored { contents: contents(&ledger), previous_height, set_aside })
}

fn read(genesis: &Genesis, file: &Path) -> Result<(Ledger, Anchor), FileError> {
    let checkpoint = match Store::import(file, genesis) {
        Ok(Loaded::Whole(checkpoint)) => checkpoint,
        Ok(Loaded::Partial(_)) => {
            return Err(FileError::new(file, "it is damaged or incomplete; use another backup"));
        }
        Err(error) => return Err(FileError::new(file, error)),
    };
    let is_ours = |anchor: &Anchor| NetworkKey::from(anchor.sharing().public()) == genesis.key;
    match codec::decode(&checkpoint.anchor).ok().filter(is_ours) {
        Some(anchor) => Ok((checkpoint.ledger, anchor)),
        None => Err(FileError::new(file, "it is a backup of another network")),
    }
}

fn contents(ledger: &Ledger) -> Contents {
    Contents {
        height: ledger.height(),
        window: ledger.time().window,
        sectors: ledger.answer(&GetStatus).map_or(0, |status| status.sectors),
        epoch: ledger.committee().epoch,
        history: ledger.history(),
        digest: Digest(ledger.digest()),
    }
}

/// Moves the blocks and the checkpoint into a new folder, since they may be newer than the backup.
fn set_data_aside(data_dir: &Path) -> std::io::Result<PathBuf> {
    let aside = create_numbered_folder(data_dir, "before-restore")?;
    for name in Store::FILES.into_iter().chain([Config::BLOCKS_FOLDER]) {
        if data_dir.join(name).try_exists()? {
            daemon::rename_durably(&data_dir.join(name), &aside.join(name))?;
        }
    }
    Ok(aside)
}
