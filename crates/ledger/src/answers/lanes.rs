//! Answers about lanes.

use protocol::calls::lanes::{EndOfLane, LaneEnd, StrandedAt, TermsOf};
use protocol::{LaneBatch, LaneId, LaneTerms, PublicKey, SectorId};

use super::Answers;
use crate::state::BatchKey;
use crate::{Lane, Ledger};

impl Ledger {
    /// The lanes that are open or frozen.
    pub fn lanes(&self) -> impl Iterator<Item = &Lane> {
        self.tables.lanes.iter().map(|(_, lane)| lane)
    }

    /// A lane, while it is open or frozen.
    pub fn lane(&self, id: LaneId) -> Option<&Lane> {
        self.tables.lanes.get(id.sector).filter(|lane| lane.terms.id == id)
    }

    /// A sector's lane that is open or frozen.
    pub fn lane_in(&self, sector: SectorId) -> Option<LaneId> {
        self.tables.lanes.get(sector).map(|lane| lane.terms.id)
    }

    /// Whether a lane has closed or can never open, as opposed to unclosed or not yet heard of.
    pub fn is_lane_closed(&self, id: LaneId) -> bool {
        let has_batches =
            self.tables.sectors.get(id.sector).is_some_and(|it| id.segment < it.segments);
        self.lane(id).is_none() && (has_batches || self.is_closed(id.sector))
    }

    /// Whether any of a lane's nodes answered its latest challenge. Any other fault freezes the lane.
    pub fn has_present_node(&self, id: LaneId) -> bool {
        let sector = self.tables.sectors.get(id.sector);
        sector.is_some_and(|it| it.seats.iter().any(|seat| self.is_present(seat.node())))
    }

    /// Whether the ledger has this batch with these commitments. It forgets a segment's batches a
    /// window after all three nodes have sealed it.
    pub fn keeps_batch(&self, LaneId { sector, segment }: LaneId, asked: &LaneBatch) -> bool {
        let key = BatchKey { sector, segment, first_page: asked.batch.first_page };
        let kept = self.tables.batches.get(key);
        kept.is_some_and(|it| it.batch == asked.batch && it.commitments == asked.commitments)
    }

    /// The id in this verifier's latest [`protocol::Vote::Journal`].
    pub fn journal_of(&self, verifier: PublicKey) -> Option<u64> {
        self.tables.journals.get(verifier).map(|journal| journal.id)
    }
}

impl Answers<TermsOf> for Ledger {
    fn answer(&self, &TermsOf(id): &TermsOf) -> Option<Option<LaneTerms>> {
        match self.lane(id) {
            Some(lane) => Some(Some(LaneTerms::clone(&lane.terms))),
            None => self.is_lane_closed(id).then_some(None),
        }
    }
}

impl Answers<EndOfLane> for Ledger {
    fn answer(&self, &EndOfLane(id): &EndOfLane) -> Option<LaneEnd> {
        let had_batches =
            self.tables.sectors.get(id.sector).is_some_and(|it| id.segment < it.segments);
        self.is_lane_closed(id).then(|| match self.batches(id.sector, id.segment) {
            batches if batches.is_empty() && had_batches => LaneEnd::Forgotten,
            batches => LaneEnd::Kept(batches),
        })
    }
}

impl Answers<StrandedAt> for Ledger {
    fn answer(&self, &StrandedAt(id): &StrandedAt) -> Option<Option<u32>> {
        Some(self.lane(id).filter(|it| it.stranded.is_some()).map(|it| it.chain.end_page))
    }
}
