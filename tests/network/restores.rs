//! A gateway after its ledger, its disk or its nodes have lost what it was told.

use std::fs;
use std::path::PathBuf;

use bytes::Bytes;
use client::Reader;
use client::health::{Footprint, HealthChecker};
use futures::future::join_all;
use protocol::calls::question::IDS_PER_HISTORY;
use protocol::{Credits, Profile};
use rig::{
    BUCKET, PATIENCE, Process, Ran, Rig, Setup, free_address, random_bytes, small_profile,
    wait_for, wait_for_some,
};
use serde_json::{Value, json};

use crate::backups::{back_up, restore};
use crate::damage::three_nodes;
use crate::endings::{
    close_sectors, lose_the_catalogue, renew, renew_all, sectors_of, wait_for_end_of_term,
};
use crate::gateway_faults::{copy_files, halt_ledger, s3api};
use crate::gateways::{first_answer, s3api_at};
use crate::keeping::move_to_new_nodes;
use crate::large_uploads::spooled_parts;
use crate::leases::apart;
use crate::s3::{assert_refused, config, usage};
use crate::verifiers::wait_until_it_answers;

/// Takes a backup, lets `meanwhile` happen, and then restores it. The gateway is left stopped.
async fn undo<T>(rig: &Rig, meanwhile: impl Future<Output = T>) -> T {
    let and_stop_gateways = async {
        let outcome = meanwhile.await;
        join_all(rig.gateways().iter().map(Process::kill)).await;
        outcome
    };
    undo_at_the_verifiers(rig, and_stop_gateways).await
}

async fn undo_at_the_verifiers<T>(rig: &Rig, meanwhile: impl Future<Output = T>) -> T {
    hurry_checkpoints(rig).await;
    back_up(rig).await;
    let outcome = meanwhile.await;
    restore_all(rig, "backup", "1").await;
    outcome
}

async fn hurry_checkpoints(rig: &Rig) {
    let verifiers = rig.verifiers();
    // Checkpoints come every 256 blocks.
    let hurry = |config: &mut verifier::Config| config.timing.idle_block_ms = 20;
    join_all(verifiers.iter().map(|verifier| verifier.reconfigure(hurry))).await;
    wait_until_it_answers(rig, &verifiers[0]).await;
}

async fn restore_all(rig: &Rig, file: &str, number: &str) {
    let verifiers = rig.verifiers();
    join_all(verifiers.iter().map(Process::kill)).await;
    for verifier in &verifiers {
        restore(rig, verifier, file, number).await.ok();
        verifier.restart().await;
    }
    wait_until_it_answers(rig, &verifiers[0]).await;
}

#[tokio::test]
async fn files_and_deletions_from_after_a_backup_are_saved_again_at_no_charge() {
    let rig = three_nodes().start().await;
    let (s3, [old, small, large]) = (rig.s3(), [1000, 2000, 1 << 20].map(random_bytes));
    for key in ["deleted", "deleted twice", "overwritten"] {
        rig.save(key, &old).await;
    }
    let later = [("overwritten", &small), ("small", &small), ("large", &large)];
    undo(&rig, async {
        for key in ["deleted", "deleted twice"] {
            wait_for("a deletion", async || s3.delete(BUCKET, key).await.is_ok()).await;
        }
        for (key, bytes) in later {
            wait_for("a save", async || s3.put(BUCKET, key, bytes.clone()).await.is_ok()).await;
        }
        rig.cli(["get", "s3://lab/small", "copy"]).await.ok();
    })
    .await;
    let charged = usage(&rig);
    rig.gateways()[0].restart().await;
    wait_for("a deletion", async || s3.delete(BUCKET, "deleted twice").await.is_ok()).await;
    for (key, _) in later {
        let is_on_the_ledger = async || {
            let sectors = sectors_of(&s3.receipt(BUCKET, key).await.unwrap());
            sectors.iter().all(|sector| sector.0 >= IDS_PER_HISTORY)
        };
        wait_for("a file to be saved again", is_on_the_ledger).await;
    }
    let passes = r#"job_runs_total{job="restore",outcome="ok"}"#;
    wait_for("a whole pass", async || rig.gateways()[0].metric(passes).await > 0.0).await;
    // The lab's receipt is for the same version, but for its first pieces.
    rig.cli(["get", "s3://lab/small", "copy"]).await.ok();

    lose_the_catalogue(&rig).await;
    assert_eq!(s3.list(BUCKET, "").await.unwrap(), ["large", "overwritten", "small"]);
    for (key, bytes) in later {
        assert!(rig.read(key).await.unwrap() == bytes, "{key}");
    }
    assert_eq!(usage(&rig), charged);
}

