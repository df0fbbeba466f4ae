//! A copy of a key onto itself, which is how clients change metadata, beside other writes to it.

use std::time::Duration;

use gateway::AccessRecord;
use rig::{BUCKET, Process, Ran, Rig, Setup, random_bytes, wait_for};
use serde_json::json;

use crate::gateway_faults::{halt_ledger, s3api};

async fn with_a_file() -> Rig {
    let rig = Setup::default().start().await;
    rig.save("key", &random_bytes(100)).await;
    rig
}

async fn on_the_key(rig: &Rig, operation: &str, more: &[&str]) -> Ran {
    rig.aws(["s3api", operation, "--bucket", BUCKET, "--key", "key"].iter().chain(more)).await
}

async fn change_metadata(rig: &Rig) -> Ran {
    let more = ["--copy-source=lab/key", "--metadata-directive=REPLACE", "--metadata=mode=644"];
    on_the_key(rig, "copy-object", &more).await
}

async fn change_tags(rig: &Rig) -> Ran {
    on_the_key(rig, "put-object-tagging", &["--tagging=TagSet=[{Key=a,Value=b}]"]).await
}

/// Has the second write, whose operation is named, arrive while the first waits for its receipt.
async fn overlap<A, B>(
    rig: &Rig,
    first: impl Future<Output = A>,
    (operation, second): (&str, impl Future<Output = B>),
) -> (A, B) {
    let paused = halt_ledger(rig);
    let second = async {
        let is_in_flight = async || rig.gateways()[0].metric("writes_in_flight").await == 1.0;
        wait_for("the first write", is_in_flight).await;
        second.await
    };
    let resume = async {
        let has_arrived = async || {
            let log = rig.cli(["log", "s3://lab/key", "--json"]).await;
            log.succeeded
                && log.json_lines().iter().any(|line: &AccessRecord| line.operation == operation)
        };
        wait_for("the second write", has_arrived).await;
        // It is logged just before it reads the key. The outcome must be right however long it takes.
        tokio::time::sleep(Duration::from_secs(1)).await;
        paused.iter().for_each(Process::resume);
    };
    let (first, second, ()) = tokio::join!(first, second, resume);
    (first, second)
}

async fn assert_has_both_changes(rig: &Rig) {
    assert_eq!(s3api(rig, "head-object", &["--key=key"]).await["Metadata"]["mode"], "644");
    assert_eq!(s3api(rig, "get-object-tagging", &["--key=key"]).await["TagSet"][0]["Value"], "b");
}

#[tokio::test]
async fn a_change_of_metadata_does_not_undo_an_upload_that_was_in_flight() {
    let (rig, new) = (with_a_file().await, random_bytes(100));
    let s3 = rig.s3();
    let put = s3.put(BUCKET, "key", new.clone());
    let (put, copy) = overlap(&rig, put, ("CopyObject", change_metadata(&rig))).await;
    put.unwrap();
    copy.ok();
    assert!(rig.read("key").await.unwrap() == new, "the upload was undone");
}

#[tokio::test]
async fn a_change_of_metadata_does_not_bring_back_a_file_that_was_being_deleted() {
    let rig = with_a_file().await;
    let s3 = rig.s3();
    let delete = s3.delete(BUCKET, "key");
    let (delete, copy) = overlap(&rig, delete, ("CopyObject", change_metadata(&rig))).await;
    delete.unwrap();
    assert!(rig.read("key").await.is_err_and(|error| error.is_not_found()), "the file is back");
    copy.fails_with("NoSuchKey");
}

#[tokio::test]
async fn a_change_of_metadata_keeps_the_tags_that_were_in_flight() {
    let rig = with_a_file().await;
    let (tags, copy) =
        overlap(&rig, change_tags(&rig), ("CopyObject", change_metadata(&rig))).await;
    tags.ok();
    copy.ok();
    assert_has_both_changes(&rig).await;
}

#[tokio::test]
async fn new_tags_are_not_hidden_by_a_change_of_metadata_that_was_in_flight() {
    let rig = with_a_file().await;
    let second = ("PutObjectTagging", change_tags(&rig));
    let (copy, tags) = overlap(&rig, change_metadata(&rig), second).await;
    tags.ok();
    copy.ok();
    assert_has_both_changes(&rig).await;
}

/// Stock clients change a large file's metadata in this way.
#[tokio::test]
async fn a_copy_in_parts_onto_itself_is_completed_only_if_the_key_has_not_been_written_since() {
    let (rig, new) = (with_a_file().await, random_bytes(100));
    for is_overtaken in [true, false] {
        let begun = s3api(&rig, "create-multipart-upload", &["--key=key"]).await;
        let id = format!("--upload-id={}", begun["UploadId"].as_str().unwrap());
        let part = ["--key=key", &id, "--part-number=1", "--copy-source=lab/key"];
        let etag = &s3api(&rig, "upload-part-copy", &part).await["CopyPartResult"]["ETag"];
        let parts = json!({ "Parts": [{ "PartNumber": 1, "ETag": etag }] });
        if is_overtaken {
            rig.save("key", &new).await;
        }
        let parts = format!("--multipart-upload={parts}");
        let completion = on_the_key(&rig, "complete-multipart-upload", &[&id, &parts]).await;
        assert!(rig.read("key").await.unwrap() == new, "the upload was undone");
        assert_eq!(completion.succeeded, !is_overtaken, "{completion:?}");
    }
}

#[tokio::test]
async fn a_renewal_keeps_a_change_that_came_after_its_listing() {
    let rig = with_a_file().await;
    let s3 = rig.s3();
    let listed = s3.survey(BUCKET, "key", None).await.unwrap();
    change_metadata(&rig).await.ok();
    change_tags(&rig).await.ok();
    s3.save_again(BUCKET, &listed[0]).await.unwrap();
    assert_has_both_changes(&rig).await;
}
