//! Background seals: when they are due, how they are checked, and what they earn.

use ledger::Subject;
use proof::{Commitment, SealedRoot, SectorRoot};
use protocol::calls::faults::Faults;
use protocol::calls::question::RedeemableBy;
use protocol::calls::report::VerdictsOf;
use protocol::calls::tails::DataRootsOf;
use protocol::calls::verifier::Certify;
use protocol::*;

use crate::tail_world::{profile, *};
use crate::world::{Conduct, STAKE, World, key, payer, sealed_roots};

/// A complete segment that two nodes have sealed, and the third node with its replica.
fn one_left_to_seal(world: &mut World) -> (u32, ReplicaId) {
    let (sector, _) = world.save_tail();
    world.complete(sector, 0);
    let node = world.holders(sector)[0];
    world.seal_all_but(&[node]);
    (node, ReplicaId { sector, number: 0 })
}

fn is_overdue_in(world: &World, node: u32, window: u32) -> bool {
    world.faults(node).contains(&(Window(window), Faults { overdue: 1, ..Faults::default() }))
}

#[test]
fn nodes_that_answer_but_never_seal_pass_until_it_is_due_and_earn_nothing() {
    let mut world = World::with_pads(3);
    world.slots(WINDOW_SLOTS / 2);
    let sector = world.open();
    let before = world.balance(&payer());
    world.save_batch(sector, 1);
    let due = world.tails(0).segments[0].due;
    world.slots(WINDOW_SLOTS - 1);
    assert_eq!(world.ledger.time().tick, due);
    world.assert_no_faults_but(&[]);
    let verdicts = world.ask(VerdictsOf { from: Window(0), until: Window(1) }).verdicts;
    assert!(verdicts.len() == 3 && verdicts.iter().all(|verdict| verdict.passed));

    world.slots(1);
    assert!((0..3).all(|node| is_overdue_in(&world, node, 1)));
    // No sweep clears them.
    for _ in 0..2 * WINDOW_SLOTS {
        world.slots(1);
        assert!(world.sector(sector).seats.iter().all(|seat| !seat.passing));
    }
    assert!((0..3).all(|node| world.node(node).balance == Credits::ZERO));
    let windows_left = world.sector(sector).ends.0 - world.ledger.time().window.0;
    assert_eq!(world.balance(&payer()), before - profile().price(1, windows_left));
}

#[test]
fn a_segment_earns_from_the_first_window_that_opens_with_it_sealed() {
    let mut world = World::with_pads(3);
    world.slots(WINDOW_SLOTS - 2);
    let (late, _) = one_left_to_seal(&mut world);
    world.slots(3);
    world.seal_all_but(&[]);
    world.windows(2);
    let pay = Credits(98);
    for node in 0..3 {
        assert_eq!(world.node(node).balance, pay.times(if node == late { 1u32 } else { 2 }));
    }
    world.assert_no_faults_but(&[]);
}

#[test]
fn a_node_that_never_seals_is_replaced_and_forfeits_unless_it_hands_over_its_copy() {
    let mut world = World::with_pads(4);
    let (idler, replica) = one_left_to_seal(&mut world);
    world.slots_sealing((profile().repair_after + 2) * WINDOW_SLOTS, &[idler]);
    assert!(!world.holders(replica.sector).contains(&idler));
    world.redeem_all(idler, Finding::Undelivered);
    world.outlast_suspensions();
    assert_eq!(world.node(idler).collateral, STAKE - profile().prices.segment_collateral);
    assert_eq!(world.node(idler).suspended, Credits::ZERO);
    assert_eq!(world.node(idler).balance, Credits::ZERO);
    assert_eq!(world.free_pads(idler).len() as u32, PADS);
    assert_eq!((world.status().masked_bytes, world.status().under_replicated), (0, 0));
    world.assert_no_faults_but(&[idler]);
}

/// A node has sealed two segments and committed a third, whose check ends so. `before` is what it
/// does first.
fn with_a_failed_seal(
    finding: Finding,
    before: fn(&mut World, ReplicaId),
) -> (World, u32, ReplicaId) {
    let mut world = World::with_pads(4);
    let sector = world.save(2);
    world.commit_segments(sector, 1);
    world.other_rounds();
    let (node, replica) = (world.holders(sector)[0], ReplicaId { sector, number: 0 });
    before(&mut world, replica);
    world.inspect_one(Scope::Seal, replica, finding);
    (world, node, replica)
}

