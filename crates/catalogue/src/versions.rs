//! Finding a version, and its receipt.

use std::collections::BTreeSet;

use metadata::checksum::Scheme;
use metadata::lock::Lock;
use metadata::names::{Name, Serial};
use metadata::{File, Kind, Metadata};
use protocol::{
    CertificateId, Certified, Claim, Contents, DeletionId, Receipt, Saved, SectorId, Window,
};

use super::sql::{Db, Row, all, all_rows, decoded, encoded, exists, first, run};
use super::{Catalogue, CatalogueError, Result, buckets, locks};

/// A bucket's short name, and a key in it.
pub(crate) type Key<'a> = (i64, &'a [u8]);

/// A version's claim, and that of the newest entry with its tags, if it has one.
pub(crate) const CLAIM_AND_TAGS: &str = "
    SELECT claim FROM claims
    WHERE version IN (?1, (SELECT max(version) FROM tag_entries WHERE file = ?1))";

/// One version of a key: a file or a deletion.
#[derive(Debug, Clone)]
pub struct Version {
    pub id: Serial,
    /// A file's tags are those that it has now, which may not be those in its claim.
    pub metadata: Metadata,
    pub claim: Claim,
    /// The entry that gave it those tags, which may be its own.
    pub tagged_by: Serial,
    /// See [`Term`].
    pub ends: Window,
    /// Its lock, if that was read with it and nothing puts it in doubt. See [`Catalogue::lock`].
    pub sure_lock: Option<Lock>,
}

/// The window until which a version is known to last. Anyone may have renewed it since.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Term {
    pub version: Serial,
    pub ends: Window,
}

impl Catalogue {
    /// One version of a key, or else its newest.
    pub async fn version(&self, name: &Name, id: Option<Serial>) -> Result<Option<Version>> {
        self.check_settled(&name.bucket, Some(&name.key)).await?;
        let name = name.clone();
        let ages = id.map_or((i64::MIN, 0), |id| (-id.0, -id.0));
        let has_locks = self.has_table_of_locks().await?;
        let read = move |db: Db| {
            let found = history(db, &name, ages, 1)?.pop().map_or(Ok(None), |it| load(db, it))?;
            let file = found.as_ref().filter(|it| has_locks && it.file().is_some());
            // A lock that has rotted fails only those who ask for it.
            let lock = file.and_then(|it| locks::newest(db, it.id).ok());
            Ok((found, lock))
        };
        let (found, lock) = self.db.read(read).await?;
        let is_sure =
            |(set_by, lock): &_| !self.predates_a_loss(*set_by) && !self.doubts_lock(*set_by, lock);
        let sure_lock = lock.filter(is_sure).map(|(_, lock)| lock);
        Ok(found.map(|found| Version { sure_lock, ..found }))
    }

    /// When each of the key's last few files before this one was written. Concurrent writes
    /// take their times in any order.
    pub async fn times_before(&self, name: &Name, id: Serial) -> Result<Vec<i64>> {
        let sql = "SELECT modified_ms FROM versions
                   WHERE bucket = ?1 AND key = ?2 AND age > ?3 AND etag IS NOT NULL
                   ORDER BY age LIMIT 256";
        let name = name.clone();
        let read = move |db: Db| {
            let params = (buckets::id(db, &name.bucket)?, name.key.as_bytes(), -id.0);
            all(db, sql, params, |row| row.get(0))
        };
        self.db.read(read).await
    }

    /// The ids that clients sent with a key's latest deletions.
    pub async fn deletion_ids(&self, name: &Name) -> Result<Vec<DeletionId>> {
        let sql = "SELECT -age FROM versions
                   WHERE bucket = ?1 AND key = ?2 AND etag IS NULL ORDER BY age LIMIT 256";
        let name = name.clone();
        let read = move |db: Db| {
            let key = (buckets::id(db, &name.bucket)?, name.key.as_bytes());
            let mut ids = Vec::new();
            for version in all(db, sql, key, |row| row.get(0).map(Serial))? {
                let kept = claim(db, version)?.and_then(|claim| claim.entry.label.sha256);
                ids.extend(kept.map(|id| DeletionId(id.0)));
            }
            Ok(ids)
        };
        self.db.read(read).await
    }

    /// The claim of a version of anything, unless its term is over.
    pub async fn claim(&self, id: Serial) -> Result<Option<Claim>> {
        self.db.read(move |db| claim(db, id)).await
    }

