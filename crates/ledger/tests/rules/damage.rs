//! Unreadable replicas, lost segments, and the old copies that are kept for them.

use std::collections::BTreeSet;

use protocol::calls::question::{Fate, FateOf, LossList, LossesOf};
use protocol::calls::report::{Custody, CustodyOf, Standing, VerdictsOf};
use protocol::*;

use crate::world::*;

const DAMAGE_TABLE: u8 = 18;
const RETIRED_TABLE: u8 = 19;

/// One full sector on six nodes, whose segments can be ruined while their openings still pass.
struct Scene {
    world: World,
    sector: SectorId,
    /// The nodes of replicas 0, 1 and 2.
    first_holders: [u32; REPLICAS],
    /// By replica number and segment.
    ruined: BTreeSet<(u32, u32)>,
}

impl Scene {
    fn new() -> Self {
        let mut world = World::new(6, 6);
        let sector = world.save(SECTOR_SEGMENTS);
        world.windows(1);
        Self { first_holders: world.holders(sector), world, sector, ruined: BTreeSet::new() }
    }

    fn with_a_masked_last_segment() -> Self {
        let mut world = World::new(6, 6);
        let sector = world.save(SECTOR_SEGMENTS - 1);
        world.save_segment(sector);
        Self { first_holders: world.holders(sector), world, sector, ruined: BTreeSet::new() }
    }

    /// Replicas 1 and 2 are offline, and replica 0 cannot serve segment 2.
    fn with_one_damaged_survivor() -> Self {
        let mut scene = Self::new();
        scene.set_conduct(1, Conduct::Dead);
        scene.set_conduct(2, Conduct::Dead);
        scene.ruin(0, 2);
        scene
    }

    fn replica(&self, number: u32) -> ReplicaId {
        ReplicaId { sector: self.sector, number }
    }

    fn set_conduct(&mut self, number: usize, conduct: Conduct) {
        self.world.conduct[self.first_holders[number] as usize] = conduct;
    }

    fn report(&mut self, number: u32, segment: u32) {
        let segments = SegmentSet::only(segment);
        let node = key("node", self.first_holders[number as usize]);
        self.world.must(&node, Action::ReportDamage { replica: self.replica(number), segments });
    }

    fn ruin(&mut self, number: u32, segment: u32) {
        self.ruined.insert((number, segment));
        self.report(number, segment);
    }

    fn custody(&self) -> Custody {
        self.world.ask(CustodyOf(self.sector)).unwrap()
    }

    fn fate(&self, number: u32) -> Fate {
        self.world.ask(FateOf(vec![self.replica(number)]))[0]
    }

    /// Verifiers make each open read of a node that is present, and report the truth.
    fn read(&mut self) {
        for scope in Scope::READS {
            let open: Vec<_> =
                self.world.ledger.inspections(scope, ReplicaId::FIRST).cloned().collect();
            for asked in open {
                if !self.world.ledger.is_present(asked.node) {
                    continue;
                }
                assert!(!asked.placeholders.contains(asked.segments.start), "{asked:?}");
                let finding =
                    match self.ruined.contains(&(asked.replica.number, asked.segments.start)) {
                        true => Finding::Undelivered,
                        false => Finding::Sound,
                    };
                let vote = Vote::Inspected {
                    scope,
                    replica: asked.replica,
                    serial: asked.serial,
                    finding,
                };
                (0..4).for_each(|seat| self.world.vote(seat, vote.clone()));
            }
        }
    }

    /// Whether some holder that is present could give a repairer this segment.
    fn is_available(&self, segment: u32) -> bool {
        self.world.sector(self.sector).holders().any(|holder| {
            let node = self.world.ask(protocol::calls::report::StatusOf(holder.node.key));
            node.unwrap().present
                && !holder.placeholders.contains(segment)
                && !self.ruined.contains(&(holder.replica.number, segment))
        })
    }

