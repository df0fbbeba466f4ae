//! Damage that openings do not show, and that no single holder can heal.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use cheat::{Kind, Payer, turn};
use client::Reader;
use node::store::RECORD_BYTES;
use proof::{DataRoot, Layout};
use protocol::calls::report::{Custody, CustodyOf};
use protocol::{REPLICAS, Receipt, SeatInfo, SectorId, SegmentSet};
use rig::{BUCKET, PATIENCE, Process, Rig, Setup, wait_for};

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
        Self { rig, payer, sector: sector.id, segments, first_holders }
    }

    fn root(&self, segment: usize) -> DataRoot {
        DataRoot::of(&self.segments[segment])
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
    rig.cli(["renew", "s3://lab/", &until]).await.fails_with("no copy of 1 file is being proved");
    assert!(rig.cli(["put", "hit", "s3://lab/"]).await.ok().starts_with("saved"));
    wait_for("a clean audit", async || rig.cli(AUDIT).await.succeeded).await;
    assert!(rig.read("hit").await.unwrap() == fs::read(rig.path("hit")).unwrap());
}
