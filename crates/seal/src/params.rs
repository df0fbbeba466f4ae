//! How large and how slow a seal is.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, LABEL_BYTES, Label};

/// The construction in this crate. Any change to the sealed bytes needs a new number.
const VERSION: u16 = 1;

/// The quickest step ever timed, on any processor and by any program. Margins are stated at it.
pub const RECORD_STEP: Duration = Duration::from_nanos(2645);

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
    pub const RIG: Self = Self { version: VERSION, segment_bytes: 1 << 20, rounds: 28 };

    /// For production, whose deadline is 5 s.
    pub const PRODUCTION: Self = Self { version: VERSION, segment_bytes: 16 << 20, rounds: 26 };

    /// What else has been attacked for that deadline. Longer segments seal more bytes with a core,
    /// but take longer to decode.
    pub const PRODUCTION_ALTERNATIVES: [Self; 2] = [
        Self { version: VERSION, segment_bytes: 8 << 20, rounds: 48 },
        Self { version: VERSION, segment_bytes: 32 << 20, rounds: 16 },
    ];

    /// Parameters for the current construction.
    pub const fn new(segment_bytes: usize, rounds: u32) -> Result<Self, Error> {
        if !segment_bytes.is_power_of_two() || segment_bytes < 4 << 10 || segment_bytes > 1 << 30 {
            return Err(Error::SegmentSize(segment_bytes));
        }
        if rounds == 0 || rounds > 1024 {
            return Err(Error::Rounds(rounds));
        }
        Ok(Self { version: VERSION, segment_bytes: segment_bytes as u32, rounds })
    }

    /// Which construction this is.
    pub const fn version(&self) -> u16 {
        self.version
    }

    /// The size of a segment, sealed or not.
    pub const fn segment_bytes(&self) -> usize {
        self.segment_bytes as usize
    }

    /// How many times each label is rewritten.
    pub const fn rounds(&self) -> u32 {
        self.rounds
    }

    /// How many labels a segment has: a power of two.
    pub const fn labels(&self) -> usize {
        self.segment_bytes() / LABEL_BYTES
    }

    /// How many steps one seal takes. Step `i` rewrites label `i % labels`.
    pub const fn steps(&self) -> u64 {
        self.labels() as u64 * self.rounds as u64
    }

    /// How many steps in a row the best attack that we know still needs. It saves a number of
    /// rounds, which grows slowly with the segment. `cargo xtask attack` fails if it can do better.
    pub const fn attack_steps(&self) -> u64 {
        // It allows for 3.5 rounds at 1 MiB, and 4.18 at 16 MiB.
        let hundredths_of_a_round = 95 + 17 * self.labels().ilog2() as u64;
        self.steps().saturating_sub(self.labels() as u64 * hundredths_of_a_round / 100)
    }

    /// Views the bytes as labels, if they are one whole segment.
    pub(crate) fn split<'a>(&self, segment: &'a mut [u8]) -> Result<&'a mut [Label], Error> {
        if segment.len() != self.segment_bytes() {
            return Err(Error::Length { expected: self.segment_bytes(), actual: segment.len() });
        }
        Ok(segment.as_chunks_mut().0)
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
