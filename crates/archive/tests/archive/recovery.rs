use std::collections::BTreeMap;

use archive::{Floors, RecoverError, Recovery};
use futures::future;
use protocol::{Form, Peer, SectorId, SectorInfo};
use standin::{Conduct, SEGMENT_BYTES, World};

use super::*;

fn every_sector(rig: &Rig) -> Vec<(SectorInfo, u32)> {
    let world = rig.standin.world.borrow();
    world.sectors.keys().filter_map(|id| Some((world.locate(*id)?, 0))).collect()
}

async fn outcomes(
    rig: &Rig,
    unseen: Vec<(SectorInfo, u32)>,
    floors: Floors,
) -> Vec<Result<Receipt, RecoverError>> {
    let recovery = Recovery::new(&rig.archive, &[], floors);
    let mut outcomes = Vec::new();
    for (sector, first) in unseen {
        match recovery.segments(sector.id).await {
            Ok(segments) => {
                let unseen = segments.into_iter().skip(first as usize);
                let entries = future::join_all(unseen.map(|segment| recovery.entries(segment)));
                outcomes.extend(entries.await.into_iter().flatten());
            }
            Err(error) => outcomes.push(Err(error)),
        }
    }
    outcomes
}

async fn recover(rig: &Rig, unseen: Vec<(SectorInfo, u32)>) -> BTreeMap<String, Receipt> {
    let named = |receipt: Receipt| (receipt.claim.entry.label.key.clone(), receipt);
    outcomes(rig, unseen, Floors::default())
        .await
        .into_iter()
        .map(Result::unwrap)
        .map(named)
        .collect()
}

/// Uploads a large file, whose whole segments are refused once its short last piece and its entry
/// are saved.
async fn save_only_the_end_and_the_entry(rig: &Rig, name: &str) {
    let before = rig.standin.world.borrow().batches().count();
    let saved = |count| rig.standin.until(move |world| world.batches().count() == before + count);
    let known_before = rig.saved_batches();
    rig.standin.change(|world| world.stalls_full_batches = true);
    let draft = rig.draft(&random_bytes(4 * SEGMENT_BYTES + 100)).await.unwrap();
    // Otherwise the two might share a batch or not, and a count would not show that both are saved.
    saved(1).await;
    // Until the gateway has heard of that, the sector is busy, and the entry would go to another.
    until(|| rig.saved_batches() > known_before).await;
    let refuse = async {
        saved(2).await;
        rig.standin.change(World::refuse_full_batches);
    };
    let (outcome, ()) = tokio::join!(rig.archive.save(label(name), Some(vec![draft])), refuse);
    assert_eq!(outcome, Err(SaveError::Refused));
}

#[tokio::test]
async fn a_gateway_with_only_its_key_finds_every_entry_though_a_node_lies() {
    let rig = Rig::ready(6).await;
    let sizes = [0, 1, 40_000, 50_000, SEGMENT_BYTES, SEGMENT_BYTES + 9, 300 * SEGMENT_BYTES];
    let files = sizes.map(|size| (size.to_string(), random_bytes(size)));
    future::try_join_all(files.iter().map(|(name, bytes)| rig.save(name, bytes))).await.unwrap();
    rig.archive.save(label("deletion"), None).await.unwrap();

    let rig = Rig::on(rig.standin, None);
    let liar = rig.standin.world.borrow().nodes[0].clone();
    rig.standin.direct(&liar, Conduct::Lying);
    let found = recover(&rig, every_sector(&rig)).await;
    assert_eq!(found.len(), files.len() + 1);
    assert_eq!(found["deletion"].claim.entry.content, None);
    for (name, bytes) in &files {
        assert_eq!(found[name].claim.entry.label, label(name));
        rig.assert_holds(&found[name], bytes).await;
    }
}

#[tokio::test]
async fn a_file_that_was_refused_is_not_found_although_its_entry_was_saved() {
    let rig = Rig::ready(6).await;
    save_only_the_end_and_the_entry(&rig, "half").await;
    assert_eq!(rig.standin.world.borrow().segments().count(), 1);
    assert!(recover(&rig, every_sector(&rig)).await.is_empty());
}

#[tokio::test]
async fn only_unseen_segments_are_searched_but_their_pieces_may_be_anywhere() {
    let (rig, bytes) = (Rig::ready(6).await, random_bytes(20 * SEGMENT_BYTES + 5));
    let original = rig.save("original", &bytes).await.unwrap();
    let seen = &original.claim.record.place;
    rig.standin.change(|world| {
        world.close_lane(protocol::LaneId { sector: seen.sector, segment: seen.index })
    });
    let copy = rig.archive.save(label("copy"), rig.archive.reuse(&original).await).await.unwrap();
    let place = &copy.claim.record.place;
    let sector = rig.standin.world.borrow().locate(place.sector).unwrap();
    let found = recover(&rig, vec![(sector, place.index)]).await;
    assert_eq!(found.keys().collect::<Vec<_>>(), ["copy"]);
    rig.assert_holds(&found["copy"], &bytes).await;
}

