//! A tail's life. A segment starts with its first batch, fills, and is *complete*. Each node then
//! seals it (see `sealing.rs`), gets its pad back, and a window later the batches are forgotten.
//!
//! Whatever happens by the clock is done in [`Ledger::review_tail`]. A sector is reviewed only at
//! the times for which it has set a timer, so a slot's work does not grow with the number of tails.

use std::sync::Arc;

use proof::{Batch, SectorRoot};
use protocol::{PublicKey, REPLICAS, Rejection, ReplicaId, RoundId, SectorId, Tick};

use super::require;
use crate::Ledger;
use crate::state::{
    BatchAppend, BatchKey, FreshKey, MaskedSegment, PadUsage, ReplicaTail, SavedBatch, Sector,
    SlotCount, Tail,
};

impl Ledger {
    pub(super) fn tail_mut(&mut self, id: SectorId) -> &mut Tail {
        Arc::make_mut(&mut self.tables.tails[id])
    }

    pub(crate) fn replica_tail(&self, replica: ReplicaId) -> Option<&ReplicaTail> {
        self.tables.tails.get(replica.sector)?.replicas.get(&replica.number)
    }

    pub(super) fn replica_tail_mut(&mut self, replica: ReplicaId) -> &mut ReplicaTail {
        let replicas = &mut self.tail_mut(replica.sector).replicas;
        replicas.get_mut(&replica.number).expect("the replica has a tail")
    }

    /// How many segments a seated or retired replica keeps only in masked form.
    pub(crate) fn unsealed_segments(&self, replica: ReplicaId) -> u32 {
        self.replica_tail(replica).map_or(0, |tail| tail.unsealed().count() as u32)
    }

    /// The batches of a segment, in order, unless they have been forgotten.
    pub(crate) fn batches(&self, sector: SectorId, segment: u32) -> Vec<Batch> {
        let from = self.tables.batches.starting_at(BatchKey { sector, segment, first_page: 0 });
        let own = from.take_while(|(key, _)| (key.sector, key.segment) == (sector, segment));
        own.map(|(_, saved)| saved.batch).collect()
    }

    pub(crate) fn is_filling(&self, sector: SectorId, segment: u32) -> bool {
        self.tables.tails.get(sector).is_some_and(|tail| tail.is_filling(segment))
    }

    /// The last tick for the seal of a segment that starts at this one, if every slot counts.
    pub(crate) fn seal_due(&self, start: Tick) -> Tick {
        start.after(self.profile().window_slots - 1)
    }

    /// Saves a batch that has passed its checks.
    pub(super) fn extend_tail(&mut self, id: SectorId, append: &BatchAppend) {
        let (segment, batch) = (append.placed.segment, append.placed.batch);
        if append.starts_segment() {
            self.start_segment(id, append);
        }
        let key = BatchKey { sector: id, segment, first_page: batch.first_page };
        let commitments = append.copies.map(|copy| copy.commitment);
        self.tables
            .batches
            .insert(key, SavedBatch { batch, commitments, from: self.head.next_round });
        self.head.totals.masked_pages += REPLICAS as u64 * u64::from(batch.pages);

        let data_root = self.layout().data_root(&self.batches(id, segment));
        let tail = self.tail_mut(id);
        tail.data_roots.truncate(segment as usize);
        tail.data_roots.push(data_root);
        tail.filled_pages.truncate(segment as usize);
        tail.filled_pages.push(batch.end_page());
        let data_root = SectorRoot::of(&tail.data_roots);
        self.change_sector(id, Sector { data_root, ..self.tables.sectors[id] });

        if append.is_last || batch.end_page() >= self.layout().shared_pages() {
            self.complete_last_segment(id);
        }
    }

