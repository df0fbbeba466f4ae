//! What `put` and `get` keep of a folder besides its bytes, and `rm`.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::process::Stdio;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use gateway::Tenants;
use protocol::Credits;
use rig::{BUCKET, Process, Ran, Rig, stand_in};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;

use crate::clients::write_folder;
use crate::damage::three_nodes;
use crate::gateway_faults::{halt_ledger, put_and_hang_up};
use crate::interceptor::{Verdict, intercepted};
use crate::s3::config;

#[track_caller]
fn assert_warns(ran: Ran, warnings: &[&str]) {
    let given: Vec<_> = ran.stderr.lines().filter(|line| line.starts_with("warning")).collect();
    let is_each_given = warnings.iter().all(|words| given.iter().any(|line| line.contains(words)));
    assert!(is_each_given && given.len() == warnings.len(), "{}", ran.stderr);
    ran.ok();
}

async fn urls(rig: &Rig, args: &[&str]) -> Vec<String> {
    let lines: Vec<Value> = rig.cli([args, &["--json"]].concat()).await.json_lines();
    let mut urls: Vec<_> = lines.iter().map(|it| it["url"].as_str().unwrap().to_owned()).collect();
    urls.sort();
    urls
}

#[tokio::test]
async fn times_and_modes_come_back_without_setuid_and_what_is_not_kept_is_named() {
    let rig = stand_in().await;
    fs::create_dir_all(rig.path("in/hollow")).unwrap();
    let time = UNIX_EPOCH + Duration::new(1_000_000_000, 123_456_789);
    let files = [("tool", 0o6755, 1), ("private", 0o400, 300_000), ("shared", 0o666, 0)];
    for (name, mode, size_bytes) in files {
        let file = File::create(rig.path("in").join(name)).unwrap();
        file.set_len(size_bytes).unwrap();
        file.set_modified(time).unwrap();
        file.set_permissions(Permissions::from_mode(mode)).unwrap();
    }
    for (link, target) in [("in/link", "tool"), ("in/broken", "absent"), ("in/loop", ".")] {
        symlink(target, rig.path(link)).unwrap();
    }
    let warnings = ["in/hollow, an empty", "in/link is a symbolic", "in/broken, a", "in/loop, a"];
    assert_warns(rig.cli(["put", "in", "s3://survey/run"]).await, &warnings);
    assert_warns(rig.cli(["get", "s3://survey/run", "out"]).await, &[]);
    let attributes = |name: &str| {
        let metadata = fs::symlink_metadata(rig.path(name)).unwrap();
        (metadata.mode(), metadata.modified().unwrap())
    };
    let fetched = ["out/tool", "out/private", "out/shared", "out/link"].map(attributes);
    assert_eq!(fetched, [0o100755, 0o100400, 0o100666, 0o100755].map(|mode| (mode, time)));

    rig.cli(["receipt", "s3://survey/run/tool", "--out", "tool.receipt"]).await.ok();
    rig.cli(["get", "tool.receipt", "from-nodes"]).await.ok();
    assert_eq!(attributes("from-nodes"), (0o100755, time));

    fs::set_permissions(rig.path("in/shared"), Permissions::from_mode(0o600)).unwrap();
    assert_warns(rig.cli(["put", "in/shared", "s3://survey/run/"]).await, &["mode of 1 file"]);
}

#[tokio::test]
async fn a_file_that_is_edited_before_its_turn_is_saved_with_its_new_time_and_mode() {
    let rig = stand_in().await;
    // Their warnings fill the pipe, which holds `put` up after it has come across the file.
    (0..4000).for_each(|it| fs::create_dir_all(rig.path(format!("in/hollow-{it}"))).unwrap());
    fs::write(rig.path("in/file"), "old").unwrap();
    let mut put = rig.command(rig::binary());
    put.args(["put", "in", "s3://survey/run"]).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut put = put.kill_on_drop(true).spawn().unwrap();
    let mut warnings = BufReader::new(put.stderr.take().unwrap()).lines();
    assert!(warnings.next_line().await.unwrap().unwrap().contains("in/hollow"));

    fs::write(rig.path("in/file"), "new").unwrap();
    let (file, time) =
        (File::open(rig.path("in/file")).unwrap(), UNIX_EPOCH + Duration::from_secs(9));
    file.set_modified(time).unwrap();
    file.set_permissions(Permissions::from_mode(0o600)).unwrap();
    while warnings.next_line().await.unwrap().is_some() {}
    assert!(put.wait().await.unwrap().success());

    rig.cli(["get", "s3://survey/run/file", "out"]).await.ok();
    let fetched = fs::metadata(rig.path("out")).unwrap();
    assert_eq!(fs::read(rig.path("out")).unwrap(), b"new");
    assert_eq!((fetched.mode(), fetched.modified().unwrap()), (0o100600, time));
}

