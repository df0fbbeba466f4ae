//! Finding the locked versions that are due, and beginning the writes that charge for them.

use metadata::lock::{Lock, LockRecord};
use metadata::names::{Bucket, Serial};
use protocol::{Credits, Window};

use crate::sql::{Db, Row, all, run};
use crate::{Catalogue, Due, Intent, Result, Turn, buckets, intents};

const FILES_AT_ONCE: u64 = 1024;
const DUE: &str = "
    SELECT file, set_by, state, due.paid, due.price, doubted,
        (SELECT -age FROM objects AS o WHERE o.bucket = l.bucket AND o.key = l.key)
    FROM (SELECT version, price, paid FROM dues
          WHERE bucket = ?1 AND lapsed = 0 AND paid <= ?2 AND (paid, version) > (?3, ?4)
          ORDER BY paid, version LIMIT ?5) AS due
    CROSS JOIN locks AS l WHERE file = version ORDER BY due.paid, version";

/// A locked version that is due.
pub struct LockedDue {
    /// The entry that set its lock.
    pub set_by: Serial,
    pub record: LockRecord,
    price: Credits,
}

impl Catalogue {
    /// The buckets in which a lock needs the renewal of a version that is paid for no longer than this.
    pub async fn buckets_with_locks_due_by(&self, window: Window) -> Result<Vec<Bucket>> {
        let sql = "SELECT tenant, name FROM buckets
                   WHERE (SELECT min(paid) FROM due_totals WHERE bucket = -buckets.id) <= ?1";
        let bucket = |row: &Row| Ok(Bucket { tenant: row.get(0)?, name: row.get(1)? });
        self.db.read(move |db| all(db, sql, (window.0,), bucket)).await
    }

    /// The least paid time among those of a tenant's versions whose locks need their renewal.
    pub async fn least_paid_of_locked(&self, tenant: String) -> Result<Option<Window>> {
        let sql =
            "SELECT coalesce((SELECT min(paid) FROM due_totals WHERE bucket = -buckets.id), 0)
                   FROM buckets WHERE tenant = ?1";
        let read = move |db: Db| all(db, sql, (&tenant,), |row| row.get::<Window>(0));
        Ok(self.db.read(read).await?.into_iter().filter(|paid| *paid > Window(0)).min())
    }

    /// The next few of those versions that are not known to last beyond that window.
    pub async fn locks_ending_by(
        &self,
        bucket: Bucket,
        window: Window,
        after: Option<Due>,
    ) -> Result<Vec<Due>> {
        let sql = "SELECT version, price, paid FROM dues
                   WHERE bucket = ?1 AND lapsed = 0 AND paid <= ?2 AND ends <= ?2
                       AND (paid, version) > (?3, ?4)
                   ORDER BY paid, version LIMIT ?5";
        let (paid, version) = Due::position(after);
        let read = move |db: Db| {
            let params = (-buckets::id(db, &bucket)?, window.0, paid, version, FILES_AT_ONCE);
            all(db, sql, params, Due::from_row)
        };
        self.db.read(read).await
    }

    /// Begins the write that renews a bucket's next few locked versions. Their price is set aside
    /// already. `None` if none is due, or if another renewal of them may be in flight or unread.
    pub async fn begin_locked_renewal(
        &self,
        bucket: Bucket,
        (now, due_by): (Window, Window),
        after: Option<Due>,
        intent: Intent,
    ) -> Result<Option<(Serial, Vec<LockedDue>)>> {
        let (schedule, (paid, version)) = (self.schedule.get().copied(), Due::position(after));
        let write = move |db: Db| {
            if intents::is_flying(db, &intent.name)? {
                return Ok(None);
            }
            let params = (-buckets::id(db, &bucket)?, due_by.0, paid, version, FILES_AT_ONCE);
            let due = all(db, DUE, params, LockedDue::from_row)?;
            if due.is_empty() {
                return Ok(None);
            }
            // A rebuild takes a lock for unpaid once the entries that paid for it have ended.
            let is_over = |lock: Lock| !lock.legal_hold && lock.last_window < now;
            let (over, due): (Vec<_>, Vec<_>) =
                due.into_iter().partition(|it| is_over(it.record.lock));
            for LockRecord { file, lock, .. } in over.iter().map(|it| it.record) {
                let paid = schedule.map_or(now, |schedule| schedule.paid_to_outlast(&lock));
                run(db, "UPDATE locks SET paid = ?2 WHERE file = ?1", (file.0, paid.0))?;
            }
            super::settle(db, over.iter().map(|it| it.record.file), schedule)?;
            let (version, turn) = intents::begin(db, &intent)?;
            Ok((turn == Turn::Go).then_some((version, due)))
        };
        self.db.write(write).await
    }
}

impl LockedDue {
    pub fn due(&self) -> Due {
        Due { version: self.record.file, price: self.price, paid: self.record.paid }
    }

    fn from_row(row: &Row) -> Result<Self> {
        let file = Serial(row.get(0)?);
        let was_listed = !row.get::<bool>(5)? && row.get::<Option<i64>>(6)? == Some(file.0);
        let record = LockRecord { file, lock: row.decode(2)?, paid: row.get(3)?, was_listed };
        Ok(Self { set_by: Serial(row.get(1)?), record, price: Credits(row.get(4)?) })
    }
}
