//! A catalogue that has not read a sector. See `journal/bug-what-an-unread-sector-costs.md`.

use objects::Query;

use super::doubts::{accept_the_gap, save_and_hide};
use super::renewals::claim_of;
use super::*;

#[tokio::test]
async fn a_bucket_whose_deletion_is_unread_takes_no_file() {
    let (standin, folder) = start(3).await;
    save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    run(&standin, &folder.path().join("first"), async |store| {
        write(store, "", Kind::Deletion, None).await;
        let sector = claim_of(store, "").await.record.place.sector;
        standin.change(|world| _ = world.lost.insert(sector));
    })
    .await;
    let home = folder.path().join("second");
    accept_the_gap(&standin, &home).await;
    run(&standin, &home, async |store| {
        let put = Write::bare(fixtures::bucket().key("new"), fixtures::file());
        let is_refused = store.writes.write(put, &Authority::default()).await.is_err();
        assert!(is_refused, "a deleted bucket took a file");
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "a deleted bucket took a file")]
async fn nor_does_it_at_a_gateway_with_a_tenants_folder_of_its_own() {
    let (standin, folder) = start(3).await;
    let standby = folder.path().join("standby");
    super::doubts::copy_files(folder.path(), &standby);
    save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    let sector = run(&standin, &folder.path().join("first"), async |store| {
        write(store, "", Kind::Deletion, None).await;
        claim_of(store, "").await.record.place.sector
    })
    .await;
    standin.change(|world| _ = world.lost.insert(sector));
    let hasty =
        Options { serve_incomplete_after_s: Some(0), ..options_in(&standby.join("gateway")) };
    run_with(&standin, hasty, async |store| {
        let put = Write::bare(fixtures::bucket().key("new"), fixtures::file());
        let outcome = store.writes.write(put, &Authority::default()).await;
        assert!(outcome.is_err(), "a deleted bucket took a file");
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "a sound file is unavailable")]
async fn a_file_is_read_by_name_although_a_sector_of_other_names_is_unread() {
    let (standin, folder) = start(3).await;
    save_and_hide(&standin, folder.path(), "other", fixtures::file()).await;
    let home = folder.path().join("second");
    accept_the_gap(&standin, &home).await;
    run(&standin, &home, async |store| {
        let found = store.reads.version(&fixtures::bucket().key("file"), None).await;
        assert!(!matches!(found, Err(Failure::Incomplete)), "a sound file is unavailable");
    })
    .await;
}

#[tokio::test]
async fn a_listing_is_whole_or_refused_although_stale_answers_are_allowed() {
    let (standin, folder) = start(3).await;
    save_and_hide(&standin, folder.path(), "other", fixtures::file()).await;
    let hasty =
        Options { serve_incomplete_after_s: Some(0), ..options_in(&folder.path().join("second")) };
    run_with(&standin, hasty, async |store| {
        if let Ok(page) = store.reads.list_objects(Query::all(fixtures::bucket())).await {
            assert_eq!(page.items.len(), 2, "a listing lacks a saved file");
        }
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "one unanswered copy makes the catalogue incomplete")]
async fn a_copy_that_was_in_flight_at_a_crash_puts_only_its_own_key_in_doubt() {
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
    let hasty = Options { serve_incomplete_after_s: Some(0), ..options_in(&home) };
    run_with(&standin, hasty, async |store| {
        let is_complete = store.reads.incomplete().is_none();
        assert!(is_complete, "one unanswered copy makes the catalogue incomplete");
    })
    .await;
}

#[tokio::test]
async fn a_file_from_after_an_unread_sector_had_to_close_is_not_doubted() {
    let (standin, folder) = start(3).await;
    let sector = save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    let profile = &standin.genesis.profile;
    for (key, window) in [("meanwhile", profile.open_windows), ("later", profile.open_windows + 4)]
    {
        let tick = protocol::Tick((window * profile.window_slots).into());
        standin.change(|world| (world.window, world.tick) = (protocol::Window(window), tick));
        let save =
            async |store: &Store| write(store, key, fixtures::file(), Some(b"more bytes")).await;
        run(&standin, &folder.path().join("first"), save).await;
    }
    standin.change(|world| {
        world.window = world.window.after(1);
        world.tick = protocol::Tick((world.window.0 * profile.window_slots).into());
    });
    let (home, later) = (folder.path().join("second"), [Some(b"more bytes".to_vec())]);
    accept_the_gap(&standin, &home).await;
    for lost_sectors in [vec![], vec![sector]] {
        run_with(&standin, Options { lost_sectors, ..options_in(&home) }, async |store| {
            for key in ["file", "meanwhile"] {
                assert!(store.reads.version(&fixtures::bucket().key(key), None).await.is_err());
            }
            assert_eq!(contents(store, &["later"]).await.0, later);
        })
        .await;
    }
}
