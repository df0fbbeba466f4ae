//! What was read before the ledger was last restored, and need not be read again.
//!
//! A sector grows only in the history that opened it, and a backup has a prefix of it or nothing. So
//! what was read in a sector's own history holds for every backup. What was read in a later one holds
//! only as far as that history had the sector.

use std::collections::BTreeMap;

use proof::SectorRoot;
use protocol::calls::question::IDS_PER_HISTORY;
use protocol::{SectorId, SectorInfo};

use super::sql::{Db, all, encoded, run};
use super::{Bookmark, Catalogue, Result};

/// Few enough that a heartbeat is not held up.
const SECTORS_PER_WRITE: usize = 1000;

/// How much of a closed sector one history of the ledger has.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Prefix {
    pub(crate) sector: SectorId,
    pub(crate) segments: u32,
    pub(crate) data_root: SectorRoot,
}

/// What the catalogue has read of earlier histories' sectors, or has gaps for.
#[derive(Debug, Default)]
pub(crate) struct PastReads {
    bookmarks: BTreeMap<u64, Bookmark>,
    inherited: BTreeMap<SectorId, Prefix>,
}

impl Catalogue {
    /// It leaves out some of what is known of the sectors before `from`.
    pub(crate) async fn past_reads(&self, from: SectorId) -> Result<PastReads> {
        let read = move |db: Db| {
            let sql = "SELECT history, bookmark FROM past_bookmarks WHERE bookmark IS NOT NULL";
            let bookmarks = all(db, sql, (), |row| Ok((row.get(0)?, row.decode(1)?)))?;
            let sql = "SELECT id, segments, data_root FROM inherited_sectors WHERE id >= ?1";
            let inherited = all(db, sql, (from.0,), |row| {
                let sector = SectorId(row.get(0)?);
                Ok((sector, Prefix { sector, segments: row.get(1)?, data_root: row.decode(2)? }))
            })?;
            Ok(PastReads {
                bookmarks: BTreeMap::from_iter(bookmarks),
                inherited: BTreeMap::from_iter(inherited),
            })
        };
        self.db.read(read).await
    }

    /// Notes sectors of earlier histories. Whatever is unread in them must be a gap already.
    pub(crate) async fn note_inherited(&self, prefixes: &[Prefix]) -> Result<()> {
        let insert = |db: Db, it: &Prefix| {
            let sql = "INSERT INTO inherited_sectors VALUES (?1, ?2, ?3)
                       ON CONFLICT (id) DO UPDATE SET segments = ?2, data_root = ?3";
            run(db, sql, (it.sector.0, it.segments, encoded(&it.data_root)))
        };
        for batch in prefixes.chunks(SECTORS_PER_WRITE).map(<[Prefix]>::to_vec) {
            self.db.write(move |db| batch.iter().try_for_each(|it| insert(db, it))).await?;
        }
        Ok(())
    }

    /// Comes before a gap is closed without all its entries, which another backup may yet give.
    pub(crate) async fn note_partly_read(&self, sector: SectorId) -> Result<()> {
        let sql = "DELETE FROM inherited_sectors WHERE id = ?1";
        self.db.write(move |db| run(db, sql, (sector.0,))).await
    }
}

impl PastReads {
    /// How many of these segments need not be read, or `None` if that is all of them.
    pub(crate) fn held_of(&self, now: Prefix) -> Option<u32> {
        let own = self.bookmarks.get(&(now.sector.0 / IDS_PER_HISTORY));
        let in_own_history = own.map_or(Some(0), |it| it.held_of(now.sector))?;
        let in_later_history = match self.inherited.get(&now.sector) {
            Some(read) if *read == now => return None,
            // A backup may have cut the last segment short.
            Some(read) => read.segments.saturating_sub(1),
            None => 0,
        };
        Some(in_own_history.max(in_later_history)).filter(|&held| held < now.segments)
    }
}

impl From<&SectorInfo> for Prefix {
    fn from(sector: &SectorInfo) -> Self {
        Self { sector: sector.id, segments: sector.segments, data_root: sector.data_root }
    }
}

/// Keeps the bookmark of a history that is over. Its gaps count as unread from now on, since the
/// next history may close them without having their segments.
pub(super) fn close(db: Db, history: u64, mut bookmark: Bookmark) -> Result<()> {
    run(db, "DELETE FROM inherited_sectors WHERE id IN (SELECT sector FROM gaps)", ())?;
    // An earlier release that ran through a restore may have moved it past sectors unread.
    if bookmark.next.0 / IDS_PER_HISTORY > history {
        return Ok(());
    }
    let sql = "SELECT sector, first_segment FROM gaps";
    for (sector, first) in all(db, sql, (), |row| Ok((SectorId(row.get(0)?), row.get(1)?)))? {
        let held = bookmark.held_of(sector).map_or(first, |held| held.min(first));
        bookmark.open.insert(sector, held);
    }
    let sql = "INSERT INTO past_bookmarks VALUES (?1, ?2) ON CONFLICT DO NOTHING";
    run(db, sql, (history, encoded(&bookmark)))
}
