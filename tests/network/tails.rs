//! Honest nodes that hold receipted bytes only in masked form, while things go wrong around them.

use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use bytes::Bytes;
use cheat::Payer;
use client::Network;
use futures::future::join_all;
use proof::CHUNK_BYTES;
use protocol::calls::faults::{Faults, FaultsOf};
use protocol::calls::node::Read;
use protocol::calls::question::{Locate, Now};
use protocol::calls::tails::TailsOf;
use protocol::{Credits, PadState, PlacedBatch, Profile, Receipt, SectorId};
use rig::{
    BUCKET, PATIENCE, Process, Rig, Setup, random_bytes, small_profile, wait_for, wait_for_some,
};

use crate::backups::{back_up, hurry_checkpoints, restore_all};

/// No segment is completed by its timeout during a test, so a small file stays masked.
const LONG_WINDOW_SLOTS: u32 = 2400;

struct File {
    bytes: Bytes,
    receipt: Receipt,
}

async fn start(nodes: u16, window_slots: u32) -> Rig {
    let profile = Profile { window_slots, ..small_profile() };
    Setup { profile, nodes, ..Setup::default() }.start().await
}

async fn save(rig: &Rig, key: &str, size_bytes: usize) -> File {
    let bytes = random_bytes(size_bytes);
    File { receipt: rig.save(key, &bytes).await, bytes }
}

/// Uploads a file unless the network refuses it.
async fn try_save(rig: &Rig, key: &str, size_bytes: usize) -> Option<File> {
    let bytes = random_bytes(size_bytes);
    rig.s3().put(BUCKET, key, bytes.clone()).await.ok()?;
    Some(File { receipt: rig.s3().receipt(BUCKET, key).await.unwrap(), bytes })
}

impl File {
    fn sector(&self) -> SectorId {
        self.receipt.claim.record.place.sector
    }

    async fn assert_readable(&self, rig: &Rig) {
        assert!(rig.read_by_receipt(&self.receipt).await.unwrap() == self.bytes);
    }

    /// How many seated replicas serve every batch of the file. A wrong byte from any is fatal.
    async fn copies(&self, network: &Network) -> usize {
        let claim = &self.receipt.claim;
        let pieces = claim.placed_pieces().map(|it| (&it.proof.place, it.batch));
        let mut fewest = usize::MAX;
        for (place, hash) in pieces.chain([(&claim.record.place, claim.record.batch)]) {
            let sector = network.ask(&Locate(place.sector), PATIENCE).await.unwrap().unwrap();
            let batch = place.batch(hash, network.genesis().profile.segment_bytes());
            let chunks = 0..(batch.size_bytes() / CHUNK_BYTES) as u32;
            let mut serving = 0;
            for seat in &sector.seats {
                let read = Read {
                    replica: seat.replica,
                    segment: place.index,
                    batch: Some(batch),
                    chunks: chunks.clone(),
                    grant: None,
                };
                if let Ok(Ok(got)) = network.client().call(&seat.node, &read, PATIENCE).await {
                    assert_eq!(proof::DataRoot::of(&got.bytes), hash);
                    serving += 1;
                }
            }
            fewest = fewest.min(serving);
        }
        fewest
    }
}

/// The network under the gateway's key, which owns every sector.
pub(crate) fn owner(rig: &Rig) -> Network {
    let config: gateway::Config = rig.gateways()[0].config();
    let key = daemon::load_key(&config.key_file).unwrap();
    Network::open(&rig.path("devnet/network.json"), &key).unwrap()
}

async fn wait_until_sealed_three_times(rig: &Rig, files: &[File]) {
    wait_for("three sealed copies of every file", async || {
        let status = rig.status().await;
        if status.masked_bytes > 0 || status.under_replicated > 0 {
            return false;
        }
        let network = owner(rig);
        for file in files {
            if file.copies(&network).await < 3 {
                return false;
            }
        }
        true
    })
    .await;
}

async fn faults(rig: &Rig, node: &Process) -> Vec<Faults> {
    let faults = rig.network().ask(&FaultsOf(node.id), PATIENCE).await.unwrap();
    faults.into_iter().map(|(_, faults)| faults).collect()
}

async fn assert_nobody_faulted_but(rig: &Rig, excused: &[&Process]) {
    rig.wait_for_windows(1).await;
    for node in rig.nodes().iter().filter(|node| !excused.contains(node)) {
        assert_eq!(faults(rig, node).await, []);
    }
}

