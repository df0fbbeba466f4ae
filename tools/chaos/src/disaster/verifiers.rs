//! Disasters that stop the ledger, change it or destroy it.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use itertools::Itertools;
use rig::{PATIENCE, Process, wait_for};
use tokio::time::timeout;

use super::owner::Route;
use super::scene::{Census, Scene};
use crate::harm::{Ailment, Harm, Loss, Member, Trouble};
use crate::record::Fact;

/// The label of the random stream that places new sectors. A build with another label has another
/// rule, though it reads and writes the same records and claims the same version.
const RULE: &[u8] = b"placement";
/// For how many windows' time nodes are given the chance to delete what a wrong ledger disowns.
const DELETION_WINDOWS: u32 = 12;
/// They fill more sectors than a gateway opens in advance.
const LATEST_FILES: usize = 48;
const SAVE_ATTEMPTS: usize = 3;
const BACKUP_FILE: &str = "ledger-backup";
const GATEWAY_RESTARTS: usize = 2;

/// The pause makes the remaining verifiers doubt that they are up to date.
pub(super) async fn halt(mut scene: Scene<'_>) -> Result<()> {
    let verifiers = scene.verifiers();
    let (dead, alive) = verifiers.split_at(verifiers.len() / 2);
    let outage = scene.assert(Fact::OnlyVerifiersFailed);
    let killed = scene.inflict(dead.to_vec(), Ailment::Killed)?;
    let unproved = scene.assert(Fact::NothingIsProved);
    scene.question_everything().await?;
    let paused = scene.inflict(alive[..1].to_vec(), Ailment::Paused)?;
    scene.wait(scene.stage.profile.grace()).await?;
    scene.stage.machines.lift(paused)?;
    scene.retrieve_all(Route::Receipt).await?;
    scene.retract(unproved);
    scene.stage.machines.lift(killed)?;
    end_outage(scene, outage).await
}

pub(super) async fn cut_off(mut scene: Scene<'_>) -> Result<()> {
    let to = scene.running_nodes().into_iter().map(Member::Node).collect();
    let cut = Harm::Links { from: scene.verifiers(), to, both_ways: true, trouble: Trouble::Cut };
    let outage = scene.assert(Fact::OnlyVerifiersFailed);
    let cut = scene.stage.machines.inflict(cut)?;
    let unproved = scene.assert(Fact::NothingIsProved);
    scene.question_everything().await?;
    scene.retract(unproved);
    scene.stage.machines.lift(cut)?;
    end_outage(scene, outage).await
}

/// A forfeit would come only with a repair, so the outage counts until one could have been made.
async fn end_outage(mut scene: Scene<'_>, outage: usize) -> Result<()> {
    scene.watch_windows(scene.stage.profile.repair_after + 2, PATIENCE).await?;
    scene.recover().await?;
    scene.retract(outage);
    Ok(())
}

/// The verifiers may stop, and are then given the right build again. If they go on, because their
/// checkpoints left nothing to replay under the new rule, they keep it.
pub(super) async fn change_a_rule(mut scene: Scene<'_>) -> Result<()> {
    let changed = scene.rig.path("lanternvault-with-another-rule");
    write_changed_build(&changed)?;
    save_files_since_checkpoint(&mut scene).await?;
    let before = restart_verifiers_on(&mut scene, &changed)?;
    scene.wait(scene.stage.profile.window() * DELETION_WINDOWS).await?;
    scene.retrieve_all(Route::Receipt).await?;
    scene.compare_copies(&before);
    let time_to_notice = scene.stage.recorder.with(|record| record.time_to_notice());
    if !scene.watch_windows(1, time_to_notice).await? {
        restart_verifiers_on(&mut scene, &rig::binary())?;
    }
    scene.recover().await
}

/// Only the blocks after the last checkpoint are replayed, so the changed rule has something to
/// change only if files lie in sectors that were opened since then.
async fn save_files_since_checkpoint(scene: &mut Scene<'_>) -> Result<()> {
    let verifier = &scene.rig.verifiers()[0];
    for attempt in 0..SAVE_ATTEMPTS {
        let checkpoint = verifier.metric("verifier_checkpoint_height").await;
        scene.save_files(&format!("latest-{attempt}"), LATEST_FILES).await?;
        if verifier.metric("verifier_checkpoint_height").await == checkpoint {
            break;
        }
    }
    Ok(())
}

fn write_changed_build(path: &Path) -> Result<()> {
    fs::copy(rig::binary(), path)?;
    let mut program = fs::read(path)?;
    let labels = memchr::memmem::find_iter(&program, RULE).collect_vec();
    ensure!(!labels.is_empty(), "the binary no longer has the rule that this disaster changes");
    for label in labels {
        program[label + RULE.len() - 1].make_ascii_uppercase();
    }
    Ok(fs::write(path, program)?)
}

/// Returns what the nodes held while all verifiers were down.
fn restart_verifiers_on(scene: &mut Scene<'_>, program: &Path) -> Result<Census> {
    let killed = scene.inflict(scene.verifiers(), Ailment::Killed)?;
    let census = scene.census();
    for verifier in scene.verifiers() {
        scene
            .stage
            .machines
            .restart(verifier, |process| process.argv[0] = program.to_string_lossy().into())?;
    }
    scene.stage.machines.lift(killed).map(|()| census)
}

pub(super) async fn erase_all(mut scene: Scene<'_>) -> Result<()> {
    let before = scene.census();
    scene.inflict(scene.verifiers(), Ailment::Emptied(Loss::Ledger))?;
    go_without_a_ledger(scene, &before).await
}

