//! What a lab can show to a funder: evidence that checks offline, and opens nothing.

use std::fs;

use client::{Network, ReadError, Reader, Span};
use protocol::calls::node::NodeError;
use protocol::{Description, Place, Receipt, SecretKey};
use rig::{BUCKET, Ran, Rig, random_bytes, stand_in};
use serde_json::{Value, json};

use crate::audit::{AUDIT, put, report};
use crate::damage::three_nodes;
use crate::receipts::{changes, is_rejected, verify};

fn assert_has_no_secret_of(shown: &Value, receipt: &Receipt) {
    let claim = &receipt.claim;
    let keys = claim.parts().map(|part| part.key).chain([claim.record.key]).map(|key| json!(key));
    for secret in keys.chain(claim.pieces.iter().map(|piece| json!(piece.grant))) {
        assert!(!shown.to_string().contains(secret.as_str().unwrap()));
    }
}

/// Asks the nodes for a file's first chunk, with only what a keyless receipt says.
async fn read_as_a_stranger(rig: &Rig, keyless: &Value) -> Result<(), ReadError> {
    let proof = &keyless["files"][0]["proof"];
    let piece = &proof["description"]["content"][0]["pieces"][0];
    let place: Place = serde_json::from_value(proof["places"][0].clone()).unwrap();
    let hash = if piece["batch"].is_null() { &proof["commitment"] } else { piece }["batch"].clone();
    let hash = serde_json::from_value(hash).unwrap();
    let first = piece["first_chunk"].as_u64().unwrap() as u32;
    let batch = place.batch(hash, rig.profile().segment_bytes());
    let span = Span { sector: place.sector, index: place.index, batch, chunks: first..first + 1 };
    let stranger = Network::new(rig.network().genesis().clone(), &SecretKey::generate());
    Reader::new(stranger).chunks(&span).await.map(drop)
}

async fn sha256_of(rig: &Rig, file: &str) -> String {
    Ran::of(rig.command("sha256sum").arg(file)).await.ok()[..64].to_owned()
}

async fn keyless_receipt(rig: &Rig, url: &str) -> Value {
    rig.cli(["receipt", url, "--keyless", "--out=keyless"]).await.ok();
    serde_json::from_slice(&fs::read(rig.path("keyless")).unwrap()).unwrap()
}

#[tokio::test]
async fn a_keyless_receipt_proves_offline_which_file_was_saved_and_neither_reads_nor_decrypts_its_file()
 {
    let rig = three_nodes().start().await;
    let bytes = random_bytes(50_000);
    rig.save("file", &bytes).await;
    rig.wait_until_sealed().await;
    let receipt = rig.s3().receipt(BUCKET, "file").await.unwrap();
    let keyless = keyless_receipt(&rig, "s3://lab/file").await;

    assert_has_no_secret_of(&keyless, &receipt);
    rig.cli(["get", "keyless", "out"]).await.fails_with("not a receipt");
    let refusal = read_as_a_stranger(&rig, &keyless).await.unwrap_err().to_string();
    assert!(refusal.contains(&NodeError::Unauthorised.to_string()), "{refusal}");
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);

    fs::write(rig.path("whole"), json!(receipt).to_string()).unwrap();
    for file in ["whole", "keyless"] {
        let words = rig.cli(["verify", file]).await.ok();
        assert!(words.contains("paid until 20") && !words.contains("until window"), "{words}");
    }

    rig.stop().await;
    assert!(rig.cli(["verify", "whole"]).await.ok().contains("paid until window"));
    let verdict: Value = verify(&rig, &keyless, None).await.json();
    assert_eq!(verdict["files"][0]["ends"], receipt.ends().0);
    assert!(verdict["limits"].as_str().unwrap().contains("the word of the gateway"));

    assert!(verify(&rig, &keyless, Some(&bytes)).await.succeeded);
    let sha256 = sha256_of(&rig, "data").await;
    assert_eq!(verdict["files"][0]["sha256"], sha256);
    let words = rig.cli(["verify", "keyless", "--sha256", &sha256]).await.ok();
    assert!(words.contains("s3://lab/file") && words.contains(&sha256), "{words}");
    let other = "0".repeat(64);
    rig.cli(["verify", "keyless", "--sha256", &other]).await.fails_with("with that SHA-256");
    for data in [&random_bytes(bytes.len()), &bytes[1..]] {
        assert!(is_rejected(&verify(&rig, &keyless, Some(data)).await));
    }

    for (place, changed) in changes(&keyless) {
        // Dates are its maker's word, and a report has more fields in these two objects.
        let is_free = ["", "/files/0"].contains(&&*place) || place.starts_with("/files/0/end_");
        assert!(is_free || is_rejected(&verify(&rig, &changed, None).await), "{place}");
    }
    // A forger changes what is stated and what is described alike.
    for (stated, described, false_one) in [("url", "key", "other"), ("sha256", "sha256", &other)] {
        let mut forged = keyless.clone();
        let prefix = if stated == "url" { "s3://lab/" } else { "" };
        forged["files"][0][stated] = format!("{prefix}{false_one}").into();
        forged["files"][0]["proof"]["description"][described] = false_one.into();
        verify(&rig, &forged, None).await.fails_with("not the description that was saved");
    }

    // Nodes hold the commitment, and even the whole description is no use for testing a guess.
    let description = keyless["files"][0]["proof"]["description"].clone();
    let unsalted = serde_json::from_value::<Description>(description).unwrap().hash();
    assert!(!hex::encode(receipt.claim.encrypted_record()).contains(&unsalted.to_string()));
}

