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
    /// Segments whose place a later one has, with other bytes. They are freed with that place.
    shadowed: Vec<(ReplicaId, u32, Spot)>,
}

impl Index {
    /// Adds a segment. If its place was taken, the later of the two has it. Returns the spot of
    /// the earlier if it holds the same bytes, so that it can be freed.
    pub(super) fn insert(&mut self, record: &Record, spot: Spot) -> Option<Spot> {
        let Record { replica, segment: Segment { index, data, sealed }, written_s } = *record;
        let holding =
            self.holdings.entry(replica.id).or_insert(Holding { replica, entries: Vec::new() });
        let (entries, index) = (&mut holding.entries, index as usize);
        if entries.len() <= index {
            entries.reserve_exact(index + 1 - entries.len());
            entries.resize(index + 1, None);
        }
        let new = Entry { data, sealed, spot, written_s };
        let earlier = match entries[index] {
            Some(held) if held.written_s > written_s => new,
            _ => entries[index].replace(new)?,
        };
        // A ledger that has gone back in time can reuse a place while its disk is absent.
        if entries[index].is_some_and(|later| later.sealed != earlier.sealed) {
            tracing::error!(replica = %replica.id, index, "two segments claim one place, and both are kept");
            self.shadowed.push((replica.id, index as u32, earlier.spot));
            return None;
        }
        Some(earlier.spot)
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
        let shadowed = self.shadowed.extract_if(.., |it| it.0 == replica && it.1 >= keep);
        let mut spots = Vec::from_iter(shadowed.map(|(_, _, spot)| spot));
        let Some(holding) = self.holdings.get_mut(&replica) else { return spots };
        let keep = holding.entries.len().min(keep as usize);
        spots.extend(holding.entries.drain(keep..).flatten().map(|entry| entry.spot));
        if !holding.trim() {
            self.holdings.remove(&replica);
        }
        spots
    }

    /// Forgets one segment, and returns where it lay.
    pub(super) fn remove(&mut self, replica: ReplicaId, index: u32) -> Option<Spot> {
        let holding = self.holdings.get_mut(&replica)?;
        let entry = holding.entries.get_mut(index as usize)?.take()?;
        if !holding.trim() {
            self.holdings.remove(&replica);
        }
        Some(entry.spot)
    }

    /// Forgets whatever lay on one disk.
    pub(super) fn forget_disk(&mut self, disk: u16) {
        self.shadowed.retain(|(_, _, spot)| spot.disk != disk);
        self.holdings.retain(|_, holding| {
            for entry in &mut holding.entries {
                entry.take_if(|entry| entry.spot.disk == disk);
            }
            holding.trim()
        });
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
