//! Verifiers that are all put back from snapshots, keys and all, learn of it from nodes and gateways.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use client::{LogWitness, NoAnswer};
use futures::future::join_all;
use protocol::calls::history::HasBlock;
use protocol::calls::question::{Locate, Now, SectorsOf};
use protocol::calls::witness::{Awaited, ListAwaited, LogMark};
use protocol::{Action, Committee, Peer, SecretKey, SectorId, Signed};
use rig::{BUCKET, PATIENCE, Process, Ran, Rig, Setup, random_bytes, wait_for};
use serde_json::Value;
use verifier::resume::NotRestored;

use crate::backups::{back_up, hurry_checkpoints, wait_until_first_blocks_are_gone};
use crate::damage::three_nodes;
use crate::divergence::start_with;
use crate::gateways::first_answer;
use crate::restores::Acknowledged;
use crate::verifiers::wait_until_it_answers;

const EVERYTHING: [&str; 2] = ["data", "secrets"];
const BRIEFLY: Duration = Duration::from_secs(3);

/// Stops the verifiers, copies these folders of each to `FOLDER.name`, and starts them again.
pub(crate) async fn copy_aside(rig: &Rig, folders: &[&str], name: &str) {
    let verifiers = rig.verifiers();
    join_all(verifiers.iter().map(Process::stop)).await;
    for folder in verifiers.iter().flat_map(|it| folders.iter().map(|folder| it.dir.join(folder))) {
        let mut copy = Command::new("cp");
        assert!(
            copy.arg("-a")
                .arg(&folder)
                .arg(folder.with_extension(name))
                .status()
                .unwrap()
                .success()
        );
    }
    join_all(verifiers.iter().map(Process::restart)).await;
    join_all(verifiers.iter().map(|verifier| wait_until_it_answers(rig, verifier))).await;
}

/// A return to a snapshot of a disk takes a reboot, so only witnesses can show it.
pub(crate) fn swap(rig: &Rig, folders: &[&str], current: &str, replacement: &str) {
    reboot_verifiers(rig);
    swap_without_a_reboot(rig, folders, current, replacement);
}

/// Renames each stopped verifier's folders to `FOLDER.current`, and puts `FOLDER.replacement` in their
/// place, or an empty folder.
fn swap_without_a_reboot(rig: &Rig, folders: &[&str], current: &str, replacement: &str) {
    for verifier in rig.verifiers() {
        for folder in folders.iter().map(|folder| verifier.dir.join(folder)) {
            fs::create_dir_all(folder.with_extension(replacement)).unwrap();
            fs::rename(&folder, folder.with_extension(current)).unwrap();
            fs::rename(folder.with_extension(replacement), &folder).unwrap();
        }
    }
}

/// Clears what the stopped verifiers keep in their machines' memory.
pub(crate) fn reboot_verifiers(rig: &Rig) {
    for verifier in rig.verifiers() {
        _ = fs::remove_file(verifier::note_file(&rig.network().genesis().key, verifier.id));
    }
}

pub(crate) async fn resume(rig: &Rig, verifier: &Process) -> Ran {
    let config = verifier.file("config.toml");
    rig.cli(["verifier", "resume", "--not-restored", "--config", &config]).await
}

pub(crate) async fn wait_until_the_loss_is_reported(rig: &Rig) {
    let says_so = async || match rig.network().ask(&Now, BRIEFLY).await {
        Ok(time) => panic!("answered {time:?} from an older ledger"),
        Err(reason) => reason == NoAnswer::LedgerLost,
    };
    wait_for("the verifiers to report the loss", says_so).await;
}

/// The marks on a witness's disk, in the order of the verifiers.
pub(crate) fn marks_of(rig: &Rig, witness: &Process) -> Vec<Signed<LogMark>> {
    let kept = LogWitness::open(&witness.data_dir, &rig.network().genesis().key);
    rig.verifiers().iter().filter_map(|verifier| kept.mark_of(verifier.id)).collect()
}

/// How many verifiers this witness could show a rollback to this height.
fn marks_above(rig: &Rig, witness: &Process, height: u64) -> usize {
    marks_of(rig, witness).iter().filter(|mark| mark.statement.height > height).count()
}

/// Leaves the verifiers and the gateway stopped, with snapshots from before what was acknowledged.
async fn roll_back(rig: &Rig) -> Acknowledged {
    Acknowledged::prepare(rig).await;
    copy_aside(rig, &EVERYTHING, "snapshot").await;
    let height = rig.verifiers()[0].metric("verifier_height").await as u64;
    for witness in rig.nodes().iter().chain(&rig.gateways()) {
        let is_later = async || marks_above(rig, witness, height) == rig.verifiers().len();
        wait_for("a mark from after the snapshots", is_later).await;
    }
    let acknowledged = Acknowledged::then_crash(rig).await;
    swap(rig, &EVERYTHING, "latest", "snapshot");
    acknowledged
}

