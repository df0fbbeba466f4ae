//! A verifier that has lost every checkpoint restores its last backup, and replays the blocks since.

use std::fs;

use futures::future::join_all;
use rig::{Process, Ran, Rig, random_bytes, wait_for, wait_for_some};
use verifier::backup::{Contents, Restored};

use crate::damage::three_nodes;
use crate::restores::Acknowledged;
use crate::rollbacks::wait_until_the_loss_is_reported;
use crate::verifiers::wait_until_it_answers;

/// Makes idle blocks, and so checkpoints, come ten times as fast, and changes any other settings.
pub(crate) async fn hurry_checkpoints(rig: &Rig, change: fn(&mut verifier::Config)) {
    let verifiers = rig.verifiers();
    let hurry = |config: &mut verifier::Config| {
        config.timing.idle_block_ms = 20;
        change(config);
    };
    join_all(verifiers.iter().map(|verifier| verifier.reconfigure(hurry))).await;
    join_all(verifiers.iter().map(|verifier| wait_until_it_answers(rig, verifier))).await;
}

fn has_first_blocks(verifier: &Process) -> bool {
    verifier.dir.join("secrets/blocks/0-blocks-values/0000000000000000").exists()
}

pub(crate) async fn wait_until_first_blocks_are_gone(rig: &Rig) {
    wait_for("blocks to be deleted", async || !rig.verifiers().iter().any(has_first_blocks)).await;
}

async fn command(rig: &Rig, verifier: &Process, verb: &str, file: &str) -> Ran {
    let (file, config) = (verifier.file(file), verifier.file("config.toml"));
    rig.cli(["verifier", verb, &file, "--config", &config, "--json"]).await
}

/// Has every verifier back up a state no older than the present one, as `backup` in its own folder.
pub(crate) async fn back_up(rig: &Rig) -> Vec<Contents> {
    let verifiers = rig.verifiers();
    let height = verifiers[0].metric("verifier_height").await;
    let back_up = async |verifier: &Process| {
        let is_due = async || verifier.metric("verifier_checkpoint_height").await >= height;
        wait_for("a checkpoint", is_due).await;
        let attempt = async || {
            _ = fs::remove_file(verifier.file("backup"));
            let ran = command(rig, verifier, "backup", "backup").await;
            ran.succeeded.then(|| ran.json::<Contents>()).filter(|it| it.height as f64 >= height)
        };
        wait_for_some("a backup", attempt).await
    };
    join_all(verifiers.iter().map(back_up)).await
}

fn lose_every_checkpoint(verifier: &Process) {
    verifier.empty_data_dir();
    fs::remove_dir_all(verifier.file("secrets/backup")).unwrap();
}

async fn restore(rig: &Rig, verifiers: &[Process]) {
    for verifier in verifiers {
        lose_every_checkpoint(verifier);
        let restored = command(rig, verifier, "restore", "backup").await.json::<Restored>();
        assert!(restored.previous_height >= Some(restored.contents.height));
    }
    join_all(verifiers.iter().map(Process::restart)).await;
    wait_until_it_answers(rig, &verifiers[0]).await;
}

/// Restores the stopped verifiers from what [`back_up`] made, and starts them.
pub(crate) async fn restore_all(rig: &Rig) {
    restore(rig, &rig.verifiers()).await;
}

#[tokio::test]
async fn a_restore_brings_back_all_that_happened_since_the_backup() {
    let rig = three_nodes().start().await;
    let verifiers = rig.verifiers();
    hurry_checkpoints(&rig, |config| config.keep_blocks = Some(0)).await;
    Acknowledged::prepare(&rig).await;
    let is_past_a_checkpoint = async || verifiers[0].metric("verifier_height").await > 300.0;
    wait_for("a checkpoint", is_past_a_checkpoint).await;
    assert!(verifiers.iter().all(has_first_blocks), "blocks were deleted before any backup");
    back_up(&rig).await;
    wait_until_first_blocks_are_gone(&rig).await;

    let acknowledged = Acknowledged::then_crash(&rig).await;
    verifiers.iter().for_each(lose_every_checkpoint);
    join_all(verifiers.iter().map(Process::restart)).await;
    wait_until_the_loss_is_reported(&rig).await;
    join_all(verifiers.iter().map(Process::kill)).await;

    restore(&rig, &verifiers[..3]).await;
    // The fourth needs no backup of its own, and must then be able to carry the quorum.
    verifiers[3].restart().await;
    wait_until_it_answers(&rig, &verifiers[3]).await;
    verifiers[0].kill().await;
    rig.gateways()[0].restart().await;
    acknowledged.assert_it_stands(&rig).await;
}

#[tokio::test]
async fn a_local_backup_that_has_rotted_is_replaced_before_it_is_needed() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    let verifiers = rig.verifiers();
    rig.save("file", &bytes).await;
    hurry_checkpoints(&rig, |config| config.keep_blocks = Some(0)).await;
    let is_past_a_checkpoint = async || verifiers[0].metric("verifier_height").await > 300.0;
    wait_for("a checkpoint", is_past_a_checkpoint).await;
    back_up(&rig).await;
    wait_until_first_blocks_are_gone(&rig).await;

    let height = verifiers[0].metric("verifier_height").await;
    join_all(verifiers.iter().map(Process::stop)).await;
    for verifier in &verifiers {
        let file = verifier.file("secrets/backup/checkpoint.sqlite");
        let mut pages = fs::read(&file).unwrap();
        for at in memchr::memmem::find_iter(&pages.clone(), &rig.nodes()[0].id.0) {
            pages[at] ^= 1;
        }
        fs::write(file, pages).unwrap();
    }
    join_all(verifiers.iter().map(Process::restart)).await;
    for verifier in &verifiers {
        let has_run = async || verifier.metric("verifier_checkpoint_height").await > height + 300.0;
        wait_for("two more checkpoints", has_run).await;
    }

    join_all(verifiers.iter().map(Process::kill)).await;
    verifiers.iter().for_each(Process::empty_data_dir);
    join_all(verifiers.iter().map(Process::restart)).await;
    wait_until_it_answers(&rig, &verifiers[0]).await;
    rig.wait_for_gateway().await;
    assert_eq!(rig.read("file").await.unwrap(), bytes);
}

