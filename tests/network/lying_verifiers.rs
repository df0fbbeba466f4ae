//! One liar of four faults no honest node, passes no cheater, and contradicts no verdict.

use std::time::Instant;

use cheat::{Kind, Payer, Treachery, corrupt, turn};
use protocol::calls::question::{Now, Time};
use protocol::calls::report::Verdict;
use protocol::calls::tails::TailsOf;
use protocol::{Committee, Profile, Saved, Stage, Statement, Window};
use rig::{PATIENCE, Process, Rig, Setup, random_bytes, wait_for};

use crate::cheating_nodes::{assert_only_these_were_ever_faulted, failures_of_others};
use crate::damage::three_nodes;

/// A network in which the first node cheats, and the first verifier helps it.
struct Conspiracy {
    rig: Rig,
    friend: Process,
    liar: Process,
    /// The first window that opened with both at work.
    from: Window,
    /// The window in which the first file's seals were done, if windows are too short for them.
    sealed_in: Option<Window>,
}

impl Conspiracy {
    async fn start(setup: Setup, treachery: Treachery, kind: Kind) -> Self {
        let rig = setup.start().await;
        rig.save("before", &random_bytes(1000)).await;
        Self::begin(rig, treachery, kind).await
    }

    async fn begin(rig: Rig, treachery: Treachery, kind: Kind) -> Self {
        let (friend, liar) = (rig.nodes().remove(0), rig.verifiers().remove(0));
        // A receipt runs ahead of the ledger, from which the friend picks what to drop.
        let asked = TailsOf { node: friend.id, known: None };
        let is_listed = async || {
            let tails = rig.network().ask_until(Committee::quorum, &asked, PATIENCE).await.unwrap();
            tails.segments.iter().any(|it| it.stage != Stage::Unused)
        };
        if kind == Kind::ShortOfOne {
            wait_for("the ledger to have the first file", is_listed).await;
        }
        turn(&rig.nodes()[..1], kind).await;
        corrupt(&liar, treachery, &[friend.id]).await;
        wait_for("a lie", async || liar.metric("lies_total").await > 0.0).await;
        let from = rig.wait_for_windows(0).await.after(1);
        Self { rig, friend, liar, from, sealed_in: None }
    }

    async fn now(&self) -> Time {
        self.rig.network().ask(&Now, PATIENCE).await.unwrap()
    }

    async fn verdicts_of(&self, verifier: &Process) -> Vec<Verdict> {
        let id = verifier.id.to_string();
        self.rig.cli(["verdicts", "--json", "--verifier", &id]).await.json_lines()
    }

    async fn assert_came_to_nothing(&self) {
        let rig = &self.rig;
        rig.wait_for_windows(2).await;
        let verdicts = rig.verdicts().await;
        let of_friend = |it: &&Verdict| it.node == self.friend.id && it.window >= self.from;
        let of_friend: Vec<_> = verdicts.iter().filter(of_friend).collect();
        assert!(of_friend.len() >= 2, "{of_friend:?}");
        assert!(of_friend.iter().all(|it| !it.passed && it.faulty_replicas > 0), "{of_friend:?}");
        let mut failed = failures_of_others(rig, std::slice::from_ref(&self.friend)).await;
        failed.retain(|(verdict, faults)| {
            Some(verdict.window) > self.sealed_in || faults.overdue < verdict.faulty_replicas
        });
        assert!(failed.is_empty(), "honest nodes were faulted: {failed:?}");

        rig.wait_for_windows(0).await;
        for honest in &rig.verifiers()[1..] {
            assert!(self.verdicts_of(honest).await.starts_with(&verdicts));
        }
        assert_ne!(self.verdicts_of(&self.liar).await[0], verdicts[0], "it told a lab the truth");
    }
}

async fn hold_out_against(treachery: Treachery) {
    let conspiracy = Conspiracy::start(three_nodes(), treachery, Kind::ShortOfOne).await;
    let (rig, bytes) = (&conspiracy.rig, random_bytes(1000));
    let (began, first) = (Instant::now(), conspiracy.now().await.tick);
    let receipt = rig.save("meanwhile", &bytes).await;
    assert_eq!(rig.read_by_receipt(&receipt).await.unwrap(), bytes);
    conspiracy.assert_came_to_nothing().await;

    // A window's slots are all open at once, and may all have been lit before we began.
    let slots = conspiracy.now().await.tick.0 - first.0 - u64::from(rig.profile().window_slots);
    assert!(began.elapsed() > rig.profile().slot().mul_f64(0.7 * slots as f64), "a burst");
}

