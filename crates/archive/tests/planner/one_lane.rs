//! A planner with one sector, which is told each event by hand.

use archive::planner::Event;
use protocol::{Credits, Peer, PublicKey, SectorId, Tick};

use super::*;

const SECTOR: SectorId = SectorId(0);

fn nodes() -> [Peer; 3] {
    [0, 1, 2].map(|it| Peer { key: PublicKey([it; 32]), address: String::new() })
}

fn show_pads(planner: &mut Planner, count: u32, now: Duration) {
    for node in nodes() {
        let free_pads = Some(vec![(Profile::rig().seal, count)]);
        planner.handle(Event::Probed { node: node.key, free_pads }, now);
    }
}

/// The nodes have shown these numbers of free pads before it opened its lane.
fn with_an_unused_lane(pads: &[u32]) -> Planner {
    let mut planner = Planner::new(&Profile::rig());
    planner.handle(Event::Ledger { balance: Credits::MAX_SUPPLY, tick: Tick(0) }, START);
    let (nodes, seal) = (Box::new(nodes()), Profile::rig().seal);
    planner.handle(Event::Opened { sector: SECTOR, nodes, seal }, START);
    pads.iter().for_each(|count| show_pads(&mut planner, *count, START));
    let Some(Command::OpenLane { lane, .. }) = planner.poll(START).pop() else { panic!("no lane") };
    planner.handle(Event::LaneOpened(lane, Ok(())), START);
    planner
}

fn add_piece(planner: &mut Planner, size_bytes: usize) {
    let content = Content::Piece(size_bytes);
    planner.add(Upload { tenant: LAB.into(), content, is_bulk: false }, START);
}

fn sends(planner: &mut Planner, now: Duration) -> bool {
    planner.poll(now).iter().any(|it| matches!(it, Command::Send { .. }))
}

#[test]
fn a_large_file_gets_a_reserved_lane_once_other_gateways_have_long_held_all_other_pads() {
    let mut planner = with_an_unused_lane(&[4, 1]);
    add_piece(&mut planner, Profile::rig().segment_bytes());
    assert!(!sends(&mut planner, START));
    let later = START + Profile::rig().window() + seconds(1);
    show_pads(&mut planner, 0, later);
    assert!((0..2).any(|_| sends(&mut planner, later)));
}

#[test]
fn a_file_waits_if_the_only_lane_is_on_three_nodes_that_all_fail_their_challenges() {
    let mut planner = with_an_unused_lane(&[8]);
    add_piece(&mut planner, 1000);
    for is_proved in [false, true] {
        planner.handle(Event::Reviewed { sector: SECTOR, is_proved }, START);
        assert_eq!((planner.is_ready(START), sends(&mut planner, START)), (is_proved, is_proved));
    }
}