    /// Repairers commit if they can fetch all that their terms ask for, and decline otherwise.
    fn repair(&mut self) {
        for node in 0..6 {
            for terms in self.world.repairs_for(node) {
                let RepairTerms { replica, placeholders, .. } = terms;
                let real = SegmentSet::first(SECTOR_SEGMENTS) - placeholders;
                let action = match real.iter().all(|segment| self.is_available(segment)) {
                    true => Action::CommitRepair { replica, roots: sealed_roots(SECTOR_SEGMENTS) },
                    false => Action::DeclineRepair(replica),
                };
                self.world.must(&key("node", node), action);
            }
        }
        self.world.pass_checks();
        self.world.inspect(Scope::Backlog, Finding::Sound);
    }

    fn run(&mut self, windows: u32, each_slot: &[fn(&mut Self)]) {
        for _ in 0..windows * profile().window_slots {
            self.world.slot();
            each_slot.iter().for_each(|step| step(self));
            self.world.ledger.assert_invariants();
        }
    }

    fn has_rows_in(&self, table: u8) -> bool {
        self.world.records().1.keys().any(|page| page.table == table)
    }
}

#[test]
fn an_unreadable_replica_stays_faulty_and_unpaid_until_it_serves_that_very_segment() {
    let mut scene = Scene::new();
    assert!(!scene.has_rows_in(DAMAGE_TABLE));
    let node = scene.first_holders[0];
    let earned = scene.world.node(node).balance;
    scene.ruined.insert((0, 2));
    scene.world.must(&payer(), Action::Demand { sector: scene.sector, segment: 2 });
    scene.run(5, &[Scene::read]);
    scene.world.must(&payer(), Action::Demand { sector: scene.sector, segment: 1 });
    scene.read();
    // With its recheck undecided, so that only the record of the failed read keeps it faulty.
    scene.run(3, &[]);
    let keeper = scene.custody().keepers[0].clone();
    assert_eq!((keeper.passing, keeper.unreadable_segments), (false, vec![2]));
    assert_eq!(scene.world.node(node).balance, earned);
    assert_eq!(scene.world.status().under_replicated, 1);

    scene.ruined.clear();
    scene.run(3, &[Scene::read]);
    assert!(scene.custody().keepers[0].passing);
    assert!(scene.world.node(node).balance > earned);
    assert!(!scene.has_rows_in(DAMAGE_TABLE));
}

#[test]
fn an_unreadable_replica_fails_the_window_in_which_it_is_replaced_however_early_that_is() {
    for slots in 0..profile().window_slots {
        let mut scene = Scene::new();
        let node = scene.first_holders[0];
        scene.ruin(0, 2);
        // Its recheck is left undecided, since a failed one would be a miss too.
        while (0..6).all(|node| scene.world.repairs_for(node).is_empty()) {
            scene.world.windows(1);
        }
        let (from, earned) = (scene.world.ledger.time().window, scene.world.node(node).balance);
        (0..slots).for_each(|_| scene.world.slot());
        scene.repair();
        assert!(!scene.world.holders(scene.sector).contains(&node));
        scene.world.windows(2);

        let verdicts = scene.world.ask(VerdictsOf { from, until: from.after(2) }).verdicts;
        let own = verdicts.iter().filter(|it| it.node == key("node", node).public());
        assert_eq!(Vec::from_iter(own.map(|it| it.passed)), [false, true], "after {slots} slots");
        assert_eq!(scene.world.node(node).balance, earned, "after {slots} slots");
    }
}

/// Returns the node, whose replica has been replaced.
fn after_a_failed_service_inspection() -> (World, u32) {
    let mut world = World::new(4, 4);
    let sector = world.save(SECTOR_SEGMENTS);
    world.windows(2);
    let asked = world.ledger.inspections(Scope::Service, ReplicaId::FIRST).next().unwrap().clone();
    let (replica, serial, finding) = (asked.replica, asked.serial, Finding::Undelivered);
    for seat in 0..4 {
        world.vote(seat, Vote::Inspected { scope: Scope::Service, replica, serial, finding });
    }
    world.windows_with_repair(profile().repair_after + 2);
    assert!(!world.holders(sector).contains(&asked.node.0));
    (world, asked.node.0)
}

