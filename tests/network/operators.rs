//! An operator's first minutes, and what it is told when things go wrong.

use std::fs;
use std::net::TcpListener;
use std::time::Instant;

use futures::future::join_all;
use net::{Client, Limits, Refusal, Router};
use protocol::calls::verifier::CallBack;
use protocol::{Peer, Profile, SecretKey};
use rig::{PATIENCE, Process, Ran, Rig, Role, Setup, binary};
use rig::{free_address, random_bytes, small_profile, wait_for, wait_for_some};
use serde_json::Value;

async fn status(rig: &Rig, node: &Process) -> Value {
    rig.cli(["node", "status", "--json", "--config", &node.file("config.toml")]).await.json()
}

async fn told(rig: &Rig, node: &Process) -> String {
    rig.cli(["node", "status", "--config", &node.file("config.toml")]).await.ok()
}

fn has_fault(status: &Value, cause: &str) -> bool {
    status["faults"].as_array().unwrap().iter().any(|window| window[cause] != 0)
}

async fn init(rig: &Rig, options: &str) -> Ran {
    let ports = format!("--listen={} --metrics-listen={}", free_address(), free_address());
    rig.cli(format!("node init --dir=disk {ports} {options}").split_whitespace()).await
}

#[tokio::test]
async fn whoever_answers_two_questions_and_does_as_told_is_soon_earning() {
    let rig = Setup { nodes: 3, regions: 2, ..Setup::default() }.start().await;
    let metrics = free_address();
    let node = rig.lay_out(Role::Node, "new", metrics).await;
    let (config, listen) = (node.file("config.toml"), free_address());
    fs::write(rig.path("answers"), format!("{}\n4 MB\n", node.data_dir.display())).unwrap();
    let init = format!("node init --config={config} --listen={listen} --metrics-listen={metrics}");
    let mut command = rig.command(binary());
    command.args(init.split(' ')).stdin(fs::File::open(rig.path("answers")).unwrap());
    let ran = Ran::of(&mut command).await;
    assert!(ran.stderr.contains("4 of 4 verifiers reached"), "{ran:?}");
    assert_eq!(fs::read_dir(&node.data_dir).unwrap().count(), 1, "more than the stamp is left");

    let advice = ran.ok();
    assert!(advice.contains("A TB that is stored and proved earns 215,332,"), "{advice}");
    let steps: Vec<_> =
        advice.lines().filter_map(|it| it.strip_prefix("     lanternvault ")).collect();
    assert_eq!(steps.len(), 5, "{advice}");
    for step in steps {
        match step.starts_with("node run") {
            true => node.restart().await,
            false => drop(rig.cli(step.split(' ')).await.ok()),
        }
    }
    wait_for("a replica", async || {
        rig.save("file", &random_bytes(400_000)).await;
        status(&rig, &node).await["replicas"] != 0
    })
    .await;
    wait_for("pay", async || status(&rig, &node).await["balance"] != 0).await;
    let told = told(&rig, &node).await;
    assert!(told.contains("% of the 2000 ms deadline") && !told.contains("node stake"), "{told}");
    wait_for("its traffic", async || status(&rig, &node).await["traffic"]["sent_bytes"] != 0).await;
}

#[tokio::test]
async fn collateral_is_asked_only_for_the_room_that_a_node_can_be_given() {
    let profile = Profile { node_replicas: 10, ..small_profile() };
    let stake = profile.prices.segment_collateral.times(10 * profile.sector_segments);
    let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
    let ran = init(&rig, "--size=50MB --json").await;
    assert!(ran.stderr.contains("one node can be given only 5.2 MB"), "{ran:?}");
    assert_eq!(ran.json::<Value>()["stake"], stake.0);
}

#[tokio::test]
async fn a_machine_that_is_unfit_gets_no_configuration_unless_its_owner_insists() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    let unforwarded = format!("--size=4MB --address={}", free_address());
    for (options, advice) in [
        (unforwarded.as_str(), "open that port"),
        ("--size=4MB --address=127.0.0.2:1", "leads elsewhere"),
        ("--size=100kB", "offer at least 1.0 MB"),
    ] {
        init(&rig, options).await.fails_with(advice);
        assert!(!rig.path("node.toml").exists());
    }
    init(&rig, &format!("{unforwarded} --despite=reach")).await.ok();
    init(&rig, "--size=4MB").await.fails_with("node.toml exists");

    rig.cli(["treasury", "change-seal", "--rounds=1024"]).await.ok();
    fs::remove_dir_all(rig.path("disk")).unwrap();
    init(&rig, "--size=4MB --config=slow.toml").await.fails_with("a faster processor");
    assert!(!rig.path("slow.toml").exists());
}

#[tokio::test]
async fn each_fault_is_told_with_its_true_reason_even_if_the_node_was_down() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    rig.save("file", &random_bytes(1000)).await;
    rig.wait_for_windows(0).await;
    let [sound, dead, rotten] = &rig.nodes()[..] else { unreachable!() };

    dead.kill().await;
    wait_for("a fault", async || has_fault(&status(&rig, dead).await, "silent")).await;
    assert!(told(&rig, dead).await.contains("so start it"));
    rig.wait_for_windows(0).await;
    dead.restart().await;
    wait_for("its return", async || status(&rig, dead).await["faulty_replicas"] == 0).await;
    assert!(told(&rig, dead).await.contains("no proof came in time"));

    // It may heal itself before it is asked.
    let told_rotten = wait_for_some("a miss", async || {
        rotten.corrupt("shelf-");
        has_fault(&status(&rig, rotten).await, "unopened").then_some(told(&rig, rotten).await)
    });
    let words = told_rotten.await;
    assert!(words.contains("not with their bytes") && words.contains("had rotted"), "{words}");
    assert!(!has_fault(&status(&rig, dead).await, "unopened"));
    assert!(!has_fault(&status(&rig, rotten).await, "silent"));
    assert!(told(&rig, sound).await.contains("faults      none"));

    let peer = rig.node_status(sound).await.peer();
    let stranger = rig.network().client().call(&peer, &node::GetVitals, PATIENCE).await;
    assert_eq!(stranger.err(), Some(Refusal::Forbidden.into()));
}

#[tokio::test]
async fn a_call_back_finds_the_callers_own_key_and_tells_nothing_of_any_other_port() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    let (verifier, key) =
        (rig.status().await.committee.verifiers[0].peer.clone(), SecretKey::generate());
    let (client, own) =
        (Client::new(&key), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let own_port = own.local_addr().unwrap().port();
    tokio::spawn(net::serve(own, &key, Router::new(()), Limits::default()));
    let ask = async |port| {
        let began = Instant::now();
        let answer = client.call(&verifier, &CallBack { port }, PATIENCE).await.unwrap();
        answer.map(|answer| (answer.reached, began.elapsed().as_secs() >= 3))
    };
    assert!(ask(own_port).await.unwrap().0);

    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let Peer { address, .. } = &verifier;
    let others = [free_address(), silent.local_addr().unwrap(), address.parse().unwrap()];
    let (unreached, late) = (false, true);
    assert_eq!(join_all(others.map(|it| ask(it.port()))).await, [Some((unreached, late)); 3]);
    assert!(join_all([own_port; 400].map(ask)).await.contains(&None), "a flood was served whole");
}
