//! Entries that replace a saved file's tags. They are not versions of its key, so no listing shows
//! them, and the file keeps its version id, its time and its receipt.

use metadata::Metadata;
use metadata::names::Serial;
use protocol::{Claim, Label, Window};

use super::sql::{Db, all, changes, exists, first, run};
use super::{Catalogue, Result, Term, billing, gaps, versions};

const ENTRIES_AT_ONCE: i64 = 1024;

impl Catalogue {
    /// Some of the tag entries that are not known to last beyond a window.
    pub async fn tag_entries_ending_by(&self, window: Window) -> Result<Vec<Serial>> {
        let sql = "SELECT version FROM tag_entries WHERE ends <= ?1 ORDER BY ends LIMIT ?2";
        let params = (window.0, ENTRIES_AT_ONCE);
        self.db.read(move |db| all(db, sql, params, |row| row.get(0).map(Serial))).await
    }

    /// Returns the entry's label if a rebuild still needs it. Otherwise the entry is forgotten, or
    /// left until the window `later` if recording it a second time would charge for it again.
    pub async fn review_tag_entry(&self, version: Serial, later: Window) -> Result<Option<Label>> {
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
    pub async fn extend_tag_entry(&self, version: Serial, ends: Window) -> Result<()> {
        self.db.write(move |db| set_end(db, version, ends)).await
    }
}

/// In a rebuild, the entry may come before its file.
pub(crate) fn record(db: Db, version: Serial, file: Serial, ends: Window) -> Result<()> {
    run(db, "INSERT INTO tag_entries VALUES (?1, ?2, ?3)", (version.0, file.0, ends.0))
}

/// Notes a copy of an entry, and says whether it lasts longer than any that was known.
pub(crate) fn extend(db: Db, Term { version, ends }: Term) -> Result<bool> {
    let sql = "UPDATE tag_entries SET ends = ?2 WHERE version = ?1 AND ends < ?2";
    changes(db, sql, (version.0, ends.0))
}

/// The entry that gave a version the tags that it has now, unless it was saved with them.
pub(crate) fn newest_entry(db: Db, file: Serial) -> Result<Option<Serial>> {
    let sql = "SELECT version FROM tag_entries WHERE file = ?1 ORDER BY version DESC LIMIT 1";
    first(db, sql, (file.0,), |row| row.get(0).map(Serial))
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
    // An entry with a lock is filed under its `lock_slot`.
    match versions::claim(db, Serial(file.0.abs()))? {
        Some(claim) => Ok(Metadata::of(&claim.entry.label)?.kind.file().is_some()),
        None => gaps::any(db),
    }
}

fn set_end(db: Db, version: Serial, ends: Window) -> Result<()> {
    run(db, "UPDATE tag_entries SET ends = ?2 WHERE version = ?1", (version.0, ends.0))
}
