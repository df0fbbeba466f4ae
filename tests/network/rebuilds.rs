//! Rebuilding a catalogue while some sectors cannot be read.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use futures::future::join_all;
use protocol::calls::question::Now;
use protocol::{Committee, Profile, Receipt};
use rig::{
    BUCKET, PATIENCE, Process, Rig, Setup, random_bytes, small_profile, wait_for, wait_for_some,
};

use crate::damage::three_nodes;
use crate::gateways::{first_answer, restart_without_the_catalogue, s3api_at};
use crate::s3::{assert_refused, usage};

const UNREAD_SECTORS: &str = "catalogue_unread_sectors";

async fn first_listing(rig: &Rig, gateway: usize) -> Vec<String> {
    let s3 = rig.s3_at(gateway);
    wait_for_some("a listing", async || s3.list(BUCKET, "").await.ok()).await
}

async fn save_eventually(rig: &Rig, key: &str, bytes: &Bytes) {
    wait_for("a save", async || rig.s3().put(BUCKET, key, bytes.clone()).await.is_ok()).await;
}

/// Waits until a gateway refuses a request because it cannot read some sector.
pub(crate) async fn until_closed(rig: &Rig, gateway: usize) {
    let s3 = rig.s3_at(gateway);
    wait_for("the gateway to say why it is closed", async || {
        let refusal = s3.list(BUCKET, "").await.expect_err("it answers without a sector");
        refusal.to_string().contains("cannot be read yet")
    })
    .await;
    assert!(rig.gateways()[gateway].metric(UNREAD_SECTORS).await > 0.0);
}

async fn a_dark_sector_keeps_the_gateways_closed_until_it_returns(postgres: bool) {
    let rig = Setup { gateways: 2, postgres, ..three_nodes() }.start().await;
    let [old, dark] = [1000, 2000].map(random_bytes);
    let (s3, gateways, lit_nodes) = (rig.s3(), rig.gateways(), rig.nodes());
    let kept = rig.save("kept", &old).await;
    for key in ["deleted", "overwritten"] {
        rig.save(key, &old).await;
    }
    let dark_nodes = join_all(["north", "south", "east"].map(|at| rig.register_node(at))).await;
    join_all(lit_nodes.iter().map(Process::kill)).await;
    join_all(dark_nodes.iter().map(Process::restart)).await;
    for key in ["overwritten", "unseen"] {
        save_eventually(&rig, key, &dark).await;
    }
    wait_for("a deletion", async || s3.delete(BUCKET, "deleted").await.is_ok()).await;
    join_all(dark_nodes.iter().map(Process::kill)).await;
    join_all(lit_nodes.iter().map(Process::restart)).await;
    wait_for("the first nodes", async || rig.read_by_receipt(&kept).await.is_ok()).await;

    // The rebuild is killed after its first pass. The names that it had read by then can only
    // reappear if it resumes, since their nodes are down when it starts again.
    let passes =
        || gateways.iter().map(|it| it.log().matches("reading back").count()).sum::<usize>();
    let before = passes();
    restart_without_the_catalogue(&rig).await;
    wait_for("a second pass", async || passes() >= before + 2).await;
    join_all(gateways.iter().chain(&lit_nodes).map(Process::kill)).await;
    join_all(gateways.iter().map(Process::restart)).await;
    for at in [0, 1] {
        until_closed(&rig, at).await;
        let (s3, unavailable) = (rig.s3_at(at), (503, "ServiceUnavailable"));
        for key in ["kept", "deleted", "unseen"] {
            assert_refused(s3.get(BUCKET, key).await, unavailable);
        }
        assert_refused(s3.put(BUCKET, "new", old.clone()).await, unavailable);
        assert!(!s3.is_ready().await);
    }

    join_all(dark_nodes.iter().map(Process::restart)).await;
    for at in [0, 1] {
        assert_eq!(first_listing(&rig, at).await, ["kept", "overwritten", "unseen"]);
        assert_eq!(gateways[at].metric(UNREAD_SECTORS).await, 0.0);
    }
    join_all(lit_nodes.iter().map(Process::restart)).await;
    for at in [0, 1] {
        for (key, bytes) in [("kept", &old), ("overwritten", &dark), ("unseen", &dark)] {
            assert_eq!(first_answer(&rig.s3_at(at), key).await.unwrap(), bytes, "{key}");
        }
        assert_refused(rig.s3_at(at).get(BUCKET, "deleted").await, (404, "NoSuchKey"));
    }
    assert_eq!((usage(&rig).versions, usage(&rig).bytes), (5, 7000));
}

