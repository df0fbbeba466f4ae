//! Sums that must take account of locks.

use metadata::lock::Lock;
use metadata::names::Serial;
use metadata::{File, Metadata};
use protocol::{Quote, Window};

use super::renewals::{claim_of, make_due, until};
use super::*;

fn held() -> Lock {
    Lock { legal_hold: true, ..Lock::default() }
}

/// Saves a file that is billed for so many bytes, and gives the price of renewing it.
async fn save(store: &Store, key: &str, size_bytes: u64, lock: Lock) -> Credits {
    write(store, key, Kind::File(File { size_bytes, lock, ..File::default() }), Some(b"bytes"))
        .await;
    Metadata::of(&claim_of(store, key).await.entry.label).unwrap().rent.unwrap().renewal_price
}

async fn quote(store: &Store) -> Quote {
    store.leadership.confirm_lease().await.unwrap();
    store.accounts.quote(&fixtures::bucket().tenant, &[]).await.unwrap()
}

async fn leave_only(balance: Credits, store: &Store, folder: &Path) {
    let excess = quote(store).await.balance - balance;
    let debit = |tenants: &mut Tenants| tenants.debit(&fixtures::bucket().tenant, excess);
    Tenants::edit(&folder.join("tenants.toml"), debit).unwrap();
    until("the debit", async || quote(store).await.balance == balance).await;
}

async fn set_lock(store: &Store, key: &str, lock: Lock) -> Result<(), Failure> {
    let file = Serial(claim_of(store, key).await.entry.label.version.cast_signed());
    store.leadership.confirm_lease().await.unwrap();
    let name = fixtures::bucket().key(key);
    store.retention.change_lock((&name, file), &Authority::default(), |_| Ok(lock)).await
}

#[tokio::test]
async fn a_hold_brings_the_forecast_forward_by_one_renewal() {
    let (standin, folder) = start(3).await;
    run(&standin, &folder.path().join("gateway"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        let price = save(store, "large", 1 << 30, Lock::default()).await;
        save(store, "small", 1 << 20, Lock::default()).await;
        leave_only(Credits(price.0 * 5 / 2), store, folder.path()).await;
        let before = quote(store).await.outlook;
        set_lock(store, "large", held()).await.unwrap();
        let after = quote(store).await.outlook;
        let [unheld, held] = [before, after].map(|it| it.limit.unwrap().lasts_until.0);
        let error_ms = unheld.abs_diff(held + 1000 * after.renewal_s);
        assert!(u128::from(error_ms) < standin.genesis.profile.window().as_millis());
        assert_eq!(after.renewal_price, before.renewal_price);
    })
    .await;
}

#[tokio::test]
async fn the_renewal_of_a_hold_does_not_bring_the_forecast_forward() {
    let (standin, folder) = start(3).await;
    let (home, profile) = (folder.path().join("gateway"), &standin.genesis.profile);
    let price = run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        save(store, "large", 1 << 30, held()).await
    })
    .await;
    let last_window = async |store: &Store| {
        let until_ms = quote(store).await.outlook.limit.unwrap().lasts_until.0.cast_signed();
        let ahead = (until_ms - metadata::now_ms()) / profile.window().as_millis() as i64;
        i64::from(standin.world.borrow().window.0) + ahead
    };
    standin.change(|world| world.window = Window(profile.term_windows / 8));
    let (promised, spent) = run(&standin, &home, async |store| {
        store.leadership.confirm_lease().await.unwrap();
        save(store, "small", 1 << 20, Lock::default()).await;
        leave_only(Credits(price.0 / 2), store, folder.path()).await;
        (last_window(store).await, quote(store).await.spent)
    })
    .await;
    super::renewals::make_due(&standin);
    run(&standin, &home, async |store| {
        until("a charge", async || quote(store).await.spent > spent).await;
        assert!(last_window(store).await >= promised);
    })
    .await;
}

#[tokio::test]
async fn credit_that_a_lock_has_set_aside_keeps_no_other_file() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    let sector_of = async |store: &Store, key| claim_of(store, key).await.record.place.sector;
    let unpaid = run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        save(store, "unpaid", 1 << 30, Lock::default()).await;
        sector_of(store, "unpaid").await
    });
    let unpaid = unpaid.await;
    let funded = run(&standin, &home, async |store| {
        let price = save(store, "funded", 1 << 20, Lock::default()).await;
        standin.change(|world| world.window.0 = standin.genesis.profile.term_windows / 2);
        (price, sector_of(store, "funded").await)
    });
    let (price, funded) = funded.await;
    run(&standin, &home, async |store| {
        store.leadership.confirm_lease().await.unwrap();
        save(store, "held", 1 << 32, held()).await;
        leave_only(price, store, folder.path()).await;
    })
    .await;

    let ends = |id| standin.world.borrow().sectors[&id].ends;
    let before = [unpaid, funded].map(ends);
    standin.change(|world| world.window = Window(standin.genesis.profile.term_windows - 9));
    renewals::block_charges(&home);
    // The job runs once. If another bought a grace period first, it would rightly leave the files
    // for a later window.
    let site = Site::Sqlite(home.join("catalogue.sqlite"));
    site.run_sql("UPDATE dues SET lapsed = 1 WHERE bucket > 0").unwrap();
    let after_grace = |ends: Window| ends.after(standin.genesis.profile.term_windows / 4);
    run(&standin, &home, async |store| {
        let name = fixtures::bucket().key("funded");
        let known_end = async || store.reads.version(&name, None).await.unwrap().unwrap().ends;
        until("the funded file is kept", async || {
            known_end().await > before[1] && ends(funded) > after_grace(before[1])
        })
        .await;
        store.leadership.confirm_lease().await.unwrap();
        assert!(ends(unpaid) < after_grace(before[0]), "an unpaid file is kept for nothing");
    })
    .await;
}

