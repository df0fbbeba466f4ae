//! Proof that a dump of a PostgreSQL catalogue was restored whole.
//!
//! A dump is restored table by table, and a table that fails is left empty. The bookmark would then
//! vouch for entries that are not there. So triggers keep a mark for each table that has rows, which
//! is dumped along with them. A mark names one of those rows, and so needs no search until that goes.

use super::schema::{tables, tables_of};
use super::sql::{Db, exists};
use super::{CatalogueError, Result};

/// A dump makes its keys and triggers last. Each table has one key, one mark and three counters.
const LACKS_KEY_OR_TRIGGER: &str = "SELECT 1
    WHERE NOT EXISTS (SELECT 1 FROM pg_index WHERE indrelid = to_regclass(?1) AND indisprimary)
    OR (SELECT count(*) FROM pg_trigger WHERE tgrelid = to_regclass(?1)
        AND tgname IN ('mark', 'count_insert', 'count_delete', 'count_truncate')) < 4";
const LACKS_FOREIGN_KEYS: &str = "SELECT 1 FROM pg_constraint
    WHERE contype = 'f' AND conrelid IN ('parts'::regclass, 'sectors'::regclass) HAVING count(*) < 2";

pub(crate) fn begin(db: Db) -> Result<()> {
    db.batch("CREATE TABLE marks (name TEXT PRIMARY KEY, place TID NOT NULL)")
}

/// Marks from now on each table that these statements have made.
pub(crate) fn add_tables(db: Db, schema: &str) -> Result<()> {
    tables(schema).try_for_each(|(table, first_column)| db.batch(&marking(table, first_column)))
}

/// Fails unless each table is complete in its structure, and has rows if it is marked.
pub(crate) fn check(db: Db) -> Result<()> {
    // The head always has its row, so this shows that the marks themselves were restored.
    refuse_if(db, "SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM marks WHERE name = 'head')")?;
    for (table, _) in tables_of(db.schema_version()?) {
        if exists(db, LACKS_KEY_OR_TRIGGER, (table,))? {
            return Err(partly_restored());
        }
        let sql = format!(
            "SELECT 1 FROM marks WHERE name = '{table}' AND NOT EXISTS (SELECT 1 FROM {table})"
        );
        refuse_if(db, &sql)?;
    }
    refuse_if(db, LACKS_FOREIGN_KEYS)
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

pub(crate) fn refuse_if(db: Db, sql: &str) -> Result<()> {
    if exists(db, sql, ())? {
        return Err(partly_restored());
    }
    Ok(())
}

pub(crate) fn partly_restored() -> CatalogueError {
    let advice = "restore it again into a new database, or empty it and it is rebuilt";
    CatalogueError::new(format!("a dump was restored only in part; {advice}"))
}
