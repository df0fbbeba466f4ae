//! What a gateway answers while it, its clients and its network fail.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use client::s3::S3Error;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt};
use rig::{BUCKET, Process, Rig, Setup, random_bytes, wait_for};
use serde_json::Value;

use crate::gateways::first_answer;
use crate::s3::{assert_refused, config, usage};

/// Two of four stop the ledger, so that uploads stay in flight for as long as a test likes.
pub(crate) fn halt_ledger(rig: &Rig) -> Vec<Process> {
    let paused = rig.verifiers()[..2].to_vec();
    paused.iter().for_each(Process::pause);
    paused
}

async fn wait_for_metric(rig: &Rig, name: &str, value: u32) {
    wait_for(name, async || rig.gateways()[0].metric(name).await == f64::from(value)).await;
}

/// Starts an upload, and hangs up once it is the `nth` in flight.
pub(crate) async fn put_and_hang_up(rig: &Rig, key: &str, bytes: &Bytes, nth: u32) {
    let s3 = rig.s3();
    tokio::select! {
        answer = s3.put(BUCKET, key, bytes.clone()) => panic!("a halted ledger gave {answer:?}"),
        () = wait_for_metric(rig, "writes_in_flight", nth) => {}
    }
}

pub(crate) async fn s3api(rig: &Rig, operation: &str, more: &[&str]) -> Value {
    rig.aws(["s3api", operation, "--bucket", BUCKET].iter().chain(more)).await.json()
}

/// All that a client or an operator can learn from the catalogue.
pub(crate) async fn catalogue(rig: &Rig) -> (Value, Value, gateway::Usage) {
    let buckets = rig.aws(["s3api", "list-buckets"]).await.json();
    (buckets, s3api(rig, "list-object-versions", &[]).await, usage(rig))
}

pub(crate) fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in from.read_dir().unwrap().flatten().filter(|file| file.path().is_file()) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[tokio::test]
async fn a_save_outlives_its_client_and_a_retry_joins_it_unless_a_newer_write_came_between() {
    let rig = Setup::default().start().await;
    let s3 = rig.s3();
    s3.ensure_bucket(BUCKET).await.unwrap();
    let (large, first, second) = (random_bytes(200_000), random_bytes(100), random_bytes(100));
    let paused = halt_ledger(&rig);
    put_and_hang_up(&rig, "abandoned", &first, 1).await;
    put_and_hang_up(&rig, "retried", &large, 2).await;
    put_and_hang_up(&rig, "raced", &first, 3).await;
    put_and_hang_up(&rig, "raced", &second, 4).await;

    let retries = [("retried", &large), ("raced", &first)];
    let retries = join_all(retries.map(|(key, bytes)| s3.put(BUCKET, key, bytes.clone())));
    let (answers, ()) = tokio::join!(retries, async {
        wait_for_metric(&rig, "writes_joined_total", 1).await;
        wait_for_metric(&rig, "writes_in_flight", 5).await;
        paused.iter().for_each(Process::resume);
    });
    assert_eq!(answers, [Ok(()), Ok(())]);
    assert_eq!(rig.read("raced").await.unwrap(), first);
    wait_for_metric(&rig, "writes_in_flight", 0).await;
    assert_eq!(rig.read("abandoned").await.unwrap(), first);
    assert_eq!(rig.read("retried").await.unwrap(), large);
    assert_eq!((usage(&rig).versions, usage(&rig).bytes), (5, 200_400));
}

