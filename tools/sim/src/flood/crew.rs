//! The nodes, as rates around their real seal queue.
//!
//! A repair goes in chunks of one batch of lanes. Each is fetched, sealed and written, and those
//! that are at the same stage on one node share its link, its cores or its disk. The tails that
//! uploads leave wait in the same queue, and take the same cores.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ledger::{Answers, Ledger, synthetic};
use node::Cores;
use node::seal_queue::{BatchId, Entry, Machine, Queue, Sample, restoring_segments};
use proof::{Dice, SealedRoot, Seed};
use protocol::calls::question::RepairsFor;
use protocol::{Action, NodeId, Profile, ReplicaId, SealCommit};

use super::blocks::{Author, Work};
use super::status;

/// How often a node with no hand free looks whether any of its repairs was called off.
const LOOK_SLOTS: u64 = 16;

/// What a node has for sealing.
#[derive(Clone, Copy, clap::Args)]
pub(super) struct Rates {
    /// One core's rate with its lanes full, as `lanternvault calibrate` gives it.
    #[arg(long, default_value_t = 2.4)]
    seal_mb_s: f64,
    /// The cores have no AVX-512 IFMA, and so seal 8 segments at once instead of 16.
    #[arg(long)]
    no_ifma: bool,
    /// One segment's decode, as `lanternvault calibrate` gives it.
    #[arg(long, default_value_t = 250.0)]
    pub(super) decode_ms: f64,
    /// Cores on each node that proofs and reads leave for sealing, that of uploads included.
    #[arg(long, default_value_t = 3.0)]
    cores: f64,
    /// Nodes' cores are evenly spread from so much slower to so much quicker.
    #[arg(long, default_value_t = 0.5)]
    spread: f64,
    /// What proofs leave of a node's disk.
    #[arg(long, default_value_t = 40.0)]
    pub(super) disk_mb_s: f64,
    /// A node's link, each way.
    #[arg(long, default_value_t = 25.0)]
    pub(super) link_mb_s: f64,
}

impl Rates {
    /// How many lanes a core has, and how many lone seals a batch of so many lasts.
    fn kernel(&self) -> (usize, fn(usize) -> f64) {
        match self.no_ifma {
            false => (16, |segments| seal::wait_at_widths(seal::IFMA_WAITS, segments)),
            true => (8, |segments| seal::wait_at_widths(seal::AVX2_WAITS, segments)),
        }
    }
}

pub(super) struct Crew {
    members: BTreeMap<NodeId, Member>,
    rates: Rates,
    /// The time at which the coming slot begins.
    now: Instant,
}

struct Member {
    author: Author,
    /// It takes repairs and never makes them.
    is_idler: bool,
    /// Of its cores, where the given rates are 1.
    speed: f64,
    queue: Queue<Segment>,
    batches: Vec<Batch>,
    /// Each repair, with its number of segments.
    repairs: Vec<(ReplicaId, u32)>,
    /// The chunks that have yet to be written, oldest first.
    chunks: Vec<Chunk>,
    /// The tails' segments that wait or are being sealed.
    owed_segments: usize,
    made: u64,
}

enum Segment {
    Tail(SealCommit),
    Repair(ChunkId),
}

/// A replica, and the index of the chunk's first segment.
type ChunkId = (ReplicaId, u32);

struct Batch {
    id: BatchId,
    segments: Vec<Segment>,
    /// With its decodes.
    whole_core_s: f64,
    left_core_s: f64,
}

struct Chunk {
    id: ChunkId,
    segments: usize,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    WaitingForMemory,
    Fetching { left_mb: f64 },
    Sealing { left_segments: usize },
    Writing { left_mb: f64 },
}

fn segment_mb(profile: &Profile) -> f64 {
    profile.segment_bytes() as f64 / 1e6
}

impl Crew {
    /// The idlers are the first nodes that will survive.
    pub(super) fn new(ledger: &Ledger, lost: &[NodeId], idlers: usize, rates: Rates) -> Self {
        let profile = ledger.profile();
        let (lanes, cost) = rates.kernel();
        let cores = Cores::try_from(rates.cores).expect("a number of cores");
        let now = Instant::now();
        let mut dice = Dice::new(&Seed::of(&[]), "speeds", &[]);
        let mut member = |NodeId(index)| {
            let speed = 1.0 + rates.spread * (dice.below(2001) as f64 / 1000.0 - 1.0);
            let full_batch_s = lanes as f64 * segment_mb(profile) / rates.seal_mb_s / speed;
            let cpu = Duration::from_secs_f64(full_batch_s);
            let wall = Some(cpu.mul_f64(cores.threads() as f64 / rates.cores));
            let mut queue = Queue::new(Machine { cores, lanes, cost }, profile);
            let steps = profile.seal.steps();
            queue.record(Sample { segments: lanes, steps, cpu, wall }, now);
            Member {
                author: synthetic::node_key(index).into(),
                is_idler: false,
                speed,
                queue,
                batches: Vec::new(),
                repairs: Vec::new(),
                chunks: Vec::new(),
                owed_segments: 0,
                made: 0,
            }
        };
        let nodes = status(ledger).nodes;
        let mut members = BTreeMap::from_iter(nodes.iter().map(|it| (it.index, member(it.index))));
        let survivors = members.iter_mut().filter(|(id, _)| !lost.contains(id));
        survivors.take(idlers).for_each(|(_, member)| member.is_idler = true);
        Self { members, rates, now }
    }

