//! How much of the network the catalogue is known to hold in full.

use std::collections::BTreeMap;

use proof::Batch;
use protocol::{Certified, Contents, PlacedBatch, Saved, SectorId, Window};
use serde::{Deserialize, Serialize};

use super::sql::{Db, all, decoded, encoded, first, run};
use super::{Catalogue, Result, RunId, runs};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// It holds every sector before this one, except that of these…
    pub next: SectorId,
    /// …which were still open, it holds so many segments.
    pub open: BTreeMap<SectorId, u32>,
}

/// What one gateway has learned since it read the bookmark. Others move it meanwhile.
#[derive(Debug, Clone, Default)]
pub struct Progress {
    /// All our sectors from the bookmark's `next` up to this `next`.
    pub listed: Vec<SectorId>,
    pub next: SectorId,
    /// How many segments of each of these are held, or `None` if it is all that there will be.
    pub held: BTreeMap<SectorId, Option<u32>>,
}

impl Catalogue {
    pub async fn bookmark(&self) -> Result<Bookmark> {
        self.db.read(bookmark).await
    }

    /// The catalogue had every write that was acknowledged before this window, apart from its gaps.
    pub async fn served_in(&self) -> Result<Window> {
        let read = |db: Db| first(db, "SELECT served_in FROM head", (), |row| row.get(0));
        Ok(self.db.read(read).await?.unwrap_or_default())
    }

    /// The lease must have been confirmed since this window began.
    pub async fn mark_served_in(&self, window: Window) -> Result<()> {
        let sql = "UPDATE head SET served_in = ?1 WHERE served_in < ?1";
        self.db.write(move |db| run(db, sql, (window.0,))).await
    }

    /// The run that appends to each sector, among those that the bookmark has not passed.
    pub async fn claimed_sectors(&self) -> Result<BTreeMap<SectorId, RunId>> {
        Ok(self.db.read(claimed).await?.into_iter().collect())
    }

    /// The claimed sectors whose runs have no write in flight.
    pub async fn quiet_sectors(&self) -> Result<Vec<SectorId>> {
        let sql = "SELECT id FROM sectors WHERE run NOT IN (SELECT run FROM intents)";
        self.db.read(move |db| all(db, sql, (), |row| row.get(0).map(SectorId))).await
    }

    /// The batches whose certificates are recorded in each of a sector's segments, in order.
    pub async fn certified_batches(&self, sector: SectorId) -> Result<BTreeMap<u32, Vec<Batch>>> {
        let sql = "SELECT certificate FROM certificates WHERE sector = ?1 ORDER BY number";
        let read = move |db: Db| all(db, sql, (sector.0,), |row| row.decode::<Certified<Saved>>(0));
        let mut segments = BTreeMap::<_, Vec<_>>::new();
        for certificate in self.db.read(read).await? {
            if let Contents::Batch(PlacedBatch { segment, batch }) = certificate.statement.contents
            {
                segments.entry(segment).or_default().push(batch);
            }
        }
        Ok(segments)
    }

    /// In each claimed sector, the last batch whose certificate is recorded.
    pub async fn latest_batches(&self) -> Result<Vec<(SectorId, PlacedBatch)>> {
        let sql =
            "SELECT certificate FROM certificates WHERE sector = ?1 ORDER BY number DESC LIMIT 1";
        let read = move |db: Db| {
            let mut latest = Vec::new();
            for (id, _) in claimed(db)? {
                let last: Option<Certified<Saved>> = decoded(db, sql, (id.0,))?;
                if let Some(Contents::Batch(placed)) = last.map(|it| it.statement.contents) {
                    latest.push((id, placed));
                }
            }
            Ok(latest)
        };
        self.db.read(read).await
    }

    pub async fn move_bookmark(&self, ours: RunId, progress: Progress) -> Result<()> {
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
    pub fn held_of(&self, id: SectorId) -> Option<u32> {
        self.open.get(&id).copied().or((id >= self.next).then_some(0))
    }

    /// Nothing has been appended to an earlier sector since this was true.
    pub fn floor(&self) -> SectorId {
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

fn claimed(db: Db) -> Result<Vec<(SectorId, RunId)>> {
    all(db, "SELECT id, run FROM sectors", (), |row| {
        Ok((SectorId(row.get(0)?), RunId(row.get(1)?)))
    })
}
