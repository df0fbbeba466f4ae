//! Several gateways on one catalogue, any of which may die.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use client::s3::S3;
use futures::future::join_all;
use protocol::Credits;
use protocol::calls::question::Locate;
use rig::{BUCKET, PATIENCE, Process, Rig, Setup, random_bytes, wait_for, wait_for_some};
use serde_json::Value;

use crate::gateway_faults::{catalogue, halt_ledger, put_and_hang_up};
use crate::s3::{assert_refused, boto, config, usage};

/// Makes two tests of each function that takes a rig with two gateways.
macro_rules! on_both {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[tokio::test]
            async fn in_sqlite() {
                super::$test(super::pair(false).await).await;
            }

            #[tokio::test]
            async fn in_postgres() {
                super::$test(super::pair(true).await).await;
            }
        }
    )*};
}

on_both! {
    objects_and_multipart_uploads_behave_as_in_s3,
    conditions_and_credit_hold_across_gateways,
    parts_sent_to_a_gateway_that_dies_are_completed_at_another,
    a_completion_in_flight_is_joined_across_another_write_and_cannot_be_aborted,
    a_file_that_was_saved_as_its_gateway_died_is_recorded_by_another,
    a_gateway_that_wakes_after_it_was_taken_for_dead_overrides_nothing,
    a_gateway_that_joins_a_living_one_needs_no_ledger_to_read,
    gateways_that_die_or_freeze_under_load_give_no_wrong_answer,
}

async fn pair(postgres: bool) -> Rig {
    let rig = Setup { gateways: 2, postgres, ..Setup::default() }.start().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    rig
}

pub(crate) async fn wait_for_both(rig: &Rig) {
    for s3 in [rig.s3_at(0), rig.s3_at(1)] {
        wait_for("a gateway to be ready", async || s3.is_ready().await).await;
    }
}

/// The first thing that a gateway says of a key, other than to try again.
pub(crate) async fn first_answer(s3: &S3, key: &str) -> Option<Bytes> {
    let answer = async || match s3.get(BUCKET, key).await {
        Ok(bytes) => Some(Some(bytes.into())),
        Err(error) => error.is_not_found().then_some(None),
    };
    wait_for_some("an answer", answer).await
}

pub(crate) async fn s3api_at(rig: &Rig, gateway: usize, words: &[&str]) -> rig::Ran {
    let endpoint = format!("--endpoint-url={}", rig.s3_endpoint(gateway));
    rig.aws(["s3api"].iter().chain(words).chain(&["--bucket=lab", &endpoint])).await
}

/// Ends both gateways and their catalogue, and starts them again with nothing but their keys.
pub(crate) async fn lose_the_catalogue(rig: &Rig) {
    restart_without_the_catalogue(rig).await;
    wait_for_both(rig).await;
}

/// The same, without waiting for the rebuild.
pub(crate) async fn restart_without_the_catalogue(rig: &Rig) {
    let gateways = rig.gateways();
    join_all(gateways.iter().map(Process::kill)).await;
    fs::remove_dir_all(config(rig).shared_dir.unwrap()).unwrap();
    rig.postgres().inspect(|postgres| postgres.replace_disk(None));
    gateways.iter().for_each(Process::empty_data_dir);
    join_all(gateways.iter().map(Process::restart)).await;
}

async fn objects_and_multipart_uploads_behave_as_in_s3(rig: Rig) {
    tokio::join!(boto(&rig, "objects"), boto(&rig, "multipart"), boto(&rig, "deletes"));
}

