//! The segments that a rebuild has still to read.
//!
//! A rebuild first lists them all as gaps, and closes each gap once its entries are recorded, so it
//! resumes where it stopped. A gap may hold any key, a newer version of one, or its tombstone. So no
//! gateway becomes level, or answers, while there is one.

use std::ops::Range;
use std::sync::atomic::Ordering;

use proof::SectorRoot;
use protocol::{SectorId, Window};

use super::sql::{Db, Row, all, changes, encoded, exists, run};
use super::{Catalogue, Result, doubts};

/// Few enough that a heartbeat is not held up.
const GAPS_PER_WRITE: usize = 1000;

/// Segments of a closed sector that may have entries which are not recorded.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Gap {
    pub sector: SectorId,
    pub segments: Range<u32>,
    /// The first sector that may hold an entry which was too large for its record in these segments.
    pub floor: SectorId,
    /// Whether an attempt to read it has failed.
    pub has_failed: bool,
    /// The root over the sector's batches that were recorded in full before any was read back. If the
    /// sector closes with this root, the catalogue lacks nothing of it.
    pub own_root: Option<SectorRoot>,
}

impl Gap {
    /// A gap that has not been tried yet.
    pub fn new(sector: SectorId, segments: Range<u32>, floor: SectorId) -> Self {
        Self { sector, segments, floor, has_failed: false, own_root: None }
    }
}

impl Catalogue {
    /// Whether the catalogue has ever been compared with the ledger, so that all it then lacked was
    /// listed as gaps. A rebuild moves the bookmark only after it has listed them.
    pub async fn knows_what_it_lacks(&self) -> Result<bool> {
        self.db.read(are_listed).await
    }

    /// Unlike the calls below, this also serves a catalogue that has not been migrated.
    pub async fn has_gaps(&self) -> Result<bool> {
        self.db.read(any).await
    }

    /// The sectors that have been tried and could not be read, in order.
    pub async fn unread_sectors(&self) -> Result<Vec<SectorId>> {
        let sql = "SELECT DISTINCT sector FROM gaps WHERE failed > 0 ORDER BY sector";
        self.db.read(move |db| all(db, sql, (), |row| row.get(0).map(SectorId))).await
    }

    pub async fn add_gaps(&self, gaps: &[Gap]) -> Result<()> {
        for batch in gaps.chunks(GAPS_PER_WRITE).map(<[Gap]>::to_vec) {
            self.db.write(move |db| batch.iter().try_for_each(|gap| insert(db, gap))).await?;
        }
        Ok(())
    }

    /// The newest sector comes first.
    pub async fn gaps(&self) -> Result<Vec<Gap>> {
        let sql = "SELECT sector, first_segment, end_segment, floor, failed, own_root FROM gaps
                   ORDER BY sector DESC, first_segment DESC";
        let gap = |row: &Row| {
            let is_migrated = row.get::<Option<Vec<u8>>>(5)?.is_none();
            Ok(Gap {
                sector: SectorId(row.get(0)?),
                segments: row.get(1)?..row.get(2)?,
                floor: SectorId(row.get(3)?),
                has_failed: row.get::<i64>(4)? > 0,
                own_root: if is_migrated { None } else { row.decode(5)? },
            })
        };
        self.db.read(move |db| all(db, sql, (), gap)).await
    }

    /// Replaces a gap with the runs of its segments that are still `unread`, which may be none.
    pub async fn narrow_gap(&self, gap: Gap, unread: Vec<Range<u32>>) -> Result<()> {
        let doubted_before = self.doubted_before();
        let write = move |db: Db| {
            let sql =
                "DELETE FROM gaps WHERE sector = ?1 AND first_segment = ?2 AND end_segment = ?3";
            if !changes(db, sql, (gap.sector.0, gap.segments.start, gap.segments.end))? {
                return Ok(());
            }
            for segments in unread.iter().cloned() {
                insert(db, &Gap { segments, has_failed: true, ..gap })?;
            }
            doubt_if_complete(db, doubted_before)
        };
        self.db.write(write).await
    }

    /// Doubts each file that is paid for only until before this window, or any later one that the
    /// catalogue was given. That happens as soon as there is no gap, which could hold a renewal of it.
    pub async fn doubt_files_paid_before(&self, window: Window) -> Result<()> {
        self.doubted_before.fetch_max(window.0, Ordering::Relaxed);
        let write = move |db: Db| {
            run(db, "UPDATE head SET doubted_before = ?1 WHERE doubted_before < ?1", (window.0,))?;
            let window = doubts::before(db)?;
            doubt_if_complete(db, window).map(|()| window)
        };
        self.doubted_before.fetch_max(self.db.write(write).await?.0, Ordering::Relaxed);
        Ok(())
    }

    /// It is 0 until this gateway has been told.
    pub(crate) fn doubted_before(&self) -> Window {
        Window(self.doubted_before.load(Ordering::Relaxed))
    }
}

pub(crate) fn are_listed(db: Db) -> Result<bool> {
    exists(db, "SELECT 1 FROM bookmark UNION ALL SELECT 1 FROM runs WHERE level = 1", ())
}

pub(crate) fn any(db: Db) -> Result<bool> {
    exists(db, "SELECT 1 FROM gaps LIMIT 1", ())
}

fn doubt_if_complete(db: Db, paid_before: Window) -> Result<()> {
    if paid_before == Window(0) || any(db)? { Ok(()) } else { doubts::mark(db, paid_before) }
}

/// A gap that begins where another does is merged with it.
fn insert(db: Db, gap: &Gap) -> Result<()> {
    let (Range { start, end }, root) = (gap.segments.clone(), encoded(&gap.own_root));
    let row = (gap.sector.0, start, end, gap.floor.0, i64::from(gap.has_failed), root);
    let sql = "INSERT INTO gaps VALUES (?1, ?2, ?3, ?4, ?5, ?6) ON CONFLICT (sector, first_segment)
               DO UPDATE SET
                   end_segment = CASE WHEN gaps.end_segment < ?3 THEN ?3 ELSE gaps.end_segment END,
                   floor = CASE WHEN gaps.floor > ?4 THEN ?4 ELSE gaps.floor END";
    run(db, sql, row)
}
