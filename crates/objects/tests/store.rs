//! A store by itself, with no S3 server and no process of its own, on a stand-in network.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use archive::Archive;
use catalogue::{Catalogue, Newcomer, Site, fixtures};
use client::Network;
use daemon::Jobs;
use futures::TryStreamExt;
use metadata::Kind;
use objects::{Content, Options, Store, Write};
use prometheus_client::registry::Registry;
use protocol::{Credits, SecretKey};
use standin::{Conduct, StandIn};
use tenants::{Authority, Roster, Tenants};
use tokio::sync::Notify;

/// Runs a store on the catalogue in `data_dir` until `work` is done, and then drops it as a crash
/// would.
async fn run<T>(standin: &StandIn, data_dir: &Path, work: impl AsyncFnOnce(&Store) -> T) -> T {
    std::fs::create_dir_all(data_dir).unwrap();
    let options = Options {
        data_dir: data_dir.into(),
        shared_dir: data_dir.into(),
        tenants_file: data_dir.with_file_name("tenants.toml"),
        ..Options::default()
    };
    let mut registry = Registry::default();
    let mut jobs = Jobs::new(&mut registry);
    let network = Network::new(standin.genesis.clone(), &SecretKey::from_seed([7; 32]));
    let archive = Archive::start(network.clone(), None, &mut registry, &mut jobs);
    let catalogue = Catalogue::open(Site::Sqlite(data_dir.join("catalogue.sqlite"))).await.unwrap();
    let newcomer = Newcomer { owner: "us".into(), post: "here".into(), folders: String::new() };
    let run = catalogue.join(newcomer).await.unwrap().unwrap();
    let roster = Arc::new(Roster::open(options.tenants_file.clone()).unwrap());
    let layers = (network, archive.clone());
    let store = Store::open(&options, layers, (catalogue, run), roster, &mut registry).unwrap();

    let opened = Notify::new();
    let working = async {
        opened.notified().await;
        while !archive.ready() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        work(&store).await
    };
    let ticking = async {
        loop {
            tokio::time::sleep(standin.genesis.profile.slot()).await;
            standin.change(|world| world.tick = world.tick.after(1));
        }
    };
    tokio::select! {
        done = working => done,
        why = store.serve(&mut jobs, None, || opened.notify_one()) => panic!("it ended: {why}"),
        never = ticking => never,
    }
}

/// With no bytes, it writes an entry of this kind. With any, the kind must be a file.
async fn write(store: &Store, key: &str, kind: Kind, bytes: Option<&[u8]>) {
    let (name, authority) = (fixtures::bucket().key(key), Authority::default());
    let mut content = Content::None;
    if let Some(bytes) = bytes {
        let mut body = store.writes.stage(&name, bytes.len() as u64, &authority).await.unwrap();
        body.write(bytes).unwrap();
        content = Content::Staged(vec![body.finish()]);
    }
    let write = Write { content, ..Write::bare(name, kind) };
    store.writes.write(write, &authority).await.unwrap().outcome().await.unwrap().unwrap();
}

/// What each key holds, and what the tenant has spent.
async fn contents(store: &Store, keys: &[&str]) -> (Vec<Option<Vec<u8>>>, Credits) {
    store.leadership.confirm_lease().await.unwrap();
    let mut files = Vec::new();
    for &key in keys {
        let newest = store.reads.version(&fixtures::bucket().key(key), None).await.unwrap();
        let Some(file) = newest.filter(|it| it.file().is_some()) else {
            files.push(None);
            continue;
        };
        let bytes = store.reads.reader().read(&file.claim, 0..file.claim.entry.size_bytes());
        files.push(Some(bytes.map_ok(Vec::from).try_concat().await.unwrap()));
    }
    (files, store.accounts.quote(&fixtures::bucket().tenant, &[]).await.unwrap().spent)
}

#[tokio::test]
async fn a_new_or_an_old_catalogue_catches_up_with_every_write_and_charges_none_twice() {
    let (standin, folder) = (StandIn::start(3).await, tempfile::tempdir().unwrap());
    let enrol = |tenants: &mut Tenants| tenants.enrol(&fixtures::bucket().tenant, Credits(1 << 50));
    Tenants::edit(&folder.path().join("tenants.toml"), enrol).unwrap();
    let [first, second] = ["first", "second"].map(|name| folder.path().join(name));
    let keys = ["kept", "overwritten", "deleted"];
    let (old, new) = (b"old bytes.".to_vec(), b"new bytes.".to_vec());

    let before = run(&standin, &first, async |store| {
        write(store, "", Kind::Bucket, None).await;
        for key in keys {
            write(store, key, fixtures::file(), Some(&old)).await;
        }
        contents(store, &keys).await
    });
    let before = before.await;
    let after = run(&standin, &second, async |store| {
        assert_eq!(contents(store, &keys).await, before);
        write(store, "overwritten", fixtures::file(), Some(&new)).await;
        write(store, "deleted", Kind::Deletion, None).await;
        contents(store, &keys).await
    });
    let after = after.await;
    assert_eq!(after.0, [Some(old), Some(new), None]);
    assert!(after.1 > before.1);
    assert_eq!(run(&standin, &first, async |store| contents(store, &keys).await).await, after);
}

#[tokio::test]
async fn a_copy_that_was_kept_without_a_receipt_does_not_bring_a_deleted_file_back() {
    let (standin, folder) = (StandIn::start(6).await, tempfile::tempdir().unwrap());
    let enrol = |tenants: &mut Tenants| tenants.enrol(&fixtures::bucket().tenant, Credits(1 << 50));
    Tenants::edit(&folder.path().join("tenants.toml"), enrol).unwrap();
    let (name, bytes) = (fixtures::bucket().key("file"), b"some bytes".to_vec());

    run(&standin, &folder.path().join("first"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        let filling = |world: &standin::World| {
            world.sectors.values().find(|it| !it.segments.is_empty()).unwrap().nodes[0].clone()
        };
        let node = filling(&standin.world.borrow());
        standin.direct(&node, Conduct::Evasive);
        write(store, "file", fixtures::file(), Some(&bytes)).await;
        standin.direct(&node, Conduct::Honest);

        // The sector that the receipt names ends, and somebody has renewed the other.
        let record = store.reads.version(&name, None).await.unwrap().unwrap().claim.record;
        let copies = standin.world.borrow().batches().filter(|it| it.hash == record.batch).count();
        assert!(copies >= 2);
        standin.change(|world| {
            world.window = world.locate(record.place.sector).unwrap().ends.after(1);
            world
                .sectors
                .values_mut()
                .for_each(|it| (it.open, it.ends) = (false, it.ends.after(9)));
            world.forgotten.insert(record.place.sector);
        });
        let newest = async || store.reads.version(&name, None).await.unwrap();
        while newest().await.is_some_and(|it| it.claim.record.place == record.place) {
            store.leadership.confirm_lease().await.unwrap();
        }
        assert_eq!(contents(store, &["file"]).await.0, [Some(bytes.clone())]);
        write(store, "file", Kind::Deletion, None).await;
    })
    .await;
    let rebuilt = async |store: &Store| contents(store, &["file"]).await.0;
    assert_eq!(run(&standin, &folder.path().join("second"), rebuilt).await, [None]);
}
