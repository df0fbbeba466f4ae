//! How sealed bytes come onto the ledger, for an append and a repair alike:
//!
//! ```text
//! begun -> each node commits -> its first challenge and its inspection pass -> saved
//!      \________________ any failure, or too long ________________________-> refused
//! ```
//!
//! Either end is one step for all the nodes, so nothing is ever half accepted.

use proof::{Commitment, DataRoot, Dice, SealedRoot, SectorRoot, Seed};
use protocol::calls::node::MAX_APPEND_BYTES;
use protocol::{
    AdmissionId, Credits, Finding, NodeId, PublicKey, Rejection, ReplicaId, Scope, SectorId,
    SegmentSet,
};

use super::damage::draw_segment;
use super::require;
use crate::Ledger;
use crate::state::{Admission, Candidate, Claim, Debut, Progress, Reason, Sector};

/// A node that is silent for this long is not waited for. One that restarts is back sooner.
const SILENT_SLOTS_TO_GIVE_UP: u32 = 8;

impl Ledger {
    pub(super) fn append(
        &mut self,
        author: PublicKey,
        id: SectorId,
        first: u32,
        roots: &[DataRoot],
    ) -> Result<(), Rejection> {
        let sector = self.own_sector(author, id)?;
        let admission = AdmissionId::Append { sector: id, first };
        require(self.tables.open.contains(id), Rejection::Closed)?;
        require(!self.tables.admissions.contains(admission), Rejection::Busy)?;
        require(!self.tables.batch_appends.contains(id), Rejection::Busy)?;
        require(!self.tables.tails.contains(id), Rejection::Misplaced)?;
        let segments = self.check_growth(&sector, first, roots)?;
        let escrow = self.price_from_now(&sector, segments.len() as u32);
        self.put_in_escrow(author, escrow)?;

        let candidates = sector.seats.map(|seat| Candidate {
            node: seat.node(),
            replica: seat.replica(id),
            progress: None,
        });
        let append = Admission {
            reason: Reason::Append { escrow },
            segments,
            data_root: SectorRoot::of(roots),
            placeholders: SegmentSet::EMPTY,
            expires: self.head.tick.after(self.profile().append_ticks),
            candidates: candidates.into(),
        };
        self.tables.admissions.insert(admission, append);
        Ok(())
    }

    fn check_growth(
        &self,
        sector: &Sector,
        first: u32,
        roots: &[DataRoot],
    ) -> Result<std::ops::Range<u32>, Rejection> {
        require(roots.len() <= self.profile().sector_segments as usize, Rejection::Malformed)?;
        let (old, new) = roots.split_at_checked(first as usize).ok_or(Rejection::Malformed)?;
        let new_bytes = new.len() * self.profile().segment_bytes();
        require((1..=MAX_APPEND_BYTES).contains(&new_bytes), Rejection::Malformed)?;
        require(SectorRoot::of(old) == sector.data_root, Rejection::WrongRoots)?;
        Ok(first..roots.len() as u32)
    }

    /// New segments are proved and paid for from the next window on.
    pub(super) fn price_from_now(&self, sector: &Sector, segments: u32) -> Credits {
        self.profile().price(segments, sector.ends.0 - self.head.window.0)
    }

    pub(super) fn commit(
        &mut self,
        author: PublicKey,
        id: AdmissionId,
        roots: &[SealedRoot],
    ) -> Result<(), Rejection> {
        let Candidate { node, replica, progress } = self.check_commit(author, id, roots)?;
        let segments = self.tables.admissions[id].segments.clone();
        let commitment = Commitment::of(roots);
        if let Some(earlier) = progress {
            return require(earlier.commitment == commitment, Rejection::WrongRoots);
        }

        let progress = Progress::unchecked(commitment);
        self.set_progress(id, node, |state| *state = Some(progress));
        if matches!(id, AdmissionId::Append { .. }) {
            self.inspect_candidate(id, node, segments.clone());
        }
        let claim = Claim::Admission(id);
        self.call_for_challenge(node, Debut { claim, replica, segments, commitment });
        Ok(())
    }

    pub(super) fn check_commit(
        &self,
        author: PublicKey,
        id: AdmissionId,
        roots: &[SealedRoot],
    ) -> Result<Candidate, Rejection> {
        let (Admission { segments, .. }, candidate) = self.candidacy(author, id)?;
        require(roots.len() == segments.end as usize, Rejection::WrongRoots)?;
        let seat = self.tables.sectors[id.sector()].seat_numbered(candidate.replica.number);
        let old = Commitment::of(&roots[..segments.start as usize]);
        require(seat.is_none_or(|seat| seat.commitment == old), Rejection::WrongRoots)?;
        Ok(candidate)
    }

    pub(super) fn decline(&mut self, author: PublicKey, id: AdmissionId) -> Result<(), Rejection> {
        self.candidacy(author, id)?;
        self.refuse(id);
        Ok(())
    }

    pub(super) fn candidacy(
        &self,
        key: PublicKey,
        id: AdmissionId,
    ) -> Result<(&Admission, Candidate), Rejection> {
        let node = self.as_node(key)?;
        let admission = self.tables.admissions.get(id).ok_or(Rejection::NotFound)?;
        Ok((admission, *admission.candidate_on(node).ok_or(Rejection::Unauthorised)?))
    }