/// The files in one of a node's folders that have something in them.
fn files_in(node: &Process, folder: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(node.data_dir.join(folder)).into_iter().flatten().flatten();
    paths.map(|it| it.path()).filter(|it| it.metadata().is_ok_and(|it| it.len() > 0)).collect()
}

/// Flips a bit in every page of these files, but not in their headers.
fn rot(files: Vec<PathBuf>) {
    assert!(!files.is_empty());
    for path in files {
        let mut bytes = fs::read(&path).unwrap();
        bytes.rchunks_exact_mut(proof::PAGE_BYTES).for_each(|page| page[100] ^= 1);
        fs::write(path, bytes).unwrap();
    }
}

#[tokio::test]
async fn a_peer_dies_while_all_is_tail_and_the_file_is_repaired_from_the_other_two() {
    let rig = start(4, 20).await;
    let file = save(&rig, "file", 9000).await;
    let dead = &rig.holders(&file.receipt)[0];
    dead.kill().await;
    assert!(!dead.data_dir.join("shelf-0").exists(), "it had sealed something already");
    wait_until_sealed_three_times(&rig, std::slice::from_ref(&file)).await;
    file.assert_readable(&rig).await;
    assert_nobody_faulted_but(&rig, &[dead]).await;

    // The tail that it still holds is in its term, and goes only because three others have it.
    assert!(!files_in(dead, "tails-1").is_empty());
    dead.restart().await;
    wait_for("the replaced tail to go", async || files_in(dead, "tails-1").is_empty()).await;
}

#[tokio::test]
async fn a_peer_gives_notice_while_all_is_tail_and_nobody_is_faulted() {
    let rig = start(4, 12).await;
    let file = save(&rig, "file", 9000).await;
    let leaving = &rig.holders(&file.receipt)[0];
    rig.cli(["node", "leave", &leaving.id.to_string(), "--key", &leaving.file("operator.key")])
        .await
        .ok();
    wait_for("it to leave", async || {
        rig.status().await.nodes.iter().all(|node| node.id != leaving.id || node.replicas == 0)
    })
    .await;
    wait_until_sealed_three_times(&rig, &[file]).await;
    assert_nobody_faulted_but(&rig, &[]).await;
}

#[tokio::test]
async fn a_sector_that_closes_while_all_is_tail_is_sealed_and_its_masked_pages_go() {
    let rig = start(3, LONG_WINDOW_SLOTS).await;
    let file = save(&rig, "file", 9000).await;
    let node = &rig.nodes()[0];
    let status = rig.cli(["node", "status", "--config", &node.file("config.toml")]).await.ok();
    assert!(status.contains(" lent") && status.contains(" masked: "), "{status}");

    let owner = owner(&rig);
    owner.submit(protocol::Action::CloseSector(file.sector())).await.unwrap();
    let held = files_in(node, "tails-1").len();
    wait_for("masked pages to go", async || files_in(node, "tails-1").len() < held).await;
    wait_for("the sector to be sealed", async || {
        let sector = owner.ask(&Locate(file.sector()), PATIENCE).await.unwrap().unwrap();
        sector.seats.iter().all(|seat| seat.unsealed == 0)
    })
    .await;
    assert_eq!(file.copies(&owner).await, 3);
    for node in rig.nodes() {
        assert_eq!(faults(&rig, &node).await, []);
    }
}

#[tokio::test]
async fn a_node_that_is_killed_again_and_again_under_load_loses_nothing_and_is_never_overdue() {
    let rig = start(3, 40).await;
    let mut files = vec![save(&rig, "first", 9000).await];
    let node = &rig.nodes()[0];
    for round in 0..12 {
        let keys = Vec::from_iter((0..4).map(|number| format!("{round}-{number}")));
        let sizes = [100, 9000, 70_000, 200_000];
        let uploads = keys.iter().zip(sizes).map(|(key, size)| try_save(&rig, key, size));
        let crash = async {
            // Each round cuts the uploads, seals and commits off at a later point.
            tokio::time::sleep(rig.profile().slot() * round * round / 100).await;
            node.kill().await;
            node.restart().await;
        };
        files.extend(tokio::join!(join_all(uploads), crash).0.into_iter().flatten());
    }
    assert!(files.len() > 12, "only {} uploads were saved", files.len());
    wait_until_sealed_three_times(&rig, &files).await;
    assert_nobody_faulted_but(&rig, &[node]).await;
    for found in faults(&rig, node).await {
        assert_eq!((found.overdue, found.unopened, found.lost), (0, 0, 0), "{found:?}");
    }
}

