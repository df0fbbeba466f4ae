//! A replica that had to be replaced costs its node a day's pay if it can still prove the copy, and
//! all its collateral if it cannot.

use protocol::calls::question::{Fate, FateOf, RedeemableBy, SectorsOf};
use protocol::calls::report::Standing;
use protocol::*;

use crate::abuse::give_up;
use crate::world::*;

const DAY_WINDOWS: u32 = 48;

/// The prices and periods of `production`, in windows of four slots.
pub(crate) fn priced() -> Profile {
    let Profile { prices, repair_after, redeem_windows, .. } = Profile::production();
    Profile { prices, repair_after, redeem_windows, ..profile() }
}

/// Sectors of four segments with a long term, which every node is proving.
pub(crate) fn stocked(profile: Profile, nodes: u32, count: usize) -> (World, Vec<SectorId>) {
    let mut world = World::on(profile, nodes, nodes);
    let save = |_| {
        world.top_up_pads();
        let sector = world.open_for(2000);
        world.grow(sector, SECTOR_SEGMENTS);
        sector
    };
    let sectors = (0..count).map(save).collect();
    world.windows(1);
    (world, sectors)
}

/// One sector, whose first replica has been replaced while its node was down.
fn replaced(profile: Profile) -> (World, ReplicaId, u32) {
    let (mut world, sectors) = stocked(profile, 4, 1);
    let (old, node) = (ReplicaId { sector: sectors[0], number: 0 }, world.holders(sectors[0])[0]);
    world.conduct[node as usize] = Conduct::Dead;
    world.windows_with_repair(5);
    assert_eq!(world.node(node).replicas, 0);
    (world, old, node)
}

fn stake() -> Credits {
    profile().prices.segment_collateral.times(SECTOR_SEGMENTS)
}

fn fee() -> Credits {
    profile().prices.repair_fee.times(SECTOR_SEGMENTS)
}

/// Whether the owner is told that it has no sector left.
fn have_all_terms_ended(world: &World) -> bool {
    world.ask(SectorsOf { owner: payer().public(), from: SectorId(0) }).sectors.is_empty()
}

fn wealth(world: &World, node: u32) -> Credits {
    let status = world.node(node);
    status.balance + status.withheld + status.collateral + status.suspended
}

fn pay_for(segments: u64, windows: u32) -> Credits {
    priced().pay(segments, priced().window() * windows)
}

#[test]
fn a_node_that_is_back_within_a_week_and_proves_its_copies_loses_at_most_two_days_pay() {
    for away_windows in [5, 7 * DAY_WINDOWS] {
        let (mut world, _) = stocked(priced(), 6, 24);
        let segments = world.node(0).segments;
        world.conduct[0] = Conduct::Dead;
        world.windows_with_repair(priced().repair_after + 1);
        assert_eq!((world.node(0).replicas, world.status().under_replicated), (0, 0));
        world.windows(away_windows - priced().repair_after - 1);

        world.conduct[0] = Conduct::Honest;
        world.windows(1);
        world.redeem_all(0, Finding::Sound);
        let lost = STAKE - world.node(0).collateral;
        assert_eq!(lost, priced().prices.repair_fee.times(segments));
        assert!(lost + pay_for(segments, 5) <= pay_for(segments, 2 * DAY_WINDOWS));
        world.windows(1);
    }
}

#[test]
fn a_node_that_misses_one_slot_in_fifty_for_a_day_loses_at_most_two_days_pay() {
    let (mut world, _) = stocked(Profile { window_slots: 50, ..priced() }, 4, 60);
    let (before, segments) = (wealth(&world, 0), world.node(0).segments);
    for slot in 0..DAY_WINDOWS * 50 {
        world.conduct[0] = if slot % 49 == 0 { Conduct::Dead } else { Conduct::Honest };
        world.slot();
        world.commit_repairs();
        world.pass_checks();
        world.inspect(Scope::Backlog, Finding::Sound);
        world.redeem_all(0, Finding::Sound);
    }
    world.ledger.assert_invariants();
    let lost = before + pay_for(segments, DAY_WINDOWS) - wealth(&world, 0);
    let fees = STAKE - world.node(0).collateral;
    let day = pay_for(segments, DAY_WINDOWS).0 as f64;
    println!("{:.2} days' pay lost, {:.2} in fees", lost.0 as f64 / day, fees.0 as f64 / day);
    assert!(fees > Credits::ZERO, "nothing was replaced");
    assert!(lost <= pay_for(segments, 2 * DAY_WINDOWS));
}

