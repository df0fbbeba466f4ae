use client::ReadOptions;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use standin::{Conduct, SEGMENT_BYTES};

use super::*;

#[tokio::test]
async fn any_range_is_read_exactly() {
    let (rig, bytes) = (Rig::ready(6).await, random_bytes(2 * SEGMENT_BYTES + 3000));
    let (receipt, reader) = (rig.save("file", &bytes).await.unwrap(), rig.stranger());
    let edges = [0, 1, 1024, 1025, SEGMENT_BYTES - 1, SEGMENT_BYTES, bytes.len() - 1, bytes.len()];
    for (start, end) in edges.iter().flat_map(|&start| edges.map(|end| (start, end))) {
        let expected = bytes.get(start..end).map(Vec::from).ok_or(ReadError::OutOfRange);
        assert!(read(&reader, &receipt, start..end).await == expected, "{start}..{end}");
    }
    assert_eq!(read(&reader, &receipt, 0..bytes.len() + 1).await, Err(ReadError::OutOfRange));
}

#[tokio::test]
async fn one_honest_replica_is_enough_and_with_none_there_is_an_error() {
    let rig = Rig::ready(3).await;
    let receipt = rig.save("file", b"bytes").await.unwrap();
    let [a, b, c] = rig.nodes_of(&receipt);
    rig.standin.direct(&a, Conduct::Lying);
    rig.standin.direct(&b, Conduct::Paused);
    for _ in 0..8 {
        rig.assert_holds(&receipt, b"bytes").await;
    }
    rig.standin.kill(&b).await;
    rig.standin.direct(&c, Conduct::Lying);
    let read = read(&rig.stranger(), &receipt, 0..5).await;
    assert!(matches!(read, Err(ReadError::Unavailable { .. })));
}

#[tokio::test]
async fn a_node_cannot_fill_a_reader_s_memory_with_more_than_was_asked_for() {
    let rig = Rig::ready(3).await;
    let receipt = rig.save("file", b"bytes").await.unwrap();
    rig.nodes_of(&receipt).iter().for_each(|node| rig.standin.direct(node, Conduct::Gushing));
    let error = read(&rig.stranger(), &receipt, 0..5).await.unwrap_err().to_string();
    assert!(error.contains("oversized"), "{error}");
}

#[tokio::test]
async fn reads_of_different_segments_are_spread_and_a_liar_is_remembered() {
    let (rig, bytes) = (Rig::ready(3).await, random_bytes(50 * SEGMENT_BYTES));
    let (receipt, reader) = (rig.save("file", &bytes).await.unwrap(), rig.stranger());
    let [liar, b, c] = rig.nodes_of(&receipt);
    rig.standin.direct(&liar, Conduct::Lying);
    for start in (0..bytes.len()).step_by(SEGMENT_BYTES / 2) {
        let range = start..start + 5;
        assert_eq!(read(&reader, &receipt, range.clone()).await.unwrap(), bytes[range]);
    }
    let reads = |node: &Peer| rig.standin.world.borrow().reads[&node.key];
    assert!(reads(&liar) < 10 && reads(&b) > 0 && reads(&c) > 0);
}

#[tokio::test]
async fn nodes_that_refuse_a_gateways_reads_lose_its_uploads() {
    let rig = Rig::ready(12).await;
    let receipt = rig.save("file", b"bytes").await.unwrap();
    let hoarders = rig.nodes_of(&receipt);
    hoarders.iter().for_each(|node| rig.standin.direct(node, Conduct::Hoarding));
    for _ in 0..8 {
        read(rig.archive.reader(), &receipt, 0..5).await.unwrap_err();
    }
    // The segment that is being filled would otherwise take every upload.
    for pause_ms in [0, 100, 400, 1600, 6400] {
        tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        let later = rig.save("later", b"bytes").await.unwrap();
        if rig.nodes_of(&later).iter().all(|node| !hoarders.contains(node)) {
            return;
        }
    }
    panic!("uploads still go to them");
}

