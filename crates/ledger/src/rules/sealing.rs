//! Background sealing: each node seals its complete segments on its own, within a window of their
//! first batches.
//!
//! ```text
//! complete -> committed -> its first challenge and its decode pass -> sealed
//!     ^____________________________ any failure ____________________|
//! ```
//!
//! A replica's sealed prefix grows by one run of committed segments at a time. A commit never waits
//! for an earlier check, so slow verifiers cannot make a node overdue. They delay its verdict.

use std::collections::BTreeSet;

use proof::{Commitment, SectorRoot};
use protocol::{Finding, NodeId, PublicKey, Rejection, ReplicaId, Scope, SealCommit};

use super::require;
use super::roster::Cause;
use crate::Ledger;
use crate::state::{Claim, Commit, Debut, Health, Inspection, Progress, SealCheck};

/// A failed check costs a node nothing, but costs verifiers decodes. So the pause before the next
/// doubles with each failure after the first, up to one part in this many of a window.
const PARTS_BETWEEN_FAILED_CHECKS: u32 = 4;
/// It costs the window if a first challenge goes unheard after so many different slots that counted.
const UNHEARD_SLOTS: usize = 8;

impl Ledger {
    /// A commit may have been overtaken, as by a repair. It is then passed over, so that it does not
    /// hold up the others. The transaction is rejected only if none of them stands.
    pub(super) fn commit_seals(
        &mut self,
        author: PublicKey,
        commits: &[SealCommit],
    ) -> Result<(), Rejection> {
        let node = self.as_node(author)?;
        require(commits.len() <= self.profile().max_pads as usize, Rejection::Malformed)?;
        let stands = |commit| self.is_committable(node, commit) || self.is_committed(node, commit);
        require(commits.iter().any(stands), Rejection::NotFound)?;

        let now = self.head.slots;
        let mut replicas = Vec::new();
        for commit @ &SealCommit { replica, segment, root } in commits {
            if self.is_committable(node, commit)
                && let Some(masked) = self.replica_tail_mut(replica).masked.get_mut(&segment)
            {
                masked.commit = Some(Commit { root, is_timely: now < masked.overdue_from });
                self.change_pool(node);
                replicas.push(replica);
            }
        }
        replicas.into_iter().for_each(|replica| self.begin_seal_check(replica));
        Ok(())
    }

    /// Whether these commits tell the ledger anything new.
    pub(super) fn has_new_seal(&self, author: PublicKey, commits: &[SealCommit]) -> bool {
        commits.len() <= self.profile().max_pads as usize
            && self
                .as_node(author)
                .is_ok_and(|node| commits.iter().any(|commit| self.is_committable(node, commit)))
    }

    fn is_committable(&self, node: NodeId, commit: &SealCommit) -> bool {
        let SealCommit { replica, segment, .. } = *commit;
        let masked = self.replica_tail(replica).and_then(|tail| tail.masked.get(&segment));
        masked.is_some_and(|masked| masked.commit.is_none())
            && self.seat_of(replica).is_some_and(|seat| seat.node() == node)
            && !self.is_filling(replica.sector, segment)
    }

    fn is_committed(&self, node: NodeId, commit: &SealCommit) -> bool {
        let tail = self.replica_tail(commit.replica).filter(|tail| tail.node == node);
        let earlier = tail.and_then(|tail| tail.masked.get(&commit.segment)?.commit);
        earlier.is_some_and(|earlier| earlier.root == commit.root)
    }

