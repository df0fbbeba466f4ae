//! Multipart uploads.

use std::collections::HashSet;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use catalogue::{Catalogue, Site, fixtures};
use metadata::charges::{Month, Period};
use metadata::encryption::CustomerKey;
use metadata::lock::{self, BucketLock, Lock};
use metadata::names::{Name, Serial};
use metadata::settings::Settings;
use metadata::{File, Kind, now_ms};
use objects::{Content, Failure, Options, Part, Plan, Query, Store, Write};
use protocol::{Retention, RetentionMode, UnixTime};
use tenants::{Access, Authority, Scope};

use crate::doubts::copy_files;
use crate::renewals::{claim_of, until};
use crate::{contents, options_in, run, run_with, run_witnessed, start, write};

const DAY_MS: i64 = 24 * 3600 * 1000;

fn name() -> Name {
    fixtures::bucket().key("file")
}

async fn begin(store: &Store) -> Serial {
    store.writes.begin_upload(name(), Plan::default(), &Authority::default()).await.unwrap()
}

/// Every part has the same time, so that no clock can be what orders them.
async fn send(store: &Store, place: (Serial, i32), bytes: &[u8]) {
    let (size_bytes, owner) = (bytes.len() as u64, Authority::default());
    let mut body = store.writes.stage_part(&name(), place, size_bytes, &owner).await.unwrap();
    body.write(bytes).unwrap();
    let (body, (md5, checksum, modified_ms, encryption)) = (body.finish(), Default::default());
    let part = Part { size_bytes, blake3: body.blake3, md5, checksum, modified_ms, encryption };
    store.writes.add_part(&name(), place, part, body, &owner).await.unwrap();
}

async fn complete(store: &Store, upload: Serial) -> Result<(), Failure> {
    complete_with(store, upload, Lock::default()).await
}

async fn complete_with(store: &Store, upload: Serial, lock: Lock) -> Result<(), Failure> {
    let parts = store.reads.parts(upload).await.unwrap();
    let size_bytes = parts.values().map(|part| part.size_bytes).sum();
    let bodies = parts.iter().map(|(number, part)| store.writes.part_body(upload, *number, part));
    let kind = Kind::File(File { size_bytes, lock, upload: Some(upload), ..File::default() });
    let write = Write { content: Content::Staged(bodies.collect()), ..Write::bare(name(), kind) };
    store.writes.write(write, &Authority::default()).await?.outcome().await.unwrap().map(drop)
}

#[tokio::test]
async fn the_completion_of_a_small_upload_waits_for_pads() {
    let (standin, folder) = start(3).await;
    let data_dir = folder.path().join("gateway");
    run(&standin, &data_dir, async |store| write(store, "", Kind::Bucket, None).await).await;
    let free_pads = standin.world.borrow().free_pads;
    standin.change(|world| world.free_pads = 0);
    run(&standin, &data_dir, async |store| {
        let upload = begin(store).await;
        send(store, (upload, 1), b"some bytes").await;
        let (outcome, ()) = tokio::join!(complete(store, upload), async {
            tokio::time::sleep(Duration::from_secs(4)).await;
            standin.change(|world| world.free_pads = free_pads);
        });
        outcome.unwrap();
        assert_eq!(contents(store, &["file"]).await.0, [Some(b"some bytes".to_vec())]);
    })
    .await;
}

fn shell(folder: &Path, script: &str) {
    assert!(
        Command::new("sh").current_dir(folder).args(["-ec", script]).status().unwrap().success()
    );
}

#[tokio::test]
async fn an_empty_or_an_old_catalogue_gets_the_last_sending_of_each_part() {
    for last in ["empty", "old"] {
        let (standin, folder) = start(3).await;
        // With so high a number, it is saved at once and leaves the spool.
        let (data_dir, early) = (folder.path().join("lost"), [7; 2000]);
        let upload = run(&standin, &folder.path().join("old"), async |store| {
            write(store, "", Kind::Bucket, None).await;
            let upload = begin(store).await;
            send(store, (upload, 1), b"first").await;
            upload
        })
        .await;
        shell(folder.path(), "mkdir lost empty; cp -r old/spool old/uploads lost");
        run(&standin, &data_dir, async |store| {
            send(store, (upload, 1), b"last").await;
            send(store, (upload, 10_000), &early).await;
            let spool = data_dir.join(format!("spool/{upload}"));
            until("its save", async || spool.read_dir().unwrap().count() == 1).await;
        })
        .await;
        shell(folder.path(), &format!("cp -r lost/spool lost/uploads {last}"));
        run(&standin, &folder.path().join(last), async |store| {
            assert_eq!(store.reads.parts(upload).await.unwrap().len(), 2);
            complete(store, upload).await.unwrap();
            assert!(contents(store, &["file"]).await.0 == [Some([&b"last"[..], &early].concat())]);
        })
        .await;
    }
}

