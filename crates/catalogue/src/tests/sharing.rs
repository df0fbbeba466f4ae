//! Two gateways on one catalogue.

use std::collections::BTreeMap;

use futures::future::{join_all, try_join_all};
use metadata::names::Name;
use protocol::calls::question::Leeway;
use protocol::{LeaseId, Tick};

use super::*;

on_both! {
    a_retry_joins_only_the_newest_write_at_any_gateway,
    a_write_does_not_join_one_whose_tags_have_changed_since,
    an_upload_is_completed_once_however_many_writes_come_between,
    parts_are_saved_ahead_only_as_far_as_the_tenant_s_credit_goes,
    either_an_abort_or_a_completion_wins,
    either_a_bucket_is_deleted_or_a_file_is_saved_in_it,
    a_deletion_that_cannot_be_settled_still_keeps_files_out_of_its_bucket,
    making_a_bucket_overtakes_no_write_that_decides_its_settings,
    a_part_is_saved_and_charged_once_and_is_no_object,
    serials_go_on_rising_when_the_clock_is_behind_them,
    one_condition_wins_and_no_credit_is_spent_twice,
    a_retired_run_can_begin_nothing_and_holds_its_credit_until_it_is_forgotten,
    gateways_that_move_the_bookmark_at_once_lose_no_sector,
    a_key_that_was_being_written_is_in_doubt_after_a_restart,
    writes_that_share_statements_keep_their_own_serials_charges_and_failures,
    verifiers_are_unheeded_for_one_grant_and_only_along_our_own_leases,
    what_is_read_back_is_in_doubt_until_the_predecessors_are_outwaited,
}

pub(super) async fn join(site: &Site, post: &str) -> (Catalogue, RunId) {
    let newcomer = Newcomer { owner: "us".into(), post: post.into(), folders: String::new() };
    let catalogue = open(site).await;
    let run = catalogue.join(newcomer).await.unwrap().unwrap();
    (catalogue, run)
}

/// Both make the catalogue at once.
async fn pair(site: &Site) -> [(Catalogue, RunId); 2] {
    tokio::join!(join(site, "here"), join(site, "there")).into()
}

/// Three of these can be paid for.
pub(super) fn intent(run: RunId, key: &str, bytes: &str) -> Intent {
    let (name, fingerprint) = (bucket().key(key), Some(blake3::hash(bytes.as_bytes())));
    let (unheard, upload, retags, condition, deletes_file, floor) = Default::default();
    let (charge, credit) = (Credits(7), Credits(21));
    Intent {
        source: None,
        part: None,
        basis: None,
        premises: Premises::default(),
        advance: Credits::ZERO,
        adds_file: false,
        is_encrypted: false,
        deletes_bucket: false,
        makes_bucket: false,
        run,
        name,
        fingerprint,
        unheard,
        upload,
        retags,
        condition,
        deletes_file,
        charge,
        credit,
        floor,
    }
}

async fn a_retry_joins_only_the_newest_write_at_any_gateway(site: Site) {
    let [(here, ours), (there, theirs)] = pair(&site).await;
    let (first, _) = here.begin(intent(ours, "key", "a")).await.unwrap();
    assert_eq!(there.begin(intent(theirs, "key", "a")).await.unwrap(), (first, Turn::Repeat(ours)));
    let (second, _) = there.begin(intent(theirs, "key", "b")).await.unwrap();
    there.record(receipt(second.0 as usize, "key", file())).await.unwrap();
    let retry = |unheard| Intent { unheard, ..intent(ours, "key", "a") };
    let (third, turn) = here.begin(retry(Some(first))).await.unwrap();
    assert!(turn == Turn::Go && first < second && second < third);

    here.record(receipt(third.0 as usize, "key", file())).await.unwrap();
    assert_eq!(here.begin(retry(Some(third))).await.unwrap(), (third, Turn::Repeat(ours)));
    assert!(here.begin(retry(None)).await.unwrap().0 > third);
}

async fn a_write_does_not_join_one_whose_tags_have_changed_since(site: Site) {
    let [(here, ours), (there, _)] = pair(&site).await;
    let (first, _) = here.begin(intent(ours, "key", "a")).await.unwrap();
    here.record(receipt(first.0 as usize, "key", file())).await.unwrap();
    let retag = Kind::Tags { file: first, tags: Default::default() };
    there.record(receipt(first.0 as usize + 1, "key", retag)).await.unwrap();
    let again = Intent { unheard: Some(first), ..intent(ours, "key", "a") };
    assert_eq!(here.begin(again).await.unwrap().1, Turn::Go);
}