/// What it has cost a node once it is replaced and has offered its copy. It serves every read, but
/// shows only the seals with these roots.
fn cost_when_it_shows(mut world: World, node: u32, seals: &[SealedRoot]) -> Credits {
    world.slots_sealing((profile().repair_after + 2) * WINDOW_SLOTS, &[node]);
    assert_eq!(world.node(node).replicas, 0);
    for copy in world.ask(RedeemableBy { node: key("node", node).public(), from: ReplicaId::FIRST })
    {
        world.must(&key("node", node), Action::Redeem(vec![copy.replica]));
        let asked = &world.ledger.inspection(Scope::Backlog, copy.replica).unwrap().subject;
        let Subject::Unsealed { sealed, .. } = asked else { panic!("it has no tail") };
        assert_eq!(sealed.len() as u32, copy.sealed_segments, "its node was told otherwise");
        let finding = if seals.starts_with(sealed) { Finding::Sound } else { Finding::Undelivered };
        world.inspect_one(Scope::Backlog, copy.replica, finding);
    }
    world.outlast_suspensions();
    assert_eq!(world.node(node).suspended, Credits::ZERO);
    STAKE - world.node(node).collateral
}

fn true_seals(segments: u32) -> Vec<SealedRoot> {
    (0..segments).map(sealed_root).collect()
}

/// What that failed check costs a node that hands over only its masked copy of the third segment.
fn cost_of_a_failed_seal(finding: Finding, before: fn(&mut World, ReplicaId)) -> Credits {
    let (world, node, _) = with_a_failed_seal(finding, before);
    cost_when_it_shows(world, node, &true_seals(2))
}

#[test]
fn a_node_that_commits_and_then_withholds_or_has_forged_the_seal_cannot_redeem_its_copy() {
    let stake = |segments: u32| profile().prices.segment_collateral.times(segments);
    assert_eq!(cost_of_a_failed_seal(Finding::Undelivered, |_, _| {}), stake(3));
    assert_eq!(cost_of_a_failed_seal(Finding::Forged, |_, _| {}), stake(3 + 1));
    let (world, forger, _) = with_a_failed_seal(Finding::Forged, |_, _| {});
    assert_eq!(cost_when_it_shows(world, forger, &true_seals(3)), stake(3 + 1));
}

#[test]
fn a_node_whose_disk_is_unplugged_between_a_commit_and_its_check_pays_only_the_fee() {
    let (world, node, _) = with_a_failed_seal(Finding::Undelivered, |_, _| {});
    let cost = cost_when_it_shows(world, node, &true_seals(3));
    assert!(cost == profile().prices.repair_fee.times(3u32), "an honest node forfeited");
}

#[test]
fn a_node_that_commits_a_made_up_root_cannot_redeem_its_copy_by_sealing_it_later() {
    for commits_again in [false, true] {
        let mut world = World::with_pads(4);
        let (node, replica) = one_left_to_seal(&mut world);
        let commit = SealCommit { replica, segment: 0, root: SealedRoot([0xfa; 32]) };
        world.must(&key("node", node), Action::CommitSeals(vec![commit]));
        world.inspect_one(Scope::Seal, replica, Finding::Undelivered);
        if commits_again {
            world.commit_seals(node);
            world.inspect_one(Scope::Seal, replica, Finding::Undelivered);
        }
        let cost = cost_when_it_shows(world, node, &true_seals(1));
        assert_eq!(cost, profile().prices.segment_collateral);
    }
}

#[test]
fn every_seal_that_verifiers_could_not_get_must_be_shown() {
    let mut world = World::with_pads(4);
    let sector = world.save(1);
    let (node, replica) = (world.holders(sector)[0], ReplicaId { sector, number: 0 });
    for _ in 0..2 {
        world.save_segment(sector);
        world.commit_seals(node);
        world.inspect_one(Scope::Seal, replica, Finding::Undelivered);
    }
    let Prices { repair_fee, segment_collateral, .. } = profile().prices;
    assert_eq!(
        cost_when_it_shows(world.clone(), node, &true_seals(2)),
        segment_collateral.times(3u32)
    );
    assert_eq!(cost_when_it_shows(world, node, &true_seals(3)), repair_fee.times(3u32));
}

