//! The last state that this verifier answered from.
//!
//! It is kept in `secrets_dir`, so it outlives the loss or the rollback of `data_dir`. After a
//! start, the verifier answers nothing until it has reached that height again, with the same state.
//! The rules that it names are the latest that the verifier has answered under or voted for. A build
//! that does not know them refuses to start.
//!
//! The record is overwritten in place before each state is published. It fits in one disk sector,
//! so a crash leaves the old record or the new. It is synced in the background, because a sync for
//! each block would delay every answer. A power cut can therefore set it back by `SYNC_INTERVAL`.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use consensus::Attestation;
use daemon::{FileError, blocking, lock};
use serde::{Deserialize, Serialize};

use super::Digest;

const FILE: &str = "watermark";
const RECORD_BYTES: usize = 128;
const SYNC_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Record {
    /// Part of the file's format, and carried over unread.
    reserved: u8,
    state: Option<Attestation>,
}

pub(crate) struct Watermark {
    path: PathBuf,
    file: Arc<File>,
    record: Mutex<Record>,
}

impl Watermark {
    /// Reads the record, or creates an empty one.
    pub(crate) fn open(secrets_dir: &Path) -> Result<Self, FileError> {
        let path = secrets_dir.join(FILE);
        let open = || {
            if !path.try_exists()? {
                consensus::create_secrets_dir(secrets_dir)?;
                daemon::write_atomically(&path, &encode(&Record::default()))?;
            }
            let mut file = File::options().read(true).write(true).open(&path)?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            let advice = "it is damaged; delete it, but only while 2f+1 other verifiers are level";
            io::Result::Ok((file, decode(&bytes).ok_or_else(|| io::Error::other(advice))?))
        };
        let (file, record) = open().map_err(|error| FileError::new(&path, error))?;
        Ok(Self { path, file: file.into(), record: record.into() })
    }

    /// Whether a verifier has ever started with this folder.
    pub(crate) fn exists(secrets_dir: &Path) -> bool {
        secrets_dir.join(FILE).exists()
    }

    pub(crate) fn get(&self) -> Option<Attestation> {
        lock(&self.record).state
    }

    /// That state's height, or 0.
    pub(crate) fn height(&self) -> u64 {
        self.get().map_or(0, |state| state.height)
    }

    pub(crate) fn set(&self, state: Attestation) -> Result<(), FileError> {
        self.update(|earlier| {
            let rules = earlier.map_or(0, |it| it.rules).max(state.rules);
            Some(Attestation { rules, ..state })
        })
    }

    /// Keeps builds that lack these rules from starting. The verifier must have answered before.
    pub(crate) async fn require_rules(&self, rules: u32) -> Result<(), FileError> {
        self.update(|state| state.map(|state| Attestation { rules, ..state }))?;
        self.sync().await
    }

    fn update(
        &self,
        change: impl FnOnce(Option<Attestation>) -> Option<Attestation>,
    ) -> Result<(), FileError> {
        let mut current = lock(&self.record);
        let record = Record { state: change(current.state), ..*current };
        let written = self.file.write_all_at(&encode(&record), 0);
        written.map_err(|error| FileError::new(&self.path, error))?;
        *current = record;
        Ok(())
    }

    pub(crate) async fn sync(&self) -> Result<(), FileError> {
        let file = self.file.clone();
        blocking(move || file.sync_data()).await.map_err(|error| FileError::new(&self.path, error))
    }

    /// Returns only if the disk fails.
    pub(crate) async fn keep_synced(&self) -> FileError {
        loop {
            tokio::time::sleep(SYNC_INTERVAL).await;
            if let Err(error) = self.sync().await {
                return error;
            }
        }
    }
}

/// The record's length, the record and its hash, padded with zeros.
fn encode(record: &Record) -> Vec<u8> {
    let body = codec::encode(record);
    let mut bytes = [&[body.len() as u8][..], &body, &Digest::of(&body).0].concat();
    bytes.resize(RECORD_BYTES, 0);
    bytes
}

fn decode(bytes: &[u8]) -> Option<Record> {
    let (&length, rest) = bytes.split_first()?;
    codec::decode(rest.get(..length.into())?).ok().filter(|record| encode(record) == bytes)
}
