//! What is left to do after the ledger was restored from a backup. It is all kept here, so that the
//! work goes on after a restart, or at another gateway.

use protocol::calls::question::IDS_PER_HISTORY;
use protocol::{Credits, Label, SectorId, Window};

use super::sql::{Db, all, changes, exists, first, run};
use super::versions::Key;
use super::{Catalogue, Due, Gap, NeededEntry, Result, Term, buckets, burials, dues, gaps};
use crate::metadata::now_ms;
use crate::names::{Name, Serial};

const ROWS_AT_ONCE: i64 = 256;

impl Catalogue {
    /// Opens a gap for what a restore has made the ledger forget, unless the catalogue knows of that
    /// restore already. It comes before [`Catalogue::note_history`].
    pub(crate) async fn expect_forgotten(&self, history: u64) -> Result<()> {
        let write = move |db: Db| {
            if !exists(db, "SELECT 1 FROM head WHERE history < ?1", (history,))? {
                return Ok(());
            }
            settle(db)?;
            gaps::insert(db, &Gap::forgotten_by(history))
        };
        self.db.write(write).await
    }

    /// No write up to this serial is to be looked for among what the ledger has forgotten.
    pub(crate) async fn settled_through(&self) -> Result<Serial> {
        let sql = "SELECT settled_through FROM head";
        let read = move |db: Db| first(db, sql, (), |row| row.get(0).map(Serial));
        Ok(self.db.read(read).await?.unwrap_or_default())
    }

    /// Whether an entry is of a write that is known not to have been saved. Another catalogue may have
    /// given the same serial to a later write, so the name and the time must fit too.
    pub(crate) async fn was_refused(&self, label: &Label, modified_ms: i64) -> Result<bool> {
        let (Name { bucket, key }, version) = (Name::of(label), label.version.cast_signed());
        let sql = "SELECT 1 FROM refusals WHERE version = ?1 AND tenant = ?2 AND bucket = ?3
                   AND key = ?4 AND refused_ms >= ?5";
        let read = move |db: Db| {
            exists(db, sql, (version, &bucket.tenant, &bucket.name, key.as_bytes(), modified_ms))
        };
        self.db.read(read).await
    }

    /// Says whether this history of the ledger is new. If so, no end that the catalogue has noted
    /// can be trusted. Every version is to be checked, and each small entry that a rebuild needs is
    /// due to be saved again, since it may be in a sector that the ledger has forgotten.
    pub(crate) async fn note_history(&self, history: u64) -> Result<bool> {
        let write = move |db: Db| {
            let sql = "UPDATE head SET history = ?1, unchecked_from = ?2 WHERE history < ?1";
            let has_entries = exists(db, "SELECT 1 FROM claims LIMIT 1", ())?;
            if !changes(db, sql, (history, has_entries))? {
                return Ok(false);
            }
            for table in ["buckets", "settings", "tag_entries", "burials"] {
                run(db, &format!("UPDATE {table} SET ends = 0"), ())?;
            }
            run(db, "DELETE FROM undone_entries", ())?;
            run(db, "INSERT INTO undone_entries SELECT version FROM renewals", ())?;
            Ok(true)
        };
        self.db.write(write).await
    }

    /// The next few entries to check, or `None` if the check is over.
    pub(crate) async fn unchecked(&self) -> Result<Option<Vec<Serial>>> {
        let read = |db: Db| {
            let sql = "SELECT unchecked_from FROM head WHERE unchecked_from > 0";
            let from: Option<i64> = first(db, sql, (), |row| row.get(0))?;
            let sql = "SELECT version FROM claims WHERE version >= ?1 ORDER BY version LIMIT ?2";
            let page = |from| all(db, sql, (from, ROWS_AT_ONCE), |row| row.get(0).map(Serial));
            from.map(page).transpose()
        };
        self.db.read(read).await
    }

    /// Notes that entries are checked against one history up to `last`, or with `None`, that all are.
    pub(crate) async fn mark_checked(&self, history: u64, last: Option<Serial>) -> Result<()> {
        let sql = "UPDATE head SET unchecked_from = ?2 WHERE history = ?1";
        let from = last.map_or(0, |last| last.0 + 1);
        self.db.write(move |db| run(db, sql, (history, from))).await
    }

