//! What proofs cost on one core, at both profiles' sizes: `cargo bench -p proof`.

use std::hint::black_box;

use criterion::{Criterion, Throughput};
use proof::{
    Claim, Commitment, DataRoot, DataTree, Dice, Layout, Opening, SealedRoot, Seed, challenge,
};

const SEGMENTS: u32 = 24;
/// What a node with 20,000 replicas opens in one of 900 slots.
const OPENINGS_PER_PROOF: usize = 133;
/// Enough that the proofs (40 MB) come from memory and not from the cache.
const PROOFS: usize = 400;

fn main() {
    let mut criterion = Criterion::default().sample_size(20).configure_from_args();
    for (size, segment_bytes) in [("1 MiB", 1 << 20), ("8 MiB", 8 << 20)] {
        let layout = Layout::new(segment_bytes).unwrap();
        openings(&mut criterion, size, &layout);
        trees(&mut criterion, size, &layout);
    }
    criterion.bench_function("challenge of one slot, 20,000 replicas", |bench| {
        bench.iter(|| challenge::slot(black_box(&Seed([1; 32])), &[2; 32], 20_000, 7, 900))
    });
}

fn noise(layout: &Layout, salt: u32) -> Vec<u8> {
    let mut bytes = vec![0; layout.segment_bytes()];
    blake3::Hasher::new().update(&salt.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn openings(criterion: &mut Criterion, size: &str, layout: &Layout) {
    let (roots, stored): (Vec<_>, Vec<_>) =
        (0..SEGMENTS).map(|salt| layout.store(&noise(layout, salt)).unwrap()).unzip();
    let commitment = &Commitment::of(&roots);
    let open = |&leaf: &u64| {
        let (segment, read) = layout.locate(leaf);
        layout.open(leaf, &stored[segment as usize][read], &roots).unwrap()
    };
    let mut dice = Dice::new(&Seed([0; 32]), "benchmark", &[]);
    let mut prove = |_| {
        let leaves = [(); OPENINGS_PER_PROOF].map(|()| dice.below(layout.leaves(SEGMENTS)));
        (leaves, codec::encode(&leaves.iter().map(open).collect::<Vec<_>>()))
    };
    let proofs: Vec<_> = (0..PROOFS).map(&mut prove).collect();
    let mut proofs = proofs.iter().cycle();
    let decode = |bytes| codec::decode::<Vec<Opening>>(bytes).unwrap();

    let mut group = criterion.benchmark_group(size);
    group.throughput(Throughput::Elements(OPENINGS_PER_PROOF as u64));
    group.bench_function("openings decoded and verified singly", |bench| {
        bench.iter(|| {
            let (leaves, bytes) = proofs.next().unwrap();
            for (opening, &leaf) in decode(bytes).iter().zip(leaves) {
                opening.verify(commitment, layout, SEGMENTS, leaf).unwrap();
            }
        })
    });
    group.bench_function("openings decoded and verified together", |bench| {
        bench.iter(|| {
            let (leaves, bytes) = proofs.next().unwrap();
            let openings = decode(bytes);
            let claim = |(opening, &leaf)| Claim { opening, commitment, segments: SEGMENTS, leaf };
            let claims: Vec<_> = openings.iter().zip(leaves).map(claim).collect();
            assert!(Opening::verify_all(layout, &claims).iter().all(Result::is_ok));
        })
    });
    group.bench_function("openings made", |bench| bench.iter(|| prove(0)));
}

fn trees(criterion: &mut Criterion, size: &str, layout: &Layout) {
    let segment = &noise(layout, 0);
    let tree = DataTree::build(segment).unwrap();
    criterion.bench_function(&format!("{size}/range proved"), |bench| {
        bench.iter(|| tree.prove(black_box(123..789)))
    });
    let mut group = criterion.benchmark_group(size);
    group.throughput(Throughput::BytesDecimal(segment.len() as u64));
    group.bench_function("data root", |bench| bench.iter(|| DataRoot::of(segment)));
    group.bench_function("data tree", |bench| bench.iter(|| DataTree::build(segment)));
    group.bench_function("sealed root", |bench| bench.iter(|| SealedRoot::of(segment)));
    group.bench_function("stored form", |bench| bench.iter(|| layout.store(segment)));
}
