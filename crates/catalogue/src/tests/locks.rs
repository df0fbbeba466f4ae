//! Locks: what they set aside, and what a rebuild makes of them.

use itertools::Itertools;
use metadata::Renewed;
use metadata::lock::{Lock, LockRecord};
use metadata::names::Name;
use protocol::{Profile, Retention, RetentionMode, UnixTime};

use super::*;

on_both! {
    a_rebuild_in_any_order_finds_the_same_lock_dues_and_credit,
    a_version_goes_back_to_ordinary_renewal_once_its_lock_is_paid_for,
    a_lock_that_is_over_is_not_paid_for_again,
    what_a_lock_paid_for_a_hidden_version_does_not_vouch_for_it,
    of_two_changes_to_one_lock_only_one_goes_ahead,
    a_version_that_ends_gives_back_what_was_set_aside,
    locks_are_listed_in_pages_without_a_scan,
}

const FILE: Serial = Serial(1);

/// A renewal adds 50 windows for 3 credits, and a file is first paid for until window 100.
pub(super) async fn join(site: &Site) -> (Catalogue, RunId) {
    let (catalogue, run) = sharing::join(site, "here").await;
    catalogue.set_schedule(Schedule::of(&Profile { term_windows: 100, ..Profile::production() }));
    (catalogue, run)
}

pub(super) fn until(window: u32) -> Lock {
    let retention = Retention { mode: RetentionMode::Compliance, until: UnixTime(1 << 46) };
    Lock { retention: Some(retention), last_window: Window(window), ..Lock::default() }
}

fn locked_file(lock: Lock) -> Kind {
    Kind::File(File { lock, ..File::default() })
}

pub(super) fn record(lock: Lock, paid: u32, was_listed: bool) -> LockRecord {
    LockRecord { file: FILE, lock, paid: Window(paid), was_listed }
}

pub(super) fn renewal(version: usize, set_by: i64, record: LockRecord) -> Arc<Receipt> {
    receipt(version, "", Kind::LockedRenewal(vec![(Serial(set_by), record)]))
}

async fn set_aside(catalogue: &Catalogue) -> u64 {
    catalogue.set_aside_for_locks("lab".into()).await.unwrap().0
}

/// The paid times of the files that ordinary renewal looks after.
pub(super) async fn ordinary_dues(catalogue: &Catalogue) -> Vec<u32> {
    catalogue.due_totals("lab".into()).await.unwrap().iter().map(|it| it.paid.0).collect()
}

pub(super) async fn locked_dues(catalogue: &Catalogue, run: RunId, now: u32) -> Vec<LockRecord> {
    let intent = Intent::bare(run, Name::of_renewals(&bucket()), Credits::ZERO, SectorId(0));
    let begun =
        catalogue.begin_locked_renewal(bucket(), (Window(now), Window(now + 25)), None, intent);
    let Some((version, due)) = begun.await.unwrap() else { return Vec::new() };
    catalogue.withdraw(version).await.unwrap();
    due.iter().map(|it| it.record).collect()
}

async fn a_rebuild_in_any_order_finds_the_same_lock_dues_and_credit(site: Site) {
    let (catalogue, run) = join(&site).await;
    let history = [
        receipt(1, "a", file()),
        receipt(2, "", Kind::Renewal(vec![Renewed { version: FILE, paid: Window(150) }])),
        receipt(3, "a", Kind::Lock(record(until(301), 150, true))),
        receipt(4, "a", Kind::Deletion),
        renewal(5, 3, record(until(301), 200, false)),
    ];
    let tables = "versions objects claims burials usage dues due_totals renewals tag_entries locks";
    let empty = tables.split(' ').map(|table| format!("DELETE FROM {table};")).join("");
    for order in history.iter().permutations(history.len()) {
        let empty = empty.clone();
        catalogue.db.write(move |db| db.batch(&empty)).await.unwrap();
        let twice = order.iter().chain(&order).map(|&receipt| catalogue.record(receipt.clone()));
        futures::future::try_join_all(twice).await.unwrap();
        assert_eq!(catalogue.lock(FILE).await.unwrap(), until(301));
        assert_eq!((set_aside(&catalogue).await, ordinary_dues(&catalogue).await), (9, vec![]));
        assert_eq!(locked_dues(&catalogue, run, 175).await, [record(until(301), 200, false)]);
    }
    let can_pay = async |credit| catalogue.can_pay("lab".into(), Credits(1), Credits(credit)).await;
    assert!(!can_pay(5 * 7 + 9).await.unwrap() && can_pay(5 * 7 + 10).await.unwrap());
}

