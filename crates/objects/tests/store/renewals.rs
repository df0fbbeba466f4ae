//! Renewals that meet a file or a sector which cannot be renewed.

use metadata::File;
use metadata::lock::Lock;
use protocol::{Claim, Window};

use super::*;

pub(super) async fn claim_of(store: &Store, key: &str) -> Claim {
    store.reads.version(&fixtures::bucket().key(key), None).await.unwrap().unwrap().claim
}

/// Goes on to a window in which all that was saved is due, and not overdue. Returns the last window
/// of the sectors so far.
pub(super) fn make_due(standin: &StandIn) -> Window {
    standin.change(|world| {
        world.sectors.values_mut().for_each(|it| it.open = false);
        world.window = Window(standin.genesis.profile.term_windows / 5 * 4);
    });
    standin.world.borrow().sectors.values().map(|it| it.ends).max().unwrap()
}

/// Puts a renewal of the bucket in flight for good, so that no other can begin.
pub(super) fn block_charges(home: &Path) {
    let sql =
        "INSERT INTO intents VALUES (1, 0, 'lab', '', CAST('runs' AS BLOB), x'', 0, 0, 0, 0, 0)";
    Site::Sqlite(home.join("catalogue.sqlite")).run_sql(sql).unwrap();
}

pub(super) async fn until(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    assert!(tokio::time::timeout(Duration::from_secs(60), wait).await.is_ok(), "never: {what}");
}

/// Two files have a sector each, and `spoil` is given that of the one which is renewed first.
async fn assert_the_other_is_renewed(
    lock: Lock,
    spoil: impl AsyncFnOnce(&StandIn, &Path, SectorId),
) {
    let (standin, folder) = start(3).await;
    let (home, mut sectors) = (folder.path().join("gateway"), Vec::new());
    let (mut spent, mut price) = (Credits::ZERO, Credits::ZERO);
    for key in ["bad", "good"] {
        run(&standin, &home, async |store| {
            if sectors.is_empty() {
                write(store, "", Kind::Bucket, None).await;
            }
            let file = File { size_bytes: 10, lock, ..File::default() };
            write(store, key, Kind::File(file), Some(b"some bytes")).await;
            let claim = claim_of(store, key).await;
            sectors.push(claim.record.place.sector);
            price = metadata::Metadata::of(&claim.entry.label).unwrap().rent.unwrap().renewal_price;
            spent = contents(store, &[]).await.1;
        })
        .await;
    }
    spoil(&standin, &home, sectors[0]).await;
    let first_end = make_due(&standin);
    run(&standin, &home, async |store| {
        until("a charge", async || contents(store, &[]).await.1 > spent).await;
        let has_its_turn = async || {
            let outcome = store.retention.renew_on_request(fixtures::bucket()).await;
            !matches!(outcome, Err(Failure::Busy))
        };
        until("the end of the pass", has_its_turn).await;
        assert_eq!(contents(store, &[]).await.1, spent + price);
        assert!(standin.world.borrow().sectors[&sectors[1]].ends > first_end);
    })
    .await;
}

async fn refuse_renewal(standin: &StandIn, _: &Path, sector: SectorId) {
    standin.change(|world| _ = world.unrenewable.insert(sector));
}

#[tokio::test]
async fn a_sector_that_cannot_be_renewed_stops_no_other_files_charge() {
    assert_the_other_is_renewed(Lock::default(), refuse_renewal).await;
}

#[tokio::test]
async fn nor_does_it_stop_that_of_another_locked_file() {
    assert_the_other_is_renewed(Lock { legal_hold: true, ..Lock::default() }, refuse_renewal).await;
}

#[tokio::test]
async fn an_ended_file_whose_duplicate_cannot_be_read_holds_up_no_renewal() {
    assert_the_other_is_renewed(Lock::default(), async |standin, home, sector| {
        standin.change(|world| _ = world.keep_again(sector));
        run(standin, home, async |_| ()).await;
        standin.change(|world| {
            world.forgotten.insert(sector);
            (world.forgets_batches, world.withheld_lists) = (true, Some(0));
        });
    })
    .await;
}

#[tokio::test]
async fn a_lost_file_is_not_charged_for_whether_or_not_it_is_held() {
    for legal_hold in [false, true] {
        let lock = Lock { legal_hold, ..Lock::default() };
        Box::pin(assert_the_other_is_renewed(lock, async |standin, _, sector| {
            standin.change(|world| _ = world.lost.insert(sector));
        }))
        .await;
    }
}

