//! Short storms, on networks of real processes.

use std::ops::Range;
use std::path::{Path, PathBuf};

use chaos::harm::{Ailment, Disaster, Harm, Loss, Member};
use chaos::record::Harmed;
use chaos::{Record, Run, check, evidence};

fn short(seed: u64) -> Run {
    Run::draw(seed, rig::small_profile(), 10, 1)
}

/// Returns the folder with the logs.
async fn keeps_every_promise(name: &str, run: Run) -> PathBuf {
    let out = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    let performed = run.perform(&out).await;
    let report = check(&performed.unwrap_or_else(|error| panic!("{}\n{error:?}", evidence(&out))));
    assert!(report.broken.is_empty(), "{}", evidence(&out));
    assert!(report.counts["writes_saved"] > 0 && report.counts["reads_answered"] > 0);
    out
}

fn verifiers(numbers: Range<usize>, ailment: Ailment, during: Range<u64>) -> Harmed {
    Harmed { during, harm: Harm::Machines(numbers.map(Member::Verifier).collect(), ailment) }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_in_a_short_storm() {
    keeps_every_promise("short-storm", short(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn verifiers_go_on_when_their_clocks_are_set_back_or_were_days_wrong_at_the_start() {
    let mut run = short(1);
    run.schedule.harms = vec![
        verifiers(0..2, Ailment::ClockJump(172_800), 0..8000),
        verifiers(0..2, Ailment::Killed, 1000..2000),
    ];
    keeps_every_promise("clocks", run).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn verifiers_keep_their_blocks_when_their_disks_are_only_full() {
    let mut run = short(1);
    run.schedule.harms = vec![
        verifiers(2..4, Ailment::DiskFull, 9000..13_000),
        verifiers(1..2, Ailment::Killed, 12_000..22_000),
        verifiers(0..1, Ailment::Emptied(Loss::Ledger), 12_000..12_001),
    ];
    let logs = keeps_every_promise("full-disks", run).await;
    let log = std::fs::read_to_string(logs.join("verifier-2.log")).unwrap();
    assert!(log.contains("our blocks may be damaged") && !log.contains("discarded our blocks"));
}

#[test]
fn a_seed_repeats_its_schedule() {
    assert_eq!(short(7).schedule, short(7).schedule);
    assert_ne!(short(7).schedule, short(8).schedule);
}

async fn survives(disaster: Disaster, checker: &str) {
    let run = Run { skips_storm: true, disaster: Some(disaster), ..short(1) };
    let out = keeps_every_promise(&format!("{disaster:?}"), run).await;
    assert!(check(&Record::load(&out.join("record.json")).unwrap()).cases[checker] > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_is_not_called_safe_while_every_copy_of_a_segment_is_damaged() {
    survives(Disaster::SegmentCorrupted, "6_unsafe_is_not_called_safe").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_called_safe_once_every_node_is_erased() {
    survives(Disaster::NodesErased, "6_unsafe_is_not_called_safe").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_keep_and_serve_everything_when_the_ledger_is_lost() {
    survives(Disaster::LedgerLost, "7_nothing_in_term_is_deleted").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_lost_or_withdrawn_when_backups_are_restored_and_the_catalogue_is_lost() {
    survives(Disaster::LedgerRestored, "7_held_can_be_read").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_lost_or_withdrawn_when_every_checkpoint_is_corrupt_and_the_catalogue_is_lost() {
    survives(Disaster::CheckpointsCorrupted, "7_held_can_be_read").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_is_wrong_and_nothing_is_deleted_when_all_verifiers_are_rolled_back() {
    survives(Disaster::VerifiersRolledBack, "7_nothing_in_term_is_deleted").await;
}
