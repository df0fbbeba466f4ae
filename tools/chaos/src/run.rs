//! One run on one machine: a storm, the calm after it, the loss of a node, a reading of every key,
//! and then perhaps a disaster.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use itertools::Itertools;
use protocol::Profile;
use rig::{PATIENCE, Rig, Setup};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::harm::{Ailment, Disaster, Harm, Loss, Member, Schedule, Trouble};
use crate::record::{Goal, Harmed, Status};
use crate::stage::{Stage, within};
use crate::{Record, disaster};

/// A storm may have emptied a node, and harming that one would show nothing. Placement is random, so
/// it is given this long to gain so many replicas.
const FILLING_TIME: Duration = Duration::from_secs(60);
const REPLICAS_TO_LOSE: u32 = 3;

/// What to run.
#[derive(Debug, Clone)]
pub struct Run {
    /// Decides the requests.
    pub seed: u64,
    /// The network. The stated times are enforced unless its profile is insecure.
    pub setup: Setup,
    /// The harms of the storm.
    pub schedule: Schedule,
    /// Whether to leave out the storm and the loss of a node, and go straight to the disaster.
    pub skips_storm: bool,
    /// The fault beyond the assumptions with which the run ends, if any.
    pub disaster: Option<Disaster>,
    /// Whether clients send some uploads a second time.
    pub resends: bool,
}

impl Run {
    /// A storm drawn from the seed, in which harms keep coming for the time of so many windows.
    pub fn draw(seed: u64, profile: Profile, windows: u32, gateways: u16) -> Self {
        let storm_ms = (profile.window() * windows).as_millis() as u64;
        let setup = Setup { profile, nodes: 8, regions: 4, gateways, ..Setup::default() };
        let schedule = Schedule::draw(seed, &setup, storm_ms);
        Self { seed, schedule, setup, skips_storm: false, disaster: None, resends: false }
    }

    /// Leaves the record and the members' logs in `out`.
    pub async fn perform(&self, out: &Path) -> Result<Record> {
        let rig = self.setup.clone().start().await;
        let mut stage = Stage::set(&rig, self.seed).await?;
        let played = stage.play(self, &rig).await;
        let panics = stage.machines.panics();
        let record = stage.recorder.with(|record| Record { panics, ..record.clone() });
        drop(stage);
        fs::create_dir_all(out)?;
        record.save(&out.join("record.json"))?;
        for process in rig.processes() {
            let name = process.dir.file_name().expect("a member's folder");
            fs::write(out.join(name).with_extension("log"), process.log())?;
        }
        played?;
        Ok(record)
    }
}

impl Stage {
    /// It ends early if the network does not come back, which the record then shows.
    async fn play(&mut self, run: &Run, rig: &Rig) -> Result<()> {
        let is_sound =
            self.converge().await? && (run.skips_storm || self.weather(run, rig).await?);
        match run.disaster {
            Some(kind) if is_sound => disaster::strike(kind, self, rig, run.seed).await,
            _ => Ok(()),
        }
    }

    /// Everything that is within the assumptions. Returns whether the network recovered from it.
    async fn weather(&mut self, run: &Run, rig: &Rig) -> Result<bool> {
        let schedule = &run.schedule;
        let load = self.clients.start(run.seed, run.resends);
        self.machines.during(sleep(self.profile.window())).await?;
        self.storm(&schedule.harms).await?;
        let recovered = self.converge().await? && self.every_verifier_works().await?;
        if !recovered || !self.lose_a_node(schedule.doomed_nodes, rig).await? {
            return Ok(false);
        }
        self.clients.stop();
        self.machines.during(load.join_all()).await?;
        self.read_back().await?;
        let gateways = (0..rig.gateways().len()).map(Member::Gateway).collect();
        let new_disk = Harm::Machines(gateways, Ailment::Emptied(Loss::Data));
        let new_disk = self.machines.inflict(new_disk)?;
        self.machines.lift(new_disk)?;
        self.read_back().await?;
        self.read_sealed().await?;
        let located = within(&self.recorder, Goal::ReadBack, PATIENCE, self.watch.locate_sectors());
        self.machines.during(located).await?;
        self.converge().await
    }

