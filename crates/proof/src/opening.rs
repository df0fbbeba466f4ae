//! One leaf of a replica with its path to the commitment, and how a verifier checks it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::{check_length, ensure};
use crate::hash::{Domain, HASH_BYTES, Hash, Pair};
use crate::{Commitment, Error, LEAF_BYTES, Layout, tree};

/// Openings that climb together: enough to fill the lanes, few enough to stay in the cache.
const BATCH: usize = 64;

/// A leaf and then its siblings, lowest first. Which leaf it is, the verifier knows for itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening(Bytes);

/// An opening, and what it is supposed to show.
#[derive(Debug, Clone, Copy)]
pub struct Claim<'a> {
    /// What the node sent.
    pub opening: &'a Opening,
    /// The replica.
    pub commitment: &'a Commitment,
    /// How many segments the commitment covers.
    pub segments: u32,
    /// The leaf that was asked for.
    pub leaf: u64,
}

impl From<Bytes> for Opening {
    fn from(bytes: Bytes) -> Self {
        Self(bytes)
    }
}

impl Opening {
    /// The leaf and its path, unchecked.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn new(leaf: &[u8; LEAF_BYTES], path: impl Iterator<Item = Hash>) -> Self {
        Self([leaf, path.collect::<Vec<_>>().as_flattened()].concat().into())
    }

    /// The size of every opening of a replica with so many segments, before a 2-byte length.
    pub fn size_bytes(layout: &Layout, segments: u32) -> usize {
        let height = layout.leaves_per_segment().ilog2() as usize + tree::height(segments);
        LEAF_BYTES + height * HASH_BYTES
    }

    /// The part of a masked opening that leads to the commitment of a batch with so many pages.
    #[must_use]
    pub fn without_tie(&self, pages: u32) -> Self {
        Self(self.0.slice(..self.0.len().min(Self::size_bytes(&Layout::PAGE, pages))))
    }

    /// Checks that this is leaf `leaf` of a replica with this commitment and so many segments.
    pub fn verify(
        &self,
        commitment: &Commitment,
        layout: &Layout,
        segments: u32,
        leaf: u64,
    ) -> Result<(), Error> {
        let claim = Claim { opening: self, commitment, segments, leaf };
        let (bytes, path) = claim.parse(layout)?;
        claim.arrive(&tree::climb(Domain::LEAF.hash(bytes), leaf, path))
    }

    /// What [`Self::verify`] says of each claim, several times faster when there are many.
    pub fn verify_all(layout: &Layout, claims: &[Claim]) -> Vec<Result<(), Error>> {
        claims.chunks(BATCH).flat_map(|batch| verify_together(layout, batch)).collect()
    }
}

impl<'a> Claim<'a> {
    fn parse(&self, layout: &Layout) -> Result<(&'a Pair, &'a [Hash]), Error> {
        ensure(self.leaf < layout.leaves(self.segments), Error::OutOfRange)?;
        let bytes = &self.opening.0;
        check_length(bytes.len(), Opening::size_bytes(layout, self.segments))?;
        Ok((&bytes.as_chunks().0[0], bytes[LEAF_BYTES..].as_chunks().0))
    }

    fn arrive(&self, top: &Hash) -> Result<(), Error> {
        ensure(Commitment::over(self.segments.into(), top) == *self.commitment, Error::Mismatch)
    }
}

/// Climbs all the paths a level at a time, so that each level's hashes share the lanes.
fn verify_together(layout: &Layout, claims: &[Claim]) -> Vec<Result<(), Error>> {
    let parsed: Vec<_> = claims.iter().map(|claim| claim.parse(layout)).collect();
    let (leaves, paths): (Vec<Pair>, Vec<&[Hash]>) = parsed
        .iter()
        .map(|parts| parts.unwrap_or((&[0; LEAF_BYTES], &[])))
        .map(|(leaf, path)| (*leaf, path))
        .unzip();
    let mut nodes = Domain::LEAF.hash_each(&leaves);
    let mut climbing: Vec<usize> = (0..claims.len()).collect();
    for height in 0..paths.iter().map(|path| path.len()).max().unwrap_or(0) {
        climbing.retain(|&i| height < paths[i].len());
        let pair =
            |&i: &usize| tree::beside(&nodes[i], claims[i].leaf >> height, &paths[i][height]);
        let pairs: Vec<[Hash; 2]> = climbing.iter().map(pair).collect();
        let parents = Domain::PARENT.hash_each(pairs.as_flattened().as_flattened().as_chunks().0);
        climbing.iter().zip(parents).for_each(|(&i, parent)| nodes[i] = parent);
    }
    (0..claims.len()).map(|i| parsed[i].and_then(|_| claims[i].arrive(&nodes[i]))).collect()
}
