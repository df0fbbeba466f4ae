//! Rebuilds with a sector that the operator has named as lost.

use metadata::lock::{BucketLock, Lock, Period};
use metadata::names::{Bucket, Name};
use metadata::settings::Settings;
use protocol::{RetentionMode, Window};

use super::doubts::{copy_files, save_and_hide};
use super::renewals::claim_of;
use super::*;

const SOURCE: &[u8] = b"more bytes";

/// Saves "source" in a sector of its own, and gives its receipt.
async fn save_a_source(standin: &StandIn, home: &Path) -> Receipt {
    run(standin, home, async |store| write(store, "", Kind::Bucket, None).await).await;
    run(standin, home, async |store| {
        write(store, "source", fixtures::file(), Some(SOURCE)).await;
        store.reads.receipt(claim_of(store, "source").await).await.unwrap()
    })
    .await
}

/// The same, after which one rebuild gives that sector up. The sector can then be read again.
async fn give_up_a_source_once(standin: &StandIn, folder: &Path) -> Receipt {
    let source = save_a_source(standin, &folder.join("first")).await;
    let sector = source.claim.record.place.sector;
    standin.change(|world| _ = world.lost.insert(sector));
    run_with(standin, without(sector, &folder.join("second")), async |_| ()).await;
    standin.change(|world| world.lost.clear());
    source
}

/// Saves "file", and replaces it with a copy of the source.
async fn replace_with_a_copy(standin: &StandIn, home: &Path, source: Receipt) {
    run(standin, home, async |store| {
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
        let (content, name) = (Content::Copy(Box::new(source)), fixtures::bucket().key("file"));
        let (copy, owner) =
            (Write { content, ..Write::bare(name, fixtures::file()) }, Authority::default());
        store.writes.write(copy, &owner).await.unwrap().outcome().await.unwrap().unwrap();
    })
    .await;
}

fn without(sector: SectorId, home: &Path) -> Options {
    Options { lost_sectors: vec![sector], ..options_in(home) }
}

/// Has nobody answer for a sector, and gives the nodes that did.
fn take_away(standin: &StandIn, sector: SectorId) -> [Peer; 3] {
    let nobody = Peer { key: SecretKey::generate().public(), address: "127.0.0.1:1".into() };
    let nodes = standin.world.borrow().sectors[&sector].nodes.clone();
    standin.change(|world| {
        world.forgets_batches = true;
        world.sectors.get_mut(&sector).unwrap().nodes.fill(nobody);
    });
    nodes
}

/// Rebuilds while the sector's nodes are away, and gives the newest version of a key once they are back.
async fn rebuild_in_an_outage(
    standin: &StandIn,
    (sector, home): (SectorId, &Path),
    starts: usize,
    key: &str,
) -> Option<Vec<u8>> {
    let nodes = take_away(standin, sector);
    for _ in 0..starts {
        why_closed(standin, without(sector, home)).await;
    }
    standin.change(|world| world.sectors.get_mut(&sector).unwrap().nodes = nodes);
    run_with(standin, without(sector, home), async |store| {
        let newest = store.reads.peek_version(&fixtures::bucket().key(key), None).await.unwrap()?;
        let bytes = store.reads.reader().read(&newest.claim, 0..newest.claim.entry.size_bytes());
        Some(bytes.map_ok(Vec::from).try_concat().await.unwrap())
    })
    .await
}

async fn assert_is_doubted(store: &Store) {
    let found = store.reads.version(&fixtures::bucket().key("file"), None).await;
    assert!(matches!(found, Err(Failure::MayBeHidden { .. })), "a hidden file is not in doubt");
}

#[tokio::test]
async fn a_later_rebuild_keeps_a_listed_sectors_files_while_its_nodes_are_away() {
    let (standin, folder) = start(3).await;
    let sector = give_up_a_source_once(&standin, folder.path()).await.claim.record.place.sector;
    let home = folder.path().join("third");
    let found = rebuild_in_an_outage(&standin, (sector, &home), 2, "source").await;
    assert_eq!(found.as_deref(), Some(SOURCE), "a sound file was dropped");
}