    pub(super) fn passed_first_challenge(&mut self, id: AdmissionId, node: NodeId, seed: &Seed) {
        if matches!(id, AdmissionId::Repair(_)) {
            // Verifiers cannot decode a whole flood as it comes. They sample, and catch up later.
            let repair = &self.tables.admissions[id];
            let real = SegmentSet::first(repair.segments.end) - repair.placeholders;
            let sample = draw_segment(&mut Dice::new(seed, "sample", &node.0.to_le_bytes()), real)
                .expect("a sector that is lost whole is not repaired");
            self.inspect_candidate(id, node, sample..sample + 1);
        }
        self.advance(id, node, |progress| progress.challenged = true);
    }

    pub(super) fn candidate_inspected(
        &mut self,
        replica: ReplicaId,
        node: NodeId,
        finding: Finding,
    ) {
        let sector = &self.tables.sectors[replica.sector];
        let id = match sector.seat_numbered(replica.number) {
            Some(_) => AdmissionId::Append { sector: replica.sector, first: sector.segments },
            None => AdmissionId::Repair(replica),
        };
        if finding == Finding::Forged {
            let segments = self.tables.admissions[id].segments.len() as u32;
            self.forfeit_for_forgery(node, segments);
        }
        match finding {
            Finding::Sound => self.advance(id, node, |progress| progress.inspected = true),
            Finding::Forged | Finding::Undelivered => self.refuse(id),
        }
    }

    fn set_progress(
        &mut self,
        id: AdmissionId,
        node: NodeId,
        set: impl FnOnce(&mut Option<Progress>),
    ) {
        self.tables.admissions[id].progress_of(node).map(set);
    }

    /// Records a check that passed, and saves the admission if that was the last.
    fn advance(&mut self, id: AdmissionId, node: NodeId, step: fn(&mut Progress)) {
        self.set_progress(id, node, |progress| progress.iter_mut().for_each(step));
        let Some(commitments) = self.tables.admissions[id].passed() else { return };
        let Some(admission) = self.take_admission(id) else { return };
        match admission.reason {
            Reason::Append { escrow } => {
                self.save_append(id.sector(), &admission, &commitments, escrow)
            }
            Reason::Repair { replaces, was_due, .. } => {
                self.save_repair(&admission, commitments[0], replaces, was_due);
            }
        }
    }

    fn save_append(
        &mut self,
        id: SectorId,
        append: &Admission,
        commitments: &[Commitment],
        escrow: Credits,
    ) {
        let mut sector = self.tables.sectors[id];
        let added = append.segments.len() as u32;
        for (seat, commitment) in sector.seats.iter_mut().zip(commitments) {
            if sector.segments == 0 {
                seat.place = self.add_holding(seat.node(), id);
            }
            seat.commitment = *commitment;
            self.tables.nodes[seat.node()].held.segments += u64::from(added);
            self.add_fresh_sealed(
                seat.node(),
                seat.replica(id),
                append.segments.clone(),
                *commitment,
            );
        }
        self.head.totals.saved_sectors += u64::from(sector.segments == 0);
        (sector.segments, sector.data_root) = (append.segments.end, append.data_root);
        self.change_sector(id, sector);

        // A window may have closed since the price was put down.
        self.release_escrow(sector.owner, escrow - self.price_from_now(&sector, added));
        if sector.segments == self.profile().sector_segments {
            self.close_sector(id);
        }
    }

    /// Ends an admission, if it is under way, with nothing saved.
    pub(super) fn refuse(&mut self, id: AdmissionId) {
        let Some(admission) = self.take_admission(id) else { return };
        let segments = admission.segments.len() as u32;
        match admission.reason {
            Reason::Append { escrow } => {
                let fee = self.profile().prices.refusal_fee.times(segments).min(escrow);
                self.release_escrow(self.treasury(), fee);
                self.release_escrow(self.tables.sectors[id.sector()].owner, escrow - fee);
                self.close_sector(id.sector());
            }
            Reason::Repair { .. } => {
                let node = admission.candidates[0].node;
                self.tables.nodes[node].unpromise(segments);
                self.rest(node);
                self.queue_repairs(id.sector());
            }
        }
    }

    pub(super) fn take_admission(&mut self, id: AdmissionId) -> Option<Admission> {
        let admission = self.tables.admissions.remove(id)?;
        for Candidate { node, replica, .. } in &admission.candidates {
            self.tables.inspections.remove((Scope::Admission, *replica));
            self.tables.nodes[*node].repairs.retain(|repair| repair != replica);
        }
        Some(admission)
    }

    /// Whether a node has been silent for so long that no append or repair waits for it.
    pub(super) fn is_given_up_on(&self, node: NodeId) -> bool {
        self.tables.nodes[node].silent_slots >= SILENT_SLOTS_TO_GIVE_UP
    }

    pub(super) fn refuse_overdue_admissions(&mut self) {
        let is_gone = |candidate: &Candidate| self.is_given_up_on(candidate.node);
        let overdue = self.tables.admissions.iter().filter(|(_, admission)| {
            admission.expires < self.head.tick || admission.candidates.iter().any(is_gone)
        });
        for id in overdue.map(|(id, _)| id).collect::<Vec<_>>() {
            self.refuse(id);
        }
    }
}