    pub(super) fn lose(&mut self, lost: &[NodeId]) {
        self.members.retain(|id, _| !lost.contains(id));
    }

    pub(super) fn is_repairing(&self) -> bool {
        self.members.values().any(|member| !member.repairs.is_empty())
    }

    pub(super) fn repairs_made(&self) -> Vec<u64> {
        self.members.values().map(|member| member.made).collect()
    }

    /// Whether a node's ration lets it take another segment.
    pub(super) fn takes_a_segment(&self, profile: &Profile, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(|member| {
            member.owed_segments < member.queue.ration(&profile.seal, profile.max_pads as usize)
        })
    }

    /// Has a node seal a tail's segment, which has just been saved.
    pub(super) fn owe(&mut self, profile: &Profile, node: NodeId, commit: SealCommit) {
        let Some(member) = self.members.get_mut(&node) else { return };
        member.owed_segments += 1;
        member.queue.add(Entry {
            seal: profile.seal,
            queued: self.now,
            deadline: Some(self.now + profile.window()),
            ripe: self.now + profile.window(),
            work: Segment::Tail(commit),
        });
    }

    /// One slot's work, and the commits that come of it.
    pub(super) fn work(&mut self, ledger: &Ledger) -> Work {
        let profile = ledger.profile();
        let is_time_to_look = ledger.time().tick.0.is_multiple_of(LOOK_SLOTS);
        let mut work = Work::new();
        for member in self.members.values_mut() {
            if is_time_to_look || member.repairs.len() < profile.repairs_per_node as usize {
                member.look(ledger, &self.rates);
            }
            member.fetch(profile, &self.rates, self.now);
            let tails = member.seal(profile, &self.rates, self.now);
            member.owed_segments -= tails.len();
            let repairs = member.write(profile, &self.rates);
            let tails = (!tails.is_empty()).then_some(Action::CommitSeals(tails));
            work.extend(repairs.into_iter().chain(tails).map(|it| (member.author.clone(), it)));
        }
        self.now += profile.slot();
        work
    }
}

impl Member {
    /// Takes up the repairs that the ledger has dealt, and drops those that it has called off.
    fn look(&mut self, ledger: &Ledger, rates: &Rates) {
        let asked = RepairsFor { node: self.author.1, known: Vec::new() };
        let given = ledger.answer(&asked).unwrap_or_default();
        let is_given = |replica: &ReplicaId| given.iter().any(|terms| terms.replica == *replica);
        if !self.repairs.iter().all(|(replica, _)| is_given(replica)) {
            let is_wanted = |segment: &Segment| match segment {
                Segment::Tail(_) => true,
                Segment::Repair((replica, _)) => is_given(replica),
            };
            self.repairs.retain(|(replica, _)| is_given(replica));
            self.chunks.retain(|chunk| is_given(&chunk.id.0));
            self.queue.retain(is_wanted);
            let abandoned = self.batches.extract_if(.., |it| !it.segments.iter().any(is_wanted));
            abandoned.for_each(|batch| self.queue.finish(batch.id));
        }
        let (lanes, _) = rates.kernel();
        for terms in given {
            if self.repairs.iter().all(|(replica, _)| *replica != terms.replica) {
                self.repairs.push((terms.replica, terms.segments));
                self.chunks.extend((0..terms.segments).step_by(lanes).map(|first| Chunk {
                    id: (terms.replica, first),
                    segments: lanes.min((terms.segments - first) as usize),
                    stage: Stage::WaitingForMemory,
                }));
            }
        }
    }

