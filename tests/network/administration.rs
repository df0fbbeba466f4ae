//! What people do to a running network from the command line.

use client::s3::{Credentials, S3};
use protocol::calls::question::Locate;
use protocol::calls::tails::TailsOf;
use protocol::{Genesis, Receipt, SectorInfo};
use rig::{BUCKET, PATIENCE, Process, Rig, Setup, random_bytes, wait_for, wait_for_some};
use serde_json::Value;

use crate::gateway_faults::copy_files;

async fn balance(rig: &Rig, account: &str) -> u64 {
    rig.cli(["balance", account, "--json"]).await.json::<Value>()["balance"].as_u64().unwrap()
}

async fn sector_of(rig: &Rig, receipt: &Receipt) -> SectorInfo {
    let (sector, _) = receipt.replicas().next().unwrap();
    rig.network().ask(&Locate(sector), PATIENCE).await.unwrap().unwrap()
}

#[tokio::test]
async fn credit_moves_only_as_its_owner_says() {
    let rig = Setup::default().start().await;
    let ann = rig.cli(["key", "new", "ann"]).await.ok();
    let bob = rig.cli(["key", "new", "bob"]).await.ok();
    rig.cli(["key", "new", "ann"]).await.fails_with("exists");
    assert_eq!(rig.cli(["key", "show", "ann"]).await.ok(), ann);

    rig.cli(["transfer", &bob, "1", "--key=ann", "--first"]).await.fails_with("ask the treasury");
    rig.cli(["treasury", "issue", &ann, "100"]).await.ok();
    rig.cli(["transfer", &bob, "30", "--key=ann", "--first"]).await.fails_with("that costs 20030");
    rig.cli(["treasury", "issue", &ann, "20000"]).await.ok();
    rig.cli(["transfer", &bob, "30", "--key=ann", "--first"]).await.ok();
    rig.cli(["transfer", &bob, "71", "--key=ann"]).await.fails_with("the account has 70");
    rig.cli(["treasury", "issue", &ann, "1", "--key=ann"]).await.fails_with("treasury's key");
    assert_eq!([balance(&rig, &ann).await, balance(&rig, &bob).await], [70, 30]);
}

#[tokio::test]
async fn the_treasury_rotates_its_key_and_the_old_one_loses_its_powers() {
    let rig = Setup::default().start().await;
    let successor = rig.cli(["key", "new", "next"]).await.ok();
    rig.cli(["treasury", "accept", "--key=next"]).await.fails_with("`treasury rotate`");
    rig.cli(["treasury", "rotate", &successor]).await.ok();
    rig.cli(["treasury", "accept", "--key=next"]).await.ok();

    rig.cli(["treasury", "issue", &successor, "1"]).await.fails_with("rejected");
    rig.cli(["treasury", "issue", &successor, "1", "--key=next"]).await.ok();
    assert!(rig.cli(["status"]).await.ok().contains(&format!("treasury: {successor}")));
    rig.save("file", &random_bytes(1000)).await;
}

#[tokio::test]
async fn an_operator_stakes_withdraws_and_leaves_with_its_collateral() {
    let rig = Setup::default().start().await;
    let bytes = random_bytes(1000);
    let node = &rig.holders(&rig.save("file", &bytes).await)[0];
    let (id, key) = (node.id.to_string(), node.file("operator.key"));
    wait_for("pay", async || rig.node_status(node).await.balance.0 > 0).await;
    let before = rig.node_status(node).await;
    let operator = before.operator.to_string();
    let had = balance(&rig, &operator).await;

    rig.cli(["node", "stake", &id, "500", "--key", &key]).await.ok();
    assert_eq!(rig.node_status(node).await.collateral.0, before.collateral.0 + 500);
    rig.cli(["node", "withdraw", &id]).await.fails_with("the node's operator");
    rig.cli(["node", "withdraw", &id, "--key", &key]).await.ok();
    assert!(balance(&rig, &operator).await >= had - 500 + before.balance.0);

    rig.cli(["node", "leave", &id, "--key", &key]).await.ok();
    let refunded = async || balance(&rig, &operator).await >= had + before.collateral.0;
    wait_for("the collateral", refunded).await;
    let status = rig.cli(["node", "status", "--config", &node.file("config.toml")]).await.ok();
    assert!(!status.contains("node stake"), "a node that has left is told to stake: {status}");
    node.kill().await;
    assert_eq!(rig.status().await.under_replicated, 0);
    assert_eq!(rig.read("file").await.unwrap(), bytes);
}

