//! A lab's commands at awkward moments, and with awkward names.

use std::cell::Cell;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Stdio;

use rig::{BUCKET, Ran, binary, random_bytes, stand_in};
use tokio::io::AsyncWriteExt;

use crate::interceptor::{Verdict, intercepted};

#[tokio::test]
async fn put_does_not_replace_a_file_that_got_sse_c_since_its_listing() {
    let (rig, url) = (stand_in().await, "s3://lab/file");
    rig.save("other", &random_bytes(1)).await;
    fs::write(rig.path("key"), random_bytes(32)).unwrap();
    fs::write(rig.path("file"), "secret").unwrap();
    let encrypt_after_listing = |line: &str| {
        if line.starts_with("HEAD /lab") {
            let mut aws = rig.command("aws").into_std();
            aws.args(["s3", "cp", "file", url, "--sse-c=AES256", "--sse-c-key=fileb://key"]);
            assert!(aws.status().unwrap().success());
        }
        Verdict::Carry
    };
    let put = intercepted(&rig, &["put", "file", url], encrypt_after_listing).await;
    assert!(rig.read("file").await.is_err(), "the file opens with no key");
    put.fails_with("is saved with SSE-C");

    fs::create_dir(rig.path("in")).unwrap();
    ["in/file", "in/new"].iter().for_each(|name| fs::write(rig.path(name), "bytes").unwrap());
    let dry_run = rig.cli(["put", "--dry-run", "in", "s3://lab"]).await;
    assert!(dry_run.stdout.contains("would save s3://lab/new"), "one file stopped the dry run");
    dry_run.fails_with("is saved with SSE-C");
}

#[tokio::test]
async fn put_outlasts_a_gateway_that_is_away_for_its_first_listing() {
    let rig = stand_in().await;
    fs::write(rig.path("file"), "bytes").unwrap();
    let is_away = Cell::new(true);
    let judge = |line: &str| match line.contains("list-type") && is_away.take() {
        true => Verdict::HangUp,
        false => Verdict::Carry,
    };
    intercepted(&rig, &["put", "file", "s3://lab/"], judge).await.ok();
}

#[tokio::test]
async fn put_outlasts_a_gateway_that_is_away_when_it_begins() {
    let rig = stand_in().await;
    fs::write(rig.path("file"), "bytes").unwrap();
    let requests = Cell::new(0);
    let judge = |_: &str| match requests.replace(requests.get() + 1) {
        ..3 => Verdict::HangUp,
        _ => Verdict::Carry,
    };
    intercepted(&rig, &["put", "file", "s3://lab/"], judge).await.ok();
    assert_eq!(rig.read("file").await.unwrap(), "bytes");
}

#[tokio::test]
async fn a_key_with_a_dot_between_slashes_has_a_receipt() {
    let rig = stand_in().await;
    rig.save("other", &random_bytes(1)).await;
    let keys = ["run/./frame", "./é +%2F", "run/../other", ".."];
    for key in keys {
        fs::write(rig.path("body"), key).unwrap();
        rig.aws(["s3api", "put-object", "--bucket", BUCKET, "--body=body", "--key", key])
            .await
            .ok();
    }
    rig.cli(["receipts", "s3://lab"]).await.ok();
    rig.cli(["renew", "s3://lab"]).await.ok();
    for key in keys {
        let url = &format!("s3://lab/{key}");
        rig.cli(["get", url, "out"]).await.ok();
        assert_eq!(fs::read_to_string(rig.path("out")).unwrap(), key);
        rig.cli(["rm", url]).await.ok();
    }
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), ["other"]);
}

#[tokio::test]
async fn a_put_of_standard_input_that_is_killed_leaves_no_copy() {
    let rig = stand_in().await;
    fs::create_dir(rig.path("scratch")).unwrap();
    let mut put = rig.command(binary());
    put.env("TMPDIR", rig.path("scratch")).args(["put", "-", "s3://lab/file"]);
    let mut put = put.stdin(Stdio::piped()).spawn().unwrap();
    // This is more than a pipe holds, so most of it has been copied.
    put.stdin.as_mut().unwrap().write_all(&random_bytes(4 << 20)).await.unwrap();
    put.kill().await.unwrap();
    assert_eq!(fs::read_dir(rig.path("scratch")).unwrap().count(), 0);
}

#[tokio::test]
async fn standard_input_comes_back_as_a_private_file() {
    let rig = stand_in().await;
    let mut put = rig.command("sh");
    put.args(["-c", r#"umask 022; echo dump | "$0" put - s3://lab/file"#]).arg(binary());
    Ran::of(&mut put).await.ok();
    rig.cli(["get", "s3://lab/file", "out"]).await.ok();
    assert_eq!(rig.path("out").metadata().unwrap().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn a_sparse_file_comes_back_with_its_holes() {
    let rig = stand_in().await;
    let image = fs::File::create(rig.path("image")).unwrap();
    image.write_all_at(b"middle", 2 << 20).and_then(|()| image.set_len(4 << 20)).unwrap();
    rig.cli(["put", "image", "s3://lab/"]).await.ok();
    rig.cli(["get", "s3://lab/image", "copy"]).await.ok();
    assert!(fs::read(rig.path("copy")).unwrap() == fs::read(rig.path("image")).unwrap());
    assert!(rig.path("copy").metadata().unwrap().blocks() * 512 < 1 << 20, "the holes were filled");
}

/// Each request for a seal completes a segment, which is paid for whole.
#[tokio::test]
async fn wait_sealed_sends_every_file_before_it_asks_for_any_seal() {
    let rig = stand_in().await;
    fs::create_dir(rig.path("in")).unwrap();
    (0..60).for_each(|number| fs::write(rig.path(format!("in/{number}")), "bytes").unwrap());
    // The command inherits this, and so cannot begin all its files at once.
    let limit = [format!("--pid={}", std::process::id()), "--nofile=256".into()];
    Ran::of(rig.command("prlimit").args(limit)).await.ok();
    let seals = Cell::new(0);
    let judge = |line: &str| {
        assert!(!line.starts_with("PUT") || seals.get() == 0, "a file was sent after a seal");
        seals.update(|seals| seals + usize::from(line.contains("receipt=sealed")));
        Verdict::Carry
    };
    let put = intercepted(&rig, &["put", "in", "s3://lab/", "--wait-sealed"], judge).await.ok();
    assert!(seals.get() > 0 && put.lines().count() == 60, "{put}");
}