    fn start_segment(&mut self, id: SectorId, append: &BatchAppend) {
        let mut sector = self.tables.sectors[id];
        if sector.segments == 0 {
            self.head.totals.saved_sectors += 1;
            let mut tail = Tail::default();
            for seat in &mut sector.seats {
                seat.place = self.add_holding(seat.node(), id);
                tail.replicas.insert(seat.number, ReplicaTail::new(seat.node()));
            }
            self.tables.tails.insert(id, tail.into());
        }
        sector.segments += 1;
        sector.unsealed = sector.unsealed.map(|count| count + 1);
        self.change_sector(id, sector);

        let filling_until = self.head.slots.after(self.profile().filling_slots());
        let overdue_from = self.head.slots.after(self.profile().window_slots);
        self.tail_mut(id).filling_until = Some(filling_until);
        self.review_at(filling_until, id);
        self.review_at(overdue_from, id);
        let due = self.seal_due(self.head.tick);
        for (seat, copy) in sector.seats.iter().zip(append.copies) {
            let (replica, segment) = (seat.replica(id), append.placed.segment);
            let masked = MaskedSegment { pad: copy.pad, overdue_from, due, commit: None };
            self.replica_tail_mut(replica).masked.insert(segment, masked);
            self.add_fresh_masked(copy.node, replica, segment, copy.pad);
            self.change_pool(copy.node);
        }
    }

    /// Completing a segment again changes nothing.
    pub(super) fn complete_own_segment(
        &mut self,
        author: PublicKey,
        id: SectorId,
        segment: u32,
    ) -> Result<(), Rejection> {
        let sector = self.own_sector(author, id)?;
        if self.append_to(id, segment).is_some() {
            self.tables.batch_appends[id].is_last = true;
        } else if self.is_filling(id, segment) {
            self.complete_last_segment(id);
        } else {
            require(segment < sector.segments, Rejection::NotFound)?;
        }
        Ok(())
    }

    /// The append in flight, if it is for this segment.
    pub(super) fn append_to(&self, id: SectorId, segment: u32) -> Option<&BatchAppend> {
        self.tables.batch_appends.get(id).filter(|append| append.placed.segment == segment)
    }

    /// Lets the nodes seal the segment that is filling, if any. No append to it may be in flight.
    pub(super) fn complete_last_segment(&mut self, id: SectorId) {
        if self.tables.tails.get(id).is_none_or(|tail| tail.filling_until.is_none()) {
            return;
        }
        self.tail_mut(id).filling_until = None;
        let sector = self.tables.sectors[id];
        self.leave_time_to_seal(id, sector.segments - 1);
        for seat in sector.seats {
            self.change_pool(seat.node());
        }
        if sector.segments == self.profile().sector_segments {
            self.close_sector(id);
        }
    }

    /// Verifiers go on running the open slots while the ledger stalls, so those may all be settled
    /// before a node can hear that this segment is complete. This moves the deadline only on an
    /// insecure profile that keeps more than about five eighths of a window open.
    fn leave_time_to_seal(&mut self, id: SectorId, segment: u32) {
        let later_slots = self.profile().sealing_slots();
        let earliest = self.head.slots.after(self.head.lap.open_slots + later_slots);
        let replicas = self.tail_mut(id).replicas.values_mut();
        let copies = replicas.filter_map(|replica| replica.masked.get_mut(&segment));
        let mut is_moved = false;
        for masked in copies.filter(|masked| masked.overdue_from < earliest) {
            masked.overdue_from = earliest;
            is_moved = true;
        }
        if is_moved {
            self.review_at(earliest, id);
        }
    }

    pub(super) fn review_at(&mut self, time: SlotCount, id: SectorId) {
        self.tables.tail_timers.insert((time, id), ());
    }

    /// Has the next slot that counts review this sector, if it has a tail.
    pub(super) fn review_soon(&mut self, id: SectorId) {
        if self.tables.tails.contains(id) {
            self.review_at(self.head.slots.after(1), id);
        }
    }

    /// Advances the clock by a slot that counted, and does what has fallen due.
    pub(super) fn review_tails(&mut self) {
        let now = self.head.slots.after(1);
        self.head.slots = now;
        let slots = self.rounds().filter(|round| round.is_slot());
        let oldest_slot = slots.map(|round| round.opened.round).next();
        let oldest_slot = oldest_slot.unwrap_or(self.head.next_round);
        for ((_, id), ()) in self.tables.tail_timers.remove_while(|(time, _)| time <= now) {
            if self.tables.tails.contains(id) {
                self.review_tail(id, oldest_slot);
            }
        }
        for ((_, id), segments) in self.tables.batch_timers.remove_while(|(time, _)| time <= now) {
            self.forget_batches(id, segments);
        }
    }

