//! S3 as boto3 and bare HTTP see it. The cases are in `tests/boto`.

use client::Reader;
use client::s3::S3Error;
use gateway::{Tenants, Usage};
use protocol::calls::question::{Locate, SectorsOf};
use protocol::{Credits, SectorId};
use rig::{BUCKET, PATIENCE, Process, Ran, Rig, Setup, random_bytes, stand_in, wait_for};

use crate::clients::for_large_files;
use crate::damage::three_nodes;
use crate::endings::lose_the_catalogue;
use crate::gateway_faults::s3api;
use crate::tls;

pub(crate) fn config(rig: &Rig) -> gateway::Config {
    daemon::read_config(rig.gateways()[0].file("config.toml").as_ref()).unwrap()
}

/// What the tenant that a devnet starts with has used.
pub(crate) fn usage(rig: &Rig) -> Usage {
    gateway::usage(&config(rig), "lab").unwrap()
}

#[track_caller]
pub(crate) fn assert_refused<T>(outcome: Result<T, S3Error>, wanted: (u16, &str)) {
    match outcome.map(drop) {
        Err(S3Error::Answered { status, code, .. }) => assert_eq!((status, &*code), wanted),
        other => panic!("expected {wanted:?}, and got {other:?}"),
    }
}

/// Whether an upload was saved. It may have been refused only with `SlowDown`.
#[track_caller]
pub(crate) fn is_admitted<T>(outcome: Result<T, S3Error>) -> bool {
    match outcome {
        Ok(_) => true,
        Err(error) if error.is_busy() => false,
        Err(error) => panic!("an upload failed: {error:?}"),
    }
}

/// Runs Python in `tests/boto`.
pub(crate) fn python(rig: &Rig) -> tokio::process::Command {
    let mut python = rig.command("python3");
    python.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/boto"));
    python.env("LANTERNVAULT", rig::binary());
    let gateway = &rig.gateways()[0];
    let shared = gateway.config::<gateway::Config>().shared_dir;
    python.env("SPOOL", shared.as_ref().unwrap_or(&gateway.data_dir).join("spool"));
    python.env("AWS_CONFIG_FILE", "/dev/null").env_remove("AWS_PROFILE").arg("-B");
    python
}

pub(crate) async fn boto(rig: &Rig, module: &str) {
    Ran::of(python(rig).args(["-m", "unittest", module])).await.ok();
}

#[tokio::test]
async fn objects_behave_as_in_s3() {
    boto(&Setup::default().start().await, "objects").await;
}

#[tokio::test]
async fn tags_behave_as_in_s3_and_every_error_has_a_message() {
    let rig = stand_in().await;
    tokio::join!(boto(&rig, "tags"), boto(&rig, "messages"));
}

#[tokio::test]
async fn whatever_a_request_asks_for_is_honoured_or_refused() {
    boto(&stand_in().await, "understood").await;
}

#[tokio::test]
async fn answers_have_s3_s_spelling_order_and_fields() {
    boto(&stand_in().await, "answers").await;
}

#[tokio::test]
async fn the_values_that_s3_takes_mean_the_same_here() {
    boto(&stand_in().await, "values").await;
}

#[tokio::test]
async fn a_host_that_names_a_bucket_is_refused_and_an_endpoint_is_not() {
    let rig = stand_in().await;
    boto(&rig, "hosts.Unnamed").await;
    let names = ["data.lab.test", "lab.test"].map(String::from).into();
    rig.gateways()[0].reconfigure(|it: &mut gateway::Config| it.host_names = names).await;
    rig.wait_for_gateway().await;
    boto(&rig, "hosts.Configured").await;
}

#[tokio::test]
async fn the_name_in_the_gateway_s_certificate_is_not_taken_for_a_bucket() {
    let rig = stand_in().await;
    let root = tls::certify(&rig, "data.lab.test").await.certificate_file;
    let endpoint = tls::serve(&rig, "data.lab.test").await;
    let mut python = python(&rig);
    python.env("AWS_ENDPOINT_URL", endpoint).env("AWS_CA_BUNDLE", root);
    Ran::of(python.args(["-m", "unittest", "hosts.Named"])).await.ok();
}

#[tokio::test]
async fn a_presigned_url_allows_only_the_operation_that_was_signed() {
    boto(&stand_in().await, "presigned").await;
}

#[tokio::test]
async fn a_request_costs_little_before_its_signature_is_checked() {
    let rig = Setup::default().start().await;
    let pid = rig.gateways()[0].pid().unwrap().to_string();
    Ran::of(python(&rig).env("GATEWAY", pid).args(["-m", "unittest", "strangers"])).await.ok();
}

