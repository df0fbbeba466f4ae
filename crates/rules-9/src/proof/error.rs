//! The ways in which a proof, or a request to make one, can be wrong.

/// Why a proof was refused or could not be made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No segment can have this many bytes.
    #[error(
        "a segment is a power of two from 16 KiB to 128 MiB, and a batch is whole pages, not {0} bytes"
    )]
    SegmentSize(usize),
}

pub(crate) fn ensure(holds: bool, otherwise: Error) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(otherwise) }
}
