//! Proof that each table of a restored PostgreSQL catalogue has all of its rows.
//!
//! A dump that was made with `--inserts` can be restored in part, row by row, which the
//! [marks](super::marks) do not show. So triggers keep the number of each table's rows, in the
//! transaction that changes them. Counting reads the whole catalogue, so it is done only when the
//! database is not the one that was last counted. It holds up no writer.

use std::time::Duration;

use super::Result;
use super::marks::{partly_restored, refuse_if, tables};
use super::postgres::Postgres;
use super::sql::{Connection, Db, all, exists, first, run};

/// Until `is_known`, a table's count is only of what has been added and deleted since it had triggers.
/// The row with no name has the stamp of the database that was last counted.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS row_counts (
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

/// Whether [`keep`] has nothing to do for this table, which need not exist.
pub(super) fn is_kept(db: Db, table: &str) -> Result<bool> {
    Ok(missing_triggers(db, table)?.is_empty())
}

/// Counts each table's rows from now on.
pub(super) fn keep(db: Db, steps: &[&str]) -> Result<()> {
    for (table, _) in tables(steps) {
        let missing = missing_triggers(db, table)?;
        if !missing.is_empty() {
            db.batch(SCHEMA)?;
        }
        if missing.len() == EVENTS.len() {
            let sql = "INSERT INTO row_counts VALUES (?1, 0, false) ON CONFLICT DO NOTHING";
            run(db, sql, (table,))?;
        }
        for (event, rows) in missing {
            db.batch(&format!(
                "CREATE TRIGGER count_{event} AFTER {event} ON {table} {rows}
                     FOR EACH STATEMENT EXECUTE FUNCTION count_rows();
                 DELETE FROM row_counts WHERE name = ''"
            ))?;
        }
    }
    refuse_if(db, "SELECT 1 WHERE to_regclass('row_counts') IS NULL")
}

/// Fails unless each table has as many rows as were counted. No transaction may be open.
pub(super) fn check(db: &Postgres, steps: &[&str]) -> Result<()> {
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
    tracing::info!("counting the rows of the catalogue, which is new, upgraded or restored");
    let mut unknown = Vec::new();
    for (table, _) in tables(steps) {
        match uncounted_rows(db, table)? {
            Some((0, true)) => {}
            Some((rows, false)) => unknown.push((table, rows)),
            _ => return Err(partly_restored()),
        }
    }
    db.begin_writing()?;
    for (table, rows) in unknown {
        let sql = "UPDATE row_counts SET total = total + ?2, is_known = true
                   WHERE name = ?1 AND NOT is_known";
        run(db, sql, (table, rows))?;
    }
    db.batch(&format!(
        "DELETE FROM row_counts WHERE name = '';
         INSERT INTO row_counts VALUES ('', 0, true, {}); COMMIT",
        stamp("txid_current() % (1::bigint << 32)")
    ))
}

/// How many more rows a table has than its count, which no write changes, and whether that is known.
fn uncounted_rows(db: &Postgres, table: &str) -> Result<Option<(i64, bool)>> {
    let sql = format!("SELECT pg_relation_size('{table}')");
    let size_bytes: u64 = first(db, &sql, (), |row| row.get(0))?.unwrap_or_default();
    let sql = format!(
        "SELECT (SELECT count(*) FROM {table}) - total, is_known FROM row_counts WHERE name = ?1"
    );
    db.batch("BEGIN; SET LOCAL enable_seqscan = on; SET LOCAL statement_timeout = 0")?;
    let count = || first(db, &sql, (table,), |row| Ok((row.get(0)?, row.get(1)?)));
    let found = db.allowing(Duration::from_secs(size_bytes / LEAST_BYTES_PER_S), count)?;
    db.batch("COMMIT").map(|()| found)
}

fn missing_triggers(db: Db, table: &str) -> Result<Vec<(&'static str, &'static str)>> {
    let sql = "SELECT tgname::text FROM pg_trigger WHERE tgrelid = to_regclass(?1)";
    let found: Vec<String> = all(db, sql, (table,), |row| row.get(0))?;
    let is_missing = |(event, _): &(&str, _)| !found.contains(&format!("count_{event}"));
    Ok(EVENTS.into_iter().filter(is_missing).collect())
}
