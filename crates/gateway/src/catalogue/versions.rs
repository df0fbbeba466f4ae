//! Recording a receipt, and finding it again.

use std::sync::Arc;

use super::sql::{Db, all, changes, decoded, encoded, first, run};
use super::{Catalogue, CatalogueError, Result, buckets, burials, intents, uploads};
use crate::metadata::{File, Metadata};
use crate::names::{Bucket, Name, Serial};
use protocol::{Claim, Receipt, SectorId, Window};

/// How far down a key's history a repeated completion looks for its upload.
const RECENT_VERSIONS: i64 = 64;

/// A bucket's short name, and a key in it.
pub(super) type Key<'a> = (i64, &'a [u8]);

/// One version of a key: a file or a deletion.
#[derive(Debug, Clone)]
pub(crate) struct Version {
    pub(crate) id: Serial,
    pub(crate) metadata: Metadata,
    pub(crate) claim: Claim,
}

impl Catalogue {
    /// Durably takes in all that follows from a receipt: the version, the charge, and the end of
    /// its multipart upload.
    pub(crate) async fn record(&self, receipt: Arc<Receipt>) -> Result<()> {
        let witness = self.witness.clone();
        let write = move |db: Db| {
            let version = Serial(receipt.claim.entry.label.version.cast_signed());
            intents::remove(db, version)?;
            let sql = "INSERT INTO claims VALUES (?1, ?2) ON CONFLICT DO NOTHING";
            if changes(db, sql, (version.0, encoded(&receipt.claim)))? {
                record(db, version, &receipt)?;
                witness.get().map(|witness| witness.saw(version)).transpose()?;
            }
            Ok(())
        };
        self.db.write(write).await
    }

    /// One version of a key, or else its newest.
    pub(crate) async fn version(&self, name: &Name, id: Option<Serial>) -> Result<Option<Version>> {
        self.check_settled(&name.bucket, Some(&name.key)).await?;
        let name = name.clone();
        let ages = id.map_or((i64::MIN, 0), |id| (-id.0, -id.0));
        let read =
            move |db: Db| history(db, &name, ages, 1)?.pop().map(|id| load(db, id)).transpose();
        self.db.read(read).await
    }

    /// When a version of anything was written, if it was.
    pub(crate) async fn modified_ms(&self, id: Serial) -> Result<Option<i64>> {
        Ok(self.db.read(move |db| find(db, id)).await?.map(|found| found.metadata.modified_ms))
    }

    /// The version that completed a multipart upload, unless it is buried under many later ones.
    pub(crate) async fn completion(&self, name: &Name, upload: Serial) -> Result<Option<Version>> {
        let name = name.clone();
        let read = move |db: Db| {
            for id in history(db, &name, (i64::MIN, -upload.0), RECENT_VERSIONS)? {
                let version = load(db, id)?;
                if version.file().is_some_and(|file| file.upload == Some(upload)) {
                    return Ok(Some(version));
                }
            }
            Ok(None)
        };
        self.db.read(read).await
    }

    /// Puts a claim's certificates back.
    pub(crate) async fn receipt(&self, claim: Claim) -> Result<Receipt> {
        let sql = "SELECT certificate FROM certificates WHERE sector = ?1 AND segments = ?2";
        let read = move |db: Db| {
            let certificate = |(sector, segments): (SectorId, u32)| {
                let found = decoded(db, sql, (sector.0, segments))?;
                found.ok_or_else(|| CatalogueError::new("a certificate is missing"))
            };
            let certificates = claim.certificates().into_iter().map(certificate);
            Ok(Receipt { certificates: certificates.collect::<Result<_>>()?, claim })
        };
        self.db.read(read).await
    }
}

impl Version {
    pub(crate) fn file(&self) -> Option<&File> {
        self.metadata.kind.file()
    }
}

