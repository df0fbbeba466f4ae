//! The gateway's read cache, and what it prefetches for a scan.

use futures::future::join_all;
use protocol::Profile;
use rig::{BUCKET, Rig, Setup, random_bytes, small_profile, wait_for};

/// Segments are large enough for a read to be split, and nothing expires during a test.
async fn start() -> Rig {
    let seal = seal::Params::new(1 << 20, 2).unwrap();
    let profile = Profile { seal, window_slots: 4800, ..small_profile() };
    Setup { profile, nodes: 3, read_cache_mib: 16, ..Setup::default() }.start().await
}

async fn fetches(rig: &Rig) -> f64 {
    rig.gateways()[0].metric("read_cache_misses_total").await
}

#[tokio::test]
async fn a_file_is_fetched_once_but_a_client_can_insist_on_the_nodes() {
    let rig = start().await;
    let bytes = random_bytes(600_000);
    let receipt = rig.save("file", &bytes).await;
    assert_eq!(rig.read("file").await.unwrap(), bytes);
    assert_eq!(fetches(&rig).await, receipt.claim.pieces.len() as f64 + 1.0, "its start is apart");

    join_all(rig.nodes().iter().map(|node| node.kill())).await;
    assert_eq!(rig.read("file").await.unwrap(), bytes);
    assert!(rig.s3().bypassing_cache().get(BUCKET, "file").await.is_err());
}

#[tokio::test]
async fn a_scan_is_prefetched_and_still_sees_what_was_overwritten_or_deleted_since() {
    let rig = start().await;
    let files: Vec<_> = (10..50).map(|number| (number.to_string(), random_bytes(1000))).collect();
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    join_all(files.iter().map(|(key, bytes)| rig.save(key, bytes))).await;
    let read_in_order = async |numbers: std::ops::Range<usize>| {
        for (key, bytes) in &files[numbers] {
            assert_eq!(rig.read(key).await.unwrap(), bytes);
        }
    };
    read_in_order(0..20).await;
    wait_for("the rest to be prefetched", async || fetches(&rig).await == 40.0).await;

    let newer = random_bytes(1000);
    rig.save("48", &newer).await;
    rig.s3().delete(BUCKET, "49").await.unwrap();
    read_in_order(20..38).await;
    assert_eq!(rig.read("48").await.unwrap(), newer);
    assert!(rig.read("49").await.unwrap_err().is_not_found());
    assert_eq!(fetches(&rig).await, 41.0);
}