#[tokio::test]
async fn a_file_whose_three_replicas_moved_after_a_backup_is_saved_again_and_found_by_a_rebuild() {
    let (rig, bytes) = (Setup::default().start().await, random_bytes(1000));
    let receipt = rig.save("file", &bytes).await;
    rig.wait_until_sealed().await;
    close_sectors(&rig).await;
    let holders = rig.holders(&receipt);
    undo(&rig, async {
        for node in &holders {
            let (id, key) = (node.id.to_string(), node.file("operator.key"));
            rig.cli(["node", "leave", &id, "--key", &key]).await.ok();
        }
        let is_holder = |id| holders.iter().any(|node| node.id == id);
        let have_left = async || !rig.status().await.nodes.iter().any(|it| is_holder(it.id));
        wait_for("the holders to leave", have_left).await;
        join_all(holders.iter().filter(|it| it.pid().is_some()).map(Process::kill)).await;
    })
    .await;
    let charged = usage(&rig);
    // Three nodes are silent, so the search for later writes needs the operator's word to end.
    let (gateway, lost_sectors) =
        (&rig.gateways()[0], vec![protocol::SectorId(IDS_PER_HISTORY - 1)]);
    gateway.write_config(&gateway::Config { lost_sectors, ..gateway.config() });
    gateway.restart().await;
    // The restored ledger takes the old holders for sound until it has challenged them.
    rig.wait_for_windows(1).await;
    wait_for("three proven replicas", async || rig.cli(["audit", "s3://lab"]).await.succeeded)
        .await;
    assert_eq!(
        rig.s3().receipt(BUCKET, "file").await.unwrap().claim.entry.label,
        receipt.claim.entry.label
    );

    rig.restart_gateway(Process::empty_data_dir).await;
    let s3 = rig.s3();
    assert_eq!(wait_for_some("a listing", async || s3.list(BUCKET, "").await.ok()).await, ["file"]);
    assert_eq!(first_answer(&s3, "file").await, Some(bytes));
    assert_eq!(usage(&rig), charged);
}

/// Saves `file`, moves its three replicas to nodes that join after a backup, and restores that. Gives
/// those nodes, which none of the restored network's has heard of. The gateway is left stopped.
async fn move_a_file_to_later_nodes(rig: &Rig) -> Vec<Process> {
    let (first, gateway) = (rig.nodes(), &rig.gateways()[0]);
    rig.save("file", &random_bytes(1000)).await;
    rig.wait_until_sealed().await;
    close_sectors(rig).await;
    let moved_to = undo(rig, async {
        let added = join_all(["north", "south", "east"].map(|at| rig.add_node(at))).await;
        for node in &first {
            let (id, key) = (node.id.to_string(), node.file("operator.key"));
            rig.cli(["node", "leave", &id, "--key", &key]).await.ok();
        }
        wait_for("the holders to leave", async || rig.status().await.nodes.len() == 3).await;
        join_all(first.iter().filter(|it| it.pid().is_some()).map(Process::kill)).await;
        added
    })
    .await;
    join_all(["up", "down", "west"].map(|at| rig.add_node(at))).await;
    let lost_sectors = vec![protocol::SectorId(IDS_PER_HISTORY - 1)];
    gateway.write_config(&gateway::Config { lost_sectors, ..gateway.config() });
    moved_to
}

#[tokio::test]
async fn a_file_that_moved_to_nodes_which_only_the_verifiers_remember_is_saved_again() {
    let rig = three_nodes().start().await;
    let gateway = &rig.gateways()[0];
    move_a_file_to_later_nodes(&rig).await;
    gateway.empty_data_dir();
    gateway.restart().await;
    wait_until_saved_again(&rig, "file").await;
}

#[tokio::test]
#[should_panic(expected = "the rebuild waits for a sector that nothing needs")]
async fn a_rebuild_does_without_a_moved_sector_whose_files_were_all_saved_again() {
    let rig = three_nodes().start().await;
    let (s3, gateway) = (rig.s3(), &rig.gateways()[0]);
    let moved_to = move_a_file_to_later_nodes(&rig).await;
    gateway.restart().await;
    wait_until_saved_again(&rig, "file").await;

    join_all(moved_to.iter().chain([gateway]).map(Process::kill)).await;
    gateway.empty_data_dir();
    let starts = || gateway.log().matches("caught up, and serving").count();
    let earlier = starts();
    gateway.restart().await;
    wait_for("the gateway to serve", async || starts() > earlier).await;
    let is_complete = gateway.metric("catalogue_unread_sectors").await == 0.0;
    assert!(is_complete, "the rebuild waits for a sector that nothing needs");
    assert_eq!(s3.list(BUCKET, "").await.unwrap(), ["file"]);
}

/// Restores a backup from before the file `later`, which lies in sectors that were opened after it.
async fn forget_a_file(rig: &Rig, bytes: &Bytes) {
    rig.save("earlier", &random_bytes(1000)).await;
    undo(rig, async {
        // A gateway that starts closes its old sectors.
        rig.restart_gateway(|_| ()).await;
        rig.wait_for_gateway().await;
        let s3 = rig.s3();
        wait_for("a save", async || s3.put(BUCKET, "later", bytes.clone()).await.is_ok()).await;
    })
    .await;
}

#[tokio::test]
async fn a_file_from_after_a_backup_can_be_read_before_it_is_saved_again() {
    let rig = Setup { gateways: 2, ..three_nodes() }.start().await;
    let bytes = random_bytes(1000);
    forget_a_file(&rig, &bytes).await;
    // With two nodes of three, nothing can be saved, so the file stays in the forgotten sector.
    rig.nodes()[0].kill().await;
    join_all(rig.gateways().iter().map(Process::restart)).await;
    // Only one of them tries to save it again.
    for s3 in [rig.s3_at(0), rig.s3_at(1)] {
        let is_read = async || s3.get(BUCKET, "later").await.is_ok_and(|read| read == bytes);
        wait_for("a read", is_read).await;
    }
}

/// Waits until a file rests on sectors that were opened after the first restore.
async fn wait_until_saved_again(rig: &Rig, key: &str) {
    let is_on_the_ledger = async || {
        let receipt = rig.s3().receipt(BUCKET, key).await;
        receipt.is_ok_and(|it| sectors_of(&it).iter().all(|sector| sector.0 >= IDS_PER_HISTORY))
    };
    wait_for("a file to be saved again", is_on_the_ledger).await;
}

