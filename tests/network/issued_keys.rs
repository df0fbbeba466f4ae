//! The keys that a lab issues by itself.

use client::s3::{Credentials, S3};
use gateway::{KeyInfo, Tenants};
use rig::{BUCKET, Ran, Rig, Setup, binary, random_bytes, stand_in, wait_for, wait_for_some};
use serde_json::Value;

use crate::clients::{assert_same, write_folder};
use crate::s3::{assert_refused, boto, config};

async fn issue(rig: &Rig, limits: &[&str]) -> Credentials {
    let key: Value = rig.cli([&["access-key", "issue", "--json"], limits].concat()).await.json();
    let [id, secret] = ["access_key_id", "secret_access_key"].map(|it| key[it].as_str().unwrap());
    Credentials::new(id, secret)
}

#[tokio::test]
async fn an_issued_key_does_nothing_beyond_its_limits() {
    boto(&stand_in().await, "issued_keys").await;
}

#[tokio::test]
async fn a_key_for_a_folder_is_enough_for_our_commands_the_aws_cli_and_rclone() {
    let rig = stand_in().await;
    write_folder(&rig);
    let key = issue(&rig, &["s3://survey/run", "--read-write", "--for=1d"]).await;
    let script = r#"
        "$0" put in s3://survey/run
        "$0" ls s3://survey/run | grep deep/
        "$0" get s3://survey/run ours
        aws s3 sync s3://survey/run aws
        remote=":s3,provider=Other,env_auth,endpoint='$AWS_ENDPOINT_URL':survey/run"
        env -u AWS_CA_BUNDLE rclone --config /dev/null copy "$remote" rclone
        aws s3 sync in s3://survey/run/again
        "$0" receipts s3://survey/run | grep -c collected | grep -x 5
        "$0" rm -r s3://survey/run"#;
    let mut guest = rig.command("bash");
    guest.env("AWS_ACCESS_KEY_ID", key.key()).env("AWS_SECRET_ACCESS_KEY", key.secret());
    Ran::of(guest.args(["-exo", "pipefail", "-c", script]).arg(binary())).await.ok();
    for copy in ["ours", "aws", "rclone"] {
        assert_same(&rig, "in", copy).await;
    }
    assert_eq!(rig.s3().list("survey", "").await.unwrap(), [""; 0]);
}

