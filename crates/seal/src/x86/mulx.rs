//! The lowest-latency multiplication that we know. The margin is measured against it.
//!
//! A carry that happens less than once in a billion times is left to a branch, so that the next
//! squaring does not wait for it.

use std::arch::asm;
use std::mem::MaybeUninit;

use super::turns::Turn;
use crate::field::{FOLD, Field, Words};

static FOLD_IN_MEMORY: u64 = FOLD;

/// A number multiplied with BMI2 and ADX instructions.
#[derive(Clone, Copy)]
pub(super) struct Mulx([u64; 4]);

/// Folds a carry out of `a3` back in and resumes at the label. The sum has just wrapped round, so
/// it is small and cannot wrap again.
macro_rules! fold_carry_and_resume {
    ($label:literal) => {
        concat!("add {a0}, rdx; adc {a1}, 0; adc {a2}, 0; adc {a3}, 0; jmp ", $label)
    };
}

/// Adds `$word` times `b` to four columns, and leaves the fifth column in `$word`.
#[rustfmt::skip]
macro_rules! add_row {
    ($word:literal; $c0:literal, $c1:literal, $c2:literal, $c3:literal) => { concat!(
        "mov rdx, ", $word, "; xor {x:e}, {x:e}\n",
        "mulx {y}, {x}, [{b}];      adcx ", $c0, ", {x}; adox ", $c1, ", {y}\n",
        "mulx {y}, {x}, [{b} + 8];  adcx ", $c1, ", {x}; adox ", $c2, ", {y}\n",
        "mulx {y}, {x}, [{b} + 16]; adcx ", $c2, ", {x}; adox ", $c3, ", {y}\n",
        "mulx ", $word, ", {x}, [{b} + 24]; adcx ", $c3, ", {x}\n",
        "mov {x:e}, 0; adox ", $word, ", {x}; adcx ", $word, ", {x}",
    ) };
}

/// Squares a number, between instructions that may make a loop of it. They find `$x` in `{x}`.
macro_rules! squaring {
    ($number:ident, $before:literal, $again:literal, $after:literal, $x:expr) => {{
        let [mut a0, mut a1, mut a2, mut a3] = $number.0;
        // SAFETY: the features are present (see the parent module), and any push is popped.
        unsafe {
            asm!(
                $before,
                // The six cross products, summed into columns c1 to c6.
                "mov rdx, {a0}; mulx {c2}, {c1}, {a1}",
                "mulx {c3}, {x}, {a2}; add {c2}, {x}",
                "mulx {c4}, {x}, {a3}; adc {c3}, {x}",
                "mov rdx, {a3}; mulx {c5}, {x}, {a1}; adc {c4}, {x}",
                "mulx {c6}, {x}, {a2}; adc {c5}, {x}; adc {c6}, 0",
                "mov rdx, {a1}; mulx {y}, {x}, {a2}",
                "add {c3}, {x}; adc {c4}, {y}; adc {c5}, 0; adc {c6}, 0",
                // Column 7 is folded at once, without waiting for its carries: into column 3 with
                // the top of a1 squared (x), spilling into y. Both folds then run side by side.
                "mov rdx, {a3}; mulx rdx, {a3}, rdx; mulx {y}, {x}, [rip + {fold}]",
                "mov rdx, {a1}; mulx rdx, {a1}, rdx; add {x}, rdx; adc {y}, 0",
                // Double the cross products on one carry chain, and add the squares on the other.
                "xor edx, edx",
                "mov rdx, {a0}; mulx rdx, {a0}, rdx",
                "adcx {c1}, {c1}; adox {c1}, rdx",
                "adcx {c2}, {c2}; adox {c2}, {a1}",
                "adcx {c3}, {c3}; adox {c3}, {x}",
                "mov rdx, {a2}; mulx rdx, {a2}, rdx",
                "adcx {c4}, {c4}; adox {c4}, {a2}",
                "adcx {c5}, {c5}; adox {c5}, rdx",
                "adcx {c6}, {c6}; adox {c6}, {a3}",
                // Fold the two carries into column 7, the spill, and columns 4 to 6.
                "mov rdx, [rip + {fold}]; mov {a3:e}, 0; mov {x:e}, 0",
                "cmovc {a3}, rdx; cmovo {x}, rdx; add {a3}, {x}",
                "mulx {y}, {x}, {y}; mulx {a1}, {c4}, {c4}; add {y}, {a1}",
                "mulx {c5}, {a1}, {c5}; mulx {c6}, {a2}, {c6}",
                "add {a0}, {c4}; adc {a1}, {c1}; adc {a2}, {c2}; adc {a3}, {c3}; jc 5f",
                "3:",
                "add {a0}, {x}; adc {a1}, {y}; adc {a2}, {c5}; adc {a3}, {c6}; jc 6f",
                "4:",
                $again, "jmp 7f",
                "5:", fold_carry_and_resume!("3b"),
                "6:", fold_carry_and_resume!("4b"),
                "7:",
                $after,
                a0 = inout(reg) a0, a1 = inout(reg) a1, a2 = inout(reg) a2, a3 = inout(reg) a3,
                c1 = out(reg) _, c2 = out(reg) _, c3 = out(reg) _,
                c4 = out(reg) _, c5 = out(reg) _, c6 = out(reg) _,
                x = inout(reg) $x => _, y = out(reg) _, out("rdx") _,
                fold = sym FOLD_IN_MEMORY,
                options(pure, readonly),
            );
        }
        Self([a0, a1, a2, a3])
    }};
}