#[tokio::test]
async fn a_forgotten_file_that_is_to_be_renewed_is_not_taken_for_one_that_has_ended() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    forget_a_file(&rig, &bytes).await;
    // As if it had been saved again after an earlier restore, for less time than it is paid for.
    for sql in ["UPDATE dues SET ends = 1", "INSERT INTO undone_files SELECT version FROM dues"] {
        gateway::run_sql(&config(&rig), sql).unwrap();
    }
    // With two nodes of three, nothing can be saved, so the renewal comes first.
    rig.nodes()[0].kill().await;
    let gateway = &rig.gateways()[0];
    let renewals = || gateway.log().matches("files last as long as they are paid for").count();
    let before = renewals();
    gateway.restart().await;
    wait_for("a renewal", async || renewals() > before).await;
    assert_eq!(first_answer(&rig.s3(), "later").await.as_ref(), Some(&bytes));

    rig.nodes()[0].restart().await;
    wait_until_saved_again(&rig, "later").await;
    assert_eq!(rig.read("later").await.unwrap(), bytes);
}

#[tokio::test]
async fn a_forgotten_overwrite_gets_no_delete_marker() {
    let rig = three_nodes().start().await;
    rig.save("later", &random_bytes(1000)).await;
    forget_a_file(&rig, &random_bytes(2000)).await;
    rig.gateways()[0].restart().await;
    wait_until_saved_again(&rig, "later").await;
    // One run may have met the file while it was forgotten, and the next looks again.
    let runs = r#"job_runs_total{job="burials",outcome="ok"}"#;
    wait_for("two runs", async || rig.gateways()[0].metric(runs).await >= 2.0).await;
    let listed = s3api(&rig, "list-object-versions", &["--prefix=later"]).await;
    assert_eq!(listed["DeleteMarkers"], Value::Null);
    assert_eq!(listed["Versions"].as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn a_copy_or_a_repeated_upload_shares_no_piece_from_before_a_restore() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    rig.save("earlier", &bytes).await;
    let s3 = rig.s3();
    let put = async |key| s3.put(BUCKET, key, bytes.clone()).await.is_ok();
    // It may share a segment with the first, of which the backup then has only the start.
    undo(&rig, wait_for("a save", async || put("later").await)).await;
    rig.gateways()[0].restart().await;
    rig.wait_for_gateway().await;
    for source in ["later", "earlier"] {
        let copy = format!("copy-of-{source}");
        let words = ["copy-object", "--key", &copy, "--copy-source", &format!("lab/{source}")];
        wait_for("a copy", async || s3api_at(&rig, 0, &words).await.succeeded).await;
        wait_for("a save", async || put(source).await).await;
        for key in [&copy, source] {
            let sectors = sectors_of(&s3.receipt(BUCKET, key).await.unwrap());
            assert!(sectors.iter().all(|sector| sector.0 >= IDS_PER_HISTORY), "{key}");
            assert_eq!(rig.read(key).await.unwrap(), bytes);
        }
    }
}

/// Whether the usage file says that the ledger has again all that the first restore took from it.
fn is_recovered(rig: &Rig) -> bool {
    let name = format!("usage-{}.json", rig.gateways()[0].id);
    let json = fs::read(config(rig).tenants_file.with_file_name(name)).unwrap_or_default();
    serde_json::from_slice::<Value>(&json).is_ok_and(|it| it["recovered_history"] == 1)
}

#[tokio::test]
async fn a_file_from_after_a_backup_outlasts_the_loss_of_the_catalogue_too() {
    let rig = three_nodes().start().await;
    let (s3, [old, small, large]) = (rig.s3(), [1000, 2000, 2 << 20].map(random_bytes));
    for key in ["deleted", "earlier", "overwritten"] {
        rig.save(key, &old).await;
    }
    // The first may share a segment with the files from before, and the second fills many.
    let later = [("overwritten", &small), ("large", &large), ("later", &small)];
    let labels = undo(&rig, async {
        let mut labels = Vec::new();
        for (key, bytes) in later {
            wait_for("a save", async || s3.put(BUCKET, key, bytes.clone()).await.is_ok()).await;
            labels.push(s3.receipt(BUCKET, key).await.unwrap().claim.entry.label);
        }
        wait_for("a deletion", async || s3.delete(BUCKET, "deleted").await.is_ok()).await;
        labels
    })
    .await;
    let charged = usage(&rig);

    for _ in 0..2 {
        rig.gateways()[0].empty_data_dir();
        rig.gateways()[0].restart().await;
        assert_eq!(first_answer(&s3, "overwritten").await.as_ref(), Some(&small));
        let listed = wait_for_some("a listing", async || s3.list(BUCKET, "").await.ok()).await;
        assert_eq!(listed, ["earlier", "large", "later", "overwritten"]);
        for ((key, bytes), label) in later.iter().zip(&labels) {
            assert!(rig.read(key).await.unwrap() == bytes, "{key}");
            assert_eq!(s3.receipt(BUCKET, key).await.unwrap().claim.entry.label, *label);
        }
        assert_eq!(usage(&rig), charged);
        wait_for("proofs", async || rig.cli(["audit", "s3://lab/large"]).await.succeeded).await;
        wait_for("the usage file", async || is_recovered(&rig)).await;
        rig.gateways()[0].kill().await;
    }
}

/// The catalogue is lost, and an older backup is restored while the nodes are down. `then` is what
/// the operator does with the gateway before turning to a newer backup.
async fn restore_an_older_backup_first(then: impl AsyncFnOnce(&Rig)) {
    let (rig, [old, new]) = (three_nodes().start().await, [1000, 2000].map(random_bytes));
    let (s3, nodes, gateway) = (rig.s3(), rig.nodes(), &rig.gateways()[0]);
    hurry_checkpoints(&rig).await;
    for key in ["deleted", "overwritten"] {
        rig.save(key, &old).await;
    }
    back_up(&rig).await;
    fs::rename(rig.path("backup"), rig.path("older")).unwrap();
    rig.save("overwritten", &new).await;
    wait_for("a deletion", async || s3.delete(BUCKET, "deleted").await.is_ok()).await;
    // The search of the nodes would find masked batches, whatever the ledger has.
    rig.wait_until_tails_are_deleted().await;
    back_up(&rig).await;
    let charged = usage(&rig);

    join_all(nodes.iter().chain([gateway]).map(Process::kill)).await;
    gateway.empty_data_dir();
    restore_all(&rig, "older", "1").await;
    let starts = || gateway.log().matches("caught up, and serving").count();
    let earlier = starts();
    gateway.restart().await;
    wait_for("the gateway to serve", async || starts() > earlier).await;
    then(&rig).await;

    gateway.kill().await;
    restore_all(&rig, "backup", "2").await;
    join_all(nodes.iter().chain([gateway]).map(Process::restart)).await;
    assert!(first_answer(&s3, "overwritten").await == Some(new), "a stale answer");
    let listed = wait_for_some("a listing", async || s3.list(BUCKET, "").await.ok()).await;
    assert_eq!(listed, ["overwritten"]);
    assert_eq!(usage(&rig), charged);
}

#[tokio::test]
async fn a_newer_backup_is_read_although_an_older_one_was_restored_first() {
    restore_an_older_backup_first(async |_| ()).await;
}

#[tokio::test]
async fn a_newer_backup_is_read_although_the_operator_gave_up_on_the_search_after_an_older_one() {
    restore_an_older_backup_first(async |rig| {
        let gateway = &rig.gateways()[0];
        let lost = (0..256).chain([IDS_PER_HISTORY - 1]).map(protocol::SectorId);
        gateway.reconfigure(|it: &mut gateway::Config| it.lost_sectors.extend(lost)).await;
        assert_eq!(first_answer(&rig.s3(), "overwritten").await, None);
        gateway.write_config(&gateway::Config { lost_sectors: Vec::new(), ..gateway.config() });
    })
    .await;
}

#[tokio::test]
async fn a_file_that_was_renewed_for_over_a_term_since_the_backup_is_not_passed_over_in_silence() {
    let profile = Profile { open_windows: 3, term_windows: 8, ..small_profile() };
    let rig = Setup { profile, ..three_nodes() }.start().await;
    let (s3, gateway, [old, new]) = (rig.s3(), &rig.gateways()[0], [1000, 2000].map(random_bytes));
    hurry_checkpoints(&rig).await;
    for key in ["deleted", "overwritten"] {
        rig.save(key, &old).await;
    }
    close_sectors(&rig).await;
    renew_all(&rig).await;
    back_up(&rig).await;
    wait_for("a deletion", async || s3.delete(BUCKET, "deleted").await.is_ok()).await;
    let mut sectors = sectors_of(&rig.save("later", &new).await);
    sectors.extend(sectors_of(&rig.save("overwritten", &new).await));
    // The gateway judges an entry's age by the clock.
    let a_term_old = tokio::time::sleep(rig.profile().window() * rig.profile().term_windows);
    close_sectors(&rig).await;
    renew(&rig, sectors).await;
    a_term_old.await;

    gateway.kill().await;
    gateway.empty_data_dir();
    restore_all(&rig, "backup", "1").await;
    gateway.restart().await;
    rig.wait_for_gateway().await;
    let is_searched = async || {
        gateway.log().contains("2 files are a term old") || s3.list(BUCKET, "").await.is_ok()
    };
    wait_for("a search", is_searched).await;
    for key in ["overwritten", "later"] {
        assert_refused(rig.read(key).await.map(|read| read.len()), (503, "ServiceUnavailable"));
    }

    let lost_history = protocol::SectorId(IDS_PER_HISTORY - 1);
    gateway.reconfigure(|it: &mut gateway::Config| it.lost_sectors.push(lost_history)).await;
    let listed = wait_for_some("a listing", async || s3.list(BUCKET, "").await.ok()).await;
    assert_eq!(listed, ["later", "overwritten"]);
    for key in listed {
        assert!(first_answer(&s3, &key).await.as_ref() == Some(&new), "{key}");
    }
}

/// Restores a backup with a sector that has since ended, and says whether the gateway waits for that
/// before it serves. `meanwhile` is done to the stopped gateway.
async fn waits_for_an_ended_sector(meanwhile: fn(&Process)) -> bool {
    let profile = Profile { open_windows: 3, term_windows: 8, ..small_profile() };
    let (rig, bytes) = (Setup { profile, ..three_nodes() }.start().await, random_bytes(1000));
    let gateway = &rig.gateways()[0];
    hurry_checkpoints(&rig).await;
    rig.make_bucket_without_renewal(BUCKET).await;
    let kept = rig.save("kept", &bytes).await;
    close_sectors(&rig).await;
    renew(&rig, sectors_of(&kept)).await;
    let ended = rig.save("ended", &random_bytes(1000)).await;
    close_sectors(&rig).await;
    back_up(&rig).await;
    wait_for_end_of_term(&rig, &ended).await;
    // The nodes delete it within a window.
    rig.wait_for_windows(2).await;

    gateway.kill().await;
    meanwhile(gateway);
    restore_all(&rig, "backup", "2").await;
    gateway.restart().await;
    let sector = format!(r#""sector":"{}""#, ended.claim.record.place.sector);
    let awaits_it =
        |line: &str| line.contains("cannot read all the names") && line.contains(&sector);
    let (s3, has_waited) = (rig.s3(), async || gateway.log().lines().any(awaits_it));
    tokio::select! {
        answer = first_answer(&s3, "kept") => assert_eq!(answer, Some(bytes)),
        () = wait_for("an answer", has_waited) => {}
    }
    has_waited().await
}

#[tokio::test]
async fn a_sector_that_has_ended_since_the_backup_holds_up_no_name_after_a_second_restore() {
    assert!(!waits_for_an_ended_sector(|_| ()).await, "the gateway waited for an ended sector");
}

#[tokio::test]
#[should_panic(expected = "the gateway waited for an ended sector")]
async fn nor_does_it_if_the_catalogue_is_lost_too() {
    let waited = waits_for_an_ended_sector(Process::empty_data_dir).await;
    assert!(!waited, "the gateway waited for an ended sector");
}

#[tokio::test]
async fn an_old_catalogue_serves_the_copy_that_was_saved_again_after_one_restore_or_two() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    let (s3, gateway, old_disk) = (rig.s3(), &rig.gateways()[0], rig.path("old disk"));
    rig.save("earlier", &random_bytes(1000)).await;
    let (first, added) = undo(&rig, async {
        let nodes = move_to_new_nodes(&rig).await;
        wait_for("a save", async || s3.put(BUCKET, "later", bytes.clone()).await.is_ok()).await;
        nodes
    })
    .await;
    // As if the backup were many windows older, so that the first copy seems to last the longer.
    for table in ["versions", "dues"] {
        gateway::run_sql(&config(&rig), &format!("UPDATE {table} SET ends = ends + 100")).unwrap();
    }
    copy_files(&gateway.data_dir, &old_disk);
    join_all(first.iter().chain([gateway]).map(Process::restart)).await;
    wait_until_saved_again(&rig, "later").await;
    wait_for("the usage file", async || is_recovered(&rig)).await;
    // Only these had the first copy.
    join_all(added.iter().chain([gateway]).map(Process::kill)).await;
    let lost_sectors = vec![protocol::SectorId(2 * IDS_PER_HISTORY - 1)];
    gateway.write_config(&gateway::Config { lost_sectors, ..gateway.config() });

    for restores in [1, 2] {
        if restores == 2 {
            fs::remove_file(rig.path("backup")).unwrap();
            back_up(&rig).await;
            restore_all(&rig, "backup", "2").await;
        }
        gateway.empty_data_dir();
        copy_files(&old_disk, &gateway.data_dir);
        gateway.restart().await;
        wait_until_saved_again(&rig, "later").await;
        assert_eq!(first_answer(&s3, "later").await.as_ref(), Some(&bytes), "{restores}");
        gateway.kill().await;
    }
}

#[tokio::test]
async fn a_file_does_not_outlast_its_term_on_a_copy_that_a_restore_has_cut_off() {
    let profile = Profile { open_windows: 4, term_windows: 4, ..small_profile() };
    let rig = Setup { profile, ..three_nodes() }.start().await;
    hurry_checkpoints(&rig).await;
    close_sectors(&rig).await;
    rig.make_bucket_without_renewal(BUCKET).await;
    let earlier = sectors_of(&rig.save("earlier", &random_bytes(1000)).await);
    renew(&rig, earlier.clone()).await;
    back_up(&rig).await;
    // One of a few is likely to share the sector, which the backup has only the start of.
    let mut key = String::new();
    for number in 0..8 {
        key = format!("later {number}");
        if sectors_of(&rig.save(&key, &random_bytes(1000)).await) == earlier {
            break;
        }
    }
    rig.gateways()[0].kill().await;
    restore_all(&rig, "backup", "1").await;
    rig.gateways()[0].restart().await;
    wait_until_saved_again(&rig, &key).await;
    wait_for_end_of_term(&rig, &rig.s3().receipt(BUCKET, &key).await.unwrap()).await;
    let is_gone =
        async || rig.s3().list(BUCKET, "").await.is_ok_and(|listed| !listed.contains(&key));
    wait_for("the file to be unlisted", is_gone).await;
}

/// They are not started.
async fn register_three_nodes(rig: &Rig) -> Vec<Process> {
    join_all(["north", "south", "east"].map(|at| rig.register_node(at))).await
}

/// Another catalogue may have had the key since, and have saved something on the silent nodes.
#[tokio::test]
async fn even_a_catalogue_that_is_as_it_was_left_waits_for_silent_nodes_after_a_restore() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    rig.save("file", &bytes).await;
    let silent = register_three_nodes(&rig).await;
    undo(&rig, async {}).await;
    rig.gateways()[0].restart().await;
    rig.wait_for_gateway().await;
    assert_refused(rig.read("file").await, (503, "ServiceUnavailable"));
    join_all(silent.iter().map(Process::restart)).await;
    assert_eq!(first_answer(&rig.s3(), "file").await, Some(bytes));
}

