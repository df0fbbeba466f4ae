//! The last few checkpoints, kept in memory for verifiers that are catching up.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use codec::AtMost;
use daemon::{blocking, lock};
use ledger::PageId;
use protocol::{Call, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::{Checkpoint, Digest, Disk, Summary};

/// Each costs only the pages that have changed since.
pub(super) const CHECKPOINTS_KEPT: usize = 8;
const FETCHES_AT_ONCE: usize = 4;
/// A reply takes no more parts once it is this long.
pub(super) const FULL_REPLY_BYTES: usize = 16 << 20;
/// The most parts in a reply.
pub(super) const BATCH_PARTS: usize = 128;

/// Asks which checkpoints a verifier can serve.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListCheckpoints;

impl Call for ListCheckpoints {
    const NAME: &'static str = "verifier/checkpoints/1";
    const MAX_REPLY_BYTES: usize = 4 << 20;
    type Reply = Vec<Summary>;
}

/// A piece of a checkpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// The listing of one bucket of the manifest.
    Bucket(u8),
    /// One page.
    Page(PageId),
}

/// Asks for parts by their digests, so that any checkpoint which has them will do.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FetchParts(pub Vec<(Part, Digest)>);

impl Call for FetchParts {
    const NAME: &'static str = "verifier/parts/1";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    const MAX_REPLY_BYTES: usize = 8 * FULL_REPLY_BYTES;
    /// In order. It may stop short, and has `None` for a part that is no longer kept.
    type Reply = AtMost<Option<Bytes>, BATCH_PARTS>;
}

/// The checkpoints that can be served.
pub struct Shelf {
    kept: Mutex<VecDeque<Arc<Checkpoint>>>,
    disk: Mutex<Disk>,
    fetches: Arc<Semaphore>,
}

impl Default for Shelf {
    fn default() -> Self {
        Self {
            kept: Mutex::default(),
            disk: Mutex::default(),
            fetches: Semaphore::new(FETCHES_AT_ONCE).into(),
        }
    }
}

impl Shelf {
    /// Names the store that has the pages which the checkpoints' ledgers have dropped.
    pub fn read_from(&self, disk: Disk) {
        *lock(&self.disk) = disk;
    }

    pub(crate) fn disk(&self) -> Disk {
        lock(&self.disk).clone()
    }

    /// Adds a checkpoint, in place of the oldest if need be.
    pub fn add(&self, checkpoint: Arc<Checkpoint>) {
        let mut kept = lock(&self.kept);
        kept.truncate(CHECKPOINTS_KEPT - 1);
        kept.push_front(checkpoint);
    }

    /// Frees them all.
    pub fn clear(&self) {
        lock(&self.kept).clear();
    }

    /// Answers [`ListCheckpoints`].
    pub fn list(&self) -> Vec<Summary> {
        lock(&self.kept).iter().map(|checkpoint| checkpoint.summary()).collect()
    }

    /// Answers [`FetchParts`].
    pub async fn fetch(&self, FetchParts(wanted): FetchParts) -> <FetchParts as Call>::Reply {
        let turn = self.fetches.clone().acquire_owned().await;
        let (kept, disk) = (lock(&self.kept).clone(), self.disk());
        blocking(move || {
            let (_turn, mut reply_bytes) = (turn, 0);
            let next = |&(part, digest): &(Part, Digest)| {
                (reply_bytes < FULL_REPLY_BYTES).then(|| {
                    let found =
                        kept.iter().find_map(|checkpoint| find(checkpoint, &disk, part, digest));
                    found.inspect(|bytes| reply_bytes += bytes.len()).map(Bytes::from)
                })
            };
            AtMost(wanted.iter().take(BATCH_PARTS).map_while(next).collect())
        })
        .await
    }
}

fn find(checkpoint: &Checkpoint, disk: &Disk, part: Part, digest: Digest) -> Option<Vec<u8>> {
    let manifest = &checkpoint.manifest;
    match part {
        Part::Bucket(index) if manifest.bucket(index) == digest => {
            Some(codec::encode(manifest.listing(index)))
        }
        Part::Page(id) if manifest.page(id) == Some(digest) => checkpoint.page(id, disk).ok()?,
        _ => None,
    }
}
