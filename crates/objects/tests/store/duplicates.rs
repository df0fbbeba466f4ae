//! Files whose batches were kept by more than one lane.

use super::renewals::{claim_of, make_due, until};
use super::*;

static BYTES: [u8; standin::SEGMENT_BYTES] = [7; _];

/// Saves a file whose one piece is in another sector than its entry. Gives its receipt, and that sector.
async fn save(standin: &StandIn, home: &Path) -> (Receipt, SectorId) {
    let receipt = run(standin, home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(&BYTES)).await;
        store.reads.receipt(claim_of(store, "file").await).await.unwrap()
    });
    let receipt = receipt.await;
    let piece = receipt.claim.pieces[0].place.sector;
    assert_ne!(piece, receipt.claim.record.place.sector);
    (receipt, piece)
}

/// Has another lane keep all that is in a sector, for a window longer.
fn duplicate(standin: &StandIn, mut sector: SectorId) -> SectorId {
    standin.change(|world| {
        sector = world.keep_again(sector);
        world.sectors.entry(sector).and_modify(|it| it.ends = it.ends.after(1));
    });
    sector
}

async fn until_all_outlast(standin: &StandIn, sectors: &[SectorId], window: protocol::Window) {
    let outlasts = |id| standin.world.borrow().sectors[id].ends > window;
    until("every place is renewed", async || sectors.iter().all(outlasts)).await;
}

#[tokio::test]
async fn every_place_that_a_receipt_may_name_is_renewed_after_a_rebuild() {
    let (standin, folder) = start(6).await;
    let (receipt, piece) = save(&standin, &folder.path().join("first")).await;
    let entry = receipt.claim.record.place.sector;
    let places = [piece, entry, duplicate(&standin, piece), duplicate(&standin, entry)];
    let first_end = make_due(&standin);
    let renewed = async |_: &Store| until_all_outlast(&standin, &places, first_end).await;
    run(&standin, &folder.path().join("second"), renewed).await;
}

#[tokio::test]
async fn a_duplicate_that_an_earlier_release_did_not_renew_is_renewed_at_the_start() {
    let (standin, folder) = start(6).await;
    let home = folder.path().join("gateway");
    let second = duplicate(&standin, save(&standin, &home).await.1);
    let spent = run(&standin, &home, async |store| contents(store, &[]).await.1).await;
    let first_end = make_due(&standin);
    run(&standin, &home, async |store| {
        until("a charge", async || contents(store, &[]).await.1 > spent).await;
    })
    .await;

    standin.change(|world| world.sectors.get_mut(&second).unwrap().ends = first_end);
    let site = Site::Sqlite(home.join("catalogue.sqlite"));
    site.run_sql("UPDATE head SET reviewed_through = 0").unwrap();
    run(&standin, &home, async |_| until_all_outlast(&standin, &[second], first_end).await).await;
}

#[tokio::test]
async fn a_duplicate_is_kept_while_nothing_can_be_charged_although_the_other_copy_lasts() {
    let (standin, folder) = start(6).await;
    let (receipt, _) = save(&standin, &folder.path().join("first")).await;
    standin.change(|world| world.sectors.values_mut().for_each(|it| it.ends.0 *= 2));
    let home = folder.path().join("second");
    run(&standin, &home, async |_| ()).await;
    let second = duplicate(&standin, receipt.claim.record.place.sector);
    let ends = protocol::Window(standin.genesis.profile.term_windows);
    standin.change(|world| {
        world.sectors.get_mut(&second).unwrap().ends = ends;
        (world.window.0, world.free_pads) = (ends.0 - 9, 0);
    });
    renewals::block_charges(&home);
    run(&standin, &home, async |_| until_all_outlast(&standin, &[second], ends).await).await;
}

async fn until_it_rests_on(store: &Store, sector: SectorId) {
    let has_moved = async || claim_of(store, "file").await.pieces[0].place.sector == sector;
    until("the file moves", has_moved).await;
    assert!(contents(store, &["file"]).await.0 == [Some(BYTES.to_vec())]);
}

#[tokio::test]
async fn a_file_moves_from_a_lost_sector_to_its_duplicate() {
    let (standin, folder) = start(6).await;
    let home = folder.path().join("gateway");
    let (_, first) = save(&standin, &home).await;
    let second = duplicate(&standin, first);
    run(&standin, &home, async |_| ()).await;
    standin.change(|world| _ = world.lost.insert(first));
    run(&standin, &home, async |store| until_it_rests_on(store, second).await).await;
}

#[tokio::test]
async fn a_failed_read_moves_a_file_from_nodes_that_are_all_failing() {
    let (standin, folder) = start(6).await;
    let home = folder.path().join("gateway");
    let (_, first) = save(&standin, &home).await;
    let second = duplicate(&standin, first);
    run(&standin, &home, async |store| {
        standin.change(|world| _ = world.failing.insert(first));
        let file = store.reads.version(&fixtures::bucket().key("file"), None).await.unwrap();
        store.reads.note_failed_read(file.unwrap().id);
        until_it_rests_on(store, second).await;
    })
    .await;
}