async fn begin_upload(catalogue: &Catalogue) -> Serial {
    let plan = Plan {
        headers: Vec::new(),
        scheme: None,
        tags: Default::default(),
        depositor: None,
        floor: SectorId(0),
        ..Plan::default()
    };
    catalogue.add_upload(bucket().key("key"), plan).await.unwrap()
}

fn completion(run: RunId, upload: Serial, parts: &str) -> Intent {
    Intent { upload: Some(upload), charge: Credits::ZERO, ..intent(run, "key", parts) }
}

async fn an_upload_is_completed_once_however_many_writes_come_between(site: Site) {
    let [(here, ours), (there, theirs)] = pair(&site).await;
    let upload = begin_upload(&here).await;
    let (first, _) = here.begin(completion(ours, upload, "a")).await.unwrap();
    for later in 1..=100 {
        there.record(receipt(first.0 as usize + later, "key", file())).await.unwrap();
    }
    let retry = async |parts| there.begin(completion(theirs, upload, parts)).await.unwrap();
    assert_eq!(retry("a").await, (first, Turn::Repeat(ours)));
    assert_eq!(retry("other parts").await.1, Turn::Contended);

    let whole = File { upload: Some(upload), ..file().file().unwrap().clone() };
    here.record(receipt(first.0 as usize, "key", Kind::File(whole))).await.unwrap();
    assert_eq!(retry("a").await.1, Turn::NoSuchUpload);
    let answer = async |key| there.completion(&bucket().key(key), upload).await.unwrap();
    assert_eq!(answer("key").await.unwrap().id, first);
    assert!(answer("another key").await.is_none());
}

/// See `journal/bug-absent-lane-stops-uploads.md`.
#[tokio::test]
#[should_panic(expected = "it waits for the lane")]
async fn a_completion_that_cannot_be_settled_can_be_sent_again() {
    let folder = tempfile::tempdir().unwrap();
    let site = file_in(&folder);
    let (dead, theirs) = join(&site, "here").await;
    let upload = begin_upload(&dead).await;
    dead.begin(completion(theirs, upload, "a")).await.unwrap();
    let (catalogue, ours) = join(&site, "here").await;
    catalogue.let_retries_pass(theirs).await.unwrap();
    let (_, turn) = catalogue.begin(completion(ours, upload, "a")).await.unwrap();
    assert_ne!(turn, Turn::Repeat(theirs), "it waits for the lane");
}

/// See `journal/bug-absent-lane-stops-uploads.md`.
#[tokio::test]
#[should_panic(expected = "it waits for the lane")]
async fn a_change_to_a_bucket_that_cannot_be_settled_can_be_sent_again() {
    let folder = tempfile::tempdir().unwrap();
    let site = file_in(&folder);
    let fingerprint = Some(fingerprint(&Kind::Deletion, Vec::new()));
    let delete = |run| Intent { deletes_bucket: true, fingerprint, ..intent(run, "", "") };
    let (dead, theirs) = join(&site, "here").await;
    dead.record(receipt(1, "", Kind::Bucket)).await.unwrap();
    assert_eq!(dead.begin(delete(theirs)).await.unwrap().1, Turn::Go);
    let (catalogue, ours) = join(&site, "here").await;
    catalogue.let_retries_pass(theirs).await.unwrap();
    let (_, turn) = catalogue.begin(delete(ours)).await.unwrap();
    assert_ne!(turn, Turn::Repeat(theirs), "it waits for the lane");
}

/// The same entry, with no charge.
fn free(receipt: &Receipt) -> Arc<Receipt> {
    let (mut receipt, label) = (receipt.clone(), &receipt.claim.entry.label);
    let metadata = Metadata { charge: Credits::ZERO, ..Metadata::of(label).unwrap() };
    receipt.claim.entry.label =
        metadata.into_label(Name::of(label), Serial(label.version.cast_signed()));
    Arc::new(receipt)
}