async fn assert_receipts_read(rig: &Rig, acknowledged: &Acknowledged) {
    for (key, bytes, receipt) in &acknowledged.files {
        assert!(rig.read_by_receipt(receipt).await.unwrap() == bytes, "{key}");
    }
}

#[tokio::test]
async fn verifiers_that_are_rolled_back_answer_nothing_until_their_latest_folders_return() {
    let rig = three_nodes().start().await;
    let (verifiers, acknowledged) = (rig.verifiers(), roll_back(&rig).await);
    join_all(verifiers.iter().chain(&rig.gateways()).map(Process::restart)).await;
    wait_until_the_loss_is_reported(&rig).await;
    let advises = |verifier: &Process| verifier.log().contains("have been rolled back: a witness");
    wait_for("advice", async || verifiers.iter().all(advises)).await;
    for key in ["deleted", "large", "overwritten"] {
        let read = tokio::time::timeout(BRIEFLY, rig.s3().get(BUCKET, key)).await;
        assert!(!read.is_ok_and(|read| read.err().is_none_or(|it| it.is_not_found())), "{key}");
    }
    assert_receipts_read(&rig, &acknowledged).await;

    join_all(verifiers.iter().map(Process::kill)).await;
    swap(&rig, &EVERYTHING, "snapshot", "latest");
    join_all(verifiers.iter().map(Process::restart)).await;
    acknowledged.assert_it_stands(&rig).await;
}

#[tokio::test]
async fn verifiers_wait_for_a_witness_and_if_made_to_fork_without_one_stop_for_good_when_it_returns()
 {
    let rig = three_nodes().start().await;
    let (verifiers, nodes, acknowledged) = (rig.verifiers(), rig.nodes(), roll_back(&rig).await);
    join_all(nodes.iter().map(Process::kill)).await;
    let witnessed = marks_of(&rig, &nodes[0]);
    join_all(verifiers.iter().map(Process::restart)).await;
    let waits = async || {
        assert!(rig.network().ask(&Now, BRIEFLY).await.is_err(), "they answered unwitnessed");
        verifiers.iter().all(|it| it.log().contains("no node is in reach"))
    };
    wait_for("the verifiers to ask for a node", waits).await;

    verifiers.iter().for_each(|it| fs::remove_file(it.file("secrets/nodes.json")).unwrap());
    hurry_checkpoints(&rig, |_| ()).await;
    for verifier in &verifiers {
        let height = witnessed.iter().map(|mark| mark.statement.height).max().unwrap() as f64;
        wait_for("a fork", async || verifier.metric("verifier_height").await > height).await;
    }

    nodes[0].restart().await;
    let stops = |verifier: &Process| verifier.log().matches("the ledger has forked").count();
    let have_stopped = async || verifiers.iter().all(|it| it.pid().is_none() && stops(it) > 0);
    wait_for("the verifiers to stop", have_stopped).await;
    assert_eq!(marks_of(&rig, &nodes[0]), witnessed);
    assert_receipts_read(&rig, &acknowledged).await;

    // They remember it without the witness.
    nodes[0].kill().await;
    let (verifier, before) = (&verifiers[0], stops(&verifiers[0]));
    fs::remove_file(verifier.file("secrets/nodes.json")).unwrap();
    start_with(verifier, rig.path("devnet/network.json")).await;
    wait_for("it to stop again", async || stops(verifier) > before).await;
}

#[tokio::test]
async fn verifiers_that_are_rolled_back_with_a_minority_of_nodes_wait_for_the_others() {
    let rig = three_nodes().start().await;
    let (verifiers, nodes, acknowledged) = (rig.verifiers(), rig.nodes(), roll_back(&rig).await);
    join_all(nodes.iter().map(Process::kill)).await;
    fs::remove_file(nodes[0].data_dir.join("log-mark.json")).unwrap();
    join_all(verifiers.iter().chain(&nodes[..1]).map(Process::restart)).await;
    wait_until_more_nodes_are_asked_for(&rig).await;

    nodes[1].restart().await;
    wait_until_the_loss_is_reported(&rig).await;
    assert_receipts_read(&rig, &acknowledged).await;
}

#[tokio::test]
async fn verifiers_start_without_the_nodes_that_their_operators_say_are_gone() {
    let rig = three_nodes().start().await;
    let (verifiers, nodes) = (rig.verifiers(), rig.nodes());
    join_all(verifiers.iter().chain(&nodes[1..]).map(Process::kill)).await;
    reboot_verifiers(&rig);
    join_all(verifiers.iter().map(Process::restart)).await;
    wait_until_more_nodes_are_asked_for(&rig).await;

    for verifier in &verifiers[..3] {
        verifier.stop().await;
        give_up_all_nodes_but(verifier, &nodes[0]);
        verifier.restart().await;
    }
    // The last takes the word of those that answer.
    wait_until_it_answers(&rig, &verifiers[3]).await;
}

