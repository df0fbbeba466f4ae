//! Nodes and a ledger on virtual time. They carry out the planner's commands, and panic if it
//! breaks a rule.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use archive::planner::{AttemptId, BatchId, Command, Destination, Event, MaskFailure, Verdict};
use proof::{Batch, Commitment, DataRoot, Layout};
use protocol::calls::node::NodeError;
use protocol::{
    Credits, Masked, PadId, Peer, PlacedBatch, Profile, PublicKey, REPLICAS, Rejection, ReplicaId,
    SectorId, Signature, Signed, Tick,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::files::Files;
use crate::links::{Flow, Links};

/// What a network is like while nothing fails. Each delay varies by a fifth either way.
#[derive(Debug, Clone)]
pub(crate) struct Shape {
    pub(crate) profile: Profile,
    pub(crate) nodes: usize,
    pub(crate) pads: u32,
    pub(crate) round_trip: Duration,
    /// From submitting a transaction until it applies.
    pub(crate) ordering: Duration,
    /// From there until an append is saved.
    pub(crate) checking: Duration,
    /// From a segment's completion until its pads are free.
    pub(crate) sealing: Duration,
    /// The least time between two of one node's seals, which is what its cores can do.
    pub(crate) seal_interval: Duration,
    /// The gateway's uplink, in bytes a second. Transfers share it equally.
    pub(crate) uplink_rate: f64,
    /// How fast verifiers fetch and check one batch, in bytes a second.
    pub(crate) checking_rate: f64,
    /// The part of all appends that the ledger refuses, and the part whose outcome it forgets.
    pub(crate) mishaps: f64,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Fault {
    Killed(usize),
    Paused(usize),
    /// The node answers probes, and masks nothing.
    Dawdling(usize),
    /// The node signs, and never lets verifiers check.
    Evasive(usize),
    Halted,
    /// Not a fault: new sectors get a slower seal, and the nodes have pads of no other.
    SealChanged,
    /// One of the links in [`crate::links`] is slow. Each begins with the run, and never ends.
    Slow(crate::links::Link),
}

pub(crate) enum Step {
    Tell(Event),
    Probe(usize),
    Mask { attempt: AttemptId, batch: BatchId, to: Box<Destination>, seat: usize },
    Open,
    Close(SectorId),
    Order(Append),
    Check(SectorId),
    Expire(SectorId, u32),
    FreePad(usize),
    Clock,
    Carry,
}

#[derive(Clone, Copy)]
pub(crate) struct Append {
    attempt: AttemptId,
    batch: BatchId,
    masked: Masked,
}

struct Sector {
    nodes: [usize; REPLICAS],
    seal: seal::Params,
    is_open: bool,
    segments: u32,
    /// While the last segment is incomplete.
    next_page: Option<u32>,
    checking: Option<Append>,
}

pub(crate) struct Network {
    shape: Shape,
    random: StdRng,
    steps: BTreeMap<(Duration, u64), Step>,
    scheduled: u64,
    now: Duration,
    tick: Tick,
    free_pads: Vec<u32>,
    /// When each node will have finished the seals that it has been given.
    sealed_by: Vec<Duration>,
    /// When each transfer on the gateway's uplink ends.
    transfers: Vec<Duration>,
    /// What is on its way, if any link is slow.
    links: Links,
    pub(crate) sent_bytes: usize,
    sectors: Vec<Sector>,
    pub(crate) faults: Vec<(Fault, std::ops::Range<Duration>)>,
    pub(crate) appends: usize,
    /// The most segments that have been partly filled at once. Each pins three pads.
    pub(crate) most_unfilled: usize,
    /// The nodes that have been sent a batch, and gave no answer.
    unanswering: BTreeSet<usize>,
    /// How many batches were sent to one of those afterwards.
    pub(crate) sent_in_vain: usize,
}

const BYTES_PER_SECOND: f64 = 50e6;
/// How often something that a fault holds up is tried again.
const RETRY: Duration = Duration::from_millis(100);

impl Network {
    pub(crate) fn new(shape: Shape, seed: u64) -> Self {
        let mut network = Self {
            random: StdRng::seed_from_u64(seed),
            steps: BTreeMap::new(),
            scheduled: 0,
            now: Duration::ZERO,
            tick: Tick(0),
            free_pads: vec![shape.pads; shape.nodes],
            sealed_by: vec![Duration::ZERO; shape.nodes],
            transfers: Vec::new(),
            links: Links::default(),
            sent_bytes: 0,
            sectors: Vec::new(),
            faults: Vec::new(),
            appends: 0,
            most_unfilled: 0,
            unanswering: BTreeSet::new(),
            sent_in_vain: 0,
            shape,
        };
        network.at(Duration::ZERO, Step::Clock);
        network.at(Duration::ZERO, Step::Tell(Event::MayOpenSectors));
        network
    }

    pub(crate) fn next_step(&self) -> Duration {
        self.steps.first_key_value().expect("the clock never stops").0.0
    }

    /// What the three replicas of every segment take once they are sealed.
    pub(crate) fn disk_bytes(&self) -> usize {
        let segments: u32 = self.sectors.iter().map(|sector| sector.segments).sum();
        segments as usize * REPLICAS * self.shape.profile.segment_bytes()
    }

    /// When the last seal so far ends.
    pub(crate) fn sealed_by(&self) -> Duration {
        self.sealed_by.iter().copied().max().unwrap_or_default()
    }

    pub(crate) fn sectors(&self) -> usize {
        self.sectors.len()
    }

    pub(crate) fn carry_out(&mut self, command: Command, files: &mut Files, now: Duration) {
        self.now = now;
        let Shape { round_trip, ordering, .. } = self.shape;
        if let Command::Mask { to, .. } = &command {
            let is_unanswering = |node: &Peer| self.unanswering.contains(&node.key.0[0].into());
            self.sent_in_vain += usize::from(to.nodes.iter().any(is_unanswering));
        }
        match command {
            Command::Probe(node) => self.after(round_trip, Step::Probe(node.key.0[0].into())),
            Command::OpenSector => self.after(3 * ordering, Step::Open),
            Command::CloseSector(sector) => self.after(ordering, Step::Close(sector)),
            Command::CompleteSegment { sector, segment } => {
                self.after(ordering, Step::Expire(sector, segment))
            }
            Command::Pack { batch, pages, slices } => files.pack(batch, pages, &slices),
            Command::Mask { attempt, batch, to } if self.slow_links().next().is_some() => {
                let size_bytes = files.pages(batch) as usize * proof::PAGE_BYTES;
                for seat in 0..REPLICAS {
                    let node = to.nodes[seat].key.0[0].into();
                    let then = Step::Mask { attempt, batch, to: to.clone(), seat };
                    self.start(Flow::batch(attempt, seat, node, size_bytes, then));
                }
            }
            Command::Mask { attempt, batch, to } => {
                let size_bytes = files.pages(batch) as usize * proof::PAGE_BYTES;
                self.transfers.retain(|ends| *ends > now);
                let share = self.shape.uplink_rate / (REPLICAS * (self.transfers.len() + 1)) as f64;
                let transfer =
                    Duration::from_secs_f64(size_bytes as f64 / share.min(BYTES_PER_SECOND));
                self.transfers.push(now + transfer);
                for seat in 0..REPLICAS {
                    let step = Step::Mask { attempt, batch, to: to.clone(), seat };
                    self.after(round_trip * 11 / 8 + transfer, step);
                }
            }
            Command::Append { attempt, batch, masked } => {
                let first = masked[0].statement;
                assert!(masked.iter().all(|it| it.statement.placed == first.placed));
                files.begin_append(batch);
                self.appends += 1;
                self.after(ordering, Step::Order(Append { attempt, batch, masked: first }));
            }
            Command::Cancel(attempt) => self.links.cancel(attempt),
            Command::RefuseBatch(batch, error) => files.refuse_batch(batch, error, now),
            Command::RefuseUpload(upload, error) => files.refuse_upload(upload, error, now),
        }
    }

    /// Takes the next step, and returns what the planner learns from it.
    pub(crate) fn step(&mut self, files: &mut Files) -> Option<Event> {
        let ((now, _), step) = self.steps.pop_first()?;
        self.now = now;
        let is_held_up = match &step {
            Step::Tell(_) | Step::FreePad(_) | Step::Carry => false,
            Step::Probe(node) => self.has(Fault::Paused(*node)),
            Step::Mask { to, seat, .. } => {
                let node = to.nodes[*seat].key.0[0].into();
                self.has(Fault::Paused(node)) || self.has(Fault::Dawdling(node))
            }
            Step::Check(sector) if !self.has(Fault::Halted) => {
                let faults = [Fault::Killed, Fault::Paused, Fault::Evasive];
                let nodes = self.sectors[sector.0 as usize].nodes;
                nodes.into_iter().any(|node| faults.iter().any(|fault| self.has(fault(node))))
            }
            _ => self.has(Fault::Halted),
        };
        if is_held_up {
            self.after(RETRY, step);
            return None;
        }
        match step {
            Step::Tell(event) => return Some(event),
            Step::Probe(node) => {
                let free_pads = vec![(self.seal(), self.free_pads[node])];
                let free_pads = (!self.has(Fault::Killed(node))).then_some(free_pads);
                return Some(Event::Probed { node: peer(node).key, free_pads });
            }
            Step::Mask { attempt, batch, to, seat } => {
                let answer = self.mask(&to, seat, files.pages(batch));
                if matches!(answer, Err(MaskFailure::NoAnswer)) {
                    self.unanswering.insert(to.nodes[seat].key.0[0].into());
                }
                return Some(Event::Masked { attempt, seat, answer });
            }
            Step::Open => return Some(self.open()),
            Step::Close(sector) => return self.close(sector, files),
            Step::Order(append) => return Some(self.order(append, files)),
            Step::Check(sector) => return self.check(sector, files),
            Step::Expire(id, segment) => match &self.sectors[id.0 as usize] {
                sector if sector.segments != segment + 1 => {}
                sector if sector.checking.is_some() => self.after(RETRY, step),
                _ => self.complete(id),
            },
            Step::FreePad(node) => self.free_pads[node] += 1,
            Step::Carry => {
                let slow = Vec::from_iter(self.slow_links());
                let (sent_bytes, steps) = self.links.carry(&slow, RETRY);
                self.sent_bytes += sent_bytes;
                steps.into_iter().for_each(|step| self.after(self.shape.round_trip, step));
                self.at(now + RETRY, Step::Carry);
            }
            Step::Clock => {
                self.tick = self.tick.after(1);
                self.at(now, Step::Tell(Event::CurrentSeal(self.seal())));
                self.at(now + self.shape.profile.slot(), Step::Clock);
                return Some(Event::Ledger { balance: Credits::MAX_SUPPLY, tick: self.tick });
            }
        }
        None
    }

    fn mask(
        &self,
        to: &Destination,
        seat: usize,
        pages: u32,
    ) -> Result<Box<Signed<Masked>>, MaskFailure> {
        let author = to.nodes[seat].key;
        let node = author.0[0].into();
        let pad = PadId(to.segment);
        assert_eq!(to.pads, (to.first_page > 0).then_some([pad; REPLICAS]));
        let is_current = self.sectors[to.sector.0 as usize].seal == self.seal();
        if self.has(Fault::Killed(node)) {
            return Err(MaskFailure::NoAnswer);
        } else if to.pads.is_none() && (self.free_pads[node] == 0 || !is_current) {
            return Err(MaskFailure::Declined(NodeError::NoPad));
        }
        let batch = Batch { first_page: to.first_page, pages, hash: DataRoot([0; 32]) };
        assert!(self.layout().fits(&batch), "a batch overruns its segment");
        assert!(to.segment < self.shape.profile.sector_segments, "a batch overruns its sector");
        let statement = Masked {
            replica: ReplicaId { sector: to.sector, number: seat as u32 },
            placed: PlacedBatch { segment: to.segment, batch },
            pad,
            commitment: Commitment([0; 32]),
            expires: self.tick,
        };
        Ok(Box::new(Signed { author, statement, signature: Signature([0; 64]) }))
    }

    /// Placement takes no notice of faults, as if the ledger had yet to learn of them.
    fn open(&mut self) -> Event {
        let drawn = rand::seq::index::sample(&mut self.random, self.shape.nodes, REPLICAS);
        let nodes = std::array::from_fn(|seat| drawn.index(seat));
        let sector = SectorId(self.sectors.len() as u64);
        self.sectors.push(Sector {
            nodes,
            seal: self.seal(),
            is_open: true,
            segments: 0,
            next_page: None,
            checking: None,
        });
        Event::Opened { sector, nodes: Box::new(nodes.map(peer)), seal: self.seal() }
    }

    fn close(&mut self, id: SectorId, files: &mut Files) -> Option<Event> {
        self.complete(id);
        self.links.close(id);
        let sector = &mut self.sectors[id.0 as usize];
        sector.is_open = false;
        let Append { attempt, batch, masked } = sector.checking.take()?;
        if masked.placed.batch.first_page == 0 {
            sector.nodes.into_iter().for_each(|node| self.at(self.now, Step::FreePad(node)));
        }
        files.end_append(batch);
        Some(Event::Decided(attempt, Verdict::Refused))
    }

    fn order(&mut self, append: Append, files: &mut Files) -> Event {
        let Masked { replica, placed: PlacedBatch { segment, batch }, .. } = append.masked;
        let sector = &mut self.sectors[replica.sector.0 as usize];
        assert!(sector.checking.is_none(), "two appends in one sector");
        let starts = batch.first_page == 0;
        assert_eq!(segment, sector.segments - u32::from(!starts), "the wrong segment");
        let rejection = match sector.next_page {
            _ if !sector.is_open => Rejection::Closed,
            None if !starts => Rejection::Misplaced,
            _ if starts && sector.nodes.iter().any(|node| self.free_pads[*node] == 0) => {
                Rejection::PadUnavailable
            }
            next_page => {
                assert!(starts || next_page == Some(batch.first_page), "the wrong page");
                sector.nodes.iter().for_each(|node| self.free_pads[*node] -= u32::from(starts));
                sector.checking = Some(append);
                let fetching = batch.size_bytes() as f64 / self.shape.checking_rate;
                let checking = self.shape.checking + Duration::from_secs_f64(fetching);
                let nodes = sector.nodes;
                match self.slow_links().count() {
                    1.. => self.start(Flow::check(replica.sector, nodes, batch.size_bytes())),
                    0 => self.after(checking, Step::Check(replica.sector)),
                }
                return Event::Ordered(append.attempt);
            }
        };
        files.end_append(append.batch);
        Event::Decided(append.attempt, Verdict::Rejected(rejection))
    }

    fn check(&mut self, id: SectorId, files: &mut Files) -> Option<Event> {
        if self.random.random_bool(self.shape.mishaps) {
            return self.close(id, files);
        }
        let Append { attempt, batch, masked } = self.sectors[id.0 as usize].checking.take()?;
        let placed = masked.placed;
        if placed.batch.first_page == 0 {
            self.complete(id);
            self.at(self.now + self.shape.profile.window() / 2, Step::Expire(id, placed.segment));
        }
        let sector = &mut self.sectors[id.0 as usize];
        sector.segments = placed.segment + 1;
        sector.next_page = Some(placed.batch.end_page());
        if placed.batch.end_page() >= self.layout().shared_pages() {
            self.complete(id);
        }
        let unfilled = self.sectors.iter().filter(|it| it.next_page.is_some()).count();
        self.most_unfilled = self.most_unfilled.max(unfilled);
        let is_forgotten = self.random.random_bool(self.shape.mishaps);
        files.end_append(batch);
        files.save(batch, (!is_forgotten).then_some(self.now));
        Some(Event::Decided(
            attempt,
            if is_forgotten { Verdict::Forgotten } else { Verdict::Saved },
        ))
    }

    fn complete(&mut self, id: SectorId) {
        let sector = &mut self.sectors[id.0 as usize];
        if sector.next_page.take().is_some() {
            let nodes = sector.nodes;
            let earliest = self.now + self.vary(self.shape.sealing);
            for node in nodes {
                self.sealed_by[node] =
                    self.sealed_by[node].max(self.now) + self.shape.seal_interval;
                self.at(self.sealed_by[node].max(earliest), Step::FreePad(node));
            }
        }
    }

    fn has(&self, fault: Fault) -> bool {
        self.faults.iter().any(|(it, during)| *it == fault && during.contains(&self.now))
    }

    fn slow_links(&self) -> impl Iterator<Item = crate::links::Link> {
        self.faults.iter().filter_map(|(fault, _)| match fault {
            Fault::Slow(link) => Some(*link),
            _ => None,
        })
    }

    fn start(&mut self, flow: Flow) {
        if self.links.start(flow) {
            self.at(self.now + RETRY, Step::Carry);
        }
    }

    fn seal(&self) -> seal::Params {
        let first = self.shape.profile.seal;
        let rounds = first.rounds() + u32::from(self.has(Fault::SealChanged));
        seal::Params::new(first.segment_bytes(), rounds).unwrap()
    }

    fn layout(&self) -> Layout {
        Layout::new(self.shape.profile.segment_bytes()).unwrap()
    }

    fn after(&mut self, delay: Duration, step: Step) {
        let time = self.now + self.vary(delay);
        self.at(time, step);
    }

    fn vary(&mut self, delay: Duration) -> Duration {
        delay.mul_f64(self.random.random_range(0.8..1.2))
    }

    fn at(&mut self, time: Duration, step: Step) {
        self.scheduled += 1;
        self.steps.insert((time, self.scheduled), step);
    }
}

fn peer(node: usize) -> Peer {
    Peer { key: PublicKey([node as u8; 32]), address: String::new() }
}
