//! A sector's last holder has only the first batches of a shared segment, because its disk is a backup.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs;

use bytes::Bytes;
use protocol::calls::question::{Locate, SectorsOf};
use protocol::{Certified, Contents, Profile, Receipt, Saved, SectorId};
use rig::{
    BUCKET, PATIENCE, Process, Rig, Setup, random_bytes, small_profile, wait_for, wait_for_some,
};
use tokio::time::timeout;

use crate::audit::{AUDIT, report};
use crate::endings::{close_sectors, renew, sectors_of};
use crate::gateways::{first_answer, s3api_at};
use crate::s3::usage;

/// The files that the backup has.
const EARLY: [&str; 3] = ["kept", "overwritten", "deleted"];

/// One segment with three files, and after the backup the deletion of one and the overwrite of another.
struct Scene {
    rig: Rig,
    folder: String,
    bytes: Bytes,
    early: Vec<Receipt>,
}

impl Scene {
    /// The gateway chooses each write's segment, so this writes until all have come to one.
    async fn start() -> Self {
        // A segment takes batches for nearly half a window, which must be enough for five writes.
        let profile =
            Profile { window_slots: 32, open_windows: 100, term_windows: 400, ..small_profile() };
        let rig = Setup { profile, ..Setup::default() }.start().await;
        let (s3, bytes, attempts) = (rig.s3(), random_bytes(1000), Cell::new(0));
        s3.ensure_bucket(BUCKET).await.unwrap();
        let attempt = async || {
            let folder = format!("{}/", attempts.replace(attempts.get() + 1));
            if attempts.get() > 1 {
                // Otherwise it would begin in a segment whose time is nearly up.
                rig.wait_until_sealed().await;
            }
            let save = async |name: &str, bytes: Bytes| {
                let key = format!("{folder}{name}");
                s3.put(BUCKET, &key, bytes).await?;
                s3.receipt(BUCKET, &key).await
            };
            let mut early = Vec::new();
            for name in EARLY {
                early.push(save(name, bytes.clone()).await.ok()?);
            }
            let holder = &rig.holders(&early[0])[0];
            let are_certified = async || early.iter().all(|it| has_certificate(holder, it));
            // They do not come if the segment has been sealed.
            timeout(rig.profile().window() / 2, wait_for("certificates", are_certified))
                .await
                .ok()?;
            _ = fs::remove_dir_all(rig.path("backup"));
            holder.snapshot(&rig.path("backup")).await;
            s3.delete(BUCKET, &format!("{folder}deleted")).await.ok()?;
            let overwrite = save("overwritten", random_bytes(1000)).await.ok()?;
            let segments =
                BTreeSet::from_iter(early.iter().chain([&overwrite]).flat_map(segments_of));
            (segments.len() == 1).then_some((folder, early))
        };
        let (folder, early) = wait_for_some("writes that share a segment", attempt).await;
        rig.wait_until_sealed().await;
        Self { rig, folder, bytes, early }
    }

    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.folder)
    }

    /// Kills the segment's holders, and brings one back on its backup.
    async fn strand(&self) -> Process {
        self.rig.wait_for_windows(1).await;
        let holders = self.rig.holders(&self.early[0]);
        for node in &holders {
            node.kill().await;
        }
        let survivor = holders[0].clone();
        fs::remove_dir_all(&survivor.data_dir).unwrap();
        fs::rename(self.rig.path("backup"), &survivor.data_dir).unwrap();
        survivor.restart().await;
        survivor
    }

    async fn wait_until_audit_says(&self, name: &str, condition: &str) {
        let url = format!("s3://{BUCKET}/{}", self.key(name));
        wait_for(&format!("`{name}` to be {condition}"), async || {
            _ = fs::remove_file(self.rig.path("audit.json"));
            let has_passed = self.rig.cli([AUDIT[0], &url]).await.succeeded;
            self.rig.path("audit.json").exists()
                && report(&self.rig)["files"][0]["condition"] == condition
                && has_passed == (condition == "proven")
        })
        .await;
    }

    async fn wait_until_all_are_saved_again(&self) {
        let is_saved_again = |receipt: &Receipt| {
            let version = receipt.claim.entry.label.version_id().to_string();
            let log = self.rig.gateways()[0].log();
            log.lines().any(|line| line.contains("saved a file again") && line.contains(&version))
        };
        wait_for("new replicas", async || self.early.iter().all(is_saved_again)).await;
    }

    /// Evicts the segment's holders, which are all dead by now, and rebuilds without these sectors.
    async fn give_up(&self, lost_sectors: Vec<SectorId>) {
        for node in self.rig.holders(&self.early[0]) {
            let evict = ["treasury", "evict", &node.id.to_string()];
            wait_for("an eviction", async || self.rig.cli(evict).await.succeeded).await;
        }
        let gateway = &self.rig.gateways()[0];
        gateway.write_config(&gateway::Config { lost_sectors, ..gateway.config() });
        self.rig.restart_gateway(Process::empty_data_dir).await;
    }

    /// Waits for a rebuild to give up the lost sector.
    async fn assert_is_doubted(&self) {
        let version = self.early[0].claim.entry.label.version_id().to_string();
        wait_for("a doubt of the file", async || {
            let answer = self.rig.s3().get(BUCKET, &self.key("kept")).await;
            let error = answer.map(drop).expect_err("a file that may be stale was served");
            assert!(!error.is_not_found());
            error.to_string().contains(&version)
        })
        .await;
    }

    /// The list of versions shows this even of a key that is in doubt.
    async fn newest_is_a_deletion(&self, name: &str) -> bool {
        let list = ["list-object-versions", "--prefix", &self.key(name)];
        let listed: serde_json::Value = s3api_at(&self.rig, 0, &list).await.json();
        let is_newest = |kind: &str| listed[kind][0]["IsLatest"] == true;
        assert_ne!(is_newest("DeleteMarkers"), is_newest("Versions"), "{listed}");
        is_newest("DeleteMarkers")
    }

    async fn assert_every_version_is_readable(&self) {
        for receipt in &self.early {
            let label = &receipt.claim.entry.label;
            let version = format!("--version-id={}", label.version_id());
            s3api_at(&self.rig, 0, &["get-object", "--key", &label.key, &version, "out"])
                .await
                .ok();
            assert!(fs::read(self.rig.path("out")).unwrap() == self.bytes);
        }
    }
}

