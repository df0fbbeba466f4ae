//! Rebuilding a catalogue: the gaps that are left to read, and the usage that the network forgets.

use protocol::Window;

use super::sharing::{intent, join};
use super::*;
use crate::metadata::now_ms;

on_both! {
    gaps_outlast_a_restart_and_later_writes_outrank_what_is_in_them,
    an_ended_tombstone_is_kept_while_a_gap_may_hold_what_it_hides,
    a_rebuild_from_a_statement_charges_every_write_exactly_once,
}

fn gap(sector: u64) -> Gap {
    Gap { sector: SectorId(sector), segments: 0..8, floor: SectorId(0), horizon: None }
}

async fn gaps_outlast_a_restart_and_later_writes_outrank_what_is_in_them(site: Site) {
    let (catalogue, _) = join(&site, "here").await;
    catalogue.add_gaps(&[gap(1), gap(2)]).await.unwrap();
    catalogue.narrow_gap(gap(1), Vec::new()).await.unwrap();
    catalogue.narrow_gap(gap(2), vec![3..4, 6..7]).await.unwrap();

    let (catalogue, run) = join(&site, "here").await;
    let left = [6..7, 3..4].map(|segments| Gap { segments, ..gap(2) });
    assert_eq!(catalogue.gaps().await.unwrap(), left);
    catalogue.accept_gaps().await.unwrap();
    catalogue.become_level(run, run).await.unwrap();
    let incomplete = catalogue.incomplete().unwrap();
    assert_eq!((incomplete.sectors, open(&site).await.incomplete()), (1, Some(incomplete)));

    // The gateway that wrote into the gap had a clock that ran a day ahead.
    let unread = Serial((now_ms() + 24 * 3600 * 1000) * 1000);
    let (later, _) = catalogue.begin(intent(run, "key", "a")).await.unwrap();
    assert!(incomplete.may_supersede(unread) && !incomplete.may_supersede(later));
    catalogue.record(receipt(later.0 as usize, "key", file())).await.unwrap();
    assert_eq!(catalogue.new_statement(Statement::default()).await.unwrap(), None);
    catalogue.record(receipt(unread.0 as usize, "key", Kind::Deletion)).await.unwrap();
    assert_eq!(catalogue.version(&bucket().key("key"), None).await.unwrap().unwrap().id, later);

    for gap in left {
        catalogue.narrow_gap(gap, Vec::new()).await.unwrap();
    }
    catalogue.beat(run, 0, Vec::new()).await.unwrap();
    assert_eq!(catalogue.incomplete(), None);
}

async fn an_ended_tombstone_is_kept_while_a_gap_may_hold_what_it_hides(site: Site) {
    let catalogue = open(&site).await;
    catalogue.add_gaps(&[gap(1)]).await.unwrap();
    catalogue.record(receipt(2, "key", Kind::Deletion)).await.unwrap();
    catalogue.end_term(Serial(2), Window(9)).await.unwrap();
    catalogue.record(receipt(1, "key", file())).await.unwrap();
    assert!(catalogue.list_objects(Query::all(bucket())).await.unwrap().items.is_empty());
}

async fn a_rebuild_from_a_statement_charges_every_write_exactly_once(site: Site) {
    let folder = tempfile::tempdir().unwrap();
    let (lost, run) = join(&file_in(&folder), "here").await;
    let write = async |key| {
        let intent = Intent { credit: Credits::MAX_SUPPLY, ..intent(run, key, "a") };
        receipt(lost.begin(intent).await.unwrap().0.0 as usize, key, file())
    };
    let (ended, in_flight, kept) = (write("a").await, write("b").await, write("c").await);
    lost.record(ended).await.unwrap();
    lost.record(kept.clone()).await.unwrap();
    let statement = lost.new_statement(Statement::default()).await.unwrap().unwrap();
    assert_eq!(lost.new_statement(statement.clone()).await.unwrap(), None);

    let (rebuilt, receipts) = (open(&site).await, [in_flight, kept, write("d").await]);
    for catalogue in [&lost, &rebuilt, &rebuilt] {
        catalogue.restore_usage(statement.clone()).await.unwrap();
        for receipt in &receipts {
            catalogue.record(receipt.clone()).await.unwrap();
        }
        let usage = catalogue.usage("lab".into()).await.unwrap();
        assert_eq!(usage, Usage { spent: Credits(28), bytes: 40, versions: 4 });
    }
}
