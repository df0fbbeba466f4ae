//! Batches. An append is saved as soon as it applies, and a complete segment is sealed at once
//! unless the world [holds seals back](World::holds_seals).

use proof::{Batch, Layout};
use protocol::calls::tails::{CertifyBatch, SegmentBatches, Uncertified};
use protocol::{
    Contents, Effect, Form, Masked, PlacedBatch, REPLICAS, Rejection, Saved, SectorId, Signed,
};

use crate::{Conduct, Sector, World};

impl World {
    /// Every saved batch.
    pub fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.sectors.values().flat_map(|sector| sector.batches.iter().flatten())
    }

    /// How many of a sector's segments its nodes have sealed.
    pub(crate) fn sealed_segments(&self, sector: &Sector) -> usize {
        match self.holds_seals {
            true => 0,
            false => sector.roots.len() - usize::from(sector.is_filling && sector.open),
        }
    }

    pub(crate) fn append_batch(
        &mut self,
        masked: &[Signed<Masked>; REPLICAS],
    ) -> Result<Effect, Rejection> {
        let Masked { replica, placed: PlacedBatch { segment, batch }, .. } = masked[0].statement;
        let is_evaded = masked.iter().any(|it| self.conduct_of(&it.author) == Conduct::Evasive);
        let layout = Layout::new(self.profile.segment_bytes()).expect("the profile is valid");
        let sector = self.sectors.get_mut(&replica.sector).filter(|sector| sector.open);
        let sector = sector.ok_or(Rejection::Closed)?;
        assert!(!sector.is_checking, "two appends at once");
        assert!(masked.iter().map(|it| it.author).eq(sector.nodes.iter().map(|it| it.key)));
        assert!(layout.fits(&batch), "a batch overruns its segment");

        let count = sector.batches.len() as u32;
        let last = sector.batches.last().and_then(|all| all.last()).filter(|_| sector.is_filling);
        let follows = segment + 1 == count && last.map(Batch::end_page) == Some(batch.first_page);
        let starts = segment == count && batch.first_page == 0;
        if !(follows || starts && count < self.profile.sector_segments) {
            return Err(Rejection::Misplaced);
        }
        let is_full = batch.pages == layout.pages();
        if is_full && self.refuses_full_batches {
            sector.open = false;
            return Ok(Effect::Done);
        }
        if is_evaded || (is_full && self.stalls_full_batches) {
            sector.is_checking = true;
            return Ok(Effect::Done);
        }
        let segment = segment as usize;
        sector.batches.resize(segment + 1, Vec::new());
        sector.batches[segment].push(batch);
        let batches = &sector.batches[segment];
        let bytes: Vec<_> = batches.iter().map(|batch| &self.masked[&batch.hash]).collect();
        sector.roots.truncate(segment);
        sector.roots.push(layout.data_root(batches));
        sector.segments.truncate(segment);
        sector.segments.push(layout.compose(&bytes).expect("they fit").into());
        sector.is_filling = batch.end_page() < layout.shared_pages();
        sector.open =
            sector.is_filling || sector.roots.len() < self.profile.sector_segments as usize;
        Ok(Effect::Done)
    }

    /// Refuses the batches whose checks have stalled, and every later one that fills its segment.
    pub fn refuse_full_batches(&mut self) {
        self.refuses_full_batches = true;
        self.sectors.values_mut().for_each(|sector| sector.open &= !sector.is_checking);
    }

    /// Lets a segment take no more batches.
    pub fn complete_segment(&mut self, id: SectorId, segment: u32) -> Result<Effect, Rejection> {
        let sector = self.sectors.get_mut(&id).ok_or(Rejection::NotFound)?;
        sector.is_filling &= segment as usize + 1 != sector.batches.len();
        Ok(Effect::Done)
    }

    pub(crate) fn batches_of(&self, id: SectorId, segment: u32) -> Option<SegmentBatches> {
        let sector = self.sectors.get(&id)?;
        let is_forgotten =
            self.forgets_batches && (segment as usize) < self.sealed_segments(sector);
        let batches = sector.batches.get(segment as usize).filter(|_| !is_forgotten)?.clone();
        let is_last = segment as usize + 1 == sector.batches.len();
        Some(SegmentBatches {
            batches,
            is_complete: !(is_last && sector.is_filling && sector.open),
        })
    }

    pub(crate) fn saved_batch(&self, asked: CertifyBatch) -> Option<Result<Saved, Uncertified>> {
        let CertifyBatch { sector: id, placed } = asked;
        let sector = self.sectors.get(&id)?;
        match self.batches_of(id, placed.segment) {
            Some(saved) if saved.batches.contains(&placed.batch) => {
                self.statement(id, Contents::Batch(placed), Form::Masked).map(Ok)
            }
            None if (placed.segment as usize) < sector.batches.len() => {
                Some(Err(Uncertified::Forgotten))
            }
            _ => (!sector.open).then_some(Err(Uncertified::Refused)),
        }
    }
}
