//! The file that keeps tenants' usage beyond the terms of their files, for a rebuild to start from.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use catalogue::{Catalogue, SavedStatement, Statement};
use client::{ReadError, Reader};
use futures::TryStreamExt;
use protocol::{Claim, PublicKey};
use tokio::sync::{Mutex, MutexGuard};

use crate::failure::Failure;

/// It is beside the tenants' file, which has the other side of their accounts and is backed up.
#[derive(Clone)]
pub(crate) struct StatementFile(PathBuf, Arc<Mutex<()>>);

#[derive(Debug, thiserror::Error)]
#[error(
    "tenants' usage cannot be kept in {}: {cause}. If the file is damaged, restore it or remove it",
    path.display()
)]
pub struct StatementError {
    path: PathBuf,
    cause: io::Error,
}

impl StatementFile {
    pub(crate) fn beside(tenants_file: &Path, gateway: PublicKey) -> Self {
        Self(tenants_file.with_file_name(format!("usage-{gateway}.json")), Arc::default())
    }

    /// A job holds this from its read to its write, or it could undo another job's change.
    pub(crate) async fn lock(&self) -> MutexGuard<'_, ()> {
        self.1.lock().await
    }

    /// With no file, this is a statement that counts nothing.
    pub(crate) async fn read(&self) -> Result<Statement, StatementError> {
        let path = self.0.clone();
        let statement = match daemon::blocking(|| std::fs::read(path)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Statement::default()),
            json => json.and_then(|json| Ok(serde_json::from_slice(&json)?)),
        };
        statement.map_err(|cause| self.error(cause))
    }

    pub(crate) async fn write(&self, statement: Statement) -> Result<(), StatementError> {
        let path = self.0.clone();
        let write = move || daemon::write_atomically(&path, &serde_json::to_vec(&statement)?);
        daemon::blocking(write).await.map_err(|cause| self.error(cause))
    }

    /// Gives the file's new path, where nothing reads it.
    pub(crate) async fn set_aside(&self) -> Result<PathBuf, StatementError> {
        let (path, aside) = (self.0.clone(), self.0.with_extension("json.fork"));
        let rename = move || std::fs::rename(path, &aside).map(|()| aside);
        daemon::blocking(rename).await.map_err(|cause| self.error(cause))
    }

    fn error(&self, cause: io::Error) -> StatementError {
        StatementError { path: self.0.clone(), cause }
    }
}

/// Reads the file's copy on the network, unless the catalogue has forgotten it.
pub(crate) async fn read_copy(
    catalogue: &Catalogue,
    reader: &Reader,
    copy: &SavedStatement,
) -> Result<Option<Statement>, Failure> {
    let Some(claim) = catalogue.claim(copy.version).await? else { return Ok(None) };
    let json = read_json(reader, &claim).await?;
    serde_json::from_slice(&json).map(Some).map_err(|error| Failure::Gateway(error.to_string()))
}

pub(crate) async fn read_json(reader: &Reader, copy: &Claim) -> Result<Vec<u8>, ReadError> {
    reader.read(copy, 0..copy.entry.size_bytes()).map_ok(Vec::from).try_concat().await
}
