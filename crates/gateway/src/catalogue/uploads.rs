//! Unfinished multipart uploads and their parts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::sql::{Db, all, changes, decoded, encoded, exists, first, run};
use super::{Catalogue, Result, buckets, serials};
use crate::checksum::{Checksum, Scheme};
use crate::metadata::{Headers, Tags, now_ms};
use crate::names::{Name, Serial};

const REMOVE: &str = "DELETE FROM uploads WHERE id = ?1";

/// What was said of a file when its upload began.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub(crate) headers: Headers,
    pub(crate) scheme: Option<Scheme>,
    pub(crate) tags: Tags,
    pub(crate) depositor: Option<String>,
}

/// A part that is in the spool.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) size_bytes: u64,
    /// Names its file, and is checked again when that is read back.
    pub(crate) blake3: protocol::Checksum,
    pub(crate) md5: [u8; 16],
    pub(crate) checksum: Option<Checksum>,
    pub(crate) modified_ms: i64,
}

/// The outcome of a request to abort an upload.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Abort {
    /// The upload is over, and will never be saved.
    Done,
    /// A completion is in flight, and a save cannot be called back.
    BeingCompleted,
    NoSuchUpload,
}

impl Catalogue {
    pub(crate) async fn add_upload(&self, name: Name, plan: Plan) -> Result<Serial> {
        let write = move |db: Db| {
            let id = serials::next(db)?;
            let bucket = buckets::id_or_new(db, &name.bucket, now_ms())?;
            let row = (id.0, bucket, name.key.as_bytes(), now_ms(), encoded(&plan));
            run(db, "INSERT INTO uploads VALUES (?1, ?2, ?3, ?4, 0, ?5)", row).map(|_| id)
        };
        self.db.write(write).await
    }

    /// An id alone finds nothing: it must be an upload to this name.
    pub(crate) async fn upload(&self, name: &Name, id: Serial) -> Result<Option<Plan>> {
        let sql = "SELECT plan FROM uploads WHERE id = ?1 AND bucket = ?2 AND key = ?3";
        let Name { bucket, key } = name.clone();
        self.db
            .read(move |db| decoded(db, sql, (id.0, buckets::id(db, &bucket)?, key.as_bytes())))
            .await
    }

    /// Returns `None` if the upload is over, and otherwise the part that this one replaced.
    pub(crate) async fn add_part(
        &self,
        id: Serial,
        number: i32,
        part: Part,
    ) -> Result<Option<Option<Part>>> {
        let write = move |db: Db| {
            let sql = "SELECT part FROM parts WHERE upload = ?1 AND number = ?2";
            let old: Option<Part> = decoded(db, sql, (id.0, number))?;
            let growth = part.size_bytes.wrapping_sub(old.as_ref().map_or(0, |old| old.size_bytes));
            let sql = "UPDATE uploads SET size_bytes = size_bytes + ?1 WHERE id = ?2";
            if !changes(db, sql, (growth.cast_signed(), id.0))? {
                return Ok(None);
            }
            let sql = "INSERT INTO parts VALUES (?1, ?2, ?3)
                       ON CONFLICT (upload, number) DO UPDATE SET part = ?3";
            run(db, sql, (id.0, number, encoded(&part)))?;
            Ok(Some(old))
        };
        self.db.write(write).await
    }

    pub(crate) async fn parts(&self, id: Serial) -> Result<BTreeMap<i32, Part>> {
        let sql = "SELECT number, part FROM parts WHERE upload = ?1";
        let read = move |db: Db| all(db, sql, (id.0,), |row| Ok((row.get(0)?, row.decode(1)?)));
        Ok(self.db.read(read).await?.into_iter().collect())
    }

    /// A completion begins in one transaction too, so exactly one of the two wins.
    pub(crate) async fn abort_upload(&self, id: Serial) -> Result<Abort> {
        let write = move |db: Db| {
            if exists(db, "SELECT 1 FROM intents WHERE upload = ?1", (id.0,))? {
                return Ok(Abort::BeingCompleted);
            }
            let was_open = changes(db, REMOVE, (id.0,))?;
            Ok(if was_open { Abort::Done } else { Abort::NoSuchUpload })
        };
        self.db.write(write).await
    }

    /// How many unfinished uploads a tenant has, and the size of their parts.
    pub(crate) async fn unfinished(&self, tenant: String) -> Result<(u64, u64)> {
        let sql = "SELECT count(*), CAST(coalesce(sum(size_bytes), 0) AS BIGINT)
                   FROM buckets CROSS JOIN uploads WHERE bucket = buckets.id AND tenant = ?1";
        let read = move |db: Db| first(db, sql, (&tenant,), |row| Ok((row.get(0)?, row.get(1)?)));
        Ok(self.db.read(read).await?.unwrap_or_default())
    }

    /// Ends the uploads that began before `cutoff_ms` and are not being completed, and lists the rest.
    pub(crate) async fn expire_uploads(&self, cutoff_ms: i64) -> Result<Vec<Serial>> {
        let write = move |db: Db| {
            let sql = "DELETE FROM uploads WHERE started_ms < ?1
                       AND NOT EXISTS (SELECT 1 FROM intents WHERE upload = uploads.id)";
            run(db, sql, (cutoff_ms,))?;
            all(db, "SELECT id FROM uploads ORDER BY id", (), |row| row.get(0).map(Serial))
        };
        self.db.write(write).await
    }
}

pub(super) fn is_open(db: Db, id: Serial) -> Result<bool> {
    exists(db, "SELECT 1 FROM uploads WHERE id = ?1", (id.0,))
}

/// Ends an upload, and remembers the version that it became, for a retry of its completion.
pub(super) fn record_completion(db: Db, id: Serial, version: Serial) -> Result<()> {
    run(db, "INSERT INTO completions VALUES (?1, ?2) ON CONFLICT DO NOTHING", (id.0, version.0))?;
    run(db, REMOVE, (id.0,))
}

pub(super) fn forget_completion(db: Db, id: Serial) -> Result<()> {
    run(db, "DELETE FROM completions WHERE upload = ?1", (id.0,))
}