#[tokio::test]
async fn verifiers_that_restart_wait_for_no_node_that_was_away_already() {
    let rig = three_nodes().start().await;
    let (verifiers, nodes) = (rig.verifiers(), rig.nodes());
    rig.save("file", &random_bytes(1000)).await;
    join_all(nodes[1..].iter().map(Process::kill)).await;
    rig.wait_for_windows(3).await;
    join_all(verifiers.iter().map(Process::kill)).await;
    assert_they_resume_by_themselves(&rig).await;
}

#[tokio::test]
async fn verifiers_resume_although_most_nodes_died_with_them() {
    let rig = three_nodes().start().await;
    join_all(rig.verifiers().iter().chain(&rig.nodes()[1..]).map(Process::kill)).await;
    assert_they_resume_by_themselves(&rig).await;
}

#[tokio::test]
async fn the_operators_word_ends_the_wait_after_a_reboot_and_covers_no_later_restore() {
    let rig = three_nodes().start().await;
    let (verifiers, network) = (rig.verifiers(), rig.network());
    join_all(verifiers.iter().chain(&rig.nodes()).chain(&rig.gateways()).map(Process::kill)).await;
    reboot_verifiers(&rig);
    resume(&rig, &verifiers[0]).await.fails_with("start it first");
    let wait_for_nodes = async || {
        join_all(verifiers.iter().map(Process::restart)).await;
        for verifier in &network.genesis().committee.verifiers {
            let ask = || network.client().call(&verifier.peer, &ListAwaited, BRIEFLY);
            let waits = async || matches!(ask().await, Ok(Some(Awaited::Start { .. })));
            wait_for("it to wait for nodes", waits).await;
            let word = network.client().call(&verifier.peer, &NotRestored, BRIEFLY).await;
            assert!(word.is_err(), "it takes a stranger's word");
        }
    };
    wait_for_nodes().await;
    for verifier in &verifiers[..3] {
        resume(&rig, verifier).await.ok();
    }
    wait_until_it_answers(&rig, &verifiers[3]).await;

    copy_aside(&rig, &EVERYTHING, "snapshot").await;
    for verifier in &verifiers {
        let height = || verifier.metric("verifier_confirmed_height");
        let copied = height().await;
        wait_for("later blocks", async || height().await > copied + 1.0).await;
    }
    join_all(verifiers.iter().map(Process::kill)).await;
    swap_without_a_reboot(&rig, &EVERYTHING, "latest", "snapshot");
    wait_for_nodes().await;
    resume(&rig, &verifiers[0]).await.fails_with("has been put back");

    join_all(verifiers.iter().map(Process::kill)).await;
    swap_without_a_reboot(&rig, &EVERYTHING, "snapshot", "latest");
    join_all(verifiers.iter().map(Process::restart)).await;
    wait_until_it_answers(&rig, &verifiers[0]).await;
}

async fn assert_they_resume_by_themselves(rig: &Rig) {
    assert!(do_they_resume(rig).await, "they wait for dead nodes");
}

/// Starts the verifiers, and waits until they answer or ask for more nodes.
async fn do_they_resume(rig: &Rig) -> bool {
    join_all(rig.verifiers().iter().map(Process::restart)).await;
    let outcome = async || {
        let answer = rig.network().ask(&Now, BRIEFLY).await.is_ok();
        let wait = rig.verifiers().iter().all(|it| it.log().contains("too few nodes are in reach"));
        (answer || wait).then_some(answer)
    };
    rig::wait_for_some("the verifiers to decide", outcome).await
}

/// The price of resuming with a third of the nodes down. See
/// `journal/bug-fork-while-most-nodes-were-away.md`.
#[tokio::test]
#[should_panic(expected = "they answer from the past")]
async fn verifiers_that_are_rolled_back_with_most_nodes_wait_for_the_last() {
    let rig = three_nodes().start().await;
    let (nodes, mut older) = (rig.nodes(), Vec::new());
    for node in &nodes[1..] {
        wait_for("marks", async || marks_of(&rig, node).len() == rig.verifiers().len()).await;
        older.push(fs::read(node.data_dir.join("log-mark.json")).unwrap());
    }
    roll_back(&rig).await;
    join_all(nodes.iter().map(Process::kill)).await;
    for (node, marks) in nodes[1..].iter().zip(older) {
        fs::write(node.data_dir.join("log-mark.json"), marks).unwrap();
        node.restart().await;
    }
    assert!(!do_they_resume(&rig).await, "they answer from the past");
}