#[test]
fn a_replica_that_fails_a_service_inspection_is_replaced_at_its_nodes_expense() {
    let (mut world, node) = after_a_failed_service_inspection();
    let forfeit = profile().prices.segment_collateral.times(SECTOR_SEGMENTS);
    assert_eq!(world.node(node).collateral, STAKE - forfeit);
    world.outlast_suspensions();
    let status = world.node(node);
    assert_eq!((status.collateral, status.suspended), (STAKE - forfeit, Credits::ZERO));
}

/// The ledger has the same history for it as for the node above, until it delivers its copy.
#[test]
fn a_node_whose_uplink_was_too_choked_for_reads_can_redeem_its_copy() {
    let (mut world, node) = after_a_failed_service_inspection();
    assert!(world.node(node).suspended > Credits::ZERO, "an honest node forfeited");
    world.redeem_all(node, Finding::Undelivered);
    world.windows(2);
    world.redeem_all(node, Finding::Sound);
    let fee = profile().prices.repair_fee.times(SECTOR_SEGMENTS);
    assert_eq!(world.node(node).collateral, STAKE - fee);
}

#[test]
fn a_node_reports_only_segments_that_it_holds_itself() {
    let mut scene = Scene::new();
    let replica = scene.replica(0);
    let report = |segments| Action::ReportDamage { replica, segments };
    let [own, other, _] = scene.first_holders.map(|node| key("node", node));
    scene.world.rejects(&other, report(SegmentSet::only(0)), Rejection::NotFound);
    scene.world.rejects(&own, report(SegmentSet::only(SECTOR_SEGMENTS)), Rejection::Malformed);
    scene.world.rejects(&own, report(SegmentSet::EMPTY), Rejection::Malformed);
}

#[test]
fn nothing_is_lost_on_a_nodes_word_or_while_a_holder_serves_it() {
    let mut scene = Scene::new();
    scene.set_conduct(1, Conduct::Dead);
    scene.set_conduct(2, Conduct::Dead);
    scene.report(0, 2);
    scene.run(profile().repair_after + 2, &[]);
    assert_eq!(scene.custody().lost_segments, [0u32; 0]);
    let repairs: Vec<_> = (0..6).flat_map(|node| scene.world.repairs_for(node)).collect();
    assert!(!repairs.is_empty() && repairs.iter().all(|terms| terms.placeholders.is_empty()));

    let mut scene = Scene::new();
    for (number, segment) in [(0, 1), (0, 2), (1, 2), (1, 3), (2, 1), (2, 3)] {
        scene.ruin(number, segment);
    }
    let none_is_lost = |scene: &mut Scene| assert_eq!(scene.custody().lost_segments, [0u32; 0]);
    scene.run(10, &[Scene::read, Scene::repair, none_is_lost]);
    scene.first_holders.iter().for_each(|&node| scene.world.redeem_all(node, Finding::Undelivered));
    scene.world.outlast_suspensions();
    let seats = scene.world.sector(scene.sector).seats;
    assert!(seats.iter().all(|seat| seat.passing && seat.placeholders.is_empty()), "{seats:?}");
    assert!(!scene.has_rows_in(DAMAGE_TABLE) && !scene.has_rows_in(RETIRED_TABLE));
}

#[test]
fn a_short_outage_of_the_other_holders_loses_nothing() {
    let mut scene = Scene::with_one_damaged_survivor();
    scene.run(profile().repair_after - 1, &[Scene::read]);
    assert_eq!(scene.custody().lost_segments, [0u32; 0]);
}

