//! Kept batches. A complete segment is sealed at once, unless the world
//! [holds seals back](World::holds_seals).

use proof::Batch;
use protocol::calls::tails::{CertifyBatch, SegmentBatches, Uncertified};
use protocol::{Contents, Form, LaneId, REPLICAS, Saved, SectorId};

use crate::{Sector, World};

impl World {
    /// Every saved batch.
    pub fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.sectors.values().flat_map(|sector| sector.batches.iter().flatten())
    }

    /// How many of a sector's segments its nodes have sealed.
    pub(crate) fn sealed_segments(&self, sector: &Sector) -> usize {
        match self.holds_seals || sector.has_placeholder {
            true => 0,
            false => sector.roots.len() - usize::from(sector.is_filling()),
        }
    }

    pub(crate) fn batches_of(&self, id: SectorId, segment: u32) -> Option<SegmentBatches> {
        let sector = self.sectors.get(&id)?;
        let is_forgotten =
            self.forgets_batches && (segment as usize) < self.sealed_segments(sector);
        let batches = sector.batches.get(segment as usize).filter(|_| !is_forgotten)?.clone();
        let is_last = segment as usize + 1 == sector.batches.len();
        Some(SegmentBatches { batches, is_complete: !(is_last && sector.is_filling()) })
    }

    pub(crate) fn saved_batch(&self, asked: CertifyBatch) -> Option<Result<Saved, Uncertified>> {
        let CertifyBatch { sector: id, placed } = asked;
        let sector = self.sectors.get(&id)?;
        match self.batches_of(id, placed.segment) {
            Some(saved) if saved.batches.contains(&placed.batch) => {
                let index = saved.batches.iter().position(|it| *it == placed.batch)? as u32;
                let opened =
                    self.opened.get(&(LaneId { sector: id, segment: placed.segment }, index));
                let has_passed = opened.is_some_and(|nodes| nodes.len() == REPLICAS);
                self.statement(id, Contents::Batch(placed), Form::Masked)
                    .filter(|_| has_passed)
                    .map(Ok)
            }
            None if (placed.segment as usize) < sector.batches.len() => {
                Some(Err(Uncertified::Forgotten))
            }
            _ => (!sector.open).then_some(Err(Uncertified::Refused)),
        }
    }
}
