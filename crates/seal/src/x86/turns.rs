//! Several numbers that take turns, so that one's product fills the others' waits.

use crate::field::Field;

/// One number or one vector of them, modulo p.
pub(super) trait Turn: Copy {
    fn product(self, other: Self) -> Self;
    fn square_once(self) -> Self;
}

impl<T: Turn, const N: usize> Field for [T; N] {
    #[inline(always)]
    fn mul(mut self, other: Self) -> Self {
        for (a, b) in self.iter_mut().zip(other) {
            *a = a.product(b);
        }
        self
    }

    #[inline(always)]
    fn square(mut self, times: u32) -> Self {
        for _ in 0..times {
            for a in &mut self {
                *a = a.square_once();
            }
        }
        self
    }
}
