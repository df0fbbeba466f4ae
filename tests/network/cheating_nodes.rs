//! Nodes that lie. Those that hold too little are measured by `cargo xtask cheat`.

use cheat::{Kind, Payer, turn};
use protocol::calls::faults::{Faults, FaultsOf};
use protocol::calls::report::{HistoryOf, Verdict};
use protocol::{Credits, Profile};
use rig::{PATIENCE, Process, Rig, Setup, random_bytes, wait_for};

use crate::damage::three_nodes;

const LIARS: [Kind; 3] = [Kind::Garbler, Kind::Bluffer, Kind::Swapper];

/// The verdicts of the next two windows that are yet to open.
async fn next_verdicts(rig: &Rig) -> Vec<Verdict> {
    let last = rig.wait_for_windows(2).await;
    let mut verdicts = rig.verdicts().await;
    verdicts.retain(|verdict| (last.0 - 1..=last.0).contains(&verdict.window.0));
    verdicts
}

pub(crate) async fn assert_only_these_were_ever_faulted(rig: &Rig, cheaters: &[Process]) {
    let failed = failures_of_others(rig, cheaters).await;
    assert!(failed.is_empty(), "honest nodes were faulted: {failed:?}");
}

/// The windows that any other node has failed, each with the ledger's reasons.
pub(crate) async fn failures_of_others(rig: &Rig, cheaters: &[Process]) -> Vec<(Verdict, Faults)> {
    let mut failures = Vec::new();
    for verdict in rig.verdicts().await {
        if !verdict.passed && cheaters.iter().all(|cheater| cheater.id != verdict.node) {
            let filed = rig.network().ask(&FaultsOf(verdict.node), PATIENCE).await.unwrap();
            let found = filed.into_iter().find(|(window, _)| *window == verdict.window);
            failures.push((verdict, found.map(|(_, faults)| faults).unwrap_or_default()));
        }
    }
    failures
}

pub(crate) fn verifiers_logged(rig: &Rig, words: &[&str]) -> bool {
    let has_all = |line: &str| words.iter().all(|word| line.contains(word));
    rig.verifiers().iter().any(|verifier| verifier.log().lines().any(has_all))
}

#[tokio::test]
async fn a_cold_read_is_exact_with_two_nodes_lying_and_an_error_with_three() {
    for liar in LIARS {
        let (rig, bytes) = (three_nodes().start().await, random_bytes(100_000));
        rig.save("file", &bytes).await;
        rig.cli(["receipt", "s3://lab/file", "--out=receipt"]).await.ok();
        let (nodes, gateway) = (rig.nodes(), &rig.gateways()[0]);
        turn(&nodes[1..], liar).await;

        // The honest node is held back until both of the others have had their say.
        nodes[0].pause();
        let caught = |node: &Process| {
            let says =
                |line: &str| line.contains("wrong bytes") && line.contains(&node.id.to_string());
            gateway.log().lines().any(says)
        };
        let (read, ()) = tokio::join!(rig.read("file"), async {
            wait_for("both lies", async || nodes[1..].iter().all(caught)).await;
            nodes[0].resume();
        });
        assert!(read.unwrap() == bytes, "{liar:?}");

        turn(&nodes[..1], liar).await;
        assert!(rig.read("file").await.is_err(), "{liar:?}");
        rig.cli(["get", "receipt", "out"]).await.fails_with("do not match the root");
        assert!(!rig.path("out").exists());
    }
}

#[tokio::test]
async fn late_replayed_and_borrowed_proofs_fault_their_senders_and_nobody_else() {
    let rig = three_nodes().start().await;
    rig.save("file", &random_bytes(1000)).await;
    let cheaters = &rig.nodes()[1..];
    let tricks = [
        (Kind::Latecomer, Some("late")),
        (Kind::Replayer, Some("nonsense")),
        (Kind::Relabeller, Some("openings")),
        (Kind::Borrower, Some("openings")),
        (Kind::Honest, None),
    ];
    for (kind, reason) in tricks {
        turn(cheaters, kind).await;
        rig.wait_for_windows(0).await;
        let name = format!("verifier_misses_total{{reason=\"{}\"}}", reason.unwrap_or("openings"));
        let before = rig.verifiers()[0].metric(&name).await;
        let mut verdicts = next_verdicts(&rig).await;
        verdicts.retain(|verdict| verdict.node != rig.nodes()[0].id);
        assert_eq!(verdicts.len(), 4);
        assert!(verdicts.iter().all(|it| it.passed == reason.is_none()), "{kind:?}: {verdicts:?}");
        assert_eq!(rig.verifiers()[0].metric(&name).await > before, reason.is_some(), "{kind:?}");
    }
    assert_only_these_were_ever_faulted(&rig, cheaters).await;
}