#[tokio::test]
async fn without_a_reboot_their_notes_show_a_rollback_that_no_witness_can() {
    let rig = three_nodes().start().await;
    let (verifiers, nodes) = (rig.verifiers(), rig.nodes());
    join_all(nodes.iter().chain(&rig.gateways()).map(Process::kill)).await;
    copy_aside(&rig, &EVERYTHING, "snapshot").await;
    for verifier in &verifiers {
        let height = || verifier.metric("verifier_confirmed_height");
        let copied = height().await;
        wait_for("later blocks", async || height().await > copied + 10.0).await;
    }
    join_all(verifiers.iter().map(Process::kill)).await;
    swap_without_a_reboot(&rig, &EVERYTHING, "latest", "snapshot");
    join_all(verifiers.iter().chain(&nodes).map(Process::restart)).await;
    wait_until_the_loss_is_reported(&rig).await;

    join_all(verifiers.iter().map(Process::kill)).await;
    swap_without_a_reboot(&rig, &EVERYTHING, "snapshot", "latest");
    join_all(verifiers.iter().map(Process::restart)).await;
    wait_until_it_answers(&rig, &verifiers[0]).await;
}

#[tokio::test]
async fn nodes_with_empty_disks_do_not_vouch_for_verifiers_that_were_rolled_back() {
    let rig = three_nodes().start().await;
    let (nodes, _) = (rig.nodes(), roll_back(&rig).await);
    join_all(nodes.iter().map(Process::kill)).await;
    for node in &nodes[1..] {
        node.empty_data_dir();
        node.restart().await;
    }
    assert!(!do_they_resume(&rig).await, "they answer from the past");
    nodes[0].restart().await;
    wait_until_the_loss_is_reported(&rig).await;
}

/// What the operator of a stopped verifier does about nodes that are gone for good.
fn give_up_all_nodes_but(verifier: &Process, kept: &Process) {
    let file = verifier.file("secrets/nodes.json");
    let mut listed: Vec<Peer> = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    listed.retain(|node| node.key == kept.id);
    fs::write(file, serde_json::to_vec(&listed).unwrap()).unwrap();
}

async fn wait_until_more_nodes_are_asked_for(rig: &Rig) {
    let waits = async || {
        assert!(rig.network().ask(&Now, BRIEFLY).await.is_err(), "one node's word was enough");
        rig.verifiers().iter().all(|it| it.log().contains("too few nodes are in reach"))
    };
    wait_for("the verifiers to ask for more nodes", waits).await;
}

/// Leaves verifiers that were rolled back running on a fork, with checkpoints above the given height.
async fn fork_beyond_the_log(rig: &Rig) -> f64 {
    let (verifiers, nodes) = (rig.verifiers(), rig.nodes());
    join_all(nodes.iter().map(Process::kill)).await;
    let marks = nodes.iter().flat_map(|node| marks_of(rig, node));
    let beyond_the_log = marks.map(|mark| mark.statement.height).max().unwrap() as f64 + 100.0;
    join_all(verifiers.iter().map(Process::restart)).await;
    verifiers.iter().for_each(|it| fs::remove_file(it.file("secrets/nodes.json")).unwrap());
    hurry_checkpoints(rig, |_| ()).await;
    for verifier in &verifiers {
        let is_beyond =
            async || verifier.metric("verifier_checkpoint_height").await > beyond_the_log;
        wait_for("a checkpoint of the fork", is_beyond).await;
    }
    beyond_the_log
}

async fn assert_the_latest_secrets_refuse_the_fork(rig: &Rig) {
    let first = &rig.verifiers()[0];
    first.kill().await;
    first.empty_data_dir();
    fs::remove_dir_all(first.file("secrets")).unwrap();
    fs::rename(first.file("secrets.latest"), first.file("secrets")).unwrap();
    let resumptions = || first.log().matches("resuming").count();
    let before = resumptions();
    start_with(first, rig.path("devnet/network.json")).await;
    let has_refused = async || {
        assert_eq!(resumptions(), before, "it has resumed from the fork's checkpoint");
        first.log().contains("the ledger has forked: other verifiers")
    };
    wait_for("it to refuse", has_refused).await;
}

#[tokio::test]
async fn a_verifier_with_its_latest_secrets_takes_no_checkpoint_from_peers_that_run_on_a_fork() {
    let rig = three_nodes().start().await;
    roll_back(&rig).await;
    fork_beyond_the_log(&rig).await;
    assert_the_latest_secrets_refuse_the_fork(&rig).await;
}