#[tokio::test]
async fn a_report_is_checked_with_the_networks_key_alone_and_certifies_a_renewal() {
    let rig = three_nodes().start().await;
    put(&rig, "file").await;
    fs::write(rig.path("empty"), "").unwrap();
    rig.cli(["put", "empty", "s3://lab/"]).await.ok();
    rig.wait_until_sealed().await;
    let receipt = rig.s3().receipt(BUCKET, "file").await.unwrap();
    let until = receipt.ends().after(10);
    rig.cli(["treasury", "issue", &rig.network().key().public().to_string(), "1000000"]).await.ok();
    rig.cli(["renew", "s3://lab/", &format!("--until={until}")]).await.ok();
    rig.wait_for_windows(2).await;
    rig.cli(AUDIT).await.ok();
    let (report, html) = (report(&rig), fs::read_to_string(rig.path("audit.html")).unwrap());
    assert_has_no_secret_of(&report, &receipt);
    let proven = report["files"][1]["last_proven_date"].as_str().unwrap();
    let proven = proven.parse::<jiff::Timestamp>().unwrap().strftime("proved on %-d %B %Y, at %R");
    assert!(html.contains(&proven.to_string()), "{html}");
    rig.stop().await;

    let checked =
        async |report: &Value| verify(&rig, report, None).await.json::<Value>()["files"].take();
    let files = checked(&report).await;
    assert_eq!([&files[0]["ends"], &files[1]["ends"]], [&json!(until); 2]);
    assert_eq!(files[1]["overstates_term"], false);

    let mut boast = report.clone();
    boast["files"][1]["end_window"] = json!(until.after(1));
    assert_eq!(checked(&boast).await[1]["overstates_term"], true);
    let sector = report["files"][1]["sectors"][0].to_string();
    boast["certificates"][sector][0]["statement"]["ends"] = json!(until.after(1));
    assert!(is_rejected(&verify(&rig, &boast, None).await));
    boast["certificates"] = json!({});
    assert!(is_rejected(&verify(&rig, &boast, None).await));
}

#[tokio::test]
async fn a_file_sent_in_parts_is_read_once_for_its_sha256_and_again_if_it_changes() {
    let rig = stand_in().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let audited = async |options: &[&str]| {
        rig.cli(AUDIT.iter().chain(options)).await.ok();
        report(&rig)["files"][0].take()
    };
    let sha256 = async || sha256_of(&rig, "file").await;
    // The AWS CLI sends parts of 8 MiB.
    let upload = async |size_bytes| {
        fs::write(rig.path("file"), random_bytes(size_bytes)).unwrap();
        rig.aws(["s3", "cp", "file", "s3://lab/file"]).await.ok();
    };

    upload((8 << 20) + 1).await;
    let unread = audited(&["--quick"]).await;
    assert!(unread["sha256"].is_null() && unread["blake3"].as_array().unwrap().len() == 2);
    let read = audited(&[]).await;
    assert!(read["sha256"] == sha256().await && read["was_read"] == true, "{read}");
    for options in [&[][..], &["--quick"]] {
        let again = audited(options).await;
        assert!(again["sha256"] == read["sha256"] && again["was_read"] == false, "{again}");
        assert_eq!(again["sha256_computed"], read["sha256_computed"]);
    }
    assert_eq!(audited(&["--read"]).await["was_read"], true);

    // Its certificate covers the checksums of its parts, and the SHA-256 is only stated.
    let (mut keyless, bytes) =
        (keyless_receipt(&rig, "s3://lab/file").await, fs::read(rig.path("file")).unwrap());
    assert!(rig.cli(["verify", "keyless"]).await.ok().contains("is only stated"));
    rig.cli(["verify", "keyless", "--sha256", &sha256().await]).await.fails_with("--data checks");
    assert!(verify(&rig, &keyless, Some(&bytes)).await.succeeded);
    keyless["files"][0]["sha256"] = "0".repeat(64).into();
    assert!(is_rejected(&verify(&rig, &keyless, Some(&bytes)).await));

    upload((8 << 20) + 1).await;
    assert!(audited(&["--quick"]).await["sha256"].is_null());
    assert_eq!(audited(&[]).await["sha256"], sha256().await);

    // What was sent whole needs no read, and neither does a copy of it.
    upload(1000).await;
    rig.aws(["s3", "cp", "s3://lab/file", "s3://lab/copy"]).await.ok();
    let copy = audited(&[]).await;
    assert!(copy["sha256"] == sha256().await && copy["was_read"] == false, "{copy}");
    assert!(copy["url"] == "s3://lab/copy" && copy["checksums_checked"] == false, "{copy}");
}