fn record(db: Db, version: Serial, receipt: &Receipt) -> Result<()> {
    let label = &receipt.claim.entry.label;
    let entry = Metadata::of(label)?;
    for certificate in &receipt.certificates {
        let saved = &certificate.statement;
        let row = (saved.sector.0, saved.segments, encoded(certificate));
        run(db, "INSERT INTO certificates VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING", row)?;
    }
    let bucket = Bucket { tenant: label.tenant.clone(), name: label.bucket.clone() };
    let id = buckets::id_or_new(db, &bucket, entry.modified_ms)?;
    let sql = "INSERT INTO usage VALUES (?1, ?2, ?3, ?4, 0) ON CONFLICT (tenant) DO UPDATE
               SET spent = usage.spent + ?2, size_bytes = usage.size_bytes + ?3,
                   files = usage.files + ?4";
    let (size_bytes, files) = entry.kind.file().map_or((0, 0u64), |file| (file.size_bytes, 1));
    run(db, sql, (&label.tenant, entry.charge.0, size_bytes, files))?;
    if label.key.is_empty() {
        return buckets::record(db, id, version, &entry);
    }
    add_version(db, (id, label.key.as_bytes()), version, &entry, receipt.ends())?;
    let upload = entry.kind.file().and_then(|file| file.upload);
    upload.map_or(Ok(()), |upload| uploads::remove(db, upload))
}

/// The newest version decides whether the key is listed, whichever was recorded last.
fn add_version(db: Db, name: Key, version: Serial, entry: &Metadata, ends: Window) -> Result<()> {
    let ((bucket, key), file, before) = (name, entry.kind.file(), newest(db, name)?);
    let (size_bytes, etag) = (file.map_or(0, |f| f.size_bytes), file.map(|f| &f.etag));
    let row = (bucket, key, -version.0, entry.modified_ms, size_bytes, etag);
    run(db, "INSERT INTO versions VALUES (?1, ?2, ?3, ?4, ?5, ?6)", row)?;
    match before {
        Some((newer, _)) if newer > version => return burials::note(db, name, newer, Window(0)),
        Some(_) => burials::note(db, name, version, ends)?,
        None => {}
    }
    let list = "INSERT INTO objects VALUES (?1, ?2, ?3)
                ON CONFLICT (bucket, key) DO UPDATE SET age = ?3";
    match file {
        Some(_) => run(db, list, (bucket, key, -version.0)),
        None => run(db, "DELETE FROM objects WHERE bucket = ?1 AND key = ?2", name),
    }
}

/// A key's newest version, and its etag if it is a file.
pub(super) fn newest(db: Db, key: Key) -> Result<Option<(Serial, Option<String>)>> {
    let sql = "SELECT -age, etag FROM versions WHERE bucket = ?1 AND key = ?2 ORDER BY age LIMIT 1";
    first(db, sql, key, |row| Ok((Serial(row.get(0)?), row.get(1)?)))
}

/// A key's versions between two ages, newest first.
pub(super) fn history(db: Db, name: &Name, ages: (i64, i64), limit: i64) -> Result<Vec<Serial>> {
    let sql = "SELECT -age FROM versions WHERE bucket = ?1 AND key = ?2 AND age BETWEEN ?3 AND ?4
               ORDER BY age LIMIT ?5";
    let params = (buckets::id(db, &name.bucket)?, name.key.as_bytes(), ages.0, ages.1, limit);
    all(db, sql, params, |row| row.get(0).map(Serial))
}

pub(super) fn load(db: Db, id: Serial) -> Result<Version> {
    find(db, id)?.ok_or_else(|| CatalogueError::new("a claim is missing"))
}

fn find(db: Db, id: Serial) -> Result<Option<Version>> {
    let claim: Option<Claim> = decoded(db, "SELECT claim FROM claims WHERE version = ?1", (id.0,))?;
    claim
        .map(|claim| Ok(Version { id, metadata: Metadata::of(&claim.entry.label)?, claim }))
        .transpose()
}
