//! How a repairer's new replica comes onto the ledger:
//!
//! ```text
//! dealt -> committed -> its first challenge passes -> the decode of a sample passes -> saved
//!      \_________________________ any failure, or too long __________________________-> refused
//! ```
//!
//! What was made of a refused replica stays a source until the sector has been rebuilt.

use crate::proof::{Commitment, Dice, SealedRoot, Seed};
use crate::protocol::{
    Finding, NodeId, PublicKey, Rejection, ReplicaId, Scope, SectorId, SegmentSet,
};

use super::damage::draw_segment;
use super::require;
use crate::Ledger;
use crate::state::{Claim, Debut, Inspection, Progress, Repair, Retired, RetiredKind};

/// A node that is silent for this long is not waited for. One that restarts is back sooner.
const SILENT_SLOTS_TO_GIVE_UP: u32 = 8;

impl Ledger {
    /// Committing to the same roots again changes nothing.
    pub(super) fn commit_repair(
        &mut self,
        author: PublicKey,
        new: ReplicaId,
        roots: &[SealedRoot],
    ) -> Result<(), Rejection> {
        let commitment = Commitment::of(roots);
        if let Some(earlier) = self.check_repair_commit(author, new, roots)?.progress {
            return require(earlier.commitment == commitment, Rejection::WrongRoots);
        }
        self.tables.repairs[new].progress = Some(Progress::unchecked(commitment));
        self.queue_for_challenge(new);
        Ok(())
    }

    pub(super) fn check_repair_commit(
        &self,
        author: PublicKey,
        new: ReplicaId,
        roots: &[SealedRoot],
    ) -> Result<&Repair, Rejection> {
        let repair = self.own_repair(author, new)?;
        let segments = self.tables.sectors[new.sector].segments;
        require(roots.len() == segments as usize, Rejection::WrongRoots)?;
        Ok(repair)
    }

    pub(super) fn decline_repair(
        &mut self,
        author: PublicKey,
        new: ReplicaId,
    ) -> Result<(), Rejection> {
        self.own_repair(author, new)?;
        self.refuse_repair_holding(new, self.committed_segments(new).or(Some(SegmentSet::EMPTY)));
        Ok(())
    }

    pub(super) fn abandon_repair(
        &mut self,
        author: PublicKey,
        new: ReplicaId,
        held: SegmentSet,
    ) -> Result<(), Rejection> {
        self.own_repair(author, new)?;
        self.refuse_repair_holding(new, Some(held));
        Ok(())
    }

    pub(super) fn own_repair(&self, key: PublicKey, new: ReplicaId) -> Result<&Repair, Rejection> {
        let node = self.as_node(key)?;
        let repair = self.tables.repairs.get(new).ok_or(Rejection::NotFound)?;
        require(repair.node == node, Rejection::Unauthorised)?;
        Ok(repair)
    }

    /// The first challenge that this repair is waiting for, unless it has ended meanwhile.
    pub(super) fn repair_debut(&self, new: ReplicaId) -> Option<(NodeId, Debut)> {
        let repair = self.tables.repairs.get(new)?;
        let debut = Debut {
            claim: Claim::Repair,
            replica: new,
            segments: 0..self.tables.sectors[new.sector].segments,
            commitment: repair.progress?.commitment,
        };
        Some((repair.node, debut))
    }

    /// Verifiers cannot decode a whole flood as it comes. They decode one segment, which the first
    /// challenge's beacon picks, and catch up with the rest later.
    pub(super) fn repair_challenged(&mut self, debut: &Debut, seed: &Seed) {
        let new = debut.replica;
        let Repair { node, placeholders, .. } = self.tables.repairs[new];
        let real = SegmentSet::first(debut.segments.end) - placeholders;
        let sample = draw_segment(&mut Dice::new(seed, "sample", &node.0.to_le_bytes()), real)
            .expect("a sector that is lost whole is not repaired");
        self.request(Inspection {
            node,
            commitment: debut.commitment,
            placeholders,
            ..self.inspection_of(Scope::Repair, new, sample..sample + 1)
        });
        self.advance_repair(new, |progress| progress.challenged = true);
    }

    pub(super) fn repair_inspected(&mut self, new: ReplicaId, node: NodeId, finding: Finding) {
        match finding {
            Finding::Sound => self.advance_repair(new, |progress| progress.inspected = true),
            Finding::Undelivered => self.refuse_repair(new),
            Finding::Forged => {
                self.forfeit_for_forgery(node, self.tables.sectors[new.sector].segments);
                self.refuse_repair_holding(new, Some(SegmentSet::EMPTY));
            }
        }
    }

