//! The disasters. Each is a script that destroys something under load, notes what is then true, and
//! notes what the command line tells a lab. The scripts judge nothing: the checkers do.

mod byzantine_nodes;
mod gateways;
mod greedy_reader;
mod nodes;
mod owner;
mod scene;
mod segments;
mod verifiers;

use anyhow::Result;
use rig::Rig;

use self::scene::Scene;
use crate::harm::Disaster;
use crate::stage::Stage;

/// It ends early if a step that it depends on does not come about, which the record then shows.
pub(crate) async fn strike(
    disaster: Disaster,
    stage: &mut Stage,
    rig: &Rig,
    seed: u64,
) -> Result<()> {
    let began_ms = stage.recorder.now_ms();
    stage.recorder.with(|record| record.disaster = Some((disaster, began_ms)));
    let Some(scene) = Scene::set(stage, rig, seed).await? else { return Ok(()) };
    match disaster {
        Disaster::NodesErased => nodes::erase_all(scene).await,
        Disaster::SegmentCorrupted => nodes::corrupt_every_copy(scene).await,
        Disaster::TailCorrupted => nodes::corrupt_every_masked_copy(scene).await,
        Disaster::SurvivorCorrupted => nodes::corrupt_the_survivor(scene).await,
        Disaster::FullNetwork => nodes::fill_and_lose_a_region(scene).await,
        Disaster::SurvivorRefuses => byzantine_nodes::refuse_repairers(scene).await,
        Disaster::CollusiveSilence => byzantine_nodes::cover_for_one(scene).await,
        Disaster::GreedyReader => greedy_reader::fill_an_uplink(scene).await,
        Disaster::LedgerHalted => verifiers::halt(scene).await,
        Disaster::VerifiersCutOff => verifiers::cut_off(scene).await,
        Disaster::RuleChanged => verifiers::change_a_rule(scene).await,
        Disaster::LedgerLost => verifiers::erase_all(scene).await,
        Disaster::LedgerRestored => verifiers::restore_a_backup(scene).await,
        Disaster::CheckpointsCorrupted => verifiers::corrupt_every_checkpoint(scene).await,
        Disaster::VerifiersRolledBack => verifiers::roll_back(scene).await,
        Disaster::JournalsLost => verifiers::lose_every_journal(scene).await,
        Disaster::VerifiersGone => verifiers::lose_after_repairs(scene).await,
        Disaster::RenewalSwapped => gateways::swap_at_renewal(scene).await,
        Disaster::EndedFilesForgotten => gateways::rebuild_after_a_term(scene).await,
        Disaster::DarkSector => gateways::rebuild_with_a_dark_sector(scene).await,
    }
}
