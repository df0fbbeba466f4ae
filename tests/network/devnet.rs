//! Starting, stopping and resuming a network on one machine.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use protocol::calls::tails::TailsOf;
use protocol::{PadState, Profile};
use rig::{Ran, Setup, random_bytes, wait_for};
use serde_json::Value;

#[tokio::test]
async fn a_devnet_describes_itself_and_says_what_to_try() {
    let rig = Setup { nodes: 4, regions: 2, gateways: 2, ..Setup::default() }.start().await;

    let json = fs::read(rig.path("devnet/devnet.json")).unwrap();
    let described: Value = serde_json::from_slice(&json).unwrap();
    let times = ["window_s", "grace_s", "deadline_s"].map(|name| described[name].as_f64());
    assert_eq!(times, [Some(0.5 * f64::from(rig.profile().window_slots)), Some(6.0), Some(2.0)]);
    for (process, entry) in rig.processes().iter().zip(described["processes"].as_array().unwrap()) {
        assert_eq!(entry["pid"], process.pid().unwrap().as_raw_pid());
    }
    assert_eq!([rig.nodes(), rig.verifiers(), rig.gateways()].map(|all| all.len()), [4, 4, 2]);

    let nodes = rig.status().await.nodes;
    assert!(nodes.iter().all(|node| rig.process(&node.id).region == node.region));
    assert_eq!(nodes.iter().map(|node| node.operator).collect::<BTreeSet<_>>().len(), 4);
    assert_eq!(nodes.iter().map(|node| &node.region).collect::<BTreeSet<_>>().len(), 2);
    rig.s3_at(1).ensure_bucket("second").await.unwrap();

    let said = fs::read_to_string(rig.path("devnet.log")).unwrap();
    assert!(said.contains("INSECURE") && said.contains("lanternvault put"), "{said}");
    rig.cli(["devnet"]).await.fails_with("a devnet is running");
}

#[tokio::test]
async fn a_devnet_divides_its_cores_and_is_ready_only_when_every_node_has_a_pad() {
    let rig = Setup::default().start().await;
    let cores = std::thread::available_parallelism().unwrap().get();
    for node in rig.nodes() {
        let config: node::Config = node.config();
        assert_eq!(config.seal_cores.unwrap().get(), cores as f64 / 6.0);
        let question = TailsOf { node: node.id, known: None };
        let pads = rig.network().ask(&question, rig::PATIENCE).await.unwrap().pads;
        assert!(pads.iter().any(|pad| pad.state != PadState::Unchecked), "{pads:?}");
    }
    rig.save("first", &random_bytes(1000)).await;
    let said = fs::read_to_string(rig.path("devnet.log")).unwrap();
    assert!(said.contains("sealing pads: 6 of 6 nodes ready"), "{said}");
}

#[tokio::test]
async fn a_devnet_restarts_nothing_stops_everything_and_resumes() {
    let rig = Setup::default().start().await;
    let bytes = random_bytes(1000);
    rig.save("kept", &bytes).await;
    let nodes = rig.nodes();
    nodes[0].kill().await;
    nodes[1].kill().await;
    nodes[1].restart().await;
    nodes[2].pause();
    wait_for("silence", async || !rig.node_status(&nodes[0]).await.present).await;
    assert_eq!((nodes[0].pid(), rig.exit_status()), (None, None));

    assert!(rig.stop().await.success());
    assert!(rig.processes().iter().all(|process| process.pid().is_none()));
    rig.cli(["devnet", "--nodes=7"]).await.fails_with("leave out the options");

    rig.start_again().await;
    assert_eq!(rig.read("kept").await.unwrap(), bytes);
    assert_eq!(rig.status().await.nodes.len(), nodes.len());
}

