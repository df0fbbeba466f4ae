//! Recording and listing.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;

use super::super::sql::{Params, all, run};
use super::*;

on_both! {
    receipts_recorded_twice_and_in_any_order_list_as_their_history_says,
    a_file_that_raced_its_buckets_deletion_keeps_the_bucket,
    a_write_that_fails_undoes_itself_and_none_of_its_neighbours,
    no_listing_scans_or_sorts,
}

/// Every key and folder, fetched one page at a time.
pub(super) async fn paged(catalogue: &Catalogue, mut query: Query, versions: bool) -> Vec<String> {
    let mut names = Vec::new();
    loop {
        let page = match versions {
            true => catalogue.list_versions(query.clone()).await.unwrap(),
            false => catalogue.list_objects(query.clone()).await.unwrap(),
        };
        let mut listed: Vec<_> =
            page.items.into_iter().map(|it| it.key).chain(page.folders).collect();
        assert!(listed.len() == query.limit || (listed.len() < query.limit && page.next.is_none()));
        listed.sort();
        names.extend(listed);
        let Some((after, serial)) = page.next else { return names };
        (query.after, query.after_serial) = (after, serial.filter(|_| versions));
    }
}

/// What a listing of these keys should be, worked out the slow way.
fn modelled<'a>(keys: impl Iterator<Item = &'a String>, query: &Query) -> Vec<String> {
    let (mut names, mut folders) = (Vec::new(), BTreeSet::new());
    for rest in keys.filter_map(|key| key.strip_prefix(&query.prefix)) {
        match rest.split_once(&query.delimiter).filter(|_| !query.delimiter.is_empty()) {
            Some((folder, _)) => {
                _ = folders.insert([&query.prefix, folder, &query.delimiter].concat())
            }
            None => names.push([&query.prefix, rest].concat()),
        }
    }
    names.extend(folders);
    names.retain(|name| *name > query.after);
    names.sort();
    names
}

async fn check_history(
    site: &Site,
    catalogue: &Catalogue,
    history: Vec<(String, bool)>,
    order: Vec<usize>,
    query: Query,
) {
    let record = |&at: &usize| {
        let (key, is_file) = &history[at];
        catalogue.record(receipt(at + 1, key, if *is_file { file() } else { Kind::Deletion }))
    };
    let recorded = join_all(order.iter().chain(&order).map(record)).await;
    assert!(recorded.iter().all(Result::is_ok));

    let newest: BTreeMap<_, _> =
        history.iter().zip(1..).map(|((key, is), at)| (key, (*is, at))).collect();
    for (&key, &(_, version)) in &newest {
        let found = catalogue.version(&bucket().key(key), None).await.unwrap();
        assert_eq!(found.unwrap().id, Serial(version));
    }
    let live = newest.iter().filter(|(_, (is_file, _))| *is_file).map(|(key, _)| *key);
    assert_eq!(paged(catalogue, query.clone(), false).await, modelled(live, &query));
    let all = history.iter().map(|(key, _)| key);
    assert_eq!(paged(catalogue, query.clone(), true).await, modelled(all, &query));
    let files = history.iter().filter(|(_, is_file)| *is_file).count() as u64;
    let spent = Credits(7 * history.len() as u64);
    let usage = Usage { spent, bytes: 10 * files, versions: files };
    assert_eq!(site.usage("lab").unwrap(), usage);
}

async fn receipts_recorded_twice_and_in_any_order_list_as_their_history_says(site: Site) {
    let (catalogue, mut runner) = (open(&site).await, TestRunner::default());
    let cases = (
        prop::collection::vec(("[a/é]{1,4}", prop::bool::weighted(0.7)), 40),
        Just((0..40).collect::<Vec<usize>>()).prop_shuffle(),
        ("[a/é]{0,2}", "[/é]{0,2}", "[a/é]{0,3}"),
        1..5usize,
    );
    let empty = "DELETE FROM claims; DELETE FROM versions; DELETE FROM objects; DELETE FROM usage";
    for _ in 0..128 {
        let case = cases.new_tree(&mut runner).unwrap().current();
        println!("{case:?}");
        let (history, order, (prefix, delimiter, after), limit) = case;
        let query = Query { prefix, delimiter, after, limit, ..Query::all(bucket()) };
        check_history(&site, &catalogue, history, order, query).await;
        catalogue.db.write(|db| db.batch(empty)).await.unwrap();
    }
}

async fn a_file_that_raced_its_buckets_deletion_keeps_the_bucket(site: Site) {
    let catalogue = open(&site).await;
    let steps = [
        (receipt(3, "", Kind::Deletion), false),
        (receipt(1, "", Kind::Bucket), false),
        (receipt(2, "late", file()), true),
        (receipt(4, "late", Kind::Deletion), false),
    ];
    for (receipt, exists) in steps {
        catalogue.record(receipt).await.unwrap();
        assert_eq!(catalogue.has_bucket(&bucket()).await.unwrap(), exists);
    }
}

async fn a_write_that_fails_undoes_itself_and_none_of_its_neighbours(site: Site) {
    let catalogue = open(&site).await;
    let failing = catalogue.db.write(|db| {
        run(db, "INSERT INTO usage VALUES ('ghost', 1, 1, 1, 0)", ())?;
        run(db, "INSERT INTO usage VALUES ('ghost', 2, 2, 2, 0)", ())
    });
    let record = |version| catalogue.record(receipt(version, "key", file()));
    let outcomes = tokio::join!(record(1), failing, record(2));
    assert!(matches!(outcomes, (Ok(()), Err(_), Ok(()))), "{outcomes:?}");
    assert_eq!(site.usage("ghost").unwrap(), Usage::default());
    assert_eq!(site.usage("lab").unwrap().versions, 2);
}

/// How the database would run a query, which must neither scan nor sort.
pub(super) async fn plan(
    site: &Site,
    sql: &str,
    params: impl Params + Copy + Send + 'static,
) -> String {
    let (explain, column) = match site {
        Site::Sqlite(_) | Site::UncheckedSqlite(_) => ("EXPLAIN QUERY PLAN", 3),
        Site::Postgres(_) => ("EXPLAIN", 0),
    };
    let (catalogue, sql) = (open(site).await, format!("{explain} {sql}"));
    let steps = catalogue.db.read(move |db| all(db, &sql, params, |row| row.get(column)));
    let plan = (steps.await.unwrap() as Vec<String>).join("\n");
    let waste = ["SCAN", "TEMP B-TREE", "Seq Scan", "Sort"];
    assert!(!waste.iter().any(|waste| plan.contains(waste)), "{plan}");
    plan
}

async fn no_listing_scans_or_sorts(site: Site) {
    let seek = if matches!(site, Site::Sqlite(_)) { "SEARCH" } else { "Index Cond" };
    for sql in [listing::OBJECTS, listing::VERSIONS, listing::UPLOADS] {
        let plan = plan(&site, sql, (1, &b"k"[..], 0, 10)).await;
        let seeks = |step: &str| step.contains(seek) && step.contains("key") && step.contains('>');
        assert!(plan.lines().any(seeks), "no seek to the key: {plan}");
    }
}
