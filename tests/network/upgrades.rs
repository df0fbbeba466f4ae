//! Networks that earlier releases wrote and were killed on open under this one, with nothing changed.
//!
//! Each archive in `tests/stored` has masked tails, a repair under way and an unfinished upload.
//! Beside the network it holds every file and receipt, and what that release's ledger said at the
//! end. `docs/reference/formats.md` says how they were made. Each change of format extends these tests.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use client::s3::{Credentials, S3};
use futures::future::join_all;
use protocol::calls::question::{Fate, FateOf};
use protocol::calls::report::{NodeStatus, Standing, Status, Verdict};
use protocol::calls::witness::RecallMark;
use protocol::{Form, PublicKey, Receipt, Release, ReplicaId};
use rig::{BUCKET, PATIENCE, Process, Ran, Rig, Stored, random_bytes, wait_for, wait_for_some};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::s3::assert_refused;

/// Under rules 9, with SQLite, and once restored from a backup.
const RESTORED: &str = "rules-9-restored.tar.xz";
/// Under rules 8, with PostgreSQL.
const RULES_8: &str = "rules-8-postgres.tar.xz";

#[derive(Deserialize)]
struct Expected {
    status: Status,
    balances: BTreeMap<PublicKey, Account>,
    verdicts: Vec<Verdict>,
    upload_id: String,
    part_etag: String,
}

#[derive(Deserialize)]
struct Account {
    balance: u64,
}

fn stored(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("stored").join(name)
}

fn unpack(name: &str) -> (Stored, Expected) {
    let stored = Stored::unpack(&stored(name));
    let expected = serde_json::from_slice(&fs::read(stored.rig.path("expected.json")).unwrap());
    (stored, expected.unwrap())
}

async fn start(members: &[Process]) {
    join_all(members.iter().map(Process::restart)).await;
}

/// Verifiers answer nothing until they have reached most nodes. These reply only that they hold no
/// mark, so that they change nothing on the ledger. They last until the set is shut down.
async fn idle_nodes(rig: &Rig) -> JoinSet<()> {
    let mut nodes = JoinSet::new();
    for config in rig.nodes().iter().map(Process::config::<node::Config>) {
        let key = daemon::load_key(&config.key_file).unwrap();
        let listener = tokio::net::TcpListener::bind(config.listen).await.unwrap();
        let router = net::Router::new(()).route(|(), _, RecallMark| async { None });
        nodes.spawn(net::serve(listener, &key, router, <_>::default()));
    }
    nodes
}

async fn wait_for_log(member: &Process, words: &str, times: usize) {
    wait_for(words, async || member.log().matches(words).count() >= times).await;
}

async fn first_status(rig: &Rig) -> Value {
    let answered = async || Some(rig.cli(["status", "--json"]).await).filter(|it| it.succeeded);
    wait_for_some("the ledger to answer", answered).await.json()
}

/// While no node runs, no window closes and nobody is paid, so these must be exactly as they were.
async fn assert_same_ledger(rig: &Rig, expected: &Expected) {
    let status: Status = serde_json::from_value(first_status(rig).await).unwrap();
    let totals = |it: &Status| {
        let size = (it.sectors, it.sealed_bytes, it.masked_bytes);
        (it.window, size, it.repairs.running, it.treasury, it.committee.clone())
    };
    assert_eq!(totals(&status), totals(&expected.status));
    let holdings = |it: &NodeStatus| {
        let money = (it.balance, it.withheld, it.collateral, it.suspended);
        (it.id, it.standing, it.replicas, it.segments, money)
    };
    let nodes = |status: &Status| Vec::from_iter(status.nodes.iter().map(holdings));
    assert_eq!(nodes(&status), nodes(&expected.status));
    // What the gateway had put down for an append in flight is given back to it.
    let refund = expected.status.escrow.0.checked_sub(status.escrow.0).expect("escrow has grown");
    for (account, before) in &expected.balances {
        let now: Account = rig.cli(["balance", "--json", &account.to_string()]).await.json();
        let refund = if *account == rig.gateways()[0].id { refund } else { 0 };
        assert_eq!(now.balance, before.balance + refund, "{account}");
    }
    assert_eq!(rig.verdicts().await, expected.verdicts);
}

