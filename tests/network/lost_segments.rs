//! Damage that openings do not show, and that no single holder can heal.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use cheat::{Kind, Payer, turn};
use client::Reader;
use node::store::RECORD_BYTES;
use proof::{DataRoot, Layout, PAGE_BYTES};
use protocol::calls::question::EndOfRepair;
use protocol::calls::report::{Custody, CustodyOf};
use protocol::{Action, Profile, REPLICAS, Receipt, ReplicaId, SeatInfo, SectorId, SegmentSet};
use rig::{BUCKET, PATIENCE, Process, Rig, Setup, small_profile, wait_for};

use crate::audit::{AUDIT, put, report};
use crate::damage::three_nodes;
use crate::disks::wait_until_disks_match_the_ledger;

const SEGMENTS: u32 = 4;

/// A network with one saved sector.
struct Scene {
    rig: Rig,
    payer: Payer,
    sector: SectorId,
    segments: Vec<Bytes>,
    roots: Vec<DataRoot>,
    first_holders: [Process; REPLICAS],
}

impl Scene {
    async fn start(setup: Setup) -> Self {
        let rig = setup.start().await;
        let payer = Payer::new(&rig).await;
        let sector = payer.open().await.unwrap();
        let segments = payer.save_segments(&sector, SEGMENTS).await.unwrap();
        rig.wait_until_tails_are_deleted().await;
        let first_holders = sector.seats.map(|seat| rig.process(&seat.node.key));
        let roots = segments.iter().map(|segment| DataRoot::of(segment)).collect();
        Self { rig, payer, sector: sector.id, segments, roots, first_holders }
    }

    /// Closes the sector, and lets the ledger drop its tail. Then it kills the three holders.
    async fn close_and_kill_the_holders(&self) {
        // It is rejected if the sector is closed already.
        _ = self.payer.network.submit(Action::CloseSector(self.sector)).await;
        self.rig.wait_for_windows(1).await;
        for node in &self.first_holders {
            node.kill().await;
        }
    }

    fn root(&self, segment: usize) -> DataRoot {
        self.roots[segment]
    }

    /// Doing this twice puts the segment right again.
    fn flip_a_data_bit(&self, node: &Process, segment: usize) {
        flip_a_data_bit(&self.rig, node, self.root(segment));
    }

    async fn custody(&self) -> Custody {
        self.payer.network.ask(&CustodyOf(self.sector), PATIENCE).await.unwrap().unwrap()
    }

    /// Waits for three passing replicas, decoded in full, that lack exactly these segments.
    async fn wait_for_three_replicas_without(&self, lost: SegmentSet) {
        let is_ready = |seat: &SeatInfo| seat.passing && seat.placeholders == lost;
        wait_for("three replicas", async || {
            let seats = self.payer.locate(self.sector).await.unwrap().seats;
            seats.iter().all(is_ready) && self.rig.status().await.repairs.unchecked == 0
        })
        .await;
        assert_eq!(self.custody().await.lost_segments, lost.iter().collect::<Vec<_>>());
    }

    async fn wait_until_repaired_whole(&self) {
        wait_for("a repair", async || self.rig.status().await.repairs.done > 0).await;
        self.wait_for_three_replicas_without(SegmentSet::EMPTY).await;
    }

    async fn assert_readable(&self, segments: SegmentSet) {
        let reader = Reader::new(self.payer.network.clone());
        for index in segments.iter() {
            let read = reader.segment(self.sector, index, self.root(index as usize));
            assert!(read.await.unwrap() == self.segments[index as usize]);
        }
    }

    async fn status_warns_of_loss(&self) -> bool {
        self.rig.cli(["status"]).await.ok().contains("data is lost")
    }
}

/// The slot in which a node keeps a segment.
fn slot_of(node: &Process, DataRoot(root): DataRoot) -> usize {
    let table = fs::read(node.data_dir.join("table-1")).unwrap();
    table.windows(root.len()).position(|bytes| bytes == root).unwrap() / RECORD_BYTES
}

fn flip_a_data_bit(rig: &Rig, node: &Process, segment: DataRoot) {
    let slot_bytes = Layout::new(rig.profile().segment_bytes()).unwrap().stored_bytes();
    flip_bit(&node.data_dir.join("shelf-0"), slot_of(node, segment) * slot_bytes + 100);
}

