//! Catalogues that other releases wrote.

use metadata::charges::Period;
use metadata::checksum::Algorithm;
use metadata::lock::Lock;
use protocol::{LeaseId, Tick};

use super::super::postgres::Postgres;
use super::super::serials::TICKS_PER_RESTORE;
use super::super::sql::Connection;
use super::super::sqlite::Sqlite;
use super::disks::{checkpointed, is_refused_as_partial, without_a_row};
use super::sharing::intent;
use super::*;

on_both! {
    a_row_that_was_lost_before_any_was_counted_has_the_catalogue_rebuilt,
    a_catalogue_of_release_0_2_is_served_as_it_is_and_then_migrated_whole,
    a_catalogue_of_release_0_2_1_keeps_its_gaps_and_has_its_gateways_fenced,
    the_migration_keeps_every_row_and_gives_the_schema_of_a_new_catalogue,
    a_catalogue_with_a_restore_to_finish_is_refused_and_left_as_it_was,
    a_catalogue_that_an_earlier_build_wrote_is_emptied_once_but_keeps_its_uploads,
    an_older_or_a_newer_schema_is_refused_and_left_as_it_was,
}

const B1AEF5FB: &str = include_str!("b1aef5fb.sql");
const RELEASE_0_2: &str = include_str!("5031f425.sql");
const RELEASE_0_2_1: &str = include_str!("b08ee0dd.sql");
/// What b1aef5fb's schema lacks, and this release's code needs in order to fill it.
const LENT_COLUMNS: &[(&str, &str)] = &[
    ("intents", "source"),
    ("runs", "commits"),
    ("runs", "vouched"),
    ("head", "unheeded"),
    ("versions", "checksum"),
];
const LENT_TABLE: &str = "
    CREATE TABLE charges (tenant TEXT, month BIGINT, bucket TEXT, files BIGINT, size_bytes BIGINT,
        uploads BIGINT, renewals BIGINT, other BIGINT, refunds BIGINT, changed BIGINT,
        PRIMARY KEY (tenant, month, bucket))";
const LENT_LOCKS: &str = "CREATE TABLE locks AS SELECT age AS file, key AS state, bucket, key,
    age AS price, age AS paid, age AS listed_paid, age AS set_aside, age AS doubted
    FROM objects WHERE FALSE";

/// Works on a database without any of the checks of opening it.
fn raw<T: Send>(site: &Site, work: impl FnOnce(Db) -> Result<T> + Send) -> T {
    let connected = || match site {
        Site::Postgres(link) => work(&Postgres::connect(link)?),
        Site::Sqlite(path) | Site::UncheckedSqlite(path) => work(&Sqlite::locked(path)?.0),
    };
    apart(connected).unwrap()
}

fn create(site: &Site, schema: &str, version: i64) {
    let create = || match site {
        Site::Postgres(link) => {
            let db = Postgres::connect(link)?;
            db.begin_writing().and(db.create(schema, version)).and(db.batch("COMMIT"))
        }
        Site::Sqlite(path) | Site::UncheckedSqlite(path) => {
            Sqlite::locked(path)?.0.create(schema, version)
        }
    };
    apart(create).unwrap();
}

fn rows(site: &Site, sql: &str) -> Vec<String> {
    let mut rows = raw(site, |db| sql::all(db, sql, (), |row| Ok(format!("{:?}", row.values))));
    rows.sort();
    rows
}

/// Every row that the migration has no reason to touch.
fn contents(site: &Site) -> Vec<Vec<String>> {
    let columns = |table| match table {
        "head" => "owner, serial, old_lease, lease, billed_through, sweep_from, leeway_floor",
        "runs" => "id, post, level",
        "intents" => {
            "version, run, tenant, bucket, key, fingerprint, charge, floor, upload, retags"
        }
        "gaps" => "sector, first_segment, end_segment, floor",
        "versions" => "bucket, key, age, modified_ms, size_bytes, etag, ends",
        _ => "*",
    };
    let tables = schema::tables_of(24).map(|(table, _)| table);
    tables.map(|table| rows(site, &format!("SELECT {} FROM {table}", columns(table)))).collect()
}