#[tokio::test]
async fn a_reader_follows_a_sector_that_moves_and_outlasts_the_verifiers() {
    let rig = Rig::ready(6).await;
    let (receipt, reader) = (rig.save("file", b"bytes").await.unwrap(), rig.stranger());
    read(&reader, &receipt, 0..5).await.unwrap();
    let old = rig.nodes_of(&receipt);
    rig.standin.change(|world| {
        let others: Vec<_> = world.nodes.iter().filter(|it| !old.contains(it)).cloned().collect();
        let sector = world.sectors.get_mut(&receipt.claim.record.place.sector).unwrap();
        sector.nodes = others.try_into().unwrap();
    });
    assert_eq!(read(&reader, &receipt, 0..5).await.unwrap(), b"bytes");

    for verifier in &rig.standin.genesis.committee.verifiers {
        rig.standin.kill(&verifier.peer).await;
    }
    assert_eq!(read(&reader, &receipt, 0..5).await.unwrap(), b"bytes");
}

async fn read_as_a_gateway(reader: &Reader, receipt: &Receipt) -> Result<Vec<u8>, ReadError> {
    let options = ReadOptions { may_be_refused: true, ..<_>::default() };
    let bytes = reader.read_with(&receipt.claim, 0..receipt.claim.entry.size_bytes(), options);
    bytes.map_ok(Vec::from).try_concat().await
}

#[tokio::test]
async fn overloaded_nodes_are_asked_twice_and_keep_their_uploads_and_one_read_is_demanded() {
    let rig = Rig::ready(3).await;
    let (receipt, reader) = (rig.save("file", b"bytes").await.unwrap(), rig.archive.reader());
    let nodes = rig.nodes_of(&receipt);
    nodes.iter().for_each(|node| rig.standin.direct(node, Conduct::Overloaded));
    rig.standin.change(|world| world.serves_demands = true);

    // The first 64 get places in which to wait.
    let began = std::time::Instant::now();
    let mut reads =
        FuturesUnordered::from_iter((0..84).map(|_| read_as_a_gateway(reader, &receipt)));
    let mut outcomes: Vec<_> = reads.by_ref().take(20).collect().await;
    outcomes.retain(|it| !matches!(it, Err(ReadError::Overloaded(_))));
    assert_eq!(outcomes, [Ok(b"bytes".to_vec())]);
    for node in &nodes {
        // Those ask again no sooner than three quarters of the second that the node names.
        let asked = rig.standin.world.borrow().reads[&node.key];
        assert!(asked as u128 <= 2 * 20 + 64 * (1 + began.elapsed().as_millis() / 750));
        assert!(!reader.is_refused_by(&node.key));
    }
    nodes.iter().for_each(|node| rig.standin.direct(node, Conduct::Honest));
    assert!(reads.all(async |read| read.is_ok()).await);
}

#[tokio::test]
async fn one_client_s_ten_ranges_outlast_an_overload_and_keep_out_of_the_patient_line() {
    let rig = Rig::ready(3).await;
    let (receipt, reader) = (rig.save("file", b"bytes").await.unwrap(), rig.stranger());
    let nodes = rig.nodes_of(&receipt);
    nodes.iter().for_each(|node| rig.standin.direct(node, Conduct::Overloaded));
    let reads =
        futures::future::try_join_all((0..10).map(|_| read_as_a_gateway(&reader, &receipt)));
    let (mut reads, mut world) = (Box::pin(reads), rig.standin.world.subscribe());
    // These nodes would serve a patient read.
    tokio::select! {
        early = &mut reads => panic!("the reads ended during the overload: {early:?}"),
        _ = world.wait_for(|it| it.reads.get(&nodes[0].key) >= Some(&40)) => {}
    }
    nodes.iter().for_each(|node| rig.standin.direct(node, Conduct::Honest));
    reads.await.unwrap();
}

#[tokio::test]
async fn a_download_that_has_begun_waits_for_overloaded_nodes() {
    let (rig, bytes) = (Rig::ready(3).await, random_bytes(40 * SEGMENT_BYTES));
    let receipt = rig.save("file", &bytes).await.unwrap();
    let options = ReadOptions { may_be_refused: true, ..<_>::default() };
    let download = rig.stranger().read_with(&receipt.claim, 0..bytes.len() as u64, options);
    let mut download = Box::pin(download.map_ok(Vec::from));
    let first = download.try_next().await.unwrap().unwrap();
    for node in rig.nodes_of(&receipt) {
        rig.standin.direct(&node, Conduct::Overloaded);
    }
    assert!([first, download.try_concat().await.unwrap()].concat() == bytes);
}
