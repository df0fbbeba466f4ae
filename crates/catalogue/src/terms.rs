//! Forgetting the versions whose terms are over, so that no listing has to wade through them.

use std::collections::BTreeSet;

use metadata::names::{Name, Serial};
use metadata::{Kind, Metadata};
use protocol::{Certified, Claim, Saved, SectorId, Window};

use super::sql::{Db, Row, all, changes, encoded, first, run};
use super::versions::{self, Key, Term};
use super::{Catalogue, Result, buckets, burials, dues, gaps, locks, uploads};

pub(crate) const ENDED: &str =
    "SELECT -age, ends FROM versions WHERE ends < ?1 ORDER BY ends, age DESC LIMIT ?2";
const TERMS_AT_ONCE: i64 = 256;
/// Several times as many as end in one window of a network of full size.
const SECTORS_PER_SWEEP: usize = 4096;

impl Catalogue {
    /// The oldest few versions that are not known to last until this window.
    pub async fn terms_ending_before(&self, window: Window) -> Result<Vec<Term>> {
        let params = (window.0, TERMS_AT_ONCE);
        self.db.read(move |db| all(db, ENDED, params, versions::term)).await
    }

    /// A version lasts while all of these do. One that has been forgotten has none.
    pub async fn sectors_of(&self, version: Serial) -> Result<BTreeSet<SectorId>> {
        let claim = self.db.read(move |db| versions::claim(db, version)).await?;
        Ok(claim.as_ref().map(versions::sectors).unwrap_or_default())
    }

    /// Notes how long a version lasts in [all its places](Catalogue::other_places).
    pub async fn extend_term(&self, term: Term) -> Result<()> {
        self.change_version(term.version, move |db, key, _| {
            set_term(db, key, term)?;
            dues::set_end(db, term)
        })
        .await
    }

    /// Notes how long the copy that a version rests on lasts.
    pub async fn note_end(&self, term: Term) -> Result<()> {
        self.change_version(term.version, move |db, key, _| set_term(db, key, term)).await
    }

    /// Each copy of a file or part that was saved more than once, with its sectors.
    pub async fn copies_of(&self, version: Serial) -> Result<Vec<(Claim, BTreeSet<SectorId>)>> {
        let with_sectors = |claim| {
            let sectors = versions::sectors(&claim);
            (claim, sectors)
        };
        Ok(self
            .db
            .read(move |db| copies(db, version))
            .await?
            .into_iter()
            .map(with_sectors)
            .collect())
    }

    /// Has a version rest on one of its [copies](Catalogue::copies_of), which has this term.
    pub async fn switch_to_copy(&self, copy: Claim, term: Term) -> Result<()> {
        self.change_version(term.version, move |db, key, _| {
            let sql = "UPDATE claims SET claim = ?2
                       WHERE version = ?1 AND EXISTS (SELECT 1 FROM copies WHERE version = ?1)";
            if !changes(db, sql, (term.version.0, encoded(&copy)))? {
                return Ok(());
            }
            set_term(db, key, term)?;
            burials::shorten(db, key, term)?;
            dues::note_if_undone(db, term.version)
        })
        .await
    }

    /// A key's newest version must go on hiding the others, which may have been renewed. So while
    /// there are any, or a gap may hold some, it stays as a deletion, to be looked at again after
    /// the window `until`.
    pub async fn end_term(&self, version: Serial, until: Window) -> Result<()> {
        let end = move |db: Db, key: Key, claim: Claim| {
            let kind = Metadata::of(&claim.entry.label)?.kind;
            if let Some(upload) = kind.file().and_then(|file| file.upload) {
                uploads::forget_completion(db, upload)?;
            }
            let row = (key.0, key.1, -version.0);
            run(db, "DELETE FROM objects WHERE bucket = ?1 AND key = ?2 AND age = ?3", row)?;
            run(db, "DELETE FROM copies WHERE version = ?1", (version.0,))?;
            dues::stop(db, version)?;
            locks::forget(db, &claim.entry.label.tenant, version)?;
            let is_newest = versions::newest(db, key)?.is_some_and(|(newest, _)| newest == version);
            if !is_newest || !(versions::hides_any(db, key, version)? || gaps::any(db)?) {
                return forget(db, key, version);
            }
            turn_into_deletion(db, key, version, claim)?;
            set_term(db, key, Term { version, ends: until })
        };
        self.change_version(version, end).await
    }

