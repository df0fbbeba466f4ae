//! Signatures by one key and by the network, and the formats that they cover.

use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::{sharing::Mode, variant::MinSig};
use commonware_utils::N3f1;
use itertools::Itertools;
use proof::{Commitment, DataRoot, SectorRoot};
use protocol::threshold::{NetworkSignature, SignatureShare};
use protocol::*;
use rand::{SeedableRng, rngs::StdRng};

const ROUND: RoundOpened = RoundOpened { round: RoundId(7), block: [1; 32] };

fn shares_on(statement: &RoundOpened, verifiers: u32) -> (NetworkKey, Vec<SignatureShare>) {
    let (dealer, verifiers) = (StdRng::seed_from_u64(1), verifiers.try_into().unwrap());
    let (sharing, shares) = deal_anonymous::<MinSig, N3f1>(dealer, Mode::NonZeroCounter, verifiers);
    let key = NetworkKey::from(sharing.public());
    (key, shares.iter().map(|share| SignatureShare::new(statement, &key, share)).collect())
}

#[test]
fn every_quorum_makes_the_same_signature_and_no_fewer_make_any() {
    let (key, shares) = shares_on(&ROUND, 7);
    let by = |count| {
        shares
            .iter()
            .copied()
            .combinations(count)
            .map(move |some| key.combine(&ROUND, &some, count))
    };
    let signature = by(5).all_equal_value().unwrap().unwrap();
    assert!(key.signed(&ROUND, &signature));
    assert!(!key.signed(&RoundOpened { round: RoundId(8), ..ROUND }, &signature));
    assert!((1..5).flat_map(by).all(|signature| signature.is_none()));
}

#[test]
fn a_liars_share_is_passed_over_whatever_it_is() {
    let (key, honest) = shares_on(&ROUND, 4);
    let (_, on_another) = shares_on(&RoundOpened { block: [2; 32], ..ROUND }, 4);
    let not_a_point = SignatureShare { signature: NetworkSignature([0xff; 48]), ..honest[0] };
    let in_anothers_name = SignatureShare { index: 1, ..honest[0] };
    let out_of_range = SignatureShare { index: u32::MAX, ..honest[0] };
    for lie in [on_another[0], not_a_point, in_anothers_name, out_of_range] {
        let shares = [&[lie], &honest[1..]].concat();
        assert!(key.combine(&ROUND, &shares, 3).is_some());
        assert!(key.combine(&ROUND, &shares[..3], 3).is_none());
    }
}

/// That nothing else works either is the unforgeability of threshold BLS, which no test can show.
/// This shows that we have not dealt too low a threshold, or signed the same thing twice.
#[test]
fn no_mix_of_old_shares_with_those_of_f_liars_and_f_others_makes_the_next_beacon() {
    for (verifiers, f) in [(4, 1), (7, 2)] {
        let (key, next) = shares_on(&ROUND, verifiers);
        let earlier =
            [RoundOpened { round: RoundId(6), ..ROUND }, RoundOpened { block: [2; 32], ..ROUND }];
        for (_, old) in earlier.map(|round| shares_on(&round, verifiers)) {
            let (known, quorum) = ([&next[..2 * f], &old[2 * f..]].concat(), 2 * f + 1);
            assert!((1..=known.len()).all(|count| key.combine(&ROUND, &known, count).is_none()));
            assert!(key.combine(&ROUND, &old, quorum).is_none());
            assert!(key.combine(&ROUND, &next[..quorum], quorum).is_some());
        }
    }
}

/// Receipts and ledgers outlive programs, so a change to these bytes needs a new `KIND`.
#[test]
fn what_is_signed_keeps_its_format() {
    let (network, key) = (NetworkKey([9; 96]), PublicKey([2; 32]));
    let saved = Saved {
        contacts: Vec::new(),
        sector: SectorId(300),
        owner: key,
        segment_bytes: 1 << 20,
        contents: Contents::Segments { count: 5, data_root: SectorRoot([3; 32]) },
        replicas: [0, 1, 4].map(|number| SavedReplica {
            node: key,
            number,
            commitment: Commitment([4; 32]),
            form: Form::Sealed,
        }),
        ends: Window(35_040),
    };
    let grant = Grant { batch: DataRoot([5; 32]), chunks: 3..200 };
    let signed = [saved.to_sign(&network), grant.to_sign(&network), ROUND.to_sign(&network)];
    let hashes = signed.map(|bytes| blake3::hash(&bytes).to_hex()[..16].to_owned());
    assert_eq!(hashes, ["9a1f4bbbf07a758c", "46f23086422a0d89", "d48e8c594fea4c85",]);
}