#[tokio::test]
async fn a_sector_that_cannot_be_read_is_an_error_and_not_a_silence() {
    let rig = Rig::ready(3).await;
    let receipt = rig.save("file", b"bytes").await.unwrap();
    rig.nodes_of(&receipt).iter().for_each(|node| rig.standin.direct(node, Conduct::Lying));
    let found = outcomes(&rig, every_sector(&rig), Floors::default()).await;
    assert!(matches!(found[..], [Err(RecoverError::Read(_))]));
}

#[tokio::test]
async fn a_piece_that_was_never_saved_is_not_sought_below_its_floor() {
    let rig = Rig::ready(6).await;
    let old = rig.save("old", b"bytes").await.unwrap();
    let floor = SectorId(rig.standin.world.borrow().sectors.len() as u64);
    let rig = Rig::on(rig.standin, None);
    until(|| rig.archive.ready()).await;
    save_only_the_end_and_the_entry(&rig, "half").await;
    let mut unseen = every_sector(&rig);
    unseen.retain(|(sector, _)| sector.id >= floor);
    // Once the old sector is sealed, only its nodes can list it, so any look ends in an error.
    let old = old.claim.record.place.sector;
    let nobody = Peer { key: SecretKey::generate().public(), address: "127.0.0.1:1".into() };
    rig.standin.change(|world| {
        let sector = world.sectors.get_mut(&old).unwrap();
        sector.open = false;
        sector.nodes.fill(nobody);
    });

    let recover = async |floors| outcomes(&rig, unseen.clone(), floors).await.len();
    assert_eq!(recover(Floors::default()).await, 1);
    let of_half =
        move |claim: &protocol::Claim| (claim.entry.label == label("half")).then_some(floor);
    assert_eq!(recover(Floors { of_entry: Some(Box::new(of_half)), spills: floor }).await, 0);
}

/// Files in batches of every kind, one of them with a spilled entry, and a copy of one.
async fn save_batches(rig: &Rig) -> BTreeMap<String, Vec<u8>> {
    let sizes = [0, 1, 9000, 50_000, SEGMENT_BYTES, SEGMENT_BYTES + 9, 300 * SEGMENT_BYTES];
    let mut files = BTreeMap::from(sizes.map(|size| (size.to_string(), random_bytes(size))));
    future::try_join_all(files.iter().map(|(name, bytes)| rig.save(name, bytes))).await.unwrap();
    for name in ["alone", "after", "original"] {
        files.insert(name.into(), random_bytes(3000));
        let receipt = rig.save(name, &files[name]).await.unwrap();
        if name == "original" {
            rig.archive.save(label("copy"), rig.archive.reuse(&receipt).await).await.unwrap();
            files.insert("copy".into(), files[name].clone());
        }
    }
    files
}

#[tokio::test]
async fn every_batch_is_found_masked_or_sealed_though_two_of_its_nodes_lie() {
    for (holds_seals, forgets_batches) in [(true, false), (false, false), (false, true)] {
        let rig = Rig::ready(6).await;
        rig.standin.change(|world| world.holds_seals = true);
        let files = save_batches(&rig).await;
        rig.standin.change(|world| {
            world.holds_seals = holds_seals;
            world.forgets_batches = forgets_batches;
            world.sectors.values_mut().for_each(|sector| sector.open = holds_seals);
        });
        // Sectors lie on the first three nodes or the last three, so each has one honest holder.
        let nodes = rig.standin.world.borrow().nodes.clone();
        [0, 1, 3, 4].iter().for_each(|at| rig.standin.direct(&nodes[*at], Conduct::Lying));

        let found = recover(&rig, every_sector(&rig)).await;
        assert!(found.keys().eq(files.keys()), "{:?}", found.keys());
        for (name, bytes) in &files {
            assert_eq!(found[name].form(), if holds_seals { Form::Masked } else { Form::Sealed });
            rig.assert_holds(&found[name], bytes).await;
        }
    }
}

#[tokio::test]
async fn a_segment_that_is_sealed_and_forgotten_during_a_recovery_is_still_read() {
    let (rig, bytes) = (Rig::ready(3).await, random_bytes(3000));
    let sector = rig.save("file", &bytes).await.unwrap().claim.record.place.sector;
    let [listed, unlisted] = [(); 2].map(|()| Recovery::new(&rig.archive, &[], Floors::default()));
    listed.entries(listed.segments(sector).await.unwrap().remove(0)).await;
    unlisted.segments(sector).await.unwrap();
    rig.standin.change(|world| {
        world.forgets_batches = true;
        world.sectors.get_mut(&sector).unwrap().open = false;
    });
    for recovery in [listed, unlisted] {
        let segment = recovery.segments(sector).await.unwrap().remove(0);
        let receipt = recovery.entries(segment).await.remove(0).unwrap();
        assert_eq!(receipt.form(), Form::Sealed);
        rig.assert_holds(&receipt, &bytes).await;
    }
}

