//! Keeping revoked keys out, even if the tenants' folder is an old copy.

use std::sync::{Arc, Mutex, Weak};

use daemon::lock;
use tenants::Tenants;
use tokio::sync::OnceCell;

use super::Accounts;
use crate::failure::Failure;

#[derive(Default)]
pub(super) struct Revocations {
    /// Whether the roster has been given the catalogue's, since this run began to answer.
    taken_in: OnceCell<()>,
    /// The tenants whose revocations the catalogue is known to have.
    shared: Mutex<Weak<Tenants>>,
}

impl Accounts {
    /// The tenants, for letting a request in. Only a run that answers may call this, since an earlier
    /// catalogue may lack a revocation. Later ones come through the file, which its peers share.
    pub async fn tenants(&self) -> Result<Arc<Tenants>, Failure> {
        let take_in = async || {
            self.roster.take_in_revoked(&self.catalogue.revoked_keys().await?);
            Ok::<_, Failure>(())
        };
        self.revocations.taken_in.get_or_try_init(take_in).await?;
        Ok(self.roster.now()?)
    }

    /// Gives the catalogue and the tenants' folder each the revocations that only the other has.
    pub(crate) async fn share_revocations(&self) -> Result<(), Failure> {
        let roster = self.roster.clone();
        let Ok(tenants) = daemon::blocking(move || roster.now()).await else { return Ok(()) };
        if lock(&self.revocations.shared).ptr_eq(&Arc::downgrade(&tenants)) {
            return Ok(());
        }
        let recorded = self.catalogue.revoked_keys().await?;
        let new = Vec::from_iter(tenants.revoked().difference(&recorded).cloned());
        if !new.is_empty() {
            self.catalogue.note_revoked_keys(new).await?;
        }
        let roster = self.roster.clone();
        roster.take_in_revoked(&recorded);
        daemon::blocking(move || roster.write_revoked()).await?;
        *lock(&self.revocations.shared) = Arc::downgrade(&tenants);
        Ok(())
    }
}
