//! A lab's own commands: what they skip, resume, keep and charge.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use protocol::Credits;
use rig::{BUCKET, Ran, Rig, Setup, binary, random_bytes, stand_in};
use serde_json::Value;
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};

use crate::clients::{assert_same, for_large_files, write_folder};
use crate::endings::wait_for_end_of_term;
use crate::s3::usage;

pub(crate) async fn not_skipped(rig: &Rig, args: &[&str]) -> Vec<String> {
    let lines: Vec<Value> = rig.cli([args, &["--json"]].concat()).await.json_lines();
    let moved = lines.iter().filter(|line| line["skipped"] == false);
    moved.map(|line| line["url"].as_str().unwrap().into()).collect()
}

/// Runs a command over a link to the gateway on which a connection dies after so many bytes, either way.
async fn over_a_poor_link(rig: &Rig, most_bytes: u64, args: &[&str]) -> Ran {
    let (listener, gateway) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), rig.s3_endpoint(0));
    let mut command = rig.command(binary());
    command.env("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
    let carry = async {
        loop {
            let (mut lab, _) = listener.accept().await.unwrap();
            let mut gateway = TcpStream::connect(&gateway["http://".len()..]).await.unwrap();
            tokio::spawn(async move {
                let ((from_lab, mut to_lab), (from_gateway, mut to_gateway)) =
                    (lab.split(), gateway.split());
                let (mut up, mut down) = (from_lab.take(most_bytes), from_gateway.take(most_bytes));
                tokio::select! { _ = copy(&mut up, &mut to_gateway) => {}, _ = copy(&mut down, &mut to_lab) => {} }
            });
        }
    };
    tokio::select! { ran = Ran::of(command.args(args)) => ran, never = carry => never }
}

#[tokio::test]
async fn put_and_get_move_only_what_differs_and_keep_the_receipts() {
    let rig = stand_in().await;
    write_folder(&rig);
    let (put, get) = (["put", "in", "s3://survey/run"], ["get", "s3://survey/run", "out"]);
    assert_eq!(not_skipped(&rig, &put).await.len(), 5);
    assert_eq!(not_skipped(&rig, &get).await.len(), 5);

    let spent = usage(&rig).spent;
    assert!(not_skipped(&rig, &put).await.is_empty() && usage(&rig).spent == spent);
    fs::write(rig.path("in/deep/segment"), random_bytes(64 << 10)).unwrap();
    assert_eq!(not_skipped(&rig, &put).await, ["s3://survey/run/deep/segment"]);
    assert_eq!(not_skipped(&rig, &get).await, ["s3://survey/run/deep/segment"]);
    assert_same(&rig, "in", "out").await;

    let line: Value = rig.cli(["put", "in/empty", "s3://survey/run/", "--json"]).await.json();
    let kept = line["receipt"].as_str().unwrap();
    assert!(kept.contains("receipts/survey/run/empty."), "{kept}");
    assert_eq!(fs::metadata(kept).unwrap().permissions().mode() & 0o077, 0);
    rig.cli(["verify", kept, "--data=in/empty"]).await.ok();
}

#[tokio::test]
async fn put_and_get_finish_a_large_file_over_a_link_that_cannot_carry_it_in_one_go() {
    let rig = for_large_files().start().await;
    fs::write(rig.path("file"), random_bytes(72 << 20)).unwrap();
    let (put, get) = (["put", "file", "s3://survey/"], ["get", "s3://survey/file", "out"]);
    over_a_poor_link(&rig, 68 << 20, &put).await.ok();

    over_a_poor_link(&rig, 50 << 20, &get).await.fails_with("try again");
    assert!(!rig.path("out").exists());
    over_a_poor_link(&rig, 50 << 20, &get).await.ok();
    assert_same(&rig, "file", "out").await;
    let modified = |name| fs::metadata(rig.path(name)).unwrap().modified().unwrap();
    assert_eq!(modified("out"), modified("file"));
}

