//! What every disaster starts from, and the steps that several of them share.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use proof::DataRoot;
use protocol::{Contents, ReplicaId, SectorId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rig::{PATIENCE, Rig};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::owner::{File, Owner, Route, url_of};
use super::segments::{Disk, Holdings};
use crate::Content;
use crate::harm::{Ailment, Harm, Member};
use crate::record::{Copies, Fact, Goal, Got};
use crate::stage::{Stage, within};

const FILES: usize = 16;
const SMALL_FILE_BYTES: u64 = 1000;
/// The commands are asked for the time of so many windows after they should have noticed a danger.
const QUESTIONING_WINDOWS: u32 = 4;

/// What each running node has on disk.
pub(super) type Census = Vec<Holdings>;

/// A sound network under load, on which a lab has files that pass an audit.
pub(super) struct Scene<'a> {
    pub(super) stage: &'a mut Stage,
    pub(super) rig: &'a Rig,
    pub(super) owner: Owner<'a>,
    pub(super) files: Vec<File>,
    pub(super) dice: ChaCha8Rng,
    load: JoinSet<()>,
}

impl<'a> Scene<'a> {
    /// Returns `None` if the files never pass.
    pub(super) async fn set(stage: &'a mut Stage, rig: &'a Rig, seed: u64) -> Result<Option<Self>> {
        let mut dice = ChaCha8Rng::seed_from_u64(!seed);
        let load = stage.clients.start(dice.random(), false);
        let owner = Owner::new(rig, stage.recorder.clone())?;
        let mut scene = Self { stage, rig, owner, files: Vec::new(), dice, load };
        scene.save_files("first", FILES).await?;
        let audit = ["audit", &url_of("first")];
        let audited =
            within(&scene.stage.recorder, Goal::Audited, PATIENCE, scene.owner.insist(&audit));
        Ok(scene.stage.machines.during(audited).await?.then_some(scene))
    }

    /// Each file is a few segments long, so that it has some segments to itself and shares sectors.
    pub(super) async fn save_files(&mut self, folder: &str, count: usize) -> Result<()> {
        let segment_bytes = self.stage.profile.segment_bytes() as u64;
        let draw = |_| {
            let size_bytes = self.dice.random_range(2 * segment_bytes..4 * segment_bytes);
            Content { seed: self.dice.random(), size_bytes }
        };
        let contents = (0..count).map(draw).collect_vec();
        let saved = self.stage.machines.during(self.owner.save(folder, &contents)).await??;
        self.files.extend(saved);
        Ok(())
    }

    /// Saves a file of one page, which shares a segment with others.
    pub(super) async fn save_small_file(&mut self) -> Result<File> {
        let content = Content { seed: self.dice.random(), size_bytes: SMALL_FILE_BYTES };
        let folder = format!("small-{:x}", content.seed);
        let saved = self.stage.machines.during(self.owner.save(&folder, &[content])).await??;
        self.files.extend(saved.clone());
        saved.into_iter().next().context("no file")
    }

    pub(super) async fn stop_load(&mut self) -> Result<()> {
        self.stage.clients.stop();
        self.stage.machines.during(std::mem::take(&mut self.load).join_all()).await.map(drop)
    }

    pub(super) fn start_load(&mut self) {
        self.load = self.stage.clients.start(self.dice.random(), false);
    }

    /// Notes that something is true from now on. Returns what [`Self::retract`] takes.
    pub(super) fn assert(&self, fact: Fact) -> usize {
        let during = self.stage.recorder.now_ms()..u64::MAX;
        self.stage.recorder.with(|record| {
            record.aftermath.facts.push((during, fact));
            record.aftermath.facts.len() - 1
        })
    }

    pub(super) fn retract(&self, fact: usize) {
        let now_ms = self.stage.recorder.now_ms();
        self.stage.recorder.with(|record| record.aftermath.facts[fact].0.end = now_ms);
    }

    pub(super) fn running_nodes(&self) -> Vec<usize> {
        let all = 0..self.rig.nodes().len();
        all.filter(|&node| !self.stage.machines.is_dead(Member::Node(node))).collect()
    }

    pub(super) fn verifiers(&self) -> Vec<Member> {
        (0..self.rig.verifiers().len()).map(Member::Verifier).collect()
    }

    pub(super) fn gateways(&self) -> Vec<Member> {
        (0..self.rig.gateways().len()).map(Member::Gateway).collect()
    }

    /// Returns what `Machines::lift` takes.
    pub(super) fn inflict(&mut self, victims: Vec<Member>, ailment: Ailment) -> Result<usize> {
        self.stage.machines.inflict(Harm::Machines(victims, ailment))
    }

    pub(super) fn kill_nodes(&mut self, nodes: &[usize]) -> Result<usize> {
        self.inflict(nodes.iter().copied().map(Member::Node).collect(), Ailment::Killed)
    }

    pub(super) async fn wait(&mut self, time: Duration) -> Result<()> {
        self.stage.machines.during(sleep(time)).await
    }

    /// Waits until so many windows have closed, but no longer than `limit`.
    pub(super) async fn watch_windows(&mut self, count: u32, limit: Duration) -> Result<bool> {
        let watch = &self.stage.watch;
        let closed = async {
            let last = watch.until(|_| true).await.window.after(count);
            watch.until(|status| status.window >= last).await;
        };
        Ok(self.stage.machines.during(timeout(limit, closed)).await?.is_ok())
    }

    /// The nodes that the ledger now names for a sector.
    pub(super) async fn holders(&mut self, sector: SectorId) -> Result<Vec<usize>> {
        Ok(self.seats(sector).await?.into_iter().map(|(node, _)| node).collect())
    }

