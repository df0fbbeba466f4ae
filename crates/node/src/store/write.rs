//! Adding, mending, checking and deleting segments.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use daemon::lock;
use itertools::Itertools;
use protocol::ReplicaId;

use super::disk::{Disk, Filling, SetAside};
use super::record::Record;
use super::{Held, Replica, Segment, Spot, Store, StoreError};
use crate::DeletePermit;

/// The most that one sync flushes, so that a proof never finds the disk taken for long.
const SYNC_BYTES: usize = 32 << 20;

/// A segment that is ready for the disk.
#[derive(Debug, Clone)]
pub struct Sealed {
    /// Its place and roots.
    pub segment: Segment,
    /// What [`proof::Layout::store`] made of it.
    pub stored: Vec<u8>,
}

/// A disk that has room for a write.
struct Destination {
    number: u16,
    disk: Arc<Disk>,
    free_segments: u64,
}

impl Store {
    /// Keeps segments of a replica, and returns once they would outlast a power cut. A place that
    /// is already held takes only the same bytes again, which mends it.
    pub fn put(&self, replica: &Replica, segments: &[Sealed]) -> Result<(), StoreError> {
        let mut homeless = Vec::new();
        for sealed in segments {
            if !self.mend(replica, sealed)? {
                homeless.push(sealed);
            }
        }
        let at_once = (SYNC_BYTES / self.layout.stored_bytes()).max(1);
        let mut rest = &homeless[..];
        while !rest.is_empty() {
            let disks = self.disks_for(replica, |disk| disk.space().free_segments);
            let best = disks.first().ok_or(StoreError::Full)?;
            let added = self.add(replica, &rest[..rest.len().min(at_once)], best)?;
            rest = &rest[added..];
        }
        Ok(())
    }

    /// The same for a segment that the node cannot decline. If there is no other room, it may use a
    /// disk that is resting after a failed write, and the room that is set aside for tails.
    pub fn put_owed(&self, replica: &Replica, sealed: &Sealed) -> Result<(), StoreError> {
        let mut outcome = self.put(replica, std::slice::from_ref(sealed));
        if matches!(outcome, Err(StoreError::Full)) {
            // Only a write shows which of the resting disks has recovered.
            self.free_stranded_slots();
            for disk in self.disks_for(replica, |disk| disk.room_beside(SetAside::default())) {
                outcome = self.add(replica, &[sealed], &disk).map(drop);
                if outcome.is_ok() {
                    break;
                }
            }
        }
        outcome
    }

    /// Says whether the segment had a slot and has been written there again.
    fn mend(&self, replica: &Replica, sealed: &Sealed) -> Result<bool, StoreError> {
        // New segments, which receipts wait for, must not queue behind deletions.
        if self.segment(replica.id, sealed.segment.index).is_none() {
            return Ok(false);
        }
        let _surgery = lock(&self.surgery);
        let Ok(held) = self.held(replica.id, sealed.segment.index) else { return Ok(false) };
        let Held { record, disk, spot: Spot { slot, .. } } = held;
        if (record.replica, record.segment) != (*replica, sealed.segment) {
            return Err(StoreError::Taken);
        }
        if disk.is_resting() || (disk.has_failed_at(slot) && self.space().free_segments > 0) {
            return Ok(false);
        }
        disk.mend(Filling { slot, record, stored: &sealed.stored })?;
        Ok(true)
    }

    /// The disks that have room, the best first. A replica stays on its disk if it can, so that
    /// losing a disk does not wound every replica.
    fn disks_for(&self, replica: &Replica, room: fn(&Disk) -> u64) -> Vec<Destination> {
        let home = self.state().index.home(replica.id);
        (self.attached().into_iter())
            .map(|(number, disk)| Destination { number, free_segments: room(&disk), disk })
            .filter(|it| it.free_segments > 0)
            .sorted_by_key(|it| Reverse((Some(it.number) == home, it.free_segments)))
            .collect()
    }

    /// Writes as many of the segments as fit on one disk, and says how many that was.
    fn add(
        &self,
        replica: &Replica,
        segments: &[&Sealed],
        Destination { number, disk, free_segments }: &Destination,
    ) -> Result<usize, StoreError> {
        let slots = disk.take_slots(segments.len().min(*free_segments as usize));
        if slots.is_empty() {
            return Err(StoreError::Full);
        }
        let fillings: Vec<_> = (slots.into_iter().zip(segments))
            .map(|(slot, sealed)| {
                let record = self.record(replica, sealed.segment);
                Filling { slot, record, stored: &sealed.stored }
            })
            .collect();
        let is_new = |it: &Filling| self.segment(replica.id, it.record.segment.index).is_none();
        let new: Vec<_> = fillings.iter().map(is_new).collect();
        disk.fill(&fillings, || self.publish(*number, disk, fillings.iter().zip(new)))?;
        self.attached().iter().for_each(|(_, disk)| disk.free_quarantined_copies(&fillings));
        Ok(fillings.len())
    }