#[tokio::test]
async fn put_gives_up_on_a_network_that_takes_nothing_although_its_file_keeps_changing() {
    let rig = stand_in().await;
    fs::write(rig.path("log"), "line").unwrap();
    let judge = |line: &str| {
        if !line.starts_with("PUT /survey/log") {
            return Verdict::Carry;
        }
        File::open(rig.path("log")).unwrap().set_modified(SystemTime::now()).unwrap();
        Verdict::Answer(503, "ServiceUnavailable")
    };
    let put = timeout(rig::PATIENCE, intercepted(&rig, &["put", "log", "s3://survey/"], judge));
    put.await.expect("it never gave up").fails_with("ServiceUnavailable");
}

#[tokio::test]
async fn get_writes_through_no_link_in_its_destination() {
    let rig = stand_in().await;
    write_folder(&rig);
    rig.cli(["put", "in", "s3://survey/run"]).await.ok();
    for folder in ["out", "elsewhere"] {
        fs::create_dir(rig.path(folder)).unwrap();
    }
    fs::write(rig.path("precious"), "untouched").unwrap();
    symlink("../elsewhere", rig.path("out/deep")).unwrap();
    symlink("../precious", rig.path("out/one byte")).unwrap();
    let ran = rig.cli(["get", "s3://survey/run", "out"]).await;
    assert!(!ran.succeeded && ran.stderr.contains("out/deep is a symbolic link"), "{}", ran.stderr);
    assert_eq!(fs::read_dir(rig.path("elsewhere")).unwrap().count(), 0);
    assert_eq!(fs::read(rig.path("precious")).unwrap(), b"untouched");
    assert_eq!(fs::read(rig.path("out/one byte")).unwrap().len(), 1);

    // The destination itself is the user's choice.
    rig.cli(["get", "s3://survey/run/deep", "out/deep"]).await.ok();
}

#[tokio::test]
async fn rm_hides_a_file_or_with_r_a_folder_and_nothing_beside_it() {
    let rig = stand_in().await;
    write_folder(&rig);
    rig.cli(["put", "in", "s3://survey/run"]).await.ok();
    rig.cli(["put", "in/empty", "s3://survey/run-2"]).await.ok();
    rig.cli(["receipt", "s3://survey/run/one byte", "--out", "kept.receipt"]).await.ok();
    for folder in ["s3://survey", "s3://survey/run", "s3://survey/run/"] {
        rig.cli(["rm", folder]).await.fails_with("pass -r");
    }
    rig.cli(["rm", "-r", "s3://survey/ru"]).await.fails_with("no file or folder");

    let one = "s3://survey/run/one byte";
    assert_eq!(urls(&rig, &["rm", one]).await, [one]);
    rig.cli(["rm", one]).await.fails_with("no file or folder");
    assert_eq!(urls(&rig, &["rm", "-r", "s3://survey/run"]).await.len(), 4);
    assert_eq!(urls(&rig, &["ls", "-r", "s3://survey"]).await, ["s3://survey/run-2"]);

    rig.cli(["get", "kept.receipt", "back"]).await.ok();
    assert_eq!(fs::read(rig.path("back")).unwrap(), fs::read(rig.path("in/one byte")).unwrap());
}

#[tokio::test]
async fn put_skips_links_that_lead_to_themselves_or_through_a_file() {
    let rig = stand_in().await;
    fs::create_dir(rig.path("in")).unwrap();
    fs::write(rig.path("in/file"), "bytes").unwrap();
    for (link, target) in [("own", "own"), ("one", "two"), ("two", "one"), ("under", "file/a")] {
        symlink(target, rig.path("in").join(link)).unwrap();
    }
    let warnings = ["in/own, a", "in/one, a", "in/two, a", "in/under, a"];
    assert_warns(rig.cli(["put", "in", "s3://lab/run"]).await, &warnings);
    assert_eq!(urls(&rig, &["ls", "-r", "s3://lab"]).await, ["s3://lab/run/file"]);
}

#[tokio::test]
async fn rm_of_a_folder_leaves_the_file_of_the_same_name_however_often_it_is_run() {
    let rig = stand_in().await;
    for key in ["run", "run/a"] {
        rig.save(key, &"bytes".into()).await;
    }
    let rm = ["rm", "-r", "s3://lab/run"];
    assert_eq!(urls(&rig, &rm).await, ["s3://lab/run/a"]);
    rig.cli(rm).await.fails_with("leave out -r");
    assert_eq!(urls(&rig, &["rm", "s3://lab/run"]).await, ["s3://lab/run"]);
}

