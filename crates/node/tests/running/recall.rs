//! What a node tells a verifier that may have lost its votes in a lane.

use std::fs;

use protocol::LaneId;
use protocol::calls::lanes::RecallLane;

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