#[tokio::test]
async fn false_reports_come_to_nothing() {
    hold_out_against(Treachery::FalseReports).await;
}

#[tokio::test]
async fn abstaining_for_a_friend_comes_to_nothing() {
    hold_out_against(Treachery::Abstains).await;
}

#[tokio::test]
async fn withholding_shares_comes_to_nothing() {
    hold_out_against(Treachery::Withholds).await;
}

#[tokio::test]
async fn equivocating_comes_to_nothing() {
    hold_out_against(Treachery::Equivocates).await;
}

#[tokio::test]
async fn releasing_shares_in_a_burst_comes_to_nothing() {
    hold_out_against(Treachery::Bursts).await;
}

#[tokio::test]
async fn false_state_digests_stop_nobody() {
    hold_out_against(Treachery::FalseDigests).await;
}

/// With an honest verifier down the liar alone completes each beacon, and chooses when others learn it.
#[tokio::test]
async fn a_leaked_beacon_earns_no_pass() {
    let profile = Profile { window_slots: 2, ..rig::small_profile() };
    let rig = Setup { profile, ..three_nodes() }.start().await;
    rig.save("before", &random_bytes(1000)).await;
    // These windows leave about a second for a seal and its commit, so an honest node may really be late.
    rig.wait_until_sealed().await;
    let sealed_in = Some(rig.wait_for_windows(0).await);
    let conspiracy = Conspiracy::begin(rig, Treachery::Leaks, Kind::Tipped).await;
    let conspiracy = Conspiracy { sealed_in, ..conspiracy };
    let away = &conspiracy.rig.verifiers()[3];
    away.kill().await;
    let until = conspiracy.now().await.tick.after(6);
    wait_for("two whole windows' slots", async || conspiracy.now().await.tick >= until).await;
    away.restart().await;
    conspiracy.assert_came_to_nothing().await;
}

#[tokio::test]
async fn a_liar_gets_no_fake_batch_saved_and_only_its_maker_forfeits() {
    let Conspiracy { rig, friend, liar, .. } =
        Conspiracy::start(three_nodes(), Treachery::FalseReports, Kind::Faker).await;
    let (payer, before) = (Payer::new(&rig).await, rig.status().await.nodes);
    let receipt_shares = format!(r#"lane_votes_total{{kind="{}"}}"#, Saved::KIND);
    let shares_before = liar.metric(&receipt_shares).await;
    assert!(!payer.fill(&payer.open().await.unwrap(), 1).await);
    assert!(liar.metric(&receipt_shares).await > shares_before, "it did not sign for that batch");
    for (before, after) in before.iter().zip(rig.status().await.nodes) {
        assert_eq!(after.collateral < before.collateral, after.id == friend.id);
    }
}

#[tokio::test]
async fn a_liar_gets_no_false_background_seal_accepted_and_no_true_one_called_forged() {
    let Conspiracy { rig, friend, liar, .. } =
        Conspiracy::start(three_nodes(), Treachery::FalseReports, Kind::Skimper).await;
    let (payer, before) = (Payer::new(&rig).await, rig.status().await.nodes);
    let staked = rig.node_status(&friend).await.collateral;
    let false_findings = async || liar.metric(r#"findings_total{scope="Seal"}"#).await;
    let found_before = false_findings().await;

    // The second segment is the one that the friend falsifies.
    let sector = payer.open().await.unwrap();
    for segment in 0..2 {
        payer.save_batch(&sector, segment, 1).await.expect("a true batch");
    }
    payer.complete(&sector, 1).await;
    wait_for("a forfeit", async || rig.node_status(&friend).await.collateral < staked).await;
    rig.wait_for_windows(1).await;
    assert!(false_findings().await >= found_before + 3.0, "the liar did not vote on every seal");
    for seat in payer.locate(sector.id).await.expect("a saved sector").seats {
        assert_eq!(seat.unsealed > 0, seat.node.key == friend.id);
    }
    for (before, after) in before.iter().zip(rig.status().await.nodes) {
        assert_eq!(after.collateral < before.collateral, after.id == friend.id);
    }
    assert_only_these_were_ever_faulted(&rig, &[friend]).await;
}
