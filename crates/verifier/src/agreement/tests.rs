use protocol::{Peer, Verifier};

use super::*;

const OURS: u8 = 1;
const OTHER: u8 = 2;

fn key(seat: u8) -> PublicKey {
    PublicKey([seat; 32])
}

fn committee() -> Committee {
    let verifier = |seat| Verifier {
        peer: Peer { key: key(seat), address: String::new() },
        consensus_address: String::new(),
    };
    Committee { epoch: 0, verifiers: (0..4).map(verifier).collect() }
}

fn state(height: u64, history: u8) -> Attestation {
    Attestation { height, rules: 1, digest: [history; 32] }
}

/// The verifier in seat 0, after executing up to `height`.
fn at(height: u64, answered: Option<Attestation>) -> Agreement {
    let mut agreement = Agreement::new(key(0), state(0, OURS), answered).unwrap();
    (1..=height).for_each(|height| agreement.executed(state(height, OURS)).unwrap());
    agreement
}

#[test]
fn one_byzantine_verifier_and_a_stranger_neither_stop_nor_delay_an_honest_one() {
    let mut agreement = at(9, None);
    for height in (0..200).chain([u64::MAX]) {
        agreement.hear(key(1), state(height, OTHER));
        agreement.hear(key(9), state(height, OTHER));
    }
    agreement.hear(key(2), state(9, OURS));
    agreement.hear(key(3), state(8, OURS));
    assert_eq!(agreement.check(&committee()), Ok(()));
    assert_eq!(agreement.confirmed(&committee()), Some(state(8, OURS)));
}

#[test]
fn two_verifiers_that_were_ahead_stop_us_at_the_block_that_they_attested_to() {
    let mut agreement = at(4, None);
    agreement.hear(key(1), state(5, OTHER));
    agreement.hear(key(2), Attestation { rules: 2, ..state(5, OURS) });
    assert_eq!(agreement.check(&committee()), Ok(()));
    agreement.executed(state(5, OURS)).unwrap();
    assert!(agreement.check(&committee()).is_err());
}

#[test]
fn a_verifier_that_agrees_again_no_longer_counts_against_us() {
    let mut agreement = at(9, None);
    agreement.hear(key(1), state(5, OTHER));
    agreement.hear(key(1), state(5, OURS));
    agreement.hear(key(2), state(9, OTHER));
    assert_eq!(agreement.check(&committee()), Ok(()));
}

#[test]
fn a_replay_vouches_for_nothing_until_it_has_reproduced_the_last_answer() {
    for history in [OURS, OTHER] {
        let mut agreement = at(4, Some(state(5, history)));
        for seat in 1..4 {
            agreement.hear(key(seat), state(4, OURS));
        }
        assert_eq!(agreement.executed(state(5, OURS)).is_ok(), history == OURS);
        assert_eq!(agreement.announcement().is_some(), history == OURS);
        assert_eq!(agreement.confirmed(&committee()).is_some(), history == OURS);
    }
}

#[test]
fn a_state_is_confirmed_only_as_far_as_a_quorum_has_attested_to_it() {
    let mut agreement = at(100, None);
    agreement.hear(key(1), state(4, OURS));
    assert_eq!(agreement.confirmed(&committee()), None);
    agreement.hear(key(2), state(100, OURS));
    assert_eq!(agreement.confirmed(&committee()), Some(state(4, OURS)));
    agreement.hear(key(3), state(99, OURS));
    assert_eq!(agreement.confirmed(&committee()), Some(state(99, OURS)));
}