async fn conditions_and_credit_hold_across_gateways(rig: Rig) {
    let lock = ["put-object", "--key=lock", "--if-none-match=*"];
    let paused = halt_ledger(&rig);
    let (won, ()) = tokio::join!(s3api_at(&rig, 0, &lock), async {
        let first = &rig.gateways()[0];
        wait_for("the write", async || first.metric("writes_in_flight").await == 1.0).await;
        s3api_at(&rig, 1, &lock).await.fails_with("ConditionalRequestConflict");
        paused.iter().for_each(Process::resume);
    });
    won.ok();
    s3api_at(&rig, 1, &lock).await.fails_with("PreconditionFailed");

    let before = usage(&rig).spent;
    rig.save("priced", &random_bytes(10_000)).await;
    let price = Credits(usage(&rig).spent.0 - before.0);
    let (key, here) = rig.add_tenant("frugal", price.times(3u32));
    let credentials = client::s3::Credentials::new(&key.id, key.secret.expose());
    let clients = [here, S3::new(&rig.s3_endpoint(1), credentials).unwrap()];
    clients[1].ensure_bucket(BUCKET).await.unwrap();
    let put =
        async |n: usize| clients[n % 2].put(BUCKET, &n.to_string(), random_bytes(10_000)).await;
    let refused = join_all((0..10).map(put)).await.into_iter().filter(Result::is_err);
    assert_eq!(refused.map(|outcome| assert_refused(outcome, (403, "AccountProblem"))).count(), 7);
    for s3 in clients {
        assert_eq!(s3.list(BUCKET, "").await.unwrap().len(), 3);
    }
}

/// A completion's answer, less its `Location`, which must name the gateway that gave it.
fn completion(rig: &Rig, gateway: usize, answer: rig::Ran) -> Value {
    let mut answer: Value = answer.json();
    assert_eq!(answer["Location"].take(), format!("{}/{BUCKET}/f", rig.s3_endpoint(gateway)));
    answer
}

async fn parts_sent_to_a_gateway_that_dies_are_completed_at_another(rig: Rig) {
    let begun: Value = s3api_at(&rig, 1, &["create-multipart-upload", "--key=f"]).await.json();
    let id = format!("--upload-id={}", begun["UploadId"].as_str().unwrap());
    let (bodies, mut parts) = ([random_bytes(5 << 20), random_bytes(1000)], Vec::new());
    for (gateway, body) in bodies.iter().enumerate() {
        fs::write(rig.path("part"), body).unwrap();
        let number = format!("--part-number={}", gateway + 1);
        let send = ["upload-part", "--key=f", &id, &number, "--body=part"];
        let tag = s3api_at(&rig, gateway, &send).await.json::<Value>()["ETag"].take();
        parts.push(serde_json::json!({ "PartNumber": gateway + 1, "ETag": tag }));
    }
    rig.gateways()[0].kill().await;
    rig.gateways()[0].empty_data_dir();
    let parts = format!("--multipart-upload={}", serde_json::json!({ "Parts": parts }));
    let complete = ["complete-multipart-upload", "--key=f", &id, &parts];
    let done = completion(&rig, 1, s3api_at(&rig, 1, &complete).await);

    rig.gateways()[0].restart().await;
    assert!(first_answer(&rig.s3(), "f").await.unwrap() == bodies.concat());
    assert_eq!(completion(&rig, 0, s3api_at(&rig, 0, &complete).await), done);
    assert_eq!(usage(&rig).versions, 1);
}

