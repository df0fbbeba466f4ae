//! A lab's commands cost it neither its own copy of a file, nor a saved version, nor its credit.

use std::fs;
use std::num::NonZeroU32;
use std::os::unix::fs::FileTypeExt;
use std::pin::pin;
use std::process::Stdio;
use std::time::Duration;

use cheat::{Liar, Lie};
use futures::StreamExt;
use futures::future::join_all;
use protocol::calls::question::IsDecoded;
use protocol::calls::report::GetStatus;
use protocol::{Committee, Credits, Form, Profile, REPLICAS, ReplicaId, SectorId};
use rig::{
    BUCKET, PATIENCE, Process, Ran, Rig, Setup, binary, random_bytes, small_profile, stand_in,
    wait_for, wait_for_some,
};
use tokio::io::{
    AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy, copy_bidirectional,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Child;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::audit::{AUDIT, put, report};
use crate::clients::for_large_files;
use crate::damage::three_nodes;
use crate::gateway_faults::{copy_files, halt_ledger, put_and_hang_up};

const MIB: usize = 1 << 20;

#[tokio::test]
async fn nothing_vouches_for_a_sealed_file_while_two_of_its_replicas_are_faulty() {
    let rig = three_nodes().start().await;
    let names = ["masked", "sealed"];
    for name in names {
        put(&rig, name).await;
    }
    rig.cli(["put", "sealed", "s3://lab/", "--wait-sealed"]).await.ok();
    rig.wait_until_sealed().await;
    for node in &rig.nodes()[..2] {
        node.kill().await;
    }
    wait_for("both to be marked", async || {
        let failed = !rig.cli(AUDIT).await.succeeded;
        let is_marked = |file| report(&rig)["files"][file]["problem"].to_string().contains("2 of");
        failed && is_marked(0) && is_marked(1)
    })
    .await;

    let s3 = rig.s3();
    let mut waits = Vec::new();
    for name in names {
        let answer = timeout(Duration::from_secs(3), s3.sealed_receipt(BUCKET, name)).await;
        assert!(!matches!(answer, Ok(Ok(_))), "the gateway vouched for `{name}`");
        let mut command = rig.command(binary());
        command.args(["put", name, "s3://lab/", "--wait-sealed"]);
        let mut wait = command.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let mut said = BufReader::new(wait.stderr.take().unwrap()).lines();
        while !said.next_line().await.unwrap().expect("it waits").contains("keep your own") {}
        assert!(wait.try_wait().unwrap().is_none());
        waits.push((wait, said));
    }

    for node in &rig.nodes()[..2] {
        node.restart().await;
    }
    for (mut wait, _said) in waits {
        assert!(timeout(PATIENCE, wait.wait()).await.unwrap().unwrap().success());
    }
}

/// Runs `put` over a link that rewrites the file in place once it has carried the first bytes.
async fn put_while_rewritten(rig: &Rig, size_bytes: usize) -> Ran {
    let path = rig.path("file");
    fs::write(&path, vec![b'a'; size_bytes]).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command = rig.command(binary());
    command.env("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
    let carry = async |mut lab: TcpStream| -> std::io::Result<()> {
        let mut gateway = TcpStream::connect(&rig.s3_endpoint(0)["http://".len()..]).await?;
        let ((from_lab, mut to_lab), (mut from_gateway, mut to_gateway)) =
            (lab.split(), gateway.split());
        let mut start = from_lab.take(MIB as u64);
        let sent_bytes = tokio::select! {
            sent = copy(&mut start, &mut to_gateway) => sent?,
            _ = copy(&mut from_gateway, &mut to_lab) => return Ok(()),
        };
        if sent_bytes == MIB as u64 {
            let mut file = fs::File::options().write(true).open(&path)?;
            std::io::Write::write_all(&mut file, &vec![b'b'; size_bytes])?;
        }
        copy_bidirectional(&mut lab, &mut gateway).await.map(drop)
    };
    let connections = futures::stream::repeat(()).then(async |()| listener.accept().await.unwrap());
    let serve = connections.for_each_concurrent(None, async |(lab, _)| _ = carry(lab).await);
    tokio::select! {
        ran = Ran::of(command.args(["put", "file", "s3://lab/"])) => ran,
        () = serve => unreachable!(),
    }
}

#[tokio::test]
async fn a_file_that_is_rewritten_during_put_does_not_replace_the_saved_version() {
    let rig = for_large_files().start().await;
    let good = random_bytes(1000);
    rig.save("file", &good).await;
    for size_bytes in [48 * MIB, 65 * MIB] {
        let ran = put_while_rewritten(&rig, size_bytes).await;
        assert!(rig.read("file").await.unwrap() == good, "a torn file of {size_bytes} bytes");
        ran.fails_with("changed while it was being sent");
    }
}

#[tokio::test]
async fn get_spares_pipes_and_drafts_and_writes_no_more_than_the_receipt_is_for() {
    let rig = stand_in().await;
    put(&rig, "file").await;
    Ran::of(rig.command("mkfifo").arg("pipe")).await.ok();
    rig.cli(["get", "s3://lab/file", "pipe"]).await.fails_with("is left alone");
    rig.cli(["receipt", "s3://lab/file", "--out=pipe"]).await.fails_with("is left alone");
    assert!(fs::metadata(rig.path("pipe")).unwrap().file_type().is_fifo());

    let (liar, mut get) = (Liar::start(&rig, Lie::PadsDownloads).await, rig.command(binary()));
    get.env("AWS_ENDPOINT_URL", liar.endpoint()).args(["get", "s3://lab/file", "out/"]);
    Ran::of(&mut get).await.fails_with("more arrived than its receipt is for");
    assert_eq!(fs::read_dir(rig.path("out")).unwrap().count(), 0);

    let draft = ".lanternvault-0123456789abcdef.part";
    rig.save(draft, &random_bytes(10)).await;
    rig.cli(["get", "s3://lab", "out"]).await.fails_with("not safe as a path");
    assert!(rig.path("out/file").exists() && !rig.path("out").join(draft).exists());
}

#[tokio::test]
async fn credit_for_one_of_two_large_files_buys_that_one() {
    let rig = for_large_files().start().await;
    fs::create_dir(rig.path("run")).unwrap();
    for name in ["run/a", "run/b"] {
        fs::write(rig.path(name), random_bytes(129 * MIB)).unwrap();
    }
    let price = rig.s3().quote(&[129 * MIB as u64]).await.unwrap().price;
    let (key, s3) = rig.add_tenant("small", Credits(price.0 * 11 / 10));
    wait_for("the new key", async || s3.account().await.is_ok()).await;
    let mut put = rig.command(binary());
    put.env("AWS_ACCESS_KEY_ID", &key.id).env("AWS_SECRET_ACCESS_KEY", key.secret.expose());
    let ran = Ran::of(put.args(["put", "run", "s3://lab/run"])).await;
    assert_eq!(s3.list(BUCKET, "").await.unwrap().len(), 1, "{ran:?}");
    assert_eq!(s3.account().await.unwrap().spent, price);
    ran.fails_with("to spend");
}

#[tokio::test]
async fn put_does_not_skip_a_file_that_an_abandoned_upload_is_about_to_replace() {
    let rig = three_nodes().start().await;
    put(&rig, "good").await;
    rig.cli(["put", "good", "s3://lab/", "--wait-sealed"]).await.ok();
    let paused = halt_ledger(&rig);
    put_and_hang_up(&rig, "good", &random_bytes(100), 1).await;
    let until_in_flight = async |count| {
        let is_so = async || rig.gateways()[0].metric("writes_in_flight").await == count;
        wait_for("the writes in flight", is_so).await;
    };
    let mut again = pin!(rig.cli(["put", "good", "s3://lab/"]));
    tokio::select! {
        ran = &mut again => panic!("it ended before the upload did: {}", ran.ok()),
        () = until_in_flight(2.0) => paused.iter().for_each(Process::resume),
    }
    again.await.ok();
    until_in_flight(0.0).await;
    assert!(rig.read("good").await.unwrap() == fs::read(rig.path("good")).unwrap());
}

#[tokio::test]
async fn a_request_for_a_sealed_receipt_does_not_get_that_of_a_version_that_came_meanwhile() {
    let rig = three_nodes().start().await;
    rig.save("key", &random_bytes(100)).await;
    let (s3, paused) = (rig.s3(), halt_ledger(&rig));
    put_and_hang_up(&rig, "key", &random_bytes(100), 1).await;
    let resume = async {
        // The answer must be right whether or not the request has arrived by then.
        tokio::time::sleep(Duration::from_secs(1)).await;
        paused.iter().for_each(Process::resume);
    };
    match tokio::join!(s3.sealed_receipt(BUCKET, "key"), resume).0 {
        Ok(receipt) => assert_eq!(receipt.form(), Form::Sealed),
        refused => crate::s3::assert_refused(refused, (503, "ServiceUnavailable")),
    }
}

/// Runs `put --wait-sealed` on a folder with a sealed file, `old`, and a new one. `meanwhile` happens
/// once it has finished with the first, and before it can learn of the other's seal.
async fn wait_sealed_despite(meanwhile: impl AsyncFnOnce(&Rig)) -> String {
    wait_sealed_after(async |_| (), async |rig, ()| meanwhile(rig).await).await
}

/// The same, with something that is done just before the command begins.
async fn wait_sealed_after<T>(
    before: impl AsyncFnOnce(&Rig) -> T,
    meanwhile: impl AsyncFnOnce(&Rig, T),
) -> String {
    let (rig, put) = (stand_in().await, ["put", "in", "s3://lab/", "--wait-sealed"]);
    fs::create_dir(rig.path("in")).unwrap();
    fs::write(rig.path("in/old"), "first").unwrap();
    rig.cli(put).await.ok();
    fs::write(rig.path("in/new"), "second").unwrap();
    let prepared = before(&rig).await;

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command = rig.command(binary());
    command.env("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
    // The receipts' folder may hold the lab's data too.
    command
        .args(put)
        .arg("--receipts=.")
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true);
    let gate = Semaphore::new(0);
    let carry = async |mut lab: TcpStream| -> std::io::Result<()> {
        let mut gateway = TcpStream::connect(&rig.s3_endpoint(0)["http://".len()..]).await?;
        let ((mut from_lab, mut to_lab), (mut from_gateway, mut to_gateway)) =
            (lab.split(), gateway.split());
        let up = async {
            let mut buffer = vec![0; 64 << 10];
            while let length @ 1.. = from_lab.read(&mut buffer).await? {
                let request = String::from_utf8_lossy(&buffer[..length]);
                // On a slow machine even its first receipt may be a sealed one.
                if request.contains("/new?") && request.contains("receipt") {
                    drop(gate.acquire().await);
                }
                to_gateway.write_all(&buffer[..length]).await?;
            }
            Ok(())
        };
        tokio::select! { ended = up => ended, ended = copy(&mut from_gateway, &mut to_lab) => ended.map(drop) }
    };
    let connections = futures::stream::repeat(()).then(async |()| listener.accept().await.unwrap());
    let serve = connections.for_each_concurrent(None, async |(lab, _)| _ = carry(lab).await);
    let run = async {
        let mut put = command.spawn().unwrap();
        let mut shown = BufReader::new(put.stdout.take().unwrap()).lines();
        while !shown.next_line().await.unwrap().expect("it goes on").contains("lab/old") {}
        meanwhile(&rig, prepared).await;
        gate.close();
        put.wait_with_output().await.unwrap()
    };
    let ended = tokio::select! { ended = run => ended, () = serve => unreachable!() };
    assert!(!ended.status.success(), "it vouched for the file");
    String::from_utf8(ended.stderr).unwrap()
}

#[tokio::test]
async fn wait_sealed_fails_if_a_file_is_edited_while_it_waits_for_another() {
    let edit = async |rig: &Rig| fs::write(rig.path("in/old"), "edited").unwrap();
    let said = wait_sealed_despite(edit).await;
    assert!(said.contains("in/old: it has changed since it was saved"), "{said}");
}

#[tokio::test]
async fn wait_sealed_fails_if_a_file_is_deleted_at_the_gateway_while_it_waits_for_another() {
    let delete = async |rig: &Rig| {
        wait_for("a deletion", async || rig.s3().delete(BUCKET, "old").await.is_ok()).await;
    };
    let said = wait_sealed_despite(delete).await;
    assert!(said.contains("in/old: its name may no longer have"), "{said}");
}

#[tokio::test]
async fn wait_sealed_fails_if_a_file_is_added_to_the_folder_while_it_waits() {
    let add = async |rig: &Rig| fs::write(rig.path("in/later"), "third").unwrap();
    let said = wait_sealed_despite(add).await;
    assert!(said.contains("in/later has appeared"), "{said}");
}

#[tokio::test]
async fn wait_sealed_does_not_excuse_an_added_file_for_ending_like_a_receipt() {
    let add = async |rig: &Rig| fs::write(rig.path("in/order.receipt"), "third").unwrap();
    let said = wait_sealed_despite(add).await;
    assert!(said.contains("in/order.receipt has appeared"), "{said}");
}

#[tokio::test]
async fn wait_sealed_does_not_take_its_own_receipts_for_added_files() {
    let rig = stand_in().await;
    fs::create_dir(rig.path("in")).unwrap();
    fs::write(rig.path("in/file"), "bytes").unwrap();
    rig.cli(["put", "in", "s3://lab/", "--wait-sealed", "--receipts=./in/receipts"]).await.ok();
}

#[tokio::test]
async fn wait_sealed_does_not_believe_an_old_catalogue_that_a_deleted_file_is_still_there() {
    let delete_and_forget = async |rig: &Rig| {
        let (s3, old_disk) = (rig.s3(), rig.path("old disk"));
        wait_for("a seal", async || s3.sealed_receipt(BUCKET, "new").await.is_ok()).await;
        rig.restart_gateway(|gateway| copy_files(&gateway.data_dir, &old_disk)).await;
        wait_for("a deletion", async || s3.delete(BUCKET, "old").await.is_ok()).await;
        rig.restart_gateway(|gateway| {
            gateway.empty_data_dir();
            copy_files(&old_disk, &gateway.data_dir);
            gateway.write_config(&gateway::Config { read_only: true, ..gateway.config() });
        })
        .await;
    };
    let said = wait_sealed_despite(delete_and_forget).await;
    assert!(said.contains("its answers may be out of date"), "{said}");
}

/// Unless the page has been written back meanwhile, such an edit changes none of the file's times.
#[tokio::test]
async fn wait_sealed_fails_if_a_file_is_edited_through_a_mapping_while_it_waits() {
    let map = async |rig: &Rig| {
        let script = "import mmap, sys\n\
            file = open('in/old', 'r+b'); pages = mmap.mmap(file.fileno(), 0)\n\
            pages[:] = b'first'; print(flush=True); sys.stdin.read()\n\
            pages[:] = b'other'; pages.flush()";
        let mut python = rig.command("python3");
        python.args(["-c", script]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut editor = python.kill_on_drop(true).spawn().unwrap();
        editor.stdout.as_mut().unwrap().read_u8().await.unwrap();
        editor
    };
    // Waiting for it closes its input.
    let edit = async |_: &Rig, mut editor: Child| assert!(editor.wait().await.unwrap().success());
    let said = wait_sealed_after(map, edit).await;
    assert!(said.contains("in/old: it has changed since it was saved"), "{said}");
}

#[tokio::test]
async fn nothing_vouches_for_a_file_until_its_repairs_have_been_decoded() {
    let seal = seal::Params::new(MIB, 1).unwrap();
    let profile = Profile { seal, repair_after: 1, repairs_per_node: 16, ..small_profile() };
    let rig = Setup { profile, ..three_nodes() }.start().await;
    let pace_backlog = async |mb_per_s| {
        let pace = |it: &mut verifier::Config| it.backlog_mb_per_s = mb_per_s;
        join_all(rig.verifiers().iter().map(|verifier| verifier.reconfigure(pace))).await
    };
    pace_backlog(Some(NonZeroU32::MIN)).await;
    rig.wait_for_gateway().await;
    let bytes = random_bytes(40 * MIB);
    fs::write(rig.path("file"), &bytes).unwrap();
    let put = async || rig.cli(["put", "file", "s3://lab/", "--wait-sealed"]).await.ok();
    put().await;
    let lost = rig.nodes().remove(0);
    rig.add_node("elsewhere").await;
    lost.kill().await;
    wait_for("the repairs", async || rig.node_status(&lost).await.replicas == 0).await;

    let has_passed = rig.cli(AUDIT).await.succeeded;
    let report = report(&rig);
    if has_passed || report["files"][0]["condition"] == "proven" {
        for (sector, custody) in report["sectors"].as_object().unwrap() {
            for keeper in custody["keepers"].as_array().unwrap() {
                let number = keeper["number"].as_u64().unwrap() as u32;
                let asked =
                    IsDecoded(ReplicaId { sector: SectorId(sector.parse().unwrap()), number });
                let is_decoded = rig.network().ask_until(Committee::quorum, &asked, PATIENCE).await;
                assert!(is_decoded.unwrap(), "`audit` vouched for a sampled repair");
            }
        }
    }

    rig.restart_gateway(Process::empty_data_dir).await;
    let (s3, network) = (rig.s3(), rig.network());
    let receipt = wait_for_some("a receipt", async || s3.receipt(BUCKET, "file").await.ok()).await;
    let sectors = receipt.replicas().count() / REPLICAS;
    // A quorum's answer is no older than the one on which the lab was answered.
    let assert_decoded = async |who| {
        let status = network.ask_until(Committee::quorum, &GetStatus, PATIENCE).await.unwrap();
        let others = status.sectors - sectors as u64;
        assert!(status.repairs.unchecked <= others, "{who} vouched for a sampled repair");
    };
    let gateway = async {
        wait_for("a sealed receipt", async || s3.sealed_receipt(BUCKET, "file").await.is_ok())
            .await;
        assert_decoded("the gateway").await;
    };
    let command = async {
        put().await;
        assert_decoded("`put`").await;
    };
    let meanwhile = async {
        assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);
        rig.wait_for_windows(1).await;
        pace_backlog(None).await;
    };
    tokio::join!(gateway, command, meanwhile);
    wait_for("a clean audit", async || rig.cli(AUDIT).await.succeeded).await;
}

#[tokio::test]
async fn put_does_not_overtake_an_sse_c_upload_that_is_in_flight() {
    let (rig, url) = (three_nodes().start().await, "s3://lab/file");
    rig.save("other", &random_bytes(1)).await;
    fs::write(rig.path("key"), random_bytes(32)).unwrap();
    fs::write(rig.path("file"), "secret").unwrap();
    let (paused, s3, path) = (halt_ledger(&rig), rig.s3(), rig.path("file"));
    let plain = s3.upload(BUCKET, "file", &path, &[]).unwrap();
    let overtake = async {
        let is_in_flight = async || rig.gateways()[0].metric("writes_in_flight").await == 1.0;
        wait_for("the encrypted upload", is_in_flight).await;
        let refusal = tokio::time::timeout(rig::PATIENCE, plain.send(|_| ())).await;
        paused.iter().for_each(Process::resume);
        assert!(refusal.expect("it was taken").is_err_and(|error| error.is_refusal()));
    };
    let encrypt = rig.aws(["s3", "cp", "file", url, "--sse-c=AES256", "--sse-c-key=fileb://key"]);
    tokio::join!(encrypt, overtake).0.ok();
    assert_eq!(plain.send(|_| ()).await, Err(client::s3::S3Error::Encrypted));
}
