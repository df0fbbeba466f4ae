//! Remembering signatures, and checking them in groups, lets no forgery through.

use ledger::Certificate;
use protocol::*;

use crate::world::*;

fn committee(epoch: u32) -> Committee {
    Committee { epoch, verifiers: Vec::new() }
}

#[test]
fn a_group_is_told_apart_and_only_its_genuine_certificates_are_remembered() {
    let world = World::new(3, 3);
    let (ledger, network) = (&world.ledger, &world.ledger.genesis().key);
    let certificate = |(said, signed)| {
        Certificate::new(network, &committee(said), world.network_signature(&committee(signed)))
    };
    // The signatures that are swapped have the right sum.
    let group = [(1, 1), (2, 3), (3, 2), (1, 1), (2, 3), (4, 4)].map(certificate);
    let expected = [true, false, false, true, false, true];
    assert_eq!(ledger.are_certified(&group), expected);
    assert_eq!(group.each_ref().map(|it| ledger.clone().remembers(it)), expected);
    assert_eq!(ledger.are_certified(&group), expected);
    assert_eq!(
        ledger.are_certified(&[(5, 5), (6, 6), (1, 4)].map(certificate)),
        [true, true, false]
    );
    assert_eq!(ledger.are_certified(&[(7, 7), (8, 8)].map(certificate)), [true, true]);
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