#[tokio::test]
async fn no_name_is_taken_for_the_one_that_a_url_would_make_of_it() {
    let rig = stand_in().await;
    rig.save("a/b", &"precious".into()).await;
    fs::write(rig.path("file"), "other").unwrap();
    for url in ["s3://lab/a/./b", "s3://lab/c/../a/b", "s3://lab/../lab/a/b", "s3://./lab/a/b"] {
        rig.cli(["put", "file", url]).await.fails_with("cannot be named in a URL");
        for command in [&["rm", url][..], &["get", url, "out"], &["receipt", url]] {
            assert!(!rig.cli(command).await.succeeded, "{command:?}");
        }
    }
    for url in ["s3://lab/a//b", "s3://lab//a/b", "s3://lab/a/%2e/b", "s3://lab/a\\b"] {
        rig.cli(["put", "file", url]).await.ok();
        rig.cli(["renew", url]).await.ok();
        rig.cli(["get", url, "out"]).await.ok();
        assert_eq!(fs::read(rig.path("out")).unwrap(), b"other");
        fs::remove_file(rig.path("out")).unwrap();
        assert_eq!(urls(&rig, &["rm", url]).await, [url]);
    }
    assert_eq!(urls(&rig, &["ls", "-r", "s3://lab"]).await, ["s3://lab/a/b"]);
    assert_eq!(rig.read("a/b").await.unwrap(), "precious");
}

#[tokio::test]
async fn put_leaves_out_the_draft_of_an_unfinished_get_so_that_the_folder_can_be_fetched() {
    let rig = stand_in().await;
    fs::create_dir(rig.path("in")).unwrap();
    for name in ["in/file.part", "in/.lanternvault-0123456789abcdef.part"] {
        fs::write(rig.path(name), "bytes").unwrap();
    }
    let put = rig.cli(["put", "in", "s3://lab/run"]).await;
    rig.cli(["get", "s3://lab/run", "out"]).await.ok();
    assert!(rig.path("out/file.part").exists());
    assert_warns(put, &["an unfinished `get`"]);
}

/// Linux follows 40 links in one path, and gives the same error for more as for a loop.
#[tokio::test]
async fn put_does_not_take_files_behind_too_many_links_for_a_loop() {
    let rig = stand_in().await;
    for folder in
        ["chain", "links"].into_iter().map(String::from).chain((0..=41).map(|it| it.to_string()))
    {
        fs::create_dir(rig.path(&folder)).unwrap();
    }
    for depth in 0..=40 {
        let next = depth + 1;
        symlink(format!("../{next}"), rig.path(format!("{depth}/next"))).unwrap();
        symlink(next.to_string(), rig.path(format!("links/{depth}"))).unwrap();
    }
    symlink("../links/0", rig.path("chain/far")).unwrap();
    for file in ["0/near", "41/far", "chain/near", "links/41"] {
        fs::write(rig.path(file), "bytes").unwrap();
    }
    for folder in ["0", "chain"] {
        let put = ["put", folder, "s3://lab/run", "--outside-links=follow"];
        rig.cli(put).await.fails_with("more symbolic links than");
    }
}

#[tokio::test]
async fn rm_of_a_folder_deletes_the_files_of_uploads_that_were_abandoned_before_it_began() {
    let rig = three_nodes().start().await;
    rig.save("run/saved", &"bytes".into()).await;
    let paused = halt_ledger(&rig);
    put_and_hang_up(&rig, "run/abandoned", &"bytes".into(), 1).await;
    let resume = async {
        // The outcome must be the same whether or not `rm` has asked for its listing by then.
        tokio::time::sleep(Duration::from_secs(3)).await;
        paused.iter().for_each(Process::resume);
    };
    let (deleted, ()) = tokio::join!(urls(&rig, &["rm", "-r", "s3://lab/run"]), resume);
    assert_eq!(deleted, ["s3://lab/run/abandoned", "s3://lab/run/saved"]);
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), [""; 0]);
}

#[tokio::test]
async fn rm_of_a_folder_does_not_wait_for_writes_to_one_whose_name_begins_alike() {
    let rig = stand_in().await;
    fs::write(rig.path("saved"), "bytes").unwrap();
    rig.cli(["put", "saved", "s3://lab/run-1/"]).await.ok();
    // The gateway would wait for the writes to every name under the listing's prefix.
    let judge = |line: &str| {
        let prefix = line.split(['?', '&', ' ']).find_map(|it| it.strip_prefix("prefix="));
        assert!(!prefix.is_some_and(|it| "run-17".starts_with(it)), "it would wait for run-17");
        Verdict::Carry
    };
    intercepted(&rig, &["rm", "-r", "s3://lab/run-1"], judge).await.ok();
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), [""; 0]);
}