#[tokio::test]
async fn a_brief_hold_pays_for_the_time_that_it_adds() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    let price = run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        let off = metadata::settings::Settings { renewal_off: true, ..Default::default() };
        write(store, "", Kind::Settings(off.into()), None).await;
        save(store, "file", 1 << 30, Lock::default()).await
    });
    let price = price.await;
    standin.change(|world| world.window = Window(standin.genesis.profile.term_windows - 9));
    run(&standin, &home, async |store| {
        write(store, "other", fixtures::file(), Some(b"some bytes")).await;
        let before = quote(store).await.spent;
        set_lock(store, "file", held()).await.unwrap();
        set_lock(store, "file", Lock::default()).await.unwrap();
        assert_eq!((quote(store).await.spent - before).0 / price.0, 1);
    })
    .await;
}

#[tokio::test]
async fn a_hold_can_take_the_credit_that_was_reserved_for_its_own_file() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        let price = save(store, "file", 1 << 30, Lock::default()).await;
        leave_only(Credits(price.0 * 3 / 2), store, folder.path()).await;
    })
    .await;
    standin.change(|world| world.window = Window(standin.genesis.profile.term_windows / 3 * 2));
    run(&standin, &home, async |store| set_lock(store, "file", held()).await.unwrap()).await;
}

#[tokio::test]
async fn a_hold_that_is_refused_adds_no_time() {
    let (standin, folder) = start(3).await;
    run(&standin, &folder.path().join("gateway"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        let off = metadata::settings::Settings { renewal_off: true, ..Default::default() };
        write(store, "", Kind::Settings(off.into()), None).await;
        let price = save(store, "file", 1 << 30, Lock::default()).await;
        leave_only(price, store, folder.path()).await;
        let sector = claim_of(store, "file").await.record.place.sector;
        let ends = standin.world.borrow().sectors[&sector].ends;
        standin.change(|world| world.window = ends);
        assert!(set_lock(store, "file", held()).await.is_err());
        assert_eq!(standin.world.borrow().sectors[&sector].ends, ends);
    })
    .await;
}

#[tokio::test]
async fn the_forecast_for_very_many_locks_is_no_older_than_a_window_although_nobody_asks() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    std::fs::create_dir(&home).unwrap();
    let catalogue = Catalogue::open(Site::Sqlite(home.join("catalogue.sqlite"))).await.unwrap();
    catalogue.set_schedule(metadata::schedule::Schedule::of(&standin.genesis.profile));
    let file = || Kind::File(File { lock: held(), ..File::default() });
    let many =
        (1..=1001).map(|it| catalogue.record(fixtures::receipt(it, &it.to_string(), file())));
    futures::future::try_join_all(many).await.unwrap();
    drop(catalogue);
    // Their receipts prove nothing, so no job may look at them.
    let not_due = "UPDATE dues SET paid = 1 << 30; UPDATE due_totals SET paid = 1 << 30";
    Site::Sqlite(home.join("catalogue.sqlite")).run_sql(not_due).unwrap();

    run(&standin, &home, async |store| {
        let before = quote(store).await.outlook.renewal_price;
        assert_eq!(before, Credits(3 * 1001));
        let price = save(store, "large", 1 << 30, held()).await;
        tokio::time::pause();
        tokio::time::advance(2 * standin.genesis.profile.window()).await;
        tokio::time::resume();
        // Asking again and again would hide a forecast that is refreshed only by being asked for.
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(quote(store).await.outlook.renewal_price, before + price);
    })
    .await;
}

