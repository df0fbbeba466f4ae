//! The tenants as a running gateway sees them: never older than the file.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use daemon::lock;
use protocol::Credits;

use super::file::has_heading;
use super::{Access, Holder, TenantError, Tenants, file_error, revoked, take_turn};

/// Tells one state of the file from the next, since every edit replaces the file.
type Stamp = Option<[i64; 4]>;

/// The tenants' file, and what it last said.
pub struct Roster {
    path: PathBuf,
    latest: Mutex<(Stamp, Arc<Tenants>)>,
}

/// The access key that signed a request, as it was when the request was let in. A client decides
/// how long its request lasts, so the key is looked up again whenever the request is about to act.
/// The default is for what no key has signed, and is never revoked.
#[derive(Clone, Default)]
pub struct Authority(Option<Arc<(String, Holder)>>);

impl Authority {
    /// For a request that this key signed.
    pub fn of(key_id: &str, holder: &Holder) -> Self {
        Self(Some(Arc::new((key_id.into(), holder.clone()))))
    }

    /// The key's id, if it has limits. Such keys are lent to others.
    pub fn limited_key(&self) -> Option<&str> {
        let (key_id, holder) = self.0.as_deref()?;
        (!holder.scope.is_unlimited()).then_some(key_id)
    }

    /// The key's id, if it is write-only.
    pub fn depositor(&self) -> Option<&str> {
        let (key_id, holder) = self.0.as_deref()?;
        (holder.scope.access == Access::WriteOnly).then_some(key_id)
    }

    /// How much of something a request may see used. Keys with limits leave a quarter to owners.
    pub fn share_of(&self, whole: u64) -> u64 {
        if self.limited_key().is_some() { whole / 4 * 3 } else { whole }
    }
}

impl Roster {
    /// Fails for a file that cannot be read, unless it is known to be the right one. A gateway with a
    /// damaged file lets nobody in, but must run, since it keeps its tenants' files from ending.
    pub fn open(path: PathBuf) -> Result<Self, TenantError> {
        let latest = match (stamp(&path), Tenants::read(&path)) {
            (stamp, Ok(tenants)) => (stamp, Arc::new(tenants)),
            (_, Err(error)) if has_heading(&path) => {
                tracing::error!(%error, "every request is refused until the tenants can be read");
                // No file has this stamp, and nor has a missing one.
                (Some([-1; 4]), Arc::default())
            }
            (_, Err(error)) => return Err(error),
        };
        Ok(Self { path, latest: Mutex::new(latest) })
    }

    /// Looks at the file every time, so that a revoked key is refused on the very next request.
    /// A file that cannot be read lets nobody in, since it may be the one that revokes a key.
    pub fn now(&self) -> Result<Arc<Tenants>, TenantError> {
        let stamp = stamp(&self.path);
        let mut latest = lock(&self.latest);
        if latest.0 != stamp {
            // Only a gateway that has never seen the file may take its absence for having no tenants.
            self.path.metadata().map_err(file_error(&self.path))?;
            let mut tenants = Tenants::read(&self.path)?;
            tenants.drop_revoked(latest.1.revoked.iter().cloned());
            *latest = (stamp, Arc::new(tenants));
        }
        Ok(latest.1.clone())
    }

    /// What the file says, or last said if it cannot be read. Nobody may be let in on this.
    pub fn last_known(&self) -> Arc<Tenants> {
        self.now().unwrap_or_else(|_| lock(&self.latest).1.clone())
    }

    /// Refuses these keys from now on, whatever the file says.
    pub fn take_in_revoked(&self, ids: &BTreeSet<String>) {
        let tenants = &mut lock(&self.latest).1;
        if !ids.is_subset(&tenants.revoked) {
            Arc::make_mut(tenants).drop_revoked(ids.iter().cloned());
        }
    }

    /// Adds the revoked keys that we know of to the list beside the file. It blocks.
    pub fn write_revoked(&self) -> Result<(), TenantError> {
        let tenants = lock(&self.latest).1.clone();
        if tenants.revoked.is_subset(&revoked::read(&self.path)?) {
            return Ok(());
        }
        let _turn = take_turn(&self.path)?;
        revoked::add(&self.path, &tenants.revoked).map(drop)
    }

    /// All the credit of a tenant that has files. No tenant is ever removed, so a file that lacks
    /// it is missing or out of date, and says nothing of its credit.
    pub fn credit_of(&self, name: &str) -> Result<Credits, TenantError> {
        let credit = self.now()?.tenants.get(name).map(|tenant| tenant.credit);
        credit.ok_or_else(|| TenantError::NoSuchTenant(name.into()))
    }

    /// Whether the key is still there, with the same tenant, secret and limits, and has not expired.
    pub fn upholds(&self, authority: &Authority) -> Result<bool, TenantError> {
        let Some((key_id, holder)) = authority.0.as_deref() else { return Ok(true) };
        Ok(self.now()?.holder(key_id) == Some(holder) && !holder.scope.has_expired())
    }

    /// As [`Tenants::edit`]. It blocks.
    pub fn edit<T>(
        &self,
        change: impl FnOnce(&mut Tenants) -> Result<T, TenantError>,
    ) -> Result<T, TenantError> {
        Tenants::edit(&self.path, change)
    }
}

fn stamp(path: &Path) -> Stamp {
    let file = path.metadata().ok()?;
    Some([file.ino().cast_signed(), file.len().cast_signed(), file.ctime(), file.ctime_nsec()])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scope;

    #[test]
    fn a_request_that_outlasts_its_keys_date_is_not_upheld() {
        let folder = tempfile::tempdir().unwrap();
        let roster = Roster::open(folder.path().join("tenants.toml")).unwrap();
        roster.edit(|it| it.enrol("lab", Credits::ZERO)).unwrap();
        for (date, is_upheld) in [("9000-01-01", true), ("2001-01-01", false)] {
            let scope = Scope { expires: Scope::parse_expiry(date).ok(), ..Scope::default() };
            let id = roster.edit(|it| it.issue_key("lab", scope)).unwrap().id;
            let authority = Authority::of(&id, roster.now().unwrap().holder(&id).unwrap());
            assert_eq!(roster.upholds(&authority).unwrap(), is_upheld);
        }
    }
}