/// With three nodes the replica is still in its seat at the end, and with four it is replaced.
#[test]
fn neither_the_end_of_its_term_nor_giving_up_excuses_a_seal_that_was_never_shown() {
    for (nodes, gives_up) in [(3, false), (3, true), (4, false), (4, true)] {
        let mut world = World::with_pads(nodes);
        let sector = world.open_for(if gives_up { 1 } else { profile().repair_after + 2 });
        let ends = world.sector(sector).ends;
        if gives_up {
            world.windows(ends.0 - 2 - world.ledger.time().window.0);
        }
        world.commit_segments(sector, 1);
        let (node, replica) = (world.holders(sector)[0], ReplicaId { sector, number: 0 });
        world.inspect_one(Scope::Seal, replica, Finding::Undelivered);
        if gives_up {
            crate::abuse::give_up(&mut world, sector, 0);
        }
        while world.status().sectors > 0 {
            world.slots_sealing(1, &[node]);
        }
        let cost = STAKE - world.node(node).collateral;
        assert_eq!(cost, profile().prices.segment_collateral, "{nodes} nodes, gives up {gives_up}");
    }
}

#[test]
fn a_node_that_admits_a_loss_before_its_seal_is_found_missing_can_redeem_its_copy() {
    let gives_up = |world: &mut World, replica: ReplicaId| {
        crate::abuse::give_up(world, replica.sector, replica.number as _);
    };
    let reports = |world: &mut World, replica: ReplicaId| {
        let node = key("node", world.holders(replica.sector)[0]);
        world.must(&node, Action::ReportDamage { replica, segments: SegmentSet::only(2) });
    };
    for admits in [gives_up, reports] {
        let cost = cost_of_a_failed_seal(Finding::Undelivered, admits);
        assert_eq!(cost, profile().prices.repair_fee.times(3u32));
    }
}

#[test]
fn a_seal_that_passes_at_the_second_try_is_not_held_against_a_later_outage() {
    let mut world = World::with_pads(4);
    let (node, replica) = one_left_to_seal(&mut world);
    world.commit_seals(node);
    world.inspect(Scope::Seal, Finding::Undelivered);
    world.seal_all_but(&[]);
    world.save_batch(replica.sector, 1);
    world.conduct[node as usize] = Conduct::Dead;
    world.slots_sealing((profile().repair_after + 2) * WINDOW_SLOTS, &[]);
    world.conduct[node as usize] = Conduct::Honest;
    world.redeem_all(node, Finding::Sound);
    assert_eq!(world.node(node).collateral, STAKE - profile().prices.repair_fee.times(2u32));
}

#[test]
fn sealing_while_due_for_repair_does_not_save_the_seat_or_the_fee() {
    let mut world = World::with_pads(4);
    let (idler, replica) = one_left_to_seal(&mut world);
    while world.status().repairs.running == 0 {
        world.slots(1);
    }
    world.slots_sealing(1, &[]);
    assert!(!world.holders(replica.sector).contains(&idler));
    let Prices { segment_collateral, repair_fee, .. } = profile().prices;
    assert_eq!(world.node(idler).collateral, STAKE - segment_collateral);
    assert_eq!(world.node(idler).suspended, segment_collateral - repair_fee);
}

#[test]
fn being_in_debt_does_not_stop_the_clock() {
    let mut world = World::with_pads(3);
    world.save(1);
    world.windows(1);
    world.conduct[0] = Conduct::JustLate;
    world.windows(1);
    let delayed =
        |world: &World| world.ask(VerdictsOf { from: Window(1), until: Window(2) }).delayed;
    assert_eq!(delayed(&world).len(), 1);
    world.conduct[0] = Conduct::Honest;
    let (sector, _) = world.save_tail();
    world.complete(sector, 0);
    world.conduct[0] = Conduct::JustLate;
    world.slots_sealing(WINDOW_SLOTS, &[0]);
    assert!(is_overdue_in(&world, 0, 2));
}