#[test]
fn the_rest_of_a_sector_is_repaired_around_a_lost_segment_and_no_old_copy_is_released() {
    let mut scene = Scene::with_one_damaged_survivor();
    scene.run(10, &[Scene::read, Scene::repair]);
    assert_eq!(scene.custody().lost_segments, [2]);
    let status = scene.world.status();
    assert_eq!((status.under_replicated, status.repairs.done), (0, 3));
    assert!(status.repairs.warnings().any(|warning| warning.contains("lost")));
    let seats = scene.world.sector(scene.sector).seats;
    assert!(seats.iter().all(|seat| seat.passing && seat.placeholders == SegmentSet::only(2)));
    assert_eq!([0, 1, 2].map(|number| scene.fate(number)), [Fate::Keep; 3]);

    scene.run(TERM_WINDOWS, &[]);
    assert_eq!([0, 1, 2].map(|number| scene.fate(number)), [Fate::Released; 3]);
    assert!(!scene.has_rows_in(DAMAGE_TABLE) && !scene.has_rows_in(RETIRED_TABLE));
}

#[test]
fn lost_segments_are_listed_for_their_owner_and_mere_damage_is_not() {
    let mut scene = Scene::with_one_damaged_survivor();
    let losses = |scene: &Scene, owner| scene.world.ask(LossesOf { owner, from: SectorId(0) });
    let owner = scene.world.sector(scene.sector).owner;
    scene.run(profile().repair_after - 1, &[Scene::read]);
    assert!(scene.has_rows_in(DAMAGE_TABLE) && losses(&scene, owner).sectors.is_empty());

    scene.run(10, &[Scene::read, Scene::repair]);
    let sectors = vec![(scene.sector, SegmentSet::only(2))];
    assert_eq!(losses(&scene, owner), LossList { sectors, next: None });
    assert_eq!(losses(&scene, SecretKey::generate().public()).sectors, []);
}

#[test]
fn a_lost_segment_gets_three_replicas_again_when_a_replaced_holder_comes_back() {
    let mut scene = Scene::with_one_damaged_survivor();
    scene.run(10, &[Scene::read, Scene::repair]);
    let partial_holders = scene.world.holders(scene.sector);
    let collateral = partial_holders.map(|node| scene.world.node(node).collateral);

    scene.set_conduct(1, Conduct::Honest);
    scene.run(2, &[Scene::read]);
    let custody = scene.custody();
    assert_eq!(custody.lost_segments, [0u32; 0]);
    assert!(custody.keepers.iter().all(|it| !it.passing && it.unreadable_segments == [2]));
    assert_eq!((scene.world.status().under_replicated, scene.fate(1)), (1, Fate::Keep));

    scene.run(6, &[Scene::read, Scene::repair]);
    let seats = scene.world.sector(scene.sector).seats;
    assert!(seats.iter().all(|seat| seat.passing && seat.placeholders.is_empty()), "{seats:?}");
    assert_eq!(partial_holders.map(|node| scene.world.node(node).collateral), collateral);
    assert!(!scene.has_rows_in(DAMAGE_TABLE) && !scene.has_rows_in(RETIRED_TABLE));
}

/// Segments 1 and 2 are lost, and 2 is then found. So the replicas that were made without it are
/// replaced, before verifiers have decoded them. Returns their nodes, which have offered them.
fn with_faultless_replicas_replaced_undecoded(term_windows: u32) -> (Scene, [u32; REPLICAS]) {
    let mut world = World::on(profile(), 9, 9);
    world.top_up_pads();
    let sector = world.open_for(term_windows);
    world.grow(sector, SECTOR_SEGMENTS);
    let mut scene =
        Scene { first_holders: world.holders(sector), world, sector, ruined: BTreeSet::new() };
    for number in 0..3 {
        scene.ruin(number, 1);
        scene.ruin(number, 2);
    }
    let repair_on_a_sample = |scene: &mut Scene| {
        scene.world.commit_repairs();
        scene.world.pass_checks();
    };
    scene.run(1, &[Scene::read]);
    scene.run(5, &[Scene::read, repair_on_a_sample]);
    let faultless = scene.world.holders(sector);
    assert!(faultless.iter().all(|node| !scene.first_holders.contains(node)));

    scene.ruined.remove(&(0, 2));
    while scene.world.holders(sector).iter().any(|node| faultless.contains(node)) {
        scene.run(1, &[Scene::read, repair_on_a_sample]);
    }
    assert_eq!(scene.custody().lost_segments, [1]);
    for node in faultless {
        scene.world.must(&key("node", node), Action::Redeem(scene.world.redeemable(node)));
    }
    (scene, faultless)
}

