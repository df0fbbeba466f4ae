//! Files are kept, whatever else is wrong: an unread sector, no room for a new entry, or a gateway
//! that is cut off.

use std::fs;

use client::s3::{Credentials, S3};
use futures::future::join_all;
use gateway::{Access, Scope, Tenants};
use protocol::calls::question::{Locate, SectorsOf};
use protocol::{Committee, Profile, Receipt, SectorId, SectorInfo, Window};
use rig::{
    BUCKET, Cable, PATIENCE, Process, Rig, Setup, random_bytes, small_profile, wait_for,
    wait_for_some,
};

use crate::damage::three_nodes;
use crate::endings::{close_sectors, renew_all, sectors_of};
use crate::gateways::{first_answer, s3api_at};
use crate::s3::{assert_refused, config, usage};

/// A file falls due 3 windows before its term ends, a renewal adds 6, and the grace period is 2.
async fn with_short_terms() -> Rig {
    let profile = Profile { open_windows: 1, term_windows: 12, ..small_profile() };
    Setup { profile, ..three_nodes() }.start().await
}

/// Waits until all of a file's sectors last beyond a window, and fails if one ends first.
async fn wait_until_kept_beyond(rig: &Rig, receipt: &Receipt, window: Window) {
    let network = rig.network();
    for sector in sectors_of(receipt) {
        let is_kept = async || {
            let found = network.ask(&Locate(sector), PATIENCE).await.unwrap();
            found.expect("a sector has ended").ends > window
        };
        wait_for("a renewal", is_kept).await;
    }
}

/// Stops every node, and starts three new ones. Returns the old and the new.
pub(crate) async fn move_to_new_nodes(rig: &Rig) -> (Vec<Process>, Vec<Process>) {
    let old = rig.nodes();
    let new = join_all(["north", "south", "east"].map(|at| rig.register_node(at))).await;
    join_all(old.iter().map(Process::kill)).await;
    join_all(new.iter().map(Process::restart)).await;
    (old, new)
}

#[tokio::test]
async fn an_unread_sector_makes_no_answer_stale_and_lets_no_file_end() {
    let (rig, [old, new]) = (with_short_terms().await, [1000, 2000].map(random_bytes));
    let s3 = rig.s3();
    let (kept, hidden) = (rig.save("kept", &old).await, rig.save("overwritten", &old).await);
    let (lit_nodes, dark_nodes) = move_to_new_nodes(&rig).await;
    wait_for("a save", async || s3.put(BUCKET, "overwritten", new.clone()).await.is_ok()).await;
    let unread = s3.receipt(BUCKET, "overwritten").await.unwrap();
    join_all(dark_nodes.iter().map(Process::kill)).await;
    join_all(lit_nodes.iter().map(Process::restart)).await;
    rig.restart_gateway(Process::empty_data_dir).await;
    crate::rebuilds::until_closed(&rig, 0).await;

    let unavailable = (503, "ServiceUnavailable");
    assert_refused(rig.read("overwritten").await, unavailable);
    assert_refused(s3.receipt(BUCKET, "overwritten").await, unavailable);
    assert_refused(s3.list(BUCKET, "").await, unavailable);
    assert_refused(s3.buckets().await, unavailable);
    assert_refused(s3.renewal(BUCKET).await, unavailable);
    let version = format!("--version-id={}", protocol::VersionId(hidden.claim.entry.label.version));
    let get = ["get-object", "--key=overwritten", &version, "old"];
    s3api_at(&rig, 0, &get).await.fails_with("cannot be read yet");
    assert_refused(s3.put(BUCKET, "later", new.clone()).await, unavailable);

    wait_until_kept_beyond(&rig, &kept, kept.ends().after(3)).await;
    wait_until_kept_beyond(&rig, &unread, unread.ends()).await;
    join_all(dark_nodes.iter().map(Process::restart)).await;
    assert_eq!(first_answer(&s3, "overwritten").await.unwrap(), new);
    assert_eq!(first_answer(&s3, "kept").await.unwrap(), old);
}

