//! A network that has lost its ledger at every verifier starts again from a backup.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use futures::future::join_all;
use protocol::calls::question::{Fate, FateOf};
use protocol::{Receipt, ReplicaId, SectorId};
use rig::{PATIENCE, Process, Ran, Rig, random_bytes, wait_for, wait_for_some};
use verifier::backup::{Contents, Restored};

use crate::damage::three_nodes;
use crate::verifiers::wait_until_it_answers;

fn sectors(receipt: &Receipt) -> BTreeSet<SectorId> {
    receipt.certificates.iter().map(|certificate| certificate.statement.sector).collect()
}

pub(crate) async fn restore(rig: &Rig, verifier: &Process, file: &str, number: &str) -> Ran {
    let config = verifier.file("config.toml");
    rig.cli(["verifier", "restore", file, "--number", number, "--config", &config, "--json"]).await
}

/// Backs up a state no older than the present one, as `backup`.
pub(crate) async fn back_up(rig: &Rig) -> Contents {
    let verifier = &rig.verifiers()[0];
    let height = verifier.metric("verifier_height").await as u64;
    let command =
        ["verifier", "backup", "backup", "--json", "--config", &verifier.file("config.toml")];
    let attempt = async || {
        _ = fs::remove_file(rig.path("backup"));
        let ran = rig.cli(command).await;
        ran.succeeded.then(|| ran.json::<Contents>()).filter(|backup| backup.height >= height)
    };
    let contents = wait_for_some("a checkpoint", attempt).await;
    rig.cli(command).await.fails_with("it exists");
    contents
}

async fn assert_damage_is_noticed(rig: &Rig) {
    let mut bytes = fs::read(rig.path("backup")).unwrap();
    let node = rig.nodes()[0].id.0;
    for at in memchr::memmem::find_iter(&bytes.clone(), &node) {
        bytes[at] ^= 1;
    }
    fs::write(rig.path("damaged"), &bytes).unwrap();
    rig.cli(["verifier", "check-backup", "damaged"]).await.fails_with("damaged or incomplete");
    assert_eq!(fs::read(rig.path("damaged")).unwrap(), bytes);
}

#[tokio::test]
async fn a_restored_network_saves_again_and_keeps_what_was_saved_before_and_after_the_backup() {
    // The trash must not be what keeps the later files for the few windows that this waits.
    let mut setup = three_nodes();
    setup.profile.trash_windows = 1;
    let rig = setup.start().await;
    let verifiers = rig.verifiers();
    // Checkpoints come every 256 blocks.
    let hurry = |config: &mut verifier::Config| config.timing.idle_block_ms = 20;
    join_all(verifiers.iter().map(|verifier| verifier.reconfigure(hurry))).await;
    let before = random_bytes(1000);
    rig.save("before", &before).await;
    let backup = back_up(&rig).await;
    assert!(backup.sectors > 0);
    let checked = rig.cli(["verifier", "check-backup", "backup", "--json"]).await;
    assert_eq!(checked.json::<Contents>(), backup);
    assert_damage_is_noticed(&rig).await;
    restore(&rig, &verifiers[0], "backup", "1").await.fails_with("stop it first");

    // It is large enough to fill the sectors that were open, and to need new ones.
    let after = random_bytes(6 << 20);
    let receipt = rig.save("after", &after).await;
    join_all(verifiers.iter().map(Process::kill)).await;
    // The checkpoint of a verifier that survived would do as a backup too.
    let survivor = verifiers[0].file("data/checkpoint.sqlite");
    let checked = rig.cli(["verifier", "check-backup", &survivor, "--json"]).await;
    assert!(checked.json::<Contents>().height >= backup.height);
    verifiers.iter().for_each(Process::empty_data_dir);

    let mut digests = BTreeSet::new();
    for verifier in &verifiers[..3] {
        digests.insert(
            restore(&rig, verifier, "backup", "1").await.json::<Restored>().contents.digest,
        );
        restore(&rig, verifier, "backup", "1").await.fails_with("greater than 1");
        verifier.restart().await;
    }
    assert_eq!(digests.len(), 1);
    wait_until_it_answers(&rig, &verifiers[0]).await;
    // The fourth needs no backup of its own, and must then be able to carry the quorum.
    verifiers[3].restart().await;
    wait_until_it_answers(&rig, &verifiers[3]).await;
    verifiers[0].kill().await;

    rig.restart_gateway(|_| ()).await;
    rig.wait_for_gateway().await;
    let new = rig.save("new", &random_bytes(1000)).await;
    assert!(sectors(&new).first() > sectors(&receipt).last());
    rig.wait_for_windows(3).await;
    assert!(rig.verdicts().await.iter().all(|verdict| verdict.passed));
    let replicas = receipt.replicas().map(|(sector, it)| ReplicaId { sector, number: it.number });
    let fates = rig.network().ask(&FateOf(replicas.collect()), PATIENCE).await.unwrap();
    assert!(fates.iter().all(|&fate| fate == Fate::Keep), "{fates:?}");
    assert_eq!(rig.read("before").await.unwrap(), before);
    assert_eq!(rig.read_by_receipt(&receipt).await.unwrap(), after);

    // The gateway saves the file again, which puts it back under the ledger's care.
    let is_new = |it: &Receipt| sectors(it).first() > sectors(&receipt).last();
    let saved_again = async || rig.s3().receipt("lab", "after").await.ok().filter(is_new);
    let saved_again = wait_for_some("the file to be saved again", saved_again).await;
    assert_eq!(saved_again.claim.entry.label, receipt.claim.entry.label);
    assert_eq!(rig.read("after").await.unwrap(), after);
    wait_for("proofs", async || rig.cli(["audit", "s3://lab/after"]).await.succeeded).await;
}

