//! Rebuilding a catalogue while some sectors cannot be read.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use futures::future::join_all;
use protocol::calls::question::Now;
use protocol::{Committee, Profile, Receipt, UNREAD_SECTORS_HEADER};
use rig::{
    BUCKET, PATIENCE, Process, Rig, Setup, random_bytes, small_profile, wait_for, wait_for_some,
};

use crate::damage::three_nodes;
use crate::gateways::{first_answer, restart_without_the_catalogue, s3api_at, wait_for_both};
use crate::s3::{assert_refused, usage};

const UNREAD_SECTORS: &str = "catalogue_unread_sectors";
const INCOMPLETE: &str = "files may be missing or out of date";

async fn first_listing(rig: &Rig, gateway: usize) -> Vec<String> {
    let s3 = rig.s3_at(gateway);
    wait_for_some("a listing", async || s3.list(BUCKET, "").await.ok()).await
}

async fn save_eventually(rig: &Rig, key: &str, bytes: &Bytes) {
    wait_for("a save", async || rig.s3().put(BUCKET, key, bytes.clone()).await.is_ok()).await;
}

async fn is_marked(rig: &Rig, gateway: usize, key: &str) -> bool {
    let head = s3api_at(rig, gateway, &["head-object", "--debug", "--key", key]).await;
    assert!(head.succeeded, "{}", head.stderr);
    head.stderr.contains(UNREAD_SECTORS_HEADER)
}

/// From their next start, the gateways serve what they know once a repair would have begun.
fn allow_stale_answers(rig: &Rig) {
    let profile = rig.profile();
    let wait = profile.window() * profile.repair_after + profile.grace();
    for gateway in rig.gateways() {
        let serve_incomplete_after_s = Some(wait.as_secs() as u32);
        gateway.write_config(&gateway::Config { serve_incomplete_after_s, ..gateway.config() });
    }
}

async fn a_dark_sector_hides_no_other_file_and_is_merged_when_it_returns(postgres: bool) {
    let rig = Setup { gateways: 2, postgres, ..three_nodes() }.start().await;
    allow_stale_answers(&rig);
    let [old, dark, new] = [1000, 2000, 3000].map(random_bytes);
    let (s3, gateways, lit_nodes) = (rig.s3(), rig.gateways(), rig.nodes());
    let kept = rig.save("kept", &old).await;
    for key in ["deleted", "overwritten", "rewritten"] {
        rig.save(key, &old).await;
    }
    let dark_nodes = join_all(["north", "south", "east"].map(|at| rig.register_node(at))).await;
    join_all(lit_nodes.iter().map(Process::kill)).await;
    join_all(dark_nodes.iter().map(Process::restart)).await;
    for key in ["overwritten", "rewritten", "unseen", "unseen and deleted"] {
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
        assert_eq!(first_listing(&rig, at).await, ["deleted", "kept", "overwritten", "rewritten"]);
        assert!(is_marked(&rig, at, "overwritten").await);
        assert!(gateways[at].metric(UNREAD_SECTORS).await > 0.0);
        assert_refused(rig.s3_at(at).get(BUCKET, "unseen").await, (503, "ServiceUnavailable"));
        assert_refused(rig.s3_at(at).list("other", "").await, (503, "ServiceUnavailable"));
    }
    join_all(lit_nodes.iter().map(Process::restart)).await;
    assert_eq!(first_answer(&rig.s3_at(1), "kept").await.unwrap(), old);

    let listed = rig.cli(["ls", "s3://lab"]).await;
    assert!(listed.succeeded && listed.stderr.contains(INCOMPLETE), "{listed:?}");
    wait_for_both(&rig).await;
    for command in ["audit", "renew"] {
        rig.cli([command, "s3://lab/overwritten"]).await.fails_with(INCOMPLETE);
    }
    save_eventually(&rig, "folder/file", &old).await;
    rig.cli(["get", "s3://lab/folder", "out"]).await.fails_with("may have more files");
    assert!(fs::read(rig.path("out/file")).unwrap() == old);
    rig.cli(["get", "s3://lab/folder/file", "alone"]).await.ok();
    rig.cli(["rm", "-r", "s3://lab/folder"]).await.fails_with("may have more files");
    save_eventually(&rig, "rewritten", &new).await;
    wait_for("a deletion", async || s3.delete(BUCKET, "unseen and deleted").await.is_ok()).await;
    assert_refused(rig.read("unseen and deleted").await, (404, "NoSuchKey"));
    let unsure: [&[&str]; 3] = [
        &["put-object", "--key=unseen", "--if-none-match=*"],
        &["delete-object", "--key=overwritten", "--if-match-size=1000"],
        &["copy-object", "--key=copy", "--copy-source=lab/overwritten"],
    ];
    for refusal in join_all(unsure.map(|write| s3api_at(&rig, 1, write))).await {
        refusal.fails_with("cannot be read yet");
    }
    let sure = ["put-object", "--key=rewritten", "--if-none-match=*"];
    s3api_at(&rig, 1, &sure).await.fails_with("PreconditionFailed");

    join_all(dark_nodes.iter().map(Process::restart)).await;
    for at in [0, 1] {
        wait_for("the merge", async || gateways[at].metric(UNREAD_SECTORS).await == 0.0).await;
        assert_eq!(first_listing(&rig, at).await, ["kept", "overwritten", "rewritten", "unseen"]);
        for (key, bytes) in [("overwritten", &dark), ("rewritten", &new), ("unseen", &dark)] {
            assert_eq!(first_answer(&rig.s3_at(at), key).await.unwrap(), bytes, "{key}");
        }
        assert_refused(rig.s3_at(at).get(BUCKET, "deleted").await, (404, "NoSuchKey"));
        assert!(!is_marked(&rig, at, "overwritten").await);
    }
    assert_eq!((usage(&rig).versions, usage(&rig).bytes), (10, 16_000));
}

