//! A ledger that is restored from a backup does no harm to what the lost history saved.

use std::collections::BTreeSet;

use ledger::{Answers, Ledger, RULES_VERSION};
use protocol::calls::directory::DirectoryChanges;
use protocol::calls::question::{ClosedAtBackup, EndOfRepair, Fate, FateOf, SectorsOf};
use protocol::calls::report::{Verdict, VerdictsOf};
use protocol::{Action, Profile, Rejection, ReplicaId, SectorId, Window};

use crate::pages::pages;
use crate::world::{Conduct, STAKE, TERM_WINDOWS, World, key, payer, profile};

fn fate(world: &World, sector: SectorId, number: u32) -> Fate {
    world.ask(FateOf(vec![ReplicaId { sector, number }]))[0]
}

fn restore(world: &mut World, backup: &ledger::Ledger, number: u8) {
    world.ledger = backup.clone();
    world.ledger.begin_history(number);
}

#[test]
fn what_was_saved_after_the_backup_is_never_released_and_its_ids_are_not_reused() {
    let mut world = World::new(6, 3);
    let (closed, grown, empty) = (world.save(4), world.save(1), world.open());
    let backup = world.ledger.clone();
    let mut lost = vec![grown, empty];
    for number in [1, 2] {
        let latest = world.save(1);
        assert!(lost.iter().all(|&earlier| earlier < latest));
        lost.push(latest);
        restore(&mut world, &backup, number);
    }
    assert!(!world.sector(grown).open, "an append would overwrite what the lost history added");
    // A repair of the lost history may have made this replica the only one.
    assert_eq!(fate(&world, closed, 3), Fate::Keep);

    let new = world.save(1);
    assert!(lost.iter().all(|&earlier| earlier < new));
    let first_page = world.ask(SectorsOf { owner: payer().public(), from: SectorId(0) });
    assert_eq!(first_page.sectors, [closed, grown]);
    let from = first_page.next.unwrap();
    assert_eq!(world.ask(SectorsOf { owner: payer().public(), from }).sectors, [new]);

    world.windows(2 * TERM_WINDOWS);
    assert_eq!([closed, new].map(|sector| fate(&world, sector, 0)), [Fate::Released; 2]);
    assert!(lost.iter().all(|&sector| fate(&world, sector, 0) == Fate::Keep));
}

#[test]
fn only_a_sector_that_could_take_no_more_by_then_was_closed_at_the_backup() {
    let mut world = World::new(6, 3);
    let (full, abandoned) = (world.save(4), world.open());
    world.must(&payer(), Action::CloseSector(abandoned));
    let mut sectors = vec![full, abandoned, world.save(1), world.open()];
    let backup = world.ledger.clone();
    for number in [1, 2] {
        sectors.push(world.save(4));
        let mut question = ClosedAtBackup { history: number.into(), sectors: sectors.clone() };
        assert_eq!(world.ledger.answer(&question), None, "it has not been restored yet");
        restore(&mut world, &backup, number);
        question.sectors.push(world.save(4));
        assert_eq!(world.ask(question), [full, abandoned]);
    }
}

#[test]
fn no_round_of_a_lost_history_is_challenged_again_and_honest_nodes_pass() {
    let mut world = World::new(6, 3);
    world.save(4);
    let (appending, slot) = (world.open(), world.next_slot());
    world.begin_segment(appending);
    world.windows(1);
    assert_ne!(slot, world.next_slot());
    let backup = world.ledger.clone();
    let mut revealed = BTreeSet::new();
    for number in 1..=3 {
        let mut in_this_history = BTreeSet::new();
        for _ in 0..12 {
            in_this_history.extend(world.ledger.rounds().map(|it| world.beacon(it.opened.round).0));
            world.slot();
        }
        assert!(revealed.is_disjoint(&in_this_history));
        assert_eq!(world.status().under_replicated, 0);
        assert!(world.status().window > backup.time().window);
        revealed.extend(in_this_history);
        restore(&mut world, &backup, number);
    }
}

#[test]
fn a_transaction_of_the_lost_history_cannot_be_replayed() {
    let mut world = World::new(6, 3);
    let backup = world.ledger.clone();
    let opening = world.sign(&payer(), Action::OpenSector { term_windows: 5 });
    assert_eq!(world.ledger.screen(&opening), Ok(()));
    restore(&mut world, &backup, 1);
    assert_eq!(world.ledger.screen(&opening), Err(Rejection::Expired));
}

#[test]
fn deleting_what_the_lost_history_released_costs_no_collateral_for_a_while() {
    for (trash_windows, is_forgiven) in [(20, true), (2, false)] {
        let mut world = World::on(Profile { trash_windows, ..profile() }, 6, 3);
        let sector = world.open_for(8);
        world.grow(sector, 4);
        let holders = world.holders(sector);
        let backup = world.ledger.clone();
        world.windows(12);
        assert_eq!(fate(&world, sector, 0), Fate::Released);

        restore(&mut world, &backup, 1);
        holders.iter().for_each(|&node| world.conduct[node as usize] = Conduct::Lacks(sector));
        world.windows(12);
        assert_eq!(holders.map(|node| world.node(node).collateral == STAKE), [is_forgiven; 3]);
    }
}

fn verdicts(world: &World) -> Vec<Verdict> {
    world.ask(VerdictsOf { from: Window(0), until: world.ledger.time().window }).verdicts
}