#[test]
fn the_old_copy_is_kept_until_it_is_redeemed_and_only_once() {
    let (mut world, old, node) = replaced(profile());
    let status = world.node(node);
    assert_eq!((status.collateral, status.suspended), (STAKE - stake(), stake() - fee()));
    assert_eq!(world.ask(FateOf(vec![old])), [Fate::Keep]);

    let redeem = || Action::Redeem(vec![old, old]);
    world.rejects(&key("node", (node + 1) % 4), redeem(), Rejection::NotFound);
    world.must(&key("node", node), redeem());
    let asked = world.ledger.inspection(Scope::Backlog, old).unwrap();
    assert_eq!((asked.node.0, asked.segments.clone()), (node, 0..SECTOR_SEGMENTS));
    assert_eq!(world.node(node).collateral, STAKE - stake(), "its word was enough");
    world.rejects(&key("node", node), redeem(), Rejection::NotFound);
    world.ledger.assert_invariants();

    world.inspect(Scope::Backlog, Finding::Sound);
    assert_eq!(world.node(node).collateral, STAKE - fee());
    assert_eq!(world.ask(FateOf(vec![old])), [Fate::Released]);
    world.rejects(&key("node", node), redeem(), Rejection::NotFound);
    world.windows(profile().redeem_windows + 2);
    assert_eq!(world.node(node).collateral, STAKE - fee());
}

#[test]
fn a_copy_that_is_not_proved_in_time_forfeits_to_the_node_that_replaced_it() {
    type Attempt = fn(&mut World, u32);
    let attempts: [Attempt; 4] = [
        |_, _| {},
        |world, node| world.redeem_all(node, Finding::Undelivered),
        |world, node| world.redeem_all(node, Finding::Forged),
        |world, node| _ = world.must(&key("node", node), Action::Redeem(world.redeemable(node))),
    ];
    for attempt in attempts {
        let (mut world, old, node) = replaced(profile());
        let heir = world.holders(old.sector)[0];
        let before = wealth(&world, heir);
        attempt(&mut world, node);
        let windows = profile().redeem_windows + 1;
        world.windows(windows);
        world.inspect(Scope::Backlog, Finding::Sound);

        let status = world.node(node);
        assert_eq!((status.collateral, status.suspended), (STAKE - stake(), Credits::ZERO));
        let pay = profile().pay(SECTOR_SEGMENTS.into(), profile().window() * windows);
        assert_eq!(wealth(&world, heir), before + pay + stake() - fee());
        assert_eq!(world.ask(FateOf(vec![old])), [Fate::Released]);
        world.rejects(&key("node", node), Action::Redeem(vec![old]), Rejection::NotFound);
    }
}

/// Node 0 has had all its replicas replaced, and is back with three windows left to redeem them.
fn back_with_many_copies(term_windows: u32) -> (World, u64) {
    let mut world = World::new(4, 4);
    for _ in 0..40 {
        world.top_up_pads();
        let sector = world.open_for(term_windows);
        world.grow(sector, SECTOR_SEGMENTS);
    }
    world.windows(1);
    let copies = world.node(0).replicas.into();
    world.conduct[0] = Conduct::Dead;
    world.windows_with_repair(profile().redeem_windows);
    assert_eq!(world.node(0).suspended, (stake() - fee()).times(copies));
    world.conduct[0] = Conduct::Honest;
    (world, copies)
}

/// For a window, node 0 has copies with the verifiers, who get through only one.
fn redeem_slowly(world: &mut World, finding: Finding) {
    if let offered @ [_, ..] = &world.redeemable(0)[..] {
        world.must(&key("node", 0), Action::Redeem(offered.to_vec()));
    }
    world.windows(1);
    let first = world.ledger.inspections(Scope::Backlog, ReplicaId::FIRST).next();
    if let Some(replica) = first.map(|it| it.replica) {
        world.inspect_one(Scope::Backlog, replica, finding);
    }
}

