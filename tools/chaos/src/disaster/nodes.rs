//! Disasters that destroy the nodes' data.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join, join_all};
use itertools::Itertools;
use proof::{DataRoot, Layout};
use protocol::{ReplicaId, SectorId};
use rand::RngExt;
use rig::PATIENCE;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::owner::{BUCKET, File, Route};
use super::scene::Scene;
use super::segments::flip_a_masked_bit;
use crate::harm::{Ailment, Loss, Member};
use crate::record::{Fact, Goal, Status};
use crate::stage::{Stage, within};
use crate::{Recorder, Watch};

/// How many uploads at a time fill a network, each of a whole sector.
const FILLERS: usize = 6;
/// A network is full once it has stored nothing more for so many windows.
const FULL_AFTER_WINDOWS: u32 = 4;
const FOLLOWED_WINDOWS: u32 = 6;
const TRIES_TO_BEAT_THE_SEAL: usize = 20;

pub(super) async fn erase_all(mut scene: Scene<'_>) -> Result<()> {
    let nodes = scene.running_nodes();
    let status =
        scene.stage.machines.during(timeout(PATIENCE, scene.stage.watch.until(|_| true))).await??;
    let killed = scene.kill_nodes(&nodes)?;
    let emptied = scene
        .inflict(nodes.iter().copied().map(Member::Node).collect(), Ailment::Emptied(Loss::Data))?;
    scene.assert(Fact::NothingIsProved);
    for node in nodes.into_iter().filter(|&node| status.nodes[node].replicas > 0) {
        scene.assert(Fact::Erased(node));
    }
    scene.question_everything().await?;
    // No window closes while the nodes are dead, so they come back empty to be judged.
    // The gateways go first, or they would give the nodes new data to earn with.
    scene.stop_load().await?;
    scene.inflict(scene.gateways(), Ailment::Killed)?;
    scene.stage.machines.lift(emptied)?;
    scene.stage.machines.lift(killed)?;
    scene.watch_windows(3, PATIENCE).await.map(drop)
}

pub(super) async fn corrupt_every_copy(mut scene: Scene<'_>) -> Result<()> {
    let (file, sector, root) = choose_segment(&scene.files, scene.stage.profile.segment_bytes())?;
    scene.until_sealed(root).await?;
    let seats = scene.seats(sector).await?;
    let mut damaged = Vec::new();
    for node in scene.running_nodes() {
        if scene.disk(node).map_or(Ok(false), |disk| disk.flip_a_bit(root))? {
            damaged.push(node);
        }
    }
    live_with_damage(scene, file, root, &seats, &damaged).await
}

/// The segment can then never be sealed, and the batches beside the damaged one must stay readable.
/// Load would complete the segment within moments, so it is stopped until the damage is done.
pub(super) async fn corrupt_every_masked_copy(mut scene: Scene<'_>) -> Result<()> {
    scene.stop_load().await?;
    for _ in 0..TRIES_TO_BEAT_THE_SEAL {
        let neighbour = scene.save_small_file().await?;
        let file = scene.save_small_file().await?;
        let (sector, hash) = file.segments().next().context("the file has no piece")?;
        let Some(segment) = shared_segment(&neighbour, &file) else { continue };
        let seats = scene.seats(sector).await?;
        if !scene.is_filling(sector, segment).await? {
            continue;
        }
        let holders = seats.iter().map(|(node, _)| *node).collect_vec();
        for &node in &holders {
            let was_flipped = flip_a_masked_bit(&scene.rig.nodes()[node], sector, hash)?;
            ensure!(was_flipped, "a holder does not have the masked batch");
        }
        if scene.is_filling(sector, segment).await? {
            scene.start_load();
            return live_with_damage(scene, file, hash, &seats, &holders).await;
        }
        // It may or may not be damaged.
        scene.files.retain(|it| it.key != file.key);
    }
    bail!("every segment was complete before it could be damaged")
}

