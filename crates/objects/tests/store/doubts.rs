//! What a gateway has not read may turn an answer into an error, and never into another answer.

use metadata::lock::{BucketLock, Lock, Period};
use metadata::names::Serial;
use metadata::settings::Settings;
use protocol::RetentionMode;

use super::renewals::{claim_of, until};
use super::*;

/// Saves a file, and then this entry in a sector that cannot be read. Gives that sector.
pub(super) async fn save_and_hide(
    standin: &StandIn,
    folder: &Path,
    key: &str,
    kind: Kind,
) -> SectorId {
    let home = folder.join("first");
    run(standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
    })
    .await;
    let sector = run(standin, &home, async |store| {
        write(store, key, kind, None).await;
        claim_of(store, key).await.record.place.sector
    });
    let sector = sector.await;
    standin.change(|world| _ = world.lost.insert(sector));
    sector
}

async fn assert_is_doubted(store: &Store) {
    let found = store.reads.version(&fixtures::bucket().key("file"), None).await;
    assert!(
        matches!(found, Err(Failure::MayBeHidden { .. })),
        "{:?}",
        found.map(|it| it.is_some())
    );
}

/// Returns once a rebuild has listed its gaps, and has failed to read one.
async fn until_it_waits(home: &Path) {
    let site = Site::Sqlite(home.join("catalogue.sqlite"));
    until("a rebuild", async || site.count("gaps CROSS JOIN bookmark") == Some(1)).await;
}

/// Opens a store as read-only mode does.
pub(super) async fn read_only(standin: &StandIn, options: Options) -> (Arc<Store>, Jobs) {
    let (mut registry, options) = (Registry::default(), Options { read_only: true, ..options });
    let mut jobs = Jobs::new(&mut registry);
    let network = Network::new(standin.genesis.clone(), &SecretKey::from_seed([7; 32]));
    let archive = Archive::start(network.clone(), None, &mut registry, &mut jobs);
    let site = Site::Sqlite(options.shared_dir.join("catalogue.sqlite"));
    let joined = (Catalogue::open(site).await.unwrap(), catalogue::RunId::READ_ONLY);
    let roster = Arc::new(Roster::open(options.tenants_file.clone()).unwrap());
    (Store::open(&options, (network, archive), joined, roster, &mut registry).unwrap(), jobs)
}

#[tokio::test]
async fn a_rebuild_that_is_resumed_after_a_deletion_has_ended_doubts_the_file() {
    let (standin, folder) = start(3).await;
    let sector = save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    let home = folder.path().join("second");
    tokio::select! {
        () = run(&standin, &home, async |_| ()) => panic!("it did not wait for the sector"),
        () = until_it_waits(&home) => {}
    }
    end_only(&standin, sector);
    run(&standin, &home, assert_is_doubted).await;
}

#[tokio::test]
async fn so_does_one_that_is_waiting_when_it_ends_and_then_a_read_only_gateway() {
    let (standin, folder) = start(3).await;
    let sector = save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    let home = folder.path().join("second");
    let end = async {
        until_it_waits(&home).await;
        end_only(&standin, sector);
    };
    tokio::join!(run(&standin, &home, assert_is_doubted), end);

    assert_is_doubted(&read_only(&standin, options_in(&home)).await.0).await;
}

#[tokio::test]
async fn a_sector_that_is_given_up_leaves_older_files_in_doubt_until_they_are_saved_again() {
    let (standin, folder) = start(3).await;
    let sector = save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
    let without =
        |name| Options { lost_sectors: vec![sector], ..options_in(&folder.path().join(name)) };
    run_with(&standin, without("second"), async |store| {
        assert_is_doubted(store).await;
        write(store, "later", fixtures::file(), Some(b"more bytes")).await;
    })
    .await;
    let doubts_only_the_older = async |store: &Store| {
        assert_is_doubted(store).await;
        assert_eq!(contents(store, &["later"]).await.0, [Some(b"more bytes".to_vec())]);
    };
    run_with(&standin, without("third"), doubts_only_the_older).await;
    standin.change(|world| _ = world.forgotten.insert(sector));
    run(&standin, &folder.path().join("fourth"), doubts_only_the_older).await;
}

#[tokio::test]
async fn a_file_gets_the_default_lock_that_was_unread_when_an_earlier_release_saved_it() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("second");
    save_under_an_unread_default(&standin, &home).await;
    run(&standin, &home, async |store| {
        assert!(settled_lock(store, &home).await.1.retention.is_some());
        let older = Serial(claim_of(store, "file").await.entry.label.version.cast_signed());
        assert_eq!(store.reads.lock(older).await.unwrap().retention, None);
    })
    .await;
}

