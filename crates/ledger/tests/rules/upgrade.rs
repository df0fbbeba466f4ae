//! The vote that changes the rules, and nodes that stay on an earlier release.

use bytes::Bytes;
use ledger::Ledger;
use ledger::upgrade::{Precheck, PreviousLedger, Ready};
use protocol::calls::question::{Fate, FateOf};
use protocol::calls::release::ReleaseOf;
use protocol::calls::tails::Uncertified;
use protocol::{
    Action, Finding, Profile, RULES_VERSION, Rejection, Release, ReplicaId, Scope, SegmentSet,
    Signed, Tick, Vote,
};

use crate::tail_world::{self, PADS};
use crate::world::{Conduct, FUNDS, SECTOR_SEGMENTS, World, key, payer, profile, treasury};

fn previous() -> PreviousLedger {
    PreviousLedger::new(World::new(0, 1).ledger.genesis().clone(), 9)
}

/// Whether a block with these transactions carries the vote.
fn block(ledger: &mut PreviousLedger, transactions: &[Bytes]) -> bool {
    let check = |all: Vec<Precheck>| all.iter().flat_map(Precheck::run).collect();
    let height = ledger.height() + 1;
    ledger.apply((height, proof::Seed::of(&height.to_le_bytes()).0), transactions, false, check)
}

fn votes<const N: usize>(ledger: &PreviousLedger, seats: [u32; N]) -> [Bytes; N] {
    seats.map(|seat| ledger.vote(&key("verifier", seat)))
}

#[test]
fn the_third_vote_of_four_carries_once_and_votes_change_no_state() {
    let (mut ledger, mut unaware) = (previous(), previous());
    for (seat, carries) in [(0, false), (0, false), (2, false), (3, true), (1, false)] {
        let vote = votes(&ledger, [seat]);
        assert_eq!(block(&mut ledger, &vote), carries);
        block(&mut unaware, &[]);
        assert_eq!(ledger.digest(), unaware.digest());
    }
    let migrated = ledger.migrate();
    assert_eq!((migrated.height(), migrated.rules_version()), (5, RULES_VERSION));
    migrated.assert_invariants();
}

#[test]
fn a_forged_vote_a_strangers_and_one_for_other_rules_do_not_count() {
    let mut ledger = previous();
    let network = World::new(0, 1).ledger.genesis().key;
    let mut forged = Signed::new(ledger.ready(), &network, &payer());
    forged.author = key("verifier", 2).public();
    let later = Ready { rules: RULES_VERSION + 1, ..ledger.ready() };
    let later = Signed::new(later, &network, &key("verifier", 3));
    let mut transactions = votes(&ledger, [0, 1]).to_vec();
    transactions.extend([forged, later].map(|vote| codec::encode(&vote).into()));
    transactions.push(ledger.vote(&payer()));
    assert!(!block(&mut ledger, &transactions));
}

#[test]
fn no_vote_counts_across_a_height_at_which_the_previous_release_checkpoints() {
    let mut ledger = previous();
    while ledger.height() < 255 {
        block(&mut ledger, &[]);
    }
    let early = votes(&ledger, [0, 1, 2]);
    assert!(!block(&mut ledger, &early[..2]));
    let third = votes(&ledger, [2]);
    assert!(!block(&mut ledger, &third));
    assert!(!block(&mut ledger, &early));
    let again = votes(&ledger, [0, 1]);
    assert!(block(&mut ledger, &again));
}

/// A world whose blocks are recorded from the first.
fn logged_world(profile: Profile, nodes: u32) -> World {
    let mut world = World::on(profile, 0, nodes);
    (world.ledger, world.log) = (Ledger::new(world.ledger.genesis().clone()), Some(Vec::new()));
    world.must(&treasury(), Action::Issue { to: payer().public(), amount: FUNDS });
    (0..nodes).for_each(|node| world.add_node(node, node));
    world
}

fn recode<T: serde::de::DeserializeOwned>(value: &impl serde::Serialize) -> T {
    codec::decode(&codec::encode(value)).unwrap()
}

/// Runs those blocks under the previous rules, and goes on from the migration of the result.
fn replay_and_migrate(world: &mut World) {
    let mut previous = PreviousLedger::new(world.ledger.genesis().clone(), 9);
    // The previous rules also inspected each batch, and so numbered later inspections otherwise.
    // This twin shows which votes they lack.
    let mut twin = rules_9::Ledger::new(recode(world.ledger.genesis()));
    for mut transactions in world.log.take().unwrap() {
        for (_, asked) in twin.tables.inspections.iter() {
            let (scope, replica, serial) = recode(&(asked.scope, asked.replica, asked.serial));
            let vote =
                Action::Vote(Vote::Inspected { scope, replica, serial, finding: Finding::Sound });
            for voter in (0..2)
                .filter(|_| matches!(scope, Scope::Retired | Scope::Seal | Scope::Pad))
                .map(|it| key("verifier", it))
            {
                let mut transaction = world.sign(&voter, vote.clone()).statement;
                transaction.expires = Tick(twin.head.tick.0).after(1);
                let signed = Signed::new(transaction, &world.ledger.genesis().key, &voter);
                transactions.insert(0, codec::encode(&signed).into());
            }
        }
        block(&mut previous, &transactions);
        let height = previous.height();
        let digest = proof::Seed::of(&height.to_le_bytes()).0;
        twin.apply_prechecked(height, digest, &transactions, <_>::default());
    }
    world.ledger = previous.migrate();
    world.ledger.assert_invariants();
}