#[tokio::test]
async fn a_catalogue_that_passes_for_intact_has_a_later_upload_before_it_has_caught_up() {
    let (standin, folder) = start(3).await;
    let [home, old] = ["gateway", "old"].map(|name| folder.path().join(name));
    let witness = || catalogue::Witness::of(&folder.path().display().to_string());
    let upload = run_witnessed(&standin, options_in(&home), witness(), async |store| {
        write(store, "", Kind::Bucket, None).await;
        copy_files(&home, &old);
        let upload = begin(store).await;
        send(store, (upload, 1), b"some bytes").await;
        upload
    })
    .await;
    shell(folder.path(), "cp -r gateway/spool gateway/uploads old");
    standin.change(|world| (world.halted, world.free_pads) = (true, 0));
    let options = Options { shared_dir: old, ..options_in(&home) };
    run_witnessed(&standin, options, witness(), async |store| {
        assert!(!store.has_caught_up());
        until("an answer", async || {
            let found = store.reads.upload(&name(), upload).await;
            assert!(!matches!(found, Ok(None)), "an acknowledged upload is denied");
            found.is_ok()
        })
        .await;
        assert_eq!(store.reads.parts(upload).await.unwrap().len(), 1);
    })
    .await;
}

#[tokio::test]
async fn notes_that_were_left_behind_revive_no_upload_that_is_over() {
    let (standin, folder) = start(3).await;
    let data_dir = folder.path().join("gateway");
    let uploads = run(&standin, &data_dir, async |store| {
        write(store, "", Kind::Bucket, None).await;
        let [completed, aborted, open] =
            [begin(store).await, begin(store).await, begin(store).await];
        send(store, (completed, 1), b"some bytes").await;
        shell(&data_dir, "cp -r uploads stale");
        complete(store, completed).await.unwrap();
        store.writes.abort_upload("lab", aborted, &Authority::default()).await.unwrap();
        [(completed, false), (aborted, false), (open, true)]
    })
    .await;
    for data_dir in [data_dir, folder.path().join("rebuilt")] {
        std::fs::create_dir_all(&data_dir).unwrap();
        shell(&data_dir, "cp -rT ../gateway/stale uploads");
        run(&standin, &data_dir, async |store| {
            for (upload, is_open) in uploads {
                assert_eq!(store.reads.upload(&name(), upload).await.unwrap().is_some(), is_open);
            }
        })
        .await;
    }
}

#[tokio::test]
async fn an_upload_that_spans_two_months_is_dated_by_the_first_and_charged_to_the_second() {
    let (standin, folder) = start(3).await;
    let site = |name: &str| Site::Sqlite(folder.path().join(name).join("catalogue.sqlite"));
    let began_ms = Month::clamp_time(0, now_ms()) - 1;
    // The sweep at the start would end so old an upload. This folder shows when that is over.
    let litter = folder.path().join("first/spool").join(Serial(1).to_string());
    std::fs::create_dir_all(&litter).unwrap();
    run(&standin, &folder.path().join("first"), async |store| {
        until("the sweep", async || !litter.exists()).await;
        write(store, "", Kind::Bucket, None).await;
        let upload = begin(store).await;
        send(store, (upload, 1), b"some bytes").await;
        site("first").run_sql(&format!("UPDATE uploads SET started_ms = {began_ms}")).unwrap();
        complete(store, upload).await.unwrap();
    })
    .await;
    run(&standin, &folder.path().join("rebuilt"), async |_| ()).await;
    for home in ["first", "rebuilt"] {
        let catalogue = Catalogue::open(site(home)).await.unwrap();
        let file = catalogue.version(&name(), None).await.unwrap().unwrap();
        assert_eq!(file.metadata.modified_ms, began_ms);
        let charged = catalogue.charges("lab".into(), Period::All).await.unwrap().lines;
        assert!(matches!(charged[..], [(month, ..)] if month > Month::of(began_ms)), "{charged:?}");
    }
}