#[tokio::test]
async fn files_and_deletions_are_kept_while_nothing_can_be_saved_and_files_are_charged_for_later() {
    let rig = with_short_terms().await;
    let s3 = rig.s3();
    s3.ensure_bucket(BUCKET).await.unwrap();
    // One entry charges for 1,024 files.
    let save = async |thread| {
        for number in 0..33 {
            let key = format!("early/{thread}/{number}");
            wait_for("a save", async || s3.put(BUCKET, &key, "x".into()).await.is_ok()).await;
        }
    };
    join_all((0..32).map(save)).await;
    close_sectors(&rig).await;
    let late = rig.save("late", &random_bytes(1000)).await;
    // These two are alone in their sectors, and can no more be saved again than a charge can be saved.
    close_sectors(&rig).await;
    s3.delete(BUCKET, "early/0/0").await.unwrap();
    close_sectors(&rig).await;
    s3api_at(&rig, 0, &["put-bucket-tagging", "--tagging=TagSet=[{Key=a,Value=b}]"]).await.ok();
    let entries_end = rig.status().await.window.after(rig.profile().term_windows + 2);
    rig.wait_until_sealed().await;
    let spent = usage(&rig).spent;
    let price = s3.account().await.unwrap().outlook.renewal_price;

    // Two nodes can keep every file, but can save nothing.
    rig.nodes()[0].kill().await;
    wait_until_kept_beyond(&rig, &late, late.ends().after(3)).await;
    wait_for("the entries' first term to end", async || rig.status().await.window > entries_end)
        .await;
    assert_eq!(usage(&rig).spent, spent);
    rig.restart_gateway(Process::empty_data_dir).await;
    assert_eq!(first_answer(&s3, "early/0/0").await, None);
    assert!(s3api_at(&rig, 0, &["get-bucket-tagging"]).await.ok().contains("\"b\""));
    rig.nodes()[0].restart().await;
    wait_for("the charge", async || usage(&rig).spent >= spent + price).await;
}

/// Starts a gateway that has been killed, without its catalogue, once a window is over.
async fn rebuild_after(rig: &Rig, window: Window) {
    wait_for("the window to end", async || rig.status().await.window > window).await;
    rig.gateways()[0].empty_data_dir();
    rig.gateways()[0].restart().await;
}

/// Deletes one of two files that a stranger keeps. The gateway can save nothing after that, so it
/// renews the deletion's sector, and is killed as soon as it has. Gives that sector as it first was.
async fn kill_after_renewing_a_deletion(rig: &Rig) -> SectorInfo {
    rig.save("live", &"live".into()).await;
    rig.save("deleted", &"old".into()).await;
    close_sectors(rig).await;
    renew_all(rig).await;
    rig.s3().delete(BUCKET, "deleted").await.unwrap();
    close_sectors(rig).await;
    rig.wait_until_sealed().await;
    rig.nodes()[0].kill().await;

    let (network, gateway) = (rig.network(), &rig.gateways()[0]);
    let locate = async |id| network.ask(&Locate(id), PATIENCE).await.unwrap();
    let all = SectorsOf { owner: gateway.id, from: SectorId(0) };
    let all = network.ask(&all, PATIENCE).await.unwrap().sectors;
    let all = join_all(all.into_iter().map(&locate)).await.into_iter().flatten();
    let sector = all.filter(|it| it.segments > 0).min_by_key(|it| it.ends).unwrap();
    wait_for("a renewal", async || locate(sector.id).await.unwrap().ends > sector.ends).await;
    gateway.kill().await;
    sector
}

#[tokio::test]
async fn a_rebuild_doubts_no_file_if_the_gateway_died_just_after_renewing_a_deletion() {
    let rig = with_short_terms().await;
    let deletion = kill_after_renewing_a_deletion(&rig).await;
    // The rebuild may now take any time.
    renew_all(&rig).await;
    rebuild_after(&rig, deletion.ends).await;
    assert_eq!(first_answer(&rig.s3(), "deleted").await, None);
    assert_eq!(rig.read("live").await.unwrap(), b"live"[..]);
}