fn flip_bit(path: &Path, offset: usize) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset as u64).unwrap();
}

#[tokio::test]
async fn nodes_report_what_they_cannot_heal_and_are_faulty_until_they_serve_it() {
    let scene = Scene::start(three_nodes()).await;
    let nodes = &scene.first_holders;
    // Paused, so that none heals from one whose turn has yet to come.
    nodes.iter().for_each(Process::pause);
    nodes.iter().for_each(|node| scene.flip_a_data_bit(node, 2));
    nodes.iter().for_each(Process::resume);

    wait_for("a warning", async || scene.status_warns_of_loss().await).await;
    let last = scene.rig.wait_for_windows(2).await;
    let custody = scene.custody().await;
    assert_eq!(custody.lost_segments, [2]);
    assert!(custody.keepers.iter().all(|it| !it.passing && it.unreadable_segments == [2]));
    let verdicts = scene.rig.verdicts().await;
    assert!(verdicts.iter().filter(|it| it.window == last).all(|it| !it.passed), "{verdicts:?}");
    assert!(nodes.iter().any(|node| node.log().contains("reporting damage")));

    scene.flip_a_data_bit(&nodes[0], 2);
    scene.wait_for_three_replicas_without(SegmentSet::EMPTY).await;
    assert!(!scene.status_warns_of_loss().await);
}

#[tokio::test]
async fn a_sector_outlives_its_damaged_survivor_and_is_completed_when_an_old_holder_returns() {
    let scene = Scene::start(Setup::default()).await;
    let [survivor, offline, dead] = &scene.first_holders;
    offline.kill().await;
    dead.kill().await;
    scene.flip_a_data_bit(survivor, 2);

    let lost = SegmentSet::only(2);
    scene.wait_for_three_replicas_without(lost).await;
    assert!(scene.status_warns_of_loss().await);
    survivor.kill().await;
    scene.assert_readable(SegmentSet::first(SEGMENTS) - lost).await;

    offline.restart().await;
    scene.wait_for_three_replicas_without(SegmentSet::EMPTY).await;
    wait_until_disks_match_the_ledger(&scene.rig).await;
    offline.kill().await;
    scene.assert_readable(SegmentSet::first(SEGMENTS)).await;
}

#[tokio::test]
async fn two_holders_that_have_each_lost_a_different_segment_and_its_root_are_combined() {
    let scene = Scene::start(Setup::default()).await;
    for node in &scene.first_holders {
        node.kill().await;
    }
    for (segment, node) in scene.first_holders[..2].iter().enumerate() {
        let record = slot_of(node, scene.root(segment)) * RECORD_BYTES;
        // One flipped bit would be corrected.
        for table in ["table-1", "table-mirror-1"] {
            (0..2).for_each(|byte| flip_bit(&node.data_dir.join(table), record + byte));
        }
        node.restart().await;
    }
    scene.wait_until_repaired_whole().await;
    scene.assert_readable(SegmentSet::first(SEGMENTS)).await;
}

#[tokio::test]
async fn what_two_holders_have_left_is_repaired_although_neither_has_one_of_the_roots() {
    let scene = Scene::start(Setup::default()).await;
    scene.close_and_kill_the_holders().await;
    let survivors = &scene.first_holders[..2];
    // It is as if these segments had been on disks that died.
    for (node, gone) in survivors.iter().zip([[0, 2], [1, 2]]) {
        for record in gone.map(|segment| slot_of(node, scene.root(segment)) * RECORD_BYTES) {
            for table in ["table-1", "table-mirror-1"] {
                let table = File::options().write(true).open(node.data_dir.join(table)).unwrap();
                table.write_all_at(&[0; RECORD_BYTES], record as u64).unwrap();
            }
        }
        node.restart().await;
    }

    let lost = SegmentSet::only(2);
    scene.wait_for_three_replicas_without(lost).await;
    for node in survivors {
        node.kill().await;
    }
    scene.assert_readable(SegmentSet::first(SEGMENTS) - lost).await;
}