#[tokio::test]
async fn files_are_renewed_by_prefix_or_by_receipt_and_paid_for_once() {
    let rig = Setup::default().start().await;
    let receipt = rig.save("run/file", &random_bytes(1000)).await;
    rig.cli(["receipt", "s3://lab/run/file", "--out=receipt"]).await.ok();
    let payer = rig.cli(["key", "new", "payer"]).await.ok();
    rig.cli(["treasury", "issue", &payer, "1000000"]).await.ok();

    let mut paid = 0;
    for (files, more, costs) in
        [("s3://lab/run", 10, true), ("receipt", 20, true), ("receipt", 20, false)]
    {
        let until = receipt.ends().after(more);
        let renew = ["renew", files, "--until", &until.to_string(), "--key=payer", "--json"];
        let price = rig.cli(renew).await.json::<Value>()["paid"].as_u64().unwrap();
        assert_eq!((sector_of(&rig, &receipt).await.ends, price > 0), (until, costs));
        paid += price;
    }
    assert_eq!(balance(&rig, &payer).await, 1_000_000 - paid);
    rig.cli(["renew", "receipt", "--days=365", "--key=payer"]).await.fails_with("that costs");
}

#[tokio::test]
async fn a_new_seal_is_for_new_sectors_and_old_ones_stay_readable() {
    let rig = Setup::default().start().await;
    let old = random_bytes(1000);
    let first = rig.save("old", &old).await;
    rig.cli(["treasury", "change-seal", "--rounds=5"]).await.ok();

    // Sectors that were open keep their seal until they are full.
    let new = wait_for_some("a sector with the new seal", async || {
        let new = random_bytes(300_000);
        (sector_of(&rig, &rig.save("new", &new).await).await.seal.rounds() == 5).then_some(new)
    })
    .await;
    assert_eq!(sector_of(&rig, &first).await.seal, rig.profile().seal);
    assert!(rig.read("old").await.unwrap() == old && rig.read("new").await.unwrap() == new);
}

#[tokio::test]
async fn uploads_go_on_after_the_nodes_have_withdrawn_the_pads_of_a_replaced_seal() {
    let rig = Setup::default().start().await;
    // A file that uses up the pads makes the gateway open all the sectors that it may.
    rig.save("large", &random_bytes(16 << 20)).await;
    rig.cli(["treasury", "change-seal", "--rounds=5"]).await.ok();
    let network = rig.network();
    for node in rig.nodes() {
        wait_for("the old pads to be withdrawn", async || {
            let tails = network.ask(&TailsOf { node: node.id, known: None }, PATIENCE).await;
            tails.is_ok_and(|tails| tails.pads.iter().all(|pad| pad.seal.rounds() == 5))
        })
        .await;
    }
    let receipt = rig.save("new", &random_bytes(300_000)).await;
    assert_eq!(sector_of(&rig, &receipt).await.seal.rounds(), 5);
}

#[tokio::test]
async fn a_verifier_is_replaced_and_the_network_keeps_its_key() {
    let rig = Setup::default().start().await;
    rig.save("before", &random_bytes(1000)).await;
    let founders = rig.verifiers();
    let new = rig.replace_verifier(&founders[0]).await;

    // With another founder down too, nothing is certified without the newcomer's share.
    if founders[0].pid().is_some() {
        founders[0].kill().await;
    }
    founders[1].kill().await;
    rig.save("after", &random_bytes(1000)).await;
    rig.cli(["verdicts", "--verifier", &new.id.to_string()]).await.ok();
}