#[tokio::test]
async fn many_keys_of_metadata_and_an_accented_download_name_are_taken() {
    boto(&stand_in().await, "many_headers").await;
}

#[tokio::test]
async fn a_gateway_is_not_ready_while_its_disk_is_full_or_cannot_be_written() {
    let rig = Setup::default().start().await;
    let (s3, spool, disk) = (rig.s3(), rig.gateways()[0].data_dir.join("spool"), rig.path("disk"));
    // A small disk that is mounted only for this child, and that others reach through `/proc`.
    std::fs::create_dir(&disk).unwrap();
    let mount =
        r#"mount -t tmpfs -o size=260m none "$0" && touch "$0/filler" && exec sleep infinity"#;
    let mut holder = rig.command("unshare");
    holder.args(["--map-root-user", "--mount", "sh", "-c", mount]).arg(&disk).kill_on_drop(true);
    let holder = holder.spawn().unwrap();
    let disk = format!("/proc/{}/root{}", holder.id().unwrap(), disk.display());
    let filler = format!("{disk}/filler");
    wait_for("the disk", async || std::fs::exists(&filler).unwrap_or(false)).await;

    s3.ensure_bucket(BUCKET).await.unwrap();
    std::fs::remove_dir(&spool).unwrap();
    assert!(!s3.is_ready().await);
    std::os::unix::fs::symlink(disk, spool).unwrap();
    rig.wait_for_gateway().await;
    // The spool leaves 256 MiB to the catalogue.
    std::fs::write(&filler, vec![0; 4 << 20]).unwrap();
    assert_refused(s3.put(BUCKET, "f", random_bytes(100_000)).await, (503, "SlowDown"));
    assert!(!s3.is_ready().await);
    std::fs::remove_file(filler).unwrap();
    rig.wait_for_gateway().await;
    rig.save("f", &random_bytes(100_000)).await;
}

#[tokio::test]
async fn multipart_uploads_behave_as_in_s3_and_leave_no_parts_behind() {
    let rig = Setup::default().start().await;
    boto(&rig, "multipart").await;
    assert_eq!(rig.gateways()[0].data_dir.join("spool").read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_part_that_was_acknowledged_stays_and_an_upload_that_was_refused_is_free() {
    boto(&for_large_files().start().await, "parts").await;
}

async fn beside_stalled_tenants(count: usize, cases: &str) {
    let rig = Setup::default().start().await;
    let tenants =
        (0..count).map(|it| rig.add_tenant(&format!("lab-{it}"), Credits(1_000_000_000_000_000)));
    let (keys, clients): (Vec<_>, Vec<_>) = tenants.unzip();
    wait_for("the last key", async || clients[count - 1].account().await.is_ok()).await;
    let keys = Vec::from_iter(keys.iter().map(|key| format!("{}:{}", key.id, key.secret.expose())));
    let mut python = python(&rig);
    Ran::of(python.env("OTHER_KEYS", keys.join(" ")).args(["-m", "unittest", cases])).await.ok();
}

#[tokio::test]
async fn many_tenants_that_stall_do_not_shut_out_another() {
    beside_stalled_tenants(66, "stalled").await;
}

#[tokio::test]
async fn stalled_uploads_do_not_shut_out_another_tenant_s_key_with_limits() {
    beside_stalled_tenants(6, "stalled.Stalled.save_with_a_key_with_limits").await;
}

#[tokio::test]
async fn slow_calls_keep_their_clients_waiting() {
    boto_halting("slow").await;
}

#[tokio::test]
async fn pyarrow_is_never_left_in_silence_by_a_part_or_a_copy() {
    let rig = three_nodes().start().await;
    rig.gateways()[0].reconfigure(|it: &mut gateway::Config| it.queue_bytes = Some(1 << 20)).await;
    rig.wait_for_gateway().await;
    boto_halting_on(&rig, "impatient.Impatient").await;
}

#[tokio::test]
async fn an_older_request_undoes_no_answer_and_a_revoked_key_changes_nothing() {
    boto_halting("overtaken").await;
}

#[tokio::test]
async fn a_write_rests_on_no_tags_lock_or_bucket_that_has_changed() {
    boto_halting("premises").await;
}

#[tokio::test]
async fn an_acknowledged_part_outlives_the_catalogue() {
    a_part_outlives_the_catalogue_and_the_data_dir(Setup { postgres: true, ..three_nodes() }).await;
}

/// With no `shared_dir`, the spool is in `data_dir`.
#[tokio::test]
#[should_panic(expected = "NoSuchUpload")]
async fn an_acknowledged_part_outlives_the_disk_of_the_spool() {
    a_part_outlives_the_catalogue_and_the_data_dir(three_nodes()).await;
}

async fn a_part_outlives_the_catalogue_and_the_data_dir(setup: Setup) {
    let rig = setup.start().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let begun = s3api(&rig, "create-multipart-upload", &["--key=key"]).await;
    let id = format!("--upload-id={}", begun["UploadId"].as_str().unwrap());
    s3api(&rig, "upload-part", &["--key=key", &id, "--part-number=1"]).await;
    lose_the_catalogue(&rig).await;
    assert_eq!(s3api(&rig, "list-parts", &["--key=key", &id]).await["Parts"][0]["PartNumber"], 1);
}

#[tokio::test]
async fn a_resend_needs_only_the_credit_for_a_copy() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(100_000));
    rig.save("file", &bytes).await;
    let (_, poor) = rig.add_tenant("poor", Credits(usage(&rig).spent.0 * 3 / 2));
    poor.ensure_bucket(BUCKET).await.unwrap();
    poor.put(BUCKET, "file", bytes.clone()).await.unwrap();
    poor.put(BUCKET, "file", bytes).await.expect("the resend is refused");
}

