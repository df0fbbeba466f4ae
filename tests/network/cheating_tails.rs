//! Nodes and gateways that cheat on pads and tails.

use std::time::{Duration, Instant};

use bytes::Bytes;
use cheat::{Kind, Payer, turn};
use client::Network;
use futures::future::join_all;
use proof::CHUNK_BYTES;
use protocol::calls::faults::FaultsOf;
use protocol::calls::lanes::{LaneEnd, MaskBatch};
use protocol::calls::node::{NodeError, Read};
use protocol::calls::question::{BalanceOf, Now, Time};
use protocol::calls::report::{HistoryOf, NodeStatus, StatusOf};
use protocol::calls::tails::{Tails, TailsOf};
use protocol::{
    Action, Credits, LaneId, PadState, PlacedBatch, Profile, Rejection, ReplicaId, SeatInfo,
    SectorInfo, Tick,
};
use rig::{PATIENCE, Process, Rig, Setup, small_profile, wait_for, wait_for_some};

use crate::cheating_nodes::assert_only_these_were_ever_faulted;

/// So long that a segment stays masked for eight seconds, unless its owner completes it.
pub(crate) const LONG_WINDOW_SLOTS: u32 = 32;

/// Three nodes with no gateway, and a payer who takes its place.
pub(crate) struct Scene {
    pub(crate) rig: Rig,
    pub(crate) payer: Payer,
    pub(crate) nodes: Vec<Process>,
}

impl Scene {
    pub(crate) async fn honest(window_slots: u32) -> Self {
        Self::on(Profile { window_slots, ..small_profile() }).await
    }

    pub(crate) async fn on(profile: Profile) -> Self {
        let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
        rig.gateways()[0].stop().await;
        wait_for("no tails", async || rig.status().await.masked_bytes == 0).await;
        Self { payer: Payer::new(&rig).await, nodes: rig.nodes(), rig }
    }

    /// The first node cheats.
    pub(crate) async fn with(kind: Kind, window_slots: u32) -> Self {
        let scene = Self::honest(window_slots).await;
        scene.turn(1, kind).await;
        scene
    }

    /// Returns early in a window, and one in which the restart itself costs the nodes nothing.
    async fn turn(&self, count: usize, kind: Kind) {
        turn(&self.nodes[..count], kind).await;
        let Profile { deadline_ms, slot_ms, .. } = *self.rig.profile();
        let settled = self.now().await.tick.after(deadline_ms.div_ceil(slot_ms));
        wait_for("the restart to be judged", async || self.now().await.tick > settled).await;
        self.rig.wait_for_windows(0).await;
    }

    pub(crate) async fn open(&self) -> SectorInfo {
        wait_for_some("a sector", async || self.payer.open().await).await
    }

    /// Has all three nodes sign for a batch in a new sector. Says whether it gets a receipt or is kept.
    async fn saves_a_signed_batch(&self, pages: u32) -> bool {
        let terms = self.payer.open_lane(&self.open().await, 0).await.unwrap();
        let batch = self.payer.sign(&terms, None, pages);
        self.payer.send(&terms, &batch).await.unwrap();
        self.payer.has_receipt(&batch).await
            || self.payer.close_lane(terms.id).await != LaneEnd::Kept(Vec::new())
    }

    /// A batch that leaves its segment filling, and needs more of a pad than half of its labels.
    fn most_pages(&self) -> u32 {
        proof::Layout::new(self.rig.profile().segment_bytes()).unwrap().shared_pages() - 1
    }

    async fn now(&self) -> Time {
        self.payer.network.ask(&Now, PATIENCE).await.unwrap()
    }

    async fn status(&self, node: usize) -> NodeStatus {
        self.payer.network.ask(&StatusOf(self.nodes[node].id), PATIENCE).await.unwrap().unwrap()
    }

    pub(crate) async fn tails(&self, node: usize) -> Tails {
        let question = TailsOf { node: self.nodes[node].id, known: None };
        self.payer.network.ask(&question, PATIENCE).await.unwrap()
    }

    /// When the first node's oldest masked segment is due.
    async fn due(&self) -> Tick {
        let due = async || self.tails(0).await.segments.iter().map(|tail| tail.due).min();
        wait_for_some("a tail", due).await
    }

