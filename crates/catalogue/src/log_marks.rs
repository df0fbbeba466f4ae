//! The verifiers' marks that cover everything in a shared catalogue.

use protocol::calls::witness::Marks;

use super::sql::{Db, decoded, encoded, run};
use super::{Catalogue, Result};

impl Catalogue {
    /// Adds the marks that one gateway holds, removes those that it has replaced, and returns all.
    pub async fn pool_log_marks(&self, held: Marks, replaced: Marks) -> Result<Marks> {
        let pool = move |db: Db| {
            let sql = "SELECT log_marks FROM head WHERE log_marks IS NOT NULL";
            let before: Marks = decoded(db, sql, ())?.unwrap_or_default();
            let mut marks = before.clone();
            marks.0.retain(|mark| !replaced.covers(mark));
            held.0.iter().for_each(|mark| _ = marks.add(mark.clone()));
            if marks != before {
                run(db, "UPDATE head SET log_marks = ?1", (encoded(&marks),))?;
            }
            Ok(marks)
        };
        self.db.write_soon(pool).await
    }
}