fn shared_segment(one: &File, other: &File) -> Option<u32> {
    let [one, other] = [one, other].map(|file| file.receipt.claim.pieces.first());
    let (one, other) = (&one?.place, &other?.place);
    ((one.sector, one.index) == (other.sector, other.index)).then_some(one.index)
}

/// Nobody can know of the damage until a read fails, so that is when the danger counts from. The
/// owner then saves the file again from its own copy.
async fn live_with_damage(
    mut scene: Scene<'_>,
    file: File,
    root: DataRoot,
    seats: &[(usize, ReplicaId)],
    damaged: &[usize],
) -> Result<()> {
    let damaged = seats.iter().filter(|(node, _)| damaged.contains(node));
    let Stage { machines, watch, recorder, .. } = &mut *scene.stage;
    let followed = damaged.map(|&(node, replica)| follow_damage(watch, recorder, node, replica));
    let read = scene.owner.get(&file, Route::Gateway);
    let (got, _) = machines.during(join(read, timeout(PATIENCE, join_all(followed)))).await?;
    ensure!(got.is_err(), "a file was read though every copy of it is damaged: {got:?}");
    let unreadable = scene.assert(Fact::Unreadable(file.key.clone()));
    scene.question(&file).await?;

    scene.stage.machines.during(scene.owner.put_again(&file)).await?;
    scene.retract(unreadable);
    let put = ["put", &file.key, &file.url()];
    let saved = within(&scene.stage.recorder, Goal::SavedAgain, PATIENCE, scene.owner.insist(&put));
    scene.stage.machines.during(saved).await?;
    let mut readable = without_segment(&scene.files, root);
    readable.push(file);
    scene.retrieve(&readable, Route::Gateway).await
}

/// Notes that a node is short from when the ledger knows of its damage, until the end of the last
/// window in which that replica was seen in its seat. It is followed for a few windows at most.
async fn follow_damage(watch: &Watch, recorder: &Recorder, node: usize, replica: ReplicaId) {
    let (mut short, mut give_up_at) = (None, None);
    loop {
        let window = watch.until(|_| true).await.window;
        let seats = watch.locate(replica.sector).await.into_iter().flat_map(|it| it.seats);
        let Some(seat) = { seats }.find(|seat| seat.replica == replica) else { break };
        if !seat.unreadable.is_empty() {
            short = Some((short.map_or(recorder.now_ms(), |(since_ms, _)| since_ms), window));
        }
        if window >= *give_up_at.get_or_insert(window.after(FOLLOWED_WINDOWS)) {
            break;
        }
    }
    if let Some((since_ms, last)) = short {
        watch.until(|status| status.window > last).await;
        let fact = (since_ms..recorder.now_ms(), Fact::Short(node));
        recorder.with(|record| record.aftermath.facts.push(fact));
    }
}

/// The rest of the sector must reach new nodes, and outlive the survivor.
pub(super) async fn corrupt_the_survivor(mut scene: Scene<'_>) -> Result<()> {
    let (file, sector, root) = choose_segment(&scene.files, scene.stage.profile.segment_bytes())?;
    scene.until_sealed(root).await?;
    let holders = scene.holders(sector).await?;
    let (survivor, lost) = holders.split_first().context("no holders")?;
    scene.kill_nodes(lost)?;
    let was_flipped = scene.disk(*survivor).map_or(Ok(false), |disk| disk.flip_a_bit(root))?;
    ensure!(was_flipped, "the survivor's disk does not have the segment");
    fail_to_read(&mut scene, &file).await?;
    scene.salvage_from(lost).await?;
    scene.question(&file).await?;
    scene.kill_nodes(&[*survivor])?;
    scene.retrieve(&without_segment(&scene.files, root), Route::Receipt).await
}

