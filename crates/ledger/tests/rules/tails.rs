//! A saved tail is part of its sector, for closing, demands, renewal, repair and a restore.

use ledger::Subject;
use protocol::calls::question::{Fate, FateOf, Locate, RosterOf};
use protocol::calls::report::{CustodyOf, Standing};
use protocol::calls::tails::{BatchesOf, DataRootsOf};
use protocol::*;

use crate::tail_world::{profile, *};
use crate::world::{Conduct, STAKE, World, key, payer};

fn fate(world: &World, sector: SectorId, number: u32) -> Fate {
    world.ask(FateOf(vec![ReplicaId { sector, number }]))[0]
}

#[track_caller]
fn assert_sealed_on_three(world: &World, sector: SectorId, placed: PlacedBatch) {
    let info = world.sector(sector);
    assert!(info.seats.iter().all(|seat| seat.passing && seat.unsealed == 0));
    assert_eq!(
        info.data_root,
        proof::SectorRoot::of(&[world.ledger.layout().data_root(&[placed.batch])])
    );
}

#[test]
fn closing_a_sector_that_is_all_tail_keeps_it() {
    let mut world = World::with_pads(3);
    let (sector, placed) = world.save_tail();
    world.must(&payer(), Action::CloseSector(sector));
    assert_eq!(fate(&world, sector, 0), Fate::Closed { segments: 1 });
    assert!(world.is_kept(sector, placed));
    let custody = world.ask(CustodyOf(sector)).unwrap();
    assert!(custody.keepers.iter().all(|keeper| keeper.passing && keeper.unsealed_segments == 1));
    let owed = |world: &World| world.ask(RosterOf { node: key("node", 0).public(), from: 0 }).owed;
    assert_eq!(owed(&world), []);

    world.slots_sealing(2 * WINDOW_SLOTS, &[]);
    assert_eq!(owed(&world)[0].segments, 1);
    assert_sealed_on_three(&world, sector, placed);
    world.assert_no_faults_but(&[]);
}

#[test]
fn when_a_peer_dies_with_all_of_it_tail_the_sector_is_repaired_and_nobody_else_is_faulted() {
    let mut world = World::with_pads(4);
    let (sector, placed) = world.save_tail();
    let dead = world.holders(sector)[1];
    world.conduct[dead as usize] = Conduct::Dead;
    world.slots_sealing((profile().repair_after + 1) * WINDOW_SLOTS, &[]);
    assert!(!world.holders(sector).contains(&dead));
    assert_sealed_on_three(&world, sector, placed);
    assert_eq!(world.node(dead).collateral, STAKE - profile().prices.segment_collateral);
    world.assert_no_faults_but(&[dead]);

    // It was down, and so could not have sealed. It redeems its copy by serving it.
    world.must(&key("node", dead), Action::Redeem(world.redeemable(dead)));
    let asked = world.ledger.inspection(Scope::Backlog, ReplicaId { sector, number: 1 });
    assert!(matches!(asked.unwrap().subject, ledger::Subject::Unsealed { .. }));
    world.inspect(Scope::Backlog, Finding::Sound);
    assert_eq!(world.node(dead).collateral, STAKE - profile().prices.repair_fee);
}

#[test]
fn a_node_that_was_never_down_for_a_whole_window_can_redeem_the_tail_that_it_had_no_time_to_seal() {
    // Whether the node is down, by slots since the last of a window. One outage is enough on `rig`.
    type Outages = fn(u32) -> bool;
    let cases: [(Profile, Outages); 2] = [
        (Profile::rig(), |slot| slot < WINDOW_SLOTS - 1),
        (Profile::production(), |slot| slot % WINDOW_SLOTS < WINDOW_SLOTS - 1),
    ];
    let losses = cases.map(|(Profile { repair_after, .. }, is_down)| {
        let mut world = World::on(Profile { repair_after, open_windows: 10, ..profile() }, 4, 3);
        (0..4).for_each(|node| world.add_pads(node, 0..PADS));
        let sector = world.save(1);
        let node = world.holders(sector)[0];
        world.windows(1);
        world.slots(WINDOW_SLOTS - 1);
        world.save_batch(sector, 1);
        for slot in 0..(repair_after - 2) * WINDOW_SLOTS + WINDOW_SLOTS / 2 {
            world.conduct[node as usize] =
                if is_down(slot) { Conduct::Dead } else { Conduct::Honest };
            world.slots_sealing(1, &[node]);
        }
        assert!(!world.holders(sector).contains(&node));
        world.redeem_all(node, Finding::Sound);
        STAKE - world.node(node).collateral
    });
    assert_eq!(losses, [profile().prices.repair_fee.times(2u32); 2]);
}