#[tokio::test]
async fn nor_does_it_if_they_have_deleted_the_blocks_that_would_show_the_fork() {
    let rig = three_nodes().start().await;
    let verifiers = rig.verifiers();
    let keep_none = |config: &mut verifier::Config| config.keep_blocks = Some(0);
    join_all(verifiers.iter().map(|it| it.reconfigure(keep_none))).await;
    join_all(verifiers.iter().map(|it| wait_until_it_answers(&rig, it))).await;
    roll_back(&rig).await;
    let beyond_the_log = fork_beyond_the_log(&rig).await;
    // Blocks are deleted 256 at a time.
    let is_past = async || verifiers[0].metric("verifier_height").await > beyond_the_log + 256.0;
    wait_for("a later section of blocks", is_past).await;
    back_up(&rig).await;
    wait_until_first_blocks_are_gone(&rig).await;
    assert_the_latest_secrets_refuse_the_fork(&rig).await;

    // Nor if they cannot tell at all, until its operator says that they are right.
    let first = &verifiers[0];
    wait_for("it to exit", async || first.pid().is_none()).await;
    verifiers[1..]
        .iter()
        .for_each(|it| fs::remove_dir_all(it.file("secrets/fingerprints")).unwrap());
    let resumptions = || first.log().matches("resuming").count();
    let before = resumptions();
    first.restart().await;
    let waits = async || {
        assert_eq!(resumptions(), before, "it has resumed from the fork's checkpoint");
        first.log().contains("so it does not take their checkpoint")
    };
    wait_for("it to wait", waits).await;
    first.stop().await;
    fs::remove_file(first.file("secrets/watermark")).unwrap();
    first.restart().await;
    wait_for("it to take the checkpoint", async || resumptions() > before).await;
}

#[tokio::test]
async fn the_latest_secrets_alone_bring_the_ledger_back_from_a_fork_that_has_outgrown_it() {
    let rig = three_nodes().start().await;
    let (verifiers, acknowledged) = (rig.verifiers(), roll_back(&rig).await);
    let beyond_the_log = fork_beyond_the_log(&rig).await;
    join_all(verifiers.iter().map(Process::kill)).await;
    swap(&rig, &["secrets"], "fork", "latest");
    let (first, fork) = (&verifiers[0], rig.path("fork"));
    Ran::of(rig.command("cp").arg("-a").args([&first.data_dir, &fork])).await.ok();
    join_all(rig.processes().iter().map(Process::restart)).await;
    acknowledged.assert_it_stands(&rig).await;

    let is_past = async || first.metric("verifier_height").await > beyond_the_log + 512.0;
    wait_for("the log to pass the fork's checkpoint", is_past).await;
    first.kill().await;
    fs::remove_dir_all(&first.data_dir).unwrap();
    fs::rename(fork, &first.data_dir).unwrap();
    first.restart().await;
    wait_until_it_answers(&rig, first).await;
    assert_eq!(first.log().matches("is not on the log").count(), 2);
}

#[tokio::test]
async fn a_catalogue_that_ran_on_a_fork_gives_no_answer_until_it_is_emptied() {
    let rig = three_nodes().start().await;
    let (verifiers, gateway) = (rig.verifiers(), &rig.gateways()[0]);
    // The fork will have no nodes, without which it could close no lane.
    gateway.kill().await;
    close_all_sectors(&rig).await;
    copy_aside(&rig, &EVERYTHING, "snapshot").await;
    gateway.restart().await;
    rig.wait_for_gateway().await;
    let bytes = random_bytes(1000);
    rig.save("file", &bytes).await;
    rig.wait_until_sealed().await;
    join_all(rig.processes().iter().map(Process::kill)).await;
    swap(&rig, &EVERYTHING, "latest", "snapshot");
    verifiers.iter().for_each(|it| fs::remove_file(it.file("secrets/nodes.json")).unwrap());
    gateway.empty_data_dir();
    let starts = || gateway.log().matches("caught up, and serving").count();
    let before = starts();
    join_all(verifiers.iter().chain([gateway]).map(Process::restart)).await;
    wait_for("the gateway to serve from the fork", async || starts() > before).await;

    join_all(verifiers.iter().chain([gateway]).map(Process::kill)).await;
    swap(&rig, &EVERYTHING, "fork", "latest");
    _ = fs::remove_file(gateway.data_dir.join("log-mark.json"));
    let before = starts();
    join_all(rig.processes().iter().map(Process::restart)).await;
    let refuses = async || {
        assert_eq!(starts(), before, "it serves from the fork's catalogue");
        gateway.log().contains("this catalogue ran on a fork")
    };
    wait_for("the gateway to refuse its catalogue", refuses).await;
    let listing = tokio::time::timeout(BRIEFLY, rig.s3().list(BUCKET, "")).await;
    assert!(!listing.is_ok_and(|it| it.is_ok()));
    rig.restart_gateway(Process::empty_data_dir).await;
    assert!(first_answer(&rig.s3(), "file").await == Some(bytes));
}

