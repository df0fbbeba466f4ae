//! Finding the entries that rest on lost segments, and moving a file to a sound copy.

use std::sync::Arc;

use daemon::lock;
use metadata::names::Serial;
use protocol::{Claim, Receipt};

use super::sql::{Db, all, encoded, first, run};
use super::{Catalogue, Result, Term, burials, record, terms};

const CLAIMS_AT_ONCE: i64 = 256;

impl Catalogue {
    /// A serial up to which every write has been recorded or refused.
    pub async fn landed_through(&self) -> Result<Serial> {
        let read = |db: Db| {
            let bound = |sql| first(db, sql, (), |row| row.get::<i64>(0));
            // In this order, a write that lands between the two looks is recorded in time.
            let recorded = bound("SELECT version FROM claims ORDER BY version DESC LIMIT 1")?;
            let landed = bound("SELECT version - 1 FROM intents ORDER BY version LIMIT 1")?;
            Ok(Serial(recorded.unwrap_or(0).min(landed.unwrap_or(i64::MAX))))
        };
        self.db.read(read).await
    }

    /// The least serial that this gateway has newly recorded since the last call. It waits its turn
    /// among the writes, so a read that follows sees that claim.
    pub async fn take_oldest_news(&self) -> Result<Option<Serial>> {
        let oldest_news = self.oldest_news.clone();
        self.db.write(move |_| Ok(lock(&oldest_news).take())).await
    }

    /// The next few claims. No index leads from a segment to its claims.
    pub async fn claims_after(&self, version: Serial) -> Result<Vec<(Serial, Claim)>> {
        let sql = "SELECT version, claim FROM claims WHERE version > ?1 ORDER BY version LIMIT ?2";
        let params = (version.0, CLAIMS_AT_ONCE);
        let read =
            move |db: Db| all(db, sql, params, |row| Ok((Serial(row.get(0)?), row.decode(1)?)));
        self.db.read(read).await
    }

    /// Has a file rest on this copy of it, which has this term. It does nothing if the file has ended.
    pub async fn prefer_copy(&self, copy: Arc<Receipt>, term: Term) -> Result<()> {
        self.change_version(term.version, move |db, key, known| {
            if known.entry.label != copy.claim.entry.label {
                return Ok(());
            }
            record::add_certificates(db, &copy)?;
            let sql = "UPDATE claims SET claim = ?2 WHERE version = ?1";
            run(db, sql, (term.version.0, encoded(&copy.claim)))?;
            burials::shorten(db, key, term)?;
            terms::set_term(db, key, term)
        })
        .await
    }
}