#[tokio::test]
async fn it_keeps_a_later_copy_of_such_a_file_too() {
    let (standin, folder) = start(3).await;
    let source = give_up_a_source_once(&standin, folder.path()).await;
    let (sector, home) = (source.claim.record.place.sector, folder.path().join("fourth"));
    replace_with_a_copy(&standin, &folder.path().join("third"), source).await;
    let found = rebuild_in_an_outage(&standin, (sector, &home), 1, "file").await;
    assert_eq!(found.as_deref(), Some(SOURCE), "a sound copy was dropped");
}

#[tokio::test]
async fn it_gives_the_sector_up_once_those_nodes_are_evicted() {
    let (standin, folder) = start(3).await;
    let sector = give_up_a_source_once(&standin, folder.path()).await.claim.record.place.sector;
    take_away(&standin, sector);
    standin.change(|world| _ = world.evicted.insert(world.sectors[&sector].nodes[0].key));
    run_with(&standin, without(sector, &folder.path().join("third")), async |_| ()).await;
}

#[tokio::test]
async fn it_does_not_for_a_read_that_failed_because_they_went_away() {
    let (standin, folder) = start(3).await;
    let source = save_a_source(&standin, &folder.path().join("first")).await;
    let sector = source.claim.record.place.sector;
    standin.change(|world| {
        world.lost.insert(sector);
        world.absent.insert(world.sectors[&sector].nodes[0].key);
    });
    why_closed(&standin, without(sector, &folder.path().join("second"))).await;
}

#[tokio::test]
async fn a_closed_gateway_names_the_sector_of_a_dark_source_and_not_that_of_its_copy() {
    let (standin, folder) = start(3).await;
    let [home, backup] = ["gateway", "backup"].map(|name| folder.path().join(name));
    let source = save_a_source(&standin, &home).await;
    let sector = source.claim.record.place.sector;
    run(&standin, &home, async |_| ()).await;
    copy_files(&home, &backup);
    replace_with_a_copy(&standin, &home, source).await;
    take_away(&standin, sector);
    let why = why_closed(&standin, options_in(&backup)).await;
    assert!(why.contains(&format!("({sector})")), "{why}");
}

#[tokio::test]
async fn a_second_loss_in_that_sector_undoes_no_later_copy() {
    let (standin, folder) = start(3).await;
    let source = give_up_a_source_once(&standin, folder.path()).await;
    let (sector, home) = (source.claim.record.place.sector, folder.path().join("fourth"));
    replace_with_a_copy(&standin, &folder.path().join("third"), source).await;
    take_away(&standin, sector);
    standin.change(|world| _ = world.lost.insert(sector));
    let found =
        run_with(&standin, without(sector, &home), async |it| contents(it, &["file"]).await.0);
    assert_eq!(found.await, [Some(SOURCE.to_vec())], "the file that the copy replaced is back");
}

#[tokio::test]
async fn a_rebuild_keeps_them_although_nothing_says_that_the_sector_was_given_up_before() {
    let (standin, folder) = start(3).await;
    let source = save_a_source(&standin, &folder.path().join("first")).await;
    let (sector, home) = (source.claim.record.place.sector, folder.path().join("second"));
    let found = rebuild_in_an_outage(&standin, (sector, &home), 2, "source").await;
    assert!(found.is_some(), "a sound file was dropped");
}

