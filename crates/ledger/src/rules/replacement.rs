//! How a repairer's new replica comes onto the ledger:
//!
//! ```text
//! dealt -> committed -> its first challenge passes -> the decode of a sample passes -> saved
//!      \_________________________ any failure, or too long __________________________-> refused
//! ```
//!
//! What was made of a refused replica is on standby until the sector has been rebuilt (see `offer.rs`).

use proof::{Commitment, Dice, SealedRoot, Seed};
use protocol::{Finding, NodeId, PublicKey, Rejection, ReplicaId, Scope, SegmentSet};

use super::damage::draw_segment;
use super::require;
use crate::Ledger;
use crate::state::{Claim, Debut, Inspection, Progress, Repair};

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
        let segments = self.tables.sectors.at(new.sector).segments;
        require(roots.len() == segments as usize, Rejection::WrongRoots)?;
        Ok(repair)
    }

    pub(super) fn decline_repair(
        &mut self,
        author: PublicKey,
        new: ReplicaId,
    ) -> Result<(), Rejection> {
        self.own_repair(author, new)?;
        self.refuse_repair(new);
        Ok(())
    }

    pub(super) fn abandon_repair(
        &mut self,
        author: PublicKey,
        new: ReplicaId,
        held: SegmentSet,
    ) -> Result<(), Rejection> {
        self.decline_repair(author, new)?;
        // If the offer is not taken now, the node makes it again when it next checks its disks.
        _ = self.offer_segments(author, new.sector, held);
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
            segments: 0..self.tables.sectors.at(new.sector).segments,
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
                self.forfeit_for_forgery(node, self.tables.sectors.at(new.sector).segments);
                self.refuse_repair(new);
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
        let Some(node) = self.tables.repairs.get(new).map(|it| it.node) else { return };
        self.call_off_repair(new);
        self.rest(node);
        self.queue_repairs(new.sector);
    }

    /// Ends a repair, if it is under way, through no fault of its node.
    pub(super) fn call_off_repair(&mut self, new: ReplicaId) {
        if let Some(repair) = self.take_repair(new) {
            let segments = self.tables.sectors.at(new.sector).segments;
            self.tables.nodes[repair.node].unpromise(segments);
        }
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