/// The others are halted at its last height, where none of its own blocks says that they agree with it.
#[tokio::test]
async fn a_verifier_that_missed_a_restore_follows_it_and_reports_no_divergence() {
    let rig = three_nodes().start().await;
    let verifiers = rig.verifiers();
    let (restored, left_out) = (&verifiers[..3], &verifiers[3]);
    let usual: verifier::Config = left_out.config();
    let hurry = |config: &mut verifier::Config| config.timing.idle_block_ms = 20;
    join_all(verifiers.iter().map(|verifier| verifier.reconfigure(hurry))).await;
    let height = async |verifier: &Process| verifier.metric("verifier_height").await;
    let is_past_a_checkpoint = async || {
        let checkpoint = left_out.metric("verifier_checkpoint_height").await;
        checkpoint > 0.0 && height(left_out).await > checkpoint + 10.0
    };
    wait_for("blocks after a checkpoint", is_past_a_checkpoint).await;
    join_all(restored.iter().map(Process::kill)).await;
    let last = height(left_out).await;
    left_out.kill().await;
    for verifier in restored {
        restore(&rig, verifier, &left_out.file("data/checkpoint.sqlite"), "1").await.ok();
        verifier.write_config(&verifier::Config { timing: usual.timing, ..verifier.config() });
    }
    join_all(restored.iter().map(Process::restart)).await;
    wait_for("as many blocks again", async || height(&restored[0]).await >= last - 1.0).await;
    restored[2].pause();

    let resumptions = || left_out.log().matches("resuming").count();
    let before = resumptions();
    left_out.restart().await;
    // If the others have run past that height, it has nothing to compare, and follows them later.
    let has_heard = async || left_out.pid().is_none() || left_out.log().contains("been restored");
    _ = tokio::time::timeout(Duration::from_secs(10), wait_for("it to hear them", has_heard)).await;
    assert!(!left_out.log().contains("has diverged"), "it reported a divergence");

    restored[2].resume();
    for verifier in restored {
        verifier.reconfigure(hurry).await;
    }
    wait_for("it to follow", async || resumptions() > before + 1).await;
    wait_until_it_answers(&rig, left_out).await;
}

#[tokio::test]
async fn a_backup_made_just_after_a_replacement_can_be_restored_and_an_older_one_fails_its_check() {
    let rig = three_nodes().start().await;
    let mut verifiers = rig.verifiers();
    let pace = async |idle_block_ms| {
        let set = |config: &mut verifier::Config| config.timing.idle_block_ms = idle_block_ms;
        join_all(verifiers.iter().map(|verifier| verifier.reconfigure(set))).await;
    };
    let usual = verifiers[0].config::<verifier::Config>().timing.idle_block_ms;
    pace(20).await;
    back_up(&rig).await;
    fs::rename(rig.path("backup"), rig.path("older")).unwrap();
    // The next of the regular checkpoints is now long in coming.
    pace(usual).await;

    let newcomer = rig.replace_verifier(&verifiers[3]).await;
    let config = verifiers[0].file("config.toml");
    let made = rig.cli(["verifier", "backup", "backup", "--json", "--config", &config]).await;
    assert_eq!(made.json::<Contents>().epoch, 1);
    rig.cli(["verifier", "check-backup", "backup"]).await.ok();
    rig.cli(["verifier", "check-backup", "older"]).await.fails_with("can never be restored");

    wait_for("the newcomer", async || newcomer.metric("verifier_level").await > 0.0).await;
    std::mem::replace(&mut verifiers[3], newcomer).kill().await;
    join_all(verifiers.iter().map(Process::kill)).await;
    for verifier in &verifiers[1..] {
        verifier.empty_data_dir();
        restore(&rig, verifier, "backup", "1").await.ok();
        verifier.restart().await;
    }
    wait_until_it_answers(&rig, &verifiers[1]).await;
}