fn assert_whole_collateral(world: &World, nodes: [u32; REPLICAS]) {
    for status in nodes.map(|node| world.node(node)) {
        assert_eq!((status.collateral, status.suspended), (STAKE, Credits::ZERO));
    }
}

#[test]
fn a_node_that_never_failed_does_not_pay_for_what_others_lost_when_the_term_ends() {
    let (mut scene, faultless) = with_faultless_replicas_replaced_undecoded(12);
    scene.run(profile().redeem_windows - 1, &[]);
    assert_whole_collateral(&scene.world, faultless);
    // The sector is kept only for the decodes of the replicas that have their seats now.
    scene.world.inspect(Scope::Backlog, Finding::Sound);
    scene.run(1, &[]);
    assert_eq!(scene.world.status().sectors, 0);
    assert_whole_collateral(&scene.world, faultless);
}

#[test]
fn a_node_that_never_failed_does_not_forfeit_because_verifiers_are_slow_to_decode() {
    let (mut scene, faultless) = with_faultless_replicas_replaced_undecoded(60);
    scene.run(profile().redeem_windows + 2, &[]);
    scene.world.inspect(Scope::Backlog, Finding::Sound);
    assert_whole_collateral(&scene.world, faultless);
}

#[test]
fn a_sector_that_is_lost_whole_is_not_replaced_by_zeros() {
    let mut scene = Scene::new();
    for number in 0..3 {
        (0..SECTOR_SEGMENTS).for_each(|segment| scene.ruin(number, segment));
    }
    scene.run(10, &[Scene::read, Scene::repair]);
    assert_eq!(scene.custody().lost_segments, [0, 1, 2, 3]);
    assert_eq!(scene.world.holders(scene.sector), scene.first_holders);
}

/// `under_replicated` counts sectors by their replicas' challenges, and a placeholder passes those.
#[test]
fn a_masked_segment_that_no_holder_can_serve_is_reported_as_lost_before_and_after_repair() {
    let mut scene = Scene::with_a_masked_last_segment();
    let last = SECTOR_SEGMENTS - 1;
    (0..3).for_each(|number| scene.ruin(number, last));
    let counts = |scene: &Scene| {
        let status = scene.world.status();
        let seats = scene.world.sector(scene.sector).seats;
        assert_eq!(status.under_replicated > 0, seats.iter().any(|seat| !seat.passing));
        assert!(status.repairs.warnings().any(|warning| warning.contains("lost")));
        (status.under_replicated, status.repairs.lost_segments)
    };
    scene.run(1, &[Scene::read]);
    assert_eq!(counts(&scene), (1, 1));
    scene.run(10, &[Scene::read, Scene::repair]);
    assert_eq!(counts(&scene), (0, 1));
    let seats = scene.world.sector(scene.sector).seats;
    assert!(seats.iter().all(|seat| seat.placeholders == SegmentSet::only(last)));
    assert_eq!([0, 1, 2].map(|number| scene.fate(number)), [Fate::Keep; 3]);
}

/// Replica 0 is the last, and the node that is returned has been dealt a repair.
fn with_a_repairer() -> (Scene, u32) {
    let mut scene = Scene::new();
    scene.set_conduct(1, Conduct::Dead);
    scene.set_conduct(2, Conduct::Dead);
    scene.run(profile().repair_after, &[]);
    let repairer = (0..6).find(|&node| !scene.world.repairs_for(node).is_empty()).unwrap();
    (scene, repairer)
}