/// The backup has two sealed segments, and a third that is only masked. It never had the fourth.
#[tokio::test]
async fn all_that_is_on_a_last_holder_s_old_disk_is_repaired_and_the_rest_is_reported_lost() {
    let rig = Setup::default().start().await;
    let payer = Payer::new(&rig).await;
    let sector = payer.open().await.unwrap();
    let first_holders = sector.seats.clone().map(|seat| rig.process(&seat.node.key));
    let survivor = first_holders[0].clone();
    let layout = Layout::new(rig.profile().segment_bytes()).unwrap();
    let mut segments = payer.save_segments(&sector, 2).await.unwrap();
    let mut roots = Vec::from_iter(segments.iter().map(|segment| DataRoot::of(segment)));
    let (page, placed) = payer.save_batch(&sector, 2, 1).await.unwrap();
    segments.push(layout.compose(&[page]).unwrap().into());
    roots.push(layout.data_root(&[placed.batch]));

    let backup = rig.path("backup");
    survivor.snapshot(&backup).await;
    payer.complete(&sector, 2).await;
    let pages = (rig.profile().segment_bytes() / PAGE_BYTES) as u32;
    payer.save_batch(&sector, 3, pages).await.unwrap();
    rig.wait_until_tails_are_deleted().await;
    let scene = Scene { rig, payer, sector: sector.id, segments, roots, first_holders };
    scene.close_and_kill_the_holders().await;
    fs::remove_dir_all(&survivor.data_dir).unwrap();
    fs::rename(backup, &survivor.data_dir).unwrap();
    survivor.restart().await;

    scene.wait_for_three_replicas_without(SegmentSet::only(3)).await;
    assert!(scene.status_warns_of_loss().await);
    survivor.kill().await;
    scene.assert_readable(SegmentSet::first(3)).await;
}

#[tokio::test]
async fn a_last_holder_that_serves_only_verifiers_cannot_stop_a_repair() {
    let scene = Scene::start(Setup::default()).await;
    turn(&scene.first_holders[..1], Kind::Snob).await;
    for node in &scene.first_holders[1..] {
        node.kill().await;
    }
    scene.wait_until_repaired_whole().await;
    scene.first_holders[0].kill().await;
    scene.assert_readable(SegmentSet::first(SEGMENTS)).await;
}

#[tokio::test]
async fn a_sector_is_rebuilt_from_a_repair_that_was_refused_before_its_last_holder_died() {
    let profile = Profile { trash_windows: 1000, ..small_profile() };
    let scene = Scene::start(Setup { profile, nodes: 3, ..Setup::default() }).await;
    let (rig, network) = (&scene.rig, &scene.payer.network);
    let kill = async |node: &Process| {
        node.kill().await;
        wait_for("a node to be missed", async || !rig.node_status(node).await.present).await;
    };
    // It copies everything, and each of its repairs is refused for want of the sample.
    let repairer = rig.register_node("elsewhere").await;
    turn(std::slice::from_ref(&repairer), Kind::SampleHider).await;
    wait_for("the repairer", async || rig.node_status(&repairer).await.present).await;
    let [last_holder, others @ ..] = &scene.first_holders;
    for node in others {
        kill(node).await;
    }
    let first_attempt = ReplicaId { sector: scene.sector, number: REPLICAS as u32 };
    let has_ended = async || network.ask(&EndOfRepair(first_attempt), PATIENCE).await.is_ok();
    wait_for("a repair to be refused", has_ended).await;
    kill(&repairer).await;
    wait_for("its other repairs to end", async || rig.status().await.repairs.running == 0).await;

    last_holder.kill().await;
    repairer.restart().await;
    wait_for("the loss to be seen", async || !rig.node_status(last_holder).await.present).await;
    wait_for("its copy to be listed", async || {
        let retired = scene.payer.locate(scene.sector).await.unwrap().retired;
        retired.iter().any(|it| it.node.key == repairer.id && it.placeholders.is_empty())
    })
    .await;
    scene.assert_readable(SegmentSet::first(SEGMENTS)).await;
    for region in ["north", "south"] {
        rig.add_node(region).await;
    }
    scene.wait_for_three_replicas_without(SegmentSet::EMPTY).await;
    repairer.kill().await;
    scene.assert_readable(SegmentSet::first(SEGMENTS)).await;
}

