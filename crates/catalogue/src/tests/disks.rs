//! Crashes, rot, and old copies.

use protocol::calls::question::Leeway;
use protocol::{LeaseId, Tick};

use super::names::paged;
use super::*;

const FILE: &str = "catalogue.sqlite";
const PAGE: usize = 8192;

#[tokio::test]
async fn a_catalogue_is_private_and_is_not_opened_by_an_older_release() {
    use std::os::unix::fs::MetadataExt;

    let folder = tempfile::tempdir().unwrap();
    let _open = open(&file_in(&folder)).await;
    let mut files = folder.path().read_dir().unwrap().flatten();
    assert!(files.all(|file| file.metadata().unwrap().mode() & 0o077 == 0));
    pages::connect(&folder.path().join(FILE), Default::default())
        .unwrap()
        .pragma_update(None, "user_version", 99)
        .unwrap();
    assert!(
        Catalogue::open(file_in(&folder))
            .await
            .is_err_and(|error| error.to_string().contains("later release"))
    );
}

#[tokio::test]
async fn a_flipped_bit_anywhere_gives_an_error_or_the_right_answer() {
    use std::os::unix::fs::FileExt;

    let folder = tempfile::tempdir().unwrap();
    let (catalogue, newest) = (open(&file_in(&folder)).await, receipt(2, "key", file()));
    catalogue.record(receipt(1, "key", file())).await.unwrap();
    catalogue.record(newest.clone()).await.unwrap();
    let path = folder.path().join(FILE);
    let read_newest = || -> Result<Option<Claim>> {
        let db = file_in(&folder).reader()?;
        let id = versions::history(&*db, &bucket().key("key"), (i64::MIN, 0), 1)?.pop();
        id.map_or(Ok(None), |term| versions::claim(&*db, term.version))
    };

    for rotting in [path.with_extension("sqlite-wal"), path.clone()] {
        let bytes = std::fs::read(&rotting).unwrap();
        let disk = std::fs::File::options().write(true).open(&rotting).unwrap();
        let mut errors = 0;
        for (at, &byte) in (0..).zip(&bytes).filter(|(_, byte)| **byte != 0).step_by(7) {
            disk.write_all_at(&[byte ^ 4], at).unwrap();
            match read_newest() {
                Ok(claim) => assert_eq!(claim.as_ref(), Some(&newest.claim), "{rotting:?} at {at}"),
                Err(_) => errors += 1,
            }
            disk.write_all_at(&[byte], at).unwrap();
        }
        assert!(errors > 0);
        pages::connect(&path, Default::default())
            .unwrap()
            .execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")
            .unwrap();
    }
}