#[tokio::test]
async fn a_gateway_with_an_old_or_empty_disk_answers_as_it_did_before() {
    let rig = Setup::default().start().await;
    let (s3, old_disk) = (rig.s3(), rig.path("old disk"));
    let (early, late) = (random_bytes(150_000), random_bytes(150_000));
    for key in ["kept", "overwritten", "deleted"] {
        rig.save(key, &early).await;
    }
    s3.ensure_bucket("removed").await.unwrap();
    rig.restart_gateway(|gateway| copy_files(&gateway.data_dir, &old_disk)).await;
    rig.wait_for_gateway().await;

    rig.save("overwritten", &late).await;
    s3.delete(BUCKET, "deleted").await.unwrap();
    s3api(&rig, "copy-object", &["--key=copy", "--copy-source=lab/kept"]).await;
    rig.aws(["s3", "rb", "s3://removed"]).await.ok();
    s3.ensure_bucket("empty").await.unwrap();
    let racing = (0..20).map(|_| s3.put(BUCKET, "raced", random_bytes(20_000)));
    assert!(join_all(racing).await.iter().all(Result::is_ok));
    let (before, winner) = (catalogue(&rig).await, rig.read("raced").await.unwrap());

    for disk in [Some(&old_disk), None] {
        rig.restart_gateway(|gateway| {
            gateway.empty_data_dir();
            disk.inspect(|disk| copy_files(disk, &gateway.data_dir));
        })
        .await;
        // The very first answer must be right, so this does not wait for readiness.
        let answered = async || match rig.read("overwritten").await {
            Err(S3Error::Broken(_) | S3Error::Answered { status: 503, .. }) => None,
            answer => Some(answer),
        };
        assert_eq!(rig::wait_for_some("an answer", answered).await.unwrap(), late);
        assert_eq!(catalogue(&rig).await, before);
        assert_eq!(rig.read("raced").await.unwrap(), winner);
        assert_refused(rig.read("deleted").await, (404, "NoSuchKey"));
        let receipt = rig.s3().receipt(BUCKET, "copy").await.unwrap();
        client::verify_with_data(&receipt, &rig.network().genesis().key, &early[..]).unwrap();
    }
    rig.wait_for_gateway().await;
    rig.save("raced", &late).await;
    assert_eq!(rig.read("raced").await.unwrap(), late);
}

#[tokio::test]
async fn an_old_disk_catches_up_on_a_sector_that_has_grown_since_its_bookmark() {
    let rig = Setup::default().start().await;
    let (gateway, old_disk, bytes) = (&rig.gateways()[0], rig.path("old disk"), random_bytes(10));
    let sector_of = async |key: &str| rig.save(key, &bytes).await.claim.record.place.sector;
    let known = [sector_of("first").await, sector_of("second").await];
    let moves = async || gateway.metric(r#"job_runs_total{job="bookmark",outcome="ok"}"#).await;
    let before = moves().await;
    wait_for("the bookmark to pass both files", async || moves().await >= before + 2.0).await;
    gateway.while_frozen(|| copy_files(&gateway.data_dir, &old_disk)).await;
    wait_for("one of their sectors to grow", async || known.contains(&sector_of("later").await))
        .await;

    let before = catalogue(&rig).await;
    rig.restart_gateway(|gateway| {
        gateway.empty_data_dir();
        copy_files(&old_disk, &gateway.data_dir);
    })
    .await;
    rig.wait_for_gateway().await;
    assert_eq!(catalogue(&rig).await, before);
}

#[tokio::test]
async fn uploads_in_flight_at_a_crash_are_whole_or_absent_and_stay_so() {
    let rig = Setup::default().start().await;
    let s3 = rig.s3();
    s3.ensure_bucket(BUCKET).await.unwrap();
    let files: Vec<_> = (0..60).map(|n| (n.to_string(), random_bytes(n * 3000))).collect();
    let put = async |(key, bytes): &(String, Bytes)| s3.put(BUCKET, key, bytes.clone()).await;
    let (answers, ()) = tokio::join!(join_all(files.iter().map(put)), async {
        wait_for("a receipt", async || usage(&rig).versions > 0).await;
        rig.restart_gateway(|_| ()).await;
    });
    rig.wait_for_gateway().await;
    for ((key, bytes), answer) in files.iter().zip(answers) {
        match rig.read(key).await {
            Ok(read) => assert!(read == bytes && !answer.is_err_and(|error| error.is_refusal())),
            Err(error) => assert!(error.is_not_found() && answer.is_err(), "{key}: {error}"),
        }
    }
    let after_the_crash = catalogue(&rig).await;
    rig.restart_gateway(Process::empty_data_dir).await;
    rig.wait_for_gateway().await;
    assert_eq!(catalogue(&rig).await, after_the_crash);
}

#[tokio::test]
async fn a_gateway_that_cannot_catch_up_refuses_rather_than_say_a_file_is_missing() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    let bytes = random_bytes(1000);
    rig.save("kept", &bytes).await;
    join_all(rig.nodes().iter().map(Process::kill)).await;
    rig.restart_gateway(Process::empty_data_dir).await;
    wait_for("a complaint", async || rig.gateways()[0].log().contains("lost_sectors")).await;
    assert_refused(rig.read("kept").await, (503, "ServiceUnavailable"));
    rig.nodes()[0].restart().await;
    wait_for("the file", async || rig.read("kept").await == Ok(bytes.clone())).await;
}