#[tokio::test]
async fn a_copy_whose_piece_is_in_no_batch_is_no_file_and_one_that_cannot_be_listed_is_an_error() {
    let rig = Rig::ready(6).await;
    let original = rig.save("original", &random_bytes(3000)).await.unwrap();
    let first = original.claim.record.place.sector;
    rig.standin.change(|world| {
        world.forgets_batches = true;
        world.sectors.get_mut(&first).unwrap().open = false;
    });
    let copy = rig.archive.save(label("copy"), rig.archive.reuse(&original).await).await.unwrap();
    let second = rig.standin.world.borrow().locate(copy.claim.record.place.sector).unwrap();
    let search = async || outcomes(&rig, vec![(second.clone(), 0)], Floors::default()).await;
    assert!(matches!(search().await[..], [Ok(_)]));

    let nobody = Peer { key: SecretKey::generate().public(), address: "127.0.0.1:1".into() };
    rig.standin.change(|world| world.sectors.get_mut(&first).unwrap().nodes.fill(nobody));
    assert!(matches!(search().await[..], [Err(RecoverError::Read(_))]));
    rig.standin.change(|world| _ = world.forgotten.insert(first));
    assert!(search().await.is_empty());
}

#[tokio::test]
async fn no_node_can_pass_off_a_shared_segment_as_one_full_batch() {
    let rig = Rig::ready(3).await;
    // The liars tell one lie about even segments, and another about odd ones.
    let mut place = rig.save("file", b"bytes").await.unwrap().claim.record.place;
    while place.index == 0 {
        place = rig.save("file", &random_bytes(9000)).await.unwrap().claim.record.place;
    }
    rig.standin.change(|world| {
        world.forgets_batches = true;
        world.sectors.get_mut(&place.sector).unwrap().open = false;
    });
    let reader = rig.stranger();
    let info = reader.locate(place.sector).await.unwrap();
    let roots = reader.roots(place.sector, info.segments, &info.data_root).await.unwrap();
    let list = async |index: u32| reader.batches(place.sector, index, roots[index as usize]).await;
    assert!(list(0).await.is_ok() && list(1).await.is_ok());

    info.seats.iter().for_each(|seat| rig.standin.direct(&seat.node, Conduct::Lying));
    assert!(list(0).await.is_err() && list(1).await.is_err());
}

#[tokio::test]
async fn a_liar_and_a_verifier_that_is_behind_cannot_hide_the_sector_of_a_piece() {
    let rig = Rig::ready(6).await;
    let original = rig.save("original", &random_bytes(3000)).await.unwrap();
    let first = original.claim.record.place.sector;
    rig.standin.change(|world| world.sectors.get_mut(&first).unwrap().open = false);
    let copy = rig.archive.save(label("copy"), rig.archive.reuse(&original).await).await.unwrap();
    let second = rig.standin.world.borrow().locate(copy.claim.record.place.sector).unwrap();

    let verifiers = &rig.standin.genesis.committee.verifiers;
    verifiers[..2].iter().for_each(|it| rig.standin.direct(&it.peer, Conduct::Behind));
    let catch_up = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        rig.standin.direct(&verifiers[1].peer, Conduct::Honest);
    };
    let (found, ()) = tokio::join!(recover(&rig, vec![(second, 0)]), catch_up);
    assert!(found.contains_key("copy"));
}

#[tokio::test]
async fn a_piece_is_placed_in_its_sound_lane_whenever_its_lost_one_is_seen() {
    let (rig, bytes) = (Rig::ready(6).await, random_bytes(SEGMENT_BYTES));
    let saved = rig.save("file", &bytes).await.unwrap();
    let (home, first) = (&saved.claim.record.place, saved.claim.pieces[0].place.sector);
    let (mut entry, mut second) = (home.sector, first);
    rig.standin.change(|world| {
        world.sectors.values_mut().for_each(|it| it.open = false);
        (entry, second) = (world.keep_again(entry), world.keep_again(first));
        world.lost.insert(first);
    });
    for seen in [&[first][..], &[first, second], &[second, first]] {
        let recovery = Recovery::new(&rig.archive, &[], Floors::default());
        let segment = recovery.segments(entry).await.unwrap().remove(home.index as usize);
        for &sector in seen {
            recovery.segments(sector).await.unwrap();
        }
        rig.assert_holds(&recovery.entries(segment).await.remove(0).unwrap(), &bytes).await;
    }
}