    /// When a version of anything was written, if it was.
    pub async fn modified_ms(&self, id: Serial) -> Result<Option<i64>> {
        let claim = self.claim(id).await?;
        claim.map(|claim| Ok(Metadata::of(&claim.entry.label)?.modified_ms)).transpose()
    }

    /// The version that completed a multipart upload to this name.
    pub async fn completion(&self, name: &Name, upload: Serial) -> Result<Option<Version>> {
        let sql = "SELECT version FROM completions WHERE upload = ?1";
        let read = move |db: Db| first(db, sql, (upload.0,), |row| row.get(0).map(Serial));
        match self.db.read(read).await? {
            Some(id) => self.version(name, Some(id)).await,
            None => Ok(None),
        }
    }

    /// Puts a claim's certificates back.
    pub async fn receipt(&self, claim: Claim) -> Result<Receipt> {
        let receipt = self.receipt_unless_ended(claim).await?;
        receipt.ok_or_else(|| CatalogueError::new("a certificate is missing"))
    }

    /// `None` if a certificate has been forgotten, because its sector has ended.
    pub async fn receipt_unless_ended(&self, claim: Claim) -> Result<Option<Receipt>> {
        let read = move |db: Db| {
            let certificates =
                claim.certificates().into_iter().map(|id| certificate(db, &claim, id));
            let certificates: Option<_> = certificates.collect::<Result<_>>()?;
            Ok(certificates.map(|certificates| Receipt { certificates, claim: claim.clone() }))
        };
        self.db.read(read).await
    }
}

impl Version {
    pub fn file(&self) -> Option<&File> {
        self.metadata.kind.file()
    }

    pub fn term(&self) -> Term {
        Term { version: self.id, ends: self.ends }
    }
}

/// The certificate of this name that a claim rests on. After a restore there may be several.
fn certificate(db: Db, claim: &Claim, id: CertificateId) -> Result<Option<Certified<Saved>>> {
    let name = (id.sector.0, id.number);
    let sql = "SELECT certificate FROM certificates WHERE sector = ?1 AND number = ?2";
    let Some(first) = decoded::<Certified<Saved>>(db, sql, name)? else { return Ok(None) };
    if let Contents::Batch(_) = first.statement.contents {
        return Ok(Some(first));
    }
    let sql = "SELECT certificate FROM rival_certificates WHERE sector = ?1 AND number = ?2";
    let rivals: Vec<Certified<Saved>> = all(db, sql, name, |row| row.decode(0))?;
    let is_under = |rival: &Certified<Saved>| {
        let pieces = claim.placed_pieces().map(|piece| (&piece.proof.place, piece.batch));
        let mut places = pieces.chain([(&claim.record.place, claim.record.batch)]);
        places.any(|(place, hash)| place.is_under(&rival.statement, hash))
    };
    Ok(Some(rivals.into_iter().find(is_under).unwrap_or(first)))
}

/// A key's newest version, and its etag if it is a file.
pub(crate) fn newest(db: Db, key: Key) -> Result<Option<(Serial, Option<String>)>> {
    let sql = "SELECT -age, etag FROM versions WHERE bucket = ?1 AND key = ?2 ORDER BY age LIMIT 1";
    first(db, sql, key, |row| Ok((Serial(row.get(0)?), row.get(1)?)))
}

/// Whether a key has a version before this one that is not a deletion.
pub(crate) fn hides_any(db: Db, (bucket, key): Key, version: Serial) -> Result<bool> {
    let sql = "SELECT 1 FROM versions
               WHERE bucket = ?1 AND key = ?2 AND age > ?3 AND etag IS NOT NULL
               ORDER BY age LIMIT 1";
    exists(db, sql, (bucket, key, -version.0))
}

/// A key's versions between two ages, newest first.
pub(crate) fn history(db: Db, name: &Name, ages: (i64, i64), limit: i64) -> Result<Vec<Term>> {
    let sql = "SELECT -age, ends FROM versions
               WHERE bucket = (SELECT id FROM buckets WHERE tenant = ?1 AND name = ?2)
                   AND key = ?3 AND age BETWEEN ?4 AND ?5 ORDER BY age LIMIT ?6";
    let Name { bucket, key } = name;
    let params = (&bucket.tenant, &bucket.name, key.as_bytes(), ages.0, ages.1, limit);
    all(db, sql, params, term)
}

/// The kind of a file's checksum, which listings show. Its claim may be too long for them to read.
pub(crate) fn checksum_column(entry: &Metadata) -> Option<Scheme> {
    Some(entry.kind.file()?.checksum.as_ref()?.scheme())
}

