//! Labels in AVX-512 registers, as the mix wants them.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::masks::States;
use super::vector::Vector;
use crate::Label;
use crate::mix::State;

/// `N` groups of eight labels, two to a vector.
#[derive(Clone, Copy)]
pub(super) struct Labels<const N: usize>([[__m512i; 4]; N]);

impl<const N: usize> States for Labels<N> {
    const LABELS: usize = 8 * N;

    #[inline(always)]
    fn gather<'a>(label: impl Fn(usize) -> &'a Label) -> Self {
        // SAFETY: AVX-512 is present (see the parent module), and each load is of one label.
        unsafe {
            let load = |index| label(index).as_ptr().cast::<__m256i>().read_unaligned();
            let mut labels = Self([[_mm512_setzero_si512(); 4]; N]);
            for (index, pair) in labels.0.as_flattened_mut().iter_mut().enumerate() {
                *pair = _mm512_inserti64x4::<1>(
                    _mm512_castsi256_si512(load(2 * index)),
                    load(2 * index + 1),
                );
            }
            labels
        }
    }

    #[inline(always)]
    fn numbered(mut self, first: u64, stride: u64) -> Self {
        let two = |low: u64, high: u64| [low, 0, 0, 0, high, 0, 0, 0];
        for (pair, ahead) in self.0.as_flattened_mut().iter_mut().zip((0..).map(|n| 2 * n * stride))
        {
            // SAFETY: any eight words are a vector.
            let [first, ahead]: [__m512i; 2] =
                unsafe { transmute([two(first, first + stride), two(ahead, ahead)]) };
            *pair = pair.xor(first.add(ahead));
        }
        self
    }

    #[inline(always)]
    fn label(&self, index: usize) -> Label {
        // SAFETY: any vector is two labels.
        unsafe { transmute::<__m512i, [Label; 2]>(self.0.as_flattened()[index / 2])[index % 2] }
    }
}

impl<const N: usize> State for Labels<N> {
    #[inline(always)]
    fn xor(mut self, other: Self) -> Self {
        for (pair, other) in self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()) {
            *pair = pair.xor(*other);
        }
        self
    }

    #[inline(always)]
    fn aes_round(mut self, keys: [u128; 2]) -> Self {
        for pair in self.0.as_flattened_mut() {
            // SAFETY: any 64 bytes are a vector, and VAES is present (see the parent module).
            *pair = unsafe {
                _mm512_aesenc_epi128(*pair, transmute::<[[u128; 2]; 2], __m512i>([keys; 2]))
            };
        }
        self
    }

    #[inline(always)]
    fn interleave(mut self) -> Self {
        for pair in self.0.as_flattened_mut() {
            // SAFETY: AVX-512 is present (see the parent module).
            *pair = unsafe {
                let order = _mm512_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7, 8, 12, 9, 13, 10, 14, 11, 15);
                _mm512_permutexvar_epi32(order, *pair)
            };
        }
        self
    }
}
