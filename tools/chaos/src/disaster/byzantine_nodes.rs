//! Disasters in which nodes cheat. They run in this process, on the real nodes' keys and disks.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use cheat::{Rogue, Trick};
use daemon::{SideRuntime, lock};
use itertools::Itertools;
use protocol::calls::node::{Challenge, Chunks, NodeError, Proof, Read};
use protocol::{PublicKey, RoundId};
use rig::PATIENCE;
use tokio::sync::watch;
use tokio::time::timeout;

use super::owner::Route;
use super::scene::Scene;
use crate::record::Fact;

/// The cheater lacks a leaf of every so many slots. A hole at random would be hit in most windows
/// only, or so often that windows hardly close.
const SLOTS_PER_MISS: u32 = 3;
const MORE_FILES: usize = 48;
const WINDOWS: u32 = 6;

/// What the colluders share: for each round, whether the cheater was asked for a leaf that it lacks.
struct Plot {
    rounds: Mutex<HashMap<RoundId, watch::Sender<Option<bool>>>>,
    /// How long the others wait to hear from the cheater. Some rounds do not concern it.
    timeout: Duration,
}

struct Cheater {
    plot: Arc<Plot>,
    slots_seen: AtomicU32,
}

struct Accomplice(Arc<Plot>);

/// Refuses the reads of these nodes.
struct Hoarder {
    nodes: Vec<PublicKey>,
}

struct Honest;

impl Trick for Honest {}

pub(super) async fn cover_for_one(mut scene: Scene<'_>) -> Result<()> {
    // With more replicas, every slot asks the cheater for several of them.
    scene.save_files("more", MORE_FILES).await?;
    let nodes = scene.running_nodes();
    let status =
        scene.stage.machines.during(timeout(PATIENCE, scene.stage.watch.until(|_| true))).await??;
    let cheater =
        *nodes.iter().max_by_key(|&&node| status.nodes[node].replicas).context("no nodes")?;
    let plot =
        Arc::new(Plot { rounds: Mutex::default(), timeout: scene.stage.profile.deadline() / 10 });

    let runtime = SideRuntime::start("colluders", 2)?;
    for node in nodes {
        let plot = plot.clone();
        let trick: Arc<dyn Trick> = match node == cheater {
            true => Arc::new(Cheater { plot, slots_seen: AtomicU32::new(0) }),
            false => Arc::new(Accomplice(plot)),
        };
        turn(&mut scene, node, trick, &runtime).await?;
    }
    let short = scene.assert(Fact::Short(cheater));
    let closed = scene.watch_windows(WINDOWS, PATIENCE).await?;
    scene.wait(scene.stage.profile.window()).await?;
    scene.retract(short);
    ensure!(closed, "too few windows closed to show whether the cheater passes them");
    Ok(())
}

/// The survivor passes every proof and serves the verifiers, so its bytes can be had.
pub(super) async fn refuse_repairers(mut scene: Scene<'_>) -> Result<()> {
    let holders = scene.holders(scene.files[0].receipt.claim.record.place.sector).await?;
    let (survivor, lost) = holders.split_first().context("no holders")?;
    let runtime = SideRuntime::start("survivor", 1)?;
    let hoarder = Hoarder { nodes: scene.rig.nodes().iter().map(|node| node.id).collect() };
    turn(&mut scene, *survivor, Arc::new(hoarder), &runtime).await?;
    scene.kill_nodes(lost)?;
    scene.salvage_from(lost).await?;
    drop(runtime);
    scene.retrieve_all(Route::Receipt).await
}

/// Replaces a node with one that plays a trick, until the runtime is dropped.
async fn turn(
    scene: &mut Scene<'_>,
    node: usize,
    trick: Arc<dyn Trick>,
    runtime: &SideRuntime,
) -> Result<()> {
    scene.kill_nodes(&[node])?;
    let dir = scene.rig.nodes()[node].dir.clone();
    runtime.spawn(async move { Rogue::open(&dir).await?.start(trick).await }).await?
}

#[async_trait]
impl Trick for Hoarder {
    async fn read(
        &self,
        rogue: &Rogue,
        caller: PublicKey,
        call: Read,
    ) -> Result<Chunks, NodeError> {
        if self.nodes.contains(&caller) {
            return Err(NodeError::Busy);
        }
        Honest.read(rogue, caller, call).await
    }
}

impl Plot {
    fn signal(&self, round: RoundId) -> watch::Sender<Option<bool>> {
        lock(&self.rounds).entry(round).or_default().clone()
    }
}

#[async_trait]
impl Trick for Cheater {
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        // An append's first challenge asks for one replica only.
        let is_slot = !call.targets.iter().map(|target| target.replica).all_equal();
        let is_miss =
            || (self.slots_seen.fetch_add(1, Ordering::Relaxed) + 1).is_multiple_of(SLOTS_PER_MISS);
        let mut lacks_one = false;
        self.plot.signal(call.round).send_modify(|decided| {
            lacks_one = *decided.get_or_insert_with(|| is_slot && is_miss());
        });
        answer_unless(lacks_one, rogue, verifier, call).await
    }
}

#[async_trait]
impl Trick for Accomplice {
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        let mut signal = self.0.signal(call.round).subscribe();
        _ = timeout(self.0.timeout, signal.wait_for(Option::is_some)).await;
        let must_cover = *signal.borrow() == Some(true);
        answer_unless(must_cover, rogue, verifier, call).await
    }
}

async fn answer_unless(
    is_silent: bool,
    rogue: &Rogue,
    verifier: PublicKey,
    call: Challenge,
) -> Proof {
    if is_silent {
        std::future::pending::<()>().await;
    }
    Honest.prove(rogue, verifier, call).await
}
