//! The gateway's read cache, and what it prefetches for a scan.

use client::s3::S3;
use futures::future::join_all;
use gateway::Tenants;
use protocol::{Credits, Profile};
use rig::{BUCKET, Rig, Setup, random_bytes, small_profile, wait_for};

use crate::damage::three_nodes;
use crate::s3::{assert_refused, config};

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

/// Reads a file until that is served from the cache.
async fn warm(rig: &Rig, s3: &S3, key: &str, bytes: &[u8]) {
    assert!(s3.get(BUCKET, key).await.unwrap() == bytes);
    let fetched = fetches(rig).await;
    assert!(s3.get(BUCKET, key).await.unwrap() == bytes);
    assert_eq!(fetches(rig).await, fetched, "{key} is not in the cache");
}

#[tokio::test]
async fn a_cached_file_is_not_served_once_it_is_overwritten_or_deleted_or_to_a_revoked_key() {
    let (rig, [old, new]) = (start().await, [1000, 1000].map(random_bytes));
    let (key, s3) = rig.add_tenant("other", Credits(1 << 40));
    s3.ensure_bucket(BUCKET).await.unwrap();
    for name in ["overwritten", "deleted", "kept"] {
        s3.put(BUCKET, name, old.clone()).await.unwrap();
        warm(&rig, &s3, name, &old).await;
    }
    s3.put(BUCKET, "overwritten", new.clone()).await.unwrap();
    assert!(s3.get(BUCKET, "overwritten").await.unwrap() == new);
    s3.delete(BUCKET, "deleted").await.unwrap();
    assert_refused(s3.get(BUCKET, "deleted").await, (404, "NoSuchKey"));

    // Another tenant has a bucket of the same name.
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    assert_refused(rig.read("kept").await, (404, "NoSuchKey"));
    Tenants::edit(&config(&rig).tenants_file, |tenants| tenants.revoke_key(&key.id)).unwrap();
    assert_refused(s3.get(BUCKET, "kept").await, (403, "InvalidAccessKeyId"));
}

#[tokio::test]
async fn the_cache_hides_a_loss_from_no_audit_and_from_reads_only_for_a_while() {
    let rig = Setup { read_cache_mib: 16, ..three_nodes() }.start().await;
    let bytes = random_bytes(1000);
    rig.save("file", &bytes).await;
    let hits = async || rig.gateways()[0].metric("read_cache_hits_total").await;
    let is_cached = async || rig.read("file").await.unwrap() == bytes && hits().await > 0.0;
    wait_for("a read from the cache", is_cached).await;

    join_all(rig.nodes().iter().map(|node| node.kill())).await;
    // Reading without a pause must not keep the bytes in the cache.
    let fails = async || rig.read("file").await.map(|read| assert!(read == bytes)).is_err();
    let audit = rig.cli(["audit", "s3://lab/file", "--read"]);
    let (audited, ()) = tokio::join!(audit, wait_for("a read to fail", fails));
    assert!(!audited.succeeded);
}