#[tokio::test]
async fn a_disk_that_goes_back_to_before_a_receipt_or_a_seal_is_refilled() {
    let rig = start(3, 20).await;
    let node = &rig.nodes()[0];
    let snapshot = async |name: &str| node.snapshot(&rig.path(name)).await;
    let roll_back = async |name: &str| {
        node.kill().await;
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(rig.path(name), &node.data_dir).unwrap();
        node.restart().await;
    };
    let mut files = vec![save(&rig, "first", 9000).await];
    snapshot("before the receipt").await;
    files.push(save(&rig, "second", 9000).await);
    snapshot("before the seal").await;

    for name in ["before the receipt", "before the seal"] {
        roll_back(name).await;
        wait_until_sealed_three_times(&rig, &files).await;
        wait_for("masked pages to go", async || files_in(node, "tails-1").is_empty()).await;
    }
    assert_nobody_faulted_but(&rig, &[node]).await;
}

#[tokio::test]
async fn rotten_pads_are_sealed_again_and_nothing_is_masked_with_them_meanwhile() {
    let rig = start(3, 40).await;
    let files = vec![save(&rig, "sealed before", 9000).await];
    wait_until_sealed_three_times(&rig, &files).await;
    // Stopped, so that it has no pad lent while they rot.
    let gateway = &rig.gateways()[0];
    gateway.stop().await;
    let tails = TailsOf { node: rig.nodes()[0].id, known: None };
    let has_no_tail =
        async || rig.network().ask(&tails, PATIENCE).await.unwrap().segments.is_empty();
    wait_for("every pad to be free", has_no_tail).await;
    outlast_rotten_pads(&rig, files, gateway.restart()).await;
    assert_nobody_faulted_but(&rig, &[]).await;
}

/// An opening shows part of the pad, so a slot may draw this one before it is mended.
#[tokio::test]
async fn a_rotten_pad_that_masks_a_batch_is_sealed_again_and_faults_nobody() {
    let rig = start(3, 40).await;
    outlast_rotten_pads(&rig, vec![save(&rig, "masked before", 9000).await], async {}).await;
    assert_nobody_faulted_but(&rig, &[]).await;
}

/// Rots all of the first node's pads, awaits `then`, and saves one more file.
async fn outlast_rotten_pads(rig: &Rig, mut files: Vec<File>, then: impl Future) {
    let node = &rig.nodes()[0];
    let mut pads = files_in(node, "pads-1");
    // A pad that is still being written has a temporary name, which will not last.
    pads.retain(|path| !path.file_name().unwrap().to_string_lossy().starts_with('.'));
    let read_all = || Vec::from_iter(pads.iter().map(|pad| fs::read(pad).ok()));
    let sound = read_all();
    rot(pads.clone());
    then.await;
    assert!(files[0].copies(&owner(rig)).await >= 2);
    files.push(wait_for_some("an upload", async || try_save(rig, "after", 200_000).await).await);
    wait_for("the pads to be mended", async || read_all() == sound).await;
    wait_until_sealed_three_times(rig, &files).await;
}

#[tokio::test]
async fn a_rotten_tail_is_reported_and_healed_from_peers() {
    let rig = start(3, LONG_WINDOW_SLOTS).await;
    let file = save(&rig, "file", 9000).await;
    let node = &rig.nodes()[0];
    rot(files_in(node, "tails-1"));
    wait_for("the damage to be reported", async || node.log().contains("damaged masked")).await;
    wait_for("three copies", async || file.copies(&owner(&rig)).await == 3).await;
}