#[tokio::test]
async fn a_doubt_outlasts_both_the_lost_sector_and_the_usage_file() {
    let (standin, folder) = start(3).await;
    let tenants = folder.path().join("kept");
    copy_files(folder.path(), &tenants);
    let sector = save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    let options =
        Options { lost_sectors: vec![sector], ..options_in(&folder.path().join("second")) };
    run_with(&standin, options, async |store| {
        let copy = Name::of_usage(Window(0));
        assert!(store.reads.peek_version(&copy, None).await.unwrap().is_some());
        write(store, "later", fixtures::file(), Some(SOURCE)).await;
    })
    .await;
    standin.change(|world| _ = world.forgotten.insert(sector));
    copy_files(&tenants, folder.path());
    run(&standin, &folder.path().join("third"), async |store| {
        assert_is_doubted(store).await;
        assert_eq!(contents(store, &["later"]).await.0, [Some(SOURCE.to_vec())]);
    })
    .await;
}

#[tokio::test]
async fn a_gateway_opens_only_once_it_has_saved_that_doubt() {
    let (standin, folder) = start(3).await;
    let sector = save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    let (options, pads) =
        (without(sector, &folder.path().join("second")), standin.world.borrow().free_pads);
    standin.change(|world| world.free_pads = 0);
    for _restart in 0..2 {
        let why = why_closed(&standin, options.clone()).await;
        assert!(why.contains("must save a record"), "{why}");
    }
    let make_room = async || standin.change(|world| world.free_pads = pads);
    run_once_mended(&standin, options, make_room, assert_is_doubted).await;
}

/// A gateway that stays closed charges for no renewal, so the file's paid time ends with the sector.
#[tokio::test]
async fn if_it_never_does_then_the_file_is_doubted_for_its_age() {
    let (standin, folder) = start(3).await;
    let tenants = folder.path().join("kept");
    copy_files(folder.path(), &tenants);
    let sector = save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    standin.change(|world| world.free_pads = 0);
    why_closed(&standin, without(sector, &folder.path().join("second"))).await;
    end_only(&standin, sector);
    copy_files(&tenants, folder.path());
    run(&standin, &folder.path().join("third"), assert_is_doubted).await;
}

/// The copy is large enough to have a segment of its own, which no other read would touch.
#[tokio::test]
async fn a_rebuild_stays_closed_while_it_cannot_read_the_copy_with_that_doubt() {
    let (standin, folder) = start(6).await;
    let tenants = folder.path().join("kept");
    copy_files(folder.path(), &tenants);
    let sector = save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    let mut large = catalogue::Statement::default();
    large.lost_sectors.extend((0..standin::SEGMENT_BYTES as u64 / 4).map(|it| SectorId(it + 1000)));
    let usage = format!("usage-{}.json", SecretKey::from_seed([7; 32]).public());
    std::fs::write(folder.path().join(usage), serde_json::to_vec(&large).unwrap()).unwrap();
    let copy = run_with(&standin, without(sector, &folder.path().join("second")), async |store| {
        store.reads.peek_version(&Name::of_usage(Window(0)), None).await.unwrap().unwrap().claim
    })
    .await;
    standin.change(|world| _ = world.forgotten.insert(sector));
    copy_files(&tenants, folder.path());
    let piece = copy.pieces[0].place.sector;
    let nodes = take_away(&standin, piece);
    let come_back =
        async || standin.change(|world| world.sectors.get_mut(&piece).unwrap().nodes = nodes);
    let options = options_in(&folder.path().join("third"));
    run_once_mended(&standin, options, come_back, assert_is_doubted).await;
}

#[tokio::test]
async fn a_bucket_with_no_settings_is_doubted_unless_it_was_made_after_the_loss() {
    let (standin, folder) = start(3).await;
    let settings = Kind::Settings(Settings { renewal_off: true, ..Settings::default() }.into());
    let sector = save_and_hide(&standin, folder.path(), "", settings).await;
    run_with(&standin, without(sector, &folder.path().join("second")), async |store| {
        let (old, owner) = (fixtures::bucket(), Authority::default());
        // Clients make a bucket before each upload, which says nothing of its settings.
        write(store, "", Kind::Bucket, None).await;
        assert!(matches!(store.reads.settings_to_show(&old).await, Err(Failure::SettingsInDoubt)));
        store.writes.change_settings(&old, &owner, |_| ()).await.unwrap();
        assert_eq!(store.reads.settings_to_show(&old).await.unwrap(), Settings::default());

        let new = Bucket { name: "new".into(), ..old };
        let made = store.writes.write(Write::bare(new.key(""), Kind::Bucket), &owner).await;
        made.unwrap().outcome().await.unwrap().unwrap();
        assert_eq!(store.reads.settings_to_show(&new).await.unwrap(), Settings::default());
    })
    .await;
}

