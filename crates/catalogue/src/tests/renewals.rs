//! What files owe, and renewals that are interrupted, repeated or found again by a rebuild.

use itertools::Itertools;
use metadata::Renewed;
use metadata::names::Name;
use protocol::PieceProof;

use super::super::dues::DUE;
use super::*;

on_both! {
    a_rebuild_in_any_order_finds_the_same_dues_and_charges,
    a_renewal_reserves_what_its_tenant_can_pay_and_has_no_rival,
    a_pass_that_left_a_file_for_its_price_says_so_at_its_end,
    due_files_are_found_without_a_scan,
    a_file_that_is_paid_for_beyond_its_end_is_to_be_renewed,
    of_two_copies_of_a_file_the_one_that_lasts_longer_is_listed,
    a_file_can_move_to_its_other_copy_until_it_has_ended,
    two_copies_are_both_known_although_their_entries_are_in_one_sector,
    a_late_seal_does_not_move_a_file_back_to_its_other_copy,
}

pub(super) fn renewal(version: usize, files: &[i64], paid: u32) -> Arc<Receipt> {
    let files = files.iter().map(|&file| Renewed { version: Serial(file), paid: Window(paid) });
    receipt(version, "", Kind::Renewal(files.collect()))
}

async fn totals(catalogue: &Catalogue) -> Vec<(u32, u64)> {
    let totals = catalogue.due_totals("lab".into()).await.unwrap();
    totals.iter().map(|total| (total.paid.0, total.price.0)).collect()
}

async fn a_rebuild_in_any_order_finds_the_same_dues_and_charges(site: Site) {
    let catalogue = open(&site).await;
    let history = [
        receipt(1, "kept", file()),
        receipt(2, "overwritten", file()),
        renewal(3, &[1, 2], 150),
        receipt(4, "overwritten", file()),
        renewal(5, &[1], 200),
    ];
    let tables = "versions objects claims burials usage dues due_totals renewals".split(' ');
    let empty = tables.map(|table| format!("DELETE FROM {table};")).join("");
    for order in history.iter().permutations(history.len()) {
        let empty = empty.clone();
        catalogue.db.write(move |db| db.batch(&empty)).await.unwrap();
        let twice = order.iter().chain(&order).map(|&receipt| catalogue.record(receipt.clone()));
        futures::future::try_join_all(twice).await.unwrap();
        assert_eq!(totals(&catalogue).await, [(100, 3), (200, 3)]);
        assert_eq!(catalogue.usage("lab".into()).await.unwrap().spent, Credits(5 * 7));
    }

    catalogue.forget_renewals(Window(1), Window(151)).await.unwrap();
    let left = |db: Db| {
        let count = |table| sql::all(db, &format!("SELECT 1 FROM {table}"), (), |_| Ok(()));
        Ok([count("renewals")?.len(), count("dues")?.len(), count("claims")?.len()])
    };
    assert_eq!(catalogue.db.read(left).await.unwrap(), [0, 2, 3]);
}

async fn a_renewal_reserves_what_its_tenant_can_pay_and_has_no_rival(site: Site) {
    let (catalogue, run) = sharing::join(&site, "here").await;
    for (version, key) in [(1, "a"), (2, "b"), (3, "deleted")] {
        catalogue.record(receipt(version, key, file())).await.unwrap();
    }
    catalogue.record(receipt(4, "deleted", Kind::Deletion)).await.unwrap();
    let begin = async |due_by, spare: u64| {
        let spent = catalogue.usage("lab".into()).await.unwrap().spent;
        let intent =
            Intent::bare(run, Name::of_renewals(&bucket()), spent + Credits(spare), SectorId(0));
        catalogue.begin_renewal(bucket(), Window(due_by), Tried::default(), intent).await.unwrap()
    };
    let made = |reservation| match reservation {
        Reservation::Made(version, due, _) => {
            (version, Vec::from_iter(due.iter().map(|it| it.version.0)))
        }
        refused => panic!("{refused:?}"),
    };
    assert_eq!(begin(99, 100).await, Reservation::NothingDue);
    assert_eq!(begin(100, 2).await, Reservation::TooLittleCredit);

    let (abandoned, files) = made(begin(100, 100).await);
    assert_eq!(files, [1, 2]);
    assert!(!catalogue.can_pay("lab".into(), Credits(1), Credits(4 * 7 + 6)).await.unwrap());
    assert_eq!(begin(100, 100).await, Reservation::Contended);
    catalogue.withdraw(abandoned).await.unwrap();

    let (version, files) = made(begin(100, 5).await);
    assert_eq!(files, [1]);
    catalogue.record(renewal(version.0 as usize, &files, 150)).await.unwrap();
    let unpaid = catalogue.newly_due(bucket(), Window(100), None).await.unwrap();
    catalogue.mark_lapsed(unpaid).await.unwrap();
    assert_eq!(catalogue.newly_due(bucket(), Window(100), None).await.unwrap(), []);
    assert_eq!(catalogue.buckets_due_by(Window(100)).await.unwrap(), [bucket()]);
    assert_eq!(made(begin(100, 100).await).1, [2]);
}