/// The gateway lists the same names, with the same bytes, and each old receipt still reads its file.
async fn assert_same_files(rig: &Rig) -> BTreeMap<String, Receipt> {
    let mut receipts = BTreeMap::new();
    for file in fs::read_dir(rig.path("files")).unwrap().map(Result::unwrap) {
        let (name, bytes) =
            (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap());
        let receipt = fs::read(rig.path("receipts").join(&name)).unwrap();
        let receipt: Receipt = serde_json::from_slice(&receipt).unwrap();
        assert_eq!(rig.read(&name).await.unwrap(), bytes, "{name}");
        assert_eq!(rig.read_by_receipt(&receipt).await.unwrap(), bytes, "{name}");
        receipts.insert(name, receipt);
    }
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), Vec::from_iter(receipts.keys().cloned()));
    receipts
}

/// Everything is as it was, and what was under way comes to its end with nobody at fault.
async fn assert_carries_on(rig: &Rig, expected: &Expected) {
    rig.wait_for_gateway().await;
    for (name, receipt) in assert_same_files(rig).await {
        assert_eq!(rig.s3().receipt(BUCKET, &name).await.unwrap(), receipt, "{name}");
    }
    let parts = json!({ "Parts": [{ "PartNumber": 1, "ETag": expected.part_etag }] });
    let complete = [
        "s3api".into(),
        "complete-multipart-upload".into(),
        format!("--bucket={BUCKET}"),
        "--key=unfinished".into(),
        format!("--upload-id={}", expected.upload_id),
        format!("--multipart-upload={parts}"),
    ];
    rig.aws(complete).await.ok();
    assert_eq!(rig.read("unfinished").await.unwrap(), fs::read(rig.path("unfinished")).unwrap());
    rig.s3().delete(BUCKET, "unfinished").await.unwrap();
    rig.save("new", &random_bytes(20_000)).await;
    rig.s3().delete(BUCKET, "new").await.unwrap();

    let holds_nothing = |it: &NodeStatus| it.standing == Standing::Active || it.replicas == 0;
    wait_for("the hand-over", async || rig.status().await.nodes.iter().all(holds_nothing)).await;
    rig.wait_until_sealed().await;
    rig.wait_for_windows(1).await;
    let verdicts = rig.verdicts().await;
    assert!(expected.verdicts.iter().all(|verdict| verdicts.contains(verdict)));
    let mut later = verdicts.iter().filter(|verdict| !expected.verdicts.contains(verdict));
    assert_eq!(later.find(|verdict| !verdict.passed), None);
    assert_same_files(rig).await;
}

#[tokio::test]
async fn a_killed_devnet_of_the_previous_release_opens_and_its_records_rebuild_a_catalogue() {
    let (stored, expected) = unpack(RESTORED);
    let rig = &stored.rig;
    assert!(expected.verdicts.iter().any(|verdict| verdict.history == 1));
    rig.start_again().await;
    assert_carries_on(rig, &expected).await;
    // This receipt is for a sector that the restore made the ledger forget.
    rig.cli(["get", "forgotten.receipt", "forgotten"]).await.ok();
    let receipt = fs::read(rig.path("forgotten.receipt")).unwrap();
    let receipt: Receipt = serde_json::from_slice(&receipt).unwrap();
    let copies = receipt.replicas().map(|(sector, it)| ReplicaId { sector, number: it.number });
    let fates = rig.network().ask(&FateOf(copies.collect()), PATIENCE).await.unwrap();
    assert_eq!(fates[..3], [Fate::Keep; 3]);
    let read = |name| fs::read(rig.path(name)).unwrap();
    assert_eq!(read("forgotten"), read("files/after-the-backup"));

    let Release { version, rules } = Release::current();
    assert_eq!(
        rig.cli(["--version"]).await.ok(),
        format!("lanternvault {version} (rules {rules})")
    );
    let info = format!("lanternvault_info{{release=\"{version}\",rules=\"{rules}\"}}");
    for member in rig.processes() {
        assert_eq!(member.metric(&info).await, 1.0);
    }
    let releases = &first_status(rig).await["releases"];
    for member in rig.verifiers() {
        assert_eq!(releases["verifiers"][member.id.to_string()], json!(Release::current()));
    }
    for node in rig.status().await.nodes {
        assert_eq!(releases["nodes"][node.id.to_string()], json!(Release::current()));
    }

    rig.restart_gateway(Process::empty_data_dir).await;
    rig.wait_for_gateway().await;
    assert_same_files(rig).await;
}

