//! Verifiers that are all put back by a moment, while the few witnesses of that moment are away.

use std::collections::HashMap;
use std::fs;

use cheat::Payer;
use client::Network;
use futures::future::join_all;
use protocol::calls::lanes::{EndOfLane, KeepReceipt, MaskBatch, TermsOf};
use protocol::calls::question::Locate;
use protocol::{Action, LaneId, LaneTerms, Profile, SectorId};
use rig::{
    BUCKET, PATIENCE, Process, Ran, Rig, Setup, random_bytes, small_profile, wait_for,
    wait_for_some,
};

use crate::cheating_lanes::kept;
use crate::cheating_tails::{LONG_WINDOW_SLOTS, placed};
use crate::rollbacks::{marks_of, reboot_verifiers, resume, swap};
use crate::verifiers::wait_until_it_answers;

/// A lane with a receipt that the verifiers have forgotten, and whose nodes are all away.
async fn forgotten_receipt() -> (Rig, Payer, LaneTerms, MaskBatch) {
    let profile = Profile { window_slots: LONG_WINDOW_SLOTS, ..small_profile() };
    let rig = Setup { profile, nodes: 10, ..Setup::default() }.start().await;
    rig.gateways()[0].stop().await;
    let (payer, verifiers) = (Payer::new(&rig).await, rig.verifiers());
    let mut older_marks = HashMap::new();
    for node in rig.nodes() {
        wait_for("marks", async || marks_of(&rig, &node).len() == verifiers.len()).await;
        older_marks.insert(node.id, fs::read(node.data_dir.join("log-mark.json")).unwrap());
    }
    let (terms, batch) = wait_for_some("a receipt just after the snapshots", async || {
        let terms = payer.open_lane(&payer.open().await?, 0).await.ok()?;
        join_all(verifiers.iter().map(Process::freeze)).await;
        for secrets in verifiers.iter().map(|it| it.dir.join("secrets")) {
            let copy = secrets.with_extension("snapshot");
            _ = fs::remove_dir_all(&copy);
            Ran::of(rig.command("cp").arg("-a").args([secrets, copy])).await.ok();
        }
        verifiers.iter().for_each(Process::resume);
        let batch = payer.sign(&terms, None, 2);
        payer.send(&terms, &batch).await.ok()?;
        payer.has_receipt(&batch).await.then_some((terms, batch))
    })
    .await;
    // The payer itself stays no witness.
    let owner = Network::new(rig.network().genesis().clone(), payer.network.key());
    owner.witness_in(&rig.path(""));
    let certificate = owner.certify_batch(terms.id.sector, placed(&batch)).await.unwrap();
    let receipt = KeepReceipt { certificate, marks: owner.marks() };
    for node in &terms.nodes {
        _ = owner.client().call(&node.peer, &receipt, PATIENCE).await;
    }

    join_all(verifiers.iter().chain(&rig.nodes()).map(Process::kill)).await;
    swap(&rig, &["secrets"], "latest", "snapshot");
    verifiers.iter().for_each(Process::empty_data_dir);
    // The other nodes get a mark only now and then, so they need have none of that moment.
    let mut others = rig.nodes();
    others.retain(|node| terms.seat_of(&node.id).is_none());
    for node in &others {
        fs::write(node.data_dir.join("log-mark.json"), &older_marks[&node.id]).unwrap();
    }
    join_all(verifiers.iter().chain(&others).map(Process::restart)).await;
    join_all(verifiers.iter().map(|it| wait_until_it_answers(&rig, it))).await;

    _ = payer.network.submit(Action::Freeze(terms.id)).await;
    let are_waiting = async || {
        let end = payer.network.ask(&EndOfLane(terms.id), rig.profile().deadline()).await;
        assert!(end.is_err(), "the lane closed without a batch that has a receipt");
        verifiers.iter().all(|it| it.log().contains("once one of the lane's nodes answers"))
    };
    wait_for("the verifiers to ask for the lane's nodes", are_waiting).await;
    (rig, payer, terms, batch)
}

