//! A gateway that starts while one of its earlier lanes cannot close.

use catalogue::{Gap, Witness};
use futures::future::join_all;
use tokio::time::timeout;

use super::renewals::{claim_of, until};
use super::*;

static BYTES: [u8; standin::SEGMENT_BYTES] = [7; _];

async fn starts<T>(run: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(60), run).await.expect("one lane holds up the gateway")
}

/// Has a sector's lane stay unclosed, with none of its batches on the ledger. Gives the sector as it
/// will be once that has closed.
fn hold_back(standin: &StandIn, id: SectorId) -> standin::Sector {
    let mut closed = standin.world.borrow().sectors[&id].clone();
    closed.open = false;
    standin.change(|world| world.hold_back(id));
    closed
}

#[tokio::test]
async fn an_unclosed_lane_holds_up_only_the_writes_that_an_intact_catalogue_had_in_flight() {
    let (standin, folder) = start(6).await;
    let (home, owner) = (folder.path().join("gateway"), folder.path().display().to_string());
    run_witnessed(&standin, options_in(&home), Witness::of(&owner), async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "old", fixtures::file(), Some(b"old")).await;
        let before = standin.world.borrow().batches().count();
        standin.change(|world| world.withholds_receipts = true);
        tokio::select! {
            () = write(store, "unanswered", fixtures::file(), Some(&BYTES)) => unreachable!(),
            () = standin.until(|world| world.batches().count() >= before + 2) => {}
        }
    })
    .await;
    standin.change(|world| world.withholds_receipts = false);
    let has_the_piece =
        |it: &standin::Sector| it.batches.concat().iter().any(|it| it.size_bytes() == BYTES.len());
    let piece = *standin.world.borrow().sectors.iter().find(|it| has_the_piece(it.1)).unwrap().0;
    let closed = hold_back(&standin, piece);

    starts(run_witnessed(&standin, options_in(&home), Witness::of(&owner), async |store| {
        write(store, "new", fixtures::file(), Some(b"new")).await;
        let found = contents(store, &["old", "new", "unanswered"]).await.0;
        assert_eq!(found, [Some(b"old".to_vec()), Some(b"new".to_vec()), None]);

        standin.change(|world| _ = world.sectors.insert(piece, closed));
        let is_whole = async || contents(store, &["unanswered"]).await.0 == [Some(BYTES.to_vec())];
        until("the write that the lane kept is recorded", is_whole).await;
    }))
    .await;
}

#[tokio::test]
async fn a_rebuild_waits_for_an_unclosed_lane_and_finds_its_files_once_it_closes() {
    let (standin, folder) = start(6).await;
    let claim = run(&standin, &folder.path().join("first"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(&BYTES)).await;
        claim_of(store, "file").await
    })
    .await;
    let piece = claim.pieces[0].place.sector;
    assert_ne!(piece, claim.record.place.sector);
    let closed = hold_back(&standin, piece);

    let options = options_in(&folder.path().join("second"));
    // Nothing shows yet that the sector is lost, whatever the operator says.
    let options = Options { lost_sectors: vec![piece], ..options };
    let close = async || standin.change(|world| _ = world.sectors.insert(piece, closed));
    starts(run_once_mended(&standin, options, close, async |store| {
        assert!(contents(store, &["file"]).await.0 == [Some(BYTES.to_vec())], "a file is lost");
    }))
    .await;
}

#[tokio::test]
async fn a_write_that_an_unclosed_lane_keeps_in_flight_can_be_sent_again() {
    let (standin, folder) = start(6).await;
    let (home, owner) = (folder.path().join("gateway"), folder.path().display().to_string());
    run_witnessed(&standin, options_in(&home), Witness::of(&owner), async |store| {
        write(store, "", Kind::Bucket, None).await;
        let before = standin.world.borrow().batches().count();
        standin.change(|world| world.withholds_receipts = true);
        tokio::select! {
            () = write(store, "file", fixtures::file(), Some(b"bytes")) => unreachable!(),
            () = standin.until(|world| world.batches().count() > before) => {}
        }
    })
    .await;
    standin.change(|world| {
        world.withholds_receipts = false;
        world.held_back.extend(world.sectors.keys());
    });
    starts(run_witnessed(&standin, options_in(&home), Witness::of(&owner), async |store| {
        let retry = || write(store, "file", fixtures::file(), Some(b"bytes"));
        while timeout(Duration::from_secs(3), retry()).await.is_err() {}
        assert_eq!(contents(store, &["file"]).await.0, [Some(b"bytes".to_vec())]);
    }))
    .await;
}