#[tokio::test]
async fn proving_but_not_serving_or_serving_altered_bytes_is_a_fault() {
    let rig = three_nodes().start().await;
    rig.save("file", &random_bytes(1000)).await;
    let cheaters = &rig.nodes()[1..];
    turn(&cheaters[..1], Kind::Withholder).await;
    turn(&cheaters[1..], Kind::Garbler).await;
    let restarted = rig.wait_for_windows(0).await;

    wait_for("both to fail three windows in a row", async || {
        let verdicts = rig.verdicts().await;
        cheaters.iter().all(|node| {
            let own = verdicts.iter().filter(|it| it.node == node.id && it.window > restarted);
            own.rev().take_while(|verdict| !verdict.passed).count() >= 3
        })
    })
    .await;
    assert!(!verifiers_logged(&rig, &["fell short", "openings"]), "their proofs were sound");
    assert_only_these_were_ever_faulted(&rig, cheaters).await;
}

#[tokio::test]
async fn nodes_that_serve_only_verifiers_must_give_up_the_bytes_through_them_or_be_faulted() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(300_000));
    rig.save("file", &bytes).await;
    // Verifiers may still hold a segment that was demanded, so the second read needs another.
    rig.save("other", &random_bytes(300_000)).await;
    turn(&rig.nodes(), Kind::Snob).await;
    rig.wait_for_windows(1).await;
    assert!(rig.read("file").await.unwrap() == bytes);

    turn(&rig.nodes(), Kind::Garbler).await;
    rig.wait_for_windows(0).await;
    assert!(rig.read("other").await.is_err());
    wait_for("a finding", async || verifiers_logged(&rig, &["Demand", "Undelivered"])).await;
}

#[tokio::test]
async fn one_false_seal_costs_the_collateral_of_all_that_were_checked_with_it_and_a_false_batch_is_refused()
 {
    // Long enough for a whole sector to be saved before its first seal is due.
    let profile = Profile { window_slots: 32, ..rig::small_profile() };
    let rig = Setup { profile, ..three_nodes() }.start().await;
    rig.wait_until_sealed().await;
    let (payer, nodes) = (Payer::new(&rig).await, rig.nodes());
    let segments = rig.profile().sector_segments;
    for (kind, forfeits) in [(Kind::Honest, 0), (Kind::Faker, 1), (Kind::Gambler, segments)] {
        turn(&nodes[..1], kind).await;
        rig.wait_for_windows(0).await;
        let before = rig.status().await.nodes;
        let staked = rig.node_status(&nodes[0]).await.collateral;
        let sector = payer.open().await.unwrap();
        if kind == Kind::Gambler {
            for segment in 0..segments {
                payer.save_batch(&sector, segment, 1).await.expect("it masks honestly");
            }
            payer.complete(&sector, segments - 1).await;
            wait_for("a forfeit", async || rig.node_status(&nodes[0]).await.collateral < staked)
                .await;
            rig.wait_for_windows(0).await;
            let seats = payer.locate(sector.id).await.expect("a saved sector").seats;
            for seat in seats {
                assert_eq!(seat.unsealed, if seat.node.key == nodes[0].id { segments } else { 0 });
            }
        } else {
            assert_eq!(payer.fill(&sector, segments).await, kind == Kind::Honest);
        }
        let forfeit = rig.profile().prices.segment_collateral.times(forfeits);
        for (before, after) in before.iter().zip(rig.status().await.nodes) {
            let lost = if after.id == nodes[0].id { forfeit } else { Credits::ZERO };
            assert_eq!(after.collateral, before.collateral - lost, "{kind:?}");
        }
    }
}

