//! The way from release 0.2's rules to today's.

use std::collections::BTreeMap;

use bytes::Bytes;
use ledger::Ledger;
use protocol::*;

use crate::world::*;

fn founded() -> Ledger {
    World::starting(Ledger::founding, profile(), 3, 3).ledger
}

fn apply(ledger: &mut Ledger, transactions: &[Bytes]) {
    let before = ledger.clone();
    ledger.apply(ledger.height() + 1, [1; 32], transactions);
    ledger.update_digest(&before);
}

pub(crate) fn vote(ledger: &mut Ledger, seats: &[u32]) {
    let (ready, network) = (ledger.ready().unwrap(), ledger.genesis().key);
    let votes = seats.iter().map(|&seat| ready.signed(&network, &key("verifier", seat)));
    apply(ledger, &Vec::from_iter(votes));
}

#[test]
pub(crate) fn votes_change_no_state_until_the_third_of_four_changes_the_rules() {
    let (mut ledger, mut unaware) = (founded(), founded());
    for seat in [0, 0, 2, 7] {
        vote(&mut ledger, &[seat]);
        apply(&mut unaware, &[]);
        assert_eq!((ledger.rules_version(), ledger.digest()), (FOUNDING_RULES, unaware.digest()));
    }
    vote(&mut ledger, &[3]);
    apply(&mut unaware, &[]);
    assert_eq!(ledger.rules_version(), 11);
    assert_eq!(ledger.ready().is_none(), RULES_VERSION == 11);
    assert_ne!(ledger.digest(), unaware.digest());
}

#[test]
fn a_verifier_that_resumes_from_a_checkpoint_changes_the_rules_at_the_same_block() {
    let mut ledger = founded();
    while ledger.height() < 255 {
        apply(&mut ledger, &[]);
    }
    vote(&mut ledger, &[0, 1]);
    let (checkpoint, mut pages) = (ledger.clone(), BTreeMap::from_iter(ledger.changed_pages(None)));
    let stored = pages.iter().map(|(id, page)| (*id, page.clone().unwrap()));
    let mut resumed = Ledger::restore(ledger.genesis().clone(), stored).unwrap();
    for (seat, rules) in [(2, FOUNDING_RULES), (0, FOUNDING_RULES), (1, 11)] {
        vote(&mut ledger, &[seat]);
        vote(&mut resumed, &[seat]);
        assert_eq!((ledger.rules_version(), ledger.digest()), (rules, resumed.digest()));
    }

    // The next checkpoint no longer has the head that release 0.2 would read.
    pages.extend(ledger.changed_pages(Some(&checkpoint)));
    pages.retain(|_, page| page.is_some());
    assert_eq!(pages, BTreeMap::from_iter(ledger.changed_pages(None)));
    assert!(!pages.contains_key(&ledger::PageId { table: 0, number: FOUNDING_RULES.into() }));
}

/// As a verifier of release 0.2.1 would, `unaware` never sees the votes for rules 12.
#[test]
fn rules_12_take_a_vote_of_their_own_after_rules_11() {
    let mut ledger = founded();
    let network = ledger.genesis().key;
    let early = ledger::upgrade::Ready { rules: 12, ..ledger.ready().unwrap() };
    let early = [0, 1, 2].map(|seat| early.signed(&network, &key("verifier", seat)));
    apply(&mut ledger, &early);
    assert_eq!(ledger.rules_version(), FOUNDING_RULES);
    vote(&mut ledger, &[0, 1, 2]);

    let mut unaware = ledger.clone();
    for seat in [0, 0, 2, 7] {
        vote(&mut ledger, &[seat]);
        apply(&mut unaware, &[]);
        assert_eq!((ledger.rules_version(), ledger.digest()), (11, unaware.digest()));
    }
    vote(&mut ledger, &[3]);
    assert_eq!((ledger.rules_version(), ledger.ready()), (12, None));
}

#[test]
fn a_verifier_that_resumes_under_rules_11_changes_to_rules_12_at_the_same_block() {
    let mut ledger = founded();
    vote(&mut ledger, &[0, 1, 2]);
    while ledger.height() < 255 {
        apply(&mut ledger, &[]);
    }
    vote(&mut ledger, &[0, 1]);
    let stored = ledger.changed_pages(None).map(|(id, page)| (id, page.unwrap()));
    let mut resumed = Ledger::restore(ledger.genesis().clone(), stored).unwrap();
    for (seat, rules) in [(2, 11), (0, 11), (1, 12)] {
        vote(&mut ledger, &[seat]);
        vote(&mut resumed, &[seat]);
        assert_eq!((ledger.rules_version(), ledger.digest()), (rules, resumed.digest()));
    }
}
