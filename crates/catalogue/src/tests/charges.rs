//! Charges by month and bucket.

use metadata::Renewed;
use metadata::charges::{Charges, Itemised, Month, Period};
use metadata::names::{Bucket, Name};

use super::*;

on_both! {
    charges_add_up_to_the_usage_through_a_rebuild_and_a_refund,
    what_was_charged_before_there_were_statements_is_shown_apart,
    a_renewal_is_charged_to_its_bucket,
    a_statement_that_is_put_back_during_a_rebuild_wipes_no_later_charge,
}

const FEBRUARY_MS: i64 = 31 * 24 * 3600 * 1000;

fn dated(version: i64, modified_ms: i64, bucket_name: &str, kind: Kind) -> Arc<Receipt> {
    let key = if kind.file().is_some() { "key" } else { "" };
    let mut receipt = Receipt::clone(&receipt(0, key, kind));
    let label = &mut receipt.claim.entry.label;
    let name = Bucket { name: bucket_name.into(), ..bucket() }.key(key);
    *label =
        Metadata { modified_ms, ..Metadata::of(label).unwrap() }.into_label(name, Serial(version));
    Arc::new(receipt)
}

/// Checks too that they add up.
async fn all_charges(catalogue: &Catalogue) -> Itemised {
    let all = catalogue.charges("lab".into(), Period::All).await.unwrap();
    let itemised: i64 = all.lines.iter().map(|line| line.2.credits()).sum();
    let spent = catalogue.usage("lab".into()).await.unwrap().spent;
    assert_eq!(all.earlier.checked_add_signed(itemised), Some(spent.0));
    all
}

async fn charges_add_up_to_the_usage_through_a_rebuild_and_a_refund(site: Site) {
    let folder = tempfile::tempdir().unwrap();
    let (lost, rebuilt) = (open(&file_in(&folder)).await, open(&site).await);
    let renewal = Kind::Renewal(vec![Renewed { version: Serial(2), paid: Window(200) }]);
    let receipts = [
        dated(1, 0, "raw", Kind::Bucket),
        dated(2, FEBRUARY_MS - 1, "raw", file()),
        dated(3, FEBRUARY_MS, "raw", renewal),
        dated(4, FEBRUARY_MS, "maps", file()),
    ];
    for receipt in &receipts {
        lost.record(receipt.clone()).await.unwrap();
    }
    let saved = lost.new_statement(Statement::default(), Window(0)).await.unwrap().unwrap();

    // It is an old copy. Of the rest, the network has only the last, and one that is newer still.
    rebuilt.record(receipts[0].clone()).await.unwrap();
    for _ in 0..2 {
        rebuilt.restore_usage(saved.clone()).await.unwrap();
        for receipt in [receipts[3].clone(), dated(5, FEBRUARY_MS, "maps", file())] {
            rebuilt.record(receipt).await.unwrap();
        }
        rebuilt.refund_lost_renewals(None).await.unwrap();
    }
    let (none, [january, february]) = (Charges::default(), [0, FEBRUARY_MS].map(Month::of));
    let files = |n: u64| Charges { files_saved: n, bytes_saved: 10 * n, uploads: 7 * n, ..none };
    let all = all_charges(&rebuilt).await;
    let lines = vec![
        (january, "raw".into(), Charges { other: 7, ..files(1) }),
        (february, "maps".into(), files(2)),
        (february, "raw".into(), Charges { renewals: 7, ..none }),
        (all.lines[3].0, String::new(), Charges { refunds: 7, ..none }),
    ];
    assert_eq!(all, Itemised { lines, earlier: 0 });
    let of_month = rebuilt.charges("lab".into(), Period::Month(february)).await.unwrap();
    assert_eq!(of_month.lines, all.lines[1..3]);
    assert_eq!(rebuilt.charges("other".into(), Period::All).await.unwrap(), Itemised::default());

    lost.restore_usage(rebuilt.new_statement(saved, Window(0)).await.unwrap().unwrap())
        .await
        .unwrap();
    assert_eq!(all_charges(&lost).await, all);
}

async fn what_was_charged_before_there_were_statements_is_shown_apart(site: Site) {
    let catalogue = open(&site).await;
    catalogue.record(dated(1, 0, "raw", file())).await.unwrap();
    catalogue.db.write(|db| db.batch("DELETE FROM charges")).await.unwrap();
    assert_eq!(all_charges(&catalogue).await.earlier, 7);
    catalogue.record(dated(2, FEBRUARY_MS, "raw", file())).await.unwrap();
    assert_eq!(all_charges(&catalogue).await.earlier, 7);
    for (month, earlier) in [("1970-01", 7), ("1970-02", 7), ("1970-03", 0)] {
        let charges = catalogue.charges("lab".into(), month.parse().unwrap()).await.unwrap();
        assert_eq!(charges.earlier, earlier, "{month}");
    }
}

/// It is named as a gateway names it.
fn renewal(version: i64, paid: u32) -> Arc<Receipt> {
    let mut receipt = Receipt::clone(&renewals::renewal(0, &[1], paid));
    let label = &mut receipt.claim.entry.label;
    *label = Metadata::of(label).unwrap().into_label(Name::of_renewals(&bucket()), Serial(version));
    Arc::new(receipt)
}

async fn a_renewal_is_charged_to_its_bucket(site: Site) {
    let catalogue = open(&site).await;
    let line =
        |renewals| [(Month::of(0), "runs".into(), Charges { renewals, ..Charges::default() })];
    catalogue.record(renewal(2, 150)).await.unwrap();
    assert_eq!(all_charges(&catalogue).await.lines, line(7));

    let as_5031f425_left_it = "UPDATE charges SET bucket = ''";
    catalogue.db.write(|db| db.batch(as_5031f425_left_it)).await.unwrap();
    catalogue.record(renewal(3, 200)).await.unwrap();
    for _ in 0..2 {
        catalogue.review(Serial(0), Window(0)).await.unwrap();
        assert_eq!(all_charges(&catalogue).await.lines, line(14));
    }
}

async fn a_statement_that_is_put_back_during_a_rebuild_wipes_no_later_charge(site: Site) {
    let folder = tempfile::tempdir().unwrap();
    let (lost, rebuilt) = (open(&file_in(&folder)).await, open(&site).await);
    let (ended, earlier) = (receipt(1, "a", file()), renewal(2, 150));
    for receipt in [ended, earlier.clone()] {
        lost.record(receipt).await.unwrap();
    }
    let backup = lost.new_statement(Statement::default(), Window(0)).await.unwrap().unwrap();
    for receipt in [earlier, receipt(3, "b", file()), renewal(4, 150), renewal(5, 200)] {
        lost.record(receipt.clone()).await.unwrap();
        rebuilt.record(receipt).await.unwrap();
    }
    rebuilt.restore_usage(backup).await.unwrap();
    let statement = async |it: &Catalogue| it.new_statement(Statement::default(), Window(0)).await;
    assert_eq!(statement(&rebuilt).await.unwrap(), statement(&lost).await.unwrap());
}