#[tokio::test]
async fn too_few_nodes_refuse_an_upload_for_good_and_free_of_charge() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    let s3 = rig.s3();
    s3.ensure_bucket(BUCKET).await.unwrap();
    rig.nodes()[0].kill().await;
    let refusal = s3.put(BUCKET, "refused", random_bytes(100_000)).await;
    assert_refused(refusal, (503, "ServiceUnavailable"));
    assert!(!s3.is_ready().await);

    rig.nodes()[0].restart().await;
    rig.restart_gateway(Process::empty_data_dir).await;
    rig.wait_for_gateway().await;
    assert_refused(rig.read("refused").await, (404, "NoSuchKey"));
    assert_eq!(usage(&rig), gateway::Usage::default());
}

async fn rig_with_a_small_queue() -> Rig {
    let rig = Setup::default().start().await;
    let small = gateway::Config { queue_bytes: Some(1 << 20), ..config(&rig) };
    let write = |gateway: &Process| {
        fs::write(gateway.file("config.toml"), toml::to_string(&small).unwrap()).unwrap();
    };
    rig.restart_gateway(write).await;
    rig.wait_for_gateway().await;
    rig
}

#[tokio::test]
async fn bodies_on_the_disk_wait_for_a_full_queue() {
    let rig = rig_with_a_small_queue().await;
    let s3 = rig.s3();
    s3.ensure_bucket(BUCKET).await.unwrap();
    let paused = halt_ledger(&rig);
    let put = async |n: u32| s3.put(BUCKET, &n.to_string(), random_bytes(100_000)).await;
    let resume = async {
        wait_for_metric(&rig, "writes_in_flight", 40).await;
        paused.iter().for_each(Process::resume);
        Ok(())
    };
    tokio::try_join!(try_join_all((0..40).map(put)), resume).unwrap();
    assert_eq!(usage(&rig).versions, 40);
}

#[tokio::test]
async fn put_and_status_say_what_an_upload_waits_for() {
    use tokio::io::{AsyncBufReadExt, BufReader};

    // The upload must wait, and not be refused, however slowly this runs.
    let mut setup = Setup { nodes: 3, ..Setup::default() };
    setup.profile.append_ticks = u32::MAX;
    let rig = setup.start().await;
    rig.save("first", &random_bytes(1000)).await;
    let says_so =
        |text: &str| text.contains("uploads are waiting for") && text.contains("storage nodes");
    assert!(!rig.cli(["status"]).await.ok().contains("waiting for"));

    fs::write(rig.path("file"), "reads").unwrap();
    rig.nodes().iter().for_each(Process::pause);
    let mut put = rig.command(rig::binary());
    put.arg("put").arg(rig.path("file")).arg(format!("s3://{BUCKET}/file"));
    let mut put = put.stderr(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(put.stderr.take().unwrap()).lines();
    while !says_so(&lines.next_line().await.unwrap().expect("`put` gave no reason")) {}
    wait_for("the reason", async || says_so(&rig.cli(["status"]).await.stdout)).await;
}

#[tokio::test]
async fn a_full_queue_refuses_uploads_and_charges_only_for_the_others() {
    let rig = rig_with_a_small_queue().await;
    let s3 = rig.s3();
    s3.ensure_bucket(BUCKET).await.unwrap();

    let paused = halt_ledger(&rig);
    let put = async |n: u32| (n, s3.put(BUCKET, &format!("{n:03}"), random_bytes(30_000)).await);
    let mut answers = futures::stream::iter(0..100).map(put).buffer_unordered(100);
    assert_refused(answers.next().await.unwrap().1, (503, "SlowDown"));
    paused.iter().for_each(Process::resume);
    let mut saved = Vec::new();
    while let Some((n, answer)) = answers.next().await {
        match answer {
            Ok(()) => saved.push(format!("{n:03}")),
            refusal => assert_refused(refusal, (503, "SlowDown")),
        }
    }
    saved.sort();
    assert_eq!(s3.list(BUCKET, "").await.unwrap(), saved);
    assert!(!saved.is_empty() && usage(&rig).versions == saved.len() as u64);
}

#[tokio::test]
async fn a_read_that_fails_midway_breaks_the_connection() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    // Far more than the sockets and the reader hold ahead of a client that has stopped reading.
    let bytes = random_bytes(16 << 20);
    rig.save("large", &bytes).await;
    let mut read = Box::pin(rig.s3().get_stream(BUCKET, "large").await.unwrap());
    join_all(rig.nodes().iter().map(Process::kill)).await;
    let mut got = Vec::new();
    let end = loop {
        match read.try_next().await {
            Ok(Some(more)) => got.extend(more),
            end => break end,
        }
    };
    assert!(matches!(end, Err(S3Error::Broken(_))) && bytes.starts_with(&got), "{end:?}");
    assert_refused(rig.read("large").await, (503, "ServiceUnavailable"));
}