/// `assert_more` checks what only this archive has, both before and after a rebuild.
async fn open_release_0_2(archive: &str, assert_more: impl AsyncFn(&Rig)) {
    let (stored, expected) = unpack(archive);
    let rig = &stored.rig;
    let assert_held = async || {
        let hold = ["s3api", "get-object-legal-hold", "--bucket=vault", "--key=held"];
        assert_eq!(rig.aws(hold).await.json::<Value>()["LegalHold"]["Status"], "ON");
        assert_eq!(rig.s3().get("vault", "held").await.unwrap(), b"held");
        assert_more(rig).await;
    };
    rig.start_again().await;
    assert_carries_on(rig, &expected).await;
    assert_held().await;

    rig.restart_gateway(Process::empty_data_dir).await;
    rig.wait_for_gateway().await;
    assert_same_files(rig).await;
    assert_held().await;
}

#[tokio::test]
async fn a_killed_devnet_of_release_0_2_opens_with_sqlite() {
    open_release_0_2("rules-10.tar.xz", async |_| ()).await;
}

#[tokio::test]
async fn a_killed_devnet_of_release_0_2_opens_with_postgres() {
    open_release_0_2("rules-10-postgres.tar.xz", async |_| ()).await;
}

/// A limited key has the rights that it had, and neither a revoked key nor a deleted bucket is back.
async fn assert_same_access(rig: &Rig) {
    let keys: Value = serde_json::from_slice(&fs::read(rig.path("keys.json")).unwrap()).unwrap();
    let [reader, revoked] = ["reader", "revoked"].map(|name| {
        let field = |field: &str| keys[name][field].as_str().unwrap();
        let key = Credentials::new(field("access_key_id"), field("secret_access_key"));
        S3::new(&rig.s3_endpoint(0), key).unwrap()
    });
    let small = fs::read(rig.path("files/small")).unwrap();
    assert_eq!(reader.get(BUCKET, "small").await.unwrap(), small);
    assert_refused(reader.put(BUCKET, "small", random_bytes(1)).await, (403, "AccessDenied"));
    assert_refused(reader.get("vault", "held").await, (403, "AccessDenied"));
    assert_refused(revoked.get(BUCKET, "small").await, (403, "InvalidAccessKeyId"));
    assert_refused(rig.s3().list("gone", "").await, (404, "NoSuchBucket"));
}

#[tokio::test]
async fn a_killed_devnet_of_release_0_2_1_opens_with_sqlite() {
    open_release_0_2("rules-11.tar.xz", assert_same_access).await;
}

#[tokio::test]
async fn a_killed_devnet_of_release_0_2_1_opens_with_postgres() {
    open_release_0_2("rules-11-postgres.tar.xz", assert_same_access).await;
}

