//! Object Lock. The rules of its requests are in `tests/boto/locks.py`.

use gateway::Tenants;
use protocol::{Credits, Profile};
use rig::{BUCKET, Setup, random_bytes, small_profile, wait_for};
use serde_json::{Value, json};

use crate::damage::three_nodes;
use crate::endings::{close_sectors, lose_the_catalogue, wait_for_end_of_term};
use crate::s3::{boto, config, usage};

#[tokio::test]
async fn locks_behave_as_in_s3_on_sqlite() {
    boto(&three_nodes().start().await, "locks.Locks").await;
}

#[tokio::test]
async fn locks_behave_as_in_s3_on_postgres() {
    boto(&Setup { postgres: true, ..three_nodes() }.start().await, "locks.Locks").await;
}

async fn locked_versions_outlive_a_stolen_key_and_rebuilds(postgres: bool) {
    const UNTIL: &str = "2140-01-01T00:00:00Z";
    let profile = Profile { open_windows: 1, term_windows: 24, ..small_profile() };
    let rig = Setup { profile, postgres, ..three_nodes() }.start().await;
    let (s3, bytes, tenants) = (rig.s3(), random_bytes(1000), config(&rig).tenants_file);
    Tenants::edit(&tenants, |it| it.credit("lab", Credits(1 << 50))).unwrap();
    let aws =
        async |words: &str| rig.aws(format!("s3api {words} --bucket={BUCKET}").split(' ')).await;
    aws("create-bucket --object-lock-enabled-for-bucket").await.ok();
    let locked = [rig.save("dated", &bytes).await, rig.save("held", &bytes).await];
    let retention = format!("--retention=Mode=COMPLIANCE,RetainUntilDate={UNTIL}");
    aws(&format!("put-object-retention --key=dated {retention}")).await.ok();
    aws("put-object-legal-hold --key=held --legal-hold=Status=ON").await.ok();
    close_sectors(&rig).await;

    s3.delete(BUCKET, "dated").await.unwrap();
    let overwrite = rig.save("held", &random_bytes(1000)).await;
    s3.switch_renewal(BUCKET, false).await.unwrap();
    let out = rig.path("audit").display().to_string();
    let audit = rig.cli(["audit", &format!("s3://{BUCKET}"), "--json", "--out", &out]).await;
    let report: Value = serde_json::from_str(&audit.stdout).unwrap();
    let dated = json!({"mode": "compliance", "until": UNTIL, "legal_hold": false});
    assert_eq!(report["hidden_locks"][0]["lock"], dated);
    assert_eq!(report["hidden_locks"][1]["lock"]["legal_hold"], true);
    assert_eq!(report["files"][0]["lock"], Value::Null);
    s3.delete(BUCKET, "held").await.unwrap();
    Tenants::edit(&tenants, |it| it.debit("lab", it.credit_of("lab"))).unwrap();
    let spent = usage(&rig).spent;

    lose_the_catalogue(&rig).await;
    wait_for_end_of_term(&rig, &overwrite).await;
    wait_for("a charge for the renewals", async || usage(&rig).spent > spent).await;
    lose_the_catalogue(&rig).await;
    assert!(s3.list(BUCKET, "").await.unwrap().is_empty());
    aws("delete-bucket").await.fails_with("still locked");
    let listed = s3.locked_versions(BUCKET, "").await.unwrap();
    assert_eq!(listed.len(), locked.len());
    for (receipt, listed) in locked.iter().zip(listed) {
        assert_eq!(listed.version, receipt.claim.entry.label.version);
        assert!(rig.status().await.window > receipt.ends());
        assert!(rig.read_by_receipt(receipt).await.unwrap() == bytes);
    }
}

#[tokio::test]
async fn locked_versions_outlive_a_stolen_key_and_rebuilds_of_sqlite() {
    locked_versions_outlive_a_stolen_key_and_rebuilds(false).await;
}

#[tokio::test]
async fn locked_versions_outlive_a_stolen_key_and_rebuilds_of_postgres() {
    locked_versions_outlive_a_stolen_key_and_rebuilds(true).await;
}

#[tokio::test]
async fn a_fixity_report_shows_each_file_s_lock() {
    let rig = three_nodes().start().await;
    rig.save("before", &random_bytes(1000)).await;
    let default = "--object-lock-configuration=\
                   ObjectLockEnabled=Enabled,Rule={DefaultRetention={Mode=GOVERNANCE,Years=1}}";
    rig.aws(["s3api", "put-object-lock-configuration", "--bucket", BUCKET, default]).await.ok();
    rig.save("later", &random_bytes(1000)).await;
    let out = rig.path("audit").display().to_string();
    let audit = rig.cli(["audit", &format!("s3://{BUCKET}"), "--json", "--out", &out]).await;
    let files = &serde_json::from_str::<Value>(&audit.stdout).unwrap()["files"];
    assert_eq!((&files[0]["lock"], &files[0]["renewal"]), (&Value::Null, &json!("on")));
    assert_eq!([&files[1]["lock"]["mode"], &files[1]["renewal"]], ["governance", "locked"]);
    let page = std::fs::read_to_string(rig.path("audit.html")).unwrap();
    assert_eq!(page.matches("Locked in governance mode until").count(), 1);
}

#[tokio::test]
async fn the_operator_is_not_told_that_a_lock_s_credit_is_left() {
    let rig = three_nodes().start().await;
    Tenants::edit(&config(&rig).tenants_file, |it| it.credit("lab", Credits(1 << 50))).unwrap();
    let aws =
        async |words: &str| rig.aws(format!("s3api {words} --bucket={BUCKET}").split(' ')).await;
    aws("create-bucket --object-lock-enabled-for-bucket").await.ok();
    let lock = "--object-lock-mode=COMPLIANCE --object-lock-retain-until-date=2140-01-01T00:00:00Z";
    aws(&format!("put-object --key=file --body=profile.toml {lock}")).await.ok();
    let config = rig.gateways()[0].file("config.toml");
    let list = rig.cli(["gateway", "tenant", "list", "--json", "--config", &config]).await;
    let (listed, own): (Value, _) = (list.json(), rig.s3().account().await.unwrap());
    assert!(own.set_aside > Credits::ZERO);
    assert_eq!(listed["balance"], own.balance.0);
}
