//! Choosing among implementations that give the same bytes.

use std::fmt;
use std::sync::LazyLock;

use crate::backend::Backend;
use crate::field::Words;
use crate::mix::State;
use crate::plain::Plain;
use crate::{Error, Graph, Job, Key, Label, PARENTS, Params, Sealing, sloth};

/// Each width that a kernel seals at, narrowest first, and about how many lone seals that lasts.
pub type Waits = &'static [(usize, f64)];

/// Those of `adx` and `vaes`, as on Zen 3.
pub const AVX2_WAITS: Waits = &[(1, 1.0), (2, 1.7), (4, 2.3), (8, 3.4)];
/// Those of `ifma`, as on Zen 5.
pub const IFMA_WAITS: Waits = &[(1, 1.0), (8, 1.5), (16, 2.0)];

/// [`crate::wait_in_seals`] for any kernel, even one that this processor cannot run.
pub fn wait_at_widths(waits: Waits, segments: usize) -> f64 {
    let batch = |segments| {
        let fits = waits.iter().find(|&&(width, _)| (1..=width).contains(&segments));
        fits.map_or(0.0, |&(_, wait)| wait)
    };
    let lanes = waits.last().map_or(1, |&(width, _)| width);
    (segments / lanes) as f64 * batch(lanes) + batch(segments % lanes)
}

/// An implementation of the seal that this processor can run.
#[derive(Clone, Copy)]
pub struct Kernel(&'static dyn Backend);

impl Kernel {
    /// The specification itself, which runs anywhere.
    pub const PLAIN: Self = Self(&Plain);

    /// Every kernel that this processor can run, slowest first.
    pub fn available() -> &'static [Self] {
        static DETECTED: LazyLock<Vec<Kernel>> = LazyLock::new(|| {
            let kernels = [Kernel::PLAIN].into_iter();
            #[cfg(target_arch = "x86_64")]
            let kernels = kernels.chain(crate::x86::detect().into_iter().map(Kernel));
            kernels.collect()
        });
        &DETECTED
    }

    /// The one that the crate's functions use.
    pub fn fastest() -> Self {
        Self::available().last().copied().unwrap_or(Self::PLAIN)
    }

    /// `plain`, `adx`, `vaes` or `ifma`.
    pub fn name(self) -> &'static str {
        self.0.name()
    }

    /// See [`crate::lanes`].
    pub fn lanes(self) -> usize {
        self.0.lanes()
    }

    /// See [`crate::wait_in_seals`].
    pub fn wait_in_seals(self, segments: usize) -> f64 {
        wait_at_widths(self.0.waits(), segments)
    }

    /// See [`crate::begin`].
    pub fn begin<'a>(self, params: &Params, jobs: &'a mut [Job]) -> Result<Sealing<'a>, Error> {
        Sealing::new(self.0, params, jobs)
    }

    /// See [`crate::unseal`].
    pub fn unseal(self, params: &Params, key: &Key, segment: &mut [u8]) -> Result<(), Error> {
        let labels = params.split(segment)?;
        self.0.unseal(Graph::of(params), key, labels, params.steps());
        Ok(())
    }

    /// The mask of one step, from its parents in the order of [`Graph::distances`].
    pub fn mix(self, key: &Key, step: u64, parents: &[Label; PARENTS]) -> Label {
        self.0.mix(key, step, parents)
    }

    /// The slow half of a step: the new label, from the old one and the step's mask.
    pub fn forward(self, old: Label, mask: Label) -> Label {
        let once = self.root(old.xor(mask));
        self.root(once.xor(sloth::SEPARATOR.into()))
    }

    /// Undoes [`Self::forward`]: the old label, from the new one and the step's mask.
    pub fn backward(self, new: Label, mask: Label) -> Label {
        mask.xor(sloth::backward::<Words>(new.into()).into())
    }

    /// One of a step's two square roots.
    pub fn root(self, x: Label) -> Label {
        self.0.root(x)
    }

    /// Undoes [`Self::root`].
    pub fn inverse(self, y: Label) -> Label {
        sloth::inverse::<Words>(y.into()).into()
    }
}

impl fmt::Debug for Kernel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}
