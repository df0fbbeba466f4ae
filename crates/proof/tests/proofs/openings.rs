use std::sync::LazyLock;

use proof::{Claim, Error, LEAF_BYTES, Layout, Opening, SealedRoot};
use proptest::prelude::*;

use crate::*;

static REPLICA: LazyLock<Replica> = LazyLock::new(|| Replica::new(layout(), 128));

/// A number of segments, and a leaf within them.
fn place() -> impl Strategy<Value = (u32, u64)> {
    (1..=128u32).prop_flat_map(|segments| (Just(segments), 0..layout().leaves(segments)))
}

/// Checks an opening both ways, which must agree.
fn verify(opening: &Opening, segments: u32, leaf: u64) -> Result<(), Error> {
    let commitment = &REPLICA.commitment(segments);
    let singly = opening.verify(commitment, &layout(), segments, leaf);
    let claim = Claim { opening, commitment, segments, leaf };
    assert_eq!(Opening::verify_all(&layout(), &[claim]), [singly]);
    singly
}

proptest! {
    #[test]
    fn an_opening_shows_the_sealed_bytes_under_any_earlier_commitment((segments, leaf) in place()) {
        let opening = REPLICA.open(segments, leaf);
        assert_eq!(verify(&opening, segments, leaf), Ok(()));
        let (bytes, offset) = (recode::<Vec<u8>>(&opening), leaf as usize * LEAF_BYTES);
        let sealed = noise((offset / SEGMENT_BYTES) as u32, SEGMENT_BYTES);
        assert_eq!(bytes[..LEAF_BYTES], sealed[offset % SEGMENT_BYTES..][..LEAF_BYTES]);
        assert_eq!(bytes.len(), Opening::size_bytes(&layout(), segments));
    }

    #[test]
    fn an_opening_serves_for_no_other_leaf((segments, leaf) in place()) {
        let opening = REPLICA.open(segments, leaf);
        for other in (0..64).map(|bit| leaf ^ (1 << bit)) {
            let exists = other < layout().leaves(segments);
            let error = if exists { Error::Mismatch } else { Error::OutOfRange };
            assert_eq!(verify(&opening, segments, other), Err(error));
        }
    }

    #[test]
    fn a_commitment_serves_for_no_other_count((segments, leaf) in place(), wild: u32) {
        let (opening, commitment) = (REPLICA.open(segments, leaf), REPLICA.commitment(segments));
        for count in [0, segments - 1, segments + 1, wild, u32::MAX] {
            assert_eq!(opening.verify(&commitment, &layout(), count, leaf).is_ok(), count == segments);
        }
    }

    #[test]
    fn a_truncated_or_oversized_opening_is_refused((segments, leaf) in place(), actual_bytes in 0..2000usize) {
        let mut bytes: Vec<u8> = recode(&REPLICA.open(segments, leaf));
        let expected_bytes = bytes.len();
        prop_assume!(actual_bytes != expected_bytes);
        bytes.resize(actual_bytes, 0);
        assert_eq!(verify(&recode(&bytes), segments, leaf), Err(Error::Length { expected_bytes, actual_bytes }));
    }

    #[test]
    fn a_parent_cannot_pass_for_a_leaf((segments, leaf) in place()) {
        // Two leaves' hashes side by side are as long as a leaf, and hash to their parent.
        let [left, right]: [Vec<u8>; 2] = [leaf & !1, leaf | 1].map(|leaf| recode(&REPLICA.open(segments, leaf)));
        let forged = recode(&[&right[64..96], &left[64..]].concat());
        assert!(verify(&forged, segments, leaf / 2).is_err());
        // Even to a verifier whose segments are half as long, so that the path's length is right.
        let half = Layout::new(SEGMENT_BYTES / 2).unwrap();
        assert_eq!(forged.verify(&REPLICA.commitment(segments), &half, segments, leaf / 2), Err(Error::Mismatch));
    }

    #[test]
    fn a_batch_blames_exactly_the_bad_openings(cases in prop::collection::vec((place(), 0..4), 0..150)) {
        let made: Vec<_> = cases.iter().map(|&((segments, leaf), fault)| {
            let mut bytes: Vec<u8> = recode(&REPLICA.open(segments, leaf));
            match fault {
                0 => bytes[0] ^= 1,
                1 => bytes.truncate(70),
                _ => {}
            }
            (recode(&bytes), REPLICA.commitment(segments))
        }).collect();
        let claims: Vec<_> = made.iter().zip(&cases)
            .map(|((opening, commitment), &((segments, leaf), _))| Claim { opening, commitment, segments, leaf })
            .collect();
        let passed: Vec<_> = Opening::verify_all(&layout(), &claims).iter().map(Result::is_ok).collect();
        assert_eq!(passed, cases.iter().map(|&(_, fault)| fault > 1).collect::<Vec<_>>());
    }

    #[test]
    fn a_node_notices_any_rotten_bit((segments, leaf) in place(), bit: Index) {
        let roots = &REPLICA.roots[..segments as usize];
        assert_eq!(layout().open(leaf, &flipped(REPLICA.read(leaf), bit), roots), Err(Error::Mismatch));
        assert_eq!(layout().check(&flipped(&REPLICA.stored[0], bit), &roots[0]), Err(Error::Mismatch));
    }

    #[test]
    fn bytes_of_the_wrong_length_are_refused(length in 0..80_000usize) {
        let (layout, bytes, root) = (layout(), vec![0; length], REPLICA.roots[0]);
        let wrong = |expected_bytes| (length != expected_bytes).then_some(Error::Length { expected_bytes, actual_bytes: length });
        assert_eq!(layout.store(&bytes).err(), wrong(SEGMENT_BYTES));
        assert_eq!(layout.sealed(&bytes[..]).err(), wrong(layout.stored_bytes()));
        assert_eq!(layout.check(&bytes, &root).err(), wrong(layout.stored_bytes()).or(Some(Error::Mismatch)));
        assert_eq!(layout.open(0, &bytes, &[root]).err(), wrong(layout.locate(0).1.len()).or(Some(Error::Mismatch)));
        assert_eq!(SealedRoot::of(&bytes).err(), Layout::new(length).err());
    }
}