    /// Goes on round the sectors that have certificates, and gives those that were certified only
    /// until before this window. They may have been renewed since.
    pub async fn next_lapsed_sectors(&self, window: Window) -> Result<Vec<SectorId>> {
        let read = move |db: Db| {
            let sql = "SELECT certificate FROM certificates WHERE sector >= ?1
                       ORDER BY sector, number LIMIT 1";
            let from = first(db, "SELECT sweep_from FROM head", (), |row| row.get(0))?;
            let (mut from, mut lapsed) = (SectorId(from.unwrap_or(0)), Vec::new());
            for _ in 0..SECTORS_PER_SWEEP {
                let decode = |row: &Row| row.decode::<Certified<Saved>>(0);
                let Some(Certified { statement, .. }) = first(db, sql, (from.0,), decode)? else {
                    return Ok((SectorId(0), lapsed));
                };
                lapsed.extend((statement.ends < window).then_some(statement.sector));
                from = statement.sector.after(1);
            }
            Ok((from, lapsed))
        };
        let (next, lapsed) = self.db.read(read).await?;
        let sql = "UPDATE head SET sweep_from = ?1 WHERE sweep_from <> ?1";
        self.db.write(move |db| run(db, sql, (next.0,))).await?;
        Ok(lapsed)
    }

    /// For a sector that has ended.
    pub async fn forget_certificates(&self, sector: SectorId) -> Result<()> {
        let write = move |db: Db| {
            run(db, "DELETE FROM rival_certificates WHERE sector = ?1", (sector.0,))?;
            run(db, "DELETE FROM certificates WHERE sector = ?1", (sector.0,))
        };
        self.db.write(write).await
    }

    /// It does nothing if another gateway has forgotten the version first.
    pub(crate) async fn change_version(
        &self,
        version: Serial,
        change: impl Fn(Db, Key, Claim) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let write = move |db: Db| {
            let Some(claim) = versions::claim(db, version)? else { return Ok(()) };
            let Name { bucket, key } = Name::of(&claim.entry.label);
            change(db, (buckets::id(db, &bucket)?, key.as_bytes()), claim)
        };
        self.db.write(write).await
    }
}

pub(crate) fn set_term(db: Db, (bucket, key): Key, term: Term) -> Result<()> {
    let sql = "UPDATE versions SET ends = ?4 WHERE bucket = ?1 AND key = ?2 AND age = ?3";
    run(db, sql, (bucket, key, -term.version.0, term.ends.0))?;
    dues::limit_end(db, term)
}

pub(crate) fn copies(db: Db, version: Serial) -> Result<Vec<Claim>> {
    let sql = "SELECT claim FROM copies WHERE version = ?1 ORDER BY sector";
    all(db, sql, (version.0,), |row| row.decode(0))
}

fn forget(db: Db, (bucket, key): Key, version: Serial) -> Result<()> {
    let sql = "DELETE FROM versions WHERE bucket = ?1 AND key = ?2 AND age = ?3";
    run(db, sql, (bucket, key, -version.0))?;
    burials::remove(db, (bucket, key), version)?;
    run(db, "DELETE FROM claims WHERE version = ?1", (version.0,))
}

/// A bucket outlives the entry that made it, so that one is left as it is.
fn turn_into_deletion(db: Db, (bucket, key): Key, version: Serial, mut claim: Claim) -> Result<()> {
    let (label, metadata) = (&claim.entry.label, Metadata::of(&claim.entry.label)?);
    if metadata.kind.file().is_none() {
        return Ok(());
    }
    let deletion = Metadata { kind: Kind::Deletion, rent: None, ..metadata };
    claim.entry.label = deletion.into_label(Name::of(label), version);
    run(db, "UPDATE claims SET claim = ?2 WHERE version = ?1", (version.0, encoded(&claim)))?;
    let sql = "UPDATE versions SET size_bytes = 0, etag = NULL
               WHERE bucket = ?1 AND key = ?2 AND age = ?3";
    run(db, sql, (bucket, key, -version.0))
}
