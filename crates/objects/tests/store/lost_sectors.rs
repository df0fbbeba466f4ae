//! Rebuilds with a sector that the operator has named as lost.

use metadata::names::Name;
use protocol::Window;

use super::doubts::{copy_files, save_and_hide};
use super::renewals::{claim_of, until};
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
    run_with(standin, without(sector, &folder.join("second")), async |store| {
        assert_eq!(store.reads.incomplete(), None);
    })
    .await;
    standin.change(|world| world.lost.clear());
    source
}

/// Saves "file", and replaces it with a copy that shares the source's piece.
async fn replace_with_a_copy(standin: &StandIn, home: &Path, source: Receipt) {
    run(standin, home, async |store| {
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
        let sector = source.claim.record.place.sector;
        let (content, name) = (Content::Copy(Box::new(source)), fixtures::bucket().key("file"));
        let (copy, owner) =
            (Write { content, ..Write::bare(name, fixtures::file()) }, Authority::default());
        store.writes.write(copy, &owner).await.unwrap().outcome().await.unwrap().unwrap();
        assert_eq!(claim_of(store, "file").await.pieces[0].place.sector, sector);
    })
    .await;
}

/// For a gateway that does not wait for its gaps, and may give stale answers.
fn without(sector: SectorId, home: &Path) -> Options {
    Options { lost_sectors: vec![sector], serve_incomplete_after_s: Some(0), ..options_in(home) }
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

/// Rebuilds while the sector's nodes are away, and gives what a key holds once they are back.
async fn rebuild_in_an_outage(
    standin: &StandIn,
    (sector, home): (SectorId, &Path),
    starts: usize,
    key: &str,
) -> Option<Vec<u8>> {
    let nodes = take_away(standin, sector);
    for _ in 0..starts {
        run_with(standin, without(sector, home), async |_| ()).await;
    }
    standin.change(|world| world.sectors.get_mut(&sector).unwrap().nodes = nodes);
    run_with(standin, without(sector, home), async |store| {
        until("the gaps close", async || store.reads.incomplete().is_none()).await;
        contents(store, &[key]).await.0.remove(0)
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
async fn it_keeps_a_later_copy_that_shares_a_piece_there_too() {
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
    run_with(&standin, without(sector, &folder.path().join("third")), async |store| {
        assert_eq!(store.reads.incomplete(), None);
    })
    .await;
}

/// See `journal/open-copy-lost-after-its-sector.md`.
#[tokio::test]
#[should_panic(expected = "a hidden file is not in doubt")]
async fn a_later_copy_that_is_lost_with_its_piece_leaves_the_file_that_it_replaced_in_doubt() {
    let (standin, folder) = start(3).await;
    let source = give_up_a_source_once(&standin, folder.path()).await;
    let (sector, home) = (source.claim.record.place.sector, folder.path().join("fourth"));
    replace_with_a_copy(&standin, &folder.path().join("third"), source).await;
    take_away(&standin, sector);
    standin.change(|world| _ = world.lost.insert(sector));
    let options = Options { lost_sectors: vec![sector], ..options_in(&home) };
    run_with(&standin, options, assert_is_doubted).await;
}

/// See `journal/bug-listed-sector-lost-sound-files.md`.
#[tokio::test]
#[should_panic(expected = "a sound file was dropped")]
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
        let is_saved = async || store.reads.peek_version(&copy, None).await.unwrap().is_some();
        until("a copy of the usage file", is_saved).await;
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

/// See `journal/bug-doubt-ended-with-its-sector.md`.
#[tokio::test]
#[should_panic(expected = "a hidden file is not in doubt")]
async fn so_does_one_of_which_no_copy_could_be_saved() {
    let (standin, folder) = start(3).await;
    let tenants = folder.path().join("kept");
    copy_files(folder.path(), &tenants);
    let sector = save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    standin.change(|world| world.free_pads = 0);
    run_with(&standin, without(sector, &folder.path().join("second")), async |_| ()).await;
    standin.change(|world| _ = world.forgotten.insert(sector));
    copy_files(&tenants, folder.path());
    run(&standin, &folder.path().join("third"), assert_is_doubted).await;
}
