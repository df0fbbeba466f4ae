//! How much of the network the catalogue is known to hold in full.

use std::collections::BTreeMap;

use protocol::SectorId;
use serde::{Deserialize, Serialize};

use super::sql::{Db, all, decoded, encoded, first, run};
use super::{Catalogue, Result, RunId, histories, runs};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    /// It holds every sector before this one, except that of these…
    pub(crate) next: SectorId,
    /// …which were still open, it holds so many segments.
    pub(crate) open: BTreeMap<SectorId, u32>,
}

/// What one gateway has learned since it read the bookmark. Others move it meanwhile.
#[derive(Debug, Clone, Default)]
pub(crate) struct Progress {
    /// All our sectors from the bookmark's `next` up to this `next`.
    pub(crate) listed: Vec<SectorId>,
    pub(crate) next: SectorId,
    /// How many segments of each of these are held, or `None` if it is all that there will be.
    pub(crate) held: BTreeMap<SectorId, Option<u32>>,
}

impl Catalogue {
    pub(crate) async fn bookmark(&self) -> Result<Bookmark> {
        self.db.read(bookmark).await
    }

    /// The history of the ledger whose sectors the bookmark and the gaps describe.
    pub(crate) async fn bookmark_history(&self) -> Result<u64> {
        self.db.read(history_of_bookmark).await
    }

    /// Makes the bookmark true of this history of the ledger. No other run may be level.
    ///
    /// A first restore only takes sectors away. A later one may bring back some that an earlier one
    /// took, and which the bookmark has passed unread since. So every sector is to be listed again,
    /// and read unless the [`PastReads`](super::PastReads) have it.
    pub(crate) async fn rebase_bookmark(&self, ours: RunId, history: u64) -> Result<()> {
        let write = move |db: Db| {
            runs::check_alive(db, ours)?;
            let last = history_of_bookmark(db)?;
            if history <= last {
                return Ok(());
            }
            histories::close(db, last, bookmark(db)?)?;
            run(db, "UPDATE head SET bookmark_history = ?1", (history,))?;
            if history > 1 {
                run(db, "UPDATE bookmark SET bookmark = ?1", (encoded(&Bookmark::default()),))?;
            }
            Ok(())
        };
        self.db.write(write).await
    }

    /// The run that appends to each sector, among those that the bookmark has not passed.
    pub(crate) async fn claimed_sectors(&self) -> Result<BTreeMap<SectorId, RunId>> {
        Ok(self.db.read(claimed).await?.into_iter().collect())
    }

    pub(crate) async fn move_bookmark(&self, ours: RunId, progress: Progress) -> Result<()> {
        let write = move |db: Db| {
            runs::check_alive(db, ours)?;
            let old = bookmark(db)?;
            let new = old.after(&progress);
            for (id, _) in claimed(db)?.into_iter().filter(|(id, _)| new.held_of(*id).is_none()) {
                run(db, "DELETE FROM sectors WHERE id = ?1", (id.0,))?;
            }
            let sql = "INSERT INTO bookmark VALUES (0, ?1)
                       ON CONFLICT (\"only\") DO UPDATE SET bookmark = ?1";
            if new == old { Ok(()) } else { run(db, sql, (encoded(&new),)) }
        };
        self.db.write(write).await
    }
}

impl Bookmark {
    /// How many of a sector's segments are held, or `None` if it is all that there will be.
    pub(crate) fn held_of(&self, id: SectorId) -> Option<u32> {
        self.open.get(&id).copied().or((id >= self.next).then_some(0))
    }

    /// Nothing has been appended to an earlier sector since this was true.
    pub(crate) fn floor(&self) -> SectorId {
        self.open.keys().next().copied().unwrap_or(self.next)
    }

    fn after(&self, progress: &Progress) -> Self {
        let unseen = progress.listed.iter().filter(|&&id| id >= self.next).map(|&id| (id, 0));
        let advance = |(id, before): (SectorId, u32)| match progress.held.get(&id) {
            Some(held) => held.map(|held| (id, held.max(before))),
            None => Some((id, before)),
        };
        let open = self.open.clone().into_iter().chain(unseen).filter_map(advance).collect();
        Self { next: self.next.max(progress.next), open }
    }
}

fn bookmark(db: Db) -> Result<Bookmark> {
    Ok(decoded(db, "SELECT bookmark FROM bookmark", ())?.unwrap_or_default())
}

fn history_of_bookmark(db: Db) -> Result<u64> {
    Ok(first(db, "SELECT bookmark_history FROM head", (), |row| row.get(0))?.unwrap_or_default())
}

fn claimed(db: Db) -> Result<Vec<(SectorId, RunId)>> {
    all(db, "SELECT id, run FROM sectors", (), |row| {
        Ok((SectorId(row.get(0)?), RunId(row.get(1)?)))
    })
}