/// Saves "plain" as release 0.2.1 did while a default in governance mode was unread.
async fn save_under_an_unread_default(standin: &StandIn, home: &Path) {
    let default = Some((RetentionMode::Governance, Period::Years(3)));
    let settings = Settings { object_lock: Some(BucketLock { default }), ..Settings::default() };
    let site = Site::Sqlite(home.join("catalogue.sqlite"));
    run(standin, home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
        write(store, "", Kind::Settings(settings.into()), None).await;
        site.run_sql("UPDATE settings SET tenant = 'hidden'").unwrap();
        let lock = Lock { is_default: true, ..Lock::default() };
        let file = metadata::File { lock, ..fixtures::file().file().unwrap().clone() };
        write(store, "plain", Kind::File(file), Some(b"more bytes")).await;
    })
    .await;
    site.run_sql("UPDATE settings SET tenant = 'lab'; UPDATE head SET unlocked_from = 1").unwrap();
}

/// The version of "plain" and its lock, once no file is waiting for a default.
async fn settled_lock(store: &Store, home: &Path) -> (Serial, Lock) {
    let site = Site::Sqlite(home.join("catalogue.sqlite"));
    let done = "head WHERE unlocked_from = 0 AND NOT EXISTS (SELECT 1 FROM gaps)";
    until("the defaults", async || site.count(done) == Some(1)).await;
    let version = Serial(claim_of(store, "plain").await.entry.label.version.cast_signed());
    (version, store.reads.lock(version).await.unwrap())
}

#[tokio::test]
async fn a_late_default_that_was_removed_is_not_put_back() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("second");
    save_under_an_unread_default(&standin, &home).await;
    run(&standin, &home, async |store| {
        let (version, lock) = settled_lock(store, &home).await;
        assert!(lock.retention.is_some());
        let (name, remove) =
            (fixtures::bucket().key("plain"), |_| Ok::<_, Failure>(Lock::default()));
        store.retention.change_lock((&name, version), &Authority::default(), remove).await.unwrap();
    })
    .await;
    let another_pass = "UPDATE head SET unlocked_from = 1";
    Site::Sqlite(home.join("catalogue.sqlite")).run_sql(another_pass).unwrap();
    let lock = run(&standin, &home, async |store| settled_lock(store, &home).await.1).await;
    assert_eq!(lock.retention, None);
}

#[tokio::test]
async fn a_file_gets_that_default_although_the_settings_are_changed_first() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("second");
    save_under_an_unread_default(&standin, &home).await;
    let site = Site::Sqlite(home.join("catalogue.sqlite"));
    site.run_sql("UPDATE head SET unlocked_from = 0").unwrap();
    run(&standin, &home, async |store| {
        assert_eq!(settled_lock(store, &home).await.1.retention, None);
        let settings = Settings { object_lock: Some(BucketLock::default()), ..Settings::default() };
        write(store, "", Kind::Settings(settings.into()), None).await;
    })
    .await;
    let home = folder.path().join("third");
    let lock = run(&standin, &home, async |store| settled_lock(store, &home).await.1).await;
    assert!(lock.retention.is_some());
}

#[tokio::test]
async fn a_change_of_retention_that_comes_before_that_default_is_judged_against_it() {
    let (standin, folder) = start(3).await;
    let home = folder.path().join("second");
    save_under_an_unread_default(&standin, &home).await;
    let no_pass = "UPDATE head SET unlocked_from = 0";
    Site::Sqlite(home.join("catalogue.sqlite")).run_sql(no_pass).unwrap();
    run(&standin, &home, async |store| {
        let file = (&fixtures::bucket().key("plain"), settled_lock(store, &home).await.0);
        let (a_day, now_ms) = ((RetentionMode::Governance, Period::Days(1)), metadata::now_ms());
        let shorten = |lock: Lock| match lock.retention {
            Some(_) => Err(Failure::ConditionFailed),
            None => Ok(lock.with_default(Some(a_day), now_ms)),
        };
        let outcome = store.retention.change_lock(file, &Authority::default(), shorten).await;
        assert!(matches!(outcome, Err(Failure::ConditionFailed)), "{outcome:?}");
    })
    .await;
}

#[tokio::test]
async fn a_file_gets_that_default_although_the_catalogue_is_lost_again_first() {
    let (standin, folder) = start(3).await;
    save_under_an_unread_default(&standin, &folder.path().join("second")).await;
    let home = folder.path().join("third");
    let lock = run(&standin, &home, async |store| settled_lock(store, &home).await.1).await;
    assert!(lock.retention.is_some(), "a file has escaped its default lock");
}

