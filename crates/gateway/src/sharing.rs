//! What follows from a configuration for the gateways that share a catalogue.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use catalogue::{Link, Newcomer, Site, Witness};
use daemon::{FileError, Mounts};
use tempfile::NamedTempFile;

use crate::Config;

const OWNER_FILE: &str = "folder.owner";

impl Config {
    pub(crate) fn shared_dir(&self) -> &Path {
        self.shared_dir.as_ref().unwrap_or(&self.data_dir)
    }

    pub(crate) fn access_log_dir(&self) -> PathBuf {
        self.access_log_dir.clone().unwrap_or_else(|| self.shared_dir().join("access-log"))
    }

    pub(crate) fn store_options(&self) -> objects::Options {
        objects::Options {
            data_dir: self.data_dir.clone(),
            shared_dir: self.shared_dir().into(),
            tenants_file: self.tenants_file.clone(),
            read_cache_bytes: self.read_cache_bytes,
            least_billed_bytes: self.least_billed_bytes,
            lost_sectors: self.lost_sectors.clone(),
            serve_incomplete_after_s: self.serve_incomplete_after_s,
            read_only: self.read_only,
        }
    }

    pub(crate) fn site(&self) -> Site {
        let takes_any = self.read_only && self.serve_incomplete_after_s == Some(0);
        let sqlite = if takes_any { Site::UncheckedSqlite } else { Site::Sqlite };
        let file = || sqlite(self.shared_dir().join("catalogue.sqlite"));
        self.postgres_link().map_or_else(file, Site::Postgres)
    }

    pub(crate) fn postgres_link(&self) -> Option<Link> {
        Some(Link { url: self.postgres.clone()?, ca_file: self.postgres_ca_file.clone() })
    }

    /// A copy in another folder has no witness, since the original may still be running.
    pub(crate) fn witness(&self, owner: &str) -> Option<Witness> {
        let name = format!("{owner} in {}", self.data_dir.canonicalize().ok()?.display());
        if self.is_alone() { Witness::of(&name) } else { Witness::of_one_among_several(&name) }
    }

    pub(crate) fn newcomer(&self, owner: &str) -> io::Result<Newcomer> {
        let host = fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        let post = format!("{} {} {}", host.trim(), self.listen, self.data_dir.display());
        let mut folders = String::new();
        if !self.is_alone() {
            DirBuilder::new().recursive(true).mode(0o700).create(self.shared_dir())?;
            if !self.read_only {
                self.id_files().iter().try_for_each(|file| write_new_id(file))?;
                folders = read_ids(&self.id_files())?;
            }
        }
        Ok(Newcomer { owner: owner.into(), post, folders })
    }

    /// Each start writes new ids into these files. A gateway that then reads the same has the same
    /// folders, by whatever path, and not copies of them.
    pub(crate) fn id_files(&self) -> [PathBuf; 2] {
        [self.shared_dir().join("folder.id"), self.tenants_file.with_extension("id")]
    }

    /// Fails if `shared_dir` is unused only because its file system is not mounted.
    pub(crate) fn check_shared_dir_is_mounted(&self) -> Result<(), FileError> {
        let Some(folder) = &self.shared_dir else { return Ok(()) };
        check_mounted(folder, OWNER_FILE, &Mounts::beside(&self.data_dir.join("shared")))
    }

    /// The same for `data_dir`.
    pub(crate) fn check_data_dir_is_mounted(&self) -> Result<(), FileError> {
        check_mounted(&self.data_dir, "spool", &Mounts::beside(&self.key_file))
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

fn check_mounted(folder: &Path, sign_of_use: &str, mounts: &Mounts) -> Result<(), FileError> {
    if !folder.join(sign_of_use).exists() {
        mounts.check(folder)?;
    }
    mounts.note(folder);
    Ok(())
}

/// It is written in place, so that a gateway can start on a full disk.
fn write_new_id(file: &Path) -> io::Result<()> {
    let mut file =
        File::options().write(true).create(true).truncate(false).mode(0o600).open(file)?;
    file.write_all(hex::encode(rand::random::<[u8; 16]>()).as_bytes())
}

pub(crate) fn read_ids(files: &[PathBuf]) -> io::Result<String> {
    files.iter().map(|file| fs::read(file).map(hex::encode)).collect()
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
