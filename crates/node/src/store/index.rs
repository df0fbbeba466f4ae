//! The disks' tables, joined in memory: which slot holds each segment, and its roots.

use std::collections::BTreeMap;

use proof::{DataRoot, SealedRoot};
use protocol::{ReplicaId, SectorId};

use super::record::{Record, Replica, Segment};

/// Where a segment lies. Spots sort in the order of the disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spot {
    /// The disk, by its place in the configuration.
    pub disk: u16,
    /// The slot on that disk.
    pub slot: u32,
}

/// A full node has nearly a million of these, so they repeat nothing that their replica knows.
#[derive(Debug, Clone, Copy)]
struct Entry {
    data: DataRoot,
    sealed: SealedRoot,
    spot: Spot,
    written_s: u32,
}

#[derive(Debug)]
struct Holding {
    replica: Replica,
    /// Never ends with a gap.
    entries: Vec<Option<Entry>>,
}

#[derive(Debug, Default)]
pub(super) struct Index {
    holdings: BTreeMap<ReplicaId, Holding>,
    /// The further copies of places that several slots claim. They are freed only with that place.
    shadowed: BTreeMap<(ReplicaId, u32), Vec<(Record, Spot)>>,
}

impl Index {
    /// Adds a segment. If its place was taken, both are kept, and the later is read first.
    pub(super) fn insert(&mut self, record: &Record, spot: Spot) {
        let (replica, index) = (record.replica.id, record.segment.index);
        let Some(held) = self.get(replica, index) else { return self.set(record, spot) };
        // A ledger that has gone back in time can reuse a place while its disk is absent.
        if held.0.segment != record.segment {
            tracing::error!(%replica, index, "two segments claim one place, and both are kept");
        }
        let shadowed = self.shadowed.entry((replica, index)).or_default();
        shadowed.reserve_exact(1);
        if held.0.written_s >= record.written_s {
            shadowed.push((*record, spot));
        } else {
            shadowed.push(held);
            self.set(record, spot);
        }
    }

    fn set(&mut self, record: &Record, spot: Spot) {
        let Record { replica, segment: Segment { index, data, sealed }, written_s } = *record;
        let holding =
            self.holdings.entry(replica.id).or_insert(Holding { replica, entries: Vec::new() });
        let (entries, index) = (&mut holding.entries, index as usize);
        if entries.len() <= index {
            entries.reserve_exact(index + 1 - entries.len());
            entries.resize(index + 1, None);
        }
        entries[index] = Some(Entry { data, sealed, spot, written_s });
    }

    /// Every slot that should have a segment's bytes, in the order in which to read them.
    pub(super) fn copies(&self, replica: ReplicaId, index: u32) -> Vec<(Record, Spot)> {
        let Some(first) = self.get(replica, index) else { return Vec::new() };
        let others = self.shadowed.get(&(replica, index)).into_iter().flatten().copied();
        let same = others.filter(|(other, _)| other.segment == first.0.segment);
        [first].into_iter().chain(same).collect()
    }

    /// Has this copy read first from now on.
    pub(super) fn promote(&mut self, replica: ReplicaId, index: u32, spot: Spot) {
        let Some(first) = self.get(replica, index) else { return };
        let mut others = self.shadowed.get_mut(&(replica, index)).into_iter().flatten();
        if let Some(other) = others.find(|it| it.1 == spot && it.0.segment == first.0.segment) {
            let (record, _) = std::mem::replace(other, first);
            self.set(&record, spot);
        }
    }

    /// How many slots the further copies take.
    pub(super) fn shadowed_count(&self) -> u64 {
        self.shadowed.values().map(|copies| copies.len() as u64).sum()
    }

    pub(super) fn get(&self, replica: ReplicaId, index: u32) -> Option<(Record, Spot)> {
        let holding = self.holdings.get(&replica)?;
        let Entry { data, sealed, spot, written_s } = (*holding.entries.get(index as usize)?)?;
        let segment = Segment { index, data, sealed };
        Some((Record { replica: holding.replica, segment, written_s }, spot))
    }

    /// The first `count` segments, if none of them is missing.
    pub(super) fn segments(&self, replica: ReplicaId, count: u32) -> Option<Vec<Segment>> {
        let entries = self.holdings.get(&replica).map_or(&[][..], |holding| &holding.entries);
        let segment = |(index, entry): (u32, &Option<Entry>)| {
            entry.map(|Entry { data, sealed, .. }| Segment { index, data, sealed })
        };
        (0..).zip(entries.get(..count as usize)?).map(segment).collect()
    }