/// Runs cases that can halt the ledger.
async fn boto_halting(module: &str) {
    boto_halting_on(&Setup::default().start().await, module).await;
}

async fn boto_halting_on(rig: &Rig, module: &str) {
    let pids: Vec<_> = rig.verifiers().iter().map(|one| one.pid().unwrap().to_string()).collect();
    let mut python = python(rig);
    Ran::of(python.env("VERIFIERS", pids[..2].join(" ")).args(["-m", "unittest", module]))
        .await
        .ok();
}

#[tokio::test]
async fn bad_input_is_refused_and_costs_nothing() {
    let rig = Setup::default().start().await;
    boto(&rig, "bad_input").await;
    assert_eq!(usage(&rig), Usage::default());
    let buckets_made = 8;
    let pages = pages_of_each_batch(&rig).await;
    assert_eq!(pages, vec![1; buckets_made], "bytes that were refused reached the network");
}

/// Every batch that the network holds, by the word of its verifiers and nodes, once all are sealed.
async fn pages_of_each_batch(rig: &Rig) -> Vec<u32> {
    wait_for("every batch to be sealed", async || rig.status().await.masked_bytes == 0).await;
    let network = rig.network();
    let reader = Reader::new(network.clone());
    let question = SectorsOf { owner: rig.gateways()[0].id, from: SectorId(0) };
    let mut pages = Vec::new();
    for sector in network.ask(&question, PATIENCE).await.unwrap().sectors {
        let info = network.ask(&Locate(sector), PATIENCE).await.unwrap();
        let Some(info) = info.filter(|info| info.segments > 0) else { continue };
        let roots = reader.roots(sector, info.segments, &info.data_root).await.unwrap();
        for (index, root) in (0..).zip(roots) {
            let batches = reader.batches(sector, index, root).await.unwrap();
            pages.extend(batches.iter().map(|batch| batch.pages));
        }
    }
    pages
}

#[tokio::test]
async fn a_signature_opens_no_more_than_was_signed_and_documents_are_rationed() {
    boto(&Setup::default().start().await, "overreach").await;
}

#[tokio::test]
async fn tenants_are_kept_apart_and_their_secrets_out_of_the_log() {
    let rig = Setup::default().start().await;
    let (key, s3) = rig.add_tenant("neighbour", Credits::MAX_SUPPLY);
    let mut python = python(&rig);
    python.env("NEIGHBOUR_KEY_ID", &key.id).env("NEIGHBOUR_SECRET", key.secret.expose());
    Ran::of(python.args(["-m", "unittest", "neighbours"])).await.ok();
    let theirs = gateway::usage(&config(&rig), "neighbour").unwrap();
    assert_eq!((theirs.versions, usage(&rig).versions), (1, 1));

    rig.save("ours", &random_bytes(10)).await;
    assert_refused(s3.receipt(BUCKET, "ours").await, (404, "NoSuchBucket"));
    Tenants::edit(&config(&rig).tenants_file, |tenants| tenants.revoke_key(&key.id)).unwrap();
    assert_refused(s3.list(BUCKET, "").await, (403, "InvalidAccessKeyId"));

    let text = std::fs::read_to_string(config(&rig).tenants_file).unwrap();
    let broken = format!("{text}\nsecret = {}", key.secret.expose());
    std::fs::write(config(&rig).tenants_file, broken).unwrap();
    assert_refused(rig.read("ours").await, (503, "ServiceUnavailable"));
    let log = rig.gateways()[0].log();
    assert!(log.contains("file of tenants") && !log.contains(key.secret.expose()), "{log}");
}

