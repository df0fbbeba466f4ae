//! What the table says of one slot, and how it is written there.

use proof::{DataRoot, SealedRoot};
use protocol::{MAX_SECTOR_SEGMENTS, PublicKey, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::rot::correct_one_bit;

const BODY_BYTES: usize = 128;
const CHECK_BYTES: usize = 16;
/// The size of a record in the table.
pub const RECORD_BYTES: usize = BODY_BYTES + CHECK_BYTES;

/// A replica, with what all of its segments have in common.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    /// Its name.
    pub id: ReplicaId,
    /// Who may read it.
    pub owner: PublicKey,
    /// How it is sealed.
    pub seal: seal::Params,
}

/// One sealed segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// Its place in the replica.
    pub index: u32,
    /// The root of its plaintext.
    pub data: DataRoot,
    /// The root of its sealed bytes.
    pub sealed: SealedRoot,
}

/// What a slot holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Whose segment it is.
    pub replica: Replica,
    /// Which one.
    pub segment: Segment,
    /// Of two slots for one place, the later was written because the earlier had failed.
    pub written_s: u32,
}

impl Replica {
    /// The key that seals one of its segments on this node.
    pub fn key(&self, node: &PublicKey, segment: u32, data: &DataRoot) -> seal::Key {
        self.id.seal_key(&self.seal, node, segment, data)
    }
}

impl Record {
    /// The record, padded with zeros, and a check that also ties it to its slot.
    pub fn encode(&self, slot: u32) -> Vec<u8> {
        let mut bytes = codec::encode(self);
        bytes.resize(BODY_BYTES, 0);
        bytes.extend(check(&bytes, slot));
        bytes
    }

    /// `None` for a slot that is blank, torn or rotten.
    pub(super) fn decode(bytes: &[u8], slot: u32) -> Option<Self> {
        let (body, found) = bytes.split_at_checked(BODY_BYTES)?;
        let record: Self =
            (found == check(body, slot)).then(|| codec::decode_prefix(body).ok())??;
        // The index makes room for every place up to this one.
        (record.segment.index < MAX_SECTOR_SEGMENTS).then_some(record)
    }
}

/// What one copy of the table says of a slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Entry {
    Blank,
    Filled(Record),
    /// It is torn, or has more than one wrong bit.
    Illegible,
}

impl Entry {
    /// Reads an entry, correcting one flipped bit if need be.
    pub(super) fn read(mut bytes: [u8; RECORD_BYTES], slot: u32) -> Self {
        if bytes.iter().map(|byte| byte.count_ones()).sum::<u32>() <= 1 {
            return Self::Blank;
        }
        let decode = |bytes: &[u8]| Record::decode(bytes, slot);
        let record = decode(&bytes).or_else(|| correct_one_bit(&mut bytes, decode));
        record.map_or(Self::Illegible, Self::Filled)
    }
}

fn check(body: &[u8], slot: u32) -> [u8; CHECK_BYTES] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(b"lanternvault slot record 1").update(&slot.to_le_bytes()).update(body);
    let mut check = [0; CHECK_BYTES];
    hasher.finalize_xof().fill(&mut check);
    check
}

#[cfg(test)]
mod tests {
    use protocol::SectorId;

    use super::*;

    fn largest() -> Record {
        let id = ReplicaId { sector: SectorId(u64::MAX), number: u32::MAX };
        let seal = seal::Params::new(1 << 30, 1024).unwrap();
        Record {
            replica: Replica { id, owner: PublicKey([1; 32]), seal },
            segment: Segment { index: 127, data: DataRoot([2; 32]), sealed: SealedRoot([3; 32]) },
            written_s: u32::MAX,
        }
    }

    #[test]
    fn the_largest_record_fits_and_its_encoding_is_pinned() {
        let bytes = largest().encode(7);
        assert_eq!(Record::decode(&bytes, 7), Some(largest()));
        assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "87990bc521b95f6e");
    }

    #[test]
    fn a_record_of_a_place_that_no_sector_has_is_no_record() {
        let mut record = largest();
        record.segment.index = MAX_SECTOR_SEGMENTS;
        assert_eq!(Record::decode(&record.encode(7), 7), None);
    }

    #[test]
    fn a_record_in_another_slot_is_no_record_and_any_flipped_bit_is_found_and_corrected() {
        let bytes: [u8; RECORD_BYTES] = largest().encode(7).try_into().unwrap();
        assert_eq!(Record::decode(&bytes, 8), None);
        for bit in 0..RECORD_BYTES * 8 {
            let mut rotten = bytes;
            rotten[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Record::decode(&rotten, 7), None);
            assert_eq!(Entry::read(rotten, 7), Entry::Filled(largest()));
        }
    }
}