#[tokio::test]
async fn but_it_shows_no_deleted_file_once_that_renewal_has_run_out() {
    let rig = with_short_terms().await;
    let (network, deletion) = (rig.network(), kill_after_renewing_a_deletion(&rig).await);
    let has_ended = async || {
        network.ask_until(Committee::quorum, &Locate(deletion.id), PATIENCE).await == Ok(None)
    };
    wait_for("the deletion to end", has_ended).await;
    rebuild_after(&rig, deletion.ends).await;
    assert_eq!(first_answer(&rig.s3(), "never saved").await, None);
    let doubt = rig.read("deleted").await.expect_err("a deleted file is back").to_string();
    assert!(doubt.contains("by its version id"), "{doubt}");
}

#[tokio::test]
async fn a_rebuild_doubts_no_file_although_a_sector_was_unread_for_over_a_term() {
    let rig = with_short_terms().await;
    let s3 = rig.s3();
    rig.save("live", &"live".into()).await;
    rig.save("deleted", &"old".into()).await;
    renew_all(&rig).await;
    let (lit_nodes, dark_nodes) = move_to_new_nodes(&rig).await;
    wait_for("a deletion", async || s3.delete(BUCKET, "deleted").await.is_ok()).await;
    let first_end = rig.status().await.window.after(rig.profile().term_windows + 1);
    join_all(dark_nodes.iter().map(Process::kill)).await;
    join_all(lit_nodes.iter().map(Process::restart)).await;
    rig.restart_gateway(Process::empty_data_dir).await;

    wait_for("the deletion's first term to end", async || rig.status().await.window > first_end)
        .await;
    rig.gateways()[0].kill().await;
    renew_all(&rig).await;
    join_all(dark_nodes.iter().map(Process::restart)).await;
    rebuild_after(&rig, first_end).await;
    assert_eq!(first_answer(&s3, "deleted").await, None);
    assert_eq!(rig.read("live").await.unwrap(), b"live"[..]);
}

#[tokio::test]
async fn a_gateway_that_is_cut_off_from_the_verifiers_holds_up_no_other() {
    let rig = Setup { gateways: 2, ..three_nodes() }.start().await;
    let ([older, younger], healthy) = (<[_; 2]>::try_from(rig.gateways()).unwrap(), rig.s3_at(1));
    let (cable, mut genesis) = (Cable::default(), rig.network().genesis().clone());
    for verifier in &mut genesis.committee.verifiers {
        let address = &mut verifier.peer.address;
        *address = cable.lead_to(address.parse().unwrap()).await.to_string();
    }
    let network_file = rig.path("cabled.json");
    fs::write(&network_file, serde_json::to_vec(&genesis).unwrap()).unwrap();
    join_all([older.kill(), younger.kill()]).await;
    older.write_config(&gateway::Config { network_file, ..older.config() });
    older.restart().await;
    rig.wait_for_gateway().await;
    younger.restart().await;
    wait_for("the younger", async || healthy.is_ready().await).await;

    // Only the leader writes the file of usage, as only it renews.
    cable.cut();
    let statement = config(&rig).tenants_file.with_file_name(format!("usage-{}.json", older.id));
    healthy.ensure_bucket(BUCKET).await.unwrap();
    healthy.put(BUCKET, "file", random_bytes(1000)).await.unwrap();
    wait_for("a chore to be done", async || statement.exists()).await;

    join_all([older.kill(), younger.kill()]).await;
    older.restart().await;
    let has_joined = async || {
        let stream = tokio::net::TcpStream::connect(older.config::<gateway::Config>().listen);
        stream.await.ok()?;
        Some(older.metrics_page().await)
    };
    wait_for_some("the older to join", has_joined).await;
    younger.restart().await;
    wait_for("the younger", async || healthy.is_ready().await).await;
    assert!(first_answer(&healthy, "file").await.is_some());
}

