//! The lanes that may have kept each batch that was sent to more than one, or that was read back. A
//! version is not forgotten while a rebuild could find it there, so that no copy outlives its tombstone.

use std::sync::Arc;

use metadata::names::Serial;
use proof::DataRoot;
use protocol::{LaneId, Receipt, SectorId, Window};

use super::sql::{Db, Row, all, exists, run};
use super::{Catalogue, Result, record};

const SECTORS_PER_SWEEP: i64 = 4096;

impl Catalogue {
    pub async fn note_duplicates(&self, duplicates: Vec<(DataRoot, LaneId)>) -> Result<()> {
        if duplicates.is_empty() {
            return Ok(());
        }
        let sql = "INSERT INTO duplicates VALUES (?1, ?2, ?3, 0) ON CONFLICT DO NOTHING";
        let write = move |db: Db| {
            duplicates.iter().try_for_each(|(hash, lane)| {
                run(db, sql, (&hash.0[..], lane.sector.0, lane.segment))
            })
        };
        self.db.write_soon(write).await
    }

    /// Whether any of these batches may be in another sector than the one beside it.
    pub async fn any_is_duplicated(&self, batches: Vec<(DataRoot, SectorId)>) -> Result<bool> {
        let sql = "SELECT 1 FROM duplicates WHERE hash = ?1 AND sector <> ?2 LIMIT 1";
        let read = move |db: Db| {
            batches.iter().try_fold(false, |found, (hash, sector)| {
                Ok(found || exists(db, sql, (&hash.0[..], sector.0))?)
            })
        };
        self.db.read(read).await
    }

    pub async fn lanes_of_duplicate(&self, hash: DataRoot) -> Result<Vec<LaneId>> {
        let sql = "SELECT sector, segment FROM duplicates WHERE hash = ?1";
        let lane = |row: &Row| Ok(LaneId { sector: SectorId(row.get(0)?), segment: row.get(1)? });
        self.db.read(move |db| all(db, sql, (&hash.0[..],), lane)).await
    }

    /// Adds to a version's [copies](Catalogue::copies_of). It needs only the certificates that are new.
    pub async fn add_copy(&self, copy: Arc<Receipt>) -> Result<()> {
        let version = Serial(copy.claim.entry.label.version.cast_signed());
        self.change_version(version, move |db, _, known| {
            record::note_copies(db, version, &known, &copy)
        })
        .await
    }

    /// Some sectors with duplicates that are not known to last until this window.
    pub async fn duplicates_ending_before(&self, window: Window) -> Result<Vec<SectorId>> {
        let sql = "SELECT DISTINCT sector FROM duplicates WHERE ends < ?1 LIMIT ?2";
        let params = (window.0, SECTORS_PER_SWEEP);
        self.db.read(move |db| all(db, sql, params, |row| row.get(0).map(SectorId))).await
    }

    /// Notes how long a sector lasts, or forgets its duplicates if it has ended.
    pub async fn set_end_of_duplicates(
        &self,
        sector: SectorId,
        ends: Option<Window>,
    ) -> Result<()> {
        let write = move |db: Db| match ends {
            Some(ends) => {
                run(db, "UPDATE duplicates SET ends = ?2 WHERE sector = ?1", (sector.0, ends.0))
            }
            None => run(db, "DELETE FROM duplicates WHERE sector = ?1", (sector.0,)),
        };
        self.db.write(write).await
    }
}