#[tokio::test]
async fn a_replacement_whose_newcomer_never_takes_part_is_cancelled_or_overruled() {
    let rig = Setup::default().start().await;
    let founders = rig.verifiers();
    // A node answers the command's hail, and will never take a share.
    let absentee = rig.node_status(&rig.nodes()[0]).await;
    let (key, address) = (absentee.id.to_string(), format!("--address={}", absentee.address));
    let silent = std::net::TcpListener::bind(rig::free_address()).unwrap();
    let consensus = format!("--consensus-address={}", silent.local_addr().unwrap());
    let name_for = async |old: &Process| {
        let old = old.id.to_string();
        rig.cli(["treasury", "replace-verifier", &old, &key, &address, &consensus]).await
    };
    let is_awaited = async || rig.cli(["status"]).await.ok().contains("cancel-replacement");

    name_for(&founders[1]).await.ok();
    wait_for("a warning", is_awaited).await;
    rig.cli(["treasury", "cancel-replacement"]).await.ok();
    wait_for("the warning to go", async || !is_awaited().await).await;
    rig.cli(["treasury", "cancel-replacement"]).await.fails_with("no replacement is under way");

    name_for(&founders[0]).await.ok();
    rig.replace_verifier(&founders[0]).await;
    founders[0].kill().await;
    founders[1].kill().await;
    rig.save("after", &random_bytes(1000)).await;
    assert_eq!(founders[2].metric("verifier_double_votes").await, 0.0);
}

/// Stand-ins for two halves of a split. The half that is a block behind is the nearer.
#[tokio::test]
async fn balance_shows_the_later_half_of_verifiers_that_are_split() {
    use protocol::calls::{question::BalanceOf, verifier::ReadHeight};
    let rig = Setup::default().start().await;
    let mut servers = Vec::new();
    for (verifier, height) in rig.verifiers().iter().zip([7, 7, 6, 6]) {
        verifier.kill().await;
        let far_off =
            move || tokio::time::sleep(std::time::Duration::from_millis((height - 6) * 200));
        let router = net::Router::new(())
            .route(move |(), _, _: ReadHeight| async move {
                far_off().await;
                Some(height)
            })
            .route(move |(), _, _: BalanceOf| async move {
                far_off().await;
                Some(protocol::Credits(height))
            });
        servers.push(crate::leases::serve_in_place_of(verifier, router).await);
    }
    let balance = async || {
        let said = rig.cli(["balance", &rig.gateways()[0].id.to_string(), "--json"]).await;
        said.json::<serde_json::Value>()["balance"].clone()
    };
    assert_eq!(balance().await, 7);
    servers[..2].iter().for_each(|server| server.abort());
    assert_eq!(balance().await, 6, "one half can still be read");
}

/// Each wait takes at least 2 s. Stand-ins that hang note when each call first reaches them.
#[tokio::test]
async fn status_does_not_wait_anew_at_each_question_for_verifiers_that_hang() {
    use protocol::calls::release::GetRelease;
    use protocol::calls::report::GetStatus;
    use protocol::calls::verifier::{CertifyCommittee, LacksShare, ReadClock, ReadHeight};
    use protocol::calls::witness::ListAwaited;
    use protocol::{Call, Peer, SecretKey};
    use std::sync::{Arc, Mutex};
    use std::time::{Duration, Instant};
    type Calls = Arc<Mutex<std::collections::BTreeMap<&'static str, Instant>>>;
    async fn hang<C: Call>(calls: Calls, _: protocol::PublicKey, _: C) -> C::Reply {
        daemon::lock(&calls).entry(C::NAME).or_insert_with(Instant::now);
        std::future::pending().await
    }

    let rig = Setup::default().start().await;
    let (mut status, mut genesis) = (rig.status().await, rig.network().genesis().clone());
    let mut seats = Vec::new();
    for verifier in &mut genesis.committee.verifiers {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (key, address) = (SecretKey::generate(), listener.local_addr().unwrap().to_string());
        verifier.peer = Peer { key: key.public(), address };
        seats.push((listener, key));
    }
    status.committee = genesis.committee.clone();
    let (calls, mut servers) = (Calls::default(), tokio::task::JoinSet::new());
    for (seat, (listener, key)) in seats.into_iter().enumerate() {
        let (router, status) = (net::Router::new(calls.clone()), status.clone());
        let now = status.evidence.answered_at;
        let router = match seat < 2 {
            true => router
                .route(|_, _, _: ReadHeight| async { Some(7) })
                .route(move |_, _, _: GetStatus| std::future::ready(Some(status.clone())))
                .route(move |_, _, _: ReadClock| async move { Some(now) }),
            false => router
                .route(hang::<CertifyCommittee>)
                .route(hang::<ReadHeight>)
                .route(hang::<GetStatus>)
                .route(hang::<ReadClock>)
                .route(hang::<GetRelease>)
                .route(hang::<LacksShare>)
                .route(hang::<ListAwaited>),
        };
        servers.spawn(net::serve(listener, &key, router, <_>::default()));
    }
    std::fs::write(rig.path("halted.json"), serde_json::to_vec(&genesis).unwrap()).unwrap();
    let said: Value = rig.cli(["status", "--network=halted.json", "--json"]).await.json();
    assert_eq!(said["window"], status.window.0);

    let mut calls = Vec::from_iter(daemon::lock(&calls).iter().map(|(name, at)| (*at, *name)));
    calls.sort();
    let rounds = calls.chunk_by(|one, next| next.0 - one.0 < Duration::from_millis(1500));
    let rounds = Vec::from_iter(rounds.map(|round| Vec::from_iter(round.iter().map(|it| it.1))));
    assert!(rounds.len() <= 2 && calls.len() >= 6, "it waited after each of {rounds:?}");
}

