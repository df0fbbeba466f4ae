//! Which files may have been saved while an unread sector hid their bucket's default lock. Only
//! releases up to 0.2.1 saved files in that state.

use metadata::Kind;
use metadata::lock::BucketLock;
use metadata::names::{Bucket, Serial};

use super::sql::{Db, exists, first, run};
use super::{Catalogue, Result, versions};

impl Catalogue {
    /// The serial from which files may lack their bucket's default lock, if any may.
    pub async fn unlocked_from(&self) -> Result<Option<Serial>> {
        let sql = "SELECT unlocked_from FROM head WHERE unlocked_from > 0";
        self.db.read(move |db| first(db, sql, (), |row| row.get(0).map(Serial))).await
    }

    /// Whether a write from before this serial may still be recorded.
    pub async fn any_in_flight_before(&self, serial: Serial) -> Result<bool> {
        let sql = "SELECT 1 FROM intents WHERE version BETWEEN 1 AND ?1 LIMIT 1";
        self.db.read(move |db| exists(db, sql, (serial.0,))).await
    }

    /// A bucket's Object Lock just before this serial, if the entry that set it has not ended.
    pub async fn bucket_lock_before(
        &self,
        bucket: &Bucket,
        serial: Serial,
    ) -> Result<Option<BucketLock>> {
        let name = bucket.key("");
        let read = move |db: Db| {
            for term in versions::history(db, &name, (-serial.0, 0), i64::MAX)? {
                match versions::load(db, term)?.map(|it| it.metadata.kind) {
                    Some(Kind::Bucket) => {}
                    Some(Kind::Settings(settings)) => return Ok(settings.object_lock),
                    _ => break,
                }
            }
            Ok(None)
        };
        self.db.read(read).await
    }

    /// Notes that all files from this serial on have their locks.
    pub async fn mark_locked_from(&self, serial: Serial) -> Result<()> {
        let sql = "UPDATE head SET unlocked_from = 0 WHERE unlocked_from >= ?1";
        self.db.write(move |db| run(db, sql, (serial.0,))).await
    }
}

/// Notes that this file was saved while there was a gap.
pub(crate) fn note(db: Db, file: Serial) -> Result<()> {
    let sql = "UPDATE head SET unlocked_from = ?1 WHERE unlocked_from NOT BETWEEN 1 AND ?1";
    run(db, sql, (file.0,))
}