#[tokio::test]
async fn a_fake_seal_is_in_no_receipt_and_the_upload_is_saved_elsewhere() {
    let rig = Setup::default().start().await;
    let faker = &rig.nodes()[..1];
    turn(faker, Kind::Faker).await;
    let wrong_openings =
        async || rig.verifiers()[0].metric(r#"verifier_misses_total{reason="openings"}"#).await;
    let before = wrong_openings().await;
    wait_for("an upload to meet the faker", async || {
        let receipt = rig.save("file", &random_bytes(500_000)).await;
        assert!(!rig.holders(&receipt).contains(&faker[0]));
        wrong_openings().await > before
    })
    .await;
    assert_eq!(rig.node_status(&faker[0]).await.replicas, 0);
    assert_only_these_were_ever_faulted(&rig, &[]).await;
}

#[tokio::test]
async fn a_repair_with_one_faked_segment_is_caught_by_the_backlog_and_done_again() {
    let rig = three_nodes().start().await;
    let payer = Payer::new(&rig).await;
    let sector = payer.open().await.unwrap();
    assert!(payer.fill(&sector, rig.profile().sector_segments).await);
    let (lost, skimper) = (rig.nodes().remove(0), rig.register_node("elsewhere").await);
    turn(std::slice::from_ref(&skimper), Kind::Skimper).await;
    let staked = rig.node_status(&skimper).await.collateral;

    lost.kill().await;
    wait_for("the backlog", async || verifiers_logged(&rig, &["Backlog", "Forged"])).await;
    let honest = rig.add_node("further").await;
    wait_for("a sound repair", async || {
        let seats = payer.locate(sector.id).await.unwrap().seats;
        seats.iter().all(|seat| seat.passing) && seats.iter().any(|seat| seat.node.key == honest.id)
    })
    .await;
    let after = rig.node_status(&skimper).await;
    assert!(after.collateral < staked);
    assert_eq!((after.replicas, after.balance, after.withheld), (0, Credits::ZERO, Credits::ZERO));
    assert_only_these_were_ever_faulted(&rig, &[lost, skimper]).await;
}

#[tokio::test]
async fn a_node_short_of_one_replica_fails_whatever_it_is_sent_later() {
    let rig = three_nodes().start().await;
    let (payer, cheaters) = (Payer::new(&rig).await, &rig.nodes()[..1]);
    let (older, newer) = (payer.open().await.unwrap(), payer.open().await.unwrap());
    assert!(payer.fill(&newer, 1).await);
    turn(cheaters, Kind::ShortOfOne).await;
    payer.fill(&older, 1).await;
    let verdicts = next_verdicts(&rig).await;
    assert!(verdicts.iter().all(|it| it.passed == (it.node != cheaters[0].id)), "{verdicts:?}");
}

#[tokio::test]
async fn a_node_is_neither_passed_nor_paid_in_full_when_all_nodes_fall_silent_to_hide_its_holes() {
    // Short slots ask for few leaves, so the gang needs few redraws to get through a window.
    let profile = Profile { slot_ms: 150, window_slots: 20, ..rig::small_profile() };
    let rig = Setup { profile, ..three_nodes() }.start().await;
    let payer = Payer::new(&rig).await;
    let gang = rig.nodes();
    for _ in 0..3 {
        assert!(payer.fill(&payer.open().await.unwrap(), 1).await);
    }
    let history = async || rig.network().ask(&HistoryOf(gang[0].id), PATIENCE).await.unwrap();
    let stocked = rig.wait_for_windows(0).await;
    let full_pay = rig::wait_for_some("a window that is paid in full", async || {
        history().await.into_iter().find(|slip| slip.window > stocked && slip.passed)
    })
    .await
    .pay;

    turn(&gang, Kind::FakeOutage).await;
    let turned = rig.wait_for_windows(0).await;
    let slip = rig::wait_for_some("a whole window of the gang's", async || {
        history().await.into_iter().find(|slip| slip.window > turned)
    })
    .await;
    assert!(!slip.passed && slip.pay < full_pay, "{slip:?}");
}