async fn a_part_is_saved_and_charged_once_and_is_no_object(site: Site) {
    let [(here, ours), (there, theirs)] = pair(&site).await;
    let upload = begin_upload(&here).await;
    let blake3 = protocol::Checksum([1; 32]);
    let part = Part {
        size_bytes: 10,
        blake3,
        md5: [0; 16],
        checksum: None,
        modified_ms: 0,
        encryption: None,
    };
    let id = part.id(upload, 1);
    let save = |run| Intent { part: Some(id), ..intent(run, "part", "a") };
    let spooled_bytes = async || here.unfinished("lab".into()).await.unwrap().1;
    here.add_part(part.clone(), Spooled { part: id, sending: 1 }).await.unwrap();
    assert_eq!(spooled_bytes().await, 10);

    let (version, _) = here.begin(save(ours)).await.unwrap();
    assert_eq!(there.begin(save(theirs)).await.unwrap(), (version, Turn::Repeat(ours)));
    let entry = receipt(version.0 as usize, "part", Kind::Part(id));
    here.record(entry.clone()).await.unwrap();
    there.add_part(part, Spooled { part: id, sending: 2 }).await.unwrap();
    assert_eq!(there.begin(save(theirs)).await.unwrap(), (version, Turn::Needless));
    assert_eq!(spooled_bytes().await, 0);
    assert!(here.version(&bucket().key("part"), None).await.unwrap().is_none());

    let abort = receipt(version.0 as usize + 1, "abort", Kind::Abort(upload));
    here.record(free(&abort)).await.unwrap();
    assert_eq!(there.begin(save(theirs)).await.unwrap().1, Turn::NoSuchUpload);
    for is_billed in [false, true] {
        if is_billed {
            here.new_statement(Default::default(), Window(0)).await.unwrap();
        }
        here.forget_saved_parts().await.unwrap();
        assert_eq!(here.saved_part(id).await.unwrap().is_none(), is_billed);
        there.record(entry.clone()).await.unwrap();
        let usage = here.usage("lab".into()).await.unwrap();
        assert_eq!((usage.spent, usage.versions), (Credits(7), 0));
    }
}

async fn parts_are_saved_ahead_only_as_far_as_the_tenant_s_credit_goes(site: Site) {
    let (catalogue, run) = join(&site, "here").await;
    let part = |byte| {
        let blake3 = protocol::Checksum([byte; 32]);
        Part {
            size_bytes: 17 << 20,
            blake3,
            md5: [0; 16],
            checksum: None,
            modified_ms: 0,
            encryption: None,
        }
    };
    let save = async |upload, number: i32| {
        let (part, charge, advance) = (Some(part(0).id(upload, number)), Credits::ZERO, Credits(7));
        let save = intent(run, &format!("{upload}/{number}"), "a");
        catalogue.begin(Intent { part, charge, advance, ..save }).await.unwrap().1
    };
    let add = async |upload, byte| {
        let file = Spooled { part: part(byte).id(upload, 1), sending: 1 };
        catalogue.add_part(part(byte), file).await.unwrap()
    };
    for _ in 0..2 {
        let abandoned = begin_upload(&catalogue).await;
        assert_eq!(save(abandoned, 1).await, Turn::Go);
        let abort = receipt(abandoned.0 as usize, "abort", Kind::Abort(abandoned));
        catalogue.record(free(&abort)).await.unwrap();
    }
    let (upload, next) = (begin_upload(&catalogue).await, begin_upload(&catalogue).await);
    add(upload, 0).await;
    assert_eq!((save(upload, 1).await, save(next, 1).await), (Turn::Go, Turn::TooLittleCredit));

    let (version, _) = catalogue.begin(completion(run, upload, "a")).await.unwrap();
    assert_eq!(add(upload, 1).await, Added::BeingCompleted);
    let whole = File { upload: Some(upload), ..file().file().unwrap().clone() };
    catalogue.record(receipt(version.0 as usize, "key", Kind::File(whole))).await.unwrap();
    assert_eq!((save(next, 1).await, save(next, 2).await), (Turn::Go, Turn::TooLittleCredit));
    catalogue.begin(completion(run, next, "a")).await.unwrap();
    assert_eq!(save(next, 2).await, Turn::Go);
}

