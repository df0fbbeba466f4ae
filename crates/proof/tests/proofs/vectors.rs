//! Stored receipts and replicas depend on these values. `vectors.py` derives them from the
//! formats in `docs/design/proofs.md` alone.

use proof::{
    Batch, BatchPath, DataRoot, DataTree, Dice, Mask, PAGE_BYTES, PageRoots, SectorRoot, Seed,
    SegmentPath, challenge,
};
use serde_json::{Value, json};

use crate::*;

fn pinned(name: &str) -> Value {
    serde_json::from_str::<Value>(include_str!("vectors.json")).unwrap()[name].take()
}

fn wire(value: &impl Serialize) -> String {
    codec::byte_string::print(&codec::encode(value))
}

#[test]
fn the_data_tree_is_pinned() {
    let tree = DataTree::build(&noise(0, SEGMENT_BYTES)).unwrap();
    let roots = [0, 1, 2].map(|salt| DataRoot::of(&noise(salt, SEGMENT_BYTES)));
    let (proof, path) = (tree.prove(5..19).unwrap(), SegmentPath::new(&roots, 2).unwrap());
    let made = json!({
        "root": tree.root(),
        "proof": proof,
        "proof_encoded": wire(&proof),
        "digest": tree.digest(5..19).unwrap(),
        "empty_sector": SectorRoot::of(&[]),
        "sector": SectorRoot::of(&roots),
        "path": path,
    });
    assert_eq!(made, pinned("data"));
}

#[test]
fn the_replica_tree_is_pinned() {
    let replica = Replica::new(layout(), 3);
    let made = json!({
        "root": replica.roots[0],
        "stored_hash": DataRoot::of(&replica.stored[0]),
        "empty_commitment": replica.commitment(0),
        "commitment": replica.commitment(3),
        "opening_encoded": wire(&replica.open(3, 2_345)),
    });
    assert_eq!(made, pinned("replica"));
}

#[test]
fn challenges_are_pinned() {
    let (seed, node) = (Seed::of(b"beacon"), [2; 32]);
    let mut dice = Dice::new(&seed, "purpose", b"context");
    let picks = challenge::slot(&seed, &node, 15, 3, 20);
    let made = json!({
        "seed": seed,
        "rolls_from_200": (0..204).map(|_| dice.below(3 << 62)).collect::<Vec<_>>()[200..],
        "positions": picks.iter().map(|pick| pick.position).collect::<Vec<_>>(),
        "leaves": picks.iter().map(|pick| pick.leaf(24 << 17)).collect::<Vec<_>>(),
        "first": challenge::first(&seed, &node, 7, 2..4, &layout()),
    });
    assert_eq!(made, pinned("challenges"));
}

#[test]
fn shared_segments_are_pinned() {
    let data = noise(0, SEGMENT_BYTES);
    let pages = [0..3, 3..4, 4..9];
    let bytes = pages.clone().map(|pages| &data[pages.start * PAGE_BYTES..pages.end * PAGE_BYTES]);
    let batches = [0, 1, 2].map(|at| Batch::of(pages[at].start as u32, bytes[at]).unwrap());
    let made = json!({
        "root": layout().data_root(&batches),
        "segment_hash": DataRoot::of(&layout().compose(&bytes).unwrap()),
        "path": BatchPath::for_each(&layout(), &batches)[2],
    });
    assert_eq!(made, pinned("batches"));
}

#[test]
fn the_mask_is_pinned() {
    let mut bytes = noise(0, 3 * PAGE_BYTES);
    let batch = Batch::of(2, &bytes).unwrap();
    let pad = noise(1, SEGMENT_BYTES);
    Mask::new(b"place", &batch).apply(&pad[batch.bytes()], &mut bytes).unwrap();
    let roots = PageRoots::of(&bytes);
    let made = json!({
        "masked_hash": DataRoot::of(&bytes),
        "commitment": roots.commitment(),
        "opening_encoded": wire(&roots.open(150, &bytes[2 * PAGE_BYTES..]).unwrap()),
    });
    assert_eq!(made, pinned("mask"));
}