#[tokio::test]
async fn a_lost_hold_tag_set_or_default_lock_is_not_denied_until_it_is_set_again() {
    let (standin, folder) = start(3).await;
    let (bucket, owner, home) = (fixtures::bucket(), Authority::default(), folder.path().join("a"));
    let name = bucket.key("file");
    let set_default = async |store: &Store, default| {
        let change = |it: &mut Settings| it.object_lock = Some(BucketLock { default });
        store.writes.change_settings(&bucket, &owner, change).await.unwrap();
    };
    let set_hold = async |store: &Store, file, legal_hold| {
        let change = |lock| Ok::<_, Failure>(Lock { legal_hold, ..lock });
        store.retention.change_lock((&name, file), &owner, change).await.unwrap();
    };
    let set_tags = async |store: &Store, file, tags| {
        let begun = store.writes.set_tags(name.clone(), file, None, tags, &owner).await.unwrap();
        begun.expect("nothing was saved").outcome().await.unwrap().unwrap();
    };
    let default = Some((RetentionMode::Compliance, Period::Days(1)));
    let (file, source) = run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        set_default(store, None).await;
        write(store, "file", fixtures::file(), Some(SOURCE)).await;
        let file = store.reads.version(&name, None).await.unwrap().unwrap();
        (file.id, store.reads.receipt(file.claim).await.unwrap())
    })
    .await;
    let sector = run(&standin, &home, async |store| {
        set_hold(store, file, true).await;
        set_tags(store, file, [("x".to_owned(), "1".to_owned())].into()).await;
        set_default(store, default).await;
        claim_of(store, "").await.record.place.sector
    })
    .await;
    standin.change(|world| _ = world.lost.insert(sector));

    let check_tags = async |store: &Store| {
        store.reads.check_tags(&store.reads.version(&name, Some(file)).await.unwrap().unwrap())
    };
    let assert_is_confirmed = async |store: &Store| {
        check_tags(store).await.unwrap();
        assert_eq!(store.reads.lock(file).await.unwrap(), Lock::default());
        let shown = store.reads.settings_to_show(&bucket).await.unwrap();
        assert_eq!(shown.object_lock, Some(BucketLock { default }));
    };
    run_with(&standin, without(sector, &folder.path().join("b")), async |store| {
        let copy = async || {
            let content = Content::Copy(Box::new(source.clone()));
            let copy = Write { content, ..Write::bare(name.clone(), fixtures::file()) };
            store.writes.write(copy, &owner).await?.outcome().await.unwrap().map(drop)
        };
        assert!(matches!(check_tags(store).await, Err(Failure::TagsInDoubt)));
        assert!(matches!(store.reads.lock(file).await, Err(Failure::LockInDoubt { .. })));
        let shown = store.reads.settings_to_show(&bucket).await.map(drop);
        let other_change = store.writes.change_settings(&bucket, &owner, |_| ()).await;
        for outcome in [shown, other_change, copy().await] {
            assert!(matches!(outcome, Err(Failure::DefaultLockInDoubt)), "{outcome:?}");
        }

        set_default(store, default).await;
        copy().await.unwrap();
        let newest = store.reads.version(&name, None).await.unwrap().unwrap();
        assert!(store.reads.lock(newest.id).await.unwrap().retention.is_some());
        set_hold(store, file, false).await;
        set_tags(store, file, metadata::Tags::new()).await;
        assert_is_confirmed(store).await;
    })
    .await;
    run_with(&standin, without(sector, &folder.path().join("c")), assert_is_confirmed).await;
}
