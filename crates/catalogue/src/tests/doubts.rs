//! Buckets, settings and tags that a later entry may have replaced before it ended.

use metadata::Tags;
use metadata::settings::Settings;

use super::*;

on_both! {
    a_statement_vouches_for_changes_only_while_they_all_last,
    a_bucket_is_doubted_unless_it_has_a_certain_file_or_a_later_write,
    a_doubt_outlasts_a_restart_and_the_loss_of_the_statement,
}

fn public() -> Kind {
    Kind::Settings(Settings { public_acl: true, ..Settings::default() }.into())
}

fn tagging(file: i64) -> Kind {
    Kind::Tags { file: Serial(file), tags: Tags::from([("state".into(), "raw".into())]) }
}

async fn a_statement_vouches_for_changes_only_while_they_all_last(site: Site) {
    let catalogue = open(&site).await;
    let vouched = async || {
        let statement = catalogue.new_statement(Statement::default(), Window(90)).await;
        statement.unwrap().unwrap().changes_last_until
    };
    let entries = [
        (1, "", Kind::Bucket, 10, 90),
        (2, "", Kind::Deletion, 80, 80),
        (3, "", public(), 70, 70),
        (4, "a", tagging(1), 60, 60),
    ];
    for (version, key, kind, ends, expected) in entries {
        let label = &receipt(version, key, kind).claim.entry.label;
        catalogue.record(saved_in(version as u64, ends, label).await).await.unwrap();
        assert_eq!(vouched().await, Window(expected));
    }
}

async fn a_bucket_is_doubted_unless_it_has_a_certain_file_or_a_later_write(site: Site) {
    let catalogue = open(&site).await;
    let is_doubted = async || {
        let all = catalogue.doubted_buckets("lab", None).await.unwrap();
        assert_eq!(catalogue.doubted_buckets("lab", Some("runs")).await.unwrap(), all);
        assert!(catalogue.doubted_buckets("lab", Some("other")).await.unwrap().is_empty());
        all == ["runs"]
    };
    catalogue.record(receipt(1, "", Kind::Bucket)).await.unwrap();
    assert!(!is_doubted().await);
    catalogue.doubt_entries_below(Serial(10)).await.unwrap();
    assert!(is_doubted().await);
    catalogue.record(receipt(2, "a", file())).await.unwrap();
    assert!(!is_doubted().await);
    catalogue.doubt_files_paid_before(Window(101)).await.unwrap();
    assert!(is_doubted().await);
    catalogue.record(receipt(10, "a", Kind::Deletion)).await.unwrap();
    assert!(!is_doubted().await);
}

async fn a_doubt_outlasts_a_restart_and_the_loss_of_the_statement(site: Site) {
    let catalogue = open(&site).await;
    for entry in [receipt(1, "", public()), receipt(2, "a", file()), receipt(3, "a", tagging(2))] {
        catalogue.record(entry).await.unwrap();
    }
    catalogue.doubt_entries_below(Serial(10)).await.unwrap();
    drop(catalogue);

    let catalogue = open(&site).await;
    catalogue.doubt_entries_below(Serial(0)).await.unwrap();
    let doubts = async || {
        let settings = catalogue.settings(&bucket()).await.unwrap().unwrap();
        let file = catalogue.version(&bucket().key("a"), None).await.unwrap().unwrap();
        [catalogue.doubts_settings(&settings), catalogue.doubts_tags(&file)]
    };
    assert_eq!(doubts().await, [true, true]);
    let statement = catalogue.new_statement(Statement::default(), Window(0)).await.unwrap();
    assert_eq!(statement.unwrap().doubted_below, Serial(10));
    catalogue.record(receipt(10, "", public())).await.unwrap();
    assert_eq!(doubts().await, [false, true]);
    catalogue.record(receipt(12, "a", tagging(2))).await.unwrap();
    assert_eq!(doubts().await, [false, false]);
}