fn structure(site: &Site) -> Vec<String> {
    let sql = match site {
        Site::Postgres(_) => {
            "SELECT concat_ws(' ', table_name, string_agg(concat_ws(' ', column_name, data_type,
                 is_nullable, column_default, collation_name), ',' ORDER BY ordinal_position))
             FROM information_schema.columns WHERE table_schema = 'public' GROUP BY table_name
             UNION ALL SELECT indexdef FROM pg_indexes WHERE schemaname = 'public'
             UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal
             UNION ALL SELECT proname::text FROM pg_proc WHERE pronamespace = 'public'::regnamespace
             UNION ALL SELECT name FROM row_counts"
        }
        _ => {
            "SELECT s.name, cid, c.name, c.type, c.\"notnull\", dflt_value, pk
             FROM sqlite_schema AS s, pragma_table_info(s.name) AS c WHERE s.type = 'table'
             UNION ALL SELECT name, type, tbl_name, iif(type = 'view', '', sql), 0, 0, 0
             FROM sqlite_schema WHERE type <> 'table'"
        }
    };
    rows(site, sql)
}

/// Gives a catalogue files, a lease, a write in flight and an unfinished upload, which it returns.
async fn fill(catalogue: &Catalogue) -> Serial {
    let newcomer = Newcomer { owner: "us".into(), post: "here".into(), folders: String::new() };
    let run = catalogue.join(newcomer).await.unwrap().unwrap();
    for (version, key) in [(1, "key"), (2, "key"), (3, "other")] {
        let checksum = (key == "other").then(|| Algorithm::Sha1.hasher().finish());
        let file = Kind::File(metadata::File { checksum, ..file().file().unwrap().clone() });
        let label = receipt(version, key, file).claim.entry.label.clone();
        catalogue.record(saved_in(version as u64, 100, &label).await).await.unwrap();
    }
    catalogue.set_leases(run, [LeaseId(2), LeaseId(1)]).await.unwrap();
    catalogue
        .move_bookmark(run, Progress { next: SectorId(4), ..Progress::default() })
        .await
        .unwrap();
    catalogue.become_level(run, run).await.unwrap();
    catalogue.begin(Intent { credit: Credits(100), ..intent(run, "flying", "a") }).await.unwrap();
    catalogue.add_upload(bucket().key("large"), Plan::default()).await.unwrap()
}

/// The same, with the schema of release 0.2 or 0.2.1.
async fn fill_without_sources(catalogue: &Catalogue) {
    let alter = async |how| catalogue.db.write(move |db| db.batch(how)).await.unwrap();
    alter("ALTER TABLE intents ADD COLUMN source INTEGER").await;
    fill(catalogue).await;
    alter("ALTER TABLE intents DROP COLUMN source").await;
}

/// The same, with b1aef5fb's schema.
async fn live_in(site: &Site) -> Serial {
    let catalogue = open(site).await;
    for (table, column) in LENT_COLUMNS {
        let kind = match (*column, site) {
            ("checksum", Site::Postgres(_)) => "BYTEA",
            ("checksum", _) => "BLOB",
            _ => "INTEGER",
        };
        let lend = format!("ALTER TABLE {table} ADD COLUMN {column} {kind}");
        catalogue.db.write(move |db| db.batch(&lend)).await.unwrap();
    }
    catalogue.db.write(|db| db.batch(LENT_TABLE).and(db.batch(LENT_LOCKS))).await.unwrap();
    let upload = fill(&catalogue).await;
    raw(site, |db| db.batch("DROP TABLE locks"));
    for (table, column) in LENT_COLUMNS {
        raw(site, |db| db.batch(&format!("ALTER TABLE {table} DROP COLUMN {column}")));
    }
    raw(site, |db| db.batch("DROP TABLE charges"));
    upload
}

fn refusal<T>(outcome: Result<T>) -> String {
    match outcome {
        Err(CatalogueError::Refused(why)) => why,
        other => panic!("it was not refused: {:?}", other.err()),
    }
}

