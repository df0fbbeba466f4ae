//! Nodes and a ledger on virtual time. They carry out the planner's commands, and panic if it
//! breaks a rule.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use archive::planner::{AttemptId, BatchId, Command, Destination, Event, MaskFailure};
use proof::{Batch, DataRoot, Layout};
use protocol::calls::node::NodeError;
use protocol::{
    BatchHeader, ChainHash, Credits, LaneId, Peer, Profile, PublicKey, REPLICAS, Rejection,
    SectorId, Tick,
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
    /// If there are any, the nodes are dealt round them, and each sector is in three.
    pub(crate) regions: Option<usize>,
    pub(crate) pads: u32,
    pub(crate) round_trip: Duration,
    /// From submitting a transaction until it applies.
    pub(crate) ordering: Duration,
    /// From the last node's signature until the receipt.
    pub(crate) checking: Duration,
    /// From a segment's completion until its pads are free.
    pub(crate) sealing: Duration,
    /// The least time between two of one node's seals, which is what its cores can do.
    pub(crate) seal_interval: Duration,
    /// The gateway's uplink, in bytes a second. Transfers share it equally.
    pub(crate) uplink_rate: f64,
    /// The part of all batches whose lane closes first, and the part that is kept with no receipt.
    pub(crate) mishaps: f64,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Fault {
    Killed(usize),
    Paused(usize),
    /// The node offers pads, and declines every batch.
    BadDisk(usize),
    /// The node answers probes, and masks nothing.
    Dawdling(usize),
    /// The node signs, and never answers a first challenge.
    Evasive(usize),
    /// The node freezes each of its lanes soon after the first batch.
    Greedy(usize),
    /// All nodes share one core, on which each copy of a batch takes this long, and probes wait too.
    Starved(Duration),
    /// Every node declines a lane's first batch, as it does while its seals are behind.
    Busy,
    /// Every node shows at most so many free pads, since it could seal no more in time.
    Rationed(u32),
    /// The nodes cannot call enough verifiers, so each batch needs the gateway's relay.
    NeedsRelay,
    /// The gateway's reading of the ledger's clock moves five ticks at a time.
    JumpingClock,
    Halted,
    /// Not a fault: new sectors get a slower seal, and the nodes have pads of no other.
    SealChanged,
    /// One of the links in [`crate::links`] is slow. Each begins with the run, and never ends.
    Slow(crate::links::Link),
}

pub(crate) enum Step {
    Tell(Event),
    Probe(usize),
    Mask { attempt: AttemptId, to: Box<Destination>, seat: usize },
    Open(Option<PublicKey>),
    Close(SectorId),
    OpenLane(LaneId),
    CloseLane(LaneId),
    Lock(LaneId),
    Certify(AttemptId, BatchId),
    FreePad(usize),
    Clock,
    Carry,
}

#[derive(Default)]
struct Lane {
    sent: Vec<Sent>,
    kept: usize,
    end_page: u32,
}

#[derive(Clone, Copy)]
struct Sent {
    attempt: AttemptId,
    batch: BatchId,
    is_last: bool,
    signatures: usize,
    relay_after: Duration,
}

struct Sector {
    nodes: [usize; REPLICAS],
    seal: seal::Params,
    is_open: bool,
    segments: u32,
    lane: Option<Lane>,
}

pub(crate) struct Network {
    shape: Shape,
    random: StdRng,
    steps: BTreeMap<(Duration, u64), Step>,
    core_free_at: Duration,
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
    /// A node whose region the planner wants new sectors to leave out.
    pub(crate) outside: Option<PublicKey>,
    pub(crate) appends: usize,
    /// The most segments that have been partly filled at once. Each pins three pads.
    pub(crate) most_unfilled: usize,
    /// The nodes that have been sent a batch, and gave no answer.
    unanswering: BTreeSet<usize>,
    cancelled: BTreeSet<AttemptId>,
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
            core_free_at: Duration::ZERO,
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
            outside: None,
            appends: 0,
            most_unfilled: 0,
            unanswering: BTreeSet::new(),
            cancelled: BTreeSet::new(),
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
        let is_used = |it: &Sector| it.lane.as_ref().is_some_and(|lane| lane.kept > 0);
        let segments: u32 =
            self.sectors.iter().map(|it| it.segments + u32::from(is_used(it))).sum();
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
        if let Command::Send { attempt, batch, ref to, relay_after } = command {
            let sent = Sent { attempt, batch, is_last: to.is_last, signatures: 0, relay_after };
            self.take(sent, to, files);
            let is_unanswering = |node: &Peer| self.unanswering.contains(&node.key.0[0].into());
            self.sent_in_vain += usize::from(to.nodes.iter().any(is_unanswering));
        }
        match command {
            Command::Probe(node) if let Some(each) = self.starvation() => {
                let wait = each.mul_f64(self.random.random_range(0.0..2.0));
                self.after(round_trip + wait, Step::Probe(node.key.0[0].into()));
            }
            Command::Probe(node) => self.after(round_trip, Step::Probe(node.key.0[0].into())),
            Command::OpenSector => self.after(3 * ordering, Step::Open(self.outside)),
            Command::CloseSector(sector) => self.after(ordering, Step::Close(sector)),
            Command::OpenLane { lane, .. } => self.after(ordering, Step::OpenLane(lane)),
            Command::PayRent(_) | Command::AwaitPads(_) => {}
            Command::Freeze(id) => {
                let sent = self.lane(id).map(|lane| lane.sent.clone()).unwrap_or_default();
                sent.iter().for_each(|sent| self.links.cancel(sent.attempt));
                self.after(2 * ordering, Step::CloseLane(id));
            }
            Command::Pack { batch, pages, slices } => files.pack(batch, pages, &slices),
            Command::Send { attempt, to, .. } if let Some(each) = self.starvation() => {
                for seat in 0..REPLICAS {
                    self.core_free_at = self.core_free_at.max(now) + each;
                    self.at(self.core_free_at, Step::Mask { attempt, to: to.clone(), seat });
                }
            }
            Command::Send { attempt, batch, to, .. } if self.slow_links().next().is_some() => {
                let size_bytes = files.pages(batch) as usize * proof::PAGE_BYTES;
                for seat in 0..REPLICAS {
                    let node = to.nodes[seat].key.0[0].into();
                    let then = Step::Mask { attempt, to: to.clone(), seat };
                    self.start(Flow::batch(attempt, seat, node, size_bytes, then));
                }
            }
            Command::Send { attempt, batch, to, .. } => {
                let size_bytes = files.pages(batch) as usize * proof::PAGE_BYTES;
                self.transfers.retain(|ends| *ends > now);
                let share = self.shape.uplink_rate / (REPLICAS * (self.transfers.len() + 1)) as f64;
                let transfer =
                    Duration::from_secs_f64(size_bytes as f64 / share.min(BYTES_PER_SECOND));
                self.transfers.push(now + transfer);
                for seat in 0..REPLICAS {
                    let step = Step::Mask { attempt, to: to.clone(), seat };
                    self.after(round_trip * 11 / 8 + transfer, step);
                }
            }
            Command::Cancel(attempt) => {
                self.links.cancel(attempt);
                self.cancelled.insert(attempt);
            }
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
            _ => self.has(Fault::Halted),
        };
        if is_held_up {
            self.after(RETRY, step);
            return None;
        }
        match step {
            Step::Tell(event) => return Some(event),
            Step::Probe(node) => {
                let free = self.free_pads[node];
                let shown = (0..free).find(|it| self.has(Fault::Rationed(*it))).unwrap_or(free);
                let free_pads = vec![(self.seal(), shown)];
                let free_pads = (!self.has(Fault::Killed(node))).then_some(free_pads);
                return Some(Event::Probed { node: peer(node).key, free_pads });
            }
            Step::Mask { attempt, to, seat } => {
                let answer = self.mask(&to, seat);
                if matches!(answer, Err(MaskFailure::NoAnswer)) {
                    self.unanswering.insert(to.nodes[seat].key.0[0].into());
                }
                return Some(Event::Masked { attempt, seat, answer });
            }
            Step::Open(outside) => return Some(self.open(outside)),
            Step::Close(id) => {
                let sector = &mut self.sectors[id.0 as usize];
                sector.is_open = false;
                let lane = LaneId { sector: id, segment: sector.segments };
                self.after(self.shape.ordering, Step::CloseLane(lane));
            }
            Step::OpenLane(lane) => return Some(Event::LaneOpened(lane, self.open_lane(lane))),
            Step::CloseLane(lane) => return self.close_lane(lane, files),
            Step::Lock(lane) => return self.lock(lane, files),
            Step::Certify(attempt, _) if self.cancelled.contains(&attempt) => {}
            Step::Certify(attempt, batch) => {
                files.save(batch, Some(now));
                return Some(Event::Saved(attempt));
            }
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
                let lag = if self.has(Fault::JumpingClock) { self.tick.0 % 5 } else { 0 };
                let tick = Tick(self.tick.0 - lag);
                return Some(Event::Ledger { balance: Credits::MAX_SUPPLY, tick });
            }
        }
        None
    }

    /// Checks that a batch comes next in its lane.
    fn take(&mut self, sent: Sent, to: &Destination, files: &mut Files) {
        let Destination { lane, index, first_page, is_last, .. } = *to;
        let batch = Batch { first_page, pages: files.pages(sent.batch), hash: DataRoot([0; 32]) };
        let header = BatchHeader { lane, index, parent: ChainHash::START, batch, is_last };
        assert!(header.fits(&self.layout()), "a batch overruns its segment");
        let lane = self.lane(lane).expect("a batch is sent to a lane that is not open");
        assert_eq!((index as usize, first_page), (lane.sent.len(), lane.end_page));
        assert!(lane.sent.last().is_none_or(|sent| !sent.is_last), "a batch follows the last");
        lane.sent.push(sent);
        lane.end_page = batch.end_page();
        files.begin_append(sent.batch);
    }

    fn mask(&mut self, to: &Destination, seat: usize) -> Result<(), MaskFailure> {
        if self.has(Fault::Killed(to.nodes[seat].key.0[0].into())) {
            return Err(MaskFailure::NoAnswer);
        }
        if self.has(Fault::BadDisk(to.nodes[seat].key.0[0].into())) {
            return Err(MaskFailure::Declined(NodeError::Disk));
        }
        if to.index == 0 && self.has(Fault::Busy) {
            return Err(MaskFailure::Declined(NodeError::Busy));
        }
        if let Some(lane) = self.lane(to.lane) {
            lane.sent[to.index as usize].signatures += 1;
            self.at(self.now, Step::Lock(to.lane));
        }
        Ok(())
    }

    /// Placement takes no notice of faults, as if the ledger had yet to learn of them.
    fn open(&mut self, outside: Option<PublicKey>) -> Event {
        let drawn = rand::seq::index::sample(&mut self.random, self.shape.nodes, REPLICAS);
        let nodes = std::array::from_fn(|seat| drawn.index(seat));
        let sector = SectorId(self.sectors.len() as u64);
        if let Some(count) = self.shape.regions {
            let regions = nodes.map(|node| (node % count).to_string());
            let avoided = outside.map(|node| (usize::from(node.0[0]) % count).to_string());
            if BTreeSet::from_iter(&regions).len() < REPLICAS
                || avoided.is_some_and(|it| count > REPLICAS && regions.contains(&it))
            {
                return self.open(outside);
            }
            let located = Event::Located { sector, regions: Vec::from_iter(regions) };
            self.after(self.shape.round_trip, Step::Tell(located));
        }
        self.sectors.push(Sector {
            nodes,
            seal: self.seal(),
            is_open: true,
            segments: 0,
            lane: None,
        });
        Event::Opened { sector, nodes: Box::new(nodes.map(peer)), seal: self.seal() }
    }

    fn open_lane(&mut self, id: LaneId) -> Result<(), Rejection> {
        let (seal, sector) = (self.seal(), &mut self.sectors[id.sector.0 as usize]);
        assert!(sector.lane.is_none() && sector.segments == id.segment, "the wrong lane");
        assert!(id.segment < self.shape.profile.sector_segments, "a lane overruns its sector");
        if !sector.is_open {
            return Err(Rejection::Closed);
        } else if sector.seal != seal || sector.nodes.iter().any(|it| self.free_pads[*it] == 0) {
            return Err(Rejection::PadUnavailable);
        }
        sector.nodes.iter().for_each(|node| self.free_pads[*node] -= 1);
        sector.lane = Some(Lane::default());
        Ok(())
    }

    /// Keeps each batch that its nodes have signed for, after all those before it.
    fn lock(&mut self, id: LaneId, files: &mut Files) -> Option<Event> {
        let Shape { ordering, checking, sealing, mishaps, .. } = self.shape;
        loop {
            let lane = self.lane(id)?;
            let sent = *lane.sent.get(lane.kept).filter(|sent| sent.signatures == REPLICAS)?;
            if lane.kept == 0 {
                self.at(self.now + self.shape.profile.window() / 2, Step::CloseLane(id));
            }
            if self.random.random_bool(mishaps) {
                return self.close_lane(id, files);
            }
            self.lane(id)?.kept += 1;
            self.appends += 1;
            let unfilled = self.sectors.iter().flat_map(|it| it.lane.as_ref()?.sent.last());
            self.most_unfilled = self.most_unfilled.max(unfilled.filter(|it| !it.is_last).count());
            files.save(sent.batch, None);
            if sent.is_last {
                self.after(checking + ordering, Step::CloseLane(id));
            }
            let faults = [Fault::Killed, Fault::Paused, Fault::Evasive];
            let nodes = self.sectors[id.sector.0 as usize].nodes;
            if nodes.into_iter().any(|node| self.has(Fault::Greedy(node))) {
                self.after(2 * ordering, Step::CloseLane(id));
            }
            let fails = nodes.into_iter().any(|node| faults.iter().any(|it| self.has(it(node))));
            // One that misses its first challenge is certified only once it is sealed.
            let is_relay_late =
                self.has(Fault::NeedsRelay) && sent.relay_after > self.shape.profile.deadline();
            let wait = match fails || is_relay_late || self.random.random_bool(mishaps) {
                true => self.shape.profile.window() / 2 + sealing,
                false if self.has(Fault::NeedsRelay) => {
                    self.at(self.now, Step::Tell(Event::Relayed(sent.attempt)));
                    sent.relay_after + checking * 2
                }
                false => checking,
            };
            self.after(wait, Step::Certify(sent.attempt, sent.batch));
        }
    }

    fn close_lane(&mut self, id: LaneId, files: &mut Files) -> Option<Event> {
        self.lane(id)?;
        let sector = &mut self.sectors[id.sector.0 as usize];
        let (Lane { sent, kept, .. }, nodes) = (sector.lane.take()?, sector.nodes);
        sector.segments += u32::from(kept > 0);
        sector.is_open &= kept > 0;
        sent.iter().for_each(|sent| files.end_append(sent.batch));
        let earliest = self.now + self.vary(self.shape.sealing);
        for node in nodes {
            if kept == 0 {
                self.free_pads[node] += 1;
                continue;
            }
            self.sealed_by[node] = self.sealed_by[node].max(self.now) + self.shape.seal_interval;
            self.at(self.sealed_by[node].max(earliest), Step::FreePad(node));
        }
        Some(Event::LaneClosed { lane: id, kept: kept as u32 })
    }

    fn lane(&mut self, id: LaneId) -> Option<&mut Lane> {
        let sector = &mut self.sectors[id.sector.0 as usize];
        sector.lane.as_mut().filter(|_| sector.segments == id.segment)
    }

    fn has(&self, fault: Fault) -> bool {
        self.faults.iter().any(|(it, during)| *it == fault && during.contains(&self.now))
    }

    fn starvation(&self) -> Option<Duration> {
        self.faults.iter().find_map(|(fault, during)| match fault {
            Fault::Starved(each) if during.contains(&self.now) => Some(*each),
            _ => None,
        })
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
