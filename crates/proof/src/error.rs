//! The ways in which a proof, or a request to make one, can be wrong.

/// Why a proof was refused or could not be made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No segment can have this many bytes.
    #[error(
        "a segment is a power of two from 16 KiB to 128 MiB, and a batch is whole pages, not {0} bytes"
    )]
    SegmentSize(usize),
    /// Data or a proof is too short or too long.
    #[error("expected {expected_bytes} bytes but got {actual_bytes}")]
    Length {
        /// The only length that could be right.
        expected_bytes: usize,
        /// The length given.
        actual_bytes: usize,
    },
    /// There is no such leaf or segment, or a range of chunks is empty or ends past its segment.
    #[error("the position is out of range")]
    OutOfRange,
    /// The hashes do not lead to the root.
    #[error("the bytes do not match the root")]
    Mismatch,
}

pub(crate) fn check_length(actual_bytes: usize, expected_bytes: usize) -> Result<(), Error> {
    ensure(actual_bytes == expected_bytes, Error::Length { expected_bytes, actual_bytes })
}

pub(crate) fn ensure(holds: bool, otherwise: Error) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(otherwise) }
}
