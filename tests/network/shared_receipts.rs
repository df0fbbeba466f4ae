//! One folder of receipts for a tenant at two shards, which number their versions apart.

use std::fs;
use std::path::PathBuf;

use protocol::VersionId;
use rig::{BUCKET, Ran, Rig, binary, stand_in_with_shards, wait_for};
use serde_json::Value;

use crate::nightly_jobs::assert_names;

async fn at(rig: &Rig, shard: usize, args: &str) -> Ran {
    let mut command = rig.command(binary());
    command.env("AWS_ENDPOINT_URL", rig.s3_endpoint(shard)).args(args.split(' '));
    Ran::of(command.args(["--receipts=kept", "--tenant=lab"])).await
}

/// Returns where the receipt is kept.
async fn put(rig: &Rig, shard: usize, text: &str) -> PathBuf {
    fs::write(rig.path("file"), text).unwrap();
    let ran = at(rig, shard, "put file s3://lab/ --json").await;
    assert!(!ran.stderr.contains("below your last receipt"), "{ran:?}");
    rig.path(ran.json::<Value>()["receipt"].as_str().unwrap())
}

async fn restored(rig: &Rig) -> String {
    _ = fs::remove_dir_all(rig.path("out"));
    at(rig, 0, "get kept/lab out").await.ok();
    fs::read_to_string(rig.path("out/file")).unwrap()
}

/// Uses up a version's number at a shard, and returns it.
async fn spend_a_version(rig: &Rig, shard: usize) -> u64 {
    let s3 = rig.s3_at(shard);
    s3.put(BUCKET, "other", rig::random_bytes(8)).await.unwrap();
    s3.receipt(BUCKET, "other").await.unwrap().claim.entry.label.version
}

/// Two shards, of which the first will number its next version so many writes after the second's.
async fn first_ahead_by(writes: usize) -> Rig {
    let rig = stand_in_with_shards(2).await;
    let mut last = [0; 2];
    for (shard, last) in last.iter_mut().enumerate() {
        // Each counts from the ledger's time at its start, which this is far beyond.
        let (gateway, s3) = (&rig.gateways()[shard], rig.s3_at(shard));
        gateway.stop().await;
        let count = format!("UPDATE head SET serial = {}", (1u64 << 52) + (1 << 40));
        gateway::run_sql(&gateway.config(), &count).unwrap();
        gateway.restart().await;
        wait_for("the gateway", async || s3.is_ready().await).await;
        s3.ensure_bucket(BUCKET).await.unwrap();
        *last = spend_a_version(&rig, shard).await;
    }
    assert_eq!(last[0], last[1], "the shards do not count alike");
    for _ in 0..writes {
        spend_a_version(&rig, 0).await;
    }
    rig
}

#[tokio::test]
async fn a_restore_gives_what_was_saved_last_whatever_the_shards_numbers_are() {
    for lead in [0, 20] {
        let rig = first_ahead_by(lead).await;
        for (number, shard) in [0, 1, 1, 0, 1].into_iter().enumerate() {
            let text = format!("text {number}");
            put(&rig, shard, &text).await;
            assert_eq!(restored(&rig).await, text);
            assert_eq!(at(&rig, shard, "get s3://lab/file -").await.ok(), text);
            at(&rig, shard, "audit s3://lab/file").await.ok();
        }
        // The other shard still has bytes that the lab has replaced.
        at(&rig, 0, "get s3://lab/file copy").await.fails_with("older version");
        at(&rig, 0, "audit s3://lab/file").await.fails_with("did not pass");
        put(&rig, 0, "text 3").await;
        assert_eq!(restored(&rig).await, "text 3");
    }
}

#[tokio::test]
async fn a_deletion_at_the_shard_with_the_lower_numbers_is_not_taken_for_the_earlier_event() {
    let rig = first_ahead_by(20).await;
    put(&rig, 0, "old").await;
    put(&rig, 1, "new").await;
    at(&rig, 1, "rm s3://lab/file").await.ok();
    assert_names(&at(&rig, 1, "get kept/lab out").await, "you deleted its last version at one");
    assert!(!rig.path("out/file").exists());
}

#[tokio::test]
async fn damage_to_the_last_receipt_or_its_rank_does_not_restore_the_other_shards_bytes() {
    let rig = first_ahead_by(20).await;
    put(&rig, 0, "old").await;
    let last = put(&rig, 1, "new").await;
    for path in [last.with_extension("rank"), last] {
        let sound = fs::read(&path).unwrap();
        fs::write(&path, "").unwrap();
        assert_names(&at(&rig, 1, "get kept/lab out").await, "is damaged");
        assert!(!rig.path("out/file").exists());
        fs::write(&path, sound).unwrap();
    }
}

#[tokio::test]
async fn a_folder_that_has_both_shards_receipts_under_plain_names_goes_on_working() {
    let rig = first_ahead_by(0).await;
    put(&rig, 0, "old").await;
    for _ in 0..3 {
        spend_a_version(&rig, 1).await;
    }
    let apart = put(&rig, 1, "new").await;
    let version = rig.s3_at(1).receipt(BUCKET, "file").await.unwrap().claim.entry.label.version;
    let plain = apart.with_file_name(format!("file.{}.receipt", VersionId(version)));
    fs::rename(&apart, &plain).unwrap();
    assert_eq!(restored(&rig).await, "new");
    assert_eq!(put(&rig, 1, "new").await, plain);

    // One of these has the number of the receipt that was renamed.
    for text in ["first", "second", "third", "fourth"] {
        put(&rig, 0, text).await;
        assert_eq!(restored(&rig).await, text);
    }
    assert_eq!(
        fs::read_dir(plain.parent().unwrap()).unwrap().flatten().filter(is_apart).count(),
        1
    );
    at(&rig, 1, "rm s3://lab/file").await.ok();
    assert!(plain.with_extension("deleted").exists());
    assert_eq!(restored(&rig).await, "fourth");
}

fn is_apart(entry: &fs::DirEntry) -> bool {
    entry.file_name().to_str().is_some_and(|it| it.contains('-') && it.ends_with(".receipt"))
}
