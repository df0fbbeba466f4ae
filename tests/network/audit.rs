//! The fixity report says what the ledger says, whatever the gateway does.

use std::fs;

use cheat::{Liar, Lie};
use rig::{BUCKET, Ran, Rig, Setup, binary, random_bytes, stand_in, wait_for};
use serde_json::Value;

use crate::damage::three_nodes;

pub(crate) const AUDIT: [&str; 2] = ["audit", "s3://lab"];

pub(crate) async fn put(rig: &Rig, name: &str) {
    fs::write(rig.path(name), random_bytes(50_000)).unwrap();
    rig.cli(["put", name, "s3://lab/"]).await.ok();
}

pub(crate) fn report(rig: &Rig) -> Value {
    serde_json::from_slice(&fs::read(rig.path("audit.json")).unwrap()).unwrap()
}

#[tokio::test]
async fn an_audit_gives_checksums_keepers_proofs_and_repairs_but_no_key() {
    let rig = Setup::default().start().await;
    put(&rig, "<i>plates").await;
    let receipt = rig.s3().receipt(BUCKET, "<i>plates").await.unwrap();
    rig.wait_for_windows(2).await;
    rig.cli([&AUDIT[..], &["--read"]].concat()).await.ok();
    let (whole, html) = (report(&rig), fs::read_to_string(rig.path("audit.html")).unwrap());
    let file = &whole["files"][0];
    let sha256 = Ran::of(rig.command("sha256sum").arg("<i>plates")).await.ok();
    assert_eq!(file["sha256"], sha256[..64]);
    assert_eq!(file["regions"].as_array().unwrap().len(), 3);
    for operator in file["operators"].as_array().unwrap() {
        let name = operator["name"].as_str().unwrap();
        assert!(name.starts_with("Operator of node") && html.contains(name), "{operator}");
    }
    assert_eq!((&file["repairs"], &file["end_window"]), (&0.into(), &receipt.ends().0.into()));
    assert_eq!(file["last_proven_window"].as_u64().unwrap() + 1, whole["window"].as_u64().unwrap());
    assert!(
        html.contains(&sha256[..64])
            && html.contains("&lt;i&gt;plates")
            && html.contains("All passed")
    );
    let key = hex::encode(receipt.claim.entry.parts()[0].key.0);
    assert!(!html.contains(&key) && !whole.to_string().contains(&key));

    rig.holders(&receipt)[0].kill().await;
    wait_for("the repair to show", async || {
        rig.cli(AUDIT).await.succeeded && report(&rig)["files"][0]["repairs"] == 1
    })
    .await;
    assert_ne!(report(&rig)["files"][0]["operators"], file["operators"]);
}

#[tokio::test]
async fn an_audit_fails_while_a_replica_is_lost_and_its_last_proof_grows_old() {
    let rig = three_nodes().start().await;
    put(&rig, "file").await;
    rig.wait_for_windows(2).await;
    rig.nodes()[0].kill().await;
    let killed_in = rig.status().await.window;
    rig.wait_for_windows(3).await;
    rig.cli(AUDIT).await.fails_with("did not pass");
    assert!(
        report(&rig)["files"][0]["problem"]
            .as_str()
            .unwrap()
            .starts_with("1 of its replicas failed")
    );
    assert!(
        report(&rig)["files"][0]["last_proven_window"].as_u64().unwrap() <= u64::from(killed_in.0)
    );
}

#[tokio::test]
async fn an_audit_takes_neither_a_receipt_nor_a_listing_on_the_gateways_word() {
    let rig = stand_in().await;
    put(&rig, "file").await;
    put(&rig, "other").await;
    for lie in [Lie::Nothing, Lie::InventsNodes, Lie::Swaps("other"), Lie::Renames("other")] {
        let (liar, mut audit) = (Liar::start(&rig, lie).await, rig.command(binary()));
        let audited = Ran::of(audit.env("AWS_ENDPOINT_URL", liar.endpoint()).args(AUDIT)).await;
        assert_eq!(audited.succeeded, lie == Lie::Nothing, "{lie:?}");
        assert_eq!(report(&rig)["files"][0]["problem"].is_null(), lie == Lie::Nothing, "{lie:?}");
    }
    rig.s3().delete(BUCKET, "file").await.unwrap();
    rig.cli(AUDIT).await.fails_with("did not pass");
    let file = &report(&rig)["files"][0];
    assert_eq!((&file["url"], &file["listed"]), (&"s3://lab/file".into(), &false.into()));
}

#[tokio::test]
async fn an_audit_objects_to_a_newer_version_only_if_it_has_other_bytes() {
    let rig = stand_in().await;
    put(&rig, "file").await;
    rig.cli(["renew", "s3://lab/file"]).await.ok();
    rig.cli(AUDIT).await.ok();
    rig.save("file", &random_bytes(50_000)).await;
    rig.cli(AUDIT).await.fails_with("did not pass");
    let problem = report(&rig)["files"][0]["problem"].to_string();
    assert!(problem.contains("other bytes than your receipt"), "{problem}");
    rig.cli(["get", "s3://lab/file", "file"]).await.fails_with("other bytes");
    let fetched = rig.cli(["get", "s3://lab/file", "copy"]).await;
    assert!(fetched.succeeded && fetched.stderr.contains("other bytes"), "{fetched:?}");
    rig.cli(AUDIT).await.fails_with("did not pass");
    rig.cli(["get", "s3://lab/file", "file", "--accept-changes"]).await.ok();
    rig.cli(AUDIT).await.ok();
}

#[tokio::test]
async fn an_audit_says_when_each_file_ends_and_whether_it_will_be_renewed() {
    let rig = three_nodes().start().await;
    put(&rig, "file").await;
    for (switch, words) in [("on", "Renewed from the lab"), ("off", "Will not be renewed")] {
        rig.cli(["renewal", "s3://lab", switch]).await.ok();
        rig.cli(AUDIT).await.ok();
        let file = &report(&rig)["files"][0];
        assert_eq!(file["renewal"], switch);
        let paid: jiff::Timestamp = file["paid_until"].as_str().unwrap().parse().unwrap();
        let paid = paid.strftime("Paid until %-d %B %Y").to_string();
        let html = fs::read_to_string(rig.path("audit.html")).unwrap();
        assert!(html.contains(words) && html.contains(&paid), "{html}");
    }
}

/// A loss shows only at a replica's next challenge, which can be almost two windows after its last.
#[tokio::test]
async fn audit_and_status_date_their_good_news_by_the_oldest_challenge_that_it_rests_on() {
    let rig = three_nodes().start().await;
    put(&rig, "file").await;
    let swept_since_s = async || {
        let nodes = rig.status().await.nodes;
        nodes.iter().map(|node| node.evidence.swept_since.0 as i64 / 1000).min().unwrap()
    };
    let before = swept_since_s().await;
    let said = [rig.cli(AUDIT).await.ok(), rig.cli(["status"]).await.ok()];
    let (after, page) =
        (swept_since_s().await, fs::read_to_string(rig.path("audit.html")).unwrap());
    for words in said.into_iter().chain([page]) {
        let (_, time) = words.split_once("proved at ").unwrap_or_else(|| panic!("{words}"));
        let time: jiff::Timestamp = format!("{}Z", &time[..19]).parse().unwrap();
        assert!((before..=after).contains(&time.as_second()), "{words}");
    }
    assert!(report(&rig)["proved_since"].is_string());
}