#[tokio::test]
async fn a_ledger_of_release_0_2_gets_the_new_rules_and_a_replay_of_its_log_agrees() {
    const IN_FORCE: &str = "this release's rules are in force";
    let (stored, expected) = unpack("rules-10.tar.xz");
    let rig = &stored.rig;
    let verifiers = rig.verifiers();
    let _nodes = idle_nodes(rig).await;
    // The last one misses the change, and then all replay the blocks from before it.
    for (starts, running) in [(1, &verifiers[..3]), (2, &verifiers[..])] {
        start(running).await;
        join_all(verifiers[..3].iter().map(|it| wait_for_log(it, IN_FORCE, starts))).await;
        join_all(running.iter().map(|it| wait_for_log(it, IN_FORCE, 1))).await;
        first_status(rig).await;
        assert_eq!(rig.verdicts().await, expected.verdicts);
        join_all(running.iter().map(Process::kill)).await;
        verifiers[..3].iter().for_each(Process::empty_data_dir);
    }
}

#[tokio::test]
async fn too_few_upgraded_verifiers_change_nothing_and_one_that_missed_the_switch_catches_up() {
    let (stored, expected) = unpack(RESTORED);
    let rig = &stored.rig;
    let verifiers = rig.verifiers();
    let _node = idle_nodes(rig).await;
    let kept = |verifier: &Process| {
        let folder = &verifier.data_dir;
        (fs::read(verifier.dir.join("secrets/watermark")).unwrap(), folder.join("blocks").exists())
    };
    let before = kept(&verifiers[0]);
    start(&verifiers[..2]).await;
    wait_for_log(&verifiers[0], "until 2f+1 verifiers have been upgraded", 1).await;
    assert!(!rig.cli(["status"]).await.succeeded);
    verifiers[0].kill().await;
    assert_eq!(kept(&verifiers[0]), before);

    start(&[verifiers[0].clone(), verifiers[2].clone()]).await;
    assert_same_ledger(rig, &expected).await;
    let status = first_status(rig).await;
    let node = expected.status.nodes[0].id.to_string();
    assert_eq!(status["releases"]["nodes"][node], json!(Release::previous()));

    // The last verifier is needed from here on.
    verifiers[3].restart().await;
    wait_for_log(&verifiers[3], "the upgrade is complete", 1).await;
    wait_for("its checkpoint", async || verifiers[3].metric("verifier_level").await == 1.0).await;
    verifiers[0].kill().await;
    assert_same_ledger(rig, &expected).await;
}

/// The checkpoint is put where a newcomer would have fetched it to.
#[tokio::test]
async fn a_newcomer_that_has_fetched_a_checkpoint_of_the_previous_release_follows_that_ledger() {
    let (stored, _) = unpack(RESTORED);
    let (rig, verifiers) = (&stored.rig, stored.rig.verifiers());
    let newcomer = &verifiers[3];
    let [key_file, data_dir, secrets_dir] = ["key", "data", "secrets"].map(|it| rig.path(it));
    rig.cli(["key", "new", key_file.to_str().unwrap()]).await.ok();
    let config =
        verifier::Config { key_file, data_dir, secrets_dir, founders: vec![], ..newcomer.config() };
    newcomer.write_config(&config);
    newcomer.restart().await;
    wait_for_log(newcomer, "waiting for a checkpoint", 1).await;
    newcomer.kill().await;
    for name in ["checkpoint.sqlite", "checkpoint.sqlite-wal"] {
        let bytes = fs::read(verifiers[0].data_dir.join(name)).unwrap_or_default();
        fs::write(config.data_dir.join(name), bytes).unwrap();
    }
    crate::divergence::start_with(newcomer, config.network_file).await;
    let follows = async || {
        assert!(!newcomer.log().contains("cannot read it"), "the newcomer has exited");
        newcomer.log().contains("until 2f+1 verifiers have been upgraded")
    };
    wait_for("it to follow the ledger", follows).await;
}