#[test]
fn a_node_that_is_back_in_time_forfeits_nothing_however_long_verifiers_take_over_its_copies() {
    let (mut world, copies) = back_with_many_copies(TERM_WINDOWS);
    (0..copies).for_each(|_| redeem_slowly(&mut world, Finding::Sound));
    assert_eq!(world.node(0).collateral, STAKE - fee().times(copies));
}

#[test]
fn a_node_that_keeps_verifiers_waiting_gets_back_only_what_it_delivers() {
    const TERM: u32 = 25;
    let (world, copies) = back_with_many_copies(TERM);
    let assert_has_lost_all = |world: &World| {
        let status = world.node(0);
        assert_eq!(status.suspended, Credits::ZERO);
        assert_eq!(status.collateral, STAKE - stake().times(copies));
    };
    let mut until_the_term_ends = world.clone();
    // The term ends after 16 of these windows, and its sectors are kept for 10 more.
    (0..TERM + 2).for_each(|_| redeem_slowly(&mut until_the_term_ends, Finding::Undelivered));
    assert_has_lost_all(&until_the_term_ends);

    let mut until_it_goes_away = world;
    redeem_slowly(&mut until_it_goes_away, Finding::Undelivered);
    until_it_goes_away.conduct[0] = Conduct::Dead;
    until_it_goes_away.windows(profile().redeem_windows + 1);
    assert_has_lost_all(&until_it_goes_away);
}

/// The sector's owner demands its first segment, and its first replica does not serve it.
fn refuse_a_demand(world: &mut World, sector: SectorId) {
    world.must(&payer(), Action::Demand { sector, segment: 0 });
    let replica = ReplicaId { sector, number: 0 };
    let serial = world.ledger.inspection(Scope::Demand, replica).unwrap().serial;
    let (scope, finding) = (Scope::Demand, Finding::Undelivered);
    (0..4).for_each(|it| world.vote(it, Vote::Inspected { scope, replica, serial, finding }));
    world.inspect(Scope::Demand, Finding::Sound);
}

fn report_damage(world: &mut World, sector: SectorId) {
    let (replica, segments) = (ReplicaId { sector, number: 0 }, SegmentSet::only(0));
    let node = key("node", world.holders(sector)[0]);
    world.must(&node, Action::ReportDamage { replica, segments });
}

#[test]
fn a_copy_cannot_be_redeemed_while_its_node_keeps_a_lost_segment_from_the_owner() {
    let (mut world, sectors) = stocked(profile(), 4, 1);
    let (sector, [node, ..]) = (sectors[0], world.holders(sectors[0]));
    give_up(&mut world, sector, 0);
    world.must(&payer(), Action::Demand { sector, segment: 0 });
    world.inspect(Scope::Demand, Finding::Undelivered);
    world.windows_with_repair(1);
    let redeem = Action::Redeem(vec![ReplicaId { sector, number: 0 }]);
    world.rejects(&key("node", node), redeem, Rejection::NotFound);

    let mut relents = world.clone();
    relents.inspect(Scope::Recheck, Finding::Sound);
    relents.redeem_all(node, Finding::Sound);
    assert_eq!(relents.node(node).collateral, STAKE - fee());
    world.outlast_suspensions();
    let status = world.node(node);
    assert_eq!((status.collateral, status.suspended), (STAKE - stake(), Credits::ZERO));
}

#[test]
fn a_copy_that_does_not_come_can_be_offered_again_and_a_forged_one_cannot() {
    let (mut world, _, node) = replaced(profile());
    let mut forger = world.clone();
    world.redeem_all(node, Finding::Undelivered);
    forger.redeem_all(node, Finding::Forged);
    for (mut world, lost) in [(world, fee()), (forger, stake())] {
        world.windows(1);
        world.redeem_all(node, Finding::Sound);
        let status = world.node(node);
        assert_eq!((status.collateral, status.suspended), (STAKE - lost, Credits::ZERO));
    }
}