#[tokio::test]
async fn a_newcomer_whose_consensus_address_is_out_of_reach_is_not_named() {
    let rig = Setup::default().start().await;
    let newcomer = rig.node_status(&rig.nodes()[0]).await;
    let [old, new] = [rig.verifiers()[0].id, newcomer.id].map(|key| key.to_string());
    let address = format!("--address={}", newcomer.address);
    let closed = format!("--consensus-address={}", rig::free_address());
    let ran = rig.cli(["treasury", "replace-verifier", &old, &new, &address, &closed]).await;
    assert!(!ran.succeeded, "a newcomer was named at a closed port");
    ran.fails_with("the verifiers cannot connect");
    let same = format!("--consensus-address={}", newcomer.address);
    let replace = ["treasury", "replace-verifier", &old, &new, &address, &same];
    rig.cli(replace).await.fails_with("the same");
    rig.cli(["treasury", "cancel-replacement"]).await.fails_with("no replacement is under way");

    let (treasury, dial) = (rig.network(), protocol::calls::verifier::Dial(newcomer.address));
    let verifier = &treasury.genesis().committee.verifiers[0].peer;
    assert!(treasury.client().call(verifier, &dial, rig::PATIENCE).await.unwrap());
    let stranger = net::Client::new(&protocol::SecretKey::generate());
    assert!(stranger.call(verifier, &dial, rig::PATIENCE).await.is_err());
}

#[tokio::test]
async fn a_cancelled_replacement_does_not_end_when_its_last_member_returns() {
    let rig = Setup::default().start().await;
    let founders = rig.verifiers();
    founders[3].kill().await;
    let newcomer = rig.name_verifier(&founders[0]).await;
    let follows = async || newcomer.metric("verifier_height").await > 0.0;
    wait_for("the newcomer to follow the ledger", follows).await;
    rig.cli(["treasury", "cancel-replacement"]).await.ok();
    founders[3].restart().await;
    rig.wait_for_windows(2).await;

    // Nothing is certified now unless the first founder has kept its share.
    newcomer.kill().await;
    founders[1].kill().await;
    rig.save("after", &random_bytes(1000)).await;
}

#[tokio::test]
async fn two_dead_verifiers_of_seven_are_replaced_together() {
    let rig = Setup { verifiers: 7, nodes: 3, ..Setup::default() }.start().await;
    let founders = rig.verifiers();
    founders[0].kill().await;
    founders[1].kill().await;
    rig.name_verifier(&founders[0]).await;
    rig.replace_verifier(&founders[1]).await;
    founders[2].kill().await;
    founders[3].kill().await;
    rig.save("after", &random_bytes(1000)).await;
}