async fn either_an_abort_or_a_completion_wins(site: Site) {
    let [(here, ours), (there, theirs)] = pair(&site).await;
    let upload = begin_upload(&here).await;
    let abort = async || {
        let name = Name::of_abort("lab", upload);
        there.begin(Intent { name, ..completion(theirs, upload, "abort") }).await.unwrap()
    };
    let complete = async || here.begin(completion(ours, upload, "a")).await.unwrap();
    let (version, _) = complete().await;
    assert_eq!(abort().await.1, Turn::Contended);
    assert_eq!(there.expire_uploads(i64::MAX).await.unwrap(), [upload]);
    here.withdraw(version).await.unwrap();
    let (version, turn) = abort().await;
    assert_eq!((turn, complete().await.1), (Turn::Go, Turn::Contended));
    there.record(receipt(version.0 as usize, "abort", Kind::Abort(upload))).await.unwrap();
    assert_eq!(complete().await.1, Turn::NoSuchUpload);
    assert_eq!(abort().await.1, Turn::NoSuchUpload);
}

async fn either_a_bucket_is_deleted_or_a_file_is_saved_in_it(site: Site) {
    let [(here, ours), (there, theirs)] = pair(&site).await;
    let free = |intent| Intent { charge: Credits::ZERO, ..intent };
    let put = free(Intent { adds_file: true, ..intent(ours, "key", "a") });
    let fingerprint = Some(fingerprint(&Kind::Deletion, Vec::new()));
    let delete = free(Intent { deletes_bucket: true, fingerprint, ..intent(theirs, "", "") });
    let put = async || here.begin(put.clone()).await.unwrap();
    let delete = async || there.begin(delete.clone()).await.unwrap();
    let land = async |version: Serial, key, kind| {
        here.record(receipt(version.0 as usize, key, kind)).await.unwrap();
    };
    land(Serial(1), "", Kind::Bucket).await;

    let (saved, _) = put().await;
    assert_eq!(delete().await.1, Turn::BucketContended);
    land(saved, "key", file()).await;
    let (refused, turn) = delete().await;
    assert_eq!(turn, Turn::BucketNotEmpty);
    land(refused, "key", Kind::Deletion).await;

    let (deleted, turn) = delete().await;
    assert_eq!((turn, put().await.1), (Turn::Go, Turn::BucketContended));
    assert!(!here.is_sure_of_bucket(&bucket()).await.unwrap());
    land(deleted, "", Kind::Deletion).await;
    assert_eq!((put().await.1, delete().await.1), (Turn::NoSuchBucket, Turn::NoSuchBucket));
}

async fn a_deletion_that_cannot_be_settled_still_keeps_files_out_of_its_bucket(site: Site) {
    let [(here, ours), (there, theirs)] = pair(&site).await;
    here.record(receipt(1, "", Kind::Bucket)).await.unwrap();
    let fingerprint = Some(fingerprint(&Kind::Deletion, Vec::new()));
    let delete = Intent { deletes_bucket: true, fingerprint, ..intent(theirs, "", "") };
    assert_eq!(there.begin(delete).await.unwrap().1, Turn::Go);
    here.let_retries_pass(theirs).await.unwrap();
    let put = Intent { adds_file: true, ..intent(ours, "key", "a") };
    assert_eq!(here.begin(put).await.unwrap().1, Turn::BucketContended);
}

async fn making_a_bucket_overtakes_no_write_that_decides_its_settings(site: Site) {
    let [(here, ours), (there, theirs)] = pair(&site).await;
    let own = |run, kind: &Kind| Intent {
        charge: Credits::ZERO,
        fingerprint: Some(fingerprint(kind, Vec::new())),
        ..intent(run, "", "")
    };
    let make = Intent { makes_bucket: true, ..own(ours, &Kind::Bucket) };
    let make = async || here.begin(make.clone()).await.unwrap();
    let change = SettingsChange {
        replaces: Serial::default(),
        takes_public_name: true,
        closes: false,
        makes_bucket: true,
    };
    let condition = Some(Condition::Settings(change));
    let make_public = Intent { condition, fingerprint: None, ..own(theirs, &Kind::Bucket) };
    let make_public = async || there.begin(make_public.clone()).await.unwrap();
    let land = async |version: Serial, kind| {
        here.record(receipt(version.0 as usize, "", kind)).await.unwrap();
    };

    let (public, turn) = make_public().await;
    assert_eq!((turn, make().await.1), (Turn::Go, Turn::BucketContended));
    there.withdraw(public).await.unwrap();
    let (made, turn) = make().await;
    assert_eq!((turn, make().await.1), (Turn::Go, Turn::Repeat(ours)));
    land(made, Kind::Bucket).await;
    assert_eq!(make_public().await.1, Turn::ConditionFailed);

    let delete = Intent { deletes_bucket: true, ..own(theirs, &Kind::Deletion) };
    let (deleted, turn) = there.begin(delete).await.unwrap();
    assert_eq!((turn, make().await.1), (Turn::Go, Turn::BucketContended));
    land(deleted, Kind::Deletion).await;
    assert_eq!(make().await.1, Turn::Go);
}