#[tokio::test]
async fn a_key_that_is_revoked_while_its_listing_waits_for_writes_gets_no_listing() {
    let rig = three_nodes().start().await;
    let (key, s3) = rig.add_tenant("other", Credits(1 << 40));
    s3.ensure_bucket(BUCKET).await.unwrap();
    let (paused, waiting) = (halt_ledger(&rig), s3.awaiting_writes());
    // With the check in place, the listing is refused in whichever order these happen.
    let list = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        waiting.list(BUCKET, "").await
    };
    let revoke = async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        Tenants::edit(&config(&rig).tenants_file, |tenants| tenants.revoke_key(&key.id)).unwrap();
        paused.iter().for_each(Process::resume);
    };
    let (_, listed, ()) = tokio::join!(s3.put(BUCKET, "file", "bytes".into()), list, revoke);
    assert!(listed.is_err(), "a revoked key got a listing");
}

#[tokio::test]
async fn put_saves_nothing_from_outside_its_folder_until_it_is_told_to() {
    let rig = stand_in().await;
    for folder in ["in", "private"] {
        fs::create_dir(rig.path(folder)).unwrap();
        fs::write(rig.path(folder).join("a"), folder).unwrap();
    }
    for (link, target) in [("file", "../private/a"), ("folder", "../private"), ("inner", "../in/a")]
    {
        symlink(target, rig.path("in").join(link)).unwrap();
    }
    let ran = rig.cli(["put", "in", "s3://lab/"]).await;
    ran.fails_with("2 of 4 files failed");
    assert!(["in/file is a", "in/folder is a"].iter().all(|it| ran.stderr.contains(it)), "{ran:?}");
    rig.cli(["put", "in", "s3://lab/", "--outside-links=skip"]).await.ok();
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), ["a", "inner"]);
    rig.cli(["put", "in", "s3://lab/", "--outside-links=follow"]).await.ok();
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), ["a", "file", "folder/a", "inner"]);
}

#[tokio::test]
async fn put_saves_the_rest_and_names_each_entry_that_it_cannot_unless_that_is_excluded() {
    let rig = stand_in().await;
    fs::create_dir_all(rig.path("in/run/cache")).unwrap();
    for name in ["in/a", "in/run/z", "in/run/z.tmp", "in/run/cache/b"] {
        fs::write(rig.path(name), "bytes").unwrap();
    }
    fs::write(rig.path("in").join(OsStr::from_bytes(b"5\xb5m.csv")), "Latin-1").unwrap();
    // Even root cannot open a folder whose path is longer than the system allows.
    let deep = format!("in/deep/{}", vec!["d".repeat(250); 20].join("/"));
    Ran::of(rig.command("mkdir").args(["-p", &deep])).await.ok();

    let put = ["put", "in", "s3://lab/", "--exclude=*.tmp", "--exclude=run/cache/"];
    let ran = rig.cli(put).await;
    ran.fails_with("2 of 4 files failed");
    assert!(ran.stderr.contains("are UTF-8") && ran.stderr.contains("name too long"), "{ran:?}");
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), ["a", "run/z"]);
    rig.cli([&put[..], &["--exclude=5?m.csv", "--exclude=/deep"]].concat()).await.ok();
}

#[tokio::test]
async fn put_takes_standard_input() {
    let rig = stand_in().await;
    fs::create_dir(rig.path("scratch")).unwrap();
    let mut shell = rig.command("sh");
    shell.env("TMPDIR", rig.path("scratch")).arg("-c");
    shell.arg(r#"seq 100000 | tee sent | "$0" put - s3://lab/numbers --wait-sealed"#);
    assert_warns(Ran::of(shell.arg(rig::binary())).await, &[]);
    assert!(rig.read("numbers").await.unwrap() == fs::read(rig.path("sent")).unwrap());
    assert_eq!(fs::read_dir(rig.path("scratch")).unwrap().count(), 0);
    rig.cli(["put", "-", "s3://lab/run/"]).await.fails_with("standard input has no name");
}

#[tokio::test]
async fn get_leaves_nothing_behind_if_a_folder_has_a_file_s_name() {
    let rig = stand_in().await;
    rig.save("run/a", &rig::random_bytes(1000)).await;
    fs::create_dir_all(rig.path("out/a")).unwrap();
    let get = rig.cli(["get", "s3://lab/run/", "out"]).await;
    assert_eq!(rig.path("out").read_dir().unwrap().count(), 1, "a draft was left");
    get.fails_with("is a folder");
}