#[test]
fn a_node_that_gives_notice_with_a_tail_leaves_with_all_its_collateral() {
    let mut world = World::with_pads(4);
    world.slots(WINDOW_SLOTS - 1);
    let (sector, placed) = world.save_tail();
    let leaver = world.holders(sector)[0];
    let operator = key("operator", leaver);
    world.must(&operator, Action::Leave { node: key("node", leaver).public() });
    world.slots_sealing(2 * WINDOW_SLOTS, &[]);
    assert!(matches!(world.node(leaver).standing, Standing::Left(_)));
    assert_eq!(world.balance(&operator), STAKE);
    assert_sealed_on_three(&world, sector, placed);
    world.assert_no_faults_but(&[]);
}

#[test]
fn a_replaced_tail_no_longer_waits_for_the_check_of_its_seal() {
    let mut world = World::with_pads(4);
    let (sector, _) = world.save_tail();
    let old = world.holders(sector)[0];
    world.must(&key("node", old), Action::GiveUp(vec![ReplicaId { sector, number: 0 }]));
    world.seal_all_but(&[old]);
    world.commit_seals(old);
    assert_eq!(world.stages(old), [Stage::Committed]);
    world.slots(1);
    world.commit_repairs();
    world.pass_checks();
    assert_eq!(world.stages(old), [Stage::Filling]);
}

#[test]
fn a_replaced_tail_is_kept_and_served_until_its_replacement_is_decoded() {
    let mut world = World::with_pads(4);
    let (sector, placed) = world.save_tail();
    let old = world.holders(sector)[0];
    let replica = ReplicaId { sector, number: 0 };
    world.must(&key("node", old), Action::GiveUp(vec![replica]));
    world.seal_all_but(&[old]);
    world.slots(1);
    world.commit_repairs();
    world.pass_checks();
    let forms = |world: &World| {
        world.batch_outcome(sector, placed).unwrap().unwrap().replicas.map(|it| it.form)
    };
    assert_eq!(world.batch_outcome(sector, placed), None);
    assert_eq!(world.status().masked_bytes, 0);

    // Suspended collateral would keep the copy too, so that is settled first.
    world.must(&key("node", old), Action::Redeem(vec![replica]));
    world.inspect_one(Scope::Backlog, replica, Finding::Forged);
    world.windows(3);
    assert_eq!(world.sector(sector).retired[0].unsealed, 1);
    assert_eq!((fate(&world, sector, 0), world.stages(old)), (Fate::Keep, vec![Stage::Filling]));
    assert!(world.ask(BatchesOf { sector, segment: 0 }).unwrap().is_complete);
    world.must(&payer(), Action::Demand { sector, segment: 0 });
    let roots = world.ask(DataRootsOf(sector)).unwrap();
    let asked = world.ledger.inspection(Scope::Demand, replica).unwrap();
    assert_eq!(asked.subject, Subject::Unsealed { data: roots.clone(), sealed: vec![] });

    world.inspect(Scope::Backlog, Finding::Sound);
    assert_eq!(forms(&world), [Form::Sealed; 3]);
    world.slots(1);
    assert_eq!((fate(&world, sector, 0), world.stages(old)), (Fate::Released, vec![]));
    assert_eq!(world.ask(DataRootsOf(sector)), Some(roots));
}

#[test]
fn a_replica_that_came_and_went_in_one_window_is_kept_while_it_can_be_drawn() {
    let mut world = World::with_pads(5);
    let sector = world.save(1);
    world.windows(1);
    for _ in 0..2 {
        let seat = world.sector(sector).seats[0].replica;
        let node = world.holders(sector)[0];
        world.must(&key("node", node), Action::GiveUp(vec![seat]));
        world.slots_sealing(1, &[]);
        world.redeem_all(node, Finding::Forged);
    }
    assert_eq!(world.sector(sector).seats[0].replica.number, 4);
    assert_eq!(fate(&world, sector, 3), Fate::Keep);
    world.windows(1);
    assert_eq!(fate(&world, sector, 3), Fate::Released);
}