async fn a_completion_in_flight_is_joined_across_another_write_and_cannot_be_aborted(rig: Rig) {
    let begun: Value = s3api_at(&rig, 0, &["create-multipart-upload", "--key=f"]).await.json();
    let id = format!("--upload-id={}", begun["UploadId"].as_str().unwrap());
    fs::write(rig.path("part"), random_bytes(1000)).unwrap();
    let send = ["upload-part", "--key=f", &id, "--part-number=1", "--body=part"];
    let tag = s3api_at(&rig, 0, &send).await.json::<Value>()["ETag"].take();
    let parts = serde_json::json!({ "Parts": [{ "PartNumber": 1, "ETag": tag }] });
    let parts = format!("--multipart-upload={parts}");
    let complete = ["complete-multipart-upload", "--key=f", &id, &parts];
    let (gateways, later) = (rig.gateways(), random_bytes(500));

    let paused = halt_ledger(&rig);
    let (first, (retry, abort)) = tokio::join!(s3api_at(&rig, 0, &complete), async {
        let in_flight = async |at: usize| gateways[at].metric("writes_in_flight").await > 0.0;
        wait_for("the completion", async || in_flight(0).await).await;
        put_and_hang_up(&rig, "f", &later, 2).await;
        tokio::join!(s3api_at(&rig, 1, &complete), async {
            let joined = async || gateways[1].metric("writes_joined_total").await > 0.0;
            wait_for("the retry", async || joined().await || in_flight(1).await).await;
            let abort = s3api_at(&rig, 1, &["abort-multipart-upload", "--key=f", &id]).await;
            paused.iter().for_each(Process::resume);
            abort
        })
    });
    let first = completion(&rig, 0, first);
    assert_eq!(completion(&rig, 1, retry), first);
    abort.fails_with("OperationAborted");
    wait_for("the later write", async || usage(&rig).versions >= 2).await;
    assert_eq!(completion(&rig, 1, s3api_at(&rig, 1, &complete).await), first);
    assert_eq!(rig.read("f").await.unwrap(), later);
    assert_eq!((usage(&rig).versions, usage(&rig).bytes), (2, 1500));
}

async fn a_file_that_was_saved_as_its_gateway_died_is_recorded_by_another(rig: Rig) {
    let (victim, bytes, s3) = (&rig.gateways()[0], random_bytes(100_000), rig.s3());
    rig.save("first", &random_bytes(10)).await;
    let sql = |statement| gateway::run_sql(&config(&rig), statement).unwrap();
    sql("CREATE UNIQUE INDEX no_second_version ON versions (bucket) WHERE length(key) > 0");
    let (answer, ()) = tokio::join!(s3.put(BUCKET, "unrecorded", bytes.clone()), async {
        wait_for("a receipt", async || victim.log().contains("cannot record a receipt")).await;
        victim.kill().await;
    });
    assert!(answer.is_err_and(|error| !error.is_refusal()));
    sql("DROP INDEX no_second_version");

    // A write with a condition is judged only once the one before it is settled for good.
    let lock = ["put-object", "--key=unrecorded", "--if-none-match=*"];
    let judged = async || {
        Some(s3api_at(&rig, 1, &lock).await).filter(|ran| !ran.stderr.contains("Conflict"))
    };
    wait_for_some("a take-over", judged).await.fails_with("PreconditionFailed");
    assert!(first_answer(&rig.s3_at(1), "unrecorded").await.unwrap() == bytes);
    let sector =
        rig.s3_at(1).receipt(BUCKET, "unrecorded").await.unwrap().claim.record.place.sector;
    assert!(!rig.network().ask(&Locate(sector), PATIENCE).await.unwrap().unwrap().open);
}

async fn a_gateway_that_wakes_after_it_was_taken_for_dead_overrides_nothing(rig: Rig) {
    let (sleeper, other) = (&rig.gateways()[0], rig.s3_at(1));
    let (early, late) = (random_bytes(1000), random_bytes(1000));
    let paused = halt_ledger(&rig);
    for (nth, key) in (1..).zip(["overwritten", "retried", "abandoned"]) {
        put_and_hang_up(&rig, key, &early, nth).await;
    }
    freeze_between_writes(&rig, sleeper).await;
    paused.iter().for_each(Process::resume);
    for (key, bytes) in [("overwritten", &late), ("retried", &early)] {
        wait_for("a save", async || other.put(BUCKET, key, bytes.clone()).await.is_ok()).await;
    }
    // A condition is judged only once the write before it is settled for good.
    let lock = ["put-object", "--key=abandoned", "--if-match=nothing"];
    let is_settled = async || !s3api_at(&rig, 1, &lock).await.stderr.contains("Conflict");
    wait_for("the abandoned write to be settled", is_settled).await;
    wait_for("a take-over", async || rig.gateways()[1].log().contains("taking over")).await;
    let versions = async |at| s3api_at(&rig, at, &["list-object-versions"]).await.json::<Value>();
    let before = versions(1).await;
    assert_eq!(before.to_string().matches("retried").count(), 1);

    sleeper.resume();
    wait_for("a new start", async || sleeper.log().contains("starting again")).await;
    assert_eq!(first_answer(&rig.s3(), "overwritten").await.unwrap(), late);
    wait_for_both(&rig).await;
    assert_eq!(versions(0).await, before);
    lose_the_catalogue(&rig).await;
    assert_eq!(versions(0).await, before);
}