#[test]
fn every_flipped_bit_of_an_opening_or_its_commitment_is_refused() {
    let opening = REPLICA.open(24, 12_345);
    assert!(with_each_bit_flipped(&opening).all(|bad| verify(&bad, 24, 12_345).is_err()));
    for bad in with_each_bit_flipped(&REPLICA.commitment(24)) {
        assert_eq!(opening.verify(&bad, &layout(), 24, 12_345), Err(Error::Mismatch));
    }
}

#[test]
fn a_leaf_past_the_end_cannot_be_opened() {
    for leaf in [layout().leaves(3), layout().leaves_per_segment() << 32, u64::MAX] {
        let opened = layout().open(leaf, REPLICA.read(0), &REPLICA.roots[..3]);
        assert_eq!(opened, Err(Error::OutOfRange));
    }
}

#[test]
fn segments_of_every_size_are_stored_opened_and_given_back() {
    for bytes in (14..=23).map(|bits| 1 << bits) {
        let layout = Layout::new(bytes).unwrap();
        let (replica, sealed, last) =
            (Replica::new(layout, 2), noise(1, bytes), layout.leaves(2) - 1);
        assert_eq!(SealedRoot::of(&sealed), Ok(replica.roots[1]));
        assert!(layout.sealed(&replica.stored[1][..]) == Ok(sealed));
        assert_eq!(layout.check(&replica.stored[1], &replica.roots[1]), Ok(()));
        assert_eq!(layout.check(&replica.stored[1], &replica.roots[0]), Err(Error::Mismatch));
        assert_eq!(replica.open(2, last).verify(&replica.commitment(2), &layout, 2, last), Ok(()));
    }
}

#[test]
fn the_tree_adds_at_most_three_percent_and_large_segments_fill_whole_pages() {
    for bytes in (14..=27).map(|bits| 1 << bits) {
        let stored_bytes = Layout::new(bytes).unwrap().stored_bytes();
        assert!(stored_bytes * 100 <= bytes * 103);
        assert!(bytes < 1 << 20 || stored_bytes.is_multiple_of(4096));
    }
}

#[test]
fn impossible_segment_sizes_are_refused() {
    for bytes in [0, 1, 8 << 10, 48 << 10, 256 << 20, usize::MAX] {
        assert_eq!(Layout::new(bytes), Err(Error::SegmentSize(bytes)));
    }
}