/// Leaves a catalogue that has all of a lane whose nodes have died, and gives that lane's sector.
async fn dead_lane(standin: &StandIn, home: &Path) -> SectorId {
    run(standin, home, async |store| write(store, "", Kind::Bucket, None).await).await;
    standin.change(|world| world.holds_seals = true);
    let dead = run(standin, home, async |store| {
        write(store, "lost", fixtures::file(), Some(&BYTES)).await;
        store.writes.until_idle().await;
        claim_of(store, "lost").await.pieces[0].place.sector
    })
    .await;
    standin.change(|world| _ = (world.held_back.insert(dead), world.lost.insert(dead)));
    dead
}

#[tokio::test]
async fn a_catalogue_that_has_all_of_a_dead_lane_is_complete_once_that_has_closed() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    let dead = dead_lane(&standin, &home).await;
    let close = async || standin.change(|world| world.sectors.get_mut(&dead).unwrap().open = false);
    starts(run_once_mended(&standin, options_in(&home), close, async |_| ())).await;
}

/// See `journal/bug-absent-lane-stops-uploads.md`.
#[tokio::test]
#[should_panic(expected = "an unused lane keeps the gateway closed")]
async fn an_unused_lane_that_cannot_close_hides_no_file_after_a_reboot() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    run(&standin, &home, async |store| write(store, "", Kind::Bucket, None).await).await;
    standin.change(|world| {
        let unused = world.sectors.iter().filter(|(_, it)| it.batches.is_empty());
        world.held_back.extend(unused.map(|(id, _)| id));
    });
    let is_closed = async |store: &Store, opened: &Notify| {
        tokio::select! {
            () = opened.notified() => Some(false),
            () = until("a reason", async || store.why_closed().is_some()) => Some(true),
        }
    };
    let (options, registry) = (options_in(&home), &mut Registry::default());
    let is_closed = run_in_two_steps(&standin, options, None, registry, is_closed, async |_| false);
    assert!(!is_closed.await, "an unused lane keeps the gateway closed");
}

#[tokio::test]
async fn a_catalogue_that_has_all_of_a_closed_lane_stays_complete_after_a_restart() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    let dead = dead_lane(&standin, &home).await;
    let close = async || standin.change(|world| world.sectors.get_mut(&dead).unwrap().open = false);
    starts(run_once_mended(&standin, options_in(&home), close, async |_| ())).await;
    starts(run(&standin, &home, async |_| ())).await;
}

#[tokio::test]
async fn so_does_one_that_was_restarted_before_the_lane_closed() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    let dead = dead_lane(&standin, &home).await;
    why_closed(&standin, options_in(&home)).await;
    standin.change(|world| world.sectors.get_mut(&dead).unwrap().open = false);
    starts(run(&standin, &home, async |_| ())).await;
}

#[tokio::test]
async fn a_lane_that_was_read_back_in_part_is_not_taken_for_one_that_the_catalogue_filled() {
    let (standin, folder) = start(3).await;
    let [first, second] = ["first", "second"].map(|name| folder.path().join(name));
    run(&standin, &first, async |store| write(store, "", Kind::Bucket, None).await).await;
    standin.change(|world| world.holds_seals = true);
    let mut receipts = run(&standin, &first, async |store| {
        let save = async |key: String| {
            write(store, &key, fixtures::file(), Some(b"bytes")).await;
            store.reads.receipt(claim_of(store, &key).await).await.unwrap()
        };
        join_all((0..64).map(|it| save(it.to_string()))).await
    })
    .await;
    receipts.sort_by_key(|it| it.claim.record.batch);
    let batches = Vec::from_iter(receipts.iter().map(|it| it.claim.record.batch));
    let shared = batches.windows(2).position(|pair| pair[0] == pair[1]).expect("a shared batch");
    let sector = receipts.remove(shared).claim.record.place.sector;

    // This is what a start leaves if it is stopped while the lane is unclosed and one file is unread.
    let options = options_in(&second);
    let catalogue = Catalogue::open(Site::Sqlite(second.join("catalogue.sqlite"))).await.unwrap();
    let post = second.display().to_string();
    let newcomer = Newcomer { owner: "us".into(), post, folders: String::new() };
    let earlier = catalogue.join(newcomer).await.unwrap().unwrap();
    catalogue.claim_sector(earlier, sector).await.unwrap();
    let gap = Gap::new(sector, 0..1, SectorId(0));
    catalogue.add_gaps(&[gap]).await.unwrap();
    for receipt in receipts {
        catalogue.record(Arc::new(receipt)).await.unwrap();
    }
    drop(catalogue);

    standin.change(|world| _ = world.lost.insert(sector));
    why_closed(&standin, options).await;
}
