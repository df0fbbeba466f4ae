//! Entries that replace a file's tags.

use metadata::Tags;
use protocol::Window;

use super::super::versions::CLAIM_AND_TAGS;
use super::names::paged;
use super::*;

on_both! {
    the_newest_tags_count_in_any_order_and_are_in_no_listing,
    only_the_newest_tags_of_a_lasting_file_are_kept_and_none_is_charged_twice,
    tags_are_found_without_a_scan,
    a_change_to_the_newest_version_joins_none_while_a_copy_may_replace_that,
    a_retry_joins_a_change_unless_later_tags_would_hide_it,
}

const LATER: Window = Window(9);

fn tags(value: usize) -> Tags {
    Tags::from([("entry".into(), value.to_string())])
}

fn tag_entry(version: usize, file: i64) -> Arc<Receipt> {
    receipt(version, "a", Kind::Tags { file: Serial(file), tags: tags(version) })
}

async fn the_newest_tags_count_in_any_order_and_are_in_no_listing(site: Site) {
    let catalogue = open(&site).await;
    let files = [1, 2].map(|version| receipt(version, "a", file()));
    for receipt in [tag_entry(4, 1), tag_entry(3, 1), tag_entry(4, 1)].into_iter().chain(files) {
        catalogue.record(receipt).await.unwrap();
    }
    let tags_of = async |id| {
        let version = catalogue.version(&bucket().key("a"), id).await.unwrap().unwrap();
        version.file().unwrap().tags.clone()
    };
    assert_eq!(tags_of(Some(Serial(1))).await, tags(4));
    assert_eq!(tags_of(None).await, Tags::new());
    assert_eq!(paged(&catalogue, Query::all(bucket()), true).await, ["a", "a"]);
    let usage = catalogue.usage("lab".into()).await.unwrap();
    assert_eq!((usage.spent, usage.versions), (Credits(4 * 7), 2));
}

async fn only_the_newest_tags_of_a_lasting_file_are_kept_and_none_is_charged_twice(site: Site) {
    let catalogue = open(&site).await;
    for receipt in [receipt(1, "a", file()), tag_entry(2, 1), tag_entry(3, 1)] {
        catalogue.record(receipt).await.unwrap();
    }
    let due = async |window| catalogue.tag_entries_ending_by(window).await.unwrap();
    let is_needed =
        async |id| catalogue.review_tag_entry(Serial(id), LATER).await.unwrap().is_some();
    assert!(!is_needed(2).await && is_needed(3).await);
    assert_eq!(due(Window(0)).await, [Serial(3)]);
    catalogue.record(tag_entry(2, 1)).await.unwrap();
    assert_eq!(catalogue.usage("lab".into()).await.unwrap().spent, Credits(3 * 7));

    catalogue.new_statement(Statement::default(), Window(0)).await.unwrap().unwrap();
    assert!(!is_needed(2).await);
    assert_eq!(due(LATER).await, [Serial(3)]);
    catalogue.end_term(Serial(1), LATER).await.unwrap();
    assert!(!is_needed(3).await);
    for table in ["tag_entries", "claims"] {
        let any = move |db: Db| sql::exists(db, &format!("SELECT 1 FROM {table}"), ());
        assert!(!catalogue.db.read(any).await.unwrap(), "{table}");
    }
}

async fn tags_are_found_without_a_scan(site: Site) {
    let plan = names::plan(&site, CLAIM_AND_TAGS, (1,)).await;
    assert!(plan.contains("tag_entries_by_file"), "{plan}");
}

async fn a_retry_joins_a_change_unless_later_tags_would_hide_it(site: Site) {
    let (catalogue, run) = sharing::join(&site, "here").await;
    catalogue.record(receipt(1, "a", file())).await.unwrap();
    let kind = |value| Kind::Tags { file: Serial(1), tags: tags(value) };
    let begin = async |value| {
        let (fingerprint, retags) = (Some(fingerprint(&kind(value), vec![])), Some(Serial(1)));
        let intent = Intent { fingerprint, retags, ..sharing::intent(run, "a", "") };
        catalogue.begin(Intent { credit: Credits::MAX_SUPPLY, ..intent }).await.unwrap()
    };
    let (first, _) = begin(1).await;
    assert_eq!(begin(1).await, (first, Turn::Repeat(run)));
    let (second, _) = begin(2).await;
    catalogue.record(receipt(second.0 as usize, "a", kind(2))).await.unwrap();
    assert_eq!(begin(2).await, (second, Turn::Repeat(run)));
    assert_eq!(begin(1).await.1, Turn::Go);
}

async fn a_change_to_the_newest_version_joins_none_while_a_copy_may_replace_that(site: Site) {
    let (catalogue, run) = sharing::join(&site, "here").await;
    catalogue.record(receipt(1, "a", file())).await.unwrap();
    let begin = async |bytes, retags, basis| {
        let intent = Intent { retags, basis, ..sharing::intent(run, "a", bytes) };
        catalogue.begin(Intent { credit: Credits::MAX_SUPPLY, ..intent }).await.unwrap().1
    };
    let basis = |tags| Some(Basis { version: Serial(1), is_newest: true, tags });
    assert_eq!(begin("copy", None, basis(Some(Tags::new()))).await, Turn::Go);
    assert_eq!(begin("tags", Some(Serial(1)), None).await, Turn::Go);
    assert_eq!(begin("tags", Some(Serial(1)), basis(None)).await, Turn::Outdated);
}
