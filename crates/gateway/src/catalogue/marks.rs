//! Proof that a dump of a PostgreSQL catalogue was restored whole.
//!
//! A dump is restored table by table, and a table that fails is left empty. The bookmark would then
//! vouch for entries that are not there. So triggers keep a mark for each table that has rows, which
//! is dumped along with them. A mark names one of those rows, and so needs no search until that goes.

use super::sql::{Db, exists};
use super::{CatalogueError, Result};

/// For a dump that has no marks. Its foreign keys are restored last.
const LACKS_NAMES: &str = "SELECT 1 WHERE
    (SELECT count(*) FROM pg_constraint
     WHERE contype = 'f' AND conrelid IN ('parts'::regclass, 'sectors'::regclass)) < 2
    OR EXISTS (SELECT 1 FROM objects) AND NOT (EXISTS (SELECT 1 FROM versions)
        AND EXISTS (SELECT 1 FROM claims) AND EXISTS (SELECT 1 FROM buckets))";
const WAS_MARKED: &str = "SELECT 1 FROM pg_trigger WHERE tgrelid = 'head'::regclass
    AND tgname = 'mark' UNION ALL SELECT 1 WHERE to_regclass('marks') IS NOT NULL";

/// Fails unless each table that these steps of the schema made has rows, if it is marked.
pub(super) fn check(db: Db, steps: &[&str]) -> Result<()> {
    if steps.is_empty() || !exists(db, WAS_MARKED, ())? {
        return Ok(());
    }
    // The head always has its row, so this shows that the marks themselves were restored.
    refuse_if(db, "SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM marks WHERE name = 'head')")?;
    tables(steps).try_for_each(|(table, _)| {
        let sql = format!(
            "SELECT 1 FROM marks WHERE name = '{table}' AND NOT EXISTS (SELECT 1 FROM {table})"
        );
        refuse_if(db, &sql)
    })
}

/// Fails if the database has had a step of the schema that `migrations` does not list.
pub(super) fn check_migrations(db: Db, remaining: &[&str]) -> Result<()> {
    refuse_if(db, "SELECT 1 FROM migrations HAVING max(step) >= count(*)")?;
    tables(remaining).try_for_each(|(table, _)| {
        let ours = format!("to_regclass(quote_ident(current_schema()) || '.{table}')");
        refuse_if(db, &format!("SELECT 1 WHERE {ours} IS NOT NULL"))
    })
}

/// Makes the checks that need an up-to-date schema, and then marks each table from now on.
pub(super) fn keep(db: Db, steps: &[&str]) -> Result<()> {
    refuse_if(db, LACKS_NAMES)?;
    db.batch("CREATE TABLE IF NOT EXISTS marks (name TEXT PRIMARY KEY, place TID NOT NULL)")?;
    for (table, first_column) in tables(steps) {
        // Without its key, a table would take the same entry twice.
        let key = format!("pg_index WHERE indrelid = '{table}'::regclass AND indisprimary");
        refuse_if(db, &format!("SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM {key})"))?;
        let trigger = format!("pg_trigger WHERE tgrelid = '{table}'::regclass AND tgname = 'mark'");
        if !exists(db, &format!("SELECT 1 FROM {trigger}"), ())? {
            db.batch(&marking(table, first_column))?;
        }
    }
    Ok(())
}

/// The last row is named, since most tables lose their first rows first.
fn marking(table: &str, first_column: &str) -> String {
    let renew = format!(
        "DELETE FROM marks WHERE name = '{table}';
         INSERT INTO marks SELECT '{table}', ctid FROM {table} ORDER BY {first_column} DESC LIMIT 1;"
    );
    format!(
        "CREATE OR REPLACE FUNCTION mark_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             PERFORM FROM {table} WHERE ctid = (SELECT place FROM marks WHERE name = '{table}');
             IF NOT FOUND THEN {renew} END IF;
             RETURN NULL;
         END $$;
         CREATE TRIGGER mark AFTER INSERT OR DELETE ON {table}
             FOR EACH ROW EXECUTE FUNCTION mark_{table}();
         {renew}"
    )
}

/// Each table, and its first column, with which its key begins. Only SQLite uses `tally`.
pub(super) fn tables<'a>(steps: &[&'a str]) -> impl Iterator<Item = (&'a str, &'a str)> {
    let definitions = steps.iter().flat_map(|step| step.split("CREATE TABLE ").skip(1));
    let names = definitions.filter_map(|it| {
        let (table, columns) = it.split_once(" (")?;
        Some((table, columns.split_whitespace().next()?))
    });
    names.filter(|(table, _)| *table != "tally")
}

pub(super) fn refuse_if(db: Db, sql: &str) -> Result<()> {
    if exists(db, sql, ())? {
        return Err(partly_restored());
    }
    Ok(())
}

pub(super) fn partly_restored() -> CatalogueError {
    let advice = "restore it again into a new database, or empty it and it is rebuilt";
    CatalogueError::new(format!("a dump was restored only in part; {advice}"))
}