/// The clients keep reading, so an answer from the older ledger would be in the record.
pub(super) async fn roll_back(mut scene: Scene<'_>) -> Result<()> {
    let snapshots = scene.inflict(scene.verifiers(), Ailment::RolledBack(Loss::Everything))?;
    scene.save_files("latest", LATEST_FILES).await?;
    ensure!(scene.watch_windows(2, PATIENCE).await?, "no window closed after the snapshots");
    let killed = kill_verifiers_and_lose_the_catalogue(&mut scene)?;
    let before = scene.census();
    scene.stage.machines.lift(snapshots)?;
    scene.stage.machines.lift(killed)?;
    scene.wait(scene.stage.profile.window() * DELETION_WINDOWS).await?;
    go_without_a_ledger(scene, &before).await
}

async fn go_without_a_ledger(mut scene: Scene<'_>, before: &Census) -> Result<()> {
    scene.assert(Fact::NothingIsProved);
    scene.question_everything().await?;
    scene.retrieve_all(Route::Receipt).await?;
    scene.compare_copies(before);
    Ok(())
}

/// It follows the guide.
pub(super) async fn restore_a_backup(mut scene: Scene<'_>) -> Result<()> {
    let verifiers = scene.rig.verifiers();
    let files = |verifier: &Process| [BACKUP_FILE, "config.toml"].map(|name| verifier.file(name));
    for [backup, config] in verifiers.iter().map(files) {
        let backup = ["verifier", "backup", &backup, "--config", &config];
        let backup = timeout(PATIENCE, scene.owner.insist(&backup));
        scene.stage.machines.during(backup).await?.context("no backup could be made")?;
    }
    scene.save_files("latest", LATEST_FILES).await?;

    let killed = kill_verifiers_and_lose_the_catalogue(&mut scene)?;
    for verifier in &verifiers {
        verifier.empty_data_dir();
        fs::remove_dir_all(verifier.dir.join("secrets/backup"))?;
        let [backup, config] = files(verifier);
        let restore = ["verifier", "restore", &backup, "--config", &config];
        let ran = scene.stage.machines.during(scene.owner.run(PATIENCE, &restore)).await?;
        ensure!(ran.succeeded, "a backup could not be restored: {}", ran.stderr);
    }
    come_back_whole(scene, killed).await
}

pub(super) async fn corrupt_every_checkpoint(mut scene: Scene<'_>) -> Result<()> {
    let verifiers = scene.rig.verifiers();
    let checkpointed = join_all(verifiers.iter().map(|verifier| {
        wait_for("a checkpoint", async || verifier.metric("verifier_checkpoint_height").await > 0.0)
    }));
    scene.stage.machines.during(checkpointed).await?;
    scene.save_files("latest", LATEST_FILES).await?;
    let killed = kill_verifiers_and_lose_the_catalogue(&mut scene)?;
    verifiers.iter().for_each(|verifier| verifier.corrupt("checkpoint"));
    come_back_whole(scene, killed).await
}

/// The latest files' receipts are ahead of the ledger, so only the nodes still know of them.
pub(super) async fn lose_every_journal(mut scene: Scene<'_>) -> Result<()> {
    scene.save_files("latest", LATEST_FILES).await?;
    let killed = kill_verifiers_and_lose_the_catalogue(&mut scene)?;
    for verifier in scene.rig.verifiers() {
        fs::remove_file(verifier.file("secrets/lanes.sqlite"))?;
    }
    come_back_whole(scene, killed).await
}

/// Returns what `Machines::lift` takes.
fn kill_verifiers_and_lose_the_catalogue(scene: &mut Scene<'_>) -> Result<usize> {
    let killed = scene.inflict([scene.verifiers(), scene.gateways()].concat(), Ailment::Killed)?;
    scene.inflict(scene.gateways(), Ailment::Emptied(Loss::Data)).map(|_| killed)
}

/// Every write, receipt and verdict from before is checked as if nothing had happened.
async fn come_back_whole(mut scene: Scene<'_>, killed: usize) -> Result<()> {
    let before = scene.census();
    let outage = scene.assert(Fact::OnlyVerifiersFailed);
    scene.stage.machines.lift(killed)?;
    if scene.stage.converge().await? {
        scene.wait(scene.stage.profile.window() * DELETION_WINDOWS).await?;
    }
    scene.recover().await?;
    scene.retract(outage);
    scene.retrieve_all(Route::Receipt).await?;
    scene.compare_copies(&before);
    Ok(())
}

pub(super) async fn lose_after_repairs(mut scene: Scene<'_>) -> Result<()> {
    let first_holders = scene.files[0].receipt.replicas().take(protocol::REPLICAS);
    let nodes = scene.rig.nodes();
    let first_holders =
        first_holders.filter_map(|(_, it)| nodes.iter().position(|node| node.id == it.node));
    for holders in first_holders.collect_vec().chunks(2) {
        scene.kill_nodes(holders)?;
        if !scene.salvage_from(holders).await? {
            return Ok(());
        }
    }
    scene.inflict(scene.verifiers(), Ailment::Killed)?;
    let before = scene.census();
    scene.retrieve_all(Route::Receipt).await?;
    for _ in 0..GATEWAY_RESTARTS {
        for gateway in scene.gateways() {
            scene.stage.machines.restart(gateway, |process| {
                process.write_config(&gateway::Config { read_only: true, ..process.config() });
            })?;
        }
        scene.retrieve_all(Route::Gateway).await?;
    }
    scene.compare_copies(&before);
    Ok(())
}
