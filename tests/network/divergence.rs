//! Verifiers that compute another ledger, or have lost theirs, stop instead of answering from it.
//!
//! A changed price in a verifier's copy of the genesis stands for a build with a changed rule: the
//! same blocks lead to another state, under the same rules version and with the same records.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use futures::future::join_all;
use protocol::calls::question::{BalanceOf, Now, Question};
use protocol::{Action, Committee, Credits, SecretKey};
use rig::{PATIENCE, Process, Rig, random_bytes, wait_for};

use crate::damage::three_nodes;
use crate::rollbacks::{copy_aside, swap, wait_until_the_loss_is_reported};
use crate::verifiers::wait_until_it_answers;

const FUNDS: Credits = Credits(1_000_000_000);
const BRIEFLY: Duration = Duration::from_secs(3);

/// A network, and an account whose first transfer depends on the rule that the tests change.
struct Upgrade {
    rig: Rig,
    payer: client::Network,
}

impl Upgrade {
    async fn start() -> Self {
        let rig = three_nodes().start().await;
        let payer = client::Network::new(rig.network().genesis().clone(), &SecretKey::generate());
        let issue = Action::Issue { to: payer.key().public(), amount: FUNDS };
        rig.network().submit_and_spread(issue).await.unwrap();
        let mut changed = payer.genesis().clone();
        changed.profile.prices.account_fee += Credits(1);
        fs::write(rig.path("changed.json"), serde_json::to_vec(&changed).unwrap()).unwrap();
        Self { rig, payer }
    }

    fn transfer() -> Action {
        Action::Transfer { to: SecretKey::generate().public(), amount: Credits(1) }
    }

    fn balance(&self) -> BalanceOf {
        BalanceOf(self.payer.key().public())
    }

    fn balance_after_transfer(&self) -> Credits {
        FUNDS - Credits(1) - self.rig.profile().prices.account_fee
    }

    async fn start_with_changed_rule(&self, verifier: &Process) {
        start_with(verifier, self.rig.path("changed.json")).await;
    }

    /// Puts every verifier on the right rules, and checks that nothing was lost.
    async fn go_back(&self) {
        for verifier in self.rig.verifiers() {
            start_with(&verifier, self.rig.path("devnet/network.json")).await;
        }
        for verifier in self.rig.verifiers() {
            wait_until_it_answers(&self.rig, &verifier).await;
        }
        let everyone = |committee: &Committee| committee.verifiers.len();
        let balance = self.payer.ask_until(everyone, &self.balance(), PATIENCE).await;
        assert_eq!(balance, Ok(self.balance_after_transfer()));
        self.rig.wait_for_gateway().await;
        self.rig.save("after", &random_bytes(1000)).await;
    }

    /// Asks a verifier for the balance until it has stopped, and says if it reported a divergence.
    async fn watch_until_stopped(&self, verifier: &Process) -> bool {
        while verifier.pid().is_some() {
            let answer = ask(&self.rig, verifier, &self.balance()).await;
            let right = [FUNDS, self.balance_after_transfer()];
            assert!(answer.is_none_or(|balance| right.contains(&balance)), "{answer:?}");
        }
        verifier.log().contains("this verifier has diverged")
    }
}

/// Unlike [`Process::restart`], it allows the verifier to stop again at once.
pub(crate) async fn start_with(verifier: &Process, network_file: PathBuf) {
    if verifier.pid().is_some() {
        verifier.kill().await;
    }
    let config = verifier::Config { network_file, ..verifier.config() };
    // One that is exiting by itself loses the lock on its pid file a moment before its ports.
    let addresses = [config.listen, config.consensus_listen, config.metrics_listen];
    let are_free = async || addresses.iter().all(|address| TcpListener::bind(address).is_ok());
    wait_for("a verifier's ports to be free", are_free).await;
    verifier.write_config(&config);
    let starts = || verifier.log().matches("verifier started").count();
    let before = starts();
    let mut command = Command::new(&verifier.argv[0]);
    let mut child = command.args(&verifier.argv[1..]).stderr(Stdio::null()).spawn().unwrap();
    std::thread::spawn(move || child.wait());
    wait_for("a verifier to start", async || starts() > before).await;
}

async fn ask<Q: Question>(rig: &Rig, verifier: &Process, question: &Q) -> Option<Q::Answer> {
    let network = rig.network();
    let committee = &network.genesis().committee;
    let peer = &committee.verifiers[committee.seat_of(&verifier.id).unwrap()].peer;
    network.client().call(peer, question, PATIENCE).await.ok()?
}

async fn assert_all_stop(upgrade: &Upgrade, verifiers: &[Process]) {
    let watching = join_all(verifiers.iter().map(|it| upgrade.watch_until_stopped(it)));
    let reported = tokio::time::timeout(PATIENCE, watching).await.expect("they kept running");
    assert!(reported.iter().all(|&reported| reported), "{reported:?}");
}

