//! What a node tells a verifier that may have lost its votes in a lane.

use std::fs;

use protocol::LaneId;
use protocol::calls::lanes::{Evidence, RecallLane};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_node_shows_its_receipts_and_calls_its_record_whole_only_if_it_has_lost_none() {
    let mut rig = Rig::start().await;
    rig.book().locks = true;
    let recall = RecallLane { lane: owner::lane(0), from_page: 0 };
    until(async || rig.call(&rig.verifier, 0, recall).await.is_whole).await;
    assert!(rig.try_call(&rig.owner, 0, recall).await.is_err());
    let masked = rig.mask(0, first_batch(0, plaintext(0).slice(..PAGE_BYTES))).await.unwrap();
    let receipt = rig.receipt_of(&masked).await;
    rig.call(&rig.owner, 0, receipt.clone()).await.unwrap();
    rig.stop_and_wait(0).await;
    rig.restart(0).await;
    let record = rig.call(&rig.verifier, 0, recall).await;
    assert!(record.is_whole && record.lock.is_some());
    assert_eq!(record.last, Some(receipt.certificate));
    assert_eq!(record.batches, [(masked.placed.batch, [masked.commitment; 3])]);

    rig.stop_and_wait(0).await;
    fs::remove_dir_all(rig.nodes[0].config.data_dir.join("tails-1")).unwrap();
    rig.restart(0).await;
    let later = LaneId { sector: SectorId(SECTOR.0 + 1), segment: 0 };
    let later = RecallLane { lane: later, ..recall };
    until(async || rig.call(&rig.verifier, 0, later).await.is_whole).await;
    assert!(!rig.call(&rig.verifier, 0, recall).await.is_whole);
}

fn page(first_page: u32) -> Upload {
    Upload { segment: 0, first_page, bytes: vec![1; PAGE_BYTES].into() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_does_not_vouch_for_a_lock_whose_commitments_are_listed_falsely() {
    let rig = Rig::start().await;
    (rig.book().locks, rig.book().lists_falsely) = (true, true);
    let masked = rig.mask(0, page(0)).await.unwrap();
    let word = rig.call(&rig.owner, 0, rig.evidence_of(&masked, Evidence::Lock)).await;
    assert_eq!(word, Err(NodeError::NotFound));
    assert_eq!(rig.call(&rig.owner, 0, rig.receipt_of(&masked).await).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_cannot_write_a_lock_certificate_opens_nothing() {
    let rig = Rig::start().await;
    let recall = RecallLane { lane: owner::lane(0), from_page: 0 };
    until(async || rig.call(&rig.verifier, 0, recall).await.is_whole).await;
    let folder = rig.nodes[0].config.data_dir.join("certificates-1");
    fs::remove_dir_all(&folder).unwrap();
    fs::write(folder, "").unwrap();
    rig.book().locks = true;
    let masked = rig.mask(0, page(0)).await.unwrap();
    let word = rig.call(&rig.owner, 0, rig.evidence_of(&masked, Evidence::Certificate)).await;
    assert!(word.is_err() && rig.book().opened.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_lost_an_earlier_lock_record_does_not_call_its_record_whole() {
    let rig = Rig::start().await;
    let recall = RecallLane { lane: owner::lane(0), from_page: 0 };
    until(async || rig.call(&rig.verifier, 0, recall).await.is_whole).await;
    rig.book().locks = true;
    let lock = async |first_page| {
        let masked = rig.mask(0, page(first_page)).await.unwrap();
        rig.call(&rig.owner, 0, rig.evidence_of(&masked, Evidence::Lock)).await.unwrap();
    };
    lock(0).await;
    let files = fs::read_dir(rig.nodes[0].config.data_dir.join("certificates-1")).unwrap();
    let mut paths = files.flatten().map(|it| it.path());
    let first = paths.find(|it| it.extension().is_some_and(|it| it == "record")).unwrap();
    lock(1).await;
    assert!(rig.call(&rig.verifier, 0, recall).await.is_whole);
    fs::write(&first, "rot").unwrap();
    assert!(!rig.call(&rig.verifier, 0, recall).await.is_whole);
    fs::remove_file(first).unwrap();
    assert!(!rig.call(&rig.verifier, 0, recall).await.is_whole);
    assert!(rig.call(&rig.verifier, 0, RecallLane { from_page: 1, ..recall }).await.is_whole);
}