    /// Takes a version's end back to the ledger's, if that is earlier, and marks it as undone.
    pub(crate) async fn shorten_term(&self, Term { version, ends }: Term) -> Result<()> {
        self.change_version(version, move |db, (bucket, key), _| {
            let sql = "UPDATE versions SET ends = ?4
                       WHERE bucket = ?1 AND key = ?2 AND age = ?3 AND ends > ?4";
            if !changes(db, sql, (bucket, key, -version.0, ends.0))? {
                return Ok(());
            }
            dues::set_end(db, Term { version, ends })?;
            burials::shorten(db, (bucket, key), Term { version, ends })?;
            run(db, "INSERT INTO undone_files VALUES (?1) ON CONFLICT DO NOTHING", (version.0,))
        })
        .await
    }

    /// Notes that the ledger may lack an entry, or else that it need not be saved again.
    pub(crate) async fn set_lost(&self, version: Serial, is_lost: bool) -> Result<()> {
        let sql = match is_lost {
            true => "INSERT INTO lost_entries VALUES (?1) ON CONFLICT DO NOTHING",
            false => "DELETE FROM lost_entries WHERE version = ?1",
        };
        self.db.write(move |db| run(db, sql, (version.0,))).await
    }

    /// The next few entries that the ledger may lack.
    pub(crate) async fn lost_after(&self, version: Serial) -> Result<Vec<Serial>> {
        let sql = "SELECT version FROM lost_entries WHERE version > ?1 ORDER BY version LIMIT ?2";
        let params = (version.0, ROWS_AT_ONCE);
        self.db.read(move |db| all(db, sql, params, |row| row.get(0).map(Serial))).await
    }

    /// Whether a restored ledger may lack any entry that has yet to be saved again.
    pub(crate) async fn may_lack_any(&self) -> Result<bool> {
        let sql = "SELECT 1 FROM head
                   WHERE unchecked_from > 0 OR EXISTS (SELECT 1 FROM lost_entries)";
        self.db.read(move |db| exists(db, sql, ())).await
    }

    /// Whether a restored ledger may lack a deletion that is the newest version of its key.
    pub(crate) async fn may_lack(&self, name: &Name, deletion: Serial) -> Result<bool> {
        let Name { bucket, key } = name.clone();
        let read =
            move |db: Db| may_lack(db, (buckets::id(db, &bucket)?, key.as_bytes()), deletion);
        self.db.read(read).await
    }

    /// Whether this history of the ledger may lack an entry: it is lost, or has yet to be checked.
    pub(crate) async fn may_lack_entry(&self, version: Serial, history: u64) -> Result<bool> {
        let sql = "SELECT 1 FROM head WHERE history < ?2
                   OR (unchecked_from > 0 AND unchecked_from <= ?1)
                   OR EXISTS (SELECT 1 FROM lost_entries WHERE version = ?1)";
        self.db.read(move |db| exists(db, sql, (version.0, history))).await
    }

    /// The next few undone files, each with its due if it is still listed, and whether it has lapsed.
    pub(crate) async fn undone_files(
        &self,
        after: Serial,
    ) -> Result<Vec<(Serial, Option<(Due, bool)>)>> {
        let read = move |db: Db| {
            let with_due = |version: Serial| {
                let sql = "SELECT price, paid, lapsed FROM dues WHERE version = ?1 AND bucket <> 0";
                let due = first(db, sql, (version.0,), |row| {
                    let (price, paid): (_, Window) = (Credits(row.get(0)?), row.get(1)?);
                    Ok((Due { version, price, paid }, row.get(2)?))
                });
                Ok((version, due?))
            };
            some_of(db, "undone_files", after)?.into_iter().map(with_due).collect()
        };
        self.db.read(read).await
    }

    /// A few of the renewals' entries that are to be saved again.
    pub(crate) async fn undone_entries(&self) -> Result<Vec<Serial>> {
        self.db.read(|db| some_of(db, "undone_entries", Serial::default())).await
    }

    /// Notes that the network has these files' renewals, or these entries, again. A file stays undone
    /// if a later renewal of it has been recorded meanwhile.
    pub(crate) async fn mark_redone(&self, versions: Vec<Serial>) -> Result<()> {
        let write = move |db: Db| {
            versions.iter().try_for_each(|&version| {
                run(db, "DELETE FROM undone_files WHERE version = ?1", (version.0,))?;
                dues::note_if_undone(db, version, Window(0))?;
                run(db, "DELETE FROM undone_entries WHERE version = ?1", (version.0,))
            })
        };
        self.db.write(write).await
    }
}

