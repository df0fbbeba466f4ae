//! A ledger that leaves its data roots in a store has the digests and pages of one that keeps them.

use std::collections::BTreeMap;

use ledger::{Answers, Ledger, PageId, Restorer};
use protocol::calls::tails::DataRootsOf;
use protocol::*;

use crate::world::*;

type Pages = BTreeMap<PageId, Vec<u8>>;

fn save(ledger: &Ledger, since: Option<&Ledger>, pages: &mut Pages) {
    for id in ledger.changed_page_ids(since) {
        let page = match ledger.has_dropped_from(id) {
            true => ledger.with_stored_page(id, &pages[&id]).unwrap().page(id),
            false => ledger.page(id),
        };
        match page {
            Some(bytes) => pages.insert(id, bytes),
            None => pages.remove(&id),
        };
    }
}

fn save_and_close(world: &mut World, segments: u32, term_windows: u32) {
    world.top_up_pads();
    let sector = world.open_for(term_windows);
    world.grow(sector, segments);
    world.windows(6);
}

#[test]
fn dropping_stored_roots_changes_no_digest_page_or_answer() {
    let mut keeping = World::new(3, 3);
    let (mut dropping, mut pages, mut stored) = (keeping.clone(), Pages::new(), None);
    let steps: [fn(&mut World); 5] = [
        |world| save_and_close(world, 1, 14),
        |world| save_and_close(world, 2, TERM_WINDOWS),
        |world| world.windows(8),
        |world| save_and_close(world, 3, TERM_WINDOWS),
        |world| world.windows(1),
    ];
    let mut dropped = Vec::new();
    for (number, step) in steps.into_iter().enumerate() {
        for world in [&mut keeping, &mut dropping] {
            let before = world.ledger.clone();
            step(world);
            world.ledger.update_digest(&before);
        }
        assert_eq!(dropping.ledger.digest(), keeping.ledger.digest(), "after step {number}");
        save(&dropping.ledger, stored.as_ref(), &mut pages);
        let kept = keeping.ledger.changed_pages(None).map(|(id, page)| (id, page.unwrap()));
        assert!(pages == kept.collect(), "after step {number}");
        let checkpoint = stored.insert(dropping.ledger.clone());
        dropping.ledger.drop_stored_roots(checkpoint);

        let restorer = Restorer::dropping_roots();
        restorer.add(pages.iter().map(|(id, page)| (*id, page))).unwrap();
        let restored = restorer.finish(keeping.ledger.genesis().clone()).unwrap();
        for (ledger, sector) in [&dropping.ledger, &restored]
            .into_iter()
            .flat_map(|it| (0..3).map(move |id| (it, SectorId(id))))
        {
            let (asked, mut ledger) = (DataRootsOf(sector), ledger.clone());
            if let Some(id) = ledger.page_needed_for(sector) {
                assert_eq!(ledger.answer(&asked), None, "it answered without the roots");
                ledger = ledger.with_stored_page(id, &pages[&id]).unwrap();
            }
            assert_eq!(ledger.answer(&asked), keeping.ledger.answer(&asked));
        }
        dropped.push((0..3).filter(|&id| restored.page_needed_for(SectorId(id)).is_some()).count());
    }
    assert_eq!(dropped, [1, 2, 1, 2, 2]);
}
