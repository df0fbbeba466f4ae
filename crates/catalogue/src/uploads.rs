//! Unfinished multipart uploads and their parts.

use std::collections::BTreeMap;

use metadata::checksum::{Checksum, Scheme};
use metadata::encryption::EncryptedPart;
use metadata::lock::Lock;
use metadata::names::{Name, Serial};
use metadata::{Headers, PartId, Tags, is_early, now_ms};
use protocol::{Claim, SectorId};
use serde::{Deserialize, Deserializer, Serialize};

use super::sql::{Db, all, changes, decoded, encoded, exists, first, run};
use super::{Basis, Catalogue, Result, buckets, serials, versions};

/// An upload's `size_bytes` counts only the parts that are still in the spool.
const GROW: &str =
    "UPDATE uploads SET size_bytes = size_bytes + ?1, total_bytes = total_bytes + ?2 WHERE id = ?3";
const FORGOTTEN_AT_ONCE: i64 = 1024;

/// What was said of a file when its upload began.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Plan {
    pub headers: Headers,
    pub scheme: Option<Scheme>,
    pub tags: Tags,
    /// None of its parts is saved in a sector before this.
    pub floor: SectorId,
    pub depositor: Option<String>,
    #[serde(deserialize_with = "unless_absent")]
    pub lock: Lock,
    /// An empty part that the lab's key opens, if the upload began with one.
    #[serde(deserialize_with = "unless_absent")]
    pub encryption: Option<EncryptedPart>,
}

/// For the last fields, which the records of b1aef5fb end without.
fn unless_absent<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    rest: D,
) -> std::result::Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

/// A part that is in the spool, or has been saved from there.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Part {
    pub size_bytes: u64,
    /// Names its file, and is checked again when that is read back.
    pub blake3: protocol::Checksum,
    /// Its ETag. For an encrypted part, that is no MD5.
    pub md5: [u8; 16],
    pub checksum: Option<Checksum>,
    /// Later than that of any part that it has replaced, whatever the clocks do.
    pub modified_ms: i64,
    #[serde(deserialize_with = "unless_absent")]
    pub encryption: Option<EncryptedPart>,
}

/// A part's file in the spool. Each sending has its own, so whoever replaces a part can remove its
/// file while another request, at any gateway, is sending the same bytes again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Spooled {
    pub part: PartId,
    pub sending: i64,
}

/// The outcome of a request to add a part.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Added {
    Done {
        replaced: Option<Spooled>,
        modified_ms: i64,
    },
    /// A completion that is in flight has the same plaintext, from another sending.
    Needless,
    /// It would take other bytes from under a completion that is in flight.
    BeingCompleted,
    NoSuchUpload,
}

impl Part {
    pub fn id(&self, upload: Serial, number: i32) -> PartId {
        PartId { upload, number, size_bytes: self.size_bytes, blake3: self.blake3 }
    }
}

impl Catalogue {
    pub async fn add_upload(&self, name: Name, plan: Plan) -> Result<Serial> {
        let write = move |db: Db| {
            let id = serials::next(db)?;
            insert(db, id, &name, now_ms(), &plan).map(|()| id)
        };
        self.db.write(write).await
    }

    /// An id alone finds nothing: it must be an upload to this name.
    pub async fn upload(&self, name: &Name, id: Serial) -> Result<Option<Plan>> {
        let sql = "SELECT plan FROM uploads WHERE id = ?1 AND bucket = ?2 AND key = ?3";
        let Name { bucket, key } = name.clone();
        self.db
            .read(move |db| decoded(db, sql, (id.0, buckets::id(db, &bucket)?, key.as_bytes())))
            .await
    }

    /// Notes that an upload copies a part from this version, as the newest of its own key.
    pub async fn note_basis(&self, upload: Serial, version: Serial) -> Result<()> {
        self.db.write(move |db| lower_basis(db, upload, version)).await
    }

    pub async fn basis_of(&self, upload: Serial) -> Result<Option<Basis>> {
        let sql = "SELECT basis FROM uploads WHERE id = ?1 AND basis > 0";
        let basis = |version| Basis { version: Serial(version), is_newest: true, tags: None };
        self.db.read(move |db| first(db, sql, (upload.0,), |row| row.get(0).map(basis))).await
    }

    pub async fn add_part(&self, part: Part, file: Spooled) -> Result<Added> {
        self.db.write(move |db| add_part(db, part.clone(), file)).await
    }

    /// The file that a part came in, unless other bytes have replaced it. A saved part's is removed.
    pub async fn spooled(&self, part: PartId) -> Result<Option<Spooled>> {
        let held = self.db.read(move |db| held_part(db, part.upload, part.number)).await?;
        Ok(held.filter(|held| held.part == part))
    }

    /// The size of an upload without its part of this number.
    pub async fn size_of_other_parts(&self, id: Serial, number: i32) -> Result<u64> {
        let read = move |db: Db| {
            let sql = "SELECT total_bytes FROM uploads WHERE id = ?1";
            let total: i64 = first(db, sql, (id.0,), |row| row.get(0))?.unwrap_or(0);
            let own = held_part(db, id, number)?.map_or(0, |held| held.part.size_bytes);
            Ok(total.max(0).cast_unsigned().saturating_sub(own))
        };
        self.db.read(read).await
    }