async fn the_migration_keeps_every_row_and_gives_the_schema_of_a_new_catalogue(site: Site) {
    create(&site, B1AEF5FB, 24);
    live_in(&site).await;
    // As after a restore that was made good.
    raw(&site, |db| db.batch("UPDATE head SET history = 1, bookmark_history = 1"));
    let (before, catalogue) = (contents(&site), open(&site).await);
    let newest = async || catalogue.version(&bucket().key("key"), None).await.unwrap().unwrap().id;
    assert!(catalogue.needs_migration().await.unwrap());
    assert_eq!(newest().await, Serial(2));
    let algorithms = async |catalogue: &Catalogue| {
        let listed = catalogue.list_objects(Query::all(bucket())).await.unwrap().items;
        Vec::from_iter(listed.iter().map(|it| Some(it.checksum?.algorithm)))
    };
    assert_eq!(algorithms(&catalogue).await, [None, None]);
    for _ in 0..2 {
        let charges = catalogue.charges("lab".into(), Period::All).await.unwrap();
        assert_eq!((charges.lines.len(), charges.earlier), (0, 21));
        catalogue.migrate(Tick(TICKS_PER_RESTORE + 5)).await.unwrap();
    }
    assert!(!catalogue.needs_migration().await.unwrap());
    assert_eq!((contents(&site), newest().await), (before, Serial(2)));
    assert_eq!(rows(&site, "SELECT id FROM runs WHERE retired = 0"), [""; 0]);
    assert_eq!(algorithms(&catalogue).await, [None, Some(Algorithm::Sha1)]);
    drop(catalogue);
    assert_is_like_a_new_one(site).await;
}

async fn a_catalogue_of_release_0_2_is_served_as_it_is_and_then_migrated_whole(site: Site) {
    create(&site, RELEASE_0_2, 25);
    let catalogue = open(&site).await;
    fill_without_sources(&catalogue).await;
    let lock = Lock { legal_hold: true, ..Lock::default() };
    let held = Kind::File(metadata::File { lock, ..file().file().unwrap().clone() });
    catalogue.record(receipt(4, "held", held)).await.unwrap();
    catalogue.doubt_entries_below(Serial(5)).await.unwrap();
    let everything = || {
        (
            contents(&site),
            ["charges", "locks"].map(|it| rows(&site, &format!("SELECT * FROM {it}"))),
        )
    };
    let before = everything();
    for is_migrated in [false, true] {
        let catalogue = open(&site).await;
        assert_eq!(catalogue.needs_migration().await.unwrap(), !is_migrated);
        assert_eq!(rows(&site, "SELECT id FROM runs WHERE retired = 0").is_empty(), is_migrated);
        assert_eq!(catalogue.lock(Serial(4)).await.unwrap(), lock);
        assert!(catalogue.doubts_lock(Serial(4), &lock));
        assert_eq!(catalogue.charges("lab".into(), Period::All).await.unwrap().lines.len(), 1);
        catalogue.migrate(Tick(5)).await.unwrap();
        assert_eq!(everything(), before);
    }
    drop(catalogue);
    assert_is_like_a_new_one(site).await;
}

async fn a_catalogue_of_release_0_2_1_keeps_its_gaps_and_has_its_gateways_fenced(site: Site) {
    create(&site, RELEASE_0_2_1, 26);
    let catalogue = open(&site).await;
    fill_without_sources(&catalogue).await;
    // Its gateways had gone into service without the first, and had yet to try the second.
    let gaps = "INSERT INTO gaps VALUES (1, 0, 1, 0, 4503599627370496), (2, 0, 1, 0, 0)";
    catalogue.db.write(|db| db.batch(gaps)).await.unwrap();
    assert!(catalogue.needs_migration().await.unwrap() && catalogue.has_gaps().await.unwrap());
    let before = contents(&site);
    catalogue.migrate(Tick(5)).await.unwrap();
    assert_eq!(contents(&site), before);
    assert_eq!(rows(&site, "SELECT id FROM runs WHERE retired = 0"), [""; 0]);
    assert_eq!(catalogue.gaps().await.unwrap().len(), 2);
    assert_eq!(catalogue.unread_sectors().await.unwrap(), [SectorId(1)]);
    drop(catalogue);
    assert_is_like_a_new_one(site).await;
}

/// Each database is made to check all of itself again.
async fn assert_is_like_a_new_one(site: Site) {
    let (folder, server) = (tempfile::tempdir().unwrap(), ::database::Postgres::start());
    let new = match &site {
        Site::Postgres(_) => {
            raw(&site, |db| db.batch("DELETE FROM row_counts WHERE name = ''"));
            site_of(&server)
        }
        Site::Sqlite(path) | Site::UncheckedSqlite(path) => {
            std::fs::remove_file(path.with_extension("seen")).unwrap();
            file_in(&folder)
        }
    };
    drop((open(&site).await, open(&new).await));
    assert_eq!(structure(&site), structure(&new));
}

