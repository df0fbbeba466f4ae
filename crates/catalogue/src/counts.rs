//! Proof that each table of a restored PostgreSQL catalogue has all of its rows.
//!
//! A dump that was made with `--inserts` can be restored in part, row by row, which the
//! [marks](super::marks) do not show. So triggers keep the number of each table's rows, in the
//! transaction that changes them. Counting reads the whole catalogue, so it is done only when the
//! database is not the one that was last counted. It holds up no writer.

use std::time::Duration;

use super::Result;
use super::marks::partly_restored;
use super::schema::{tables, tables_of, too_old};
use super::sql::{Db, exists, first};

/// A count is not `is_known` if b1aef5fb found the table with rows, and never finished counting them.
/// The row with no name has the stamp of the database that was last counted.
const COUNTERS: &str = "
    CREATE TABLE row_counts (
        name TEXT PRIMARY KEY, total BIGINT NOT NULL, is_known BOOLEAN NOT NULL, stamp TEXT
    );
    CREATE OR REPLACE FUNCTION count_rows() RETURNS trigger LANGUAGE plpgsql AS $$
    DECLARE
        counted TEXT := TG_TABLE_NAME;
        change BIGINT;
    BEGIN
        IF TG_OP = 'TRUNCATE' THEN
            UPDATE row_counts SET total = 0, is_known = true WHERE name = counted;
            RETURN NULL;
        END IF;
        SELECT count(*) INTO change FROM changed;
        IF change > 0 THEN
            IF TG_OP = 'DELETE' THEN change := -change; END IF;
            UPDATE row_counts SET total = total + change WHERE name = counted;
        END IF;
        RETURN NULL;
    END $$";
const EVENTS: [(&str, &str); 3] = [
    ("insert", "REFERENCING NEW TABLE AS changed"),
    ("delete", "REFERENCING OLD TABLE AS changed"),
    ("truncate", ""),
];
/// Slower than any disk, so that only a lost connection makes a count time out.
const LEAST_BYTES_PER_S: u64 = 1 << 20;

pub(crate) fn begin(db: Db) -> Result<()> {
    db.batch(COUNTERS)
}

/// Counts from now on the rows of each table that these statements have made.
pub(crate) fn add_tables(db: Db, schema: &str) -> Result<()> {
    for (table, _) in tables(schema) {
        db.batch(&format!("INSERT INTO row_counts SELECT '{table}', count(*), true FROM {table}"))?;
        for (event, rows) in EVENTS {
            db.batch(&format!(
                "CREATE TRIGGER count_{event} AFTER {event} ON {table} {rows}
                     FOR EACH STATEMENT EXECUTE FUNCTION count_rows()"
            ))?;
        }
    }
    Ok(())
}

/// Fails unless each table has as many rows as were counted. No transaction may be open. `allow` gives
/// later calls that much more time than usual.
pub(crate) fn check(db: Db, allow: impl Fn(Duration)) -> Result<()> {
    // A restore writes the stamp's row anew: in another transaction, table or cluster.
    let sql = "SELECT 1 WHERE has_function_privilege('pg_control_system()', 'EXECUTE')";
    let cluster = match exists(db, sql, ())? {
        true => "(SELECT system_identifier FROM pg_control_system())",
        false => "0",
    };
    let stamp = |by| format!("concat_ws(' ', {cluster}, 'row_counts'::regclass::oid, {by})");
    let sql = format!("SELECT 1 FROM row_counts WHERE name = '' AND stamp = {}", stamp("xmin"));
    if exists(db, &sql, ())? {
        return Ok(());
    }
    tracing::info!("counting the rows of the catalogue, which is new or restored");
    for (table, _) in tables_of(db.schema_version()?) {
        match uncounted_rows(db, table, &allow)? {
            Some((0, _)) => {}
            Some((_, false)) => return Err(too_old()),
            _ => return Err(partly_restored()),
        }
    }
    db.begin_writing()?;
    db.batch(&format!(
        "DELETE FROM row_counts WHERE name = '';
         INSERT INTO row_counts VALUES ('', 0, true, {}); COMMIT",
        stamp("txid_current() % (1::bigint << 32)")
    ))
}

/// How many more rows a table has than its count, which no write changes, and whether that is known.
fn uncounted_rows(db: Db, table: &str, allow: impl Fn(Duration)) -> Result<Option<(i64, bool)>> {
    let sql = format!("SELECT pg_relation_size('{table}')");
    let size_bytes: u64 = first(db, &sql, (), |row| row.get(0))?.unwrap_or_default();
    let sql = format!(
        "SELECT (SELECT count(*) FROM {table}) - total, is_known FROM row_counts WHERE name = ?1"
    );
    db.batch("BEGIN; SET LOCAL enable_seqscan = on; SET LOCAL statement_timeout = 0")?;
    allow(Duration::from_secs(size_bytes / LEAST_BYTES_PER_S));
    let found = first(db, &sql, (table,), |row| Ok((row.get(0)?, row.get(1)?)))?;
    allow(Duration::ZERO);
    db.batch("COMMIT").map(|()| found)
}