/// A node whose disk cannot sync for a while answers every slot, and yet cannot seal.
#[test]
fn a_node_that_stays_up_and_cannot_seal_pays_no_more_than_one_that_is_down() {
    let cost = |conduct, redemption| {
        let mut world = World::with_pads(4);
        let window_slots = world.ledger.profile().window_slots;
        let (sector, _) = world.save_tail();
        let node = world.holders(sector)[0];
        world.conduct[node as usize] = conduct;
        world.slots_sealing((profile().repair_after + 2) * window_slots, &[node]);
        assert!(!world.holders(sector).contains(&node));
        world.conduct[node as usize] = Conduct::Honest;
        world.redeem_all(node, redemption);
        STAKE - world.node(node).collateral
    };
    let Prices { repair_fee, segment_collateral, .. } = profile().prices;
    for conduct in [Conduct::Honest, Conduct::Dead] {
        assert_eq!(cost(conduct, Finding::Sound), repair_fee, "{conduct:?}");
        assert_eq!(cost(conduct, Finding::Undelivered), segment_collateral, "{conduct:?}");
    }
}

#[test]
fn giving_up_a_tail_once_it_is_due_costs_the_fee_and_the_rest_unless_it_is_handed_over() {
    let mut world = World::with_pads(3);
    let window_slots = world.ledger.profile().window_slots;
    let (sector, _) = world.save_tail();
    let node = world.holders(sector)[0];
    world.slots_sealing((profile().repair_after + 1) * window_slots, &[node]);
    give_up(&mut world, sector, 0);
    world.add_node(3, 3);
    world.slots_sealing(2 * window_slots, &[node]);
    let Prices { repair_fee, segment_collateral, .. } = profile().prices;
    for (finding, cost) in
        [(Finding::Sound, repair_fee), (Finding::Undelivered, segment_collateral)]
    {
        let mut world = world.clone();
        world.redeem_all(node, finding);
        world.outlast_suspensions();
        let status = world.node(node);
        assert_eq!((status.collateral, status.suspended), (STAKE - cost, Credits::ZERO));
    }
}

/// A node has lost a replica, and either admits that or lets the sweeps find it out. We try both in
/// every situation that the charge depends on. The node holds nothing else, which is the best case
/// for hiding, since falling silent then costs it no other pay.
#[test]
fn admitting_a_loss_never_costs_more_than_hiding_it() {
    type Course = fn(&mut World, SectorId);
    let admissions: [Course; 3] = [
        |world, sector| give_up(world, sector, 0),
        |world, sector| {
            give_up(world, sector, 0);
            refuse_a_demand(world, sector);
        },
        |world, sector| {
            report_damage(world, sector);
            world.inspect(Scope::Recheck, Finding::Undelivered);
        },
    ];
    let hidings: [Course; 2] = [
        |_, _| {},
        |world, sector| {
            let node = world.holders(sector)[0];
            world.conduct[node as usize] = Conduct::Dead;
        },
    ];
    // With three nodes nobody can take the replica over.
    for (nodes, windows_left) in (1..=5).map(|it| (3, it)).chain((1..=9).map(|it| (4, it))) {
        for (has_tail, in_maintenance) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let loss = Loss { nodes, windows_left, has_tail, in_maintenance };
            let (world, sector) = loss.stage();
            let costs = |course: Course| {
                let mut world = world.clone();
                let node = world.holders(sector)[0];
                course(&mut world, sector);
                final_costs(world, node)
            };
            let hidden = hidings.map(costs);
            // A node that reports one bad segment is at work, and goes on to seal its tail.
            let count = if has_tail || in_maintenance { 2 } else { 3 };
            for (index, admitted) in admissions.into_iter().take(count).map(costs).enumerate() {
                let is_fair = hidden.iter().all(|it| admitted[0] <= it[0] && admitted[1] <= it[1]);
                assert!(is_fair, "{loss:?}: admission {index} costs {admitted:?}, not {hidden:?}");
            }
        }
    }
}

#[derive(Debug)]
struct Loss {
    nodes: u32,
    /// Of the sector's term, counting the window of the loss.
    windows_left: u32,
    has_tail: bool,
    in_maintenance: bool,
}

impl Loss {
    /// One sector, whose first replica has just been lost.
    fn stage(&self) -> (World, SectorId) {
        let profile = Profile { redeem_windows: 3, max_pads: 4, ..priced() };
        let mut world = World::on(profile, self.nodes, self.nodes);
        world.top_up_pads();
        let sector = world.open_for(self.windows_left.saturating_sub(2).max(1));
        world.grow(sector, 2);
        world.windows(world.sector(sector).ends.0 + 1 - self.windows_left);
        if self.has_tail && world.sector(sector).open {
            world.save_batch(sector, 1);
        }
        let node = world.holders(sector)[0];
        if self.in_maintenance {
            let key_of_node = key("node", node).public();
            let action = Action::AnnounceMaintenance { node: key_of_node, windows: 1 };
            world.must(&key("operator", node), action);
        }
        world.conduct[node as usize] = Conduct::Lacks(sector);
        (world, sector)
    }
}

