//! Any parameters that decode, and any bytes offered as a segment.

#![no_main]

use seal::{Binding, Error, Job, Kernel, Key, Params};

/// Larger seals take too long to fuzz, so they are offered only wrong lengths.
const MOST_STEPS: u64 = 512;

libfuzzer_sys::fuzz_target!(|input: (&[u8], Option<u16>, [u8; 3], &[u8])| {
    let (encoded, length, [jobs, sealer, unsealer], pattern) = input;
    let kernel = |choice| Kernel::available()[usize::from(choice) % Kernel::available().len()];
    let kernels = [sealer, unsealer].map(kernel);
    let params = codec::decode(encoded).unwrap_or(Params::new(4 << 10, 2).unwrap());
    let length = length.map_or(4 << 10, usize::from);
    let plain: Vec<u8> = pattern.iter().copied().cycle().take(length).collect();
    if plain.len() != params.segment_bytes() {
        refused(kernels, &params, &plain);
    } else if params.steps() <= MOST_STEPS {
        round_trip(kernels, &params, &plain, 1 + u32::from(jobs) % 18);
    }
});

fn key(params: &Params, segment: u32) -> Key {
    Key::derive(
        params,
        &Binding { node: [1; 32], sector: 2, replica: 0, segment, data_root: [3; 32] },
    )
}

fn seal(kernel: Kernel, params: &Params, segment: &mut [u8]) -> Result<(), Error> {
    kernel.begin(params, &mut [Job { key: key(params, 0), segment }]).map(seal::Sealing::finish)
}

fn refused([sealer, unsealer]: [Kernel; 2], params: &Params, plain: &[u8]) {
    let mut segment = plain.to_vec();
    let error = Err(Error::Length { expected: params.segment_bytes(), actual: plain.len() });
    assert_eq!(seal(sealer, params, &mut segment), error);
    assert_eq!(unsealer.unseal(params, &key(params, 0), &mut segment), error);
    assert!(segment == plain);
}

fn round_trip([sealer, unsealer]: [Kernel; 2], params: &Params, plain: &[u8], count: u32) {
    let mut segments = vec![plain.to_vec(); count as usize];
    let mut jobs: Vec<_> =
        (0..).zip(&mut segments).map(|(i, segment)| Job { key: key(params, i), segment }).collect();
    sealer.begin(params, &mut jobs).unwrap().finish();
    for Job { key, segment } in jobs {
        unsealer.unseal(params, &key, segment).unwrap();
        assert!(segment == plain);
    }

    // In this direction the input chooses the roots themselves, edge values included.
    let mut segment = plain.to_vec();
    unsealer.unseal(params, &key(params, 0), &mut segment).unwrap();
    seal(sealer, params, &mut segment).unwrap();
    assert!(segment == plain);
}
