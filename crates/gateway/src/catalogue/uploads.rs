//! Unfinished multipart uploads and their parts.

use std::collections::BTreeMap;

use protocol::{Claim, SectorId};
use serde::{Deserialize, Serialize};

use super::sql::{Db, all, changes, decoded, encoded, exists, first, run};
use super::{Catalogue, Result, buckets, gaps, serials, versions};
use crate::checksum::{Checksum, Scheme};
use crate::metadata::{Headers, PartId, Tags, now_ms};
use crate::names::{Name, Serial};

/// An upload's `size_bytes` counts only the parts that are still in the spool.
const GROW: &str = "UPDATE uploads SET size_bytes = size_bytes + ?1 WHERE id = ?2";
const FORGOTTEN_AT_ONCE: i64 = 1024;

/// What was said of a file when its upload began.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub(crate) headers: Headers,
    pub(crate) scheme: Option<Scheme>,
    pub(crate) tags: Tags,
    /// None of its parts is saved in a sector before this.
    pub(crate) floor: SectorId,
    pub(crate) depositor: Option<String>,
}

/// A part that is in the spool, or has been saved from there.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) size_bytes: u64,
    /// Names its file, and is checked again when that is read back.
    pub(crate) blake3: protocol::Checksum,
    pub(crate) md5: [u8; 16],
    pub(crate) checksum: Option<Checksum>,
    pub(crate) modified_ms: i64,
}

impl Part {
    pub(crate) fn id(&self, upload: Serial, number: i32) -> PartId {
        PartId { upload, number, size_bytes: self.size_bytes, blake3: self.blake3 }
    }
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
            let old = held_part(db, id, number)?;
            let spooled = |part: &Part| spooled_bytes(db, part.id(id, number));
            let growth = spooled(&part)? - old.as_ref().map_or(Ok(0), spooled)?;
            if !changes(db, GROW, (growth, id.0))? {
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

    /// The claim of the entry that saved a part, if one has.
    pub(crate) async fn saved_part(&self, part: PartId) -> Result<Option<Claim>> {
        let read = move |db: Db| saved_as(db, part)?.map_or(Ok(None), |it| versions::claim(db, it));
        self.db.read(read).await
    }

    /// Forgets the saved parts of uploads that are over. An entry's claim is what keeps it from being
    /// charged again if it is read back, so each stays until a statement has counted it.
    pub(crate) async fn forget_saved_parts(&self) -> Result<()> {
        let forget_some = move |db: Db| {
            let sql = "SELECT version FROM saved_parts
                       WHERE version <= (SELECT billed_through FROM head)
                       AND version NOT IN (SELECT version FROM unbilled)
                       AND NOT EXISTS (SELECT 1 FROM uploads WHERE id = upload) LIMIT ?1";
            let done = all(db, sql, (FORGOTTEN_AT_ONCE,), |row| row.get::<i64>(0))?;
            if gaps::any(db)? {
                return Ok(false);
            }
            for &version in &done {
                run(db, "DELETE FROM saved_parts WHERE version = ?1", (version,))?;
                run(db, "DELETE FROM claims WHERE version = ?1", (version,))?;
            }
            Ok(!done.is_empty())
        };
        while self.db.write(forget_some).await? {}
        Ok(())
    }

    /// How many unfinished uploads a tenant has, and the size of their parts in the spool.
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

/// The version of the entry that saved a part, if one has.
pub(super) fn saved_as(db: Db, part: PartId) -> Result<Option<Serial>> {
    let sql =
        "SELECT version FROM saved_parts WHERE upload = ?1 AND number = ?2 AND blake3 = ?3 LIMIT 1";
    first(db, sql, (part.upload.0, part.number, &part.blake3.0[..]), |row| row.get(0).map(Serial))
}

/// Takes in a part's entry. Its upload may be over, or unknown to a rebuilt catalogue.
pub(super) fn record_part(db: Db, version: Serial, part: PartId) -> Result<()> {
    let PartId { upload, number, blake3, .. } = part;
    if held_part(db, upload, number)?.is_some_and(|held| held.blake3 == blake3) {
        run(db, GROW, (-spooled_bytes(db, part)?, upload.0))?;
    }
    let row = (version.0, upload.0, number, &blake3.0[..]);
    run(db, "INSERT INTO saved_parts VALUES (?1, ?2, ?3, ?4)", row)
}

fn held_part(db: Db, id: Serial, number: i32) -> Result<Option<Part>> {
    decoded(db, "SELECT part FROM parts WHERE upload = ?1 AND number = ?2", (id.0, number))
}

fn spooled_bytes(db: Db, part: PartId) -> Result<i64> {
    Ok(if saved_as(db, part)?.is_some() { 0 } else { part.size_bytes.cast_signed() })
}

/// Ends an upload, and remembers the version that it became, for a retry of its completion.
pub(super) fn record_completion(db: Db, id: Serial, version: Serial) -> Result<()> {
    run(db, "INSERT INTO completions VALUES (?1, ?2) ON CONFLICT DO NOTHING", (id.0, version.0))?;
    remove(db, id)
}

pub(super) fn remove(db: Db, id: Serial) -> Result<()> {
    run(db, "DELETE FROM uploads WHERE id = ?1", (id.0,))
}

pub(super) fn forget_completion(db: Db, id: Serial) -> Result<()> {
    run(db, "DELETE FROM completions WHERE upload = ?1", (id.0,))
}
