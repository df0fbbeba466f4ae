use archive::admission::{Pass, Put};
use std::collections::BTreeSet;
use std::pin::pin;

use futures::{FutureExt, future};
use protocol::{Credits, Form, Window};
use standin::{Conduct, PADS, SEGMENT_BYTES};

use super::*;

fn saved_batches(rig: &Rig) -> usize {
    rig.standin.world.borrow().batches().count()
}

#[tokio::test]
async fn files_of_every_awkward_size_are_saved_together() {
    let rig = Rig::ready(6).await;
    let around = |size: usize| [size - 1025, size - 1, size, size + 1];
    let sizes = [SEGMENT_BYTES - 4096, SEGMENT_BYTES, 3 * SEGMENT_BYTES].map(around);
    let round_trip = async |size_bytes| {
        let bytes = random_bytes(size_bytes);
        rig.assert_holds(&rig.save("file", &bytes).await.unwrap(), &bytes).await;
    };
    let sizes = sizes.into_iter().flatten().chain([0, 1, 1023, 1024]);
    future::join_all(sizes.map(round_trip)).await;
}

#[tokio::test]
async fn a_lone_file_takes_only_its_own_pages_and_the_next_follows_it() {
    let rig = Rig::ready(6).await;
    for _ in 0..5 {
        let receipt = rig.save("file", &random_bytes(5000)).await.unwrap();
        assert!(receipt.replicas().all(|(_, replica)| replica.form == Form::Masked));
    }
    let world = rig.standin.world.borrow();
    let places: Vec<_> = world.batches().map(|batch| (batch.first_page, batch.pages)).collect();
    assert_eq!(places, [(0, 2), (2, 2), (4, 2), (6, 2), (8, 2)]);
}

#[tokio::test]
async fn files_that_wait_together_share_batches_and_fill_their_segments() {
    let rig = Rig::ready(6).await;
    let bytes = random_bytes(25_000);
    let receipts = future::try_join_all((0..38).map(|_| rig.save("file", &bytes))).await.unwrap();
    assert!(rig.standin.world.borrow().segments().count() <= 19, "they fit in sixteen");
    let straddling = receipts.iter().find(|receipt| receipt.claim.pieces.len() == 2).unwrap();
    rig.assert_holds(straddling, &bytes).await;
}

#[tokio::test]
async fn segments_fill_a_sector_before_another_is_begun() {
    let rig = Rig::ready(6).await;
    let bytes = random_bytes(25_000);
    for _ in 0..45 {
        rig.save("file", &bytes).await.unwrap();
    }
    let world = rig.standin.world.borrow();
    assert!(world.sectors.values().filter(|sector| sector.segments.len() == 8).count() >= 2);
}

#[tokio::test]
async fn operators_see_no_bytes_no_names_and_nothing_twice() {
    let rig = Rig::ready(3).await;
    for size_bytes in [1, 5000, 5000, 2 * SEGMENT_BYTES] {
        rig.save(&"a".repeat(200), &vec![0; size_bytes]).await.unwrap();
    }
    let world = rig.standin.world.borrow();
    let mut seen = BTreeSet::new();
    for sector in world.sectors.values() {
        for (segment, batches) in sector.segments.iter().zip(&sector.batches) {
            let mut runs = batches.iter().flat_map(|batch| segment[batch.bytes()].windows(12));
            assert!(runs.all(|run| seen.insert(run)));
        }
    }
}

#[tokio::test]
async fn parts_are_written_in_any_order_and_a_copy_costs_only_an_entry() {
    let rig = Rig::ready(6).await;
    let parts = [SEGMENT_BYTES + 77, 5, 2 * SEGMENT_BYTES, 40_000].map(random_bytes);
    let mut drafts =
        future::try_join_all(parts.iter().rev().map(|it| rig.draft(it))).await.unwrap();
    drafts.reverse();
    let original = rig.archive.save(label("whole"), Some(drafts)).await.unwrap();
    rig.assert_holds(&original, &parts.concat()).await;

    let before = saved_batches(&rig);
    let copy = rig.archive.save(label("copy"), rig.archive.reuse(&original).await).await.unwrap();
    rig.assert_holds(&copy, &parts.concat()).await;
    assert_eq!(saved_batches(&rig), before + 1);
}

#[tokio::test]
async fn a_copy_does_not_inherit_a_term_that_is_partly_spent() {
    let rig = Rig::ready(3).await;
    let original = rig.save("file", b"bytes").await.unwrap();
    rig.standin.change(|world| world.window = Window(1000));
    let later = Rig::on(rig.standin, None);
    assert!(later.archive.reuse(&original).await.is_none());
}