async fn a_catalogue_with_a_restore_to_finish_is_refused_and_left_as_it_was(site: Site) {
    create(&site, B1AEF5FB, 24);
    live_in(&site).await;
    let (catalogue, now) = (open(&site).await, Tick(TICKS_PER_RESTORE + 5));
    let finish = "UPDATE head SET history = 1, bookmark_history = 1, unchecked_from = 0;
                  DELETE FROM lost_entries; DELETE FROM undone_entries; DELETE FROM gaps";
    for unfinished in [
        "UPDATE head SET history = 0",
        "UPDATE head SET bookmark_history = 0",
        "UPDATE head SET unchecked_from = 2",
        "INSERT INTO lost_entries VALUES (2)",
        "INSERT INTO undone_entries VALUES (2)",
        "INSERT INTO gaps VALUES (68719476735, 0, 1, 0, 0)",
    ] {
        raw(&site, |db| db.batch(finish).and(db.batch(unfinished)));
        let before = (structure(&site), contents(&site));
        assert!(refusal(catalogue.migrate(now).await).contains("Run release 0.1"), "{unfinished}");
        assert_eq!((structure(&site), contents(&site)), before);
    }
    raw(&site, |db| db.batch(finish).and(db.batch("INSERT INTO gaps VALUES (3, 0, 1, 0, 0)")));
    catalogue.migrate(now).await.unwrap();
}

async fn a_catalogue_that_an_earlier_build_wrote_is_emptied_once_but_keeps_its_uploads(site: Site) {
    // What b1aef5fb added came later than the rest, and than some rows.
    if let Site::Postgres(_) = site {
        create(&site, B1AEF5FB, 24);
        let later = "ALTER TABLE row_counts RENAME TO made_first;
                     CREATE TABLE row_counts (LIKE made_first INCLUDING ALL);
                     INSERT INTO row_counts TABLE made_first; DROP TABLE made_first";
        raw(&site, |db| db.batch(later));
    } else {
        let (early, late) = B1AEF5FB.split_at(B1AEF5FB.find("CREATE TABLE copies").unwrap());
        create(
            &site,
            &format!("{early} INSERT INTO claims VALUES (9, zeroblob(9000)); {late}"),
            24,
        );
    }
    let upload = live_in(&site).await;
    let catalogue = open(&site).await;
    catalogue.migrate(Tick(5)).await.unwrap();
    assert!(!catalogue.knows_what_it_lacks().await.unwrap());
    assert_eq!(catalogue.bookmark().await.unwrap(), Bookmark::default());
    assert_eq!(catalogue.usage("lab".into()).await.unwrap(), Usage::default());
    assert_eq!(catalogue.leases().await.unwrap()[0], LeaseId(2));
    assert!(catalogue.upload(&bucket().key("large"), upload).await.unwrap().is_some());

    catalogue.record(receipt(2, "key", file())).await.unwrap();
    drop(catalogue);
    let catalogue = open(&site).await;
    catalogue.migrate(Tick(5)).await.unwrap();
    assert_eq!(names::paged(&catalogue, Query::all(bucket()), false).await.len(), 1);
}

async fn a_row_that_was_lost_before_any_was_counted_has_the_catalogue_rebuilt(site: Site) {
    create(&site, RELEASE_0_2, 25);
    let catalogue = open(&site).await;
    fill_without_sources(&catalogue).await;
    catalogue.record(receipt(4, "key", Kind::Deletion)).await.unwrap();
    for damage in [
        "DELETE FROM objects",
        "DELETE FROM versions WHERE age = -4",
        "DELETE FROM claims WHERE version = 3",
        "DELETE FROM burials",
        "DELETE FROM buckets",
        "DELETE FROM versions WHERE age = -4; DELETE FROM claims WHERE version = 4",
        "INSERT INTO objects SELECT bucket, key, age FROM versions WHERE age = -2",
        "DELETE FROM objects; DELETE FROM versions; DELETE FROM claims; DELETE FROM burials",
    ] {
        raw(&site, |db| {
            db.begin_writing().and(db.batch(damage))?;
            assert!(cross_check::finds_damage(db)?, "{damage}");
            db.batch("ROLLBACK")
        });
    }
    raw(&site, |db| db.batch("DELETE FROM objects"));
    catalogue.migrate(Tick(5)).await.unwrap();
    assert_eq!(catalogue.bookmark().await.unwrap(), Bookmark::default());
    catalogue.record(receipt(3, "other", file())).await.unwrap();
    assert_eq!(names::paged(&catalogue, Query::all(bucket()), false).await.len(), 1);
}