#[tokio::test]
async fn the_local_backup_of_a_handover_is_written_again_if_it_is_damaged() {
    let rig = three_nodes().start().await;
    let verifiers = rig.verifiers();
    let (verifier, folder) = (&verifiers[1], verifiers[1].dir.join("secrets/backup"));
    hurry_checkpoints(&rig, |_| ()).await;
    rig.replace_verifier(&verifiers[0]).await;
    let stop_after_two_checkpoints = async || {
        for _ in 0..2 {
            let height = verifier.metric("verifier_height").await;
            let is_past = async || verifier.metric("verifier_checkpoint_height").await > height;
            wait_for("a checkpoint", is_past).await;
        }
        verifier.stop().await;
        let height = verifier::state::Store::open(&folder).unwrap().height();
        assert!(height.is_some(), "there is no local backup");
    };
    stop_after_two_checkpoints().await;
    fs::write(folder.join("checkpoint.sqlite"), random_bytes(8192)).unwrap();
    verifier.restart().await;
    wait_until_it_answers(&rig, verifier).await;
    stop_after_two_checkpoints().await;
}

#[tokio::test]
async fn a_bad_block_in_the_local_backup_does_not_keep_a_verifier_from_starting() {
    let rig = three_nodes().start().await;
    let (verifier, other) = (&rig.verifiers()[0], &rig.verifiers()[1]);
    hurry_checkpoints(&rig, |_| ()).await;
    verifier.kill().await;
    verifier.empty_data_dir();
    let file = verifier.file("secrets/backup/checkpoint.sqlite");
    let mut bytes = fs::read(&file).unwrap();
    bytes[8192..][..4096].fill(0);
    fs::write(file, bytes).unwrap();
    let height = other.metric("verifier_height").await + 16.0;
    let has_moved_on = async || other.metric("verifier_checkpoint_height").await > height;
    wait_for("a checkpoint that it has missed", has_moved_on).await;
    rig.wait_for_windows(0).await;

    verifier.restart().await;
    wait_until_it_answers(&rig, verifier).await;
}

#[tokio::test]
async fn only_the_last_backup_is_restored_and_a_refusal_changes_nothing() {
    let rig = three_nodes().start().await;
    let verifier = &rig.verifiers()[0];
    hurry_checkpoints(&rig, |_| ()).await;
    back_up(&rig).await;
    command(&rig, verifier, "backup", "backup").await.fails_with("it exists");
    fs::rename(verifier.file("backup"), verifier.file("older")).unwrap();
    let made = back_up(&rig).await.remove(0);
    let check =
        async |file| rig.cli(["verifier", "check-backup", &verifier.file(file), "--json"]).await;
    assert_eq!(check("backup").await.json::<Contents>(), made);
    command(&rig, verifier, "restore", "backup").await.fails_with("stop it first");

    let mut bytes = fs::read(verifier.file("backup")).unwrap();
    fs::write(verifier.file("short"), &bytes[..bytes.len() / 2]).unwrap();
    for at in memchr::memmem::find_iter(&bytes.clone(), &rig.nodes()[0].id.0) {
        bytes[at] ^= 1;
    }
    fs::write(verifier.file("damaged"), &bytes).unwrap();
    check("damaged").await.fails_with("damaged or incomplete");
    verifier.stop().await;
    let checkpoint = || fs::read(verifier.data_dir.join("checkpoint.sqlite")).unwrap();
    let before = checkpoint();
    // The older one is intact in itself, as a backup would be if it were altered with care.
    for (file, problem) in [
        ("damaged", "damaged or incomplete"),
        ("short", "malformed"),
        ("older", "has been altered, or is not the last backup"),
    ] {
        command(&rig, verifier, "restore", file).await.fails_with(problem);
        assert!(checkpoint() == before, "{file} changed the checkpoint");
    }
    assert_eq!(fs::read(verifier.file("damaged")).unwrap(), bytes);
}

#[tokio::test]
async fn a_backup_from_before_a_verifier_was_replaced_replays_through_the_handover() {
    let rig = three_nodes().start().await;
    let (mut verifiers, bytes) = (rig.verifiers(), random_bytes(1000));
    hurry_checkpoints(&rig, |_| ()).await;
    back_up(&rig).await;
    let newcomer = rig.replace_verifier(&verifiers[3]).await;
    wait_for("the newcomer", async || newcomer.metric("verifier_level").await > 0.0).await;
    std::mem::replace(&mut verifiers[3], newcomer).kill().await;
    rig.wait_for_gateway().await;
    let receipt = rig.save("file", &bytes).await;

    join_all(verifiers.iter().map(Process::kill)).await;
    // The newcomer has made no backup but its local one, and is needed for the quorum.
    verifiers[3].empty_data_dir();
    verifiers[3].restart().await;
    restore(&rig, &verifiers[1..3]).await;
    rig.restart_gateway(Process::empty_data_dir).await;
    rig.wait_for_gateway().await;
    assert_eq!(rig.read("file").await.unwrap(), bytes);
    assert_eq!(rig.read_by_receipt(&receipt).await.unwrap(), bytes);
    rig.save("later", &bytes).await;
}
