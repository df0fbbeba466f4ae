//! Honest proofs pass, all others give a typed error, and no encoding changes unnoticed.

mod batches;
mod challenges;
mod openings;
mod ranges;
mod sectors;
mod vectors;

use proof::{Commitment, Layout, Opening, SealedRoot};
use proptest::sample::Index;
use serde::{Serialize, de::DeserializeOwned};

/// Four blocks, so that every part of a path has some length.
const SEGMENT_BYTES: usize = 64 << 10;

fn layout() -> Layout {
    Layout::new(SEGMENT_BYTES).unwrap()
}

fn noise(salt: u32, bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    blake3::Hasher::new().update(&salt.to_le_bytes()).finalize_xof().fill(&mut noise);
    noise
}

fn flip(bytes: &mut [u8], bit: usize) {
    bytes[bit / 8] ^= 1 << (bit % 8);
}

fn flipped(bytes: &[u8], bit: Index) -> Vec<u8> {
    let mut copy = bytes.to_vec();
    flip(&mut copy, bit.index(8 * bytes.len()));
    copy
}

/// Reads one type's encoding as another's, as an attacker may.
fn recode<T: DeserializeOwned>(value: &impl Serialize) -> T {
    codec::decode(&codec::encode(value)).unwrap()
}

/// Every value that still decodes when one bit of this one's encoding is flipped.
fn with_each_bit_flipped<T: Serialize + DeserializeOwned>(value: &T) -> impl Iterator<Item = T> {
    let encoded = codec::encode(value);
    (0..8 * encoded.len()).filter_map(move |bit| {
        let mut bytes = encoded.clone();
        flip(&mut bytes, bit);
        codec::decode(&bytes).ok()
    })
}

/// A list of hashes with its last one dropped, if it has any, and with one more.
fn with_wrong_lengths<T: Serialize + DeserializeOwned>(value: &T) -> Vec<T> {
    let hashes: Vec<[u8; 32]> = recode(value);
    let longer = [&hashes[..], &[[0; 32]]].concat();
    hashes
        .split_last()
        .map(|(_, rest)| recode(&rest))
        .into_iter()
        .chain([recode(&longer)])
        .collect()
}

struct Replica {
    layout: Layout,
    roots: Vec<SealedRoot>,
    stored: Vec<Vec<u8>>,
}

impl Replica {
    /// Segment `i` holds `noise(i, ..)`.
    fn new(layout: Layout, segments: u32) -> Self {
        let store = |salt| layout.store(&noise(salt, layout.segment_bytes())).unwrap();
        let (roots, stored) = (0..segments).map(store).unzip();
        Self { layout, roots, stored }
    }

    fn commitment(&self, segments: u32) -> Commitment {
        Commitment::of(&self.roots[..segments as usize])
    }

    fn read(&self, leaf: u64) -> &[u8] {
        let (segment, read) = self.layout.locate(leaf);
        &self.stored[segment as usize][read]
    }

    fn open(&self, segments: u32, leaf: u64) -> Opening {
        self.layout.open(leaf, self.read(leaf), &self.roots[..segments as usize]).unwrap()
    }
}