/// A gateway that kept its lease on the fork has a witness, which vouches for its catalogue.
#[tokio::test]
async fn nor_does_one_that_is_as_its_gateway_left_it() {
    let rig = three_nodes().start().await;
    let gateway = &rig.gateways()[0];
    rig.save("file", &random_bytes(1000)).await;
    gateway.kill().await;
    let another =
        |mark: &Signed<LogMark>| HasBlock { height: mark.statement.height, block: [1; 32] };
    let blocks =
        hex::encode(codec::encode(&Vec::from_iter(marks_of(&rig, gateway).iter().map(another))));
    gateway::run_sql(&gateway.config(), &format!("UPDATE head SET last_blocks = x'{blocks}'"))
        .unwrap();
    gateway.restart().await;
    wait_for("a refusal", async || gateway.log().contains("this catalogue ran on a fork")).await;
    assert!(!gateway.log().contains("so reads are served"), "it serves from the fork's catalogue");
}

#[tokio::test]
async fn nor_does_one_whose_blocks_the_verifiers_have_deleted() {
    let rig = three_nodes().start().await;
    let (verifiers, gateway) = (rig.verifiers(), &rig.gateways()[0]);
    let keep_none = |config: &mut verifier::Config| config.keep_blocks = Some(0);
    rig.save("file", &random_bytes(1000)).await;
    let early = marks_of(&rig, gateway)[0].statement;
    hurry_checkpoints(&rig, keep_none).await;
    // Blocks are deleted 256 at a time.
    let later = early.height as f64 + 512.0;
    let is_past = async || verifiers[0].metric("verifier_height").await > later;
    wait_for("a later section of blocks", is_past).await;
    back_up(&rig).await;
    wait_until_first_blocks_are_gone(&rig).await;

    let start_from = async |block| {
        let blocks = vec![HasBlock { height: early.height, block }; verifiers.len()];
        let blocks = hex::encode(codec::encode(&blocks));
        let sql = format!("UPDATE head SET last_blocks = x'{blocks}'");
        rig.restart_gateway(|it| gateway::run_sql(&it.config(), &sql).unwrap()).await;
    };
    let starts = || gateway.log().matches("caught up, and serving").count();
    let before = starts();
    start_from([1; 32]).await;
    let refuses = async || {
        assert_eq!(starts(), before, "it serves from the fork's catalogue");
        gateway.log().contains("this catalogue ran on a fork")
    };
    wait_for("the gateway to refuse its catalogue", refuses).await;
    start_from(early.block).await;
    wait_for("it to serve from one of the true ledger", async || starts() > before).await;
}

#[tokio::test]
async fn a_rebuild_takes_no_charge_from_a_usage_file_whose_blocks_are_off_the_log() {
    const LOST_FILES: u64 = 1000;
    let rig = three_nodes().start().await;
    let gateway = &rig.gateways()[0];
    let tenants_file = gateway.config::<gateway::Config>().tenants_file;
    let path = tenants_file.with_file_name(format!("usage-{}.json", gateway.id));
    let read = || serde_json::from_slice::<Value>(&fs::read(&path).ok()?).ok();
    let files = |usage: &Value| -> u64 {
        let tenants = usage["tenants"].as_object().unwrap();
        tenants.iter().filter(|it| !it.0.is_empty()).flat_map(|it| it.1["versions"].as_u64()).sum()
    };
    rig.save("file", &random_bytes(1000)).await;
    let counts_it = async || read().filter(|it| files(it) > 0);
    let mut usage = rig::wait_for_some("a usage file", counts_it).await;
    for tenant in usage["tenants"].as_object_mut().unwrap().values_mut() {
        tenant["versions"] = LOST_FILES.into();
    }
    let ours: Vec<HasBlock> = serde_json::from_value(usage["last_blocks"].clone()).unwrap();
    let forked = |ahead| {
        let another = |it: &HasBlock| HasBlock { height: it.height + ahead, block: [1; 32] };
        Vec::from_iter(ours.iter().map(another))
    };

    for (blocks, is_ours) in [(forked(0), false), (forked(1 << 30), false), (ours.clone(), true)] {
        usage["last_blocks"] = serde_json::to_value(blocks).unwrap();
        rig.restart_gateway(|gateway| {
            gateway.empty_data_dir();
            fs::write(&path, usage.to_string()).unwrap();
        })
        .await;
        rig.wait_for_gateway().await;
        rig.save("file", &random_bytes(1000)).await;
        let is_new = async || read().filter(|it| files(it) > 0 && files(it) != files(&usage));
        let counted = files(&rig::wait_for_some("a new usage file", is_new).await);
        assert_eq!(counted > LOST_FILES, is_ours, "it counts {counted} files");
    }
    assert!(path.with_extension("json.fork").exists());
}