/// The nodes' capacity is cut to a little more than they hold, so that filling them is quick.
pub(super) async fn fill_and_lose_a_region(mut scene: Scene<'_>) -> Result<()> {
    let profile = scene.stage.profile.clone();
    let status =
        scene.stage.machines.during(timeout(PATIENCE, scene.stage.watch.until(|_| true))).await??;
    let fullest = status.nodes.iter().map(|node| node.segments).max().unwrap_or(0);
    let capacity_segments = fullest * 3 / 2 + 12 * u64::from(profile.sector_segments);
    // A node sets aside three segments' room for each pad.
    let capacity_segments = capacity_segments + 3 * u64::from(profile.max_pads);
    let capacity_bytes =
        capacity_segments * Layout::new(profile.segment_bytes())?.stored_bytes() as u64;
    for node in scene.running_nodes() {
        scene.stage.machines.restart(Member::Node(node), |process| {
            process.write_config(&node::Config { capacity_bytes, ..process.config() });
        })?;
    }

    let mut fillers = JoinSet::new();
    for _ in 0..FILLERS {
        let (s3, seed) = (scene.rig.s3(), scene.dice.random::<u64>());
        let size_bytes = profile.segment_bytes() * profile.sector_segments as usize;
        fillers.spawn(async move {
            for number in 0.. {
                let key = format!("filler/{seed:x}-{number}");
                if s3.put(BUCKET, &key, rig::random_bytes(size_bytes)).await.is_err() {
                    sleep(Duration::from_millis(200)).await;
                }
            }
        });
    }
    let Stage { machines, watch, .. } = &mut *scene.stage;
    let stored = |status: &Status| status.nodes.iter().map(|node| node.segments).sum::<u64>();
    let filled = async {
        let mut before = watch.until(|_| true).await;
        loop {
            let now = watch.until(|it| it.window > before.window.after(FULL_AFTER_WINDOWS)).await;
            if stored(&now) == stored(&before) && now.under_replicated == 0 {
                return now;
            }
            before = now;
        }
    };
    let full =
        machines.during(timeout(PATIENCE, filled)).await?.context("the network never filled")?;

    let regions = scene
        .running_nodes()
        .into_iter()
        .into_group_map_by(|&node| scene.rig.nodes()[node].region.clone());
    let held =
        |nodes: &Vec<usize>| nodes.iter().map(|&node| full.nodes[node].segments).sum::<u64>();
    let region = regions.into_values().max_by_key(held).context("no nodes")?;
    scene.kill_nodes(&region)?;
    let Stage { machines, watch, recorder, .. } = &mut *scene.stage;
    let rebuilt = watch.until(|status| region.iter().all(|&node| status.nodes[node].segments == 0));
    machines.during(within(recorder, Goal::Salvaged, PATIENCE, rebuilt)).await?;
    scene.retrieve_all(Route::Receipt).await
}

/// A segment that one file has to itself, in the sector that has pieces of the most files.
fn choose_segment(files: &[File], segment_bytes: usize) -> Result<(File, SectorId, DataRoot)> {
    let pieces =
        files.iter().flat_map(|file| file.receipt.claim.placed_pieces().map(move |it| (file, it)));
    let whole = pieces.filter(|(_, piece)| {
        piece.proof.within.is_none() && piece.piece.size_bytes as usize == segment_bytes
    });
    let whole = whole.map(|(file, piece)| (file, piece.proof.place.sector, piece.batch));
    let sharers = |sector| files.iter().filter(|file| file.sectors().contains(&sector)).count();
    let (file, sector, root) = whole.max_by_key(|it| sharers(it.1)).context("no whole segment")?;
    Ok((file.clone(), sector, root))
}

fn without_segment(files: &[File], root: DataRoot) -> Vec<File> {
    files.iter().filter(|file| file.segments().all(|(_, other)| other != root)).cloned().collect()
}

/// Reads a damaged file through the gateway, and notes from then on that it is unreadable.
async fn fail_to_read(scene: &mut Scene<'_>, file: &File) -> Result<usize> {
    let got = scene.stage.machines.during(scene.owner.get(file, Route::Gateway)).await?;
    ensure!(got.is_err(), "a file was read though every copy of it is damaged: {got:?}");
    Ok(scene.assert(Fact::Unreadable(file.key.clone())))
}
