//! Reading with every verifier gone for good.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bytes::Bytes;
use client::s3::S3Error;
use futures::future::join_all;
use protocol::Receipt;
use rig::{BUCKET, Process, Ran, Rig, Setup, binary, random_bytes, wait_for, wait_for_some};

use crate::gateway_faults::{halt_ledger, put_and_hang_up};
use crate::gateways::first_answer;
use crate::s3::{assert_refused, config, is_admitted};

async fn four_nodes(postgres: bool) -> Rig {
    Setup { nodes: 4, postgres, ..Setup::default() }.start().await
}

/// Adds three nodes, and has repair move every sector to them by killing the first four, two at a
/// time. `first` is among the first to die. Returns the new nodes.
async fn replace_all_nodes(rig: &Rig, first: &Process) -> [Process; 3] {
    let mut old = rig.nodes();
    old.sort_by_key(|node| node.id != first.id);
    let new =
        [rig.add_node("north").await, rig.add_node("south").await, rig.add_node("west").await];
    for member in [first, &rig.gateways()[0]] {
        wait_for("the directory to have the new nodes", async || {
            let json = fs::read_to_string(member.data_dir.join("nodes.json")).unwrap_or_default();
            new.iter().all(|node| json.contains(&node.id.to_string()))
        })
        .await;
    }
    for pair in old.chunks(2) {
        for node in pair {
            node.kill().await;
        }
        wait_for("the dead nodes' replicas to be replaced", async || {
            let status = rig.status().await;
            let mut dead = status.nodes.iter().filter(|it| pair.iter().any(|old| old.id == it.id));
            dead.all(|node| node.replicas == 0) && status.under_replicated == 0
        })
        .await;
    }
    new
}

async fn kill_verifiers_and_restart(rig: &Rig, nodes: &[Process]) {
    for verifier in rig.verifiers() {
        verifier.kill().await;
    }
    for node in nodes {
        node.kill().await;
        restart_node(node).await;
    }
}

async fn restart_node(node: &Process) {
    let starts = || node.log().matches("node started").count();
    let before = starts();
    node.restart().await;
    wait_for("a node to listen", async || starts() > before).await;
}

/// Runs `get` as on another machine, which has only the receipt and the network file.
async fn get_elsewhere(rig: &Rig, receipt: &Receipt, options: &[&str]) -> Result<Vec<u8>, Ran> {
    let home = tempfile::tempdir().unwrap();
    fs::copy(rig.path("devnet/network.json"), home.path().join("network.json")).unwrap();
    fs::write(home.path().join("receipt"), serde_json::to_vec(receipt).unwrap()).unwrap();
    let mut command = rig.command(binary());
    command
        .env_clear()
        .envs(rig::clock_variables())
        .env("HOME", home.path())
        .current_dir(home.path());
    command.args(["get", "receipt", "out", "--network=network.json"]).args(options);
    let ran = Ran::of(&mut command).await;
    fs::read(home.path().join("out")).ok().filter(|_| ran.succeeded).ok_or(ran)
}

#[tokio::test]
async fn a_receipt_reads_from_nodes_that_it_does_not_name() {
    let rig = four_nodes(false).await;
    let bytes = random_bytes(3000);
    let receipt = rig.save("file", &bytes).await;
    let holders = rig.holders(&receipt);
    let bystander = rig.nodes().into_iter().find(|node| !holders.contains(node)).unwrap();
    let new = replace_all_nodes(&rig, &bystander).await;
    rig.gateways()[0].kill().await;
    kill_verifiers_and_restart(&rig, &new[..1]).await;
    for node in &new[1..] {
        node.kill().await;
    }

    // Every node in the receipt is dead, so the one that is left has to be named.
    get_elsewhere(&rig, &receipt, &[]).await.unwrap_err().fails_with("name any running node");
    let named = format!("--node={}@{}", new[0].id, new[0].config::<node::Config>().listen);
    assert!(get_elsewhere(&rig, &receipt, &[&named]).await.unwrap() == bytes);

    // This one never held the file, but its disk says who else there is.
    restart_node(&bystander).await;
    assert!(get_elsewhere(&rig, &receipt, &[]).await.unwrap() == bytes);
}

#[tokio::test]
async fn a_read_only_gateway_serves_a_catalogue_in_sqlite() {
    a_read_only_gateway_serves_its_catalogue(four_nodes(false).await).await;
}