#[tokio::test]
async fn a_lane_keeps_its_receipt_though_only_its_own_nodes_could_show_the_rollback() {
    let (rig, payer, terms, batch) = forgotten_receipt().await;
    let (verifiers, nodes) = (rig.verifiers(), rig.nodes());
    let witness = rig.process(&terms.nodes[0].peer.key);
    witness.restart().await;
    let have_stopped = async || verifiers.iter().filter(|it| it.pid().is_none()).count() >= 2;
    wait_for("that node to show the rollback", have_stopped).await;

    join_all(verifiers.iter().chain(&nodes).filter(|it| it.pid().is_some()).map(Process::kill))
        .await;
    swap(&rig, &["secrets"], "fork", "latest");
    verifiers.iter().for_each(Process::empty_data_dir);
    nodes.iter().for_each(|node| _ = fs::remove_file(node.data_dir.join("log-mark.json")));
    join_all(verifiers.iter().chain(&nodes).map(Process::restart)).await;
    let payer =
        Payer { network: Network::new(rig.network().genesis().clone(), payer.network.key()) };
    let end = payer.close_lane(terms.id).await;
    assert_eq!(end, kept(&[&batch]), "the lane closed without a batch that has a receipt");
}

#[tokio::test]
async fn such_a_lane_closes_once_its_nodes_are_evicted() {
    let (rig, payer, terms, _) = forgotten_receipt().await;
    for node in &terms.nodes {
        let evict = ["treasury", "evict", &node.peer.key.to_string()];
        wait_for("a window of silence", async || rig.cli(evict).await.succeeded).await;
    }
    assert_eq!(payer.close_lane(terms.id).await, kept(&[]));
}

#[tokio::test]
async fn a_lane_keeps_its_receipt_though_the_first_of_its_nodes_to_return_has_lost_its_marks() {
    let (rig, payer, terms, batch) = forgotten_receipt().await;
    let node = rig.process(&terms.nodes[0].peer.key);
    fs::remove_file(node.data_dir.join("log-mark.json")).unwrap();
    node.restart().await;
    let end = payer.close_lane(terms.id).await;
    assert_eq!(end, kept(&[&batch]), "the word of a node with no marks has cost a receipt");
}

#[tokio::test]
async fn nor_does_a_lane_close_on_the_word_of_a_node_that_has_lost_its_disk() {
    let (rig, payer, terms, batch) = forgotten_receipt().await;
    let [emptied, sound, _] = terms.nodes.each_ref().map(|it| rig.process(&it.peer.key));
    emptied.empty_data_dir();
    emptied.restart().await;
    let warnings = |it: &Process| it.log().matches("once one of the lane's nodes answers").count();
    let (verifiers, before) =
        (rig.verifiers(), Vec::from_iter(rig.verifiers().iter().map(warnings)));
    let go_on_waiting = async || {
        let end = payer.network.ask(&EndOfLane(terms.id), rig.profile().deadline()).await;
        assert!(end.is_err(), "the word of a node with an empty disk has cost a receipt");
        verifiers.iter().zip(&before).all(|(it, before)| warnings(it) > before + 1)
    };
    wait_for("the verifiers to go on waiting", go_on_waiting).await;
    fs::remove_file(sound.data_dir.join("log-mark.json")).unwrap();
    sound.restart().await;
    assert_eq!(payer.close_lane(terms.id).await, kept(&[&batch]));
}

