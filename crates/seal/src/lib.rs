//! The encoding that is slow to make and quick to undo. `docs/design/seal.md` specifies it.
//!
//! A segment is a ring of 32-byte labels. Each step rewrites one label with two modular square
//! roots, masked by a mix of twelve earlier labels, so the steps can only be made one after another.
//! Undoing a step takes two squarings, and many steps can be undone at once.
//!
//! ```
//! use seal::{Binding, Key, Params};
//!
//! let params = Params::new(16 << 10, 2)?; // far too small to be secure
//! let binding = Binding { node: [1; 32], sector: 7, replica: 0, segment: 3, data_root: [2; 32] };
//! let key = Key::derive(&params, &binding);
//! let mut segment = vec![0; params.segment_bytes()];
//!
//! seal::seal(&params, &key, &mut segment)?;
//! assert_ne!(segment[..32], [0; 32]);
//! seal::unseal(&params, &key, &mut segment)?;
//! assert!(segment.iter().all(|&byte| byte == 0));
//! # Ok::<(), seal::Error>(())
//! ```

mod backend;
mod calibrate;
mod distances;
mod field;
mod graph;
mod kernel;
mod key;
mod lanes;
mod mix;
pub mod mix_state;
mod params;
mod plain;
mod sealing;
mod sloth;
#[cfg(target_arch = "x86_64")]
mod x86;

pub use calibrate::Calibration;
pub use distances::PARENTS;
pub use graph::Graph;
pub use kernel::{AVX2_WAITS, IFMA_WAITS, Kernel, Waits, wait_at_widths};
pub use key::{Binding, Key};
pub use params::{Params, RECORD_STEP};
pub use sealing::{STRIDE, Sealing};

/// The size of a [`Label`].
pub const LABEL_BYTES: usize = 32;

/// The piece of a segment that one step rewrites.
pub type Label = [u8; LABEL_BYTES];

/// One segment to seal in place, among several.
pub struct Job<'a> {
    /// What the segment is sealed to.
    pub key: Key,
    /// Plaintext before, sealed bytes after.
    pub segment: &'a mut [u8],
}

/// Why a segment was not sealed or unsealed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The parameters are for a construction that this build does not have.
    #[error("seal version {0} is unknown to this build")]
    UnknownVersion(u16),
    /// The parameters name an impossible segment size.
    #[error("a segment must be a power of two from 4 KiB to 1 GiB, not {0} bytes")]
    SegmentSize(usize),
    /// The parameters name an impossible number of rounds.
    #[error("a seal has from 1 to 1024 rounds, not {0}")]
    Rounds(u32),
    /// The bytes are not one whole segment. Nothing was changed.
    #[error("a segment is {expected} bytes long, not {actual}")]
    Length {
        /// The parameters' segment size.
        expected: usize,
        /// The length given.
        actual: usize,
    },
}

/// Seals one segment in place, as soon as one core can.
pub fn seal(params: &Params, key: &Key, segment: &mut [u8]) -> Result<(), Error> {
    seal_many(params, &mut [Job { key: *key, segment }])
}

/// Seals several segments in place on one core, [`lanes`] at a time. The more there are, the
/// longer the wait and the less work each one costs.
pub fn seal_many(params: &Params, jobs: &mut [Job]) -> Result<(), Error> {
    begin(params, jobs).map(Sealing::finish)
}

/// Like [`seal_many`], but leaves the pace to the caller.
pub fn begin<'a>(params: &Params, jobs: &'a mut [Job]) -> Result<Sealing<'a>, Error> {
    Kernel::fastest().begin(params, jobs)
}

/// How many segments [`seal_many`] needs to reach this machine's best throughput.
pub fn lanes() -> usize {
    Kernel::fastest().lanes()
}

/// About how long [`seal_many`] takes over this many segments, where one alone takes 1.
pub fn wait_in_seals(segments: usize) -> f64 {
    Kernel::fastest().wait_in_seals(segments)
}

/// Turns a sealed segment back into plaintext, in place. A wrong key or a damaged segment gives
/// noise and no error, so check the result against its data root.
pub fn unseal(params: &Params, key: &Key, segment: &mut [u8]) -> Result<(), Error> {
    Kernel::fastest().unseal(params, key, segment)
}
