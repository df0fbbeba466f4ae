//! Payers whose unused lanes hold every pad.

use ledger::Ledger;
use protocol::*;

use crate::tail_world::{PADS, WINDOW_SLOTS};
use crate::world::*;

/// The first payer has every pad, and another has a sector.
struct Hoard {
    world: World,
    sectors: Vec<SectorId>,
    lab: SecretKey,
    wanted: LaneId,
}

fn opening(sector: SectorId) -> Action {
    Action::OpenLane { lane: LaneId { sector, segment: 0 }, lease: None }
}

impl Hoard {
    fn new() -> Self {
        let (mut world, lab) = (World::with_pads(3), key("payer", 1));
        world.must(&treasury(), Action::Issue { to: lab.public(), amount: FUNDS });
        let opened = world.must(&lab, Action::OpenSector { term_windows: TERM_WINDOWS });
        let Effect::Opening(sector) = opened else { panic!("opening names the sector") };
        world.other_rounds();
        world.rejects(&lab, Action::AwaitPads(sector), Rejection::NotFound);
        let mut hoard = Self { world, sectors: vec![], lab, wanted: LaneId { sector, segment: 0 } };
        hoard.grab();
        hoard
    }

    /// The hoarder renews its lanes, opens all that it can, and queues for more.
    fn grab(&mut self) {
        self.sectors.retain(|&sector| self.world.send(&payer(), opening(sector)).is_ok());
        loop {
            let sector = self.world.open();
            if self.world.send(&payer(), opening(sector)).is_err() {
                _ = self.world.send(&payer(), Action::AwaitPads(sector));
                return;
            }
            self.sectors.push(sector);
        }
    }
}

#[test]
fn a_payer_gets_a_lane_although_another_renews_unused_ones() {
    let mut hoard = Hoard::new();
    let waited = (0..WINDOW_SLOTS).find(|_| {
        hoard.world.must(&hoard.lab, Action::AwaitPads(hoard.wanted.sector));
        hoard.world.slot();
        hoard.grab();
        hoard.world.send(&hoard.lab, opening(hoard.wanted.sector)).is_ok()
    });
    assert_eq!(waited, Some(hoard.world.ledger.profile().filling_slots() - 1));

    // It has as long for its first batch as the hoarder had.
    for _ in 0..waited.unwrap() {
        hoard.world.slot();
        hoard.grab();
    }
    assert!(hoard.world.ledger.lane(hoard.wanted).is_some_and(|lane| !lane.is_frozen));
    hoard.world.ledger.assert_invariants();
}

#[test]
fn a_payer_that_leaves_its_pads_unused_holds_one_for_moments_and_loses_its_sector() {
    let mut hoard = Hoard::new();
    let ask = Action::AwaitPads(hoard.wanted.sector);
    let mut held = Vec::new();
    while hoard.world.send(&hoard.lab, ask.clone()).is_ok() {
        hoard.world.slot();
        hoard.grab();
        held.push(PADS as usize - hoard.sectors.len());
    }
    // A slot to take the pad back, and then ten seconds and a slot.
    assert_eq!((held.iter().max(), held.iter().sum(), held.last()), (Some(&1), 12, Some(&0)));
}

#[test]
fn under_rules_10_a_later_action_is_junk() {
    let mut world = World::starting(Ledger::founding, profile(), 3, 3);
    let ask = world.sign(&payer(), Action::AwaitPads(SectorId(0)));
    assert_eq!(world.ledger.screen(&ask), Err(Rejection::Malformed));
    let mut unaware = world.clone();
    world.block(&[ask]);
    unaware.block(&[]);
    assert!(world.ledger.changed_pages(None).eq(unaware.ledger.changed_pages(None)));
}

/// See `journal/bug-idle-payers-hold-every-pad.md`.
#[test]
#[should_panic(expected = "a hoarder holds up a segment")]
fn a_payer_with_bytes_to_save_gets_a_hoarded_pad_within_a_few_slots() {
    let mut hoard = Hoard::new();
    let gets_a_lane = (0..WINDOW_SLOTS / 4).any(|_| {
        hoard.world.must(&hoard.lab, Action::AwaitPads(hoard.wanted.sector));
        hoard.world.slot();
        hoard.grab();
        hoard.world.send(&hoard.lab, opening(hoard.wanted.sector)).is_ok()
    });
    assert!(gets_a_lane, "a hoarder holds up a segment");
}

/// See `journal/bug-idle-payers-hold-every-pad.md`.
#[test]
#[should_panic(expected = "an idle payer has lost a sector")]
fn idle_payers_that_outnumber_the_pads_cost_each_other_nothing() {
    let Hoard { mut world, sectors, lab, wanted } = Hoard::new();
    world.slots(world.ledger.profile().filling_slots());
    world.must(&lab, Action::AwaitPads(wanted.sector));
    world.slots(2);
    let is_open = |&id| world.ask(calls::question::Locate(id)).is_some_and(|it| it.open);
    assert!(sectors.iter().all(is_open), "an idle payer has lost a sector");
}
