//! Decoders spare their verifier work. Whatever befalls them costs time, and no node's record.

use cheat::{Kind, Payer, turn};
use futures::future::join_all;
use rig::{Process, Rig, Setup, random_bytes, wait_for};

use crate::cheating_nodes::assert_only_these_were_ever_faulted;
use crate::damage::three_nodes;

const HERE: &str = "verifier_decoded_total{reason=\"here\"}";

async fn add_decoders(rig: &Rig) -> Vec<Process> {
    let mut decoders = Vec::new();
    for verifier in rig.verifiers() {
        decoders.push(rig.add_decoder(&verifier).await);
    }
    decoders
}

async fn total(processes: &[Process], metric: &str) -> f64 {
    join_all(processes.iter().map(|process| process.metric(metric))).await.iter().sum()
}

async fn wait_until_up(verifiers: &[Process], decoders: f64) {
    wait_for("decoders", async || total(verifiers, "verifier_decoders_up").await == decoders).await;
}

/// Returns how many segments the verifiers decoded themselves for the seals of one upload.
async fn decoded_here_to_seal(rig: &Rig, name: &str) -> f64 {
    let before = total(&rig.verifiers(), HERE).await;
    rig.save(name, &random_bytes(300_000)).await;
    rig.wait_until_sealed().await;
    total(&rig.verifiers(), HERE).await - before
}

#[tokio::test]
async fn decoders_check_background_seals_and_when_they_hang_or_die_their_verifiers_do_it() {
    let rig = Setup::default().start().await;
    rig.wait_until_sealed().await;
    let (decoders, verifiers) = (add_decoders(&rig).await, rig.verifiers());
    wait_until_up(&verifiers, 4.0).await;
    assert_eq!(decoded_here_to_seal(&rig, "by decoders").await, 0.0);
    assert!(total(&decoders, "decoder_sound_total").await >= 30.0, "5 segments, 3 times, twice");

    decoders.iter().for_each(Process::pause);
    assert!(decoded_here_to_seal(&rig, "while they hang").await >= 30.0);
    join_all(decoders.iter().map(Process::kill)).await;
    assert!(decoded_here_to_seal(&rig, "while they are dead").await >= 30.0);

    join_all(decoders.iter().map(Process::restart)).await;
    wait_until_up(&verifiers, 4.0).await;
    decoded_here_to_seal(&rig, "by decoders again").await;
    assert!(total(&decoders, "decoder_sound_total").await >= 30.0);
    rig.wait_for_windows(1).await;
    assert_only_these_were_ever_faulted(&rig, &[]).await;
    assert!(verifiers.iter().all(|verifier| !verifier.log().contains("did not come")));
}

#[tokio::test]
async fn decoders_check_the_pads_of_a_new_node() {
    let rig = three_nodes().start().await;
    let (_decoders, verifiers) = (add_decoders(&rig).await, rig.verifiers());
    wait_until_up(&verifiers, 4.0).await;
    let node = rig.add_node("new").await;
    wait_for("its stock", async || {
        let wanted = node.metric("node_pads_wanted").await;
        wanted > 0.0 && node.metric("node_pads_ready").await >= wanted
    })
    .await;
    let by_decoders =
        total(&verifiers, "verifier_decoded_total{reason=\"pad_by_a_decoder\"}").await;
    assert!(by_decoders >= 2.0 * node.metric("node_pads_wanted").await);
}

#[tokio::test]
async fn a_false_background_seal_is_not_accepted_through_decoders() {
    let rig = three_nodes().start().await;
    let (decoders, verifiers) = (add_decoders(&rig).await, rig.verifiers());
    wait_until_up(&verifiers, 4.0).await;
    let skimper = rig.nodes().remove(0);
    turn(std::slice::from_ref(&skimper), Kind::Skimper).await;
    rig.wait_for_windows(0).await;
    let staked = rig.node_status(&skimper).await.collateral;

    // The second segment is the one that it falsifies.
    let payer = Payer::new(&rig).await;
    let sector = rig::wait_for_some("a sector", async || payer.open().await).await;
    for segment in 0..2 {
        payer.save_batch(&sector, segment, 1).await.expect("a true batch");
    }
    payer.complete(&sector, 1).await;
    let forged = "verifier_findings_total{reason=\"forged\"}";
    wait_for("the forgery to be found", async || total(&verifiers, forged).await >= 2.0).await;
    wait_for("a forfeit", async || rig.node_status(&skimper).await.collateral < staked).await;
    assert!(total(&decoders, "decoder_returned_total").await >= 2.0);
    let seats = payer.locate(sector.id).await.expect("a saved sector").seats;
    assert!(seats.iter().any(|seat| seat.node.key == skimper.id && seat.unsealed > 0));
}