/// What the loss has cost the node once the sector has ended, and what it would have cost had the
/// node sealed its copy again, for free, and redeemed it.
fn final_costs(mut world: World, node: u32) -> [Credits; 2] {
    let mut redeemed = None;
    while world.status().sectors > 0 {
        world.slot();
        world.seal_all_but(&[node]);
        world.commit_repairs();
        world.pass_checks();
        world.inspect(Scope::Backlog, Finding::Sound);
        if redeemed.is_none() && !world.redeemable(node).is_empty() {
            redeemed.insert(world.clone()).redeem_all(node, Finding::Sound);
        }
    }
    world.ledger.assert_invariants();
    [&world, redeemed.as_ref().unwrap_or(&world)].map(|it| STAKE - it.node(node).collateral)
}

#[test]
fn a_copy_that_was_withheld_costs_the_fee_and_the_rest_unless_all_of_it_is_delivered() {
    type Offence = fn(&mut World, SectorId);
    let offences: [Offence; 3] = [
        refuse_a_demand,
        |world, sector| {
            refuse_a_demand(world, sector);
            report_damage(world, sector);
        },
        |world, sector| {
            refuse_a_demand(world, sector);
            give_up(world, sector, 0);
        },
    ];
    for offence in offences {
        let (mut world, sectors) = stocked(profile(), 4, 1);
        let node = world.holders(sectors[0])[0];
        offence(&mut world, sectors[0]);
        world.conduct[node as usize] = Conduct::Dead;
        world.windows_with_repair(5);
        for (finding, lost) in [(Finding::Sound, fee()), (Finding::Undelivered, stake())] {
            let mut world = world.clone();
            world.redeem_all(node, finding);
            world.outlast_suspensions();
            let status = world.node(node);
            assert_eq!((status.collateral, status.suspended), (STAKE - lost, Credits::ZERO));
        }
    }
}

/// What a node does before verifiers fail to read the segment of its service inspection.
#[derive(Debug, Clone, Copy)]
enum Admission {
    Nothing,
    ReportsIt,
    GivesUp,
}

const STOCK: usize = 24;

/// Node 0 passes its challenges and fails every service inspection, until it has no replica left.
/// Returns what it had held, in segments.
fn fail_every_service_inspection(world: &mut World, admission: Admission) -> u64 {
    let (author, segments) = (key("node", 0), world.node(0).segments);
    // Nothing new comes to it.
    let offer = NodeOffer { address: "there:1".into(), capacity_segments: 0 };
    world.must(&author, Action::Offer(offer));
    let mut failed = 0;
    while world.node(0).replicas > 0 {
        assert!(world.ledger.time().window < Window(100), "its replicas are not replaced");
        let open = world.ledger.inspections(Scope::Service, ReplicaId::FIRST);
        let asked = open.filter(|it| it.node == NodeId(0));
        if let Some((replica, segment)) = asked.map(|it| (it.replica, it.segments.start)).last() {
            let segments = SegmentSet::only(segment);
            let action = match admission {
                Admission::Nothing => None,
                Admission::ReportsIt => Some(Action::ReportDamage { replica, segments }),
                Admission::GivesUp => Some(Action::GiveUp(vec![replica])),
            };
            action.into_iter().for_each(|action| _ = world.must(&author, action));
            world.inspect_one(Scope::Service, replica, Finding::Undelivered);
            failed += 1;
        }
        world.slot();
        world.commit_repairs();
        world.pass_checks();
        world.inspect(Scope::Backlog, Finding::Sound);
    }
    world.ledger.assert_invariants();
    assert!(failed >= profile().repair_after);
    segments
}