#[tokio::test]
async fn a_dark_sector_hides_no_other_file_and_is_merged_into_sqlite() {
    a_dark_sector_hides_no_other_file_and_is_merged_when_it_returns(false).await;
}

#[tokio::test]
async fn a_dark_sector_hides_no_other_file_and_is_merged_into_postgres() {
    a_dark_sector_hides_no_other_file_and_is_merged_when_it_returns(true).await;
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
    allow_stale_answers(&rig);
    let names = Vec::from_iter((0..4).map(|number| format!("kept {number}")));
    let mut sectors = Vec::new();
    for key in &names {
        sectors.push(rig.save(key, &bytes).await.claim.record.place.sector);
    }
    let lost = save_and_destroy(&rig, "lost").await.claim.record.place.sector;
    assert!(sectors.contains(&lost), "the lost file should have a neighbour");

    rig.restart_gateway(Process::empty_data_dir).await;
    assert_eq!(first_listing(&rig, 0).await, names);
    assert_refused(rig.read("lost").await, (503, "ServiceUnavailable"));

    let gateway = &rig.gateways()[0];
    gateway.write_config(&gateway::Config { lost_sectors: vec![lost], ..gateway.config() });
    rig.restart_gateway(Process::empty_data_dir).await;
    assert_eq!(first_answer(&rig.s3(), "lost").await, None);
    for key in &names {
        assert_eq!(first_answer(&rig.s3(), key).await.unwrap(), bytes);
    }
    assert!(!is_marked(&rig, 0, &names[0]).await);
}

#[tokio::test]
async fn after_a_start_with_a_gap_a_lost_catalogue_gives_out_no_serial_again() {
    let rig = three_nodes().start().await;
    let (gateway, nodes) = (&rig.gateways()[0], rig.nodes());
    rig.save("first", &random_bytes(100)).await;
    gateway
        .write_config(&gateway::Config { serve_incomplete_after_s: Some(0), ..gateway.config() });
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

/// See `journal/open-headers-while-unread.md`.
#[tokio::test]
#[should_panic(expected = "it seems to have no tags")]
async fn a_read_by_version_counts_the_tags_or_fails_while_a_sector_is_unread() {
    let rig = three_nodes().start().await;
    let claim = rig.save("key", &random_bytes(1000)).await.claim;
    let tagging = "--tagging=TagSet=[{Key=run,Value=17}]";
    s3api_at(&rig, 0, &["put-object-tagging", "--key=key", tagging]).await.ok();
    let version = format!("--version-id={}", protocol::VersionId(claim.entry.label.version));
    let seems_untagged = async || {
        let head = s3api_at(&rig, 0, &["head-object", "--debug", "--key=key", &version]).await;
        head.succeeded && !head.stderr.contains("'x-amz-tagging-count'")
    };
    assert!(!seems_untagged().await);
    join_all(rig.nodes().iter().map(Process::kill)).await;
    let (gateway, sector) = (&rig.gateways()[0], claim.record.place.sector.0);
    let gap = format!("INSERT INTO gaps VALUES ({sector}, 0, 1, 0, {})", i64::MAX);
    gateway::run_sql(&gateway.config(), &gap).unwrap();
    wait_for("the gap", async || gateway.metric(UNREAD_SECTORS).await > 0.0).await;
    assert!(!seems_untagged().await, "it seems to have no tags");
}