    /// Waits until the first node is faulty. Returns a tick that is no earlier than the fault.
    async fn until_faulty(&self) -> Tick {
        wait_for("a fault", async || self.status(0).await.faulty_replicas > 0).await;
        self.now().await.tick
    }

    /// Waits for the first node's next windows, which it must all fail without pay.
    async fn fails_the_next_windows(&self, count: u32) {
        let first = self.now().await.window.after(1);
        let slips = wait_for_some("the verdicts", async || {
            let mut slips =
                self.payer.network.ask(&HistoryOf(self.nodes[0].id), PATIENCE).await.ok()?;
            slips.retain(|slip| slip.window >= first);
            (slips.len() >= count as usize).then_some(slips)
        })
        .await;
        assert!(slips.iter().all(|it| !it.passed && it.pay == Credits::ZERO), "{slips:?}");
    }

    /// Adds a node, and waits until the first has lost its seat to it, with collateral.
    async fn is_replaced_at_its_expense(
        &self,
        sector: &SectorInfo,
        segments: u32,
        staked: Credits,
    ) {
        let cheater = self.nodes[0].id;
        self.rig.add_node("elsewhere").await;
        let sealed = async || self.payer.network.certify(sector.id, segments).await.ok();
        let saved = wait_for_some("a sealed certificate", sealed).await.statement;
        assert!(saved.replicas.iter().all(|replica| replica.node != cheater), "{saved:?}");
        wait_for("a charge", async || self.status(0).await.collateral < staked).await;
        assert_only_these_were_ever_faulted(&self.rig, &self.nodes[..1]).await;
    }

    /// Every node serves the batch, masked and then sealed, and none is ever faulted.
    pub(crate) async fn keeps(&self, sector: &SectorInfo, placed: PlacedBatch, bytes: &Bytes) {
        let all_serve_it = async || {
            for seat in &sector.seats {
                assert!(read(&self.payer.network, seat, placed).await.unwrap() == bytes);
            }
        };
        all_serve_it().await;
        self.payer.complete(sector, placed.segment).await;
        let sealed =
            async || self.payer.network.certify(sector.id, placed.segment + 1).await.is_ok();
        wait_for("a sealed certificate", sealed).await;
        all_serve_it().await;
        self.rig.wait_for_windows(0).await;
        assert_only_these_were_ever_faulted(&self.rig, &[]).await;
    }

    pub(crate) fn network_of(&self, node: &Process) -> Network {
        let key = daemon::load_key(&node.config::<node::Config>().key_file).unwrap();
        Network::new(self.payer.network.genesis().clone(), &key)
    }
}

async fn read(network: &Network, seat: &SeatInfo, placed: PlacedBatch) -> Result<Bytes, NodeError> {
    let PlacedBatch { segment, batch } = placed;
    let chunks = 0..(batch.size_bytes() / CHUNK_BYTES) as u32;
    let call = Read { replica: seat.replica, segment, batch: Some(batch), chunks, grant: None };
    Ok(network.client().call(&seat.node, &call, PATIENCE).await.unwrap()?.bytes)
}

pub(crate) fn placed(call: &MaskBatch) -> PlacedBatch {
    call.header.statement.lane.place(call.header.statement.batch)
}

/// The control for all the cheaters here, which differ from this node only in their trick.
#[tokio::test]
async fn a_rogue_with_no_trick_masks_proves_and_seals_without_a_fault() {
    let scene = Scene::with(Kind::Honest, LONG_WINDOW_SLOTS).await;
    let sector = scene.open().await;
    let (_, placed) = scene.payer.save_batch(&sector, 0, 3).await.unwrap();
    let first = scene.now().await.window;
    let sealed = async || scene.payer.network.certify(sector.id, placed.segment + 1).await.is_ok();
    wait_for("the segment to complete by itself, and be sealed", sealed).await;
    scene.rig.wait_for_windows(0).await;
    assert!(scene.rig.verdicts().await.iter().all(|it| it.passed || it.window < first));
}