/// An open bug: see `journal/bug-damaged-catalogue-was-migrated.md`.
#[tokio::test]
#[should_panic(expected = "its bookmark vouches for a file that it lacks")]
async fn so_does_a_bookmark_that_is_newer_than_every_other_table() {
    let folder = tempfile::tempdir().unwrap();
    let site = file_in(&folder);
    create(&site, B1AEF5FB, 24);
    live_in(&site).await;
    raw(&site, |db| {
        db.empty(&[
            "objects",
            "versions",
            "claims",
            "burials",
            "dues",
            "due_totals",
            "certificates",
        ])
    });
    let catalogue = open(&site).await;
    catalogue.migrate(Tick(5)).await.unwrap();
    let next = catalogue.bookmark().await.unwrap().next;
    assert_eq!(next, SectorId(0), "its bookmark vouches for a file that it lacks");
}

async fn an_older_or_a_newer_schema_is_refused_and_left_as_it_was(site: Site) {
    create(&site, B1AEF5FB.split("CREATE TABLE past_bookmarks").next().unwrap(), 23);
    for (version, cause) in [(23, "before release 0.1"), (schema::VERSION + 1, "later release")] {
        raw(&site, |db| {
            db.begin_writing().and(db.change_schema("", version)).and(db.batch("COMMIT"))
        });
        let before = (structure(&site), contents(&site));
        let why = refusal(Catalogue::open(site.clone()).await);
        assert!(why.contains(cause) && why.contains("rebuilt"), "{why}");
        assert_eq!((structure(&site), contents(&site)), before);
    }
}

#[tokio::test]
async fn a_torn_copy_from_before_the_tally_is_refused() {
    let before_the_tally = B1AEF5FB.split("CREATE TABLE tally").next().unwrap();
    // The second is such a copy once b1aef5fb has opened it unchecked.
    for (schema, version) in [(before_the_tally, 22), (B1AEF5FB, 24)] {
        let folder = tempfile::tempdir().unwrap();
        let site = file_in(&folder);
        raw(&site, |db| db.batch(&format!("{schema} PRAGMA user_version = {version}")));
        let before = checkpointed(&folder);
        let write =
            "INSERT INTO claims VALUES (1, CAST('a claim' AS BLOB)); UPDATE head SET serial = 1";
        raw(&site, |db| db.batch(write));
        let mut torn = checkpointed(&folder);
        let page = torn.windows(7).position(|it| it == b"a claim").unwrap() / 8192 * 8192;
        torn[page..][..8192].copy_from_slice(&before[page..][..8192]);
        let path = folder.path().join("catalogue.sqlite");
        std::fs::write(&path, &torn).unwrap();
        assert!(refusal(site.writer()).contains("before release 0.1"));
        assert!(std::fs::read(path).unwrap() == torn);
    }
}

#[tokio::test]
async fn a_dump_from_before_the_counts_is_refused_if_a_table_has_only_some_of_its_rows() {
    for uncount in [
        "DROP FUNCTION count_rows CASCADE; DROP TABLE row_counts",
        "UPDATE row_counts SET total = 0, is_known = false",
    ] {
        let server = ::database::Postgres::start();
        create(&site_of(&server), B1AEF5FB, 24);
        live_in(&site_of(&server)).await;
        server.run(uncount);
        server.restore_from(&without_a_row(&server.dump_as_inserts(), "objects"));
        assert!(refusal(Catalogue::open(site_of(&server)).await).contains("before release 0.1"));
    }
}

#[tokio::test]
async fn a_dump_from_b1aef5fb_is_migrated_only_if_it_is_whole() {
    let server = ::database::Postgres::start();
    let site = site_of(&server);
    create(&site, B1AEF5FB, 24);
    live_in(&site).await;
    let (before, dump) = (contents(&site), server.dump_as_inserts());
    server.restore_from(&without_a_row(&dump, "objects"));
    assert!(is_refused_as_partial(&server).await);
    server.restore_from(&dump);
    open(&site).await.migrate(Tick(5)).await.unwrap();
    assert_eq!(contents(&site), before);
}