    /// Checks the committed run that follows the sealed prefix, unless a check is under way.
    pub(super) fn begin_seal_check(&mut self, replica: ReplicaId) {
        let Some(tail) = self.replica_tail(replica).filter(|tail| tail.check.is_none()) else {
            return;
        };
        let run = tail.unsealed().map_while(|masked| Some(masked.commit?.root));
        let roots: Vec<_> = tail.sealed.iter().copied().chain(run).collect();
        let segments = tail.sealed_segments()..roots.len() as u32;
        if segments.is_empty() || self.seat_of(replica).is_none() {
            return;
        }
        if self.head.slots < tail.retry_from {
            return self.review_at(tail.retry_from, replica.sector);
        }
        let commitment = Commitment::of(&roots);
        let data_roots = &self.tables.tails[replica.sector].data_roots;
        let inspection = Inspection {
            sector_segments: segments.end,
            data_root: SectorRoot::of(&data_roots[..roots.len()]),
            commitment,
            ..self.inspection_of(Scope::Seal, replica, segments.clone())
        };
        // A node must not gain a whole further wait by keeping this check behind another. But slow
        // verifiers may have done that, so half of it is always left.
        let slots_past_due = tail.slots_past_due(self.head.slots, self.filling(replica.sector));
        let patience = self.inspection_patience_slots();
        let stalled_from = self.head.slots.after(patience - slots_past_due.min(patience / 2));
        let progress = Progress::unchecked(commitment);
        let check = SealCheck {
            serial: inspection.serial,
            segments,
            progress,
            slots_past_due,
            stalled_from,
            unheard_at: BTreeSet::new(),
        };
        self.replica_tail_mut(replica).check = Some(check);
        self.review_at(stalled_from, replica.sector);
        self.request(inspection);
        self.queue_for_challenge(replica);
    }

    /// The first challenge that this replica's check is waiting for, if any.
    pub(super) fn seal_debut(&self, replica: ReplicaId) -> Option<(NodeId, Debut)> {
        let tail = self.replica_tail(replica)?;
        let check = tail.check.as_ref().filter(|check| !check.progress.challenged)?;
        let debut = Debut {
            claim: Claim::Seal { serial: check.serial },
            replica,
            segments: check.segments.clone(),
            commitment: check.progress.commitment,
        };
        Some((tail.node, debut))
    }

    /// Verifiers that were cut off must not cost a node its commit, so the challenge is drawn again.
    /// But outages that keep falling between slots that count may be the work of nodes that have
    /// agreed to stay silent. So once the seal is due they fail the window, like an unheard slot.
    pub(super) fn seal_went_unheard(&mut self, replica: ReplicaId) {
        let now = self.head.slots;
        let tail = self.replica_tail_mut(replica);
        let is_due = tail.unproved_until(now).is_some();
        let Some(check) = &mut tail.check else { return };
        if check.unheard_at.len() < UNHEARD_SLOTS {
            check.unheard_at.insert(now);
        }
        let is_persistent = check.unheard_at.len() == UNHEARD_SLOTS;
        self.queue_for_challenge(replica);
        if let Some(seat) = self.seat_of(replica).filter(|_| is_persistent && is_due) {
            self.mark_faulty(seat.place, Cause::Unheard);
        }
    }

    pub(crate) fn seal_check(&self, replica: ReplicaId) -> Option<&SealCheck> {
        self.replica_tail(replica)?.check.as_ref()
    }

    pub(super) fn seal_inspected(&mut self, inspection: &Inspection, finding: Finding) {
        let replica = inspection.replica;
        if finding == Finding::Forged {
            self.forfeit_for_forgery(inspection.node, inspection.segments.len() as u32);
            self.replica_tail_mut(replica).has_false_commit = true;
        }
        if finding == Finding::Undelivered && !self.admits_loss(inspection) {
            // The first root for a segment stands, or one that was made up could be put right later.
            let tail = self.replica_tail_mut(replica);
            let run = tail.masked.range(inspection.segments.clone()).skip(tail.unshown.len());
            tail.unshown.extend(run.map_while(|(_, masked)| Some(masked.commit?.root)));
        }
        match finding {
            Finding::Sound => self.advance_seal(replica, |progress| progress.inspected = true),
            Finding::Forged | Finding::Undelivered => self.fail_seal_check(replica),
        }
    }

    /// Whether the node has given this replica up, or a segment that is checked is known to be damaged.
    fn admits_loss(&self, Inspection { replica, segments, .. }: &Inspection) -> bool {
        let health = self.seat_of(*replica).map(|seat| self.tables.holdings.at(seat.place).health);
        let unreadable = self.damage_of(*replica).unreadable;
        health == Some(Health::GivenUp) || segments.clone().any(|it| unreadable.contains(it))
    }

