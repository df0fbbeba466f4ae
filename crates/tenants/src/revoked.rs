//! The keys that have been revoked. Their ids are never forgotten, so no older copy of the tenants
//! can bring one back.
//!
//! They are listed beside the tenants' file, one on each line. Gateways keep them in the catalogue
//! and on the network too, since that whole folder may be restored.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::{TenantError, Tenants, file_error};

/// A longer line is damage, and would not fit in an entry on the network.
const MAX_ID_BYTES: usize = 128;

impl Tenants {
    /// The id of every key that is known to have been revoked.
    pub fn revoked(&self) -> &BTreeSet<String> {
        &self.revoked
    }

    /// Adds to those ids, and drops each key that has one of them.
    pub(crate) fn drop_revoked(&mut self, more: impl IntoIterator<Item = String>) {
        self.revoked.extend(more);
        self.keys.retain(|id, _| !self.revoked.contains(id));
    }
}

pub(crate) fn read(tenants_file: &Path) -> Result<BTreeSet<String>, TenantError> {
    let path = beside(tenants_file);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        bytes => bytes.map_err(file_error(&path))?,
    };
    let words = bytes.split(|byte| !byte.is_ascii_graphic());
    let ids = words.filter(|id| (1..=MAX_ID_BYTES).contains(&id.len()));
    Ok(ids.map(|id| String::from_utf8_lossy(id).into_owned()).collect())
}

/// Adds to the list, and gives all of it. The caller must have the editors' turn.
pub(crate) fn add(
    tenants_file: &Path,
    ids: &BTreeSet<String>,
) -> Result<BTreeSet<String>, TenantError> {
    let (path, mut all) = (beside(tenants_file), read(tenants_file)?);
    if !ids.is_subset(&all) {
        all.extend(ids.iter().cloned());
        let text = String::from_iter(all.iter().flat_map(|id| [id, "\n"]));
        daemon::write_atomically(&path, text.as_bytes()).map_err(file_error(&path))?;
    }
    Ok(all)
}

fn beside(tenants_file: &Path) -> PathBuf {
    tenants_file.with_extension("revoked")
}

#[cfg(test)]
mod tests {
    use protocol::Credits;

    use super::*;
    use crate::{Roster, Scope};

    #[test]
    fn a_key_and_those_that_it_issued_stay_revoked_when_the_files_are_put_back() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("tenants.toml");
        let roster = Roster::open(path.clone()).unwrap();
        let owner = roster.edit(|it| it.enrol("lab", Credits::ZERO)).unwrap().id;
        let scope = Scope { expires: Scope::parse_expiry("9000-01-01").ok(), ..Scope::default() };
        roster.edit(|it| it.issue_as(&owner, scope, None)).unwrap();
        let backup = fs::read(&path).unwrap();
        Tenants::edit(&path, |it| it.revoke_key(&owner)).unwrap();
        roster.now().unwrap();

        fs::write(&path, &backup).unwrap();
        assert_eq!(Tenants::read(&path).unwrap().keys_of("lab").count(), 0);
        fs::remove_file(beside(&path)).unwrap();
        assert_eq!(roster.now().unwrap().keys_of("lab").count(), 0, "a running gateway forgot");
    }
}