/// Otherwise the gateway pays for the parts before that one, and the tenant for nothing.
#[tokio::test]
async fn a_completion_that_has_begun_cannot_be_robbed_of_its_last_part() {
    let rig = rig_with_a_small_queue().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let upload = s3api(&rig, "create-multipart-upload", &["--key=f"]).await["UploadId"].take();
    let id = format!("--upload-id={}", upload.as_str().unwrap());
    let send = async |number: usize, bytes: &[u8]| {
        fs::write(rig.path("part"), bytes).unwrap();
        let more = ["--key=f", &id, &format!("--part-number={number}"), "--body=part"];
        let tag = s3api(&rig, "upload-part", &more).await["ETag"].take();
        format!(r#"{{"PartNumber": {number}, "ETag": {tag}}}"#)
    };
    let bytes = random_bytes((5 << 20) + 1);
    let (first, last) = (send(1, &bytes[..5 << 20]).await, send(2, &bytes[5 << 20..]).await);

    let paused = halt_ledger(&rig);
    let complete =
        ["--key=f", &id, &format!(r#"--multipart-upload={{"Parts": [{first}, {last}]}}"#)];
    tokio::join!(s3api(&rig, "complete-multipart-upload", &complete), async {
        wait_for_metric(&rig, r#"s3_response_seconds_count{method="POST",status="200"}"#, 2).await;
        send(2, b"another").await;
        paused.iter().for_each(Process::resume);
    });
    assert!(rig.read("f").await.unwrap() == bytes);
}

#[tokio::test]
async fn parts_need_no_ledger_outlive_a_crash_and_are_checked_before_they_are_saved() {
    let rig = Setup::default().start().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let bytes = random_bytes(100_000);
    fs::write(rig.path("part"), &bytes).unwrap();
    let paused = halt_ledger(&rig);
    let upload = s3api(&rig, "create-multipart-upload", &["--key=f"]).await["UploadId"].take();
    let (upload, id) =
        (upload.as_str().unwrap(), format!("--upload-id={}", upload.as_str().unwrap()));
    let send_part = ["--key=f", &id, "--part-number=1", "--body=part"];
    let tag = s3api(&rig, "upload-part", &send_part).await["ETag"].take();
    paused.iter().for_each(Process::resume);
    let parts = format!(r#"--multipart-upload={{"Parts": [{{"PartNumber": 1, "ETag": {tag}}}]}}"#);
    let complete = ["s3api", "complete-multipart-upload", "--bucket=lab", "--key=f", &id, &parts];

    let spooled = rig.gateways()[0].data_dir.join("spool").join(upload).read_dir().unwrap();
    let spooled = spooled.flatten().next().unwrap().path();
    rig.restart_gateway(|_| fs::write(&spooled, random_bytes(bytes.len())).unwrap()).await;
    rig.wait_for_gateway().await;
    rig.aws(complete).await.fails_with("InvalidPart");
    fs::write(&spooled, &bytes).unwrap();
    // A completion that takes long sends its status first, and keeps the client waiting.
    let paused = halt_ledger(&rig);
    let (done, ()) = tokio::join!(rig.aws(complete), async {
        wait_for_metric(&rig, r#"s3_response_seconds_count{method="POST",status="200"}"#, 1).await;
        paused.iter().for_each(Process::resume);
    });
    let done: Value = done.json();
    assert_eq!(rig.read("f").await.unwrap(), bytes);

    rig.restart_gateway(Process::empty_data_dir).await;
    rig.wait_for_gateway().await;
    assert_eq!(rig.aws(complete).await.json::<Value>(), done);
    assert_eq!(usage(&rig).versions, 1);
}

#[tokio::test]
async fn a_gateway_is_not_ready_while_the_ledger_is_halted() {
    let rig = Setup::default().start().await;
    rig.save("key", &random_bytes(1000)).await;
    let (s3, paused) = (rig.s3(), halt_ledger(&rig));
    // Once reads have stopped too, it is not ready for that reason.
    wait_for("it to say so", async || !s3.is_ready().await && rig.read("key").await.is_ok()).await;
    paused.iter().for_each(Process::resume);
    rig.wait_for_gateway().await;
}

#[tokio::test]
async fn with_the_ledger_halted_an_intact_catalogue_serves_reads_and_an_old_one_does_not() {
    let rig = Setup::default().start().await;
    let (gateway, old_disk) = (&rig.gateways()[0], rig.path("old disk"));
    let (early, late) = (random_bytes(1000), random_bytes(1000));
    rig.save("key", &early).await;
    gateway.while_frozen(|| copy_files(&gateway.data_dir, &old_disk)).await;
    rig.save("key", &late).await;
    let paused = halt_ledger(&rig);
    put_and_hang_up(&rig, "in doubt", &early, 1).await;

    rig.restart_gateway(|_| ()).await;
    assert_eq!(first_answer(&rig.s3(), "key").await.unwrap(), late);
    assert_refused(rig.read("in doubt").await, (503, "ServiceUnavailable"));
    assert_refused(rig.s3().put(BUCKET, "new", early).await, (503, "ServiceUnavailable"));

    rig.restart_gateway(|gateway| {
        gateway.empty_data_dir();
        copy_files(&old_disk, &gateway.data_dir);
    })
    .await;
    let (s3, complaints) = (rig.s3(), gateway.log().matches("cannot catch up").count());
    let (answer, ()) = tokio::join!(first_answer(&s3, "key"), async {
        let has_tried = async || gateway.log().matches("cannot catch up").count() > complaints;
        wait_for("the gateway to find the ledger halted", has_tried).await;
        paused.iter().for_each(Process::resume);
    });
    assert_eq!(answer.unwrap(), late);
}

#[tokio::test]
async fn a_flood_of_unsigned_probes_shares_its_queries_of_the_catalogue() {
    const CALLERS: usize = 200;
    const PROBES_EACH: usize = 10;
    let rig = Setup::default().start().await;
    let (gateway, s3) = (&rig.gateways()[0], rig.s3());
    let reads = async || gateway.metric(r#"catalogue_seconds_count{call="read"}"#).await as usize;
    let before = reads().await;
    let probe = async |_| {
        for _ in 0..PROBES_EACH {
            wait_for("the gateway to be ready", async || s3.is_ready().await).await;
        }
    };
    join_all((0..CALLERS).map(probe)).await;
    let reads = reads().await - before;
    assert!((PROBES_EACH..CALLERS * PROBES_EACH).contains(&reads), "{reads} queries");
}

#[tokio::test]
async fn a_batch_delete_that_the_network_refuses_is_no_success() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    rig.save("key", &random_bytes(100)).await;
    rig.nodes()[0].kill().await;
    let batch = ["s3api", "delete-objects", "--bucket", BUCKET, "--delete=Objects=[{Key=key}]"];
    // After an early status the refusal is a broken connection, so its words vary.
    assert!(!rig.aws(batch).await.succeeded);
    rig.read("key").await.unwrap();
}