#[tokio::test]
async fn a_stopped_gateway_whose_lease_is_in_the_backup_serves_what_its_successor_saved() {
    let (rig, [old, new]) = (three_nodes().start().await, [1000, 2000].map(random_bytes));
    let (s3, gateway, first) = (rig.s3(), &rig.gateways()[0], config(&rig));
    rig.save("file", &old).await;
    undo(&rig, async {
        gateway.reconfigure(|it: &mut gateway::Config| it.data_dir = rig.path("standby")).await;
        wait_for("a save", async || s3.put(BUCKET, "file", new.clone()).await.is_ok()).await;
    })
    .await;
    gateway.write_config(&first);
    gateway.restart().await;
    assert!(first_answer(&s3, "file").await == Some(new), "a stale answer");
}

#[tokio::test]
async fn so_does_a_gateway_that_slept_through_its_successor_and_the_restore() {
    let (rig, new) = (apart(false).await, random_bytes(2000));
    let ([first, second], theirs) = (<[_; 2]>::try_from(rig.gateways()).unwrap(), rig.s3_at(1));
    undo_at_the_verifiers(&rig, async {
        first.pause();
        second.restart().await;
        wait_for("a save", async || theirs.put(BUCKET, "key", new.clone()).await.is_ok()).await;
        second.kill().await;
    })
    .await;
    first.resume();
    assert!(first_answer(&rig.s3_at(0), "key").await == Some(new), "a stale answer");
}

