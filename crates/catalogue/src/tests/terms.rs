//! Versions whose terms end, and what they hid.

use super::super::terms::ENDED;
use super::names::paged;
use super::*;

on_both! {
    an_ended_version_shows_nothing_beneath_it_and_leaves_nothing_behind,
    a_burial_is_lifted_only_once_all_that_it_hides_has_ended,
    a_buckets_own_entries_are_in_no_listing,
    ended_versions_are_found_without_a_scan,
    a_rescued_copy_is_preferred_unless_its_version_has_ended,
}

const LATER: Window = Window(9);

async fn an_ended_version_shows_nothing_beneath_it_and_leaves_nothing_behind(site: Site) {
    let catalogue = open(&site).await;
    for (version, key) in [(1, "a"), (2, "a"), (3, "b"), (4, "b"), (5, "c")] {
        catalogue.record(receipt(version, key, file())).await.unwrap();
    }
    let listed = async |versions| paged(&catalogue, Query::all(bucket()), versions).await;
    let due = async |window| {
        let terms = catalogue.terms_ending_before(window).await.unwrap();
        Vec::from_iter(terms.into_iter().map(|term| term.version.0))
    };
    catalogue.extend_term(Term { version: Serial(1), ends: Window(5) }).await.unwrap();
    assert_eq!(due(Window(5)).await, [2, 3, 4, 5]);
    for version in [2, 3, 5, 5] {
        catalogue.end_term(Serial(version), LATER).await.unwrap();
    }
    assert_eq!(listed(false).await, ["b"]);
    assert_eq!(listed(true).await, ["a", "a", "b"]);
    let newest = catalogue.version(&bucket().key("a"), None).await.unwrap().unwrap();
    assert_eq!((newest.id, newest.metadata.kind), (Serial(2), Kind::Deletion));

    assert_eq!(due(LATER.after(1)).await, [4, 1, 2]);
    for version in [4, 1, 2] {
        catalogue.end_term(Serial(version), LATER).await.unwrap();
    }
    for table in ["versions", "objects", "claims", "burials", "dues", "due_totals"] {
        let any = move |db: Db| sql::exists(db, &format!("SELECT 1 FROM {table}"), ());
        assert!(!catalogue.db.read(any).await.unwrap(), "{table}");
    }
}

async fn a_burial_is_lifted_only_once_all_that_it_hides_has_ended(site: Site) {
    let catalogue = open(&site).await;
    for (first, key, kind) in [(1, "", Kind::Bucket), (3, "key", file())] {
        catalogue.record(receipt(first + 1, key, Kind::Deletion)).await.unwrap();
        catalogue.record(receipt(first, key, kind)).await.unwrap();
        let due = async || catalogue.tombstones_ending_by(Window(0)).await.unwrap().pop();
        assert!(!catalogue.collect_tombstone(due().await.unwrap()).await.unwrap());
        catalogue.end_term(Serial(first as i64), LATER).await.unwrap();
        assert!(catalogue.collect_tombstone(due().await.unwrap()).await.unwrap());
        assert!(due().await.is_none());
    }
}

async fn a_buckets_own_entries_are_in_no_listing(site: Site) {
    let catalogue = open(&site).await;
    catalogue.record(receipt(1, "", Kind::Bucket)).await.unwrap();
    for after_serial in [None, Some(Serial(2))] {
        let query = Query { after_serial, ..Query::all(bucket()) };
        assert!(paged(&catalogue, query, true).await.is_empty());
    }
}

async fn ended_versions_are_found_without_a_scan(site: Site) {
    let plan = names::plan(&site, ENDED, (1, 10)).await;
    assert!(plan.contains("versions_by_end"), "{plan}");
}

async fn a_rescued_copy_is_preferred_unless_its_version_has_ended(site: Site) {
    let catalogue = open(&site).await;
    let (version, label) = (Serial(1), receipt(1, "a", file()).claim.entry.label.clone());
    let copy = saved_in(2, 100, &label).await;
    catalogue.record(saved_in(1, 200, &label).await).await.unwrap();
    catalogue.record(copy.clone()).await.unwrap();
    catalogue.prefer_copy(copy.clone(), Term { version, ends: Window(200) }).await.unwrap();
    assert_eq!(catalogue.landed_through().await.unwrap(), version);
    assert_eq!(catalogue.claims_after(Serial(0)).await.unwrap(), [(version, copy.claim.clone())]);
    assert_eq!(catalogue.receipt(copy.claim.clone()).await.unwrap(), *copy);

    catalogue.end_term(version, LATER).await.unwrap();
    catalogue.prefer_copy(copy, Term { version, ends: Window(200) }).await.unwrap();
    assert_eq!(catalogue.claims_after(Serial(0)).await.unwrap(), []);
}