/// Nothing takes SQLite's lock from a frozen process, so the others would wait until it woke.
async fn freeze_between_writes(rig: &Rig, gateway: &Process) {
    gateway.freeze().await;
    // A read would succeed beside a writer, so this asks for the write lock, and does not wait.
    let probe = "PRAGMA busy_timeout = 0; BEGIN IMMEDIATE; ROLLBACK";
    let is_free = || rig.postgres().is_some() || gateway::run_sql(&config(rig), probe).is_ok();
    while !is_free() {
        gateway.resume();
        gateway.metric("writes_in_flight").await;
        gateway.freeze().await;
    }
}

async fn a_gateway_that_joins_a_living_one_needs_no_ledger_to_read(rig: Rig) {
    let bytes = random_bytes(1000);
    rig.save("kept", &bytes).await;
    halt_ledger(&rig);
    rig.restart_gateway(Process::empty_data_dir).await;
    assert_eq!(first_answer(&rig.s3(), "kept").await.unwrap(), bytes);
}

/// One client, which is the only writer of its key. `None` stands for a deletion.
async fn write_and_check(rig: &Rig, key: &str, is_over: &AtomicBool) -> Vec<Option<Bytes>> {
    let clients = [rig.s3_at(0), rig.s3_at(1)];
    // What the key may hold, oldest first: the last that was acknowledged or seen, and any since.
    let mut possible = vec![None];
    for step in (key.len()..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
        let value = (step % 5 != 0).then(|| random_bytes(1 + step * 7919 % 100_000));
        let (writer, reader) = (&clients[step / 2 % 2], &clients[step % 2]);
        let answer = match &value {
            Some(bytes) => writer.put(BUCKET, key, bytes.clone()).await,
            None => writer.delete(BUCKET, key).await,
        };
        match answer {
            Ok(()) => possible = vec![value],
            Err(error) if error.is_refusal() => {}
            Err(_) => possible.push(value),
        }
        if let Ok(listed) = reader.list(BUCKET, key).await {
            let is_listed = listed.iter().any(|listed| listed == key);
            assert!(possible.iter().any(|it| it.is_some() == is_listed), "{key} is listed wrongly");
        }
        let found = first_answer(reader, key).await;
        let at = possible.iter().position(|it| *it == found);
        possible
            .drain(..at.unwrap_or_else(|| panic!("{key} is stale, or was refused, or is torn")));
    }
    possible
}

async fn gateways_that_die_or_freeze_under_load_give_no_wrong_answer(rig: Rig) {
    let keys: Vec<_> = (1..=24).map(|length| "k".repeat(length)).collect();
    let (is_over, gateways) = (AtomicBool::new(false), rig.gateways());
    let saves = async |more| {
        let wanted = usage(&rig).versions + more;
        wait_for("saves", async || usage(&rig).versions >= wanted).await;
    };
    let harm = async {
        for victim in gateways.iter().cycle().take(4) {
            saves(30).await;
            victim.kill().await;
            victim.empty_data_dir();
            victim.restart().await;
        }
        for (victim, survivor) in [(&gateways[0], &gateways[1]), (&gateways[1], &gateways[0])] {
            wait_for_both(&rig).await;
            saves(30).await;
            let take_overs = || survivor.log().matches("taking over").count();
            let before = take_overs();
            freeze_between_writes(&rig, victim).await;
            wait_for("a take-over", async || take_overs() > before).await;
            victim.resume();
        }
        saves(30).await;
        join_all(gateways.iter().map(Process::kill)).await;
        join_all(gateways.iter().map(Process::restart)).await;
        if let Some(postgres) = rig.postgres() {
            saves(30).await;
            postgres.kill();
            postgres.restart();
        }
        wait_for_both(&rig).await;
        saves(30).await;
        is_over.store(true, Ordering::Relaxed);
    };
    let clients = join_all(keys.iter().map(|key| write_and_check(&rig, key, &is_over)));
    let (possible, ()) = tokio::join!(clients, harm);

    let before = catalogue(&rig).await;
    lose_the_catalogue(&rig).await;
    assert_eq!(catalogue(&rig).await, before);
    for (key, possible) in keys.iter().zip(possible) {
        assert!(possible.contains(&first_answer(&rig.s3_at(1), key).await), "{key} has changed");
    }
}

