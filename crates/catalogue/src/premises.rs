//! What a write read while it was being prepared. The transaction that gives it its serial reads all
//! of that again, so that it has the effect that it would have if it ran alone at that serial.

use std::collections::HashMap;

use metadata::PartId;
use metadata::lock::BucketLock;
use metadata::names::{Bucket, Serial};
use protocol::Checksum;

use super::sql::Db;
use super::{Result, Turn, settings, uploads, versions};

/// What a new file rests on, besides any [`Basis`](super::Basis).
#[derive(Debug, Clone, Default)]
pub struct Premises {
    /// Its bucket's default, unless it has a retention of its own.
    pub default_lock: Option<BucketLock>,
    /// The parts that it is made of, if it completes an upload.
    pub parts: Vec<PartId>,
    /// If it pays in full: the key's newest version when it was priced, and the checksums of its
    /// bytes. A later version with those bytes would make it a resend, at the price of a copy.
    pub new_bytes: Option<(Serial, Vec<Checksum>)>,
}

/// The buckets' defaults, which a group of writes reads once.
pub(crate) type DefaultLocks = HashMap<Bucket, BucketLock>;

impl Premises {
    /// What the write is told if one of them no longer holds.
    pub(crate) fn check(
        &self,
        db: Db,
        defaults: &mut DefaultLocks,
        bucket: &Bucket,
        newest: Option<Serial>,
    ) -> Result<Option<Turn>> {
        if !uploads::holds_all(db, &self.parts)? {
            return Ok(Some(Turn::Outdated));
        }
        if let Some(assumed) = self.default_lock {
            if !defaults.contains_key(bucket) {
                defaults.insert(bucket.clone(), settings::default_lock(db, bucket)?);
            }
            if defaults[bucket] != assumed {
                return Ok(Some(Turn::Stale));
            }
        }
        if let Some((seen, checksums)) = &self.new_bytes
            && let Some(later) = newest.filter(|newest| newest > seen)
            // A version whose record has rotted can still be replaced.
            && let Ok(Some(claim)) = versions::claim(db, later)
            && claim.entry.parts().iter().map(|part| &part.checksum).eq(checksums)
        {
            return Ok(Some(Turn::Stale));
        }
        Ok(None)
    }
}