#[tokio::test]
async fn a_restart_after_a_copy_does_not_search_for_its_source() {
    let (standin, folder) = start(4).await;
    let mut dead = None;
    standin.change(|world| dead = world.nodes.pop());
    let home = folder.path().join("gateway");
    run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "source", fixtures::file(), Some(b"some bytes")).await;
    })
    .await;
    let source = run(&standin, &home, async |store| {
        let source = store.reads.receipt(claim_of(store, "source").await).await.unwrap();
        let content = Content::Copy(Box::new(source.clone()));
        let copy =
            Write { content, ..Write::bare(fixtures::bucket().key("copy"), fixtures::file()) };
        let copy = store.writes.write(copy, &Authority::default()).await.unwrap();
        copy.outcome().await.unwrap().unwrap();
        write(store, "other", fixtures::file(), Some(b"more bytes")).await;
        source.claim.record.place.sector
    });
    let source = source.await;

    standin.kill(dead.as_ref().unwrap()).await;
    standin.change(|world| world.sectors.get_mut(&source).unwrap().nodes.fill(dead.unwrap()));
    run(&standin, &home, async |store| {
        assert_eq!(contents(store, &["other"]).await.0, [Some(b"more bytes".to_vec())]);
    })
    .await;
}

#[tokio::test]
async fn a_lost_sector_is_not_renewed_for_a_file_that_has_a_sound_place() {
    let (standin, folder) = start(6).await;
    let home = folder.path().join("gateway");
    let first = save(&standin, &home).await.1;
    let second = duplicate(&standin, first);
    let spent = run(&standin, &home, async |store| contents(store, &[]).await.1).await;
    standin.change(|world| _ = world.lost.insert(first));
    let first_end = make_due(&standin);
    run(&standin, &home, async |store| {
        until("a charge", async || contents(store, &[]).await.1 > spent).await;
    })
    .await;
    let is_renewed = |id| standin.world.borrow().sectors[&id].ends > first_end;
    assert_eq!([first, second].map(is_renewed), [false, true]);
}

#[tokio::test]
async fn a_second_place_is_renewed_while_its_nodes_are_away_but_not_once_all_are_evicted() {
    let (standin, folder) = start(6).await;
    let home = folder.path().join("gateway");
    let (_, piece) = save(&standin, &home).await;
    let places = [piece, duplicate(&standin, piece), duplicate(&standin, piece)];
    let rests_on = async |store: &Store| claim_of(store, "file").await.pieces[0].place.sector;
    let own = run(&standin, &home, rests_on).await;
    let others = Vec::from_iter(places.into_iter().filter(|it| *it != own));
    let (away, dead, first_end) = (others[0], others[1], make_due(&standin));
    standin.change(|world| {
        world.failing.extend([away, dead]);
        for (number, node) in (0..).zip(&mut world.sectors.get_mut(&dead).unwrap().nodes) {
            node.key = protocol::PublicKey([number; 32]);
            world.evicted.insert(node.key);
        }
    });
    run(&standin, &home, async |store| {
        until_all_outlast(&standin, &[own, away], first_end).await;
        // By now any renewal that was sent beside those has applied too.
        write(store, "later", fixtures::file(), Some(b"bytes")).await;
    })
    .await;
    assert!(standin.world.borrow().sectors[&dead].ends <= first_end, "a dead sector was renewed");
}

/// Nothing tells these nodes from ones that are away. See `journal/bug-dead-sector-was-renewed-for-ever.md`.
#[tokio::test]
async fn a_place_whose_nodes_are_silent_and_not_evicted_is_renewed_with_an_alert() {
    let (standin, folder) = start(6).await;
    let home = folder.path().join("gateway");
    let (_, piece) = save(&standin, &home).await;
    let places = [piece, duplicate(&standin, piece)];
    let rests_on = async |store: &Store| claim_of(store, "file").await.pieces[0].place.sector;
    let own = run(&standin, &home, rests_on).await;
    let dead = places.into_iter().find(|it| *it != own).unwrap();
    standin.change(|world| _ = world.failing.insert(dead));
    let first_end = make_due(&standin);
    let mut registry = Registry::default();
    let renewed = async |_: &Store| until_all_outlast(&standin, &[own, dead], first_end).await;
    run_measured(&standin, options_in(&home), None, &mut registry, renewed).await;
    let mut metrics = String::new();
    prometheus_client::encoding::text::encode(&mut metrics, &registry).unwrap();
    let count = metrics.lines().find_map(|line| line.strip_prefix("renewal_silent_sectors_total "));
    assert!(count.is_some_and(|count| count != "0"), "nobody is told of a dead sector");
}