#[test]
fn slots_that_do_not_count_and_slow_verifiers_make_nobody_overdue() {
    let mut world = World::with_pads(3);
    let (node, replica) = one_left_to_seal(&mut world);
    (0..2 * WINDOW_SLOTS).for_each(|_| world.report(world.next_slot(), None));
    world.save_batch(replica.sector, 1);
    world.complete(replica.sector, 1);
    let commit = |segment| {
        Action::CommitSeals(vec![SealCommit { replica, segment, root: sealed_root(segment) }])
    };
    world.seal_all_but(&[node]);
    world.slots(WINDOW_SLOTS - 1);
    world.must(&key("node", node), commit(0));
    world.must(&key("node", node), commit(1));
    world.inspect_by(&[0], Scope::Seal, replica, Finding::Undelivered);
    world.slots(4 * WINDOW_SLOTS);
    assert_eq!(world.stages(node), [Stage::Committed; 2]);

    world.pass_seal_checks();
    assert_eq!(world.stages(node), [Stage::Sealed, Stage::Committed]);
    let second = world.ledger.inspection(Scope::Seal, replica).unwrap();
    let data_roots = world.ask(DataRootsOf(replica.sector)).unwrap();
    assert_eq!((&second.segments, &second.subject), (&(1..2), &Subject::Sealed));
    assert_eq!(second.data_root, SectorRoot::of(&data_roots));
    assert_eq!(second.commitment, Commitment::of(&sealed_roots(2)));
    world.pass_seal_checks();
    assert_eq!(world.status().masked_bytes, 0);
    world.assert_no_faults_but(&[]);
}

#[test]
fn committing_just_in_time_and_withholding_is_a_fault_however_often_it_is_repeated() {
    let mut world = World::with_pads(4);
    let (cheat, replica) = one_left_to_seal(&mut world);
    world.slots(WINDOW_SLOTS - 1);
    world.commit_seals(cheat);
    world.slots(2);
    world.assert_no_faults_but(&[]);
    world.inspect_one(Scope::Seal, replica, Finding::Undelivered);
    assert!(is_overdue_in(&world, cheat, 1));

    // A commit that is late stops nothing, even while verifiers have yet to look at it.
    world.commit_seals(cheat);
    world.windows(2);
    assert!(is_overdue_in(&world, cheat, 2));
}

#[test]
fn a_check_that_a_node_keeps_undecided_fails_in_the_end() {
    let mut world = World::with_pads(3);
    let (cheat, replica) = one_left_to_seal(&mut world);
    world.commit_seals(cheat);
    world.other_rounds();
    world.inspect_by(&[0], Scope::Seal, replica, Finding::Sound);
    world.inspect_by(&[1, 2], Scope::Seal, replica, Finding::Undelivered);
    world.slots(40);
    assert!(is_overdue_in(&world, cheat, 2));
}

/// The worst that a node can do: it commits two segments at the last moment, hands over the first
/// as late as it can, and then keeps the second check undecided.
#[test]
fn no_node_stays_masked_and_unfaulted_for_over_two_and_a_half_windows() {
    const WINDOW: u32 = 60;
    let mut world = World::on(Profile { window_slots: WINDOW, ..profile() }, 3, 3);
    (0..3).for_each(|node| world.add_pads(node, 0..PADS));
    let (cheat, replica) = one_left_to_seal(&mut world);
    world.save_batch(replica.sector, 1);
    world.complete(replica.sector, 1);
    world.seal_all_but(&[cheat]);
    world.slots(WINDOW - 1);
    for segment in 0..2 {
        let commit = SealCommit { replica, segment, root: sealed_root(segment) };
        world.must(&key("node", cheat), Action::CommitSeals(vec![commit]));
    }
    world.slots(WINDOW - 1);
    world.pass_seal_checks();
    assert_eq!(world.ledger.slots_past_due(replica), WINDOW - 2);

    world.inspect_by(&[0], Scope::Seal, replica, Finding::Sound);
    world.inspect_by(&[1, 2], Scope::Seal, replica, Finding::Undelivered);
    world.slots(WINDOW / 2 - 1);
    world.assert_no_faults_but(&[]);
    world.slots(1);
    assert!(is_overdue_in(&world, cheat, 2));
}