#[tokio::test]
async fn a_devnet_takes_over_from_one_that_was_killed_alone() {
    let rig = Setup::default().start().await;
    let orphans: Vec<_> = rig.processes().iter().map(|process| process.pid()).collect();
    rig.kill_devnet().await;
    rig.start_again().await;
    for process in rig.processes() {
        assert!(process.pid().is_some() && !orphans.contains(&process.pid()));
    }
    rig.save("after", &random_bytes(1000)).await;
}

#[tokio::test]
async fn a_first_start_can_be_interrupted_at_any_step() {
    for reached in ["plan.json", "verifier-3/pid", "network.json", "tenants.toml"] {
        let rig = Setup::default().launch();
        wait_for(reached, async || rig.path("devnet").join(reached).exists()).await;
        rig.kill_devnet().await;
        rig.start_again().await;
        rig.save("after", &random_bytes(1000)).await;
        assert_eq!(rig.status().await.nodes.len(), rig.nodes().len());
    }
}

/// The founder is frozen, and given back the seed that it has until it has heard all the others.
#[tokio::test]
async fn a_founder_that_misses_the_end_of_the_ceremony_does_not_stop_a_first_start() {
    let rig = Setup { nodes: 3, ..Setup::default() }.launch();
    let secret = |founder, name| rig.path(format!("devnet/verifier-{founder}/secrets/{name}"));
    let has_finished = |founder| {
        secret(founder, "ceremony-outcome").exists() && !secret(founder, "ceremony-seed").exists()
    };
    let (mut seed, began) = (None, Instant::now());
    while !(1..4).any(has_finished) {
        assert!(began.elapsed() < rig::PATIENCE, "no founder has finished");
        let pid = daemon::PidFile::holder(&rig.path("devnet/verifier-0/pid"));
        seed = seed.or_else(|| pid.zip(fs::read(secret(0, "ceremony-seed")).ok()));
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    // If this test was held up, the ceremony is over, and the signal finds nobody.
    if let Some((pid, seed)) = seed
        && Ran::of(rig.command("sh").args(["-c", &format!("kill -STOP {pid}")])).await.succeeded
    {
        fs::write(rig.path("seed"), seed).unwrap();
        fs::rename(rig.path("seed"), secret(0, "ceremony-seed")).unwrap();
    }

    rig.wait_until_ready().await;
    rig.verifiers()[1].kill().await;
    rig.save("signed with its share", &random_bytes(1000)).await;
}

#[tokio::test]
async fn a_seal_that_is_too_quick_is_refused_unless_the_profile_is_marked_insecure() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    let too_quick = seal::Params::new(1 << 20, seal::Params::RIG.rounds() - 1).unwrap();
    let unmarked = Profile { seal: too_quick, ..Profile::rig() };
    fs::write(rig.path("quick.toml"), toml::to_string(&unmarked).unwrap()).unwrap();
    let founded = rig.cli(["devnet", "--dir=quick", "--profile=quick.toml"]).await;
    founded.fails_with("not known to keep the sealing margin");

    // Nor does any role start on a genesis from which the mark has been taken.
    rig.stop().await;
    let mut genesis = rig.network().genesis().clone();
    genesis.profile = Profile { insecure: false, window_slots: 60, ..genesis.profile };
    fs::write(rig.path("devnet/network.json"), serde_json::to_vec(&genesis).unwrap()).unwrap();
    for member in [&rig.nodes()[0], &rig.verifiers()[0], &rig.gateways()[0]] {
        rig.cli(&member.argv[1..]).await.fails_with("not known to keep the sealing margin");
    }
}

#[tokio::test]
async fn no_other_devnet_gets_the_ports_of_a_test_s_stopped_network() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    rig.stop().await;
    let urls = rig.processes().into_iter().map(|it| it.metrics).chain([rig.s3_endpoint(0)]);
    for port in urls.map(|url| url.split([':', '/']).nth(4).unwrap().parse::<u16>().unwrap()) {
        assert!(std::net::UdpSocket::bind(("127.0.0.1", port)).is_err(), "{port} is free");
    }
}