#[tokio::test]
async fn a_rebuild_without_the_usage_file_keeps_the_charge_for_a_file_that_has_ended() {
    let (standin, folder) = start(3).await;
    let (home, elsewhere) = (folder.path().join("gateway"), folder.path().join("elsewhere"));
    super::doubts::copy_files(folder.path(), &elsewhere);
    let (sector, spent) = run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        save(store, "file", 1 << 20, Lock::default()).await;
        let sector = claim_of(store, "file").await.record.place.sector;
        write(store, "file", Kind::Deletion, None).await;
        (sector, quote(store).await.spent)
    })
    .await;
    super::renewals::make_due(&standin);
    let site = Site::Sqlite(home.join("catalogue.sqlite"));
    run(&standin, &home, async |_| {
        until("a copy", async || site.count("objects") == Some(1)).await
    })
    .await;
    standin.change(|world| _ = world.forgotten.insert(sector));
    let rebuilt = async |store: &Store| quote(store).await.spent;
    assert_eq!(run(&standin, &elsewhere.join("gateway"), rebuilt).await, spent);
}

#[tokio::test]
async fn credit_that_arrives_in_the_last_window_of_grace_saves_a_file() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    let (price, sector) = run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        let price = save(store, "file", 5, Lock::default()).await;
        leave_only(Credits::ZERO, store, folder.path()).await;
        (price, claim_of(store, "file").await.record.place.sector)
    })
    .await;
    make_due(&standin);
    let site = Site::Sqlite(home.join("catalogue.sqlite"));
    run(&standin, &home, async |store| {
        // The jobs then have had their pass, and the next is ten minutes away.
        until("a grace period", async || site.count("dues WHERE lapsed = 1") == Some(1)).await;
        let ends = || standin.world.borrow().sectors[&sector].ends;
        let (last, spent) = (ends(), quote(store).await.spent);
        standin.change(|world| world.window = last);
        store.roster.edit(|tenants| tenants.credit("lab", price)).unwrap();
        until("the file's renewal", async || ends() > last).await;
        until("its charge", async || quote(store).await.spent == spent + price).await;
    })
    .await;
}

#[tokio::test]
async fn a_lab_is_told_while_the_gateway_fails_to_renew_a_locked_file() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    let sector = run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        save(store, "file", 5, held()).await;
        assert_eq!(quote(store).await.outlook.overdue, None);
        claim_of(store, "file").await.record.place.sector
    })
    .await;
    standin.change(|world| {
        world.unrenewable.insert(sector);
        world.window = Window(standin.genesis.profile.term_windows - 1);
    });
    run(&standin, &home, async |store| {
        assert!(quote(store).await.outlook.overdue.is_some(), "the lab is not told");
        standin.change(|world| world.unrenewable.clear());
        until("the renewal", async || quote(store).await.outlook.overdue.is_none()).await;
    })
    .await;
}

#[tokio::test]
async fn a_hold_fails_if_its_file_ends_while_its_entry_waits() {
    let (standin, folder) = start(3).await;
    run(&standin, &folder.path().join("gateway"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        let owner = Authority::default();
        store.retention.switch_renewal(fixtures::bucket(), false, &owner).await.unwrap();
        save(store, "file", 5, Lock::default()).await;
        let sector = claim_of(store, "file").await.record.place.sector;
        let ends = || standin.world.borrow().sectors[&sector].ends;
        let (last, before) = (ends(), standin.world.borrow().batches().count());
        standin.change(|world| {
            world.sectors.values_mut().for_each(|it| it.open = false);
            (world.window, world.withholds_receipts) = (last, true);
        });
        let (outcome, ()) = tokio::join!(set_lock(store, "file", held()), async {
            standin.until(|world| world.batches().count() > before).await;
            let past = ends().after(1);
            standin.change(|world| {
                world.window = past;
                world.forgotten.insert(sector);
            });
            store.leadership.confirm_lease().await.unwrap();
            standin.change(|world| world.withholds_receipts = false);
        });
        let status = s3s::S3Error::from(outcome.unwrap_err()).status_code();
        assert_eq!(status, Some(hyper::StatusCode::INTERNAL_SERVER_ERROR), "its entry is saved");
    })
    .await;
}

#[tokio::test]
async fn neither_a_hold_nor_its_retry_succeeds_until_its_file_is_renewed() {
    let (standin, folder) = start(3).await;
    run(&standin, &folder.path().join("gateway"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        let owner = Authority::default();
        store.retention.switch_renewal(fixtures::bucket(), false, &owner).await.unwrap();
        save(store, "file", 5, Lock::default()).await;
        let sector = claim_of(store, "file").await.record.place.sector;
        let ends = || standin.world.borrow().sectors[&sector].ends;
        let last = ends();
        standin.change(|world| {
            world.unrenewable.insert(sector);
            world.window = Window(last.0 - 5);
        });
        for attempt in ["the hold", "its retry"] {
            let failure = set_lock(store, "file", held()).await.expect_err(attempt);
            let status = s3s::S3Error::from(failure).status_code();
            assert_eq!(status, Some(hyper::StatusCode::INTERNAL_SERVER_ERROR), "{attempt}");
        }
        standin.change(|world| world.unrenewable.clear());
        set_lock(store, "file", held()).await.unwrap();
        assert!(ends() > last.after(standin.genesis.profile.term_windows / 16));
    })
    .await;
}
