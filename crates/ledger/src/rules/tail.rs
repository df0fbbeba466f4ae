//! A tail's life. A segment starts with its lane's first batch, and is *complete* when that closes.
//! Each node then
//! seals it (see `sealing.rs`), gets its pad back, and a window later the batches are forgotten.
//!
//! Whatever happens by the clock is done in [`Ledger::review_tail`]. A sector is reviewed only at
//! the times for which it has set a timer, so a slot's work does not grow with the number of tails.

use std::sync::Arc;

use proof::{Batch, SectorRoot};
use protocol::{LaneBatch, LaneId, PadId, REPLICAS, ReplicaId, RoundId, SectorId, Tick};

use crate::Ledger;
use crate::state::{
    BatchKey, FreshKey, MaskedSegment, ReplicaTail, SavedBatch, Sector, SlotCount, Tail,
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
        self.filling(sector) == Some(segment)
    }

    /// See [`Tail::filling`].
    pub(crate) fn filling(&self, sector: SectorId) -> Option<u32> {
        self.tables.tails.get(sector)?.filling()
    }

    /// The last tick for the seal of a segment that starts at this one, if every slot counts.
    pub(crate) fn seal_due(&self, start: Tick) -> Tick {
        start.after(self.profile().window_slots - 1)
    }

    /// Lists further batches of a segment that has been started.
    pub(super) fn extend_tail(&mut self, lane: LaneId, batches: &[LaneBatch]) {
        let (LaneId { sector: id, segment }, from) = (lane, self.head.next_round);
        for &LaneBatch { batch, commitments, .. } in batches {
            let key = BatchKey { sector: id, segment, first_page: batch.first_page };
            self.tables.batches.insert(key, SavedBatch { batch, commitments, from });
            self.head.totals.masked_pages += REPLICAS as u64 * u64::from(batch.pages);
        }

        let end_page = self.tables.lanes[id].chain.end_page;
        let data_root = self.layout().data_root(&self.batches(id, segment));
        let tail = self.tail_mut(id);
        tail.data_roots.truncate(segment as usize);
        tail.data_roots.push(data_root);
        tail.filled_pages.truncate(segment as usize);
        tail.filled_pages.push(end_page);
        let data_root = SectorRoot::of(&tail.data_roots);
        self.change_sector(id, Sector { data_root, ..self.tables.sectors.at(id) });
    }

    pub(super) fn start_segment(&mut self, id: SectorId, pads: [PadId; REPLICAS]) {
        let mut sector = self.tables.sectors.at(id);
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

        let filling_until = self.head.slots.after(match self.has_rules_11() {
            true => self.profile().filling_slots(),
            false => self.profile().filling_slots_in_rules_10(),
        });
        let overdue_from = self.head.slots.after(self.profile().window_slots);
        self.tail_mut(id).filling_until = Some(filling_until);
        self.review_at(filling_until, id);
        self.review_at(overdue_from, id);
        let due = self.seal_due(self.head.tick);
        for (seat, pad) in sector.seats.iter().zip(pads) {
            let (replica, segment) = (seat.replica(id), sector.segments - 1);
            let masked = MaskedSegment { pad, overdue_from, due, commit: None };
            self.replica_tail_mut(replica).masked.insert(segment, masked);
            self.add_fresh_masked(seat.node(), replica, segment, pad);
            self.change_pool(seat.node());
        }
    }

    /// Lets the nodes seal the segment whose lane has closed.
    pub(super) fn complete_last_segment(&mut self, id: SectorId) {
        self.tail_mut(id).filling_until = None;
        let sector = self.tables.sectors.at(id);
        self.leave_time_to_seal(id, sector.segments - 1);
        for seat in sector.seats {
            self.change_pool(seat.node());
        }
    }

    /// Verifiers go on running the open slots while the ledger stalls, so those may all be settled
    /// before a node can hear that this segment is complete. This moves the deadline if the lane was slow
    /// to close, or on an insecure profile that keeps more than about five eighths of a window open.
    fn leave_time_to_seal(&mut self, id: SectorId, segment: u32) {
        let later_slots = match self.has_rules_11() {
            true => self.profile().sealing_slots(),
            false => self.profile().sealing_slots_in_rules_10(),
        };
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
        if self.tables.tails[id].filling_until.is_some_and(|until| until <= self.head.slots) {
            self.freeze_lane(id);
        }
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

    /// Lets a node drop the masked copies that this replica has sealed, or all of them if it has been
    /// released, and frees any pads that they still have. A segment that an open round may name waits
    /// for a later review.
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
            self.return_pad(node, pad, replica, segment);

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
        for (&number, copy) in &tail.replicas {
            for (&segment, masked) in &copy.masked {
                self.return_pad(copy.node, masked.pad, ReplicaId { sector: id, number }, segment);
            }
        }
    }

    /// Only what is sealed when a window opens earns in it. The rest goes back to the payer.
    pub(super) fn return_pay_for_tails(&mut self) {
        for id in self.tables.tails.keys().collect::<Vec<_>>() {
            let Sector { owner, unsealed, ends, .. } = self.tables.sectors.at(id);
            if self.head.window < ends {
                let unsealed: u32 = unsealed.into_iter().map(u32::from).sum();
                self.release_escrow(owner, self.profile().prices.segment_window.times(unsealed));
            }
        }
    }
}
