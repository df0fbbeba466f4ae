//! Every listed or locked version has a job that renews it.

use metadata::lock::Lock;

use super::locks::{join, locked_dues, ordinary_dues, record, until};
use super::renewals::renewal;
use super::*;

on_both! {
    a_file_that_is_locked_while_its_grace_is_bought_is_renewed,
    a_doubted_file_is_kept_until_a_renewal_makes_it_certain_and_then_renewed,
    so_is_one_with_a_lock,
    a_review_gives_each_stray_version_its_class,
    a_bucket_that_lists_a_certain_locked_file_is_not_doubted,
}

async fn kept_in_doubt(catalogue: &Catalogue) -> Vec<i64> {
    let files = catalogue.doubted_files_ending_by(Window(u32::MAX), None).await.unwrap();
    files.iter().map(|file| file.version.0).collect()
}

async fn is_doubted(catalogue: &Catalogue) -> bool {
    catalogue.first_in_doubt(vec![Serial(1)]).await.unwrap().is_some()
}

async fn a_file_that_is_locked_while_its_grace_is_bought_is_renewed(site: Site) {
    let ((catalogue, run), lock) = (join(&site).await, record(until(900), 100, true));
    catalogue.record(receipt(1, "a", file())).await.unwrap();
    let unpaid = catalogue.newly_due(bucket(), Window(100), None).await.unwrap();
    assert_eq!(unpaid.len(), 1);
    catalogue.record(receipt(2, "a", Kind::Lock(lock))).await.unwrap();
    catalogue.mark_lapsed(unpaid.clone()).await.unwrap();
    assert_eq!(locked_dues(&catalogue, run, 80).await, [lock]);
    assert_eq!(catalogue.locks_ending_by(bucket(), Window(100), None).await.unwrap(), unpaid);
}

async fn a_doubted_file_is_kept_until_a_renewal_makes_it_certain_and_then_renewed(site: Site) {
    let (catalogue, _) = join(&site).await;
    catalogue.record(receipt(1, "a", file())).await.unwrap();
    catalogue.doubt_files_paid_before(Window(250)).await.unwrap();
    catalogue.record(renewal(2, &[1], 150)).await.unwrap();
    assert!(is_doubted(&catalogue).await && kept_in_doubt(&catalogue).await == [1]);

    // This gateway has not been told what is in doubt.
    drop(catalogue);
    let (catalogue, _) = join(&site).await;
    catalogue.record(renewal(3, &[1], 200)).await.unwrap();
    assert!(is_doubted(&catalogue).await && kept_in_doubt(&catalogue).await == [1]);

    catalogue.doubt_files_paid_before(Window(250)).await.unwrap();
    catalogue.record(renewal(4, &[1], 250)).await.unwrap();
    assert!(!is_doubted(&catalogue).await && kept_in_doubt(&catalogue).await.is_empty());
    assert_eq!(ordinary_dues(&catalogue).await, [250]);
}

async fn so_is_one_with_a_lock(site: Site) {
    let (catalogue, _) = join(&site).await;
    catalogue.record(receipt(1, "a", file())).await.unwrap();
    catalogue.doubt_files_paid_before(Window(150)).await.unwrap();
    catalogue.record(locks::renewal(3, 2, record(until(150), 150, false))).await.unwrap();
    assert!(is_doubted(&catalogue).await && kept_in_doubt(&catalogue).await == [1]);
    catalogue.record(locks::renewal(5, 4, record(until(200), 200, true))).await.unwrap();
    assert!(!is_doubted(&catalogue).await);
    assert_eq!(ordinary_dues(&catalogue).await, [200]);
}

async fn a_review_gives_each_stray_version_its_class(site: Site) {
    let ((catalogue, run), lock) = (join(&site).await, record(until(900), 100, true));
    for (version, key) in (1..).zip(["locked", "renewed", "old", "forgotten", "sound", "deleted"]) {
        catalogue.record(receipt(version, key, file())).await.unwrap();
    }
    catalogue.record(receipt(7, "locked", Kind::Lock(lock))).await.unwrap();
    catalogue.record(receipt(8, "deleted", Kind::Deletion)).await.unwrap();
    catalogue.record(renewal(9, &[2, 6], 200)).await.unwrap();
    catalogue.record(renewal(10, &[5], 250)).await.unwrap();
    let as_5031f425_left_them = "
        UPDATE dues SET lapsed = 1 WHERE version = 1;
        UPDATE dues SET bucket = 0 WHERE version IN (2, 3);
        DELETE FROM dues WHERE version = 4;
        DELETE FROM due_totals WHERE bucket > 0 AND paid < 250";
    catalogue.db.write(|db| db.batch(as_5031f425_left_them)).await.unwrap();

    let mut healed = Vec::new();
    let next = async || catalogue.review(catalogue.reviewed_through().await?, Window(101)).await;
    while let Some(page) = next().await.unwrap() {
        healed.extend(page.healed);
        catalogue.mark_reviewed(page.through).await.unwrap();
    }
    healed.sort();
    assert_eq!(healed, [1, 2, 3, 4].map(Serial));
    assert_eq!(locked_dues(&catalogue, run, 80).await, [lock]);
    assert_eq!(ordinary_dues(&catalogue).await, [200, 250]);
    assert_eq!(kept_in_doubt(&catalogue).await, [3, 4]);
}

async fn a_bucket_that_lists_a_certain_locked_file_is_not_doubted(site: Site) {
    let (catalogue, _) = join(&site).await;
    let held = File { lock: Lock { legal_hold: true, ..Lock::default() }, ..File::default() };
    catalogue.record(receipt(1, "a", Kind::File(held))).await.unwrap();
    catalogue.doubt_entries_below(Serial(10)).await.unwrap();
    assert!(catalogue.doubted_buckets("lab", None).await.unwrap().is_empty());
    catalogue.doubt_files_paid_before(Window(101)).await.unwrap();
    assert_eq!(catalogue.doubted_buckets("lab", None).await.unwrap(), ["runs"]);
}
