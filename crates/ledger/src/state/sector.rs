//! Sectors. The data roots of their segments have a table of their own, and only nodes keep the
//! sealed roots.

use std::num::NonZeroU32;
use std::sync::Arc;

use proof::{Commitment, SectorRoot};
use protocol::{NodeId, PublicKey, REPLICAS, ReplicaId, SectorId, Window};
use serde::{Deserialize, Serialize};

use super::packed::{Owners, Pack};
use super::{CopysetId, Place};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sector {
    pub(crate) owner: PublicKey,
    /// An index into the ledger's list of seals.
    pub(crate) seal: u32,
    /// How many are saved, masked ones too.
    pub(crate) segments: u32,
    /// By seat: how many of the last segments it has yet to seal.
    pub(crate) unsealed: [u8; REPLICAS],
    pub(crate) data_root: SectorRoot,
    /// The last window in which it is proved and paid for.
    pub(crate) ends: Window,
    /// The last window in which it grew or was repaired. Only later ones prove it as it is.
    pub(crate) changed: Window,
    /// The number of the next replica that a repair tries to make.
    pub(crate) next_number: u32,
    pub(crate) copyset: Option<CopysetId>,
    pub(crate) seats: [Seat; REPLICAS],
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seat {
    /// Its position means nothing until the first batch is saved.
    pub(crate) place: Place,
    pub(crate) number: u32,
    /// To its sealed prefix, which may be empty.
    pub(crate) commitment: Commitment,
}

impl Sector {
    pub(crate) fn empty(
        owner: PublicKey,
        seal: u32,
        ends: Window,
        nodes: [NodeId; REPLICAS],
    ) -> Self {
        let seats = std::array::from_fn(|number| Seat {
            place: Place { node: nodes[number], position: 0 },
            number: number as u32,
            commitment: Commitment::of(&[]),
        });
        let (data_root, next_number) = (SectorRoot::of(&[]), REPLICAS as u32);
        Self {
            owner,
            seal,
            segments: 0,
            unsealed: [0; REPLICAS],
            data_root,
            ends,
            changed: Window(0),
            next_number,
            copyset: None,
            seats,
        }
    }

    pub(crate) fn seat_at(&self, place: Place) -> Option<Seat> {
        self.seats.into_iter().find(|seat| seat.place == place)
    }

    /// The length of the sealed prefix in the seat with this index.
    pub(crate) fn sealed_segments(&self, seat: usize) -> u32 {
        self.segments - u32::from(self.unsealed[seat])
    }

    /// The same for the seat at this place in a roster, or 0 if there is none.
    pub(crate) fn sealed_at(&self, place: Place) -> u32 {
        let seat = self.seats.iter().position(|seat| seat.place == place);
        seat.map_or(0, |seat| self.sealed_segments(seat))
    }

    /// How many of those earn in this window. None does after the term.
    pub(crate) fn earning_at(&self, place: Place, window: Window) -> u32 {
        if window <= self.ends { self.sealed_at(place) } else { 0 }
    }

    pub(crate) fn seat_numbered(&self, number: u32) -> Option<Seat> {
        self.seats.into_iter().find(|seat| seat.number == number)
    }
}

/// The owner, the sector's seven other numbers, and three for each seat.
pub(super) const SECTOR_NUMBERS: usize = 8 + 3 * REPLICAS;

impl Pack<SECTOR_NUMBERS> for Sector {
    type Hashes = (SectorRoot, [Commitment; REPLICAS]);

    fn pack(&self, owners: &Owners) -> ([u64; SECTOR_NUMBERS], Self::Hashes) {
        let Self {
            owner,
            seal,
            segments,
            unsealed,
            data_root,
            ends,
            changed,
            next_number,
            copyset,
            seats,
        } = *self;
        let unsealed = u32::from_le_bytes([unsealed[0], unsealed[1], unsealed[2], 0]);
        let copyset = copyset.map_or(0, |id| id.0.get());
        let mut numbers = [owners.number_of(owner); SECTOR_NUMBERS];
        let (own, seated) = numbers[1..].split_at_mut(7);
        own.copy_from_slice(
            &[seal, segments, unsealed, ends.0, changed.0, next_number, copyset].map(u64::from),
        );
        for (numbers, Seat { place, number, .. }) in seated.as_chunks_mut().0.iter_mut().zip(seats)
        {
            *numbers = [place.node.0, place.position, number].map(u64::from);
        }
        (numbers, (data_root, seats.map(|seat| seat.commitment)))
    }

    fn unpack(numbers: [u64; SECTOR_NUMBERS], hashes: &Self::Hashes, owners: &Owners) -> Self {
        let [_, seal, segments, unsealed, ends, changed, next_number, copyset, seated @ ..] =
            numbers.map(|number| number as u32);
        let seat = |index: usize| {
            let [node, position, number] = seated.as_chunks().0[index];
            Seat {
                place: Place { node: NodeId(node), position },
                number,
                commitment: hashes.1[index],
            }
        };
        let [unsealed @ .., _] = unsealed.to_le_bytes();
        Self {
            owner: owners.key(numbers[0]),
            seal,
            segments,
            unsealed,
            data_root: hashes.0,
            ends: Window(ends),
            changed: Window(changed),
            next_number,
            copyset: NonZeroU32::new(copyset).map(CopysetId),
            seats: std::array::from_fn(seat),
        }
    }
}

impl Seat {
    pub(crate) fn node(&self) -> NodeId {
        self.place.node
    }

    pub(crate) fn replica(&self, sector: SectorId) -> ReplicaId {
        ReplicaId { sector, number: self.number }
    }
}

/// What a payer has asked to have left out of a draw.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Avoided {
    pub(crate) nodes: Vec<NodeId>,
    pub(crate) region: Option<Arc<str>>,
}