    /// A record that is later than any other of its place, whatever the clock has done.
    fn record(&self, replica: &Replica, segment: Segment) -> Record {
        let now_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs() as u32);
        let held = self.state().index.get(replica.id, segment.index);
        let earliest_s = held.map_or(0, |(record, _)| record.written_s.saturating_add(1));
        Record { replica: *replica, segment, written_s: now_s.max(earliest_s) }
    }

    /// Lets durable segments be found. Each comes with whether its place was empty before the write.
    /// It returns the slots that are not needed, since another writer has just filled that place here.
    fn publish<'a>(
        &self,
        number: u16,
        disk: &Arc<Disk>,
        filled: impl Iterator<Item = (&'a Filling<'a>, bool)>,
    ) -> io::Result<Vec<u32>> {
        let mut state = self.state_mut();
        state.check_attached(number, disk)?;
        let mut needless = Vec::new();
        for (&Filling { slot, record, .. }, was_empty) in filled {
            let rival = state.index.get(record.replica.id, record.segment.index);
            let is_same =
                |(it, spot): (Record, Spot)| it.segment == record.segment && spot.disk == number;
            if was_empty && rival.is_some_and(is_same) {
                needless.push(slot);
            } else {
                state.index.insert(&record, Spot { disk: number, slot });
            }
        }
        Ok(needless)
    }

    /// Checks every stored byte of a segment, and puts its record right if that has rotted.
    pub fn scrub(&self, replica: ReplicaId, index: u32) -> Result<(), StoreError> {
        self.in_any_copy(&self.copies(replica, index), |held| {
            let stored = held.disk.read(held.spot.slot)?;
            self.layout.check(&stored, &held.record.segment.sealed).map_err(|_| StoreError::Rotten)
        })?;
        let _surgery = lock(&self.surgery);
        let held = self.held(replica, index)?;
        held.disk.refresh_record(held.spot.slot, &held.record);
        Ok(())
    }

    /// Whether a segment passes its scrub, or does after all the mending that takes no peer.
    pub(crate) fn is_sound(&self, replica: ReplicaId, index: u32) -> bool {
        match self.scrub(replica, index) {
            Err(StoreError::Rotten) => self.rebuild_paths(replica, index).is_ok(),
            scrubbed => scrubbed.is_ok(),
        }
    }

    /// Mends a segment whose sealed bytes are sound, and whose stored Merkle paths are not.
    pub fn rebuild_paths(&self, replica: ReplicaId, index: u32) -> Result<(), StoreError> {
        let (replica, segment) = self.segment(replica, index).ok_or(StoreError::NotHeld)?;
        let laid_out = self.layout.store(&self.read(replica.id, index)?).ok();
        let sound = laid_out.filter(|(root, _)| *root == segment.sealed);
        let (_, stored) = sound.ok_or(StoreError::Rotten)?;
        self.mend(&replica, &Sealed { segment, stored })?.then_some(()).ok_or(StoreError::Rotten)
    }

    /// Deletes each replica's segments beyond the number given, and says how many there were.
    pub fn delete(
        &self,
        cuts: &[(ReplicaId, u32)],
        permit: DeletePermit,
    ) -> Result<usize, StoreError> {
        let _surgery = lock(&self.surgery);
        let cut = |&(replica, keep)| self.state_mut().index.truncate(replica, keep);
        let spots: Vec<_> = cuts.iter().flat_map(cut).collect();
        let deleted = spots.len();
        cuts.iter().for_each(|&(replica, keep)| self.drop_unsealed(replica, keep..u32::MAX));
        self.erase(spots, permit)?;
        Ok(deleted)
    }

    /// Deletes one segment.
    pub(crate) fn delete_one(
        &self,
        replica: ReplicaId,
        index: u32,
        permit: DeletePermit,
    ) -> Result<(), StoreError> {
        let _surgery = lock(&self.surgery);
        let spots = self.state_mut().index.remove(replica, index);
        self.drop_unsealed(replica, index..index + 1);
        Ok(self.erase(spots, permit)?)
    }

    /// Tries again to free the slots that a failing disk could not erase.
    pub(super) fn free_stranded_slots(&self) {
        self.attached().iter().for_each(|(_, disk)| disk.erase_stranded());
    }

    /// Frees slots that the index no longer names. The caller holds `surgery`.
    fn erase(&self, spots: Vec<Spot>, permit: DeletePermit) -> io::Result<()> {
        let by_disk = spots.into_iter().sorted().map(|it| (it.disk, it.slot)).into_group_map();
        let erase = |(number, slots): (u16, Vec<u32>)| {
            let disk = self.state().disk(number);
            disk.map_or(Ok(()), |disk| disk.erase(&slots, permit))
        };
        // One failing disk must not keep the others from being freed.
        by_disk.into_iter().map(erase).collect::<Vec<_>>().into_iter().collect()
    }
}