#[tokio::test]
async fn a_catalogue_that_is_known_to_be_intact_doubts_nothing_for_a_lost_sector() {
    let (standin, folder) = start(3).await;
    let (home, owner) = (folder.path().join("gateway"), folder.path().display().to_string());
    let witness = || Some(catalogue::Witness::of(&owner).unwrap());
    run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
    })
    .await;
    let lost = run_witnessed(&standin, options_in(&home), witness(), async |store| {
        write(store, "lost", fixtures::file(), Some(b"more bytes")).await;
        claim_of(store, "lost").await.record.place.sector
    });
    let lost = lost.await;
    standin.change(|world| _ = world.lost.insert(lost));
    let without = Options { lost_sectors: vec![lost], ..options_in(&home) };
    run_witnessed(&standin, without, witness(), async |store| {
        assert_eq!(contents(store, &["file"]).await.0, [Some(b"some bytes".to_vec())]);
    })
    .await;
}

/// Copies the files of one folder into another, in place of those that it had.
pub(super) fn copy_files(from: &Path, to: &Path) {
    let files = |folder: &Path| {
        let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.is_file()))
    };
    std::fs::create_dir_all(to).unwrap();
    files(to).iter().for_each(|file| std::fs::remove_file(file).unwrap());
    for file in files(from) {
        std::fs::copy(&file, to.join(file.file_name().unwrap())).unwrap();
    }
}

#[tokio::test]
async fn a_catalogue_and_a_usage_file_from_before_a_deletion_that_has_ended_doubt_the_file() {
    let (standin, folder) = start(3).await;
    let (home, elsewhere) = (folder.path().join("gateway"), folder.path().join("elsewhere"));
    copy_files(folder.path(), &elsewhere);
    run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
    })
    .await;
    let sector = run(&standin, &elsewhere.join("gateway"), async |store| {
        write(store, "file", Kind::Deletion, None).await;
        claim_of(store, "file").await.record.place.sector
    })
    .await;
    end_only(&standin, sector);
    run(&standin, &home, assert_is_doubted).await;
}

#[tokio::test]
async fn a_catalogue_that_has_served_within_a_term_doubts_nothing_without_its_usage_file() {
    let (standin, folder) = start(3).await;
    let (home, term) = (folder.path().join("gateway"), standin.genesis.profile.term_windows);
    let (site, tenants) = (Site::Sqlite(home.join("catalogue.sqlite")), folder.path().join("kept"));
    copy_files(folder.path(), &tenants);
    standin.change(|world| world.window = protocol::Window(2 * term));
    let settings = Settings { renewal_off: true, ..Settings::default() };
    run(&standin, &home, async |store| {
        write(store, "", Kind::Settings(settings.clone().into()), None).await;
        until("its date", async || site.count("head WHERE served_in > 0") == Some(1)).await;
    })
    .await;
    copy_files(&tenants, folder.path());
    standin.change(|world| world.window = world.window.after(term / 2));
    run(&standin, &home, async |store| {
        assert_eq!(store.reads.settings_to_show(&fixtures::bucket()).await.unwrap(), settings);
    })
    .await;
}

#[tokio::test]
async fn nor_does_one_from_an_earlier_release_that_has_saved_a_file_within_a_term() {
    let (standin, folder) = start(3).await;
    let [home, tenants] = ["gateway", "kept"].map(|name| folder.path().join(name));
    copy_files(folder.path(), &tenants);
    standin.change(|it| it.window = protocol::Window(2 * standin.genesis.profile.term_windows));
    let settings = Settings { public_acl: true, ..Settings::default() };
    run(&standin, &home, async |store| {
        write(store, "", Kind::Settings(settings.clone().into()), None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
    })
    .await;
    copy_files(&tenants, folder.path());
    Site::Sqlite(home.join("catalogue.sqlite")).run_sql("UPDATE head SET served_in = 0").unwrap();
    run(&standin, &home, async |store| {
        assert_eq!(store.reads.settings_to_show(&fixtures::bucket()).await.unwrap(), settings);
    })
    .await;
}

/// Saves "file", and then "lost" and `more` in a sector that is then lost. Gives that sector.
async fn lose_the_last_sector(
    standin: &StandIn,
    home: &Path,
    more: impl AsyncFnOnce(&Store),
) -> SectorId {
    run(standin, home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
    })
    .await;
    let lost = run(standin, home, async |store| {
        write(store, "lost", fixtures::file(), Some(b"more bytes")).await;
        more(store).await;
        claim_of(store, "lost").await.record.place.sector
    });
    let lost = lost.await;
    standin.change(|world| _ = world.lost.insert(lost));
    lost
}

