//! Uploads in parts that are saved as they arrive: what survives a kill, and what each costs.

use std::cell::Cell;
use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use protocol::Profile;
use rig::{BUCKET, Process, Ran, Rig, binary, random_bytes, wait_for};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore, watch};

use crate::clients::{assert_same, for_large_files};
use crate::gateway_faults::{catalogue, s3api};
use crate::interceptor::{Verdict, intercepted};
use crate::s3::usage;

const MIB: usize = 1 << 20;
/// `put` sends it as 64 MiB and 8 MiB.
const FILE_BYTES: usize = 72 * MIB;
const PUT: [&str; 3] = ["put", "file", "s3://lab/"];

/// A link to the gateway that carries only so many bytes up, on all its connections together, and
/// then stalls. It also swallows the first request for a sealed receipt.
struct Link {
    allowance: Semaphore,
    /// While this is true, a second part waits for the answer to the first.
    awaits_first_part: watch::Sender<bool>,
    has_swallowed: AtomicBool,
    stalled: Notify,
}

impl Link {
    fn allowing(size_bytes: usize) -> Arc<Self> {
        let allowance = Semaphore::new(size_bytes);
        let (awaits_first_part, has_swallowed, stalled) = Default::default();
        Arc::new(Self { allowance, awaits_first_part, has_swallowed, stalled })
    }