    fn fetch(&mut self, profile: &Profile, rates: &Rates, now: Instant) {
        if self.is_idler {
            return;
        }
        let mut memory = restoring_segments(rates.cores.ceil() as usize, rates.kernel().0);
        for chunk in &mut self.chunks {
            let Some(left) = memory.checked_sub(chunk.segments) else { break };
            memory = left;
            if matches!(chunk.stage, Stage::WaitingForMemory) {
                chunk.stage =
                    Stage::Fetching { left_mb: chunk.segments as f64 * segment_mb(profile) };
            }
        }
        let fetching = self.chunks.iter().filter(|it| matches!(it.stage, Stage::Fetching { .. }));
        let each_mb = rates.link_mb_s * profile.slot().as_secs_f64() / fetching.count() as f64;
        for chunk in &mut self.chunks {
            let Stage::Fetching { left_mb } = &mut chunk.stage else { continue };
            *left_mb -= each_mb;
            if *left_mb <= 0.0 {
                chunk.stage = Stage::Sealing { left_segments: chunk.segments };
                for _ in 0..chunk.segments {
                    let work = Segment::Repair(chunk.id);
                    let ripe = now + profile.slot() / 2;
                    self.queue.add(Entry {
                        seal: profile.seal,
                        queued: now,
                        deadline: None,
                        ripe,
                        work,
                    });
                }
            }
        }
    }

    /// Runs the queue for a slot, and returns the tails' segments that were sealed. Each segment
    /// also costs a decode: a tail's is checked, and a node is a repair's source as often as its target.
    fn seal(&mut self, profile: &Profile, rates: &Rates, mut now: Instant) -> Vec<SealCommit> {
        let mut tails = Vec::new();
        let mut left_s = profile.slot().as_secs_f64();
        loop {
            while let Some((id, entries)) = self.queue.start(now) {
                let decodes_s = entries.len() as f64 * rates.decode_ms / 1e3 / self.speed;
                let seal_s = self.queue.cpu_time(&profile.seal, entries.len()).as_secs_f64();
                let segments = entries.into_iter().map(|entry| entry.work).collect();
                let whole_core_s = seal_s + decodes_s;
                self.batches.push(Batch { id, segments, whole_core_s, left_core_s: whole_core_s });
            }
            let running = self.batches.iter_mut().filter(|it| !self.queue.is_paused(it.id));
            let running = Vec::from_iter(running);
            let share = (rates.cores / running.len() as f64).min(1.0);
            let least = running.iter().map(|batch| batch.left_core_s).reduce(f64::min);
            let step_core_s = least.unwrap_or(f64::MAX).min(left_s * share);
            for batch in running {
                batch.left_core_s -= step_core_s;
                let steps = profile.seal.steps() as f64 * step_core_s / batch.whole_core_s;
                self.queue.advance(batch.id, steps as u64);
            }
            if least != Some(step_core_s) {
                return tails;
            }
            left_s = (left_s - step_core_s / share).max(0.0);
            now += Duration::from_secs_f64(step_core_s / share);
            for batch in self.batches.extract_if(.., |batch| batch.left_core_s <= 0.0) {
                self.queue.finish(batch.id);
                for segment in batch.segments {
                    match segment {
                        Segment::Tail(commit) => tails.push(commit),
                        Segment::Repair(id) => (self.chunks.iter_mut())
                            .filter(|chunk| chunk.id == id)
                            .for_each(|chunk| chunk.note_sealed_segment(profile)),
                    }
                }
            }
        }
    }

    /// Commits the repairs that are then whole. Half of the disk's time goes to being a source.
    fn write(&mut self, profile: &Profile, rates: &Rates) -> Vec<Action> {
        let writing = self.chunks.iter().filter(|it| matches!(it.stage, Stage::Writing { .. }));
        let each_mb = rates.disk_mb_s / 2.0 * profile.slot().as_secs_f64() / writing.count() as f64;
        self.chunks.retain_mut(|chunk| {
            let Stage::Writing { left_mb } = &mut chunk.stage else { return true };
            *left_mb -= each_mb;
            *left_mb > 0.0
        });
        let is_whole = |(replica, _): &mut (ReplicaId, u32)| {
            self.chunks.iter().all(|chunk| chunk.id.0 != *replica)
        };
        let commit = |(replica, segments)| Action::CommitRepair {
            replica,
            roots: vec![SealedRoot([0; 32]); segments as usize],
        };
        let commits: Vec<_> = self.repairs.extract_if(.., is_whole).map(commit).collect();
        self.made += commits.len() as u64;
        commits
    }
}

impl Chunk {
    fn note_sealed_segment(&mut self, profile: &Profile) {
        self.stage = match self.stage {
            Stage::Sealing { left_segments: 1 } => {
                Stage::Writing { left_mb: self.segments as f64 * segment_mb(profile) }
            }
            Stage::Sealing { left_segments } => Stage::Sealing { left_segments: left_segments - 1 },
            other => other,
        };
    }
}