async fn is_caught_by_a_challenge_of_its_tail(kind: Kind) {
    let scene = Scene::with(kind, LONG_WINDOW_SLOTS).await;
    let sector = scene.open().await;
    scene.payer.save_batch(&sector, 0, 3).await.expect("it behaves until the batch is saved");
    let due = scene.due().await;
    assert!(scene.until_faulty().await < due, "it was caught only by being overdue");
    // Sealing clears no fault, and both of these do seal.
    let caught_in = scene.now().await.window;
    scene.rig.wait_for_windows(0).await;
    let verdicts = scene.rig.verdicts().await;
    let own = verdicts.iter().find(|it| it.node == scene.nodes[0].id && it.window == caught_in);
    assert!(own.is_some_and(|verdict| !verdict.passed), "{verdicts:?}");
    assert_only_these_were_ever_faulted(&scene.rig, &scene.nodes[..1]).await;
}

#[tokio::test]
async fn a_node_that_drops_its_pad_and_masked_pages_fails_a_challenge_of_its_tail() {
    is_caught_by_a_challenge_of_its_tail(Kind::Dropper).await;
}

#[tokio::test]
async fn a_node_that_drops_its_masked_pages_and_asks_its_peers_fails_a_challenge_of_its_tail() {
    is_caught_by_a_challenge_of_its_tail(Kind::Sponger).await;
}

#[tokio::test]
async fn no_peer_serves_a_passing_node_a_batch_that_it_has_yet_to_seal() {
    let scene = Scene::with(Kind::Idler, LONG_WINDOW_SLOTS).await;
    let sector = scene.open().await;
    let (bytes, placed) = scene.payer.save_batch(&sector, 0, 3).await.unwrap();
    let idler = scene.network_of(&scene.nodes[0]);
    let peers = || sector.seats.iter().filter(|seat| seat.node.key != scene.nodes[0].id);
    let none_serves_it = async || {
        for peer in peers() {
            assert!(read(&scene.payer.network, peer, placed).await.unwrap() == bytes);
            assert!(read(&idler, peer, placed).await.is_err());
        }
    };
    none_serves_it().await;
    // Nor once the peers have sealed their own copies.
    scene.payer.complete(&sector, 0).await;
    wait_for("the peers' seals", async || {
        let seats = scene.payer.locate(sector.id).await.unwrap().seats;
        seats.iter().map(|seat| seat.unsealed).sum::<u32>() == 1
    })
    .await;
    none_serves_it().await;
    scene.until_faulty().await;
    let peer = peers().next().unwrap();
    wait_for("a peer to help", async || read(&idler, peer, placed).await.is_ok()).await;
}

#[tokio::test]
async fn a_batch_that_a_node_faked_or_did_not_keep_is_in_no_certificate() {
    let scene = Scene::honest(small_profile().window_slots).await;
    for kind in [Kind::Faker, Kind::Shirker] {
        scene.turn(1, kind).await;
        let before = scene.rig.status().await.nodes;
        assert!(!scene.saves_a_signed_batch(12).await, "{kind:?}");
        // Every verifier has then applied the votes that came before the lane's close.
        scene.rig.wait_for_windows(0).await;
        for (before, after) in before.iter().zip(scene.rig.status().await.nodes) {
            let forfeits = kind == Kind::Faker && after.id == scene.nodes[0].id;
            assert_eq!(after.collateral < before.collateral, forfeits, "{kind:?}: {after:?}");
        }
    }
    scene.rig.wait_for_windows(1).await;
    assert_only_these_were_ever_faulted(&scene.rig, &scene.nodes[..1]).await;
}

/// Four openings miss a false quarter about one time in three, and the slots then go on drawing.
#[tokio::test]
async fn a_node_that_commits_to_some_false_pages_is_refused_or_fails_a_challenge_of_its_tail() {
    let scene = Scene::with(Kind::Smudger, LONG_WINDOW_SLOTS).await;
    wait_for("false pages to be found in a slot", async || {
        let sectors = join_all((0..6).map(|_| scene.open())).await;
        join_all(sectors.iter().map(|it| scene.payer.save_batch(it, 0, 12))).await;
        let faults = scene.payer.network.ask(&FaultsOf(scene.nodes[0].id), PATIENCE).await.unwrap();
        assert!(faults.iter().all(|(_, it)| it.overdue == 0), "a seal fell due first: {faults:?}");
        faults.iter().any(|(_, it)| it.unopened > 0)
    })
    .await;
    assert_only_these_were_ever_faulted(&scene.rig, &scene.nodes[..1]).await;
}