#[test]
fn a_sector_that_ends_unsealed_frees_its_pads_and_returns_all_its_price() {
    let mut world = World::with_pads(3);
    let sector = world.open_for(1);
    let before = world.balance(&payer());
    world.windows(profile().open_windows);
    world.slots(WINDOW_SLOTS - 1);
    world.save_batch(sector, 1);
    world.slots(WINDOW_SLOTS / 2);
    (0..3).for_each(|node| world.commit_seals(node));
    world.windows(1);
    assert!(world.sector(sector).ends < world.ledger.time().window);
    world.pass_seal_checks();
    world.windows(1);
    assert_eq!(world.ask(Locate(sector)), None);
    world.slots(2 * WINDOW_SLOTS);
    assert_eq!(world.balance(&payer()), before);
    assert!((0..3).all(|node| world.free_pads(node).len() as u32 == PADS));
    world.assert_no_faults_but(&[]);
}

#[test]
fn a_tail_is_renewed_with_its_sector() {
    let mut world = World::with_pads(3);
    let (sector, _) = world.save_tail();
    let renewal =
        |world: &World| Action::Renew { sector, ends: world.sector(sector).ends.after(10) };
    assert_eq!(world.must(&payer(), renewal(&world)), Effect::Paid(profile().price(1, 10)));
    world.complete(sector, 0);
    world.open_lane(sector);
    assert_eq!(world.must(&payer(), renewal(&world)), Effect::Paid(profile().price(2, 10)));
    world.ledger.assert_invariants();
    world.advance(sector, batch_at(1, 0, 1));
    assert_eq!(world.must(&payer(), renewal(&world)), Effect::Paid(profile().price(2, 10)));
    world.ledger.assert_invariants();
}

#[test]
fn a_demand_completes_its_segment_and_a_node_that_withholds_it_is_faulty() {
    let mut world = World::with_pads(3);
    let (sector, _) = world.save_tail();
    let demand = Action::Demand { sector, segment: 0 };
    world.gives_tips = false;
    world.must(&payer(), demand.clone());
    world.rejects(&payer(), demand, Rejection::Busy);
    assert_eq!(world.ledger.inspections(Scope::Demand, ReplicaId::FIRST).count(), 0);
    world.give_tips();
    assert!(world.ask(BatchesOf { sector, segment: 0 }).unwrap().is_complete);

    let replica = ReplicaId { sector, number: 2 };
    world.inspect_one(Scope::Demand, replica, Finding::Undelivered);
    world.inspect(Scope::Demand, Finding::Sound);
    let withholder = world.holders(sector)[2];
    assert_eq!(world.faults(withholder)[0].1.unserved, 1);
    world.assert_no_faults_but(&[withholder]);
    world.ledger.assert_invariants();
}

#[test]
fn a_node_that_reports_its_tail_rotten_is_faulty_and_recovers_by_sealing_and_serving_it() {
    let mut world = World::with_pads(3);
    let (sector, placed) = world.save_tail();
    let node = world.holders(sector)[0];
    let replica = ReplicaId { sector, number: 0 };
    world.must(&key("node", node), Action::ReportDamage { replica, segments: SegmentSet::only(0) });
    assert!(!world.sector(sector).seats[0].passing);
    assert!(matches!(world.stages(node)[..], [Stage::Complete(_)]));
    world.seal_all_but(&[]);
    world.inspect(Scope::Recheck, Finding::Sound);
    world.windows(2);
    assert_sealed_on_three(&world, sector, placed);
    assert_eq!(world.faults(node).len(), 1);
}

#[test]
fn verifiers_never_ask_to_be_served_a_segment_that_is_still_filling() {
    let mut world = World::with_pads(3);
    world.slots(WINDOW_SLOTS - 1);
    world.save_tail();
    world.slots(WINDOW_SLOTS / 4);
    assert_eq!(world.ledger.inspections(Scope::Service, ReplicaId::FIRST).count(), 0);
}