/// Its uplink is choked, or one of its disks is unplugged and every replica has some segments on it.
#[test]
fn a_node_can_redeem_however_many_service_inspections_it_fails_and_whatever_it_admits() {
    let Prices { repair_fee, segment_collateral, .. } = profile().prices;
    for admission in [Admission::Nothing, Admission::ReportsIt, Admission::GivesUp] {
        let (mut world, _) = stocked(Profile { redeem_windows: 100, ..profile() }, 4, STOCK);
        let segments = fail_every_service_inspection(&mut world, admission);
        for (finding, price) in
            [(Finding::Sound, repair_fee), (Finding::Undelivered, segment_collateral)]
        {
            let mut world = world.clone();
            world.redeem_all(0, finding);
            let cost = STAKE - world.node(0).collateral;
            assert_eq!(cost, price.times(segments), "{admission:?}, then {finding:?}");
        }
    }
}

/// The refuser's best case: it proves everything, saves all its reads, and redeems every copy.
#[test]
fn refusing_every_read_leaves_a_node_poorer_than_it_began() {
    let (mut world, _) = stocked(priced(), 4, STOCK);
    let before = wealth(&world, 0);
    fail_every_service_inspection(&mut world, Admission::Nothing);
    world.redeem_all(0, Finding::Sound);
    assert_eq!(world.node(0).suspended, Credits::ZERO);
    assert!(wealth(&world, 0) < before);
}

/// The cheater's best case: it keeps nothing, and sealing it all again for the decode is free.
#[test]
fn dropping_data_and_sealing_it_again_to_redeem_it_earns_less_for_each_byte_kept() {
    let (start, sectors) = stocked(priced(), 6, 40);
    let (before, segments) = (wealth(&start, 0), start.node(0).segments);
    let holes = [1, 5, 25].map(Conduct::DropsLeaves);
    for conduct in holes.into_iter().chain([Conduct::DropsSectors(50), Conduct::Dead]) {
        for (maintenance, gives_up) in [(false, false), (true, false), (true, true)] {
            let (mut world, mut kept) = (start.clone(), 0.);
            if maintenance {
                let node = key("node", 0).public();
                world.must(&key("operator", 0), Action::AnnounceMaintenance { node, windows: 8 });
            }
            // Nothing new comes to it, so that all that it earns is for what it cheats on.
            let offer = NodeOffer { address: "there:1".into(), capacity_segments: 0 };
            world.must(&key("node", 0), Action::Offer(offer));
            world.conduct[0] = conduct;
            for _ in 0..20 {
                kept += kept_segments(&world, conduct);
                world.windows_with_repair(1);
                world.redeem_all(0, Finding::Sound);
                if gives_up {
                    let seats = sectors.iter().flat_map(|&sector| world.sector(sector).seats);
                    let failing = seats.filter(|seat| !seat.passing).map(|seat| seat.replica);
                    world.must(&key("node", 0), Action::GiveUp(failing.collect()));
                }
            }
            let gain = wealth(&world, 0).0 as f64 - before.0 as f64;
            println!(
                "{conduct:?}, maintenance {maintenance}, gives up {gives_up}: {:.1} windows' pay, \
                 for {:.1} of storage",
                gain / segments as f64,
                kept / segments as f64
            );
            assert!(gain < 0.98 * kept, "{conduct:?}");
        }
    }
}

fn kept_segments(world: &World, conduct: Conduct) -> f64 {
    let roster = world.ask(calls::question::RosterOf { node: key("node", 0).public(), from: 0 });
    let kept_percent = |sector: SectorId| match conduct {
        Conduct::DropsLeaves(percent) => 100 - percent,
        Conduct::DropsSectors(percent) if sector.0 * 37 % 100 >= percent => 100,
        _ => 0,
    };
    let each =
        roster.owed.iter().map(|it| kept_percent(it.replica.sector) * u64::from(it.segments));
    each.sum::<u64>() as f64 / 100.
}

#[test]
fn nodes_that_replace_each_other_on_purpose_gain_nothing_between_them() {
    let (mut honest, _) = stocked(priced(), 4, 12);
    let mut gang = honest.clone();
    for node in 0..4 {
        gang.conduct[node as usize] = Conduct::Dead;
        gang.windows_with_repair(6);
        gang.conduct[node as usize] = Conduct::Honest;
        gang.redeem_all(node, Finding::Sound);
    }
    honest.windows(24);
    let total = |world: &World| (0..4).map(|node| wealth(world, node)).sum::<Credits>();
    assert!(gang.status().repairs.done >= 36 && total(&gang) < total(&honest));
}

