//! What callers may rely on: typed errors, stopping early, and seals that share nothing.

use proptest::prelude::*;
use seal::{Binding, Error, Graph, Job, Kernel, Key, LABEL_BYTES, Label, PARENTS, Params};

const BINDING: Binding =
    Binding { node: [1; 32], sector: 2, replica: 3, segment: 4, data_root: [5; 32] };

fn small() -> (Params, Key) {
    let params = Params::new(16 << 10, 4).unwrap();
    (params, Key::derive(&params, &BINDING))
}

fn sealed_zeros(params: &Params, key: &Key) -> Vec<u8> {
    let mut segment = vec![0; params.segment_bytes()];
    seal::seal(params, key, &mut segment).unwrap();
    segment
}

fn labels_in_common(a: &[u8], b: &[u8]) -> usize {
    a.chunks(LABEL_BYTES).zip(b.chunks(LABEL_BYTES)).filter(|(a, b)| a == b).count()
}

#[test]
fn every_part_of_the_binding_changes_every_label() {
    let (params, key) = small();
    let original = sealed_zeros(&params, &key);
    for binding in [
        Binding { node: [9; 32], ..BINDING },
        Binding { sector: 9, ..BINDING },
        Binding { replica: 9, ..BINDING },
        Binding { segment: 9, ..BINDING },
        Binding { data_root: [9; 32], ..BINDING },
        Binding { replica: BINDING.segment, segment: BINDING.replica, ..BINDING },
    ] {
        let other = sealed_zeros(&params, &Key::derive(&params, &binding));
        assert_eq!(labels_in_common(&original, &other), 0, "{binding:?}");
    }
}

#[test]
fn the_parameters_change_the_key() {
    for other in [Params::new(32 << 10, 4), Params::new(16 << 10, 5)] {
        assert_ne!(Key::derive(&other.unwrap(), &BINDING), small().1);
    }
}

#[test]
fn every_bit_of_every_parent_reaches_the_whole_mask() {
    let mask = |parents: &[Label; PARENTS]| Kernel::fastest().mix(&small().1, 0, parents);
    let original = mask(&Default::default());
    for bit in 0..PARENTS * LABEL_BYTES * 8 {
        let mut parents = <[Label; PARENTS]>::default();
        parents.as_flattened_mut()[bit / 8] ^= 1 << (bit % 8);
        let flipped: u32 =
            mask(&parents).iter().zip(original).map(|(a, b)| (a ^ b).count_ones()).sum();
        assert!((80..=176).contains(&flipped), "bit {bit} flips {flipped}");
    }
}

#[test]
fn a_seal_goes_no_further_than_it_is_taken() {
    let (params, key) = (Params::RIG, small().1);
    for kernel in Kernel::available() {
        let mut segment = vec![0; params.segment_bytes()];
        let jobs = &mut [Job { key, segment: &mut segment }];
        let mut sealing = kernel.begin(&params, jobs).unwrap();
        sealing.stride();
        assert!(!sealing.is_done());
        assert!(!segment.starts_with(&[0; LABEL_BYTES]));
        assert!(segment.ends_with(&[0; LABEL_BYTES]));
    }
}

#[test]
fn no_step_reads_its_own_label_or_that_of_the_next_63() {
    for segment_bytes in (12..=30).map(|bits| 1 << bits) {
        let params = Params::new(segment_bytes, 1).unwrap();
        let (graph, allowed) = (Graph::of(&params), 1..=params.labels() as u32 - 64);
        assert!(
            (0..4096).flat_map(|step| graph.distances(step)).all(|back| allowed.contains(back))
        );
    }
}

#[test]
fn a_batch_takes_longer_than_one_seal_but_no_longer_than_one_by_one() {
    for kernel in Kernel::available() {
        let waits: Vec<_> = (0..50).map(|segments| kernel.wait_in_seals(segments)).collect();
        assert!(waits.starts_with(&[0.0, 1.0]) && waits.is_sorted(), "{kernel:?}");
        assert!(waits.iter().zip(0..).all(|(&wait, segments)| wait <= f64::from(segments)));
    }
}

#[test]
fn impossible_parameters_are_refused_however_they_arrive() {
    let parse = |version: u16, segment_bytes: u32, rounds: u32| {
        let json = serde_json::json!({"version": version, "segment_bytes": segment_bytes, "rounds": rounds});
        serde_json::from_value::<Params>(json).map_err(|error| error.to_string())
    };
    assert_eq!(parse(1, 16 << 10, 4), Ok(small().0));
    assert_eq!(parse(2, 16 << 10, 4), Err(Error::UnknownVersion(2).to_string()));
    for bytes in [0, 2 << 10, 12 << 10, 2 << 30] {
        assert_eq!(parse(1, bytes, 4), Err(Error::SegmentSize(bytes as usize).to_string()));
    }
    for rounds in [0, 1025] {
        assert_eq!(parse(1, 16 << 10, rounds), Err(Error::Rounds(rounds).to_string()));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_wrong_length_is_an_error_and_changes_nothing(
        actual in prop_oneof![Just(0), 1..16usize << 10, (16usize << 10) + 1..=32 << 10],
    ) {
        let (params, key) = small();
        let error = Err(Error::Length { expected: params.segment_bytes(), actual });
        let (mut right, mut wrong) = (vec![0; params.segment_bytes()], vec![0; actual]);
        prop_assert_eq!(&seal::unseal(&params, &key, &mut wrong), &error);
        let jobs = &mut [Job { key, segment: &mut right }, Job { key, segment: &mut wrong }];
        prop_assert_eq!(&seal::seal_many(&params, jobs), &error);
        prop_assert!(right.iter().chain(&wrong).all(|&byte| byte == 0));
    }

    #[test]
    fn one_flipped_bit_spoils_the_whole_segment(bit in 0..8usize << 14) {
        let (params, key) = small();
        let mut segment = sealed_zeros(&params, &key);
        segment[bit / 8] ^= 1 << (bit % 8);
        seal::unseal(&params, &key, &mut segment).unwrap();
        prop_assert_eq!(labels_in_common(&segment, &vec![0; segment.len()]), 0);
    }
}