#[tokio::test]
async fn nor_does_one_that_has_recorded_all_of_that_sector_whether_or_not_it_is_given_up() {
    for is_given_up in [true, false] {
        let (standin, folder) = start(3).await;
        let home = folder.path().join("gateway");
        let lost = Box::pin(lose_the_last_sector(&standin, &home, async |_| ())).await;
        let lost_sectors = Vec::from_iter(is_given_up.then_some(lost));
        run_with(&standin, Options { lost_sectors, ..options_in(&home) }, async |store| {
            assert_eq!(contents(store, &["file"]).await.0, [Some(b"some bytes".to_vec())]);
        })
        .await;
    }
}

#[tokio::test]
async fn a_backup_that_has_only_some_of_that_sector_does() {
    let (standin, folder) = start(3).await;
    let [home, backup] = ["gateway", "backup"].map(|name| folder.path().join(name));
    let lost = lose_the_last_sector(&standin, &home, async |store| {
        copy_files(&home, &backup);
        write(store, "file", Kind::Deletion, None).await;
        let sector_of = async |key| claim_of(store, key).await.record.place.sector;
        assert_eq!(sector_of("file").await, sector_of("lost").await);
    });
    let without = Options { lost_sectors: vec![Box::pin(lost).await], ..options_in(&backup) };
    run_with(&standin, without, assert_is_doubted).await;
}

#[tokio::test]
async fn a_new_usage_file_has_the_doubts_of_its_catalogue() {
    for has_ended in [true, false] {
        let (standin, folder) = start(3).await;
        let [home, tenants] = ["second", "kept"].map(|name| folder.path().join(name));
        copy_files(folder.path(), &tenants);
        let sector = save_and_hide(&standin, folder.path(), "file", Kind::Deletion).await;
        if has_ended {
            end_only(&standin, sector);
        }
        let without = Options { lost_sectors: vec![sector], ..options_in(&home) };
        run_with(&standin, without, assert_is_doubted).await;
        standin.change(|world| _ = world.forgotten.insert(sector));

        copy_files(&tenants, folder.path());
        let usage =
            folder.path().join(format!("usage-{}.json", SecretKey::from_seed([7; 32]).public()));
        run(&standin, &home, async |_| until("a usage file", async || usage.exists()).await).await;
        run(&standin, &folder.path().join("third"), assert_is_doubted).await;
    }
}

/// These verifiers have no log to ask. See `journal/bug-checkpoint-of-a-fork.md`.
#[tokio::test]
#[should_panic(expected = "a saved file is hidden")]
async fn a_catalogue_of_a_fork_hides_no_file_although_the_verifiers_cannot_tell() {
    let ((fork, elsewhere), (standin, folder)) = (start(3).await, start(3).await);
    let forked = elsewhere.path().join("gateway");
    for _ in 0..2 {
        run(&fork, &forked, async |_| ()).await;
    }
    run(&standin, &folder.path().join("gateway"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
    })
    .await;
    let found = run(&standin, &forked, async |store| contents(store, &["file"]).await.0).await;
    assert!(found[0].is_some(), "a saved file is hidden");
}

/// The gateway died before it had written its usage file. See `journal/bug-needless-doubts.md`.
#[tokio::test]
#[should_panic(expected = "a needless doubt")]
async fn a_rebuild_doubts_no_entry_that_was_saved_again_just_before_a_crash() {
    let (standin, folder) = start(3).await;
    let [home, before] = ["gateway", "kept"].map(|name| folder.path().join(name));
    let settings = Kind::Settings(Settings { renewal_off: true, ..Settings::default() }.into());
    let sector = run(&standin, &home, async |store| {
        write(store, "", settings, None).await;
        claim_of(store, "").await.record.place.sector
    })
    .await;
    copy_files(folder.path(), &before);
    let saved_again = format!("settings WHERE ends > {}", super::renewals::make_due(&standin).0);
    let site = Site::Sqlite(home.join("catalogue.sqlite"));
    run(&standin, &home, async |_| {
        until("a copy", async || site.count(&saved_again) == Some(1)).await
    })
    .await;
    copy_files(&before, folder.path());
    end_only(&standin, sector);
    run(&standin, &folder.path().join("rebuilt"), async |store| {
        let shown = store.reads.settings_to_show(&fixtures::bucket()).await;
        assert!(!matches!(shown, Err(Failure::SettingsInDoubt)), "a needless doubt");
    })
    .await;
}

