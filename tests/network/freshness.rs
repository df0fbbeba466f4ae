//! Nothing says that a file is safe unless it is being proved.

use std::fs;

use cheat::Lie;
use rig::{BUCKET, Process, Ran, Rig, Setup, wait_for, wait_for_some};
use serde_json::Value;

use crate::audit::{AUDIT, put, report};
use crate::damage::three_nodes;
use crate::lying_gateway::through;

const PUT: [&str; 3] = ["put", "file", "s3://lab/"];
const STATUS: [&str; 2] = ["status", "--json"];

/// A network that holds `file`, and whose audit of it has passed.
async fn audited(setup: Setup) -> Rig {
    let rig = setup.start().await;
    put(&rig, "file").await;
    wait_for("a clean audit", async || rig.cli(AUDIT).await.succeeded).await;
    rig
}

async fn wait_for_gauge(verifier: &Process, stale: bool) {
    let is_stale = async || verifier.metric("verifier_proofs_stale").await > 0.;
    wait_for("the gauge", async || is_stale().await == stale).await;
}

fn assert_report_fails(rig: &Rig, words: &str) {
    let report = report(rig);
    assert!(report["files"][0]["problem"].to_string().contains(words), "{report}");
    assert!(!fs::read_to_string(rig.path("audit.html")).unwrap().contains("All passed"));
}

#[tokio::test]
async fn with_every_node_gone_every_command_says_that_nothing_is_being_proved() {
    let rig = audited(three_nodes()).await;
    wait_for_gauge(&rig.verifiers()[0], false).await;
    assert_eq!(rig.cli(STATUS).await.json::<Value>()["warnings"], Value::Array(vec![]));
    // Pausing takes them all out at once, so that none is faulted while the others answer.
    rig.nodes().iter().for_each(Process::pause);
    for node in rig.nodes() {
        node.kill().await;
        node.empty_data_dir();
    }

    let warned = async |words| {
        let status: Value = rig.cli(STATUS).await.json();
        status["warnings"].to_string().contains(words).then_some(status)
    };
    // This one is given only while the ledger's proofs still count as fresh.
    wait_for_some("an early warning", async || warned("no node answers").await).await;
    let status = wait_for_some("a warning", async || warned("nothing is being proved").await).await;
    assert!(status["sectors"] != 0 && status["under_replicated"] == status["sectors"], "{status}");
    assert!(status["nodes"].as_array().unwrap().iter().all(|node| node["present"] == false));
    rig.cli(AUDIT).await.fails_with("did not pass");
    assert_report_fails(&rig, "nothing shows that it is kept");
    assert!(report(&rig)["warnings"].to_string().contains("nothing is being proved"));
    rig.cli(PUT).await.fails_with("nothing is being proved");
    rig.cli(["quote", "file", "s3://lab/"]).await.fails_with("nothing is being proved");
    wait_for_gauge(&rig.verifiers()[0], true).await;
}

#[tokio::test]
async fn with_every_node_erased_and_running_status_warns_from_the_first_failed_challenge() {
    let rig = audited(three_nodes()).await;
    rig.wait_until_sealed().await;
    for node in rig.nodes() {
        node.kill().await;
        node.empty_data_dir();
    }
    for node in rig.nodes() {
        node.restart().await;
    }

    wait_for("every sector to fail", async || {
        let status: Value = rig.cli(STATUS).await.json();
        let is_warned = status["warnings"].to_string().contains("replicas are failing")
            || status["warnings"].to_string().contains("nothing is being proved");
        assert!(is_warned || status["under_replicated"] == 0, "{status}");
        let is_back = |node: &Value| node["present"] == true;
        status["nodes"].as_array().unwrap().iter().all(is_back)
            && status["under_replicated"] == status["sectors"]
    })
    .await;
    rig.cli(AUDIT).await.fails_with("did not pass");
}

