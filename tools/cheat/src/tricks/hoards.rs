//! What those who reseal on demand keep. They are given every Merkle hash for nothing.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use attack::{Graph, Hints, Plan, backwards};
use node::store::{Replica, Segment};
use proof::{DataRoot, LEAF_BYTES};
use protocol::calls::node::Target;
use protocol::{PublicKey, ReplicaId};
use seal::LABEL_BYTES;

use super::resealing::Hoard;
use crate::Rogue;

/// One plain copy of each segment, among all of the gang.
pub(super) struct PlainCopy(HashMap<DataRoot, Vec<u8>>);

impl PlainCopy {
    pub(super) fn of(gang: &[Arc<Rogue>]) -> Result<Self> {
        let SealedCopy(copies) = SealedCopy::of(gang)?;
        Ok(Self(copies.into_iter().map(|(data, copy)| (data, copy.unsealed())).collect()))
    }
}

impl Hoard for PlainCopy {
    fn has(&self, _: &Rogue, _: &Target) -> bool {
        false
    }

    fn remake(&self, node: PublicKey, replica: Replica, segment: Segment) -> Vec<u8> {
        sealed(self.0[&segment.data].clone(), node, replica, segment)
    }
}

/// Replica 0 of each sector. Its node is short of nothing, and lends it to the other two.
pub(super) struct SealedCopy(HashMap<DataRoot, Kept>);

impl SealedCopy {
    pub(super) fn of(gang: &[Arc<Rogue>]) -> Result<Self> {
        let copies = everything(gang)?.into_iter().filter(|kept| kept.replica.id.number == 0);
        Ok(Self(copies.map(|kept| (kept.segment.data, kept)).collect()))
    }
}

impl Hoard for SealedCopy {
    fn has(&self, _: &Rogue, target: &Target) -> bool {
        target.replica.number == 0
    }

    fn remake(&self, node: PublicKey, replica: Replica, segment: Segment) -> Vec<u8> {
        sealed(self.0[&segment.data].unsealed(), node, replica, segment)
    }
}

/// The plaintext, and half of each segment's labels: those from which the rest come soonest.
pub(super) struct HalfAsHints {
    plain: PlainCopy,
    hints: HashMap<(ReplicaId, u32), Hints>,
    half: Half,
}

/// Which half of a seal's labels to keep, and how to make the others from them.
pub(super) struct Half {
    graph: &'static Graph,
    kept: Vec<usize>,
    /// For each label of a segment.
    is_kept: Vec<bool>,
    plan: Plan<'static>,
}

impl Half {
    pub(super) fn of(seal: &seal::Params) -> Self {
        let graph: &Graph = Box::leak(Box::new(Graph::of(seal)));
        let kept = backwards::ancestors_of(graph, graph.nodes() - 1, graph.width() / 2);
        let mut is_kept = vec![false; graph.width()];
        kept.iter().for_each(|node| is_kept[node - graph.steps()] = true);
        let plan = Plan::new(graph, &kept, &graph.sealed().collect::<Vec<_>>(), 1);
        Self { graph, kept, is_kept, plan }
    }

    pub(super) fn hints(&self, sealed: &[u8]) -> Result<Hints> {
        Ok(Hints::of_sealed(self.graph, sealed, &self.kept)?)
    }

    /// Whether all of this leaf of a segment is kept.
    pub(super) fn has(&self, leaf: u64) -> bool {
        let mut leaves = self.is_kept.chunks(LEAF_BYTES / LABEL_BYTES);
        let leaf = leaves.nth(leaf as usize % leaves.len());
        leaf.is_some_and(|labels| labels.iter().all(|&kept| kept))
    }

    pub(super) fn remake(&self, key: &seal::Key, plain: &[u8], hints: &Hints) -> Vec<u8> {
        self.plan.run(key, plain, hints).expect("the plan is for these hints").concat()
    }
}

impl HalfAsHints {
    pub(super) fn of(gang: &[Arc<Rogue>]) -> Result<Self> {
        let half = Half::of(&gang[0].profile().seal);
        let mut hints = HashMap::new();
        for Kept { replica, segment, bytes, .. } in everything(gang)? {
            hints.insert((replica.id, segment.index), half.hints(&bytes)?);
        }
        Ok(Self { plain: PlainCopy::of(gang)?, hints, half })
    }
}

impl Hoard for HalfAsHints {
    fn has(&self, _: &Rogue, target: &Target) -> bool {
        self.half.has(target.leaf)
    }

    fn remake(&self, node: PublicKey, replica: Replica, segment: Segment) -> Vec<u8> {
        let key = replica.key(&node, segment.index, &segment.data);
        let (plain, hints) =
            (&self.plain.0[&segment.data], &self.hints[&(replica.id, segment.index)]);
        self.half.remake(&key, plain, hints)
    }
}

/// A segment as one node has sealed it.
struct Kept {
    node: PublicKey,
    replica: Replica,
    segment: Segment,
    bytes: Vec<u8>,
}

impl Kept {
    fn unsealed(&self) -> Vec<u8> {
        let Self { node, replica, segment, bytes } = self;
        let (key, mut bytes) = (replica.key(node, segment.index, &segment.data), bytes.clone());
        seal::unseal(&replica.seal, &key, &mut bytes).expect("a whole segment");
        bytes
    }
}

fn sealed(mut plain: Vec<u8>, node: PublicKey, replica: Replica, segment: Segment) -> Vec<u8> {
    let key = replica.key(&node, segment.index, &segment.data);
    seal::seal(&replica.seal, &key, &mut plain).expect("a whole segment");
    plain
}

fn everything(gang: &[Arc<Rogue>]) -> Result<Vec<Kept>> {
    let mut all = Vec::new();
    for rogue in gang {
        let store = rogue.node.store();
        for (id, index) in
            store.extents().into_iter().flat_map(|(id, n)| (0..n).map(move |i| (id, i)))
        {
            let (replica, segment) = store.segment(id, index).context("a replica has a gap")?;
            all.push(Kept { node: rogue.key(), replica, segment, bytes: store.read(id, index)? });
        }
    }
    Ok(all)
}
