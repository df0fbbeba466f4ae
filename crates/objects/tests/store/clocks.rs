//! A gateway whose clock is two years ahead of the verifiers'.

use std::time::Duration;

use catalogue::{Site, fixtures};
use metadata::lock::Lock;
use metadata::{File, Kind, now_ms};
use objects::{Plan, Query, Write};
use protocol::{Retention, RetentionMode, UnixTime};
use tenants::Authority;

use crate::renewals::until;
use crate::{run, start, write};

const DAY_MS: i64 = 24 * 3600 * 1000;
const JUMP_MS: i64 = 730 * DAY_MS;

#[tokio::test]
async fn it_ends_only_the_uploads_that_are_old_by_both_clocks() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    let [recent, abandoned] = run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        let (name, owner) = (fixtures::bucket().key("file"), Authority::default());
        let begin = || store.writes.begin_upload(name.clone(), Plan::default(), &owner);
        [begin().await.unwrap(), begin().await.unwrap()]
    })
    .await;
    for (upload, age_days) in [(recent, 6), (abandoned, 8)] {
        let began_ms = now_ms() - JUMP_MS - age_days * DAY_MS;
        let sql = format!("UPDATE uploads SET started_ms = {began_ms} WHERE id = {}", upload.0);
        Site::Sqlite(home.join("catalogue.sqlite")).run_sql(&sql).unwrap();
    }
    standin.change(|world| world.clocks_behind = Duration::from_millis(JUMP_MS.cast_unsigned()));
    run(&standin, &home, async |store| {
        let listed = async || {
            let page = store.reads.list_uploads(Query::all(fixtures::bucket())).await.unwrap();
            Vec::from_iter(page.items.into_iter().map(|it| it.serial))
        };
        until("the sweep", async || !listed().await.contains(&abandoned)).await;
        assert_eq!(listed().await, [recent]);
    })
    .await;
}

#[tokio::test]
async fn it_keeps_a_locked_file_until_its_date_by_the_verifiers_clocks() {
    let (standin, folder) = start(3).await;
    standin.change(|world| world.clocks_behind = Duration::from_millis(JUMP_MS.cast_unsigned()));
    run(&standin, &folder.path().join("gateway"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        store.leadership.confirm_lease().await.unwrap();
        let until = UnixTime(store.leadership.verifiers_time().await.0 + DAY_MS.cast_unsigned());
        let retention = Some(Retention { mode: RetentionMode::Compliance, until });
        let file = File { lock: Lock { retention, ..Lock::default() }, ..File::default() };
        let write = Write::bare(fixtures::bucket().key("file"), Kind::File(file));
        let pending = store.writes.write(write, &Authority::default()).await.unwrap();
        pending.clone().outcome().await.unwrap().unwrap();

        let lock = store.reads.lock(pending.version).await.unwrap();
        let kept_for = standin.genesis.profile.window() * lock.last_window.0;
        assert!(kept_for > Duration::from_secs(23 * 3600), "it is kept for {kept_for:?}");
        assert_eq!(lock.overridden_by(None, store.leadership.passed_time().unwrap()), retention);
        assert!(store.leadership.check_clock().is_err());
    })
    .await;
}