/// Closes the sectors of a gateway that is stopped.
async fn close_all_sectors(rig: &Rig) {
    let config: gateway::Config = rig.gateways()[0].config();
    let key = daemon::load_key(&config.key_file).unwrap();
    let network = client::Network::open(&config.network_file, &key).unwrap();
    let owned = SectorsOf { owner: key.public(), from: SectorId(0) };
    wait_for("the sectors to close", async || {
        let mut are_closed = true;
        for id in network.ask_until(Committee::quorum, &owned, PATIENCE).await.unwrap().sectors {
            _ = network.submit(Action::CloseSector(id)).await;
            are_closed &=
                network.ask(&Locate(id), PATIENCE).await.unwrap().is_none_or(|it| !it.open);
        }
        are_closed
    })
    .await;
}

#[tokio::test]
async fn a_verifier_whose_secrets_are_not_mounted_exits_and_changes_nothing() {
    let rig = three_nodes().start().await;
    let verifiers = rig.verifiers();
    join_all(verifiers.iter().map(Process::kill)).await;
    swap(&rig, &["secrets"], "unmounted", "empty");
    let config = verifiers[0].file("config.toml");
    let run = tokio::time::timeout(PATIENCE, rig.cli(["verifier", "run", "--config", &config]));
    run.await.expect("it runs without its secrets").fails_with("mount that disk");
    assert_eq!(fs::read_dir(verifiers[0].file("secrets")).unwrap().count(), 0);

    swap(&rig, &["secrets"], "empty", "unmounted");
    join_all(verifiers.iter().map(Process::restart)).await;
    wait_until_it_answers(&rig, &verifiers[0]).await;
}

#[tokio::test]
async fn a_verifier_that_has_lost_its_share_does_not_report_that_it_is_level() {
    let rig = three_nodes().start().await;
    let verifier = &rig.verifiers()[0];
    verifier.kill().await;
    fs::remove_file(verifier.file("secrets/share-0")).unwrap();
    verifier.restart().await;
    wait_until_it_answers(&rig, verifier).await;
    assert_eq!(verifier.metric("verifier_level").await, 0.0);
    let status = rig.cli(["status"]).await.ok();
    assert!(status.contains(&format!("verifier {} has no share", verifier.id)), "{status}");
    assert_eq!(status.matches("has no share").count(), 1);
}

/// See `journal/no-rollback.md`.
#[tokio::test]
#[should_panic(expected = "too few can sign")]
async fn the_network_signs_although_more_than_f_shares_are_lost() {
    let rig = three_nodes().start().await;
    for verifier in &rig.verifiers()[..2] {
        verifier.kill().await;
        fs::remove_file(verifier.file("secrets/share-0")).unwrap();
        verifier.restart().await;
        wait_until_it_answers(&rig, verifier).await;
    }
    let network = rig.network();
    let committee = &network.genesis().committee;
    let ask =
        |peer| network.client().call(peer, &protocol::calls::verifier::CertifyCommittee, PATIENCE);
    let shares = join_all(committee.verifiers.iter().map(|it| ask(&it.peer))).await;
    assert!(shares.iter().flatten().flatten().count() >= committee.quorum(), "too few can sign");
}

#[tokio::test]
async fn a_forged_or_stale_mark_stops_no_verifier() {
    let rig = three_nodes().start().await;
    let (network, node) = (rig.network(), &rig.nodes()[0]);
    let verifiers = &network.genesis().committee.verifiers;
    wait_for("marks", async || marks_of(&rig, node).len() == verifiers.len()).await;

    for stale in marks_of(&rig, node) {
        let peer = &verifiers.iter().find(|it| it.peer.key == stale.author).unwrap().peer;
        let show = async |mark: &Signed<LogMark>| {
            let cookies =
                net::Cookies { sent: codec::encode(&vec![mark]), received: <_>::default() };
            let cookies = Arc::new(cookies);
            let client = network.client().with_cookies(cookies.clone());
            client.call(peer, &Now, PATIENCE).await.unwrap();
            codec::decode::<Signed<LogMark>>(cookies.received.get().unwrap()).unwrap()
        };
        let LogMark { height, block, .. } = stale.statement;
        for (height, block) in
            [(height, [7; 32]), (height + 1, block), (u64::MAX, block), (0, block)]
        {
            let statement = LogMark { height, block, ..stale.statement };
            show(&Signed { statement, ..stale.clone() }).await;
            show(&Signed::new(statement, &network.genesis().key, &SecretKey::generate())).await;
        }
        let is_newer = async || show(&stale).await.statement.height > height;
        wait_for("a newer mark in exchange", is_newer).await;
    }
    rig.save("file", &random_bytes(1000)).await;
    let everyone = |committee: &Committee| committee.verifiers.len();
    network.ask_until(everyone, &Now, PATIENCE).await.unwrap();
}

