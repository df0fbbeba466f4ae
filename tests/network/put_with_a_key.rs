//! `put --sse-c-key-file` saves in S3's SSE-C format, with every check of a plain `put`.

use std::cell::Cell;
use std::fs;

use rig::{BUCKET, Rig, random_bytes, stand_in};
use serde_json::Value;

use crate::interceptor::{Verdict, intercepted};
use crate::nightly_jobs::assert_names;

const KEY: &str = "--sse-c-key-file=key";
const PUT: [&str; 4] = ["put", "file", "s3://lab/", KEY];

async fn with_a_file(size_bytes: usize) -> Rig {
    let rig = stand_in().await;
    for (name, size_bytes) in [("key", 32), ("other-key", 32), ("file", size_bytes)] {
        fs::write(rig.path(name), random_bytes(size_bytes)).unwrap();
    }
    rig
}

/// The AWS CLI and `get` both read it with the key, and neither reads it without.
async fn assert_only_the_key_opens_it(rig: &Rig) {
    assert!(rig.read("file").await.is_err(), "the file opens with no key");
    rig.cli(["get", "s3://lab/file", "none"]).await.fails_with("--sse-c-key-file");
    let aws = "s3 cp s3://lab/file by-aws --sse-c=AES256 --sse-c-key=fileb://key";
    rig.aws(aws.split(' ')).await.ok();
    rig.cli(["get", "s3://lab/file", "by-get", KEY]).await.ok();
    for copy in ["by-aws", "by-get"] {
        assert!(fs::read(rig.path(copy)).unwrap() == fs::read(rig.path("file")).unwrap(), "{copy}");
    }
}

async fn is_skipped(rig: &Rig, more: &[&str]) -> bool {
    rig.cli([&PUT, more, &["--json"]].concat()).await.json::<Value>()["skipped"] == true
}

#[tokio::test]
async fn a_file_is_saved_once_and_again_when_it_changes() {
    let rig = with_a_file(0).await;
    for size_bytes in [0, 10, 10, 500_000] {
        fs::write(rig.path("file"), random_bytes(size_bytes)).unwrap();
        assert!(!is_skipped(&rig, &["--dry-run"]).await && !is_skipped(&rig, &[]).await);
        assert!(is_skipped(&rig, &["--dry-run"]).await && is_skipped(&rig, &[]).await);
        assert_only_the_key_opens_it(&rig).await;
    }
    assert!(is_skipped(&rig, &["--wait-sealed"]).await);
    rig.cli(["audit", "s3://lab"]).await.ok();
}

#[tokio::test]
async fn a_file_in_parts_is_taken_up_only_under_the_same_key() {
    let rig = with_a_file((64 << 20) + 1).await;
    let first_parts = Cell::new(0);
    let judge = |verdict| {
        let first_parts = &first_parts;
        move |line: &str| {
            first_parts.update(|it| it + u32::from(line.contains("partNumber=1&")));
            if line.contains("partNumber=2&") { verdict } else { Verdict::Carry }
        }
    };
    for put in [&PUT[..3], &PUT] {
        let ran = intercepted(&rig, put, judge(Verdict::Answer(403, "AccessDenied"))).await;
        ran.fails_with("AccessDenied");
    }
    assert_eq!(first_parts.get(), 2);
    intercepted(&rig, &PUT, judge(Verdict::Carry)).await.ok();
    assert_eq!(first_parts.get(), 2);
    assert_only_the_key_opens_it(&rig).await;
}

#[tokio::test]
async fn the_same_bytes_with_no_key_or_another_do_not_count_as_saved() {
    let rig = with_a_file(1000).await;
    rig.cli(&PUT[..3]).await.ok();
    let ran = rig.cli(PUT).await;
    assert!(ran.stderr.contains("a version that needs no key"), "{ran:?}");
    ran.ok();
    assert_only_the_key_opens_it(&rig).await;
    for more in [&[][..], &["--dry-run"]] {
        let put = [&PUT[..3], &["--sse-c-key-file=other-key"], more].concat();
        rig.cli(put).await.fails_with("another SSE-C key");
    }
}

#[tokio::test]
async fn a_gateway_that_saves_the_file_without_the_key_is_found_out() {
    let rig = with_a_file(1000).await;
    rig.save("file", &fs::read(rig.path("file")).unwrap().into()).await;
    let drop_upload = |line: &str| match line.starts_with("PUT /lab/file") {
        true => Verdict::Serve(""),
        false => Verdict::Carry,
    };
    assert_names(&intercepted(&rig, &PUT, drop_upload).await, "opens without your key");
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), ["file"]);
}
