//! Revoked keys, when the tenants' folder is restored from a backup.

use std::fs;
use std::path::Path;

use catalogue::{Catalogue, Site};
use objects::Store;
use protocol::Window;
use tenants::{Scope, Tenants};

use crate::renewals::until;
use crate::{run, start};

/// Issues a key and revokes it. Gives its id, and what puts the folder back to before that.
fn revoke_a_key(folder: &Path) -> (String, impl Fn()) {
    let file = folder.join("tenants.toml");
    let id = Tenants::edit(&file, |it| it.issue_key("lab", Scope::default())).unwrap().id;
    let backup = fs::read(&file).unwrap();
    Tenants::edit(&file, |it| it.revoke_key(&id)).unwrap();
    (id, move || {
        fs::write(&file, &backup).unwrap();
        fs::remove_file(file.with_extension("revoked")).unwrap();
    })
}

async fn catalogue_in(home: &Path) -> Catalogue {
    Catalogue::open(Site::Sqlite(home.join("catalogue.sqlite"))).await.unwrap()
}

/// Waits too until the folder has been put right.
async fn assert_is_refused(store: &Store, folder: &Path, id: &str) {
    let tenants = store.accounts.tenants().await.unwrap();
    assert!(tenants.holder(id).is_none(), "a revoked key works again");
    assert_eq!(tenants.keys_of("lab").count(), 1);
    let in_folder = || Tenants::read(&folder.join("tenants.toml")).unwrap();
    until("the list", async || in_folder().holder(id).is_none()).await;
}

#[tokio::test]
async fn a_key_stays_revoked_when_the_folder_is_restored_and_the_catalogue_is_rebuilt() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("first");
    let (id, restore) = run(&standin, &home, async |_| {
        let (revoked, catalogue) = (revoke_a_key(folder.path()), catalogue_in(&home).await);
        until("its entry", async || {
            catalogue.revoked_keys().await.unwrap().contains(&revoked.0)
                && catalogue.bucket_entries_ending_by(Window(0)).await.unwrap().is_empty()
        })
        .await;
        revoked
    })
    .await;
    restore();
    let check = async |store: &Store| assert_is_refused(store, folder.path(), &id).await;
    run(&standin, &folder.path().join("rebuilt"), check).await;
}

#[tokio::test]
async fn a_key_that_is_revoked_while_nothing_can_be_saved_stays_revoked() {
    let (standin, folder) = start(3).await;
    standin.change(|world| world.free_pads = 0);
    let home = folder.path().join("gateway");
    let (id, restore) = run(&standin, &home, async |_| {
        let (revoked, catalogue) = (revoke_a_key(folder.path()), catalogue_in(&home).await);
        until("its row", async || !catalogue.revoked_keys().await.unwrap().is_empty()).await;
        revoked
    })
    .await;
    restore();
    run(&standin, &home, async |store| assert_is_refused(store, folder.path(), &id).await).await;
}
