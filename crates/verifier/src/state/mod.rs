//! The ledger on disk, and from peers.
//!
//! The ledger lives in memory, but for the data roots that a checkpoint has, which are read from its
//! file when they are asked for. A checkpoint writes the pages that changed since the last one, with
//! consensus's anchor and one digest over everything, in one transaction. A restart reads every
//! page, checks that digest, and replays the later blocks. If the digest is wrong, or the blocks
//! are gone, the pages that differ are fetched from peers, under a summary that f+1 agree on.
//! A file that cannot be read is copied to a folder beside it before anything replaces it.

mod ancestry;
mod disk;
mod fingerprints;
mod manifest;
mod previous;
mod recovery;
mod scan;
mod shelf;
mod store;
mod sync;
mod watermark;

use bytes::Bytes;
use consensus::Attestation;
use ledger::{Ledger, PageId};

pub use ancestry::{Ancestor, AncestorOf};
pub(crate) use ancestry::{Descent, Log, descent_by_peers};
pub use disk::{Disk, scrub};
pub(crate) use fingerprints::Fingerprints;
pub use manifest::{Digest, Manifest, Summary};
pub(crate) use previous::Stored;
pub use recovery::Recovery;
pub use shelf::{FetchParts, ListCheckpoints, Part, Shelf};
pub(crate) use store::create_numbered_folder;
pub use store::{Loaded, Store, StoreError};
pub(crate) use watermark::Watermark;

/// A state that is on disk.
pub struct Checkpoint {
    /// The state.
    pub ledger: Ledger,
    /// Where consensus resumes, encoded.
    pub anchor: Bytes,
    /// The digests of its pages.
    pub manifest: Manifest,
}

impl Checkpoint {
    /// What peers compare.
    pub fn summary(&self) -> Summary {
        self.manifest.summary(self.ledger.height(), self.anchor.clone())
    }

    /// One of its pages. `disk` is the store that it was saved to or loaded from. This may block.
    fn page(&self, id: PageId, disk: &Disk) -> Result<Option<Vec<u8>>, StoreError> {
        match self.manifest.page(id) {
            Some(digest) if self.ledger.has_dropped_from(id) => disk.page(id, digest).map(Some),
            _ => Ok(self.ledger.page(id)),
        }
    }
}

pub(crate) fn attestation(ledger: &Ledger) -> Attestation {
    Attestation { height: ledger.height(), rules: ledger.rules_version(), digest: ledger.digest() }
}