impl Turn for Mulx {
    #[inline(always)]
    fn product(self, other: Self) -> Self {
        self.mul(other)
    }

    #[inline(always)]
    fn square_once(self) -> Self {
        squaring!(self, "", "", "", MaybeUninit::<u64>::uninit())
    }
}

impl Field for Mulx {
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        let [mut a0, mut a1, mut a2, mut a3] = self.0;
        // SAFETY: the features are present (see the parent module), and it reads only `other`.
        unsafe {
            asm!(
                // The product's columns, from the lowest, end up in a0 c1 c2 c3 c4 a1 a2 a3.
                "mov rdx, {a0}; mulx {c1}, {a0}, [{b}]",
                "mulx {c2}, {x}, [{b} + 8];  add {c1}, {x}",
                "mulx {c3}, {x}, [{b} + 16]; adc {c2}, {x}",
                "mulx {c4}, {x}, [{b} + 24]; adc {c3}, {x}; adc {c4}, 0",
                add_row!("{a1}"; "{c1}", "{c2}", "{c3}", "{c4}"),
                add_row!("{a2}"; "{c2}", "{c3}", "{c4}", "{a1}"),
                add_row!("{a3}"; "{c3}", "{c4}", "{a1}", "{a2}"),
                // Fold the upper four columns down, and then what spills over into y.
                "mov rdx, [rip + {fold}]",
                "mulx {c4}, {x}, {c4}; add {a0}, {x}",
                "mulx {b}, {a1}, {a1}; adc {a1}, {c1}",
                "mulx {c1}, {a2}, {a2}; adc {a2}, {c2}",
                "mulx {y}, {a3}, {a3}; adc {a3}, {c3}; adc {y}, 0",
                "mulx {y}, {x}, {y}; add {y}, {c4}",
                "add {a0}, {x}; adc {a1}, {y}; adc {a2}, {b}; adc {a3}, {c1}; jnc 2f",
                fold_carry_and_resume!("2f"),
                "2:",
                a0 = inout(reg) a0, a1 = inout(reg) a1, a2 = inout(reg) a2, a3 = inout(reg) a3,
                b = inout(reg) other.0.as_ptr() => _,
                c1 = out(reg) _, c2 = out(reg) _, c3 = out(reg) _, c4 = out(reg) _,
                x = out(reg) _, y = out(reg) _, out("rdx") _,
                fold = sym FOLD_IN_MEMORY,
                options(pure, readonly, nostack),
            );
        }
        Self([a0, a1, a2, a3])
    }

    #[inline(always)]
    fn square(self, times: u32) -> Self {
        // There is no register left for the counter.
        squaring!(self, "push {x}; 2:", "dec dword ptr [rsp]; jg 2b", "pop {x}", u64::from(times))
    }
}

impl From<Words> for Mulx {
    #[inline(always)]
    fn from(words: Words) -> Self {
        Self(words.0)
    }
}

impl From<Mulx> for Words {
    #[inline(always)]
    fn from(number: Mulx) -> Self {
        Self(number.0)
    }
}