#[test]
fn the_last_holder_serves_a_repairers_demand_or_loses_its_pay() {
    let (mut scene, repairer) = with_a_repairer();
    let demand = Action::Demand { sector: scene.sector, segment: 1 };
    let holder = scene.first_holders[0];
    scene.world.rejects(&key("node", holder), demand.clone(), Rejection::Unauthorised);
    scene.world.must(&key("node", repairer), demand.clone());
    let asked = scene.world.ledger.inspection(Scope::Demand, scene.replica(0)).unwrap();
    assert_eq!(asked.requester.unwrap().key, key("node", repairer).public());

    let earned = scene.world.node(holder).balance;
    scene.ruined.insert((0, 1));
    scene.read();
    scene.world.rejects(&key("node", repairer), demand, Rejection::NotFound);
    scene.run(3, &[Scene::read]);
    assert_eq!(scene.world.node(holder).balance, earned);
}

#[test]
fn a_repairer_has_a_quota_of_demands_and_is_not_timed_out_by_a_slow_last_holder() {
    let (mut scene, repairer) = with_a_repairer();
    let demand = Action::Demand { sector: scene.sector, segment: 1 };
    let admission = scene.world.repairs_for(repairer)[0].replica;
    for _ in 0..3 * SECTOR_SEGMENTS {
        scene.world.must(&key("node", repairer), demand.clone());
        (0..2).for_each(|_| scene.world.slot());
        scene.read();
    }
    assert_eq!(scene.world.repairs_for(repairer)[0].replica, admission);
    scene.world.rejects(&key("node", repairer), demand, Rejection::Unauthorised);
}

#[test]
fn a_retired_copy_takes_up_room_until_it_is_released() {
    let mut scene = Scene::new();
    let old = key("node", scene.first_holders[0]);
    let offer = NodeOffer { address: "there:1".into(), capacity_segments: SECTOR_SEGMENTS.into() };
    scene.world.must(&old, Action::Offer(offer));
    scene.world.must(&old, Action::GiveUp(vec![scene.replica(0)]));
    scene.world.slot();
    scene.world.commit_repairs();
    scene.world.pass_checks();

    // Every node but that one now holds the sector or has no room.
    let holders = scene.world.holders(scene.sector);
    for node in (0..6).filter(|node| !holders.contains(node) && *node != scene.first_holders[0]) {
        let offer = NodeOffer { address: "there:1".into(), capacity_segments: 0 };
        scene.world.must(&key("node", node), Action::Offer(offer));
    }
    scene.world.must(&key("node", holders[1]), Action::GiveUp(vec![scene.replica(1)]));
    scene.world.slot();
    assert_eq!(scene.world.status().repairs.without_a_place, 1);
    scene.world.inspect(Scope::Backlog, Finding::Sound);
    scene.world.redeem_all(scene.first_holders[0], Finding::Sound);
    scene.world.slot();
    assert_eq!(scene.world.repairs_for(scene.first_holders[0]).len(), 1);
}

#[test]
fn a_sound_copy_is_kept_and_its_node_stays_until_a_replacement_has_been_decoded_in_full() {
    let mut scene = Scene::new();
    let leaver = scene.first_holders[0];
    let node = key("node", leaver).public();
    scene.world.must(&key("operator", leaver), Action::Leave { node });
    let repair_on_a_sample = |scene: &mut Scene| {
        scene.world.commit_repairs();
        scene.world.pass_checks();
    };
    for finding in [Finding::Forged, Finding::Sound] {
        scene.run(3, &[repair_on_a_sample]);
        assert_eq!(scene.world.status().repairs.unchecked, 1);
        assert_eq!(scene.fate(0), Fate::Keep);
        assert_eq!(scene.world.node(leaver).standing, Standing::Leaving);
        assert_eq!(scene.world.sector(scene.sector).retired[0].replica, scene.replica(0));
        scene.world.inspect(Scope::Backlog, finding);
    }
    scene.run(1, &[]);
    assert_eq!(scene.fate(0), Fate::Released);
    assert!(matches!(scene.world.node(leaver).standing, Standing::Left(_)));
}