#[tokio::test]
async fn a_running_node_tells_a_restored_ledger_of_its_move_again() {
    let (rig, listen) = (three_nodes().start().await, free_address());
    let node = &rig.nodes()[0];
    let is_known = async || rig.node_status(node).await.address == listen.to_string();
    let passes = async || node.metric(r#"job_runs_total{job="offer",outcome="ok"}"#).await;
    undo(&rig, async {
        node.reconfigure(|it: &mut node::Config| (it.listen, it.public_address) = (listen, None))
            .await;
        wait_for("the new address", is_known).await;
        // By then the node has asked again, and has heard that the ledger knows the address.
        wait_for("the offer", async || passes().await > 0.0).await;
        rig.wait_for_windows(1).await;
    })
    .await;
    wait_for("the restored ledger to have the new address", is_known).await;
}

#[tokio::test]
async fn a_write_that_was_refused_after_three_nodes_took_it_stays_refused_after_a_restore() {
    // The refusal comes after so many ticks, and with every node dead a tick can take 4 s.
    let profile = Profile { append_ticks: 60, ..small_profile() };
    let rig = Setup { profile, ..three_nodes() }.start().await;
    let [saved, refused] = [1000, 2000].map(random_bytes);
    let (s3, nodes) = (rig.s3(), rig.nodes());
    rig.save("file", &saved).await;
    let stalls = || rig.gateways()[0].log().matches("the check has stalled").count();
    undo(&rig, async {
        let (halted, earlier) = (halt_ledger(&rig), stalls());
        let lose_the_nodes = async {
            wait_for("three nodes to take the batch", async || stalls() > earlier).await;
            join_all(nodes.iter().map(Process::kill)).await;
            halted.iter().for_each(Process::resume);
        };
        let (answer, ()) = tokio::join!(s3.put(BUCKET, "file", refused), lose_the_nodes);
        assert_refused(answer, (503, "ServiceUnavailable"));
        // As if the batch had been checked, so that only the catalogue knows of the refusal.
        for node in &nodes {
            let markers = batch_files(node).into_iter().map(|it| it.with_extension("unchecked"));
            let markers = Vec::from_iter(markers.filter(|it| it.try_exists().unwrap()));
            assert!(!markers.is_empty(), "a node does not have the refused batch");
            markers.iter().try_for_each(fs::remove_file).unwrap();
        }
        join_all(nodes.iter().map(Process::restart)).await;
    })
    .await;
    rig.gateways()[0].restart().await;
    assert!(first_answer(&s3, "file").await == Some(saved), "a refused write appeared");
}

/// The files of a node's masked batches.
pub(crate) fn batch_files(node: &Process) -> Vec<PathBuf> {
    let files = fs::read_dir(node.data_dir.join("tails-1")).unwrap().flatten();
    files.filter(|it| it.metadata().is_ok_and(|it| it.len() > 0)).map(|it| it.path()).collect()
}

#[tokio::test]
async fn a_refused_write_that_two_nodes_took_before_they_restarted_does_not_hold_up_a_restore() {
    let (rig, [saved, refused]) = (three_nodes().start().await, [1000, 2000].map(random_bytes));
    let (s3, nodes, gateway) = (rig.s3(), rig.nodes(), &rig.gateways()[0]);
    rig.save("file", &saved).await;
    undo(&rig, async {
        // A new sector is surely not closed in the backup.
        rig.restart_gateway(|_| ()).await;
        rig.wait_for_gateway().await;
        rig.save("other", &saved).await;
        let earlier = Vec::from_iter(nodes.iter().flat_map(batch_files));
        nodes[0].pause();
        let lose_the_nodes = async {
            let is_new = |file: &PathBuf| {
                !earlier.contains(file)
                    && file.metadata().is_ok_and(|it| it.len() > proof::PAGE_BYTES as u64)
            };
            let has_it = |node| batch_files(node).iter().any(is_new);
            wait_for("two nodes to take the batch", async || nodes[1..].iter().all(has_it)).await;
            join_all(nodes.iter().map(Process::kill)).await;
            join_all(nodes[1..].iter().map(Process::restart)).await;
        };
        let (answer, ()) = tokio::join!(s3.put(BUCKET, "file", refused), lose_the_nodes);
        assert_refused(answer, (503, "ServiceUnavailable"));
    })
    .await;
    gateway.empty_data_dir();
    join_all([&nodes[0], gateway].map(Process::restart)).await;
    assert!(first_answer(&s3, "file").await == Some(saved), "a refused write appeared");
}

/// The ledger knows the overwritten version, and the catalogue is an old copy that agrees with it.
/// The newer one is on nodes that joined after the backup.
#[tokio::test]
async fn a_forgotten_overwrite_gives_an_error_until_its_nodes_vouch_for_it_or_the_operator_does() {
    let (rig, [old, new]) = (three_nodes().start().await, [1000, 2000].map(random_bytes));
    let (s3, old_disk) = (rig.s3(), rig.path("old disk"));
    rig.save("file", &old).await;
    let first = rig.nodes();
    rig.restart_gateway(|gateway| copy_files(&gateway.data_dir, &old_disk)).await;
    rig.wait_for_gateway().await;
    let added = undo(&rig, async {
        let added = register_three_nodes(&rig).await;
        let knows_them = |node: &Process| {
            let directory =
                fs::read_to_string(node.data_dir.join("nodes.json")).unwrap_or_default();
            added.iter().all(|it| directory.contains(&it.id.to_string()))
        };
        wait_for("the directories", async || first.iter().all(knows_them)).await;
        join_all(first.iter().map(Process::kill)).await;
        join_all(added.iter().map(Process::restart)).await;
        wait_for("a save", async || s3.put(BUCKET, "file", new.clone()).await.is_ok()).await;
        join_all(added.iter().map(Process::kill)).await;
        added
    })
    .await;
    join_all(first.iter().map(Process::restart)).await;
    let gateway = &rig.gateways()[0];
    gateway.empty_data_dir();
    copy_files(&old_disk, &gateway.data_dir);
    gateway.restart().await;
    rig.wait_for_gateway().await;
    assert_refused(rig.read("file").await, (503, "ServiceUnavailable"));

    // One node's word could be a replay of an upload that was refused.
    added[0].restart().await;
    let searched = async || gateway.log().contains("too few nodes agree on 1 entries");
    wait_for("a search", searched).await;
    assert_refused(rig.read("file").await, (503, "ServiceUnavailable"));
    let lost_history = protocol::SectorId(IDS_PER_HISTORY - 1);
    gateway.reconfigure(|it: &mut gateway::Config| it.lost_sectors.push(lost_history)).await;
    assert_eq!(first_answer(&s3, "file").await, Some(new));
}

/// Overwrites a file on three nodes that join after the backup, while all the others are down. Then
/// `lose` destroys the gateway's catalogue.
async fn overwrite_on_nodes_that_no_other_knows(lose: impl AsyncFnOnce(&Rig, &Process)) {
    let (rig, [old, new]) = (three_nodes().start().await, [1000, 2000].map(random_bytes));
    let (s3, first, gateway) = (rig.s3(), rig.nodes(), &rig.gateways()[0]);
    rig.save("file", &old).await;
    undo(&rig, async {
        join_all(first.iter().map(Process::kill)).await;
        let added = register_three_nodes(&rig).await;
        join_all(added.iter().map(Process::restart)).await;
        let knows_them = async || {
            let json = fs::read_to_string(gateway.data_dir.join("nodes.json")).unwrap_or_default();
            added.iter().all(|it| json.contains(&it.id.to_string()))
        };
        wait_for("the gateway's directory", knows_them).await;
        wait_for("a save", async || s3.put(BUCKET, "file", new.clone()).await.is_ok()).await;
    })
    .await;
    join_all(first.iter().map(Process::restart)).await;
    lose(&rig, gateway).await;
    gateway.restart().await;
    assert!(first_answer(&s3, "file").await == Some(new), "the later nodes were not searched");
}

#[tokio::test]
async fn nodes_that_only_the_gateway_knows_of_are_searched_after_a_restore() {
    overwrite_on_nodes_that_no_other_knows(async |rig, gateway| {
        // As if they had run a build that keeps no directory.
        for verifier in rig.verifiers() {
            verifier.kill().await;
            fs::remove_file(verifier.file("secrets/nodes.json")).unwrap();
            verifier.restart().await;
        }
        let directory = gateway.data_dir.join("nodes.json");
        let json = fs::read(&directory).unwrap();
        gateway.empty_data_dir();
        fs::write(directory, json).unwrap();
    })
    .await;
}

#[tokio::test]
async fn nodes_that_only_the_verifiers_remember_are_searched_after_a_restore() {
    overwrite_on_nodes_that_no_other_knows(async |_, gateway| gateway.empty_data_dir()).await;
}

#[tokio::test]
async fn a_gap_that_is_longer_than_its_sector_does_not_stop_a_start() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    let sector = rig.save("file", &bytes).await.claim.record.place.sector;
    // As if the gateway had been catching up when the ledger went back to a shorter sector.
    let gap = format!("INSERT INTO gaps VALUES ({}, 0, 8, 0, 0)", sector.0);
    rig.restart_gateway(|_| gateway::run_sql(&config(&rig), &gap).unwrap()).await;
    rig.wait_for_gateway().await;
    assert_eq!(rig.read("file").await.unwrap(), bytes);
}