#[tokio::test]
async fn an_unused_lane_closes_after_a_reboot_although_one_of_its_nodes_stays_away() {
    let profile = Profile { window_slots: LONG_WINDOW_SLOTS, ..small_profile() };
    let rig = Setup { profile, nodes: 4, ..Setup::default() }.start().await;
    rig.gateways()[0].stop().await;
    let (payer, verifiers) = (Payer::new(&rig).await, rig.verifiers());
    let open = async || payer.open_lane(&payer.open().await?, 0).await.ok();
    let terms = wait_for_some("a lane", open).await;
    let mut all = Vec::from_iter(verifiers.into_iter().chain(rig.nodes()));
    join_all(all.iter().map(Process::kill)).await;
    reboot_verifiers(&rig);
    all.retain(|it| it.id != terms.nodes[0].peer.key);
    join_all(all.iter().map(Process::restart)).await;
    assert_eq!(payer.close_lane(terms.id).await, kept(&[]));
}

#[tokio::test]
async fn uploads_resume_after_an_outage_although_the_nodes_of_an_unused_lane_stay_away() {
    let rig = Setup { nodes: 10, ..Setup::default() }.start().await;
    let (network, bytes) = (rig.network(), random_bytes(1000));
    rig.save("before", &bytes).await;
    let unused_lane = async |sector| {
        let patience = rig.profile().deadline();
        network.ask(&Locate(sector), patience).await.ok()?.filter(|it| it.segments == 0)?;
        network.ask(&TermsOf(LaneId { sector, segment: 0 }), patience).await.ok()?
    };
    let find = async || join_all((0..24).map(SectorId).map(unused_lane)).await;
    let terms = wait_for_some("a spare lane", async || find().await.into_iter().flatten().next());
    let terms = terms.await;

    let mut all =
        Vec::from_iter([rig.gateways(), rig.verifiers(), rig.nodes()].into_iter().flatten());
    join_all(all.iter().map(Process::kill)).await;
    reboot_verifiers(&rig);
    all.retain(|process| terms.seat_of(&process.id).is_none());
    join_all(all.iter().map(Process::restart)).await;
    wait_for("an upload", async || rig.s3().put(BUCKET, "after", bytes.clone()).await.is_ok())
        .await;
    assert_eq!(rig.read("after").await.unwrap(), bytes);
    let is_reported = async || rig.cli(["status"]).await.stdout.contains("cannot close");
    wait_for("`status` to report the lane", is_reported).await;
}

#[tokio::test]
async fn a_lane_whose_nodes_are_all_away_closes_after_a_restart_or_on_the_operators_word() {
    let profile = Profile { window_slots: LONG_WINDOW_SLOTS, ..small_profile() };
    let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
    rig.gateways()[0].stop().await;
    let (payer, verifiers, mut lanes) = (Payer::new(&rig).await, rig.verifiers(), Vec::new());
    for _ in 0..2 {
        let open = async || payer.open_lane(&payer.open().await?, 0).await.ok();
        lanes.push(wait_for_some("a lane", open).await.id);
    }
    join_all(verifiers.iter().chain(&rig.nodes()).map(Process::kill)).await;
    join_all(verifiers.iter().map(Process::restart)).await;
    assert_eq!(payer.close_lane(lanes[0]).await, kept(&[]));

    join_all(verifiers.iter().map(Process::kill)).await;
    reboot_verifiers(&rig);
    join_all(verifiers.iter().map(Process::restart)).await;
    for verifier in &verifiers {
        wait_for("it to listen", async || resume(&rig, verifier).await.succeeded).await;
    }
    assert_eq!(payer.close_lane(lanes[1]).await, kept(&[]));
}

#[tokio::test]
async fn status_names_the_nodes_that_starting_verifiers_wait_for() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    let (verifiers, nodes) = (rig.verifiers(), rig.nodes());
    join_all(verifiers.iter().chain(&nodes[1..]).map(Process::kill)).await;
    reboot_verifiers(&rig);
    join_all(verifiers.iter().map(Process::restart)).await;
    let status = rig.cli(["status"]).await;
    assert!(!status.succeeded);
    let named = Vec::from_iter(nodes.iter().map(|it| status.stdout.contains(&it.id.to_string())));
    assert_eq!(named, [false, true, true], "{}", status.stdout);
}