#[tokio::test]
async fn one_verifier_that_is_rolled_back_rejoins_the_others_even_with_no_node_in_reach() {
    let rig = three_nodes().start().await;
    let verifiers = rig.verifiers();
    copy_aside(&rig, &EVERYTHING, "snapshot").await;
    rig.wait_for_windows(0).await;
    join_all(rig.nodes().iter().chain(&verifiers[..1]).map(Process::kill)).await;
    for folder in EVERYTHING.map(|folder| verifiers[0].dir.join(folder)) {
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(folder.with_extension("snapshot"), folder).unwrap();
    }
    let height = verifiers[1].metric("verifier_confirmed_height").await;
    verifiers[0].restart().await;
    wait_until_it_answers(&rig, &verifiers[0]).await;
    assert!(verifiers[0].metric("verifier_confirmed_height").await >= height);
}

#[tokio::test]
async fn a_write_is_witnessed_before_it_is_acknowledged() {
    let rig = three_nodes().start().await;
    let quorum = rig.network().genesis().committee.quorum();
    let verifiers = rig.verifiers();
    for number in 0..50 {
        // A receipt needs no block, so it is the journals of lanes that a rollback would shorten.
        let writes = r#"verifier_stage_seconds_count{stage="lane_sync"}"#;
        let before = join_all(verifiers.iter().map(|it| it.metric(writes))).await;
        rig.save(&number.to_string(), &random_bytes(1000)).await;
        let kept = LogWitness::open(&rig.gateways()[0].data_dir, &rig.network().genesis().key);
        let is_witnessed = |(verifier, before): &(&Process, &f64)| {
            kept.mark_of(verifier.id).is_some_and(|it| it.statement.writes as f64 > **before)
        };
        let witnessed = verifiers.iter().zip(&before).filter(is_witnessed).count();
        assert!(witnessed >= quorum, "no witness could show a rollback to writes {before:?}");
    }
}

#[tokio::test]
async fn a_gateway_acknowledges_nothing_on_a_fork_that_the_nodes_were_rolled_back_into() {
    assert_the_last_gateway_stops_a_fork(three_nodes().start().await).await;
}

#[tokio::test]
async fn nor_does_another_gateway_on_its_catalogue() {
    assert_the_last_gateway_stops_a_fork(Setup { gateways: 2, ..three_nodes() }.start().await)
        .await;
}

async fn assert_the_last_gateway_stops_a_fork(rig: Rig) {
    join_all(rig.gateways()[1..].iter().map(Process::stop)).await;
    let (verifiers, nodes, gateway) = (rig.verifiers(), rig.nodes(), &rig.gateways()[0]);
    copy_aside(&rig, &EVERYTHING, "snapshot").await;
    rig.wait_for_gateway().await;
    let bytes = random_bytes(1000);
    let receipt = rig.save("last", &bytes).await;
    join_all(verifiers.iter().chain(&nodes).chain([gateway]).map(Process::kill)).await;
    let witnessed = marks_of(&rig, gateway);
    swap(&rig, &EVERYTHING, "latest", "snapshot");
    nodes.iter().for_each(|node| fs::remove_file(node.data_dir.join("log-mark.json")).unwrap());
    verifiers.iter().for_each(|verifier| give_up_all_nodes_but(verifier, &nodes[0]));
    join_all(verifiers.iter().chain(&nodes[..1]).map(Process::restart)).await;
    let height = witnessed.iter().map(|mark| mark.statement.height).max().unwrap() as f64;
    for verifier in &verifiers {
        wait_for("a fork", async || verifier.metric("verifier_height").await > height).await;
    }

    let last = rig.gateways().len() - 1;
    rig.gateways()[last].restart().await;
    let has_stopped = |it: &&Process| it.pid().is_none() && it.log().contains("has forked");
    let quorum = rig.network().genesis().committee.quorum();
    let have_stopped = async || {
        let put =
            tokio::time::timeout(BRIEFLY, rig.s3_at(last).put(BUCKET, "new", bytes.clone())).await;
        assert!(!put.is_ok_and(|put| put.is_ok()), "a write was acknowledged on the fork");
        verifiers.iter().filter(has_stopped).count() >= quorum
    };
    wait_for("the receipt's signers to stop", have_stopped).await;
    join_all(nodes[1..].iter().map(Process::restart)).await;
    let reads = async || rig.read_by_receipt(&receipt).await.is_ok_and(|read| read == bytes);
    wait_for("the receipt to read", reads).await;
}
