//! What follows from a configuration for the gateways that share a catalogue.

use std::fs::{self, DirBuilder};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use catalogue::{Catalogue, CatalogueError, Link, Newcomer, Site, Witness};
use daemon::{FileError, Mounts};
use tempfile::NamedTempFile;

use crate::Config;
use crate::folder_ids::FolderIds;

const OWNER_FILE: &str = "folder.owner";

impl Config {
    pub(crate) fn shared_dir(&self) -> &Path {
        self.shared_dir.as_ref().unwrap_or(&self.data_dir)
    }

    pub(crate) fn access_log_dir(&self) -> PathBuf {
        self.access_log_dir.clone().unwrap_or_else(|| self.shared_dir().join("access-log"))
    }

    pub(crate) fn store_options(&self, is_partial: bool) -> objects::Options {
        objects::Options {
            data_dir: self.data_dir.clone(),
            shared_dir: self.shared_dir().into(),
            tenants_file: self.tenants_file.clone(),
            read_cache_bytes: self.read_cache_bytes,
            least_billed_bytes: self.least_billed_bytes,
            lost_sectors: self.lost_sectors.clone(),
            is_partial,
            read_only: self.read_only,
        }
    }

    pub(crate) fn site(&self) -> Site {
        let file = || Site::Sqlite(self.shared_dir().join("catalogue.sqlite"));
        self.postgres_link().map_or_else(file, Site::Postgres)
    }

    /// Also says whether the catalogue may lack any name. In read-only mode a copy that is torn or half
    /// rebuilt may be all that is left, so it is used, but never for an answer that needs it whole.
    pub(crate) async fn open_catalogue(&self) -> Result<(Catalogue, bool), CatalogueError> {
        match (Catalogue::open(self.site()).await, self.site()) {
            (Err(error @ CatalogueError::Unusable(_)), Site::Sqlite(path)) if self.read_only => {
                tracing::error!(%error, "serving what can still be found in the catalogue");
                Ok((Catalogue::open(Site::UncheckedSqlite(path)).await?, true))
            }
            (opened, _) => {
                let catalogue = opened?;
                let is_partial = self.read_only && catalogue.has_gaps().await?;
                Ok((catalogue, is_partial))
            }
        }
    }

    pub(crate) fn postgres_link(&self) -> Option<Link> {
        Some(Link { url: self.postgres.clone()?, ca_file: self.postgres_ca_file.clone() })
    }

    /// A copy in another folder has no witness, since the original may still be running.
    pub(crate) fn witness(&self, owner: &str) -> Option<Witness> {
        let name = format!("{owner} in {}", self.data_dir.canonicalize().ok()?.display());
        if self.is_alone() { Witness::of(&name) } else { Witness::of_one_among_several(&name) }
    }

    pub(crate) fn create_shared_dir(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(self.shared_dir())
    }

    /// It changes the folders' ids, so no gateway of an earlier release can join its peers afterwards.
    pub(crate) fn newcomer(&self, owner: &str, ids: &FolderIds) -> io::Result<Newcomer> {
        let host = fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        let post = format!("{} {} {}", host.trim(), self.listen, self.data_dir.display());
        let folders = if self.is_alone() { String::new() } else { ids.read_with_ours()? };
        Ok(Newcomer { owner: owner.into(), post, folders })
    }

    pub(crate) fn new_folder_ids(&self) -> FolderIds {
        FolderIds::new([
            self.shared_dir().join("folder.id"),
            self.tenants_file.with_extension("id"),
        ])
    }

    /// Fails if `shared_dir` is unused only because its file system is not mounted.
    pub(crate) fn check_shared_dir_is_mounted(&self) -> Result<(), FileError> {
        let Some(folder) = &self.shared_dir else { return Ok(()) };
        Mounts::beside(&self.data_dir.join("shared"))
            .admit(folder, folder.join(OWNER_FILE).exists())
    }

    /// The same for `data_dir` and `access_log_dir`.
    pub(crate) fn check_data_dir_is_mounted(&self) -> Result<(), FileError> {
        let mounts = Mounts::beside(&self.key_file);
        mounts.admit(&self.data_dir, self.data_dir.join("spool").exists())?;
        self.access_log_dir.iter().try_for_each(|it| mounts.admit(it, daemon::has_files(it)))
    }

    /// Whether `shared_dir` is this owner's, as it becomes if it is nobody's yet. A gateway deletes
    /// every spooled part that its own catalogue does not know.
    pub(crate) fn claims_shared_dir(&self, owner: &str) -> io::Result<bool> {
        Ok(self.is_alone() || write_once(&self.shared_dir().join(OWNER_FILE), owner)? == owner)
    }

    pub(crate) fn is_alone(&self) -> bool {
        self.shared_dir.is_none() && self.postgres.is_none()
    }
}

/// Returns what the first writer wrote.
fn write_once(file: &Path, text: &str) -> io::Result<String> {
    if !file.exists() {
        let mut new = NamedTempFile::new_in(file.with_file_name("."))?;
        new.write_all(text.as_bytes())?;
        new.as_file().sync_all()?;
        let _another_may_be_first = new.persist_noclobber(file);
    }
    fs::read_to_string(file)
}