#[tokio::test]
async fn a_dark_sector_keeps_the_gateways_closed_until_it_is_read_into_sqlite() {
    a_dark_sector_keeps_the_gateways_closed_until_it_returns(false).await;
}

#[tokio::test]
async fn a_dark_sector_keeps_the_gateways_closed_until_it_is_read_into_postgres() {
    a_dark_sector_keeps_the_gateways_closed_until_it_returns(true).await;
}

/// Saves a file, and then overwrites with noise what that added to each node's data file.
async fn save_and_destroy(rig: &Rig, key: &str) -> Receipt {
    rig.wait_until_sealed().await;
    let paths = Vec::from_iter(rig.nodes().iter().map(|node| node.data_dir.join("shelf-0")));
    let before = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
    let receipt = rig.save(key, &random_bytes(1000)).await;
    rig.wait_until_tails_are_deleted().await;
    join_all(rig.nodes().iter().map(Process::kill)).await;
    for (path, before) in paths.iter().zip(before) {
        let after = fs::read(path).unwrap();
        let is_new = |at: &usize| after[*at] != before.get(*at).copied().unwrap_or(0);
        let first = (0..after.len()).find(is_new).unwrap();
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&random_bytes(4096), first as u64).unwrap();
    }
    join_all(rig.nodes().iter().map(Process::restart)).await;
    receipt
}

#[tokio::test]
async fn a_lost_segment_hides_no_other_name_in_its_sector_and_can_be_written_off() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    let names = Vec::from_iter((0..4).map(|number| format!("kept {number}")));
    let (mut sectors, mut versions) = (Vec::new(), Vec::new());
    for key in &names {
        let claim = rig.save(key, &bytes).await.claim;
        sectors.push(claim.record.place.sector);
        versions.push(claim.entry.label.version_id());
    }
    let lost = save_and_destroy(&rig, "lost").await.claim.record.place.sector;
    assert!(sectors.contains(&lost), "the lost file should have a neighbour");

    rig.restart_gateway(Process::empty_data_dir).await;
    until_closed(&rig, 0).await;

    let gateway = &rig.gateways()[0];
    gateway.write_config(&gateway::Config { lost_sectors: vec![lost], ..gateway.config() });
    rig.restart_gateway(Process::empty_data_dir).await;
    assert_eq!(first_answer(&rig.s3(), "lost").await, None);
    for (key, version) in names.iter().zip(versions) {
        assert_refused(rig.read(key).await, (503, "ServiceUnavailable"));
        let source = format!("--copy-source=lab/{key}?versionId={version}");
        let confirm = ["copy-object", "--key", key, &source];
        wait_for("a copy", async || s3api_at(&rig, 0, &confirm).await.succeeded).await;
        assert_eq!(first_answer(&rig.s3(), key).await.unwrap(), bytes);
    }
    assert_eq!(first_listing(&rig, 0).await, names);
}

