//! Every way of taking or undoing roots side by side, against the plain one, lane by lane.

use std::arch::x86_64::{__m256i, __m512i};

use super::doubles::Doubles;
use super::mulx::Mulx;
use super::{batch, detect, forward_with_ifma, roots};
use crate::Label;
use crate::field::{FOLD, Words};
use crate::sloth::{self, SEPARATOR};

/// Permutes labels in place, and says whether it did without its scalar fallback.
type Permute = unsafe fn(&mut [Label]) -> bool;

struct Case {
    name: &'static str,
    needs: &'static str,
    lanes: usize,
    permute: Permute,
    plain: fn(Words) -> Words,
}

#[target_feature(enable = "avx512ifma,avx512vbmi2")]
fn backward_with_ifma(labels: &mut [Label]) -> bool {
    roots::backward::<__m512i, 4>(&taken(labels), labels)
}

#[target_feature(enable = "avx2,fma")]
fn backward_with_fma(labels: &mut [Label]) -> bool {
    roots::backward::<__m256i, 1>(&taken(labels), labels)
}

/// Leaves zeros in their place.
fn taken(labels: &mut [Label]) -> Vec<Label> {
    labels.iter_mut().map(std::mem::take).collect()
}

/// Those that this processor can run.
fn cases() -> impl Iterator<Item = Case> {
    let case =
        |plain| move |name, needs, lanes, permute| Case { name, needs, lanes, permute, plain };
    let forward = case(sloth::forward::<Words> as fn(Words) -> Words);
    let backward = case(sloth::backward::<Words>);
    let cases = [
        forward("a scalar pair", "adx", 2, batch::forward::<Mulx, 2> as Permute),
        forward("4 doubles", "adx", 4, batch::forward::<Doubles, 1>),
        forward("8 doubles", "adx", 8, batch::forward::<Doubles, 2>),
        forward("8 with IFMA", "ifma", 8, forward_with_ifma::<1>),
        forward("16 with IFMA", "ifma", 16, forward_with_ifma::<2>),
        backward("undoing with FMA", "adx", 4, backward_with_fma),
        backward("undoing with IFMA", "ifma", 32, backward_with_ifma),
    ];
    cases.into_iter().filter(|case| detect().iter().any(|kernel| kernel.name() == case.needs))
}

fn ordinary(seed: usize) -> Label {
    blake3::hash(&seed.to_le_bytes()).into()
}

/// Numbers whose 52-bit limbs make the greatest and least products, and halves that round either
/// way. Among them are 0, 1, p - 1, p, p + 1 and 2^256 - 1.
fn edges() -> impl Iterator<Item = Words> {
    const FULL: u64 = (1 << 52) - 1;
    let lowest = [0, 1, 1 << 51, FULL - FOLD, FULL - FOLD + 1, FULL - FOLD + 2, FULL];
    let top = [0, 1 << 47, (1 << 48) - 2, (1 << 48) - 1];
    (0..lowest.len() * 64 * top.len()).map(move |n| {
        let middle = |place: usize| [0, 1, 1 << 51, FULL][n >> (2 * place) & 3];
        from_limbs([lowest[n >> 8], middle(0), middle(1), middle(2), top[n >> 6 & 3]])
    })
}

fn from_limbs([l0, l1, l2, l3, l4]: [u64; 5]) -> Words {
    Words([l0 | l1 << 52, l1 >> 12 | l2 << 40, l2 >> 24 | l3 << 28, l3 >> 36 | l4 << 16])
}

/// The numbers that lead to `edge` before or after either root, in one direction or the other.
fn meetings(edge: Words) -> [Words; 7] {
    let (root, inverse) = (sloth::root::<Words>, sloth::inverse::<Words>);
    let between = edge.xor(SEPARATOR);
    let (forward, backward) = (sloth::forward::<Words>(edge), sloth::backward::<Words>(edge));
    [edge, root(edge), inverse(edge), root(between), inverse(between), forward, backward]
}

/// One edge at a time, since the fallback for one would hide a fault with another.
#[test]
fn an_edge_in_any_lane_gives_the_plain_bytes_in_every_lane() {
    let numbers: Vec<_> = edges().flat_map(meetings).collect();
    for Case { name, lanes, permute, plain, .. } in cases() {
        let plain = |label: Label| Label::from(plain(label.into()));
        let given: Vec<_> = (0..lanes).map(ordinary).collect();
        let expected: Vec<_> = given.iter().copied().map(plain).collect();
        for (&number, lane) in numbers.iter().zip((0..lanes).cycle()) {
            let (mut labels, mut expected) = (given.clone(), expected.clone());
            (labels[lane], expected[lane]) = (number.into(), plain(number.into()));
            // SAFETY: `detect` found the features.
            unsafe { permute(&mut labels) };
            assert!(labels == expected, "{name}, lane {lane}: {number:x?}");
        }
    }
}

/// Lanes that were always wrong would still give the right bytes, only slowly.
#[test]
fn ordinary_numbers_seldom_need_scalar_code() {
    for Case { name, lanes, permute, .. } in cases() {
        let mut labels: Vec<_> = (0..4096).map(ordinary).collect();
        // SAFETY: `detect` found the features.
        let sufficed = labels.chunks_exact_mut(lanes).map(|labels| unsafe { permute(labels) });
        let allowed = if name.ends_with("doubles") { 10 } else { 0 };
        assert!(sufficed.filter(|sufficed| !sufficed).count() <= allowed, "{name}");
    }
}

/// A limb that a cheater might choose: nearly empty, nearly full, a run of ones, or one with so
/// many low zeros that its products round on a tie.
fn hostile_limb(draw: u64, bits: u32) -> u64 {
    let (random, from, to) = (draw >> 12, (draw >> 3) % 52, (draw >> 24) % 53);
    let run = (1u64 << to).wrapping_sub(1 << from);
    let shapes = [from, !from, run, !run, random << from, !(random << from), random << 25, random];
    shapes[draw as usize % shapes.len()] & ((1 << bits) - 1)
}

fn hostile(seed: usize) -> Words {
    let mut draws = [[0; 8]; 5];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(draws.as_flattened_mut());
    let limb = |i: usize| hostile_limb(u64::from_le_bytes(draws[i]), if i < 4 { 52 } else { 48 });
    from_limbs(std::array::from_fn(limb))
}

/// The edges have a few values for each limb, and so meet few of the ways to round and to carry.
#[test]
fn hostile_numbers_are_undone_as_the_plain_kernel_undoes_them() {
    let numbers: Vec<_> = (0..1 << 15).map(hostile).collect();
    let before_second_squaring = numbers.iter().map(|it| sloth::root::<Words>(it.xor(SEPARATOR)));
    let numbers: Vec<_> = before_second_squaring.chain(numbers.iter().copied()).collect();
    for Case { name, lanes, permute, plain, .. } in cases().filter(|it| it.name.contains("undo")) {
        let (given, mut by_vectors): (Vec<_>, _) = ((0..lanes).map(ordinary).collect(), 0);
        for (&number, lane) in numbers.iter().zip((0..lanes).cycle()) {
            let mut labels = given.clone();
            labels[lane] = number.into();
            // SAFETY: `detect` found the features.
            by_vectors += usize::from(unsafe { permute(&mut labels) });
            assert_eq!(Words::from(labels[lane]), plain(number), "{name}: {number:x?}");
        }
        assert!(by_vectors > numbers.len() / 2, "{name} left most to scalar code");
    }
}