/// A node whose commit came in time, and whose seal has been decoded but is now past its deadline,
/// with the first challenge still open.
fn challenged_after_the_deadline(world: &mut World) -> u32 {
    let (node, replica) = one_left_to_seal(world);
    world.commit_seals(node);
    world.inspect_one(Scope::Seal, replica, Finding::Sound);
    world.slots(WINDOW_SLOTS + 1);
    node
}

fn miss_first_challenge(world: &mut World, node: u32, miss: Miss) {
    let round = world.ledger.rounds().find(|round| !round.is_slot()).unwrap().opened.round;
    world.report(round, Some(vec![(NodeId(node), miss)]));
}

#[test]
fn an_outage_during_a_first_challenge_costs_a_node_nothing_however_long_it_is() {
    let mut world = World::with_pads(3);
    let node = challenged_after_the_deadline(&mut world);
    for _ in 0..2 * WINDOW_SLOTS {
        miss_first_challenge(&mut world, node, Miss::Unheard);
        world.report(world.next_slot(), None);
    }
    assert_eq!(world.stages(node), [Stage::Committed]);
    world.other_rounds();
    assert_eq!(world.status().masked_bytes, 0);
    world.assert_no_faults_but(&[]);
}

#[test]
fn a_first_challenge_that_is_missed_while_verifiers_are_in_touch_is_not_drawn_again() {
    for miss in [Miss::Silent, Miss::Openings(vec![0])] {
        let mut world = World::with_pads(3);
        let cheat = challenged_after_the_deadline(&mut world);
        miss_first_challenge(&mut world, cheat, miss);
        assert!(is_overdue_in(&world, cheat, 1));
    }
}

#[test]
fn nodes_that_fake_an_outage_for_each_first_challenge_and_answer_the_slots_soon_fail() {
    let mut world = World::with_pads(3);
    let cheat = challenged_after_the_deadline(&mut world);
    for _ in 0..8 {
        world.slots(1);
        world.assert_no_faults_but(&[]);
        miss_first_challenge(&mut world, cheat, Miss::Unheard);
    }
    // A link that fails between slots looks the same, so this is no strike, and the commit stands.
    let unheard = Faults { unheard: 1, ..Faults::default() };
    assert_eq!(world.faults(cheat), [(Window(1), unheard)]);
    assert_eq!((world.stages(cheat), world.status().under_replicated), (vec![Stage::Committed], 0));
    world.other_rounds();
    world.windows(1);
    let verdicts = world.ask(VerdictsOf { from: Window(1), until: Window(2) }).verdicts;
    assert!(verdicts.iter().any(|it| it.node == key("node", cheat).public() && !it.passed));
}

#[test]
fn a_false_seal_is_in_no_certificate_refuses_nothing_and_can_be_made_good() {
    let mut world = World::with_pads(3);
    let (node, replica) = one_left_to_seal(&mut world);
    let sector = replica.sector;
    let whole = Certify { sector, segments: 1 };
    let listed = world.tails(node).segments;
    world.commit_seals(node);
    world.other_rounds();
    world.inspect_one(Scope::Seal, replica, Finding::Forged);
    assert_eq!(world.node(node).collateral, STAKE - profile().prices.segment_collateral);
    assert_eq!(world.tails(node).segments, listed);

    world.commit_seals(node);
    world.inspect_one(Scope::Seal, replica, Finding::Sound);
    assert_eq!(world.ledger.saved(&whole), None);
    world.conduct[node as usize] = Conduct::DropsLeaves(100);
    world.other_rounds();
    assert_eq!(world.tails(node).segments, listed);
    assert!(world.ledger.saved(&whole).is_none() && world.sector(sector).open);

    world.conduct[node as usize] = Conduct::Honest;
    world.slots_sealing(1, &[]);
    assert!(world.ledger.saved(&whole).unwrap().is_ok());
    world.ledger.assert_invariants();
}

#[test]
fn a_challenge_drawn_for_an_earlier_commit_does_not_pass_a_later_one() {
    let mut world = World::with_pads(3);
    let (node, replica) = one_left_to_seal(&mut world);
    world.commit_seals(node);
    let stale = world.ledger.rounds().find(|round| !round.is_slot()).unwrap().opened.round;
    world.inspect_one(Scope::Seal, replica, Finding::Undelivered);
    world.commit_seals(node);
    world.inspect_one(Scope::Seal, replica, Finding::Sound);
    world.report(stale, Some(vec![]));
    assert_eq!(world.sector(replica.sector).seats[0].unsealed, 1);
}

