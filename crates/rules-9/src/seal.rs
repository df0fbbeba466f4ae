//! How large and how slow a seal is.

use serde::{Deserialize, Serialize};

const LABEL_BYTES: usize = 32;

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

/// The construction in this crate. Any change to the sealed bytes needs a new number.
const VERSION: u16 = 1;

/// A seal's version, segment size and rounds. Every value of this type is one that can be sealed
/// with, but only a calibrated one is secure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Params {
    version: u16,
    segment_bytes: u32,
    rounds: u32,
}

impl Params {
    /// For test rigs, whose deadline is 0.5 s.
    pub(crate) const RIG: Self = Self { version: VERSION, segment_bytes: 1 << 20, rounds: 28 };

    /// For production, whose deadline is 5 s.
    pub(crate) const PRODUCTION: Self =
        Self { version: VERSION, segment_bytes: 16 << 20, rounds: 26 };

    /// What else has been attacked for that deadline. Longer segments seal more bytes with a core,
    /// but take longer to decode.
    pub(crate) const PRODUCTION_ALTERNATIVES: [Self; 2] = [
        Self { version: VERSION, segment_bytes: 8 << 20, rounds: 48 },
        Self { version: VERSION, segment_bytes: 32 << 20, rounds: 16 },
    ];

    /// Parameters for the current construction.
    pub(crate) const fn new(segment_bytes: usize, rounds: u32) -> Result<Self, Error> {
        if !segment_bytes.is_power_of_two() || segment_bytes < 4 << 10 || segment_bytes > 1 << 30 {
            return Err(Error::SegmentSize(segment_bytes));
        }
        if rounds == 0 || rounds > 1024 {
            return Err(Error::Rounds(rounds));
        }
        Ok(Self { version: VERSION, segment_bytes: segment_bytes as u32, rounds })
    }

    /// The size of a segment, sealed or not.
    pub(crate) const fn segment_bytes(&self) -> usize {
        self.segment_bytes as usize
    }

    /// How many labels a segment has: a power of two.
    pub(crate) const fn labels(&self) -> usize {
        self.segment_bytes() / LABEL_BYTES
    }

    /// How many steps one seal takes. Step `i` rewrites label `i % labels`.
    pub(crate) const fn steps(&self) -> u64 {
        self.labels() as u64 * self.rounds as u64
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Unchecked {
    version: u16,
    segment_bytes: u32,
    rounds: u32,
}

impl TryFrom<Unchecked> for Params {
    type Error = Error;

    fn try_from(params: Unchecked) -> Result<Self, Error> {
        if params.version != VERSION {
            return Err(Error::UnknownVersion(params.version));
        }
        Self::new(params.segment_bytes as usize, params.rounds)
    }
}