#[test]
fn a_node_has_only_a_few_copies_with_the_verifiers_at_a_time() {
    let (mut world, _) = stocked(profile(), 4, 30);
    world.conduct[0] = Conduct::Dead;
    world.windows_with_repair(7);
    let author = key("node", 0);
    let all = world.ask(RedeemableBy { node: author.public(), from: ReplicaId::FIRST });
    let all: Vec<_> = all.into_iter().map(|copy| copy.replica).collect();
    world.rejects(&author, Action::Redeem(all[..9].to_vec()), Rejection::Malformed);
    world.must(&author, Action::Redeem(all[..8].to_vec()));
    world.must(&author, Action::Redeem(all[8..16].to_vec()));
    world.rejects(&author, Action::Redeem(all[16..17].to_vec()), Rejection::Busy);
    assert_eq!(world.redeemable(0), []);
}

#[test]
fn a_term_that_ends_first_leaves_only_the_fee_unless_the_owner_has_lost_data() {
    // With three nodes the replica is still in its seat at the end, and with four it is replaced.
    for (nodes, is_lost) in [(3, false), (3, true), (4, false), (4, true)] {
        let mut world = World::new(nodes, nodes);
        world.top_up_pads();
        let sector = world.open_for(7);
        world.grow(sector, SECTOR_SEGMENTS);
        let node = world.holders(sector)[0];
        world.conduct[node as usize] = Conduct::Dead;
        world.windows_with_repair(6);
        if is_lost {
            world.conduct.fill(Conduct::Lacks(sector));
        }
        world.windows(4 + if is_lost { profile().redeem_windows } else { 0 });
        let (status, lost) = (world.node(node), if is_lost { stake() } else { fee() });
        assert_eq!(world.status().sectors, 0);
        assert_eq!((status.collateral, status.suspended), (STAKE - lost, Credits::ZERO));
    }
}

#[test]
fn the_treasury_evicts_only_a_dead_node_which_goes_once_its_collateral_is_settled() {
    let (mut world, _, dead) = replaced(profile());
    let evict = |node| Action::Evict { node: key("node", node).public() };
    let live = (dead + 1) % 4;
    world.conduct[live as usize] = Conduct::Dead;
    world.slot();
    world.rejects(&treasury(), evict(live), Rejection::NotDead);
    world.conduct[live as usize] = Conduct::Honest;
    world.rejects(&treasury(), evict(9), Rejection::NotFound);
    world.rejects(&key("operator", dead), evict(dead), Rejection::Unauthorised);
    world.must(&treasury(), evict(dead));
    world.windows(2);
    assert_eq!(world.node(dead).standing, Standing::Leaving);

    let mut returned = world.clone();
    returned.redeem_all(dead, Finding::Sound);
    for (mut world, lost) in [(world, stake()), (returned, fee())] {
        let earnings = world.node(dead).balance;
        world.windows(profile().redeem_windows + 1);
        assert_eq!(world.status().nodes.len(), 3);
        assert_eq!(world.balance(&key("operator", dead)), STAKE - lost + earnings);
        world.rejects(&treasury(), evict(dead), Rejection::NotFound);
    }
}

#[test]
fn a_node_that_is_back_in_time_forfeits_nothing_although_a_term_ended_while_all_were_away() {
    let mut world = World::new(4, 4);
    world.top_up_pads();
    let sector = world.open_for(7);
    world.grow(sector, SECTOR_SEGMENTS);
    let holders = world.holders(sector);
    holders.iter().for_each(|&node| world.conduct[node as usize] = Conduct::Dead);
    world.windows(profile().open_windows + 7 + 1);
    assert!(have_all_terms_ended(&world), "the term has not ended");
    world.conduct.fill(Conduct::Honest);
    world.windows(1);
    assert_eq!(world.status().sectors, 0);
    assert!(
        world.node(holders[0]).collateral >= STAKE - fee(),
        "it has forfeited a copy that it had"
    );
}