#[tokio::test]
async fn what_was_only_in_the_log_outlasts_a_crash() {
    let (folder, crashed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let catalogue = open(&file_in(&folder)).await;
    let long_key = |version| format!("{version:01000}");
    for version in 1..=50 {
        catalogue.record(receipt(version, &long_key(version), file())).await.unwrap();
    }
    for name in [FILE.into(), format!("{FILE}-wal")] {
        std::fs::copy(folder.path().join(&name), crashed.path().join(&name)).unwrap();
    }
    let recovered = open(&file_in(&crashed)).await;
    assert_eq!(paged(&recovered, Query::all(bucket()), false).await.len(), 50);
}

/// The catalogue's file, once all of its log has been moved there.
pub(super) fn checkpointed(folder: &tempfile::TempDir) -> Vec<u8> {
    let path = folder.path().join(FILE);
    let db = pages::connect(&path, Default::default()).unwrap();
    db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    std::fs::read(path).unwrap()
}

#[tokio::test]
async fn a_copy_with_pages_of_different_ages_is_refused_or_is_right() {
    let (folder, keys) = (tempfile::tempdir().unwrap(), 1..=20);
    let catalogue = open(&file_in(&folder)).await;
    let write_all = async |above| {
        for key in keys.clone() {
            catalogue.record(receipt(above + key, &key.to_string(), file())).await.unwrap();
        }
        checkpointed(&folder)
    };
    let (old, new) = (write_all(0).await, write_all(100).await);
    let page = |number: usize| number * PAGE..(number + 1) * PAGE;
    let changed = (0..old.len() / PAGE).filter(|&it| old[page(it)] != new[page(it)]);

    // Each is put back over the last, so not even the file's inode tells them apart.
    let (restored, mut refusals) = (tempfile::tempdir().unwrap(), 0);
    let site = file_in(&restored);
    for stale in changed.map(page).flat_map(|one| [0..0, 0..one.end, one]) {
        let mut torn = new.clone();
        torn[stale.clone()].copy_from_slice(&old[stale.clone()]);
        std::thread::sleep(std::time::Duration::from_millis(11));
        std::fs::write(restored.path().join(FILE), torn).unwrap();
        let Ok(db) = site.writer() else {
            assert!(!stale.is_empty(), "a whole copy was refused");
            refusals += 1;
            continue;
        };
        let version = |key: usize| {
            let name = bucket().key(key.to_string());
            let newest = versions::history(&*db, &name, (i64::MIN, 0), 1).ok()?.pop()?.version;
            versions::claim(&*db, newest).ok()?.map(|_| newest.0 as usize)
        };
        let is_from = |above| keys.clone().all(|key| version(key) == Some(above + key));
        assert!(is_from(0) || is_from(100), "with {stale:?} from before, it is of no one moment");
    }
    assert!(refusals > 0);
}

#[tokio::test]
async fn a_log_that_is_cut_short_does_not_put_old_pages_over_a_newer_file() {
    let folder = tempfile::tempdir().unwrap();
    let (site, path) = (file_in(&folder), folder.path().join(FILE));
    let (db, log) = (site.writer().unwrap(), path.with_extension("sqlite-wal"));
    db.batch("PRAGMA wal_checkpoint(TRUNCATE); UPDATE head SET serial = 1").unwrap();
    let short_log = std::fs::read(&log).unwrap();
    db.batch("INSERT INTO unbilled VALUES (1)").unwrap();
    drop(db);
    std::fs::write(log, short_log).unwrap();
    assert!(site.writer().is_err_and(|error| error.to_string().contains("damaged")));
}

#[tokio::test]
async fn a_wrong_tally_is_found_in_a_copy_only_and_outlasts_an_unchecked_upgrade() {
    let (folder, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    file_in(&folder).writer().unwrap().batch("UPDATE tally SET total = ~total").unwrap();
    // A file that is as it was left is not read through.
    drop(file_in(&folder).writer().unwrap());

    for file in folder.path().read_dir().unwrap().flatten() {
        std::fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    let is_refused =
        || file_in(&copy).writer().is_err_and(|error| error.to_string().contains("was copied"));
    assert!(is_refused());
    let unchecked = Site::UncheckedSqlite(copy.path().join(FILE)).writer().unwrap();
    unchecked.change_schema("ALTER TABLE head ADD more INTEGER", schema::VERSION).unwrap();
    drop(unchecked);
    assert!(is_refused());
}

#[tokio::test]
async fn a_rotten_claim_in_postgres_gives_an_error() {
    let server = ::database::Postgres::start();
    let catalogue = open(&site_of(&server)).await;
    catalogue.record(receipt(1, "key", file())).await.unwrap();
    for bit in (0..800).step_by(13) {
        let flip =
            format!("UPDATE claims SET claim = set_bit(claim, {bit}, 1 - get_bit(claim, {bit}))");
        for is_whole in [false, true] {
            let flip = flip.clone();
            catalogue.db.write(move |db| db.batch(&flip)).await.unwrap();
            assert_eq!(catalogue.version(&bucket().key("key"), None).await.is_ok(), is_whole);
        }
    }
}

#[tokio::test]
async fn a_dump_that_was_restored_only_in_part_is_refused() {
    let unfinished =
        "ALTER TABLE sectors DROP CONSTRAINT sectors_run_fkey; TRUNCATE objects, versions";
    for lack in [unfinished, "TRUNCATE versions", "TRUNCATE claims", "TRUNCATE buckets"] {
        let server = ::database::Postgres::start();
        let catalogue = open(&site_of(&server)).await;
        catalogue.record(receipt(1, "key", file())).await.unwrap();
        open(&site_of(&server)).await.db.write(|db| db.batch(lack)).await.unwrap();
        let opened = Catalogue::open(site_of(&server)).await;
        assert!(opened.is_err_and(|error| error.to_string().contains("only in part")), "{lack}");
    }
}

/// Makes a catalogue in which some tables have rows, and others have had some.
async fn lived_in(server: &::database::Postgres) {
    let (catalogue, run) = super::sharing::join(&site_of(server), "here").await;
    for (version, key) in [(1, "key"), (2, "key"), (3, "other")] {
        let label = receipt(version, key, file()).claim.entry.label.clone();
        catalogue.record(saved_in(version as u64, 100, &label).await).await.unwrap();
    }
    let intent = Intent { credit: Credits(100), ..super::sharing::intent(run, "refused", "a") };
    catalogue.withdraw(catalogue.begin(intent).await.unwrap().0).await.unwrap();
    // The row that is marked goes, and others stay.
    let sql = "INSERT INTO unbilled VALUES (1), (2), (3); DELETE FROM unbilled WHERE version > 1";
    catalogue.db.write(|db| db.batch(sql)).await.unwrap();
}

pub(super) async fn is_refused_as_partial(server: &::database::Postgres) -> bool {
    let site = site_of(server);
    let opened = daemon::blocking(move || site.writer().map(drop)).await;
    opened.is_err_and(|error| error.to_string().contains("only in part"))
}

#[tokio::test]
async fn a_dump_is_refused_whichever_table_was_left_empty_and_is_taken_if_none_was() {
    let server = ::database::Postgres::start();
    lived_in(&server).await;
    server.dump_and_restore();
    open(&site_of(&server)).await.record(receipt(4, "later", file())).await.unwrap();
    let tables = "SELECT relname FROM pg_stat_user_tables
                  WHERE relname <> 'migrations' AND pg_relation_size(relid) > 0";
    let tables = server.run(tables);
    assert!(["objects", "unbilled", "usage"].iter().all(|it| tables.contains(it)), "{tables}");
    for table in tables.lines() {
        server.run(&format!("CREATE TABLE kept AS TABLE {table}; TRUNCATE {table} CASCADE"));
        assert!(is_refused_as_partial(&server).await, "{table} was not missed");
        server.run(&format!("INSERT INTO {table} TABLE kept; DROP TABLE kept"));
        assert!(!is_refused_as_partial(&server).await, "{table}");
    }
    server.run("ALTER TABLE claims DROP CONSTRAINT claims_pkey");
    assert!(is_refused_as_partial(&server).await, "a key was not missed");
}

/// The dump without its last statement that inserts a row into this table.
pub(super) fn without_a_row(dump: &str, table: &str) -> String {
    let at = dump.rfind(&format!("\nINSERT INTO public.{table} VALUES")).unwrap();
    format!("{}\n--{}", &dump[..at], &dump[at + 1..])
}

/// As when a dump that was made with `--inserts` is restored, and one statement fails.
#[tokio::test]
async fn a_dump_is_refused_if_a_table_has_only_some_of_its_rows() {
    let server = ::database::Postgres::start();
    lived_in(&server).await;
    let dump = server.dump_as_inserts();
    for table in ["objects", "versions", "claims", "certificates"] {
        server.restore_from(&without_a_row(&dump, table));
        for _ in 0..2 {
            assert!(is_refused_as_partial(&server).await, "a row of {table} was not missed");
        }
    }
    server.restore_from(&dump);
    open(&site_of(&server)).await.record(receipt(4, "later", file())).await.unwrap();
}

#[tokio::test]
async fn a_database_that_has_been_counted_is_not_read_through_again() {
    let server = ::database::Postgres::start();
    lived_in(&server).await;
    server.run("UPDATE row_counts SET total = -1 WHERE name = 'claims'");
    open(&site_of(&server)).await;
}

#[tokio::test]
async fn a_dump_that_lacks_rows_of_its_migrations_is_called_partial() {
    let server = ::database::Postgres::start();
    lived_in(&server).await;
    for lost in ["step = 5", "step = (SELECT max(step) FROM migrations)", "true"] {
        server.run(&format!(
            "CREATE TABLE kept AS TABLE migrations; DELETE FROM migrations WHERE {lost}"
        ));
        assert!(is_refused_as_partial(&server).await, "{lost}");
        server.run("TRUNCATE migrations; INSERT INTO migrations TABLE kept; DROP TABLE kept");
    }
}

#[tokio::test]
async fn a_catalogue_never_speaks_for_a_database_that_has_taken_the_place_of_its_own() {
    let server = ::database::Postgres::start();
    let catalogue = open(&site_of(&server)).await;
    let backup = server.back_up();
    catalogue.record(receipt(1, "key", file())).await.unwrap();
    server.replace_disk(Some(&backup));
    for _ in 0..20 {
        assert!(catalogue.version(&bucket().key("key"), None).await.is_err());
    }
    catalogue.until_broken().await;
}

#[tokio::test]
async fn a_witness_speaks_only_for_a_catalogue_with_the_last_lease_run_and_version() {
    let (folder, owner) = (tempfile::tempdir().unwrap(), format!("{}", rand::random::<u64>()));
    let (catalogue, run) = sharing::join(&file_in(&folder), "here").await;
    let witnessed =
        async || catalogue.witnessed_lease(&Witness::of(&owner).unwrap()).await.unwrap();
    assert_eq!(witnessed().await, None);
    catalogue.set_leases(run, [LeaseId(2), LeaseId(1)]).await.unwrap();
    catalogue.call_witness(Witness::of(&owner).unwrap(), run, LeaseId(2));
    assert_eq!(witnessed().await, None, "as a copy from halfway through catching up would be");
    catalogue.become_level(run, run).await.unwrap();
    catalogue.record(receipt(5, "key", file())).await.unwrap();
    catalogue.record(receipt(3, "other", file())).await.unwrap();
    assert_eq!(witnessed().await, Some(LeaseId(2)));

    catalogue.set_leases(run, [LeaseId(1), LeaseId(0)]).await.unwrap();
    assert_eq!(witnessed().await, None);
    catalogue.set_leases(run, [LeaseId(2), LeaseId(1)]).await.unwrap();
    catalogue.db.write(|db| db.batch("DELETE FROM claims WHERE version = 3")).await.unwrap();
    assert_eq!(witnessed().await, None);
}

#[test]
fn a_witness_shows_that_a_lease_has_ended_only_once_its_holder_has_let_go() {
    let owner = rand::random::<u64>().to_string();
    let has_ended = |lease| Witness::of(&owner).unwrap().saw_the_end_of(LeaseId(lease));
    let first = Witness::of(&owner).unwrap();
    first.saw_sole_leases([LeaseId(2), LeaseId(1)]).unwrap();
    assert!(!has_ended(2));
    let beside_it = Witness::of(&owner).unwrap();
    beside_it.saw_sole_leases([LeaseId(3); 2]).unwrap();
    drop(first);
    assert_eq!([1, 2, 3].map(has_ended), [true, true, false]);
}

#[tokio::test]
async fn a_catalogue_that_has_forgotten_a_renunciation_of_leeway_is_not_intact() {
    let (folder, owner) = (tempfile::tempdir().unwrap(), format!("{}", rand::random::<u64>()));
    let (catalogue, run) = sharing::join(&file_in(&folder), "here").await;
    let witness = Witness::of(&owner).unwrap();
    let granted_at = |tick| Leeway { since: Tick(tick), epoch: 0 };
    catalogue.set_leases(run, [LeaseId(2), LeaseId(1)]).await.unwrap();
    catalogue.become_level(run, run).await.unwrap();
    catalogue.call_witness(Witness::of(&owner).unwrap(), run, LeaseId(2));
    assert!(!catalogue.leases().await.unwrap().contains(&LeaseId(1)));

    catalogue.renounce(granted_at(7)).await.unwrap();
    catalogue.renounce(granted_at(3)).await.unwrap();
    assert!(catalogue.usable_leeway(run, granted_at(7)).await.unwrap().is_none());
    assert!(catalogue.usable_leeway(run, granted_at(8)).await.unwrap().is_some());
    assert_eq!(witness.next_lease(), None);
    assert_eq!(catalogue.witnessed_lease(&witness).await.unwrap(), Some(LeaseId(2)));

    catalogue.db.write(|db| db.batch("UPDATE head SET leeway_floor = 4")).await.unwrap();
    assert_eq!(catalogue.witnessed_lease(&witness).await.unwrap(), None);

    catalogue.stop_heeding(run, granted_at(9), [2].into()).await.unwrap();
    assert_eq!(catalogue.witnessed_lease(&witness).await.unwrap(), Some(LeaseId(2)));
    catalogue.db.write(|db| db.batch("UPDATE head SET unheeded = 0")).await.unwrap();
    assert_eq!(catalogue.witnessed_lease(&witness).await.unwrap(), None);
}

#[tokio::test]
async fn a_shared_catalogue_is_vouched_for_only_once_each_gateway_has_found_its_last_run() {
    let folder = tempfile::tempdir().unwrap();
    let witness = |post| Witness::of_one_among_several(&format!("{folder:?} {post}")).unwrap();
    let start = async |post: &'static str| {
        let catalogue = Catalogue::open(file_in(&folder)).await.unwrap();
        let newcomer = Newcomer { owner: "us".into(), post: post.into(), folders: String::new() };
        let run = catalogue.join(newcomer).await.unwrap().unwrap();
        catalogue.vouch(&witness(post), run).await.unwrap();
        (catalogue, run)
    };
    for post in ["a", "b"] {
        let (catalogue, run) = start(post).await;
        catalogue.become_level(run, run).await.unwrap();
        catalogue.call_witness(witness(post), run, LeaseId(2));
        catalogue.beat(run, 0, Vec::new()).await.unwrap().unwrap();
    }
    let (catalogue, a) = start("a").await;
    let lease = async |living| catalogue.vouched_lease(&witness("a"), living).await.unwrap();
    assert_eq!(lease(vec![a]).await, None, "the other has not started");
    witness("b").saw_beats(2).unwrap();
    assert_eq!(lease(vec![a, start("b").await.1]).await, None, "a beat is missing");
    witness("b").saw_beats(1).unwrap();
    let b = start("b").await.1;
    assert_eq!(lease(vec![a]).await, None, "a newcomer may have become level and died");
    assert_eq!(lease(vec![a, b]).await, Some(LeaseId(2)));
}