async fn write_only_client(rig: &Rig) -> S3 {
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let scope = Scope { access: Access::WriteOnly, bucket: None, ..Scope::default() };
    let key = Tenants::edit(&config(rig).tenants_file, |it| it.issue_key("lab", scope)).unwrap();
    let credentials = Credentials::new(&key.id, key.secret.expose());
    S3::new(&rig.s3_endpoint(0), credentials).unwrap()
}

#[tokio::test]
async fn a_write_only_key_s_repeat_replaces_no_file_whose_nodes_are_only_stalled() {
    let mut setup = three_nodes();
    // No challenge is missed within the stall.
    (setup.profile.deadline_ms, setup.profile.window_slots) = (8000, 60);
    setup.profile.grace_ms = 24_000;
    let (rig, bytes) = (setup.start().await, random_bytes(1000));
    let instrument = write_only_client(&rig).await;
    instrument.put(BUCKET, "file", bytes.clone()).await.unwrap();
    rig.nodes().iter().for_each(rig::Process::pause);
    let is_saving = async || rig.gateways()[0].metric("writes_in_flight").await > 0.0;
    tokio::select! {
        repeat = instrument.put(BUCKET, "file", bytes) => {
            assert_refused(repeat, (503, "ServiceUnavailable"));
        }
        () = wait_for("an answer", is_saving) => panic!("the file is being saved again"),
    }
}

#[tokio::test]
async fn a_write_only_key_s_repeat_drops_no_tags_although_the_file_s_nodes_have_failed() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    let instrument = write_only_client(&rig).await;
    let send = async |key| instrument.put(BUCKET, key, bytes.clone()).await;
    send("tagged").await.unwrap();
    let saved = client::health::Footprint::of(&rig.s3().receipt(BUCKET, "tagged").await.unwrap());
    let tags = ["--key=tagged", "--tagging=TagSet=[{Key=state,Value=reviewed}]"];
    crate::gateway_faults::s3api(&rig, "put-object-tagging", &tags).await;

    move_to_new_nodes(&rig).await;
    wait_for("a save", async || send("new").await.is_ok()).await;
    crate::restores::until_shown_lost(&rig, &saved).await;
    wait_for("the gateway to see the loss", async || {
        let refusal = send("tagged").await.map(drop).expect_err("the file was replaced");
        refusal.to_string().contains("would drop the tags")
    })
    .await;
}

#[tokio::test]
async fn a_write_only_key_saves_a_lost_file_again_but_not_one_that_is_kept() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    let instrument = write_only_client(&rig).await;
    let send = async || instrument.put(BUCKET, "file", bytes.clone()).await.is_ok();
    assert!(send().await && send().await);
    assert_eq!(usage(&rig).versions, 1);

    move_to_new_nodes(&rig).await;
    wait_for("a save", send).await;
    assert_eq!(rig.read("file").await.unwrap(), bytes);
    let other = instrument.put(BUCKET, "file", random_bytes(1000)).await;
    assert_refused(other, (403, "AccessDenied"));
}

#[tokio::test]
async fn no_file_ends_while_the_tenants_file_is_missing() {
    let profile = Profile { open_windows: 1, term_windows: 8, ..small_profile() };
    let (rig, bytes) = (Setup { profile, ..three_nodes() }.start().await, random_bytes(10));
    let (s3, tenants) = (rig.s3(), config(&rig).tenants_file);
    rig.save("file", &bytes).await;
    fs::rename(&tenants, rig.path("away")).unwrap();
    let (was_ready, listing) = (s3.is_ready().await, s3.list(BUCKET, "").await);
    rig.gateways()[0].kill().await;
    rig.gateways()[0].restart().await;
    rig.wait_for_windows(rig.profile().open_windows + rig.profile().term_windows + 5).await;

    fs::rename(rig.path("away"), tenants).unwrap();
    rig.wait_for_gateway().await;
    assert_eq!(rig.read("file").await.unwrap(), bytes);
    assert!(!was_ready && listing.is_err_and(|error| error.is_refusal()));
}