#[tokio::test]
async fn a_gateway_is_not_ready_once_postgres_has_stopped() {
    let rig = pair(true).await;
    let s3 = rig.s3();
    for _ in 0..3 {
        rig.wait_for_gateway().await;
        rig.postgres().unwrap().stop();
        assert!(!s3.is_ready().await);
        rig.postgres().unwrap().restart();
    }
}

#[tokio::test]
async fn gateways_ride_out_closed_connections_and_restarts_of_postgres_with_a_verifier_down() {
    let (rig, is_over) = (pair(true).await, AtomicBool::new(false));
    let (postgres, keys) = (rig.postgres().unwrap(), ["k", "kk", "kkk", "kkkk"]);
    rig.verifiers()[0].kill().await;
    let close_all = || {
        postgres.run(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
             WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()",
        );
    };
    let crash = || {
        postgres.kill();
        postgres.restart();
    };
    let lease = || postgres.run("SELECT lease FROM head");
    let before = lease();
    let harm = async {
        for harm in [&close_all as &dyn Fn(), &crash, &|| is_over.store(true, Ordering::Relaxed)] {
            let wanted = usage(&rig).versions + 8;
            wait_for("saves", async || usage(&rig).versions >= wanted).await;
            harm();
        }
    };
    tokio::join!(join_all(keys.map(|key| write_and_check(&rig, key, &is_over))), harm);
    assert_eq!(lease(), before, "the gateways started afresh");
}

#[tokio::test]
async fn a_gateway_that_is_far_from_postgres_says_so() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{UnixListener, UnixStream};

    let (rig, folder) = (pair(true).await, tempfile::tempdir().unwrap());
    let socket = rig.postgres().unwrap().data_dir().with_file_name(".s.PGSQL.5432");
    let listener = UnixListener::bind(folder.path().join(socket.file_name().unwrap())).unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut asked, mut answer) = client.into_split();
            let (mut answered, mut ask) = UnixStream::connect(&socket).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut answered, &mut answer).await });
            tokio::spawn(async move {
                let mut bytes = [0; 4096];
                while let Ok(count @ 1..) = asked.read(&mut bytes).await {
                    tokio::time::sleep(std::time::Duration::from_millis(3)).await;
                    _ = ask.write_all(&bytes[..count]).await;
                }
            });
        }
    });
    let url = format!("postgresql:///postgres?user=gateway&host={}", folder.path().display());
    let far = &rig.gateways()[1];
    far.reconfigure(|config: &mut gateway::Config| config.postgres = Some(url)).await;
    wait_for("a warning", async || far.log().contains("too far away")).await;
}

#[tokio::test]
async fn postgres_may_come_back_old_or_empty_under_running_gateways() {
    let (rig, early, late) = (pair(true).await, random_bytes(1000), random_bytes(100_000));
    let (postgres, clients) = (rig.postgres().unwrap(), [rig.s3_at(0), rig.s3_at(1)]);
    for key in ["overwritten", "deleted"] {
        rig.save(key, &early).await;
    }
    let backup = postgres.back_up();
    clients[0].put(BUCKET, "overwritten", late.clone()).await.unwrap();
    clients[1].delete(BUCKET, "deleted").await.unwrap();
    let before = catalogue(&rig).await;

    for disk in [Some(&*backup), None] {
        postgres.replace_disk(disk);
        for s3 in &clients {
            assert!(first_answer(s3, "overwritten").await.unwrap() == late);
            assert_eq!(first_answer(s3, "deleted").await, None);
        }
        wait_for_both(&rig).await;
        assert_eq!(catalogue(&rig).await, before);
    }
}

