//! A gateway that lacks part of its history. See `journal/complete-or-closed.md`.

use catalogue::Witness;
use objects::Query;

use super::doubts::{read_only, save_and_hide};
use super::renewals::{claim_of, until};
use super::*;

#[tokio::test]
async fn it_stays_closed_and_says_why_until_it_can_read_the_sector() {
    let (standin, folder) = start(3).await;
    let sector = save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    let options = options_in(&folder.path().join("second"));
    let why = why_closed(&standin, options.clone()).await;
    assert!(why.contains(&format!("({sector})")) && why.contains("`lost_sectors`"), "{why}");
    let come_back = async || standin.change(|world| world.lost.clear());
    run_once_mended(&standin, options, come_back, async |store| {
        assert_eq!((store.why_closed(), contents(store, &["file"]).await.0), (None, vec![None]));
    })
    .await;
}

#[tokio::test]
async fn it_renews_every_sector_meanwhile() {
    let (standin, folder) = start(3).await;
    save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    let ends = || {
        let sectors = &standin.world.borrow().sectors;
        Vec::from_iter(sectors.values().filter(|it| !it.batches.is_empty()).map(|it| it.ends))
    };
    let last = ends().into_iter().max().unwrap();
    standin.change(|world| world.window = last);
    let outlast = async || {
        until("the renewals", async || ends().iter().all(|ends| *ends > last)).await;
        standin.change(|world| world.lost.clear());
    };
    run_once_mended(&standin, options_in(&folder.path().join("second")), outlast, async |_| ())
        .await;
}

#[tokio::test]
async fn a_catalogue_that_was_in_service_with_a_gap_is_not_taken_for_intact() {
    let (standin, folder) = start(3).await;
    let (home, owner) = (folder.path().join("gateway"), folder.path().display().to_string());
    let sector = run_witnessed(&standin, options_in(&home), Witness::of(&owner), async |store| {
        write(store, "", Kind::Bucket, None).await;
        claim_of(store, "").await.record.place.sector
    })
    .await;
    standin.change(|world| _ = world.lost.insert(sector));
    let gap = format!("INSERT INTO gaps VALUES ({}, 0, 1, 0, 7, NULL)", sector.0);
    Site::Sqlite(home.join("catalogue.sqlite")).run_sql(&gap).unwrap();
    let why = async |store: &Store, opened: &Notify| {
        store.leadership.confirm_lease().await.unwrap();
        Some(until_closed(store, opened).await)
    };
    let (witness, registry) = (Witness::of(&owner), &mut Registry::default());
    run_in_two_steps(&standin, options_in(&home), witness, registry, why, async |_| unreachable!())
        .await;
}

#[tokio::test]
async fn an_intact_catalogue_takes_writes_although_a_write_in_flight_cannot_be_read_back() {
    let (standin, folder) = start(3).await;
    let (home, owner) = (folder.path().join("gateway"), folder.path().display().to_string());
    let node = standin.world.borrow().nodes[0].clone();
    run_witnessed(&standin, options_in(&home), Witness::of(&owner), async |store| {
        write(store, "", Kind::Bucket, None).await;
        let before = standin.world.borrow().batches().count();
        standin.direct(&node, Conduct::Evasive);
        tokio::select! {
            () = write(store, "unanswered", fixtures::file(), Some(b"some bytes")) => unreachable!(),
            () = standin.until(|world| world.batches().count() > before) => {}
        }
    })
    .await;
    standin.direct(&node, Conduct::Honest);
    standin.change(|world| {
        world.sectors.values_mut().for_each(|it| it.open = false);
        world.lost.extend(world.sectors.keys());
    });
    run_witnessed(&standin, options_in(&home), Witness::of(&owner), async |store| {
        until("writes", async || store.has_caught_up()).await;
        write(store, "new", fixtures::file(), Some(b"more bytes")).await;
        standin.change(|world| world.lost.clear());
        let is_found = async || contents(store, &["unanswered"]).await.0[0].is_some();
        until("the write that was in flight", is_found).await;
    })
    .await;
}

#[tokio::test]
async fn in_read_only_mode_it_gives_the_files_that_it_has_but_no_listing_and_no_absence() {
    let (standin, folder) = start(3).await;
    save_and_hide(&standin, folder.path(), "other", fixtures::file()).await;
    let options = options_in(&folder.path().join("second"));
    why_closed(&standin, options.clone()).await;
    let (store, _jobs) = read_only(&standin, Options { is_partial: true, ..options }).await;
    let newest = async |key| store.reads.version(&fixtures::bucket().key(key), None).await;
    assert!(matches!(newest("file").await, Ok(Some(_))));
    assert!(matches!(newest("other").await, Err(Failure::Partial)));
    let all = || Query::all(fixtures::bucket());
    assert!(matches!(store.reads.list_objects(all()).await, Err(Failure::Partial)));
    assert!(matches!(store.reads.list_versions(all()).await, Err(Failure::Partial)));

    let (reads, bucket, file) = (&store.reads, fixtures::bucket(), newest("file").await);
    let file = file.unwrap().unwrap();
    assert!(matches!(reads.deletion_ids(&bucket.key("other")).await, Err(Failure::Partial)));
    assert!(matches!(reads.settings_to_show(&bucket).await, Err(Failure::Partial)));
    assert!(matches!(reads.check_tags(&file), Err(Failure::Partial)));
    assert!(matches!(reads.lock(file.id).await, Err(Failure::Partial)));
    reads.lock_for_a_read(file.id).await.unwrap();
}

#[tokio::test]
async fn a_copy_that_was_in_flight_at_a_crash_is_settled_although_its_source_cannot_be_read() {
    let (standin, folder) = start(3).await;
    let (home, node) = (folder.path().join("gateway"), standin.world.borrow().nodes[0].clone());
    let source = run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "source", fixtures::file(), Some(b"some bytes")).await;
        store.reads.receipt(claim_of(store, "source").await).await.unwrap()
    })
    .await;
    let sector = source.claim.record.place.sector;
    run(&standin, &home, async |store| {
        let before = standin.world.borrow().batches().count();
        standin.direct(&node, Conduct::Evasive);
        let (content, name) = (Content::Copy(Box::new(source)), fixtures::bucket().key("copy"));
        let copy = Write { content, ..Write::bare(name, fixtures::file()) };
        let _pending = store.writes.write(copy, &Authority::default()).await.unwrap();
        standin.until(|world| world.batches().count() > before).await;
    })
    .await;
    standin.change(|world| {
        world.sectors.values_mut().for_each(|it| it.open = false);
        world.lost.insert(sector);
    });
    standin.direct(&node, Conduct::Honest);
    let settled = run(&standin, &home, async |store| {
        standin.change(|world| world.lost.clear());
        let receipt = store.reads.receipt(claim_of(store, "copy").await).await.unwrap();
        client::verify_with_data(&receipt, &standin.genesis.key, &b"some bytes"[..]).unwrap();
        contents(store, &["copy"]).await.0
    });
    let settled = tokio::time::timeout(Duration::from_secs(60), settled).await;
    assert_eq!(settled.expect("one copy keeps the gateway closed"), [Some(b"some bytes".to_vec())]);
}