#[tokio::test]
async fn a_lone_gateway_serves_reads_however_often_it_restarts_during_a_halt() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    rig.save("file", &bytes).await;
    let paused = halt_ledger(&rig);
    for _ in 0..3 {
        rig.restart_gateway(|_| ()).await;
        assert_eq!(first_answer(&rig.s3(), "file").await.unwrap(), bytes);
    }
    paused.iter().for_each(Process::resume);
    rig.wait_for_gateway().await;
    rig.save("later", &bytes).await;
}

/// Begins an upload to the key `f`, and gives the option that names it.
async fn begin_upload(rig: &Rig) -> String {
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let begun = s3api(rig, "create-multipart-upload", &["--key=f"]).await;
    format!("--upload-id={}", begun["UploadId"].as_str().unwrap())
}

/// Sends the file `part`, and gives the option that lists it for a completion.
async fn send_part(rig: &Rig, id: &str, number: u32) -> String {
    let numbered = format!("--part-number={number}");
    let sent: Value = s3api(rig, "upload-part", &["--key=f", id, &numbered, "--body=part"]).await;
    let parts = json!({ "Parts": [{ "PartNumber": number, "ETag": sent["ETag"] }] });
    format!("--multipart-upload={parts}")
}

#[tokio::test]
async fn an_old_disk_does_not_undo_an_abort() {
    let rig = three_nodes().start().await;
    let (id, old_disk) = (begin_upload(&rig).await, rig.path("old disk"));
    fs::write(rig.path("part"), random_bytes(1000)).unwrap();
    let parts = send_part(&rig, &id, 1).await;
    let spooled = format!("spool/{}", id.trim_start_matches("--upload-id="));
    let copy_disk = |from: &std::path::Path, to: &std::path::Path| {
        copy_files(from, to);
        copy_files(&from.join(&spooled), &to.join(&spooled));
    };
    rig.restart_gateway(|gateway| copy_disk(&gateway.data_dir, &old_disk)).await;
    rig.wait_for_gateway().await;
    s3api_at(&rig, 0, &["abort-multipart-upload", "--key=f", &id]).await.ok();

    rig.restart_gateway(|gateway| {
        gateway.empty_data_dir();
        copy_disk(&old_disk, &gateway.data_dir);
    })
    .await;
    rig.wait_for_gateway().await;
    let completed = s3api_at(&rig, 0, &["complete-multipart-upload", "--key=f", &id, &parts]).await;
    completed.fails_with("NoSuchUpload");
    assert_refused(rig.read("f").await, (404, "NoSuchKey"));
}