#[tokio::test]
async fn a_gateway_that_sees_other_parts_or_other_tenants_is_kept_out() {
    let rig = pair(true).await;
    let (stray, shared) = (&rig.gateways()[1], config(&rig));
    fs::copy(&shared.tenants_file, rig.path("tenants.toml")).unwrap();
    let complaints = || stray.log().matches("another `shared_dir`").count();
    for (shared_dir, tenants_file) in
        [(None, shared.tenants_file), (shared.shared_dir, rig.path("tenants.toml"))]
    {
        let stray_away = |config: &mut gateway::Config| {
            (config.shared_dir, config.tenants_file) = (shared_dir, tenants_file);
        };
        stray.reconfigure(stray_away).await;
        let before = complaints();
        wait_for("a complaint", async || complaints() > before).await;
        assert_refused(rig.s3_at(1).list(BUCKET, "").await, (503, "ServiceUnavailable"));
    }
}

#[tokio::test]
async fn so_is_one_that_has_a_copy_of_the_tenants_folder_or_a_bare_mount_point() {
    let rig = pair(false).await;
    let (stray, shared) = (&rig.gateways()[1], config(&rig));
    let tenants_file = rig.path("tenants.toml");
    for extension in ["toml", "id"] {
        let [from, to] =
            [&shared.tenants_file, &tenants_file].map(|it| it.with_extension(extension));
        fs::copy(from, to).unwrap();
    }
    let count = |words| stray.log().matches(words).count();
    let (starts, complaints) = (count("caught up"), count("another `shared_dir`"));
    stray.reconfigure(|config: &mut gateway::Config| config.tenants_file = tenants_file).await;
    let complains = async || {
        assert_eq!(count("caught up"), starts, "it serves from a copy");
        count("another `shared_dir`") > complaints + 4
    };
    wait_for("complaints", complains).await;

    // A link to another file system stands in for a mount.
    let (mount_point, device) = (rig.path("mounted"), |it: &Path| it.metadata().unwrap().dev());
    let mut places = ["/dev/shm", "/var/tmp"].map(Path::new).into_iter();
    let disk = tempfile::tempdir_in(places.find(|it| device(it) != device(&stray.dir)).unwrap());
    let disk = disk.unwrap();
    std::os::unix::fs::symlink(&disk, &mount_point).unwrap();
    stray.reconfigure(|it: &mut gateway::Config| it.shared_dir = Some(mount_point.clone())).await;
    wait_for("the folder to be used", async || disk.path().join("folder.owner").exists()).await;
    stray.kill().await;
    fs::remove_file(&mount_point).and_then(|()| fs::create_dir(&mount_point)).unwrap();
    let run = rig.cli(["gateway", "run", "--config", &stray.file("config.toml")].map(String::from));
    let is_used = wait_for("its exit", async || mount_point.read_dir().unwrap().count() > 0);
    tokio::select! {
        ran = run => ran.fails_with("no disk is mounted"),
        () = is_used => panic!("it uses a bare mount point"),
    }
}

#[tokio::test]
async fn so_is_one_whose_copy_of_the_tenants_folder_is_kept_fresh() {
    let rig = pair(false).await;
    let (stray, ours, copy) =
        (&rig.gateways()[1], config(&rig).tenants_file, rig.path("tenants.toml"));
    fs::copy(&ours, &copy).unwrap();
    let count = |words| stray.log().matches(words).count();
    let (starts, complaints) = (count("caught up"), count("another `shared_dir`"));
    stray.reconfigure(|config: &mut gateway::Config| config.tenants_file = copy.clone()).await;
    let complains = async || {
        // As rsync does it.
        fs::copy(ours.with_extension("id"), rig.path("fresh")).unwrap();
        fs::rename(rig.path("fresh"), copy.with_extension("id")).unwrap();
        assert_eq!(count("caught up"), starts, "it serves from a copy");
        count("another `shared_dir`") > complaints + 8
    };
    wait_for("complaints", complains).await;
}

