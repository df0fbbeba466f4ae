//! A store by itself, with no S3 server and no process of its own, on a stand-in network.

#[path = "store/accounts.rs"]
mod accounts;
#[path = "store/clocks.rs"]
mod clocks;
#[path = "store/closed.rs"]
mod closed;
#[path = "store/doubts.rs"]
mod doubts;
#[path = "store/duplicates.rs"]
mod duplicates;
#[path = "store/lost_sectors.rs"]
mod lost_sectors;
#[path = "store/renewals.rs"]
mod renewals;
#[path = "store/revocations.rs"]
mod revocations;
#[path = "store/runs.rs"]
mod runs;
#[path = "store/seals.rs"]
mod seals;
#[path = "store/unclosed.rs"]
mod unclosed;
#[path = "store/uploads.rs"]
mod uploads;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use archive::Archive;
use catalogue::{Catalogue, Newcomer, Site, fixtures};
use client::Network;
use daemon::Jobs;
use futures::TryStreamExt;
use metadata::Kind;
use objects::{Content, Failure, Options, Store, Write};
use prometheus_client::registry::Registry;
use protocol::{Credits, Peer, Receipt, SecretKey, SectorId};
use standin::{Conduct, StandIn};
use tempfile::TempDir;
use tenants::{Authority, Roster, Tenants};
use tokio::sync::Notify;

/// A network of so many nodes, and a folder with one tenant's file.
async fn start(nodes: usize) -> (StandIn, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let enrol = |tenants: &mut Tenants| tenants.enrol(&fixtures::bucket().tenant, Credits(1 << 50));
    Tenants::edit(&folder.path().join("tenants.toml"), enrol).unwrap();
    (StandIn::start(nodes).await, folder)
}

/// One sector ends, and somebody has renewed all the others.
fn end_only(standin: &StandIn, sector: SectorId) {
    standin.change(|world| {
        world.window = world.locate(sector).unwrap().ends.after(1);
        world.sectors.values_mut().for_each(|it| (it.open, it.ends) = (false, it.ends.after(9)));
        world.forgotten.insert(sector);
    });
}

/// Runs a store on the catalogue in `data_dir` until `work` is done, and then drops it as a crash
/// would.
async fn run<T>(standin: &StandIn, data_dir: &Path, work: impl AsyncFnOnce(&Store) -> T) -> T {
    run_with(standin, options_in(data_dir), work).await
}

fn options_in(data_dir: &Path) -> Options {
    std::fs::create_dir_all(data_dir).unwrap();
    Options {
        data_dir: data_dir.into(),
        shared_dir: data_dir.into(),
        tenants_file: data_dir.with_file_name("tenants.toml"),
        ..Options::default()
    }
}

async fn run_with<T>(
    standin: &StandIn,
    options: Options,
    work: impl AsyncFnOnce(&Store) -> T,
) -> T {
    run_witnessed(standin, options, None, work).await
}

async fn run_witnessed<T>(
    standin: &StandIn,
    options: Options,
    witness: Option<catalogue::Witness>,
    work: impl AsyncFnOnce(&Store) -> T,
) -> T {
    run_measured(standin, options, witness, &mut Registry::default(), work).await
}

async fn run_measured<T>(
    standin: &StandIn,
    options: Options,
    witness: Option<catalogue::Witness>,
    registry: &mut Registry,
    work: impl AsyncFnOnce(&Store) -> T,
) -> T {
    run_in_two_steps(standin, options, witness, registry, async |_, _| None, work).await
}

/// Runs a store that must stay closed until `meanwhile` is done, and then open for `work`.
async fn run_once_mended<T>(
    standin: &StandIn,
    options: Options,
    meanwhile: impl AsyncFnOnce(),
    work: impl AsyncFnOnce(&Store) -> T,
) -> T {
    let mend = async |store: &Store, opened: &Notify| {
        until_closed(store, opened).await;
        meanwhile().await;
        None
    };
    run_in_two_steps(standin, options, None, &mut Registry::default(), mend, work).await
}

/// Runs a store until it says why it cannot open, and gives that.
async fn why_closed(standin: &StandIn, options: Options) -> String {
    let why = async |store: &Store, opened: &Notify| Some(until_closed(store, opened).await);
    let registry = &mut Registry::default();
    run_in_two_steps(standin, options, None, registry, why, async |_| unreachable!()).await
}