/// See `journal/bug-upgrade-closed-public-buckets.md`.
#[tokio::test]
#[should_panic(expected = "a needless doubt")]
async fn a_catalogue_from_an_earlier_release_doubts_nothing_although_it_lists_no_file() {
    let (standin, folder) = start(3).await;
    let [home, tenants] = ["gateway", "kept"].map(|name| folder.path().join(name));
    copy_files(folder.path(), &tenants);
    standin.change(|it| it.window = protocol::Window(2 * standin.genesis.profile.term_windows));
    let settings = Kind::Settings(Settings { public_acl: true, ..Settings::default() }.into());
    run(&standin, &home, async |store| write(store, "", settings, None).await).await;
    copy_files(&tenants, folder.path());
    Site::Sqlite(home.join("catalogue.sqlite")).run_sql("UPDATE head SET served_in = 0").unwrap();
    run(&standin, &home, async |store| {
        let shown = store.reads.settings_to_show(&fixtures::bucket()).await;
        assert!(!matches!(shown, Err(Failure::SettingsInDoubt)), "a needless doubt");
    })
    .await;
}

/// These verifiers have no log to ask. See `journal/open-usage-of-a-fork.md`.
#[tokio::test]
#[should_panic(expected = "a lab pays for a file that was lost with the fork")]
async fn a_rebuild_takes_no_charge_from_the_usage_file_of_a_fork() {
    let ((fork, folder), (standin, _)) = (start(3).await, start(3).await);
    let forked = folder.path().join("forked");
    run(&fork, &forked, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
    })
    .await;
    let usage =
        folder.path().join(format!("usage-{}.json", SecretKey::from_seed([7; 32]).public()));
    let has_it =
        async || std::fs::read_to_string(&usage).is_ok_and(|it| it.contains("\"versions\":1"));
    run(&fork, &forked, async |_| until("a usage file", has_it).await).await;
    let rebuilt = async |store: &Store| contents(store, &[]).await.1;
    let spent = run(&standin, &folder.path().join("emptied"), rebuilt).await;
    assert_eq!(spent, Credits::ZERO, "a lab pays for a file that was lost with the fork");
}

/// These verifiers go on saying that they are in step, as real ones do for 3 s. See
/// `journal/bug-ready-in-a-halt.md`.
#[tokio::test]
#[should_panic(expected = "it is ready in a halt")]
async fn a_gateway_is_not_ready_in_a_halt_that_the_verifiers_have_yet_to_notice() {
    let (standin, folder) = start(3).await;
    run(&standin, &folder.path().join("gateway"), async |store| {
        let is_ready = async || store.leadership.is_ready().await.unwrap();
        until("readiness", is_ready).await;
        standin.change(|world| world.halted = true);
        for _ in 0..100 {
            assert!(!is_ready().await, "it is ready in a halt");
            tokio::time::sleep(standin.genesis.profile.slot()).await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_backup_doubts_a_file_that_was_replaced_by_a_copy_whose_piece_is_given_up() {
    let (standin, folder) = start(3).await;
    let [home, backup] = ["gateway", "backup"].map(|name| folder.path().join(name));
    run(&standin, &home, async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
    })
    .await;
    let source = run(&standin, &home, async |store| {
        write(store, "source", fixtures::file(), Some(b"more bytes")).await;
        store.reads.receipt(claim_of(store, "source").await).await.unwrap()
    })
    .await;
    let lost = source.claim.record.place.sector;
    run(&standin, &home, async |_| ()).await;
    copy_files(&home, &backup);
    run(&standin, &home, async |store| {
        let (content, name) = (Content::Copy(Box::new(source)), fixtures::bucket().key("file"));
        let (copy, owner) =
            (Write { content, ..Write::bare(name, fixtures::file()) }, Authority::default());
        store.writes.write(copy, &owner).await.unwrap().outcome().await.unwrap().unwrap();
        assert_eq!(claim_of(store, "file").await.pieces[0].place.sector, lost);
    })
    .await;
    let nobody = Peer { key: SecretKey::generate().public(), address: "127.0.0.1:1".into() };
    standin.change(|world| {
        world.lost.insert(lost);
        world.sectors.get_mut(&lost).unwrap().nodes.fill(nobody);
        world.forgets_batches = true;
    });
    let without = Options { lost_sectors: vec![lost], ..options_in(&backup) };
    run_with(&standin, without, assert_is_doubted).await;
}
