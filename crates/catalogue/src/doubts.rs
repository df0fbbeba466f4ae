//! Files that a rebuild found, and that a tombstone which has since ended may have hidden.
//!
//! A tombstone lasts a term, and a hidden file is not renewed, so its paid time is over by then. But
//! anyone can keep its sectors for longer. If no gateway is known to have refreshed the tombstones,
//! a rebuild cannot tell such a file from a live one, so it is neither served by name nor renewed.
//! Its row in `dues` is then in no bucket, and lapsed. Any new version of its key removes that row.

use metadata::names::Serial;
use protocol::Window;

use super::sql::{Db, all, exists, run};
use super::{Catalogue, Result};

impl Catalogue {
    /// The first of these versions that is in doubt.
    pub async fn first_in_doubt(&self, versions: Vec<Serial>) -> Result<Option<Serial>> {
        let read = move |db: Db| {
            if exists(db, "SELECT 1 FROM dues WHERE bucket = 0 AND lapsed = 1 LIMIT 1", ())? {
                let sql = "SELECT 1 FROM dues WHERE version = ?1 AND bucket = 0 AND lapsed = 1";
                for version in versions {
                    if exists(db, sql, (version.0,))? {
                        return Ok(Some(version));
                    }
                }
            }
            Ok(None)
        };
        self.db.read(read).await
    }
}

pub(crate) fn mark(db: Db, paid_before: Window) -> Result<()> {
    let sql = "SELECT DISTINCT bucket FROM due_totals WHERE paid < ?1";
    for bucket in all(db, sql, (paid_before.0,), |row| row.get::<i64>(0))? {
        let sql = "UPDATE dues SET bucket = 0, lapsed = 1
                   WHERE bucket = ?1 AND lapsed IN (0, 1) AND paid < ?2";
        run(db, sql, (bucket, paid_before.0))?;
        run(db, "DELETE FROM due_totals WHERE bucket = ?1 AND paid < ?2", (bucket, paid_before.0))?;
    }
    Ok(())
}