/// A replaced node comes back with one free slot, and is the only place for a replica.
async fn is_resealed_in_place(dead_holders: usize) {
    let profile = Profile { redeem_windows: 1000, ..small_profile() };
    let scene = Scene::start(Setup { profile, nodes: 3, ..Setup::default() }).await;
    let (rig, [node, others @ ..]) = (&scene.rig, &scene.first_holders);
    let slot_bytes = Layout::new(rig.profile().segment_bytes()).unwrap().stored_bytes() as u64;
    // One pad, which takes three slots.
    node.reconfigure(|config: &mut node::Config| {
        (config.pads, config.capacity_bytes) = (Some(1), u64::from(SEGMENTS + 4) * slot_bytes);
    })
    .await;
    wait_for("its smaller offer", async || {
        rig.node_status(node).await.capacity_segments == u64::from(SEGMENTS + 1)
    })
    .await;
    node.kill().await;
    let successor = rig.add_node("elsewhere").await;
    scene.wait_until_repaired_whole().await;
    for holder in &others[..dead_holders] {
        holder.kill().await;
    }
    node.restart().await;
    wait_for("its new replica", async || {
        let seats = scene.payer.locate(scene.sector).await.unwrap().seats;
        seats.iter().any(|it| it.node.key == node.id && it.passing)
            && rig.status().await.repairs.unchecked == 0
    })
    .await;
    for holder in others[dead_holders..].iter().chain([&successor]) {
        holder.kill().await;
    }
    scene.assert_readable(SegmentSet::first(SEGMENTS)).await;
}

#[tokio::test]
async fn a_full_node_reseals_its_replaced_copy_in_place_as_the_second_replica() {
    is_resealed_in_place(2).await;
}

#[tokio::test]
async fn a_full_node_offers_a_copy_that_the_ledger_has_dropped_and_reseals_it_as_the_third() {
    is_resealed_in_place(1).await;
}

#[tokio::test]
async fn audit_names_only_the_lost_file_and_put_saves_it_again() {
    let rig = Setup::default().start().await;
    put(&rig, "hit").await;
    let hit = rig.s3().receipt(BUCKET, "hit").await.unwrap();
    let first_piece = |receipt: &Receipt| {
        let piece = receipt.claim.placed_pieces().next().unwrap();
        (piece.proof.place.sector, piece.proof.place.index)
    };
    let (sector, index) = first_piece(&hit);
    rig.wait_until_sealed().await;
    wait_for("a neighbour in the same sector", async || {
        put(&rig, "neighbour").await;
        first_piece(&rig.s3().receipt(BUCKET, "neighbour").await.unwrap()).0 == sector
    })
    .await;
    rig.wait_until_tails_are_deleted().await;
    let reader = Reader::new(rig.network());
    let info = reader.locate(sector).await.unwrap();
    let roots = reader.roots(sector, info.segments, &info.data_root).await.unwrap();
    let segment = roots[index as usize];
    let holders = rig.holders(&hit);
    holders.iter().for_each(Process::pause);
    holders.iter().for_each(|node| flip_a_data_bit(&rig, node, segment));
    holders.iter().for_each(Process::resume);

    wait_for("the sector to be repaired around the loss", async || {
        let has_failed = !rig.cli(AUDIT).await.succeeded;
        let files = &report(&rig)["files"];
        assert_ne!(files[1]["condition"], "lost");
        has_failed && files[0]["condition"] == "lost" && files[1]["problem"].is_null()
    })
    .await;
    let until = format!("--until={}", hit.ends().after(1));
    rig.cli(["treasury", "issue", &rig.network().key().public().to_string(), "1000000"]).await.ok();
    rig.cli(["renew", "s3://lab/", &until]).await.fails_with("no copy of it is being proved");
    assert!(rig.cli(["put", "hit", "s3://lab/"]).await.ok().starts_with("saved"));
    wait_for("a clean audit", async || rig.cli(AUDIT).await.succeeded).await;
    assert!(rig.read("hit").await.unwrap() == fs::read(rig.path("hit")).unwrap());
}