#[test]
fn only_its_own_node_commits_a_segment_and_only_once_it_is_complete() {
    let mut world = World::with_pads(3);
    let (sector, _) = world.save_tail();
    let [own, other, _] = world.holders(sector).map(|node| key("node", node));
    let replica = ReplicaId { sector, number: 0 };
    let commit = SealCommit { replica, segment: 0, root: sealed_root(0) };
    let stale = SealCommit { segment: 1, ..commit };
    world.rejects(&own, Action::CommitSeals(vec![commit]), Rejection::NotFound);
    world.complete(sector, 0);
    world.rejects(&other, Action::CommitSeals(vec![commit]), Rejection::NotFound);
    let too_many = vec![commit; PADS as usize + 1];
    world.rejects(&own, Action::CommitSeals(too_many), Rejection::Malformed);
    world.must(&own, Action::CommitSeals(vec![stale, commit]));
    world.must(&own, Action::CommitSeals(vec![commit]));
    let changed = SealCommit { root: sealed_root(1), ..commit };
    world.rejects(&own, Action::CommitSeals(vec![changed]), Rejection::NotFound);
}

#[test]
fn a_node_that_fails_its_checks_on_purpose_gets_only_a_few_in_a_window() {
    let mut world = World::with_pads(3);
    let (cheat, replica) = one_left_to_seal(&mut world);
    let mut checks = 0;
    for _ in 0..WINDOW_SLOTS {
        for _ in 0..10 {
            world.commit_seals(cheat);
            if world.ledger.inspection(Scope::Seal, replica).is_some() {
                world.inspect_one(Scope::Seal, replica, Finding::Undelivered);
                checks += 1;
            }
        }
        world.slots(1);
    }
    assert_eq!(checks, 6);
}

/// Three nodes with a pad each, and with the slots, deadline and window of `timing`.
fn world_timed_as(timing: &Profile) -> World {
    let Profile { slot_ms, deadline_ms, window_slots, .. } = *timing;
    let append_ticks = window_slots;
    let profile = Profile { slot_ms, deadline_ms, window_slots, append_ticks, ..profile() };
    let mut world = World::on(profile, 3, 3);
    (0..3).for_each(|node| world.add_pads(node, 0..1));
    world
}

/// Verifiers go on running the open slots while the ledger stalls, so all of those can be settled
/// before any node hears that the segment is complete.
#[test]
fn slots_that_were_open_when_a_segment_became_complete_make_nobody_overdue() {
    let timing = Profile { slot_ms: 500, deadline_ms: 2000, window_slots: 12, ..profile() };
    let mut world = world_timed_as(&timing);
    world.save_tail();
    // The segment is complete after six slots, by when the other six are open.
    world.slots(12);
    world.assert_no_faults_but(&[]);

    // Three slots are for the seal, and four for the round trip.
    world.slots(7);
    world.commit_seals(0);
    world.assert_no_faults_but(&[]);
    world.slots(1);
    world.assert_no_faults_but(&[1, 2]);
    assert!(is_overdue_in(&world, 1, 1) && is_overdue_in(&world, 2, 1));
}

/// No slot is open when a window ends, and the next one may begin at once.
#[test]
fn a_node_has_time_to_seal_and_to_commit_wherever_in_a_window_its_segment_becomes_complete() {
    let timing = Profile { slot_ms: 200, deadline_ms: 1000, window_slots: 10, ..profile() };
    let needed = timing.window() / 4 + timing.deadline();
    for start in 0..timing.window_slots {
        let mut world = world_timed_as(&timing);
        world.slots(start);
        world.save_tail();
        while world.stages(0) == [Stage::Filling] {
            world.slots(1);
        }
        world.slots(1 + needed.div_duration_f64(timing.slot()) as u32);
        world.seal_all_but(&[]);
        world.windows(2);
        world.assert_no_faults_but(&[]);
    }
}