#[tokio::test]
async fn a_read_only_gateway_serves_a_catalogue_in_postgres() {
    a_read_only_gateway_serves_its_catalogue(four_nodes(true).await).await;
}

async fn a_read_only_gateway_serves_its_catalogue(rig: Rig) {
    let (s3, gateway) = (rig.s3(), &rig.gateways()[0]);
    let bytes = random_bytes(700_000);
    rig.save("file", &random_bytes(100)).await;
    rig.save("file", &bytes).await;
    rig.save("deleted", &random_bytes(100)).await;
    s3.delete(BUCKET, "deleted").await.unwrap();
    let new = replace_all_nodes(&rig, &rig.nodes()[0]).await;
    kill_verifiers_and_restart(&rig, &new).await;

    let refusal = async || match s3.get(BUCKET, "deleted").await {
        Err(S3Error::Answered { status: 503, message, .. }) => Some(message),
        _ => None,
    };
    assert!(wait_for_some("a running gateway to refuse", refusal).await.contains("read_only"));
    rig.restart_gateway(|_| ()).await;
    assert!(wait_for_some("a restarted gateway to refuse", refusal).await.contains("read_only"));

    gateway.reconfigure(|config: &mut gateway::Config| config.read_only = true).await;
    for _ in 0..3 {
        assert!(first_answer(&s3, "file").await.unwrap() == bytes);
        assert_eq!(first_answer(&s3, "deleted").await, None);
        assert_eq!(s3.list(BUCKET, "").await.unwrap(), ["file"]);
        assert_refused(s3.put(BUCKET, "file", Bytes::new()).await, (403, "GatewayReadOnly"));
        assert_refused(s3.delete(BUCKET, "file").await, (403, "GatewayReadOnly"));
        assert!(s3.saw_read_only() && !s3.is_ready().await);
        rig.restart_gateway(|_| ()).await;
    }
    first_answer(&s3, "file").await;
    let got = rig.cli(["get", "s3://lab/file", "by-us"]).await;
    assert!(got.succeeded && got.stderr.contains("read-only mode"), "{got:?}");
    rig.aws(["s3", "cp", "s3://lab/file", "by-aws"]).await.ok();
    for file in ["by-us", "by-aws"] {
        assert!(fs::read(rig.path(file)).unwrap() == bytes);
    }
}

#[tokio::test]
async fn read_only_mode_shows_what_was_acknowledged_and_ends_when_the_verifiers_return() {
    let rig = four_nodes(false).await;
    let (s3, gateway) = (rig.s3(), &rig.gateways()[0]);
    let bytes = random_bytes(3000);
    rig.save("file", &bytes).await;
    let halted = halt_ledger(&rig);
    put_and_hang_up(&rig, "file", &random_bytes(3000), 1).await;
    gateway.kill().await;
    gateway.write_config(&gateway::Config { read_only: true, ..gateway.config() });
    gateway.restart().await;
    assert!(first_answer(&s3, "file").await.unwrap() == bytes);

    halted.iter().for_each(Process::resume);
    gateway.reconfigure(|config: &mut gateway::Config| config.read_only = false).await;
    rig.wait_for_gateway().await;
    rig.save("file", &bytes).await;
    let s3 = rig.s3();
    assert_eq!(s3.list(BUCKET, "").await.unwrap(), ["file"]);
    assert!(!s3.saw_read_only());
}

#[tokio::test]
async fn read_only_mode_refuses_a_catalogue_that_a_gateway_has_only_opened() {
    let rig = four_nodes(false).await;
    let (s3, gateway) = (rig.s3(), &rig.gateways()[0]);
    rig.save("file", &random_bytes(1000)).await;
    kill_verifiers_and_restart(&rig, &[]).await;
    rig.restart_gateway(Process::empty_data_dir).await;
    let is_refusal = |error| matches!(error, S3Error::Answered { status: 503, .. });
    wait_for("a refusal", async || s3.get(BUCKET, "file").await.is_err_and(is_refusal)).await;
    // Its metrics are served once it has joined the catalogue.
    gateway.metrics_page().await;
    gateway.kill().await;

    gateway.write_config(&gateway::Config { read_only: true, ..gateway.config() });
    let file = gateway.file("config.toml");
    tokio::select! {
        ran = rig.cli(["gateway", "run", "--config", &file]) => {
            ran.fails_with("the catalogue is empty");
        }
        answer = first_answer(&s3, "file") => panic!("an empty catalogue answered {answer:?}"),
    }
}