/// An open bug, which the README lists.
#[tokio::test]
#[should_panic(expected = "it is dated after the edit")]
async fn an_upload_is_dated_before_an_edit_although_another_write_overtakes_it() {
    let (standin, folder) = start(3).await;
    run(&standin, &folder.path().join("gateway"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        let (upload, edited_ms) = (begin(store).await, now_ms());
        send(store, (upload, 1), b"some bytes").await;
        write(store, "file", fixtures::file(), Some(b"more bytes")).await;
        complete(store, upload).await.unwrap();
        let file = store.reads.version(&name(), None).await.unwrap().unwrap();
        assert!(file.metadata.modified_ms <= edited_ms, "it is dated after the edit");
    })
    .await;
}

/// An open bug, which the README lists.
#[tokio::test]
#[should_panic(expected = "it is dated after the edit")]
async fn so_is_a_put_whose_key_is_read_meanwhile() {
    let ((standin, folder), owner) = (start(3).await, Authority::default());
    run(&standin, &folder.path().join("gateway"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
        let mut body = store.writes.stage(&name(), 10, &owner).await.unwrap();
        let edited_ms = now_ms();
        store.writes.note_read(&name());
        until("the next second", async || now_ms() / 1000 > edited_ms / 1000).await;
        body.write(b"more bytes").unwrap();
        let content = Content::Staged(vec![body.finish()]);
        let put =
            store.writes.write(Write { content, ..Write::bare(name(), fixtures::file()) }, &owner);
        let date_ms = put.await.unwrap().outcome().await.unwrap().unwrap().unwrap();
        assert!(date_ms <= edited_ms, "it is dated after the edit");
    })
    .await;
}

/// An open bug, which the README lists. The entry is as release 0.2.0 saved it for rclone.
#[tokio::test]
#[should_panic(expected = "the MD5 is in the clear")]
async fn the_md5_of_an_older_sse_c_file_is_hidden_after_a_restart() {
    let ((standin, folder), md5) = (start(3).await, "nQVoRp0gbBrt8bcfEvR0vA==");
    let data_dir = folder.path().join("gateway");
    run(&standin, &data_dir, async |store| {
        write(store, "", Kind::Bucket, None).await;
        let headers = vec![("x-amz-meta-md5chksum".into(), md5.into())];
        let encryption = vec![CustomerKey([1; 32]).new_part()];
        let file = File { headers, encryption, ..File::default() };
        write(store, "file", Kind::File(file), Some(b"")).await;
    })
    .await;
    let claim = run(&standin, &data_dir, async |store| claim_of(store, "file").await).await;
    let headers = metadata::saved_headers(&claim.entry.label);
    assert!(headers.iter().all(|(_, value)| value != md5), "the MD5 is in the clear");
}

fn with_default(mode: RetentionMode, days: i32) -> Kind {
    let object_lock = Some(BucketLock { default: Some((mode, lock::Period::Days(days))) });
    Kind::Settings(Settings { object_lock, ..Settings::default() }.into())
}

/// A new key for one bucket, and its id.
fn limited_key(store: &Store, access: Access) -> (Authority, String) {
    let scope = Scope { access, bucket: Some(name().bucket.name), ..Scope::default() };
    let id = store.roster.edit(|tenants| tenants.issue_key("lab", scope)).unwrap().id;
    (Authority::of(&id, store.roster.now().unwrap().holder(&id).unwrap()), id)
}

#[tokio::test]
async fn a_late_default_counts_from_the_completion_of_a_long_upload() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    let site = Site::Sqlite(home.join("catalogue.sqlite"));
    let completed_ms = now_ms();
    run(&standin, &home, async |store| {
        write(store, "", with_default(RetentionMode::Compliance, 3), None).await;
        site.run_sql("UPDATE settings SET tenant = 'hidden'").unwrap();
        let upload = begin(store).await;
        send(store, (upload, 1), b"more bytes").await;
        let earlier = format!("UPDATE uploads SET started_ms = {}", completed_ms - 2 * DAY_MS);
        let sql = format!("{earlier}; UPDATE versions SET modified_ms = 0");
        Site::Sqlite(home.join("catalogue.sqlite")).run_sql(&sql).unwrap();
        // Release 0.2.1 gave a file this lock while its bucket's settings were unread.
        complete_with(store, upload, Lock { is_default: true, ..Lock::default() }).await.unwrap();
    })
    .await;
    site.run_sql("UPDATE settings SET tenant = 'lab'; UPDATE head SET unlocked_from = 1").unwrap();
    run(&standin, &home, async |store| {
        let file = store.reads.version(&name(), None).await.unwrap().unwrap();
        assert_eq!(file.metadata.modified_ms, completed_ms - 2 * DAY_MS);
        let until_ms = async || store.reads.lock(file.id).await.unwrap().until_ms();
        until("the lock", async || until_ms().await > 0).await;
        assert!(until_ms().await >= completed_ms + 3 * DAY_MS, "the lock is short");
    })
    .await;
}