#[tokio::test]
async fn a_tail_that_is_damaged_on_all_its_holders_floods_no_log_and_is_sealed_once_one_recovers() {
    let rig = start(3, 12).await;
    let file = save(&rig, "file", 9000).await;
    let nodes = rig.nodes();
    // Paused, so that none heals from one whose turn has yet to come.
    nodes.iter().for_each(Process::pause);
    let rotten = Vec::from_iter(nodes.iter().map(|node| files_in(node, "tails-1")));
    rotten.iter().cloned().for_each(rot);
    nodes.iter().for_each(Process::resume);
    wait_for("a report", async || nodes.iter().all(|it| it.log().contains("damaged masked"))).await;

    rig.wait_for_windows(1).await;
    let logged = Vec::from_iter(nodes.iter().map(|node| node.log().len()));
    rig.wait_for_windows(3).await;
    for (node, from) in nodes.iter().zip(logged) {
        let since = node.log().split_off(from);
        assert!(since.lines().count() <= 16, "over four lines a window:\n{since}");
    }

    rot(rotten[0].clone());
    wait_until_sealed_three_times(&rig, &[file]).await;
}

#[tokio::test]
async fn a_term_that_ends_while_all_is_tail_frees_the_pads_the_disks_and_the_escrow() {
    let profile =
        Profile { open_windows: 2, term_windows: 2, redeem_windows: 2, ..small_profile() };
    let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
    rig.gateways()[0].stop().await;
    let (payer, nodes) = (Payer::new(&rig).await, rig.nodes());
    // No seal can be kept, so the nodes have only masked pages for as long as the sector lasts.
    let shelves = Vec::from_iter(nodes.iter().map(|node| node.data_dir.join("shelf-0")));
    shelves.iter().for_each(|shelf| fs::create_dir(shelf).unwrap());
    let sector = payer.open().await.unwrap();
    let (bytes, PlacedBatch { segment, batch }) = payer.save_batch(&sector, 0, 3).await.unwrap();

    let now = async || payer.network.ask(&Now, PATIENCE).await.unwrap();
    wait_for("the last window of the term", async || now().await.window >= sector.ends).await;
    for seat in payer.locate(sector.id).await.expect("a sector in its term").seats {
        assert_eq!(seat.unsealed, 1);
        let chunks = 0..(bytes.len() / CHUNK_BYTES) as u32;
        let read = Read { replica: seat.replica, segment, batch: Some(batch), chunks, grant: None };
        let got = payer.network.client().call(&seat.node, &read, PATIENCE).await.unwrap();
        assert!(got.unwrap().bytes == bytes);
    }

    wait_for("the sectors to end", async || rig.status().await.sectors == 0).await;
    let status = rig.status().await;
    assert_eq!((status.escrow, status.masked_bytes, status.sealed_bytes), (Credits::ZERO, 0, 0));
    assert!(status.nodes.iter().all(|node| node.replicas == 0), "{:?}", status.nodes);
    for node in &nodes {
        wait_for("the masked pages to go", async || files_in(node, "tails-1").is_empty()).await;
        let question = TailsOf { node: node.id, known: None };
        let tails = payer.network.ask(&question, PATIENCE).await.unwrap();
        assert!(tails.segments.is_empty(), "{tails:?}");
        assert!(tails.pads.iter().all(|pad| pad.state != PadState::Lent), "{tails:?}");
        assert!(faults(&rig, node).await.iter().any(|found| found.overdue > 0));
    }
}

#[tokio::test]
async fn a_running_node_whose_tail_and_pads_are_deleted_is_faulty_within_a_window_and_recovers() {
    let rig = start(3, 20).await;
    let file = save(&rig, "file", 9000).await;
    let node = &rig.nodes()[0];
    let network = rig.network();
    let deleted = network.ask(&Now, PATIENCE).await.unwrap().tick;
    node.empty_data_dir();
    wait_for("a fault", async || !faults(&rig, node).await.is_empty()).await;
    let slots = network.ask(&Now, PATIENCE).await.unwrap().tick.0 - deleted.0;
    assert!(slots <= u64::from(rig.profile().window_slots), "{slots} slots");
    wait_until_sealed_three_times(&rig, &[file]).await;
    assert_nobody_faulted_but(&rig, &[node]).await;
}

