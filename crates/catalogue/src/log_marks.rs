//! Which log of the ledger the catalogue follows. A shared one also has the verifiers' marks that
//! cover everything in it.

use protocol::calls::history::HasBlock;
use protocol::calls::witness::Marks;

use super::sql::{Db, decoded, encoded, run};
use super::{Catalogue, Result};

impl Catalogue {
    /// If the ledger lacks these blocks, the catalogue ran on a fork.
    pub async fn last_blocks(&self) -> Result<Vec<HasBlock>> {
        let sql = "SELECT last_blocks FROM head WHERE last_blocks IS NOT NULL";
        Ok(self.db.read(move |db| decoded(db, sql, ())).await?.unwrap_or_default())
    }

    /// They must be known to lie on one log with those that they replace.
    pub async fn set_last_blocks(&self, blocks: Vec<HasBlock>) -> Result<()> {
        let sql = "UPDATE head SET last_blocks = ?1";
        self.db.write(move |db| run(db, sql, (encoded(&blocks),))).await
    }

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
