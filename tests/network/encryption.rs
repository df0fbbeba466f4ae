//! Files under a lab's own key (SSE-C). The rules of its requests are in `tests/boto/encryption.py`.

use std::fs;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::TryStreamExt;
use rig::{BUCKET, Setup, random_bytes, stand_in};

use crate::clients::for_large_files;
use crate::damage::three_nodes;
use crate::endings::lose_the_catalogue;
use crate::interceptor::{Verdict, intercepted};
use crate::s3::boto;
use crate::secrets::{files, spellings};

#[tokio::test]
async fn encryption_behaves_as_in_s3_on_sqlite() {
    boto(&Setup { read_cache_mib: 16, ..for_large_files() }.start().await, "encryption").await;
}

#[tokio::test]
async fn encryption_behaves_as_in_s3_on_postgres() {
    boto(&Setup { postgres: true, ..for_large_files() }.start().await, "encryption").await;
}

#[tokio::test]
async fn nothing_but_the_lab_s_key_opens_a_file_and_that_needs_no_gateway() {
    let rig = Setup { log_filter: Some("trace"), ..three_nodes() }.start().await;
    let (s3, [key, other], bytes) = (rig.s3(), [32, 32].map(random_bytes), random_bytes(100_000));
    let lab = tempfile::tempdir().unwrap();
    let path = |name| lab.path().join(name).display().to_string();
    for (name, bytes) in [("key", &key), ("other", &other), ("in", &bytes)] {
        fs::write(path(name), bytes).unwrap();
    }
    let copy = async |from: &str, to: &str| {
        let key = format!("--sse-c-key=fileb://{}", path("key"));
        rig.aws(["s3", "cp", from, to, "--sse-c=AES256", &key]).await.ok();
    };
    let (url, is_ours) = ("s3://lab/file", |name| fs::read(path(name)).unwrap() == bytes);
    s3.ensure_bucket(BUCKET).await.unwrap();
    let put = format!(
        "s3api put-object --bucket=lab --key=file --body={} --checksum-algorithm=SHA256 \
         --sse-customer-algorithm=AES256 --sse-customer-key=fileb://{}",
        path("in"),
        path("key")
    );
    let saved: serde_json::Value = rig.aws(put.split(' ')).await.json();
    lose_the_catalogue(&rig).await;
    copy(url, &path("by-s3")).await;
    rig.cli(["get", url, &path("by-name"), "--sse-c-key-file", &path("key")]).await.ok();
    rig.cli(["receipt", url, "--out=receipt"]).await.ok();
    let claim = s3.receipt(BUCKET, "file").await.unwrap().claim;
    rig.gateways()[0].kill().await;

    let get = async |more: &[&str]| {
        rig.cli(["get", "receipt", &path("by-receipt")].iter().chain(more)).await
    };
    get(&[]).await.fails_with("--sse-c-key-file");
    get(&["--sse-c-key-file", &path("other")]).await.fails_with("another SSE-C key");
    get(&["--sse-c-key-file", &path("in")]).await.fails_with("32 bytes");
    assert!(!fs::exists(path("by-receipt")).unwrap());
    get(&["--sse-c-key-file", &path("key")]).await.ok();
    assert!(["by-s3", "by-name", "by-receipt"].into_iter().all(is_ours));
    let verify = async |data| {
        rig.cli(["verify", "receipt", "--data", &path(data), "--sse-c-key-file", &path("key")])
            .await
    };
    verify("in").await.ok();
    verify("other").await.fails_with("other bytes");

    // This is all that a receipt, the catalogue or the gateway's key can open.
    let reader = client::Reader::new(rig.network());
    let opened: Vec<_> = reader.read(&claim, 0..100_000).try_collect().await.unwrap();
    fs::write(rig.path("opened"), opened.concat()).unwrap();
    fs::write(rig.path("claim"), codec::encode(&claim)).unwrap();
    rig.stop().await;
    let sha256 = BASE64_STANDARD.decode(saved["ChecksumSHA256"].as_str().unwrap()).unwrap();
    let secrets = [&key[..], &bytes, &sha256, blake3::hash(&bytes).as_bytes()].map(spellings);
    for file in files(&rig) {
        let text = fs::read(&file).unwrap();
        let has = |spelling: &Vec<u8>| memchr::memmem::find(&text, spelling).is_some();
        assert_eq!(secrets.iter().position(|it| it.iter().any(has)), None, "{}", file.display());
    }
}

#[tokio::test]
async fn put_adds_no_keyless_copy_when_it_cannot_get_the_receipt_or_trust_the_listing() {
    let (rig, url) = (stand_in().await, "s3://lab/file");
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    fs::write(rig.path("key"), random_bytes(32)).unwrap();
    fs::write(rig.path("file"), random_bytes(1000)).unwrap();
    rig.aws(["s3", "cp", "file", url, "--sse-c=AES256", "--sse-c-key=fileb://key"]).await.ok();
    let version =
        async || rig.s3().receipt(BUCKET, "file").await.unwrap().claim.entry.label.version;
    let encrypted = version().await;
    for (request, verdict, why) in [
        ("receipt", Verdict::Answer(500, "InternalError"), "cannot tell if"),
        ("list-type", Verdict::MarkReadOnly, "is saved with SSE-C"),
    ] {
        let judge = |line: &str| if line.contains(request) { verdict } else { Verdict::Carry };
        let put = intercepted(&rig, &["put", "file", url], judge).await;
        assert_eq!(version().await, encrypted, "a keyless copy was added");
        put.fails_with(why);
    }
}