/// The first three only just fit their windows. On `rig` it takes a lane that is slow to close.
#[test]
fn a_stall_of_the_ledger_leaves_time_to_seal_and_to_commit_on_any_profile() {
    for (slot_ms, deadline_ms, window_slots, closing_slots) in
        [(1000, 500, 13, 0), (800, 1200, 10, 0), (100, 500, 54, 0), (1000, 500, 60, 50)]
    {
        let timing = Profile { slot_ms, deadline_ms, window_slots, ..profile() };
        let mut world = world_timed_as(&timing);
        world.save_tail();
        world.gives_tips = false;
        world.slots(closing_slots);
        world.give_tips();
        world.gives_tips = true;
        while world.stages(0) == [Stage::Filling] {
            world.slots(1);
        }
        // These are settled as the stall ends, and so is the first of those that are opened then.
        let open = world.ledger.rounds().filter(|round| round.is_slot()).count() as u32;
        let needed = timing.sealing_time() + timing.deadline();
        world.slots(open + needed.div_duration_f64(timing.slot()).ceil() as u32);
        world.seal_all_but(&[]);
        world.windows(2);
        world.assert_no_faults_but(&[]);
    }
}

#[test]
fn a_close_that_takes_an_eighth_of_a_window_gains_no_time_to_seal_on_the_built_in_profiles() {
    for timing in [Profile::rig(), Profile::production()] {
        let mut world = world_timed_as(&timing);
        world.save_tail();
        world.gives_tips = false;
        world.slots(timing.window_slots * 5 / 8);
        assert_eq!(world.stages(0), [Stage::Filling]);
        world.give_tips();
        world.slots(timing.window_slots - timing.window_slots * 5 / 8 - 1);
        world.assert_no_faults_but(&[]);
        world.slots(1);
        assert!((0..3).all(|node| is_overdue_in(&world, node, 0)));
    }
}

/// The open slots and the time to seal take over three eighths of each of these windows. The first
/// is the shortest that a secure profile may have.
#[test]
fn keeping_a_lane_open_gains_no_time_to_seal_where_much_of_a_window_is_open() {
    for (slot_ms, deadline_ms, window_slots) in [(1000, 500, 13), (800, 1200, 10), (100, 500, 54)] {
        let timing = Profile { slot_ms, deadline_ms, window_slots, ..profile() };
        let mut world = world_timed_as(&timing);
        // A window's last slots have fewer open behind them.
        world.slots(window_slots / 2);
        world.save_tail();
        world.slots(window_slots - 1);
        world.assert_no_faults_but(&[]);
        world.slots(1);
        assert!((0..3).all(|node| is_overdue_in(&world, node, 1)), "{window_slots} slots");
    }
}

#[test]
fn sealing_while_waiting_for_a_repairer_does_not_take_a_replica_out_of_the_queue() {
    let mut world = World::with_pads(3);
    let (idler, replica) = one_left_to_seal(&mut world);
    world.windows(profile().repair_after + 1);
    // As after any fault, only a sweep in a window with no miss would clear it.
    world.slots(1);
    world.seal_all_but(&[]);
    assert_eq!(world.status().masked_bytes, 0);
    assert!(!world.sector(replica.sector).seats[0].passing);

    world.add_node(3, 0);
    world.slots_sealing(2, &[]);
    assert!(!world.holders(replica.sector).contains(&idler));
    assert_eq!(world.node(idler).collateral, STAKE - profile().prices.segment_collateral);
}

#[test]
fn sealing_while_in_debt_does_not_make_the_debt_up() {
    let mut world = World::with_pads(3);
    let (sector, _) = world.save_tail();
    world.complete(sector, 0);
    (0..3).for_each(|node| world.commit_seals(node));
    world.other_rounds();
    world.windows(1);
    world.conduct[0] = Conduct::JustLate;
    world.windows(1);
    let verdicts = |world: &World| world.ask(VerdictsOf { from: Window(1), until: Window(2) });
    world.inspect(Scope::Seal, Finding::Sound);
    world.windows(1);
    assert_eq!((world.status().masked_bytes, verdicts(&world).delayed.len()), (0, 1));

    world.conduct[0] = Conduct::Lacks(sector);
    world.windows(1);
    let failed = verdicts(&world).verdicts.into_iter().filter(|verdict| !verdict.passed);
    assert_eq!(Vec::from_iter(failed.map(|it| it.node)), [key("node", 0).public()]);
    assert_eq!(world.node(0).balance, Credits::ZERO);
}
