//! The access keys that have been revoked.
//!
//! Each is recorded as a deleted bucket of the gateway's own, named after the key. A bucket's
//! deletion is saved on the network, saved again for good, and found by a rebuild, which is just what
//! a revocation needs.

use std::collections::BTreeSet;

use metadata::names::Bucket;
use metadata::{Kind, Metadata, now_ms};
use protocol::{Credits, Window};

use super::sql::{Db, all};
use super::{Catalogue, Result, Term, buckets, serials};

const PREFIX: &str = "revoked-key-";

impl Catalogue {
    /// The ids of all keys that have been revoked.
    pub async fn revoked_keys(&self) -> Result<BTreeSet<String>> {
        let sql = "SELECT name FROM buckets WHERE tenant = ?1";
        let names = self.db.read(move |db| all(db, sql, ("",), |row| row.get::<String>(0))).await?;
        Ok(names.iter().filter_map(|name| name.strip_prefix(PREFIX)).map(Into::into).collect())
    }

    /// It needs no network. [`Catalogue::bucket_entries_ending_by`] then gives the entries to save.
    pub async fn note_revoked_keys(&self, ids: Vec<String>) -> Result<()> {
        let (modified_ms, charge) = (now_ms(), Credits::ZERO);
        let entry = Metadata { modified_ms, charge, kind: Kind::Deletion, rent: None };
        let write = move |db: Db| {
            for id in &ids {
                let bucket = Bucket { tenant: String::new(), name: format!("{PREFIX}{id}") };
                let unsaved = Term { version: serials::next(db)?, ends: Window(0) };
                buckets::record(
                    db,
                    buckets::id_or_new(db, &bucket, modified_ms)?,
                    unsaved,
                    &entry,
                )?;
            }
            Ok(())
        };
        self.db.write(write).await
    }
}