    pub async fn parts(&self, id: Serial) -> Result<BTreeMap<i32, Part>> {
        self.db.read(move |db| parts_of(db, id)).await
    }

    /// The claim of the entry that saved a part, if one has.
    pub async fn saved_part(&self, part: PartId) -> Result<Option<Claim>> {
        let read = move |db: Db| saved_as(db, part)?.map_or(Ok(None), |it| versions::claim(db, it));
        self.db.read(read).await
    }

    /// Forgets the saved parts of uploads that are over. An entry's claim is what keeps it from being
    /// charged again if it is read back, so each stays until a statement has counted it.
    pub async fn forget_saved_parts(&self) -> Result<()> {
        let forget_some = move |db: Db| {
            let sql = "SELECT version FROM saved_parts
                       WHERE version <= (SELECT billed_through FROM head)
                       AND version NOT IN (SELECT version FROM unbilled)
                       AND NOT EXISTS (SELECT 1 FROM uploads WHERE id = upload) LIMIT ?1";
            let done = all(db, sql, (FORGOTTEN_AT_ONCE,), |row| row.get::<i64>(0))?;
            for &version in &done {
                run(db, "DELETE FROM saved_parts WHERE version = ?1", (version,))?;
                run(db, "DELETE FROM copies WHERE version = ?1", (version,))?;
                run(db, "DELETE FROM claims WHERE version = ?1", (version,))?;
            }
            Ok(!done.is_empty())
        };
        while self.db.write(forget_some).await? {}
        Ok(())
    }

    /// How many uploads a tenant has aborted.
    pub async fn aborts(&self, tenant: String) -> Result<u64> {
        let sql = "SELECT count FROM aborts WHERE tenant = ?1";
        let read = move |db: Db| first(db, sql, (&tenant,), |row| row.get(0));
        Ok(self.db.read(read).await?.unwrap_or(0))
    }

    /// How many unfinished uploads a tenant has, and the size of their parts in the spool.
    pub async fn unfinished(&self, tenant: String) -> Result<(u64, u64)> {
        let sql = "SELECT count(*), CAST(coalesce(sum(size_bytes), 0) AS BIGINT)
                   FROM buckets CROSS JOIN uploads WHERE bucket = buckets.id AND tenant = ?1";
        let read = move |db: Db| first(db, sql, (&tenant,), |row| Ok((row.get(0)?, row.get(1)?)));
        Ok(self.db.read(read).await?.unwrap_or_default())
    }

    /// Ends the uploads that began before `cutoff_ms` and are not being completed, and lists the rest.
    pub async fn expire_uploads(&self, cutoff_ms: i64) -> Result<Vec<Serial>> {
        let write = move |db: Db| {
            let sql = "DELETE FROM uploads WHERE started_ms < ?1
                       AND NOT EXISTS (SELECT 1 FROM intents WHERE upload = uploads.id)";
            run(db, sql, (cutoff_ms,))?;
            all(db, "SELECT id FROM uploads ORDER BY id", (), |row| row.get(0).map(Serial))
        };
        self.db.write(write).await
    }
}

pub(crate) fn insert(db: Db, id: Serial, name: &Name, started_ms: i64, plan: &Plan) -> Result<()> {
    let bucket = buckets::id_or_new(db, &name.bucket, started_ms)?;
    let sql = "INSERT INTO uploads VALUES (?1, ?2, ?3, ?4, 0, ?5, 0, 0) ON CONFLICT DO NOTHING";
    run(db, sql, (id.0, bucket, name.key.as_bytes(), started_ms, encoded(plan)))
}

pub(crate) fn lower_basis(db: Db, upload: Serial, version: Serial) -> Result<()> {
    let sql = "UPDATE uploads SET basis = ?2 WHERE id = ?1 AND (basis = 0 OR basis > ?2)";
    run(db, sql, (upload.0, version.0))
}

pub(crate) fn add_part(db: Db, mut part: Part, file: Spooled) -> Result<Added> {
    let Spooled { part: id @ PartId { upload, number, .. }, sending } = file;
    let (replaced, before) = (held_part(db, upload, number)?, held(db, id)?);
    let old = replaced.map(|old| old.part);
    if part.encryption.is_some()
        && is_being_completed(db, upload)?
        && before.as_ref().is_some_and(|held| held.md5 == part.md5)
    {
        return Ok(Added::Needless);
    }
    // A completion pins the other parts, and so needs no protection for them.
    if old.is_some_and(|old| old != id && is_early(&old)) && is_being_completed(db, upload)? {
        return Ok(Added::BeingCompleted);
    }
    let spooled = spooled_bytes(db, id)? - old.map_or(Ok(0), |it| spooled_bytes(db, it))?;
    let total = id.size_bytes.cast_signed() - old.map_or(0, |it| it.size_bytes.cast_signed());
    if !changes(db, GROW, (spooled, total, upload.0))? {
        return Ok(Added::NoSuchUpload);
    }
    part.modified_ms = part.modified_ms.max(before.map_or(0, |held| held.modified_ms + 1));
    let sql = "INSERT INTO parts VALUES (?1, ?2, ?3, ?4)
               ON CONFLICT (upload, number) DO UPDATE SET part = ?3, sending = ?4";
    run(db, sql, (upload.0, number, encoded(&part), sending))?;
    Ok(Added::Done { replaced, modified_ms: part.modified_ms })
}

