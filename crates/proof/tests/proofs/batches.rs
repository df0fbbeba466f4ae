//! Batches of any length, the segments that they share, and their masked form.

use proof::{
    Batch, BatchPath, CHUNK_BYTES, DataRoot, DataTree, Layout, Mask, MaskedTrees, Opening,
    PAGE_BYTES, PageRoots, Tie,
};

fn noise(name: &str, pages: usize) -> Vec<u8> {
    let mut bytes = vec![0; pages * PAGE_BYTES];
    blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn layout() -> Layout {
    Layout::new(16 * PAGE_BYTES).unwrap()
}

/// Three batches that leave four pages unused.
fn shared() -> (Vec<Batch>, Vec<u8>) {
    let contents = [noise("a", 3), noise("b", 1), noise("c", 7)];
    let batches = [0, 3, 4].into_iter().zip(&contents).map(|(at, it)| Batch::of(at, it).unwrap());
    (batches.collect(), layout().compose(&contents).unwrap())
}

#[test]
fn every_range_of_a_batch_of_any_length_is_proved_against_its_blake3_hash() {
    for pages in 1..=7 {
        let bytes = noise("batch", pages);
        let tree = DataTree::build(&bytes).unwrap();
        assert_eq!(tree.root().0, *blake3::hash(&bytes).as_bytes());
        let total = (bytes.len() / CHUNK_BYTES) as u32;
        for chunks in (0..total).flat_map(|start| (start + 1..=total).map(move |end| start..end)) {
            let proof = tree.prove(chunks.clone()).unwrap();
            let mut part = bytes
                [chunks.start as usize * CHUNK_BYTES..chunks.end as usize * CHUNK_BYTES]
                .to_vec();
            proof.verify(&tree.root(), bytes.len(), chunks.clone(), &part).unwrap();
            let digest = tree.digest(chunks.clone()).unwrap();
            proof.verify_digest(&tree.root(), bytes.len(), chunks.clone(), &digest).unwrap();
            part[0] ^= 1;
            assert!(proof.verify(&tree.root(), bytes.len(), chunks, &part).is_err());
        }
    }
}

#[test]
fn a_shared_segments_root_binds_its_batches_its_zeros_and_its_index() {
    let (batches, segment) = shared();
    let root = layout().data_root(&batches);
    let trees = root.batches_with_trees(&segment).unwrap();
    let roots = trees.iter().map(|(batch, tree)| (*batch, tree.root()));
    assert!(roots.eq(batches.iter().map(|batch| (*batch, batch.hash))));
    assert_eq!(root.batches(&segment), Some(batches));
    let index = 15 * PAGE_BYTES;
    for at in
        (0..segment.len()).step_by(1021).chain([index, index + 1, index + 2, segment.len() - 1])
    {
        for bit in 0..8 {
            let mut changed = segment.clone();
            changed[at] ^= 1 << bit;
            assert!(!root.matches(&changed), "bit {bit} of byte {at}");
        }
    }
}

#[test]
fn any_range_of_a_batch_is_proved_from_its_own_pages_unless_one_is_wrong() {
    let bytes = noise("ranges", 7);
    let whole = proof::DataTree::build(&bytes).unwrap();
    let tree = proof::PageTree::from(&whole);
    for chunks in (1..=28).flat_map(|end| (0..end).map(move |start| start..end)) {
        let pages = proof::PageTree::whole_pages(&chunks);
        let [start, end] = [pages.start, pages.end].map(|it| it as usize * proof::CHUNK_BYTES);
        let mut pages = bytes[start..end].to_vec();
        assert_eq!(tree.prove_range(chunks.clone(), &pages), whole.prove(chunks.clone()));
        *pages.last_mut().unwrap() ^= 1;
        assert_eq!(tree.prove_range(chunks, &pages), Err(proof::Error::Mismatch));
    }
}

#[test]
fn a_batch_that_fills_a_segment_is_its_own_root_even_if_it_looks_shared() {
    for bytes in [noise("full", 16), shared().1] {
        let batch = Batch::of(0, &bytes).unwrap();
        assert_eq!(layout().data_root(&[batch]), batch.hash);
        assert_eq!(layout().compose(&[&bytes]).unwrap(), bytes);
        assert_eq!(batch.hash.batches(&bytes), Some(vec![batch]));
        assert_eq!(BatchPath::for_each(&layout(), &[batch]), [None]);
    }
}

#[test]
fn only_a_batch_that_fills_its_segment_may_use_the_last_page() {
    let fits =
        |first_page, pages| layout().fits(&Batch { first_page, pages, hash: DataRoot([0; 32]) });
    assert!(fits(0, 16) && fits(0, 15) && fits(14, 1));
    assert!(!fits(1, 15) && !fits(15, 1) && !fits(3, 0) && !fits(u32::MAX, 2));
    assert!(layout().compose(&[noise("a", 8), noise("b", 8)]).is_err());
}

#[test]
fn a_path_places_its_own_batch_and_no_other() {
    let (batches, _) = shared();
    let root = layout().data_root(&batches);
    for (path, own) in BatchPath::for_each(&layout(), &batches).iter().flatten().zip(&batches) {
        assert_eq!(path.batch(own.hash), *own);
        for batch in &batches {
            assert_eq!(path.segment_root(batch.hash) == Ok(root), batch == own);
        }
    }
}

#[test]
fn a_mask_is_undone_only_with_the_same_pad_and_place() {
    let (plain, pad) = (noise("batch", 3), noise("pad", 3));
    let batch = Batch::of(2, &plain).unwrap();
    let mut masked = plain.clone();
    Mask::new(b"here", &batch).apply(&pad, &mut masked).unwrap();
    let unmasks = |place: &[u8], batch: Batch, pad: &[u8]| {
        let mut bytes = masked.clone();
        Mask::new(place, &batch).remove(pad, &mut bytes).unwrap();
        bytes == plain
    };
    assert!(unmasks(b"here", batch, &pad));
    assert!(!unmasks(b"there", batch, &pad));
    assert!(!unmasks(b"here", Batch { first_page: 3, ..batch }, &pad));
    assert!(!unmasks(b"here", batch, &noise("another pad", 3)));
}

#[test]
fn every_leaf_of_a_masked_batch_opens_and_a_corrupt_page_does_not() {
    let masked = noise("masked", 3);
    let roots = PageRoots::of(&masked);
    for leaf in 0..Layout::PAGE.leaves(3) {
        let page = &masked[PageRoots::page_of(leaf) as usize * PAGE_BYTES..][..PAGE_BYTES];
        let opening = roots.open(leaf, page).unwrap();
        opening.verify(&roots.commitment(), &Layout::PAGE, 3, leaf).unwrap();
        assert!(opening.verify(&roots.commitment(), &Layout::PAGE, 3, leaf ^ 1).is_err());
    }
    assert!(roots.open(0, &noise("corrupt", 1)).is_err());
}

/// A pad, a batch of so many pages in the middle of it, and its true masked copy.
fn tied(pages: usize) -> (Tie, [Vec<u8>; 3]) {
    let (pad, plaintext) = (noise("pad", 16), noise("batch", pages));
    let batch = Batch::of(2, &plaintext).unwrap();
    let tie = Tie { mask: Mask::new(b"here", &batch), pad_root: DataRoot::of(&pad) };
    let mut copy = plaintext.clone();
    tie.mask.apply(&pad[batch.bytes()], &mut copy).unwrap();
    (tie, [copy, pad, plaintext])
}

#[test]
fn every_leaf_of_a_true_copy_opens_from_two_pages_and_no_altered_opening_passes() {
    for pages in [1, 2, 3, 7] {
        let (tie, [copy, pad, plaintext]) = tied(pages);
        let [pad_tree, batch_tree] =
            [&pad, &plaintext].map(|it| (&DataTree::build(it).unwrap()).into());
        let roots = PageRoots::of(&copy);
        let trees =
            MaskedTrees { mask: tie.mask, copy: &roots, pad: &pad_tree, plaintext: &batch_tree };
        let passes =
            |it: &Opening, leaf| tie.verify(it, &roots.commitment(), &layout(), leaf).is_ok();
        for leaf in 0..Layout::PAGE.leaves(pages as u32) {
            let start = PageRoots::page_of(leaf) as usize * PAGE_BYTES;
            let (page, pad_page) = (&copy[start..][..PAGE_BYTES], &pad[2 * PAGE_BYTES + start..]);
            let opening = trees.open(leaf, page, &pad_page[..PAGE_BYTES]).unwrap();
            assert!(passes(&opening, leaf) && !passes(&opening, leaf ^ 1));
            assert!(!passes(&opening.without_tie(pages as u32), leaf));
            assert!(trees.open(leaf, page, &pad[..PAGE_BYTES]).is_err());
        }
        let opening = tie.mask.open(37, &copy, &pad, &plaintext).unwrap();
        for at in 0..opening.bytes().len() {
            let mut altered = opening.bytes().to_vec();
            altered[at] ^= 1;
            assert!(!passes(&bytes::Bytes::from(altered).into(), 37), "byte {at}");
        }
    }
}

#[test]
fn a_commitment_to_false_pages_fails_at_just_the_leaves_of_the_false_chunks() {
    let (tie, [copy, pad, plaintext]) = tied(3);
    let failures = |committed: &[u8], shown: &[u8], pad: &[u8]| -> Vec<u64> {
        let fails = |&leaf: &u64| {
            let [path, rest] =
                [committed, shown].map(|it| tie.mask.open(leaf, it, pad, &plaintext).unwrap());
            let path = path.without_tie(3);
            let opening =
                bytes::Bytes::from([path.bytes(), &rest.bytes()[path.bytes().len()..]].concat());
            tie.verify(&opening.into(), &PageRoots::of(committed).commitment(), &layout(), leaf)
                .is_err()
        };
        (0..Layout::PAGE.leaves(3)).filter(fails).collect()
    };
    let mut smudged = copy.clone();
    smudged[5 * CHUNK_BYTES] ^= 1;
    for shown in [&smudged, &copy] {
        assert_eq!(failures(&smudged, shown, &pad), Vec::from_iter(80..96));
    }
    let (zeros, mut padless) = (vec![0; pad.len()], plaintext.clone());
    tie.mask.apply(&zeros[..padless.len()], &mut padless).unwrap();
    for shown_pad in [&zeros, &pad] {
        assert_eq!(failures(&padless, &padless, shown_pad).len(), 192);
    }
}
