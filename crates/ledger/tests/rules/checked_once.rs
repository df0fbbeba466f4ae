//! Remembering signatures, and checking them in groups, lets no forgery through.

use ledger::Certificate;
use protocol::*;

use crate::world::*;

fn committee(epoch: u32) -> Committee {
    Committee { epoch, verifiers: Vec::new() }
}

#[test]
fn a_group_passes_and_is_remembered_only_if_all_of_it_is_genuine() {
    let world = World::new(3, 3);
    let (ledger, network) = (&world.ledger, &world.ledger.genesis().key);
    let certificate = |(said, signed)| {
        Certificate::new(network, &committee(said), world.network_signature(&committee(signed)))
    };
    let check = |group: &[(u32, u32)]| {
        let group = Vec::from_iter(group.iter().copied().map(certificate));
        let are_certified = ledger.are_all_certified(&group);
        (are_certified, group.iter().filter(|it| ledger.clone().remembers(it)).count())
    };
    // The signatures that are swapped have the right sum.
    assert_eq!(check(&[(1, 1), (2, 3), (3, 2)]), (false, 0));
    assert_eq!(check(&[(1, 1), (2, 2), (1, 1)]), (true, 3));
    assert_eq!(check(&[(1, 1), (1, 2)]), (false, 1));
    assert_eq!(check(&[(2, 2), (3, 3), (4, 2)]), (false, 1));
}

#[test]
fn a_remembered_signature_passes_for_no_other_statement_or_author() {
    let mut world = World::new(3, 3);
    let transfer = |amount| Action::Transfer { to: treasury().public(), amount: Credits(amount) };
    let genuine = world.sign(&payer(), transfer(1));
    assert_eq!(world.ledger.screen(&genuine), Ok(()));
    let statement = Transaction { action: transfer(2), ..genuine.statement.clone() };
    let other_signature = world.sign(&payer(), transfer(3)).signature;
    for forged in [
        Signed { statement, ..genuine.clone() },
        Signed { author: treasury().public(), ..genuine.clone() },
        Signed { signature: other_signature, ..genuine },
    ] {
        for _twice in 0..2 {
            assert_eq!(world.ledger.screen(&forged), Err(Rejection::Forged));
        }
    }
}