async fn serials_go_on_rising_when_the_clock_is_behind_them(site: Site) {
    let (catalogue, run) = join(&site, "here").await;
    catalogue.record(receipt(1 << 62, "key", file())).await.unwrap();
    catalogue.become_level(run, run).await.unwrap();
    let (next, _) = catalogue.begin(intent(run, "key", "a")).await.unwrap();
    assert!(next.just_before() > Serial(1 << 62));
}

async fn one_condition_wins_and_no_credit_is_spent_twice(site: Site) {
    let pair = pair(&site).await;
    let race = async |intent: fn(RunId, usize) -> Intent| {
        let begin = async |n: usize| pair[n % 2].0.begin(intent(pair[n % 2].1, n)).await.unwrap().1;
        join_all((0..20).map(begin)).await.into_iter().filter(|turn| *turn == Turn::Go).count()
    };
    let lock = |run, _| Intent {
        condition: Some(Condition::Absent),
        fingerprint: None,
        ..intent(run, "lock", "")
    };
    assert_eq!(race(lock).await, 1);
    assert_eq!(race(|run, n| intent(run, &n.to_string(), "a")).await, 2);
}

async fn a_retired_run_can_begin_nothing_and_holds_its_credit_until_it_is_forgotten(site: Site) {
    let [(here, ours), (there, theirs)] = pair(&site).await;
    let dear = |run, key| Intent { charge: Credits(21), ..intent(run, key, "a") };
    there.begin(dear(theirs, "abandoned")).await.unwrap();
    let look = async |silent| {
        let roll = here.beat(ours, 0, silent).await.unwrap().unwrap();
        Vec::from_iter(roll.into_iter().filter(|run| run.id == theirs))
    };
    let before_its_beat = look(vec![]).await;
    there.beat(theirs, 0, vec![]).await.unwrap();
    let after_it = look(before_its_beat).await;
    assert!(!after_it[0].retired && look(after_it).await[0].retired);

    assert_eq!(there.beat(theirs, 1, vec![]).await.unwrap(), None);
    assert!(there.begin(intent(theirs, "late", "a")).await.is_err());
    assert!(there.claim_sector(theirs, SectorId(1)).await.is_err());
    assert!(here.become_level(ours, theirs).await.is_err());
    assert_eq!(here.begin(dear(ours, "key")).await.unwrap().1, Turn::TooLittleCredit);
    here.forget_runs(vec![theirs]).await.unwrap();
    assert_eq!(here.begin(dear(ours, "key")).await.unwrap().1, Turn::Go);
}

async fn gateways_that_move_the_bookmark_at_once_lose_no_sector(site: Site) {
    let [(here, ours), (there, theirs)] = pair(&site).await;
    let progress = |next, held: &[(u64, Option<u32>)]| Progress {
        listed: (0..next).map(SectorId).collect(),
        next: SectorId(next),
        held: held.iter().map(|&(id, held)| (SectorId(id), held)).collect(),
    };
    here.move_bookmark(ours, progress(3, &[(0, None), (2, Some(5))])).await.unwrap();
    there.move_bookmark(theirs, progress(2, &[(1, Some(4))])).await.unwrap();
    there.move_bookmark(theirs, progress(4, &[])).await.unwrap();
    let open = BTreeMap::from([(1, 4), (2, 5), (3, 0)].map(|(id, held)| (SectorId(id), held)));
    assert_eq!(here.bookmark().await.unwrap(), Bookmark { next: SectorId(4), open });
}

