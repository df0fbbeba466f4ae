//! Damages honest proofs and their claims. Whatever still passes must be the honest proof.

#![no_main]

use std::ops::Range;
use std::sync::LazyLock;

use arbitrary::Arbitrary;
use fuzz::Damage;
use proof::*;

const SEGMENT_BYTES: usize = 32 << 10;
const SEGMENTS: u32 = 3;

#[derive(Arbitrary, Debug)]
enum Input {
    Opening { leaf: u16, damage: Damage, claim: Option<(usize, u32, u64)> },
    Stored { leaf: u64, damage: Damage },
    Range { chunks: Range<u8>, damage: [Damage; 3], claim: Option<(usize, Range<u32>)> },
    Path { index: u8, damage: Damage, claim: Option<(u32, u32)> },
    Challenge { replicas: u16, part: u32, parts: u32, leaves: u64 },
}

/// The same segments serve as plaintext and as sealed bytes.
struct Sector {
    layout: Layout,
    segments: Vec<Vec<u8>>,
    data_roots: Vec<DataRoot>,
    sealed_roots: Vec<SealedRoot>,
    stored: Vec<Vec<u8>>,
    first_tree: DataTree,
}

static SECTOR: LazyLock<Sector> = LazyLock::new(|| {
    let layout = Layout::new(SEGMENT_BYTES).unwrap();
    let mut dice = Dice::new(&Seed([0; 32]), "fuzz", &[]);
    let segment = |_| (0..SEGMENT_BYTES).map(|_| dice.below(256) as u8).collect();
    let segments: Vec<Vec<u8>> = (0..SEGMENTS).map(segment).collect();
    let data_roots = segments.iter().map(|bytes| DataRoot::of(bytes)).collect();
    let (sealed_roots, stored) = segments.iter().map(|bytes| layout.store(bytes).unwrap()).unzip();
    let first_tree = DataTree::build(&segments[0]).unwrap();
    Sector { layout, segments, data_roots, sealed_roots, stored, first_tree }
});

libfuzzer_sys::fuzz_target!(|input: Input| {
    match input {
        Input::Opening { leaf, damage, claim } => opening(leaf.into(), &damage, claim),
        Input::Stored { leaf, damage } => stored(leaf, &damage),
        Input::Range { chunks, damage, claim } => {
            range(chunks.start.into()..chunks.end.into(), &damage, claim)
        }
        Input::Path { index, damage, claim } => path(index.into(), &damage, claim),
        Input::Challenge { replicas, part, parts, leaves } => {
            picks((replicas % 1024).into(), part, parts, leaves)
        }
    };
});

fn read(leaf: u64) -> Option<&'static [u8]> {
    let (segment, bytes) = SECTOR.layout.locate(leaf);
    SECTOR.stored.get(segment as usize).map(|stored| &stored[bytes])
}

fn opening(leaf: u64, damage: &Damage, claim: Option<(usize, u32, u64)>) -> Option<()> {
    let open = |leaf| SECTOR.layout.open(leaf, read(leaf)?, &SECTOR.sealed_roots).ok();
    let opening = &damage.to_value(&open(leaf)?)?;
    let (segment_bytes, segments, leaf) = claim.unwrap_or((SEGMENT_BYTES, SEGMENTS, leaf));
    let layout = Layout::new(segment_bytes).ok()?;
    let commitment = &Commitment::of(&SECTOR.sealed_roots);
    let verdict = opening.verify(commitment, &layout, segments, leaf);
    let honest = (layout, segments) == (SECTOR.layout, SEGMENTS);
    assert_eq!(verdict.is_ok(), honest && open(leaf).as_ref() == Some(opening));
    let claims = [Claim { opening, commitment, segments, leaf }; 3];
    assert_eq!(Opening::verify_all(&layout, &claims), [verdict; 3]);
    Some(())
}

fn stored(leaf: u64, damage: &Damage) -> Option<()> {
    let Sector { layout, sealed_roots, stored, .. } = &*SECTOR;
    let segment = damage.to_bytes(&stored[0]);
    assert_eq!(layout.check(&segment, &sealed_roots[0]).is_ok(), segment == stored[0]);
    assert_eq!(layout.sealed(&segment[..]).is_ok(), segment.len() == layout.stored_bytes());
    let record = damage.to_bytes(read(leaf).or(read(0))?);
    assert_eq!(layout.open(leaf, &record, sealed_roots).is_ok(), read(leaf) == Some(&record));
    Some(())
}

fn range(
    chunks: Range<u32>,
    damage: &[Damage; 3],
    claim: Option<(usize, Range<u32>)>,
) -> Option<()> {
    let (tree, root) = (&SECTOR.first_tree, &SECTOR.data_roots[0]);
    let truth = |chunks: &Range<u32>| {
        SECTOR.segments[0]
            .get(chunks.start as usize * CHUNK_BYTES..chunks.end as usize * CHUNK_BYTES)
    };
    let proof = damage[0].to_value(&tree.prove(chunks.clone()).ok()?)?;
    let digest = damage[1].to_value(&tree.digest(chunks.clone()).ok()?)?;
    let bytes = damage[2].to_bytes(truth(&chunks)?);
    let (segment_bytes, chunks) = claim.unwrap_or((SEGMENT_BYTES, chunks));
    let honest =
        segment_bytes == SEGMENT_BYTES && tree.prove(chunks.clone()).as_ref() == Ok(&proof);
    let by_bytes = proof.verify(root, segment_bytes, chunks.clone(), &bytes);
    assert_eq!(by_bytes.is_ok(), honest && truth(&chunks) == Some(&bytes));
    // A digest has no chunks to fix its depth, so the size must come from the checker.
    let by_digest = proof.verify_digest(root, segment_bytes, chunks.clone(), &digest);
    if segment_bytes == SEGMENT_BYTES {
        assert_eq!(by_digest.is_ok(), honest && tree.digest(chunks) == Ok(digest));
    }
    Some(())
}

fn path(index: u32, damage: &Damage, claim: Option<(u32, u32)>) -> Option<()> {
    let roots = &SECTOR.data_roots;
    let honest = SegmentPath::new(roots, index).ok()?;
    let path = damage.to_value(&honest)?;
    let claim = claim.unwrap_or((SEGMENTS, index));
    let verdict = path.verify(&SectorRoot::of(roots), claim.0, claim.1, &roots[index as usize]);
    assert_eq!(verdict.is_ok(), path == honest && claim == (SEGMENTS, index));
    Some(())
}

fn picks(replicas: u32, part: u32, parts: u32, leaves: u64) -> Option<()> {
    let picks = challenge::slot(&Seed([0; 32]), &[0; 32], replicas, part, parts);
    assert_eq!(picks.is_empty(), replicas == 0);
    assert!(picks.iter().all(|pick| pick.position < replicas && pick.leaf(leaves) < leaves.max(1)));
    Some(())
}