    async fn storm(&mut self, harms: &[Harmed]) -> Result<()> {
        let began = Instant::now();
        let mut in_force = vec![None; harms.len()];
        let edges =
            harms.iter().enumerate().flat_map(|(n, h)| [(h.during.start, n), (h.during.end, n)]);
        for (at_ms, number) in edges.sorted() {
            self.machines.during(sleep_until(began + Duration::from_millis(at_ms))).await?;
            match in_force[number] {
                None => in_force[number] = Some(self.machines.inflict(harms[number].harm.clone())?),
                Some(id) => self.machines.lift(id)?,
            }
        }
        Ok(())
    }

    /// One that follows but no longer votes shows only when another is away.
    async fn every_verifier_works(&mut self) -> Result<bool> {
        for away in [0, 1].map(Member::Verifier) {
            let pause = self.machines.inflict(Harm::Machines(vec![away], Ailment::Paused))?;
            let progress = async {
                self.clients.save_one().await;
                let open = self.watch.until(|_| true).await.window;
                self.watch.until(|status| status.window > open).await;
            };
            let progress = within(&self.recorder, Goal::WindowsClosed, PATIENCE, progress);
            if !self.machines.during(progress).await? {
                return Ok(false);
            }
            self.machines.lift(pause)?;
        }
        self.converge().await
    }

    /// One node loses its data but keeps answering, and later dies. Meanwhile another answers late.
    async fn lose_a_node(&mut self, [lost, late]: [usize; 2], rig: &Rig) -> Result<bool> {
        let (profile, watch, recorder) = (&self.profile, &self.watch, &self.recorder);
        let has_much_to_lose = |status: &Status| {
            [lost, late].iter().all(|&n| status.nodes[n].replicas >= REPLICAS_TO_LOSE)
        };
        _ = self.machines.during(timeout(FILLING_TIME, watch.until(has_much_to_lose))).await?;
        let holding = self.machines.during(timeout(PATIENCE, watch.until(|_| true))).await??;
        let (to_mark, to_rebuild) = stated_times(rig, holding.nodes[lost].segments).await;
        let verifiers = (0..rig.verifiers().len()).map(Member::Verifier).collect();
        let trouble = Trouble::Delay(profile.deadline_ms * 11 / 10);
        let from = vec![Member::Node(late)];
        let delay = self.machines.inflict(Harm::Links {
            from,
            to: verifiers,
            both_ways: false,
            trouble,
        })?;
        if holding.nodes[lost].segments > 0 {
            self.machines.inflict(Harm::Machines(vec![Member::Node(lost)], Ailment::Hollowed))?;
        }

        let marked =
            watch.until(|s| s.nodes[lost].faulty_replicas > 0 || s.nodes[lost].segments == 0);
        let rebuilt = watch.until(|s| s.nodes[lost].segments == 0);
        let die_after_a_whole_window = async {
            let whole_window = async {
                sleep(profile.grace()).await;
                let last = watch.until(|_| true).await.window.after(1);
                watch.until(|status| status.window > last).await;
            };
            self.machines
                .during(within(recorder, Goal::WindowsClosed, PATIENCE, whole_window))
                .await?;
            self.machines.lift(delay)?;
            self.machines.inflict(Harm::Machines(vec![Member::Node(lost)], Ailment::Killed))
        };
        let (_, rebuilt, died) = tokio::join!(
            within(recorder, Goal::Marked, to_mark, marked),
            within(recorder, Goal::Rebuilt, to_rebuild, rebuilt),
            die_after_a_whole_window
        );
        died.map(|_| rebuilt)
    }
}

/// How long it may take to mark a node, and to rebuild its segments. Half the cores count as spare.
/// An insecure profile runs on busy machines, and is held to the ledger's time alone.
async fn stated_times(rig: &Rig, segments: u64) -> (Duration, Duration) {
    let profile = rig.profile();
    if profile.insecure {
        return (PATIENCE, PATIENCE);
    }
    let calibrate = rig.cli(["calibrate", "--json", "--profile=profile.toml"]).await;
    // A core seals many segments at once, so this is far less than the time of one seal.
    let mb_per_s = calibrate.json::<serde_json::Value>()["seal_mb_s_per_core"].as_f64();
    let seal_s = profile.segment_bytes() as f64 / 1e6 / mb_per_s.expect("a rate");
    let spare_cores = std::thread::available_parallelism().map_or(1, usize::from) as f64 / 2.0;
    let sealing = Duration::from_secs_f64(segments as f64 * seal_s / spare_cores);
    (
        profile.window() + profile.grace(),
        profile.window() * (profile.repair_after + 1) + 2 * sealing,
    )
}