#[tokio::test]
async fn a_halted_ledger_fails_the_audit_until_proofs_resume() {
    let rig = audited(three_nodes()).await;
    let verifiers = rig.verifiers();
    // The gauge starts out stale, and may not have been updated since the first proofs came.
    wait_for_gauge(&verifiers[0], false).await;
    for verifier in &verifiers[2..] {
        verifier.kill().await;
    }
    rig.gateways()[0].kill().await;
    wait_for_gauge(&verifiers[0], true).await;

    // The two that are left still agree on the last state.
    let (status, audit) = tokio::join!(rig.cli(STATUS), rig.cli(AUDIT));
    assert!(status.json::<Value>()["warnings"].to_string().contains("nothing is being proved"));
    audit.fails_with("did not pass");
    assert_report_fails(&rig, "3 of its replicas have no fresh proof");

    verifiers[1].kill().await;
    let (status, audit, put) = tokio::join!(rig.cli(STATUS), rig.cli(AUDIT), rig.cli(PUT));
    status.fails_with("no evidence that anything is being proved");
    let shown: Value = serde_json::from_str(&status.stdout).unwrap();
    assert!(shown["warnings"][0].is_string());
    audit.fails_with("did not pass");
    assert_report_fails(&rig, "the verifiers do not answer");
    put.fails_with("no evidence that anything is being proved");

    for process in verifiers[1..].iter().chain(&rig.gateways()) {
        process.restart().await;
    }
    wait_for("a clean audit", async || rig.cli(AUDIT).await.succeeded).await;
}

#[tokio::test]
async fn a_ledger_restarted_on_an_old_state_does_not_vouch_for_a_later_file() {
    let rig = three_nodes().start().await;
    rig.save("earlier", &rig::random_bytes(1000)).await;
    let restart_verifiers = async |script: &str| {
        for verifier in rig.verifiers() {
            verifier.kill().await;
        }
        // A witness, or a verifier's own note, would keep the old ledger from answering at all.
        crate::rollbacks::reboot_verifiers(&rig);
        for node in rig.nodes() {
            node.kill().await;
            _ = fs::remove_file(node.data_dir.join("log-mark.json"));
            node.restart().await;
        }
        for verifier in rig.verifiers() {
            Ran::of(rig.command("sh").args(["-ec", script]).arg(&verifier.dir)).await.ok();
        }
        for verifier in rig.verifiers() {
            verifier.restart().await;
        }
        rig.wait_for_windows(0).await;
    };
    restart_verifiers(r#"cp -a "$0" "$0.old""#).await;
    wait_for("an upload", async || {
        fs::write(rig.path("file"), rig::random_bytes(1000)).unwrap();
        rig.cli(PUT).await.succeeded
    })
    .await;

    rig.gateways()[0].kill().await;
    restart_verifiers(r#"rm -r "$0"; mv "$0.old" "$0""#).await;
    rig.cli(AUDIT).await.fails_with("did not pass");
    assert_report_fails(&rig, "restarted on");
}

/// A network in which all three holders of `file` fail their challenges, and that file's receipt.
async fn unproved() -> (Rig, protocol::Receipt) {
    let profile = protocol::Profile { repair_after: 16, ..rig::small_profile() };
    let rig = audited(Setup { profile, ..Setup::default() }).await;
    let first = rig.s3().receipt(BUCKET, "file").await.unwrap();
    cheat::turn(&rig.holders(&first), cheat::Kind::Latecomer).await;
    // A file is also unproven while verifiers that stall excuse every late proof. Nobody has failed then.
    let all_fail = |report: Value| {
        let sectors = report["sectors"].as_object().into_iter().flat_map(|it| it.values());
        let mut keepers = sectors.flat_map(|it| it["keepers"].as_array().unwrap());
        report["files"][0]["condition"] == "unproven" && keepers.all(|it| it["passing"] == false)
    };
    wait_for("all three to fail", async || {
        !rig.cli(AUDIT).await.succeeded && all_fail(report(&rig))
    })
    .await;
    (rig, first)
}

#[tokio::test]
async fn put_gets_new_replicas_for_a_file_that_can_be_read_but_is_not_proved() {
    let (rig, first) = unproved().await;
    let line: Value = rig.cli([&PUT[..], &["--json"]].concat()).await.json();
    assert_eq!(line["skipped"], false);
    let second = rig.s3().receipt(BUCKET, "file").await.unwrap();
    assert!(first.claim.certificates().is_disjoint(&second.claim.certificates()));
}

#[tokio::test]
async fn put_sends_a_file_again_if_its_receipt_names_only_replicas_that_fail() {
    let (rig, first) = unproved().await;
    through(&rig, Lie::DropsUploads, &PUT).await.fails_with("do not count it as saved");
    through(&rig, Lie::DropsOneUpload, &PUT).await.ok();
    let second = rig.s3().receipt(BUCKET, "file").await.unwrap();
    assert!(first.claim.certificates().is_disjoint(&second.claim.certificates()));
}