#[tokio::test]
async fn a_pad_with_one_false_label_is_never_lent() {
    let scene = Scene::honest(small_profile().window_slots).await;
    let sector = scene.open().await;
    let true_pads = scene.tails(0).await.pads;
    scene.turn(1, Kind::FalsePad).await;
    wait_for("the verifiers to throw out every false pad", async || {
        let pads = scene.tails(0).await.pads;
        let mut usable = pads.iter().filter(|pad| pad.state != PadState::Unchecked);
        assert!(usable.all(|pad| true_pads.iter().any(|it| it.root == pad.root)), "{pads:?}");
        pads.is_empty()
    })
    .await;
    let found_out = |verifier: &Process| {
        verifier.log().lines().any(|line| line.contains("Pad") && line.contains("Forged"))
    };
    assert!(scene.rig.verifiers().iter().any(found_out));
    let lane = LaneId { sector: sector.id, segment: 0 };
    assert_eq!(scene.payer.try_open_lane(lane).await, Err(Rejection::PadUnavailable));
}

/// The cheater has saved so many segments, and will not get all of them sealed.
async fn is_faulty_and_is_replaced(kind: Kind, segments: u32) {
    let scene = Scene::with(kind, small_profile().window_slots).await;
    let staked = scene.status(0).await.collateral;
    let sector = scene.open().await;
    for segment in 0..segments {
        scene.payer.save_batch(&sector, segment, 3).await.expect("it masks honestly");
    }
    scene.payer.complete(&sector, segments - 1).await;
    scene.until_faulty().await;
    scene.fails_the_next_windows(2).await;
    scene.is_replaced_at_its_expense(&sector, segments, staked).await;
}

#[tokio::test]
async fn a_node_that_never_seals_is_faulty_and_is_replaced() {
    is_faulty_and_is_replaced(Kind::Idler, 1).await;
}

#[tokio::test]
async fn a_node_that_commits_just_before_it_is_due_and_withholds_is_faulty_and_is_replaced() {
    is_faulty_and_is_replaced(Kind::Procrastinator, 1).await;
}

/// The first node has made and committed a seal, has not let verifiers have it, and has been
/// replaced. This also returns its copy, and the collateral that it had at first.
async fn replaced_with_a_seal_unshown() -> (Scene, ReplicaId, Credits) {
    let scene = Scene::on(Profile { redeem_windows: 1000, ..small_profile() }).await;
    scene.turn(1, Kind::PlainServer).await;
    let staked = scene.status(0).await.collateral;
    let sector = scene.open().await;
    let seat = sector.seats.iter().find(|seat| seat.node.key == scene.nodes[0].id).unwrap();
    scene.payer.save_batch(&sector, 0, 3).await.expect("it masks honestly");
    scene.payer.complete(&sector, 0).await;
    // The ledger takes the seal for unshown only on the word of 2f+1.
    let has_given_up = |verifier: &Process| {
        verifier.log().lines().any(|line| line.contains("Seal") && line.contains("Undelivered"))
    };
    let gave_up = async || scene.rig.verifiers().into_iter().filter(has_given_up).count() >= 3;
    wait_for("verifiers to give up on the seal", gave_up).await;
    scene.until_faulty().await;
    scene.rig.add_node("elsewhere").await;
    wait_for("a charge", async || scene.status(0).await.collateral < staked).await;
    (scene, seat.replica, staked)
}

#[tokio::test]
async fn a_node_that_shows_its_seal_only_after_it_was_replaced_pays_only_the_fee() {
    let (scene, _, staked) = replaced_with_a_seal_unshown().await;
    scene.nodes[0].kill().await;
    scene.nodes[0].restart().await;
    wait_for("redemption", async || scene.status(0).await.suspended == Credits::ZERO).await;
    assert_eq!(staked - scene.status(0).await.collateral, scene.rig.profile().prices.repair_fee);
}

#[tokio::test]
async fn a_node_that_serves_its_tail_but_never_shows_the_seal_that_it_committed_gets_nothing_back()
{
    let (scene, copy, staked) = replaced_with_a_seal_unshown().await;
    scene.network_of(&scene.nodes[0]).submit(Action::Redeem(vec![copy])).await.unwrap();
    crate::outages::wait_until_undelivered(&scene.rig, &scene.nodes[0], copy).await;
    let lost = staked - scene.status(0).await.collateral;
    assert_eq!(lost, scene.rig.profile().prices.segment_collateral);
}

