//! Every kernel that this processor has gives the bytes of the plain one, and those are pinned.

use proptest::prelude::*;
use seal::{Binding, Job, Kernel, Key, LABEL_BYTES, Label, Params};

mod common;
use common::{edge_labels, label};

fn key(params: &Params, segment: u32) -> Key {
    Key::derive(
        params,
        &Binding { node: [1; 32], sector: 2, replica: 3, segment, data_root: [4; 32] },
    )
}

fn counting(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|index| (index % 251) as u8).collect()
}

/// Seals consecutive segments, numbered from 0, in one call.
fn sealed(kernel: Kernel, params: &Params, plaintext: &[u8]) -> Vec<u8> {
    let mut bytes = plaintext.to_vec();
    let segments = bytes.chunks_mut(params.segment_bytes()).zip(0..);
    let mut jobs: Vec<_> =
        segments.map(|(segment, index)| Job { key: key(params, index), segment }).collect();
    kernel.begin(params, &mut jobs).unwrap().finish();
    bytes
}

fn unsealed(kernel: Kernel, params: &Params, sealed: &[u8]) -> Vec<u8> {
    let mut bytes = sealed.to_vec();
    for (segment, index) in bytes.chunks_mut(params.segment_bytes()).zip(0..) {
        kernel.unseal(params, &key(params, index), segment).unwrap();
    }
    bytes
}

fn smallest() -> Params {
    Params::new(4 << 10, 1).unwrap()
}

#[test]
fn sealed_bytes_are_pinned() {
    for (segment_bytes, rounds, pinned) in [
        (4 << 10, 3, "46e669bfae857650f572ee351b2de503ac61d916b811febf6fb6463074bab5e0"),
        (1 << 20, 2, "15667a5404eb8cea4f250ceffe80a8b83a3e8233a5cc67c9ca348fc0f870f9eb"),
    ] {
        let params = Params::new(segment_bytes, rounds).unwrap();
        let plaintext = counting(segment_bytes);
        for &kernel in Kernel::available() {
            let sealed = sealed(kernel, &params, &plaintext);
            assert_eq!(blake3::hash(&sealed).to_string(), pinned, "{kernel:?}");
            assert!(unsealed(kernel, &params, &sealed) == plaintext, "{kernel:?}");
        }
    }
}

/// Sealing is a permutation, so this pins it too, in a fraction of the time.
#[test]
fn unsealing_is_pinned_at_the_sizes_of_production() {
    for (mib, rounds, pinned) in [
        (8, 2, "9b355b4c792ce40aae4cdc3d44ad63047554519bee314adf4a14996732cc545c"),
        (16, 1, "9f65a3a408cc02bbb642841dd98268095447ba534ac9795e25963d4243b0ea91"),
        (32, 1, "de8d49a95f9ed6e2566924d77c087e62481ed9e5e4882500de13b266af745c02"),
    ] {
        let params = Params::new(mib << 20, rounds).unwrap();
        for &kernel in Kernel::available() {
            let bytes = unsealed(kernel, &params, &counting(params.segment_bytes()));
            assert_eq!(blake3::hash(&bytes).to_string(), pinned, "{kernel:?}");
        }
    }
}

#[test]
fn a_batch_of_any_size_seals_as_its_segments_would_alone() {
    let params = Params::new(4 << 10, 2).unwrap();
    let plaintext = counting((2 * seal::lanes() + 1) * params.segment_bytes());
    let expected = sealed(Kernel::PLAIN, &params, &plaintext);
    for &kernel in Kernel::available() {
        for segments in 0..=2 * kernel.lanes() + 1 {
            let bytes = segments * params.segment_bytes();
            assert!(
                sealed(kernel, &params, &plaintext[..bytes]) == expected[..bytes],
                "{kernel:?}, {segments}"
            );
        }
    }
}

/// The four inputs to a step's slow half that put `edge` before or after either of its roots.
fn inputs_that_meet(edge: Label) -> [Label; 4] {
    let (plain, no_mask) = (Kernel::PLAIN, Label::default());
    let before = |output| plain.backward(output, no_mask);
    [edge, plain.inverse(edge), before(plain.root(edge)), before(edge)]
}

/// Plaintext whose steps in the first segment have these inputs. They are spread out, lest one's
/// escape to scalar code hide a fault with another.
fn steered(params: &Params, inputs: &[Label]) -> Vec<u8> {
    let mut sealed = counting(params.segment_bytes());
    let places = sealed.as_chunks_mut::<LABEL_BYTES>().0.iter_mut().step_by(33);
    assert!(places.len() >= inputs.len(), "the segment is too short");
    // A sealed label fixes its step's input, whatever the mask turns out to be.
    for (label, &input) in places.zip(inputs) {
        *label = Kernel::PLAIN.forward(input, Label::default());
    }
    unsealed(Kernel::PLAIN, params, &sealed)
}

fn check_steered(params: &Params, inputs: &[Label]) {
    let steered = steered(params, inputs);
    let expected = sealed(Kernel::PLAIN, params, &steered);
    for &kernel in &Kernel::available()[1..] {
        for segments in (0..=kernel.lanes().ilog2()).map(|bits| 1 << bits) {
            let sealed = sealed(kernel, params, &steered.repeat(segments));
            assert!(sealed.starts_with(&expected), "{kernel:?}, {segments}");
        }
        assert!(unsealed(kernel, params, &expected) == steered, "{kernel:?}");
    }
}

#[test]
fn edges_of_the_field_seal_and_unseal_alike_in_every_kernel() {
    let inputs: Vec<_> = edge_labels().into_iter().flat_map(inputs_that_meet).collect();
    check_steered(&Params::new(4 << 20, 1).unwrap(), &inputs);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn awkward_numbers_seal_and_unseal_alike_in_every_kernel(edge in label()) {
        check_steered(&Params::new(16 << 10, 1).unwrap(), &inputs_that_meet(edge));
    }

    #[test]
    fn any_bytes_are_the_seal_of_something(labels in prop::collection::vec(label(), smallest().labels())) {
        let (params, bytes) = (smallest(), labels.as_flattened());
        for &kernel in Kernel::available() {
            prop_assert_eq!(sealed(Kernel::PLAIN, &params, &unsealed(kernel, &params, bytes)), bytes);
        }
    }

    #[test]
    fn every_kernel_mixes_alike(step: u64, parents in prop::array::uniform12(label())) {
        let key = key(&smallest(), 0);
        for kernel in Kernel::available() {
            prop_assert_eq!(kernel.mix(&key, step, &parents), Kernel::PLAIN.mix(&key, step, &parents));
        }
    }
}