#[tokio::test]
async fn read_only_mode_serves_a_half_rebuilt_catalogue_by_name_but_gives_no_listing() {
    let (rig, bytes) = (four_nodes(false).await, random_bytes(1000));
    let gateway = &rig.gateways()[0];
    let sector = rig.save("file", &bytes).await.claim.record.place.sector;
    gateway.kill().await;
    kill_verifiers_and_restart(&rig, &[]).await;
    gateway.write_config(&gateway::Config { read_only: true, ..gateway.config() });
    let gap = format!("INSERT INTO gaps VALUES ({}, 0, 1, 0, 0, NULL)", sector.0 + 1);
    gateway::run_sql(&config(&rig), &gap).unwrap();
    let assert_is_partial = async || {
        gateway.restart().await;
        let s3 = rig.s3();
        assert!(first_answer(&s3, "file").await.unwrap() == bytes);
        assert_refused(s3.get(BUCKET, "absent").await, (503, "ServiceUnavailable"));
        assert_refused(s3.list(BUCKET, "").await, (503, "ServiceUnavailable"));
        gateway.kill().await;
    };
    assert_is_partial().await;

    // So does a copy whose tally shows that it is torn.
    gateway::run_sql(&config(&rig), "DELETE FROM gaps; UPDATE tally SET total = ~total").unwrap();
    fs::remove_file(gateway.data_dir.join("catalogue.seen")).unwrap();
    assert_is_partial().await;
}

#[tokio::test]
async fn a_read_only_gateway_under_load_fails_no_read_while_nodes_die_and_hang() {
    const READERS: usize = 32;
    let rig = four_nodes(false).await;
    let s3 = rig.s3();
    s3.ensure_bucket(BUCKET).await.unwrap();
    let files: Vec<_> = (0..READERS).map(|n| (n.to_string(), random_bytes(1 + n * 5000))).collect();
    // Together they need several times the pads that the nodes have, so some may be turned away.
    let save = async |(key, bytes): &(String, Bytes)| {
        wait_for("a save", async || is_admitted(s3.put(BUCKET, key, bytes.clone()).await)).await;
    };
    join_all(files.iter().map(save)).await;
    kill_verifiers_and_restart(&rig, &[]).await;
    rig.gateways()[0].reconfigure(|config: &mut gateway::Config| config.read_only = true).await;
    first_answer(&s3, "0").await;

    let is_over = AtomicBool::new(false);
    let reads = [const { AtomicUsize::new(0) }; READERS];
    let readers = files.iter().zip(&reads).map(async |((key, bytes), reads)| {
        while !is_over.load(Ordering::Relaxed) {
            assert!(s3.get(BUCKET, key).await.unwrap() == *bytes);
            reads.fetch_add(1, Ordering::Relaxed);
        }
    });
    let every_file_is_read_again = async || {
        reads.iter().for_each(|reads| reads.store(0, Ordering::Relaxed));
        let progressed = async || reads.iter().all(|reads| reads.load(Ordering::Relaxed) >= 5);
        wait_for("every reader to go on", progressed).await;
    };
    // Any two nodes leave each sector a replica.
    let faults = async {
        let [a, b, c, d]: [_; 4] = rig.nodes().try_into().unwrap();
        every_file_is_read_again().await;
        a.kill().await;
        b.pause();
        every_file_is_read_again().await;
        b.resume();
        restart_node(&a).await;
        every_file_is_read_again().await;
        c.kill().await;
        d.kill().await;
        every_file_is_read_again().await;
        is_over.store(true, Ordering::Relaxed);
    };
    tokio::join!(join_all(readers), faults);
}

#[tokio::test]
async fn read_only_mode_neither_denies_a_public_file_nor_lets_put_skip_one() {
    let rig = four_nodes(false).await;
    rig.aws(["s3api", "create-bucket", "--bucket=lab", "--acl=public-read"]).await.ok();
    fs::write(rig.path("file"), random_bytes(1000)).unwrap();
    let put = ["put", "file", "s3://lab/"];
    rig.cli(put).await.ok();
    let (_, visitor) = rig.add_tenant("visitor", protocol::Credits::ZERO);
    visitor.get(BUCKET, "file").await.unwrap();

    rig.gateways()[0].reconfigure(|config: &mut gateway::Config| config.read_only = true).await;
    first_answer(&rig.s3(), "file").await.unwrap();
    assert_refused(visitor.get(BUCKET, "file").await, (503, "ServiceUnavailable"));
    rig.cli(put).await.fails_with("GatewayReadOnly");
}