#[tokio::test]
async fn after_a_start_with_a_gap_a_lost_catalogue_gives_out_no_serial_again() {
    let rig = three_nodes().start().await;
    let (gateway, nodes) = (&rig.gateways()[0], rig.nodes());
    rig.save("first", &random_bytes(100)).await;
    join_all(nodes.iter().map(Process::kill)).await;
    rig.restart_gateway(Process::empty_data_dir).await;
    wait_for("a start with a gap", async || gateway.metric(UNREAD_SECTORS).await > 0.0).await;
    join_all(nodes.iter().map(Process::restart)).await;
    wait_for("the gap to close", async || gateway.metric(UNREAD_SECTORS).await == 0.0).await;
    save_eventually(&rig, "second", &random_bytes(100)).await;

    let new_upload = async || {
        let begun: serde_json::Value =
            s3api_at(&rig, 0, &["create-multipart-upload", "--key=key"]).await.json();
        u64::from_str_radix(begun["UploadId"].as_str().unwrap(), 16).unwrap()
    };
    let lost = [new_upload().await, new_upload().await];
    rig.restart_gateway(Process::empty_data_dir).await;
    rig.wait_for_gateway().await;
    let next = new_upload().await;
    assert!(next > lost[1], "{next} came after {lost:?}");
}

/// Otherwise a successor could count from the same tick, and give out the same serials.
#[tokio::test]
async fn a_gateway_takes_no_write_in_the_tick_in_which_it_took_the_key() {
    // A start takes far less than such a slot.
    let profile = Profile { slot_ms: 4000, ..small_profile() };
    let rig = Setup { profile, ..three_nodes() }.start().await;
    let (network, gateway) = (rig.network(), &rig.gateways()[0]);
    let tick = async || network.ask_until(Committee::quorum, &Now, PATIENCE).await.unwrap().tick;
    let starts = || gateway.log().matches("caught up, and serving").count();
    gateway.kill().await;
    let (earlier, last) = (starts(), tick().await);
    let fresh = wait_for_some("a new tick", async || Some(tick().await).filter(|it| *it > last));
    let fresh = fresh.await;
    gateway.restart().await;
    wait_for("the gateway to take writes", async || starts() > earlier).await;
    assert!(tick().await > fresh, "it counts from a tick that has yet to come");
}

#[tokio::test]
async fn a_read_fails_rather_than_leave_out_tags_or_a_lock_that_are_in_doubt() {
    let rig = three_nodes().start().await;
    let api = async |words: &[&str]| s3api_at(&rig, 0, words).await;
    api(&["create-bucket", "--object-lock-enabled-for-bucket"]).await.ok();
    let tag = ["put-object-tagging", "--key=tagged", "--tagging=TagSet=[{Key=run,Value=17}]"];
    let hold = ["put-object-legal-hold", "--key=held", "--legal-hold=Status=ON"];
    for (key, change) in [("tagged", tag), ("held", hold)] {
        rig.save(key, &random_bytes(1000)).await;
        api(&change).await.ok();
    }
    let doubt_all = "UPDATE head SET doubted_below = serial + 1";
    gateway::run_sql(&rig.gateways()[0].config(), doubt_all).unwrap();
    let get_tags = ["get-object-tagging", "--key=tagged"];
    wait_for("the doubt", async || !api(&get_tags).await.succeeded).await;

    // Nobody can confirm them in read-only mode, so there the files can be read.
    let gateway = &rig.gateways()[0];
    gateway.reconfigure(|it: &mut gateway::Config| it.read_only = true).await;
    for key in ["tagged", "held"] {
        assert!(first_answer(&rig.s3(), key).await.is_some());
    }
    let get_hold = ["get-object-legal-hold", "--key=held"];
    for refusal in join_all([api(&get_tags), api(&get_hold)]).await {
        refusal.fails_with("cannot be sure");
    }
    gateway.reconfigure(|it: &mut gateway::Config| it.read_only = false).await;
    rig.wait_for_gateway().await;

    for (key, change) in [("tagged", tag), ("held", hold)] {
        assert_refused(rig.read(key).await, (503, "ServiceUnavailable"));
        api(&change).await.ok();
        rig.read(key).await.unwrap();
    }
}

#[test]
fn a_configuration_that_asks_for_incomplete_service_is_refused_with_the_way_on() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("gateway.toml");
    fs::write(&file, "serve_incomplete_after_s = 0\n").unwrap();
    let refusal = daemon::read_config::<gateway::Config>(&file).unwrap_err().to_string();
    assert!(refusal.contains("`serve_incomplete_after_s`") && refusal.contains("Remove the line"));
}