/// The previous release let one of these nodes delete its copy, and made the other keep its own.
#[test]
fn what_failed_repairs_left_under_the_previous_release_is_kept_and_listed_after_the_upgrade() {
    let mut world = logged_world(profile(), 9);
    let sector = world.save(SECTOR_SEGMENTS);
    world.windows(1);
    let [dead, also_dead, source] = world.holders(sector);
    world.conduct[dead as usize] = Conduct::Dead;
    world.conduct[also_dead as usize] = Conduct::Dead;
    let segments = SegmentSet::only(2);
    let damage = Action::ReportDamage { replica: ReplicaId { sector, number: 2 }, segments };
    world.windows(profile().repair_after);
    world.must(&key("node", source), damage);
    let dealt = |node| Some((node, world.repairs_for(node).first()?.replica));
    let repairs = Vec::from_iter((0..9).filter_map(dealt));
    let held = [SegmentSet::only(0), SegmentSet::only(2)];
    for (&(node, replica), held) in repairs.iter().zip(held) {
        world.must(&key("node", node), Action::AbandonRepair { replica, held });
    }

    replay_and_migrate(&mut world);
    let info = world.sector(sector);
    assert_eq!(info.seats[2].unreadable, segments);
    for (&(_, replica), held) in repairs.iter().zip(held) {
        let copy = info.retired.iter().find(|it| it.replica == replica).unwrap();
        assert_eq!(SegmentSet::first(SECTOR_SEGMENTS) - copy.placeholders, held);
        assert_eq!(world.ask(FateOf(vec![replica])), [Fate::Keep]);
    }
    assert_eq!(info.retired.len(), 2);
}

/// The blocks are made with today's rules, which order an append as the previous ones did.
#[test]
fn the_migration_refuses_an_append_in_flight_at_no_cost_and_the_saved_batch_is_sealed() {
    let mut world = logged_world(tail_world::profile(), 3);
    (0..3).for_each(|node| world.add_pads(node, 0..PADS));
    let (sector, saved) = world.save_tail();
    let money = |world: &World| {
        (world.balance(&payer()), world.balance(&treasury()), world.status().escrow)
    };
    let (before, certificate) = (money(&world), world.batch_outcome(sector, saved));
    let in_flight = world.begin_segment(sector);
    assert_ne!(money(&world), before);

    replay_and_migrate(&mut world);
    assert_eq!(money(&world), before);
    assert_eq!(world.batch_outcome(sector, in_flight), Some(Err(Uncertified::Refused)));
    assert_eq!(world.batch_outcome(sector, saved), certificate);
    world.slots_sealing(2 * tail_world::WINDOW_SLOTS, &[]);
    assert_eq!(world.status().masked_bytes, 0);
    world.assert_no_faults_but(&[]);
}

#[test]
fn a_node_on_an_earlier_release_is_paid_but_gets_no_sector_or_repair_until_it_upgrades() {
    let mut world = World::new(4, 4);
    let sector = world.save(1);
    let holders = world.holders(sector);
    let spare = (0..4).find(|node| !holders.contains(node)).unwrap();
    for node in [holders[0], spare] {
        world.must(&key("node", node), Action::AnnounceRelease(Release::previous()));
    }
    world.rejects(&payer(), Action::OpenSector { term_windows: 1 }, Rejection::TooFewNodes);
    world.conduct[holders[1] as usize] = Conduct::Dead;
    world.windows(5);
    assert!(world.node(holders[0]).balance.0 > 0);
    assert_eq!(world.status().repairs.without_a_place, 1);

    world.must(&key("node", spare), Action::AnnounceRelease(Release::current()));
    assert_eq!(world.ask(ReleaseOf(key("node", spare).public())), Some(Release::current()));
    world.windows_with_repair(2);
    assert!(world.holders(sector).contains(&spare));
}

#[test]
fn only_batches_from_before_the_upgrade_may_be_opened_untied_whatever_release_a_node_names() {
    let mut world = logged_world(tail_world::profile(), 3);
    (0..3).for_each(|node| world.add_pads(node, 0..PADS));
    let (old, _) = world.save_tail();
    replay_and_migrate(&mut world);
    let announce = |world: &mut World, release: Release| {
        for node in 0..3 {
            world.must(&key("node", node), Action::AnnounceRelease(release.clone()));
        }
    };
    announce(&mut world, Release::current());
    let (new, _) = world.save_tail();
    announce(&mut world, Release::previous());
    world.slots(world.ledger.rounds().count() as u32);

    let mut is_tied = std::collections::BTreeSet::new();
    let slot = world.ledger.round(world.next_slot()).unwrap();
    for seed in 0..100 {
        for summons in world.ledger.summonses(slot, &proof::Seed([seed; 32])) {
            for (place, target) in summons.challenge.targets.iter().enumerate() {
                is_tied.insert((target.replica.sector, summons.ties.contains_key(&place)));
            }
        }
    }
    assert_eq!(Vec::from_iter(is_tied), [(old, false), (new, true)]);
}