#[tokio::test]
async fn an_upload_whose_early_part_is_lost_is_completed_once_the_part_is_sent_again() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(100_000));
    let id = begin_upload(&rig).await;
    fs::write(rig.path("part"), &bytes).unwrap();
    // A part is saved at once if its number times its size is over 16 MiB.
    send_part(&rig, &id, 200).await;
    wait_for("the part to be saved", async || spooled_parts(&rig) == 0).await;
    close_sectors(&rig).await;

    move_to_new_nodes(&rig).await;
    let parts = send_part(&rig, &id, 200).await;
    let complete = ["complete-multipart-upload", "--key=f", &id, &parts];
    wait_for("the completion", async || s3api_at(&rig, 0, &complete).await.succeeded).await;
    assert!(rig.read("f").await.unwrap() == bytes);
    assert_eq!(usage(&rig).spent, rig.s3().quote(&[100_000]).await.unwrap().price);
}

#[tokio::test]
async fn a_completion_asks_for_an_early_part_that_the_network_has_lost() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(100_000));
    let id = begin_upload(&rig).await;
    fs::write(rig.path("part"), &bytes).unwrap();
    let parts = send_part(&rig, &id, 200).await;
    wait_for("the part to be saved", async || spooled_parts(&rig) == 0).await;
    // It is on the same nodes as the part.
    let witness = Footprint::of(&rig.save("witness", &"bytes".into()).await);
    close_sectors(&rig).await;
    move_to_new_nodes(&rig).await;
    wait_for("a save", async || rig.s3().put(BUCKET, "new", "bytes".into()).await.is_ok()).await;
    wait_for("the loss to show", async || {
        let health = HealthChecker::new(Reader::new(rig.network()), PATIENCE);
        matches!(health.is_kept(&witness).await, Ok(false))
    })
    .await;
    rig.wait_for_windows(2).await;

    let complete = ["complete-multipart-upload", "--key=f", &id, &parts];
    s3api_at(&rig, 0, &complete).await.fails_with("PartUnavailable");
    send_part(&rig, &id, 200).await;
    wait_for("the completion", async || s3api_at(&rig, 0, &complete).await.succeeded).await;
    assert!(rig.read("f").await.unwrap() == bytes);
}

#[tokio::test]
async fn a_tenant_without_credit_cannot_abort_uploads_without_end() {
    let rig = three_nodes().start().await;
    let (key, s3) = rig.add_tenant("broke", Credits::ZERO);
    s3.ensure_bucket(BUCKET).await.unwrap();
    let call = async |words: &[&str]| {
        let mut aws = rig.command("aws");
        aws.env("AWS_CONFIG_FILE", "/dev/null").env_remove("AWS_PROFILE");
        aws.env("AWS_ACCESS_KEY_ID", &key.id).env("AWS_SECRET_ACCESS_KEY", key.secret.expose());
        Ran::of(aws.arg("s3api").args(words).args(["--bucket=lab", "--key=f"])).await
    };
    for _ in 0..8 {
        let begun: Value = call(&["create-multipart-upload"]).await.json();
        let id = format!("--upload-id={}", begun["UploadId"].as_str().unwrap());
        call(&["abort-multipart-upload", &id]).await.ok();
    }
    call(&["create-multipart-upload"]).await.fails_with("AccountProblem");
}
