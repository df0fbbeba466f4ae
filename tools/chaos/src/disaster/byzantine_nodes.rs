//! Disasters in which nodes cheat. They run in this process, on the real nodes' keys and disks.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use async_trait::async_trait;
use cheat::{Rogue, Trick};
use daemon::{SideRuntime, lock};
use protocol::calls::node::{Challenge, Chunks, NodeError, Proof, Read};
use protocol::{PublicKey, RoundId};
use rig::PATIENCE;
use tokio::sync::watch;
use tokio::time::timeout;

use super::owner::Route;
use super::scene::Scene;
use crate::record::Fact;

/// How many replicas' worth the cheater lacks. It would pass one window in 8,000 by luck.
const MISSING_REPLICAS: f64 = 1.5;
const WINDOWS: u32 = 3;
/// The ledger may also close no window, and the collusion then ends after this long.
const COLLUSION_TIMEOUT: Duration = Duration::from_secs(150);

/// What the colluders share: for each round, whether the cheater was asked for a leaf that it lacks.
struct Plot {
    rounds: Mutex<HashMap<RoundId, watch::Sender<Option<bool>>>>,
    /// How long the others wait to hear from the cheater. Some rounds do not concern it.
    timeout: Duration,
}

struct Cheater {
    plot: Arc<Plot>,
    missing_share: f64,
    hasher: RandomState,
}

struct Accomplice(Arc<Plot>);

/// Refuses the reads of these nodes.
struct Hoarder {
    nodes: Vec<PublicKey>,
}

struct Honest;

impl Trick for Honest {}

pub(super) async fn cover_for_one(mut scene: Scene<'_>) -> Result<()> {
    let nodes = scene.running_nodes();
    let status =
        scene.stage.machines.during(timeout(PATIENCE, scene.stage.watch.until(|_| true))).await??;
    let cheater =
        *nodes.iter().max_by_key(|&&node| status.nodes[node].replicas).context("no nodes")?;
    let missing_share = MISSING_REPLICAS / f64::from(status.nodes[cheater].replicas);
    let plot =
        Arc::new(Plot { rounds: Mutex::default(), timeout: scene.stage.profile.deadline() / 10 });

    let runtime = SideRuntime::start("colluders", 2)?;
    for node in nodes {
        let plot = plot.clone();
        let trick: Arc<dyn Trick> = match node == cheater {
            true => Arc::new(Cheater { plot, missing_share, hasher: RandomState::new() }),
            false => Arc::new(Accomplice(plot)),
        };
        turn(&mut scene, node, trick, &runtime).await?;
    }
    let short = scene.assert(Fact::Short(cheater));
    scene.watch_windows(WINDOWS, COLLUSION_TIMEOUT).await?;
    scene.wait(scene.stage.profile.window()).await?;
    scene.retract(short);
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
        let lacks_one = call.targets.iter().any(|target| {
            let hash = self.hasher.hash_one((target.replica, target.leaf));
            (hash as f64) < self.missing_share * u64::MAX as f64
        });
        self.plot.signal(call.round).send_replace(Some(lacks_one));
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