#[tokio::test]
async fn a_limited_key_cannot_give_a_file_less_than_its_buckets_default() {
    use RetentionMode::{Compliance, Governance};
    let (standin, folder) = start(3).await;
    run(&standin, &folder.path().join("gateway"), async |store| {
        let (owner, (limited, _)) = (Authority::default(), limited_key(store, Access::ReadWrite));
        let began_ms = now_ms();
        let put = async |authority, (mode, days): (_, i64)| {
            let until = UnixTime((began_ms + days * DAY_MS).cast_unsigned());
            let lock = Lock { retention: Some(Retention { mode, until }), ..Lock::default() };
            let write = Write::bare(name(), Kind::File(File { lock, ..File::default() }));
            let pending = store.writes.write(write, authority).await.ok()?;
            pending.clone().outcome().await.unwrap().unwrap();
            let lock = store.reads.lock(pending.version).await.unwrap();
            Some((lock.retention?.mode, (lock.until_ms() - began_ms) / DAY_MS))
        };
        for (default, authority, asked, given) in [
            (Compliance, &limited, (Governance, 1), Some((Compliance, 30))),
            (Compliance, &limited, (Compliance, 1), Some((Compliance, 30))),
            (Compliance, &limited, (Compliance, 40), Some((Compliance, 40))),
            (Compliance, &limited, (Governance, 40), None),
            (Compliance, &owner, (Governance, 1), Some((Governance, 1))),
            (Governance, &limited, (Compliance, 1), None),
            (Governance, &limited, (Compliance, 40), Some((Compliance, 40))),
        ] {
            write(store, "", with_default(default, 30), None).await;
            assert_eq!(put(authority, asked).await, given, "{asked:?} under {default:?}");
        }
    })
    .await;
}

#[tokio::test]
async fn without_credit_a_limited_key_can_send_only_what_may_be_a_resend() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    run(&standin, &home, async |store| {
        let [(editor, _), (depositor, id), (stranger, _)] =
            [Access::ReadWrite, Access::WriteOnly, Access::WriteOnly]
                .map(|access| limited_key(store, access));
        write(store, "", Kind::Bucket, None).await;
        let file = File { size_bytes: 10, depositor: Some(id), ..File::default() };
        write(store, "file", Kind::File(file), Some(b"some bytes")).await;
        let upload = begin(store).await;
        let spend_all =
            format!("UPDATE usage SET spent = {}", store.roster.now().unwrap().credit_of("lab").0);
        Site::Sqlite(home.join("catalogue.sqlite")).run_sql(&spend_all).unwrap();
        for (key, most_bytes) in [(editor, 10), (depositor, 10), (stranger, 0)] {
            for size_bytes in [10, 11] {
                let room = store.writes.stage_part(&name(), (upload, 1), size_bytes, &key).await;
                assert_eq!(room.is_ok(), size_bytes <= most_bytes, "{size_bytes} of {most_bytes}");
            }
        }
    })
    .await;
}

#[tokio::test]
async fn an_old_catalogue_offers_no_aborted_upload_whether_or_not_the_abort_is_given_up() {
    for is_given_up in [false, true] {
        let (standin, folder) = start(3).await;
        let home = folder.path().join("first");
        let aborted = run(&standin, &home, async |store| {
            write(store, "", Kind::Bucket, None).await;
            begin(store).await
        })
        .await;
        shell(folder.path(), "cp -r first old");
        let sector = run(&standin, &home, async |store| {
            store.writes.abort_upload("lab", aborted, &Authority::default()).await.unwrap();
            write(store, "other", fixtures::file(), Some(b"some bytes")).await;
            claim_of(store, "other").await.record.place.sector
        })
        .await;
        let lost_sectors = Vec::from_iter(is_given_up.then_some(sector));
        standin.change(|world| world.lost.extend(&lost_sectors));
        let options = Options { lost_sectors, ..options_in(&folder.path().join("old")) };
        run_with(&standin, options, async |store| {
            let new = begin(store).await;
            let page = store.reads.list_uploads(Query::all(name().bucket)).await.unwrap();
            let listed = Vec::from_iter(page.items.into_iter().map(|it| it.serial));
            assert_eq!(listed, [new], "given up: {is_given_up}");
        })
        .await;
    }
}