/// They are killed as soon as the outcome is known, before a later block can vouch for it.
#[tokio::test]
async fn verifiers_that_all_replay_their_last_block_under_a_changed_rule_stop_and_can_go_back() {
    let upgrade = Upgrade::start().await;
    let (verifiers, bytes) = (upgrade.rig.verifiers(), random_bytes(1000));
    upgrade.rig.save("before", &bytes).await;
    upgrade.payer.submit_and_spread(Upgrade::transfer()).await.unwrap();
    join_all(verifiers.iter().map(Process::kill)).await;

    join_all(verifiers.iter().map(|it| upgrade.start_with_changed_rule(it))).await;
    // The fourth may have been killed before it had answered from that block.
    let stopped = async || {
        for verifier in &verifiers {
            let asking = tokio::time::timeout(BRIEFLY / 10, ask(&upgrade.rig, verifier, &Now));
            assert_eq!(asking.await.ok().flatten(), None);
        }
        let has_stopped = |it: &&Process| it.pid().is_none() && it.log().contains("has diverged");
        verifiers.iter().filter(has_stopped).count() >= 3
    };
    wait_for("a quorum to stop", stopped).await;

    upgrade.go_back().await;
    assert_eq!(upgrade.rig.read("before").await.unwrap(), bytes);
}

#[tokio::test]
async fn one_verifier_under_a_changed_rule_stops_without_a_wrong_answer_and_the_rest_go_on() {
    let upgrade = Upgrade::start().await;
    let changed = &upgrade.rig.verifiers()[..1];
    upgrade.start_with_changed_rule(&changed[0]).await;
    wait_until_it_answers(&upgrade.rig, &changed[0]).await;

    let transfer = upgrade.payer.submit(Upgrade::transfer());
    tokio::join!(assert_all_stop(&upgrade, changed), transfer).1.unwrap();
    upgrade.rig.save("meanwhile", &random_bytes(1000)).await;
    // With its disk emptied and its earlier answers all correct, only the others can tell it.
    changed[0].lose_ledger();
    upgrade.start_with_changed_rule(&changed[0]).await;
    assert_all_stop(&upgrade, changed).await;
    upgrade.go_back().await;
}

#[tokio::test]
async fn a_rolling_upgrade_that_splits_the_verifiers_in_half_answers_nothing_and_can_go_back() {
    let upgrade = Upgrade::start().await;
    let verifiers = upgrade.rig.verifiers();
    for verifier in &verifiers[..2] {
        upgrade.start_with_changed_rule(verifier).await;
        wait_until_it_answers(&upgrade.rig, verifier).await;
    }
    tokio::select! {
        () = assert_all_stop(&upgrade, &verifiers) => {}
        outcome = upgrade.payer.submit(Upgrade::transfer()) => panic!("{outcome:?}"),
    }
    upgrade.go_back().await;
}

/// Only one verifier contradicts the two, so nothing stops them, and clients would believe them.
#[tokio::test]
async fn two_verifiers_under_a_changed_rule_never_answer_from_a_state_that_no_third_confirms() {
    let upgrade = Upgrade::start().await;
    let verifiers = upgrade.rig.verifiers();
    for verifier in &verifiers[..2] {
        upgrade.start_with_changed_rule(verifier).await;
        wait_until_it_answers(&upgrade.rig, verifier).await;
    }
    verifiers[3].kill().await;
    tokio::select! {
        () = assert_all_stop(&upgrade, &verifiers[2..3]) => {}
        outcome = upgrade.payer.submit(Upgrade::transfer()) => panic!("{outcome:?}"),
    }
    for verifier in &verifiers[..2] {
        let answer = ask(&upgrade.rig, verifier, &upgrade.balance()).await;
        assert!(answer.is_none_or(|balance| balance == FUNDS), "{answer:?}");
    }
    upgrade.go_back().await;
}

#[tokio::test]
async fn verifiers_whose_logs_are_all_emptied_or_rolled_back_say_so_and_answer_nothing() {
    let rig = three_nodes().start().await;
    let (verifiers, bytes) = (rig.verifiers(), random_bytes(1000));
    let ledger = ["data", "secrets/blocks", "secrets/backup"];
    copy_aside(&rig, &ledger, "old").await;
    rig.wait_for_windows(0).await;
    rig.save("file", &bytes).await;

    for (current, replacement) in [("latest", "old"), ("rolled-back", "empty"), ("new", "latest")] {
        join_all(verifiers.iter().map(Process::kill)).await;
        swap(&rig, &ledger, current, replacement);
        join_all(verifiers.iter().map(Process::restart)).await;
        if replacement != "latest" {
            wait_until_the_loss_is_reported(&rig).await;
        }
    }
    rig.wait_for_windows(0).await;
    assert_eq!(rig.read("file").await.unwrap(), bytes);
}