    /// The same, each with its replica.
    pub(super) async fn seats(&mut self, sector: SectorId) -> Result<Vec<(usize, ReplicaId)>> {
        let found = timeout(PATIENCE, self.stage.watch.locate(sector));
        let found = self.stage.machines.during(found).await??.context("a sector has vanished")?;
        let nodes = self.rig.nodes();
        let number = |key| nodes.iter().position(|node| node.id == key).context("a strange node");
        found.seats.iter().map(|seat| Ok((number(seat.node.key)?, seat.replica))).collect()
    }

    /// Whether a segment still takes batches, so that no node has begun to seal it.
    pub(super) async fn is_filling(&mut self, sector: SectorId, segment: u32) -> Result<bool> {
        self.stage.machines.during(self.stage.watch.is_filling(sector, segment)).await
    }

    /// Waits until repairs have moved every sector of the owner's files off these nodes.
    pub(super) async fn salvage_from(&mut self, nodes: &[usize]) -> Result<bool> {
        let Stage { machines, watch, recorder, profile, .. } = &mut *self.stage;
        let lost = nodes.iter().map(|&node| self.rig.nodes()[node].id).collect_vec();
        let sectors: BTreeSet<_> = self.files.iter().flat_map(File::sectors).collect();
        let moved = async {
            for sector in sectors {
                while watch
                    .locate(sector)
                    .await
                    .is_none_or(|it| it.seats.iter().any(|seat| lost.contains(&seat.node.key)))
                {
                    sleep(profile.slot()).await;
                }
            }
        };
        machines.during(within(recorder, Goal::Salvaged, PATIENCE, moved)).await
    }

    /// Keeps asking `audit` and `status` about a file, until well after they should have noticed a
    /// danger that is there now.
    pub(super) async fn question(&mut self, file: &File) -> Result<()> {
        let Stage { machines, recorder, profile, .. } = &mut *self.stage;
        let time_to_notice = recorder.with(|record| record.time_to_notice());
        let questions = async {
            sleep(time_to_notice).await;
            let end = Instant::now() + profile.window() * QUESTIONING_WINDOWS;
            let audit = async || self.owner.audit(&file.key, &[]).await;
            let status = async || self.owner.status().await;
            tokio::join!(
                repeat_until(end, profile.slot(), audit),
                repeat_until(end, profile.slot(), status)
            );
        };
        machines.during(questions).await
    }

    /// The same for a danger to every file, and then `put` is asked too.
    pub(super) async fn question_everything(&mut self) -> Result<()> {
        let file = self.files[0].clone();
        self.question(&file).await?;
        self.stage.machines.during(self.owner.put_again(&file)).await
    }

    pub(super) async fn retrieve(&mut self, files: &[File], route: Route) -> Result<()> {
        self.stage.machines.during(self.owner.retrieve(files, route)).await
    }

    pub(super) async fn retrieve_all(&mut self, route: Route) -> Result<()> {
        self.stage.machines.during(self.owner.retrieve(&self.files, route)).await
    }

    pub(super) fn disk(&self, node: usize) -> Option<Disk> {
        Disk::open(&self.rig.nodes()[node], &self.stage.profile)
    }

    pub(super) fn census(&self) -> Census {
        let nodes = self.rig.nodes();
        let holdings = |node: usize| Holdings::of(&nodes[node], &self.stage.profile);
        self.running_nodes().into_iter().map(holdings).collect()
    }

    /// Waits until no node has the batch with this hash masked any more.
    pub(super) async fn until_sealed(&mut self, hash: DataRoot) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        let has_it = |node: &Holdings| node.masked.iter().any(|it| it.1.batch.hash == hash);
        while self.census().iter().any(has_it) {
            ensure!(Instant::now() < deadline, "a batch stayed masked: {hash}");
            self.wait(self.stage.profile.slot()).await?;
        }
        Ok(())
    }

    /// Records how many copies each segment and batch with a receipt had in `before`, and has now.
    pub(super) fn compare_copies(&self, before: &Census) {
        let after = self.census();
        self.stage.recorder.with(|record| {
            let of_clients = record.reads.iter().flat_map(|read| match &read.got {
                Got::Receipt { certificates, .. } => &certificates[..],
                _ => &[],
            });
            let of_owner = self.files.iter().flat_map(|file| &file.receipt.certificates);
            let certified = of_clients.chain(of_owner.map(|certificate| &certificate.statement));
            let certified = certified.unique_by(|saved| saved.id()).collect_vec();
            let count = |segment, is_held: &dyn Fn(&Holdings) -> bool| {
                let [before, after] =
                    [before, &after].map(|nodes| nodes.iter().filter(|it| is_held(it)).count());
                Copies { segment, before, after }
            };
            let segments = certified
                .iter()
                .flat_map(|saved| (0..saved.segments()).map(|index| (saved.sector, index)));
            let segments = segments.unique().map(|it| count(it, &|node| node.sealed.contains(&it)));
            let batches = certified.iter().filter_map(|saved| {
                let Contents::Batch(placed) = saved.contents else { return None };
                let segment = (saved.sector, placed.segment);
                Some(count(segment, &|node| node.has_batch(saved.sector, placed)))
            });
            let copies = segments.chain(batches).filter(|it| it.before > 0).collect_vec();
            record.aftermath.copies.extend(copies);
        });
    }

    /// After a disaster that is over, the network must converge and give back everything.
    pub(super) async fn recover(&mut self) -> Result<()> {
        if self.stage.converge().await? {
            self.stop_load().await?;
            self.stage.read_back().await?;
            self.stage.read_sealed().await?;
            self.retrieve_all(Route::Gateway).await?;
        }
        Ok(())
    }
}

async fn repeat_until(end: Instant, interval: Duration, ask: impl AsyncFn()) {
    while Instant::now() < end {
        tokio::join!(ask(), sleep(interval));
    }
}