    pub(super) fn count_from(&self, replica: ReplicaId, first: u32) -> u64 {
        let entries = self.holdings.get(&replica).into_iter().flat_map(|holding| &holding.entries);
        entries.skip(first as usize).flatten().count() as u64
    }

    /// The disk of a replica's last segment.
    pub(super) fn home(&self, replica: ReplicaId) -> Option<u16> {
        self.holdings.get(&replica)?.entries.last()?.map(|entry| entry.spot.disk)
    }

    /// A replica of this sector of which some part is held.
    pub(super) fn replica_of(&self, sector: SectorId) -> Option<Replica> {
        let (id, holding) = self.holdings.range(ReplicaId { sector, number: 0 }..).next()?;
        (id.sector == sector).then_some(holding.replica)
    }

    pub(super) fn replicas_of(&self, sector: SectorId) -> impl Iterator<Item = ReplicaId> {
        let all = ReplicaId { sector, number: 0 }..=ReplicaId { sector, number: u32::MAX };
        self.holdings.range(all).map(|(&id, _)| id)
    }

    /// Every replica, with the index after its last segment.
    pub(super) fn extents(&self) -> impl Iterator<Item = (ReplicaId, u32)> {
        self.holdings.iter().map(|(&id, holding)| (id, holding.entries.len() as u32))
    }

    /// The segment that is held next after this place, going round at the end.
    pub(super) fn after(&self, replica: ReplicaId, index: u32) -> Option<(ReplicaId, u32)> {
        let onwards = self.holdings.range(replica..).flat_map(places);
        let mut onwards = onwards.skip_while(|&place| place <= (replica, index));
        onwards.next().or_else(|| self.holdings.iter().flat_map(places).next())
    }

    /// Forgets a replica's segments from index `keep` on, and returns where they lay.
    pub(super) fn truncate(&mut self, replica: ReplicaId, keep: u32) -> Vec<Spot> {
        let shadowed = self.shadowed.extract_if((replica, keep)..=(replica, u32::MAX), |_, _| true);
        let mut spots = Vec::from_iter(shadowed.flat_map(|(_, copies)| copies).map(|it| it.1));
        let Some(holding) = self.holdings.get_mut(&replica) else { return spots };
        let keep = holding.entries.len().min(keep as usize);
        spots.extend(holding.entries.drain(keep..).flatten().map(|entry| entry.spot));
        if !holding.trim() {
            self.holdings.remove(&replica);
        }
        spots
    }

    /// Forgets every copy of one segment, and returns where they lay.
    pub(super) fn remove(&mut self, replica: ReplicaId, index: u32) -> Vec<Spot> {
        let spots = Vec::from_iter(self.copies(replica, index).into_iter().map(|(_, spot)| spot));
        if let Some(holding) = self.holdings.get_mut(&replica) {
            holding.entries.get_mut(index as usize).and_then(Option::take);
            if !holding.trim() {
                self.holdings.remove(&replica);
            }
        }
        let others = self.shadowed.remove(&(replica, index)).into_iter().flatten();
        others.filter(|it| !spots.contains(&it.1)).for_each(|it| self.insert(&it.0, it.1));
        spots
    }

    /// Forgets whatever lay on one disk. Copies on the others take its places.
    pub(super) fn forget_disk(&mut self, disk: u16) {
        self.holdings.retain(|_, holding| {
            for entry in &mut holding.entries {
                entry.take_if(|entry| entry.spot.disk == disk);
            }
            holding.trim()
        });
        let others = std::mem::take(&mut self.shadowed).into_values().flatten();
        others.filter(|(_, spot)| spot.disk != disk).for_each(|it| self.insert(&it.0, it.1));
    }
}

fn places((&id, holding): (&ReplicaId, &Holding)) -> impl Iterator<Item = (ReplicaId, u32)> {
    (0..).zip(&holding.entries).filter_map(move |(index, entry)| entry.map(|_| (id, index)))
}

impl Holding {
    /// Drops the gaps at the end, and says whether anything is left.
    fn trim(&mut self) -> bool {
        while self.entries.pop_if(|entry| entry.is_none()).is_some() {}
        !self.entries.is_empty()
    }
}