/// Fills in that column for the files that were recorded before there was one.
pub(crate) fn fill_checksum_column(db: Db) -> Result<()> {
    let page = "SELECT bucket, key, age, (SELECT claim FROM claims WHERE version = -age)
                FROM versions WHERE (bucket, key, age) > (?1, ?2, ?3)
                ORDER BY bucket, key, age LIMIT 64";
    let set = "UPDATE versions SET checksum = ?4 WHERE bucket = ?1 AND key = ?2 AND age = ?3";
    let mut last = (0_i64, Vec::<u8>::new(), 0_i64);
    loop {
        let rows = db.query(page, &[last.0.into(), last.1[..].into(), last.2.into()])?;
        for row in &rows {
            last = (row.get(0)?, row.get(1)?, row.get(2)?);
            // A claim that has rotted fails its own file's reads, and must not stop an upgrade.
            let entry =
                row.decode::<Claim>(3).ok().and_then(|it| Metadata::of(&it.entry.label).ok());
            if let checksum @ Some(_) = entry.as_ref().and_then(checksum_column) {
                run(db, set, (last.0, &last.1[..], last.2, encoded(&checksum)))?;
            }
        }
        if rows.is_empty() {
            return Ok(());
        }
    }
}

pub(crate) fn term(row: &Row) -> Result<Term> {
    Ok(Term { version: Serial(row.get(0)?), ends: row.get(1)? })
}

/// `None` if it has just been forgotten, at the end of its term.
pub(crate) fn load(db: Db, Term { version: id, ends }: Term) -> Result<Option<Version>> {
    let found = tagged_claim(db, id)?;
    Ok(found.map(|(claim, metadata, tagged_by)| Version {
        id,
        metadata,
        claim,
        tagged_by,
        ends,
        sure_lock: None,
    }))
}

pub(crate) fn claim(db: Db, id: Serial) -> Result<Option<Claim>> {
    decoded(db, "SELECT claim FROM claims WHERE version = ?1", (id.0,))
}

/// Those of these entries that are recorded, and have not rotted.
pub(crate) fn entries(
    db: Db,
    ids: impl IntoIterator<Item = Serial>,
) -> Result<Vec<(Serial, Name, Metadata)>> {
    let sql = "SELECT claim FROM claims WHERE version IN ({rows})";
    let entry = |row: &Row| {
        let label = row.decode::<Claim>(0).ok()?.entry.label;
        Some((Serial(label.version.cast_signed()), Name::of(&label), Metadata::of(&label).ok()?))
    };
    let found = all_rows(db, sql, ids.into_iter().map(|id| (id.0,)), |row| Ok(entry(row)))?;
    Ok(found.into_iter().flatten().collect())
}

/// Gives `visit` the [`entries`] whose versions a table lists, from after this one.
pub(crate) fn for_each_page(
    db: Db,
    table: &str,
    mut after: Serial,
    mut visit: impl FnMut(Vec<(Serial, Name, Metadata)>) -> Result<()>,
) -> Result<()> {
    let sql = format!("SELECT version FROM {table} WHERE version > ?1 ORDER BY version LIMIT 256");
    loop {
        let page = all(db, &sql, (after.0,), |row| row.get(0).map(Serial))?;
        let Some(&last) = page.last() else { return Ok(()) };
        visit(entries(db, page)?)?;
        after = last;
    }
}

pub(crate) fn sectors(claim: &Claim) -> BTreeSet<SectorId> {
    claim.certificates().into_iter().map(|id| id.sector).collect()
}

/// A version's claim, its metadata with the tags that it has now, and the entry that gave those.
pub(crate) fn tagged_claim(db: Db, id: Serial) -> Result<Option<(Claim, Metadata, Serial)>> {
    let mut claims = all(db, CLAIM_AND_TAGS, (id.0,), |row| row.decode::<Claim>(0))?;
    let own = claims.iter().position(|claim| claim.entry.label.version == id.0.cast_unsigned());
    let Some(claim) = own.map(|index| claims.swap_remove(index)) else { return Ok(None) };
    let (mut metadata, mut tagged_by) = (Metadata::of(&claim.entry.label)?, id);
    if let (Kind::File(file), Some(newer)) = (&mut metadata.kind, claims.pop()) {
        let Kind::Tags { tags, .. } = Metadata::of(&newer.entry.label)?.kind else {
            return Err(CatalogueError::new("a tag entry has no tags"));
        };
        (file.tags, tagged_by) = (tags, Serial(newer.entry.label.version.cast_signed()));
    }
    Ok(Some((claim, metadata, tagged_by)))
}