async fn until_closed(store: &Store, opened: &Notify) -> String {
    tokio::select! {
        () = opened.notified() => panic!("it opened without all of its history"),
        () = renewals::until("a reason", async || store.why_closed().is_some()) => {}
    }
    store.why_closed().unwrap()
}

/// If `first` gives nothing, it waits for the store to open, and then does the `work`.
async fn run_in_two_steps<T>(
    standin: &StandIn,
    options: Options,
    witness: Option<catalogue::Witness>,
    registry: &mut Registry,
    first: impl AsyncFnOnce(&Store, &Notify) -> Option<T>,
    work: impl AsyncFnOnce(&Store) -> T,
) -> T {
    let mut jobs = Jobs::new(registry);
    let network = Network::new(standin.genesis.clone(), &SecretKey::from_seed([7; 32]));
    let archive = Archive::start(network.clone(), None, registry, &mut jobs);
    let catalogue =
        Catalogue::open(Site::Sqlite(options.shared_dir.join("catalogue.sqlite"))).await.unwrap();
    let post = options.data_dir.display().to_string();
    let newcomer = Newcomer { owner: "us".into(), post, folders: String::new() };
    let run = catalogue.join(newcomer).await.unwrap().unwrap();
    let roster = Arc::new(Roster::open(options.tenants_file.clone()).unwrap());
    let layers = (network, archive.clone());
    let store = Store::open(&options, layers, (catalogue, run), roster, registry).unwrap();

    let opened = Notify::new();
    let working = async {
        if let Some(done) = Box::pin(first(&store, &opened)).await {
            return done;
        }
        opened.notified().await;
        while !archive.ready() && standin.world.borrow().free_pads > 0 {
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
        why = store.serve(&mut jobs, witness, || opened.notify_one()) => panic!("it ended: {why}"),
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
    let (standin, folder) = start(3).await;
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
    let (standin, folder) = start(6).await;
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

        let record = store.reads.version(&name, None).await.unwrap().unwrap().claim.record;
        let copies = standin.world.borrow().batches().filter(|it| it.hash == record.batch).count();
        assert!(copies >= 2);
        end_only(&standin, record.place.sector);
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

#[tokio::test]
async fn a_rebuild_notes_two_copies_of_a_piece_although_it_reads_them_in_different_attempts() {
    let (standin, folder) = start(6).await;
    let (name, bytes) = (fixtures::bucket().key("file"), vec![7; standin::SEGMENT_BYTES]);
    let place_of_piece = async |store: &Store| {
        let newest = store.reads.version(&name, None).await.unwrap();
        newest.and_then(|it| Some(it.claim.pieces.first()?.place.clone()))
    };
    let first = run(&standin, &folder.path().join("first"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(&bytes)).await;
        let record = store.reads.version(&name, None).await.unwrap().unwrap().claim.record;
        place_of_piece(store).await.filter(|it| it.sector != record.place.sector).unwrap()
    })
    .await;

    // The second copy's nodes cannot be reached until the rebuild has read the first.
    let nobody = Peer { key: SecretKey::generate().public(), address: "127.0.0.1:1".into() };
    let mut second = first.sector;
    standin.change(|world| {
        second = world.keep_again(first.sector);
        world.sectors.get_mut(&second).unwrap().nodes.fill(nobody);
    });
    let come_back = async || {
        standin.change(|world| {
            let nodes = world.sectors[&first.sector].nodes.clone();
            world.sectors.get_mut(&second).unwrap().nodes = nodes;
        });
    };
    let options = options_in(&folder.path().join("second"));
    run_once_mended(&standin, options, come_back, async |store| {
        end_only(&standin, first.sector);
        while place_of_piece(store).await.as_ref() == Some(&first) {
            store.leadership.confirm_lease().await.unwrap();
        }
        // A store that took the file for ended would see no need for a tombstone.
        assert!(contents(store, &["file"]).await.0 == [Some(bytes.clone())]);
        write(store, "file", Kind::Deletion, None).await;
    })
    .await;
    let rebuilt = async |store: &Store| contents(store, &["file"]).await.0;
    assert_eq!(run(&standin, &folder.path().join("third"), rebuilt).await, [None]);
}

#[tokio::test]
async fn a_file_that_was_saved_again_lasts_while_a_duplicate_of_its_second_piece_does() {
    let (standin, folder) = start(6).await;
    let (name, bytes) = (fixtures::bucket().key("file"), vec![7; standin::SEGMENT_BYTES]);
    let claim = async |store: &Store| Some(store.reads.version(&name, None).await.unwrap()?.claim);
    let first = run(&standin, &folder.path().join("first"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(&bytes)).await;
        claim(store).await.unwrap()
    })
    .await;
    standin.change(|world| world.sectors.values_mut().for_each(|it| it.ends = it.ends.after(1)));

    // As a rescue would.
    let mut registry = Registry::default();
    let mut jobs = Jobs::new(&mut registry);
    let network = Network::new(standin.genesis.clone(), &SecretKey::from_seed([7; 32]));
    let archive = Archive::start(network, None, &mut registry, &mut jobs);
    archive.open_sectors(None, |_| async { true });
    let mut writer = archive.bulk_writer(&name.bucket.tenant, bytes.len() as u64);
    writer.write(&bytes).await.unwrap();
    let second = archive.save(first.entry.label.clone(), Some(vec![writer.finish().unwrap()]));
    let piece = second.await.unwrap().claim.pieces[0].place.sector;
    drop(jobs);

    let rebuilt = folder.path().join("rebuilt");
    run(&standin, &rebuilt, async |_| ()).await;
    standin.change(|world| _ = world.keep_again(piece));
    run(&standin, &rebuilt, async |store| {
        let before = claim(store).await.unwrap();
        standin.change(|world| _ = world.forgotten.insert(piece));
        end_only(&standin, before.record.place.sector);
        while claim(store).await.as_ref() == Some(&before) {
            store.leadership.confirm_lease().await.unwrap();
        }
        assert!(contents(store, &["file"]).await.0 == [Some(bytes.clone())]);
    })
    .await;
}

#[tokio::test]
async fn a_takeover_finds_a_copy_whose_piece_is_in_a_lane_that_is_ahead_of_the_ledger() {
    let (standin, folder) = start(3).await;
    let [original, copy] = ["original", "copy"].map(|key| fixtures::bucket().key(key));
    let living = options_in(&folder.path().join("living"));
    let shared_dir = living.shared_dir.clone();
    let dying = Options { shared_dir, ..options_in(&folder.path().join("dying")) };

    run_with(&standin, living, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "original", fixtures::file(), Some(b"some bytes")).await;
        let claim = store.reads.version(&original, None).await.unwrap().unwrap().claim;
        standin.change(|world| world.unreported = Some(claim.record.batch));
        let content = Content::Copy(Box::new(store.reads.receipt(claim).await.unwrap()));
        Box::pin(run_with(&standin, dying, async |store| {
            let before = standin.world.borrow().batches().count();
            let write = Write { content, ..Write::bare(copy.clone(), fixtures::file()) };
            store.writes.write(write, &Authority::default()).await.unwrap();
            standin.until(|world| world.batches().count() > before).await;
        }))
        .await;

        let until_settled = async || {
            while store.reads.is_being_written(&copy).await.unwrap() {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        let is_taken_over = |it: &standin::Sector| !it.open && !it.batches.is_empty();
        standin.until(|world| world.sectors.values().any(is_taken_over)).await;
        _ = tokio::time::timeout(Duration::from_secs(2), until_settled()).await;
        standin.change(|world| world.unreported = None);
        until_settled().await;
        assert_eq!(contents(store, &["copy"]).await.0, [Some(b"some bytes".to_vec())]);
    })
    .await;
}

/// Saves a small file and a large one. Nothing is sealed, and the verifiers then lose their shares.
async fn save_and_lose_the_shares(standin: &StandIn, folder: &Path) -> Vec<Receipt> {
    standin.change(|world| world.holds_seals = true);
    let receipts = run(standin, &folder.join("first"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        let mut receipts = Vec::new();
        for (key, bytes) in FILES {
            write(store, key, fixtures::file(), Some(bytes)).await;
        }
        for key in ["", "small", "large"] {
            let found = store.reads.version(&fixtures::bucket().key(key), None).await;
            receipts.push(store.reads.receipt(found.unwrap().unwrap().claim).await.unwrap());
        }
        receipts
    })
    .await;
    standin.change(|world| world.opened.clear());
    receipts
}

const FILES: [(&str, &[u8]); 2] = [("small", b"some bytes"), ("large", &LARGE)];
static LARGE: [u8; 2 * standin::SEGMENT_BYTES + 5] = [7; _];

async fn assert_has_the_files(store: &Store) {
    let found = contents(store, &FILES.map(|(key, _)| key)).await.0;
    assert!(found == FILES.map(|(_, bytes)| Some(bytes.to_vec())));
}

#[tokio::test]
async fn a_rebuild_waits_for_no_seal_although_only_the_lab_has_the_certificates() {
    let (standin, folder) = start(6).await;
    save_and_lose_the_shares(&standin, folder.path()).await;
    standin.change(|world| world.certificates.clear());
    run(&standin, &folder.path().join("second"), async |store| {
        assert_has_the_files(store).await;
        for (key, bytes) in FILES {
            let found = store.reads.version(&fixtures::bucket().key(key), None).await;
            let receipt = store.reads.receipt(found.unwrap().unwrap().claim).await.unwrap();
            client::verify_with_data(&receipt, &standin.genesis.key, bytes).unwrap();
        }

        // The lab has renewed the copy that its own receipt names, and the new one ends.
        let name = fixtures::bucket().key("small");
        let sector = async || {
            store.reads.version(&name, None).await.unwrap().unwrap().claim.record.place.sector
        };
        let new = sector().await;
        standin.change(|world| world.holds_seals = false);
        end_only(&standin, new);
        while sector().await == new {
            store.leadership.confirm_lease().await.unwrap();
        }
        assert_eq!(contents(store, &["small"]).await.0, [Some(FILES[0].1.to_vec())]);
    })
    .await;
}

#[tokio::test]
async fn a_rebuild_that_can_save_nothing_takes_the_certificates_that_nodes_hold() {
    let (standin, folder) = start(6).await;
    let receipts = save_and_lose_the_shares(&standin, folder.path()).await;
    standin.change(|world| {
        world.certificates.extend(receipts.into_iter().flat_map(|it| it.certificates))
    });
    standin.change(|world| world.free_pads = 0);
    run(&standin, &folder.path().join("second"), assert_has_the_files).await;
}

#[tokio::test]
async fn a_put_that_had_no_answer_stays_deleted_although_its_batch_was_kept() {
    let (standin, folder) = start(3).await;
    let (name, nodes) = (fixtures::bucket().key("file"), standin.world.borrow().nodes.clone());
    standin.change(|world| world.holds_seals = true);
    run(&standin, &folder.path().join("first"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "older", fixtures::file(), Some(b"some bytes")).await;
        let before = standin.world.borrow().batches().count();
        standin.direct(&nodes[0], Conduct::Evasive);
        tokio::select! {
            () = write(store, "file", fixtures::file(), Some(b"more bytes")) => panic!("a receipt"),
            () = standin.until(|world| world.batches().count() > before) => {}
        }
    })
    .await;
    standin.change(|world| world.sectors.values_mut().for_each(|it| it.open = false));
    standin.direct(&nodes[0], Conduct::Honest);

    run(&standin, &folder.path().join("first"), async |store| {
        assert_eq!(contents(store, &["older"]).await.0, [Some(b"some bytes".to_vec())]);
        assert!(!store.reads.is_being_written(&name).await.unwrap());
        write(store, "file", Kind::Deletion, None).await;
    })
    .await;
    standin.change(|world| world.holds_seals = false);
    let rebuilt = async |store: &Store| contents(store, &["file"]).await.0;
    assert_eq!(run(&standin, &folder.path().join("second"), rebuilt).await, [None]);
}

/// A rebuild can read the batches. But the verifiers certify none, and nothing can be saved or sealed.
async fn leave_uncertifiable(standin: &StandIn, folder: &Path) -> Options {
    save_and_lose_the_shares(standin, folder).await;
    standin.change(|world| world.free_pads = 0);
    options_in(&folder.join("second"))
}

#[tokio::test]
async fn a_rebuild_serves_a_batch_that_it_can_read_and_cannot_certify() {
    let (standin, folder) = start(6).await;
    let options = leave_uncertifiable(&standin, folder.path()).await;
    run_with(&standin, options, assert_has_the_files).await;
}

#[tokio::test]
async fn such_a_batch_is_not_given_up_although_its_sector_is_named_as_lost() {
    let (standin, folder) = start(6).await;
    let options = leave_uncertifiable(&standin, folder.path()).await;
    standin.change(|world| world.certificates.clear());
    let lost_sectors = standin.world.borrow().sectors.keys().copied().collect();
    standin.change(|world| world.evicted.extend(world.nodes.iter().map(|node| node.key)));
    why_closed(&standin, Options { lost_sectors, ..options }).await;
    standin.change(|world| world.holds_seals = false);
    run(&standin, &folder.path().join("second"), assert_has_the_files).await;
}