#[tokio::test]
async fn a_file_counts_as_not_renewed_although_its_grace_period_cannot_be_bought() {
    let (standin, folder) = start(3).await;
    let (home, mut registry) = (folder.path().join("gateway"), Registry::default());
    run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
        refuse_renewal(&standin, &home, claim_of(store, "file").await.record.place.sector).await;
    })
    .await;
    make_due(&standin);
    // The pass ends by forgetting the renewals that have ended.
    let site = Site::Sqlite(home.join("catalogue.sqlite"));
    site.run_sql("INSERT INTO renewals VALUES (1, 0)").unwrap();
    let pass = async |_: &Store| until("a pass", async || site.count("renewals") == Some(0)).await;
    run_measured(&standin, options_in(&home), None, &mut registry, pass).await;
    let mut metrics = String::new();
    prometheus_client::encoding::text::encode(&mut metrics, &registry).unwrap();
    assert!(metrics.contains("renewal_lapsed_files_total 1\n"));
}

#[tokio::test]
async fn switching_renewal_on_keeps_a_file_that_is_in_its_last_window() {
    let (standin, folder) = start(3).await;
    let owner = Authority::default();
    run(&standin, &folder.path().join("gateway"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        store.retention.switch_renewal(fixtures::bucket(), false, &owner).await.unwrap();
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
        let sector = claim_of(store, "file").await.record.place.sector;
        let ends = || standin.world.borrow().sectors[&sector].ends;
        // The jobs have had their pass, and the next is ten minutes away.
        let last = ends();
        standin.change(|world| world.window = last);
        store.leadership.confirm_lease().await.unwrap();
        store.retention.switch_renewal(fixtures::bucket(), true, &owner).await.unwrap();
        assert!(ends() > last, "the file ends although renewal is on");
    })
    .await;
}

#[tokio::test]
async fn switching_renewal_on_fails_if_a_file_ends_while_its_entry_waits() {
    let (standin, folder) = start(3).await;
    let owner = Authority::default();
    run(&standin, &folder.path().join("gateway"), async |store| {
        let switch =
            async |is_on| store.retention.switch_renewal(fixtures::bucket(), is_on, &owner).await;
        write(store, "", Kind::Bucket, None).await;
        switch(false).await.unwrap();
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
        let sector = claim_of(store, "file").await.record.place.sector;
        let last = standin.world.borrow().sectors[&sector].ends;
        let before = standin.world.borrow().batches().count();
        standin.change(|world| {
            world.sectors.values_mut().for_each(|it| it.open = false);
            (world.window, world.withholds_receipts) = (last, true);
        });
        store.leadership.confirm_lease().await.unwrap();
        let (outcome, ()) = tokio::join!(switch(true), async {
            standin.until(|world| world.batches().count() > before).await;
            standin.change(|world| {
                world.window = last.after(1);
                world.forgotten.insert(sector);
            });
            store.leadership.confirm_lease().await.unwrap();
            standin.change(|world| world.withholds_receipts = false);
        });
        let status = s3s::S3Error::from(outcome.expect_err("the lab is not told")).status_code();
        assert_eq!(status, Some(hyper::StatusCode::INTERNAL_SERVER_ERROR));
        switch(true).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_lab_with_credit_is_told_while_the_gateway_fails_to_renew_its_files() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("gateway");
    let is_told = async |store: &Store| {
        store.leadership.confirm_lease().await.unwrap();
        store.accounts.quote("lab", &[]).await.unwrap().outlook.overdue.is_some()
    };
    run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
        refuse_renewal(&standin, &home, claim_of(store, "file").await.record.place.sector).await;
        make_due(&standin);
        assert!(!is_told(store).await);
    })
    .await;
    standin.change(|world| world.window = Window(standin.genesis.profile.term_windows - 1));
    run(&standin, &home, async |store| {
        assert!(is_told(store).await);
        standin.change(|world| world.unrenewable.clear());
        let is_renewed =
            async || store.retention.renew_on_request(fixtures::bucket()).await.is_ok();
        until("the renewal", is_renewed).await;
        assert!(!is_told(store).await);
    })
    .await;
}