#[tokio::test]
async fn nor_does_it_complete_one_for_a_client_that_still_has_its_id() {
    for is_given_up in [false, true] {
        let (standin, folder) = start(3).await;
        let home = folder.path().join("first");
        let aborted = run(&standin, &home, async |store| {
            write(store, "", Kind::Bucket, None).await;
            let upload = begin(store).await;
            send(store, (upload, 1), b"some bytes").await;
            upload
        })
        .await;
        shell(folder.path(), "cp -r first old");
        let used = || {
            let sectors = &standin.world.borrow().sectors;
            Vec::from_iter(sectors.iter().filter(|it| !it.1.batches.is_empty()).map(|it| *it.0))
        };
        let earlier = used();
        run(&standin, &home, async |store| {
            store.writes.abort_upload("lab", aborted, &Authority::default()).await.unwrap();
            write(store, "other", fixtures::file(), Some(b"some bytes")).await;
        })
        .await;
        let mut lost_sectors = used();
        lost_sectors.retain(|it| is_given_up && !earlier.contains(it));
        standin.change(|world| world.lost.extend(&lost_sectors));
        let options = Options { lost_sectors, ..options_in(&folder.path().join("old")) };
        let outcome = run_with(&standin, options, async |it| complete(it, aborted).await).await;
        assert!(outcome.is_err(), "an aborted upload was completed, given up: {is_given_up}");
    }
}

#[tokio::test]
async fn a_completion_sends_the_start_of_its_file_while_its_last_part_awaits_a_receipt() {
    let (standin, folder) = start(3).await;
    let (data_dir, first, early) = (folder.path().join("gateway"), vec![1; 100_000], [7; 2000]);
    run(&standin, &data_dir, async |store| {
        write(store, "", Kind::Bucket, None).await;
        let upload = begin(store).await;
        send(store, (upload, 1), &first).await;
        let batches = || standin.world.borrow().batches().count();
        let before = batches();
        standin.change(|world| world.withholds_receipts = true);
        send(store, (upload, 10_000), &early).await;
        until("the part's batch", async || batches() > before).await;
        let (outcome, ()) = tokio::join!(complete(store, upload), async {
            let hashes =
                || HashSet::<_>::from_iter(standin.world.borrow().batches().map(|it| it.hash));
            let of_the_part = hashes().len();
            until("the first part's batch", async || hashes().len() > of_the_part).await;
            standin.change(|world| world.withholds_receipts = false);
        });
        outcome.unwrap();
    })
    .await;
    let rebuilt = folder.path().join("rebuilt");
    let (files, spent) = run(&standin, &rebuilt, async |it| contents(it, &["file"]).await).await;
    assert!(files == [Some([&first[..], &early].concat())]);
    assert_eq!(run(&standin, &data_dir, async |it| contents(it, &[]).await).await.1, spent);
}

#[tokio::test]
async fn a_completion_asks_the_ledger_only_about_a_part_that_could_have_failed_a_challenge() {
    let (standin, folder) = start(3).await;
    let (data_dir, profile) = (folder.path().join("gateway"), &standin.genesis.profile);
    let fresh_ms = i64::from(profile.slot_ms * profile.slots_ahead());
    run(&standin, &data_dir, async |store| {
        write(store, "", Kind::Bucket, None).await;
        for (byte, age_ms) in [(1, 0), (2, fresh_ms)] {
            let (upload, sent_ms) = (begin(store).await, now_ms());
            send(store, (upload, 10_000), &[byte; 2000]).await;
            let spool = data_dir.join(format!("spool/{upload}"));
            until("its save", async || spool.read_dir().unwrap().count() == 0).await;
            let old_at_ms = now_ms() + age_ms;
            until("its age", async || now_ms() >= old_at_ms).await;
            // The ledger shows the part as lost, so a completion that asks saves its bytes again.
            standin.change(|world| world.failing.extend(world.sectors.keys()));
            complete(store, upload).await.unwrap();
            standin.change(|world| world.failing.clear());
            let claim = claim_of(store, "file").await;
            let is_shared = claim.pieces[0].place != claim.record.place;
            // A stalled machine can age the first part too.
            assert!(is_shared == (age_ms == 0) || (!is_shared && now_ms() - sent_ms >= fresh_ms));
        }
    })
    .await;
}