/// Otherwise that file would get no grace period.
async fn a_pass_that_left_a_file_for_its_price_says_so_at_its_end(site: Site) {
    let (catalogue, run) = sharing::join(&site, "here").await;
    for (version, key) in [(1, "dear"), (2, "cheap")] {
        catalogue.record(receipt(version, key, file())).await.unwrap();
    }
    catalogue
        .db
        .write(|db| db.batch("UPDATE dues SET price = 900 WHERE version = 1"))
        .await
        .unwrap();
    let begin = async |tried| {
        let intent = Intent::bare(run, Name::of_renewals(&bucket()), Credits(100), SectorId(0));
        catalogue.begin_renewal(bucket(), Window(100), tried, intent).await.unwrap()
    };
    let Reservation::Made(version, _, tried) = begin(Tried::default()).await else {
        panic!("no renewal")
    };
    catalogue.record(renewal(version.0 as usize, &[2], 150)).await.unwrap();
    assert_eq!(begin(tried).await, Reservation::TooLittleCredit);
}

async fn due_files_are_found_without_a_scan(site: Site) {
    let plan = names::plan(&site, DUE, (1, 0, 100, 0, 0, 10)).await;
    assert!(plan.contains("dues_by_bucket"), "{plan}");
}

async fn a_file_that_is_paid_for_beyond_its_end_is_to_be_renewed(site: Site) {
    let catalogue = open(&site).await;
    let undone = async || {
        let files = catalogue.undone_files(Serial(0)).await.unwrap();
        Vec::from_iter(files.into_iter().map(|(version, _)| version.0))
    };
    let extend =
        |version| catalogue.extend_term(Term { version: Serial(version), ends: Window(150) });
    for (version, key) in [(1, "found first"), (3, "renewed"), (4, "not due")] {
        catalogue.record(receipt(version, key, file())).await.unwrap();
    }
    extend(3).await.unwrap();
    catalogue.record(renewal(5, &[1, 2, 3], 150)).await.unwrap();
    catalogue.record(receipt(2, "found last", file())).await.unwrap();
    assert_eq!(undone().await, [1, 2]);

    extend(1).await.unwrap();
    extend(2).await.unwrap();
    catalogue.record(renewal(6, &[2], 200)).await.unwrap();
    catalogue.mark_redone(vec![Serial(1), Serial(2)]).await.unwrap();
    assert_eq!(undone().await, [2]);
}

async fn of_two_copies_of_a_file_the_one_that_lasts_longer_is_listed(site: Site) {
    let catalogue = open(&site).await;
    for (version, key, order) in [(1, "a", [0, 1]), (2, "b", [1, 0])] {
        let label = &receipt(version, key, file()).claim.entry.label;
        let copies = [saved_in(1, 100, label).await, saved_in(2, 150, label).await];
        for index in order {
            catalogue.record(copies[index].clone()).await.unwrap();
        }
        let listed = catalogue.version(&bucket().key(key), None).await.unwrap().unwrap();
        assert_eq!(listed.ends, Window(150));
        assert_eq!(catalogue.receipt(listed.claim).await.unwrap(), *copies[1]);
    }
}

async fn a_file_can_move_to_its_other_copy_until_it_has_ended(site: Site) {
    let (catalogue, version) = (open(&site).await, Serial(1));
    let label = &receipt(1, "a", file()).claim.entry.label;
    let shorter = saved_in(1, 100, label).await;
    catalogue.record(saved_in(2, 150, label).await).await.unwrap();
    catalogue.record(shorter.clone()).await.unwrap();
    let (copy, _) = catalogue.copies_of(version).await.unwrap().remove(0);
    catalogue.switch_to_copy(copy, Term { version, ends: Window(200) }).await.unwrap();
    let listed = catalogue.version(&bucket().key("a"), None).await.unwrap().unwrap();
    assert_eq!(listed.ends, Window(200));
    assert_eq!(catalogue.receipt(listed.claim).await.unwrap(), *shorter);
    catalogue.end_term(version, Window(300)).await.unwrap();
    assert!(catalogue.copies_of(version).await.unwrap().is_empty());
}

async fn two_copies_are_both_known_although_their_entries_are_in_one_sector(site: Site) {
    let catalogue = open(&site).await;
    let rescued = saved_in(2, 100, &receipt(1, "a", file()).claim.entry.label).await;
    let mut first = Receipt::clone(&rescued);
    let place = Place { sector: SectorId(1), ..first.claim.record.place.clone() };
    let grant = protocol::Signature([0; 64]);
    first.claim.pieces.push(PieceProof { place, within: None, grant });
    for copy in [Arc::new(first), rescued.clone(), rescued] {
        catalogue.record(copy).await.unwrap();
    }
    assert_eq!(catalogue.copies_of(Serial(1)).await.unwrap().len(), 2);
}

async fn a_late_seal_does_not_move_a_file_back_to_its_other_copy(site: Site) {
    let (catalogue, label) = (open(&site).await, &receipt(1, "a", file()).claim.entry.label);
    let [first, second] = [saved_in(1, 100, label).await, saved_in(2, 150, label).await];
    catalogue.record(first.clone()).await.unwrap();
    catalogue.record(second.clone()).await.unwrap();
    catalogue.replace_receipt(first).await.unwrap();
    assert!(catalogue.claim(Serial(1)).await.unwrap().unwrap() == second.claim);
}
