//! The one replica that stands for all: a segment of noise, repeated to fill a sector.
//!
//! Its trees are real and full in depth, and a verifier does the same work for each opening as for
//! any other. It is not a seal of anything, which only a decode could tell. The same noise
//! stands for every pad.

use anyhow::Result;
use bytes::Bytes;
use proof::{CHUNK_BYTES, Commitment, DataTree, Layout, Opening, PageTree, SectorRoot};
use protocol::calls::node::{Chunks, Roots};

use crate::plan::Plan;

pub(crate) struct Specimen {
    pub(crate) layout: Layout,
    /// Over one segment of the noise.
    pub(crate) tree: DataTree,
    pub(super) pages: PageTree,
    pub(crate) roots: Roots,
    /// A whole segment, as it is read.
    pub(super) read: Chunks,
    stored: Vec<u8>,
}

/// Every opening of the specimen, in two halves, so that making one is only a copy.
pub(super) struct Openings {
    /// By leaf: the leaf and its path to its segment's root.
    within_segment: Vec<Opening>,
    /// By segment: the rest of the path.
    above_segment: Vec<Vec<u8>>,
}

impl Specimen {
    pub(crate) fn new(plan: &Plan) -> Result<Self> {
        let layout = Layout::new(plan.profile().segment_bytes())?;
        let mut noise = vec![0; layout.segment_bytes()];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        let ((sealed_root, stored), tree) = (layout.store(&noise)?, DataTree::build(&noise)?);
        let segments = plan.segments() as usize;
        let roots =
            Roots { data: vec![tree.root(); segments], sealed: vec![sealed_root; segments] };
        let proof = tree.prove(0..(noise.len() / CHUNK_BYTES) as u32)?;
        Ok(Self {
            layout,
            pages: (&tree).into(),
            tree,
            roots,
            read: Chunks { bytes: noise.into(), proof },
            stored,
        })
    }

    pub(crate) fn sector_roots(&self) -> (SectorRoot, Commitment) {
        (SectorRoot::of(&self.roots.data), Commitment::of(&self.roots.sealed))
    }

    pub(super) fn openings(&self) -> Result<Openings> {
        let (layout, sealed) = (&self.layout, &self.roots.sealed);
        let open = |leaf, roots| layout.open(leaf, &self.stored[layout.locate(leaf).1], roots);
        let within = (0..layout.leaves_per_segment()).map(|leaf| open(leaf, &sealed[..1]));
        let above = (0..sealed.len() as u32).map(|segment| {
            Ok(open(layout.leaves(segment), sealed)?.bytes()[Opening::size_bytes(layout, 1)..]
                .into())
        });
        Ok(Openings {
            within_segment: within.collect::<Result<_, _>>()?,
            above_segment: above.collect::<Result<_>>()?,
        })
    }
}

impl Openings {
    pub(super) fn open(&self, leaf: u64) -> Option<Opening> {
        let leaves = self.within_segment.len() as u64;
        let within = self.within_segment[(leaf % leaves) as usize].bytes();
        let above = self.above_segment.get((leaf / leaves) as usize)?;
        Some(Bytes::from([within, above].concat()).into())
    }
}