async fn a_key_begins_and_ends_at_every_gateway_at_once(postgres: bool) {
    let rig = Setup { gateways: 2, postgres, ..Setup::default() }.start().await;
    rig.save("shared/file", &random_bytes(10)).await;
    let read = async |gateway, key: &Credentials| {
        S3::new(&rig.s3_endpoint(gateway), key.clone()).unwrap().get(BUCKET, "shared/file").await
    };
    let revoked = issue(&rig, &["s3://lab/shared", "--for=1d"]).await;
    let dated = issue(&rig, &["s3://lab/shared", "--until=2999-01-01"]).await;
    for (gateway, key) in [(1, &revoked), (0, &revoked), (1, &dated), (0, &dated)] {
        read(gateway, key).await.unwrap();
    }
    rig.cli(["access-key", "revoke", revoked.key()]).await.ok();
    for gateway in [1, 0] {
        assert_refused(read(gateway, &revoked).await, (403, "InvalidAccessKeyId"));
    }

    // Its date is brought near only now, so that the reads above did not race with it.
    let file = config(&rig).tenants_file;
    let soon = (jiff::Timestamp::now() + jiff::SignedDuration::from_secs(2)).to_string();
    let text = std::fs::read_to_string(&file).unwrap().replace("2999-01-01T23:59:59Z", &soon);
    daemon::write_atomically(&file, text.as_bytes()).unwrap();
    let scope = Tenants::read(&file).unwrap().scope_of(dated.key()).unwrap().clone();
    _ = read(0, &dated).await;
    wait_for("the key's date", async || scope.has_expired()).await;
    for gateway in [1, 0] {
        assert_refused(read(gateway, &dated).await, (403, "AccessDenied"));
    }
    let keys: Vec<KeyInfo> = rig.cli(["access-key", "list", "--json"]).await.json_lines();
    assert_eq!(Vec::from_iter(keys.iter().map(|key| key.expired)), [false, true]);

    let mistyped = text.replace(r#"tenant = "lab""#, r#"tenant = "Lab""#);
    daemon::write_atomically(&file, mistyped.as_bytes()).unwrap();
    rig.cli(["gateway", "tenant", "list"]).await.fails_with(r#"for "Lab", which is not a tenant"#);
}

#[tokio::test]
async fn a_key_begins_and_ends_at_every_gateway_at_once_in_sqlite() {
    a_key_begins_and_ends_at_every_gateway_at_once(false).await;
}

#[tokio::test]
async fn a_key_begins_and_ends_at_every_gateway_at_once_in_postgres() {
    a_key_begins_and_ends_at_every_gateway_at_once(true).await;
}

#[tokio::test]
async fn a_lab_can_revoke_a_key_in_read_only_mode() {
    let rig = crate::damage::three_nodes().start().await;
    rig.save("file", &random_bytes(1)).await;
    let key = issue(&rig, &["s3://lab", "--for=1d"]).await;
    let guest = S3::new(&rig.s3_endpoint(0), key.clone()).unwrap();
    rig.gateways()[0].reconfigure(|it: &mut gateway::Config| it.read_only = true).await;
    wait_for("a read", async || guest.receipt("lab", "file").await.is_ok()).await;
    rig.cli(["access-key", "revoke", key.key()]).await.ok();
    assert_refused(guest.receipt("lab", "file").await, (403, "InvalidAccessKeyId"));
}

#[tokio::test]
async fn a_key_stays_revoked_when_the_tenants_file_is_restored_from_a_backup() {
    let rig = crate::damage::three_nodes().start().await;
    rig.save("file", &random_bytes(1)).await;
    let (key, file) = (issue(&rig, &["s3://lab", "--for=1d"]).await, config(&rig).tenants_file);
    let guest = S3::new(&rig.s3_endpoint(0), key.clone()).unwrap();
    let backup = std::fs::read(&file).unwrap();
    rig.cli(["access-key", "revoke", key.key()]).await.ok();
    assert_refused(guest.list(BUCKET, "").await, (403, "InvalidAccessKeyId"));
    rig.gateways()[0].kill().await;
    std::fs::write(file, backup).unwrap();
    rig.gateways()[0].restart().await;
    let answer = async || match guest.list(BUCKET, "").await {
        Ok(_) => Some(true),
        Err(error) => error.to_string().contains("no such access key").then_some(false),
    };
    assert!(!wait_for_some("an answer", answer).await, "a revoked key works again");
}

#[tokio::test]
async fn a_gateway_that_starts_on_an_old_copy_of_the_tenants_folder_refuses_a_revoked_key() {
    let rig = crate::damage::three_nodes().start().await;
    let (gateway, copy) = (&rig.gateways()[0], rig.path("tenants.toml"));
    rig.save("file", &random_bytes(1)).await;
    let key = issue(&rig, &["s3://lab", "--for=1d"]).await;
    let guest = S3::new(&rig.s3_endpoint(0), key.clone()).unwrap();
    std::fs::copy(config(&rig).tenants_file, &copy).unwrap();
    rig.cli(["access-key", "revoke", key.key()]).await.ok();
    let passes = async || gateway.metric(r#"job_runs_total{job="revocations",outcome="ok"}"#).await;
    let before = passes().await;
    wait_for("a whole pass", async || passes().await >= before + 2.0).await;

    gateway.reconfigure(|it: &mut gateway::Config| it.tenants_file = copy).await;
    let answer = async || match guest.list(BUCKET, "").await {
        Ok(_) => Some(true),
        Err(error) => error.to_string().contains("no such access key").then_some(false),
    };
    assert!(!wait_for_some("an answer", answer).await, "a revoked key works again");
    rig.read("file").await.unwrap();
}
