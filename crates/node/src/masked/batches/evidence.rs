//! What a node keeps beside a masked batch, to show that the batch must stay.
//!
//! The files have the batch's name, in the folder of certificates, and go when it does.
//!
//! | extension | holds | is synced |
//! |---|---|---|
//! | `header` | the owner's signed header | never |
//! | `record` | a [`LockRecord`] | while the verifiers check the openings |
//! | `lock` | a lock certificate that came without commitments, as the relay's does | with the certificate |
//! | none | the certificate | at once |

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use daemon::lock;
use proof::Commitment;
use protocol::{BatchHeader, Certified, Locked, REPLICAS, ReplicaId, Saved, Signed};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{BatchKey, BatchStore};
use crate::masked::file;
use crate::store::StoreError;

const CERTIFICATE: &str = "";
const HEADER: &str = "header";
const LOCK: &str = "lock";
const RECORD: &str = "record";
pub(super) const EVIDENCE_EXTENSIONS: [&str; 4] = [CERTIFICATE, HEADER, LOCK, RECORD];

/// A batch's lock certificate, with all that a verifier needs to bring it to the ledger.
#[derive(Serialize, Deserialize)]
pub(crate) struct LockRecord {
    pub(crate) lock: Certified<Locked>,
    /// They end with that batch, and begin where some earlier record ends that was already synced.
    pub(crate) batches: Vec<(Signed<BatchHeader>, [Commitment; REPLICAS])>,
}

impl BatchStore {
    /// Keeps a batch's certificate for as long as the batch, if that is held.
    pub(crate) fn keep_certificate(
        &self,
        key: &BatchKey,
        certificate: &Certified<Saved>,
    ) -> io::Result<()> {
        self.keep_beside(key, CERTIFICATE, certificate)
    }

    /// A batch's certificate, if it is legible. Whoever relies on it checks the signature.
    pub(crate) fn certificate(&self, key: &BatchKey) -> Option<Certified<Saved>> {
        self.read_beside(key, CERTIFICATE)
    }

    /// Keeps the owner's header like a certificate.
    pub(crate) fn keep_signed_header(
        &self,
        key: &BatchKey,
        header: &Signed<BatchHeader>,
    ) -> io::Result<()> {
        self.keep_beside(key, HEADER, header)
    }

    /// The owner's headers for one copy of a segment, in order.
    pub(crate) fn signed_headers(&self, copy: ReplicaId, segment: u32) -> Vec<Signed<BatchHeader>> {
        let mut headers = BTreeMap::new();
        for held in self.in_segment(copy, segment) {
            let recorded = self.lock_record(&held.key).into_iter().flat_map(|it| it.batches);
            for header in recorded.map(|it| it.0).chain(self.read_beside(&held.key, HEADER)) {
                headers.entry(header.statement.index).or_insert(header);
            }
        }
        headers.into_values().collect()
    }

    /// Keeps a batch's lock certificate like its certificate.
    pub(crate) fn keep_lock(&self, key: &BatchKey, record: &LockRecord) -> io::Result<()> {
        match record.batches.is_empty() {
            true => self.keep_beside(key, LOCK, &record.lock),
            false => self.keep_beside(key, RECORD, record),
        }
    }

    pub(super) fn lock_record(&self, key: &BatchKey) -> Option<LockRecord> {
        self.read_beside(key, RECORD)
    }

    pub(crate) fn lock_certificate(&self, key: &BatchKey) -> Option<Certified<Locked>> {
        self.lock_record(key).map(|it| it.lock).or_else(|| self.read_beside(key, LOCK))
    }

    /// Makes a batch's [`LockRecord`] durable, and fails if it is missing.
    pub(crate) fn sync_lock_record(&self, key: &BatchKey) -> Result<(), StoreError> {
        file::sync(&self.path_beside(key, RECORD).ok_or(StoreError::NotHeld)?)?;
        Ok(file::sync(&self.certificates)?)
    }

    /// Makes a batch's two certificates durable, and fails if either is missing.
    pub(crate) fn sync_certificates(&self, key: &BatchKey) -> Result<(), StoreError> {
        let path = self.path_beside(key, CERTIFICATE).ok_or(StoreError::NotHeld)?;
        file::sync(&path)?;
        // If both exist, either may still be being written.
        match [LOCK, RECORD].map(|it| file::sync(&path.with_extension(it))) {
            [Ok(()), Err(other)] | [Err(other), Ok(())] if other.kind() == ErrorKind::NotFound => {}
            [lock, record] => lock.and(record)?,
        }
        Ok(file::sync(&self.certificates)?)
    }

    /// Whether a batch's certificate or its record may have been here, and cannot be read.
    pub(super) fn has_illegible_evidence(&self, key: &BatchKey) -> bool {
        let is_absent = |extension| {
            self.path_beside(key, extension).is_some_and(|it| matches!(it.try_exists(), Ok(false)))
        };
        (self.certificate(key).is_none() && !is_absent(CERTIFICATE))
            || (self.lock_record(key).is_none() && !is_absent(RECORD))
    }

    fn keep_beside(
        &self,
        key: &BatchKey,
        extension: &str,
        proof: &impl Serialize,
    ) -> io::Result<()> {
        let Some(path) = self.path_beside(key, extension) else { return Ok(()) };
        file::ensure_folder(&self.certificates)?;
        // A repeat must not empty a file that has been synced.
        let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
        let bytes = codec::encode(proof);
        file.write_all(&bytes)?;
        file.set_len(bytes.len() as u64)
    }

    fn read_beside<T: DeserializeOwned>(&self, key: &BatchKey, extension: &str) -> Option<T> {
        codec::decode(&std::fs::read(self.path_beside(key, extension)?).ok()?).ok()
    }

    fn path_beside(&self, key: &BatchKey, extension: &str) -> Option<PathBuf> {
        let held = lock(&self.index).files.get(key).cloned()?;
        Some(self.certificate_path(&held.path).with_extension(extension))
    }

    pub(super) fn certificate_path(&self, batch: &Path) -> PathBuf {
        self.certificates.join(batch.file_name().unwrap_or_default())
    }
}