/// Raises the serial up to which a write that is not recorded was refused or has ended. A gap stops it
/// from rising, but takes nothing from what was known before.
fn settle(db: Db) -> Result<()> {
    if gaps::any(db)? {
        return Ok(());
    }
    let bound = |sql| first(db, sql, (), |row| row.get::<i64>(0));
    let recorded = bound("SELECT version FROM claims ORDER BY version DESC LIMIT 1")?;
    let landed = bound("SELECT version - 1 FROM intents ORDER BY version LIMIT 1")?;
    let settled = recorded.unwrap_or(0).min(landed.unwrap_or(i64::MAX));
    run(db, "UPDATE head SET settled_through = ?1 WHERE settled_through < ?1", (settled,))
}

/// Notes that a write in flight was not saved. Notes that [`settle`] has passed are not needed.
pub(super) fn note_refusal(db: Db, version: Serial) -> Result<()> {
    settle(db)?;
    run(db, "DELETE FROM refusals WHERE version <= (SELECT settled_through FROM head)", ())?;
    let sql = "INSERT INTO refusals SELECT version, tenant, bucket, key, ?2 FROM intents
               WHERE version = ?1 ON CONFLICT DO NOTHING";
    run(db, sql, (version.0, now_ms()))
}

/// The ledger's history, if it has every entry of the catalogue's again.
pub(super) fn recovered_history(db: Db) -> Result<Option<u64>> {
    let mut sql = "SELECT history FROM head WHERE history > 0 AND unchecked_from = 0
                   AND NOT EXISTS (SELECT 1 FROM lost_entries)
                   AND NOT EXISTS (SELECT 1 FROM undone_entries)"
        .to_owned();
    for (_, rows) in NeededEntry::ALL.map(NeededEntry::column_and_rows) {
        sql += &format!(" AND NOT EXISTS (SELECT 1 FROM {rows} AND ends = 0)");
    }
    first(db, &sql, (), |row| row.get(0))
}

/// Whether a restored ledger may lack this deletion, which is the newest version of its key.
pub(super) fn may_lack(db: Db, (bucket, key): Key, deletion: Serial) -> Result<bool> {
    let sql = "SELECT 1 FROM head WHERE history > 0 AND (
                   (unchecked_from > 0 AND unchecked_from <= ?3)
                   OR EXISTS (SELECT 1 FROM lost_entries WHERE version = ?3)
                   OR EXISTS (SELECT 1 FROM burials WHERE bucket = ?1 AND key = ?2 AND ends = 0)
               )";
    exists(db, sql, (bucket, key, deletion.0))
}

/// Whether a copy in this sector makes good an entry that was lost. If so, it is lost no longer.
pub(super) fn recover(db: Db, version: Serial, sector: SectorId) -> Result<bool> {
    let sql = "DELETE FROM lost_entries
               WHERE version = ?1 AND (SELECT history FROM head) <= ?2";
    changes(db, sql, (version.0, sector.0 / IDS_PER_HISTORY))
}

/// Whether a copy in the sector `new` is from after the last restore, and the one in `known` is from
/// before it and still in doubt. A bucket's own entries are so until they have been saved again.
pub(super) fn supersedes(db: Db, version: Serial, new: SectorId, known: SectorId) -> Result<bool> {
    let sql = "SELECT 1 FROM head WHERE history <= ?2 AND history > ?3 AND (
                   (unchecked_from > 0 AND unchecked_from <= ?1)
                   OR EXISTS (SELECT 1 FROM buckets WHERE ends = 0 AND version = ?1)
                   OR EXISTS (SELECT 1 FROM settings WHERE was_set = 1 AND ends = 0 AND version = ?1)
               )";
    exists(db, sql, (version.0, new.0 / IDS_PER_HISTORY, known.0 / IDS_PER_HISTORY))
}

fn some_of(db: Db, table: &str, after: Serial) -> Result<Vec<Serial>> {
    let sql = format!("SELECT version FROM {table} WHERE version > ?1 ORDER BY version LIMIT ?2");
    all(db, &sql, (after.0, ROWS_AT_ONCE), |row| row.get(0).map(Serial))
}
