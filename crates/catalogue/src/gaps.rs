//! The segments that a rebuild has still to read.
//!
//! A rebuild first lists them all as gaps, and closes each gap once its entries are recorded, so it
//! resumes where it stopped. If some cannot be read, the gateways go into service without them and
//! the catalogue is [`Incomplete`]: a gap may hold any key, a newer version of one, or its tombstone.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use daemon::lock;
use metadata::names::Serial;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use protocol::{SectorId, Tick, Window};

use super::sql::{Db, all, changes, exists, first, run};
use super::{Catalogue, Result, doubts, serials};

/// Few enough that a heartbeat is not held up.
const GAPS_PER_WRITE: usize = 1000;

/// Segments of a closed sector that may have entries which are not recorded.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Gap {
    pub sector: SectorId,
    pub segments: Range<u32>,
    /// The first sector that may hold an entry which was too large for its record in these segments.
    pub floor: SectorId,
    /// Every serial in the gap is below this. It is set when the gateways go into service without it.
    pub horizon: Option<Serial>,
}

/// The state of a catalogue that is in service although it has gaps.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Incomplete {
    pub sectors: u64,
    horizon: Serial,
}

/// Saves a query for each request. Gaps are accepted only while no gateway is level, so an old value
/// errs only towards caution.
#[derive(Clone, Default)]
pub(crate) struct IncompleteCache {
    latest: Arc<Mutex<Option<Incomplete>>>,
    sectors: Gauge,
}

impl Catalogue {
    /// Call this before the lookup that it qualifies, since a gap may close in between.
    pub fn incomplete(&self) -> Option<Incomplete> {
        *lock(&self.incomplete.latest)
    }

    /// Whether the catalogue has ever been compared with the ledger, so that all it then lacked was
    /// listed as gaps. A rebuild moves the bookmark only after it has listed them.
    pub async fn knows_what_it_lacks(&self) -> Result<bool> {
        self.db.read(are_listed).await
    }

    /// For a gateway that will not finish a rebuild: the gaps that one was still reading make the
    /// catalogue incomplete too. They have no horizon, so they may supersede anything.
    pub async fn count_every_gap(&self) -> Result<()> {
        let gaps = self.gaps().await?;
        let sectors = BTreeSet::from_iter(gaps.iter().map(|gap| gap.sector)).len() as u64;
        let horizon = gaps.iter().map(|gap| gap.horizon.unwrap_or(Serial(i64::MAX))).max();
        self.incomplete.set(horizon.map(|horizon| Incomplete { sectors, horizon }));
        Ok(())
    }

    pub async fn add_gaps(&self, gaps: &[Gap]) -> Result<()> {
        for batch in gaps.chunks(GAPS_PER_WRITE).map(<[Gap]>::to_vec) {
            self.db.write(move |db| batch.iter().try_for_each(|gap| insert(db, gap))).await?;
        }
        Ok(())
    }

    /// The newest sector comes first.
    pub async fn gaps(&self) -> Result<Vec<Gap>> {
        let sql = "SELECT sector, first_segment, end_segment, floor, horizon FROM gaps
                   ORDER BY sector DESC, first_segment DESC";
        let read = move |db: Db| {
            all(db, sql, (), |row| {
                Ok(Gap {
                    sector: SectorId(row.get(0)?),
                    segments: row.get(1)?..row.get(2)?,
                    floor: SectorId(row.get(3)?),
                    horizon: Some(Serial(row.get(4)?)).filter(|horizon| horizon.0 > 0),
                })
            })
        };
        self.db.read(read).await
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
            unread.iter().cloned().try_for_each(|segments| insert(db, &Gap { segments, ..gap }))?;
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

    /// Gives up waiting for the remaining gaps. Every write from now on outranks all that is in them.
    pub async fn accept_gaps(&self) -> Result<()> {
        let write = |db: Db| {
            if !exists(db, "SELECT 1 FROM gaps WHERE horizon = 0 LIMIT 1", ())? {
                return Ok(());
            }
            let horizon = serials::next_above_unknown(db)?;
            run(db, "UPDATE gaps SET horizon = ?1 WHERE horizon = 0", (horizon.0,))
        };
        self.db.write(write).await
    }

    /// Notes that these sectors, whose gaps are accepted, took nothing from these ticks on.
    pub async fn lower_horizons(&self, closed: &[(SectorId, Tick)]) -> Result<()> {
        let lower = |db: Db, (sector, tick): (SectorId, Tick)| {
            let sql = "UPDATE gaps SET horizon = ?2 WHERE sector = ?1 AND horizon > ?2";
            run(db, sql, (sector.0, serials::at_tick(tick).0))
        };
        for batch in closed.chunks(GAPS_PER_WRITE).map(<[_]>::to_vec) {
            self.db.write(move |db| batch.iter().try_for_each(|it| lower(db, *it))).await?;
        }
        Ok(())
    }
}

impl Incomplete {
    /// Whether a gap may hold something that came after this version or upload.
    pub fn may_supersede(self, serial: Serial) -> bool {
        serial < self.horizon
    }
}

impl IncompleteCache {
    pub(crate) fn register(&self, registry: &mut Registry) {
        let help = "Sectors that the catalogue is in service without, because they cannot be read";
        registry.register("catalogue_unread_sectors", help, self.sectors.clone());
    }

    pub(crate) fn refresh(&self, db: Db) -> Result<()> {
        let sql = "SELECT count(DISTINCT sector), coalesce(max(horizon), 0) FROM gaps
                   WHERE horizon > 0";
        let found = first(db, sql, (), |row| {
            Ok(Incomplete { sectors: row.get(0)?, horizon: Serial(row.get(1)?) })
        })?;
        self.set(found.filter(|found| found.sectors > 0));
        Ok(())
    }

    fn set(&self, found: Option<Incomplete>) {
        self.sectors.set(found.map_or(0, |found| found.sectors.cast_signed()));
        *lock(&self.latest) = found;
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
    let horizon = gap.horizon.unwrap_or_default();
    let row = (gap.sector.0, gap.segments.start, gap.segments.end, gap.floor.0, horizon.0);
    let sql = "INSERT INTO gaps VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT (sector, first_segment)
               DO UPDATE SET
                   end_segment = CASE WHEN gaps.end_segment < ?3 THEN ?3 ELSE gaps.end_segment END,
                   floor = CASE WHEN gaps.floor > ?4 THEN ?4 ELSE gaps.floor END";
    run(db, sql, row)
}
