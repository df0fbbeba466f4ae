//! Disks that flip a bit, go back in time, fill up or vanish, on nodes that have several.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use node::DiskConfig;
use protocol::Receipt;
use rig::{BUCKET, Process, Ran, Rig, Setup, allocated_bytes, random_bytes, wait_for};
use tempfile::TempDir;

use crate::endings::close_sectors;
use crate::restores::batch_files;

const AMPLE_BYTES: u64 = 1 << 30;

/// Waits until each node that runs has on its disks as much as the ledger says, and no more.
pub(crate) async fn wait_until_disks_match_the_ledger(rig: &Rig) {
    for node in rig.nodes().iter().filter(|node| node.pid().is_some()) {
        wait_for("a disk to match the ledger", async || {
            let owed = rig.node_status(node).await.segments;
            node.metric(r#"node_segments{state="used"}"#).await == owed as f64
        })
        .await;
    }
}

/// Every sector is on the same three nodes, so that only healing can mend one.
pub(crate) async fn three_nodes() -> (Rig, Process) {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    let node = rig.nodes().swap_remove(0);
    (rig, node)
}

/// Gives a node further disks, and leaves `first_bytes` of room on its first.
pub(crate) async fn add_disks<const N: usize>(
    rig: &Rig,
    node: &Process,
    first_bytes: u64,
) -> [PathBuf; N] {
    let paths = std::array::from_fn(|number| node.dir.join(format!("disk-{number}")));
    paths.iter().for_each(|path| fs::create_dir(path).unwrap());
    let disk = |path| DiskConfig { path, capacity_bytes: AMPLE_BYTES };
    let before = rig.node_status(node).await.capacity_segments;
    node.reconfigure(|config: &mut node::Config| {
        config.capacity_bytes = first_bytes;
        config.extra_disks = paths.clone().map(disk).into();
    })
    .await;
    wait_for("a new offer", async || {
        let status = rig.node_status(node).await;
        status.capacity_segments != before && status.present
    })
    .await;
    paths
}

async fn assert_it_alone_can_serve(rig: &Rig, node: &Process, receipt: &Receipt, bytes: &Bytes) {
    wait_until_disks_match_the_ledger(rig).await;
    for other in rig.nodes().iter().filter(|other| *other != node) {
        other.kill().await;
    }
    assert!(rig.read_by_receipt(receipt).await.unwrap() == bytes);
}

#[tokio::test]
async fn one_flipped_bit_is_found_and_mended_with_nobody_reading() {
    let (rig, node) = three_nodes().await;
    rig.save("file", &random_bytes(200_000)).await;
    rig.wait_until_tails_are_deleted().await;
    rig.gateways()[0].kill().await;
    let shelf = node.data_dir.join("shelf-0");
    let sound = fs::read(&shelf).unwrap();
    // The first byte, and the last that is not padding.
    let noise = sound.chunks(32).rposition(|label| !label.contains(&0)).unwrap() * 32;
    for at in [0, noise] {
        let file = File::options().write(true).open(&shelf).unwrap();
        file.write_all_at(&[sound[at] ^ 1], at as u64).unwrap();
        wait_for("the bit to be mended", async || fs::read(&shelf).unwrap() == sound).await;
    }
}

#[tokio::test]
async fn a_node_that_comes_back_with_an_old_disk_refills_it() {
    let (rig, node) = three_nodes().await;
    rig.save("old", &random_bytes(200_000)).await;
    let backup = rig.path("backup");
    node.snapshot(&backup).await;
    let bytes = random_bytes(1_000_000);
    let receipt = rig.save("new", &bytes).await;

    node.kill().await;
    fs::remove_dir_all(&node.data_dir).unwrap();
    fs::rename(backup, &node.data_dir).unwrap();
    node.restart().await;
    wait_for("healing", async || node.log().contains("healed")).await;
    assert_it_alone_can_serve(&rig, &node, &receipt, &bytes).await;
}

#[tokio::test]
async fn a_node_does_not_start_on_a_bare_mount_point_but_refills_a_new_disk() {
    let (rig, node) = three_nodes().await;
    let bytes = random_bytes(200_000);
    let receipt = rig.save("file", &bytes).await;
    let mount_point = rig.path("disk0");
    fs::create_dir(&mount_point).unwrap();
    node.stop().await;
    let mut config: node::Config = node.config();
    config.data_dir = mount_point.join("lanternvault");
    node.write_config(&config);

    let mut start = tokio::process::Command::new(rig::binary());
    start.args(["node", "run", "--config", &node.file("config.toml")]);
    Ran::of(&mut start).await.fails_with("no disk is mounted at");
    assert_eq!(fs::read_dir(&mount_point).unwrap().count(), 0);

    // A file system of its own, on which the node's folder does not exist yet.
    let new_disk = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::remove_dir(&new_disk).unwrap();
    config.data_dir = new_disk.path().into();
    node.write_config(&config);
    node.restart().await;
    wait_for("healing", async || node.log().contains("healed")).await;
    assert_it_alone_can_serve(&rig, &node, &receipt, &bytes).await;
    node.kill().await;
}

#[tokio::test]
async fn what_was_on_a_vanished_disk_is_made_again_on_the_others() {
    let (rig, node) = three_nodes().await;
    let [vanishing, staying] = add_disks(&rig, &node, 0).await;
    let bytes = random_bytes(3_000_000);
    let receipt = rig.save("file", &bytes).await;
    assert!([&vanishing, &staying].iter().all(|disk| disk.join("shelf-0").exists()));

    let before = allocated_bytes(&staying);
    node.while_frozen(|| fs::remove_dir_all(vanishing)).await.unwrap();
    wait_for("the disk to be missed", async || node.metric("node_absent_disks").await == 1.0).await;
    assert_it_alone_can_serve(&rig, &node, &receipt, &bytes).await;
    assert!(allocated_bytes(&staying) > before);
}

#[tokio::test]
async fn a_disk_that_turns_out_to_be_full_is_passed_over_for_another() {
    let (rig, node) = three_nodes().await;
    // It claims more room than the first, and every write to it fails for want of space.
    let [full] = add_disks(&rig, &node, AMPLE_BYTES / 2).await;
    symlink("/dev/full", full.join("shelf-0")).unwrap();
    let bytes = random_bytes(1_000_000);
    let receipt = rig.save("file", &bytes).await;
    assert!(node.log().contains("No space left"));
    assert_it_alone_can_serve(&rig, &node, &receipt, &bytes).await;
}

#[tokio::test]
async fn a_node_that_is_full_is_given_no_more_and_keeps_proving() {
    let rig = Setup { nodes: 4, regions: 4, ..Setup::default() }.start().await;
    let node = &rig.nodes()[0];
    let [] = add_disks(&rig, node, 2_000_000).await;
    let bytes = random_bytes(8_000_000);
    rig.save("file", &bytes).await;

    rig.wait_for_windows(1).await;
    let status = rig.node_status(node).await;
    assert!((1..=status.capacity_segments).contains(&status.segments), "{status:?}");
    assert!(rig.verdicts().await.iter().all(|verdict| verdict.passed));
    assert!(rig.read("file").await.unwrap() == bytes);
}

/// With three nodes, uploads are refused until one that was out of action offers pads again.
pub(crate) async fn save_patiently(rig: &Rig, key: &str, bytes: &Bytes) -> Receipt {
    let s3 = rig.s3();
    let is_saved = async || {
        s3.ensure_bucket(BUCKET).await.is_ok() && s3.put(BUCKET, key, bytes.clone()).await.is_ok()
    };
    wait_for("a save", is_saved).await;
    s3.receipt(BUCKET, key).await.unwrap()
}

/// Restarts a node with this C code preloaded, and these variables set.
pub(crate) async fn preload(
    rig: &Rig,
    node: &mut Process,
    code: &str,
    variables: [(&str, &Path); 2],
) {
    let [source, library] = ["preload.c", "preload.so"].map(|it| rig.path(it));
    fs::write(&source, code).unwrap();
    let mut compile = rig.command("cc");
    Ran::of(compile.args(["-shared", "-fPIC", "-o"]).args([&library, &source])).await.ok();
    let libraries = rig::preload_list(&library);
    let settings = variables.into_iter().chain([("LD_PRELOAD", &*libraries)]);
    let settings = settings.map(|(name, path)| format!("{name}={}", path.display()));
    node.argv.splice(..0, ["env".into()].into_iter().chain(settings));
    node.kill().await;
    node.restart().await;
}

/// Restarts a node so that its `data_dir` is read-only while the file that this returns exists.
async fn with_read_only_switch(rig: &Rig, node: &mut Process) -> PathBuf {
    let (folder, flag) = (node.data_dir.clone(), rig.path("flag"));
    let variables = [("READ_ONLY_FOLDER", &*folder), ("READ_ONLY_FLAG", &flag)];
    preload(rig, node, include_str!("read_only.c"), variables).await;
    flag
}

#[tokio::test]
async fn a_node_whose_disk_turns_read_only_offers_nothing_keeps_proving_and_recovers() {
    let (rig, node) = three_nodes().await;
    let flag = with_read_only_switch(&rig, &mut node.clone()).await;
    save_patiently(&rig, "old", &random_bytes(200_000)).await;
    rig.wait_until_sealed().await;
    fs::write(&flag, "").unwrap();
    wait_for("the node to offer no room and no pad", async || {
        let status = rig.node_status(&node).await;
        status.capacity_segments <= status.segments
            && node.metric(r#"node_pads{state="free"}"#).await == 0.0
    })
    .await;
    let from = rig.wait_for_windows(1).await;
    rig.wait_for_windows(2).await;
    assert!(rig.verdicts().await.iter().all(|verdict| verdict.window < from || verdict.passed));

    fs::remove_file(&flag).unwrap();
    let bytes = random_bytes(200_000);
    let receipt = save_patiently(&rig, "new", &bytes).await;
    assert_it_alone_can_serve(&rig, &node, &receipt, &bytes).await;
}

#[tokio::test]
async fn a_last_holder_that_is_restarted_on_a_read_only_disk_serves_what_it_has() {
    let (rig, mut node) = three_nodes().await;
    let flag = with_read_only_switch(&rig, &mut node).await;
    let [sealed, masked] = [200_000, 1000].map(random_bytes);
    let sealed_receipt = save_patiently(&rig, "sealed", &sealed).await;
    rig.wait_until_sealed().await;
    let spent = batch_files(&node);
    let masked_receipt = save_patiently(&rig, "masked", &masked).await;
    fs::write(&flag, "").unwrap();
    for node in rig.nodes() {
        node.kill().await;
    }
    // The node deletes these in its own time. Without them, only its sealed copy has the first file.
    for file in batch_files(&node).iter().filter(|file| spent.contains(file)) {
        fs::remove_file(file).unwrap();
    }
    node.restart().await;
    let is_up = || node.log().contains("a disk is read-only");
    wait_for("a start", async || node.pid().is_none() || is_up()).await;
    assert!(node.pid().is_some(), "it does not start");
    for (receipt, bytes) in [(sealed_receipt, sealed), (masked_receipt, masked)] {
        let is_read = async || rig.read_by_receipt(&receipt).await.is_ok_and(|read| read == bytes);
        wait_for("a read", is_read).await;
    }
    rig.wait_for_windows(1).await;
    assert!(!node.log().contains("reporting"), "it took the disk's state for damage");

    fs::remove_file(&flag).unwrap();
    for stage in ["filling", "complete", "committed"] {
        let metric = format!(r#"node_tail_segments{{stage="{stage}"}}"#);
        wait_for("its seal", async || node.metric(&metric).await == 0.0).await;
    }
}

#[tokio::test]
async fn with_three_operators_a_disk_that_is_replaced_late_passes_again() {
    let (rig, node) = three_nodes().await;
    let bytes = random_bytes(200_000);
    let receipt = rig.save("file", &bytes).await;
    rig.wait_until_tails_are_deleted().await;
    fs::rename(&node.data_dir, rig.path("dead")).unwrap();
    rig.wait_for_windows(3).await;
    assert!(rig.status().await.under_replicated > 0);
    node.kill().await;
    fs::create_dir(&node.data_dir).unwrap();
    node.restart().await;
    wait_for("three replicas", async || rig.status().await.under_replicated == 0).await;
    assert_it_alone_can_serve(&rig, &node, &receipt, &bytes).await;
}

#[tokio::test]
async fn a_running_node_s_dead_disk_is_repaired_elsewhere() {
    let (rig, node) = three_nodes().await;
    rig.save("sealed", &random_bytes(200_000)).await;
    rig.wait_until_tails_are_deleted().await;
    close_sectors(&rig).await;
    rig.save("masked", &random_bytes(1000)).await;
    fs::rename(&node.data_dir, rig.path("dead")).unwrap();
    rig.add_node("elsewhere").await;
    wait_for("three replicas on the others", async || {
        rig.node_status(&node).await.replicas == 0 && rig.status().await.under_replicated == 0
    })
    .await;
}

#[tokio::test]
async fn a_last_holder_serves_the_tail_on_its_old_first_disk_once_that_is_attached() {
    let ((rig, node), bytes) = (three_nodes().await, random_bytes(1000));
    let receipt = rig.save("masked", &bytes).await;
    for node in rig.nodes() {
        node.kill().await;
    }
    let (old, batches) = (rig.path("old disk"), batch_files(&node));
    fs::rename(&node.data_dir, &old).unwrap();
    fs::create_dir(&node.data_dir).unwrap();
    let extra_disks = vec![DiskConfig { path: old.clone(), capacity_bytes: 0 }];
    node.write_config(&node::Config { extra_disks, ..node.config() });
    node.restart().await;
    let is_read = async || rig.read_by_receipt(&receipt).await.is_ok_and(|read| read == bytes);
    wait_for("a read", is_read).await;
    assert!(batches.iter().all(|it| old.join(it.strip_prefix(&node.data_dir).unwrap()).exists()));
}

#[tokio::test]
async fn a_node_whose_folder_is_the_mount_point_does_not_start_without_its_disk() {
    let (rig, node) = three_nodes().await;
    assert_needs_its_disk(&rig, &node, "node", "table-1").await;
}

#[tokio::test]
async fn nor_does_one_that_was_killed_while_it_first_opened_that_disk() {
    let (rig, node) = three_nodes().await;
    let disk = another_file_system(&node);
    // Opening a pipe that nobody reads never ends, so the node gets no further than making its table.
    Ran::of(rig.command("mkfifo").arg(disk.path().join("table-mirror-1"))).await.ok();
    assert_needs(disk.path(), &rig, &node, "node", "table-1").await;
}

/// It would acknowledge parts there, which are out of reach once the disk is mounted.
#[tokio::test]
async fn a_gateway_does_not_start_on_its_bare_mount_point_either() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    assert_needs_its_disk(&rig, &rig.gateways()[0], "gateway", "spool").await;
}

#[tokio::test]
async fn a_verifier_does_not_start_on_its_bare_mount_point_either() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    assert_needs_its_disk(&rig, &rig.verifiers()[0], "verifier", "STAMP").await;
}

async fn assert_needs_its_disk(rig: &Rig, member: &Process, role: &str, first_file: &str) {
    assert_needs(another_file_system(member).path(), rig, member, role, first_file).await;
}

/// A link to this folder stands in for a mount, which would need root.
fn another_file_system(member: &Process) -> TempDir {
    let device = |path: &Path| path.metadata().unwrap().dev();
    let others = ["/dev/shm", env!("CARGO_TARGET_TMPDIR")].map(Path::new);
    let other = others.into_iter().find(|it| device(it) != device(&member.dir)).unwrap();
    tempfile::tempdir_in(other).unwrap()
}

async fn assert_needs(disk: &Path, rig: &Rig, member: &Process, role: &str, first_file: &str) {
    member.kill().await;
    fs::rename(&member.data_dir, rig.path("old")).unwrap();
    symlink(disk, &member.data_dir).unwrap();
    member.restart().await;
    wait_for("the disk to be used", async || disk.join(first_file).exists()).await;
    member.kill().await;
    fs::remove_file(&member.data_dir).unwrap();
    fs::create_dir(&member.data_dir).unwrap();

    let mut start = tokio::process::Command::new(rig::binary());
    start.args([role, "run", "--config", &member.file("config.toml")]).kill_on_drop(true);
    let is_used = async || fs::read_dir(&member.data_dir).unwrap().count() > 0;
    tokio::select! {
        ran = Ran::of(&mut start) => ran.fails_with("no disk is mounted at"),
        () = wait_for("a start", is_used) => {}
    }
    assert!(!is_used().await, "it started on the bare mount point");
}
