//! The kernels for x86-64, which hold all of this crate's `unsafe` code.
//!
//! The types here use instructions that not every processor has. They never leave this module, and
//! are made only under a `target_feature` function, which only an [`Adx`] or an [`Ifma`] calls.
//! Those two exist only once the processor has been asked.
#![allow(unsafe_code)]

mod aesni;
mod batch;
mod doubles;
mod fma;
mod ifma;
mod lanes;
mod limbs;
mod masks;
mod mulx;
mod roots;
mod scalar;
#[cfg(test)]
mod tests;
mod turns;
mod vaes;
mod vector;
mod window;

use std::arch::x86_64::{__m128i, __m256i, __m512i};
use std::ops::Range;

use self::aesni::Halves;
use self::batch::Group;
use self::doubles::Doubles;
use self::mulx::Mulx;
use self::vaes::Labels;
use crate::backend::Backend;
use crate::lanes::Lanes;
use crate::{AVX2_WAITS, Graph, IFMA_WAITS, Key, Label, PARENTS, Waits};

/// The kernels that this processor can run, slowest first.
pub(crate) fn detect() -> Vec<&'static dyn Backend> {
    macro_rules! has {
        ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
    }
    let kernels: [(bool, &'static dyn Backend); _] = [
        (has!("adx", "aes", "avx2", "bmi2", "fma"), &ADX),
        (has!("vaes"), &Adx { vaes: true }),
        (has!("avx512ifma", "avx512vbmi2"), &Ifma),
    ];
    // Each also needs what those before it need.
    kernels.into_iter().map_while(|(runs, kernel)| runs.then_some(kernel)).collect()
}

/// For anything since Broadwell or the first Zen.
struct Adx {
    /// Whether one instruction does two AES blocks, as on Zen 3, Alder Lake and later.
    vaes: bool,
}

const ADX: Adx = Adx { vaes: false };

/// Segments side by side in AVX-512 lanes, on Ice Lake, Zen 4 and later.
struct Ifma;

impl Backend for Adx {
    fn name(&self) -> &'static str {
        if self.vaes { "vaes" } else { "adx" }
    }

    fn waits(&self) -> Waits {
        AVX2_WAITS
    }

    fn seal(&self, graph: &Graph, lanes: &mut Lanes, steps: Range<u64>) {
        // SAFETY: `detect` found the features.
        unsafe {
            match lanes.width() {
                1 => scalar::seal(graph, lanes, steps),
                2 => seal_with_avx2::<Mulx, 2, 2>(graph, lanes, steps),
                4 => seal_with_avx2::<Doubles, 1, 4>(graph, lanes, steps),
                _ => seal_with_avx2::<Doubles, 2, 4>(graph, lanes, steps),
            }
        }
    }

    fn unseal(&self, graph: &Graph, key: &Key, labels: &mut [Label], steps: u64) {
        let unseal = if self.vaes { unseal_with_vaes } else { unseal_with_aesni };
        // SAFETY: `detect` found the features.
        unsafe { unseal(graph, key, labels, steps) }
    }

    fn mix(&self, key: &Key, step: u64, parents: &[Label; PARENTS]) -> Label {
        // SAFETY: `detect` found the features.
        unsafe { scalar::mask(key, step, parents) }
    }

    fn root(&self, x: Label) -> Label {
        // SAFETY: `detect` found the features.
        unsafe { scalar::root(x) }
    }
}

impl Backend for Ifma {
    fn name(&self) -> &'static str {
        "ifma"
    }

    fn waits(&self) -> Waits {
        IFMA_WAITS
    }

    fn seal(&self, graph: &Graph, lanes: &mut Lanes, steps: Range<u64>) {
        // SAFETY: `detect` found the features.
        unsafe {
            match lanes.width() {
                1 => ADX.seal(graph, lanes, steps),
                8 => seal_with_ifma::<1>(graph, lanes, steps),
                _ => seal_with_ifma::<2>(graph, lanes, steps),
            }
        }
    }

    fn unseal(&self, graph: &Graph, key: &Key, labels: &mut [Label], steps: u64) {
        // SAFETY: `detect` found the features.
        unsafe { unseal_with_ifma(graph, key, labels, steps) }
    }

    fn mix(&self, key: &Key, step: u64, parents: &[Label; PARENTS]) -> Label {
        ADX.mix(key, step, parents)
    }

    fn root(&self, x: Label) -> Label {
        ADX.root(x)
    }
}

/// `N` groups take their roots in turn, and `MIXED` segments are mixed at once.
#[target_feature(enable = "adx,aes,avx2,bmi2,fma")]
fn seal_with_avx2<G: Group, const N: usize, const MIXED: usize>(
    graph: &Graph,
    lanes: &mut Lanes,
    steps: Range<u64>,
) {
    lanes::seal::<Halves<__m128i, MIXED>>(graph, lanes, steps, |labels| {
        batch::forward::<G, N>(labels)
    });
}

#[target_feature(enable = "avx512ifma,avx512vbmi2,vaes")]
fn seal_with_ifma<const N: usize>(graph: &Graph, lanes: &mut Lanes, steps: Range<u64>) {
    lanes::seal::<Labels<N>>(graph, lanes, steps, |labels| forward_with_ifma::<N>(labels));
}

#[target_feature(enable = "avx512ifma,avx512vbmi2")]
fn forward_with_ifma<const N: usize>(labels: &mut [Label]) -> bool {
    roots::forward::<__m512i, N>(labels)
}

#[target_feature(enable = "aes,avx2,fma")]
fn unseal_with_aesni(graph: &Graph, key: &Key, labels: &mut [Label], steps: u64) {
    lanes::unseal::<Halves<__m128i, 4>, __m256i, 1>(graph, key, labels, steps);
}

#[target_feature(enable = "avx2,fma,vaes")]
fn unseal_with_vaes(graph: &Graph, key: &Key, labels: &mut [Label], steps: u64) {
    lanes::unseal::<Halves<__m256i, 4>, __m256i, 1>(graph, key, labels, steps);
}

#[target_feature(enable = "avx512ifma,avx512vbmi2,vaes")]
fn unseal_with_ifma(graph: &Graph, key: &Key, labels: &mut [Label], steps: u64) {
    lanes::unseal::<Labels<4>, __m512i, 4>(graph, key, labels, steps);
}