/// Whether a node has the certificate of the batch with this file's entry.
fn has_certificate(node: &Process, receipt: &Receipt) -> bool {
    let files = fs::read_dir(node.data_dir.join("certificates-1")).unwrap().flatten();
    let mut certificates =
        files.filter_map(|it| codec::decode::<Certified<Saved>>(&fs::read(it.path()).ok()?).ok());
    certificates.any(|it| {
        matches!(it.statement.contents, Contents::Batch(it) if it.batch.hash == receipt.claim.record.batch)
    })
}

fn segments_of(receipt: &Receipt) -> impl Iterator<Item = (SectorId, u32)> {
    let pieces = receipt.claim.pieces.iter().map(|piece| &piece.place);
    pieces.chain([&receipt.claim.record.place]).map(|place| (place.sector, place.index))
}

#[tokio::test]
async fn the_first_batches_of_a_segment_are_repaired_from_a_last_survivor_that_has_no_more() {
    let scene = Scene::start().await;
    let (rig, s3) = (&scene.rig, scene.rig.s3());
    let owned = SectorsOf { owner: rig.gateways()[0].id, from: SectorId(0) };
    let lost_sectors = rig.network().ask(&owned, PATIENCE).await.unwrap().sectors;
    let charged = usage(rig);
    let survivor = scene.strand().await;

    scene.wait_until_all_are_saved_again().await;
    scene.wait_until_audit_says("kept", "proven").await;
    scene.wait_until_audit_says("overwritten", "lost").await;
    survivor.kill().await;
    scene.assert_every_version_is_readable().await;
    let receipt = s3.receipt(BUCKET, &scene.key("kept")).await.unwrap();
    assert_eq!(receipt.claim.entry.label, scene.early[0].claim.entry.label);
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == scene.bytes);
    assert_eq!(first_answer(&s3, &scene.key("deleted")).await, None);
    assert!(rig.read(&scene.key("overwritten")).await.is_err());
    assert_eq!(usage(rig), charged);

    // The overwrite and the deletion were lost with the segment, and what they hid must stay hidden.
    scene.give_up(lost_sectors).await;
    scene.assert_is_doubted().await;
    for (name, is_hidden) in [("kept", false), ("overwritten", true), ("deleted", true)] {
        assert_eq!(scene.newest_is_a_deletion(name).await, is_hidden, "{name}");
    }
    scene.assert_every_version_is_readable().await;
    assert_eq!(usage(rig), charged);
}

/// See `journal/bug-backup-before-the-certificate.md`.
#[tokio::test]
#[should_panic(expected = "the old receipt reads nothing")]
async fn a_rescued_files_old_receipt_reads_it_once_the_backup_is_gone() {
    let scene = Scene::start().await;
    let survivor = scene.strand().await;
    scene.wait_until_all_are_saved_again().await;
    survivor.kill().await;
    let read = scene.rig.read_by_receipt(&scene.early[0]).await;
    assert!(read.is_ok(), "the old receipt reads nothing");
}

