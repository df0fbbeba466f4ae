//! How a masked batch comes onto the ledger. A receipt waits for this, and not for a seal:
//!
//! ```text
//! three nodes sign -> the owner appends -> three first challenges pass -> saved
//!                                      \___ any failure, or too long ___-> refused
//! ```
//!
//! Either end is one step for all the nodes. A refusal closes the sector, so each place in a sector
//! is tried only once.

use std::collections::BTreeMap;

use protocol::{
    Credits, Masked, PlacedBatch, PublicKey, REPLICAS, Rejection, ReplicaId, SectorId, Signed,
};

use super::require;
use crate::Ledger;
use crate::state::{BatchAppend, Claim, Debut, MaskedCopy, PadUsage, Purpose, Seat, Sector};

impl Ledger {
    pub(super) fn append_batch(
        &mut self,
        author: PublicKey,
        signed: &[Signed<Masked>; REPLICAS],
    ) -> Result<(), Rejection> {
        let Masked { replica: ReplicaId { sector: id, .. }, placed, .. } = signed[0].statement;
        let sector = self.own_sector(author, id)?;
        require(self.tables.open.contains(id), Rejection::Closed)?;
        require(!self.tables.batch_appends.contains(id), Rejection::Busy)?;
        self.check_place(id, &sector, &placed)?;
        for (seat, masked) in sector.seats.iter().zip(signed) {
            require(masked.statement.placed == placed, Rejection::Malformed)?;
            self.check_masked(id, seat, masked)?;
        }
        let starts_segment = placed.batch.first_page == 0;
        let mut escrow = Credits::ZERO;
        let mut surcharge = Credits::ZERO;
        if starts_segment {
            escrow = self.price_from_now(&sector);
            surcharge = self.scarcity_price(&sector).checked_sub(escrow).unwrap_or_default();
            self.put_in_escrow(author, escrow + surcharge)?;
            self.complete_last_segment(id);
        }

        let copies = std::array::from_fn(|seat| MaskedCopy {
            node: sector.seats[seat].node(),
            pad: signed[seat].statement.pad,
            commitment: signed[seat].statement.commitment,
            has_passed: false,
        });
        let began = self.head.tick;
        let append = BatchAppend { placed, copies, escrow, surcharge, began, is_last: false };
        self.begin_checks(id, &append);
        self.tables.batch_appends.insert(id, append);
        Ok(())
    }

    /// A new segment is paid for from the next window on.
    fn price_from_now(&self, sector: &Sector) -> Credits {
        self.profile().price(1, sector.ends.0 - self.head.window.0)
    }

    fn check_place(
        &self,
        id: SectorId,
        sector: &Sector,
        &PlacedBatch { segment, batch }: &PlacedBatch,
    ) -> Result<(), Rejection> {
        require(self.layout().fits(&batch), Rejection::Malformed)?;
        let tail = self.tables.tails.get(id);
        let follows = tail.and_then(|tail| tail.filling()) == Some((segment, batch.first_page));
        let starts_next = batch.first_page == 0
            && segment == sector.segments
            && segment < self.profile().sector_segments;
        require(follows || starts_next, Rejection::Misplaced)
    }

    fn check_masked(
        &self,
        id: SectorId,
        seat: &Seat,
        signed: &Signed<Masked>,
    ) -> Result<(), Rejection> {
        let Masked { replica, placed, pad, expires, .. } = signed.statement;
        let is_seated = signed.author == self.tables.nodes[seat.node()].key;
        require(is_seated && replica == seat.replica(id), Rejection::Unauthorised)?;
        let now = self.head.tick;
        require((now..=now.after(Masked::MAX_LIFE_TICKS)).contains(&expires), Rejection::Expired)?;

        let seal = &self.head.seals[self.tables.sectors[id].seal as usize];
        let pad = self.pad(seat.node(), pad).ok_or(Rejection::PadUnavailable)?;
        let is_usable = match placed.batch.first_page {
            0 => pad.is_free_for(seal),
            _ => pad.usage == PadUsage::Lent { replica, segment: placed.segment },
        };
        require(is_usable, Rejection::PadUnavailable)?;
        require(self.is_genuine(signed), Rejection::Forged)
    }

    /// Lends the pads, and asks for the first challenges.
    fn begin_checks(&mut self, sector: SectorId, append: &BatchAppend) {
        let placed = append.placed;
        let segments = placed.segment..placed.segment + 1;
        let mut debuts = BTreeMap::new();
        for (number, MaskedCopy { node, pad, commitment, .. }) in (0..).zip(append.copies) {
            let replica = ReplicaId { sector, number };
            if append.starts_segment() {
                self.set_pad_usage(node, pad, PadUsage::Lent { replica, segment: placed.segment });
            }
            let claim = Claim::Batch { placed, pad };
            debuts.insert(node, Debut { claim, replica, segments: segments.clone(), commitment });
        }
        self.open_round(Purpose::FirstChallenge(debuts.into()));
    }

    pub(super) fn is_appending(&self, sector: SectorId, placed: &PlacedBatch) -> bool {
        self.tables.batch_appends.get(sector).is_some_and(|append| append.placed == *placed)
    }

    /// Records a first challenge that passed, and saves the batch if that was the last.
    pub(super) fn batch_challenged(&mut self, replica: ReplicaId) {
        let id = replica.sector;
        let Some(append) = self.tables.batch_appends.get_mut(id) else { return };
        append.copies[replica.number as usize].has_passed = true;
        if !append.copies.iter().all(|copy| copy.has_passed) {
            return;
        }
        let Some(append) = self.tables.batch_appends.remove(id) else { return };
        if append.starts_segment() {
            // A window may have closed since the price was put down.
            let sector = self.tables.sectors[id];
            self.release_escrow(sector.owner, append.escrow - self.price_from_now(&sector));
            self.release_escrow(self.treasury(), append.surcharge);
        }
        self.extend_tail(id, &append);
    }

    /// Ends this sector's append, if one is under way, with nothing saved.
    pub(super) fn refuse_batch(&mut self, id: SectorId) {
        let Some(append) = self.tables.batch_appends.remove(id) else { return };
        if append.starts_segment() {
            for copy in append.copies {
                self.set_pad_usage(copy.node, copy.pad, PadUsage::Free);
            }
        }
        let held = append.escrow + append.surcharge;
        let fee = self.profile().prices.refusal_fee.min(held);
        self.release_escrow(self.treasury(), fee);
        self.release_escrow(self.tables.sectors[id].owner, held - fee);
        self.close_sector(id);
    }

    pub(super) fn refuse_overdue_batches(&mut self) {
        let overdue = self.tables.batch_appends.iter().filter(|(_, append)| {
            append.began.after(self.profile().append_ticks) < self.head.tick
                || append.copies.iter().any(|copy| self.is_given_up_on(copy.node))
        });
        for id in overdue.map(|(id, _)| id).collect::<Vec<_>>() {
            self.refuse_batch(id);
        }
    }
}
