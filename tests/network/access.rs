//! Who can reach what: keys with limits, public buckets, CORS and the access log.

use std::fs::File;
use std::io::Write;

use futures::future::join_all;
use gateway::AccessRecord;
use protocol::calls::question::{Locate, SectorsOf};
use protocol::{Committee, Profile, SectorId};
use rig::{
    BUCKET, PATIENCE, Process, Ran, Rig, Setup, random_bytes, small_profile, wait_for,
    wait_for_some,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::damage::three_nodes;
use crate::endings::renew;
use crate::gateway_faults::halt_ledger;
use crate::gateways::{lose_the_catalogue, s3api_at, wait_for_both};
use crate::rebuilds::until_closed;
use crate::s3::{boto, config, python};

/// The status of an unsigned GET, or `None` if the gateway is not listening.
pub(crate) async fn status(rig: &Rig, gateway: usize, path: &str) -> Option<u16> {
    let endpoint = rig.s3_endpoint(gateway);
    let mut stream = TcpStream::connect(endpoint.strip_prefix("http://").unwrap()).await.ok()?;
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: x\r\n\r\n").as_bytes()).await.ok()?;
    let mut start = [0; b"HTTP/1.1 200".len()];
    stream.read_exact(&mut start).await.ok()?;
    str::from_utf8(&start).unwrap().split_once(' ').unwrap().1.parse().ok()
}

async fn sectors(rig: &Rig) -> Vec<SectorId> {
    let question = SectorsOf { owner: rig.gateways()[0].id, from: SectorId(0) };
    rig.network().ask(&question, PATIENCE).await.unwrap().sectors
}

async fn has_ended(rig: &Rig, sector: SectorId) -> bool {
    rig.network().ask_until(Committee::quorum, &Locate(sector), PATIENCE).await == Ok(None)
}

#[tokio::test]
async fn a_key_does_nothing_beyond_its_limits() {
    boto(&Setup::default().start().await, "scopes").await;
}

#[tokio::test]
async fn a_public_bucket_exposes_only_what_was_opened_in_sqlite() {
    boto(&Setup::default().start().await, "public").await;
}

#[tokio::test]
async fn a_public_bucket_exposes_only_what_was_opened_in_postgres() {
    boto(&Setup { postgres: true, ..Setup::default() }.start().await, "public").await;
}

#[tokio::test]
async fn a_page_in_a_browser_reads_ranges_from_another_origin() {
    let rig = Setup::default().start().await;
    let mut python = python(&rig);
    python.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/browser"));
    Ran::of(python.args(["-m", "unittest", "cross_origin.Viewer"])).await.ok();
}

/// The entry that opened `lab` is renewed by a stranger. Those that closed it, and that opened
/// `sky`, come to the end of their terms.
async fn settings_outlast_their_term_and_the_catalogue(postgres: bool) {
    let profile = Profile { open_windows: 3, term_windows: 8, ..small_profile() };
    let rig = Setup { profile, gateways: 2, postgres, ..Setup::default() }.start().await;
    s3api_at(&rig, 0, &["create-bucket", "--acl=public-read"]).await.ok();
    assert_eq!(status(&rig, 1, "/lab").await, Some(200));
    let mut first = Vec::new();
    for sector in sectors(&rig).await {
        let info = rig.network().ask(&Locate(sector), PATIENCE).await.unwrap();
        first.extend(info.filter(|info| info.segments > 0).map(|_| sector));
    }
    assert!(!first.is_empty());
    join_all(rig.gateways().iter().map(Process::kill)).await;
    join_all(rig.gateways().iter().map(Process::restart)).await;
    wait_for_both(&rig).await;
    renew(&rig, first.clone()).await;
    assert_eq!(status(&rig, 0, "/lab").await, Some(200));

    s3api_at(&rig, 1, &["put-bucket-acl", "--acl=private"]).await.ok();
    assert_eq!(status(&rig, 0, "/lab").await, Some(403));
    rig.aws(["s3api", "create-bucket", "--bucket=sky", "--acl=public-read"]).await.ok();
    for sector in sectors(&rig).await.into_iter().filter(|sector| !first.contains(sector)) {
        wait_for("a term to end", async || has_ended(&rig, sector).await).await;
    }
    lose_the_catalogue(&rig).await;
    for gateway in [0, 1] {
        assert_eq!(status(&rig, gateway, "/sky").await, Some(200));
        assert_eq!(status(&rig, gateway, "/lab").await, Some(403));
    }
}

#[tokio::test]
async fn settings_outlast_their_term_and_the_catalogue_in_sqlite() {
    settings_outlast_their_term_and_the_catalogue(false).await;
}

#[tokio::test]
async fn settings_outlast_their_term_and_the_catalogue_in_postgres() {
    settings_outlast_their_term_and_the_catalogue(true).await;
}

#[tokio::test]
async fn a_rebuild_that_cannot_read_a_closing_does_not_reopen_the_bucket() {
    let rig = three_nodes().start().await;
    let lit_nodes = rig.nodes();
    s3api_at(&rig, 0, &["create-bucket", "--acl=public-read"]).await.ok();
    let file = rig.save("file", &random_bytes(1000)).await;
    let dark_nodes = join_all(["north", "south", "east"].map(|at| rig.register_node(at))).await;
    join_all(lit_nodes.iter().map(Process::kill)).await;
    join_all(dark_nodes.iter().map(Process::restart)).await;
    let close = async || s3api_at(&rig, 0, &["put-bucket-acl", "--acl=private"]).await.succeeded;
    wait_for("the bucket to be closed", close).await;
    join_all(dark_nodes.iter().map(Process::kill)).await;
    join_all(lit_nodes.iter().map(Process::restart)).await;
    wait_for("the first nodes", async || rig.read_by_receipt(&file).await.is_ok()).await;

    rig.restart_gateway(Process::empty_data_dir).await;
    until_closed(&rig, 0).await;
    assert_eq!(status(&rig, 0, "/lab/file").await, Some(503));
    s3api_at(&rig, 0, &["delete-bucket-cors"]).await.fails_with("cannot be read yet");

    join_all(dark_nodes.iter().map(Process::restart)).await;
    let sure = async || status(&rig, 0, "/lab/file").await.filter(|&status| status != 503);
    assert_eq!(wait_for_some("the merge", sure).await, 403);
}

#[tokio::test]
async fn the_access_log_says_who_did_what_and_only_to_its_tenant() {
    boto(&Setup::default().start().await, "access_log").await;
}

#[tokio::test]
async fn the_access_log_has_every_gateway_s_requests_after_a_kill_and_a_rebuild() {
    let rig = Setup { gateways: 2, ..Setup::default() }.start().await;
    let (s3, gateways) = ([rig.s3_at(0), rig.s3_at(1)], rig.gateways());
    s3[0].ensure_bucket(BUCKET).await.unwrap();
    s3[0].put(BUCKET, "file", random_bytes(10)).await.unwrap();
    s3[1].get(BUCKET, "file").await.unwrap();
    let paused = halt_ledger(&rig);
    let (deleted, ()) = tokio::join!(s3[1].delete(BUCKET, "file"), async {
        wait_for("the write", async || gateways[1].metric("writes_in_flight").await == 1.0).await;
        gateways[1].kill().await;
    });
    assert!(deleted.is_err());
    paused.iter().for_each(Process::resume);
    gateways[1].restart().await;
    let folder = config(&rig).access_log_dir.unwrap().join("signed/lab");
    for file in folder.read_dir().unwrap() {
        let mut file = File::options().append(true).open(file.unwrap().path()).unwrap();
        file.write_all(br#"{"time":"torn"#).unwrap();
    }
    lose_the_catalogue(&rig).await;

    let log: Vec<AccessRecord> = rig.cli(["log", "s3://lab/file", "--json"]).await.json_lines();
    let log = Vec::from_iter(log.iter().map(|line| (line.operation.as_str(), line.status)));
    assert_eq!(log, [("PutObject", Some(200)), ("GetObject", Some(200)), ("DeleteObject", None)]);
}

#[tokio::test]
async fn a_log_that_cannot_be_written_stops_no_request_and_is_reported() {
    let rig = Setup::default().start().await;
    let (folder, gateway) = (rig.path("not a folder"), &rig.gateways()[0]);
    File::create(&folder).unwrap();
    gateway.reconfigure(|it: &mut gateway::Config| it.access_log_dir = Some(folder.clone())).await;
    rig.wait_for_gateway().await;
    rig.save("file", &random_bytes(10)).await;
    assert!(gateway.metric("access_log_lost_lines_total").await > 0.0);
    assert!(!rig.cli(["log"]).await.succeeded, "a broken log passed for an empty one");

    std::fs::remove_file(&folder).unwrap();
    rig.read("file").await.unwrap();
    assert!(rig.cli(["log", "s3://lab/file"]).await.ok().contains("200  GetObject  s3://lab/file"));
}

#[tokio::test]
async fn a_read_is_logged_although_it_is_refused_while_it_waits_for_the_catalogue() {
    let rig = Setup { postgres: true, ..three_nodes() }.start().await;
    rig.verifiers().iter().for_each(Process::pause);
    rig.postgres().unwrap().kill();
    crate::s3::assert_refused(rig.read("file").await, (503, "ServiceUnavailable"));
    let mut grep = rig.command("grep");
    grep.args(["--quiet", "--recursive", "--include=*.jsonl", r#"GetObject.*"status":503"#])
        .arg(rig.path(""));
    Ran::of(&mut grep).await.ok();
}

#[tokio::test]
async fn a_read_only_gateway_cannot_know_that_a_bucket_is_still_open() {
    let rig = Setup::default().start().await;
    s3api_at(&rig, 0, &["create-bucket", "--acl=public-read"]).await.ok();
    rig.save("file", &random_bytes(10)).await;
    assert_eq!(status(&rig, 0, "/lab/file").await, Some(200));
    rig.gateways()[0].reconfigure(|it: &mut gateway::Config| it.read_only = true).await;
    wait_for("a signed read", async || rig.read("file").await.is_ok()).await;
    assert_eq!(status(&rig, 0, "/lab/file").await, Some(503));
}

#[tokio::test]
async fn the_access_log_has_the_requests_that_a_gateway_refused_while_it_could_not_serve() {
    let rig = Setup::default().start().await;
    rig.save("file", &random_bytes(10)).await;
    let (s3, gateway, verifiers) = (rig.s3(), &rig.gateways()[0], rig.verifiers());
    verifiers.iter().for_each(Process::pause);
    s3.get(BUCKET, "unassured").await.unwrap_err();
    gateway.kill().await;
    gateway.restart().await;
    wait_for("it to listen", async || status(&rig, 0, "/").await == Some(503)).await;
    s3.delete(BUCKET, "starting").await.unwrap_err();
    s3.receipt(BUCKET, "addition").await.unwrap_err();
    verifiers.iter().for_each(Process::resume);
    rig.wait_for_gateway().await;

    let log: Vec<AccessRecord> = rig.cli(["log", "s3://lab", "--json"]).await.json_lines();
    for (key, operation) in
        [("unassured", "GetObject"), ("starting", "DeleteObject"), ("addition", "GetReceipt")]
    {
        let line = log.iter().find(|line| line.key.as_deref() == Some(key));
        let line = line.map(|line| (line.operation.as_str(), line.status));
        assert_eq!(line, Some((operation, Some(503))), "{key}");
    }
}