    /// Records a check that passed, and saves the repair if that was the last.
    fn advance_repair(&mut self, new: ReplicaId, step: fn(&mut Progress)) {
        let Some(progress) = &mut self.tables.repairs[new].progress else { return };
        step(progress);
        let commitment = progress.commitment;
        if progress.has_passed()
            && let Some(repair) = self.take_repair(new)
        {
            self.save_repair(new, &repair, commitment);
        }
    }

    /// Ends a repair, if it is under way, that its node has failed to make.
    pub(super) fn refuse_repair(&mut self, new: ReplicaId) {
        self.refuse_repair_holding(new, self.committed_segments(new));
    }

    /// All of a repair's segments, if its node has committed it.
    fn committed_segments(&self, new: ReplicaId) -> Option<SegmentSet> {
        self.tables.repairs.get(new)?.progress?;
        Some(SegmentSet::first(self.tables.sectors[new.sector].segments))
    }

    /// The same, when its node claims to have made these segments, or has not said.
    fn refuse_repair_holding(&mut self, new: ReplicaId, claimed: Option<SegmentSet>) {
        let Some(node) = self.tables.repairs.get(new).map(|it| it.node) else { return };
        self.end_unsaved(new, claimed);
        self.rest(node);
        self.queue_repairs(new.sector);
    }

    /// Ends a repair, if it is under way, through no fault of its node.
    pub(super) fn call_off_repair(&mut self, new: ReplicaId) {
        self.end_unsaved(new, None);
    }

    /// A source can die once it has been copied from, so what was made becomes a retired copy. If
    /// its node has not said what that is, it may be anything. Every copy is checked as it is read.
    fn end_unsaved(&mut self, new: ReplicaId, claimed: Option<SegmentSet>) {
        let Some(repair) = self.take_repair(new) else { return };
        let sector = self.tables.sectors[new.sector];
        self.tables.nodes[repair.node].unpromise(sector.segments);
        let all = SegmentSet::first(sector.segments);
        let held = (claimed.unwrap_or(all) & all) - repair.placeholders;
        let seat = sector.seats.iter().position(|seat| seat.number == repair.replaces);
        let Some(seat) = seat.filter(|_| !held.is_empty()) else { return };
        let is_last = claimed.is_some() && !self.is_served(new.sector, held);
        let retired = Retired {
            node: repair.node,
            seat: seat as u8,
            commitment: repair.progress.map_or(Commitment::of(&[]), |it| it.commitment),
            handed_over: false,
            confirmed_segments: 0,
            kind: if is_last { RetiredKind::Rescued } else { RetiredKind::Leftover },
        };
        self.retire(new, retired);
        self.change_damage(new.sector, |it| it.of_mut(new.number).placeholders = all - held);
        self.limit_leftovers(new, claimed.is_some());
    }

    /// Whether each of these segments can be served now by a holder that may not delete it.
    fn is_served(&self, sector: SectorId, segments: SegmentSet) -> bool {
        let present = self.holders(sector).filter(|it| self.is_present(it.node));
        let kept = present.filter(|it| it.place.is_some() || self.is_retired_and_kept(it.replica));
        let served =
            kept.map(|it| self.real_segments(it.replica) - self.damage_of(it.replica).unreadable);
        served.fold(segments, |unserved, served| unserved - served).is_empty()
    }

    pub(super) fn take_repair(&mut self, new: ReplicaId) -> Option<Repair> {
        let repair = self.tables.repairs.remove(new)?;
        self.tables.inspections.remove((Scope::Repair, new));
        self.tables.nodes[repair.node].repairs.retain(|&other| other != new);
        Some(repair)
    }

    /// Whether a node has been silent for so long that no append or repair waits for it.
    pub(super) fn is_given_up_on(&self, node: NodeId) -> bool {
        self.tables.nodes[node].silent_slots >= SILENT_SLOTS_TO_GIVE_UP
    }

    pub(super) fn refuse_overdue_repairs(&mut self) {
        let overdue = self.tables.repairs.iter().filter(|(_, repair)| {
            repair.expires < self.head.tick || self.is_given_up_on(repair.node)
        });
        for new in overdue.map(|(new, _)| new).collect::<Vec<_>>() {
            self.refuse_repair(new);
        }
    }
}
