//! The digest of every page, in buckets, so that two states are compared in two small steps.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ledger::PageId;
use serde::{Deserialize, Serialize};

codec::byte_string! {
    /// The hash of a page, a bucket's listing or a summary.
    Digest, 32
}

impl Digest {
    /// The digest of these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

/// The pages of one bucket.
pub(super) type Listing = BTreeMap<PageId, Digest>;

/// Which pages a state has. Clones share the buckets that neither changes.
#[derive(Clone)]
pub struct Manifest(Vec<Arc<Bucket>>);

#[derive(Clone, Default)]
struct Bucket {
    pages: Listing,
    digest: OnceLock<Digest>,
}

/// A few kilobytes that fix every byte of a checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The last block in it.
    pub height: u64,
    /// Where consensus resumes, encoded.
    pub anchor: Bytes,
    /// The digest of each bucket's listing.
    pub buckets: Vec<Digest>,
}

impl Summary {
    pub(crate) fn digest(&self) -> Digest {
        Digest::of(&codec::encode(self))
    }
}

impl Default for Manifest {
    fn default() -> Self {
        Self(vec![Arc::default(); 1 << u8::BITS])
    }
}

impl Manifest {
    /// Notes a page's new digest, or that it is gone.
    pub(super) fn record(&mut self, id: PageId, digest: Option<Digest>) {
        let bucket = Arc::make_mut(&mut self.0[usize::from(bucket_of(id))]);
        bucket.digest.take();
        match digest {
            Some(digest) => bucket.pages.insert(id, digest),
            None => bucket.pages.remove(&id),
        };
    }

    pub(super) fn page(&self, id: PageId) -> Option<Digest> {
        self.listing(bucket_of(id)).get(&id).copied()
    }

    pub(super) fn listing(&self, bucket: u8) -> &Listing {
        &self.0[usize::from(bucket)].pages
    }

    pub(super) fn bucket(&self, bucket: u8) -> Digest {
        let Bucket { pages, digest } = &*self.0[usize::from(bucket)];
        *digest.get_or_init(|| Digest::of(&codec::encode(pages)))
    }

    pub(super) fn summary(&self, height: u64, anchor: Bytes) -> Summary {
        Summary { height, anchor, buckets: (0..=u8::MAX).map(|index| self.bucket(index)).collect() }
    }
}

/// Fibonacci hashing, which spreads runs of numbers evenly. It is part of the stored format.
fn bucket_of(id: PageId) -> u8 {
    (id.number.wrapping_add(id.table.into()).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}