#[tokio::test]
async fn a_node_that_commits_in_time_and_hands_its_seals_over_one_by_one_is_faulty() {
    // Verifiers wait half a window for a seal, but never less than it takes them to notice that they
    // are cut off, which is 12 s here. Only windows of twice that behave as a real profile's do.
    let scene = Scene::with(Kind::Dripper, 52).await;
    let (sector, segments) = (scene.open().await, scene.rig.profile().sector_segments);
    for segment in 0..segments {
        scene.payer.save_batch(&sector, segment, 3).await.expect("it masks honestly");
    }
    // A full sector may have closed by itself.
    _ = scene.payer.network.submit(Action::CloseSector(sector.id)).await;
    // It would take nearly three windows over all of them.
    wait_for("a fault", async || {
        let seats = scene.payer.locate(sector.id).await.unwrap().seats;
        let own = seats.iter().find(|seat| seat.node.key == scene.nodes[0].id).unwrap();
        let has_no_fault = scene.status(0).await.faulty_replicas == 0;
        assert!(own.unsealed > 0 || !has_no_fault, "it got its seals accepted without a fault");
        !has_no_fault
    })
    .await;
}

#[tokio::test]
async fn a_false_segment_among_true_seals_is_in_no_certificate_and_its_node_forfeits() {
    let scene = Scene::with(Kind::Skimper, small_profile().window_slots).await;
    let staked = scene.status(0).await.collateral;
    let sector = scene.open().await;
    for segment in 0..3 {
        scene.payer.save_batch(&sector, segment, 3).await.expect("a failed seal refuses nothing");
    }
    scene.payer.complete(&sector, 2).await;
    scene.until_faulty().await;
    scene.is_replaced_at_its_expense(&sector, 2, staked).await;
}

#[tokio::test]
async fn three_nodes_with_their_pads_and_one_copy_pass_until_the_seal_is_due_and_earn_nothing() {
    let scene = Scene::honest(LONG_WINDOW_SLOTS).await;
    scene.turn(3, Kind::PadColluders).await;
    let sector = scene.open().await;
    // From the middle of a window, so that the window closes well before the seal is due.
    let middle = scene.now().await.tick.after(LONG_WINDOW_SLOTS / 3);
    wait_for("the window to go on", async || scene.now().await.tick >= middle).await;
    let history = async |node: &Process| {
        scene.payer.network.ask(&HistoryOf(node.id), PATIENCE).await.unwrap()
    };
    scene.payer.save_batch(&sector, 0, 12).await.unwrap();
    let (saved_in, due) = (scene.now().await.window, scene.due().await);
    assert!(scene.until_faulty().await >= due);
    scene.fails_the_next_windows(1).await;
    for slips in join_all(scene.nodes.iter().map(history)).await {
        let slips: Vec<_> = slips.into_iter().filter(|slip| slip.window >= saved_in).collect();
        assert!(slips.iter().all(|it| it.passed == (it.window == saved_in)), "{slips:?}");
        assert!(slips.iter().all(|it| it.pay == Credits::ZERO), "{slips:?}");
    }
}

#[tokio::test]
async fn pinning_a_pad_with_one_page_costs_no_less_than_filling_it() {
    let scene = Scene::honest(small_profile().window_slots).await;
    let payer = &scene.payer;
    let balance = async || {
        payer.network.ask(&BalanceOf(payer.network.key().public()), PATIENCE).await.unwrap()
    };
    let whole = proof::Layout::new(scene.rig.profile().segment_bytes()).unwrap().pages();
    let mut costs = Vec::new();
    for pages in [1, whole] {
        let sector = scene.open().await;
        let before = balance().await;
        payer.save_batch(&sector, 0, pages).await.unwrap();
        costs.push((before - balance().await).0);
    }
    // A window may end between the two, and the fee for a transaction's bytes is the same.
    assert!(costs[0] > 0 && costs[0] >= costs[1] * 99 / 100, "{costs:?}");
}