/// The verdicts in a backup, then those of a history in which node 1 is dead, and then those of a
/// restored one in which it is well. In the backup that node's verdicts are delayed.
fn judged_twice() -> (World, [Vec<Verdict>; 3]) {
    let mut world = World::new(3, 3);
    world.save_many(6, 1);
    world.windows(1);
    world.conduct[1] = Conduct::JustLate;
    world.windows(2);
    let (backup, kept) = (world.ledger.clone(), verdicts(&world));
    world.conduct[1] = Conduct::Dead;
    world.windows(2);
    let lost = verdicts(&world);
    restore(&mut world, &backup, 1);
    world.conduct[1] = Conduct::Honest;
    world.windows(3);
    let restored = verdicts(&world);
    (world, [kept, lost, restored])
}

#[test]
fn a_verdict_that_is_given_again_after_a_restore_names_its_history() {
    let (mut world, [kept, lost, restored]) = judged_twice();
    let backup_window = kept.last().unwrap().window;
    assert!(lost.iter().any(|it| !it.passed && it.window <= backup_window), "a delayed one");
    assert!(kept.iter().all(|verdict| restored.contains(verdict)));
    assert!(restored.iter().all(|it| it.history == u8::from(!kept.contains(it))));

    let backup = world.ledger.clone();
    restore(&mut world, &backup, 3);
    world.windows(2);
    let latest = verdicts(&world);
    assert!(restored.iter().all(|verdict| latest.contains(verdict)));
    assert!(latest.iter().all(|it| restored.contains(it) || it.history == 3));
}

/// An open bug: see journal/bug-restore-withdraws-verdicts.md.
#[test]
#[should_panic(expected = "a failure was withdrawn")]
fn a_verdict_from_after_a_backup_outlasts_a_restore() {
    let (_, [_, lost, restored]) = judged_twice();
    let mut failures = lost.iter().filter(|verdict| !verdict.passed);
    assert!(failures.all(|verdict| restored.contains(verdict)), "a failure was withdrawn");
}

/// Saves a sector after a backup, and restores that. The sector's holders then give notice.
fn notice_from_forgotten_holders() -> (World, Vec<u32>) {
    let mut world = World::new(6, 3);
    let backup = world.ledger.clone();
    let sector = world.save(4);
    let holders = world.holders(sector).to_vec();
    restore(&mut world, &backup, 1);
    for &node in &holders {
        world.must(&key("operator", node), Action::Leave { node: key("node", node).public() });
    }
    (world, holders)
}

/// How many of these nodes a gateway would search.
fn in_the_directory(world: &World, nodes: &[u32]) -> usize {
    let keys = BTreeSet::from_iter(nodes.iter().map(|&node| key("node", node).public()));
    let pages = world.ask(DirectoryChanges { known: Vec::new() });
    pages.iter().flat_map(|page| &page.members).filter(|node| keys.contains(&node.key)).count()
}

#[test]
fn nodes_that_give_notice_after_a_restore_are_paid_off_but_stay_to_be_searched() {
    let (mut world, holders) = notice_from_forgotten_holders();
    for _ in 0..profile().trash_windows {
        world.windows(1);
        assert_eq!(in_the_directory(&world, &holders), 3);
        assert!(holders.iter().all(|&node| world.balance(&key("operator", node)) >= STAKE));
    }
    world.windows(2);
    assert_eq!(in_the_directory(&world, &holders), 0, "they can never leave");
    world.ledger.assert_invariants();
}

/// An open bug: see journal/bug-left-after-a-restore.md.
#[test]
#[should_panic(expected = "a gateway that starts now cannot find them")]
fn the_holders_of_a_forgotten_sector_can_be_found_however_late_its_gateway_returns() {
    let (mut world, holders) = notice_from_forgotten_holders();
    world.windows(profile().trash_windows + 2);
    assert!(in_the_directory(&world, &holders) > 0, "a gateway that starts now cannot find them");
}

/// Loses a holder, and returns the replica that some node is then told to make.
fn next_repair(world: &mut World, sector: SectorId) -> ReplicaId {
    let dead = world.holders(sector)[0];
    world.conduct[dead as usize] = Conduct::Dead;
    loop {
        if let Some(terms) = (0..6).flat_map(|node| world.repairs_for(node)).next() {
            return terms.replica;
        }
        world.slot();
    }
}

#[test]
fn no_repair_gets_the_id_of_one_that_a_lost_history_began() {
    let mut world = World::new(6, 3);
    let sector = world.save(4);
    let backup = world.ledger.clone();
    let mut lost = vec![next_repair(&mut world, sector)];
    for number in [1, 2, u8::MAX] {
        restore(&mut world, &backup, number);
        let new = next_repair(&mut world, sector);
        assert!(!lost.contains(&new), "{new} names two repairs");
        for &old in &lost {
            assert!(world.ledger.answer(&EndOfRepair(old)).is_some(), "{old} goes on for ever");
            assert_eq!(fate(&world, sector, old.number), Fate::Keep);
        }
        assert_eq!(world.ledger.answer(&EndOfRepair(new)), None);
        lost.push(new);
    }
    world.windows_with_repair(2);
    assert!(world.sector(sector).seats.iter().all(|seat| seat.passing));
}

#[test]
fn a_ledger_under_the_previous_rules_goes_on_by_them_until_it_is_restored() {
    let mut world = World::new(6, 3);
    let sector = world.save(4);
    world.ledger.begin_history(1);
    let reopen = |world: &World, version| {
        let mut ledger = world.ledger.clone();
        ledger.set_rules_version(version);
        Ledger::restore(ledger.genesis().clone(), pages(&ledger))
    };
    assert!([7, RULES_VERSION + 1].into_iter().all(|other| reopen(&world, other).is_err()));
    world.ledger = reopen(&world, 8).unwrap();
    assert_eq!(next_repair(&mut world, sector).number, 3);
    world.ledger.begin_history(2);
    assert_eq!(world.ledger.rules_version(), RULES_VERSION);
}
