//! What the arithmetic needs of a vector of 64-bit words.

use crate::Label;

/// The bits of a limb.
pub(super) const LIMB_BITS: u32 = 52;

/// One word of each of several numbers.
pub(super) trait Vector: Copy {
    const LANES: usize;
    /// Whether the low half of a product is signed, so that a sum of them can be negative.
    const SIGNED: bool;

    fn splat(word: u64) -> Self;
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn shl(self, bits: u32) -> Self;
    fn shr(self, bits: u32) -> Self;
    fn is_zero(self) -> bool;

    /// The four words of the first `LANES` labels, in any order of lanes that `store` undoes.
    fn load(labels: &[Label]) -> [Self; 4];
    fn store(words: [Self; 4], labels: &mut [Label]);

    /// The lowest 52 bits of a word below 2^62, in the form that `add_product` takes.
    fn factor(self) -> Self;
    /// Twice a factor that is below 2^51.
    fn doubled(self) -> Self;
    /// Adds the halves of a product of factors, split at bit 52, to a low and a high column.
    fn add_product(columns: [Self; 2], a: Self, b: Self) -> [Self; 2];
    /// The same for a word that is not yet a factor, and a constant below 2^51.
    fn add_multiple(columns: [Self; 2], word: Self, constant: u64) -> [Self; 2];
    /// Adds `small` times `FOLD` times 2^`shift`, where that product is below 2^52.
    fn add_fold(self, small: Self, shift: u32) -> Self;
}

/// Implements methods that are each one instruction.
macro_rules! instructions {
    ($($method:ident($($argument:ident: $type:ty),*) = $body:expr;)*) => { $(
        #[inline(always)]
        fn $method($($argument: $type),*) -> Self {
            // SAFETY: the features are present (see the parent module).
            unsafe { $body }
        }
    )* };
}
pub(super) use instructions;