/// The control for the next test: with a seal that takes no time, the hints are as good as the pad.
#[tokio::test]
async fn a_node_that_keeps_only_hints_of_its_pad_passes_if_the_seal_is_too_quick() {
    let scene = Scene::with(Kind::PadHintKeeper, LONG_WINDOW_SLOTS).await;
    let sector = scene.open().await;
    let first = scene.now().await.window;
    scene.payer.save_batch(&sector, 0, scene.most_pages()).await.unwrap();
    let sealed = async || scene.payer.network.certify(sector.id, 1).await.is_ok();
    wait_for("the segment to complete by itself, and be sealed", sealed).await;
    scene.rig.wait_for_windows(0).await;
    assert!(scene.rig.verdicts().await.iter().all(|it| it.passed || it.window < first));
    assert!(scene.nodes[0].data_dir.join(cheat::REMADE_PAD_FILE).exists());
}

#[tokio::test]
async fn a_node_that_keeps_only_hints_of_its_pad_fails_a_challenge_of_its_tail() {
    let Profile { seal, slot_ms, deadline_ms, window_slots, .. } = Profile::rig();
    let timing = Profile { seal, slot_ms, deadline_ms, window_slots, ..small_profile() };
    let scene = Scene::on(Profile { max_pads: 2, ..timing }).await;
    scene.turn(1, Kind::PadHintKeeper).await;
    let sector = scene.open().await;
    let saved = scene.payer.save_batch(&sector, 0, scene.most_pages()).await;
    saved.expect("it behaves until the batch is saved");
    let due = scene.due().await;
    assert!(scene.until_faulty().await < due, "it was caught only by being overdue");
    let remade = async || scene.nodes[0].data_dir.join(cheat::REMADE_PAD_FILE).exists();
    wait_for("the pad that came too late", remade).await;
}

#[tokio::test]
async fn another_nodes_pad_is_never_lent_and_masks_nothing_that_is_saved() {
    let scene = Scene::with(Kind::PadSharer, small_profile().window_slots).await;
    assert!(!scene.saves_a_signed_batch(3).await);

    let (true_pads, staked) = (scene.tails(0).await.pads, scene.status(0).await.collateral);
    scene.turn(1, Kind::PadThief).await;
    wait_for("the verifiers to throw out every stolen pad", async || {
        let pads = scene.tails(0).await.pads;
        let mut usable = pads.iter().filter(|pad| pad.state != PadState::Unchecked);
        assert!(usable.all(|pad| true_pads.iter().any(|it| it.root == pad.root)), "{pads:?}");
        pads.is_empty() && scene.status(0).await.collateral < staked
    })
    .await;
    assert_only_these_were_ever_faulted(&scene.rig, &scene.nodes[..1]).await;
}

#[tokio::test]
async fn a_node_that_hands_over_each_seal_just_before_the_call_would_fail_is_faulty() {
    // As for the `Dripper`. Two at a time, it would take three windows over these sectors.
    let scene = Scene::with(Kind::Dawdler, 52).await;
    let sectors = join_all((0..30).map(|_| scene.open())).await;
    // All at once, or a slow machine would make seals no faster than the node hands them over.
    join_all(sectors.iter().map(async |sector| {
        scene.payer.save_batch(sector, 0, 1).await.expect("it masks honestly");
        scene.payer.complete(sector, 0).await;
    }))
    .await;
    // One window to commit, and one for which verifiers wait. Their stalls are not the node's time.
    let (mut limit, slot) = (scene.now().await.tick.after(2 * 52), scene.rig.profile().slot());
    let is_faulty = wait_for("a fault", async || scene.status(0).await.faulty_replicas > 0);
    let is_late = async {
        let mut stalled = Duration::ZERO;
        while scene.now().await.tick <= limit {
            stalled += stalls_during(slot).await;
            while stalled >= slot {
                (limit, stalled) = (limit.after(1), stalled - slot);
            }
        }
    };
    tokio::select! {
        () = is_faulty => {}
        () = is_late => panic!("it stayed masked for two windows, unfaulted"),
    }
    assert_only_these_were_ever_faulted(&scene.rig, &scene.nodes[..1]).await;
}

/// Sleeps for about so long, and says for how much of that the machine did not run us. The verifiers
/// are on the same cores.
async fn stalls_during(time: Duration) -> Duration {
    const NAP: Duration = Duration::from_millis(10);
    let (began, mut stalled) = (Instant::now(), Duration::ZERO);
    while began.elapsed() < time {
        let asleep_at = Instant::now();
        tokio::time::sleep(NAP).await;
        stalled += asleep_at.elapsed().saturating_sub(2 * NAP);
    }
    stalled
}