/// Gateways of earlier releases read these once, and keep out a peer that has read others.
#[tokio::test]
async fn a_gateway_that_waits_for_the_new_rules_leaves_the_ids_of_shared_folders_alone() {
    let (stored, _) = unpack("rules-10.tar.xz");
    let gateway = &stored.rig.gateways()[0];
    let config = gateway::Config { shared_dir: Some(gateway.data_dir.clone()), ..gateway.config() };
    let files = [gateway.data_dir.join("folder.id"), config.tenants_file.with_extension("id")];
    files.iter().for_each(|file| fs::write(file, "theirs").unwrap());
    gateway.write_config(&config);
    gateway.restart().await;
    wait_for_log(gateway, "is migrated once the ledger has been", 1).await;
    assert_eq!(files.map(|file| fs::read_to_string(file).unwrap()), ["theirs"; 2]);
}

#[tokio::test]
async fn after_the_migration_the_ledger_outlasts_every_data_dir_being_emptied_or_put_back() {
    let (stored, expected) = unpack(RULES_8);
    let rig = &stored.rig;
    let verifiers = rig.verifiers();
    let _node = idle_nodes(rig).await;
    let (put_back, snapshot) = (&verifiers[0].data_dir, rig.path("snapshot"));
    Ran::of(rig.command("cp").arg("-a").args([put_back, &snapshot])).await.ok();
    start(&verifiers[..3]).await;
    for verifier in &verifiers[..3] {
        wait_for("it to answer", async || verifier.metric("verifier_level").await == 1.0).await;
    }
    join_all(verifiers[..3].iter().map(Process::kill)).await;
    verifiers[..3].iter().for_each(Process::empty_data_dir);
    fs::rename(snapshot, put_back).unwrap();
    start(&verifiers[..3]).await;
    assert_same_ledger(rig, &expected).await;
}

#[tokio::test]
async fn verifiers_under_rules_8_that_are_killed_during_the_migration_lose_nothing() {
    let (stored, expected) = unpack(RULES_8);
    let rig = &stored.rig;
    let verifiers = rig.verifiers();
    let mut node = idle_nodes(rig).await;
    for moment in ["migrating the ledger", "the upgrade is complete"] {
        start(&verifiers).await;
        let has_come = async || verifiers.iter().any(|verifier| verifier.log().contains(moment));
        wait_for(moment, has_come).await;
        join_all(verifiers.iter().map(Process::kill)).await;
    }
    assert!(verifiers[0].log().contains("\"rules\":8"));
    start(&verifiers).await;
    assert_same_ledger(rig, &expected).await;
    join_all(verifiers.iter().map(Process::kill)).await;
    node.shutdown().await;
    rig.start_again().await;
    assert_carries_on(rig, &expected).await;
}

#[tokio::test]
async fn what_the_previous_release_signed_for_a_lab_passes_its_check_offline() {
    for folder in ["signed-0.1", "signed-0.2.1"] {
        assert_passes_offline(&stored(folder)).await;
    }
}

async fn assert_passes_offline(folder: &Path) {
    let verify = async |file: &str, data: Option<&Path>| {
        let mut command = tokio::process::Command::new(rig::binary());
        command.current_dir(folder).args(["verify", "--network=network.json", file]);
        Ran::of(command.args(data.iter().flat_map(|data| [Path::new("--data"), data]))).await.ok()
    };
    let data = tempfile::NamedTempFile::new().unwrap();
    fs::write(&data, b"golden\n".repeat(3000)).unwrap();
    for (file, form) in [("masked.receipt", Form::Masked), ("sealed.receipt", Form::Sealed)] {
        verify(file, Some(data.path())).await;
        let json = fs::read(folder.join(file)).unwrap();
        let receipt: Receipt = serde_json::from_slice(&json).unwrap();
        assert!(receipt.replicas().any(|(_, replica)| replica.form == form));
        assert_eq!(json!(receipt), serde_json::from_slice::<Value>(&json).unwrap());
    }
    verify("keyless.receipt", Some(data.path())).await;
    verify("audit.json", None).await;
}