#[tokio::test]
async fn the_first_batches_of_a_segment_are_repaired_from_a_last_survivor_without_any_catalogue() {
    let scene = Scene::start().await;
    let (rig, gateway) = (&scene.rig, &scene.rig.gateways()[0]);
    gateway.kill().await;
    let survivor = scene.strand().await;
    gateway.empty_data_dir();
    gateway.restart().await;
    scene.wait_until_all_are_saved_again().await;
    survivor.kill().await;
    // Nothing says what the lost batches held, so a name's newest version is not known.
    assert!(rig.read(&scene.key("deleted")).await.is_err());

    let lost_sectors = vec![scene.early[0].claim.record.place.sector];
    scene.give_up(lost_sectors).await;
    scene.assert_is_doubted().await;
    assert!(!scene.newest_is_a_deletion("kept").await);
    scene.assert_every_version_is_readable().await;
}

#[tokio::test]
async fn a_backup_from_before_the_certificates_came_gives_back_its_files_without_any_catalogue() {
    let scene = Scene::start().await;
    let (rig, gateway) = (&scene.rig, &scene.rig.gateways()[0]);
    // This is all that a node adds for a batch after it has signed for it.
    for (folder, extension) in [("certificates-1", None), ("tails-1", Some("saved".as_ref()))] {
        let files = fs::read_dir(rig.path("backup").join(folder)).unwrap().flatten();
        let later = files.map(|it| it.path()).filter(|it| it.extension() == extension);
        later.for_each(|it| fs::remove_file(it).unwrap());
    }
    gateway.kill().await;
    let survivor = scene.strand().await;
    gateway.empty_data_dir();
    gateway.restart().await;
    // By then it has saved again each batch that it could read.
    crate::rebuilds::until_closed(rig, 0).await;
    survivor.kill().await;

    let lost_sectors = vec![scene.early[0].claim.record.place.sector];
    scene.give_up(lost_sectors).await;
    rig.wait_for_gateway().await;
    scene.assert_every_version_is_readable().await;
}

#[tokio::test]
async fn a_stranded_file_is_neither_lost_nor_safe_until_its_gateway_returns_and_keeps_its_term() {
    let scene = Scene::start().await;
    let (rig, gateway) = (&scene.rig, &scene.rig.gateways()[0]);
    // With no gateway, an audit goes by the lab's own receipts.
    for name in ["kept", "overwritten"] {
        rig.cli(["get", &format!("s3://{BUCKET}/{}", scene.key(name)), name]).await.ok();
    }
    close_sectors(rig).await;
    renew(rig, sectors_of(&scene.early[0])).await;
    let sector = Locate(scene.early[0].claim.record.place.sector);
    let renewed_until =
        u64::from(rig.network().ask(&sector, PATIENCE).await.unwrap().unwrap().ends.0);
    gateway.kill().await;
    let survivor = scene.strand().await;

    scene.wait_until_audit_says("overwritten", "lost").await;
    scene.wait_until_audit_says("kept", "stranded").await;
    survivor.kill().await;
    scene.wait_until_audit_says("kept", "lost").await;

    gateway.restart().await;
    rig.wait_for_gateway().await;
    rig.wait_for_windows(0).await;
    survivor.restart().await;
    scene.wait_until_all_are_saved_again().await;
    scene.wait_until_audit_says("kept", "proven").await;
    assert!(report(rig)["files"][0]["end_window"].as_u64().unwrap() >= renewed_until);
}

#[tokio::test]
async fn an_audit_does_not_pass_while_the_labs_own_receipt_names_a_copy_that_is_gone() {
    let scene = Scene::start().await;
    let (rig, url) = (&scene.rig, format!("s3://{BUCKET}/{}", scene.key("kept")));
    rig.cli(["get", &url, "kept", "--receipts=own"]).await.ok();
    let survivor = scene.strand().await;
    scene.wait_until_all_are_saved_again().await;
    survivor.kill().await;

    wait_for("a word about the lab's receipt", async || {
        let audit = rig.cli([AUDIT[0], &url, "--receipts=own"]).await;
        assert!(!audit.succeeded, "an audit passed with a receipt that reads nothing");
        audit.stderr.contains("back up your receipts again")
    })
    .await;
    rig.gateways()[0].kill().await;
    rig.cli(["get", &format!("own/{BUCKET}"), "restored"]).await.ok();
    assert!(fs::read(rig.path("restored").join(scene.key("kept"))).unwrap() == scene.bytes);
}