#[tokio::test]
async fn a_tenant_saves_only_with_credit_and_a_live_key() {
    let rig = Setup::default().start().await;
    let key: Value = rig.cli(["gateway", "tenant", "add", "cryo", "--json"]).await.json();
    let [id, secret] =
        ["access_key_id", "secret_access_key"].map(|name| key[name].as_str().unwrap());
    let s3 = S3::new(&rig.s3_endpoint(0), Credentials::new(id, secret)).unwrap();
    let save = async || {
        s3.ensure_bucket(BUCKET).await?;
        s3.put(BUCKET, "file", random_bytes(1000)).await
    };
    assert!(save().await.is_err());
    rig.cli(["gateway", "tenant", "credit", "cryo", "1000000000"]).await.ok();
    save().await.unwrap();

    let debit = async |credits| rig.cli(["gateway", "tenant", "debit", "cryo", credits]).await;
    debit("1000000001").await.fails_with("no more than that");
    debit("1000000000").await.ok();
    assert!(save().await.is_err());
    s3.get(BUCKET, "file").await.unwrap();
    rig.cli(["gateway", "tenant", "credit", "cryo", "1000000000"]).await.ok();

    let listed = rig.cli(["gateway", "tenant", "list"]).await.ok();
    assert!(listed.contains(id) && !listed.contains(secret), "{listed}");
    rig.cli(["gateway", "tenant", "revoke-key", id]).await.ok();
    assert!(save().await.is_err());
}

#[tokio::test]
async fn an_emptied_catalogue_does_not_say_that_a_tenant_has_spent_nothing() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    let spent = async || {
        let lab: Value = rig.cli(["gateway", "tenant", "list", "--json"]).await.json();
        lab["spent"].as_u64()
    };
    rig.save("file", &random_bytes(1000)).await;
    let (charged, gateway) = (spent().await, &rig.gateways()[0]);
    assert!(charged > Some(0));

    gateway.kill().await;
    gateway.empty_data_dir();
    assert_eq!(spent().await, None);
    // As a gateway leaves it that has made the tables, and has not reached the ledger.
    gateway::run_sql(&gateway.config(), "SELECT 1").unwrap();
    assert_eq!(spent().await, None);
    gateway.restart().await;
    rig::wait_for("the rebuild", async || spent().await == charged).await;
}

#[tokio::test]
async fn an_old_catalogue_does_not_pass_its_figures_off_as_current() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    let list = async || rig.cli(["gateway", "tenant", "list", "--json"]).await.json::<Value>();
    let (gateway, old_disk) = (&rig.gateways()[0], rig.path("old disk"));
    rig.save("first", &random_bytes(1000)).await;
    // This copy has the latest lease, and a run that looks alive.
    gateway.while_frozen(|| copy_files(&gateway.data_dir, &old_disk)).await;
    rig.save("second", &random_bytes(1000)).await;
    let current = list().await;
    assert_eq!(current["files"], 2);

    gateway.kill().await;
    gateway.empty_data_dir();
    copy_files(&old_disk, &gateway.data_dir);
    let old = list().await;
    for figure in ["spent", "balance", "files", "bytes"] {
        assert!(old[figure].is_null(), "an old figure was given as current: {old}");
    }
    assert_eq!(old["last_recorded"]["files"], 1);
    gateway.restart().await;
    wait_for("the current figures", async || list().await == current).await;

    // A gateway that is cut off goes on beating, though another may have taken its key.
    rig.verifiers()[..2].iter().for_each(Process::pause);
    assert!(list().await["spent"].is_null());
}

#[tokio::test]
async fn a_genesis_made_by_hand_is_the_one_that_devnet_made() {
    let rig = Setup::default().start().await;
    rig.stop().await;
    let config = rig.verifiers()[0].file("config.toml");
    let key = rig.cli(["verifier", "ceremony", "--config", &config]).await.ok();
    let treasury = rig.cli(["key", "show", "devnet/treasury.key"]).await.ok();
    let make = ["genesis", "--network-key", &key, "--founders", &config, "--treasury", &treasury];
    let make = make.iter().chain(&["--profile=profile.toml", "--out=genesis.json", "--json"]);

    assert_eq!(rig.cli(make.clone()).await.json::<Genesis>(), *rig.network().genesis());
    rig.cli(make).await.fails_with("never changes");
}
