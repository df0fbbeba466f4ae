//! Links of 20 Mbit/s, which whatever is on them shares equally, and uploads over them.

use archive::planner::{AttemptId, Event};
use protocol::REPLICAS;

use super::network::Step;
use super::*;

/// In bytes a second.
const SLOW_RATE: f64 = 2.5e6;
const QUICK_RATE: f64 = 50e6;
/// How far what the gateway counts as sent is ahead of what has arrived.
const BUFFERED_BYTES: usize = 512 << 10;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Link {
    FromGateway,
    ToNode(usize),
}

pub(crate) struct Flow {
    links: Vec<Link>,
    size_bytes: usize,
    moved_bytes: usize,
    seat: Option<(AttemptId, usize)>,
    then: Step,
}

#[derive(Default)]
pub(crate) struct Links {
    flows: Vec<Flow>,
    has_started: bool,
}

impl Flow {
    pub(crate) fn batch(
        attempt: AttemptId,
        seat: usize,
        node: usize,
        size_bytes: usize,
        then: Step,
    ) -> Self {
        let links = vec![Link::FromGateway, Link::ToNode(node)];
        Self { links, size_bytes, moved_bytes: 0, seat: Some((attempt, seat)), then }
    }
}

impl Links {
    /// Says whether it is the first.
    pub(crate) fn start(&mut self, flow: Flow) -> bool {
        self.flows.push(flow);
        !std::mem::replace(&mut self.has_started, true)
    }

    pub(crate) fn cancel(&mut self, attempt: AttemptId) {
        self.flows.retain(|flow| flow.seat.is_none_or(|(it, _)| it != attempt));
    }

    /// Lets some time pass. Returns the bytes that the gateway sent, and what follows.
    pub(crate) fn carry(&mut self, slow: &[Link], time: Duration) -> (usize, Vec<Step>) {
        let share = |link: &Link| {
            SLOW_RATE / self.flows.iter().filter(|flow| flow.links.contains(link)).count() as f64
        };
        let rate = |flow: &Flow| {
            flow.links.iter().filter(|it| slow.contains(it)).map(share).fold(QUICK_RATE, f64::min)
        };
        let rates = Vec::from_iter(self.flows.iter().map(rate));
        let (mut gateway_bytes, mut steps) = (0, Vec::new());
        for (flow, rate) in self.flows.iter_mut().zip(rates) {
            let bytes = (rate * time.as_secs_f64()) as usize;
            let bytes = bytes.min(flow.size_bytes - flow.moved_bytes);
            flow.moved_bytes += bytes;
            if let Some((attempt, seat)) = flow.seat {
                gateway_bytes += bytes;
                let sent_bytes = flow.moved_bytes + BUFFERED_BYTES;
                steps.push(Step::Tell(Event::Sent { attempt, seat, sent_bytes }));
            }
        }
        let ended = self.flows.extract_if(.., |flow| flow.moved_bytes == flow.size_bytes);
        steps.extend(ended.map(|flow| flow.then));
        (gateway_bytes, steps)
    }
}

/// Saves these files and a small one every few seconds. Returns how long the slowest took, and how
/// many times over the gateway sent the three copies.
fn save_over(slow: &[Link], nodes: usize, seed: u64, sizes: &[usize]) -> (Duration, f64) {
    let faults = slow.iter().map(|link| (Fault::Slow(*link), Duration::ZERO..Duration::MAX));
    let large = sizes.iter().map(|&size_bytes| File { tenant: OTHER, size_bytes, arrives: START });
    let load = large.chain(steady(LAB, 0.3, 1000..20_000, seconds(100))).collect();
    let shape = Shape { nodes, pads: 64, ..four_regions() };
    let run = Run::of(shape, seed, &Vec::from_iter(faults), load);
    run.p99(LAB);
    run.p99(OTHER);
    let took = *run.times(OTHER, Ok(())).last().unwrap();
    let times_over = run.network.sent_bytes as f64 / (REPLICAS * run.saved_bytes()) as f64;
    println!("{slow:?}: {took:.0?}, sent {times_over:.2} times");
    (took, times_over)
}

/// About 200 MiB as one file, as the parts that stock clients send, and as files of a few segments' pages.
fn loads() -> [Vec<usize>; 3] {
    [vec![200 << 20], vec![8 << 20; 25], vec![2 << 20; 100]]
}

#[test]
fn over_a_slow_uplink_each_byte_is_sent_once() {
    let least = Duration::from_secs_f64((REPLICAS * (200 << 20)) as f64 / SLOW_RATE);
    for (nodes, sizes) in [4, 48].into_iter().flat_map(|it| loads().map(|sizes| (it, sizes))) {
        let (took, times_over) = save_over(&[Link::FromGateway], nodes, 1, &sizes);
        assert!(took <= least * 5 / 4 && times_over <= 1.1);
    }
}

#[test]
fn over_a_slow_uplink_a_folder_of_small_files_is_sent_about_once() {
    let slow = [(Fault::Slow(Link::FromGateway), Duration::ZERO..Duration::MAX)];
    let times_over = |(nodes, size_bytes, at_once)| {
        let file = File { tenant: OTHER, size_bytes, arrives: START * 4 };
        let folder = Folder::new(file, 30_000_000 / size_bytes, at_once);
        let shape = Shape { nodes, round_trip: ms(2), ..four_regions() };
        // These teach the planner that masking is quick.
        let before = steady(LAB, 10.0, 1000..2000, START * 3);
        let run = Run::beside(Some(folder), shape, 1, &slow, before);
        run.p99(OTHER);
        run.network.sent_bytes as f64 / (REPLICAS * run.saved_bytes()) as f64
    };
    let cases = [
        (4, 100_000, 8),
        (4, 100_000, 64),
        (4, 100_000, 256),
        (48, 300_000, 50),
        (12, 500_000, 16),
    ];
    let times_over = cases.map(times_over);
    assert!(times_over.iter().all(|it| *it <= 1.1), "sent {times_over:.2?} times");
}

#[test]
fn over_a_slow_uplink_small_files_are_not_refused_however_few_pads_there_are() {
    let slow = [(Fault::Slow(Link::FromGateway), Duration::ZERO..Duration::MAX)];
    let refusals = |pads| {
        let file = File { tenant: OTHER, size_bytes: 100_000, arrives: START * 4 };
        let shape = Shape { nodes: 4, pads, round_trip: ms(2), ..four_regions() };
        let before = steady(LAB, 10.0, 1000..2000, START * 3);
        let run = Run::beside(Some(Folder::new(file, 300, 256)), shape, 1, &slow, before);
        assert_eq!(run.times(OTHER, Ok(())).len(), 300);
        run.times(OTHER, Err(SaveError::Busy)).len()
    };
    assert_eq!(refusals(1), 0);
    assert_eq!(refusals(4), 0);
    assert_eq!(refusals(8), 0);
}

#[test]
fn if_every_node_has_a_slow_link_few_batches_are_sent_again() {
    let slow = Vec::from_iter((0..4).map(Link::ToNode));
    for sizes in loads() {
        assert!(save_over(&slow, 4, 1, &sizes).1 <= 1.25);
    }
}

#[test]
fn one_node_with_a_slow_link_neither_stops_an_upload_nor_has_it_sent_many_times() {
    for (seed, nodes) in (0..4).flat_map(|seed| [3, 4, 12].map(|nodes| (seed, nodes))) {
        assert!(save_over(&[Link::ToNode(0)], nodes, seed, &[200 << 20]).1 <= 2.0);
    }
}