async fn a_key_that_was_being_written_is_in_doubt_after_a_restart(site: Site) {
    let (catalogue, run) = join(&site, "here").await;
    catalogue.begin(intent(run, "key", "a")).await.unwrap();
    catalogue.set_doubting(true);
    let error = catalogue.version(&bucket().key("key"), None).await.unwrap_err();
    assert!(matches!(error, CatalogueError::InDoubt));
}

async fn verifiers_are_unheeded_for_one_grant_and_only_along_our_own_leases(site: Site) {
    let (catalogue, run) = join(&site, "here").await;
    let [grant, later] = [5, 6].map(|tick| Leeway { since: Tick(tick), epoch: 0 });
    catalogue.set_leases(run, [LeaseId(1), LeaseId(0)]).await.unwrap();
    for seat in [0, 3] {
        catalogue.stop_heeding(run, grant, [seat].into()).await.unwrap();
    }
    assert_eq!(catalogue.unheeded(later).await.unwrap(), Seats::new());
    for (leases, expected) in [([2, 1], Seats::from([0, 3])), ([3, 0], Seats::new())] {
        catalogue.set_leases(run, leases.map(LeaseId)).await.unwrap();
        assert_eq!(catalogue.unheeded(grant).await.unwrap(), expected);
    }
}

async fn what_is_read_back_is_in_doubt_until_the_predecessors_are_outwaited(site: Site) {
    let (catalogue, run) = join(&site, "here").await;
    let answers = async |key| catalogue.version(&bucket().key(key), None).await.is_ok();
    catalogue.record(receipt(1, "known", file())).await.unwrap();
    catalogue.set_doubting(true);
    catalogue.set_leases(run, [LeaseId(2), LeaseId(1)]).await.unwrap();
    for (version, key) in [(1, "known"), (2, "new")] {
        catalogue.record(receipt(version, key, file())).await.unwrap();
    }
    for (lease, is_ours) in [(1, false), (2, true)] {
        catalogue.note_outwaited(LeaseId(lease)).await.unwrap();
        assert_eq!((answers("known").await, answers("new").await), (true, is_ours));
    }
}

async fn writes_that_share_statements_keep_their_own_serials_charges_and_failures(site: Site) {
    let (catalogue, run) = join(&site, "here").await;
    catalogue.record(free(&receipt(1, "", Kind::Bucket))).await.unwrap();
    let key = |n: usize| (n % 100).to_string();
    let put = |n| Intent {
        adds_file: true,
        credit: Credits(7 * 150),
        ..intent(run, &key(n), &n.to_string())
    };
    let turns = try_join_all((0..200).map(|n| catalogue.begin(put(n)))).await.unwrap();
    let going = turns.iter().enumerate().filter(|(_, it)| it.1 == Turn::Go);
    let going = BTreeMap::from_iter(going.map(|(n, it)| (it.0.0 as usize, key(n))));
    assert_eq!(going.len(), 150);
    let (later, turn) = catalogue.begin(put(200)).await.unwrap();
    assert!(turn == Turn::TooLittleCredit && turns.iter().all(|it| it.0 < later.just_before()));

    let record = |(&version, key): (_, &String)| catalogue.record(receipt(version, key, file()));
    join_all(going.iter().rev().chain(&going).map(record))
        .await
        .into_iter()
        .for_each(Result::unwrap);
    let usage = Usage { spent: Credits(7 * 150), bytes: 1500, versions: 150 };
    assert_eq!(catalogue.usage("lab".into()).await.unwrap(), usage);
    assert!(catalogue.can_pay("lab".into(), Credits(7), Credits(7 * 151)).await.unwrap());
    let newest = BTreeMap::from_iter(going.iter().map(|(version, key)| (key, *version as i64)));
    for (key, version) in &newest {
        let found = catalogue.version(&bucket().key(*key), None).await.unwrap();
        assert_eq!(found.unwrap().id.0, *version);
    }
    let due = catalogue.due_totals("lab".into()).await.unwrap();
    assert_eq!(due[0].price, Credits(3 * newest.len() as u64));

    let trap = "CREATE UNIQUE INDEX one_long_key ON versions (bucket) WHERE length(key) > 3";
    catalogue.db.write(|db| db.batch(trap)).await.unwrap();
    let keys = BTreeMap::from_iter((2..).zip(["a", "long", "b", "longer", "c"].map(String::from)));
    assert_eq!(join_all(keys.iter().map(record)).await.iter().flatten().count(), 4);
}
