//! A lying leader's own blocks may hold anything, and must still be quick to apply.

use bytes::Bytes;
use ledger::{Applied, Ledger};
use protocol::*;

use crate::world::*;

/// Applies 2,000 pieces of junk and then a transfer. Returns how many transactions had their
/// signatures checked ahead, and whether the transfer was made.
fn apply(junk: impl Fn(&mut World, u64) -> Signed<Transaction>) -> (usize, Applied, bool) {
    let mut world = World::new(3, 3);
    let mut block: Vec<_> = (0..2000).map(|count| junk(&mut world, count)).collect();
    let transfer = Action::Transfer { to: treasury().public(), amount: Credits(5) };
    block.push(world.sign(&payer(), transfer));
    let block: Vec<Bytes> = block.iter().map(|it| codec::encode(it).into()).collect();

    let (height, mut plain, mut checks) = (world.ledger.height() + 1, unshared(&world.ledger), 0);
    let applied = world.ledger.apply_prechecked(height, [0; 32], &block, |ledger, all| {
        checks += all.len();
        ledger.precheck(all);
    });
    assert_eq!(plain.apply(height, [0; 32], &block), applied);
    assert!(plain.changed_pages(None).eq(world.ledger.changed_pages(None)));
    (checks, applied, world.balance(&payer()) < FUNDS)
}

/// A clone would remember the signatures that the original finds genuine.
fn unshared(ledger: &Ledger) -> Ledger {
    let pages = ledger.changed_pages(None).filter_map(|(id, page)| Some((id, page?)));
    Ledger::restore(ledger.genesis().clone(), pages).unwrap()
}

#[test]
fn a_block_of_forgeries_is_cut_short() {
    let forged = |world: &mut World, run| Signed {
        author: key("verifier", 1).public(),
        ..world.sign(&key("verifier", 0), Action::Vote(Vote::Started(run)))
    };
    assert_eq!(apply(forged), (256, Applied::CutShort, false));
}

#[test]
fn a_verifiers_useless_votes_are_soon_passed_over_and_harm_nobody_else() {
    let useless =
        |world: &mut World, run| world.sign(&key("verifier", 0), Action::Vote(Vote::Started(run)));
    assert_eq!(apply(useless), (257, Applied::Whole, true));
}