    /// Records a part of the check that passed, and extends the sealed prefix if that was the last.
    pub(super) fn advance_seal(&mut self, replica: ReplicaId, step: fn(&mut Progress)) {
        let Some(check) = &mut self.replica_tail_mut(replica).check else { return };
        step(&mut check.progress);
        if check.progress.has_passed()
            && let Some(check) = self.take_seal_check(replica)
        {
            self.extend_sealed_prefix(replica, check);
            self.begin_seal_check(replica);
        }
    }

    /// This touches neither the replica's health nor its strikes: sealing clears no fault.
    fn extend_sealed_prefix(&mut self, replica: ReplicaId, check: SealCheck) {
        let SealCheck { segments, progress: Progress { commitment, .. }, .. } = check;
        let id = replica.sector;
        let tail = self.replica_tail_mut(replica);
        let node = tail.node;
        tail.failed_checks = 0;
        tail.has_false_commit = false;
        tail.unshown.clear();
        let commits = tail.masked.range(segments.clone()).filter_map(|(_, masked)| masked.commit);
        tail.sealed.extend(commits.map(|commit| commit.root));

        // A replica that takes batches is one of the first three, so its number is its seat.
        let mut sector = self.tables.sectors.at(id);
        sector.seats[replica.number as usize].commitment = commitment;
        sector.unsealed[replica.number as usize] -= segments.len() as u8;
        self.change_sector(id, sector);
        self.tables.nodes[node].held.segments += segments.len() as u64;
        let tail = &self.tables.tails[id];
        let pages = tail.pages_from(segments.start) - tail.pages_from(segments.end);
        self.head.totals.masked_pages -= pages;

        segments.clone().for_each(|segment| self.stop_drawing_masked(node, replica, segment));
        self.make_up_seals((node, replica), segments.end);
        self.add_fresh_sealed(node, replica, segments, commitment);
        self.change_pool(node);
        self.review_soon(id);
    }

    /// The run must be committed again, and is due when it was before.
    pub(super) fn fail_seal_check(&mut self, replica: ReplicaId) {
        let Some(check) = self.take_seal_check(replica) else { return };
        let now = self.head.slots;
        let longest_pause = self.profile().window_slots / PARTS_BETWEEN_FAILED_CHECKS;
        let tail = self.replica_tail_mut(replica);
        let node = tail.node;
        tail.retry_from =
            now.after((2u32.saturating_pow(tail.failed_checks) - 1).min(longest_pause));
        tail.failed_checks = tail.failed_checks.saturating_add(1);
        tail.masked.range_mut(check.segments).for_each(|(_, masked)| masked.commit = None);
        self.change_pool(node);
        self.fault_if_overdue(replica);
    }

    pub(super) fn take_seal_check(&mut self, replica: ReplicaId) -> Option<SealCheck> {
        self.tables.inspections.remove((Scope::Seal, replica));
        self.replica_tail_mut(replica).check.take()
    }

    /// A node that serves one verifier and not the others, while a Byzantine one keeps quiet, could
    /// leave its check undecided and its clock stopped for good. Slow verifiers alone fail nothing.
    pub(super) fn fail_stalled_check(&mut self, replica: ReplicaId) {
        let check = self.seal_check(replica).filter(|check| check.stalled_from <= self.head.slots);
        let Some(inspection) = check.and_then(|_| self.inspection(Scope::Seal, replica)) else {
            return;
        };
        let against = inspection.findings.iter().filter(|(_, found)| *found != Finding::Sound);
        if against.count() >= self.head.committee.one_honest() {
            self.fail_seal_check(replica);
        } else {
            self.review_soon(replica.sector);
        }
    }

    /// An overdue replica misses in every slot until it is sealed or replaced. This comes after the
    /// slot's own results, so no sweep clears it.
    pub(super) fn fault_if_overdue(&mut self, replica: ReplicaId) {
        let is_overdue = self
            .replica_tail(replica)
            .is_some_and(|it| it.is_overdue(self.head.slots, self.filling(replica.sector)));
        if is_overdue && let Some(seat) = self.seat_of(replica) {
            self.record_miss(seat.place, Cause::Overdue);
            self.default_on_seals((seat.node(), replica));
            self.review_soon(replica.sector);
        }
    }
}
