//! The addresses that certificates and the directory carry.

use std::collections::BTreeSet;

use protocol::calls::directory::{DIRECTORY_PAGE_NODES, DirectoryChanges, DirectoryDigest};
use protocol::calls::verifier::Certify;
use protocol::*;

use crate::world::*;

#[test]
fn a_certificate_has_the_addresses_of_its_holders_and_of_other_nodes() {
    for nodes in [3, 7, 16, 40] {
        let mut world = World::new(nodes, 3);
        let sector = world.save(1);
        let saved = world.ledger.saved(&Certify { sector, segments: 1 }).unwrap().unwrap();
        assert_eq!(saved.contacts[..REPLICAS], world.sector(sector).seats.map(|seat| seat.node));
        let distinct: BTreeSet<_> = saved.contacts.iter().map(|node| node.key).collect();
        assert_eq!([saved.contacts.len(), distinct.len()], [CONTACTS.min(nodes as usize); 2]);
    }
}

#[test]
fn the_directory_sends_only_the_pages_that_have_changed() {
    let nodes = DIRECTORY_PAGE_NODES as u32 + 5;
    let mut world = World::new(nodes, 3);
    let pages = world.ask(DirectoryChanges { known: Vec::new() });
    let members: Vec<_> = pages.iter().flat_map(|page| page.members.clone()).collect();
    assert_eq!(members, world.status().nodes.iter().map(|node| node.peer()).collect::<Vec<_>>());
    let changes = DirectoryChanges { known: pages.iter().map(DirectoryDigest::of).collect() };
    assert_eq!(world.ask(changes.clone()), []);

    let node = key("node", nodes - 1).public();
    world.must(&key("operator", nodes - 1), Action::Leave { node });
    world.windows(2);
    let [page] = world.ask(changes).try_into().unwrap();
    assert_eq!((page.number, page.members.len(), page.departed), (1, 4, vec![node]));
}

#[test]
fn a_directory_that_is_kept_answers_as_a_new_one_whichever_way_the_ledger_moves() {
    let nodes = DIRECTORY_PAGE_NODES as u32;
    let mut world = World::new(nodes, 3);
    let mut ledgers = vec![world.ledger.clone()];
    world.add_node(nodes, 0);
    ledgers.push(world.ledger.clone());
    world.must(&key("operator", 1), Action::Leave { node: key("node", 1).public() });
    world.windows(2);
    ledgers.push(world.ledger.clone());

    let (mut kept, all) = (ledger::Directory::default(), DirectoryChanges { known: Vec::new() });
    let mut sizes = Vec::new();
    for ledger in [0, 1, 1, 2, 0, 2].map(|index| &ledgers[index]) {
        let pages = kept.answer(ledger, &all);
        assert_eq!(pages, ledger::Directory::default().answer(ledger, &all));
        sizes.push(pages.iter().map(|page| page.members.len() as u32).sum::<u32>() - nodes);
    }
    assert_eq!(sizes, [0, 1, 1, 0, 0, 0]);
}