#[tokio::test]
async fn a_segment_that_grew_and_was_sealed_after_a_backup_survives_the_restore_whole() {
    let rig = start(3, LONG_WINDOW_SLOTS).await;
    let verifiers = rig.verifiers();
    hurry_checkpoints(&rig, |_| ()).await;
    let before = save(&rig, "before", 100).await;
    back_up(&rig).await;
    let after = wait_for_some("a file in the same segment", async || {
        let file = save(&rig, "after", 100).await;
        (file.sector() == before.sector()).then_some(file)
    })
    .await;
    assert_eq!(after.receipt.claim.record.place.index, before.receipt.claim.record.place.index);
    rig.s3().sealed_receipt(BUCKET, "after").await.unwrap();

    join_all(verifiers.iter().map(Process::kill)).await;
    restore_all(&rig).await;
    let files = [before, after];
    wait_until_sealed_three_times(&rig, &files).await;
    for node in rig.nodes() {
        let found = faults(&rig, &node).await;
        assert!(
            found.iter().all(|it| (it.overdue, it.unserved, it.lost) == (0, 0, 0)),
            "{found:?}"
        );
    }
    files[1].assert_readable(&rig).await;
}

#[tokio::test]
async fn a_node_whose_pads_and_both_peers_are_gone_serves_its_tail_even_with_no_ledger() {
    let rig = start(3, LONG_WINDOW_SLOTS).await;
    let file = save(&rig, "file", 9000).await;
    let nodes = rig.nodes();
    join_all(nodes.iter().chain(&rig.verifiers()).map(Process::kill)).await;
    fs::remove_dir_all(nodes[0].data_dir.join("pads-1")).unwrap();
    nodes[0].restart().await;
    let read = async || rig.read_by_receipt(&file.receipt).await.ok();
    assert!(wait_for_some("the file", read).await == file.bytes);
}

#[tokio::test]
async fn nodes_that_are_offered_twice_what_they_can_seal_refuse_the_excess_and_are_not_faulted() {
    // A seal takes about a second, and each node has one thread for it.
    let seal = seal::Params::new(64 << 10, 128).unwrap();
    let profile = Profile { seal, window_slots: 40, max_pads: 256, ..small_profile() };
    let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let nodes = rig.nodes();
    let one_thread = |config: &mut node::Config| {
        config.seal_cores = 1.0.try_into().ok();
        config.pads = None;
    };
    join_all(nodes.iter().map(|node| node.reconfigure(one_thread))).await;
    let first = wait_for_some("an upload", async || try_save(&rig, "first", 100).await).await;
    let mut files = vec![first];
    let calm_from = rig.wait_for_windows(0).await.after(1);

    let itself = net::Client::new(&daemon::load_key(&nodes[0].dir.join("identity.key")).unwrap());
    let peer = rig.node_status(&nodes[0]).await.peer();

    // A ration is at least three quarters of what a node seals in a quarter of a window.
    let ration = nodes[0].metric("node_pad_ration").await;
    let per_window = 2.0 * 4.0 * ration / 0.75;
    let per_slot = (per_window / f64::from(rig.profile().window_slots)).ceil() as u32;
    let began = Instant::now();
    let upload = async |number: u32| {
        let due = began + rig.profile().slot() * number / per_slot;
        tokio::time::sleep_until(due.into()).await;
        try_save(&rig, &number.to_string(), rig.profile().segment_bytes() * 7 / 8).await
    };
    let uploads = join_all((0..2 * rig.profile().window_slots * per_slot).map(upload));
    let (mut most_owed, mut most_rationed, mut has_run_out) = (0, ration as u32, false);
    let watch = async {
        loop {
            let tails = itself.call(&peer, &node::GetVitals, PATIENCE).await.unwrap().tails;
            most_rationed = most_rationed.max(tails.pad_ration);
            // A seal that awaits its check keeps its pad lent, but does not count against the ration.
            most_owed = most_owed.max(tails.filling_segments + tails.complete_segments);
            has_run_out |= tails.free_pads == 0;
            tokio::time::sleep(rig.profile().slot() / 4).await;
        }
    };
    let outcomes = tokio::select! {
        outcomes = uploads => outcomes,
        never = watch => never,
    };
    assert!(outcomes.iter().any(Option::is_none), "nothing was refused");
    assert!(has_run_out, "it always had a pad to lend");
    assert!(most_owed <= most_rationed, "{most_owed} owed of {most_rationed}");
    files.extend(outcomes.into_iter().flatten());
    wait_until_sealed_three_times(&rig, &files).await;
    rig.wait_for_windows(0).await;
    let verdicts = rig.verdicts().await;
    assert!(verdicts.iter().all(|it| it.passed || it.window < calm_from), "{verdicts:?}");
}
