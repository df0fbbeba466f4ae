//! A node's or a gateway's part in witnessing the ledger's log.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::{blocking, lock};
use protocol::calls::witness::{LogMark, Testify};
use protocol::{Certified, NetworkKey};
use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::Network;

const FILE_NAME: &str = "log-mark.json";
/// One disk sector.
const FILE_BYTES: usize = 512;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A new mark is fetched once a slot, and no more often than this.
const MIN_INTERVAL: Duration = Duration::from_secs(1);

/// Keeps the network's latest signature on its log, and shows it to the verifiers.
pub struct LogWitness {
    file: PathBuf,
    held: Mutex<Option<Certified<LogMark>>>,
}

impl LogWitness {
    /// Loads the mark in a role's data folder. It holds none if there is no genuine one.
    pub fn open(data_dir: &Path, network: &NetworkKey) -> Self {
        let file = data_dir.join(FILE_NAME);
        let held = std::fs::read(&file).ok().and_then(|json| serde_json::from_slice(&json).ok());
        let held = held.filter(|mark: &Certified<_>| mark.is_genuine(network));
        Self { file, held: held.into() }
    }

    /// The mark that it holds.
    pub fn held(&self) -> Option<Certified<LogMark>> {
        lock(&self.held).clone()
    }

    /// Keeps the mark up to date, and never returns.
    pub async fn follow(self: Arc<Self>, network: Network) {
        loop {
            if let Some(newer) = self.testify(&network).await {
                *lock(&self.held) = Some(newer.clone());
                let file = self.file.clone();
                if let Err(error) = blocking(move || overwrite(&file, &newer)).await {
                    tracing::warn!(%error, file = ?self.file, "cannot keep the log's mark");
                }
            }
            sleep(network.genesis().profile.slot().max(MIN_INTERVAL)).await;
        }
    }

    /// Shows our mark to one verifier after another, until one has a newer mark. So verifiers that have
    /// been rolled back all see it.
    async fn testify(&self, network: &Network) -> Option<Certified<LogMark>> {
        let call = Testify(self.held());
        let height = call.0.as_ref().map_or(0, |held| held.statement.height);
        let mut verifiers = network.committee().borrow().verifiers.clone();
        verifiers.shuffle(&mut rand::rng());
        for verifier in verifiers {
            if let Ok(Some(mark)) = network.client().call(&verifier.peer, &call, CALL_TIMEOUT).await
                && mark.statement.height > height
                && mark.is_genuine(&network.genesis().key)
            {
                return Some(mark);
            }
        }
        None
    }
}

/// A sector is written whole or not at all. Replacing the file in every slot would make the file system
/// commit its journal, on a disk that has proofs to read.
fn overwrite(file: &Path, mark: &Certified<LogMark>) -> io::Result<()> {
    let json = serde_json::to_string(mark)?;
    let mut file = File::options().write(true).create(true).truncate(false).open(file)?;
    file.write_all(format!("{json:FILE_BYTES$}").as_bytes())?;
    file.sync_data()
}