async fn a_version_goes_back_to_ordinary_renewal_once_its_lock_is_paid_for(site: Site) {
    let (catalogue, run) = join(&site).await;
    catalogue.record(receipt(2, "a", Kind::Lock(record(until(150), 100, true)))).await.unwrap();
    catalogue.record(receipt(1, "a", file())).await.unwrap();
    assert_eq!((set_aside(&catalogue).await, ordinary_dues(&catalogue).await), (3, vec![]));
    catalogue.record(renewal(3, 2, record(until(150), 150, true))).await.unwrap();
    assert_eq!((set_aside(&catalogue).await, ordinary_dues(&catalogue).await), (0, vec![150]));
    assert_eq!(locked_dues(&catalogue, run, 140).await, []);
}

async fn a_lock_that_is_over_is_not_paid_for_again(site: Site) {
    let (catalogue, run) = join(&site).await;
    catalogue.record(receipt(1, "a", locked_file(until(200)))).await.unwrap();
    catalogue.record(receipt(2, "a", Kind::Deletion)).await.unwrap();
    assert_eq!(locked_dues(&catalogue, run, 200).await.len(), 1);
    assert_eq!(locked_dues(&catalogue, run, 201).await, []);
    assert_eq!((set_aside(&catalogue).await, ordinary_dues(&catalogue).await), (0, vec![]));
}

/// The entries of the lock and of the deletion have both ended.
async fn what_a_lock_paid_for_a_hidden_version_does_not_vouch_for_it(site: Site) {
    let (catalogue, run) = join(&site).await;
    catalogue.record(receipt(1, "a", file())).await.unwrap();
    catalogue.record(renewal(3, 2, record(until(250), 150, true))).await.unwrap();
    catalogue.record(renewal(5, 2, record(until(250), 200, false))).await.unwrap();
    let is_doubted = async || catalogue.first_in_doubt(vec![FILE]).await.unwrap().is_some();
    catalogue.doubt_files_paid_before(Window(150)).await.unwrap();
    assert!(!is_doubted().await);
    catalogue.doubt_files_paid_before(Window(151)).await.unwrap();
    assert!(is_doubted().await);
    assert_eq!(locked_dues(&catalogue, run, 175).await, [record(until(250), 200, false)]);
    catalogue.record(renewal(6, 2, record(until(250), 250, false))).await.unwrap();
    assert!(is_doubted().await && ordinary_dues(&catalogue).await.is_empty());
}

async fn of_two_changes_to_one_lock_only_one_goes_ahead(site: Site) {
    let (catalogue, run) = join(&site).await;
    catalogue.record(receipt(1, "a", file())).await.unwrap();
    let begin = async |replaces| {
        let change = LockChange {
            file: FILE,
            replaces,
            set_aside: Credits::ZERO,
            from_reserve: Credits::ZERO,
            releases: false,
        };
        let bare = Intent::bare(run, bucket().key("a"), Credits::ZERO, SectorId(0));
        let (condition, retags) = (Some(Condition::Lock(change)), Some(lock_slot(FILE)));
        catalogue.begin(Intent { condition, retags, ..bare }).await.unwrap()
    };
    let (first, turn) = begin(FILE).await;
    assert_eq!((turn, begin(FILE).await.1), (Turn::Go, Turn::Contended));
    let entry = Kind::Lock(record(until(150), 100, true));
    catalogue.record(receipt(first.0 as usize, "a", entry)).await.unwrap();
    assert_eq!((begin(FILE).await.1, begin(first).await.1), (Turn::Contended, Turn::Go));
    assert!(catalogue.review_tag_entry(first, Window(9)).await.unwrap().is_some());
}

async fn a_version_that_ends_gives_back_what_was_set_aside(site: Site) {
    let (catalogue, _) = join(&site).await;
    let held = Lock { legal_hold: true, ..Lock::default() };
    catalogue.record(receipt(1, "a", locked_file(held))).await.unwrap();
    assert_eq!(set_aside(&catalogue).await, 3);
    catalogue.end_term(FILE, Window(9)).await.unwrap();
    assert_eq!(set_aside(&catalogue).await, 0);
}

async fn locks_are_listed_in_pages_without_a_scan(site: Site) {
    let (catalogue, _) = join(&site).await;
    let keys =
        ["a".to_owned(), "c".into()].into_iter().chain((0..1002).map(|it| format!("b{}", it / 3)));
    let files = (1..).zip(keys).map(|(version, key)| receipt(version, &key, locked_file(until(9))));
    futures::future::try_join_all(files.map(|file| catalogue.record(file))).await.unwrap();
    let first = catalogue.list_locks(bucket().key("b"), Default::default()).await.unwrap();
    let (key, version) = first.next.unwrap();
    let second =
        catalogue.list_locks(bucket().key("b"), (key, Serial(version as i64))).await.unwrap();
    let versions = first.versions.iter().chain(&second.versions).map(|it| it.version).sorted();
    assert!(versions.eq(3..=1004) && second.next.is_none());
    drop(catalogue);
    let plan = names::plan(&site, crate::locks::PAGE, (1, &b"a"[..], 0, &b"b"[..], 10)).await;
    assert!(plan.contains("locks_by_key"), "{plan}");
}