    fn review_tail(&mut self, id: SectorId, oldest_slot: RoundId) {
        self.stop_filling_if_due(id);
        for number in self.tables.tails[id].replicas.keys().copied().collect::<Vec<_>>() {
            let replica = ReplicaId { sector: id, number };
            self.fail_stalled_check(replica);
            self.begin_seal_check(replica);
            self.fault_if_overdue(replica);
            self.release_masked(replica, oldest_slot);
        }
        let is_done = self.tables.tails[id].replicas.values().all(|it| it.masked.is_empty());
        if is_done
            && !self.tables.open.contains(id)
            && let Some(tail) = self.tables.tails.remove(id)
        {
            self.tables.data_roots.insert(id, tail.data_roots[..].into());
        }
    }

    fn stop_filling_if_due(&mut self, id: SectorId) {
        let now = self.head.slots;
        let Some(until) = self.tables.tails[id].filling_until.filter(|&until| until <= now) else {
            return;
        };
        let patience = self.profile().append_patience_slots();
        match self.tables.batch_appends.get_mut(id) {
            None => self.complete_last_segment(id),
            Some(_) if until.after(patience) <= now => self.refuse_batch(id),
            Some(append) => {
                append.is_last = true;
                self.review_at(until.after(patience), id);
            }
        }
    }

    /// Frees the pads of the segments that this replica has sealed, or of all of them if it has been
    /// released. A segment that an open round may name waits for a later review.
    fn release_masked(&mut self, replica: ReplicaId, oldest_slot: RoundId) {
        let id = replica.sector;
        let tail = &self.tables.tails[id].replicas[&replica.number];
        let node = tail.node;
        let end = if self.holder(replica).is_some() { tail.sealed_segments() } else { u32::MAX };
        let unwanted: Vec<_> = tail.masked.range(..end).map(|(at, it)| (*at, it.pad)).collect();
        for (segment, pad) in unwanted {
            let key = FreshKey::masked(node, replica, segment);
            let entry = self.tables.fresh.get(key);
            if entry.is_some_and(|entry| entry.until.is_none_or(|until| oldest_slot < until)) {
                return self.review_soon(id);
            }
            self.tables.fresh.remove(key);
            self.replica_tail_mut(replica).masked.remove(&segment);
            self.set_pad_usage(node, pad, PadUsage::Free);

            let tail = &self.tables.tails[id];
            let first_masked =
                tail.replicas.values().filter_map(|it| it.masked.keys().next()).min();
            let sealed_by_all = first_masked.copied().unwrap_or(tail.data_roots.len() as u32);
            let time = self.head.slots.after(self.profile().window_slots);
            self.tables.batch_timers.insert((time, id), sealed_by_all);
        }
    }

    /// Forgets the batches of a sector's first segments.
    fn forget_batches(&mut self, sector: SectorId, segments: u32) {
        let from = self.tables.batches.starting_at(BatchKey { sector, segment: 0, first_page: 0 });
        let keys = from.map(|(key, _)| key);
        let old = keys.take_while(|key| key.sector == sector && key.segment < segments);
        for key in old.collect::<Vec<_>>().into_iter().rev() {
            self.tables.batches.remove(key);
        }
    }

    /// Takes a replica's unsealed segments out of the counts, as it loses its seat. Its node keeps
    /// them as they are for as long as the replica is retired.
    pub(super) fn unseat_tail(&mut self, replica: ReplicaId) {
        let Some(tail) = self.replica_tail(replica) else { return };
        let node = tail.node;
        let pages = self.tables.tails[replica.sector].pages_from(tail.sealed_segments());
        self.head.totals.masked_pages -= pages;
        self.take_seal_check(replica);
        self.change_pool(node);
    }

    /// Frees all that is left of the tail of a sector that ends. No slot is open then.
    pub(super) fn end_tail(&mut self, id: SectorId) {
        self.forget_batches(id, u32::MAX);
        let Some(tail) = self.tables.tails.remove(id) else { return };
        for replica in tail.replicas.values() {
            for segment in replica.masked.values() {
                self.set_pad_usage(replica.node, segment.pad, PadUsage::Free);
            }
        }
    }

    /// Only what is sealed when a window opens earns in it. The rest goes back to the payer.
    pub(super) fn return_pay_for_tails(&mut self) {
        for id in self.tables.tails.keys().collect::<Vec<_>>() {
            let Sector { owner, unsealed, ends, .. } = self.tables.sectors[id];
            if self.head.window < ends {
                let unsealed: u32 = unsealed.into_iter().map(u32::from).sum();
                self.release_escrow(owner, self.profile().prices.segment_window.times(unsealed));
            }
        }
    }
}
