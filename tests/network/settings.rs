//! No command of a lab ignores a setting that protects its data.

use std::fs;

use rig::{BUCKET, Ran, binary, random_bytes, stand_in};

#[tokio::test]
async fn put_saves_no_copy_that_opens_without_the_key_that_is_named() {
    let rig = stand_in().await;
    fs::write(rig.path("key"), random_bytes(32)).unwrap();
    fs::write(rig.path("file"), "secret").unwrap();
    let mut put = rig.command(binary());
    put.env("LANTERNVAULT_SSE_C_KEY_FILE", "key").args(["put", "file", "s3://lab/"]);
    Ran::of(&mut put).await.ok();
    assert!(rig.read("file").await.is_err(), "the file opens with no key");
}

#[tokio::test]
async fn put_leaves_out_an_excluded_file_that_is_named_by_itself() {
    let rig = stand_in().await;
    fs::write(rig.path("names.csv"), "secret").unwrap();
    let ran = rig.cli(["put", "./names.csv", "s3://lab/", "--exclude=*.csv"]).await;
    assert!(rig.read("names.csv").await.is_err(), "it was saved");
    ran.fails_with("matches --exclude");
    rig.cli(["put", "./names.csv", "s3://lab/", "--exclude=*.tmp"]).await.ok();
}

#[tokio::test]
async fn rm_deletes_nothing_if_it_cannot_check_the_tenant_or_record_the_deletion() {
    let rig = stand_in().await;
    rig.save("file", &"bytes".into()).await;
    fs::write(rig.path("cut.json"), "{").unwrap();
    let cases = [
        (Some("--network=absent.json"), "absent.json"),
        (Some("--network=cut.json"), "cut.json"),
        (Some("--tenant=other"), "pass --network"),
        (Some("--receipts=kept"), "pass --network"),
        (None, "is not recorded"),
    ];
    for (option, words) in cases {
        let mut rm = rig.command(binary());
        rm.env_remove("LANTERNVAULT_NETWORK").env_remove("LANTERNVAULT_RECEIPTS");
        let ran = Ran::of(rm.args(["rm", "s3://lab/file"]).args(option)).await;
        let is_deleted = rig.s3().list(BUCKET, "").await.unwrap().is_empty();
        assert_eq!((is_deleted, ran.succeeded), (option.is_none(), option.is_none()), "{option:?}");
        assert!(ran.stderr.contains(words), "{ran:?}");
    }
}

#[tokio::test]
async fn receipt_gives_none_of_another_tenant_than_the_one_that_is_named() {
    let rig = stand_in().await;
    rig.save("file", &"bytes".into()).await;
    let fetch = async |tenant| rig.cli(["receipt", "s3://lab/file", "--out=out", tenant]).await;
    fetch("--tenant=other").await.fails_with("check --tenant");
    assert!(!rig.path("out").exists());
    fetch("--tenant=lab").await.ok();
}