#[tokio::test]
async fn credit_cannot_be_spent_twice_even_by_uploads_that_race() {
    let rig = Setup::default().start().await;
    rig.save("priced", &random_bytes(10_000)).await;
    let price = usage(&rig).spent;
    let (_, s3) = rig.add_tenant("frugal", price.times(3u32));
    s3.ensure_bucket(BUCKET).await.unwrap();

    let put = async |n: u32| s3.put(BUCKET, &n.to_string(), random_bytes(10_000)).await;
    let outcomes = futures::future::join_all((0..10).map(put)).await;
    let (saved, refused): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(Result::is_ok);
    refused.into_iter().for_each(|outcome| assert_refused(outcome, (403, "AccountProblem")));
    assert_eq!((saved.len(), s3.list(BUCKET, "").await.unwrap().len()), (3, 3));
    assert_eq!(gateway::usage(&config(&rig), "frugal").unwrap().spent, price.times(3u32));

    rig.restart_gateway(Process::empty_data_dir).await;
    rig.wait_for_gateway().await;
    assert_refused(put(10).await, (403, "AccountProblem"));
    Tenants::edit(&config(&rig).tenants_file, |tenants| tenants.credit("frugal", price)).unwrap();
    put(10).await.unwrap();
}

#[tokio::test]
async fn a_file_sent_again_is_not_paid_for_again_unless_it_cannot_be_read() {
    let rig = three_nodes().start().await;
    let (bytes, other) = (random_bytes(200_000), random_bytes(200_000));
    let price_of = async |bytes| {
        let before = usage(&rig).spent.0;
        rig.save("file", bytes).await;
        assert!(rig.read("file").await.unwrap() == bytes);
        usage(&rig).spent.0 - before
    };
    let whole = price_of(&other).await;
    assert_eq!(price_of(&bytes).await, whole);
    rig.restart_gateway(|_| ()).await;
    rig.wait_for_gateway().await;
    assert!(price_of(&bytes).await < whole / 100);

    let holders = rig.nodes();
    for region in ["north", "south", "east"] {
        rig.add_node(region).await;
    }
    for node in holders {
        node.kill().await;
    }
    let is_saved = async || rig.s3().put(BUCKET, "file", bytes.clone()).await.is_ok();
    wait_for("the new nodes to take it", is_saved).await;
    assert!(rig.read("file").await.unwrap() == bytes);
}

#[tokio::test]
async fn with_a_least_price_a_tenant_pays_for_the_padding_of_its_lone_writes() {
    let rig = Setup::default().start().await;
    let (profile, segment_bytes) = (rig.profile(), rig.profile().segment_bytes() as u64);
    let least = |config: &mut gateway::Config| config.least_billed_bytes = segment_bytes;
    rig.gateways()[0].reconfigure(least).await;
    rig.wait_for_gateway().await;
    let (_, s3) = rig.add_tenant("dripping", profile.price(3, profile.term_windows));
    s3.ensure_bucket(BUCKET).await.unwrap();
    for key in ["one", "two"] {
        s3.put(BUCKET, key, random_bytes(1)).await.unwrap();
    }
    assert_refused(s3.put(BUCKET, "three", random_bytes(1)).await, (403, "AccountProblem"));
}

#[tokio::test]
async fn a_copy_pays_for_a_long_entry_and_so_do_long_headers() {
    let rig = Setup::default().start().await;
    let (profile, pieces) = (rig.profile(), 100);
    rig.save("large", &random_bytes(pieces * profile.segment_bytes())).await;
    let long = format!("--metadata=note={}", "n".repeat(1900));
    for (key, write) in [
        ("copy", ["copy-object", "--key=copy", "--copy-source=lab/large"]),
        ("empty", ["put-object", "--key=empty", &long]),
    ] {
        let before = usage(&rig).spent.0;
        rig.aws(["s3api"].iter().chain(&write).chain(&["--bucket=lab"])).await.ok();
        let entry = rig.s3().receipt(BUCKET, key).await.unwrap().claim.entry;
        let entry_bytes = protocol::Record::Entry(entry).size_bytes() as f64;
        let per_byte =
            profile.price(1, profile.term_windows).0 as f64 / profile.segment_bytes() as f64;
        let share = (usage(&rig).spent.0 - before) as f64 / (entry_bytes * per_byte);
        assert!((0.9..=1.0).contains(&share), "{key} paid for {share} of its entry");
    }
}