#[tokio::test]
async fn a_file_larger_than_the_queue_and_with_too_many_pieces_for_a_record_is_saved() {
    let rig = Rig::on(StandIn::start(6).await, Some(32 * SEGMENT_BYTES));
    let bytes = random_bytes(300 * SEGMENT_BYTES + 9);
    let receipt = rig.save("large", &bytes).await.unwrap();
    assert!(receipt.claim.spill.is_some());
    rig.assert_holds(&receipt, &bytes).await;
    let mut renamed = receipt;
    renamed.claim.entry.label.key = "other".into();
    assert!(client::verify(&renamed, &rig.standin.genesis.key).is_err());
}

#[tokio::test]
async fn a_node_that_fails_in_any_way_costs_no_upload() {
    let survive = async |conduct| {
        let rig = Rig::ready(9).await;
        // The segment that is being filled gets the next batch.
        let [bad, ..] = rig.nodes_of(&rig.save("first", b"bytes").await.unwrap());
        match conduct {
            Some(conduct) => rig.standin.direct(&bad, conduct),
            None => rig.standin.kill(&bad).await,
        }
        let receipt = rig.save("second", b"more bytes").await.unwrap();
        assert!(receipt.replicas().all(|(_, replica)| replica.node != bad.key), "{conduct:?}");
        rig.assert_holds(&receipt, b"more bytes").await;
        // A batch that misses its first challenge is kept, and has no receipt.
        let without_receipt = usize::from(conduct == Some(Conduct::Evasive));
        assert_eq!(
            saved_batches(&rig) - without_receipt,
            2,
            "each is paid for once, with {conduct:?}"
        );
    };
    let conducts = [Conduct::Lying, Conduct::Paused, Conduct::Dawdling, Conduct::Evasive];
    future::join_all(conducts.map(Some).into_iter().chain([None]).map(survive)).await;
}

#[tokio::test]
async fn the_gateway_relays_for_nodes_that_cannot_reach_the_verifiers() {
    let rig = Rig::ready(6).await;
    rig.standin.change(|world| world.needs_relay = true);
    for size_bytes in [5, 5, SEGMENT_BYTES] {
        let bytes = random_bytes(size_bytes);
        rig.assert_holds(&rig.save("file", &bytes).await.unwrap(), &bytes).await;
    }
}

#[tokio::test]
async fn a_lying_verifier_cannot_have_a_batch_sent_twice() {
    let rig = Rig::ready(6).await;
    rig.standin.direct(&rig.standin.genesis.committee.verifiers[0].peer, Conduct::Lying);
    rig.assert_holds(&rig.save("file", b"bytes").await.unwrap(), b"bytes").await;
    assert_eq!(saved_batches(&rig), 1);
}

#[tokio::test]
async fn a_batch_moves_on_from_a_segment_or_a_sector_that_ended_behind_our_back() {
    let rig = Rig::ready(3).await;
    let first = rig.save("first", b"bytes").await.unwrap().claim.record.place;
    rig.standin.change(|world| {
        world.close_lane(protocol::LaneId { sector: first.sector, segment: first.index })
    });
    let second = rig.save("second", b"bytes").await.unwrap().claim.record.place;
    assert_ne!((second.sector, second.index), (first.sector, first.index));

    rig.standin.change(|world| world.sectors.get_mut(&second.sector).unwrap().open = false);
    let third = rig.save("third", b"bytes").await.unwrap().claim.record.place;
    assert_ne!(third.sector, second.sector);
}

