//! Shared segments, batch paths and masks, with any shape and any damage. Only the truth may pass.

#![no_main]

use arbitrary::Arbitrary;
use fuzz::Damage;
use proof::*;

const SEGMENT_BYTES: usize = 32 << 10;

#[derive(Arbitrary, Debug)]
struct Input {
    /// Each batch's length in pages, and the byte that fills it.
    batches: Vec<(u8, u8)>,
    which: u8,
    attack: Attack,
}

#[derive(Arbitrary, Debug)]
enum Attack {
    Segment(Damage),
    /// To the index page alone, which damage to the whole would seldom hit.
    Index([u8; 2]),
    Path(Damage),
    Mask {
        bytes: Damage,
        pad: Damage,
        claim: Option<(u32, u32)>,
    },
    Opening {
        leaf: u16,
        page: Damage,
        opening: Damage,
    },
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    run(&input);
});

fn run(input: &Input) -> Option<()> {
    let layout = Layout::new(SEGMENT_BYTES).unwrap();
    let fill = |&(pages, byte): &(u8, u8)| vec![byte; usize::from(pages % 10) * PAGE_BYTES];
    let contents: Vec<_> = input.batches.iter().take(10).map(fill).collect();
    let segment = layout.compose(&contents).ok()?;
    let mut batches: Vec<Batch> = Vec::new();
    for bytes in &contents {
        batches.push(Batch::of(batches.last().map_or(0, Batch::end_page), bytes).unwrap());
    }
    let which = usize::from(input.which).checked_rem(batches.len())?;
    let root = layout.data_root(&batches);
    assert!(batches.iter().all(|batch| layout.fits(batch)));
    assert_eq!(root.batches(&segment).as_ref(), Some(&batches));

    let only_the_truth_matches = |other: &[u8]| assert_eq!(root.matches(other), other == segment);
    match &input.attack {
        Attack::Segment(damage) => only_the_truth_matches(&damage.to_bytes(&segment)),
        Attack::Index(index) => {
            let mut other = segment.clone();
            other[SEGMENT_BYTES - PAGE_BYTES..][..index.len()].copy_from_slice(index);
            only_the_truth_matches(&other);
        }
        Attack::Path(damage) => {
            let honest = BatchPath::for_each(&layout, &batches).swap_remove(which)?;
            let path = damage.to_value(&honest)?;
            assert_eq!(path.segment_root(batches[which].hash) == Ok(root), path == honest);
        }
        Attack::Mask { bytes, pad, claim } => {
            let (first_page, pages) = claim.unwrap_or((0, batches[which].pages));
            let batch = Batch { first_page, pages, ..batches[which] };
            let _ = (layout.fits(&batch), batch.bytes(), batch.chunks());
            mask(&batch, &bytes.to_bytes(&contents[which]), &pad.to_bytes(&contents[0]));
        }
        Attack::Opening { leaf, page, opening } => {
            open_tied(&batches[which], &contents[which], (*leaf).into(), opening);
            open(&contents[which], (*leaf).into(), page, opening)?;
        }
    }
    Some(())
}

fn mask(batch: &Batch, bytes: &[u8], pad: &[u8]) {
    let mask = Mask::new(b"somewhere", batch);
    let mut masked = bytes.to_vec();
    let fits = bytes.len() == batch.size_bytes() && pad.len() == bytes.len();
    assert_eq!(mask.apply(pad, &mut masked).is_ok(), fits);
    assert_eq!(mask.remove(pad, &mut masked).is_ok(), fits);
    assert_eq!(masked, bytes);
}

fn open(masked: &[u8], leaf: u64, page: &Damage, opening: &Damage) -> Option<()> {
    let roots = PageRoots::of(masked);
    let true_page = masked.chunks(PAGE_BYTES).nth(PageRoots::page_of(leaf) as usize);
    let page = page.to_bytes(true_page.unwrap_or(&masked[..PAGE_BYTES]));
    let honest = roots.open(leaf, &page);
    assert_eq!(honest.is_ok(), true_page == Some(&page));
    let honest = honest.ok()?;
    let opening = opening.to_value(&honest)?;
    let verdict = opening.verify(&roots.commitment(), &Layout::PAGE, roots.0.len() as u32, leaf);
    assert_eq!(verdict.is_ok(), opening == honest);
    Some(())
}

fn open_tied(batch: &Batch, plaintext: &[u8], leaf: u64, damage: &Damage) -> Option<()> {
    let pad = vec![9; SEGMENT_BYTES];
    let tie = Tie { mask: Mask::new(b"somewhere", batch), pad_root: DataRoot::of(&pad) };
    let mut copy = plaintext.to_vec();
    tie.mask.apply(pad.get(batch.bytes())?, &mut copy).ok()?;
    let honest = tie.mask.open(leaf, &copy, &pad, plaintext).ok()?;
    let (commitment, layout) =
        (PageRoots::of(&copy).commitment(), Layout::new(SEGMENT_BYTES).ok()?);
    tie.verify(&honest, &commitment, &layout, leaf).unwrap();

    // No opening passes for a copy that is not masked.
    let false_opening = damage.to_value(&tie.mask.open(leaf, plaintext, &pad, plaintext).ok()?)?;
    let commitment = PageRoots::of(plaintext).commitment();
    assert!(tie.verify(&false_opening, &commitment, &layout, leaf).is_err());
    Some(())
}
