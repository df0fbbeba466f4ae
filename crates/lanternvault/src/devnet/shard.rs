//! What a group of gateways has in common: its tenants, and perhaps a key and a catalogue.

use std::path::PathBuf;

use gateway::TlsFiles;

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Shard {
    pub(super) dir: PathBuf,
    /// Whether its gateways have one key and one catalogue.
    pub(super) is_shared: bool,
    pub(super) postgres: Option<String>,
    pub(super) postgres_ca_file: Option<PathBuf>,
    pub(super) tls: Option<TlsFiles>,
}

impl Shard {
    pub(super) fn at(dir: PathBuf) -> Self {
        Self { dir, is_shared: false, postgres: None, postgres_ca_file: None, tls: None }
    }

    pub(super) fn shared_dir(&self) -> Option<PathBuf> {
        self.is_shared.then(|| self.dir.join("catalogue"))
    }

    pub(super) fn tenants_file(&self) -> PathBuf {
        self.dir.join("tenants.toml")
    }

    pub(super) fn env_file(&self) -> PathBuf {
        self.dir.join("env")
    }
}
