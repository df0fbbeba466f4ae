//! Multipart uploads.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use archive::planner::MAX_WAIT_FOR_PADS;
use catalogue::{Catalogue, Site, fixtures};
use metadata::charges::{Month, Period};
use metadata::encryption::CustomerKey;
use metadata::names::{Name, Serial};
use metadata::{File, Kind, now_ms};
use objects::{Content, Failure, Part, Plan, Store, Write};
use tenants::Authority;

use crate::renewals::{claim_of, until};
use crate::{contents, run, start, write};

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
    let parts = store.reads.parts(upload).await.unwrap();
    let size_bytes = parts.values().map(|part| part.size_bytes).sum();
    let bodies = parts.iter().map(|(number, part)| store.writes.part_body(upload, *number, part));
    let kind = Kind::File(File { size_bytes, upload: Some(upload), ..File::default() });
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
            tokio::time::sleep(MAX_WAIT_FOR_PADS + Duration::from_secs(2)).await;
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
