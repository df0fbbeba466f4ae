//! The lanes that may have kept each batch that was sent to more than one, or that was read back. A
//! version is not forgotten while a rebuild could find it there, so that no copy outlives its tombstone.
//! A receipt may name any of them, so they are all renewed with their files.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use metadata::names::Serial;
use proof::DataRoot;
use protocol::{Claim, LaneId, Receipt, SectorId, Window};

use super::sql::{Db, all, all_rows, run};
use super::{Catalogue, Result, record, terms, versions};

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

    /// The lanes that are noted for each of these batches.
    pub async fn places_of(
        &self,
        batches: Vec<DataRoot>,
    ) -> Result<HashMap<DataRoot, Vec<LaneId>>> {
        self.db.read(move |db| places_of(db, &batches)).await
    }

    /// Every lane that any receipt for a version may name, outside the sectors that it rests on.
    pub async fn other_places(&self, version: Serial) -> Result<HashSet<LaneId>> {
        let read =
            move |db: Db| versions::claim(db, version)?.map(|it| other_places(db, &it)).transpose();
        Ok(self.db.read(read).await?.unwrap_or_default())
    }

    /// Those of these versions that have been recorded from a batch with this hash. An entry that is
    /// saved again keeps its version, and is in another batch.
    pub async fn recorded_from(&self, batch: DataRoot, versions: Vec<u64>) -> Result<Vec<u64>> {
        let sql = "SELECT version, claim FROM claims WHERE version IN ({rows})
                   UNION ALL SELECT version, claim FROM copies WHERE version IN ({rows})";
        let read = move |db: Db| {
            all_rows(db, sql, versions.iter().map(|&version| (version,)), |row| {
                Ok((row.decode::<Claim>(1)?.record.batch == batch).then_some(row.get::<u64>(0)?))
            })
        };
        Ok(self.db.read(read).await?.into_iter().flatten().collect())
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

/// The batch and the lane of each of a claim's pieces, and last those of its record.
pub fn batches_of(claim: &Claim) -> Vec<(DataRoot, LaneId)> {
    let pieces = claim.placed_pieces().map(|piece| (piece.batch, &piece.proof.place));
    let all = pieces.chain([(claim.record.batch, &claim.record.place)]);
    all.map(|(hash, place)| (hash, LaneId { sector: place.sector, segment: place.index })).collect()
}

fn places_of(db: Db, batches: &[DataRoot]) -> Result<HashMap<DataRoot, Vec<LaneId>>> {
    let by_bytes: HashMap<_, _> = batches.iter().map(|hash| (&hash.0[..], *hash)).collect();
    let mut places = HashMap::<_, Vec<_>>::new();
    let sql = "SELECT hash, sector, segment FROM duplicates WHERE hash IN ({rows})";
    all_rows(db, sql, by_bytes.keys().map(|&hash| (hash,)), |row| {
        let lane = LaneId { sector: SectorId(row.get(1)?), segment: row.get(2)? };
        let hash = by_bytes.get(&row.get::<Vec<u8>>(0)?[..]);
        Ok(hash.map(|hash| places.entry(*hash).or_default().push(lane)))
    })?;
    Ok(places)
}

pub(crate) fn other_places(db: Db, claim: &Claim) -> Result<HashSet<LaneId>> {
    let copies = terms::copies(db, Serial(claim.entry.label.version.cast_signed()))?;
    let (batches, mut lanes): (Vec<_>, HashSet<_>) =
        copies.iter().chain([claim]).flat_map(batches_of).unzip();
    lanes.extend(places_of(db, &batches)?.into_values().flatten());
    let own = versions::sectors(claim);
    lanes.retain(|lane| !own.contains(&lane.sector));
    Ok(lanes)
}