/// See `journal/open-copy-takes-over.md`.
#[tokio::test]
#[should_panic(expected = "it serves from a copy")]
async fn a_gateway_that_was_kept_out_stays_out_when_the_others_stop() {
    let rig = pair(false).await;
    let (stray, copy) = (&rig.gateways()[1], rig.path("tenants.toml"));
    fs::copy(config(&rig).tenants_file, &copy).unwrap();
    let count = |words| stray.log().matches(words).count();
    let (starts, complaints) = (count("caught up"), count("another `shared_dir`"));
    stray.reconfigure(|config: &mut gateway::Config| config.tenants_file = copy).await;
    wait_for("complaints", async || count("another `shared_dir`") > complaints + 4).await;
    rig.gateways()[0].kill().await;
    let complaints = count("another `shared_dir`");
    let goes_on = async || {
        assert_eq!(count("caught up"), starts, "it serves from a copy");
        count("another `shared_dir`") > complaints + 60
    };
    wait_for("more complaints", goes_on).await;
}

#[tokio::test]
async fn a_second_catalogue_waits_for_the_key_and_the_first_is_then_shut_out() {
    let (rig, early, late) = (pair(false).await, random_bytes(1000), random_bytes(1000));
    let ([first, second], others) = (<[_; 2]>::try_from(rig.gateways()).unwrap(), rig.s3_at(1));
    let sector = rig.save("before", &early).await.claim.record.place.sector;
    second.reconfigure(|config: &mut gateway::Config| config.shared_dir = None).await;
    let complaints = |gateway: &Process| gateway.log().matches("another catalogue has").count();
    // For far longer than a lease lasts.
    wait_for("complaints", async || complaints(&second) > 20 || others.is_ready().await).await;
    assert_refused(others.list(BUCKET, "").await, (503, "ServiceUnavailable"));
    rig.save("key", &early).await;
    assert!(!first.log().contains("a batch must go elsewhere"));
    assert!(rig.network().ask(&Locate(sector), PATIENCE).await.unwrap().unwrap().open);

    first.pause();
    assert_eq!(first_answer(&others, "key").await.unwrap(), early);
    wait_for("a save", async || others.put(BUCKET, "key", late.clone()).await.is_ok()).await;
    first.resume();
    assert!(rig.s3().put(BUCKET, "unseen", early).await.is_err());
    wait_for("a complaint", async || complaints(&first) > 1).await;
    assert_refused(rig.read("key").await, (503, "ServiceUnavailable"));
    second.kill().await;
    assert_eq!(first_answer(&rig.s3(), "key").await.unwrap(), late);
    assert_eq!(first_answer(&rig.s3(), "unseen").await, None);
}

#[tokio::test]
async fn a_second_shard_refuses_the_first_one_s_shared_folder() {
    let rig = Setup { postgres: true, ..crate::damage::three_nodes() }.start().await;
    let first: gateway::Config = rig.gateways()[0].config();
    rig.postgres().unwrap().run("CREATE DATABASE second");
    daemon::create_key(&rig.path("second.key")).unwrap();
    let second = gateway::Config {
        key_file: rig.path("second.key"),
        data_dir: rig.path("second"),
        listen: rig::free_address(),
        metrics_listen: None,
        postgres: first.postgres.as_ref().map(|url| url.replace("/postgres?", "/second?")),
        ..first
    };
    fs::write(rig.path("second.toml"), toml::to_string(&second).unwrap()).unwrap();
    let ran = tokio::time::timeout(PATIENCE, rig.cli(["gateway", "run", "--config=second.toml"]));
    ran.await.expect("it started").fails_with("give each shard its own");
}