#[tokio::test]
async fn a_quote_is_what_put_then_takes_from_the_balance() {
    let rig = stand_in().await;
    write_folder(&rig);
    rig.cli(["put", "in/deep", "s3://survey/run/deep"]).await.ok();
    let quote: Value = rig.cli(["quote", "in", "s3://survey/run", "--json"]).await.json();
    assert_eq!((&quote["files"], &quote["already_saved"]), (&2.into(), &3.into()));
    rig.cli(["put", "in", "s3://survey/run"]).await.ok();
    let after: Value = rig.cli(["balance", "--lab", "--json"]).await.json();
    let [price, before, after] =
        [&quote["price"], &quote["balance"], &after["balance"]].map(|it| it.as_u64().unwrap());
    assert!(price > 0 && before - price == after);

    let (key, _) = rig.add_tenant("poor", Credits(1));
    let mut quote = rig.command(binary());
    quote.env("AWS_ACCESS_KEY_ID", &key.id).env("AWS_SECRET_ACCESS_KEY", key.secret.expose());
    Ran::of(quote.args(["quote", "in", "s3://survey"])).await.fails_with("more than you have");
}

#[tokio::test]
async fn ls_shows_buckets_folders_and_files() {
    let rig = stand_in().await;
    write_folder(&rig);
    rig.cli(["put", "in", "s3://survey/run"]).await.ok();
    let urls = async |args: &[&str]| {
        let lines: Vec<Value> = rig.cli([&["ls", "--json"], args].concat()).await.json_lines();
        lines
            .iter()
            .map(|line| line["url"].as_str().unwrap().replace("s3://survey/", ""))
            .collect::<Vec<_>>()
    };
    assert_eq!(urls(&[]).await, [""]);
    assert_eq!(urls(&["s3://survey/run"]).await, ["run/deep/", "run/empty", "run/one byte"]);
    assert_eq!(urls(&["s3://survey/run/empty"]).await, ["run/empty"]);
    assert_eq!(urls(&["s3://survey", "--recursive"]).await.len(), 5);
    rig.cli(["ls", "s3://survey/ru"]).await.fails_with("no file or folder");
}

#[tokio::test]
async fn a_lab_with_no_key_of_its_own_renews_through_its_gateway() {
    let profile = protocol::Profile { open_windows: 1, ..rig::small_profile() };
    let rig = Setup { profile, ..Setup::default() }.start().await;
    let bytes = random_bytes(100_000);
    let first = rig.save("a b+ü", &bytes).await;
    rig.wait_for_windows(3).await;
    let renewed: Value = rig.cli(["renew", &format!("s3://{BUCKET}"), "--json"]).await.json();
    assert!(renewed["ends"].as_u64().unwrap() > u64::from(first.ends().0));
    assert!(rig.read("a b+ü").await.unwrap() == bytes);
}

#[tokio::test]
async fn bash_completes_commands() {
    let script = r#"source <("$0" completions bash)
        COMP_WORDS=(lanternvault au) COMP_CWORD=1; _lanternvault lanternvault au lanternvault; echo "${COMPREPLY[@]}""#;
    let mut bash = tokio::process::Command::new("bash");
    assert_eq!(Ran::of(bash.args(["-c", script]).arg(binary())).await.ok().trim(), "audit");
}

#[tokio::test]
async fn put_does_not_skip_a_file_whose_term_is_over() {
    let profile = protocol::Profile { open_windows: 2, term_windows: 2, ..rig::small_profile() };
    let rig = Setup { profile, ..Setup::default() }.start().await;
    rig.make_bucket_without_renewal("survey").await;
    fs::write(rig.path("file"), random_bytes(1000)).unwrap();
    let put = ["put", "file", "s3://survey/"];
    assert_eq!(not_skipped(&rig, &put).await.len(), 1);
    let receipt = rig.s3().receipt("survey", "file").await.unwrap();
    wait_for_end_of_term(&rig, &receipt).await;
    assert_eq!(not_skipped(&rig, &put).await.len(), 1);
}
