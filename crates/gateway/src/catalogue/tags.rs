//! Entries that replace a saved file's tags. They are not versions of its key, so no listing shows
//! them, and the file keeps its version id, its time and its receipt.

use protocol::{Claim, Label, Window};

use super::sql::{Db, all, changes, exists, first, run};
use super::{Catalogue, CatalogueError, Result, Term, billing, gaps, versions};
use crate::metadata::{Kind, Metadata};
use crate::names::Serial;

/// A version's claim, and that of the newest entry with its tags, if it has one.
pub(super) const CLAIM_AND_TAGS: &str = "
    SELECT claim FROM claims
    WHERE version IN (?1, (SELECT max(version) FROM tag_entries WHERE file = ?1))";
const ENTRIES_AT_ONCE: i64 = 1024;

impl Catalogue {
    /// Some of the tag entries that are not known to last beyond a window.
    pub(crate) async fn tag_entries_ending_by(&self, window: Window) -> Result<Vec<Serial>> {
        let sql = "SELECT version FROM tag_entries WHERE ends <= ?1 ORDER BY ends LIMIT ?2";
        let params = (window.0, ENTRIES_AT_ONCE);
        self.db.read(move |db| all(db, sql, params, |row| row.get(0).map(Serial))).await
    }

    /// Returns the entry's label if a rebuild still needs it. Otherwise the entry is forgotten, or
    /// left until the window `later` if recording it a second time would charge for it again.
    pub(crate) async fn review_tag_entry(
        &self,
        version: Serial,
        later: Window,
    ) -> Result<Option<Label>> {
        let write = move |db: Db| {
            let Some(Claim { entry, .. }) = versions::claim(db, version)? else { return Ok(None) };
            if is_needed(db, version)? {
                return Ok(Some(entry.label));
            }
            if billing::would_charge(db, version, &Metadata::of(&entry.label)?)? {
                return set_end(db, version, later).map(|()| None);
            }
            run(db, "DELETE FROM tag_entries WHERE version = ?1", (version.0,))?;
            run(db, "DELETE FROM claims WHERE version = ?1", (version.0,)).map(|()| None)
        };
        self.db.write(write).await
    }

    /// Notes the end of an entry that has been saved again.
    pub(crate) async fn extend_tag_entry(&self, version: Serial, ends: Window) -> Result<()> {
        self.db.write(move |db| set_end(db, version, ends)).await
    }
}

/// In a rebuild, the entry may come before its file.
pub(super) fn record(db: Db, version: Serial, file: Serial, ends: Window) -> Result<()> {
    run(db, "INSERT INTO tag_entries VALUES (?1, ?2, ?3)", (version.0, file.0, ends.0))
}

/// Notes a copy of an entry, and says whether it lasts longer than any that was known.
pub(super) fn extend(db: Db, Term { version, ends }: Term) -> Result<bool> {
    let sql = "UPDATE tag_entries SET ends = ?2 WHERE version = ?1 AND ends < ?2";
    changes(db, sql, (version.0, ends.0))
}

/// The entry that gave a version the tags that it has now, unless it was saved with them.
pub(super) fn newest_entry(db: Db, file: Serial) -> Result<Option<Serial>> {
    let sql = "SELECT version FROM tag_entries WHERE file = ?1 ORDER BY version DESC LIMIT 1";
    first(db, sql, (file.0,), |row| row.get(0).map(Serial))
}

/// A version's claim, and its metadata with the tags that it has now.
pub(super) fn tagged_claim(db: Db, id: Serial) -> Result<Option<(Claim, Metadata)>> {
    let mut claims = all(db, CLAIM_AND_TAGS, (id.0,), |row| row.decode::<Claim>(0))?;
    let own = claims.iter().position(|claim| claim.entry.label.version == id.0.cast_unsigned());
    let Some(claim) = own.map(|index| claims.swap_remove(index)) else { return Ok(None) };
    let mut metadata = Metadata::of(&claim.entry.label)?;
    if let (Kind::File(file), Some(newer)) = (&mut metadata.kind, claims.pop()) {
        let Kind::Tags { tags, .. } = Metadata::of(&newer.entry.label)?.kind else {
            return Err(CatalogueError::new("a tag entry has no tags"));
        };
        file.tags = tags;
    }
    Ok(Some((claim, metadata)))
}

/// Whether it is its file's newest, and that file lasts or may be in a sector that is unread.
fn is_needed(db: Db, version: Serial) -> Result<bool> {
    let sql = "SELECT file FROM tag_entries WHERE version = ?1";
    let Some(file) = first(db, sql, (version.0,), |row| row.get(0).map(Serial))? else {
        return Ok(false);
    };
    let sql = "SELECT 1 FROM tag_entries WHERE file = ?1 AND version > ?2 LIMIT 1";
    if exists(db, sql, (file.0, version.0))? {
        return Ok(false);
    }
    match versions::claim(db, file)? {
        Some(claim) => Ok(Metadata::of(&claim.entry.label)?.kind.file().is_some()),
        None => gaps::any(db),
    }
}

fn set_end(db: Db, version: Serial, ends: Window) -> Result<()> {
    run(db, "UPDATE tag_entries SET ends = ?2 WHERE version = ?1", (version.0, ends.0))
}