    /// Runs a command over the link. Dropping this kills it.
    async fn run(self: &Arc<Self>, rig: &Rig, args: &[&str]) -> Ran {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut command = rig.command(binary());
        command.env("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
        let serve = async {
            let mut connections = tokio::task::JoinSet::new();
            loop {
                let (lab, _) = listener.accept().await.unwrap();
                connections.spawn(self.clone().carry(lab, rig.s3_endpoint(0)));
            }
        };
        tokio::select! { ran = Ran::of(command.args(args).kill_on_drop(true)) => ran, never = serve => never }
    }

    async fn carry(self: Arc<Self>, mut lab: TcpStream, endpoint: String) -> std::io::Result<()> {
        let mut gateway = TcpStream::connect(&endpoint["http://".len()..]).await?;
        let (mut from_lab, mut to_lab) = lab.split();
        let (mut from_gateway, mut to_gateway) = gateway.split();
        let has_first_part = AtomicBool::new(false);
        let up = async {
            let mut buffer = vec![0; 64 << 10];
            while let length @ 1.. = from_lab.read(&mut buffer).await? {
                let bytes = &buffer[..length];
                let is_part = |query| {
                    bytes.starts_with(b"PUT ") && String::from_utf8_lossy(bytes).contains(query)
                };
                has_first_part.fetch_or(is_part("partNumber=1"), Ordering::Relaxed);
                if is_part("partNumber=2") {
                    _ = self.awaits_first_part.subscribe().wait_for(|awaits| !awaits).await;
                }
                if bytes.starts_with(b"GET ")
                    && String::from_utf8_lossy(bytes).contains("receipt=sealed")
                    && !self.has_swallowed.swap(true, Ordering::Relaxed)
                {
                    self.stalled.notify_one();
                    continue;
                }
                if self.allowance.available_permits() < length {
                    self.stalled.notify_one();
                }
                self.allowance.acquire_many(length as u32).await.unwrap().forget();
                to_gateway.write_all(bytes).await?;
            }
            Ok(())
        };
        let down = async {
            let mut buffer = vec![0; 64 << 10];
            while let length @ 1.. = from_gateway.read(&mut buffer).await? {
                to_lab.write_all(&buffer[..length]).await?;
                if has_first_part.load(Ordering::Relaxed) {
                    self.awaits_first_part.send_replace(false);
                }
            }
            Ok(())
        };
        tokio::select! { ended = up => ended, ended = down => ended }
    }
}

/// Kills `put` when its first part has been acknowledged, and half of its second has been sent.
async fn put_and_kill(rig: &Rig) {
    let link = Link::allowing(68 * MIB);
    link.awaits_first_part.send_replace(true);
    tokio::select! {
        ran = link.run(rig, &PUT) => panic!("it should have stalled: {}", ran.ok()),
        () = link.stalled.notified() => {}
    }
}

pub(crate) fn spooled_parts(rig: &Rig) -> usize {
    let folders = rig.gateways()[0].data_dir.join("spool").read_dir().unwrap().flatten();
    folders.filter_map(|folder| folder.path().read_dir().ok()).flatten().count()
}

/// Sends the file `part`, which is too long to wait for the completion, and sees it leave the spool.
async fn send_part(rig: &Rig, id: &str) -> Value {
    let sent = s3api(rig, "upload-part", &["--key=f", id, "--part-number=1", "--body=part"]).await;
    wait_for("the part to be saved", async || spooled_parts(rig) == 0).await;
    json!({ "Parts": [{ "PartNumber": 1, "ETag": sent["ETag"] }] })
}

async fn begin_upload(rig: &Rig) -> String {
    let begun = s3api(rig, "create-multipart-upload", &["--key=f"]).await;
    format!("--upload-id={}", begun["UploadId"].as_str().unwrap())
}

#[tokio::test]
async fn put_outlasts_its_own_death_and_the_gateways_and_sends_and_pays_for_no_part_twice() {
    let rig = for_large_files().start().await;
    fs::write(rig.path("file"), random_bytes(FILE_BYTES)).unwrap();
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let quote = rig.s3().quote(&[FILE_BYTES as u64]).await.unwrap();
    put_and_kill(&rig).await;

    let link = Link::allowing(MIB);
    let put = [&PUT[..], &["--wait-sealed", "--json"]].concat();
    let faults = async {
        // Once in the middle of the second part, and once while it waits for the seal.
        for more_bytes in [9 * MIB, 0] {
            link.stalled.notified().await;
            rig.restart_gateway(|_| {}).await;
            rig.wait_for_gateway().await;
            _ = futures::FutureExt::now_or_never(link.stalled.notified());
            link.allowance.add_permits(more_bytes);
        }
        assert!(link.has_swallowed.load(Ordering::Relaxed), "too much was sent again");
    };
    let saved = async { assert_eq!(link.run(&rig, &put).await.json::<Value>()["form"], "sealed") };
    tokio::join!(saved, faults);
    assert_eq!(usage(&rig).spent, quote.spent + quote.price);

    let before = catalogue(&rig).await;
    rig.restart_gateway(Process::empty_data_dir).await;
    rig.wait_for_gateway().await;
    assert_eq!(catalogue(&rig).await, before);
    rig.cli(["get", "s3://lab/file", "out"]).await.ok();
    assert_same(&rig, "file", "out").await;
}

#[tokio::test]
async fn put_sends_a_part_again_that_has_rotted_at_the_gateway() {
    let (rig, bytes) = (for_large_files().start().await, random_bytes(64 * MIB + 1000));
    fs::write(rig.path("file"), &bytes).unwrap();
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let id = begin_upload(&rig).await;
    fs::write(rig.path("part"), &bytes[..64 * MIB]).unwrap();
    send_part(&rig, &id).await;
    fs::write(rig.path("part"), &bytes[64 * MIB..]).unwrap();
    s3api(&rig, "upload-part", &["--key=f", &id, "--part-number=2", "--body=part"]).await;
    let folders = rig.gateways()[0].data_dir.join("spool").read_dir().unwrap().flatten();
    let mut parts = folders.filter_map(|folder| folder.path().read_dir().ok()).flatten();
    fs::write(parts.next().unwrap().unwrap().path(), random_bytes(1000)).unwrap();

    rig.cli(["put", "file", "s3://lab/f"]).await.ok();
    assert!(rig.read("f").await.unwrap() == bytes);
}

/// A slow completion has had its 200 by the time it is refused.
#[tokio::test]
async fn put_sends_its_parts_again_if_one_is_unavailable_and_outlasts_a_second_refusal() {
    let rig = for_large_files().start().await;
    fs::write(rig.path("file"), random_bytes(64 * MIB + 1000)).unwrap();
    let (completions, resent) = (Cell::new(0), Cell::new(0));
    let judge = |line: &str| {
        if line.contains("partNumber=") && completions.get() == 1 {
            resent.update(|parts| parts + 1);
        }
        if line.starts_with("POST") && line.contains("uploadId=") {
            completions.update(|count| count + 1);
            // The third is only to end the command, since really saving the file takes long.
            let code = if completions.get() <= 2 { "PartUnavailable" } else { "ThirdAttempt" };
            return Verdict::Answer(200, code);
        }
        Verdict::Carry
    };
    intercepted(&rig, &PUT, judge).await.fails_with("ThirdAttempt");
    assert!(resent.get() >= 2, "only {} parts were sent again", resent.get());
}

/// Once no more parts are sent, the usual time limit on refusals ends the command.
#[tokio::test]
async fn put_stops_sending_its_parts_again_if_one_is_always_unavailable() {
    let rig = for_large_files().start().await;
    fs::write(rig.path("file"), random_bytes(64 * MIB + 1000)).unwrap();
    let completions = Cell::new(0);
    let judge = |line: &str| {
        let is_part = line.contains("partNumber=");
        assert!(!is_part || completions.get() < 5, "the parts are sent a fourth time");
        if line.starts_with("POST") && line.contains("uploadId=") {
            completions.update(|count| count + 1);
            let code = if completions.get() <= 5 { "PartUnavailable" } else { "SixthAttempt" };
            return Verdict::Answer(200, code);
        }
        Verdict::Carry
    };
    let ran = intercepted(&rig, &PUT, judge).await;
    // On a slow machine the time limit may come first.
    assert!(
        ["SixthAttempt", "PartUnavailable"].iter().any(|it| ran.stderr.contains(it)),
        "{ran:?}"
    );
    assert!(!ran.succeeded);
}

#[tokio::test]
async fn put_does_not_say_that_nothing_was_saved_after_a_completion_that_had_no_answer() {
    let rig = for_large_files().start().await;
    fs::write(rig.path("file"), random_bytes(64 * MIB + 1000)).unwrap();
    let judge = |line: &str| {
        if !(line.starts_with("POST") && line.contains("uploadId=")) {
            return Verdict::Carry;
        }
        // With another time of modification, `put` would begin afresh.
        let file = fs::File::options().write(true).open(rig.path("file")).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(b"edited meanwhile", 0).unwrap();
        file.set_modified(modified).unwrap();
        Verdict::HangUp
    };
    intercepted(&rig, &PUT, judge).await.fails_with("may now have the bytes that it had before");
}

#[tokio::test]
async fn put_takes_up_no_part_of_a_file_that_has_changed_since() {
    let rig = for_large_files().start().await;
    fs::write(rig.path("file"), random_bytes(FILE_BYTES)).unwrap();
    put_and_kill(&rig).await;
    fs::write(rig.path("file"), random_bytes(FILE_BYTES)).unwrap();
    rig.cli(PUT).await.ok();
}

#[tokio::test]
async fn a_part_leaves_the_spool_at_once_and_an_abandoned_one_is_never_charged_or_listed() {
    let rig = for_large_files().start().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    fs::write(rig.path("part"), random_bytes(17 * MIB)).unwrap();
    let before = catalogue(&rig).await;
    let id = begin_upload(&rig).await;
    for _ in 0..2 {
        send_part(&rig, &id).await;
    }
    rig.aws(["s3api", "abort-multipart-upload", "--bucket=lab", "--key=f", &id]).await.ok();

    assert_eq!(catalogue(&rig).await, before);
    rig.restart_gateway(Process::empty_data_dir).await;
    rig.wait_for_gateway().await;
    assert_eq!(catalogue(&rig).await, before);
}

/// An abort deletes the upload's folder, and a catalogue that is restored afterwards lists it again.
#[tokio::test]
async fn an_upload_whose_folder_is_gone_is_not_completed_from_the_parts_on_the_nodes() {
    let rig = for_large_files().start().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    fs::write(rig.path("part"), random_bytes(17 * MIB)).unwrap();
    let id = begin_upload(&rig).await;
    let parts = format!("--multipart-upload={}", send_part(&rig, &id).await);
    for entry in rig.gateways()[0].data_dir.join("spool").read_dir().unwrap().flatten() {
        _ = fs::remove_dir(entry.path());
    }

    let complete = ["s3api", "complete-multipart-upload", "--bucket=lab", "--key=f", &id, &parts];
    rig.aws(complete).await.fails_with("InvalidPart");
    assert!(rig.read("f").await.is_err());
}

#[tokio::test]
async fn a_file_gets_its_whole_term_however_long_ago_its_parts_were_saved() {
    let mut setup = for_large_files();
    setup.profile = Profile { open_windows: 3, ..setup.profile };
    let rig = setup.start().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let bytes = random_bytes(17 * MIB);
    fs::write(rig.path("part"), &bytes).unwrap();
    let id = begin_upload(&rig).await;
    let parts = format!("--multipart-upload={}", send_part(&rig, &id).await);

    let now = rig.wait_for_windows(5).await;
    s3api(&rig, "complete-multipart-upload", &["--key=f", &id, &parts]).await;
    let receipt = rig.s3().receipt(BUCKET, "f").await.unwrap();
    assert!(receipt.ends() >= now.after(rig.profile().term_windows));
    assert!(rig.read("f").await.unwrap() == bytes);
}

/// Which answer the gateway gives depends on how far the other completion has got.
#[tokio::test]
async fn put_begins_afresh_if_the_upload_that_it_took_up_is_completed_with_other_parts() {
    let (rig, bytes) = (for_large_files().start().await, random_bytes(64 * MIB + 1000));
    fs::write(rig.path("file"), &bytes).unwrap();
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let id = begin_upload(&rig).await;
    fs::write(rig.path("part"), &bytes[..64 * MIB]).unwrap();
    let parts = format!("--multipart-upload={}", send_part(&rig, &id).await);
    let put = ["put", "file", "s3://lab/f"];

    for code in ["ConditionalRequestConflict", "OperationAborted"] {
        let judge = |line: &str| match line.starts_with("POST /lab/f?") {
            true if line.contains("uploadId=") => Verdict::Answer(409, code),
            // This is only to end the command, since really saving the file takes long.
            true => Verdict::Answer(400, "BegunAfresh"),
            false => Verdict::Carry,
        };
        intercepted(&rig, &put, judge).await.fails_with("BegunAfresh");
    }

    let is_open = Cell::new(true);
    let complete_first = |line: &str| {
        if line.starts_with("POST") && line.contains("uploadId=") && is_open.take() {
            let mut aws = rig.command("aws").into_std();
            aws.args([
                "s3api",
                "complete-multipart-upload",
                "--bucket=lab",
                "--key=f",
                &id,
                &parts,
            ]);
            assert!(aws.output().unwrap().status.success());
        }
        Verdict::Carry
    };
    intercepted(&rig, &put, complete_first).await.ok();
    assert!(!is_open.get() && rig.read("f").await.unwrap() == bytes);
}