fn parts_of(db: Db, id: Serial) -> Result<BTreeMap<i32, Part>> {
    let sql = "SELECT number, part FROM parts WHERE upload = ?1";
    Ok(all(db, sql, (id.0,), |row| Ok((row.get(0)?, row.decode(1)?)))?.into_iter().collect())
}

/// Whether none of these parts of one upload has been replaced.
pub(crate) fn holds_all(db: Db, parts: &[PartId]) -> Result<bool> {
    let Some(&PartId { upload, .. }) = parts.first() else { return Ok(true) };
    let held = parts_of(db, upload)?;
    Ok(parts
        .iter()
        .all(|id| held.get(&id.number).is_some_and(|it| it.id(upload, id.number) == *id)))
}

/// The part that is held under this one's number.
pub(crate) fn held(db: Db, id: PartId) -> Result<Option<Part>> {
    decoded(
        db,
        "SELECT part FROM parts WHERE upload = ?1 AND number = ?2",
        (id.upload.0, id.number),
    )
}

pub(crate) fn is_open(db: Db, id: Serial) -> Result<bool> {
    exists(db, "SELECT 1 FROM uploads WHERE id = ?1", (id.0,))
}

/// An abort that is in flight names the upload too, but is in no bucket.
pub(crate) fn is_being_completed(db: Db, id: Serial) -> Result<bool> {
    exists(db, "SELECT 1 FROM intents WHERE upload = ?1 AND bucket <> ''", (id.0,))
}

/// The version of the entry that saved a part, if one has.
pub(crate) fn saved_as(db: Db, part: PartId) -> Result<Option<Serial>> {
    let sql =
        "SELECT version FROM saved_parts WHERE upload = ?1 AND number = ?2 AND blake3 = ?3 LIMIT 1";
    first(db, sql, (part.upload.0, part.number, &part.blake3.0[..]), |row| row.get(0).map(Serial))
}

/// Takes in a part's entry. Its upload may be over, or unknown to a rebuilt catalogue.
pub(crate) fn record_part(db: Db, version: Serial, part: PartId) -> Result<()> {
    let PartId { upload, number, blake3, .. } = part;
    if held_part(db, upload, number)?.is_some_and(|held| held.part == part) {
        run(db, GROW, (-spooled_bytes(db, part)?, 0i64, upload.0))?;
    }
    let row = (version.0, upload.0, number, &blake3.0[..]);
    run(db, "INSERT INTO saved_parts VALUES (?1, ?2, ?3, ?4)", row)
}

fn held_part(db: Db, id: Serial, number: i32) -> Result<Option<Spooled>> {
    let sql = "SELECT part, sending FROM parts WHERE upload = ?1 AND number = ?2";
    first(db, sql, (id.0, number), |row| {
        Ok(Spooled { part: row.decode::<Part>(0)?.id(id, number), sending: row.get(1)? })
    })
}

fn spooled_bytes(db: Db, part: PartId) -> Result<i64> {
    Ok(if saved_as(db, part)?.is_some() { 0 } else { part.size_bytes.cast_signed() })
}

/// Ends an upload, and remembers the version that it became, for a retry of its completion.
pub(crate) fn record_completion(db: Db, id: Serial, version: Serial) -> Result<()> {
    run(db, "INSERT INTO completions VALUES (?1, ?2) ON CONFLICT DO NOTHING", (id.0, version.0))?;
    remove(db, id)
}

pub(crate) fn record_abort(db: Db, tenant: &str, id: Serial) -> Result<()> {
    let sql = "INSERT INTO aborts VALUES (?1, 1)
               ON CONFLICT (tenant) DO UPDATE SET count = aborts.count + 1";
    run(db, sql, (tenant,))?;
    remove(db, id)
}

fn remove(db: Db, id: Serial) -> Result<()> {
    run(db, "DELETE FROM uploads WHERE id = ?1", (id.0,))
}

pub(crate) fn forget_completion(db: Db, id: Serial) -> Result<()> {
    run(db, "DELETE FROM completions WHERE upload = ?1", (id.0,))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_that_b1aef5fb_began_has_no_lock_and_no_key() {
        let plan: Plan = codec::decode(&[0, 0, 0, 9, 1, 1, b'd']).unwrap();
        assert_eq!((plan.floor, plan.depositor), (SectorId(9), Some("d".into())));
        assert_eq!((plan.lock, plan.encryption), (Lock::default(), None));
        let old = (5_u64, protocol::Checksum([1; 32]), [2_u8; 16], None::<Checksum>, 3_i64);
        let part: Part = codec::decode(&codec::encode(&old)).unwrap();
        assert_eq!((part.modified_ms, part.encryption), (3, None));
    }
}