#[tokio::test]
async fn with_no_free_pad_files_wait_and_a_tenant_with_many_waiting_gets_no_more_in() {
    let standin = StandIn::start(3).await;
    standin.change(|world| world.free_pads = 0);
    let rig = Rig::on(standin, None);
    let bytes = random_bytes(2 * SEGMENT_BYTES + 100);
    let mut saved = pin!(future::try_join(rig.save("large", &bytes), rig.save("small", b"bytes")));
    tokio::select! {
        () = until_short_of_pads(&rig) => {}
        saved = &mut saved => panic!("they did not wait: {:?}", saved.err()),
    }
    assert_eq!(saved_batches(&rig), 0);
    assert!(!rig.archive.ready());
    let (gate, size_bytes) = (rig.archive.gate(), 2 << 20);
    let put = Put { tenant: TENANT, limited_key: None, name_hash: 0, size_bytes, is_repeat: false };
    let passes = Vec::from_iter(std::iter::from_fn(|| gate.admit_put(put).now_or_never()));
    assert_eq!(passes.len(), 16);
    passes.iter().flatten().for_each(Pass::note_whole);
    let mut next = pin!(gate.admit_put(put));
    assert!(next.as_mut().now_or_never().is_none());

    rig.standin.change(|world| world.free_pads = PADS);
    let (large, small) = saved.await.unwrap();
    rig.assert_holds(&large, &bytes).await;
    rig.assert_holds(&small, b"bytes").await;
    next.await.unwrap();
    assert_eq!(rig.metric(r#"archive_admission_seconds_count{reason="pads"}"#), 1);
}

async fn until_short_of_pads(rig: &Rig) {
    until(|| rig.archive.holdup() == Some(archive::Holdup::Pads)).await;
}

#[tokio::test]
async fn with_no_free_pad_a_repeated_put_and_a_small_copy_wait() {
    let rig = Rig::ready(3).await;
    let original = rig.save("file", b"bytes").await.unwrap();
    let reused = rig.archive.reuse(&original).await.unwrap();
    // A gateway that has just started has no lanes, which would hold pads.
    let Rig { standin, .. } = { rig };
    standin.change(|world| world.free_pads = 0);
    let rig = Rig::on(standin, None);
    let copy = async || {
        let mut writer = rig.archive.writer(TENANT, 5)?;
        writer.write(b"bytes").await?;
        rig.archive.save(label("copy"), Some(vec![writer.finish()?])).await
    };
    let pads_return = async {
        until_short_of_pads(&rig).await;
        let lend = async { rig.standin.change(|world| world.free_pads = PADS) };
        future::join(copy(), lend).await.0
    };
    let repeated = rig.archive.save(label("file"), Some(reused));
    for receipt in <[_; 3]>::from(future::join3(repeated, copy(), pads_return).await) {
        rig.assert_holds(&receipt.unwrap(), b"bytes").await;
    }
}

#[tokio::test]
async fn uploads_wait_for_a_halted_ledger_and_a_full_queue_says_so_at_once() {
    let rig = Rig::on(StandIn::start(6).await, Some(32 * SEGMENT_BYTES));
    until(|| rig.archive.ready()).await;
    rig.standin.change(|world| world.halted = true);
    let offered = rig.standin.world.borrow().offers.len();
    let bytes = random_bytes(10_000);
    let mut drafts = Vec::new();
    let refusal = loop {
        match rig.draft(&bytes).await {
            Ok(draft) => drafts.push(draft),
            Err(error) => break error,
        }
    };
    assert_eq!((refusal, drafts.len()), (SaveError::Busy, 89), "7/8 of half the queue");
    assert!(rig.archive.writer("another lab", 10_000).is_ok());

    let save = |draft| rig.archive.save(label("file"), Some(vec![draft]));
    let mut saved = pin!(future::try_join_all(drafts.into_iter().map(save)));
    assert!(saved.as_mut().now_or_never().is_none());
    rig.standin.until(|world| world.offers.len() > offered).await;
    rig.standin.change(|world| world.halted = false);
    rig.assert_holds(&saved.await.unwrap()[88], &bytes).await;
}

#[tokio::test]
async fn too_little_credit_and_too_few_nodes_are_told_apart() {
    let few = Rig::on(StandIn::start(2).await, None);
    assert_eq!(few.save("file", b"bytes").await, Err(SaveError::TooFewNodes));
    assert!(!few.archive.ready());

    let poor = Rig::ready(3).await;
    poor.standin.change(|world| world.balance = Credits(5));
    until(|| poor.archive.balance() == Some(Credits(5))).await;
    // The lanes that are open have been paid for.
    poor.standin.change(|world| world.sectors.values_mut().for_each(|it| it.open = false));
    assert_eq!(poor.save("file", b"bytes").await, Err(SaveError::TooLittleCredit));
    assert_eq!(saved_batches(&poor), 0);
    poor.standin.change(|world| world.balance = Credits::MAX_SUPPLY);
    until(|| poor.archive.ready()).await;
    poor.save("file", b"bytes").await.unwrap();
}

#[tokio::test]
async fn a_file_must_be_the_size_that_was_announced() {
    let rig = Rig::ready(3).await;
    let mut writer = rig.archive.writer(TENANT, 3).unwrap();
    assert_eq!(writer.write(b"four").await, Err(SaveError::WrongSize));
    writer.write(b"tw").await.unwrap();
    assert_eq!(writer.finish().err(), Some(SaveError::WrongSize));
}

#[tokio::test]
async fn a_batch_that_the_ledger_has_sealed_and_forgotten_is_not_saved_again() {
    let rig = Rig::ready(6).await;
    rig.standin.change(|world| world.forgets_batches = true);
    // The first fills a segment, and the second completes one that it shares with another batch.
    rig.save("small", b"bytes").await.unwrap();
    for size_bytes in [SEGMENT_BYTES, SEGMENT_BYTES - 3 * 4096] {
        let bytes = random_bytes(size_bytes);
        let has_a_duplicate = || {
            let world = rig.standin.world.borrow();
            BTreeSet::from_iter(world.batches().map(|it| it.hash)).len() < world.batches().count()
        };
        tokio::select! {
            receipt = rig.save("file", &bytes) => rig.assert_holds(&receipt.unwrap(), &bytes).await,
            () = until(has_a_duplicate) => {}
        }
        assert!(!has_a_duplicate(), "a batch was saved twice");
    }
}

#[tokio::test]
async fn a_write_is_answered_although_the_nodes_of_its_forgotten_batch_never_return() {
    let mut standin = standin::StandIn::start(6).await;
    standin.genesis.profile.repair_after = 0;
    let rig = Rig::on(standin, None);
    until(|| rig.archive.ready()).await;
    rig.standin.change(|world| (world.forgets_batches, world.withheld_lists) = (true, Some(0)));
    // A long file completes a shared segment, whose batches only its nodes can then list. With so
    // many, some follow other batches in their segments, and other segments in their sectors.
    let mut saved = Vec::new();
    for size_bytes in [5, SEGMENT_BYTES - 3 * 4096].repeat(12) {
        let bytes = random_bytes(size_bytes);
        tokio::select! {
            receipt = rig.save("file", &bytes) => saved.push((receipt.unwrap(), bytes.clone())),
            () = until(|| rig.standin.world.borrow().withheld_lists > Some(6)) => {
                panic!("the write got no answer");
            }
        }
    }
    assert!(saved.iter().any(|(receipt, _)| receipt.form() == protocol::Form::Sealed));
    let batches = Vec::from_iter(rig.standin.world.borrow().batches().map(|it| it.hash));
    assert_eq!(BTreeSet::from_iter(&batches).len(), batches.len(), "a batch was saved twice");
    for (receipt, bytes) in &saved {
        rig.assert_holds(receipt, bytes).await;
    }
}

#[tokio::test]
async fn a_file_has_no_receipt_until_all_three_nodes_keep_its_certificate() {
    let rig = Rig::ready(3).await;
    let node = rig.standin.world.borrow().nodes[0].clone();
    rig.standin.change(|world| world.holds_seals = true);
    rig.standin.direct(&node, Conduct::Forgetful);
    let mut saving = pin!(rig.save("file", b"bytes"));
    tokio::select! {
        saved = &mut saving => panic!("it did not wait for the third node: {:?}", saved.err()),
        () = until(|| saved_batches(&rig) > 1) => {}
    }
    rig.standin.direct(&node, Conduct::Honest);
    rig.assert_holds(&saving.await.unwrap(), b"bytes").await;
}

#[tokio::test]
async fn nodes_that_get_a_certificate_by_themselves_need_none_brought_but_are_each_awaited() {
    let rig = Rig::ready(3).await;
    let node = rig.standin.world.borrow().nodes[0].clone();
    rig.standin.change(|world| {
        (world.holds_seals, world.nodes_certify, world.withholds_receipts) = (true, true, true);
    });
    rig.assert_holds(&rig.save("file", b"bytes").await.unwrap(), b"bytes").await;

    rig.standin.direct(&node, Conduct::Forgetful);
    rig.standin.change(|world| world.withholds_receipts = false);
    let before = saved_batches(&rig);
    tokio::select! {
        saved = rig.save("next", b"bytes") => panic!("it did not wait: {:?}", saved.err()),
        () = until(|| saved_batches(&rig) > before + 1) => {}
    }
}

#[tokio::test]
async fn the_relay_takes_no_node_s_openings_for_another() {
    let rig = Rig::ready(3).await;
    let nodes = rig.standin.world.borrow().nodes.clone();
    rig.standin.change(|world| (world.holds_seals, world.needs_relay) = (true, true));
    nodes[..2].iter().for_each(|node| rig.standin.direct(node, Conduct::Impostor));
    tokio::select! {
        saved = rig.save("file", b"bytes") => panic!("it relayed them: {:?}", saved.err()),
        () = until(|| saved_batches(&rig) > 1) => {}
    }
}