#[test]
fn nor_does_it_although_a_term_ends_before_verifiers_have_reached_its_copy() {
    const TERM: u32 = 25;
    let (mut world, copies) = back_with_many_copies(TERM);
    (0..TERM).for_each(|_| redeem_slowly(&mut world, Finding::Sound));
    assert!(have_all_terms_ended(&world), "the term has not ended");
    world.inspect(Scope::Backlog, Finding::Sound);
    world.redeem_all(0, Finding::Sound);
    world.windows(1);
    assert_eq!(world.status().sectors, 0);
    let kept = world.node(0).collateral;
    assert_eq!(kept, STAKE - fee().times(copies), "it has forfeited a copy that it had");
}

#[test]
fn nor_does_it_although_verifiers_have_finished_one_offer_before_it_has_read_the_next() {
    let (mut world, copies) = back_with_many_copies(TERM_WINDOWS);
    while let Some(&next) = world.redeemable(0).first() {
        world.must(&key("node", 0), Action::Redeem(vec![next]));
        world.inspect_one(Scope::Backlog, next, Finding::Sound);
        world.windows(1);
    }
    let kept = world.node(0).collateral;
    assert_eq!(kept, STAKE - fee().times(copies), "it has forfeited a copy that it had");
}

#[test]
fn a_node_that_stops_redeeming_in_overtime_forfeits_the_rest_within_two_windows() {
    let (mut world, copies) = back_with_many_copies(TERM_WINDOWS);
    for _ in 0..8 {
        let next = world.redeemable(0)[0];
        world.must(&key("node", 0), Action::Redeem(vec![next]));
        world.inspect_one(Scope::Backlog, next, Finding::Sound);
        world.windows(1);
    }
    assert_eq!(world.node(0).suspended, (stake() - fee()).times(copies - 8));
    world.windows(2);
    assert_eq!(world.node(0).suspended, Credits::ZERO);
    assert_eq!(world.node(0).collateral, STAKE - fee().times(8u32) - stake().times(copies - 8));
}

/// The term of the only sector has just ended. Its first replica was replaced, and then all three
/// holders died. Returns the node that was replaced, too.
fn ended_with_nobody_passing() -> (World, u32) {
    let mut world = World::new(4, 4);
    world.top_up_pads();
    let sector = world.open_for(8);
    world.grow(sector, SECTOR_SEGMENTS);
    let replaced = world.holders(sector)[0];
    world.conduct[replaced as usize] = Conduct::Dead;
    world.windows_with_repair(5);
    assert!(!world.holders(sector).contains(&replaced));
    world.conduct.fill(Conduct::Dead);
    world.windows(world.sector(sector).ends.0 + 1 - world.ledger.time().window.0);
    assert!(have_all_terms_ended(&world));
    (world, replaced)
}

#[test]
fn after_a_term_each_node_that_proves_nothing_forfeits_to_the_owner_and_nobody_is_paid() {
    let (mut world, replaced) = ended_with_nobody_passing();
    let (funds, earned) = (world.balance(&payer()), world.node(replaced).balance);
    world.conduct[replaced as usize] = Conduct::Honest;
    world.redeem_all(replaced, Finding::Sound);
    for seated in (0..4).filter(|&node| node != replaced) {
        assert_eq!(world.redeemable(seated), []);
    }
    world.windows(profile().redeem_windows - 1);
    assert_eq!((world.status().sectors, world.balance(&payer())), (1, funds));
    assert!(have_all_terms_ended(&world));

    world.windows(1);
    assert_eq!(world.status().sectors, 0);
    assert_eq!(world.balance(&payer()), funds + (stake() - fee()).times(3u32));
    let status = world.node(replaced);
    assert_eq!((status.collateral, status.balance), (STAKE - fee(), earned));
}

#[test]
fn a_replica_that_was_given_up_gets_its_collateral_back_if_it_passes_after_the_term() {
    for (conduct, lost) in [(Conduct::Honest, fee()), (Conduct::DropsLeaves(100), stake())] {
        let mut world = World::new(3, 3);
        world.top_up_pads();
        let sector = world.open_for(7);
        world.grow(sector, SECTOR_SEGMENTS);
        let node = world.holders(sector)[0];
        give_up(&mut world, sector, 0);
        world.conduct.fill(Conduct::Dead);
        world.windows(profile().open_windows + 7 + 1);
        assert!(have_all_terms_ended(&world));
        world.conduct[node as usize] = conduct;
        world.outlast_suspensions();
        assert_eq!((world.status().sectors, world.node(node).collateral), (0, STAKE - lost));
    }
}
